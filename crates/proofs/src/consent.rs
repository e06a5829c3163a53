//! The brokers' signatures of a genesis. A founding needs every one of them, and a recovery needs over
//! two-thirds of the old federation's stake.

use std::collections::BTreeMap;

use crate::genesis::BadGenesis;
use crate::identity::{Signature, all_signed};
use crate::registry::{Broker, Registry};
use crate::{BrokerId, Genesis, Hash, Rule, SecretKey, Time};

impl Genesis {
    pub(crate) fn signers(&self) -> &Registry {
        self.predecessor().map_or(self.registry(), |old| &old.signers)
    }

    fn consent(&self) -> Hash {
        Hash::of("genesis", &self.id())
    }

    /// Signs for the broker whose root key this is, if it has a say.
    pub fn sign(&mut self, root: &SecretKey) -> Option<BrokerId> {
        let key = root.peer_key();
        let (id, _) = self.signers().brokers().find(|(_, broker)| broker.root == key)?;
        self.signatures.insert(id, root.sign(&self.consent()));
        Some(id)
    }

    /// Takes the signatures from a copy of this same genesis. Says whether it was one.
    pub fn combine(&mut self, copy: &Self) -> bool {
        let is_same = copy.id() == self.id();
        if is_same {
            self.signatures.extend(&copy.signatures);
            self.last_signed = self.last_signed.max(copy.last_signed);
        }
        is_same
    }

    /// When the last signature was made, by its signer's clock, if the file says. The log can have begun from then on.
    /// Nothing vouches for this date, so it may only ever add to a peer's doubts.
    pub fn last_signed(&self) -> Option<Time> {
        self.last_signed
    }

    /// The genesis file of a protocol version before 4 has no room for the date.
    pub fn date_signature(&mut self, now: Time) {
        if self.registry().protocol().has(Rule::DatedSignatures) {
            self.last_signed = self.last_signed.max(Some(now));
        }
    }

    pub(crate) fn with_signatures(mut self, signatures: BTreeMap<BrokerId, Signature>) -> Option<Self> {
        let claim = |(id, signature): (&BrokerId, &Signature)| {
            Some((self.signers().broker(*id)?.root, self.consent(), *signature))
        };
        let claims: Vec<_> = signatures.iter().map(claim).collect::<Option<_>>()?;
        self.signatures = signatures;
        (claims.is_empty() || all_signed(&claims)).then_some(self)
    }

    /// Each broker that has a say, and whether it has signed.
    pub fn signatories(&self) -> impl Iterator<Item = (&Broker, bool)> {
        // A restore lists the brokers that were removed too, so that the others keep their numbers.
        let has_say =
            |(id, broker): &(BrokerId, &Broker)| broker.stake > 0 || !self.signers().has_removed(*id);
        self.signers()
            .brokers()
            .filter(has_say)
            .map(|(id, broker)| (broker, self.signatures.contains_key(&id)))
    }

    /// Whoever founds a test federation makes every key in it, so that needs no signature.
    pub fn check_signed(&self) -> Result<(), BadGenesis> {
        if self.predecessor().is_none() {
            let unsigned = self.signatories().find(|(_, has_signed)| !has_signed);
            let unsigned = unsigned.filter(|_| !self.federation().settings.for_tests);
            return unsigned.map_or(Ok(()), |(broker, _)| Err(BadGenesis::Unsigned(broker.name.clone())));
        }
        let stake = |(broker, _): (&Broker, bool)| u64::from(broker.stake);
        let signed = self.signatories().filter(|(_, has_signed)| *has_signed).map(stake).sum();
        let total = self.signatories().map(stake).sum();
        // A table with rows hidden has the same root, and a smaller total.
        let is_enough = 3 * signed > 2 * total && self.signers().broker_table().is_whole();
        if is_enough { Ok(()) } else { Err(BadGenesis::TooLittleStake { signed, total }) }
    }
}
