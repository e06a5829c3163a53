//! Lies of those who carry folds, and of the seats that sign for them.

use proofs::Hash;

use super::{Liar, Lie};
use crate::wire::SeatMessage;

impl Liar {
    /// Whether the node is to be kept from hearing of a keeper's fold.
    pub(super) fn drops_fold(&mut self) -> bool {
        self.choose(&[Lie::DropFold]).map(|lie| self.tally(lie)).is_some()
    }

    /// Makes a witness, a signature for one, or a fold certificate false in a way that only checking it shows.
    pub(super) fn falsify_fold(&mut self, mut message: SeatMessage) -> Option<SeatMessage> {
        match &mut message {
            SeatMessage::Witness { fold, .. } => {
                *fold = self
                    .garble(fold)
                    .filter(|wrong| (wrong.shard, wrong.span()) == (fold.shard, fold.span()))?;
            }
            SeatMessage::Attestation { signature, .. } => *signature = self.secret.sign(&self.entropy),
            SeatMessage::FoldCertificate { certificate, .. } => {
                certificate.result.tree = Hash::of("wrong", &certificate.result.tree);
            }
            _ => return None,
        }
        Some(message)
    }
}
