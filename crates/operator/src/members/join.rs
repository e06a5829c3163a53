//! Making a new peer's folder, and getting it enrolled. If that is interrupted, the same command goes on with it.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::num::NonZero;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use client::Client;
use home::{Home, Secrets, Settings};
use links::{Channel, Event};
use proofs::bls::VotingSecret;
use proofs::registry::{Bundle, Card, Name, Peer, Topic, Voter};
use proofs::{
    Address, BlockId, BrokerId, CertifiedHeader, Contact, FederationId, Genesis, Height, SecretKey, codec,
};
use protocol::archive::View;
use protocol::wire::{Advance, Answer, AskId, Message, Query, archive};

use super::code::{self, Code};
use super::enrolment::Enrolment;
use crate::Unfinished;

/// How long a contact gets to send what a code lacks.
const FETCH_TIME_MAX: Duration = Duration::from_secs(5);
/// On one peer's word, so that a liar who names silent ones costs little time.
const ARCHIVISTS_ASKED_MAX: usize = 8;
/// A seat at the peak keeps two cores busy, and each more that a peer may use costs it three threads' memory.
const THREADS_MAX: NonZero<usize> = NonZero::new(8).unwrap();

/// A folder has this file from when `join` makes its keys until those are enrolled. No backup has it.
const JOINING_FILE: &str = "joining";

pub const NOT_RUNNING: Unfinished = Unfinished("it is enrolled, but its peer is not running");

/// Join a federation with an invitation, and run the new peer
#[derive(Debug, clap::Args)]
#[command(
    after_help = "Given no address, it takes itself to be behind NAT, and finds relays among the code's peers.\n\n\
    Examples:\n  HARBORLINE_CODE=$CODE harborline join --dir ~/peer --name ann-laptop\n  \
    HARBORLINE_CODE=$CODE harborline join --dir ~/peer --name acme-depot --listen 0.0.0.0:7400 --address depot.example:7400"
)]
pub struct Args {
    /// As `harborline invite` printed it. Other users of the machine can see an argument, and not the environment
    #[arg(env = "HARBORLINE_CODE", hide_env_values = true)]
    code: String,
    /// Enrol the peer in --dir again, though it has been revoked, retired or dropped by a recovery. Whoever has a copy of
    /// that folder is enrolled with it
    #[arg(long)]
    reinstate: bool,
    #[command(flatten)]
    new: Newcomer,
}

/// Make a peer from a genesis file and one address, and print the card that its broker enrols it by
#[derive(Debug, clap::Args)]
#[command(
    after_help = "Example:\n  harborline apply acme --genesis genesis --contact \"$KEY@bob.example:7400\" --dir ~/peer --name ann-laptop"
)]
pub struct Apply {
    /// The broker's name
    broker: String,
    #[arg(long)]
    genesis: PathBuf,
    /// Any peer that is running, as KEY@HOST:PORT
    #[arg(long)]
    contact: Contact,
    /// Take that peer's word for where the log has got to, as an invitation's is taken. Give this only for a peer of your
    /// own. Without it, a new peer checks every epoch since the founding, once a third of the founders have left
    #[arg(long)]
    trust_contact: bool,
    /// Make the card of a peer that never votes, as one that replaces a kiosk must be
    #[arg(long)]
    kiosk: bool,
    /// Print the card of the peer in --dir, though it has been revoked or retired. Whoever has a copy of that folder is
    /// enrolled with it
    #[arg(long)]
    reinstate: bool,
    #[command(flatten)]
    new: Newcomer,
}

#[derive(Debug, clap::Args)]
pub struct Newcomer {
    /// The new peer's folder
    #[arg(long, env = "HARBORLINE_DIR", default_value = home::DIR_DEFAULT)]
    pub dir: PathBuf,
    /// What others will know the peer as
    #[arg(long, default_value = "laptop")]
    name: Name,
    /// Where it listens for other peers [default: a free port on loopback]
    #[arg(long)]
    listen: Option<SocketAddr>,
    /// Where they reach it, as HOST:PORT [default: where it listens]
    #[arg(long)]
    address: Option<Address>,
    /// It is behind NAT, and is reached through these peers, which were made with --relay. Name two if you can
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', conflicts_with_all = ["address", "relay"])]
    via: Vec<String>,
    /// Relay for peers behind NAT. Open its port for UDP as well as TCP
    #[arg(long, requires = "listen")]
    relay: bool,
}

