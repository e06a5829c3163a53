//! How an invited peer gets its broker's sealing key from a sibling: the peer through whose folder it was invited.
//!
//! The newcomer asks in a row of the broker's namespace, and the sibling answers in that row, sealed to the newcomer's
//! own key. Neither trusts the row. The sibling answers only a key that a fresh registry shows to be enrolled with the
//! right to write, and that is neither in [`Doubt`] nor flagged. The newcomer takes only the key that the root key has announced. The root
//! key's grant to that key holds the earlier ones.

use std::convert::Infallible;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use client::{Broker, Client, Tx, Watched};
use freight::{SealingKey, Secret, parse_recipient};
use futures::future::join_all;
use home::Home;
use proofs::registry::Topic;
use proofs::{BrokerId, Folder, Key, SecretKey, Time, Value, codec};
use tokio::time::sleep;

use super::doubt::{Doubt, Flag};

/// What a row holds until it is answered.
const WANTED: &[u8] = b"wanted";
/// Between looks at the folder for a new invitation, and between tries while the log is out of reach.
const LOOK_GAP: Duration = Duration::from_secs(1);
/// Between a newcomer's tries while the log is out of reach.
const ASK_GAP: Duration = Duration::from_secs(5);
/// In one transaction.
const ANSWERS_MAX: usize = 256;
/// A newcomer's folder has this file from when it first asks until it has the key.
const ASKING_FILE: &str = "asking";

fn requests(broker: &str) -> Result<Folder> {
    Ok(home::peer_rows::folder(broker, "sealing")?)
}

/// The file that says when the last invitation that was made through `home` expires, by the log's clock.
pub const INVITING_FILE: &str = "inviting";

fn note(home: &Home) -> PathBuf {
    home.dir().join(INVITING_FILE)
}

fn inviting_until(home: &Home) -> Option<Time> {
    codec::decode(&std::fs::read(note(home)).ok()?).ok()
}

/// Has the peer in `home` answer newcomers until then. At other times it reads nothing for them.
pub fn expect_newcomer(home: &Home, until: Time) -> Result<()> {
    // Several invitations may be made at once.
    let _turn = system::fs::lock_folder(home.dir())?;
    let until = inviting_until(home).map_or(until, |other| other.max(until));
    home::write_private(&note(home), &codec::encode(&until))
}

/// Undoes [`expect_newcomer`]. This also stops a peer of an earlier release, which knows of no [`Doubt`] or [`Flag`].
pub fn expect_no_one(home: &Home) -> Result<()> {
    home::remove_if_present(&note(home))
}

/// Runs beside `peer` for as long as that does.
pub async fn answer_newcomers(home: Home, peer: peer::Peer, config: client::Config) {
    let is_inviting = || {
        inviting_until(&home).is_some_and(|until| {
            let node = peer.status().node;
            node.tip.time < until && !node.seems_revoked
        })
    };
    let until = async |wanted: bool| {
        while is_inviting() != wanted {
            sleep(LOOK_GAP).await;
        }
    };
    loop {
        until(true).await;
        tokio::select! {
            () = until(false) => {}
            Err(why) = answer_all(&home, config.clone()) => {
                tracing::debug!("cannot grant the sealing key to newcomers now: {why:#}");
                sleep(LOOK_GAP).await;
            }
        }
    }
}

async fn answer_all(home: &Home, config: client::Config) -> Result<Infallible> {
    let (secrets, client) = (home.secrets()?, Client::connect(config)?);
    let own = client.broker(SecretKey::from_seed(secrets.identity));
    let broker = own.id().await?;
    let name = client.broker_name(broker).await?;
    let folder = requests(&name)?;
    loop {
        let listing = client.list(&folder, client.latest().await?.height).await?;
        let is_wanted = |row: &&client::Row| row.value.as_ref().is_some_and(|it| it.as_bytes() == WANTED);
        let asked = Vec::from_iter(listing.rows.iter().filter(is_wanted).map(|row| row.key.clone()));
        if !asked.is_empty() {
            // Whoever runs this looks at the folder only now and then.
            ensure!(inviting_until(home).is_some(), "this peer no longer expects newcomers");
            let announced = SealingKey::announced(&client, broker).await?;
            let key = secrets.for_freight().keyring(&client, &name).await?.find(announced);
            // The key is read first. So a peer that is revoked after this proof gets a key that `revoke` replaces.
            let registry = client.registry(Topic::Broker(broker)).await?;
            let doubt = Doubt::read(&client, &registry, broker).await?;
            let is_entitled = |key: &_| {
                registry.writer(key).is_some_and(|it| it.broker == broker && !doubt.covers(it.peer))
            };
            let entitled = |place: Key| Some((parse_recipient(place.name()).filter(is_entitled)?, place));
            let (newcomers, places): (Vec<_>, Vec<_>) = asked.into_iter().filter_map(entitled).unzip();
            let flags = Flag::read(&client, &name, &newcomers).await?;
            let answer = |((newcomer, place), flag): (_, Option<Flag>)| {
                let wrapped = key.as_ref().filter(|_| flag.is_none())?.wrap(&place, newcomer).ok()?;
                Some((place, wrapped))
            };
            let answers = Vec::from_iter(newcomers.into_iter().zip(places).zip(flags).filter_map(answer));
            let sent = join_all(answers.chunks(ANSWERS_MAX).map(|some| replace_requests(&own, some))).await;
            sent.into_iter().collect::<Result<()>>()?;
        }
        client.watch(Watched::Folder(folder.clone()), client.place(&listing.header)).next().await?;
    }
}

