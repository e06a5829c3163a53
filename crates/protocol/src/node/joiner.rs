//! Catching up from far behind, without the headers in between.
//!
//! Each stride asks a few peers for landmarks and takes the furthest that is proved. It then fetches the next
//! epoch's roster and that epoch's last header, and moves the chain there, so an interrupted join resumes. Peers
//! that are asked for the large answers are asked one at a time, and a liar or a silent one costs one turn.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use proofs::pool::Pool;
use proofs::{CertifiedHeader, Contact, Height, PeerKey};

use super::{Context, Done, Finished};
use crate::effect::{Effect, Urgency};
use crate::message::{Advance, Answer, AskId, Cannot, Message, Question};
use crate::time::{Tick, ms};

pub const JOIN_ASK: AskId = AskId(4);
/// So many are asked for landmarks, since any one of them could hide the newest.
const GUIDES_ASKED: usize = 6;
const GUIDES_MAX: usize = 32;
const PATIENCE: Duration = ms(1000);
/// How long the others are waited for, once one has shown a landmark.
const STRAGGLER_WAIT: Duration = ms(100);
/// When no one had a landmark to show, strides go without asking for this long. Else one silent guide would hold up each.
const LANDMARKS_REST: Duration = ms(10_000);
/// A peer that has not got the next header may only be new itself. This many must say so.
const REFUSALS_MAX: u32 = 4;

#[derive(Default)]
pub struct Joiner {
    stride: Option<Stride>,
    /// The next to ask is first.
    guides: VecDeque<PeerKey>,
    refusals: u32,
    rest_until: Tick,
}

struct Stride {
    /// The furthest header that is trusted.
    anchor: CertifiedHeader,
    stage: Stage,
    until: Tick,
    misses: usize,
}

enum Stage {
    /// Who has been asked, who has yet to answer, and how many answers are being checked.
    Landmarks {
        asked: Vec<PeerKey>,
        awaited: Vec<PeerKey>,
        checking: usize,
    },
    Roster,
    Header(Arc<Pool>, Height),
}

impl Joiner {
    /// A newcomer looks for landmarks before it believes anything that old voting keys have signed.
    pub fn start(&mut self, cx: &mut Context) {
        let contacts = cx.me.options.contacts.clone();
        self.meet(cx, &contacts);
        let tip = cx.chain.tip().height;
        if !contacts.is_empty() && (tip == cx.federation().settings.origin || tip < cx.chain.floor) {
            self.set_out(cx);
        }
    }

    fn meet(&mut self, cx: &mut Context, contacts: &[Contact]) {
        for contact in contacts.iter().filter(|contact| contact.key != cx.me.key) {
            if !self.guides.contains(&contact.key) && self.guides.len() < GUIDES_MAX {
                // A guide's word must not displace an address that the log has proved.
                if !cx.chain.is_member(&contact.key) {
                    cx.out.push(Effect::Learn(contact.clone()));
                }
                self.guides.push_back(contact.key);
            }
        }
    }

    /// `from` did not send the next headers, because there are too many or because it lacks them.
    pub fn turned_away(&mut self, cx: &mut Context, from: PeerKey, is_far: bool) {
        if !cx.chain.was_turned_away(cx.now.tick, &from) {
            return self.refusals = 0;
        }
        self.refusals += 1;
        if self.stride.is_none() && (is_far || self.refusals >= REFUSALS_MAX) {
            (self.guides, self.refusals) = ([from].into(), 0);
            let contacts = cx.me.options.contacts.clone();
            self.meet(cx, &contacts);
            self.set_out(cx);
        }
    }

    fn set_out(&mut self, cx: &mut Context) {
        let stage = Stage::Landmarks { asked: Vec::new(), awaited: Vec::new(), checking: 0 };
        self.stride =
            Some(Stride { anchor: Self::trusted(cx), stage, until: cx.now.tick + PATIENCE, misses: 0 });
        cx.chain.is_joining = true;
    }

    pub fn hear(&mut self, cx: &mut Context, from: PeerKey, advance: Option<Box<Advance>>, answer: Answer) {
        let Some(stride) = &mut self.stride else { return };
        match (&mut stride.stage, answer) {
            (Stage::Landmarks { awaited, checking, .. }, answer) if awaited.contains(&from) => {
                awaited.retain(|other| *other != from);
                let Answer::Landmark { route, members } = answer else { return };
                if let Some((route, leaf)) = route.map(|found| *found) {
                    let (genesis, trusted) = (cx.me.genesis.clone(), Self::trusted(cx));
                    *checking += 1;
                    cx.out.work(Urgency::Now, move || {
                        Done(Finished::Landmark(from, route.verify(&genesis, &trusted, leaf).ok()))
                    });
                }
                self.meet(cx, &members);
            }
            (Stage::Landmarks { .. }, _) | (_, Answer::Landmark { .. }) => {}
            _ if self.guides.front() != Some(&from) => {}
            (Stage::Roster, Answer::Roster(roster)) => {
                match Pool::verify(cx.federation(), *roster, &stride.anchor) {
                    Ok(pool) => self.seek_header(cx, pool, None),
                    Err(_) => self.miss(cx),
                }
            }
            (Stage::Header(pool, sought), Answer::Cannot(Cannot::Behind(last))) if last < *sought => {
                let pool = pool.clone();
                if last > stride.anchor.height {
                    self.seek_header(cx, pool, Some(last))
                } else {
                    self.miss(cx)
                }
            }
            (Stage::Header(pool, sought), Answer::Header) => {
                let header = advance.and_then(|advance| advance.header.verify(pool).ok());
                let Some(header) = header.filter(|header| header.height == *sought) else {
                    return self.miss(cx);
                };
                let is_closing = header.height == cx.federation().settings.closing(header.epoch);
                cx.chain.leap(cx.now.tick, stride.anchor.clone(), pool.clone(), header, cx.out);
                stride.anchor = cx.chain.tip().clone();
                match is_closing {
                    true if cx.now.tick < self.rest_until => self.walk_on(cx),
                    true => self.set_out(cx),
                    false => self.arrive(cx),
                }
            }
            _ => self.miss(cx),
        }
    }