impl Newcomer {
    pub fn settings(&self, broker: BrokerId, contacts: &[Contact]) -> Result<Settings> {
        ensure!(
            !self.dir.join("peers.json").try_exists()?,
            "{} is a test federation's folder: choose another --dir",
            self.dir.display()
        );
        let ports = crate::ports::Claims::for_later(2)?;
        let listen = self.listen.unwrap_or(([127, 0, 0, 1], ports[0]).into());
        let via = || {
            let most = links::RELAYS_MAX;
            links::via(&self.via)
                .with_context(|| format!("--via takes up to {most} relays, each as HOST:PORT"))
        };
        let address = if self.via.is_empty() { self.address.clone() } else { Some(via()?) };
        ensure!(
            address.is_some() || !listen.ip().is_unspecified(),
            "others cannot dial {listen}: give --address too, or --via if it is behind NAT"
        );
        Ok(Settings {
            name: self.name.to_string(),
            broker: broker.0,
            listen: listen.to_string(),
            address: Some(address.as_ref().map_or(listen.to_string(), Address::to_string)),
            relay: self.relay,
            contacts: contacts.iter().map(Contact::to_string).collect(),
            http_port: ports[1],
            threads: std::thread::available_parallelism()?.min(THREADS_MAX),
            upload_kb_per_s: None,
            webhook_proxy: None,
            patience_seconds: 30,
            archive_megabytes: Settings::archive_megabytes(),
            answers_strangers: false,
        })
    }

    /// Tries the relays that it was given. If it was told nothing of where it is, it finds some among `contacts`.
    async fn settle_relays(&mut self, federation: FederationId, contacts: &[Contact]) -> Result<()> {
        for relay in &self.via {
            let checked = links::check_relay(relay, &federation).await;
            checked.with_context(|| format!("nothing changed: cannot use {relay} as a relay"))?;
        }
        let is_local = |contact: &Contact| {
            let address = contact.address.parse::<SocketAddr>();
            address.map_or(contact.address.starts_with("localhost:"), |address| address.ip().is_loopback())
        };
        if !self.via.is_empty()
            || self.listen.is_some()
            || self.address.is_some()
            || contacts.iter().all(is_local)
        {
            return Ok(());
        }
        let plain = |contact: &Contact| proofs::registry::with_ready_mark(&contact.address, false);
        let addresses = Vec::from_iter(contacts.iter().map(plain));
        let hosts = addresses.iter().flat_map(|address| match links::relays_of(address) {
            relays if relays.is_empty() => vec![&**address],
            relays => relays,
        });
        let check = async |host| links::check_relay(host, &federation).await.ok().map(|()| host.to_owned());
        let found = futures::future::join_all(hosts.collect::<BTreeSet<_>>().into_iter().map(check)).await;
        self.via = found.into_iter().flatten().take(links::RELAYS_MAX).collect();
        ensure!(
            !self.via.is_empty(),
            "nothing changed: none of the peers that it was told of answers as a relay. Name one with --via, or give \
             --listen and --address if this machine can be dialled"
        );
        Ok(())
    }
}

pub async fn run(mut args: Args) -> Result<()> {
    let (code, home): (Code, _) = (code::read(&args.code)?, Home::at(&args.new.dir));
    if let Some(pid) = home::lock_holder(home.dir()) {
        bail!(
            "nothing changed: process {pid} is running a peer from {}. Choose another --dir",
            home.dir().display()
        );
    }
    if !home.exists() {
        args.new.settle_relays(code.federation, &code.contacts).await?;
    }
    let settings = args.new.settings(code.invitation.terms.broker, &code.contacts)?;
    ensure!(
        code.invitation.terms.may_write
            || !args.reinstate
            || !home.exists()
            || home.secrets()?.sealing.is_none(),
        "{}",
        unfit_for_a_kiosk(&home)
    );
    let client = redeem(&code, &home, &settings, args.reinstate).await?;
    if code.invitation.terms.may_write
        && let Err(why) = get_sealing_key(&code, &home, &client).await
    {
        warn!(
            "Warning: this peer may lack its broker's sealing key, which it needs for appointments and trailer space \
             ({why:#}). Have your broker run `harborline grant` with this peer's name"
        );
    }
    say!("enrolled. From now on, start this peer with `harborline peer --dir {}`", home.dir().display());
    // Other users can see a command's arguments, so the peer runs without the code.
    let mut peer = Command::new(std::env::current_exe()?);
    peer.args(["peer", "--progress", "--joined", "--dir"]).arg(home.dir()).env_remove("HARBORLINE_CODE");
    drop(client);
    Err(system::process::replace_with(&mut peer)).context(NOT_RUNNING)
}

