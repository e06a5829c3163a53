//! Lies of leaders about their payloads. Most are told as a payload is sealed, before the node has seen it.

use std::sync::Arc;

use bytes::Bytes;
use proofs::codec::List;
use proofs::committee::Committee;
use proofs::fold::FoldResult;
use proofs::table::Table;
use proofs::transaction::{Admissible, Basis, Offer, Part, Transaction, Write};
use proofs::{Hash, Key, PeerKey, Rule, Shard, Value};

use super::{Delayed, Liar, Lie, remember};
use crate::consensus::BLOCK_GAP;
use crate::dissemination::ShreddedPayload;
use crate::ledger::{BLOCK_WEIGHT_MAX, FoldCertificate, Payload, weight};
use crate::node::Effects;
use crate::runtime::Tick;
use crate::wire::{Content, Proposal, SeatMessage};

impl Liar {
    /// Puts a false payload in place of `sealed`, or sends one beside it. Returns the lie that was chosen.
    /// That may be an instalment, which the last portion then names as it would a true one.
    pub(super) fn reseal(&mut self, sealed: &mut ShreddedPayload, out: &mut Effects) -> Option<Lie> {
        let lie = self.choose(&[
            Lie::Censor,
            Lie::TwoPayloads,
            Lie::BadCoding,
            Lie::ForgedPayload,
            Lie::FalseFold,
            Lie::LateSeal,
            Lie::FullPayload,
            Lie::UnpaidPayload,
        ])?;
        let committee =
            Some(self.pool.committee(sealed.round())).filter(|_| self.pool.epoch() == sealed.epoch())?;
        let honest = Some(sealed.bytes().to_vec()).filter(|bytes| !bytes.is_empty())?;
        let (secret, place) = (self.secret.clone(), (&committee, sealed.portion()));
        let seal = |bytes| ShreddedPayload::of_portion(place, &secret, bytes, None);
        match lie {
            // The batchers have been told that all of their parts were taken.
            Lie::Censor => *sealed = seal(Vec::new()),
            Lie::BadCoding => {
                let index = self.below(usize::MAX);
                *sealed = ShreddedPayload::coded(place, &secret, honest, |shreds| {
                    shreds[index % shreds.len()] = Bytes::from(vec![0xff; shreds[0].len()]);
                });
            }
            Lie::ForgedPayload => *sealed = seal(self.forged_payload()?),
            Lie::FalseFold => *sealed = seal(self.false_fold(&committee)?),
            Lie::LateSeal => {}
            Lie::FullPayload if self.pool.protocol().has(Rule::Budgets) => {
                *sealed = seal(self.full_payload("dock/full")?);
            }
            Lie::FullPayload | Lie::UnpaidPayload => *sealed = seal(self.full_payload("nowhere/full")?),
            _ => {
                let (other, members) = (seal(self.replayed_payload()?), committee.members());
                let (some, _) = self.halves(members.into_iter().map(|id| self.pool.key(id)).collect());
                for index in 0..other.count() {
                    out.send_all(some.iter().copied(), other.message(index, true));
                }
            }
        }
        self.tally(lie);
        Some(lie)
    }

    /// A valid payload that is within one value of the hard limit, and does not compress.
    fn full_payload(&mut self, key: &str) -> Option<Vec<u8>> {
        let (mut transactions, mut room) = (Vec::new(), BLOCK_WEIGHT_MAX);
        loop {
            let noise = (0..Value::BYTES_MAX / 32).flat_map(|_| self.draw().0);
            let value = Some(Value::new(Vec::from_iter(noise)).ok()?);
            let writes = List::first_of([Write { key: Key::new(key).ok()?, value, basis: Basis::Unread }]);
            let (common, (nonce, choices, holders)) =
                (Part { writes, ..Part::default() }, Default::default());
            let offer = Offer {
                nonce,
                read_height: self.height(),
                common,
                choices,
                holders,
                action: None,
                claims: None,
            };
            let signed = offer.sign(self.federation, &self.secret).ok()?;
            let Some(left) = room.checked_sub(weight(&signed)) else {
                return Some(Payload::encode(self.federation, &transactions, Vec::new()));
            };
            room = left;
            transactions.push(Admissible::clone(&signed));
        }
    }

