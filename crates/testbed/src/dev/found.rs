//! Makes a test federation's folder. All that machines must agree on follows from the flags and the seed, but for
//! the time of founding, which the first machine chooses.

use std::fs;
use std::net::IpAddr;
use std::num::NonZero;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use home::{Secrets, Settings, write_private};
use operator::import::{Founder, Inheritance, LostRoots, Owners};
use operator::members::join::fetch_genesis;
use operator::members::root::{Keys, ROOTS};
use proofs::bls::VotingSecret;
use proofs::codec::List;
use proofs::genesis::Founding;
use proofs::registry::{Broker, Name, Namespace, Peer, Registry, Sharing, Voter};
use proofs::settings;
use proofs::{BrokerId, Contact, Genesis, Hash, PeerKey, Protocol, SecretKey, Shards};
use rand::seq::SliceRandom;
use rayon::prelude::*;

use super::ports::Claims;
use super::{Args, peer_home};

const PEERS_DEFAULT: u32 = 4;

/// Every secret key in the federation comes from this.
#[derive(Clone, Copy)]
struct Seed(Hash);

/// Which peers are this machine's: those whose number is `machine` modulo `machines`.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub struct Share {
    pub founders: u32,
    pub machines: u32,
    pub machine: u32,
}

impl Share {
    pub fn read(dir: &Path) -> Result<Self> {
        home::read_toml(&dir.join("share.toml"), |error| error.message().trim_end().to_owned())
    }
}

impl Seed {
    fn broker(self, number: u32) -> Keys {
        Keys(self.of("broker", number))
    }

    fn of(self, purpose: &'static str, number: u32) -> [u8; 32] {
        Hash::of(purpose, &(self.0, number)).0
    }

    fn key(self, purpose: &'static str, number: u32) -> proofs::PeerKey {
        SecretKey::from_seed(self.of(purpose, number)).peer_key()
    }
}

