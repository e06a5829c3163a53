//! The end of a stopped log, pieced together from salvages of which only one's own is trusted.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use proofs::body::Body;
use proofs::codec::{self, List};
use proofs::committee::Committee;
use proofs::genesis::{BadGenesis, Founding};
use proofs::pieces::{Coded, Gathered, PIECES_NEEDED, Share};
use proofs::pool::Pool;
use proofs::registry::{Beginning, Bundle, Dropped, Handed, LAST_BLOCKS_MAX, Predecessor, Refusal, Registry};
use proofs::seats::{ONE_HONEST, SEATS};
use proofs::settings::Settings;
use proofs::{
    BlockId, BrokerId, CertifiedHeader, Epoch, Genesis, Height, Leaf, PeerId, PeerKey, Round, Rule, Shard,
    Time,
};

use super::Salvage;
use super::stock::Stock;
use crate::archive::Inventory;
use crate::ledger::State;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CannotRecover {
    #[error("no salvage has the state after block {0}: get one from a peer that was in the pool")]
    NoState(Height),
    #[error(
        "the salvage of peer {peer} ends at block {tip}, which does not join on to the log that this peer can prove, up \
         to block {reached}. Draft from the folder of a peer that is further on, or leave that salvage out if it is false"
    )]
    Unreached { peer: PeerKey, tip: Height, reached: Height },
    #[error("dropping those is refused: {0}")]
    Dropping(#[from] Refusal),
    #[error(transparent)]
    Genesis(#[from] BadGenesis),
}

/// Something confirmed that a recovery would lose, or may.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Loss {
    /// The salvages speak for only this many seats of a last round, so a block may have been certified unseen.
    Unseen(usize),
    /// They speak for enough, but for only this many if some are false, and those may hide a certified block.
    Hidden(usize),
    /// This block was notarized and may have been certified, but cannot be rebuilt.
    Notarized(Height),
    /// These are certified, and cannot be rebuilt.
    Blocks(Vec<Height>),
    /// Nor can these, which are older than the blocks that are handed on, even if every salvage is true.
    Older(Vec<RangeInclusive<Height>>),
    Shards(Missing),
}

/// Shards that the surviving keepers' disks, the last blocks and what survives of the archive do not add up to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Missing {
    /// Even if every salvage is true.
    Surely(Vec<Shard>),
    /// Unless peers that are not trusted hold what they say, which no salvage can prove.
    Perhaps(Vec<Shard>),
}

/// What the salvages show of a block that has transactions and is not handed on. One that is not known to be certified may
/// never have been, and is only some survivor's word.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LostBlock {
    pub height: Height,
    pub time: Time,
    pub transactions: u32,
    /// How many of each broker's transactions it commits, other than the registry's, if there are pieces enough to tell.
    pub commits: Option<BTreeMap<BrokerId, usize>>,
}

pub struct Remains {
    /// After the last block that a salvage shows to be certified, and after the last that is kept.
    pub certified: Arc<State>,
    pub kept: Arc<State>,
    /// A later block that was notarized, and may have been certified, but that cannot be rebuilt.
    pub abandoned: Option<Height>,
    /// Certified blocks that cannot be rebuilt. They are kept, but only their keepers can supply their rows.
    pub unrebuilt: Vec<Height>,
    /// Those, and every block after the last that is kept for which a survivor has voted. In order.
    pub lost_blocks: Vec<LostBlock>,
    /// The fewest seats that the salvages speak for in any of the last rounds. With 67 honest ones, none was certified
    /// unseen.
    pub seats_heard: usize,
    /// The peers whose word is taken. At first that is only the drafter's own.
    pub trusted: BTreeSet<PeerKey>,
    /// For each of those rounds, the seats of each peer that knows all of its votes.
    rounds: Vec<BTreeMap<PeerKey, usize>>,
    /// Each of the last blocks, with enough pieces to rebuild it if it has transactions and is not lost.
    pub last_blocks: Vec<(Leaf, Share)>,
    handed: Vec<(BlockId, Handed)>,
    /// Who gave a salvage, with the shards that each has whole and the height that it has them up to.
    alive: BTreeMap<PeerKey, BTreeMap<Shard, Height>>,
    /// Those of them whose last block has another table of brokers. They may be unable to count the successor's signatures.
    pub outdated: BTreeSet<PeerKey>,
    inventories: Vec<(PeerKey, Inventory)>,
    /// Who may have had seats in the epochs that the archive does not have yet, likeliest first.
    seated: Vec<PeerId>,
}

