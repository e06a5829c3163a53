//! Turns at contended keys, from protocol version 3 on.
//!
//! A block's lottery is fair only among transactions whose reads are still good. A broker that needs three blocks to read and
//! write loses every race to one that writes in each. So a transaction may ask for a turn. If it conflicts, it gets one
//! at all of the keys that it writes, or at none, so no holder waits for another. No one else may write them until its signer
//! has tried again, or [`TURN_BLOCKS`] have passed. Its broker then gets no turn at such a key for twice as long as it had it.
//!
//! One that has lost what it only reads gets a *reader's turn* instead, at all the keys and folders that it names and that its
//! broker could write. A read pays for one mark, which cannot name a holder, so the rest after that turn binds every broker.
//! However many read, they hold a name up for a third of the blocks at most. A turn at a key outranks one at its folder.
//!
//! All of this is kept as marks in the window. No turn covers a request key's marker, or a key that a rival holds.

use std::cell::LazyCell;
use std::collections::HashMap;
use std::iter::successors;

use foldhash::HashSet;
use proofs::outcome::Verdict;
use proofs::registry::{Right, Sharing};
use proofs::transaction::{Read, Transaction, WINDOW_BLOCKS};
use proofs::{BrokerId, Hash, Height, Key, Rule, Writer};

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

/// Of a block that has given any reader's turn.
fn any_readers_turn() -> Fingerprint {
    Fingerprint::of_id(&Hash::of("any reader's turn", &()).0)
}

/// Of a block that has given a reader's turn at a key or a folder.
fn readers_turn(name: &[u8]) -> Fingerprint {
    Fingerprint::of_id(&Hash::of("reader's turn at a name", &name).0)
}

/// Of a block that has given `broker` a reader's turn.
fn readers_turn_of(broker: BrokerId) -> Fingerprint {
    Fingerprint::of_id(&Hash::of("reader's turn of a broker", &broker).0)
}

/// Of a block that has given `writer` a turn of either kind. It holds up its broker's other keys too.
fn turn_of(writer: Writer) -> Fingerprint {
    Fingerprint::of_id(&Hash::of("turn of a writer", &writer).0)
}

/// Of a block in which the turn at `key` has ended with no write.
fn unused(key: &[u8]) -> Fingerprint {
    Fingerprint::of_id(&Hash::of("unused turn at a key", &key).0)
}

/// The names whose turns bear on a write to `key`.
fn key_and_folder(key: &[u8]) -> [&[u8]; 2] {
    [key, Key::split_bytes(key).0]
}

fn wants_turn(transaction: &Transaction) -> bool {
    transaction.parts().take(1).flat_map(|common| common.reads()).any(|name| name == Read::TURN.as_bytes())
}

/// The turns that hold in the block after `parent`.
#[derive(Clone, Copy)]
pub struct Turns<'a> {
    parent: &'a State,
    /// Those that were given up to here have run out.
    expired: Height,
    has_any: bool,
    has_readers: bool,
}

impl<'a> Turns<'a> {
    pub fn after(parent: &'a State) -> Self {
        let expired = parent.id.height.minus(TURN_BLOCKS);
        let has_any =
            parent.header().protocol.has(Rule::Turns) && parent.window.touched(any_turn(), expired).is_some();
        let has_readers = has_any && parent.window.touched(any_readers_turn(), expired).is_some();
        Self { parent, expired, has_any, has_readers }
    }

    /// Whether `choice` would write a key whose turn is another's. One that does not want a turn is not the request that its
    /// signer has it for, and would spoil that request's reads.
    pub fn hold_up(self, writer: Writer, transaction: &Transaction, choice: u8) -> bool {
        if !self.has_any {
            return false;
        }
        let is_wanted = wants_turn(transaction);
        let is_anothers = |key| {
            let turn = key_and_folder(key).into_iter().find_map(|name| self.holding(name, writer));
            turn.is_some_and(|(_, is_own)| !(is_wanted && is_own))
        };
        transaction.writes(choice).any(|write| is_anothers(write.key))
    }

