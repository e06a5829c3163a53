//! A batch gives back each transaction exactly as it was signed, and says nothing twice.

use fixtures::{Log, secret};
use harborline_proofs::codec::encode;
use harborline_proofs::identity::all_signed;
use harborline_proofs::transaction::{Admissible, Batch, SIGNATURE_BATCH_MAX, SignedTransaction, Unsigned};

fn signature_batch(log: &Log, count: usize) -> Vec<SignedTransaction> {
    let signer = secret("b0.0");
    let offer = |nth| log.draft(0, &format!("dock/ORD-17-door3/2027-01-04/{nth}:=load")).offer;
    let unsigned = (0..count).map(|nth| offer(nth).unsigned(log.genesis.id(), signer.peer_key()));
    Unsigned::sign_all(unsigned.collect(), &signer).into_iter().map(Result::unwrap).collect()
}

fn sorted_encodings<'a>(all: impl Iterator<Item = &'a Admissible>) -> Vec<Vec<u8>> {
    let mut encodings = Vec::from_iter(all.map(|each| encode(&(each.id(), each.transaction()))));
    encodings.sort();
    encodings
}

#[test]
fn any_part_of_any_sheaf_comes_back_whole_under_one_signature() {
    let log = Log::default();
    let (federation, alone) = (log.genesis.id(), log.sign(1, "dock/a=1"));
    for count in 1..=SIGNATURE_BATCH_MAX {
        let signature_batch = signature_batch(&log, count);
        for chosen in 1..1usize << count {
            let some = (0..count).filter(|nth| chosen >> nth & 1 == 1).map(|nth| &signature_batch[nth]);
            let sent = some.chain([&alone]).map(|each| &**each);
            let batch = Batch::decode(Batch::encode(federation, sent.clone())).unwrap();
            assert!(batch.signatures().len() == 2 && all_signed(batch.signatures()));
            assert_eq!(sorted_encodings(batch.admit(federation).unwrap().iter()), sorted_encodings(sent));
        }
    }
}

#[test]
fn a_sheaf_of_bookings_takes_under_a_quarter_of_its_own_bytes() {
    let log = Log::default();
    let signature_batch = signature_batch(&log, SIGNATURE_BATCH_MAX);
    let bytes = Batch::encode(log.genesis.id(), signature_batch.iter().map(|each| &**each));
    assert!(4 * bytes.len() < signature_batch.iter().map(|each| each.encoded_len()).sum());
}

#[test]
fn no_changed_byte_gives_a_transaction_that_was_not_signed() {
    let log = Log::default();
    let (federation, signature_batch) = (log.genesis.id(), signature_batch(&log, 5));
    let signed = sorted_encodings(signature_batch.iter().map(|each| &**each));
    let bytes = Batch::encode(federation, signature_batch[..3].iter().map(|each| &**each));
    for bit in 0..8 * bytes.len() {
        let mut changed = bytes.to_vec();
        changed[bit / 8] ^= 1 << (bit % 8);
        let batch = Batch::decode(changed.into()).filter(|batch| all_signed(batch.signatures()));
        let accepted = batch.and_then(|batch| batch.admit(federation)).unwrap_or_default();
        assert!(sorted_encodings(accepted.iter()).iter().all(|each| signed.contains(each)));
    }
}
