//! `peers`: what the registry says of one broker's peers, or of everyone's.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use operator::members::root::Signer;
use operator::members::{ASKED_AT_ONCE, PROOF_TIME_MAX};
use operator::{Newest, newest};
use proofs::registry::{Readiness, Registry, Topic};
use proofs::{BrokerId, Height, Protocol};
use serde_json::json;

/// List a broker's peers, each with the protocol version that it is ready for. This needs no root key
#[derive(Debug, clap::Args)]
#[command(after_help = "Examples:\n  harborline peers --broker b1\n  harborline peers --all")]
pub struct Args {
    /// List every broker's peers and, during an upgrade, say how much of the stake is ready
    #[arg(long)]
    all: bool,
    /// Print a line of JSON for each
    #[arg(long, env = "HARBORLINE_JSON", value_parser = clap::builder::FalseyValueParser::new())]
    json: bool,
    #[command(flatten)]
    signer: Signer,
}

pub async fn run(args: Args) -> Result<()> {
    let (client, one) = match args.all {
        true => (operator::caught_up(&args.signer.dir).await?.0, None),
        false => args.signer.look().await.map(|(client, broker)| (client, Some(broker)))?,
    };
    let Newest { height, is_proved } = newest(&client, PROOF_TIME_MAX).await?;
    if !is_proved {
        warn!("the log has not been seen to move. This list is of height {height}, and may be out of date");
    }
    let brokers = match one {
        Some(broker) => vec![broker],
        None => client.known_registry(Topic::Brokers).await?.brokers().map(|(id, _)| id).collect(),
    };
    let (protocol, mut voters) = (client.tip().protocol, Vec::new());
    let ask = async |id| client.known_registry(Topic::Broker(id)).await.map(|registry| (id, registry));
    let mut lists = stream::iter(brokers).map(ask).buffered(ASKED_AT_ONCE);
    while let Some((broker, registry)) = lists.try_next().await? {
        args.list(&registry, broker, height);
        voters.extend(registry.ready_voters(broker));
    }
    let count = Readiness::from_iter(voters);
    let is_upgrading = protocol < Protocol::known() || count.percent() > 0;
    if args.all && is_upgrading && client.tip().protocol == protocol {
        let names = count.unready.iter().filter_map(|id| Some(client.known_name(*id)?.to_string()));
        let count = gateway::governance::Readiness {
            counted_at: height.0,
            ready_percent: count.percent(),
            not_ready_count: count.unready_count,
            not_ready: names.collect(),
        };
        warn!("For version {}, {}", protocol.next(), count.in_words());
    }
    Ok(())
}

impl Args {
    fn list(&self, registry: &Registry, broker: BrokerId, height: Height) {
        let firm = home::broker_name(registry, broker);
        for (id, entry) in registry.peers_of(broker) {
            let (name, present, shards) =
                (&*entry.peer.name, entry.presence.is_present(), entry.shards.len());
            // A key with no address is a program's, and never says what it runs.
            let version = entry.peer.address.as_ref().map(|_| entry.readiness().0);
            let role = match entry.peer.voter {
                Some(_) if registry.is_standby(broker, id) => "standby",
                Some(_) => "voter",
                None => "non-voter",
            };
            if self.json {
                let line = json!({
                    "id": id.0, "name": name, "present": present, "shards": shards, "height": height.0, "broker": firm,
                    "ready_for_protocol": version, "role": role, "key": entry.peer.key.to_string(),
                });
                say!("{line}");
            } else {
                let presence = if present { "present" } else { "absent" };
                let version = version.map_or("-".into(), |version| format!("version {version}"));
                say!(
                    "{id}\t{name}\t{presence}\t{shards} shards\t{version}\t{role}\t{firm}\t{}",
                    entry.peer.key
                );
            }
        }
    }
}
