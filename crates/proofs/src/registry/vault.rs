//! The log's record of the archive: who holds which pieces of what.
//!
//! Bundles are filed in a fixed number of vaults, and it is vaults that have archivists, so the record grows by one
//! hash an epoch. A vault has 200 places, and the holder of place `p` keeps piece `p` of everything in it.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};

use super::bundle::Bundle;
use super::places::WEAK_PLACES_MAX;
use super::{Entry, Lacks, Missing, Orders, Registry};
use crate::codec::List;
use crate::seats::{SEATS, Seats};
use crate::{BrokerId, Contact, Epoch, Hash, Height, PeerId, PeerKey, Shard, Shards};

pub(super) const POSTS_MAX: usize = 4 * SEATS;
/// Audits are made by a panel of this many places, of which most must agree.
pub(super) const PANEL: usize = 20;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vault {
    /// Those that have not been relieved share out the places between them.
    pub posts: List<Post, POSTS_MAX>,
    /// The broker that each place belongs to.
    pub(super) owners: List<BrokerId, SEATS>,
    /// Where to find those holders that have been revoked, and so have no entry. Their heirs may need them.
    pub revoked: List<(PeerId, Contact), POSTS_MAX>,
    /// The digests of its epochs, oldest first.
    pub(super) epochs: List<Hash, { (1 << 24) - 1 }>,
    /// Those of them that are from before a recovery. They come first, and count as safe, so that one which was lost
    /// holds up no other.
    pub former: Former,
    /// Those who had a part in those, or in the shard's old snapshot, here or before the recovery. They are listed until
    /// the vault needs neither.
    pub elders: Elders,
    /// A quorum of places has held the epoch before this, and the earlier ones that are `saved`.
    pub safe: u32,
    /// Those are all of them, unless one was passed over because it seems to be lost.
    pub(super) saved: Orders,
    /// The newest snapshot that a quorum has held, and found to be right.
    pub snapshot: Option<(Height, Hash)>,
    pub renewal: Option<Renewal>,
    /// How many renewals running have not been finished in time.
    pub(super) lapses: u8,
    /// The broker whose keeper was last asked for the next snapshot.
    pub(super) asked: Option<BrokerId>,
    /// Whether its renewal is one of the few that other shards' wait for.
    pub(super) has_turn: bool,
    /// When the last audit began, and which of its panel have reported.
    pub audit: Option<(Height, Seats)>,
    /// How many places hold all that is safe, with a holder who is present and has not failed its audits.
    pub(super) sound: u8,
    /// Whether too few of those would be left without one peer's disk.
    pub(super) is_fragile: bool,
    /// Whether a quorum still holds the snapshot, so that the shard's keepers may be let go.
    pub can_rebuild: bool,
}

/// A vault's epochs from before a recovery. If there are none, it is encoded as their count alone.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Former {
    pub count: u32,
    /// The least that each post has said that it lacks of them.
    pub(super) gleaned: ByPost<Lacks>,
    /// For each relieved post, the places whose present holders have heard from it that it has none of what they lack.
    pub(super) disclaimed: ByPost<Seats>,
    /// Where to find the holders and elders whose keys have been revoked or replaced, until these epochs are taken over.
    pub departed: List<(BrokerId, Contact), POSTS_MAX>,
}

/// A post's peer, and the height at which it was given.
pub type PostId = (PeerId, Height);

pub(super) type Elders = List<PeerId, { 2 * POSTS_MAX }>;

/// In the order of the posts' ids.
type ByPost<T> = List<(PostId, T), POSTS_MAX>;

fn line_of<'a, T>(lines: &'a ByPost<T>, post: &Post) -> Option<&'a T> {
    Some(&lines[lines.binary_search_by_key(&post.id(), |(id, _)| *id).ok()?].1)
}

fn set_line<T>(lines: &mut ByPost<T>, post: &Post, line: T) {
    let all = std::mem::take(lines).into_iter().chain([(post.id(), line)]);
    *lines = List::first_of(BTreeMap::from_iter(all));
}

impl BorshSerialize for Former {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.count.serialize(writer)?;
        let lines = (&self.gleaned, &self.disclaimed, &self.departed);
        if self.count == 0 { Ok(()) } else { lines.serialize(writer) }
    }
}

impl BorshDeserialize for Former {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let count = u32::deserialize_reader(reader)?;
        let (gleaned, disclaimed, departed) =
            if count == 0 { Default::default() } else { BorshDeserialize::deserialize_reader(reader)? };
        Ok(Self { count, gleaned, disclaimed, departed })
    }
}

