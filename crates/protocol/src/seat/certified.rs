//! What follows when a round is certified: its headers are sealed, and keepers are fed.

use proofs::body::Runs;
use proofs::certificate::Motion;
use proofs::log::{ConsistencyProof, Subtree};
use proofs::registry::{Entry, Registry};
use proofs::table::Table;
use proofs::{CertifiedHeader, Shard};

use super::duty::Duty;
use super::{Held, Host};
use crate::keeper;
use crate::ledger::Block;
use crate::runtime::{Context, Effect};
use crate::wire::Message;
use crate::wire::keeper::Feed;

/// Extends the chain up to the last block that is known to be certified, as far as we hold what that takes.
pub fn seal(cx: &mut Context<impl Host>, held: &Held, duty: &Duty) -> Option<()> {
    let ((round, last), epoch) = (duty.agreement.certified(), duty.pool.epoch());
    let certificate = |motion| {
        held.journal.certificates(epoch, proofs::Round(0)).find(|each| each.statement.motion == motion)
    };
    let certify = *held
        .journal
        .certificates(epoch, round)
        .find(|each| each.statement.motion == Motion::Certify(last))?;
    let path = held.blocks.path(cx.chain.tip().height, last);
    for step in &path {
        let id = step.leaf.id();
        let header = match certificate(Motion::Certify(id)) {
            Some(own) => CertifiedHeader::seal(step.leaf.clone(), *own, None),
            None => {
                let find = |subtree: Subtree| path.iter().find_map(|step| step.leaf.subtree(subtree));
                let extends = ConsistencyProof::prove(id.log().0, last.log().0, find)?;
                CertifiedHeader::seal(
                    step.leaf.clone(),
                    *certificate(Motion::Notarize(id))?,
                    Some((certify, extends)),
                )
            }
        };
        cx.chain.extend(cx.now.tick, header.ok()?, cx.out);
    }
    Some(())
}

/// Passes a block that we decided to our own keeper, and to the peers that our seats feed.
pub fn feed(cx: &mut Context<impl Host>, header: &CertifiedHeader, block: &Block) -> Option<()> {
    let (state, runs) = (&block.state, block.runs.as_ref()?);
    cx.out.push(Effect::Keeper(keeper::Input::Ran {
        height: header.height,
        table: state.table.clone(),
        runs: runs.clone(),
    }));

    let pool = cx.chain.pool(header.epoch)?.clone();
    let committee = pool.committee(header.round);
    let called = state.registry.called_at(header.height);
    for seat in committee.seats_of(pool.find(&cx.me.key)?).iter() {
        // It may be awake, and know no one who is left to ask. A link takes little from a stranger, so it gets no runs.
        if let Some((_, entry)) = called.filter(|(caller, _)| *caller == seat) {
            feed_one(cx, header, (&state.table, &state.registry, runs), entry, &[]);
        }
        for (_, entry) in state.registry.fed_by(seat) {
            let (peer, shards) = (&entry.peer, &entry.shards);
            // Members get their headers from the collectors, and those on duty have the rows too.
            let needs_nothing =
                pool.find(&peer.key).is_some_and(|member| shards.is_empty() || committee.has(member));
            if !needs_nothing {
                feed_one(cx, header, (&state.table, &state.registry, runs), entry, shards);
            }
        }
    }
    Some(())
}

/// Sends the peer of `entry` a block's header, and the runs of `shards`.
pub fn feed_one(
    cx: &mut Context<impl Host>,
    header: &CertifiedHeader,
    (table, registry, runs): (&Table, &Registry, &Runs),
    entry: &Entry,
    shards: &[Shard],
) -> Option<()> {
    cx.out.push(Effect::Learn(entry.peer.contact()?));
    let (feed, changed) = (Feed::new(table, runs, shards), registry.place_changed(entry));
    cx.out.send(entry.peer.key, Message::Feed { header: Box::new(header.sealed().clone()), feed, changed });
    Some(())
}
