//! The archivist: holds pieces of old blocks and of shards' snapshots, so that seats and keepers may forget.
//!
//! It tells the log that it holds a bundle only once every piece has been checked and synced, and frees nothing
//! until a certified record says that others have it. Nothing waits for it: it works a stripe at a time, at a
//! pace that suits its uplink, in jobs that share no thread with a round's.

mod audit;
mod canvass;
mod certificates;
mod disk;
mod fetch;
mod fill;
mod gather;
mod handover;
mod job;
mod leftovers;
mod outbox;
mod own_stripe;
mod pace;
pub mod packing;
mod parcels;
mod partial_repair;
mod pre_recovery;
mod read;
mod room;
mod schedule;
mod serve;
mod snapshot;
mod status;
mod tasks;
mod vault_task;
mod view;
mod wanted;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use proofs::bundle::Catalog;
use proofs::registry::{Bundle, Missing, Report};
use proofs::transaction::WINDOW_BLOCKS;
use proofs::{Epoch, Height, PeerKey, Shard};

use self::fetch::Fetcher;
pub use self::gather::Gathering;
use self::handover::Receiver;
use self::job::Outcome;
use self::outbox::Outbox;
use self::parcels::Parcels;
pub(crate) use self::pre_recovery::pieces_at;
pub use self::pre_recovery::{
    ASKED_AT_ONCE, Inventory, Leaves, Part, Trail, all_pieces_at, has_pre_recovery_volumes, survivors,
};
use self::read::Reader;
use self::room::Room;
pub(crate) use self::serve::answer;
pub use self::status::Status;
pub(crate) use self::status::{grace_blocks, overdue_epochs};
use self::tasks::{Holdings, Left};
use self::vault_task::VaultTask;
pub use self::view::View;
pub(crate) use self::wanted::{Rebuilt, Wanted};
use crate::keeper;
use crate::ledger::{Preimages, State};
use crate::runtime::{Context, Effect, Enrolled, RoleHost, Tick, ms};
use crate::storage::BlockStoreItem;
use crate::wire::archive::{Bookmark, Handover, Parcel};
use crate::wire::{Answer, AskId, Cannot, Message};

/// Not all tasks may work on a backlog, so that there is always room for a vault with a new bundle.
const VAULT_TASKS_MAX: usize = 12;
const BACKLOGS_MAX: usize = 8;
/// How many bundles may be under way besides the first in each queue, and how many blocks' contents that may be.
const EXTRA_MAX: u64 = 16;
const EXTRA_BLOCKS_MAX: u64 = 4096;
/// A task that has got nowhere for this long gives way to others for as long.
const STUCK: Duration = ms(20_000);
/// Even a resting peer's tip moves more often than this, unless the log has stalled.
const STALLED: Duration = ms(5000);
/// Pieces that come before their bundle has been opened wait, within these bounds.
const PARCELS_BYTES_MAX: usize = 16 << 20;
/// Outside the pool memory is dearer, and a peer has few places.
const PARCELS_OFF_DUTY_BYTES_MAX: usize = 2 << 20;
/// The archivist's questions are numbered from here.
const FIRST_ASK: u64 = 1 << 61;

/// A host that takes the results of the archivist's jobs.
pub(crate) trait Host:
    RoleHost<Done: From<Done> + From<Unarchived> + From<Vec<Rebuilt>>, KeeperInput = keeper::Input>
{
}

pub(crate) enum Done {
    Catalogued(Bundle, Option<Arc<Catalog>>),
    Certified(Bundle, certificates::Checked),
    VaultTask(Shard, Outcome),
    Read(Vec<keeper::Input>),
}

/// An epoch's roster and headers, read back from the archive.
pub(crate) struct Unarchived(pub Vec<BlockStoreItem>);

/// What all the tasks share.
#[derive(Default)]
pub(crate) struct Tools {
    fetcher: Fetcher,
    parcels: Parcels,
    outbox: Outbox,
    preimages: Preimages,
    /// For the log, each with how often its vault has been reported on already.
    reports: Vec<(Shard, Report, u32)>,
    /// When the pace allows more work on a new bundle, and on a safe one.
    free_at: [Tick; 2],
    /// How many more extra bundles may be begun.
    room: usize,
    /// Whether bundles that this peer has not reported are to wait for those that it has.
    is_saving_room: bool,
}

/// Whether a large pool is in the first sixteenth of a busy epoch. The block that files the last epoch calls 200 archivists,
/// whose pairings and new links would otherwise come just as the new seats are coldest.
fn is_pool_settling(cx: &mut Context<impl Host>) -> bool {
    let (tip, settings) = (cx.chain.tip(), cx.federation().settings);
    let is_young =
        tip.height.since(settings.closing(tip.epoch.previous())) <= pace::settling_blocks(settings);
    is_young
        && tip.quiet == 0
        && cx.chain.latest_pool().is_large()
        && !cx.is_time(cx.chain.moved_at + STALLED)
}

