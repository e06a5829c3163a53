//! A carrier is the member that a keeper hands a fold to. It has seats check the witness, and gives a leader their
//! signatures as a [`FoldCertificate`].
//!
//! No booking waits for a fold, so a carrier asks few seats at first, sends at a gentle pace, and counts its patience
//! in rounds. If it fails, another of the shard's keepers steps in with another carrier.
//!
//! A large witness may take longer to arrive than a signature is good for. So a seat that has been sent it is asked
//! again by a short message, and is sent another copy ever more seldom.
//!
//! Where one copy takes seconds, one carrier's copies would take longer than the shard has room for. Such a fold is *relayed*:
//! each seat that gets it carries it too, and each sends one copy at a time, so its holders double with every copy's time. A copy cannot be taken
//! back from a link, so a carrier first *probes* with two copies of a large fold, and sends the rest once a seat has signed in time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use proofs::codec::{List, encoded_len};
use proofs::committee::Committee;
use proofs::compressed_fold::CompressedFold;
use proofs::fold::FoldResult;
use proofs::identity::{Signature, all_signed};
use proofs::pool::MemberId;
use proofs::seats::{ONE_HONEST, SEATS, Seats};
use proofs::{PeerKey, Round, Shard};

use super::Host;
use crate::consensus::{BLOCK_GAP, Pacemaker, ROUNDS_AHEAD, Schedule};
use crate::ledger::{FOLD_CERTIFICATE_ROUNDS, FoldCertificate, State};
use crate::runtime::{Context, Tick, ms};
use crate::wire::SeatMessage;

/// Each seat that is asked costs a copy of the witness and a check, so only three are spare at first.
const FIRST_SEATS: usize = ONE_HONEST + 3;
/// At most this many more are asked each time that [`PATIENCE_ROUNDS`] pass with too few signatures.
const MORE_SEATS: usize = 40;
/// From here, one try of [`MORE_SEATS`] passes any row of faulty seats.
const LAST_TRY_FROM: usize = 2 * ONE_HONEST - 1 - MORE_SEATS;
const PATIENCE_ROUNDS: u32 = 3;
/// All at once, a fold's copies are megabytes, and this machine's votes and shreds would wait behind them.
const BYTES_A_SECOND: f64 = 32e6;
/// However large a witness is, its shard must not wait longer than this for each copy.
const COPY_TIME_MAX: Duration = ms(100);
/// A copy is given as long as it would take at this rate, before another is sent.
pub const SLOW_BYTES_A_SECOND: usize = 250_000;
/// Copies go this much time's worth together, so that each is not encoded and woken for alone.
const BURST: Duration = ms(20);
const DOUBLINGS_MAX: u32 = 4;
/// A fold is relayed if it has this many bytes, and one copy takes this many rounds.
const RELAYED_BYTES_MIN: usize = 256 << 10;
const RELAYED_ROUNDS_MIN: u32 = 16;
/// How often the carrier of a relayed fold asks which seats have it.
const POLL_ROUNDS: u32 = 6;
const PROBE_COPIES: usize = 2;
const RELAY_WAIT_MAX: Duration = ms(60_000);
/// A carrier that holds this much takes no more folds.
const BYTES_MAX: usize = 64 << 20;

/// How many seats to have asked in all, once `asked` have given too few signatures.
///
/// Only the second try is fitted closely to what is lacking, or a row of faulty seats could take up a try for every few.
/// The third goes far enough for the fourth to be the last.
fn seats_to_ask(asked: usize, signed: usize) -> usize {
    let fitted = MORE_SEATS.min(ONE_HONEST.saturating_sub(signed) * 5 / 4 + 3);
    let more = match asked {
        0 => FIRST_SEATS,
        FIRST_SEATS => fitted,
        _ if asked < LAST_TRY_FROM => fitted.max(LAST_TRY_FROM - asked),
        _ => MORE_SEATS,
    };
    SEATS.min(asked + more)
}

struct Carried {
    fold: Arc<CompressedFold>,
    bytes: usize,
    result: FoldResult,
    /// Whose signatures are sought.
    committee: Committee,
    /// How many of its seats have been asked, and the holders that have yet to be sent the witness.
    asked: usize,
    unsent: Vec<MemberId>,
    /// How many copies each member has been given, for any round, and when it may be given the next.
    shown: BTreeMap<PeerKey, (u32, Tick)>,
    signatures: BTreeMap<MemberId, Signature>,
    /// The signers whose signatures are known to be good.
    sound: BTreeSet<MemberId>,
    /// Everyone who has answered, so that no one's signature is checked twice.
    answered: Seats,
    certificate: Option<FoldCertificate>,
    /// The round in which to ask more seats, or to give the certificate to another leader.
    next_try: Round,
    probe: Option<Probe>,
    relay: Option<Repeater>,
}

