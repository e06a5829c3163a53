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

use std::cell::OnceCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::vault::{POSTS_MAX, places};
use super::{Draft, Post, PostId, Vault};
use crate::codec::List;
use crate::seats::{SEATS, Seats};
use crate::{BrokerId, Hash, Header, PeerId, Shard};

pub(super) const WEAK_PLACES_MAX: usize = 30;
/// This many have ten places each on average, which is enough to share the cost of rebuilding a stripe.
const FEW_ARCHIVISTS_MAX: usize = 20;
/// How many places more than its share a broker may have in a vault, and a peer more than twice its share in all.
const EXTRA_PLACES_MAX: usize = 8;
/// How many relieved posts one broker may have for one place.
const RELIEVED_MAX: usize = 3;
/// A place has this many deputies among all brokers, and then as many among those that are present.
const DEPUTIES: u8 = 8;

/// The brokers on a line, each with where its stake ends.
pub(super) type Line = Vec<(u64, BrokerId)>;

/// The broker whose stake covers `point`, which must be on the line.
pub(super) fn owner_of(line: &Line, point: u64) -> BrokerId {
    line[line.partition_point(|(end, _)| *end <= point)].1
}

/// The line of all brokers and of those that are present, each laid when a block first needs it.
#[derive(Default)]
pub(super) struct Lines([OnceCell<Line>; 2]);

/// One vault's places, as the brokers stand in this block.
pub(super) struct Places<'a> {
    pub draft: &'a Draft<'a>,
    pub lines: &'a Lines,
    pub number: Shard,
}

/// What a repair would change. Posts are named by their index.
#[derive(Default, PartialEq)]
struct Repair {
    returning: BTreeSet<usize>,
    spent: BTreeSet<usize>,
    /// Each place that needs an heir, with its broker and those of that broker's peers that can take it.
    vacant: Vec<(usize, BrokerId, Vec<PeerId>)>,
}

impl Draft<'_> {
    pub(super) fn stakes(&self, only_present: bool) -> Line {
        let counts = |id| !only_present || self.registry.present_of(id).next().is_some();
        let brokers = self.registry.brokers().filter(|(id, broker)| broker.stake > 0 && counts(*id));
        let lay = |end: &mut u64, (id, broker): (_, &super::Broker)| {
            *end += u64::from(broker.stake);
            Some((*end, id))
        };
        brokers.scan(0, lay).collect()
    }

    /// One audit may have come while it was restarting.
    pub(super) fn is_up(&self, post: &Post) -> bool {
        post.former.is_none() && self.is_present(post.peer) && !(post.has_failed() && post.faults.1)
    }

    /// A post that has been relieved is not audited, so it stays weak until its last failure is two audits old.
    fn is_weak(&self, post: &Post) -> bool {
        !self.is_up(post)
            || post.is_relieved && (post.has_failed() || post.faults.1)
            || post.stalled.is_some_and(|since| self.height.since(since) > self.settings.archive_patience())
    }

    fn votes(&self, id: PeerId) -> bool {
        self.registry.peer(id).is_some_and(|peer| peer.voter.is_some())
    }

    /// The peers that can take `broker`'s places. Voters come first, since it is seats that are trusted to be there.
    fn takers(&self, broker: BrokerId, shunned: &BTreeSet<PeerId>) -> Vec<PeerId> {
        let able = self.registry.present_of(broker).filter(|id| !shunned.contains(id));
        let (voters, others): (Vec<_>, Vec<_>) = able.partition(|id| self.votes(*id));
        if voters.is_empty() { others } else { voters }
    }
}

