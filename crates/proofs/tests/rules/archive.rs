//! The log's rules for the archive: what is safe, who is replaced, and when.

use std::collections::BTreeSet;
use std::sync::Arc;

use fixtures::{Log, found, secret};
use harborline_proofs::bundle::Manifest;
use harborline_proofs::codec::List;
use harborline_proofs::registry::{
    Action, Assignment, BrokerOp, Bundle, Card, CommittedAction, EpochSet, Missing, Peer, Predecessor,
    Registry, Report, Vault, panel,
};
use harborline_proofs::seats::Seats;
use harborline_proofs::settings::Settings;
use harborline_proofs::table::Table;
use harborline_proofs::{
    CertifiedHeader, Epoch, FederationId, Hash, Height, Leaf, PeerId, PeerKey, Shard, Shards,
};

const VAULT: Shard = Shard(0);

/// A registry with one vault, moved on block by block.
struct Archive {
    registry: Registry,
    id: FederationId,
    settings: Settings,
    last: Leaf,
    dead: BTreeSet<PeerId>,
    /// Whether those who are alive say that they hold every epoch.
    is_diligent: bool,
    /// How many of the first epochs no one can get any more.
    lost: u32,
}

impl Archive {
    /// The first epoch has closed, and no one has reported.
    fn new(brokers: &[(u32, u32)]) -> Self {
        Self::begin(brokers, false)
    }

    /// Likewise, and the vault begins with a pre-recovery epoch that no one can get whole if it `is_damaged`.
    fn begin(brokers: &[(u32, u32)], is_damaged: bool) -> Self {
        let settings =
            Settings { shards: Shards::new(1).unwrap(), presence_epochs: 2, ..fixtures::settings() };
        let genesis = found(brokers, settings);
        let (mut registry, last) =
            ((**genesis.registry()).clone(), CertifiedHeader::genesis(&genesis).leaf().clone());
        let (id, lost) = (genesis.id(), is_damaged.into());
        if is_damaged {
            let (last_blocks, beginnings, earlier) = Default::default();
            let (table, signers) = (Table::empty(settings.shards), genesis.registry().clone());
            let old =
                Predecessor { id, last: last.clone(), last_blocks, table, beginnings, earlier, signers };
            registry.inherit_archive(genesis.registry(), settings, &old, &BTreeSet::new());
        }
        let mut archive =
            Self { registry, id, settings, last, dead: BTreeSet::new(), is_diligent: false, lost };
        archive.idle(9);
        archive
    }

    fn vault(&self) -> Vault {
        self.registry.vault(VAULT).cloned().unwrap_or_default()
    }

    fn block(&mut self, reports: impl IntoIterator<Item = (PeerId, Report)>) {
        let (height, vault) = (self.last.header.height, self.vault());
        let is_alive = |id: &PeerId| !self.dead.contains(id);
        let held = vault.assignments.iter().filter(|assignment| {
            self.is_diligent
                && is_alive(&assignment.peer)
                && assignment.epochs.lacking(self.lost..vault.epochs()).next().is_some()
        });
        let reports = reports.into_iter().chain(held.map(|assignment| {
            let (epochs, snapshots) = (EpochSet::of(self.lost..vault.epochs()), List::default());
            (assignment.peer, Report::Held { assignment: assignment.since, epochs, snapshots })
        }));
        let heartbeats =
            self.registry.peers().map(|(id, _)| id).filter(|id| height.0 % 8 == 1 && is_alive(id));
        let heartbeats = heartbeats.map(|id| (id, Action::Present(self.last.header.epoch)));
        let deed = |(id, action)| CommittedAction {
            signer: self.registry.peer(id).unwrap().key,
            read_height: height,
            action: Arc::new(action),
        };
        let deeds: Vec<_> = reports
            .map(|(id, report)| (id, Action::Archive(VAULT, report)))
            .chain(heartbeats)
            .map(deed)
            .collect();
        self.enact(&deeds);
    }

    fn revoke(&mut self, id: PeerId) {
        let broker = self.registry.peer(id).unwrap().broker;
        let action = Arc::new(Action::BrokerOp { broker, sequence: 0, order: BrokerOp::Revoke(id) });
        let signer = self.registry.broker(broker).unwrap().root;
        self.dead.insert(id);
        self.enact(&[CommittedAction { signer, read_height: self.last.header.height, action }]);
        assert!(self.registry.peer(id).is_none());
    }

    /// Gives `id` new keys, by its broker's order of that `sequence`.
    fn rotate(&mut self, id: PeerId, sequence: u64) {
        let Peer { name, broker, address, voter, .. } = self.registry.peer(id).unwrap().clone();
        let card =
            Card::sign((self.id, broker), &secret(&format!("{id:?} {sequence}")), name, address, voter);
        let action = Arc::new(Action::BrokerOp { broker, sequence, order: BrokerOp::Rotate(id, card) });
        let signer = self.registry.broker(broker).unwrap().root;
        self.enact(&[CommittedAction { signer, read_height: self.last.header.height, action }]);
    }

    /// Each assignment that serves says that it lacks the first so many blocks, and that every draining one does too.
    fn partial_repair(&mut self, lacking: u64) {
        self.repair_partly_but(&Vec::from_iter(0..lacking), |_| true);
    }

