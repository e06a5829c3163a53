//! Fetching what the archive's work needs: a vault's record, a bundle's manifest, a stripe's pieces. All are proved.
//!
//! Each is asked for again and again until it is there. What no one asks for any more is forgotten.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use proofs::bundle::Catalog;
use proofs::codec::{decode, encode};
use proofs::pieces::Gathered;
use proofs::registry::{Bundle, RegistryProof, Topic};
use proofs::seats::Seats;
use proofs::{CertifiedHeader, Contact, Hash, Height, PeerKey, Shard};

use super::canvass::{Canvass, PACE};
use super::certificates::{Certificates, Checked};
use super::gather::Gathering;
use super::pace::Slowness;
use super::pre_recovery::{Leaves, Part, Trail, survivors};
use super::serve::contents;
use super::view::View;
use super::{Done, FIRST_ASK, Host};
use crate::Stored;
use crate::ledger::State;
use crate::runtime::{Context, Effect, Tick, Urgency, ms};
use crate::wire;
use crate::wire::archive::Query;
use crate::wire::{Answer, AskId, Cannot, Message};

const ASK_AGAIN: Duration = ms(1000);
/// After a refusal or a lie the next peer is asked at once, but only so many times.
const QUICK_MISSES_MAX: usize = 8;
/// So many answers about one bundle's contents are checked at once, or a liar's could keep out the next peer's.
const CHECKS_MAX: usize = 4;
const UNWANTED: Duration = ms(4000);
/// A search for a pre-recovery block may take longer than its turn. So this many of the oldest wait this long for their
/// next.
const PAUSED_MAX: usize = 16;
const PAUSE_MAX: Duration = ms(3_600_000);
/// A longer wait for a silent holder is not worth repeating for each stripe. So many such holders are remembered.
const LONG_WAIT: Duration = ms(2000);
const SILENT_MAX: usize = 256;

#[derive(Default)]
pub struct Fetcher {
    serial: u64,
    views: BTreeMap<Shard, Fetch<Viewing>>,
    catalogs: BTreeMap<Bundle, Fetch<Cataloguing>>,
    /// By first item and end, since one caller may want a whole stripe while another wants only its first block.
    stripes: BTreeMap<(Bundle, u32, u32), Fetch<Gathering>>,
    trails: BTreeMap<(Height, Part), Fetch<Following>>,
    leaves: Leaves,
    /// Holders that have sent no pieces since a long wait for them, the latest first. They are asked last.
    silent: VecDeque<PeerKey>,
    slowness: Slowness,
}

struct Fetch<T> {
    id: AskId,
    ask_at: Tick,
    wanted_at: Tick,
    state: T,
}

#[derive(Default)]
struct Viewing {
    view: Option<Arc<View>>,
    /// The height that its contacts are from.
    met_at: Height,
    asked: Option<(PeerKey, Topic)>,
    /// An answer that waits for its header. It stays encoded, since a liar's may take forty times as much once decoded.
    offered: Option<(Height, Topic, Vec<u8>)>,
}

/// The pieces that each peer has shown in answer to a search's last step. One that is silent, busy, unsure or false is left out.
pub type Shown = BTreeMap<PeerKey, Seats>;

struct Following {
    trail: Trail,
    shown: Shown,
    /// Of those who may know its next step.
    canvass: Canvass,
    /// Every survivor has been asked, so the vault that has the block is looked up.
    is_stuck: bool,
    has_archivists: bool,
    /// All of them have had their chance to answer.
    is_in_vain: bool,
}

impl Following {
    fn new(trail: Trail) -> Self {
        let (shown, canvass) = Default::default();
        Self { trail, shown, canvass, is_stuck: false, has_archivists: false, is_in_vain: false }
    }
}

struct Cataloguing {
    digest: Hash,
    catalog: Option<Arc<Catalog>>,
    /// The next to ask is first.
    sources: VecDeque<Contact>,
    misses: usize,
    /// Those that have not answered. A query is good for one answer, however late.
    awaited: BTreeSet<PeerKey>,
    checks: usize,
    /// Whether this peer's own disk is the next place to look.
    may_have_it: bool,
    certificates: Certificates,
}

pub fn ask(cx: &mut Context<impl Host>, peers: Vec<Contact>, id: AskId, query: Query) {
    let keys: Vec<_> = peers.iter().map(|peer| peer.key).collect();
    learn(cx, peers);
    cx.out.send_all(
        keys,
        Message::Ask { id, known: cx.chain.tip().height, query: wire::Query::Archive(query) },
    );
}

/// An old roster's address must not displace the one in the newest.
pub fn learn(cx: &mut Context<impl Host>, peers: impl IntoIterator<Item = Contact>) {
    let others = peers.into_iter().filter(|peer| !cx.chain.is_member(&peer.key));
    others.collect::<Vec<_>>().into_iter().for_each(|peer| cx.out.push(Effect::Learn(peer)));
}

fn wanted<'a, K: Ord, T>(
    (all, serial): (&'a mut BTreeMap<K, Fetch<T>>, &mut u64),
    key: K,
    now: Tick,
    state: impl FnOnce() -> T,
) -> &'a mut Fetch<T> {
    *serial += 1;
    let new = || Fetch { id: AskId(FIRST_ASK + *serial), ask_at: now, wanted_at: now, state: state() };
    let fetch = all.entry(key).or_insert_with(new);
    fetch.wanted_at = now;
    fetch
}

