//! Mending the block store after a start, since the disk may be old, empty or damaged, and again whenever the peer skips
//! blocks or loses a file.
//!
//! Until it has its pieces of the blocks that it held seats for, a peer counts as a faulty seat of theirs.
//! No clock can say where those blocks end, so after a start it goes on to the one that has its heartbeat.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use proofs::pool::{MemberId, Pool, Roster};
use proofs::registry::Presence;
use proofs::seats::Seats;
use proofs::settings::Settings;
use proofs::{CertifiedHeader, ClaimedHeader, Epoch, Height, Leaf, PeerId, PeerKey};

use super::pruner::Pruner;
use super::rebuild::Rebuilder;
use super::{Context, Done, Finished};
use crate::Stored;
use crate::consensus::BLOCK_GAP;
use crate::runtime::{Disk, Enrolled, Tick, Urgency, ms};
use crate::storage::BlockStoreItem;
use crate::wire::{ANSWERED_HEADERS_MAX, Advance, AskId, Message, Query};

const SCAN_BLOCKS: u64 = 256;
/// The newest blocks may still be on their way to the disk.
const SETTLING_BLOCKS: u64 = 2;
/// How many blocks are rebuilt at once. One at a time is slower than the log grows.
const MENDING_MAX: usize = 16;
/// Blocks that a peer only missed are rebuilt as fast as the log grows, or this many bytes for each new block.
const MISSED_BYTES_MIN: u32 = 256 << 10;
const ASK_AGAIN: Duration = ms(500);
/// After this many queries in a row that did not help, the archive is asked as well.
const MISSES_MAX: u32 = 4;
/// About how long it takes for what was fetched to be read back.
const PERSISTING: Duration = ms(30);
pub const MEND_ASK: AskId = AskId(1);

/// Where a scan stopped, and why.
pub struct Scanned {
    next: Height,
    lacks: Option<Lack>,
}

enum Lack {
    Header,
    /// The header that names the epoch's pool.
    Opening,
    Roster,
    /// `is_lost` says that the block's certificate has our vote, so we once had these pieces.
    Share {
        leaf: Box<Leaf>,
        seats: Seats,
        is_lost: bool,
    },
}

pub struct Mender {
    /// Everything below this is whole, but for `gap`. It is `None` while there is no more to check.
    next: Option<Height>,
    /// Spans the gaps that `next` has not been put back for yet.
    gap: Option<Range<Height>>,
    /// Where the last of the other gaps ends.
    gaps_end: Height,
    is_scanning: bool,
    scan_at: Tick,
    /// Who was asked last, and whether that helped. Every epoch takes queries, and one that fails costs a long wait.
    source: Option<(PeerKey, bool)>,
    misses: u32,
    /// Whether the disk has lost pieces that we voted with. Until they are back the log has fewer than it counts on.
    has_lost: bool,
    /// A roster that is not lacked is no help, however true.
    lacks_roster: bool,
    /// The members that were asked for the headers that are still lacked, and have not answered.
    asked_for_headers: BTreeSet<PeerKey>,
}

impl Default for Mender {
    fn default() -> Self {
        Self {
            next: Some(Height(1)),
            gap: None,
            gaps_end: Height(0),
            is_scanning: false,
            scan_at: Tick::default(),
            source: None,
            misses: 0,
            has_lost: false,
            lacks_roster: false,
            asked_for_headers: BTreeSet::new(),
        }
    }
}

impl Mender {
    /// The height that it has got to, unless it has finished.
    pub fn progress(&self) -> Option<Height> {
        self.next
    }

    /// The block store may lack these blocks, even if they have been checked.
    pub fn note_gap(&mut self, gap: Range<Height>) {
        if !gap.is_empty() {
            let known = self.gap.take().unwrap_or(gap.clone());
            self.gap = Some(known.start.min(gap.start)..known.end.max(gap.end));
        }
    }

    /// A closed epoch whose headers or roster no member gives. All who had them may have left the pool.
    pub fn stuck_in(&self, cx: &Context) -> Option<Epoch> {
        let epoch = cx.federation().settings.epoch_of(self.next?);
        (self.misses > MISSES_MAX && epoch < cx.chain.tip().epoch).then_some(epoch)
    }

