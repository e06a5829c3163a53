//! Fetching epochs' manifests for a peer that is too far behind to check who has them, several epochs at once.
//!
//! A guide names the archivists, and they send the manifests. Nothing here is believed: the joiner checks each against
//! a header or a pool of its own. Whoever is silent or wrong is asked last from then on, and so costs one wait in all.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use proofs::bundle::Catalog;
use proofs::registry::Bundle;
use proofs::settings::Settings;
use proofs::{Contact, Epoch, Hash, PeerKey, Shard};

use super::Context;
use crate::archive::View;
use crate::runtime::{Effect, Tick, ms};
use crate::wire::{Answer, AskId, Message, Query, archive};

/// These questions are numbered from here.
const FIRST_ASK: u64 = 1 << 58;
/// Of those that one guide names for one epoch.
const ARCHIVISTS_ASKED: usize = 4;
const GUIDE_TIMEOUT: Duration = ms(1000);
/// For each thousand blocks of an epoch's contents, which are several times a roster's size.
const MANIFEST_TIMEOUT: Duration = ms(4000);
const FAILURES_KEPT: usize = 256;

#[derive(Default)]
pub struct Manifests {
    fetches: BTreeMap<Epoch, Fetch>,
    /// The last word on each vault that those are in.
    vaults: BTreeMap<Shard, (Hearsay, View)>,
    failures: Failures,
}

/// Which guide named a vault's archivists, and in answer to what.
type Hearsay = (PeerKey, AskId);

#[derive(Default)]
struct Fetch {
    asked: Option<Asked>,
    guides_asked: Vec<PeerKey>,
    /// What it goes by, the digest that that gave, and the archivists that are yet to be asked for it.
    hearsay: Option<Hearsay>,
    digest: Option<Hash>,
    archivists: Vec<Contact>,
    /// Whether any guide has said that the archive has this epoch.
    is_filed: bool,
    /// With its sender.
    catalog: Option<(PeerKey, Catalog)>,
}

#[derive(Clone, Copy)]
struct Asked {
    peer: PeerKey,
    id: AskId,
    until: Tick,
    is_guide: bool,
}

/// The peers that have failed, the latest last.
#[derive(Default)]
struct Failures(VecDeque<PeerKey>);

pub enum Sought<T> {
    Pending,
    Found(T),
    /// No archivist that any guide named has given it.
    Missing,
    /// No guide says that the archive has it.
    Unfiled,
}

impl Failures {
    fn note(&mut self, peer: PeerKey) {
        self.0.retain(|other| *other != peer);
        self.0.drain(..self.0.len().saturating_sub(FAILURES_KEPT - 1));
        self.0.push_back(peer);
    }

    /// The least is asked first.
    fn rank(&self, peer: &PeerKey) -> Option<usize> {
        self.0.iter().position(|other| other == peer)
    }
}

impl Fetch {
    fn ask(&mut self, cx: &mut Context, peer: PeerKey, query: Query, patience: Duration) {
        let (id, is_guide) =
            (AskId(FIRST_ASK + cx.random() % FIRST_ASK), matches!(query, Query::Registry(_)));
        self.asked = Some(Asked { peer, id, until: cx.wake_by(cx.now.tick + patience), is_guide });
        cx.out.send(peer, Message::Ask { id, known: cx.chain.tip().height, query });
    }

    fn go_by(
        &mut self,
        cx: &mut Context,
        epoch: Epoch,
        (hearsay, view): &(Hearsay, View),
        failures: &Failures,
    ) {
        if self.hearsay.replace(*hearsay) != Some(*hearsay)
            && let Some((digest, mut archivists)) = view.whereabouts(epoch, cx.random() as usize)
        {
            archivists.retain(|archivist| archivist.key != cx.me.key);
            archivists.sort_by_cached_key(|archivist| failures.rank(&archivist.key));
            archivists.truncate(ARCHIVISTS_ASKED);
            (self.digest, self.archivists, self.is_filed) = (Some(digest), archivists, true);
        }
    }

    fn next_archivist(&mut self, failures: &Failures) -> Option<Contact> {
        let best = (0..self.archivists.len()).min_by_key(|nth| failures.rank(&self.archivists[*nth].key))?;
        Some(self.archivists.remove(best))
    }
}

impl Manifests {
    pub fn asked(id: AskId) -> bool {
        (FIRST_ASK..2 * FIRST_ASK).contains(&id.0)
    }

    /// How long an archivist gets.
    pub fn patience(settings: Settings) -> Duration {
        MANIFEST_TIMEOUT * settings.epoch_blocks.div_ceil(1000) as u32
    }

