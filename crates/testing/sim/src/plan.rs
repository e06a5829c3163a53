//! What a seed decides before its run starts: the federation, who lies and how, and which faults and work it has.
//!
//! Each plan has only some of the lies, faults and work, since one that always had all would seldom have enough
//! of any. A test may change a plan before it runs it.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use proofs::bls::VotingSecret;
use proofs::codec::List;
use proofs::genesis::Founding;
use proofs::registry::{Broker, Namespace, Peer, Registry, Sharing, Voter};
use proofs::row::Row;
use proofs::seats::SEATS;
use proofs::settings::Settings;
use proofs::{BrokerId, Genesis, Hash, Protocol, SecretKey, Shard, Shards, Time, Writer};
use protocol::keeper;
use protocol::liar::{Habits, Lie};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{Fault, Life, Limits, Ordeal, Scheme, Work};

pub const FAULTY_SEATS_MAX: usize = 66;
pub const FOUNDED: Time = Time(1_800_000_000_000);
/// The brokers that have clients. The first is the steward of the held namespace.
pub const WRITERS: usize = 3;
/// Every seed after these has churn, or imported rows, or both.
const PLAIN_SEEDS: u64 = 10_000;
/// Liars that can be in no more seats than this have just under a tenth of the stake.
const SEATS_OF_A_TENTH: usize = 21;

#[derive(Clone, Debug)]
pub struct Plan {
    pub seed: u64,
    pub settings: Settings,
    /// The protocol version that it is founded on, and whether operators then consent to the newest.
    pub protocol: Protocol,
    pub has_switch: bool,
    /// Each broker's.
    pub stakes: Vec<u32>,
    pub peers: Vec<Character>,
    /// Enrolled keys that do nothing but make the registry large.
    pub idle_keys: u32,
    /// How many rows it is founded with. If there are any, brokers export all the rows now and then.
    pub imported: u32,
    pub faults: Vec<Fault>,
    pub work: Vec<Work>,
    /// Whether brokers also book claims, at a dock whose owner lies.
    pub has_claims: bool,
    pub ordeal: Option<Ordeal>,
    /// Whether the faults are followed by minutes of slow machines, and an hour in which no block is made.
    pub has_long_outage: bool,
    /// With one, brokers may lapse and stakes may change, and the counts of seats allow for that.
    pub life: Option<Life>,
    /// Faults go on until the log is this high.
    pub blocks: u64,
    /// No founder is replaced until it is this high.
    pub churn_from: u64,
    /// Whether brokers begin only once there is a block. The first takes longer than the least patient will wait.
    pub awaits_first_block: bool,
    /// Whether each client has an honest peer of its own to second checkpoints, as a gateway or a command has.
    pub has_own_peers: bool,
    /// The most that a message usually takes, and a job or a sync.
    pub latency_ms: u64,
    pub slowness_ms: u64,
    /// The share of messages that are lost besides what the seed draws, until the faults end.
    pub loss: f64,
    /// The most that a broker rests between requests.
    pub rest_ms: u64,
    /// Transactions a second in a flood, if the liars have such a scheme.
    pub flood_per_s: u64,
    /// Without these, no core and no link is ever busy.
    pub limits: Option<Limits>,
}

#[derive(Clone, Debug, Default)]
pub struct Character {
    pub broker: usize,
    /// Whether it counts as a faulty seat. A peer that lies only as a keeper does not.
    pub is_faulty: bool,
    pub habits: Option<Habits>,
    /// Only a faulty peer that has habits may have any.
    pub schemes: Vec<Scheme>,
    /// Whether a second machine runs its key.
    pub has_twin: bool,
    /// A spare peer is no founder. It joins during the run, in this one's place. Spares come last.
    pub replaces: Option<usize>,
}

pub(crate) fn some_of<T: Copy>(all: &[T], rng: &mut ChaCha8Rng) -> Vec<T> {
    let share = rng.random_range(0.1..1.1);
    let some: Vec<_> = all.iter().copied().filter(|_| rng.random::<f64>() < share).collect();
    if some.is_empty() { vec![one_of(all, rng)] } else { some }
}

pub(crate) fn one_of<T: Copy>(all: &[T], rng: &mut ChaCha8Rng) -> T {
    *all.choose(rng).expect("there is a choice")
}

