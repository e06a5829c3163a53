//! What a recovery keeps, whatever the survivors happen to hold, and who can have one accepted.

use std::io;
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use fixtures::{Log, found, secret, settings};
use harborline_protocol::Stored;
use harborline_protocol::archive::{Leaves, Part, Trail};
use harborline_protocol::keeper::{Change, Disk as _, MemoryDisk, Save};
use harborline_protocol::recovery::{CannotRecover, LacksBlock, LastBlocks, Loss, Remains, Salvage};
use harborline_protocol::storage::archive::{Segment, Volume};
use harborline_protocol::storage::{BlockStore, Record, archive};
use harborline_protocol::wire::archive::PreRecoveryBlock;
use proofs::bundle::{BLANK, Manifest};
use proofs::certificate::{Aggregate, VoteKind};
use proofs::codec::{List, decode, encode};
use proofs::genesis::{BadGenesis, Founding};
use proofs::pieces::{Coded, Share};
use proofs::pool::Roster;
use proofs::registry::{Bundle, Dropped, Predecessor};
use proofs::run::Link;
use proofs::seats::SEATS;
use proofs::succession::BadSuccession;
use proofs::{BlockId, BrokerId, ClaimedHeader, Epoch, Genesis, Height, Leaf, PeerId, Shard};

/// Twelve blocks, the eighth of which closes an epoch.
struct Stopped {
    log: Log,
    coded: Vec<Coded>,
}

struct Disk {
    headers: Vec<ClaimedHeader>,
    rosters: Vec<Roster>,
    shares: Vec<(Leaf, Share)>,
}

struct NoVolumes;

impl archive::Disk for NoVolumes {
    fn bytes(&self) -> u64 {
        0
    }

    fn vaults(&self) -> Vec<Shard> {
        Vec::new()
    }

    fn volumes(&self, _: Shard, _: Option<Bundle>) -> Vec<Volume> {
        Vec::new()
    }

    fn read(&self, _: Volume, _: Segment) -> Option<Vec<u8>> {
        None
    }

    fn write(&self, _: Volume, _: Segment, _: Vec<u8>) -> io::Result<()> {
        unreachable!("a salvage only reads")
    }

    fn sync(&self, _: Volume) -> io::Result<()> {
        unreachable!("a salvage only reads")
    }

    fn remove(&self, _: Volume) -> io::Result<()> {
        unreachable!("a salvage only reads")
    }
}

impl BlockStore for Disk {
    fn tip(&self) -> Height {
        self.headers.last().map_or(Height(0), |sealed| sealed.leaf.header.height)
    }

    fn certified(&self, height: Height) -> Option<proofs::CertifiedHeader> {
        self.headers
            .iter()
            .find(|sealed| sealed.leaf.header.height == height)
            .cloned()
            .map(proofs::CertifiedHeader::trust)
    }

    fn roster(&self, epoch: Epoch) -> Option<Roster> {
        self.rosters.iter().find(|roster| roster.epoch == epoch).cloned()
    }

    fn archive(&self) -> &dyn archive::Disk {
        &NoVolumes
    }

    fn share(&self, block: BlockId) -> Option<(Leaf, Share)> {
        self.shares.iter().find(|(leaf, _)| leaf.id() == block).cloned()
    }
}

impl Stopped {
    fn new() -> Self {
        Self::of(Log::default())
    }

    fn of(mut log: Log) -> Self {
        let mut coded = Vec::new();
        for _ in 0..12 {
            let ran = log.decide(&log.traffic());
            log.push(ran.block);
            coded.push(ran.coded);
        }
        Self { log, coded }
    }

    fn notarization(&self, height: u64) -> Aggregate {
        self.log.quorum(height, VoteKind::Notarize(self.log.block(height).state.id))
    }

    /// It has seen blocks up to `certified` saved, and holds `seats`' pieces of those up to `voted`.
    fn salvage(
        &self,
        broker: u32,
        certified: u64,
        voted: u64,
        seats: Range<usize>,
        seen: &[Aggregate],
    ) -> Salvage {
        self.salvage_with(&MemoryDisk::default(), broker, (certified, voted), seats, seen)
    }

