//! A seat's whole state after one block: the registry, the shard table, the window, the budgets and the draw. No rows.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::bls::BlsSignature;
use proofs::body::Runs;
use proofs::codec::{List, encoded_len};
use proofs::committee::Committee;
use proofs::fold::FoldResult;
use proofs::outcome::{OutcomeTree, Outcomes};
use proofs::pieces::Coding;
use proofs::pool::{MemberId, Pool};
use proofs::registry::{Action, CommittedAction, Registry};
use proofs::run::RunSummary;
use proofs::table::Table;
use proofs::terms::Led;
use proofs::transaction::BLOCK_TRANSACTIONS_MAX;
use proofs::{
    BadProof, BlockId, CertifiedHeader, Genesis, Hash, Header, Leaf, Nonces, Round, Rule, Shards, Time, cores,
};

use super::budgets::{Budgets, Charges, Debts, digest_with};
use super::draw::Draw;
use super::fingerprints::Fingerprints;
use super::window::{Marked, Window};

#[derive(Clone, Debug)]
pub struct State {
    pub leaf: Leaf,
    pub id: BlockId,
    pub table: Table,
    pub window: Window,
    pub budgets: Budgets,
    pub registry: Arc<Registry>,
    pub next_pool: Option<Arc<Pool>>,
    pub(super) draw: Draw,
    /// The registry as the last epoch left it, until it is drawn from. No one can change it to suit a lot.
    pub(super) frozen: Option<Arc<Registry>>,
}

/// What the leader adds to a block, besides its payload.
#[derive(Clone, Copy, Debug)]
pub struct Opening {
    pub round: Round,
    pub time: Time,
    pub lot: BlsSignature,
    pub late: Late,
}

/// What a leader knows only as it proposes. No verdict and no change depends on it, so seats can decide the block before.
#[derive(Clone, Copy, Debug, Default)]
pub struct Late {
    pub nonces: Option<Nonces>,
    pub delay_ms: u16,
}

impl From<&Header> for Opening {
    fn from(&Header { round, time, lot, nonces, delay_ms, .. }: &Header) -> Self {
        Self { round, time, lot, late: Late { nonces, delay_ms } }
    }
}

/// What a block did to the state. It is about a third the size of the block, and needs no signature checked.
#[derive(Clone, Debug)]
pub struct Changes {
    pub(super) fingerprints: Fingerprints,
    /// Only batchers need these, so a step may leave them out. The header has their own root.
    pub outcomes: Outcomes,
    pub(super) runs: List<RunSummary, { Shards::COUNT_MAX }>,
    pub(super) folds: List<FoldResult, { Shards::COUNT_MAX }>,
    pub(super) actions: List<CommittedAction, BLOCK_TRANSACTIONS_MAX>,
    pub(super) charges: Charges,
}

proofs::extended!(Changes { fingerprints, outcomes, runs, folds, actions } + { charges }, marked EXTENDED_OUTER);

impl Changes {
    fn digest(&self) -> Hash {
        let Self { fingerprints, outcomes: _, runs, folds, actions, charges } = self;
        digest_with(Hash::of("delta", &(fingerprints.digest(), runs, folds, actions)), charges)
    }
}

/// A claim that these changes, applied to the leaf's parent, give this leaf.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct StateDelta {
    pub leaf: Leaf,
    pub changes: Changes,
}

impl StateDelta {
    /// Whether these are the block's true changes, and none of them enrols or revokes a key.
    pub(crate) fn keeps_enrolments(&self) -> bool {
        use proofs::registry::Action::{BrokerOp, Join, Resolve};
        !self
            .changes
            .actions
            .iter()
            .any(|committed| matches!(*committed.action, BrokerOp { .. } | Join(..) | Resolve(..)))
            && self.changes.digest() == self.leaf.header.delta
    }

    /// Whether applying it takes little work even if its actions are forged.
    pub(crate) fn is_routine(&self) -> bool {
        const CHECKS_MAX: usize = 2048;
        self.changes.actions.iter().map(|committed| committed.action.checks()).sum::<usize>() <= CHECKS_MAX
            && self.keeps_enrolments()
    }

    /// Whether it has the block's outcomes.
    pub fn has_outcomes(&self) -> bool {
        self.leaf.header.transactions == 0 || !self.changes.outcomes.all().is_empty()
    }

    /// About how much memory it takes, which for a liar's actions is many times their encoding.
    pub fn bytes(&self) -> usize {
        let Changes { fingerprints, outcomes, runs, folds, actions, charges } = &self.changes;
        let action = |CommittedAction { action, .. }: &CommittedAction| {
            size_of::<Action>() + encoded_len(action) + size_of_val(action.governance_ops())
        };
        let lists = size_of_val(outcomes.all())
            + size_of_val(&**runs)
            + size_of_val(&**folds)
            + size_of_val(&**charges);
        fingerprints.bytes() + lists + size_of_val(&**actions) + actions.iter().map(action).sum::<usize>()
    }

