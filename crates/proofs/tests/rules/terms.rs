//! Who leads under protocol version 2, over many epochs.

use std::collections::{BTreeMap, BTreeSet};

use fixtures::{found, settings};
use harborline_proofs::pool::Pool;
use harborline_proofs::settings::Settings;
use harborline_proofs::terms::{Led, Terms};
use harborline_proofs::{Epoch, Hash, Height, Round, Time};

/// What a leader makes of its round.
#[derive(Clone, Copy, PartialEq)]
enum Deed {
    Good,
    Skipped,
    Empty,
    /// It is 250 ms late, which seats put up with, and dates its block as if it were not.
    Late,
}

struct Turn {
    height: u64,
    broker: u32,
    deed: Deed,
    is_trial: bool,
}

/// Every round of so many epochs, among equal brokers. `act` is given the height and the leader's broker.
fn run(brokers: usize, (epochs, epoch_blocks): (u32, u64), act: impl Fn(u64, u32) -> Deed) -> Vec<Turn> {
    run_with_foresight(brokers, (epochs, epoch_blocks), |height, broker, _| act(height, broker))
}

/// The same, but `act` is also given the broker that is drawn to lead nine rounds on, as anyone can work out.
fn run_with_foresight(
    brokers: usize,
    (epochs, epoch_blocks): (u32, u64),
    mut act: impl FnMut(u64, u32, u32) -> Deed,
) -> Vec<Turn> {
    let settings = Settings { epoch_blocks, crew: 1, ..settings() };
    let genesis = found(&vec![(1, 1); brokers], settings);
    let (mut next, registry) = (genesis.pool().clone(), genesis.registry());
    let (mut terms, mut height, mut now, mut turns) = (Terms::default(), Height(0), 0, Vec::new());
    for epoch in (1..=epochs).map(Epoch) {
        let (pool, mut round, mut foreseen) = (next.clone(), Round(0), BTreeMap::new());
        while height < settings.closing(epoch) {
            round = round.next();
            let view = |round| (terms.holder(&pool, round), terms.leader(&pool.committee(round)));
            let (holder, leader) = view(round);
            assert!(
                foreseen.remove(&round).is_none_or(|it| it == (holder, leader)),
                "a leader changed at short notice"
            );
            foreseen.insert(round.plus(8), view(round.plus(8)));
            let broker = pool.member(leader).broker.0;
            let deed =
                act(height.0, broker, pool.member(pool.committee(round.plus(9)).drawn_leader()).broker.0);
            turns.push(Turn { height: height.0, broker, deed, is_trial: holder.is_none() });
            if deed != Deed::Skipped {
                height = height.next();
                let weight = if deed == Deed::Empty { 0 } else { 100_000 };
                terms.record(&pool, Led { height, round, time: Time(now), weight });
            }
            if deed != Deed::Skipped && height == settings.drawing(epoch) {
                let seed = Hash::of("seed", &epoch);
                let drawn = Pool::draw(genesis.federation(), epoch.next(), seed, registry, &[]).unwrap();
                next = drawn.with_incumbents((&pool, terms.incumbents(|_| true)), registry, registry);
                let crews = |pool: &Pool| Vec::from_iter(pool.roster().crews.iter().map(|id| pool.key(*id)));
                assert_eq!(crews(&next), crews(&drawn), "a term won its leader a seat");
            }
            now += if deed == Deed::Late { 450 } else { 200 };
        }
    }
    turns
}

fn one_in(nth: u32, deed: Deed) -> impl Fn(u64, u32) -> Deed {
    move |_, broker| if broker.is_multiple_of(nth) { deed } else { Deed::Good }
}

#[test]
fn one_new_leader_is_tried_in_an_epoch_and_none_near_its_edges() {
    let turns = run(600, (12, 1000), |_, _| Deed::Good);
    let trials =
        Vec::from_iter(turns[9..].iter().filter(|turn| turn.is_trial).map(|turn| turn.height % 1000));
    assert!(trials.len() == 12 && trials.iter().all(|at| (100..400).contains(at)), "{trials:?}");
}

