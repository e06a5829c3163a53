//! The rules of claims. Broker 0 owns the dock. See `fixtures::claims` for how they are written.

use fixtures::claims::{amending, amendment, area, dock, eviction, page, publishing, take, taking, wish};
use fixtures::{Log, found, found_on, settings};
use harborline_protocol::ledger::{BLOCK_WEIGHT_MAX, Payload, weight};
use proofs::claims::{
    Against, Amendment, Cause, Claims, Copies, Deed, Edit, Guard, Hold, Kind, Label, Lane, LaneNames, Limits,
    Listing, Name, Party, Refusal, Resource, State, Take, Target,
};
use proofs::codec::List;
use proofs::outcome::{Denial, Verdict};
use proofs::registry::{Action, GovernanceOp, Namespace, Sharing};
use proofs::seats::Seats;
use proofs::settings::Settings;
use proofs::transaction::{BadTransaction, SignedTransaction};
use proofs::{BrokerId, Protocol, Shards, Time};

use crate::{COMMITTED, conflict};

fn denied(why: Refusal) -> Option<Verdict> {
    Some(Verdict::Denied(Denial::Claim(why)))
}

fn contested(cause: Cause) -> Option<Verdict> {
    Some(Verdict::Contested(cause))
}

fn is_claimed(verdict: &Option<Verdict>) -> bool {
    matches!(verdict, Some(Verdict::Claimed(_)))
}

fn send(log: &mut Log, broker: u32, claims: Claims) -> Option<Verdict> {
    log.submit(log.claim(broker, claims).sign())
}

#[track_caller]
fn commit(log: &mut Log, broker: u32, claims: Claims) {
    let verdict = send(log, broker, claims);
    assert!(is_claimed(&verdict), "{verdict:?}");
}

/// An hour at one door.
fn door(lane: u16) -> Claims {
    taking([take([wish(480..540, [lane], 1)])])
}

fn book(log: &mut Log, broker: u32, claims: Claims) -> Target {
    commit(log, broker, claims);
    log.board(0).claims().last().unwrap().target
}

fn states(log: &Log) -> Vec<State> {
    log.board(0).claims().iter().map(|claim| claim.state).collect()
}

#[test]
fn five_hundred_that_race_for_240_places_fill_them_all_in_one_block() {
    let doors = taking([take((8..12).map(|hour| wish(60 * hour..60 * hour + 60, 0..60, 1)))]);
    for claims in [doors, taking([take([wish(0..1440, 0..960, 4)])])] {
        let mut log = Log::default();
        let racers = Vec::from_iter((0..500).map(|nth| log.claim(nth % 4, claims.clone()).sign()));
        let (won, lost): (Vec<_>, Vec<_>) = log.add(&racers).into_iter().partition(is_claimed);
        assert_eq!((won.len(), lost), (240, vec![contested(Cause::Take(0)); 260]));
        assert_eq!(states(&log), [State::Standing; 240]);
    }
}

#[test]
fn a_verdict_states_the_lanes_in_the_order_that_they_were_wished_for() {
    let mut log = Log::default();
    let claims = taking([take([wish(1410..1470, [7, 3, 5], 1)]), take([wish(1440..1500, [7, 3, 5], 2)])]);
    let Some(Verdict::Claimed(grants)) = send(&mut log, 1, claims.clone()) else { panic!() };
    let granted = Vec::from_iter(claims.granted(grants).map(|granted| granted.area));
    assert_eq!(granted, [area(1410..1470, [7]), area(1440..1500, [3, 5])]);
    let areas = |nth| Vec::from_iter(log.board(nth).standing().map(|claim| claim.area.clone()));
    assert_eq!(
        (areas(0), areas(1)),
        (vec![area(1410..1440, [7])], vec![area(1440..1470, [7]), granted[1].clone()])
    );
    assert_eq!(log.own_board(1, 1).claims(), log.board(1).claims());
}

#[test]
fn a_take_avoids_those_at_the_windows_edge_and_a_blind_one_only_queues() {
    let mut log = Log::default();
    let [late, too_late] = [2, 3].map(|broker| log.claim(broker, door(0)).sign());
    let first = book(&mut log, 1, door(0));
    log.idle(63);
    assert_eq!(log.submit(late), contested(Cause::Take(0)));
    assert_eq!(log.submit(too_late), Some(Verdict::TooOld));
    commit(&mut log, 2, door(0));
    assert_eq!(states(&log), [State::Standing, State::Queued]);
    commit(&mut log, 1, amending([amendment(1, first, Edit::Release(None))]));
    assert_eq!(states(&log), [State::Released, State::Standing]);
}

