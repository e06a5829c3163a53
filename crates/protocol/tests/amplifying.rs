//! A small message must not cost its receiver a great deal.

use fixtures::Log;
use harborline_protocol::keeper::Feed;
use proofs::codec::encoded_len;
use proofs::read::{ReadProof, View};
use proofs::transaction::BadTransaction;
use proofs::{BadProof, Key};

#[test]
fn a_shard_that_is_asked_for_many_times_is_fed_once() {
    let log = Log::busy(1);
    let feed = |shards: &[_]| Feed::new(&log.tip.table, log.block(1).runs.as_ref().unwrap(), shards);
    let shard = log.shard("dock/1");
    assert_eq!(encoded_len(&feed(&[shard; 4096])), encoded_len(&feed(&[shard])));
}

#[test]
fn an_offer_shows_no_more_holders_than_it_has_names() {
    let log = Log::default();
    let once = log.draft(0, "held/a=1").showing("held/a", log.prove("held/a"));
    let twice = once.clone().showing("held/a", log.prove("held/a"));
    assert!(once.offer.sign(once.federation, &once.signer).is_ok());
    assert_eq!(twice.offer.sign(twice.federation, &twice.signer).unwrap_err(), BadTransaction::TooManyKeys);
}

#[test]
fn a_read_proof_is_rejected_before_any_key_is_sought_in_false_or_folded_runs() {
    let (log, keys) = (Log::busy(6), [Key::new("dock/9").unwrap()]);
    let check = |proof: ReadProof| proof.check(log.tip.header().table, &keys).unwrap_err();
    assert_eq!(check(Log::busy(5).prove("dock/1")), BadProof("the entry is not in that shard table"));

    let long = log.view("dock/9", |view| {
        let mut unfolded = view.entry.clone();
        unfolded.entry.folded = Default::default();
        let [false_entry, true_entry] = [&unfolded, view.entry].map(proofs::codec::encode);
        let proof =
            proofs::codec::encode(&ReadProof::prove(View { entry: &unfolded, ..view }, &keys).unwrap());
        proofs::codec::decode(&[&true_entry, &proof[false_entry.len()..]].concat()).unwrap()
    });
    assert_eq!(check(long), BadProof("the runs reach back past the tree"));
}
