//! Gets each message from a link to the thread that it is for, and from any thread to a link.

use std::collections::HashMap;
use std::mem::{Discriminant, discriminant};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use links::{Channel, Event, Fault, Links};
use parking_lot::Mutex;
use proofs::caller::{Caller, Class};
use proofs::codec::{self, List};
use proofs::{Federation, FederationId, PeerKey};
use protocol::runtime::{Origin, Tick};
use protocol::wire::{Answer, Cannot, Message, Query, Rejection};
use protocol::{keeper, node};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use crate::asked::Asked;
use crate::enrolment::{ENROLMENT_ASK, Enrolment};
use crate::inbox::{Inbox, Rank};
use crate::metrics::{Kind, Metrics};
use crate::readers::{Access, Readers};

/// Decoding more than this would hold up the other links on the same thread.
const QUICK_DECODE_BYTES_MAX: usize = 512 << 10;
/// How many longer messages are decoded at once: from strangers, and from peers in the address book.
const SLOW_DECODES_MAX: [usize; 2] = [1, 3];
/// Whoever has a keeper make a longer answer gives way to other clients, for a microsecond a byte. Shorter answers overtake it.
const CHEAP_ANSWER_BYTES_MAX: usize = 64 << 10;
pub const HOLD_BACK: Duration = Duration::from_secs(1);
/// A link is not read while its proof waits for a header. After this long it is told to ask elsewhere.
const HEADER_WAIT_MAX: Duration = Duration::from_millis(500);
const RETRY_AFTER_MS: u32 = 500;
/// The log is told of each kind of fault of each peer no more often than this.
const WARNING_GAP: Duration = Duration::from_secs(3600);

pub struct Post {
    pub links: Links,
    pub node: Inbox<node::Input>,
    pub keepers: Vec<Inbox<keeper::Input>>,
    pub metrics: Arc<Metrics>,
    /// Without it anyone is answered, and no link is known to be a broker's.
    pub readers: Option<Arc<Readers>>,
    /// Until this peer has read its own entry at the tip, the proofs that it fetches are the cost of joining.
    pub is_joining: AtomicBool,
    /// Whether a peer in the address book has answered as one of another federation.
    pub has_met_another: AtomicBool,
    federation: Federation,
    /// The time from which the roles count their ticks.
    started: Instant,
    asked: Mutex<Asked>,
    warned: Mutex<HashMap<(PeerKey, Discriminant<Fault>), Instant>>,
    slow_decodes: [Arc<Semaphore>; 2],
    enrolment: Option<Arc<Enrolment>>,
    /// Ends when this is dropped, or its links are closed.
    renewal: OnceLock<JoinSet<()>>,
}

/// A query that needs enrolment, what it takes in memory, and the bytes that it came in.
type Read = (Message, usize, Bytes);

impl Post {
    /// `keepers` is how many threads share out this peer's shards.
    pub fn new(
        links: links::Config,
        federation: Federation,
        keepers: usize,
        readers: Option<Arc<Readers>>,
        metrics: Arc<Metrics>,
        started: Instant,
    ) -> Arc<Self> {
        Arc::new_cyclic(|post: &Weak<Self>| {
            let handler = post.clone();
            let links = Links::start(links, move |event| Self::handle(handler.upgrade(), event));
            let enrolment = readers.clone().map(|readers| Arc::new(Enrolment::new(links.clone(), readers)));
            Self {
                links,
                enrolment,
                renewal: OnceLock::new(),
                node: Inbox::default(),
                keepers: (0..keepers).map(|_| Inbox::default()).collect(),
                metrics,
                readers,
                is_joining: AtomicBool::new(true),
                has_met_another: AtomicBool::new(false),
                federation,
                started,
                asked: Mutex::default(),
                warned: Mutex::default(),
                slow_decodes: SLOW_DECODES_MAX.map(|count| Semaphore::new(count).into()),
            }
        })
    }

