//! One post to a webhook's receiver, signed and answered as <https://www.standardwebhooks.com> says.

use std::net::IpAddr;
use std::time::Duration;

use anyhow::Context;
use axum::http::header::RETRY_AFTER;
use axum::http::{StatusCode, Uri};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use hmac::{Hmac, KeyInit, Mac};
use jiff::Timestamp;
use jiff::fmt::rfc2822::DateTimeParser;
use ureq::ProxyProtocol;
use ureq::unversioned::transport::{ConnectProxyConnector, Connector, RustlsConnector};

use crate::raced::{InPlace, Racer};

const MALFORMED_PROXY: &str = "`webhook_proxy` in settings.toml is malformed: write it as http://host:port";
const ANSWER_TIME_MAX: Duration = Duration::from_secs(15);
/// The longest `Retry-After` that is obeyed, since every later change waits too.
pub const WAIT_MAX: Duration = Duration::from_secs(3600);

/// What is posted. It is the same at each attempt.
pub struct Message {
    pub id: String,
    pub body: String,
}

/// A post that the receiver did not take.
pub enum Failure {
    /// The receiver wants no more posts.
    Gone,
    /// Why not, and the least time that the receiver asks to be left for.
    Passing(String, Duration),
}

/// What webhooks are posted through. It can read the loads in posts that have no TLS, so only the peer's own setting names
/// one, and never the environment.
pub struct WebhookProxy(ureq::Proxy);

impl WebhookProxy {
    pub fn of(settings: &home::Settings) -> anyhow::Result<Option<Self>> {
        let is_http =
            |proxy: &ureq::Proxy| matches!(proxy.protocol(), ProxyProtocol::Http | ProxyProtocol::Https);
        // The error leaves the text out, since that may have a password.
        let read =
            |url| ureq::Proxy::new(str::trim(url)).ok().filter(is_http).map(Self).context(MALFORMED_PROXY);
        settings.webhook_proxy.as_deref().map(read).transpose()
    }
}

fn is_on_this_machine(url: &str) -> bool {
    let is_loopback =
        |host: &str| host.trim_matches(['[', ']']).parse().is_ok_and(|address: IpAddr| address.is_loopback());
    url.parse().is_ok_and(|url: Uri| {
        url.host().is_some_and(|host| host.eq_ignore_ascii_case("localhost") || is_loopback(host))
    })
}

/// What posts to `url`. A proxy would take a receiver on loopback for one on its own machine.
pub fn agent(url: &str, proxy: Option<&WebhookProxy>) -> ureq::Agent {
    let config = ureq::Agent::config_builder().http_status_as_error(false).max_redirects(0);
    let config = config.proxy(proxy.filter(|_| !is_on_this_machine(url)).map(|proxy| proxy.0.clone()));
    let connector = ().chain(ConnectProxyConnector::default()).chain(Racer).chain(RustlsConnector::default());
    ureq::Agent::with_parts(config.timeout_global(Some(ANSWER_TIME_MAX)).build(), connector, InPlace)
}

impl Message {
    /// The post has one signature for each of `secrets`.
    pub async fn post(&self, agent: &ureq::Agent, url: &str, secrets: &[[u8; 32]]) -> Result<(), Failure> {
        let (id, body, seconds) = (&self.id, self.body.clone(), home::now().0 / 1000);
        let sign = |secret: &[u8; 32]| {
            let mut mac = Hmac::<sha2::Sha256>::new_from_slice(secret).expect("HMAC takes any key");
            mac.update(format!("{id}.{seconds}.{body}").as_bytes());
            format!("v1,{}", BASE64_STANDARD.encode(mac.finalize().into_bytes()))
        };
        let request = (agent.post(url).content_type("application/json"))
            .header("webhook-id", id)
            .header("webhook-timestamp", seconds)
            .header("webhook-signature", Vec::from_iter(secrets.iter().map(sign)).join(" "));
        let sent = tokio::task::spawn_blocking(move || request.send(body)).await;
        let answer = sent.unwrap_or_else(|why| Err(std::io::Error::from(why).into()));
        let answer = answer.map_err(|why| {
            Failure::Passing(format!("the receiver does not answer: {why}"), Duration::ZERO)
        })?;
        let wait =
            answer.headers().get(RETRY_AFTER).and_then(|text| wait_in(text.to_str().ok()?, Timestamp::now()));
        match answer.status() {
            status if status.is_success() => Ok(()),
            StatusCode::GONE => Err(Failure::Gone),
            status => {
                let asked = wait.map(|wait| format!(", and is left for {} s as it asked", wait.as_secs()));
                let why = format!("the receiver answered {status}{}", asked.unwrap_or_default());
                Err(Failure::Passing(why, wait.unwrap_or_default()))
            }
        }
    }
}

/// `Retry-After` is a number of seconds, or a date.
pub fn wait_in(text: &str, now: Timestamp) -> Option<Duration> {
    let until_date = || now.duration_until(DateTimeParser::new().parse_timestamp(text).ok()?).try_into().ok();
    Some(text.parse().map(Duration::from_secs).ok().or_else(until_date)?.min(WAIT_MAX))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_receiver_on_loopback_is_not_reached_through_the_proxy() {
        let proxy = WebhookProxy(ureq::Proxy::new("http://proxy.invalid:3128").unwrap());
        let urls = ["http://localhost:80/", "http://127.0.0.2/in", "https://[::1]:1", "http://tms.invalid/"];
        assert_eq!(
            urls.map(|url| agent(url, Some(&proxy)).config().proxy().is_some()),
            [false, false, false, true]
        );
    }

    #[test]
    fn retry_after_is_seconds_or_a_date_and_is_bounded() {
        let seconds =
            |text| wait_in(text, "2027-01-08T08:00:00Z".parse().unwrap()).map(|wait| wait.as_secs());
        assert_eq!(["120", "Fri, 08 Jan 2027 08:02:00 GMT"].map(seconds), [Some(120); 2]);
        assert_eq!(seconds("18446744073709551615"), Some(3600));
        assert_eq!(["", "-1", "soon", "Fri, 08 Jan 2027 07:00:00 GMT"].map(seconds), [None; 4]);
    }
}