#[test]
fn takes_amendments_and_writes_commit_all_or_nothing() {
    let mut log = Log::default();
    let both = taking([door(1), door(0)].map(|claims| claims.takes[0].clone()));
    let (stale, next) = (log.draft(2, "@b2/record=1").claiming(both).sign(), log.claim(3, door(1)).sign());
    commit(&mut log, 1, door(0));
    assert_eq!((log.submit(stale), log.get("@b2/record")), (contested(Cause::Take(1)), None));
    assert!(is_claimed(&log.submit(next)), "a take that did not commit left a footprint");
    let draft = log.claim(1, door(2)).choosing(["dock/a=1"]);
    assert_eq!(draft.offer.sign(draft.federation, &draft.signer).err(), Some(BadTransaction::BadClaims));
}

#[test]
fn only_seats_write_a_resource_and_only_the_parties_amend() {
    let mut log = Log::default();
    let claim = book(&mut log, 1, door(0));
    let rows = [dock().folder(), Copies(BrokerId(1)).folder()].map(|folder| log.list(&folder).remove(0).key);
    for key in rows.into_iter().chain([dock().plan_key(None), dock().name.deed_key()]) {
        for broker in [0, 1] {
            let mut draft = log.draft(broker, "dock/a=");
            draft.offer.common.writes = List::first_of([proofs::transaction::Write {
                key: key.clone(),
                ..draft.offer.common.writes[0].clone()
            }]);
            assert_eq!(log.submit(draft.sign()), Some(Verdict::Denied(Denial::Key { name: 0 })));
        }
    }
    let release = amendment(1, claim, Edit::Release(None));
    for (broker, amendment) in
        [(2, release.clone()), (2, eviction(1)), (1, eviction(1)), (0, eviction(65_537))]
    {
        assert_eq!(send(&mut log, broker, amending([amendment])), denied(Refusal::NotParty));
    }
    commit(&mut log, 0, amending([release]));
    assert_eq!(log.own_board(1, 0).claims()[0].state, State::Evicted);
}

#[test]
fn a_hold_lapses_unless_the_party_that_it_names_confirms_it_in_time() {
    let mut log = Log::default();
    let lapse = Time(log.tip.header().time.0 + 5 * 200);
    let held = |lane| {
        taking([Take { hold: Some(Hold { lapse, confirmer: Party::Owner }), ..door(lane).takes[0].clone() }])
    };
    let [one, other] =
        [0, 1].map(|lane| amending([amendment(1, book(&mut log, 1, held(lane)), Edit::Confirm)]));
    commit(&mut log, 0, one);
    commit(&mut log, 1, other.clone());
    assert_eq!(states(&log), [State::Standing; 2]);
    let late = [
        log.claim(0, Claims { deadline: Some(lapse), ..other.clone() }),
        log.claim(1, held(2)),
        log.claim(0, other),
    ];
    assert_eq!(log.add(&late.map(|draft| draft.sign()))[..2], [denied(Refusal::Lapsed); 2]);
    assert_eq!(states(&log), [State::Standing, State::Lapsed]);
}

#[test]
fn each_guard_conflicts_with_just_what_it_names() {
    let rows_of = |broker| Against::RowsOf(BrokerId(broker));
    let guards = [
        Against::AnyRow,
        rows_of(1),
        rows_of(2),
        Against::Freeing { until: None },
        Against::FreeingIfPassedOver { until: None },
    ];
    let elsewhere = amending([Amendment { page: page(1), ..eviction(1) }]);
    for (signer, since, expected) in [
        (1, door(0), [false, false, true, true, true]),
        (0, amending([eviction(2)]), [false, true, false, false, true]),
        (0, elsewhere, [true; 5]),
    ] {
        let mut log = Log::default();
        let guarded = guards.map(|against| {
            let guards = List::first_of([Guard { resource: dock(), page: page(0), against }]);
            log.claim(3, Claims { guards, ..Claims::default() }).sign()
        });
        commit(&mut log, signer, since);
        assert_eq!(Vec::from_iter(log.add(&guarded).iter().map(is_claimed)), expected);
    }
}