struct Heap<'a> {
    genesis: &'a Genesis,
    salvages: &'a [Salvage],
    log: BTreeMap<Height, CertifiedHeader>,
    pools: BTreeMap<Epoch, Arc<Pool>>,
}

impl Remains {
    /// `own` must be among `salvages`.
    pub fn of(genesis: &Genesis, own: &Salvage, salvages: &[Salvage]) -> Result<Self, CannotRecover> {
        let pools = [(genesis.pool().epoch(), genesis.pool().clone())].into();
        let mut heap = Heap { genesis, salvages, log: BTreeMap::new(), pools };
        own.headers.iter().for_each(|sealed| heap.trust(CertifiedHeader::trust(sealed.clone())));
        while let Some(header) = heap.next_header() {
            heap.trust(header);
        }
        let tip = heap.tip().id();
        for Salvage { peer, tip: theirs, .. } in salvages {
            let height = theirs.header.height;
            if heap.log.get(&height).map_or(height > tip.height, |ours| ours.id() != theirs.id()) {
                return Err(CannotRecover::Unreached { peer: *peer, tip: height, reached: tip.height });
            }
        }
        let certified = heap.state_at(tip).ok_or(CannotRecover::NoState(tip.height))?;

        let pool = heap.pool_after(tip).ok_or(CannotRecover::NoState(tip.height))?;
        let votes = salvages.iter().flat_map(|salvage| &salvage.certificates);
        let mut statements = BTreeSet::new();
        for votes in votes.filter(|votes| votes.statement.epoch == pool.epoch()) {
            if !statements.contains(&votes.statement) && votes.verify(pool).is_ok() {
                statements.insert(votes.statement);
            }
        }
        let notarized = statements.iter().rev().filter_map(|statement| statement.vote_kind.block());
        let notarized: Vec<_> = notarized.filter(|block| block.height > tip.height).collect();
        let is_rebuilt = |leaf: &Leaf| leaf.header.transactions == 0 || heap.rebuild(leaf).is_some();
        let kept = notarized.iter().find_map(|block| heap.reach(&certified, *block, is_rebuilt));
        let kept = kept.unwrap_or_else(|| certified.clone());

        let sure = salvages.iter().filter(|salvage| salvage.has_every_vote);
        let sure = BTreeSet::from_iter(sure.map(|salvage| salvage.peer));
        let first =
            if certified.header().epoch == pool.epoch() { certified.header().round } else { Round(0) };
        let last = statements.last().map_or(first, |statement| statement.round.max(first));
        // The survivors may have voted in the round after the last that they saw end, but not in the one after that.
        // Nor have they in the next epoch, which may have begun if the last block that they saw closes this one.
        let next_pool = kept.next_pool.as_ref().filter(|next| next.epoch() > pool.epoch());
        let next_pool = next_pool.filter(|_| kept.header().next_pool.is_some());
        let committees = first.next().through(last.plus(2)).map(|round| pool.committee(round));
        let committees = committees.chain(next_pool.map(|next| next.committee(Round(1))));
        let heard = |committee: Committee| {
            let mut seats = BTreeMap::new();
            let holders = committee.holders().iter().map(|id| committee.pool().key(*id));
            holders.filter(|key| sure.contains(key)).for_each(|key| *seats.entry(key).or_default() += 1);
            seats
        };
        let rounds = Vec::from_iter(committees.map(heard));

        let back = std::iter::successors(Some(&kept.leaf), |leaf| {
            heap.leaf(leaf.parent()).filter(|_| leaf.header.epoch > Epoch(0))
        });
        let whole = |leaf: &Leaf| {
            (
                leaf.id(),
                if leaf.header.transactions > 0 { Handed::Whole(genesis.id()) } else { Handed::Empty },
            )
        };
        let mut handed = Vec::from_iter(back.take(LAST_BLOCKS_MAX).map(whole));
        // The keepers may not have flushed what the last recovery handed on, either.
        if handed.last().is_some_and(|(oldest, _)| oldest.height == genesis.federation().settings.origin) {
            handed.extend(genesis.predecessor().into_iter().flat_map(|old| old.last_blocks.iter().rev()));
        }
        handed.truncate(LAST_BLOCKS_MAX);
        handed.reverse();
        let (mut last_blocks, mut unrebuilt) = (Vec::new(), Vec::new());
        // The founding has no writes, and proves nothing older.
        for (block, handed) in handed.iter_mut().filter(|(block, _)| block.height > Height(0)) {
            let (leaf, is_whole) = (heap.leaf(*block), matches!(handed, Handed::Whole(_)));
            let body = leaf.filter(|_| is_whole).and_then(|leaf| heap.rebuild(leaf));
            if is_whole && body.is_none() {
                *handed = Handed::Lost;
                unrebuilt.push(block.height);
            }
            let share = body.map(|body| Coded::new(body).share((0..PIECES_NEEDED).collect()));
            last_blocks.extend(leaf.map(|leaf| (leaf.clone(), share.unwrap_or_default())));
        }
        let outdated = salvages.iter().filter(|it| it.tip.header.brokers != certified.header().brokers);
        Ok(Self {
            lost_blocks: heap.lost_blocks(kept.id.height, &handed),
            outdated: outdated.map(|it| it.peer).collect(),
            seated: heap.seated(&kept.registry),
            abandoned: notarized.first().filter(|block| **block != kept.id).map(|block| block.height),
            seats_heard: rounds.iter().map(|seats| seats.values().sum()).min().unwrap_or(0),
            trusted: [own.peer].into(),
            rounds,
            certified,
            kept,
            unrebuilt,
            last_blocks,
            handed,
            alive: salvages.iter().map(|it| (it.peer, it.shards.iter().copied().collect())).collect(),
            inventories: salvages.iter().map(|it| (it.peer, it.inventory.clone())).collect(),
        })
    }

