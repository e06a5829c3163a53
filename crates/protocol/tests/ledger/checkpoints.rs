//! Checkpoints, as a newcomer checks them, and the forgeries that it must refuse.

use fixtures::{Log, card, found, secret, settings, voting};
use harborline_protocol::seconding::Seconding;
use harborline_protocol::wire::Advance;
use proofs::bundle::Manifest;
use proofs::certificate::{Statement, VoteKind};
use proofs::checkpoint::Route;
use proofs::codec::{List, decode, encode};
use proofs::genesis::Founding;
use proofs::log::ConsistencyProof;
use proofs::pool::{MemberId, Pool, Roster};
use proofs::provenance::{Provenance, Witnesses};
use proofs::registry::{Action, BrokerOp, Bundle, GovernanceOp, Refusal, Topic, Voter, cosigned_digest};
use proofs::settings::Settings;
use proofs::transaction::SignedTransaction;
use proofs::{
    BadProof, BrokerId, CertifiedHeader, Contact, Epoch, Genesis, Hash, Header, Height, PeerId, Writer,
};

use crate::{COMMITTED, refused};

const PERIOD: u64 = 24;

/// By `broker`'s peer, with the witness key of this name, of the newest checkpoint.
fn cosign(log: &Log, broker: u32, key: &str) -> SignedTransaction {
    let state = &log.block(log.tip.id.height.0 / PERIOD * PERIOD).state;
    let digest = cosigned_digest(log.genesis.id(), state.id, state.header().brokers);
    log.act(&format!("b{broker}.0"), Action::Cosign(state.id.height, voting(key).sign(&digest)))
}

fn to_checkpoint(log: &mut Log) {
    log.idle(PERIOD - log.tip.id.height.0 % PERIOD);
}

/// Goes on to the next checkpoint, which the first few brokers sign, each with the key of this name.
fn checkpoint(log: &mut Log, keys: &[&str]) {
    to_checkpoint(log);
    let signed: Vec<_> = (0..).zip(keys).map(|(broker, key)| cosign(log, broker, key)).collect();
    assert!(log.add(&signed).iter().all(|verdict| *verdict == COMMITTED));
}

fn follow(log: &Log, route: &Route, from: &Header) -> Result<u64, BadProof> {
    let leaf = log.block(route.end().unwrap().height.0).state.leaf.clone();
    route.verify(&log.genesis, from, leaf).map(|header| header.height.0)
}

/// How far a newcomer gets.
fn reach(log: &Log) -> Option<u64> {
    log.tip.registry.route(Height(0)).map(|route| follow(log, &route, &log.genesis.header()).unwrap())
}

fn rekey(log: &mut Log, broker: u32, key: &str) {
    let order = BrokerOp::Rekey { root: None, witness: Some(Voter::of(&voting(key))) };
    assert_eq!(log.submit(log.order(broker, order)), COMMITTED);
}

#[test]
fn a_landmark_needs_over_half_of_the_stake_and_a_bad_cosignature_spoils_no_other() {
    let mut log = Log::default();
    checkpoint(&mut log, &["b0", "b1"]);
    assert_eq!(reach(&log), None);
    // Only the key on its broker's card counts.
    let signed = [cosign(&log, 1, "b1"), cosign(&log, 2, "b2.0"), cosign(&log, 3, "b3")];
    assert_eq!(log.add(&signed), [refused(Refusal::Needless), refused(Refusal::BadCosignature), COMMITTED]);
    assert_eq!(reach(&log), Some(24));
    checkpoint(&mut log, &["b0"]);
    assert_eq!(reach(&log), Some(24));
    checkpoint(&mut log, &["b0", "b1", "b2"]);
    assert_eq!(reach(&log), Some(72));

    let (route, genesis) = (log.tip.registry.route(Height(0)).unwrap(), log.genesis.header());
    let leaf = &log.block(72).state.leaf;
    assert!(
        fixtures::damaged(&route)
            .all(|damaged| damaged.verify(&log.genesis, &genesis, leaf.clone()).is_err())
    );
    assert!(route.verify(&log.genesis, &genesis, log.block(48).state.leaf.clone()).is_err());
}