impl Plan {
    pub fn new(seed: u64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let size = match rng.random_range(0..100) {
            _ if seed.is_multiple_of(100) => 300,
            0..72 => rng.random_range(4..=7),
            72..94 => rng.random_range(8..=16),
            94..99 => rng.random_range(17..=40),
            _ => rng.random_range(41..=100),
        };
        let brokers = (size / one_of(&[1, 1, 2, 5], rng)).max(4);
        let epoch_blocks = rng.random_range(2..=if size > 40 { 10 } else { 24 });
        let settings = Settings {
            shards: Shards::new(one_of(&[1, 2, 4, if size > 16 { 32 } else { 8 }], rng))
                .expect("a power of two"),
            epoch_blocks,
            // Payloads here are small, and would otherwise never be coded.
            whole_payloads_kib: if seed.is_multiple_of(3) { 0 } else { 4096 },
            crew: rng.random_range(1..=5),
            fold_period: one_of(&[1, 4, 8, 16, 32], rng),
            fold_periods_max: if seed % 3 == 2 { 16 } else { 1 },
            keepers_per_shard: one_of(&[1, 2, 3, 5, 20], rng),
            keeper_term_blocks: Settings::default().keeper_term_blocks,
            // The liars' seats are counted from the stakes, which holds only while no honest broker lapses.
            presence_epochs: u8::MAX,
            checkpoint_epochs: 1,
            for_tests: true,
            origin: proofs::Height(0),
        };
        let shape = rng.random_range(0..4);
        let stake = |broker| match shape {
            0 => 1000,
            1 | 2 => rng.random_range(100..2000),
            // Most are outside the pool, or in it for only some epochs.
            _ if broker < 4 => 50_000,
            _ => one_of(&[0, 0, 20, 200], rng),
        };
        let mut plan = Self {
            seed,
            settings,
            protocol: Protocol::NEWEST,
            has_switch: false,
            stakes: (0..brokers).map(stake).collect(),
            peers: (0..size)
                .map(|peer| Character { broker: peer % brokers, ..Character::default() })
                .collect(),
            idle_keys: 0,
            imported: 0,
            faults: some_of(Fault::ALL, rng),
            work: some_of(Work::ALL, rng),
            has_claims: false,
            ordeal: None,
            has_long_outage: seed % 23 == 22 && size <= 10,
            life: None,
            // Some runs outlast the window, and some the WAL's first snapshot.
            blocks: (3 * epoch_blocks + 1).max(if size > 16 {
                0
            } else {
                one_of(&[20, 30, 40, 80, 80, 150], rng)
            }),
            latency_ms: one_of(&[1, 5, 20, 60], rng),
            slowness_ms: one_of(&[1, 5, 30], rng),
            loss: 0.0,
            churn_from: 0,
            awaits_first_block: false,
            has_own_peers: false,
            rest_ms: one_of(&[200, 1000, 4000], rng),
            flood_per_s: 10,
            limits: None,
        };
        plan.cast_liars(rng);
        // Churn takes three epochs for each peer, which is too long for a large federation.
        let may_churn = size <= 16;
        match (seed > PLAIN_SEEDS).then_some(seed % 3) {
            None => plan,
            Some(0) if may_churn => plan.with_churn(),
            Some(1) if may_churn => plan.with_rows(one_of(&[30, 300], rng)).with_churn(),
            Some(_) => plan.with_rows(one_of(&[30, 300, 3000], rng)),
        }
    }

    /// Has it start with `count` rows, and go on until their first snapshots are due.
    pub fn with_rows(self, count: u32) -> Self {
        Self { imported: count, blocks: self.blocks.max(3 * self.settings.epoch_blocks + 30), ..self }
    }

    /// The first few are slots that brokers go on to book, and the held ones are not the steward's.
    pub fn rows(&self) -> Vec<Row> {
        let row = |number: u32| {
            let key = match number {
                0..8 => format!("{}/{}/0", ["dock", "held"][number as usize % 2], number / 2),
                _ => format!("dock/past/{}/{}", number / 8, number % 8),
            };
            let writer = Writer { broker: BrokerId(1), ..Writer::default() };
            Row {
                key: text(key),
                value: Some(text(format!("{number:0400}"))),
                writer,
                position: Default::default(),
            }
        };
        (0..self.imported).map(row).collect()
    }

