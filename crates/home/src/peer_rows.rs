//! The rows that a broker's peers keep for themselves, under `@broker/.peers/`. No gateway's token can write them.

use proofs::{BadKey, Folder, Key};

const FOLDER: &str = ".peers";

pub fn folder(broker: &str, purpose: &str) -> Result<Folder, BadKey> {
    Folder::new(&format!("@{broker}/{FOLDER}/{purpose}/"))
}

pub fn has(key: &Key) -> bool {
    key.namespace().starts_with('@') && key.as_str().split('/').nth(1) == Some(FOLDER)
}
