//! What a day's list of appointments asks of the federation, and what becomes of many lists at once.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freight::{AppointmentRequest, Freight, Hours, Plan, Replaces, Stranding};
use futures::future::join_all;
use harborline_client::{Error, with_retry_after};
use parking_lot::Mutex;
use proofs::Shards;
use protocol::Message;
use protocol::wire::{Answer, Cannot, Query};
use tokio::time::{Instant, sleep};

use crate::doors::{DAY, desk_of, time};
use crate::harness::{Federation, Wire, put};

const FACILITIES: usize = 40;

struct Scene {
    federation: Federation,
    owner: Freight,
    /// It has booked 02:00 UTC at each facility.
    holder: (Freight, Wire),
}

#[derive(Default)]
struct Reads {
    forwarded: usize,
    direct: usize,
    answered: usize,
    in_flight_max: usize,
}

fn plan(time_zone: &str, opens: &str) -> Plan {
    let [mon, tue, wed, thu, fri, sat, sun] = [(); 7].map(|()| vec![opens.into(), "24:00".into()]);
    let (doors, hours) = (vec!["A".into()], Hours { mon, tue, wed, thu, fri, sat, sun });
    Plan { name: "F".into(), time_zone: time_zone.into(), slot_minutes: 60, doors, hours, ..Plan::default() }
}

/// Counts the reads on `wire` from now on. Members say that they are busy for that long.
fn count_reads(wire: &Wire, busy_for: Duration) -> Arc<Mutex<Reads>> {
    let (reads, busy_until) = (Arc::<Mutex<Reads>>::default(), Instant::now() + busy_for);
    let counted = reads.clone();
    wire.is_cold.store(true, Relaxed);
    wire.tamper(move |_, mut message| {
        let reads = &mut *counted.lock();
        match &mut message {
            Message::Ask { query: Query::Forward(_), .. } => reads.forwarded += 1,
            Message::Ask { query: Query::Keeper(_), .. } => reads.direct += 1,
            Message::Answer { answer: answer @ (Answer::Keeper(_) | Answer::Cannot(_)), .. } => {
                reads.answered += 1;
                if Instant::now() < busy_until {
                    *answer = Answer::Cannot(Cannot::Busy);
                }
            }
            _ => {}
        }
        let in_flight = (reads.forwarded + reads.direct).saturating_sub(reads.answered);
        reads.in_flight_max = reads.in_flight_max.max(in_flight);
        vec![message]
    });
    reads
}

async fn desk(federation: &Federation, broker: u32) -> (Freight, Wire) {
    let (client, wire) = federation.client();
    (desk_of(&client, broker).await, wire)
}

impl Scene {
    async fn start() -> Self {
        let federation = Federation::with_few_keepers_of(Shards::new(256).unwrap()).await;
        let ((owner, _), holder) = (desk(&federation, 0).await, desk(&federation, 1).await);
        let book = async |nth| {
            let id = format!("F{nth}");
            owner
                .put_facility(&id, &plan("UTC", "00:00"), Replaces::Any, Stranding::Allow, None)
                .await
                .unwrap();
            holder.0.book(&AppointmentRequest::new(&id, &time(120), 60, &id), Some(&id)).await.unwrap();
        };
        join_all((0..FACILITIES).map(|nth| Box::pin(book(nth)))).await;
        sleep(Duration::from_secs(5)).await;
        Self { federation, owner, holder }
    }
}

#[tokio::test(start_paused = true)]
async fn a_list_takes_one_proof_for_each_facility_and_reads_each_record_at_most_once() {
    let Scene { federation, holder, .. } = Scene::start().await;
    let sibling = desk(&federation, 1).await;
    for ((desk, wire), each) in [(&holder, 1), (&sibling, 2), (&sibling, 1)] {
        let reads = count_reads(wire, Duration::ZERO);
        let listed = desk.appointments(DAY).await.unwrap().appointments;
        assert_eq!(listed.iter().filter(|it| it.load.as_ref() == Some(&it.facility)).count(), FACILITIES);
        let Reads { forwarded, direct, .. } = *reads.lock();
        assert!(forwarded <= 2 + each * FACILITIES && direct == 0, "{forwarded} forwarded, {direct} direct");
    }
}

