//! The one check of whether the log can go on after a change of seats or stake.
//!
//! A seat is empty if the registry has its holder as absent or leaving, or if the holder does not say, when called, that
//! it would vote: a heartbeat outlives its peer by thousands of blocks. So is the seat of a voter whose last relay the
//! change takes away. Only a change that would lose a quorum which exists is refused.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail};
use client::Client;
use futures::{StreamExt, TryStreamExt, stream};
use proofs::registry::{Peer, Presence, QuorumOutlook, Registry, SeatChange, Stake, Topic};
use proofs::seats::{QUORUM, SEATS};
use proofs::{BrokerId, PeerKey};

use super::fitness::would_vote;
use super::root::Root;
use super::{ASKED_AT_ONCE, relays};

const SPARE_SEATS: f64 = (SEATS - QUORUM) as f64;
/// Of each line, only this many voters are called: those with the most seats.
const CALLED_MAX: usize = SEATS;
/// A draw strays this many standard deviations from its mean about once in a billion rounds.
const DEVIATIONS: f64 = 6.0;

impl Root {
    /// As [`check`], of a change that this broker orders.
    pub async fn check_log_outlives(&self, change: SeatChange) -> Result<()> {
        check(&self.client, &[(self.broker, change)]).await.context("nothing changed")
    }
}

/// Refuses `changes` if the log has a quorum without them, and could lack one with them. `client` must just have
/// seen the log move.
pub async fn check(client: &Client, changes: &[(BrokerId, SeatChange)]) -> Result<()> {
    refuse(client, lost_quorum(client, changes, When::AtOnce).await, "the federation is recovered").await
}

/// The same, for a forced switch of protocol versions that comes with `changes`. Voters that are not ready lose their votes.
pub async fn check_switch(client: &Client, changes: &[(BrokerId, SeatChange)]) -> Result<()> {
    let find = async {
        let (brokers, mut roll) = (client.known_registry(Topic::Brokers).await?, Roll::default());
        roll.fetch(client, brokers.brokers().map(|(id, _)| id)).await?;
        let entries = roll.brokers.iter().flat_map(|(id, own)| own.peers_of(*id));
        let unready =
            entries.filter(|(_, it)| it.peer.voter.is_some() && it.readiness() <= brokers.protocol());
        let unseated = unready.map(|(id, it)| (it.peer.broker, SeatChange::Unseat(id)));
        lost_quorum(client, &Vec::from_iter(changes.iter().cloned().chain(unseated)), When::EnoughArePresent)
            .await
    };
    refuse(client, find.await, "more voters run the new release").await
}

/// When the log carries out a change.
#[derive(PartialEq)]
enum When {
    AtOnce,
    EnoughArePresent,
}

async fn refuse(client: &Client, found: Result<Option<EmptySeats>>, until: &str) -> Result<()> {
    let found =
        found.context("cannot tell whether the log could go on afterwards. --force skips this check")?;
    let Some(empty) = found else { return Ok(()) };
    let brokers = client.known_registry(Topic::Brokers).await?;
    let names = Vec::from_iter(empty.0.keys().map(|id| home::broker_name(&brokers, *id))).join(", ");
    bail!(
        "that would stop the log until {until}. About {:.0} of the {SEATS} seats would go to voters \
         that are absent, do not answer, are catching up, have a wrong clock or would have no relay, and the log can spare \
         {SPARE_SEATS}. Those seats are of {names}. First start, mend or invite a voter for each, name other relays in \
         their `address`, or have a resolution remove the absent brokers. --force skips this check",
        empty.mean()
    )
}