#[test]
fn where_every_witness_key_has_changed_the_jump_is_made_in_hops() {
    let mut log = Log::default();
    let mut keys = ["b0", "b1", "b2", "b3"];
    for (broker, key) in ["k0", "k1", "k2", "k3"].into_iter().enumerate() {
        rekey(&mut log, broker as u32, key);
        keys[broker] = key;
        checkpoint(&mut log, &keys);
    }
    let hops_only = proofs::codec::encoded_len(&log.tip.registry.route(Height(0)).unwrap());
    (0..3).for_each(|_| checkpoint(&mut log, &keys));
    assert_eq!(reach(&log), Some(7 * PERIOD));
    assert_eq!(proofs::codec::encoded_len(&log.tip.registry.route(Height(0)).unwrap()), hops_only);

    // A client that fell asleep half way starts from the brokers of its own day.
    let asleep = log.block(60).state.header();
    assert_eq!(follow(&log, &log.tip.registry.route(asleep.height).unwrap(), asleep), Ok(7 * PERIOD));
}

#[test]
fn a_broker_that_keeps_changing_its_keys_adds_few_records_and_strands_no_client() {
    let mut log = Log::default();
    let change = |log: &Log, key: &str| {
        log.order(3, BrokerOp::Rekey { root: None, witness: Some(Voter::of(&voting(key))) })
    };
    (0..8).for_each(|turn| rekey(&mut log, 3, &format!("k{turn}")));
    assert_eq!(log.submit(change(&log, "k8")), refused(Refusal::TooOften));
    let bytes = |log: &Log| proofs::codec::encoded_len(&log.tip.registry);
    log.idle(2);
    let before = bytes(&log);
    assert_eq!((log.submit(change(&log, "k7")), bytes(&log)), (COMMITTED, before));

    log.idle(63 * PERIOD);
    assert_eq!(log.submit(change(&log, "k8")), refused(Refusal::TooOften));
    checkpoint(&mut log, &["b0", "b1", "b2"]);
    assert_eq!(
        [log.submit(change(&log, "k8")), log.submit(change(&log, "k9"))],
        [COMMITTED, refused(Refusal::TooOften)]
    );
    // This header names a key of broker 3's that lasted for one block.
    let pinned = log.block(4).state.header();
    assert_eq!(follow(&log, &log.tip.registry.route(pinned.height).unwrap(), pinned), Ok(64 * PERIOD));
}

#[test]
fn a_history_that_a_minority_or_retired_keys_have_forged_is_refused() {
    let genesis = found(&[(1, 1); 5], settings());
    let (mut real, mut forged) = (Log::new(genesis.clone()), Log::new(genesis.clone()));
    // The forgers can certify anything, as if they had every voting key. In their history two brokers have all the stake.
    let coup = [GovernanceOp::Stake(BrokerId(0), 100), GovernanceOp::Admit(fixtures::applicant(5, 1))];
    assert_eq!(forged.submit(forged.resolve(&[0, 1, 2, 3], &coup)), COMMITTED);
    (0..2).for_each(|_| checkpoint(&mut forged, &["b0", "b1"]));
    let coup = forged.block(1).state.header();
    let route = forged.tip.registry.route(coup.height).unwrap();
    assert_eq!(follow(&forged, &route, coup), Ok(48));
    assert!(follow(&forged, &route, &genesis.header()).is_err());
    // The same route, with the change of brokers moved into its hop, where an honest one would have it.
    let (drift, bytes) = (
        proofs::codec::encode(&Vec::from_iter(
            [0, 5].map(|id| (BrokerId(id), forged.tip.registry.broker(BrokerId(id)).unwrap())),
        )),
        proofs::codec::encode(&route),
    );
    let (drift, checkpoint_bytes) = bytes.split_at(drift.len() - 2);
    let moved: Route = proofs::codec::decode(&[&[0, 0, 1], drift, &checkpoint_bytes[3..]].concat()).unwrap();
    assert_eq!(
        follow(&forged, &moved, &genesis.header()),
        Err(BadProof("too little of the stake signed the landmark"))
    );

    // Old witness keys fool one who has only genesis, but not one whose invitation pins a later block.
    (0..3).for_each(|broker| rekey(&mut real, broker, &format!("k{broker}")));
    let mut leaked = Log::new(genesis);
    checkpoint(&mut leaked, &["b0", "b1", "b2"]);
    assert_eq!(reach(&leaked), Some(24));
    let pin = real.tip.header();
    assert!(follow(&leaked, &leaked.tip.registry.route(pin.height).unwrap(), pin).is_err());
}

