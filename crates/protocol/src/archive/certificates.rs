//! Piecing an epoch's certificates together, when no one peer gives them all.
//!
//! Most peers store headers without checking their votes, so a lying collector can leave each with a few false ones.
//! An archivist finds out which of its own are false, and asks the epoch's members for just those. Each true one goes
//! to its block store, so the search resumes wherever it was left.

use std::collections::BTreeSet;
use std::sync::Arc;

use proofs::pool::Pool;
use proofs::registry::Bundle;
use proofs::{CertifiedHeader, ClaimedHeader, Epoch, Height, PeerKey};

use super::{Done, Host};
use crate::Stored;
use crate::runtime::{Context, Disk, Effect, Urgency};
use crate::wire::{AskId, Message, Query};

/// So many headers are sought in one round, each of so many members.
const HEADERS_ASKED: usize = 8;
const MEMBERS_ASKED: usize = 4;

#[derive(Default)]
pub struct Certificates {
    /// Those asked in the last round that have not answered, each with the first header that it was asked for.
    awaited: BTreeSet<(PeerKey, Height)>,
    jobs: usize,
}

/// What a job found.
#[derive(Default)]
pub struct Checked {
    /// Headers with true votes, which the block store has only with unchecked ones or with none.
    sealed: Vec<CertifiedHeader>,
    /// The first few that have no true votes here, and the pool that made them.
    lacking: Option<(Arc<Pool>, Vec<Height>)>,
}

fn survey(stored: &Stored, epoch: Epoch) -> Option<Checked> {
    let (settings, pool) = (stored.federation.settings, stored.pool(epoch)?);
    let mut sealed = Vec::new();
    let is_lacking = |height: &Height| match stored.header(*height) {
        Some(own) if own.is_sealed() => false,
        own => own.and_then(|own| own.unchecked()?.verify(&pool).ok()).map(|it| sealed.push(it)).is_none(),
    };
    let heights = settings.closing(epoch.previous()).next().through(settings.closing(epoch));
    let lacking = heights.filter(is_lacking).take(HEADERS_ASKED).collect();
    Some(Checked { sealed, lacking: Some((pool, lacking)) })
}

fn check(stored: &Stored, epoch: Epoch, headers: Vec<ClaimedHeader>) -> Option<Checked> {
    let pool = stored.pool(epoch)?;
    let is_lacking =
        |claim: &ClaimedHeader| stored.header(claim.leaf.header.height).is_none_or(|own| !own.is_sealed());
    let sealed = headers.into_iter().filter(is_lacking).map_while(|claim| claim.verify(&pool).ok());
    Some(Checked { sealed: sealed.collect(), lacking: None })
}

impl Certificates {
    fn work(
        &mut self,
        cx: &mut Context<impl Host>,
        epoch: Epoch,
        work: impl FnOnce(&Stored) -> Option<Checked> + Send + 'static,
    ) {
        let stored = cx.chain.stored.clone();
        self.jobs += 1;
        let job = move || Done::Certified(Bundle::Epoch(epoch), work(&stored).unwrap_or_default());
        cx.out.work(Urgency::Archive, job);
    }

    /// Begins a round, unless the last one's answers are still being checked.
    pub fn seek(&mut self, cx: &mut Context<impl Host>, epoch: Epoch) {
        if self.jobs == 0 {
            self.work(cx, epoch, move |stored| survey(stored, epoch));
        }
    }

    pub fn receive(
        &mut self,
        cx: &mut Context<impl Host>,
        epoch: Epoch,
        from: PeerKey,
        headers: Vec<ClaimedHeader>,
    ) {
        if headers.first().is_some_and(|first| self.awaited.remove(&(from, first.leaf.header.height))) {
            self.work(cx, epoch, move |stored| check(stored, epoch, headers));
        }
    }

    /// Returns whether the block store has, or is about to have, true votes for every header of the epoch.
    pub fn done(
        &mut self,
        cx: &mut Context<impl Host>,
        id: AskId,
        Checked { sealed, lacking }: Checked,
    ) -> bool {
        self.jobs = self.jobs.saturating_sub(1);
        for header in sealed {
            if cx.chain.header(header.height).is_none_or(|own| own.id() == header.id()) {
                cx.out.disk(Disk::Persist((&header).into()));
            }
        }
        let Some((pool, heights)) = lacking else { return false };
        self.awaited.clear();
        for &from in heights.iter().flat_map(|height| [height; MEMBERS_ASKED]) {
            let member = pool.member(pool.by_stake(cx.random() as u16 as usize)).contact.clone();
            if self.awaited.insert((member.key, from)) {
                let (key, known) = (member.key, cx.chain.tip().height);
                cx.out.push(Effect::Introduce(member));
                cx.out.send(key, Message::Ask { id, known, query: Query::Headers { from } });
            }
        }
        heights.is_empty()
    }
}
