//! `harborline trailer`.

use std::process::ExitCode;

use freight::{Capacity, Space, SpaceRequest, TrailerRun, TrailerRuns};

use super::{Over, Sealed, listing_on, load_in_words, target, when};
use crate::cli::kv::{HowFresh, HowOnce};

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Offer a trailer's run that your broker will own, or change the size of one that it owns
    #[command(after_help = "Example:\n  harborline trailer put T7 2027-01-04 --pallets 26")]
    Put {
        trailer: String,
        day: String,
        #[arg(long)]
        pallets: u16,
        #[command(flatten)]
        over: Over,
        #[command(flatten)]
        how: HowOnce,
    },
    /// Book pallets on a run, all or none
    #[command(after_help = "Example:\n  harborline trailer book T7 2027-01-04 --pallets 4 --load L123")]
    Book {
        trailer: String,
        day: String,
        #[arg(long)]
        pallets: u16,
        #[command(flatten)]
        sealed: Sealed,
        #[command(flatten)]
        how: HowOnce,
    },
    /// Give back the pallets of one booking
    Release {
        trailer: String,
        day: String,
        /// As `book` or `show` printed it
        id: String,
        #[command(flatten)]
        how: HowOnce,
    },
    /// Take back all of one broker's pallets on your trailer for one day. Bar the broker first
    Evict {
        trailer: String,
        day: String,
        holder: String,
        #[command(flatten)]
        how: HowOnce,
    },
    /// Show a run, and who has space on it
    Show {
        trailer: String,
        #[arg(default_value = "today")]
        day: String,
        #[command(flatten)]
        how: HowFresh,
    },
    /// List every run on one day
    List {
        #[arg(default_value = "today")]
        day: String,
        #[command(flatten)]
        how: HowFresh,
    },
}

pub fn run(command: Command) -> ExitCode {
    match command {
        Command::Put { trailer, day, pallets, over, how } => how.run(|gateway| {
            let show = |run: TrailerRun| how.how.saved(&run, format!("Saved. {}", in_words(&run)));
            how.on_day(&day, |day| {
                let target = format!("{}?replaces={}", target(&["trailers", &trailer, day]), over.replaces);
                how.send(gateway, ("PUT", &target), &Capacity { pallets }, show)
            })
        }),
        Command::Book { trailer, day, pallets, sealed: Sealed { load, details }, how } => {
            how.run(|gateway| {
                let details = details.map(|text| how.json(Some(gateway), &text)).transpose()?;
                how.on_day(&day, |day| {
                    let target = target(&["trailers", &trailer, day, "space"]);
                    how.book(gateway, ("POST", &target), &SpaceRequest { pallets, load, details })
                })
            })
        }
        Command::Release { trailer, day, id, how } => how.run(|gateway| {
            how.on_day(&day, |day| {
                how.book(gateway, ("DELETE", &target(&["trailers", &trailer, day, "space", &id])), &())
            })
        }),
        Command::Evict { trailer, day, holder, how } => how.run(|gateway| {
            how.on_day(&day, |day| {
                how.book(gateway, ("DELETE", &target(&["trailers", &trailer, day, "holders", &holder])), &())
            })
        }),
        Command::Show { trailer, day, how } => how.run(|gateway| {
            let run: TrailerRun =
                gateway.get(&format!("/v1/trailers/{trailer}/{}", when::day_here(&day)?), &[])?;
            how.show(&run, in_words(&run))
        }),
        Command::List { day, how } => how.run(|gateway| {
            let day = when::day_here(&day)?;
            let all: TrailerRuns = gateway.get("/v1/trailers", &[("day", Some(day.clone()))])?;
            let lines = (all.trailers.iter())
                .map(|run| format!("{}  {} pallets, owned by {}", run.trailer, run.pallets, run.owner));
            how.show(&all, listing_on(&day, lines, all.height))
        }),
    }
}

fn in_words(run: &TrailerRun) -> String {
    let TrailerRun { trailer, day, owner, pallets, free, bookings, version, .. } = run;
    let mut words = format!(
        "{trailer} on {day}, owned by {owner}, has {free} of its {pallets} pallets free. This is version {version}."
    );
    for space in bookings {
        words += &format!("\n{}", space_in_words(space));
    }
    words
}

pub fn space_in_words(space: &Space) -> String {
    let load = load_in_words(space.load.as_deref(), space.details.as_ref());
    let id = space.id.as_deref().unwrap_or("(no id)");
    let stranded = space.stranded.as_ref().map(|why| format!("  STRANDED: {why}")).unwrap_or_default();
    format!("{id}  {} pallets  {}{load}{stranded}", space.pallets, space.holder)
}
