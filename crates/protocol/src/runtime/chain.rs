//! The certified log, as every peer follows it: header after header, and each epoch's pool.
//!
//! Headers come from this peer's own seat or from the seat that feeds it. When they stop, it asks around. One
//! that is far behind skips ahead instead, and leaves a gap in its block store to be mended.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use proofs::certificate::{Certificate, VoteKind};
use proofs::pool::{Pool, Roster};
use proofs::{CertifiedHeader, ClaimedHeader, Contact, Epoch, Height, PeerKey};

use super::effect::{Disk, Effect, Effects, Host, Urgency};
use super::time::{Tick, ms};
use crate::recent::Recent;
use crate::storage::{BlockStoreItem, Stored};
use crate::wire::{Advance, AskId, Message, Query};

/// Even an idle federation makes a block in less than this.
pub const QUIET_MAX: Duration = ms(1800);
const ASK_AGAIN: Duration = ms(400);
const ASK_AGAIN_MAX: Duration = ms(4000);
/// Over this many blocks at most, everyone outside the pool fetches the next one.
const FETCHING_BLOCKS_MAX: u64 = 256;
/// One poll in this many also goes to a batcher, and to the same one as many times running, to spare handshakes.
const POLLS_FOR_A_BATCHER: usize = 3;
const ASKED_MAX: usize = 8;
/// Anyone can say that it is ahead, so those in no pool that we know share this pace, and half of those places.
const STRANGER_GAP: Duration = ms(100);
/// One answer is checked at a time, and others are dropped meanwhile. So whoever sends a false one is not heard for this long.
const UNHEARD: Duration = ms(10_000);
pub const NEXT_ASK: AskId = AskId(2);
pub const SKIPPED_ASK: AskId = AskId(6);

/// The result of checking the headers that a peer sent: those that were good.
pub struct Verified(pub PeerKey, pub Vec<CertifiedHeader>);

pub struct Chain {
    pub stored: Stored,
    pub recent: Recent,
    me: PeerKey,
    /// The pools of the tip's epoch and its neighbours, as far as they are known.
    pools: BTreeMap<Epoch, Arc<Pool>>,
    /// Headers that the other roles have not been told of yet.
    fresh: Vec<CertifiedHeader>,
    /// Likewise, the blocks that were skipped.
    skipped: Vec<Range<Height>>,
    pub moved_at: Tick,
    asked: BTreeMap<PeerKey, Tick>,
    /// The headers that were skipped and are wanted after all, each with when it was last asked for.
    sought: BTreeMap<Height, Tick>,
    poll_at: Tick,
    polls: usize,
    /// The member that last fed us.
    pub feeder: Option<PeerKey>,
    is_verifying: bool,
    /// Those whose last answer began with a false header, and since when.
    unheard: BTreeMap<PeerKey, Tick>,
    /// While the joiner is at work it does all the asking, so that no roster is fetched twice.
    pub is_joining: bool,
    /// No header is taken one at a time below this height, which an invitation has pinned.
    pub floor: Height,
    /// Peers that the operator named. They are asked too, in case every member that we know of has gone.
    pub contacts: Vec<PeerKey>,
    /// The header that the last checkpoint sync started from. It may open our epoch, and not be on disk yet.
    anchor: Option<CertifiedHeader>,
    extended_at: Option<Tick>,
    ask_stranger_at: Tick,
    /// Members that have sent a false header since the last pool was drawn. Each costs a pairing to find out.
    forgers: BTreeSet<PeerKey>,
    /// The certificate that our seat checked last, which spares a pairing if its header comes from elsewhere.
    pub checked: Option<Certificate>,
    /// Set once a checkpoint sync has ended at a pool whose protocol version this program does not know.
    pub unknown_ahead: Option<proofs::version::Outdated>,
}

impl Chain {
    pub fn start(
        now: Tick,
        me: PeerKey,
        stored: Stored,
        wal_floor: Height,
        out: &mut Effects<impl Host>,
    ) -> Self {
        let (tip, pool) = stored.tip_and_pool(wal_floor);
        let mut chain = Self {
            recent: Recent::new(tip.clone()),
            me,
            pools: BTreeMap::new(),
            fresh: vec![tip.clone()],
            skipped: Vec::new(),
            moved_at: now,
            asked: BTreeMap::new(),
            sought: BTreeMap::new(),
            poll_at: now,
            polls: 0,
            feeder: None,
            is_verifying: false,
            unheard: BTreeMap::new(),
            is_joining: false,
            floor: Height(0),
            contacts: Vec::new(),
            anchor: None,
            extended_at: None,
            ask_stranger_at: now,
            forgers: BTreeSet::new(),
            checked: None,
            unknown_ahead: None,
            stored,
        };
        let pools = [pool, chain.stored.pool(tip.epoch.next())];
        pools.into_iter().flatten().for_each(|pool| chain.note(pool, out));
        chain
    }

