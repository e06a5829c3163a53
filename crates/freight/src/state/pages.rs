//! The pages that were replayed lately, so that a busy or flooded page costs a reader little more than its new rows.
//!
//! A caller brings the rows that it has had proved, and gets the replay of exactly those. What is kept only saves work.

use std::sync::Arc;

use parking_lot::Mutex;
use proofs::Time;
use proofs::claims::{Entry, Page, PageRows, Replayed, Resource};
use proofs::row::Row;

use crate::cache::Cache;
use crate::replay::by_tag::ByTag;

/// A row takes about 600 bytes here. When the newer half has this many, the older half is dropped.
const HALF_ROWS_MAX: usize = 32 << 10;
/// A page costs as much as this many rows.
const PAGE_ROWS: usize = 16;
/// A page that has fewer rows is quicker to replay afresh.
const KEPT_ROWS_MIN: usize = 4;

#[derive(Default)]
pub struct Pages(Cache<(Resource, Page), Slot, HALF_ROWS_MAX>);

type Slot = Arc<Mutex<Option<(Arc<[Row]>, Replayed, ByTag)>>>;

/// What `rows` add to those that are `known`, unless they lack any of those. Both are in order of key.
fn added(known: &Arc<[Row]>, rows: &Arc<[Row]>) -> Option<Vec<Entry>> {
    if Arc::ptr_eq(known, rows) {
        return Some(Vec::new());
    }
    let mut known = known.iter().peekable();
    let added = Vec::from_iter(Entry::parse_all(rows.iter().filter(|row| known.next_if_eq(row).is_none())));
    known.next().is_none().then_some(added)
}

impl Pages {
    /// The replay at `time` of `rows`, which are those of one page with no claim of version 1.
    pub fn replay(
        &self,
        resource: &Resource,
        page: Page,
        rows: &Arc<[Row]>,
        time: Time,
    ) -> (Replayed, ByTag) {
        let afresh =
            || Replayed::new(PageRows::new(resource.owner, page, Entry::parse_all(rows.iter()), []), time);
        if !(KEPT_ROWS_MIN..HALF_ROWS_MAX).contains(&rows.len()) {
            return (afresh(), ByTag::default());
        }
        let slot = self.0.weigh((resource.clone(), page), |_| PAGE_ROWS + rows.len());
        let kept = &mut *slot.lock();
        let by_tag =
            kept.as_ref().filter(|(known, ..)| known.len() == rows.len()).map(|(.., by_tag)| by_tag.clone());
        let extended = kept.take().and_then(|(known, replayed, _)| replayed.with(added(&known, rows)?, time));
        let by_tag = by_tag.filter(|_| extended.is_some());
        let replayed = extended.unwrap_or_else(afresh);
        let by_tag = by_tag.unwrap_or_else(|| ByTag::of(replayed.view()));
        *kept = Some((rows.clone(), replayed.clone(), by_tag.clone()));
        (replayed, by_tag)
    }
}

#[cfg(test)]
mod tests {
    use fixtures::claims::{area, dock, page};
    use proofs::claims::{Edit, Fact, Hold, Party, Position, Tag, Target};
    use proofs::{BrokerId, Height, Value, codec};
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn row(height: u64, random: &mut impl RngExt) -> Row {
        let position = |height| Position { height: Height(height), ..Position::default() };
        let (start, lane) = (random.random_range(0..600), random.random_range(0..3));
        let hold = Hold { lapse: Time(height + random.random_range(1..9)), confirmer: Party::Holder };
        let claim = |hold| Fact::Claim { tag: Tag::default(), hold, area: area(start..start + 60, [lane]) };
        let target = Target::Claim(position(random.random_range(0..height)));
        let fact = match random.random_range(0..100) {
            0 => Fact::Eviction,
            1 => claim(Some(hold)),
            2..20 => Fact::Amendment { by: Party::Holder, target, edit: Edit::Release(None) },
            _ => claim(None),
        };
        let (holder, time) = (BrokerId(random.random_range(1..3)), Time(height));
        let value = Value::new(codec::encode(&(time, &fact))).ok();
        let key = Entry {
            page: page(0),
            holder,
            position: position(height),
            time,
            fact,
            protocol: proofs::Protocol::V2,
        }
        .key(&dock());
        Row { key, value, writer: Default::default(), position: Default::default() }
    }

    #[test]
    fn readers_at_any_heights_in_any_order_get_what_a_whole_replay_gives() {
        for seed in 0..200 {
            let (random, pages) = (&mut rand::rngs::StdRng::seed_from_u64(seed), Pages::default());
            let log = Vec::from_iter((1..=80).map(|height| row(height, random)));
            for tip in 10..log.len() {
                let height = tip - random.random_range(0..3);
                let (mut rows, time) =
                    (log[..height].to_vec(), Time(height as u64 + random.random_range(0..2)));
                rows.sort_by(|a, b| a.key.cmp(&b.key));
                let sheet = PageRows::new(dock().owner, page(0), Entry::parse_all(rows.iter()), []);
                let (kept, by_tag) = pages.replay(&dock(), page(0), &rows.into(), time);
                assert_eq!(
                    by_tag.find(kept.view(), &[Tag::default()].into()).len(),
                    kept.view().claims().len()
                );
                assert_eq!(
                    (kept.sheet().counted(), kept.view()),
                    (sheet.counted(), &sheet.at(time)),
                    "seed {seed}"
                );
            }
        }
    }
}
