//! The seat: a peer's part in making blocks, for as long as it is in the pool.
//!
//! A transaction comes in through the [`crate::mempool`], reaches the seats by [`crate::dissemination`], is decided
//! with its [`proposal`], and is voted on as [`duty`] directs. A [`collector`] makes the certificate, and once the
//! block is [`certified`] the batcher sends the receipt.

mod blocks;
mod certified;
mod collector;
mod decision;
mod deferred;
mod duty_times;
mod early_deltas;
mod eligibility;
mod epoch_state;
mod feeder;
mod folds;
mod index;
mod prelude;
mod proposal;
mod route;
mod speculation;
mod status;
mod timings;
mod transfer;
mod wal;
mod work;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

pub use duty_times::DutyTimes;
use proofs::caller::Caller;
use proofs::codec::{List, decode, encode, encoded_len};
use proofs::outcome::OutcomeProof;
use proofs::transaction::{Transaction, TransactionId, WINDOW_BLOCKS};
use proofs::{BlockId, CertifiedHeader, ClaimedHeader, Epoch, Genesis, Height, PeerKey, Round};
pub use status::SeatStatus;
pub use work::Work;

use self::blocks::{Blocks, Haste};
use self::eligibility::{Heartbeat, Unsure, VoteEligibility};
use self::epoch_state::EpochState;
use self::feeder::Feeder;
use self::folds::Folds;
use self::prelude::Prelude;
use self::wal::Wal;
use crate::consensus::Pacemaker;
use crate::dissemination::{self, CheckedFold, Rebuilt, ShreddedPayload};
use crate::fresh::{Audition, CountedIndex, Prover};
use crate::keeper;
use crate::ledger::{Block, State};
use crate::mempool::{self, Arrival, Cap, CheckedParts, Client, Mempool, RecentOutcomes};
use crate::runtime::{Context, Origin, RoleHost, SyncId, Tick, ms};
use crate::storage::{AbstainReason, Record};
use crate::wire::keeper::FeedRequest;
use crate::wire::{AskId, Cannot, Rejection, SeatMessage, Submission};

/// The WAL is swapped for a snapshot this often, which bounds both its size and the time to restart.
const WAL_SNAPSHOT_BLOCKS: u64 = 128;
/// What each member may say about the next epoch before we have seen this one close.
const EARLY_MESSAGES_MAX: usize = 8;
/// A longer message is not kept for the next epoch. Parts are sent again, and shreds are asked for.
const EARLY_BYTES_MAX: usize = 32 << 10;
/// How long a block may be known to be certified, and not yet sealed, before its header is asked for.
const SEAL_GRACE: Duration = ms(160);
/// No honest member asks for steps more often than this.
const SERVE_GAP: Duration = ms(200);

/// A host that takes the results of the seat's jobs.
pub(crate) trait Host:
    RoleHost<Done: From<Done> + From<CountedIndex>, KeeperInput = keeper::Input>
    + mempool::Host
    + dissemination::Host
{
}

/// The result of one of the seat's jobs.
pub(crate) enum Done {
    Verified(Vec<Arrival>),
    Parts(CheckedParts),
    Sealed(Box<ShreddedPayload>),
    Rebuilt(Rebuilt),
    Fold(Box<CheckedFold>),
    Decided(Box<decision::Decided>),
    DecidedEarly(Box<decision::Decided>),
    AppliedEarly(Box<early_deltas::AppliedEarly>),
    Applied { id: BlockId, from: Option<PeerKey>, block: Option<Box<Block>> },
    Counted(Box<collector::Counted>),
    Indexed(Box<CountedIndex>),
}

macro_rules! done {
    ($($variant:ident($result:ty)),*) => {$(
        impl From<$result> for Done {
            fn from(result: $result) -> Self {
                Self::$variant(result.into())
            }
        }
    )*};
}

done!(
    Verified(Vec<Arrival>),
    Parts(CheckedParts),
    Sealed(ShreddedPayload),
    Rebuilt(Rebuilt),
    Fold(CheckedFold),
    Indexed(CountedIndex)
);