struct Probe {
    /// The last of those that were sent a copy, and the holders that wait for theirs.
    last: PeerKey,
    held_back: Vec<MemberId>,
}

#[derive(Clone, Copy)]
struct Repeater {
    /// About how long one copy takes.
    copy_time: Duration,
    /// Who is being sent a copy, and when the next may go though that one has not signed.
    awaited: Option<(PeerKey, Tick)>,
}

#[derive(Default)]
pub struct Carrier {
    carried: BTreeMap<Shard, Carried>,
    /// When the next copy of a witness may be sent.
    send_at: Tick,
    /// The round in which `carried` was last looked through, unless something has happened since.
    looked_in: Option<(proofs::Epoch, Round)>,
}

impl Carrier {
    pub fn is_idle(&self) -> bool {
        self.carried.is_empty()
    }

    pub fn has(&self, shard: Shard) -> bool {
        self.carried.contains_key(&shard)
    }

    /// Takes on a fold that we have checked ourselves.
    pub fn carry(&mut self, schedule: &Schedule, fold: Arc<CompressedFold>, result: FoldResult) {
        self.take_on(schedule, fold, result, None);
    }

    /// Whether a witness that was sent in `round`, and has just come, is to be relayed.
    pub fn would_relay(&self, schedule: &Schedule, round: Round, fold: &CompressedFold) -> bool {
        schedule.round().since(round) >= RELAYED_ROUNDS_MIN
            && !self.has(fold.shard)
            && encoded_len(fold) >= RELAYED_BYTES_MIN
    }

    /// Takes on such a fold, once we have checked it.
    pub fn relay(
        &mut self,
        schedule: &Schedule,
        round: Round,
        fold: Arc<CompressedFold>,
        result: FoldResult,
    ) {
        self.take_on(schedule, fold, result, Some(BLOCK_GAP * schedule.round().since(round)));
    }

    fn take_on(
        &mut self,
        schedule: &Schedule,
        fold: Arc<CompressedFold>,
        result: FoldResult,
        copy_time: Option<Duration>,
    ) {
        // A liar can name any round, and must not make us wait for a silent seat without end.
        let relay = copy_time.map(|time| Repeater { copy_time: time.min(RELAY_WAIT_MAX), awaited: None });
        if !self.has(fold.shard)
            && self.carried.values().map(|each| each.fold.memory_bytes()).sum::<usize>() < BYTES_MAX
        {
            self.carried.insert(fold.shard, Carried { relay, ..Carried::new(schedule, fold, result) });
            self.looked_in = None;
        }
    }

    pub fn handle_attestation(&mut self, from: MemberId, round: Round, shard: Shard, signature: Signature) {
        if let Some(carried) = self.carried.get_mut(&shard).filter(|each| each.committee.round() == round)
            && (carried.sign(from, signature) || carried.probe.is_some())
        {
            self.looked_in = None;
        }
    }

    pub fn advance(
        &mut self,
        cx: &mut Context<impl Host>,
        schedule: &Schedule,
        pacemaker: &Pacemaker,
        tip: &State,
    ) {
        let now = (schedule.pool().epoch(), schedule.round());
        if self.looked_in.replace(now) != Some(now) {
            self.carried.retain(|_, each| tip.table.accepts(&each.result));
            for carried in self.carried.values_mut() {
                carried.advance(cx, schedule, pacemaker);
            }
        }
        while let Some(carried) =
            self.carried.values_mut().filter(|each| !each.unsent.is_empty()).min_by_key(|each| each.bytes)
            && cx.is_time(self.send_at)
        {
            let each = Duration::from_secs_f64(carried.bytes as f64 / BYTES_A_SECOND).min(COPY_TIME_MAX);
            let count = (BURST.div_duration_f64(each) as usize).clamp(1, carried.unsent.len());
            let (pool, round) = (carried.committee.pool(), carried.committee.round());
            let witness = SeatMessage::Witness { epoch: pool.epoch(), round, fold: carried.fold.clone() };
            let to = Vec::from_iter(carried.unsent.drain(..count).map(|member| pool.key(member)));
            for member in &to {
                let (copies, again_at) = carried.shown.entry(*member).or_default();
                let slowly = Duration::from_secs_f64(carried.bytes as f64 / SLOW_BYTES_A_SECOND as f64);
                (*copies, *again_at) =
                    (*copies + 1, cx.now.tick + slowly * (1 << (*copies).min(DOUBLINGS_MAX)));
            }
            cx.out.send_all(to, witness);
            self.send_at = cx.now.tick + each * count as u32;
            carried.next_try = schedule.round().plus(PATIENCE_ROUNDS);
        }
    }
}

