//! What a lying keeper might send.

use borsh::{BorshDeserialize, BorshSerialize};
use harborline_proofs::chunk::Chunk;
use harborline_proofs::codec::{decode, encode};
use harborline_proofs::read::{ChangesProof, HistoryProof, KnownRuns, ListProof, ReadProof, Watched};
use harborline_proofs::row::{Borrowed, Kept, Past};
use harborline_proofs::tree::BadRows;
use harborline_proofs::trie::Span;
use harborline_proofs::{BadProof, Folder};

use super::*;

fn put(name: &str, value: &str) -> (Key, Option<String>) {
    (key(name), Some(value.to_owned()))
}

/// Heights 1 to 3 are in the tree, 4 to 6 are cut, and 7 is not.
pub fn world() -> World {
    let mut world = World::new();
    world.block((0..40).map(|slot| put(&format!("yard/{slot}/x"), "full")), false);
    world.block([put("dock/0800", "old"), put("dock/0830", "b1"), put("dock/0900", "gone")], false);
    world.block([put("dock/0830", "b2"), put("dock/1100", "b4")], false);
    world.block([put("dock/0800", "new"), put("yard/7/x", "moved")], true);
    world.block([(key("dock/0900"), None)], false);
    world.block([put("yard/99/x", "full"), put("dock/0830", "b3")], false);
    world.block([put("dock/1000", "fresh")], false);
    assert_eq!((world.entry.entry.folded.height, world.cut_runs().len()), (Height(3), 3));
    world
}

fn dock() -> Folder {
    "dock/".parse().unwrap()
}

pub fn no_byte_changes_what_it_proves<P, T>(proof: P, check: impl Fn(P) -> Result<T, BadProof>)
where
    P: BorshSerialize + BorshDeserialize,
    T: PartialEq + std::fmt::Debug,
{
    let mut bytes = encode(&proof);
    let truth = check(proof).unwrap();
    for index in 0..bytes.len() {
        for change in 1..=255 {
            bytes[index] ^= change;
            if let Ok(Ok(proved)) = decode(&bytes).map(&check) {
                assert_eq!(proved, truth, "byte {index} changed by {change}");
            }
            bytes[index] ^= change;
        }
        assert!(decode::<P>(&bytes[..index]).is_err());
    }
}

#[test]
fn no_byte_changes_a_read() {
    let (world, keys) = (world(), ["dock/0800", "dock/0900", "dock/1100", "dock/1200"].map(key));
    let proof = ReadProof::prove(world.view(), &keys).unwrap();
    no_byte_changes_what_it_proves(proof, |proof| proof.check(world.root(), &keys));
}

/// What a reader has kept once it has been through all of the unfolded runs.
fn known(world: &World) -> KnownRuns {
    let (mut known, keys) = (KnownRuns::default(), [key("dock/free")]);
    ReadProof::prove(world.view(), &keys).unwrap().check_knowing(world.root(), &keys, &mut known).unwrap();
    known
}

#[test]
fn no_byte_changes_a_read_that_leaves_out_known_runs() {
    let (mut world, keys) = (world(), ["dock/0800", "dock/0900", "dock/1000", "dock/1200"].map(key));
    let known = known(&world);
    world.block([put("dock/1000", "fresher")], false);
    let proof = ReadProof::prove_knowing(world.view(), &keys, known.stretch()).unwrap();
    assert!(encode(&proof).len() < encode(&ReadProof::prove(world.view(), &keys).unwrap()).len());
    assert!(proof.check(world.root(), &keys).is_err());
    no_byte_changes_what_it_proves(proof, |proof| {
        proof.check_knowing(world.root(), &keys, &mut known.clone())
    });
}

#[test]
fn known_runs_hide_no_write_and_those_of_another_log_are_of_no_use() {
    let world = world();
    for (name, height) in [("dock/0800", 4), ("dock/0900", 5), ("dock/1000", 7)] {
        for liar in forgetting(&world, height) {
            let proof = ReadProof::prove_knowing(liar.view(), &[key(name)], known(&world).stretch()).unwrap();
            assert!(proof.check_knowing(world.root(), &[key(name)], &mut known(&world)).is_err());
        }
    }
    let (mut ours, mut theirs, keys) = (world.clone(), world, [key("dock/1200")]);
    ours.block([put("dock/1200", "taken")], false);
    theirs.block([put("dock/1230", "taken")], false);
    let free = View { entry: &ours.entry, ..theirs.view() };
    let free = ReadProof::prove_knowing(free, &keys, known(&theirs).stretch()).unwrap();
    assert!(free.check_knowing(ours.root(), &keys, &mut known(&theirs)).is_err());
}

