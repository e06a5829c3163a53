//! Feeding keepers: the tables and runs of the last certified blocks, and who is sent them.
//!
//! In a small pool, each seat feeds its share of all peers at every block. In a large one it feeds only those that have
//! subscribed, and the others fetch many blocks at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use proofs::body::Runs;
use proofs::codec::List;
use proofs::pool::Pool;
use proofs::registry::{Entry, Registry};
use proofs::run::{Link, Run};
use proofs::seats::Seats;
use proofs::table::Table;
use proofs::{CertifiedHeader, Height, PeerKey, Shard};

use super::Host;
use crate::keeper::{self, FEED_BLOCKS, FETCHED_BLOCKS, HEIGHTS_SERVED};
use crate::ledger::{Block, State};
use crate::runtime::{Context, Effect, Tick, ms};
use crate::wire::keeper::{FeedRequest, SUBSCRIPTION_LASTS, Segment, ShardUpdate};
use crate::wire::{ANSWERED_HEADERS_MAX, Message};

/// How many blocks a small pool keeps for keepers that missed their feed. One that no one asks finds out late.
const SMALL_POOL_BLOCKS: u64 = FEED_BLOCKS * 3 / 2;
/// A large pool keeps runs a little longer than keepers ask for them, since a keeper's tip is behind a member's.
const LARGE_POOL_BLOCKS: u64 = FETCHED_BLOCKS + FEED_BLOCKS / 4;
/// A feed takes no more segments' runs once it has this many bytes of them. A keeper asks again for the rest.
const SEGMENTS_BYTES: usize = 4 << 20;
/// A peer that asks for another backlog within this time gets an empty one.
const BACKLOG_GAP: Duration = ms(100);

/// What it takes to feed a keeper one certified block. It has no window, since each block's window has its own copy of
/// the pages that the block touched.
struct Source {
    table: Table,
    /// Only for a recent block that we decided.
    decided: Option<(Arc<Registry>, Arc<Runs>)>,
}

#[derive(Default)]
pub struct Feeder {
    sources: BTreeMap<Height, Source>,
    /// As of the newest source.
    registry: Option<Arc<Registry>>,
    /// For each seat, the peers that have subscribed to it, and until when.
    subscribers: BTreeMap<usize, BTreeMap<PeerKey, Tick>>,
}

fn entry_of<'a>(registry: &'a Registry, peer: &PeerKey) -> Option<&'a Entry> {
    registry.entry(registry.find(peer)?.0)
}

impl Feeder {
    /// Keeps a block that has just been certified.
    pub fn push(&mut self, cx: &Context<impl Host>, block: &Block) {
        let (state, height) = (&block.state, block.state.id.height);
        let decided = block.runs.clone().map(|runs| (state.registry.clone(), runs));
        self.sources.insert(height, Source { table: state.table.clone(), decided });
        self.registry = Some(state.registry.clone());
        // A keeper that was not fed a block may be asked to read at it, and then needs its entry.
        let is_large = cx.chain.latest_pool().is_large();
        let tables = if is_large { HEIGHTS_SERVED + FEED_BLOCKS / 2 } else { SMALL_POOL_BLOCKS };
        self.sources = self.sources.split_off(&height.minus(tables).next());
        self.sources.range_mut(..=height.minus(LARGE_POOL_BLOCKS)).for_each(|(_, old)| old.decided = None);
        self.subscribers.retain(|_, peers| {
            peers.retain(|_, until| *until > cx.now.tick);
            !peers.is_empty()
        });
    }

    /// We have left the pool. Keepers may have yet to fetch the runs of a large pool's last blocks.
    pub fn retire(&mut self, cx: &Context<impl Host>) {
        let Some((&last, _)) = self.sources.last_key_value() else { return };
        let was_large = cx.chain.pool(cx.chain.tip().epoch.previous()).is_some_and(|pool| pool.is_large());
        if !was_large || cx.chain.tip().height.since(last) > LARGE_POOL_BLOCKS {
            *self = Self::default();
        }
    }

    /// The registry that says who may be fed. `state` is the seat's, which is genesis once it has left the pool.
    pub fn registry<'a>(&'a self, state: &'a State) -> &'a Registry {
        let is_newer = self.sources.last_key_value().is_some_and(|(last, _)| *last > state.id.height);
        self.registry.as_ref().filter(|_| is_newer).unwrap_or(&state.registry)
    }

