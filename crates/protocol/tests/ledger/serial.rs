//! Random blocks that mix claims and plain keys get the verdicts of a model that runs one transaction at a time.

use std::collections::{BTreeMap, BTreeSet};

use fixtures::claims::{amending, dock, eviction, page, publishing, take, taking, wish};
use fixtures::{Dice, Log, found_on, part, settings};
use proofs::claims::{
    Amendment, Claims, Commit, Copies, Entry, Fact, Kind, Name, Publication, Resource, Stamp, Take,
};
use proofs::codec::List;
use proofs::outcome::Verdict;
use proofs::transaction::{Basis, BorrowedPart, Read, SignedTransaction};
use proofs::{BrokerId, Height, Key, Position, Protocol};

/// These look like the last words of other reserved keys.
const LABELS: [&str; 5] = ["ord", "plan", "deed", "st. paul", "a.h."];

fn any_resource(dice: &mut Dice) -> Resource {
    Resource { name: Name::new(Kind::Facility, LABELS[dice.below(5) as usize]).unwrap(), ..dock() }
}

fn any_key(dice: &mut Dice) -> String {
    format!("@b{}/{}/{}", dice.below(2), dice.below(3), dice.below(3))
}

/// A row that a transaction early in the next block may write.
fn coming_row(log: &Log, dice: &mut Dice) -> Key {
    let (claims, mut keys) = (any_claims(dice), Vec::new());
    let position = Position { height: log.tip.id.height.next(), index: dice.below(2) as u32 };
    let grants = claims.takes.iter().map(|_| proofs::claims::Award::new(0, 0)).collect();
    Commit { claims: &claims, grants, signer: BrokerId(0), position, stamp: stamp(log) }
        .rows(|key, _| keys.push(str::from_utf8(key).unwrap().parse().unwrap()));
    keys.swap_remove(dice.below(keys.len() as u64) as usize)
}

fn any_read(log: &Log, model: &Model, dice: &mut Dice) -> Read {
    let resource = any_resource(dice);
    match dice.below(14) {
        0 => Read::Key(resource.plan_key(None)),
        1 => Read::Key(resource.listing_key(None)),
        2 => Read::Key(resource.name.deed_key()),
        3 => Read::Key(resource.plan_key(Some(page(0)))),
        4 => Read::Folder(match dice.below(4) {
            0 => resource.folder(),
            1 => resource.name.deed_key().folder(),
            2 => Kind::Facility.listings(None),
            _ => Copies(BrokerId(1)).folder(),
        }),
        5 => Read::Folder(any_key(dice).parse::<Key>().unwrap().folder()),
        6..10 => Read::Key(coming_row(log, dice)),
        10 if let Some(recent) = model.keys.iter().nth_back(dice.below(20) as usize) => {
            Read::Key(recent.clone())
        }
        _ => Read::Key(any_key(dice).parse().unwrap()),
    }
}

fn any_claims(dice: &mut Dice) -> Claims {
    let (resource, start) = (any_resource(dice), 1380 + 30 * dice.below(4) as u32);
    match dice.below(6) {
        0 | 1 => {
            let (plan, page) =
                (publishing("new", &["a"]).plans[0].clone(), (dice.below(3) == 0).then(|| page(0)));
            let plans = List::first_of([Publication { name: resource.name, page, ..plan }]);
            Claims { plans, ..Claims::default() }
        }
        2 => amending([Amendment { resource, ..eviction(1) }]),
        _ => {
            taking([Take { resource, ..take([wish(start..start + 60, 0..2, 1), wish(2880..2940, [0], 1)]) }])
        }
    }
}

