//! Catching up from far behind, without the headers in between.
//!
//! A peer *walks*: it fetches each epoch's roster and last header, and moves the chain there, so an interrupted join
//! resumes. Where the block stores have dropped those, or it has only genesis, it *skips ahead* to a checkpoint that is
//! [seconded](crate::seconding). Failing that, it walks on through the *archive*. Wherever it lands must be proved
//! to extend the log that it has. Only a newcomer may leap over an epoch that the archive has lost, since nothing is
//! left to prove that with.
//!
//! Guides are asked for the large answers one at a time, and a liar or a silent one costs one turn. Members drawn
//! by lot are always among them, so whoever began the journey cannot hold it up.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use proofs::bundle::{Catalog, Walked};
use proofs::log::ConsistencyProof;
use proofs::pool::Pool;
use proofs::{CertifiedHeader, Epoch, Height, Leaf, PeerKey};

use super::manifests::{Manifests, Sought};
use super::{Context, Done, Finished};
use crate::archive::View;
use crate::runtime::{Effect, QUIET_MAX, Tick, Urgency, ms};
use crate::seconding::{self, Seconding};
use crate::wire::{Advance, Answer, AskId, Cannot, Message, Query};

pub const JOIN_ASK: AskId = AskId(4);
pub const SECOND_ASK: AskId = AskId(5);
/// So many are asked for checkpoints, since any one of them could hide the newest.
const GUIDES_ASKED: usize = 6;
const GUIDES_MAX: usize = 16;
const MEMBERS_DRAWN: usize = 3;
const PATIENCE: Duration = ms(1000);
/// Late answers double the waits of later journeys, up to this many times, until the peer has caught up.
const DOUBLINGS_MAX: u32 = 4;
/// How long the others are waited for, once one has shown a checkpoint.
const STRAGGLER_WAIT: Duration = ms(100);
/// A walk through the archive looks for a checkpoint only this often. Else one silent guide would hold up each step.
const CHECKPOINTS_REST: Duration = ms(10_000);
/// Between journeys the chain asks for itself, however soon a liar calls for the next.
const JOURNEY_REST: Duration = ms(500);
/// A stranger is heeded only when the members have had this long to show the way.
const STRANGER_WAIT: Duration = ms(10_000);
/// A tip that is older than this is not the log's newest, unless the log has stalled.
const CURRENT: Duration = ms(20_000);
/// A peer that has not got the next header may only be new itself. This many must say so.
const REFUSALS_MAX: u32 = 4;

#[derive(Default)]
pub struct Joiner {
    journey: Option<Journey>,
    journeys: u64,
    refusals: u32,
    doublings: u32,
    rest_until: Tick,
    doubt_at: Tick,
    /// It started with only genesis and has not caught up since, so nothing rests on the headers that it has passed.
    is_new: bool,
}

struct Journey {
    /// The next to ask is first.
    guides: VecDeque<PeerKey>,
    /// The furthest header that is trusted.
    anchor: CertifiedHeader,
    way: Way,
    /// The way by which the chain last moved, which is the first to turn to.
    fruitful: Way,
    /// The ways that have been tried since the chain last moved.
    tried: Vec<Way>,
    /// Whether a guide has said that it lacks what was asked for, and not only that it is behind.
    is_pruned: bool,
    checkpoint_sync_at: Tick,
    stage: Stage,
    until: Tick,
    misses: usize,
    landing: Option<Landing>,
    manifests: Manifests,
    may_leap: bool,
    /// What its waits for an answer are multiplied by.
    slowness: u32,
    /// Whether an answer has come after its guide's turn. Silence alone may be a partition, which a longer wait would prolong.
    was_too_hasty: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Way {
    Walk,
    CheckpointSync,
    Archive,
    /// Over an epoch that no one has.
    Leap,
}

enum Stage {
    /// Who has been asked, who has yet to answer, how many answers are being checked, and the furthest so far.
    Checkpoints {
        asked: Vec<PeerKey>,
        awaited: Vec<PeerKey>,
        checking: usize,
        best: Option<CertifiedHeader>,
    },
    Seconding(Seconding, CertifiedHeader),
    Roster,
    Header(Arc<Pool>, Height),
    /// A header that the landing's tie needs.
    Leaf(Height),
    Manifest(Purpose),
    Arrived,
}

/// What an epoch's manifest is wanted for.
#[derive(Clone)]
enum Purpose {
    /// To walk the epoch after the anchor.
    Walk,
    /// For a header that the landing's tie needs.
    Leaf(Height),
    /// For this pool's votes in the checkpoint's epoch.
    Seconding(Arc<Pool>, CertifiedHeader),
    /// For this pool's votes in an epoch that is the first of these gaps past the lost one.
    Leap(Arc<Pool>, &'static [u32]),
}

/// A certified header that is not yet shown to extend the chain, and the leaves gathered to show that.
struct Landing {
    pool: Arc<Pool>,
    header: CertifiedHeader,
    leaves: Vec<Leaf>,
}

/// The header that all else is checked against.
fn trusted(cx: &Context) -> CertifiedHeader {
    let tip = cx.chain.tip();
    cx.me.options.pin.as_ref().filter(|pin| pin.height > tip.height).unwrap_or(tip).clone()
}

fn is_current(cx: &Context) -> bool {
    cx.now.wall.since(cx.chain.tip().time) < CURRENT
}

impl Joiner {
    pub fn start(&mut self, cx: &mut Context) {
        for contact in cx.me.options.contacts.iter().filter(|contact| !cx.chain.is_member(&contact.key)) {
            cx.out.push(Effect::Learn(contact.clone()));
        }
        let tip = cx.chain.tip().height;
        self.is_new = trusted(cx).epoch == Epoch(0);
        if let Some(first) = cx.chain.contacts.first().copied()
            && (tip == cx.federation().settings.origin || tip < cx.chain.floor)
        {
            self.set_out(cx, first);
        }
    }

