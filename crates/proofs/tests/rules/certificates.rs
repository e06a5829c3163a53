//! Only 134 seats of the right committee, voting to certify, save a block.

use fixtures::{Log, broker, damaged, found, peer, settings, votes, voting};
use harborline_proofs::bls::{BlsSignature, VotingKey};
use harborline_proofs::certificate::{Aggregate, Evidence, Statement, VoteKind};
use harborline_proofs::registry::{BadRegistry, Peer, Registry, Voter};
use harborline_proofs::{BadProof, ClaimedHeader, Epoch, Hash, Round, codec};

const SKIP: Statement = Statement { epoch: Epoch(1), round: Round(1), vote_kind: VoteKind::Skip };

/// More peers than seats, so that no two rounds have the same signers.
fn log(blocks: u64) -> Log {
    let mut log = Log::new(found(&[(1, 11); 20], settings()));
    log.idle(blocks);
    log
}

#[test]
fn a_certificate_takes_134_seats() {
    let pool = log(0).genesis.pool().clone();
    assert!(votes(&pool, SKIP, 0..134).verify(&pool).is_ok());
    assert!(votes(&pool, SKIP, 66..200).verify(&pool).is_ok());
    assert_eq!(votes(&pool, SKIP, 0..133).verify(&pool), Err(BadProof("fewer than 134 seats signed")));
    let padded = Aggregate { seats: (0..134).collect(), ..votes(&pool, SKIP, 0..100) };
    assert!(padded.verify(&pool).is_err());
}

#[test]
fn a_certificate_that_a_pool_remembers_passes_for_no_other() {
    let (log, other_pool) = (log(0), found(&[(1, 1)], settings()).pool().clone());
    let pool = log.genesis.pool();
    let known = votes(pool, SKIP, 0..134);
    let forgeries = [
        Aggregate { statement: Statement { epoch: Epoch(2), ..SKIP }, ..known },
        Aggregate { statement: Statement { round: Round(2), ..SKIP }, ..known },
        Aggregate { statement: Statement { vote_kind: VoteKind::Certify(log.tip.id), ..SKIP }, ..known },
        Aggregate { seats: (0..200).collect(), ..known },
        Aggregate { signature: votes(pool, SKIP, 66..200).signature, ..known },
    ];
    for forged in forgeries {
        assert!(known.verify(pool).is_ok() && known.verify(&other_pool).is_err());
        assert!(Aggregate::verify_all(&[known, forged], pool).is_err() && forged.verify(pool).is_err());
    }
}

#[test]
fn another_rounds_seats_make_no_certificate() {
    let pool = log(0).genesis.pool().clone();
    let moved = Aggregate { statement: SKIP, ..votes(&pool, Statement { round: Round(2), ..SKIP }, 0..134) };
    assert!(moved.verify(&pool).is_err());

    // Nor do they if they all sign this round's statement.
    let others = pool.committee(Round(2));
    let sign = |id| (id, SKIP.sign(pool.federation().id, &voting(&pool.member(id).name)).signature);
    let signed: Vec<_> = others.members().into_iter().map(sign).collect();
    assert!(Aggregate::of(SKIP, &others, &signed).unwrap().verify(&pool).is_err());
}

#[test]
fn another_epochs_or_federations_votes_make_no_certificate() {
    // One peer holds every seat, so the signers are right and only what they signed is wrong.
    let mut log = Log::new(found(&[(1, 1)], settings()));
    log.idle(9);
    let (first, second) = (log.pool(1), log.pool(9));
    let old = votes(first, SKIP, 0..200);
    assert!(old.verify(first).is_ok());
    assert!(old.verify(second).is_err());
    assert!(Aggregate { statement: Statement { epoch: Epoch(2), ..SKIP }, ..old }.verify(second).is_err());
    assert!(old.verify(found(&[(2, 1)], settings()).pool()).is_err());
}

