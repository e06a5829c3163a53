//! A facility's doors while its plan is edited and its clock runs. Only in virtual time can a test see appointments end.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use freight::{
    Appointment, AppointmentRequest, Error, Freight, Hours, MoveRequest, Plan, Replaces, SealingKey, Secret,
    Stranding,
};
use harborline_client::{Broker, Client};
use proofs::claims::{
    Amendment, Area, Change, Claims, Entry, Fact, Kind, Lane, Minute, Name, Page, Publication, Resource,
    Span, Tag, Take, Target, Wish,
};
use proofs::codec::List;
use proofs::{BrokerId, Height};
use protocol::Message;
use protocol::wire::{Query, keeper};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::runtime::Builder;
use tokio::time::{sleep, timeout};

use crate::harness::{Federation, Wire, broker_of, key, put, root_of, value};

pub const DAY: &str = "1970-01-05";
const DAY_BEGINS: u64 = 4 * 24 * 60;
/// Doors that are seldom booked, so that the slots can change while appointments go on at the others.
const IDLE: &[&str] = &["C"];

/// An appointment's door, its start in minutes after the day's, and its length.
type Spot = (String, u32, u32);

/// Broker 0 owns the facility, and 1 and 2 are rivals.
pub struct Dock {
    pub federation: Federation,
    pub brokers: Vec<Broker>,
    pub desks: Vec<Freight>,
    now: u32,
}

pub fn time(minute: u32) -> String {
    format!("{DAY}T{:02}:{:02}:00+00:00", minute / 60, minute % 60)
}

pub fn place(door: &str, start: &str, minutes: u32) -> Spot {
    (
        door.to_uppercase(),
        start[11..13].parse::<u32>().unwrap() * 60 + start[14..16].parse::<u32>().unwrap(),
        minutes,
    )
}

/// The first plan's doors are lanes 0 and 1.
pub fn area(lane: u16, start: u32, minutes: u32) -> Area {
    Area {
        span: Span::new(Minute(DAY_BEGINS as u32 + start), minutes).unwrap(),
        lanes: Lane::new(lane).unwrap().into(),
    }
}

pub fn resource() -> Resource {
    Resource { name: Name::new(Kind::Facility, "f").unwrap(), owner: BrokerId(0) }
}

fn overlap(one: &Spot, other: &Spot) -> bool {
    one.0 == other.0 && one.1 < other.1 + other.2 && other.1 < one.1 + one.2
}

pub async fn desk_of(client: &Client, number: u32) -> Freight {
    let root = root_of(number);
    let secret = Secret::new(&root, Some(SealingKey::of_root(&root.seed())));
    Freight::open(broker_of(client, number), secret).await.unwrap()
}

impl Dock {
    pub async fn open() -> Self {
        Self::of(Federation::for_freight().await).await
    }

    async fn of(federation: Federation) -> Self {
        let (brokers, mut desks) =
            (Vec::from_iter((0..3).map(|number| federation.broker(number).0)), Vec::new());
        for (broker, root) in brokers.iter().zip((0..).map(root_of)) {
            let secret = Secret::new(&root, Some(SealingKey::of_root(&root.seed())));
            desks.push(Freight::open(broker.clone(), secret).await.unwrap());
        }
        let mut dock = Self { federation, brokers, desks, now: 0 };
        dock.wait_until(0).await;
        dock
    }

    /// Puts the clocks forward to the start of `minute`, and has every broker see that.
    pub async fn wait_until(&mut self, minute: u32) {
        let wanted = (DAY_BEGINS + u64::from(minute)) * 60_000;
        let gap = wanted.checked_sub(self.federation.time().0).expect("no minute's steps take a minute");
        *self.federation.skipped.lock() += Duration::from_millis(gap);
        for broker in &self.brokers {
            while broker.client().tip().time.0 < wanted {
                put(broker, "dock/tick", "tock").await;
            }
        }
        self.now = minute;
    }

    pub async fn edit(
        &self,
        doors: &[&str],
        slot_minutes: u32,
        stranding: Stranding,
    ) -> Result<Vec<String>, Error> {
        let [mon, tue, wed, thu, fri, sat, sun] = [(); 7].map(|()| vec!["00:00".into(), "24:00".into()]);
        let plan = Plan {
            name: "F".into(),
            time_zone: "UTC".into(),
            slot_minutes,
            doors: doors.iter().map(|&door| door.into()).collect(),
            hours: Hours { mon, tue, wed, thu, fri, sat, sun },
            closures: Vec::new(),
            ..Default::default()
        };
        let saved = self.desks[0].put_facility("F", &plan, Replaces::Any, stranding, None).await?;
        Ok(saved.value.stranded.into_iter().filter_map(|holding| holding.id).collect())
    }

