//! Two honest brokers book and cancel claims at a dock, while its owner and a rival send whatever they like.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use fixtures::claims::{amending, amendment, dock, eviction, page, take, taking, wish};
use futures::future::{join, join_all};
use proofs::claims::{
    Asked, Attempt, Claims, Copies, Edit, Entry, PageRows, State, Tag, Take, Target, View, Wish,
};
use proofs::codec::List;
use proofs::outcome::Verdict;
use proofs::read::{KeyRange, Sieve};
use proofs::transaction::{Offer, TransactionId};
use proofs::{BrokerId, Height};

use crate::brokers::Office;
use crate::plan::WRITERS;
use crate::schemes::Rogue;
use crate::world::Sim;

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
    let entries = listing
        .rows
        .iter()
        .map(|row| Entry::parse(row).or(Entry::parse_copy(row)).expect("the dock has no plan").1);
    Some((PageRows::new(dock().owner, page(0), entries, []).at(listing.header.time), listing.header.height))
}

/// A range proof of the page, through a sieve that few rows reach. After the first, only the new rows are proved.
async fn scan(office: &Office) -> Option<()> {
    let range = KeyRange::from(dock().pages(page(0)..=page(0))).sieved(Sieve::counted(3));
    let snapshot = office.client.snapshot(Height(0)).await.ok()?;
    let rows = snapshot.scan(std::slice::from_ref(&range)).await.ok()?.remove(0);
    let all = office.sim.oracle().model.listing(range.folder(), snapshot.header()?.height);
    assert_eq!(rows[..], Vec::from_iter(range.select(all)), "a scan is wrong");
    office.sim.count("scans of a page");
    Some(())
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

/// The owner or the rival takes blindly, evicts or releases, with or without the right to.
fn cheat(sim: &Sim) {
    let (signer, claims) = match sim.within(0..20) {
        0 => (0, amending([eviction(sim.within(1..3))])),
        1 => (3, amending([eviction(1)])),
        2..8 => (0, amending([eviction(0), eviction(3)])),
        8 => (3, amending([amendment(sim.within(1..4), Target::Old(Tag::default()), Edit::Release(None))])),
        _ => (sim.one_of(&[0, 3]), taking([take([any_wish(sim)])])),
    };
    let saved = sim.oracle().saved;
    send(sim, signer, saved.minus(sim.one_of(&[0, 1, 5, 70])), claims);
}

/// Goes on until it is dropped. Under protocol version 1, all that it sends must be refused.
pub async fn work(sim: Sim) {
    let (sim, office) = (&sim, &Office::open(&sim, WRITERS, Rc::default(), Duration::from_secs(30)));
    let broker = async |number| {
        let (mut sent, mut cancelled) = Default::default();
        loop {
            sim.rest_ms(1..=600).await;
            join(trade(office, number, &mut sent, &mut cancelled), scan(office)).await;
        }
    };
    let liars = async {
        loop {
            sim.rest_ms(1..=600).await;
            cheat(sim);
        }
    };
    join(join_all([1, 2].map(broker)), liars).await;
}
