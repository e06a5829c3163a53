//! A founder's card, which holds only public keys and an address, and the genesis that the cards make.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use home::{Home, Secrets};
use operator::import::{LostRoots, Owners};
use operator::members::code;
use operator::members::join::Newcomer;
use operator::members::root::Keys;
use proofs::bls::VotingSecret;
use proofs::codec::List;
use proofs::genesis::Founding;
use proofs::identity::Signature;
use proofs::registry::{Broker, Name, Namespace, Peer, Sharing, Voter};
use proofs::settings::Settings;
use proofs::{BrokerId, FederationId, Genesis, Hash, Shards};

use super::import::Origin;

/// Make a founding broker's keys and first peer, and print the public card that it sends to the other founders
#[derive(Debug, clap::Args)]
#[command(after_help = "Example:\n  harborline card acme --root acme.root --dir ~/peer --name acme-office \
    --listen 0.0.0.0:7400 --address acme.example:7400 > acme.card")]
pub struct Args {
    /// The broker's name. The keys under @NAME/ will be its own
    broker: Name,
    /// The file with the broker's root key. It is made if it does not exist
    #[arg(long, env = "HARBORLINE_ROOT")]
    root: PathBuf,
    #[command(flatten)]
    new: Newcomer,
}

/// Make a genesis file from the founders' cards. Each founder runs this with the same cards and flags
#[derive(Debug, clap::Args)]
#[command(
    after_help = "Example:\n  harborline found midwest acme.card bolt.card cargo.card --stake acme=2 --out acme.genesis"
)]
pub struct Found {
    /// The federation's name
    name: Name,
    #[arg(required = true)]
    cards: Vec<PathBuf>,
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// A broker's stake, if it is not 1
    #[arg(long, value_name = "BROKER=STAKE", value_parser = stake)]
    stake: Vec<(String, u32)>,
    /// More shared namespaces in which only a key's holder may change it. dock and trailer are held unless they are --open
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    held: Vec<Name>,
    /// Shared namespaces in which any broker may change any key, even a rival's booking
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    open: Vec<Name>,
    /// A power of two that can never be changed. Allow one for every two million keys
    #[arg(long, default_value_t = 64)]
    shards: usize,
    /// Start with the rows in this file, which every founder must have. It is a snapshot from `export`, which needs
    /// --exported-from, or has lines of {"key": ..., "value": ...}, with "broker": NAME for each row in a held namespace
    #[arg(long, value_name = "FILE")]
    import: Option<PathBuf>,
    #[command(flatten)]
    origin: Origin,
    /// Import this broker's rows though its root key is new. It cannot read the old loads, and its old request keys for
    /// freight can book again
    #[arg(long, value_name = "BROKER", requires = "import")]
    lost_root: Vec<Name>,
    /// Blocks in an epoch
    #[arg(long, default_value_t = Settings::default().epoch_blocks)]
    epoch_blocks: u64,
    /// Candidates for each of the 200 seats in an epoch, from 1 to 5. Among thousands of voters, 2 carry more than 5
    #[arg(long, default_value_t = Settings::default().crew, value_parser = clap::value_parser!(u8).range(1..=5))]
    crew: u8,
    /// Peers that store each shard, from 1 to 100. Fewer save disk, and liars can more easily hold every copy
    #[arg(long, default_value_t = Settings::default().keepers_per_shard, value_parser = clap::value_parser!(u8).range(1..=100))]
    keepers: u8,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Card {
    broker: Broker,
    peer: Peer,
    relay: bool,
}

impl Card {
    /// What its broker's root key signs, so that whoever passes the card on cannot change it.
    fn digest(&self) -> Hash {
        Hash::of("founder's card", self)
    }

