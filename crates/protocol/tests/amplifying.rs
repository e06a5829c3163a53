//! A small message must not cost its receiver a great deal.

use fixtures::Log;
use harborline_protocol::wire::keeper::ShardUpdate;
use proofs::codec::{List, encoded_len};
use proofs::read::{HolderProof, ReadProof, View};
use proofs::registry::GovernanceOp;
use proofs::transaction::{BadTransaction, DecodedBatch};
use proofs::{BadProof, BrokerId, Key};

#[test]
fn a_shard_that_is_asked_for_many_times_is_fed_once() {
    let log = Log::busy(1);
    let feed = |shards: &[_]| ShardUpdate::new(&log.tip.table, log.block(1).runs.as_ref().unwrap(), shards);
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

#[cfg(target_os = "linux")]
fn peak_megabytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<usize>().unwrap() >> 10
}

/// An absent row is one byte of a proof, and 72 once it is decoded. The batch is within a block's weight.
#[test]
#[cfg(target_os = "linux")]
fn a_small_batch_of_proofs_of_nothing_does_not_take_hundreds_of_megabytes() {
    let log = Log::default();
    let Some(HolderProof::Folded { entry, tree, .. }) = log.prove("held/a").without_runs([0]) else {
        panic!("the shard has no runs")
    };
    let proof = HolderProof::Folded { entry, tree, rows: List::first_of(std::iter::repeat(None)) };
    let sign = |_| {
        let mut draft = log.draft(0, "dock/a=1");
        draft.offer.holders = List::first_of(std::iter::repeat((List::default(), proof.clone())));
        draft.sign()
    };
    let before = peak_megabytes();
    let all = Vec::from_iter((0..24).map(sign));
    let bytes = DecodedBatch::encode(log.genesis.id(), all.iter().map(|each| &**each));
    drop(all);
    assert_eq!(DecodedBatch::decode(bytes.clone()).unwrap().admit(log.genesis.id()).unwrap().len(), 24);
    let taken = peak_megabytes().saturating_sub(before);
    assert!(taken < 200, "{} bytes took {taken} MB", bytes.len());
}

/// A governance operation can be five bytes of a batch, and some 200 once it is decoded.
#[test]
fn a_batch_is_given_up_once_its_actions_outweigh_a_block() {
    let log = Log::default();
    let resolution = log.resolve(&[], &vec![GovernanceOp::Remove(BrokerId(0)); 255]);
    let decodes = |count| {
        let again = |_| log.act("b0", resolution.action().unwrap().as_ref().clone());
        let all = Vec::from_iter((0..count).map(again));
        DecodedBatch::decode(DecodedBatch::encode(log.genesis.id(), all.iter().map(|each| &**each))).is_some()
    };
    assert_eq!([682, 683].map(decodes), [true, false]);
    let decodes_as_an_eighth = |count| {
        let again = |_| log.act("b0", resolution.action().unwrap().as_ref().clone());
        let all = Vec::from_iter((0..count).map(again));
        let bytes = DecodedBatch::encode(log.genesis.id(), all.iter().map(|each| &**each));
        DecodedBatch::decode_within(1 << 20, bytes).is_some()
    };
    assert_eq!([85, 86].map(decodes_as_an_eighth), [true, false]);
}
