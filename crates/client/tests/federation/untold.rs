//! A holder's feed tells of a stranding whatever the owner does.

mod crowds;
pub mod cursors;
mod former_plans;
mod hidden;
mod old_reads;
mod runs;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use freight::{ChangeFeed, Freight, MoveRequest, Secret, Stranding};
use futures::future::join_all;
use parking_lot::Mutex;
use proofs::claims::{Change, Edit, Note};
use proofs::registry::{Action, BrokerOp, Card};
use proofs::{BrokerId, Height, SecretKey};
use protocol::wire::Message;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, timeout, timeout_at};

use crate::doors::{Dock, desk_of, hold_up_claims, time};
use crate::harness::root_of;

impl Dock {
    /// Broker 1 has an appointment at door B. Returns its id, and a height after its booking.
    pub async fn with_an_appointment() -> (Self, String, Height) {
        let dock = Self::open().await;
        dock.edit(&["A", "B"], 30, Stranding::Refuse).await.unwrap();
        let id = dock.book(1, ("B".into(), 600, 60)).await.unwrap().id;
        let height = dock.brokers[1].client().tip().height;
        (dock, id, height)
    }

    pub async fn publish_doors(&self, doors: &[&str]) {
        let plan = format!(
            r#"{{"name": "F", "time_zone": "UTC", "slot_minutes": 30, "doors": {doors:?}, "hours": {{"mon": ["00:00", "24:00"]}}}}"#
        );
        self.publish(&format!(r#"{{"id": "F", "plan": {plan}}}"#)).await;
    }
}

/// All that `feed` tells within the 15 s that the console promises.
async fn heard(feed: &mut ChangeFeed) -> Vec<String> {
    let (deadline, mut heard) = (Instant::now() + Duration::from_secs(15), Vec::new());
    while let Ok(batch) = timeout_at(deadline, feed.next()).await {
        for change in batch.unwrap().changes {
            assert_eq!(change.appointment.stranded.is_some(), change.kind == freight::ChangeKind::Stranded);
            let unsaved = if change.unsaved { " unsaved" } else { "" };
            heard.push(format!("{} {}{unsaved}", change.kind, change.appointment.sequence));
        }
    }
    heard
}

#[tokio::test(start_paused = true)]
async fn two_gateways_feeds_tell_of_each_silent_edit_as_one_revision() {
    let (dock, id, from) = Dock::with_an_appointment().await;
    let colleague = desk_of(&dock.federation.client().0, 1).await;
    let (mut one, mut other) = (dock.desks[1].changes(from), colleague.changes(from));
    let mut both_hear = async |expected: &[&str]| {
        let (first, second) = tokio::join!(heard(&mut one), heard(&mut other));
        assert!(first == expected && second == expected, "{first:?} and {second:?}");
    };
    both_hear(&[]).await;
    dock.publish_doors(&["A"]).await;
    both_hear(&["stranded 1"]).await;
    dock.publish_doors(&["A", "B"]).await;
    both_hear(&["restored 2"]).await;
    dock.spoil().await;
    both_hear(&["stranded 3"]).await;
    let lie = Change::Of(dock.targets(1).await[0], Edit::Note(Note::first_of([2])));
    dock.amend(0, 1, vec![lie]).await.unwrap();
    both_hear(&["restored 4", "stranded 5"]).await;
    assert_eq!(dock.desks[1].history(&id).await.unwrap().revisions.len(), 6);
}

#[tokio::test(start_paused = true)]
async fn a_holder_takes_back_its_own_note_unless_that_judged_the_same_plan_by_other_rules() {
    // The first is as release 9647447a writes it.
    for (note, sequence) in [(&b"\x01closed"[..], 1), (b"\x01\x02closed", 2)] {
        let (dock, id, _) = Dock::with_an_appointment().await;
        let note = Change::Of(dock.targets(1).await[0], Edit::Note(Note::first_of(note.iter().copied())));
        dock.amend(1, 1, vec![note]).await.unwrap();
        let shown = dock.new_desk(1).await.appointment(&id).await.unwrap();
        assert_eq!((shown.sequence, shown.stranded), (sequence, None));
        dock.publish_doors(&["B"]).await;
        assert_eq!(dock.new_desk(1).await.appointment(&id).await.unwrap().sequence, 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_is_barred_from_noting_a_stranding_still_hears_of_it() {
    let (dock, _, from) = Dock::with_an_appointment().await;
    dock.brokers[0].act(Action::Bar { broker: BrokerId(1), is_barred: true }).await.unwrap();
    let mut feed = dock.desks[1].changes(from);
    for (doors, expected) in [
        (&["A"][..], &["stranded 0 unsaved"][..]),
        (&["C"], &[]),
        (&["B"], &["restored 0 unsaved"]),
        (&["A"], &["stranded 0 unsaved"]),
    ] {
        dock.publish_doors(doors).await;
        assert_eq!(heard(&mut feed).await, expected, "{doors:?}");
    }
    assert_eq!(heard(&mut dock.desks[1].changes(feed.place())).await, ["stranded 0 unsaved"]);
}

#[tokio::test(start_paused = true)]
async fn an_owner_that_keeps_changing_its_plan_gets_few_notes_from_a_holder_and_hides_no_change() {
    let (dock, id, from) = Dock::with_an_appointment().await;
    let mut feed = dock.desks[1].changes(from);
    for (door, kind) in [("A", "stranded"), ("B", "restored")].repeat(6) {
        dock.publish_doors(&[door]).await;
        let heard = heard(&mut feed).await;
        assert!(heard.len() == 1 && heard[0].starts_with(kind), "{heard:?}");
    }
    assert_eq!(dock.desks[1].history(&id).await.unwrap().revisions.len(), 1 + 8);
}

#[tokio::test(start_paused = true)]
async fn a_feed_misses_nothing_of_an_owner_whose_first_claim_is_in_the_same_step() {
    let dock = Dock::open().await;
    let mut feed = dock.desks[1].changes(dock.brokers[1].client().tip().height);
    dock.edit(&["A", "B"], 30, Stranding::Refuse).await.unwrap();
    // The feed starts with no owners. Its watch then stops at the pallets, so its next step has all that follows.
    assert_eq!(heard(&mut feed).await, [""; 0]);
    dock.desks[2].put_trailer("T", crate::doors::DAY, 4, freight::Replaces::Any, None).await.unwrap();
    let pallets = freight::SpaceRequest { pallets: 1, load: "L".into(), details: None };
    dock.desks[1].book_space("T", crate::doors::DAY, &pallets, None).await.unwrap();
    dock.book(1, ("B".into(), 600, 60)).await.unwrap();
    dock.edit(&["A"], 30, Stranding::Allow).await.unwrap();
    assert_eq!(heard(&mut feed).await, ["booked 0", "stranded 1"]);
}

/// A program of `broker`'s that may not write, and has no sealing key.
async fn kiosk_of(dock: &Dock, broker: u32) -> Freight {
    let (key, client) = (SecretKey::from_seed([7 + broker as u8; 32]), dock.federation.client().0);
    let card = Card::sign(
        (dock.federation.genesis.id(), BrokerId(broker)),
        &key,
        format!("kiosk{broker}").parse().unwrap(),
        None,
        None,
    );
    let root = dock.federation.client().0.broker(root_of(broker));
    root.order(BrokerId(broker), BrokerOp::Enrol { card, may_write: false }).await.unwrap();
    Freight::open(client.broker(key.clone()), Secret::new(&key, None)).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_kiosk_that_can_open_no_load_refuses_a_search_by_load() {
    let (dock, id, _) = Dock::with_an_appointment().await;
    let (holders, owners) = (kiosk_of(&dock, 1).await, kiosk_of(&dock, 0).await.dock("F").unwrap());
    let load = dock.desks[1].appointment(&id).await.unwrap().load;
    for day in [None, Some(crate::doors::DAY.into())] {
        let search = freight::Search { day, load: load.clone(), ..Default::default() };
        for found in [holders.search(&search).await, owners.visits(&search).await] {
            assert!(found.unwrap_err().to_string().contains("harborline grant"));
        }
    }
    assert_eq!(holders.appointments(crate::doors::DAY).await.unwrap().appointments.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_kiosk_that_may_not_write_hears_of_a_silent_edit() {
    let (dock, _, from) = Dock::with_an_appointment().await;
    let kiosk = kiosk_of(&dock, 1).await;
    let mut feed = kiosk.changes(from);
    assert!(timeout(Duration::from_secs(1), feed.next()).await.is_err());
    dock.publish_doors(&["A"]).await;
    assert_eq!(heard(&mut feed).await, ["stranded 0 unsaved"]);
}

#[tokio::test(start_paused = true)]
async fn a_note_that_could_not_be_sent_is_saved_once_it_can_be() {
    let (dock, id, from) = Dock::with_an_appointment().await;
    let (client, wire) = dock.federation.client();
    let mut feed = desk_of(&client, 1).await.changes(from);
    hold_up_claims(&wire, &Arc::default());
    dock.publish_doors(&["A"]).await;
    let batch = timeout(Duration::from_secs(120), feed.next()).await.expect("the feed tells nothing");
    assert!(batch.unwrap().changes[0].unsaved);
    assert_eq!(heard(&mut feed).await, [""; 0]);
    wire.tamper(|_, message| vec![message]);
    assert_eq!(heard(&mut feed).await, ["stranded 1"], "the note is never saved");
    assert_eq!(dock.desks[1].history(&id).await.unwrap().revisions.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn any_number_of_look_ups_sign_one_transaction_for_a_silent_edit() {
    for is_barred in [false, true] {
        let (dock, id, _) = Dock::with_an_appointment().await;
        let (client, wire) = dock.federation.client();
        let (reader, signed) = (desk_of(&client, 1).await, Arc::new(Mutex::new(BTreeSet::new())));
        if is_barred {
            dock.brokers[0].act(Action::Bar { broker: BrokerId(1), is_barred }).await.unwrap();
        }
        dock.publish_doors(&["A"]).await;
        let noted = signed.clone();
        wire.tamper(move |_, message| {
            if let Message::Submit { transactions, .. } = &message {
                noted.lock().extend(
                    transactions
                        .iter()
                        .filter(|it| it.transaction.claims().is_some())
                        .map(|it| proofs::codec::encode(&it.transaction)),
                );
            }
            vec![message]
        });
        for _ in 0..2 {
            for shown in join_all((0..50).map(|_| reader.appointment(&id))).await {
                let shown = shown.unwrap();
                assert_eq!((shown.stranded.is_some(), shown.sequence), (true, u32::from(!is_barred)));
            }
        }
        assert_eq!(signed.lock().len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_feed_that_is_cancelled_and_resumed_at_random_tells_each_revision_once_and_in_order() {
    for seed in 0..4 {
        let (dock, mut random) = (Dock::open().await, ChaCha8Rng::seed_from_u64(seed));
        let follower = desk_of(&dock.federation.client().0, 1).await;
        let mut feed = follower.changes(dock.brokers[1].client().tip().height);
        dock.edit(&["A", "B"], 30, Stranding::Refuse).await.unwrap();
        let (mut ids, mut told) = (Vec::<String>::new(), Vec::new());
        for step in 0..40 {
            let (door, start) = (["A", "B"][random.random_range(0..2)], 120 + 30 * step);
            let id = ids.get(random.random_range(0..=ids.len()));
            let to = MoveRequest {
                start: time(start),
                door: None,
                minutes: None,
                replaces: None,
                give_up_approval: false,
            };
            match (random.random_range(0..5), id) {
                (0, Some(id)) => _ = dock.desks[1].move_to(id, &to, None).await,
                (1, Some(id)) if step % 2 == 0 => _ = dock.desks[1].cancel(id, None, None).await,
                (2, _) => dock.publish_doors(&[door]).await,
                (3, _) => _ = dock.edit(&[door], 30, Stranding::Allow).await.unwrap(),
                _ => ids.extend(dock.book(1, (door.into(), start, 30)).await.map(|it| it.id)),
            }
            for _ in 0..random.random_range(0..4) {
                if let Ok(batch) =
                    timeout(Duration::from_millis(1 << random.random_range(0..12)), feed.next()).await
                {
                    told.extend(batch.unwrap().changes);
                }
                if random.random_bool(0.3) {
                    feed = follower.changes(feed.place());
                }
            }
        }
        while let Ok(batch) = timeout(Duration::from_secs(15), feed.next()).await {
            told.extend(batch.unwrap().changes);
        }
        assert!(told.is_sorted_by_key(|change| change.height) && told.len() > 10, "{told:?}");
        for id in ids {
            let revisions = dock.desks[1].history(&id).await.unwrap().revisions;
            let its = told.iter().filter(|change| change.appointment.id == id);
            assert_eq!(
                Vec::from_iter(its.map(|change| (
                    change.height,
                    change.appointment.sequence,
                    change.unsaved
                ))),
                Vec::from_iter(revisions.iter().map(|it| (it.height, it.appointment.sequence, false))),
            );
            let shown = dock.desks[1].appointment(&id).await.unwrap();
            assert_eq!(
                shown.sequence as usize + 1,
                revisions.len(),
                "a stranding was left for a look-up to note"
            );
        }
    }
}