    fn salvage_with(
        &self,
        rows: &MemoryDisk,
        broker: u32,
        (certified, voted): (u64, u64),
        seats: Range<usize>,
        seen: &[Aggregate],
    ) -> Salvage {
        let share = |height: u64| self.coded[height as usize - 1].share(seats.clone().collect());
        let disk = Disk {
            headers: (1..=certified).map(|height| self.log.sealed(height)).collect(),
            rosters: vec![self.log.pool(9).roster().clone()],
            shares: (1..=voted)
                .map(|height| (self.log.block(height).state.leaf.clone(), share(height)))
                .collect(),
        };
        let steps = (1..=voted).map(|height| Record::StateDelta(self.log.block(height).step.clone()));
        let wal =
            steps.chain(seen.iter().copied().map(Record::Certificate)).chain([Record::Complete]).collect();
        let genesis = &self.log.genesis;
        Salvage::gather(
            genesis,
            &secret(&format!("b{broker}.0")),
            &Stored::new(genesis, Arc::new(disk)),
            wal,
            rows,
        )
    }

    fn remains(&self, salvages: &[Salvage]) -> Remains {
        Remains::of(&self.log.genesis, &salvages[0], salvages).unwrap()
    }

    /// It drops the peers that gave no salvage.
    fn successor(&self, salvages: &[Salvage]) -> Genesis {
        let silent =
            self.log.tip.registry.peers().filter(|(_, it)| salvages.iter().all(|of| of.peer != it.key));
        let dropped = Dropped { brokers: Vec::new(), peers: silent.map(|(id, _)| id).collect() };
        self.remains(salvages).successor(&self.log.genesis, &dropped).unwrap()
    }
}

fn heights(remains: &Remains) -> (u64, u64, Option<Height>) {
    (remains.certified.id.height.0, remains.kept.id.height.0, remains.abandoned)
}

#[test]
fn a_block_that_one_survivor_saw_notarized_is_kept_if_their_pieces_add_up() {
    let old = Stopped::new();
    let seen = [10, 11].map(|height| old.notarization(height));
    let (ann, bob) = (old.salvage(0, 6, 12, 0..25, &[]), old.salvage(1, 9, 12, 100..125, &seen));
    let remains = old.remains(&[ann.clone(), bob.clone()]);
    assert_eq!((heights(&remains), remains.last_blocks.len(), remains.seats_heard), ((9, 11, None), 11, 100));
    let genesis = old.successor(&[ann.clone(), bob.clone()]);
    assert_eq!(genesis.id(), old.successor(&[bob.clone(), ann]).id());
    assert_eq!(genesis.leaf().parent(), old.log.block(11).state.id);

    let short = old.remains(&[old.salvage(0, 6, 10, 0..25, &[]), bob.clone()]);
    assert_eq!(heights(&short), (9, 10, Some(Height(11))));
    let alone = old.remains(&[bob]);
    assert_eq!(
        (heights(&alone), alone.unrebuilt.len(), alone.seats_heard),
        ((9, 9, Some(Height(11))), 9, 50)
    );
}

#[test]
fn a_rivals_word_adds_no_block_and_hides_none() {
    let old = Stopped::new();
    let mut forged = old.notarization(12);
    forged.signature = old.notarization(11).signature;
    let own = old.salvage(0, 9, 12, 0..50, &[old.notarization(10)]);
    assert_eq!(
        heights(&old.remains(&[own.clone(), old.salvage(1, 3, 12, 50..100, &[forged])])),
        (9, 10, None)
    );

    // Another federation's log is certified further, by keys that this one never had.
    let mut other = Stopped { log: Log::new(found(&[(1, 1); 5], settings())), coded: Vec::new() };
    other.log.idle(12);
    let stranger = other.salvage(1, 12, 0, 0..0, &[]);
    assert!(!stranger.is_of(old.log.genesis.id()));
    let refusal = CannotRecover::Unreached { peer: stranger.peer, tip: Height(12), reached: Height(9) };
    assert_eq!(Remains::of(&old.log.genesis, &own, &[own.clone(), stranger]).err(), Some(refusal));
}

