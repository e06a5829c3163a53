//! Liars, for testing the promises. Only a federation that was founded for tests can have one.
//!
//! A liar is a layer around an honest node and its keepers. It tampers with what they hear and what they say, so
//! their own code has no branch for it, and its lies are made of real proofs and real signatures.

mod batcher;
mod carrier;
mod fresh;
mod keeper;
mod leader;
mod seat;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::bls::VotingSecret;
use proofs::certificate::{Aggregate, VoteKind};
use proofs::codec::{decode, encode};
use proofs::pool::Pool;
use proofs::table::Table;
use proofs::transaction::Transaction;
use proofs::{
    ClaimedHeader, Descendant, Epoch, FederationId, Genesis, Hash, Height, PeerKey, Round, SecretKey,
};

use crate::consensus::BLOCK_GAP;
use crate::keeper::{Input as KeeperInput, Keeper};
use crate::ledger::{Block, FoldCertificate, StateDelta};
use crate::node::{Done, Effect, Effects, Finished, Input, Node};
use crate::runtime::{Disk, Now, Tick, ms};
use crate::storage::Record;
use crate::wire::{Advance, Message, Query, SeatMessage};

/// How many blocks, transactions and delayed answers it remembers.
const MEMORY_MAX: usize = 64;
/// A late seal is late by a block's gap, and by up to this much more.
const LATE_SEAL_MS_MAX: usize = 500;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lie {
    TwoBlocks,
    BadVrfOutput,
    BadTime,
    BadParent,
    /// A proposal that names a payload that was never sealed.
    BadPayload,
    NoBlock,
    TwoVotes,
    /// A vote for a block with other outcomes, or other pieces.
    WrongRoot,
    SpoiledVote,
    NoVote,
    /// A step, a snapshot, a feed, pieces, a shred, a checkpoint, a roster or rows of the registry, with one bit
    /// changed.
    Garbled,
    /// A leader says that it took the batchers' parts, and seals an empty payload. Likewise with their nonces.
    Censor,
    TwoPayloads,
    /// Shreds that do not all rebuild the same payload.
    BadCoding,
    ForgedPayload,
    FalseFold,
    /// A leader seals as the seats are about to give up on it, or just after.
    LateSeal,
    /// A leader fills its block to the hard limit with writes of its own. They are denied under protocol version 1, and
    /// after that its broker pays for them, so that none is trimmed.
    FullPayload,
    /// A leader tells the batchers that it took nothing and has no room, or that it has room without limit, and to
    /// throttle some broker.
    FalseTaken,
    /// A leader or a relay holds its shreds back until the seats are about to give up.
    LateShreds,
    /// A leader sends no shreds, or sends them to only half of those that should have them.
    NoShreds,
    ShredsToSome,
    /// A relay does the same with another leader's shred.
    SilentRelay,
    SelectiveRelay,
    /// A carrier ignores a keeper's fold.
    DropFold,
    /// A carrier asks the seats to sign for a witness with a bit changed.
    FalseWitness,
    /// A carrier collects a fold's signatures, and then gives them to no leader.
    NoFoldCertificate,
    /// A carrier gives a leader true signatures for a false tree.
    ForgedFoldCertificate,
    NoAttestation,
    /// A seat answers a carrier with its signature for something else.
    FalseAttestation,
    /// A batcher sends the leader transactions with a bit changed.
    JunkPart,
    NoCertificate,
    CertificateToSome,
    ForgedCertificate,
    Swallow,
    /// It says "busy" or "doomed", and passes the transaction on all the same.
    FalseRefusal,
    /// A receipt, or a proof of freshness, from a block that is only notarized.
    EarlyReceipt,
    /// An old transaction is submitted again, or an old proof of freshness answers a new nonce.
    Replay,
    /// A leader asks for an index of its round after it has proposed, when its seats may have voted.
    LateIndex,
    OldValue,
    FalseAbsence,
    MissingRows,
    OmittedChanges,
    WrongFold,
    WrongCopy,
    Drip,
    /// A read from a block that was notarized, and is not certified.
    StaleFork,
    /// A keeper gives no answer, or sends no fold. No habit has this or the next two unless a test asks for it.
    Silence,
    /// A keeper gives the first chunk of a copy, and no more.
    FirstChunkOnly,
    /// A keeper answers nonsense where it should refuse, so it never admits that it has been replaced.
    NoRefusal,
    /// A leader sends the seats different payloads that make one block. Often each has an unsigned fold, where its
    /// seat is least likely to look. It is a member's lie, which a habit has only if asked for.
    PayloadForEachSeat,
    /// A leader fills its payload with forbidden writes, which seats trim. A habit has this too only if asked for.
    UnpaidPayload,
}

