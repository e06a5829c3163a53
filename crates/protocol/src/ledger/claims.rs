//! Deciding a block's claims, in the block's order. docs/reference/claims.md has the rules.
//!
//! Seats hold no rows, so they cannot tell what a page held at a transaction's read height. They rule out all that has
//! happened there since: in the window's blocks, earlier in this block, and earlier in the same transaction.

use std::collections::BTreeSet;

use foldhash::{HashMap, HashMapExt, HashSet};
use proofs::claims::{
    Against, Amendment, Area, Award, Awards, Cause, Change, Claims, Commit, Edit, Entry, Fact, Guard, Kind,
    Lane, Limits, Name, Page, Party, Refusal, Resource, Section, Span, Stamp, Take, Target,
};
use proofs::outcome::Verdict;
use proofs::registry::Registry;
use proofs::{BrokerId, Hash, Height, Key, Position, Protocol, Rule, Time};
use smallvec::SmallVec;

use super::fingerprints::{Event, Fingerprint, Footprint};
use super::pages;
use super::window::Window;

/// Weight covers a take's lanes only where they are cheap to look up. In [crowded](pages::Page::is_crowded) pages, a take
/// may look up as many as a wish needs, and this many more. Beyond that it draws on the block's spare, or conflicts.
const TAKE_SPARE_LOOK_UPS: usize = 4;
const BLOCK_SPARE_LOOK_UPS: usize = 1 << 15;
/// From protocol version 4, a window may have this many times the rows that may be added since a transaction's read.
const READS_IN_WINDOW: usize = 4;
/// Only a holder signs the rows of this section.
const OWN_ROWS: Section = Section::Signed(Party::Holder);

/// What the claims of the block being decided have done so far.
pub struct BlockClaims<'a> {
    window: &'a Window,
    may_have_pauses: bool,
    limits: Limits,
    pages: HashMap<Fingerprint, BTreeSet<Event>>,
    /// Of the claims that were amended, of the plans and deeds that were written, and of pauses.
    fingerprints: HashSet<Fingerprint>,
    /// What the transaction in hand has put into `pages` or taken out, to be reversed if it does not commit.
    pending: Vec<Footprint>,
    first_page: Option<FirstPage<'a>>,
    spare_look_ups: usize,
}

/// What has happened in one page since a read height.
struct Since<'a> {
    height: Height,
    window: pages::Page<'a>,
    block: Option<&'a BTreeSet<Event>>,
}

/// What the window has of a transaction's [first page](first_page), which is nearly always its only one. It is looked up
/// before the transaction's turn, on any core.
#[derive(Clone, Copy)]
pub struct FirstPage<'a> {
    resource: &'a Resource,
    page: Page,
    mark: Fingerprint,
    window: pages::Page<'a>,
    /// How many rows the signer has added about its own claims.
    own_rows: usize,
}

/// The pages in which a transaction's claims may meet another's.
#[derive(Default)]
pub enum Reach {
    /// It only takes, and only in its first page, which is not crowded. So it bears on no transaction that keeps out of that
    /// page, and none of those bears on it.
    FirstPage(Fingerprint),
    Pages(Box<[Fingerprint]>),
    #[default]
    Nowhere,
}

impl Reach {
    pub fn of(claims: &Claims, first: Option<FirstPage>) -> Self {
        let taken = || {
            let wishes =
                claims.takes.iter().flat_map(|take| take.wishes.iter().map(move |wish| (take, wish)));
            wishes.flat_map(|(take, wish)| wish.span().pages().map(move |(page, _)| (&take.resource, page)))
        };
        let named = || taken().chain(claims.guards.iter().map(|guard| (&guard.resource, guard.page)));
        let only_takes = claims.amendments.is_empty()
            && claims.plans.is_empty()
            && claims.deeds.is_empty()
            && claims.pauses().next().is_none();
        if let Some(first) = first.filter(|first| only_takes && !first.window.is_crowded())
            && named().all(|(resource, page)| page == first.page && resource == first.resource)
        {
            return Self::FirstPage(first.mark);
        }
        let mut pages =
            Vec::from_iter(named().chain(claims.amendments.iter().map(|it| (&it.resource, it.page))));
        pages.dedup();
        let marks = pages.into_iter().map(|(resource, page)| Fingerprint::of_page(resource, page));
        Self::Pages(marks.chain(claims.pauses().map(|(resource, _)| pause_fingerprint(resource))).collect())
    }
}

/// The page where the best wish of the first take begins.
pub fn first_page(claims: &Claims) -> Option<(&Resource, Page)> {
    let take = claims.takes.first()?;
    Some((&take.resource, Page::of(take.wishes.first()?.span().start())))
}