    fn read(path: &Path) -> Result<Self> {
        let (signature, card): (Signature, Self) = code::read(&home::read_text(path)?)
            .context("that is no signed card. If an earlier version printed it, print it again")?;
        ensure!(
            card.broker.root.signed(&card.digest(), &signature),
            "nothing changed: {}'s card is forged. Get it from that broker",
            card.broker.name.escape_debug()
        );
        Ok(card)
    }
}

fn stake(text: &str) -> Result<(String, u32)> {
    let (broker, stake) = text.split_once('=').context("write it as BROKER=STAKE")?;
    Ok((broker.into(), stake.parse()?))
}

/// Run again, it prints the same card.
pub fn make(args: &Args) -> Result<()> {
    let home = Home::at(&args.new.dir);
    ensure!(!home.has_genesis(), "{} is in a federation already: choose another --dir", home.dir().display());
    let settings = if home.exists() { home.settings()? } else { args.new.settings(BrokerId(0), &[])? };
    let keys = if args.root.try_exists()? { Keys::read(&args.root)? } else { Keys::create(&args.root)? };
    if !home.exists() {
        let none_yet = FederationId(Hash::ZERO);
        let secrets =
            Secrets::new(none_yet, rand::random(), rand::random()).with_sealing(Some(keys.sealing().seed()));
        home.set_up(&settings, &home.begin(secrets, |new| home.mark_never_voted(new))?)?;
    }
    let secrets = home.secrets()?;
    let is_own = secrets.sealing.is_some_and(|seed| seed.0 == keys.sealing().seed());
    ensure!(is_own, "{} was made with another root key: choose another --dir", home.dir().display());
    let peer = Peer {
        name: settings.name.parse()?,
        key: secrets.key(),
        broker: BrokerId(0),
        address: settings.address()?,
        may_write: true,
        voter: Some(Voter::of(&VotingSecret::from_seed(secrets.voting))),
    };
    let card = Card { broker: keys.card(args.broker.clone()), peer, relay: settings.relay };
    say!("{}", code::write(&(keys.root().sign(&card.digest()), card)));
    Ok(())
}

/// A founder that no one can call would be found out only once all had signed.
fn check_relays(cards: &[Card]) -> Result<()> {
    for Card { peer, .. } in cards {
        for relay in links::relays_of(peer.address.as_deref().unwrap_or_default()) {
            ensure!(
                cards.iter().any(|card| card.relay && card.peer.address.as_deref() == Some(relay)),
                "{} is to be reached through {1}, but no card was made with `--address {1} --relay`. Correct `address` \
                 or `relay` in the settings.toml that is wrong, and print that card again",
                peer.name.escape_debug(),
                relay.escape_debug()
            );
        }
    }
    Ok(())
}

/// No namespace is open unless the founders name it so.
fn namespaces(held: &[Name], open: &[Name]) -> Result<Vec<Namespace>> {
    for name in open {
        ensure!(!freight::NAMESPACES.contains(&&**name), "{name}/ is freight's, and cannot be open");
    }
    let mut usual: Vec<Name> = ["dock", "trailer"]
        .into_iter()
        .chain(freight::NAMESPACES)
        .map(str::parse)
        .collect::<Result<_, _>>()?;
    usual.retain(|name| !held.contains(name) && !open.contains(name));
    let shared = |sharing| move |name: &Name| Namespace { name: name.clone(), sharing };
    let held = held.iter().chain(&usual).map(shared(Sharing::Held { steward: None }));
    Ok(held.chain(open.iter().map(shared(Sharing::Open))).collect())
}

pub fn found(args: &Found) -> Result<()> {
    home::check_absent(&args.out)?;
    let read = |path: &PathBuf| Card::read(path).with_context(|| format!("cannot use {}", path.display()));
    let mut cards: Vec<_> = args.cards.iter().map(read).collect::<Result<_>>()?;
    check_relays(&cards)?;
    cards.sort_by_key(|card| (card.broker.name.clone(), card.peer.key));
    // A broker with several peers sends a card for each, and the first is its witness.
    let (mut brokers, mut peers) = (Vec::<Broker>::new(), Vec::new());
    for Card { broker, peer, .. } in cards {
        let broker = Broker { stake: 1, witness: peer.voter.clone(), ..broker };
        if brokers.last().is_none_or(|last| (&last.name, last.root) != (&broker.name, broker.root)) {
            ensure!(
                brokers.iter().all(|other| other.root != broker.root),
                "{}'s root key is on another's card too",
                broker.name
            );
            brokers.push(broker);
        }
        peers.push(Peer { broker: BrokerId(brokers.len() as u32 - 1), ..peer });
    }
    for (name, stake) in &args.stake {
        match brokers.iter_mut().find(|broker| *broker.name == **name) {
            Some(broker) => broker.stake = *stake,
            None => bail!("--stake names {name}, who has no card here"),
        }
    }
    let namespaces = namespaces(&args.held, &args.open)?;
    let shards = Shards::new(args.shards).context("--shards must be a power of two, up to 4096")?;
    let Found { epoch_blocks, crew, keepers: keepers_per_shard, .. } = *args;
    let settings = Settings { shards, epoch_blocks, crew, keepers_per_shard, ..Settings::default() };
    let (rows, inheritance) = args.origin.check(args.import.clone())?;
    // A firm that is restored cannot change its name, whatever its old log has admitted.
    for new in brokers.iter().filter(|it| !inheritance.has_broker_named(&it.name)) {
        if let Some(other) = brokers.iter().find(|it| it.name != new.name && it.answers_to(&new.name)) {
            bail!("{} and {} differ only in case: {0} needs another name", new.name, other.name);
        }
    }
    let registry = inheritance.registry(brokers, peers, namespaces, settings)?;
    let owners = Owners::new(Some(&registry), LostRoots::Only(&args.lost_root));
    let imported = List::first_of(rows.preload(owners, shards, &[], None)?);
    let genesis = Genesis::new(Founding {
        name: args.name.clone(),
        // The founders do not share a clock, and their new keys make the identity unique.
        time: inheritance.time(),
        settings,
        registry: Arc::new(registry),
        imported,
        predecessor: None,
        v2: inheritance.founding(),
        v4: inheritance.founding_v4(proofs::Protocol::NEWEST),
    })?;
    home::write_new(&args.out, &genesis.to_file())?;
    say!("{}", super::describe(&genesis));
    Ok(())
}
