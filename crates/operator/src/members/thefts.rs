//! A key that was revoked as stolen stays out, and the peers that its thief may have enrolled get no new sealing key.
//!
//! The registry forgets a revoked key, and does not record which code enrolled a peer. So the root key notes a theft beside
//! itself before it gives the order, and [flags](Flag) the keys in the log before it replaces the sealing key. The flags
//! bind every copy of the root key and every sibling. The notes put back the flags that an interruption or a recovery has
//! left out.

use anyhow::{Result, ensure};
use client::{Broker, Ending};
use freight::{Keyring, SealingKey};
use proofs::registry::{Registry, Topic};
use proofs::{BrokerId, Genesis, Height, PeerId, PeerKey};

use super::doubt::Flag;
use super::grant::write;
pub use super::notes::Theft;
use super::notes::{add, owner};
use super::reseal::are_written;
use super::root::{Keys, Root, Signer};
use crate::Unfinished;

const RISK: &str = "signing a recovery that enrols a stolen key again, or from forgetting the theft if it is given another --dir";

/// Peers as `peers` lists them, and as other commands take them.
pub fn in_words(registry: &Registry, peers: &[PeerId]) -> String {
    let named = |id: &PeerId| Some(format!("{} (id:{id})", registry.peer(*id)?.name.escape_debug()));
    Vec::from_iter(peers.iter().filter_map(named)).join(", ")
}

impl Root {
    pub fn theft_of(&self, peer: PeerId, key: PeerKey) -> Theft {
        Theft { root: owner(self.keys), key: key.0, log: self.log(), peer: peer.0 }
    }

    fn log(&self) -> String {
        self.client.genesis().id_at(Height(0)).to_string()
    }

    /// The peers that the thief may have enrolled with a code that it found. No one knows when the theft was, so those are
    /// all that joined after the stolen peer did, even by a code that is used up or has expired.
    fn joined_after(&self, theft: &Theft, own: &Registry) -> Vec<(PeerId, PeerKey)> {
        let genesis = self.client.genesis();
        let founders = if genesis.predecessor().is_none() { genesis.registry().next_peer().0 } else { 0 };
        // The last use of a code is never dropped from the account.
        let has_invited = own.account(self.broker).is_none_or(|it| !it.invitation_uses().is_empty());
        let is_later =
            |id: PeerId| has_invited && theft.log == self.log() && id.0 > theft.peer && id.0 >= founders;
        let later = own.peers_of(self.broker).filter(|(id, entry)| entry.peer.may_write && is_later(*id));
        later.map(|(id, entry)| (id, entry.peer.key)).collect()
    }
}

impl Signer {
    fn thefts(&self, keys: Keys) -> Result<Vec<Theft>> {
        Ok(self.notes()?.stolen.into_iter().filter(|theft| theft.root == owner(keys)).collect())
    }

    fn forget_theft(&self, keys: Keys, key: PeerKey) -> Result<()> {
        self.change_notes("taking that peer's key for stolen", |notes| {
            notes.stolen.retain(|theft| theft.root != owner(keys) || theft.key != key.0);
            Ok(())
        })
    }

    /// Notes any `theft`, and then runs the `order` that takes its key out of the registry. If that changes nothing, nor does this.
    pub async fn noting<T>(
        &self,
        theft: Option<&Theft>,
        order: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let Some(theft) = theft else { return order.await };
        let mut is_new = false;
        let noted = self.change_notes(RISK, |notes| {
            is_new = !notes.stolen.contains(theft);
            add(&mut notes.stolen, theft.clone());
            Ok(())
        });
        // Nothing may hold up a revocation.
        if let Err(why) = noted {
            warn!("Warning: {why:#}. So nothing will keep this key from {RISK}");
        }
        let may_be_saved = |why: &anyhow::Error| {
            why.is::<Unfinished>()
                || why.downcast_ref().is_some_and(|it: &client::Error| it.ending() == Ending::Unknown)
        };
        let done = order.await;
        if is_new && done.as_ref().is_err_and(|why| !may_be_saved(why)) {
            _ = self.change_notes("taking that peer's key for stolen", |notes| {
                notes.stolen.retain(|noted| noted != theft);
                Ok(())
            });
        }
        done
    }

