//! Bounds the memory that unchecked messages take, however many peers send them, and lets no liar keep another's out.
//!
//! The newest message always gets in. Room is taken back from the peer that has most, oldest first. That alone would let
//! many liars push out one large and true answer each time. So the peers that have lost a message take turns, in the
//! order of their losses, at having one spared.

use std::any::Any;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use proofs::PeerKey;
use tokio::time::Instant;

use crate::wait::STEP_TIME_MAX;

/// Besides the newest message and the one that is spared.
const BYTES_MAX: usize = 32 << 20;
/// How long a peer with nothing in the room keeps its place in the line for a turn.
const LOSS_REMEMBERED: Duration = Duration::from_secs(600);

pub struct Room {
    /// A message under this size takes no room, since the number of messages is bounded too.
    small_bytes: usize,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    shares: BTreeMap<PeerKey, Share>,
    /// The message whose peer has the turn, and since when.
    spared: Option<(MessageId, Instant)>,
    arrivals: u64,
}

type MessageId = (PeerKey, u64);

#[derive(Default)]
struct Share {
    /// With their sizes, in the order of their arrival.
    messages: BTreeMap<u64, (usize, Box<dyn Any + Send>)>,
    bytes: usize,
    /// When the peer first lost a message, since its last turn.
    lost_at: Option<Instant>,
}

/// A message that waits to be checked. To drop this frees its room.
pub enum Kept<T> {
    Small(T),
    Large(Reservation),
}

pub struct Reservation {
    id: MessageId,
    state: Arc<Mutex<State>>,
}

impl Room {
    pub fn for_messages_from(small_bytes: usize) -> Self {
        Self { small_bytes, state: Arc::default() }
    }

    pub fn keep<T: Send + 'static>(&self, from: PeerKey, size: usize, message: T) -> Kept<T> {
        if size < self.small_bytes {
            return Kept::Small(message);
        }
        let state = &mut *self.state.lock();
        state.arrivals += 1;
        let (id, share) = ((from, state.arrivals), state.shares.entry(from).or_default());
        share.messages.insert(id.1, (size, Box::new(message)));
        share.bytes += size;
        state.make_room_beside(id, Instant::now());
        Kept::Large(Reservation { id, state: self.state.clone() })
    }
}

impl State {
    fn make_room_beside(&mut self, newest: MessageId, now: Instant) {
        if self.spared.is_some_and(|(_, since)| now - since >= STEP_TIME_MAX) {
            self.end_turn();
        }
        while let Some(id) = self.next_to_give_way(newest) {
            let lost_at = |peer| self.shares.get(&peer).and_then(|share| share.lost_at);
            let has_turn = lost_at(id.0)
                .is_some_and(|own| self.spared.is_none_or(|((other, _), _)| Some(own) < lost_at(other)));
            if has_turn {
                self.spared = Some((id, now));
            } else {
                self.remove(id);
                self.shares.entry(id.0).or_default().lost_at.get_or_insert(now);
            }
        }
        self.shares.retain(|_, share| {
            !share.messages.is_empty() || share.lost_at.is_some_and(|at| now - at < LOSS_REMEMBERED)
        });
    }

    /// The oldest message of the peer that has most, if the room is too full.
    fn next_to_give_way(&self, newest: MessageId) -> Option<MessageId> {
        let spared = self.spared.map(|(id, _)| id).filter(|id| *id != newest);
        let exempt = [Some(newest), spared];
        let charged = self.shares.iter().filter_map(|(peer, share)| {
            let oldest =
                share.messages.keys().map(|nth| (*peer, *nth)).find(|id| !exempt.contains(&Some(*id)))?;
            let own = exempt.iter().flatten().filter_map(|(_, nth)| share.messages.get(nth));
            Some((share.bytes - own.map(|(size, _)| size).sum::<usize>(), oldest))
        });
        let is_too_full = charged.clone().map(|(bytes, _)| bytes).sum::<usize>() > BYTES_MAX;
        charged.max().filter(|_| is_too_full).map(|(_, oldest)| oldest)
    }

    fn remove(&mut self, id: MessageId) -> Option<Box<dyn Any + Send>> {
        if self.spared.is_some_and(|(spared, _)| spared == id) {
            self.end_turn();
        }
        let share = self.shares.get_mut(&id.0)?;
        let (size, message) = share.messages.remove(&id.1)?;
        share.bytes -= size;
        Some(message)
    }

    fn end_turn(&mut self) {
        if let Some(share) = self.spared.take().and_then(|((peer, _), _)| self.shares.get_mut(&peer)) {
            share.lost_at = None;
        }
    }
}

impl<T: 'static> Kept<T> {
    /// Returns nothing if the message has had to give way.
    pub fn take(self) -> Option<T> {
        match self {
            Self::Small(message) => Some(message),
            Self::Large(place) => place.leave()?.downcast().ok().map(|message| *message),
        }
    }
}

impl Reservation {
    fn leave(&self) -> Option<Box<dyn Any + Send>> {
        self.state.lock().remove(self.id)
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.leave();
    }
}

#[cfg(test)]
mod tests {
    use proofs::SecretKey;
    use tokio::time::sleep;

    use super::*;

    const MEGABYTE: usize = 1 << 20;

    fn peer(nth: u8) -> PeerKey {
        SecretKey::from_seed([nth; 32]).peer_key()
    }

    /// Each of 40 liars sends a megabyte.
    fn flood(room: &Room) -> Vec<Kept<()>> {
        (1..=40).map(|liar| room.keep(peer(liar), MEGABYTE, ())).collect()
    }

    #[test]
    fn many_peers_together_keep_no_more_than_the_room_and_two_messages() {
        let room = Room::for_messages_from(1);
        let kept = (0..10).flat_map(|_| flood(&room)).collect::<Vec<_>>().into_iter().filter_map(Kept::take);
        assert_eq!(kept.count(), BYTES_MAX / MEGABYTE + 2);
        assert!(room.state.lock().shares.values().all(|share| share.bytes == 0));
    }

    #[test]
    fn a_small_share_is_kept_while_liars_have_more() {
        let room = Room::for_messages_from(1);
        let answer = room.keep(peer(0), MEGABYTE / 2, "true");
        let _lies = [flood(&room), flood(&room)];
        assert_eq!(answer.take(), Some("true"));
    }

    /// The liars lost messages first, and never give up any. The answer is larger than all the room.
    #[tokio::test(start_paused = true)]
    async fn the_largest_answer_is_kept_in_its_turn_though_liars_fill_the_room_whenever_it_waits() {
        let room = Room::for_messages_from(1);
        let mut lies = vec![flood(&room), flood(&room)];
        for _ in 0..=41 {
            sleep(STEP_TIME_MAX).await;
            lies.push(flood(&room));
            let answer = room.keep(peer(0), 2 * BYTES_MAX, ());
            lies.push(flood(&room));
            if answer.take().is_some() {
                return;
            }
        }
        panic!("a liar has had a second turn first");
    }
}
