//! Whether a landmark may be leapt to. Clients and peers go by this one rule.
//!
//! A few machines can sign a landmark, since each signs with all of its broker's stake. So it must also be
//! *seconded*: holders of 67 seats in the verifier's own pool, of whom one is honest, each show a tip that extends
//! it. Only where that pool has gone does the verifier take the word of most of the contacts that its operator named.
//! Liars can make others slow or busy, so silence counts for no one.
//! A verifier that gets neither walks, through the archive if it must, so to refuse a leap costs only time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use proofs::certificate::BlockId;
use proofs::committee::{ONE_HONEST, QUORUM};
use proofs::genesis::Settings;
use proofs::pool::Pool;
use proofs::{CertifiedHeader, Contact, Epoch, Height, PeerKey, Round, Time};

use crate::message::Advance;

/// How long those who are asked get to answer.
pub const PATIENCE: Duration = Duration::from_millis(1500);
/// A verifier whose header is younger than this walks, sooner than take its contacts' word.
const WALK_MAX: Duration = Duration::from_secs(24 * 60 * 60);

pub struct Seconding {
    landmark: BlockId,
    /// An honest peer that is past this height and cannot tie the landmark would have shown a newer one.
    stale_at: Height,
    awaited: BTreeMap<PeerKey, Voice>,
    ayes: Weight,
    noes: Weight,
    /// Those who are there, and cannot tell or are too busy to.
    unsure: Weight,
    /// How many have a say, whether or not they answer.
    contacts: usize,
}

struct Voice {
    contact: Contact,
    weight: Weight,
}

#[derive(Clone, Copy, Default)]
struct Weight {
    seats: usize,
    contacts: usize,
}

impl Seconding {
    /// Waits for no one yet.
    pub fn of(landmark: BlockId, settings: Settings) -> Self {
        let stale_at = landmark.height.plus(3 * settings.landmark_blocks());
        Self {
            landmark,
            stale_at,
            awaited: BTreeMap::new(),
            ayes: Weight::default(),
            noes: Weight::default(),
            unsure: Weight::default(),
            contacts: 0,
        }
    }

    /// For a verifier that is at `tip`. `pool` gives the pools that it has, of which only the tip's own or the next
    /// will do: the members of an older one may have been retired. Without either it cannot tell that its pool has
    /// gone, and must first walk an epoch.
    pub fn by_pool_or_contacts(
        mut self,
        (tip, now): (&CertifiedHeader, Time),
        pool: impl Fn(Epoch) -> Option<Arc<Pool>>,
        contacts: &[Contact],
    ) -> Self {
        let Some(pool) = pool(tip.epoch.next()).or_else(|| pool(tip.epoch)) else { return self };
        for (member, seats) in pool.committee(Round(1)).seats_by_member() {
            self.weight_of(&pool.member(member).contact).seats = seats.count();
        }
        if tip.epoch == Epoch(0) || now.since(tip.time) > WALK_MAX {
            self.by_contacts(contacts)
        } else {
            self
        }
    }

    pub fn by_contacts(mut self, contacts: &[Contact]) -> Self {
        contacts.iter().for_each(|contact| self.weight_of(contact).contacts = 1);
        self.contacts = self.awaited.values().map(|voice| voice.weight.contacts).sum();
        self
    }

    fn weight_of(&mut self, contact: &Contact) -> &mut Weight {
        let voice = Voice { contact: contact.clone(), weight: Weight::default() };
        &mut self.awaited.entry(contact.key).or_insert(voice).weight
    }

    /// Each is to be asked for its tip, as if by one who is at the landmark.
    pub fn awaited(&self) -> impl Iterator<Item = &Contact> {
        self.awaited.values().map(|voice| &voice.contact)
    }

    /// The votes on `tip` are not looked at. What counts is who says that it is the tip.
    pub fn hear(&mut self, from: PeerKey, tip: Option<&Advance>) {
        let Some(Voice { weight, .. }) = self.awaited.remove(&from) else { return };
        let tally = match tip.and_then(|tip| self.is_extended_by(tip)) {
            Some(true) => &mut self.ayes,
            Some(false) => &mut self.noes,
            None => &mut self.unsure,
        };
        (tally.seats, tally.contacts) = (tally.seats + weight.seats, tally.contacts + weight.contacts);
    }

    /// `peer` cannot be reached.
    pub fn miss(&mut self, peer: PeerKey) {
        self.awaited.remove(&peer);
    }

    /// A peer that has joined since the landmark cannot tell.
    fn is_extended_by(&self, Advance { header, consistency }: &Advance) -> Option<bool> {
        let (leaf, landmark) = (&header.leaf, self.landmark);
        if !leaf.is_well_formed() {
            return None;
        }
        if leaf.header.height <= landmark.height.next() {
            return Some(leaf.id() == landmark || leaf.parent() == landmark);
        }
        match consistency {
            Some((_, proof)) => Some(proof.check(landmark.log(), leaf.id().log()).is_ok()),
            None => (leaf.header.height > self.stale_at).then_some(false),
        }
    }

    /// Whether there is no need to wait for the rest.
    pub fn is_settled(&self) -> bool {
        self.awaited.is_empty() || self.ayes.seats >= QUORUM || self.noes.seats >= ONE_HONEST
    }

    /// To be asked once it is settled, or has had its [`PATIENCE`]. Short of a quorum the contacts may object, since
    /// the disks of an old pool's retired members can speak for their seats.
    pub fn is_carried(&self) -> bool {
        let Self { ayes, noes, unsure, contacts, .. } = self;
        match ayes.seats {
            QUORUM.. => true,
            _ if noes.seats >= ONE_HONEST => false,
            ONE_HONEST.. => ayes.contacts >= noes.contacts,
            _ => noes.seats + unsure.seats < ONE_HONEST && 2 * ayes.contacts > *contacts,
        }
    }
}
