//! What waits for a thread: bounded, most pressing first, and fair among senders.
//!
//! Each rank has its own room, so no flood of one kind can push out another. Within a rank, brokers are served in turn,
//! then a broker's keys, then a key's links. A broker may hold only as much of the room as is still free, so a flood
//! mostly delays whoever sends it. A link that has been costly can be made to let the others go first.

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use proofs::caller::{Caller, Class};
use proofs::{BrokerId, PeerKey};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    /// From this peer's other threads. These are never dropped.
    Own,
    Votes,
    Bulk,
    Clients,
    /// Links that are not known to be any broker's, of which anyone can make thousands.
    Strangers,
}

const RANKS: usize = 5;
/// Clients get about half a second of a busy peer's work. Beyond that, refusing them is kinder than queueing.
const BYTES_MAX: [usize; RANKS] = [usize::MAX, 16 << 20, 128 << 20, 16 << 20, 16 << 20];
/// A sender may hold this much however full its rank is, for as many senders as a peer takes.
const BYTES_ASSURED: usize = 8 << 10;
const SENDERS_MAX: usize = 4096;
/// What it costs to hold a message besides its bytes.
const OVERHEAD_BYTES: usize = 512;
/// A rank that has been passed over this often is served next, so that a liar's votes cannot starve the rest.
const PASSES_MAX: usize = 64;
/// Likewise for a sender that is giving way. One dear answer takes about as long as this many cheap ones.
const OVERTAKINGS_MAX: usize = 1024;
/// Clients pass a stranger that need not give way only this often, since every newcomer is a stranger at first.
const STRANGERS_PASSES_MAX: usize = 4;
/// So many messages, of so many bytes each, may wait outside the fair queue. Together they fill no rank's room.
const FEW_MAX: usize = 8;
const FEW_BYTES_MAX: usize = 64 << 10;
/// Stands for this peer's own threads.
const NO_SENDER: PeerKey = PeerKey([0; 32]);

pub enum Taken<T> {
    Item(T),
    TimedOut,
    Closed,
}

pub struct Inbox<T> {
    state: Mutex<State<T>>,
    /// Takers wait by the last rank that they accept.
    filled: [Condvar; RANKS],
    drained: Condvar,
}

struct State<T> {
    ranks: [Line<T>; RANKS],
    is_closed: bool,
}

/// One level of who a message is charged to.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Party {
    /// A broker's callers of one class, or all callers of that class.
    Callers(Class, Option<BrokerId>),
    Key(PeerKey),
}

/// Two parties, of which the second is part of the first, and then the link.
type Sender = (Party, Party, PeerKey);
type Queue<T> = fair::Queue<Party, Party, PeerKey, T>;

fn sender(caller: Option<Caller>, link: PeerKey) -> Sender {
    match caller.map(|caller| caller.payer()) {
        None => (Party::Key(link), Party::Key(link), link),
        Some((class @ Class::Provisional, broker, _)) => {
            (Party::Callers(class, None), Party::Callers(class, broker), link)
        }
        Some((class, broker, key)) => (Party::Callers(class, broker), Party::Key(key), link),
    }
}

struct Line<T> {
    /// All that waits, while that is little and came in the order in which the fair queue would serve it. Each new sender
    /// costs the fair queue seven allocations, and most messages find their line empty.
    few: VecDeque<(Sender, T, usize)>,
    in_turn: Queue<T>,
    /// Until when each link must give way, and the messages of those whose turn has come while they had to.
    giving_way: HashMap<PeerKey, Instant>,
    set_aside: Queue<T>,
    /// How often those have been passed over.
    overtakings: usize,
    len: usize,
    passes: usize,
}

fn transfer<T>(sender: &Sender, from: &mut Queue<T>, to: &mut Queue<T>) {
    from.remove(sender).into_iter().for_each(|entry| _ = to.push(entry.sender, entry.item, entry.weight));
}