/// What a seat keeps from one epoch to the next.
struct Held {
    blocks: Blocks,
    cap: Cap,
    feeder: Feeder,
    wal: Wal,
    outcomes: RecentOutcomes,
    pacemaker: Pacemaker,
    voting_since: Tick,
    duty_times: DutyTimes,
}

pub(crate) struct Seat {
    held: Held,
    mempool: Mempool,
    folds: Folds,
    pub prover: Prover,
    pub audition: Audition,
    standing: VoteEligibility,
    heartbeat: Heartbeat,
    duty: Option<EpochState>,
    /// The epoch that `duty` is about, whether or not we have one in it.
    epoch: Epoch,
    prelude: Option<Prelude>,
    /// Messages for a later epoch. They stay as bytes, since a liar's take 40 times as much once they are decoded.
    early: BTreeMap<PeerKey, Vec<Vec<u8>>>,
    genesis: Arc<State>,
    has_whole_genesis: bool,
    /// Whether we are following the state.
    is_following: bool,
    wal_snapshot: Height,
    /// Since when a block has been known to be certified without our being able to seal it.
    unsealed_since: Option<Tick>,
    /// The last tip whose next headers were asked for without [`SEAL_GRACE`].
    overtaken_at: Option<Height>,
    /// Restarted members that are up, though they do not vote until the log moves or a quorum is back.
    recalling: BTreeSet<PeerKey>,
    /// Members that have said why they do not vote until the log moves.
    abstaining: BTreeMap<PeerKey, AbstainReason>,
}

impl Seat {
    pub fn start(genesis: &Genesis, records: Vec<Record>, tip: &CertifiedHeader, trust_disk: bool) -> Self {
        let genesis = Arc::new(State::genesis(genesis));
        let mut blocks = Blocks::new(genesis.clone());
        records.iter().for_each(|record| blocks.recover(record));
        let wal = Wal::recover(records, tip);
        let (cap, feeder, outcomes, pacemaker, duty_times) = Default::default();
        Self {
            held: Held {
                blocks,
                cap,
                feeder,
                wal,
                outcomes,
                pacemaker,
                voting_since: Tick::default(),
                duty_times,
            },
            mempool: Mempool::default(),
            folds: Folds::default(),
            prover: Prover::default(),
            audition: Audition::default(),
            standing: VoteEligibility::Unsure(Box::new(Unsure::new(trust_disk))),
            heartbeat: Heartbeat::default(),
            duty: None,
            epoch: Epoch(0),
            prelude: None,
            early: BTreeMap::new(),
            has_whole_genesis: genesis.registry.is_whole(),
            genesis,
            is_following: true,
            wal_snapshot: Height(0),
            unsealed_since: None,
            overtaken_at: None,
            recalling: BTreeSet::new(),
            abstaining: BTreeMap::new(),
        }
    }

