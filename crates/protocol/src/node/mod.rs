//! A node: all of a peer but its rows. It follows the log, answers for it, and takes its turns in a seat.
//!
//! Each input is taken in, and then every role does whatever has become possible. So nothing depends on the
//! order in which messages, disks and jobs happen to finish.

mod admission;
mod answer;
mod forward;
mod herald;
mod joiner;
mod manifests;
mod mend;
mod own_entry;
mod pruner;
mod rebuild;
mod replay;
mod subscription;
mod unopened;
mod warm;

use std::sync::Arc;

use proofs::bls::VotingSecret;
use proofs::pool::Pool;
use proofs::registry::{Action, Presence, Registry};
use proofs::transaction::WINDOW_BLOCKS;
use proofs::{CertifiedHeader, Epoch, Genesis, Hash, Height, PeerKey, Protocol, SecretKey};

use self::admission::Admission;
use self::forward::{Forwarder, KeeperDialer};
use self::herald::Herald;
use self::joiner::{JOIN_ASK, Joiner, SECOND_ASK};
use self::manifests::Manifests;
use self::mend::{MEND_ASK, Mender};
use self::own_entry::{OwnEntry, PLACE_ASK};
use self::pruner::Pruner;
use self::rebuild::Rebuilder;
use self::replay::Replayer;
use self::subscription::Subscription;
use self::unopened::{Fed, Unopened};
use self::warm::Warmer;
use crate::Stored;
use crate::archive::{self, Archivist, Unarchived};
use crate::dissemination;
use crate::fresh;
use crate::keeper;
use crate::ledger::State;
use crate::mempool::{self, Client};
use crate::runtime::{
    self, Chain, Disk, Enrolled, Me, NEXT_ASK, Now, Options, Origin, RoleHost, SKIPPED_ASK, Served, SyncId,
    Tick, Verified, ms,
};
use crate::seat::{self, Seat, SeatStatus};
use crate::storage::{AbstainReason, BlockStore, Record};
use crate::wire::{Advance, Answer, AskId, Cannot, Message, Query};

pub type Effect = runtime::Effect<Node>;
pub type Effects = runtime::Effects<Node>;
pub type Job = runtime::Job<Done>;
type Context<'a> = runtime::Context<'a, Node>;

pub struct Config {
    pub genesis: Arc<Genesis>,
    pub secret: SecretKey,
    pub voting: Option<VotingSecret>,
    /// Fresh at each start, since a restarted peer shows that it is new by a nonce.
    pub entropy: [u8; 32],
    /// The operator's word that this peer has signed nothing that its WAL lacks.
    pub trust_disk: bool,
    pub options: Options,
}

#[allow(
    clippy::large_enum_variant,
    reason = "most inputs are messages, so a box would only add an allocation"
)]
pub enum Input {
    Received(Origin, Message),
    LinkDown(PeerKey),
    /// Answers this [`crate::runtime::Disk::Sync`], and every earlier one.
    Synced(SyncId),
    Done(Done),
    /// The keeper wants this block's runs.
    Rebuild(Height),
    /// The keeper wants the newest headers, and each block at once for a while. It is then told [`keeper::Input::Opened`].
    Open,
    /// The peer is about to stop, and should say so.
    Leave,
    /// The operator says that the peer may run this protocol version.
    Ready(Protocol),
    Woke,
}

/// The result of a job.
pub struct Done(pub(crate) Finished);

impl Done {
    /// What the job worked through, if it was a seat's.
    pub fn seat_work(&self) -> Option<seat::Work> {
        if let Finished::Seat(done) = &self.0 { Some(done.work()) } else { None }
    }
}

pub(crate) enum Finished {
    Seat(seat::Done),
    Archive(archive::Done),
    Headers(Verified),
    Served(Served),
    Rebuilt(Vec<archive::Rebuilt>),
    Replayed(Option<Arc<State>>),
    NotInherited(Height),
    Scanned(mend::Scanned),
    Mended(Vec<CertifiedHeader>),
    Unarchived(Unarchived),
    Checkpoint(PeerKey, Option<CertifiedHeader>),
}