#[test]
fn a_booking_and_an_edit_of_its_plan_never_both_commit() {
    let (mut log, mut firsts) = (Log::default(), [0; 2]);
    let race = |log: &Log, lane| {
        let booking = log.draft(1, dock().plan_key(None).as_str()).claiming(door(lane));
        [booking, log.draft(0, dock().folder().as_str()).claiming(publishing("new", &[]))].map(|it| it.sign())
    };
    for lane in 0..12 {
        let verdicts = log.add(&race(&log, lane));
        let winner = verdicts.iter().position(is_claimed).unwrap();
        assert_eq!(verdicts[1 - winner], conflict(0, log.tip.id.height.0));
        firsts[winner] += 1;
    }
    assert!(firsts[0] > 0 && firsts[1] > 0);
    for first in [0, 1] {
        let both = race(&log, 99);
        assert!(is_claimed(&log.submit(both[first].clone())));
        assert_eq!(conflict(0, log.tip.id.height.0), log.submit(both[1 - first].clone()));
    }
}

#[test]
fn a_read_of_a_claims_row_conflicts_with_the_claim_that_writes_it_and_with_no_later_one() {
    let mut foreseen = Log::default();
    commit(&mut foreseen, 1, door(0));
    for folder in [dock().folder(), Copies(BrokerId(1)).folder()] {
        let (mut log, key) = (Log::default(), foreseen.list(&folder).remove(0).key);
        let reading = |log: &Log, choices: &[&str]| {
            let mut draft = log.draft(2, "@b2/seen=1").choosing(choices.iter().copied());
            let reads = List::first_of([proofs::transaction::Read::Key(key.clone())]);
            let last = proofs::transaction::Part { reads, ..Default::default() };
            draft.offer.choices = List::first_of(draft.offer.choices.into_iter().chain([last]));
            draft.sign()
        };
        // A first choice is looked up ahead, and a later one only when its turn comes.
        let stale = [reading(&log, &[]), reading(&log, &["dock/a"])];
        commit(&mut log, 1, door(0));
        let fresh = reading(&log, &[]);
        assert_eq!(log.submit(log.sign(0, "dock/a=1")), COMMITTED);
        assert_eq!(log.add(&stale), [conflict(1, 1), conflict(1, 2)]);
        commit(&mut log, 1, door(1));
        assert_eq!(log.submit(fresh), COMMITTED);
    }
}

#[test]
fn a_plan_is_written_only_in_its_signers_resource_and_cannot_rename_a_lane() {
    let mut log = Log::default();
    let stale = log.claim(0, publishing("stale", &[])).sign();
    commit(&mut log, 0, publishing("first", &["a", "b"]));
    assert_eq!(log.submit(stale), contested(Cause::Plan(0)));
    commit(&mut log, 0, publishing("second", &["b", "c", "a", "d"]));
    commit(&mut log, 1, publishing("rival", &["x"]));
    assert_eq!(log.get(dock().plan_key(None).as_str()).unwrap(), "second");
    let rows = log.list(&dock().folder());
    assert!(rows.iter().all(|row| dock().head().contains(&row.key)));
    let names = LaneNames::new([], &rows);
    let lanes = ["a", "b", "c", "d"].map(|door| names.lane(&Label::new(door).unwrap()).map(Lane::number));
    assert_eq!(lanes, [Some(0), Some(1), None, Some(3)]);
    let listed = log.list(&Kind::Facility.listings(None));
    assert!(listed.iter().map(|row| Listing::parse(row).unwrap().resource.owner.0).eq([0, 1]));
}

#[test]
fn a_name_gets_one_deed_for_good() {
    let (mut log, name) = (Log::default(), &dock().name);
    let mut unproved = log.deed(3, name);
    unproved.offer.holders = List::first_of(unproved.offer.holders.into_iter().take(2));
    assert_eq!(log.submit(unproved.sign()), denied(Refusal::NameTaken));
    let [one, other, late] = [0, 1, 2].map(|broker| log.deed(broker, name).sign());
    let verdicts = log.add(&[one, other]);
    let winner = verdicts.iter().position(is_claimed).unwrap();
    assert_eq!([verdicts[1 - winner], log.submit(late)], [contested(Cause::Deed(0)); 2]);
    for broker in [0, 1] {
        assert_eq!(log.submit(log.deed(broker, name).sign()), denied(Refusal::NameTaken));
    }
    assert_eq!(
        Deed::parse(&log.list(&name.deed_key().folder())[0]).unwrap().0.owner,
        BrokerId(winner as u32)
    );
}

