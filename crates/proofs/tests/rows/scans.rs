//! Scans of several ranges, with sieves and with rows that the reader has already.

use harborline_proofs::claims::{Party, Position, RowName, Section};
use harborline_proofs::codec::encode;
use harborline_proofs::read::{KeyRange, ProvenRange, Scan, ScanProof, Sieve};
use harborline_proofs::row::Row;
use harborline_proofs::{Folder, Height, Key};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::lies::{forgetting, no_byte_changes_what_it_proves, world};
use crate::{World, key};

fn folder(text: &str) -> Folder {
    text.parse().unwrap()
}

/// Each range's rows, and how many proofs and bytes they took.
fn scan(world: &World, ranges: Vec<(KeyRange, Option<Height>)>) -> (Vec<ProvenRange>, usize, usize) {
    let whole = Scan::new(ranges).unwrap();
    let (mut rest, mut proofs) = (Some(whole.clone()), Vec::new());
    while let Some(scan) = rest {
        proofs.push(ScanProof::prove(world.view(), &scan).unwrap());
        rest = proofs.last().unwrap().check(world.root(), &scan).unwrap().add_to(&mut Vec::new());
    }
    assert!(whole.clone().check_all(world.root(), &proofs[..proofs.len() - 1]).is_err());
    (whole.check_all(world.root(), &proofs).unwrap(), proofs.len(), encode(&proofs).len())
}

fn claim_row(holder: u8, kind: char, position: u16) -> (Key, Option<String>) {
    let party = if kind == 'h' { Party::Holder } else { Party::Owner };
    let section = if kind == 'e' { Section::Evictions } else { Section::Signed(party) };
    let (group, position) = (&holder.to_string(), Position { index: position.into(), ..Position::default() });
    (key(&format!("page/{}", RowName { group, section, position })), Some("x".into()))
}

proptest! {
    #[test]
    fn a_scan_has_every_row_of_its_ranges_that_the_reader_lacks(
        blocks in vec((vec(("[ab]{1,4}", any::<Option<u8>>()), 0..24), any::<bool>()), 0..14),
        mut edges in vec("[ab]{0,3}", 2..9),
        known in vec(proptest::option::of(0..16u64), 4),
    ) {
        let mut world = World::new();
        for (writes, fold) in blocks {
            let write = |(name, value): (String, Option<u8>)| (key(&format!("f/{name}")), value.map(|it| it.to_string()));
            world.block(writes.into_iter().map(write).chain([(key("g/a"), None)]), fold);
        }
        edges.sort();
        let ranges = edges.chunks_exact(2).map(|edges| KeyRange::between(folder("f/"), &edges[0], &edges[1]));
        let ranges = Vec::from_iter(ranges.zip(known.iter().map(|known| known.map(Height))));
        for ((range, known), proven) in ranges.iter().zip(scan(&world, ranges.clone()).0) {
            let all = world.model.keys().filter(|key| range.holds(key)).filter_map(|key| world.newest(key));
            let lacked = all.filter(|row| !proven.is_update || row.position.height > known.unwrap());
            prop_assert_eq!(&proven.rows, &Vec::from_iter(lacked.cloned()));
        }
    }

    #[test]
    fn a_sieve_keeps_the_first_rows_since_the_newest_eviction_and_at_most_one_more(
        blocks in vec((vec((0..3u8, prop::sample::select(&['e', 'h', 'h', 'h', 'o', 'o'][..])), 0..12), any::<bool>()), 1..12),
        seen: prop::sample::Index,
    ) {
        let range = KeyRange::prefix(folder("page/"), "").sieved(Sieve::counted(3));
        let (mut world, mut written, mut earlier) = (World::new(), Vec::new(), Vec::new());
        for (rows, fold) in blocks {
            let rows = Vec::from_iter(rows.into_iter().zip(written.len() as u16..));
            world.block(rows.iter().map(|((holder, kind), at)| claim_row(*holder, *kind, *at)), fold);
            written.extend(rows);
            earlier.push((world.table.height(), scan(&world, vec![(range.clone(), None)]).0.remove(0).rows));
        }
        let rows = &earlier.last().unwrap().1;
        let mut counted = Vec::new();
        for holder in 0..3 {
            let of = |kind| written.iter().filter(move |(account, _)| *account == (holder, kind)).map(|(_, at)| *at);
            let evicted = of('e').next_back();
            counted.extend(evicted.map(|at| claim_row(holder, 'e', at).0));
            for kind in ['h', 'o'] {
                counted.extend(of(kind).filter(|at| Some(*at) > evicted).take(3).map(|at| claim_row(holder, kind, at).0));
            }
        }
        prop_assert!(counted.iter().all(|key| rows.iter().any(|row| row.key == *key)));
        prop_assert!(rows.len() <= counted.len() + 3);

        let (height, old) = seen.get(&earlier);
        let ProvenRange { rows: mut merged, is_update } = scan(&world, vec![(range.clone(), Some(*height))]).0.remove(0);
        merged.extend(old.iter().filter(|_| is_update).cloned());
        merged.sort_by(|a: &Row, b| a.key.cmp(&b.key));
        prop_assert_eq!(&Vec::from_iter(range.select(merged)), rows);
    }

    #[test]
    fn a_range_that_is_updated_block_by_block_is_what_a_whole_scan_gives(
        blocks in vec(vec((0..3u8, prop::sample::select(&['e', 'h', 'h', 'h', 'h', 'h', 'o', 'o'][..])), 0..5), 1..12),
        rows_max in 1..20usize,
    ) {
        let range = KeyRange::prefix(folder("page/"), "").sieved(Sieve::counted(rows_max));
        let (mut world, mut numbers, mut kept) = (World::new(), 0u16.., Vec::new());
        for rows in blocks {
            let known = Some(world.table.height());
            world.block(rows.iter().zip(&mut numbers).map(|((holder, kind), at)| claim_row(*holder, *kind, at)), false);
            let [newer, whole] = [known, None].map(|known| scan(&world, vec![(range.clone(), known)]).0.remove(0).rows);
            kept = range.update(&kept, newer);
            prop_assert_eq!(&kept, &whole);
        }
    }
}

