//! What each protocol version changed. All other code asks [`Protocol::has`], and compares no versions.
//!
//! A rule holds from its version on. A released version's rules are frozen, since old blocks must still verify.

use crate::Protocol;

macro_rules! rules {
    ($($version:ident { $($(#[$doc:meta])+ $rule:ident,)* })+) => {
        /// One difference between a protocol version and the version before.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Rule {
            $($($(#[$doc])+ $rule,)*)+
        }

        impl Rule {
            /// The first version that has this rule.
            pub const fn since(self) -> Protocol {
                match self {
                    $($(Self::$rule => Protocol::$version,)*)+
                }
            }
        }
    };
}

rules! {
    V2 {
        /// Brokers are charged for the space that they use.
        Budgets,
        /// Freight is made of claims, and the rows in which version 1 kept freight are frozen.
        Claims,
        /// A header says when any broker's key material last changed.
        DatedKeyMaterial,
        /// An export has the brokers' accounts.
        ExportedAccounts,
        /// A header counts the expelled brokers, and an expulsion conflicts with reads of claims.
        Expulsions,
        /// Structs may have the fields that [`extended!`](crate::extended) adds.
        ExtendedEncodings,
        /// A log says how many recoveries and restores preceded it, and whether its heights continue theirs.
        Generations,
        /// A stalled shard's draw passes over the keepers that failed that shard.
        NewKeepersForStalls,
        /// Some folders are placed in shards, and probed in filters, by their names.
        Placements,
        /// A peer declares itself ready for a version by an action, and not by a mark in its address.
        ReadyActions,
        /// A header commits to clients' nonces.
        SharedFreshness,
        /// A voter can stand by.
        StandbyVoters,
        /// A resolution can force or postpone a switch of versions.
        SteeredSwitches,
        /// Leaders hold terms.
        Terms,
        /// A request key is stored without the white space around it.
        TrimmedRequestKeys,
    }
    V3 {
        /// Rows of lanes' names are counted, so that readers can bound them.
        BoundedLaneNames,
        /// A listing that is too long is not written.
        BoundedListings,
        /// A page has only the start of a long note.
        CutNotes,
        /// An archivist that fails two audits counts only for what it reports again.
        DoubtedArchivists,
        /// This program writes freight, since no gateway older than 0.2.0 can follow the log.
        FreightWrites,
        /// The id of a facility's webhook has the change's height.
        HeightsInWebhookIds,
        /// A proposal fails as soon as another resolution makes it impossible.
        ImpossibleProposalsEnd,
        /// No keeper or archivist is let go while it may have the only copy.
        LastCopiesStay,
        /// A receipt or an export may leap over epochs.
        Leaps,
        /// A new laptop stands by even if its firm has no regular voter.
        NewcomersStandBy,
        /// A firm's regular voters keep its shards and its part of the archive, before laptops and kiosks.
        OfficesKeepData,
        /// An owner that keeps losing races can pause its facility.
        Pauses,
        /// No resolution, change of seats or switch may leave the log without a quorum.
        QuorumGuards,
        /// Every gateway that makes a name with spaces also takes the deed that stands for all of that name's spacings.
        SpacingDeeds,
        /// A bulk eviction counts in a page that has inherited bookings.
        SweepsBesideInherited,
        /// A take is tried on every lane that it lists.
        TakesTryEveryLane,
        /// A transaction that keeps losing a key gets a turn at that key.
        Turns,
        /// A claim's row names the version that wrote it.
        VersionedStamps,
    }
    V4 {
        /// A request key's marker knows `1200.0` and `1200` as one number.
        RespelledNumbers,
        /// A genesis and an export say when earlier generations began, and a restore keeps the origin of version 1's records.
        DatedGenerations,
        /// A genesis file says when it was last signed.
        DatedSignatures,
        /// A broker lists its invitations, and can cancel them.
        ListedInvitations,
        /// A closed log names its one successor, and a restore's genesis says which log must name it.
        NamedSuccessors,
        /// A facility's owner can give a visitor time and free a visitor's time, and a mark can state its own time.
        VisitsInMotion,
        /// Freight has private fields, stops and a plan's directions, which release 0.2.0 would drop or refuse.
        PrivateFields,
        /// A no-show hides a visit's times of arrival and completion, and does not erase them.
        NoShowsKeepTimes,
        /// A recovery's genesis says that it lost no block only if liars among the salvages cannot have hidden one.
        ProvedWholeRecoveries,
        /// On disk, each row has a checksum.
        RowChecksums,
        /// On disk, each file of blocks has a state of the ledger.
        StatesWithBlocks,
        /// On disk, an archived epoch leaves out what its empty blocks have in common.
        PackedEpochs,
        /// A run's filter knows a claim by its page as well as by its resource.
        PagedFilters,
        /// Keepers' answers to reads and scans leave out what the reader can work out.
        DenseProofs,
        /// A fold may travel in a form that leaves out what its checker can work out.
        DenseFolds,
        /// A batch may give a booking in a short form, which expands to its offer byte for byte.
        ShortOffers,
        /// A keeper that was away may ask its fellows for only the rows that have been written since.
        ChunksSince,
        /// Among many archivists, two snapshots at most are under way, and each keeps its turn while it is inspected.
        PacedSnapshots,
        /// A shard whose keepers all ignore a roll call gets others at once.
        RollCalls,
        /// A broker's account names the last block that replaced a key of one of its peers.
        DatedRotations,
        /// Shortly before an epoch, its batchers prove the nonces by which members try them out.
        Auditions,
        /// Seats sign a [read index](crate::read_index), and members answer nonces with it.
        ReadIndex,
        /// A leader may send a payload in instalments, and that block's batch is then joined from theirs.
        Instalments,
        /// A leader keeps to the date that it forecast, and the header says how much later the block was proposed.
        KeptDates,
        /// A broker's rows in a page are capped since each transaction's read height, and four times as high in the window.
        RowsSinceRead,
    }
}

impl Protocol {
    #[inline]
    pub const fn has(self, rule: Rule) -> bool {
        self.0 >= rule.since().0
    }
}
