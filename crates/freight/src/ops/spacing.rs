//! Names that differ only in spacing, which people would take for each other.

use proofs::claims::Page;
use proofs::row::Row;

use crate::json::from_row;
use crate::model::name::Name;
use crate::model::old_keys;
use crate::ops::run::Run;
use crate::ops::site::StoredEntry;
use crate::{Error, Freight};

impl Freight {
    /// Refuses to make the facility `id`, or a trailer with its first `run`, beside one whose name differs only in spacing.
    pub(crate) async fn check_spacing(&self, id: &Name, run: Option<Page>) -> Result<(), Error> {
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