#[test]
fn a_notarization_alone_seals_no_header() {
    let log = log(3);
    let (pool, saved) = (log.pool(1), log.sealed_by(1, 3));
    assert_eq!(saved.clone().verify(pool).unwrap().id(), log.block(1).state.id);
    let alone = ClaimedHeader { descendant: None, ..saved.clone() };
    assert_eq!(alone.verify(pool).unwrap_err(), BadProof("the block is not certified"));

    let mut twice = saved;
    twice.descendant.as_mut().unwrap().votes = log.quorum(3, VoteKind::Notarize(log.tip.id));
    assert_eq!(twice.verify(pool).unwrap_err(), BadProof("the descendant is not certified"));
}

#[test]
fn a_certified_block_does_not_save_a_notarized_fork() {
    let mut fork = log(1);
    fork.submit(fork.sign(0, "dock/a=stale"));
    let log = log(3);
    let mut stale = log.sealed_by(2, 3);
    (stale.leaf, stale.votes) = (fork.tip.leaf.clone(), fork.quorum(2, VoteKind::Notarize(fork.tip.id)));
    assert_eq!(stale.verify(log.pool(2)).unwrap_err(), BadProof("the new log does not extend the old one"));
}

#[test]
fn a_changed_byte_in_a_sealed_header_is_rejected_or_proves_the_same() {
    let mut log = Log::default();
    log.idle(5);
    for sealed in [log.sealed(5), log.sealed_by(3, 5)] {
        for changed in damaged(&sealed).filter_map(|each| each.verify(log.pool(5)).ok()) {
            assert_eq!(*changed.leaf(), sealed.leaf);
        }
    }
}

#[test]
fn a_key_made_from_other_keys_cannot_be_enrolled() {
    let (victim, mut rogue) = (peer(0, 0), peer(0, 1));
    let (victims, own) = (victim.voter.clone().unwrap(), rogue.voter.clone().unwrap());
    // The rogue's key is its own less the victim's, so that the two add up to one that it can sign for alone.
    let mut negated = *victims.key.bytes();
    negated[0] ^= 0x20;
    let parts = [&negated[..], own.key.bytes()];
    let sum = blst::min_sig::AggregatePublicKey::aggregate_serialized(&parts, true).unwrap();
    let key: VotingKey = codec::decode(&sum.to_public_key().compress()).unwrap();
    assert!(voting("b0.1").sign(&Hash::ZERO).is_by([&victims.key, &key], &Hash::ZERO));

    let mut infinity = [0; 96];
    infinity[0] = 0xc0;
    let nothing = Voter {
        key: codec::decode(&infinity).unwrap(),
        possession: BlsSignature(infinity[..48].try_into().unwrap()),
    };
    let enrol = |peer: Peer| {
        Registry::found(vec![broker(0, 1)], vec![victim.clone(), peer], Vec::new(), settings().shards, 2)
            .err()
    };
    assert_eq!(enrol(rogue.clone()), None);
    for voter in [Voter { key: key.clone(), ..own }, Voter { key, ..victims }, nothing] {
        rogue.voter = Some(voter);
        assert_eq!(enrol(rogue.clone()), Some(BadRegistry::NotPossessed(rogue.name.clone())));
    }
}

#[test]
fn only_one_peers_contradiction_in_one_round_is_evidence() {
    let mut log = Log::default();
    log.idle(1);
    let vote = |name, round, vote_kind| {
        Statement { round: Round(round), vote_kind, ..SKIP }.sign(log.genesis.id(), &voting(name))
    };
    let skip = vote("b0.0", 1, VoteKind::Skip);
    let accuses = |other| Evidence { voter: peer(0, 0).key, votes: [skip, other] }.check(log.pool(1)).is_ok();
    assert!(accuses(vote("b0.0", 1, VoteKind::Certify(log.tip.id))));
    assert!(!accuses(vote("b0.0", 1, VoteKind::Notarize(log.tip.id))));
    assert!(!accuses(vote("b0.0", 2, VoteKind::Certify(log.tip.id))));
    assert!(!accuses(vote("b1.0", 1, VoteKind::Certify(log.tip.id))));
}

