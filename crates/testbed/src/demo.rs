//! A race for one door, told for someone who books doors. All that it shows comes from a real federation's answers.

use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use client::{Client, Config};
use freight::{AppointmentRequest, Error, Freight, Hours, Plan, Replaces, Stranding};
use futures::future::try_join_all;
use home::Home;
use jiff::Timestamp;
use jiff::tz::TimeZone;
use proofs::seats::{QUORUM, SEATS};
use proofs::{Hash, Height, SecretKey};
use system::process::Signals;

use crate::dev::{self, Federation};

const FACILITY: &str = "ORD-17";
const TIME_ZONE: &str = "America/Chicago";

/// Watch brokers race for one door, and see why the result can be trusted
#[derive(Debug, clap::Args)]
#[command(after_help = "Examples:\n  harborline demo\n  harborline demo --stay")]
pub struct Args {
    /// Stay up until interrupted, so that you can race for slots yourself in the brokers' consoles
    #[arg(long)]
    stay: bool,
}

pub async fn run(args: &Args) -> Result<()> {
    let mut signals = Signals::watch()?;
    let dir = tempfile::Builder::new().prefix("harborline-demo-").tempdir()?;
    say!("Four rival brokers each start a peer on this machine. No one of them is in charge.");
    let mut federation =
        Federation::start(&dev::Args { dir: dir.path().into(), ..Default::default() }).await?;
    let show = async {
        let day = tell(&mut federation, dir.path()).await?;
        tell_consoles(&federation, dir.path(), &day, args.stay).await
    };
    let told = signals.until_stopped(show).await;
    federation.stop().await;
    dir.close()?;
    told.transpose()?;
    say!(
        "\nThe peers have stopped, and their files are gone. `harborline dev` starts a federation that stays."
    );
    Ok(())
}

/// Returns the day that was raced for.
async fn tell(federation: &mut Federation, dir: &Path) -> Result<String> {
    federation.ready().await?;
    let mut rivals = Vec::new();
    for peer in &federation.peers {
        let (client, secrets) = (
            Client::connect(Config::new(federation.genesis.clone()))?,
            Home::at(dir.join(&peer.name)).secrets()?,
        );
        let broker = client.broker(SecretKey::from_seed(secrets.identity));
        rivals.push((Freight::open(broker, secrets.for_freight()).await?, client));
    }
    let owner = &rivals[0].0;
    owner.put_facility(FACILITY, &plan(), Replaces::Any, Stranding::Refuse, None).await?;
    let zone = TimeZone::get(TIME_ZONE)?;
    let day = zone.to_datetime(Timestamp::now()).date().tomorrow()?;
    try_join_all(rivals.iter().map(|(freight, _)| freight.facility(FACILITY))).await?;

    say!(
        "\nTHE RACE\n{} runs {FACILITY}, in Chicago. All four see that its door 3A is free tomorrow morning, and ask for\n\
         90 minutes at the same instant. No two spell the door or the time alike, and all four overlap.\n",
        owner.broker_name()
    );
    let asks = [
        ("ORD-17", "3A", 0, TIME_ZONE),
        ("ord-17", "3a", 30, "UTC"),
        (" Ord-17", "3A ", 0, "America/New_York"),
        ("ORD-17 ", " 3a", 30, TIME_ZONE),
    ];
    let began = Instant::now();
    let race = rivals.iter().zip(asks).zip(101..).map(
        async |(((freight, _), (facility, door, minute, clocks)), load)| {
            let instant = zone.to_timestamp(day.at(8, minute, 0, 0))?;
            let start = instant.display_with_offset(TimeZone::get(clocks)?.to_offset(instant)).to_string();
            let request = AppointmentRequest {
                door: Some(door.into()),
                ..AppointmentRequest::new(facility, &start, 90, &format!("L{load}"))
            };
            let result = match freight.book(&request, None).await {
                Err(Error::Taken(taken)) => Err(taken),
                result => Ok(result?),
            };
            anyhow::Ok((freight, request, result, began.elapsed().as_secs_f32()))
        },
    );
    let results = try_join_all(race).await?;
    for (freight, AppointmentRequest { facility, door, start, .. }, result, seconds) in &results {
        let result = result.as_ref().map_or_else(
            |taken| format!("not booked: {} has it", taken.holders.join(" and ")),
            |_| "BOOKED".into(),
        );
        let (name, door) = (freight.broker_name(), door.as_deref().unwrap_or_default());
        say!("  {name} asks {facility:?} for {door:?} at {start}. After {seconds:.2} s: {result}");
    }
    let winners = results.iter().filter_map(|(freight, _, result, _)| Some((freight, result.as_ref().ok()?)));
    let [(winner, won)] = winners.collect::<Vec<_>>()[..] else {
        bail!("the door did not go to exactly one broker")
    };

    let height = won.height.context("the winner has no receipt")?;
    let is_bystander =
        |freight: &Freight| ![winner, owner].iter().any(|each| each.broker_name() == freight.broker_name());
    let (rival, client) = rivals.iter().find(|(freight, _)| is_bystander(freight)).context("no one lost")?;
    tell_certificate(client, height).await?;

    let (day, mut seen) = (day.to_string(), Vec::new());
    for reader in [rival, owner] {
        let board = reader.at_least(height).day(FACILITY, &day).await?;
        let [holding] = &board.holdings[..] else { bail!("the door does not have exactly one booking") };
        ensure!(holding.id.as_ref() == Some(&won.value.id), "the door holds another booking");
        let load =
            holding.load.as_ref().map_or("a load that it cannot read".into(), |load| format!("load {load}"));
        seen.push(format!(
            "  {} sees, as of block {}: {} has door {} at {}, with {load}.",
            reader.broker_name(),
            board.height,
            holding.holder,
            holding.door,
            holding.start
        ));
    }
    say!(
        "\nTHE PROOF\nA loser, and then the facility's owner, ask a peer who has the door.\n\n{}\n\n\
         Neither took that peer's word. The answer came with a chain of fingerprints that leads from the\n\
         door to a signed block. An old answer, or a false \"free\", would have led somewhere else.",
        seen.join("\n")
    );
    Ok(day)
}

