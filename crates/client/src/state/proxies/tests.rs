use std::collections::{BTreeSet, HashMap};

use proofs::settings::Settings;
use proofs::{Genesis, Hash};
use tokio::time::advance;

use super::*;

fn found(brokers: &[(u32, u32)]) -> Arc<Genesis> {
    fixtures::found(brokers, Settings { crew: 5, ..fixtures::settings() })
}

fn pool(genesis: &Genesis, epoch: u32) -> Arc<Pool> {
    Pool::draw(genesis.federation(), Epoch(epoch), Hash::of("seed", &epoch), genesis.registry(), &[]).unwrap()
}

fn client(remotes: &Remotes, pool: &Arc<Pool>, number: u32) -> Proxies {
    let proxies = Proxies::new(pool.clone(), Hash::of("client", &number).0);
    proxies.tend(remotes, pool, None);
    proxies
}

fn keys(proxies: &Proxies) -> BTreeSet<PeerKey> {
    proxies.0.lock().slots.iter().map(|slot| slot.remote.key).collect()
}

#[tokio::test(start_paused = true)]
async fn no_member_of_a_thousand_has_1500_links_of_200_000_clients() {
    let (genesis, remotes) = (found(&[(1, 100); 200]), Remotes::new(Hash::ZERO));
    let (pool, mut links) = (genesis.pool(), HashMap::<_, usize>::new());
    (0..200_000)
        .flat_map(|nth| keys(&client(&remotes, pool, nth)))
        .for_each(|key| *links.entry(key).or_default() += 1);
    let most = *links.values().max().unwrap();
    println!("{} members, of which the busiest has {most} links", links.len());
    assert!(links.len() == pool.members().len() && links.len() > 950 && most < 1500, "{most}");
}

#[tokio::test(start_paused = true)]
async fn a_liar_gains_no_clients_by_many_voters_nor_by_being_in_every_pool() {
    let (genesis, remotes) = (found(&[(20, 300), (20, 1), (60, 1000)]), Remotes::new(Hash::ZERO));
    let (pools, mut counts) = (Vec::from_iter((1..=12).map(|epoch| pool(&genesis, epoch))), [0; 3]);
    for nth in 0..1000 {
        let proxies = client(&remotes, &pools[0], nth);
        pools.iter().for_each(|pool| _ = proxies.tend(&remotes, pool, None));
        let broker = |key| pools[11].member(pools[11].find(&key).unwrap()).broker.0 as usize;
        keys(&proxies).into_iter().for_each(|key| counts[broker(key)] += 1);
    }
    assert!(counts[0] < 700 && counts[1] < 700 && counts.iter().sum::<u32>() == 3000, "{counts:?}");
}

#[tokio::test(start_paused = true)]
async fn members_that_stay_are_kept() {
    let (genesis, remotes) = (found(&[(1, 1); 100]), Remotes::new(Hash::ZERO));
    let proxies = client(&remotes, &pool(&genesis, 1), 0);
    let first = keys(&proxies);
    (2..10).for_each(|epoch| _ = proxies.tend(&remotes, &pool(&genesis, epoch), None));
    assert_eq!(keys(&proxies), first);
}

/// Each client books once in 5 s, and the next pool is known for 100 s.
#[tokio::test(start_paused = true)]
async fn the_next_pools_links_are_made_a_few_at_a_time_and_none_at_the_edge() {
    let (genesis, remotes) = (found(&[(1, 100); 30]), Remotes::new(Hash::ZERO));
    let (old, new) = (pool(&genesis, 1), pool(&genesis, 2));
    let mut clients = Vec::from_iter((0..1000).map(|nth| (client(&remotes, &old, nth), BTreeSet::new())));
    for second in 0..200 {
        advance(Duration::from_secs(1)).await;
        let (next, mut dials) = ((second >= 100).then_some(&*new), 0);
        for (proxies, links) in clients.iter_mut().skip(second % 5).step_by(5) {
            dials +=
                proxies.tend(&remotes, &old, next).greet.iter().filter(|to| links.insert(to.key)).count();
        }
        assert!(dials < 120, "{dials} of 1,000 clients dialled in second {second}");
    }
    for (proxies, links) in &clients {
        proxies.tend(&remotes, &new, None);
        assert!(keys(proxies).is_subset(links));
    }
}

