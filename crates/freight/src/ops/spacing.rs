//! Names that differ only in spacing, which people would take for each other.

use client::Tx;
use proofs::Hash;
use proofs::claims::{self, Kind, PUBLICATIONS_MAX, Page};
use proofs::codec::List;
use proofs::row::Row;

use crate::json::from_row;
use crate::model::name::Name;
use crate::model::old_keys;
use crate::ops::run::Run;
use crate::ops::site::StoredEntry;
use crate::{Error, Freight};

/// A name that stands for every way to put spaces into `unspaced`. It has no letter or digit, so no facility or trailer has it.
fn any_spacing_of(unspaced: &claims::Name) -> claims::Name {
    let digest = Hash::of("spacing", unspaced).0;
    let digits = digest[..16].iter().flat_map(|byte| [byte >> 4, byte & 15]);
    let label = String::from_iter(digits.map(|digit| char::from(b"!$&()*+,-:;<=>@_"[usize::from(digit)])));
    claims::Name::new(unspaced.kind, &label).expect("it is short and printable")
}

impl Freight {
    /// The deeds with which `tx` makes the facility `id`, or a trailer with its first `run`. It then conflicts with the making
    /// of any name that differs only in spacing, and its next attempt finds that name.
    pub(crate) async fn deeds_for(
        &self,
        tx: &Tx,
        id: &Name,
        run: Option<Page>,
    ) -> Result<List<claims::Name, PUBLICATIONS_MAX>, Error> {
        self.check_spacing(id, run).await?;
        let name = id.of_kind(run.map_or(Kind::Facility, |_| Kind::Trailer));
        let unspaced =
            claims::Name::new(name.kind, &id.folded().replace(' ', "")).expect("a name is not all spaces");
        let spaced = any_spacing_of(&unspaced);
        if name == unspaced {
            tx.depend_on_key(&spaced.deed_key());
            return Ok(List::first_of([name]));
        }
        tx.depend_on_key(&unspaced.deed_key());
        let is_first = !tx.was_written(&spaced.deed_key()).await?;
        Ok(List::first_of([name].into_iter().chain(is_first.then_some(spaced))))
    }

    /// Refuses to make the facility `id`, or a trailer with its first `run`, beside one whose name differs only in spacing.
    async fn check_spacing(&self, id: &Name, run: Option<Page>) -> Result<(), Error> {
        let alike = |row: &Row| {
            let other = match run {
                None => Name::new("facility", &from_row::<StoredEntry>(row)?.id).ok()?,
                Some(_) => Run::parse(row)?.trailer,
            };
            id.differs_only_in_spaces(&other).then_some((other, ()))
        };
        let old = run.map_or_else(old_keys::facilities, old_keys::runs);
        match self.listed(&old, run, alike).await?.0.first() {
            Some((other, owner, ())) => Err(Error::Conflict(format!(
                "{id} differs only in spacing from {other}, which {owner} owns. Use that spelling, or another name"
            ))),
            None => Ok(()),
        }
    }
}
