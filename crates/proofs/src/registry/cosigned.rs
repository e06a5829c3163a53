//! The registry's record of the checkpoints that brokers have cosigned. [`crate::checkpoint`] makes proofs from it.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Action, BROKERS_MAX, Broker, Column, CommittedAction, NextRegistry, Refusal, Voter};
use crate::bls::{BlsSignature, VotingKey};
use crate::codec::List;
use crate::{BlockId, BrokerId, FederationId, Hash, Height};

pub(crate) type Table<B = Broker> = Column<B>;

/// The cards that differ between two tables, in order of broker.
pub(crate) type Drift<B = Broker> = List<(BrokerId, B), BROKERS_MAX>;

/// A broker's card, in any release's layout.
pub trait Cosigner: Clone + BorshSerialize {
    fn stake(&self) -> u32;
    fn witness(&self) -> Option<&Voter>;
}

impl Cosigner for Broker {
    fn stake(&self) -> u32 {
        self.stake
    }

    fn witness(&self) -> Option<&Voter> {
        self.witness.as_ref()
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Checkpoint {
    pub block: BlockId,
    /// The root of the broker table at that block.
    pub brokers: Hash,
    /// A bit for each broker.
    signers: List<u8, { BROKERS_MAX.div_ceil(8) }>,
    signature: BlsSignature,
}

/// What a broker's card was before a block changed it. One that the block admitted had none.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Amendment {
    height: Height,
    broker: BrokerId,
    was: Option<Broker>,
}

/// The registry's record: the first and the last checkpoint of each broker table, and how the table has changed.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Checkpoints {
    /// The last is still being signed.
    pub kept: Column<Checkpoint>,
    pub amendments: Column<Amendment>,
}

/// What a broker signs to vouch for `block`, whose header names the table `brokers`.
pub fn cosigned_digest(federation: FederationId, block: BlockId, brokers: Hash) -> Hash {
    Hash::of("landmark", &(federation, block, brokers))
}

impl Checkpoint {
    pub fn has(&self, broker: u32) -> bool {
        self.signers.get(broker as usize / 8).is_some_and(|byte| byte >> (broker % 8) & 1 == 1)
    }

    /// Whether over half of `trusted`'s stake signed with the keys that it knows. `own` is the checkpoint's table.
    pub fn convinces<B: Cosigner>(&self, trusted: &Table<B>, own: &Table<B>) -> bool {
        let (mut signed, mut total) = (0, 0);
        for (id, broker) in trusted.iter() {
            total += u64::from(broker.stake());
            if self.has(id) && own.get(id).is_some_and(|now| now.witness() == broker.witness()) {
                signed += u64::from(broker.stake());
            }
        }
        2 * signed > total
    }

    pub fn is_signed(&self, federation: FederationId, own: &Table<impl Cosigner>) -> bool {
        let signers = (0..8 * self.signers.len() as u32).filter(|id| self.has(*id));
        let keys: Option<Vec<_>> = signers.map(|id| Some(&own.get(id)?.witness()?.key)).collect();
        keys.is_some_and(|keys| {
            self.signature.is_by(keys, &cosigned_digest(federation, self.block, self.brokers))
        })
    }
}

impl Checkpoints {
    pub fn root(&self) -> Hash {
        Hash::of("landmarks", &(self.kept.root(), self.amendments.root()))
    }

    pub fn is_whole(&self) -> bool {
        self.kept.is_whole() && self.amendments.is_whole()
    }

    pub fn hidden(&self) -> Self {
        Self { kept: self.kept.showing([]), amendments: self.amendments.showing([]) }
    }

    pub fn amend(&mut self, height: Height, broker: BrokerId, was: Option<Broker>) {
        self.amendments.push(Amendment { height, broker, was });
    }

