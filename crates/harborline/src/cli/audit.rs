//! The commands that trust no peer, not even their own: they check what they are given against the genesis file.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use freight::{Appointment, ClaimReceipt, DoorHeld, Mark, State};
use gateway::shapes::Content;
use home::date;
use operator::audit::{self, PROOF_TIME_MAX};
use operator::import::snapshot;
use proofs::claims::{Hold, Moment, Party};
use proofs::provenance::{ReceiptFile, Vouched, Witnesses};
use proofs::{BrokerId, CertifiedHeader, Genesis, Height, legacy};

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Check a receipt or a snapshot. That needs no network, unless it rests on a checkpoint
    #[command(after_help = "Example:\n  harborline verify 0800.receipt --genesis .harborline/genesis")]
    Verify {
        file: PathBuf,
        /// The federation's genesis file. Use your own copy, not one that came with the receipt
        #[arg(long, value_name = "FILE", env = "HARBORLINE_GENESIS", default_value = ".harborline/genesis")]
        genesis: PathBuf,
        /// A folder from which the log can be asked about a file that rests on a checkpoint [default: the genesis
        /// file's]
        #[arg(long)]
        dir: Option<PathBuf>,
        /// Ask no one, and believe such a file. One machine each of brokers with over half of the stake can forge it
        #[arg(long, conflicts_with = "dir")]
        trust_witnesses: bool,
    },
    /// Write every row, as of one block, to a file that `verify` checks and `--import` takes
    #[command(
        after_help = "In a stall it writes the newest rows that it can get, and exits with 7.\n\nExample:\n  harborline export rows.snapshot"
    )]
    Export {
        file: PathBuf,
        /// A peer's folder, or a test federation's
        #[arg(long, env = "HARBORLINE_DIR", default_value = home::DIR_DEFAULT)]
        dir: PathBuf,
    },
    Audit(audit::Args),
}

/// The exit code of an export that is written, and may lack confirmed bookings.
const NOT_PROVED_NEWEST: u8 = 7;

pub async fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Verify { file, genesis: path, dir, trust_witnesses } => {
            let genesis = home::read_front_of(&path)?;
            let dir = dir.unwrap_or(std::path::absolute(path)?.with_file_name(""));
            let verified = verify(&file, &genesis, (!trust_witnesses).then_some(&dir)).await;
            let (_, words) = verified.with_context(|| {
                format!("{} proves nothing about federation {}", file.display(), genesis.id())
            })?;
            say!("Verified. {words}");
            Ok(ExitCode::SUCCESS)
        }
        Command::Export { file, dir } => {
            let (client, _) = operator::caught_up(&dir).await?;
            let newest = operator::newest(&client, PROOF_TIME_MAX).await?;
            snapshot::export(&client, Some(newest.height), &file).await?;
            let (height, words) = verify(&file, client.genesis(), Some(&dir)).await?;
            match newest.is_proved {
                true => say!("Verified. {words}"),
                false => say!(
                    "The export is of height {height}, and is not proved to be the newest: the log has not been seen \
                     to move, so later bookings may be missing. {words}"
                ),
            }
            Ok(if newest.is_proved { ExitCode::SUCCESS } else { NOT_PROVED_NEWEST.into() })
        }
        Command::Audit(args) => audit::run(&args).await.map(|()| ExitCode::SUCCESS),
    }
}

/// A file that rests on a checkpoint must be of a block that the log has, unless there is no `dir` to ask that from.
/// Returns the block's height, and what the file shows.
async fn verify(file: &Path, genesis: &Genesis, dir: Option<&Path>) -> Result<(Height, String)> {
    let read = if snapshot::is_one(file) { read_snapshot } else { read_receipt };
    let (block, words) = read(file, genesis)?;
    let grounds = match dir.filter(|_| block.checkpoint.is_some()) {
        Some(dir) => {
            let logged = header_in_the_log(dir, genesis, block.header.height).await.context(
                "it rests on a landmark, which a few machines can sign, and the log could not be asked about it. Name \
                 a peer's folder with --dir, or rest on those machines with --trust-witnesses",
            )?;
            ensure!(
                logged.id() == block.header.id(),
                "it is forged: the log has another block at that height"
            );
            "This rests on the log, which was asked just now.".into()
        }
        None => whose_word(&block),
    };
    Ok((block.header.height, format!("{words}\n{grounds}")))
}

async fn header_in_the_log(dir: &Path, genesis: &Genesis, height: Height) -> Result<CertifiedHeader> {
    let (client, _) = operator::connect(dir)?;
    let is_its_own = client.genesis().id_at(height) == genesis.id_at(height);
    ensure!(is_its_own, "{} is of another federation", dir.display());
    client.catch_up().await?;
    Ok(client.header(height).await?)
}

fn broker_in_words(genesis: &Genesis, broker: BrokerId) -> String {
    genesis.registry().broker(broker).map_or(format!("number {broker}"), |broker| broker.name.to_string())
}

