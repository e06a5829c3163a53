//! A visit in motion: the owner's move, extensions, late moves, and marks that state their time or free the door.

use std::time::Duration;

use freight::{Appointment, ChangeKind, Error, State, StopChange};
use proofs::BrokerId;
use proofs::claims::{
    Amendment, Area, Change, Claims, Edit, Entry, Fact, Hold, Kind, Name, Note, Party, Resource, Tag, Take,
    Target, Wish,
};
use proofs::codec::{List, encode};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::doors::{DAY, Dock, area, resource, time};
use crate::full_pages::assert_refused;

pub fn parse<T: DeserializeOwned>(value: Value) -> T {
    serde_json::from_value(value).unwrap()
}

impl Dock {
    pub async fn owner_moves(&self, id: &str, to: Value) -> Result<Appointment, Error> {
        Ok(self.desks[0].dock("F")?.move_visit(id, &parse(to), None).await?.value)
    }

    async fn holder_moves(&self, id: &str, to: Value) -> Result<Appointment, Error> {
        Ok(self.desks[1].move_to(id, &parse(to), None).await?.value)
    }

    async fn marks(&self, id: &str, ruling: Value) -> Result<(), Error> {
        self.desks[0].dock("F")?.rule(id, &parse(ruling), None).await.map(drop)
    }

    pub async fn holders(&self, id: &str) -> Appointment {
        let fresh = self.brokers[1].client().fresh_height().await.unwrap();
        self.desks[1].at_least(fresh).appointment(id).await.unwrap()
    }
}

