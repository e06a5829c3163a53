//! Keeping what is left of a pre-recovery epoch that cannot be had whole.
//!
//! Genesis proves each old block by itself. So an archivist fetches those that can still be had one by one, and keeps
//! the header and its own places' pieces of each. It does not hold the epoch, so it tells the log only what it lacks,
//! and which of the draining holders have answered that they lack that too. That only ends their assignments: a holder
//! keeps its pieces whatever it has answered, and [hands them over](super::handover) by itself.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::ops::RangeInclusive;
use std::time::Duration;

use proofs::codec::encode;
use proofs::pieces::{Coded, Gathered, Share};
use proofs::registry::Missing;
use proofs::seats::Seats;
use proofs::{CertifiedHeader, Height};

use super::canvass::PACE;
use super::disk::partly_repaired;
use super::fetch::Shown;
use super::job::{Lack, Pass, Step, UNSYNCED_BYTES_MAX, Work};
use super::pre_recovery::Part;
use super::view::Forerunner;
use super::{Host, Tools};
use crate::runtime::{Context, Tick, ms};
use crate::storage::archive::{Disk, Segment, Volume, check_room};

const BLOCKS_AT_ONCE: usize = 8;
/// Before those that were missed are sought again.
const REST: Duration = ms(10_000);
/// Links may be slow, so each pass waits twice as long as the last for those who are silent, up to this.
const PATIENCE_MAX: Duration = ms(64_000);

pub struct PartialRepair {
    /// This peer's assignments' volumes, with their places.
    pub own: Vec<(Volume, Seats)>,
    heights: RangeInclusive<Height>,
    /// What is left of this pass, newest first, once the disk has been looked at.
    lacking: Option<VecDeque<Lack>>,
    missed: Vec<Lack>,
    /// The headers that no one gave in this pass. The blocks that only they lead to are not asked for.
    dead_ends: BTreeSet<Height>,
    rest_until: Tick,
    patience: Duration,
    /// Those who were set to drain before this pass began, and have disclaimed each block that it has missed.
    disclaiming: Option<Vec<Forerunner>>,
    passed: Option<Pass>,
}

pub fn missing<'a>(lacking: impl IntoIterator<Item = &'a Lack>) -> Missing {
    Missing::of(lacking.into_iter().map(|lack| (lack.height, lack.has_header)))
}

impl Forerunner {
    /// One that has repaired a block has the pieces of all its places. Any others are strays from its old disk.
    fn has_disclaimed(&self, shown: &Shown) -> bool {
        self.keys.iter().all(|key| shown.get(key).is_some_and(|seats| *seats & self.places != self.places))
    }
}

impl PartialRepair {
    pub fn new(own: Vec<(Volume, Seats)>, heights: RangeInclusive<Height>) -> Self {
        let (lacking, missed, dead_ends, rest_until, disclaiming, passed) = Default::default();
        Self { own, heights, lacking, missed, dead_ends, rest_until, patience: PACE, disclaiming, passed }
    }

    pub fn surveyed(&mut self, lacking: VecDeque<Lack>) {
        self.lacking = Some(lacking);
    }