    /// Stores a shard's first rows on `disks`, and returns their root.
    pub fn import(&self, shard: Shard, disks: &[&dyn keeper::Disk]) -> Hash {
        let mut rows = self.rows();
        rows.retain(|row| self.settings.shards.of(&row.key.folder_hash()) == shard);
        keeper::import(disks, shard, keeper::in_order(rows)).expect("a new disk works")
    }

    /// Has every founder replaced by a peer like it.
    pub fn with_churn(mut self) -> Self {
        let spare = |(old, like): (usize, &Character)| Character { replaces: Some(old), ..like.clone() };
        self.peers.extend(self.peers.iter().enumerate().map(spare).collect::<Vec<_>>());
        self.settings.keepers_per_shard = self.settings.keepers_per_shard.max(3);
        self
    }

    pub fn has_churn(&self) -> bool {
        self.peers.iter().any(|peer| peer.replaces.is_some())
    }

    pub fn has_schemes(&self) -> bool {
        self.peers.iter().any(|peer| !peer.schemes.is_empty())
    }

    /// In every fifth seed but the hundredths, the liars scheme too. In over half of those, they have a tenth of the
    /// stake and no one else lies, so that progress is demanded.
    fn cast_liars(&mut self, rng: &mut ChaCha8Rng) {
        let mut of_keepers = one_of(&[0.0, 0.0, 0.5, 0.9, 1.0], rng);
        let percent = one_of(&[30, 80, 100], rng);
        let (mut member_lies, keeper_lies) = (some_of(&Lie::OF_MEMBERS, rng), some_of(&Lie::OF_KEEPERS, rng));
        // These take no draw, so the seeds that tests name keep the plans that they were named for.
        member_lies.extend((self.seed % 7 < 2).then_some(Lie::PayloadForEachSeat));
        member_lies.extend(member_lies.contains(&Lie::Replay).then_some(Lie::LateIndex));
        let mut seats = one_of(&[0, 0, 14, 40, FAULTY_SEATS_MAX, FAULTY_SEATS_MAX], rng);
        let is_scheming = self.seed.is_multiple_of(5) && !self.seed.is_multiple_of(100);
        let schemes = if is_scheming { some_of(Scheme::ALL, rng) } else { Vec::new() };
        if is_scheming && (seats == 0 || rng.random_bool(0.5)) {
            (seats, of_keepers) = (SEATS_OF_A_TENTH, 0.0);
        }
        let liars = if seats == 0 { Vec::new() } else { self.stake_liars(seats, rng) };
        let has_twins = self.peers.len() <= 40 && rng.random_bool(0.3);
        for peer in &mut self.peers {
            peer.is_faulty = liars.contains(&peer.broker);
            peer.has_twin = peer.is_faulty && has_twins;
            peer.schemes = if peer.is_faulty { schemes.clone() } else { Vec::new() };
            let lies = match peer.is_faulty {
                true => [&member_lies[..], &keeper_lies].concat(),
                false if rng.random_bool(of_keepers) => keeper_lies.clone(),
                false => continue,
            };
            peer.habits = Some(Habits { lies, percent });
        }
    }

    /// Picks brokers to lie, and gives them as much stake as they can have without ever passing `seats`.
    fn stake_liars(&mut self, seats: usize, rng: &mut ChaCha8Rng) -> Vec<usize> {
        let mut liars: Vec<_> = (0..self.stakes.len()).collect();
        liars.shuffle(rng);
        liars.truncate(rng.random_range(1..=(self.stakes.len() / 4).min(seats / 4)));
        liars.iter().for_each(|broker| self.stakes[*broker] = 0);
        self.stakes.iter_mut().for_each(|stake| *stake *= 100);
        let honest: f64 = self.stakes.iter().map(|stake| f64::from(*stake)).sum();
        let each = (seats / liars.len() - 1) as f64 - 0.01;
        let stake = honest * each / (SEATS as f64 - each * liars.len() as f64);
        liars.iter().for_each(|broker| self.stakes[*broker] = stake as u32);
        liars
    }