    /// Flags the keys of the theft that is `at_hand`, and of each noted one that is unfinished. If one of those keys is out
    /// of the registry, the sealing key is yet to be replaced, and this returns the number that the next peer was to get.
    pub async fn flag_thefts(&self, root: &Root, at_hand: Option<&Theft>) -> Result<Option<PeerId>> {
        let noted = self.thefts(root.keys).inspect_err(|why| warn!("Warning: {why:#}")).unwrap_or_default();
        let thefts = Vec::from_iter(noted.iter().filter(|it| Some(*it) != at_hand).chain(at_hand));
        if thefts.is_empty() {
            return Ok(None);
        }
        // To give a peer's folder as --dir is to name that peer.
        let homes = self.siblings(root).await?;
        let mut trusted = Vec::from_iter(homes.iter().filter_map(|home| Some(home.secrets().ok()?.key())));
        trusted.push(root.keys.root().peer_key());
        let work = async |writer: &Broker| {
            let own = writer.client().registry(Topic::Broker(root.broker)).await?;
            let name = root.client.broker_name(root.broker).await?;
            let keys = Vec::from_iter(thefts.iter().map(|theft| PeerKey(theft.key)));
            let flags = Flag::read(writer.client(), &name, &keys).await?;
            let announced = SealingKey::announced(writer.client(), root.broker).await?.0;
            let is_finished =
                |flag: &Option<Flag>| matches!(flag, Some(Flag::Revoked(old)) if *old != announced);
            let due =
                thefts.iter().zip(flags).filter(|(it, flag)| !is_finished(flag) || Some(**it) == at_hand);
            let due = Vec::from_iter(due.map(|(theft, _)| *theft));

            let mut later = Vec::from_iter(due.iter().flat_map(|theft| root.joined_after(theft, &own)));
            later.retain(|(_, key)| !trusted.contains(key) && !keys.contains(key));
            later.sort();
            later.dedup();
            let marks =
                later.iter().map(|(id, _)| root.reader_mark(&name, *id)).collect::<Result<Vec<_>>>()?;
            let are_named = are_written(writer, &marks).await?;
            let (ids, suspects): (Vec<_>, Vec<_>) = later
                .into_iter()
                .zip(are_named)
                .filter_map(|(peer, is_named)| (!is_named).then_some(peer))
                .unzip();

            let flags = Flag::read(writer.client(), &name, &suspects).await?;
            let unflagged = suspects.into_iter().zip(flags).filter(|(_, flag)| flag.is_none());
            let stolen = Vec::from_iter(due.iter().map(|theft| match own.find(&PeerKey(theft.key)) {
                Some((_, peer)) if peer.broker == root.broker => (peer.key, Flag::Stolen),
                _ => (PeerKey(theft.key), Flag::Revoked(announced)),
            }));
            // The stolen keys come last, since their flags say that the others are written.
            let rows = unflagged.map(|(key, _)| (key, Flag::Suspect)).chain(stolen.iter().copied());
            write(writer, &rows.map(|(key, flag)| flag.to_row(&name, key)).collect::<Result<Vec<_>>>()?)
                .await?;
            Ok((own, ids, stolen))
        };
        let (own, suspects, stolen) = root.as_writer(work).await?;
        if !suspects.is_empty() {
            warn!(
                "These peers joined after the stolen one, perhaps by a code that its thief found: {}. They get no new \
                 sealing key, and so cannot book appointments, until you name them. Run `harborline grant NAME...` for \
                 those that are yours, and revoke the others",
                in_words(&own, &suspects)
            );
        }
        let enrolled = stolen.iter().filter(|(_, flag)| *flag == Flag::Stolen);
        for (id, _) in enrolled.filter_map(|(key, _)| own.find(key)) {
            warn!(
                "Warning: this root key has revoked {} as stolen, but it is enrolled and can write. Run `harborline revoke \
                 id:{id}` again",
                in_words(&own, &[id])
            );
        }
        Ok(stolen.iter().any(|(_, flag)| *flag != Flag::Stolen).then(|| own.next_peer()))
    }