macro_rules! finished {
    ($($variant:ident($result:ty),)*) => {$(
        impl From<$result> for Done {
            fn from(result: $result) -> Self {
                Self(Finished::$variant(result.into()))
            }
        }
    )*};
}

finished! {
    Seat(seat::Done),
    Seat(Vec<mempool::Arrival>),
    Seat(mempool::CheckedParts),
    Seat(dissemination::ShreddedPayload),
    Seat(dissemination::Rebuilt),
    Seat(dissemination::CheckedFold),
    Seat(fresh::CountedIndex),
    Archive(archive::Done),
    Headers(Verified),
    Served(Served),
    Rebuilt(Vec<archive::Rebuilt>),
    Unarchived(Unarchived),
}

impl runtime::Host for Node {
    type Done = Done;
    type KeeperInput = keeper::Input;
}

impl RoleHost for Node {}
impl archive::Host for Node {}
impl dissemination::Host for Node {}
impl mempool::Host for Node {}
impl seat::Host for Node {}

#[derive(Clone, Debug)]
pub struct Status {
    pub tip: CertifiedHeader,
    /// When the tip last moved.
    pub moved_at: Tick,
    /// The block that holds its heartbeat, and so comes after all that it can have known before it started.
    pub fresh_height: Option<Height>,
    /// The pool that makes the next block or, until that is known, the one that made the last.
    pub pool: Arc<Pool>,
    /// The pool of the epoch after the tip's, once this peer has it.
    pub next_pool: Option<Arc<Pool>>,
    /// How far it has got in checking and mending its block store and its part of the archive, unless it has finished.
    pub mending: Option<Height>,
    pub seat: SeatStatus,
    pub gate_closings: crate::gate::Closings,
    /// Its entry in the registry, once that is known.
    pub enrolled: Option<Arc<Enrolled>>,
    pub seems_revoked: bool,
    /// The whole registry, if this peer holds a recent one, as the pool's members do.
    pub registry: Option<Arc<Registry>>,
    pub archive: archive::Status,
    /// The block that closed the log, once this peer has read a registry that says so.
    pub closed_at: Option<Height>,
    /// Set once the log has reached a protocol version that this program does not know.
    pub outdated: Option<proofs::version::Outdated>,
}

pub struct Node {
    me: Me,
    chain: Chain,
    roles: Roles,
    admission: Admission,
    handled_at: Tick,
    wake_at: Tick,
}

struct Roles {
    seat: Seat,
    rebuilder: Rebuilder,
    replayer: Replayer,
    mender: Mender,
    subscription: Subscription,
    unopened: Unopened,
    warmer: Warmer,
    joiner: Joiner,
    place: OwnEntry,
    herald: Herald,
    forwarder: Forwarder,
    keeper_dialer: KeeperDialer,
    archivist: Archivist,
    pruner: Pruner,
    /// The last epoch whose pool the keeper was told of.
    keeper_epoch: Epoch,
}