    /// The next job, if one can be started. If that fails, this must be begun anew.
    pub fn advance(
        &mut self,
        cx: &mut Context<impl Host>,
        tools: &mut Tools,
        forerunners: impl FnOnce() -> Vec<Forerunner>,
    ) -> Option<Work> {
        (cx.is_time(self.rest_until) && tools.may_go(cx, true)).then_some(())?;
        let (now, first, own) = (cx.now.tick, *self.heights.start(), self.own.clone());
        let Some(lacking) = &mut self.lacking else {
            let last = *self.heights.end();
            return Some(Box::new(move |disk| Ok(Step::Unrepaired(survey(disk, &own, first, last)))));
        };
        let (mut found, mut index) = (Vec::new(), 0);
        let disclaiming = self.disclaiming.get_or_insert_with(forerunners);
        while index + found.len() < BLOCKS_AT_ONCE
            && let Some(lack) = lacking.get_mut(index)
        {
            let (height, part) = (lack.height, Part::Transactions);
            let sought = tools.fetcher.trail(cx, height, part).map(|trail| trail.sought().height);
            if sought.is_some_and(|sought| !self.dead_ends.contains(&sought)) {
                if let Some((header, pieces)) =
                    tools.fetcher.pre_recovery_within(cx, height, part, self.patience)
                {
                    found.push((header, Some(pieces)));
                    lacking.remove(index);
                    continue;
                }
                let Some((trail, shown)) = tools.fetcher.give_up_trail(height, part, false) else {
                    index += 1;
                    continue;
                };
                disclaiming.retain(|old| old.has_disclaimed(&shown));
                match trail.header() {
                    // It leads to the blocks before it.
                    Some(header) if !std::mem::replace(&mut lack.has_header, true) => {
                        found.push((header.clone(), None))
                    }
                    Some(_) => {}
                    None => _ = self.dead_ends.insert(trail.sought().height),
                }
            } else {
                tools.fetcher.give_up_trail(height, part, true);
            }
            self.missed.extend(lacking.remove(index));
        }
        let is_ending = lacking.len() <= BLOCKS_AT_ONCE || !self.missed.is_empty();
        if lacking.is_empty() && found.is_empty() {
            let disclaimed = self.disclaiming.take().into_iter().flatten().map(|old| old.id).collect();
            let pass = Pass { missing: missing(&self.missed), disclaimed };
            lacking.extend(self.missed.drain(..));
            (self.dead_ends, self.rest_until) = (BTreeSet::new(), cx.wake_by(now + REST));
            self.patience = PATIENCE_MAX.min(2 * self.patience);
            (self.passed.replace(pass.clone()).as_ref() != Some(&pass)).then_some(())?;
            return Some(Box::new(move |disk| sync(disk, &own).map(|()| Step::Passed(pass))));
        }
        found.first()?;
        let bytes = found.iter().map(|(header, _)| header.body.len as usize).sum();
        tools.take_turn(cx, true, bytes);
        let budget = cx.me.options.archive_bytes_max.unwrap_or(u64::MAX);
        Some(Box::new(move |disk| {
            check_room(disk, budget.saturating_sub(bytes as u64))?;
            found.into_iter().try_for_each(|(header, pieces)| keep(disk, &own, first, &header, pieces))?;
            if is_ending || bytes > UNSYNCED_BYTES_MAX {
                sync(disk, &own)?;
            }
            Ok(Step::PartlyRepaired)
        }))
    }
}

fn sync(disk: &dyn Disk, own: &[(Volume, Seats)]) -> io::Result<()> {
    let is_begun = |volume: &Volume| disk.volumes(volume.vault, Some(volume.bundle)).contains(volume);
    own.iter().map(|(volume, _)| *volume).filter(is_begun).try_for_each(|volume| disk.sync(volume))
}

fn survey(disk: &dyn Disk, own: &[(Volume, Seats)], first: Height, last: Height) -> VecDeque<Lack> {
    let lack = |height: Height| {
        let kept = own.iter().map(|(volume, _)| partly_repaired(disk, *volume, height.since(first) as u32));
        let kept: Option<Vec<_>> = kept.collect();
        let is_whole = kept.as_ref().is_some_and(|kept| {
            kept.iter().all(|(leaf, share)| leaf.header.transactions == 0 || share.seats().count() > 0)
        });
        (!is_whole).then_some(Lack { height, has_header: kept.is_some() })
    };
    (first.0..=last.0).rev().map(Height).filter_map(lack).collect()
}

fn keep(
    disk: &dyn Disk,
    own: &[(Volume, Seats)],
    first: Height,
    header: &CertifiedHeader,
    pieces: Option<Gathered>,
) -> io::Result<()> {
    let body = pieces.filter(|_| header.transactions > 0).and_then(|pieces| pieces.rebuild());
    let coded = body.map(Coded::new).filter(|coded| coded.coding() == header.body);
    let item = header.height.since(first) as u32;
    // A header alone must not take the place of pieces that one of the assignments has, or may have.
    let failed_before = disk.failed_reads();
    let lacking =
        own.iter().filter(|(volume, _)| coded.is_some() || partly_repaired(disk, *volume, item).is_none());
    let lacking = Vec::from_iter(lacking);
    if coded.is_none() && disk.failed_reads() != failed_before {
        return Err(io::Error::other("a read of the disk has failed"));
    }
    lacking.into_iter().try_for_each(|(volume, places)| {
        let share = coded.as_ref().map_or_else(Share::default, |coded| coded.share(*places));
        disk.write(*volume, Segment::Block(item), encode(&(header.leaf(), share)))
    })
}

