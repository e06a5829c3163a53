//! A peer's gateway, as a program on the same machine reaches it.

use std::io::{self, Read};
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use client::Kind;
use gateway::dates;
use gateway::shapes::{Answer, Ending};
use home::Home;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use ureq::http::{Request, Response, StatusCode};
use ureq::{Agent, Body};

pub const IN_URL: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-');

/// Which peer to ask.
#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Which peer to ask")]
pub struct Whose {
    /// A peer's folder, or a test federation's
    #[arg(long, env = "HARBORLINE_DIR", default_value = home::DIR_DEFAULT)]
    pub dir: PathBuf,
    /// In a test federation, act as this broker [default: the first]
    #[arg(long, env = "HARBORLINE_BROKER")]
    broker: Option<String>,
}

pub struct Remote {
    agent: Agent,
    home: Home,
    url: String,
    authorization: String,
    /// How long a gateway that is not paused or hung takes at most.
    wait: Duration,
    /// Named in every read.
    min_height: Option<u64>,
    is_fresh: bool,
    /// Is given the date of the block of the first read, in Unix milliseconds.
    block_time: Arc<OnceLock<u64>>,
}

/// A write reached the gateway, or may have, and no answer came back.
#[derive(Debug)]
pub struct NoAnswer(ureq::Error);

/// This command could not learn how a request ends.
#[derive(Debug)]
pub struct Unsettled(pub String);

/// The gateway has answered, and not with success.
#[derive(Debug)]
pub struct Refused {
    pub status: StatusCode,
    /// A gateway of release 9647447a names none.
    pub kind: Option<Kind>,
    pub words: String,
    /// Whether it is a request key's first answer, given again.
    pub repeat: bool,
}

/// The ending of a request that met `trouble` before a gateway could answer it.
pub fn under_key(trouble: anyhow::Error, request_key: Option<&str>) -> anyhow::Error {
    match request_key {
        Some(_) => Unsettled(client::Error::unsettled(format!("{trouble:#}")).to_string()).into(),
        None => trouble,
    }
}

/// Why a request did not succeed, if the gateway or the client library has said so.
pub fn kind_of(error: &anyhow::Error) -> Option<Kind> {
    let of_client = || error.chain().find_map(|cause| cause.downcast_ref().map(client::Error::kind));
    match error.downcast_ref::<Refused>() {
        _ if error.is::<Unsettled>() => Some(Kind::Unknown),
        Some(refused) => refused.kind,
        None => of_client(),
    }
}

impl Whose {
    pub fn gateway(&self) -> Result<Remote> {
        Remote::to(&self.home()?)
    }

    pub fn home(&self) -> Result<Home> {
        let list = self.dir.join("peers.json");
        let home = Home::at(&self.dir);
        if home.exists() {
            ensure!(self.broker.is_none(), "a peer acts only for its own broker: leave out --broker");
            return Ok(home);
        }
        let dir = self.dir.display();
        ensure!(
            list.try_exists()?,
            "{dir} holds no peer and no federation: give --dir, or run `harborline dev`"
        );
        let mut peers = crate::list::read(&self.dir)?;
        peers.sort_by_cached_key(|peer| peer.retiring().try_exists().unwrap_or(true));
        match peers.iter().find(|peer| self.broker.as_ref().is_none_or(|broker| *broker == peer.broker)) {
            Some(peer) => Ok(Home::at(self.dir.join(&peer.name))),
            None => bail!("that broker has no peer in {dir}: choose one from {}", list.display()),
        }
    }
}

impl Remote {
    pub fn to(home: &Home) -> Result<Self> {
        let settings = home.settings()?;
        Ok(Self {
            agent: Agent::config_builder().http_status_as_error(false).proxy(None).build().into(),
            home: Home::at(home.dir()),
            url: settings.gateway_url(),
            authorization: format!("Bearer {}", home.secrets()?.token),
            wait: 2 * settings.patience() + Duration::from_secs(5),
            min_height: None,
            is_fresh: false,
            block_time: Arc::default(),
        })
    }