#[test]
fn no_byte_changes_a_listing() {
    let world = world();
    let proof = ListProof::prove(world.view(), &dock(), None, 3).unwrap();
    no_byte_changes_what_it_proves(proof, |proof| proof.check(world.root(), &dock(), None));
}

#[test]
fn no_byte_changes_a_watch() {
    let (world, watched) = (world(), Watched::Folder("yard/7/".parse().unwrap()));
    let proof = ChangesProof::prove(world.view(), &watched, Height(2)).unwrap();
    no_byte_changes_what_it_proves(proof, |proof| proof.check(world.root(), &watched, Height(2)));
}

#[test]
fn no_byte_changes_a_history() {
    let (world, key) = (world(), key("dock/0830"));
    let proof = HistoryProof::prove(world.view(), &key).unwrap();
    no_byte_changes_what_it_proves(proof, |proof| proof.check(world.root(), &key));
}

#[test]
fn no_byte_changes_a_chunk() {
    let (world, after) = (world(), key("dock/0800"));
    let chunk = Chunk::prove(&world.tree, &world.rows, Some(&after), 100).unwrap();
    no_byte_changes_what_it_proves(chunk, |chunk| {
        chunk.check(world.tree.root(), Some(&after)).map(|chunk| (chunk.rows, chunk.next))
    });
}

#[test]
fn no_byte_changes_a_fold() {
    let world = world();
    no_byte_changes_what_it_proves(world.fold(), |fold| {
        let result = fold.check()?;
        BadProof::unless(world.table.accepts(&result), "not accepted").map(|()| result)
    });
}

/// The keeper as it would be had the run at `height` been empty of the dock, or never come.
pub fn forgetting(world: &World, height: u64) -> [World; 2] {
    let (mut edited, mut skipped) = (world.clone(), world.clone());
    let run = &mut edited.runs[height as usize - 1].1;
    *run = Run::new(SHARD, run.height(), run.rows().filter(|row| !dock().holds(&row.key)).collect());
    skipped.runs.remove(height as usize - 1);
    [edited, skipped]
}

#[test]
fn an_old_value_and_a_false_absence_are_rejected() {
    let world = world();
    for (name, height) in [("dock/0800", 4), ("dock/0900", 5), ("dock/1000", 7)] {
        for liar in forgetting(&world, height) {
            let proof = ReadProof::prove(liar.view(), &[key(name)]).unwrap();
            assert!(proof.check(world.root(), &[key(name)]).is_err());
            let proof = HistoryProof::prove(liar.view(), &key(name)).unwrap();
            assert!(proof.check(world.root(), &key(name)).is_err());
        }
    }
    let free = ReadProof::prove(world.view(), &[key("dock/1200")]).unwrap();
    for taken in ["dock/0800", "dock/1000", "dock/1100", "yard/3/x"] {
        assert!(free.check(world.root(), &[key(taken)]).is_err());
    }
}

#[test]
fn a_true_proof_of_another_height_or_shard_is_rejected() {
    let (old, keys) = (world(), [key("dock/1200")]);
    let mut new = old.clone();
    new.block([], false);
    assert!(ReadProof::prove(old.view(), &keys).unwrap().check(new.root(), &keys).is_err());

    let table = Table::empty(Shards::new(2).unwrap());
    for shard in table.shards().all() {
        let empty = World { entry: table.prove(shard).unwrap(), ..World::new() };
        let is_home = table.shards().of(&dock().hash()) == shard;
        assert_eq!(
            ReadProof::prove(empty.view(), &keys).unwrap().check(table.root(), &keys).is_ok(),
            is_home
        );
        let listing = ListProof::prove(empty.view(), &dock(), None, 9).unwrap();
        assert_eq!(listing.check(table.root(), &dock(), None).is_ok(), is_home);
    }
}

#[test]
fn a_listing_or_a_watch_that_leaves_out_a_run_is_rejected() {
    let (world, watched) = (world(), Watched::Folder(dock()));
    for liar in (4..=7).flat_map(|height| forgetting(&world, height)) {
        let listing = ListProof::prove(liar.view(), &dock(), None, 9).unwrap();
        assert!(listing.check(world.root(), &dock(), None).is_err());
        let watch = ChangesProof::prove(liar.view(), &watched, Height(2)).unwrap();
        assert!(watch.check(world.root(), &watched, Height(2)).is_err());
    }
    let late = ChangesProof::prove(world.view(), &watched, Height(5)).unwrap();
    assert!(late.check(world.root(), &watched, Height(4)).is_err());
}

