//! Who is present, and so whom each broker's stake is spread over.
//!
//! Presence is a peer's own signed word in the log, and lapses by certified blocks and never by the clock. So
//! no stall, however long, and no restart of everything can make a live peer look absent.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};

use super::index::ANYONE;
use super::rows::Presence;
use super::{Account, NextRegistry, Peer, Refusal, Registry};
use crate::seats::{QUORUM, SEATS};
use crate::{BrokerId, Epoch, Height, PeerId, Rule};

/// When many vanish together, this many lapse in a block.
const LAPSES_MAX: usize = 256;

/// A broker's part of the line that seats are drawn from.
#[derive(Debug)]
pub struct Stake<'a> {
    pub broker: BrokerId,
    pub stake: u32,
    /// Those that were present last or, if none has been, those that are yet to be. With none, its seats are empty.
    pub voters: Vec<&'a Peer>,
    /// The latest presence of any voter that it has, or has had.
    last: Presence,
}

/// How much of the stake is present, of the brokers that have had a voter present since the latest genesis.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attendance {
    pub present: u64,
    pub total: u64,
}

impl Attendance {
    /// With a tenth of the stake lying, the log may stall under about 65%. At this share it can still remove the absent.
    pub const WARNING_PERCENT: u8 = 80;

    /// The share that is present, rounded up.
    pub fn percent(self) -> u8 {
        (100 * self.present).div_ceil(self.total.max(1)) as u8
    }

    /// Whether operators should be warned.
    pub fn is_low(self) -> bool {
        self.percent() <= Self::WARNING_PERCENT
    }
}

impl Stake<'_> {
    pub fn is_present(&self) -> bool {
        self.last.is_present()
    }
}

/// A broker with no one present is left out of the draw. But those who went last stay, as many as it takes for
/// no broker to have over a quarter of the seats, and for the draw to span two-thirds of the stake. Without
/// that floor, a few brokers who kept all other heartbeats out of the log would become a quorum. Stake that has
/// `resigned` counts as absent for that floor, since no one else has agreed to do without it.
pub(super) fn line_up<'a>(
    stakes: impl Iterator<Item = Stake<'a>>,
    resigned: u64,
) -> (Vec<Stake<'a>>, Attendance) {
    let (mut line, mut absent): (Vec<_>, Vec<_>) = stakes.partition(Stake::is_present);
    absent.sort_by_key(|each| each.last);
    let stakes = line.iter().map(|each| u64::from(each.stake));
    let (mut total, mut largest) = (stakes.clone().sum::<u64>(), stakes.max().unwrap_or(1));
    let absent_stake: u64 = absent.iter().map(|each| u64::from(each.stake)).sum();
    let attendance = Attendance { present: total, total: total + absent_stake };
    while (total < 4 * largest || 3 * total < 2 * (attendance.total + resigned))
        && let Some(kept) = absent.pop()
    {
        (total, largest) = (total + u64::from(kept.stake), largest.max(kept.stake.into()));
        line.push(kept);
    }
    (line, attendance)
}

/// Whether every draw from `line` gives a quorum of the seats to brokers that are present.
pub(super) fn has_quorum(line: &[Stake]) -> bool {
    let drawn: u64 = line.iter().map(|each| u64::from(each.stake)).sum();
    // The seat at either end of a broker's part of the line may fall to it, and one round with no quorum stops the log.
    let most_seats = |each: &Stake| (u64::from(each.stake) * SEATS as u64).div_ceil(drawn) + 1;
    line.iter().filter(|each| !each.is_present()).map(most_seats).sum::<u64>() <= (SEATS - QUORUM) as u64
}

/// Whether the absent have so much of `line` that even an average draw has no quorum.
fn is_hopeless(line: &[Stake]) -> bool {
    let stake = |each: &Stake| u64::from(each.stake);
    let absent: u64 = line.iter().filter(|each| !each.is_present()).map(stake).sum();
    absent * SEATS as u64 > line.iter().map(stake).sum::<u64>() * (SEATS - QUORUM) as u64
}

impl Presence {
    /// What this comes to unless the peer speaks again soon.
    fn settled(self) -> Self {
        if let Self::Leaving(since) = self { Self::Gone(since) } else { self }
    }
}

