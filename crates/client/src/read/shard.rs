//! A whole shard, a part at a time, as a new keeper would copy it.

use std::sync::Arc;

use async_recursion::async_recursion as boxed;
use futures::future::try_join_all;
use proofs::chunk::ProvenChunk;
use proofs::registry::{Registry, Topic};
use proofs::run::Run;
use proofs::table::EntryProof;
use proofs::{BadProof, CertifiedHeader, Key, Shard};
use protocol::keeper;
use protocol::wire;
use protocol::wire::keeper::At;
use protocol::wire::{Answer, Query};
use tokio::time::Instant;

use crate::ask::{EXCUSES_MAX, Pace};
use crate::client::Core;
use crate::rpc::remote::Remote;
use crate::wait::persist;
use crate::{Client, Error, Trouble};

impl Client {
    /// The brokers and every shard's entry, all at one height that is no lower than this client's.
    #[boxed]
    pub async fn entries(&self) -> Result<(CertifiedHeader, Registry, Vec<EntryProof>), Error> {
        let (core, deadline, probes) =
            (&self.core, self.core.deadline(), &self.core.settings().shards.probes());
        persist(deadline, || async {
            let (brokers, header) = core.registry_and_header(Topic::Accounts, deadline).await?;
            let at = At::Exactly(header.height);
            let entries = try_join_all(probes.iter().map(|probe| core.entry(probe, at, deadline))).await?;
            Ok((header, brokers, entries))
        })
        .await
    }

    /// The runs that have not been folded into the shard's tree, oldest first, and the entry that says so.
    #[boxed]
    pub async fn unfolded(&self, shard: Shard) -> Result<(EntryProof, Vec<Run>), Error> {
        let (core, deadline) = (&self.core, self.core.deadline());
        persist(deadline, || async {
            let proof = core.newest_entry(shard, deadline).await?;
            let (after, mut last, mut all) = (proof.entry.folded.height, proof.entry.head, Vec::new());
            while last.height > after {
                let check = |answer| match answer {
                    wire::keeper::Answer::Runs { before, runs } if !runs.is_empty() => {
                        let leads_there = runs.iter().fold(before, |link, run| run.link(link)) == last;
                        BadProof::unless(leads_there, "those are not the shard's runs")
                            .map(|()| (before, runs))
                    }
                    _ => Err(BadProof("it sent no runs")),
                };
                let (before, runs) = core
                    .copy(shard, wire::keeper::Query::Runs { shard, after, last }, deadline, check)
                    .await?;
                all.splice(..0, runs.into_iter().filter(|run| run.height() > after));
                last = before;
            }
            Ok((proof, all))
        })
        .await
    }

    /// The rows that follow `after` in whichever tree the shard has now.
    #[boxed]
    pub async fn chunk(&self, shard: Shard, after: Option<&Key>) -> Result<ProvenChunk, Error> {
        let (core, deadline) = (&self.core, self.core.deadline());
        persist(deadline, || async {
            let tree = core.newest_entry(shard, deadline).await?.entry.tree;
            let check = |answer| match answer {
                wire::keeper::Answer::Chunk(chunk) => {
                    let chunk = chunk.check(tree, after)?;
                    BadProof::unless(keeper::is_ample(&chunk), "the chunk is cut short").map(|()| chunk)
                }
                _ => Err(BadProof("it sent no chunk")),
            };
            core.copy(
                shard,
                wire::keeper::Query::Chunk { shard, tree, after: after.cloned() },
                deadline,
                check,
            )
            .await
        })
        .await
    }
}

impl Core {
    /// The proof of any key starts from its shard's entry.
    async fn entry(&self, probe: &Key, at: At, deadline: Instant) -> Result<EntryProof, Error> {
        let read = self
            .read_shard(self.shard(&probe.folder_hash()), std::slice::from_ref(probe), at, deadline)
            .await?;
        Ok(read.proof.entry().clone())
    }

    async fn newest_entry(&self, shard: Shard, deadline: Instant) -> Result<EntryProof, Error> {
        let probe = self.settings().shards.probes().swap_remove(shard.0.into());
        self.entry(&probe, At::AtLeast(self.height()), deadline).await
    }

    async fn copy<T>(
        &self,
        shard: Shard,
        query: wire::keeper::Query,
        deadline: Instant,
        check: impl Fn(wire::keeper::Answer) -> Result<T, BadProof>,
    ) -> Result<T, Error> {
        let (query, check) = (&query, &check);
        let ask = |from: Arc<Remote>| async move {
            match self.ask(&from, Query::Keeper(query.clone())).await?.answer {
                Answer::Keeper(answer) => Ok(check(answer)?),
                _ => Err(Trouble::OFF_THE_POINT),
            }
        };
        self.ask_any_keeper(shard, (Pace::Slow, EXCUSES_MAX), deadline, ask).await
    }
}
