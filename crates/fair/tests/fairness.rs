//! The queue's promises, held against a plain list.

use harborline_fair::Entry;
use proptest::collection::vec;
use proptest::prelude::*;

type Sender = (u8, u8, u8);
type Queue = harborline_fair::Queue<u8, u8, u8, usize>;

#[derive(Clone, Debug)]
enum Step {
    Push(Sender, usize),
    PushFront(Sender, usize),
    Pop,
    PopAmong(u8),
    Evict,
    Remove(Sender),
    RemoveNth(usize),
}

fn sender() -> impl Strategy<Value = Sender> {
    (0..3u8, 0..12u8, 0..3u8)
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        8 => (sender(), 0..50usize).prop_map(|(sender, weight)| Step::Push(sender, weight)),
        1 => (sender(), 0..50usize).prop_map(|(sender, weight)| Step::PushFront(sender, weight)),
        3 => Just(Step::Pop),
        1 => (0..3u8).prop_map(Step::PopAmong),
        1 => Just(Step::Evict),
        1 => (0..40usize).prop_map(Step::RemoveNth),
        1 => sender().prop_map(Step::Remove),
    ]
}

/// The weight of the entries whose senders agree with `sender` in their first `depth` levels.
fn weight(list: &[Entry<Sender, usize>], sender: Sender, depth: usize) -> usize {
    let agrees = |other: Sender| <[u8; 3]>::from(other)[..depth] == <[u8; 3]>::from(sender)[..depth];
    list.iter().filter(|entry| agrees(entry.sender)).map(|entry| entry.weight).sum()
}

fn fill(queue: &mut Queue, sender: Sender, weight: usize) {
    assert!(queue.push(sender, 0, weight).is_empty());
}

proptest! {
    #[test]
    fn it_loses_nothing_keeps_each_keys_order_and_evicts_from_the_heaviest(steps in vec(step(), 0..300)) {
        let (mut queue, mut list) = (Queue::new(usize::MAX), Vec::<Entry<Sender, usize>>::new());
        for (item, step) in steps.into_iter().enumerate() {
            let served = match step {
                Step::Push(sender, weight) => {
                    list.push(Entry { sender, item, weight });
                    queue.push(sender, item, weight)
                }
                Step::PushFront(sender, weight) => {
                    list.insert(0, Entry { sender, item, weight });
                    queue.push_front(sender, item, weight)
                }
                Step::Pop => {
                    let (next, popped) = (queue.peek().map(|(sender, item)| (sender, *item)), queue.pop());
                    prop_assert_eq!(next, popped.map(|entry| (entry.sender, entry.item)));
                    prop_assert_eq!(popped.is_none(), list.is_empty());
                    Vec::from_iter(popped)
                }
                Step::PopAmong(class) => {
                    let popped = queue.pop_among(|other| *other == class);
                    let expected = list.iter().map(|entry| entry.sender.0).find(|other| *other == class);
                    prop_assert_eq!(popped.map(|entry| entry.sender.0), expected);
                    Vec::from_iter(popped)
                }
                Step::Remove(sender) => {
                    let removed = queue.remove(&sender);
                    prop_assert_eq!(queue.oldest_of(&sender), None);
                    removed
                }
                Step::RemoveNth(nth) if nth >= list.len() => continue,
                Step::RemoveNth(nth) => {
                    let Entry { sender, item, .. } = list.remove(nth);
                    prop_assert_eq!(queue.remove_first(&sender, |other| *other == item), Some(item));
                    Vec::new()
                }
                Step::Evict => {
                    let Some(evicted) = queue.evict() else { continue };
                    let (class, broker, _) = evicted.sender;
                    for other in 0..12 {
                        for (depth, rival) in (1..).zip([(other, 0, 0), (class, other, 0), (class, broker, other)]) {
                            prop_assert!(weight(&list, rival, depth) <= weight(&list, evicted.sender, depth));
                        }
                    }
                    let newest = list.iter().rposition(|entry| entry.sender == evicted.sender).unwrap();
                    prop_assert_eq!(list.remove(newest), evicted);
                    Vec::new()
                }
            };
            for entry in served {
                let first = list.iter().position(|other| other.sender == entry.sender).unwrap();
                prop_assert_eq!(list.remove(first), entry);
            }
            let weights =
                [queue.weight(), queue.weight_of_class(&0), queue.weight_of_broker(&0, &0), queue.weight_of(&(0, 0, 0))];
            prop_assert_eq!(weights, [0, 1, 2, 3].map(|depth| weight(&list, (0, 0, 0), depth)));
            prop_assert_eq!((queue.len(), queue.oldest()), (list.len(), list.first().map(|entry| &entry.item)));
            let of_class = list.iter().find(|entry| entry.sender.0 == 0);
            prop_assert_eq!(queue.oldest_of_class(&0), of_class.map(|entry| &entry.item));
        }
    }

    #[test]
    fn it_stays_within_its_capacity_and_never_evicts_a_broker_that_is_within_its_share(
        pushes in vec((0..8u8, any::<u8>(), 1..1200usize), 0..300),
    ) {
        let mut queue = Queue::new(900);
        (0..10).for_each(|_| fill(&mut queue, (0, 8, 0), 10));
        for (broker, key, weight) in pushes {
            _ = queue.push((0, broker, key), 0, weight);
            prop_assert!(queue.weight() <= 900);
            prop_assert_eq!(queue.weight_of_broker(&0, &8), 100);
        }
    }

    #[test]
    fn busy_brokers_are_served_by_their_shares_whatever_their_keys_and_weights(
        items in vec((1..4u8, any::<u8>(), 1..100usize), 100..400),
    ) {
        let mut queue = Queue::new(usize::MAX).with_shares(|_| 1, |broker| u32::from(*broker));
        // The first broker has one key, and the others have many.
        items.iter().for_each(|&(broker, key, weight)| fill(&mut queue, (0, broker, key * broker.min(2).abs_diff(1)), weight));
        let mut served = [0.0; 3];
        while (1..4).all(|broker| queue.weight_of_broker(&0, &broker) > 0) {
            let Entry { sender: (_, broker, _), weight, .. } = queue.pop().unwrap();
            served[usize::from(broker) - 1] += weight as f64 / f64::from(broker);
            prop_assert!(served.iter().all(|one| served.iter().all(|other| one - other <= 100.0)), "{served:?}");
        }
    }
}