impl Fetcher {
    pub fn new_id(&mut self) -> AskId {
        self.serial += 1;
        AskId(FIRST_ASK + self.serial)
    }

    /// The vault as of `least` or later, with its archivists as of `met` or later. `state` is the seat's, if it has one.
    pub fn view(
        &mut self,
        cx: &mut Context<impl Host>,
        state: Option<&State>,
        number: Shard,
        (least, met): (Height, Height),
    ) -> Option<Arc<View>> {
        let (tip, shards) = (cx.chain.tip().height, cx.federation().settings.shards);
        let fetch = wanted((&mut self.views, &mut self.serial), number, cx.now.tick, Viewing::default);
        let own = &mut fetch.state;
        if let Some((height, topic, registry_proof)) = own.offered.take_if(|(height, ..)| *height <= tip)
            && own.view.as_ref().is_none_or(|old| old.height <= height)
            && let Some(registry) = cx
                .chain
                .header(height)
                .and_then(|header| decode::<RegistryProof>(&registry_proof).ok()?.check(&header, topic).ok())
            && let Some(mut view) = View::of(&registry, height, number, shards)
        {
            match own.view.as_ref().filter(|_| topic == Topic::Vault(number)) {
                Some(old) => (view.contacts, view.survivors) = (old.contacts.clone(), old.survivors.clone()),
                None => own.met_at = height,
            }
            own.view = Some(view.into());
        }
        let is_good =
            |own: &Viewing| own.met_at >= met && own.view.as_ref().is_some_and(|view| view.height >= least);
        if let Some(state) = state.filter(|state| !is_good(own) && state.id.height >= least.max(met)) {
            own.view = View::of(&state.registry, state.id.height, number, shards).map(Arc::new);
            own.met_at = state.id.height;
        }
        if is_good(own) {
            return own.view.clone();
        }
        if state.is_none() && tip >= least.max(met) && cx.is_time(fetch.ask_at) {
            fetch.ask_at = cx.wake_by(cx.now.tick + ASK_AGAIN / 2);
            let has_met = own.view.is_some() && own.met_at >= met;
            let topic = if has_met { Topic::Vault(number) } else { Topic::Archivists(number) };
            let member = cx.some_member().key;
            own.asked = Some((member, topic));
            cx.out
                .send(member, Message::Ask { id: fetch.id, known: tip, query: wire::Query::Registry(topic) });
        }
        None
    }

    /// Seeks the vault as of `least`, and meanwhile gives the newest that there is, or calls could outrun the answers.
    pub fn newer_view(
        &mut self,
        cx: &mut Context<impl Host>,
        state: Option<&State>,
        old: Arc<View>,
        least: Height,
    ) -> Arc<View> {
        self.view(cx, state, old.number, (least, least));
        let newest = self.views.get(&old.number).and_then(|fetch| fetch.state.view.clone());
        newest.filter(|newest| newest.height > old.height).unwrap_or(old)
    }

    /// This peer's own disk is tried first, since it nearly always has a new epoch's headers.
    pub fn catalog(
        &mut self,
        cx: &mut Context<impl Host>,
        view: &View,
        bundle: Bundle,
    ) -> Option<Arc<Catalog>> {
        let digest = view.digest(bundle)?;
        let new = || Cataloguing {
            digest,
            catalog: None,
            sources: VecDeque::new(),
            misses: 0,
            awaited: BTreeSet::new(),
            checks: 0,
            may_have_it: true,
            certificates: Certificates::default(),
        };
        let fetch = wanted((&mut self.catalogs, &mut self.serial), bundle, cx.now.tick, new);
        let own = &mut fetch.state;
        if own.catalog.is_none() && own.checks == 0 && cx.is_time(fetch.ask_at) {
            fetch.ask_at = cx.wake_by(cx.now.tick + ASK_AGAIN);
            let query = Query::Manifest(bundle);
            if std::mem::take(&mut own.may_have_it) {
                let stored = cx.chain.stored.clone();
                own.checks += 1;
                cx.out.work(Urgency::Archive, move || {
                    Done::Catalogued(bundle, own_catalog(&stored, bundle, digest).map(Arc::new))
                });
            } else {
                if own.sources.is_empty() {
                    if let Bundle::Epoch(epoch) = bundle
                        && own.misses >= QUICK_MISSES_MAX
                        && !view.is_safe(bundle)
                    {
                        own.certificates.seek(cx, epoch);
                    }
                    let archivists = view.archivists(bundle, cx.random() as usize);
                    // The likeliest may all be new or lying, and the last honest holder absent or revoked.
                    let anyone = [(); 2].map(|()| cx.pick(&archivists).cloned()).into_iter().flatten();
                    let archivists = archivists.into_iter().take(3).chain(anyone).map(|(peer, _)| peer);
                    let origin =
                        view.maker(bundle).or(Some(origin(cx, bundle))).filter(|_| !view.is_safe(bundle));
                    own.sources = origin.into_iter().chain(archivists).collect();
                }
                own.awaited.extend(own.sources.front().map(|source| source.key));
                ask(cx, Vec::from_iter(own.sources.pop_front()), fetch.id, query);
            }
            own.misses += 1;
        }
        own.catalog.clone()
    }