    /// Each assignment that serves says that it lacks those `blocks`, as does each draining one that it `has_heard`.
    fn repair_partly_but(&mut self, blocks: &[u64], has_heard: impl Fn(&Assignment) -> bool) {
        self.block(Vec::from_iter(
            self.serving().iter().map(|assignment| self.partly_repaired(assignment, blocks, &has_heard)),
        ));
    }

    fn partly_repaired(
        &self,
        assignment: &Assignment,
        blocks: &[u64],
        has_heard: impl Fn(&Assignment) -> bool,
    ) -> (PeerId, Report) {
        let lacks = Missing::of(blocks.iter().map(|height| (Height(*height), true))).summary();
        let heard = self
            .vault()
            .assignments
            .iter()
            .filter(|old| old.is_draining)
            .filter(|old| has_heard(old))
            .map(Assignment::id)
            .collect::<Vec<_>>();
        assert!(heard.len() <= 16, "a report would leave some out, and they would be kept for that alone");
        (
            assignment.peer,
            Report::PartlyRepaired { assignment: assignment.since, lacks, disclaimed: List::first_of(heard) },
        )
    }

    fn has_departed(&self, key: PeerKey) -> bool {
        self.vault().former.departed.iter().any(|(_, contact)| contact.key == key)
    }

    fn draining(&self) -> Vec<Height> {
        self.vault()
            .assignments
            .iter()
            .filter(|assignment| assignment.is_draining)
            .map(|assignment| assignment.since)
            .collect()
    }

    fn enact(&mut self, deeds: &[CommittedAction]) {
        let height = self.last.header.height;
        self.registry = self.registry.next(self.settings, &self.last, self.last.header.time, deeds, &[]);
        self.last.before = self.last.after();
        let header = &mut self.last.header;
        (header.height, header.epoch) = (height.next(), self.settings.epoch_of(height.next()));
        header.lot.0[..8].copy_from_slice(&height.0.to_le_bytes());
    }

    fn idle(&mut self, blocks: u64) {
        (0..blocks).for_each(|_| self.block([]));
    }

    fn work(&mut self, blocks: u64) {
        self.is_diligent = true;
        self.idle(blocks);
    }

    fn serving(&self) -> Vec<Assignment> {
        self.vault().assignments.iter().filter(|assignment| !assignment.is_draining).cloned().collect()
    }

    fn places_of(&self, is_counted: impl Fn(PeerId) -> bool) -> usize {
        self.serving()
            .iter()
            .filter(|assignment| is_counted(assignment.peer))
            .map(|assignment| assignment.places.count())
            .sum()
    }
}

fn holds(assignment: &Assignment, epochs: u32, snapshot: Option<Height>) -> (PeerId, Report) {
    (
        assignment.peer,
        Report::Held {
            assignment: assignment.since,
            epochs: EpochSet::of(0..epochs),
            snapshots: List::first_of(snapshot),
        },
    )
}

#[test]
fn an_epoch_is_safe_at_134_places_and_no_sooner() {
    let mut archive = Archive::new(&[(1, 1); 200]);
    let assignments = archive.serving();
    assert_eq!(assignments.len(), 200);
    // A second word counts once, a word for no assignment not at all, and no one holds what is yet to come.
    let twice =
        assignments[..133].iter().chain(&assignments[..133]).map(|assignment| holds(assignment, 9, None));
    let unknown =
        Report::Held { assignment: Height(3), epochs: EpochSet::of(0..1), snapshots: List::default() };
    archive.block(twice.chain([(assignments[133].peer, unknown)]));
    assert_eq!(archive.registry.archive().archived, Epoch(0));
    archive.block([holds(&assignments[133], 1, None)]);
    archive.idle(16);
    assert_eq!(archive.registry.archive().archived, Epoch(1));
}

#[test]
fn places_follow_stake_however_many_peers_a_broker_has() {
    let archive = Archive::new(&[(5, 1), (3, 2), (2, 60)]);
    let of = |broker| archive.places_of(|id| archive.registry.peer(id).unwrap().broker.0 == broker);
    assert_eq!([0, 1, 2].map(of), [100, 60, 40]);
}

#[test]
fn absence_is_waited_out_until_30_places_are_weak_and_no_one_is_let_go_before_its_heirs_are_full() {
    let mut archive = Archive::new(&[(1, 1); 200]);
    archive.work(2);
    archive.dead = (0..29).map(PeerId).collect();
    archive.work(60);
    assert_eq!((archive.places_of(|id| id.0 < 29), archive.registry.archive().weakest), (29, Some(171)));

    archive.dead.insert(PeerId(29));
    while archive.places_of(|id| id.0 < 30) > 0 {
        assert!(archive.last.header.height < Height(160), "nothing is repaired");
        archive.work(1);
    }
    archive.is_diligent = false;
    archive.idle(4);
    let draining = |archive: &Archive| {
        archive.vault().assignments.iter().filter(|assignment| assignment.is_draining).count()
    };
    assert_eq!((draining(&archive), archive.registry.archive().repairing), (30, 1));
    archive.work(2);
    assert_eq!((draining(&archive), archive.registry.archive().weakest), (0, Some(200)));
    assert!(archive.registry.entry(PeerId(0)).unwrap().duties.is_empty());
}

