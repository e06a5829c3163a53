//! Text that an earlier release took and that is now refused. Under a request key it may repeat a request that was saved,
//! so it is refused only once the log has shown the key to be unused.

use async_recursion::async_recursion as boxed;
use client::Tx;

use crate::ops::load::Load;
use crate::ops::write::{Ask, Decision, Written};
use crate::{Details, Error, Freight};

/// Parses the fields of one request.
pub struct Parsing {
    pub may_be_repeat: bool,
    /// Why a new request with these fields is refused.
    pub refusal: Option<Error>,
}

impl Ask<'_> {
    /// With whatever the `parsing` of its fields has found outdated.
    pub fn after(mut self, parsing: Parsing) -> Self {
        self.refusal = parsing.refusal;
        self
    }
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
        Parsing { may_be_repeat: request_key.is_some(), refusal: None }
    }

    /// Whether the log holds an ending for `request_key`. If so, a request under it can only be told that ending, or that
    /// the key was for another request.
    #[boxed]
    pub async fn has_used(&self, request_key: &str) -> Result<bool, Error> {
        let body = |_: Tx| std::future::ready(Ok(Decision::storing((), &())));
        match Box::pin(self.rehearse(&Ask::of(Some(request_key), &"no request")?, body)).await {
            Ok(Written::Now(..)) => Ok(false),
            Ok(Written::Earlier(..)) | Err(Error::Client(client::Error::KeyReused { .. })) => Ok(true),
            Err(trouble) => Err(trouble.under_key(Some(request_key))),
        }
    }
}