    pub fn tip(&self) -> &CertifiedHeader {
        self.recent.tip()
    }

    pub fn header(&self, height: Height) -> Option<CertifiedHeader> {
        let held = self.recent.get(height).or(self.anchor.as_ref().filter(|anchor| anchor.height == height));
        (height <= self.tip().height).then(|| held.cloned().or_else(|| self.stored.header(height)))?
    }

    /// Asks a member, by `lot`, for a header that was skipped, unless that was done just now. Returns when to ask again.
    pub fn seek(&mut self, now: Tick, height: Height, lot: usize, out: &mut Effects<impl Host>) -> Tick {
        self.sought.retain(|_, at| now.since(*at) < ASK_AGAIN_MAX);
        if self.sought.get(&height).is_none_or(|at| now.since(*at) >= ASK_AGAIN) {
            self.sought.insert(height, now);
            let (known, query) = (self.tip().height, Query::Header(height));
            out.send(self.some_member(lot).key, Message::Ask { id: SKIPPED_ASK, known, query });
        }
        self.sought[&height] + ASK_AGAIN
    }

    pub fn handle_skipped(&mut self, advance: Advance, out: &mut Effects<impl Host>) -> Option<()> {
        self.sought.get(&advance.header.leaf.header.height)?;
        out.disk(Disk::Persist((&self.vouch_for(advance)?).into()));
        Some(())
    }

    /// A header that the block store lacks, if one that it has is shown to extend it. That needs no pool to check votes
    /// by.
    pub fn vouch_for(&self, Advance { header, consistency }: Advance) -> Option<CertifiedHeader> {
        let (known, proof) = consistency.filter(|_| header.leaf.is_well_formed())?;
        let id = Some(header.leaf.id()).filter(|id| id.height < known && self.header(id.height).is_none())?;
        proof.check(id.log(), self.header(known)?.id().log()).ok()?;
        CertifiedHeader::vouched(header.leaf, id).ok()
    }

    /// The header at the height of `sealed`, with true votes. Our own copy comes first, since that costs no pairing.
    pub fn check(&self, sealed: &ClaimedHeader) -> Option<CertifiedHeader> {
        let own = self.recent.get(sealed.leaf.header.height).filter(|header| header.is_sealed()).cloned();
        own.or_else(|| sealed.clone().verify(self.pool(sealed.leaf.header.epoch)?).ok())
    }

    /// The epoch of the next block.
    pub fn epoch(&self) -> Epoch {
        self.stored.federation.settings.epoch_of(self.tip().height.next())
    }

    pub fn pool(&self, epoch: Epoch) -> Option<&Arc<Pool>> {
        self.pools.get(&epoch)
    }

    /// The pool that makes the next block or, until that is known, the one that made the last.
    pub fn latest_pool(&self) -> &Arc<Pool> {
        self.pools.range(..=self.epoch()).next_back().expect("the tip's pool is known").1
    }

    /// Whether `peer` is in the pool, was in the last one, or will be in the next.
    pub fn is_member(&self, peer: &PeerKey) -> bool {
        self.pools.values().any(|pool| pool.find(peer).is_some())
    }

    /// Whether `peer` sends receipts, or will in the next epoch.
    pub fn is_batcher(&self, peer: &PeerKey) -> bool {
        let mut pools = self.pools.range(self.tip().epoch..).map(|(_, pool)| pool);
        pools.any(|pool| pool.find(peer).is_some_and(|member| pool.is_batcher(member)))
    }

    pub fn has_forged(&self, member: &PeerKey) -> bool {
        self.forgers.contains(member)
    }

    /// `member` has sent a false header.
    pub fn note_forger(&mut self, member: PeerKey) {
        self.forgers.insert(member);
    }

    pub fn take_fresh(&mut self) -> Vec<CertifiedHeader> {
        std::mem::take(&mut self.fresh)
    }

    /// Where the block store may have come to lack blocks since the last call, because they were skipped or its files were lost.
    pub fn take_gaps(&mut self, out: &mut Effects<impl Host>) -> Vec<Range<Height>> {
        let mut gaps = std::mem::take(&mut self.skipped);
        if let Some(last) = self.stored.block_store.take_loss() {
            self.persist_again(out);
            gaps.push(Height(1)..last.next());
        }
        gaps
    }

