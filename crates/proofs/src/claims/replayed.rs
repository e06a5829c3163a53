//! A page's sheet and view, kept so that a later read replays only its new rows.

use super::{Entry, Fact, PageRows, View};
use crate::Time;

#[derive(Clone, Debug)]
pub struct Replayed {
    sheet: PageRows,
    /// Always `sheet.at(time)`.
    view: View,
    time: Time,
    has_holds: bool,
}

fn is_hold(entry: &Entry) -> bool {
    matches!(entry.fact.claim(), Some((_, Some(_), _)))
}

impl Replayed {
    pub fn new(sheet: PageRows, time: Time) -> Self {
        Self { view: sheet.at(time), has_holds: sheet.counted().iter().any(is_hold), sheet, time }
    }

    /// The page with the rows that have been `added`, as of `time`. There is none unless they all follow the sheet's.
    pub fn with(mut self, mut added: Vec<Entry>, time: Time) -> Option<Self> {
        added.sort_by_key(|entry| entry.position);
        let known = self.sheet.counted().len();
        added.into_iter().try_for_each(|entry| self.sheet.push(entry))?;
        let added = &self.sheet.counted()[known..];
        self.has_holds |= added.iter().any(is_hold);
        // A later claim changes no earlier one. An amendment or a lapse may let any queued claim stand.
        let only_claims = added.iter().all(|entry| matches!(entry.fact, Fact::Claim { .. }));
        if only_claims && (!self.has_holds || time == self.time) {
            added.iter().for_each(|entry| self.view.push(entry, self.sheet.owner, time));
        } else {
            self.view = self.sheet.at(time);
        }
        Some(Self { time, ..self })
    }

    pub fn sheet(&self) -> &PageRows {
        &self.sheet
    }

    pub fn view(&self) -> &View {
        &self.view
    }
}
