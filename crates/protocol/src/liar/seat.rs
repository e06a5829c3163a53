//! Lies of leaders, voters, collectors and relays.
//!
//! Liars act together without a word: a leader's two blocks differ only in the last bit of their time, so a
//! liar that has seen either can work out the other, and vote for both.

use std::sync::Arc;

use proofs::certificate::{Statement, Vote, VoteKind};
use proofs::codec::List;
use proofs::{BlockId, Hash, Leaf, PeerKey, Time};

use super::{Delayed, Liar, Lie, remember};
use crate::consensus::{BLOCK_GAP, CLOCK_SKEW_MAX};
use crate::node::Effects;
use crate::runtime::Tick;
use crate::wire::{Answer, Content, Message, Part, PayloadId, Proposal, SeatMessage, Taken};

impl Liar {
    /// Sends the truth, a lie or nothing in place of `message`.
    pub(super) fn say(&mut self, now: Tick, to: Vec<PeerKey>, message: Message, out: &mut Effects) {
        use Lie::*;
        self.ask_for_late_index(now, &to, &message);
        let message = self.censor_nonces(&message).unwrap_or(message);
        let among: &[Lie] = match &message {
            Message::Seat(SeatMessage::Proposal(_)) => &[
                TwoBlocks,
                TwoBlocks,
                BadVrfOutput,
                BadTime,
                BadParent,
                BadPayload,
                NoBlock,
                PayloadForEachSeat,
            ],
            Message::Seat(SeatMessage::Vote { .. }) => &[TwoVotes, TwoVotes, WrongRoot, SpoiledVote, NoVote],
            Message::Seat(SeatMessage::Certificates(all)) => {
                self.note_certificates(all, out);
                &[NoCertificate, CertificateToSome, ForgedCertificate]
            }
            Message::Seat(SeatMessage::Shred { shred, .. } | SeatMessage::Instalment { shred, .. })
                if self.led.contains(&(shred.epoch(), shred.round())) =>
            {
                &[NoShreds, ShredsToSome, LateShreds, Garbled]
            }
            Message::Seat(SeatMessage::Shred { .. } | SeatMessage::Instalment { .. }) => {
                &[SilentRelay, SelectiveRelay, LateShreds, Garbled]
            }
            Message::Seat(
                SeatMessage::NonceRoots(_)
                | SeatMessage::SpareRoots(_)
                | SeatMessage::RootsTaken(_)
                | SeatMessage::RootsIndexed(..)
                | SeatMessage::WantIndex(_)
                | SeatMessage::StepTimes(..),
            ) => &[Garbled],
            Message::Seat(SeatMessage::IndexSignature(..)) => &[SpoiledVote, NoVote],
            Message::Answer { advance: Some(advance), answer: Answer::Fresh(path), .. } => {
                self.proofs.last = Some((advance.clone(), path.clone()));
                &[Garbled]
            }
            Message::Seat(SeatMessage::Taken(_)) => &[FalseTaken, Garbled],
            Message::Seat(SeatMessage::Witness { .. }) => &[FalseWitness, Garbled],
            Message::Seat(SeatMessage::Attestation { .. }) => &[NoAttestation, FalseAttestation, Garbled],
            Message::Seat(SeatMessage::FoldCertificate { .. }) => {
                &[NoFoldCertificate, ForgedFoldCertificate, Garbled]
            }
            Message::Seat(SeatMessage::Part(_)) => &[JunkPart],
            Message::Seat(SeatMessage::StateDelta(_) | SeatMessage::Snapshot(_) | SeatMessage::Rows(_))
            | Message::Seat(SeatMessage::Recalled { .. } | SeatMessage::WantShreds { .. })
            | Message::Seat(SeatMessage::WantInstalment { .. })
            | Message::Feed { .. }
            | Message::Backlog { .. }
            | Message::Receipts { .. }
            | Message::Parcel(_)
            | Message::Answer { .. } => &[Garbled],
            _ => &[],
        };
        match self.choose(among).filter(|lie| self.tell(now, *lie, &to, &message, out).is_some()) {
            Some(lie) => self.tally(lie),
            None => out.send_all(to, message),
        }
    }

