//! A facility's doors while its plan is edited and its clock runs. Only in virtual time can a test see appointments end.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use freight::{
    Appointment, AppointmentRequest, Error, Freight, Hours, MoveRequest, Plan, Replaces, SealingKey, Secret,
    Stranding,
};
use harborline_client::{Broker, Client};
use proofs::BrokerId;
use proofs::codec::{self, List};
use proofs::registry::{Card, Order};
use protocol::message::Question;
use protocol::{Message, keeper};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::runtime::Builder;
use tokio::time::{sleep, timeout};

use crate::harness::{Federation, broker_of, key, put, root_of, value};

const DAY: &str = "1970-01-05";
const DAY_BEGINS: u64 = 4 * 24 * 60;
/// Doors that are seldom booked, so that the slots can change while appointments go on at the others.
const IDLE: &[&str] = &["C"];

/// An appointment's door, its start in minutes after the day's, and its length.
type Place = (String, u32, u32);

/// Broker 0 owns the facility, and 1 and 2 are rivals.
struct Dock {
    federation: Federation,
    brokers: Vec<Broker>,
    desks: Vec<Freight>,
    now: u32,
}

fn time(minute: u32) -> String {
    format!("{DAY}T{:02}:{:02}:00+00:00", minute / 60, minute % 60)
}

fn place(door: &str, start: &str, minutes: u32) -> Place {
    (
        door.to_uppercase(),
        start[11..13].parse::<u32>().unwrap() * 60 + start[14..16].parse::<u32>().unwrap(),
        minutes,
    )
}

fn overlap(one: &Place, other: &Place) -> bool {
    one.0 == other.0 && one.1 < other.1 + other.2 && other.1 < one.1 + one.2
}

async fn desk_of(client: &Client, number: u32) -> Freight {
    let root = root_of(number);
    let secret = Secret::new(&root, Some(SealingKey::of_root(&root.seed())));
    Freight::open(broker_of(client, number), secret).await.unwrap()
}

impl Dock {
    async fn open() -> Self {
        let federation = Federation::for_freight().await;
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
    async fn wait_until(&mut self, minute: u32) {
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

    async fn edit(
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
        };
        let saved = self.desks[0].put_facility("F", &plan, Replaces::Any, stranding, None).await?;
        Ok(saved.value.stranded.into_iter().filter_map(|holding| holding.id).collect())
    }

    async fn book(&self, broker: usize, (door, start, minutes): Place) -> Result<Appointment, Error> {
        let request = AppointmentRequest::new("F", &time(start), minutes, "L");
        Ok(self.desks[broker].book(&AppointmentRequest { door: Some(door), ..request }, None).await?.value)
    }

    /// Broker 2 writes a cell at door B, with a record that gives its length and that holds up no edit.
    async fn forge(&self, start: u32, minutes: u32) {
        let (id, start) = (format!("{start:020}"), time(start));
        let record = format!(
            r#"{{"id":"{id}","facility":"F","door":"B","start":"{start}","minutes":{minutes},
            "cell_minutes":{minutes},"state":"cancelled","sequence":0}}"#
        );
        let writes = [
            (key(&format!("facility/f/{}Z b", &start[..16])), Some(value(&id))),
            (key(&format!("@b2/.freight/appointments/{id}")), Some(value(&record))),
        ];
        self.brokers[2].request().put(&writes).await.unwrap();
    }

    /// The day's holdings. An id that is shown twice is an appointment in pieces.
    async fn shown(&self) -> Vec<(String, Place)> {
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
    let back = dock.edit(&["A", "B"], 5, Stranding::Refuse).await;
    assert!(dock.book(2, ("B".into(), 55, 5)).await.is_err(), "the door is given twice");
    assert!(matches!(back, Err(Error::Conflict(_))), "{back:?}");
    dock.wait_until(60).await;
    dock.edit(&["A", "B"], 5, Stranding::Refuse).await.unwrap();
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

#[tokio::test(start_paused = true)]
async fn a_rivals_false_record_does_not_show_it_at_a_door_that_another_held() {
    for (slot, true_start, false_start, false_length) in [(5, 35, 30, 15), (15, 30, 35, 5)] {
        let (mut dock, id) = (Dock::open().await, "f".repeat(20));
        dock.edit(&["A"], slot, Stranding::Refuse).await.unwrap();
        let start = time(false_start);
        let record = format!(
            r#"{{"id":"{id}","facility":"F","door":"A","start":"{start}","minutes":{false_length},
            "cell_minutes":{false_length},"state":"booked","sequence":0}}"#
        );
        let writes = [
            (key(&format!("facility/f/{}Z a", &start[..16])), Some(value(&id))),
            (key(&format!("@b2/.freight/appointments/{id}")), Some(value(&record))),
        ];
        dock.brokers[2].request().put(&writes).await.unwrap();
        dock.book(1, ("A".into(), true_start, slot)).await.unwrap();
        let before = dock.shown().await;
        dock.wait_until(60).await;
        dock.edit(&["A", "B"], slot, Stranding::Refuse).await.unwrap();
        assert_eq!(dock.shown().await, before);
    }
}

