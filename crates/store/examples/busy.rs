//! What a trace's bookings cost a keeper on a real file, a seat and a client, in processor time. For Linux.
//!
//! `harborline workload bookings ... | cargo run --release --example busy SHARDS KEPT ROWS FOLD_PERIOD`
//! keeps the first `KEPT` shards, each founded with `ROWS` rows, and counts the second half of the trace.

use std::collections::BTreeMap;
use std::sync::Arc;

use harborline_store::rows::RowFile;
use proofs::body::Runs;
use proofs::codec::{List, decode, encode};
use proofs::fold::FoldResult;
use proofs::genesis::Founding;
use proofs::read::KnownRuns;
use proofs::row::Row;
use proofs::run::Run;
use proofs::settings::Settings;
use proofs::{
    CertifiedHeader, ClaimedHeader, Genesis, Header, Height, Key, Leaf, PeerId, Position, Shard, Shards, Time,
};
use protocol::keeper::{Effect, Input, Keeper, Worker, import, in_order};
use protocol::runtime::{Now, Origin, Tick, ms};
use protocol::wire::keeper::At;
use protocol::wire::{Answer, AskId, Message, Query, SeatMessage, keeper};
use rustix::time::{ClockId, clock_gettime};
use serde_json::Value as Json;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BLOCK_MS: u64 = 200;

