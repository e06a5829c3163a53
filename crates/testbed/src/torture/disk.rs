//! What can happen to a peer's folder of data.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use system::fs::FileExt;

/// Every file under `dir`, in order, with its length.
pub fn files(dir: &Path) -> io::Result<Vec<(PathBuf, u64)>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        // A running peer may rename or remove a file at any moment.
        match fs::metadata(&path) {
            Ok(about) if about.is_dir() => found.extend(files(&path)?),
            Ok(about) => found.push((path, about.len())),
            Err(_) => {}
        }
    }
    found.sort();
    Ok(found)
}

pub fn wipe(dir: &Path) -> io::Result<()> {
    if dir.try_exists()? { fs::remove_dir_all(dir) } else { Ok(()) }.and_then(|()| fs::create_dir(dir))
}

pub fn copy(from: &Path, to: &Path) -> io::Result<()> {
    wipe(to)?;
    files(from)?.into_iter().try_for_each(|(path, _)| {
        let copy = to.join(path.strip_prefix(from).expect("it was found there"));
        fs::create_dir_all(copy.parent().unwrap_or(to)).and_then(|()| fs::copy(path, copy).map(drop))
    })
}

/// Flips one bit in each file. Much of a file may be unused, so a byte that is not zero is preferred.
pub fn flip_bits(dir: &Path, random: &mut ChaCha8Rng) -> io::Result<()> {
    for (path, length) in files(dir)?.into_iter().filter(|file| file.1 > 0) {
        let file = File::options().read(true).write(true).open(path)?;
        let (mut byte, mut offset) = ([0], 0);
        for _ in 0..64 {
            offset = random.random_range(0..length);
            file.read_exact_at(&mut byte, offset)?;
            if byte != [0] {
                break;
            }
        }
        file.write_all_at(&[byte[0] ^ 1 << random.random_range(0..8)], offset)?;
    }
    Ok(())
}
