//! What a booking and a block cost on one core, each beside its budget.
//!
//!     cargo run --release -p harborline-load --example budgets -- [BOOKINGS_A_BLOCK [SHARDS [AGE [DOORS [CORES [PEERS]]]]]]
//!
//! The bookings are those of `harborline workload bookings` with 3,000 brokers, five blocks to a second. AGE is how many
//! blocks before the tip each booking read. Links and disks are not counted, and each time is a median over blocks.
//! With DOORS, each booking is instead an appointment at any of that many doors: a take and a record with a load, as
//! freight sends them, signed alone by one of 21,000 gateways. With CORES, a seat's work is split among that many threads, and times are wall times.
//! With PEERS, each broker signs with that many keys, and the caches are emptied before each step, as on a busy machine.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::Instant;

use fixtures::claims::{booking, take, wish};
use fixtures::{Contents, Dice, Log, found, part, secret, voting};
use harborline_load::trace::{Ask, Op};
use harborline_load::workload::{self, Args, Name};
use proofs::certificate::{Statement, VoteKind};
use proofs::claims::{self, Kind, Resource, Tag, Take};
use proofs::codec::{List, decode, encode, encoded_len};
use proofs::cores::{self, Cores, Task};
use proofs::fold::{Fold, FoldResult};
use proofs::row::{Kept, Past, Row};
use proofs::run::{Link, Run};
use proofs::seats::{SEATS, Seats};
use proofs::settings::Settings;
use proofs::transaction::{
    Basis, Offer, Part, SIGNATURE_BATCH_MAX, SignedTransaction, Unsigned, WINDOW_BLOCKS, Write,
};
use proofs::tree::Tree;
use proofs::{BrokerId, Folder, Height, Protocol, SecretKey, Shard, Shards};
use protocol::ledger::{Block, Payload, StateDelta, StateTransfer};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BROKERS: u32 = 3000;
const BLOCK_MS: u64 = 200;
/// How long a client lets a broker's transactions wait to share a signature.
const SIGNING_MS: u64 = 25;
/// These follow the blocks that fill the window.
const TIMED_BLOCKS: u64 = 32;
/// A load of the `appointments` workload, padded, and the tag that seals it.
const SEALED_BYTES: usize = 128 + 16;
/// With this many keys for each broker there are as many signers as 20,000 peers have gateways.
const GATEWAYS_A_BROKER: u64 = 7;
const KEYS: usize = 500_000_000;
/// How many seats a carrier sends a fold's witness to, if they answer.
const FOLD_SEATS: f64 = 80.0;

/// Reading this pushes all else out of the caches.
static BALLAST: LazyLock<Vec<u8>> = LazyLock::new(|| vec![1; if argument(6, 0) > 0 { 128 << 20 } else { 0 }]);

