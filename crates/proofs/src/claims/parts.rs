//! Dealing out the amendments of one booking of version 1 that has several parts.
//!
//! Version 1 let a broker hold thousands of separate cells under one id, and one row amends them all. If each part kept
//! each row, a reader's time and memory would grow as parts times rows, and a rival chooses both.

use std::collections::BTreeMap;

use super::grid::Grid;
use super::keys::Party;
use super::{Area, Edit, Entry, Fact, Lane};

/// For each of `parts`, the `rows` that bear on it, by position. A release is cut down to what it takes from the part.
/// The first part gets every note, and the others get each party's last.
pub(super) fn deal(parts: &[&Area], rows: &[&Entry]) -> Vec<Vec<Entry>> {
    let mut by_lane = BTreeMap::<Lane, Vec<usize>>::new();
    for (nth, part) in parts.iter().enumerate() {
        part.lanes.iter().for_each(|lane| by_lane.entry(lane).or_default().push(nth));
    }
    let last_note = |party| Some(rows.iter().rfind(|row| row.is_note() && row.party() == party)?.position);
    let last_notes = [Party::Holder, Party::Owner].map(last_note);
    let (mut dealt, mut released) = (vec![Vec::new(); parts.len()], Grid::default());
    for &row in rows {
        let Fact::Amendment { by, target, ref edit } = row.fact else { continue };
        let reach = match edit {
            Edit::Note(_) if last_notes.contains(&Some(row.position)) => parts.len(),
            Edit::Note(_) => 1,
            Edit::Release(None) if !by_lane.is_empty() => {
                by_lane.clear();
                parts.len()
            }
            Edit::Release(Some(area)) => {
                let Some(area) = row.page.clip(area) else { continue };
                for (nth, cut) in cuts(parts, &by_lane, &released, &area) {
                    let fact = Fact::Amendment { by, target, edit: Edit::Release(Some(cut)) };
                    dealt[nth].push(Entry { fact, ..*row });
                }
                released.cover(&[area]);
                0
            }
            Edit::Release(None) | Edit::Confirm | Edit::Vacate(_) => 0,
        };
        dealt[..reach].iter_mut().for_each(|its| its.push(row.clone()));
    }
    dealt
}

/// The part of `release` that lies in each of `parts`, where that has any minute which is not yet `released`.
fn cuts(
    parts: &[&Area],
    by_lane: &BTreeMap<Lane, Vec<usize>>,
    released: &Grid,
    release: &Area,
) -> Vec<(usize, Area)> {
    let (asked, mut cuts) = (release.span, BTreeMap::<_, Vec<Lane>>::new());
    for lane in release.lanes.iter().filter(|lane| !released.has_all(asked, *lane)) {
        for &nth in by_lane.get(&lane).into_iter().flatten() {
            if let Some(span) = asked.intersection(parts[nth].span).filter(|it| !released.has_all(*it, lane))
            {
                cuts.entry((nth, span)).or_default().push(lane);
            }
        }
    }
    cuts.into_iter()
        .map(|((nth, span), lanes)| (nth, Area { span, lanes: lanes.into_iter().collect() }))
        .collect()
}
