//! A closed log cannot know what became of a hold, which the log that is restored from it may have confirmed.

use std::time::Duration;

use freight::{AppointmentRequest, Error, Feed, MoveRequest, State, Stranding};
use proofs::BrokerId;
use proofs::codec::List;
use proofs::registry::{Action, GovernanceOp, Resolution};
use tokio::time::{sleep, timeout};

use crate::doors::{DAY, Dock, desk_of, time};
use crate::harness::root_of;

async fn close(dock: &Dock) {
    let resolution = Resolution { sequence: 0, governance_ops: List::first_of([GovernanceOp::Close]) };
    let approve =
        |number| resolution.approve(dock.federation.genesis.id(), BrokerId(number), &root_of(number));
    let action = Action::Resolve(resolution.clone(), List::first_of([0, 1, 3].map(approve)));
    dock.brokers[1].act(action).await.unwrap();
}

async fn lapses_in(feed: &mut Feed) -> Vec<String> {
    let mut lapsed = Vec::new();
    while let Ok(batch) = timeout(Duration::from_secs(15), feed.next()).await {
        let all = batch.unwrap().changes.into_iter().map(|change| change.appointment);
        lapsed.extend(all.filter(|it| it.state == State::Lapsed).map(|it| it.id));
    }
    lapsed
}

#[tokio::test(start_paused = true)]
async fn a_hold_that_is_open_at_the_closing_never_lapses_in_the_closed_log() {
    let dock = Dock::open().await;
    dock.edit(&["A"], 30, Stranding::Refuse).await.unwrap();
    let (desk, from) = (&dock.desks[1], dock.brokers[0].client().tip().height);
    let hold = |start, seconds| AppointmentRequest {
        hold_seconds: Some(seconds),
        ..AppointmentRequest::new("F", &time(start), 30, &format!("L{start}"))
    };
    let lapsed = desk.book(&hold(600, 60), None).await.unwrap().value.id;
    let open = desk.book(&hold(660, 120), Some("open")).await.unwrap().value.id;
    sleep(Duration::from_secs(70)).await;
    assert_eq!(desk.appointment(&lapsed).await.unwrap().state, State::Lapsed);
    close(&dock).await;
    sleep(Duration::from_secs(70)).await;

    for desk in [desk, &desk_of(&dock.federation.client().0, 1).await] {
        assert_eq!(lapses_in(&mut desk.feed(None, from.into()).await.unwrap()).await, [lapsed.as_str()]);
        assert_eq!(desk.appointment(&open).await.unwrap().state, State::Held);
        assert_eq!(desk.appointment(&lapsed).await.unwrap().state, State::Lapsed);
        let listed = desk.appointments(DAY).await.unwrap().appointments;
        assert_eq!(Vec::from_iter(listed.iter().map(|it| (&it.id, it.state))), [(&open, State::Held)]);
        let history = serde_json::to_string(&desk.history(&open).await.unwrap()).unwrap();
        assert!(!history.contains("lapsed"), "{history}");
    }
    let mut visits = dock.desks[0].feed(Some("F"), from.into()).await.unwrap();
    assert_eq!(lapses_in(&mut visits).await, [lapsed.as_str()]);

    let repeat = desk.book(&hold(660, 120), Some("open")).await.unwrap();
    assert!(repeat.is_repeat && repeat.current.is_none(), "{repeat:?}");
    let to =
        MoveRequest { start: time(720), door: None, minutes: None, replaces: None, give_up_approval: false };
    for key in [None, Some("late")] {
        let writes = [
            desk.confirm(&open, key).await.map(drop),
            desk.move_to(&open, &to, key).await.map(drop),
            dock.desks[2].book(&hold(660, 60), key).await.map(drop),
        ];
        for ending in writes {
            assert!(matches!(ending, Err(Error::Client(harborline_client::Error::Closed))), "{ending:?}");
        }
    }
    assert!(matches!(desk.receipt(&open, None).await, Err(Error::Conflict(why)) if why.contains("closed")));
    assert!(desk.receipt(&lapsed, None).await.is_ok());
}