    pub fn receive(&mut self, cx: &mut Context<impl Host>, from: PeerKey, message: SeatMessage) {
        let held = &mut self.held;
        held.pacemaker.silent.remove(&from);
        match message {
            SeatMessage::Fold(fold) => {
                if let Some(duty) = &self.duty {
                    self.folds.handle_keeper(&duty.schedule, &held.blocks.tip, from, fold);
                }
            }
            // Whoever has a round to talk about and is in no pool that we know of is ahead of us, or lying.
            _ if !cx.chain.is_member(&from) => message
                .epoch()
                .filter(|epoch| *epoch > self.epoch)
                .into_iter()
                .for_each(|_| cx.catch_up(from)),
            SeatMessage::StateDelta(step) if self.is_following => {
                held.outcomes.handle_delta(from, &step);
                held.blocks.handle_delta(cx, self.duty.as_ref().map(|duty| &duty.schedule), from, step)
            }
            SeatMessage::StepTimes(round, times) => {
                let schedule = self.duty.as_ref().map(|duty| &duty.schedule);
                timings::receive(cx, &mut held.pacemaker, schedule, from, (round, times))
            }
            SeatMessage::Snapshot(snapshot) => held.blocks.handle_snapshot(cx, from, snapshot),
            SeatMessage::Rows(rows) => held.blocks.handle_rows(cx.now.tick, from, &rows),
            SeatMessage::WantRows(height, gap) => held.blocks.serve_rows(cx, from, height, gap),
            SeatMessage::WantDeltas { after, to } if cx.grants(from, "steps", SERVE_GAP) => {
                held.blocks.serve(cx, from, after, to)
            }
            _ if message.epoch() == Some(self.epoch) => self.handle_on_duty(cx, from, message),
            // It would be stale by then, and might crowd out a proposal.
            SeatMessage::WantIndex(_) => {}
            _ if message.epoch() > Some(self.epoch) => {
                if let Some(prelude) = self.prelude.as_mut().filter(|prelude| prelude.takes(&message)) {
                    return prelude.receive(cx, (held, &mut self.mempool.batcher), from, message);
                }
                cx.catch_up(from);
                let early = self.early.entry(from).or_default();
                if early.len() < EARLY_MESSAGES_MAX && encoded_len(&message) <= EARLY_BYTES_MAX {
                    early.push(encode(&message));
                }
            }
            _ => {}
        }
    }

    fn handle_on_duty(&mut self, cx: &mut Context<impl Host>, key: PeerKey, message: SeatMessage) {
        let Some((from, duty)) = self.duty.as_mut().and_then(|duty| Some((duty.pool.find(&key)?, duty)))
        else {
            return;
        };
        // Any message but a certificate is judged by the round that we are in.
        if duty.deferred.has_delayed(duty.agreement.round())
            && !matches!(message, SeatMessage::Certificates(_))
            && duty.check_deferred(cx, &mut self.held)
        {
            duty.follow_rounds(cx, &mut self.held);
        }
        if matches!(message, SeatMessage::Recall { .. } | SeatMessage::Recalled { .. }) {
            self.recalling.insert(key);
        }
        match message {
            SeatMessage::Recall { epoch, nonce } => {
                let certificates = duty.certificates(cx, &self.held, Round(0));
                let yours = List::first_of(duty.collector.votes_of(from));
                cx.out.send(key, SeatMessage::Recalled { epoch, nonce, certificates, yours });
            }
            SeatMessage::Recalled { nonce, certificates, yours, .. } => {
                duty.handle_certificates(cx, &mut self.held, from, &certificates);
                if let VoteEligibility::Unsure(unsure) = &mut self.standing {
                    unsure.handle_recalled(cx, &mut self.held, duty, from, nonce, &yours);
                }
            }
            SeatMessage::Abstaining { doubt, .. } => _ = self.abstaining.insert(key, doubt),
            SeatMessage::Taken(taken) => {
                self.mempool.batcher.handle_taken(cx, &duty.schedule, &self.held.cap, from, &taken)
            }
            SeatMessage::RootsTaken(taken) => _ = self.prover.handle_taken(from, taken, None),
            // A batch forgets that it has tried a round's index once that round's block is saved.
            SeatMessage::RootsIndexed(taken, index) => {
                if (taken.epoch, taken.round) > (cx.chain.tip().epoch, cx.chain.tip().round) {
                    self.prover.handle_taken(from, taken, Some(index));
                }
            }
            SeatMessage::WantIndex(statement) => _ = index::sign(cx, duty, &self.heartbeat, from, statement),
            SeatMessage::Witness { round, fold, .. } => {
                self.folds.handle_witness(&duty.schedule, &self.held.blocks.tip, key, round, fold)
            }
            SeatMessage::WantAttestation { round, shard, to, .. } => {
                self.folds.handle_want(cx, &duty.schedule, key, round, (shard, to))
            }
            SeatMessage::Attestation { round, shard, signature, .. } => {
                self.folds.carrier.handle_attestation(from, round, shard, signature)
            }
            message => duty.receive(cx, &mut self.held, from, message),
        }
    }

