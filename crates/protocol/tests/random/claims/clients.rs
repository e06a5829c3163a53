//! What clients and the owner send, honestly or not.

use std::collections::{BTreeMap, BTreeSet};

use fixtures::claims::{amending, amendment, area, dock, page, take, taking, wish};
use proofs::claims::{
    Amendment, Area, Asked, Attempt, Change, Claim, Claims, Edit, Hold, Kind, Name, Old, Party, Position,
    Tag, Take, Target, Wish,
};
use proofs::codec::List;
use proofs::registry::Action;
use proofs::{BrokerId, Time};

use super::{Cell, HONEST, LIARS, MINUTES, OWNER, Request, Sent, Told, World, cells, covered, live};

#[derive(Clone, Copy, PartialEq)]
enum Verb {
    Move,
    Confirm,
    Cancel,
    Release,
    Evict,
}

fn amend(claim: &Claim, edit: Edit) -> Amendment {
    let (page, _) = claim.area.span.pages().next().unwrap();
    Amendment { page, ..amendment(claim.holder.0, claim.target, edit) }
}

impl World {
    fn tag(&mut self) -> Tag {
        Tag(std::array::from_fn(|_| 1 + self.dice.below(255) as u8))
    }

    fn minute(&mut self) -> u32 {
        self.dice.pick(&Vec::from_iter(MINUTES))
    }

    fn wish(&mut self) -> Wish {
        let (start, minutes) = (self.minute(), 1 + self.dice.below(4) as u32);
        let lanes = self.dice.pick(&[
            &[0][..],
            &[1],
            &[2],
            &[0, 1],
            &[2, 0],
            &[1, 2],
            &[0, 1, 2],
            &[1, 0, 2],
            &[2, 1, 0],
        ]);
        let count = self.dice.pick(&[1, 1, 2]).min(lanes.len());
        wish(start..MINUTES.end.min(start + minutes), lanes.iter().copied(), count)
    }

    fn hold(&mut self) -> Option<Hold> {
        let turn_ms = if self.is_flood() { 3200 } else { 200 };
        let lapse = Time(self.now.time().0 + turn_ms * (2 + self.dice.below(7)));
        Some(Hold { lapse, confirmer: self.dice.pick(&[Party::Holder, Party::Owner]) })
            .filter(|_| self.dice.below(5) < 2)
    }

    /// A turn that a client may have read at.
    fn stale(&mut self) -> usize {
        (self.past.len() - 1).saturating_sub(self.dice.pick(&[0, 0, 1, 2, 3, 4, 6]))
    }

    fn send(&self, signer: u32, read: usize, steps: &str, claims: Claims) -> Sent {
        let draft = self.log.draft(signer, steps).claiming(claims).read_at(self.past[read].tip.id.height.0);
        Sent { draft, signer, is_honest: true, told: None, ranks: None }
    }

    /// Whether all of these rows are sure to count.
    fn has_room(&self, signer: u32, read: usize, claims: &Claims) -> bool {
        let (sheets, signer) = (self.sheets(&self.past[read].entries), BrokerId(signer));
        let wished = claims.takes.iter().flat_map(|take| &take.wishes).flat_map(|wish| wish.span().pages());
        let amended = claims.amendments.iter().filter(|each| each.change != Change::Evict);
        (wished.map(|(page, _)| (page, signer, Party::Holder)))
            .chain(amended.map(|each| (each.page, each.holder, each.party(signer))))
            .all(|(at, holder, party)| sheets[usize::from(at != page(0))].has_room(holder, party))
    }

    pub fn book_old_cells(&mut self) {
        for lane in 0..3 {
            let (holder, tag, minute) = (self.dice.pick(&HONEST), self.tag(), self.minute());
            self.old.push(Old {
                holder: BrokerId(holder),
                tag,
                area: area(minute..minute + 1, [lane]),
                is_inherited: false,
            });
            self.now
                .told
                .insert(tag, Told { holder, hold: None, cells: [((minute, lane), Target::Old(tag))].into() });
        }
    }