    /// The most seats whose crews these peers can be in, in any epoch. A broker's stake is one stretch of the
    /// line that crews are drawn from, so it touches at most one more of the 200 parts than it fills.
    pub fn seats_max(&self, peers: impl IntoIterator<Item = usize>) -> usize {
        let total: usize = self.stakes.iter().map(|stake| *stake as usize).sum();
        let brokers: BTreeSet<_> = peers.into_iter().map(|peer| self.peers[peer].broker).collect();
        if let Some(life) = &self.life {
            return self.seats_max_in(life, &brokers);
        }
        let stakes =
            brokers.into_iter().map(|broker| self.stakes[broker] as usize).filter(|stake| *stake > 0);
        stakes.map(|stake| (stake * SEATS).div_ceil(total) + 1).sum()
    }

    pub fn secrets(&self, peer: usize) -> (SecretKey, VotingSecret) {
        let seed = |purpose| Hash::of(purpose, &(self.seed, peer as u64)).0;
        (SecretKey::from_seed(seed("identity")), VotingSecret::from_seed(seed("voting")))
    }

    /// The key that `broker`'s clients write with. Only the first few are enrolled.
    pub fn writer(&self, broker: usize) -> SecretKey {
        SecretKey::from_seed(Hash::of("writer", &(self.seed, broker as u64)).0)
    }

    pub fn root(&self, broker: usize) -> SecretKey {
        SecretKey::from_seed(Hash::of("root", &(self.seed, broker as u64)).0)
    }

    pub fn witness(&self, broker: usize) -> VotingSecret {
        VotingSecret::from_seed(Hash::of("witness", &(self.seed, broker as u64)).0)
    }

    pub fn genesis(&self) -> Arc<Genesis> {
        let brokers = self.stakes.iter().enumerate().map(|(broker, stake)| Broker {
            name: text(format!("b{broker}")),
            root: self.root(broker).peer_key(),
            sealing: self.root(broker).peer_key(),
            stake: *stake,
            witness: Some(Voter::of(&self.witness(broker))),
        });
        let writer = |broker: usize| Peer {
            name: text(format!("b{broker}-writer")),
            key: self.writer(broker).peer_key(),
            broker: BrokerId(broker as u32),
            address: None,
            may_write: true,
            voter: None,
        };
        let peers = self.peers.iter().enumerate().filter(|(_, each)| each.replaces.is_none()).map(
            |(peer, character)| {
                let (secret, voting) = self.secrets(peer);
                Peer {
                    name: text(format!("p{peer}")),
                    key: secret.peer_key(),
                    broker: BrokerId(character.broker as u32),
                    address: Some(text(format!("p{peer}:1"))),
                    may_write: true,
                    voter: Some(Voter::of(&voting)),
                }
            },
        );
        let idle = |number: u32| Peer {
            name: text(format!("{number:064}")),
            key: proofs::PeerKey(Hash::of("idle", &number).0),
            ..writer(0)
        };
        let namespaces = [("dock", Sharing::Open), ("held", Sharing::Held { steward: Some(BrokerId(0)) })];
        let registry = Registry::found(
            brokers.collect(),
            peers.chain((0..WRITERS).map(writer)).chain((0..self.idle_keys).map(idle)).collect(),
            namespaces.map(|(name, sharing)| Namespace { name: text(name), sharing }).into(),
            self.settings.shards,
            self.settings.keepers_per_shard,
        );
        let founding = Founding {
            name: text("simulated"),
            time: FOUNDED,
            settings: self.settings,
            registry: Arc::new(registry.expect("a plan's registry is sound").starting_on(self.protocol)),
            imported: List::first_of(
                self.settings.shards.all().filter(|_| self.imported > 0).map(|shard| self.import(shard, &[])),
            ),
            predecessor: None,
            v2: Default::default(),
            v4: Default::default(),
        };
        Arc::new(Genesis::new(founding).expect("a plan's settings are sound"))
    }
}

/// A name, key, folder or value that is known to be well formed.
pub fn text<T: std::str::FromStr<Err: fmt::Debug>>(text: impl AsRef<str>) -> T {
    text.as_ref().parse().expect("the simulation's own text is well formed")
}

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let faulty = self.seats_max((0..self.peers.len()).filter(|peer| self.peers[*peer].is_faulty));
        write!(f, "seed {} ({} peers, up to {faulty} lying seats)", self.seed, self.peers.len())
    }
}