impl Carried {
    fn new(schedule: &Schedule, fold: Arc<CompressedFold>, result: FoldResult) -> Self {
        Self {
            bytes: encoded_len(&fold),
            fold,
            result,
            committee: schedule.committee.clone(),
            asked: 0,
            unsent: Vec::new(),
            shown: BTreeMap::new(),
            signatures: BTreeMap::new(),
            sound: BTreeSet::new(),
            answered: Seats::default(),
            certificate: None,
            next_try: Round(0),
            probe: None,
            relay: None,
        }
    }

    fn signed_seats(&self) -> usize {
        self.committee.holders().iter().filter(|holder| self.signatures.contains_key(holder)).count()
    }

    /// Takes a member's signature, and says whether that completes the certificate.
    fn sign(&mut self, member: MemberId, signature: Signature) -> bool {
        let seats = self.committee.seats_of(member);
        if self.certificate.is_some() || seats & self.answered == seats {
            return false;
        }
        self.answered |= seats;
        self.signatures.insert(member, signature);
        if self.signed_seats() < ONE_HONEST {
            return false;
        }
        let (pool, round) = (self.committee.pool(), self.committee.round());
        let signatures = List::new(self.signatures.clone().into_iter().collect());
        let signatures = signatures.expect("each signer has a seat, and one fewer had too few");
        let certificate = FoldCertificate { round, result: self.result, signatures };
        // Signatures are checked together, and one by one only once that has failed.
        if self.sound.is_empty() && certificate.claims(pool).is_some_and(|claims| all_signed(&claims)) {
            self.sound.extend(self.signatures.keys());
        }
        let digest = FoldCertificate::digest(pool, round, &self.result);
        self.signatures.retain(|member, signature| {
            self.sound.contains(member) || pool.key(*member).signed(&digest, signature)
        });
        self.sound.extend(self.signatures.keys());
        if self.signatures.len() == certificate.signatures.len() {
            (self.certificate, self.unsent, self.next_try) = (Some(certificate), Vec::new(), Round(0));
        }
        self.certificate.is_some()
    }

    fn advance(&mut self, cx: &mut Context<impl Host>, schedule: &Schedule, pacemaker: &Pacemaker) {
        let (pool, round) = (schedule.pool(), schedule.round());
        self.judge_probe(cx.now.tick, round);
        let is_due = round >= self.next_try && self.unsent.is_empty() && self.probe.is_none();
        let is_stale = pool.epoch() != self.committee.pool().epoch()
            || round.plus(ROUNDS_AHEAD).since(self.committee.round()) > FOLD_CERTIFICATE_ROUNDS;
        if is_stale || is_due && self.certificate.is_none() && self.asked == SEATS {
            *self = Self {
                shown: std::mem::take(&mut self.shown),
                relay: self.relay,
                ..Self::new(schedule, self.fold.clone(), self.result)
            };
        } else if !is_due {
            return;
        }
        match self.relay {
            _ if self.certificate.is_some() => {}
            Some(relay) => self.poll(cx, schedule, relay),
            None => self.ask(cx, schedule),
        }
        let has_missed = self.next_try > Round(0);
        // A certificate ends with its epoch, so the closing block is its last chance.
        let is_target = |ahead: &u32| {
            pacemaker.is_open(cx.now.tick, schedule.timing, *ahead, has_missed)
                || schedule.is_past_closing(round.plus(ahead + 1))
        };
        // A notarized block may have taken it, and not be certified yet.
        if let Some(certificate) = &self.certificate
            && schedule.parent.as_ref().is_none_or(|parent| parent.table.accepts(&self.result))
            && let Some(ahead) = (0..ROUNDS_AHEAD).find(is_target)
            && let Some(leader) = schedule.leader_of(round.plus(ahead))
        {
            let certificate = Box::new(certificate.clone());
            cx.out.send(pool.key(leader), SeatMessage::FoldCertificate { epoch: pool.epoch(), certificate });
            self.next_try = round.plus(ahead + 2);
        }
    }