    fn attempt(&mut self, tag: Tag, Request { holder, hold, wishes, fresh, .. }: Request) -> Option<Sent> {
        let (read, record) =
            (self.stale().max(fresh.unwrap_or(0)), format!("@b{holder}/{:x?}", tag.0).replace(' ', ""));
        if self.past[read].rows.iter().any(|row| row.key.as_str() == record) {
            return None;
        }
        let attempt = fresh.map_or(Attempt::First, |_| Attempt::Fresh);
        let Asked { wishes, ranks, guards } =
            Asked::new(&dock(), &wishes, &self.views(&self.past[read]), attempt);
        let takes = (!wishes.is_empty()).then(|| Take { tag, hold, ..take(wishes) });
        let claims = Claims { guards: List::first_of(guards), ..taking(takes) };
        let (told, ranks) = (Some((tag, Told { holder, hold, cells: BTreeMap::new() })), Some(ranks));
        (self.has_room(holder, read, &claims)).then(|| Sent {
            told,
            ranks,
            ..self.send(holder, read, &format!("{record}:=done"), claims)
        })
    }

    /// An honest change to an appointment, or an honest owner's to any claim. Any of a broker's gateways may make one.
    fn change(&mut self, verb: Verb) -> Option<Sent> {
        let (read, is_owners) = (self.stale(), matches!(verb, Verb::Release | Verb::Evict));
        let views = self.views(&self.past[read]);
        let tags =
            Vec::from_iter(live(&views).map(|it| it.tag).filter(|tag| is_owners || *tag != Tag::default()));
        let tag = tags.first().map(|_| self.dice.pick(&tags))?;
        let parts = live(&views).filter(|claim| claim.tag == tag);
        let one = parts.clone().min_by_key(|part| part.hold.map_or(Time(u64::MAX), |hold| hold.lapse))?;
        if is_owners {
            let release = Amendment { is_guarded: false, ..amend(one, Edit::Release(None)) };
            let claims = amending([if verb == Verb::Evict {
                Amendment { change: Change::Evict, ..release }
            } else {
                release
            }]);
            return self.has_room(OWNER, read, &claims).then(|| self.send(OWNER, read, "", claims));
        }

        let has = covered(parts.clone());
        let goal = match verb {
            Verb::Move => {
                Some(self.goal(&has)).filter(|goal| (goal - &has).is_disjoint(&covered(live(&views))))
            }
            Verb::Cancel => Some(BTreeSet::new()),
            _ => None,
        };
        let (goal, holder, hold) = (goal.unwrap_or(has.clone()), one.holder.0, one.hold);
        let (mut amendments, mut kept) = (Vec::new(), BTreeMap::new());
        for part in parts {
            let (stays, goes): (Vec<_>, Vec<_>) =
                cells(&part.live).into_iter().partition(|cell| goal.contains(cell));
            let edits = match verb {
                Verb::Confirm => vec![Edit::Confirm],
                _ if stays.is_empty() => vec![Edit::Release(None)],
                _ if goes.is_empty() => vec![Edit::Note(List::default())],
                _ => goes.iter().map(|&(at, lane)| Edit::Release(Some(area(at..at + 1, [lane])))).collect(),
            };
            amendments.extend(edits.into_iter().map(|edit| amend(part, edit)));
            kept.extend(stays.into_iter().map(|cell| (cell, part.target)));
        }
        let takes = goal.difference(&has).map(|&(at, lane)| Take {
            tag,
            hold,
            ..take([wish(at..at + 1, [lane], 1)])
        });
        let claims = Claims {
            takes: List::first_of(takes),
            deadline: hold.map(|it| it.lapse),
            ..amending(amendments)
        };
        let is_approval = verb == Verb::Confirm && hold.is_some_and(|hold| hold.confirmer == Party::Owner);
        let signer = if is_approval { OWNER } else { holder };
        let told = Some((tag, Told { holder, hold: hold.filter(|_| verb != Verb::Confirm), cells: kept }));
        (verb == Verb::Cancel || self.has_room(signer, read, &claims))
            .then(|| Sent { told, ..self.send(signer, read, "", claims) })
    }

    /// Where an appointment that `has` some cells is moved to: nearby, or anywhere.
    fn goal(&mut self, has: &BTreeSet<Cell>) -> BTreeSet<Cell> {
        let (&(start, lane), anywhere) = (has.first().unwrap(), self.wish());
        let near = MINUTES.start.max(start - 1 + self.dice.below(3) as u32)..MINUTES.end.min(start + 3);
        if self.dice.one_in(2) && !near.is_empty() {
            return cells([&area(near, [lane])]);
        }
        cells([&Area {
            span: anywhere.span(),
            lanes: anywhere.lanes().iter().take(anywhere.count()).collect(),
        }])
    }

