//! Brokers' budgets of weight, and the cap on weight that no broker pays for.

use fixtures::{Draft, Log, found, secret, settings};
use harborline_protocol::ledger::{Payload, StateDelta, StateTransfer, UNPAID_WEIGHT_MAX, weight};
use proofs::codec::{decode, encode};
use proofs::outcome::Verdict;
use proofs::registry::{Action, BrokerOp, Budget, GovernanceOp, Refusal};
use proofs::transaction::{Admissible, DecodedBatch, SignedTransaction, Transaction};
use proofs::{BrokerId, Hash, Height};

use crate::{COMMITTED, refused, winners};

const SMALL: Budget = Budget { floor_mib: 16, shared_mib: 0 };

fn frugal() -> Log {
    let mut log = Log::new(found(&[(1, 6); 4], settings()));
    assert_eq!(log.submit(log.resolve(&[0, 1, 2], &[GovernanceOp::Budget(SMALL)])), COMMITTED);
    log
}

fn by(log: &Log, signer: &str, steps: &str) -> SignedTransaction {
    Draft { signer: secret(signer), ..log.draft(0, steps) }.sign()
}

/// Writes of 16 KB each, which hardly compress.
fn heavy(log: &Log, signer: &str, folder: &str, count: u32) -> Vec<SignedTransaction> {
    let one = |nth| {
        let noise = (0..500_u32).flat_map(|part| Hash::of("noise", &(nth, part)).0);
        let value = String::from_iter(noise.map(|byte| char::from(b'a' + byte % 26)));
        by(log, signer, &format!("{folder}/{nth:03}={value}"))
    };
    (0..count).map(one).collect()
}

/// Has a key of b0's write until it is overdrawn, and returns the weight that committed.
fn exhaust(log: &mut Log, signer: &str) -> usize {
    let mut spend = |is_heavy| {
        let light = |nth| by(log, signer, &format!("@b0/{nth:03}=1"));
        let all = if is_heavy { heavy(log, signer, "@b0", 450) } else { (0..200).map(light).collect() };
        winners(&log.add(&all)).len() * weight(&all[0])
    };
    spend(true) + spend(true) + spend(false)
}

fn is_overdrawn(verdict: Option<Verdict>) -> bool {
    matches!(verdict, Some(Verdict::Overdrawn { .. }))
}

#[test]
fn a_key_spends_three_quarters_of_its_brokers_budget_and_nothing_of_anothers() {
    let mut log = frugal();
    assert!(exhaust(&mut log, "b0.0").abs_diff(12 << 20) < 1000);
    assert!(exhaust(&mut log, "b0.1").abs_diff(4 << 20) < 1000);
    assert!(is_overdrawn(log.add(&heavy(&log, "b0.2", "@b0", 1))[0]));
    assert_eq!(log.tip.budgets.left(BrokerId(1)), 16 << 20);
    assert_eq!(log.submit(log.resolve(&[1, 2, 3], &[GovernanceOp::Budget(Budget::default())])), COMMITTED);
    assert_eq!(log.add(&heavy(&log, "b0.0", "@b0", 1)), [COMMITTED]);
    let none = GovernanceOp::Budget(Budget { floor_mib: 15, ..SMALL });
    assert_eq!(log.submit(log.resolve(&[1, 2, 3], &[none])), refused(Refusal::BudgetTooSmall));
}

#[test]
fn an_overdrawn_transaction_writes_nothing_and_is_told_when_to_try_again() {
    let (mut log, steps) = (frugal(), format!("dock/a={}", "x".repeat(1000)));
    exhaust(&mut log, "b0.0");
    assert!(log.tip.overdraws(&log.sign(0, &steps)).is_some());
    let Some(Verdict::Overdrawn { wait_seconds }) = log.submit(log.sign(0, &steps)) else { panic!() };
    assert_eq!(log.get("dock/a"), None);
    log.idle(5 * u64::from(wait_seconds - 1) - 1);
    assert!(is_overdrawn(log.submit(log.sign(0, &steps))));
    log.idle(5);
    assert_eq!(log.tip.overdraws(&log.sign(0, &steps)), None);
    assert_eq!(log.submit(log.sign(0, &steps)), COMMITTED);
}

