//! An epoch's pool: a crew for each seat, drawn by stake.
//!
//! The stake is laid on a line and cut into 200 equal parts, and each seat's crew is drawn from its own part.
//! So a broker's share of the seats barely varies, which gives better odds than 200 draws from the whole line.
//! Nor does a large peer's: each voter has as many whole parts' length of its broker's stretch as it is due, and only
//! the rest goes by lot. Otherwise a few dead peers with a quarter of the stake would now and then hold 67 seats.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::bls::VotingKey;
use crate::codec::List;
use crate::registry::{Attendance, Name, Peer, Registry, Stake};
use crate::seats::{SEATS, Seats, spread};
use crate::verified::Verified;
use crate::version::{Outdated, extended};
use crate::{
    BadProof, BrokerId, Contact, Epoch, Federation, Hash, Header, Height, PeerId, PeerKey, Protocol,
};

/// Enough to share 40,000 transactions a second, and few enough for a leader to hear from all in each round.
const PRESENT_BATCHERS_MAX: usize = 64;
/// If only the present took transactions, censors who had made everyone else absent could keep them so.
const ABSENT_BATCHERS_MAX: usize = 16;

/// How many seats a keeper may choose among, to be fed every block.
pub const FEEDING_SEATS: usize = 3;

/// How many members hold a [term](crate::terms) at once.
pub const LEADERS: usize = 9;

/// A peer's place in a roster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct MemberId(pub u16);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Member {
    /// Its number in the registry, which outlasts its name and its keys. Empty seats have none.
    pub peer: Option<PeerId>,
    pub name: Name,
    pub contact: Contact,
    pub broker: BrokerId,
    pub voting: VotingKey,
    pub may_lead: bool,
    /// Whether it was known to be present when the pool was drawn. If not, it is kept only so that the draw spans
    /// enough of the stake: it votes and may lead, but no round should count on it to batch, relay or collect.
    pub is_present: bool,
}

/// The terms that a roster takes over from the epoch before.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Incumbents {
    /// The leaders of the epoch's first rounds, from the oldest position to the newest. They need be in no crew.
    pub leaders: List<MemberId, LEADERS>,
    /// How many of the next reviews turn the oldest position over.
    pub early_ends: u8,
}

/// A pool as it is sent and stored.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Roster {
    pub epoch: Epoch,
    pub seed: Hash,
    /// Neighbours here are far apart on the line of stake, so the first few belong to different brokers.
    /// Those that are present come before all that are not. An incumbent leader is a member though it be in no crew.
    pub members: List<Member, { SEATS * Self::CREW_MAX + LEADERS }>,
    /// Every seat's first candidate, then every seat's second, and so on.
    pub crews: List<MemberId, { SEATS * Self::CREW_MAX }>,
    /// As it was in the registry that this pool was drawn from.
    pub attendance: Attendance,
    /// The version of the rules for the epoch's blocks, and the height of the log's first block under that version.
    pub protocol: Protocol,
    pub protocol_since: Height,
    /// Version 1 has none.
    pub incumbents: Incumbents,
}

extended!(Roster { epoch, seed, members, crews, attendance } + { protocol, protocol_since, incumbents });

/// A roster that was drawn here, or that a certified header names.
#[derive(Debug)]
pub struct Pool {
    federation: Federation,
    roster: Roster,
    digest: Hash,
    ids: HashMap<PeerKey, MemberId>,
    /// Each member's places in crews.
    stakes: Vec<u16>,
    batchers: Vec<MemberId>,
    batchers_by_stake: Vec<MemberId>,
    pub(crate) verified: Verified,
}

impl Member {
    /// There is none for a peer that cannot vote, or cannot be reached. A broker may enrol either.
    fn of(registry: &Registry, peer: &Peer, may_lead: bool, is_present: bool) -> Option<Self> {
        Some(Self {
            peer: registry.find(&peer.key).map(|(id, _)| id),
            name: peer.name.clone(),
            contact: peer.contact()?,
            broker: peer.broker,
            voting: peer.voter.as_ref()?.key.clone(),
            may_lead,
            is_present,
        })
    }

    /// Holds the seats of a broker that has no voter left to reach. Its key is a hash, so no one has the secret.
    fn empty(broker: BrokerId) -> Self {
        Self {
            peer: None,
            name: format!("the empty seats of broker {broker}").parse().expect("it is short"),
            contact: Contact {
                key: PeerKey(Hash::of("empty seats", &broker).0),
                address: Default::default(),
            },
            broker,
            voting: VotingKey::none(),
            may_lead: false,
            is_present: false,
        }
    }