impl Node {
    /// `journal` is empty if it was missing or damaged.
    pub fn start(
        now: Now,
        config: Config,
        mut wal: Vec<Record>,
        block_store: Arc<dyn BlockStore>,
        out: &mut Effects,
    ) -> Self {
        let Config { genesis, secret, voting, entropy, trust_disk, options } = config;
        let key = secret.peer_key();
        let wal_floor = Record::floor_of(&wal);
        let mut chain = Chain::start(now.tick, key, Stored::new(&genesis, block_store), wal_floor, out);
        chain.floor = options.pin.as_ref().map_or(Height(0), |pin| pin.height);
        chain.contacts = options.contacts.iter().map(|contact| contact.key).collect();
        if chain.tip().height < wal_floor {
            tracing::warn!("this peer's stored headers are damaged, so it may have forgotten a vote");
            wal.push(Record::Doubted(AbstainReason::Lost));
            out.disk(Disk::Append(Record::Doubted(AbstainReason::Lost)));
        }
        let seat = Seat::start(&genesis, wal, chain.tip(), trust_disk);
        let mut node = Self {
            me: Me {
                key,
                secret,
                voting,
                entropy: Hash(entropy),
                serving: 0,
                favours: Default::default(),
                genesis: genesis.clone(),
                options,
            },
            chain,
            roles: Roles {
                seat,
                rebuilder: Rebuilder::default(),
                replayer: Replayer::default(),
                mender: Mender::default(),
                subscription: Subscription::default(),
                unopened: Unopened::default(),
                warmer: Warmer::default(),
                joiner: Joiner::default(),
                place: OwnEntry::default(),
                herald: Herald::default(),
                forwarder: Forwarder::default(),
                keeper_dialer: KeeperDialer::default(),
                archivist: Archivist::default(),
                pruner: Pruner::new(genesis.federation().settings.origin),
                keeper_epoch: Epoch(0),
            },
            admission: Admission::default(),
            handled_at: now.tick,
            wake_at: now.tick,
        };
        let (me, chain) = (&mut node.me, &mut node.chain);
        node.roles.joiner.start(&mut Context { now, me, chain, out, wake_at: now.tick });
        node.handle(now, Input::Woke, out);
        node
    }

    /// When to send [`Input::Woke`], unless another input comes first.
    pub fn wake_at(&self) -> Tick {
        self.wake_at
    }

    pub fn status(&self) -> Status {
        Status {
            tip: self.chain.tip().clone(),
            moved_at: self.chain.moved_at,
            fresh_height: self.roles.seat.fresh_height(),
            pool: self.chain.latest_pool().clone(),
            next_pool: self.chain.pool(self.chain.tip().epoch.next()).cloned(),
            mending: (self.roles.rebuilder.mending().next().or(self.roles.mender.progress())).or(self
                .roles
                .archivist
                .is_mending()
                .then_some(self.roles.pruner.floor)),
            seat: self.roles.seat.status(self.handled_at.since(self.chain.moved_at) >= ms(1000)),
            enrolled: self.roles.place.enrolled.clone(),
            gate_closings: self.admission.closings(),
            archive: archive::Status {
                health: self.roles.place.archive,
                overdue_epochs: self.roles.place.overdue_epochs(self.chain.stored.federation.settings),
                bytes: self.chain.stored.block_store.archive().bytes(),
                bytes_max: self.me.options.archive_bytes_max,
                filling: self.roles.archivist.filling(),
                failure: self.roles.archivist.failure(),
            },
            seems_revoked: self.roles.place.seems_revoked(),
            registry: (self.roles.seat.fresh_state(self.chain.tip().height.minus(own_entry::STALE_BLOCKS)))
                .map(|state| state.registry.clone()),
            closed_at: self.roles.place.closed_at,
            outdated: self.chain.latest_pool().check_known().err().or(self.chain.unknown_ahead),
        }
    }

    pub fn handle(&mut self, now: Now, input: Input, out: &mut Effects) {
        let cx = &mut Context {
            now,
            me: &mut self.me,
            chain: &mut self.chain,
            out,
            wake_at: now.tick + ms(60_000),
        };
        if let Input::Received(origin, message) = &input {
            self.admission.receive(cx, &self.roles.seat, origin, message);
        }
        let first_effect = cx.out.pending().len();
        self.roles.take(cx, input);
        self.roles.advance(cx);
        self.admission.advance(cx, &self.roles.seat, first_effect);
        (self.handled_at, self.wake_at) = (now.tick, cx.wake_at);
    }
}