    /// The marks of the turns that a block ends and gives, by what it has `decided`, in its order. A transaction leaves no more
    /// marks than its weight allows for: two for a write, and one for a read. `holders` gives who held the keys that a transaction proves,
    /// at its read height.
    pub fn marks<'t>(
        self,
        decided: impl Iterator<Item = (Writer, &'t Transaction, Verdict)> + Clone,
        holders: impl Fn(BrokerId, &Transaction) -> HashMap<Key, Option<BrokerId>>,
    ) -> Vec<Fingerprint> {
        let (mut given, mut marks, mut has_readers) = (HashSet::<&[u8]>::default(), Vec::new(), false);
        if !self.parent.header().protocol.has(Rule::Turns) {
            return marks;
        }
        let all = decided.clone();
        let new_holders = LazyCell::new(|| {
            let writes = all.flat_map(|(writer, transaction, verdict)| {
                let writes = verdict.choice().into_iter().flat_map(|choice| transaction.writes(choice));
                writes.map(move |write| (write.key, write.value.map(|_| writer.broker)))
            });
            foldhash::HashMap::from_iter(writes)
        });
        for (writer, transaction, verdict) in decided {
            let has_lost = matches!(verdict, Verdict::Conflict { .. });
            let has_tried = !matches!(verdict, Verdict::Denied(_) | Verdict::Overdrawn { .. });
            if !((has_lost || self.has_any && has_tried) && wants_turn(transaction)) {
                continue;
            }
            marks.extend(self.left_unused(writer, transaction, verdict).map(unused));
            let keys = || transaction.writes(0).map(|write| write.key).filter(|key| !Key::is_marker(key));
            let is_lost =
                |key| self.parent.window.touched(Fingerprint::of(key), transaction.read_height()).is_some();
            let is_free = |name| {
                key_and_folder(name)
                    .iter()
                    .all(|name| !given.contains(name) && self.holding(name, writer).is_none())
            };
            let old_holders = LazyCell::new(|| holders(writer.broker, transaction));
            let was_own = |key: &Key| old_holders.get(key) == Some(&Some(writer.broker));
            let may_be_a_rivals = |key| match self.parent.registry.sharing(key) {
                Some(Sharing::Held { steward }) if steward != Some(writer.broker) => {
                    match new_holders.get(key) {
                        Some(holder) => holder.is_some_and(|holder| holder != writer.broker),
                        None => self.was_taken(key, transaction.read_height(), was_own),
                    }
                }
                _ => false,
            };
            let is_released = |key| match new_holders.get(key) {
                Some(holder) => holder.is_none(),
                None => self.was_released(key, transaction.read_height()),
            };
            let could_write = |name: &&'t [u8]| match self.parent.registry.right(writer.broker, name) {
                Right::Own => !Key::is_marker(name),
                Right::Shared(Sharing::Held { steward }) => {
                    steward == Some(writer.broker) || is_released(*name)
                }
                Right::Shared(Sharing::Open) => true,
                Right::Root | Right::None => false,
            };
            // One that writes nothing is giving a turn back.
            if !has_lost || transaction.writes(0).next().is_none() {
                continue;
            }
            let reads = transaction.parts().take(2).flat_map(|part| part.reads());
            let reads = Vec::from_iter(reads.filter(could_write));
            let names = || reads.iter().copied().chain(keys());
            let as_reader = reads.iter().copied().any(is_lost)
                && names().all(|name| is_free(name) && self.resting_from_readers(name).is_none());
            let as_writer = || {
                keys().any(is_lost) && keys().all(|key| is_free(key) && self.has_rested(writer.broker, key))
            };
            if !(as_reader || as_writer()) || keys().any(may_be_a_rivals) {
                continue;
            }
            if as_reader {
                given.extend(names());
                marks.extend(names().map(readers_turn).chain([readers_turn_of(writer.broker)]));
                has_readers = true;
            } else {
                given.extend(keys());
                marks.extend(keys().flat_map(|key| [turn(key, None), turn(key, Some(writer.broker))]));
            }
            marks.push(turn_of(writer));
        }
        marks
            .extend((!given.is_empty()).then(any_turn).into_iter().chain(has_readers.then(any_readers_turn)));
        marks
    }

    /// Whether `key` holds a value, and has been free at some height from `since` on. `was_held` tells of `since` itself.
    fn was_taken(self, key: &[u8], since: Height, was_held: impl Fn(&Key) -> bool) -> bool {
        let (window, mark) = (&self.parent.window, Fingerprint::of(key));
        let writes =
            successors(window.touched(mark, since), |at| window.touched_by(mark, since, at.previous()));
        let mut deletions = writes.map(|at| window.was_deleted_at(mark, at));
        let key = str::from_utf8(key).ok().and_then(|key| Key::new(key).ok());
        deletions.next() == Some(false)
            && (deletions.any(|is_deleted| is_deleted) || !key.as_ref().is_some_and(was_held))
    }

    /// Whether `key` has been written after `since`, and was last deleted.
    fn was_released(self, key: &[u8], since: Height) -> bool {
        let (window, mark) = (&self.parent.window, Fingerprint::of(key));
        window.touched(mark, since).is_some_and(|at| window.was_deleted_at(mark, at))
    }

    /// The names, of the common part and the best choice, that `writer` has read in its turn and has not written.
    fn left_unused(
        self,
        writer: Writer,
        transaction: &Transaction,
        verdict: Verdict,
    ) -> impl Iterator<Item = &[u8]> {
        let writes = verdict.choice().into_iter().flat_map(|choice| transaction.writes(choice));
        let written: HashSet<&[u8]> = writes.map(|write| write.key).collect();
        transaction.parts().take(2).flat_map(|part| part.names()).filter(move |key| {
            let has_read_in = |(at, is_own)| is_own && at <= transaction.read_height();
            !written.contains(key) && self.holding(key, writer).is_some_and(has_read_in)
        })
    }

    /// The block that gave the turn which now holds at `name`, and whether it went to `writer`. Readers that got turns in
    /// one block cannot be told apart.
    fn holding(self, name: &[u8], writer: Writer) -> Option<(Height, bool)> {
        let given_at = |mark| {
            let given = self.parent.window.touched(mark, self.expired);
            given.filter(|at| !self.has_ended(name, *at, self.parent.id.height))
        };
        let went_to =
            |at, brokers| (at, self.is_marked_at(brokers, at) && self.is_marked_at(turn_of(writer), at));
        let writers = (!name.ends_with(b"/")).then(|| given_at(turn(name, None))).flatten();
        writers.map(|at| went_to(at, turn(name, Some(writer.broker)))).or_else(|| {
            let readers = self.has_readers.then(|| given_at(readers_turn(name)))?;
            readers.map(|at| went_to(at, readers_turn_of(writer.broker)))
        })
    }

    fn is_marked_at(self, mark: Fingerprint, at: Height) -> bool {
        self.parent.window.touched_by(mark, at.previous(), at).is_some()
    }

    fn has_ended(self, key: &[u8], given_at: Height, by: Height) -> bool {
        let is_marked = |mark| self.parent.window.touched_by(mark, given_at, by).is_some();
        is_marked(Fingerprint::of(key)) || is_marked(unused(key))
    }

    /// The block that last gave a turn at `name` with this `mark`, unless the rest after that turn is over.
    fn resting_from(self, mark: Fingerprint, name: &[u8]) -> Option<Height> {
        let tip = self.parent.id.height;
        let last = self.parent.window.touched(mark, tip.minus(CYCLE * TURN_BLOCKS));
        last.filter(|at| !self.has_ended(name, *at, Height(at.0 + tip.since(*at) / CYCLE)))
    }

    fn resting_from_readers(self, name: &[u8]) -> Option<Height> {
        self.resting_from(readers_turn(name), name)
    }

    /// Whether `broker` may have a writer's turn at `key`. It rests after its turns as a reader too, or two liars could
    /// keep a key between them.
    fn has_rested(self, broker: BrokerId, key: &[u8]) -> bool {
        let mut readers = key_and_folder(key).into_iter().filter_map(|name| self.resting_from_readers(name));
        self.resting_from(turn(key, Some(broker)), key).is_none()
            && !readers.any(|at| self.is_marked_at(readers_turn_of(broker), at))
    }
}