    pub async fn book(&self, broker: usize, (door, start, minutes): Spot) -> Result<Appointment, Error> {
        // With an earlier call's load, this would find that call's appointment.
        let request =
            AppointmentRequest::new("F", &time(start), minutes, &format!("L{}", self.federation.time().0));
        Ok(self.desks[broker].book(&AppointmentRequest { door: Some(door), ..request }, None).await?.value)
    }

    /// Has `broker` sign `claims` whatever the pages hold, as a modified client would.
    pub async fn sign(&self, broker: usize, claims: Claims) -> Result<(), harborline_client::Error> {
        self.brokers[broker].client().fresh_height().await?;
        let body = async |tx: harborline_client::Tx| {
            tx.claim(claims.clone());
            Ok(())
        };
        self.brokers[broker].request().transact(body).await.map(drop)
    }

    pub async fn take(&self, broker: usize, tag: Tag, Area { span, lanes }: Area) {
        let take =
            Take { resource: resource(), tag, hold: None, wishes: List::first_of(Wish::new(span, lanes, 1)) };
        self.sign(broker, fixtures::claims::taking([take])).await.unwrap();
    }

    pub async fn amend(
        &self,
        broker: usize,
        holder: u32,
        changes: Vec<Change>,
    ) -> Result<(), harborline_client::Error> {
        let (page, holder) = (Page::of(Minute(DAY_BEGINS as u32)), BrokerId(holder));
        let amendment = |change| Amendment { resource: resource(), page, holder, change, is_guarded: false };
        self.sign(broker, fixtures::claims::amending(changes.into_iter().map(amendment))).await
    }

    /// The owner saves a plan that makes no sense.
    pub async fn spoil(&self) {
        self.publish("{").await;
    }

    /// The owner saves `plan` and tells no one, as a modified client would.
    pub async fn publish(&self, plan: &str) {
        let (name, plan) = (resource().name, value(plan));
        let plans =
            List::first_of([Publication { name, page: None, plan, listing: None, lanes: List::default() }]);
        self.sign(0, Claims { plans, ..Claims::default() }).await.unwrap();
    }

    async fn entries(&self) -> Vec<Entry> {
        let listing = self.brokers[0].client().list(&resource().folder(), Height(0)).await.unwrap();
        listing.rows.iter().filter_map(Entry::parse).map(|(_, entry)| entry).collect()
    }

    /// Every claim that `holder` has made, oldest first.
    pub async fn targets(&self, holder: u32) -> Vec<Target> {
        let is_its =
            |entry: &Entry| entry.holder == BrokerId(holder) && matches!(entry.fact, Fact::Claim { .. });
        self.entries().await.into_iter().filter(is_its).map(|entry| Target::Claim(entry.position)).collect()
    }

    /// The day's holdings. An id that is shown twice is an appointment in pieces.
    pub async fn shown(&self) -> Vec<(String, Spot)> {
        let holdings = self.desks[0].day("F", DAY).await.unwrap().holdings.into_iter();
        let mut shown =
            Vec::from_iter(holdings.map(|it| (it.id.unwrap(), place(&it.door, &it.start, it.minutes))));
        shown.sort();
        shown
    }
}

