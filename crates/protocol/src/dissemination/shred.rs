//! Shreds: a payload, erasure-coded so that most of the shreds, or a few of a small one's, rebuild it, under the leader's signature.
//!
//! Shreds are only transport. They are not the pieces that make a block durable, and every relay may be faulty.

use bytes::Bytes;
use proofs::committee::Committee;
use proofs::erasure::{Code, Fragments};
use proofs::log::Tree;
use proofs::pool::MemberId;
use proofs::seats::SEATS;
use proofs::transaction::TRANSACTION_BYTES_MAX;
use proofs::{Epoch, Hash, Round, SecretKey};

use crate::ledger::PAYLOAD_BYTES_MAX;
use crate::wire::{Forecast, PayloadId, Portion, Seal, SeatMessage, Shred};

/// The most shreds that a payload can need, if there is to be a seat to relay each of its shreds.
const NEEDED_MAX: usize = 141;
/// A message costs about as much as this many bytes do, so smaller shreds would be mostly overhead.
const SHRED_BYTES: usize = 24 << 10;
/// A relay sends this many messages in about a millisecond, so smaller groups would gain nothing.
pub const GROUP_MEMBERS_MIN: usize = 20;
/// An instalment has about this many shreds, so each has relays of its own.
const INSTALMENT_RELAYS: usize = 21;
/// Each shred can be sent through other relays this many times, if the earlier ones fail.
pub const WAVES: usize = 4;

/// A payload as its leader holds it, with all of its shreds.
pub struct ShreddedPayload {
    seal: Seal,
    portion: Portion,
    bytes: Bytes,
    shreds: Vec<Bytes>,
    tree: Tree,
}

/// How a payload of `len` bytes is coded for `committee`. A payload that goes whole is its own only shred.
pub fn code(committee: &Committee, portion: Portion, len: usize) -> Code {
    let whole_bytes_max = usize::from(committee.pool().federation().settings.whole_payloads_kib) << 10;
    let members = committee.members().len();
    // Several instalments share what a leader may upload whole.
    let shares = if portion == Portion::Last { 1 } else { 4 };
    if shares * len * (members - 1) <= whole_bytes_max {
        return Code { needed: 1, count: 1 };
    }
    let needed = len.div_ceil(SHRED_BYTES).clamp(1, NEEDED_MAX);
    Code { needed, count: needed + spare(needed) }
}

/// About how many bytes are uploaded, one after another, before every seat has a payload of `len` bytes. What is longer than
/// one transaction counts for no more, since a lower cap would shorten it.
pub fn upload_bytes(committee: &Committee, portion: Portion, len: usize) -> usize {
    // The leader sends a coded payload one and a half times, and the busiest relay somewhat more.
    let copies = if code(committee, portion, len).count == 1 { committee.members().len() - 1 } else { 4 };
    copies * len.min(TRANSACTION_BYTES_MAX)
}

/// With a tenth of the relays faulty, more than this many fail at most about once in 2,000 rounds. Each shred costs 200
/// messages, so a small payload is better sent three times over in a few shreds than cut into many.
const fn spare(needed: usize) -> usize {
    3 + needed * 2 / 5
}

const _: () = assert!(NEEDED_MAX + spare(NEEDED_MAX) <= SEATS);

/// Into how many groups the first wave divides the members. Each group has its own relay for each shred.
///
/// The leader sends `count` messages for each group, and then each relay sends one for each member of its group.
/// This number makes the sum of the two least.
fn groups(members: usize, count: usize) -> usize {
    (members / count).isqrt().min(members / GROUP_MEMBERS_MIN).max(1)
}

/// Who relays each shred of one payload, and to whom.
pub struct Routes {
    members: Vec<MemberId>,
    groups: usize,
    /// A shred's relays lie `stride` apart here: one for each group, and then one for each later wave.
    relays: Vec<MemberId>,
    stride: usize,
}

impl Routes {
    /// For a portion of `count` shreds.
    pub fn new(committee: &Committee, portion: Portion, count: usize, is_grouped: bool) -> Self {
        let first = match portion {
            Portion::Instalment(number) => SEATS - (usize::from(number) + 1) * INSTALMENT_RELAYS % SEATS,
            Portion::Last => 0,
        };
        // The stride is odd, so that even 200 shreds get other relays in the next wave.
        let (members, stride) = (committee.members(), count | 1);
        let groups = if is_grouped && count > 1 { groups(members.len(), count - 1) } else { 1 };
        Self {
            members,
            groups,
            relays: committee.relays().skip(first).take(stride * (groups + WAVES - 1)).collect(),
            stride,
        }
    }

    pub fn groups(&self) -> usize {
        self.groups
    }

    /// The relays of shred `index` in one wave, by group. Later waves have a single group.
    pub fn relays(&self, index: usize, wave: usize) -> Vec<MemberId> {
        let turns = if wave == 0 { 0..self.groups } else { self.groups + wave - 1..self.groups + wave };
        turns.map(|turn| self.relays[index + turn * self.stride]).collect()
    }

