//! Founding a federation among rivals, none of whom ever sees another's secrets.
//!
//! The same cards always make the same genesis. So each broker builds its own copy and signs only that, and the
//! copies' signatures add up only if no one was shown anything different.

pub mod card;
mod describe;
mod import;
mod naming;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use home::Home;
use operator::accept::{enter, has_never_voted};
use operator::import::{Founder, LostRoots, Owners};
use operator::members::root::Signer;
use proofs::bls::VotingSecret;
use proofs::registry::Broker;
use proofs::{Genesis, Hash, Rule};
use rayon::prelude::*;

pub use self::describe::describe;
use self::import::Origin;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    Card(card::Args),
    Found(card::Found),
    /// Show what a genesis file says, who could stop or fork its log, and who has signed it
    #[command(after_help = "Example:\n  harborline inspect acme.genesis")]
    Inspect {
        genesis: PathBuf,
    },
    /// Add your broker's signature to a genesis file that you made. It needs no network
    #[command(after_help = "Example:\n  harborline sign acme.genesis --root acme.root")]
    Sign {
        genesis: PathBuf,
        /// Sign though your key has signed another future for the same log, which a run without this flag names
        #[arg(long, value_name = "FEDERATIONS", value_delimiter = ',')]
        give_up: Vec<String>,
        /// Sign though it enrols these keys, which you have revoked as stolen. A run without this flag names them
        #[arg(long, value_name = "KEYS", value_delimiter = ',')]
        reinstate: Vec<String>,
        #[command(flatten)]
        naming: naming::Naming,
        /// Believe a proof of naming that rests on a checkpoint. One machine each of brokers with over half of the stake
        /// can forge it
        #[arg(long, requires = "named_by")]
        trust_witnesses: bool,
        #[command(flatten)]
        signer: Signer,
    },
    /// Make a peer part of the federation that these signed copies of a genesis file found or recover
    #[command(
        after_help = "Examples:\n  harborline accept acme.genesis bolt.genesis cargo.genesis --dir ~/peer\n  \
        harborline accept *.genesis --blocks acme.blocks --dir ~/peer"
    )]
    Accept {
        #[arg(required = true)]
        copies: Vec<PathBuf>,
        /// For a recovery, the old log's last blocks, as `harborline recover draft` wrote them
        #[arg(long, value_name = "FILE")]
        blocks: Option<PathBuf>,
        /// For a peer that has missed a change of brokers, and cannot count the signatures: the recovered federation's
        /// identity, as `accept` printed it on a peer that you trust
        #[arg(long, value_name = "ID", requires = "blocks")]
        trust_federation: Option<String>,
        /// For a founding, the file of first rows that `harborline found` was given. An export needs --exported-from
        #[arg(long, value_name = "FILE", conflicts_with = "blocks")]
        import: Option<PathBuf>,
        #[command(flatten)]
        origin: Origin,
        #[command(flatten)]
        naming: naming::Naming,
        /// The peer's folder
        #[arg(long, env = "HARBORLINE_DIR", default_value = home::DIR_DEFAULT)]
        dir: PathBuf,
    },
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Card(args) => card::make(&args)?,
        Command::Found(args) => card::found(&args)?,
        Command::Inspect { genesis } => say!("{}", describe(&read(&genesis)?)),
        Command::Sign { genesis: path, give_up, reinstate, naming, trust_witnesses, signer } => {
            let mut genesis = read(&path)?;
            let keys = signer.keys(genesis.registry())?;
            let id = genesis
                .sign(&keys.root())
                .context("nothing changed: no broker in that file has this root key")?;
            let name = home::broker_name(genesis.registry(), id);
            // Whoever made the file could have put in a sealing key of its own. A recovery's keys come from the log.
            let is_own = |broker: &Broker| broker.sealing == keys.sealing().public();
            ensure!(
                genesis.predecessor().is_some() || genesis.registry().broker(id).is_some_and(is_own),
                "nothing changed: {name}'s card in that file is forged, and has loads sealed to another's key. Run \
                 `harborline found` with your own copy of the card"
            );
            naming.check(&genesis, trust_witnesses)?;
            signer.check_enrols_no_thief((id, keys), &genesis, &reinstate)?;
            signer.note_genesis(keys, &genesis, &give_up)?;
            genesis.date_signature(home::now());
            home::write_private(&path, &genesis.to_file())?;
            say!("{name} has signed federation {}. Send {} to the others.", genesis.id(), path.display());
        }
        Command::Accept { copies, blocks, trust_federation, import, origin, naming, dir } => {
            let (genesis, home) = (combine(&copies)?, Home::at(dir));
            ensure!(
                home.exists(),
                "{} holds no peer: give the --dir that `harborline card` made",
                home.dir().display()
            );
            home::lock(home.dir())?;
            match genesis.predecessor() {
                _ if home.secrets()?.federation == genesis.id().0.0 => put_back(&home, &genesis)?,
                Some(_) => operator::recover::accept(
                    &home,
                    &genesis,
                    blocks.as_deref(),
                    operator::recover::Age::Unknown,
                    trust_federation.as_deref(),
                )?,
                None => accept(&home, &genesis, import, &origin, &naming)?,
            }
            say!(
                "Accepted federation {}. Start the peer with `harborline peer --dir {}`.",
                genesis.id(),
                home.dir().display()
            );
        }
    }
    Ok(())
}

