//! A race for one slot, told for someone who books slots. All that it shows comes from a real federation's answers.

use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use client::{Booked, Booking, Client, Config};
use futures::future::try_join_all;
use proofs::committee::{QUORUM, SEATS};
use proofs::outcome::Receipt;
use proofs::{Hash, Key, SecretKey};

use crate::dev::{self, Federation};
use crate::home::Home;
use crate::signals::Signals;

const DOCK: &str = "ORD-17-door3";
const DAY: &str = "2027-01-04";

/// Watch brokers race for one slot, and see why the result can be trusted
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
        tell(&mut federation, dir.path()).await?;
        tell_consoles(&federation, dir.path(), args.stay).await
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

async fn tell(federation: &mut Federation, dir: &Path) -> Result<()> {
    federation.ready().await?;
    let slot: Key = format!("dock/{DOCK}/{DAY}/0800").parse()?;
    let connect = || Client::connect(Config::new(federation.genesis.clone()));
    let mut rivals = Vec::new();
    for (peer, load) in federation.peers.iter().zip(101..) {
        let (client, secrets) = (connect()?, Home::at(dir.join(&peer.name)).secrets()?);
        client.get(std::slice::from_ref(&slot), Default::default()).await?;
        rivals.push((
            &peer.broker,
            format!("load L{load}"),
            client.broker(SecretKey::from_seed(secrets.identity)),
        ));
    }

    say!("\nTHE RACE\nAll four see that this slot is free, and ask for it at the same instant:\n{slot}\n");
    let (start, slot) = (Instant::now(), &slot);
    let race = rivals.iter().map(async |(name, load, broker)| {
        let done = broker.request().book(&Booking::new(vec![vec![slot.clone()]], load.parse()?)).await?;
        anyhow::Ok((name, load, done, start.elapsed().as_secs_f32()))
    });
    let results = try_join_all(race).await?;
    let winners: Vec<_> = results.iter().filter(|(.., done, _)| done.value != Booked::Taken).collect();
    let [(winner, load, won, _)] = winners[..] else { bail!("{} brokers won one slot", winners.len()) };
    for (name, load, done, seconds) in &results {
        let result = if done.value == Booked::Taken {
            format!("not booked: {winner} has it")
        } else {
            "BOOKED".into()
        };
        say!("  {name} with {load}, after {seconds:.2} s: {result}");
    }

    let auditor = connect()?;
    let receipt = won.receipt.as_ref().context("the winner has no receipt")?;
    tell_certificate(&auditor, receipt).await?;

    let read = auditor.get(std::slice::from_ref(slot), receipt.position().height).await?;
    let row = read.rows[0].row().context("the booking has disappeared")?;
    let holder = crate::broker_name(federation.genesis.registry(), row.writer.broker);
    ensure!(holder == ***winner && row.value == Some(load.parse()?), "the slot holds another booking");
    say!(
        "\nTHE PROOF\n\
         An auditor, who knows only the federation's founding file, asks a peer who has the slot.\n\n  \
         \"{load}\", written by {holder} in block {}, and not changed since, as of block {}.\n\n\
         The auditor did not take that peer's word. The answer came with a chain of fingerprints that leads\n\
         from the slot to a signed block. An old value, or a false \"free\", would have led somewhere else.",
        row.position.height,
        read.header.height
    );
    Ok(())
}

async fn tell_consoles(federation: &Federation, dir: &Path, stay: bool) -> Result<()> {
    say!("\nTHE CONSOLE\nEach broker's own peer shows it the dock's day, live, in a browser:\n");
    for peer in &federation.peers {
        let link = || crate::console::link(&Home::at(dir.join(&peer.name)), Some(DOCK), Some(DAY));
        say!("  {}: {}", peer.broker, if stay { link()? } else { format!("{}/", peer.http) });
    }
    if stay {
        say!("\nOpen two side by side, and race for a slot. Ctrl-C stops the peers.");
        std::future::pending::<()>().await;
    }
    say!("\nTo try them, run `harborline demo --stay`.");
    Ok(())
}

async fn tell_certificate(auditor: &Client, receipt: &Receipt) -> Result<()> {
    let header = receipt.header();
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
        let broker = crate::broker_name(auditor.genesis().registry(), pool.member(member).broker);
        let did = if seats.iter().any(|seat| signed.contains(seat)) { "signed" } else { "not waited for" };
        say!("  {broker} with {} seats: {did}", seats.count());
    }

    let mut forged = header.sealed().clone();
    forged.leaf.header.outcomes = Hash::of("another winner", &());
    let why = forged.verify(pool).err().context("a forged block was accepted")?;
    say!("\nA copy of the block, doctored to name another winner, is turned down: {}.", why.0);
    Ok(())
}
