//! Answering the queries that anyone may ask of any peer. Whatever may need the disk is done in a job.

use std::sync::Arc;

use proofs::body::Runs;
use proofs::codec::List;
use proofs::log::{ConsistencyProof, Subtree};
use proofs::registry::{Predecessor, Registry, RegistryProof, Topic};
use proofs::{CertifiedHeader, Contact, Genesis, Hash, Height};

use super::Context;
use super::own_entry::{OwnEntry, STALE_BLOCKS};
use crate::mempool::Client;
use crate::recent::{Recent, advance};
use crate::seat::Seat;
use crate::wire::keeper::ShardUpdate;
use crate::wire::{Advance, Answer, AskId, Cannot, Message, Query};
use crate::{Stored, VoteChecker};

/// Further behind than this, it is cheaper to skip ahead than to check every header.
const FAR_BLOCKS: u64 = 128;

type Reply = Result<(Option<Box<Advance>>, Answer), Cannot>;

fn message(id: AskId, reply: Reply) -> Message {
    let (advance, answer) = reply.unwrap_or_else(|why| (None, Answer::Cannot(why)));
    Message::Answer { id, advance, answer }
}

pub fn answer(cx: &mut Context, (seat, place): (&Seat, &OwnEntry), asker: Client, id: AskId, query: Query) {
    let tip = cx.chain.tip().height;
    let query = match query {
        Query::Next if tip.since(asker.known) <= FAR_BLOCKS => Query::Headers { from: asker.known.next() },
        query => query,
    };
    let reply = match query {
        Query::Outcome { id: sought, after } => seat.search(cx, asker, id, sought, after).err().map(Err),
        Query::Feed { .. } if seat.feeder().registry(seat.state()).find(&asker.key).is_none() => {
            Some(Err(Cannot::NotHeld))
        }
        // An answer would go to the asker's keeper, which can do nothing with it until its node has the header.
        Query::Feed { height, .. } if height > asker.known => {
            seat.feeder().feed_again(cx, &asker.key, height).is_none().then_some(Err(Cannot::Behind(tip)))
        }
        Query::Segments { after, height, shards } => {
            let feed = seat.feeder().blocks(&asker.key, (after, height), &shards, height >= asker.known);
            Some(feed.map(|feed| (None, Answer::Feed { height, feed })).ok_or(Cannot::NotHeld))
        }
        query => from_memory(cx, seat, asker.known, &query).or_else(|| {
            let pool = cx.chain.latest_pool().clone();
            let log = Log {
                recent: cx.chain.recent.clone(),
                stored: cx.chain.stored.clone(),
                genesis: cx.me.genesis.clone(),
                state: seat
                    .fresh_state(tip.minus(STALE_BLOCKS))
                    .map(|state| (state.id.height, state.registry.clone()))
                    .ok_or(if pool.find(&cx.me.key).is_some() {
                        Cannot::Behind(tip)
                    } else {
                        Cannot::NotHeld
                    }),
                own_place: matches!(query, Query::Registry(Topic::Place(key)) if key == cx.me.key)
                    .then(|| place.proof.clone())
                    .flatten(),
                members: List::first_of(std::iter::from_fn(|| {
                    Some(cx.pick(&pool.roster().members)?.contact.clone())
                })),
            };
            let is_started = cx.serve_and_persist(&asker.key, move || {
                let mut checker = VoteChecker::new(&log.stored, pool);
                let reply = log.answer(&mut checker, asker.known, query);
                (vec![(asker.key, message(id, reply))], checker.checked)
            });
            (!is_started).then_some(Err(Cannot::Busy))
        }),
    };
    reply.into_iter().for_each(|reply| cx.out.send(asker.key, message(id, reply)));
}

fn from_memory(cx: &Context, seat: &Seat, known: Height, query: &Query) -> Option<Reply> {
    let (recent, tip) = (&cx.chain.recent, cx.chain.tip().height);
    let sealed = |height| recent.get(height).filter(|header| header.is_sealed());
    let header = |height| {
        let header = sealed(height).filter(|_| known > tip || recent.get(known).is_some())?;
        Some(Ok((Some(recent.advance(known, header)), Answer::Header)))
    };
    let answer = match *query {
        Query::Header(height) | Query::Headers { from: height } | Query::Consistency { new: height, .. }
            if height > tip =>
        {
            return Some(Err(Cannot::Behind(tip)));
        }
        Query::Tip => return header(tip),
        Query::Header(height) => return header(height),
        Query::Headers { from } => {
            // If some have unchecked votes, a job checks those, so that the answer is not cut short at the first.
            let heights = from.through(tip).take(crate::wire::ANSWERED_HEADERS_MAX);
            let headers = heights.map(|height| Some(sealed(height)?.sealed().clone()));
            Answer::Headers(List::first_of(headers.collect::<Option<Vec<_>>>()?))
        }
        Query::Consistency { old, new } => {
            Answer::Consistency(ConsistencyProof::prove(old.next().0, new.next().0, |subtree| {
                recent.subtree(subtree)
            })?)
        }
        Query::Roster(epoch) => Answer::Roster(Box::new(cx.chain.pool(epoch)?.roster().clone())),
        Query::Next => Answer::Far,
        Query::Fitness => Answer::Fitness { clock: cx.now.wall, may_vote: seat.may_vote() },
        Query::Feed { height, ref shards } => {
            let state = Some(seat.state()).filter(|state| state.id.height == height);
            let entries = || state.map(|state| ShardUpdate::new(&state.table, &Runs::new(), shards));
            let Some(feed) = seat.feeder().block(height, shards).or_else(entries) else {
                return Some(Err(Cannot::NotHeld));
            };
            Answer::Feed { height, feed }
        }
        Query::Share(_)
        | Query::Registry(_)
        | Query::Checkpoint { .. }
        | Query::Genesis
        | Query::Inherited(_)
        | Query::Archive(_) => {
            return None;
        }
        Query::Outcome { .. }
        | Query::Segments { .. }
        | Query::Fresh { .. }
        | Query::Keeper(_)
        | Query::Forward(_)
        | Query::Handover(_) => {
            return Some(Err(Cannot::NotHeld));
        }
    };
    Some(Ok((None, answer)))
}

