//! The real ledger under random traffic, held against models.
//!
//! Each block is also applied as a delta, replayed from its pieces, and now and then decided from a restored snapshot.
//! `SEEDS=0..500` runs more than the usual few.

mod claims;
mod keys;

use std::collections::BTreeMap;
use std::sync::Arc;

use fixtures::{Dice, Log};
use harborline_protocol::ledger::{Ran, Sources, State, StateDelta, StateTransfer};
use proofs::body::Body;
use proofs::codec::{decode, encode};
use proofs::pieces::Gathered;
use proofs::seats::Seats;
use proofs::{CertifiedHeader, Height};

/// How often each kind of thing happened.
type Counts = BTreeMap<String, u64>;

/// A member that is never on duty.
struct Follower {
    state: Arc<State>,
    sources: Sources,
}

impl Follower {
    fn of(log: &Log) -> Self {
        Self { state: log.tip.clone(), sources: Sources::default() }
    }

    /// Takes in the block that `log` is about to add.
    fn follow(&mut self, log: &Log, ran: &Ran, dice: &mut Dice) -> CertifiedHeader {
        let ((pool, _), state, step) = (log.opening(), &ran.block.state, &ran.block.step);
        let step: StateDelta =
            again(&if dice.one_in(2) { step.without_outcomes() } else { StateDelta::clone(step) });
        let mut gathered = Gathered::new(state.header().body);
        gathered.add(ran.coded.share(Seats::from_iter(120..170))).unwrap();
        let body: Body = decode(&gathered.rebuild().unwrap()).unwrap();
        let runs = body.runs(state.id.height, state.table.shards());
        assert!(
            runs.values().map(|run| run.summary()).eq(ran
                .block
                .runs
                .iter()
                .flat_map(|all| all.values())
                .map(|run| run.summary()))
        );
        let header = CertifiedHeader::vouched(state.leaf.clone(), state.id).unwrap();
        self.state.replay(&pool, &header, &body).unwrap();
        self.apply(log, ran, &step, dice);
        header
    }

    fn apply(&mut self, log: &Log, ran: &Ran, step: &StateDelta, dice: &mut Dice) {
        let (state, old) = (&ran.block.state, self.state.clone());
        self.state = old.apply(&log.opening().0, step).unwrap().state;
        self.sources.push(state);
        if dice.one_in(6) {
            let mut snapshot: StateTransfer =
                again(&self.sources.first_part(state, dice.pick(&[old.id.height, Height(0)])));
            if dice.one_in(2) {
                snapshot.fill_from(&old);
            }
            while let Some(gap) = snapshot.gap() {
                snapshot.fill(&again(&self.sources.part(state.id.height, gap).unwrap()()));
                assert_ne!(snapshot.gap(), Some(gap));
            }
            let header = CertifiedHeader::vouched(state.leaf.clone(), state.id).unwrap();
            self.state = Arc::new(snapshot.verify(log.genesis.federation(), &header).unwrap());
        }
    }
}

fn again<T: borsh::BorshSerialize + borsh::BorshDeserialize>(value: &T) -> T {
    decode(&encode(value)).unwrap()
}

/// Runs the `usual` seeds, or those in `SEEDS`. Each of `sights` must come about in some of them.
fn search(usual: u64, run: fn(u64) -> Counts, sights: &[&str]) {
    let seeds = std::env::var("SEEDS").unwrap_or(format!("0..{usual}"));
    let (first, end) = seeds.split_once("..").unwrap();
    let mut counts = Counts::new();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        for (what, count) in proofs::memo::during(|| run(seed)) {
            *counts.entry(what).or_default() += count;
        }
    }
    println!("{counts:#?}");
    sights.iter().for_each(|sight| assert!(counts.contains_key(*sight), "this never came about: {sight}"));
}