    /// Takes in how far the node has got.
    pub fn follow(&self, status: &node::Status) {
        self.is_joining.fetch_and(status.enrolled.is_none(), Ordering::Relaxed);
        if let Some(readers) = &self.readers {
            readers.follow(&self.links, &status.tip, &status.pool, &status.registry);
        }
    }

    /// Starts to keep a proof of this peer's own enrolment.
    pub fn keep_enrolment(self: &Arc<Self>) {
        let Some(enrolment) = self.enrolment.clone() else { return };
        let (post, links) = (Arc::downgrade(self), self.links.clone());
        let send = move |to, message| _ = post.upgrade().map(|post| post.send(&[to], message));
        let renew = async move {
            tokio::select! {
                () = links.port_free() => {}
                () = enrolment.keep_renewing(send) => {}
            }
        };
        self.renewal.get_or_init(|| JoinSet::from_iter([renew]));
    }

    async fn handle(post: Option<Arc<Self>>, event: Event) {
        let Some(post) = post else { return };
        match event {
            Event::Received { from, mut messages, arrived } => {
                messages.retain(|bytes| {
                    Message::answered_by(bytes).is_none_or(|id| post.asked.lock().settle(from, id))
                });
                // Its link is not read meanwhile, so what it goes on sending is not even decrypted.
                if let Some(until) = post.node.held_back_until(&from).filter(|_| !post.links.knows(&from)) {
                    tokio::time::sleep_until(until.into()).await;
                }
                let is_quick = messages.iter().all(|message| message.len() <= QUICK_DECODE_BYTES_MAX);
                let reads = if is_quick {
                    post.receive(from, arrived, &messages)
                } else {
                    let turns = post.slow_decodes[usize::from(post.links.knows(&from))].clone();
                    let (post, turn) = (post.clone(), turns.acquire_owned().await);
                    let receive = move || (post.receive(from, arrived, &messages), turn).0;
                    tokio::task::spawn_blocking(receive).await.unwrap_or_default()
                };
                post.admit(from, arrived, reads).await;
                // Said anew each time, so that a key that is revoked loses its broker's turns.
                post.links.vouch(&from, post.caller(from).payer());
            }
            Event::Up(_) | Event::Down(_, Fault::Idle) => {}
            Event::Down(peer, _) if !post.links.knows(&peer) => {}
            Event::Down(peer, fault) => {
                if !matches!(
                    fault,
                    Fault::Unreachable(_) | Fault::NoSuchName(_) | Fault::NotAtRelay(_) | Fault::Broken(_)
                ) {
                    post.warn(peer, &fault);
                }
                post.enrolment.iter().for_each(|enrolment| enrolment.answered(peer, None));
                post.has_met_another.fetch_or(fault == Fault::OtherFederation, Ordering::Relaxed);
                // These rank with that peer's votes, so that a link that flaps can crowd out no one else.
                let _ = post.node.offer(Rank::Votes, peer, node::Input::LinkDown(peer), 0);
                for keeper in &post.keepers {
                    let _ = keeper.offer(Rank::Votes, peer, keeper::Input::LinkDown(peer), 0);
                }
            }
        }
    }

    fn warn(&self, peer: PeerKey, fault: &Fault) {
        let (mut warned, kind) = (self.warned.lock(), (peer, discriminant(fault)));
        if warned.get(&kind).is_none_or(|at| at.elapsed() >= WARNING_GAP) {
            warned.insert(kind, Instant::now());
            tracing::warn!(?peer, "{fault}");
        }
    }

