//! What freight's views show when a client or an owner signs claims that no honest gateway would.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use freight::{ChangeKind, ClaimReceipt, DoorHeld, Error, MoveRequest, Receipt, State, Stranding};
use proofs::claims::{AMENDMENTS_MAX, Change, Edit, Limits, Tag};
use proofs::codec::{self, List};
use proofs::provenance::Witnesses;
use proofs::registry::{Action, GovernanceOp, Resolution, Topic};
use proofs::{BadProof, BrokerId, Header, Height};
use protocol::Message;
use protocol::wire::{Answer, Query};

use crate::doors::{DAY, Dock, area, desk_of, place, time};
use crate::harness::{put, root_of};

impl Dock {
    async fn with_two_doors() -> Self {
        let dock = Self::open().await;
        dock.edit(&["A", "B"], 30, Stranding::Refuse).await.unwrap();
        dock
    }

    pub async fn expel(&self, sequence: u64, broker: u32) {
        let resolution =
            Resolution { sequence, governance_ops: List::first_of([GovernanceOp::Remove(BrokerId(broker))]) };
        let approve =
            |number| resolution.approve(self.federation.genesis.id(), BrokerId(number), &root_of(number));
        let action = Action::Resolve(resolution.clone(), List::first_of([0, 1, 3].map(approve)));
        self.federation.client().0.broker(root_of(1)).act(action).await.unwrap();
    }

    async fn move_to(&self, id: &str, start: u32) -> Height {
        let to = MoveRequest {
            start: time(start),
            door: None,
            minutes: None,
            replaces: None,
            give_up_approval: false,
        };
        self.desks[1].move_to(id, &to, None).await.unwrap().height.unwrap()
    }

    pub async fn receipt(&self, broker: usize, id: &str, height: Option<Height>) -> ClaimReceipt {
        let Receipt::Claims(receipt) = self.desks[broker].receipt(id, height).await.unwrap() else {
            panic!()
        };
        *receipt
    }

    pub fn verify(&self, receipt: &ClaimReceipt) -> Result<DoorHeld, BadProof> {
        Ok(ClaimReceipt::verify(&receipt.to_file(), &self.federation.genesis, Witnesses::Doubted)?.1)
    }
}

pub fn tag(id: &str) -> Tag {
    Tag(hex::decode(id).unwrap().try_into().unwrap())
}

#[tokio::test(start_paused = true)]
async fn all_that_an_owner_does_reaches_the_holders_list_feed_and_history_and_raises_its_sequence() {
    let dock = Dock::with_two_doors().await;
    let (acme, from) = (&dock.desks[1], dock.brokers[1].client().tip().height);
    let id = dock.book(1, ("B".into(), 60, 90)).await.unwrap().id;
    let (mut feed, mut told) = (acme.changes(from), Vec::new());
    let mut expect = async |kind, state, minutes, stranded: Option<&str>| {
        let [change] = &feed.next().await.unwrap().changes[..] else { panic!("{kind} is not told alone") };
        let shown = &change.appointment;
        assert_eq!((change.kind, shown.state, shown.minutes), (kind, state, minutes));
        assert_eq!(shown.sequence as usize, told.len());
        assert_eq!(
            shown.stranded.as_ref().map(|why| why.contains(stranded.unwrap())),
            stranded.map(|_| true)
        );
        assert_eq!(acme.appointments(DAY).await.unwrap().appointments, std::slice::from_ref(shown));
        assert_eq!(acme.appointment(&id).await.unwrap(), *shown);
        told.push((change.height, shown.clone()));
    };
    expect(ChangeKind::Booked, State::Booked, 90, None).await;
    dock.edit(&["A"], 30, Stranding::Allow).await.unwrap();
    expect(ChangeKind::Stranded, State::Booked, 90, Some("has no door")).await;
    dock.edit(&["A", "B"], 30, Stranding::Refuse).await.unwrap();
    expect(ChangeKind::Restored, State::Booked, 90, None).await;
    let target = dock.targets(1).await[0];
    dock.amend(0, 1, vec![Change::Of(target, Edit::Release(Some(area(1, 120, 30))))]).await.unwrap();
    expect(ChangeKind::Stranded, State::Booked, 60, Some("taken back")).await;
    dock.amend(0, 1, vec![Change::Evict]).await.unwrap();
    expect(ChangeKind::Evicted, State::Evicted, 60, Some("taken door B back")).await;

    // A later eviction hides the earlier one from the page, and changes nothing that the holder is told.
    dock.amend(0, 1, vec![Change::Evict]).await.unwrap();
    let history = acme.history(&id).await.unwrap().revisions.into_iter();
    assert_eq!(Vec::from_iter(history.map(|it| (it.height, it.appointment))), told);
    let again = acme.changes(from).next().await.unwrap().changes.into_iter();
    assert_eq!(Vec::from_iter(again.map(|it| (it.height, it.appointment))), told);
    let held = dock.verify(&dock.receipt(1, &id, None).await).unwrap();
    assert_eq!((held.minutes, held.until.unwrap().position.unwrap().height.0), (60, told[4].0));
}

