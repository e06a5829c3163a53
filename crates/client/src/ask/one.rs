//! One query to one peer.

use std::sync::atomic::Ordering::Relaxed;

use async_recursion::async_recursion as boxed;
use proofs::{Contact, Height};
use protocol::wire::{AskId, Cannot, Message, Query, Service};
use tokio::time::Instant;

use crate::Trouble;
use crate::client::Core;
use crate::rpc::meter::note_held;
use crate::rpc::remote::{Remote, Reply};

impl Core {
    /// `from` has given a good answer to a query that needs no wait, and was `asked` at that time.
    pub fn note_answer(&self, from: &Remote, asked: Instant) {
        let now = Instant::now();
        from.answer_time.lock().note(now, now - asked);
        from.grant(Service::Reads).note_success(now);
        self.retries.lock().note_success();
    }

    /// Waits for as long as the link lasts.
    #[boxed]
    pub async fn ask(&self, remote: &Remote, query: Query) -> Result<Reply, Trouble> {
        self.ask_as_of(self.height(), remote, query).await
    }

    /// Likewise, for an answer whose header is to be tied to the block at `known`.
    #[boxed]
    pub async fn ask_as_of(&self, known: Height, remote: &Remote, query: Query) -> Result<Reply, Trouble> {
        if !query.needs_enrolment() {
            return self.ask_once(known, remote, query).await;
        }
        let tip = self.tip();
        let is_member =
            self.trust.read().pool(tip.epoch).is_some_and(|pool| pool.find(&remote.key).is_some());
        self.reader.ask(tip.height, is_member, || self.ask_once(known, remote, query.clone())).await
    }

    async fn ask_once(&self, known: Height, remote: &Remote, query: Query) -> Result<Reply, Trouble> {
        let id = AskId(remote.asked.fetch_add(1, Relaxed));
        let ask = Message::Ask { id, known, query };
        let untaken = remote.queries.wait(id, || self.transport.send(&remote.contact(), ask)).await?;
        untaken.take().inspect(|reply| note_held(reply.size)).ok_or(Trouble::Cannot(Cannot::Busy))
    }

    pub fn name(&self, remote: &Remote) -> String {
        let Contact { key, address } = &remote.contact();
        match self.config.genesis.registry().find(key) {
            Some((_, peer)) => format!("{} at {address}", peer.name),
            None => format!("{key:?} at {address}"),
        }
    }
}
