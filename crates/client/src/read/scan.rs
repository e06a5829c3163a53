//! Scans of several ranges of one shard. The ranges that were read lately are kept, so that a keeper need prove only what
//! has been written to them since.

use async_recursion::async_recursion as boxed;
use futures::FutureExt;
use proofs::read::{KeyRange, ProvenRange, ProvenScan, Scan, ScanProof};
use proofs::row::Row;
use proofs::{CertifiedHeader, Height};
use protocol::wire::keeper::{Answer, At, Query};
use tokio::time::Instant;

use crate::ask::Pace;
use crate::client::Core;
use crate::state::scans::Scanned;
use crate::{Error, Trouble};

impl Core {
    /// The rows of `ranges`, which must make one [`Scan`].
    #[boxed]
    pub async fn scan(
        &self,
        ranges: &[KeyRange],
        at: At,
        deadline: Instant,
    ) -> Result<(CertifiedHeader, Vec<Scanned>), Error> {
        let is_usable = |(height, _): &(Height, _)| !matches!(at, At::Exactly(wanted) | At::Preferably(wanted) if wanted < *height);
        let known = Vec::from_iter(ranges.iter().map(|range| self.scans.get(range).filter(is_usable)));
        let heights = || known.iter().map(|known| known.as_ref().map(|(height, _)| *height));
        let at = match at {
            At::AtLeast(least) => At::AtLeast(heights().flatten().fold(least, Height::max)),
            exact => exact,
        };
        let scan = Scan::new(ranges.iter().cloned().zip(heights()).collect()).expect("they make one scan");
        let kept = Vec::from_iter(known.iter().map(|known| known.as_ref().map_or(&[][..], |(_, rows)| rows)));
        let (header, proven) = self.scan_showing((scan, &kept), at, deadline, drop).await?;
        let complete =
            |((range, known), ProvenRange { rows, is_update }): ((&KeyRange, Option<(_, Scanned)>), _)| {
                let rows = match known.filter(|_| is_update) {
                    Some((_, old)) if rows.is_empty() => old,
                    Some((_, old)) => range.update(&old, rows).into(),
                    None => rows.into(),
                };
                self.scans.put(range, header.height, &rows);
                rows
            };
        let rows = ranges.iter().zip(known).zip(proven).map(complete).collect();
        Ok((header, rows))
    }

    /// Has a name's deed proved together with `scan`'s ranges in the owner's resource, and caches them all.
    #[boxed]
    pub async fn scan_by_deed(
        &self,
        scan: &Scan,
        at: At,
        deadline: Instant,
    ) -> Result<CertifiedHeader, Error> {
        let query = |at| Query::Scan { scan: scan.clone(), at, follows_deed: true };
        let check = |answer, table| match answer {
            Answer::Scan(proof) => {
                let owned = scan.following_deed_of(&proof).ok_or(Trouble::OFF_THE_POINT)?;
                Ok((proof.check(table, &owned)?, owned))
            }
            _ => Err(Trouble::OFF_THE_POINT),
        };
        let (shard, mut ranges) = (self.shard(&scan.ranges()[0].0.folder().hash()), Vec::new());
        let (header, (proven, owned)) =
            self.ask_keepers(shard, at, Pace::Prompt, deadline, query, check).boxed().await?;
        let mut rest = proven.add_to(&mut ranges);
        while let Some(scan) = rest {
            let (_, (proven, _)) = self.scan_once((&scan, &[]), At::Exactly(header.height), deadline).await?;
            rest = proven.add_to(&mut ranges);
        }
        for ((range, _), ProvenRange { rows, .. }) in owned.ranges().iter().zip(ranges) {
            self.scans.put(range, header.height, &rows.into());
        }
        Ok(header)
    }

    /// Asks for as many proofs as `scan` takes, all of one height, and gives `show` each. `kept` has the rows of each range,
    /// if the scan names a height for any.
    pub async fn scan_showing(
        &self,
        (mut scan, kept): (Scan, &[&[Row]]),
        mut at: At,
        deadline: Instant,
        mut show: impl FnMut(Box<ScanProof>),
    ) -> Result<(CertifiedHeader, Vec<ProvenRange>), Error> {
        let mut ranges = Vec::new();
        loop {
            let kept = &kept[kept.len().saturating_sub(scan.ranges().len())..];
            let (header, (proven, proof)) = self.scan_once((&scan, kept), at, deadline).await?;
            show(proof);
            match proven.add_to(&mut ranges) {
                Some(rest) => (scan, at) = (rest, At::Exactly(header.height)),
                None => return Ok((header, ranges)),
            }
        }
    }

    #[boxed]
    pub async fn scan_once(
        &self,
        (scan, kept): (&Scan, &[&[Row]]),
        at: At,
        deadline: Instant,
    ) -> Result<(CertifiedHeader, (ProvenScan, Box<ScanProof>)), Error> {
        let query = |at| Query::Scan { scan: scan.clone(), at, follows_deed: false };
        let kept = |index: usize| kept.get(index).copied().unwrap_or_default();
        let check = |answer, table| match answer {
            Answer::Scan(proof) => Ok((proof.check_keeping(table, scan, kept)?, proof)),
            _ => Err(Trouble::OFF_THE_POINT),
        };
        let shard = self.shard(&scan.ranges()[0].0.folder().hash());
        self.ask_keepers(shard, at, Pace::Prompt, deadline, query, check).boxed().await
    }
}
