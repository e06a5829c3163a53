//! Who first made a facility or a run under protocol version 1.
//!
//! Version 1 let a stolen key delete a plan and its deed, and a rival then write either or both again. The present rows
//! name that rival as the owner, and only their histories show the maker. No load is sealed to such a rival.

use client::Snapshot;
use proofs::claims::Page;
use proofs::read::ProvenRow;
use proofs::registry::Sharing;
use proofs::row::Row;
use proofs::{BrokerId, Key, Value};

use crate::frozen::Era;
use crate::name::Name;
use crate::owner::Title;
use crate::{Error, Freight};

/// The value of an imported deed whose export could not show who first wrote it.
const DOUBTED: &[u8] = br#"{"doubted":true}"#;

#[derive(Clone, Copy)]
pub enum Maker {
    /// Version 1 never had the name, or a test federation's steward could hand it on.
    NoOne,
    Broker(BrokerId),
    Unknown,
}

/// `deed` as an import keeps it, if a rival may have written both it and its plan anew.
pub fn doubted(deed: Row) -> Row {
    Row { value: Value::new(DOUBTED).ok(), ..deed }
}

impl Freight {
    /// Fails if another broker than the owner of `title` may have made the facility, or the trailer's `run`.
    pub(crate) async fn check_made_by_owner(
        &self,
        snapshot: &Snapshot,
        title: &Title,
        run: Option<Page>,
    ) -> Result<(), Error> {
        let (name, owner) = (&title.resource.name, title.resource.owner);
        Err(Error::Conflict(match self.maker(snapshot, &title.id, run).await? {
            Maker::Broker(maker) if maker != owner => {
                let (maker, holder) = (self.name_of(maker).await?, self.name_of(owner).await?);
                format!(
                    "{name} was made by {maker} and deleted, and {holder} has taken its name. Ask {maker} where to book"
                )
            }
            Maker::Unknown => format!(
                "the plan and the deed of {name} were written anew before a restore, so its maker is not known. It needs \
                 another name"
            ),
            _ => return Ok(()),
        }))
    }

    /// Refuses to save `what`, which is the facility `id` or the trailer's `run`, if another broker made it.
    pub(crate) async fn check_no_other_maker(
        &self,
        snapshot: &Snapshot,
        id: &Name,
        run: Option<Page>,
        what: String,
    ) -> Result<(), Error> {
        match self.maker(snapshot, id, run).await? {
            Maker::Broker(maker) => self.check_owner(what, maker).await,
            Maker::NoOne | Maker::Unknown => Ok(()),
        }
    }

    async fn maker(&self, snapshot: &Snapshot, id: &Name, run: Option<Page>) -> Result<Maker, Error> {
        if self.era(snapshot) != Era::Frozen {
            return Ok(Maker::NoOne);
        }
        let [_, places @ ..] = Title::keys(id, run);
        if matches!(self.client().sharing(&places[0]), Some(Sharing::Held { steward: Some(_) })) {
            return Ok(Maker::NoOne);
        }
        if let Some(known) = self.known().makers.get(&places[0]) {
            return Ok(known);
        }
        let maker = Box::pin(self.find_maker(snapshot, &places)).await?;
        self.known().makers.put(places[0].clone(), maker);
        Ok(maker)
    }

    /// `places` are those of a plan and its deed. A deed that was written once, with the first plan, costs no block.
    async fn find_maker(&self, snapshot: &Snapshot, places: &[Key; 2]) -> Result<Maker, Error> {
        let (client, rows) = (self.client(), snapshot.get(places).await?);
        let [plan, deed] = [&rows[0], &rows[1]].map(ProvenRow::row);
        if rows[1].value().is_some_and(|value| value.as_bytes() == DOUBTED) {
            return Ok(Maker::Unknown);
        }
        let mut first = match deed {
            Some(deed) => client.first_row(deed).await?,
            None => None,
        };
        if let Some(plan) = plan {
            let written = client.history(&plan.key, plan.position.height).await?.heights().first().copied();
            if first.as_ref().is_none_or(|deed| written < Some(deed.position.height)) {
                let plan = client.first_row(plan).await?;
                first = first.into_iter().chain(plan).min_by_key(|row| row.position.height);
            }
        }
        Ok(first.map_or(Maker::NoOne, |row| Maker::Broker(row.writer.broker)))
    }
}