    /// Whether it only stands for seats that no one can fill.
    pub fn is_empty(&self) -> bool {
        *self.voting.bytes() == [0; 96]
    }
}

impl Roster {
    pub const CREW_MAX: usize = 5;

    /// What a header names it by.
    pub fn digest(&self) -> Hash {
        Hash::of("pool", self)
    }

    fn by_stake(&self, turn: usize) -> MemberId {
        let layer = turn / SEATS % (self.crews.len() / SEATS);
        self.crews[layer * SEATS + spread(turn)]
    }

    /// The holders of the first places in crews, up to the place that would make one batcher too many. Those are spread
    /// evenly over the line of stake, so splitting a stake among many voters wins no more of them.
    fn batchers_by_stake(&self) -> Vec<MemberId> {
        let mut places = [BTreeMap::<MemberId, usize>::new(), BTreeMap::new()];
        for id in (0..self.crews.len()).map(|turn| self.by_stake(turn)) {
            let member = &self.members[usize::from(id.0)];
            let most = if member.is_present { PRESENT_BATCHERS_MAX } else { ABSENT_BATCHERS_MAX };
            let places = &mut places[usize::from(!member.is_present)];
            match places.len() < most || places.contains_key(&id) {
                true if !member.is_empty() => *places.entry(id).or_default() += 1,
                false if member.is_present => break,
                _ => {}
            }
        }
        let mut all = Vec::from_iter(
            places.into_iter().flatten().flat_map(|(id, count)| std::iter::repeat_n(id, count)),
        );
        all.sort_unstable();
        all
    }
}

impl Pool {
    /// Draws `epoch`'s pool, unless no one can vote. The brokers in `benched` may not lead, in that order and up to
    /// a third of the stake. The absent may, or a censor of heartbeats would lead every round and no one could return.
    pub fn draw(
        federation: Federation,
        epoch: Epoch,
        seed: Hash,
        registry: &Registry,
        benched: &[BrokerId],
    ) -> Option<Arc<Self>> {
        let (mut line, attendance) = registry.line_and_attendance();
        line.sort_by_cached_key(|each| Hash::of("line", &(seed, each.broker)));
        let total =
            Some(line.iter().map(|each| u64::from(each.stake)).sum::<u64>()).filter(|total| *total > 0)?;
        let stakes: HashMap<_, _> = line.iter().map(|each| (each.broker, u64::from(each.stake))).collect();
        let mut room = total / 3;
        let mut fits = |broker: &BrokerId| {
            stakes.get(broker).and_then(|stake| room.checked_sub(*stake)).map(|left| room = left).is_some()
        };
        let benched: Vec<_> = benched.iter().copied().filter(|broker| fits(broker)).collect();

        // The line is stretched 200 times, so that each seat's part is exactly `total` long.
        let mut end = 0;
        let ends: Vec<u64> = (line.iter())
            .map(|each| {
                end += u64::from(each.stake) * SEATS as u64;
                end
            })
            .collect();
        let draw = |place: usize| {
            let (layer, seat) = (place / SEATS, spread(place));
            let lot = |what| Hash::of(what, &(seed, layer as u8, seat as u8)).number();
            let point = seat as u64 * total + lot("stake") % total;
            let nth = ends.partition_point(|end| *end <= point);
            let Stake { stake, voters, .. } = &line[nth];
            let (stretch, count) = (u64::from(*stake) * SEATS as u64, voters.len().max(1) as u64);
            let (along, own) = (point + stretch - ends[nth], stretch / count / total * total);
            let turn = if along < own * count { along / own } else { lot("peer") % count };
            (layer * SEATS + seat, voters.get(turn as usize), &line[nth])
        };
        let mut drawn = Vec::from_iter((0..SEATS * usize::from(federation.settings.crew)).map(draw));
        drawn.sort_by_key(|(.., stake)| !stake.is_present());

        let (mut members, mut ids, mut crews) = (Vec::new(), HashMap::new(), vec![MemberId(0); drawn.len()]);
        for (place, peer, stake @ Stake { broker, .. }) in drawn {
            let of = |peer: &&Peer| Member::of(registry, peer, !benched.contains(broker), stake.is_present());
            let member = peer.and_then(of).unwrap_or_else(|| Member::empty(*broker));
            crews[place] = *ids.entry((broker, member.contact.key)).or_insert_with(|| {
                members.push(member);
                MemberId(members.len() as u16 - 1)
            });
        }
        if members.iter().all(Member::is_empty) {
            return None;
        }
        let (members, crews) = (List::first_of(members), List::first_of(crews));
        let (protocol, protocol_since) = registry.protocol_drawn();
        let incumbents = Incumbents::default();
        Some(Self::new(
            federation,
            Roster { epoch, seed, members, crews, attendance, protocol, protocol_since, incumbents },
        ))
    }

