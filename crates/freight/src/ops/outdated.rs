//! Text that release 882db9df took and that is now refused. Under a request key it may repeat a request that was saved,
//! so it is refused only once the log has shown the key to be unused.

use crate::ops::load::Load;
use crate::{Details, Error, Freight};

/// Parses the fields of one request.
pub struct Parsing {
    pub may_be_repeat: bool,
    /// Why a new request with these fields is refused.
    pub refusal: Option<Error>,
}

impl Parsing {
    /// What is `parsed` by today's rules, or else what `version_1` made of the same text.
    pub fn or<T>(
        &mut self,
        parsed: Result<T, Error>,
        version_1: impl FnOnce() -> Option<T>,
    ) -> Result<T, Error> {
        match parsed {
            Err(refusal @ Error::Invalid(_)) if self.may_be_repeat => {
                self.refusal.get_or_insert_with(|| refusal.clone());
                version_1().ok_or(refusal)
            }
            parsed => parsed,
        }
    }

    pub fn load(&mut self, load: &str, details: Option<&Details>) -> Result<Load, Error> {
        let as_sealed = || serde_json::json!({"load": load, "details": details}).to_string();
        self.or(Load::new(load, details), || Load::parse(as_sealed().as_bytes()))
    }
}

impl Freight {
    pub(crate) fn parsing(&self, request_key: Option<&str>) -> Parsing {
        Parsing { may_be_repeat: request_key.is_some() && self.client().may_have_old_rows(), refusal: None }
    }
}
