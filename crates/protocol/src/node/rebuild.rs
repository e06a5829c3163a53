//! Rebuilding a certified block from its pieces, which the seats that voted for it hold.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use proofs::committee::Committee;
use proofs::pieces::{Gathered, Share};
use proofs::pool::MemberId;
use proofs::seats::Seats;
use proofs::{CertifiedHeader, Height, Leaf, PeerKey};

use super::{Context, Done, Finished};
use crate::archive::{Rebuilt, Wanted};
use crate::keeper;
use crate::runtime::{Disk, Effect, Tick, Urgency, ms};
use crate::storage::BlockStoreItem;
use crate::wire::archive::{self, PreRecoveryBlock};
use crate::wire::{AskId, Message, Query};

const ASK_AGAIN: Duration = ms(700);
/// Queries about pieces are numbered by their block's height, from here.
const FIRST_ASK: u64 = 1 << 62;
/// After this many tries, a block whose epoch has closed is looked for in the archive.
const TRIES_MAX: u32 = 3;
/// How many members are asked at each try for a block that is to be replayed, once its seats have not given it.
const MEMBERS_ASKED_MAX: usize = 8;

#[derive(Default)]
struct Rebuilding {
    wanted: Wanted,
    gathering: Option<Gathering>,
    ask_at: Tick,
    /// At how many heights it has been tried, and the last of them.
    tries: (u32, Height),
}

struct Gathering {
    header: CertifiedHeader,
    committee: Committee,
    pieces: Gathered,
    /// The members that have not given their pieces, the next to ask first.
    holders: VecDeque<MemberId>,
    /// How many more may be asked before the next timeout, so that refusals cannot keep it asking.
    unasked: usize,
}

#[derive(Default)]
pub struct Rebuilder {
    blocks: BTreeMap<Height, Rebuilding>,
    /// Blocks whose pieces are not back in our block store yet, be they sought from their seats or from the archive.
    mending: BTreeSet<Height>,
}

impl Rebuilder {
    pub fn want(&mut self, height: Height) -> &mut Wanted {
        &mut self.blocks.entry(height).or_default().wanted
    }

    pub fn mend(&mut self, leaf: Box<Leaf>, seats: Seats) {
        let height = leaf.header.height;
        self.mending.insert(height);
        self.want(height).to_mend = Some((leaf, seats));
    }

    /// A block that is wanted for nothing else is dropped by the next [`Self::prune`].
    pub fn stop_replaying(&mut self) {
        self.blocks.values_mut().for_each(|each| each.wanted.to_replay = false);
    }

    pub fn mending(&self) -> impl Iterator<Item = Height> {
        self.mending.iter().copied()
    }

    pub fn prune(&mut self, pruned: Height) {
        self.mending.retain(|height| *height > pruned);
        self.blocks.retain(|height, each| each.wanted.outlasts(*height, pruned));
    }

    /// Gives up the blocks that the archive is the better source of. To mend, their seats are tried once in any case.
    pub fn hand_over(&mut self, cx: &Context, archived: Height) -> Vec<(Height, Wanted)> {
        let is_for_archive = |height: &Height, each: &mut Rebuilding| {
            let is_closed = cx.federation().settings.epoch_of(*height) < cx.chain.tip().epoch;
            let has_failed = each.tries.0 > if each.gathering.is_some() { TRIES_MAX } else { 0 };
            *height <= archived && (each.wanted.by_keeper || each.tries.0 > 1) || is_closed && has_failed
        };
        // Only the registry says who the archivists are, so they are of no use to a peer that is recomputing it.
        let given_up =
            self.blocks.extract_if(.., |height, each| !each.wanted.to_replay && is_for_archive(height, each));
        given_up.map(|(height, each)| (height, each.wanted)).collect()
    }

    pub fn advance(&mut self, cx: &mut Context) {
        for (height, rebuilding) in &mut self.blocks {
            if !cx.is_time(rebuilding.ask_at) {
                continue;
            }
            let (tip, (tries, last)) = (cx.chain.tip().height, rebuilding.tries);
            rebuilding.tries = (tries + u32::from(last < tip), tip);
            rebuilding.ask_at = cx.wake_by(cx.now.tick + ASK_AGAIN);
            if let Some(gathering) = rebuilding.gathering.as_ref().filter(|_| rebuilding.wanted.to_replay) {
                gathering.ask_present_members(cx);
            }
            rebuilding.gathering = rebuilding.gathering.take().or_else(|| Gathering::start(cx, *height));
            if let Some(gathering) = &mut rebuilding.gathering {
                gathering.unasked = gathering.holders.len();
                // Half as many again as are needed, since up to a third did not vote.
                gathering.ask(cx, gathering.pieces.missing() * 3 / 2 + 1);
            }
        }
    }

