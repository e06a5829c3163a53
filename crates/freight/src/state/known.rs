//! What a handle has read, and need not read or parse again.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, OnceLock};

use client::Errand;
use parking_lot::Mutex;
use proofs::claims::{self, Page};
use proofs::{BrokerId, Shard};
use tokio::sync::OnceCell;

use crate::cache::Cache;
use crate::model::booked::Booked;
use crate::model::cells::Cells;
use crate::model::name::Id;
use crate::model::pair::PairKeys;
use crate::model::site::Site;
use crate::model::title::Title;
use crate::replay::filing::Retold;
use crate::replay::survey::Expelled;
use crate::rules::attempt::{LoadAt, OtherDoors};
use crate::state::loads::LoadIndex;
use crate::state::pages::Pages;
use crate::state::stop_turns::StopTurns;
use crate::state::stops::EarlierStops;
use crate::{Error, SealingKey};

type CellsRead = (claims::Name, [Page; 2], Option<usize>);
type Sweep = Arc<OnceCell<Arc<Retold>>>;
type OldBookings = BTreeMap<claims::Label, Vec<(Page, Id)>>;

#[derive(Default)]
pub struct Known {
    /// The broker's announced sealing key, the height at which it was last read, and the lease that it may be used under.
    pub present_key: Mutex<Option<(SealingKey, proofs::Height, Option<client::Lease>)>>,
    /// Whether the broker allowed leases when that was last read. Each attempt reads it again.
    pub allows_leases: std::sync::atomic::AtomicBool,
    /// By name, and for a trailer by the page of its run. A deed is permanent.
    pub titles: Cache<(claims::Name, Option<Page>), Title, 8192>,
    /// By the key of version 1's plan or run.
    pub makers: Cache<proofs::Key, Maker, 8192>,
    /// Whether each of these frozen folders has any row.
    pub old_folders: Cache<proofs::Hash, bool, 8192>,
    /// Each is used only while its rows are the same.
    pub sites: Cache<claims::Name, Arc<Site>, 2048>,
    pub pages: Pages,
    /// The date of a block at which the log was not closed.
    pub open_until: Mutex<proofs::Time>,
    /// The date of the block that closed it.
    pub closed: OnceLock<proofs::Time>,
    /// Only cells that were read after the switch froze them. Those at named doors alone are kept by the count of namings.
    pub cells: Cache<CellsRead, Arc<[Cells]>, 2048>,
    /// The strandings that this program has noted, or has found that it may not note.
    pub settled_notes: Cache<Occasion, (), 8192>,
    /// The facilities where it is noting some.
    noting: Mutex<BTreeMap<claims::Resource, Arc<tokio::sync::Mutex<()>>>>,
    /// Who first made each trailer under version 1.
    pub old_runs: Cache<claims::Label, Option<crate::state::known::Makers>, 8192>,
    pub old_days: crate::state::known::Search,
    /// Where version 1's markers may lie.
    pub old_markers: std::sync::OnceLock<client::MarkerIndex>,
    /// Whether anything can be sealed to each key, which takes a square root to tell.
    pub recipients: Cache<proofs::PeerKey, bool, 4096>,
    pub pairs: PairKeys,
    /// Requests to bar a broker or to lift its bar wait their turn, by a hash of its name.
    pub bar_turns: [tokio::sync::Mutex<()>; 32],
    /// The text of small loads that version 1 sealed, by a hash of their keys and ciphertexts.
    pub loads: Cache<proofs::Hash, Arc<[u8]>, 32_768>,
    /// A hash of the load that each of this broker's appointments was booked with.
    pub load_fingerprints: Cache<claims::Tag, u64, 262_144>,
    /// Each weighs as much as its claims, of which one takes about 130 bytes.
    pub load_indexes: Cache<claims::Resource, Arc<tokio::sync::Mutex<LoadIndex>>, 131_072>,
    /// A holder's part of a page that has been swept, at one height. Each weighs as much as its claims.
    pub swept: Cache<(claims::Resource, Page, BrokerId, proofs::Height), Sweep, 32_768>,
    /// Every broker that is known to have left the federation, or been expelled.
    pub expelled: Mutex<Expelled>,
    /// Each broker's name, and the keys of its [sealing terms](crate::model::keys::sealing_terms).
    pub brokers: Cache<BrokerId, Arc<(String, [proofs::Key; 2])>, 4096>,
    /// The last page of each appointment that version 1 booked for this broker, by facility.
    pub old_bookings: client::Fetched<OldBookings, crate::Error>,
    /// The record that each of this broker's appointments was booked with, and where. Only a record's first value counts.
    pub records: Cache<claims::Tag, Arc<(proofs::Position, Booked)>, 16_384>,
    pub batches: Batches,
    pub earlier_stops: Mutex<Option<Arc<EarlierStops>>>,
    pub stop_turns: Arc<StopTurns>,
}

/// One request's search for its loads' other doors.
pub struct Upcoming {
    /// What the request writes to the locks that it takes.
    pub name: [u8; 8],
    /// The height at which it first read a lock, and the sealing key that named that lock.
    pub began: Mutex<Option<(proofs::PeerKey, proofs::Height)>>,
    /// What it has found for each load, under which key and as of which height.
    pub found: Mutex<BTreeMap<LoadAt, Arc<tokio::sync::Mutex<Option<Found>>>>>,
}

pub type Found = (proofs::PeerKey, proofs::Height, Arc<OtherDoors>);

impl Default for Upcoming {
    fn default() -> Self {
        Self { name: client::entropy(), began: Mutex::default(), found: Mutex::default() }
    }
}

/// By the next step of a batch: which of its facilities were usable at its first, and when the latest began.
pub type Batches = Cache<proofs::Hash, (String, tokio::time::Instant), 256>;

/// An appointment, with its sequence and the height of its facility's plan.
pub type Occasion = (claims::Tag, u32, Option<proofs::Height>);

#[derive(Clone, Copy)]
pub enum Maker {
    /// Version 1 never had the name, or a test federation's steward could hand it on.
    NoOne,
    Broker(BrokerId),
    Unknown,
}

/// The brokers that made a trailer's first runs. There are several if their order is lost, and none if the first is not known.
pub type Makers = BTreeSet<BrokerId>;

/// Each shard's result is kept, so a search that fails leaves the next one less to do.
#[derive(Default)]
pub struct Search {
    /// One large shard can take longer than any request waits, so the search outlives the request that began it.
    pub running: tokio::sync::Mutex<Errand<Result<Vec<Page>, Error>>>,
    pub found: OnceLock<Vec<OnceCell<BTreeSet<Page>>>>,
    /// Every day that version 1 allowed. Only a shard that is too large to copy needs them.
    pub candidates: OnceCell<HashMap<Shard, Vec<Page>>>,
}

impl Known {
    /// Keeps the record that the transaction at `position` booked an appointment with, if that is small.
    pub fn keep_record(&self, position: proofs::Position, booked: Booked) {
        const SEALED_BYTES_MAX: usize = 1024;
        if booked.sealed.as_bytes().len() <= SEALED_BYTES_MAX {
            self.records.put(booked.tag, Arc::new((position, booked)));
        }
    }

    /// The lock that is held while notes are written at `resource`.
    pub fn turn_to_note(&self, resource: &claims::Resource) -> Arc<tokio::sync::Mutex<()>> {
        let noting = &mut *self.noting.lock();
        noting.retain(|_, turn| Arc::strong_count(turn) > 1);
        noting.entry(resource.clone()).or_default().clone()
    }
}
