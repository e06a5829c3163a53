//! The threads on which a gateway reads, replays and writes. Rivals' rows decide how long that takes, so it never runs on
//! the threads that carry the peer's votes and answer its operator's monitoring.
//!
//! They are of two lanes. A request begins in the quick lane, which serves bookings, and moves to the slow one once it has computed for
//! long. A batch begins there.

use std::future::poll_fn;
use std::io;
use std::panic::resume_unwind;
use std::task::Poll;
use std::time::{Duration, Instant};

use axum::body::{Body, BodyDataStream, HttpBody};
use axum::extract::Request;
use axum::response::Response;
use futures::{FutureExt, StreamExt, stream};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio_util::task::AbortOnDropHandle;

use super::guard::{WATCHED, Work};
use super::long::Streamed;

/// Many times what a booking computes.
const QUICK_TIME_MAX: Duration = Duration::from_millis(20);
const IDLE_THREAD_LIFE: Duration = Duration::from_secs(60);

/// A runtime that ends only with the process. Tasks await timers that other runtimes have made, and one whose runtime has been
/// shut down panics. Nor does a peer that stops wait for a long replay.
///
/// It always has a thread for blocking work. With none, a task that needs one panics while the system allows no new thread.
pub fn lasting(builder: &mut Builder) -> io::Result<&'static Runtime> {
    let runtime = builder.enable_all().thread_keep_alive(IDLE_THREAD_LIFE).build()?;
    runtime.spawn(async {
        loop {
            _ = tokio::task::spawn_blocking(|| {}).await;
            tokio::time::sleep(IDLE_THREAD_LIFE / 3).await;
        }
    });
    Ok(Box::leak(Box::new(runtime)))
}

#[derive(Clone)]
pub struct Workers {
    quick: Handle,
    slow: Handle,
}

impl Workers {
    pub fn start(threads: usize) -> io::Result<Self> {
        let lane = |name| lasting(Builder::new_multi_thread().worker_threads(threads).thread_name(name));
        Ok(Self { quick: lane("gateway")?.handle().clone(), slow: lane("gateway-slow")?.handle().clone() })
    }

    pub(crate) fn handle(&self) -> Handle {
        self.quick.clone()
    }

    /// The tasks that `start` spawns run on these threads.
    pub(crate) fn within(&self, start: impl FnOnce()) {
        let _entered = self.quick.enter();
        start();
    }

    /// As `work.await`, on these threads. Dropping the future drops the work.
    async fn run<F>(self, mut work: F, is_long: bool) -> F::Output
    where
        F: Future<Output: Send + 'static> + Unpin + Send + 'static,
    {
        if !is_long {
            let begin = async move {
                let mut spent = Duration::ZERO;
                let done = poll_fn(|context| {
                    let (began, polled) = (Instant::now(), work.poll_unpin(context));
                    spent += began.elapsed();
                    if polled.is_pending() && spent > QUICK_TIME_MAX {
                        Poll::Ready(None)
                    } else {
                        polled.map(Some)
                    }
                });
                done.await.ok_or(work)
            };
            match spawn_on(&self.quick, begin).await {
                Ok(done) => return done,
                Err(rest) => work = rest,
            }
        }
        // A link or another task that it starts may come to serve bookings, and so belongs in the quick lane.
        let rest = poll_fn(move |context| {
            let _entered = self.quick.enter();
            work.poll_unpin(context)
        });
        spawn_on(&self.slow, rest).await
    }
}

async fn spawn_on<T: Send + 'static>(lane: &Handle, work: impl Future<Output = T> + Send + 'static) -> T {
    AbortOnDropHandle::new(lane.spawn(work)).await.unwrap_or_else(|ended| resume_unwind(ended.into_panic()))
}