impl Former {
    /// What `post` lacks of them, once it has sought every block.
    pub fn lacked_by(&self, post: &Post) -> Option<&Lacks> {
        static NOTHING: LazyLock<Lacks> = LazyLock::new(|| Missing::default().summary());
        if self.are_held_by(post) { Some(&NOTHING) } else { line_of(&self.gleaned, post) }
    }

    pub(super) fn are_held_by(&self, post: &Post) -> bool {
        post.epochs.lacking(0..self.count).next().is_none()
    }

    /// Whether `heir` has sought every block of them, and has each that `old` has said that it does.
    pub(super) fn lacks_no_more(&self, heir: &Post, old: &Post) -> bool {
        self.lacked_by(heir).is_some_and(|own| self.lacked_by(old).is_none_or(|said| own.is_within(said)))
    }

    /// The places of `post`, if it serves and the relieved `old` may have a block that it has not reported and `post` lacks.
    pub fn unheard(&self, post: &Post, old: &Post) -> Seats {
        if post.is_relieved || !old.is_relieved || self.lacked_by(post).is_some_and(|lacks| lacks.count == 0)
        {
            return Seats::default();
        }
        without(post.places, line_of(&self.disclaimed, old).copied().unwrap_or_default())
    }

    /// Those of them that `heir` has from `old`.
    pub(super) fn unsettled(&self, heir: &Post, old: &Post) -> Seats {
        let shared = heir.places & old.places;
        if shared.count() > 0 { shared & self.unheard(heir, old) } else { shared }
    }

    /// Whether it is news that `post` has no more than these `lacks`.
    pub fn is_news(&self, post: &Post, lacks: &Lacks) -> bool {
        self.lacked_by(post).is_none_or(|said| lacks.count < said.count)
    }

    pub(super) fn hear(&mut self, post: &Post, lacks: &Lacks) {
        if self.is_news(post, lacks) {
            set_line(&mut self.gleaned, post, lacks.clone());
        }
    }

    /// `old` has told `post` that it has none of what `post` lacks.
    pub(super) fn settle(&mut self, post: &Post, old: &Post) {
        let settled = self.unheard(post, old);
        if settled.count() > 0 {
            let all = places(line_of(&self.disclaimed, old).copied().into_iter().chain([settled]));
            set_line(&mut self.disclaimed, old, all);
        }
    }

    /// The `moved` places have other heirs, who must ask for themselves.
    pub(super) fn unsettle(&mut self, moved: Seats) {
        self.disclaimed = List::first_of(self.disclaimed.iter().map(|(id, all)| (*id, without(*all, moved))));
    }

    pub(super) fn forget_all_but(&mut self, posts: &[Post]) {
        let is_kept = |id: &PostId| posts.iter().any(|post| post.id() == *id);
        self.gleaned = List::first_of(self.gleaned.iter().filter(|(id, _)| is_kept(id)).cloned());
        let is_relieved = |id: &PostId| posts.iter().any(|post| post.id() == *id && post.is_relieved);
        self.disclaimed = List::first_of(self.disclaimed.iter().filter(|(id, _)| is_relieved(id)).copied());
    }
}

/// The places that one peer was given at once.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Post {
    pub peer: PeerId,
    pub broker: BrokerId,
    pub since: Height,
    pub places: Seats,
    /// Those of its places for which its word counts: its broker owns them, or stands in for an owner that is absent.
    pub counted: Seats,
    pub epochs: Orders,
    pub has_snapshot: bool,
    pub has_renewal: bool,
    /// Its places have gone to others. It keeps what it has until they have it too.
    pub is_relieved: bool,
    /// It was relieved for being weak, so it goes on filling, and may get its places back.
    pub(super) may_return: bool,
    /// Who was given it, if its peer has had new keys since. The pieces may be with that one alone.
    pub former: Option<Contact>,
    /// How many of the last audit's panel it failed, and whether it failed most of the one before.
    pub(super) faults: (u8, bool),
    /// Since when it has lacked something, and made no progress.
    pub(super) stalled: Option<Height>,
}

/// A snapshot that one of the shard's keepers has been asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Renewal {
    pub keeper: PeerId,
    pub since: Height,
    pub digest: Option<Hash>,
    /// The places that have sought it in vain.
    pub missed: Seats,
}

/// A line in a peer's entry, which tells it when to look at a vault again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Duty {
    pub vault: Shard,
    /// Not counting those of which it has been relieved.
    pub places: u8,
    /// The low bits of the height at which the vault last had news for this peer.
    pub(super) called: u32,
}