#[cfg(test)]
pub(super) mod tests {
    use std::sync::atomic::{AtomicU64, Ordering};
    use std::sync::{Arc, Mutex};

    use fixtures::{recovered, secret};
    use proofs::BlockId;
    use proofs::codec::{List, decode};
    use proofs::pieces::PIECES_NEEDED;
    use proofs::pool::Roster;
    use proofs::registry::Bundle;
    use proofs::seats::SEATS;
    use proofs::{Epoch, Hash, Leaf, PeerId, Shard, Time};

    use super::*;
    use crate::Node;
    use crate::Stored;
    use crate::runtime::Chain;
    use crate::runtime::Me;
    use crate::runtime::Now;
    use crate::runtime::{Effect, Effects};
    use crate::storage::BlockStore;
    use crate::wire::{Answer, Cannot, Message, Query};

    const VOLUME: Volume = Volume { vault: Shard(0), bundle: Bundle::PreRecovery(0), assignment: Height(3) };

    /// A peer's disk, with room for one page.
    #[derive(Default)]
    pub struct OnePage {
        page: Mutex<Option<Vec<u8>>>,
        /// How many more reads succeed, if not all do.
        good_reads: Mutex<Option<u32>>,
        failed_reads: AtomicU64,
    }

    impl OnePage {
        /// It has the pieces of `places`, and fails after so many `good_reads`.
        fn failing(places: std::ops::Range<usize>, good_reads: u32) -> Self {
            let (_, leaf, coded) = recovered(8, 1);
            let page = Some(encode(&(leaf, coded.share(places.collect())))).into();
            Self { page, good_reads: Some(good_reads).into(), ..Self::default() }
        }
    }

    impl Disk for OnePage {
        fn bytes(&self) -> u64 {
            0
        }

        fn vaults(&self) -> Vec<Shard> {
            Vec::new()
        }

        fn volumes(&self, _: Shard, _: Option<Bundle>) -> Vec<Volume> {
            vec![VOLUME]
        }

        fn read(&self, _: Volume, page: Segment) -> Option<Vec<u8>> {
            matches!(page, Segment::Block(_)).then_some(())?;
            match &mut *self.good_reads.lock().unwrap() {
                Some(0) => {
                    self.failed_reads.fetch_add(1, Ordering::SeqCst);
                    return None;
                }
                Some(left) => *left -= 1,
                None => {}
            }
            self.page.lock().unwrap().clone()
        }

        fn failed_reads(&self) -> u64 {
            self.failed_reads.load(Ordering::SeqCst)
        }

        fn write(&self, _: Volume, _: Segment, bytes: Vec<u8>) -> io::Result<()> {
            *self.page.lock().unwrap() = Some(bytes);
            Ok(())
        }

        fn sync(&self, _: Volume) -> io::Result<()> {
            Ok(())
        }

        fn remove(&self, _: Volume) -> io::Result<()> {
            unreachable!("gleaning frees nothing")
        }
    }

    impl BlockStore for OnePage {
        fn tip(&self) -> Height {
            Height(0)
        }

        fn certified(&self, _: Height) -> Option<CertifiedHeader> {
            None
        }

        fn roster(&self, _: Epoch) -> Option<Roster> {
            None
        }

        fn share(&self, _: BlockId) -> Option<(Leaf, Share)> {
            None
        }

        fn archive(&self) -> &dyn Disk {
            self
        }
    }

