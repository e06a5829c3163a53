//! Making sure that no earlier request through this handle can still change a stop.
//!
//! A stop that matches needs no write, and so conflicts with nothing. If an earlier transaction for that stop
//! [may be on its way](crate::state::stop_turns), the request first commits a *fence*: a write that changes nothing, to a key that the
//! earlier transaction has read. That transaction is then either before the fence, where the request sees it, or aborted.

use async_recursion::async_recursion as boxed;
use client::{Ending, Evidence};
use futures::FutureExt;
use tokio::time::timeout;

use crate::model::ask::{Ask, Decision};
use crate::model::name::Id;
use crate::model::stop::StopName;
use crate::ops::write::{BY_CLAIMS, Written};
use crate::rules::attempt::Decide;
use crate::rules::stop_order::StopOrder;
use crate::state::stop_turns::{Arrival, Fence, Turns};
use crate::{Error, Freight};

/// Up to so many appointments are fenced one by one.
const IDS_FENCED_MAX: usize = 256;

impl Freight {
    /// [Submits](Self::submit) a holder's change of the appointment `id`, which may be a stop's.
    pub(crate) async fn submit_by_id<T: Send>(
        &self,
        (ask, id): (&Ask<'_>, Id),
        evidence: &Evidence<'_, Vec<u8>>,
        rule: Decide<'_, Decision<T>>,
    ) -> Result<Written<T>, Error> {
        let change = &self.known().stop_turns.change_by_id(id);
        let rule: Decide<_> = &|it| {
            it.heed_fences(id);
            rule(it).inspect(|_| change.undecided.set(it.draft.borrow().claims.is_some()))
        };
        change.undecided.until(self.submit(ask, evidence, rule).await)
    }

    /// The turns of `arrival` at `stops`, once nothing that an earlier request has sent for those can commit any more. A call for
    /// a `single` stop gives its order.
    #[boxed]
    pub(crate) async fn turns_at(
        &self,
        arrival: &Arrival,
        stops: Vec<&StopName>,
        single: Option<&StopOrder>,
    ) -> Result<Turns, Error> {
        let mut turns = self.waiting(arrival.turns_at(stops.into_iter().collect())).await?;
        let fenced = async {
            self.fence_stops(&mut turns).await?;
            self.fence_changes_by_id(arrival, single).await
        };
        match fenced.await {
            Err(Error::Client(trouble)) if trouble.ending() != Ending::Denied => {
                Err(Error::from(trouble).of_one_part())
            }
            // What bars this peer from writing also bars its earlier transactions, and the request meets it if it needs a write.
            Ok(()) | Err(_) => Ok(turns),
        }
    }

    async fn waiting<T>(&self, earlier: impl Future<Output = T>) -> Result<T, Error> {
        let late =
            |_| client::Error::unsettled("an earlier request for the same stop is still undecided").into();
        timeout(self.client().patience(), earlier).await.map_err(late)
    }

    async fn fence_stops(&self, turns: &mut Turns) -> Result<(), Error> {
        match turns.fence() {
            None => Ok(()),
            Some(Fence::Stops(stops)) => {
                self.fence(&|it| it.fence_stops(&stops)).await.map(|()| turns.note_fenced())
            }
            Some(Fence::All) => {
                let _alone = self.waiting(self.known().stop_turns.fencing.lock()).await?;
                if turns.fence().is_some() { self.fence_all().await } else { Ok(()) }
            }
        }
    }

    /// Whether `stop` neither has one of the appointments `ids`, nor would adopt any appointment.
    async fn is_clear_of(&self, stop: &StopOrder, ids: Vec<Id>) -> bool {
        let rule: Decide<_> = &|it| {
            let own = it.stop_row(&stop.name)?.and_then(|row| row.appointment);
            Ok(ids.iter().all(|id| own != Some(id.tag())) && !it.sync(stop, &[])?.0.is_adopting)
        };
        self.look_at(stop, rule).await.unwrap_or(false)
    }

    /// A `single` stop does not wait for changes that cannot touch it. A change that has been left undecided is fenced whatever its stop.
    async fn fence_changes_by_id(&self, arrival: &Arrival, single: Option<&StopOrder>) -> Result<(), Error> {
        let mut running = arrival.running_by_id();
        if let Some(stop) = single.filter(|_| !running.is_empty())
            && self.is_clear_of(stop, running.iter().map(|(id, _)| *id).collect()).boxed().await
        {
            running.clear();
        }
        let ended = async {
            for (_, change) in &running {
                drop(change.lock().await);
            }
        };
        self.waiting(ended).await?;
        if arrival.left_by_id().is_empty() {
            return Ok(());
        }
        let _alone = self.waiting(self.known().stop_turns.fencing.lock()).await?;
        let left = arrival.left_by_id();
        match left.len() {
            0 => {}
            1..=IDS_FENCED_MAX => self.fence(&|it| it.fence_appointments(left.values().copied())).await?,
            _ => self.fence_all().await?,
        }
        arrival.note_fenced_by_id(&left);
        Ok(())
    }

    async fn fence_all(&self) -> Result<(), Error> {
        self.known().stop_turns.fence_all(self.fence(&|it| it.fence_all_stops())).await
    }

    async fn fence(&self, rule: Decide<'_, ()>) -> Result<(), Error> {
        let ask = &Ask::of(None, &())?.sealing();
        self.submit(ask, &BY_CLAIMS, &|it| rule(it).map(Decision::of)).await.map(drop)
    }
}
