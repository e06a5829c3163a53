//! Mends what release 882db9df did to rotated webhooks, if a folder has ever gone back to that release.
//!
//! A removal is logged under the digest of the webhook's first secret. That release dropped the digest from `webhooks.toml`, and
//! noted a removal under the present secret's, which an older backup lacks. Release 0.2.0 kept both digests in a file, which this
//! release only reads.

use std::path::PathBuf;

use super::revocations::Revocations;
use crate::stored::Stored;
use crate::webhooks::Webhooks;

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
        webhooks.change_in_memory(|all| {
            for to in all.values_mut().filter(|to| to.first_digest.is_none()) {
                to.first_digest = recorded.get(&to.present_digest()).cloned();
            }
        });
        let removed = recorded
            .into_iter()
            .filter(|(present, first)| revocations.has(present) && !revocations.has(first));
        revocations.note(&Vec::from_iter(removed.map(|(_, first)| first)));
    }
}