#[test]
fn a_revoked_peer_is_replaced_at_once_but_an_absent_one_is_waited_for() {
    for count in [10, 20, 21] {
        let mut archive = Archive::new(&vec![(1, 1); count]);
        archive.work(2);
        archive.dead.insert(PeerId(0));
        archive.work(60);
        assert!(archive.places_of(|id| id.0 == 0) > 0);
        archive.dead.clear();
        archive.work(20);
        archive.revoke(PeerId(1));
        archive.work(3);
        assert_eq!(archive.places_of(|id| id.0 == 1), 0);
        assert_eq!(archive.registry.archive().weakest, Some(200));
    }
}

#[test]
fn a_broker_that_returns_has_its_places_back_at_once_among_20_archivists_and_no_more() {
    for (others, has_them_back) in [(20, true), (21, false)] {
        let mut archive = Archive::new(&vec![(1, 1); others + 4]);
        archive.work(2);
        archive.dead = (0..4).map(PeerId).collect();
        archive.work(80);
        assert_eq!(archive.places_of(|id| id.0 < 4), 0);
        archive.dead.remove(&PeerId(0));
        archive.work(20);
        assert_eq!(archive.places_of(|id| id.0 == 0) > 0, has_them_back);
    }
}

#[test]
fn a_revoked_peers_places_get_heirs_among_40_archivists() {
    let mut archive = Archive::new(&[(1, 1); 40]);
    archive.work(2);
    assert!(archive.places_of(|id| id.0 == 1) > 0);
    archive.revoke(PeerId(1));
    archive.work(200);
    assert_eq!(archive.places_of(|id| id.0 == 1), 0, "its places have no heir");
}

#[test]
fn heirs_are_not_replaced_for_lacking_what_is_lost_though_liars_say_that_they_have_it() {
    let mut archive = Archive::new(&[(1, 1); 200]);
    archive.work(20);
    (archive.dead, archive.lost) = ((60..200).map(PeerId).collect(), archive.vault().safe);
    archive.work(120);
    let (successors, safe) =
        (Vec::from_iter(archive.serving().iter().map(|assignment| assignment.since)), archive.vault().safe);
    assert_eq!((archive.places_of(|id| id.0 < 60), archive.registry.archive().weakest), (200, Some(60)));
    archive.work(320);
    assert!(archive.serving().iter().map(|assignment| assignment.since).eq(successors));
    assert_eq!(archive.vault().safe, safe + 40);
    // The dead may yet come back with it.
    assert_eq!(archive.vault().assignments.iter().filter(|assignment| assignment.is_draining).count(), 140);
}

#[test]
fn no_holder_of_a_damaged_epoch_is_let_go_until_its_heirs_lack_no_more_of_it() {
    let mut archive = Archive::begin(&[(1, 1); 4], true);
    archive.work(2);
    archive.partial_repair(5);
    (0..4).for_each(|id| archive.rotate(PeerId(id), 0));
    archive.work(40);
    assert_eq!(archive.draining().len(), 4, "their heirs have not gleaned");
    archive.partial_repair(6);
    archive.work(4);
    assert_eq!(archive.draining().len(), 4, "their heirs have missed a block");
    // One's word is not enough, even for its own places.
    let successor = archive.serving()[0].clone();
    archive.block([archive.partly_repaired(&successor, &[], |_| true)]);
    assert_eq!(archive.draining().len(), 4);
    archive.partial_repair(5);
    assert_eq!((archive.draining().len(), archive.registry.archive().weakest), (0, Some(0)));
}

#[test]
fn a_holder_that_has_said_nothing_of_a_damaged_epoch_is_kept_until_its_heirs_have_sought_all_of_it() {
    let mut archive = Archive::begin(&[(1, 1); 4], true);
    archive.rotate(PeerId(0), 0);
    archive.work(40);
    assert_eq!(archive.draining().len(), 1);
    archive.partial_repair(1000);
    assert_eq!(archive.draining(), []);
}

#[test]
fn the_post_that_has_gleaned_most_is_not_crowded_out_by_its_brokers_later_ones() {
    let mut archive = Archive::begin(&[(1, 1); 4], true);
    archive.work(2);
    archive.partial_repair(5);
    let first = archive.serving()[0].since;
    for sequence in 0..8 {
        archive.rotate(PeerId(0), sequence);
        archive.work(24);
    }
    let draining = archive.draining();
    assert!(draining.contains(&first) && draining.len() <= 4, "{draining:?}");
}

#[test]
fn a_post_that_has_a_former_epoch_whole_is_not_crowded_out_by_later_ones_that_cannot_get_it() {
    let mut archive = Archive::begin(&[(1, 1); 4], true);
    let first = archive.serving().into_iter().find(|assignment| assignment.peer == PeerId(0)).unwrap();
    archive.block([holds(&first, 1, None)]);
    for sequence in 0..8 {
        archive.rotate(PeerId(0), sequence);
        archive.work(24);
    }
    assert!(archive.draining().contains(&first.since), "its only holder has been let go");
}

