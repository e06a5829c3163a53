//! Writes that race to a request key's marker without reading it, as only a thief's would.

use std::rc::Rc;

use futures::future::join_all;

use super::*;
use crate::plan::text;

#[test]
fn puts_and_deletes_that_race_to_a_marker_each_take_a_block_and_match_the_model() {
    play(calm(4), async |sim| {
        let (office, marker) =
            (Office::open(sim, 0, Rc::default(), PATIENCE), text::<Key>("@b0/.requests/00/0"));
        let put = async |nth| {
            let write = (marker.clone(), (nth % 3 > 0).then(|| office.fresh_value()));
            office.broker.request().put(&[write]).await.unwrap().position.unwrap().height
        };
        reach(sim, 3).await;
        let mut heights = join_all((0..6).map(put)).await;
        heights.sort();
        assert!(heights.is_sorted_by(|one, next| one < next), "{heights:?}");
        assert!(sim.oracle().model.counts["verdict: conflict"] > 0, "they never met");
    });
}