/// Microseconds or bytes, by what they were spent on.
#[derive(Default)]
struct Samples(BTreeMap<&'static str, Vec<f64>>);

impl Samples {
    fn add(&mut self, name: &'static str, amount: f64) {
        self.0.entry(name).or_default().push(amount);
    }

    fn time<T>(&mut self, name: &'static str, work: impl FnOnce() -> T) -> T {
        std::hint::black_box(BALLAST.iter().step_by(64).max());
        let (start, done) = (Instant::now(), work());
        self.add(name, start.elapsed().as_secs_f64() * 1e6);
        done
    }

    fn median(&self, name: &str) -> f64 {
        let mut all = self.0[name].clone();
        all.sort_by(f64::total_cmp);
        all[all.len() / 2]
    }
}

/// What a client would offer for `op` if it found every choice free. Moves count as plain bookings.
fn offer(op: &Op, read_height: Height) -> Option<Offer> {
    let Ask::Book(book) = &op.ask else { return None };
    let take = |key: &String| Write {
        key: key.parse().unwrap(),
        value: book.value.parse().ok(),
        basis: Basis::Read,
    };
    let choice =
        |keys: &Vec<_>| Part { reads: List::default(), writes: List::first_of(keys.iter().map(take)) };
    Some(Offer {
        // A real nonce is random, and so does not compress.
        nonce: *proofs::Hash::of("nonce", &op.id).0.first_chunk()?,
        read_height,
        common: part(&String::from_iter(book.also.keys().map(|key| format!("{key}=yes ")))),
        choices: List::first_of(book.any_of.iter().map(choice)),
        holders: List::default(),
        action: None,
        claims: None,
    })
}

/// An appointment in `op`'s place, on one of 30 days. A tenth of the 20,000 facilities have nearly half of them.
fn appointment(op: &Op, plain: Offer, doors: u16) -> Offer {
    let mut dice = Dice::new(proofs::Hash::of("appointment", &op.id).number());
    let facility = (dice.below(20_000).pow(3) / 20_000u64.pow(2)) as u32;
    let name = claims::Name::new(Kind::Facility, &format!("s16599-6-f{facility}")).unwrap();
    let resource = Resource { name, owner: BrokerId(facility % BROKERS) };
    let (start, minutes) = (1440 * dice.below(30) + 360 + 15 * dice.below(40), 60 + 15 * dice.below(5));
    let tag = Tag(std::array::from_fn(|_| dice.below(256) as u8));
    // Three in ten name their door, and the others list those that they found free.
    let named = (dice.below(10) < 3).then(|| dice.below(doors.into()) as u16);
    let free =
        (0..doors).filter(|door| named.map_or(*door == 0 || dice.below(6) > 0, |named| named == *door));
    let wish = wish(start as u32..(start + minutes) as u32, free, 1);
    let [own, owner] = [op.broker, resource.owner.0].map(|broker| format!("b{broker}"));
    let mut lots = (0u32..).flat_map(|nth| proofs::Hash::of("sealed", &(op.id, nth)).0);
    let take = Take { resource, tag, ..take([wish]) };
    Offer {
        read_height: plain.read_height,
        ..booking([&own, &owner], take, SEALED_BYTES, || lots.next().unwrap())
    }
}

fn sign(
    log: &Log,
    signers: &[SecretKey],
    ops: &[Op],
    read_height: Height,
    doors: u16,
) -> Vec<SignedTransaction> {
    let mut together = BTreeMap::<_, Vec<Vec<_>>>::new();
    for (op, offer) in ops.iter().filter_map(|op| Some((op, offer(op, read_height)?))) {
        let offer = if doors > 0 { appointment(op, offer, doors) } else { offer };
        let keys = signers.len() / BROKERS as usize;
        let signer = op.broker as usize * keys + usize::from(offer.nonce[0]) % keys;
        let signature_batches = together.entry((op.at_ms / SIGNING_MS, signer)).or_default();
        let mut signature_batch = signature_batches
            .pop_if(|last| doors == 0 && last.len() < SIGNATURE_BATCH_MAX)
            .unwrap_or_default();
        signature_batch.push(offer.unsigned(log.genesis.id(), signers[signer].peer_key()));
        signature_batches.push(signature_batch);
    }
    let signed = together.into_iter().flat_map(|((_, signer), signature_batches)| {
        signature_batches
            .into_iter()
            .flat_map(move |signature_batch| Unsigned::sign_all(signature_batch, &signers[signer]))
    });
    signed.map(Result::unwrap).collect()
}

/// A certificate for each shard that has a cut. A seat that decides a block never looks into the new tree.
fn due_folds(log: &Log) -> Vec<protocol::ledger::FoldCertificate> {
    let due = log.tip.table.shards().all().filter_map(|shard| {
        let entry = log.tip.table.entry(shard)?;
        let (to, tree) = (entry.cuts.last()?.link, entry.head.hash);
        Some(FoldResult { shard, from: entry.folded, to, old_tree: entry.tree, tree })
    });
    due.map(|result| log.certify_fold(result)).collect()
}

/// Adds a block to `log`, and times what each kind of peer does for it.
fn add_block(log: &mut Log, transactions: Vec<SignedTransaction>, samples: &mut Samples) -> Option<Run> {
    let ((pool, opening), parent) = (log.opening(), log.tip.clone());
    let (committee, height) = (pool.committee(opening.round), parent.id.height.next().0);
    let seat = Seats::from_iter([height as usize * 67 % SEATS]);
    let (bookings, folds) =
        (log.batch(&transactions), Contents { transactions: Vec::new(), folds: due_folds(log) });

    let bytes = log.payload(std::slice::from_ref(&bookings));
    samples.add("bytes", bytes.len() as f64);
    let encode_under = |protocol| {
        Payload::encode_under(protocol, log.genesis.id(), transactions.iter().map(|it| &**it), Vec::new())
    };
    let long = samples.time("encode long", || encode_under(Protocol::V3));
    samples.add("long bytes", long.len() as f64);
    samples.time("encode", || encode_under(Protocol::NEWEST));
    let check = |bytes: &[u8], seats| Payload::check(bytes.to_vec().into(), &committee, seats).unwrap();
    samples.time("decode long", || check(&long, Seats::default()));
    samples.time("decode", || check(&bytes, Seats::default()));
    samples.time("decode and signatures", || check(&bytes, seat));
    let bytes = log.payload(std::slice::from_ref(&folds));
    samples.add("certificate bytes", bytes.len() as f64);
    samples.time("certificates", || check(&bytes, seat));

    let payload = log.checked(&[bookings, folds]);
    let block = samples.time("decide", || {
        let ran = parent.decide_for(seat, &pool, &opening, &payload);
        drop((payload, ran.coded.share(seat)));
        ran.block
    });
    assert_eq!(block.state.header().transactions as usize, transactions.len());
    let rows = block.runs.iter().flat_map(|runs| runs.values()).map(Run::count).sum::<usize>();
    samples.add("rows", rows as f64);
    samples.add("weight", block.state.header().weight.into());
    samples.add("bookings", transactions.len() as f64);
    let (delta, id) = (encode(&block.step), block.state.id);
    samples.add("delta bytes", delta.len() as f64);
    samples.time("apply", || parent.apply(&pool, &decode::<StateDelta>(&delta).unwrap()).unwrap());

    let run = block.runs.as_ref().and_then(|runs| runs.get(&Shard(0)).cloned());
    log.push(Block { runs: None, ..block });
    let (sealed, key) = (log.sealed(height), voting("b0.0"));
    samples.time("certificate", || sealed.verify(&pool).unwrap());
    let leader = &pool.member(parent.leader(&committee)).voting;
    samples.time("lot", || assert!(opening.lot.is_by([leader], &committee.vrf_digest())));
    let statement = Statement { epoch: pool.epoch(), round: opening.round, vote_kind: VoteKind::Certify(id) };
    samples.time("vote", || statement.sign(pool.federation().id, &key));
    run
}

/// Times what a new member does with the snapshot of `log`'s tip.
fn join(log: &Log, samples: &mut Samples) {
    let (snapshot, header) = (log.tip.snapshot(), log.certified(log.tip.id.height.0));
    let bytes = samples.time("encode snapshot", || encode(&snapshot));
    samples.add("snapshot bytes", bytes.len() as f64);
    let snapshot = samples.time("decode snapshot", || decode::<StateTransfer>(&bytes).unwrap());
    let state = samples
        .time("verify snapshot", || snapshot.verify(log.genesis.pool().federation(), &header).unwrap());
    samples.add("window bytes", state.window.bytes() as f64);
}

/// The time to check a fold of `runs` into the first shard, and its bytes, for each row that it writes.
fn fold_costs(shards: Shards, runs: &[Run]) -> (f64, f64) {
    let folders = (0u64..).map(|number| format!("dock/past/{number}/"));
    let folders = folders.filter(|folder| shards.of(&Folder::hash_of(folder.as_bytes())) == Shard(0));
    let keys = folders.flat_map(|folder| (6..22).map(move |hour| format!("{folder}{hour:02}00")));
    let row = |key: String| {
        let (writer, position) = Default::default();
        Kept::new(Row { key: key.parse().unwrap(), value: None, writer, position }, Past::default())
    };
    let rows = keys.take(KEYS / shards.count()).map(row).map(|kept| (kept.path.clone(), kept));
    let rows = BTreeMap::from_iter(rows);
    let fold = Fold::prove(Shard(0), Link::default(), runs, &Tree::over(&rows).unwrap(), &rows).unwrap();
    let (mut samples, written) = (Samples::default(), runs.iter().map(Run::count).sum::<usize>() as f64);
    for _ in 0..9 {
        samples.time("check", || fold.check().unwrap());
    }
    (samples.median("check") / written, encoded_len(&fold) as f64 / written)
}

struct Threads(rayon::ThreadPool);

impl Cores for Threads {
    fn count(&self) -> usize {
        1 + self.0.current_num_threads()
    }

    fn run(&self, more: usize, task: Task) {
        self.0.in_place_scope(|scope| {
            (0..more).for_each(|_| scope.spawn(|_| task()));
            task();
        });
    }
}

fn argument(place: usize, usual: u64) -> u64 {
    std::env::args().nth(place).map_or(usual, |text| text.parse().unwrap())
}

fn main() {
    match argument(5, 1) as usize {
        1 => measure(),
        count => {
            let threads = Threads(rayon::ThreadPoolBuilder::new().num_threads(count - 1).build().unwrap());
            cores::lend(&(Arc::new(threads) as Arc<dyn Cores>), measure)
        }
    }
}

fn measure() {
    let (size, shards, age) = (argument(1, 8000), argument(2, 1024), argument(3, 3));
    let shards = Shards::new(shards as usize).expect("the shards are a power of two");
    let settings = Settings { shards, ..Settings::default() };
    let peers = argument(6, if argument(4, 0) > 0 { GATEWAYS_A_BROKER } else { 1 }) as u32;
    let genesis = found(&[(1, peers); BROKERS as usize], settings);
    let signers =
        Vec::from_iter((0..BROKERS * peers).map(|nth| secret(&format!("b{}.{}", nth / peers, nth % peers))));

    let (mut log, mut empty) = (Log::new(genesis.clone()), Samples::default());
    for _ in 0..TIMED_BLOCKS {
        add_block(&mut log, Vec::new(), &mut empty);
    }

    let (mut log, mut full, mut runs) = (Log::new(genesis), Samples::default(), Vec::new());
    let trade = Args::new(Name::Bookings, (size * 1000 / BLOCK_MS) as f64, 1e6, BROKERS, 1);
    let mut ops = workload::ops(&trade).unwrap().peekable();
    for height in 1..=WINDOW_BLOCKS + TIMED_BLOCKS {
        let due = Vec::from_iter(std::iter::from_fn(|| ops.next_if(|op| op.at_ms < height * BLOCK_MS)));
        let transactions = sign(&log, &signers, &due, log.tip.id.height.minus(age), argument(4, 0) as u16);
        if height == WINDOW_BLOCKS + 1 {
            (full, runs) = Default::default();
        }
        runs.extend(add_block(&mut log, transactions, &mut full));
    }
    (0..5).for_each(|_| join(&log, &mut full));

    let bookings = full.median("bookings");
    let (each, fixed_ms) = (|name| full.median(name) / bookings, |name| empty.median(name) / 1000.0);
    let beyond_fixed = |name| (full.median(name) - empty.median(name)) / bookings;
    let line = |name: &str, measured: f64, budget: &str| println!("{name:58}{measured:9.2}  {budget}");
    println!(
        "{:58}{:>9}  budget",
        format!("blocks of {bookings} bookings, {} shards", shards.count()),
        "measured"
    );
    line("a booking on the wire, B", each("bytes"), "200");
    line("    in the long form of protocol version 3", each("long bytes"), "");
    line("    encoding at the leader, µs", each("encode"), "");
    line("    the same in the long form", each("encode long"), "");
    line("    its weight", each("weight"), "");
    line("decoding and deciding, µs", each("decode") + beyond_fixed("decide"), "3");
    line("    decoding and ids", each("decode"), "");
    line("    the same from the long form", each("decode long"), "");
    line("    order, window, rights, runs, outcomes, table and coding", beyond_fixed("decide"), "");
    line("signatures at the mean seat, µs", each("decode and signatures") - each("decode"), "3 with IFMA");
    line("a member off duty, µs", beyond_fixed("apply"), "");
    line("    its delta, B", each("delta bytes"), "");

    let certified = fixed_ms("certificate");
    let voting = fixed_ms("lot") + 2.0 * (fixed_ms("vote") + certified);
    line("an empty block at a seat, ms", fixed_ms("decide") + voting, "8");
    line("    at a member off duty", fixed_ms("apply") + certified, "2");
    line("    at any other peer, if it checks this header", certified, "0.3");

    line("a new member's snapshot, MB", full.median("snapshot bytes") / 1e6, "");
    line("    decoding, ms", full.median("decode snapshot") / 1000.0, "");
    line("    checking and indexing, ms", full.median("verify snapshot") / 1000.0, "");
    line("    encoding for the WAL, ms", full.median("encode snapshot") / 1000.0, "");
    line("    its window in memory, MB", full.median("window bytes") / 1e6, "");

    let (row_us, row_bytes) = fold_costs(shards, &runs);
    let witness_bytes = row_bytes * each("rows") * FOLD_SEATS;
    line("folds at 500 million keys: µs of the round", each("certificates"), "1");
    line("    µs off the round, at the mean seat", row_us * each("rows") * FOLD_SEATS / SEATS as f64, "");
    line("    KB over all seats", (witness_bytes + each("certificate bytes") * SEATS as f64) / 1000.0, "35");
    println!(
        "A client's budget is 120 µs with its reads. That takes real links: `scripts/measure` prints it."
    );
}
