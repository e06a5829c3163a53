//! `https`: says where a gateway listens beyond loopback, and with which certificate.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use gateway::https::{Certificate, Https, check_host, expiry_warning};
use jiff::Timestamp;
use operator::remote::Whose;

const LISTEN_DEFAULT: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 7443);

/// Let other machines and phones reach a peer's gateway, over TLS. A new certificate takes effect at once, and the rest when the
/// peer next starts
#[derive(Debug, clap::Args)]
#[command(after_help = "Examples:\n  harborline https dispatch.acme.example --dir ~/peer\n  \
    harborline https dispatch.acme.example --certificate fullchain.pem --key privkey.pem --dir ~/peer")]
pub struct Args {
    /// The name or address that the office knows this machine by
    #[arg(required_unless_present = "off")]
    host: Option<String>,
    /// Where to listen [default: where it listens now, or else 0.0.0.0:7443]
    #[arg(long)]
    listen: Option<SocketAddr>,
    /// A certificate for that name, with its chain, in PEM [default: a new one of its own, unless only --listen changes]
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
    check_host(&host).context("nothing changed")?;
    let (old, listen) = match args.listen {
        Some(listen) => (Https::read(&home).ok().flatten(), listen),
        None => {
            let old = Https::read(&home)
                .context("nothing changed: give --listen, since the present port is not known")?;
            let listen = old.as_ref().map_or(LISTEN_DEFAULT, |old| old.listen);
            (old, listen)
        }
    };
    let is_given = args.certificate.is_some();
    let (certificate, key) = match (args.certificate.zip(args.key), old) {
        (Some((certificate, key)), _) => (std::path::absolute(certificate)?, std::path::absolute(key)?),
        (None, Some(old)) if old.host == host && old.listen != listen => (old.certificate, old.key),
        (None, _) => super::certify::make(&home, &host)?,
    };
    let https = Https { listen, host, certificate, key };
    let (end, now) = (Certificate::open(&home, &https).context("nothing changed")?.end(), Timestamp::now());
    if let Some(warning) = expiry_warning(end, now) {
        ensure!(end >= now, "nothing changed: {warning}");
        warn!("Warning: {warning}.");
    }
    if is_given {
        Certificate::check_is_for(&home::read(&https.certificate)?, &https.host)
            .context("nothing changed")?;
    }
    home::write_toml(&file, &https)?;
    say!(
        "From the peer's next start, its gateway also answers at {}. If it has TLS already, it uses this certificate \
         at once.\nEach person or program needs a token there: see `harborline token create`.",
        https.url()
    );
    Ok(())
}