#[test]
fn a_bar_or_a_lifting_that_is_held_up_undoes_no_later_one() {
    let bar =
        |log: &Log, broker, is_barred| log.act("b0.0", Action::Bar { broker: BrokerId(broker), is_barred });
    for (is_barred, wait) in
        [(true, 0), (false, 0), (true, 61), (true, 62), (true, 63), (true, 64), (true, 65)]
    {
        let mut log = Log::default();
        let (late, other) = (bar(&log, 1, is_barred), bar(&log, 2, true));
        assert_eq!(log.add(&[bar(&log, 1, !is_barred), other]), [COMMITTED; 2]);
        log.idle(wait);
        assert_eq!(log.submit(bar(&log, 3, true)), COMMITTED);
        assert_ne!(log.submit(late), COMMITTED);
        assert_eq!(log.tip.registry.account(BrokerId(0)).unwrap().bars(BrokerId(1)), !is_barred);
    }
}

#[test]
fn a_guard_against_the_owners_rows_conflicts_with_nothing_that_the_holder_signs() {
    for (signer, commits) in [(1, true), (0, false)] {
        let mut log = Log::default();
        let claim = book(&mut log, 1, door(0));
        let guard = Guard { resource: dock(), page: page(0), against: Against::OwnersRowsOn(BrokerId(1)) };
        let guarded =
            log.claim(0, Claims { guards: List::first_of([guard]), ..amending([eviction(1)]) }).sign();
        commit(&mut log, signer, amending([amendment(1, claim, Edit::Note(List::default()))]));
        assert_eq!(is_claimed(&log.submit(guarded)), commits);
    }
}

#[test]
fn a_bar_denies_takes_and_amendments_at_its_owners_resources_until_it_is_lifted() {
    let mut log = Log::default();
    let claim = book(&mut log, 1, door(0));
    let bar = |log: &mut Log, is_barred| {
        log.submit(log.act("b0.0", Action::Bar { broker: BrokerId(1), is_barred }))
    };
    assert_eq!(bar(&mut log, true), COMMITTED);
    for claims in [door(1), amending([amendment(1, claim, Edit::Confirm)])] {
        assert_eq!(send(&mut log, 1, claims), denied(Refusal::Barred));
    }
    commit(&mut log, 2, door(2));
    let elsewhere = Resource { owner: BrokerId(2), ..dock() };
    commit(&mut log, 1, taking([Take { resource: elsewhere, ..door(1).takes[0].clone() }]));
    assert_eq!(bar(&mut log, false), COMMITTED);
    commit(&mut log, 1, door(1));
}

#[test]
fn anyone_frees_an_expelled_holders_doors_and_no_one_books_at_an_expelled_owners() {
    let mut log = Log::default();
    commit(&mut log, 3, door(0));
    let replacing = Claims { takes: door(0).takes, ..amending([eviction(3)]) };
    assert_eq!(send(&mut log, 1, replacing.clone()), denied(Refusal::NotParty));
    assert_eq!(log.submit(log.resolve(&[0, 1, 2], &[GovernanceOp::Remove(BrokerId(3))])), COMMITTED);
    let claim = book(&mut log, 1, replacing);
    assert_eq!(states(&log), [State::Evicted, State::Standing]);
    assert_eq!(log.submit(log.resolve(&[0, 1, 2], &[GovernanceOp::Remove(BrokerId(0))])), COMMITTED);
    assert_eq!(send(&mut log, 1, door(1)), denied(Refusal::OwnerExpelled));
    commit(&mut log, 1, amending([amendment(1, claim, Edit::Release(None))]));
}

#[test]
fn an_expulsion_since_the_read_counts_as_freeing() {
    let mut log = Log::default();
    commit(&mut log, 3, door(0));
    let guard = Guard { resource: dock(), page: page(0), against: Against::Freeing { until: None } };
    let taken = Claims { guards: List::first_of([guard]), ..Claims::default() };
    for (approvers, is_passed) in [(&[0][..], false), (&[0, 1, 2][..], true)] {
        let stale = log.claim(1, taken.clone()).sign();
        assert_eq!(
            log.submit(log.resolve(approvers, &[GovernanceOp::Remove(BrokerId(3))])) == COMMITTED,
            is_passed
        );
        assert_eq!(log.submit(stale) == contested(Cause::Guard(0)), is_passed);
    }
    commit(&mut log, 1, taken);
}