    /// Returns nothing, having sent nothing, if that lie cannot be made of this message.
    fn tell(
        &mut self,
        now: Tick,
        lie: Lie,
        to: &[PeerKey],
        message: &Message,
        out: &mut Effects,
    ) -> Option<()> {
        let untruth: Message = match (lie, message) {
            (Lie::NoBlock | Lie::NoVote | Lie::NoCertificate | Lie::NoShreds, _)
            | (Lie::SilentRelay | Lie::NoAttestation | Lie::NoFoldCertificate, _) => return Some(()),
            (Lie::LateShreds, _) => {
                remember(
                    &mut self.delayed,
                    (now + 2 * BLOCK_GAP, Delayed::Send(to.to_vec(), message.clone())),
                );
                return Some(());
            }
            (Lie::ShredsToSome | Lie::SelectiveRelay | Lie::CertificateToSome, _) => {
                out.send_all(self.halves(to.to_vec()).0, message.clone());
                return Some(());
            }
            (Lie::TwoBlocks, Message::Seat(SeatMessage::Proposal(proposal))) => {
                let (content, (some, others)) = (proposal.content.clone()?, self.halves(to.to_vec()));
                let even = content.time.0.next_multiple_of(2);
                for (to, time) in [(some, even), (others, even + 1)] {
                    let content = Some(Content { time: Time(time), ..content.clone() });
                    out.send_all(
                        to,
                        SeatMessage::Proposal(Arc::new(Proposal { content, ..(**proposal).clone() })),
                    );
                }
                return Some(());
            }
            (Lie::PayloadForEachSeat, Message::Seat(SeatMessage::Proposal(proposal))) => {
                return self.propose_to_each(now, proposal, out);
            }
            (Lie::TwoVotes, Message::Seat(SeatMessage::Vote { vote, .. })) => {
                return self.vote_for_all(vote.statement, to, out);
            }
            (_, Message::Seat(SeatMessage::Proposal(proposal))) => {
                SeatMessage::Proposal(Arc::new(self.spoil_proposal(lie, (**proposal).clone())?)).into()
            }
            (_, Message::Seat(SeatMessage::Vote { vote, is_resent })) => {
                SeatMessage::Vote { vote: self.spoil_vote(lie, vote.statement)?, is_resent: *is_resent }
                    .into()
            }
            (_, Message::Seat(SeatMessage::IndexSignature(statement, _))) => {
                SeatMessage::IndexSignature(*statement, self.voting.as_ref()?.sign(&self.entropy)).into()
            }
            (_, Message::Seat(SeatMessage::Certificates(all))) => {
                let mut forged = *all.last()?;
                forged.statement.vote_kind = match forged.statement.vote_kind {
                    VoteKind::Notarize(block) => VoteKind::Certify(block),
                    _ => VoteKind::Skip,
                };
                forged.statement.round = forged.statement.round.plus(self.below(2) as u32);
                SeatMessage::Certificates(List::first_of([forged])).into()
            }
            (_, Message::Seat(SeatMessage::Part(part))) => {
                let transactions =
                    List::first_of(part.transactions.iter().filter_map(|each| self.garble(each)));
                SeatMessage::Part(Part { transactions, ..*part }).into()
            }
            (Lie::FalseTaken, Message::Seat(SeatMessage::Taken(taken))) => {
                let share = [0, u32::MAX][self.below(2)];
                let throttled = Some((proofs::BrokerId(self.below(4) as u32), 0));
                SeatMessage::Taken(Taken { parts: List::default(), share, throttled, ..*taken }).into()
            }
            (
                Lie::FalseWitness | Lie::FalseAttestation | Lie::ForgedFoldCertificate,
                Message::Seat(message),
            ) => self.falsify_fold(message.clone())?.into(),
            (_, Message::Answer { id, advance, answer: Answer::Share(share) }) => Message::Answer {
                id: *id,
                advance: advance.clone(),
                answer: Answer::Share(self.garble(share)?),
            },
            _ => self.garble(message)?,
        };
        out.send_all(to.iter().copied(), untruth);
        Some(())
    }

