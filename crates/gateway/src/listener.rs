//! Takes the gateway's calls. It shares its files, memory and threads with the peer, and anyone who reaches its port can
//! call it, so those who have not shown a token get only a little of each. Those who have get their token's share, until
//! that is revoked.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::serve::Listener;
use futures::FutureExt;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use links::files;
use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::{oneshot, watch};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::credential::Credential;
use super::drain::Drain;
use super::https::Certificate;
use super::shares::{Share, Total};
use super::unread::{Explaining, HEAD_TIME_MAX, Phase};

/// A broker's own connections count until their first request is read, and it may open hundreds at once.
const STRANGERS_MAX: usize = 1024;
/// For all tokens together, on both listeners.
const CONNECTIONS_MAX: usize = 16_384;
/// A browser sends the cookies of everything else on this machine.
const HEAD_BYTES_MAX: usize = 64 << 10;
/// Requests without the token are answered one at a time, this far apart. The console's files are among them.
const STRANGERS_GAP: Duration = Duration::from_millis(5);
/// A device that sleeps or leaves the network closes nothing. This ends its idle connections after 90 s.
const KEEP_ALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(30))
    .with_interval(Duration::from_secs(10))
    .with_retries(6);

/// Comes with each request, and stands for its connection.
#[derive(Clone)]
pub struct Caller {
    /// Whether it came from this machine, on loopback or at the socket, and not over TLS.
    pub is_loopback: bool,
    /// The place that a token has given it, and that token's revocation.
    place: watch::Sender<Option<(Share, CancellationToken)>>,
    strangers: Arc<Strangers>,
}

/// One listener's connections that have no token's place.
#[derive(Default)]
struct Strangers {
    /// Oldest first. Dropping one closes its connection.
    waiting: Mutex<VecDeque<oneshot::Sender<()>>>,
    turn: tokio::sync::Mutex<()>,
}

impl Strangers {
    /// The result ends once the newcomer has been displaced in its turn. On loopback there is room for as many as one
    /// token may hold, since a program may open them all before it uses any.
    fn join(&self, is_loopback: bool) -> oneshot::Receiver<()> {
        let (mut waiting, (stays, displaced)) = (self.waiting.lock(), oneshot::channel());
        waiting.retain(|stays| !stays.is_closed());
        // The oldest gives way, so callers that never finish cannot keep the port to themselves.
        let room = files::share(STRANGERS_MAX, if is_loopback { 8 } else { 16 });
        let excess = (waiting.len() + 1).saturating_sub(room);
        waiting.drain(..excess);
        waiting.push_back(stays);
        displaced
    }
}

impl Caller {
    /// Says whether the connection has a place, or has just been given one by `grant`. Only a request without a token
    /// waits its turn: one that is over its token's share could be displaced meanwhile, and never hear its refusal.
    pub async fn let_in(&self, grant: Option<&Credential>, connections: &Total) -> bool {
        let take = |grant: &Credential| {
            let mut share = connections.share(&grant.connections);
            let has_room = share.grow(1, files::share(CONNECTIONS_MAX, 4));
            has_room.then(|| self.place.send_replace(Some((share, grant.revoked.clone())))).is_some()
        };
        let has_place = self.place.borrow().is_some();
        if let Some(grant) = grant {
            return has_place || take(grant);
        }
        let _turn = self.strangers.turn.lock().await;
        tokio::time::sleep(STRANGERS_GAP).await;
        false
    }

    /// Returns once the connection must be closed. Before it shows a token, and after that is revoked, it is a stranger.
    async fn until_displaced(&self, mut displaced: oneshot::Receiver<()>) -> Option<()> {
        let mut place = self.place.subscribe();
        loop {
            let revoked = tokio::select! {
                biased;
                taken = place.wait_for(Option::is_some) => taken.ok()?.as_ref()?.1.clone(),
                _ = displaced => return None,
            };
            revoked.cancelled().await;
            self.place.send_replace(None);
            displaced = self.strangers.join(self.is_loopback);
        }
    }
}

/// A call that a listener has accepted.
pub trait Call: AsyncRead + AsyncWrite + Unpin + Send + Sized + 'static {
    /// Makes it ready to be answered, unless the peer cannot spare its file.
    fn take(self) -> Option<Self>;
}