    /// Enough pieces of each of `items`. `is_filed` says whether the archivists are likely to have them yet.
    pub fn stripe(
        &mut self,
        cx: &mut Context<impl Host>,
        (view, catalog): (&View, &Catalog),
        items: &Range<u32>,
        is_filed: bool,
    ) -> Option<Vec<Gathered>> {
        let (key, now) = ((catalog.bundle(), items.start, items.end), cx.now.tick);
        let new = || {
            // Every archivist reads all of a new snapshot. Each keeps to the same sources, and so needs a third of the links.
            let start = match view.maker(key.0) {
                Some(_) => Hash::of("snapshot's sources", &(cx.me.key, key.0)).number(),
                None => cx.random(),
            };
            let mut sources = view.sources(catalog, items, is_filed, start as usize);
            // What this peer has as a seat costs nothing to fetch, and in a small federation is all that it needs.
            sources.sort_by_key(|(peer, _)| {
                (is_filed || peer.key != cx.me.key, self.silent.contains(&peer.key))
            });
            Gathering::new(catalog, items, sources)
        };
        let fetch = wanted((&mut self.stripes, &mut self.serial), key, now, new);
        if fetch.state.missing() == 0 {
            return Some(fetch.state.items.clone());
        }
        if cx.is_time(fetch.ask_at) {
            let patience = fetch.state.patience(self.slowness.of_holders(&cx.me.options));
            fetch.ask_at = cx.wake_by(now + patience);
            if patience > LONG_WAIT {
                self.silent.retain(|peer| !fetch.state.awaited().contains(peer));
                fetch.state.awaited().iter().for_each(|peer| self.silent.push_front(*peer));
                self.silent.truncate(SILENT_MAX);
            }
            // The holders may have changed or moved since the search began.
            if fetch.state.is_in_vain() {
                fetch.state.turn_to(view.sources(catalog, items, is_filed, 0));
            }
            fetch.state.lose_patience();
        }
        let sources = fetch.state.to_ask();
        sources.iter().for_each(|source| _ = fetch.state.asked_at.entry(source.key).or_insert(now));
        ask(cx, sources, fetch.id, fetch.state.query);
        None
    }

    /// A block from before a recovery. Its pieces are forgotten once they have been returned.
    pub fn former(
        &mut self,
        cx: &mut Context<impl Host>,
        height: Height,
        part: Part,
    ) -> Option<(CertifiedHeader, Gathered)> {
        self.pre_recovery_within(cx, height, part, PACE)
    }

    /// Likewise, where each peer has at least `patience` in which to answer, before the search is in vain.
    pub fn pre_recovery_within(
        &mut self,
        cx: &mut Context<impl Host>,
        height: Height,
        part: Part,
        patience: Duration,
    ) -> Option<(CertifiedHeader, Gathered)> {
        let (trail, now) = (self.trail(cx, height, part)?, cx.now.tick);
        let fetch =
            wanted((&mut self.trails, &mut self.serial), (height, part), now, || Following::new(trail));
        let (id, own) = (fetch.id, &mut fetch.state);
        if let Some(end) = own.trail.end().cloned() {
            if part != Part::Header {
                self.trails.remove(&(height, part));
            }
            return Some(end);
        }
        // Those of the vault that has the block are asked only if the pools' members do not help.
        own.is_stuck |= own.canvass.has_begun() && own.canvass.has_asked_all();
        let sought = Some(own.trail.sought().height).filter(|_| own.is_stuck && !own.has_archivists);
        let bundle = sought.and_then(|sought| cx.chain.stored.former.with(sought)).map(Bundle::PreRecovery);
        let archivists = bundle.and_then(|bundle| {
            let (vault, least) = (bundle.vault(cx.federation().settings.shards), lately(cx));
            Some(self.view(cx, None, vault, (least, least))?.archivists(bundle, cx.random() as usize))
        });
        let own = &mut self.trails.get_mut(&(height, part))?.state;
        if !own.canvass.has_begun() {
            let mut all = survivors(&cx.me.genesis, cx.chain.latest_pool());
            let first = cx.random() as usize % all.len().max(1);
            all.rotate_left(first);
            own.canvass.add(all);
        }
        own.has_archivists |= archivists.is_some();
        own.canvass.add(archivists.into_iter().flatten().map(|(peer, _)| peer));
        let peers = own.canvass.next(now);
        if !peers.is_empty() {
            ask(cx, peers, id, own.trail.query());
            cx.wake_by(own.canvass.next_at());
        }
        match own.canvass.ends_at(patience) {
            None => _ = cx.wake_by(own.canvass.next_at()),
            // Without the vault's record it is not in vain, and the members are asked again meanwhile.
            Some(end) if cx.is_time(if own.has_archivists { end } else { end + PACE }) => {
                own.is_in_vain |= std::mem::take(&mut own.has_archivists);
                own.canvass = Canvass::slow(now);
                cx.wake_by(own.canvass.next_at());
            }
            Some(_) => {}
        }
        None
    }

    /// The way to a block from before a recovery, from the nearest header that is known.
    pub fn trail(&self, cx: &Context<impl Host>, height: Height, part: Part) -> Option<Trail> {
        Trail::new(&cx.me.genesis, &self.leaves, height, part)
    }

    /// Stops seeking a block if no one has helped or if the search `is_over`, and then gives the way so far and the answers.
    pub fn give_up_trail(&mut self, height: Height, part: Part, is_over: bool) -> Option<(Trail, Shown)> {
        (is_over || self.trails.get(&(height, part))?.state.is_in_vain).then_some(())?;
        let Following { trail, shown, .. } = self.trails.remove(&(height, part))?.state;
        Some((trail, shown))
    }