impl Roles {
    fn take(&mut self, cx: &mut Context, input: Input) {
        match input {
            Input::Received(origin, Message::Ask { id, known, query: Query::Forward(read) }) => {
                // The answer is checked against the header that the client has.
                if known > cx.chain.tip().height && self.seat.check_deferred(cx) {
                    self.advance(cx);
                }
                // A member of the last pool goes on for a while, since its clients may not have seen the epoch end.
                let state = self.seat.fresh_state(cx.chain.tip().height.minus(WINDOW_BLOCKS));
                let keepers = (state.map(|state| &*state.registry), cx.federation().settings.shards);
                self.forwarder.handle_read(cx.now.tick, keepers, (origin, id, known), read);
            }
            Input::Received(origin, Message::Answer { id, advance, answer }) if id.is_forwarded() => {
                let table_at = |height| Some(cx.chain.recent.get(height)?.table);
                let when = (cx.now.tick, cx.chain.tip().protocol);
                self.forwarder.handle_answer(when, (origin.link(), id), (advance, answer), table_at);
            }
            Input::Received(origin, message) => self.receive(cx, origin, message),
            Input::LinkDown(peer) => {
                self.seat.link_down(cx, peer);
                self.joiner.link_down(cx, peer);
                self.forwarder.link_down(cx.now.tick, peer);
            }
            Input::Synced(id) => self.seat.synced(cx, id),
            Input::Done(Done(Finished::Seat(done))) => self.seat.done(cx, done),
            Input::Done(Done(Finished::Headers(Verified(from, headers)))) => {
                cx.chain.verified(cx.now.tick, from, headers, cx.out)
            }
            Input::Done(Done(Finished::Served((messages, found)))) => {
                cx.me.serving -= 1;
                for item in found {
                    cx.out.disk(Disk::Persist(item));
                }
                messages.into_iter().for_each(|(to, message)| cx.out.send(to, message));
            }
            Input::Done(Done(Finished::Rebuilt(rebuilt))) => {
                for mut each in rebuilt {
                    self.replayer.rebuilt(each.height, each.body.take());
                    self.rebuilder.deliver(cx, each);
                }
            }
            Input::Done(Done(Finished::Replayed(state))) => self.replayer.done(cx.now.tick, state),
            Input::Done(Done(Finished::Scanned(scanned))) => {
                self.mender.scanned(cx, &mut self.rebuilder, scanned)
            }
            Input::Done(Done(Finished::Mended(headers))) => self.mender.mended(cx, headers),
            Input::Done(Done(Finished::Unarchived(Unarchived(found)))) => self.mender.unarchived(cx, found),
            Input::Done(Done(Finished::Checkpoint(from, checkpoint))) => {
                self.joiner.checked(cx, from, checkpoint)
            }
            Input::Done(Done(Finished::NotInherited(height))) => self.archivist.rebuild_pre_recovery(height),
            Input::Done(Done(Finished::Archive(done))) => self.archivist.done(cx, done),
            Input::Open => {
                self.unopened.open(cx, &mut self.place);
                self.subscription.open(cx, &self.place)
            }
            Input::Leave => {
                self.subscription.want(cx.now.tick);
                self.unopened.open(cx, &mut self.place);
                self.herald.leave()
            }
            Input::Rebuild(height) if height <= cx.federation().settings.origin => {
                rebuild::inherited(cx, height)
            }
            Input::Rebuild(height) => self.rebuilder.want(height).by_keeper = true,
            Input::Ready(protocol) => {
                cx.out.disk(Disk::Ready(protocol));
                self.herald.allow(protocol)
            }
            Input::Woke => {}
        }
    }