    /// An archivist repairs single blocks for five minutes, in turns of ten seconds. Member 1 had its place before it, and
    /// two more. `reply` is how the nth member answers about the block, if at all. Returns whether the block was got, and
    /// each pass.
    fn partial_repair(
        members: usize,
        reply: impl Fn(usize, &dyn Fn(Seats) -> Answer) -> Option<(Duration, Answer)>,
    ) -> (bool, Vec<Pass>) {
        repair_part_of(members, (Height(1), 1), reply)
    }

    /// Likewise, where its epoch is the block at `height`, in an old log of so many `blocks`.
    fn repair_part_of(
        members: usize,
        (height, blocks): (Height, u64),
        reply: impl Fn(usize, &dyn Fn(Seats) -> Answer) -> Option<(Duration, Answer)>,
    ) -> (bool, Vec<Pass>) {
        let ((genesis, leaf, coded), disk) = (recovered(members, blocks), Arc::new(OnePage::default()));
        assert_eq!(genesis.pool().members().len(), members);
        let (secret, out) = (secret("archivist"), &mut Effects::<Node>::default());
        let (key, stored) = (secret.peer_key(), Stored::new(&genesis, disk.clone()));
        let chain = &mut Chain::start(Tick::default(), key, stored, Height(0), out);
        let (voting, serving, favours, options) = Default::default();
        let me = &mut Me {
            key,
            secret,
            voting,
            entropy: Hash::ZERO,
            serving,
            favours,
            genesis: genesis.clone(),
            options,
        };
        let pieces = |seats| {
            let shares = List::<_, SEATS>::first_of([coded.share(seats)]);
            Answer::PreRecovery(decode(&encode(&(&leaf, shares, false))).unwrap())
        };
        let reply = |to, query: &Query| {
            let answer = reply(usize::from(genesis.pool().find(&to)?.0), &pieces)?;
            Some(match *query {
                Query::Registry(topic) => (
                    ms(0),
                    Answer::Registry(Height(blocks + 1), genesis.registry().registry_proof(topic).into()),
                ),
                _ => answer,
            })
        };
        let forerunners = || {
            let keys = vec![genesis.pool().members().nth(1).unwrap().1.contact.key];
            vec![Forerunner { id: (PeerId(1), Height(2)), places: (197..200).collect(), keys }]
        };
        let mut passes = Vec::new();
        let mut partial_repair = PartialRepair::new(vec![(VOLUME, Seats::from_iter([199]))], height..=height);
        let (mut tools, mut coming) = (Tools::default(), Vec::<(Tick, _, _, _)>::new());
        for millis in (0..300_000).step_by(50) {
            let tick = Tick(ms(millis));
            let cx = &mut Context { now: Now { tick, wall: Time(0) }, me, chain, out, wake_at: tick };
            for (_, from, id, answer) in coming.extract_if(.., |(at, ..)| *at <= tick) {
                tools.fetcher.receive(cx, from, id, answer);
            }
            if millis % 15_000 < 10_000
                && let Some(work) = partial_repair.advance(cx, &mut tools, forerunners)
            {
                match work(&*disk).unwrap() {
                    Step::Unrepaired(lacking) => partial_repair.surveyed(lacking),
                    Step::Passed(pass) => passes.push(pass),
                    _ => {}
                }
            }
            tools.fetcher.forget_unwanted(tick);
            for effect in out.drain() {
                if let Effect::Send(peers, Message::Ask { id, query, .. }) = effect {
                    let answer = |to| reply(to, &query).map(|(wait, answer)| (tick + wait, to, id, answer));
                    coming.extend(peers.into_iter().filter_map(answer));
                }
            }
        }
        (partly_repaired(&*disk, VOLUME, 0).is_some_and(|(_, share)| share.seats().count() == 1), passes)
    }

    /// Whether a block is repaired that needs the pieces of every fourth member, which take `delay` to arrive. Every
    /// tenth member is silent.
    fn is_partly_repaired(members: usize, delay: Duration) -> bool {
        let (is_partly_repaired, _) = partial_repair(members, |nth, pieces| match nth {
            _ if nth % 10 == 0 => None,
            _ if nth % 4 == 1 => {
                Some((delay, pieces((nth / 4..PIECES_NEEDED).step_by(members / 4).collect())))
            }
            _ => Some((ms(0), Answer::Cannot(Cannot::NotHeld))),
        });
        is_partly_repaired
    }