    pub fn handle_submit(
        &mut self,
        cx: &mut Context<impl Host>,
        from: (Origin, Client),
        all: Vec<Submission>,
    ) {
        self.mempool.handle_submit(cx, (&self.held.blocks.tip, &self.held.outcomes), from, all);
    }

    /// See [`Mempool::expected_wait`].
    pub fn expected_wait(
        &self,
        now: Tick,
        caller: &Caller,
        transaction: Option<&Transaction>,
        age: impl Fn(Tick) -> Duration,
    ) -> Duration {
        self.mempool.expected_wait((now, &self.held.blocks.tip), caller, transaction, age)
    }

    pub fn handle_refusals(
        &mut self,
        cx: &mut Context<impl Host>,
        from: PeerKey,
        all: Vec<(TransactionId, Rejection)>,
    ) {
        self.mempool.proxy.handle_refusals(cx, from, all);
    }

    /// A block that was made after this peer started, once [`Self::send_heartbeat`] has found one.
    pub fn fresh_height(&self) -> Option<Height> {
        self.heartbeat.saved
    }

    pub fn send_heartbeat(&mut self, cx: &mut Context<impl Host>) {
        self.heartbeat.send(cx);
    }

    pub fn handle_receipts(
        &mut self,
        cx: &mut Context<impl Host>,
        from: PeerKey,
        header: ClaimedHeader,
        outcomes: &OutcomeProof,
    ) {
        self.mempool.proxy.handle_receipts(cx, from, &header, outcomes);
        if let Some(standing) = self.heartbeat.handle_receipts(cx, header, outcomes)
            && matches!(self.standing, VoteEligibility::Unsure(_))
        {
            self.standing = standing;
        }
    }

    pub fn search(
        &self,
        cx: &mut Context<impl Host>,
        asker: Client,
        ask: AskId,
        id: TransactionId,
        after: Height,
    ) -> Result<(), Cannot> {
        self.held.outcomes.search(cx, asker, ask, id, after)
    }

    pub fn feeder(&self) -> &Feeder {
        &self.held.feeder
    }

    pub fn handle_feed_request(&mut self, cx: &mut Context<impl Host>, from: PeerKey, request: FeedRequest) {
        self.held.feeder.receive(cx, from, request);
    }

    /// The latest certified state that we hold, which is genesis unless we are in the pool.
    pub fn state(&self) -> &State {
        &self.held.blocks.tip
    }

    /// The same, if it has the whole registry and is no older than `oldest`.
    pub fn fresh_state(&self, oldest: Height) -> Option<&State> {
        let height = self.state().id.height;
        (height >= oldest && (height > self.genesis.id.height || self.has_whole_genesis))
            .then(|| self.state())
    }

    /// Takes a certified state that this peer has recomputed, as it would one from its WAL.
    pub fn adopt(&mut self, state: &State) {
        self.held.blocks.recover(&Record::Snapshot(Box::new(state.snapshot())));
    }

    pub fn link_down(&mut self, cx: &mut Context<impl Host>, peer: PeerKey) {
        self.mempool.proxy.link_down(cx, peer);
        self.prover.link_down(cx, peer);
        self.abstaining.remove(&peer);
        if cx.chain.is_member(&peer) {
            self.held.pacemaker.silent.insert(peer);
        }
    }

    pub fn synced(&mut self, cx: &mut Context<impl Host>, id: SyncId) {
        for statement in self.held.wal.synced(id) {
            // A WAL in doubt may hold a vote that was never sent, and that the peer has contradicted since.
            let may_send = self.standing.doubt(&self.held.wal).is_none()
                || self.standing.first_round(statement.epoch).is_some_and(|first| first <= statement.round);
            if may_send
                && let Some(duty) = self.duty.as_mut().filter(|duty| duty.pool.epoch() == statement.epoch)
            {
                duty.send(cx, &self.held, statement);
            }
        }
    }

