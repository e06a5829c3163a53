//! Who holds each of a vault's places, and when a holder may free its pieces. No peer has a say in it.
//!
//! The log cannot see a disk, so these rules hold whatever anyone claims. A place belongs to a broker, by its stake.
//! While that broker has no peer present, a fixed deputy stands in. Only the word of a place's broker, or of that
//! deputy, counts towards a quorum, so neither an accusation nor a full disk makes a liar's word count for more.
//! A holder that is present but weak gets a spare beside it, keeps what it has, and takes its places back when it can.
//!
//! Repair waits until 30 places are weak: most absences end before that, and each stripe is then rebuilt once for
//! all 30. But a revoked peer never returns, and is replaced at once. Where each archivist has many places, a broker that
//! returns has its places back at once. Nor does a vault wait while it is short of a quorum.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::stake_line::{Line, Lines, owner_of};
use super::vault::{ASSIGNMENTS_MAX, WEAK_PLACES_MAX, places};
use super::{Assignment, AssignmentId, Broker, NextRegistry, Vault};
use crate::codec::List;
use crate::seats::{SEATS, Seats};
use crate::{BrokerId, Hash, Header, PeerId, Protocol, Rule, Shard};

/// This many have ten places each on average, which is enough to share the cost of rebuilding a stripe.
const FEW_ARCHIVISTS_MAX: usize = 20;
/// How many places more than its share a broker may have in a vault, and a peer more than twice its share in all.
const EXTRA_PLACES_MAX: usize = 8;
/// How many draining assignments one broker may have for one place.
const DRAINING_MAX: usize = 3;
/// A place has this many deputies among all brokers, and then as many among those that are present.
const DEPUTIES: u8 = 8;

/// One vault's places, as the brokers stand in this block.
pub(super) struct Places<'a> {
    pub draft: &'a NextRegistry<'a>,
    pub number: Shard,
}

/// A broker's places go to its peers of the highest rank. Voters come first, since it is seats that are trusted to be there.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    NoVote,
    /// Version 2 ranks these with the regular voters.
    Standby,
    Regular,
}

/// What a repair would change. Assignments are named by their index.
#[derive(Default, PartialEq)]
struct Repair {
    returning: BTreeSet<usize>,
    spent: BTreeSet<usize>,
    /// Each place that needs a successor, with its broker and those of that broker's peers that can take it.
    vacant: Vec<(usize, BrokerId, Vec<PeerId>)>,
}

impl NextRegistry<'_> {
    /// Forgets outdated lines. A block calls this after its last change to a broker or to who is present.
    pub(super) fn renew_lines(&mut self) {
        let brokers = Some(self.registry.brokers_root());
        if self.registry.index.lines.brokers != brokers {
            self.registry.index.lines = Arc::new(Lines { brokers, ..Lines::default() });
        }
    }

    pub(super) fn stakes(&self, only_present: bool) -> &Line {
        let lines = &self.registry.index.lines;
        assert_eq!(lines.brokers, Some(self.registry.brokers_root()), "the lines of stake are outdated");
        lines.laid[usize::from(only_present)].get_or_init(|| {
            let counts = |id| !only_present || self.registry.present_of(id).next().is_some();
            let brokers = self.registry.brokers().filter(|(id, broker)| broker.stake > 0 && counts(*id));
            let lay = |end: &mut u64, (id, broker): (_, &Broker)| {
                *end += u64::from(broker.stake);
                Some((*end, id))
            };
            brokers.scan(0, lay).collect()
        })
    }

    pub(super) fn is_up(&self, assignment: &Assignment) -> bool {
        assignment.former.is_none() && self.is_present(assignment.peer) && !assignment.has_failed_twice()
    }

    /// An assignment that has begun draining is not audited, so it stays weak until its last failure is two audits old.
    fn is_weak(&self, assignment: &Assignment) -> bool {
        !self.is_up(assignment)
            || assignment.is_draining && (assignment.has_failed() || assignment.faults.1)
            || assignment
                .stalled
                .is_some_and(|since| self.height.since(since) > self.settings.archive_patience())
    }

    fn rank(&self, id: PeerId) -> Rank {
        match self.registry.peer(id).filter(|peer| peer.voter.is_some()) {
            None => Rank::NoVote,
            Some(peer)
                if self.protocol().has(Rule::OfficesKeepData)
                    && self.registry.is_standby(peer.broker, id) =>
            {
                Rank::Standby
            }
            Some(_) => Rank::Regular,
        }
    }

    /// The peers that can take `broker`'s places.
    fn takers(&self, broker: BrokerId, shunned: &BTreeSet<PeerId>) -> Vec<PeerId> {
        let able = self.registry.present_of(broker).filter(|id| !shunned.contains(id));
        let able = Vec::from_iter(able.map(|id| (self.rank(id), id)));
        let highest = able.iter().map(|(rank, _)| *rank).max();
        able.into_iter().filter(|(rank, _)| Some(*rank) == highest).map(|(_, id)| id).collect()
    }
}