/// Writes the folder of each peer that is this machine's. The genesis file comes last, and marks the work done.
pub async fn found(args: &Args, dir: &Path, claims: &mut Claims) -> Result<()> {
    let peers = args.peers.unwrap_or(PEERS_DEFAULT);
    let brokers = args.brokers.unwrap_or(peers);
    let voters = args.voters.unwrap_or(peers);
    ensure!(voters <= peers, "--voters is {voters}, and there are only {peers} peers");
    let seed = Seed(args.seed.as_ref().map_or_else(|| Hash(rand::random()), |seed| Hash::of("seed", seed)));
    let settings = settings(args, peers)?;
    settings.check()?;

    let hosts = if args.hosts.is_empty() { &["127.0.0.1".to_owned()] } else { &args.hosts[..] };
    let host_index = args.host_index.unwrap_or(0);

    let mut local: Vec<u32> = (0..peers).filter(|peer| *peer as usize % hosts.len() == host_index).collect();
    let share = (peers as usize).div_ceil(hosts.len());
    let (link_ports, http_ports) = match args.base_port {
        Some(base) => {
            let end = u16::try_from(usize::from(base) + share).context("--base-port is too high")?;
            ((base..end).collect(), claims.choose(share, base..end)?)
        }
        None => {
            let mut ports = claims.choose(2 * share, 0..0)?;
            (ports.split_off(share), ports)
        }
    };
    let place = |number: u32| (&hosts[number as usize % hosts.len()], number as usize / hosts.len());
    let addresses = (0..peers).map(place).map(|(host, nth)| format!("{host}:{}", link_ports[nth]));

    let inheritance = args.rows.inheritance(args.accept_loss)?;
    let steward = args.steward.map(BrokerId);
    let registry = registry(seed, addresses.collect(), brokers, voters, settings, steward, &inheritance)?;
    let registry = Arc::new(registry.starting_on(args.protocol.map_or(Protocol::NEWEST, Protocol)));
    // An expelled broker's peers are left out.
    let id_of = |number| registry.find(&seed.key("identity", number)).map(|(id, _)| id);
    local.retain(|number| id_of(*number).is_some());
    let founder = |&number: &u32| {
        let data = peer_home(dir, number).data();
        // A founding that was cut short may have left it half made.
        _ = fs::remove_dir_all(&data);
        fs::create_dir_all(&data).with_context(|| format!("cannot make {}", data.display()))?;
        Ok(Founder {
            data,
            shards: registry.shards_kept_by(id_of(number).expect("it is enrolled")),
            protocol: registry.protocol(),
        })
    };
    let founders = local.iter().map(founder).collect::<Result<Vec<_>>>()?;
    let imported = List::first_of(args.rows.preload(
        Owners::new(Some(&registry), LostRoots::OfTest(&args.lost_root)),
        settings.shards,
        &founders,
        args.roots.as_ref(),
    )?);

    // The time of founding gives each log its own identity, even if its keys come from a seed that was used before.
    let own = Vec::from_iter(local.iter().map(|number| seed.key("identity", *number)));
    let host = founded_elsewhere(&registry, &own, hosts.len()).await?;
    let time = host.as_ref().map_or_else(home::now, |host| host.founding().time);
    let genesis = Genesis::new(Founding {
        name: name(if args.rows.import.is_some() { "dev-imported" } else { proofs::succession::MADE_UP }),
        time: time.max(inheritance.time()),
        settings,
        v4: inheritance.founding_v4(registry.protocol()),
        registry,
        imported,
        predecessor: None,
        v2: inheritance.founding(),
    })?;
    ensure!(
        host.is_none_or(|host| host.id() == genesis.id()),
        "the federation on {} was founded with other flags: give the same here",
        hosts[0]
    );
    let (file, front) = (genesis.to_file(), genesis.to_front());

    let cores = std::thread::available_parallelism()?.get();
    // The voters that hold a round's seats do most of the work, so they share a machine's cores among themselves.
    let on_duty = (voters as usize).min(proofs::seats::SEATS).div_ceil(hosts.len());
    let rivals = |number| if number < voters { on_duty } else { share };
    local.par_iter().try_for_each(|&number| {
        let (host, nth) = place(number);
        // A machine seldom knows itself by the name or the address that others use for it.
        let interface = if host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback()) { host } else { "0.0.0.0" };
        let settings = Settings {
            name: format!("p{number}"),
            broker: number % brokers,
            address: Some(format!("{host}:{}", link_ports[nth])),
            relay: false,
            contacts: Vec::new(),
            listen: format!("{interface}:{}", link_ports[nth]),
            http_port: http_ports[nth],
            threads: NonZero::try_from(cores.div_ceil(rivals(number)))?,
            upload_kb_per_s: None,
            webhook_proxy: None,
            patience_seconds: 30,
            archive_megabytes: Settings::archive_megabytes(),
            answers_strangers: false,
        };
        let secrets = Secrets::new(genesis.id(), seed.of("identity", number), seed.of("voting", number))
            .with_sealing(Some(seed.broker(number % brokers).sealing().seed()));
        let home = peer_home(dir, number);
        let is_member = genesis.pool().find(&secrets.key()).is_some();
        home.create(if is_member { &file } else { &front }, &settings, &secrets)?;
        anyhow::Ok(peer::found(&home.data(), genesis.id(), secrets.key())?)
    })?;
    let writers: String = (0..brokers).map(|number| hex::encode(seed.of("writer", number)) + "\n").collect();
    write_private(&dir.join("writers"), writers.as_bytes())?;
    let roots: String = (0..brokers).map(|number| seed.broker(number).line()).collect();
    write_private(&dir.join(ROOTS), roots.as_bytes())?;
    let share = Share { founders: peers, machines: hosts.len() as u32, machine: host_index as u32 };
    write_private(&dir.join("share.toml"), toml::to_string(&share)?.as_bytes())?;
    write_private(&dir.join("genesis"), &file)
}

/// The genesis that another machine's voter runs. If none answers, the machine whose `own`
/// peers include the first voter founds the federation, and the others wait for that.
async fn founded_elsewhere(registry: &Registry, own: &[PeerKey], machines: usize) -> Result<Option<Genesis>> {
    let voters = registry.peers().filter(|(_, peer)| peer.voter.is_some());
    let voters = Vec::from_iter(voters.filter_map(|(_, peer)| peer.contact()).take(machines));
    let first = voters.first().context("there is no voter")?;
    let is_founder = own.contains(&first.key);
    if !is_founder {
        warn!("waiting for the peer at {}", first.address);
    }
    let others = voters.iter().filter(|voter| !own.contains(&voter.key)).cloned();
    Ok(genesis_of(others.collect(), is_founder).await)
}

