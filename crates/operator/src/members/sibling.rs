//! How an invited peer gets its broker's sealing key from a sibling: the peer through whose folder it was invited.
//!
//! The newcomer asks in a row of the broker's namespace, and the sibling answers in that row, sealed to the newcomer's
//! own key. Neither trusts the row. The sibling answers only a key that a fresh registry shows to be enrolled with the
//! right to write, and the newcomer takes only the key that the root key has announced. The root key's grant to that
//! key holds the earlier ones.

use std::convert::Infallible;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use client::{Broker, Client, Tx, Watched};
use freight::{SealingKey, parse_recipient};
use home::Home;
use proofs::registry::Topic;
use proofs::{Folder, Key, SecretKey, Time, Value, codec};
use tokio::time::sleep;

/// What a row holds until it is answered.
const WANTED: &[u8] = b"wanted";
/// Between looks at the folder for a new invitation, and between tries while the log is out of reach.
const LOOK_GAP: Duration = Duration::from_secs(1);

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
            let announced = SealingKey::announced(&client, broker).await?;
            let key = secrets.for_freight().keyring(&client, &name).await?.find(announced);
            // The key is read first. So a peer that is revoked after this proof gets a key that `revoke` replaces.
            let registry = client.registry(Topic::Broker(broker)).await?;
            for place in asked {
                let is_entitled = |key: &_| registry.writer(key).is_some_and(|it| it.broker == broker);
                if let Some((key, newcomer)) =
                    key.as_ref().zip(parse_recipient(place.name()).filter(is_entitled))
                {
                    replace_request(&own, &place, &key.wrap(&place, newcomer)?).await?;
                }
            }
        }
        client.watch(Watched::Folder(folder.clone()), client.place(&listing.header)).next().await?;
    }
}

async fn replace_request(own: &Broker, place: &Key, answer: &Value) -> Result<()> {
    let replace = |tx: Tx| async move {
        if tx.get(place).await?.is_some_and(|value| value.as_bytes() == WANTED) {
            tx.put(place.clone(), answer.clone());
        }
        Ok(())
    };
    Ok(own.transact(replace).await.map(drop)?)
}

/// Returns once the secrets in `home`, whose peer is enrolled, have the sealing key that is announced.
pub async fn ask(home: &Home, client: &Client) -> Result<()> {
    let secrets = home.secrets()?;
    let identity = SealingKey::from_seed(secrets.identity);
    let own = client.broker(SecretKey::from_seed(secrets.identity));
    let broker = own.id().await?;
    let name = client.broker_name(broker).await?;
    let place = Key::new(&format!("{}{}", requests(&name)?, secrets.key()))?;
    let mut offered = secrets.sealing.map(|seed| SealingKey::from_seed(seed.0));
    loop {
        if let Some(key) = offered
            && key.public() == SealingKey::announced(client, broker).await?
        {
            home.set_secrets(&secrets.with_sealing(Some(key.seed())))?;
            // The row is of no further use, and does no harm if it stays.
            _ = own.request().put(&[(place, None)]).await;
            return Ok(());
        }
        let before = client.place(&client.latest().await?);
        own.request().put(&[(place.clone(), Some(Value::new(WANTED.to_vec())?))]).await?;
        let mut watch = client.watch(Watched::Key(place.clone()), before);
        offered = loop {
            let Some(row) = watch.next().await?.rows.pop() else { continue };
            if row.value.as_ref().is_none_or(|value| value.as_bytes() != WANTED) {
                break row.value.and_then(|answer| identity.unwrap(&place, &answer));
            }
        };
    }
}