    /// Comes before `keys` are enrolled or are granted the sealing keys. Refuses a key that was revoked as stolen, or that
    /// was granted them and has left since, unless they `are_reinstated`.
    pub async fn clear_keys(&self, root: &Root, keys: &[PeerKey], are_reinstated: bool) -> Result<()> {
        let mut noted = self.thefts(root.keys)?;
        noted.retain(|theft| keys.contains(&PeerKey(theft.key)));
        let work = async |writer: &Broker| {
            let own = writer.client().registry(Topic::Broker(root.broker)).await?;
            let name = root.client.broker_name(root.broker).await?;
            let flags = keys.iter().zip(Flag::read(writer.client(), &name, keys).await?);
            let stolen = Vec::from_iter(flags.filter(|(_, flag)| flag.is_some_and(Flag::is_stolen)));
            if are_reinstated {
                for (key, _) in stolen {
                    writer.request().put(&[(Flag::place(&name, *key)?, None)]).await?;
                }
                return Ok(());
            }
            ensure!(
                noted.is_empty() && stolen.is_empty(),
                "nothing changed: that peer's key was revoked as stolen, and its thief would be back. Make the peer in a new \
                 folder, and revoke this one if it is enrolled. Only if no one else ever had its folder, give --reinstate"
            );
            // Release 0.3.0 flagged no theft.
            let absent = keys.iter().filter(|key| own.find(key).is_none());
            ensure!(
                !are_written(writer, &Vec::from_iter(absent.map(|key| Keyring::place(&name, *key))))
                    .await?
                    .contains(&true),
                "nothing changed: that key has been revoked or retired, and still has the sealing keys that it was granted. \
                 Make the peer in a new folder. Only if no one else ever had its folder, give --reinstate"
            );
            Ok(())
        };
        root.as_writer(work).await?;
        noted.iter().try_for_each(|theft| self.forget_theft(root.keys, PeerKey(theft.key)))
    }

    /// Refuses a `genesis` that gives `broker`, whose root is `keys`, a stolen key as a peer, unless that is `reinstated`.
    pub fn check_enrols_no_thief(
        &self,
        (broker, keys): (BrokerId, Keys),
        genesis: &Genesis,
        reinstated: &[String],
    ) -> Result<()> {
        let thefts = self.thefts(keys)?;
        let found = thefts.iter().filter_map(|theft| Some(genesis.registry().find(&PeerKey(theft.key))?.1));
        let (named, others): (Vec<_>, Vec<_>) =
            found.filter(|peer| peer.broker == broker).partition(|peer| {
                reinstated.iter().any(|it| it.trim().eq_ignore_ascii_case(&peer.key.to_string()))
            });
        let listed = Vec::from_iter(others.iter().map(|peer| peer.key.to_string())).join(",");
        let cure = match genesis.predecessor() {
            Some(_) => format!("Have every broker draft it again with `--drop-peer {listed}`"),
            None => "Make a card in a new folder, and have every broker run `harborline found` again".into(),
        };
        ensure!(
            others.is_empty(),
            "nothing changed: that genesis enrols {}, which this root key has revoked as stolen. {cure}. Only if no one \
             else ever had its folder, give `--reinstate {listed}`",
            Vec::from_iter(others.iter().map(|peer| peer.name.escape_debug().to_string())).join(" and ")
        );
        if thefts.len() > named.len() {
            warn!(
                "Run `harborline grant` with this root key once the new log runs. If that log lacks the end of a \
                 `revoke`, that replaces the sealing key again"
            );
        }
        named.iter().try_for_each(|peer| self.forget_theft(keys, peer.key))
    }
}
