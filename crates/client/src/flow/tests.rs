//! The real gate and the real controller, around a model of a server. The simulation's load tests use real peers.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use proofs::caller::Class;
use proofs::{BrokerId, PeerKey};
use protocol::gate::{Gate, Wait};
use protocol::runtime::Tick;
use protocol::wire::{Allowance, LoadReport};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use super::admission::{Admission, Permit, Servers};
use super::controller::Limit;
use super::grant::{GrantedWindow, combine};
use crate::rpc::allowances::ReadKind;

const CAPACITY: u32 = 1000;
const UNLOADED: Duration = Duration::from_millis(400);
const SECOND: Duration = Duration::from_secs(1);

/// One server, which takes `capacity` a second in order, and does nothing during `stall`.
struct Model {
    start: Instant,
    capacity: u32,
    stall: Range<Instant>,
    clients: Vec<ModelClient>,
    gate: Mutex<Gate>,
    /// When each queued operation came, and when its turn is.
    queue: Mutex<VecDeque<(Instant, Instant)>>,
    free_at: Mutex<Instant>,
}

struct ModelClient {
    admission: Admission<u8>,
    grant: Mutex<GrantedWindow>,
    in_hand: Mutex<usize>,
}

fn link_of(client: u16) -> PeerKey {
    PeerKey(std::array::from_fn(|at| client.to_be_bytes()[at % 2]))
}

impl Servers for (&Model, u16) {
    fn limit(&self) -> Limit {
        let ((model, client), now) = (*self, Instant::now());
        let ModelClient { admission, grant, .. } = model.client(client);
        Limit::of_stall(model.silence())
            .unwrap_or_else(|| admission.stretch(combine(now, &[(*grant.lock(), true)])))
    }

    fn allow_waitlist(&self) -> bool {
        Limit::stall_allows_waitlist(self.0.silence())
    }

    fn refresh(&self) {
        let (model, client) = *self;
        if model.client(client).grant.lock().take_refresh(Instant::now()) {
            model.receive(client, 0);
            model.tell(client, |gate, now, link| Some(gate.when_asked(now, &link)));
        }
    }
}

impl Model {
    fn new(clients: u16, capacity: u32, stall: Range<u64>, weight: fn(&u8) -> u32) -> Arc<Self> {
        let start = Instant::now();
        let client =
            |_| ModelClient { admission: Admission::new(weight), grant: Mutex::default(), in_hand: 0.into() };
        let stall = start + Duration::from_secs(stall.start)..start + Duration::from_secs(stall.end);
        let (clients, (gate, queue)) = ((0..clients).map(client).collect(), Default::default());
        let model = Arc::new(Self { start, capacity, stall, clients, gate, queue, free_at: start.into() });
        // A member's own timers tell it how long a stall has lasted.
        let timed = model.clone();
        tokio::spawn(async move {
            sleep_until(timed.stall.end).await;
            timed.gate.lock().set_silence(timed.stall.end - timed.stall.start, SECOND / 5);
        });
        model
    }

    fn client(&self, client: u16) -> &ModelClient {
        &self.clients[usize::from(client)]
    }

    fn silence(&self) -> Duration {
        if self.stall.contains(&Instant::now()) { self.stall.start.elapsed() } else { Duration::ZERO }
    }

    fn working(&self, at: Instant) -> Instant {
        if self.stall.contains(&at) { self.stall.end } else { at }
    }

    fn tell(&self, client: u16, allowance: impl FnOnce(&mut Gate, Tick, PeerKey) -> Option<Allowance>) {
        let allowance = allowance(&mut self.gate.lock(), Tick(self.start.elapsed()), link_of(client));
        if let Some(allowance) = allowance {
            self.client(client).grant.lock().receive(Instant::now(), allowance);
            self.client(client).admission.set_limit((self, client).limit());
        }
    }

    /// Like a member, the server knows only how old its oldest work is, and leaves out the stall.
    fn receive(&self, client: u16, operations: usize) {
        let (now, mut queue) = (Instant::now(), self.queue.lock());
        while queue.pop_front_if(|(_, turn)| *turn <= now).is_some() {}
        let wait = now - self.working(queue.front().map_or(now, |(came, _)| *came));
        let wait = Wait { for_log: wait, ..Wait::default() };
        drop(queue);
        self.gate.lock().set_silence(self.silence(), SECOND / 5);
        let report = LoadReport { read_lag_ms: 0, is_refusing: self.client(client).admission.is_refusing() };
        self.gate.lock().report(Tick(self.start.elapsed()), &link_of(client), report);
        let payer = |link| (Class::Enrolled, Some(BrokerId(client.into())), link);
        self.tell(client, |gate, now, link| gate.receive(now, (link, payer(link)), operations, wait));
    }

