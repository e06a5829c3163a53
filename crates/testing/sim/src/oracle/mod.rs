//! The oracle sees every vote and every write to a disk, and panics when a promise is broken.
//!
//! It believes no certificate and shares no logic with the seat. It counts the votes itself, and at the moment
//! that a block has enough, rebuilds it from what honest disks have synced and replays it in a plain model.

mod archive;
mod checkpoints;
mod claims;
mod disks;
mod model;
mod roll;
mod votes;

use std::collections::BTreeMap;
use std::sync::Arc;

use proofs::body::Body;
use proofs::certificate::{Evidence, Statement, VoteKind};
use proofs::pool::Pool;
use proofs::row::Row;
use proofs::seats::SEATS;
use proofs::settings::Settings;
use proofs::terms::Leaders;
use proofs::{BlockId, CertifiedHeader, Epoch, Genesis, Hash, Header, Height, Leaf, PeerKey, Round, codec};
use protocol::node::Effect;
use protocol::runtime::Disk;
use protocol::storage::{BlockStoreItem, Record};
use protocol::wire::{Answer, Message, SeatMessage};

use self::archive::Archive;
use self::disks::Disks;
pub use self::model::Model;
use self::votes::Votes;
use crate::network::MachineId;
use crate::plan::{FAULTY_SEATS_MAX, FOUNDED};

/// The design's numbers, written out so that a change to the code's own does not go unseen.
const QUORUM: usize = 134;
const BLOCK_GAP_MS: u64 = 200;
/// A block may be 10 s ahead of its voters' clocks, and those are at most 19 s fast.
const AHEAD_MS_MAX: u64 = 29_000;

/// What is known of one machine.
struct Suspect {
    key: PeerKey,
    lies: bool,
    /// Its disk was old, empty or damaged, and it has not caught up.
    is_damaged: bool,
    was_damaged: bool,
    /// What it cast before its note was rolled back with its data. If the log is stuck, it may contradict these.
    forgotten: Vec<Statement>,
    /// The blocks that it had voted for, and must have its pieces of again.
    owed: Vec<BlockId>,
}

/// A partition in which no message crosses either way.
struct Split {
    since: u64,
    sides: Vec<u8>,
}

pub struct Oracle {
    pub model: Model,
    /// The highest block that any peer holds a certificate for.
    pub saved: Height,
    /// Anyone can work this out from the certified headers.
    pub leaders: Leaders,
    pub evidence: u64,
    pub faulty_seats: usize,
    /// If set, the seats owe no pieces of a block that the archive has.
    pub trusts_the_archive: bool,
    settings: Settings,
    federation: proofs::Federation,
    archive: Archive,
    machines: Vec<Suspect>,
    pools: BTreeMap<Epoch, Arc<Pool>>,
    /// A script has taken a saved block from every disk that had it, so no audit could pass.
    pub has_lost_a_block: bool,
    /// A script means to go past the 66 faulty seats. The log is still held to one root at each height.
    pub may_damage_a_quorum: bool,
    votes: Votes,
    /// How many signatures of indexes honest seats have sent, and which of those was the last of each round.
    pub index_signatures: u64,
    last_signed: BTreeMap<(Epoch, Round), u64>,
    disks: Disks,
    /// Each block that any seat has decided, and when one first did.
    leaves: BTreeMap<BlockId, (Leaf, u64)>,
    /// The blocks that have the votes to be certified, by height.
    log: Vec<BlockId>,
    splits: BTreeMap<u64, Split>,
}

impl Oracle {
    /// Takes each place's key, and whether it is a faulty seat.
    pub fn new(
        genesis: Arc<Genesis>,
        imported: Vec<Row>,
        machines: impl Iterator<Item = (PeerKey, bool)>,
    ) -> Self {
        let suspect = |(key, lies)| Suspect {
            key,
            lies,
            is_damaged: false,
            was_damaged: false,
            forgotten: Vec::new(),
            owed: Vec::new(),
        };
        Self {
            saved: Height(0),
            leaders: Leaders::default(),
            evidence: 0,
            faulty_seats: 0,
            trusts_the_archive: false,
            has_lost_a_block: false,
            may_damage_a_quorum: false,
            settings: genesis.federation().settings,
            federation: genesis.federation(),
            archive: Archive::new(&genesis),
            machines: machines.map(suspect).collect(),
            pools: [(Epoch(1), genesis.pool().clone())].into(),
            votes: Votes::default(),
            index_signatures: 0,
            last_signed: BTreeMap::new(),
            disks: Disks::default(),
            leaves: BTreeMap::new(),
            log: vec![CertifiedHeader::genesis(&genesis).id()],
            splits: BTreeMap::new(),
            model: Model::new(genesis, imported),
        }
    }

