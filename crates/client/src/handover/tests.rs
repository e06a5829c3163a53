//! One holder, with 30 pieces of block 1, among 200 archivists that have one place each.

use fixtures::{recovered, secret};
use parking_lot::Mutex;
use proofs::codec::{List, encode};
use proofs::{Contact, Time};
use protocol::storage::archive::Segment;
use protocol::wire::Message;
use store::{Simulated, Store};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use self::Archivist::*;
use super::*;
use crate::Config;
use crate::rpc::transport::Transport;

const BLOCK: Height = Height(1);
const EPOCH: Bundle = Bundle::PreRecovery(0);
const ROUND_TRIP: Duration = Duration::from_millis(10);
const HONEST: Archivist = KeepsAfter(ROUND_TRIP);

#[derive(Clone, Copy, Debug)]
enum Archivist {
    /// It wants the block, and says after so long that it has kept a remnant.
    KeepsAfter(Duration),
    /// It says that it has the pieces of the first so many places, and keeps no more.
    Has(usize),
    HasRebuilt,
    Silent,
    Busy,
    AlwaysSaysKept,
    AlwaysWants,
}

impl Archivist {
    fn answer(self, query: &Handover) -> Option<(Duration, Answer)> {
        let wants = |has| Answer::Wants(List::first_of([(BLOCK, has), (Height(u64::MAX), None)]));
        let answer = match (self, query) {
            (Silent, _) => return None,
            (KeepsAfter(delay), Handover::Keep(..)) => return Some((delay, Answer::Kept)),
            (KeepsAfter(_) | AlwaysWants, _) => wants(None),
            (Has(count), Handover::Wants(_)) => wants(Some((0..count).collect())),
            (Has(_) | Busy, _) => Answer::Cannot(Cannot::Busy),
            (HasRebuilt, _) => Answer::Wants(List::default()),
            (AlwaysSaysKept, _) => Answer::Kept,
        };
        Some((ROUND_TRIP, answer))
    }
}

struct Wire(mpsc::UnboundedSender<(PeerKey, Message)>);

impl Transport for Wire {
    fn send(&self, to: &Contact, message: Message) {
        _ = self.0.send((to.key, message));
    }

    fn time(&self) -> Time {
        Time(0)
    }
}

/// Runs `test` among so many archivists of each kind, in that order. Also returns how many remnants were sent.
async fn among<T>(
    kinds: &[(usize, Archivist)],
    test: impl AsyncFnOnce(Holder<'_>, Vec<Successor>) -> T,
) -> (T, usize) {
    let ((genesis, leaf, coded), (wire, mut sent)) = (recovered(4, BLOCK.0), mpsc::unbounded_channel());
    let (client, inbox) = Client::over(Config::new(genesis.clone()), Wire(wire), [0; 32]).unwrap();
    let store = Store::open(Arc::new(Simulated::default()), genesis.id()).unwrap().0;
    let (stored, vault) = (Stored::new(&genesis, store.block_store()), Shard(0));
    let (volume, page) =
        (Volume { vault, bundle: EPOCH, assignment: Height(0) }, (leaf, coded.share((0..30).collect())));
    stored.block_store.archive().write(volume, Segment::Block(1), encode(&page)).unwrap();

    let (mut successors, mut archivists) = (Vec::new(), BTreeMap::new());
    for (place, kind) in kinds.iter().flat_map(|(count, kind)| vec![*kind; *count]).enumerate() {
        let key = secret(&format!("archivist {place}")).peer_key();
        let remote = client.core.meet_stranger(Contact { key, address: "archivist:1".parse().unwrap() });
        successors.push(Successor::new(remote, Height(3), Seats::from_iter([place])));
        archivists.insert(key, kind);
    }
    let remnants = Arc::new(Mutex::new(0));
    let counted = remnants.clone();
    tokio::spawn(async move {
        while let Some((to, message)) = sent.recv().await {
            let Message::Ask { id, query: Query::Handover(query), .. } = message else { continue };
            *counted.lock() += usize::from(matches!(query, Handover::Keep(..)));
            let (Some((delay, answer)), inbox) = (archivists[&to].answer(&query), inbox.clone()) else {
                continue;
            };
            tokio::spawn(async move {
                sleep(delay).await;
                inbox.heard(to, Message::Answer { id, advance: None, answer });
            });
        }
    });
    let view = View::of(genesis.registry(), Height(3), vault, client.core.settings().shards).unwrap();
    let (key, headers) = (secret("holder").peer_key(), BTreeMap::new());
    let result = test(Holder { core: &client.core, stored: &stored, key, view, headers }, successors).await;
    (result, *remnants.lock())
}

async fn hand_over(kinds: &[(usize, Archivist)]) -> (bool, usize) {
    among(kinds, async |mut holder, mut successors| {
        holder.hand_over_epoch(&mut successors, EPOCH, BLOCK..=BLOCK).await
    })
    .await
}

#[tokio::test(start_paused = true)]
async fn a_block_is_handed_over_once_134_places_have_it_and_not_133_whatever_the_others_say() {
    for other in [Silent, Busy, AlwaysSaysKept, AlwaysWants, Has(29), KeepsAfter(2 * KEEP_TIME_MAX)] {
        for sound in [HONEST, HasRebuilt, Has(30)] {
            for count in [133, 134] {
                let (is_done, _) =
                    hand_over(&[(200 - count, other), (count - 60, sound), (60, HONEST)]).await;
                assert_eq!(is_done, count == 134, "{count} places, with {sound:?} and {other:?}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_block_is_sent_unless_134_places_say_that_they_have_rebuilt_it() {
    assert_eq!(hand_over(&[(66, AlwaysWants), (134, HasRebuilt)]).await, (true, 0));
    assert_eq!(hand_over(&[(67, AlwaysWants), (133, HasRebuilt)]).await, (false, 67));
}

/// The liars are first in the vault's list, and answer just in time or not at all.
#[tokio::test(start_paused = true)]
async fn slow_liars_hold_up_the_first_block_of_a_handover_and_not_each() {
    for delay in [KEEP_TIME_MAX - ROUND_TRIP, 2 * KEEP_TIME_MAX] {
        let give_20 = async |mut holder: Holder<'_>, mut successors: Vec<Successor>| {
            successors.iter_mut().for_each(|successor| successor.wants = [(BLOCK, None)].into());
            let remnants = holder.remnants(BLOCK).await.unwrap();
            assert!(holder.give(&mut successors, (EPOCH, BLOCK), &remnants).await);
            let began = Instant::now();
            for _ in 0..20 {
                assert!(holder.give(&mut successors, (EPOCH, BLOCK), &remnants).await);
            }
            began.elapsed()
        };
        let (took, sent) = among(&[(66, KeepsAfter(delay)), (134, HONEST)], give_20).await;
        assert!(took < Duration::from_secs(10), "20 more blocks took {took:?}");
        assert!(sent >= 21 * 134);
    }
}