    /// Delivers all but the queries that need enrolment, which it returns.
    fn receive(&self, from: PeerKey, arrived: Instant, messages: &[Bytes]) -> Vec<Read> {
        let (is_known, mut reads) = (self.links.knows(&from), Vec::new());
        for bytes in messages {
            let Ok((message, cost)) = Message::decode(proofs::next_release::decode(bytes)) else {
                self.metrics.malformed_messages.add(1);
                continue;
            };
            if self.is_joining.load(Ordering::Relaxed) && is_proof_of_the_log(&message) {
                self.metrics.join_proof_bytes.add(bytes.len());
            }
            match self.take_credentials(from, message) {
                Some(read) if matches!(&read, Message::Ask { query, .. } if query.needs_enrolment()) => {
                    reads.push((read, cost, bytes.clone()))
                }
                Some(message) => {
                    self.deliver(self.origin(self.caller(from), arrived), is_known, message, cost)
                }
                None => {}
            }
        }
        reads
    }

    /// Takes `message` if it is about who a link is or who this peer is, and otherwise hands it back.
    fn take_credentials(&self, from: PeerKey, message: Message) -> Option<Message> {
        let (Some(readers), Some(enrolment)) = (&self.readers, &self.enrolment) else { return Some(message) };
        match message {
            Message::Pass(pass) => readers.show_pass(&self.links, from, &pass),
            Message::Invitation(invitation) => readers.show_invitation(&self.links, from, *invitation),
            Message::Enrolment(proof) => readers.show_proof(&self.links, from, &proof),
            Message::FollowEnrolment if readers.caller(from).key() == self.links.key() => {
                enrolment.subscribe(from)
            }
            Message::Answer { id: ENROLMENT_ASK, answer, .. } => enrolment.answered(from, Some(answer)),
            Message::Answer { answer: Answer::Cannot(Cannot::NotEnrolled), .. } => {
                enrolment.refused();
                return Some(message);
            }
            other => return Some(other),
        }
        None
    }

    /// Delivers `reads` if their link may read, and otherwise says why not.
    async fn admit(&self, from: PeerKey, arrived: Instant, mut reads: Vec<Read>) {
        let readers = self.readers.as_ref().filter(|_| !reads.is_empty());
        // The height is read first, so that it is never above the one at which the link is judged.
        let mut tip = readers.map(|readers| readers.tip());
        let (mut caller, mut access) =
            readers.map_or((Caller::stranger(from), Access::Granted), |readers| readers.access(from));
        if let (Some(readers), &Access::Pending(height)) = (readers, &access) {
            // A link is charged only for the bytes, so nothing more may be held while it waits.
            let encoded = Vec::from_iter(reads.into_iter().map(|(.., bytes)| bytes));
            // An idle peer has probably been fed that header, and not yet checked it.
            _ = self.node.offer_for(Some(caller), Rank::Strangers, from, node::Input::Open, 0);
            _ = tokio::time::timeout(HEADER_WAIT_MAX, readers.reach(height)).await;
            reads = self.receive(from, arrived, &encoded);
            tip = Some(readers.tip());
            (caller, access) = readers.access(from);
        }
        let refusal = match access {
            Access::Granted => None,
            Access::Refused(why) => Some(why),
            Access::Pending(_) => Some(readers.map_or(Cannot::Busy, |readers| Cannot::Behind(readers.tip()))),
        };
        let origin =
            Origin { admitted_at: tip.filter(|_| caller.may_read()), ..self.origin(caller, arrived) };
        for (read, cost, _) in reads {
            // A peer that answers strangers opens only its own shards to them.
            let is_forward = matches!(read, Message::Ask { query: Query::Forward(_), .. });
            let refusal = refusal.or((is_forward && !caller.may_read()).then_some(Cannot::NotEnrolled));
            if let (Some(why), Message::Ask { id, .. }) = (refusal, &read) {
                self.metrics.refused_reads.add(1);
                self.send(&[from], Message::Answer { id: *id, advance: None, answer: Answer::Cannot(why) });
            } else {
                self.deliver(origin, self.links.knows(&from), read, cost);
            }
        }
    }

    fn caller(&self, link: PeerKey) -> Caller {
        self.readers.as_ref().map_or(Caller::stranger(link), |readers| readers.caller(link))
    }