    /// This newly drawn pool, with the `incumbents` of the pool `before`. A leader stays only if it is a present voter
    /// with stake, both in the registry that this pool was drawn from and in the `latest`. The crews are unchanged.
    pub fn with_incumbents(
        &self,
        (before, incumbents): (&Self, Incumbents),
        drawn_from: &Registry,
        latest: &Registry,
    ) -> Arc<Self> {
        let as_voter = |registry: &Registry, old: &Member| {
            let stake = registry.stake_of(old.broker).filter(Stake::is_present)?;
            Member::of(registry, stake.voters.iter().find(|peer| peer.key == old.contact.key)?, true, true)
        };
        let staying = (incumbents.leaders.iter().map(|id| before.member(*id)))
            .filter_map(|old| as_voter(latest, old).and(as_voter(drawn_from, old)));
        let present = self.roster.members.partition_point(|member| member.is_present);
        let (mut members, mut leaders) = (self.roster.members[..present].to_vec(), Vec::new());
        for leader in staying {
            let index = members.iter().position(|member| member.contact.key == leader.contact.key);
            leaders.push(MemberId(index.unwrap_or(members.len()) as u16));
            members.extend(index.is_none().then_some(leader));
        }
        let added = (members.len() - present) as u16;
        members.extend_from_slice(&self.roster.members[present..]);
        let renumbered =
            |id: &MemberId| if usize::from(id.0) < present { *id } else { MemberId(id.0 + added) };
        let roster = Roster {
            members: List::new(members).expect("a roster has room for its leaders"),
            crews: List::first_of(self.roster.crews.iter().map(renumbered)),
            incumbents: Incumbents { leaders: List::first_of(leaders), ..incumbents },
            ..self.roster
        };
        Self::new(self.federation, roster)
    }

    /// The same crews for another epoch, when `registry` has no one to draw.
    pub fn again(&self, seed: Hash, registry: &Registry) -> Arc<Self> {
        let (epoch, (protocol, protocol_since)) = (self.epoch().next(), registry.protocol_drawn());
        let (incumbents, roster) = (Incumbents::default(), self.roster.clone());
        Self::new(self.federation, Roster { epoch, seed, protocol, protocol_since, incumbents, ..roster })
    }

    /// Accepts the roster that `header` names as the next. The header may be a liar's own, and so may name a roster
    /// that no draw could make.
    pub(crate) fn named_by(
        federation: Federation,
        roster: Roster,
        header: &Header,
    ) -> Result<Arc<Self>, BadProof> {
        let pool = Self::of_any(federation, roster)?;
        BadProof::unless(header.next_pool == Some(pool.digest), "the log names another pool").map(|()| pool)
    }

    /// Checks only that the roster fills every seat, and names only its own members.
    pub(crate) fn of_any(federation: Federation, roster: Roster) -> Result<Arc<Self>, BadProof> {
        let is_member = |id: &MemberId| usize::from(id.0) < roster.members.len();
        BadProof::unless(
            roster.crews.len() >= SEATS && roster.crews.iter().all(is_member),
            "a seat has no crew",
        )?;
        BadProof::unless(roster.incumbents.leaders.iter().all(is_member), "a leader is no member")?;
        Ok(Self::new(federation, roster))
    }

    fn new(federation: Federation, roster: Roster) -> Arc<Self> {
        let ids = roster.members.iter().map(|member| member.contact.key).zip((0..).map(MemberId)).collect();
        let (batchers_by_stake, mut stakes) = (roster.batchers_by_stake(), vec![0; roster.members.len()]);
        roster.crews.iter().for_each(|id| stakes[usize::from(id.0)] += 1);
        let mut batchers = batchers_by_stake.clone();
        batchers.dedup();
        Arc::new(Self {
            federation,
            digest: roster.digest(),
            roster,
            ids,
            stakes,
            batchers,
            batchers_by_stake,
            verified: Verified::default(),
        })
    }