#[test]
fn a_recovery_needs_over_two_thirds_of_the_stake_that_its_acceptor_knows_and_drops_nothing_that_it_saw() {
    let old = Stopped::new();
    let (id, leaf) = (old.log.genesis.id(), |height| &old.log.block(height).state.leaf);
    let salvages = [old.salvage(0, 9, 9, 0..50, &[])];
    let dropped = Dropped { brokers: [1, 2, 3].map(BrokerId).into(), peers: Vec::new() };
    let mut coup = old.remains(&salvages).successor(&old.log.genesis, &dropped).unwrap();
    for (broker, signed) in [("b0", 1), ("b0", 1), ("b1", 2)] {
        coup.sign(&secret(broker));
        assert_eq!(coup.check_signed(), Err(BadGenesis::TooLittleStake { signed, total: 4 }));
    }

    let mut genesis = old.successor(&salvages);
    assert!(!genesis.combine(&coup));
    ["b0", "b1", "b3"].into_iter().for_each(|broker| _ = genesis.sign(&secret(broker)));
    let mut file = genesis.to_file();
    assert_eq!(Genesis::from_file(&file).unwrap().check_signed(), Ok(()));
    *file.last_mut().unwrap() ^= 1;
    assert!(Genesis::from_file(&file).is_err());
    assert_eq!([2, 9].map(|height| genesis.check_succeeds(id, leaf(height))), [Ok(()); 2]);
    assert_eq!(genesis.check_succeeds(id, leaf(10)), Err(BadSuccession::Drops(Height(10))));
    let mut fork = leaf(8).clone();
    fork.header.load += 1;
    assert_eq!(genesis.check_succeeds(id, &fork), Err(BadSuccession::Drops(Height(8))));

    // A minority writes a table of its own, in which it has all the stake.
    let signers = Arc::new(found(&[(1, 1)], settings()).registry().only_brokers());
    let predecessor = Some(Box::new(Predecessor { signers, ..genesis.predecessor().unwrap().clone() }));
    let mut forged = Genesis::new(Founding { predecessor, ..genesis.founding().clone() }).unwrap();
    forged.sign(&secret("b0"));
    assert_eq!(forged.check_signed(), Ok(()));
    assert_eq!(forged.check_succeeds(id, leaf(9)), Err(BadSuccession::OtherBrokers(Height(9))));
}

#[test]
fn a_recovery_needs_salvages_from_two_thirds_of_the_stake_that_it_keeps() {
    let old = Stopped::new();
    let salvages = [0, 1, 2].map(|broker| old.salvage(broker, 9, 9, 0..50, &[]));
    let recover = |count: usize, brokers: &[u32]| {
        let dropped = Dropped { brokers: brokers.iter().copied().map(BrokerId).collect(), peers: Vec::new() };
        old.remains(&salvages[..count]).successor(&old.log.genesis, &dropped).map(drop)
    };
    let too_few = |salvaged, kept| Err(CannotRecover::Genesis(BadGenesis::TooFewSalvages { salvaged, kept }));
    assert_eq!([recover(2, &[]), recover(1, &[2, 3])], [too_few(2, 4), too_few(1, 2)]);
    assert_eq!([recover(3, &[]), recover(2, &[3])], [Ok(()), Ok(())]);
}

#[test]
fn false_votes_on_an_older_header_hide_no_block_that_a_later_one_proves() {
    let old = Stopped::new();
    // A peer outside the pool checks only the newest header's votes, so its feeder can choose the others'.
    let mut headers = Vec::from_iter((1..=12).map(|height| old.log.sealed(height)));
    headers[9].votes.signature = headers[0].votes.signature;
    let disk = Disk { headers, rosters: vec![old.log.pool(9).roster().clone()], shares: Vec::new() };
    let genesis = &old.log.genesis;
    let outsider = Salvage::gather(
        genesis,
        &secret("b1.0"),
        &Stored::new(genesis, Arc::new(disk)),
        Vec::new(),
        &MemoryDisk::default(),
    );
    assert_eq!(heights(&old.remains(&[old.salvage(0, 9, 12, 0..50, &[]), outsider])), (12, 12, None));
}

#[test]
fn the_last_blocks_are_taken_only_if_every_one_that_was_handed_on_can_be_rebuilt() {
    let old = Stopped::new();
    let salvages = [old.salvage(0, 9, 9, 0..50, &[])];
    let (genesis, whole) = (old.successor(&salvages), old.remains(&salvages).last_blocks);
    let check = |blocks: &[_]| LastBlocks::check(&genesis, blocks).map(LastBlocks::into_shares);
    assert_eq!(check(&whole[1..]).unwrap_err(), LacksBlock(Height(1)));
    let mut short = whole.clone();
    short[4].1 = old.coded[4].share((0..49).collect());
    assert_eq!(check(&short).unwrap_err(), LacksBlock(Height(5)));
    // A short share must not take a whole one's place in the block store.
    assert!(check(&[&short[..], &whole, &short].concat()).unwrap() == whole);
}