    /// `from` did not send the next headers, because there are too many or because it lacks them.
    pub fn turned_away(&mut self, cx: &mut Context, from: PeerKey, is_far: bool) {
        let (now, chain) = (cx.now.tick, &cx.chain);
        let is_known = chain.is_member(&from) || chain.contacts.contains(&from);
        if !chain.has_asked(&from) || (!is_known && now.since(chain.moved_at) < STRANGER_WAIT) {
            return;
        }
        if chain.is_growing(now) && (!is_far || is_current(cx)) {
            return self.refusals = 0;
        }
        self.refusals += 1;
        if self.journey.is_none() && now >= self.rest_until && (is_far || self.refusals >= REFUSALS_MAX) {
            self.set_out(cx, from);
        }
    }

    fn set_out(&mut self, cx: &mut Context, from: PeerKey) {
        let (pool, mut guides) = (cx.chain.latest_pool().clone(), cx.chain.contacts.clone());
        guides.truncate(GUIDES_MAX / 2);
        let members = pool.roster().members.iter().cycle().skip(cx.random() as usize % pool.members().len());
        let members = members.map(|member| member.contact.key).take(pool.members().len());
        guides.extend(members.filter(|member| *member != cx.me.key).take(MEMBERS_DRAWN));
        guides.insert(0, from);
        // Whoever says that it is ahead is the likeliest to be of use, but may only want to lead.
        if self.journeys % 2 == 1 {
            guides.sort_by_cached_key(|_| cx.random());
        }
        let anchor = trusted(cx);
        let way = if anchor.epoch == Epoch(0) { Way::CheckpointSync } else { Way::Walk };
        let mut journey = Journey {
            guides: VecDeque::new(),
            anchor,
            way,
            fruitful: Way::Walk,
            tried: Vec::new(),
            is_pruned: false,
            checkpoint_sync_at: cx.now.tick,
            stage: Stage::Arrived,
            until: cx.now.tick,
            misses: 0,
            landing: None,
            manifests: Manifests::default(),
            may_leap: self.is_new,
            slowness: 1 << self.doublings,
            was_too_hasty: false,
        };
        guides.into_iter().for_each(|guide| _ = journey.meet(cx, guide));
        journey.take(cx, way);
        (self.journey, self.journeys, self.refusals) = (Some(journey), self.journeys + 1, 0);
        cx.chain.is_joining = true;
    }

    pub fn receive(
        &mut self,
        cx: &mut Context,
        from: PeerKey,
        advance: Option<Box<Advance>>,
        answer: Answer,
    ) {
        if let Some(journey) = &mut self.journey {
            journey.receive(cx, from, advance, answer);
        } else if !matches!(answer, Answer::Cannot(Cannot::Busy) | Answer::Checkpoint { .. })
            && !is_current(cx)
        {
            self.doublings = DOUBLINGS_MAX.min(self.doublings + 1);
        }
    }

    pub fn handle_archived(&mut self, cx: &Context, from: PeerKey, id: AskId, answer: Answer) {
        if let Some(journey) = &mut self.journey {
            journey.manifests.receive(cx, from, id, answer);
        }
    }

