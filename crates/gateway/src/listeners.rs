//! The listeners that a gateway can do without: the office's TLS port, and the Unix socket.
//!
//! A peer votes whatever has happened to those. One that cannot be opened is reported, and tried again until it can be.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result};
use axum::Router;
use futures::FutureExt;
use futures::future::BoxFuture;
use jiff::Timestamp;
use parking_lot::Mutex;
use tokio::net::TcpListener;

use super::https::{Certificate, Https};
use super::socket::Socket;
use super::{Gateway, listener};

const RETRY_GAP: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Optional {
    Office,
    Socket,
}

#[derive(Default)]
pub struct Listeners {
    faults: Mutex<BTreeMap<Optional, String>>,
    certificate: OnceLock<Arc<Certificate>>,
}

impl Listeners {
    pub fn failing(&self) -> usize {
        self.faults.lock().len()
    }

    /// When the certificate that the office is shown expires.
    pub fn certificate_end(&self) -> Option<Timestamp> {
        self.certificate.get().map(|certificate| certificate.end())
    }

    /// All that is wrong, or soon will be.
    pub fn warning(&self) -> Option<String> {
        let expiry =
            self.certificate_end().and_then(|end| super::https::expiry_warning(end, Timestamp::now()));
        let all = Vec::from_iter(self.faults.lock().values().cloned().chain(expiry));
        (!all.is_empty()).then(|| all.join("; "))
    }
}

/// Returns once each listener that the peer's folder asks for has been tried.
pub async fn open(gateway: &Arc<Gateway>, router: &Router) {
    for optional in [Optional::Office, Optional::Socket] {
        if !optional.start(gateway, router).await {
            let (gateway, router) = (gateway.clone(), router.clone());
            tokio::spawn(async move {
                while !optional.start(&gateway, &router).await {
                    tokio::time::sleep(RETRY_GAP).await;
                }
            });
        }
    }
}

impl Optional {
    fn name(self) -> &'static str {
        match self {
            Self::Office => "TLS port",
            Self::Socket => "Unix socket",
        }
    }

    /// Says whether it now serves, or is not wanted.
    async fn start(self, gateway: &Gateway, router: &Router) -> bool {
        let opened = self.open(gateway, router.clone()).await;
        let mut faults = gateway.listeners.faults.lock();
        match opened {
            Ok(serving) => {
                serving.map(tokio::spawn);
                faults
                    .remove(&self)
                    .inspect(|_| tracing::info!("the gateway's {} is in order again", self.name()));
                true
            }
            Err(why) => {
                let fault = format!(
                    "the gateway's {} is closed, and opens once this is mended: {why:#}",
                    self.name()
                );
                if faults.insert(self, fault.clone()).as_ref() != Some(&fault) {
                    tracing::warn!("{fault}");
                }
                false
            }
        }
    }

    async fn open(self, gateway: &Gateway, router: Router) -> Result<Option<BoxFuture<'static, ()>>> {
        let (home, drain) = (&gateway.home, gateway.drain());
        if self == Self::Socket {
            return Ok(
                Socket::listen(home)?.map(|socket| listener::serve(socket, None, router, drain).boxed())
            );
        }
        let Some(https) = Https::read(home)? else { return Ok(None) };
        let certificate = Arc::new(Certificate::open(home, &https)?);
        let listener = TcpListener::bind(https.listen).await;
        let listener = listener.with_context(|| format!("cannot listen on {}", https.listen))?;
        _ = gateway.listeners.certificate.set(certificate.clone());
        tracing::info!(https = https.url(), "listening");
        Ok(Some(listener::serve(listener, Some(certificate), router, drain).boxed()))
    }
}