    /// Whether the bundle's manifest, or one of its stripes, has been sought and not found.
    pub fn is_in_vain(&self, bundle: Bundle) -> bool {
        let contents = self.catalogs.get(&bundle).map(|fetch| &fetch.state);
        contents.is_some_and(|own| own.catalog.is_none() && own.misses >= QUICK_MISSES_MAX)
            || self
                .stripes
                .range((bundle, 0, 0)..=(bundle, u32::MAX, u32::MAX))
                .any(|(_, fetch)| fetch.state.is_in_vain())
    }

    pub fn forget_stripe(&mut self, bundle: Bundle, items: &Range<u32>) {
        self.stripes.remove(&(bundle, items.start, items.end));
    }

    pub fn forget_unwanted(&mut self, now: Tick) {
        self.views.retain(|_, fetch| now.since(fetch.wanted_at) < UNWANTED);
        self.catalogs.retain(|_, fetch| now.since(fetch.wanted_at) < UNWANTED);
        let may_pause = |((_, part), fetch): &(&(Height, Part), &Fetch<Following>)| {
            let Following { trail, is_in_vain, .. } = &fetch.state;
            !is_in_vain
                && (*part != Part::Header || trail.end().is_none())
                && now.since(fetch.wanted_at) < PAUSE_MAX
        };
        let mut paused = Vec::from_iter(self.trails.iter().filter(may_pause).map(|(_, fetch)| fetch.id.0));
        paused.sort_unstable();
        paused.truncate(PAUSED_MAX);
        self.trails.retain(|_, fetch| now.since(fetch.wanted_at) < UNWANTED || paused.contains(&fetch.id.0));
        self.stripes.retain(|_, fetch| now.since(fetch.wanted_at) < UNWANTED);
    }

    pub fn receive(&mut self, cx: &mut Context<impl Host>, from: PeerKey, id: AskId, answer: Answer) {
        if matches!(answer, Answer::Pieces(_)) {
            self.silent.retain(|peer| *peer != from);
        }
        if let Some(fetch) = self.stripes.values_mut().find(|fetch| fetch.id == id) {
            let was_short = fetch.state.missing() > 0;
            fetch.state.receive(from, if let Answer::Pieces(pieces) = answer { Some(pieces) } else { None });
            let has_ended = was_short && fetch.state.missing() == 0;
            if let Some(slowness) = fetch.state.slowness_of(from, cx.now.tick).filter(|_| has_ended) {
                self.slowness.note(slowness);
            }
        } else if let Some(Fetch { state, id, .. }) = self.trails.values_mut().find(|fetch| fetch.id == id) {
            let sought = state.trail.sought();
            let shown = match answer {
                Answer::PreRecovery(block) => {
                    let seats = block.seats();
                    state.trail.receive(&mut self.leaves, *block).ok().and(seats)
                }
                Answer::Cannot(Cannot::NotHeld) => Some(Seats::default()),
                _ => None,
            };
            if state.canvass.receive(from) {
                state.shown.extend(shown.map(|seats| (from, seats)));
            }
            // The next step is a new query, or late answers to the last would be taken for answers to it.
            if state.trail.sought() != sought {
                self.serial += 1;
                (*id, *state) = (AskId(FIRST_ASK + self.serial), Following::new(state.trail.clone()));
            }
        } else if let Some(Fetch { state, .. }) = self.views.values_mut().find(|fetch| fetch.id == id) {
            if let (Some((_, topic)), Answer::Registry(height, registry_proof)) =
                (state.asked.take_if(|(of, _)| *of == from), answer)
            {
                state.offered = Some((height, topic, encode(&registry_proof)));
            }
        } else if let Some((&bundle, fetch)) = self.catalogs.iter_mut().find(|(_, fetch)| fetch.id == id) {
            let (own, federation) = (&mut fetch.state, cx.federation());
            if let (Bundle::Epoch(epoch), Answer::Headers(headers)) = (bundle, &answer) {
                return own.certificates.receive(cx, epoch, from, headers.to_vec());
            }
            let is_awaited = own.awaited.remove(&from);
            match answer {
                _ if !is_awaited => {}
                Answer::Manifest(contents) if own.catalog.is_none() && own.checks < CHECKS_MAX => {
                    let (digest, stored) = (own.digest, cx.chain.stored.clone());
                    own.checks += 1;
                    cx.out.work(Urgency::Archive, move || {
                        let catalog = contents.check(federation, bundle, digest).ok();
                        Done::Catalogued(
                            bundle,
                            catalog.filter(|catalog| has_true_votes(&stored, catalog)).map(Arc::new),
                        )
                    });
                }
                _ if own.misses < QUICK_MISSES_MAX => fetch.ask_at = cx.now.tick,
                _ => {}
            }
        }
    }

    pub fn certified(&mut self, cx: &mut Context<impl Host>, bundle: Bundle, checked: Checked) {
        if let Some(Fetch { state, id, .. }) = self.catalogs.get_mut(&bundle) {
            state.may_have_it |= state.certificates.done(cx, *id, checked);
        }
    }

    pub fn catalogued(&mut self, now: Tick, bundle: Bundle, catalog: Option<Arc<Catalog>>) {
        if let Some(Fetch { state, ask_at, .. }) = self.catalogs.get_mut(&bundle) {
            (state.catalog, state.checks) =
                (state.catalog.take().or(catalog), state.checks.saturating_sub(1));
            if state.misses < QUICK_MISSES_MAX {
                *ask_at = now;
            }
        }
    }
}

