//! Runs one peer and its gateway from a folder. Whatever can be wrong with that is found before anything is stored.

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, anyhow};
use gateway::tokens::{Tokens, open_webhooks};
use gateway::workers::{Workers, lasting};
use gateway::{Gateway, WebhookProxy};
use home::{Home, Secrets, Settings};
use indicatif::{ProgressBar, ProgressStyle};
use operator::members::{erase, handover, sibling};
use peer::Peer;
use proofs::bls::VotingSecret;
use proofs::{Genesis, SecretKey};
use protocol::keeper::Progress;
use protocol::liar::{Habits, Lie};
use system::process::Signals;
use tokio::net::TcpListener;
use tracing::level_filters::LevelFilter;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

/// A log that is longer than this is set aside, in place of the one before it.
const LOG_BYTES_MAX: u64 = 16 << 20;
/// For the links, and as many again for the gateway's workers. They carry 30,000 bookings a second, and each more would hold memory off duty.
const RUNTIME_THREADS_MAX: usize = 3;
const PURGE_DELAY_MS: std::ffi::c_long = 5000;

/// Run one peer, and an HTTP gateway for its broker's programs
#[derive(Debug, clap::Args)]
#[command(after_help = "Example:\n  harborline peer --dir .harborline/p0")]
pub struct Args {
    /// The peer's folder
    #[arg(long, env = "HARBORLINE_DIR")]
    dir: PathBuf,
    /// Let a peer whose data is old, lost or a copy vote in a log that is stuck without it. It may then vote twice, as a
    /// liar would, so first start every peer that can be started
    #[arg(long)]
    trust_disk: bool,
    /// Misbehave, in every role unless one is named. Only a federation that was founded for tests allows it
    #[arg(long, value_name = "HOW", num_args = 0..=1, require_equals = true, default_missing_value = "every-role")]
    lie: Option<Misbehaviour>,
    /// Delay this peer's calls, as `dev --site-delays` says. Only a federation that was founded for tests allows it
    #[arg(long, hide = true)]
    site_delays: Option<links::Sites>,
    /// How much to write to peer.log, as JSON Lines: off, error, warn, info, debug or trace
    #[arg(long, env = "HARBORLINE_LOG_LEVEL", default_value = "info")]
    log_level: LevelFilter,
    /// Print how far it has got, until it serves its shards
    #[arg(long)]
    progress: bool,
    /// `dev` has started it, and a closed terminal ends them both
    #[arg(long, hide = true, env = "HARBORLINE_OF_TESTBED")]
    of_testbed: bool,
    /// `join` has just enrolled it, and has become this process
    #[arg(long, hide = true)]
    pub joined: bool,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Misbehaviour {
    EveryRole,
    SilentKeeper,
    LyingKeeper,
}

impl Misbehaviour {
    fn habits(self) -> Habits {
        match self {
            Self::EveryRole => Habits::default(),
            Self::SilentKeeper => Habits::always(&[Lie::Silence]),
            Self::LyingKeeper => Habits::always(&[Lie::FalseAbsence, Lie::WrongCopy, Lie::WrongFold]),
        }
    }
}

pub fn run(args: &Args) -> Result<()> {
    lock_and_run(args).map_err(|error| {
        let is_denied = error
            .downcast_ref()
            .is_some_and(|cause: &io::Error| cause.kind() == io::ErrorKind::PermissionDenied);
        match is_denied {
            true => anyhow!(
                "{error:#}. If root has left files there, run `sudo chown -R $USER {}`",
                args.dir.display()
            ),
            false => error,
        }
    })
}

fn lock_and_run(args: &Args) -> Result<()> {
    let home = Home::at(&args.dir);
    let (settings, secrets) = (home.settings()?, home.secrets()?);
    home::lock(home.dir())?;
    match home::lock::is_being_stopped(home.dir()) {
        true => warn!("this peer does not start, since `harborline stop` is stopping it"),
        false => run_locked(args, &home, settings, secrets)?,
    }
    home::lock::note_orderly_end(home.dir());
    Ok(())
}

fn run_locked(args: &Args, home: &Home, mut settings: Settings, secrets: Secrets) -> Result<()> {
    let genesis = home.fit_genesis(&secrets)?;
    settings.free_ports()?;
    home.heed_may_roll_back()?;
    if let Some(sites) = &args.site_delays {
        anyhow::ensure!(
            genesis.federation().settings.for_tests,
            "--site-delays is only for test federations"
        );
        sites.enter(settings.listen.parse::<std::net::SocketAddr>()?.port());
    }
    start_log(home, args.log_level)?;
    // A member is on duty every second or so, and would otherwise fault its memory in again each time.
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
    settings.threads = settings.threads.min(std::thread::available_parallelism()?);
    let threads = settings.threads.get().min(RUNTIME_THREADS_MAX);
    let runtime = lasting(tokio::runtime::Builder::new_multi_thread().worker_threads(threads))?;
    runtime.block_on(serve(args, home, &settings, secrets, genesis.into()))
}

async fn serve(
    args: &Args,
    home: &Home,
    settings: &Settings,
    secrets: Secrets,
    genesis: Arc<Genesis>,
) -> Result<()> {
    let mut signals = Signals::watch()?;
    if !args.of_testbed {
        system::process::outlive_terminal()?;
    }
    let secret = SecretKey::from_seed(secrets.identity);
    let options = protocol::runtime::Options {
        contacts: settings.contacts()?,
        pin: home.pin()?,
        witness: Some(VotingSecret::from_seed(secrets.voting)),
        address: settings.address()?,
        archive_bytes_max: Some(u64::from(settings.archive_megabytes) * 1_000_000),
        sent_bytes_per_s: settings
            .upload_kb_per_s
            .and_then(|kb| (u64::from(kb.get()) * 1000).try_into().ok()),
    };
    let upload = options.sent_bytes_per_s.map(links::Limit::new);
    let address = settings.http_address();
    let http = TcpListener::bind(&address).await.with_context(|| format!("cannot listen on {address}"))?;
    let _listening = home.say_listening()?;
    let proxy = WebhookProxy::of(settings)?;
    let tokens = Tokens::open(home.dir().join("tokens.toml"), &secrets.token)?;
    let webhooks = open_webhooks(home.dir().join("webhooks.toml"), &tokens)?;
    let workers = Workers::start(settings.threads.get().min(RUNTIME_THREADS_MAX))?;
    let peer = Peer::start(peer::Config {
        genesis: genesis.clone(),
        secret: secret.clone(),
        voting: Some(VotingSecret::from_seed(secrets.voting)),
        listen: settings.listen.clone(),
        relay: settings.relay,
        data: home.data(),
        retired: home.retired_before(&genesis),
        threads: settings.threads.get(),
        upload: upload.clone(),
        trust_disk: args.trust_disk,
        lies: args.lie.map(Misbehaviour::habits),
        answers_strangers: settings.answers_strangers,
        options: options.clone(),
    })?;
    tracing::info!(name = settings.name, listen = settings.listen, http = address, "started");

    let config = client::Config {
        header_file: Some(home.data().join("gateway.header")),
        patience: settings.patience(),
        contacts: home.contacts()?,
        own_peer: home.contact()?,
        own_peer_listens: settings.listen.parse().ok(),
        pin: options.pin,
        upload,
        reader: Some(secret.clone()),
        ..client::Config::new(genesis.clone())
    };
    let unstored = client::Config { header_file: None, ..config.clone() };
    tokio::spawn(sibling::answer_newcomers(home.clone(), peer.clone(), unstored.clone()));
    let handing_over = handover::keep_handing_over(&peer, secret.peer_key(), unstored.clone());
    let sealing = secrets.for_freight();
    let asking = sibling::keep_asking(home, &peer, unstored.clone(), sealing.clone());
    let spent = erase::until_spent(home, &peer, secret.peer_key(), unstored);
    let gateway =
        Gateway::new(peer.clone(), (home, settings), secret, (tokens, webhooks, proxy), config, sealing);
    let drain = gateway.drain();
    let listening = tokio::spawn(gateway.serve(workers, http));
    tokio::spawn(crate::cli::upgrade::pass_on_consent(home.clone(), peer.clone()));
    if args.progress {
        tokio::spawn(show_progress(peer.clone(), settings.gateway_url()));
    }
    let trouble = tokio::select! {
        trouble = signals.until_stopped(peer.stopped()) => trouble,
        never = handing_over => match never {},
        never = asking => match never {},
        () = spent => {
            peer.stop().await;
            home.erase_keys().context("this peer is retired, and cannot erase its keys: delete its secrets.toml")?;
            tracing::info!("retired, and erased its keys");
            say!("this peer is retired, and has handed on all that it held. It has erased its keys");
            return Ok(());
        }
    };
    if trouble.is_none() {
        // A second signal cuts this short.
        signals.until_stopped(drain.finish_calls()).await;
        peer.leave().await;
    }
    peer.stop().await;
    // Whoever stops a peer waits for its folder's lock, and the system may free that before it closes the port.
    listening.abort();
    _ = listening.await;
    tracing::info!(trouble, "stopped");
    trouble.map_or(Ok(()), |why| Err(anyhow!(why)))
}

/// A terminal gets a bar, and anything else a line for each change.
async fn show_progress(peer: Peer, url: String) {
    let style = ProgressStyle::with_template("{bar:30} {percent:>3}%  {msg}").expect("it is well formed");
    let bar = ProgressBar::new(100).with_style(style);
    loop {
        let (status, shards) = (peer.status(), peer.shards());
        let is_present = status.node.enrolled.is_some_and(|own| own.entry.presence.is_present());
        if is_present && status.serving {
            bar.finish_and_clear();
            return say!("serving {} shards, and HTTP at {url}", shards.len());
        }
        let percent = |(_, progress): &(_, Progress)| match progress {
            Progress::Copying { percent } => u64::from(*percent),
            Progress::CatchingUp => 0,
            Progress::Serving => 100,
        };
        let words = if is_present && !shards.is_empty() {
            // A shard that has been copied catches up before it serves, and the bar must not go back then.
            bar.set_position(
                bar.position().max(shards.iter().map(percent).sum::<u64>() / shards.len() as u64),
            );
            format!(
                "{} of {} shards are copied",
                shards.iter().filter(|each| percent(each) == 100).count(),
                shards.len()
            )
        } else {
            format!("the log is verified up to height {}", status.node.tip.height)
        };
        if bar.is_hidden() && bar.message() != words {
            say!("{words}");
        }
        bar.set_message(words);
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
}

/// `peer.log`, which with the one that was set aside stays within twice [`LOG_BYTES_MAX`].
struct Log {
    path: PathBuf,
    file: File,
}

impl Log {
    fn open(path: PathBuf) -> io::Result<Self> {
        Ok(Self { file: OpenOptions::new().create(true).append(true).open(&path)?, path })
    }
}

/// Each write is one whole line.
impl Write for Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if self.file.metadata()?.len() > LOG_BYTES_MAX {
            // An earlier try, or an operator, may have moved it already.
            _ = system::fs::rename(&self.path, self.path.with_extension("old.log"));
            *self = Self::open(self.path.clone())?;
        }
        self.file.write_all(line).map(|()| line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn start_log(home: &Home, level: LevelFilter) -> Result<()> {
    let path = home.log();
    let file =
        Mutex::new(Log::open(path.clone()).with_context(|| format!("cannot write {}", path.display()))?);
    // A full disk is reported by `status`, and not once for each line that is lost.
    let log = tracing_subscriber::fmt().log_internal_errors(false).json().flatten_event(true);
    // These warn of every caller who goes away.
    let libraries = if level >= LevelFilter::DEBUG { level } else { LevelFilter::OFF };
    let wanted = Targets::new().with_default(level).with_targets([
        ("iroh", libraries),
        ("noq", libraries),
        ("rustls", LevelFilter::OFF),
    ]);
    log.with_max_level(level).with_writer(file).finish().with(wanted).init();
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_is_set_aside_while_its_peer_runs() {
        let folder = tempfile::tempdir().unwrap();
        let mut log = Log::open(folder.path().join("peer.log")).unwrap();
        (0..4 * (LOG_BYTES_MAX >> 20)).for_each(|_| log.write_all(&vec![b'\n'; 1 << 20]).unwrap());
        let files =
            std::fs::read_dir(folder.path()).unwrap().map(|file| file.unwrap().metadata().unwrap().len());
        assert!((LOG_BYTES_MAX..2 * LOG_BYTES_MAX).contains(&files.sum()));
    }
}
