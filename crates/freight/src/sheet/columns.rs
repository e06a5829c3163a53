//! Which of a sheet's columns reach the facility's owner. That may be a rival, and an export has rates and margins. So a column is
//! shared only if its sender has named it.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::error::{quoted, require};
use crate::model::same::folded_column;
use crate::{Details, Error};

/// What a sender has said of the columns that are not fields of a request.
#[derive(Clone, Copy, Default)]
pub struct Choices<'a> {
    pub share: &'a [String],
    pub ignore: &'a [String],
}

/// Those columns, as the header spells them.
#[derive(Default)]
pub struct Columns {
    pub shared: Vec<String>,
    pub left_out: Vec<String>,
    /// The folded names of the one and of the other.
    folded: BTreeSet<String>,
    pub withheld: Arc<BTreeSet<String>>,
}

pub fn folded(names: &[String]) -> BTreeSet<String> {
    names.iter().map(|name| folded_column(name)).collect()
}

impl Columns {
    /// `others` are those of the `header` that are not fields.
    pub fn new<'a>(
        header: impl IntoIterator<Item = &'a str>,
        others: impl IntoIterator<Item = &'a str>,
        choices: Choices,
    ) -> Result<Self, Error> {
        let known = BTreeSet::from_iter(header.into_iter().map(folded_column));
        for name in choices.share.iter().chain(choices.ignore) {
            require!(
                known.contains(&folded_column(name)),
                "the sheet has no column {} to share or ignore",
                quoted(name)
            );
        }
        let wanted = folded(choices.share);
        let (shared, left_out): (Vec<_>, Vec<_>) =
            others.into_iter().map(str::to_owned).partition(|name| wanted.contains(&folded_column(name)));
        Ok(Self { folded: wanted, withheld: folded(&left_out).into(), shared, left_out })
    }

    /// What may be sealed to the owner, of the `cells` of one row.
    pub fn details(&self, mut cells: Details) -> Details {
        cells.retain(|name, _| self.folded.contains(&folded_column(name)));
        cells
    }
}
