//! Where a broker's own rows of freight lie. docs/reference/freight.md has the whole layout as a table.

use proofs::{Folder, Key};

use crate::model::name::{Id, Name};

/// The held namespaces in which protocol version 1 kept freight.
pub const NAMESPACES: [&str; 2] = ["facility", "space"];
const PAGES: &str = "/.freight/pages/";
const STOPS: &str = "/.freight/stops/";

pub fn key(text: String) -> Key {
    Key::new(&text).expect("names are short and printable")
}

pub fn folder(text: String) -> Folder {
    Folder::new(&text).expect("names are short and printable")
}

/// A booking's record, which is also the marker of its request key.
pub fn record(broker: &str, id: Id) -> Key {
    let id = id.digits();
    key(["@", broker, Key::MARKERS, &id[..2], "/", &id[2..]].concat())
}

/// The pages that an appointment has been moved to.
pub fn pages(broker: &str, id: Id) -> Key {
    key(format!("@{broker}{PAGES}{id}"))
}

/// Whether `key` lies where some broker lists the pages that its appointments have been moved to.
pub fn lists_pages(key: &Key) -> bool {
    key.namespace().starts_with('@') && key.as_str()[key.namespace().len()..].starts_with(PAGES)
}

/// The row that leads from a stop's hidden `name` to its appointment.
pub fn stop(broker: &str, name: Id) -> Key {
    let name = name.digits();
    key(format!("@{broker}{STOPS}{}/{}", &name[..2], &name[2..]))
}

/// A row that each of its holder's changes reads, if that names the appointment by its `id`.
pub fn fence_of(broker: &str, id: Id) -> Key {
    key(format!("@{broker}{STOPS}fences/{id}"))
}

/// A row that those read too, and so does every stop's transaction.
pub fn fence(broker: &str) -> Key {
    key(format!("@{broker}{STOPS}fence"))
}

/// The folder of the stops whose hidden names begin with the byte `first`.
pub fn stops(broker: &str, first: u8) -> Folder {
    folder(format!("@{broker}{STOPS}{first:02x}/"))
}

/// Whether `key` lies where some broker keeps its stops.
pub fn is_stop(key: &Key) -> bool {
    key.namespace().starts_with('@') && key.as_str()[key.namespace().len()..].starts_with(STOPS)
}

/// The days on which version 1 had any run, as the broker found them.
pub fn old_days(broker: &str) -> Key {
    key(format!("@{broker}/.freight/old-days"))
}

/// Which facilities were usable when a batch last began.
pub fn batch(broker: &str, digest: proofs::Hash) -> Key {
    key(format!("@{broker}/.freight/batches/{digest}"))
}

/// A row on which requests for one load conflict.
pub fn lock(broker: &str, digest: proofs::Hash) -> Key {
    let id = Id::of(digest).to_string();
    key(format!("@{broker}/.freight/locks/{}/{}", &id[..2], &id[2..]))
}

/// Where version 1 kept a sealed load.
pub fn load(broker: &str, id: Id) -> Key {
    key(format!("@{broker}/.freight/loads/{id}"))
}

/// What a load that was edited is sealed for. No row has this key, since notes hold that load.
pub fn edited_load(holder: &str, id: Id) -> Key {
    key(format!("@{holder}/.freight/edits/{id}"))
}

/// What the reasons that the owner of `facility` gives `holder` are sealed for. No row has this key either.
pub fn reasons(holder: &str, facility: &Name) -> Key {
    key(format!("@{holder}/.freight/reasons/{}", facility.folded()))
}

/// The seats let only the broker's root key write under `.keys/`.
pub fn seal_to(broker: &str) -> Key {
    key(format!("@{broker}/.keys/seal-to"))
}

/// Unless this row is `false`, whoever seals to the broker first proves freshness, and relies on no lease.
pub fn seal_fresh(broker: &str) -> Key {
    key(format!("@{broker}/.keys/seal-fresh"))
}

/// What is read before anything is sealed to the broker. One proof covers both.
pub fn sealing_terms(broker: &str) -> [Key; 2] {
    [seal_to(broker), seal_fresh(broker)]
}

pub fn grant(broker: &str, to: proofs::PeerKey) -> Key {
    key(format!("@{broker}/.keys/grants/{to}"))
}

/// Whether the last request of `broker` about `barred` was to bar it.
pub fn bar(broker: &str, barred: proofs::BrokerId) -> Key {
    key(format!("@{broker}/.freight/bars/{}", barred.0))
}