    async fn enter(&self, client: u16, tenant: u8) -> Option<Permit<'_, u8>> {
        self.client(client).admission.enter(tenant, Duration::ZERO, (self, client)).await.ok()
    }

    fn has_room(&self, client: u16) -> bool {
        let (ModelClient { grant, in_hand, .. }, now) = (self.client(client), Instant::now());
        !self.stall.contains(&now)
            && grant.lock().window(now).is_none_or(|window| (*in_hand.lock() as f64) < window)
    }

    /// Has the server do one operation, which takes `unloaded` besides its wait.
    async fn serve(&self, client: u16, unloaded: Duration) {
        self.receive(client, 1);
        let turn = self.working(Instant::now().max(*self.free_at.lock()));
        *self.free_at.lock() = turn + SECOND / self.capacity;
        self.queue.lock().push_back((Instant::now(), turn));
        *self.client(client).in_hand.lock() += 1;
        sleep_until(turn + unloaded).await;
        *self.client(client).in_hand.lock() -= 1;
        self.tell(client, |gate, now, link| gate.with_answer(now, &link));
    }
}

struct Served {
    broker: u8,
    due: Duration,
    ended: Option<Duration>,
    refused_after: Option<Duration>,
    rejected: u32,
}

async fn offer(capacity: u32, spells: &[(u32, u32)], stall: Range<u64>) -> Vec<Served> {
    offer_to(|_| UNLOADED, capacity, spells, stall).await
}

async fn offer_to(
    unloaded: impl Fn(Duration) -> Duration,
    capacity: u32,
    spells: &[(u32, u32)],
    stall: Range<u64>,
) -> Vec<Served> {
    offer_from(1, unloaded, capacity, spells, stall).await
}

/// Offers load in spells of so many milliseconds at so many a second. One operation in 20 is broker 1's, and the rest are
/// broker 0's. Each takes `unloaded` of when it was due, besides its wait for the server.
///
/// Like a batcher, the server rejects what two payloads would not clear. A payload takes as long as the cap
/// aims for, if an empty round is a third of `unloaded`.
async fn offer_from(
    clients: u16,
    unloaded: impl Fn(Duration) -> Duration,
    capacity: u32,
    spells: &[(u32, u32)],
    stall: Range<u64>,
) -> Vec<Served> {
    let model = Model::new(clients, capacity, stall, |_| 1);
    let (mut all, mut due) = (JoinSet::new(), Duration::ZERO);
    let mut random = ChaCha12Rng::seed_from_u64(1);
    for &(ms, rate) in spells {
        for number in 0..ms * rate / 1000 {
            due += SECOND / rate;
            sleep_until(model.start + due).await;
            let in_turn = ((number + number / 100) % u32::from(clients)) as u16;
            // Thousands that called in turn would each be exactly periodic.
            let client = if clients > 100 { random.random_range(0..clients) } else { in_turn };
            let (model, unloaded, broker) = (model.clone(), unloaded(due), u8::from(number % 20 == 0));
            let mut served = Served { broker, due, ended: None, refused_after: None, rejected: 0 };
            all.spawn(async move {
                let Some(_permit) = model.enter(client, broker).await else {
                    return Served { refused_after: Some(model.start.elapsed() - due), ..served };
                };
                let payload = unloaded * 2 / 3 + Duration::from_millis(300);
                while *model.free_at.lock() > model.working(Instant::now()) + 2 * payload {
                    served.rejected += 1;
                    model.receive(client, 1);
                    sleep(SECOND / 5).await;
                    while !model.has_room(client) {
                        sleep(SECOND / 5).await;
                    }
                }
                model.serve(client, unloaded).await;
                Served { ended: Some(model.start.elapsed()), ..served }
            });
        }
    }
    all.join_all().await
}