async fn lost_quorum(
    client: &Client,
    changes: &[(BrokerId, SeatChange)],
    when: When,
) -> Result<Option<EmptySeats>> {
    let height = client.tip().height.next();
    let mut roll = Roll::default();
    let cut_off = roll.cut_off_by(client, changes).await?;
    match *changes {
        [] => return Ok(None),
        _ if !cut_off.is_empty() => {}
        // Seats that only move to a broker's other live voters are safe whatever the other brokers do.
        [(broker, SeatChange::Unseat(_) | SeatChange::Standby(..) | SeatChange::Replace(..))] => {
            let after = roll.fetch(client, [broker]).await?.after(changes, height);
            let line = after.line();
            roll.call(client, &[&line]).await;
            if line.iter().all(|own| roll.empty_share(own) == 0.0) {
                return Ok(None);
            }
        }
        _ => {}
    }
    let brokers = client.known_registry(Topic::Brokers).await?;
    let before = roll.fetch(client, brokers.brokers().map(|(id, _)| id)).await?;
    let after = before.after(changes, height);
    let (before, after) = (before.line(), after.line());
    let count = |roll: &Roll| {
        let before = EmptySeats::of(&before, |it| roll.empty_share(it));
        [before, EmptySeats::of(&after, |it| roll.empty_share_without(it, &cut_off))]
    };
    // The registry's word comes first: to a machine that can call no one, no quorum would seem to exist.
    let [absent_before, absent_after] = count(&roll);
    if absent_after.loses_quorum_of(&absent_before) {
        if when == When::AtOnce {
            return Ok(Some(absent_after));
        }
        // The log will go ahead as soon as the registry shows just enough, so it can then spare no seat that only seems filled.
        roll.call(client, &[&after]).await;
        let [_, after] = count(&roll);
        return Ok(after.adds_to(&absent_after).then_some(after));
    }
    roll.call(client, &[&before, &after]).await;
    let [before, after] = count(&roll);
    // The log has just moved. If the calls deny that, some of the silent are alive, and there is no telling which.
    let is_unclear = absent_before.mean() <= SPARE_SEATS && before.mean().min(after.most()) > SPARE_SEATS;
    Ok((after.loses_quorum_of(&before) || is_unclear && after.adds_to(&before)).then_some(after))
}

/// Whether the next pool, which is not drawn yet, could lack a quorum without the voters that `broker` has given up.
/// That pool is drawn from the registry as the last epoch left it, which no member shows any more. So each broker that
/// may have given up a voter since is taken to have all of its seats there.
pub(super) async fn next_draw_needs_former_voters(client: &Client, broker: BrokerId) -> Result<bool> {
    let tip = client.latest().await?;
    let frozen_at = client.genesis().federation().settings.closing(tip.epoch.previous());
    if tip.next_pool.is_some() {
        return Ok(false);
    }
    let mut roll = Roll::default();
    roll.fetch(client, [broker]).await?;
    let own = &roll.brokers[&broker];
    let Some(account) = own.account(broker) else { return Ok(false) };
    // A voter whose keys were replaced leaves no trace but the date of its entry.
    let may_have_replaced =
        own.peers_of(broker).any(|(_, it)| it.peer.voter.is_some() && it.changed > frozen_at);
    match account.has_vacated_since(frozen_at) {
        true if account.is_amended_since(frozen_at) => return Ok(true),
        false if !may_have_replaced => return Ok(false),
        _ => {}
    }
    let brokers = client.known_registry(Topic::Brokers).await?;
    let forecast = roll.fetch(client, brokers.brokers().map(|(id, _)| id)).await?;
    let line = forecast.line();
    roll.call(client, &[&line]).await;
    let has_vacated = |id| {
        id == broker
            || roll.brokers[&id]
                .account(id)
                .is_some_and(|it| it.has_vacated_since(frozen_at) || it.is_amended_since(frozen_at))
    };
    let with_former_voters =
        |share| EmptySeats::of(&line, |it| if has_vacated(it.broker) { share } else { roll.empty_share(it) });
    Ok(with_former_voters(1.0).loses_quorum_of(&with_former_voters(0.0)))
}

/// What has been learned of the brokers and their voters.
#[derive(Default)]
struct Roll {
    brokers: BTreeMap<BrokerId, Registry>,
    /// Whether each voter that was called would vote.
    answers: BTreeMap<PeerKey, bool>,
}

impl Roll {
    async fn fetch(
        &mut self,
        client: &Client,
        brokers: impl IntoIterator<Item = BrokerId>,
    ) -> Result<QuorumOutlook> {
        let ask = async |id| anyhow::Ok((id, client.known_registry(Topic::Broker(id)).await?));
        self.brokers = stream::iter(brokers).map(ask).buffered(ASKED_AT_ONCE).try_collect().await?;
        Ok(QuorumOutlook::new(self.brokers.clone()))
    }

    /// The peers that `changes` would leave with no relay. Few changes need more than their own brokers' rows for that.
    async fn cut_off_by(
        &mut self,
        client: &Client,
        changes: &[(BrokerId, SeatChange)],
    ) -> Result<BTreeSet<PeerKey>> {
        self.fetch(client, changes.iter().map(|(broker, _)| *broker)).await?;
        if !relays::may_lose_any(&self.brokers, changes) {
            return Ok(BTreeSet::new());
        }
        let brokers = client.known_registry(Topic::Brokers).await?;
        self.fetch(client, brokers.brokers().map(|(id, _)| id)).await?;
        Ok(relays::cut_off(&self.brokers, changes))
    }

