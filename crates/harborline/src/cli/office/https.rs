//! `https`: says where a gateway listens beyond loopback, and with which certificate.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use gateway::https::{Certificate, Https};
use home::Home;
use operator::remote::Whose;
use rcgen::{CertificateParams, DnType, ExtendedKeyUsagePurpose, KeyPair};
use sha2::{Digest, Sha256};

const DAY: Duration = Duration::from_secs(86_400);
/// Apple's systems refuse a certificate that lasts over 825 days.
const LIFE_DAYS: u32 = 820;

/// Let other machines and phones reach a peer's gateway, over TLS. A new certificate takes effect at once, and the rest when the
/// peer next starts
#[derive(Debug, clap::Args)]
#[command(after_help = "Examples:\n  harborline https dispatch.acme.example --dir ~/peer\n  \
    harborline https dispatch.acme.example --certificate fullchain.pem --key privkey.pem --dir ~/peer")]
pub struct Args {
    /// The name or address that the office knows this machine by
    #[arg(required_unless_present = "off")]
    host: Option<String>,
    /// Where to listen
    #[arg(long, default_value = "0.0.0.0:7443")]
    listen: SocketAddr,
    /// A certificate for that name, with its chain, in PEM [default: a new self-signed one, unless only --listen changes]
    #[arg(long, value_name = "FILE", requires = "key")]
    certificate: Option<PathBuf>,
    /// That certificate's private key, in PEM
    #[arg(long, value_name = "FILE", requires = "certificate")]
    key: Option<PathBuf>,
    /// Listen on loopback alone again
    #[arg(long, conflicts_with = "host")]
    off: bool,
    #[command(flatten)]
    whose: Whose,
}

pub fn run(args: Args) -> Result<()> {
    let home = args.whose.home()?;
    let file = Https::file(&home);
    let Some(host) = args.host else {
        home::remove_if_present(&file)?;
        say!("From the peer's next start, its gateway listens on loopback alone.");
        return Ok(());
    };
    let (certificate, key) = match args.certificate.zip(args.key) {
        Some((certificate, key)) => (std::path::absolute(certificate)?, std::path::absolute(key)?),
        None => match home::read_optional_toml::<Https>(&file) {
            Ok(Some(old)) if old.host == host && old.listen != args.listen => (old.certificate, old.key),
            _ => self_sign(&home, &host)?,
        },
    };
    let https = Https { listen: args.listen, host, certificate, key };
    Certificate::open(&home, &https).context("nothing changed")?;
    home::write_toml(&file, &https)?;
    say!(
        "From the peer's next start, its gateway also answers at {}. If it has TLS already, it uses this certificate \
         at once.\nEach person or program needs a token there: see `harborline token create`.",
        https.url()
    );
    Ok(())
}

/// Returns the names of the certificate's file and the key's, in the peer's folder.
fn self_sign(home: &Home, host: &str) -> Result<(PathBuf, PathBuf)> {
    let mut terms = CertificateParams::new([host.to_owned()]).context("that is no host's name or address")?;
    terms.distinguished_name.push(DnType::CommonName, host);
    terms.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    let now = SystemTime::now();
    (terms.not_before, terms.not_after) = ((now - DAY).into(), (now + DAY * LIFE_DAYS).into());
    let key = KeyPair::generate()?;
    let (certificate, files) =
        (terms.self_signed(&key)?, (PathBuf::from("https.crt"), PathBuf::from("https.key")));
    home::write_private(&home.dir().join(&files.1), key.serialize_pem().as_bytes())?;
    home::write_private(&home.dir().join(&files.0), certificate.pem().as_bytes())?;
    say!(
        "Made a self-signed certificate that lasts {LIFE_DAYS} days. Have each device trust {}.\nIts SHA-256 \
         fingerprint is {}.",
        home.dir().join(&files.0).display(),
        hex::encode(Sha256::digest(certificate.der()))
    );
    Ok(files)
}
