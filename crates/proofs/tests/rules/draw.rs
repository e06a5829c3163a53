//! Seats follow stake, and shards are spread over brokers.

use std::collections::BTreeSet;
use std::sync::Arc;

use fixtures::{chi_squared, found, found_on, secret, settings};
use harborline_proofs::pool::{MemberId, Pool};
use harborline_proofs::settings::Settings;
use harborline_proofs::terms::{Leaders, Led};
use harborline_proofs::{BrokerId, Epoch, Genesis, Hash, Height, Protocol, Round, Shards, Time};

/// The poorest broker has the most peers, which must buy it nothing.
const BROKERS: [(u32, u32); 8] = [(1, 12), (3, 1), (7, 4), (20, 2), (33, 3), (70, 1), (170, 5), (331, 2)];

/// A fair draw among eight passes this once in a thousand times.
const UNFAIR: f64 = 24.3;

fn pools(genesis: &Genesis, benched: &[BrokerId]) -> impl Iterator<Item = Arc<Pool>> {
    let seeds = (0..400).map(|epoch| (Epoch(epoch), Hash::of("seed", &epoch)));
    seeds.map(|(epoch, seed)| {
        Pool::draw(genesis.federation(), epoch, seed, genesis.registry(), benched).unwrap()
    })
}

fn tally(counts: &mut [u32; 8], pool: &Pool, member: MemberId) {
    counts[pool.member(member).broker.0 as usize] += 1;
}

#[test]
fn seats_and_leaders_follow_stake() {
    let genesis = found(&BROKERS, settings());
    let (mut seats, mut leaders, mut laptops) = ([0; 8], [0; 8], [0; 5]);
    for pool in pools(&genesis, &[]) {
        for holder in pool.committee(Round(1)).holders() {
            tally(&mut seats, &pool, *holder);
            if let Some(number) = pool.member(*holder).name.strip_prefix("b6.") {
                laptops[number.parse::<usize>().unwrap()] += 1;
            }
        }
        Round(1)
            .through(Round(10))
            .for_each(|each| tally(&mut leaders, &pool, pool.committee(each).drawn_leader()));
    }
    let stakes = BROKERS.map(|(stake, _)| stake);
    assert!(chi_squared(&seats, &stakes) < UNFAIR, "{seats:?}");
    assert!(chi_squared(&leaders, &stakes) < UNFAIR, "{leaders:?}");
    assert!(chi_squared(&laptops, &[1; 5]) < 18.5, "{laptops:?}");
    // The test can tell: a tenth more stake for one broker would not explain these seats.
    assert!(chi_squared(&seats, &[1, 3, 7, 20, 33, 77, 170, 331]) > UNFAIR);
}

/// A round in which the absent hold 67 seats stops the log for good, so luck must never give them that.
#[test]
fn two_of_eight_equal_peers_hold_a_quarter_of_every_round_whatever_brokers_they_are_of() {
    let genesis = found(&[(1, 2); 4], settings());
    for pool in pools(&genesis, &[]) {
        for round in Round(1).through(Round(10)) {
            let committee = pool.committee(round);
            let seats = |peer| committee.seats_of(pool.find(&secret(peer).peer_key()).unwrap()).count();
            assert_eq!(seats("b2.1") + seats("b3.1"), 50);
        }
    }
}

#[test]
fn each_round_has_another_committee_from_the_same_crews() {
    let genesis = found(&[(1, 10); 30], settings());
    let committees: Vec<_> =
        Round(1).through(Round(100)).map(|each| genesis.pool().committee(each)).collect();
    for pair in committees.windows(2) {
        let stayed = pair[0].holders().iter().zip(pair[1].holders()).filter(|(a, b)| a == b).count();
        assert!(stayed < 100, "{stayed} seats stayed");
        assert!(pair[0].has(pair[0].drawn_leader()));
        assert!((0..200).all(|seat| genesis.pool().crew(seat).any(|id| id == pair[0].holders()[seat])));
    }
}

#[test]
fn benched_brokers_keep_their_seats_and_at_most_a_third_of_the_stake_sits_out() {
    let genesis = found(&BROKERS, settings());
    let (mut seats, mut leaders) = ([0; 8], [0; 8]);
    for pool in pools(&genesis, &[6, 7].map(BrokerId)) {
        let committee = pool.committee(Round(1));
        tally(&mut seats, &pool, committee.holders()[0]);
        tally(&mut leaders, &pool, committee.drawn_leader());
    }
    assert!(seats[6] > 0 && leaders[6] == 0 && leaders[7] > 0, "{seats:?} {leaders:?}");
}

/// For each shard, how many of its places each broker has.
fn places(genesis: &Genesis) -> impl Iterator<Item = Vec<usize>> {
    let registry = genesis.registry();
    genesis.federation().settings.shards.all().map(|shard| {
        let keepers: BTreeSet<_> = registry.keepers(shard).map(|keeper| keeper.key).collect();
        let mut places = vec![0; registry.brokers().count()];
        keepers.iter().for_each(|key| places[registry.find(key).unwrap().1.broker.0 as usize] += 1);
        places
    })
}

#[test]
fn a_broker_gets_one_place_among_a_shards_keepers_however_many_peers_it_has() {
    let mut brokers = [(1, 1); 25];
    brokers[0] = (1, 60);
    for places in places(&found(&brokers, Settings { shards: Shards::new(64).unwrap(), ..settings() })) {
        assert_eq!((places.iter().sum(), places.iter().max()), (20, Some(&1)));
    }
}