#[tokio::test(start_paused = true)]
async fn proxies_that_fail_are_tried_last_at_once_and_replaced_one_at_a_time_and_their_links_closed() {
    let (genesis, remotes) = (found(&[(1, 1); 200]), Remotes::new(Hash::ZERO));
    let proxies = client(&remotes, genesis.pool(), 0);
    let (first, mut closed) = (keys(&proxies), BTreeSet::new());
    let failed = [Failure::Silent, Failure::Busy].map(|failure| {
        let key = proxies.pick(1, &[]).unwrap().key;
        proxies.note_failure(&key, failure);
        key
    });
    assert!(!failed.contains(&proxies.pick(1, &[]).unwrap().key));
    for kept in [3, 2, 1, 1] {
        proxies.escape(&remotes);
        (0..10).for_each(|_| closed.extend(proxies.tend(&remotes, genesis.pool(), None).close));
        assert_eq!(keys(&proxies).intersection(&first).count(), kept);
        advance(DIAL_GAP.end).await;
    }
    assert_eq!(closed, failed.into());
}

/// Whether a client still has its first proxies once they have all said for that many `seconds` that they are overloaded.
/// They send receipts all along, which are of its own transactions only if they `confirm` some.
async fn keeps_overloaded_proxies(seconds: u32, confirm: bool) -> bool {
    use protocol::wire::{Allowance, Window};
    let (genesis, remotes) = (found(&[(1, 1); 200]), Remotes::new(Hash::ZERO));
    let proxies = client(&remotes, genesis.pool(), 0);
    let first = keys(&proxies);
    for _ in 0..seconds {
        for (proxy, _) in proxies.all() {
            proxy.grant(Service::Writes).receive(Instant::now(), Allowance::Shedding(Window::of(0.1)));
            proxies.note_failure(&proxy.key, Failure::Busy);
            proxies.note_answer(&proxy.key);
        }
        confirm.then(|| proxies.note_receipt(None, 100));
        proxies.tend(&remotes, genesis.pool(), None);
        advance(Duration::from_secs(1)).await;
    }
    keys(&proxies) == first
}

#[tokio::test(start_paused = true)]
async fn overloaded_proxies_are_not_replaced_for_being_busy_unless_they_confirm_nothing() {
    assert!(keeps_overloaded_proxies(60, true).await);
    assert!(!keeps_overloaded_proxies(60, false).await);
}

#[tokio::test(start_paused = true)]
async fn proxies_cannot_keep_a_client_by_claiming_an_overload_and_confirming_a_trickle() {
    assert!(!keeps_overloaded_proxies(120, true).await);
}

#[tokio::test(start_paused = true)]
async fn a_proxy_that_brings_receipts_keeps_the_work_though_it_was_late_with_an_answer() {
    let (genesis, remotes) = (found(&[(1, 1); 20]), Remotes::new(Hash::ZERO));
    let proxies = client(&remotes, genesis.pool(), 0);
    let first = proxies.pick(1, &[]).unwrap();
    first.standing.blame(crate::rpc::score::Blame::SLOW, Instant::now());
    assert_ne!(proxies.pick(1, &[]).unwrap().key, first.key);
    proxies.note_answer(&first.key);
    assert_eq!(proxies.pick(1, &[]).unwrap().key, first.key);
}

#[tokio::test(start_paused = true)]
async fn a_further_copy_goes_to_a_proxy_that_has_brought_receipts_though_it_has_been_late() {
    let (genesis, remotes) = (found(&[(1, 1); 20]), Remotes::new(Hash::ZERO));
    let proxies = client(&remotes, genesis.pool(), 0);
    let [swallower, working, newcomer] = std::array::from_fn(|at| proxies.all()[at].0.key);
    proxies.note_answer(&working);
    [swallower, working].iter().for_each(|late| proxies.note_failure(late, Failure::Silent));
    let pick = |tried: &[PeerKey]| proxies.pick(1, tried).unwrap().key;
    assert_eq!([pick(&[]), pick(&[swallower])], [newcomer, working]);
    proxies.note_failure(&working, Failure::Broken);
    assert_eq!(pick(&[swallower]), newcomer);
}
