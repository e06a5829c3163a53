//! Once a request has found a stop in step, no earlier request through the same program changes it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use client::{Client, Fate, Ticket, Transport};
use freight::{BatchRequest, Freight, RowResult, StopChange, StopRequest};
use parking_lot::Mutex;
use proofs::codec::List;
use proofs::{Contact, Time};
use protocol::wire::{Message, Submission};
use serde_json::json;

use super::{always_open, with};
use crate::harness::Federation;

/// The transactions with claims that a slow line still has, if it is slow.
type Delayed = Arc<Mutex<Option<Vec<(Contact, Submission)>>>>;

struct Line(Arc<dyn Transport>, Delayed);

impl Transport for Line {
    fn send(&self, to: &Contact, message: Message) {
        match (&message, &mut *self.1.lock()) {
            (Message::Submit { transactions, .. }, Some(delayed))
                if transactions.iter().any(|it| it.transaction.claims().is_some()) =>
            {
                delayed.extend(transactions.iter().map(|it| (to.clone(), it.clone())));
            }
            _ => self.0.send(to, message),
        }
    }

    fn time(&self) -> Time {
        self.0.time()
    }
}

struct Office {
    federation: Federation,
    client: Client,
    network: Arc<dyn Transport>,
    delayed: Delayed,
}

impl Office {
    fn new() -> Self {
        let federation = Federation::start("--peers 2 --shards 2");
        let doors = Vec::from_iter((1..=40).map(|door: u32| door.to_string()));
        let plan = with(always_open("UTC", 30), json!({"doors": doors}));
        federation.peers[0].expect(200, "PUT /v1/facilities/F", plan);
        let (delayed, mut network) = (Delayed::default(), None);
        let line = |direct: Arc<dyn Transport>| Line(network.insert(direct).clone(), delayed.clone());
        let client = Client::connect_through(federation.client_config(), line).unwrap();
        Self { federation, client, network: network.unwrap(), delayed }
    }

    async fn start_program(&self) -> Freight {
        self.federation.program(&self.client, 1).await.1
    }