    /// All that is lost, or may be, if `successor` is accepted.
    pub fn losses(&self, successor: &Genesis) -> Vec<Loss> {
        let surely = self.missing(successor, |_| true);
        let perhaps = &self.missing(successor, |peer| self.trusted.contains(peer)) - &surely;
        let honest = self.honest_heard(|peer| self.trusted.contains(peer));
        let older = self.older_gaps();
        let losses = [
            match self.seats_heard < ONE_HONEST {
                true => Some(Loss::Unseen(self.seats_heard)),
                false => (honest < ONE_HONEST).then_some(Loss::Hidden(honest)),
            },
            self.abandoned.map(Loss::Notarized),
            (!self.unrebuilt.is_empty()).then(|| Loss::Blocks(self.unrebuilt.clone())),
            (!older.is_empty()).then_some(Loss::Older(older)),
            (!surely.is_empty()).then(|| Loss::Shards(Missing::Surely(Vec::from_iter(surely)))),
            (!perhaps.is_empty()).then(|| Loss::Shards(Missing::Perhaps(Vec::from_iter(perhaps)))),
        ];
        losses.into_iter().flatten().collect()
    }

    /// The last block before those that are handed on.
    fn last_unnamed(&self) -> Height {
        self.handed.first().map_or(Height(0), |(oldest, _)| oldest.height.previous())
    }

