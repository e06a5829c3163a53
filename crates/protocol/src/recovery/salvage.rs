//! What one stopped peer holds of the end of the log. None of it is secret.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::certificate::Aggregate;
use proofs::identity::Signature;
use proofs::pieces::Share;
use proofs::pool::Roster;
use proofs::registry::LAST_BLOCKS_MAX;
use proofs::tree::BadRows;
use proofs::{
    CertifiedHeader, ClaimedHeader, FederationId, Genesis, Hash, Height, Leaf, PeerKey, SecretKey, Shard,
};

use crate::archive::{Inventory, pieces_at};
use crate::ledger::{State, StateDelta, StateTransfer};
use crate::storage::{AbstainReason, Record};
use crate::{Stored, keeper};

/// Decoding one allocates no more than its file holds.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Salvage {
    /// Who gave it, and so is known to be alive.
    pub peer: PeerKey,
    /// Of all the rest.
    signature: Signature,
    pub tip: Leaf,
    /// The last few, those that name their pools, and those by which the tip proves these. Their votes may not have been checked.
    pub(super) headers: Vec<ClaimedHeader>,
    pub(super) rosters: Vec<Roster>,
    /// The last certified state that it holds, and the steps beyond that.
    pub(super) snapshot: StateTransfer,
    pub(super) steps: Vec<Arc<StateDelta>>,
    pub(super) certificates: Vec<Aggregate>,
    /// Of those blocks, and of any that the last recovery handed on. One block may have several.
    pub(super) shares: Vec<(Leaf, Share)>,
    /// If not, the peer may have forgotten a block that it voted for.
    pub has_every_vote: bool,
    /// The shards that its disk has whole, each with the height that it has them up to.
    pub(super) shards: Vec<(Shard, Height)>,
    /// What it will go on serving of the blocks and the snapshots.
    pub(super) inventory: Inventory,
}

impl Salvage {
    pub fn gather(
        genesis: &Genesis,
        secret: &SecretKey,
        stored: &Stored,
        wal: Vec<Record>,
        rows: &dyn keeper::Disk,
    ) -> Self {
        Self::gather_readable(genesis, secret, stored, wal, rows).0
    }

