//! Every short history that protocol version 1 could leave of a facility's plan and deed.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use super::closed::{old_plan, successor_of};
use super::{DAY, plan, wish};
use crate::harness::Federation;
use crate::upgrade::fixture::Version1;

const MAKER: usize = 0;
const BOOKER: usize = 1;
const RIVAL: usize = 2;
const KEYS: [&str; 2] = ["plan", "plan/deed"];
/// How many writes follow the maker's first transaction, at most.
const WRITES_MAX: usize = 3;

/// A write to one of [`KEYS`]. The maker's may be those of a thief that has its key.
#[derive(Clone, Copy, Debug)]
struct Write {
    key: usize,
    broker: usize,
    is_deletion: bool,
}

#[derive(Clone, Debug)]
struct History {
    began_with_deed: bool,
    writes: Vec<Write>,
    holders: [Option<usize>; 2],
}

impl History {
    /// Whether both rows are gone, or the rival has a plan that never had a deed. An export does not say who wrote a key first.
    fn is_hidden_by_an_export(&self) -> bool {
        let had_deed = self.began_with_deed || self.writes.iter().any(|write| write.key == 1);
        self.holders == [None, None] || self.holders[0] == Some(RIVAL) && !had_deed
    }

    /// Whether its export is also that of a history in which another broker made the facility: a plan that has no deed, and
    /// enough writes to have changed hands.
    fn has_a_twin_with_another_maker(&self) -> bool {
        !self.began_with_deed && self.writes.len() >= 2
    }

    fn is_untouched(&self) -> bool {
        self.writes.iter().all(|write| write.broker == MAKER && write.key == 0)
    }

    /// Anyone may take a free key, and its holder may write or delete it.
    fn longer(&self) -> impl Iterator<Item = Self> {
        let writes = (0..KEYS.len()).flat_map(|key| {
            let choices = match self.holders[key] {
                None => [(MAKER, false), (RIVAL, false)],
                Some(holder) => [(holder, false), (holder, true)],
            };
            choices.map(|(broker, is_deletion)| Write { key, broker, is_deletion })
        });
        writes.map(|write| {
            let mut history = self.clone();
            history.holders[write.key] = (!write.is_deletion).then_some(write.broker);
            history.writes.push(write);
            history
        })
    }
}

/// A federation on version 1 with a facility for each history that `is_wanted`, by its id.
fn with_histories(is_wanted: fn(&History) -> bool) -> (Version1, BTreeMap<String, History>) {
    let first = |began_with_deed: bool| History {
        began_with_deed,
        writes: Vec::new(),
        holders: [Some(MAKER), began_with_deed.then_some(MAKER)],
    };
    let longer = |some: &Vec<History>| Some(some.iter().flat_map(History::longer).collect());
    let all = std::iter::successors(Some(vec![first(false), first(true)]), longer).take(1 + WRITES_MAX);
    let all = BTreeMap::from_iter((0..).map(|nth| format!("f{nth}")).zip(all.flatten().filter(is_wanted)));
    let row = |id: &String, Write { key, is_deletion, .. }| {
        let value = (!is_deletion).then(|| if key == 0 { old_plan(id) } else { "{}".into() });
        (format!("facility/{id}/{}", KEYS[key]), json!(value))
    };
    let old = Version1::open();
    let made = all.iter().flat_map(|(id, history)| {
        (0..=history.began_with_deed.into())
            .map(move |key| row(id, Write { key, broker: MAKER, is_deletion: false }))
    });
    // A plan must share a transaction with its deed.
    let put = |broker: usize, rows: Vec<(String, Value)>| {
        let facilities =
            Vec::from_iter(rows.chunk_by(|(plan, _), (next, _)| next.starts_with(plan.as_str())));
        facilities
            .chunks(16)
            .for_each(|some| _ = old.federation.peers[broker].put(some.concat().into_iter().collect()));
    };
    put(MAKER, made.collect());
    for (step, broker) in (0..WRITES_MAX).flat_map(|step| [(step, MAKER), (step, RIVAL)]) {
        let writes = all.iter().filter_map(|(id, history)| Some((id, *history.writes.get(step)?)));
        put(
            broker,
            writes.filter(|(_, write)| write.broker == broker).map(|(id, write)| row(id, write)).collect(),
        );
    }
    (old, all)
}

/// Has the rival and then the maker try to save the facility `id`, and a third broker book it at `clock`. Returns the day's
/// holdings as the maker and the rival see them.
fn holdings_after_a_booking(log: &Federation, id: &str, clock: &str) -> [Vec<Value>; 2] {
    for broker in [RIVAL, MAKER] {
        log.peers[broker].ask(&format!("PUT /v1/facilities/{id}"), &[], &plan(&["A"]).to_string());
    }
    log.peers[BOOKER].ask("POST /v1/appointments", &[], &wish(id, clock, 30, "L").to_string());
    [MAKER, RIVAL].map(|broker| {
        let (_, day) = log.peers[broker].ask(&format!("GET /v1/facilities/{id}/day?day={DAY}"), &[], "");
        day["holdings"].as_array().cloned().unwrap_or_default()
    })
}