    fn spoil_proposal(&mut self, lie: Lie, mut proposal: Proposal) -> Option<Proposal> {
        let (content, variant) = (proposal.content.as_mut()?, self.below(3));
        let tip = &self.tip.as_ref()?.leaf;
        match (lie, variant) {
            (Lie::BadVrfOutput, _) => content.lot = self.voting.as_ref()?.sign(&self.entropy),
            (Lie::BadTime, 0) => content.time = tip.header.time,
            // Some seats will take this and some will not. If enough do, the next leader must date its block later still.
            (Lie::BadTime, 1) => content.time = content.time + CLOCK_SKEW_MAX,
            (Lie::BadTime, _) => content.time = content.time + 3 * CLOCK_SKEW_MAX,
            // To build on an older block would undo those that came after it.
            (Lie::BadParent, _) if tip.id() != proposal.parent.1 => {
                proposal.parent = (tip.header.round, tip.id())
            }
            (Lie::BadParent, _) => proposal.parent = (tip.header.round.previous(), tip.parent()),
            (_, 0) => content.payload.len = u32::MAX,
            (_, 1) => {
                content.payload =
                    PayloadId { hash: self.entropy, len: content.payload.len.max(1), ..content.payload }
            }
            _ => {
                content.payload =
                    PayloadId { root: self.entropy, len: content.payload.len.max(1), ..content.payload }
            }
        }
        Some(proposal)
    }

    fn spoil_vote(&mut self, lie: Lie, statement: Statement) -> Option<Vote> {
        if lie == Lie::SpoiledVote {
            return Some(Vote { statement, signature: self.voting.as_ref()?.sign(&self.entropy) });
        }
        let of_pieces = self.below(2) == 0;
        let wrong = self.altered(statement.vote_kind.block()?, |leaf| {
            let part = if of_pieces { &mut leaf.header.body.root } else { &mut leaf.header.outcomes };
            *part = Hash::of("wrong", part);
        })?;
        self.sign(Statement { vote_kind: VoteKind::Notarize(wrong), ..statement })
    }

    /// Votes for both of a leader's blocks, to certify and to skip. Each collector hears another vote first.
    fn vote_for_all(&mut self, honest: Statement, to: &[PeerKey], out: &mut Effects) -> Option<()> {
        let mut vote_kinds = vec![honest.vote_kind, VoteKind::Skip];
        if let Some(block) = honest.vote_kind.block() {
            let blocks = [Some(block), self.altered(block, |leaf| leaf.header.time.0 ^= 1)];
            let both = |block| [VoteKind::Notarize(block), VoteKind::Certify(block)];
            vote_kinds.extend(blocks.into_iter().flatten().flat_map(both));
        }
        vote_kinds.sort_unstable();
        vote_kinds.dedup();
        let votes = vote_kinds.into_iter().map(|vote_kind| self.sign(Statement { vote_kind, ..honest }));
        let mut votes = votes.collect::<Option<Vec<_>>>().filter(|votes| votes.len() > 1)?;
        for collector in to {
            let first = self.below(votes.len());
            votes.rotate_left(first);
            votes
                .iter()
                .for_each(|vote| out.send(*collector, SeatMessage::Vote { vote: *vote, is_resent: false }));
        }
        Some(())
    }

    fn altered(&self, block: BlockId, alter: impl FnOnce(&mut Leaf)) -> Option<BlockId> {
        let mut leaf = self.forks.iter().rfind(|fork| fork.step.leaf.id() == block)?.step.leaf.clone();
        alter(&mut leaf);
        Some(leaf.id())
    }

    fn sign(&self, statement: Statement) -> Option<Vote> {
        Some(statement.sign(self.federation, self.voting.as_ref()?))
    }
}