    /// The older blocks, also from before earlier recoveries, of which all the salvages together claim too few pieces.
    fn older_gaps(&self) -> Vec<RangeInclusive<Height>> {
        let claims = self.inventories.iter().map(|(_, inventory)| (BrokerId(0), inventory));
        Stock::new(claims, std::iter::empty(), |_| SEATS).gaps(Height(1), self.last_unnamed())
    }

    /// The fewest honest seats that were heard of any last round, if any peers that are not trusted lie, with up to 66 between them.
    fn honest_heard(&self, is_trusted: impl Fn(&PeerKey) -> bool) -> usize {
        let honest_among = |seats: &BTreeMap<PeerKey, usize>| {
            let others = seats.iter().filter(|(peer, count)| !is_trusted(peer) && **count < ONE_HONEST);
            // Bit n is set if some of them have just n seats together.
            let sums = others.fold(1_u128, |sums, (_, count)| (sums | sums << count) % (1 << ONE_HONEST));
            seats.values().sum::<usize>() - sums.ilog2() as usize
        };
        self.rounds.iter().map(honest_among).min().unwrap_or(0)
    }

    /// The shards that cannot be had, going by what the peers that are believed say that they hold.
    fn missing(&self, successor: &Genesis, is_believed: impl Fn(&PeerKey) -> bool) -> BTreeSet<Shard> {
        // Only the members of the first pool are sure to be asked for their pieces.
        let (pool, registry) = (successor.pool(), &self.kept.registry);
        let broker = |peer| Some(pool.member(pool.find(peer)?).broker);
        let believed = self.inventories.iter().filter(|(peer, _)| is_believed(peer));
        let asked = believed.filter_map(|(peer, inventory)| Some((broker(peer)?, inventory)));
        let total: u64 = registry.line().iter().map(|each| u64::from(each.stake)).sum();
        let stake = |broker| registry.broker(broker).map_or(0, |broker| u64::from(broker.stake));
        let due = |broker| (stake(broker) * SEATS as u64).div_ceil(total.max(1)) as usize;
        let handed = self.handed.iter().filter(|(_, handed)| *handed != Handed::Lost);
        let stock = Stock::new(asked, handed.map(|(block, _)| block.height), due);
        // A peer may have a shard that it is not listed for. That counts if the first blocks are sure to appoint that peer.
        let new = successor.registry();
        let present = new.peers().filter(|(id, _)| new.entry(*id).is_some_and(|it| it.presence.is_present()));
        let mut appointed = Vec::from_iter(present.map(|(_, peer)| peer.key));
        if appointed.len() > successor.federation().settings.keepers_per_shard.into() {
            appointed.clear();
        }
        let is_missing = |shard: &Shard| {
            let keepers = new.keepers(*shard).map(|keeper| keeper.key).chain(appointed.iter().copied());
            let held =
                keepers.filter(&is_believed).filter_map(|key| self.alive.get(&key)?.get(shard).copied());
            // Rows cannot be taken back, so a keeper throws away a shard that has a block which is not kept.
            let held = held.filter(|held| *held <= self.kept.id.height).max();
            !self.keeps(*shard, held, successor, &stock)
        };
        self.kept.table.shards().all().filter(is_missing).collect()
    }

    /// Whether the shard can be had as of some height, and so can each block from there to its last run. A keeper has
    /// it up to `held`.
    fn keeps(&self, shard: Shard, held: Option<Height>, successor: &Genesis, stock: &Stock) -> bool {
        let Some(entry) = self.kept.table.entry(shard) else { return false };
        let beginning = successor.beginning(shard);
        // An empty disk is merely an old one for a shard that began with no rows.
        let held = held.or(beginning.was_empty.then_some(Height(0)));
        // Only later headers prove an older block, as far as the first block that genesis names.
        let reaches = |first: Height| stock.has_blocks(first, entry.head.height.max(self.last_unnamed()));
        let snapshot =
            beginning.snapshot.and_then(|(since, _)| stock.snapshot(Bundle::Snapshot(shard, since)));
        held.is_some_and(|held| held >= entry.head.height || reaches(held.next()))
            || snapshot.is_some_and(|through| reaches(through.max(Height(1))))
    }

