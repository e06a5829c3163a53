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
                seen.borrow_mut()
                    .extend(proposal.content.as_ref().map(|it| (from, proposal.round, it.conduct.resigns)));
            }
            None
        };
        sim.with(|world| world.outside.tap = Some(Box::new(tap)));
        let (client, key) = (Office::open(sim, 0, Rc::default(), PATIENCE), sim.plan.secrets(8).0);
        sim.show_pass(0, &key);
        let office = client.share(key);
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
        BTreeSet::from_iter(proposals.iter().filter(|(.., resigns)| *resigns).map(|(from, ..)| *from));
    assert!(!resigned.is_empty() && resigned.iter().all(|place| *place < starved), "{resigned:?}");
    let &(first, round, _) = proposals.iter().find(|(.., resigns)| *resigns).expect("one has resigned");
    let leader_after =
        |rounds| proposals.iter().find(|(_, its, _)| *its == round.plus(rounds)).map(|it| it.0);
    assert!(leader_after(9) == Some(first) && leader_after(18).is_some_and(|heir| heir != first));
}
