//! Recovering a test federation, by the same steps that brokers take. One person holds every root key here.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use home::Home;
use operator::members::root::{Keys, ROOTS};
use operator::recover::{self, Age, Drops};
use proofs::Genesis;
use proofs::registry::Peer;

use super::{homes, list, process};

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
    let (old, path) = (home::read_genesis(&dir)?, dir.join("recovered.genesis"));
    // Peers may have accepted the signed draft of a run that was cut short, and can then take no other.
    let is_begun = |new: &Genesis| {
        let mut set_aside = left.iter().flat_map(|home| home.retired_before(new)).filter_map(|it| it.genesis);
        set_aside.any(|it| it.id() == old.id())
    };
    let begun = home::read_draft(&path).ok().filter(|new| new.check_signed().is_ok() && is_begun(new));
    // To give a salvage is to retire for good.
    let files = Vec::from_iter(begun.iter().chain([&old]).flat_map(|it| [it.to_file(), it.to_front()]));
    left.iter().try_for_each(|home| home.check_genesis(&files))?;
    process::stop_strays(
        left.iter().chain(lost.iter().map(|(_, home)| home)).map(|home| home.dir()).collect(),
    )
    .await;
    let (genesis, age) = match begun {
        Some(genesis) => (genesis, Age::Unknown),
        None => (draft(&dir, &left, drops, &path)?, Age::JustMade),
    };
    for home in &left {
        match home.secrets()?.federation == genesis.id().0.0 {
            true => operator::accept::enter(home, &genesis)?,
            false => recover::accept(home, &genesis, Some(&path.with_extension("blocks")), age, None)?,
        }
    }
    // The number of a peer that was dropped can be given out again, but only in another federation.
    let dropped = dir.join(format!("dropped-by-{}", hex::encode(&genesis.id().0.0[..4])));
    for (number, home) in &lost {
        fs::create_dir_all(&dropped)?;
        system::fs::rename(home.dir(), dropped.join(format!("p{number}")))?;
    }
    list::change(&dir, |peers| peers.retain(|peer| peer.home().exists()))?;
    system::fs::rename(&path, dir.join("genesis"))?;
    let is_named = |peer: &Peer| {
        drops.peers.iter().any(|name| **name == *peer.name)
            || drops.brokers.contains(&format!("b{}", peer.broker.0))
    };
    let kept = genesis.registry().peers().filter(|(_, peer)| is_named(peer));
    let kept = Vec::from_iter(kept.map(|(_, peer)| peer.name.to_string())).join(",");
    ensure!(
        age == Age::JustMade || kept.is_empty(),
        "this finished an earlier recovery, which some peers had accepted, and which keeps {kept}. To drop those, \
         recover once more"
    );
    say!("{} peers are now in federation {}. `harborline dev` resumes it.", left.len(), genesis.id());
    Ok(())
}

/// Retires the peers that are `left`, and writes the signed genesis to `path`.
fn draft(dir: &Path, left: &[Home], drops: &Drops, path: &Path) -> Result<Genesis> {
    let salvages: Vec<_> =
        left.iter().map(|home| recover::salvage(home).and_then(|_| home.salvage())).collect::<Result<_>>()?;
    // These salvages were read from the disks here, and only a peer that was started to lie has anything to hide.
    let listed = list::read(dir)?;
    let honest =
        left.iter().filter(|home| !listed.iter().any(|peer| peer.liar && home.dir().ends_with(&peer.name)));
    let trusted: Vec<_> = honest.map(|home| Ok(home.secrets()?.key())).collect::<Result<_>>()?;
    let drafter = left.first().context("no peer would be left")?;
    // No one else has to draft the same. With a name that is new, no peer has voted in it, whatever its folder has lost.
    let name = format!("dev-{:016x}", rand::random::<u64>()).parse()?;
    let mut genesis = recover::draft(drafter, &salvages, &trusted, Some(name), drops, path)?;
    for keys in Keys::read_lines(&dir.join(ROOTS))? {
        genesis.sign(&keys.root());
    }
    home::write_private(path, &genesis.to_file()).map(|()| genesis)
}