/// `harborline join` takes the front of the genesis file from a contact, and hiding brokers leaves its identity as it is.
#[test]
fn a_contact_that_hides_brokers_from_the_genesis_front_cannot_sign_a_landmark_alone() {
    let genesis = found(&[&[(10, 1); 10][..], &[(1, 1)]].concat(), settings());
    let front_showing = |topic| {
        let registry = genesis.registry().registry_proof(topic).into_registry().into();
        let rest =
            (Founding { registry, ..genesis.founding().clone() }, genesis.pool().roster(), genesis.id());
        Genesis::from_front(&mut &[&genesis.to_front()[..12], &encode(&rest)].concat()[..])
    };
    let whole = front_showing(Topic::Brokers).unwrap();
    let only_itself = front_showing(Topic::Writer(Writer { broker: BrokerId(10), peer: PeerId(u32::MAX) }));

    // Broker 10 has under a hundredth of the stake, and no one else signs.
    let mut forged = Log::new(genesis.clone());
    to_checkpoint(&mut forged);
    let (block, brokers) = (forged.tip.id, forged.tip.header().brokers);
    let signature = voting("b10").sign(&cosigned_digest(genesis.id(), block, brokers));
    let (no_drift, hops, signers) = (0u16, 1u8, (2u16, [0u8, 1 << 2]));
    let route: Route =
        decode(&encode(&(no_drift, hops, no_drift, block, brokers, signers, signature))).unwrap();
    let follow = |front: &Genesis| route.verify(front, &front.header(), forged.tip.leaf.clone()).is_ok();
    assert!(!follow(&whole));
    assert!(!only_itself.as_ref().is_ok_and(follow), "a hundredth of the stake signed a landmark alone");
    assert!(only_itself.is_err(), "it would be stored, and given to later newcomers");
}

#[test]
fn the_key_that_signs_landmarks_is_one_peers_and_is_withdrawn_with_that_peer() {
    let mut log = Log::new(found(&[(1, 2); 4], settings()));
    let witness = |log: &Log| log.tip.registry.broker(BrokerId(0)).unwrap().witness.clone();
    let key_of = |name: &str| Some(Voter::of(&voting(name)));
    let id_of = |log: &Log, name: &str| log.tip.registry.find(&secret(name).peer_key()).unwrap().0;
    let obey = |log: &mut Log, order| assert_eq!(log.submit(log.order(0, order)), COMMITTED);
    let enrol = |log: &mut Log, name: &str| {
        obey(log, BrokerOp::Enrol { card: card(&log.genesis, 0, name), may_write: true })
    };
    let revoke = |log: &mut Log, name: &str| obey(log, BrokerOp::Revoke(id_of(log, name)));

    // A new root key leaves a peer's key in place, and withdraws any other.
    for _ in 0..2 {
        obey(&mut log, BrokerOp::Rekey { root: None, witness: None });
        assert_eq!(witness(&log), key_of("b0.1"));
        enrol(&mut log, "passing");
        revoke(&mut log, "passing");
    }
    revoke(&mut log, "b0.1");
    assert_eq!(witness(&log), key_of("b0.0"));
    let rotation = BrokerOp::Rotate(id_of(&log, "b0.0"), card(&log.genesis, 0, "rotated"));
    obey(&mut log, rotation);
    assert_eq!(witness(&log), key_of("rotated"));
    revoke(&mut log, "rotated");
    assert_eq!(witness(&log), None);

    // Each change stays on record, so they are rationed. That never leaves a retired key in place.
    let mut successors = 0;
    for name in (0..10).map(|number| format!("heir{number}")) {
        enrol(&mut log, &name);
        successors += usize::from(witness(&log) == key_of(&name));
        revoke(&mut log, &name);
        assert_eq!(witness(&log), None);
    }
    assert_eq!(successors, 6);
}