    pub fn at_least(self, min_height: Option<u64>) -> Self {
        Self { min_height, ..self }
    }

    /// Has reads proved fresh if `is_fresh`, and their date left in `block_time`.
    pub fn dating(self, is_fresh: bool, block_time: Arc<OnceLock<u64>>) -> Self {
        Self { is_fresh, block_time, ..self }
    }

    /// Gives up after a second.
    pub fn impatient(self) -> Self {
        Self { wait: Duration::from_secs(1), ..self }
    }

    /// For a request that makes many transactions.
    pub fn waiting(self, wait: Duration) -> Self {
        Self { wait: self.wait.max(wait), ..self }
    }

    pub fn get<T: DeserializeOwned>(&self, path: &str, query: &[(&str, Option<String>)]) -> Result<T> {
        Ok(serde_json::from_reader(io::BufReader::new(self.open(path, query, None, Some(self.wait))?))?)
    }

    /// A read whose question is too long for a URL.
    pub fn ask<T: DeserializeOwned>(&self, path: &str, question: &impl Serialize) -> Result<T> {
        let answer = self.open(path, &[], Some(serde_json::to_vec(question)?), Some(self.wait))?;
        Ok(serde_json::from_reader(io::BufReader::new(answer))?)
    }

    pub fn download(&self, path: &str, query: &[(&str, Option<String>)]) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.open(path, query, None, Some(self.wait))?.read_to_end(&mut bytes)?;
        Ok(bytes)
    }

    /// For an answer that may take the gateway through all of a firm's appointments.
    pub fn download_long(&self, path: &str, query: &[(&str, Option<String>)]) -> Result<Vec<u8>> {
        const WAIT: Duration = Duration::from_secs(30 * 60);
        let mut bytes = Vec::new();
        let read = self.open(path, query, None, Some(self.wait.max(WAIT)))?.read_to_end(&mut bytes);
        read.context("the answer was cut short: ask again")?;
        Ok(bytes)
    }

    /// An answer that has no end.
    pub fn follow(&self, path: &str, query: &[(&str, Option<String>)]) -> Result<impl Read + use<>> {
        self.open(path, query, None, None)
    }

    fn open(
        &self,
        path: &str,
        query: &[(&str, Option<String>)],
        body: Option<Vec<u8>>,
        wait: Option<Duration>,
    ) -> Result<impl Read + use<>> {
        self.check_listening()?;
        // The gateway matches a route's own dot only as it is written.
        let (path, ending) = path.strip_suffix(".csv").map_or((path, ""), |stem| (stem, ".csv"));
        let url = format!("{}{}{ending}", self.url, utf8_percent_encode(path, IN_URL));
        // A later page is read at the first page's height.
        let is_fresh =
            self.is_fresh && !query.iter().any(|(name, value)| *name == "height" && value.is_some());
        let least = [
            ("min_height", self.min_height.map(|height| height.to_string())),
            ("fresh", is_fresh.then(|| "true".into())),
        ];
        let query = query.iter().chain(&least).filter_map(|(name, value)| Some((name, value.as_ref()?)));
        let response = match body {
            None => self.prepare(self.agent.get(url), query, wait).call(),
            Some(body) => self.prepare(self.agent.post(url), query, wait).send(body),
        };
        let response = response.map_err(|why| self.unreachable(why))?;
        if let Some(time) =
            response.headers().get(dates::HEADER).and_then(|it| it.to_str().ok()?.parse().ok())
        {
            _ = self.block_time.set(time);
        }
        accepted(response)
    }

    fn prepare<B>(
        &self,
        request: ureq::RequestBuilder<B>,
        query: impl Iterator<Item = (impl AsRef<str>, impl AsRef<str>)>,
        wait: Option<Duration>,
    ) -> ureq::RequestBuilder<B> {
        request
            .query_pairs(query)
            .header("authorization", &self.authorization)
            .config()
            .timeout_global(wait)
            .build()
    }

    pub fn write(
        &self,
        path: &str,
        request_key: Option<&str>,
        body: &impl Serialize,
    ) -> Result<Result<Answer, NoAnswer>> {
        self.send("POST", path, request_key, body)
    }

    /// `target` is a path and any query, already escaped.
    pub fn send<T: DeserializeOwned>(
        &self,
        method: &str,
        target: &str,
        request_key: Option<&str>,
        body: &impl Serialize,
    ) -> Result<Result<T, NoAnswer>> {
        self.check_listening().map_err(|why| under_key(why.context("Nothing changed"), request_key))?;
        let request = Request::builder().method(method).uri(format!("{}{target}", self.url));
        let request =
            request.header("authorization", &self.authorization).header("content-type", "application/json");
        let request = request_key
            .into_iter()
            .fold(request, |request, key| request.header("idempotency-key", key.as_bytes()));
        let sent = request.body(serde_json::to_vec(body)?).map_err(ureq::Error::Http).and_then(|request| {
            self.agent.run(self.agent.configure_request(request).timeout_global(Some(self.wait)).build())
        });
        let answer = match sent {
            Ok(response) if response.status() == StatusCode::GATEWAY_TIMEOUT && request_key.is_none() => {
                Err(NoAnswer(ureq::Error::StatusCode(response.status().as_u16())))
            }
            Ok(response) if response.status().is_success() => serde_json::from_reader(accepted(response)?)
                .map_err(|why| NoAnswer(io::Error::from(why).into())),
            Ok(response) => return Err(refusal(response, request_key)),
            Err(ureq::Error::Io(why)) if why.kind() == io::ErrorKind::ConnectionRefused => {
                return Err(under_key(self.unreachable(why).context("Nothing changed"), request_key));
            }
            Err(ureq::Error::Http(_)) => bail!("a request key cannot hold control characters: remove them"),
            Err(why) => Err(NoAnswer(why)),
        };
        match answer {
            Err(why) if request_key.is_some() => Err(under_key(anyhow!("{why}"), request_key)),
            answer => Ok(answer),
        }
    }

    /// Changes the gateway's own settings, and not the log.
    pub fn manage<T: DeserializeOwned>(&self, method: &str, path: &str, body: &impl Serialize) -> Result<T> {
        let answer = self.send(method, &utf8_percent_encode(path, IN_URL).to_string(), None, body)?;
        Ok(answer.map_err(|why| Unsettled(format!("{why}: list them to see whether the change was made")))?)
    }

    /// The token can do everything, so it is sent to no one else who listens on the port.
    fn check_listening(&self) -> Result<()> {
        if self.home.is_listening() { Ok(()) } else { Err(self.unreachable("it is not running")) }
    }

    fn unreachable(&self, why: impl std::fmt::Display) -> anyhow::Error {
        anyhow!("the peer does not answer at {} ({why}): start it, or ask another", self.url)
    }
}

fn accepted(response: Response<Body>) -> Result<impl Read + use<>> {
    if response.status().is_success() {
        Ok(response.into_body().into_reader())
    } else {
        Err(refusal(response, None))
    }
}

fn refusal(response: Response<Body>, request_key: Option<&str>) -> anyhow::Error {
    #[derive(Deserialize)]
    struct Said {
        error: String,
        result: Option<Ending>,
        kind: Option<Kind>,
        #[serde(default)]
        repeat: bool,
    }
    let status = response.status();
    match serde_json::from_reader(response.into_body().into_reader()) {
        Ok(Said { error, result: Some(Ending::Unknown), .. }) if request_key.is_some() => {
            Unsettled(error).into()
        }
        Ok(Said { error, kind, repeat, .. }) => {
            anyhow::Error::msg(Refused { status, kind, words: error, repeat })
        }
        Err(why) => under_key(anyhow!("the peer said {status}: {why}"), request_key),
    }
}

impl std::error::Error for Unsettled {}

impl std::fmt::Display for Unsettled {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::fmt::Display for Refused {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.words)
    }
}

impl std::fmt::Display for NoAnswer {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "the peer stopped answering ({})", self.0)
    }
}
