//! Honest clients with stale reads, lying clients and a lying owner, at one dock of three lanes and ten minutes that
//! straddle midnight. The real ledger decides, the real reader reads, and all that clients were told must stay true.

mod checks;
mod clients;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use fixtures::claims::{dock, page};
use fixtures::{Dice, Draft, Log, found, settings};
use harborline_protocol::ledger::State;
use proofs::claims::{Area, Claim, Entry, Hold, Limits, Old, PageRows, Tag, Target, View, Wish};
use proofs::outcome::Verdict;
use proofs::row::Row;
use proofs::settings::Settings;
use proofs::{BrokerId, Key, Time};

use crate::{Counts, Follower, again, search};

const OWNER: u32 = 0;
const HONEST: [u32; 3] = [1, 2, 3];
const LIARS: [u32; 2] = [4, 5];
const MINUTES: std::ops::Range<u32> = 1435..1445;
const TURNS: usize = 40;

/// A minute and a lane.
type Cell = (u32, u16);

/// What an honest client was told of one appointment.
#[derive(Clone)]
struct Told {
    holder: u32,
    hold: Option<Hold>,
    cells: BTreeMap<Cell, Target>,
}

/// A booking under a request key, which several of a broker's gateways may send.
#[derive(Clone)]
struct Request {
    holder: u32,
    hold: Option<Hold>,
    wishes: Vec<Wish>,
    /// The best wish, if any, at each moment since it began.
    true_answers: BTreeSet<Option<usize>>,
    /// The turn that refused its last attempt.
    fresh: Option<usize>,
    is_answered: bool,
}

/// A transaction, with what its sender will make of a commit.
struct Sent {
    draft: Draft,
    signer: u32,
    is_honest: bool,
    /// The appointment, with the cells that it keeps.
    told: Option<(Tag, Told)>,
    /// For an attempt at a request, each wish's rank.
    ranks: Option<Vec<usize>>,
}

/// All that a recovery can take back.
#[derive(Clone)]
struct History {
    tip: Arc<State>,
    rows: Vec<Row>,
    /// Those of the rows that lie in the dock's pages.
    entries: Vec<Entry>,
    told: BTreeMap<Tag, Told>,
    requests: BTreeMap<Tag, Request>,
    /// All that any receipt has said.
    proved: BTreeMap<(Time, Cell), (BrokerId, Target)>,
}

struct World {
    dice: Dice,
    log: Log,
    follower: Follower,
    limits: Limits,
    liars: Vec<u32>,
    old: Vec<Old>,
    now: History,
    /// After each turn, for stale readers.
    past: Vec<History>,
    /// Deeds that were drafted earlier, and are sent late.
    deeds: Vec<(u32, Draft)>,
    /// Every key of a page that was ever written, in lost blocks too.
    keys: BTreeSet<Key>,
    counts: Counts,
}

fn cells<'a>(areas: impl IntoIterator<Item = &'a Area>) -> BTreeSet<Cell> {
    let of = |area: &'a Area| {
        let minutes =
            (area.span.start().0..area.span.end().0).map(|minute| minute - page(0).span().start().0);
        minutes.flat_map(|minute| area.lanes.iter().map(move |lane| (minute, lane.number())))
    };
    areas.into_iter().flat_map(of).collect()
}

fn live(views: &[View]) -> impl Iterator<Item = &Claim> + Clone {
    views.iter().flat_map(View::live)
}

fn covered<'a>(claims: impl IntoIterator<Item = &'a Claim>) -> BTreeSet<Cell> {
    cells(claims.into_iter().flat_map(|claim| &claim.live))
}

impl History {
    fn time(&self) -> Time {
        self.tip.header().time
    }
}

impl World {
    fn new(seed: u64) -> Self {
        let log =
            Log::new(found(&[(1, 1); 6], Settings { epoch_blocks: 1000, fold_period: 64, ..settings() }));
        let (rows, entries, told, requests, proved, old, past, deeds, keys, counts) = Default::default();
        let mut world = Self {
            dice: Dice::new(seed),
            follower: Follower::of(&log),
            limits: if seed % 5 == 4 { Limits { counted_rows: 4, window_rows: 2 } } else { Limits::PROTOCOL },
            liars: [&LIARS[..seed as usize % 3], &[OWNER][..seed as usize % 2]].concat(),
            now: History { tip: log.tip.clone(), rows, entries, told, requests, proved },
            log,
            old,
            past,
            deeds,
            keys,
            counts,
        };
        world.book_old_cells();
        world.past.push(world.now.clone());
        world
    }