/// A verifier that asks about the checkpoint at the log's tip.
#[derive(Clone)]
struct Verifier<'a> {
    log: &'a Log,
    tip: CertifiedHeader,
    knows_its_pool: bool,
    /// Those who answer that they are busy.
    busy: &'a str,
}

impl<'a> Verifier<'a> {
    fn new(log: &'a mut Log) -> Self {
        to_checkpoint(log);
        let tip = CertifiedHeader::genesis(&log.genesis);
        Self { log, tip, knows_its_pool: true, busy: "" }
    }

    fn asleep(&self) -> Self {
        Self { tip: self.log.certified(2), ..self.clone() }
    }

    /// Each `m` is a member with 50 seats, and each `c` a contact that is no member. The rest are silent.
    fn leaps(&self, ayes: &str, noes: &str) -> bool {
        let Self { log, tip, .. } = self;
        let contact = |name: &str| match name.strip_prefix('m') {
            Some(broker) => fixtures::peer(broker.parse().unwrap(), 0).contact().unwrap(),
            None => Contact { key: secret(name).peer_key(), address: "contact:1".parse().unwrap() },
        };
        let pool = |_| self.knows_its_pool.then(|| log.genesis.pool().clone());
        let mut seconding = Seconding::by_pool(log.tip.id, tip, pool);
        for (names, height) in [(ayes, Some(PERIOD)), (noes, Some(PERIOD - 1)), (self.busy, None)] {
            let tip = height.map(|height| Advance { header: log.sealed(height), consistency: None });
            names.split_whitespace().for_each(|name| seconding.receive(contact(name).key, tip.as_ref()));
        }
        seconding.is_carried()
    }
}

#[test]
fn a_landmark_is_seconded_only_by_a_quorum_of_the_seats_whatever_the_rest_do() {
    let mut log = Log::default();
    let new = Verifier::new(&mut log);
    for verifier in [new.asleep(), Verifier { busy: "m2 m3", ..new.clone() }, new.clone()] {
        for ayes in ["c0", "c0 c1 c2", "m0 m0 m0 stranger", "m0 m1", "m0 m1 c0 c1 c2"] {
            assert!(["", "m2", "m2 m3", "c0"].iter().all(|noes| !verifier.leaps(ayes, noes)), "{ayes}");
        }
        assert!(verifier.leaps("m0 m1 m2", "") && verifier.leaps("m0 m1 m2", "m3 c0"));
    }
    assert!(!new.leaps("m0", "m1 m2 m3"));
}

/// The branches part at each height in turn. The honest show any of their tips, with any proof that their log has.
#[test]
fn no_true_tip_seconds_a_block_of_another_branch() {
    const LAST: u64 = 9;
    let mut real = Log::default();
    real.idle(LAST);
    let own = fixtures::peer(0, 0).contact().unwrap();
    let is_seconded = |checkpoint, tip: u64| {
        (0..=tip).any(|old| {
            let mut seconding = Seconding::by_own_peer(checkpoint, Some(&own));
            let consistency = (old < tip).then(|| (Height(old), real.extends(old, tip)));
            seconding.receive(own.key, Some(&Advance { header: real.sealed(tip), consistency }));
            seconding.is_carried()
        })
    };
    for shared in 0..LAST {
        let mut forged = Log::new(real.genesis.clone());
        forged.idle(shared);
        forged.submit(forged.sign(0, "dock/a/0800=forged"));
        forged.idle(LAST - shared);
        for (height, tip) in (1..=LAST + 1).flat_map(|height| (1..=LAST).map(move |tip| (height, tip))) {
            let is_true = height <= shared.min(tip);
            assert_eq!(is_seconded(forged.block(height).state.id, tip), is_true, "{shared} {height} {tip}");
        }
    }
}