#[test]
fn an_overdrawn_broker_still_bars_and_its_root_key_revokes_keys_that_have_spent_the_reserve() {
    let mut log = frugal();
    ["b0.0", "b0.1"].into_iter().for_each(|key| _ = exhaust(&mut log, key));
    let bar = |log: &Log, key: &str, is_barred| log.act(key, Action::Bar { broker: BrokerId(1), is_barred });
    assert_eq!(log.submit(bar(&log, "b0.0", true)), COMMITTED);
    for key in 0..5 {
        log.add(&Vec::from_iter((0..100).map(|_| bar(&log, &format!("b0.{key}"), true))));
    }
    assert!(is_overdrawn(log.submit(bar(&log, "b0.5", false))));
    assert!(log.tip.registry.account(BrokerId(0)).unwrap().bars(BrokerId(1)));
    let (thief, _) = log.tip.registry.find(&secret("b0.1").peer_key()).unwrap();
    assert_eq!(log.submit(log.order(0, BrokerOp::Revoke(thief))), COMMITTED);
}

#[test]
fn repeats_and_strangers_and_denied_and_overdrawn_transactions_cost_no_broker_and_little_disk() {
    let mut log = frugal();
    exhaust(&mut log, "b0.0");
    let old = heavy(&log, "b1.0", "@b1", 400);
    log.add(&old);
    let others = [("nobody", "dock"), ("b1.0", "nowhere"), ("b0.0", "@b0")];
    for mut rubbish in others.map(|(key, folder)| heavy(&log, key, folder, 400)).into_iter().chain([old]) {
        let left = log.tip.budgets.left(BrokerId(1));
        rubbish.push(log.sign(2, "@b2/a=1"));
        assert_eq!(winners(&log.add(&rubbish)), [400]);
        assert!((log.tip.header().body.len as usize) < UNPAID_WEIGHT_MAX + 20_000);
        assert!(log.tip.budgets.left(BrokerId(1)) > left);
    }
}

/// Padding could move a forgery into whichever slice of signatures each seat leaves to the others.
#[test]
fn a_forgery_does_not_survive_the_trimming_of_its_payload() {
    let log = Log::default();
    let (id, real, (pool, opening)) = (log.genesis.id(), log.sign(0, "dock/a=1"), log.opening());
    let forged = Transaction::new(id, real.signer(), &log.draft(0, "dock/a=2").offer, real.signature());
    let (forged, padding) =
        (Admissible::check(id, forged.unwrap()).unwrap(), heavy(&log, "nobody", "dock", 40));
    let batch =
        DecodedBatch::decode(DecodedBatch::encode(id, padding.iter().map(|each| &**each).chain([&forged])));
    let payload = Payload::unchecked(id, batch.unwrap(), Vec::new()).unwrap();
    assert_eq!(log.tip.decide(&pool, &opening, &payload).block.state.header().transactions, 0);
}

/// Seats with different compressors would otherwise decide different blocks.
#[test]
fn a_trimmed_block_owes_nothing_to_a_compressor_and_is_decided_alike_from_its_own_batch() {
    let log = Log::default();
    let (id, (pool, opening)) = (log.genesis.id(), log.opening());
    let decide = |bytes| {
        let payload = Payload::unchecked(id, DecodedBatch::decode(bytes).unwrap(), Vec::new()).unwrap();
        log.tip.decide(&pool, &opening, &payload).block.state
    };
    let sign = |len| log.sign(0, &format!("dock/a={}", "x".repeat(len)));
    let early = |_| {
        let mut draft = log.draft(0, &format!("dock/b={}", "x".repeat(16_000)));
        draft.offer.read_height = Height(9);
        draft.sign()
    };
    let (kept, padding) = (sign(16_000), Vec::from_iter((0..40).map(early)));
    let trimmed = decide(DecodedBatch::encode(id, padding.iter().chain([&kept]).map(|each| &**each)));
    assert!(trimmed.header().body.len > 16_000);
    assert_eq!(trimmed.id, decide(DecodedBatch::encode_canonical(id, [&*kept])).id);
    for signed in (1..600).map(sign) {
        let batch = DecodedBatch::decode(DecodedBatch::encode_canonical(id, [&*signed])).unwrap();
        assert_eq!(batch.admit(id).unwrap()[0].id(), signed.id());
    }
}

