//! An export as a file on this machine. It appears whole, or not at all, and never in place of another.

use std::fs::File;
use std::io::{self, BufReader, BufWriter};
use std::path::Path;

use anyhow::{Context, Result};
use borsh::BorshDeserialize;
use client::Client;
use client::export::{self, MAGIC};
use futures::future::LocalBoxFuture;
use proofs::Height;
use proofs::row::Row;
use tempfile::tempfile_in;

/// The future is boxed so that its loop over every row is compiled here, and not in a caller's less optimized crate.
pub fn export<'a>(
    client: &'a Client,
    min_height: Option<Height>,
    path: &'a Path,
) -> LocalBoxFuture<'a, Result<()>> {
    Box::pin(write(client, min_height, path))
}

async fn write(client: &Client, min_height: Option<Height>, path: &Path) -> Result<()> {
    home::check_absent(path)?;
    let folder = std::path::absolute(path)?.with_file_name("");
    let write = async {
        let mut file = system::private::temporary(&folder)?;
        client.export::<anyhow::Error>(min_height, tempfile_in(&folder)?, BufWriter::new(&mut file)).await?;
        anyhow::Ok(system::fs::save_as_new(file, path)?)
    };
    match write.await {
        Err(error) if error.is::<io::Error>() => {
            Err(error.context(format!("cannot write in {}", folder.display())))
        }
        done => done,
    }
}

/// See [`export::read`]. This is not generic, so that it too is compiled here.
pub fn read(path: &Path, found: &mut dyn FnMut(Row) -> Result<()>) -> Result<export::Front> {
    export::read(open(path)?, found)
}

pub fn open(path: &Path) -> Result<BufReader<File>> {
    Ok(BufReader::new(File::open(path).with_context(|| format!("cannot read {}", path.display()))?))
}

/// Whether the file claims to be a snapshot, of any version. A pipe is taken for none, since it can be read only once.
pub fn is_one(path: &Path) -> bool {
    path.is_file()
        && File::open(path)
            .and_then(|mut file| <[u8; MAGIC.len()]>::deserialize_reader(&mut file))
            .is_ok_and(|start| start[..MAGIC.len() - 1] == MAGIC[..MAGIC.len() - 1])
}
