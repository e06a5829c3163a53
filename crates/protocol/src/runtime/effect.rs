//! What the state machines ask the world to do. They never do it themselves.

use std::ops::Range;

use proofs::{Contact, Epoch, Height, PeerKey, Protocol};

use crate::storage::{BlockStoreItem, Record};
use crate::wire::Message;

/// Names one request to sync. They count up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SyncId(pub u64);

/// Whatever runs the roles, and so knows the types that only pass through the runtime.
pub trait Host {
    /// The result of any role's job.
    type Done;
    /// What this peer's keeper can be told.
    type KeeperInput;
}

pub enum Effect<H: Host> {
    /// Sends one message to each of these peers, which may include this one. It may be lost.
    Send(Vec<PeerKey>, Message),
    /// Notes where a peer listens.
    Learn(Contact),
    /// Notes where a peer is said to listen, by someone who may be lying. It stays a stranger.
    Introduce(Contact),
    /// Opens a link now, because it will soon be needed.
    Dial(PeerKey),
    /// Closes a link as if it had long been idle, which loses no message.
    HangUp(PeerKey),
    /// This caller has sent more than can be checked. For a moment, others go first.
    HoldBack(PeerKey),
    Disk(Disk),
    /// Runs the job, on any thread, and hands its result back as [`crate::node::Input::Done`].
    Work(Job<H::Done>),
    /// Tells this peer's keeper. None of these may be lost or reordered.
    Keeper(H::KeeperInput),
}

/// These take effect in the order given.
pub enum Disk {
    Append(Record),
    Persist(BlockStoreItem),
    /// Swaps the whole WAL for these records: after a crash, it is either the old one or the new. What
    /// was persisted before this must be durable before the swap is.
    Replace(Vec<Record>),
    /// Answered by [`crate::node::Input::Synced`] once all that came before is durable, and never otherwise.
    Sync(SyncId),
    /// The block store may drop the blocks before this height, and the rosters before its epoch. The archive has them.
    Prune(Height, Epoch),
    /// Likewise for these blocks and rosters, which come after an epoch that the archive lacks.
    PruneAmong(Range<Height>, Range<Epoch>),
    /// The operator will not go back to a release that lacks this version, so the disk may begin that version's formats.
    Ready(Protocol),
}

/// Work that is too slow to keep votes waiting for. It is pure, except that it may read the block store and use the
/// archive.
pub struct Job<D> {
    work: Box<dyn FnOnce() -> D + Send>,
    urgency: Urgency,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// This round is waiting for it.
    Now,
    /// The next round will be.
    Soon,
    Later,
    /// It is the archivist's, and may wait for a disk. There are only ever a few.
    Archive,
}

impl<D> Job<D> {
    pub fn run(self) -> D {
        (self.work)()
    }

    pub fn urgency(&self) -> Urgency {
        self.urgency
    }
}

/// The effects of one input, in order.
pub struct Effects<H: Host>(Vec<Effect<H>>);

impl<H: Host> Default for Effects<H> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<H: Host> Effects<H> {
    pub fn push(&mut self, effect: Effect<H>) {
        self.0.push(effect);
    }

    pub(crate) fn pending(&self) -> &[Effect<H>] {
        &self.0
    }

    pub fn drain(&mut self) -> impl Iterator<Item = Effect<H>> {
        self.0.drain(..)
    }

    pub fn send(&mut self, to: PeerKey, message: impl Into<Message>) {
        self.send_all([to], message);
    }

    pub fn send_all(&mut self, to: impl IntoIterator<Item = PeerKey>, message: impl Into<Message>) {
        let to: Vec<_> = to.into_iter().collect();
        if !to.is_empty() {
            self.push(Effect::Send(to, message.into()));
        }
    }

    pub(crate) fn disk(&mut self, write: Disk) {
        self.push(Effect::Disk(write));
    }

    pub(crate) fn work<D: Into<H::Done>>(
        &mut self,
        urgency: Urgency,
        work: impl FnOnce() -> D + Send + 'static,
    ) {
        self.push(Effect::Work(Job { work: Box::new(|| work().into()), urgency }));
    }
}
