//! Flags that release 9647447a took, and that are now refused or read otherwise. The gateway never sees what that release made
//! of them, so under a request key that has been used no one can say that nothing was saved.

use std::process::ExitCode;

use anyhow::Result;
use freight::typed::json;
use operator::remote::{Refused, Remote, Unsettled};
use serde::de::DeserializeOwned;
use serde_json::json;

use super::when::LONG_AGO;
use crate::cli::kv::HowOnce;

/// The text of a flag, if some release takes it as JSON for a `T`. [`HowOnce::json`] reads it.
pub fn json_flag<T: DeserializeOwned>(text: &str) -> serde_json::Result<String> {
    json::parse::<T>(text.as_bytes()).or_else(|_| serde_json::from_str(text)).map(|_| text.into())
}

/// Whether the gateway finds `key` unused. It is asked by an appointment that can never be booked, and whose details
/// have a reserved name. A gateway calls that malformed, and stores nothing, only if the key is unused.
fn is_unused(gateway: &Remote, key: &str) -> bool {
    let details = json!({ json::RESERVED: 0 });
    let probe = json!({"facility": "F", "start": LONG_AGO, "minutes": 60, "load": "L", "details": details});
    let answer = gateway.send::<serde_json::Value>("POST", "/v1/appointments", Some(key), &probe);
    answer.is_err_and(|why| {
        why.downcast_ref::<Refused>().is_some_and(|it| it.kind == Some(client::Kind::Malformed))
    })
}

impl HowOnce {
    /// For what is `parsed` from flags that an earlier release took. Give no `gateway` for a batch, since that release
    /// left no marker of a batch's own key.
    pub(super) fn unless_once_taken<T>(&self, gateway: Option<&Remote>, parsed: Result<T>) -> Result<T> {
        match parsed {
            Err(why) if self.request_key.as_ref().is_some_and(|key| !gateway.is_some_and(|it| is_unused(it, key))) => Err(Unsettled(format!(
                "Not confirmed: {why:#}. This run sent nothing, but an earlier release took such text, and may have saved it \
                 under this request key."
            ))
            .into()),
            parsed => parsed,
        }
    }

    pub(super) fn json<T: DeserializeOwned>(&self, gateway: Option<&Remote>, text: &str) -> Result<T> {
        let parsed = json::parse(text.as_bytes()).map_err(Into::into);
        if serde_json::from_str::<T>(text).is_ok() { self.unless_once_taken(gateway, parsed) } else { parsed }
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