impl<T> Line<T> {
    /// Hands `item` back if its sender has no room, of the line's `bytes_max`.
    fn push(&mut self, sender: Sender, item: T, bytes: usize, bytes_max: usize) -> Result<(), T> {
        if bytes <= FEW_BYTES_MAX && self.may_join_few(&sender) {
            self.few.push_back((sender, item, bytes));
        } else {
            self.queue_few();
            if !self.has_room(&sender, bytes, bytes_max) {
                return Err(item);
            }
            let is_set_aside = self.set_aside.oldest_of(&sender).is_some();
            _ = if is_set_aside { &mut self.set_aside } else { &mut self.in_turn }.push(sender, item, bytes);
        }
        self.len += 1;
        Ok(())
    }

    /// Order of arrival is fair if all messages have one sender, or no two have a party in common.
    fn may_join_few(&self, sender: &Sender) -> bool {
        let mut senders = self.few.iter().map(|(other, ..)| other);
        let has_repeats = self.few.len() > 1 && self.few[0].0 == self.few[1].0;
        let is_fair = senders.clone().all(|other| other == sender)
            || !has_repeats && senders.all(|other| other.0 != sender.0);
        is_fair && self.len == self.few.len() && self.len < FEW_MAX && !self.must_give_way(sender)
    }

    fn queue_few(&mut self) {
        self.few.drain(..).for_each(|(sender, item, bytes)| _ = self.in_turn.push(sender, item, bytes));
    }

    fn has_room(&self, sender: &Sender, bytes: usize, bytes_max: usize) -> bool {
        let sum = |weight: &dyn Fn(&Queue<T>) -> usize| weight(&self.in_turn) + weight(&self.set_aside);
        let all = sum(&Queue::weight);
        // A few long messages can take all that is free, and then a modest sender would be refused for others' flood.
        let is_assured = || {
            let share =
                self.in_turn.share_of(sender, bytes_max).min(self.set_aside.share_of(sender, bytes_max));
            sum(&|queue| queue.weight_of(sender)) + bytes <= BYTES_ASSURED.max(share / 2)
                && all.saturating_sub(bytes_max) < SENDERS_MAX * BYTES_ASSURED
        };
        sum(&|queue| queue.weight_of_class(&sender.0)) + all < bytes_max || is_assured()
    }

    fn must_give_way(&self, (.., link): &Sender) -> bool {
        self.giving_way.get(link).is_some_and(|until| Instant::now() < *until)
    }

    /// Sets aside those whose turn has come while they must give way. Says whether anyone else waits.
    fn find_one_in_turn(&mut self) -> bool {
        while let Some((sender, _)) = self.in_turn.peek() {
            if !self.must_give_way(&sender) {
                return true;
            }
            transfer(&sender, &mut self.in_turn, &mut self.set_aside);
        }
        !self.few.is_empty()
    }

    fn pop(&mut self) -> Option<T> {
        let item = if let Some((_, item, _)) = self.few.pop_front() {
            item
        } else if self.overtakings < OVERTAKINGS_MAX && self.find_one_in_turn() {
            self.overtakings += usize::from(!self.set_aside.is_empty());
            self.in_turn.pop()?.item
        } else {
            self.overtakings = 0;
            let entry = self.set_aside.pop()?;
            if !self.must_give_way(&entry.sender) {
                transfer(&entry.sender, &mut self.set_aside, &mut self.in_turn);
            }
            entry.item
        };
        (self.len, self.passes) = (self.len - 1, 0);
        Some(item)
    }
}

/// The rank from which to look for the next item.
fn first_due<T>(lines: &mut [Line<T>]) -> usize {
    let strangers = Rank::Strangers as usize;
    let is_strangers_turn = lines.get(strangers).is_some_and(|line| line.passes > STRANGERS_PASSES_MAX)
        && lines[..Rank::Clients as usize].iter().all(|line| line.len == 0)
        && lines[strangers].find_one_in_turn();
    let overdue = lines.iter().position(|line| line.passes > PASSES_MAX);
    overdue.unwrap_or(if is_strangers_turn { strangers } else { 0 })
}

