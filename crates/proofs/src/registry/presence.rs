//! Who is present, and so whom each broker's stake is spread over.
//!
//! Presence is a peer's own signed word in the log, and lapses by certified blocks and never by the clock. So
//! no stall, however long, and no restart of everything can make a live peer look absent.

use borsh::{BorshDeserialize, BorshSerialize};

use super::index::ANYONE;
use super::{Draft, Peer, Refusal, Registry};
use crate::{BrokerId, Epoch, Height, PeerId};

/// A peer that says that it is leaving counts as present for this many more blocks. If it is only restarting,
/// alone or with all the others, it is back before a draw or a shard has been touched.
const LEAVING_BLOCKS: u64 = 16;
/// When many vanish together, this many lapse in a block.
const LAPSES_MAX: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Presence {
    Never,
    Gone(Height),
    Leaving(Height),
    /// Its last heartbeat named this epoch.
    Present(Epoch),
}

/// A broker's part of the line that seats are drawn from.
#[derive(Debug)]
pub struct Stake<'a> {
    pub broker: BrokerId,
    pub stake: u32,
    /// Never empty.
    pub voters: Vec<&'a Peer>,
    /// If not, the voters are those who were present last.
    pub is_present: bool,
}

/// How much of the stake is present, of the brokers that have an enrolled voter that has ever been.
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

impl Presence {
    pub fn is_present(self) -> bool {
        matches!(self, Self::Present(_) | Self::Leaving(_))
    }
}

impl Draft<'_> {
    pub(super) fn hear_from(
        &mut self,
        id: PeerId,
        read_height: Height,
        word: Presence,
    ) -> Result<(), Refusal> {
        let entry = self.registry.entry(id).ok_or(Refusal::NotEnrolled)?;
        let is_news = match (entry.presence, word) {
            (_, Presence::Present(epoch)) if epoch > self.settings.epoch_of(self.height) => false,
            (Presence::Present(old), Presence::Present(new)) => old < new,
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
        let height = self.height;
        self.edit(id, |entry| {
            if entry.presence == Presence::Never {
                entry.arrived = height;
            }
            (entry.presence, entry.spoke_at) = (word, entry.spoke_at.max(read_height));
        })
    }

    pub(super) fn expire(&mut self) {
        let (height, settings, present) = (self.height, self.settings, &self.registry.index.by_presence);
        let has_lapsed = |(presence, _): &&(Presence, PeerId)| match *presence {
            Presence::Leaving(since) => height.since(since) > LEAVING_BLOCKS,
            Presence::Present(epoch) => height.since(settings.closing(epoch)) > settings.presence_blocks(),
            _ => false,
        };
        let staying = (Presence::Present(Epoch(0)), ANYONE[0]);
        let lapsed = present
            .range(..staying)
            .take_while(has_lapsed)
            .chain(present.range(staying..).take_while(has_lapsed));
        for (_, id) in lapsed.take(LAPSES_MAX).copied().collect::<Vec<_>>() {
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

    /// A broker with no one present is left out of the draw. But those who went last stay, as many as it takes for
    /// no broker to have over a quarter of the seats, and for the draw to span two-thirds of the stake. Without
    /// that floor, a few brokers who kept all other heartbeats out of the log would become a quorum.
    pub(crate) fn line_and_attendance(&self) -> (Vec<Stake<'_>>, Attendance) {
        let (mut line, mut absent) = (Vec::new(), Vec::new());
        for (broker, card) in self.brokers().filter(|(_, card)| card.stake > 0) {
            let voters =
                self.peers_of(broker).map(|(_, entry)| entry).filter(|entry| entry.peer.voter.is_some());
            let voters: Vec<_> = voters.filter(|entry| entry.presence != Presence::Never).collect();
            let Some(last) = voters.iter().map(|entry| entry.presence).max() else { continue };
            let voters = voters.iter().filter(|entry| entry.presence == last || entry.presence.is_present());
            let voters = voters.map(|entry| &entry.peer).collect();
            let stake = Stake { broker, stake: card.stake, voters, is_present: last.is_present() };
            if stake.is_present { line.push(stake) } else { absent.push((last, stake)) }
        }
        absent.sort_by_key(|(last, _)| *last);
        let stakes = line.iter().map(|each| u64::from(each.stake));
        let (mut total, mut largest) = (stakes.clone().sum::<u64>(), stakes.max().unwrap_or(1));
        let absent_stake: u64 = absent.iter().map(|(_, each)| u64::from(each.stake)).sum();
        let attendance = Attendance { present: total, total: total + absent_stake };
        while (total < 4 * largest || 3 * total < 2 * attendance.total)
            && let Some((_, kept)) = absent.pop()
        {
            (total, largest) = (total + u64::from(kept.stake), largest.max(kept.stake.into()));
            line.push(kept);
        }
        (line, attendance)
    }

    /// The stake of the brokers that have an enrolled voter, whether or not that voter has ever been present.
    pub(crate) fn enrolled_stake(&self) -> u64 {
        let has_voter = |id| self.peers_of(id).any(|(_, entry)| entry.peer.voter.is_some());
        self.brokers().filter(|(id, _)| has_voter(*id)).map(|(_, broker)| u64::from(broker.stake)).sum()
    }
}
