//! A carrier is the member that a keeper hands a fold to. It has seats check the witness, and gives a leader their
//! signatures as a [`FoldCertificate`].
//!
//! No booking waits for a fold, so a carrier asks few seats at first, sends at a gentle pace, and counts its patience
//! in rounds. If it fails, another of the shard's keepers steps in with another carrier.
//!
//! A large witness may take longer to arrive than a signature is good for. So a seat that has been sent it is asked
//! again by a short message, and is sent another copy ever more seldom.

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
use crate::consensus::{Pacemaker, ROUNDS_AHEAD, Schedule};
use crate::ledger::{FOLD_CERTIFICATE_ROUNDS, FoldCertificate, State};
use crate::runtime::{Context, Tick, ms};
use crate::wire::SeatMessage;

/// Each seat that is asked costs a copy of the witness and a check, so only three are spare at first.
const FIRST_SEATS: usize = ONE_HONEST + 3;
/// At most this many more are asked each time that [`PATIENCE_ROUNDS`] pass with too few signatures.
const MORE_SEATS: usize = 40;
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
/// A carrier that holds this much takes no more folds.
const BYTES_MAX: usize = 64 << 20;

/// How many seats to have asked in all, once `asked` have given too few signatures.
///
/// Only the second try is fitted to what is lacking, or a row of faulty seats could take up a try for every few.
fn seats_to_ask(asked: usize, signed: usize) -> usize {
    let more = match asked {
        0 => FIRST_SEATS,
        FIRST_SEATS => MORE_SEATS.min(ONE_HONEST.saturating_sub(signed) * 5 / 4 + 3),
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
        if !self.has(fold.shard)
            && self.carried.values().map(|each| each.fold.memory_bytes()).sum::<usize>() < BYTES_MAX
        {
            self.carried.insert(fold.shard, Carried::new(schedule, fold, result));
            self.looked_in = None;
        }
    }

    pub fn handle_attestation(&mut self, from: MemberId, round: Round, shard: Shard, signature: Signature) {
        if let Some(carried) = self.carried.get_mut(&shard).filter(|each| each.committee.round() == round)
            && carried.sign(from, signature)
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
        let is_due = round >= self.next_try && self.unsent.is_empty();
        let is_stale = pool.epoch() != self.committee.pool().epoch()
            || round.plus(ROUNDS_AHEAD).since(self.committee.round()) > FOLD_CERTIFICATE_ROUNDS;
        if is_stale || is_due && self.certificate.is_none() && self.asked == SEATS {
            *self = Self {
                shown: std::mem::take(&mut self.shown),
                ..Self::new(schedule, self.fold.clone(), self.result)
            };
        } else if !is_due {
            return;
        }
        if self.certificate.is_none() {
            self.ask(cx, schedule);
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
            self.sign(me, cx.me.secret.sign(&digest));
        }
    }
}