    /// A blind take, or any amendment to any claim, even one that is not yet made.
    fn lie(&mut self, liar: u32) -> Sent {
        let claims = if self.dice.below(10) < 3 {
            let hold = self.hold();
            taking((0..=self.dice.below(2)).map(|_| Take { hold, ..take([self.wish(), self.wish()]) }))
        } else {
            let (generation, height) =
                (self.log.genesis.federation().generation.0, self.log.tip.id.height.next());
            let guess =
                Target::Claim(Position { generation, height, index: self.dice.below(3) as u32, row: 0 });
            let guess = Amendment {
                page: page(self.dice.below(2) as u32),
                ..amendment(self.dice.pick(&HONEST), guess, Edit::Confirm)
            };
            let views = self.views(&self.now);
            // A flooder amends only its own.
            let made = views.iter().flat_map(|view| view.claims().iter().rev().take(6));
            let made = made.filter(|claim| !self.is_flood() || liar == OWNER || claim.holder.0 == liar);
            let all = Vec::from_iter(made.map(|claim| amend(claim, Edit::Confirm)).chain(vec![guess; 3]));
            let (one, some) = (self.dice.pick(&all), self.wish());
            let part = Edit::Release(Some(Area { span: some.span(), lanes: some.lanes().clone() }));
            let edit = self.dice.pick(&[
                Edit::Release(None),
                part,
                Edit::Confirm,
                Edit::Confirm,
                Edit::Note(List::default()),
            ]);
            let change = match one.change {
                Change::Of(target, _) if !self.dice.one_in(if self.is_flood() { 30 } else { 6 }) => {
                    Change::Of(target, edit)
                }
                _ => Change::Evict,
            };
            amending([Amendment { change, is_guarded: false, ..one }])
        };
        let read = self.stale();
        Sent { is_honest: false, ..self.send(liar, read, "", claims) }
    }

    /// Brokers race for a few names, with proofs of any age.
    fn deed(&mut self) -> Sent {
        let name = Name::new(Kind::Facility, &format!("dock {}", self.past.len() / 8)).unwrap();
        let broker = self.dice.below(6) as u32;
        self.deeds.push((broker, self.log.deed(broker, &name)));
        let (signer, mut draft) = self.dice.pick(&self.deeds[self.deeds.len().saturating_sub(3)..]);
        draft.offer.nonce = self.log.draft(0, "").offer.nonce;
        Sent { draft, ..self.send(signer, 0, "", Claims::default()) }
    }

    fn bar(&mut self) -> Sent {
        let barred = self.log.tip.registry.account(dock().owner).unwrap().barred.first().copied();
        let broker = barred.unwrap_or(BrokerId(self.dice.pick(&[&HONEST[..], &LIARS].concat())));
        let mut draft = self.log.draft(OWNER, "");
        draft.offer.action = Some(Action::Bar { broker, is_barred: barred.is_none() }.into());
        Sent { draft, ..self.send(OWNER, 0, "", Claims::default()) }
    }

    pub fn traffic(&mut self) -> Vec<Sent> {
        let (tag, holder, hold) = (self.tag(), self.dice.pick(&HONEST), self.hold());
        let wishes = (0..=self.dice.below(4)).map(|_| self.wish()).collect();
        let (true_answers, fresh, is_answered) = Default::default();
        let (time, dice) = (self.now.time(), &mut self.dice);
        self.now.requests.retain(|_, it| {
            it.hold.is_none_or(|hold| time < hold.lapse) && !(it.is_answered && dice.one_in(3))
        });
        self.now.requests.insert(tag, Request { holder, hold, wishes, true_answers, fresh, is_answered });

        let mut sent = Vec::new();
        for (tag, request) in self.now.requests.clone() {
            (0..self.dice.pick(&[0, 0, 1, 1, 2]))
                .for_each(|_| sent.extend(self.attempt(tag, request.clone())));
        }
        for liar in self.liars.repeat(if self.is_flood() { 6 } else { 1 }) {
            sent.extend(self.dice.one_in(2).then(|| self.lie(liar)));
        }
        for (verb, odds) in
            [(Verb::Move, 2), (Verb::Confirm, 2), (Verb::Cancel, 3), (Verb::Release, 10), (Verb::Evict, 10)]
        {
            sent.extend(self.dice.one_in(odds).then(|| self.change(verb)).flatten());
        }
        (0..self.dice.pick(&[0, 0, 0, 1, 2])).for_each(|_| sent.push(self.deed()));
        sent.extend(self.dice.one_in(8).then(|| self.bar()));
        sent
    }
}