/// Votes that this peer has checked before are not checked again.
fn has_true_votes(stored: &Stored, catalog: &Catalog) -> bool {
    let has_checked = |claim: &proofs::ClaimedHeader| {
        stored.header(claim.leaf.header.height).is_some_and(|own| own.is_sealed() && own.sealed() == claim)
    };
    catalog.check_votes(has_checked).is_ok()
}

fn own_catalog(stored: &Stored, bundle: Bundle, digest: Hash) -> Option<Catalog> {
    let mut is_checked = true;
    let contents = contents(stored, bundle, |header| {
        is_checked &= header.is_sealed();
        true
    })?;
    let catalog = contents.check(stored.federation, bundle, digest).ok()?;
    (is_checked || has_true_votes(stored, &catalog)).then_some(catalog)
}

/// Only the members of an epoch's own pool are sure to have checked all of its votes, and in a large one only batchers.
fn origin(cx: &mut Context<impl Host>, bundle: Bundle) -> Contact {
    let pool = if let Bundle::Epoch(epoch) = bundle { cx.chain.pool(epoch).cloned() } else { None };
    let member = pool.and_then(|pool| match pool.is_large() {
        true => Some(pool.member(*cx.pick(pool.batchers_by_stake())?).contact.clone()),
        false => Some(cx.pick(&pool.roster().members)?.contact.clone()),
    });
    member.unwrap_or_else(|| cx.some_member())
}

/// A height that moves seldom, and is recent enough that a vault's archivists have not all changed since.
pub(super) fn lately(cx: &Context<impl Host>) -> Height {
    let tip = cx.chain.tip().height;
    tip.minus(tip.0 % 256 + 2)
}

#[cfg(target_os = "linux")]
#[cfg(test)]
mod tests {
    use std::io;
    use std::process::Command;
    use std::sync::Mutex;

    use fixtures::{Log, secret};
    use proofs::BlockId;
    use proofs::bundle::Manifest;
    use proofs::codec::List;
    use proofs::pieces::{Coded, PIECES_NEEDED, Share};
    use proofs::pool::Roster;
    use proofs::registry::Registry;
    use proofs::{Epoch, Leaf, Time};

    use super::super::parcels::Parcels;
    use super::super::partial_repair::tests::OnePage;
    use super::*;
    use crate::Node;
    use crate::node::Finished;
    use crate::runtime::Effects;
    use crate::runtime::Me;
    use crate::runtime::Now;
    use crate::runtime::{self, Chain};
    use crate::storage::archive::{Disk, Pieces, Segment, Volume};
    use crate::storage::{BlockStore, BlockStoreItem};
    use crate::wire::archive::Parcel;

    /// A column with 2^`forks` long branches, in which two bytes make one node.
    fn bushy(forks: u32, level: u32) -> Vec<u8> {
        let (empty, hidden, shown) = (0, 1, 2);
        match (forks, level) {
            (_, 0) => vec![hidden; 33],
            (0, _) => [vec![shown, empty], bushy(0, level - 1)].concat(),
            _ => [vec![shown], bushy(forks - 1, level - 1).repeat(2)].concat(),
        }
    }

    /// The encoding of a registry proof that takes twenty times as much memory.
    fn bushy_registry_proof() -> Vec<u8> {
        let empty = encode(&Registry::default().registry_proof(Topic::Brokers));
        let column = [&u32::MAX.to_le_bytes()[..], &bushy(15, 32)].concat();
        // An empty column is its length and its top, in five bytes.
        let mut tries = (0..=empty.len() - 5).map(|at| [&empty[..at], &column, &empty[at + 5..]].concat());
        tries.find(|bytes| decode::<RegistryProof>(bytes).is_ok()).unwrap()
    }

    /// A test that measures its whole process needs one of its own. If this is not that, it runs the test `name` in one.
    fn is_alone(name: &str) -> bool {
        if std::env::var_os("HARBORLINE_ALONE").is_some() {
            return true;
        }
        let mut alone = Command::new(std::env::current_exe().unwrap());
        let ran = alone.arg(name).env("HARBORLINE_ALONE", "1").output().unwrap();
        let said = String::from_utf8_lossy(&ran.stdout);
        assert!(said.contains("ok. 1 passed"), "{said}");
        false
    }

    fn peak_megabytes() -> usize {
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        line.trim_end_matches("kB").trim().parse::<usize>().unwrap() >> 10
    }

    #[test]
    fn liars_records_of_vaults_do_not_fill_an_archivists_memory_while_they_wait_for_a_header() {
        if !is_alone("liars_records_of_vaults") {
            return;
        }
        let (genesis, secret, out) =
            (Log::default().genesis, secret("archivist"), &mut Effects::<Node>::default());
        let (key, stored) = (secret.peer_key(), Stored::new(&genesis, Arc::new(OnePage::default())));
        let (tick, (voting, serving, favours, options)) = (Tick::default(), Default::default());
        let chain = &mut Chain::start(tick, key, stored, Height(0), out);
        let me = &mut Me { key, secret, voting, entropy: Hash::ZERO, serving, favours, genesis, options };
        let cx = &mut Context { now: Now { tick, wall: Time(0) }, me, chain, out, wake_at: tick };
        let (mut fetcher, lie) = (Fetcher::default(), bushy_registry_proof());
        for vault in (0..20).map(Shard) {
            assert!(fetcher.view(cx, None, vault, (Height(0), Height(0))).is_none());
            let Fetch { id, state, .. } = &fetcher.views[&vault];
            let (id, (from, _)) = (*id, state.asked.unwrap());
            fetcher.receive(cx, from, id, Answer::Registry(Height(u64::MAX), decode(&lie).unwrap()));
        }
        let peak = peak_megabytes();
        assert!(peak < 300, "20 answers of {} bytes took it to {peak} MB", lie.len());
    }