impl Tools {
    fn may_go(&self, cx: &mut Context<impl Host>, is_safe: bool) -> bool {
        cx.is_time(self.free_at[usize::from(is_safe)])
    }

    /// Whether the pace allows more work now. If so, the next must wait for as long as `bytes` take.
    /// Safe bundles have only the time that new ones leave.
    fn take_turn(&mut self, cx: &mut Context<impl Host>, is_safe: bool, bytes: usize) -> bool {
        let may_go = self.may_go(cx, is_safe);
        if may_go {
            for free_at in &mut self.free_at[usize::from(is_safe)..] {
                *free_at = cx.now.tick.max(*free_at) + pace::time_for(&cx.me.options, bytes);
            }
        }
        may_go
    }
}

#[derive(Default)]
pub(crate) struct Archivist {
    tools: Tools,
    reader: Reader,
    vaults: BTreeMap<Shard, Standing>,
    vault_tasks: BTreeMap<Shard, VaultTask>,
    /// The last block that changed this peer's entry, as far as its duties have been read.
    called: Option<Height>,
    /// The tip at which it last did all that it could, and when to look again. Any news clears it.
    rest: Option<(Height, Tick)>,
}

/// How this peer stands with a vault in which it has a part, or had one.
#[derive(Default)]
struct Standing {
    /// The call that has not been answered yet.
    called: Option<Height>,
    answered: Option<Height>,
    /// The last call for which all has been done but the backlog.
    put_off: Option<Height>,
    is_listed: bool,
    /// Its disk has not been seen, since this peer started or last suspected a loss, to have all that the log says that it holds.
    is_in_doubt: bool,
    room: Room,
    rest_until: Tick,
    held: Holdings,
}

impl Standing {
    fn needs_room(&self) -> bool {
        self.is_in_doubt && self.room == Room::Needed
    }
}

impl Archivist {
    pub fn asked(id: AskId) -> bool {
        (FIRST_ASK..2 * FIRST_ASK).contains(&id.0)
    }

    pub fn filling(&self) -> Option<usize> {
        self.called.map(|_| self.vaults.values().filter(|standing| standing.called.is_some()).count())
    }

    pub fn failure(&self) -> Option<Arc<str>> {
        self.vaults.values().find_map(|standing| standing.held.failure())
    }

    pub fn is_mending(&self) -> bool {
        self.vaults.values().any(|standing| standing.is_in_doubt)
    }

    /// This block's epoch has closed.
    pub fn rebuild(&mut self, height: Height, Wanted { by_keeper, to_mend, .. }: Wanted) {
        self.rest = None;
        let wanted = self.reader.blocks.entry(height).or_default();
        wanted.by_keeper |= by_keeper;
        wanted.to_mend = to_mend.or(wanted.to_mend.take());
    }

    /// The block store needs nothing up to `pruned`, and lacks the headers or the roster of `epoch`, which has closed.
    pub fn mend(&mut self, pruned: Height, epoch: Option<Epoch>) {
        self.reader.blocks.retain(|height, wanted| wanted.outlasts(*height, pruned));
        if self.reader.unpersisted.map(|(epoch, _)| epoch) != epoch {
            (self.reader.unpersisted, self.rest) = (epoch.map(|epoch| (epoch, Tick::default())), None);
        }
    }

    /// Likewise, for a block from before a recovery.
    pub fn rebuild_pre_recovery(&mut self, height: Height) {
        self.rest = None;
        self.reader.former.push_back((height, None));
    }

    pub fn restore(&mut self, cx: &Context<impl Host>, shard: Shard, from: Bookmark) {
        self.rest = None;
        self.reader.chunks.insert(shard, (from, cx.chain.tip().height));
    }

    pub fn receive(&mut self, cx: &mut Context<impl Host>, from: PeerKey, id: AskId, answer: Answer) {
        self.rest = None;
        let mut audits = self.vault_tasks.values_mut().filter_map(|vault_task| vault_task.audit.as_mut());
        match audits.find(|audit| audit.asked(id)) {
            Some(audit) => audit.receive(from, id, &answer),
            None => self.tools.fetcher.receive(cx, from, id, answer),
        }
    }

    pub fn handle_parcel(&mut self, cx: &Context<impl Host>, from: PeerKey, parcel: Parcel) {
        let room =
            if cx.chain.is_member(&cx.me.key) { PARCELS_BYTES_MAX } else { PARCELS_OFF_DUTY_BYTES_MAX };
        self.rest = None;
        self.tools.parcels.add(cx.now.tick, from, parcel, room);
    }

