//! The bounds that hold whatever is written, and whether or not folds come.

use harborline_proofs::claims::Copies;
use harborline_proofs::codec::{decode, encoded_len};
use harborline_proofs::fold::FoldResult;
use harborline_proofs::read::{ChangesProof, HistoryProof, ListProof, ReadProof, Watched};
use harborline_proofs::row::Past;
use harborline_proofs::run::{RunSummary, UNFOLDED_RUNS_MAX, weight};
use harborline_proofs::settings::Settings;
use harborline_proofs::table::{CUT_WEIGHT_MAX, CUTS_MAX};
use harborline_proofs::trie::PartialTree;
use harborline_proofs::{BrokerId, Value};

use super::*;

fn run(weight: u32) -> [RunSummary; 1] {
    [RunSummary { shard: SHARD, root: Hash::ZERO, weight }]
}

fn fold_everything(world: &mut World) {
    (0..=FOLD_PERIOD).for_each(|_| world.block([], true));
}

#[test]
fn without_folds_a_shard_runs_out_of_room() {
    for (weight, runs_max) in [(1, UNFOLDED_RUNS_MAX), (CUT_WEIGHT_MAX, CUTS_MAX + 1)] {
        let mut table = World::new().table;
        for height in Height(1).through(Height(runs_max as u64)) {
            assert!(table.room(SHARD) >= weight);
            table = table.advance(height, Cadence::every(16), &run(weight), &[]);
        }
        assert_eq!(table.room(SHARD), 0);
    }
}

#[test]
fn a_hot_shard_takes_10_000_writes_a_second_though_each_fold_takes_2_seconds() {
    let block = 2000 * weight(b"dock/ORD-17/a-name-of-twenty-byte");
    let (mut table, mut in_flight) = (World::new().table, None);
    for height in Height(1).through(Height(500)) {
        assert!(table.room(SHARD) >= block, "at height {height}");
        let landed = in_flight.take_if(|_| height.0 % 10 == 0);
        table = table.advance(height, Cadence::every(64), &run(block), landed.as_slice());
        let entry = table.entry(SHARD).unwrap();
        let (from, tree) = (entry.folded, entry.tree);
        let fold = entry.cuts.last().map(|cut| FoldResult {
            shard: SHARD,
            from,
            to: cut.link,
            old_tree: tree,
            tree,
        });
        in_flight = in_flight.or(fold);
    }
}

/// How many of 1,024 shards each block cuts, if each gains `rows` in one block of `every`, and folds land at once.
fn cuts_by_block(rows: u32, every: u64) -> Vec<usize> {
    let settings = Settings::default();
    let (shards, mut table, mut folds) = (settings.shards, Table::empty(settings.shards), Vec::new());
    let count = |height: Height| {
        let run = |shard| RunSummary { shard, root: Hash::ZERO, weight: rows * weight(b"dock/ORD-17/0800") };
        let runs: Vec<_> = shards.all().filter(|_| height.0.is_multiple_of(every)).map(run).collect();
        table = table.advance(height, settings.cadence(), &runs, &folds);
        let fold = |shard| {
            let entry = table.entry(shard)?;
            let (from, tree) = (entry.folded, entry.tree);
            Some(FoldResult { shard, from, to: entry.cuts.last()?.link, old_tree: tree, tree })
        };
        folds = shards.all().filter_map(fold).collect();
        folds.len()
    };
    Height(1).through(Height(800)).map(count).collect()
}

#[test]
fn quieter_shards_are_folded_less_often_and_never_all_together() {
    for (rows, every, cuts) in [(128, 1, 32), (32, 1, 16), (8, 1, 8), (2, 1, 8), (1, 2, 4), (1, 100, 2)] {
        let counts = cuts_by_block(rows, every);
        assert!(
            counts[600..].iter().all(|count| *count == cuts),
            "{rows} rows in {every} blocks: {counts:?}"
        );
        // When writes begin, many shards reach the most runs that a cut may have within one period.
        assert!(
            counts.iter().all(|count| *count <= cuts.max(18)),
            "{rows} rows in {every} blocks: {counts:?}"
        );
    }
}

#[test]
fn the_heaviest_transaction_fits_in_a_busy_shard() {
    let table = World::new().table.advance(Height(1), Cadence::every(16), &run(CUT_WEIGHT_MAX / 2), &[]);
    assert!(table.room(SHARD) >= 1024 * weight(format!("/{}", "x".repeat(199)).as_bytes()));
}

#[test]
fn the_table_ignores_what_it_cannot_use() {
    let table = World::new().table;
    let stray = RunSummary { shard: Shard(9), root: Hash::ZERO, weight: u32::MAX };
    let (link, tree) = (Link::default(), Hash([1; 32]));
    let folds =
        [SHARD, Shard(9)].map(|shard| FoldResult { shard, from: link, to: link, old_tree: Hash::ZERO, tree });
    let twice = [run(u32::MAX)[0], run(1)[0], stray];
    assert_eq!(
        table.advance(Height(1), Cadence::every(0), &twice, &folds),
        table.advance(Height(1), Cadence::every(1), &run(u32::MAX), &[])
    );
}