/// The proof with `row` cut from its list of rows, whose length comes just before `first`.
fn without<P: BorshSerialize + BorshDeserialize>(
    proof: &P,
    first: &Row,
    row: &Row,
    length_bytes: usize,
) -> P {
    let mut bytes = encode(proof);
    let find = |row| bytes.windows(Row::bytes(row)).position(|window| window == encode(row)).unwrap();
    let (length, start) = (find(first) - length_bytes, find(row));
    bytes[length] -= 1;
    bytes.drain(start..start + row.bytes());
    decode(&bytes).unwrap()
}

#[test]
fn a_listing_or_a_watch_that_leaves_out_a_row_is_rejected() {
    let (world, watched) = (world(), Watched::Folder(dock()));
    let listing = ListProof::prove(world.view(), &dock(), None, 9).unwrap();
    let rows = listing.check(world.root(), &dock(), None).unwrap().rows().to_vec();
    assert_eq!(rows.len(), 4);
    for row in &rows {
        assert!(without(&listing, &rows[0], row, 2).check(world.root(), &dock(), None).is_err());
    }
    let watch = ChangesProof::prove(world.view(), &watched, Height(3)).unwrap();
    let rows = watch.check(world.root(), &watched, Height(3)).unwrap().rows().to_vec();
    assert_eq!(rows.len(), 4);
    for row in &rows {
        assert!(without(&watch, &rows[0], row, 4).check(world.root(), &watched, Height(3)).is_err());
    }
}

#[test]
fn a_wrong_fold_is_not_accepted() {
    let world = world();
    let accepted = |fold: Fold| fold.check().is_ok_and(|result| world.table.accepts(&result));
    let (from, runs) = (world.entry.entry.folded, world.cut_runs());
    assert!(accepted(world.fold()));
    assert!(forgetting(&world, 5).iter().all(|liar| !accepted(liar.fold())));
    assert!(
        !accepted(Fold::prove(SHARD, from, &runs[..2], &world.tree, &world.rows).unwrap()),
        "not to a cut"
    );
    assert!(!accepted(Fold::prove(SHARD, from, &runs, &Tree::default(), &BTreeMap::new()).unwrap()));

    let mut next = world.clone();
    next.block([], true);
    assert!(!next.table.accepts(&world.fold().check().unwrap()), "a second time");
}

#[test]
fn a_row_lost_from_disk_is_noticed_and_never_served_as_absent() {
    let (mut world, lost) = (world(), key("dock/1100"));
    world.rows.remove(&Path::of(&lost));
    assert_eq!(ReadProof::prove(world.view(), &[lost]), Err(BadRows::Damaged));
    let chunk = Chunk::prove(&world.tree, &world.rows, None, usize::MAX);
    assert!(!chunk.is_ok_and(|chunk| chunk.check(world.tree.root(), None).is_ok()));
}

#[test]
fn a_fold_whose_witness_is_padded_is_refused() {
    let world = world();
    let (fold, prove) =
        (encode(&world.fold()), |spans| world.tree.prove(spans, &world.rows, |_| ()).unwrap());
    let mut paths =
        Vec::from_iter(world.cut_runs().iter().flat_map(|run| run.rows()).map(|row| Path::of(&row.key)));
    paths.sort();
    let spans = Vec::from_iter(paths.iter().map(|path| Span::only(path)));
    let (least, whole) = (encode(&prove(&spans)), encode(&prove(&[Span::ALL])));
    assert!(whole.len() > least.len());
    let padded: Fold = decode(&[fold.strip_suffix(&least[..]).unwrap(), &whole].concat()).unwrap();
    assert_eq!(padded.check(), Err(BadProof("the witness shows more than the runs write")));
}

#[test]
fn damage_to_the_heights_of_a_rows_past_is_noticed_by_its_keeper() {
    let heights = harborline_proofs::codec::List::first_of([Height(1)]);
    let row = world().rows[&Path::of(&key("dock/1100"))].row.clone();
    let kept = Kept::new(row, Past { heights, ..Past::default() });
    let mut past = kept.lend().past.to_vec();
    *past.last_mut().unwrap() ^= 1;
    let damaged = Borrowed { past: &past, ..kept.lend() }.to_kept().unwrap();
    let [sound, damaged] = [kept, damaged].map(|kept| BTreeMap::from([(kept.path.clone(), kept)]));
    let tree = Tree::over(&sound).unwrap();
    assert!(Chunk::prove(&tree, &sound, None, usize::MAX).is_ok());
    assert_eq!(Chunk::prove(&tree, &damaged, None, usize::MAX), Err(BadRows::Damaged));
}