    /// Starts on the next checkpoint, and forgets those that no newcomer needs. `table` is today's.
    pub fn open(&mut self, block: BlockId, brokers: Hash, table: &Table) {
        let kept: Vec<_> = self.kept.iter().collect();
        let is_failure = |last: &Checkpoint| {
            let own = self.table_at(last.block.height, table);
            !last.convinces(&own, &own)
        };
        let needless = match kept[..] {
            [.., (number, last)] if is_failure(last) => Some(number),
            [.., (_, first), (number, _), (_, last)] if first.brokers == last.brokers => Some(number),
            _ => None,
        };
        needless.into_iter().for_each(|number| self.kept.set(number, None));
        self.kept.push(Checkpoint {
            block,
            brokers,
            signers: List::default(),
            signature: BlsSignature::NONE,
        });
    }

    fn last(&self) -> Option<&Checkpoint> {
        self.kept.get(self.kept.len().checked_sub(1)?)
    }

    pub fn wants(&self, broker: BrokerId, height: Height) -> bool {
        self.last().is_some_and(|last| last.block.height == height && !last.has(broker.0))
    }

    pub fn is_signed_by(&self, broker: BrokerId, height: Height) -> bool {
        self.last().is_some_and(|last| last.block.height == height && last.has(broker.0))
    }

    pub fn cosign(&mut self, BrokerId(broker): BrokerId, signature: &BlsSignature) -> Result<(), Refusal> {
        let last = self.last().ok_or(Refusal::Needless)?.clone();
        let earlier = (!last.signers.is_empty()).then_some(&last.signature);
        let signature =
            BlsSignature::aggregate(earlier.into_iter().chain([signature])).ok_or(Refusal::BadCosignature)?;
        let mut signers = last.signers.to_vec();
        signers.resize(signers.len().max(broker as usize / 8 + 1), 0);
        signers[broker as usize / 8] |= 1 << (broker % 8);
        self.kept.set(
            self.kept.len() - 1,
            Some(Checkpoint { signers: List::first_of(signers), signature, ..last }),
        );
        Ok(())
    }

    fn amendments_after(&self, height: Height) -> impl Iterator<Item = &Amendment> {
        let newest_first = (0..self.amendments.len()).rev().map_while(|number| self.amendments.get(number));
        newest_first.take_while(move |amendment| amendment.height > height)
    }

    /// Today's `table` with later changes undone. It has the right cards, though not the right root.
    pub fn table_at(&self, height: Height, table: &Table) -> Table {
        let mut table = table.clone();
        self.amendments_after(height).for_each(|each| table.set(each.broker.0, each.was.clone()));
        table
    }

    pub fn drift(&self, after: Height, last: Height, at_last: &Table) -> Drift {
        let changed = self.amendments_after(after).filter(|each| each.height <= last).map(|each| each.broker);
        List::first_of(
            BTreeSet::from_iter(changed).into_iter().filter_map(|id| Some((id, at_last.get(id.0)?.clone()))),
        )
    }
}

impl NextRegistry<'_> {
    /// The places among `actions` of the cosignatures that must not be taken. Only the sum of each broker's first
    /// is kept, so they are checked one by one only if that is wrong.
    pub fn forged_cosignatures(&self, federation: FederationId, actions: &[CommittedAction]) -> Vec<usize> {
        let Some(last) = self.registry.checkpoints().last() else { return Vec::new() };
        let mut claims = BTreeMap::<BrokerId, Vec<(usize, &VotingKey, &BlsSignature)>>::new();
        for (place, committed) in actions.iter().enumerate() {
            if let Action::Cosign(height, signature) = &*committed.action
                && let Ok(id) = self.cosigner(&committed.signer, *height)
                && let Some(witness) = self.parent.broker(id).and_then(|broker| broker.witness.as_ref())
            {
                claims.entry(id).or_default().push((place, &witness.key, signature));
            }
        }
        let digest = cosigned_digest(federation, last.block, last.brokers);
        let firsts = claims.values().map(|own| own[0]);
        let sum = BlsSignature::aggregate(firsts.clone().map(|(.., signature)| signature));
        let are_good = sum.is_some_and(|sum| sum.is_by(firsts.map(|(_, key, _)| key), &digest));
        let doubted = claims.values().flatten().filter(|_| !are_good);
        doubted
            .filter(|(_, key, signature)| !signature.is_by([*key], &digest))
            .map(|(place, ..)| *place)
            .collect()
    }
}
