//! Any 50 pieces rebuild a body, and no piece can be forged.

use fixtures::damaged;
use harborline_proofs::pieces::{Coded, Gathered};
use harborline_proofs::seats::SEATS;
use proptest::prelude::*;

fn body(len: usize) -> Vec<u8> {
    let mut body = vec![0; len];
    blake3::Hasher::new().finalize_xof().fill(&mut body);
    body
}

fn fifty_seats() -> impl Strategy<Value = Vec<usize>> {
    let any = proptest::sample::subsequence(Vec::from_iter(0..SEATS), 50).prop_shuffle();
    prop_oneof![8 => any, 1 => Just(Vec::from_iter(0..50)), 1 => Just(Vec::from_iter(150..200))]
}

proptest! {
    #[test]
    fn any_50_pieces_rebuild_a_body_and_49_do_not(len in prop_oneof![0..3usize, 0..20_000usize], seats in fifty_seats()) {
        let coded = Coded::new(body(len));
        let mut gathered = Gathered::new(coded.coding());
        // Shares may overlap, and a piece counts once.
        for held in seats[..49].windows(3) {
            gathered.add(coded.share(held.iter().copied().collect())).unwrap();
        }
        prop_assert_eq!((gathered.missing(), gathered.rebuild()), (1, None));
        gathered.add(coded.share([seats[49]].into_iter().collect())).unwrap();
        prop_assert_eq!(gathered.rebuild(), Some(body(len)));
    }
}

#[test]
fn a_changed_byte_in_a_share_is_rejected() {
    let coded = Coded::new(body(500));
    let share = coded.share([0, 49, 50, 131, 199].into_iter().collect());
    assert!(share.check(coded.coding()).is_ok());
    assert!(share.check(Coded::new(body(499)).coding()).is_err());
    assert!(damaged(&share).all(|changed| changed.check(coded.coding()).is_err()));
}