#[test]
fn certificates_that_are_checked_together_cannot_cover_for_each_other() {
    let pool = log(0).genesis.pool().clone();
    let [a, b, c] = [1, 2, 3].map(|round| votes(&pool, Statement { round: Round(round), ..SKIP }, 0..134));
    assert_eq!(Aggregate::verify_all(&[a, b, c], &pool).unwrap().len(), 3);
    // Their sum is what it should be.
    let swapped = [a, Aggregate { signature: c.signature, ..b }, Aggregate { signature: b.signature, ..c }];
    assert!(Aggregate::verify_all(&swapped, &pool).is_err());
}

/// The library multiplies its pairs eight at a time, and the first claim has no weight.
#[test]
fn a_batch_of_any_size_fails_for_a_false_signature_at_any_place() {
    let (secret, digest) = (voting("b0.0"), |nth: usize| Hash::of("statement", &(nth as u64)));
    let key = secret.key();
    for size in [1, 2, 7, 8, 9, 17, 40] {
        let claims =
            Vec::from_iter((0..size).map(|nth| (secret.sign(&digest(nth)), vec![&key], digest(nth))));
        assert!(BlsSignature::are_by(&claims));
        for place in 0..size {
            let mut wrong = claims.clone();
            wrong[place].0 = secret.sign(&Hash::ZERO);
            assert!(!BlsSignature::are_by(&wrong));
            (wrong[place].0, wrong[0].0) = (claims[0].0, claims[place].0);
            assert_eq!(BlsSignature::are_by(&wrong), place == 0);
        }
    }
}

/// A pairing cannot see a point of small order, so a leader could otherwise choose among many lots.
#[test]
fn a_signature_outside_the_group_or_at_infinity_is_refused() {
    use blst::MultiPoint;
    let (secret, other) = (voting("b0.0"), Hash([1; 32]));
    let key = secret.key();
    let encoded = |flags, x| std::array::from_fn(|index| [flags, 0, x][index.div_ceil(46)]);
    let stray = (1..).find_map(|x| blst::min_sig::Signature::uncompress(&encoded(0x80, x)).ok()).unwrap();
    let mut order = hex::decode("73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001").unwrap();
    order.reverse();
    let torsion = BlsSignature([stray].mult(&order, 255).to_signature().compress());
    let shifted = BlsSignature::aggregate([&secret.sign(&Hash::ZERO), &torsion]).unwrap();
    for signature in [shifted, BlsSignature(encoded(0xc0, 0))] {
        assert!(!signature.is_by([&key], &Hash::ZERO));
        let claims = [(secret.sign(&other), vec![&key], other), (signature, vec![&key], Hash::ZERO)];
        assert!(!BlsSignature::are_by(&claims));
    }
}

/// Whoever has a secret also has its negation, so both keys can be enrolled.
#[test]
fn keys_that_add_up_to_infinity_sign_nothing_and_spoil_no_larger_sum() {
    let (liar, honest, digest) = (voting("b0.0"), voting("b1.0"), Hash::ZERO);
    let (key, honest_key, good) = (liar.key(), honest.key(), honest.sign(&digest));
    let (mut negated_key, mut negated) = (*key.bytes(), liar.sign(&digest));
    negated_key[0] ^= 0x20;
    negated.0[0] ^= 0x20;
    let negated_key: VotingKey = codec::decode(&negated_key).unwrap();
    assert!(negated.is_by([&negated_key], &digest));

    let infinity = BlsSignature::aggregate([liar.sign(&digest), negated]).unwrap();
    for signature in [infinity, negated] {
        assert!(!signature.is_by([&key, &negated_key], &digest));
        let claims = [(good, vec![&honest_key], digest), (signature, vec![&key, &negated_key], digest)];
        assert!(!BlsSignature::are_by(&claims));
    }
    // The library adds long lists in pairs, and some of these pairs cancel or are equal.
    let signers =
        [(&key, liar.sign(&digest)), (&negated_key, negated), (&honest_key, good), (&honest_key, good)];
    let (keys, signatures): (Vec<_>, Vec<_>) = signers.repeat(40).into_iter().unzip();
    assert!(BlsSignature::aggregate(signatures.into_iter().chain([infinity])).unwrap().is_by(keys, &digest));
}