#[test]
fn every_block_that_is_lost_or_may_be_is_named() {
    let old = Stopped::new();
    let losses = |salvages: &[Salvage]| {
        let losses = old.remains(salvages).losses(&old.successor(salvages));
        Vec::from_iter(losses.into_iter().filter(|loss| !matches!(loss, Loss::Shards(_))))
    };
    let ann = old.salvage(0, 9, 10, 0..25, &[old.notarization(10)]);
    let (bob, cat) = (old.salvage(1, 9, 10, 25..50, &[]), old.salvage(2, 9, 9, 0..0, &[]));
    assert_eq!(losses(&[ann.clone(), bob.clone(), cat.clone()]), []);
    assert_eq!(losses(&[ann.clone(), bob]), [Loss::Hidden(50)]);
    assert_eq!(
        losses(&[ann.clone(), old.salvage(1, 7, 7, 25..50, &[]), cat]),
        [Loss::Notarized(Height(10)), Loss::Blocks(vec![Height(8), Height(9)])]
    );

    // A peer that has lost its disk cannot say what it voted for.
    let (genesis, disk) =
        (&old.log.genesis, Disk { headers: Vec::new(), rosters: Vec::new(), shares: Vec::new() });
    let stored = Stored::new(genesis, Arc::new(disk));
    let wiped = Salvage::gather(genesis, &secret("b1.0"), &stored, Vec::new(), &MemoryDisk::default());
    assert_eq!(losses(&[old.salvage(0, 9, 9, 0..50, &[]), wiped]), [Loss::Unseen(50)]);
}

#[test]
fn the_brokers_of_a_dropped_block_are_counted_if_its_pieces_add_up() {
    let mut old = Stopped::new();
    let sent = [(1, "dock/lost/a:=1"), (1, "dock/lost/b:=1"), (3, "dock/lost/c:=1")]
        .map(|(by, it)| old.log.sign(by, it));
    let ran = old.log.decide(&[old.log.batch(&sent)]);
    old.log.push(ran.block);
    old.coded.push(ran.coded);
    let lost = |salvages: &[Salvage]| {
        Vec::from_iter(
            old.remains(salvages)
                .lost_blocks
                .into_iter()
                .map(|it| (it.height.0, it.transactions, it.commits)),
        )
    };
    let ann = old.salvage(0, 12, 13, 0..25, &[]);
    let commits = [(BrokerId(1), 2), (BrokerId(3), 1)].into();
    assert_eq!(lost(&[ann.clone(), old.salvage(1, 12, 13, 25..50, &[])]), [(13, 3, Some(commits))]);
    assert_eq!(lost(&[ann.clone(), old.salvage(1, 12, 12, 25..50, &[])]), [(13, 3, None)]);
    assert_eq!(lost(&[ann, old.salvage(1, 12, 13, 25..50, &[old.notarization(13)])]), []);
}

#[test]
fn a_broker_that_a_recovery_leaves_without_a_voter_has_no_empty_seats() {
    let old = Stopped::new();
    let genesis = old.successor(&[0, 1].map(|broker| old.salvage(broker, 9, 9, 0..50, &[])));
    assert_eq!((genesis.pool().members().len(), genesis.pool().roster().attendance.percent()), (2, 100));
}

#[test]
fn the_headers_of_blocks_that_are_lost_are_handed_on_all_the_same() {
    let old = Stopped::new();
    let salvages = [old.salvage(0, 9, 9, 0..25, &[]), old.salvage(1, 7, 7, 25..50, &[])];
    let taken = LastBlocks::check(&old.successor(&salvages), &old.remains(&salvages).last_blocks).unwrap();
    let pieces = Vec::from_iter(
        taken.into_shares().iter().map(|(leaf, share)| (leaf.header.height.0, share.seats().count())),
    );
    assert_eq!(pieces[pieces.len() - 3..], [(7, 50), (8, 0), (9, 0)]);
}