#[test]
fn the_deepest_path_that_names_allow_stays_within_its_weight() {
    let name = [b'q'; 199];
    let keyed = |name: &[u8]| Key::new(&format!("/{}", str::from_utf8(name).ok()?)).ok();
    let flipped = |bit: usize| keyed(&[&name[..bit / 8], &[name[bit / 8] ^ 0x80 >> (bit % 8)]].concat());
    let deepest = [keyed(&name).unwrap()];
    let mut world = World::new();
    world.block((0..199 * 8).filter_map(flipped).map(|key| (key, None)), false);
    fold_everything(&mut world);
    world.block([(deepest[0].clone(), None)], false);
    world.block([], false);
    let bytes = encoded_len(&world.fold());
    assert!((40_000..weight(deepest[0].as_str().as_bytes()) as usize).contains(&bytes), "{bytes}");
    fold_everything(&mut world);
    let rows = ReadProof::prove(world.view(), &deepest).unwrap().check(world.root(), &deepest).unwrap();
    assert_eq!(rows[0].row(), world.newest(&deepest[0]));
}

#[test]
fn a_trie_deeper_than_any_path_is_rejected() {
    let nothing_but_branches = [&1_000_000u32.to_le_bytes()[..], &[0; 1_000_000]].concat();
    assert!(decode::<PartialTree>(&nothing_but_branches).unwrap().check().is_err());
}

#[test]
fn a_history_too_long_to_keep_says_that_it_is_not_whole() {
    let (counter, mut world) = (key("dock/count"), World::new());
    for (writes, whole) in [(Past::HEIGHTS_MAX + 1, true), (1, false)] {
        (0..writes).for_each(|write| world.block([(counter.clone(), None)], write % 20 == 0));
        fold_everything(&mut world);
        let history =
            HistoryProof::prove(world.view(), &counter).unwrap().check(world.root(), &counter).unwrap();
        assert_eq!((history.heights().len(), history.is_whole()), (Past::HEIGHTS_MAX + 1, whole));
    }
}

#[test]
fn large_values_end_a_page_and_a_watch_early() {
    let (folder, mut world) = (key("scan/0").folder(), World::new());
    let large = |name| (key(&format!("scan/{name:03}")), Some("x".repeat(Value::BYTES_MAX)));
    world.block((0..100).map(large), false);
    world.block((100..200).map(large), false);
    let watched = Watched::Folder(folder.clone());
    let proof = ChangesProof::prove(world.view(), &watched, Height(0)).unwrap();
    let changes = proof.check(world.root(), &watched, Height(0)).unwrap();
    assert_eq!((changes.rows().len(), changes.to()), (100, Height(1)));
    for _ in ["in runs", "in the tree"] {
        let proof = ListProof::prove(world.view(), &folder, None, 1000).unwrap();
        assert_eq!(proof.check(world.root(), &folder, None).unwrap().next(), Some(&key("scan/063")));
        fold_everything(&mut world);
    }
}

#[test]
fn a_watch_of_copies_has_exactly_the_rows_of_its_holder_and_of_the_owners_that_it_names() {
    const OWNERS: [u32; 6] = [0, 1, 15, 16, 256, 65_535];
    let (holder, mut world) = (BrokerId(3), World::new());
    let (own, of) = (key("~held/B3/hB1"), |owner| key(&format!("{}B1", Copies(holder).before_owner(owner))));
    let by_owners = || OWNERS.map(|owner| (of(BrokerId(owner)), Some("note".to_owned())));
    world.block(by_owners().into_iter().chain([(own.clone(), Some("claim".into()))]), false);
    world.block(by_owners(), false);
    let chosen = |bits: u32| (0..6).filter(move |nth| bits >> nth & 1 == 1).map(|nth| BrokerId(OWNERS[nth]));
    let watching = |bits| Watched::Copies { holder, owners: chosen(bits).collect() };
    for bits in 0..64 {
        let proof = ChangesProof::prove(world.view(), &watching(bits), Height(0)).unwrap();
        let changes = proof.check(world.root(), &watching(bits), Height(0)).unwrap();
        let mut keys = Vec::from_iter(changes.rows().iter().map(|row| row.key.clone()));
        keys.sort();
        let twice = chosen(bits).flat_map(|owner| [of(owner), of(owner)]);
        assert_eq!(keys, Vec::from_iter([own.clone()].into_iter().chain(twice)));
        assert_eq!(watching(bits).is_unchanged(world.view(), Height(1)), bits == 0);
        for other in (0..6).map(|nth| bits ^ 1 << nth) {
            assert!(proof.check(world.root(), &watching(other), Height(0)).is_err());
        }
    }
}