    /// What is in memory may be the last copy, and [`Self::vouch_for`] takes no other copy of it.
    fn persist_again(&self, out: &mut Effects<impl Host>) {
        for pool in self.pools.values().filter(|pool| self.stored.pool(pool.epoch()).is_none()) {
            out.disk(Disk::Persist(BlockStoreItem::Roster(Box::new(pool.roster().clone()))));
        }
        let anchor = self.anchor.iter().filter(|anchor| self.recent.get(anchor.height).is_none());
        for header in anchor.chain(self.recent.iter()).filter(|it| self.stored.header(it.height).is_none()) {
            out.disk(Disk::Persist(header.into()));
        }
    }

    pub fn extend(&mut self, now: Tick, header: CertifiedHeader, out: &mut Effects<impl Host>) {
        if header.height != self.tip().height.next() || header.height <= self.floor {
            return;
        }
        if header.leaf().parent() != self.tip().id() {
            return tracing::error!(height = %header.height, "two logs are certified: over a third of a committee lied");
        }
        self.extended_at = Some(now);
        self.move_to(now, header, out);
    }

    /// Moves to `header`, which `pool` certified. That is the pool of the block after `anchor`.
    pub fn checkpoint_sync(
        &mut self,
        now: Tick,
        anchor: CertifiedHeader,
        pool: Arc<Pool>,
        header: CertifiedHeader,
        out: &mut Effects<impl Host>,
    ) {
        if header.height <= self.tip().height {
            return;
        }
        if anchor.height > self.tip().height {
            out.disk(Disk::Persist((&anchor).into()));
        }
        if self.pool(pool.epoch()).is_none_or(|known| known.digest() != pool.digest()) {
            out.disk(Disk::Persist(BlockStoreItem::Roster(Box::new(pool.roster().clone()))));
            self.pools.retain(|epoch, _| *epoch < pool.epoch());
            self.note(pool, out);
        }
        self.anchor = Some(anchor);
        self.skipped.push(self.tip().height.next()..header.height);
        self.move_to(now, header, out);
        self.poll_at = now;
    }

    /// Whether `peer` was asked for the next headers.
    pub fn has_asked(&self, peer: &PeerKey) -> bool {
        self.asked.contains_key(peer)
    }

    /// Whether headers have lately been coming one by one, be they new or old.
    pub fn is_growing(&self, now: Tick) -> bool {
        self.extended_at.is_some_and(|at| now.since(at) < QUIET_MAX)
    }

    fn move_to(&mut self, now: Tick, header: CertifiedHeader, out: &mut Effects<impl Host>) {
        out.disk(Disk::Persist((&header).into()));
        self.pools.retain(|epoch, _| epoch.next() >= header.epoch);
        self.fresh.push(header.clone());
        self.recent.push(header);
        self.moved_at = now;
        // A member that draws the pool itself is given a moment to do so.
        self.poll_at = now + if self.is_time_for_pool(self.tip().height) { ms(50) } else { QUIET_MAX };
    }

    fn lacks_pool(&self) -> bool {
        self.tip().next_pool.is_some() && self.pool(self.tip().epoch.next()).is_none()
    }

    /// Were all to fetch it at the block that draws it, each member would send a hundred rosters at once.
    pub fn is_time_for_pool(&self, height: Height) -> bool {
        let (settings, tip) = (self.stored.federation.settings, self.tip());
        let turn = self.own_place() as u64 % (settings.epoch_blocks / 8).clamp(1, FETCHING_BLOCKS_MAX);
        self.lacks_pool() && (!self.keeps_to_a_few() || height >= settings.drawing(tip.epoch).plus(turn))
    }

    /// A number of this peer's own, by which thousands spread out what they would otherwise do together.
    pub fn own_place(&self) -> usize {
        u16::from_le_bytes([self.me.0[0], self.me.0[1]]).into()
    }

    pub fn keeps_to_a_few(&self) -> bool {
        self.latest_pool().is_large() && !self.is_member(&self.me)
    }

    /// A member to ask, by `lot`. It is mostly one of a few, since each new one costs both ends a handshake, and
    /// thousands of peers have queries just when the log is slow.
    pub fn some_member(&self, lot: usize) -> &Contact {
        let (pool, few) = (self.latest_pool(), lot % 8);
        let members = &pool.roster().members;
        // A broker can enrol hundreds of silent voters, so in a large pool every other turn goes by stake.
        let in_turn = |turn: usize| match turn % 2 {
            _ if !pool.is_large() => self.own_place() + turn % members.len(),
            0 => self.own_place() + turn / 2 % members.len(),
            _ => pool.by_stake(self.own_place() + turn / 2).0.into(),
        };
        let place = match self.feeder.and_then(|feeder| pool.find(&feeder)) {
            _ if !self.keeps_to_a_few() => in_turn(lot),
            Some(feeder) if few % 2 == 1 => feeder.0.into(),
            _ if few == 0 => in_turn(lot / 8),
            _ => self.own_place() + few / 3,
        };
        &members[place % members.len()].contact
    }