    pub fn handle_tip(&mut self, from: PeerKey, tip: Option<&Advance>) {
        if let Some(Journey { stage: Stage::Seconding(seconding, _), .. }) = &mut self.journey {
            seconding.receive(from, tip);
        }
    }

    pub fn checked(&mut self, cx: &Context, from: PeerKey, checkpoint: Option<CertifiedHeader>) {
        let Some(Journey { stage: Stage::Checkpoints { checking, best, .. }, anchor, until, guides, .. }) =
            &mut self.journey
        else {
            return;
        };
        *checking = checking.saturating_sub(1);
        let Some(checkpoint) = checkpoint else { return guides.retain(|guide| *guide != from) };
        if checkpoint.height > best.as_ref().unwrap_or(anchor).height {
            (*best, *until) = (Some(checkpoint), (*until).min(cx.now.tick + STRAGGLER_WAIT));
            guides.retain(|guide| *guide != from);
            guides.push_front(from);
        }
    }

    pub fn link_down(&mut self, cx: &mut Context, peer: PeerKey) {
        self.journey.iter_mut().for_each(|journey| journey.manifests.link_down(cx.now.tick, peer));
        self.handle_tip(peer, None);
        self.receive(cx, peer, None, Answer::Cannot(Cannot::Busy));
    }

    pub fn advance(&mut self, cx: &mut Context) {
        let is_growing = cx.chain.is_growing(cx.now.tick);
        self.is_new &= !is_current(cx);
        let Some(journey) = &mut self.journey else {
            // Old headers that are handed over one at a time would otherwise pass for the log's own pace.
            if is_growing && !is_current(cx) && cx.now.tick >= self.doubt_at {
                let member = cx.some_member().key;
                // Liars can fill every place that `catch_up` has.
                cx.chain.ask(cx.now.tick, member, cx.out);
                self.doubt_at = cx.now.tick + QUIET_MAX;
            }
            return;
        };
        journey.advance(cx);
        if matches!(journey.stage, Stage::Arrived) || (is_growing && is_current(cx)) {
            let doublings = DOUBLINGS_MAX.min(self.doublings + u32::from(journey.was_too_hasty));
            self.doublings = if is_current(cx) { 0 } else { doublings };
            (self.journey, self.rest_until, cx.chain.is_joining) = (None, cx.now.tick + JOURNEY_REST, false);
        }
    }
}

impl Journey {
    fn meet(&mut self, cx: &Context, guide: PeerKey) -> bool {
        let is_new = guide != cx.me.key && !self.guides.contains(&guide) && self.guides.len() < GUIDES_MAX;
        self.guides.extend(is_new.then_some(guide));
        is_new
    }

    fn next_guide(&mut self) {
        self.guides.rotate_left(self.guides.len().min(1));
    }

    /// Begins a step, from the furthest header that is trusted.
    fn take(&mut self, cx: &mut Context, way: Way) {
        if self.way == Way::CheckpointSync {
            self.checkpoint_sync_at = cx.now.tick + CHECKPOINTS_REST;
        }
        (self.anchor, self.way, self.misses, self.landing) = (trusted(cx), way, 0, None);
        self.tried.push(way);
        match way {
            Way::Walk => self.walk_on(cx),
            Way::Archive => self.seek_manifest(cx, Purpose::Walk),
            Way::Leap => match self.own_pool(cx) {
                Some(pool) => self.seek_manifest(cx, Purpose::Leap(pool, &seconding::GAPS)),
                None => self.give_way(cx),
            },
            Way::CheckpointSync => {
                self.stage =
                    Stage::Checkpoints { asked: Vec::new(), awaited: Vec::new(), checking: 0, best: None };
                self.until = cx.now.tick + PATIENCE * self.slowness;
                self.advance(cx);
            }
        }
    }

    /// Turns to a way that has not been tried or, if none can help, back to following header by header.
    fn give_way(&mut self, cx: &mut Context) {
        let is_open = |way: &Way| !self.tried.contains(way) && (*way == Way::Walk || self.is_pruned);
        let ways = [self.fruitful, Way::Walk, Way::CheckpointSync, Way::Archive].into_iter();
        match ways.chain(self.may_leap.then_some(Way::Leap)).find(is_open) {
            Some(way) => self.take(cx, way),
            None => self.stage = Stage::Arrived,
        }
    }