    pub fn done(&mut self, cx: &mut Context<impl Host>, done: Done) {
        let (held, epoch) = (&mut self.held, self.epoch);
        let done = match &mut self.prelude {
            Some(prelude) => prelude.done(cx, held, done),
            None => Some(done),
        };
        let Some(done) = done else { return };
        match (done, &mut self.duty) {
            (Done::Verified(arrivals), _) => {
                self.mempool.verified(cx, &held.blocks.tip, &held.outcomes, arrivals)
            }
            (Done::Fold(checked), duty) => {
                self.folds.checked(cx, duty.as_ref().map(|duty| &duty.schedule), *checked)
            }
            (Done::Parts(checked), Some(duty)) if checked.epoch == epoch => {
                duty.builder.checked(cx.now.tick, checked)
            }
            (Done::Sealed(sealed), Some(duty)) if sealed.epoch() == epoch => {
                duty.payloads.sealed(cx, &duty.schedule, *sealed)
            }
            (Done::Rebuilt(rebuilt), Some(duty)) if rebuilt.epoch == epoch => {
                duty.payloads.rebuilt(cx, &mut held.pacemaker, rebuilt)
            }
            (Done::Applied { id, from, block }, _) => {
                held.blocks.applied(cx, id, from, block.map(|block| *block))
            }
            (Done::Decided(decided), Some(duty)) if decided.epoch == epoch => {
                duty.decided(cx, held, *decided)
            }
            (Done::AppliedEarly(applied), _) => held.blocks.early.applied(*applied),
            (Done::DecidedEarly(decided), Some(duty)) if decided.epoch == epoch => {
                duty.speculation.decided(*decided)
            }
            (Done::Decided(decided), _) => {
                decided.block.into_iter().for_each(|(block, _)| held.blocks.add(cx, block))
            }
            (Done::Counted(counted), Some(duty)) if counted.statement.epoch == epoch => {
                duty.counted(cx, held, &counted)
            }
            (Done::Indexed(counted), Some(duty)) if counted.epoch() == epoch => {
                duty.indexer.counted(cx, *counted, &mut duty.collector.shunned);
            }
            (
                Done::Counted(_)
                | Done::Indexed(_)
                | Done::DecidedEarly(_)
                | Done::Parts(_)
                | Done::Sealed(_)
                | Done::Rebuilt(_),
                _,
            ) => {}
        }
    }

    /// Whether this member lets its tip fall behind on purpose, since no transaction waits for it.
    pub fn may_lag(&self) -> bool {
        self.mempool.proxy.is_idle()
            && self.duty.as_ref().is_some_and(|duty| duty.pool.is_large() && !duty.pool.is_batcher(duty.me))
    }

    /// Checks any deferred certificate, because someone wants the newest block. Returns whether that has changed.
    pub fn check_deferred(&mut self, cx: &mut Context<impl Host>) -> bool {
        self.duty.as_mut().is_some_and(|duty| duty.check_deferred(cx, &mut self.held))
    }

    /// Decides whether certificates may be deferred, and checks those that may wait no longer. `is_resting` says that
    /// the pool is large, and that no reader is waiting for this peer's keeper.
    pub fn review_deferred(&mut self, cx: &mut Context<impl Host>, is_resting: bool) {
        let Some(duty) = &mut self.duty else { return };
        let (tip, state) = (cx.chain.tip(), &self.held.blocks.tip);
        // The next pool's batchers may have to show any header of this epoch's last window.
        let is_ending = cx.federation().settings.closing(self.epoch).since(tip.height) <= 2 * WINDOW_BLOCKS;
        duty.deferred.is_allowed = is_resting
            && self.mempool.proxy.is_idle()
            && self.prover.is_idle()
            && duty.agreement.is_voting()
            && state.id == duty.agreement.certified().1
            && !(duty.pool.is_batcher(duty.me) || is_ending && cx.chain.is_batcher(&cx.me.key))
            && !(duty.schedule.has_us_leading() || duty.lacks_certificates() || self.folds.need_tip(state));
        duty.deferred.forget(tip.height, duty.agreement.certified().0);
        if duty.deferred.has_delayed(duty.agreement.certified().0.next())
            && (!duty.deferred.is_allowed || cx.is_time(cx.chain.moved_at + deferred::TIME_MAX))
        {
            duty.check_deferred(cx, &mut self.held);
        }
    }