/// A command starts from its invitation's pin, and a gateway from its header file. Neither has that epoch's roster.
#[test]
fn no_one_has_a_say_with_a_verifier_that_could_not_ask_its_own_pool() {
    let mut log = Log::default();
    let restarted = Verifier { knows_its_pool: false, ..Verifier::new(&mut log).asleep() };
    assert!(!restarted.leaps("m0 m1 m2 m3 c0 c1 c2", ""));
}

/// A pool that is slow looks like one that has gone.
#[test]
fn a_newcomer_whose_pool_is_silent_does_not_leap_on_the_word_of_its_contacts() {
    let mut log = Log::default();
    assert!(!Verifier::new(&mut log).leaps("c0 c1", ""), "no seat has vouched for it");
}

/// Nothing that the verifier has tells it that those keys were ever retired.
#[test]
#[should_panic(expected = "retired keys certified it")]
fn keys_that_a_retired_quorum_never_erased_cannot_forge_a_branch_for_one_who_knows_no_later_pool() {
    let mut real = Log::default();
    for broker in 0..4 {
        let successor = card(&real.genesis, broker, &format!("successor{broker}"));
        for order in [BrokerOp::Enrol { card: successor, may_write: true }, BrokerOp::Revoke(PeerId(broker))]
        {
            assert_eq!(real.submit(real.order(broker, order)), COMMITTED);
        }
    }
    let mut forged = Log::new(real.genesis.clone());
    forged.idle(2);
    assert_ne!(forged.tip.id, real.block(2).state.id);
    let epochs = List::first_of([(forged.pool(2).roster().clone(), forged.sealed(2))]);
    let claim =
        Provenance { checkpoint: None, epochs, leaf: forged.tip.leaf.clone(), tie: Default::default() };
    assert!(claim.verify(&real.genesis, Witnesses::Doubted).is_err(), "retired keys certified it");
}

/// A verifier that walks the archive has the contents' digest only on a guide's word.
#[test]
fn contents_whose_roster_has_seats_without_members_are_refused() {
    let mut log = Log::default();
    log.idle(settings().epoch_blocks);
    let walk = |roster: Roster| {
        let mut opening = log.genesis.leaf();
        opening.header.next_pool = Some(roster.digest());
        let headers = (1..=settings().epoch_blocks).map(|height| log.sealed(height));
        let contents = Manifest::of_epoch(opening, roster, headers);
        let digest = contents.digest();
        let catalog = contents.check(log.genesis.federation(), Bundle::Epoch(Epoch(1)), digest)?;
        catalog.walk_from(&CertifiedHeader::genesis(&log.genesis)).map(|walked| walked.closing.id())
    };
    let real = log.genesis.pool().roster();
    assert_eq!(walk(real.clone()), Ok(log.tip.id));
    assert!(walk(Roster { crews: List::default(), ..real.clone() }).is_err());
    assert!(walk(Roster { members: List::default(), ..real.clone() }).is_err());
}

/// `verify` has only the genesis file, and no one to second a checkpoint.
#[test]
fn a_receipt_that_only_the_witnesses_of_most_of_the_stake_vouch_for_is_refused() {
    let mut forged = Log::new(found(&[(1, 4); 4], settings()));
    checkpoint(&mut forged, &["b0", "b1", "b2"]);
    let (route, leaf) =
        (forged.tip.registry.route(Height(0)).unwrap(), forged.block(PERIOD).state.leaf.clone());
    let tie =
        ConsistencyProof::from_leaves(Height(PERIOD), Height(PERIOD), std::slice::from_ref(&leaf)).unwrap();
    let claim =
        Provenance { checkpoint: Some((route, leaf.clone()).into()), epochs: Default::default(), leaf, tie };
    assert!(claim.clone().verify(&forged.genesis, Witnesses::Believed).is_ok());
    let verified = claim.verify(&forged.genesis, Witnesses::Doubted);
    assert!(verified.is_err(), "it rests on three machines, and on no seat's vote");
}

