//! The rows that seats write for a transaction's claims. They follow from the block's body alone.

use super::keys::{COUNTED_LANES, LANES, Party, Position, Section};
use super::{
    Amendment, Area, Awards, Change, Claims, Entry, Fact, Granted, LaneNames, Listing, Namings, Resource,
    Stamp,
};
use crate::codec::encode;
use crate::{BrokerId, Key, Rule};

/// Claims as a block committed them.
#[derive(Clone, Copy, Debug)]
pub struct Commit<'a> {
    pub claims: &'a Claims,
    pub grants: Awards,
    pub signer: BrokerId,
    pub position: crate::Position,
    pub stamp: Stamp,
}

impl<'a> Commit<'a> {
    fn position_of(self, row: u16) -> Position {
        let crate::Position { height, index } = self.position;
        Position { generation: self.stamp.generation, height, index, row }
    }

    /// The claims, and then the amendments, as a reader of their pages will find them.
    pub fn entries(self) -> impl Iterator<Item = (&'a Resource, Entry)> {
        let gift = self.claims.gift();
        let claims = self.claims.granted(self.grants).flat_map(move |Granted { take, area, .. }| {
            area.span.pages().map(move |(page, span)| {
                let area = Area { span, lanes: area.lanes.clone() };
                let (resource, tag, hold) = (&take.resource, take.tag, take.hold);
                match gift.filter(|gift| gift.resource == *resource) {
                    Some(Amendment { page: origin, holder, change: Change::Give { note, .. }, .. }) => (
                        resource,
                        page,
                        *holder,
                        Fact::Given { tag, hold, area, origin: *origin, note: note.clone() },
                    ),
                    _ => (resource, page, self.signer, Fact::Claim { tag, hold, area }),
                }
            })
        });
        let amendments = self.claims.amendments.iter().filter_map(move |amendment| {
            let Amendment { resource, page, holder, change, .. } = amendment;
            let fact = match change.clone() {
                Change::Evict => Fact::Eviction,
                Change::Give { .. } => return None,
                Change::Of(target, edit) => {
                    Fact::Amendment { by: amendment.party(self.signer), target, edit }
                }
            };
            Some((resource, *page, *holder, fact))
        });
        claims.chain(amendments).zip(0..).map(move |((resource, page, holder, fact), row)| {
            let Stamp { time, protocol, .. } = self.stamp;
            (resource, Entry { page, holder, position: self.position_of(row), time, fact, protocol })
        })
    }

    /// Calls `write` with the key and the value of each row.
    pub fn rows(self, mut write: impl FnMut(&[u8], &[u8])) {
        let mut value = Vec::with_capacity(128);
        for (resource, entry) in self.entries() {
            let cut = entry.cut();
            cut.as_ref().unwrap_or(&entry).write_value(&mut value);
            write(entry.spelled(resource).bytes(), &value);
            if cut.is_some() {
                entry.write_value(&mut value);
            }
            write(entry.copy_spelled(resource).bytes(), &value);
        }
        let mut put = |key: Key, value: &[u8]| write(key.as_str().as_bytes(), value);
        let mut naming_rows = 0..;
        for (plan, row) in self.claims.plans.iter().zip(0..) {
            let resource = Resource { name: plan.name.clone(), owner: self.signer };
            put(resource.plan_key(plan.page), plan.plan.as_bytes());
            if let Some(listing) = &plan.listing
                && (!self.stamp.protocol.has(Rule::BoundedListings)
                    || listing.as_bytes().len() <= Listing::BYTES_MAX)
            {
                put(resource.listing_key(plan.page), listing.as_bytes());
            }
            if self.stamp.protocol.has(Rule::BoundedLaneNames) {
                for (some, row) in plan.lanes.chunks(LaneNames::PER_ROW).zip(&mut naming_rows) {
                    let group = resource.spelled().text(COUNTED_LANES);
                    let key = group.row(Section::Signed(Party::Owner), self.position_of(row)).key();
                    put(key, &encode(&Namings::first_of(some.iter().cloned())));
                }
            } else if !plan.lanes.is_empty() {
                put(
                    resource.spelled().text(LANES).position(self.position_of(row), false).key(),
                    &encode(&plan.lanes),
                );
            }
        }
        self.claims.deeds.iter().for_each(|name| put(name.deed_key(), &encode(&self.signer)));
    }
}