    fn receive(&mut self, cx: &mut Context, origin: Origin, message: Message) {
        let from = origin.link();
        if message.may_need_blocks_after(cx.chain.tip().height) && self.seat.check_deferred(cx) {
            self.advance(cx);
        }
        match message {
            Message::Seat(message) => self.seat.receive(cx, from, message),
            Message::Submit { known, transactions } => {
                self.seat.handle_submit(cx, (origin, Client { key: from, known }), transactions.into_vec())
            }
            Message::Ask { id, query: Query::Handover(query), .. } => {
                self.archivist.handle_handover(cx, from, id, query)
            }
            Message::Ask { id, known, query: Query::Fresh { nonce, is_urgent } } => {
                self.unopened.open(cx, &mut self.place);
                let request = fresh::Request { client: Client { key: from, known }, id, nonce, is_urgent };
                self.seat.prover.handle_request(cx, origin.caller.payer(), request)
            }
            Message::Ask { id, known, query } => {
                self.unopened.open(cx, &mut self.place);
                answer::answer(cx, (&self.seat, &self.place), Client { key: from, known }, id, query)
            }
            Message::Feed { header, feed, changed } => {
                let is_urgent = self.seat.follows_at(cx, header.leaf.header.height);
                let fed = Fed { from, header: *header, feed: Some(feed), changed };
                self.unopened.receive(cx, &mut self.place, fed, is_urgent)
            }
            Message::WantFeed(request) => self.seat.handle_feed_request(cx, from, request),
            Message::Backlog { headers, feed, changed } => {
                self.subscription.handle_backlog(
                    cx,
                    &mut self.place,
                    from,
                    (headers.into_vec(), feed, changed),
                );
            }
            Message::Relay(transaction) => herald::relay(cx, &self.seat.state().registry, from, transaction),
            Message::Filled(shards) if from == cx.me.key => self.herald.filled(&shards),
            Message::Restore(shard, bookmark) if from == cx.me.key => {
                self.archivist.restore(cx, shard, bookmark)
            }
            Message::Parcel(parcel) => self.archivist.handle_parcel(cx, from, parcel),
            Message::Receipts { advance, outcomes } if cx.chain.is_member(&from) => {
                self.seat.handle_receipts(cx, from, advance.header, &outcomes)
            }
            Message::Rejection(all) => self.seat.handle_refusals(cx, from, all.into_vec()),
            Message::Answer { id, advance, answer } => self.handle_answer(cx, from, id, advance, answer),
            Message::Allowance(..) | Message::WantAllowance(_) | Message::LoadReport(_) => {}
            // The peer that runs this node decides who may ask.
            Message::Pass(_) | Message::Invitation(_) | Message::Enrolment(_) | Message::FollowEnrolment => {}
            Message::Receipts { .. } | Message::Filled(_) | Message::Restore(..) => {}
        }
    }

    /// Hands an answer to the role that asked, which its `id` tells.
    fn handle_answer(
        &mut self,
        cx: &mut Context,
        from: PeerKey,
        id: AskId,
        advance: Option<Box<Advance>>,
        answer: Answer,
    ) {
        match (id, answer) {
            (_, answer) if self.seat.audition.has_asked(id) => {
                _ = self.seat.audition.handle_answer(cx, from, advance, answer)
            }
            (_, Answer::Fitness { may_vote: true, .. }) if id.is_of_race() => {
                self.seat.prover.route.handle_racer(from, id)
            }
            (_, answer) if id.is_of_root() => self.seat.prover.handle_answer(cx, (from, id), advance, answer),
            (_, answer) if Archivist::asked(id) => self.archivist.receive(cx, from, id, answer),
            (_, answer) if Manifests::asked(id) => self.joiner.handle_archived(cx, from, id, answer),
            (JOIN_ASK, answer) => self.joiner.receive(cx, from, advance, answer),
            (SECOND_ASK, _) => self.joiner.handle_tip(from, advance.as_deref()),
            (SKIPPED_ASK, _) => _ = advance.map(|advance| cx.chain.handle_skipped(*advance, cx.out)),
            (NEXT_ASK, Answer::Far) => self.joiner.turned_away(cx, from, true),
            (NEXT_ASK, Answer::Cannot(Cannot::NotHeld)) => self.joiner.turned_away(cx, from, false),
            (NEXT_ASK, _) if cx.chain.tip().height < cx.chain.floor => {
                self.joiner.turned_away(cx, from, true)
            }
            (PLACE_ASK, Answer::Registry(height, registry_proof)) => {
                if height > cx.chain.tip().height.next() || self.place.feeder(cx).is_none() {
                    cx.catch_up(from);
                }
                self.place.receive(from, height, *registry_proof);
            }
            (_, Answer::Share(share)) => _ = self.rebuilder.receive(cx, from, id, Some(share)),
            (_, Answer::PreRecovery(block)) if cx.chain.is_member(&from) => {
                _ = self.rebuilder.receive_archived(cx, id, *block)
            }
            (_, Answer::Cannot(_)) => _ = self.rebuilder.receive(cx, from, id, None),
            (_, Answer::Headers(headers)) if id != MEND_ASK => {
                cx.chain.handle_headers(cx.now.tick, from, headers.into_vec(), cx.out)
            }
            (_, Answer::Roster(roster)) if id != MEND_ASK => {
                cx.chain.handle_roster(cx.now.tick, from, *roster, cx.out)
            }
            _ if !cx.chain.is_member(&from) => {}
            (_, Answer::Roster(roster)) => _ = self.mender.handle_roster(cx, *roster),
            (_, Answer::Header) => _ = advance.map(|advance| self.mender.handle_opening(cx, *advance)),
            (_, Answer::Headers(headers)) => _ = self.mender.handle_headers(cx, from, headers.into_vec()),
            _ => {}
        }
    }