#[test]
fn a_sender_gains_nothing_by_sending_its_heavy_items_one_at_a_time() {
    let mut queue = Queue::new(usize::MAX);
    (0..1000).for_each(|_| fill(&mut queue, (0, 0, 0), 1));
    for _ in 0..5 {
        fill(&mut queue, (0, 1, 0), 100);
        while queue.pop().unwrap().weight == 1 {}
    }
    assert!(queue.len().abs_diff(500) <= 5, "{} light items are left", queue.len());
}

#[test]
fn a_class_that_was_passed_over_has_saved_up_no_turns() {
    let mut queue = Queue::new(usize::MAX).by_item();
    (0..400).for_each(|nth| fill(&mut queue, (u8::from(nth % 2 == 0), 0, 0), nth));
    (0..100).for_each(|_| _ = queue.pop_among(|class| *class == 0));
    let served = (0..100).filter(|_| queue.pop().unwrap().sender.0 == 1).count();
    assert!(served.abs_diff(50) <= 1, "it had {served} turns of 100");
}

#[test]
fn a_share_is_divided_at_each_level_among_those_who_wait() {
    let mut queue = Queue::new(usize::MAX).with_shares(|class| [3, 1][usize::from(*class)], |_| 1);
    [(0, 0, 0), (0, 0, 1), (0, 1, 0)].into_iter().for_each(|sender| fill(&mut queue, sender, 1));
    let shares =
        [(0, 0, 0), (0, 0, 2), (0, 1, 0), (0, 2, 0), (1, 0, 0)].map(|sender| queue.share_of(&sender, 120));
    assert_eq!(shares, [30, 20, 60, 40, 30]);
}

#[test]
fn a_full_class_makes_way_only_for_a_strictly_lighter_sender() {
    let mut queue = Queue::new(usize::MAX);
    let mut displace = |sender| Some(queue.displace(sender, 0, 1, 4)?.first().map(|entry| entry.sender));
    assert_eq!([(0, 0, 0); 5].map(&mut displace), [Some(None), Some(None), Some(None), Some(None), None]);
    assert_eq!(displace((1, 0, 0)), Some(None), "another class has its own room");
    let flood = Some(Some((0, 0, 0)));
    assert_eq!([(0, 1, 0); 3].map(&mut displace), [flood, flood, None]);
    assert_eq!(
        [(0, 1, 1); 2].map(&mut displace),
        [Some(Some((0, 1, 0))), None],
        "a new key costs only its broker"
    );
}