    /// Takes the next pool, if the tip names it.
    pub fn adopt(&mut self, pool: &Arc<Pool>, out: &mut Effects<impl Host>) {
        if self.lacks_pool() && self.tip().next_pool == Some(pool.digest()) {
            out.disk(Disk::Persist(BlockStoreItem::Roster(Box::new(pool.roster().clone()))));
            self.note(pool.clone(), out);
        }
    }

    fn note(&mut self, pool: Arc<Pool>, out: &mut Effects<impl Host>) {
        pool.members().for_each(|(_, member)| out.push(Effect::Learn(member.contact.clone())));
        self.pools.insert(pool.epoch(), pool);
        self.forgers.clear();
    }

    /// A header that `from` sent unasked.
    pub fn handle_header(
        &mut self,
        now: Tick,
        from: PeerKey,
        sealed: ClaimedHeader,
        out: &mut Effects<impl Host>,
    ) {
        let (height, next) = (sealed.leaf.header.height, self.tip().height.next());
        match self.pool(self.epoch()) {
            _ if height < next || self.has_forged(&from) => {}
            Some(pool) if height == next && self.is_member(&from) => {
                let is_its =
                    |votes: &Certificate| votes.statement.vote_kind == VoteKind::Certify(sealed.leaf.id());
                let header = match self.checked.filter(is_its) {
                    Some(votes) => CertifiedHeader::seal(sealed.leaf, votes, None),
                    None => sealed.verify(pool),
                };
                match header {
                    Ok(header) => self.extend(now, header, out),
                    Err(_) => self.note_forger(from),
                }
            }
            _ => self.catch_up(now, from, out),
        }
    }

    /// Asks `peer`, who seems to be ahead. Several may be asked at once, so that a liar holds no one up.
    pub fn catch_up(&mut self, now: Tick, peer: PeerKey, out: &mut Effects<impl Host>) {
        self.asked.retain(|_, at| now.since(*at) < 10 * ASK_AGAIN);
        let is_fresh = |at: &Tick| now.since(*at) < ASK_AGAIN;
        let is_crowded = self.asked.values().filter(|at| is_fresh(at)).count() >= ASKED_MAX;
        if is_crowded || self.is_verifying || self.asked.get(&peer).is_some_and(is_fresh) {
            return;
        }
        if !self.is_member(&peer) && !self.contacts.contains(&peer) {
            if now < self.ask_stranger_at {
                return;
            }
            self.ask_stranger_at = now + STRANGER_GAP;
        }
        self.ask(now, peer, out);
    }

    /// Asks `peer` for the next headers, however many others are being asked.
    pub fn ask(&mut self, now: Tick, peer: PeerKey, out: &mut Effects<impl Host>) {
        if self.is_joining {
            return;
        }
        self.asked.insert(peer, now);
        let known = self.tip().height;
        if self.lacks_pool() {
            out.send(
                peer,
                Message::Ask { id: AskId(0), known, query: Query::Roster(self.tip().epoch.next()) },
            );
        }
        out.send(peer, Message::Ask { id: NEXT_ASK, known, query: Query::Next });
    }

    pub fn handle_roster(&mut self, now: Tick, from: PeerKey, roster: Roster, out: &mut Effects<impl Host>) {
        if self.lacks_pool()
            && let Ok(pool) = Pool::verify(self.stored.federation, roster, self.tip())
        {
            self.adopt(&pool, out);
            self.ask(now, from, out);
        }
    }

    pub fn handle_headers(
        &mut self,
        now: Tick,
        from: PeerKey,
        mut headers: Vec<ClaimedHeader>,
        out: &mut Effects<impl Host<Done: From<Verified>>>,
    ) {
        let Some(pool) = self.pool(self.epoch()).cloned() else { return };
        // Only those that would move the tip are worth checking. Those of a later epoch are asked for again once its
        // pool is known.
        let mut next = self.tip().height.next();
        headers.retain(|sealed| {
            let is_next = (sealed.leaf.header.height, sealed.leaf.header.epoch) == (next, pool.epoch());
            next = next.plus(is_next.into());
            is_next
        });
        self.unheard.retain(|_, at| now.since(*at) < UNHEARD);
        let is_wanted = !self.is_verifying && !headers.is_empty() && !self.unheard.contains_key(&from);
        if !is_wanted || self.asked.remove(&from).is_none() {
            return;
        }
        self.is_verifying = true;
        // Others turn to members for headers, and receipts carry them, so those peers check the votes of all.
        let is_member = pool.find(&self.me).is_some() || self.is_batcher(&self.me);
        out.work(Urgency::Now, move || {
            let at_once = (!is_member).then(|| ClaimedHeader::verify_newest(headers.clone(), &pool).ok());
            let each = || headers.into_iter().map_while(|sealed| sealed.verify(&pool).ok()).collect();
            Verified(from, at_once.flatten().unwrap_or_else(each))
        });
    }