    pub fn handle_handover(&self, cx: &mut Context<impl Host>, from: PeerKey, id: AskId, query: Handover) {
        let reply = move |answer| Message::Answer { id, advance: None, answer };
        let (volume, genesis) = (query.volume(), cx.me.genesis.clone());
        let held = self.vaults.get(&volume.vault).map(|standing| &standing.held);
        let shards = cx.federation().settings.shards;
        let sought = held.and_then(|held| Some((held.missing(volume, shards)?, held.remnants.clone())));
        let is_started = sought.filter(|_| !query.is_oversized()).is_some_and(|(missing, remnants)| {
            let given_up = pre_recovery::given_up(&cx.chain.stored, volume.bundle);
            let missing = Missing::among([&missing, &Missing::of(given_up.into_iter().map(|it| (it, true)))]);
            let block_store = cx.chain.stored.block_store.clone();
            let bytes_max = cx.me.options.archive_bytes_max.unwrap_or(u64::MAX);
            cx.serve(&from, move || {
                let (genesis, disk, remnants, missing) =
                    (&*genesis, block_store.archive(), &remnants, &missing);
                vec![(from, reply(Receiver { genesis, disk, remnants, missing, bytes_max }.answer(query)))]
            })
        });
        if !is_started {
            cx.out.send(from, reply(Answer::Cannot(Cannot::Busy)));
        }
    }

    pub fn done(&mut self, cx: &mut Context<impl Host>, done: Done) {
        self.rest = None;
        match done {
            Done::Catalogued(bundle, catalog) => self.tools.fetcher.catalogued(cx.now.tick, bundle, catalog),
            Done::Certified(bundle, checked) => self.tools.fetcher.certified(cx, bundle, checked),
            Done::Read(inputs) => inputs.into_iter().for_each(|input| cx.out.push(Effect::Keeper(input))),
            Done::VaultTask(vault, outcome) => {
                if let Some((vault_task, standing)) =
                    self.vault_tasks.get_mut(&vault).zip(self.vaults.get_mut(&vault))
                {
                    vault_task.done(cx, &mut self.tools, &mut standing.held, outcome);
                }
            }
        }
    }

    /// Does whatever has become possible, and returns what is to be told to the log. All that this peer did
    /// before it started was done below the height `fresh`.
    pub fn advance(
        &mut self,
        cx: &mut Context<impl Host>,
        own: &Enrolled,
        state: Option<&State>,
        fresh: Height,
    ) -> Vec<(Shard, Report, u32)> {
        let (tip, now) = (cx.chain.tip().height, cx.now.tick);
        state.into_iter().for_each(|state| self.tools.preimages.note(cx.federation().settings, state));
        if self.called != Some(own.entry.changed) {
            self.read_duties(cx, own);
        } else if self.rest.is_some_and(|(at, until)| at == tip && !cx.is_time(until)) {
            return Vec::new();
        }
        for volume in cx.chain.stored.block_store.archive().take_suspects() {
            if let Some(standing) = self.vaults.get_mut(&volume.vault) {
                standing.held.suspects.insert(volume);
                standing.called = standing.called.or(Some(tip));
            }
        }
        for Standing { called, is_in_doubt, .. } in self.vaults.values_mut() {
            *is_in_doubt |= called.is_some_and(|called| called < fresh);
            // Nothing calls a peer when its own report is saved, so it looks again once none from before can come.
            if *is_in_doubt && tip >= fresh.plus(WINDOW_BLOCKS) {
                *called = (*called).max(Some(fresh.plus(WINDOW_BLOCKS)));
            }
        }
        let others_wake_at = std::mem::replace(&mut cx.wake_at, now + STUCK);
        self.reader.advance(cx, &mut self.tools.fetcher, state);
        while self.run_vault_tasks(cx, own, state, fresh) {}
        self.tools.outbox.take_due(tip).for_each(|(to, parcel)| cx.out.send(to, parcel));
        self.tools.fetcher.forget_unwanted(now);
        self.tools.parcels.expire(now, pace::slowness(&cx.me.options));
        self.rest = Some((tip, cx.wake_at));
        cx.wake_by(others_wake_at);
        std::mem::take(&mut self.tools.reports)
    }