#[test]
fn genesis_alone_leads_to_every_old_block_and_no_liar_leads_elsewhere() {
    let old = Stopped::new();
    let mut founding = old.successor(&[old.salvage(0, 12, 12, 0..50, &[])]).founding().clone();
    founding.predecessor.as_mut().unwrap().last_blocks = Default::default();
    let genesis = Genesis::new(founding).unwrap();
    let answer = |height: u64, pieces_of: u64| {
        let share = old.coded[pieces_of as usize - 1].share((0..50).collect());
        let shares = List::<_, SEATS>::first_of([share]);
        decode::<PreRecoveryBlock>(&encode(&(&old.log.block(height).state.leaf, shares, false))).unwrap()
    };
    for wanted in 1..=12 {
        let known = &mut Leaves::default();
        let mut trail = Trail::new(&genesis, known, Height(wanted), Part::Body).unwrap();
        for _ in 0..4 {
            let sought = trail.sought().height.0;
            let other = sought % 12 + 1;
            assert!(trail.receive(known, answer(other, other)).is_err());
            assert_eq!(trail.receive(known, answer(sought, other)).is_err(), sought == wanted);
            assert!(trail.end().is_none());
        }
        trail.receive(known, answer(wanted, wanted)).unwrap();
        assert_eq!(trail.end().unwrap().0.id(), old.log.block(wanted).state.id);
    }
    assert!(Trail::new(&genesis, &Leaves::default(), Height(13), Part::Header).is_none());
}

#[test]
fn a_survivor_that_claims_more_pieces_than_its_stake_gives_hides_no_lost_shard() {
    let mut old = Stopped::of(Log::new(found(&[(1, 1); 8], settings())));
    let (ann, bob) = (old.salvage(0, 9, 9, 0..20, &[]), old.salvage(1, 9, 9, 25..50, &[]));
    let cat = old.salvage(2, 9, 9, 50..75, &[]);
    // Its pieces are those of other blocks, and it has twice as many as are its due.
    old.coded.rotate_left(1);
    let liar = old.salvage(3, 9, 9, 100..150, &[]);
    let names_shards = |salvages: &[Salvage]| {
        let losses = old.remains(salvages).losses(&old.successor(salvages));
        losses.iter().any(|loss| matches!(loss, Loss::Shards(_)))
    };
    assert!(!names_shards(&[bob, cat, liar.clone()]));
    assert!(names_shards(std::slice::from_ref(&ann)));
    assert!(names_shards(&[ann, liar]), "one survivor's word hid the loss");
}

/// The liar's 50 seats certified three more blocks with the two brokers that are gone, while the honest peer slept.
#[test]
fn a_liars_salvage_does_not_make_a_draft_silent_about_blocks_that_it_hides() {
    let old = Stopped::new();
    let salvages = [old.salvage(0, 9, 9, 0..50, &[]), old.salvage(1, 9, 9, 50..100, &[])];
    let remains = old.remains(&salvages);
    assert!(remains.kept.id.height < old.log.tip.id.height);
    assert_ne!(remains.losses(&old.successor(&salvages)), [], "confirmed blocks are left out in silence");
}

#[test]
fn a_liars_claim_to_hold_a_shard_does_not_make_a_draft_silent_about_its_loss() {
    let old = Stopped::new();
    let names_a_shard = |rows: &MemoryDisk| {
        let salvages = [old.salvage(0, 9, 9, 0..25, &[]), old.salvage_with(rows, 1, (7, 7), 25..50, &[])];
        let losses = old.remains(&salvages).losses(&old.successor(&salvages));
        losses.iter().any(|loss| matches!(loss, Loss::Shards(_)))
    };
    let rows = MemoryDisk::default();
    assert!(names_a_shard(&rows));
    // Each mark says that its shard is whole up to the last block, and there is not a row behind it.
    let (link, last) = (Link::default(), Height(9));
    for shard in settings().shards.all() {
        let mark = decode(&encode(&(Some(link), None::<()>, last, link, last))).unwrap();
        let save = Save { shard, rows: Vec::new(), runs: Vec::new(), forgotten: Height(0), mark };
        rows.write(&[Change::Save(Box::new(save))]).unwrap();
    }
    assert!(names_a_shard(&rows), "the liar's word is taken for its rows");
}

/// A keeper throws a shard away once it finds runs in it that the new log does not have.
#[test]
fn rows_from_past_the_last_block_that_is_kept_do_not_make_a_draft_silent_about_their_loss() {
    let old = Stopped::new();
    let names_a_shard = |through| {
        let (rows, link, last) = (MemoryDisk::default(), Link::default(), Height(through));
        for shard in settings().shards.all() {
            let mark = decode(&encode(&(Some(link), None::<()>, last, link, last))).unwrap();
            let save = Save { shard, rows: Vec::new(), runs: Vec::new(), forgotten: Height(0), mark };
            rows.write(&[Change::Save(Box::new(save))]).unwrap();
        }
        let salvages = [old.salvage_with(&rows, 0, (9, 9), 0..25, &[])];
        let losses = old.remains(&salvages).losses(&old.successor(&salvages));
        losses.iter().any(|loss| matches!(loss, Loss::Shards(_)))
    };
    assert_eq!([9, 12].map(names_a_shard), [false, true]);
}