/// A transaction, and its broker.
fn any_transaction(log: &Log, model: &Model, dice: &mut Dice) -> (SignedTransaction, u32) {
    let (broker, has_claims) = (dice.below(2) as u32, log.tip.header().protocol > Protocol::V1);
    let write = |dice: &mut Dice| {
        let how = [":=1", ":=1", "=1"][dice.below(3) as usize];
        format!("@b{broker}/{}/{}{how}", dice.below(3), dice.below(3))
    };
    let mut draft = match dice.below(12) {
        0 if has_claims => log.deed(broker, &any_resource(dice).name),
        1..8 if has_claims => log.claim(broker, any_claims(dice)),
        8 | 9 => log.draft(broker, "").choosing((0..3).map(|nth| format!("{} dock/{nth}:=1", any_key(dice)))),
        _ => log.draft(broker, ""),
    };
    let writes = if draft.offer.claims.is_some() && dice.below(2) == 0 { String::new() } else { write(dice) };
    draft.offer.common = part(&writes);
    let read = Some(any_read(log, model, dice))
        .filter(|read| draft.offer.common.writes.iter().all(|write| *read != Read::Key(write.key.clone())));
    draft.offer.common.reads = List::first_of(read);
    let age = if draft.offer.holders.is_empty() && dice.below(4) == 0 { dice.below(3) } else { 0 };
    let read_height = log.tip.id.height.minus(age).max(log.genesis.federation().settings.origin);
    (draft.read_at(read_height.0).sign(), broker)
}

fn stamp(log: &Log) -> Stamp {
    Stamp {
        generation: log.genesis.federation().generation.0,
        time: log.tip.header().time,
        protocol: log.tip.header().protocol,
    }
}

#[derive(Default)]
struct Model {
    /// When each key was last written, and each folder written in.
    written: BTreeMap<Vec<u8>, Height>,
    /// In the order of their writes.
    keys: Vec<Key>,
    /// When each half hour of each lane was last taken.
    taken: BTreeMap<(Resource, u16, u32), Height>,
    /// The reserved names whose writes have stopped a later transaction of the same block.
    raced: BTreeSet<Vec<u8>>,
}

impl Model {
    fn write(&mut self, key: &[u8], height: Height) {
        self.written.extend([key, Key::split_bytes(key).0].map(|name| (name.to_vec(), height)));
        self.keys.push(str::from_utf8(key).unwrap().parse().unwrap());
    }

    fn is_stale(&self, part: BorrowedPart, since: Height) -> bool {
        let guarded = part.writes().filter(|write| write.basis == Basis::Read).map(|write| write.key);
        part.reads().chain(guarded).any(|name| self.written.get(name) > Some(&since))
    }

    /// Holds `verdict` to what the transactions before `position` have written, and then makes this one's writes.
    fn run(
        &mut self,
        log: &Log,
        (it, broker): &(SignedTransaction, u32),
        position: Position,
        verdict: Verdict,
    ) {
        let (since, height, common) = (it.read_height(), position.height, it.parts().next().unwrap());
        let stale = Vec::from_iter(it.parts().map(|part| self.is_stale(part, since)));
        let best = if stale.len() == 1 { Some(0) } else { stale[1..].iter().position(|is_stale| !is_stale) };
        let choice = match verdict {
            Verdict::Committed { choice } => Some(choice),
            Verdict::Claimed(_) | Verdict::Contested(_) => Some(0),
            Verdict::Conflict { .. } => None,
            Verdict::Denied(proofs::outcome::Denial::Claim(_)) => return,
            other => panic!("{other:?}"),
        };
        // Whoever names a claim's row from after the read height is taken to have read its folder in the window.
        let may_conflict_anyway = common.reads().any(|name| {
            proofs::claims::is_entry(name)
                && !self.written.contains_key(name)
                && self.written.get(Key::split_bytes(name).0) > Some(&since)
                && matches!(verdict, Verdict::Conflict { name: 0, changed_at } if changed_at < height)
        });
        let best = best.filter(|_| !stale[0] && !may_conflict_anyway);
        assert_eq!(choice.map(usize::from), best, "{verdict:?} at {position:?} for {it:?}");
        let raced = common.reads().filter(|name| name[0] == b'~' && self.written.get(*name) == Some(&height));
        self.raced.extend(raced.map(<[u8]>::to_vec));

        if let Verdict::Claimed(grants) = verdict {
            let commit = Commit {
                claims: it.claims().unwrap(),
                grants,
                signer: BrokerId(*broker),
                position,
                stamp: stamp(log),
            };
            commit.rows(|key, _| self.write(key, height));
            for (resource, Entry { fact, .. }) in commit.entries() {
                let Fact::Claim { area, .. } = fact else { continue };
                for minute in (area.span.start().0..area.span.end().0).step_by(30) {
                    let cell = (resource.clone(), area.lanes.iter().next().unwrap().number(), minute);
                    assert!(self.taken.insert(cell, height) <= Some(since), "a door was booked twice");
                }
            }
        }
        if let Some(choice) = choice.filter(|_| !matches!(verdict, Verdict::Contested(_))) {
            it.writes(choice).for_each(|write| self.write(write.key, height));
        }
    }

