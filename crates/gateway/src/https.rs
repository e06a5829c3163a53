//! The gateway's second listener, for the other machines of an office. It speaks only TLS.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, Result};
use home::Home;
use parking_lot::Mutex;
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use serde::{Deserialize, Serialize};
use tokio_rustls::TlsAcceptor;

/// What `https.toml` holds. Without that file, the gateway listens on loopback alone.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Https {
    pub listen: SocketAddr,
    /// The name or address that browsers and programs use for this machine.
    pub host: String,
    /// PEM files, relative to the peer's folder. The certificate's chain comes after it.
    pub certificate: PathBuf,
    pub key: PathBuf,
}

/// The certificate to answer with. It is read again when its files change or `https.toml` names others, so a renewal
/// needs no restart.
pub struct Certificate {
    home: Home,
    loaded: Mutex<Loaded>,
}

/// The certificate's file and the key's, and when each was last written.
#[derive(Clone, PartialEq)]
struct Versions {
    files: [PathBuf; 2],
    written: [Option<SystemTime>; 2],
}

struct Loaded {
    acceptor: TlsAcceptor,
    from: Versions,
    warned_of: Option<Versions>,
}

impl Https {
    /// Where a peer's folder keeps these settings.
    pub fn file(home: &Home) -> PathBuf {
        home.dir().join("https.toml")
    }

    /// The settings of the peer in `home`, if it has any.
    pub fn read(home: &Home) -> Result<Option<Self>> {
        home::read_optional_toml(&Self::file(home))
    }

    fn files(&self, home: &Home) -> [PathBuf; 2] {
        [&self.certificate, &self.key].map(|file| home.dir().join(file))
    }

    /// Where the office finds the gateway.
    pub fn url(&self) -> String {
        let host = if self.host.contains(':') { format!("[{}]", self.host) } else { self.host.clone() };
        format!("https://{host}:{}", self.listen.port())
    }
}

impl Certificate {
    /// Fails unless the two files hold a certificate and its key.
    pub fn open(home: &Home, https: &Https) -> Result<Self> {
        let from = versions(https.files(home));
        let loaded = Loaded { acceptor: load(&from.files)?, from, warned_of: None };
        Ok(Self { home: home.clone(), loaded: Mutex::new(loaded) })
    }

    /// Until a renewal's files can be loaded, the old certificate goes on serving, and each connection tries them again.
    pub fn acceptor(&self) -> TlsAcceptor {
        let named = Https::read(&self.home).ok().flatten().map(|https| https.files(&self.home));
        let loaded = &mut *self.loaded.lock();
        let found = versions(named.unwrap_or_else(|| loaded.from.files.clone()));
        if loaded.from != found {
            match load(&found.files) {
                Ok(acceptor) => *loaded = Loaded { acceptor, from: found, warned_of: None },
                Err(_) if loaded.warned_of.replace(found.clone()).as_ref() == Some(&found) => {}
                Err(error) => tracing::warn!("the gateway keeps its old certificate: {error:#}"),
            }
        }
        loaded.acceptor.clone()
    }
}

fn versions(files: [PathBuf; 2]) -> Versions {
    Versions { written: files.each_ref().map(|file| file.metadata().ok()?.modified().ok()), files }
}

fn load([certificate, key]: &[PathBuf; 2]) -> Result<TlsAcceptor> {
    let chain = CertificateDer::pem_slice_iter(&home::read(certificate)?).collect::<Result<_, _>>();
    let chain = chain.with_context(|| format!("{} is not a certificate in PEM", certificate.display()))?;
    let secret = PrivateKeyDer::from_pem_slice(&home::read_private(key)?).ok();
    let secret = secret.with_context(|| format!("{} is not a private key in PEM", key.display()))?;
    #[expect(
        deprecated,
        reason = "it has no post-quantum exchange, and it is the provider that the links use"
    )]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let config = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, secret)
        .with_context(|| format!("{} is not the certificate of {}", certificate.display(), key.display()))?;
    Ok(Arc::new(config).into())
}