impl NextRegistry<'_> {
    /// A voter's presence, as a change that relies on that voter must count it. Version 2 relied on one that was leaving.
    fn reliable(&self, presence: Presence) -> Presence {
        if self.protocol().has(Rule::QuorumGuards) { presence.settled() } else { presence }
    }

    /// Refuses if `peer` is its broker's last voter, and without that broker a draw could give the absent more seats
    /// than the log can spare. Other brokers stand as in the parent block, but for those that have departed in this one.
    pub(super) fn check_log_outlives(&self, peer: &Peer) -> Result<(), Refusal> {
        let own = self.registry.stake_by(peer.broker, |it| self.reliable(it));
        let Some(own) = own.filter(|own| own.voters == [peer]) else { return Ok(()) };
        self.check_first_resolution()?;
        let (line, _) = self.line_with(peer.broker, Some(own.last.min(Presence::Gone(self.height))));
        if has_quorum(&line) { Ok(()) } else { Err(Refusal::LastVoter) }
    }

    /// The line, with no voters listed, if the broker `changed` had been present `latest` or else were out of the count.
    pub(super) fn line_with(
        &self,
        changed: BrokerId,
        latest: Option<Presence>,
    ) -> (Vec<Stake<'static>>, Attendance) {
        let stakes = self.stakes.get_or_init(|| {
            // A refused order can be given again in each block, so one voter that is present stands for all of its broker's.
            let last = |id| {
                let present = self.parent.present_of(id).filter_map(|peer| self.parent.entry(peer));
                let voters = present.filter(|entry| entry.peer.voter.is_some());
                let voter = voters
                    .map(|entry| self.reliable(self.parent.presence_in_draw(entry)))
                    .find(|it| it.is_present());
                voter
                    .or_else(|| Some(self.parent.stake_by(id, |it| self.reliable(it))?.last))
                    .unwrap_or(Presence::Never)
            };
            let staked = self.parent.brokers().filter(|(_, broker)| broker.stake > 0);
            staked.map(|(id, broker)| (id, broker.stake, last(id))).collect()
        });
        // A broker that goes in this block may have arrived in it too.
        let after = |&(broker, stake, before): &(BrokerId, u32, Presence)| {
            let last = match Presence::Gone(self.height) {
                _ if broker == changed => latest?,
                gone if self.departures.contains(&broker) => gone,
                _ => before,
            };
            (last != Presence::Never).then_some(Stake { broker, stake, voters: Vec::new(), last })
        };
        line_up(stakes.iter().filter_map(after), self.registry.rows.head.v2.resigned_stake)
    }

    /// An order of `broker`'s has been obeyed.
    pub(super) fn note_departure(&mut self, broker: BrokerId) {
        let has_vacated = self.registry.account(broker).is_some_and(|it| it.vacated == Some(self.height));
        if has_vacated
            && !self.registry.stake_by(broker, |it| self.reliable(it)).is_some_and(|own| own.is_present())
        {
            self.departures.insert(broker);
        }
    }

    /// Notes that the peer is about to lose its vote. Its broker is then as absent as if the peer had died, and does
    /// not simply vanish from the draw, which would hand its seats to the others.
    pub(super) fn vacate(&mut self, id: PeerId) -> Option<()> {
        let entry = self.registry.entry(id).filter(|entry| entry.peer.voter.is_some())?;
        let last = entry.presence.last_by(self.height)?;
        let (broker, account) = (entry.peer.broker, self.registry.account(entry.peer.broker)?.clone());
        self.put_account(broker, Account { vacated: account.vacated.max(Some(last)), ..account });
        Some(())
    }

    pub(super) fn hear_from(
        &mut self,
        id: PeerId,
        read_height: Height,
        word: Presence,
    ) -> Result<(), Refusal> {
        let entry = self.registry.entry(id).ok_or(Refusal::NotEnrolled)?;
        let is_news = match (entry.presence, word) {
            (_, Presence::Present(epoch)) if epoch > self.settings.epoch_of(self.height) => false,
            _ if word.good_through(self.settings) < self.height => false,
            (Presence::Present(old), Presence::Present(new)) => {
                old < new || old == new && entry.spoke_at < read_height && self.registry.is_called(id)
            }
            (Presence::Present(_), _) => entry.spoke_at <= read_height,
            (_, Presence::Present(_)) => entry.spoke_at <= read_height,
            _ => false,
        };
        if !is_news {
            return Err(Refusal::Needless);
        }
        if !entry.presence.is_present() {
            self.arrivals.push(id);
            self.stir(id);
        }
        if let Presence::Present(_) = word {
            self.answer_roll_calls(id, read_height);
        }
        let height = self.height;
        self.edit(id, |entry| {
            if entry.presence == Presence::Never {
                entry.arrived = height;
            }
            (entry.presence, entry.spoke_at) = (word, entry.spoke_at.max(read_height));
        })
    }

    /// Peers lapse in the order in which they fell due. No word is taken that is overdue already, so no one can get
    /// ahead of a peer that is waiting to lapse.
    pub(super) fn expire(&mut self) {
        let (height, settings, present) = (self.height, self.settings, &self.registry.index.by_presence);
        let staying = (Presence::Present(Epoch(0)), ANYONE[0]);
        let overdue = [present.range(..staying), present.range(staying..)].into_iter().flat_map(|words| {
            let due = words.map(|(word, id)| (word.good_through(settings), *id));
            due.take_while(|(due, _)| *due < height).take(LAPSES_MAX)
        });
        for (_, id) in BTreeSet::from_iter(overdue).into_iter().take(LAPSES_MAX) {
            self.stir(id);
            _ = self.edit(id, |entry| entry.presence = Presence::Gone(height));
        }
    }
}