    /// Sends the other copies if a seat has signed, or turns to relaying if none has in time.
    fn judge_probe(&mut self, now: Tick, round: Round) {
        let is_answered = self.signatures.len() > 1;
        let is_overdue = round.since(self.committee.round()) >= RELAYED_ROUNDS_MIN;
        match self.probe.take_if(|_| is_answered || is_overdue || self.certificate.is_some()) {
            _ if self.certificate.is_some() => {}
            Some(probe) if is_answered => self.unsent = probe.held_back,
            Some(Probe { last, .. }) => {
                self.relay =
                    Some(Repeater { copy_time: RELAY_WAIT_MAX, awaited: Some((last, now + RELAY_WAIT_MAX)) })
            }
            None => {}
        }
    }

    /// Asks every seat that has not signed, since another carrier may have reached it. One that did not answer last time is sent
    /// the next copy, once the last has arrived.
    fn poll(&mut self, cx: &mut Context<impl Host>, schedule: &Schedule, relay: Repeater) {
        let (pool, round, FoldResult { shard, to, .. }) =
            (self.committee.pool().clone(), self.committee.round(), self.result);
        let mut lacking = self.committee.members();
        lacking.retain(|each| *each != schedule.me && !self.signatures.contains_key(each));
        let keys = Vec::from_iter(lacking.iter().map(|each| pool.key(*each)));
        let is_sending = relay.awaited.is_some_and(|(key, until)| keys.contains(&key) && cx.now.tick < until);
        cx.out.send_all(
            keys,
            SeatMessage::WantAttestation { epoch: pool.epoch(), round, shard, to: to.height },
        );
        self.next_try = schedule.round().plus(POLL_ROUNDS);
        let copies = |each: &MemberId| self.shown.get(&pool.key(*each)).map(|(copies, _)| *copies);
        let fewest = lacking.iter().map(copies).min();
        lacking.retain(|each| Some(copies(each)) == fewest);
        if std::mem::replace(&mut self.asked, 1) == 0 {
            self.sign(schedule.me, cx.me.secret.sign(&FoldCertificate::digest(&pool, round, &self.result)));
        } else if !is_sending && let Some(&next) = cx.pick(&lacking) {
            self.relay =
                Some(Repeater { awaited: Some((pool.key(next), cx.now.tick + relay.copy_time)), ..relay });
            self.unsent = vec![next];
        }
    }

    /// Asks the next seats. They are neighbours, from our own on, so that in a small pool few members need check.
    fn ask(&mut self, cx: &mut Context<impl Host>, schedule: &Schedule) {
        let me = schedule.me;
        let (pool, own) = (self.committee.pool().clone(), self.committee.seats_of(me).iter().next());
        let digest = FoldCertificate::digest(&pool, self.committee.round(), &self.result);
        let first = own.unwrap_or(digest.number() as usize % SEATS);
        let asked = seats_to_ask(self.asked, self.signed_seats());
        let holders = |count| self.committee.holders_of((first..first + count).map(|seat| seat % SEATS));
        let before = holders(self.asked);
        self.unsent =
            holders(asked).into_iter().filter(|each| *each != me && !before.contains(each)).collect();
        let (epoch, round, FoldResult { shard, to, .. }) =
            (pool.epoch(), self.committee.round(), self.result);
        let shown = self.unsent.iter().map(|each| pool.key(*each)).filter(|key| self.shown.contains_key(key));
        let shown = Vec::from_iter(shown);
        if !shown.is_empty() {
            self.next_try = schedule.round().plus(PATIENCE_ROUNDS);
        }
        cx.out.send_all(shown, SeatMessage::WantAttestation { epoch, round, shard, to: to.height });
        self.unsent.retain(|each| self.shown.get(&pool.key(*each)).is_none_or(|(_, at)| *at <= cx.now.tick));
        if std::mem::replace(&mut self.asked, asked) == 0 {
            if self.bytes >= RELAYED_BYTES_MIN && self.unsent.len() > PROBE_COPIES {
                let held_back = self.unsent.split_off(PROBE_COPIES);
                self.probe = self.unsent.last().map(|last| Probe { last: pool.key(*last), held_back });
            }
            self.sign(me, cx.me.secret.sign(&digest));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_third_try_for_one_signature_is_small_and_yet_four_pass_any_row_of_faulty_seats() {
        assert_eq!(seats_to_ask(84, ONE_HONEST - 1), 93);
        for first in 0..ONE_HONEST {
            let signed = |asked: usize| (0..asked).filter(|seat| !(first..first + 66).contains(seat)).count();
            let asked = (0..4).fold(0, |asked, _| seats_to_ask(asked, signed(asked)));
            assert!(signed(asked) >= ONE_HONEST, "a row from seat {first}");
        }
    }
}