/// Asks `voters` until one gives its genesis. Only the founder stops if none of them is running.
async fn genesis_of(mut voters: Vec<Contact>, is_founder: bool) -> Option<Genesis> {
    let caller = SecretKey::from_seed(rand::random());
    loop {
        // Otherwise hundreds of machines would all fetch from the same voter.
        voters.shuffle(&mut rand::rng());
        let call = async |voter: &Contact| Some((links::federation_of(voter, &caller).await?, voter.clone()));
        let running = Vec::from_iter(join_all(voters.iter().map(call)).await.into_iter().flatten());
        if running.is_empty() && is_founder {
            return None;
        }
        for (id, voter) in running {
            match fetch_genesis(id, std::slice::from_ref(&voter)).await {
                Ok(genesis) => return Some(genesis),
                Err(_) => warn!(
                    "the peer at {} did not give the genesis file, so it or another will be asked again",
                    voter.address
                ),
            }
        }
        tokio::time::sleep(Duration::from_millis(rand::random_range(200..400))).await;
    }
}

/// Every peer gets a few shards to keep. A small federation crosses three epochs in a busy minute; a large one
/// gets longer epochs and a smaller pool, since its members all link to each other and share few machines.
fn settings(args: &Args, peers: u32) -> Result<settings::Settings> {
    let (usual, is_large) = (settings::Settings::default(), peers > 300);
    let shards =
        args.shards.unwrap_or((peers as usize / 4).next_power_of_two().clamp(64, usual.shards.count()));
    Ok(settings::Settings {
        shards: Shards::new(shards).context("--shards must be a power of two, up to 4096")?,
        epoch_blocks: args.epoch_blocks.unwrap_or(if is_large { 300 } else { 100 }),
        crew: args.crew.unwrap_or(if is_large { 2 } else { usual.crew }),
        fold_period: args.fold_period.unwrap_or(usual.fold_period),
        fold_periods_max: args.fold_period.map_or(usual.fold_periods_max, |_| 1),
        whole_payloads_kib: args.whole_payloads_kib.unwrap_or(usual.whole_payloads_kib),
        presence_epochs: 3,
        keepers_per_shard: args.keepers.unwrap_or(usual.keepers_per_shard),
        keeper_term_blocks: args.keeper_term_blocks.unwrap_or(usual.keeper_term_blocks),
        for_tests: true,
        ..usual
    })
}

fn registry(
    seed: Seed,
    addresses: Vec<String>,
    brokers: u32,
    voters: u32,
    settings: settings::Settings,
    steward: Option<BrokerId>,
    inheritance: &Inheritance,
) -> Result<Registry> {
    let voter = |number| Voter::of(&VotingSecret::from_seed(seed.of("voting", number)));
    let broker = |number: u32| {
        let has_peer = (number as usize) < addresses.len();
        let card = seed.broker(number).card(name(&format!("b{number}")));
        // A broker with no voter has stake too, since keepers are drawn by it, and so must witness checkpoints.
        Broker { stake: has_peer.into(), witness: has_peer.then(|| voter(number)), ..card }
    };
    let peer = |(number, address): (u32, &String)| {
        Ok(Peer {
            name: name(&format!("p{number}")),
            key: seed.key("identity", number),
            broker: BrokerId(number % brokers),
            address: Some(address.parse().context("a host's name is malformed")?),
            may_write: true,
            voter: (number < voters).then(|| voter(number)),
        })
    };
    let writer = |number: u32| Peer {
        name: name(&format!("b{number}-writer")),
        key: seed.key("writer", number),
        broker: BrokerId(number),
        address: None,
        may_write: true,
        voter: None,
    };
    let mut peers: Vec<_> =
        (0..addresses.len() as u32).into_par_iter().zip(&addresses).map(peer).collect::<Result<_>>()?;
    peers.extend((0..brokers).map(writer));
    let open = ["dock", "trailer"].map(|text| (text, Sharing::Open));
    let held = ["held"].into_iter().chain(freight::NAMESPACES).map(|text| (text, Sharing::Held { steward }));
    let namespaces =
        open.into_iter().chain(held).map(|(text, sharing)| Namespace { name: name(text), sharing }).collect();
    let founders = (0..brokers).into_par_iter().map(broker).collect();
    let registry = inheritance.registry(founders, peers, namespaces, settings)?;
    for (id, broker) in registry.brokers().take(brokers as usize) {
        ensure!(
            *broker.name == format!("b{id}"),
            "the export has {} where a test federation has b{id}: restore it with `harborline found --import`",
            broker.name
        );
    }
    Ok(registry)
}