    /// A vault that its entry no longer lists is looked at once more, to free it.
    fn read_duties(&mut self, cx: &Context<impl Host>, Enrolled { entry, .. }: &Enrolled) {
        if self.called.replace(entry.changed).is_none() {
            let stored = cx.chain.stored.block_store.archive().vaults().into_iter();
            self.vaults.extend(stored.map(|vault| {
                (vault, Standing { is_listed: true, room: Room::Presumed, ..Standing::default() })
            }));
            for duty in &entry.duties {
                self.vaults.entry(duty.vault).or_default().is_in_doubt = true;
            }
        }
        let mut calls: BTreeMap<_, _> =
            entry.duties.iter().map(|duty| (duty.vault, duty.called(entry))).collect();
        calls.keys().for_each(|vault| _ = self.vaults.entry(*vault).or_default());
        for (vault, standing) in &mut self.vaults {
            let call = calls.remove(vault);
            let was_listed = std::mem::replace(&mut standing.is_listed, call.is_some());
            let call = call.or(was_listed.then_some(entry.changed));
            standing.called = call.filter(|call| standing.answered < Some(*call)).or(standing.called);
        }
    }

    fn is_saving_room(&self, cx: &Context<impl Host>, fresh: Height) -> bool {
        cx.me.options.archive_bytes_max.is_some()
            && room::may_save(cx.federation().settings, fresh, cx.chain.tip().height)
            && self.vaults.values().any(Standing::needs_room)
    }

    /// Returns whether more can be begun, since a task has ended or the disk's room need no longer be saved.
    fn run_vault_tasks(
        &mut self,
        cx: &mut Context<impl Host>,
        own: &Enrolled,
        state: Option<&State>,
        fresh: Height,
    ) -> bool {
        let mut turns =
            BACKLOGS_MAX - self.vault_tasks.values().filter(|vault_task| vault_task.has_turn).count();
        let waiting = self.vaults.iter().filter(|(vault, _)| !self.vault_tasks.contains_key(vault));
        let mut waiting = waiting.filter(|(_, standing)| standing.called.is_some()).peekable();
        let is_held_back = waiting.peek().is_some() && is_pool_settling(cx);
        let waiting = waiting.filter(|(_, standing)| {
            (standing.is_in_doubt || !is_held_back) && cx.is_time(standing.rest_until)
        });
        let mut waiting: Vec<_> = waiting
            .filter_map(|(vault, standing)| {
                Some((standing.put_off == standing.called, standing.rest_until, standing.called?, *vault))
            })
            .collect();
        waiting.sort_unstable();
        let is_crowded = waiting.len() + self.vault_tasks.len() > BACKLOGS_MAX;
        for (is_put_off, _, called, vault) in
            waiting.into_iter().take(VAULT_TASKS_MAX - self.vault_tasks.len())
        {
            if turns > 0 || !is_put_off {
                self.vault_tasks.insert(vault, VaultTask::new(vault, called, cx.now.tick, turns > 0));
                turns = turns.saturating_sub(1);
            }
        }
        let extra = EXTRA_MAX.min(EXTRA_BLOCKS_MAX / cx.federation().settings.epoch_blocks) as usize;
        self.tools.room =
            extra.saturating_sub(self.vault_tasks.values().map(|vault_task| vault_task.tasks.extra()).sum());
        self.tools.is_saving_room = self.is_saving_room(cx, fresh);
        let count = self.vault_tasks.len();
        self.vault_tasks.retain(|vault, vault_task| {
            let Some(standing) = self.vaults.get_mut(vault) else { return false };
            vault_task.called = standing.called.unwrap_or(vault_task.called);
            let left = vault_task.advance(cx, &mut self.tools, state, own.id, &mut standing.held);
            if let Some(is_kept) =
                vault_task.has_kept_its_word(own.id, &standing.held, fresh, cx.federation().settings)
            {
                standing.is_in_doubt = !is_kept;
            }
            if let Some(view) = &vault_task.view {
                standing.room.update(cx.chain.stored.block_store.archive(), (view, own.id), fresh);
            }
            // A task that can only wait for other vaults' bundles must not keep their tasks from running.
            let is_in_the_way = self.tools.is_saving_room
                && is_crowded
                && vault_task.view.is_some()
                && vault_task.tasks.is_empty()
                && !standing.needs_room();
            let patience = if is_in_the_way { STUCK / 20 } else { STUCK * pace::slowness(&cx.me.options) };
            match left {
                _ if vault_task.is_working() => return true,
                Left::Nothing => (standing.called, standing.answered) = (None, Some(vault_task.called)),
                Left::Backlog if !vault_task.has_turn => standing.put_off = Some(vault_task.called),
                _ if cx.is_time(vault_task.progressed + patience) => {
                    standing.rest_until = cx.now.tick + STUCK / 4
                }
                _ => return true,
            }
            false
        });
        self.vaults.retain(|_, standing| standing.is_listed || standing.called.is_some());
        self.vault_tasks.len() < count || self.tools.is_saving_room && !self.is_saving_room(cx, fresh)
    }
}
