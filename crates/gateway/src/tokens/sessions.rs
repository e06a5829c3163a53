//! How a browser signs in. It keeps a session, which stands for one token and ends when its user signs out.
//!
//! On loopback a browser cannot tell the gateway from another user's program that has taken the port while the peer is
//! down. So there it signs in with a code that works once, and codes and sessions are only in memory: whatever such a
//! program is sent has ended with the peer. Over TLS a browser knows whom it calls, so it may show a token, and its
//! session outlasts a restart.
//!
//! A session is only for this program's edition of the pages. A page of any release loads afresh when its session ends.

use std::collections::{BTreeMap, VecDeque};
use std::path::PathBuf;
use std::time::Duration;

use axum::Json;
use axum::extract::{Extension, State};
use axum::http::HeaderMap;
use client::Kind;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use system::since_boot;
use tokio_util::sync::CancellationToken;

use super::Tokens;
use crate::body::Body;
use crate::console::EDITION;
use crate::credential::{Credential, bearer, digest, new_secret};
use crate::listener::Caller;
use crate::refusal::Refusal;
use crate::stamp::Stamp;
use crate::stored::Stored;
use crate::{Reply, Shared};

/// `POST` trades a code or a token for a session, and `DELETE` ends the session.
pub const PATH: &str = "/console/session";
/// Where the command line asks for a code.
pub const CODES_PATH: &str = "/console/codes";

/// The console knows a code by this. A link spells it unescaped, so the code can be copied out of one.
const CODE_PREFIX: &str = "hlo-";
const SESSION_PREFIX: &str = "hls_";
/// The session that a browser has as it signs in again.
const HELD: &str = "harborline-session";
/// The edition of the page that signs in.
const PAGE_EDITION: &str = "harborline-edition";
const CODE_LIFE: Duration = Duration::from_secs(15 * 60);
/// Past either limit the oldest gives way.
const CODES_MAX: usize = 256;
const SESSIONS_PER_TOKEN_MAX: usize = 256;

pub struct Sessions {
    /// Every session on loopback begins with this, so that one from before the peer started can be told why it ended.
    run: String,
    codes: Mutex<VecDeque<Code>>,
    /// Both are by [`name_of`] the session's secret.
    on_loopback: Mutex<BTreeMap<String, Session>>,
    over_tls: Stored<Session>,
    stamp: Mutex<Stamp>,
}

struct Code {
    digest: String,
    token: String,
    /// By a clock that runs while the machine sleeps.
    expires: Duration,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Session {
    /// The digest of the token that it stands for.
    pub token: String,
    /// Its place among that token's sessions, in the order in which they began.
    number: u64,
    /// Ends the streams that were opened with it.
    #[serde(skip)]
    pub ended: CancellationToken,
}

impl Sessions {
    /// Reads `file` if it exists. A copy may have sessions that were signed out, so all of its sessions end.
    pub fn open(file: PathBuf) -> anyhow::Result<Self> {
        let (run, (codes, on_loopback)) =
            (format!("{SESSION_PREFIX}{:08x}.", rand::random::<u32>()), Default::default());
        let (stamp, over_tls) = (Stamp::of(&file), Stored::open(file)?);
        if stamp.matches() != Some(true) {
            over_tls.change_in_memory(BTreeMap::clear);
        }
        Ok(Self { run, codes, on_loopback, over_tls, stamp: stamp.into() })
    }

    pub fn find(&self, secret: &str, is_loopback: bool) -> Option<Session> {
        let name = secret.starts_with(SESSION_PREFIX).then(|| name_of(secret))?;
        if is_loopback { self.on_loopback.lock() } else { self.over_tls.rows() }.get(&name).cloned()
    }

    fn issue(&self, token: String) -> String {
        let (secret, mut codes) = (new_secret(CODE_PREFIX), self.codes.lock());
        codes.truncate(CODES_MAX - 1);
        codes.push_front(Code { digest: digest(&secret), token, expires: since_boot() + CODE_LIFE });
        secret
    }

    /// Uses up a code, and returns the digest of the token that it was made for.
    pub fn redeem(&self, secret: &str) -> Option<String> {
        let (digest, mut codes) = (digest(secret), self.codes.lock());
        let place = codes.iter().position(|code| code.digest == digest)?;
        codes.remove(place).filter(|code| since_boot() < code.expires).map(|code| code.token)
    }

    /// What to tell the user of a code or a session that has been refused.
    pub fn why_refused(&self, secret: &str, is_loopback: bool) -> Option<&'static str> {
        if secret.starts_with(CODE_PREFIX) {
            return Some(
                "that sign-in code has been used, has expired, or is from before the peer restarted",
            );
        }
        secret.starts_with(SESSION_PREFIX).then(|| match self.find(secret, is_loopback) {
            Some(_) => "your token has been revoked, or has expired",
            None if is_loopback && !secret.starts_with(&self.run) => "your peer has restarted",
            None => "your session has ended",
        })
    }

    fn change(
        &self,
        is_loopback: bool,
        change: impl FnOnce(&mut BTreeMap<String, Session>),
    ) -> Result<(), Refusal> {
        let change = |all: &mut BTreeMap<_, _>| {
            change(all);
            Ok(())
        };
        if is_loopback {
            return change(&mut self.on_loopback.lock());
        }
        tokio::task::block_in_place(|| {
            let stamp = self.stamp.lock();
            self.over_tls.change(change).inspect(|()| stamp.renew())
        })
    }
}

fn name_of(secret: &str) -> String {
    digest(&format!("{} {secret}", *EDITION))
}