pub async fn apply(mut args: Apply) -> Result<()> {
    let (genesis, home) = (Arc::new(home::read_front_of(&args.genesis)?), Home::at(&args.new.dir));
    let contacts = vec![args.contact];
    if !home.exists() {
        args.new.settle_relays(genesis.id(), &contacts).await?;
    }
    let client = Client::connect(client::Config {
        contacts: contacts.clone(),
        own_peer: args.trust_contact.then(|| contacts[0].clone()),
        ..client::Config::new(genesis.clone())
    })?;
    client.catch_up().await?;
    let settings = args.new.settings(crate::broker_named(&client, &args.broker).await?, &contacts)?;
    if !home.exists() {
        create(&home, &genesis, &settings, None)?;
    }
    if !args.reinstate && Enrolment::has_begun(&home)? {
        enrolled_as(&home, &client).await?.with_context(|| used_keys(&home))?;
    }
    ensure!(!args.kiosk || home.secrets()?.sealing.is_none(), "{}", unfit_for_a_kiosk(&home));
    if args.trust_contact {
        ensure!(
            home::read_front(home.dir())?.id() == genesis.id(),
            "{} is a peer of another federation: choose another --dir",
            home.dir().display()
        );
        let settings = genesis.federation().settings;
        let opening = settings.closing(client.latest().await?.epoch.previous());
        if opening > settings.origin {
            home.set_pin(&client.header(opening).await?)?;
        }
    }
    say!("{}", code::write(&card(&home, !args.kiosk)?));
    Ok(())
}

/// The front of the genesis file, from any of `contacts`.
pub async fn fetch_genesis(federation: FederationId, contacts: &[Contact]) -> Result<Genesis> {
    fetch(federation, contacts, Query::Genesis, |_, answer| {
        let Answer::Genesis(front) = answer else { return None };
        Genesis::from_front(&mut &front[..]).ok().filter(|genesis| genesis.id() == federation)
    })
    .await
    .ok_or_else(|| unanswered(contacts))
}

fn unanswered(contacts: &[Contact]) -> anyhow::Error {
    let Some(first) = contacts.first() else { return anyhow!("the code names no peer: ask for a new one") };
    anyhow!(
        "nothing changed: no peer in the code answered, not even {}. Check your connection, or ask for a new code",
        first.address
    )
}

/// The header that `code` pins. The code has its hash, so no one who sends it, or says where it is, need be believed.
async fn fetch_pin(code: &Code, genesis: &Genesis) -> Result<CertifiedHeader> {
    let pinned =
        |advance: Option<Box<Advance>>, _| CertifiedHeader::vouched(advance?.header.leaf, code.pin).ok();
    if let Some(pin) = fetch(code.federation, &code.contacts, Query::Header(code.pin.height), pinned).await {
        return Ok(pin);
    }
    for contact in code.contacts.chunks(1) {
        // Only members know who the archivists are, and the code's peers may have left the pool.
        let query = Query::Checkpoint { from: code.pin.height };
        let named = |_, answer| match answer {
            Answer::Checkpoint { members, .. } => Some(members.into_vec()),
            _ => None,
        };
        let Some(members) = fetch(code.federation, contact, query, named).await else { continue };
        for guide in contact.iter().chain(&members) {
            if let Some(pin) = fetch_archived(genesis, code.pin, guide).await {
                return Ok(pin);
            }
        }
    }
    bail!(
        "nothing changed: neither the code's peers nor the archive gave block {}, which the code starts from. Try again, \
         or ask for a new code",
        code.pin.height
    )
}

/// The header of `block`, from the archivists that `guide` names.
async fn fetch_archived(genesis: &Genesis, block: BlockId, guide: &Contact) -> Option<CertifiedHeader> {
    let federation = genesis.federation();
    let (epoch, shards) = (federation.settings.epoch_of(block.height), federation.settings.shards);
    let whereabouts =
        |_, answer| View::unproved(epoch, shards, answer)?.whereabouts(epoch, rand::random::<u8>().into());
    let query = Query::Registry(View::topic(epoch, shards));
    let (digest, mut archivists) =
        fetch(federation.id, std::slice::from_ref(guide), query, whereabouts).await?;
    archivists.truncate(ARCHIVISTS_ASKED_MAX);
    let query = Query::Archive(archive::Query::Manifest(Bundle::Epoch(epoch)));
    fetch(federation.id, &archivists, query, |_, answer| {
        let Answer::Manifest(manifest) = answer else { return None };
        let closing = manifest.check(federation, Bundle::Epoch(epoch), digest).ok()?.headers().last()?;
        CertifiedHeader::vouched(closing.leaf, block).ok()
    })
    .await
}