    #[test]
    fn a_liars_parcels_of_empty_pieces_take_no_more_memory_than_their_room() {
        if !is_alone("a_liars_parcels_of_empty_pieces") {
            return;
        }
        let pieces = List::<Vec<u8>, PIECES_NEEDED>::first_of(vec![Vec::new(); PIECES_NEEDED]);
        let share = decode(&encode(&(Seats::default(), pieces, List::<Hash, 255>::default()))).unwrap();
        let volume = Volume { vault: Shard(0), bundle: FIRST, assignment: Height(0) };
        let parcel = Parcel { volume, first: 0, pieces: List::first_of(vec![(0, share); 500]) };
        let (mut parcels, before) = (Parcels::default(), peak_megabytes());
        (0..200).for_each(|_| parcels.add(Tick::default(), PeerKey([1; 32]), parcel.clone(), 16 << 20));
        let taken = Vec::from_iter(parcels.take(volume.bundle));
        let grown = peak_megabytes() - before;
        assert!(
            taken.len() > 100 && grown < 64,
            "{} parcels in a room of 16 MB took {grown} MB",
            taken.len()
        );
    }

    const FIRST: Bundle = Bundle::Epoch(Epoch(1));

    /// The first epoch of four peers' log, once its vault has it.
    struct Closed {
        log: Log,
        coded: Vec<Coded>,
        view: View,
        catalog: Catalog,
    }

    /// A peer's disk, with its `seats`' pieces of that epoch in the block store, and its `places`' in the archive.
    struct Holder {
        blocks: Vec<(CertifiedHeader, Coded)>,
        seats: Seats,
        places: Seats,
    }

    impl Disk for Holder {
        fn bytes(&self) -> u64 {
            0
        }

        fn vaults(&self) -> Vec<Shard> {
            vec![Shard(0)]
        }

        fn volumes(&self, vault: Shard, _: Option<Bundle>) -> Vec<Volume> {
            vec![Volume { vault, bundle: FIRST, assignment: Height(9) }]
        }

        fn read(&self, _: Volume, page: Segment) -> Option<Vec<u8>> {
            let shares = self.blocks.iter().map(|(_, coded)| coded.share(self.places));
            (page == Segment::Stripe(0)).then(|| encode(&Pieces::first_of((0..).zip(shares))))
        }

        fn write(&self, _: Volume, _: Segment, _: Vec<u8>) -> io::Result<()> {
            unreachable!("it only answers")
        }

        fn sync(&self, _: Volume) -> io::Result<()> {
            unreachable!("it only answers")
        }

        fn remove(&self, _: Volume) -> io::Result<()> {
            unreachable!("it only answers")
        }
    }

    impl BlockStore for Holder {
        fn tip(&self) -> Height {
            Height(self.blocks.len() as u64)
        }

        fn certified(&self, height: Height) -> Option<CertifiedHeader> {
            self.blocks.iter().map(|(header, _)| header).find(|header| header.height == height).cloned()
        }

        fn roster(&self, _: Epoch) -> Option<Roster> {
            None
        }

        fn share(&self, block: BlockId) -> Option<(Leaf, Share)> {
            let (header, coded) = self.blocks.iter().find(|(header, _)| header.id() == block)?;
            Some((header.leaf().clone(), coded.share(self.seats)))
        }

        fn archive(&self) -> &dyn Disk {
            self
        }
    }

    impl Closed {
        fn new() -> Self {
            let (mut log, mut coded) = (Log::default(), Vec::new());
            for _ in 0..8 {
                let ran = log.decide(&log.traffic());
                coded.push(ran.coded);
                log.push(ran.block);
            }
            log.idle(1);
            let federation = log.genesis.federation();
            let view = View::of(&log.tip.registry, Height(9), Shard(0), federation.settings.shards).unwrap();
            let (opening, roster) = (CertifiedHeader::genesis(&log.genesis), log.genesis.pool().roster());
            let headers = (1..=8).map(|height| log.sealed(height));
            let contents = Manifest::of_epoch(opening.leaf().clone(), roster.clone(), headers);
            let catalog = contents.check(federation, FIRST, view.digest(FIRST).unwrap()).unwrap();
            Self { log, coded, view, catalog }
        }

        fn holder(&self, seats: Range<usize>, places: Range<usize>) -> Stored {
            let blocks = (1..=8).map(|height| self.log.certified(height)).zip(self.coded.clone()).collect();
            let holder = Holder { blocks, seats: seats.collect(), places: places.collect() };
            Stored::new(&self.log.genesis, Arc::new(holder))
        }

