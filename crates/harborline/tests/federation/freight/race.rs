//! A hundred brokers race for doors and for a trailer's last pallets, while peers are killed and started again.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use client::Client;
use freight::{Appointment, AppointmentRequest, Error, Freight, MoveRequest, Saved, SpaceRequest};
use futures::future::join_all;
use jiff::tz::Offset;
use jiff::{SignedDuration, Timestamp};
use proofs::transaction::Basis;
use protocol::wire::Message;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;
use serde_json::json;

use super::{DAY, at, plan, with};
use crate::harness::{Federation, PATIENCE};

const BROKERS: usize = 100;
const CLIENTS: usize = 10;
const DOORS: [&str; 3] = ["Door A", "Door B", "Door C"];
const PALLETS: u16 = 26;
/// Chicago's clocks go back on this night, so 01:00 comes twice among the times that are raced for.
const NIGHT: &str = "2100-11-07";
const MIDNIGHT: &str = "2100-11-07T00:00:00-05:00";

/// What one broker was told that it holds, at the end of a wave.
#[derive(Default)]
struct Told {
    appointment: Option<Appointment>,
    pallets: Option<(String, u16)>,
    /// The fewest pallets that it was refused.
    refused: Option<u16>,
}

fn respell(name: &str, random: &mut ChaCha12Rng) -> String {
    let (before, after) = (" ".repeat(random.random_range(0..2)), " ".repeat(random.random_range(0..2)));
    let flip = |letter: char| {
        if random.random() { letter.to_ascii_uppercase() } else { letter.to_ascii_lowercase() }
    };
    format!("{before}{}{after}", name.chars().map(flip).collect::<String>())
}

/// One of the night's first twelve half hours, by the clocks of anywhere.
fn some_start(random: &mut ChaCha12Rng) -> String {
    let start =
        MIDNIGHT.parse::<Timestamp>().unwrap() + SignedDuration::from_mins(30 * random.random_range(0..12));
    start.display_with_offset(Offset::from_seconds(900 * random.random_range(-48..=56)).unwrap()).to_string()
}

/// Asks under one request key until the answer is definite, as a careful program would. `None` is "taken".
async fn definite<T>(ask: impl AsyncFn() -> Result<Saved<T>, Error>) -> Option<T> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match ask().await {
            Ok(saved) => return Some(saved.value),
            Err(Error::Taken(_)) => return None,
            Err(Error::Client(error)) if Instant::now() < deadline => {
                assert!(
                    matches!(error.ending(), client::Ending::Failed | client::Ending::Unknown),
                    "{error}"
                );
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
            Err(error) => panic!("{error}"),
        }
    }
}

async fn race(freight: &Freight, wave: u32, mut random: ChaCha12Rng) -> Told {
    let (random, mut told) = (&mut random, Told::default());
    let key = |step| format!("{step} {wave}");
    let (facility, start) = (respell(&format!("ORD-{wave}"), random), some_start(random));
    let door = DOORS.get(random.random_range(0..5)).map(|door| respell(door, random));
    let request = AppointmentRequest {
        door,
        ..AppointmentRequest::new(&facility, &start, 30 * random.random_range(1..4), "L")
    };
    let space = SpaceRequest { pallets: random.random_range(1..6), load: "L".into(), details: None };
    let (trailer, to) = (
        respell(&format!("Van{wave}"), random),
        MoveRequest {
            start: some_start(random),
            door: None,
            minutes: None,
            replaces: None,
            give_up_approval: false,
        },
    );
    let (moves, cancels) = (random.random_bool(0.5), random.random_bool(0.2));

    let doors = async {
        let booked = definite(async || freight.book(&request, Some(&key("book"))).await).await?;
        assert_eq!(booked.start.parse::<Timestamp>().unwrap(), start.parse().unwrap());
        let id = &booked.id;
        if cancels {
            definite(async || freight.cancel(id, None, Some(&key("cancel"))).await).await.unwrap();
            return None;
        }
        let moved = if moves {
            definite(async || freight.move_to(id, &to, Some(&key("move"))).await).await
        } else {
            None
        };
        Some(moved.unwrap_or(booked))
    };
    let pallets = definite(async || freight.book_space(&trailer, NIGHT, &space, Some(&key("space"))).await);
    let (appointment, won) = tokio::join!(doors, pallets);
    told.appointment = appointment;
    match won {
        Some(won) => told.pallets = Some((won.id.unwrap(), space.pallets)),
        None => told.refused = Some(space.pallets),
    }
    told
}