impl Lie {
    /// A peer that tells one of these counts towards the 66 faulty seats.
    pub const OF_MEMBERS: [Self; 38] = {
        use Lie::*;
        [
            TwoBlocks,
            BadVrfOutput,
            BadTime,
            BadParent,
            BadPayload,
            NoBlock,
            TwoVotes,
            WrongRoot,
            SpoiledVote,
            NoVote,
            Garbled,
            Censor,
            TwoPayloads,
            BadCoding,
            ForgedPayload,
            FalseFold,
            LateSeal,
            FullPayload,
            FalseTaken,
            LateShreds,
            NoShreds,
            ShredsToSome,
            SilentRelay,
            SelectiveRelay,
            DropFold,
            FalseWitness,
            NoFoldCertificate,
            ForgedFoldCertificate,
            NoAttestation,
            FalseAttestation,
            JunkPart,
            NoCertificate,
            CertificateToSome,
            ForgedCertificate,
            Swallow,
            FalseRefusal,
            EarlyReceipt,
            Replay,
        ]
    };
    /// Any number of peers may tell these.
    pub const OF_KEEPERS: [Self; 8] = {
        use Lie::*;
        [OldValue, FalseAbsence, MissingRows, OmittedChanges, WrongFold, WrongCopy, Drip, StaleFork]
    };
}

/// Which lies a liar tells, and in how many of a hundred turns.
#[derive(Clone, Debug)]
pub struct Habits {
    pub lies: Vec<Lie>,
    pub percent: u64,
}

impl Default for Habits {
    fn default() -> Self {
        Self { lies: [&Lie::OF_MEMBERS[..], &[Lie::LateIndex], &Lie::OF_KEEPERS].concat(), percent: 80 }
    }
}