    /// A valid payload, of the last transaction that this peer saw.
    fn replayed_payload(&self) -> Option<Vec<u8>> {
        let old = Admissible::check(self.federation, self.submitted.back()?.1.clone()).ok()?;
        Some(Payload::encode(self.federation, [&old], Vec::new()))
    }

    /// A payload of one transaction in another's name, which a third of the seats will not check.
    fn forged_payload(&mut self) -> Option<Vec<u8>> {
        let (_, real) = self.submitted.back()?;
        let mut offer = real.offer();
        offer.nonce[0] ^= 1;
        let forged = Transaction::new(self.federation, real.signer(), &offer, real.signature())?;
        let forged = Admissible::check(self.federation, forged).ok()?;
        Some(Payload::encode(self.federation, [&forged], Vec::new()))
    }

    /// A fold of each shard that has one pending, to a false tree.
    fn false_folds(&self) -> impl Iterator<Item = FoldResult> {
        let pending = |table: &Table, shard: Shard| {
            let entry = table.entry(shard)?;
            let (from, to) = (entry.folded, entry.cuts.last()?.link);
            Some(FoldResult { shard, from, to, old_tree: entry.tree, tree: Hash::of("wrong", &entry.tree) })
        };
        self.table
            .iter()
            .flat_map(move |table| table.shards().all().filter_map(move |shard| pending(table, shard)))
    }

    /// A payload that folds some shard to a false tree, with this peer's own signature given for every seat.
    fn false_fold(&mut self, committee: &Committee) -> Option<Vec<u8>> {
        let (result, round) = (self.false_folds().next()?, committee.round());
        let signature = self.secret.sign(&FoldCertificate::digest(&self.pool, round, &result));
        let signatures = List::first_of(committee.members().into_iter().map(|member| (member, signature)));
        Some(Payload::encode(self.federation, [], vec![FoldCertificate { round, result, signatures }]))
    }

    /// Proposes one of three payloads to each seat, which it will accept if it accepts any. They differ only in the
    /// order and number of their fold certificates, which a block does not show.
    pub(super) fn propose_to_each(
        &mut self,
        now: Tick,
        proposal: &Proposal,
        out: &mut Effects,
    ) -> Option<()> {
        let (content, round) = (proposal.content.clone()?, proposal.round);
        let committee = Some(self.pool.committee(round)).filter(|_| self.pool.epoch() == proposal.epoch)?;
        let mut sent = self.fold_certificates.iter().filter(|(epoch, _)| *epoch == proposal.epoch);
        let signed = sent.rfind(|(_, each)| each.is_current(round))?.1.clone();
        let outdoes = |result: &FoldResult| {
            result.shard != signed.result.shard || result.to.height > signed.result.to.height
        };
        let unsigned = self.false_folds().find(outdoes);
        let unsigned = unsigned.filter(|_| self.below(3) > 0);
        let payloads = [0, 1, 2].map(|place| {
            let mut folds = vec![signed.clone(); 3];
            match unsigned {
                Some(result) => folds[place] = FoldCertificate { round, result, signatures: List::default() },
                None => folds.truncate(place + 1),
            }
            ShreddedPayload::new(&committee, &self.secret, Payload::encode(self.federation, [], folds))
        });
        let mut groups = <[Vec<PeerKey>; 3]>::default();
        for (nth, (member, seats)) in committee.seats_by_member().into_iter().enumerate() {
            let passes =
                |place: &usize| Payload::check(payloads[*place].bytes(), &committee, seats).is_some();
            let place = (nth..nth + 3).map(|place| place % 3).find(passes);
            groups[place.unwrap_or(nth % 3)].push(self.pool.key(member));
        }
        for (sealed, to) in payloads.iter().zip(groups) {
            let content = Some(Content { payload: sealed.id(), ..content.clone() });
            out.send_all(
                to.clone(),
                SeatMessage::Proposal(Arc::new(Proposal { content, ..proposal.clone() })),
            );
            // A seat that has the honest payload drops any shred that comes before the proposal.
            for index in 0..sealed.count() {
                let shred = SeatMessage::Shred { shred: sealed.shred(index), relay: false };
                remember(&mut self.delayed, (now + BLOCK_GAP / 2, Delayed::Send(to.clone(), shred.into())));
            }
        }
        Some(())
    }
}