impl Registry {
    /// The brokers in the draw.
    pub fn line(&self) -> Vec<Stake<'_>> {
        self.line_and_attendance().0
    }

    /// The line is empty if no one on it could vote.
    pub(crate) fn line_and_attendance(&self) -> (Vec<Stake<'_>>, Attendance) {
        let stakes = self.brokers().filter_map(|(broker, _)| self.stake_of(broker));
        let (line, attendance) = line_up(stakes, self.rows.head.v2.resigned_stake);
        (if line.iter().all(|each| each.voters.is_empty()) { Vec::new() } else { line }, attendance)
    }

    /// What `broker` brings to the draw: nothing, unless it has stake and a voter of its has been present. A
    /// registry proof on that broker is enough for this.
    pub fn stake_of(&self, broker: BrokerId) -> Option<Stake<'_>> {
        self.stake_among(broker, |account, voters| {
            account.relieve_standby(voters, |(_, presence)| presence.is_present())
        })
    }

    /// The same, among all of its voters, each with the presence that it is `taken` to have.
    fn stake_by(&self, broker: BrokerId, taken: impl Fn(Presence) -> Presence) -> Option<Stake<'_>> {
        self.stake_among(broker, |_, voters| {
            voters.iter_mut().for_each(|(_, (_, presence))| *presence = taken(*presence))
        })
    }

    /// Whether a draw is less sure of a quorum than it was `before`, either now or once those who are leaving have gone.
    pub(super) fn has_lost_quorum_of(&self, before: &Self) -> bool {
        let risk = |registry: &Self, taken: fn(Presence) -> Presence| {
            let stakes = registry.brokers().filter_map(|(broker, _)| registry.stake_by(broker, taken));
            let (line, _) = line_up(stakes, registry.rows.head.v2.resigned_stake);
            (!has_quorum(&line), is_hopeless(&line))
        };
        let outlooks: [fn(Presence) -> Presence; 2] = [|now| now, Presence::settled];
        outlooks.into_iter().any(|taken| risk(self, taken) > risk(before, taken))
    }

    /// The same as [`Self::stake_of`], among those of its voters that `narrow` leaves.
    fn stake_among<'a>(
        &'a self,
        broker: BrokerId,
        narrow: impl FnOnce(&Account, &mut Vec<(PeerId, (&'a Peer, Presence))>),
    ) -> Option<Stake<'a>> {
        let (stake, account) =
            (Some(self.broker(broker)?.stake).filter(|stake| *stake > 0)?, self.account(broker)?);
        let voters = self.peers_of(broker).filter(|(_, entry)| entry.peer.voter.is_some());
        let mut voters =
            Vec::from_iter(voters.map(|(id, entry)| (id, (&entry.peer, self.presence_in_draw(entry)))));
        narrow(account, &mut voters);
        let voters = voters.iter().map(|(_, voter)| *voter);
        let latest = voters.clone().map(|(_, presence)| presence).max();
        let last = latest.max(account.vacated.map(Presence::Gone))?;
        let voters = voters.filter(|(_, presence)| Some(*presence) == latest || presence.is_present());
        let voters = voters.map(|(peer, _)| peer).collect();
        (last != Presence::Never).then_some(Stake { broker, stake, voters, last })
    }

    /// The stake of the brokers that have an enrolled voter, whether or not that voter has ever been present.
    pub fn enrolled_stake(&self) -> u64 {
        let has_voter = |id| self.peers_of(id).any(|(_, entry)| entry.peer.voter.is_some());
        self.brokers().filter(|(id, _)| has_voter(*id)).map(|(_, broker)| u64::from(broker.stake)).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::super::{Broker, Entry, Rows, Voter};
    use super::*;
    use crate::bls::VotingSecret;
    use crate::codec::{decode, encode};
    use crate::settings::Settings;
    use crate::{Hash, Leaf, PeerKey, Time};

    /// Gives a number below its argument.
    type Lot<'a> = &'a mut dyn FnMut(u32) -> u32;

    fn any_presence(lot: Lot) -> Presence {
        match (lot(4), lot(3)) {
            (0, _) => Presence::Never,
            (1, when) => Presence::Gone(Height(when.into())),
            (2, when) => Presence::Leaving(Height(when.into())),
            (_, when) => Presence::Present(Epoch(when)),
        }
    }

    fn any_registry(lot: Lot, voter: &Voter) -> Registry {
        let (mut registry, key) = (Registry::of(Rows::default()), PeerKey([0; 32]));
        for broker in (0..2 + lot(8)).map(BrokerId) {
            let (name, vacated) = ("any".parse().unwrap(), (lot(3) == 0).then(|| Height(lot(3).into())));
            let card = Broker { name, root: key, sealing: key, stake: lot(5), witness: None };
            registry.rows.accounts.push(Account { vacated, ..Account::default() });
            registry.rows.brokers.push(card.clone());
            for _ in 0..lot(5) {
                let key = PeerKey(Hash::of("peer", &registry.rows.peers.len()).0);
                let (name, voter) = (card.name.clone(), (lot(3) > 0).then(|| voter.clone()));
                let peer = Peer { name, key, broker, address: None, may_write: true, voter };
                registry.add(Entry::new(peer, any_presence(lot), registry.protocol()));
            }
        }
        // The index of the present must follow every change.
        for _ in 0..lot(8) {
            let id = PeerId(lot(registry.rows.peers.len().max(1)));
            let Some(mut entry) = registry.entry(id).cloned() else { continue };
            entry.presence = any_presence(lot);
            registry.put(id, (lot(3) > 0).then_some(entry));
        }
        registry
    }

    #[test]
    fn a_retirement_is_judged_as_if_every_peer_of_every_broker_had_been_looked_at() {
        let leaf: Leaf = decode(&encode(&fixtures::Log::default().tip.leaf)).unwrap();
        let (voter, mut drawn) = (Voter::of(&VotingSecret::from_seed([1; 32])), 0_u64);
        let lot: Lot = &mut |below| {
            drawn += 1;
            (Hash::of("lot", &drawn).number() % u64::from(below)) as u32
        };
        let mut seen = BTreeSet::new();
        for case in 0..5000 {
            let registry = any_registry(lot, &voter);
            let departures = BTreeSet::from_iter((0..lot(3)).map(|_| BrokerId(lot(9))));
            let [quick, thorough] = [(); 2].map(|()| {
                let mut draft = registry.draft(Settings::default(), &leaf, Time(0));
                (draft.height, draft.departures) = (Height(3), departures.clone());
                draft
            });
            let last = |id| registry.stake_of(id).map_or(Presence::Never, |each| each.last);
            let staked = registry.brokers().filter(|(_, broker)| broker.stake > 0);
            thorough.stakes.set(staked.map(|(id, broker)| (id, broker.stake, last(id))).collect()).unwrap();
            for (id, peer) in registry.peers() {
                let verdict = quick.check_log_outlives(peer);
                assert_eq!(verdict, thorough.check_log_outlives(peer), "case {case}, peer {id}");
                if quick.stakes.get().is_some_and(|stakes| Some(stakes) != thorough.stakes.get()) {
                    seen.insert(verdict.is_ok());
                }
            }
        }
        assert_eq!(seen.len(), 2, "both verdicts must come where the voter that was found is not the latest");
    }
}