impl Places<'_> {
    fn line(&self, only_present: bool) -> &Line {
        self.lines.0[usize::from(only_present)].get_or_init(|| self.draft.stakes(only_present))
    }

    /// The owners of fixed points on the line of stake, one in each two-hundredth of it.
    fn owners(&self) -> List<BrokerId, SEATS> {
        let line = self.line(false);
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
            let line = self.line(turn >= DEPUTIES);
            let lot = Hash::of("deputy", &(self.number, place as u8, turn)).number();
            Some(owner_of(line, lot % line.last()?.0))
        };
        let all = vault.owners.get(place).copied().into_iter().chain((0..2 * DEPUTIES).filter_map(deputy));
        all.filter(|broker| self.draft.registry.present_of(*broker).next().is_some())
    }

    /// Notes for which of its places each post's word counts.
    pub fn count(&self, vault: &mut Vault) {
        let answering = Vec::from_iter((0..SEATS).map(|place| self.brokers(vault, place).next()));
        vault.edit_posts(|post| {
            let counts = post.is_filling() && self.draft.is_present(post.peer);
            let is_own = |place: &usize| counts && answering[*place] == Some(post.broker);
            post.counted = post.places.iter().filter(is_own).collect();
        });
    }

    /// Lets go of each relieved post whose heirs hold all that it does, if a quorum does so without it. A holder
    /// that is present goes only for heirs of the place's owner, or of its own broker, and a voter not for its
    /// own broker's kiosks.
    ///
    /// Until the former epochs have been taken over, its heirs must have sought every block of them, and have each that
    /// it has reported. It may have more than that, so they, and a quorum, must also have heard from it that it has none
    /// that they lack.
    pub fn dismiss_relieved(&self, vault: &mut Vault) {
        let has_taken_over = vault.has_taken_over();
        let is_needed = |old: &&Post| {
            let is_present = self.draft.is_present(old.peer);
            if !old.is_relieved || has_taken_over && old.holdings() == 0 && !(old.may_return && is_present) {
                return !old.is_relieved;
            }
            let has_all = |post: &&Post| {
                post.epochs.has_all(&old.epochs)
                    && (post.has_snapshot || !old.has_snapshot)
                    && (has_taken_over || vault.former.lacks_no_more(post, old))
            };
            let heirs = vault.posts.iter().filter(|post| !post.is_relieved).filter(has_all);
            let mut inherited = Seats::default();
            let is_settled = |heir: &&Post| has_taken_over || vault.former.unsettled(heir, old).count() == 0;
            for heir in heirs.clone().filter(|heir| (heir.places & old.places).count() > 0).filter(is_settled)
            {
                let is_rightful = |place: &usize| match heir.broker == old.broker {
                    _ if !is_present => true,
                    true => self.draft.votes(heir.peer) || !self.draft.votes(old.peer),
                    false => vault.owners.get(*place) == Some(&heir.broker),
                };
                inherited |=
                    heir.places.iter().filter(is_rightful).filter(|_| self.draft.is_up(heir)).collect();
            }
            inherited & old.places != old.places
                || !places(heirs.map(|heir| heir.counted)).is_quorum()
                || !(has_taken_over || vault.has_heard(old))
        };
        vault.posts = List::first_of(vault.posts.iter().filter(is_needed).cloned());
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
        let returned = repair.returning.iter().flat_map(|index| vault.posts[*index].places.iter());
        vault.former.unsettle(returned.chain(repair.vacant.iter().map(|(place, ..)| *place)).collect());
        let mut posts = vault.posts.to_vec();
        for (index, post) in posts.iter_mut().enumerate() {
            if repair.returning.contains(&index) {
                (post.is_relieved, post.may_return) = (false, false);
            } else if repair.spent.contains(&index) {
                (post.is_relieved, post.may_return) = (true, self.draft.is_weak(post));
            }
        }
        let mut heirs = BTreeMap::<_, Seats>::new();
        for (place, broker, peers) in repair.vacant {
            let lot = Hash::of("archive peer", &(last.lot, self.number, place as u8, 0u8)).number();
            *heirs.entry((peers[lot as usize % peers.len()], broker)).or_default() |=
                Seats::from_iter([place]);
        }
        let post = |((peer, broker), places)| Post::new(peer, broker, self.draft.height, places);
        posts.extend(heirs.into_iter().map(post));
        vault.posts = within_bounds(posts, vault);
        self.count(vault);
    }

    fn is_lopsided(&self, vault: &Vault, owners: &[BrokerId]) -> bool {
        let mut extra = BTreeMap::<BrokerId, isize>::new();
        vault.owners.iter().for_each(|broker| *extra.entry(*broker).or_default() += 1);
        owners.iter().for_each(|broker| *extra.entry(*broker).or_default() -= 1);
        extra.values().any(|extra| extra.unsigned_abs() > EXTRA_PLACES_MAX)
            || vault.posts.iter().any(|post| !post.is_relieved && self.is_overloaded(post))
    }

    fn plan(&self, vault: &Vault, is_thorough: bool) -> Repair {
        let (draft, posts) = (self.draft, &vault.posts);
        let is_weak = Vec::from_iter(posts.iter().map(|post| draft.is_weak(post)));
        let weak = posts.iter().zip(&is_weak).filter(|(post, is_weak)| post.is_filling() && **is_weak);
        let mut shunned = BTreeSet::from_iter(weak.map(|(post, _)| post.peer));

        // Each place is due to the broker that answers for it or, if all of that one's peers are weak, to a spare.
        let is_able = |broker: &BrokerId| draft.registry.present_of(*broker).any(|id| !shunned.contains(&id));
        let due = |place| {
            let mut brokers = self.brokers(vault, place);
            let first = brokers.next()?;
            Some(first).filter(is_able).or_else(|| brokers.find(|spare| *spare != first).filter(is_able))
        };
        let due = Vec::from_iter((0..SEATS).map(due));
        let is_astray = |post: &Post| {
            post.places.iter().any(|place| due[place].is_some_and(|broker| broker != post.broker))
                || !draft.votes(post.peer)
                    && draft
                        .registry
                        .present_of(post.broker)
                        .any(|id| draft.votes(id) && !shunned.contains(&id))
        };
        let is_fit = Vec::from_iter(posts.iter().zip(&is_weak).map(|(post, weak)| !weak && !is_astray(post)));
        let serving = || posts.iter().enumerate().filter(|(_, post)| !post.is_relieved);

        // A post that comes back costs no copy, so it waits for nothing.
        let (mut repair, mut returned) = (Repair::default(), Seats::default());
        let mut taken = places(serving().filter(|(index, _)| is_fit[*index]).map(|(_, post)| post.places));
        for (index, post) in
            posts.iter().enumerate().filter(|(index, post)| post.is_relieved && is_fit[*index])
        {
            if (taken & post.places).count() == 0 {
                repair.returning.insert(index);
                returned |= post.places;
                taken |= post.places;
            }
        }

        let must_repair = is_thorough || self.is_held_up(vault) || SEATS - taken.count() >= WEAK_PLACES_MAX;
        let are_few = BTreeSet::from_iter(serving().map(|(_, post)| post.peer)).len() <= FEW_ARCHIVISTS_MAX;
        for (index, post) in serving() {
            let is_revoked = draft.registry.entry(post.peer).is_none();
            let is_due = must_repair || is_revoked || are_few && !is_weak[index];
            if !is_fit[index] && (is_due || (post.places & returned).count() > 0) {
                repair.spent.insert(index);
            } else if self.is_overloaded(post)
                && draft.takers(post.broker, &shunned).iter().any(|id| *id != post.peer)
            {
                repair.spent.insert(index);
                shunned.insert(post.peer);
            }
        }
        let kept = serving().filter(|(index, _)| !repair.spent.contains(index));
        let (taken, mut takers) =
            (places(kept.map(|(_, post)| post.places).chain([returned])), BTreeMap::new());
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

    /// Whether a post's peer has over twice its share of all the places, as the first peers do once others have joined.
    fn is_overloaded(&self, post: &Post) -> bool {
        let Draft { registry, settings, .. } = self.draft;
        let duties = registry.entry(post.peer).into_iter().flat_map(|entry| &entry.duties);
        let load: usize = duties.map(|duty| usize::from(duty.places)).sum();
        load > EXTRA_PLACES_MAX && {
            let total = self.line(true).last().map_or(0, |(end, _)| *end);
            let stake = registry.broker(post.broker).map_or(0, |broker| broker.stake);
            let peers = self.draft.takers(post.broker, &BTreeSet::new()).len() as u128;
            let all = (settings.shards.count() * SEATS) as u128;
            (load - EXTRA_PLACES_MAX) as u128 * u128::from(total) * peers > 2 * all * u128::from(stake)
        }
    }
}