impl Places<'_> {
    /// The owners of fixed points on the line of stake, one in each two-hundredth of it.
    fn owners(&self) -> List<BrokerId, SEATS> {
        let line = self.draft.stakes(false);
        let owner = |place: usize| {
            let (total, part) = (line.last()?.0, ((place + usize::from(self.number.0)) % SEATS) as u64);
            let within = Hash::of("place", &(self.number, place as u8)).number() % total;
            Some(owner_of(line, (part * total + within) / SEATS as u64))
        };
        List::first_of((0..SEATS).filter_map(owner))
    }

    /// The brokers that are present, of a place's owner and its deputies. The first answers for the place. Were they
    /// drawn afresh each time, liars who never leave would in the end have all the places.
    fn brokers(&self, vault: &Vault, place: usize) -> impl Iterator<Item = BrokerId> {
        let deputy = move |turn: u8| {
            let line = self.draft.stakes(turn >= DEPUTIES);
            let lot = Hash::of("deputy", &(self.number, place as u8, turn)).number();
            Some(owner_of(line, lot % line.last()?.0))
        };
        let all = vault.owners.get(place).copied().into_iter().chain((0..2 * DEPUTIES).filter_map(deputy));
        all.filter(|broker| self.draft.registry.present_of(*broker).next().is_some())
    }

    /// Notes for which of its places each assignment's word counts.
    pub fn count(&self, vault: &mut Vault) {
        let answering = Vec::from_iter((0..SEATS).map(|place| self.brokers(vault, place).next()));
        vault.edit_assignments(|assignment| {
            let counts = assignment.is_filling() && self.draft.is_present(assignment.peer);
            let is_own = |place: &usize| counts && answering[*place] == Some(assignment.broker);
            assignment.counted = assignment.places.iter().filter(is_own).collect();
        });
    }

    /// Lets go of each draining assignment whose successors hold all that it does, if a quorum does so without it. A
    /// holder that is present goes only for successors of the place's owner, or of its own broker, and then not for
    /// those of a lower [`Rank`].
    ///
    /// Until the pre-recovery epochs have been taken over, its successors must have sought every block of them, and have
    /// each that it has reported. It may have more than that, so they, and a quorum, must also have heard from it that
    /// it has none that they lack.
    pub fn dismiss_draining(&self, vault: &mut Vault) {
        let has_taken_over = vault.has_taken_over();
        let is_needed = |old: &&Assignment| {
            let is_present = self.draft.is_present(old.peer);
            if !old.is_draining || has_taken_over && old.holdings() == 0 && !(old.may_return && is_present) {
                return !old.is_draining;
            }
            let has_all = |assignment: &&Assignment| {
                assignment.has_all_of(old) && (has_taken_over || vault.former.lacks_no_more(assignment, old))
            };
            let successors =
                vault.assignments.iter().filter(|assignment| !assignment.is_draining).filter(has_all);
            let mut inherited = Seats::default();
            let is_settled = |successor: &&Assignment| {
                has_taken_over || vault.former.unsettled(successor, old).count() == 0
            };
            for successor in successors
                .clone()
                .filter(|successor| (successor.places & old.places).count() > 0)
                .filter(is_settled)
            {
                let is_rightful = |place: &usize| match successor.broker == old.broker {
                    _ if !is_present => true,
                    true => self.draft.rank(successor.peer) >= self.draft.rank(old.peer),
                    false => vault.owners.get(*place) == Some(&successor.broker),
                };
                inherited |= successor
                    .places
                    .iter()
                    .filter(is_rightful)
                    .filter(|_| self.draft.is_up(successor))
                    .collect();
            }
            inherited & old.places != old.places
                || !places(successors.map(|successor| successor.counted)).is_quorum()
                || !(has_taken_over || vault.has_heard(old))
        };
        vault.assignments = List::first_of(vault.assignments.iter().filter(is_needed).cloned());
    }

    /// A change of stake moves every point on the line, so a vault takes up the new owners only when it needs repair
    /// anyway, or someone has far too many places. It then takes them all at once, or those who never leave would
    /// gather the places of every line in turn.
    pub fn repair(&self, vault: &mut Vault, last: &Header) {
        let (owners, mut repair) = (self.owners(), self.plan(vault, false));
        if owners != vault.owners && (repair != Repair::default() || self.is_lopsided(vault, &owners)) {
            vault.owners = owners;
            repair = self.plan(vault, true);
        }
        if repair == Repair::default() {
            return;
        }
        let returned = repair.returning.iter().flat_map(|index| vault.assignments[*index].places.iter());
        vault.former.unsettle(returned.chain(repair.vacant.iter().map(|(place, ..)| *place)).collect());
        let mut assignments = vault.assignments.to_vec();
        for (index, assignment) in assignments.iter_mut().enumerate() {
            if repair.returning.contains(&index) {
                (assignment.is_draining, assignment.may_return) = (false, false);
            } else if repair.spent.contains(&index) {
                (assignment.is_draining, assignment.may_return) = (true, self.draft.is_weak(assignment));
            }
        }
        let mut successors = BTreeMap::<_, Seats>::new();
        for (place, broker, peers) in repair.vacant {
            let lot = Hash::of("archive peer", &(last.lot, self.number, place as u8, 0u8)).number();
            *successors.entry((peers[lot as usize % peers.len()], broker)).or_default() |=
                Seats::from_iter([place]);
        }
        let assignment = |((peer, broker), places)| Assignment::new(peer, broker, self.draft.height, places);
        assignments.extend(successors.into_iter().map(assignment));
        vault.assignments = within_bounds(assignments, vault, self.draft.protocol());
        self.count(vault);
    }

    fn is_lopsided(&self, vault: &Vault, owners: &[BrokerId]) -> bool {
        let mut extra = BTreeMap::<BrokerId, isize>::new();
        vault.owners.iter().for_each(|broker| *extra.entry(*broker).or_default() += 1);
        owners.iter().for_each(|broker| *extra.entry(*broker).or_default() -= 1);
        extra.values().any(|extra| extra.unsigned_abs() > EXTRA_PLACES_MAX)
            || vault
                .assignments
                .iter()
                .any(|assignment| !assignment.is_draining && self.is_overloaded(assignment))
    }

    fn plan(&self, vault: &Vault, is_thorough: bool) -> Repair {
        let (draft, assignments) = (self.draft, &vault.assignments);
        let is_weak = Vec::from_iter(assignments.iter().map(|assignment| draft.is_weak(assignment)));
        let weak = assignments
            .iter()
            .zip(&is_weak)
            .filter(|(assignment, is_weak)| assignment.is_filling() && **is_weak);
        let mut shunned = BTreeSet::from_iter(weak.map(|(assignment, _)| assignment.peer));

        // Each place is due to the broker that answers for it or, if all of that one's peers are weak, to a spare.
        let is_able = |broker: &BrokerId| draft.registry.present_of(*broker).any(|id| !shunned.contains(&id));
        let due = |place| {
            let mut brokers = self.brokers(vault, place);
            let first = brokers.next()?;
            Some(first).filter(is_able).or_else(|| brokers.find(|spare| *spare != first).filter(is_able))
        };
        let due = Vec::from_iter((0..SEATS).map(due));
        let is_astray = |assignment: &Assignment| {
            let rank = draft.rank(assignment.peer);
            assignment.places.iter().any(|place| due[place].is_some_and(|broker| broker != assignment.broker))
                || rank < Rank::Regular
                    && draft
                        .registry
                        .present_of(assignment.broker)
                        .any(|id| draft.rank(id) > rank && !shunned.contains(&id))
        };
        let is_fit = Vec::from_iter(
            assignments.iter().zip(&is_weak).map(|(assignment, weak)| !weak && !is_astray(assignment)),
        );
        let serving = || assignments.iter().enumerate().filter(|(_, assignment)| !assignment.is_draining);

        // An assignment that comes back costs no copy, so it waits for nothing.
        let (mut repair, mut returned) = (Repair::default(), Seats::default());
        let mut taken =
            places(serving().filter(|(index, _)| is_fit[*index]).map(|(_, assignment)| assignment.places));
        for (index, assignment) in assignments
            .iter()
            .enumerate()
            .filter(|(index, assignment)| assignment.is_draining && is_fit[*index])
        {
            if (taken & assignment.places).count() == 0 {
                repair.returning.insert(index);
                returned |= assignment.places;
                taken |= assignment.places;
            }
        }

        let must_repair = is_thorough || self.is_held_up(vault) || SEATS - taken.count() >= WEAK_PLACES_MAX;
        let are_few =
            BTreeSet::from_iter(serving().map(|(_, assignment)| assignment.peer)).len() <= FEW_ARCHIVISTS_MAX;
        for (index, assignment) in serving() {
            let is_revoked = draft.registry.entry(assignment.peer).is_none();
            let is_due = must_repair || is_revoked || are_few && !is_weak[index];
            if !is_fit[index] && (is_due || (assignment.places & returned).count() > 0) {
                repair.spent.insert(index);
            } else if self.is_overloaded(assignment)
                && draft.takers(assignment.broker, &shunned).iter().any(|id| *id != assignment.peer)
            {
                repair.spent.insert(index);
                shunned.insert(assignment.peer);
            }
        }
        let kept = serving().filter(|(index, _)| !repair.spent.contains(index));
        let (taken, mut takers) =
            (places(kept.map(|(_, assignment)| assignment.places).chain([returned])), BTreeMap::new());
        for (place, broker) in
            (0..SEATS).filter(|place| !taken.contains(*place)).filter_map(|place| Some((place, due[place]?)))
        {
            let peers = takers.entry(broker).or_insert_with(|| draft.takers(broker, &shunned));
            repair.vacant.extend((!peers.is_empty()).then(|| (place, broker, peers.clone())));
        }
        repair
    }

    /// Whether the vault is short of a quorum for something. Liars can keep their own places from counting, so a few
    /// more that are weak may be enough for that.
    fn is_held_up(&self, vault: &Vault) -> bool {
        self.draft.is_overdue(self.number, vault)
            || vault.lapses > 0
            || vault.snapshot.is_some() && !vault.is_snapshot_held()
    }

    /// Whether an assignment's peer has over twice its share of all the places, as the first peers do once others have
    /// joined.
    fn is_overloaded(&self, assignment: &Assignment) -> bool {
        let NextRegistry { registry, settings, .. } = self.draft;
        let duties = registry.entry(assignment.peer).into_iter().flat_map(|entry| &entry.duties);
        let load: usize = duties.map(|duty| usize::from(duty.places)).sum();
        load > EXTRA_PLACES_MAX && {
            let total = self.draft.stakes(true).last().map_or(0, |(end, _)| *end);
            let stake = registry.broker(assignment.broker).map_or(0, |broker| broker.stake);
            let peers = self.draft.takers(assignment.broker, &BTreeSet::new()).len() as u128;
            let all = (settings.shards.count() * SEATS) as u128;
            (load - EXTRA_PLACES_MAX) as u128 * u128::from(total) * peers > 2 * all * u128::from(stake)
        }
    }
}

