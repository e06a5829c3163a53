//! The certified header on disk. Nothing is reported at a height until the file holds at least that height.
//!
//! The file has two slots, and a write fills one and then the other. So neither a torn write nor damage to a slot
//! loses what was reported, and two syncs a block serve every caller. Several processes may share the file.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::BorshDeserialize;
use parking_lot::Mutex;
use proofs::{CertifiedHeader, FederationId, Genesis, Hash, Height, SealedHeader, codec};
use tokio::sync::Notify;

use crate::Error;
use crate::client::{Core, until};

/// A header, its frontier and a descendant's proof come to about 5 KiB at most.
const SLOT_BYTES: u64 = 8 << 10;

pub struct Stored {
    path: PathBuf,
    federation: FederationId,
    /// The last height that a write was tried for, and how that went.
    tried: Mutex<(Height, Result<(), Error>)>,
    changed: Notify,
}

impl Stored {
    pub fn open(path: PathBuf, genesis: &Genesis) -> Result<(Self, Option<CertifiedHeader>), Error> {
        let federation = genesis.id();
        let newest = create(&path).and_then(|mut file| {
            leave_predecessor(&mut file, genesis)?;
            let newest = newest(&read_slots(&mut file, federation)?).cloned();
            // It can be reported at once, and a write may have been cut short between the slots.
            newest.iter().try_for_each(|header| fill(&mut file, federation, header)).map(|()| newest)
        });
        let newest = newest.map_err(|error| failed(&path, error))?;
        let tried = Mutex::new((newest.as_ref().map_or(Height(0), |header| header.height), Ok(())));
        Ok((Self { path, federation, tried, changed: Notify::new() }, newest))
    }

    fn write(&self, header: &CertifiedHeader) -> io::Result<()> {
        fill(&mut lock(&self.path)?, self.federation, header)
    }
}

fn newest(slots: &[Option<CertifiedHeader>; 2]) -> Option<&CertifiedHeader> {
    slots.iter().flatten().max_by_key(|header| header.height)
}

/// Brings both slots up to `header`. The lower goes first, so that the other is sound if that write is torn.
fn fill(file: &mut File, federation: FederationId, header: &CertifiedHeader) -> io::Result<()> {
    let heights = read_slots(file, federation)?.map(|slot| slot.map(|header| header.height));
    let (lower, content) = (usize::from(heights[1] < heights[0]), (federation, header.sealed()));
    for slot in [lower, 1 - lower] {
        if heights[slot] < Some(header.height) {
            file.seek(SeekFrom::Start(slot as u64 * SLOT_BYTES))?;
            file.write_all(&codec::encode(&(content, Hash::of("stored header", &content))))?;
        }
        file.sync_data()?;
    }
    Ok(())
}

fn failed(path: &Path, error: impl ToString) -> Error {
    Error::HeaderFile { path: path.to_owned(), why: error.to_string() }
}

fn lock(path: &Path) -> io::Result<File> {
    let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
    file.lock().map(|()| file)
}

fn create(path: &Path) -> io::Result<File> {
    let file = lock(path)?;
    // Only Unix can sync a folder, and only there is it needed.
    if cfg!(unix) && file.metadata()?.len() == 0 {
        File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()?;
    }
    Ok(file)
}

/// Being given a recovered federation's genesis is how a client accepts it. It must still lose nothing by that.
fn leave_predecessor(file: &mut File, genesis: &Genesis) -> io::Result<()> {
    let Some(old) = genesis.predecessor() else { return Ok(()) };
    let slots = read_slots(file, old.id).unwrap_or_default();
    if let Some(last) = newest(&slots) {
        let refused = |why: &dyn ToString| {
            io::Error::other(format!("the new genesis is refused, since {}", why.to_string()))
        };
        genesis.check_succeeds(old.id, last.leaf()).map_err(|why| refused(&why))?;
        genesis.check_signed().map_err(|why| refused(&why))?;
        file.set_len(0)?;
    }
    Ok(())
}

fn read_slots(file: &mut File, federation: FederationId) -> io::Result<[Option<CertifiedHeader>; 2]> {
    let mut bytes = Vec::new();
    file.rewind()?;
    file.take(2 * SLOT_BYTES).read_to_end(&mut bytes)?;
    let slots = [0, SLOT_BYTES as usize].map(|start| {
        let (content, digest) =
            <((FederationId, SealedHeader), Hash)>::deserialize(&mut bytes.get(start..)?).ok()?;
        (Hash::of("stored header", &content) == digest).then_some(content)
    });
    if slots.iter().flatten().any(|(found, _)| *found != federation) {
        return Err(io::Error::other("it is of another federation, so name another file"));
    }
    if !bytes.is_empty() && slots.iter().all(Option::is_none) {
        return Err(io::Error::other("it is damaged, so remove it to start again from genesis"));
    }
    Ok(slots.map(|slot| slot.map(|(_, sealed)| CertifiedHeader::trust(sealed))))
}

impl Core {
    /// Gives `header` back once a restart could no longer take this client below it.
    pub async fn report(&self, header: CertifiedHeader) -> Result<CertifiedHeader, Error> {
        if let Some(Stored { tried, changed, .. }) = &self.stored {
            until(changed, || Some(tried.lock().clone()).filter(|(height, _)| *height >= header.height))
                .await
                .1?;
        }
        Ok(header)
    }

    pub async fn keep_storing(self: Arc<Self>) {
        let Some(stored) = &self.stored else { return };
        loop {
            let last = stored.tried.lock().0;
            let tip = until(&self.tip_moved, || Some(self.tip()).filter(|tip| tip.height > last)).await;
            let (core, height) = (self.clone(), tip.height);
            let write = move || core.stored.iter().try_for_each(|stored| stored.write(&tip));
            let written = tokio::task::spawn_blocking(write).await.unwrap_or_else(|error| Err(error.into()));
            *stored.tried.lock() = (height, written.map_err(|error| failed(&stored.path, error)));
            stored.changed.notify_waiters();
        }
    }
}
