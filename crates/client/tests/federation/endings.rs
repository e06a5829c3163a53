//! An answer, or a ticket, speaks for all of its request.

use std::time::Duration;

use freight::{
    AppointmentRequest, BatchRequest, Error, EvictionRequest, Freight, PlanChanges, RowResult, Stranding,
};
use harborline_client::{Booked, Booking, Ending, Won};
use protocol::wire::Message;

use crate::doors::{Dock, desk_of, time};
use crate::harness::{Federation, booking, get, key, put, value};

#[tokio::test(start_paused = true)]
async fn a_slot_that_also_hands_on_is_not_released_for_the_sake_of_a_fallback() {
    let federation = Federation::start().await;
    let (broker, _) = federation.broker(0);
    put(&broker, "dock/d/0800", "L1").await;
    broker.client().fresh_height().await.unwrap();
    let moving = Booking {
        also: vec![(key("dock/d/0800"), Some(value("L2")))],
        replaces: Some(Won { keys: vec![key("dock/d/0800")], value: value("L1") }),
        ..Booking::new(
            vec![vec![key("dock/d/1000")], vec![key("dock/d/0730"), key("dock/d/0800")]],
            value("L1"),
        )
    };
    assert_eq!(broker.request().fresh().book(&moving).await.unwrap().value, Booked::Choice(0));
    assert_eq!(get(broker.client(), "dock/d/0800").await.as_deref(), Some("L2"));
}

#[tokio::test(start_paused = true)]
async fn a_choice_that_would_override_a_write_in_also_is_refused() {
    let federation = Federation::start().await;
    let (broker, _) = federation.broker(0);
    let clashing =
        Booking { also: vec![(key("dock/d/0800"), Some(value("L2")))], ..booking(&["dock/d/0800"], "L1") };
    assert_eq!(broker.request().book(&clashing).await.unwrap_err().ending(), Ending::Invalid);
    assert_eq!(get(broker.client(), "dock/d/0800").await, None);
}

#[tokio::test(start_paused = true)]
async fn a_booking_that_stands_takes_no_fallback_once_its_also_has_changed() {
    let federation = Federation::start().await;
    let (broker, _) = federation.broker(0);
    let also = vec![(key("dock/loads/L1"), Some(value("booked")))];
    let request = Booking { also, ..booking(&["dock/d/0800", "dock/d/0900"], "L1") };
    broker.request().book(&request).await.unwrap();
    put(&broker, "dock/loads/L1", "dispatched").await;
    assert_eq!(broker.request().book(&request).await.unwrap().value, Booked::Taken);
    assert_eq!(get(broker.client(), "dock/d/0900").await, None);
    assert_eq!(get(broker.client(), "dock/loads/L1").await.as_deref(), Some("dispatched"));
    let another = Booking { also: vec![(key("dock/loads/L2"), Some(value("booked")))], ..request };
    assert_eq!(broker.request().book(&another).await.unwrap().value, Booked::Choice(1));
}

/// A desk whose transactions are all lost on their way.
async fn unheard(dock: &Dock, broker: u32) -> Freight {
    let (client, wire) = dock.federation.client();
    wire.tamper(
        |_, message| if matches!(message, Message::Submit { .. }) { Vec::new() } else { vec![message] },
    );
    desk_of(&client, broker).await
}

/// Stalls the log once `work` has had time to sign its first transaction.
async fn in_a_stall<T>(dock: &Dock, work: impl Future<Output = T>) -> T {
    let stall = async {
        tokio::time::sleep(Duration::from_secs(4)).await;
        dock.federation.stall();
    };
    tokio::join!(Box::pin(work), stall).0
}

fn assert_has_no_ticket(error: &Error) {
    assert!(matches!(error, Error::Client(harborline_client::Error::Unsettled { .. })), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_bar_gives_out_no_ticket_of_its_intent() {
    let dock = Dock::open().await;
    let desk = unheard(&dock, 0).await;
    assert_has_no_ticket(&in_a_stall(&dock, desk.set_barred("b1", true, None)).await.unwrap_err());
}

#[tokio::test(start_paused = true)]
async fn a_bulk_eviction_gives_out_no_ticket_of_its_first_part() {
    let dock = Dock::open().await;
    dock.edit(&["A"], 30, Stranding::Refuse).await.unwrap();
    dock.desks[1].book(&AppointmentRequest::new("F", &time(480), 60, "L"), None).await.unwrap();
    let (owner, request) =
        (unheard(&dock, 0).await.dock("F").unwrap(), EvictionRequest { broker: "b1".into(), reason: None });
    assert_has_no_ticket(&in_a_stall(&dock, owner.evict_all(&request, None)).await.unwrap_err());
}

#[tokio::test(start_paused = true)]
async fn rows_that_share_a_transaction_get_no_ticket_of_it() {
    let dock = Dock::open().await;
    dock.edit(&["A"], 30, Stranding::Refuse).await.unwrap();
    let limit = PlanChanges { limit_per_day: Some(2.into()), ..PlanChanges::default() };
    dock.desks[0].change_facility("F", &limit, Default::default(), Stranding::Refuse, None).await.unwrap();
    let rows =
        [480, 540, 600].map(|start| AppointmentRequest::new("F", &time(start), 60, &format!("L{start}")));
    let ((client, wire), (noting, sent)) = (dock.federation.client(), std::sync::mpsc::channel());
    wire.tamper(move |_, message| {
        let Message::Submit { transactions, .. } = message else { return vec![message] };
        for claims in transactions.iter().filter_map(|it| it.transaction.claims()) {
            _ = noting.send(claims.takes.len());
        }
        Vec::new()
    });
    let (desk, batch) =
        (desk_of(&client, 1).await, BatchRequest { appointments: rows.into(), ..Default::default() });
    let rows = in_a_stall(&dock, desk.book_batch(&batch, None)).await.unwrap().rows;
    assert!(rows.iter().all(|row| !row.message.contains("ticket")), "{rows:?}");
    // The third is beyond the limit, so it is in no transaction.
    let wanted = [RowResult::Unknown, RowResult::Unknown, RowResult::Failed];
    assert!(rows.iter().map(|row| &row.result).eq(&wanted), "{rows:?}");
    assert_eq!(std::collections::BTreeSet::from_iter(sent.try_iter()), [2].into());
}

#[tokio::test(start_paused = true)]
async fn of_a_lifting_and_a_bar_that_overlap_the_later_stands() {
    let dock = Dock::open().await;
    let desk = &dock.desks[0];
    for _ in 0..12 {
        let (lifted, barred) = tokio::join!(biased; Box::pin(desk.set_barred("b1", false, None)), Box::pin(desk.set_barred("b1", true, None)));
        lifted.and(barred).unwrap();
        assert_eq!(desk.barred().await.unwrap().barred, ["b1"]);
    }
}
