//! The bytes of proof from the genesis file to a first verified read. The log is real, but has no network.
//!
//! `cargo run --release -p harborline-protocol --example joining | scripts/plot-joining > docs/design/joining.svg`

use std::collections::BTreeMap;

use fixtures::{Log, found, secret, voting};
use proofs::codec::encoded_len;
use proofs::read::{ReadProof, View};
use proofs::registry::{Action, Topic, cosigned_digest};
use proofs::row::{Kept, Past, Row};
use proofs::settings::Settings;
use proofs::table::Table;
use proofs::tree::Tree;
use proofs::{ClaimedHeader, Height, Key, Shard, Value};

const BROKERS: u32 = 1000;
/// The most that a newcomer fetches, if checkpoints are two epochs apart, and the most peers that it asks for one.
const ROSTERS: usize = 3;
const GUIDES: usize = 6;

fn main() {
    let epochs = [12, 108, 1008, 10_008].map(|epochs| ("epochs", epochs, 10_000, 1000));
    let keys = [10_000, 100_000, 1_000_000, 20_000_000].map(|keys| ("keys", 12, keys, 1000));
    let peers = [1000, 2000, 5000, 10_000, 20_000].map(|peers| ("peers", 12, 10_000, peers));
    let line = |(varied, epochs, keys, peers)| {
        let ([route, roster, header, rows], read) = (of_log(epochs, peers), of_read(keys));
        let (rosters, rest) = (ROSTERS * roster, GUIDES * route + ROSTERS * header + rows + read);
        format!(
            "{varied}\t{epochs}\t{keys}\t{peers}\t{route}\t{header}\t{rows}\t{read}\t{rosters}\t{}",
            rosters + rest
        )
    };
    println!("varied\tepochs\tkeys\tpeers\troute\theader\trows\tread\trosters\ttotal");
    std::thread::scope(|scope| {
        let points = [&epochs[..], &keys, &peers].concat().into_iter();
        let lines: Vec<_> = points.map(|point| scope.spawn(move || line(point))).collect();
        lines.into_iter().for_each(|line| println!("{}", line.join().expect("it has no bug")));
    });
}

/// The route and its leaf, a roster, a header, and the rows of the registry that a newcomer asks for.
fn of_log(epochs: u64, peers: u32) -> [usize; 4] {
    let settings = Settings { epoch_blocks: 2, presence_epochs: u8::MAX, ..Settings::default() };
    let genesis = found(&[(1, peers / BROKERS); BROKERS as usize], settings);
    let mut log = Log::new(genesis.clone());
    for epoch in 1..=epochs {
        let beating =
            genesis.registry().peers().filter(|(id, _)| (u64::from(id.0) + epoch).is_multiple_of(200));
        let beats: Vec<_> =
            beating.map(|(_, peer)| log.act(&peer.name, Action::Present(log.opening().0.epoch()))).collect();
        log.add(&beats);
        log.idle(1);
        // Ten thousand pools would not fit in memory.
        let tip = log.tip.clone();
        log = Log::new(genesis.clone());
        log.tip = tip;
    }
    let closing = log.tip.clone();
    let digest = cosigned_digest(genesis.id(), closing.id, closing.header().brokers);
    let cosign = |broker| Action::Cosign(closing.id.height, voting(&format!("b{broker}")).sign(&digest));
    log.add(&Vec::from_iter((0..BROKERS).map(|broker| log.act(&format!("b{broker}.0"), cosign(broker)))));

    let route = log.tip.registry.route(Height(0)).expect("every broker signed");
    route.verify(&genesis, &genesis.header(), closing.leaf.clone()).expect("it is honest");
    let rows = [Topic::Peer(secret("b0.0").peer_key()), Topic::Keepers(Shard(0))];
    let rows = rows.map(|topic| encoded_len(&log.tip.registry.registry_proof(topic))).iter().sum();
    // The first header has no frontier yet, and the last has no votes.
    let header = encoded_len(&ClaimedHeader { leaf: closing.leaf.clone(), ..log.sealed(1) });
    [encoded_len(&(route, &closing.leaf)), encoded_len(log.pool(1).roster()), header, rows]
}

/// The longest proof of a hundred keys. Only their shard is built, of the usual 1,024.
fn of_read(keys: usize) -> usize {
    let shards = Settings::default().shards;
    let all =
        (0..keys).map(|number| Key::new(&format!("@b17/loads/L{number}/booking")).expect("it is short"));
    let own: Vec<_> = all.filter(|key| shards.of(&key.folder_hash()) == Shard(0)).collect();
    let row = |key: &Key| {
        let (key, value) = (key.clone(), Value::new(vec![7; 70]).ok());
        Kept::new(
            Row { key, value, writer: Default::default(), position: Default::default() },
            Past::default(),
        )
    };
    let rows: BTreeMap<_, _> = own.iter().map(row).map(|kept| (kept.path.clone(), kept)).collect();
    let tree = Tree::over(&rows).expect("they are in memory");
    let table = Table::new(shards.all().map(|_| tree.root()));
    let view =
        View { entry: &table.prove(Shard(0)).expect("it has one"), runs: &[], tree: &tree, rows: &rows };
    let bytes = |key: &[Key]| {
        let proof = ReadProof::prove(view, key).expect("they are in memory");
        proof.check(table.root(), key).expect("it is honest");
        encoded_len(&proof)
    };
    own.chunks(1).take(100).map(bytes).max().unwrap_or_default()
}