/// Microseconds, or bytes, by what they were spent on.
#[derive(Default)]
struct Costs(BTreeMap<&'static str, f64>);

fn processor_time() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

impl Costs {
    fn add(&mut self, name: &'static str, amount: f64) {
        *self.0.entry(name).or_default() += amount;
    }

    fn time<T>(&mut self, name: &'static str, work: impl FnOnce() -> T) -> T {
        let (start, done) = (processor_time(), work());
        self.add(name, processor_time() - start);
        done
    }
}

fn row(key: &str, value: &str, position: Position) -> Row {
    Row { key: key.parse().unwrap(), value: value.parse().ok(), writer: Default::default(), position }
}

/// Rows of 100 bytes, 16 to a folder.
fn founded(shards: Shards, shard: Shard, count: usize) -> Vec<Row> {
    let folders = (0u64..).map(|number| format!("dock/past/{number:09}/"));
    let folders = folders.filter(|folder| shards.of(&proofs::Folder::new(folder).unwrap().hash()) == shard);
    let keys = folders.flat_map(|folder| (6..22).map(move |hour| format!("{folder}{hour:02}00")));
    keys.take(count).map(|key| row(&key, &"x".repeat(76), Position::default())).collect()
}

struct Bench {
    keeper: Keeper,
    now: Now,
    folds: Vec<FoldResult>,
    costs: Costs,
}

impl Bench {
    /// Runs every job at once, and returns the answers.
    fn give(&mut self, name: &'static str, inputs: Vec<Input>) -> Vec<Vec<u8>> {
        let (mut effects, mut answers) = (Vec::new(), Vec::new());
        self.costs.time(name, || {
            inputs.into_iter().for_each(|input| self.keeper.handle(self.now, input, &mut effects));
            let is_answer = |effect: &mut _| matches!(effect, Effect::Send(_, Message::Answer { .. }));
            for effect in effects.extract_if(.., is_answer) {
                let Effect::Send(_, message) = effect else { continue };
                answers.push(encode(&message));
            }
        });
        for effect in effects {
            match effect {
                Effect::Work(job) => {
                    let (start, done) = (processor_time(), job.run());
                    let (spent, folds) = (processor_time() - start, self.folds.len());
                    self.give("write: keeper", vec![Input::Done(done)]);
                    let made_fold = self.folds.len() > folds;
                    self.costs.add(if made_fold { "write: making folds" } else { "write: keeper" }, spent);
                }
                Effect::Send(_, Message::Seat(SeatMessage::Fold(fold))) => {
                    self.costs.add("write: fold bytes", encode(&fold).len() as f64);
                    self.folds.push(self.costs.time("write: seat checks folds", || fold.check().unwrap()));
                }
                _ => {}
            }
        }
        answers
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let numbers = std::env::args().skip(1).map(|arg| arg.parse()).collect::<Result<Vec<usize>, _>>()?;
    let [shards, kept, rows, period] = numbers[..] else { return Err("give four numbers".into()) };
    let shards = Shards::new(shards).ok_or("the shards are a power of two")?;
    let shard_of = |key: &Key| Some(shards.of(&key.folder_hash())).filter(|of| usize::from(of.0) < kept);

    // Each block's rows and reads, by shard. A booking reads its choices, and wins the first in the next block.
    let mut blocks = BTreeMap::<Height, (BTreeMap<Shard, Vec<Row>>, Vec<Vec<Key>>)>::new();
    for (line, index) in std::io::stdin().lines().zip(0..) {
        let op: Json = serde_json::from_str(&line?)?;
        let Some(choices) = op["any_of"].as_array() else { continue };
        let height = Height(1 + op["at_ms"].as_u64().ok_or("no time")? / BLOCK_MS);
        let (writes, _) = blocks.entry(height).or_default();
        let slots = choices[0].as_array().into_iter().flatten().map(|key| (key.as_str(), &op["value"]));
        let also = op["also"].as_object().into_iter().flatten().map(|(key, value)| (Some(&key[..]), value));
        for (key, value) in slots.chain(also) {
            let row =
                row(key.ok_or("no key")?, value.as_str().ok_or("no value")?, Position { height, index });
            shard_of(&row.key).into_iter().for_each(|of| writes.entry(of).or_default().push(row.clone()));
        }
        let mut keys: Vec<_> = choices.iter().filter_map(|keys| keys[0].as_str()?.parse().ok()).collect();
        let first = shard_of(&keys[0]);
        keys.retain(|key| shard_of(key) == first);
        let (_, reads) = blocks.entry(height.previous().max(Height(1))).or_default();
        reads.extend((first.is_some() && (kept < 16 || index % 16 == 0)).then_some(keys));
    }

    let folder = tempfile::tempdir()?;
    let file = Arc::new(RowFile::open(folder.path().join("rows"))?);
    file.begin_checksums();
    let root = |shard: Shard| {
        let count = if usize::from(shard.0) < kept { rows } else { 0 };
        import(&[&*file as _][..count.min(1)], shard, in_order(founded(shards, shard, count))).unwrap()
    };
    let settings =
        Settings { shards, fold_period: period as u64, fold_periods_max: 1, ..Settings::default() };
    let founding = fixtures::found(&[(1, 1)], settings).founding().clone();
    let genesis = Genesis::new(Founding { imported: List::first_of(shards.all().map(root)), ..founding })?;
    let me = fixtures::secret("b0.0").peer_key();
    let (keeper, now) =
        (Keeper::new(&genesis, me, Worker::ONLY, file), Now { tick: Tick::default(), wall: Time(0) });
    let mut bench = Bench { keeper, now, folds: Vec::new(), costs: Costs::default() };
    let assigned = shards.all().take(kept).map(|shard| (shard, Vec::new())).collect();
    bench.give(
        "write: keeper",
        vec![Input::Assigned {
            me: PeerId(0),
            shards: assigned,
            precarious: Vec::new(),
            is_current: true,
            rebuildable: Default::default(),
        }],
    );

    let (mut header, mut table) = (CertifiedHeader::genesis(&genesis), genesis.table());
    let (half, mut counts) = (Height(blocks.len() as u64 / 2), [0, 0]);
    // The client asks all of a block's reads before it has any answer, so what it knows is a block behind.
    let mut known = vec![KnownRuns::default(); kept];
    let place = |keys: &[Key]| usize::from(shards.of(&keys[0].folder_hash()).0);
    for (height, (writes, reads)) in blocks {
        if height == half {
            (bench.costs, counts) = Default::default();
        }
        counts = [counts[0] + writes.values().map(Vec::len).sum::<usize>(), counts[1] + reads.len()];
        let run = |(shard, rows)| (shard, Run::new(shard, height, rows));
        let runs: Runs = bench.costs.time("write: seat makes runs", || writes.into_iter().map(run).collect());
        let summaries = Vec::from_iter(runs.values().map(Run::summary));
        table = table.advance(height, settings.cadence(), &summaries, &std::mem::take(&mut bench.folds));
        let next = Header { height, table: table.root(), ..header.header().clone() };
        let leaf = Leaf { header: next, before: header.leaf().after() };
        header = CertifiedHeader::trust(ClaimedHeader { leaf, ..header.sealed().clone() });
        bench.now.tick = Tick(ms(BLOCK_MS * height.0));
        let ran = Input::Ran { height, table: table.clone(), runs: Arc::new(runs) };
        bench.give("write: keeper", vec![Input::Certified(header.clone()), ran]);

        let ask = |keys: &Vec<Key>| {
            let (keys, known) = (List::first_of(keys.clone()), known[place(keys)].stretch());
            let read = keeper::Query::Read { keys, at: At::AtLeast(height), known };
            Input::Received(
                Origin::of(me),
                Message::Ask { id: AskId(0), known: height, query: Query::Keeper(read) },
            )
        };
        let answers = bench.give("read: keeper", reads.iter().map(ask).collect());
        assert_eq!(answers.len(), reads.len());
        bench.costs.add("read: bytes", answers.iter().map(Vec::len).sum::<usize>() as f64);
        let asked_with = known.clone();
        bench.costs.time("read: client", || {
            for (answer, keys) in answers.iter().zip(&reads) {
                let Ok(Message::Answer { answer: Answer::Keeper(keeper::Answer::Read(proof)), .. }) =
                    decode(answer)
                else {
                    panic!("a read was refused");
                };
                let mut runs = asked_with[place(keys)].clone();
                proof.check_knowing(header.table, keys, &mut runs).unwrap();
                known[place(keys)] = runs;
            }
        });
    }
    for (name, amount) in bench.costs.0 {
        println!("{name:25} {:.2}", amount / counts[usize::from(name.starts_with("read"))] as f64);
    }
    Ok(())
}
