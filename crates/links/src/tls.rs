//! TLS 1.3 in which each end shows a bare Ed25519 key (RFC 7250) and proves that it holds the secret.
//!
//! Any key is let in. What a key may do is for the protocol to decide.

use std::sync::Arc;

use ed25519_dalek::{Signature, Verifier, VerifyingKey};
use iroh::tls::CaTlsConfig;
use proofs::{Hash, PeerKey, SecretKey};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{Acceptor, AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::{
    ClientConfig, CommonState, DigitallySignedStruct, DistinguishedName, Error, ServerConfig, SignatureScheme,
};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::{LazyConfigAcceptor, TlsConnector};

use crate::knock::Knock;
use crate::read_ahead::ReadAhead;
use crate::stream::Stream;
use crate::{Fault, curve, frame};

/// What precedes an Ed25519 public key in DER (RFC 8410).
const PUBLIC_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

/// Room for both channels' turns, so that a write is one system call.
const BUFFER_BYTES: usize = 3 * frame::TURN_BYTES;

pub struct Tls {
    connector: TlsConnector,
    server: Arc<ServerConfig>,
}

pub fn provider() -> Arc<CryptoProvider> {
    #[allow(
        deprecated,
        reason = "it has no post-quantum exchange, but nor do the signatures that it carries"
    )]
    let mut provider = ring::default_provider();
    provider.cipher_suites = vec![
        ring::cipher_suite::TLS13_AES_128_GCM_SHA256,
        ring::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
    ];
    // Left to itself the library offers P-384 first, which costs several times the rest of a handshake.
    provider.kx_groups = vec![curve::KEY_EXCHANGE];
    Arc::new(provider)
}

fn certified(secret: &SecretKey) -> Arc<CertifiedKey> {
    let public = [PUBLIC_PREFIX, &secret.peer_key().0].concat().into();
    Arc::new(CertifiedKey::new(vec![public], curve::signing_key(secret)))
}

/// A relay's end, when it tells a caller its address. It asks for no key.
pub fn open_server(secret: &SecretKey) -> ServerConfig {
    ServerConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the ciphers are those of TLS 1.3")
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(certified(secret))))
}

/// The caller's end of that. A false answer costs only a direct path, so any key will do.
pub fn any_relay() -> CaTlsConfig {
    CaTlsConfig::custom_server_cert_verifier(Arc::new(|_| Ok(Arc::new(AnyKey))))
}

impl Tls {
    pub fn new(secret: &SecretKey) -> Self {
        Self::showing(certified(secret))
    }

    fn showing(own: Arc<CertifiedKey>) -> Self {
        let (provider, any_key) = (provider(), Arc::new(AnyKey));

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the ciphers are those of TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(any_key.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(own.clone())));
        client.resumption = Resumption::disabled();
        client.enable_sni = false;

        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the ciphers are those of TLS 1.3")
            .with_client_cert_verifier(any_key)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(own)));
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;

        Self { connector: Arc::new(client).into(), server: Arc::new(server) }
    }

    /// A knock goes as the name of an application protocol, which a callee that has none ignores.
    pub async fn connect<S>(&self, socket: S, knock: Option<Knock>) -> Result<(PeerKey, Stream), Fault>
    where
        S: AsyncRead + AsyncWrite + Send + Unpin + 'static,
    {
        let unused = ServerName::try_from("peer").expect("a valid name");
        let protocols = Vec::from_iter(knock.map(|knock| knock.0.to_vec()));
        let mut stream = self.connector.with_alpn(protocols).connect(unused, ReadAhead::new(socket)).await?;
        let state = stream.get_mut().1;
        state.set_buffer_limit(Some(BUFFER_BYTES));
        Ok((proven_key(state)?, Box::new(stream)))
    }

    /// Calls `begin` once the whole ClientHello has come, before any cryptography.
    pub async fn accept<S>(&self, socket: S, begin: impl FnOnce()) -> Result<(PeerKey, Stream), Fault>
    where
        S: AsyncRead + AsyncWrite + Send + Unpin + 'static,
    {
        let hello = LazyConfigAcceptor::new(Acceptor::default(), ReadAhead::new(socket)).await?;
        begin();
        let mut stream = hello.into_stream(self.server.clone()).await?;
        let state = stream.get_mut().1;
        state.set_buffer_limit(Some(BUFFER_BYTES));
        Ok((proven_key(state)?, Box::new(stream)))
    }
}

/// The knock in the first bytes of a call, if they are a whole ClientHello that has one.
pub fn knock_in(mut first_bytes: &[u8]) -> Option<Knock> {
    let mut acceptor = Acceptor::default();
    acceptor.read_tls(&mut first_bytes).ok()?;
    acceptor.accept().ok()??.client_hello().alpn()?.next()?.try_into().ok().map(Hash)
}

fn key_in(der: &[u8]) -> Option<[u8; 32]> {
    der.strip_prefix(PUBLIC_PREFIX)?.try_into().ok()
}

/// This library verifies in about half of ring's time.
fn check_signature(
    message: &[u8],
    key: &[u8],
    signed: &DigitallySignedStruct,
) -> Option<HandshakeSignatureValid> {
    let key =
        VerifyingKey::from_bytes(&key_in(key)?).ok().filter(|_| signed.scheme == SignatureScheme::ED25519)?;
    key.verify(message, &Signature::from_slice(signed.signature()).ok()?).ok()?;
    Some(HandshakeSignatureValid::assertion())
}

fn proven_key(state: &CommonState) -> Result<PeerKey, Fault> {
    let shown = state.peer_certificates().and_then(<[_]>::first);
    let key = shown.and_then(|der| key_in(der));
    key.map(PeerKey).ok_or(Fault::Misbehaved("it showed no Ed25519 key"))
}

/// Accepts whoever can sign the handshake with the key that it shows.
#[derive(Debug)]
struct AnyKey;

macro_rules! check_signatures {
    () => {
        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            check_signature(message, key, signed).ok_or(rustls::CertificateError::BadSignature.into())
        }

        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for AnyKey {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    check_signatures!();
}

impl ClientCertVerifier for AnyKey {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        Ok(ClientCertVerified::assertion())
    }

    check_signatures!();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_key_that_is_shown_without_its_secret_is_refused_at_either_end() {
        let [victim, forger, honest] = [1, 2, 3].map(|seed| SecretKey::from_seed([seed; 32]));
        let forged = CertifiedKey::new(certified(&victim).cert.clone(), curve::signing_key(&forger));
        let (forger, honest) = (Tls::showing(forged.into()), Tls::new(&honest));
        let meet = async |caller: &Tls, callee: &Tls| {
            let (near, far) = tokio::io::duplex(4096);
            let (called, answered) = tokio::join!(caller.connect(near, None), callee.accept(far, || ()));
            (called.is_ok(), answered.is_ok())
        };
        assert_eq!(meet(&honest, &Tls::new(&victim)).await, (true, true));
        assert!(!meet(&honest, &forger).await.0 && !meet(&forger, &honest).await.1);
    }
}
