//! The rows of one page that count. Every reader starts here, so all agree on what a flood leaves out.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::keys::{Party, Position};
use super::{Area, Edit, Entry, Fact, Page, Tag, Target};
use crate::BrokerId;

/// What bounds a flood, for each page, holder and signing party.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// Readers count only this many rows since the holder's last bulk eviction.
    pub counted_rows: usize,
    /// Seats let this many rows be added within the window.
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
    /// Whether they may have been booked with another broker than the resource's owner, which then cannot release them. No
    /// bulk eviction counts in their page, since that would also hide their holders' own releases.
    pub is_inherited: bool,
}

/// One page of one resource, or one holder's copies of that. Clones share their rows.
#[derive(Clone, Debug)]
pub struct Sheet {
    pub(super) owner: BrokerId,
    pub(super) page: Page,
    pub(super) old: Vec<Old>,
    /// By position.
    pub(super) counted: Arc<Vec<Entry>>,
    pub(super) limits: Limits,
    accounts: BTreeMap<BrokerId, Account>,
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

impl Sheet {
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
        let clipped = |old: Old| Some(Old { area: page.clip(&old.area)?, ..old });
        let mut old = Vec::from_iter(old.into_iter().filter_map(clipped));
        let mut accounts = BTreeMap::<_, Account>::new();
        old.iter().for_each(|each| accounts.entry(each.holder).or_default().old += 1);

        let inherited = old.iter().filter(|it| it.is_inherited).map(|it| (it.holder, Target::Old(it.tag)));
        let inherited = BTreeSet::from_iter(inherited);
        old.iter_mut().for_each(|it| it.is_inherited = inherited.contains(&(it.holder, Target::Old(it.tag))));
        let is_void = |entry: &Entry| match entry.fact {
            Fact::Eviction => !inherited.is_empty(),
            Fact::Amendment { by: Party::Owner, target, edit: Edit::Release(_) } => {
                inherited.contains(&(entry.holder, target))
            }
            _ => false,
        };
        let mut counted = Vec::from_iter(entries.into_iter().filter(|entry| entry.page == page));
        counted.sort_by_key(|entry| entry.position);
        counted.dedup_by_key(|entry| entry.position);
        counted.retain(|entry| entry.fact != Fact::Eviction || !is_void(entry));
        // A void release uses up room, since keepers count it when they cut a flood short.
        counted.retain(|entry| {
            accounts.entry(entry.holder).or_default().count(entry, limits) && !is_void(entry)
        });
        Self { owner, page, old, counted: counted.into(), limits, accounts }
    }

    /// Takes in one more row, unless it is of another page or does not follow those that count.
    pub(super) fn push(&mut self, entry: Entry) -> Option<()> {
        let follows = self.counted.last().is_none_or(|last| last.position < entry.position);
        (entry.page == self.page && follows).then(|| {
            if self.accounts.entry(entry.holder).or_default().count(&entry, self.limits) {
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

    /// The last bulk eviction of `holder`. Nothing before that is live.
    pub fn evicted(&self, holder: BrokerId) -> Option<Position> {
        self.accounts.get(&holder)?.evicted
    }
}

impl Account {
    /// Takes in the holder's next row, and returns whether it counts.
    fn count(&mut self, entry: &Entry, limits: Limits) -> bool {
        if entry.fact == Fact::Eviction {
            *self = Self { evicted: Some(entry.position), ..Self::default() };
            return true;
        }
        let (rows, is_own) = (&mut self.rows[entry.party() as usize], entry.party() == Party::Holder);
        let counts = *rows < limits.counted_rows + if is_own { self.old } else { 0 };
        *rows += usize::from(counts);
        self.has_flooded |= is_own && !counts;
        counts
    }
}