/// Under version 1 they spoil about two rounds in each epoch.
#[test]
fn a_tenth_of_the_stake_spoils_a_round_in_few_epochs() {
    let turns = run(600, (40, 1000), one_in(10, Deed::Skipped));
    let skips = turns.iter().filter(|turn| turn.deed == Deed::Skipped).count();
    assert!((1..=13).contains(&skips), "{skips}");
}

#[test]
fn no_term_outlasts_nine_turnovers_however_long_epochs_are() {
    for (epoch_blocks, epochs) in [(8, 40), (100, 25), (1000, 25), (30_000, 1)] {
        let turns = run(600, (epochs, epoch_blocks), |_, _| Deed::Good);
        let mut began = BTreeMap::new();
        for Turn { height, broker, is_trial, .. } in turns {
            began.extend(is_trial.then_some((broker, height)));
            assert!(height - began[&broker] <= 9 * epoch_blocks.min(1000) + 18, "{epoch_blocks}: {height}");
        }
    }
}

#[test]
fn leaders_that_leave_bookings_out_or_are_just_quick_enough_soon_lose_their_terms() {
    for deed in [Deed::Empty, Deed::Late] {
        let turns = run(600, (12, 1000), one_in(4, deed));
        assert!(turns.iter().any(|turn| turn.deed == deed));
        // With whole terms they would lead 2,500 of these rounds.
        let poor = turns[2000..].iter().filter(|turn| turn.deed == deed).count();
        assert!(poor < 250, "{poor}");
    }
}

#[test]
fn liars_that_made_every_honest_leader_fail_do_not_keep_all_the_terms() {
    let lies = |broker: u32| broker.is_multiple_of(4);
    let act = |height, broker| if height < 250 && !lies(broker) { Deed::Skipped } else { Deed::Good };
    let turns = run(600, (1, 1000), act);
    let honest = |heights: std::ops::Range<u64>| {
        turns.iter().filter(|turn| heights.contains(&turn.height) && !lies(turn.broker)).count()
    };
    assert_eq!(honest(250..270), 0);
    assert!(honest(580..589) > 0 && honest(900..909) >= 3);
}

#[test]
fn one_broker_of_four_never_holds_most_of_the_terms() {
    let act = |height, broker| if height < 200 && broker > 0 { Deed::Skipped } else { Deed::Good };
    let turns = run(4, (1, 1000), act);
    let held = |lap: &[Turn]| lap.iter().filter(|turn| turn.broker == 0 && !turn.is_trial).count();
    assert_eq!(turns.windows(9).map(held).max(), Some(4));
    let later = turns.iter().filter(|turn| (220..229).contains(&turn.height));
    assert!(BTreeSet::from_iter(later.map(|turn| turn.broker)).len() > 2);
}

#[test]
fn liars_that_skip_a_round_to_pass_their_term_to_another_liar_gather_no_more_terms() {
    for (nth, percent_max) in [(3, 45), (10, 20)] {
        let (lies, mut since) = (|broker: u32| broker.is_multiple_of(nth), BTreeMap::new());
        let turns = run_with_foresight(600, (40, 1000), |height, broker, drawn| {
            if lies(broker) && height > *since.entry(broker).or_insert(height) + 300 && lies(drawn) {
                since.remove(&broker);
                return Deed::Skipped;
            }
            Deed::Good
        });
        let percent = 100 * turns.iter().filter(|turn| lies(turn.broker)).count() / turns.len();
        assert!(percent <= percent_max, "one broker in {nth} lies, and they led {percent}% of the rounds");
    }
}

/// Every 25 blocks, the liars attack an honest leader's machine for one round. The limit is the last test's.
#[test]
#[should_panic(expected = "a third of the stake led")]
fn liars_that_can_end_any_honest_term_gather_no_more_terms() {
    let (lies, mut attacks) = (|broker: u32| broker.is_multiple_of(3), 0);
    let turns = run_with_foresight(600, (40, 1000), |height, broker, _| {
        if lies(broker) || height < 25 * attacks {
            return Deed::Good;
        }
        attacks += 1;
        Deed::Skipped
    });
    let percent = 100 * turns.iter().filter(|turn| lies(turn.broker)).count() / turns.len();
    assert!(percent <= 45, "a third of the stake led {percent}% of the rounds");
}
