//! Recovering a test federation, by the same steps that brokers take. One person holds every root key here.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};

use super::{homes, list, process};
use crate::home;
use crate::recover::{self, Age, Drops};
use crate::roll::root::{Keys, ROOTS};

/// Recover a stopped test federation without some of its peers. `harborline dev` then resumes it
#[derive(Clone, Debug, clap::Args)]
#[command(after_help = "Example:\n  harborline dev recover --drop-peer p2,p3")]
pub struct Args {
    /// The federation's folder
    #[arg(long, env = "HARBORLINE_DIR", default_value = home::DIR_DEFAULT)]
    dir: PathBuf,
    #[command(flatten)]
    drops: Drops,
}

pub async fn run(Args { dir, drops }: &Args) -> Result<()> {
    let dir = std::path::absolute(dir)?;
    home::lock(&dir)?;
    let (mut left, mut lost) = (Vec::new(), Vec::new());
    for (number, home) in homes(&dir)? {
        let is_dropped = |settings: home::Settings| {
            drops.peers.contains(&settings.name) || drops.brokers.contains(&format!("b{}", settings.broker))
        };
        if home.settings().map_or(true, is_dropped) { lost.push((number, home)) } else { left.push(home) }
    }
    // To give a salvage is to retire for good.
    let old = home::read_genesis(&dir)?;
    let files = [old.to_file(), old.to_front()];
    left.iter().try_for_each(|home| home.check_genesis(&files))?;
    process::stop_strays(
        left.iter().chain(lost.iter().map(|(_, home)| home)).map(|home| home.dir()).collect(),
    )
    .await;
    let salvages: Vec<_> =
        left.iter().map(|home| recover::salvage(home).and_then(|_| home.salvage())).collect::<Result<_>>()?;

    let draft = dir.join("recovered.genesis");
    // These salvages were read from the disks here, and only a peer that was started to lie has anything to hide.
    let listed = list::read(&dir)?;
    let honest =
        left.iter().filter(|home| !listed.iter().any(|peer| peer.liar && home.dir().ends_with(&peer.name)));
    let trusted: Vec<_> = honest.map(|home| Ok(home.secrets()?.key())).collect::<Result<_>>()?;
    let drafter = left.first().context("no peer would be left")?;
    // No one else has to draft the same. With a name that is new, no peer has voted in it, whatever its folder has lost.
    let name = format!("dev-{:016x}", rand::random::<u64>()).parse()?;
    let mut genesis = recover::draft(drafter, &salvages, &trusted, Some(name), drops, &draft)?;
    for keys in Keys::read_lines(&dir.join(ROOTS))? {
        genesis.sign(&keys.root());
    }
    // A peer that has accepted cannot draft again, so from here the steps can be finished by hand.
    home::write_private(&draft, &genesis.to_file())?;
    let blocks = draft.with_extension("blocks");
    left.iter().try_for_each(|home| recover::accept(home, &genesis, Some(&blocks), Age::JustMade))?;
    // The number of a peer that was dropped can be given out again, but only in another federation.
    let dropped = dir.join(format!("dropped-by-{}", hex::encode(&genesis.id().0.0[..4])));
    for (number, home) in &lost {
        fs::create_dir_all(&dropped)?;
        fs::rename(home.dir(), dropped.join(format!("p{number}")))?;
    }
    list::change(&dir, |peers| peers.retain(|peer| peer.home().exists()))?;
    fs::rename(&draft, dir.join("genesis"))?;
    say!("{} peers are now in federation {}. `harborline dev` resumes it.", left.len(), genesis.id());
    Ok(())
}
