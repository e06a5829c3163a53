//! Runs old blocks again, to see that the seats decided each as the rules say.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use client::Client;
use futures::{StreamExt, TryStreamExt, stream};
use proofs::body::Body;
use proofs::pool::Pool;
use proofs::terms::{Leaders, Led};
use proofs::transaction::SignedTransaction;
use proofs::{CertifiedHeader, Epoch, Genesis, Height};
use protocol::ledger::State;
use tokio::task::spawn_blocking;

use crate::Newest;

/// How long `export` and `audit` wait for the log to prove their block the newest, before they go on without that.
pub const PROOF_TIME_MAX: Duration = Duration::from_secs(20);

const BLOCKS_AT_ONCE: usize = 16;

/// Replay blocks from the archive, and check every certificate, signature, outcome and root
#[derive(Debug, Default, clap::Args)]
#[command(after_help = "Examples:\n  harborline audit\n  harborline audit --from 4000 --to 5000")]
pub struct Args {
    /// The first block. Only from the very first can transactions be judged again; from any other, their outcomes
    /// are checked against the certified headers [default: the first]
    #[arg(long, value_name = "HEIGHT")]
    pub from: Option<u64>,
    /// The last block [default: the newest]
    #[arg(long, value_name = "HEIGHT")]
    pub to: Option<u64>,
    /// The whole genesis file, for a peer that joined later and has only its front [default: the one in --dir]
    #[arg(long, value_name = "FILE")]
    pub genesis: Option<PathBuf>,
    /// A peer's folder, or a test federation's
    #[arg(long, env = "HARBORLINE_DIR", default_value = home::DIR_DEFAULT)]
    pub dir: PathBuf,
}

struct Checked {
    header: CertifiedHeader,
    pool: Arc<Pool>,
    body: Body,
}

pub async fn run(args: &Args) -> Result<()> {
    let (client, _) = crate::connect(&args.dir)?;
    let first = client.genesis().federation().settings.closing(Epoch(0)).next();
    client.catch_up().await?;
    let Newest { height: last, is_proved } = crate::newest(&client, PROOF_TIME_MAX).await?;
    let doubt = if is_proved { "" } else { ", which is not proved to be the newest" };
    let (from, to) = (args.from.map_or(first, Height), args.to.map_or(last, Height));
    ensure!(
        first <= from && from <= to && to <= last,
        "choose blocks, in order, from {first} to {last}{doubt}"
    );
    let mut state = (from == first)
        .then(|| whole_genesis(args, &client))
        .transpose()?
        .map(|genesis| Arc::new(State::genesis(&genesis)));

    let (mut last, mut transactions, mut leaders) = (None, 0, leaders_before(&client, from).await?);
    let mut blocks =
        stream::iter(from.through(to)).map(|height| check(&client, height)).buffered(BLOCKS_AT_ONCE);
    while let Some(Checked { header, pool, body }) = blocks.try_next().await? {
        let failed = || format!("the audit FAILED at block {}", header.height);
        let follows = last.replace(header.id()).is_none_or(|last| last == header.leaf().parent());
        ensure!(follows, "{}: it does not follow the block before", failed());
        let is_leaders = leaders.allow(&pool.committee(header.round), &header.lot);
        ensure!(is_leaders, "{}: its lot is not its leader's", failed());
        leaders.record(&pool, Led::from(&*header));
        if let Some(state) = &mut state {
            *state = state.replay(&pool, &header, &body).with_context(failed)?;
        }
        transactions += body.transactions.len();
    }
    let how = match state {
        Some(_) => {
            "Every certificate and signature is good, and running them again gave the same outcomes and roots"
        }
        None => {
            "Every certificate and signature is good, and every outcome is the certified one. None was judged again"
        }
    };
    let doubt = if args.to.is_none() { doubt } else { "" };
    say!("The audit passed: blocks {from} to {to}{doubt}, with {transactions} transactions. {how}.");
    Ok(())
}

/// Who leads as of the block before `from`, which follows from the earlier headers of `from`'s epoch.
async fn leaders_before(client: &Client, from: Height) -> Result<Leaders> {
    let settings = client.genesis().federation().settings;
    let first = settings.closing(settings.epoch_of(from).previous()).next();
    let fetch = async |height| {
        let unfetched = || format!("the audit stopped, since header {height} cannot be fetched");
        let header = client.header(height).await.with_context(unfetched)?;
        let committee = client.committee(&header).await.with_context(unfetched)?;
        anyhow::Ok((committee.pool().clone(), Led::from(&*header)))
    };
    let mut blocks = stream::iter(first.through(from.previous())).map(fetch).buffered(BLOCKS_AT_ONCE);
    let mut leaders = Leaders::default();
    while let Some((pool, block)) = blocks.try_next().await? {
        leaders.record(&pool, block);
    }
    Ok(leaders)
}

fn whole_genesis(args: &Args, client: &Client) -> Result<Genesis> {
    let path = args.genesis.clone().unwrap_or(args.dir.join("genesis"));
    let genesis = Genesis::from_file(&home::read(&path)?).with_context(|| {
        format!("{} is not the whole genesis file: name a founder's with --genesis", path.display())
    })?;
    ensure!(genesis.id() == client.genesis().id(), "{} is another federation's", path.display());
    Ok(genesis)
}

/// All that can be checked of a block without the ones before it.
async fn check(client: &Client, height: Height) -> Result<Checked> {
    let unfetched = || format!("the audit stopped, since block {height} cannot be fetched");
    let (header, body) = client.block(height).await.with_context(unfetched)?;
    let pool = client.committee(&header).await.with_context(unfetched)?.pool().clone();
    let check = move || {
        let federation = pool.federation().id;
        let header = header.sealed().clone().verify(&pool)?;
        let transactions = body.transactions.iter();
        let signed = SignedTransaction::verify_all(
            federation,
            transactions.map(|each| each.transaction.clone()).collect(),
        );
        ensure!(
            body.outcomes(federation).tree().root() == header.outcomes,
            "its outcomes are not its header's"
        );
        ensure!(body.code().coding() == header.body, "its pieces are not its header's");
        ensure!(signed.is_some(), "a transaction is badly signed");
        Ok(Checked { header, pool, body })
    };
    spawn_blocking(check).await?.with_context(|| format!("the audit FAILED at block {height}"))
}
