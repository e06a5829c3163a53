//! Seats agree on which transactions are signed, whether they check them alone or in a batch.

use fixtures::{Log, damaged, found, secret, settings};
use harborline_proofs::codec::{decode, encode};
use harborline_proofs::identity::{Signature, all_signed, all_signed_narrow, all_signed_wide};
use harborline_proofs::transaction::{
    BadTransaction, Offer, Path, SIGNATURE_BATCH_MAX, SignedTransaction, Transaction, Unsigned,
};
use harborline_proofs::{Hash, PeerKey, Value};

/// Each of the 14 encodings of a point of small order, canonical or not, with its sign bit clear or set.
fn small_points() -> Vec<[u8; 32]> {
    let ys = [
        "0000000000000000000000000000000000000000000000000000000000000000",
        "0100000000000000000000000000000000000000000000000000000000000000",
        "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
        "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
        "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    ];
    let signed = |y: Hash, sign: u8| std::array::from_fn(|i| if i == 31 { y.0[i] | sign } else { y.0[i] });
    ys.iter().flat_map(|y| [0, 0x80].map(|sign| signed(y.parse().unwrap(), sign))).collect()
}

/// What checking alone says, once checking in a batch has said the same.
fn is_good(key: [u8; 32], r: &[u8], s: &[u8]) -> bool {
    let (key, signature) = (PeerKey(key), Signature([r, s].concat().try_into().unwrap()));
    let honest = (secret("honest").peer_key(), Hash::ZERO, secret("honest").sign(&Hash::ZERO));
    let alone = key.signed(&Hash::ZERO, &signature);
    for check in [all_signed, all_signed_wide, all_signed_narrow] {
        assert_eq!(check(&[(key, Hash::ZERO, signature)]), alone);
        assert_eq!(check(&[honest, (key, Hash::ZERO, signature), honest]), alone);
    }
    alone
}

#[test]
fn batch_and_single_checks_agree_on_the_edge_cases_of_zip_215() {
    let order: Hash = "edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010".parse().unwrap();
    for key in small_points() {
        for r in small_points() {
            assert!(is_good(key, &r, &[0; 32]));
            assert!(!is_good(key, &r, &order.0), "a scalar must be reduced");
        }
    }
    let (key, Signature(good)) = (secret("any").peer_key().0, secret("any").sign(&Hash::ZERO));
    let off_curve = std::array::from_fn(|i| if i == 0 { 2 } else { 0 });
    assert!(is_good(key, &good[..32], &good[32..]));
    assert!(!is_good(off_curve, &good[..32], &good[32..]));
    assert!(!is_good(key, &off_curve, &good[32..]));
}

#[test]
fn a_changed_byte_in_a_transaction_spoils_it_and_no_other() {
    let log = Log::default();
    let good = log.draft(0, "dock/ @b0/a=1").choosing(["dock/a:=1", "dock/b="]).sign().transaction().clone();
    for changed in damaged(&good) {
        let sifted = SignedTransaction::sift(log.genesis.id(), vec![good.clone(), changed.clone()]);
        assert!(sifted[0].is_ok() && sifted[1].is_err());
        assert!(SignedTransaction::verify_all(log.genesis.id(), vec![good.clone(), changed]).is_none());
    }
}

/// A transaction is read where it lies and an offer is decoded, so the two must accept the same bytes.
#[test]
fn a_transaction_decodes_exactly_when_its_offer_does_and_reads_the_same() {
    let draft = Log::default().draft(0, "dock/ dock/é @b0/a=1").choosing(["dock/a:=1", "", "dock/c dock/b="]);
    let both = [draft.sign().transaction(), &signature_batch(2)[0]].map(encode);
    let places = both.iter().flat_map(|good| (3..good.len()).map(move |at| (good, at)));
    for ((good, at), byte) in places.flat_map(|place| (0..=u8::MAX).map(move |byte| (place, byte))) {
        let mut bytes = good.clone();
        bytes[at] = byte;
        let whole = decode::<([u8; 4], PeerKey, Offer, Path, Signature)>(&bytes[3..]);
        let Ok(transaction) = decode::<Transaction>(&bytes) else {
            assert!(whole.is_err());
            continue;
        };
        let (_, signer, offer, _, signature) = whole.unwrap();
        assert_eq!((transaction.signer(), transaction.signature()), (signer, signature));
        assert_eq!(
            (transaction.read_height(), transaction.name_count()),
            (offer.read_height, offer.names().count())
        );
        let names =
            transaction.parts().flat_map(|part| part.reads().chain(part.writes().map(|write| write.key)));
        assert!(names.eq(offer.names().map(str::as_bytes)));
        for choice in 0..4 {
            let lent = transaction.writes(choice).map(|write| (write.value, write.basis));
            assert!(lent.eq(
                offer.writes(choice).map(|write| (write.value.as_ref().map(Value::as_bytes), write.basis))
            ));
        }
    }
}

#[test]
fn another_federations_transaction_is_refused_even_if_it_is_relabelled() {
    let (here, there) = (Log::default(), Log::new(found(&[(2, 1); 4], settings())));
    let stray = there.sign(0, "dock/a=1").transaction().clone();
    let relabelled = Transaction::new(here.genesis.id(), stray.signer(), &stray.offer(), stray.signature());
    let sifted = SignedTransaction::sift(here.genesis.id(), vec![stray, relabelled.unwrap()]);
    let reasons: Vec<_> = sifted.into_iter().map(|each| each.unwrap_err().1).collect();
    assert_eq!(reasons, [BadTransaction::OtherFederation, BadTransaction::BadSignature]);
}

fn signature_batch(count: usize) -> Vec<Transaction> {
    let (log, secret) = (Log::default(), fixtures::secret("b0.0"));
    let unsigned = |number| {
        log.draft(0, &format!("dock/a={number}")).offer.unsigned(log.genesis.id(), secret.peer_key())
    };
    let signed = Unsigned::sign_all((0..count).map(unsigned).collect(), &secret);
    signed.into_iter().map(|each| each.unwrap().transaction().clone()).collect()
}

#[test]
fn each_of_a_sheaf_stands_alone_and_no_forgery_hides_among_them() {
    let federation = Log::default().genesis.id();
    for all in (1..=SIGNATURE_BATCH_MAX).map(signature_batch) {
        assert!(all.iter().all(|each| each.signature() == all[0].signature()));
        assert!(
            all.iter().all(|each| SignedTransaction::verify_all(federation, vec![each.clone()]).is_some())
        );
        let good = encode(&all[0]);
        let flip =
            |at: usize| decode::<Transaction>(&[&good[..at], &[good[at] ^ 1], &good[at + 1..]].concat()).ok();
        for forged in (0..good.len()).filter_map(flip) {
            let sifted = SignedTransaction::sift(federation, [&all[..], &[forged]].concat());
            assert!(sifted.iter().map(Result::is_ok).eq((0..=all.len()).map(|place| place < all.len())));
        }
    }
}