    fn is_flood(&self) -> bool {
        self.limits != Limits::PROTOCOL
    }

    fn count(&mut self, what: impl Into<String>) {
        *self.counts.entry(what.into()).or_default() += 1;
    }

    fn sheets(&self, entries: &[Entry]) -> [PageRows; 2] {
        [0, 1].map(|nth| {
            PageRows::within(self.limits, dock().owner, page(nth), entries.to_vec(), self.old.clone())
        })
    }

    fn views(&self, history: &History) -> [View; 2] {
        self.sheets(&history.entries).map(|sheet| sheet.at(history.time()))
    }

    /// Loses up to two turns. Requests that were answered in those are sent again under their keys.
    fn recover(&mut self) {
        let origin = self.log.genesis.federation().settings.origin;
        let kept = self.past.len().saturating_sub(1 + self.dice.below(3) as usize);
        if self.past[kept].tip.id.height <= origin {
            return;
        }
        self.count(if kept + 1 < self.past.len() { "a recovery that lost blocks" } else { "a recovery" });
        self.past.truncate(kept + 1);
        let stopped = std::mem::replace(&mut self.log, Log::new(found(&[(1, 1)], settings())));
        self.log = stopped.recovered(&self.past[kept].tip);
        self.now = History { tip: self.log.tip.clone(), ..self.past[kept].clone() };
        self.past.push(self.now.clone());
        (self.follower, self.deeds) = (Follower::of(&self.log), Vec::new());
    }

    fn block(&mut self, sent: Vec<Sent>) {
        let signed = Vec::from_iter(sent.iter().map(|each| each.draft.clone().sign()));
        let ((pool, opening), payload) = (self.log.opening(), self.log.checked(&[self.log.batch(&signed)]));
        let (parent, decide) =
            (self.log.tip.clone(), |it: &State| it.decide_within(self.limits, &pool, &opening, &payload));
        let ran = decide(&parent);
        if self.is_flood() {
            assert_eq!(decide(&self.follower.state).block.state.id, ran.block.state.id);
            self.follower.apply(&self.log, &ran, &again(&ran.block.step), &mut self.dice);
        } else {
            self.follower.follow(&self.log, &ran, &mut self.dice);
        }
        let outcomes = signed.iter().map(|each| *ran.block.step.changes.outcomes.get(&each.id()).unwrap());
        let decided =
            BTreeMap::from_iter(outcomes.zip(sent).map(|(it, sent)| (it.index, (it.verdict, sent))));
        let rows =
            Vec::from_iter(ran.block.runs.iter().flat_map(|all| all.values()).flat_map(|run| run.rows()));
        self.log.push(ran.block);
        self.now.tip = self.log.tip.clone();
        for (index, (verdict, sent)) in decided {
            let kind = format!("{verdict:?}").replace(|it: char| !it.is_alphabetic(), " ");
            self.count(Vec::from_iter(kind.split_whitespace()).join(" "));
            self.observe(
                sent.ranks
                    .as_ref()
                    .and(sent.told.as_ref())
                    .map(|(tag, _)| (*tag, sent.draft.offer.read_height)),
            );
            if let Verdict::Claimed(grants) = verdict {
                let written = Vec::from_iter(rows.iter().filter(|row| row.position.index == index).cloned());
                self.commit(&parent, sent, grants, written);
            } else {
                self.refuse(&sent);
            }
        }
    }

    fn turn(&mut self) {
        if self.dice.one_in(25) {
            self.recover();
        }
        let sent = self.traffic();
        self.block(sent);
        // In a flood, a window lasts four turns.
        (0..if self.is_flood() { 15 } else { 0 }).for_each(|_| self.block(Vec::new()));
        self.observe(None);
        self.check();
        self.past.push(self.now.clone());
    }
}

#[test]
fn no_door_is_sold_twice_and_no_booking_is_lost_in_silence() {
    let run = |seed| {
        let mut world = World::new(seed);
        (0..TURNS).for_each(|_| world.turn());
        world.counts
    };
    let sights = [
        "Claimed",
        "Conflict name changed at Height",
        "Contested Amendment",
        "Contested Deed",
        "Contested Guard",
        "Contested Take",
        "Denied Claim Barred",
        "Denied Claim Lapsed",
        "Denied Claim NameTaken",
        "Denied Claim NotParty",
        "Full",
        "TooOld",
        "a queued claim",
        "a recovery that lost blocks",
        "a row that does not count",
    ];
    search(60, run, &sights);
}