    pub fn has_subscribers(&self, seats: Seats) -> bool {
        self.subscribers.keys().any(|seat| seats.contains(*seat))
    }

    /// Passes a block that we decided to our own keeper, and to the peers that our seats feed.
    pub fn feed(&self, cx: &mut Context<impl Host>, header: &CertifiedHeader) -> Option<()> {
        let Source { table, decided } = self.sources.get(&header.height)?;
        let ((registry, runs), height) = (decided.as_ref()?, header.height);
        cx.out.push(Effect::Keeper(keeper::Input::Ran { height, table: table.clone(), runs: runs.clone() }));

        let pool = cx.chain.pool(header.epoch)?.clone();
        let committee = pool.committee(header.round);
        let called = registry.called_at(height);
        for seat in committee.seats_of(pool.find(&cx.me.key)?).iter() {
            // It may be awake, and know no one who is left to ask. A link takes little from a stranger, so it gets no runs.
            if let Some((_, entry)) = called.filter(|(caller, _)| *caller == seat) {
                send(cx, &cx.chain.tip().clone(), registry, entry, ShardUpdate::default());
            }
            let fed: Vec<_> = if pool.is_large() {
                let subscribers = self.subscribers.get(&seat).into_iter().flatten();
                subscribers.filter_map(|(peer, _)| entry_of(registry, peer)).collect()
            } else {
                registry.fed_by(seat).map(|(_, entry)| entry).collect()
            };
            for entry @ Entry { peer, .. } in fed {
                let shards = &entry.held();
                // Members get their headers from the collectors, and those on duty have the rows too.
                if !pool.find(&peer.key).is_some_and(|member| shards.is_empty() || committee.has(member)) {
                    send(cx, header, registry, entry, ShardUpdate::new(table, runs, shards));
                }
            }
        }
        Some(())
    }

    /// Feeds `peer` a block that another seat should have, if we decided that block.
    pub fn feed_again(&self, cx: &mut Context<impl Host>, peer: &PeerKey, height: Height) -> Option<()> {
        let (Source { table, decided }, header) = (self.sources.get(&height)?, cx.chain.recent.get(height)?);
        let (registry, runs) = decided.as_ref()?;
        let entry = entry_of(registry, peer)?;
        send(cx, &header.clone(), registry, entry, ShardUpdate::new(table, runs, &entry.held()))
    }

    /// The entries of `shards` at `height`, with that block's runs if we have them.
    pub fn block(&self, height: Height, shards: &[Shard]) -> Option<ShardUpdate> {
        let Source { table, decided } = self.sources.get(&height)?;
        Some(ShardUpdate::new(table, decided.as_ref().map_or(&Runs::new(), |(_, runs)| runs), shards))
    }

    /// Answers [`crate::wire::Query::Segments`]. Entries are added only for the shards whose segments lack theirs.
    pub fn blocks(
        &self,
        asker: &PeerKey,
        (after, height): (Height, Height),
        shards: &[Shard],
        with_entries: bool,
    ) -> Option<ShardUpdate> {
        let (entry, last) = (entry_of(self.registry.as_ref()?, asker)?, self.sources.get(&height)?);
        let shards =
            &BTreeSet::from_iter(shards) & &BTreeSet::from_iter(entry.shards.iter().chain(&entry.leaving));
        let (mut segments, mut unproved, mut room) = (Vec::new(), Vec::new(), SEGMENTS_BYTES);
        for &shard in shards {
            let (head, mut is_proved) = (last.table.entry(shard)?.head, !with_entries);
            for (before, runs) in self.consecutive_runs(shard, (after, height), &mut room) {
                let end = runs.last()?.height();
                is_proved |= end == head.height;
                let source = if end == head.height { last } else { &self.sources[&end] };
                segments.push(Segment {
                    before,
                    runs: List::new(runs).ok()?,
                    proof: source.table.prove(shard)?,
                });
            }
            unproved.extend((!is_proved).then_some(shard));
        }
        Some(ShardUpdate {
            segments: List::first_of(segments),
            ..ShardUpdate::new(&last.table, &Runs::new(), &unproved)
        })
    }