    fn origin(&self, caller: Caller, arrived: Instant) -> Origin {
        Origin { caller, arrived: Some(Tick(arrived - self.started)), admitted_at: None }
    }

    /// Only a sender that `is_known`, as those in the address book are, can rank above the clients.
    fn deliver(&self, origin: Origin, is_known: bool, message: Message, bytes: usize) {
        let caller = origin.caller;
        let (from, is_enrolled) = (caller.link(), caller.class() <= Class::Enrolled);
        let rank = match (is_known, is_enrolled) {
            (true, _) => rank(&message),
            (false, true) => Rank::Clients,
            (false, false) => Rank::Strangers,
        };
        // Otherwise the link is in the address book, and has a turn and room to itself.
        let caller = (rank == Rank::Strangers || rank == Rank::Clients && is_enrolled).then_some(caller);
        let refused = match keeper::Worker::of(&message, self.federation.settings.shards, self.keepers.len())
        {
            Some(channel) => {
                if matches!(&message, Message::Ask { query: Query::Keeper(query), .. } if query.is_for_chunk())
                {
                    self.keepers[channel].hold_back(from, HOLD_BACK);
                }
                match self.keepers[channel].offer_for(
                    caller,
                    rank,
                    from,
                    keeper::Input::Received(origin, message),
                    bytes,
                ) {
                    Err(keeper::Input::Received(_, message)) => message,
                    _ => return,
                }
            }
            None => {
                match self.node.offer_for(caller, rank, from, node::Input::Received(origin, message), bytes) {
                    Err(node::Input::Received(_, message)) => message,
                    _ => return,
                }
            }
        };
        self.metrics.refused_messages.add(1);
        if let Some(refusal) = too_busy_for(refused, self.federation.id) {
            self.send(&[from], refusal);
        }
    }

    /// Encodes `message` once, however many it goes to.
    pub fn send(&self, to: &[PeerKey], message: Message) {
        let own = self.links.key();
        let mut others = to.iter().filter(|peer| **peer != own).peekable();
        if others.peek().is_some() {
            let bytes = Bytes::from(codec::encode(&message));
            let is_dear = matches!(message, Message::Answer { answer: Answer::Keeper(_), .. })
                && bytes.len() > CHEAP_ANSWER_BYTES_MAX;
            let channel = match &message {
                _ if message.can_wait() => Channel::Spare,
                _ if message.is_background() => Channel::background(bytes.len()),
                _ if message.is_bulk() || is_dear => Channel::Bulk,
                _ => Channel::Urgent,
            };
            if let (Message::Answer { answer: Answer::Keeper(answer), .. }, [client]) = (&message, to)
                && let cost = answer.cost(bytes.len())
                && cost > CHEAP_ANSWER_BYTES_MAX
            {
                let time = Duration::from_micros(cost as u64);
                self.keepers.iter().for_each(|keeper| keeper.hold_back(*client, time));
            }
            if let Message::Ask { id, .. } = message {
                to.iter().for_each(|peer| self.asked.lock().note(*peer, id));
            }
            let send = match &message {
                Message::Answer { .. } | Message::Feed { .. } | Message::Backlog { .. } => Links::reply,
                Message::Ask { query, .. } if query.needs_enrolment() => Links::send_with_credentials,
                _ => Links::send,
            };
            let for_link = |peer| {
                proofs::next_release::encode(bytes.clone(), || {
                    matches!(message, Message::Seat(_))
                        && self.links.version_with(peer) > Some(*proofs::version::LINKS.end())
                })
            };
            let count = others.map(|peer| send(&self.links, peer, channel, for_link(peer))).count();
            self.metrics.note_sent(Kind::of(&message), count, bytes.len());
        }
        if to.contains(&own) {
            let bytes = codec::encoded_len(&message);
            self.deliver(self.origin(self.caller(own), Instant::now()), true, message, bytes);
        }
    }
}