#[test]
fn blocks_may_be_hidden_just_when_other_peers_with_66_seats_could_leave_under_67() {
    // Each broker's stake is its number of seats. The first drafts, and the last is gone.
    let cases: [(&[u32], _); 6] = [
        (&[67, 33, 100], None),
        (&[10, 67, 123], None),
        (&[40, 40, 40, 80], None),
        (&[40, 33, 33, 94], Some(40)),
        (&[1, 66, 33, 33, 67], None),
        (&[1, 66, 33, 32, 68], Some(66)),
    ];
    for (stakes, honest) in cases {
        let brokers = Vec::from_iter(stakes.iter().map(|stake| (*stake, 1)));
        let old = Stopped::of(Log::new(found(&brokers, settings())));
        let left = 0..stakes.len() as u32 - 1;
        let salvages = Vec::from_iter(left.map(|broker| old.salvage(broker, 9, 9, 0..50, &[])));
        let losses = old.remains(&salvages).losses(&old.successor(&salvages));
        assert_eq!(losses, Vec::from_iter(honest.map(Loss::Hidden)), "{stakes:?}");
    }
}

#[test]
fn a_recovery_files_every_old_epoch_and_a_lost_block_spoils_none() {
    let old = Stopped::new();
    let genesis = old.successor(&[old.salvage(0, 9, 9, 0..25, &[]), old.salvage(1, 7, 7, 25..50, &[])]);
    let (epochs, shards) = (genesis.pre_recovery_epochs(), settings().shards);
    let leaf = |height| if height == 0 { old.log.genesis.leaf() } else { old.log.sealed(height).leaf };
    let blanks = |number, first: u64, last, lost| {
        let later = List::first_of((first + 1..=last).map(|height| leaf(height).header));
        let (contents, bundle) =
            (Manifest::PreRecovery { first: leaf(first).into(), later, lost }, Bundle::PreRecovery(number));
        let digest = genesis.registry().vault(bundle.vault(shards))?.digest(bundle, shards)?;
        let catalog = contents.check(genesis.federation(), bundle, digest).ok()?;
        let codings = catalog.stripes().iter().flat_map(|items| catalog.codings(items));
        Some(codings.filter(|coding| **coding == BLANK.coding()).count())
    };
    let lost = |number| epochs.lost(&epochs.heights(number).unwrap());
    // The founding is empty, and blocks 8 and 9 are lost.
    assert_eq!(
        [blanks(0, 0, 8, lost(0)), blanks(1, 9, 9, lost(1)), blanks(2, 9, 9, lost(1))],
        [Some(2), Some(1), None]
    );
    assert_eq!([blanks(0, 1, 8, lost(0)), blanks(0, 0, 7, lost(0)), blanks(0, 0, 8, lost(1))], [None; 3]);
    assert_eq!(genesis.registry().vault(Shard(1)).unwrap().elders[..], [PeerId(0), PeerId(1)]);
}

/// The peer voted for nine blocks, and its WAL is sound, but its block store now ends at the sixth.
#[test]
fn a_survivor_whose_last_headers_are_damaged_does_not_vouch_for_the_end_of_the_log() {
    let old = Stopped::new();
    let (genesis, headers) = (&old.log.genesis, (1..=6).map(|height| old.log.sealed(height)).collect());
    let stored = Stored::new(genesis, Arc::new(Disk { headers, rosters: Vec::new(), shares: Vec::new() }));
    let steps = (1..=6).map(|height| Record::StateDelta(old.log.block(height).step.clone()));
    let has_every_vote = |replaced: Record| {
        let wal = [Record::Complete, replaced].into_iter().chain(steps.clone()).collect();
        Salvage::gather(genesis, &secret("b1.0"), &stored, wal, &MemoryDisk::default()).has_every_vote
    };
    let floor = |height| Record::Floor(Height(height));
    assert_eq!([6, 7, 9].map(floor).map(has_every_vote), [true, false, false]);
}

