//! What a plan can name: faults, work, ordeals, schemes and episodes. The code that carries them out lies above the world.

use protocol::liar::Lie;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Crash,
    /// A peer loses power just as a vote of its has left.
    CrashAfterVote,
    /// Every peer loses power at once.
    Blackout,
    Pause,
    Partition,
    OneWayPartition,
    /// Loss, duplicates and long delays.
    Storm,
    ClockJump,
    /// Jobs and syncs take up to seconds.
    SlowMachine,
    FullDisk,
    FlippedBit,
    LostRow,
    OldDisk,
    EmptyDisk,
    /// Every keeper of a shard loses all of it at once. Only aimed plans have this, since it takes a long log to
    /// reach a snapshot.
    LostShard,
}

impl Fault {
    pub const ALL: &[Self] = &[
        Self::Crash,
        Self::CrashAfterVote,
        Self::Blackout,
        Self::Pause,
        Self::Partition,
        Self::OneWayPartition,
        Self::Storm,
        Self::ClockJump,
        Self::SlowMachine,
        Self::FullDisk,
        Self::FlippedBit,
        Self::LostRow,
        Self::OldDisk,
        Self::EmptyDisk,
    ];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    Book,
    /// Several bookings at once, all for the same fresh slots.
    Race,
    /// Under a request key, and asked again if the client crashes or cannot tell.
    BookOnce,
    Move,
    Release,
    /// Changes two counters at once.
    Transfer,
    /// Writes how many keys a folder has, which a phantom would make wrong.
    Census,
    /// Writes a key that it may have no right to.
    Trespass,
    Read,
    List,
    /// Follows a key or a folder, or waits to hear who has displaced a booking.
    Watch,
    /// Asks what became of a transaction, or who has ever written a key.
    LookUp,
    /// Submits reads from about 64 blocks ago.
    Dawdle,
    /// Now and then, more than a block and a gatherer's queue can hold.
    Overload,
    /// Several puts at once to a slot that others book. Only plans that name it have it.
    Overwrite,
    /// Books, and waits to hear how it loses that slot. Only plans that name it have it.
    Guard,
}

impl Work {
    pub const ALL: &[Self] = &[
        Self::Book,
        Self::Race,
        Self::BookOnce,
        Self::Move,
        Self::Release,
        Self::Transfer,
        Self::Census,
        Self::Trespass,
        Self::Read,
        Self::List,
        Self::Watch,
        Self::LookUp,
        Self::Dawdle,
        Self::Overload,
    ];
}

/// The first peer is the victim, where there is one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ordeal {
    /// A peer is down until it is too far behind to follow header by header, and must then catch up.
    Sleep,
    /// The same, and it comes back with an empty disk.
    Amnesia,
    /// This many brokers replace their keys together, and their peers cosign checkpoints with the new ones at once.
    /// The log then goes on until every block store has dropped those blocks. If asked, a peer then loses its disk.
    Rekey { brokers: usize, loses_disk: bool },
    /// A peer starts on an old disk with its clock an hour behind, and sees the log stand still for 25 s. It must
    /// not call itself mended until it has its pieces of the last blocks before that.
    Stall,
    /// The same, but meanwhile it is shown one old header a second, as if the log were moving. They must be of one epoch.
    Drip,
    /// A peer's report reaches the log 50 blocks after its disk was lost, and it cannot get that epoch back. It must
    /// not call itself mended before or after.
    LateReport,
    /// Every piece of the first shard's snapshot is destroyed, and another snapshot must take its place.
    LostSnapshot,
    /// Every piece of the first two epochs is destroyed, and two peers are revoked. Their successors must take all the
    /// other epochs, and new ones must be archived. The plan needs churn, so that no one has a seat's pieces.
    LostEpochs,
    /// Every keeper loses a row just before the first snapshot is due, and there must soon be one all the same.
    SpoiledSnapshot,
    /// The first keeper that is asked for a snapshot never offers one, so only the log's patience can pass it over.
    UnmadeSnapshot,
    /// No peer has room for the archive until long after its first blocks could otherwise have been dropped.
    FullArchive,
    /// A fifth of the peers are destroyed, three times over, and the archive must be repaired each time. The draw
    /// never shrinks below two-thirds of the stake, so between those times the survivors take away the dead's stake.
    Attrition,
    /// The blows of [`Self::Attrition`], with no resolution between them.
    UnattendedAttrition,
    /// Three tenths of the peers die soon after the first block, and the log must reach the plan's height without them.
    Desertion,
    /// Half of the brokers try to change a stake, all of them do, and a peer is given new keys.
    Government,
    /// Every keeper of the first shard starts to tell these lies whenever it can, and makes no snapshot, but stays present.
    /// Clients that it failed must come to read and write the shard again, and drawn keepers must take all of its places.
    BadKeepers(&'static [Lie]),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Scheme {
    /// Valid transactions, each given to several batchers. Now and then they are the heaviest that are allowed.
    FloodTransactions,
    /// Valid heartbeats, to batchers and through the seats that pass a peer's actions on.
    FloodActions,
    /// Queries of every kind that is dear to answer.
    FloodRequests,
    /// Races a transaction whose id was ground to be low against one that was not, and counts the wins.
    GrindIds,
    /// Leaves peers holding watches, reads and transactions for heights that have not come.
    Park,
    /// As a batcher and as a seat, drops other brokers' actions and passes on all else.
    CensorHeartbeats,
    /// A batcher leaks honest transactions. Others send them first, to pass for that broker's links, and then forge.
    Frame,
    /// Seats feed only the liars' keepers, and those keepers refuse their honest fellows what they missed.
    StarveKeepers,
    /// A keeper leaks which folders are being read, and another liar writes to them at once.
    Shadow,
}

impl Scheme {
    pub const ALL: &[Self] = &[
        Self::FloodTransactions,
        Self::FloodActions,
        Self::FloodRequests,
        Self::GrindIds,
        Self::Park,
        Self::CensorHeartbeats,
        Self::Frame,
        Self::StarveKeepers,
        Self::Shadow,
    ];
}

#[derive(Clone, Debug, Default)]
pub struct Life {
    /// Each with the height at which it begins.
    pub episodes: Vec<(u64, Episode)>,
    /// Whether a block store drops at once all that its node lets it drop. The store waits until height 3,072.
    pub prunes_early: bool,
    /// Whether the faulty peers store none of the archive, and tell the log that they hold all of it.
    pub liars_boast: bool,
}

impl Life {
    /// How many more machines there are for clients: a dormant one, and one for each episode.
    pub(crate) fn offices(&self) -> usize {
        1 + self.episodes.len()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Episode {
    /// A peer is down for this many blocks. If it is polite, it first tells the log that it is leaving.
    Sleep {
        peer: usize,
        blocks: u64,
        is_polite: bool,
        loses_disk: bool,
    },
    /// A peer's disk is copied, and the copy is put back this many blocks later.
    Restore {
        peer: usize,
        blocks: u64,
    },
    /// For this many blocks, each peer is killed just as the log shows that it has filled a shard, and is back at once.
    Stumble {
        blocks: u64,
    },
    /// Each peer in turn leaves, and is down for this many blocks.
    Upgrade {
        blocks: u64,
    },
    /// All peers leave together, and start again one by one.
    Shutdown,
    Stake {
        broker: usize,
        stake: u32,
    },
    /// A broker replaces its key for checkpoints, and restarts its peers with the new one.
    Rekey {
        broker: usize,
    },
    /// A founder is given new keys, and keeps its disk.
    Rotate {
        peer: usize,
        is_renamed: bool,
    },
}
