//! The one check that readers will count all the rows of a transaction. [`PageRows::room_for`] has the arithmetic.

use std::collections::{BTreeMap, BTreeSet};

use proofs::claims::{
    Added, Against, Amendment, Change, Claims, Edit, Guard, PageRows, Party, Resource, Room, View,
};
use proofs::codec::List;
use proofs::transaction::BadTransaction;
use proofs::{BrokerId, Header, Value};
use serde::Serialize;

use crate::json::json;
use crate::model::remark::Remark;
use crate::replay::run::RunSurvey;
use crate::replay::survey::Survey;
use crate::{Error, State};

/// Some pages of one resource, in order, as a transaction has read them.
#[derive(Clone, Copy)]
pub struct PagesRead<'a> {
    pub resource: &'a Resource,
    pub sheets: &'a [PageRows],
    pub views: &'a [View],
    pub header: &'a Header,
    pub expelled: &'a BTreeSet<BrokerId>,
}

pub fn list<T, const MAX: usize>(all: impl IntoIterator<Item = T>) -> Result<List<T, MAX>, Error> {
    List::new(all.into_iter().collect()).map_err(|_| client::Error::from(BadTransaction::TooLarge).into())
}

fn explains_eviction(change: &Change) -> bool {
    let Change::Of(_, Edit::Note(note)) = change else { return false };
    matches!(Remark::parse(note), Some(Remark::Ruling(State::Evicted, _)))
}

/// Which party `signer` is to `holder`'s claims.
pub fn party_of(signer: BrokerId, holder: BrokerId) -> Party {
    if signer == holder { Party::Holder } else { Party::Owner }
}

impl PagesRead<'_> {
    /// `claims` with the guards under which all of their rows will count, or else a refusal. An eviction goes without its
    /// note sooner than be refused.
    pub fn admit(self, signer: BrokerId, mut claims: Claims) -> Result<Claims, Error> {
        let (mut added, mut swept) = (BTreeMap::<_, Added>::new(), BTreeSet::new());
        for (page, _) in claims.takes.iter().flat_map(|it| it.wishes.iter()).flat_map(|it| it.span().pages())
        {
            let holder = claims.gift().map_or(signer, |gift| gift.holder);
            added.entry((page, holder)).or_default().others = claims.takes.len();
        }
        for Amendment { page, holder, change, .. } in claims.amendments.iter() {
            let rows = added.entry((*page, *holder)).or_default();
            match change {
                Change::Evict => _ = swept.insert((*page, *holder)),
                Change::Of(_, Edit::Release(None)) => rows.endings += 1,
                Change::Of(_, Edit::Confirm) => rows.settlements += 1,
                _ if explains_eviction(change) => rows.settlements += 1,
                Change::Of(_, Edit::Release(Some(_)) | Edit::Note(_) | Edit::Vacate(_)) => rows.others += 1,
                Change::Give { .. } => {}
            }
        }
        // A bulk eviction always counts. So does its ruling, unless an inherited booking keeps the count from starting anew.
        for ((page, holder), added) in added.into_iter().filter(|(group, _)| !swept.contains(group)) {
            // A survey may leave out a page that is empty.
            let Ok(place) = self.sheets.binary_search_by_key(&page, PageRows::page) else { continue };
            let party = party_of(signer, holder);
            // An owner could use up the holder's reserve with gifts. Ending those draws on the slack beyond it.
            let view = self.views[place]
                .clone()
                .without(|it| party == Party::Holder && it.holder == holder && it.origin.is_some());
            let room_for = |added| self.sheets[place].room_for(&view, holder, party, added);
            let mut room = room_for(added);
            if room == Room::Lacking && added.endings > 0 {
                let mut kept = claims.amendments.to_vec();
                kept.retain(|it| (it.page, it.holder) != (page, holder) || !explains_eviction(&it.change));
                let settlements = added.settlements - (claims.amendments.len() - kept.len());
                (room, claims.amendments) = (room_for(Added { settlements, ..added }), list(kept)?);
            }
            let against = match (room, party) {
                (Room::Enough, _) => continue,
                (Room::IfAlone, Party::Holder) => Against::RowsOf(holder),
                (Room::IfAlone, Party::Owner) => Against::OwnersRowsOn(holder),
                (Room::Lacking, _) => return Err(self.refusal(party, added)),
            };
            let is_enough = |it: &Guard| {
                (&it.resource, it.page) == (self.resource, page)
                    && [against, Against::RowsOf(holder)].contains(&it.against)
            };
            if !claims.guards.iter().any(is_enough) {
                let guard = Guard { resource: self.resource.clone(), page, against };
                claims.guards = list(claims.guards.iter().cloned().chain([guard]))?;
            }
        }
        Ok(claims)
    }

    fn refusal(self, party: Party, added: Added) -> Error {
        let name = &self.resource.name;
        let busy = format!("your broker has made so many bookings and changes at {name} for that day that");
        Error::Conflict(match party {
            Party::Holder if added.others + added.settlements > 0 => {
                format!("{busy} it can now only cancel there")
            }
            Party::Holder => format!("{busy} no more of them count. The owner can still evict them all"),
            Party::Owner => format!(
                "{name} has too many rulings about that broker on that day. Evict all of that broker's appointments"
            ),
        })
    }
}

/// Rows that rivals may read are JSON, so that `harborline get` and receipts show them as they are.
pub(crate) fn to_value(value: &impl Serialize) -> Result<Value, Error> {
    Ok(Value::new(json(value)).map_err(client::Error::from)?)
}

impl Survey {
    pub fn pages_read(&self) -> PagesRead<'_> {
        let Self { site, sheets, views, header, expelled, .. } = self;
        PagesRead { resource: site.resource(), sheets, views, header, expelled }
    }

    /// See [`PagesRead::admit`].
    pub fn admit(&self, signer: BrokerId, claims: Claims) -> Result<Claims, Error> {
        self.pages_read().admit(signer, claims)
    }
}

impl RunSurvey {
    pub fn pages_read(&self) -> PagesRead<'_> {
        let (sheets, views) = (std::slice::from_ref(&self.sheet), std::slice::from_ref(&self.view));
        PagesRead {
            resource: &self.title.resource,
            sheets,
            views,
            header: &self.header,
            expelled: &self.expelled,
        }
    }
}