fn begin(tokens: &Tokens, token: String, is_loopback: bool) -> Result<String, Refusal> {
    let secret = new_secret(if is_loopback { &tokens.sessions.run } else { SESSION_PREFIX });
    tokens.sessions.change(is_loopback, |all| {
        let mut own = Vec::from_iter(all.values().filter(|it| it.token == token).map(|it| it.number));
        own.sort_unstable_by(|one, other| other.cmp(one));
        let displaced = own.get(SESSIONS_PER_TOKEN_MAX - 1);
        all.retain(|_, it| {
            tokens.with_digest(&it.token, is_loopback).is_some()
                && (it.token != token || Some(&it.number) > displaced)
        });
        let number = own.first().map_or(0, |newest| newest + 1);
        all.insert(name_of(&secret), Session { token, number, ended: CancellationToken::new() });
    })?;
    Ok(secret)
}

/// Makes a code for the token whose name is the body, or for the owner's if that is null.
pub async fn make_code(
    State(gateway): Shared,
    headers: HeaderMap,
    Body(name): Body<Option<String>>,
) -> Reply<String> {
    let tokens = &gateway.tokens;
    if bearer(&headers).is_none_or(|secret| digest(secret) != tokens.owner.digest) {
        return Err(Refusal(Kind::Forbidden, "only `harborline console` makes sign-in codes".into()));
    }
    let token = name.map_or(Ok(tokens.owner.clone()), |name| tokens.named(&name))?;
    Ok(Json(tokens.sessions.issue(token.digest)))
}

pub async fn sign_in(
    State(gateway): Shared,
    Extension(caller): Extension<Caller>,
    Extension(grant): Extension<Credential>,
    headers: HeaderMap,
) -> Reply<String> {
    // The second would outlast the signing out of the first.
    if bearer(&headers).is_some_and(|secret| secret.starts_with(SESSION_PREFIX)) {
        return Err(Refusal(Kind::Forbidden, "a session cannot begin another: use a sign-in code".into()));
    }
    // The page of every release sends the first header. One that waited at its sign-in form has had no session to lose.
    if headers.contains_key(HELD) && headers.get(PAGE_EDITION).is_none_or(|shown| shown != EDITION.as_str()) {
        let why = "this page is from another release than your peer's. Refresh it, and sign in again";
        return Err(Refusal(Kind::Forbidden, why.into()));
    }
    // A new session would reload the browser's other tabs, and lose what is typed there.
    if let Some(held) = headers.get(HELD).and_then(|held| held.to_str().ok())
        && gateway.tokens.sessions.find(held, caller.is_loopback).is_some_and(|it| it.token == grant.digest)
    {
        return Ok(Json(held.into()));
    }
    begin(&gateway.tokens, grant.digest, caller.is_loopback).map(Json)
}

/// Anyone who has a session may end it, whatever has become of its token.
pub async fn sign_out(
    State(gateway): Shared,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
) -> Reply<()> {
    let (sessions, secret) = (&gateway.tokens.sessions, bearer(&headers).unwrap_or_default());
    if let Some(session) = sessions.find(secret, caller.is_loopback) {
        sessions.change(caller.is_loopback, |all| drop(all.remove(&name_of(secret))))?;
        session.ended.cancel();
    }
    Ok(Json(()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_code_works_once_and_only_for_a_while() {
        let dir = tempfile::tempdir().unwrap();
        let sessions = Sessions::open(dir.path().join("sessions.toml")).unwrap();
        let [early, late] = ["ann", "bob"].map(|token| sessions.issue(token.into()));
        assert_eq!([sessions.redeem(&early), sessions.redeem(&early)], [Some("ann".into()), None]);
        sessions.codes.lock().iter_mut().for_each(|code| code.expires -= CODE_LIFE);
        assert_eq!(sessions.redeem(&late), None);
    }

    #[test]
    fn a_session_outlasts_a_restart_and_no_old_copy_of_the_folder_revives_it() {
        let dir = tempfile::tempdir().unwrap();
        let start = || Tokens::open(dir.path().join("tokens.toml"), "secret").unwrap();
        let session = begin(&start(), digest("ann"), false).unwrap();
        assert!(start().sessions.find(&session, false).is_some());
        let paths = std::fs::read_dir(&dir).unwrap().map(|entry| entry.unwrap().path());
        let copies = Vec::from_iter(paths.map(|path| (std::fs::read(&path).unwrap(), path)));
        start().sessions.change(false, BTreeMap::clear).unwrap();
        copies.into_iter().for_each(|(bytes, path)| std::fs::write(path, bytes).unwrap());
        assert!(start().sessions.find(&session, false).is_none());
    }

    #[test]
    fn no_session_outlasts_a_restart_where_the_folder_may_roll_back() {
        let dir = tempfile::tempdir().unwrap();
        let start = || Tokens::open(dir.path().join("tokens.toml"), "secret").unwrap();
        let session = begin(&start(), digest("ann"), false).unwrap();
        std::fs::write(dir.path().join("may-roll-back"), "").unwrap();
        home::Home::at(dir.path()).heed_may_roll_back().unwrap();
        assert!(start().sessions.find(&session, false).is_none());
    }

    #[test]
    fn a_tokens_oldest_session_gives_way() {
        let dir = tempfile::tempdir().unwrap();
        let tokens = Tokens::open(dir.path().join("tokens.toml"), "secret").unwrap();
        let begun = Vec::from_iter(
            (0..=SESSIONS_PER_TOKEN_MAX).map(|_| begin(&tokens, digest("secret"), true).unwrap()),
        );
        let ended = Vec::from_iter(begun.iter().filter(|secret| tokens.find(secret, true).is_none()));
        assert_eq!(ended, [&begun[0]]);
    }
}