/// Has the workers make an answer, and each piece of a stream.
pub(crate) async fn answer<F>(workers: Workers, request: Request, next: impl FnOnce(Request) -> F) -> Response
where
    F: Future<Output = Response> + Send + 'static,
{
    let (is_watched, is_batch) = (WATCHED.contains(&request.uri().path()), Work::of(&request) == Work::Batch);
    let work = Box::pin(next(request));
    if is_watched {
        return work.await;
    }
    let response = workers.clone().run(work, is_batch).await;
    if response.body().size_hint().exact().is_some() {
        return response;
    }
    let is_long = response.extensions().get::<Streamed>().is_some();
    let step = move |mut rest: BodyDataStream| {
        workers.clone().run(Box::pin(async { Some((rest.next().await?, rest)) }), is_long)
    };
    response.map(|body| Body::from_stream(stream::unfold(body.into_data_stream(), step).fuse()))
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;
    use std::sync::Arc;

    use axum::body::to_bytes;
    use axum::routing::get;
    use axum::{Router, middleware};
    use hyper::service::Service;
    use hyper_util::service::TowerToHyperService;
    use parking_lot::Mutex;
    use tokio::sync::Notify;

    use super::*;

    /// A request's timers are made on one set of threads and awaited on the other, and a stopped timer panics.
    #[tokio::test]
    async fn a_timer_outlasts_the_owner_of_the_threads_that_made_it() {
        let (workers, mut timer) = (Workers::start(1).unwrap(), None);
        workers.within(|| timer = Some(tokio::time::sleep(Duration::from_millis(500))));
        drop(workers);
        timer.unwrap().await;
    }

    #[tokio::test]
    async fn a_request_that_has_computed_for_long_holds_up_no_booking() {
        let (workers, (release, released)) = (Workers::start(1).unwrap(), std::sync::mpsc::channel());
        let (tell, begun) = tokio::sync::oneshot::channel();
        let long = async move {
            std::thread::sleep(2 * QUICK_TIME_MAX);
            tokio::task::yield_now().await;
            tell.send(()).unwrap();
            released.recv_timeout(Duration::from_secs(60))
        };
        let booking = async {
            begun.await.unwrap();
            workers.clone().run(Box::pin(async move { _ = release.send(()) }), false).await
        };
        assert_eq!(tokio::join!(workers.clone().run(Box::pin(long), false), booking).0, Ok(()));
    }

    /// The test's one thread stands for those that carry votes.
    #[tokio::test]
    async fn a_view_or_a_stream_that_never_yields_holds_up_neither_the_peers_threads_nor_its_health() {
        let (begun, (release, released)) = (Arc::new(Notify::new()), std::sync::mpsc::channel());
        let (told, released) = (begun.clone(), Arc::new(Mutex::new(released)));
        let replay = move || {
            told.notify_one();
            released.lock().recv_timeout(Duration::from_secs(60)).map_or("held all up", |()| "released")
        };
        let (view, event) = (replay.clone(), move || Ok::<_, Infallible>(replay()));
        let workers = Workers::start(1).unwrap();
        let router = Router::new()
            .route("/view", get(move || async move { view() }))
            .route(
                "/stream",
                get(move || async move { Body::from_stream(stream::repeat_with(event).take(1)) }),
            )
            .route("/v1/health", get(async || "well"))
            .layer(middleware::from_fn(move |request, next: middleware::Next| {
                answer(workers.clone(), request, |request| next.run(request))
            }));
        let service = &TowerToHyperService::new(router);
        let ask = |path| async move {
            let response = service.call(Request::get(path).body(Body::empty()).unwrap()).await.unwrap();
            to_bytes(response.into_body(), usize::MAX).await.unwrap()
        };
        for path in ["/view", "/stream"] {
            let meanwhile = async {
                begun.notified().await;
                assert_eq!(ask("/v1/health").await, "well");
                release.send(()).unwrap();
            };
            assert_eq!(tokio::join!(ask(path), meanwhile).0, "released", "{path}");
        }
    }
}