    pub fn verified(
        &mut self,
        now: Tick,
        from: PeerKey,
        headers: Vec<CertifiedHeader>,
        out: &mut Effects<impl Host>,
    ) {
        self.is_verifying = false;
        self.unheard.extend(headers.is_empty().then_some((from, now)));
        let before = self.tip().height;
        headers.into_iter().for_each(|header| self.extend(now, header, out));
        if self.tip().height > before {
            self.ask(now, from, out);
        }
    }

    /// Asks the members in turn while the log is quiet. Returns when to call again.
    pub fn poll(&mut self, now: Tick, out: &mut Effects<impl Host>) -> Tick {
        if self.is_joining {
            return now + ASK_AGAIN;
        }
        if now >= self.poll_at {
            let quiet = now.since(self.moved_at);
            if self.polls == 0 || self.is_time_for_pool(self.tip().height) || quiet >= QUIET_MAX {
                self.polls += 1;
                self.ask(now, self.some_member(self.polls).key, out);
                // Any other member of a large pool may hold false votes for the next header, which it has not checked.
                let pool = self.latest_pool();
                if pool.is_large() && self.polls.is_multiple_of(POLLS_FOR_A_BATCHER) {
                    let turn = self.own_place() + self.polls / POLLS_FOR_A_BATCHER.pow(2);
                    self.catch_up(now, pool.key(pool.batcher_by_stake(turn)), out);
                }
                let turn = self.own_place() + self.polls;
                let contact = turn.checked_rem(self.contacts.len()).filter(|_| quiet >= QUIET_MAX);
                contact.into_iter().for_each(|contact| self.catch_up(now, self.contacts[contact], out));
            }
            // One that has been fed will be again when the log moves.
            let is_patient = self.keeps_to_a_few() && self.feeder.is_some();
            self.poll_at = now + if is_patient { quiet.clamp(ASK_AGAIN, ASK_AGAIN_MAX) } else { ASK_AGAIN };
        }
        self.poll_at
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use fixtures::{Log, secret};
    use proofs::pieces::Share;
    use proofs::pool::Roster;
    use proofs::{BlockId, Leaf};

    use super::*;
    use crate::Node;
    use crate::storage::{BlockStore, archive};

    /// Twelve blocks of two epochs, on a disk whose one read fails.
    struct Sick {
        headers: Vec<CertifiedHeader>,
        roster: Roster,
        reads: AtomicU32,
        failing: u32,
    }

    impl Sick {
        fn read<T>(&self, found: Option<T>) -> Option<T> {
            found.filter(|_| self.reads.fetch_add(1, Relaxed) != self.failing)
        }
    }

    impl BlockStore for Sick {
        fn tip(&self) -> Height {
            Height(12)
        }

        fn certified(&self, height: Height) -> Option<CertifiedHeader> {
            self.read(self.headers.iter().find(|it| it.height == height).cloned())
        }

        fn roster(&self, epoch: Epoch) -> Option<Roster> {
            self.read(Some(self.roster.clone()).filter(|it| it.epoch == epoch))
        }

        fn share(&self, _: BlockId) -> Option<(Leaf, Share)> {
            None
        }

        fn archive(&self) -> &dyn archive::Disk {
            unreachable!("every header that is asked for is in the block store")
        }
    }

    #[test]
    fn a_chain_knows_its_tips_pool_whichever_read_fails_as_it_starts() {
        let log = Log::busy(12);
        for failing in 0..8 {
            let headers = (1..=12).map(|height| CertifiedHeader::trust(log.sealed(height))).collect();
            let disk = Sick { headers, roster: log.pool(9).roster().clone(), reads: 0.into(), failing };
            let (stored, out) = (Stored::new(&log.genesis, Arc::new(disk)), &mut Effects::<Node>::default());
            let chain = Chain::start(Tick::default(), secret("b0.0").peer_key(), stored, Height(0), out);
            assert!(chain.tip().height >= Height(11));
            assert_eq!(chain.latest_pool().roster().epoch, Epoch(2), "read {failing} failed");
        }
    }
}
