//! The commands that trust no peer, not even their own: they check what they are given against the genesis file.

pub mod audit;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use freight::Appointment;
use proofs::provenance::{ReceiptFile, Vouched};
use proofs::{Genesis, Time};

use crate::bulk::snapshot;
use crate::gateway::shapes::Content;
use crate::{home, roll};

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Check a receipt or a snapshot, with no network
    #[command(after_help = "Example:\n  harborline verify 0800.receipt --genesis .harborline/genesis")]
    Verify {
        file: PathBuf,
        /// The federation's genesis file. Use your own copy, not one that came with the receipt
        #[arg(long, value_name = "FILE", env = "HARBORLINE_GENESIS", default_value = ".harborline/genesis")]
        genesis: PathBuf,
    },
    /// Write every row, as of one block, to a file that `verify` checks and `--import` takes
    #[command(after_help = "Example:\n  harborline export rows.snapshot")]
    Export {
        file: PathBuf,
        /// A peer's folder, or a test federation's
        #[arg(long, env = "HARBORLINE_DIR", default_value = home::DIR_DEFAULT)]
        dir: PathBuf,
    },
    Audit(audit::Args),
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Verify { file, genesis } => {
            let genesis = home::read_front_of(&genesis)?;
            let verified = if snapshot::is_one(&file) {
                verify_snapshot(&file, &genesis)
            } else {
                verify_receipt(&file, &genesis)
            };
            verified.with_context(|| {
                format!("{} proves nothing about federation {}", file.display(), genesis.id())
            })
        }
        Command::Export { file, dir } => {
            let (client, _) = roll::connect(&dir)?;
            snapshot::export(&client, &file).await?;
            verify_snapshot(&file, client.genesis())
        }
        Command::Audit(args) => audit::run(&args).await,
    }
}

pub fn date(time: Time) -> String {
    // The last moment that has four digits in its year.
    let time = std::time::Duration::from_millis(time.0.min(253_402_300_799_999));
    humantime::format_rfc3339_millis(std::time::UNIX_EPOCH + time).to_string()
}

fn verify_receipt(file: &Path, genesis: &Genesis) -> Result<()> {
    let committed = ReceiptFile::verify(&home::read(file)?, genesis)?;
    let appointments = freight::appointments_in(&committed.writes)?;
    let (header, broker) = (&committed.block.header, committed.writes[0].writer.broker);
    let broker = genesis
        .registry()
        .broker(broker)
        .map_or(format!("number {broker}"), |broker| broker.name.to_string());
    say!(
        "Verified. At height {}, on {}, broker {broker} saved transaction {}:",
        header.height,
        date(header.time),
        committed.id
    );
    for row in &committed.writes {
        // No key may pass for another, by a letter that looks alike or has no width.
        let key = crate::terminal::escaped(row.key.as_str(), |each| !each.is_ascii());
        match &row.value {
            Some(value) => say!("  {key} = {}", Content::from(value)),
            None => say!("  {key} was deleted"),
        }
    }
    for (Appointment { facility, door, start, minutes, .. }, cell_minutes) in appointments {
        let slots = if cell_minutes == 15 { "a multiple" } else { "no multiple" };
        say!(
            "So {broker} held door {door:?} at {facility:?} from {start} for {minutes} minutes, if the slots there were \
             {slots} of 15 minutes."
        );
    }
    say!(
        "{}\nIt may have been changed since, which `harborline history` would show.",
        whose_word(&committed.block)
    );
    Ok(())
}

fn verify_snapshot(file: &Path, genesis: &Genesis) -> Result<()> {
    let mut keys = 0u64;
    let count = |_| {
        keys += 1;
        Ok(())
    };
    let block = snapshot::read(file, count)?.verify(genesis)?;
    let (height, date) = (block.header.height, date(block.header.time));
    say!("Verified. {} has all {keys} keys that had a value at height {height}, on {date}.", file.display());
    say!("{}", whose_word(&block));
    Ok(())
}

fn whose_word(block: &Vouched) -> String {
    let landmark = block
        .landmark
        .map(|height| format!("most of the stake's signatures of the landmark at height {height}"));
    let votes = block.epochs.map(|(first, last)| match first == last {
        true => format!("the votes of epoch {last}"),
        false => format!("the votes of epochs {first} to {last}"),
    });
    let grounds = Vec::from_iter(["the genesis file".into()].into_iter().chain(landmark).chain(votes));
    format!("This rests on {}.", grounds.join(", and on "))
}