        /// Whether a peer with an empty disk gets what it `seeks` within a minute.
        fn is_got(
            &self,
            mut seeks: impl FnMut(&mut Context<Node>, &mut Fetcher) -> bool,
            reply: impl Fn(PeerKey, Query) -> Option<Answer>,
        ) -> bool {
            let (genesis, secret) = (self.log.genesis.clone(), secret("archivist"));
            let (key, stored) = (secret.peer_key(), Stored::new(&genesis, Arc::new(OnePage::default())));
            let (out, (voting, serving, favours, options)) =
                (&mut Effects::<Node>::default(), Default::default());
            let chain = &mut Chain::start(Tick::default(), key, stored, Height(0), out);
            let me = &mut Me { key, secret, voting, entropy: Hash::ZERO, serving, favours, genesis, options };
            let mut fetcher = Fetcher::default();
            (0..600).map(|nth| Tick(ms(100 * nth))).any(|tick| {
                let effects = Vec::from_iter(out.drain());
                let cx = &mut Context { now: Now { tick, wall: Time(0) }, me, chain, out, wake_at: tick };
                for effect in effects {
                    if let Effect::Send(peers, Message::Ask { id, query, .. }) = effect
                        && let wire::Query::Archive(query) = query
                    {
                        let answers = peers.into_iter().filter_map(|to| Some((to, reply(to, query)?)));
                        answers.for_each(|(from, answer)| fetcher.receive(cx, from, id, answer));
                    }
                }
                seeks(cx, &mut fetcher)
            })
        }
    }

    /// Their brokers have since given all but one place each to other peers, to which a lying repairer has sent
    /// nothing.
    #[test]
    fn an_epochs_seats_give_their_pieces_though_they_have_a_few_in_the_archive_too() {
        let closed = Closed::new();
        let holder = |nth| {
            (secret(&format!("b{nth}.0")).peer_key(), closed.holder(50 * nth..50 * (nth + 1), nth..nth + 1))
        };
        let holders = BTreeMap::from([0, 1, 2].map(holder));
        let seeks = |cx: &mut Context<Node>, fetcher: &mut Fetcher| {
            fetcher.stripe(cx, (&closed.view, &closed.catalog), &(0..8), false).is_some()
        };
        let reply = |to, query| super::super::answer(holders.get(&to)?, query);
        assert!(closed.is_got(seeks, reply), "the blocks cannot be rebuilt");
    }

    #[test]
    fn a_search_for_a_stripe_is_not_joined_to_one_for_its_first_block() {
        let closed = Closed::new();
        let holder = closed.holder(0..0, 0..50);
        let seeks = |cx: &mut Context<Node>, fetcher: &mut Fetcher| {
            let mut count =
                |items| fetcher.stripe(cx, (&closed.view, &closed.catalog), &items, true).map(|it| it.len());
            [count(0..1), count(0..8)] == [Some(1), Some(8)]
        };
        assert!(closed.is_got(seeks, |_, query| super::super::answer(&holder, query)));
    }

    /// When each of 20 searches for one stripe ends, if we may upload `limit` bytes a second and one holder of four is silent.
    fn ends_beside_a_silent_holder(limit: u64) -> Vec<Tick> {
        let (closed, mut ends) = (Closed::new(), Vec::new());
        let holder = |nth: usize| {
            (secret(&format!("b{nth}.0")).peer_key(), closed.holder(0..0, 50 * nth..50 * (nth + 1)))
        };
        let holders = BTreeMap::from([0, 1, 2].map(holder));
        let seeks = |cx: &mut Context<Node>, fetcher: &mut Fetcher| {
            cx.me.options.sent_bytes_per_s = limit.try_into().ok();
            if fetcher.stripe(cx, (&closed.view, &closed.catalog), &(0..8), true).is_some() {
                fetcher.forget_stripe(FIRST, &(0..8));
                ends.push(cx.now.tick);
            }
            ends.len() == 20
        };
        assert!(closed.is_got(seeks, |to, query| super::super::answer(holders.get(&to)?, query)), "{ends:?}");
        ends
    }

    #[test]
    fn under_an_upload_limit_a_silent_holder_costs_one_long_wait_at_most() {
        let bytes: u64 = Closed::new().catalog.codings(&(0..8)).iter().map(|it| u64::from(it.len)).sum();
        // The stripe takes a fifth of a second at the first pace, and four seconds at the second.
        let long_waits = [10 * bytes, bytes / 2].map(|limit| {
            let ends = [vec![Tick::default()], ends_beside_a_silent_holder(limit)].concat();
            ends.windows(2).filter(|pair| pair[1].since(pair[0]) > ms(2000)).count()
        });
        assert_eq!(long_waits, [0, 1]);
    }

    /// A block store that has only headers.
    struct Headers(Mutex<BTreeMap<Height, CertifiedHeader>>, OnePage);

    impl BlockStore for Headers {
        fn tip(&self) -> Height {
            Height(self.0.lock().unwrap().len() as u64)
        }

        fn certified(&self, height: Height) -> Option<CertifiedHeader> {
            self.0.lock().unwrap().get(&height).cloned()
        }

        fn roster(&self, _: Epoch) -> Option<Roster> {
            None
        }

        fn share(&self, _: BlockId) -> Option<(Leaf, Share)> {
            None
        }

        fn archive(&self) -> &dyn Disk {
            &self.1
        }
    }

