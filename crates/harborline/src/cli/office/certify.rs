//! A certificate for an office that has none from a public authority.
//!
//! Phones trust only an authority, so one is made to sign it. That authority is limited to the one name, and its key is
//! never saved. So trusting it lets no one pose as another site.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use gateway::https::Certificate;
use home::Home;
use rcgen::{
    BasicConstraints, CertificateParams, CidrSubnet, DistinguishedName, DnType, ExtendedKeyUsagePurpose,
    GeneralSubtree, IsCa, Issuer, KeyPair, KeyUsagePurpose, NameConstraints,
};
use sha2::{Digest, Sha256};

const DAY: Duration = Duration::from_secs(86_400);
/// Apple's systems refuse a certificate that lasts over 825 days.
const LIFE_DAYS: u32 = 820;
const CHAIN: &str = "https.crt";
const KEY: &str = "https.key";
const AUTHORITY: &str = "https-authority.crt";

/// Returns the names of the chain's file and the key's, in the peer's folder.
pub fn make(home: &Home, host: &str) -> Result<(PathBuf, PathBuf)> {
    let mut terms = CertificateParams::new([host.to_owned()]).context("that is no host's name or address")?;
    set_name_and_dates(&mut terms, host);
    terms.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    terms.use_authority_key_identifier_extension = true;
    let (authority_terms, authority_key, key) =
        (authority_for(host), KeyPair::generate()?, KeyPair::generate()?);
    let authority = authority_terms.self_signed(&authority_key)?;
    let certificate = terms.signed_by(&key, &Issuer::new(authority_terms, authority_key))?;
    let chain = certificate.pem() + &authority.pem();
    // The running peer takes up these files at once.
    Certificate::check_is_for(chain.as_bytes(), host)
        .context("nothing changed: no certificate can be made for that name")?;
    for (name, text) in [(KEY, key.serialize_pem()), (CHAIN, chain), (AUTHORITY, authority.pem())] {
        home::write_private(&home.dir().join(name), text.as_bytes())?;
    }
    say!(
        "Made a certificate that lasts {LIFE_DAYS} days. Have each device trust {}, which can sign nothing more.\n\
         Its SHA-256 fingerprint is {}.",
        home.dir().join(AUTHORITY).display(),
        hex::encode(Sha256::digest(authority.der()))
    );
    Ok((CHAIN.into(), KEY.into()))
}

fn set_name_and_dates(terms: &mut CertificateParams, name: &str) {
    let now = SystemTime::now();
    terms.distinguished_name = DistinguishedName::new();
    terms.distinguished_name.push(DnType::CommonName, name);
    (terms.not_before, terms.not_after) = ((now - DAY).into(), (now + DAY * LIFE_DAYS).into());
}

fn authority_for(host: &str) -> CertificateParams {
    let mut terms = CertificateParams::default();
    set_name_and_dates(&mut terms, &format!("Harborline for {host}"));
    let only = match host.parse() {
        Ok(address) => GeneralSubtree::IpAddress(CidrSubnet::from_addr_prefix(address, u8::MAX)),
        Err(_) => GeneralSubtree::DnsName(host.trim_start_matches("*.").into()),
    };
    terms.name_constraints =
        Some(NameConstraints { permitted_subtrees: vec![only], excluded_subtrees: Vec::new() });
    terms.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    terms.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    terms
}
