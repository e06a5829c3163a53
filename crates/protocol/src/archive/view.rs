//! A vault as the registry had it at one height, and whom that says to ask.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use proofs::bundle::{Bundle, Catalog, Contents};
use proofs::committee::SEATS;
use proofs::pieces::PIECES_NEEDED;
use proofs::registry::{Post, Registry, Vault};
use proofs::{Contact, Hash, Height, PeerId, Shard, Shards};

#[derive(Debug)]
pub struct View {
    pub height: Height,
    pub vault: Vault,
    pub(super) number: Shard,
    pub(super) shards: Shards,
    /// With whether each is present.
    pub(super) contacts: BTreeMap<PeerId, (Contact, bool)>,
}

/// A peer that may have pieces of a stripe, and how many.
pub type Source = (Contact, usize);

impl View {
    /// `registry` must show the vault's archivists.
    pub fn of(registry: &Registry, height: Height, number: Shard, shards: Shards) -> Option<Self> {
        let vault = registry.vault(number)?.clone();
        let contact = |id| {
            let entry = registry.entry(id)?;
            Some((id, (entry.peer.contact()?, entry.presence.is_present())))
        };
        let contacts = vault.peers().filter_map(contact).collect();
        Some(Self { height, vault, number, shards, contacts })
    }

    pub fn digest(&self, bundle: Bundle) -> Option<Hash> {
        self.vault.digest(bundle, self.shards)
    }

    pub fn is_safe(&self, bundle: Bundle) -> bool {
        self.vault.is_safe(bundle, self.shards)
    }

    pub(super) fn holds(&self, post: &Post, bundle: Bundle) -> bool {
        self.vault.holds(post, bundle, self.shards)
    }

    pub(super) fn present(&self, id: PeerId) -> Option<&Contact> {
        self.contacts.get(&id).filter(|(_, is_present)| *is_present).map(|(contact, _)| contact)
    }

    /// The posts that have not been relieved.
    pub(super) fn posts_of(&self, id: PeerId) -> impl Iterator<Item = &Post> {
        self.vault.posts.iter().filter(move |post| post.peer == id && !post.is_relieved)
    }

    /// The vault's archivists, starting anywhere, with the likeliest first. Each has this many pieces of an item.
    pub fn archivists(&self, bundle: Bundle, start: usize) -> Vec<Source> {
        let mut peers = BTreeMap::<PeerId, (bool, usize)>::new();
        for post in &self.vault.posts {
            let (holds, places) = peers.entry(post.peer).or_default();
            *holds |= self.holds(post, bundle);
            *places += post.places.count();
        }
        let mut peers = Vec::from_iter(peers);
        let start = start % peers.len().max(1);
        peers.rotate_left(start);
        peers.sort_by_key(|(id, (holds, _))| (self.present(*id).is_none(), !holds));
        let source = |(id, (_, places)): (_, (_, usize))| {
            Some((self.contacts.get(&id)?.0.clone(), places.min(PIECES_NEEDED)))
        };
        peers.into_iter().filter_map(source).collect()
    }

    /// The keeper that made `bundle`, if that is a snapshot and is still new.
    pub(super) fn maker(&self, bundle: Bundle) -> Option<Contact> {
        let renewal =
            self.vault.renewal.filter(|renewal| bundle == Bundle::Snapshot(self.number, renewal.since))?;
        Some(self.contacts.get(&renewal.keeper)?.0.clone())
    }

    /// Everyone who may have pieces of `items`: the archivists, and those whom they had the pieces from.
    pub fn sources(
        &self,
        catalog: &Catalog,
        items: &Range<u32>,
        is_filed: bool,
        start: usize,
    ) -> Vec<Source> {
        let bundle = catalog.bundle();
        let archivists =
            self.archivists(bundle, start).into_iter().map(|(peer, each)| (peer, each * items.len()));
        let maker = self.maker(bundle).map(|keeper| (keeper, PIECES_NEEDED * items.len()));
        let origins = seats(catalog, items, start).into_iter().chain(maker);
        let mut all: Vec<_> =
            if is_filed { archivists.chain(origins).collect() } else { origins.chain(archivists).collect() };
        let mut met = BTreeSet::new();
        all.retain(|(peer, _)| met.insert(peer.key));
        all
    }
}

/// Those who held the seats for some blocks, crew by crew, so that any first few have as much of one block as of another.
fn seats(catalog: &Catalog, items: &Range<u32>, start: usize) -> Vec<Source> {
    let (Some(pool), Contents::Epoch { blocks, .. }) = (catalog.pool(), catalog.contents()) else {
        return Vec::new();
    };
    let blocks = &blocks[items.start as usize..items.end as usize];
    let committees: Vec<_> = blocks.iter().map(|(header, ..)| pool.committee(header.round)).collect();
    let (mut order, mut pieces) = (Vec::new(), vec![0; pool.members().len()]);
    for seat in (0..SEATS).map(|turn| (start % SEATS + turn) % SEATS) {
        for holder in committees.iter().map(|committee| committee.holders()[seat]) {
            let count = &mut pieces[usize::from(holder.0)];
            order.extend((*count == 0).then_some(holder));
            *count += 1;
        }
    }
    order.into_iter().map(|id| (pool.member(id).contact.clone(), pieces[usize::from(id.0)])).collect()
}
