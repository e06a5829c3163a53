//! Starting again when a third of the seats are gone for good. [`protocol::recovery`] decides what is kept.
//!
//! A peer that has given its salvage never runs in the old federation again, so once a third of the seats have,
//! the old log can confirm nothing that the new one lacks. Nothing is deleted: the old data is set aside.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use clap::ValueEnum;
use home::Home;
pub use peer::Unreadable;
use proofs::genesis::Founding;
use proofs::pieces::Share;
use proofs::registry::{Dropped, Name, Peer, Registry};
use proofs::seats::ONE_HONEST;
use proofs::succession::BadSuccession;
use proofs::{Genesis, Height, Leaf, PeerId, PeerKey, SecretKey, codec};
use protocol::recovery::{CannotRecover, LastBlocks, Loss, LostBlock, Missing, Remains, Salvage};
use store::rows::import_beside;

use crate::members::enrolment::Enrolment;

/// The files that brokers send each other start with this. The last byte is the format's version.
const MAGIC: &[u8] = proofs::version::RECOVERY;

const LEFT_OUT: &str =
    "is not enrolled in the new federation, but may have the last pieces of confirmed blocks";

#[derive(Clone, Debug, Default, clap::Args)]
pub struct Drops {
    /// Revoke these peers, each given by its name or its key
    #[arg(long = "drop-peer", value_name = "PEERS", value_delimiter = ',')]
    pub peers: Vec<String>,
    /// Remove these brokers, with their stake and their peers. Their rows stay
    #[arg(long = "drop-broker", value_name = "BROKERS", value_delimiter = ',')]
    pub brokers: Vec<String>,
    /// Go ahead despite these losses, which a draft without this flag names
    #[arg(long = "accept-loss", value_name = "KINDS", value_delimiter = ',')]
    losses: Vec<LossKind>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
enum LossKind {
    /// Blocks that may have been confirmed without any survivor knowing
    Unseen,
    /// Blocks and shards that are safe only if the other peers' salvages tell the truth
    Unproved,
    /// A last block that may have been confirmed, and cannot be rebuilt
    Notarized,
    /// Confirmed blocks that cannot be rebuilt
    Blocks,
    /// Shards that neither a surviving keeper nor the survivors' archive can supply
    Shards,
}

fn write(path: &Path, value: &impl BorshSerialize) -> Result<()> {
    home::write_private(path, &[MAGIC, &codec::encode(value)].concat())
}

fn read<T: BorshDeserialize>(path: &Path) -> Result<T> {
    let found = home::read(path)?.strip_prefix(MAGIC).and_then(|bytes| codec::decode(bytes).ok());
    found.with_context(|| {
        format!("{} is damaged, or of another kind or version: get it again", path.display())
    })
}

pub fn salvage(home: &Home) -> Result<Salvage> {
    salvage_with(home, Unreadable::Refuse)
}

pub fn salvage_with(home: &Home, unreadable: Unreadable) -> Result<Salvage> {
    let (file, secrets) = (home.salvage()?, home.secrets()?);
    if !file.try_exists()? {
        let genesis = home.genesis(&secrets.key())?;
        let salvage = gather(home, &genesis, unreadable)?;
        let retired = home.retired()?;
        if !retired.try_exists()? {
            // Any other folder may be a backup from before a recovery that is over.
            if salvage.has_every_vote {
                home.mark_never_voted(&secrets)?;
            }
            fs::create_dir(&retired)?;
        }
        write(&file, &salvage)?;
    }
    fs::create_dir_all(home.retired()?)?;
    check_salvage(read(&file)?, &file, &home::read_front(home.dir())?)
}

fn gather(home: &Home, genesis: &Genesis, unreadable: Unreadable) -> Result<Salvage> {
    let secret = SecretKey::from_seed(home.secrets()?.identity);
    home.heed_may_roll_back()?;
    let retired = home.retired_before(genesis);
    let (salvage, unread) = peer::salvage(&home.data(), &retired, genesis, &secret, unreadable)?;
    let salvage = salvage.with_context(|| {
        format!(
            "no salvage was made, since the disk gave an error on reading:\n  {}\nTry again. If the error stays, \
             `harborline recover salvage --skip-unreadable` salvages the rest",
            unread.join("\n  ")
        )
    })?;
    for what in unread {
        warn!("the salvage leaves out {what}, which cannot be read");
    }
    Ok(salvage)
}

fn check_salvage(salvage: Salvage, file: &Path, old: &Genesis) -> Result<Salvage> {
    ensure!(
        salvage.is_of(old.id()),
        "{} has been changed since its peer signed it, or is not from federation {}: get it again",
        file.display(),
        old.id()
    );
    Ok(salvage)
}

/// Writes the unsigned genesis to `out`, and the last blocks beside it. Only the word of this peer and of those that
/// are `trusted` is taken. With a new `name`, it is not the genesis that anyone else drafts.
pub fn draft(
    home: &Home,
    files: &[PathBuf],
    trusted: &[PeerKey],
    name: Option<Name>,
    drops: &Drops,
    out: &Path,
) -> Result<Genesis> {
    ensure!(
        home.salvage()?.try_exists()?,
        "nothing changed: run `harborline recover salvage` for this peer first"
    );
    let (old, own) = (home::read_front(home.dir())?, salvage(home)?);
    let (mut salvages, mut used) = (vec![own], Vec::new());
    for file in files {
        let salvage: Salvage = read(file)?;
        // A peer's folder keeps the salvage that it gave for each earlier recovery.
        if !salvage.is_of(old.id()) && old.lineage().any(|(earlier, _)| salvage.is_of(earlier)) {
            warn!("{} is left out, since it was given for an earlier recovery", file.display());
            continue;
        }
        salvages.push(check_salvage(salvage, file, &old)?);
        used.push(file);
    }
    let mut remains = Remains::of(&old, &salvages[0], &salvages).map_err(|why| {
        let mut sent = used.iter().zip(&salvages[1..]);
        match sent.find(|(_, it)| matches!(why, CannotRecover::Unreached { peer, .. } if peer == it.peer)) {
            Some((file, _)) => anyhow!("nothing was drafted, because of {}: {why}", file.display()),
            None => why.into(),
        }
    })?;
    remains.trusted.extend(trusted);
    let mut genesis = remains.successor(&old, &drops.find(&remains)?)?;
    if let Some(name) = name {
        // The name goes into the draw of the first pool, on which the losses depend.
        genesis = Genesis::new(Founding { name, ..genesis.founding().clone() })?;
    }
    let losses = remains.losses(&genesis);
    let may_lose_blocks = losses
        .iter()
        .any(|it| matches!(it, Loss::Unseen(_) | Loss::Hidden(_) | Loss::Notarized(_) | Loss::Blocks(_)));
    if may_lose_blocks {
        let (kept, time) = (remains.kept.id.height, home::date(remains.kept.header().time));
        say!(
            "Block {kept}, of {time}, is the last that is kept. Each broker should check what it was told was saved after that."
        );
        describe(&remains.lost_blocks, kept, &remains.kept.registry).for_each(|line| say!("{line}"));
    }
    let (accepted, refused): (Vec<_>, Vec<_>) =
        losses.iter().map(explain).partition(|(kind, _)| drops.losses.contains(kind));
    let (kinds, reasons): (BTreeSet<_>, Vec<_>) = refused.into_iter().unzip();
    let names = kinds.iter().filter_map(|kind| Some(kind.to_possible_value()?.get_name().to_owned()));
    ensure!(
        kinds.is_empty(),
        "nothing was drafted, since confirmed bookings could be lost:\n  {}\nGet more salvages. If there are none, \
         `--accept-loss {}` goes ahead",
        reasons.join("\n  "),
        Vec::from_iter(names).join(",")
    );
    write(&out.with_extension("blocks"), &remains.last_blocks)?;
    home::write_private(out, &genesis.to_file())?;

    let [certified, kept] = [remains.certified, remains.kept].map(|state| state.id.height);
    say!("The log is certified up to height {certified}, and is kept up to height {kept}.");
    for (_, peer) in remains.outdated.iter().filter_map(|key| genesis.registry().find(key)) {
        let seats =
            if genesis.pool().find(&peer.key).is_some() { "It has seats" } else { "It has no seat at first" };
        say!(
            "{} has missed a change of brokers, so its `accept` may need --trust-federation. {seats}.",
            peer.name.escape_debug()
        );
    }
    let survivors = BTreeSet::from_iter(salvages.iter().map(|salvage| salvage.peer));
    for key in survivors.iter().filter(|key| genesis.registry().find(key).is_none()) {
        say!("Peer {key} {LEFT_OUT}. It must `accept` too, and run until it stops by itself.");
    }
    if may_lose_blocks {
        say!(
            "Any `revoke` or `rekey` that ended after height {kept} is undone, and must be run again. `sign` refuses a draft \
             that enrols a peer which its root key has noted as stolen."
        );
    }
    for (kind, reason) in accepted {
        say!("Accepted as {}: {reason}", if kind == LossKind::Unproved { "unproved" } else { "lost" });
    }
    Ok(genesis)
}

/// Says whose bookings may go with `blocks`, as far as that can be seen. Those that show nothing share a line.
fn describe(blocks: &[LostBlock], kept: Height, registry: &Registry) -> impl Iterator<Item = String> {
    let is_alike = move |one: &LostBlock, next: &LostBlock| {
        one.commits.is_none() && next.commits.is_none() && (one.height <= kept) == (next.height <= kept)
    };
    blocks.chunk_by(is_alike).map(move |blocks| {
        let (first, last) = (&blocks[0], &blocks[blocks.len() - 1]);
        let dated = |block: &LostBlock| format!("{} ({})", block.height, home::date(block.time));
        let which = match blocks {
            [only] => format!("Block {}", dated(only)),
            _ => format!("{} blocks from {} to {}", blocks.len(), dated(first), dated(last)),
        };
        let fate = match first.height <= kept {
            true => "confirmed, but only keepers have the rows",
            false => "dropped, and perhaps confirmed",
        };
        let whose = match &first.commits {
            None => {
                let count: u64 = blocks.iter().map(|block| u64::from(block.transactions)).sum();
                format!("Transactions: {count}, with too few pieces here to tell whose")
            }
            Some(commits) if commits.is_empty() => "It has no broker's booking or write".into(),
            Some(commits) => {
                let each = commits
                    .iter()
                    .map(|(id, count)| format!("{count} of {}", home::broker_name(registry, *id)));
                format!("Bookings and writes: {}", Vec::from_iter(each).join(", "))
            }
        };
        format!("{which}: {fate}. {whose}.")
    })
}

fn explain(loss: &Loss) -> (LossKind, String) {
    fn list(all: &[impl ToString]) -> String {
        Vec::from_iter(all.iter().map(ToString::to_string)).join(", ")
    }
    match loss {
        Loss::Unseen(seats) => (
            LossKind::Unseen,
            format!(
                "The salvages of peers that have their journals speak for only {seats} seats of a last round. With \
                 fewer than {ONE_HONEST}, a block may have been confirmed without any of them knowing."
            ),
        ),
        Loss::Hidden(seats) => (
            LossKind::Unproved,
            format!(
                "If other peers with under a third of the seats lie, the true salvages speak for only {seats} seats of \
                 a last round. With fewer than {ONE_HONEST}, a false one could hide confirmed blocks."
            ),
        ),
        Loss::Shards(Missing::Perhaps(shards)) => (
            LossKind::Unproved,
            format!(
                "This peer's disk and the last blocks do not add up to these shards, and there is only the other \
                 peers' word that they hold the rest: {}.",
                list(shards)
            ),
        ),
        Loss::Notarized(height) => (
            LossKind::Notarized,
            format!("Block {height} may have been confirmed, but too few of its pieces are here."),
        ),
        Loss::Blocks(heights) => (
            LossKind::Blocks,
            format!("These confirmed blocks have too few pieces here to be handed on: {}.", list(heights)),
        ),
        Loss::Older(stretches) => (
            LossKind::Blocks,
            format!(
                "The salvages show too few pieces of these older blocks, so their bookings will have no history or \
                 receipt unless another peer has the rest: {}.",
                list(&Vec::from_iter(stretches.iter().map(|it| format!("{} to {}", it.start(), it.end()))))
            ),
        ),
        Loss::Shards(Missing::Surely(shards)) => (
            LossKind::Shards,
            format!(
                "These shards cannot be put together from the surviving keepers' disks, the last blocks and the \
                 survivors' pieces of the archive, so they cannot be read unless a peer that has them comes back: {}.",
                list(shards)
            ),
        ),
    }
}

/// A peer chooses its own name, which may be another's key. So a key goes first.
fn peers_meant<'a>(peers: impl Iterator<Item = (PeerId, &'a Peer)>, name: &str) -> Vec<PeerId> {
    let (by_key, others): (Vec<_>, Vec<_>) = peers.partition(|(_, peer)| peer.key.to_string() == name);
    let by_name = others.iter().filter(|(_, peer)| by_key.is_empty() && *peer.name == *name);
    by_key.iter().chain(by_name).map(|(id, _)| *id).collect()
}

