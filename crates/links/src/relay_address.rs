//! How a peer's address names its relays, and where those are.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use futures::future::BoxFuture;
use iroh::RelayUrl;
use iroh::dns::{BoxIter, DnsError, DnsResolver, Resolver, TxtRecordData};
use proofs::{Address, FederationId};

use crate::owner::Owner;
use crate::{Fault, files, tcp};

const PREFIX: &str = proofs::registry::VIA;
pub const RELAYS_MAX: usize = 4;

/// The relays that `address` names, each as `host:port`, or none if it can be dialled.
pub fn relays_of(address: &str) -> Vec<&str> {
    address.strip_prefix(PREFIX).map_or(Vec::new(), |relays| relays.split(',').take(RELAYS_MAX).collect())
}

/// The address of a peer that is reached through `relays`, if they are well formed and few enough.
pub fn via(relays: &[impl AsRef<str>]) -> Option<Address> {
    let relays: Vec<_> = relays.iter().map(AsRef::as_ref).collect();
    let address = format!("{PREFIX}{}", relays.join(","));
    let is_sound = relays_of(&address) == relays && relays.iter().all(|relay| port_of(relay).is_some());
    address.parse().ok().filter(|_| is_sound)
}

/// Addresses are a rival's words, so nothing but a host and a port may get into a URL.
pub fn port_of(relay: &str) -> Option<u16> {
    let (host, port) = relay.rsplit_once(':')?;
    let is_plain =
        !host.is_empty() && host.chars().all(|c| c.is_ascii_alphanumeric() || ".-_[:]".contains(c));
    port.parse().ok().filter(|_| is_plain)
}

pub fn url_of(relay: &str, federation: &FederationId) -> Result<RelayUrl, Fault> {
    let url = port_of(relay).and_then(|_| format!("http://{relay}/?federation={federation}").parse().ok());
    url.ok_or(Fault::Misbehaved("its relay is not a host and a port"))
}

/// The addresses of one relay, looked up once as every other link's are.
///
/// The library's own look-ups fall back on public name servers, and can wait for an IPv6 address for longer than it
/// waits for a relay. They would also make all who use a relay depend on the look-ups of whoever used it first.
#[derive(Clone, Debug)]
pub struct Resolved(Vec<SocketAddr>);

type Found<T> = BoxFuture<'static, Result<BoxIter<T>, DnsError>>;

impl Resolved {
    pub async fn look_up(relay: &str, owner: &Owner) -> Result<Self, Fault> {
        crate::names::resolve(relay, owner).await.map(Self)
    }

    pub fn at(address: SocketAddr) -> Self {
        Self(vec![address])
    }

    /// Whether anything takes calls there.
    pub async fn probe(&self, relay: &str) -> Result<(), Fault> {
        tcp::reach(relay, async { files::spare(tcp::race(&self.0).await?) }).await.map(drop)
    }

    pub fn resolver(&self) -> DnsResolver {
        DnsResolver::custom(self.clone())
    }

    fn found<T: Send + 'static>(&self, wanted: fn(IpAddr) -> Option<T>) -> Found<T> {
        let found = Vec::from_iter(self.0.iter().filter_map(|address| wanted(address.ip())));
        Box::pin(async { Ok(Box::new(found.into_iter()) as BoxIter<T>) })
    }
}

impl Resolver for Resolved {
    fn lookup_ipv4(&self, _: String) -> Found<Ipv4Addr> {
        self.found(|address| if let IpAddr::V4(address) = address { Some(address) } else { None })
    }

    fn lookup_ipv6(&self, _: String) -> Found<Ipv6Addr> {
        self.found(|address| if let IpAddr::V6(address) = address { Some(address) } else { None })
    }

    fn lookup_txt(&self, _: String) -> Found<TxtRecordData> {
        self.found(|_| None)
    }

    fn clear_cache(&self) {}

    fn reset(&self) -> Box<dyn Resolver> {
        Box::new(self.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_names_a_few_relays_and_nothing_else() {
        let address = via(&["acme.example:7400", "[::1]:80"]).unwrap();
        assert_eq!(&*address, "via/acme.example:7400,[::1]:80");
        assert_eq!(relays_of(&address), ["acme.example:7400", "[::1]:80"]);
        assert!(relays_of("via:7400").is_empty());
        for bad in [&[][..], &["a:1"; 5], &["a"], &[":1"], &["a:1,b:2"], &["a/admin?:1"], &["user@a:1"]] {
            assert_eq!(via(bad), None, "{bad:?}");
        }
    }
}