fn read_appointment(file: &[u8], genesis: &Genesis) -> Result<(Vouched, String)> {
    let (under, held) = ClaimReceipt::verify(file, genesis, Witnesses::Believed)?;
    let DoorHeld { holder, id, facility, door, start, minutes, from, until, hold, is_given, marks } = held;
    let when = |Moment { time, position }| match position {
        Some(at) => format!("height {} of generation {}, on {}", at.height, at.generation, date(time)),
        None => "the switch to protocol version 2".into(),
    };
    let end = match until {
        Some(Moment { time, position: None }) => format!("until {}, when it lapsed", date(time)),
        Some(until) => format!("until {}, when it was moved or ended", when(until)),
        None => format!(
            "and still stood at height {}, on {}. It may have been changed since, which `harborline appointment \
             history` would show",
            under.header.height,
            date(under.header.time)
        ),
    };
    let proviso = hold.map(|Hold { lapse, confirmer }| {
        let what = match confirmer {
            Party::Holder => "a hold that its holder had not confirmed",
            Party::Owner => "a request that the facility's owner had not approved",
        };
        format!("\nThat was NOT A FIRM BOOKING, but {what}, and was good only until {}.", date(lapse))
    });
    let mut words = format!(
        "The claim of appointment {id} stood from {}, {end}.\nSo {} held door {door:?} at {facility:?} from {start} for \
         {minutes} minutes{}.{}",
        when(from),
        broker_in_words(genesis, holder),
        until.map_or("", |_| ", but only until that change"),
        proviso.unwrap_or_default()
    );
    if is_given {
        words += "\nThe facility's owner gave it that door and time, or some of that time. The holder did not sign for that.";
    }
    for Mark { state, saved, stated } in marks {
        let deed = if state == State::Booked {
            "took its mark back".into()
        } else {
            format!("marked it as {state}")
        };
        let stated =
            stated.map(|time| format!(", and stated {} as the time", date(time))).unwrap_or_default();
        words += &format!("\nThe facility's owner {deed} at {}{stated}.", when(saved));
    }
    Ok((under, words))
}

fn read_receipt(file: &Path, genesis: &Genesis) -> Result<(Vouched, String)> {
    let file = home::read(file)?;
    if file.starts_with(ClaimReceipt::MAGIC) {
        return read_appointment(&file, genesis);
    }
    let committed = ReceiptFile::verify(&file, genesis, Witnesses::Believed)?;
    let (header, broker) = (&committed.block, committed.writes[0].writer.broker);
    let appointments = freight::appointments_in(&committed.writes, header.time, committed.premise.as_ref())?;
    let broker = broker_in_words(genesis, broker);
    let mut words = format!(
        "At height {}, on {}, broker {broker} saved transaction {}:",
        header.height,
        date(header.time),
        committed.id
    );
    for row in &committed.writes {
        // No key may pass for another, by a letter that looks alike or has no width.
        let key = operator::terminal::escaped(row.key.as_str(), |each| !each.is_ascii());
        words += &match &row.value {
            Some(value) => format!("\n  {key} = {}", Content::from(value)),
            None => format!("\n  {key} was deleted"),
        };
    }
    let door = |Appointment { facility, door, start, minutes, .. }| {
        format!("{broker} held door {door:?} at {facility:?} from {start} for {minutes} minutes")
    };
    for appointment in appointments {
        words += &format!("\nSo {}.", door(appointment));
    }
    Ok((committed.under, words + "\nIt may have been changed since, which `harborline history` would show."))
}

pub fn read_snapshot(file: &Path, genesis: &Genesis) -> Result<(Vouched, String)> {
    let mut keys = 0u64;
    let mut count = |_| {
        keys += 1;
        Ok(())
    };
    let front = snapshot::read(file, &mut count)?;
    let later = match front.registry.closed_at() {
        Some(height) => format!("The log was closed at height {height}, so it can have no later write."),
        None => "The log is not closed there, so it may have later writes.".into(),
    };
    let block = front.verify(genesis, Witnesses::Believed)?;
    let (file, height, date) = (file.display(), block.header.height, date(block.header.time));
    Ok((block, format!("{file} has all {keys} keys that had a value at height {height}, on {date}. {later}")))
}

/// The same, for an export of release 7089d78. Its rows are checked only as they are imported.
pub fn read_legacy_snapshot(file: &Path, genesis: &legacy::Genesis) -> Result<(Vouched, String)> {
    let export = legacy::Export::read(&mut snapshot::open(file)?);
    let block = export
        .context("it is not an export of release 7089d78, which that federation ran")?
        .verify(genesis)?;
    let (height, date) = (block.header.height, date(block.header.time));
    Ok((block, format!("{} is of height {height}, on {date}.", file.display())))
}

pub fn whose_word(block: &Vouched) -> String {
    let checkpoint = block
        .checkpoint
        .map(|height| format!("most of the stake's signatures of the landmark at height {height}"));
    let votes = block.epochs.map(|(first, last)| match first == last {
        true => format!("the votes of epoch {last}"),
        false => format!("the votes of epochs {first} to {last}"),
    });
    let grounds = Vec::from_iter(["the genesis file".into()].into_iter().chain(checkpoint).chain(votes));
    format!("This rests on {}.", grounds.join(", and on "))
}
