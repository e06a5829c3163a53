//! Finds what keeps a peer from working, whether or not it is running. It changes nothing.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use gateway::health::REVOKED;
use gateway::https::{Certificate, Https, expiry_warning};
use gateway::shapes::Status;
use gateway::webhooks::WebhookList;
use home::Home;
use links::Fault;
use operator::dial::dial;
use operator::remote::Remote;
use proofs::registry::Topic;
use proofs::{Contact, Protocol, Time};
use protocol::consensus::CLOCK_SKEW_MAX;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

const FREE_BYTES_MIN: u64 = 256 << 20;
const OTHERS_MAX: usize = 16;
/// Even an idle log, with a dead leader or two, makes a block in this time.
const BLOCK_TIME_MAX: Duration = Duration::from_secs(8);
const DIAL_TIME_MAX: Duration = Duration::from_secs(16);

#[derive(serde::Serialize)]
struct Finding {
    check: &'static str,
    ok: bool,
    words: String,
}

pub async fn run(home: &Home, json: bool) -> ExitCode {
    let mut found = vec![("folder", folder(home)), ("disk", disk(home))];
    if found[0].1.is_ok() {
        let (port, others, clock, relays, protocol, lacks_key) = tokio::join!(
            port(home),
            others(home),
            clock(home),
            relays(home),
            timeout(BLOCK_TIME_MAX, protocol(home)),
            timeout(BLOCK_TIME_MAX, lacks_sealing_key(home))
        );
        found.extend([("peer", peer(home).await), ("port", port), ("others", others), ("clock", clock)]);
        let status = status(home).await;
        found.extend(status.as_ref().and_then(archive).map(|archive| ("archive", archive)));
        found.extend(status.as_ref().map(|status| ("room", room(status))));
        found.extend(listeners(home, status).map(|why| ("listen", Err(anyhow!(why)))));
        found.extend(relays.transpose().map(|relays| ("relays", relays)));
        if let Ok(Ok(protocol)) = protocol {
            found.extend(crate::cli::upgrade::warning(protocol).map(|why| ("log", Err(anyhow!(why)))));
        }
        found.extend(stalled_webhooks(home).await.into_iter().map(|why| ("webhook", Err(anyhow!(why)))));
        if home.damaged_authors().try_exists().unwrap_or(false) {
            let advice = anyhow!(
                "histories no longer show which tokens made earlier changes, since the file of their names was damaged. A \
                 new one has the later names. Check the disk, and delete {}",
                home.damaged_authors().display()
            );
            found.push(("authors", Err(advice)));
        }
        if matches!(lacks_key, Ok(Ok(true))) {
            let advice = "it lacks its broker's present sealing key, so it cannot open loads: run `harborline grant` with its name";
            found.push(("keys", Err(anyhow!(advice))));
        }
    }
    found.push(("build", Ok(format!("Harborline {}", *crate::VERSION))));
    let finding = |(check, found): (_, Result<String>)| Finding {
        check,
        ok: found.is_ok(),
        words: found.unwrap_or_else(|why| format!("{why:#}")),
    };
    let findings: Vec<_> = found.into_iter().map(finding).collect();
    let line = |Finding { check, ok, words }: &Finding| {
        format!("{:5} {check:7} {words}", if *ok { "ok" } else { "WRONG" })
    };
    match json {
        true => say!("{}", serde_json::json!(findings)),
        false => say!("{}", findings.iter().map(line).collect::<Vec<_>>().join("\n")),
    }
    if findings.iter().all(|finding| finding.ok) { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn folder(home: &Home) -> Result<String> {
    home.contacts()?;
    let genesis = home.fit_genesis(&home.secrets()?)?;
    Ok(format!(
        "it is a peer of {}, which is federation {}",
        genesis.founding().name.escape_debug(),
        genesis.id()
    ))
}

fn disk(home: &Home) -> Result<String> {
    let free = system::fs::free_bytes(&home.data()).or_else(|_| system::fs::free_bytes(home.dir()))?;
    let words = format!("{} MB are free for {}", free >> 20, home.data().display());
    ensure!(
        free >= FREE_BYTES_MIN,
        "only {words}. A peer on a full disk stops voting: free some space, and it goes on by itself"
    );
    Ok(words)
}

async fn peer(home: &Home) -> Result<String> {
    let revoked = format!(
        "{REVOKED}, so it can neither read nor book. Ask your broker for an invitation, and run `harborline join` with a new folder as --dir"
    );
    ensure!(!operator::members::erase::is_proved_revoked(home).await, revoked);
    let start = format!("it is not running: start it with `harborline peer --dir {}`", home.dir().display());
    let (pid, gateway) = (home::lock_holder(home.dir()).context(start)?, Remote::to(home)?);
    match spawn_blocking(move || gateway.get("/v1/status", &[])).await?? {
        Status { trouble: Some(trouble), .. } => bail!(trouble),
        Status { revoked: true, .. } => bail!(revoked),
        Status { closed_at: Some(height), .. } => {
            bail!("a resolution closed its log at height {height}, so nothing more can be saved there")
        }
        Status { stuck: Some(stuck), .. } => {
            bail!("it sees no new block: {}. See `harborline status`", stuck.why)
        }
        Status { serving: false, height, .. } => {
            Ok(format!("process {pid} is catching up, at height {height}"))
        }
        Status { height, .. } => Ok(format!("process {pid} is serving, at height {height}")),
    }
}

/// Nothing, if the peer does not answer, which [`peer`] reports.
async fn status(home: &Home) -> Option<Status> {
    let gateway = Remote::to(home).map(Remote::impatient).ok()?;
    spawn_blocking(move || gateway.get("/v1/status", &[])).await.ok()?.ok()
}

fn room(Status { room_warning, days_left, .. }: &Status) -> Result<String> {
    room_warning.clone().map_or(Ok(()), |warning| Err(anyhow!(warning)))?;
    let falling =
        days_left.by_name().into_iter().filter_map(|(room, days)| Some(format!("{room} {}", days?)));
    Ok(match Vec::from_iter(falling).join(", ") {
        none if none.is_empty() => "it has not seen its disk, archive or budget fall over a whole day".into(),
        all => format!("days left at the past week's rate: {all}"),
    })
}

/// What is wrong with the optional listeners. Of a peer that is not running, only the certificate can be checked.
fn listeners(home: &Home, status: Option<Status>) -> Option<String> {
    let check = || Https::read(home)?.map(|https| Certificate::open(home, &https)).transpose();
    status.map_or_else(
        || match check() {
            Ok(certificate) => expiry_warning(certificate?.end(), jiff::Timestamp::now()),
            Err(why) => Some(format!("the gateway's TLS port cannot be opened: {why:#}")),
        },
        |status| status.listener_warning,
    )
}

fn archive(Status { archive, archive_warning, .. }: &Status) -> Option<Result<String>> {
    // A peer of release 0.2.0 gives no limit, and does not look for a lag.
    let words = format!(
        "it has every epoch up to {}, and this peer's part takes {:.1} of its {} MB",
        archive.archived_epoch,
        archive.bytes as f64 / 1e6,
        archive.bytes_max? / 1_000_000
    );
    Some(archive_warning.clone().map_or(Ok(words), |warning| Err(anyhow!(warning))))
}

/// None, if the peer does not answer.
async fn stalled_webhooks(home: &Home) -> Vec<String> {
    let gateway = Remote::to(home).map(Remote::impatient);
    let listed = spawn_blocking(|| gateway?.get::<WebhookList>("/v1/webhooks", &[])).await;
    let all = listed.into_iter().flatten().flat_map(|list| list.webhooks);
    all.filter_map(|each| Some(format!("{} is not posting: {}", each.name, each.error?))).collect()
}

/// The version that the log runs. Any peer can say, so an operator learns it before replacing this one's program.
async fn protocol(home: &Home) -> Result<Protocol> {
    Ok(operator::connect(home.dir())?.0.latest().await?.protocol)
}

/// A kiosk needs none.
async fn lacks_sealing_key(home: &Home) -> Result<bool> {
    let ((client, _), secrets) = (operator::connect(home.dir())?, home.secrets()?);
    let registry = client.known_registry(Topic::Peer(secrets.key())).await?;
    let Some(writer) = registry.writer(&secrets.key()) else { return Ok(false) };
    let announced = freight::SealingKey::announced(&client, writer.broker).await?;
    match secrets.for_freight().keyring(&client, &client.broker_name(writer.broker).await?).await {
        Err(freight::Error::Conflict(_)) => Ok(true),
        keyring => Ok(keyring?.find(announced).is_none()),
    }
}

async fn port(home: &Home) -> Result<String> {
    let settings = home.settings()?;
    if home::lock_holder(home.dir()).is_none() {
        return Ok(settings.free_ports().map(|_| format!("{} is free for it", settings.listen))?);
    }
    let Some(own) = home.contact()? else { return Ok("it has no address, so no one dials it".into()) };
    if let Some(Err(fault)) =
        dial(home::read_front(home.dir())?.id(), std::slice::from_ref(&own), DIAL_TIME_MAX).await.pop()
    {
        ensure!(links::relays_of(&own.address).is_empty(), "others cannot call it: {fault}");
        bail!(
            "others are told to dial {}, but {fault}. It listens on {}: open or forward that port, or correct `address` \
             in settings.toml. Behind NAT, that is `via/` and the address of a peer that relays",
            own.address,
            settings.listen
        );
    }
    Ok(format!("it answers at {}, at least from this machine", own.address))
}

/// Tries those that it is reached through, or its own. `None` if it has neither.
async fn relays(home: &Home) -> Result<Option<String>> {
    let (settings, federation) = (home.settings()?, home::read_front(home.dir())?.id());
    let address = settings.address.as_deref().unwrap_or_default();
    let is_relaying = settings.relay && home::lock_holder(home.dir()).is_some();
    let relays = if is_relaying { vec![address] } else { links::relays_of(address) };
    for relay in &relays {
        links::check_relay(relay, &federation).await.with_context(|| format!("cannot use {relay}"))?;
    }
    Ok(match relays[..] {
        [] => None,
        [own] if is_relaying => Some(format!("it relays at {own}, at least for this machine")),
        [only] => {
            Some(format!("{only} relays for it. While that is down, no one can call it: name a second"))
        }
        _ => Some(format!("{} relay for it", relays.join(" and "))),
    })
}

async fn others(home: &Home) -> Result<String> {
    let (genesis, own) = (home::read_front(home.dir())?, home.secrets()?.key());
    let founders = genesis.pool().members().map(|(_, member)| member.contact.clone());
    // The founders' first machines may all have retired.
    let pool =
        timeout(BLOCK_TIME_MAX, present_pool(home)).await.ok().and_then(Result::ok).unwrap_or_default();
    let known = pool.into_iter().chain(home.contacts()?).chain(founders).filter(|contact| contact.key != own);
    // Of two addresses for one key, the first is the newer.
    let known = Vec::from_iter(known.take(OTHERS_MAX)).into_iter().rev();
    let known: BTreeMap<_, _> = known.map(|contact| (contact.key, contact)).collect();
    let others: Vec<_> = known.into_values().collect();
    let answers = dial(genesis.id(), &others, DIAL_TIME_MAX).await;
    let faults = || {
        others
            .iter()
            .zip(&answers)
            .filter_map(|(other, answer)| Some((&other.address, answer.as_ref().err()?)))
    };
    let reached = others.len() - faults().count();
    // A few are always down, or left behind. It is this peer's own trouble if more disagree with it than agree.
    let disagree = || {
        faults().filter(|(_, fault)| {
            matches!(fault, Fault::OtherFederation | Fault::TooNew(_) | Fault::TooOld(_))
        })
    };
    let fault = disagree().nth(reached).or(faults().next().filter(|_| reached == 0));
    match fault {
        Some((address, fault)) => {
            bail!("{reached} of {} peers answer. At {}, {fault}", others.len(), address.escape_debug())
        }
        None => Ok(format!("{reached} of the {} peers that it called answer", others.len())),
    }
}

async fn present_pool(home: &Home) -> Result<Vec<Contact>> {
    let (client, _) = operator::connect(home.dir())?;
    let pool = client.pool(client.latest().await?.epoch).await?;
    let members =
        pool.members().take(OTHERS_MAX).map(|(_, member)| client.whereabouts(member.contact.clone()));
    Ok(futures::future::join_all(members).await)
}

/// An old block may mean a stalled log as well as a fast clock. Only one that was just made tells the time.
async fn clock(home: &Home) -> Result<String> {
    let (client, _) = operator::connect(home.dir())?;
    let fresh = async {
        let first = client.latest().await?.height;
        loop {
            match client.latest().await? {
                tip if tip.height > first => return anyhow::Ok(tip.time),
                _ => sleep(BLOCK_TIME_MAX / 80).await,
            }
        }
    };
    let time = timeout(BLOCK_TIME_MAX, fresh)
        .await
        .context("it cannot be checked, since no new block can be seen")??;
    compare(home::now(), time)
}

fn compare(own: Time, log: Time) -> Result<String> {
    let (skew, way) = if own > log { (own.since(log), "ahead of") } else { (log.since(own), "behind") };
    let words = format!("this machine is {:.1} s {way} the newest block", skew.as_secs_f32());
    ensure!(
        skew < CLOCK_SKEW_MAX / 2,
        "{words}. At {} s it refuses every block, and others refuse its own: turn on network time",
        CLOCK_SKEW_MAX.as_secs()
    );
    Ok(words)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wrong_clock_is_named_with_its_direction() {
        let said = |own| compare(Time(own), Time(100_000)).map_err(|why| why.to_string());
        assert_eq!(said(100_300), Ok("this machine is 0.3 s ahead of the newest block".into()));
        assert!(said(160_000).unwrap_err().contains("60.0 s ahead of"));
        assert!(said(93_000).unwrap_err().contains("7.0 s behind"));
    }
}
