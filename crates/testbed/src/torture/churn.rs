//! Replaces peers with empty, newly invited ones while the other faults strike.
//!
//! A newcomer takes a peer's place, and so the faults that the plan has for it. The old peer shares them until it
//! is destroyed, which is once it has been revoked and the archive has the last epoch in which it could have seats.
//! So churn takes none of the 66 seats that may be faulty.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use futures::StreamExt;
use futures::future::LocalBoxFuture;
use futures::stream::FuturesUnordered;
use home::Home;
use operator::members::code::Rights;
use tokio::time::sleep;

use super::peers::{Peer, REVOKING, has_caught_up};
use super::wires::Wires;
use super::{archive, now_us};
use crate::dev::{Claims, Grower, Listed, list};

const PAUSE: Duration = Duration::from_millis(500);

pub struct Churn {
    dir: PathBuf,
    grower: Grower,
    /// The places that wait for their turn. One that has had it goes to the back.
    waiting: VecDeque<usize>,
    under_way: FuturesUnordered<LocalBoxFuture<'static, Result<Progress>>>,
    claims: Vec<Claims>,
}

pub struct Progress {
    place: usize,
    began_us: u64,
    /// Nothing, if the old peer may now go.
    enrolled: Option<(Listed, Claims)>,
}

impl Churn {
    /// Up to a sixth of the peers are being replaced at any time.
    pub fn start(dir: &Path, order: &[usize], peers: &[Peer]) -> Result<Self> {
        let (under_way, claims) = Default::default();
        let waiting = order.iter().copied().collect();
        let mut churn = Self { dir: dir.into(), grower: Grower::new(dir)?, waiting, under_way, claims };
        (0..order.len().div_ceil(6)).for_each(|_| churn.invite_next(peers));
        Ok(churn)
    }

    fn invite_next(&mut self, peers: &[Peer]) {
        let place = self.waiting.pop_front().expect("most places are waiting");
        let (grower, old, began_us) = (self.grower.clone(), peers[place].home(), now_us());
        self.under_way.push(Box::pin(async move {
            Ok(Progress { place, began_us, enrolled: Some(enrol(grower, old, place).await?) })
        }));
    }

    /// May be cancelled.
    pub async fn next(&mut self) -> Result<Progress> {
        self.under_way.next().await.expect("each that ends starts another")
    }

    /// Returns the place and when its turn began, if its old peer is now gone.
    pub async fn advance(
        &mut self,
        Progress { place, began_us, enrolled }: Progress,
        peers: &mut [Peer],
        wires: Option<&mut Wires>,
    ) -> Result<Option<(usize, u64)>> {
        let Some((new, claims)) = enrolled else {
            peers[place].destroy_leaver()?;
            self.waiting.push_back(place);
            self.invite_next(peers);
            return Ok(Some((place, began_us)));
        };
        let (grower, old, settings) =
            (self.grower.clone(), peers[place].listed.name.clone(), new.home().settings()?);
        let mark = peers[place].home().dir().join(REVOKING);
        install(&self.dir, &new, place, &peers[place], wires).await?;
        peers[place].succeed(new.clone())?;
        self.claims.push(claims);
        self.under_way.push(Box::pin(async move {
            let root = grower.root(settings.broker)?;
            let id = loop {
                match (has_caught_up(&new).await, root.peer(&old).await) {
                    (true, Ok(id)) => break id,
                    _ => sleep(PAUSE).await,
                }
            };
            std::fs::write(mark, "")?;
            let last = grower.revoke(&root, id).await;
            while !archive(&grower.client).await.is_ok_and(|health| health.archived >= last) {
                sleep(PAUSE).await;
            }
            Ok(Progress { place, began_us, enrolled: None })
        }));
        Ok(None)
    }
}

/// Makes the folder of a peer to follow the one in `old`, however many tries that takes.
pub async fn enrol(grower: Grower, old: Home, place: usize) -> Result<(Listed, Claims)> {
    let (broker, mut claims) = (old.settings()?.broker, Claims::default());
    loop {
        match grower.enrol(&old, Some(broker), Rights::All, &mut claims).await {
            Ok(new) => return Ok((new, claims)),
            Err(error) => warn!("no peer has joined in place {place} yet: {error:#}"),
        }
        sleep(PAUSE).await;
    }
}

/// Gives `new` a forwarder, and the line that `old` had in the list.
pub async fn install(
    dir: &Path,
    new: &Listed,
    place: usize,
    old: &Peer,
    wires: Option<&mut Wires>,
) -> Result<()> {
    let settings = new.home().settings()?;
    if let Some((wires, known)) = wires.zip(settings.address.as_ref()) {
        wires.add(place, known.parse()?, settings.listen.parse()?).await?;
    }
    list::change(dir, |listed| {
        listed.retain(|peer| peer.name != old.listed.name);
        listed.push(new.clone());
    })
}