    /// Our runs of `shard` between two heights, in groups that have none missing, each with the link before it.
    fn consecutive_runs(
        &self,
        shard: Shard,
        (after, height): (Height, Height),
        room: &mut usize,
    ) -> Vec<(Link, Vec<Run>)> {
        let linked = |(at, source): (&Height, &Source)| {
            let run = source.decided.as_ref().filter(|_| *at > after)?.1.get(&shard)?;
            Some((self.sources.get(&at.previous())?.table.entry(shard)?.head, run.clone()))
        };
        let mut groups = Vec::<(Link, Vec<Run>)>::new();
        for (before, run) in self.sources.range(..=height).filter_map(linked) {
            if std::mem::replace(room, room.saturating_sub(run.bytes())) == 0 {
                break;
            }
            match groups.last_mut() {
                Some((_, runs)) if runs.last().map(Run::height) == Some(before.height) => runs.push(run),
                _ => groups.push((before, vec![run])),
            }
        }
        groups
    }

    pub fn receive(
        &mut self,
        cx: &mut Context<impl Host>,
        from: PeerKey,
        request: FeedRequest,
    ) -> Option<()> {
        let registry = self.registry.as_ref()?;
        let (id, entry) = (registry.find(&from)?.0, entry_of(registry, &from)?);
        match request {
            FeedRequest::Subscribe { nth } => {
                let (seat, epoch) = (Pool::feeding_seat(id, nth.into()), cx.chain.epoch());
                // The subscriber may have seen the epoch close before we have.
                let mut pools = [epoch, epoch.next()].into_iter().filter_map(|epoch| cx.chain.pool(epoch));
                let is_ours = pools.any(|pool| pool.crew(seat).any(|member| pool.key(member) == cx.me.key));
                (is_ours && entry.presence.is_present()).then(|| {
                    self.subscribers.entry(seat).or_default().insert(from, cx.now.tick + SUBSCRIPTION_LASTS);
                })
            }
            FeedRequest::Backlog { after } if cx.grants(from, "backlog", BACKLOG_GAP) => {
                self.send_backlog(cx, registry, entry, after)
            }
            // The peer may have been woken just after its last request, and its reader waits for an answer.
            FeedRequest::Backlog { .. } => self.send_backlog(cx, registry, entry, Height(u64::MAX)),
        }
    }

    /// A backlog ends with the asker's epoch at the latest, since the asker checks it by one pool. A peer that is
    /// further behind than a backlog reaches is shown our tip, and then catches up as a newcomer does.
    fn send_backlog(
        &self,
        cx: &mut Context<impl Host>,
        registry: &Registry,
        entry: &Entry,
        after: Height,
    ) -> Option<()> {
        let (settings, recent, asker) = (cx.federation().settings, &cx.chain.recent, entry.peer.key);
        let newest = *self.sources.last_key_value()?.0;
        let backlog = || {
            let heights = self.sources.range(..=settings.closing(settings.epoch_of(after.next()))).rev();
            let last =
                heights.filter_map(|(height, _)| recent.get(*height)).find(|it| it.is_sealed())?.height;
            (last.since(after) <= ANSWERED_HEADERS_MAX as u64).then_some(())?;
            let headers = after.next().through(last).map(|height| Some(recent.get(height)?.claim().bare()));
            let headers = List::new(headers.collect::<Option<_>>()?).ok()?;
            Some((headers, self.blocks(&asker, (after, last), &entry.held(), true)?))
        };
        let Some((headers, feed)) = (if after < newest { backlog() } else { Some(Default::default()) })
        else {
            return send(cx, &cx.chain.tip().clone(), registry, entry, ShardUpdate::default());
        };
        cx.out.send(asker, Message::Backlog { headers, feed, changed: registry.place_changed(entry) });
        Some(())
    }
}

/// Sends the peer of `entry` a header and its `feed`, unless we have not checked that header's votes.
fn send(
    cx: &mut Context<impl Host>,
    header: &CertifiedHeader,
    registry: &Registry,
    entry: &Entry,
    feed: ShardUpdate,
) -> Option<()> {
    let header = header.is_sealed().then(|| Box::new(header.sealed().clone()))?;
    cx.out.push(Effect::Learn(entry.peer.contact()?));
    cx.out.send(entry.peer.key, Message::Feed { header, feed, changed: registry.place_changed(entry) });
    Some(())
}
