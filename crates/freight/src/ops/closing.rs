//! A closed log goes on making blocks, but cannot know what became of a hold: the log that is restored from it may have
//! confirmed that. So for holds, its clock stops at the closing.

use proofs::claims::View;
use proofs::registry::Topic;
use proofs::{Header, Time};

use crate::ops::survey::Survey;
use crate::ops::timeline::lapse;
use crate::{Error, Freight};

impl Freight {
    /// The date of the block that closed the log. There may be none if the log is known to have been open at `time`.
    pub(crate) async fn closing_before(&self, time: Time) -> Result<Option<Time>, Error> {
        let (known, client) = (self.known(), self.client());
        if known.closed.get().is_none() && *known.open_until.lock() < time {
            let seen = client.tip().time;
            match Box::pin(client.known_registry(Topic::Account(self.broker_id()))).await?.closed_at() {
                Some(height) => _ = known.closed.set(Box::pin(client.block_time(height)).await?),
                None => {
                    let until = &mut *known.open_until.lock();
                    *until = seen.max(*until);
                }
            }
        }
        Ok(known.closed.get().copied().filter(|closed| *closed < time))
    }

    /// Undoes the lapses in `survey` that came after a closing. Only a lapse that is new to this handle costs a read.
    pub(crate) async fn stop_clock(&self, survey: &mut Survey) -> Result<(), Error> {
        let lapses = survey.views.iter().flat_map(View::claims).filter_map(lapse);
        let Some(last) = lapses.map(|(moment, _)| moment.time).max() else { return Ok(()) };
        if let Some(closed) = self.closing_before(last).await? {
            survey.views = survey.sheets.iter().map(|sheet| sheet.at(closed)).collect();
            survey.time = closed;
        }
        Ok(())
    }

    /// Seats take a hold whose clock has stopped for lapsed, so a transaction that rests on it would conflict for ever.
    pub(crate) fn check_clock_runs(&self, header: &Header, views: &[View]) -> Result<(), Error> {
        let is_overdue = |view: &View| view.next_lapse().is_some_and(|lapse| lapse <= header.time);
        match self.known().closed.get().is_some() && views.iter().any(is_overdue) {
            true => Err(client::Error::Closed.into()),
            false => Ok(()),
        }
    }
}
