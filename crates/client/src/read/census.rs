//! Finding every key that has been written, deleted ones included, where no one folder has them all.

use proofs::read::Scan;
use proofs::run::Run;
use proofs::{Folder, Key, Shard};

use crate::{Client, Error, KeyRange};

type Found<'a> = &'a mut (dyn FnMut(&Key) + Send);

impl Client {
    /// Gives `found` each key that `shard` had at the client's height, and perhaps later ones. Returns false if it gave
    /// up after copying over `bytes_max`.
    pub async fn keys_of_shard(
        &self,
        shard: Shard,
        bytes_max: usize,
        found: Found<'_>,
    ) -> Result<bool, Error> {
        // A run that is folded meanwhile is then seen twice, and not missed.
        self.unfolded(shard).await?.1.iter().flat_map(Run::rows).for_each(|row| found(&row.key));
        let (mut after, mut bytes) = (None, 0);
        while bytes <= bytes_max {
            let chunk = self.chunk(shard, after.as_ref()).await?;
            for kept in &chunk.rows {
                bytes += kept.bytes();
                found(&kept.row.key);
            }
            after = chunk.next;
            if after.is_none() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The same for `folders`, at a cost that does not grow with the rest of the store. Most may be empty.
    pub async fn keys_of_folders(&self, mut folders: Vec<Folder>, found: Found<'_>) -> Result<(), Error> {
        folders.sort_by_cached_key(Folder::hash);
        folders.dedup();
        let shard = |folder: &Folder| self.core.shard(&folder.hash());
        let by_shard = folders.chunk_by(|a, b| shard(a) == shard(b));
        for some in Vec::from_iter(by_shard.flat_map(|some| some.chunks(Scan::RANGES_MAX))) {
            let ranges = some.iter().map(|folder| (KeyRange::prefix(folder.clone(), ""), None));
            let scan = Scan::new(ranges.collect()).expect("the folders are in order");
            let snapshot = self.snapshot(self.tip().height).await?;
            let proofs = snapshot.prove(&scan).await?;
            let table = snapshot.header().expect("the snapshot has been read").table;
            let ranges = scan.check_all(table, &proofs).map_err(|_| Error::NotHeld)?;
            ranges.iter().flat_map(|range| &range.rows).for_each(|row| found(&row.key));
        }
        Ok(())
    }
}
