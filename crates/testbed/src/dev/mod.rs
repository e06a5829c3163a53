//! A test federation of real peer processes: all of it, or this machine's share.
//!
//! This only starts and stops them. They need nothing from it, and go on if it is killed.

mod found;
mod grow;
mod process;
mod proxy;
mod ready;
mod recover;

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::value_parser;
use home::Home;
pub(crate) use operator::list::{self, Listed, homes, peer_home, writer};
pub(crate) use operator::ports::{self, Claims};
use proofs::{BrokerId, Genesis, Height};
use protocol::storage::AbstainReason;
use system::process::Signals;

pub use self::grow::Grower;
use self::process::Processes;

/// Start a test federation of real peer processes, or resume one, and stay until interrupted
#[derive(Clone, Debug, Default, clap::Args)]
#[command(
    args_conflicts_with_subcommands = true,
    after_help = "\
Examples:
  harborline dev
  harborline dev --dir /tmp/big --peers 300 --brokers 3000
  harborline dev --dir /tmp/far --peers 1000 --voters 16 --site-delays
  harborline dev --peers 48 --hosts ann,bob,cat --host-index 1 --base-port 7400 --seed harbour"
)]
pub struct Args {
    #[command(subcommand)]
    pub command: Option<Command>,
    /// The federation's folder
    #[arg(long, env = "HARBORLINE_DIR", default_value = home::DIR_DEFAULT)]
    pub dir: PathBuf,
    /// Peers p0, p1, ..., on all machines together [default: 4]
    #[arg(long, value_parser = value_parser!(u32).range(1..=200_000))]
    pub peers: Option<u32>,
    /// Brokers b0, b1, ... Peer i belongs to broker i mod this [default: one for each peer]
    #[arg(long, value_parser = value_parser!(u32).range(1..=65_535))]
    pub brokers: Option<u32>,
    /// Only the first this many peers vote. The rest are gateways and keepers [default: all]
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    pub voters: Option<u32>,
    /// Spread the peers over sites with these round trips, in the order a-b, a-c, ..., b-c, ... With no value, four sites:
    /// 20,40,70,25,50,40
    #[arg(long, value_name = "MS,...", num_args = 0..=1, default_missing_value = "20,40,70,25,50,40", conflicts_with = "hosts")]
    pub site_delays: Option<links::Sites>,
    /// The share of the stake that misbehaves in every role: the last brokers, as many as fit within it. Brokers that have
    /// no voter are counted apart
    #[arg(long, value_name = "PERCENT", default_value_t = 0.0)]
    pub liars: f64,
    #[command(flatten)]
    pub rows: operator::import::Source,
    /// Import an export despite this loss, which a run without this flag names
    #[arg(long, value_name = "KIND", requires = "import")]
    pub accept_loss: Option<operator::import::Loss>,
    /// Import an export though these brokers get new root keys, and so lose their loads and their request keys for freight
    #[arg(long, value_name = "BROKERS", value_delimiter = ',', requires = "import")]
    pub lost_root: Vec<proofs::registry::Name>,
    /// Go on from a copy of the federation's whole folder, or from peers' folders that have `may-roll-back`. Whatever was
    /// booked after the copy was made is lost
    #[arg(long)]
    pub trust_disk: bool,
    /// Blocks in an epoch [default: 100, or 300 with over 300 peers]
    #[arg(long)]
    pub epoch_blocks: Option<u64>,
    /// Shards, a power of two [default: one for every four peers, from 64 to 1024]
    #[arg(long)]
    pub shards: Option<usize>,
    /// Keepers for each shard [default: 20]
    #[arg(long)]
    pub keepers: Option<u8>,
    /// Blocks from one of a shard's draws of a new keeper to the next [default: 16384]
    #[arg(long)]
    pub keeper_term_blocks: Option<u32>,
    /// Candidates for each seat in an epoch [default: 5, or 2 with over 300 peers]
    #[arg(long)]
    pub crew: Option<u8>,
    /// Blocks between one fold of a shard and the next [default: 32 for a busy shard, and up to 512 for a quiet one]
    #[arg(long)]
    pub fold_period: Option<u64>,
    /// A payload goes through relays if sending it whole to every seat would take more than this [default: 4096]
    #[arg(long, value_name = "KIB")]
    pub whole_payloads_kib: Option<u16>,
    /// For tests: the number of the broker that is the steward of the held namespaces
    #[arg(long, hide = true)]
    pub steward: Option<u32>,
    /// For tests: the protocol version that a new log starts on [default: the newest]
    #[arg(long, hide = true)]
    pub protocol: Option<u8>,
    /// Replace peers with empty, newly invited ones, oldest first, at this many percent an hour
    #[arg(long, value_name = "PERCENT", value_parser = value_parser!(u32).range(1..))]
    pub churn: Option<u32>,
    /// Every machine, in the same order on each. Peer i runs on machine i mod their number
    #[arg(long, value_delimiter = ',', requires_all = ["host_index", "base_port", "seed"], help_heading = MACHINES)]
    pub hosts: Vec<String>,
    /// This machine's place in --hosts, from 0. One past their end runs no peers, and can offer load
    #[arg(long, requires = "hosts", help_heading = MACHINES)]
    pub host_index: Option<usize>,
    /// Each machine's peers listen on this port and the ones after it
    #[arg(long, value_parser = value_parser!(u16).range(1..), help_heading = MACHINES)]
    pub base_port: Option<u16>,
    /// Any text. All the keys are made from it, so whoever knows it can act as any broker
    #[arg(long, env = "HARBORLINE_SEED", hide_env_values = true, help_heading = MACHINES)]
    pub seed: Option<String>,
    /// What `harborline roots` printed for these rows. Without it, each machine hashes every shard
    #[arg(long, value_name = "FILE", help_heading = MACHINES)]
    pub roots: Option<PathBuf>,
    /// For tests: let other machines call the gateways of this machine's founders, without TLS, at this port and the ones
    /// after it
    #[arg(long, hide = true, requires = "hosts")]
    pub gateway_port: Option<u16>,
}