#[test]
fn only_the_approval_that_expels_counts_as_freeing_and_so_does_leaving() {
    use proofs::registry::BrokerOp::{Approve, Propose, Resign};
    let mut log = Log::new(found_on(Protocol::V2, &[(1, 1); 6], settings()));
    let guard = Guard { resource: dock(), page: page(0), against: Against::Freeing { until: None } };
    let expel = Propose { governance_ops: List::first_of([GovernanceOp::Remove(BrokerId(4))]), days: 1 };
    for (broker, order, frees) in [
        (5, Resign, true),
        (0, expel, false),
        (1, Approve(0), false),
        (2, Approve(0), false),
        (3, Approve(0), true),
    ] {
        let stale =
            log.claim(1, Claims { guards: List::first_of([guard.clone()]), ..Claims::default() }).sign();
        assert_eq!(log.submit(log.order(broker, order)), COMMITTED);
        assert_eq!(log.submit(stale) == contested(Cause::Guard(0)), frees);
    }
}

/// Adds a block under a lower cap on rows. With no folds, a shard has no room for enough to reach the real one.
fn add_within(log: &mut Log, window_rows: usize, all: &[SignedTransaction]) -> Vec<Verdict> {
    let ((pool, opening), limits) = (log.opening(), Limits { window_rows, ..Limits::PROTOCOL });
    let block = log.tip.decide_within(limits, &pool, &opening, &log.checked(&[log.batch(all)])).block;
    let verdicts = block.step.changes.outcomes.all().iter().map(|outcome| outcome.verdict).collect();
    log.push(block);
    verdicts
}

#[test]
fn a_flood_is_capped_for_a_window_and_takes_no_room_from_others() {
    for (protocol, cap) in [(Protocol::V3, Limits::PROTOCOL.window_rows), (Protocol::NEWEST, 512)] {
        let mut log = Log::new(found_on(protocol, &[(1, 1); 4], settings()));
        let send = |log: &mut Log, broker, claims| {
            let signed = log.claim(broker, claims).sign();
            add_within(log, cap, &[signed]).pop()
        };
        let note = amendment(1, Target::Old(Default::default()), Edit::Confirm);
        (0..4).for_each(|_| assert!(is_claimed(&send(&mut log, 1, amending(vec![note.clone(); 512])))));
        assert_eq!(send(&mut log, 1, door(0)), Some(Verdict::Full));
        assert!(is_claimed(&send(&mut log, 2, door(0))));
        assert!(is_claimed(&send(&mut log, 0, amending([note, eviction(1)]))));
        log.idle(64 - log.tip.id.height.0);
        assert_eq!(send(&mut log, 1, door(1)), Some(Verdict::Full));
        assert!(is_claimed(&send(&mut log, 1, door(1))));
    }
}

/// A client that has counted a page's rows relies on this, to know that readers will count its own.
#[test]
fn a_signers_rows_in_a_page_are_capped_from_a_read_up_to_its_commit() {
    let mut log = Log::default();
    let note =
        Amendment { is_guarded: false, ..amendment(1, Target::Old(Default::default()), Edit::Confirm) };
    let notes = |log: &Log, count| log.claim(1, amending(vec![note.clone(); count])).sign();
    let claimed = |log: &mut Log, all: &[SignedTransaction]| {
        add_within(log, 100, all).into_iter().filter(|verdict| is_claimed(&Some(*verdict))).count()
    };
    let [first, too_many] = [100, 101].map(|count| notes(&log, count));
    assert_eq!([too_many, first].map(|each| claimed(&mut log, &[each])), [0, 1]);
    let [most, last, one_more] =
        [notes(&log, 99), log.claim(1, door(0)).sign(), log.claim(1, door(1)).sign()];
    assert_eq!([most, last, one_more].map(|each| claimed(&mut log, &[each])), [1, 1, 0]);
    let together = [50, 49, 48].map(|count| notes(&log, count));
    assert_eq!(claimed(&mut log, &together), 2);
}

#[test]
fn the_rows_of_claims_take_their_share_of_a_shards_room() {
    let mut log = Log::new(found(&[(1, 1); 4], Settings { shards: Shards::new(1).unwrap(), ..settings() }));
    let night = |day: u32| {
        take([wish(1440 * day..1440 * day + 9, [0], 1), wish(1440 * day + 1430..1440 * day + 1450, [1], 1)])
    };
    let hog = (0..600).map(|nth| log.claim(1, taking((0..10).map(|each| night(5 * nth + each / 2)))).sign());
    let all = Vec::from_iter(hog.chain([log.claim(2, door(5)).sign()]));
    let (room, verdicts) = (log.tip.table.room(proofs::Shard(0)), log.add(&all));
    assert!(is_claimed(&verdicts[600]) && verdicts.contains(&Some(Verdict::Full)));
    let used = log.block(1).runs.as_ref().unwrap().values().next().unwrap().summary().weight;
    assert!((room / 100 * 98..=room).contains(&used), "{used} of {room}");
}