    /// Whether an honest seat has signed an index for `header` since [`Self::index_signatures`] was `count`.
    pub fn has_indexed_since(&self, header: &Header, count: u64) -> bool {
        self.last_signed.get(&(header.epoch, header.round.next())).is_some_and(|last| *last > count)
    }

    pub fn watch(&mut self, now: u64, place: MachineId, effect: &Effect) {
        let lies = self.machines[place].lies;
        match effect {
            Effect::Send(_, Message::Seat(SeatMessage::Vote { vote, .. })) => {
                self.vote(place, vote.statement)
            }
            Effect::Send(_, Message::Seat(SeatMessage::IndexSignature(signed, _))) if !lies => {
                let has_voted = self.votes.has_voted(self.machines[place].key, signed.epoch, signed.round);
                assert!(!has_voted, "honest peer {place} signed {signed:?}, and had voted in that round");
                self.index_signatures += 1;
                self.last_signed.insert((signed.epoch, signed.round), self.index_signatures);
            }
            // Only a peer that the log is stuck without falls back on its WAL.
            Effect::Send(_, Message::Seat(SeatMessage::Recall { .. })) => {
                assert!(self.disks.has_wal(place), "peer {place} has no journal, and falls back on it");
                self.votes.excuse(place, &std::mem::take(&mut self.machines[place].forgotten));
            }
            Effect::Send(_, Message::Answer { advance, answer, .. }) if !lies => {
                if let (Some(advance), Answer::Fresh(_) | Answer::Indexed(..)) = (advance, answer) {
                    self.expect_certified(advance.header.leaf.id(), "a member sent a proof of freshness");
                }
                let listed = if let Answer::Headers(headers) = answer { &headers[..] } else { &[] };
                for header in advance.iter().map(|advance| &advance.header).chain(listed) {
                    let has_votes = CertifiedHeader::trust(header.clone()).is_sealed();
                    assert!(has_votes, "peer {place} showed a header without its votes");
                }
            }
            Effect::Send(_, Message::Receipts { advance, .. }) if !lies => {
                self.expect_certified(advance.header.leaf.id(), "a gatherer sent a receipt");
            }
            Effect::Disk(Disk::Persist(BlockStoreItem::Share(leaf, _))) => self.note_decided(now, leaf),
            Effect::Disk(Disk::Append(Record::Complete)) => self.disks.complete(place),
            Effect::Disk(Disk::Append(Record::Doubted(_))) if !lies => self.disks.check_doubt(place),
            Effect::Disk(Disk::Append(Record::Evidence(evidence))) => self.check_evidence(evidence),
            Effect::Keeper(protocol::keeper::Input::Certified(header)) => self.note_saved(header),
            Effect::Keeper(protocol::keeper::Input::Pool(pool)) => {
                let known = self.pools.entry(pool.epoch()).or_insert_with(|| pool.clone());
                assert_eq!(known.digest(), pool.digest(), "epoch {} has two pools", pool.epoch());
            }
            _ => {}
        }
    }

    /// A script has `place` send this instead of what its node meant to. A liar's vote counts towards quorums like any other.
    pub fn note_substitute(&mut self, place: MachineId, message: &Message) {
        if let Message::Seat(SeatMessage::Vote { vote, .. }) = message
            && self.machines.get(place).is_some_and(|machine| machine.lies)
        {
            self.vote(place, vote.statement);
        }
    }

    /// How many rounds a quorum has voted to skip.
    pub fn skipped_rounds(&self) -> u64 {
        self.votes.skipped_rounds()
    }

    pub fn expect_certified(&self, block: BlockId, who: &str) {
        let certified = self.log.get(block.height.0 as usize);
        assert_eq!(certified, Some(&block), "{who} for a block that {QUORUM} seats have not certified");
    }