impl Call for TcpStream {
    fn take(self) -> Option<Self> {
        _ = self.set_nodelay(true);
        _ = SockRef::from(&self).set_tcp_keepalive(&KEEP_ALIVE);
        files::spare(self).ok()
    }
}

#[cfg(unix)]
impl Call for tokio::net::UnixStream {
    fn take(self) -> Option<Self> {
        files::is_spare(&self).then_some(self)
    }
}

/// Each listener has its own limits for strangers, so a flood from the network leaves loopback alone.
pub async fn serve(
    mut listener: impl Listener<Io: Call>,
    certificate: Option<Arc<Certificate>>,
    router: Router,
    drain: Drain,
) {
    let strangers = Arc::<Strangers>::default();
    loop {
        let Some(socket) = Call::take(listener.accept().await.0) else { continue };
        let is_loopback = certificate.is_none();
        let displaced = strangers.join(is_loopback);
        let caller = Caller { is_loopback, place: watch::Sender::new(None), strangers: strangers.clone() };
        let (tls, router) = (certificate.as_deref().map(Certificate::acceptor), router.clone());
        let drain = drain.clone();
        tokio::spawn(async move {
            let served = async {
                match tls {
                    Some(tls) => {
                        let stream = timeout(HEAD_TIME_MAX, tls.accept(socket)).await.ok()?.ok()?;
                        answer(stream, caller.clone(), router, &drain).await
                    }
                    None => answer(socket, caller.clone(), router, &drain).await,
                }
            };
            tokio::select! {
                biased;
                _ = served => {}
                _ = caller.until_displaced(displaced) => {}
            }
        });
    }
}

async fn answer(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    caller: Caller,
    router: Router,
    drain: &Drain,
) -> Option<()> {
    let (router, place, mut open) =
        (TowerToHyperService::new(router), caller.place.subscribe(), drain.hold());
    let phase = Arc::new(Mutex::new(Phase::head()));
    let mut stream = Explaining::new(stream, phase.clone());
    let answer = service_fn(move |mut request| {
        request.extensions_mut().insert(caller.clone());
        let phase = phase.clone();
        *phase.lock() = Phase::Handling;
        router.call(request).inspect(move |_| *phase.lock() = Phase::Answered)
    });
    let served = async {
        let mut connection = pin!(
            http1::Builder::new()
                .max_buf_size(HEAD_BYTES_MAX)
                .serve_connection(TokioIo::new(&mut stream), answer)
        );
        if drain.begun.run_until_cancelled(connection.as_mut()).await.is_none() {
            // A stranger cannot delay the stop, and is refused if it goes on to show a token.
            open.take_if(|_| place.borrow().is_none());
            if open.is_some() {
                connection.as_mut().graceful_shutdown();
            }
            _ = connection.await;
        }
    };
    served.await;
    stream.finish().await
}

#[cfg(test)]
mod tests {
    use super::super::tokens::Tokens;
    use super::*;

    #[tokio::test]
    async fn a_caller_that_has_vanished_is_probed_for() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let _caller = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let call = Call::take(listener.accept().await.unwrap().0).unwrap();
        assert!(SockRef::from(&call).keepalive().unwrap());
    }

    #[test]
    fn a_token_with_too_many_connections_is_refused_without_waiting_behind_strangers() {
        let dir = tempfile::tempdir().unwrap();
        let tokens = Tokens::open(dir.path().join("tokens.toml"), "secret").unwrap();
        let (grant, connections) = (tokens.find("secret", true).unwrap(), Total::default());
        let mut held = connections.share(&grant.connections);
        assert!(held.grow(CONNECTIONS_MAX, CONNECTIONS_MAX));

        let caller = Caller { is_loopback: true, place: watch::Sender::new(None), strangers: Arc::default() };
        let _a_strangers_turn = caller.strangers.turn.try_lock().unwrap();
        assert_eq!(caller.let_in(Some(&grant), &connections).now_or_never(), Some(false));
        assert_eq!(caller.let_in(None, &connections).now_or_never(), None);
    }
}