fn name(text: &str) -> Name {
    text.parse().expect("these names are short")
}

/// A federation keeps what it was founded with, so a flag that says otherwise is a mistake.
pub fn check_flags(args: &Args, dir: &Path, genesis: &Genesis) -> Result<()> {
    let (registry, settings) = (genesis.registry(), genesis.federation().settings);
    let peers = registry.peers().filter(|(_, peer)| peer.address.is_some()).count();
    // A restore leaves out an expelled broker's peers, and lists old brokers besides those that were asked for.
    let founders = Share::read(dir)?.founders;
    let brokers = home::read_text(&dir.join("writers"))?.lines().count();
    let voters = registry.peers().filter(|(_, peer)| peer.voter.is_some()).count();
    let votes_as_given = |given: &u32| {
        let number = |peer: &Peer| peer.name.strip_prefix('p')?.parse::<u32>().ok();
        let agrees =
            |peer: &Peer| number(peer).is_none_or(|number| peer.voter.is_some() == (number < *given));
        *given <= founders && registry.peers().all(|(_, peer)| agrees(peer))
    };
    let flags: [(_, Option<u64>, u64); 10] = [
        ("peers", args.peers.filter(|given| *given != founders).map(u64::from), peers as u64),
        ("brokers", args.brokers.map(u64::from), brokers as u64),
        ("voters", args.voters.filter(|given| !votes_as_given(given)).map(u64::from), voters as u64),
        ("epoch-blocks", args.epoch_blocks, settings.epoch_blocks),
        ("shards", args.shards.map(|count| count as u64), settings.shards.count() as u64),
        ("keepers", args.keepers.map(u64::from), settings.keepers_per_shard.into()),
        ("crew", args.crew.map(u64::from), settings.crew.into()),
        ("keeper-term-blocks", args.keeper_term_blocks.map(u64::from), settings.keeper_term_blocks.into()),
        ("fold-period", args.fold_period, settings.fold_period),
        ("whole-payloads-kib", args.whole_payloads_kib.map(u64::from), settings.whole_payloads_kib.into()),
    ];
    for (flag, given, founded) in flags {
        ensure!(
            given.is_none_or(|given| given == founded),
            "the federation in {} was founded with --{flag} {founded}: leave that flag out to resume it, or \
             choose another --dir",
            dir.display()
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use links::{Channel, Config, Event, Links, Listener};
    use proofs::codec::encode;
    use protocol::wire::{Answer, AskId, Cannot, Message};

    use super::*;

    #[tokio::test]
    async fn a_voter_that_is_too_busy_to_give_the_genesis_is_asked_again_even_by_the_founder() {
        let genesis = fixtures::found(&[(1, 1)], settings::Settings::default());
        let listener = Listener::bind("127.0.0.1:0").unwrap();
        let (address, secret) =
            (listener.address().to_string().parse().unwrap(), SecretKey::from_seed([7; 32]));
        let (heard, mut events) = tokio::sync::mpsc::unbounded_channel();
        let config = Config { listener: Some(listener), ..Config::new(secret, genesis.id()) };
        let links = Links::start(config, move |event| {
            _ = heard.send(event);
            std::future::ready(())
        });
        let voter = Contact { key: links.key(), address };
        let front = Answer::Genesis(genesis.to_front());
        let mut answers = vec![front, Answer::Cannot(Cannot::Busy)];
        tokio::spawn(async move {
            while let Some(event) = events.recv().await {
                if let Event::Received { from, .. } = event {
                    let answer =
                        Message::Answer { id: AskId(0), advance: None, answer: answers.pop().unwrap() };
                    links.send(&from, Channel::Urgent, encode(&answer).into());
                }
            }
        });
        assert_eq!(genesis_of(vec![voter], true).await.map(|it| it.id()), Some(genesis.id()));
    }
}