#[test]
fn the_posts_that_have_gleaned_most_are_kept_though_the_list_of_posts_is_full() {
    let mut archive = Archive::begin(&[(1, 1); 200], true);
    archive.work(2);
    archive.partial_repair(5);
    let first = archive.serving()[0].since;
    for sequence in 0..4 {
        (0..200).for_each(|id| archive.rotate(PeerId(id), sequence));
        archive.work(24);
    }
    assert_eq!(archive.vault().assignments.len(), 800);
    assert_eq!(archive.draining().into_iter().filter(|since| *since == first).count(), 200);
}

/// Whether one of 20 peers, once revoked, is still needed long after all have repaired but for some `liars`, the first
/// of whom is its successor. A peer that is needed does not erase its keys.
fn is_needed_beside(liars: usize) -> bool {
    let mut archive = Archive::begin(&[(1, 1); 20], true);
    let partly_repaired = |archive: &Archive, assignment: &Assignment| {
        archive.partly_repaired(assignment, &[0, 1, 2, 3, 4], |_| true)
    };
    archive.work(2);
    let old = archive.serving()[0].clone();
    let key = archive.registry.peer(old.peer).unwrap().key;
    archive.block([partly_repaired(&archive, &old)]);
    archive.revoke(old.peer);
    archive.work(24);
    let serving = archive.serving();
    let successors = serving.iter().filter(|assignment| assignment.since > old.since);
    let liars = BTreeSet::from_iter(successors.map(|assignment| assignment.peer).take(liars));
    let honest = serving.iter().filter(|assignment| !liars.contains(&assignment.peer));
    archive.block(Vec::from_iter(honest.map(|assignment| partly_repaired(&archive, assignment))));
    archive.work(100);
    archive.vault().needs(&key)
}

#[test]
fn one_heir_that_never_gleans_does_not_keep_a_revoked_peer_needed() {
    assert!(!is_needed_beside(1));
}

#[test]
fn four_heirs_that_never_glean_do_not_keep_a_revoked_peer_needed() {
    assert!(!is_needed_beside(4), "it is needed for good");
}

#[test]
fn a_replaced_peer_is_needed_while_30_places_lack_a_former_epoch_that_it_holds_whole() {
    let mut archive = Archive::begin(&[(1, 1); 4], true);
    archive.work(2);
    let assignment = archive.serving().into_iter().find(|assignment| assignment.peer == PeerId(0)).unwrap();
    archive.block([holds(&assignment, 1, None)]);
    let key = archive.registry.peer(PeerId(0)).unwrap().key;
    archive.rotate(PeerId(0), 0);
    archive.work(40);
    archive.partial_repair(1);
    assert!(archive.vault().needs(&key));
    archive.lost = 0;
    archive.work(2);
    assert!(!archive.vault().needs(&key));
}

/// Four holders that have said that they lack those `blocks`, if they have said anything, and have been replaced.
fn replaced_holders(blocks: Option<&[u64]>) -> Archive {
    let mut archive = Archive::begin(&[(1, 1); 4], true);
    archive.work(2);
    blocks.inspect(|blocks| archive.repair_partly_but(blocks, |_| true));
    (0..4).for_each(|id| archive.rotate(PeerId(id), 0));
    archive.work(40);
    assert_eq!(archive.draining().len(), 4);
    archive
}

/// Block 1 comes to light after the holders are draining, and they cannot read their disks while block 2 is sought.
#[test]
fn the_holders_of_a_damaged_epoch_are_kept_while_their_heirs_lack_other_blocks_than_they() {
    let scattered = Vec::from_iter((10..50).step_by(2));
    let beside = |block| [&scattered[..], &[block]].concat();
    for (holders_lack, successors_lack) in
        [(vec![1], vec![2]), (vec![0, 1], vec![2]), (beside(61), beside(62))]
    {
        let mut archive = replaced_holders(Some(&holders_lack));
        archive.repair_partly_but(&successors_lack, |_| true);
        assert_eq!(archive.draining().len(), 4, "the only holders of a block have been let go");
        archive.repair_partly_but(&[], |_| false);
        assert_eq!(archive.draining(), []);
    }
}

/// The holders have block 2, and are cut off while it is sought.
#[test]
fn the_holders_of_a_damaged_epoch_are_kept_while_they_may_have_a_block_that_they_have_not_reported() {
    for reported in [None, Some(&[1, 2][..])] {
        let mut archive = replaced_holders(reported);
        archive.repair_partly_but(&[1, 2], |_| false);
        archive.work(40);
        assert_eq!(archive.draining().len(), 4, "the only holders of a block have been let go");
        archive.repair_partly_but(&[1], |old| old.peer != PeerId(0));
        assert_eq!(archive.draining().len(), 1);
        archive.repair_partly_but(&[1], |_| true);
        assert_eq!(archive.draining().len(), 0);
    }
}

/// The first successors had block 2 from the holders, who therefore disclaimed all that those lacked. The next have
/// not.
#[test]
fn a_holder_is_not_let_go_on_the_word_of_an_heir_that_has_been_replaced() {
    let mut archive = replaced_holders(None);
    let (first, successor) = (archive.draining()[0], archive.serving()[0].clone());
    archive.block([archive.partly_repaired(&successor, &[1], |_| true)]);
    (0..4).for_each(|id| archive.rotate(PeerId(id), 1));
    archive.work(40);
    archive.repair_partly_but(&[1, 2], |_| false);
    assert_eq!(archive.draining().into_iter().filter(|since| *since == first).count(), 4);
}

