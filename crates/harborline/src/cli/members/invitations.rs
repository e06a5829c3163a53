//! `invitations`: lists a broker's open invitations, and cancels them.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use operator::members::PROOF_TIME_MAX;
use operator::members::code::{self, Code};
use operator::members::root::{Root, Signer};
use operator::{Newest, newest};
use proofs::registry::{Account, BrokerOp, ListedInvitation, Topic};
use proofs::{PeerKey, Rule, Time};
use serde::Serialize;

const ID_DIGITS: usize = 8;

/// What to do about a code in a log whose version cannot cancel it.
pub const CANNOT_CANCEL: &str = "this log's protocol version cannot cancel an invitation. To void every code now, replace \
    the root key with `harborline rekey`. Or finish the upgrade, and then run `harborline invitations cancel --all`";

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// List your broker's invitations that can still enrol a peer. This needs no root key
    #[command(after_help = "Example:\n  harborline invitations list --dir ~/peer")]
    List {
        /// Print a line of JSON for each
        #[arg(long, env = "HARBORLINE_JSON", value_parser = clap::builder::FalseyValueParser::new())]
        json: bool,
        #[command(flatten)]
        signer: Signer,
    },
    /// Have an invitation enrol no more peers. Those that it has enrolled stay
    #[command(after_help = "Examples:\n  harborline invitations cancel 3fa85f64 --root acme.root\n  \
        harborline invitations cancel --all --root acme.root")]
    Cancel {
        /// Its id, as `invite` and `invitations list` print it, or the code itself
        #[arg(required_unless_present = "all")]
        invitation: Option<String>,
        /// Cancel every invitation that your broker has made
        #[arg(long, conflicts_with = "invitation")]
        all: bool,
        #[command(flatten)]
        signer: Signer,
    },
}

/// An invitation as it is shown. Of one that is not on its broker's list, the log knows only the uses.
#[derive(Serialize)]
struct Shown {
    id: String,
    #[serde(skip)]
    key: PeerKey,
    expires: String,
    used: usize,
    peers: Option<usize>,
    role: Option<&'static str>,
}

pub fn id_of(key: PeerKey) -> String {
    key.to_string()[..ID_DIGITS].into()
}

fn role_of(ListedInvitation { terms, rollout }: &ListedInvitation) -> &'static str {
    match (terms.may_write, terms.may_vote) {
        (false, _) => "kiosk",
        (true, false) => "non-voter",
        _ if rollout.is_some_and(|rollout| rollout.is_standby) => "standby",
        _ => "voter",
    }
}

/// The invitations that are known to the log and may still work, at the log's time `now`.
fn open(account: &Account, now: Time) -> Vec<Shown> {
    let mut uses = BTreeMap::<_, usize>::new();
    account.invitation_uses().iter().for_each(|used| *uses.entry(*used).or_default() += 1);
    let show = |(key, expires), listed: Option<&ListedInvitation>| Shown {
        id: id_of(key),
        key,
        expires: home::date(expires),
        used: uses.get(&(key, expires)).copied().unwrap_or(0),
        peers: listed.map(ListedInvitation::peers),
        role: listed.map(role_of),
    };
    let listed = account.open_invitations(now).map(|it| show((it.terms.key, it.terms.expires), Some(it)));
    let admits_unlisted = account.invitations.listed_since.is_none();
    let unlisted = uses.keys().filter(|(_, expires)| admits_unlisted && now < *expires);
    listed.chain(unlisted.map(|used| show(*used, None))).collect()
}

/// The ids of the invitations that a cancellation of all would end.
pub fn open_ids(account: &Account, now: Time) -> Vec<String> {
    open(account, now).into_iter().map(|it| it.id).collect()
}

/// Comes before an order that may begin the broker's list. The log cannot carry earlier codes over, since it knows of none
/// that is unused.
pub async fn warn_if_older_codes_end(root: &Root) -> Result<()> {
    let own = root.client.known_registry(Topic::Account(root.broker)).await?;
    let begins = own.account(root.broker).is_some_and(|it| it.invitations.listed_since.is_none());
    if begins && root.lists_invitations() && own.protocol_since().0 > 0 {
        warn!(
            "This also cancels every code that your broker made before the log switched to protocol version {}",
            Rule::ListedInvitations.since()
        );
    }
    Ok(())
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::List { json, signer } => list(&signer, json).await,
        Command::Cancel { invitation, signer, .. } => {
            cancel(&signer.open().await?, invitation.as_deref()).await
        }
    }
}

async fn list(signer: &Signer, json: bool) -> Result<()> {
    let (client, broker) = signer.look().await?;
    if let Newest { height, is_proved: false } = newest(&client, PROOF_TIME_MAX).await? {
        warn!("the log has not been seen to move. This list is of height {height}, and may be out of date");
    }
    let own = client.known_registry(Topic::Account(broker)).await?;
    let account = own.account(broker).context("there is no such broker")?;
    let open = open(account, client.tip().time);
    for each @ Shown { id, expires, used, peers, role, .. } in &open {
        let peers = peers.map_or("?".into(), |peers| peers.to_string());
        match json {
            true => say!("{}", serde_json::to_string(each)?),
            false => say!("{id}\t{used} of {peers} used\t{}\texpires {expires}", role.unwrap_or("-")),
        }
    }
    if !own.protocol().has(Rule::ListedInvitations) {
        warn!(
            "Only codes that have been used are shown, since the log knows of no others. And {CANNOT_CANCEL}"
        );
    } else if account.invitations.listed_since.is_none() && own.protocol_since().0 > 0 {
        warn!(
            "Unused codes from before the upgrade are not shown. They work until they expire, or until your broker next \
             invites, cancels or revokes"
        );
    } else if open.is_empty() {
        warn!("no invitation is open");
    }
    Ok(())
}

async fn cancel(root: &Root, typed: Option<&str>) -> Result<()> {
    root.client.fresh_height().await.context("nothing changed")?;
    ensure!(root.lists_invitations(), "nothing changed: {CANNOT_CANCEL}");
    let Some(typed) = typed else {
        let height = root.order(BrokerOp::CancelInvitations(None)).await?;
        say!("every invitation is cancelled: none enrols a peer after height {height}");
        return Ok(());
    };
    let key = key_meant(root, typed.trim()).await?;
    warn_if_older_codes_end(root).await?;
    let height = root.order(BrokerOp::CancelInvitations(Some(key))).await?;
    say!("invitation {} is cancelled: it enrols no peer after height {height}", id_of(key));
    Ok(())
}

async fn key_meant(root: &Root, typed: &str) -> Result<PeerKey> {
    if typed.len() > 2 * size_of::<PeerKey>() {
        let Code { federation, invitation, .. } = code::read(typed)?;
        ensure!(
            (federation, invitation.terms.broker) == (root.client.genesis().id(), root.broker),
            "nothing changed: that code is another broker's or another federation's"
        );
        return Ok(invitation.terms.key);
    }
    let own = root.client.known_registry(Topic::Account(root.broker)).await?;
    let open = own.account(root.broker).map(|account| open(account, root.client.tip().time));
    match Vec::from_iter(open.iter().flatten().filter(|it| it.id.eq_ignore_ascii_case(typed)))[..] {
        [only] => Ok(only.key),
        [] => bail!(
            "nothing changed: no invitation {typed} is open. `harborline invitations list` shows those that are"
        ),
        _ => bail!("nothing changed: two invitations have the id {typed}. Give the code itself, or --all"),
    }
}
