//! Disks that go back to an earlier day, and the rule that ships for resuming on them in a stuck log.

use std::sync::Arc;

use harborline_protocol::storage::{AbstainReason, Remembered, may_resume};
use proofs::certificate::{Statement, VoteKind};
use proofs::{Epoch, Round};

use crate::voter::Wal;
use crate::world::{Action, Flaw, HONEST, State, World};

/// How much of a backup is put back.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Backup {
    /// The data, and not the note beside it.
    #[default]
    Data,
    Folder,
    Image,
}

/// The order of a peer's votes: a round's notarization, and then its other vote.
fn moment(vote: &Statement) -> (Round, bool) {
    (vote.round, !matches!(vote.vote_kind, VoteKind::Notarize(_)))
}

impl Wal {
    /// Whether one of its votes relies on this certificate, which is then on the disk too.
    fn holds(&self, certificate: &Statement) -> bool {
        let relies = |vote: &Statement| match (certificate.vote_kind, vote.vote_kind) {
            (VoteKind::Certify(_), _) => false,
            (VoteKind::Notarize(_), VoteKind::Certify(_)) => vote.round >= certificate.round,
            _ => vote.round > certificate.round,
        };
        self.shown.contains(certificate) || self.votes.iter().any(relies)
    }
}

impl World {
    pub fn restores(&self, state: &State, actions: &mut Vec<Action>) {
        for &peer in self.restored {
            let wal = &state.wals[peer];
            if !wal.is_restored {
                actions.extend(wal.votes.iter().map(|first_lost| Action::Restore(peer, *first_lost)));
            } else if wal.standing.is_none() {
                let others = (0..HONEST).filter(|other| *other != peer && self.may_be_dead);
                actions.extend(others.map(Some).chain([None]).map(|dead| Action::Resume(peer, dead)));
            }
        }
    }

    pub fn restore(&self, state: &mut State, peer: usize, first_lost: Statement) {
        let mut votes = state.wals[peer].votes.clone();
        votes.retain(|vote| moment(vote) < moment(&first_lost));
        state.wals[peer] = Arc::new(Wal { votes, is_restored: true, ..Wal::default() });
        // A liar forgets nothing. With none, what no disk holds is gone, but for what clients were told.
        if self.has_no_liar {
            let State { wals, votes, certificates, receipts, .. } = state;
            receipts
                .extend(certificates.iter().filter(|each| matches!(each.vote_kind, VoteKind::Certify(_))));
            Arc::make_mut(certificates).retain(|each| wals.iter().any(|wal| wal.holds(each)));
            votes.retain(|(vote, voter)| {
                certificates.contains(vote) || wals[usize::from(*voter)].votes.contains(vote)
            });
        }
    }

    /// All but `dead` say what their disks hold. The liar answers too, and shows nothing.
    pub fn resume(&self, state: &mut State, peer: usize, dead: Option<usize>) -> Option<()> {
        let is_shown = |certificate: &Statement| {
            (0..HONEST).any(|other| Some(other) != dead && state.wals[other].holds(certificate))
        };
        let shown: Vec<_> = state.certificates.iter().copied().filter(is_shown).collect();
        let remembered =
            Remembered { certified: (Epoch(0), Round(0)), votes: state.wals[peer].votes.clone() };
        let is_proved_old =
            shown.iter().any(|each| state.votes.contains(&(*each, peer as u8)) && remembered.lacks(each));
        let doubt = match self.backup {
            _ if is_proved_old => Some(AbstainReason::Lost),
            Backup::Data if self.flaw != Some(Flaw::NoNote) => Some(AbstainReason::Lost),
            Backup::Folder if self.flaw != Some(Flaw::UnnoticedCopy) => Some(AbstainReason::Copied),
            _ => None,
        };
        may_resume(doubt).then(|| {
            let wal = Arc::make_mut(&mut state.wals[peer]);
            (wal.standing, wal.shown) = (Some((Epoch(1), Round(1))), shown);
        })
    }
}
