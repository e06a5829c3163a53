//! A batch gives back each transaction exactly as it was signed, and says nothing twice.

use fixtures::claims::{booking, take, wish};
use fixtures::{Dice, Log, secret};
use harborline_proofs::claims::{Claims, Hold, Party, Tag, Take};
use harborline_proofs::codec::List;
use harborline_proofs::codec::encode;
use harborline_proofs::identity::all_signed;
use harborline_proofs::transaction::{
    Admissible, DecodedBatch, SIGNATURE_BATCH_MAX, SignedTransaction, Unsigned,
};
use harborline_proofs::transaction::{Basis, Offer};
use harborline_proofs::{Height, Protocol, Time};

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
            let batch = DecodedBatch::decode(DecodedBatch::encode(federation, sent.clone())).unwrap();
            assert!(batch.signatures().len() == 2 && all_signed(batch.signatures()));
            assert_eq!(sorted_encodings(batch.admit(federation).unwrap().iter()), sorted_encodings(sent));
        }
    }
}

#[test]
fn a_sheaf_of_bookings_takes_under_a_quarter_of_its_own_bytes() {
    let log = Log::default();
    let signature_batch = signature_batch(&log, SIGNATURE_BATCH_MAX);
    let bytes = DecodedBatch::encode(log.genesis.id(), signature_batch.iter().map(|each| &**each));
    assert!(4 * bytes.len() < signature_batch.iter().map(|each| each.encoded_len()).sum());
}

#[test]
fn no_changed_byte_gives_a_transaction_that_was_not_signed() {
    let log = Log::default();
    let (federation, signature_batch) = (log.genesis.id(), signature_batch(&log, 5));
    let signed = sorted_encodings(signature_batch.iter().map(|each| &**each));
    let bytes = DecodedBatch::encode(federation, signature_batch[..3].iter().map(|each| &**each));
    for bit in 0..8 * bytes.len() {
        let mut changed = bytes.to_vec();
        changed[bit / 8] ^= 1 << (bit % 8);
        let batch = DecodedBatch::decode(changed.into()).filter(|batch| all_signed(batch.signatures()));
        let accepted = batch.and_then(|batch| batch.admit(federation)).unwrap_or_default();
        assert!(sorted_encodings(accepted.iter()).iter().all(|each| signed.contains(each)));
    }
}

/// A booking, and then others that each differ from that shape in one way. Only the first `SHORT` have the short form.
fn bookings(log: &Log) -> Vec<SignedTransaction> {
    let mut dice = Dice::new(1);
    let mut book = |brokers, take: Take, sealed| {
        let tag = Tag(std::array::from_fn(|_| dice.below(256) as u8));
        booking(brokers, Take { tag, ..take }, sealed, || dice.below(256) as u8)
    };
    let (one, hold) =
        (take([wish(600..690, 0..40, 1)]), Some(Hold { lapse: Time(7), confirmer: Party::Owner }));
    let plain = book(["b0", "b1"], one.clone(), 144);
    let with = |change: &dyn Fn(&mut Claims)| {
        let mut claims = Claims::clone(plain.claims.as_ref().unwrap());
        change(&mut claims);
        Offer { claims: Some(claims.into()), ..plain.clone() }
    };
    let writing = |writes| Offer {
        common: harborline_proofs::transaction::Part { writes, ..plain.common.clone() },
        ..plain.clone()
    };
    let record = plain.common.writes[0].clone();
    let offers = [
        Offer { read_height: Height(u64::MAX), ..book(["b1", "b1"], Take { hold, ..one.clone() }, 0) },
        book(["b1", "b0"], take([wish(1400..1500, [7, 3, 900], 2), wish(30..60, [1], 1)]), 700),
        with(&|claims| claims.deadline = None),
        with(&|claims| claims.deadline = Some(Time(u64::MAX))),
        // A move has its booking's tag, and a marker of its own.
        with(&|claims| claims.takes = List::first_of([Take { tag: Tag([9; 10]), ..one.clone() }])),
        with(&|claims| claims.takes = List::first_of([claims.takes[0].clone(), one.clone()])),
        with(&|claims| claims.amendments = List::first_of([fixtures::claims::eviction(2)])),
        writing(List::first_of([record.clone(), record.clone()])),
        writing(List::first_of([harborline_proofs::transaction::Write {
            basis: Basis::Unread,
            ..record.clone()
        }])),
        writing(List::default()),
        log.draft(0, "dock/a=1").offer,
    ];
    [plain.clone()]
        .into_iter()
        .chain(offers)
        .map(|offer| offer.sign(log.genesis.id(), &secret("b0.0")).unwrap())
        .collect()
}