#[tokio::test(start_paused = true)]
async fn an_owners_move_to_another_day_keeps_the_id_and_is_told_listed_and_retried() {
    let (dock, id, from) = Dock::with_an_appointment().await;
    let (mut feed, later) = (dock.desks[1].changes(from), "1970-01-25");
    let start = time(480).replace(DAY, later);
    let to = parse(json!({"start": start, "door": "A", "reason": "Snow"}));
    let owner = dock.desks[0].dock("F").unwrap();
    let saved = owner.move_visit(&id, &to, Some("k")).await.unwrap();
    assert_eq!(owner.move_visit(&id, &to, Some("k")).await.unwrap().value.version, saved.value.version);

    let now = dock.holders(&id).await;
    assert_eq!((&now.start, &*now.door, now.sequence, now.moved_by_owner), (&start, "A", 1, true));
    assert_eq!(
        (now.version, now.reason.as_deref(), &now.load),
        (saved.value.version, Some("Snow"), &saved.value.load)
    );
    let told = async {
        loop {
            if let Some(change) = feed.next().await.unwrap().changes.pop() {
                break (change.kind, change.appointment.start);
            }
        }
    };
    assert_eq!(timeout(Duration::from_secs(15), told).await.unwrap(), (ChangeKind::Moved, start));
    for (day, count) in [(DAY, 0), (later, 1)] {
        let found = dock.desks[1].search(&parse(json!({"from": day, "to": day}))).await.unwrap();
        assert_eq!(found.appointments.len(), count, "on {day}");
    }
    dock.book(2, ("B".into(), 600, 60)).await.unwrap();

    // It is still its holder's to move and to cancel.
    assert!(!dock.holder_moves(&id, json!({"start": time(720)})).await.unwrap().moved_by_owner);
    dock.owner_moves(&id, json!({"start": time(780)})).await.unwrap();
    dock.desks[1].cancel(&id, None, None).await.unwrap();
    assert_refused(dock.owner_moves(&id, json!({"start": time(840)})).await, "cancelled");
    assert_eq!(dock.shown().await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn either_party_extends_a_running_visit_and_moves_a_late_one() {
    let (mut dock, id, _) = Dock::with_an_appointment().await;
    let late = dock.book(1, ("A".into(), 480, 60)).await.unwrap().id;
    dock.book(2, ("B".into(), 720, 60)).await.unwrap();
    dock.wait_until(610).await;
    dock.marks(&id, json!({"state": "arrived"})).await.unwrap();
    dock.holder_moves(&id, json!({"start": time(600), "minutes": 90})).await.unwrap();
    dock.owner_moves(&id, json!({"minutes": 120})).await.unwrap();
    assert!(dock.owner_moves(&id, json!({"minutes": 150})).await.is_err());
    let now = dock.holders(&id).await;
    assert_eq!(
        (now.state, &*now.door, now.minutes, now.arrived_at.is_some()),
        (State::Arrived, "B", 120, true)
    );

    dock.holder_moves(&late, json!({"start": time(630)})).await.unwrap();
    dock.wait_until(700).await;
    dock.marks(&late, json!({"state": "no_show"})).await.unwrap();
    assert_refused(dock.holder_moves(&late, json!({"start": time(900)})).await, "no_show");
    dock.owner_moves(&late, json!({"start": time(900)})).await.unwrap();
    let now = dock.holders(&late).await;
    assert_eq!((now.state, now.start), (State::Booked, time(900)));
}

#[tokio::test(start_paused = true)]
async fn a_no_show_frees_the_rest_and_is_taken_back_only_while_that_is_free() {
    let (mut dock, id, _) = Dock::with_an_appointment().await;
    assert_refused(dock.marks(&id, json!({"state": "no_show"})).await, "start");
    // A slip of the guard's, ten hours early, gives the door to no one.
    dock.marks(&id, json!({"state": "completed"})).await.unwrap();
    assert!(dock.book(2, ("B".into(), 630, 30)).await.is_err());
    dock.marks(&id, json!({"state": "booked"})).await.unwrap();
    dock.wait_until(615).await;
    dock.marks(&id, json!({"state": "no_show"})).await.unwrap();
    let now = dock.holders(&id).await;
    assert_eq!((now.minutes, now.freed_from), (60, Some(time(620))));
    let rival = dock.book(2, ("B".into(), 630, 30)).await.unwrap().id;
    assert_refused(dock.marks(&id, json!({"state": "arrived"})).await, "has been booked since");

    dock.desks[2].cancel(&rival, None, None).await.unwrap();
    dock.marks(&id, json!({"state": "arrived"})).await.unwrap();
    let now = dock.holders(&id).await;
    assert_eq!(
        (now.state, now.minutes, now.freed_from, now.moved_by_owner, now.stranded),
        (State::Arrived, 60, None, false, None)
    );
    assert!(dock.book(2, ("B".into(), 630, 30)).await.is_err());
    dock.marks(&id, json!({"state": "completed"})).await.unwrap();
    dock.book(2, ("B".into(), 630, 30)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_mark_states_when_the_truck_came_and_left() {
    let (mut dock, id, _) = Dock::with_an_appointment().await;
    dock.wait_until(900).await;
    dock.marks(&id, json!({"state": "arrived", "at": time(620)})).await.unwrap();
    for (state, minute) in [("arrived", 960), ("completed", 610)] {
        assert!(dock.marks(&id, json!({"state": state, "at": time(minute)})).await.is_err());
    }
    dock.marks(&id, json!({"state": "completed", "at": time(800)})).await.unwrap();
    let now = dock.holders(&id).await;
    assert_eq!((now.arrived_at, now.completed_at), (Some(time(620)), Some(time(800))));
    assert!(now.arrival_marked_at.unwrap() >= time(900));
}

#[tokio::test(start_paused = true)]
async fn an_arrivals_time_is_corrected_after_the_door_is_rebooked() {
    let (mut dock, id, _) = Dock::with_an_appointment().await;
    dock.wait_until(625).await;
    dock.marks(&id, json!({"state": "arrived"})).await.unwrap();
    dock.marks(&id, json!({"state": "completed", "at": time(620)})).await.unwrap_err();
    dock.marks(&id, json!({"state": "completed", "reason": "Unloaded"})).await.unwrap();
    let (rival, first) = (dock.book(2, ("B".into(), 630, 30)).await.unwrap().id, dock.holders(&id).await);
    for key in [Some("k"), Some("k"), None] {
        let ruling = parse(json!({"state": "arrived", "at": time(590)}));
        dock.desks[0].dock("F").unwrap().rule(&id, &ruling, key).await.unwrap();
    }
    let now = dock.holders(&id).await;
    assert_eq!(
        (now.state, now.arrived_at, now.completed_at, now.freed_from, now.sequence),
        (State::Completed, Some(time(590)), first.completed_at, first.freed_from, first.sequence + 1)
    );
    assert_eq!((now.completion_marked_at, now.reason.as_deref()), (None, Some("Unloaded")));
    assert_eq!(dock.desks[2].appointment(&rival).await.unwrap().state, State::Booked);
    // An arrival after the completion says that the completion was a slip.
    dock.wait_until(640).await;
    assert_refused(
        dock.marks(&id, json!({"state": "arrived", "at": time(635)})).await,
        "has been booked since",
    );
}

#[tokio::test(start_paused = true)]
async fn evicting_all_spares_a_truck_that_has_arrived_however_its_visit_has_changed_since() {
    for case in 0..5 {
        let (mut dock, id, _) = Dock::with_an_appointment().await;
        dock.book(1, ("A".into(), 900, 60)).await.unwrap();
        dock.wait_until(if case == 4 { 500 } else { 605 }).await;
        dock.marks(&id, json!({"state": "arrived"})).await.unwrap();
        match case {
            0 => _ = dock.owner_moves(&id, json!({"door": "A"})).await.unwrap(),
            1 => _ = dock.owner_moves(&id, json!({"minutes": 90})).await.unwrap(),
            2 => _ = dock.holder_moves(&id, json!({"start": time(600), "minutes": 90})).await.unwrap(),
            _ => {
                dock.marks(&id, json!({"state": "completed"})).await.unwrap();
                dock.marks(&id, json!({"state": "arrived"})).await.unwrap();
            }
        }
        let before = dock.holders(&id).await;
        assert_eq!(crate::evicting::evict_all(dock.desks[0].clone()).await, (1, 0), "case {case}");
        let after = dock.holders(&id).await;
        assert_eq!((after.state, after.version), (State::Arrived, before.version), "case {case}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_day_shows_the_mark_and_the_stranding_of_a_visit_that_was_called_forward() {
    for (mark, state) in [("completed", State::Completed), ("no_show", State::NoShow)] {
        let (mut dock, id, _) = Dock::with_an_appointment().await;
        dock.owner_moves(&id, json!({"start": time(570)})).await.unwrap();
        dock.wait_until(580).await;
        dock.marks(&id, json!({"state": mark})).await.unwrap();
        let holdings = dock.desks[0].day("F", DAY).await.unwrap().holdings;
        assert_eq!(Vec::from_iter(holdings.iter().map(|it| it.state)), [state]);
        dock.change_f(json!({"close": [{"start": time(600), "end": time(660)}]})).await;
        dock.marks(&id, json!({"state": "booked"})).await.unwrap();
        assert!(dock.is_stranded(&id).await);
        dock.change_f(json!({"reopen": true})).await;
        assert!(!dock.is_stranded(&id).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_stops_cancellation_shows_no_earlier_reason_or_move_of_the_owners() {
    let (dock, ..) = Dock::with_an_appointment().await;
    let request = parse(json!({"facility": "F", "start": time(720), "minutes": 60}));
    let put = Box::pin(dock.desks[1].put_stop(("S", "1"), &request, None)).await.unwrap();
    let id = put.value.appointment.unwrap().id;
    dock.owner_moves(&id, json!({"start": time(780)})).await.unwrap();
    for state in ["arrived", "booked"] {
        dock.marks(&id, json!({"state": state, "reason": "A slip"})).await.unwrap();
    }
    let told =
        Box::pin(dock.desks[1].cancel_stop(("S", "1"), None)).await.unwrap().value.appointment.unwrap();
    assert_eq!(told, dock.holders(&id).await);
    assert_eq!((told.state, told.reason, dock.holders(&id).await.reason), (State::Cancelled, None, None));
}

impl Dock {
    async fn sync(&self, load: &str, start: u32, minutes: u32, rebook: bool) -> freight::Synced {
        let request =
            parse(json!({"facility": "F", "start": time(start), "minutes": minutes, "rebook": rebook}));
        Box::pin(self.desks[1].put_stop((load, "1"), &request, None)).await.unwrap().value
    }
}

#[tokio::test(start_paused = true)]
async fn a_visit_that_its_stop_has_replaced_is_not_moved_after_its_mark_is_taken_back() {
    let (mut dock, ..) = Dock::with_an_appointment().await;
    let id = dock.sync("S", 60, 30, false).await.appointment.unwrap().id;
    dock.marks(&id, json!({"state": "completed"})).await.unwrap();
    dock.wait_until(100).await;
    assert_ne!(dock.sync("S", 300, 30, true).await.appointment.unwrap().id, id);
    dock.marks(&id, json!({"state": "booked"})).await.unwrap();
    assert_refused(dock.owner_moves(&id, json!({"start": time(420)})).await, "has been given another");
    assert_refused(dock.holder_moves(&id, json!({"start": time(480)})).await, "has been given another");
}

#[tokio::test(start_paused = true)]
async fn a_sync_undoes_no_move_of_an_owners_that_follows_a_move_or_an_extension_that_its_record_has() {
    let (mut dock, ..) = Dock::with_an_appointment().await;
    let stays = async |dock: &Dock, load, start, minutes, at, why| {
        let synced = dock.sync(load, start, minutes, false).await;
        assert_eq!((synced.change, synced.appointment.unwrap().start), (StopChange::None, time(at)));
        assert!(synced.notice.as_ref().is_some_and(|it| it.contains(why)), "{:?}", synced.notice);
    };
    let id = dock.sync("S", 120, 30, false).await.appointment.unwrap().id;
    dock.owner_moves(&id, json!({"start": time(180)})).await.unwrap();
    assert_eq!(dock.sync("S", 180, 30, false).await.change, StopChange::None);
    dock.owner_moves(&id, json!({"start": time(240)})).await.unwrap();
    stays(&dock, "S", 180, 30, 240, "owner has moved").await;
    assert_eq!(dock.sync("S", 180, 30, true).await.change, StopChange::Moved);
    assert_eq!(dock.sync("S", 240, 30, false).await.change, StopChange::Moved);

    dock.wait_until(245).await;
    assert_eq!(dock.sync("S", 240, 60, false).await.change, StopChange::Moved);
    stays(&dock, "S", 240, 30, 240, "has been extended").await;
    dock.owner_moves(&id, json!({"start": time(420)})).await.unwrap();
    stays(&dock, "S", 240, 60, 420, "owner has moved").await;
}

impl Dock {
    async fn change_f(&self, changes: Value) {
        let (changes, allow) = (parse(changes), freight::Stranding::Allow);
        self.desks[0].change_facility("F", &changes, Default::default(), allow, None).await.unwrap();
    }

    /// Whether the facility's day, the appointment and its history say that it is stranded. They must agree.
    async fn is_stranded(&self, id: &str) -> bool {
        let own = self.holders(id).await.stranded.is_some();
        let holdings = self.desks[0].day("F", DAY).await.unwrap().holdings;
        let last = self.desks[1].history(id).await.unwrap().revisions.pop().unwrap().appointment;
        assert_eq!([holdings.iter().any(|it| it.stranded.is_some()), last.stranded.is_some()], [own; 2]);
        own
    }
}

#[tokio::test(start_paused = true)]
async fn the_day_and_the_history_agree_on_a_closure_after_freed_time_is_taken_anew() {
    let (mut dock, id, _) = Dock::with_an_appointment().await;
    dock.wait_until(615).await;
    dock.marks(&id, json!({"state": "no_show"})).await.unwrap();
    dock.change_f(json!({"close": [{"start": time(630), "end": time(660)}]})).await;
    dock.marks(&id, json!({"state": "booked"})).await.unwrap();
    assert!(dock.is_stranded(&id).await);
    dock.change_f(json!({"reopen": true})).await;
    assert!(!dock.is_stranded(&id).await);
}

#[tokio::test(start_paused = true)]
async fn the_day_and_the_history_agree_on_a_change_of_clocks_after_all_of_a_visits_time_was_freed() {
    let (mut dock, id, _) = Dock::with_an_appointment().await;
    dock.wait_until(480).await;
    dock.marks(&id, json!({"state": "completed"})).await.unwrap();
    dock.change_f(json!({"time_zone": "Etc/GMT-2"})).await;
    for state in ["booked", "arrived"] {
        let answer = dock.marks(&id, json!({"state": state})).await;
        assert!(!dock.is_stranded(&id).await);
        assert_refused(answer, "the plan no longer allows");
    }
    dock.change_f(json!({"time_zone": "UTC"})).await;
    dock.marks(&id, json!({"state": "booked"})).await.unwrap();
    for (zone, strands) in [("UTC", false), ("Etc/GMT-2", true), ("UTC", false)] {
        dock.change_f(json!({"time_zone": zone})).await;
        assert_eq!(dock.is_stranded(&id).await, strands, "in {zone}");
    }
}

#[tokio::test(start_paused = true)]
async fn moving_a_truck_that_waits_erases_none_of_its_detention() {
    let (mut dock, id, _) = Dock::with_an_appointment().await;
    dock.wait_until(595).await;
    dock.marks(&id, json!({"state": "arrived"})).await.unwrap();
    dock.wait_until(610).await;
    assert_eq!(dock.owner_moves(&id, json!({"start": time(900)})).await.unwrap().due_at, Some(time(600)));
    dock.wait_until(990).await;
    dock.marks(&id, json!({"state": "completed"})).await.unwrap();
    assert_eq!(dock.holders(&id).await.due_at, Some(time(600)));
    let (days, desk) = (parse::<freight::Detention>(json!({"from": DAY})), &dock.desks[1]);
    let csv = days.csv("b1", &desk.listing(&days.search()).await.unwrap().next().await.unwrap());
    assert!(csv.ends_with(",270\n"), "{csv}");
}

#[tokio::test(start_paused = true)]
async fn an_owners_move_rewrites_no_earlier_revisions_due_time() {
    let (mut dock, id, _) = Dock::with_an_appointment().await;
    dock.wait_until(605).await;
    dock.holder_moves(&id, json!({"start": time(630)})).await.unwrap();
    dock.marks(&id, json!({"state": "arrived", "at": time(580)})).await.unwrap();
    let before = dock.holders(&id).await;
    let moved = dock.owner_moves(&id, json!({"door": "A"})).await.unwrap();
    let history = dock.desks[1].history(&id).await.unwrap().revisions;
    let [.., marked, last] = &history[..] else { panic!("{history:?}") };
    assert_eq!([&marked.appointment.due_at, &last.appointment.due_at, &moved.due_at], [&before.due_at; 3]);
}

#[tokio::test(start_paused = true)]
async fn a_holders_move_to_just_where_the_owner_has_put_it_is_answered_as_the_log_has_it() {
    let (dock, id, _) = Dock::with_an_appointment().await;
    dock.owner_moves(&id, json!({"start": time(720)})).await.unwrap();
    let answer = dock.holder_moves(&id, json!({"start": time(720)})).await.unwrap();
    assert_eq!(answer, dock.holders(&id).await);
}

impl Dock {
    /// Broker 1's first claim at `resource`, and its tag.
    pub async fn first_claim(&self, resource: &Resource) -> (Entry, Tag) {
        let client = self.brokers[0].client();
        let listing = client.list(&resource.folder(), client.fresh_height().await.unwrap()).await.unwrap();
        let tagged = |(_, entry): (_, Entry)| match entry.fact {
            Fact::Claim { tag, .. } if entry.holder == BrokerId(1) => Some((entry, tag)),
            _ => None,
        };
        listing.rows.iter().filter_map(Entry::parse).find_map(tagged).unwrap()
    }

    /// A modified owner gives broker 1 `area` under `tag`. It may also link that to the first claim, which it then releases.
    async fn give(&self, resource: Resource, tag: Tag, area: Area, is_linked: bool) {
        self.give_held(resource, tag, area, is_linked, None).await;
    }

    async fn give_held(&self, resource: Resource, tag: Tag, area: Area, is_linked: bool, hold: Option<Hold>) {
        let Area { span, lanes } = area;
        let (first, _) = self.first_claim(&resource).await;
        let (page, target) = (first.page, Target::Claim(first.position));
        let to = span.pages().next().unwrap().0;
        let link = Edit::Note(Note::first_of([&[6], &encode(&[to, to])[..]].concat()));
        let edits = [link, Edit::Release(None)].into_iter().filter(|_| is_linked);
        let gift = Change::Give { origin: first.position, note: List::default() };
        let amend = |change| Amendment {
            resource: resource.clone(),
            page,
            holder: BrokerId(1),
            change,
            is_guarded: false,
        };
        let amendments = List::first_of(edits.map(|edit| Change::Of(target, edit)).chain([gift]).map(amend));
        let owner = resource.owner.0 as usize;
        let take = Take { resource, tag, hold, wishes: List::first_of(Wish::new(span, lanes, 1)) };
        self.sign(owner, Claims { amendments, ..fixtures::claims::taking([take]) }).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_modified_owner_can_neither_revive_a_past_visit_nor_move_one_into_the_past() {
    for (now, start, counts) in [(300, 900, true), (23 * 60, 23 * 60 + 30, false), (300, 60, false)] {
        let (mut dock, id, _) = Dock::with_an_appointment().await;
        dock.wait_until(now + 1).await;
        let (_, tag) = dock.first_claim(&resource()).await;
        dock.give(resource(), tag, area(0, start, 30), true).await;
        let after = dock.holders(&id).await;
        let expected = if counts { (State::Booked, time(start)) } else { (State::Evicted, time(600)) };
        assert_eq!((after.state, after.start), expected, "at {now}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_modified_owner_that_gives_a_hold_for_a_firm_booking_has_evicted_it_in_plain_sight() {
    let (mut dock, id, _) = Dock::with_an_appointment().await;
    let (_, tag) = dock.first_claim(&resource()).await;
    let hold = Hold { lapse: dock.federation.time() + Duration::from_secs(120), confirmer: Party::Holder };
    dock.give_held(resource(), tag, area(0, 900, 30), true, Some(hold)).await;
    dock.wait_until(10).await;
    let listed = dock.desks[1].appointments(DAY).await.unwrap().appointments;
    assert_eq!(Vec::from_iter(listed.iter().map(|it| (&it.id, it.state))), [(&id, State::Evicted)]);
}

#[tokio::test(start_paused = true)]
async fn a_hold_that_its_owner_moves_twice_stays_a_hold_until_it_is_confirmed() {
    let (dock, ..) = Dock::with_an_appointment().await;
    let hold = json!({"facility": "F", "start": time(120), "minutes": 60, "load": "H", "hold_seconds": 900});
    let id = dock.desks[1].book(&parse(hold), None).await.unwrap().value.id;
    for to in [json!({"minutes": 120}), json!({"start": time(90), "minutes": 90})] {
        dock.owner_moves(&id, to).await.unwrap();
        assert_eq!(dock.holders(&id).await.state, State::Held);
    }
    dock.desks[1].confirm(&id, None).await.unwrap();
    let history = dock.desks[1].history(&id).await.unwrap().revisions;
    assert_eq!(
        Vec::from_iter(history.iter().map(|it| (it.appointment.state, it.appointment.minutes))),
        [(State::Held, 60), (State::Held, 120), (State::Held, 90), (State::Booked, 90)]
    );
}

#[tokio::test(start_paused = true)]
async fn the_day_does_not_count_towards_the_limit_a_visit_that_the_owner_has_moved_within_it() {
    let dock = Dock::with_two_facilities().await;
    dock.change_f(json!({"limit_per_day": 1})).await;
    let id = dock.book(1, ("A".into(), 120, 30)).await.unwrap().id;
    dock.owner_moves(&id, json!({"start": time(240)})).await.unwrap();
    dock.book(1, ("A".into(), 360, 30)).await.unwrap();
    let holdings = dock.desks[0].day("F", DAY).await.unwrap().holdings;
    assert_eq!(Vec::from_iter(holdings.into_iter().map(|it| it.breaks)), [None, None]);
}

#[tokio::test(start_paused = true)]
async fn a_visit_that_the_owner_has_moved_over_some_of_its_own_time_leaves_room_under_the_limit() {
    let dock = Dock::with_two_facilities().await;
    dock.change_f(json!({"limit_per_day": 1})).await;
    let id = dock.book(1, ("A".into(), 120, 60)).await.unwrap().id;
    dock.owner_moves(&id, json!({"start": time(150)})).await.unwrap();
    dock.book(1, ("A".into(), 360, 30)).await.unwrap();
    assert_refused(dock.book(1, ("A".into(), 420, 30)).await, "limit");
}

#[tokio::test(start_paused = true)]
async fn a_stray_gift_changes_no_appointment_and_no_receipt() {
    let (dock, id, _) = Dock::with_an_appointment().await;
    let (_, tag) = dock.first_claim(&resource()).await;
    dock.give(resource(), tag, area(0, 300, 30), false).await;
    assert_eq!(dock.holders(&id).await.start, time(600));
    let held = dock.verify(&dock.receipt(1, &id, None).await).unwrap();
    assert_eq!((&*held.door, held.start, held.is_given), ("B", time(600), false));
}

#[tokio::test(start_paused = true)]
async fn another_owners_gift_under_the_same_id_hides_nothing_from_a_search() {
    let dock = Dock::with_two_facilities().await;
    let book = async |facility, day| {
        let start = time(600).replace(DAY, day);
        let booking = json!({"facility": facility, "start": start, "minutes": 30, "load": facility});
        dock.desks[1].book(&parse(booking), None).await.unwrap().value.id
    };
    let (id, _) = (book("F", "1970-01-06").await, book("G", DAY).await);
    let (_, tag) = dock.first_claim(&resource()).await;
    let other = Resource { name: Name::new(Kind::Facility, "g").unwrap(), owner: BrokerId(2) };
    dock.give(other, tag, area(1, 300, 30), false).await;
    let desk = dock.desks[1].at_least(dock.brokers[1].client().fresh_height().await.unwrap());
    let found = desk.search(&parse(json!({"facility": "F", "from": DAY, "to": "1970-01-20"}))).await.unwrap();
    assert_eq!(Vec::from_iter(found.appointments.into_iter().map(|it| it.id)), [id]);
}

#[tokio::test(start_paused = true)]
async fn a_modified_owners_mark_that_frees_a_distant_visit_strands_it() {
    let (dock, id, _) = Dock::with_an_appointment().await;
    dock.marks(&id, json!({"state": "completed"})).await.unwrap();
    let vacate = Change::Of(dock.targets(1).await[0], Edit::Vacate(area(1, 600, 60)));
    dock.amend(0, 1, vec![vacate]).await.unwrap();
    let after = dock.holders(&id).await;
    assert!(after.stranded.is_some(), "{after:?}");
}

/// Otherwise only the owner's rows would lead to the holder's own claim, and an owner can bury those.
#[tokio::test(start_paused = true)]
async fn a_holder_that_moves_within_a_day_that_it_was_given_files_that_day_itself() {
    let (dock, id, _) = Dock::with_an_appointment().await;
    let later = |minute| json!({"start": time(minute).replace(DAY, "1970-01-25")});
    let is_filed = async || {
        let (client, key) =
            (dock.brokers[1].client(), crate::harness::key(&format!("@b1/.freight/pages/{id}")));
        let listing = client.list(&key.folder(), client.fresh_height().await.unwrap()).await.unwrap();
        listing.rows.iter().any(|row| row.key == key)
    };
    dock.owner_moves(&id, later(480)).await.unwrap();
    assert!(!is_filed().await);
    dock.holder_moves(&id, later(720)).await.unwrap();
    assert!(is_filed().await);
}

#[tokio::test(start_paused = true)]
async fn a_gift_that_was_given_up_and_then_swept_does_not_make_a_rivals_history_say_queued() {
    let (dock, id, _) = Dock::with_an_appointment().await;
    let on = |day, minute| time(minute).replace(DAY, day);
    for day in ["1970-01-12", "1970-01-19"] {
        dock.owner_moves(&id, json!({"start": on(day, 480), "door": "A"})).await.unwrap();
    }
    let booking = |minute| {
        parse(
            json!({"facility": "F", "start": on("1970-01-12", minute), "minutes": 60, "door": "A", "load": "L"}),
        )
    };
    let rivals = dock.desks[2].book(&booking(480), None).await.unwrap().value.id;
    dock.desks[2].cancel(&rivals, None, None).await.unwrap();
    dock.desks[1].book(&booking(720), None).await.unwrap();
    crate::evicting::evict_all(dock.desks[0].clone()).await;
    let history = dock.desks[2].history(&rivals).await.unwrap().revisions;
    assert_eq!(
        Vec::from_iter(history.iter().map(|it| it.appointment.state)),
        [State::Booked, State::Cancelled]
    );
}

#[tokio::test(start_paused = true)]
async fn a_no_show_is_not_moved_to_where_it_was() {
    let (mut dock, id, _) = Dock::with_an_appointment().await;
    dock.wait_until(605).await;
    dock.marks(&id, json!({"state": "no_show"})).await.unwrap();
    assert_refused(dock.owner_moves(&id, json!({"minutes": 60})).await, "set it to booked");
    assert_eq!(dock.owner_moves(&id, json!({"minutes": 90})).await.unwrap().change, ChangeKind::Moved);
}

#[tokio::test(start_paused = true)]
async fn a_visit_counts_towards_the_limit_whatever_its_marks_until_the_owner_shortens_it() {
    let mut dock = Dock::with_two_facilities().await;
    dock.change_f(json!({"limit_per_day": 1})).await;
    let id = dock.book(1, ("A".into(), 120, 60)).await.unwrap().id;
    dock.wait_until(60).await;
    for state in ["completed", "booked"] {
        dock.marks(&id, json!({"state": state})).await.unwrap();
        assert_refused(dock.book(1, ("B".into(), 360, 30)).await, "limit");
    }
    dock.owner_moves(&id, json!({"minutes": 30})).await.unwrap();
    dock.book(1, ("B".into(), 360, 30)).await.unwrap();
    let holdings = dock.desks[0].day("F", DAY).await.unwrap().holdings;
    assert_eq!(Vec::from_iter(holdings.into_iter().map(|it| it.breaks)), [None, None]);
}

#[tokio::test(start_paused = true)]
async fn a_revision_keeps_its_receipt_once_it_has_been_extended_across_midnight() {
    for (start, by_owner, to) in [(1380, false, 1380), (1380, true, 1380), (1440, false, 1410)] {
        let (dock, ..) = Dock::with_an_appointment().await;
        let at = |minute: u32| if minute < 1440 { time(minute) } else { time(0).replace(DAY, "1970-01-06") };
        let request = parse(json!({"facility": "F", "start": at(start), "minutes": 60, "load": "L"}));
        let booked = dock.desks[1].book(&request, None).await.unwrap();
        let (id, to) = (&booked.value.id, json!({"start": at(to), "minutes": 90}));
        if by_owner { dock.owner_moves(id, to).await } else { dock.holder_moves(id, to).await }.unwrap();
        let held = dock.verify(&dock.receipt(1, id, booked.height).await).unwrap();
        assert_eq!((held.start, held.minutes, held.until.is_some()), (at(start), 60, true));
    }
}

#[tokio::test(start_paused = true)]
async fn a_fast_clock_at_the_gate_puts_no_arrival_after_its_completion() {
    let (mut dock, id, _) = Dock::with_an_appointment().await;
    dock.wait_until(600).await;
    for _ in 0..2 {
        dock.marks(&id, json!({"state": "arrived", "at": time(603)})).await.unwrap();
    }
    dock.marks(&id, json!({"state": "completed"})).await.unwrap();
    let now = dock.holders(&id).await;
    assert!(now.arrived_at == now.arrival_marked_at && now.arrived_at <= now.completed_at, "{now:?}");
    assert_eq!(now.sequence, 2);
}

#[tokio::test(start_paused = true)]
async fn a_fast_clocks_correction_of_an_arrival_takes_no_completion_back() {
    let (mut dock, id, _) = Dock::with_an_appointment().await;
    dock.wait_until(600).await;
    dock.marks(&id, json!({"state": "arrived", "at": time(603)})).await.unwrap();
    dock.marks(&id, json!({"state": "completed", "at": time(604)})).await.unwrap();
    assert_refused(dock.marks(&id, json!({"state": "arrived", "at": time(602)})).await, "is fast");
    assert_eq!(dock.state(&id).await, State::Completed);
}

#[tokio::test(start_paused = true)]
async fn an_eviction_that_is_held_up_until_a_visit_is_over_spares_that_visit() {
    for is_of_all in [false, true] {
        let (mut dock, id, _) = Dock::with_an_appointment().await;
        let later = dock.book(1, ("A".into(), 900, 60)).await.unwrap().id;
        dock.wait_until(659).await;
        let evict = async |desk: freight::Freight| {
            if is_of_all {
                return assert_eq!(crate::evicting::evict_all(desk).await, (1, 0));
            }
            let ruling = parse(json!({"state": "evicted"}));
            assert_refused(desk.dock("F").unwrap().rule(&id, &ruling, Some("k")).await, "is over");
        };
        let stall = async |nth| {
            *dock.federation.skipped.lock() += Duration::from_secs(if nth == 0 { 75 } else { 0 });
            dock.federation.reach(dock.brokers[0].client().fresh_height().await.unwrap().plus(3)).await;
        };
        dock.overtaking_broker(0, evict, stall).await;
        let evicted = if is_of_all { State::Evicted } else { State::Booked };
        assert_eq!([dock.state(&id).await, dock.state(&later).await], [State::Booked, evicted]);
    }
}

#[tokio::test(start_paused = true)]
async fn neither_time_nor_an_unrelated_edit_restores_a_stranded_visit() {
    for edit in
        [json!({"time_zone": "Europe/Paris"}), json!({"close": [{"start": time(600), "end": time(630)}]})]
    {
        let (mut dock, id, _) = Dock::with_an_appointment().await;
        dock.change_f(edit).await;
        dock.wait_until(635).await;
        assert!(dock.is_stranded(&id).await);
        dock.change_f(json!({"contact": "555-0101"})).await;
        assert!(dock.is_stranded(&id).await);
        dock.change_f(json!({"time_zone": "UTC", "reopen": true})).await;
        assert!(!dock.is_stranded(&id).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_feeds_last_word_on_a_stop_that_went_to_another_facility_is_its_booking() {
    let dock = Dock::with_two_facilities().await;
    let mut feed = dock.desks[1].feed(None, dock.brokers[1].client().tip().height.into()).await.unwrap();
    for facility in ["F", "G"] {
        for nth in 1..9 {
            let request = parse(json!({"facility": facility, "start": time(60 * nth), "minutes": 60}));
            Box::pin(dock.desks[1].put_stop((&format!("L{nth}"), "1"), &request, None)).await.unwrap();
        }
    }
    let told = crate::untold::cursors::told(&mut feed, 5000).await.into_iter().map(|it| it.appointment);
    let last = std::collections::BTreeMap::from_iter(told.map(|it| (it.load, (it.facility, it.state))));
    assert_eq!(Vec::from_iter(last.into_values()), vec![("G".into(), State::Booked); 8]);
}