#[test]
fn a_flood_costs_one_small_proof_and_a_long_range_takes_several() {
    let mut world = World::new();
    for block in 0..10 {
        world.block((0..900).map(|row| claim_row(1, 'h', block * 900 + row)), true);
    }
    world.block([claim_row(0, 'h', 9000), claim_row(2, 'h', 9001)], false);
    let whole = KeyRange::prefix(folder("page/"), "");
    let (sieved, proofs, bytes) = scan(&world, vec![(whole.clone().sieved(Sieve::counted(10)), None)]);
    assert_eq!((sieved[0].rows.len(), proofs), (12, 1));
    assert!(bytes < 10_000, "{bytes}");
    // The count goes on from one proof to the next.
    let (sieved, proofs, _) = scan(&world, vec![(whole.clone().sieved(Sieve::first(5000)), None)]);
    assert_eq!((sieved[0].rows.len(), proofs), (5002, 2));
    assert!(!Sieve::first(5000).skips_none(sieved[0].rows.iter().map(|row| &row.key)));
    let (all, proofs, _) = scan(&world, vec![(whole.clone(), None)]);
    assert_eq!((all[0].rows.len(), proofs), (9002, 3));
    let (update, _, bytes) = scan(&world, vec![(whole, Some(Height(10)))]);
    assert!(update[0].is_update && update[0].rows.len() == 2 && bytes < 1000, "{bytes}");
}

fn two_ranges(known: Option<Height>) -> Scan {
    let later = KeyRange::prefixes(folder("dock/"), "09", "11");
    Scan::new(vec![(KeyRange::only(&key("dock/0800")), None), (later, known)]).unwrap()
}

#[test]
fn no_byte_changes_a_scan() {
    let (world, scan) = (world(), two_ranges(Some(Height(4))));
    let proof = ScanProof::prove(world.view(), &scan).unwrap();
    no_byte_changes_what_it_proves(proof, |proof| proof.check(world.root(), &scan));
}

#[test]
fn a_keeper_can_leave_out_no_run_that_the_reader_has_not_named() {
    let world = world();
    for asked in [None, Some(Height(4))].map(two_ranges) {
        for liar in forgetting(&world, 5) {
            assert!(ScanProof::prove(liar.view(), &asked).unwrap().check(world.root(), &asked).is_err());
        }
        let short = ScanProof::prove(world.view(), &two_ranges(Some(Height(5)))).unwrap();
        assert!(short.check(world.root(), &asked).is_err());
    }
}

#[test]
fn ranges_that_overlap_or_are_out_of_order_make_no_scan() {
    let range = |from, to| (KeyRange::between(folder("f/"), from, to), None);
    assert!(Scan::new(vec![range("a", "c"), range("c", "d")]).is_some());
    for ranges in [vec![], vec![range("a", "c"), range("b", "d")], vec![range("c", "d"), range("a", "b")]] {
        assert!(Scan::new(ranges).is_none());
    }
}