#[test]
fn the_largest_contents_of_a_long_epoch_fit_what_a_peer_takes_from_an_archivist() {
    let mut log = Log::default();
    log.idle(2);
    let (mut block, real) = (log.sealed_by(1, 2), log.genesis.pool().roster());
    // As in a log of a million million blocks.
    block.descendant.as_mut().unwrap().extends = ConsistencyProof(List::first_of([Hash::ZERO; 41]));
    let mut member = real.members[0].clone();
    (member.name, member.contact.address) =
        ("n".repeat(64).parse().unwrap(), "a".repeat(255).parse().unwrap());
    let roster = Roster { members: List::first_of(std::iter::repeat(member)), ..real.clone() };
    let contents = Manifest::of_epoch(log.genesis.leaf(), roster, std::iter::repeat_n(block, 20_000));
    let bytes_max = Manifest::epoch_bytes_max(Settings { epoch_blocks: 20_000, ..settings() });
    assert!(proofs::codec::encoded_len(&contents) < bytes_max);
}

/// Whether the first pool's members who hold `seats` in the third epoch can lead a newcomer there, with a roster that
/// `forge` may change. They sign whatever comes of that.
fn leaps(seats: std::ops::Range<usize>, forge: impl Fn(&mut Roster)) -> Result<Height, BadProof> {
    let mut log = Log::default();
    log.idle(17);
    let (mut roster, mut opening, mut first) =
        (log.pool(17).roster().clone(), log.sealed(16), log.sealed(17));
    forge(&mut roster);
    opening.leaf.header.next_pool = Some(roster.digest());
    let later = Pool::verify(log.genesis.federation(), roster, &CertifiedHeader::trust(opening.clone()))?;
    first.leaf.before = opening.leaf.after();
    let statement = Statement { vote_kind: VoteKind::Certify(first.leaf.id()), ..first.votes.statement };
    first.votes = fixtures::votes(&later, statement, seats);
    let leaf = opening.leaf.clone();
    let epochs = List::first_of([(log.pool(1).roster().clone(), opening), (later.roster().clone(), first)]);
    let claim = Provenance { checkpoint: None, epochs, leaf, tie: Default::default() };
    Ok(claim.verify(&log.genesis, Witnesses::Doubted)?.header.height)
}

#[test]
fn a_leap_takes_a_quorum_of_the_verifiers_own_seats_whatever_the_later_roster_says() {
    const TOO_FEW: BadProof = BadProof("too few seats of the last known pool voted in that epoch");
    let seat_only = |count: u16| {
        move |roster: &mut Roster| roster.crews = List::first_of((0..200).map(|seat| MemberId(seat % count)))
    };
    assert_eq!(leaps(0..200, |_| {}), Ok(Height(16)));
    assert_eq!(leaps(0..200, seat_only(3)), Ok(Height(16)));
    assert_eq!(leaps(0..200, seat_only(2)), Err(TOO_FEW));
    // Its key could have been made to cancel the three others.
    let seat_a_stranger = |roster: &mut Roster| {
        let mut members = roster.members.to_vec();
        (members[0].name, members[0].voting) = ("stranger".parse().unwrap(), voting("stranger").key());
        roster.members = List::first_of(members);
    };
    assert_eq!(leaps(0..200, seat_a_stranger), Err(TOO_FEW));
}

#[test]
fn true_votes_lead_to_no_opening_but_their_own() {
    let mut log = Log::default();
    log.idle(24);
    let leap =
        |opening, first| log.pool(1).leap_to(opening, log.pool(17), (first..=24).map(|at| log.sealed(at)));
    let opening = log.sealed(16).leaf;
    assert_eq!(leap(opening.clone(), 17).unwrap().id(), opening.id());
    let mut forged = opening.clone();
    forged.header.table = Hash::ZERO;
    assert!(leap(forged, 17).is_err() && leap(opening.clone(), 18).is_err());
    assert!(leap(log.sealed(15).leaf, 16).is_err());
    let mut unsigned = log.sealed(17);
    unsigned.votes.signature = log.sealed(18).votes.signature;
    assert!(log.pool(1).leap_to(opening, log.pool(17), [unsigned]).is_err());
}