impl<'a> FirstPage<'a> {
    /// `mark` must be that page's.
    pub fn of(window: &'a Window, asked: Commit<'a>, mark: Fingerprint) -> Option<Self> {
        let ((resource, page), events) = (first_page(asked.claims)?, window.page(mark));
        let all = Since::window_began(window, asked.position.height, events);
        Some(Self { resource, page, mark, window: events, own_rows: all.count_rows(asked.signer, OWN_ROWS) })
    }
}

fn target_fingerprint(resource: &Resource, page: Page, holder: BrokerId, target: Target) -> Fingerprint {
    Fingerprint::of_id(&Hash::of("amended", &(resource, page, holder, target)).0)
}

/// Marks a block that pauses `resource`, and stands for a page whose one kind of event says until when.
fn pause_fingerprint(resource: &Resource) -> Fingerprint {
    Fingerprint::of_id(&Hash::of("paused", resource).0)
}

fn expulsion_fingerprint() -> Fingerprint {
    Fingerprint::of_id(&Hash::of("expulsion", &()).0)
}

/// The mark of a block that removes a broker. That frees the broker's claims in every page, and writes no row.
pub fn expulsion(protocol: Protocol, removes_a_broker: bool) -> Option<Fingerprint> {
    (protocol.has(Rule::Expulsions) && removes_a_broker).then(expulsion_fingerprint)
}

/// A holder is a broker in the registry, and those have 16-bit numbers.
fn rows(holder: BrokerId, section: Section, count: u16) -> Event {
    Event::Rows { holder: holder.0 as u16, section, count }
}

/// The plans and deeds that `commit` writes. Each counts as read.
fn published(Commit { claims, signer, .. }: Commit) -> impl Iterator<Item = (Cause, Fingerprint)> {
    let plans = claims
        .plans
        .iter()
        .map(move |it| Resource { name: it.name.clone(), owner: signer }.plan_key(it.page));
    let deeds = claims.deeds.iter().map(Name::deed_key).zip((0..).map(Cause::Deed));
    plans
        .zip((0..).map(Cause::Plan))
        .chain(deeds)
        .map(|(key, cause)| (cause, Fingerprint::of(key.as_str().as_bytes())))
}

/// `claims` with the grants that would write the most.
pub fn largest(claims: &Claims, signer: BrokerId, position: Position, stamp: Stamp) -> Commit<'_> {
    let largest = |take: &Take| {
        let sizes = take.wishes.iter().map(|wish| (wish.span().pages().count(), wish.span()));
        Award::new(sizes.zip(0..).max().map_or(0, |(_, wish)| wish), 0)
    };
    Commit { claims, grants: claims.takes.iter().map(largest).collect(), signer, position, stamp }
}

/// Why the signer may not do what it asks, whatever else is in the block. `holder` tells who was proved to hold a key.
pub fn refusal(
    Commit { claims, signer, stamp, .. }: Commit,
    registry: &Registry,
    mut holder: impl FnMut(&Key) -> Option<Option<BrokerId>>,
) -> Option<Refusal> {
    let of_take = |take: &Take| match registry.account(take.resource.owner) {
        Some(owner) if !owner.is_removed => owner.bars(signer).then_some(Refusal::Barred),
        _ => Some(Refusal::OwnerExpelled),
    };
    let of_amendment = |Amendment { resource, holder, change, .. }: &Amendment| {
        let Some((owner, account)) = registry.account(resource.owner).zip(registry.account(*holder)) else {
            return Some(Refusal::NotParty);
        };
        if change.is_for_visits() && (signer != resource.owner || resource.name.kind != Kind::Facility) {
            return Some(Refusal::NotParty);
        }
        let may_sign = if *change == Change::Evict { account.is_removed } else { signer == *holder };
        match may_sign || signer == resource.owner {
            true => owner.bars(signer).then_some(Refusal::Barred),
            false => Some(Refusal::NotParty),
        }
    };
    let gives_to_stranger = claims.origin_key().is_some_and(|key| holder(&key).flatten().is_none());
    let of_deed = |name: &Name| {
        let is_clear = |(nth, key)| holder(key).is_some_and(|it| it.is_none_or(|it| nth > 0 && it == signer));
        (!name.deed_keys().iter().enumerate().all(is_clear)).then_some(Refusal::NameTaken)
    };
    let mut deadlines = claims.takes.iter().filter_map(|take| Some(take.hold?.lapse)).chain(claims.deadline);
    (claims.takes.iter().find_map(of_take))
        .or_else(|| claims.amendments.iter().find_map(of_amendment))
        .or_else(|| gives_to_stranger.then_some(Refusal::NotParty))
        .or_else(|| claims.pauses().any(|(paused, _)| paused.owner != signer).then_some(Refusal::NotParty))
        .or_else(|| claims.deeds.iter().find_map(of_deed))
        .or_else(|| deadlines.any(|deadline| deadline <= stamp.time).then_some(Refusal::Lapsed))
}

