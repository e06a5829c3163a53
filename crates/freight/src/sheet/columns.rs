//! Which of a sheet's columns reach the facility's owner. That may be a rival, and an export has rates and margins. So a column is
//! shared only if its sender has named it. One that is named private is kept for the sender's own firm.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::error::{quoted, require};
use crate::model::same::folded_column;
use crate::sheet::dates::DateOrder;
use crate::{Details, Error};

/// What a sender has said of a sheet's columns.
#[derive(Clone, Copy, Default)]
pub struct Choices<'a> {
    pub share: &'a [String],
    pub private: &'a [String],
    pub ignore: &'a [String],
    /// The heading of each field that the sheet has under another name.
    pub headings: Option<&'a BTreeMap<String, String>>,
    pub date_order: Option<DateOrder>,
    /// Whether each row is a stop.
    pub has_stops: bool,
}

/// The columns that are not fields of a request, as the header spells them.
#[derive(Default)]
pub struct Columns {
    pub shared: Vec<String>,
    pub private: Vec<String>,
    pub left_out: Vec<String>,
    /// The folded names of those that are not shared.
    pub withheld: Arc<BTreeSet<String>>,
    /// The folded names of all of the sheet's columns, and `load_type` if one of them has that.
    pub all: Arc<BTreeSet<String>>,
}

pub fn folded(names: &[String]) -> BTreeSet<String> {
    names.iter().map(|name| folded_column(name)).collect()
}

impl Choices<'_> {
    /// The heading that the sender has given for `field`.
    pub fn heading(&self, field: &str) -> Option<&str> {
        self.headings?.get(field).map(|heading| heading.trim())
    }
}

impl Columns {
    /// `others` are those of the `header` that are not fields.
    pub fn new<'a>(
        header: impl IntoIterator<Item = &'a str>,
        others: impl IntoIterator<Item = &'a str>,
        choices: Choices,
    ) -> Result<Self, Error> {
        let all = BTreeSet::from_iter(header.into_iter().map(folded_column));
        for name in choices.share.iter().chain(choices.ignore) {
            require!(
                all.contains(&folded_column(name)),
                "the sheet has no column {} to share or ignore",
                quoted(name)
            );
        }
        let (wanted, kept) = (folded(choices.share), folded(choices.private));
        for name in choices.private {
            require!(
                all.contains(&folded_column(name)),
                "the sheet has no column {} to keep private",
                quoted(name)
            );
            require!(
                !wanted.contains(&folded_column(name)),
                "the column {} cannot be both shared and private",
                quoted(name)
            );
        }
        let (shared, rest): (Vec<_>, Vec<_>) =
            others.into_iter().map(str::to_owned).partition(|name| wanted.contains(&folded_column(name)));
        let withheld = folded(&rest).into();
        let (private, left_out) = rest.into_iter().partition(|name| kept.contains(&folded_column(name)));
        Ok(Self { shared, private, left_out, withheld, all: all.into() })
    }

    /// The folded names of all that are not fields.
    pub fn others(&self) -> BTreeSet<String> {
        &folded(&self.shared) | &self.withheld
    }

    /// A digit for each of the [others](Self::others): 1 if it is shared, and 2 if it is private.
    pub fn fates(&self) -> String {
        let [shared, private] = [&self.shared, &self.private].map(|names| folded(names));
        let fate = |name| {
            if shared.contains(&name) {
                '1'
            } else if private.contains(&name) {
                '2'
            } else {
                '0'
            }
        };
        self.others().into_iter().map(fate).collect()
    }

    /// What to share, and what to keep private, so that the columns have those [`fates`](Self::fates).
    pub fn chosen_by(&self, fates: &str) -> [Vec<String>; 2] {
        let all = || self.others().into_iter().zip(fates.chars());
        ['1', '2'].map(|wanted| all().filter(|(_, fate)| *fate == wanted).map(|(name, _)| name).collect())
    }

    /// What may be sealed to the owner of the `cells` of one row, and what is sealed to the broker alone.
    pub fn split(&self, mut cells: Details) -> [Details; 2] {
        [&self.shared, &self.private]
            .map(|names| names.iter().filter_map(|name| cells.remove_entry(name)).collect())
    }
}