/// Of a broker's draining assignments for one place, only those that hold most are kept, and the one that lacks least of
/// the pre-recovery epochs, so that a broker which keeps changing its peers uses up no room but its own. Until those epochs
/// have been taken over its oldest is kept too, which may have what none of the later ones could get, and so are its other
/// partial repairers, as far as its room goes: that is as many assignments as if each place that it owns had its own.
/// Should the list be full all the same, each owner's best of each kind come first.
///
/// Those that hold most may lack an old epoch that they could not get. So version 3 also keeps the one that goes furthest back
/// and, as far as the room goes, each that may hold something which those before it do not.
fn within_bounds(
    assignments: Vec<Assignment>,
    vault: &Vault,
    protocol: Protocol,
) -> List<Assignment, ASSIGNMENTS_MAX> {
    let Vault { owners, former, .. } = vault;
    let mut draining = Vec::from_iter(assignments.iter().filter(|assignment| assignment.is_draining));
    let room = ASSIGNMENTS_MAX - (assignments.len() - draining.len());
    draining.sort_by_key(|assignment| Reverse(assignment.holdings()));
    let mut best =
        first_of_each_place(&draining, |assignment| Some(former.lacked_by(assignment)?.count.into()));
    let has_taken_over = vault.has_taken_over();
    if !has_taken_over {
        best.extend(first_of_each_place(&draining, |assignment| Some(assignment.since.0)));
    }
    if protocol.has(Rule::LastCopiesStay) {
        let oldest =
            |it: &Assignment| Some(it.at_most().0.stretches(0..u32::MAX, true).first()?.start.into());
        best.extend(first_of_each_place(&draining, oldest));
    }
    let is_irreplaceable = |old: &Assignment, before: &[&Assignment]| {
        let heirs = before.iter().filter(|it| it.broker == old.broker && it.has_all_of(old));
        old.holdings() > 0 && places(heirs.map(|it| it.places)) & old.places != old.places
    };
    let (mut depths, mut ranked) = (BTreeMap::<_, usize>::new(), Vec::new());
    let (mut spare, mut others) = (BTreeMap::<BrokerId, usize>::new(), Vec::new());
    owners.iter().for_each(|owner| *spare.entry(*owner).or_default() += DRAINING_MAX);
    let mut take_room = |broker| {
        let left = spare.entry(broker).or_default();
        std::mem::replace(left, left.saturating_sub(1)) > 0
    };
    for (nth, assignment) in draining.iter().enumerate() {
        let deepen = |place| {
            let depth = depths.entry((assignment.broker, place)).or_default();
            *depth += 1;
            *depth
        };
        let depth = assignment.places.iter().map(deepen).min().filter(|depth| *depth <= DRAINING_MAX);
        let depth = if best.contains(&(assignment.peer, assignment.since)) { Some(1) } else { depth };
        let is_lent = assignment.places.iter().all(|place| owners.get(place) != Some(&assignment.broker));
        if let Some(depth) = depth {
            take_room(assignment.broker);
            ranked.push(((depth, is_lent), assignment.id()));
        } else if let Some(lacks) = former.lacked_by(assignment).filter(|_| !has_taken_over) {
            others.push((lacks.count, assignment.since, assignment.peer, assignment.broker, is_lent));
        } else if protocol.has(Rule::LastCopiesStay) && is_irreplaceable(assignment, &draining[..nth]) {
            others.push((u32::MAX, assignment.since, assignment.peer, assignment.broker, is_lent));
        }
    }
    others.sort_unstable();
    for (_, since, peer, broker, is_lent) in others {
        ranked.extend(take_room(broker).then_some(((DRAINING_MAX + 1, is_lent), (peer, since))));
    }
    ranked.sort_by_key(|(rank, _)| *rank);
    let kept = BTreeSet::from_iter(ranked.into_iter().take(room).map(|(_, assignment)| assignment));
    List::first_of(
        assignments.into_iter().filter(|assignment| {
            !assignment.is_draining || kept.contains(&(assignment.peer, assignment.since))
        }),
    )
}

/// Each broker's assignment of the lowest `rank` for each place, among those that have one.
fn first_of_each_place(
    assignments: &[&Assignment],
    rank: impl Fn(&Assignment) -> Option<u64>,
) -> BTreeSet<AssignmentId> {
    let mut ranked =
        Vec::from_iter(assignments.iter().filter_map(|assignment| Some((rank(assignment)?, *assignment))));
    ranked.sort_by_key(|(rank, _)| *rank);
    let mut covered = BTreeMap::<BrokerId, Seats>::new();
    ranked.retain(|(_, assignment)| {
        let covered = covered.entry(assignment.broker).or_default();
        let is_first = *covered & assignment.places != assignment.places;
        *covered |= assignment.places;
        is_first
    });
    ranked.into_iter().map(|(_, assignment)| assignment.id()).collect()
}
