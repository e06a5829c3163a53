//! Names that differ only in spacing, which people would take for each other.

use client::{At, Tx};
use futures::future::try_join;
use proofs::claims::{self, Kind, PUBLICATIONS_MAX, Page};
use proofs::codec::List;
use proofs::row::Row;
use proofs::{Folder, Hash, Key, Rule};

use crate::fetch::site::line_of;
use crate::json::from_row;
use crate::model::name::Name;
use crate::model::old_keys;
use crate::model::site::StoredEntry;
use crate::replay::run::CheckedTrailerRun;
use crate::{Error, Freight};

const ROWS_A_READ: usize = 4;

/// A name that stands for every way to put spaces into `unspaced`. It has no letter or digit, so no facility or trailer has it.
fn any_spacing_of(unspaced: &claims::Name) -> claims::Name {
    let digest = Hash::of("spacing", unspaced).0;
    let digits = digest[..16].iter().flat_map(|byte| [byte >> 4, byte & 15]);
    let label = String::from_iter(digits.map(|digit| char::from(b"!$&()*+,-:;<=>@_"[usize::from(digit)])));
    claims::Name::new(unspaced.kind, &label).expect("it is short and printable")
}

impl Freight {
    /// The deeds with which `tx` makes the facility `id`, or a trailer with its first `run`. It then conflicts with the making
    /// of any name that differs only in spacing, and its next attempt finds that name. In a log that has only ever had
    /// such deeds, two that are absent show that there is no such name.
    pub(crate) async fn deeds_for(
        &self,
        tx: &Tx,
        id: &Name,
        run: Option<Page>,
    ) -> Result<List<claims::Name, PUBLICATIONS_MAX>, Error> {
        let name = id.of_kind(run.map_or(Kind::Facility, |_| Kind::Trailer));
        let unspaced =
            claims::Name::new(name.kind, &id.folded().replace(' ', "")).expect("a name is not all spaces");
        let spaced = any_spacing_of(&unspaced);
        let (has_unspaced, has_spaced) =
            try_join(tx.was_written(&unspaced.deed_key()), tx.was_written(&spaced.deed_key())).await?;
        let genesis = self.client().genesis();
        let deeds_tell = genesis.registry().protocol().has(Rule::SpacingDeeds) && !genesis.follows_another();
        if has_spaced || has_unspaced && name != unspaced || !deeds_tell {
            self.check_spacing(id, run).await?;
        }
        let takes_spaced = name != unspaced && !has_spaced;
        Ok(List::first_of([name].into_iter().chain(takes_spaced.then_some(spaced))))
    }

    /// Refuses to make the facility `id`, or a trailer with its first `run`, beside one whose name differs only in spacing.
    async fn check_spacing(&self, id: &Name, run: Option<Page>) -> Result<(), Error> {
        let alike = |row: &Row| {
            let other = match run {
                None => Name::new("facility", &from_row::<StoredEntry>(row)?.id).ok()?,
                Some(_) => CheckedTrailerRun::parse(row)?.trailer,
            };
            id.differs_only_in_spaces(&other).then_some((other, ()))
        };
        let old = run.map_or_else(old_keys::facilities, old_keys::runs);
        let new = run.map_or(Kind::Facility, |_| Kind::Trailer).listings(run);
        let (snapshot, unspaced) = (self.snapshot().await?, id.folded().replace(' ', ""));
        let (old, new) =
            try_join(self.near_spacings(&old, &unspaced), self.near_spacings(&new, &unspaced)).await?;
        let lines = old.iter().chain(&new).filter_map(|row| line_of(row, alike)).collect();
        match self.owned(&snapshot, lines, run).await?.first() {
            Some((other, owner, ())) => Err(Error::Conflict(format!(
                "{id} differs only in spacing from {other}, which {owner} owns. Use that spelling, or another name"
            ))),
            None => Ok(()),
        }
    }

    /// Some rows of a `list`, among which are those of every spacing of `unspaced`. Each read skips to the next spacing that
    /// could follow the last row, so the reads grow with the name's length, and not with the list's.
    async fn near_spacings(&self, list: &Folder, unspaced: &str) -> Result<Vec<Row>, Error> {
        let (client, mut rows, mut last) = (self.client(), Vec::new(), None::<Key>);
        let at = At::AtLeast(client.tip().height.max(self.floor()));
        while let Some(next) = first_spacing(unspaced, last.as_ref().map_or("", Key::name), false) {
            let before = Key::new(&format!("{list}{}", just_before(&next))).expect("a name is short");
            let after = last.filter(|last| last.name() > before.name()).unwrap_or(before);
            let page = client.page(list, Some(&after), at, ROWS_A_READ).await?;
            rows.extend(page.rows);
            last = page.next;
            if last.is_none() {
                break;
            }
        }
        Ok(rows)
    }
}

/// The first way to put single spaces between the bytes of `rest` whose rows in a list may come after the name `last`. A
/// row's name is a label, and then perhaps two spaces and its owner.
fn first_spacing(rest: &str, last: &str, may_space: bool) -> Option<String> {
    if rest.is_empty() {
        return (last < "  \u{7f}").then(String::new);
    }
    let (letter, after) = rest.split_at(1);
    let options = may_space.then_some((" ", rest, false)).into_iter().chain([(letter, after, true)]);
    options.into_iter().find_map(|(start, rest, may_space)| {
        let last = last.strip_prefix(start).or((last < start).then_some(""))?;
        Some(start.to_owned() + &first_spacing(rest, last, may_space)?)
    })
}

/// A name that comes before `label`, with no label between the two.
fn just_before(label: &str) -> String {
    let (start, end) = label.split_at(label.len() - 1);
    let lower = (0..end.as_bytes()[0]).rfind(|byte| *byte != b'/').expect("a label ends with no space");
    format!("{start}{}\u{a1}", char::from(lower))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn skipping_passes_over_no_spacing() {
        let spacings = ["a 0 !", "a 0!", "a0 !", "a0!"];
        let mut names = vec![String::new()];
        for nth in 0..20_000 {
            names.extend([" ", "!", "0", "a", "b"].map(|letter| format!("{}{letter}", names[nth])));
        }
        for last in &names {
            let first = spacings.into_iter().find(|each| *last < format!("{each}  \u{7f}"));
            assert_eq!(first_spacing("a0!", last, false).as_deref(), first, "after {last:?}");
            for each in spacings {
                assert_eq!(*last < just_before(each), last.as_str() < each, "{last:?} and {each:?}");
            }
        }
        assert!(Key::new(&format!("list/{}", just_before("a0"))).is_ok());
    }
}
