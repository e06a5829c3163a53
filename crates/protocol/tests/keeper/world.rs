//! A few keepers around a log that the test writes. Folds, proofs and messages are all the real ones.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use harborline_protocol::keeper::{
    self, Change, Disk, Effect, Input, Job, Keeper, MemoryDisk, RowsLabel, Worker,
};
use harborline_protocol::runtime::{Now, Origin, Tick, ms};
use harborline_protocol::wire;
use harborline_protocol::wire::keeper::{At, ShardUpdate};
use harborline_protocol::wire::{Advance, Answer, AskId, Cannot, Message, Query, SeatMessage};
use proofs::Leaf;
use proofs::bls::VotingSecret;
use proofs::body::Runs;
use proofs::codec::{List, decode, encode};
use proofs::fold::FoldResult;
use proofs::genesis::Founding;
use proofs::registry::{Broker, Peer, Registry, Voter};
use proofs::row::Row;
use proofs::run::Run;
use proofs::settings::Settings;
use proofs::table::{Cadence, Table};
use proofs::tree::{BadRows, Rows};
use proofs::{
    BrokerId, CertifiedHeader, ClaimedHeader, Contact, Genesis, Header, Height, Key, PeerId, PeerKey,
    Position, Shard, Shards, Time, Writer,
};

pub const SEAT: PeerKey = PeerKey([200; 32]);
const CLIENT: PeerKey = PeerKey([201; 32]);
pub const FOLD_PERIOD: u64 = 4;

pub fn key(text: &str) -> Key {
    text.parse().unwrap()
}

pub fn row(key: Key, value: Option<String>, height: Height, index: u32) -> Row {
    let value = value.map(|value| value.parse().unwrap());
    Row { key, value, writer: Writer::default(), position: Position { height, index } }
}

fn genesis(shards: Shards, imported: Vec<proofs::Hash>) -> Genesis {
    let voting = VotingSecret::from_seed([1; 32]);
    let broker = Broker { name: "b0".parse().unwrap(), root: SEAT, sealing: SEAT, stake: 1, witness: None };
    let seat = Peer {
        name: "seat".parse().unwrap(),
        key: SEAT,
        broker: BrokerId(0),
        address: Some("seat:1".parse().unwrap()),
        may_write: true,
        voter: Some(Voter { key: voting.key(), possession: voting.prove_possession() }),
    };
    let registry = Arc::new(Registry::found(vec![broker], vec![seat], Vec::new(), shards, 1).unwrap());
    let settings = Settings { shards, fold_period: FOLD_PERIOD, fold_periods_max: 1, ..Settings::default() };
    let (name, imported) = ("test".parse().unwrap(), List::first_of(imported));
    Genesis::new(Founding {
        name,
        time: Time(0),
        settings,
        registry,
        imported,
        predecessor: None,
        v2: Default::default(),
        v4: Default::default(),
    })
    .unwrap()
}

#[derive(Default)]
pub struct TestDisk {
    pub memory: MemoryDisk,
    pub is_full: AtomicBool,
    /// What every read of rows gives, for now.
    pub fault: Mutex<Option<BadRows>>,
}

impl Disk for TestDisk {
    fn shards(&self) -> Result<Vec<Shard>, BadRows> {
        self.memory.shards()
    }

    fn marked(&self, shard: Shard) -> Result<Option<(RowsLabel, Vec<Run>)>, BadRows> {
        self.memory.marked(shard)
    }

    fn rows(&self, shard: Shard) -> Result<Box<dyn Rows + '_>, BadRows> {
        self.fault.lock().unwrap().map_or_else(|| self.memory.rows(shard), Err)
    }

    fn write(&self, changes: &[Change]) -> io::Result<()> {
        if self.is_full.load(Ordering::Relaxed) {
            Err(io::ErrorKind::StorageFull.into())
        } else {
            self.memory.write(changes)
        }
    }
}

pub type Lie = Box<dyn FnMut(Message) -> Option<Message>>;

#[derive(Default)]
pub struct Machine {
    /// `None` while it is off.
    pub keeper: Option<Keeper>,
    pub disk: Arc<TestDisk>,
    pub is_unfed: bool,
    /// Its node keeps the blocks from it, until [`World::open`].
    pub is_put_off: bool,
    /// How often it has had its node check the newest header.
    pub openings: usize,
    /// Changes or drops all that it sends.
    pub lie: Option<Lie>,
    /// How many steps each job takes.
    pub job_steps: u64,
    jobs: Vec<(u64, Job)>,
}

