//! The program's own decoders, as the fuzzer calls them. Each takes any bytes, and says whether it accepted them.

use borsh::{BorshDeserialize, BorshSerialize};
use freight::typed::json::parse as from_slice;
pub use gateway::decoders::head;
use gateway::shapes::{self, Addition, Booking, Held, Move, Transaction};
use gateway::tokens::NewToken;
use gateway::webhooks::NewWebhook;
use operator::import::lines;
use operator::import::owners::{LostRoots, Owners};
use operator::members::code::{self, Code};
use proofs::codec::{decode, encode};
use proofs::identity::Signature;
use proofs::registry::{Applicant, Card};

/// The body of any request but freight's, or a line of an import.
pub fn body(bytes: &[u8]) -> bool {
    let held = |held: Held| shapes::keys(&held.keys).is_ok() & held.value.into_value().is_ok();
    let choices = |any_of: &[Vec<String>]| any_of.iter().all(|keys| shapes::keys(keys).is_ok());
    let is_read = |name: &String| proofs::Folder::new(name).is_ok() | shapes::key(name).is_ok();
    let owners = Owners::new(None, LostRoots::Any);
    from_slice(bytes).is_ok_and(held)
        | from_slice(bytes).is_ok_and(|body: Move| choices(&body.any_of) & held(body.from))
        | from_slice(bytes).is_ok_and(|body: Transaction| {
            body.reads.iter().all(is_read)
                & shapes::writes(body.writes).is_ok()
                & shapes::conditions(body.conditions).is_ok()
        })
        | from_slice(bytes).is_ok_and(|body: Addition| shapes::deltas(&body).is_ok())
        | from_slice(bytes).is_ok_and(|Booking { any_of, value, also, replaces }| {
            choices(&any_of)
                & value.into_value().is_ok()
                & shapes::writes(also).is_ok()
                & replaces.is_none_or(held)
        })
        | from_slice(bytes).is_ok_and(|body: shapes::Keys| shapes::keys(&body.keys).is_ok())
        | from_slice::<NewToken>(bytes).is_ok()
        | from_slice::<NewWebhook>(bytes).is_ok()
        | lines::parse(&String::from_utf8_lossy(bytes), &owners).is_ok()
}

pub fn cursor(bytes: &[u8]) -> bool {
    gateway::cursor::parse("it", &String::from_utf8_lossy(bytes)).is_ok()
}

pub fn sheet(bytes: &[u8]) -> bool {
    crate::cli::kv::sheet::table::read(bytes, encoding_rs::UTF_8).is_ok()
}

/// An invitation, a card or a resolution: as text, or as the bytes inside, which are given a right checksum. Also a backup's contents.
pub fn code(bytes: &[u8]) -> bool {
    fn is<T: BorshSerialize + BorshDeserialize>(bytes: &[u8]) -> bool {
        let inside = decode::<T>(bytes).inspect(|value| {
            let quoted = format!("> {}\n", code::write(value));
            assert_eq!(encode(&code::read::<T>(&quoted).expect("it was just written")), encode(value));
        });
        inside.is_ok() | code::read::<T>(&String::from_utf8_lossy(bytes)).is_ok()
    }
    is::<Code>(bytes)
        | is::<Card>(bytes)
        | is::<Applicant>(bytes)
        | is::<(Signature, crate::cli::found::card::Card)>(bytes)
        | is::<crate::cli::members::resolve::Paper>(bytes)
        | crate::cli::admin::backup::unpack(bytes).is_ok()
}