async fn replace_requests(own: &Broker, answers: &[(Key, Value)]) -> Result<()> {
    let places = &Vec::from_iter(answers.iter().map(|(place, _)| place.clone()));
    let replace = |tx: Tx| async move {
        for ((place, answer), held) in answers.iter().zip(tx.get_all(places).await?) {
            if held.is_some_and(|value| value.as_bytes() == WANTED) {
                tx.put(place.clone(), answer.clone());
            }
        }
        Ok(())
    };
    Ok(own.transact(replace).await.map(drop)?)
}

/// Has the peer in `home` find out at its next start whether it must ask. A backup does not say whether it was waiting.
pub fn ask_if_keyless(home: &Home) -> Result<()> {
    match home.secrets()?.sealing {
        Some(_) => Ok(()),
        None => home::write_private(&home.dir().join(ASKING_FILE), &[]),
    }
}

/// Runs beside `peer`. If `join` left off waiting for the key, this goes on, and gives it to `secret` when it comes.
pub async fn keep_asking(
    home: &Home,
    peer: &peer::Peer,
    config: client::Config,
    secret: Secret,
) -> Infallible {
    let asking = home.dir().join(ASKING_FILE);
    let attempt = async || {
        let client = Client::connect(config.clone())?;
        let broker = BrokerId(home.settings()?.broker);
        let key = home.secrets()?.key();
        if client.known_registry(Topic::Peer(key)).await?.find(&key).is_some_and(|(_, own)| !own.may_write) {
            // A kiosk cannot ask, and is given the keys only by `grant`.
            return home::remove_if_present(&asking);
        }
        let announced = SealingKey::announced(&client, broker).await?;
        match secret.keyring(&client, &client.broker_name(broker).await?).await {
            // The root key has granted it meanwhile.
            Ok(keyring) if keyring.find(announced).is_some() => home::remove_if_present(&asking).map(drop)?,
            _ => secret.learn(ask(home, &client).await?),
        }
        anyhow::Ok(())
    };
    while asking.try_exists().unwrap_or(true) {
        if !peer.status().node.seems_revoked
            && let Err(why) = Box::pin(attempt()).await
        {
            tracing::debug!("cannot ask for the sealing key now: {why:#}");
        }
        sleep(ASK_GAP).await;
    }
    std::future::pending().await
}

/// Returns the sealing key that is announced, once the secrets in `home`, whose peer is enrolled, have it.
pub async fn ask(home: &Home, client: &Client) -> Result<SealingKey> {
    let (secrets, asking) = (home.secrets()?, home.dir().join(ASKING_FILE));
    home::write_private(&asking, &[])?;
    let identity = SealingKey::from_seed(secrets.identity);
    let own = client.broker(SecretKey::from_seed(secrets.identity));
    let broker = own.id().await?;
    let name = client.broker_name(broker).await?;
    let place = Key::new(&format!("{}{}", requests(&name)?, secrets.key()))?;
    let mut held = secrets.sealing.map(|seed| SealingKey::from_seed(seed.0));
    loop {
        let read = client.get(std::slice::from_ref(&place), client.latest().await?.height).await?;
        let row = read.rows[0].value();
        let offered = row.and_then(|answer| identity.unwrap(&place, answer));
        for key in held.take().into_iter().chain(offered) {
            if key.public() == SealingKey::announced(client, broker).await? {
                home.set_secrets(&home.secrets()?.with_sealing(Some(key.seed())))?;
                home::remove_if_present(&asking)?;
                // The row is of no further use, and does no harm if it stays.
                _ = own.request().put(&[(place, None)]).await;
                return Ok(key);
            }
        }
        if row.is_none_or(|value| value.as_bytes() != WANTED) {
            own.request().put(&[(place.clone(), Some(Value::new(WANTED.to_vec())?))]).await?;
        }
        client.watch(Watched::Key(place.clone()), client.place(&read.header)).next().await?;
    }
}