/// What a peer tells the log about a vault.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Report {
    /// All of the pieces for the post that it got at that height have been checked, and are on its disk.
    Held { post: Height, epochs: Orders, snapshots: List<Height, 2> },
    /// From the keeper that was asked for the snapshot at that height: the digest of its contents.
    Snapshot(Height, Hash),
    /// From the panel of the audit that began at that height: the places that could not show a piece.
    Faults(Height, Seats),
    /// From an archivist that has long been given nothing of the snapshot that was asked for at that height.
    Missed(Height),
    /// Every block of the former epochs has been sought for the post that it got at that height, and what could be had
    /// is on its disk. The holders of the relieved posts in `disclaimed` have answered that they have none of the rest.
    Gleaned { post: Height, lacks: Lacks, disclaimed: List<PostId, 16> },
}

/// How the whole archive stands. Every excerpt shows it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Health {
    /// Every epoch up to this one is safe, so its seats may drop their pieces.
    pub archived: Epoch,
    /// The fewest sound places in a vault that has anything safe. It takes 50 to read one.
    pub weakest: Option<u8>,
    pub repairing: u16,
    /// How many vaults the loss of one peer's disk would end.
    pub fragile: u16,
    pub snapshots: u16,
    pub(super) renewals: u16,
    /// Whether there are rows that no block wrote.
    pub began_with_rows: bool,
}

/// The shards whose vaults can rebuild them, a bit for each. Every excerpt shows it, since a keeper frees no others.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rebuildable(List<u8, { Shards::COUNT_MAX / 8 }>);

impl Rebuildable {
    pub fn has(&self, shard: Shard) -> bool {
        self.0.get(usize::from(shard.0 / 8)).is_some_and(|byte| byte >> (shard.0 % 8) & 1 == 1)
    }
}

impl FromIterator<Shard> for Rebuildable {
    fn from_iter<T: IntoIterator<Item = Shard>>(shards: T) -> Self {
        let mut bytes = Vec::new();
        for Shard(shard) in shards {
            bytes.resize(bytes.len().max(usize::from(shard / 8) + 1), 0);
            bytes[usize::from(shard / 8)] |= 1 << (shard % 8);
        }
        Self(List::first_of(bytes))
    }
}

/// The places that make the audit that began at `since`. Most of them must hold a snapshot that was asked for then.
pub fn panel(since: Height) -> Seats {
    let step = SEATS / PANEL;
    (Hash::of("panel", &since).number() as usize % step..SEATS).step_by(step).collect()
}

pub(super) fn places(each: impl IntoIterator<Item = Seats>) -> Seats {
    let mut places = Seats::default();
    each.into_iter().for_each(|some| places |= some);
    places
}

pub(super) fn without(all: Seats, some: Seats) -> Seats {
    all.iter().filter(|place| !some.contains(*place)).collect()
}

impl Post {
    pub(super) fn new(peer: PeerId, broker: BrokerId, since: Height, places: Seats) -> Self {
        let (counted, epochs, has_snapshot, has_renewal, is_relieved, may_return, former, faults, stalled) =
            Default::default();
        Self {
            peer,
            broker,
            since,
            places,
            counted,
            epochs,
            has_snapshot,
            has_renewal,
            is_relieved,
            may_return,
            former,
            faults,
            stalled,
        }
    }

    pub fn id(&self) -> PostId {
        (self.peer, self.since)
    }

    /// Whether its peer is to fetch what it lacks.
    pub fn is_filling(&self) -> bool {
        !self.is_relieved || self.may_return
    }

    pub(super) fn has_failed(&self) -> bool {
        usize::from(self.faults.0) > PANEL / 2
    }

    pub(super) fn is_whole(&self, vault: &Vault) -> bool {
        self.is_whole_from(0, vault)
    }

    /// Whether it holds all that is safe, but for the epochs before the one of order `first`.
    fn is_whole_from(&self, first: u32, vault: &Vault) -> bool {
        self.epochs.lacking(first..vault.safe).next().is_none()
            && (self.has_snapshot || vault.snapshot.is_none())
    }

    /// How many bundles it has said that it holds.
    pub(super) fn holdings(&self) -> usize {
        let epochs = self.epochs.stretches(0..u32::MAX, true).into_iter().map(|stretch| stretch.len());
        epochs.sum::<usize>() + usize::from(self.has_snapshot)
    }
}

impl Duty {
    /// When it was last called. `entry` is the one that has it.
    pub fn called(&self, entry: &Entry) -> Height {
        entry.changed.minus((entry.changed.0 as u32).wrapping_sub(self.called).into())
    }
}

impl Vault {
    pub fn epochs(&self) -> u32 {
        self.epochs.len() as u32
    }

    pub(super) fn edit_posts(&mut self, edit: impl FnMut(&mut Post)) {
        let mut posts = std::mem::take(&mut self.posts).into_vec();
        posts.iter_mut().for_each(edit);
        self.posts = List::first_of(posts);
    }

