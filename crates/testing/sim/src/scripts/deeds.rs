//! A facility whose plan protocol version 1 wrote more often than a history remembers.

use freight::{AppointmentRequest, Freight, SealingKey, Secret};
use proofs::codec::List;
use proofs::registry::{Action, GovernanceOp, Namespace, Resolution, Sharing};
use proofs::row::Past;
use proofs::{BrokerId, Protocol, Rule};

use super::*;
use crate::plan::text;

const STORED_PLAN: &str = r#"{"id": "F", "plan": {
    "name": "F", "time_zone": "UTC", "slot_minutes": 30, "doors": ["1"], "hours": {"mon": ["06:00", "18:00"]}
}}"#;

/// The maker's plan is a plain write, so it has no deed. A thief deletes the plan with the maker's key, and a third
/// broker books. One peer has all of the seats, so that 10,000 blocks are quick.
fn book_at_a_rival_with_a_late_deed(rewrites: usize) {
    let mut plan = Plan { stakes: vec![1000, 0, 0], latency_ms: 1, slowness_ms: 1, ..calm(1) };
    plan.protocol = Protocol::V1;
    (plan.settings.fold_period, plan.settings.crew) = (32, 1);
    play(plan, async move |sim| {
        let client = sim.connect(0, PATIENCE);
        let declare = |name| {
            GovernanceOp::Declare(Namespace { name: text(name), sharing: Sharing::Held { steward: None } })
        };
        let resolution =
            Resolution { sequence: 0, governance_ops: List::first_of(freight::NAMESPACES.map(declare)) };
        let approvals =
            List::first_of([resolution.approve(client.genesis().id(), BrokerId(0), &sim.plan.root(0))]);
        client.broker(sim.plan.root(0)).act(Action::Resolve(resolution, approvals)).await.unwrap();
        let [maker, rival] = [0, 1].map(|broker| client.broker(sim.plan.writer(broker)));
        let open = async |broker: usize| {
            let (key, sealing) =
                (sim.plan.writer(broker), SealingKey::from_seed(sim.plan.root(broker).seed()));
            Freight::open(client.broker(key.clone()), Secret::new(&key, Some(sealing))).await.unwrap()
        };
        let put = async |broker: &client::Broker, key: &str, value: Option<&str>| {
            broker.request().put(&[(text(key), value.map(text))]).await.unwrap();
        };
        let book = async || {
            let request = AppointmentRequest::new("F", "2100-01-04T08:00:00Z", 30, "L1");
            open(2).await.book(&request, None).await.map(|_| ())
        };
        put(&maker, "facility/f/plan", Some(STORED_PLAN)).await;
        put(&rival, "facility/f/plan/deed", Some("{}")).await;
        put(&maker, "facility/f/plan", None).await;
        put(&rival, "facility/f/plan", Some(STORED_PLAN)).await;
        for _ in 0..rewrites {
            put(&rival, "facility/f/plan", Some(STORED_PLAN)).await;
        }
        crate::upgrade::consent(sim.clone()).await;
        while !client.latest().await.unwrap().protocol.has(Rule::FreightWrites) {
            sim.rest_ms(1000..=1000).await;
        }
        let refusal = book().await.expect_err("a load is sealed to the rival").to_string();
        assert!(refusal.contains("b1 has taken its name"), "{refusal}");
    });
}

#[test]
fn no_load_is_sealed_to_a_rival_with_a_late_deed() {
    book_at_a_rival_with_a_late_deed(0);
}

#[test]
fn no_load_is_sealed_to_a_rival_with_a_late_deed_however_often_it_writes_the_plan() {
    book_at_a_rival_with_a_late_deed(Past::HEIGHTS_MAX + 100);
}