impl<T> Default for Line<T> {
    fn default() -> Self {
        // A message that has been queued is never evicted: `has_room` bounds these.
        let [in_turn, set_aside] = [(); 2].map(|()| Queue::new(usize::MAX).by_item());
        Self {
            few: VecDeque::new(),
            in_turn,
            giving_way: HashMap::new(),
            set_aside,
            overtakings: 0,
            len: 0,
            passes: 0,
        }
    }
}

impl<T> Default for Inbox<T> {
    fn default() -> Self {
        let state = Mutex::new(State { ranks: Default::default(), is_closed: false });
        Self { state, filled: Default::default(), drained: Condvar::new() }
    }
}

impl<T> Inbox<T> {
    /// Queues a message that takes `bytes` of memory, or hands it back if there is no room.
    pub fn offer(&self, rank: Rank, from: PeerKey, item: T, bytes: usize) -> Result<(), T> {
        self.offer_for(None, rank, from, item, bytes)
    }

    /// Likewise, but the message is charged to `caller`'s broker and key.
    pub fn offer_for(
        &self,
        caller: Option<Caller>,
        rank: Rank,
        from: PeerKey,
        item: T,
        bytes: usize,
    ) -> Result<(), T> {
        let mut state = self.state.lock();
        if state.is_closed {
            return Err(item);
        }
        let (sender, bytes) = (sender(caller, from), bytes + OVERHEAD_BYTES);
        state.ranks[rank as usize].push(sender, item, bytes, BYTES_MAX[rank as usize])?;
        self.wake(state, rank);
        Ok(())
    }

    /// Has a client give way to the others for this long.
    pub fn hold_back(&self, client: PeerKey, time: Duration) {
        let now = Instant::now();
        for line in &mut self.state.lock().ranks[Rank::Clients as usize..] {
            line.queue_few();
            let giving_way = &mut line.giving_way;
            if giving_way.len() == giving_way.capacity() {
                giving_way.retain(|_, until| now < *until);
            }
            giving_way.insert(client, now + time);
        }
    }

    pub fn held_back_until(&self, client: &PeerKey) -> Option<Instant> {
        self.state.lock().ranks[Rank::Clients as usize]
            .giving_way
            .get(client)
            .copied()
            .filter(|until| Instant::now() < *until)
    }

    /// Queues an answer to something that was asked for, of which there can be no more than was asked.
    pub fn put(&self, rank: Rank, item: T) {
        self.put_below(usize::MAX, rank, item);
    }

    /// Waits until fewer than `len_max` items of that rank are queued, and adds this one.
    pub fn put_below(&self, len_max: usize, rank: Rank, item: T) {
        let mut state = self.state.lock();
        self.drained
            .wait_while(&mut state, |state| !state.is_closed && state.ranks[rank as usize].len >= len_max);
        if !state.is_closed {
            let pushed = state.ranks[rank as usize].push(sender(None, NO_SENDER), item, 0, usize::MAX);
            assert!(pushed.is_ok(), "unbounded room is never full");
        }
        self.wake(state, rank);
    }

    fn wake(&self, state: MutexGuard<State<T>>, rank: Rank) {
        drop(state);
        let _woke_one = self.filled[rank as usize..].iter().any(Condvar::notify_one);
    }

    /// The next item of any rank up to `last`.
    pub fn take(&self, last: Rank, deadline: Option<Instant>) -> Taken<T> {
        let (mut state, filled) = (self.state.lock(), &self.filled[last as usize]);
        loop {
            let lines = &mut state.ranks[..=last as usize];
            lines.iter_mut().for_each(|line| line.passes += usize::from(line.len > 0));
            let first = first_due(lines);
            if let Some(item) = lines[first..].iter_mut().find_map(Line::pop) {
                self.drained.notify_all();
                return Taken::Item(item);
            }
            match deadline {
                _ if state.is_closed => return Taken::Closed,
                Some(deadline) if deadline <= Instant::now() => return Taken::TimedOut,
                Some(deadline) => drop(filled.wait_until(&mut state, deadline)),
                None => filled.wait(&mut state),
            }
        }
    }

