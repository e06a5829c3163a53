//! The archivist's jobs on its disk, and their results.

use std::collections::{BTreeSet, VecDeque};
use std::io;

use proofs::registry::{AssignmentId, Bundle, Missing};
use proofs::{Hash, Height, Key, PeerKey};

use super::own_stripe::OwnStripe;
use crate::storage::archive::{Disk, Volume};
use crate::wire::Message;

/// Stripes as large as this are synced one by one, or a vote's sync would wait behind them all at the end.
pub const UNSYNCED_BYTES_MAX: usize = 512 << 10;

pub type Work = Box<dyn FnOnce(&dyn Disk) -> io::Result<Step> + Send>;

/// What a job did.
pub enum Step {
    Surveyed {
        next: usize,
        lacking: Vec<(u32, Volume)>,
        bytes: usize,
    },
    Read(OwnStripe),
    Stored {
        written: Vec<(u32, Volume)>,
        to_send: Vec<(PeerKey, Message)>,
    },
    Inspected(Option<Key>),
    Synced,
    Unrepaired(VecDeque<Lack>),
    PartlyRepaired,
    /// A pass of partial repair has ended so, and what it got is synced.
    Passed(Pass),
}

pub enum Outcome {
    Swept(io::Result<()>),
    Filled(Bundle, io::Result<Step>),
    Looked(Height, Option<Hash>),
}

#[derive(Clone, Copy)]
pub struct Lack {
    pub height: Height,
    pub has_header: bool,
}

/// How a pass ended.
#[derive(Clone, PartialEq, Eq)]
pub struct Pass {
    pub missing: Missing,
    /// The draining assignments whose holders have answered that they have none of that.
    pub disclaimed: BTreeSet<AssignmentId>,
}