#[tokio::test(start_paused = true)]
async fn a_list_goes_by_each_facilitys_present_plan_and_time_zone() {
    let Scene { owner, holder: (holder, _), .. } = &Scene::start().await;
    holder.appointments(DAY).await.unwrap();
    for (id, plan) in [("F0", plan("America/Chicago", "00:00")), ("F1", plan("UTC", "06:00"))] {
        owner.put_facility(id, &plan, Replaces::Any, Stranding::Allow, None).await.unwrap();
    }
    let day_before = holder.appointments("1970-01-04").await.unwrap().appointments;
    assert_eq!(Vec::from_iter(day_before.iter().map(|it| &it.facility)), ["F0"]);
    let listed = holder.appointments(DAY).await.unwrap().appointments;
    assert_eq!(listed.len(), FACILITIES - 1);
    assert_eq!(
        Vec::from_iter(listed.iter().filter(|it| it.stranded.is_some()).map(|it| &it.facility)),
        ["F1"]
    );
}

#[tokio::test(start_paused = true)]
async fn lists_share_a_few_reads_in_flight_and_dial_no_keeper() {
    let scene = Scene::start().await;
    let (desk, wire) = desk(&scene.federation, 1).await;
    let reads = count_reads(&wire, Duration::ZERO);
    for listed in join_all((0..4).map(|_| desk.appointments(DAY))).await {
        assert_eq!(listed.unwrap().appointments.len(), FACILITIES);
    }
    let Reads { direct, in_flight_max, .. } = *reads.lock();
    assert!(direct == 0 && in_flight_max <= 32, "{direct} were direct, and {in_flight_max} in flight");
}

#[tokio::test(start_paused = true)]
async fn while_members_are_busy_admitted_lists_wait_and_further_ones_are_told_when_to_come_back() {
    let Scene { holder: (holder, wire), .. } = &Scene::start().await;
    let holder = holder.at_least(proofs::Height(1));
    let reads = count_reads(wire, Duration::from_secs(3));
    let further = async {
        sleep(Duration::from_secs(1)).await;
        let began = Instant::now();
        (with_retry_after(holder.appointments(DAY)).await, began.elapsed())
    };
    let (admitted, ((refused, retry_after), wait)) =
        tokio::join!(join_all((0..3).map(|_| holder.appointments(DAY))), Box::pin(further));
    assert!(admitted.into_iter().all(|listed| listed.unwrap().appointments.len() == FACILITIES));
    assert!(matches!(refused, Err(freight::Error::Client(Error::Overloaded { .. }))));
    assert!(retry_after.is_some() && wait < Duration::from_secs(1));
    assert_eq!(reads.lock().direct, 0);
    assert_eq!(holder.appointments(DAY).await.unwrap().appointments.len(), FACILITIES);
}

/// The lists take longer than keepers hold a height, since their queries wait for turns.
#[tokio::test(start_paused = true)]
async fn long_lists_through_a_new_and_distant_gateway_end_while_the_log_is_busy() {
    const HOURS: usize = 8;
    let Scene { federation, holder: (holder, _), .. } = &Scene::start().await;
    let book = async |nth: usize| {
        let (id, hour) = (format!("F{}", nth % FACILITIES), 3 + (nth / FACILITIES) as u32);
        let request = AppointmentRequest::new(&id, &time(60 * hour), 60, &id);
        holder.book(&request, Some(&nth.to_string())).await.unwrap();
    };
    join_all((0..FACILITIES * (HOURS - 1)).map(|nth| Box::pin(book(nth)))).await;
    let distant = desk_of(&federation.slow_client(|_, _| Duration::from_millis(300)), 1).await;
    let (rival, _) = federation.broker(2);
    tokio::spawn(async move {
        loop {
            put(&rival, "@b2/a", "x").await;
        }
    });
    for listed in join_all((0..30).map(|_| distant.appointments(DAY))).await {
        let listed = listed.unwrap().appointments;
        assert_eq!(
            listed.iter().filter(|it| it.load.as_ref() == Some(&it.facility)).count(),
            FACILITIES * HOURS
        );
    }
}
