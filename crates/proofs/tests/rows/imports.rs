//! An imported row is in no block, so its key's history has the row itself.

use harborline_proofs::chunk::Chunk;
use harborline_proofs::codec::{decode, encode};
use harborline_proofs::read::{HistoryProof, ProvenHistory};
use harborline_proofs::row::Past;
use harborline_proofs::tree::Planter;

use super::*;

fn founded_with_a_row() -> (World, Row) {
    let (writer, position) = Default::default();
    let row = Row { key: key("dock/a"), value: "imported".parse().ok(), writer, position };
    let (kept, mut planter) = (Kept::new(row.clone(), Past::of_import()), Planter::default());
    planter.push(kept.lend());
    let tree = planter.finish();
    let table = Table::new(vec![tree.root()]);
    let (entry, rows) = (table.prove(SHARD).unwrap(), [(kept.path.clone(), kept)].into());
    (World { table, entry, tree, rows, ..World::new() }, row)
}

fn history(world: &World, key: &Key) -> ProvenHistory {
    HistoryProof::prove(world.view(), key).unwrap().check(world.root(), key).unwrap()
}

#[test]
fn an_imported_row_is_proved_through_writes_folds_and_copies_and_cannot_be_forged() {
    let (mut world, row) = founded_with_a_row();
    for _ in 0..4 * FOLD_PERIOD {
        assert_eq!(history(&world, &row.key).imported(), Some(&row));
        let proof = encode(&HistoryProof::prove(world.view(), &row.key).unwrap());
        for (at, flip) in (0..proof.len()).flat_map(|at| [1, 2, 3].map(|flip| (at, flip))) {
            let mut forged = proof.clone();
            forged[at] ^= flip;
            let believed =
                decode::<HistoryProof>(&forged).ok().and_then(|it| it.check(world.root(), &row.key).ok());
            assert!(believed.is_none_or(|history| history.imported() == Some(&row)), "byte {at}");
        }
        world.block([(row.key.clone(), Some("later".into()))], true);
        // A new keeper, and a snapshot in the archive, have only what a chunk carries.
        let chunk = Chunk::prove(&world.tree, &world.rows, None, 1 << 20).unwrap();
        let copied = chunk.check(world.tree.root(), None).unwrap().rows;
        world.rows = copied.into_iter().map(|kept| (kept.path.clone(), kept)).collect();
    }
    assert_ne!(world.rows.values().next().unwrap().row, row, "no write was folded");
}

#[test]
fn an_imported_row_stays_for_as_long_as_its_history_is_whole() {
    let (mut world, row) = founded_with_a_row();
    for (writes, is_whole) in [(Past::HEIGHTS_MAX, true), (1, false)] {
        (0..writes).for_each(|write| world.block([(row.key.clone(), None)], write % 20 == 0));
        (0..2 * FOLD_PERIOD).for_each(|_| world.block([], true));
        let history = history(&world, &row.key);
        assert_eq!((history.is_whole(), history.imported()), (is_whole, is_whole.then_some(&row)));
    }
}