    /// Extends the chain by what our own certificates prove, or else asks for the headers.
    pub fn seal(&mut self, cx: &mut Context<impl Host>) {
        let Some(duty) = &mut self.duty else { return };
        duty.follow_chain(cx);
        let lacks_certificate = duty.agreement.certified().1.height > cx.chain.tip().height
            && certified::seal(cx, &self.held, duty).is_none();
        // A member off duty hears from one collector only. If a later round's has overtaken it, it is not waited for.
        let is_overtaken = lacks_certificate
            && duty.pool.is_large()
            && self.overtaken_at.replace(cx.chain.tip().height) != Some(cx.chain.tip().height);
        if duty.agreement.certified().1.height <= cx.chain.tip().height {
            self.unsealed_since = None;
        } else if is_overtaken || cx.is_time(*self.unsealed_since.get_or_insert(cx.now.tick) + SEAL_GRACE) {
            self.unsealed_since = Some(cx.now.tick);
            cx.wake_by(cx.now.tick + SEAL_GRACE);
            // In a large pool, only batchers have checked every header's votes.
            let sources = if duty.pool.is_large() {
                duty.pool.batchers_by_stake()
            } else {
                duty.schedule.committee.holders()
            };
            let anyone = cx.pick(sources).map(|id| duty.pool.key(*id));
            anyone.into_iter().for_each(|peer| cx.catch_up(peer));
        }
    }

    /// Looks in a header for a vote of ours that our disk lacks. Votes that have not been checked show nothing.
    pub fn compare(&mut self, cx: &mut Context<impl Host>, header: &CertifiedHeader) {
        if matches!(self.standing, VoteEligibility::Unsure(_))
            && header.is_sealed()
            && let Some(pool) = cx.chain.pool(header.epoch)
            && let Some(me) = pool.find(&cx.me.key)
        {
            for votes in [&header.sealed().votes, header.certified_by()] {
                self.held.wal.compare_seats(votes, pool, me, cx.out);
            }
        }
    }

    /// Does whatever has become possible. The keeper has been told of every header by now.
    pub fn advance(&mut self, cx: &mut Context<impl Host>, chain_has_moved: bool) {
        self.follow_state(cx);
        if chain_has_moved {
            self.recalling.clear();
            self.abstaining.clear();
            self.held.wal.prune(cx.chain.tip());
            self.held.cap.note(cx.now.tick, cx.chain.tip());
        }
        if self.epoch != cx.chain.epoch() && cx.chain.pool(cx.chain.epoch()).is_some() {
            self.enter_epoch(cx);
        }
        self.join_or_leave(cx);
        // One whose WAL is in doubt must not wait until it is drawn: were the log stuck then, it might never vote.
        let must_hurry = self.held.wal.doubt().is_some() && cx.me.voting.is_some() && !cx.chain.is_joining;
        if self.is_following || must_hurry {
            self.regain_eligibility(cx);
        }
        // Receipts for the closing block go out first, since the clients of the rest are sent elsewhere.
        let has_followed = !self.is_following || self.held.blocks.tip.id == cx.chain.tip().id();
        if has_followed && !Mempool::is_batching(cx) {
            self.mempool.batcher.close(cx);
        }
        if let Some(duty) = self.duty.as_mut().filter(|_| self.is_following && self.epoch == cx.chain.epoch())
        {
            let held = &mut self.held;
            duty.follow_rounds(cx, held);
            let schedule = Some(&duty.schedule).filter(|_| duty.pool.is_batcher(duty.me));
            self.prover.advance(cx, schedule);
            self.prover.route.take_vetted().into_iter().for_each(|near| self.mempool.proxy.turn_to(near));
            for (id, part) in self.mempool.advance(cx, schedule) {
                duty.builder.take_own(
                    cx.now.tick,
                    (&duty.schedule, &held.blocks.tip),
                    held.cap.weight(),
                    id,
                    part,
                );
            }
            duty.advance(cx, held);
            self.folds.advance(cx, &duty.schedule, &held.pacemaker, &held.blocks.tip);
        } else {
            self.mempool.advance(cx, None);
            self.prover.advance(cx, None);
        }
        if self.is_following {
            self.prepare_next_epoch(cx);
            self.seek_state(cx);
            if cx.chain.is_batcher(&cx.me.key) {
                self.held.outcomes.seek(cx);
            }
        }
    }

