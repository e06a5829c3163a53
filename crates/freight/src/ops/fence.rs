//! Making sure that no earlier request through this handle can still change a stop.
//!
//! A stop that matches needs no write, and so conflicts with nothing. If an earlier transaction for that stop
//! [may be on its way](crate::state::stop_turns), the request first commits a *fence*: a write that changes nothing, to a key that the
//! earlier transaction has read. That transaction is then either before the fence, where the request sees it, or aborted.

use async_recursion::async_recursion as boxed;
use client::Ending;
use tokio::time::timeout;

use crate::model::ask::{Ask, Decision};
use crate::model::stop::StopName;
use crate::ops::write::BY_CLAIMS;
use crate::rules::attempt::Decide;
use crate::state::stop_turns::{Arrival, Fence, Turns};
use crate::{Error, Freight};

impl Turns {
    /// Passes on how the write of these turns has `ended`.
    pub fn ended<T>(&self, ended: Result<T, Error>) -> Result<T, Error> {
        if !ended.as_ref().is_err_and(|why| why.kind().ending() == Ending::Unknown) {
            self.set_undecided(false);
        }
        ended
    }
}

impl Freight {
    /// The turns of `arrival` at `stops`, once nothing that an earlier request has sent for those can commit any more.
    #[boxed]
    pub(crate) async fn turns_at(&self, arrival: &Arrival, stops: Vec<&StopName>) -> Result<Turns, Error> {
        let (all, patience) = (&self.known().stop_turns, self.client().patience());
        let late = |_| client::Error::unsettled("an earlier request for the same stop is still undecided");
        let mut turns =
            timeout(patience, arrival.turns_at(stops.into_iter().collect())).await.map_err(late)?;
        let fenced = match turns.fence() {
            None => Ok(()),
            Some(Fence::Stops(stops)) => {
                self.fence(&|it| it.fence_stops(&stops)).await.map(|()| turns.note_fenced())
            }
            Some(Fence::All) => {
                let _alone = timeout(patience, all.fencing.lock()).await.map_err(late)?;
                match turns.fence() {
                    None => Ok(()),
                    Some(_) => all.fence_all(self.fence(&|it| it.fence_all_stops())).await,
                }
            }
        };
        match fenced {
            Err(Error::Client(trouble)) if trouble.ending() != Ending::Denied => {
                Err(Error::from(trouble).of_one_part())
            }
            // What bars this peer from writing also bars its earlier transactions, and the request meets it if it needs a write.
            Ok(()) | Err(_) => Ok(turns),
        }
    }

    async fn fence(&self, rule: Decide<'_, ()>) -> Result<(), Error> {
        let ask = &Ask::of(None, &())?.sealing();
        self.submit(ask, &BY_CLAIMS, &|it| rule(it).map(Decision::of)).await.map(drop)
    }
}
