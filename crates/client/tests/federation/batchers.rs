//! A broker gains no hold on clients by spreading its stake over many voters.

use proofs::Height;
use tokio::time::Instant;

use crate::harness::{Federation, key, value};

#[tokio::test(start_paused = true)]
async fn a_broker_with_a_fifth_of_the_stake_and_many_silent_voters_holds_up_no_write_for_long() {
    let federation = Federation::with_ghosts(100).await;
    federation.reach(Height(30)).await;
    let mut waits = Vec::new();
    for number in 0..8 {
        let (broker, began) = (federation.broker(number).0, Instant::now());
        let done = broker.request().put(&[(key(&format!("@b{number}/a")), Some(value("x")))]).await;
        waits.push(done.ok().map(|_| began.elapsed().as_secs()));
    }
    // Each of the five batchers that it keeps may take up to 3 s.
    assert!(waits.iter().all(|wait| wait.is_some_and(|wait| wait < 15)), "the writes took {waits:?} seconds");
}