impl<'a> Since<'a> {
    /// All of a page's `events` in the window, for the block at `height`.
    fn window_began(window: &Window, height: Height, events: pages::Page<'a>) -> Self {
        Self { height: height.previous().minus(window.blocks()), window: events, block: None }
    }

    fn events(&self, first: Event, within: impl Fn(&Event) -> bool + Copy) -> impl Iterator<Item = Event> {
        let in_block = self.block.into_iter().flat_map(move |events| events.range(first..));
        in_block.copied().take_while(within).chain(self.window.events(self.height, first, within))
    }

    fn between(&self, first: Event, last: Event) -> impl Iterator<Item = Event> {
        self.events(first, move |event| *event <= last)
    }

    fn has(&self, first: Event, last: Event) -> bool {
        self.between(first, last).next().is_some()
    }

    fn has_taken(&self, span: Span, asked: Lane) -> bool {
        let (asked, (from, to)) = (asked.number(), span.offsets());
        let overlaps =
            |event: &_| matches!(*event, Event::Taken { lane, start, .. } if lane == asked && start < to);
        self.events(Event::Taken { lane: asked, end: from + 1, start: 0 }, overlaps).next().is_some()
    }

    fn has_freed(&self, until: Option<Time>, now: Time) -> bool {
        until.is_some_and(|lapse| lapse <= now) || self.has(Event::Freed, Event::held_until(now))
    }

    fn has_rows(&self, first: BrokerId, last: BrokerId) -> bool {
        self.has(rows(first, Section::Evictions, 0), rows(last, Section::Signed(Party::Owner), u16::MAX))
    }

    fn count_rows(&self, holder: BrokerId, section: Section) -> usize {
        let count = |event| if let Event::Rows { count, .. } = event { usize::from(count) } else { 0 };
        self.between(rows(holder, section, 0), rows(holder, section, u16::MAX)).map(count).sum()
    }
}

impl<'a> BlockClaims<'a> {
    /// For a block that touches about so many `pages`.
    pub fn new(window: &'a Window, limits: Limits, pages: usize) -> Self {
        let (pages, (fingerprints, pending, first_page)) =
            (HashMap::with_capacity(pages), Default::default());
        Self {
            window,
            may_have_pauses: window.iter().any(|block| block.fingerprints.may_pause()),
            limits,
            pages,
            fingerprints,
            pending,
            first_page,
            spare_look_ups: BLOCK_SPARE_LOOK_UPS,
        }
    }

    /// Decides the claims of a transaction that nothing else stands in the way of, and that has no [`refusal`]. The grants
    /// of `asked` are not looked at. `write` makes the transaction's writes, unless there is no room for them.
    pub fn decide(
        &mut self,
        (asked, first_page): (Commit, Option<FirstPage<'a>>),
        read_height: Height,
        write: impl FnOnce(Commit) -> bool,
    ) -> Verdict {
        self.pending.clear();
        self.first_page = first_page;
        let verdict = match self.grant(asked, read_height).map(|grants| Commit { grants, ..asked }) {
            Ok(commit)
                if commit.entries().all(|(resource, entry)| self.add(resource, &entry, read_height))
                    && write(commit) =>
            {
                let amended = commit.claims.amendments.iter().filter_map(|each| match each.change {
                    Change::Of(target, _) => {
                        Some(target_fingerprint(&each.resource, each.page, each.holder, target))
                    }
                    Change::Evict | Change::Give { .. } => None,
                });
                self.fingerprints.extend(amended.chain(published(commit).map(|(_, mark)| mark)));
                for (resource, until) in commit.claims.pauses() {
                    let mark = pause_fingerprint(resource);
                    self.fingerprints.insert(mark);
                    self.note(mark, [Event::held_until(until)].into_iter());
                }
                return Verdict::Claimed(commit.grants);
            }
            Ok(_) => Verdict::Full,
            Err(cause) => Verdict::Contested(cause),
        };
        for Footprint { page, event } in self.pending.drain(..) {
            let events = self.pages.entry(page).or_default();
            _ = events.remove(&event) || events.insert(event);
        }
        verdict
    }

    /// The block's marks that none of its rows' keys give, and its footprints.
    pub fn finish(self) -> (impl Iterator<Item = Fingerprint> + use<>, Vec<Footprint>) {
        let mut pages = Vec::from_iter(self.pages);
        pages.sort_unstable_by_key(|(page, _)| *page);
        let footprints =
            |(page, events): (_, BTreeSet<_>)| events.into_iter().map(move |event| Footprint { page, event });
        let footprints = Vec::from_iter(pages.into_iter().flat_map(footprints));
        debug_assert!(Footprint::are_well_formed(&footprints), "other members would refuse the delta");
        (self.fingerprints.into_iter(), footprints)
    }

    fn mark(&self, resource: &Resource, page: Page) -> Fingerprint {
        let known = self.first_page.filter(|first| first.page == page && first.resource == resource);
        known.map_or_else(|| Fingerprint::of_page(resource, page), |first| first.mark)
    }

    fn in_window(&self, page: Fingerprint) -> pages::Page<'a> {
        let known = self.first_page.filter(|first| first.mark == page);
        known.map_or_else(|| self.window.page(page), |first| first.window)
    }