/// What the keepers have needed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    pub folds: usize,
    pub runs: usize,
    pub first_chunks: usize,
    pub later_chunks: usize,
    pub rebuilds: usize,
    /// Of the answers that keepers have sent each other.
    pub answered_bytes: usize,
}

pub struct World {
    genesis: Genesis,
    pub blocks: Vec<(CertifiedHeader, Table, Arc<Runs>)>,
    pub model: BTreeMap<Key, Vec<Row>>,
    pub machines: Vec<Machine>,
    pub counts: Counts,
    /// How many chunks may still be asked for. Later queries are lost.
    pub chunk_budget: usize,
    /// The tree that the seats certify for every fold, in place of the true one.
    pub forged_tree: Option<proofs::Hash>,
    folds: Vec<FoldResult>,
    inputs: VecDeque<(usize, Input)>,
    answers: BTreeMap<AskId, (Option<Box<Advance>>, Answer)>,
    steps: u64,
    asks: u64,
}

fn peer(index: usize) -> PeerKey {
    PeerKey([index as u8; 32])
}

impl World {
    /// Every machine keeps both shards. All but the last start with the `imported` rows.
    pub fn new(machines: usize, imported: Vec<Row>) -> Self {
        let shards = Shards::new(2).unwrap();
        let machines: Vec<_> = (0..machines).map(|_| Machine::default()).collect();
        let root = |shard| {
            let rows: Vec<_> =
                imported.iter().filter(|row| shards.of(&row.key.folder_hash()) == shard).cloned().collect();
            let rows = keeper::in_order(rows);
            let root = keeper::import(&[], shard, rows.clone()).unwrap();
            for machine in machines.iter().rev().skip(1).filter(|_| !rows.is_empty()) {
                assert_eq!(keeper::import(&[&*machine.disk], shard, rows.clone()).unwrap(), root);
            }
            root
        };
        let genesis = genesis(shards, shards.all().map(root).collect());
        let mut world = Self {
            blocks: vec![(CertifiedHeader::genesis(&genesis), genesis.table(), Arc::default())],
            genesis,
            model: imported.into_iter().map(|row| (row.key.clone(), vec![row])).collect(),
            machines,
            counts: Counts::default(),
            chunk_budget: usize::MAX,
            forged_tree: None,
            folds: Vec::new(),
            inputs: VecDeque::new(),
            answers: BTreeMap::new(),
            steps: 0,
            asks: 0,
        };
        (0..world.machines.len()).for_each(|index| world.start(index));
        world
    }

    pub fn tip(&self) -> Height {
        Height(self.blocks.len() as u64 - 1)
    }

    pub fn table(&self) -> &Table {
        &self.blocks[self.blocks.len() - 1].1
    }

    /// Cuts the power: all that has not reached the disk is lost.
    pub fn stop(&mut self, index: usize) {
        self.machines[index].keeper = None;
        self.machines[index].jobs.clear();
        self.inputs.retain(|(to, _)| *to != index);
    }

    pub fn start(&mut self, index: usize) {
        self.stop(index);
        let machine = &mut self.machines[index];
        machine.keeper = Some(Keeper::new(&self.genesis, peer(index), Worker::ONLY, machine.disk.clone()));
        self.inputs.push_back((index, Input::Certified(self.blocks[self.blocks.len() - 1].0.clone())));
        self.assign(index, &[Shard(0), Shard(1)]);
    }

    pub fn assign(&mut self, index: usize, shards: &[Shard]) {
        let contact = |index| Contact { key: peer(index), address: "keeper:1".parse().unwrap() };
        let keepers: Vec<_> = (0..self.machines.len()).map(contact).collect();
        let shards = shards.iter().map(|shard| (*shard, keepers.clone())).collect();
        let (me, rebuildable) = (PeerId(index as u32), [Shard(0), Shard(1)].into_iter().collect());
        self.give(
            index,
            Input::Assigned { me, shards, precarious: Vec::new(), is_current: true, rebuildable },
        );
    }

    pub fn is_serving(&self, index: usize) -> bool {
        self.machines[index].keeper.as_ref().is_some_and(Keeper::is_serving)
    }

    pub fn give(&mut self, index: usize, input: Input) {
        self.inputs.push_back((index, input));
        while let Some((index, input)) = self.inputs.pop_front() {
            let (now, mut effects) = (Now { tick: self.now(), wall: Time(0) }, Vec::new());
            self.machines[index]
                .keeper
                .iter_mut()
                .for_each(|keeper| keeper.handle(now, input.clone(), &mut effects));
            effects.into_iter().for_each(|effect| self.carry_out(index, effect));
        }
    }

    fn now(&self) -> Tick {
        Tick(ms(50 * self.steps))
    }