#[tokio::test(start_paused = true)]
async fn a_rivals_write_within_a_past_appointment_does_not_hide_it_at_a_door_that_has_come_back() {
    let (mut dock, booked) = (Dock::open().await, ("B".to_owned(), 35, 5));
    dock.edit(&["A", "B"], 5, Stranding::Refuse).await.unwrap();
    let id = dock.book(1, booked.clone()).await.unwrap().id;
    dock.edit(&["A"], 5, Stranding::Allow).await.unwrap();
    dock.edit(&["A"], 30, Stranding::Refuse).await.unwrap();
    dock.wait_until(60).await;
    dock.edit(&["A", "B"], 30, Stranding::Refuse).await.unwrap();
    put(&dock.brokers[2], &format!("facility/f/{DAY}T00:30Z b"), &"f".repeat(20)).await;
    let shown = dock.shown().await;
    assert!(shown.contains(&(id, booked)), "the appointment is misread: {shown:?}");
}

/// An appointment of one `slot` is booked, and its door goes and comes back. A rival forges a cell after step `turn`.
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
                // As a move does if its cells are crowded, and then it may fail.
                put(&dock.brokers[1], &format!("facility/f/{}Z b", &time(start)[..16]), &id).await;
            }
            _ => {
                dock.wait_until(60).await;
                dock.edit(&["A", "B"], other_slot, Stranding::Refuse).await.unwrap();
            }
        }
        if step == turn {
            dock.forge(false_start, false_length).await;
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
fn a_rivals_cell_of_the_other_length_hides_no_appointment_whenever_it_is_written() {
    for case in [(5, 35, 30, 30, 15), (30, 30, 5, 35, 5)] {
        for turn in 0..6 {
            // A federation runs for as long as its runtime, and would slow all that follow it.
            let runtime = Builder::new_current_thread().enable_all().start_paused(true).build().unwrap();
            runtime.block_on(forge_at(turn, case));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_rivals_write_hides_no_appointment_after_the_plan_is_made_anew_or_changed_there_and_back() {
    for (is_deleted, slots) in [(true, &[15][..]), (false, &[15, 5])] {
        let (mut dock, booked) = (Dock::open().await, ("B".to_owned(), 35, 5));
        dock.edit(&["B"], 5, Stranding::Refuse).await.unwrap();
        let id = dock.book(1, booked.clone()).await.unwrap().id;
        dock.wait_until(if is_deleted { 46 } else { 41 }).await;
        if is_deleted {
            dock.brokers[0].request().put(&[(key("facility/f/plan"), None)]).await.unwrap();
        }
        for slot in slots {
            dock.edit(&["B"], *slot, Stranding::Refuse).await.unwrap();
        }
        put(&dock.brokers[2], &format!("facility/f/{DAY}T00:30Z b"), &"f".repeat(20)).await;
        let mut shown = dock.shown().await;
        shown.retain(|(_, place)| overlap(place, &booked));
        assert_eq!(shown, [(id, booked)]);
    }
}

/// For each bit of `name`, a name that parts from it there, wherever that is printable.
fn forks(name: &str) -> impl Iterator<Item = String> {
    (0..name.len()).flat_map(|at| (0..7).map(move |bit| (at, bit))).filter_map(|(at, bit)| {
        let first = ((name.as_bytes()[at] >> bit) ^ 1) << bit;
        let byte = (first..first + (1 << bit)).find(|byte| (b' '..=b'~').contains(byte) && *byte != b'/')?;
        Some(format!("{}{}~", &name[..at], char::from(byte)))
    })
}

const DOOR: &str = "reefer yard, north side, spot 12";

/// Broker 1 has a long appointment at [`DOOR`], and broker 2 has crowded its cells.
async fn crowded_dock() -> (Dock, Place, String) {
    let (dock, booked) = (Dock::open().await, (DOOR.to_uppercase(), 35, 480));
    dock.edit(&["A", DOOR], 5, Stranding::Refuse).await.unwrap();
    let id = dock.book(1, booked.clone()).await.unwrap().id;
    let cells = (0..96).map(|nth| format!("{}Z {DOOR}", &time(35 + 5 * nth)[..16]));
    let crowd = BTreeSet::from_iter(cells.flat_map(|cell| Vec::from_iter(forks(&cell))));
    let crowd = crowd.iter().map(|name| (key(&format!("facility/f/{name}")), Some(value(""))));
    for writes in Vec::from_iter(crowd).chunks(1000) {
        dock.brokers[2].request().put(writes).await.unwrap();
    }
    // Once those are folded into the shard's tree, every proof of the cells must pass all of them.
    for _ in 0..24 {
        put(&dock.brokers[2], "facility/f/tick", "tock").await;
    }
    (dock, booked, id)
}

/// A request key needs the sealing key that a broker's desk has, and genesis names another.
async fn announce_sealing_key(federation: &Federation, number: u32) {
    let (secret, broker) = (root_of(number), BrokerId(number));
    let (name, announced) = SealingKey::of_root(&secret.seed()).announcement(&format!("b{number}"));
    let card = Card::sign((federation.genesis.id(), broker), &secret, "root".parse().unwrap(), None, None);
    let root = federation.client().0.broker(secret);
    root.order(broker, Order::Enrol { card, may_write: true }).await.unwrap();
    root.request().put(&[(name, Some(announced))]).await.unwrap();
}

/// Has a crowded move refused, by a colleague's change to the appointment's record. That comes once so many of the
/// move's transactions that write have got through. Returns the refusal, and how many cells the move wrote.
async fn overtake_a_crowded_move(passed: usize, request_key: Option<&str>) -> (Error, usize) {
    let (dock, booked, id) = &crowded_dock().await;
    if request_key.is_some() {
        announce_sealing_key(&dock.federation, 1).await;
    }
    let (client, wire) = dock.federation.client();
    let (mover, is_held_up) = (desk_of(&client, 1).await, Arc::new(AtomicBool::new(false)));
    let (noted, mut seen) = (is_held_up.clone(), Vec::new());
    wire.tamper(move |_, message| {
        let Message::Submit { known, transactions } = message else { return vec![message] };
        let transactions = List::first_of(transactions.into_iter().filter(|each| {
            let bytes = codec::encode(&each.transaction);
            if each.transaction.name_count() > 0 && !seen.contains(&bytes) {
                seen.push(bytes.clone());
            }
            let is_late = seen.iter().skip(passed).any(|late| *late == bytes);
            noted.fetch_or(is_late, Relaxed);
            !is_late
        }));
        vec![Message::Submit { known, transactions }]
    });
    let (before, record) =
        (dock.desks[1].appointment(id).await.unwrap(), key(&format!("@b1/.freight/appointments/{id}")));
    let from = dock.brokers[1].client().tip().height;
    let to = MoveRequest { start: time(540), door: None, minutes: Some(5), replaces: Some(before.version) };
    let meanwhile = async {
        while !is_held_up.load(Relaxed) {
            sleep(Duration::from_millis(10)).await;
        }
        sleep(Duration::from_secs(1)).await;
        let read = dock.brokers[1].client().get(std::slice::from_ref(&record), from).await.unwrap();
        let old = String::from_utf8(read.rows[0].value().unwrap().as_bytes().to_vec()).unwrap();
        let sequence = |number: u32| format!(r#""sequence":{number}"#);
        let new = old.replace(&sequence(before.sequence), &sequence(before.sequence + 1));
        put(&dock.brokers[1], record.as_str(), &new).await;
        wire.tamper(|_, message| vec![message]);
    };
    let meanwhile = timeout(Duration::from_secs(60), meanwhile);
    let (moved, overtaken) = tokio::join!(mover.move_to(id, &to, request_key), meanwhile);
    assert!(overtaken.is_ok(), "the move was not held up: {:?}", moved.err());
    let (refusal, stands) = (moved.unwrap_err(), dock.desks[1].appointment(id).await.unwrap());
    assert_eq!((&place(&stands.door, &stands.start, stands.minutes), stands.stranded), (booked, None));
    if request_key.is_some() {
        let repeated = mover.move_to(id, &to, request_key).await;
        assert!(matches!(repeated, Err(Error::Conflict(_))), "a refusal is final: {repeated:?}");
    }
    let cells =
        Vec::from_iter((0..96).map(|nth| key(&format!("facility/f/{}Z {DOOR}", &time(35 + 5 * nth)[..16]))));
    let rows = client.get(&cells, put(&dock.brokers[1], "dock/tick", "tock").await).await.unwrap().rows;
    (refusal, rows.iter().filter(|cell| cell.row().unwrap().position.height > from).count())
}

#[tokio::test(start_paused = true)]
async fn a_crowded_move_is_a_conflict_only_if_it_wrote_no_cell() {
    let early = overtake_a_crowded_move(0, None).await;
    assert!(matches!(early, (Error::Conflict(_), 0)), "{early:?}");
    for request_key in [None, Some("move")] {
        let late = overtake_a_crowded_move(1, request_key).await;
        assert!(matches!(late, (Error::NotMoved(_), 16)), "{late:?}");
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "it has written cells")]
async fn a_crowded_move_that_is_not_saved_has_written_no_cell() {
    assert_eq!(overtake_a_crowded_move(1, None).await.1, 0, "it has written cells");
}

#[tokio::test(start_paused = true)]
async fn a_crowded_move_that_is_held_up_until_its_door_has_come_back_leaves_the_past_day_as_it_was() {
    let (mut dock, booked, id) = crowded_dock().await;
    let (client, wire) = dock.federation.client();
    let (mover, is_held_up) = (desk_of(&client, 1).await, Arc::new(AtomicBool::new(false)));
    let noted = is_held_up.clone();
    wire.tamper(move |_, message| match &message {
        Message::Submit { transactions, .. }
            if transactions.iter().any(|each| each.transaction.name_count() > 0) =>
        {
            noted.store(true, Relaxed);
            Vec::new()
        }
        _ => vec![message],
    });
    let to = MoveRequest { start: time(540), door: None, minutes: Some(5), replaces: None };
    let meanwhile = async {
        while !is_held_up.load(Relaxed) {
            sleep(Duration::from_millis(10)).await;
        }
        dock.edit(&["A"], 5, Stranding::Allow).await.unwrap();
        dock.edit(&["A"], 30, Stranding::Refuse).await.unwrap();
        dock.wait_until(600).await;
        dock.edit(&["A", DOOR], 30, Stranding::Refuse).await.unwrap();
        wire.tamper(|_, message| vec![message]);
    };
    let (moved, ()) = tokio::join!(mover.move_to(&id, &to, None), meanwhile);
    assert!(matches!(moved, Err(Error::Invalid(_))), "the new time has passed: {moved:?}");
    let mut holdings = dock.desks[0].day("F", DAY).await.unwrap().holdings;
    holdings.retain(|holding| holding.id.as_ref() == Some(&id));
    assert_eq!(Vec::from_iter(holdings.iter().map(|it| place(&it.door, &it.start, it.minutes))), [booked]);
}

/// A listing fetches 32 earlier plans, and here each quarter of an hour has its own.
#[tokio::test(start_paused = true)]
async fn cells_that_overlap_are_both_shown_as_disputed_if_their_plan_is_not_had() {
    let dock = Dock::open().await;
    for quarter in 1..=33 {
        dock.edit(&["A", "B"], 5, Stranding::Allow).await.unwrap();
        dock.book(1, ("B".into(), quarter * 15 + 5, 5)).await.unwrap();
        dock.forge(quarter * 15, 15).await;
    }
    dock.edit(&["A"], 5, Stranding::Allow).await.unwrap();
    let mut holdings = dock.desks[0].day("F", DAY).await.unwrap().holdings;
    assert_eq!(holdings.len(), 66);
    holdings.retain(|holding| holding.disputed || holding.minutes != 5);
    let shown =
        Vec::from_iter(holdings.iter().map(|it| (it.disputed, place(&it.door, &it.start, it.minutes))));
    assert_eq!(shown, [(true, ("B".into(), 495, 15)), (true, ("B".into(), 500, 5))]);
}

#[tokio::test(start_paused = true)]
async fn a_rivals_overlap_does_not_hold_up_a_day_whose_old_plan_is_in_a_block_that_no_one_gives() {
    let dock = Dock::open().await;
    dock.edit(&["A", "B"], 5, Stranding::Refuse).await.unwrap();
    dock.book(1, ("B".into(), 35, 5)).await.unwrap();
    dock.edit(&["A"], 5, Stranding::Allow).await.unwrap();
    dock.forge(30, 15).await;

    let (client, wire) = dock.federation.client();
    wire.tamper(|_, message| match message {
        Message::Ask { question: Question::Share(_) | Question::Archive(_), .. } => Vec::new(),
        message => vec![message],
    });
    let owner = desk_of(&client, 0).await;
    let day = timeout(Duration::from_secs(10), owner.day("F", DAY)).await.expect("the day is held up");
    assert_eq!(Vec::from_iter(day.unwrap().holdings.iter().map(|it| it.disputed)), [true, true]);
}

#[tokio::test(start_paused = true)]
async fn a_rival_that_gives_each_of_many_cells_a_record_does_not_keep_a_day_from_a_slow_link() {
    const CELLS: usize = 1000;
    let dock = Dock::open().await;
    dock.edit(&["A"], 30, Stranding::Refuse).await.unwrap();
    let cell = |n| (key(&format!("facility/f/{DAY}T01:00Z x{n}")), Some(value(&format!("{n:020}"))));
    for cells in Vec::from_iter((0..CELLS).map(cell)).chunks(100) {
        dock.brokers[2].request().put(cells).await.unwrap();
    }

    // Each of the rival's rows takes as long as one of 16 KiB does at 2.6 Mbit/s.
    let (asked, mut delays) = (Arc::new(AtomicUsize::new(0)), BTreeMap::new());
    let counted = asked.clone();
    let client = dock.federation.slow_client(move |peer, message| match message {
        Message::Ask { id, question: Question::Keeper(keeper::Question::Read { keys, .. }), .. } => {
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
    let (mut model, mut story) = (BTreeMap::<String, (usize, Place)>::new(), format!("seed {seed}"));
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
                    dock.brokers[0].request().put(&[(key("facility/f/plan"), None)]).await.unwrap();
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
                    |(door, start, minutes): &Place| !new.0.contains(&&**door) && start + minutes > now;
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
                    // With no plan before it, one must suit the appointments at every door. So some must end first.
                    Err(Error::Conflict(_)) if is_made_anew => {
                        while dock.edit(doors, slot, Stranding::Allow).await.is_err() {
                            dock.wait_until(dock.now + 7).await;
                        }
                    }
                    Err(Error::Conflict(_)) => {}
                    Err(error) => panic!("{error} in {story}"),
                }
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
                        let to = MoveRequest { start, door, minutes, replaces: None };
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