    fn advance(&mut self, cx: &mut Context) {
        let is_late = cx.is_time(self.until);
        match &mut self.stage {
            Stage::Checkpoints { asked, awaited, checking, best } => {
                let unasked = self.guides.iter().copied().filter(|guide| !asked.contains(guide));
                let room = if best.is_none() && *checking == 0 { GUIDES_ASKED - awaited.len() } else { 0 };
                let unasked: Vec<_> = unasked.take(room.min(GUIDES_MAX - asked.len())).collect();
                asked.extend(&unasked);
                awaited.extend(&unasked);
                let (known, query) = (cx.chain.tip().height, Query::Checkpoint { from: self.anchor.height });
                cx.out.send_all(unasked, Message::Ask { id: JOIN_ASK, known, query });
                if *checking > 0 || !(is_late || awaited.is_empty()) {
                    return;
                }
                // Those who have just been silent are asked last.
                self.guides.make_contiguous().sort_by_key(|guide| awaited.contains(guide));
                match best.take() {
                    Some(checkpoint) => self.seek_seconds(cx, checkpoint),
                    None => self.give_way(cx),
                }
            }
            Stage::Seconding(seconding, checkpoint) if is_late || seconding.is_settled() => {
                if seconding.is_carried() {
                    self.anchor = checkpoint.clone();
                    return self.walk_on(cx);
                }
                let checkpoint = checkpoint.clone();
                self.until = cx.now.tick + 2 * Manifests::patience(cx.federation().settings);
                match self.own_pool(cx) {
                    Some(pool) => self.seek_manifest(cx, Purpose::Seconding(pool, checkpoint)),
                    None => self.forsake_guide(cx),
                }
            }
            Stage::Manifest(purpose) => {
                let purpose = purpose.clone();
                if self.use_manifest(cx, purpose).is_none() {
                    self.forsake_guide(cx);
                }
            }
            Stage::Seconding(..) | Stage::Arrived => {}
            _ if is_late => self.miss(cx),
            _ => {}
        }
    }

    /// The guide that led this way is first.
    fn forsake_guide(&mut self, cx: &mut Context) {
        self.next_guide();
        self.give_way(cx)
    }

    fn own_pool(&self, cx: &Context) -> Option<Arc<Pool>> {
        seconding::own_pool(&self.anchor, |epoch| cx.chain.pool(epoch).cloned())
    }

    /// The manifest may be here already, but the other roles see each landing before the next.
    fn seek_manifest(&mut self, cx: &mut Context, purpose: Purpose) {
        self.stage = Stage::Manifest(purpose);
        cx.wake_by(cx.now.tick + ms(1));
    }

    /// Goes on if the manifest has come. Returns nothing if it cannot be had, or is of no use.
    fn use_manifest(&mut self, cx: &mut Context, purpose: Purpose) -> Option<()> {
        let (settings, Self { manifests, guides, anchor, .. }) = (cx.federation().settings, &mut *self);
        let open = settings.epoch_of(anchor.height.next());
        // The digest does not cover votes, so an archivist that spoils them is passed over.
        let leap = |catalog: Catalog, pool| catalog.has_closing_votes().then(|| catalog.leap_from(pool).ok());
        match &purpose {
            Purpose::Walk => {
                let epochs = (open, View::manifests_at_once(cx.chain.latest_pool()));
                let base = trusted(cx);
                match manifests.seek(cx, guides, epochs, |catalog| catalog.walk_from(&base).ok()) {
                    Sought::Found(Walked { opening, pool, closing, .. }) => {
                        self.anchor = opening;
                        self.move_to(cx, pool, closing);
                    }
                    Sought::Pending => {}
                    Sought::Missing | Sought::Unfiled => return None,
                }
            }
            &Purpose::Leaf(height) => {
                let is_it = |leaf: &Leaf| leaf.header.height == height && leaf.is_well_formed();
                let find = |catalog: Catalog| catalog.headers().map(|sealed| sealed.leaf).find(is_it);
                match manifests.seek(cx, guides, (settings.epoch_of(height), 1), find) {
                    Sought::Found(leaf) => {
                        self.landing.as_mut()?.leaves.push(leaf);
                        self.land(cx, None)?;
                    }
                    Sought::Pending => {}
                    Sought::Missing | Sought::Unfiled => return None,
                }
            }
            Purpose::Seconding(pool, checkpoint) => {
                match manifests.seek(cx, guides, (checkpoint.epoch, 1), |catalog| leap(catalog, pool)) {
                    Sought::Found(walked) => {
                        self.anchor = walked?.closing;
                        self.walk_on(cx);
                    }
                    // Guides that name silent archivists must not hold up a walk.
                    Sought::Pending if !cx.is_time(self.until) => {}
                    _ => return None,
                }
            }
            Purpose::Leap(pool, gaps) => {
                let (gap, wider) = gaps.split_first()?;
                match manifests.seek(cx, guides, (open.plus(*gap), 1), |catalog| leap(catalog, pool)) {
                    Sought::Found(Some(Walked { opening, pool, closing, .. })) => {
                        self.anchor = opening;
                        self.move_to(cx, pool, closing);
                    }
                    Sought::Pending => {}
                    Sought::Found(None) | Sought::Missing => {
                        self.seek_manifest(cx, Purpose::Leap(pool.clone(), wider))
                    }
                    Sought::Unfiled => return None,
                }
            }
        }
        Some(())
    }