fn plan() -> Plan {
    let [mon, tue, wed, thu, fri, sat, sun] = [(); 7].map(|()| vec!["06:00".into(), "18:00".into()]);
    Plan {
        name: "O'Hare cross-dock".into(),
        time_zone: TIME_ZONE.into(),
        slot_minutes: 30,
        doors: ["1", "2", "3A", "3B"].map(String::from).into(),
        hours: Hours { mon, tue, wed, thu, fri, sat, sun },
        closures: Vec::new(),
        ..Default::default()
    }
}

async fn tell_consoles(federation: &Federation, dir: &Path, day: &str, stay: bool) -> Result<()> {
    say!("\nTHE CONSOLE\nEach broker's own peer shows it the dock's day, live, in a browser:\n");
    for peer in &federation.peers {
        let link =
            || operator::console::link(&Home::at(dir.join(&peer.name)), None, Some(FACILITY), Some(day));
        say!("  {}: {}", peer.broker, if stay { link()? } else { format!("{}/", peer.http) });
    }
    if stay {
        say!("\nOpen two side by side, and race for a slot. Ctrl-C stops the peers.");
        std::future::pending::<()>().await;
    }
    say!("\nTo try them, run `harborline demo --stay`.");
    Ok(())
}

async fn tell_certificate(auditor: &Client, height: Height) -> Result<()> {
    let header = &auditor.header(height).await?;
    let (committee, signed) = (auditor.committee(header).await?, header.sealed().votes.seats);
    let pool = committee.pool();
    say!(
        "\nTHE CERTIFICATE\n\
         The booking is in block {} of a log that only ever grows. The log's fingerprint there is\n{}\n\n\
         Each block has a committee of {SEATS} seats, drawn by stake. Nothing is saved until {QUORUM} sign it.\n\
         This block was signed by {} of the {SEATS} seats:\n",
        header.height,
        header.id().root,
        signed.count()
    );
    let mut members = committee.members();
    members.sort_by_key(|member| pool.member(*member).broker);
    for member in members {
        let seats = committee.seats_of(member);
        let broker = home::broker_name(auditor.genesis().registry(), pool.member(member).broker);
        let did = if seats.iter().any(|seat| signed.contains(seat)) { "signed" } else { "not waited for" };
        say!("  {broker} with {} seats: {did}", seats.count());
    }

    let mut forged = header.sealed().clone();
    forged.leaf.header.outcomes = Hash::of("another winner", &());
    let why = forged.verify(pool).err().context("a forged block was accepted")?;
    say!("\nA copy of the block, doctored to name another winner, is turned down: {}.", why.0);
    Ok(())
}
