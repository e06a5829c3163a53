//! One gateway, called as any program would call it.

use std::io::ErrorKind;
use std::time::{Duration, Instant};

use serde::Deserialize;
use ureq::Agent;

use super::record::{Ask, Call, Reply, Request, Row};
use crate::dev::Listed;

pub struct Gateway {
    pub listed: Listed,
    agent: Agent,
    /// When the run began. All gateways' calls are timed from the same moment.
    origin: Instant,
}

/// The answer to a read of one key, or to a listing.
#[derive(Deserialize)]
#[serde(untagged)]
enum Found {
    Folder {
        height: u64,
        rows: Vec<Row>,
    },
    Key {
        height: u64,
        #[serde(flatten)]
        row: Row,
    },
}

impl Gateway {
    pub fn new(listed: Listed, origin: Instant) -> Self {
        // On a connection that was kept, a gateway that has since been killed could not be told from a lost answer.
        let config = Agent::config_builder().http_status_as_error(false).proxy(None).max_idle_connections(0);
        Self { listed, agent: config.build().into(), origin }
    }

    /// Sends the request once, and adds the call to its record.
    pub fn call<'a>(&self, request: &'a mut Request, wait: Duration) -> &'a Reply {
        let now_us = || self.origin.elapsed().as_micros() as u64;
        let start_us = now_us();
        let reply = match self.exchange(&request.ask, request.key.as_deref(), wait) {
            Ok(reply) => reply,
            Err(ureq::Error::Io(why)) if why.kind() == ErrorKind::ConnectionRefused => Reply::Unreachable,
            Err(_) => Reply::Lost,
        };
        request.calls.push(Call { gateway: self.listed.name.clone(), start_us, end_us: now_us(), reply });
        &request.calls[request.calls.len() - 1].reply
    }

    fn exchange(&self, ask: &Ask, key: Option<&str>, wait: Duration) -> Result<Reply, ureq::Error> {
        let (path, body) = ask.http();
        let mut request = ureq::http::Request::builder()
            .method(if body.is_some() { "POST" } else { "GET" })
            .uri(format!("{}/v1/{path}", self.listed.http))
            .header("authorization", format!("Bearer {}", self.listed.token));
        if let Some(key) = key {
            request = request.header("idempotency-key", key);
        }
        let request = request.body(body.as_ref().map(ToString::to_string).unwrap_or_default())?;
        let mut response =
            self.agent.run(self.agent.configure_request(request).timeout_global(Some(wait)).build())?;
        let (status, text) = (response.status().as_u16(), response.body_mut().read_to_string()?);
        let reply = match body {
            _ if status != 200 => None,
            Some(_) => serde_json::from_str(&text).ok().map(Reply::Answer),
            None => serde_json::from_str(&text).ok().map(|found| match found {
                Found::Folder { height, rows } => Reply::Read { height, rows },
                Found::Key { height, row } => Reply::Read { height, rows: vec![row] },
            }),
        };
        Ok(reply.unwrap_or(Reply::Refused { status, body: text }))
    }
}