#[tokio::test(start_paused = true)]
async fn a_claim_on_a_taken_door_is_queued_in_every_view_and_gets_no_receipt_until_it_stands() {
    let dock = Dock::with_two_doors().await;
    let first = dock.book(1, ("A".into(), 60, 60)).await.unwrap().id;
    // Broker 2 moves an appointment of its own onto that door without looking.
    let (rogue, id) = (&dock.desks[2], dock.book(2, ("B".into(), 60, 60)).await.unwrap().id);
    let old = dock.targets(2).await[0];
    dock.take(2, tag(&id), area(0, 90, 60)).await;
    dock.amend(2, 2, vec![Change::Of(old, Edit::Release(None))]).await.unwrap();

    let day = dock.desks[0].day("F", DAY).await.unwrap();
    let ids =
        |holdings: &[freight::Holding]| Vec::from_iter(holdings.iter().map(|it| it.id.clone().unwrap()));
    assert_eq!((ids(&day.holdings), ids(&day.queued)), (vec![first.clone()], vec![id.clone()]));
    assert_eq!(rogue.appointment(&id).await.unwrap().state, State::Queued);
    assert_eq!(rogue.appointments(DAY).await.unwrap().appointments[0].state, State::Queued);
    let states = rogue.history(&id).await.unwrap().revisions.into_iter().map(|it| it.appointment.state);
    assert_eq!(Vec::from_iter(states), [State::Booked, State::Queued, State::Queued]);
    assert!(matches!(rogue.receipt(&id, None).await, Err(Error::Conflict(_))));

    let honest = dock.receipt(1, &first, None).await;
    let mut forged = honest.clone();
    (forged.subject.holder, forged.subject.tag) = (BrokerId(2), tag(&id));
    assert!(dock.verify(&honest).is_ok() && dock.verify(&forged).is_err());
    for left_out in 0..honest.scans.len() {
        let scans =
            honest.scans.iter().enumerate().filter(|(place, _)| *place != left_out).map(|it| it.1.clone());
        assert!(dock.verify(&ClaimReceipt { scans: List::first_of(scans), ..honest.clone() }).is_err());
    }

    let freed = dock.desks[1].cancel(&first, None, None).await.unwrap().height;
    assert_eq!(rogue.appointment(&id).await.unwrap().state, State::Booked);
    let (ended, begun) = (dock.receipt(1, &first, None).await, dock.receipt(2, &id, None).await);
    let (ended, begun) = (dock.verify(&ended).unwrap().until.unwrap(), dock.verify(&begun).unwrap().from);
    assert_eq!((ended, begun.position.map(|at| at.height)), (begun, freed));
}

#[tokio::test(start_paused = true)]
async fn a_receipt_proves_each_revision_between_its_own_heights_and_no_changed_byte_proves_more() {
    let dock = Dock::with_two_doors().await;
    let id = dock.book(1, ("A".into(), 1320, 90)).await.unwrap().id;
    let moved = dock.move_to(&id, 1380).await;
    let booked = Height(dock.desks[1].history(&id).await.unwrap().revisions[0].height);
    dock.edit(&["B"], 5, Stranding::Allow).await.unwrap();
    for (height, start, until) in [(booked, 1320, Some(moved)), (moved, 1380, None)] {
        let held = dock.verify(&dock.receipt(1, &id, Some(height)).await).unwrap();
        assert_eq!(place(&held.door, &held.start, held.minutes), ("A".into(), start, 90));
        let heights = [Some(held.from), held.until].map(|moment| Some(moment?.position?.height));
        assert_eq!(heights, [Some(height), until]);
    }

    let receipt = dock.receipt(1, &id, Some(booked)).await;
    let (mut file, truth) = (receipt.to_file(), dock.verify(&receipt).unwrap());
    for place in ClaimReceipt::MAGIC.len() + codec::encoded_len(&receipt.provenance)..file.len() {
        file[place] ^= 1;
        if let Ok((_, held)) = ClaimReceipt::verify(&file, &dock.federation.genesis, Witnesses::Doubted) {
            assert_eq!(held, truth, "byte {place}");
        }
        file[place] ^= 1;
    }
}