    fn since(&self, height: Height, page: Fingerprint) -> Since<'_> {
        let window =
            if self.window.has_blocks_after(height) { self.in_window(page) } else { Default::default() };
        Since { height, window, block: self.pages.get(&page) }
    }

    fn is_marked(&self, mark: Fingerprint, since: Height) -> bool {
        self.fingerprints.contains(&mark) || self.window.touched(mark, since).is_some()
    }

    /// Whether the last block of the window that paused `resource` did so beyond `now`.
    fn is_paused(&self, resource: &Resource, now: Time) -> bool {
        if !self.may_have_pauses {
            return false;
        }
        let mark = pause_fingerprint(resource);
        self.window.touched(mark, Height(0)).is_some_and(|last| {
            let pauses = Since { height: last.previous(), window: self.window.page(mark), block: None };
            pauses.has(Event::held_until(Time(now.0.saturating_add(1))), Event::held_until(Time(u64::MAX)))
        })
    }

    fn note(&mut self, page: Fingerprint, events: impl Iterator<Item = Event>) {
        let noted = self.pages.entry(page).or_default();
        self.pending
            .extend(events.filter(|event| noted.insert(*event)).map(|event| Footprint { page, event }));
    }

    fn grant(&mut self, asked: Commit, read_height: Height) -> Result<Awards, Cause> {
        let Claims { takes, amendments, guards, .. } = asked.claims;
        if let Some((cause, _)) = published(asked).find(|(_, mark)| self.is_marked(*mark, read_height)) {
            return Err(cause);
        }
        let Stamp { time, protocol, .. } = asked.stamp;
        let is_stopped = |it: &Amendment| {
            it.is_guarded && self.is_overtaken(it, read_height)
                || it.resource.owner != asked.signer && self.is_paused(&it.resource, time)
        };
        if let Some(nth) = amendments.iter().position(is_stopped) {
            return Err(Cause::Amendment(nth as u16));
        }
        if let Some(nth) = takes.iter().position(|take| self.is_paused(&take.resource, time)) {
            return Err(Cause::Take(nth as u8));
        }
        let won = takes
            .iter()
            .zip(0..)
            .map(|(take, nth)| self.take(take, read_height, protocol).ok_or(Cause::Take(nth)));
        let grants = won.collect::<Result<Awards, _>>()?;

        let is_tripped = |Guard { resource, page, against }: &Guard| {
            let since = self.since(read_height, self.mark(resource, *page));
            let has_freed = |until| {
                since.has_freed(until, asked.stamp.time)
                    || self.is_marked(expulsion_fingerprint(), read_height)
            };
            match *against {
                Against::AnyRow => since.has_rows(BrokerId(0), BrokerId(u16::MAX.into())),
                Against::RowsOf(holder) => since.has_rows(holder, holder),
                Against::OwnersRowsOn(holder) => since.count_rows(holder, Section::Signed(Party::Owner)) > 0,
                Against::LaterRows { .. } => false,
                Against::Freeing { until } => has_freed(until),
                Against::FreeingIfPassedOver { until } => {
                    takes
                        .iter()
                        .zip(grants.iter())
                        .any(|(take, won)| won.wish() > 0 && take.resource == *resource)
                        && has_freed(until)
                }
            }
        };
        guards.iter().position(is_tripped).map_or(Ok(grants), |nth| Err(Cause::Guard(nth as u8)))
    }

    fn is_overtaken(
        &self,
        Amendment { resource, page, holder, change, .. }: &Amendment,
        since: Height,
    ) -> bool {
        self.since(since, self.mark(resource, *page)).count_rows(*holder, Section::Evictions) > 0
            || matches!(change, Change::Of(target, _) if self.is_marked(target_fingerprint(resource, *page, *holder, *target), since))
    }

    fn take(&mut self, take: &Take, read_height: Height, protocol: Protocol) -> Option<Award> {
        let mut last = None;
        let mut mark = |draft: &Self, page| {
            last = last.filter(|(same, _)| *same == page);
            last.get_or_insert_with(|| (page, draft.mark(&take.resource, page))).1
        };
        let needed = take.wishes.iter().map(|wish| wish.count() * wish.span().pages().count()).max()?;
        let mut look_ups = Some(needed + TAKE_SPARE_LOOK_UPS + self.spare_look_ups);
        let best = take.wishes.iter().enumerate().find_map(|(nth, wish)| {
            let pages =
                wish.span().pages().map(|(page, span)| (self.since(read_height, mark(self, page)), span));
            let pages = SmallVec::<[_; 2]>::from_iter(pages);
            let cost = pages.iter().filter(|(since, _)| since.window.is_crowded()).count();
            // Once they have run out, no later wish is looked at either, so none wins in place of a better one.
            let is_paid = |_: &Lane| {
                look_ups = look_ups.and_then(|left| left.checked_sub(cost));
                look_ups.is_some()
            };
            let is_free =
                |(_, lane): &(_, Lane)| !pages.iter().any(|(since, span)| since.has_taken(*span, *lane));
            let lanes = wish.lanes().iter().take_while(is_paid).enumerate();
            let tried = if protocol.has(Rule::TakesTryEveryLane) { usize::MAX } else { wish.count() };
            let (mut free, mut unbroken) = (0, 0..0);
            for (place, _) in lanes.filter(is_free).take(tried) {
                let first = if place == unbroken.end { unbroken.start } else { place };
                (free, unbroken) = (free + 1, first..place + 1);
                if unbroken.len() == wish.count() {
                    return Some(Some(Award::new(nth, first)));
                }
            }
            // A verdict can state only lanes that follow each other in the wish. To pass over the wish would be unfair to it.
            (free >= wish.count()).then_some(None)
        });
        self.spare_look_ups = self.spare_look_ups.min(look_ups.unwrap_or(0));
        let grant = best.flatten()?;
        let Area { span, lanes } = grant.of(take)?.area;
        for (page, (start, end)) in span.pages().map(|(page, span)| (page, span.offsets())) {
            let page = mark(self, page);
            self.note(page, lanes.iter().map(|lane| Event::Taken { lane: lane.number(), end, start }));
        }
        Some(grant)
    }

    /// Notes a row, and returns whether its signer is still within its caps. A client that has counted a page's rows relies
    /// only on the cap since its read. The window's is there to slow a flood.
    fn add(&mut self, resource: &Resource, entry: &Entry, read_height: Height) -> bool {
        let (page, holder, section) = (self.mark(resource, entry.page), entry.holder, entry.section());
        let (noted, mut count) = (self.pages.entry(page).or_default(), 1);
        if let Some(&event @ Event::Rows { count: before, .. }) =
            noted.range(rows(holder, section, 0)..=rows(holder, section, u16::MAX)).next()
        {
            noted.remove(&event);
            self.pending.push(Footprint { page, event });
            count = before.saturating_add(1);
        }
        let freeing = match entry.fact {
            Fact::Claim { hold, .. } | Fact::Given { hold, .. } => {
                hold.map(|hold| Event::held_until(hold.lapse))
            }
            Fact::Amendment { edit: Edit::Release(_) | Edit::Vacate(_), .. } | Fact::Eviction => {
                Some(Event::Freed)
            }
            Fact::Amendment { .. } => None,
        };
        self.note(page, freeing.into_iter().chain([rows(holder, section, count)]));
        let in_window = || match self.first_page {
            Some(first) if first.mark == page && section == OWN_ROWS => first.own_rows,
            _ => Since::window_began(self.window, entry.position.height, self.in_window(page))
                .count_rows(holder, section),
        };
        let since_read =
            || Since { block: None, ..self.since(read_height, page) }.count_rows(holder, section);
        let fits = |earlier: usize, times| usize::from(count) + earlier <= times * self.limits.window_rows;
        section == Section::Evictions || {
            let in_window = in_window();
            fits(in_window, 1)
                || entry.protocol.has(Rule::RowsSinceRead)
                    && fits(in_window, READS_IN_WINDOW)
                    && fits(since_read(), 1)
        }
    }
}