    /// Also gives the shards of which a copy could not be read.
    pub fn gather_readable(
        genesis: &Genesis,
        secret: &SecretKey,
        stored: &Stored,
        wal: Vec<Record>,
        rows: &dyn keeper::Disk,
    ) -> (Self, BTreeSet<Shard>) {
        let floor = Record::floor_of(&wal);
        let (tip, settings) = (stored.tip(floor), stored.federation.settings);
        // A draft can check no certificate of an epoch that its headers do not reach, and would take that one for unbegun.
        let epoch = settings.epoch_of(tip.height.next());
        let is_beyond = |record: &Record| matches!(record, Record::Vote(vote) if vote.epoch > epoch);
        let has_every_vote =
            AbstainReason::of(&wal).is_none() && tip.height >= floor && !wal.iter().any(is_beyond);
        let mut unread = BTreeSet::new();
        let held = |shard| {
            let copies = keeper::numbers_of(shard).map(|number| rows.marked(number));
            if copies.iter().any(|copy| matches!(copy, Err(BadRows::Unreadable))) {
                unread.insert(shard);
            }
            Some((shard, copies.into_iter().filter_map(|copy| copy.ok()??.0.whole_through()).max()?))
        };
        let (mut state, mut steps, mut certificates) = (State::genesis(genesis), BTreeMap::new(), Vec::new());
        for record in wal {
            match record {
                Record::Snapshot(snapshot) => {
                    let header = stored.header(snapshot.height());
                    let found = header.and_then(|header| snapshot.verify(stored.federation, &header).ok());
                    state = found.unwrap_or(state);
                }
                Record::StateDelta(step) => _ = steps.insert(step.leaf.id(), step),
                Record::Certificate(votes) => certificates.push(votes),
                _ => {}
            }
        }
        let next = |state: &State| {
            let header = stored.header(state.id.height.next())?;
            Some(state.apply(&stored.pool(header.epoch)?, steps.get(&header.id())?).ok()?.state)
        };
        let state =
            std::iter::successors(Some(Arc::new(state)), |state| next(state)).last().expect("not empty");
        steps.retain(|id, _| id.height > state.id.height);

        let epochs = tip.epoch.previous().through(tip.epoch.next());
        let openings = epochs.clone().map(|epoch| settings.closing(epoch.previous()));
        let oldest = tip.height.minus(LAST_BLOCKS_MAX as u64);
        let heights = oldest.through(tip.height).chain(openings.clone());
        let mut headers: Vec<_> =
            BTreeSet::from_iter(heights).into_iter().filter_map(|at| stored.header(at)).collect();
        let inherited = genesis.predecessor().into_iter().flat_map(|old| &old.last_blocks);
        let inherited = inherited.map(|(block, _)| *block).filter(|block| block.height >= oldest);
        let blocks = headers.iter().map(|header| header.id()).chain(steps.keys().copied());
        let blocks = BTreeSet::from_iter(blocks.chain(inherited));
        let mut shares = Vec::from_iter(blocks.into_iter().filter_map(|id| stored.block_store.share(id)));
        // What a peer has lost with its disk comes back to its volumes, and not always to its block store.
        let persisted = BTreeSet::from_iter(shares.iter().map(|(leaf, _)| leaf.header.height));
        let unpersisted = oldest.through(tip.height).filter(|height| !persisted.contains(height));
        for (leaf, pieces) in unpersisted.filter_map(|height| pieces_at(stored, height)) {
            let header_alone = stored.header(leaf.header.height).is_none().then(Share::default);
            shares.extend(pieces.into_iter().chain(header_alone).map(|share| (leaf.clone(), share)));
        }
        // With these, a drafter that lacks an opening can prove it.
        let trail = |opening| {
            let next = move |from: &CertifiedHeader| {
                (from.height > opening).then_some(())?;
                stored.header(from.leaf().towards(opening)?.height)
            };
            std::iter::successors(Some(tip.clone()), next).skip(1)
        };
        headers.extend(openings.flat_map(trail));
        headers.sort_by_key(|header| header.height);
        headers.dedup_by_key(|header| header.height);
        let unsigned = Self {
            peer: secret.peer_key(),
            signature: Signature([0; 64]),
            tip: tip.leaf().clone(),
            headers: headers.iter().map(CertifiedHeader::claim).collect(),
            rosters: epochs.filter_map(|epoch| stored.block_store.roster(epoch)).collect(),
            snapshot: state.snapshot(),
            steps: steps.into_values().collect(),
            certificates,
            shares,
            has_every_vote,
            shards: settings.shards.all().filter_map(held).collect(),
            inventory: Inventory::of(stored),
        };
        (Self { signature: secret.sign(&unsigned.digest(genesis.id())), ..unsigned }, unread)
    }

    /// The last certified state that its peer holds. Only that peer may trust this.
    pub fn own_state(&self, genesis: &Genesis) -> Option<State> {
        let sealed = self.headers.iter().find(|it| it.leaf.header.height == self.snapshot.height())?;
        self.snapshot.clone().verify(genesis.federation(), &CertifiedHeader::trust(sealed.clone())).ok()
    }

    fn digest(&self, federation: FederationId) -> Hash {
        let Self {
            peer,
            signature: _,
            tip,
            headers,
            rosters,
            snapshot,
            steps,
            certificates,
            shares,
            has_every_vote,
            shards,
            inventory,
        } = self;
        let contents = (tip, headers, rosters, snapshot, steps, certificates, shares, has_every_vote, shards);
        Hash::of("salvage", &(federation, peer, contents, inventory))
    }

    /// Whether its peer has said that it is stopping in this federation, and that this is what it holds.
    pub fn is_of(&self, federation: FederationId) -> bool {
        self.peer.signed(&self.digest(federation), &self.signature)
    }
}