/// Of a broker's relieved posts for one place, only those that hold most are kept, and the one that lacks least of the
/// former epochs, so that a broker which keeps changing its peers uses up no room but its own. Until those epochs have been
/// taken over its oldest is kept too, which may have what none of the later ones could get, and so are its other
/// gleaners, as far as its room goes: that is as many posts as if each place that it owns had its own. Should the list be
/// full all the same, each owner's best of each kind come first.
fn within_bounds(posts: Vec<Post>, vault: &Vault) -> List<Post, POSTS_MAX> {
    let Vault { owners, former, .. } = vault;
    let mut relieved = Vec::from_iter(posts.iter().filter(|post| post.is_relieved));
    let room = POSTS_MAX - (posts.len() - relieved.len());
    relieved.sort_by_key(|post| Reverse(post.holdings()));
    let mut best = first_of_each_place(&relieved, |post| Some(former.lacked_by(post)?.count.into()));
    let has_taken_over = vault.has_taken_over();
    if !has_taken_over {
        best.extend(first_of_each_place(&relieved, |post| Some(post.since.0)));
    }
    let (mut depths, mut ranked) = (BTreeMap::<_, usize>::new(), Vec::new());
    let (mut spare, mut gleaners) = (BTreeMap::<BrokerId, usize>::new(), Vec::new());
    owners.iter().for_each(|owner| *spare.entry(*owner).or_default() += RELIEVED_MAX);
    let mut take_room = |broker| {
        let left = spare.entry(broker).or_default();
        std::mem::replace(left, left.saturating_sub(1)) > 0
    };
    for post in relieved {
        let deepen = |place| {
            let depth = depths.entry((post.broker, place)).or_default();
            *depth += 1;
            *depth
        };
        let depth = post.places.iter().map(deepen).min().filter(|depth| *depth <= RELIEVED_MAX);
        let depth = if best.contains(&(post.peer, post.since)) { Some(1) } else { depth };
        let is_lent = post.places.iter().all(|place| owners.get(place) != Some(&post.broker));
        if let Some(depth) = depth {
            take_room(post.broker);
            ranked.push(((depth, is_lent), post.id()));
        } else if let Some(lacks) = former.lacked_by(post).filter(|_| !has_taken_over) {
            gleaners.push((lacks.count, post.since, post.peer, post.broker, is_lent));
        }
    }
    gleaners.sort_unstable();
    for (_, since, peer, broker, is_lent) in gleaners {
        ranked.extend(take_room(broker).then_some(((RELIEVED_MAX + 1, is_lent), (peer, since))));
    }
    ranked.sort_by_key(|(rank, _)| *rank);
    let kept = BTreeSet::from_iter(ranked.into_iter().take(room).map(|(_, post)| post));
    List::first_of(
        posts.into_iter().filter(|post| !post.is_relieved || kept.contains(&(post.peer, post.since))),
    )
}

/// Each broker's post of the lowest `rank` for each place, among those that have one.
fn first_of_each_place(posts: &[&Post], rank: impl Fn(&Post) -> Option<u64>) -> BTreeSet<PostId> {
    let mut ranked = Vec::from_iter(posts.iter().filter_map(|post| Some((rank(post)?, *post))));
    ranked.sort_by_key(|(rank, _)| *rank);
    let mut covered = BTreeMap::<BrokerId, Seats>::new();
    ranked.retain(|(_, post)| {
        let covered = covered.entry(post.broker).or_default();
        let is_first = *covered & post.places != post.places;
        *covered |= post.places;
        is_first
    });
    ranked.into_iter().map(|(_, post)| post.id()).collect()
}