    /// Its epoch that has `order` others before it. `own` is this vault's number.
    pub fn epoch(&self, own: Shard, order: u32, shards: Shards) -> Bundle {
        let number = |order| order * shards.count() as u32 + u32::from(own.0);
        match order.checked_sub(self.former.count) {
            Some(order) => Bundle::Epoch(Epoch(number(order) + 1)),
            None => Bundle::Former(number(order)),
        }
    }

    /// How many other epochs come before `bundle`, if that is one. It must belong in this vault.
    pub fn order(&self, bundle: Bundle, shards: Shards) -> Option<u32> {
        match bundle {
            Bundle::Epoch(epoch) => {
                self.former.count.checked_add(epoch.0.checked_sub(1)? / shards.count() as u32)
            }
            Bundle::Former(number) => {
                Some(number / shards.count() as u32).filter(|order| *order < self.former.count)
            }
            Bundle::Snapshot(..) => None,
        }
    }

    /// The digest of `bundle`, which belongs in this vault, if it is there.
    pub fn digest(&self, bundle: Bundle, shards: Shards) -> Option<Hash> {
        match bundle {
            Bundle::Snapshot(_, since) => {
                self.snapshots().find(|(at, _)| *at == since).map(|(_, digest)| digest)
            }
            epoch => self.epochs.get(self.order(epoch, shards)? as usize).copied(),
        }
    }

    /// The safe one, and then its renewal.
    pub fn snapshots(&self) -> impl Iterator<Item = (Height, Hash)> + use<> {
        self.snapshot
            .into_iter()
            .chain(self.renewal.and_then(|renewal| Some((renewal.since, renewal.digest?))))
    }

    pub fn is_safe(&self, bundle: Bundle, shards: Shards) -> bool {
        match bundle {
            Bundle::Snapshot(_, since) => self.snapshot.is_some_and(|(at, _)| at == since),
            epoch => self.order(epoch, shards).is_some_and(|order| self.saved.has(order)),
        }
    }

    /// Whether `post` has said that it holds `bundle`.
    pub fn holds(&self, post: &Post, bundle: Bundle, shards: Shards) -> bool {
        match bundle {
            Bundle::Snapshot(..) if self.is_safe(bundle, shards) => post.has_snapshot,
            Bundle::Snapshot(..) => post.has_renewal,
            epoch => self.order(epoch, shards).is_some_and(|order| post.epochs.has(order)),
        }
    }

    /// Whether the revoked or replaced peer that had `key` still has a post here, and so many places are weak without the revoked
    /// that the vault is being repaired. Of the former epochs, only those that the peer holds whole count. The log cannot
    /// tell what it has of the others, so it hands that over by itself.
    pub fn needs(&self, key: &PeerKey) -> bool {
        let is_revoked = |post: &Post| self.revoked.iter().any(|(id, _)| *id == post.peer);
        let is_own = |post: &&Post| {
            let revoked = self.revoked.iter().filter(|(id, _)| *id == post.peer).map(|(_, contact)| contact);
            revoked.chain(&post.former).any(|contact| contact.key == *key)
        };
        let own = Vec::from_iter(self.posts.iter().filter(is_own));
        let has_enough = |post: &Post| {
            let mut lacking = post.epochs.lacking(0..self.former.count);
            post.is_whole_from(self.former.count, self)
                && !lacking.any(|order| own.iter().any(|old| old.epochs.has(order)))
        };
        let whole = self.posts.iter().filter(|post| !is_revoked(post) && has_enough(post));
        let former = self.posts.iter().filter_map(|post| post.former.as_ref());
        self.revoked.iter().map(|(_, contact)| contact).chain(former).any(|contact| contact.key == *key)
            && places(whole.map(|post| post.counted)).count() + WEAK_PLACES_MAX <= SEATS
    }

    pub fn peers(&self) -> impl Iterator<Item = PeerId> {
        self.posts.iter().map(|post| post.peer).chain(self.renewal.map(|renewal| renewal.keeper))
    }
}

impl Registry {
    pub fn vault(&self, vault: Shard) -> Option<&Vault> {
        self.rows.vaults.get(vault.0.into())
    }

    pub fn archive(&self) -> Health {
        self.rows.head.archive
    }

    /// The numbers of epochs that are safe: all up to [`Health::archived`], and any after one that is held up.
    pub fn safe_epochs(&self) -> &Orders {
        &self.rows.head.safe_epochs
    }

    pub fn rebuildable(&self) -> &Rebuildable {
        &self.rows.head.rebuildable
    }

    pub(super) fn is_safe(&self, epoch: Epoch, shards: Shards) -> bool {
        let bundle = Bundle::Epoch(epoch);
        self.vault(bundle.vault(shards)).is_some_and(|vault| vault.is_safe(bundle, shards))
    }
}