    /// Whether the last holder is ever taken to lack a block that cannot be had, if it gives that `answer`.
    fn is_disclaimed(answer: impl Fn(&dyn Fn(Seats) -> Answer) -> Option<Answer>) -> bool {
        let (_, passes) = partial_repair(8, |nth, pieces| {
            Some((ms(0), if nth == 1 { answer(pieces)? } else { Answer::Cannot(Cannot::NotHeld) }))
        });
        assert!(passes.last().unwrap().missing.count() > 0);
        passes.iter().any(|pass| !pass.disclaimed.is_empty())
    }

    #[test]
    fn a_holder_that_is_silent_or_busy_is_not_taken_to_lack_a_block() {
        assert!(!is_disclaimed(|_| None) && !is_disclaimed(|_| Some(Answer::Cannot(Cannot::Busy))));
        assert!(is_disclaimed(|_| Some(Answer::Cannot(Cannot::NotHeld))));
    }

    #[test]
    fn a_holder_that_shows_its_places_pieces_of_a_block_is_not_taken_to_lack_it() {
        assert!(!is_disclaimed(|pieces| Some(pieces((197..200).collect()))));
        assert!(is_disclaimed(|pieces| Some(pieces((190..198).collect()))));
    }

    /// What a holder with that `disk` says when it is asked for the block.
    fn answer_from(disk: OnePage) -> Answer {
        let (genesis, leaf, _) = recovered(8, 1);
        let query = crate::wire::archive::Query::PreRecovery { block: leaf.id(), with_pieces: true };
        let answer = super::super::answer(&Stored::new(&genesis, Arc::new(disk)), query);
        answer.unwrap_or(Answer::Cannot(Cannot::NotHeld))
    }

    /// It reads the header first, and then the pieces.
    #[test]
    fn a_holder_that_fails_to_read_a_block_is_not_taken_to_lack_it() {
        for good_reads in [0, 1] {
            let answer = answer_from(OnePage::failing(197..200, good_reads));
            assert!(!is_disclaimed(|_| Some(answer.clone())), "{answer:?}");
        }
        for disk in [OnePage::default(), OnePage::failing(0..0, 2)] {
            let answer = answer_from(disk);
            assert!(is_disclaimed(|_| Some(answer.clone())), "{answer:?}");
        }
    }

    #[test]
    fn a_header_is_not_written_over_pieces_that_cannot_be_read() {
        let (disk, (_, leaf, _)) = (OnePage::failing(199..200, 0), recovered(8, 1));
        let header = CertifiedHeader::vouched(leaf.clone(), leaf.id()).unwrap();
        let kept = keep(&disk, &[(VOLUME, Seats::from_iter([199]))], Height(1), &header, None);
        *disk.good_reads.lock().unwrap() = None;
        assert_eq!((partly_repaired(&disk, VOLUME, 0).unwrap().1.seats().count(), kept.is_ok()), (1, false));
    }

    /// Only the header of block 1 leads to block 0.
    #[test]
    fn a_holder_can_disclaim_a_block_that_a_lost_header_of_another_epoch_cuts_off() {
        let (_, passes) =
            repair_part_of(8, (Height(0), 2), |_, _| Some((ms(0), Answer::Cannot(Cannot::NotHeld))));
        let last = passes.last().unwrap();
        assert_eq!(last.missing, Missing::of([(Height(0), false)]));
        assert!(!last.disclaimed.is_empty(), "a live holder with nothing to give is kept");
    }

    #[test]
    fn a_block_is_gleaned_from_a_few_quick_members() {
        assert!(is_partly_repaired(8, ms(0)));
    }

    #[test]
    fn a_block_is_gleaned_though_its_pieces_are_slow_to_come() {
        assert!(is_partly_repaired(8, ms(12_000)));
    }

    #[test]
    fn a_block_is_gleaned_though_silent_members_make_its_search_outlast_a_turn() {
        assert!(is_partly_repaired(200, ms(0)));
    }
}