    /// The same step for a member that sends no receipts. That saves two fifths of the bytes.
    pub fn without_outcomes(&self) -> Self {
        Self {
            leaf: self.leaf.clone(),
            changes: Changes { outcomes: Outcomes::default(), ..self.changes.clone() },
        }
    }
}

/// What a header says of its block's transactions.
pub(super) struct Contents {
    pub body: Coding,
    pub weight: u32,
    /// The outcomes' root and their number, if the changes leave the outcomes out.
    pub outcomes: Option<(Hash, u32)>,
    pub writes_key_material: bool,
}

/// A block that this peer decided or applied.
#[derive(Clone)]
pub struct Block {
    pub state: Arc<State>,
    pub step: Arc<StateDelta>,
    pub outcomes: Arc<OutcomeTree>,
    /// Only a seat that decided the block has its rows.
    pub runs: Option<Arc<Runs>>,
}

/// Nothing but these three fields of its header depends on what a block is given late.
fn add_late(header: &mut Header, Late { nonces, delay_ms }: Late) {
    header.delay_ms = if header.protocol.has(Rule::KeptDates) { delay_ms } else { 0 };
    header.nonces = nonces.filter(|_| header.protocol.has(Rule::SharedFreshness));
    if header.nonces.is_some_and(|it| it.is_urgent) {
        header.quiet = 0;
    }
}

impl Block {
    /// What this block would have been with `late` in its opening. It must have been decided with the default.
    pub fn with_late(mut self, late: Late) -> Self {
        let (state, step) = (Arc::make_mut(&mut self.state), Arc::make_mut(&mut self.step));
        add_late(&mut state.leaf.header, late);
        (state.id, step.leaf) = (state.leaf.id(), state.leaf.clone());
        self
    }
}

impl State {
    pub fn genesis(genesis: &Genesis) -> Self {
        let header = CertifiedHeader::genesis(genesis);
        Self {
            leaf: header.leaf().clone(),
            id: header.id(),
            table: genesis.table(),
            window: Window::default(),
            budgets: Budgets::new(genesis.registry(), Debts::default()),
            registry: genesis.registry().clone(),
            next_pool: Some(genesis.pool().clone()),
            draw: Draw::default(),
            frozen: None,
        }
    }

    pub fn header(&self) -> &Header {
        &self.leaf.header
    }

    /// How long after this block one that is dated `time` comes.
    pub(super) fn elapsed_by(&self, time: Time) -> Duration {
        Duration::from_millis(time.0.saturating_sub(self.header().time.0))
    }

    /// Who leads a later round, as far as this state shows.
    pub fn leader(&self, committee: &Committee) -> MemberId {
        let is_same_epoch = self.header().epoch == committee.pool().epoch();
        self.draw.leader(committee, if is_same_epoch { self.header().round } else { Round(0) })
    }

    /// Whether that leader has yet to show that it makes blocks.
    pub fn is_trial(&self, committee: &Committee) -> bool {
        self.draw.is_trial(committee)
    }

    /// The block after this one. `pool` is that block's.
    pub(super) fn then(
        &self,
        pool: &Arc<Pool>,
        opening: &Opening,
        Contents { body, weight, outcomes: claimed, writes_key_material }: Contents,
        changes: Changes,
    ) -> Block {
        let (parent, settings) = (self.header(), pool.federation().settings);
        let height = parent.height.next();
        let starts_epoch = parent.epoch != pool.epoch();

        let mut draw = self.draw.clone();
        let mut frozen = if starts_epoch { Some(self.registry.clone()) } else { self.frozen.clone() };
        let led = Led { height, round: opening.round, time: opening.time, weight };
        draw.record(pool, (!starts_epoch).then(|| parent.into()), led, opening.lot);
        let next_pool = if height == settings.drawing(pool.epoch()) {
            frozen.take().map(|frozen| draw.next_pool(pool, &frozen, &self.registry))
        } else {
            self.next_pool.clone().filter(|_| !starts_epoch)
        };
        let stalled = self.table.stalled();
        let registry =
            Arc::new(self.registry.next(settings, &self.leaf, opening.time, &changes.actions, &stalled));
        let mut budgets = self.budgets.after(self.elapsed_by(opening.time), &changes.charges);
        if (registry.brokers_root(), registry.budget()) != (parent.brokers, self.registry.budget()) {
            budgets = Budgets::new(&registry, budgets.debts);
        }
        let marked =
            Marked { height, table_before: parent.table, fingerprints: changes.fingerprints.clone() };
        let table = || self.table.advance(height, settings.cadence(), &changes.runs, &changes.folds);
        let (window, (table, outcomes)) = cores::join(
            changes.fingerprints.is_large(),
            || self.window.with(marked),
            || (table(), Arc::new(changes.outcomes.tree())),
        );
        let (outcomes_root, transactions) =
            claimed.unwrap_or((outcomes.root(), changes.outcomes.all().len() as u32));

        let mut header = Header {
            height,
            epoch: pool.epoch(),
            round: opening.round,
            time: opening.time,
            lot: opening.lot,
            table: table.root(),
            outcomes: outcomes_root,
            window: digest_with(window.digest(), &budgets.debts),
            delta: changes.digest(),
            registry: registry.root(),
            brokers: registry.brokers_root(),
            draw: draw.digest(frozen.as_ref().map(|frozen| frozen.root())),
            next_pool: next_pool.as_ref().map(|pool| pool.digest()),
            body,
            transactions,
            load: (parent.load - parent.load / 8 + body.len / 8).max(body.len / 2),
            weight,
            quiet: if transactions as usize > changes.actions.len() {
                0
            } else if registry.is_switching() {
                1
            } else {
                parent.quiet.saturating_add(1)
            },
            protocol: pool.protocol(),
            v2_since: parent.next_v2_since(pool.protocol()),
            nonces: None,
            delay_ms: 0,
            keys_changed: match writes_key_material && pool.protocol().has(Rule::DatedKeyMaterial) {
                true => height,
                false => parent.keys_changed,
            },
            expelled: pool
                .protocol()
                .has(Rule::Expulsions)
                .then(|| registry.count_expelled(&self.registry, parent.expelled)),
        };
        add_late(&mut header, opening.late);
        let leaf = Leaf { header, before: self.leaf.after() };
        let step = Arc::new(StateDelta { leaf: leaf.clone(), changes });
        let state = Self { id: leaf.id(), leaf, table, window, budgets, registry, next_pool, draw, frozen };
        Block { state: Arc::new(state), step, outcomes, runs: None }
    }

