//! Leaders whose machines are starved by their hosts.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use futures::future::join_all;
use proofs::PeerKey;

use super::*;
use crate::plan::text;
use crate::{Limits, Load};

#[test]
fn leaders_on_starved_machines_resign_and_no_others_do() {
    let (usual, starved) = (Load::default(), 4);
    let load = Load { pool: 16, limits: Limits { machines: 16, starved, ..usual.limits }, ..usual };
    let proposals = Rc::new(RefCell::new(Vec::new()));
    play(load.plan(1), async |sim| {
        let seen = proposals.clone();
        let tap = move |from: Place, _: &[PeerKey], message: &Message| {
            if let Message::Seat(SeatMessage::Proposal(proposal)) = message {
                seen.borrow_mut().extend(proposal.content.as_ref().map(|it| (from, it.conduct.resigns)));
            }
            None
        };
        sim.with(|world| world.outside.tap = Some(Box::new(tap)));
        let office = Office::open(sim, 0, Rc::default(), PATIENCE);
        let write = async |nth: usize| {
            while sim.oracle().saved < Height(250) {
                let rows = [(text(format!("dock/{nth}/row")), Some(text("taken")))];
                office.broker.request().put(&rows).await.expect("a write is saved");
            }
        };
        join_all((0..8).map(write)).await;
    });
    let proposals = proposals.take();
    let resigned =
        BTreeSet::from_iter(proposals.iter().filter(|(_, resigns)| *resigns).map(|(from, _)| *from));
    assert!(!resigned.is_empty() && resigned.iter().all(|place| *place < starved), "{resigned:?}");
    let led_by_starved = |some: &[(Place, bool)]| some.iter().filter(|(from, _)| *from < starved).count();
    let [first, last] = [&proposals[..45], &proposals[proposals.len() - 45..]].map(led_by_starved);
    assert!(last < first, "they led {first} of the first rounds, and {last} of the last");
}