    /// Hangs up on `request` once it has sent `count` transactions. Those stay on the line, and later ones pass them.
    async fn abandon(&self, count: usize, request: impl Future) -> Vec<(Contact, Submission)> {
        *self.delayed.lock() = Some(Vec::new());
        let sent = || {
            let id = |it: &(_, Submission)| (it.1.transaction.id(self.client.genesis().id()), it.clone());
            BTreeMap::from_iter(self.delayed.lock().iter().flatten().map(id))
        };
        let has_sent = async {
            while sent().len() < count {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::select! {
            _ = request => panic!("it has ended with no answer from the log"),
            () = has_sent => {}
        }
        let sent = sent();
        *self.delayed.lock() = None;
        sent.into_values().collect()
    }

    /// Lets the `late` transactions arrive, and waits until the log has decided each.
    async fn deliver(&self, late: Vec<(Contact, Submission)>) {
        for (to, Submission { transaction, .. }) in late {
            let federation = self.client.genesis().id();
            let ticket = Ticket::new(federation, transaction.id(federation), transaction.read_height());
            while matches!(self.client.look_up(ticket).await.unwrap(), Fate::Undecided) {
                let transactions =
                    List::first_of([Submission { transaction: transaction.clone(), insist: true }]);
                self.network.send(&to, Message::Submit { known: self.client.tip().height, transactions });
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }

    fn starts(&self) -> serde_json::Value {
        self.federation.peers[1].lists("/v1/appointments?day=2100-01-04", &["start"])
    }
}

fn at(hour: u32) -> StopRequest {
    let start = format!("2100-01-04T{hour:02}:00:00Z");
    StopRequest { facility: "F".into(), start, minutes: 60, ..StopRequest::default() }
}

fn sheet(rows: usize, hour: u32, status: &str) -> BatchRequest {
    let rows = (0..rows).map(|nth| format!("L{nth},1,F,2100-01-04 {hour:02}:00,60,{status}\n"));
    let csv = Some(format!("load,stop,facility,start,minutes,status\n{}", String::from_iter(rows)));
    BatchRequest { csv, sync: true, ..BatchRequest::default() }
}

async fn results(freight: &Freight, sheet: &BatchRequest) -> Vec<RowResult> {
    freight.book_batch(sheet, None).await.unwrap().rows.iter().map(|it| it.result).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn an_undecided_call_changes_no_stop_that_a_later_call_has_found_in_step() {
    let (office, stop) = (Office::new(), ("L", "1"));
    let mut freight = office.start_program().await;
    for restarts in [false, true] {
        let late = office.abandon(1, freight.put_stop(stop, &at(8), None)).await;
        if restarts {
            freight = office.start_program().await;
        }
        assert_eq!(freight.cancel_stop(stop, None).await.unwrap().value.change, StopChange::None);
        office.deliver(late).await;
        assert_eq!(office.starts(), json!([]), "restarts: {restarts}");

        freight.put_stop(stop, &at(8), None).await.unwrap();
        let booked = office.starts();
        let mut late = office.abandon(1, freight.put_stop(stop, &at(10), Some(&format!("{restarts}")))).await;
        late.extend(office.abandon(1, freight.cancel_stop(stop, None)).await);
        if restarts {
            freight = office.start_program().await;
        }
        assert_eq!(freight.put_stop(stop, &at(8), None).await.unwrap().value.change, StopChange::None);
        office.deliver(late).await;
        assert_eq!(office.starts(), booked, "restarts: {restarts}");
        freight.cancel_stop(stop, None).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_undecided_cancellation_by_id_changes_no_stop_that_a_later_request_has_found_in_step() {
    let office = Office::new();
    let mut freight = office.start_program().await;
    results(&freight, &sheet(20, 8, "New")).await;
    let (booked, id) = (office.starts(), freight.stop(("L0", "1")).await.unwrap().id);
    for (rows, restarts) in [(1, false), (20, false), (1, true), (20, true)] {
        let late = office.abandon(1, freight.cancel(&id, None, None)).await;
        if restarts {
            freight = office.start_program().await;
        }
        assert_eq!(results(&freight, &sheet(rows, 8, "New")).await, vec![RowResult::Already; rows]);
        office.deliver(late).await;
        assert_eq!(office.starts(), booked, "{rows} rows, restarts: {restarts}");
    }

    // One that is still running holds up its own stop, and no other.
    let (wish, mut running) = (at(8), freight.cancel(&id, None, None));
    let late = office.abandon(1, &mut running).await;
    let mut own = freight.put_stop(("L0", "1"), &wish, None);
    tokio::select! {
        biased;
        _ = &mut own => panic!("it has not waited"),
        other = freight.put_stop(("L1", "1"), &wish, None) => assert_eq!(other.unwrap().value.change, StopChange::None),
    }
    let (_, cancelled, own) = tokio::join!(office.deliver(late), running, own);
    assert!(cancelled.is_ok() && own.unwrap().value.change == StopChange::Booked);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stop_adopts_no_appointment_whose_cancellation_is_running() {
    let office = Office::new();
    let freight = office.start_program().await;
    // A program's first stops are fenced in any case.
    results(&freight, &sheet(20, 8, "New")).await;
    let by_hand = json!({"facility": "F", "start": at(10).start, "minutes": 60, "load": "By hand"});
    let id = freight.book(&serde_json::from_value(by_hand).unwrap(), None).await.unwrap().value.id;
    let (wish, mut running) = (at(10), freight.cancel(&id, None, None));
    let late = office.abandon(1, &mut running).await;
    let mut stop = freight.put_stop(("By hand", "1"), &wish, None);
    assert!(tokio::time::timeout(Duration::from_secs(3), &mut stop).await.is_err(), "it has not waited");
    let (_, cancelled, stop) = tokio::join!(office.deliver(late), running, stop);
    assert!(cancelled.is_ok() && stop.unwrap().value.change == StopChange::Booked);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_undecided_sheet_changes_no_stop_that_a_later_sheet_has_found_in_step() {
    let office = Office::new();
    let mut freight = office.start_program().await;
    results(&freight, &sheet(20, 8, "New")).await;
    let booked = office.starts();
    // A few stops are fenced one by one, and many all at once.
    for (rows, restarts) in [(3, false), (20, false), (3, true), (20, true)] {
        let late = office.abandon(rows, results(&freight, &sheet(rows, 8, "Cancelled"))).await;
        if restarts {
            freight = office.start_program().await;
        }
        assert_eq!(results(&freight, &sheet(rows, 8, "New")).await, vec![RowResult::Already; rows]);
        office.deliver(late).await;
        assert_eq!(office.starts(), booked, "{rows} rows, restarts: {restarts}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sheet_that_is_still_running_leaves_a_stop_to_a_later_call() {
    assert_eq!(overtake(None).await, [RowResult::Done, RowResult::Failed]);
}

/// The library would send the sheet again for a row that is `unknown`, and undo the later call.
#[tokio::test(flavor = "multi_thread")]
async fn a_librarys_sheet_is_not_told_to_repeat_a_row_that_is_overtaken() {
    assert_eq!(overtake(Some("harborline-generated:1")).await, [RowResult::Done, RowResult::Failed]);
}

/// The results of a sheet whose second stop a later call finds in step.
async fn overtake(key: Option<&str>) -> Vec<RowResult> {
    let office = Office::new();
    let freight = office.start_program().await;
    results(&freight, &sheet(2, 8, "New")).await;
    // The cancellation goes first, so the move has not been sent while that is held up.
    let csv = sheet(2, 10, "New").csv.map(|csv| csv.replacen("New", "Cancelled", 1));
    let earlier = BatchRequest { csv, ..sheet(0, 0, "") };
    let mut running = freight.book_batch(&earlier, key);
    let late = office.abandon(1, &mut running).await;
    assert_eq!(freight.put_stop(("L1", "1"), &at(8), None).await.unwrap().value.change, StopChange::None);
    office.deliver(late).await;
    let rows = running.await.unwrap().rows;
    assert_eq!(office.starts(), json!([["2100-01-04T08:00:00+00:00"]]));
    rows.iter().map(|it| it.result).collect()
}
