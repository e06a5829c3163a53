//! Four honest peers and a liar. Each round seats the liar and another three, and three seats are a quorum.
//!
//! The liar leads every round, runs the network and signs everything, so two honest votes make a certificate.
//! In a world with no liar the four hold every round's seats, and leaders and the network are as bad as before.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, RwLock};

use proofs::certificate::{Statement, VoteKind};
use proofs::{BlockId, Epoch, Round};
use stateright::{Model, Property};

use crate::restore::Backup;
use crate::voter::{Wal, extends, is_rival};

pub const HONEST: usize = 4;

type Choices = Arc<Vec<Statement>>;

#[derive(Default)]
pub struct World {
    pub epoch_blocks: u64,
    /// How many rounds each epoch may take.
    pub rounds: &'static [u32],
    /// Whether one honest seat is kept to certifying the first block of a round, and another to skipping and the
    /// rival. Quorums then share only the liar and the third, which is as little as they can.
    pub is_split: bool,
    /// How many vote kinds may have one honest vote and still lack the second, if that is limited. A vote that
    /// waits changes nothing for anyone else, so it could as well have been cast later, unless a disk is emptied.
    pub waiting_max: Option<usize>,
    /// The peer whose disk may be emptied, once.
    pub wiped: Option<usize>,
    /// The peers that may each go back to a `backup`, once.
    pub restored: &'static [usize],
    pub backup: Backup,
    /// Whether a peer may fail to answer one that has been restored.
    pub may_be_dead: bool,
    pub has_no_liar: bool,
    pub flaw: Option<Flaw>,
    /// What must be possible, to show that the check reached it.
    pub reaches: Vec<Property<World>>,
    pub known_choices: RwLock<HashMap<(Wal, Vec<Statement>), Choices>>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    SmallQuorum,
    /// A vote is sent before its sync, and the power fails.
    ForgottenVote,
    /// An empty disk votes without waiting for a heartbeat.
    NoHeartbeat,
    /// It waits only until its heartbeat is notarized.
    NotarizedHeartbeat,
    /// Restored data is taken at its word.
    NoNote,
    /// A restored folder is taken for the original.
    UnnoticedCopy,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub wals: [Arc<Wal>; HONEST],
    pub votes: Vec<(Statement, u8)>,
    pub certificates: Arc<Vec<Statement>>,
    /// Certify certificates that clients hold, whether or not any peer still does.
    pub receipts: BTreeSet<Statement>,
    /// From the wipe until the heartbeat is answered: the blocks that are too old to hold it.
    stale: Option<BTreeSet<BlockId>>,
    has_wiped: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    Vote(usize, Statement),
    Wipe(usize),
    Heartbeat(usize, Statement),
    /// The peer forgets this vote, and all its later ones.
    Restore(usize, Statement),
    /// The peer asks the others, of whom this one does not answer.
    Resume(usize, Option<usize>),
}

fn founders() -> Wal {
    Wal::voting_from(Epoch(1), Round(1))
}

impl World {
    /// Which of the three honest seats `peer` holds, if any. The committee moves along by one each round.
    fn seat(&self, peer: usize, Statement { epoch, round, .. }: Statement) -> Option<usize> {
        let (earlier, rest) = self.rounds.split_at_checked(epoch.0 as usize - 1)?;
        let turn = earlier.iter().sum::<u32>() + round.0;
        Some((peer + turn as usize) % HONEST)
            .filter(|seat| (*seat < 3 || self.has_no_liar) && Some(&round.0) <= rest.first())
    }

    fn may_send(&self, peer: usize, statement: Statement) -> bool {
        let side = match statement.vote_kind {
            VoteKind::Skip => 2,
            VoteKind::Notarize(block) if is_rival(block) => 2,
            _ => 0,
        };
        // With no liar, the quorums share peers 1 and 2.
        let place = |seat| if self.has_no_liar { peer.div_ceil(2) } else { seat };
        self.seat(peer, statement).map(place).is_some_and(|seat| !self.is_split || seat == 1 || seat == side)
    }

    fn choices(&self, wal: &Wal, certificates: &[Statement]) -> Choices {
        let key = (wal.clone(), certificates.to_vec());
        let known = self.known_choices.read().unwrap().get(&key).cloned();
        known.unwrap_or_else(|| {
            let choices = Arc::new(wal.choices(certificates, self.epoch_blocks));
            self.known_choices.write().unwrap().entry(key).or_insert(choices).clone()
        })
    }
}