    /// The first block does not wait for an outdated peer, unless no other voter of that peer's broker has survived.
    fn starts_present(&self, peer: &PeerKey, dropped: &Dropped) -> bool {
        let registry = &self.kept.registry;
        let is_current = |key| self.alive.contains_key(key) && !self.outdated.contains(key);
        let has_current_voter = |broker| {
            let mut kept = registry.peers_of(broker).filter(|(id, _)| !dropped.peers.contains(id));
            kept.any(|(_, entry)| entry.peer.voter.is_some() && is_current(&entry.peer.key))
        };
        is_current(peer)
            || self.outdated.contains(peer)
                && registry
                    .find(peer)
                    .is_some_and(|(_, it)| it.voter.is_none() || !has_current_voter(it.broker))
    }

    /// The genesis that follows from these remains. It is the same for everyone, and is yet to be signed.
    pub fn successor(&self, old: &Genesis, dropped: &Dropped) -> Result<Genesis, CannotRecover> {
        let (last, settings) = (&self.kept.leaf, old.federation().settings);
        let is_present = |peer: &PeerKey| self.starts_present(peer, dropped);
        let mut registry = self.kept.registry.recovered(settings, last, is_present, dropped)?;
        let beginning = |shard| {
            let (before, vault) = (old.beginning(shard), self.kept.registry.vault(shard));
            Beginning { snapshot: vault.and_then(|vault| vault.snapshot).or(before.snapshot), ..before }
        };
        let earlier = List::new(old.lineage().collect())
            .map_err(|_| BadGenesis::Setting("a log is recovered at most 4,096 times"))?;
        let predecessor = Predecessor {
            id: old.id(),
            last: last.clone(),
            last_blocks: List::first_of(self.handed.iter().copied()),
            table: self.kept.table.clone(),
            beginnings: List::first_of(settings.shards.all().map(beginning)),
            earlier,
            signers: Arc::new(self.certified.registry.only_brokers()),
        };
        registry.inherit_archive(&self.kept.registry, settings, &predecessor, &self.seated);
        let mut founding = Founding {
            name: old.founding().name.clone(),
            time: last.header.time,
            settings: Settings { origin: last.header.height.next(), ..settings },
            v4: old.handed_on(registry.protocol()),
            registry: Arc::new(registry),
            // The beginnings do not tell an import that had no rows from no import.
            imported: if old.began_empty() { old.founding().imported.clone() } else { List::default() },
            predecessor: Some(Box::new(predecessor)),
            v2: old.founding().v2.clone(),
        };
        // Every drafter must come to the same genesis, so here none trusts its own peer's seats.
        let (heard, was_whole) = match founding.registry.protocol().has(Rule::ProvedWholeRecoveries) {
            true => (self.honest_heard(|_| false), old.is_proved_whole()),
            false => (self.seats_heard, old.founding().v2.keeps_heights || !old.may_reuse_heights()),
        };
        let is_whole = heard >= ONE_HONEST && self.abandoned.is_none() && self.unrebuilt.is_empty();
        founding.v2.keeps_heights =
            is_whole && was_whole && founding.registry.protocol().has(Rule::Generations);
        Ok(Genesis::new(founding)?)
    }
}