    fn follow_state(&mut self, cx: &mut Context<impl Host>) {
        let (before, held) = (self.held.blocks.tip.id, &mut self.held);
        let has_jumped = held.blocks.jump(cx);
        while let Some(block) = held.blocks.promote(cx) {
            held.outcomes.push(&block);
            held.feeder.push(cx, &block);
            if let Some(header) = cx.chain.recent.get(block.state.id.height).cloned() {
                self.mempool.batcher.certified(cx, &header, &block);
                held.feeder.feed(cx, &header);
            }
        }
        let tip = held.blocks.tip.clone();
        if tip.id != before {
            if tip.header().epoch == self.epoch {
                self.mempool.batcher.settle(cx, &tip, tip.header().round);
            }
            tip.next_pool.iter().for_each(|pool| cx.chain.adopt(pool, cx.out));
            // Each member has its own turn, so that a quorum never waits for the disk at once.
            let lap = |height: Height| (height.0 + u64::from(cx.me.key.0[0])) / WAL_SNAPSHOT_BLOCKS;
            if has_jumped || lap(tip.id.height) > lap(self.wal_snapshot) && tip.id == cx.chain.tip().id() {
                self.wal_snapshot = tip.id.height;
                held.wal.replace(cx.chain.tip(), held.blocks.records(), cx.out);
            }
        }
    }

    fn prepare_next_epoch(&mut self, cx: &mut Context<impl Host>) {
        if let Some(batcher) = self.audition.advance(cx) {
            self.prover.route.auditioned = Some(batcher);
            self.mempool.proxy.turn_to(batcher);
        }
        if self.prelude.is_none() && self.epoch == cx.chain.epoch() {
            self.prelude = Prelude::start(cx, &self.held);
        }
        if let Some(prelude) = &mut self.prelude {
            let present = self.duty.as_ref().map(|duty| &duty.schedule);
            prelude.advance(cx, (&self.held, &mut self.mempool.batcher), present);
        }
    }

    fn enter_epoch(&mut self, cx: &mut Context<impl Host>) {
        let pool = cx.chain.latest_pool().clone();
        let me = pool.find(&cx.me.key).filter(|_| cx.me.voting.is_some() && pool.check_known().is_ok());
        self.epoch = pool.epoch();
        let prelude = self.prelude.take().filter(|prelude| prelude.epoch() == self.epoch);
        self.mempool.batcher.enter_epoch(cx, &self.held.blocks.tip, prelude.is_some());
        self.folds.enter_epoch(me.is_some());
        self.duty = me.and_then(|me| EpochState::start(cx, &mut self.held, pool, me));
        if let Some((duty, prelude)) = self.duty.as_mut().zip(prelude) {
            (duty.builder, duty.payloads) = (prelude.builder, prelude.payloads);
        }
        self.held.pacemaker.silent.retain(|peer| cx.chain.is_member(peer));
        let epoch = Some(self.epoch);
        for (from, messages) in std::mem::take(&mut self.early) {
            let messages = messages.iter().filter_map(|bytes| decode::<SeatMessage>(bytes).ok());
            for message in messages.filter(|message| message.epoch() == epoch) {
                self.handle_on_duty(cx, from, message);
            }
        }
    }