#[test]
fn a_holder_that_is_dead_does_not_keep_the_next_holder_of_its_places() {
    let mut archive = replaced_holders(Some(&[1]));
    let dead = archive.draining();
    archive.repair_partly_but(&[1], |_| false);
    let key = archive.registry.peer(PeerId(0)).unwrap().key;
    archive.rotate(PeerId(0), 1);
    archive.work(40);
    archive.repair_partly_but(&[1], |old| !dead.contains(&old.since));
    assert_eq!((archive.draining(), archive.vault().needs(&key)), (dead, false));
}

/// Whether the `nth` holders are kept while so many `sets` of peers, one for each of `brokers`, take over in turn and
/// hear nothing from any before them.
fn are_kept_among_later_ones(nth: usize, brokers: u32, sets: u64) -> bool {
    let mut archive = Archive::begin(&vec![(1, 1); brokers as usize], true);
    let mut holders = Vec::new();
    for sequence in 0..sets {
        archive.work(24);
        holders.push(BTreeSet::from_iter(archive.serving().iter().map(Assignment::id)));
        archive.repair_partly_but(&[1, 2], |_| false);
        (0..brokers).for_each(|id| archive.rotate(PeerId(id), sequence));
    }
    archive.work(24);
    let vault = archive.vault();
    let kept = vault.assignments.iter().filter(|assignment| holders[nth].contains(&assignment.id()));
    kept.map(|assignment| assignment.places.count()).sum::<usize>() == 200
}

#[test]
fn the_first_holder_of_a_damaged_epoch_is_not_crowded_out_by_its_brokers_later_ones() {
    assert!(are_kept_among_later_ones(0, 4, 8) && are_kept_among_later_ones(0, 100, 8));
}

#[test]
fn a_later_holder_of_a_damaged_epoch_is_not_crowded_out_by_its_brokers_still_later_ones() {
    for nth in 1..8 {
        assert!(are_kept_among_later_ones(nth, 4, 8), "the only holders of a block have been let go");
    }
}

#[test]
fn a_broker_that_keeps_changing_its_gleaners_has_three_relieved_posts_for_each_place_that_it_owns() {
    let mut archive = Archive::begin(&[(1, 1); 50], true);
    for sequence in 0..16 {
        archive.work(24);
        archive.repair_partly_but(&[1], |old| old.peer != PeerId(0));
        archive.rotate(PeerId(0), sequence);
    }
    archive.work(24);
    let vault = archive.vault();
    assert_eq!(
        vault
            .assignments
            .iter()
            .filter(|assignment| assignment.is_draining && assignment.peer == PeerId(0))
            .count(),
        3 * 4
    );
}

/// 50 holders with a place each have block 1, and are cut off before they report it. One of their successors lies, and so do 65
/// others.
#[test]
fn a_holder_is_not_let_go_for_a_disclaimer_that_its_heir_has_made_up() {
    let mut archive = Archive::begin(&[(1, 1); 200], true);
    archive.work(2);
    let holders = || archive.serving().into_iter().filter(|assignment| assignment.peer.0 < 50);
    let (first, holders) =
        (holders().next().unwrap(), BTreeSet::from_iter(holders().map(|assignment| assignment.id())));
    archive.dead = (0..50).map(PeerId).collect();
    archive.work(100);
    let left = |archive: &Archive| {
        archive.vault().assignments.iter().filter(|it| holders.contains(&it.id())).count()
    };
    archive.repair_partly_but(&[1], |_| false);
    assert_eq!(left(&archive), 50);
    let mut serving = archive.serving();
    serving.sort_by_key(|assignment| (assignment.places & first.places).count() == 0);
    let mut say = |assignments: &[Assignment]| {
        let heard = |assignment| archive.partly_repaired(assignment, &[1], |old| old.id() == first.id());
        archive.block(Vec::from_iter(assignments.iter().map(heard)));
        left(&archive)
    };
    assert_eq!(say(&serving[..66]), 50, "too few holders of a block are left");
    assert_eq!([say(&serving[66..133]), say(&serving[133..134])], [50, 49], "it takes a quorum, and no more");
}

/// None can be heard if the machine with its new keys never starts. Its own handover tells it whether it may erase its keys.
#[test]
fn a_holder_of_few_places_that_no_one_can_hear_keeps_its_post_but_need_not_keep_its_keys() {
    let mut archive = Archive::begin(&[(1, 1); 8], true);
    archive.work(2);
    let key = archive.registry.peer(PeerId(0)).unwrap().key;
    archive.revoke(PeerId(0));
    archive.work(40);
    archive.repair_partly_but(&[1], |_| false);
    assert_eq!(archive.draining().len(), 1);
    assert!(!archive.vault().needs(&key), "it can never erase its keys");
}

#[test]
fn a_holder_of_a_damaged_epoch_goes_once_it_has_been_heard_however_few_peers_there_are() {
    for (brokers, is_revoked) in [(1, false), (2, false), (2, true), (4, false), (4, true)] {
        let mut archive = Archive::begin(&vec![(1, 1); brokers], true);
        archive.work(2);
        let key = archive.registry.peer(PeerId(0)).unwrap().key;
        if is_revoked {
            archive.revoke(PeerId(0))
        } else {
            archive.rotate(PeerId(0), 0)
        }
        archive.work(40);
        archive.repair_partly_but(&[1], |_| true);
        assert!(!archive.vault().needs(&key) && archive.draining().is_empty(), "{brokers} {is_revoked}");
    }
}