/// Asserts that no load is sealed to the rival. Returns the ids of the appointments at each facility.
fn book_everywhere(
    log: &Federation,
    all: &BTreeMap<String, History>,
    clock: &str,
    closes_twins: bool,
) -> BTreeMap<String, Vec<Value>> {
    let mut days = Vec::new();
    for some in Vec::from_iter(all.keys()).chunks(32) {
        std::thread::scope(|scope| {
            let bookers = some.iter().map(|id| scope.spawn(|| holdings_after_a_booking(log, id, clock)));
            days.extend(Vec::from_iter(bookers).into_iter().map(|booker| booker.join().unwrap()));
        });
    }
    let has_load = |holdings: &[Value]| holdings.iter().any(|holding| !holding["load"].is_null());
    let check = |((id, history), [makers, rivals]): ((&String, &History), [Vec<Value>; 2])| {
        assert!(!has_load(&rivals), "a load is sealed to the rival: {history:?}");
        if history.is_untouched() && closes_twins && history.has_a_twin_with_another_maker() {
            assert!(!has_load(&makers), "its twin's load would be sealed to a rival: {history:?}");
        } else if history.is_untouched() {
            assert!(has_load(&makers), "a name that no rival touched is closed: {history:?}");
        }
        (id.clone(), makers.iter().map(|holding| holding["id"].clone()).collect())
    };
    all.iter().zip(days).map(check).collect()
}

/// A federation that imports an export of `old`, which has not switched.
pub(super) fn importing(old: &Version1) -> Federation {
    old.federation.settle();
    old.federation.out("export version-1");
    let export = old.federation.path("version-1");
    Federation::start(&format!(
        "--peers 4 --shards 2 --accept-loss unclosed --lost-root b0,b1,b2,b3,b4 --import {}",
        export.display()
    ))
}

#[test]
fn no_history_of_a_name_seals_a_load_to_a_rival_or_loses_a_booking_in_a_restore() {
    let (old, all) = with_histories(|_| true);
    old.federation.switch();
    let before = book_everywhere(&old.federation, &all, "08:00", false);
    for (id, after) in book_everywhere(&successor_of(old.federation.close()), &all, "09:00", true) {
        assert!(after.starts_with(&before[&id]), "a restore lost a booking: {:?}", all[&id]);
    }
}

#[test]
fn no_history_that_an_export_of_version_1_shows_seals_a_load_to_a_rival() {
    let (old, all) = with_histories(|history| !history.is_hidden_by_an_export());
    book_everywhere(&importing(&old), &all, "08:00", true);
}

#[test]
fn an_import_keeps_a_deleted_name_that_has_no_deed_from_a_rival() {
    let (old, all) = with_histories(History::is_hidden_by_an_export);
    book_everywhere(&importing(&old), &all, "08:00", true);
}

#[test]
#[should_panic(expected = "a name that no rival touched is closed")]
fn an_import_keeps_open_a_plan_with_no_deed_that_only_its_maker_wrote() {
    let (old, all) = with_histories(History::is_untouched);
    book_everywhere(&importing(&old), &all, "08:00", false);
}

#[test]
#[should_panic(expected = "its name is lost")]
fn a_maker_that_saved_its_plan_again_after_a_rivals_deed_keeps_the_name() {
    let (old, all) = with_histories(|history| history.holders == [Some(MAKER), Some(RIVAL)]);
    old.federation.switch();
    for (id, booked) in book_everywhere(&old.federation, &all, "08:00", false) {
        assert_eq!(booked.len(), 1, "its name is lost: {:?}", all[&id]);
    }
}

#[test]
fn no_facility_is_made_that_a_rivals_earlier_deletions_would_keep_from_being_booked() {
    let old = Version1::open();
    let [maker, booker, rival] = [MAKER, BOOKER, RIVAL].map(|broker| &old.federation.peers[broker]);
    for _ in 0..32 {
        rival.put(json!({"facility/ord-7/plan": null, "facility/ord-8/plan/deed": null}));
        rival.put(
            json!({"facility/ord-9": null, "facility/ord-9/plan": null, "facility/ord-9/plan/deed": null}),
        );
    }
    // Version 1's own making was a 33rd write. Now it adds none, so only a 33rd deletion spoils a name.
    for _ in 0..33 {
        rival.put(json!({"facility/ord-5/plan": null, "facility/ord-6/plan/deed": null}));
    }
    old.federation.switch();
    for id in ["ORD-7", "ORD-8", "ORD-9"] {
        maker.expect(200, &format!("PUT /v1/facilities/{id}"), plan(&["A"]));
        booker.appoint(wish(id, "08:00", 30, id));
    }
    for id in ["ORD-5", "ORD-6"] {
        maker.refuses(409, &format!("PUT /v1/facilities/{id}"), plan(&["A"]), "needs another name");
    }
}

/// Or the rival could show that it wrote the deed first.
#[test]
fn no_facility_is_made_under_a_name_whose_deed_a_rival_once_wrote() {
    let old = Version1::open();
    let [maker, rival] = [MAKER, RIVAL].map(|broker| &old.federation.peers[broker]);
    rival.put(json!({"facility/ord-8/plan/deed": "mine", "facility/ord-9/plan/deed": "mine"}));
    rival.put(json!({"facility/ord-9/plan/deed": null}));
    old.federation.switch();
    for id in ["ORD-8", "ORD-9"] {
        maker.refuses(403, &format!("PUT /v1/facilities/{id}"), plan(&["A"]), "belongs to b2");
    }
}