/// Holds what brokers were told against itself, and against what is stored.
async fn check(brokers: &[Freight], wave: u32, told: &[Told]) {
    let (mut minutes_held, mut confirmed, mut sold) = (BTreeMap::new(), Vec::new(), Vec::new());
    for (freight, told) in brokers.iter().zip(told) {
        let name = freight.broker_name().to_owned();
        if let Some(Appointment { id, door, start, minutes, .. }) = told.appointment.clone() {
            let first = start.parse::<Timestamp>().unwrap().as_second() / 60;
            for minute in first..first + i64::from(minutes) {
                assert_eq!(
                    minutes_held.insert((door.trim().to_lowercase(), minute), id.clone()),
                    None,
                    "{door} {start}"
                );
            }
            confirmed.push((name.clone(), Some(id), door, start, minutes));
        }
        sold.extend(told.pallets.clone().map(|(id, pallets)| (name, Some(id), pallets)));
    }
    let board = brokers[0].day(&format!("ORD-{wave}"), NIGHT).await.unwrap().holdings;
    let mut stored: Vec<_> =
        board.into_iter().map(|each| (each.holder, each.id, each.door, each.start, each.minutes)).collect();
    stored.sort();
    confirmed.sort();
    assert_eq!(stored, confirmed);
    assert!(!confirmed.is_empty());

    let run = brokers[0].trailer(&format!("Van{wave}"), NIGHT).await.unwrap();
    let left =
        PALLETS.checked_sub(sold.iter().map(|(.., pallets)| pallets).sum()).expect("the trailer is oversold");
    assert_eq!(
        Vec::from_iter(run.bookings.into_iter().map(|each| (each.holder, each.id, each.pallets))),
        sold
    );
    assert_eq!(run.free, left);
    assert!(
        told.iter().filter_map(|told| told.refused).min().unwrap() > left,
        "a broker was refused pallets that are left"
    );
}

#[test]
fn no_door_or_pallet_goes_twice_among_100_brokers_amid_kills() {
    let federation = Federation::start(&format!("--peers 5 --brokers {BROKERS}"));
    let (owner, victims) = federation.peers.split_first().unwrap();
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    let (clients, brokers) = runtime.block_on(async {
        let clients =
            Vec::from_iter((0..CLIENTS).map(|_| Client::connect(federation.client_config()).unwrap()));
        let open = async |broker| federation.program(&clients[broker % CLIENTS], broker).await.1;
        let brokers = join_all((0..BROKERS).map(open)).await;
        (clients, brokers)
    });

    let mut waves = Vec::new();
    let _restarted = std::thread::scope(|scope| {
        let killer = scope.spawn(|| {
            let kill = |victim: &crate::harness::Peer| {
                std::thread::sleep(Duration::from_millis(700));
                victim.kill();
                std::thread::sleep(Duration::from_millis(700));
                let restarted = victim.restart();
                victim.wait_until_serving();
                restarted
            };
            victims.iter().map(kill).collect::<Vec<_>>()
        });
        while !killer.is_finished() {
            let wave = waves.len() as u32;
            let hours = json!({"hours": {"sun": ["00:00", "24:00"]}});
            owner.expect(200, &format!("PUT /v1/facilities/ORD-{wave}"), with(plan(&DOORS), hours));
            owner.expect(200, &format!("PUT /v1/trailers/Van{wave}/{NIGHT}"), json!({"pallets": PALLETS}));
            let seeded = |broker| ChaCha12Rng::seed_from_u64(u64::from(wave) << 32 | broker);
            let racers = brokers.iter().zip(0..).map(|(freight, broker)| race(freight, wave, seeded(broker)));
            waves.push(runtime.block_on(join_all(racers)));
        }
        killer.join().unwrap()
    });

    // What was confirmed outlives the loss of one more peer, which has been up throughout.
    owner.kill();
    runtime.block_on(async {
        let height = clients.iter().map(|client| client.tip().height).max().unwrap();
        let brokers: Vec<_> = brokers.iter().map(|freight| freight.at_least(height)).collect();
        for (told, wave) in waves.iter().zip(0..) {
            check(&brokers, wave, told).await;
        }
        for (place, freight) in brokers.iter().enumerate() {
            let mut told: Vec<_> = waves.iter().filter_map(|told| told[place].appointment.clone()).collect();
            let mut listed = freight.appointments(NIGHT).await.unwrap().appointments;
            [&mut told, &mut listed].into_iter().for_each(|list| list.sort_by_key(|each| each.id.clone()));
            assert_eq!(listed, told);
        }
    });
    println!("{} waves", waves.len());
}

#[tokio::test]
async fn a_new_booking_commits_only_if_its_id_is_unused() {
    let federation = Federation::start("");
    federation.peers[0].expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    federation.peers[0].expect(200, &format!("PUT /v1/trailers/T/{DAY}"), json!({"pallets": 4}));
    let (client, sent) = federation.tapped_client(Duration::ZERO);
    let (_, freight) = federation.program(&client, 1).await;
    let door = freight.book(&AppointmentRequest::new("F", &at("08:00"), 60, "L1"), None).await.unwrap();
    let pallet = SpaceRequest { pallets: 1, load: "L1".into(), details: None };
    let space = freight.book_space("T", DAY, &pallet, None).await.unwrap();
    let mut read_and_written = Vec::new();
    for (_, message) in sent.lock().iter() {
        let Message::Submit { transactions, .. } = message else { continue };
        for offer in transactions.iter().map(|each| each.transaction.offer()) {
            let read = offer.common.writes.iter().filter(|write| write.basis == Basis::Read);
            read_and_written.extend(read.map(|write| write.key.to_string()));
        }
    }
    for id in [door.value.id, space.value.id.unwrap()] {
        assert!(read_and_written.contains(&super::record_key("b1", &id).to_string()), "{read_and_written:?}");
    }
}