/// Each of four has 50 places. The successor and one other hear the holder, that other is replaced, and then a third
/// hears it.
#[test]
fn a_new_holder_of_a_place_has_not_heard_what_the_last_one_did() {
    let mut archive = Archive::begin(&[(1, 1); 4], true);
    archive.work(2);
    archive.rotate(PeerId(0), 0);
    archive.work(40);
    let is_kept_once_heard_by = |archive: &mut Archive, peers: &[u32]| {
        let heard = |assignment| {
            archive.partly_repaired(assignment, &[1], |old| {
                old.peer.0 == 0 && peers.contains(&assignment.peer.0)
            })
        };
        archive.block(Vec::from_iter(archive.serving().iter().map(heard)));
        archive.vault().assignments.iter().any(|assignment| assignment.is_draining && assignment.peer.0 == 0)
    };
    assert!(is_kept_once_heard_by(&mut archive, &[0, 1]));
    archive.rotate(PeerId(1), 0);
    archive.work(40);
    assert!(is_kept_once_heard_by(&mut archive, &[2]));
    assert!(!is_kept_once_heard_by(&mut archive, &[1]));
}

/// It keeps its pieces, and a search asks the elders.
#[test]
fn a_holder_that_is_let_go_is_an_elder_until_the_former_epochs_are_taken_over() {
    for is_damaged in [true, false] {
        let mut archive = Archive::begin(&[(1, 1); 4], is_damaged);
        archive.work(2);
        archive.dead.insert(PeerId(0));
        archive.work(100);
        archive.partial_repair(5);
        let vault = archive.vault();
        assert!(vault.assignments.iter().all(|assignment| assignment.peer != PeerId(0)));
        assert_eq!(vault.elders[..], Vec::from_iter(is_damaged.then_some(PeerId(0))));
    }
}

#[test]
fn a_recovery_lists_a_vaults_holders_though_others_would_fill_the_list_of_elders() {
    let archive = Archive::begin(&[(1, 17); 100], true);
    let (old, holders) = (&archive.registry, BTreeSet::from_iter(archive.vault().peers()));
    let (last_blocks, beginnings, earlier) = Default::default();
    let (id, last, table) = (archive.id, archive.last.clone(), Table::empty(archive.settings.shards));
    let before =
        Predecessor { id, last, last_blocks, table, beginnings, earlier, signers: old.clone().into() };
    let mut new = old.clone();
    new.inherit_archive(old, archive.settings, &before, &old.peers().map(|(id, _)| id).collect::<Vec<_>>());
    let elders = &new.vault(VAULT).unwrap().elders;
    assert!(elders.len() < old.peers().count());
    assert!(holders.iter().all(|id| elders.contains(id)), "a holder will not be asked");
}

/// Its successors' word may be untrue, or out of date.
#[test]
fn a_revoked_holder_of_a_damaged_epoch_is_still_asked_once_it_has_been_let_go() {
    let mut archive = Archive::begin(&[(1, 1); 4], true);
    archive.work(2);
    let key = archive.registry.peer(PeerId(0)).unwrap().key;
    archive.revoke(PeerId(0));
    archive.work(40);
    archive.partial_repair(5);
    assert_eq!(archive.draining(), []);
    assert!(archive.has_departed(key), "no search will ask it");

    archive.lost = 0;
    archive.work(10);
    assert!(!archive.has_departed(key), "it is listed though the epoch is taken over");
}

#[test]
fn a_broker_may_have_three_departed_keys_for_each_place_that_it_owns() {
    let mut archive = Archive::begin(&[(1, 1); 50], true);
    archive.work(2);
    let [first, other] = [0, 1].map(|id| archive.registry.peer(PeerId(id)).unwrap().key);
    (0..16).for_each(|sequence| archive.rotate(PeerId(0), sequence));
    archive.revoke(PeerId(1));
    let former = archive.vault().former;
    assert_eq!(former.departed.len(), 3 * 4 + 1);
    assert!(archive.has_departed(first) && archive.has_departed(other));
}

#[test]
fn a_vault_with_no_former_epoch_takes_no_word_of_gleaning() {
    let mut archive = Archive::new(&[(1, 1); 4]);
    let before = archive.vault();
    archive.partial_repair(5);
    assert_eq!(archive.vault(), before);
}

#[test]
fn those_who_never_leave_gain_no_places_by_it() {
    let mut archive = Archive::new(&[(1, 12); 5]);
    let is_stayer = |id: PeerId| id.0 < 12;
    for generation in 0..8 {
        archive.dead.extend((12..60).filter(|id| id % 12 == generation).map(PeerId));
        archive.work(32);
        assert!(archive.places_of(|id| !archive.registry.entry(id).unwrap().presence.is_present()) < 30);
        assert_eq!(archive.places_of(is_stayer), 40);
    }
    // Until the last of them have lapsed the log cannot know of them, and they have 32 places on average.
    archive.work(32);
    assert!(archive.places_of(|id| archive.dead.contains(&id)) < 30);
    assert_eq!(archive.places_of(is_stayer), 40);
}

