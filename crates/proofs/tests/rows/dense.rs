//! Proofs in the dense form say what plain ones do, in fewer bytes, and a reader's kept rows are never believed.

use borsh::{BorshDeserialize, BorshSerialize};
use harborline_proofs::claims::{Party, Position, RowName, Section};
use harborline_proofs::codec::{decode, encode, encoded_len};
use harborline_proofs::compressed_fold::CompressedFold;
use harborline_proofs::read::{KeyRange, ProvenRange, ReadProof, Scan, ScanProof, Sieve};
use harborline_proofs::row::Row;
use harborline_proofs::{BadProof, Folder, Height, Key, Protocol};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::lies::{forgetting, no_byte_changes_what_it_proves, world};
use crate::{World, key};

#[derive(BorshSerialize, BorshDeserialize)]
struct SentScan(
    #[borsh(serialize_with = "ScanProof::send", deserialize_with = "ScanProof::receive")] Box<ScanProof>,
);

#[derive(BorshSerialize, BorshDeserialize)]
struct SentRead(
    #[borsh(serialize_with = "ReadProof::send", deserialize_with = "ReadProof::receive")] Box<ReadProof>,
);

fn folder() -> Folder {
    "~facility/ord-17/B1/".parse().unwrap()
}

fn page() -> KeyRange {
    KeyRange::prefix(folder(), "E5152")
}

/// Adds a block with a row for each holder and section, named as seats name them.
fn claim(world: &mut World, rows: impl IntoIterator<Item = (u8, char)>, fold: bool) {
    let height = world.table.height().next();
    let row = |((holder, kind), index): ((u8, char), u32)| {
        let party = if kind == 'h' { Party::Holder } else { Party::Owner };
        let section = if kind == 'e' { Section::Evictions } else { Section::Signed(party) };
        let (group, position) =
            (&format!("E5152C{holder:02x}"), Position { height, index, ..Position::default() });
        let value =
            format!("{:08}{:016x}the same", height.0, harborline_proofs::Hash::of("tag", &position).number());
        (key(&format!("{}{}", folder(), RowName { group, section, position })), Some(value))
    };
    world.block(rows.into_iter().zip(0..).map(row), fold);
}

/// What a reader makes of an honest keeper's dense answers, and their bytes. It has `kept` each range as of some height.
fn scan(
    world: &World,
    kept: &[(KeyRange, Option<Height>, &[Row])],
) -> Result<(Vec<ProvenRange>, usize), BadProof> {
    let mut rest = Scan::new(kept.iter().map(|(range, known, _)| (range.clone(), *known)).collect());
    let (mut ranges, mut bytes) = (Vec::new(), 0);
    while let Some(scan) = rest {
        let sent = encode(&SentScan(ScanProof::prove_densely(world.view(), &scan, true).unwrap().into()));
        let (received, kept) =
            (decode::<SentScan>(&sent).unwrap(), &kept[kept.len() - scan.ranges().len()..]);
        assert_eq!(encode(&received), sent);
        rest = received.0.check_keeping(world.root(), &scan, |index| kept[index].2)?.add_to(&mut ranges);
        bytes += sent.len();
    }
    Ok((ranges, bytes))
}

fn plainly(world: &World, range: &KeyRange, known: Option<Height>) -> ProvenRange {
    let (mut rest, mut ranges) = (Scan::new(vec![(range.clone(), known)]), Vec::new());
    while let Some(scan) = rest {
        let proof = ScanProof::prove(world.view(), &scan).unwrap();
        rest = proof.check(world.root(), &scan).unwrap().add_to(&mut ranges);
    }
    ranges.remove(0)
}

/// Has `range` read by one who kept it after each earlier block, or has nothing.
fn assert_any_reader_agrees(world: &World, range: &KeyRange, earlier: &mut Vec<(Height, Vec<Row>)>) {
    for (known, rows) in
        earlier.iter().map(|(height, rows)| (Some(*height), &rows[..])).chain([(None, &[][..])])
    {
        assert_eq!(scan(world, &[(range.clone(), known, rows)]).unwrap().0, [plainly(world, range, known)]);
    }
    earlier.push((world.table.height(), plainly(world, range, None).rows));
}

proptest! {
    #[test]
    fn rows_that_are_written_over_and_deleted_come_as_in_a_plain_proof(
        blocks in vec((vec(("[ab]{1,4}", any::<Option<u8>>()), 0..12), any::<bool>()), 0..14),
        (from, to) in ("[ab]{0,3}", "[abc]{0,3}"),
    ) {
        let (mut world, range, mut earlier) = (World::new(), KeyRange::between(folder(), &from, &to), Vec::new());
        for (writes, fold) in blocks {
            let write = |(name, value): (String, Option<u8>)| {
                (key(&format!("{}{name}", folder())), value.map(|it| "x".repeat(usize::from(it) % 3 * 40)))
            };
            world.block(writes.into_iter().map(write).chain([(key("g/a"), None)]), fold);
            assert_any_reader_agrees(&world, &range, &mut earlier);
        }
    }

    #[test]
    fn so_do_claims_that_a_sieve_cuts_short(
        blocks in vec((vec((0..3u8, prop::sample::select(&['e', 'h', 'h', 'h', 'h', 'o', 'o'][..])), 0..8), any::<bool>()), 1..14),
        rows_max in 1..8usize,
        sieve in prop::sample::select(&[Sieve::counted as fn(usize) -> Sieve, Sieve::first][..]),
    ) {
        let (mut world, range, mut earlier) = (World::new(), page().sieved(sieve(rows_max)), Vec::new());
        for (rows, fold) in blocks {
            claim(&mut world, rows, fold);
            assert_any_reader_agrees(&world, &range, &mut earlier);
        }
    }
}

