//! A block is the same however many cores check and decide it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use fixtures::claims::{amending, booking, dock, eviction, page, publishing, take, taking, wish};
use fixtures::{Dice, Log};
use harborline_protocol::ledger::{Block, Payload};
use proofs::claims::{Against, Amendment, Claims, Guard, Kind, Name, Resource, Take};
use proofs::codec::List;
use proofs::cores::{self, Cores, Task};
use proofs::outcome::Verdict;
use proofs::seats::{SEATS, Seats};
use proofs::transaction::{Admissible, Offer, SignedTransaction, Transaction};
use proofs::{Height, Protocol};

struct Threads {
    count: usize,
    started: AtomicUsize,
}

impl Cores for Threads {
    fn count(&self) -> usize {
        self.count
    }

    fn run(&self, more: usize, task: Task) {
        self.started.fetch_add(1, Ordering::Relaxed);
        std::thread::scope(|scope| {
            (0..more).for_each(|_| _ = scope.spawn(task));
            task();
        });
    }
}

fn on_cores<T>(count: usize, job: impl FnOnce() -> T) -> T {
    let threads = Arc::new(Threads { count, started: 0.into() });
    let done = cores::lend(&(threads.clone() as Arc<dyn Cores>), job);
    assert!(threads.started.load(Ordering::Relaxed) > 0, "the job was not split");
    done
}

/// Appointments, edits of the plan that some of them read, plain bookings that race, and listings.
fn traffic(log: &Log, dice: &mut Dice) -> SignedTransaction {
    let (broker, start) = (dice.below(4) as u32, 30 * dice.below(400) as u32);
    let elsewhere =
        Resource { name: Name::new(Kind::Facility, &dice.below(900).to_string()).unwrap(), ..dock() };
    let resource = if dice.below(10) == 0 { dock() } else { elsewhere };
    let draft = match dice.below(1000) {
        0 => log.draft(0, "").claiming(publishing("new", &[])),
        1..3 => log.draft(broker, &format!("dock/{}/ dock/seen=1", dice.below(99))),
        3..300 => log
            .draft(broker, "")
            .choosing([(); 3].map(|()| format!("dock/{}/{}:=1", dice.below(99), dice.below(30)))),
        _ => log
            .draft(broker, &format!("{} @b{broker}/records/{}:=1", resource.plan_key(None), dice.below(9000)))
            .claiming(taking([Take { resource, ..take([wish(start..start + 600, 0..2, 1)]) }])),
    };
    draft.read_at(log.tip.id.height.minus(dice.below(3)).0).sign()
}

#[test]
fn a_large_block_is_the_same_on_any_number_of_cores() {
    let (mut log, mut dice, seats) = (Log::default(), Dice::new(1), Seats::from_iter([7, 150]));
    let mut verdicts = Vec::new();
    for count in [2, 3, 8, 5] {
        let all = Vec::from_iter((0..4500).map(|_| traffic(&log, &mut dice)));
        let (contents, (pool, opening)) = ([log.batch(&all)], log.opening());
        let split = on_cores(count, || {
            let payload =
                Payload::check(log.payload(&contents).into(), &pool.committee(opening.round), seats);
            log.tip.decide_for(seats, &pool, &opening, &payload.unwrap())
        });
        let whole = log.decide(&contents);
        assert_eq!(
            (split.block.state.id, split.coded.share(seats)),
            (whole.block.state.id, whole.coded.share(seats))
        );
        // No header commits to the index of pages, so only the next block shows a fault in that.
        let applied = on_cores(count, || log.tip.apply(&pool, &whole.block.step).unwrap());
        verdicts.extend(whole.block.step.changes.outcomes.all().iter().map(|outcome| outcome.verdict));
        log.push(whole.block);
        let next = [log.batch(&Vec::from_iter((0..1000).map(|_| traffic(&log, &mut dice))))];
        let ((pool, opening), payload) = (log.opening(), log.checked(&next));
        assert_eq!(
            applied.state.decide(&pool, &opening, &payload).block.state.id,
            log.decide(&next).block.state.id
        );
    }
    assert!(verdicts.iter().any(|it| matches!(it, Verdict::Contested(_))));
    assert!(verdicts.iter().any(|it| matches!(it, Verdict::Claimed(_))));
    assert!(verdicts.contains(&Verdict::Committed { choice: 2 }));
}