#[tokio::test(start_paused = true)]
async fn below_capacity_nothing_is_refused_through_a_stall_however_slow_the_federation() {
    for (clients, ms) in [1, 100].into_iter().flat_map(|clients| [250, 1300, 2500].map(|ms| (clients, ms))) {
        let spells = [(30_000, CAPACITY * 4 / 5)];
        let all = offer_from(clients, |_| Duration::from_millis(ms), CAPACITY, &spells, 8..11).await;
        assert!(all.iter().all(|each| each.ended.is_some()), "{clients} clients at {ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn overload_from_one_client_or_a_hundred_wastes_little_and_does_not_pile_up() {
    for clients in [1, 100] {
        let spells = [(60_000, 3 * CAPACITY), (10_000, CAPACITY / 2)];
        let all = offer_from(clients, |_| UNLOADED, CAPACITY, &spells, 0..0).await;
        let due_in =
            |seconds: Range<u64>| all.iter().filter(move |each| seconds.contains(&each.due.as_secs()));
        let slowest = |seconds| due_in(seconds).filter_map(|each| Some(each.ended? - each.due)).max();
        let done = all.iter().filter(|each| each.ended.is_some_and(|at| at.as_secs() < 60)).count() as u32;
        let rejected: u32 = all.iter().map(|each| each.rejected).sum();
        assert!(done > CAPACITY * 60 * 95 / 100 && rejected < done / 5, "{done} and {rejected}");
        assert!(slowest(15..60) < Some(Duration::from_secs(4)), "{:?}", slowest(15..60));
        assert!(
            due_in(65..70).all(|each| each.ended.is_some()) && slowest(65..70) < Some(UNLOADED * 11 / 10)
        );
    }
}

/// Each client's share is a sixth of an operation.
#[tokio::test(start_paused = true)]
async fn overload_from_more_clients_than_there_is_room_for_is_refused_and_the_rest_is_prompt() {
    let all = offer_from(3000, |_| UNLOADED, CAPACITY, &[(60_000, 3 * CAPACITY)], 0..0).await;
    let done = all.iter().filter(|each| each.ended.is_some_and(|at| at.as_secs() < 60)).count() as u32;
    let later = all.iter().filter(|each| each.due > 15 * SECOND);
    let slowest = later.filter_map(|each| Some(each.ended? - each.due)).max();
    assert!(done > CAPACITY * 60 * 9 / 10 && slowest < Some(2 * SECOND), "{done} within {slowest:?}");
    assert!(all.iter().all(|each| each.refused_after < Some(SECOND)));
}

#[tokio::test(start_paused = true)]
async fn overload_keeps_goodput_spares_a_quiet_broker_and_leaves_no_trace() {
    let all = offer(CAPACITY, &[(60_000, 3 * CAPACITY), (15_000, CAPACITY / 2)], 0..0).await;
    let (minute, second) = (Duration::from_secs(60), Duration::from_secs(1));
    let done = all.iter().filter(|each| each.ended.is_some_and(|ended| ended < minute)).count();
    assert!(done as u32 > CAPACITY * 60 * 95 / 100, "{done}");
    let slowest = |wanted: &dyn Fn(&&Served) -> bool| {
        all.iter().filter(wanted).map(|each| each.ended.map_or(Duration::MAX, |ended| ended - each.due)).max()
    };
    assert!(slowest(&|each| each.ended.is_some()) < Some(6 * second));
    assert!(slowest(&|each| each.broker == 1 && each.due > 10 * second) < Some(3 * second));
    assert!(slowest(&|each| each.due > minute + 5 * second) < Some(UNLOADED * 11 / 10));
}

#[tokio::test(start_paused = true)]
async fn a_client_does_not_go_on_refusing_in_a_federation_that_a_stall_has_left_slower() {
    let unloaded = |due: Duration| Duration::from_millis(if due.as_secs() < 5 { 100 } else { 1500 });
    let all = offer_to(unloaded, 5 * CAPACITY, &[(50_000, 2 * CAPACITY)], 5..15).await;
    let last_refused = all.iter().filter(|each| each.ended.is_none()).map(|each| each.due.as_secs()).max();
    assert!(last_refused.is_some_and(|second| second < 35), "{last_refused:?}");
}

#[tokio::test(start_paused = true)]
async fn overload_starves_no_slow_federation_and_not_for_long_one_that_has_become_slow() {
    const SLOW: Duration = Duration::from_millis(1100);
    let refused_last =
        |all: Vec<Served>| all.iter().filter(|each| each.ended.is_none()).map(|each| each.due).max();
    let spells = [(15_000, 5 * CAPACITY), (135_000, CAPACITY)];
    let always = refused_last(offer_to(|_| SLOW, 2 * CAPACITY, &spells, 0..0).await);
    assert!(always.is_some_and(|due| due.as_secs() < 20), "{always:?}");
    let slowed = |due: Duration| if due.as_secs() < 10 { SLOW / 10 } else { SLOW };
    let lately = refused_last(offer_to(slowed, 2 * CAPACITY, &spells, 0..0).await);
    assert!(lately.is_some_and(|due| due.as_secs() < 135), "{lately:?}");
}

/// Offers a quick federation three times its capacity. Returns the longest that one took, once that had settled.
async fn overload_a_quick_federation() -> Duration {
    let all = offer_to(|_| UNLOADED / 4, 3 * CAPACITY, &[(30_000, 9 * CAPACITY)], 0..0).await;
    let later = all.iter().filter(|each| each.ended.is_some_and(|at| (10..30).contains(&at.as_secs())));
    assert!(later.clone().count() as u32 > 3 * CAPACITY * 20 * 95 / 100);
    assert!(all.iter().all(|each| each.ended.is_some() || each.broker == 0 || each.due.as_secs() < 10));
    later.filter_map(|each| Some(each.ended? - each.due)).max().unwrap()
}

#[tokio::test(start_paused = true)]
async fn overload_of_a_quick_federation_keeps_goodput_and_spares_a_quiet_broker() {
    overload_a_quick_federation().await;
}

#[tokio::test(start_paused = true)]
async fn overload_of_a_quick_federation_holds_nothing_for_long() {
    assert!(overload_a_quick_federation().await < Duration::from_millis(1600));
}

#[tokio::test(start_paused = true)]
async fn overload_of_a_quick_federation_holds_nothing_for_over_600_ms() {
    let slowest = overload_a_quick_federation().await;
    assert!(slowest < Duration::from_millis(600), "a write was held for {slowest:?}");
}

#[tokio::test(start_paused = true)]
async fn every_refusal_of_an_overload_comes_within_a_second() {
    for clients in [1, 100] {
        let all = offer_from(clients, |_| UNLOADED, CAPACITY, &[(20_000, 3 * CAPACITY)], 0..0).await;
        let slowest = all.iter().filter_map(|each| each.refused_after).max();
        assert!(slowest.is_some_and(|slowest| slowest < SECOND), "{slowest:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_limit_lets_in_no_surge_and_leaves_nothing_behind_once_it_is_lifted() {
    let model = Model::new(1, CAPACITY, 0..0, |_| 1);
    let enter = |_| futures::FutureExt::now_or_never(model.enter(0, 0))?;
    let four = Allowance::Shedding(protocol::wire::Window::of(4.0));
    for (allowance, room) in [(four, 4), (Allowance::Unlimited, 5000), (four, 4)] {
        model.tell(0, |_, _, _| Some(allowance));
        assert_eq!(Vec::from_iter((0..5000).filter_map(enter)).len(), room);
    }
}

#[tokio::test(start_paused = true)]
async fn a_limit_that_only_delays_holds_nothing_for_ever() {
    struct Silent;
    impl Servers for Silent {
        fn limit(&self) -> Limit {
            Limit { window: 1.0, sheds: false }
        }

        fn refresh(&self) {}
    }
    let admission = Admission::new(|_| 1);
    let _running = admission.enter(0, Duration::ZERO, Silent).await.unwrap();
    let next = tokio::time::timeout(8 * SECOND, admission.enter(0, Duration::ZERO, Silent)).await;
    assert!(matches!(next, Ok(Err(crate::Error::Overloaded { .. }))));
}

/// The servers have been serving ten a second, and then admit nothing ever again.
#[tokio::test(start_paused = true)]
async fn the_waitlist_holds_the_usual_load_for_20_s_at_most_and_none_of_a_surge() {
    struct Fixed(Limit);
    impl Servers for Fixed {
        fn limit(&self) -> Limit {
            self.0
        }

        fn refresh(&self) {}

        fn allow_waitlist(&self) -> bool {
            true
        }
    }
    for (rate, refused_after) in [(10, 19 * SECOND..21 * SECOND), (50, Duration::ZERO..SECOND)] {
        let admission = Admission::new(|_| 1);
        for _ in 0..300 {
            drop(admission.enter(0, Duration::ZERO, Fixed(Limit::NONE)).await.unwrap());
            sleep(SECOND / 10).await;
        }
        let call = async |nth| {
            sleep(nth * SECOND / rate).await;
            let (began, closed) = (Instant::now(), Fixed(Limit { window: 0.0, sheds: true }));
            assert!(admission.enter(0, Duration::ZERO, closed).await.is_err());
            began.elapsed()
        };
        let waits = futures::future::join_all((0..5 * rate).map(call)).await;
        assert!(waits.iter().all(|wait| refused_after.contains(wait)), "{waits:?}");
        assert!(call(0).await < SECOND, "a list that led nowhere is still open");
    }
}

#[tokio::test(start_paused = true)]
async fn one_on_the_waitlist_tells_its_servers_so_and_keeps_asking_whether_the_limit_has_gone() {
    /// They admit nothing until they have been asked three times.
    struct Asked(Mutex<u32>);
    impl Servers for &Asked {
        fn limit(&self) -> Limit {
            if *self.0.lock() < 3 { Limit { window: 0.0, sheds: true } } else { Limit::NONE }
        }

        fn refresh(&self) {
            *self.0.lock() += 1;
        }

        fn allow_waitlist(&self) -> bool {
            true
        }
    }
    let (admission, open, closed) = (Admission::new(|_| 1), Asked(3.into()), Asked(0.into()));
    drop(admission.enter(0, Duration::ZERO, &open).await.unwrap());
    let reports = async {
        sleep(SECOND).await;
        admission.is_refusing()
    };
    let (permit, reports) = tokio::join!(admission.enter(0, Duration::ZERO, &closed), reports);
    assert!(permit.is_ok() && reports && !admission.is_refusing());
}

/// Keepers answer 2,000 questions a second, and are asked three times that.
#[tokio::test(start_paused = true)]
async fn a_hundred_clients_do_not_bury_the_keepers() {
    let (model, gap, mut all) =
        (Model::new(100, 2000, 0..0, |_| 1), Duration::from_micros(500), JoinSet::new());
    for number in 0..120_000 {
        sleep_until(model.start + gap * number / 3).await;
        let (model, client) = (model.clone(), (number % 100) as u16);
        all.spawn(async move {
            let (_permit, asked) = (model.enter(client, 0).await?, Instant::now());
            model.serve(client, gap).await;
            Some(asked.elapsed())
        });
    }
    let waits = Vec::from_iter(all.join_all().await.into_iter().flatten());
    assert!(
        waits.len() > 38_000 && waits.iter().all(|wait| *wait < 2 * SECOND),
        "{} {:?}",
        waits.len(),
        waits.iter().max()
    );
}

/// Keepers answer 5,000 questions a second, and are offered as many reads, and as many writes that each ask one.
#[tokio::test(start_paused = true)]
async fn reads_do_not_squeeze_out_writes() {
    let (model, gap) = (Model::new(1, 5000, 0..0, |kind| u32::from(*kind)), Duration::from_micros(200));
    let mut all = JoinSet::new();
    for number in 0..100_000 {
        sleep_until(model.start + gap * number).await;
        for (kind, agreeing) in [(ReadKind::Plain, Duration::ZERO), (ReadKind::OfAWrite, UNLOADED)] {
            let model = model.clone();
            all.spawn(async move {
                let permit = model.enter(0, kind as u8).await?;
                model.serve(0, gap).await;
                drop(permit);
                sleep(agreeing).await;
                (10..20).contains(&model.start.elapsed().as_secs()).then_some(agreeing.is_zero())
            });
        }
    }
    let (reads, writes): (Vec<_>, Vec<_>) =
        all.join_all().await.into_iter().flatten().partition(|is_read| *is_read);
    let (reads, writes) = (reads.len(), writes.len());
    assert!(writes > 25_000 && reads > 2500, "{reads} reads and {writes} writes in the last 10 s");
}

#[tokio::test(start_paused = true)]
async fn a_stall_and_then_a_burst_refuse_nothing() {
    let all = offer(CAPACITY, &[(8000, CAPACITY / 2), (10, 50_000), (3000, CAPACITY / 2)], 3..5).await;
    assert!(all.iter().all(|each| each.ended.is_some()));
}

#[tokio::test(start_paused = true)]
async fn nothing_is_refused_while_a_stalls_backlog_drains() {
    let all = offer(CAPACITY, &[(20_000, CAPACITY / 2)], 3..9).await;
    assert_eq!(all.iter().filter(|each| each.ended.is_none()).count(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_burst_larger_than_the_window_waits_and_is_not_refused() {
    let all = offer(CAPACITY, &[(50, 100_000)], 0..0).await;
    assert!(all.len() > 4096 && all.iter().all(|each| each.ended.is_some()));
}

#[tokio::test(start_paused = true)]
async fn a_peak_from_a_cold_start_and_through_a_stall_refuses_nothing() {
    let all = offer(50_000, &[(9000, 30_000)], 4..6).await;
    assert!(all.iter().all(|each| each.ended.is_some()));
}

#[tokio::test(start_paused = true)]
async fn nothing_is_refused_once_a_long_stalls_backlog_has_drained() {
    let all = offer(CAPACITY, &[(40_000, CAPACITY / 10)], 3..23).await;
    assert!(all.iter().all(|each| each.ended.is_some() || each.due < Duration::from_secs(26)));
}
