//! Measures a shard of 2 million rows of 100 bytes, on Linux.
//!
//! Run `cargo run --release --example shard FILE` twice: the first run imports, and the second loads and reads.

use std::os::unix::fs::MetadataExt;
use std::time::Instant;

use harborline_store::rows::RowFile;
use proofs::row::{Path, Row};
use proofs::tree::Tree;
use proofs::{Key, Shard, Value};
use protocol::keeper::{Disk, import, in_order};

const ROWS: u32 = 2_000_000;
const READS: u32 = 100_000;

fn key(number: u32) -> Key {
    format!("@b17/loads/L{number:07}/booking").parse().expect("a key")
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let path = std::env::args().nth(1).ok_or("name a file")?;
    let (start, file) = (Instant::now(), RowFile::open(&path)?);
    if file.shards()?.is_empty() {
        let value = || Value::new(vec![7; 100 - key(0).as_str().len()]).ok();
        let row =
            |n| Row { key: key(n), value: value(), writer: Default::default(), position: Default::default() };
        import(&[&file], Shard(0), in_order((0..ROWS).map(row).collect()))?;
        println!("imported in {:.1?}", start.elapsed());
    } else {
        let tree = Tree::over(&*file.rows(Shard(0))?)?;
        println!("opened and hashed in {:.1?}", start.elapsed());
        let start = Instant::now();
        for number in 0..READS {
            tree.prove(&[Path::of(&key(number * 19)).span()], &*file.rows(Shard(0))?, |_| ())?;
        }
        println!("{:.1?} to prove a key", start.elapsed() / READS);
    }
    let (stored, status) = (std::fs::metadata(&path)?, std::fs::read_to_string("/proc/self/status")?);
    println!("file: {} MB long, {} MB written", stored.len() / 1_000_000, stored.blocks() * 512 / 1_000_000);
    status.lines().filter(|line| line.starts_with("VmHWM")).for_each(|line| println!("{line}"));
    Ok(())
}