#[test]
fn the_worst_claims_keep_the_window_under_its_cap() {
    let at = |nth: u32| Resource { name: Name::new(Kind::Trailer, &format!("{nth:x}")).unwrap(), ..dock() };
    let hold = Some(Hold { lapse: Time(u64::MAX), confirmer: Party::Owner });
    let takes = |nth: u32, hold, lanes: u16| {
        let one = take([wish(0..9, 0..lanes, lanes.into())]);
        taking((0..10).map(|each| Take { resource: at(10 * nth + each), hold, ..one.clone() }))
    };
    let release = amendment(1, Target::Old(Default::default()), Edit::Release(None));
    let worst: [&dyn Fn(u32) -> Claims; 4] =
        [&|nth| takes(nth, None, 1), &|nth| takes(nth, hold, 1), &|nth| takes(nth, None, 100), &|nth| {
            amending((0..100).map(|each| Amendment {
                resource: at(100 * nth + each),
                holder: BrokerId(nth % 32),
                ..release.clone()
            }))
        }];
    for claims in worst {
        let mut log = Log::new(found(&[(1, 1); 32], Settings::default()));
        // After quiet blocks, the index of marks is sized for one block and not for 64.
        log.idle(3);
        let fit = BLOCK_WEIGHT_MAX / weight(&log.claim(1, claims(9999)).sign());
        let block = Vec::from_iter((0..fit as u32).map(|nth| log.claim(nth % 32, claims(nth)).sign()));
        assert!(log.add(&block).iter().all(is_claimed));
        assert!(64 * log.tip.window.bytes() < 256_000_000, "{} bytes", log.tip.window.bytes());
    }
}

/// Takes each of 256 doors for each of `minutes`, as a piece of its own.
fn fragment(log: &mut Log, minutes: std::ops::Range<u32>) {
    let sliver = |minute| log.claim(3, taking([take([wish(minute..minute + 1, 0..256, 256)])])).sign();
    assert!(log.add(&Vec::from_iter(minutes.map(sliver))).iter().all(is_claimed));
}

#[test]
fn a_block_makes_few_look_ups_in_a_crowded_page_and_every_take_gets_its_first_lanes() {
    let mut log = Log::default();
    let stale = |log: &Log, wish| log.claim(1, taking([take([wish])])).read_at(0).sign();
    // Each passes over 255 doors that were taken since its read, to one that no other wants.
    let searchers = |log: &Log, minute| {
        Vec::from_iter(
            (0..200).map(|nth| stale(log, wish(minute..minute + 1, (0..255).chain([300 + nth]), 1))),
        )
    };
    fragment(&mut log, 0..4);
    assert!(log.add(&searchers(&log, 0)).iter().all(is_claimed));

    fragment(&mut log, 4..20);
    let modest = (0..50).map(|nth| stale(&log, wish(1400..1500, 10 * nth..10 * nth + 10, 10)));
    let verdicts = log.add(&Vec::from_iter(searchers(&log, 1).into_iter().chain(modest)));
    let (won, lost): (Vec<_>, Vec<_>) = verdicts[..200].iter().copied().partition(is_claimed);
    assert_eq!((won.len(), lost), (130, vec![contested(Cause::Take(0)); 70]));
    assert!(verdicts[200..].iter().all(is_claimed));

    let fresh = (0..256).map(|_| log.claim(2, taking([take([wish(60..90, 0..256, 1)])])).sign());
    assert!(log.add(&Vec::from_iter(fresh)).iter().all(is_claimed));
}

#[test]
fn a_lanes_name_weighs_as_much_as_the_memory_that_it_takes_once_decoded() {
    let naming = Log::default().claim(0, publishing("", &["a"; 256])).sign();
    assert!(weight(&naming) >= 256 * (size_of::<(Lane, Label)>() + 32));
}

#[test]
fn a_rival_that_takes_and_releases_one_pallet_in_every_block_starves_no_booking() {
    book_while_a_rival_takes_and_releases(1..2);
}

#[test]
#[should_panic(expected = "the booking starved")]
fn a_rival_that_takes_and_releases_every_pallet_in_every_block_starves_no_booking() {
    book_while_a_rival_takes_and_releases(0..26);
}