#[derive(Clone, Debug, clap::Subcommand)]
pub enum Command {
    Add(grow::Add),
    Recover(recover::Args),
}

const MACHINES: &str = "On several machines";

/// The peers that this process started.
pub struct Federation {
    pub genesis: Arc<Genesis>,
    pub peers: Vec<Listed>,
    dir: PathBuf,
    processes: Processes,
    _claims: Claims,
    _lock: fs::File,
}

pub async fn run(args: &Args) -> Result<()> {
    match &args.command {
        Some(Command::Add(add)) => return grow::add(add).await,
        Some(Command::Recover(recover)) => return recover::run(recover).await,
        None => {}
    }
    let mut signals = Signals::watch()?;
    let Some(founded) = signals.until_stopped(Federation::found(args)).await else { return Ok(()) };
    let mut federation = Federation::resume(args, founded?).await?;
    let serve = async {
        if let Some(port) = args.gateway_port {
            proxy::start(&federation.dir, &federation.peers, port).await?;
        }
        let height = federation.ready().await?;
        let (count, list) = (federation.peers.len(), federation.dir.join("peers.json"));
        say!("ready at height {height}: {count} peers, listed in {}", list.display());
        let deaths = async {
            loop {
                let (pid, death) = federation.processes.next_death().await;
                // One that has been replaced is off the list before it is stopped.
                if args.churn.is_none() || list::read(&federation.dir)?.iter().any(|peer| peer.pid == pid) {
                    warn!("{death}");
                }
            }
        };
        match args.churn.filter(|_| count > 0) {
            Some(percent) => {
                tokio::select! { never = deaths => never, ended = grow::churn(&federation.dir, percent.into()) => ended }
            }
            None => deaths.await,
        }
    };
    let result = signals.until_stopped(serve).await.unwrap_or(Ok(()));
    federation.stop().await;
    result
}

impl Federation {
    /// Founds the federation if `args.dir` holds none, and starts its peers. If one cannot start, none does.
    pub async fn start(args: &Args) -> Result<Self> {
        Self::resume(args, Self::found(args).await?).await
    }

    /// Returns the federation's folder, its lock, and any ports that were chosen for it. This may wait for another machine.
    async fn found(args: &Args) -> Result<(PathBuf, fs::File, Claims)> {
        let dir = std::path::absolute(&args.dir)?;
        fs::create_dir_all(&dir).with_context(|| format!("cannot make {}", dir.display()))?;
        ensure!(!Home::at(&dir).exists(), "{} is one peer's folder: choose another --dir", dir.display());
        let lock = home::hold(&dir)?;
        let mut claims = Claims::default();
        // Only a federation that has run has this list, and one that has run is never founded over.
        if !dir.join("genesis").try_exists()? && !dir.join("peers.json").try_exists()? {
            found::found(args, &dir, &mut claims).await?;
        }
        Ok((dir, lock, claims))
    }

    async fn resume(args: &Args, (dir, lock, mut claims): (PathBuf, fs::File, Claims)) -> Result<Self> {
        let genesis = Arc::new(home::read_genesis(&dir)?);
        found::check_flags(args, &dir, &genesis)?;

        let (mut local, files) = (homes(&dir)?, [genesis.to_file(), genesis.to_front()]);
        // A founder's folder that lacks its settings is damaged. A newcomer's was never finished, or its key never enrolled.
        let found::Share { founders, machines, .. } = found::Share::read(&dir)?;
        local.retain(|(number, home)| {
            *number < founders || home.exists() && !grow::joining(home).try_exists().unwrap_or(false)
        });
        let (liars, mut peers) = (lying_brokers(&genesis, args.liars)?, Vec::new());
        for (_, home) in &local {
            home.check_genesis(&files)?;
            peers.push(Listed::of(
                home,
                liars.contains(&BrokerId(home.settings()?.broker)),
                args.site_delays.as_ref(),
            )?);
        }
        process::stop_strays(local.iter().map(|(_, home)| home.dir()).collect()).await;
        let mut ports = BTreeSet::new();
        for peer in &peers {
            ports.extend(
                peer.home()
                    .settings()?
                    .free_ports()
                    .with_context(|| format!("{} cannot start", peer.name))?,
            );
        }
        claims.renew(&ports);

        // The folders on other machines cannot be seen from here, and may hold bookings that these lack.
        let vouched = if machines == 1 { vouch_for_copies(args, &peers, &genesis)? } else { BTreeSet::new() };
        let processes = Processes::default();
        let mut federation = Self { genesis, peers, dir, processes, _lock: lock, _claims: claims };
        let started = federation.peers.iter_mut().try_for_each(|peer| {
            let mut command = peer.command.clone();
            let is_trusted = vouched.contains(&peer.name) || args.trust_disk && peer.home().may_roll_back();
            command.extend(is_trusted.then(|| "--trust-disk".into()));
            peer.pid = federation.processes.start(&peer.name, &command, peer.home().log())?;
            Ok(())
        });
        match started.and_then(|()| list::write(&federation.dir, &federation.peers)) {
            Ok(()) => Ok(federation),
            Err(error) => {
                federation.stop().await;
                Err(error)
            }
        }
    }

