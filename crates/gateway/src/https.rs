//! The gateway's second listener, for the other machines of an office. It speaks only TLS.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, Result};
use home::Home;
use jiff::{SignedDuration, Timestamp};
use parking_lot::{Mutex, MutexGuard};
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use serde::{Deserialize, Serialize};
use tokio_rustls::TlsAcceptor;

/// A certificate's end is told this long ahead. The alert has the same number.
const NOTICE: SignedDuration = SignedDuration::from_hours(30 * 24);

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
    end: Timestamp,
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
        Ok(Self { home: home.clone(), loaded: Mutex::new(load(versions(https.files(home)))?) })
    }

    /// Fails if a device that calls `host` would find the first certificate in `pem` to be another's.
    pub fn check_is_for(pem: &[u8], host: &str) -> Result<()> {
        let unreadable = "that is not a certificate in PEM";
        let first = CertificateDer::from_pem_slice(pem).ok().context(unreadable)?;
        let parsed = rustls::server::ParsedCertificate::try_from(&first).ok().context(unreadable)?;
        rustls::client::verify_server_name(&parsed, &server_name(host)?)
            .with_context(|| format!("to a device, that is not a certificate for {host}"))
    }

    pub fn acceptor(&self) -> TlsAcceptor {
        self.newest().acceptor.clone()
    }

    /// When it expires.
    pub fn end(&self) -> Timestamp {
        self.newest().end
    }

    /// Until a renewal's files can be loaded, the old certificate goes on serving, and each connection tries them again.
    fn newest(&self) -> MutexGuard<'_, Loaded> {
        let named = Https::read(&self.home).ok().flatten().map(|https| https.files(&self.home));
        let mut loaded = self.loaded.lock();
        let found = versions(named.unwrap_or_else(|| loaded.from.files.clone()));
        if loaded.from != found {
            match load(found.clone()) {
                Ok(renewed) => *loaded = renewed,
                Err(_) if loaded.warned_of.replace(found.clone()).as_ref() == Some(&found) => {}
                Err(error) => tracing::warn!("the gateway keeps its old certificate: {error:#}"),
            }
        }
        loaded
    }
}

/// Fails unless a certificate can be for `host`.
pub fn check_host(host: &str) -> Result<()> {
    server_name(host).map(drop)
}

/// A wildcard stands for any one of its names.
fn server_name(host: &str) -> Result<ServerName<'static>> {
    let name = host.strip_prefix("*.").map_or(host.into(), |domain| format!("any.{domain}"));
    ServerName::try_from(name).ok().with_context(|| {
        format!(
            "{host} is no host's name or address. Give that alone, with no https://, brackets or port, and give the port \
             with --listen"
        )
    })
}

/// What to say of a certificate that ends at `end`, if that is near or past.
pub fn expiry_warning(end: Timestamp, now: Timestamp) -> Option<String> {
    let (tense, day) = (if end < now { "expired" } else { "expires" }, end.strftime("%F"));
    (now.duration_until(end) < NOTICE).then(|| {
        format!("the gateway's certificate {tense} on {day}: renew it, or run `harborline https` again")
    })
}

fn versions(files: [PathBuf; 2]) -> Versions {
    Versions { written: files.each_ref().map(|file| file.metadata().ok()?.modified().ok()), files }
}

fn end_of(certificate: &CertificateDer) -> Option<Timestamp> {
    Timestamp::from_second(
        x509_parser::parse_x509_certificate(certificate).ok()?.1.validity().not_after.timestamp(),
    )
    .ok()
}

fn load(from: Versions) -> Result<Loaded> {
    let [certificate, key] = &from.files;
    let chain = CertificateDer::pem_slice_iter(&home::read(certificate)?).collect::<Result<Vec<_>, _>>();
    let dated = chain.ok().and_then(|chain| Some((end_of(chain.first()?)?, chain)));
    let (end, chain) =
        dated.with_context(|| format!("{} is not a certificate in PEM", certificate.display()))?;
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
    Ok(Loaded { acceptor: Arc::new(config).into(), end, from, warned_of: None })
}