    /// Takes an answer or a refusal, if it is to one of our queries.
    pub fn receive(
        &mut self,
        cx: &mut Context,
        from: PeerKey,
        id: AskId,
        share: Option<Share>,
    ) -> Option<()> {
        let height = Height(id.0.checked_sub(FIRST_ASK)?);
        let gathering = self.blocks.get_mut(&height)?.gathering.as_mut()?;
        let holder =
            gathering.committee.pool().find(&from).filter(|holder| gathering.holders.contains(holder))?;
        if share.is_none_or(|share| gathering.pieces.add(share).is_err()) {
            gathering.ask(cx, gathering.committee.seats_of(holder).count());
            return None;
        }
        gathering.holders.retain(|other| *other != holder);
        self.finish_if_whole(cx, height)
    }

    /// Takes what a member's archive has of a block that is to be replayed.
    pub fn receive_archived(&mut self, cx: &mut Context, id: AskId, block: PreRecoveryBlock) -> Option<()> {
        let height = Height(id.0.checked_sub(FIRST_ASK)?);
        let gathering = self.blocks.get_mut(&height).filter(|it| it.wanted.to_replay)?.gathering.as_mut()?;
        _ = block.shares.into_iter().try_for_each(|share| gathering.pieces.add(share));
        self.finish_if_whole(cx, height)
    }

    fn finish_if_whole(&mut self, cx: &mut Context, height: Height) -> Option<()> {
        if self.blocks.get(&height)?.gathering.as_ref()?.pieces.missing() == 0 {
            let Rebuilding { wanted, gathering, .. } = self.blocks.remove(&height)?;
            let (pieces, shards) = (gathering?.pieces, cx.federation().settings.shards);
            cx.out.work(Urgency::Later, move || {
                Done(Finished::Rebuilt(vec![wanted.rebuild(height, &pieces, shards)]))
            });
        }
        Some(())
    }

    pub fn deliver(&mut self, cx: &mut Context, Rebuilt { height, runs, share, .. }: Rebuilt) {
        if let Some(runs) = runs {
            cx.out.push(Effect::Keeper(keeper::Input::Rebuilt { height, runs }));
        }
        if let Some((leaf, share)) = share {
            self.mending.remove(&height);
            cx.out.disk(Disk::Persist(BlockStoreItem::Share(leaf, share)));
        }
    }
}

/// Rebuilds a block from before a recovery, if that handed it on. Any other is left to the archivist.
pub fn inherited(cx: &mut Context, height: Height) {
    let (genesis, block_store) = (cx.me.genesis.clone(), cx.chain.stored.block_store.clone());
    cx.out.work(Urgency::Later, move || {
        let body = crate::recovery::inherited(&genesis, &*block_store, height).map(|(_, body)| body);
        let runs = body.map(|body| Arc::new(body.runs(height, genesis.federation().settings.shards)));
        Done(match runs {
            Some(_) => Finished::Rebuilt(vec![Rebuilt { height, runs, body: None, share: None }]),
            None => Finished::NotInherited(height),
        })
    });
}

impl Gathering {
    fn start(cx: &mut Context, height: Height) -> Option<Self> {
        let epoch = cx.federation().settings.epoch_of(height);
        let pool = cx.chain.pool(epoch).cloned().or_else(|| cx.chain.stored.pool(epoch))?;
        let header = cx.seek_header(height)?;
        let committee = pool.committee(header.round);
        let mut holders = VecDeque::from(committee.members());
        let first = holders.iter().position(|holder| pool.key(*holder) == cx.me.key);
        holders.rotate_left(first.unwrap_or(cx.random() as usize % holders.len()));
        Some(Self { pieces: Gathered::new(header.body), header, committee, holders, unasked: 0 })
    }

    /// The block's seats may have retired. Its archivists are not known without the registry, but may be in the pool.
    fn ask_present_members(&self, cx: &mut Context) {
        let Some(pool) = cx.chain.pool(cx.chain.tip().epoch).cloned() else { return };
        let members = Vec::from_iter(pool.members().map(|(_, member)| member.contact.key));
        let first = cx.random() as usize % members.len();
        for member in members.iter().cycle().skip(first).take(members.len().min(MEMBERS_ASKED_MAX)) {
            let query =
                Query::Archive(archive::Query::PreRecovery { block: self.header.id(), with_pieces: true });
            let id = AskId(FIRST_ASK + self.header.height.0);
            cx.out.send(*member, Message::Ask { id, known: cx.chain.tip().height, query });
        }
    }

    /// Asks the holders of the next `wanted` pieces.
    fn ask(&mut self, cx: &mut Context, mut wanted: usize) {
        while let Some(holder) = self.holders.front().copied().filter(|_| wanted > 0 && self.unasked > 0) {
            self.unasked -= 1;
            self.holders.rotate_left(1);
            wanted = wanted.saturating_sub(self.committee.seats_of(holder).count());
            let contact = &self.committee.pool().member(holder).contact;
            let (id, query) = (AskId(FIRST_ASK + self.header.height.0), Query::Share(self.header.id()));
            cx.out.push(Effect::Learn(contact.clone()));
            cx.out.send(contact.key, Message::Ask { id, known: cx.chain.tip().height, query });
        }
    }
}
