//! Takes the gateway's calls. It shares its files, memory and threads with the peer, and anyone who reaches its port can
//! call it, so those who have not shown a token get only a little of each. Those who have are not limited.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::Router;
use axum::serve::Listener;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::sync::Mutex;
use tokio::task::AbortHandle;

use super::https::Certificate;

/// A broker's own connections count until their first request is read, and it may open hundreds at once.
const STRANGERS_MAX: usize = 1024;
/// A browser sends the cookies of everything else on this machine.
const HEAD_BYTES_MAX: usize = 64 << 10;
/// Requests without the token are answered one at a time, this far apart. The console's files are among them.
const STRANGERS_GAP: Duration = Duration::from_millis(5);

/// Comes with each request, and stands for its connection.
#[derive(Clone)]
pub struct Caller {
    /// Whether it came to the plain listener on loopback, and not over TLS.
    pub is_loopback: bool,
    has_shown_token: Arc<AtomicBool>,
    strangers_turn: Arc<Mutex<()>>,
}

impl Caller {
    pub async fn let_in(&self, has_token: bool) {
        if has_token {
            self.has_shown_token.store(true, Ordering::Relaxed);
        } else {
            let _turn = self.strangers_turn.lock().await;
            tokio::time::sleep(STRANGERS_GAP).await;
        }
    }
}

/// Each listener has its own limits, so a flood from the network leaves loopback alone.
pub async fn serve(mut listener: TcpListener, certificate: Option<Certificate>, router: Router) {
    let strangers_turn = Arc::default();
    let mut strangers = VecDeque::<(Arc<AtomicBool>, AbortHandle)>::new();
    loop {
        let (socket, _) = Listener::accept(&mut listener).await;
        _ = socket.set_nodelay(true);
        strangers.retain(|(has_shown_token, task)| {
            !has_shown_token.load(Ordering::Relaxed) && !task.is_finished()
        });
        // The oldest gives way, so callers that never finish cannot keep the port to themselves.
        if strangers.len() == STRANGERS_MAX {
            strangers.pop_front().inspect(|(_, task)| task.abort());
        }
        let (has_shown_token, strangers_turn) = (Arc::<AtomicBool>::default(), Arc::clone(&strangers_turn));
        let is_loopback = certificate.is_none();
        let caller = Caller { is_loopback, has_shown_token: has_shown_token.clone(), strangers_turn };
        let (tls, router) = (certificate.as_ref().map(Certificate::acceptor), router.clone());
        let served = tokio::spawn(async move {
            match tls {
                Some(tls) => answer(tls.accept(socket).await.ok()?, caller, router).await,
                None => answer(socket, caller, router).await,
            }
        });
        strangers.push_back((has_shown_token, served.abort_handle()));
    }
}

async fn answer(stream: impl AsyncRead + AsyncWrite + Unpin, caller: Caller, router: Router) -> Option<()> {
    let router = TowerToHyperService::new(router);
    let answer = service_fn(move |mut request| {
        request.extensions_mut().insert(caller.clone());
        router.call(request)
    });
    http1::Builder::new()
        .max_buf_size(HEAD_BYTES_MAX)
        .serve_connection(TokioIo::new(stream), answer)
        .await
        .ok()
}