fn rank(message: &Message) -> Rank {
    match message {
        Message::Ask { .. } | Message::Submit { .. } | Message::Relay(_) => Rank::Clients,
        Message::Seat(_) if !message.is_bulk() => Rank::Votes,
        _ => Rank::Bulk,
    }
}

fn is_proof_of_the_log(message: &Message) -> bool {
    let Message::Answer { answer, .. } = message else { return false };
    matches!(
        answer,
        Answer::Header
            | Answer::Headers(_)
            | Answer::Roster(_)
            | Answer::Consistency(_)
            | Answer::Checkpoint { .. }
            | Answer::Registry(..)
    )
}

/// What lets the sender turn elsewhere without waiting for a timeout.
fn too_busy_for(message: Message, federation: FederationId) -> Option<Message> {
    match message {
        Message::Ask { id, .. } => {
            Some(Message::Answer { id, advance: None, answer: Answer::Cannot(Cannot::Busy) })
        }
        Message::Submit { transactions, .. } => {
            let busy = Rejection::Busy { retry_after_ms: RETRY_AFTER_MS };
            Some(Message::Rejection(List::first_of(
                transactions.iter().map(|sent| (sent.transaction.id(federation), busy)),
            )))
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use links::{Config, Listener};
    use proofs::settings::Settings;
    use proofs::{Contact, Hash, Height, SecretKey};
    use protocol::wire::AskId;

    use super::*;

    #[tokio::test]
    async fn a_client_that_there_is_no_room_for_is_told_at_once() {
        let federation = Federation {
            id: FederationId(Hash::ZERO),
            settings: Settings::default(),
            generation: Default::default(),
        };
        let config = |seed| Config::new(SecretKey::from_seed([seed; 32]), federation.id);
        let listener = Listener::bind("127.0.0.1:0").unwrap();
        let address = listener.address().to_string().parse().unwrap();
        // No thread takes from this peer's inboxes.
        let peer = Post::new(
            Config { listener: Some(listener), ..config(1) },
            federation,
            1,
            None,
            Arc::default(),
            Instant::now(),
        );
        let client = Post::new(config(2), federation, 1, None, Arc::default(), Instant::now());
        client.links.learn(Contact { key: peer.links.key(), address });
        for id in (0..20_000).map(AskId) {
            client.send(&[peer.links.key()], Message::Ask { id, known: Height(0), query: Query::Tip });
        }
        let deadline = Instant::now() + Duration::from_secs(60);
        let heard = tokio::task::spawn_blocking(move || client.node.take(Rank::Clients, Some(deadline)));
        let crate::inbox::Taken::Item(node::Input::Received(_, answer)) = heard.await.unwrap() else {
            panic!("no answer came")
        };
        let Message::Answer { id, answer: Answer::Cannot(Cannot::Busy), .. } = answer else {
            panic!("{answer:?}")
        };
        assert_eq!(id, AskId(peer.node.len(Rank::Strangers) as u64));
    }

    #[tokio::test]
    async fn a_strangers_read_waits_among_the_strangers_where_anyone_is_answered() {
        let federation = Federation {
            id: FederationId(Hash::ZERO),
            settings: Settings::default(),
            generation: Default::default(),
        };
        let config = Config::new(SecretKey::from_seed([1; 32]), federation.id);
        let peer = Post::new(config, federation, 1, None, Arc::default(), Instant::now());
        let query = Query::Feed { height: Height(0), shards: List::first_of([]) };
        assert!(query.needs_enrolment());
        let read = codec::encode(&Message::Ask { id: AskId(0), known: Height(0), query });
        Post::handle(
            Some(peer.clone()),
            Event::Received { from: PeerKey([2; 32]), messages: vec![read.into()], arrived: Instant::now() },
        )
        .await;
        let waiting = |rank| peer.node.len(rank) + peer.keepers[0].len(rank);
        assert_eq!([Rank::Clients, Rank::Strangers].map(waiting), [0, 1]);
    }
}