/// The leader sends each member the bare batch or any padded one, whichever gets its vote for the forgery.
#[test]
fn no_mix_of_padded_and_bare_payloads_gets_a_forgery_a_quorum() {
    let log = Log::default();
    let (id, real, (pool, opening)) = (log.genesis.id(), log.sign(0, "dock/a=1"), log.opening());
    let forged = Transaction::new(id, real.signer(), &log.draft(0, "dock/a=2").offer, real.signature());
    let (forged, committee) =
        (Admissible::check(id, forged.unwrap()).unwrap(), pool.committee(opening.round));
    let padding = heavy(&log, "nobody", "dock", 22);
    let payloads = [0, 20, 21, 22].map(|count| {
        Payload::encode(id, padding[..count].iter().map(|each| &**each).chain([&forged]), Vec::new())
    });
    let fooled = committee.seats_by_member().into_values().filter(|seats| {
        let mut valid =
            payloads.iter().filter_map(|it| Payload::check(it.clone().into(), &committee, *seats));
        valid.any(|payload| log.tip.decide(&pool, &opening, &payload).block.state.has_decided(&forged))
    });
    assert!((1..=67).contains(&fooled.map(|seats| seats.count()).sum::<usize>()));
}

/// Otherwise a busy honest broker would lose its seats, and the liars' share of the rest would grow.
#[test]
fn a_peer_whose_deletions_have_spent_its_reserve_still_sends_heartbeats() {
    let mut log = frugal();
    exhaust(&mut log, "b0.0");
    let deletions = Vec::from_iter((0..2000).map(|nth| log.sign(0, &format!("@b0/gone/{nth}="))));
    assert!(log.add(&deletions).into_iter().any(is_overdrawn));
    assert_eq!(log.submit(log.act("b0.0", Action::Present(log.tip.header().epoch))), COMMITTED);
}

#[test]
fn copies_of_a_transaction_cost_its_broker_once() {
    let mut log = frugal();
    let one = heavy(&log, "b0.0", "@b0", 1).remove(0);
    for _ in 0..70 {
        log.add(&[one.clone(), one.clone()]);
        assert!(log.tip.budgets.left(BrokerId(0)) >= (16 << 20) - weight(&one) as u64);
    }
}

#[test]
fn budgets_survive_deltas_snapshots_and_epochs_and_their_terms_a_recovery() {
    let mut log = frugal();
    exhaust(&mut log, "b0.0");
    log.idle(20);
    let mut state = log.block(1).state.clone();
    for height in 2..=log.tip.id.height.0 {
        let step: StateDelta = decode(&encode(&log.block(height).step.without_outcomes())).unwrap();
        let applied = state.apply(log.pool(height), &step).unwrap().state;
        let snapshot: StateTransfer = decode(&encode(&applied.snapshot())).unwrap();
        state = snapshot.verify(log.genesis.federation(), &log.certified(height)).unwrap().into();
    }
    assert_eq!(state.budgets.left(BrokerId(0)), log.tip.budgets.left(BrokerId(0)));
    assert!(state.budgets.left(BrokerId(0)) < 5 << 20);
    assert_eq!(log.recovered(&state).tip.registry.budget(), SMALL);
}
