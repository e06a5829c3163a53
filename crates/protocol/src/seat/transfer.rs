//! Fetching a snapshot a part at a time. No part is asked for until a certified header vouches for the first.
//!
//! However late an answer is, it counts, and nothing that has come is thrown away. So no link is too slow.

use std::collections::BTreeMap;
use std::time::Duration;

use proofs::{Height, PeerKey};

use super::Host;
use crate::ledger::{Gap, Patch, State, StateTransfer};
use crate::runtime::{Context, Tick, ms};
use crate::wire::SeatMessage;

/// The longest that a member gets to send a part before another is asked too.
const PATIENCE_MAX: Duration = ms(30_000);

#[derive(Default)]
pub struct Transfer {
    /// A snapshot that waits for the chain to have its header, who sent it, and how long it took to come.
    unchecked: Option<(Box<StateTransfer>, Option<PeerKey>, Duration)>,
    checked: Option<Checked>,
    /// Members that have not answered, and when each was last asked. A question is good for one answer.
    awaited: BTreeMap<(PeerKey, Answer), Tick>,
    /// How long the last part took to come.
    pace: Duration,
    /// The members that have sent a true snapshot or part, each once, and the latest last.
    sources: Vec<PeerKey>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Answer {
    Snapshot,
    Part,
}

/// A true snapshot, and what it still lacks.
struct Checked {
    snapshot: Box<StateTransfer>,
    gap: Option<Gap>,
    grew_at: Tick,
    /// Whether it may be too old for anyone to have the rest, so that a fresh one is asked for.
    is_stale: bool,
}

impl Transfer {
    /// Takes a snapshot from our own WAL.
    pub fn recover(&mut self, snapshot: Box<StateTransfer>) {
        self.unchecked = Some((snapshot, None, Duration::ZERO));
    }

    pub fn handle_snapshot(
        &mut self,
        cx: &mut Context<impl Host>,
        from: PeerKey,
        snapshot: Box<StateTransfer>,
    ) {
        let Some(asked_at) = self.awaited.remove(&(from, Answer::Snapshot)) else { return };
        if snapshot.height() > cx.chain.tip().height {
            cx.catch_up(from);
        }
        self.unchecked = Some((snapshot, Some(from), cx.now.tick.since(asked_at)));
    }

    /// Returns whether `part` filled some of the gap.
    pub fn handle_part(&mut self, now: Tick, from: PeerKey, part: &Patch) -> bool {
        let is_awaited = self.awaited.contains_key(&(from, Answer::Part));
        let Some(checked) = self.checked.as_mut().filter(|_| is_awaited) else { return false };
        checked.snapshot.fill(part);
        let has_grown = std::mem::replace(&mut checked.gap, checked.snapshot.gap()) != checked.gap;
        if has_grown {
            self.awaited.remove(&(from, Answer::Part));
            self.pace = now.since(std::mem::replace(&mut checked.grew_at, now));
            self.note_source(from);
        }
        has_grown
    }

    fn note_source(&mut self, member: PeerKey) {
        self.sources.retain(|source| *source != member);
        self.sources.push(member);
    }

    pub fn sources(&self) -> &[PeerKey] {
        &self.sources
    }

    /// The request for the next part, while a snapshot lacks any.
    pub fn request(&self) -> Option<SeatMessage> {
        let checked = self.checked.as_ref().filter(|checked| !checked.is_stale)?;
        Some(SeatMessage::WantRows(checked.snapshot.height(), checked.gap?))
    }

    /// The question for `member`: the next part, or else `steps`, which a snapshot may answer.
    pub fn ask(&mut self, now: Tick, member: PeerKey, steps: SeatMessage) -> SeatMessage {
        let request = self.request();
        self.awaited.insert((member, if request.is_some() { Answer::Part } else { Answer::Snapshot }), now);
        request.unwrap_or(steps)
    }

    /// How long to wait for an answer, if not for the `usual` time. To ask sooner would fill a slow link with copies.
    pub fn patience(&self, usual: Duration) -> Duration {
        (self.pace * 3 / 2).max(usual).min(PATIENCE_MAX)
    }

    /// Nothing is missing, so no answer is of any use.
    pub fn stop_waiting(&mut self) {
        self.awaited.clear();
        self.sources.clear();
        self.pace = Duration::ZERO;
    }

    /// Forgets the snapshot being fetched, unless it is of a block after `height`.
    pub fn forget_through(&mut self, height: Height) {
        if self.checked.take_if(|checked| checked.snapshot.height() <= height).is_some() {
            self.stop_waiting();
        }
    }

    /// Asks for no more parts until a fresh snapshot has come.
    pub fn give_up(&mut self) {
        self.checked.iter_mut().for_each(|checked| checked.is_stale = true);
    }

    /// Checks a snapshot whose header has come. Returns whether its other parts should now be fetched.
    pub fn check(&mut self, cx: &Context<impl Host>, tip: &State) -> bool {
        let Some((mut snapshot, source, took)) =
            self.unchecked.take_if(|(each, ..)| each.height() <= cx.chain.tip().height)
        else {
            return false;
        };
        let header = cx.chain.header(snapshot.height());
        if !header.is_some_and(|header| header.height > tip.id.height && snapshot.is_of(&header)) {
            return false;
        }
        snapshot.fill_from(tip);
        if let Some(earlier) = &self.checked {
            snapshot.carry_over(&earlier.snapshot);
            // The newest wins, so a liar who answers first cannot hold us to one that no one else can finish.
            let (height, held) = (snapshot.height(), earlier.snapshot.height());
            if snapshot.gap().is_some() && (height < held || height == held && !earlier.is_stale) {
                return false;
            }
        }
        let gap = snapshot.gap();
        self.pace = self.pace.max(took);
        source.into_iter().for_each(|source| self.note_source(source));
        let grew_at = self.checked.as_ref().map_or(cx.now.tick, |earlier| earlier.grew_at);
        self.checked = Some(Checked { snapshot, gap, grew_at, is_stale: false });
        gap.is_some()
    }

    /// The state, once all of it has come.
    pub fn finish(&mut self, cx: &Context<impl Host>) -> Option<State> {
        let Checked { snapshot, .. } = self.checked.take_if(|checked| checked.gap.is_none())?;
        self.stop_waiting();
        let header = cx.chain.header(snapshot.height())?;
        snapshot.verify(cx.federation(), &header).ok()
    }
}
