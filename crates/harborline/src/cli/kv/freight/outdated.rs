//! Flags that release 9647447a took, and that are now refused or read otherwise. The gateway never sees what that release made
//! of them, so under a request key no one can say that nothing was saved.

use std::process::ExitCode;

use anyhow::Result;
use freight::typed::json;
use operator::remote::Unsettled;
use serde::de::DeserializeOwned;

use crate::cli::kv::HowOnce;

/// The text of a flag, if some release takes it as JSON for a `T`. [`HowOnce::json`] reads it.
pub fn json_flag<T: DeserializeOwned>(text: &str) -> serde_json::Result<String> {
    json::parse::<T>(text.as_bytes()).or_else(|_| serde_json::from_str(text)).map(|_| text.into())
}

impl HowOnce {
    /// For what is `parsed` from flags that an earlier release took.
    pub(super) fn unless_once_taken<T>(&self, parsed: Result<T>) -> Result<T> {
        match parsed {
            Err(why) if self.request_key.is_some() => Err(Unsettled(format!(
                "Not confirmed: {why:#}. This run sent nothing, but an earlier release took such text, and may have saved it \
                 under this request key."
            ))
            .into()),
            parsed => parsed,
        }
    }

    pub(super) fn json<T: DeserializeOwned>(&self, text: &str) -> Result<T> {
        let parsed = json::parse(text.as_bytes()).map_err(Into::into);
        if serde_json::from_str::<T>(text).is_ok() { self.unless_once_taken(parsed) } else { parsed }
    }

    /// If an earlier release may have made another request of these flags, a key that is in use is no refusal of them.
    pub(super) fn unless_read_otherwise(&self, may_differ: bool, ran: Result<ExitCode>) -> Result<ExitCode> {
        if !(may_differ && self.is_reuse(&ran)) {
            return ran;
        }
        let words = "Not confirmed: this request key has been used, perhaps by this very command under an earlier release, \
            which read its doors otherwise. Look at the plan. A new request needs a new key.";
        Err(Unsettled(words.into()).into())
    }
}