    /// A member follows the state from shortly before its epoch until the next pool has certified a block, and
    /// so has shown that it holds the state too. `height` is the tip's, or later in the same epoch.
    pub fn follows_at(&self, cx: &Context<impl Host>, height: Height) -> bool {
        let epoch = cx.chain.tip().epoch;
        let member_of = |epoch| cx.chain.pool(epoch).and_then(|pool| Some((pool, pool.find(&cx.me.key)?)));
        let is_warming =
            member_of(epoch.next()).is_some_and(|(pool, me)| height >= route::warm_from(pool, me));
        is_warming || member_of(epoch).is_some()
    }

    fn join_or_leave(&mut self, cx: &mut Context<impl Host>) {
        let should_follow = self.follows_at(cx, cx.chain.tip().height);
        if !should_follow && self.is_following {
            (self.held.blocks, self.held.outcomes) =
                (Blocks::new(self.genesis.clone()), RecentOutcomes::default());
            self.held.wal.replace(cx.chain.tip(), Vec::new(), cx.out);
        }
        if !should_follow {
            self.held.feeder.retire(cx);
        }
        self.is_following = should_follow;
    }

    fn regain_eligibility(&mut self, cx: &mut Context<impl Host>) {
        let doubt = self.standing.doubt(&self.held.wal);
        if let VoteEligibility::Unsure(unsure) = &mut self.standing {
            self.heartbeat.send(cx);
            if let Some(standing) = self.duty.as_ref().and_then(|duty| unsure.recall(cx, duty, doubt)) {
                self.standing = standing;
            }
        }
        if let Some(duty) = self.duty.as_mut().filter(|duty| !duty.agreement.is_voting())
            && let Some(first) = self.standing.first_round(self.epoch)
        {
            duty.agreement.start_voting(first);
            self.held.voting_since = cx.now.tick;
        }
        // The WAL is complete once no round before our first can be voted in again.
        if let VoteEligibility::Sure(epoch, first) = self.standing {
            self.held.wal.stop_comparing();
            let certified = cx.chain.tip().certified_by().statement;
            if (certified.epoch, certified.round.next()) >= (epoch, first) {
                self.held.wal.complete(cx.chain.tip(), cx.out);
            }
        }
    }

    fn seek_state(&mut self, cx: &mut Context<impl Host>) {
        let duty = self.duty.as_ref();
        let targets: Vec<_> =
            duty.into_iter().flat_map(EpochState::targets).chain([cx.chain.tip().id()]).collect();
        // A member that defers certificates tries a step late, so the step's grace is spent by the time that it fails.
        let is_late = |duty: &EpochState| {
            self.held.blocks.was_misled()
                && duty.deferred.has_delayed(self.held.blocks.tip.header().round.next())
        };
        let haste = match duty.is_some_and(|duty| duty.is_state_awaited() || is_late(duty)) {
            true => Haste::awaited(&self.held.pacemaker),
            false => Haste::NONE,
        };
        let wal = &self.held.wal;
        self.held.blocks.seek(cx, &targets, haste, |cx, blocks| {
            // Those who voted for a block, or else for one that extends it, are the ones most likely to hold it.
            let certificate = |block| {
                let mut certificates = wal.certificates(self.epoch, Round(0));
                certificates.find(|each| each.statement.vote_kind.block() == Some(block))
            };
            let votes =
                blocks.into_iter().find_map(certificate).map_or(cx.chain.tip().sealed().votes, |each| **each);
            let Some(pool) = cx.chain.pool(votes.statement.epoch) else { return Vec::new() };
            pool.committee(votes.statement.round)
                .holders_of(votes.seats.iter())
                .into_iter()
                .map(|id| pool.key(id))
                .collect()
        });
        self.held.blocks.apply_early(cx, duty.map(|duty| &duty.schedule));
    }
}