#[test]
fn too_few_brokers_share_the_places_evenly() {
    assert!(places(&found(&[(1, 30), (1, 9), (1, 2)], settings())).all(|places| places == [9, 9, 2]));
    assert!(places(&found(&[(1, 1); 4], settings())).all(|places| places == [1; 4]));
}

#[test]
fn each_of_300_peers_keeps_a_small_share() {
    let genesis = found(&[(1, 3); 100], Settings::default());
    let registry = genesis.registry();
    for (id, _) in registry.peers() {
        // 1,024 shards with 20 places each are 68.3 a peer.
        assert!((66..=70).contains(&registry.shards_kept_by(id).len()));
    }
}

#[test]
fn one_who_fails_leads_only_when_a_term_begins_and_no_one_leads_for_long() {
    let pool = found(&[(1, 1); 200], settings()).pool().clone();
    let fails = |leader: &MemberId| pool.member(*leader).broker.0.is_multiple_of(4);
    let mut leaders = Vec::<MemberId>::new();
    for round in Round(1).through(Round(1600)) {
        leaders.push(pool.committee(round).leader_v1(|earlier| !fails(&leaders[earlier.0 as usize - 1])));
    }
    // Were each round's leader drawn afresh, 400 would fail.
    let failures = leaders.iter().filter(|leader| fails(leader)).count();
    assert!((3..16).contains(&failures), "{failures}");
    let most = |rounds: &[MemberId]| rounds.iter().filter(|leader| **leader == rounds[0]).count();
    assert!(leaders.windows(4).all(|rounds| most(rounds) <= 2));
    assert!(leaders.windows(1000).all(|rounds| most(rounds) <= 120));
    let term = |at: usize| leaders[at..].iter().step_by(9).take_while(|each| **each == leaders[at]).count();
    assert_eq!((0..leaders.len()).map(term).max(), Some(100));
}

/// This is all that `audit --from` asks of a lot. Seats allow a round's drawn leader, and the one who has the term.
#[test]
fn an_audit_from_a_later_block_allows_no_more_leaders_than_seats_do() {
    let cases = [Protocol::V1, Protocol::V2].map(|protocol| [0, 450, 882].map(|skipped| (protocol, skipped)));
    for (protocol, skipped) in cases.concat() {
        let genesis = found_on(protocol, &[(1, 1); 16], Settings { epoch_blocks: 1000, ..settings() });
        let (committee, mut leaders) = (genesis.pool().committee(Round(891)), Leaders::default());
        for (round, height) in (1..891).filter(|round| *round != skipped).map(Round).zip((1..).map(Height)) {
            leaders.record(genesis.pool(), Led { height, round, time: Time(200 * height.0), weight: 0 });
        }
        let lot = |broker: u32| fixtures::voting(&format!("b{broker}.0")).sign(&committee.vrf_digest());
        let passing = (0..16).filter(|broker| leaders.allow(&committee, &lot(*broker))).count();
        assert!((1..=2).contains(&passing), "so many members' lots pass: {passing}");
    }
}

#[test]
fn many_voters_win_a_broker_no_more_of_the_batchers_than_its_stake() {
    let federations: [&[(u32, u32)]; 4] = [
        &[(1, 1), (1, 1), (1, 1), (1, 100)],
        &[(10, 2), (10, 2), (10, 4), (1, 30)],
        &[(1, 16); 4],
        &[(1, 1), (1, 30), (1, 30)],
    ];
    for brokers in federations {
        let (pool, mut counts) = (found(brokers, settings()).pool().clone(), [0; 8]);
        pool.batchers_by_stake().iter().for_each(|batcher| tally(&mut counts, &pool, *batcher));
        let (all, total) =
            (pool.batchers_by_stake().len() as u32, brokers.iter().map(|it| it.0).sum::<u32>());
        for ((stake, _), count) in brokers.iter().zip(counts) {
            assert!((100 * count / all).abs_diff(100 * stake / total) <= 2, "{counts:?} of {brokers:?}");
        }
        // No transaction of a small federation takes an extra hop.
        assert!(pool.batchers().is_sorted() && pool.batchers().len() == pool.members().len().min(64));
    }
}

#[test]
fn liars_with_under_a_third_of_the_stake_do_not_have_most_of_the_batchers_stake() {
    let batchers = Pool::batchers_by_stake;
    // The first so many brokers lie.
    let are_most = |liars: u32, brokers: &[(u32, u32)]| {
        let pool = found(brokers, settings()).pool().clone();
        let theirs = batchers(&pool).iter().filter(|batcher| pool.member(**batcher).broker.0 < liars);
        2 * theirs.count() > batchers(&pool).len()
    };
    let several = are_most(6, &[&[(5, 5); 6][..], &[(18, 1); 3], &[(16, 30)]].concat());
    let one = are_most(1, &[(30, 100), (45, 1), (25, 30)]);
    assert!(!several && !one, "liars are most of the batchers: several {several}, one {one}");
}

#[test]
fn a_batcher_with_a_quarter_of_the_stake_never_has_two_turns_running() {
    for large in 50..70 {
        let pool = found(&[&[(large, 1); 2][..], &[(1, 1); 150]].concat(), settings()).pool().clone();
        assert!(
            (0..200).all(|turn| pool.batcher_by_stake(turn) != pool.batcher_by_stake(turn + 1)),
            "{large}"
        );
    }
}