    /// Takes items for as long as that needs no waiting.
    pub fn waiting(&self, last: Rank) -> impl Iterator<Item = T> {
        std::iter::from_fn(move || match self.take(last, Some(Instant::now())) {
            Taken::Item(item) => Some(item),
            Taken::TimedOut | Taken::Closed => None,
        })
    }

    pub fn len(&self, rank: Rank) -> usize {
        self.state.lock().ranks[rank as usize].len
    }

    /// Takes nothing more in, and drops all but the peer's own, which takers still get.
    pub fn close(&self) {
        let mut state = self.state.lock();
        state.is_closed = true;
        state.ranks[1..].fill_with(Line::default);
        for waiters in self.filled.iter().chain([&self.drained]) {
            waiters.notify_all();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FLOODER: PeerKey = PeerKey([1; 32]);
    const OTHER: PeerKey = PeerKey([2; 32]);

    #[test]
    fn a_vote_passes_bulk_and_clients() {
        let inbox = Inbox::default();
        for rank in [Rank::Clients, Rank::Bulk, Rank::Votes] {
            inbox.offer(rank, OTHER, rank, 0).unwrap();
        }
        assert_eq!(Vec::from_iter(inbox.waiting(Rank::Bulk)), [Rank::Votes, Rank::Bulk]);
        assert_eq!(Vec::from_iter(inbox.waiting(Rank::Clients)), [Rank::Clients]);
    }

    #[test]
    fn the_few_are_served_and_refused_as_the_fair_queue_alone_would() {
        use rand::{RngExt, SeedableRng};
        let mut random = rand::rngs::StdRng::seed_from_u64(0);
        let (mut line, mut fair) = (Line::default(), Line::default());
        for number in 0..100_000 {
            if random.random_ratio(9, 20) {
                let (broker, link) =
                    (BrokerId(random.random_range(0..9)), PeerKey([random.random_range(0..2); 32]));
                let sender = (Party::Callers(Class::Enrolled, Some(broker)), Party::Key(link), link);
                let bytes = [1, 1, FEW_BYTES_MAX, 6 << 20][random.random_range(0..4)];
                assert_eq!(
                    line.push(sender, number, bytes, 16 << 20),
                    fair.push(sender, number, bytes, 16 << 20)
                );
                fair.queue_few();
            } else {
                assert_eq!(line.pop(), fair.pop());
            }
        }
    }

    #[test]
    fn a_flood_is_bounded_and_shuts_out_neither_other_senders_nor_lower_ranks() {
        let inbox = Inbox::default();
        let flood = (0..).take_while(|_| inbox.offer(Rank::Votes, FLOODER, "flood", 0).is_ok()).count();
        assert_eq!(flood * OVERHEAD_BYTES, BYTES_MAX[Rank::Votes as usize] / 2);
        inbox.offer(Rank::Votes, OTHER, "vote", 0).unwrap();
        inbox.offer(Rank::Clients, OTHER, "read", 0).unwrap();
        let served = Vec::from_iter(inbox.waiting(Rank::Clients));
        assert_eq!((served[1], served[PASSES_MAX]), ("vote", "read"));
    }

    #[test]
    fn one_brokers_many_clients_share_a_turn() {
        let inbox = Inbox::default();
        let log = fixtures::Log::default();
        let offer = |broker: u8, key| {
            let (link, federation) = (PeerKey([key; 32]), log.genesis.id());
            let pass = proofs::pass::Pass::sign(federation, &fixtures::secret(&format!("b{broker}.0")), link);
            let caller = Caller::stranger(link).with_pass(federation, &pass).unwrap();
            inbox.offer_for(caller.as_enrolled(&log.tip.registry), Rank::Clients, link, key, 0)
        };
        [(0, 1), (0, 1), (0, 2), (0, 3), (1, 4), (1, 4)]
            .into_iter()
            .for_each(|(broker, key)| offer(broker, key).unwrap());
        assert_eq!(Vec::from_iter(inbox.waiting(Rank::Clients)), [1, 4, 2, 4, 3, 1]);
    }

    #[test]
    fn strangers_take_no_room_from_clients_and_get_a_share_of_the_turns() {
        let inbox = Inbox::default();
        (3..99).for_each(|key| _ = inbox.offer(Rank::Strangers, PeerKey([key; 32]), "stranger", 1 << 20));
        (0..2 * PASSES_MAX).for_each(|_| inbox.offer(Rank::Clients, OTHER, "client", 32 << 10).unwrap());
        assert_eq!(
            inbox.waiting(Rank::Strangers).position(|served| served == "stranger"),
            Some(STRANGERS_PASSES_MAX)
        );
    }

    #[test]
    fn a_stranger_that_is_held_back_loses_the_strangers_share_but_does_not_starve() {
        let inbox = Inbox::default();
        inbox.hold_back(FLOODER, Duration::from_secs(3600));
        inbox.offer(Rank::Strangers, FLOODER, FLOODER, 0).unwrap();
        (0..2 * PASSES_MAX).for_each(|_| inbox.offer(Rank::Clients, OTHER, OTHER, 0).unwrap());
        assert_eq!(inbox.waiting(Rank::Strangers).position(|served| served == FLOODER), Some(PASSES_MAX));
    }

    #[test]
    fn many_flooders_with_large_messages_leave_room_for_a_small_one() {
        let inbox = Inbox::default();
        (3..99).for_each(|key| _ = inbox.offer(Rank::Clients, PeerKey([key; 32]), (), 1 << 20));
        assert!(inbox.offer(Rank::Clients, OTHER, (), 1 << 20).is_err());
        assert!(inbox.offer(Rank::Clients, OTHER, (), 100).is_ok());
    }

    #[test]
    fn flooders_that_overfill_a_rank_leave_room_for_a_backlog_of_small_messages() {
        let inbox = Inbox::default();
        (3..67).for_each(|key| _ = inbox.offer(Rank::Clients, PeerKey([key; 32]), (), 256 << 10));
        assert!(inbox.offer(Rank::Clients, FLOODER, (), 256 << 10).is_err());
        assert!((0..100).all(|_| inbox.offer(Rank::Clients, OTHER, (), 300).is_ok()));
    }

    #[test]
    fn a_client_that_is_held_back_goes_last_but_does_not_starve() {
        let inbox = Inbox::default();
        inbox.hold_back(FLOODER, Duration::from_secs(3600));
        for (from, count) in [(FLOODER, 2), (OTHER, OVERTAKINGS_MAX + 1)] {
            (0..count).for_each(|_| inbox.offer(Rank::Clients, from, from, 0).unwrap());
        }
        let served = Vec::from_iter(inbox.waiting(Rank::Clients));
        assert_eq!(served[OVERTAKINGS_MAX - 1..], [OTHER, FLOODER, OTHER, FLOODER]);
    }

    #[test]
    fn a_writer_that_waits_for_room_loses_nothing_even_at_the_close() {
        let inbox = Inbox::default();
        std::thread::scope(|scope| {
            scope.spawn(|| {
                (0..1000).for_each(|number| inbox.put_below(2, Rank::Own, number));
                inbox.close();
            });
            let mut next = 0;
            while let Taken::Item(number) = inbox.take(Rank::Clients, None) {
                assert_eq!((number, inbox.len(Rank::Own) <= 2), (next, true));
                next += 1;
            }
            assert_eq!(next, 1000);
        });
    }
}