#[test]
fn it_takes_most_of_a_panel_in_two_audits_running_to_replace_a_holder() {
    let mut archive = Archive::new(&[(1, 1); 200]);
    archive.work(2);
    let accused: Seats = (0..40).collect();
    let audit = |archive: &mut Archive, accusers| {
        let before = archive.vault().audit.map(|(since, _)| since);
        while archive.vault().audit.map(|(since, _)| since) == before {
            archive.work(1);
        }
        let since = archive.vault().audit.unwrap().0;
        let (on, off): (Vec<_>, Vec<_>) = archive
            .serving()
            .into_iter()
            .partition(|assignment| (assignment.places & panel(since)).count() > 0);
        let voices = on[..accusers].iter().chain(&on[..accusers]).chain(&off);
        archive.block(voices.map(|assignment| (assignment.peer, Report::Faults(since, accused))));
        archive.vault().assignments.iter().filter(|assignment| assignment.is_draining).count()
    };
    assert_eq!([10, 10, 11, 0, 11, 11].map(|accusers| audit(&mut archive, accusers)), [0, 0, 0, 0, 0, 40]);
}

#[test]
fn a_snapshot_is_safe_only_once_most_of_its_panel_holds_it() {
    let mut archive = Archive::new(&[(1, 1); 200]);
    archive.work(32 * 8);
    let renewal = archive.vault().renewal.unwrap();
    let made = |digest| Report::Snapshot(renewal.since, Hash([digest; 32]));
    archive.block([
        (PeerId((renewal.keeper.0 + 1) % 200), made(1)),
        (renewal.keeper, made(2)),
        (renewal.keeper, made(3)),
    ]);
    let (on, off): (Vec<_>, Vec<_>) = archive
        .serving()
        .into_iter()
        .partition(|assignment| (assignment.places & panel(renewal.since)).count() > 0);
    archive.block(on[..10].iter().chain(&off).map(|assignment| holds(assignment, 0, Some(renewal.since))));
    assert_eq!(archive.vault().snapshot, None);
    archive.block([holds(&on[10], 0, Some(renewal.since))]);
    assert_eq!(archive.vault().snapshot, Some((renewal.since, Hash([2; 32]))));
}

#[test]
fn a_snapshot_that_takes_too_long_gets_longer_the_next_time() {
    let mut archive = Archive::new(&[(1, 1); 4]);
    let (mut asked, mut keepers) = (BTreeSet::new(), BTreeSet::new());
    for _ in 0..1600 {
        archive.work(1);
        keepers.extend(archive.vault().renewal.map(|renewal| renewal.keeper));
        asked.extend(archive.vault().renewal.map(|renewal| renewal.since.0));
    }
    assert_eq!(Vec::from_iter(asked), [257, 257 + 257, 257 + 257 + 1025]);
    assert_eq!(keepers.len(), archive.registry.keepers(VAULT).count().min(3));
}

#[test]
fn another_keeper_is_asked_once_67_places_have_missed_a_snapshot_and_no_sooner() {
    let mut archive = Archive::new(&[(1, 1); 200]);
    archive.work(32 * 8);
    let (first, assignments) = (archive.vault().renewal.unwrap(), archive.serving());
    let missed = |assignment: &Assignment| (assignment.peer, Report::Missed(first.since));
    // There is nothing to miss until it has been made.
    archive.block(assignments.iter().map(missed));
    archive.block([(first.keeper, Report::Snapshot(first.since, Hash::ZERO))]);
    // A second word counts once, and not at all from one that has got it since.
    archive.block(assignments[..66].iter().chain(&assignments[..66]).map(missed));
    archive.block([holds(&assignments[0], 0, Some(first.since)), missed(&assignments[66])]);
    assert_eq!(archive.vault().renewal.unwrap().since, first.since);
    archive.block([missed(&assignments[67])]);
    archive.idle(2);
    assert_ne!(archive.vault().renewal.unwrap().keeper, first.keeper);
}

#[test]
fn no_damaged_contents_say_anything_else_of_an_epoch() {
    let mut log =
        Log::new(found(&[(1, 1); 2], Settings { epoch_blocks: 2, crew: 1, ..fixtures::settings() }));
    log.idle(5);
    let (federation, bundle) = (log.genesis.federation(), Bundle::Epoch(Epoch(2)));
    let digest =
        log.tip.registry.vault(Shard(1)).unwrap().digest(bundle, federation.settings.shards).unwrap();
    let contents = Manifest::of_epoch(
        log.sealed(2).leaf,
        log.pool(3).roster().clone(),
        [3, 4].map(|height| log.sealed(height)),
    );
    let said = |contents: Manifest| {
        let catalog = contents
            .check(federation, bundle, digest)
            .ok()
            .filter(|catalog| catalog.check_votes(|_| false).is_ok())?;
        Some((catalog.pool()?.digest(), Vec::from_iter(catalog.headers().map(|sealed| sealed.leaf))))
    };
    let truth = (log.pool(3).digest(), vec![log.sealed(3).leaf, log.sealed(4).leaf]);
    assert_eq!(said(contents.clone()), Some(truth.clone()));
    // Votes may leave out some of a signer's seats and still be a quorum.
    assert!(fixtures::damaged(&contents).filter_map(said).all(|said| said == truth));
}