    /// A seat that had been given a wrong state would make another header of the same block. Two who each think
    /// that they lead a round may propose blocks that differ only in their lots, or in the delays that they state.
    fn note_decided(&mut self, now: u64, leaf: &Leaf) {
        let inputs = |leaf: &Leaf| {
            let Header { round, time, lot, body, nonces, delay_ms, .. } = leaf.header;
            (leaf.parent(), round, time, lot, body, nonces, delay_ms)
        };
        let id = leaf.id();
        if !self.leaves.contains_key(&id) {
            let mut rivals =
                self.leaves.range(BlockId { root: Hash::ZERO, ..id }..).map(|(_, (rival, _))| rival);
            assert_eq!(
                rivals.find(|rival| inputs(rival) == inputs(leaf)),
                None,
                "seats disagree on {leaf:?}"
            );
            self.leaves.insert(id, (leaf.clone(), now));
        }
    }

    fn vote(&mut self, place: MachineId, statement: Statement) {
        let Suspect { key, lies, is_damaged, .. } = self.machines[place];
        if !lies {
            // Others hand a peer the votes that it lost with its disk, and it sends them again without their pieces.
            // Each was checked and counted when it was first sent, and the repeat is the same signature.
            let is_recalled =
                self.votes.has_sent(place, statement) && self.disks.has_lost_vote(place, statement);
            self.votes.check_honest(place, statement);
            assert!(
                self.disks.has_vote(place, statement),
                "peer {place} sent {statement:?} before it was synced"
            );
            // A closing block is notarized again without its contents.
            if let VoteKind::Notarize(block) = statement.vote_kind
                && let (leaf, _) = self.leaves.get(&block).expect("an honest peer votes for what it decided")
                && leaf.header.round == statement.round
            {
                let parent = self.leaves.get(&leaf.parent()).map(|(parent, _)| &parent.header);
                let is_justified = self.votes.has_skipped_between(parent, &leaf.header);
                assert!(
                    is_justified,
                    "peer {place} sent {statement:?}, which passes over a round that was not skipped"
                );
                let has_pieces = is_damaged || is_recalled || self.disks.has_share(place, block);
                assert!(has_pieces, "peer {place} sent {statement:?} before its pieces were synced");
            }
        }
        let seats = self.votes.count(&self.pools[&statement.epoch], key, statement);
        if let (VoteKind::Certify(block), QUORUM..) = (statement.vote_kind, seats) {
            self.certify(block);
        }
    }

    fn certify(&mut self, block: BlockId) {
        if let Some(known) = self.log.get(block.height.0 as usize) {
            return assert_eq!(*known, block, "two roots are certified at one height");
        }
        let leaf = self.leaves.get(&block).expect("a block is certified that no one decided").0.clone();
        self.certify(leaf.parent());
        let pieces = self.disks.pieces(&leaf, self.honest());
        let body = pieces.rebuild().and_then(|bytes| codec::decode(&bytes).ok());
        let body =
            body.unwrap_or_else(|| panic!("{block:?} is certified, but honest disks cannot rebuild it"));
        self.check_valid(&leaf, &body);
        self.leaders.record(&self.pools[&leaf.header.epoch], (&leaf.header).into());
        self.model.replay(&leaf.header, &body);
        self.follow_archive(&leaf, &body);
        self.log.push(block);
    }

    /// What a lying leader could have got wrong.
    fn check_valid(&self, leaf: &Leaf, body: &Body) {
        let (header, pool) = (&leaf.header, &self.pools[&leaf.header.epoch]);
        let is_leaders = self.leaders.allow(&pool.committee(header.round), &header.lot);
        assert!(is_leaders, "{header:?} has a lot that its leader chose");
        let earliest =
            self.leaves.get(&leaf.parent()).map_or(0, |(parent, _)| parent.header.time.0 + BLOCK_GAP_MS);
        let latest = FOUNDED.0 + self.leaves[&leaf.id()].1 + AHEAD_MS_MAX;
        assert!((earliest..=latest).contains(&header.time.0), "{header:?} has the wrong time");
        let weighed: usize =
            body.transactions.iter().map(|each| protocol::ledger::weight(&each.transaction)).sum();
        assert!(weighed <= protocol::ledger::BLOCK_WEIGHT_MAX, "{header:?} is too heavy");
    }

