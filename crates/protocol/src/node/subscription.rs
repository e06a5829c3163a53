//! How a peer gets its blocks from a large pool, which feeds no one unasked.
//!
//! A peer that someone waits for subscribes to a seat, and is fed every block: a shard's front keeper, a keeper that is
//! being read or is catching up, and a member of the next pool. Any other peer *rests*. Outside the pool, it then asks
//! one member for a backlog of headers about every 3 s, and checks the newest one's certificate. Its keeper fetches
//! whatever runs the backlog lacks from the seats that decided them.
//!
//! A liar can move a peer's tip with true headers, one at a time, and so put off its asking for ever. So a peer also asks
//! whenever the log's time at its tip has fallen behind the time that has passed.

use std::time::Duration;

use proofs::pool::{FEEDING_SEATS, Pool};
use proofs::{BareHeader, CertifiedHeader, ClaimedHeader, Epoch, Height, PeerId, PeerKey};

use super::Context;
use super::own_entry::OwnEntry;
use super::unopened::Fed;
use crate::consensus::BLOCK_GAP;
use crate::keeper::{self, FEED_BLOCKS, REMINDER_GAP, crew_of};
use crate::runtime::{Effect, Tick, ms};
use crate::wire::Message;
use crate::wire::keeper::{FeedRequest, SUBSCRIPTION_LASTS, ShardUpdate};

/// How long a peer stays subscribed after its keeper last wanted the newest block.
const WANTED_FOR: Duration = REMINDER_GAP.saturating_mul(4);
/// A subscriber that has not been fed for this long asks for a backlog. Even an idle log moves more often.
const UNFED_MAX: Duration = ms(1300);
/// How long a member gets to send a backlog.
const PATIENCE: Duration = ms(500);
/// So many members take turns to send backlogs, so that one that hands over old headers holds no one back for long.
const SOURCES: usize = 3;
/// A backlog of this many blocks shows that the log was moving while others sent nothing.
const WITHHELD_BLOCKS: u64 = 4;
/// No honest member's tip is this old, even in an idle log.
const LAG_MAX: Duration = crate::runtime::QUIET_MAX;

#[derive(Default)]
pub struct Subscription {
    wanted_until: Tick,
    /// What the keeper was last told.
    is_resting: bool,
    /// While the keeper waits to be told [`keeper::Input::Opened`], the latest time to do so.
    open_by: Option<Tick>,
    /// Which of our feeding seats we subscribe to, and the epoch and time until which that needs no renewal.
    nth: u8,
    renewal: Option<(Epoch, Tick)>,
    /// The last epoch whose members we have dialled ahead.
    dialled: Epoch,
    /// How often each source has been replaced, and whose turn it is.
    replaced: [usize; SOURCES],
    turn: usize,
    /// The tip that `wait` and `asked` are about, and when it came.
    tip: Option<(CertifiedHeader, Tick)>,
    /// How much older that tip was as it came than the freshest before it. No two clocks need agree for this.
    lag: Duration,
    /// When the lag last grew too long, unless a backlog has made up for it since.
    held_back_at: Option<Tick>,
    /// How long a resting peer leaves that tip alone.
    wait: Duration,
    asked: Vec<Asked>,
}

/// A request for a backlog.
struct Asked {
    /// `None` once the member has answered.
    member: Option<PeerKey>,
    source: Option<usize>,
    at: Tick,
}

/// The pool and our number, if we must ask for our blocks.
fn large_pool<'a>(cx: &'a Context, place: &OwnEntry) -> Option<(&'a std::sync::Arc<Pool>, PeerId)> {
    let pool = cx.chain.pool(cx.chain.epoch()).filter(|pool| pool.is_large() && !cx.chain.is_joining)?;
    Some((pool, place.enrolled.as_ref()?.id))
}

fn is_outside(cx: &Context, place: &OwnEntry) -> bool {
    large_pool(cx, place).is_some_and(|(pool, _)| pool.find(&cx.me.key).is_none())
}

impl Subscription {
    /// This peer needs each block at once, for a while.
    pub fn want(&mut self, now: Tick) {
        self.wanted_until = now + WANTED_FOR;
    }

    pub fn is_resting(&self, now: Tick) -> bool {
        self.is_resting && now >= self.wanted_until
    }