    fn advance(&mut self, cx: &mut Context) {
        self.unopened.advance(cx, &mut self.place);
        self.joiner.advance(cx);
        self.seat.review_deferred(cx, self.subscription.is_resting(cx.now.tick));
        self.seat.seal(cx);
        let fresh = cx.chain.take_fresh();
        fresh.iter().for_each(|header| self.seat.compare(cx, header));
        let (has_moved, blocks) = (!fresh.is_empty(), fresh.len());
        fresh.into_iter().for_each(|header| cx.out.push(Effect::Keeper(keeper::Input::Certified(header))));
        self.replayer.advance(cx, &mut self.seat, &mut self.rebuilder);
        self.seat.advance(cx, has_moved);

        let pool = cx.chain.latest_pool();
        if std::mem::replace(&mut self.keeper_epoch, pool.epoch()) != pool.epoch() {
            cx.out.push(Effect::Keeper(keeper::Input::Pool(pool.clone())));
        }
        let state = self.seat.fresh_state(cx.chain.tip().height.minus(own_entry::STALE_BLOCKS));
        self.place.advance(cx, state, self.seat.fresh_height());
        self.herald.advance(cx, &self.place);
        if has_moved {
            self.warmer.advance(cx, blocks, state, self.place.is_front);
            self.keeper_dialer.advance(cx, blocks, state.map(|state| &*state.registry));
        }
        let archived = cx.federation().settings.closing(self.place.archive.archived);
        self.pruner.advance(cx.federation().settings, cx.chain.tip().height, &self.place.safe_epochs, cx.out);
        self.rebuilder.prune(self.pruner.floor);
        for (height, wanted) in self.rebuilder.hand_over(cx, archived) {
            self.archivist.rebuild(height, wanted);
        }
        cx.chain.take_gaps(cx.out).into_iter().for_each(|gap| self.mender.note_gap(gap));
        if let Some(own) = &self.place.enrolled {
            let fresh = self.seat.fresh_height();
            self.mender.advance(cx, &self.rebuilder, own, (&self.pruner, fresh));
            self.archivist.mend(self.pruner.floor, self.mender.stuck_in(cx));
            // A peer that was never present before has nothing to mend.
            let fresh =
                fresh.unwrap_or(self.mender.progress().map_or(Height(0), |_| cx.chain.tip().height.next()));
            for (vault, report, tries) in self.archivist.advance(cx, own, state, fresh) {
                herald::tell(cx, &self.place, Action::Archive(vault, report), tries);
            }
            if own.entry.presence != Presence::Never {
                self.seat.send_heartbeat(cx);
            }
        }
        self.rebuilder.advance(cx);
        self.forwarder.poll(cx.now.tick).into_iter().for_each(|(to, message)| cx.out.send(to, message));
        self.forwarder.wake_at().map(|tick| cx.wake_by(tick));
        let will_follow = self.seat.follows_at(cx, cx.chain.tip().height.plus(keeper::FETCHED_BLOCKS));
        self.subscription.advance(cx, &self.place, will_follow, !self.unopened.is_empty());
        if self.unopened.is_empty() && !self.subscription.is_hopeful(cx, &self.place) {
            let poll_at = cx.chain.poll(cx.now.tick, cx.out);
            cx.wake_by(poll_at);
        }
    }
}