    fn note_saved(&mut self, header: &CertifiedHeader) {
        self.expect_certified(header.id(), "a peer took a header");
        if header.height <= self.saved {
            return;
        }
        tracing::debug!(height = %header.height, epoch = %header.epoch, round = %header.round, "saved");
        self.saved = header.height;
        let pool = self.pools[&header.epoch].clone();
        self.count_faulty_seats(&pool);
        let holders = pool.committee(header.round).holders().map(|holder| pool.key(holder));
        for Split { sides, .. } in
            self.splits.values().filter(|split| split.since < self.leaves[&header.id()].1)
        {
            let seats = |side: &u8| {
                let is_there =
                    |key| self.machines.iter().zip(sides).any(|(each, at)| each.key == key && at == side);
                holders.iter().filter(|key| is_there(**key)).count()
            };
            let has_quorum = [0, 1, 2].iter().any(|side| seats(side) >= QUORUM);
            assert!(has_quorum, "height {} was certified while no side had two-thirds", header.height);
        }
    }

    /// This checks the simulation itself: past 66 faulty seats, nothing is promised.
    fn count_faulty_seats(&mut self, pool: &Pool) {
        let faulty = self.machines.iter().filter(|each| each.lies || each.is_damaged);
        let faulty: Vec<_> = faulty.filter_map(|each| pool.find(&each.key)).collect();
        let seats = (0..SEATS).filter(|seat| pool.crew(*seat).any(|member| faulty.contains(&member))).count();
        assert!(
            seats <= FAULTY_SEATS_MAX || self.may_damage_a_quorum,
            "the plan let {seats} seats be faulty"
        );
        self.faulty_seats = self.faulty_seats.max(seats);
    }

    fn check_evidence(&mut self, evidence: &Evidence) {
        let [first, second] = evidence.votes.map(|vote| vote.statement);
        evidence.check(&self.pools[&first.epoch]).expect("evidence that is kept verifies");
        assert!(votes::conflict(first, second), "{evidence:?} shows no conflict");
        self.evidence += 1;
    }

    fn honest(&self) -> impl Fn(MachineId) -> bool {
        |place| !self.machines[place].lies
    }

    pub fn split(&mut self, fault: u64, since: u64, sides: Vec<u8>) {
        self.splits.insert(fault, Split { since, sides });
    }

    pub fn rejoin(&mut self, fault: u64) {
        self.splits.remove(&fault);
    }

    pub fn rekey(&mut self, place: MachineId, key: PeerKey) {
        self.machines[place].key = key;
    }

    pub fn is_faulty(&self, place: MachineId) -> bool {
        self.machines[place].lies || self.machines[place].is_damaged
    }

    pub fn damage(&mut self, place: MachineId, has_old_note: bool) {
        self.machines[place].is_damaged = true;
        self.machines[place].was_damaged = true;
        self.swap_disk(place);
        let cast = self.votes.cast_by(place);
        let notarized = cast.iter().filter(|vote| matches!(vote.vote_kind, VoteKind::Notarize(_)));
        let blocks = notarized
            .filter_map(|vote| vote.vote_kind.block())
            .filter(|block| self.disks.has_share(place, *block));
        self.machines[place].owed.extend(blocks);
        if has_old_note {
            self.machines[place].forgotten = cast;
        }
    }

    /// The peer says that it has mended its disk. It is held to that at once, and it counts once it has synced.
    /// It owes nothing that its own block store was told to drop, which [`Self::audit_archive`] finds in the archive.
    pub fn pardon(&mut self, place: MachineId) {
        let is_lost = |block: &&BlockId| self.disks.lacks_share(place, **block) && self.log.contains(block);
        let lost = self.machines[place].owed.iter().find(is_lost);
        assert_eq!(lost, None, "peer {place} says that it has caught up, and lacks pieces that it voted for");
        if self.disks.is_settled(place) {
            self.machines[place].owed.clear();
            self.machines[place].is_damaged = false;
        }
    }

    fn owed_from(&self) -> Height {
        let archived = self.settings.closing(self.registry().archive().archived);
        if self.trusts_the_archive { archived.next() } else { Height(1) }
    }

    /// Every certified block must still have enough pieces on honest disks.
    pub fn audit(&self) {
        if self.has_lost_a_block {
            return;
        }
        let owed = self.log[self.owed_from().max(self.disks.pruned()).0 as usize..].iter();
        for block in
            owed.filter(|block| self.disks.pruned_among().all(|among| !among.contains(&block.height)))
        {
            let missing = self.disks.pieces(&self.leaves[block].0, self.honest()).missing();
            assert_eq!(missing, 0, "{block:?} was certified, and honest disks now lack pieces of it");
        }
    }
}