/// The whole log: its recent headers from memory, since the disk may not have them yet, and the rest from there.
struct Log {
    recent: Recent,
    stored: Stored,
    genesis: Arc<Genesis>,
    /// A member's registry, and its height. Clients take the members' "not held" to mean that a key is not enrolled.
    state: Result<(Height, Arc<Registry>), Cannot>,
    /// This peer's last proof of its own place, if that is what is asked for.
    own_place: Option<(Height, RegistryProof)>,
    /// A few of the pool.
    members: List<Contact, 3>,
}

impl Log {
    fn header(&self, height: Height) -> Option<CertifiedHeader> {
        (height <= self.recent.tip().height)
            .then(|| self.recent.get(height).cloned().or_else(|| self.stored.header(height)))?
    }

    /// One that ends in a gap, or in what the block store has dropped, may still be on the edge of a header after it,
    /// such as either of the two `ends` that a proof is to tie.
    fn subtree(&self, subtree: Subtree, ends: [Height; 2]) -> Option<Hash> {
        let on_edge = |height| self.header(height)?.leaf().subtree(subtree);
        on_edge(Height(subtree.end).previous())
            .or_else(|| self.recent.subtree(subtree))
            .or_else(|| ends.into_iter().chain([self.stored.federation.settings.origin]).find_map(on_edge))
    }

    fn answer(&self, checker: &mut VoteChecker, known: Height, query: Query) -> Reply {
        let mut sealed = |height| checker.seal(self.header(height)?);
        let mut with_header = |height| {
            let header = sealed(height).ok_or(Cannot::NotHeld)?;
            let find = |subtree| self.subtree(subtree, [known, height]);
            Ok((Some(advance(known, &header, find)), Answer::Header))
        };
        let answer = match query {
            Query::Tip => return with_header(self.recent.tip().height),
            Query::Header(height) => return with_header(height),
            Query::Headers { from } => {
                let headers = from.through(self.recent.tip().height).map_while(sealed);
                let headers = List::first_of(headers.map(|header| header.sealed().clone()));
                (!headers.is_empty()).then_some(Answer::Headers(headers))
            }
            Query::Registry(topic) => {
                let (height, proof) = match &self.state {
                    Ok((height, registry)) => (*height, registry.registry_proof(topic)),
                    Err(why) => self.own_place.clone().ok_or(*why)?,
                };
                return Ok((with_header(height)?.0, Answer::Registry(height, Box::new(proof))));
            }
            Query::Checkpoint { from } => {
                let route = self.state.as_ref().ok().and_then(|(_, registry)| registry.route(from));
                let route = route.and_then(|route| {
                    let leaf = self.header(route.end()?.height)?.leaf().clone();
                    Some(Box::new((route, leaf)))
                });
                Some(Answer::Checkpoint { route, members: self.members.clone() })
            }
            Query::Genesis => Some(Answer::Genesis(self.genesis.to_front())),
            Query::Consistency { old, new } => {
                ConsistencyProof::prove(old.next().0, new.next().0, |subtree| {
                    self.subtree(subtree, [old, new])
                })
                .map(Answer::Consistency)
            }
            Query::Roster(epoch) => {
                self.stored.pool(epoch).map(|pool| Answer::Roster(Box::new(pool.roster().clone())))
            }
            Query::Archive(query) => crate::archive::answer(&self.stored, query),
            Query::Share(block) => {
                self.stored.block_store.share(block).map(|(_, share)| Answer::Share(share))
            }
            Query::Inherited(block) => {
                let is_handed = |old: &&Predecessor| old.last_blocks.iter().any(|(each, _)| *each == block);
                let kept = self.genesis.predecessor().filter(is_handed);
                let kept = kept.and_then(|_| self.stored.block_store.share(block));
                kept.map(|(leaf, share)| Answer::Inherited(Box::new(leaf), share))
            }
            _ => None,
        };
        answer.map(|answer| (None, answer)).ok_or(Cannot::NotHeld)
    }
}
