//! The threads on which a gateway reads, replays and writes. Rivals' rows decide how long that takes, so it never runs on
//! the threads that carry the peer's votes and answer its operator's monitoring.

use std::io;
use std::panic::resume_unwind;

use axum::body::{Body, BodyDataStream, HttpBody};
use axum::extract::Request;
use axum::response::Response;
use futures::{StreamExt, stream};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio_util::task::AbortOnDropHandle;

use super::guard::WATCHED;

/// A runtime that ends only with the process. Tasks await timers that other runtimes have made, and one whose runtime has been
/// shut down panics. Nor does a peer that stops wait for a long replay.
pub fn lasting(builder: &mut Builder) -> io::Result<&'static Runtime> {
    Ok(Box::leak(Box::new(builder.enable_all().build()?)))
}

pub struct Workers {
    handle: Handle,
}

impl Workers {
    pub fn start(threads: usize) -> io::Result<Self> {
        let runtime = lasting(Builder::new_multi_thread().worker_threads(threads).thread_name("gateway"))?;
        Ok(Self { handle: runtime.handle().clone() })
    }

    pub(crate) fn handle(&self) -> Handle {
        self.handle.clone()
    }

    /// The tasks that `start` spawns run on these threads.
    pub(crate) fn within(&self, start: impl FnOnce()) {
        let _entered = self.handle.enter();
        start();
    }
}

/// As `work.await`, on the workers' threads. Dropping the future drops the work.
async fn run<T: Send + 'static>(workers: Handle, work: impl Future<Output = T> + Send + 'static) -> T {
    AbortOnDropHandle::new(workers.spawn(work))
        .await
        .unwrap_or_else(|ended| resume_unwind(ended.into_panic()))
}

/// Has the workers make an answer, and each event of a stream.
pub(crate) async fn answer<F>(workers: Handle, request: Request, next: impl FnOnce(Request) -> F) -> Response
where
    F: Future<Output = Response> + Send + 'static,
{
    let (is_watched, work) = (WATCHED.contains(&request.uri().path()), Box::pin(next(request)));
    if is_watched {
        return work.await;
    }
    let response = run(workers.clone(), work).await;
    if response.body().size_hint().exact().is_some() {
        return response;
    }
    let step =
        move |mut rest: BodyDataStream| run(workers.clone(), async { Some((rest.next().await?, rest)) });
    response.map(|body| Body::from_stream(stream::unfold(body.into_data_stream(), step).fuse()))
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;
    use std::sync::Arc;
    use std::time::Duration;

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
        let workers = Workers::start(1).unwrap().handle();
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