#[test]
fn only_from_version_3_does_a_take_pass_over_lanes_that_others_have_split() {
    for (protocol, won) in [(Protocol::V2, None), (Protocol::V3, Some(area(0..9, 4..6)))] {
        let mut log = Log::new(found_on(protocol, &[(1, 1); 4], settings()));
        let wishing =
            |lanes| log.claim(1, taking([take([wish(0..9, lanes, 2), wish(9..18, 0..2, 2)])])).sign();
        let (scattered, roomy) = (wishing(0..5), wishing(0..6));
        commit(&mut log, 2, taking([take([wish(0..9, [1, 3], 2)])]));
        assert_eq!(log.submit(scattered), contested(Cause::Take(0)));
        log.submit(roomy);
        assert_eq!(log.board(0).standing().nth(1).map(|claim| claim.area.clone()), won);
    }
}

#[test]
fn an_owners_pause_stops_takes_and_others_amendments_until_it_is_ended_lapses_or_leaves_the_window() {
    let pausing = |until| Claims::pausing(dock(), Time(until));
    for ending in 0..3 {
        let mut log = Log::default();
        let note = amending([amendment(1, book(&mut log, 1, door(0)), Edit::Note(List::default()))]);
        assert_eq!(send(&mut log, 1, pausing(u64::MAX)), denied(Refusal::NotParty));
        let until = if ending == 0 { log.tip.header().time.0 + 10 * 200 } else { u64::MAX };
        commit(&mut log, 0, pausing(until));
        assert_eq!(send(&mut log, 1, door(1)), contested(Cause::Take(0)));
        assert_eq!(send(&mut log, 1, note.clone()), contested(Cause::Amendment(0)));
        commit(&mut log, 0, note.clone());
        let elsewhere = Resource { owner: BrokerId(2), ..dock() };
        commit(&mut log, 1, taking([Take { resource: elsewhere, ..door(1).takes[0].clone() }]));
        match ending {
            0 => log.idle(5),
            1 => log.idle(60),
            _ => commit(&mut log, 0, pausing(0)),
        }
        commit(&mut log, 1, door(1));
        commit(&mut log, 1, note);
    }
}

#[test]
fn no_block_of_version_2_has_a_pause() {
    let log = Log::new(found_on(Protocol::V2, &[(1, 1); 4], settings()));
    let ((pool, opening), pause) = (log.opening(), log.claim(0, Claims::pausing(dock(), Time(0))).sign());
    let payload = log.payload(&[log.batch(&[pause])]);
    assert!(Payload::check(payload.into(), &pool.committee(opening.round), Seats::from_iter([0])).is_none());
}

fn book_while_a_rival_takes_and_releases(lanes: std::ops::Range<u16>) {
    let rivals = take([wish(0..1440, lanes.clone(), lanes.len())]);
    let mut log = Log::default();
    let has_booked = (0..20).any(|_| {
        assert_eq!(log.board(0).live().count(), 0);
        let booking = log.claim(1, taking([take([wish(0..1440, 0..26, 4)])])).sign();
        let own = proofs::claims::Position { height: log.tip.id.height.next(), ..Default::default() };
        let release = amending([amendment(3, Target::Claim(own), Edit::Release(None))]);
        commit(&mut log, 3, Claims { takes: List::first_of([rivals.clone()]), ..release });
        is_claimed(&log.submit(booking))
    });
    assert!(has_booked, "the booking starved");
}

#[test]
fn an_appointment_weighs_under_900_for_any_number_of_doors() {
    let (log, plan) = (Log::default(), dock().plan_key(None));
    let steps =
        format!("{plan} @b0/.keys/seal-to @b1/.keys/seal-to @b1/.freight/records/{:020}:={:0200}", 0, 0);
    for doors in [1, 60, 256] {
        let booking = log.draft(1, &steps).claiming(taking([take([wish(480..570, 0..doors, 1)])])).sign();
        assert!(weight(&booking) < 900 && booking.encoded_len() <= 550, "{}", booking.encoded_len());
    }
}

/// Broker 0 has version 1's plan for the dock, and broker 1 has the deed to another facility.
fn on_version_1() -> Log {
    let mut log = Log::new(found_on(Protocol::V1, &[(1, 1); 4], settings()));
    let held = |name: &str| {
        GovernanceOp::Declare(Namespace {
            name: name.parse().unwrap(),
            sharing: Sharing::Held { steward: None },
        })
    };
    assert_eq!(log.submit(log.resolve(&[0, 1, 2], &["facility", "space"].map(held))), COMMITTED);
    for (broker, key) in [(0, "facility/ord/plan"), (1, "facility/dfw/plan/deed")] {
        assert_eq!(put(&mut log, broker, key), COMMITTED);
    }
    log
}