    /// The keeper waits for the newest block.
    pub fn open(&mut self, cx: &Context, place: &OwnEntry) {
        self.want(cx.now.tick);
        let is_behind = self.is_resting && is_outside(cx, place);
        self.open_by.get_or_insert(cx.now.tick + PATIENCE * is_behind.into());
    }

    /// Whether headers may yet come by backlog, so that there is no need to ask around for them.
    pub fn is_hopeful(&self, cx: &Context, place: &OwnEntry) -> bool {
        let has_given_up = self.asked.get(SOURCES - 1).is_some_and(|last| cx.now.tick >= last.at + PATIENCE);
        is_outside(cx, place) && !has_given_up && !cx.chain.is_time_for_pool(cx.chain.tip().height)
    }

    /// `will_follow` says that our seat is about to follow the state, and `is_fed` that some feeds wait unopened.
    pub fn advance(&mut self, cx: &mut Context, place: &OwnEntry, will_follow: bool, is_fed: bool) {
        let is_outside = is_outside(cx, place);
        let is_awaited = place.is_front || cx.now.tick < self.wanted_until || is_outside && will_follow;
        let large = large_pool(cx, place).map(|(pool, id)| (pool.clone(), id));
        if let Some((pool, id)) = &large {
            if is_awaited {
                self.subscribe(cx, pool, *id);
            } else {
                self.renewal = None;
            }
            self.follow_tip(cx, false);
            if is_outside && (!is_fed || self.is_held_back(cx.now.tick)) {
                self.ask_for_backlog(cx, pool, *id, is_awaited);
            }
            self.dial_ahead(cx, *id, is_awaited);
        }
        if self.open_by.is_some_and(|at| !cx.is_time(at)) {
            return;
        }
        let is_resting = large.is_some() && !is_awaited;
        if std::mem::replace(&mut self.is_resting, is_resting) != is_resting {
            cx.out.push(Effect::Keeper(keeper::Input::Resting(is_resting)));
        }
        if self.open_by.take().is_some() {
            cx.out.push(Effect::Keeper(keeper::Input::Opened));
        }
    }

    fn feeders(&self, pool: &Pool, id: PeerId) -> Vec<PeerKey> {
        pool.crew(Pool::feeding_seat(id, self.nth.into())).map(|member| pool.key(member)).collect()
    }

    fn source(&self, pool: &Pool, id: PeerId, source: usize) -> PeerKey {
        let mut crew = crew_of(pool, id, source + SOURCES * self.replaced[source]);
        let lot = proofs::Hash::of("source", &id).number() as usize;
        pool.key(crew.nth(lot % crew.len()).expect("a crew is not empty"))
    }

    /// A subscription outlasts the loss of one renewal.
    fn subscribe(&mut self, cx: &mut Context, pool: &Pool, id: PeerId) {
        if self.renewal.is_none_or(|(epoch, at)| epoch != pool.epoch() || cx.is_time(at)) {
            self.renewal = Some((pool.epoch(), cx.wake_by(cx.now.tick + SUBSCRIPTION_LASTS * 2 / 5)));
            cx.out.send_all(
                self.feeders(pool, id),
                Message::WantFeed(FeedRequest::Subscribe { nth: self.nth }),
            );
        }
    }

    /// Otherwise every peer would need a few handshakes just as the next pool begins.
    fn dial_ahead(&mut self, cx: &mut Context, id: PeerId, is_awaited: bool) {
        let Some(next) = cx.chain.pool(cx.chain.epoch().next()) else { return };
        if std::mem::replace(&mut self.dialled, next.epoch()) != next.epoch()
            && next.find(&cx.me.key).is_none()
        {
            let sources = || (0..SOURCES).map(|source| self.source(next, id, source)).collect();
            let members = if is_awaited { self.feeders(next, id) } else { sources() };
            members.into_iter().for_each(|member| cx.out.push(Effect::Dial(member)));
        }
    }

    /// Whether we are asking each source in turn, whatever headers come meanwhile.
    fn is_held_back(&self, now: Tick) -> bool {
        self.held_back_at.is_some_and(|at| now < at + PATIENCE * SOURCES as u32)
    }