    /// What `read` makes of the manifest of epoch `first`, and meanwhile fetches up to `count` from there on. If `read`
    /// refuses it, another archivist is asked.
    pub fn seek<T>(
        &mut self,
        cx: &mut Context,
        guides: &VecDeque<PeerKey>,
        (first, count): (Epoch, usize),
        read: impl FnOnce(Catalog) -> Option<T>,
    ) -> Sought<T> {
        let (last, shards) = (first.plus(count as u32).previous(), cx.federation().settings.shards);
        self.fetches.retain(|epoch, _| (first..=last).contains(epoch));
        self.vaults
            .retain(|vault, _| first.through(last).any(|it| Bundle::Epoch(it).vault(shards) == *vault));
        if let Some((sender, catalog)) = self.fetches.get_mut(&first).and_then(|it| it.catalog.take()) {
            if let Some(found) = read(catalog) {
                self.fetches.remove(&first);
                return Sought::Found(found);
            }
            self.failures.note(sender);
        }
        first.through(last).for_each(|epoch| self.fetch(cx, guides, epoch, epoch == first));
        if self.fetches.get(&first).is_some_and(|fetch| fetch.asked.is_some()) {
            return Sought::Pending;
        }
        let is_filed = self.fetches.remove(&first).is_some_and(|fetch| fetch.is_filed);
        if is_filed { Sought::Missing } else { Sought::Unfiled }
    }

    /// Asks the next question about `epoch`, if one is due. Only the epoch that `is_needed` now goes on to every guide.
    fn fetch(&mut self, cx: &mut Context, guides: &VecDeque<PeerKey>, epoch: Epoch, is_needed: bool) {
        let settings = cx.federation().settings;
        let vault = |epoch| Bundle::Epoch(epoch).vault(settings.shards);
        let is_vaults_first = self.fetches.range(..epoch).all(|(other, _)| vault(*other) != vault(epoch));
        let (fetch, failures) = (self.fetches.entry(epoch).or_default(), &mut self.failures);
        if let Some(late) = fetch.asked.take_if(|asked| cx.is_time(asked.until)) {
            failures.note(late.peer);
        }
        if fetch.asked.is_some() || fetch.catalog.is_some() {
            return;
        }
        let known = self.vaults.get(&vault(epoch));
        if let Some(known) = known.filter(|_| fetch.archivists.is_empty()) {
            fetch.go_by(cx, epoch, known, failures);
        }
        if let Some(archivist) = fetch.next_archivist(failures) {
            let (key, query) =
                (archivist.key, Query::Archive(archive::Query::Manifest(Bundle::Epoch(epoch))));
            cx.out.push(Effect::Introduce(archivist));
            fetch.ask(cx, key, query, Self::patience(settings));
        } else if is_needed || is_vaults_first && known.is_none() && fetch.guides_asked.is_empty() {
            fetch.hearsay.into_iter().for_each(|(guide, _)| failures.note(guide));
            let unasked = guides.iter().filter(|guide| !fetch.guides_asked.contains(guide));
            if let Some(&guide) = unasked.min_by_key(|guide| failures.rank(guide)) {
                fetch.guides_asked.push(guide);
                fetch.ask(cx, guide, Query::Registry(View::topic(epoch, settings.shards)), GUIDE_TIMEOUT);
            }
        }
    }

    pub fn receive(&mut self, cx: &Context, from: PeerKey, id: AskId, answer: Answer) -> Option<()> {
        let (federation, shards) = (cx.federation(), cx.federation().settings.shards);
        let (asked, epoch, fetch) = self.fetches.iter_mut().find_map(|(epoch, fetch)| {
            Some((fetch.asked.take_if(|asked| (asked.peer, asked.id) == (from, id))?, *epoch, fetch))
        })?;
        let bundle = Bundle::Epoch(epoch);
        let taken = match answer {
            answer if asked.is_guide => View::unproved(epoch, shards, answer)
                .map(|view| _ = self.vaults.insert(bundle.vault(shards), ((from, id), view))),
            Answer::Manifest(contents) => (contents.check(federation, bundle, fetch.digest?).ok())
                .map(|catalog| fetch.catalog = Some((from, catalog))),
            _ => None,
        };
        if taken.is_none() {
            self.failures.note(from);
        }
        taken
    }

    pub fn link_down(&mut self, now: Tick, peer: PeerKey) {
        let asked = self.fetches.values_mut().filter_map(|fetch| fetch.asked.as_mut());
        asked.filter(|asked| asked.peer == peer).for_each(|asked| asked.until = now);
    }
}
