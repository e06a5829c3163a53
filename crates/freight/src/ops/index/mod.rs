//! An index of one broker's appointments, which finds the few that a search must read.
//!
//! It only proposes. Each proposal is read with proofs at the search's own height, and chosen as in any list, so a wrong entry
//! cannot put a wrong row in an answer. Nor is a row left out: the search also reads every appointment that has been touched
//! since its entry was made, or whose hold has lapsed. While the index is incomplete, a search does without it.

mod keeping;
mod lookup;
mod store;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use async_recursion::async_recursion as boxed;
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use proofs::claims::{Label, Tag};
use proofs::{Height, Time};
use tokio::task::JoinSet;

use self::keeping::Owners;
use self::store::Store;
use crate::fetch::touched::ByPage;
use crate::{Appointments, Error, Freight, Listing, Search};

/// Keepers prove a folder's changes over this many blocks. An index that is further behind lists the folder again.
const BEHIND_BLOCKS_MAX: u64 = 256;

/// Speeds up the searches of one broker. It does no work until it is asked, and stops when it is dropped.
pub struct Index {
    file: Option<PathBuf>,
    state: Arc<Mutex<Option<Known>>>,
    keeper: OnceLock<JoinSet<()>>,
}

/// What an open index knows beside its entries.
struct Known {
    store: Arc<Store>,
    progress: Progress,
    /// The appointments that have been touched up to [`Progress::height`], and not read since.
    stale: ByPage,
    /// Whether some of those are at a facility that cannot be read.
    is_blocked: bool,
    /// What a search has found wrong with the store.
    damage: Option<String>,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Progress {
    /// Every appointment that had been touched by then has an entry of that height or later, or is stale.
    height: Option<Height>,
    /// No entry was read at a later height.
    newest: Height,
    owners: Owners,
    /// The appointments that may change with no row of this broker's, each from that time on: a hold lapses, and a queued
    /// claim stands once a rival's is released.
    unsettled: BTreeMap<Tag, (Time, Label)>,
}

impl Index {
    /// An index in `file`, encrypted under a key that only this program's secret gives. The file may be deleted at any time.
    pub fn in_file(file: PathBuf) -> Self {
        Self { file: Some(file), state: Arc::default(), keeper: OnceLock::new() }
    }

    pub fn in_memory() -> Self {
        Self { file: None, state: Arc::default(), keeper: OnceLock::new() }
    }

    /// Begins to build the index of `freight`'s broker, or to bring it up to date, unless that has begun.
    pub fn start(&self, freight: &Freight) {
        self.keeper.get_or_init(|| {
            let mut task = JoinSet::new();
            task.spawn(keeping::keep(freight.clone(), self.file.clone(), self.state.clone()));
            task
        });
    }

    /// Gives what [`Freight::search`] does. Every call must be for the same broker.
    #[boxed]
    pub async fn search(&self, freight: &Freight, search: &Search) -> Result<Appointments, Error> {
        self.listing(freight, search).await?.whole().await
    }

    /// The same, to be read in pieces.
    #[boxed]
    pub async fn listing(&self, freight: &Freight, search: &Search) -> Result<Listing, Error> {
        let wanted = search.parse()?;
        // One range of copies names all of a day's appointments.
        if wanted.day().is_none() || wanted.limit.is_some() {
            self.start(freight);
            if let Some(listing) = lookup::listing(freight, &self.state, wanted).await? {
                return Ok(listing);
            }
        }
        freight.listing(search).await
    }
}
