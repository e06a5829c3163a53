//! The rows of one page that count. Every reader starts here, so all agree on what a flood leaves out.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::keys::{Party, Position};
use super::{Area, Edit, Entry, Fact, Page, Tag, Target};
use crate::{BrokerId, Rule};

/// Room for so many rows is made before it is known that they are all of one page.
const PRESIZED_ROWS_MAX: usize = 256;

/// What bounds a flood, for each page, holder and signing party.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// Readers count only this many rows since the holder's last bulk eviction.
    pub counted_rows: usize,
    /// Seats let this many rows be added from a transaction's read up to its commit. Before protocol version 4, that was all
    /// that a whole window could have.
    pub window_rows: usize,
}

impl Limits {
    pub const PROTOCOL: Self = Self { counted_rows: 16_384, window_rows: 2048 };
}

/// Cells or pallets that version 1 booked. They count as a claim that is earlier than all others.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Old {
    pub holder: BrokerId,
    pub tag: Tag,
    pub area: Area,
    /// Whether they may have been booked with another broker than the resource's owner, which then cannot release them. In
    /// their page, a bulk eviction of version 2 is void. A later one spares them, and starts no new count, since that would
    /// let keepers hide their holders' own releases.
    pub is_inherited: bool,
}

/// One page of one resource, or one holder's copies of that. Clones share their rows.
#[derive(Clone, Debug)]
pub struct PageRows {
    pub(super) owner: BrokerId,
    pub(super) page: Page,
    pub(super) old: Vec<Old>,
    /// By position.
    pub(super) counted: Arc<Vec<Entry>>,
    pub(super) limits: Limits,
    accounts: BTreeMap<BrokerId, Account>,
    inherited: BTreeSet<(BrokerId, Target)>,
}

/// One holder's rows since its last bulk eviction.
#[derive(Clone, Debug, Default)]
struct Account {
    evicted: Option<Position>,
    old: usize,
    /// By [`Party`].
    rows: [usize; 2],
    has_flooded: bool,
}

impl PageRows {
    /// `entries` may come in any order, and whatever is not on `page` is left out. They must be all of the page's rows at
    /// some height, but for any that precede a bulk eviction of their holder, or are past [`Limits::counted_rows`]
    /// plus the holder's `old` claims. Beside an [inherited](Old::is_inherited) claim, the former are needed too.
    pub fn new(
        owner: BrokerId,
        page: Page,
        entries: impl IntoIterator<Item = Entry>,
        old: impl IntoIterator<Item = Old>,
    ) -> Self {
        Self::within(Limits::PROTOCOL, owner, page, entries, old)
    }

    /// The same under other limits, which a model can reach.
    pub fn within(
        limits: Limits,
        owner: BrokerId,
        page: Page,
        entries: impl IntoIterator<Item = Entry>,
        old: impl IntoIterator<Item = Old>,
    ) -> Self {
        let (old, (counted, accounts, inherited)) = (Vec::from_iter(old), Default::default());
        Self { owner, page, old, counted, limits, accounts, inherited }.filled(entries)
    }

    /// The same page by other `entries` and `old` claims, such as one holder's. What is inherited here is so there too.
    pub fn retold(
        &self,
        entries: impl IntoIterator<Item = Entry>,
        old: impl IntoIterator<Item = Old>,
    ) -> Self {
        let (old, inherited, (counted, accounts)) =
            (Vec::from_iter(old), self.inherited.clone(), Default::default());
        Self { old, counted, accounts, inherited, ..*self }.filled(entries)
    }

    fn filled(mut self, entries: impl IntoIterator<Item = Entry>) -> Self {
        let (page, booking) = (self.page, |old: &Old| (old.holder, Target::Old(old.tag)));
        self.old.retain_mut(|old| page.clip(&old.area).map(|area| old.area = area).is_some());
        self.inherited.extend(self.old.iter().filter(|old| old.is_inherited).map(booking));
        for old in &mut self.old {
            old.is_inherited = self.inherited.contains(&booking(old));
            self.accounts.entry(old.holder).or_default().old += 1;
        }
        let entries = entries.into_iter();
        let mut counted = Vec::with_capacity(entries.size_hint().1.unwrap_or(0).min(PRESIZED_ROWS_MAX));
        counted.extend(entries.filter(|entry| entry.page == page));
        counted.sort_by_key(|entry| entry.position);
        counted.dedup_by_key(|entry| entry.position);
        counted.retain(|entry| self.count(entry));
        Self { counted: counted.into(), ..self }
    }

    /// Takes in the page's next row, and returns whether it counts.
    fn count(&mut self, entry: &Entry) -> bool {
        let account = self.accounts.entry(entry.holder).or_default();
        match entry.fact {
            Fact::Eviction if self.inherited.is_empty() => *account = Account::default(),
            Fact::Eviction if entry.protocol.has(Rule::SweepsBesideInherited) => {}
            Fact::Eviction => return false,
            // A void release uses up room, since keepers count it when they cut a flood short.
            Fact::Amendment { by: Party::Owner, target, edit: Edit::Release(_) } => {
                return account.count(entry, self.limits)
                    && !self.inherited.contains(&(entry.holder, target));
            }
            _ => return account.count(entry, self.limits),
        }
        account.evicted = Some(entry.position);
        true
    }

    /// Takes in one more row, unless it is of another page or does not follow those that count.
    pub(super) fn push(&mut self, entry: Entry) -> Option<()> {
        let follows = self.counted.last().is_none_or(|last| last.position < entry.position);
        (entry.page == self.page && follows).then(|| {
            if self.count(&entry) {
                Arc::make_mut(&mut self.counted).push(entry);
            }
        })
    }

    pub fn page(&self) -> Page {
        self.page
    }

    /// The claims that protocol version 1 left.
    pub fn old(&self) -> &[Old] {
        &self.old
    }

    /// The rows that count, by position.
    pub fn counted(&self) -> &[Entry] {
        &self.counted
    }

    /// How many more of `party`'s rows about `holder` will count.
    pub fn rows_left(&self, holder: BrokerId, party: Party) -> usize {
        let old = self.accounts.get(&holder).filter(|_| party == Party::Holder).map_or(0, |it| it.old);
        (self.limits.counted_rows + old).saturating_sub(self.rows(holder, party))
    }

    pub(super) fn rows(&self, holder: BrokerId, party: Party) -> usize {
        self.accounts.get(&holder).map_or(0, |account| account.rows[party as usize])
    }

    /// The holders that have signed more rows than count. Their takes can still displace others' wishes.
    pub fn flooders(&self) -> BTreeSet<BrokerId> {
        self.accounts.iter().filter(|(_, account)| account.has_flooded).map(|(holder, _)| *holder).collect()
    }

    /// The last bulk eviction of `holder`. Nothing before that is live, unless it is inherited.
    pub fn evicted(&self, holder: BrokerId) -> Option<Position> {
        self.accounts.get(&holder)?.evicted
    }
}

impl Account {
    /// Takes in the holder's next claim or amendment, and returns whether it counts.
    fn count(&mut self, entry: &Entry, limits: Limits) -> bool {
        let (rows, is_own) = (&mut self.rows[entry.party() as usize], entry.party() == Party::Holder);
        let counts = *rows < limits.counted_rows + if is_own { self.old } else { 0 };
        *rows += usize::from(counts);
        self.has_flooded |= is_own && !counts;
        counts
    }
}