fn put(log: &mut Log, broker: u32, key: &str) -> Option<Verdict> {
    log.submit(log.draft(broker, &format!("{key}=1")).showing(key, log.prove(key)).sign())
}

#[test]
fn version_1_has_no_claims_and_those_that_read_before_the_switch_are_too_old() {
    let mut log = on_version_1();
    let (pool, opening) = log.opening();
    for transaction in
        [log.claim(1, door(0)).sign(), log.act("b0.0", Action::Bar { broker: BrokerId(1), is_barred: true })]
    {
        let payload = log.payload(&[log.batch(&[transaction])]);
        assert!(
            Payload::check(payload.into(), &pool.committee(opening.round), Seats::from_iter([0])).is_none()
        );
    }
    log.switch();
    log.idle(1);
    let first = log.tip.header().v2_since.0;
    assert_eq!(log.submit(log.claim(1, door(0)).read_at(first - 1).sign()), Some(Verdict::TooOld));
    assert!(is_claimed(&log.submit(log.claim(1, door(0)).read_at(first).sign())));
}

#[test]
fn no_rival_gets_the_deed_to_a_facility_of_version_1() {
    let mut log = on_version_1();
    log.switch();
    log.idle(1);
    for (owner, name) in [(0, "ord"), (1, "dfw")] {
        let name = &Name::new(Kind::Facility, name).unwrap();
        assert_eq!(log.submit(log.deed(2, name).sign()), denied(Refusal::NameTaken));
        assert!(is_claimed(&log.submit(log.deed(owner, name).sign())));
    }
}

#[test]
fn version_1s_freight_is_frozen_from_the_first_height_that_a_take_may_read_at() {
    let mut log = on_version_1();
    let keys = [
        "facility/ord/plan",
        "facility/new",
        "space/2027-01-04/t",
        "@b0/.freight/appointments/1",
        "@b0/.freight/days/1/1",
    ];
    keys.iter().for_each(|key| assert_eq!(put(&mut log, 0, key), COMMITTED));
    log.switch();
    assert_eq!(log.tip.id.height, log.tip.header().v2_since);
    keys.iter()
        .for_each(|key| assert_eq!(put(&mut log, 0, key), Some(Verdict::Denied(Denial::Key { name: 0 }))));
    assert_eq!(put(&mut log, 0, "@b0/.freight/loads/1"), COMMITTED);
}

/// The owner's take of the dock's second door for broker 1, which is said to have signed the row `origin`.
fn gift(origin: Target) -> Claims {
    let Target::Claim(origin) = origin else { panic!("version 1 has no rows") };
    let change = proofs::claims::Change::Give { origin, note: List::first_of([7]) };
    Claims { takes: door(1).takes, ..amending([Amendment { change, ..eviction(1) }]) }
}

#[test]
fn an_owner_gives_time_only_to_a_broker_that_is_proved_to_have_booked_with_it() {
    let mut log = Log::default();
    let (own, rivals) = (book(&mut log, 1, door(0)), book(&mut log, 2, door(2)));
    let mut give = |signer, origin| {
        let key = gift(origin).origin_key().unwrap();
        log.submit(log.claim(signer, gift(origin)).showing(key.as_str(), log.prove(key.as_str())).sign())
    };
    for (signer, origin) in [(1, own), (2, own), (0, rivals)] {
        assert_eq!(give(signer, origin), denied(Refusal::NotParty));
    }
    assert!(is_claimed(&give(0, own)));
    assert_eq!(send(&mut log, 0, gift(own)), denied(Refusal::NotParty), "it has no proof");
    for board in [log.board(0), log.own_board(1, 0)] {
        let given = board.claims().last().unwrap();
        assert_eq!((given.holder, given.origin, given.state), (BrokerId(1), Some(page(0)), State::Standing));
    }
    assert_eq!(gift(own).protocol(), proofs::Rule::VisitsInMotion.since());
}

#[test]
fn only_an_owner_vacates_a_claim_which_then_stays_live_and_holds_no_one_up() {
    let mut log = Log::default();
    let target = book(&mut log, 1, door(0));
    let vacating = || amending([amendment(1, target, Edit::Vacate(area(480..540, [0])))]);
    assert_eq!(send(&mut log, 1, vacating()), denied(Refusal::NotParty));
    commit(&mut log, 0, vacating());
    commit(&mut log, 2, door(0));
    assert_eq!((states(&log), log.board(0).claims()[0].live.len()), (vec![State::Standing; 2], 0));
}