/// Whoever made the file could have put in a key that cancels others', and so forges their votes.
fn read(path: &Path) -> Result<Genesis> {
    let genesis = home::read_draft(path)?;
    let witnesses = genesis.registry().brokers().map(|(_, broker)| &broker.witness);
    let keys: Vec<_> =
        witnesses.chain(genesis.registry().peers().map(|(_, peer)| &peer.voter)).flatten().collect();
    ensure!(
        keys.par_iter().all(|key| key.is_possessed()),
        "{} is forged: a key in it is not its owner's",
        path.display()
    );
    Ok(genesis)
}

fn combine(copies: &[PathBuf]) -> Result<Genesis> {
    let name = |path: &Path| path.display().to_string();
    let mut genesis = read(&copies[0])?;
    for copy in &copies[1..] {
        ensure!(
            genesis.combine(&home::read_draft(copy)?),
            "nothing changed: {} and {} were made from different files or flags, or by different releases. Compare \
             them with `harborline inspect`",
            name(&copies[0]),
            name(copy)
        );
    }
    Ok(genesis)
}

/// The secrets name a federation only once `data` has been made for it. So such a peer lacks only its genesis file:
/// it has lost that, or an `accept` was cut short.
fn put_back(home: &Home, genesis: &Genesis) -> Result<()> {
    let is_replaced = |held: &Genesis| genesis.predecessor().is_some_and(|old| old.id == held.id());
    ensure!(
        home::read_front(home.dir()).ok().is_none_or(|held| is_replaced(&held)),
        "nothing changed: {} is in a federation already",
        home.dir().display()
    );
    genesis.check_signed().context("nothing changed")?;
    enter(home, genesis)
}

fn accept(
    home: &Home,
    genesis: &Genesis,
    import: Option<PathBuf>,
    origin: &Origin,
    naming: &naming::Naming,
) -> Result<()> {
    let secrets = home.secrets()?;
    ensure!(!home.has_genesis(), "nothing changed: {} is in a federation already", home.dir().display());
    ensure!(
        secrets.federation == Hash::ZERO.0,
        "nothing changed: {} is a peer of federation {}. Give it the genesis file of that one",
        home.dir().display(),
        hex::encode(secrets.federation)
    );
    ensure!(!genesis.federation().settings.for_tests, "nothing changed: that is a test federation's genesis");
    genesis.check_signed().context("nothing changed")?;
    let (id, peer) =
        genesis.registry().find(&secrets.key()).context("nothing changed: this peer's card was left out")?;
    // Whoever made the file could have put in a voting key of its own.
    ensure!(
        peer.voter.as_ref().is_some_and(|voter| voter.key == VotingSecret::from_seed(secrets.voting).key()),
        "nothing changed: this peer's card in that file is forged, and has another's voting key. Tell the other \
         founders, and run `harborline found` with your own copy of the card"
    );
    ensure!(
        genesis.registry().protocol().has(Rule::Claims) || genesis.founding().imported.is_empty(),
        "nothing changed: release 882db9df made that genesis file, and only that release can import its rows. Accept it \
         with that release and then start this one, or run `harborline found` again with this one"
    );
    let (rows, inheritance) = origin.check(import)?;
    naming.check(genesis, origin.trust_witnesses)?;
    home.make_data(genesis.id(), |data| {
        let founder = Founder {
            data: data.into(),
            shards: genesis.registry().shards_kept_by(id),
            protocol: genesis.registry().protocol(),
        };
        let roots = rows.preload(
            Owners::new(Some(genesis.registry()), LostRoots::Any),
            genesis.federation().settings.shards,
            &[founder],
            None,
        )?;
        ensure!(
            roots == genesis.founding().imported[..] && inheritance.is_kept_by(genesis),
            "not accepted: give --import the same file that `harborline found` was given"
        );
        if has_never_voted(home, genesis)? {
            peer::found(data, genesis.id(), secrets.key())?;
        }
        Ok(())
    })?;
    enter(home, genesis)
}