    /// Blocks are small, so that a transaction seldom contends for more than one reason.
    fn add_block(&mut self, log: &mut Log, dice: &mut Dice) {
        let all = Vec::from_iter((0..2 + dice.below(6)).map(|_| any_transaction(log, self, dice)));
        let block = log.decide(&[log.batch(&Vec::from_iter(all.iter().map(|each| each.0.clone())))]).block;
        let (mut outcomes, before) = (block.step.changes.outcomes.all().to_vec(), self.keys.len());
        let runs = block.runs.clone().unwrap();
        log.push(block);
        outcomes.sort_by_key(|outcome| outcome.index);
        assert_eq!(outcomes.len(), all.len());
        for outcome in outcomes {
            let position = Position { height: log.tip.id.height, index: outcome.index };
            self.run(
                log,
                all.iter().find(|each| each.0.id() == outcome.id).unwrap(),
                position,
                outcome.verdict,
            );
        }
        let stored = BTreeSet::from_iter(runs.values().flat_map(|run| run.keys()).map(|(key, _)| key));
        assert_eq!(stored, self.keys[before..].iter().map(|key| key.as_str().as_bytes()).collect());
    }
}

/// Every kind of race must come within the first 60 of the `seeds`.
fn check_across_a_recovery(protocol: Protocol, seeds: u64) {
    let mut raced = BTreeSet::new();
    for seed in 0..seeds {
        let mut log = Log::new(found_on(protocol, &[(1, 1); 4], settings()));
        let (mut model, mut dice) = (Model::default(), Dice::new(seed));
        (0..25).for_each(|_| model.add_block(&mut log, &mut dice));
        let kept = log.tip.clone();
        let mut log = log.recovered(&kept);
        (0..10).for_each(|_| model.add_block(&mut log, &mut dice));
        assert_eq!(log.tip.header().protocol, protocol);
        raced.extend(
            model.raced.into_iter().filter(|_| seed < 60).map(|name| String::from_utf8(name).unwrap()),
        );
    }
    for kind in ["/planE", "/lanes", "~listed/facility/plan  ", "paul/deed", "~held/A/h", ".e."] {
        assert!(raced.iter().any(|name| name.contains(kind)), "no race was for {kind}: {raced:?}");
    }
}

#[test]
fn no_transaction_misses_a_write_before_it_in_its_block_or_its_window_across_a_recovery() {
    check_across_a_recovery(Protocol::V2, 60);
}

#[test]
fn version_3_gets_the_models_verdicts_across_a_recovery_too() {
    check_across_a_recovery(Protocol::V3, 200);
}

#[test]
fn version_1_gets_the_models_verdicts_too() {
    for seed in 0..10 {
        let mut log = Log::new(found_on(Protocol::V1, &[(1, 1); 4], settings()));
        let (mut model, mut dice) = (Model::default(), Dice::new(seed));
        (0..30).for_each(|_| model.add_block(&mut log, &mut dice));
    }
}
