//! The commands for people, as `--help` describes them.

use std::path::PathBuf;

use gateway::range::Bounds;
use proofs::{Folder, Key, Value};

use super::{How, HowFresh, HowOnce};

pub const EXIT_CODES: &str = "\
Exit codes:
  0  done
  1  an error; this command saved nothing
  2  a mistake in the command, which saved nothing
  3  taken, no longer yours to release or move, a condition unmet, a counter too low, or proved by `outcome` not to be saved
  4  undecided: it may still be saved, so look up its ticket, or run it again under its request key, before booking elsewhere
  5  denied; nothing was saved
  6  done in part, as its message says: a sheet or a series booked only some rows, `evict-all` left some, or a later step of a command failed
  7  `export` wrote its file, which is not proved to have every confirmed booking";

#[derive(Debug, clap::Args)]
#[group(multiple = false)]
pub struct OnlyIf {
    /// Only if the key is still at this version, which `get` printed, however long ago
    #[arg(long, value_name = "VERSION")]
    pub if_version: Option<client::Version>,
    /// Only if the key holds no value
    #[arg(long)]
    pub if_absent: bool,
}

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Read a key, with proof that this is its newest value or that it has none
    #[command(after_help = "Example:\n  harborline get dock/ORD-17/2027-01-04/0800")]
    Get {
        key: Key,
        /// More keys, which are read at the same height
        more: Vec<Key>,
        #[command(flatten)]
        how: HowFresh,
    },
    /// List the keys directly in a folder, with proof that none is left out
    #[command(after_help = "Example:\n  harborline list dock/ORD-17/2027-01-04/")]
    List {
        folder: Folder,
        #[command(flatten)]
        bounds: Bounds,
        #[command(flatten)]
        how: HowFresh,
    },
    /// Write a key, whatever it holds now or on a condition
    #[command(after_help = "Example:\n  harborline put @b0/loads/L123/carrier 'Acme Freight'")]
    Put {
        key: Key,
        value: Value,
        #[command(flatten)]
        only_if: OnlyIf,
        #[command(flatten)]
        how: HowOnce,
    },
    /// Delete a key, whatever it holds now or on a condition
    #[command(after_help = "Example:\n  harborline delete @b0/loads/L123/carrier")]
    Delete {
        key: Key,
        #[command(flatten)]
        only_if: OnlyIf,
        #[command(flatten)]
        how: HowOnce,
    },
    /// Add to a counter, which starts at 0 and never goes below that
    #[command(after_help = "Example:\n  harborline add @b0/counts/pallets 4 --request-key L123")]
    Add {
        key: Key,
        /// A whole number, which may be negative
        #[arg(default_value_t = 1, allow_negative_numbers = true)]
        delta: i64,
        #[command(flatten)]
        how: HowOnce,
    },
    /// Book a slot if it is free
    #[command(after_help = "Examples:\n  harborline book dock/ORD-17/2027-01-04/0800 'load L123'\n  \
        harborline book dock/D/day/0900 'load L124' --and dock/D/day/0930 --or dock/D/day/1400,dock/D/day/1430")]
    Book {
        key: Key,
        value: Value,
        /// More keys of the same slot: all are booked, or none
        #[arg(long, value_name = "KEY")]
        and: Vec<Key>,
        /// The keys of a slot to fall back on, with commas between. Give it again for each, best first
        #[arg(long, value_name = "KEYS")]
        or: Vec<String>,
        #[command(flatten)]
        how: HowOnce,
    },
    /// Book every row of a CSV file with the columns `key` and `value`, and print a result for each
    #[command(after_help = "Example:\n  harborline book-csv monday.csv --dry-run")]
    BookCsv {
        #[command(flatten)]
        file: super::sheet::File,
        #[command(flatten)]
        how: How,
    },
    /// Give up a slot, if it is still your firm's and holds the value that it was booked with
    #[command(after_help = "Example:\n  harborline release dock/ORD-17/2027-01-04/0800 'load L123'")]
    Release {
        key: Key,
        value: Value,
        /// The booking's other keys
        #[arg(long, value_name = "KEY")]
        and: Vec<Key>,
        #[command(flatten)]
        how: HowOnce,
    },
    /// Move a booking. If the new slot is taken, the old one stands. If the old one is gone, nothing is booked
    #[command(after_help = "Example:\n  harborline move dock/D/day/0800 'load L123' --to dock/D/day/1000")]
    Move {
        key: Key,
        value: Value,
        /// The booking's other keys
        #[arg(long, value_name = "KEY")]
        and: Vec<Key>,
        /// The new slot's keys, with commas between. Give it again for each fallback, best first
        #[arg(long, value_name = "KEYS", required = true)]
        to: Vec<String>,
        #[command(flatten)]
        how: HowOnce,
    },
    /// Print every change to a key or directly in a folder, and say when one of your bookings is displaced
    #[command(after_help = "Example:\n  harborline watch dock/ORD-17/2027-01-04/ --from 410")]
    Watch {
        /// A key, or a folder with its final slash
        path: String,
        /// Start with the changes after this height, or from where a watch said that it had ended [default: now]
        #[arg(long)]
        from: Option<String>,
        #[command(flatten)]
        bounds: Bounds,
        #[command(flatten)]
        how: How,
    },
    /// Find out what became of a write that was undecided
    #[command(after_help = "Example:\n  harborline outcome \"$TICKET\"")]
    Outcome {
        /// As the undecided command printed it
        ticket: String,
        #[command(flatten)]
        how: How,
    },
    /// Show who wrote what to a key and when, with proof that nothing is left out
    #[command(after_help = "Example:\n  harborline history dock/ORD-17/2027-01-04/0800")]
    History {
        key: Key,
        #[command(flatten)]
        how: HowFresh,
    },
    /// Save a file that proves a write to anyone who has the genesis file
    #[command(after_help = "Example:\n  harborline receipt dock/ORD-17/2027-01-04/0800 0800.receipt")]
    Receipt {
        key: Key,
        file: PathBuf,
        /// The height of the write, as `history` shows it [default: the newest]
        #[arg(long)]
        height: Option<u64>,
        #[command(flatten)]
        how: HowFresh,
    },
    /// Show how far the log has got and, if it is stuck, why and for whom it waits
    #[command(after_help = "Example:\n  harborline status --broker b2 --json")]
    Status {
        /// First wait up to this long, until the peer serves and the log moves. It is an error if they do not
        #[arg(long, value_name = "SECONDS")]
        wait: Option<u16>,
        #[command(flatten)]
        how: How,
    },
}