/// Its WAL is whole, but a draft that ends in the first epoch can check none of the second's certificates.
#[test]
fn a_survivor_that_voted_in_an_epoch_past_its_damaged_headers_does_not_vouch_for_the_end_of_the_log() {
    let old = Stopped::new();
    let has_every_vote = |(persisted, voted): (u64, u64)| {
        let (genesis, headers) = (&old.log.genesis, (1..=persisted).map(|at| old.log.sealed(at)).collect());
        let stored =
            Stored::new(genesis, Arc::new(Disk { headers, rosters: Vec::new(), shares: Vec::new() }));
        let wal = vec![Record::Complete, Record::Vote(old.notarization(voted).statement)];
        Salvage::gather(genesis, &secret("b1.0"), &stored, wal, &MemoryDisk::default()).has_every_vote
    };
    assert_eq!([(6, 8), (8, 9), (7, 9), (6, 12)].map(has_every_vote), [true, true, false, false]);
}

/// Both are at the tip, in the third epoch. One has skipped over the second, which the archive does not have yet.
#[test]
fn a_peer_that_leapt_over_an_unarchived_epoch_drafts_the_same_genesis() {
    let mut log = Log::new(found(&[(1, 40); 8], proofs::settings::Settings { crew: 1, ..settings() }));
    log.idle(18);
    let salvage = |peer: &str, first: u64| {
        let headers = (1..=18).map(|height: u64| log.sealed(height.max(first))).collect();
        let rosters = [9, 17].map(|height| log.pool(height).roster().clone()).into();
        let stored = Stored::new(&log.genesis, Arc::new(Disk { headers, rosters, shares: Vec::new() }));
        let wal = vec![Record::Complete, Record::Snapshot(Box::new(log.tip.snapshot()))];
        Salvage::gather(&log.genesis, &secret(peer), &stored, wal, &MemoryDisk::default())
    };
    let salvages = [salvage("b0.0", 1), salvage("b1.0", 16)];
    let [ann, bob] = salvages.each_ref().map(|own| {
        let remains = Remains::of(&log.genesis, own, &salvages).unwrap();
        remains
            .successor(&log.genesis, &Dropped { brokers: (2..8).map(BrokerId).collect(), peers: Vec::new() })
            .unwrap()
            .id()
    });
    assert_eq!(ann, bob, "the same salvages make two drafts");
}

/// Epochs of 80 blocks, of which none is archived yet. So the header that names the second's pool is not among the last
/// few of a salvage from the third.
struct Unarchived {
    log: Log,
    /// The state after each block.
    states: Vec<Record>,
    sealed: Vec<ClaimedHeader>,
}

static UNARCHIVED: LazyLock<Unarchived> = LazyLock::new(Unarchived::new);

impl Unarchived {
    fn new() -> Self {
        let settings = proofs::settings::Settings { crew: 1, epoch_blocks: 80, ..settings() };
        let mut log = Log::new(found(&[(1, 40); 8], settings));
        let idle = |_| {
            log.idle(1);
            Record::Snapshot(Box::new(log.tip.snapshot()))
        };
        let states = (1..=242).map(idle).collect();
        Self { states, sealed: (1..=242).map(|height| log.sealed(height)).collect(), log }
    }

    fn salvage(&self, peer: &str, skipped: Range<u64>, last: u64) -> Salvage {
        let Self { log, states, sealed } = self;
        let heights = (1..=last).map(|at| if skipped.contains(&at) { last } else { at });
        let headers = heights.map(|at| sealed[at as usize - 1].clone()).collect();
        let rosters = [81, 161, 241].map(|height| log.pool(height).roster().clone()).into();
        let stored = Stored::new(&log.genesis, Arc::new(Disk { headers, rosters, shares: Vec::new() }));
        let wal = vec![Record::Complete, states[last as usize - 1].clone()];
        Salvage::gather(&log.genesis, &secret(peer), &stored, wal, &MemoryDisk::default())
    }

    fn draft(&self, own: &Salvage, salvages: &[Salvage]) -> Genesis {
        let dropped = Dropped { brokers: (3..8).map(BrokerId).collect(), peers: Vec::new() };
        let genesis = &self.log.genesis;
        Remains::of(genesis, own, salvages).unwrap().successor(genesis, &dropped).unwrap()
    }

    fn assert_lists_holders(&self, draft: &Genesis, heights: &[u64]) {
        // The last epoch's vault has no archivists yet, so only those who were seated are its elders.
        let last = draft.predecessor().unwrap().last.header.epoch;
        let elders = &draft.registry().vault(Shard(last.0 as u16 - 1)).unwrap().elders;
        for pool in heights.iter().map(|height| self.log.pool(*height)) {
            let mut kept = pool.members().filter(|(_, member)| member.broker < BrokerId(3));
            let is_listed = kept.all(|(_, member)| member.peer.is_some_and(|peer| elders.contains(&peer)));
            assert!(is_listed, "a holder of epoch {} is left out", pool.epoch());
        }
    }
}

