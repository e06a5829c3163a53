//! Strandings that an owner has not noted, since it lies, it has left the federation, or its gateway died in the middle of an edit.
//!
//! Whichever of the holder's programs first sees one writes the note itself, as read repair does in a replicated store. The
//! stranding is then a revision like any other, with one sequence and one height in every feed.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use client::{Ending, Tx};
use tokio::time::timeout;

use crate::model::ask::Ask;
use crate::model::name::Id;
use crate::ops::write::BY_CLAIMS;
use crate::replay::story::Placed;
use crate::state::known::Occasion;
use crate::{Error, Freight};

/// How many appointments one transaction notes.
const NOTED_AT_ONCE: usize = 128;
/// An owner could make every guarded attempt conflict. A later attempt's note may be out of date, and is then corrected.
const GUARDED_ATTEMPTS: usize = 2;
/// A read waits this long for others' notes, which may be held up.
const TURN_PATIENCE: Duration = Duration::from_secs(5);

impl Placed {
    fn occasion(&self) -> Occasion {
        (self.id.tag(), self.sequence, self.site.plan.as_ref().map(|row| row.position.height))
    }
}

impl Freight {
    /// Whether the newest revision `placed` is untold, and this program has yet to find out whether it can note that.
    pub(crate) fn owes_note(&self, placed: &Placed) -> bool {
        placed.notice_due(self.now()).is_some()
            && self.known().settled_notes.get(&placed.occasion()).is_none()
    }

    /// Notes those of the newest revisions `found` that are untold, as far as this program may write. They are all at one
    /// facility. Nothing fails, since every view shows a stranding anyway.
    ///
    /// Any number of callers that may only read can get here, so a facility has one such transaction on its way at most.
    pub(crate) async fn note_untold(&self, found: &[Placed]) {
        let Some(first) = found.iter().find(|placed| self.owes_note(placed)) else { return };
        let turn = self.known().turn_to_note(first.site.resource());
        let Ok(turn) = timeout(TURN_PATIENCE, turn.lock_owned()).await else { return };
        let owed = Vec::from_iter(found.iter().filter(|placed| self.owes_note(placed)).map(Placed::occasion));
        let freight = self.clone();
        // The task keeps the turn, or a caller could have another transaction signed by hanging up.
        let noting = tokio::spawn(async move {
            for some in owed.chunks(NOTED_AT_ONCE) {
                let ids = Vec::from_iter(some.iter().map(|(tag, ..)| Id::of_tag(*tag)));
                match Box::pin(freight.at_tip().write_own_notes(&ids)).await {
                    Ok(()) => {}
                    Err(Error::Client(trouble)) if trouble.ending() == Ending::Denied => {}
                    Err(_) => break,
                }
                some.iter().for_each(|occasion| freight.known().settled_notes.put(*occasion, ()));
            }
            drop(turn);
        });
        if let Some(panic) = noting.await.err().and_then(|error| error.try_into_panic().ok()) {
            std::panic::resume_unwind(panic);
        }
    }

    async fn write_own_notes(&self, ids: &[Id]) -> Result<(), Error> {
        let attempts = &AtomicUsize::new(0);
        let (ask, ids) = (&Ask::of(None, &())?, &BTreeSet::from_iter(ids.iter().copied()));
        let body = |tx: Tx| async move {
            let is_guarded = attempts.fetch_add(1, Relaxed) < GUARDED_ATTEMPTS;
            self.loader(&tx).decide(ask, &|attempt| attempt.note_untold(ids, is_guarded)).await
        };
        self.write(ask, &BY_CLAIMS, body).await.map(drop)
    }
}