    /// The archivist was sent false votes for four blocks, and each member has the true ones for one of those.
    #[test]
    fn an_epoch_is_archived_though_no_one_peer_has_all_of_its_certificates() {
        let Closed { log, view, .. } = Closed::new();
        let unchecked = |height| {
            let mut claim = log.sealed(height);
            claim.votes.signature = log.sealed(height.max(5)).votes.signature;
            (Height(height), CertifiedHeader::trust_leaf(claim))
        };
        let disk = Arc::new(Headers(Mutex::new((1..=8).map(unchecked).collect()), OnePage::default()));
        let holder_of = |height: Height| secret(&format!("b{}.0", height.0 - 1)).peer_key();
        let (genesis, secret) = (log.genesis.clone(), secret("archivist"));
        let (key, stored) = (secret.peer_key(), Stored::new(&genesis, disk.clone()));
        let (out, (voting, serving, favours, options)) =
            (&mut Effects::<Node>::default(), Default::default());
        let chain = &mut Chain::start(Tick::default(), key, stored, Height(0), out);
        let me = &mut Me { key, secret, voting, entropy: Hash::ZERO, serving, favours, genesis, options };
        let mut fetcher = Fetcher::default();
        let catalog = (0..3000).map(|nth| Tick(ms(100 * nth))).find_map(|tick| {
            let effects = Vec::from_iter(out.drain());
            let cx = &mut Context { now: Now { tick, wall: Time(0) }, me, chain, out, wake_at: tick };
            for effect in effects {
                match effect {
                    Effect::Send(peers, Message::Ask { id, query, .. }) => {
                        let answer = match query {
                            wire::Query::Headers { from } if holder_of(from) == peers[0] => {
                                Answer::Headers(List::first_of([log.sealed(from.0)]))
                            }
                            _ => Answer::Cannot(Cannot::NotHeld),
                        };
                        fetcher.receive(cx, peers[0], id, answer)
                    }
                    Effect::Disk(runtime::Disk::Persist(BlockStoreItem::Header(sealed))) => {
                        let header = CertifiedHeader::trust(*sealed);
                        disk.0.lock().unwrap().insert(header.height, header);
                    }
                    Effect::Work(job) => match job.run().0 {
                        Finished::Archive(Done::Catalogued(of, found)) => fetcher.catalogued(tick, of, found),
                        Finished::Archive(Done::Certified(of, checked)) => fetcher.certified(cx, of, checked),
                        _ => unreachable!("a fetcher has no other jobs"),
                    },
                    _ => {}
                }
            }
            fetcher.catalog(cx, &view, FIRST)
        });
        assert_eq!(catalog.expect("the epoch is never archived").check_votes(|_| false), Ok(()));
    }

    /// The reader is cut off for ten seconds, in which the holders are replaced.
    #[test]
    fn a_stripe_is_sought_from_those_who_hold_it_now() {
        let (closed, successor) = (Closed::new(), secret("heir").peer_key());
        let shards = closed.view.shards;
        let mut later = View::of(&closed.log.tip.registry, Height(9), Shard(0), shards).unwrap();
        later.contacts.values_mut().for_each(|(contact, _)| contact.key = successor);
        let seeks = |cx: &mut Context<Node>, fetcher: &mut Fetcher| {
            let view = if cx.now.tick < Tick(ms(10_000)) { &closed.view } else { &later };
            fetcher.stripe(cx, (view, &closed.catalog), &(0..8), true).is_some()
        };
        let disk = closed.holder(0..0, 0..50);
        let reply = |to, query| super::super::answer(&disk, query).filter(|_| to == successor);
        assert!(closed.is_got(seeks, reply), "the heirs are never asked");
    }

    #[test]
    fn false_contents_do_not_keep_those_that_were_asked_for_from_being_checked() {
        let (log, liar, out) = (Log::default(), secret("liar").peer_key(), &mut Effects::<Node>::default());
        let (genesis, secret) = (log.genesis.clone(), secret("archivist"));
        let (key, stored) = (secret.peer_key(), Stored::new(&genesis, Arc::new(OnePage::default())));
        let (tick, (voting, serving, favours, options)) = (Tick::default(), Default::default());
        let chain = &mut Chain::start(tick, key, stored, Height(0), out);
        let me = &mut Me { key, secret, voting, entropy: Hash::ZERO, serving, favours, genesis, options };
        let cx = &mut Context { now: Now { tick, wall: Time(0) }, me, chain, out, wake_at: tick };
        let (mut vault, shards) = (proofs::registry::Vault::default(), cx.federation().settings.shards);
        vault.snapshot = Some((Height(1), Hash::ZERO));
        let survivors = Vec::from_iter(log.genesis.pool().members().map(|(_, it)| it.contact.clone()));
        let view =
            View { height: Height(1), vault, number: Shard(0), shards, contacts: BTreeMap::new(), survivors };
        let (mut fetcher, bundle) = (Fetcher::default(), Bundle::Snapshot(Shard(0), Height(1)));
        fetcher.catalog(cx, &view, bundle);
        fetcher.catalogued(tick, bundle, None);
        let mut ask_next = |cx: &mut Context<Node>| {
            cx.now.tick = cx.now.tick + ASK_AGAIN;
            fetcher.catalog(cx, &view, bundle);
            cx.out.drain().find_map(|effect| match effect {
                Effect::Send(to, Message::Ask { id, .. }) => Some((to.into_iter().next()?, id)),
                _ => None,
            })
        };
        let (first, id) = ask_next(cx).unwrap();
        let (second, _) = (0..20).filter_map(|_| ask_next(cx)).find(|(peer, _)| *peer != first).unwrap();
        let is_checked = |from| {
            let (opening, roster) = (Box::new(log.genesis.leaf()), log.genesis.pool().roster().clone());
            let contents = proofs::bundle::Manifest::Epoch { opening, roster, blocks: Default::default() };
            fetcher.receive(cx, from, id, Answer::Manifest(contents.into()));
            cx.out.drain().any(|effect| matches!(effect, Effect::Work(_)))
        };
        assert_eq!([liar, first, first, second].map(is_checked), [false, true, false, true]);
    }
}