    fn carry_out(&mut self, index: usize, effect: Effect) {
        let machine = &mut self.machines[index];
        match effect {
            Effect::Learn(_) => {}
            Effect::Work(job) => machine.jobs.push((self.steps + machine.job_steps, job)),
            Effect::Open => {
                machine.openings += 1;
                self.inputs.push_back((index, Input::Opened))
            }
            Effect::Rebuild(height) => {
                self.counts.rebuilds += 1;
                self.inputs.push_back((
                    index,
                    Input::Rebuilt { height, runs: self.blocks[height.0 as usize].2.clone() },
                ));
            }
            Effect::Send(to, message) => {
                let message = if let Some(lie) = &mut machine.lie { lie(message) } else { Some(message) };
                message
                    .into_iter()
                    .for_each(|message| self.deliver(index, to, decode(&encode(&message)).unwrap()));
            }
        }
    }

    fn deliver(&mut self, from: usize, to: PeerKey, message: Message) {
        match (to, message) {
            (CLIENT, Message::Answer { id, advance, answer }) => {
                assert!(self.answers.insert(id, (advance, answer)).is_none(), "answered twice");
            }
            (SEAT, Message::Seat(SeatMessage::Fold(fold))) => {
                self.counts.folds += 1;
                let result = fold.check().unwrap();
                self.folds.push(FoldResult { tree: self.forged_tree.unwrap_or(result.tree), ..result });
            }
            (SEAT, Message::Ask { id, query: Query::Feed { height, shards }, .. }) => {
                let feed = ShardUpdate::new(&self.blocks[height.0 as usize].1, &Runs::new(), &shards);
                let message = Message::Answer { id, advance: None, answer: Answer::Feed { height, feed } };
                self.inputs.push_back((from, Input::Received(Origin::of(SEAT), message)));
            }
            // There is no archive here, so the blocks are all that there is to fall back on.
            (_, Message::Restore(..)) => {}
            (_, message) => {
                assert_eq!(Worker::of(&message, self.table().shards(), 1), Some(0));
                if let Message::Ask { query: Query::Keeper(query), .. } = &message {
                    use wire::keeper::Query::{Chunk, ChunkSince};
                    match query {
                        Chunk { .. } | ChunkSince { .. } if self.chunk_budget == 0 => return,
                        Chunk { after: None, .. } | ChunkSince { after: None, .. } => {
                            self.counts.first_chunks += 1
                        }
                        Chunk { .. } | ChunkSince { .. } => self.counts.later_chunks += 1,
                        _ => self.counts.runs += 1,
                    }
                    self.chunk_budget -= usize::from(query.is_for_chunk());
                } else {
                    self.counts.answered_bytes += encode(&message).len();
                }
                self.inputs.push_back((to.0[0].into(), Input::Received(Origin::of(peer(from)), message)));
            }
        }
    }

    /// Lets 50 ms pass for each step.
    pub fn wait(&mut self, steps: usize) {
        for _ in 0..steps {
            self.steps += 1;
            for index in 0..self.machines.len() {
                let due: Vec<_> =
                    self.machines[index].jobs.extract_if(.., |(at, _)| *at < self.steps).collect();
                due.into_iter().rev().for_each(|(_, job)| self.give(index, Input::Done(job.run())));
                if self.machines[index]
                    .keeper
                    .as_ref()
                    .and_then(Keeper::wake_at)
                    .is_some_and(|at| at <= self.now())
                {
                    self.give(index, Input::Woke);
                }
            }
        }
    }

    /// Certifies a block with these writes and the folds that have come, and lets 200 ms pass.
    pub fn block(&mut self, writes: impl IntoIterator<Item = (Key, Option<String>)>) {
        let (height, shards) = (self.tip().next(), self.table().shards());
        let mut rows = BTreeMap::<Shard, Vec<Row>>::new();
        for ((key, value), index) in BTreeMap::from_iter(writes).into_iter().zip(0..) {
            let (shard, row) = (shards.of(&key.folder_hash()), row(key, value, height, index));
            if self.table().room(shard) > 0 {
                self.model.entry(row.key.clone()).or_default().push(row.clone());
                rows.entry(shard).or_default().push(row);
            }
        }
        let runs: Arc<Runs> =
            Arc::new(rows.into_iter().map(|(shard, rows)| (shard, Run::new(shard, height, rows))).collect());
        let (summaries, folds) =
            (Vec::from_iter(runs.values().map(Run::summary)), std::mem::take(&mut self.folds));
        let table = self.table().advance(height, Cadence::every(FOLD_PERIOD), &summaries, &folds);
        let parent = &self.blocks[self.blocks.len() - 1].0;
        let header = Header { height, table: table.root(), ..parent.header().clone() };
        let leaf = Leaf { header, before: parent.leaf().after() };
        let header = CertifiedHeader::trust(ClaimedHeader { leaf, ..parent.sealed().clone() });
        self.blocks.push((header.clone(), table.clone(), runs.clone()));

        for index in 0..self.machines.len() {
            let fed = Input::Fed {
                from: SEAT,
                height,
                feed: ShardUpdate::new(&table, &runs, &[Shard(0), Shard(1)]),
            };
            let (certified, ran) = (
                Input::Certified(header.clone()),
                Input::Ran { height, table: table.clone(), runs: runs.clone() },
            );
            let inputs = match (index as u64 + height.0) % 3 {
                _ if self.machines[index].is_put_off => Vec::new(),
                _ if self.machines[index].is_unfed => vec![certified],
                0 => vec![certified, ran],
                1 => vec![certified, fed],
                _ => vec![fed, certified],
            };
            inputs.into_iter().for_each(|input| self.give(index, input));
        }
        self.wait(4);
    }