    /// Follows a step that someone else decided. The result is right if its id is one that was notarized.
    ///
    /// The actions in a delta carry no signatures, so none is carried out unless the header commits to the delta.
    pub fn apply(&self, pool: &Arc<Pool>, step: &StateDelta) -> Result<Block, BadProof> {
        let Header { body, weight, delta, outcomes, transactions, .. } = step.leaf.header;
        BadProof::unless(step.leaf.parent() == self.id, "that block has another parent")?;
        BadProof::unless(step.changes.digest() == delta, "the header names other changes")?;
        let contents = Contents {
            body,
            weight,
            outcomes: (!step.has_outcomes()).then_some((outcomes, transactions)),
            writes_key_material: step.leaf.header.keys_changed == step.leaf.header.height,
        };
        let block = self.then(pool, &Opening::from(&step.leaf.header), contents, step.changes.clone());
        BadProof::unless(block.state.leaf == step.leaf, "those changes give another header").map(|()| block)
    }
}

#[cfg(test)]
mod tests {
    use fixtures::claims::{take, taking, wish};
    use proofs::codec::{decode, encode};

    use super::*;
    use crate::ledger::Payload;

    /// A crewmate can make up any changes, and a header to match, and have the next block decided on them.
    #[test]
    fn no_state_that_false_changes_lead_to_makes_deciding_panic() {
        let mut log = fixtures::Log::busy(2);
        let traffic = |log: &fixtures::Log| {
            let claim = log.claim(1, taking([take([wish(0..60, 0..4, 1)])])).sign();
            let others = log.batch(&[claim, log.act("b1.0", Action::Present(proofs::Epoch(1)))]);
            Vec::from_iter(log.traffic().into_iter().chain([others]))
        };
        log.push(log.decide(&traffic(&log)).block);
        // The fixtures are built on this crate's library, whose types are not those of its tests.
        let delta = |height| decode::<StateDelta>(&encode(&log.block(height).step)).unwrap();
        let ((pool, next), header) = (log.opening(), log.tip.header());
        let parent = (1..=2).fold(Arc::new(State::genesis(&log.genesis)), |state, height| {
            state.apply(&pool, &delta(height)).unwrap().state
        });
        let payload = Payload::check(
            log.payload(&traffic(&log)).into(),
            &pool.committee(next.round),
            Default::default(),
        )
        .unwrap();
        let (mut decided, lot) = (0, header.lot);
        for changes in fixtures::damaged(&delta(3).changes) {
            let body = Coding { len: u32::MAX, ..header.body };
            let contents = Contents { body, weight: u32::MAX, outcomes: None, writes_key_material: false };
            let state = parent
                .then(
                    &pool,
                    &Opening { round: header.round, time: header.time, lot, late: Late::default() },
                    contents,
                    changes,
                )
                .state;
            let opening = Opening { round: next.round, time: next.time, lot, late: Late::default() };
            let child = state.decide_for(Default::default(), &pool, &opening, &payload).block.state;
            assert_eq!(child.leaf.parent(), state.id);
            decided += 1;
        }
        assert!(decided > 1000, "{decided}");
    }
}
