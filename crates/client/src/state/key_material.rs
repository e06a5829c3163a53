//! Brokers' sealing keys, as this client last had them proved.
//!
//! Every booking reads two brokers' keys, and those hardly ever change. Each header names the last block that changed
//! any, so a row that was proved since then needs no new proof. See journal/decisions/one-round-of-reads.md.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use proofs::read::ProvenRow;
use proofs::{CertifiedHeader, Genesis, Key};

/// Two rows for each of 8,192 brokers. A cache that is full starts afresh.
const ROWS_MAX: usize = 16 << 10;
/// Enough for an announcement, and too little for a long grant.
const ROW_BYTES_MAX: usize = 256;

#[derive(Default)]
pub struct KeyMaterial(Mutex<BTreeMap<Key, ProvenRow>>);

impl KeyMaterial {
    /// Keeps those of `rows` that are key material.
    pub fn note(&self, rows: &[ProvenRow]) {
        let is_wanted = |proven: &&ProvenRow| {
            Key::is_key_material(proven.key().as_str().as_bytes())
                && proven.row().is_none_or(|row| row.bytes() <= ROW_BYTES_MAX)
        };
        for proven in rows.iter().filter(is_wanted) {
            let kept = &mut *self.0.lock();
            if kept.len() >= ROWS_MAX {
                kept.clear();
            }
            if kept.get(proven.key()).is_none_or(|old| old.height() < proven.height()) {
                kept.insert(proven.key().clone(), proven.clone());
            }
        }
    }

    /// What `key` held at `header`, if no keeper need be asked.
    pub fn at(&self, key: &Key, header: &CertifiedHeader, genesis: &Genesis) -> Option<ProvenRow> {
        ProvenRow::by_header(key, self.0.lock().get(key), header, genesis)
    }
}