    /// The members that `relay` sends that shred to in that wave, in order.
    pub fn served_by(&self, relay: MemberId, index: usize, wave: usize) -> Vec<MemberId> {
        let relays = self.relays(index, wave).into_iter().cycle();
        self.members.iter().zip(relays).filter(|(_, own)| *own == relay).map(|(member, _)| *member).collect()
    }

    /// Whether these are all of the committee's members.
    pub fn is_everyone(&self, members: &[MemberId]) -> bool {
        members.len() == self.members.len()
    }
}

impl ShreddedPayload {
    /// Codes and signs the payload of `committee`'s round.
    pub fn new(committee: &Committee, secret: &SecretKey, bytes: Vec<u8>) -> Self {
        Self::with_forecast(committee, secret, bytes, None)
    }

    pub fn with_forecast(
        committee: &Committee,
        secret: &SecretKey,
        bytes: Vec<u8>,
        forecast: Option<Forecast>,
    ) -> Self {
        Self::of_portion((committee, Portion::Last), secret, bytes, forecast)
    }

    pub fn of_portion(
        (committee, portion): (&Committee, Portion),
        secret: &SecretKey,
        bytes: Vec<u8>,
        forecast: Option<Forecast>,
    ) -> Self {
        assert!(bytes.len() <= PAYLOAD_BYTES_MAX, "a leader keeps within a payload's limits");
        let shreds = code(committee, portion, bytes.len()).encode(bytes.clone(), |_| true);
        Self::signed((committee, portion), secret, bytes, shreds, forecast)
    }

    /// The same, with the shreds passed through `alter` before they are signed. Only a liar alters any.
    pub(crate) fn coded(
        place: (&Committee, Portion),
        secret: &SecretKey,
        bytes: Vec<u8>,
        alter: impl FnOnce(&mut [Bytes]),
    ) -> Self {
        let Self { bytes, mut shreds, .. } = Self::of_portion(place, secret, bytes, None);
        alter(&mut shreds);
        let hashes = shreds.iter().map(|shred| Hash::of_bulk(shred)).collect();
        Self::signed(place, secret, bytes.into(), Fragments { bytes: shreds, hashes }, None)
    }

    fn signed(
        (committee, portion): (&Committee, Portion),
        secret: &SecretKey,
        bytes: Vec<u8>,
        shreds: Fragments,
        forecast: Option<Forecast>,
    ) -> Self {
        let (shreds, tree) = (shreds.bytes, Tree::new(shreds.hashes));
        let id = PayloadId { hash: Hash::of_bulk(&bytes), root: tree.root(), len: bytes.len() as u32 };
        let (pool, round) = (committee.pool(), committee.round());
        let signature = secret.sign(&Seal::digest(pool, (round, portion), id, forecast));
        let seal = Seal { epoch: pool.epoch(), round, id, forecast, signature };
        Self { seal, portion, bytes: bytes.into(), shreds, tree }
    }

    pub fn portion(&self) -> Portion {
        self.portion
    }

    /// The message that carries shred `index`.
    pub fn message(&self, index: usize, relay: bool) -> SeatMessage {
        self.portion.message(self.shred(index), relay)
    }

    pub fn epoch(&self) -> Epoch {
        self.seal.epoch
    }

    pub fn round(&self) -> Round {
        self.seal.round
    }

    pub fn id(&self) -> PayloadId {
        self.seal.id
    }

    pub fn forecast(&self) -> Option<Forecast> {
        self.seal.forecast
    }

    /// The payload's encoding.
    pub fn bytes(&self) -> Bytes {
        self.bytes.clone()
    }

    /// How many shreds there are.
    pub fn count(&self) -> usize {
        self.shreds.len()
    }

    /// `index` must be below [`Self::count`].
    pub fn shred(&self, index: usize) -> Shred {
        let path = self.tree.prove(index).expect("that shred exists");
        Shred {
            seal: Box::new(self.seal),
            index: index as u8,
            is_grouped: false,
            bytes: self.shreds[index].clone(),
            path,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_wave_brings_each_shred_to_each_member_once_and_no_sender_of_a_small_payload_has_a_long_burst() {
        let uneven = Vec::from_iter((1..=90).map(|stake| (stake * stake, 1)));
        for brokers in [&[(1, 1); 4][..], &uneven, &[(1, 1); 200]] {
            let committee = fixtures::found(brokers, fixtures::settings()).pool().committee(Round(3));
            for count in [3, 4, 11, 25, 60, 200] {
                let routes = Routes::new(&committee, Portion::Last, count, true);
                for (index, wave) in [0, count / 2, count - 1]
                    .into_iter()
                    .flat_map(|it| (0..WAVES).map(move |wave| (it, wave)))
                {
                    let bursts = Vec::from_iter(
                        routes.members.iter().map(|relay| routes.served_by(*relay, index, wave)),
                    );
                    let mut served = bursts.concat();
                    served.sort_unstable();
                    assert_eq!(served, committee.members());
                    if brokers.len() == 200 && count <= 11 && wave == 0 {
                        assert!(routes.groups * count <= 50 && bursts.iter().all(|burst| burst.len() <= 50));
                    }
                }
            }
        }
    }
}