/// Leaves `home` ready to run, with `settings` unless it has its own already. It enrols only keys that it has made itself,
/// and only once, since a thief may have any other, unless that `is_reinstated`.
pub async fn redeem(code: &Code, home: &Home, settings: &Settings, is_reinstated: bool) -> Result<Client> {
    let (terms, joining) = (code.invitation.terms, home.dir().join(JOINING_FILE));
    if !home.exists() {
        let genesis = fetch_genesis(code.federation, &code.contacts).await?;
        let mut pin = None;
        if code.pin.height > genesis.federation().settings.origin {
            pin = Some(fetch_pin(code, &genesis).await?);
        }
        if !home.dir().join("secrets.toml").try_exists()? {
            home::make_private(home.dir())?;
            home::write_private(&joining, &[])?;
        }
        create(home, &genesis, settings, pin)?;
    }
    let (client, _) = crate::connect(home.dir())?;
    ensure!(
        client.genesis().id() == code.federation,
        "{} is a peer of another federation: choose another --dir",
        home.dir().display()
    );
    ensure!(
        home.settings()?.broker == terms.broker.0,
        "nothing changed: {} is a peer of another broker. Choose another --dir",
        home.dir().display()
    );
    if is_reinstated || joining.try_exists()? && !Enrolment::has_begun(home)? {
        let card = card(home, terms.may_vote)?;
        client.broker(SecretKey::from_seed(code.seed)).join(code.invitation, card).await?;
    } else {
        let own = enrolled_as(home, &client).await?.with_context(|| used_keys(home))?;
        ensure!(
            own.may_write == terms.may_write,
            "nothing changed: {} is enrolled already, with other rights than that code gives. Choose another --dir",
            home.dir().display()
        );
    }
    _ = std::fs::remove_file(joining);
    Ok(client)
}

/// The peer in `home`, if a fresh registry has it.
async fn enrolled_as(home: &Home, client: &Client) -> Result<Option<Peer>> {
    let broker = BrokerId(home.settings()?.broker);
    let own = client.registry(Topic::Broker(broker)).await?;
    Ok(own.find(&home.secrets()?.key()).map(|(_, peer)| peer.clone()).filter(|peer| peer.broker == broker))
}

fn unfit_for_a_kiosk(home: &Home) -> String {
    format!(
        "nothing changed: {} has its broker's sealing key, which a kiosk must not. Choose another --dir",
        home.dir().display()
    )
}

fn used_keys(home: &Home) -> String {
    format!(
        "nothing changed: {} has the keys of a peer that is not enrolled, and may have been revoked or retired. Whoever \
         has a copy of them would be enrolled too. Give a new folder as --dir. Only if no one else ever had this one, give --reinstate",
        home.dir().display()
    )
}

async fn get_sealing_key(code: &Code, home: &Home, client: &Client) -> Result<()> {
    ensure!(code.has_sibling, "none of its broker's peers was told to hand that over");
    let asked = tokio::time::timeout(home.settings()?.patience(), super::sibling::ask(home, client)).await;
    asked
        .ok()
        .context("the peer that it was invited through has not answered yet, and this one goes on asking")?
        .map(drop)
}

/// The settings come last, and mark the work done.
fn create(home: &Home, genesis: &Genesis, settings: &Settings, pin: Option<CertifiedHeader>) -> Result<()> {
    let new = Secrets::new(genesis.id(), rand::random(), rand::random());
    let secrets = home.begin(new, |new| {
        home::make_private(&home.data())?;
        Ok(peer::found(&home.data(), genesis.id(), new.key())?)
    })?;
    pin.iter().try_for_each(|pin| home.set_pin(pin))?;
    // A founder that has lost its settings has the whole file.
    if !home::read_front(home.dir()).is_ok_and(|held| held.id() == genesis.id()) {
        home.set_genesis(&genesis.to_front())?;
    }
    home.set_up(settings, &secrets)
}

fn card(home: &Home, may_vote: bool) -> Result<Card> {
    let (settings, secrets) = (home.settings()?, home.secrets()?);
    let voter = may_vote.then(|| Voter::of(&VotingSecret::from_seed(secrets.voting)));
    let whose = (home::read_front(home.dir())?.id(), BrokerId(settings.broker));
    Ok(Card::sign(
        whose,
        &SecretKey::from_seed(secrets.identity),
        settings.name.parse()?,
        settings.address()?,
        voter,
    ))
}

/// Asks `contacts` in turn, until one gives an answer that passes `check`.
async fn fetch<T>(
    federation: FederationId,
    contacts: &[Contact],
    query: Query,
    check: impl Fn(Option<Box<Advance>>, Answer) -> Option<T>,
) -> Option<T> {
    let (links, mut events) = crate::dial::as_stranger(federation, 16);
    let ask = codec::encode(&Message::Ask { id: AskId(0), known: Height(0), query });
    for contact in contacts {
        links.learn(contact.clone());
        links.send(&contact.key, Channel::Urgent, ask.clone().into());
        let reply = async {
            loop {
                match events.recv().await? {
                    Event::Received { from, messages, .. } if from == contact.key => {
                        return codec::decode(messages.first()?).ok();
                    }
                    Event::Down(key, _) if key == contact.key => return None,
                    _ => {}
                }
            }
        };
        if let Ok(Some(Message::Answer { advance, answer, .. })) =
            tokio::time::timeout(FETCH_TIME_MAX, reply).await
            && let Some(found) = check(advance, answer)
        {
            links.close();
            return Some(found);
        }
    }
    links.close();
    None
}