/// A reader of a resource's folder has all claims granted in the block's order. It conflicts with nothing here.
#[test]
fn pages_that_are_granted_apart_end_as_they_would_in_the_blocks_order() {
    let (mut log, mut dice) = (Log::default(), Dice::new(2));
    let at = |nth: u64| Resource { name: Name::new(Kind::Facility, &nth.to_string()).unwrap(), ..dock() };
    let mut contested = 0;
    for count in [2, 3, 8, 5] {
        let mut draft = || {
            let (resource, start) = (at(dice.below(150)), 60 * dice.below(70) as u32);
            let taking_at = |resource, start| Take { resource, ..take([wish(start..start + 60, 0..2, 1)]) };
            let claims = match dice.below(60) {
                0 => taking([taking_at(resource, 1410)]),
                1 => taking([taking_at(resource, start), taking_at(at(dice.below(150)), start)]),
                2 => amending([Amendment { resource, ..eviction(dice.below(4) as u32) }]),
                3..9 => Claims {
                    guards: List::first_of([Guard {
                        resource: resource.clone(),
                        page: page(0),
                        against: Against::AnyRow,
                    }]),
                    ..taking([taking_at(resource, start)])
                },
                _ => taking([taking_at(resource, start)]),
            };
            let steps = if dice.below(50) == 0 { "dock/hot:=1" } else { "" };
            let draft = log.draft(dice.below(4) as u32, steps).claiming(claims);
            draft.read_at(log.tip.id.height.minus(dice.below(3)).0).sign()
        };
        let mut all = Vec::from_iter((0..4500).map(|_| draft()));
        let verdicts = |block: &Block| {
            BTreeMap::from_iter(block.step.changes.outcomes.all().iter().map(|it| (it.id, it.verdict)))
        };
        let (payload, (pool, opening)) = (log.checked(&[log.batch(&all)]), log.opening());
        let apart = on_cores(count, || log.tip.decide(&pool, &opening, &payload)).block;
        let folder = at(999).plan_key(None).as_str().trim_end_matches("plan").to_owned();
        all.push(log.sign(0, &folder));
        let mut in_order = verdicts(&log.decide(&[log.batch(&all)]).block);
        assert_eq!(in_order.remove(&all[4500].id()), Some(Verdict::Committed { choice: 0 }));
        assert!(verdicts(&apart) == in_order);
        contested += in_order.values().filter(|it| matches!(it, Verdict::Contested(_))).count();
        log.push(apart);
    }
    assert!(contested > 1000, "{contested}");
}

/// A short offer is written against the last short one, which may lie far before its core's part.
#[test]
fn a_leader_encodes_the_same_bytes_on_any_number_of_cores() {
    let (log, mut dice) = (Log::default(), Dice::new(3));
    let (federation, secret) = (log.genesis.id(), fixtures::secret("b0.0"));
    let all = Vec::from_iter((0..4096).map(|nth| {
        if (1900..2100).contains(&nth) || dice.below(9) == 0 {
            return log.sign(0, &format!("dock/{nth}=1"));
        }
        let (start, read_height) = (15 * dice.below(400) as u32, Height(dice.below(64)));
        let offer =
            booking(["b0", "b1"], take([wish(start..start + 60, [1], 1)]), 144, || dice.below(256) as u8);
        Offer { read_height, ..offer }.sign(federation, &secret).unwrap()
    }));
    let encode =
        |protocol| Payload::encode_under(protocol, federation, all.iter().map(|it| &**it), Vec::new());
    let whole = encode(Protocol::NEWEST);
    assert!(whole.len() < encode(Protocol::V3).len(), "no offer has the short form");
    for count in [2, 3, 8] {
        assert!(on_cores(count, || encode(Protocol::NEWEST)) == whole, "on {count} cores");
    }
}

#[test]
fn a_forgery_is_found_whichever_core_checks_it() {
    let log = Log::default();
    let (federation, (pool, opening)) = (log.genesis.id(), log.opening());
    let good = Vec::from_iter((0..2100).map(|nth| Admissible::clone(&log.sign(nth % 4, "dock/a=1"))));
    let passes = |all: &[Admissible]| {
        let (bytes, committee) =
            (Payload::encode(federation, all, Vec::new()), pool.committee(opening.round));
        on_cores(4, || Payload::check(bytes.into(), &committee, (0..SEATS).collect())).is_some()
    };
    assert!(passes(&good));
    for place in [0, 1, 1050, 2099] {
        let (mut all, offer) = (good.clone(), log.draft(0, "dock/a=2").offer);
        let forged =
            Transaction::new(federation, all[place].signer(), &offer, all[place].signature()).unwrap();
        all[place] = Admissible::check(federation, forged).unwrap();
        assert!(!passes(&all));
    }
}
