//! Changes every broker's stake, again and again, while the faults strike. Each change must take effect when just over
//! two-thirds of the stake signs it. A rival that one broker fewer has signed never may.

use std::convert::Infallible;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use client::Client;
use operator::members::root::{Keys, ROOTS};
use proofs::codec::List;
use proofs::registry::{Action, GovernanceOp, Registry, Resolution, Topic};
use proofs::{BrokerId, SecretKey};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::sleep;

/// Each broker gets one of these, times a unit that is drawn afresh. So the faulty keep to a known share.
pub const SHARES: [u32; 2] = [4, 5];
const UNIT_MAX: u32 = 1000;
const PAUSE: Duration = Duration::from_secs(2);

/// Goes on for ever, counting in `changed` the resolutions that it has seen take effect.
pub async fn change(client: &Client, federation: &Path, seed: u64, changed: &mut u32) -> Result<Infallible> {
    let (roots, mut random) = (Keys::read_lines(&federation.join(ROOTS))?, ChaCha8Rng::seed_from_u64(seed));
    let mut registry = brokers(client).await;
    loop {
        let (sequence, mut old) = (registry.resolutions(), stakes(&registry));
        let unit = random.random_range(1..=UNIT_MAX);
        let new = Vec::from_iter(old.iter().map(|(id, _)| (*id, unit * SHARES[random.random_range(0..2)])));

        old.shuffle(&mut random);
        let mut lacking = old.iter().map(|(_, stake)| i64::from(*stake)).sum::<i64>() * 2 / 3 + 1;
        let is_needed = |(_, stake): &&(_, u32)| {
            lacking -= i64::from(*stake);
            lacking + i64::from(*stake) > 0
        };
        let enough = Vec::from_iter(old.iter().take_while(is_needed).map(|(id, _)| *id));
        let is_saved = async |stakes: &[(BrokerId, u32)], signers: &[BrokerId]| {
            let governance_ops =
                List::new(stakes.iter().map(|(id, stake)| GovernanceOp::Stake(*id, *stake)).collect())?;
            let resolution = Resolution { sequence, governance_ops };
            let approve =
                |id: &BrokerId| resolution.approve(client.genesis().id(), *id, &roots[id.0 as usize].root());
            let mut approvals = Vec::from_iter(signers.iter().map(approve));
            approvals.sort_by_key(|approval| approval.broker);
            let anyone = client.broker(SecretKey::from_seed(rand::random()));
            anyhow::Ok(anyone.act(Action::Resolve(resolution, List::new(approvals)?)).await.is_ok())
        };

        let (grab, too_few) = ([(enough[0], u32::from(u16::MAX))], &enough[..enough.len() - 1]);
        ensure!(!is_saved(&grab, too_few).await?, "VIOLATION: too little stake made resolution {sequence}");
        // A fault may leave it undecided, and so it is sent until the registry shows it.
        let mut saves = 0;
        while registry.resolutions() == sequence {
            saves += u32::from(is_saved(&new, &enough).await?);
            sleep(PAUSE).await;
            registry = brokers(client).await;
            ensure!(
                saves == 0 || registry.resolutions() > sequence,
                "VIOLATION: resolution {sequence} was lost"
            );
        }
        ensure!(
            (registry.resolutions(), stakes(&registry)) == (sequence + 1, new),
            "VIOLATION: resolution {sequence} has left stakes that it did not name"
        );
        *changed += 1;
    }
}

async fn brokers(client: &Client) -> Registry {
    loop {
        match client.known_registry(Topic::Brokers).await {
            Ok(registry) => return registry,
            Err(_) => sleep(PAUSE).await,
        }
    }
}

/// Those that have no peers have none, and get none.
fn stakes(registry: &Registry) -> Vec<(BrokerId, u32)> {
    registry.brokers().map(|(id, broker)| (id, broker.stake)).filter(|(_, stake)| *stake > 0).collect()
}
