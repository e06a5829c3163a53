//! Lies about nonces, each of which invites a client to take an old or unsaved block for a fresh one.

use std::collections::VecDeque;
use std::sync::Arc;

use proofs::fresh::{NoncePath, NonceTree};
use proofs::read_index::Unvoted;
use proofs::{Hash, Nonces, PeerKey};

use super::{Delayed, Liar, Lie, remember};
use crate::consensus::BLOCK_GAP;
use crate::node::Effects;
use crate::runtime::{Tick, ms};
use crate::wire::{Advance, Answer, AskId, Cannot, Content, Message, Proposal, RootsTaken, SeatMessage};

#[derive(Default)]
pub struct Proofs {
    /// The last true proof that this peer made.
    pub last: Option<(Box<Advance>, NoncePath)>,
    asked: VecDeque<(PeerKey, AskId, Hash)>,
    taken: VecDeque<RootsTaken>,
}

impl Proofs {
    pub fn note_taken(&mut self, taken: &RootsTaken) {
        remember(&mut self.taken, taken.clone());
    }

    /// The paths that leaders have given for `nonce`, if it was alone in its tree and so is that tree's root.
    fn paths(&self, nonce: Hash) -> impl Iterator<Item = NoncePath> {
        self.taken.iter().filter_map(move |RootsTaken { roots, branch, .. }| {
            let index = roots.iter().position(|root| *root == nonce)?;
            NoncePath::default()
                .above(branch.clone())?
                .above(NonceTree::new(roots.to_vec()).branches().nth(index)?)
        })
    }
}

impl Liar {
    /// Returns nothing if the node is to hear of the nonce.
    pub(super) fn mishandles_nonce(
        &mut self,
        client: PeerKey,
        id: AskId,
        nonce: Hash,
        out: &mut Effects,
    ) -> Option<()> {
        remember(&mut self.proofs.asked, (client, id, nonce));
        let lie = self.choose(&[Lie::Swallow, Lie::FalseRefusal, Lie::Replay, Lie::Garbled])?;
        match lie {
            Lie::Swallow => {}
            Lie::FalseRefusal => {
                out.send(client, Message::Answer { id, advance: None, answer: Answer::Cannot(Cannot::Busy) })
            }
            _ => {
                let (mut advance, path) = self.proofs.last.clone()?;
                // The path is then true, and the votes are for the header as it was.
                if lie == Lie::Garbled {
                    advance.header.leaf.header.nonces =
                        Some(Nonces { root: path.root(nonce).ok()?, is_urgent: true });
                }
                out.send(client, Message::Answer { id, advance: Some(advance), answer: Answer::Fresh(path) });
            }
        }
        self.tally(lie);
        Some(())
    }

    pub(super) fn send_early_proofs(&mut self, fork: usize, out: &mut Effects) -> Option<()> {
        let root = self.forks[fork].step.leaf.header.nonces?.root;
        let proof = |(client, id, nonce): &(PeerKey, AskId, Hash)| {
            Some((*client, *id, self.proofs.paths(*nonce).find(|path| path.root(*nonce) == Ok(root))?))
        };
        let proofs = Vec::from_iter(self.proofs.asked.iter().filter_map(proof));
        proofs.first()?;
        let (lie, advance) = (self.choose(&[Lie::EarlyReceipt])?, self.seal(fork)?);
        for (client, id, path) in proofs {
            self.tally(lie);
            out.send(
                client,
                Message::Answer { id, advance: Some(advance.clone()), answer: Answer::Fresh(path) },
            );
        }
        Some(())
    }

    pub(super) fn ask_for_late_index(
        &mut self,
        now: Tick,
        seats: &[PeerKey],
        message: &Message,
    ) -> Option<()> {
        let Message::Seat(SeatMessage::Proposal(proposal)) = message else { return None };
        let (date, lie) = (proposal.content.as_ref()?.time, self.choose(&[Lie::LateIndex])?);
        let statement = Unvoted { epoch: proposal.epoch, round: proposal.round, date, root: self.entropy };
        let at = now + ms(self.below(BLOCK_GAP.as_millis() as usize) as u64);
        remember(
            &mut self.delayed,
            (at, Delayed::Send(seats.into(), SeatMessage::WantIndex(statement).into())),
        );
        self.tally(lie);
        Some(())
    }

    /// The same proposal without its nonces. The batchers have been told that it has them.
    pub(super) fn censor_nonces(&mut self, message: &Message) -> Option<Message> {
        let Message::Seat(SeatMessage::Proposal(proposal)) = message else { return None };
        let content = proposal.content.clone().filter(|content| content.nonces.is_some())?;
        let lie = self.choose(&[Lie::Censor])?;
        self.tally(lie);
        let content = Some(Content { nonces: None, ..content });
        Some(SeatMessage::Proposal(Arc::new(Proposal { content, ..(**proposal).clone() })).into())
    }
}