    pub fn federation(&self) -> Federation {
        self.federation
    }

    pub fn epoch(&self) -> Epoch {
        self.roster.epoch
    }

    /// The version of the rules for this pool's blocks.
    pub fn protocol(&self) -> Protocol {
        self.roster.protocol
    }

    /// The height of the first block under that version, or 0 if the log was founded on it.
    pub fn protocol_since(&self) -> Height {
        self.roster.protocol_since
    }

    /// Fails unless this program can decide and check this pool's blocks.
    pub fn check_known(&self) -> Result<(), Outdated> {
        Outdated::unless_known(self.protocol(), self.protocol_since())
    }

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    pub fn digest(&self) -> Hash {
        self.digest
    }

    pub fn members(&self) -> impl ExactSizeIterator<Item = (MemberId, &Member)> + Clone {
        self.roster.members.iter().enumerate().map(|(id, member)| (MemberId(id as u16), member))
    }

    /// The members that were known to be present at the draw or, if none was, all of them. Their ids count from 0.
    pub fn present(&self) -> &[Member] {
        let members = &self.roster.members;
        match members.partition_point(|member| member.is_present) {
            0 => members,
            count => &members[..count],
        }
    }

    pub fn find(&self, key: &PeerKey) -> Option<MemberId> {
        self.ids.get(key).copied()
    }

    /// `id` must be one that this pool gave out.
    pub fn member(&self, id: MemberId) -> &Member {
        &self.roster.members[usize::from(id.0)]
    }

    pub fn key(&self, id: MemberId) -> PeerKey {
        self.member(id).contact.key
    }

    pub fn crew(&self, seat: usize) -> impl ExactSizeIterator<Item = MemberId> {
        self.roster.crews[seat..].iter().step_by(SEATS).copied()
    }

    /// A member by `turn`, each as often as it has places in crews. Those of neighbouring turns are far apart on the line of stake.
    pub fn by_stake(&self, turn: usize) -> MemberId {
        self.roster.by_stake(turn)
    }

    /// How many places in crews `member` has.
    pub fn stake(&self, member: MemberId) -> usize {
        self.stakes[usize::from(member.0)].into()
    }

    /// Every seat that `member` may hold in this epoch.
    pub fn seats_open_to(&self, member: MemberId) -> Seats {
        (0..SEATS).filter(|seat| self.crew(*seat).any(|other| other == member)).collect()
    }

    /// The members that pass transactions to the leaders, each once. Those known to be present come first.
    /// Liars can be most of these, so never count or draw among them: use [`Self::batchers_by_stake`].
    pub fn batchers(&self) -> &[MemberId] {
        &self.batchers
    }

    /// Whether it has more members than are batchers. Only then is it worth sparing some peers some blocks.
    pub fn is_large(&self) -> bool {
        self.roster.members.len() > PRESENT_BATCHERS_MAX
    }

    /// The `nth` choice of a seat for `keeper` to subscribe to, in a large pool. These are the seats for which the
    /// batchers were drawn, since a batcher checks every certificate anyway.
    pub fn feeding_seat(keeper: PeerId, nth: usize) -> usize {
        let stride = PRESENT_BATCHERS_MAX / FEEDING_SEATS;
        spread((keeper.0 as usize + nth % FEEDING_SEATS * stride) % PRESENT_BATCHERS_MAX)
    }

    /// The same in the same order, each as often as it has a share of their stake.
    pub fn batchers_by_stake(&self) -> &[MemberId] {
        &self.batchers_by_stake
    }

    /// A batcher by `turn`, each as often as it has a share of their stake. Neighbouring turns are far apart.
    pub fn batcher_by_stake(&self, turn: usize) -> MemberId {
        // Steps of the golden ratio. A fixed stride is tiny modulo some lengths, and then stays on one large member.
        let fraction = u64::from((turn as u32).wrapping_mul(0x9e37_79b9));
        self.batchers_by_stake[((fraction * self.batchers_by_stake.len() as u64) >> u32::BITS) as usize]
    }

    /// How often `member` is in [`Self::batchers_by_stake`].
    pub fn batcher_stake(&self, member: MemberId) -> usize {
        let all = &self.batchers_by_stake;
        all.partition_point(|id| *id <= member) - all.partition_point(|id| *id < member)
    }

    /// Whether `member` is one of the [`Self::batchers`].
    pub fn is_batcher(&self, member: MemberId) -> bool {
        self.batchers.binary_search(&member).is_ok()
    }
}
