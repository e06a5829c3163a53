//! What a link reads before and beside its fragments, as the fuzzer calls it. Each says whether it accepted the bytes.

use std::sync::Arc;

use futures::FutureExt;
use proofs::{FederationId, PeerKey};

use crate::greeting::Greeting;
use crate::packets::{Backlog, receiver_of};
use crate::relay_address::{relays_of, url_of, via};

pub fn greeting(mut bytes: &[u8], federation: &FederationId) -> bool {
    // Any call's first bytes may be searched for a knock.
    _ = crate::tls::knock_in(bytes);
    Greeting::new(federation).expect(&mut bytes).now_or_never().expect("a slice never waits").is_ok()
}

/// A frame that a relay is to pass on.
pub fn packet(frame: &[u8]) -> bool {
    let Ok(Some(receiver)) = receiver_of(frame) else { return false };
    Arc::<Backlog>::default().hold(frame, receiver, false).is_some_and(|held| held == frame)
}

/// What a caller shows a relay to prove that `key` waits there.
pub fn claim(claim: &str, key: &PeerKey, federation: &FederationId) -> bool {
    url_of("a.example:7400", federation).is_ok_and(|relay| crate::relay::is_claim(claim, key, &relay))
}

/// A rival's address, which must not get to choose more of a URL than its host and its port.
pub fn address(address: &str, federation: &FederationId) -> bool {
    let relays = relays_of(address);
    for url in relays.iter().filter_map(|relay| url_of(relay, federation).ok()) {
        assert_eq!((url.path(), url.query()), ("/", Some(&*format!("federation={federation}"))));
    }
    !relays.is_empty() && via(&relays).is_some()
}