    /// Waits until a new block is certified, every shard can be read, and every live peer here is serving.
    pub async fn ready(&mut self) -> Result<Height> {
        let config = client::Config {
            contacts: load::bench::contacts(&self.dir)?,
            reader: Some(writer(&self.dir, 0)?),
            ..client::Config::new(self.genesis.clone())
        };
        let mut ready = std::pin::pin!(ready::wait(config, &self.peers, self.processes.live()));
        loop {
            tokio::select! {
                height = &mut ready => return height,
                (_, death) = self.processes.next_death() => warn!("{death}"),
                () = tokio::time::sleep(Duration::from_secs(30)) => warn!("still starting: `harborline status` says why"),
            }
            if self.processes.live().lock().is_empty() && !self.peers.is_empty() {
                bail!("every peer stopped before the federation was ready");
            }
        }
    }

    /// Also stops the peers that were added since.
    pub async fn stop(self) {
        let mut added = homes(&self.dir).unwrap_or_default();
        added.retain(|(_, home)| self.peers.iter().all(|peer| peer.data != home.data()));
        tokio::join!(
            self.processes.stop(),
            process::stop_strays(added.iter().map(|(_, home)| home.dir()).collect())
        );
    }
}

/// Names the peers to start with `--trust-disk`. If every folder is a copy, the federation was copied whole, and only
/// its operator can tell that from an old backup. If any is not, the copies catch up or wait, as real peers do.
fn vouch_for_copies(args: &Args, peers: &[Listed], genesis: &Genesis) -> Result<BTreeSet<String>> {
    peers.iter().try_for_each(|peer| peer.home().heed_may_roll_back())?;
    // A peer whose data cannot be opened says why when it starts.
    let doubt =
        |peer: &Listed| Some((peer.name.clone(), peer::doubt_if_copied(&peer.data, genesis.id()).ok()??));
    let doubts: Vec<_> = peers.iter().map(doubt).collect::<Option<_>>().unwrap_or_default();
    let copies: BTreeSet<_> = doubts
        .into_iter()
        .filter_map(|(name, doubt)| (doubt == AbstainReason::Copied).then_some(name))
        .collect();
    if !copies.is_empty() {
        ensure!(
            args.trust_disk,
            "{} is a copy, and may be an old backup whose booked slots are free again. To go on from it, and lose \
             whatever was booked after it was made, give --trust-disk",
            args.dir.display()
        );
        say!(
            "every peer's folder is a copy, so {} of {} get --trust-disk, for this start only. \
             Whatever was booked after the copy was made is not in it",
            copies.len(),
            peers.len()
        );
    }
    Ok(copies)
}

fn lying_brokers(genesis: &Genesis, percent: f64) -> Result<BTreeSet<BrokerId>> {
    ensure!((0.0..=100.0).contains(&percent), "--liars is a percentage, from 0 to 100");
    let last_of = |stakes: &[(BrokerId, u32)]| {
        let mut room = stakes.iter().map(|(_, stake)| f64::from(*stake)).sum::<f64>() * percent / 100.0;
        let fitting = stakes.iter().rev().take_while(|(_, stake)| {
            room -= f64::from(*stake);
            room >= 0.0
        });
        BTreeSet::from_iter(fitting.map(|(broker, _)| *broker))
    };
    let registry = genesis.registry();
    let voting = Vec::from_iter(registry.line().iter().map(|each| (each.broker, each.stake)));
    let others =
        registry.brokers().filter(|(id, broker)| broker.stake > 0 && registry.stake_of(*id).is_none());
    let others = Vec::from_iter(others.map(|(id, broker)| (id, broker.stake)));
    let lying_voters = last_of(&voting);
    let liars = &lying_voters | &last_of(&others);
    if percent > 0.0 && lying_voters.is_empty() {
        let role = if liars.is_empty() { "peer" } else { "voter" };
        warn!("no {role} lies, since each broker has more than {percent}% of the stake: use more {role}s");
    }
    Ok(liars)
}