    async fn call(&mut self, client: &Client, lines: &[&[Stake<'_>]]) {
        let mut contacts = BTreeMap::new();
        for line in lines {
            let mut present = Vec::from_iter(line.iter().filter(|it| it.is_present()));
            let each = |it: &Stake| f64::from(it.stake) / it.voters.len() as f64;
            present.sort_by(|a, b| each(b).total_cmp(&each(a)));
            let voters = present.iter().flat_map(|it| &it.voters).take(CALLED_MAX);
            let new = voters.filter(|voter| !self.answers.contains_key(&voter.key));
            contacts.extend(new.filter_map(|voter| Some((voter.key, voter.contact()?))));
        }
        let contacts = Vec::from_iter(contacts.into_values());
        let is_enrolled = |key: &PeerKey| self.brokers.values().any(|own| own.find(key).is_some());
        let answers = would_vote(client, &contacts, is_enrolled).await;
        self.answers.extend(contacts.iter().map(|it| it.key).zip(answers));
    }

    /// The share of a broker's seats that no one would vote in.
    fn empty_share(&self, stake: &Stake) -> f64 {
        self.empty_share_without(stake, &BTreeSet::new())
    }

    fn empty_share_without(&self, stake: &Stake, cut_off: &BTreeSet<PeerKey>) -> f64 {
        let own = &self.brokers[&stake.broker];
        let votes = |voter: &Peer| {
            let answer = self.answers.get(&voter.key);
            match own.find(&voter.key).and_then(|(id, _)| own.entry(id)) {
                Some(entry) => matches!(entry.presence, Presence::Present(_)) && answer != Some(&false),
                // It is about to replace a voter, so the registry has no word of it.
                None => answer == Some(&true),
            }
        };
        match stake.is_present() {
            true => {
                stake.voters.iter().filter(|it| !votes(it) || cut_off.contains(&it.key)).count() as f64
                    / stake.voters.len() as f64
            }
            false => 1.0,
        }
    }
}

/// The brokers that would have empty seats, each with how many in an average round.
struct EmptySeats(BTreeMap<BrokerId, f64>);

impl EmptySeats {
    fn of(line: &[Stake], empty_share: impl Fn(&Stake) -> f64) -> Self {
        let drawn: f64 = line.iter().map(|it| f64::from(it.stake)).sum();
        let seats = |it: &Stake| (it.broker, empty_share(it) * f64::from(it.stake) * SEATS as f64 / drawn);
        Self(line.iter().map(seats).filter(|(_, seats)| *seats > 0.0).collect())
    }

    fn mean(&self) -> f64 {
        self.0.values().sum()
    }

    /// One round with no quorum stops the log, and the seat at either end of a broker's part of the line may fall to that
    /// broker. Among hundreds of small brokers, that never happens to all at once.
    fn most(&self) -> f64 {
        let variance: f64 = self.0.values().map(|seats| seats.min(1.0)).sum();
        let surely: f64 = self.0.values().map(|seats| seats.ceil() + 1.0).sum();
        surely.min(self.mean() + DEVIATIONS * variance.sqrt())
    }

    fn adds_to(&self, before: &Self) -> bool {
        self.0.iter().any(|(broker, seats)| before.0.get(broker).is_none_or(|had| had < seats))
    }

    fn loses_quorum_of(&self, before: &Self) -> bool {
        before.mean() <= SPARE_SEATS && before.mean() < self.mean() && self.most() > SPARE_SEATS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_change_that_loses_a_quorum_which_exists_is_refused() {
        let empty = |seats: &[f64]| EmptySeats((0..).map(BrokerId).zip(seats.iter().copied()).collect());
        let is_refused = |before: &[f64], after: &[f64]| empty(after).loses_quorum_of(&empty(before));
        assert!(is_refused(&[50.0], &[66.7]) && is_refused(&[], &[33.0, 33.0]));
        assert!(is_refused(&[65.5], &[80.0]), "a quorum that is only likely is lost too");
        assert!(!is_refused(&[], &[50.0]));
        assert!(!is_refused(&[100.0], &[120.0]), "there was none to lose");
        assert!(!is_refused(&[66.0], &[65.5]), "the change helps");
        assert!(!is_refused(&[0.1; 99], &[0.1; 100]), "a twentieth of a large federation is away");
    }
}