const SHORT: usize = 5;

#[test]
fn the_short_form_gives_back_every_offer_byte_for_byte_and_needs_version_4() {
    let log = Log::default();
    let (federation, all) = (log.genesis.id(), bookings(&log));
    let sets = (0..all.len()).map(|nth| (&all[nth..=nth], nth < SHORT)).chain([(&all[..], true)]);
    for (some, is_short) in sets {
        let some = some.iter().map(|each| &**each);
        let [old, new] =
            [Protocol::V3, Protocol::V4].map(|it| DecodedBatch::encode_under(it, federation, some.clone()));
        assert_eq!((old == DecodedBatch::encode(federation, some.clone()), new != old), (true, is_short));
        let [old, new] = [old, new].map(|bytes| DecodedBatch::decode(bytes).unwrap());
        assert!(old.protocol() <= Protocol::V3 && (new.protocol() == Protocol::V4) == is_short);
        assert_eq!(sorted_encodings(new.admit(federation).unwrap().iter()), sorted_encodings(some));
    }
}

#[test]
fn no_byte_of_a_shortened_batch_makes_another_signed_transaction() {
    let log = Log::default();
    let (federation, all) = (log.genesis.id(), bookings(&log));
    let all = [&all[0], &all[1], &all[all.len() - 1]].map(|each| &**each);
    let bytes = DecodedBatch::encode_under(Protocol::V4, federation, all);
    for (index, bit) in (0..bytes.len()).flat_map(|index| (0..8).map(move |bit| (index, bit))) {
        let mut changed = bytes.to_vec();
        changed[index] ^= 1 << bit;
        let batch = DecodedBatch::decode(changed.into()).filter(|batch| all_signed(batch.signatures()));
        if let Some(taken) = batch.and_then(|batch| batch.admit(federation)) {
            assert_eq!(sorted_encodings(taken.iter()), sorted_encodings(all.into_iter()), "byte {index}");
        }
    }
}

/// Otherwise a broker could spoil an honest leader's payload.
#[test]
fn offers_that_would_shrink_further_than_a_decoder_allows_keep_the_long_form() {
    let (federation, mut one) =
        (Log::default().genesis.id(), take([wish(0..60, [1], 1), wish(60..120, [1], 1)]));
    one.resource.name.label = harborline_proofs::claims::Label::new(&"x".repeat(48)).unwrap();
    let swollen = |nth: u8| {
        let mut offer = booking(["b0", "b1"], one.clone(), 0, || nth);
        let mut claims = Claims::clone(offer.claims.as_ref().unwrap());
        claims.guards = List::first_of(vec![claims.guards[0].clone(); 255]);
        offer.common.reads = List::first_of(vec![offer.common.reads[2].clone(); 255]);
        Offer { claims: Some(claims.into()), ..offer }.sign(federation, &secret("b0.0")).unwrap()
    };
    let all = Vec::from_iter((0..20).map(swollen));
    let batch = DecodedBatch::decode(DecodedBatch::encode_under(
        Protocol::V4,
        federation,
        all.iter().map(|each| &**each),
    ));
    assert_eq!(batch.map(|batch| batch.transactions().len()), Some(20));
}

/// Each of these compresses to little, so its length shows nothing of the work that it would cause.
#[test]
fn a_batch_with_a_lower_limit_unpacks_to_no_more_bytes_or_transactions_than_that_allows() {
    let log = Log::default();
    let long = log.sign(0, &format!("dock/a={}", "x".repeat(16_000)));
    let short = log.sign(0, "dock/a=1");
    let many = Vec::from_iter((0..64).map(|nth| log.sign(0, &format!("dock/{nth}=1"))));
    let decodes = |limit, all: &[SignedTransaction]| {
        DecodedBatch::decode_within(
            limit,
            DecodedBatch::encode(log.genesis.id(), all.iter().map(|each| &**each)),
        )
        .is_some()
    };
    assert_eq!([16_000, 17_000].map(|limit| decodes(limit, std::slice::from_ref(&long))), [false, true]);
    assert_eq!([255, 256].map(|limit| decodes(limit, std::slice::from_ref(&short))), [false, true]);
    assert_eq!([63, 64].map(|count| decodes(count * 256, &many)), [false, true]);
}