    /// Notes a new tip, which may have come `by_backlog`.
    fn follow_tip(&mut self, cx: &mut Context, by_backlog: bool) {
        let (tip, now, settings) = (cx.chain.tip().clone(), cx.now.tick, cx.federation().settings);
        if self.tip.as_ref().is_some_and(|(old, _)| old.height == tip.height) {
            return;
        }
        if let Some((old, at)) = self.tip.replace((tip.clone(), now)) {
            self.lag = (self.lag + now.since(at)).saturating_sub(tip.time.since(old.time));
        }
        // A peer must see in time that its heartbeat is due, and that it is in the next pool.
        let blocks = FEED_BLOCKS.min(settings.presence_blocks() / 8).min(settings.epoch_blocks.div_ceil(6));
        // Peers that share a machine should not check together.
        self.wait = BLOCK_GAP * blocks as u32 * (768 + cx.random() % 256) as u32 / 1024;
        if by_backlog {
            self.held_back_at = None;
        }
        if !self.is_held_back(now) {
            self.asked.clear();
        }
        if by_backlog && tip.height == settings.closing(tip.epoch) {
            // The next pool has the rest.
            self.wait = Duration::ZERO;
        } else if self.lag >= LAG_MAX {
            self.lag = Duration::ZERO;
            // The source that was asked last has sent old headers, or none.
            if self.held_back_at.replace(now).is_some() || by_backlog {
                self.replaced[self.turn] += 1;
            }
        }
    }

    fn ask_for_backlog(&mut self, cx: &mut Context, pool: &Pool, id: PeerId, is_awaited: bool) {
        let wait = if is_awaited { UNFED_MAX } else { self.wait };
        let first_at = if self.is_held_back(cx.now.tick) { cx.now.tick } else { cx.chain.moved_at + wait };
        let is_waking = self.is_resting && is_awaited && self.open_by.is_none_or(|at| at > cx.now.tick);
        let (member, source) = if is_waking && self.asked.iter().all(|asked| asked.source.is_some()) {
            // A crew's first member is a batcher, whose tip is never behind on purpose.
            (self.feeders(pool, id)[0], None)
        } else if cx.is_time(self.asked.last().map_or(first_at, |last| last.at + PATIENCE))
            && self.asked.len() < SOURCES
        {
            self.turn = (self.turn + 1) % SOURCES;
            (self.source(pool, id, self.turn), Some(self.turn))
        } else {
            return;
        };
        self.asked.push(Asked { member: Some(member), source, at: cx.now.tick });
        cx.wake_by(cx.now.tick + PATIENCE);
        cx.out.send(member, Message::WantFeed(FeedRequest::Backlog { after: cx.chain.tip().height }));
    }

    /// Each request buys one answer, and so at most one check of a certificate.
    pub fn handle_backlog(
        &mut self,
        cx: &mut Context,
        place: &mut OwnEntry,
        from: PeerKey,
        (mut headers, feed, changed): (Vec<BareHeader>, ShardUpdate, Height),
    ) -> Option<()> {
        let nth = self.asked.iter().rposition(|asked| asked.member == Some(from))?;
        self.asked[nth].member = None;
        let tip = cx.chain.tip().clone();
        headers.retain(|(header, ..)| header.height > tip.height);
        let headers = Vec::from_iter(ClaimedHeader::following(tip.leaf().after(), headers));
        if let Some(header) = headers.last().cloned() {
            let pool = cx.chain.pool(cx.chain.epoch()).filter(|_| !cx.chain.has_forged(&from))?;
            let Ok(headers) = ClaimedHeader::verify_newest(headers, pool) else {
                cx.chain.note_forger(from);
                return None;
            };
            headers.into_iter().for_each(|each| cx.chain.extend(cx.now.tick, each, cx.out));
            Fed { from, header, feed: Some(feed), changed }.pass_on(cx, place);
        }
        let height = cx.chain.tip().height;
        if height.since(tip.height) >= WITHHELD_BLOCKS {
            self.replace_the_silent(nth);
        }
        self.follow_tip(cx, true);
        // After a closing block, a reader waits for the next pool's backlog too.
        if height == tip.height || height != cx.federation().settings.closing(cx.chain.tip().epoch) {
            self.open_by = self.open_by.map(|_| cx.now.tick);
        }
        Some(())
    }

    /// Turns away from those who should have sent us blocks before the `nth` member that we asked did.
    fn replace_the_silent(&mut self, nth: usize) {
        self.asked[..nth]
            .iter()
            .filter_map(|asked| asked.source)
            .for_each(|source| self.replaced[source] += 1);
        if self.asked[nth].source.is_some() && self.renewal.take().is_some() {
            self.nth = (self.nth + 1) % FEEDING_SEATS as u8;
        }
    }
}