    /// A peer can have held no seats before it was first present, and owes nothing of the blocks that may be pruned.
    /// Outside the gaps, nothing can have been lost from `fresh` on, which is a block that was made after we started.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        rebuilder: &Rebuilder,
        Enrolled { id, entry: own, .. }: &Enrolled,
        (pruner, fresh): (&Pruner, Option<Height>),
    ) {
        let was_present = own.presence != Presence::Never;
        let first_owed = |from: Height| pruner.owed(from.max(own.arrived)).start;
        // A scan that is under way will set `next`.
        if let Some(gap) = self.gap.take_if(|_| was_present && !self.is_scanning)
            && first_owed(gap.start) < gap.end
        {
            self.next = Some(self.next.map_or(gap.start, |next| next.min(gap.start)));
            self.gaps_end = self.gaps_end.max(gap.end);
        }
        let end = fresh.map(|fresh| fresh.max(self.gaps_end));
        self.next = self
            .next
            .filter(|_| was_present)
            .map(first_owed)
            .filter(|next| self.is_scanning || end.is_none_or(|end| *next < end));
        self.has_lost &= self.next.is_some();
        let last = cx.chain.tip().height.minus(SETTLING_BLOCKS);
        let Some(first) = self.next.filter(|first| *first <= last) else { return };
        if !self.is_scanning && rebuilder.mending().count() < MENDING_MAX && cx.is_time(self.scan_at) {
            self.is_scanning = true;
            let (stored, me) = (cx.chain.stored.clone(), (*id, own.peer.key));
            let last = last.min(first.plus(SCAN_BLOCKS)).min(pruner.owed(first).end.previous());
            cx.out.work(Urgency::Later, move || Done(Finished::Scanned(scan(&stored, me, first, last))));
        }
    }

    pub fn scanned(&mut self, cx: &mut Context, rebuilder: &mut Rebuilder, Scanned { next, lacks }: Scanned) {
        let lacks_header = matches!(lacks, Some(Lack::Header));
        self.asked_for_headers
            .retain(|peer| lacks_header && self.next == Some(next) && cx.chain.is_member(peer));
        (self.is_scanning, self.next) = (false, Some(next));
        self.lacks_roster = matches!(lacks, Some(Lack::Roster));
        let misses = std::mem::take(&mut self.misses);
        let query = match lacks {
            None => return,
            Some(Lack::Share { leaf, seats, is_lost }) => {
                self.has_lost |= is_lost;
                if !self.has_lost {
                    let pace = cx.chain.tip().load.max(MISSED_BYTES_MIN);
                    self.scan_at = cx.now.tick + BLOCK_GAP * leaf.header.body.len / pace;
                }
                rebuilder.mend(leaf, seats);
                return self.next = Some(next.next());
            }
            Some(Lack::Header) => Query::Headers { from: next },
            Some(Lack::Opening) => Query::Header(opening(&cx.federation().settings, next)),
            Some(Lack::Roster) => Query::Roster(cx.federation().settings.epoch_of(next)),
        };
        (self.scan_at, self.misses) = (cx.now.tick + ASK_AGAIN, misses.saturating_add(1));
        let helpful = self.source.and_then(|(source, has_helped)| has_helped.then_some(source));
        let source = helpful.or_else(|| Some(cx.some_member().key));
        self.source = source.map(|source| (source, false));
        self.asked_for_headers.extend(source.filter(|_| lacks_header));
        cx.out.send_all(source, Message::Ask { id: MEND_ASK, known: cx.chain.tip().height, query });
    }

    fn persist(&mut self, cx: &mut Context, found: BlockStoreItem) {
        cx.out.disk(Disk::Persist(found));
        (self.scan_at, self.misses) = (cx.now.tick + PERSISTING, 0);
        self.source = self.source.map(|(source, _)| (source, true));
    }

    pub fn unarchived(&mut self, cx: &mut Context, found: Vec<BlockStoreItem>) {
        found.into_iter().for_each(|found| cx.out.disk(Disk::Persist(found)));
        (self.scan_at, self.misses) = (cx.now.tick + PERSISTING, 0);
    }

    /// Checking an answer holds up the scan, so each query buys one answer, true or false.
    pub fn handle_headers(
        &mut self,
        cx: &mut Context,
        from: PeerKey,
        headers: Vec<ClaimedHeader>,
    ) -> Option<()> {
        let first = headers.first()?.leaf.header.height;
        self.next.filter(|next| *next == first && !self.is_scanning)?;
        self.asked_for_headers.take(&from)?;
        let (stored, tip) = (cx.chain.stored.clone(), cx.chain.tip().height);
        self.is_scanning = true;
        cx.out.work(Urgency::Later, move || {
            let pool = stored.pool(stored.federation.settings.epoch_of(first));
            // Repeats and gaps would make a short answer look full.
            let good = headers.into_iter().zip(first.through(tip)).map_while(|(sealed, height)| {
                sealed.verify(pool.as_ref()?).ok().filter(|header| header.height == height)
            });
            Done(Finished::Mended(good.collect()))
        });
        Some(())
    }

    pub fn mended(&mut self, cx: &mut Context, headers: Vec<CertifiedHeader>) {
        self.is_scanning = false;
        let ends_epoch = |last: &CertifiedHeader| last.height == cx.federation().settings.closing(last.epoch);
        let is_full = headers.len() == ANSWERED_HEADERS_MAX || headers.last().is_some_and(ends_epoch);
        for header in headers {
            self.persist(cx, BlockStoreItem::Header(Box::new(header.sealed().clone())));
        }
        // A liar that was asked again for giving a few would set the pace.
        self.source.take_if(|_| !is_full);
    }

    /// Its votes cannot be checked without the pool before it, but the tip can be shown to extend it.
    pub fn handle_opening(&mut self, cx: &mut Context, advance: Advance) -> Option<()> {
        let is_sought = advance.header.leaf.header.height == opening(&cx.federation().settings, self.next?);
        let opening = cx.chain.vouch_for(is_sought.then_some(advance)?)?;
        self.persist(cx, BlockStoreItem::Header(Box::new(opening.sealed().clone())));
        Some(())
    }

    pub fn handle_roster(&mut self, cx: &mut Context, roster: Roster) -> Option<()> {
        let next = self.next.filter(|_| self.lacks_roster)?;
        let closing = cx.chain.header(opening(&cx.federation().settings, next))?;
        let pool = Pool::verify(cx.federation(), roster, &closing).ok()?;
        self.lacks_roster = false;
        self.persist(cx, BlockStoreItem::Roster(Box::new(pool.roster().clone())));
        Some(())
    }
}