    /// What landmarks are checked against.
    fn trusted(cx: &Context) -> CertifiedHeader {
        let tip = cx.chain.tip();
        cx.me.options.pin.as_ref().filter(|pin| pin.height > tip.height).unwrap_or(tip).clone()
    }

    pub fn checked(&mut self, cx: &Context, from: PeerKey, landmark: Option<CertifiedHeader>) {
        let Some(Stride { stage: Stage::Landmarks { checking, .. }, anchor, until, .. }) = &mut self.stride
        else {
            return;
        };
        *checking = checking.saturating_sub(1);
        if landmark.as_ref().is_none_or(|landmark| landmark.height > anchor.height) {
            self.guides.retain(|guide| *guide != from);
        }
        if let Some(landmark) = landmark.filter(|landmark| landmark.height > anchor.height) {
            (*anchor, *until) = (landmark, (*until).min(cx.now.tick + STRAGGLER_WAIT));
            self.guides.push_front(from);
        }
    }

    pub fn link_down(&mut self, cx: &mut Context, peer: PeerKey) {
        self.hear(cx, peer, None, Answer::Cannot(Cannot::NotHeld));
    }

    pub fn advance(&mut self, cx: &mut Context) {
        let Some(stride) = &mut self.stride else { return };
        let is_late = cx.is_time(stride.until);
        let Stage::Landmarks { asked, awaited, checking } = &mut stride.stage else {
            return if is_late {
                self.miss(cx)
            };
        };
        let unasked = self.guides.iter().copied().filter(|guide| !asked.contains(guide));
        let unasked: Vec<_> = unasked.take(GUIDES_ASKED - asked.len()).collect();
        asked.extend(&unasked);
        awaited.extend(&unasked);
        let (known, from) = (cx.chain.tip().height, Self::trusted(cx).height);
        cx.out.send_all(unasked, Message::Ask { id: JOIN_ASK, known, question: Question::Landmark { from } });
        if *checking == 0 && (is_late || awaited.is_empty()) {
            // Those who have just been silent are asked last.
            self.guides.make_contiguous().sort_by_key(|guide| awaited.contains(guide));
            let is_fruitless = stride.anchor.height <= cx.chain.tip().height;
            self.rest_until = cx.now.tick + if is_fruitless { LANDMARKS_REST } else { Duration::ZERO };
            self.walk_on(cx);
        }
    }

    /// Makes for the end of the epoch after the anchor.
    fn walk_on(&mut self, cx: &mut Context) {
        let Some(stride) = &mut self.stride else { return };
        stride.misses = 0;
        let epoch = cx.federation().settings.epoch_of(stride.anchor.height.next());
        match cx.chain.pool(epoch).filter(|_| stride.anchor.id() == cx.chain.tip().id()) {
            Some(pool) => self.seek_header(cx, pool.clone(), None),
            None => self.enter(cx, Stage::Roster),
        }
    }

    fn seek_header(&mut self, cx: &mut Context, pool: Arc<Pool>, height: Option<Height>) {
        let height = height.unwrap_or(cx.federation().settings.closing(pool.epoch()));
        self.enter(cx, Stage::Header(pool, height));
    }

    fn enter(&mut self, cx: &mut Context, stage: Stage) {
        let Some(stride) = &mut self.stride else { return };
        let question = match stage {
            Stage::Header(_, height) => Question::Header(height),
            _ => Question::Roster(stride.anchor.epoch.next()),
        };
        (stride.stage, stride.until) = (stage, cx.wake_by(cx.now.tick + PATIENCE));
        let ask = Message::Ask { id: JOIN_ASK, known: stride.anchor.height, question };
        cx.out.send_all(self.guides.front().copied(), ask);
    }

    /// Turns to the next guide or, once all have failed, back to following header by header.
    fn miss(&mut self, cx: &mut Context) {
        let Some(stride) = &mut self.stride else { return };
        stride.misses += 1;
        if stride.misses >= self.guides.len().min(GUIDES_ASKED) {
            return self.arrive(cx);
        }
        self.guides.rotate_left(1);
        match &stride.stage {
            Stage::Header(pool, _) => {
                let pool = pool.clone();
                self.seek_header(cx, pool, None);
            }
            _ => self.enter(cx, Stage::Roster),
        }
    }

    fn arrive(&mut self, cx: &mut Context) {
        (self.stride, cx.chain.is_joining) = (None, false);
    }
}