    /// Gives a machine the blocks after `after` all at once, with only the newest header's votes checked.
    pub fn open(&mut self, index: usize, after: Height) {
        let blocks = self.blocks[after.next().0 as usize..].to_vec();
        for (header, table, runs) in &blocks {
            let feed = ShardUpdate::new(table, runs, &[Shard(0), Shard(1)]);
            self.give(index, Input::Fed { from: SEAT, height: header.height, feed });
        }
        for (mut header, ..) in blocks {
            if header.height < self.tip() {
                header = CertifiedHeader::trust_leaf(header.sealed().clone());
            }
            self.give(index, Input::Certified(header));
        }
    }

    /// Blocks that write new keys, overwrite old ones and delete some, in both shards.
    pub fn traffic(&mut self, blocks: usize) {
        for _ in 0..blocks {
            let height = self.tip().0;
            let write = |n: u64| {
                (key(&format!("dock/{}/{}", n % 7, n % 211)), (!n.is_multiple_of(5)).then(|| n.to_string()))
            };
            self.block((0..24).map(|index| write(height * 31 + index * index)));
        }
    }

    /// Adds blocks until the machine serves.
    pub fn traffic_until_serving(&mut self, index: usize) {
        for _ in 0..1500 {
            self.traffic(1);
            if self.is_serving(index) {
                return self.assert_right(index);
            }
        }
        panic!("machine {index} never caught up");
    }

    pub fn ask(&mut self, index: usize, query: wire::keeper::Query) -> AskId {
        self.ask_admitted_at(None, index, query)
    }

    pub fn ask_admitted_at(
        &mut self,
        admitted_at: Option<Height>,
        index: usize,
        query: wire::keeper::Query,
    ) -> AskId {
        let origin = Origin { admitted_at, ..Origin::of(CLIENT) };
        self.asks += 1;
        let (id, query) = (AskId(self.asks), Query::Keeper(query));
        self.give(index, Input::Received(origin, Message::Ask { id, known: Height(0), query }));
        id
    }

    /// The answer if there is one yet, with the header that came with it.
    pub fn answer(&mut self, id: AskId) -> Option<Result<(wire::keeper::Answer, Header), Cannot>> {
        Some(match self.answers.remove(&id)? {
            (Some(advance), Answer::Keeper(answer)) => Ok((answer, advance.header.leaf.header)),
            (_, Answer::Cannot(why)) => Err(why),
            other => panic!("{other:?}"),
        })
    }

    pub fn row_at(&self, key: &Key, height: Height) -> Option<&Row> {
        self.model.get(key)?.iter().rfind(|row| row.position.height <= height)
    }

    /// Reads a key and checks the answer against its proof and the model. Returns the height read.
    pub fn read(&mut self, index: usize, key: &Key, at: At) -> Result<Height, Cannot> {
        let keys = List::first_of([key.clone()]);
        let id =
            self.ask(index, wire::keeper::Query::Read { keys: keys.clone(), at, known: Default::default() });
        let (wire::keeper::Answer::Read(proof), header) = self.answer(id).expect("an answer at once")? else {
            panic!()
        };
        assert_eq!(proof.check(header.table, &keys).unwrap()[0].row(), self.row_at(key, header.height));
        Ok(header.height)
    }

    /// Every key that was ever written reads back, and so does one that was not.
    pub fn assert_right(&mut self, index: usize) {
        for key in Vec::from_iter(self.model.keys().cloned().chain([key("dock/0/never")])) {
            self.read(index, &key, At::AtLeast(Height(0))).unwrap();
        }
    }
}