fn opening(settings: &Settings, height: Height) -> Height {
    settings.closing(settings.epoch_of(height).previous())
}

/// A peer that has been given new keys is in older pools under its number.
fn find(pool: &Pool, (id, key): (PeerId, PeerKey)) -> Option<MemberId> {
    pool.find(&key).or_else(|| Some(pool.members().find(|(_, member)| member.peer == Some(id))?.0))
}

fn scan(stored: &Stored, me: (PeerId, PeerKey), first: Height, last: Height) -> Scanned {
    let mut pool = None;
    for next in first.through(last) {
        let stop = |lack| Scanned { next, lacks: Some(lack) };
        let epoch = stored.federation.settings.epoch_of(next);
        pool =
            pool.filter(|pool: &std::sync::Arc<Pool>| pool.epoch() == epoch).or_else(|| stored.pool(epoch));
        let Some(pool) = &pool else {
            let is_named = stored.header(opening(&stored.federation.settings, next)).is_some();
            return stop(if is_named { Lack::Roster } else { Lack::Opening });
        };
        let has_votes = |header: &CertifiedHeader| header.is_sealed() || header.unchecked().is_some();
        let Some(header) = stored.header(next).filter(has_votes) else {
            return stop(Lack::Header);
        };
        let seats = find(pool, me).map(|me| pool.committee(header.round).seats_of(me));
        if let Some(seats) = seats.filter(|seats| seats.count() > 0)
            && stored.block_store.share(header.id()).is_none()
        {
            let is_lost = (header.claim().votes.seats & seats).count() > 0;
            return stop(Lack::Share { leaf: Box::new(header.leaf().clone()), seats, is_lost });
        }
    }
    Scanned { next: last.next(), lacks: None }
}
