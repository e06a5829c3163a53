//! Turns at contended keys, from protocol version 3 on.
//!
//! A block's lottery is fair only among transactions whose reads are still good. A broker that needs three blocks to read and
//! write loses every race to one that writes in each. So a transaction may ask for a turn. If it conflicts, no one else may
//! write the shared keys that it lost until its signer has written them, or [`TURN_BLOCKS`] have passed. Its broker then
//! gets no turn at such a key for twice as long as it had it. All of this is kept as marks in the window.

use foldhash::HashSet;
use proofs::transaction::{Read, Transaction, WINDOW_BLOCKS};
use proofs::{BrokerId, Hash, Height, Protocol, Writer};

use super::fingerprints::Fingerprint;
use super::state::State;

pub const TURN_BLOCKS: u64 = 20;
/// A turn and the rest after it last this many times as long as the turn.
const CYCLE: u64 = 3;
const _: () = assert!(CYCLE * TURN_BLOCKS <= WINDOW_BLOCKS);

/// Of a block that has given any turn. While there is none, a write costs no look-up.
fn any_turn() -> Fingerprint {
    Fingerprint::of_id(&Hash::of("any turn", &()).0)
}

/// Of a block that has given `holder` a turn at `key`, or has given one to anyone.
fn turn(key: &[u8], holder: Option<BrokerId>) -> Fingerprint {
    Fingerprint::of_id(&Hash::of("turn at a key", &(key, holder)).0)
}

/// Of a block that has given `writer` a turn. It holds up its broker's other keys too.
fn turn_of(writer: Writer) -> Fingerprint {
    Fingerprint::of_id(&Hash::of("turn of a writer", &writer).0)
}

/// The turns that hold in the block after `parent`.
#[derive(Clone, Copy)]
pub struct Turns<'a> {
    parent: &'a State,
    /// Those that were given up to here have run out.
    expired: Height,
    has_any: bool,
}

impl<'a> Turns<'a> {
    pub fn after(parent: &'a State) -> Self {
        let expired = parent.id.height.minus(TURN_BLOCKS);
        let has_any =
            parent.header().protocol >= Protocol::V3 && parent.window.touched(any_turn(), expired).is_some();
        Self { parent, expired, has_any }
    }

    /// Whether another writer has the turn at a key that `choice` would write.
    pub fn hold_up(self, writer: Writer, transaction: &Transaction, choice: u8) -> bool {
        let is_own = |key, at: Height| {
            self.last_of(writer.broker, key) == Some(at)
                && self.parent.window.touched_by(turn_of(writer), at.previous(), at).is_some()
        };
        let is_anothers = |key| self.given_at(key).is_some_and(|at| !is_own(key, at));
        self.has_any && transaction.writes(choice).any(|write| is_anothers(write.key))
    }

    /// The marks of the turns that a block gives to its `losers`, which are in its order. A loser leaves no more marks than its
    /// weight allows for: two for a write, and one for a read.
    pub fn give<'t>(self, losers: impl Iterator<Item = (Writer, &'t Transaction)>) -> Vec<Fingerprint> {
        let (State { window, registry, .. }, mut given, mut marks) =
            (self.parent, HashSet::default(), Vec::new());
        if self.parent.header().protocol < Protocol::V3 {
            return marks;
        }
        for (writer, transaction) in losers {
            if !transaction
                .parts()
                .take(1)
                .flat_map(|common| common.reads())
                .any(|name| name == Read::TURN.as_bytes())
            {
                continue;
            }
            let before = marks.len();
            for key in transaction.writes(0).map(|write| write.key) {
                if registry.sharing(key).is_some()
                    && window.touched(Fingerprint::of(key), transaction.read_height()).is_some()
                    && self.given_at(key).is_none()
                    && self.has_rested(writer.broker, key)
                    && given.insert(key)
                {
                    marks.extend([turn(key, None), turn(key, Some(writer.broker))]);
                }
            }
            marks.extend((marks.len() > before).then(|| turn_of(writer)));
        }
        marks.extend((!given.is_empty()).then(any_turn));
        marks
    }

    /// The block that gave the turn which now holds at `key`.
    fn given_at(self, key: &[u8]) -> Option<Height> {
        let window = &self.parent.window;
        window
            .touched(turn(key, None), self.expired)
            .filter(|at| window.touched(Fingerprint::of(key), *at).is_none())
    }

    fn last_of(self, broker: BrokerId, key: &[u8]) -> Option<Height> {
        self.parent.window.touched(turn(key, Some(broker)), self.parent.id.height.minus(CYCLE * TURN_BLOCKS))
    }

    fn has_rested(self, broker: BrokerId, key: &[u8]) -> bool {
        self.last_of(broker, key).is_none_or(|at| {
            let ended_by = Height(at.0 + self.parent.id.height.since(at) / CYCLE);
            self.parent.window.touched_by(Fingerprint::of(key), at, ended_by).is_some()
        })
    }
}