/// A page of `blocks` times 100 claims, all of which have been folded.
fn folded(mut world: World, blocks: usize) -> World {
    (0..blocks).for_each(|_| claim(&mut world, (0..100).map(|holder| (holder, 'h')), true));
    (0..5).for_each(|_| world.block([], true));
    assert_eq!(world.entry.entry.folded, world.entry.entry.head);
    world
}

#[test]
fn a_claim_takes_under_a_third_of_its_plain_bytes() {
    let (world, asked) = (folded(World::new(), 10), Scan::new(vec![(page(), None)]).unwrap());
    let (plain, dense) =
        (encoded_len(&ScanProof::prove(world.view(), &asked).unwrap()), scan(&world, &[(page(), None, &[])]));
    assert!(dense.as_ref().is_ok_and(|(_, dense)| 3 * dense < plain), "{plain}, {:?}", dense.map(|it| it.1));
}

#[test]
fn a_reader_whose_page_has_been_folded_fetches_only_what_has_changed() {
    let old = folded(World::new(), 50);
    let (new, kept) = (folded(old.clone(), 1), plainly(&old, &page(), None).rows);
    let head = KeyRange::prefix(folder(), "lanes");
    let known = Some(old.table.height());
    let (ranges, bytes) = scan(&new, &[(page(), known, &kept), (head, known, &[])]).unwrap();
    assert_eq!((ranges[0].rows.len(), &ranges[0]), (5100, &plainly(&new, &page(), None)));
    assert!(bytes < 100 * 50 + 2500, "{bytes}");
}

#[test]
fn rows_that_are_left_out_or_kept_wrongly_prove_nothing() {
    let old = folded(World::new(), 1);
    let (new, kept) = (folded(old.clone(), 2), plainly(&old, &page(), None).rows);
    let passes = |known, kept: &[Row]| scan(&new, &[(page(), Some(known), kept)]).is_ok();
    assert!(passes(old.table.height(), &kept));
    // The keeper pretends that the reader has a block that it lacks.
    assert!(!passes(old.table.height().next(), &kept));
    let changed = [&kept[..7], &[Row { value: None, ..kept[7].clone() }], &kept[8..]].concat();
    let made_up =
        [&kept[..], &[Row { key: key(&format!("{}E5152Cff", folder())), ..kept[0].clone() }]].concat();
    for kept in [&kept[1..], &kept[..99], &changed, &made_up] {
        assert!(!passes(old.table.height(), kept));
    }
}

#[test]
fn no_byte_changes_what_a_dense_proof_says() {
    let (mut claimed, mut earlier) = (World::new(), Vec::new());
    for block in 0..7 {
        claim(&mut claimed, [(block % 2, 'h'), (2, 'o')], block < 5);
        earlier.push(plainly(&claimed, &page(), None).rows);
    }
    let asked = Scan::new(vec![(page(), Some(Height(1)))]).unwrap();
    let proof = SentScan(ScanProof::prove_densely(claimed.view(), &asked, true).unwrap().into());
    assert!(proof.0.check(claimed.root(), &asked).is_err());
    no_byte_changes_what_it_proves(proof, |proof| {
        proof.0.check_keeping(claimed.root(), &asked, |_| &earlier[0])
    });

    let (world, keys): (_, [Key; 3]) = (world(), ["dock/0800", "dock/0900", "dock/1200"].map(key));
    let proof = SentRead(ReadProof::prove(world.view(), &keys).unwrap().densely().into());
    assert!(encoded_len(&proof) < encoded_len(&proof.0));
    no_byte_changes_what_it_proves(proof, |proof| proof.0.check(world.root(), &keys));
}

#[test]
fn a_dense_proof_can_leave_out_no_run() {
    let (world, asked) =
        (world(), Scan::new(vec![(KeyRange::prefix("dock/".parse().unwrap(), ""), None)]).unwrap());
    let passes = |keeper: &World| {
        ScanProof::prove_densely(keeper.view(), &asked, true).unwrap().check(world.root(), &asked).is_ok()
    };
    assert!(passes(&world) && !forgetting(&world, 5).into_iter().any(|liar| passes(&liar)));
}

/// Every other test's folds are sent in the dense form too, by [`World::block`].
#[test]
fn a_dense_fold_is_shorter_and_no_byte_of_it_makes_another_tree_of_the_same_runs() {
    let mut claimed = folded(World::new(), 1);
    (0..3).for_each(|block| claim(&mut claimed, [(block, 'h'), (7, 'o'), (200, 'h')], false));
    for world in [world(), claimed] {
        let [old, dense] =
            [Protocol::V3, Protocol::V4].map(|protocol| CompressedFold::under(protocol, world.fold()));
        assert!(dense.protocol() == Protocol::V4 && encoded_len(&dense) < encoded_len(&old));
        no_byte_changes_what_it_proves(dense, |fold| {
            fold.check()
                .and_then(|result| BadProof::unless(world.table.accepts(&result), "not ours").and(Ok(result)))
        });
    }
}

/// Otherwise a rival could keep a keeper busy for nothing, by saying that it has the rows.
#[test]
fn rows_that_are_spared_still_count_as_work() {
    let world = folded(World::new(), 10);
    let asked = Scan::new(vec![(page(), Some(world.entry.entry.folded.height.previous()))]).unwrap();
    let proof = SentScan(ScanProof::prove_densely(world.view(), &asked, true).unwrap().into());
    let plain = encoded_len(&ScanProof::prove(world.view(), &asked).unwrap());
    assert!(encoded_len(&proof) < plain / 20 && (plain * 3 / 4..=plain).contains(&proof.0.plain_row_bytes()));
}