impl Heap<'_> {
    fn tip(&self) -> &CertifiedHeader {
        self.log.values().next_back().expect("a salvage has its own tip")
    }

    fn trust(&mut self, header: CertifiedHeader) {
        let (epoch, federation) = (header.epoch.next(), self.genesis.federation());
        if header.next_pool.is_some() && !self.pools.contains_key(&epoch) {
            let rosters = self.salvages.iter().flat_map(|salvage| &salvage.rosters);
            let mut named = rosters.filter(|roster| roster.epoch == epoch);
            let pool = named.find_map(|roster| Pool::verify(federation, roster.clone(), &header).ok());
            self.pools.extend(pool.map(|pool| (epoch, pool)));
        }
        self.log.insert(header.height, header);
    }

    fn pool_after(&self, block: BlockId) -> Option<&Arc<Pool>> {
        self.pools.get(&self.genesis.federation().settings.epoch_of(block.height.next()))
    }

    /// Who may have had seats in the epochs that `registry` has not archived, likeliest first. That follows from the
    /// salvages alone, and so is the same for every drafter. If they do not prove some pool from the tip, every voter
    /// may have been in it, and their word on it only sets the order.
    fn seated(&self, registry: &Registry) -> Vec<PeerId> {
        let (first, federation) = (registry.archive().archived.next(), self.genesis.federation());
        let open = federation.settings.epoch_of(self.tip().height.next());
        let rosters =
            || self.salvages.iter().flat_map(|it| it.rosters.iter().map(|roster| (it.peer, roster)));
        let past =
            BTreeSet::from_iter(rosters().map(|(_, it)| it.epoch).chain([self.genesis.pool().epoch()]));
        let prove = |epoch: Epoch| {
            if epoch == self.genesis.pool().epoch() {
                return Some(self.genesis.pool().clone());
            }
            let naming = self.ancestor(federation.settings.closing(epoch.previous()))?;
            let mut named = rosters().filter(|(_, roster)| roster.epoch == epoch);
            named.find_map(|(_, roster)| Pool::verify(federation, roster.clone(), &naming).ok())
        };
        let proved =
            Vec::from_iter(past.into_iter().filter(|it| (first..open).contains(it)).filter_map(prove));
        let pools = proved.iter().chain(self.pools.range(open..).map(|(_, pool)| pool));
        let sure = BTreeSet::from_iter(pools.flat_map(|pool| pool.members()).filter_map(|(_, it)| it.peer));
        let mut others = Vec::new();
        if (proved.len() as u32) < open.since(first) {
            let mut namers = BTreeMap::<PeerId, BTreeSet<PeerKey>>::new();
            for (namer, roster) in rosters().filter(|(_, roster)| roster.epoch >= first) {
                let members = roster.members.iter().filter_map(|member| member.peer);
                members.for_each(|member| _ = namers.entry(member).or_default().insert(namer));
            }
            let voters =
                registry.peers().filter(|(id, peer)| peer.voter.is_some() || namers.contains_key(id));
            others.extend(voters.map(|(id, _)| id).filter(|id| !sure.contains(id)));
            others.sort_by_key(|id| Reverse(namers.get(id).map(BTreeSet::len)));
        }
        sure.into_iter().chain(others).collect()
    }

    /// The header at `height`, if the salvages have those that lead to it from the tip.
    fn ancestor(&self, height: Height) -> Option<CertifiedHeader> {
        let mut leaf = self.tip().leaf();
        while leaf.header.height > height {
            leaf = self.leaf(leaf.towards(height)?)?;
        }
        CertifiedHeader::vouched(leaf.clone(), leaf.id()).ok()
    }

    /// The tip's child, if its own votes or a later header's prove it. A salvage's older votes may be false.
    fn next_header(&self) -> Option<CertifiedHeader> {
        let tip = self.tip().id();
        let (pool, headers) =
            (self.pool_after(tip)?, self.salvages.iter().flat_map(|salvage| &salvage.headers));
        let near = tip.height.next()..=tip.height.plus(LAST_BLOCKS_MAX as u64);
        headers.filter(|sealed| near.contains(&sealed.leaf.header.height)).find_map(|sealed| {
            let mut back = std::iter::successors(Some(&sealed.leaf), |leaf| self.leaf(leaf.parent()));
            let child = back.find(|leaf| leaf.header.height == tip.height.next())?;
            (child.parent() == tip && sealed.clone().verify(pool).is_ok()).then_some(())?;
            CertifiedHeader::vouched(child.clone(), child.id()).ok()
        })
    }

    fn leaf(&self, id: BlockId) -> Option<&Leaf> {
        let headers = self.salvages.iter().flat_map(|salvage| &salvage.headers).map(|sealed| &sealed.leaf);
        let steps = self.salvages.iter().flat_map(|salvage| &salvage.steps).map(|step| &step.leaf);
        let shared = self.salvages.iter().flat_map(|salvage| &salvage.shares).map(|(leaf, _)| leaf);
        headers
            .chain(steps)
            .chain(shared)
            .find(|leaf| leaf.header.height == id.height && leaf.is_well_formed() && leaf.id() == id)
    }

    fn state_at(&self, tip: BlockId) -> Option<Arc<State>> {
        self.salvages.iter().find_map(|salvage| {
            let header = self.log.get(&salvage.snapshot.height())?;
            let state = salvage.snapshot.clone().verify(self.genesis.federation(), header).ok()?;
            self.reach(&Arc::new(state), tip, |_| true)
        })
    }

    /// The state after `block`, if it extends `from` by blocks that are all `usable`.
    fn reach(&self, from: &Arc<State>, block: BlockId, usable: impl Fn(&Leaf) -> bool) -> Option<Arc<State>> {
        let (mut path, mut id) = (Vec::new(), block);
        while id.height > from.id.height {
            let leaf = self.leaf(id).filter(|leaf| usable(leaf))?;
            path.push(leaf);
            id = leaf.parent();
        }
        path.into_iter().rev().try_fold((id == from.id).then(|| from.clone())?, |state, leaf| {
            let steps = self.salvages.iter().flat_map(|salvage| &salvage.steps);
            let pool = self.pool_after(state.id)?;
            Some(steps.filter(|step| step.leaf == *leaf).find_map(|step| state.apply(pool, step).ok())?.state)
        })
    }

    fn lost_blocks(&self, kept: Height, handed: &[(BlockId, Handed)]) -> Vec<LostBlock> {
        let unrebuilt =
            handed.iter().filter(|(_, it)| *it == Handed::Lost).filter_map(|(block, _)| self.leaf(*block));
        let voted = self.salvages.iter().flat_map(|it| {
            it.steps.iter().map(|step| &step.leaf).chain(it.shares.iter().map(|(leaf, _)| leaf))
        });
        let later = voted.filter(|leaf| leaf.header.height > kept && leaf.is_well_formed());
        let leaves = unrebuilt.chain(later).filter(|leaf| leaf.header.transactions > 0);
        let commits = |body: Body| {
            let mut counts = BTreeMap::new();
            let saved = body.transactions.iter().filter(|it| it.verdict.choice().is_some());
            for decided in saved.filter(|it| it.transaction.action().is_none()) {
                *counts.entry(decided.writer.broker).or_default() += 1;
            }
            counts
        };
        let describe = |leaf: &Leaf| LostBlock {
            height: leaf.header.height,
            time: leaf.header.time,
            transactions: leaf.header.transactions,
            commits: self.rebuild(leaf).and_then(|bytes| codec::decode(&bytes).ok()).map(commits),
        };
        BTreeMap::from_iter(leaves.map(|leaf| (leaf.id(), leaf))).into_values().map(describe).collect()
    }

    fn rebuild(&self, leaf: &Leaf) -> Option<Vec<u8>> {
        let mut pieces = Gathered::new(leaf.header.body);
        for (_, share) in
            self.salvages.iter().flat_map(|salvage| &salvage.shares).filter(|(of, _)| of == leaf)
        {
            if pieces.add(share.clone()).is_ok() && pieces.missing() == 0 {
                return pieces.rebuild();
            }
        }
        None
    }
}