impl Habits {
    /// Tells only these lies, and whenever it can.
    pub fn always(lies: &[Lie]) -> Self {
        Self { lies: lies.into(), percent: 100 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this federation was not founded for tests, so its peers never lie: start the peer without --lie")]
pub struct NotForTests;

/// A block that this peer decided, and that is not known to be in the log.
struct Fork {
    /// Not the whole state, which would keep an old window in memory.
    table: Table,
    step: Arc<StateDelta>,
    notarized: Option<Aggregate>,
}

/// What a liar holds back for a while.
enum Delayed {
    Send(Vec<PeerKey>, Message),
    Input(Input),
}

pub struct Liar {
    habits: Habits,
    told: BTreeMap<Lie, u64>,
    federation: FederationId,
    key: PeerKey,
    secret: SecretKey,
    voting: Option<VotingSecret>,
    entropy: Hash,
    pool: Arc<Pool>,
    tip: Option<ClaimedHeader>,
    /// The shard table after the last block that this peer decided.
    table: Option<Table>,
    forks: VecDeque<Fork>,
    /// Blocks that were decided ahead of their proposals, and so lack their nonces.
    unproposed: VecDeque<Block>,
    submitted: VecDeque<(PeerKey, Transaction)>,
    /// The fold certificates that it was lately sent, with their epochs.
    fold_certificates: VecDeque<(Epoch, FoldCertificate)>,
    /// The rounds whose payloads this peer has lately sealed.
    led: VecDeque<(Epoch, Round)>,
    delayed: VecDeque<(Tick, Delayed)>,
    proofs: fresh::Proofs,
}

impl Liar {
    pub fn new(config: &crate::node::Config, habits: Habits) -> Result<Self, NotForTests> {
        let genesis: &Genesis = &config.genesis;
        if !genesis.federation().settings.for_tests {
            return Err(NotForTests);
        }
        Ok(Self {
            habits,
            told: BTreeMap::new(),
            federation: genesis.id(),
            key: config.secret.peer_key(),
            secret: config.secret.clone(),
            voting: config.voting.clone(),
            entropy: Hash::of("liar", &config.entropy),
            pool: genesis.pool().clone(),
            tip: None,
            table: None,
            forks: VecDeque::new(),
            unproposed: VecDeque::new(),
            submitted: VecDeque::new(),
            fold_certificates: VecDeque::new(),
            led: VecDeque::new(),
            delayed: VecDeque::new(),
            proofs: Default::default(),
        })
    }

    /// How often it has told each lie.
    pub fn told(&self) -> &BTreeMap<Lie, u64> {
        &self.told
    }

    /// Stands in for [`Node::wake_at`].
    pub fn wake_at(&self, node: &Node) -> Tick {
        self.delayed.iter().map(|(at, _)| *at).fold(node.wake_at(), Tick::min)
    }

    /// Stands in for [`Node::handle`].
    pub fn handle(&mut self, node: &mut Node, now: Now, mut input: Input, out: &mut Effects) {
        match &mut input {
            Input::Received(client, Message::Submit { transactions, .. })
                if self.swallows(client.link(), transactions, out) =>
            {
                input = Input::Woke;
            }
            Input::Received(client, Message::Ask { id, query: Query::Fresh { nonce, .. }, .. })
                if self.mishandles_nonce(client.link(), *id, *nonce, out).is_some() =>
            {
                input = Input::Woke;
            }
            Input::Received(_, Message::Seat(SeatMessage::RootsTaken(taken))) => {
                self.proofs.note_taken(taken)
            }
            Input::Received(_, Message::Seat(SeatMessage::Certificates(all))) => {
                self.note_certificates(all, out)
            }
            Input::Received(from, Message::Seat(SeatMessage::Part(part))) => {
                if let Some(last) = part.transactions.last() {
                    remember(&mut self.submitted, (from.link(), last.clone()));
                }
            }
            Input::Received(_, Message::Seat(SeatMessage::FoldCertificate { epoch, certificate })) => {
                remember(&mut self.fold_certificates, (*epoch, (**certificate).clone()))
            }
            Input::Done(Done(Finished::Seat(crate::seat::Done::Sealed(sealed)))) => {
                remember(&mut self.led, (sealed.epoch(), sealed.round()));
                if self.reseal(sealed, out) == Some(Lie::LateSeal) {
                    let at = now.tick + BLOCK_GAP + ms(self.below(LATE_SEAL_MS_MAX) as u64);
                    remember(
                        &mut self.delayed,
                        (at, Delayed::Input(std::mem::replace(&mut input, Input::Woke))),
                    );
                }
            }
            Input::Received(_, Message::Seat(SeatMessage::Fold(_))) if self.drops_fold() => {
                input = Input::Woke
            }
            Input::Done(Done(Finished::Seat(crate::seat::Done::Decided(decided)))) => {
                decided.block.iter().for_each(|(block, _)| self.note_fork(block))
            }
            Input::Done(Done(Finished::Seat(crate::seat::Done::DecidedEarly(decided)))) => {
                decided.block.iter().for_each(|(block, _)| remember(&mut self.unproposed, block.clone()))
            }
            _ => {}
        }
        let mut honest = Effects::default();
        node.handle(now, input, &mut honest);
        while let Some(due) = self.delayed.iter().position(|(at, _)| *at <= now.tick)
            && let Some((_, delayed)) = self.delayed.remove(due)
        {
            match delayed {
                Delayed::Send(to, message) => out.send_all(to, message),
                Delayed::Input(input) => node.handle(now, input, &mut honest),
            }
        }
        for effect in honest.drain() {
            match &effect {
                Effect::Disk(Disk::Append(Record::StateDelta(step))) => {
                    let header = &step.leaf.header;
                    let mut guesses = self
                        .unproposed
                        .iter()
                        .map(|block| block.clone().with_late(crate::ledger::Opening::from(header).late));
                    if let Some(block) = guesses.find(|block| block.state.leaf == step.leaf) {
                        self.note_fork(&block);
                    }
                    self.unproposed.retain(|block| block.state.id.height > header.height);
                }
                Effect::Keeper(KeeperInput::Pool(pool)) => self.pool = pool.clone(),
                Effect::Keeper(KeeperInput::Certified(header)) => {
                    self.forks.retain(|fork| fork.step.leaf.id() != header.id());
                    self.tip = Some(header.sealed().clone());
                    self.replay(out);
                }
                _ => {}
            }
            match effect {
                Effect::Send(to, message) => self.say(now.tick, to, message, out),
                effect => out.push(effect),
            }
        }
    }

    fn note_fork(&mut self, Block { state, step, .. }: &Block) {
        self.table = Some(state.table.clone());
        remember(&mut self.forks, Fork { table: state.table.clone(), step: step.clone(), notarized: None });
    }

    /// Stands in for [`Keeper::handle`].
    pub fn keep(
        &mut self,
        keeper: &mut Keeper,
        now: Now,
        input: KeeperInput,
        effects: &mut Vec<crate::keeper::Effect>,
    ) {
        let mut honest = Vec::new();
        keeper.handle(now, self.mishear(input), &mut honest);
        effects.extend(honest.into_iter().filter_map(|effect| match effect {
            crate::keeper::Effect::Send(to, message) => {
                self.misanswer(now.tick, to, message).map(|message| crate::keeper::Effect::Send(to, message))
            }
            effect => Some(effect),
        }));
    }

    fn note_certificates(&mut self, all: &[Aggregate], out: &mut Effects) {
        for votes in all {
            let is_its = |fork: &Fork| VoteKind::Notarize(fork.step.leaf.id()) == votes.statement.vote_kind;
            if let Some(place) = self.forks.iter().position(|fork| is_its(fork) && fork.notarized.is_none()) {
                self.forks[place].notarized = Some(*votes);
                self.send_early_receipts(place, out);
                self.send_early_proofs(place, out);
            }
        }
    }

    fn height(&self) -> Height {
        self.tip.as_ref().map_or(Height(0), |tip| tip.leaf.header.height)
    }

    /// Passes a fork's notarization off as a certificate, alone or with the votes that saved another block.
    fn seal(&mut self, fork: usize) -> Option<Box<Advance>> {
        let borrowed = self.tip.as_ref().map(|tip| tip.votes).filter(|_| self.below(2) == 0);
        let descendant = borrowed.map(|votes| Box::new(Descendant { votes, extends: Default::default() }));
        let Fork { step, notarized, .. } = &self.forks[fork];
        let header = ClaimedHeader { leaf: step.leaf.clone(), votes: (*notarized)?, descendant };
        Some(Box::new(Advance { header, consistency: None }))
    }

    fn draw(&mut self) -> Hash {
        self.entropy = Hash::of("entropy", &self.entropy);
        self.entropy
    }

    fn below(&mut self, bound: usize) -> usize {
        self.draw().number() as usize % bound.max(1)
    }

    /// The lie to tell in this turn, if any, of those that the turn allows.
    fn choose(&mut self, among: &[Lie]) -> Option<Lie> {
        let habitual: Vec<_> = among.iter().filter(|lie| self.habits.lies.contains(lie)).collect();
        let is_due = !habitual.is_empty() && (self.below(100) as u64) < self.habits.percent;
        is_due.then(|| *habitual[self.below(habitual.len())])
    }

    fn tally(&mut self, lie: Lie) {
        tracing::debug!(?lie, "told a lie");
        *self.told.entry(lie).or_default() += 1;
    }

    fn halves(&mut self, mut peers: Vec<PeerKey>) -> (Vec<PeerKey>, Vec<PeerKey>) {
        let salt = self.below(usize::MAX) as u64;
        peers.sort_by_cached_key(|peer| Hash::of("half", &(salt, peer)));
        let rest = peers.split_off((peers.len() + self.below(2)) / 2);
        (peers, rest)
    }

    /// Flips one bit, such that it still decodes.
    fn garble<T: BorshSerialize + BorshDeserialize>(&mut self, value: &T) -> Option<T> {
        let bytes = encode(value);
        (0..8).find_map(|_| {
            let (mut bytes, bit) = (bytes.clone(), self.below(8 * bytes.len()));
            *bytes.get_mut(bit / 8)? ^= 1 << (bit % 8);
            decode(&bytes).ok()
        })
    }
}

fn remember<T>(memory: &mut VecDeque<T>, item: T) {
    memory.drain(..(memory.len() + 1).saturating_sub(MEMORY_MAX));
    memory.push_back(item);
}