#[tokio::test(start_paused = true)]
async fn a_door_that_comes_back_with_shorter_cells_is_not_given_twice_in_an_appointments_last_quarter_of_an_hour()
 {
    let mut dock = Dock::open().await;
    dock.edit(&["A", "B"], 30, Stranding::Refuse).await.unwrap();
    dock.book(1, ("B".into(), 30, 30)).await.unwrap();
    dock.edit(&["A"], 30, Stranding::Allow).await.unwrap();
    dock.edit(&["A"], 5, Stranding::Refuse).await.unwrap();
    dock.wait_until(52).await;
    dock.edit(&["A", "B"], 5, Stranding::Refuse).await.unwrap();
    assert!(
        matches!(dock.book(2, ("B".into(), 55, 5)).await, Err(Error::Taken(_))),
        "the door is given twice"
    );
    dock.book(2, ("B".into(), 60, 5)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_past_day_is_shown_as_it_was_booked_at_a_door_that_has_come_back_with_other_cells() {
    for (old, new, start) in [(30, 5, 30), (5, 30, 35)] {
        let (mut dock, booked) = (Dock::open().await, ("B".to_owned(), start, old));
        dock.edit(&["A", "B"], old, Stranding::Refuse).await.unwrap();
        let id = dock.book(1, booked.clone()).await.unwrap().id;
        dock.edit(&["A"], old, Stranding::Allow).await.unwrap();
        dock.edit(&["A"], new, Stranding::Refuse).await.unwrap();
        dock.wait_until(60).await;
        dock.edit(&["A", "B"], new, Stranding::Refuse).await.unwrap();
        assert_eq!(dock.shown().await, [(id, booked)]);
    }
}

/// An appointment of one `slot` is booked, and its door goes and comes back. A rival claims some of its time after step `turn`.
async fn forge_at(
    turn: u32,
    (slot, start, other_slot, false_start, false_length): (u32, u32, u32, u32, u32),
) {
    let (mut dock, booked, mut id) = (Dock::open().await, ("B".to_owned(), start, slot), String::new());
    for step in 0..6 {
        match step {
            0 => _ = dock.edit(&["A", "B"], other_slot, Stranding::Refuse).await.unwrap(),
            1 => _ = dock.edit(&["A", "B"], slot, Stranding::Refuse).await.unwrap(),
            2 => id = dock.book(1, booked.clone()).await.unwrap().id,
            3 => _ = dock.edit(&["A"], slot, Stranding::Allow).await.unwrap(),
            4 => {
                dock.wait_until(15).await;
                dock.edit(&["A"], other_slot, Stranding::Refuse).await.unwrap();
            }
            _ => {
                dock.wait_until(60).await;
                dock.edit(&["A", "B"], other_slot, Stranding::Refuse).await.unwrap();
            }
        }
        if step == turn {
            dock.take(2, Tag([0xff; 10]), area(1, false_start, false_length)).await;
        }
        if step >= 2 {
            let holdings = dock.desks[0].day("F", DAY).await.unwrap().holdings;
            assert!(holdings.iter().all(|holding| !holding.disputed));
            let mut shown = dock.shown().await;
            shown.retain(|(_, place)| overlap(place, &booked));
            assert_eq!(shown, [(id.clone(), booked.clone())], "forged at step {turn}, read at {step}");
        }
    }
}

#[test]
fn a_rivals_later_claim_hides_no_appointment_whenever_it_is_made() {
    for case in [(5, 35, 30, 30, 15), (30, 30, 5, 35, 5)] {
        for turn in 2..6 {
            // A federation runs for as long as its runtime, and would slow all that follow it.
            let runtime = Builder::new_current_thread().enable_all().start_paused(true).build().unwrap();
            runtime.block_on(forge_at(turn, case));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_rivals_write_hides_no_appointment_after_the_plan_is_made_anew_or_changed_there_and_back() {
    for (is_spoilt, slots) in [(true, &[15][..]), (false, &[15, 5])] {
        let (mut dock, booked) = (Dock::open().await, ("B".to_owned(), 35, 5));
        dock.edit(&["B"], 5, Stranding::Refuse).await.unwrap();
        let id = dock.book(1, booked.clone()).await.unwrap().id;
        dock.wait_until(if is_spoilt { 46 } else { 41 }).await;
        if is_spoilt {
            dock.spoil().await;
        }
        for slot in slots {
            dock.edit(&["B"], *slot, Stranding::Refuse).await.unwrap();
        }
        dock.take(2, Tag([0xff; 10]), area(0, 30, 15)).await;
        let mut shown = dock.shown().await;
        shown.retain(|(_, place)| overlap(place, &booked));
        assert_eq!(shown, [(id, booked)]);
    }
}

/// Drops each transaction with claims, and says so in `is_held_up`.
pub fn hold_up_claims(wire: &Wire, is_held_up: &Arc<AtomicBool>) {
    let noted = is_held_up.clone();
    wire.tamper(move |_, message| match &message {
        Message::Submit { transactions, .. }
            if transactions.iter().any(|it| it.transaction.claims().is_some()) =>
        {
            noted.store(true, Relaxed);
            Vec::new()
        }
        _ => vec![message],
    });
}

/// Moves a long appointment, and holds the move's transaction back until `meanwhile` is done. The move must then be refused
/// and write no claim, and a repeat must end the same.
async fn overtake_a_move(request_key: Option<&str>, meanwhile: impl AsyncFnOnce(&mut Dock, &str)) -> Error {
    let mut dock = Dock::open().await;
    dock.edit(&["A", "B"], 5, Stranding::Refuse).await.unwrap();
    let before = dock.book(1, ("B".into(), 35, 480)).await.unwrap();
    let (client, wire) = dock.federation.client();
    let (mover, is_held_up) = (desk_of(&client, 1).await, Arc::new(AtomicBool::new(false)));
    hold_up_claims(&wire, &is_held_up);
    let to = MoveRequest {
        start: time(540),
        door: None,
        minutes: Some(5),
        replaces: Some(before.version),
        give_up_approval: false,
    };
    let meanwhile = timeout(Duration::from_secs(60), async {
        while !is_held_up.load(Relaxed) {
            sleep(Duration::from_millis(10)).await;
        }
        meanwhile(&mut dock, &before.id).await;
        let state = (dock.entries().await, dock.shown().await);
        wire.tamper(|_, message| vec![message]);
        state
    });
    let (moved, state) = tokio::join!(mover.move_to(&before.id, &to, request_key), meanwhile);
    let refusal = moved.unwrap_err();
    let repeated = mover.move_to(&before.id, &to, request_key).await.unwrap_err();
    assert_eq!(format!("{repeated:?}"), format!("{refusal:?}"), "a repeat gives the first result");
    assert_eq!((dock.entries().await, dock.shown().await), state.expect("the move was not held up"));
    refusal
}

#[tokio::test(start_paused = true)]
async fn a_move_that_a_colleague_overtakes_is_a_conflict_and_has_written_nothing() {
    for request_key in [None, Some("move")] {
        let colleague = async |dock: &mut Dock, id: &str| {
            let to = MoveRequest {
                start: time(40),
                door: None,
                minutes: None,
                replaces: None,
                give_up_approval: false,
            };
            dock.desks[1].move_to(id, &to, None).await.unwrap();
        };
        let refusal = overtake_a_move(request_key, colleague).await;
        assert!(matches!(refusal, Error::Conflict(_)), "{refusal:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_move_that_is_held_up_until_its_door_has_come_back_leaves_the_past_day_as_it_was() {
    let owner = async |dock: &mut Dock, id: &str| {
        dock.edit(&["A"], 5, Stranding::Allow).await.unwrap();
        dock.edit(&["A"], 30, Stranding::Refuse).await.unwrap();
        dock.wait_until(600).await;
        dock.edit(&["A", "B"], 30, Stranding::Refuse).await.unwrap();
        assert_eq!(dock.shown().await, [(id.to_owned(), ("B".into(), 35, 480))]);
    };
    let refusal = overtake_a_move(None, owner).await;
    assert!(matches!(refusal, Error::Conflict(_)), "its stranding has changed its version: {refusal:?}");
}

#[tokio::test(start_paused = true)]
async fn an_appointment_that_has_ended_holds_nothing_after_the_slots_change_there_and_back() {
    let mut dock = Dock::open().await;
    dock.edit(&["A"], 5, Stranding::Refuse).await.unwrap();
    dock.book(1, ("A".into(), 30, 5)).await.unwrap();
    dock.wait_until(36).await;
    for slot in [15, 5] {
        dock.edit(&["A"], slot, Stranding::Refuse).await.unwrap();
    }
    assert_eq!(dock.desks[2].free("F", DAY, None).await.unwrap().free[0].start, time(40));
}

/// Takes steps at random. The model is the appointments that were confirmed, each with its broker.
async fn follow_story(seed: u64, steps: usize) {
    let (mut dock, mut dice) = (Dock::open().await, ChaCha8Rng::seed_from_u64(seed));
    let mut below = move |bound: usize| dice.next_u32() as usize % bound;
    let (mut model, mut story) = (BTreeMap::<String, (usize, Spot)>::new(), format!("seed {seed}"));
    let (mut doors, mut slot): (&[&str], u32) = (&["A", "B"], 15);
    dock.edit(doors, slot, Stranding::Refuse).await.unwrap();
    for step in 1..=steps {
        // Ids are random, so their order would give a seed another story at each run.
        let mut by_place = Vec::from_iter(model.clone());
        by_place.sort_by_key(|(_, (_, place))| place.clone());
        let (now, some) = (dock.now, by_place.into_iter().nth(below(model.len().max(1))));
        // A door that is gone is often brought back, since it alone can hold cells of another length.
        let reopens = doors.len() == 1 && below(4) == 0;
        let start = (now / slot + 1 + below(2) as u32) * slot;
        let wish = (
            doors[below(doors.len())].to_owned(),
            start,
            slot * (1 + u32::from(slot < 15) * below(3) as u32),
        );
        let is_free_for =
            |id: &str| model.iter().all(|(other, (_, held))| other == id || !overlap(held, &wish));
        match (if reopens { 3 } else { below(12) }, some) {
            (kind, _) if kind < 3 || step % 10 == 0 || kind > 7 && doors == IDLE => {
                dock.wait_until(now + 1 + below(5) as u32).await;
                story += &format!("\nit is minute {}", dock.now);
            }
            (3..7, _) => {
                let (some_doors, some_slot) =
                    ([&["A"][..], &["A", "B"], IDLE, IDLE][below(4)], [5, 5, 10, 15, 15, 30][below(6)]);
                let new = match below(5) {
                    _ if reopens => (&["A", "B"][..], slot),
                    _ if doors == IDLE => (doors, if slot.is_multiple_of(15) { 5 } else { some_slot }),
                    0 => (some_doors, some_slot),
                    1 | 2 => (some_doors, slot),
                    _ => (doors, some_slot),
                };
                let stranding = if below(4) == 0 { Stranding::Refuse } else { Stranding::Allow };
                let is_made_anew = below(16) == 0;
                if is_made_anew {
                    dock.spoil().await;
                }
                // A booking that suits every slot length may race the edit.
                let (races, delay) = (below(8) == 0, Duration::from_millis(below(500) as u64));
                let racer = (wish.0.clone(), (now / 30 + 1) * 30, 30);
                let race = async {
                    sleep(delay).await;
                    if races { dock.book(1, racer.clone()).await.ok() } else { None }
                };
                let edit = async {
                    sleep(Duration::from_millis(if races { 400 } else { 0 })).await;
                    dock.edit(new.0, new.1, stranding).await
                };
                let (saved, raced) = tokio::join!(edit, race);
                if let Some(placed) = raced {
                    story += &format!("\nrace {racer:?}: {}", placed.id);
                    assert!(
                        model.values().all(|(_, held)| !overlap(held, &racer)),
                        "a door is given twice in {story}"
                    );
                    model.insert(placed.id, (1, racer));
                }
                story += &format!("\nedit {new:?} {stranding:?}, anew {is_made_anew}: {saved:?}");
                let lacks =
                    |(door, start, minutes): &Spot| !new.0.contains(&&**door) && start + minutes > now;
                let stranded =
                    Vec::from_iter(model.iter().filter(|it| lacks(&it.1.1)).map(|it| it.0.clone()));
                match saved {
                    Ok(mut listed) => {
                        listed.sort();
                        assert!(
                            stranding == Stranding::Refuse || listed == stranded,
                            "{stranded:?} in {story}"
                        );
                        let is_new = |id: &String| !is_made_anew && doors.contains(&&*model[id].1.0);
                        assert!(stranding == Stranding::Allow || !stranded.iter().any(is_new), "{story}");
                        (doors, slot) = new;
                        for (broker, held) in model.values().filter(|it| doors.contains(&&*it.1.0)) {
                            let last = (held.0.clone(), (held.1 + held.2 - 1) / slot * slot, slot);
                            let is_given = last.1 > now && dock.book(3 - broker, last).await.is_ok();
                            assert!(!is_given, "the end of {held:?} is given twice in {story}");
                        }
                    }
                    Err(Error::Strands(_)) if !stranded.is_empty() => {}
                    Err(error) => panic!("{error} in {story}"),
                }
            }
            (7 | 8, Some((id, (broker, held)))) if held.1 + held.2 <= now => {
                let refusal = dock.desks[broker].cancel(&id, None, None).await.unwrap_err();
                assert!(refusal.to_string().contains("has ended"), "{refusal} in {story}");
            }
            (7, Some((id, (broker, _)))) => {
                dock.desks[broker].cancel(&id, None, None).await.unwrap();
                story += &format!("\ncancel {id}");
                model.remove(&id);
            }
            (kind, some) => {
                let (id, broker, ended) = match some.filter(|_| kind == 8) {
                    Some((id, (broker, _))) => {
                        let (start, door, minutes) = (time(wish.1), Some(wish.0.clone()), Some(wish.2));
                        let to =
                            MoveRequest { start, door, minutes, replaces: None, give_up_approval: false };
                        let moved = dock.desks[broker].move_to(&id, &to, None).await;
                        (id, broker, moved.map(|saved| saved.value))
                    }
                    None => (String::new(), 1 + step % 2, dock.book(1 + step % 2, wish.clone()).await),
                };
                story += &format!("\nplace {id} at {wish:?}: {:?}", ended.as_ref().map(|it| &it.id));
                match (ended, is_free_for(&id)) {
                    (Ok(placed), true) => _ = model.insert(placed.id, (broker, wish)),
                    (Ok(_), false) => panic!("a door is given twice in {story}"),
                    (Err(Error::Taken(_)), false) => {}
                    (Err(error), _) => panic!("{error} in {story}"),
                }
            }
        }
        let booked = Vec::from_iter(model.iter().map(|(id, (_, place))| (id.clone(), place.clone())));
        assert_eq!(dock.shown().await, booked, "{story}");
        if step % 4 == 0 {
            let free = dock.desks[0].free("F", DAY, None).await.unwrap().free;
            let starts = (dock.now / slot + 1..24 * 60 / slot).map(|number| number * slot);
            let places = starts.flat_map(|at| doors.iter().map(move |door| (door.to_string(), at, slot)));
            let unbooked = places.filter(|place| booked.iter().all(|(_, held)| !overlap(held, place)));
            assert!(free.iter().map(|it| place(&it.door, &it.start, slot)).eq(unbooked), "free in {story}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_run_of_edits_gives_a_door_twice_or_changes_what_the_day_shows() {
    // About one seed in six brings a door back in an appointment's last ten minutes. Seed 15 does.
    for seed in [4, 15] {
        follow_story(seed, 120).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_no_show_cannot_erase_itself() {
    let mut dock = Dock::open().await;
    dock.edit(&["A"], 30, Stranding::Refuse).await.unwrap();
    dock.desks[0].put_trailer("T", DAY, 4, Replaces::Any, None).await.unwrap();
    let id = dock.book(1, ("A".into(), 60, 60)).await.unwrap().id;
    let pallets = freight::SpaceRequest { pallets: 4, load: "L".into(), details: None };
    let space = dock.desks[1].book_space("T", DAY, &pallets, None).await.unwrap().value.id.unwrap();
    let shown = dock.shown().await;

    dock.wait_until(120).await;
    for key in [None, Some("early")] {
        crate::full_pages::assert_refused(dock.desks[1].cancel(&id, None, key).await, "has ended");
    }
    // Until twelve hours after its end, a late truck that has no mark can be moved.
    dock.wait_until(120 + 12 * 60).await;
    let to =
        MoveRequest { start: time(1200), door: None, minutes: None, replaces: None, give_up_approval: false };
    for [on, off] in [[None; 2], [Some("on"), Some("off")]] {
        let acme = &dock.desks[1];
        for refusal in
            [acme.move_to(&id, &to, on).await.unwrap_err(), acme.cancel(&id, None, off).await.unwrap_err()]
        {
            assert!(matches!(&refusal, Error::Conflict(why) if why.contains("has ended")), "{refusal}");
        }
    }
    dock.wait_until(36 * 60).await;
    assert!(matches!(dock.desks[1].release_space("T", DAY, &space, None).await, Err(Error::Invalid(_))));
    assert_eq!((dock.shown().await, dock.desks[0].trailer("T", DAY).await.unwrap().free), (shown, 0));
}

#[tokio::test(start_paused = true)]
async fn a_rival_that_gives_each_of_many_cells_a_record_does_not_keep_a_day_from_a_slow_link() {
    const CELLS: usize = 1000;
    let dock = Dock::of(Federation::for_freight_on_version_1().await).await;
    let plan = r#"{"id": "F", "plan": {
        "name": "F", "time_zone": "UTC", "slot_minutes": 30, "doors": ["A"], "hours": {"mon": ["00:00", "24:00"]}
    }}"#;
    put(&dock.brokers[0], "facility/f/plan", plan).await;
    let cell = |n| (key(&format!("facility/f/{DAY}T01:00Z x{n}")), Some(value(&format!("{n:020}"))));
    for cells in Vec::from_iter((1..=CELLS).map(cell)).chunks(100) {
        dock.brokers[2].request().put(cells).await.unwrap();
    }

    // Each of the rival's rows takes as long as one of 16 KiB does at 2.6 Mbit/s.
    let (asked, mut delays) = (Arc::new(AtomicUsize::new(0)), BTreeMap::new());
    let counted = asked.clone();
    let client = dock.federation.slow_client(move |peer, message| match message {
        Message::Ask { id, query: Query::Keeper(keeper::Query::Read { keys, .. }), .. } => {
            let rows = keys.iter().filter(|key| key.as_str().starts_with("@b2/")).count();
            counted.fetch_add(rows, Relaxed);
            delays.insert((peer, *id), Duration::from_millis(50) * rows as u32);
            Duration::ZERO
        }
        Message::Answer { id, .. } => delays.remove(&(peer, *id)).unwrap_or_default(),
        _ => Duration::ZERO,
    });
    let owner = desk_of(&client, 0).await;
    let free = owner.free("F", DAY, None).await.map(|doors| doors.free.len());
    assert_eq!((free.ok(), asked.load(Relaxed)), (Some(47), 0), "what is free rests on no record");
    assert_eq!(owner.day("F", DAY).await.unwrap().holdings.len(), CELLS);
}

#[tokio::test(start_paused = true)]
async fn a_note_that_a_move_overtakes_never_calls_its_appointment_stranded() {
    let dock = Dock::open().await;
    dock.edit(&["A"], 30, Stranding::Refuse).await.unwrap();
    // The owner's first transaction has the plan, and its second a note for the booking that raced the plan.
    let ((client, wire), [sent, passed]) =
        (dock.federation.client(), [(); 2].map(|()| Arc::new(AtomicUsize::new(0))));
    let (noted, gate) = (sent.clone(), passed.clone());
    wire.tamper(move |_, message| {
        let Message::Submit { transactions, .. } = &message else { return vec![message] };
        let claims = transactions.iter().filter_map(|it| it.transaction.claims());
        let nth = claims.map(|claims| 1 + usize::from(claims.plans.is_empty())).max().unwrap_or(0);
        noted.fetch_max(nth, Relaxed);
        Vec::from_iter((nth <= gate.load(Relaxed)).then_some(message))
    });
    let until_sent = async |nth| {
        while sent.load(Relaxed) < nth {
            sleep(Duration::from_millis(10)).await;
        }
    };
    let holder = timeout(Duration::from_secs(60), async {
        until_sent(1).await;
        let id = dock.book(1, ("A".into(), 60, 60)).await.unwrap().id;
        passed.store(1, Relaxed);
        until_sent(2).await;
        let to = MoveRequest {
            start: time(90),
            door: None,
            minutes: Some(30),
            replaces: None,
            give_up_approval: false,
        };
        dock.desks[1].move_to(&id, &to, None).await.unwrap();
        passed.store(2, Relaxed);
        id
    });
    let close = vec![freight::Closure { start: time(60), end: time(90), door: None }];
    let (owner, changes) = (desk_of(&client, 0).await, freight::PlanChanges { close, ..Default::default() });
    let (edited, id) =
        tokio::join!(owner.change_facility("F", &changes, Replaces::Any, Stranding::Allow, None), holder);
    edited.unwrap();
    let revisions = dock.desks[1].history(&id.unwrap()).await.unwrap().revisions;
    let changes = Vec::from_iter(revisions.iter().map(|it| it.appointment.change.to_string()));
    assert_eq!(changes, ["booked", "moved"]);
}

#[tokio::test(start_paused = true)]
async fn a_change_that_was_signed_in_time_is_refused_in_a_block_that_is_too_late() {
    let mut dock = Dock::open().await;
    dock.edit(&["A"], 30, Stranding::Refuse).await.unwrap();
    dock.desks[0].put_trailer("T", DAY, 4, Replaces::Any, None).await.unwrap();
    let pallets = freight::SpaceRequest { pallets: 4, load: "L".into(), details: None };
    let space = dock.desks[1].book_space("T", DAY, &pallets, None).await.unwrap().value.id.unwrap();
    let mut ids = Vec::new();
    for start in [60, 180, 300, 900] {
        ids.push(dock.book(1, ("A".into(), start, 60)).await.unwrap().id);
    }
    let (shown, (client, wire)) = (dock.shown().await, dock.federation.client());
    let (acme, is_held_up) = (desk_of(&client, 1).await, Arc::new(AtomicBool::new(false)));
    let to = |start| MoveRequest {
        start: time(start),
        door: None,
        minutes: None,
        replaces: None,
        give_up_approval: false,
    };
    let change = async |nth| match nth {
        0 => acme.cancel(&ids[0], None, None).await.map(drop),
        1 => acme.cancel(&ids[1], None, Some("off")).await.map(drop),
        2 => acme.move_to(&ids[3], &to(480), None).await.map(drop),
        3 => acme.move_to(&ids[2], &to(1200), None).await.map(drop),
        _ => acme.release_space("T", DAY, &space, None).await.map(drop),
    };
    let cases = [
        (120, "has ended"),
        (240, "has ended"),
        (480, "in the past"),
        (360 + 12 * 60, "has ended"),
        (36 * 60, "in the past"),
    ];
    for (nth, (deadline, words)) in cases.into_iter().enumerate() {
        hold_up_claims(&wire, &is_held_up);
        let meanwhile = timeout(Duration::from_secs(60), async {
            while !is_held_up.load(Relaxed) {
                sleep(Duration::from_millis(10)).await;
            }
            dock.wait_until(deadline).await;
            wire.tamper(|_, message| vec![message]);
            is_held_up.store(false, Relaxed);
        });
        let (first, held_up) = tokio::join!(change(nth), meanwhile);
        held_up.expect("the change was not held up");
        for answer in [first, change(nth).await] {
            assert!(answer.as_ref().is_err_and(|why| why.to_string().contains(words)), "{nth}: {answer:?}");
        }
    }
    assert_eq!((dock.shown().await, dock.desks[0].trailer("T", DAY).await.unwrap().free), (shown, 0));
}

#[tokio::test(start_paused = true)]
async fn a_rivals_overlap_does_not_hold_up_a_day_whose_old_plan_is_in_a_block_that_no_one_gives() {
    let dock = Dock::of(Federation::for_freight_on_version_1().await).await;
    let save_plan = async |doors: &str| {
        let plan = format!(
            r#"{{"name": "F", "time_zone": "UTC", "slot_minutes": 5, "doors": {doors}, "hours": {{"mon": ["00:00", "24:00"]}}}}"#
        );
        put(&dock.brokers[0], "facility/f/plan", &format!(r#"{{"id": "F", "plan": {plan}}}"#)).await;
    };
    save_plan(r#"["A", "B"]"#).await;
    for (broker, start, minutes) in [(1, time(35), 5), (2, time(30), 15)] {
        let (id, writer) = (broker.to_string().repeat(20), &dock.brokers[broker]);
        let record = format!(
            r#"{{"id": "{id}", "facility": "F", "door": "B", "start": "{start}", "minutes": {minutes},
                "cell_minutes": {minutes}, "state": "booked", "sequence": 0}}"#
        );
        put(writer, &format!("facility/f/{}Z b", &start[..16]), &id).await;
        put(writer, &format!("@b{broker}/.freight/appointments/{id}"), &record).await;
    }
    save_plan(r#"["A"]"#).await;

    let (client, wire) = dock.federation.client();
    wire.tamper(|_, message| match message {
        Message::Ask { query: Query::Share(_) | Query::Archive(_), .. } => Vec::new(),
        message => vec![message],
    });
    let owner = desk_of(&client, 0).await;
    let day = timeout(Duration::from_secs(10), owner.day("F", DAY)).await.expect("the day is held up");
    assert_eq!(Vec::from_iter(day.unwrap().holdings.iter().map(|it| it.disputed)), [true, true]);
}

#[tokio::test(start_paused = true)]
async fn a_request_that_needs_a_long_search_for_old_runs_is_soon_told_so_and_succeeds_after_it() {
    let dock = Dock::of(Federation::on_version_1_with_epochs_of(20).await).await;
    dock.federation.is_ready.store(true, Relaxed);
    while !freight::is_written_under(dock.brokers[0].client().tip().protocol) {
        put(&dock.brokers[0], "dock/tick", "tock").await;
    }
    let (client, wire) = dock.federation.client();
    wire.tamper(|_, message| match message {
        Message::Ask { query: Query::Keeper(keeper::Query::Chunk { .. }), .. } => Vec::new(),
        message => vec![message],
    });
    let owner = desk_of(&client, 0).await;
    let offer = || Box::pin(owner.put_trailer("T", DAY, 4, Replaces::Any, Some("run")));
    let first = timeout(Duration::from_secs(10), offer()).await.expect("the request is left waiting");
    assert!(first.as_ref().is_err_and(|why| why.to_string().contains("has searched 0 of")), "{first:?}");
    wire.tamper(|_, message| vec![message]);
    offer().await.unwrap();
}