#[test]
fn peers_that_leapt_or_are_an_epoch_behind_list_the_holders_of_every_epoch_that_a_salvage_proves() {
    let old = &*UNARCHIVED;
    let salvages =
        [old.salvage("b0.0", 0..0, 242), old.salvage("b1.0", 1..240, 242), old.salvage("b2.0", 0..0, 239)];
    let [ann, bob, cy] = salvages.each_ref().map(|own| old.draft(own, &salvages));
    assert_eq!([bob.id(), cy.id()], [ann.id(); 2], "the same salvages make two drafts");
    old.assert_lists_holders(&ann, &[1, 81, 161, 241]);
}

/// The later salvage has only the headers that extend the earlier, as a liar's might.
#[test]
fn a_salvage_that_extends_the_log_and_proves_nothing_older_hides_no_holders() {
    let old = &*UNARCHIVED;
    for (behind, tip) in [(161, 162), (161, 225), (191, 192), (192, 193), (190, 239), (223, 224), (238, 239)]
    {
        let salvages = [old.salvage("b0.0", 0..0, behind), old.salvage("b1.0", 1..behind + 1, tip)];
        old.assert_lists_holders(&old.draft(&salvages[0], &salvages), &[1, 81, 161]);
    }
}

/// Both skipped into the third epoch, so no salvage proves the second's pool from the tip. Only the first saw that
/// pool.
fn drafts_of_two_that_skipped(old: &Unarchived) -> [Genesis; 2] {
    let salvages = [old.salvage("b0.0", 101..160, 239), old.salvage("b1.0", 1..160, 239)];
    salvages.each_ref().map(|own| old.draft(own, &salvages))
}

#[test]
fn a_drafter_lists_the_holders_that_it_knows_though_no_salvage_proves_them() {
    let old = &*UNARCHIVED;
    old.assert_lists_holders(&drafts_of_two_that_skipped(old)[0], &[1, 81, 161]);
}

#[test]
fn survivors_that_all_leapt_in_an_unarchived_epoch_draft_the_same_genesis() {
    let [ann, bob] = drafts_of_two_that_skipped(&UNARCHIVED);
    assert_eq!(ann.id(), bob.id(), "the same salvages make two drafts");
}

/// What a draft names besides shards, once `log` has 140 blocks, of which every survivor lacks those that are `lacked`.
fn losses_without(mut log: Log, lacked: Range<u64>) -> Vec<Loss> {
    let mut coded = Vec::new();
    for _ in 1..=140 {
        let ran = log.decide(&log.traffic());
        log.push(ran.block);
        coded.push(ran.coded);
    }
    let salvages = [0, 1, 2].map(|broker| {
        let seats = 50 * broker..50 * broker + 50;
        let share = |height| coded[height as usize - 1].share(seats.clone().collect());
        let held = (1..=140).filter(|height| !lacked.contains(height));
        let disk = Disk {
            headers: (1..=140).map(|height| log.sealed(height)).collect(),
            rosters: (1..=140).map(|height| log.pool(height).roster().clone()).collect(),
            shares: held.map(|height| (log.block(height).state.leaf.clone(), share(height))).collect(),
        };
        let steps = (1..=140).map(|height| Record::StateDelta(log.block(height).step.clone()));
        let (stored, wal) =
            (Stored::new(&log.genesis, Arc::new(disk)), steps.chain([Record::Complete]).collect());
        Salvage::gather(&log.genesis, &secret(&format!("b{broker}.0")), &stored, wal, &MemoryDisk::default())
    });
    let old = Stopped { log, coded };
    let losses = old.remains(&salvages).losses(&old.successor(&salvages));
    losses.into_iter().filter(|it| !matches!(it, Loss::Shards(_))).collect()
}

#[test]
fn a_draft_names_lost_blocks_that_are_older_than_those_it_hands_on() {
    assert_eq!(losses_without(Log::default(), 0..0), []);
    assert_eq!(losses_without(Log::default(), 3..6), [Loss::Older(vec![Height(3)..=Height(5)])]);
}

#[test]
fn a_draft_names_lost_blocks_from_before_an_earlier_recovery() {
    let log = Stopped::new().log;
    let kept = log.tip.clone();
    assert_eq!(losses_without(log.recovered(&kept), 0..0), [Loss::Older(vec![Height(1)..=Height(12)])]);
}