impl Drops {
    fn find(&self, remains: &Remains) -> Result<Dropped> {
        let (registry, mut dropped) = (&remains.kept.registry, Dropped::default());
        for name in &self.peers {
            match peers_meant(registry.peers(), name)[..] {
                [id] => dropped.peers.push(id),
                [] => bail!("there is no peer named {name}"),
                _ => bail!(
                    "several peers are named {name}: give its key, which a draft without this flag shows"
                ),
            }
        }
        for name in &self.brokers {
            let found = registry.brokers().find(|(_, broker)| *broker.name == **name);
            dropped.brokers.push(found.with_context(|| format!("there is no broker named {name}"))?.0);
        }
        Ok(dropped)
    }
}

/// Whether a federation can have run already.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Age {
    /// This process made its genesis, with something random in it.
    JustMade,
    Unknown,
}

/// A peer that has missed a change of brokers counts the signatures by the brokers that it knows. If it cannot, or
/// those are too few, it needs its operator to have `vouched` for the new federation, as an invitation would.
fn check_succeeds(genesis: &Genesis, old: &Genesis, own: &Salvage, vouched: Option<&str>) -> Result<()> {
    let id = genesis.id().to_string();
    ensure!(
        vouched.is_none_or(|it| it.trim().eq_ignore_ascii_case(&id)),
        "it is not the federation that --trust-federation names"
    );
    match genesis.check_succeeds(old.id(), &own.tip) {
        Err(BadSuccession::OtherBrokers(height)) => {
            let known =
                own.own_state(old).map(|state| state.registry).into_iter().chain([old.registry().clone()]);
            let mut known = known.filter(|registry| registry.brokers_root() == own.tip.header.brokers);
            ensure!(
                vouched.is_some() || known.any(|registry| genesis.is_signed_by_stake_of(&registry)),
                "it counts the stake of other brokers than those of block {height}, which is this peer's last. It is \
                 forged, unless the brokers have changed since. If a peer that you trust has accepted it, give \
                 --trust-federation the identity that `accept` printed there"
            );
            Ok(())
        }
        checked => Ok(checked?),
    }
}

