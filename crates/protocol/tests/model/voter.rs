//! One honest peer: the real `Agreement`, restarted from its WAL before every vote.
//!
//! That covers a peer that never restarts too, since it may hear again whatever it had heard.

use std::collections::BTreeSet;

use harborline_protocol::agreement::Agreement;
use proofs::certificate::{Statement, VoteKind};
use proofs::{BlockId, Epoch, Hash, Height, Round};

const GENESIS: BlockId = BlockId { height: Height(0), root: Hash::ZERO };

/// A block's root spells its ancestry, a byte for each height. A leader can make two rivals from one parent.
fn child(parent: BlockId, round: Round, rival: u8) -> BlockId {
    let mut root = parent.root;
    root.0[parent.height.0 as usize] = 2 * round.0 as u8 + rival;
    BlockId { height: parent.height.next(), root }
}

pub fn is_rival(block: BlockId) -> bool {
    block.root.0[block.height.0 as usize - 1] % 2 == 1
}

pub fn extends(block: BlockId, ancestor: BlockId) -> bool {
    block.root.0.starts_with(&ancestor.root.0[..ancestor.height.0 as usize])
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Wal {
    pub votes: BTreeSet<Statement>,
    /// Where it may start to vote, once it knows.
    pub standing: Option<(Epoch, Round)>,
    pub is_restored: bool,
    /// The certificates that it was shown before it resumed, and so cannot help having heard.
    pub shown: Vec<Statement>,
}

impl Wal {
    pub fn voting_from(epoch: Epoch, round: Round) -> Self {
        Self { standing: Some((epoch, round)), ..Self::default() }
    }

    fn restart(&self, epoch: Epoch, opening: BlockId, epoch_blocks: u64) -> Agreement {
        let mut agreement = Agreement::new(opening, opening.height.plus(epoch_blocks));
        let votes = self.votes.iter().filter(|vote| vote.epoch == epoch);
        votes.for_each(|vote| agreement.recall(vote.round, vote.vote_kind));
        let shown = self.shown.iter().filter(|each| each.epoch == epoch);
        shown.for_each(|each| agreement.learn(each.round, each.vote_kind));
        match self.standing {
            Some((since, first)) if since == epoch => agreement.start_voting(first),
            Some((since, _)) if since < epoch => agreement.start_voting(Round(1)),
            _ => {}
        }
        agreement
    }

    /// Each vote that it could cast after hearing some of `certificates`.
    pub fn choices(&self, certificates: &[Statement], epoch_blocks: u64) -> Vec<Statement> {
        let (mut choices, mut epochs) = (BTreeSet::new(), BTreeSet::from([(Epoch(1), GENESIS)]));
        while let Some((epoch, opening)) = epochs.pop_first() {
            let ours: Vec<_> = certificates.iter().filter(|each| each.epoch == epoch).collect();
            let blocks = ours.iter().filter_map(|each| each.vote_kind.block()).chain([opening]).collect();
            let last = ours.iter().map(|each| each.round).max().unwrap_or_default().next();
            for subset in 0..1u32 << ours.len() {
                let mut agreement = self.restart(epoch, opening, epoch_blocks);
                let heard = ours.iter().enumerate().filter(|(place, _)| subset >> place & 1 == 1);
                heard.for_each(|(_, each)| agreement.learn(each.round, each.vote_kind));
                let (_, certified) = agreement.certified();
                epochs.extend(agreement.is_closing(certified).then_some((epoch.next(), certified)));
                choices.extend(
                    allowed(&agreement, &blocks, last).into_iter().map(|(round, vote_kind)| Statement {
                        epoch,
                        round,
                        vote_kind,
                    }),
                );
            }
        }
        choices.into_iter().collect()
    }
}

/// Tries every vote in the rounds up to `last`, and keeps those that `agreement` allows.
fn allowed(agreement: &Agreement, blocks: &BTreeSet<BlockId>, last: Round) -> Vec<(Round, VoteKind)> {
    let (mut allowed, mut copy) = (Vec::new(), agreement.clone());
    let mut attempt = |round, vote: &dyn Fn(&mut Agreement) -> Option<VoteKind>| {
        if let Some(vote_kind) = vote(&mut copy) {
            allowed.push((round, vote_kind));
            copy = agreement.clone();
        }
    };
    attempt(agreement.round(), &Agreement::skip);
    for round in Round(1).through(last) {
        attempt(round, &|copy| copy.certify(round));
        // The leader lies: it names any parent, as of any round, and proposes a child or the parent itself.
        for parent in
            Round(0).through(last).flat_map(|claimed| blocks.iter().map(move |block| (claimed, *block)))
        {
            for block in [child(parent.1, round, 0), child(parent.1, round, 1), parent.1] {
                attempt(round, &|copy| copy.notarize(round, parent, block));
            }
        }
    }
    allowed
}