#[tokio::test(start_paused = true)]
async fn no_receipt_says_that_a_mere_note_ended_an_appointment() {
    let dock = Dock::with_two_doors().await;
    let id = dock.book(1, ("A".into(), 60, 60)).await.unwrap().id;
    let target = dock.targets(1).await[0];
    dock.amend(1, 1, vec![Change::Of(target, Edit::Note(List::first_of([9])))]).await.unwrap();
    let mut forged = dock.receipt(1, &id, None).await;
    let from = dock.verify(&forged).unwrap().from.position.unwrap();
    for height in from.height.through(forged.provenance.leaf.header.height) {
        forged.subject.before = Some(proofs::claims::Position { height, index: 0, ..from });
        assert!(dock.verify(&forged).is_err(), "it is said to have ended at height {height}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_cancellation_after_the_start_stays_in_the_owners_day() {
    let mut dock = Dock::with_two_doors().await;
    let late = dock.book(1, ("A".into(), 30, 60)).await.unwrap().id;
    let timely = dock.book(1, ("B".into(), 30, 60)).await.unwrap().id;
    dock.move_to(&timely, 60).await;
    dock.wait_until(40).await;
    for id in [&late, &timely] {
        dock.desks[1].cancel(id, None, None).await.unwrap();
    }
    let day = dock.desks[0].day("F", DAY).await.unwrap();
    let shown =
        day.late_cancellations.iter().map(|it| (it.id.as_ref(), place(&it.door, &it.start, it.minutes)));
    assert_eq!(Vec::from_iter(shown), [(Some(&late), ("A".into(), 30, 60))]);
    assert!(
        day.holdings.is_empty() && dock.desks[2].day("F", DAY).await.unwrap().late_cancellations.is_empty()
    );
    dock.book(2, ("A".into(), 60, 30)).await.unwrap();
    let line = dock.desks[0].dock("F").unwrap().report(DAY, DAY).await.unwrap().brokers.remove(0);
    assert_eq!((line.cancellations, line.late_cancellations), (2, 1));
}

#[tokio::test(start_paused = true)]
async fn at_its_start_only_an_unapproved_request_lapses_and_what_is_over_is_not_evicted() {
    let mut dock = Dock::with_two_doors().await;
    let approval =
        freight::PlanChanges { requires_approval: Some(true), slot_minutes: Some(10), ..Default::default() };
    dock.desks[0]
        .change_facility("F", &approval, Default::default(), freight::Stranding::Refuse, None)
        .await
        .unwrap();
    let mut ids = Vec::new();
    for (door, start, minutes) in
        [("A", 30, 10), ("B", 30, 60), ("A", 40, 30), ("A", 120, 30), ("B", 120, 30)]
    {
        ids.push(dock.book(1, (door.into(), start, minutes)).await.unwrap().id);
    }
    let gate = &dock.desks[0].dock("F").unwrap();
    let rule = async |index: usize, state| {
        gate.rule(&ids[index], &freight::Ruling { state, ..Default::default() }, None).await
    };
    for index in [0, 2, 3] {
        rule(index, State::Booked).await.unwrap();
    }
    dock.wait_until(35).await;
    rule(2, State::Arrived).await.unwrap();
    dock.wait_until(45).await;
    rule(2, State::Completed).await.unwrap();
    for (index, state) in [(0, State::Evicted), (1, State::Booked), (2, State::Evicted)] {
        assert!(matches!(rule(index, state).await, Err(freight::Error::Conflict(_))));
    }
    let everything =
        freight::EvictionRequest { broker: dock.desks[1].broker_name().into(), reason: Some("Go".into()) };
    assert_eq!(gate.evict_all(&everything, None).await.unwrap().value.evicted, 2);
    for is_repeat in [false, true] {
        assert_eq!(dock.desks[1].cancel(&ids[1], None, Some("off")).await.unwrap().is_repeat, is_repeat);
    }

    let listed = dock.desks[1].appointments(DAY).await.unwrap().appointments;
    let shown =
        Vec::from_iter(listed.iter().map(|it| (it.state, it.stranded.is_some(), it.reason.as_deref())));
    let evicted = (State::Evicted, true, Some("Go"));
    assert_eq!(
        shown,
        [
            (State::Booked, false, None),
            (State::Lapsed, true, None),
            (State::Completed, false, None),
            evicted,
            evicted
        ]
    );
    let dwell = gate.report(DAY, DAY).await.unwrap().brokers[0].mean_dwell_minutes.unwrap();
    assert!((9.0..=11.0).contains(&dwell), "{dwell}");
}

#[tokio::test(start_paused = true)]
async fn one_question_tells_of_all_expulsions_and_no_proof_can_leave_one_out() {
    let dock = Dock::open().await;
    let (client, wire) = dock.federation.client();
    let (queries, mut expected) = (wire.queries(), Vec::new());
    for (sequence, gone) in [(0, 9), (1, 2)] {
        dock.expel(sequence, gone).await;
        expected.push(gone);
        client.fresh_height().await.unwrap();
        let header = client.tip();
        queries.lock().clear();
        let check = async |broker| {
            assert_eq!(client.is_expelled(BrokerId(broker), &header).await, Ok(expected.contains(&broker)));
        };
        for _ in 0..2 {
            futures::future::join_all((0..16).map(&check)).await;
        }
        assert_eq!(queries.lock().iter().filter(|query| matches!(query, Query::Registry(_))).count(), 1);
    }
    let all = client.known_registry(Topic::Accounts).await.unwrap();
    let header = Header { registry: all.root(), ..client.tip().header().clone() };
    let passes = |shown| all.registry_proof(shown).check(&header, Topic::Expelled).is_ok();
    assert!(passes(Topic::Expelled) && !passes(Topic::Account(BrokerId(2))) && !passes(Topic::Brokers));
}

#[tokio::test(start_paused = true)]
async fn an_expelled_brokers_doors_are_free_and_its_facility_offers_none() {
    let dock = Dock::with_two_doors().await;
    dock.book(2, ("A".into(), 30, 60)).await.unwrap();
    let free = async || dock.desks[1].free("F", DAY, None).await.map(|doors| doors.free.len());
    assert_eq!(free().await.unwrap(), 2 * 47 - 2);
    dock.expel(0, 2).await;
    assert_eq!((free().await.unwrap(), dock.shown().await), (2 * 47, Vec::new()));
    dock.expel(1, 0).await;
    assert!(free().await.unwrap_err().to_string().contains("expelled"));
}

#[tokio::test(start_paused = true)]
async fn a_flood_is_read_once_and_only_as_far_as_it_counts_and_not_at_all_once_it_is_evicted() {
    let dock = Dock::with_two_doors().await;
    dock.book(2, ("B".into(), 30, 30)).await.unwrap();
    let notes = vec![Change::Of(dock.targets(2).await[0], Edit::Note(List::default())); AMENDMENTS_MAX / 4];
    let flood = async || {
        for _ in 0..Limits::PROTOCOL.counted_rows / notes.len() {
            while dock.amend(2, 2, notes.clone()).await.is_err() {
                put(&dock.brokers[2], "dock/tick", "tock").await;
            }
        }
    };
    // The bytes of the proofs that a new client reads for two bookings.
    let cost = async |start| {
        // A range is proved in every unfolded run, so those are folded first.
        dock.federation.reach(dock.brokers[2].client().tip().height.plus(24)).await;
        let ((client, wire), bytes) = (dock.federation.client(), Arc::new(AtomicUsize::new(0)));
        let (desk, counted) = (desk_of(&client, 1).await, bytes.clone());
        wire.tamper(move |_, message| {
            if let Message::Answer { answer: Answer::Keeper(answer), .. } = &message {
                counted.fetch_add(codec::encoded_len(answer), Relaxed);
            }
            vec![message]
        });
        let mut costs = [0; 2];
        for (cost, start) in costs.iter_mut().zip([start, start + 30]) {
            desk.book(&freight::AppointmentRequest::new("F", &time(start), 30, "L"), None).await.unwrap();
            *cost = bytes.swap(0, Relaxed);
        }
        costs
    };
    let quiet = cost(60).await;
    flood().await;
    let flooded = cost(120).await;
    assert_eq!(dock.desks[0].day("F", DAY).await.unwrap().flooders, ["b2"]);
    flood().await;
    let doubled = cost(180).await;
    dock.amend(0, 2, vec![Change::Evict]).await.unwrap();
    let evicted = cost(240).await;
    println!("quiet {quiet:?}, flooded {flooded:?}, twice as much {doubled:?}, evicted {evicted:?}");
    assert!(doubled[0] < flooded[0] + 4000 && evicted[0] < quiet[0] + 8000);
    assert!([flooded, doubled, evicted].iter().all(|[_, second]| *second < quiet[1] + 4000));
}
