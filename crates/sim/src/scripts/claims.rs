//! Brokers book and cancel at a dock whose owner lies, as a client and in its seats, while every kind of fault strikes.

use std::collections::BTreeSet;
use std::rc::Rc;

use fixtures::claims::{amending, amendment, dock, eviction, page, take, taking, wish};
use futures::future::{join_all, join3};
use proofs::BrokerId;
use proofs::claims::{Asked, Attempt, Claims, Copies, Edit, Entry, Sheet, State, Tag, Take, View, Wish};
use proofs::codec::List;
use proofs::outcome::Verdict;
use proofs::transaction::{Offer, TransactionId};
use protocol::liar::Habits;

use super::*;
use crate::Fault;
use crate::plan::WRITERS;
use crate::schemes::Rogue;

fn any_wish(sim: &Sim) -> Wish {
    let start = 30 * sim.within(0..8);
    wish(start..start + sim.one_of(&[30, 90]), 0..4, sim.one_of(&[1, 1, 2]))
}

/// Signs with the key of `broker`'s peer, unless that is down.
fn send(sim: &Sim, broker: usize, read_height: Height, claims: Claims) -> Option<TransactionId> {
    let peer = Rogue::at(sim, broker)?;
    let transaction = peer.sign(&Offer::to_claim(peer.nonce(), read_height, Default::default(), claims));
    peer.submit(2, [transaction.clone()]);
    Some(transaction.id(peer.federation()))
}

/// A verified read of the dock's page, or of a holder's copies.
async fn read(office: &Office, folder: proofs::Folder) -> Option<(View, Height)> {
    let listing = office.client.list(&folder, Height(0)).await.ok()?;
    assert_eq!(listing.rows, office.sim.oracle().model.listing(&folder, listing.header.height));
    let entries = listing.rows.iter().map(|row| Entry::parse(row).or(Entry::parse_copy(row)).unwrap().1);
    Some((Sheet::new(dock().owner, page(0), entries, []).at(listing.header.time), listing.header.height))
}

/// Books or cancels once. Each booking that was `sent` and has committed must stand, or show who ended it.
async fn trade(
    office: &Office,
    broker: usize,
    sent: &mut Vec<(TransactionId, Tag)>,
    cancelled: &mut BTreeSet<Tag>,
) -> Option<()> {
    let (sim, us) = (&office.sim, BrokerId(broker as u32));
    let (own, (view, height)) =
        (read(office, Copies(us).folder()).await?, read(office, dock().folder()).await?);
    for (view, height) in [(&own.0, own.1), (&view, height)] {
        for (id, tag) in &*sent {
            let is_saved = matches!(sim.oracle().model.outcome(*id), Some((at, Verdict::Claimed(_))) if at.height <= height);
            match view.claims().iter().find(|claim| claim.tag == *tag).map(|claim| claim.state) {
                None => assert!(!is_saved, "a booking has disappeared"),
                Some(State::Standing | State::Evicted) => assert!(is_saved),
                Some(state) => {
                    assert!(state == State::Released && cancelled.contains(tag), "a booking is {state:?}")
                }
            }
        }
    }
    view.claims().iter().for_each(|claim| sim.count(format!("claims seen: {:?}", claim.state)));
    if let Some(claim) = view.standing().find(|claim| claim.holder == us).filter(|_| sim.chance(0.4)) {
        cancelled.insert(claim.tag);
        return send(sim, broker, height, amending([amendment(us.0, claim.target, Edit::Release(None))]))
            .map(drop);
    }
    let Asked { wishes, guards, .. } =
        Asked::new(&dock(), &[any_wish(sim), any_wish(sim)], &[view], Attempt::First);
    let tag = Tag(std::array::from_fn(|_| sim.within(1..=u8::MAX)));
    let claims = Claims { guards: List::first_of(guards), ..taking([Take { tag, ..take(wishes) }]) };
    sent.push((send(sim, broker, height, claims)?, tag));
    Some(())
}

/// Takes blindly, or evicts. Another broker's key tries to do the same to its rival.
fn cheat(sim: &Sim) {
    let (signer, claims) = match sim.within(0..20) {
        0 => (0, amending([eviction(sim.within(1..3))])),
        1 => (3, amending([eviction(1)])),
        2..8 => (0, amending([eviction(0)])),
        _ => (0, taking([take([any_wish(sim)])])),
    };
    let saved = sim.oracle().saved;
    send(sim, signer, saved.minus(sim.one_of(&[0, 1, 5, 70])), claims);
}

#[test]
fn honest_claims_stand_through_faults_and_a_lying_owner() {
    let mut unseen = vec!["verdict: claimed", "verdict: contested", "verdict: claims denied"];
    unseen.extend(["claims seen: Queued", "claims seen: Evicted", "claims seen: Released"]);
    for seed in 1..=3 {
        let mut plan = Plan { seed, stakes: vec![6499, 4500, 4500, 4500], blocks: 150, ..with_liar(4, 0) };
        (plan.faults, plan.peers[0].habits, plan.settings.epoch_blocks) =
            (Fault::ALL.into(), Some(Habits::default()), 8);
        plan.work = vec![crate::Work::Book, crate::Work::Read];
        let script = async |sim: &Sim| {
            let goes_on = async || {
                sim.rest_ms(1..=600).await;
                sim.oracle().saved < Height(sim.plan.blocks)
            };
            let office = &Office::open(sim, WRITERS, Rc::default(), PATIENCE);
            let broker = async |number| {
                let (mut sent, mut cancelled) = Default::default();
                while goes_on().await {
                    trade(office, number, &mut sent, &mut cancelled).await;
                }
            };
            let owner = async {
                while goes_on().await {
                    cheat(sim);
                }
            };
            join3(story::tell(sim), join_all([1, 2].map(broker)), owner).await;
        };
        let (_, report) = proofs::memo::during(|| crate::catch(|| story::stage(plan, script))).unwrap();
        unseen.retain(|sight| report.count(sight) == 0);
    }
    assert!(unseen.is_empty(), "these never came about: {unseen:?}");
}
