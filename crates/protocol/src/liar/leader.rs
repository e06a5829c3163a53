//! Lies of leaders about their payloads, which are told as a payload is sealed and before the node has seen it.

use bytes::Bytes;
use proofs::codec::List;
use proofs::committee::Committee;
use proofs::fold::FoldResult;
use proofs::transaction::{Admissible, Basis, Offer, Part, Transaction, Write};
use proofs::{Hash, Key, Shard, Value};

use super::{Liar, Lie};
use crate::dissemination::Sealed;
use crate::effect::Effects;
use crate::ledger::{BLOCK_WEIGHT_MAX, FoldCertificate, Payload, weight};
use crate::message::SeatMessage;

impl Liar {
    /// Puts a false payload in place of `sealed`, or sends one beside it. Returns the lie that was chosen.
    pub(super) fn reseal(&mut self, sealed: &mut Sealed, out: &mut Effects) -> Option<Lie> {
        let lie = self.choose(&[
            Lie::Censor,
            Lie::TwoPayloads,
            Lie::BadCoding,
            Lie::ForgedPayload,
            Lie::FalseFold,
            Lie::LateSeal,
            Lie::FullPayload,
        ])?;
        let committee =
            Some(self.pool.committee(sealed.round())).filter(|_| self.pool.epoch() == sealed.epoch())?;
        let honest = Some(sealed.bytes().to_vec()).filter(|bytes| !bytes.is_empty())?;
        let secret = self.secret.clone();
        let seal = |bytes| Sealed::new(&committee, &secret, bytes);
        match lie {
            // The batchers have been told that all of their parts were taken.
            Lie::Censor => *sealed = seal(Vec::new()),
            Lie::BadCoding => {
                let place = self.below(usize::MAX);
                *sealed = Sealed::coded(&committee, &secret, honest, |shreds| {
                    shreds[place % shreds.len()] = Bytes::from(vec![0xff; shreds[0].len()]);
                });
            }
            Lie::ForgedPayload => *sealed = seal(self.forged_payload()?),
            Lie::FalseFold => *sealed = seal(self.false_fold(&committee)?),
            Lie::LateSeal => {}
            Lie::FullPayload => *sealed = seal(self.full_payload()?),
            _ => {
                let (other, members) = (seal(self.replayed_payload()?), committee.members());
                let (some, _) = self.halves(members.into_iter().map(|id| self.pool.key(id)).collect());
                for index in 0..other.count() {
                    out.send_all(
                        some.iter().copied(),
                        SeatMessage::Shred { shred: other.shred(index), relay: true },
                    );
                }
            }
        }
        self.tally(lie);
        Some(lie)
    }

    /// A valid payload that is within one value of the hard limit, and does not compress.
    fn full_payload(&mut self) -> Option<Vec<u8>> {
        let (mut transactions, mut room) = (Vec::new(), BLOCK_WEIGHT_MAX);
        loop {
            let noise = (0..Value::BYTES_MAX / 32).flat_map(|_| self.draw().0);
            let value = Some(Value::new(Vec::from_iter(noise)).ok()?);
            let writes =
                List::first_of([Write { key: Key::new("nowhere/full").ok()?, value, basis: Basis::Unread }]);
            let (common, (nonce, choices, holders)) =
                (Part { writes, ..Part::default() }, Default::default());
            let offer = Offer { nonce, read_height: self.height(), common, choices, holders, action: None };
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

    /// A payload that folds some shard to a false tree, with this peer's own signature given for every seat.
    fn false_fold(&mut self, committee: &Committee) -> Option<Vec<u8>> {
        let table = self.table.clone()?;
        let pending = |shard: Shard| {
            let entry = table.entry(shard)?;
            let (from, to) = (entry.folded, entry.cuts.last()?.link);
            Some(FoldResult { shard, from, to, old_tree: entry.tree, tree: Hash::of("wrong", &entry.tree) })
        };
        let (result, round) = (table.shards().all().find_map(pending)?, committee.round());
        let signature = self.secret.sign(&FoldCertificate::digest(&self.pool, round, &result));
        let signatures = List::first_of(committee.members().into_iter().map(|member| (member, signature)));
        Some(Payload::encode(self.federation, [], vec![FoldCertificate { round, result, signatures }]))
    }
}