/// A block store drops the epochs that are safe, and no others.
#[test]
fn an_epoch_that_is_lost_does_not_end_pruning() {
    let [whole, mut holed] = [0, 1].map(|lost| {
        let mut archive = Archive { lost, ..Archive::new(&[(1, 1); 4]) };
        archive.work(400);
        archive
    });
    let unsafe_epochs = |archive: &Archive| Vec::from_iter(archive.registry.safe_epochs().lacking(1..41));
    assert!(whole.registry.archive().archived > Epoch(40) && unsafe_epochs(&whole).is_empty());
    assert_eq!(unsafe_epochs(&holed), [1], "no later epoch counts as archived");
    assert_eq!(holed.registry.archive().archived, Epoch(0));

    // Its seats have come back.
    holed.lost = 0;
    holed.work(2);
    assert!(holed.registry.archive().archived > Epoch(40) && unsafe_epochs(&holed).is_empty());
}

#[test]
fn a_long_run_of_lost_epochs_does_not_end_pruning() {
    let mut archive = Archive { lost: 150, ..Archive::new(&[(1, 1); 4]) };
    archive.work(170 * archive.settings.epoch_blocks);
    let lacking = Vec::from_iter(archive.registry.safe_epochs().lacking(1..166));
    assert_eq!(lacking, Vec::from_iter(1..=150), "the epochs after the run do not count as archived");

    // The seats of the run's last epochs have come back.
    archive.lost = 140;
    archive.work(40);
    assert_eq!(archive.registry.safe_epochs().lacking(1..166).count(), 140);
    assert_eq!(archive.registry.archive().archived, Epoch(0));
}

/// The keepers then have the only copy of that epoch's writes, and whoever would replace them may be lying.
#[test]
fn no_keeper_is_let_go_for_a_snapshot_from_before_an_epoch_that_is_lost() {
    let mut archive = Archive::new(&[(1, 1); 4]);
    let renew = |archive: &mut Archive| {
        while archive.vault().renewal.is_none() {
            archive.work(1);
        }
        let renewal = archive.vault().renewal.unwrap();
        archive.block([(renewal.keeper, Report::Snapshot(renewal.since, Hash::ZERO))]);
        archive.block(archive.serving().iter().map(|assignment| holds(assignment, 0, Some(renewal.since))));
        archive.registry.rebuildable().has(VAULT)
    };
    assert!(renew(&mut archive));
    archive.lost = archive.vault().epochs() + 1;
    archive.work(300);
    assert!(!archive.registry.rebuildable().has(VAULT), "its snapshot leads only to the lost epoch");
    assert_eq!([renew(&mut archive), renew(&mut archive)], [false, true]);
}

impl Archive {
    /// All of the next audit's panel says that these places could not show a piece.
    fn fail_audit(&mut self, accused: Seats) {
        let began = |archive: &Self| archive.vault().audit.map(|(since, _)| since);
        let before = began(self);
        while began(self) == before {
            self.work(1);
        }
        let since = began(self).unwrap();
        self.block(self.serving().iter().map(|it| (it.peer, Report::Faults(since, accused))));
    }

    /// Those of `places` whose holders, other than `but`, have said that they hold the first epoch.
    fn with_first_epoch(&self, places: Seats, but: Option<PeerId>) -> Seats {
        let vault = self.vault();
        let holders = vault.assignments.iter().filter(|it| it.epochs.has(0) && Some(it.peer) != but);
        holders.flat_map(|it| it.places.iter()).collect::<Seats>() & places
    }
}

#[test]
fn the_spares_of_a_holder_that_failed_its_audits_stay_until_it_has_reported_again() {
    let mut archive = Archive::new(&[(1, 1); 4]);
    archive.work(2);
    let wiped = archive.serving().remove(0);
    archive.lost = 1;
    (0..2).for_each(|_| archive.fail_audit(wiped.places));
    archive.block(archive.serving().iter().map(|spare| holds(spare, 1, None)));
    archive.work(80);
    assert_eq!(archive.with_first_epoch(wiped.places, Some(wiped.peer)), wiped.places);
    archive.block([holds(&wiped, 1, None)]);
    archive.work(16);
    assert_eq!(archive.vault().assignments.len(), 4);
}

#[test]
fn a_holder_that_failed_its_audits_is_kept_while_it_may_have_what_its_spares_lack() {
    let mut archive = Archive::new(&[(1, 1); 4]);
    archive.work(2);
    let asleep = archive.serving().remove(0);
    archive.lost = 1;
    (0..2).for_each(|_| archive.fail_audit(asleep.places));
    archive.dead.insert(asleep.peer);
    archive.work(80);
    assert!(archive.vault().assignments.iter().any(|it| it.id() == asleep.id()));
}

#[test]
fn the_only_holder_of_an_old_epoch_is_not_crowded_out_by_later_ones_that_hold_more() {
    let mut archive = Archive::new(&[(1, 1); 4]);
    archive.work(2);
    let first = archive.serving().remove(0);
    for sequence in 0..6 {
        archive.lost = archive.vault().epochs();
        archive.rotate(first.peer, sequence);
        archive.work(24);
    }
    assert_eq!(archive.with_first_epoch(first.places, None), first.places);
}