    fn seek_seconds(&mut self, cx: &mut Context, checkpoint: CertifiedHeader) {
        let mut seconding =
            Seconding::by_pool(checkpoint.id(), &self.anchor, |epoch| cx.chain.pool(epoch).cloned());
        seconding.receive(cx.me.key, None);
        let ask = Message::Ask { id: SECOND_ASK, known: checkpoint.height, query: Query::Tip };
        cx.out.send_all(seconding.awaited().map(|peer| peer.key), ask);
        let patience =
            if seconding.is_settled() { Duration::ZERO } else { seconding::PATIENCE * self.slowness };
        (self.stage, self.until) =
            (Stage::Seconding(seconding, checkpoint), cx.wake_by(cx.now.tick + patience));
    }

    /// Makes for the end of the epoch after the anchor.
    fn walk_on(&mut self, cx: &mut Context) {
        let settings = cx.federation().settings;
        let epoch = settings.epoch_of(self.anchor.height.next());
        match cx.chain.pool(epoch).filter(|_| self.anchor.id() == cx.chain.tip().id()) {
            Some(pool) => self.enter(cx, Stage::Header(pool.clone(), settings.closing(epoch))),
            None => self.enter(cx, Stage::Roster),
        }
    }

    /// The guide whose turn it is.
    fn asked(&self) -> Option<PeerKey> {
        self.guides.front().copied()
    }

    fn enter(&mut self, cx: &mut Context, stage: Stage) {
        let query = match stage {
            Stage::Header(_, height) | Stage::Leaf(height) => Query::Header(height),
            _ => Query::Roster(self.anchor.epoch.next()),
        };
        (self.stage, self.until) = (stage, cx.wake_by(cx.now.tick + PATIENCE * self.slowness));
        cx.out.send_all(self.asked(), Message::Ask { id: JOIN_ASK, known: trusted(cx).height, query });
    }

    fn receive(&mut self, cx: &mut Context, from: PeerKey, advance: Option<Box<Advance>>, answer: Answer) {
        let is_its_turn = self.asked() == Some(from);
        match (&mut self.stage, answer) {
            (Stage::Checkpoints { awaited, checking, .. }, answer) if awaited.contains(&from) => {
                awaited.retain(|other| *other != from);
                let Answer::Checkpoint { route, members } = answer else { return };
                if let Some((route, leaf)) = route.map(|found| *found) {
                    let (genesis, trusted) = (cx.me.genesis.clone(), self.anchor.clone());
                    *checking += 1;
                    cx.out.work(Urgency::Now, move || {
                        Done(Finished::Checkpoint(from, route.verify(&genesis, &trusted, leaf).ok()))
                    });
                }
                for member in members {
                    if self.meet(cx, member.key) {
                        cx.out.push(Effect::Introduce(member));
                    }
                }
            }
            (Stage::Checkpoints { .. } | Stage::Seconding(..) | Stage::Manifest(_) | Stage::Arrived, _)
            | (_, Answer::Checkpoint { .. }) => {}
            (_, answer) if !is_its_turn => {
                self.was_too_hasty |= !matches!(answer, Answer::Cannot(Cannot::Busy))
            }
            (_, answer) => {
                self.is_pruned |= matches!(answer, Answer::Cannot(Cannot::NotHeld));
                if self.go_by(cx, advance, answer).is_none() {
                    self.miss(cx);
                }
            }
        }
    }