/// Moves a stopped peer to the recovered federation. If that is cut short, it can be run again.
pub fn accept(
    home: &Home,
    genesis: &Genesis,
    blocks: Option<&Path>,
    age: Age,
    vouched: Option<&str>,
) -> Result<()> {
    let (old, secrets) = (home::read_front(home.dir())?, home.secrets()?);
    home.check_secrets(&secrets, &old)?;
    let own = match home.salvage()?.try_exists()? {
        true => salvage(home)?,
        false => gather(home, &home.genesis(&secrets.key())?, Unreadable::Refuse)?,
    };
    let refused = "nothing changed: that genesis cannot be accepted";
    check_succeeds(genesis, &old, &own, vouched).context(refused)?;
    genesis.check_signed().context(refused)?;
    let left_out = genesis.registry().find(&secrets.key()).is_none().then(|| {
        Enrolment::inherited(home, secrets.key(), &old, genesis)
            .context("it lacks this peer, which has never seen itself enrolled")
    });
    let left_out = left_out.transpose().context(refused)?;
    let file = blocks.context("nothing changed: a recovery needs --blocks")?;
    let blocks = LastBlocks::check(genesis, &read::<Vec<(Leaf, Share)>>(file)?).with_context(|| {
        format!("nothing changed: {} does not have the blocks that go with that genesis", file.display())
    })?;

    let retired = home.retired()?;
    fs::create_dir_all(&retired)?;
    salvage(home)?;
    if retired.join("data").symlink_metadata().is_err() {
        home::write_private(&retired.join("genesis"), &home::read(&home.dir().join("genesis"))?)?;
        home.set_data_aside(old.id(), genesis.id())
            .with_context(|| format!("cannot move {}", home.data().display()))?;
    }
    home.make_data(genesis.id(), |data| {
        let has_never_voted = age == Age::JustMade || crate::accept::has_never_voted(home, genesis)?;
        Ok(peer::inherit(data, genesis, secrets.key(), blocks, has_never_voted)?)
    })?;
    let [old_rows, rows] = [retired.join("data"), home.data()].map(|data| peer::rows_file(&data));
    for (old, new) in [(import_beside(&old_rows), import_beside(&rows)), (old_rows, rows)] {
        if old.try_exists()? && !new.try_exists()? {
            system::fs::rename(old, new)?;
            system::fs::sync_folder(&home.data())?;
        }
    }
    _ = fs::remove_file(home.dir().join("pin"));
    if let Some(enrolment) = left_out {
        enrolment.store(home)?;
        say!("This peer {LEFT_OUT}. Start it, and leave it running until it stops by itself.");
    }
    crate::accept::enter(home, genesis)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dropped_block_is_described_by_whose_bookings_it_has() {
        let registry = fixtures::Log::default().tip.registry.clone();
        let known = [(proofs::BrokerId(1), 3), (proofs::BrokerId(2), 1)].into();
        let blocks = [(7, None), (9, None), (10, Some(known))].map(|(height, commits)| LostBlock {
            height: Height(height),
            time: proofs::Time(0),
            transactions: 4,
            commits,
        });
        let [unseen, seen] = &Vec::from_iter(describe(&blocks, Height(9), &registry))[..] else { panic!() };
        assert!(
            unseen.starts_with("2 blocks from 7 (") && unseen.contains("Transactions: 8, with too few"),
            "{unseen}"
        );
        assert!(seen.ends_with("perhaps confirmed. Bookings and writes: 3 of b1, 1 of b2."), "{seen}");
    }

    #[test]
    fn a_peer_that_is_named_by_anothers_key_does_not_keep_that_one_from_being_dropped() {
        let peer = |key, name: &str| Peer {
            name: name.parse().unwrap(),
            key: PeerKey([key; 32]),
            broker: proofs::BrokerId(0),
            address: None,
            may_write: true,
            voter: None,
        };
        let first = PeerKey([1; 32]).to_string();
        let peers = [peer(1, "laptop"), peer(2, &first), peer(3, "laptop")];
        let meant = |name: &str| peers_meant((0..).map(PeerId).zip(&peers), name);
        assert_eq!(meant(&first), [PeerId(0)]);
        assert_eq!(meant("laptop"), [PeerId(0), PeerId(2)]);
    }
}
