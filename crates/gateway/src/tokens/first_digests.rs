//! Keeps a webhook's identity while release 882db9df has the folder.
//!
//! A removal is logged under the digest of the webhook's first secret. That release drops the digest from `webhooks.toml`, and
//! notes a removal under the present secret's, which an older backup lacks. It leaves this file alone.

use std::path::PathBuf;

use super::revocations::Revocations;
use crate::refusal::Refusal;
use crate::stored::Stored;
use crate::webhooks::{Subscription, Webhooks};

/// For each webhook that has been rotated, the digest of its first secret, by that of its present one.
pub struct FirstDigests(Stored<String>);

impl FirstDigests {
    /// Reads `file` if it exists.
    pub fn open(file: PathBuf) -> anyhow::Result<Self> {
        Stored::open(file).map(Self)
    }

    /// Gives `webhooks` back the digests that were dropped, and notes those of the webhooks that were removed meanwhile.
    pub fn restore(&self, webhooks: &Webhooks, revocations: &Revocations) {
        let recorded = self.0.rows().clone();
        let restored = webhooks.change_in_memory(|all| {
            let mut restored = false;
            for to in all.values_mut().filter(|to| to.first_digest.is_none()) {
                to.first_digest = recorded.get(&to.present_digest()).cloned();
                restored |= to.first_digest.is_some();
            }
            restored
        });
        if restored {
            super::save(webhooks);
        }
        let removed = recorded
            .into_iter()
            .filter(|(present, first)| revocations.has(present) && !revocations.has(first));
        if revocations.note(&Vec::from_iter(removed.map(|(_, first)| first))) {
            self.record(webhooks);
        }
    }

    /// Has the file list just those of `webhooks`.
    pub fn record(&self, webhooks: &Webhooks) {
        let entry = |to: &Subscription| Some((to.present_digest(), to.first_digest.clone()?));
        let wanted = || webhooks.rows().values().filter_map(entry).collect();
        if *self.0.rows() != wanted()
            && let Err(Refusal(_, why)) = self.0.change(|all| Ok(std::mem::replace(all, wanted())))
        {
            tracing::warn!("cannot record the webhooks' first digests ({why})");
        }
    }
}