impl Model for World {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let wals = std::array::from_fn(|_| Arc::new(founders()));
        vec![State {
            wals,
            votes: Vec::new(),
            certificates: Arc::default(),
            receipts: BTreeSet::new(),
            stale: None,
            has_wiped: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let voted = state.votes.iter().map(|(statement, _)| statement);
        let waiting: Vec<_> = voted.filter(|statement| !state.certificates.contains(statement)).collect();
        let has_room = self.waiting_max.is_none_or(|max| waiting.len() < max);
        for (peer, wal) in state.wals.iter().enumerate() {
            for statement in self.choices(wal, &state.certificates).iter() {
                // A vote for what has its certificate already could only tie the voter's hands.
                let is_useful =
                    waiting.contains(&statement) || has_room && !state.certificates.contains(statement);
                if is_useful && self.may_send(peer, *statement) {
                    actions.push(Action::Vote(peer, *statement));
                }
            }
        }
        self.restores(state, actions);
        let Some(peer) = self.wiped else { return };
        actions.extend((!state.has_wiped).then_some(Action::Wipe(peer)));
        let covers_heartbeat = |certificate: &&Statement| {
            let is_fresh = |block| state.stale.as_ref().is_some_and(|stale| !stale.contains(&block));
            match certificate.vote_kind {
                VoteKind::Certify(block) => is_fresh(block),
                VoteKind::Notarize(block) => is_fresh(block) && self.flaw == Some(Flaw::NotarizedHeartbeat),
                VoteKind::Skip => false,
            }
        };
        actions.extend(
            state.certificates.iter().filter(covers_heartbeat).map(|each| Action::Heartbeat(peer, *each)),
        );
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Vote(peer, statement) => {
                if self.flaw != Some(Flaw::ForgottenVote) {
                    Arc::make_mut(&mut state.wals[peer]).votes.insert(statement);
                }
                let vote = (statement, peer as u8);
                if let Err(place) = state.votes.binary_search(&vote) {
                    state.votes.insert(place, vote);
                }
                let seats = usize::from(!self.has_no_liar)
                    + state.votes.iter().filter(|(other, _)| *other == statement).count();
                if seats >= if self.flaw == Some(Flaw::SmallQuorum) { 2 } else { 3 } {
                    Arc::make_mut(&mut state.certificates).push(statement);
                    Arc::make_mut(&mut state.certificates).sort();
                }
            }
            Action::Restore(peer, first_lost) => self.restore(&mut state, peer, first_lost),
            Action::Resume(peer, dead) => self.resume(&mut state, peer, dead)?,
            Action::Wipe(peer) => {
                let is_hasty = self.flaw == Some(Flaw::NoHeartbeat);
                state.wals[peer] = Arc::new(if is_hasty { founders() } else { Wal::default() });
                let stale = state.votes.iter().filter_map(|(statement, _)| statement.vote_kind.block());
                (state.stale, state.has_wiped) = ((!is_hasty).then(|| stale.collect()), true);
            }
            Action::Heartbeat(peer, Statement { epoch, round, .. }) => {
                state.wals[peer] = Arc::new(Wal::voting_from(epoch, round.next()));
                state.stale = None;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let safety = Property::always(SAFE, |_, state: &State| {
            // Whatever is notarized in a certified round or after it extends the block that was certified.
            state.certified().all(|(when, saved)| {
                let later = state.certificates.iter().filter(|each| (each.epoch, each.round) >= when);
                later.filter_map(|each| each.vote_kind.block()).all(|block| extends(block, saved))
            })
        });
        self.reaches.iter().cloned().chain([safety]).collect()
    }
}

pub const SAFE: &str = "a certified block is never reversed";

impl State {
    pub fn certified(&self) -> impl Iterator<Item = ((Epoch, Round), BlockId)> {
        self.certificates.iter().chain(&self.receipts).filter_map(|each| match each.vote_kind {
            VoteKind::Certify(block) => Some(((each.epoch, each.round), block)),
            _ => None,
        })
    }

    /// Whether `peer` has voted since its disk was emptied.
    pub fn has_returned(&self, peer: usize) -> bool {
        self.has_wiped && !self.wals[peer].votes.is_empty()
    }
}