    /// Goes on from the answer to the stage's query, unless it is of no use.
    fn go_by(&mut self, cx: &mut Context, advance: Option<Box<Advance>>, answer: Answer) -> Option<()> {
        let (federation, settings) = (cx.federation(), cx.federation().settings);
        match (&self.stage, answer) {
            (Stage::Roster, Answer::Roster(roster)) => {
                let pool = Pool::verify(federation, *roster, &self.anchor).ok()?;
                cx.chain.adopt(&pool, cx.out);
                cx.chain.unknown_ahead = cx.chain.unknown_ahead.or(pool.check_known().err());
                self.enter(cx, Stage::Header(pool.clone(), settings.closing(pool.epoch())));
            }
            // A guide may say this once in its turn.
            (Stage::Header(pool, sought), Answer::Cannot(Cannot::Behind(last)))
                if *sought == settings.closing(pool.epoch())
                    && self.anchor.height < last
                    && last < *sought =>
            {
                self.enter(cx, Stage::Header(pool.clone(), last))
            }
            (Stage::Header(pool, sought), Answer::Header) => {
                let Advance { header, consistency } = *advance?;
                let header = header.verify(pool).ok().filter(|header| header.height == *sought)?;
                let leaves =
                    vec![trusted(cx).leaf().clone(), self.anchor.leaf().clone(), header.leaf().clone()];
                self.landing = Some(Landing { pool: pool.clone(), header, leaves });
                self.land(cx, consistency.map(|(_, proof)| proof))?;
            }
            (Stage::Leaf(sought), Answer::Header) => {
                let leaf = advance?.header.leaf;
                (leaf.header.height == *sought && leaf.is_well_formed()).then_some(())?;
                self.landing.as_mut()?.leaves.push(leaf);
                self.land(cx, None)?;
            }
            _ => return None,
        }
        Some(())
    }

    /// Moves the chain to the landing if that is shown to extend it, or else asks for what could show that.
    fn land(&mut self, cx: &mut Context, offered: Option<ConsistencyProof>) -> Option<()> {
        let (base, Landing { pool, header, mut leaves }) = (trusted(cx), self.landing.take()?);
        let ties = |proof: &ConsistencyProof| proof.check(base.id().log(), header.id().log()).is_ok();
        // All that is signed names the federation, so a log that has only genesis needs no tie.
        if base.epoch > Epoch(0) && header.height > base.height && !offered.is_some_and(|proof| ties(&proof))
        {
            leaves.extend((!leaves.contains(base.leaf())).then(|| base.leaf().clone()));
            match ConsistencyProof::from_leaves(base.height, header.height, &leaves) {
                Ok(proof) => ties(&proof).then_some(())?,
                Err(lacking) => {
                    (self.landing, self.misses) = (Some(Landing { pool, header, leaves }), 0);
                    self.enter(cx, Stage::Leaf(lacking));
                    return Some(());
                }
            }
        }
        self.move_to(cx, pool, header);
        Some(())
    }

    /// `pool` certified `header`, and is the one that the anchor names.
    fn move_to(&mut self, cx: &mut Context, pool: Arc<Pool>, header: CertifiedHeader) {
        let is_closing = header.height == cx.federation().settings.closing(header.epoch);
        cx.chain.checkpoint_sync(cx.now.tick, self.anchor.clone(), pool, header, cx.out);
        (self.tried, self.is_pruned) = (Vec::new(), matches!(self.way, Way::Archive | Way::Leap));
        // The archive trails the log, so a peer that stayed with it might follow for ever and never arrive.
        self.fruitful = if self.is_pruned && !is_current(cx) { Way::Archive } else { Way::Walk };
        match self.fruitful {
            _ if !is_closing => self.stage = Stage::Arrived,
            Way::Archive if cx.now.tick >= self.checkpoint_sync_at => self.take(cx, Way::CheckpointSync),
            way => self.take(cx, way),
        }
    }

    /// Turns to the next guide or, once all have failed, to another way.
    fn miss(&mut self, cx: &mut Context) {
        let stage = match std::mem::replace(&mut self.stage, Stage::Arrived) {
            // A tie has turned out false, and it is not known whose leaf spoiled it.
            Stage::Leaf(_) if self.landing.is_none() => return self.forsake_guide(cx),
            Stage::Header(pool, _) => {
                Stage::Header(pool.clone(), cx.federation().settings.closing(pool.epoch()))
            }
            stage => stage,
        };
        self.misses += 1;
        self.next_guide();
        match stage {
            _ if self.misses < self.guides.len() => self.enter(cx, stage),
            Stage::Leaf(height) => self.seek_manifest(cx, Purpose::Leaf(height)),
            _ => self.give_way(cx),
        }
    }
}
