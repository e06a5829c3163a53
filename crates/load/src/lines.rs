//! Files of JSON Lines that are too large to hold in memory. A scan visits each line once, on every core.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rayon::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;
use system::fs::FileExt;

const STRETCH_BYTES: u64 = 1 << 20;

pub struct Lines {
    path: PathBuf,
    file: File,
    bytes: u64,
}

/// Where a line is in its file.
#[derive(Clone, Copy)]
pub struct Span {
    offset: u64,
    bytes: u32,
}

/// Reads on from an offset of its own, so that many threads can share one file.
struct Cursor<'a> {
    file: &'a File,
    offset: u64,
}

impl Read for Cursor<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read_at(buffer, self.offset).inspect(|&bytes| self.offset += bytes as u64)
    }
}

impl Lines {
    pub fn open(path: &Path) -> Result<Self> {
        let open = || -> io::Result<Self> {
            let mut file = File::open(path)?;
            // A pipe can be read only once, and only in order.
            if !file.metadata()?.is_file() {
                let mut copy = tempfile::tempfile()?;
                io::copy(&mut file, &mut copy)?;
                file = copy;
            }
            Ok(Self { path: path.to_owned(), bytes: file.metadata()?.len(), file })
        };
        open().with_context(|| format!("cannot read {}", path.display()))
    }

    pub fn open_all(paths: &[PathBuf]) -> Result<Vec<Self>> {
        paths.iter().map(|path| Self::open(path)).collect()
    }

    pub fn reader(&self, offset: u64) -> impl BufRead {
        BufReader::with_capacity(64 << 10, Cursor { file: &self.file, offset })
    }

    pub fn line(&self, span: Span) -> Result<Vec<u8>> {
        let mut line = vec![0; span.bytes as usize];
        self.file.read_exact_at(&mut line, span.offset)?;
        Ok(line)
    }

    /// Visits the lines that begin in the stretch at `start`.
    fn scan_stretch(&self, start: u64, mut visit: impl FnMut(Span, &[u8]) -> Result<()>) -> Result<()> {
        let mut offset = start.saturating_sub(1);
        let mut reader = self.reader(offset);
        if start > 0 {
            offset += reader.skip_until(b'\n')? as u64;
        }
        let mut line = Vec::new();
        while offset < start + STRETCH_BYTES && reader.read_until(b'\n', &mut line)? > 0 {
            if !line.trim_ascii().is_empty() {
                visit(Span { offset, bytes: line.len().try_into()? }, line.trim_ascii())
                    .with_context(|| format!("in {}, on the line at byte {offset}", self.path.display()))?;
            }
            offset += line.len() as u64;
            line.clear();
        }
        Ok(())
    }
}

/// Visits every line of `files`, in no order. Each thread gathers what it finds in a `T` of its own.
pub fn scan<T: Default + Send>(
    files: &[Lines],
    visit: impl Fn(&mut T, Span, &[u8]) -> Result<()> + Sync,
) -> Result<Vec<T>> {
    let stretches = files
        .iter()
        .flat_map(|file| (0..file.bytes).step_by(STRETCH_BYTES as usize).map(move |start| (file, start)));
    stretches
        .par_bridge()
        .try_fold(T::default, |mut found, (file, start)| {
            file.scan_stretch(start, |span, line| visit(&mut found, span, line))?;
            Ok(found)
        })
        .collect()
}

pub fn parse<T: DeserializeOwned>(line: &[u8]) -> Result<T> {
    Ok(serde_json::from_str(str::from_utf8(line)?)?)
}

pub fn write(out: &mut impl Write, line: &impl Serialize) -> io::Result<()> {
    serde_json::to_writer(&mut *out, line)?;
    out.write_all(b"\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scan_sees_each_line_once_wherever_the_stretches_end() {
        let stretch = STRETCH_BYTES as usize;
        let lengths = [stretch - 1, 3, stretch - 5, 7, 2 * stretch + 1, 9];
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, lengths.map(|length| "x".repeat(length)).join("\n")).unwrap();
        let found = scan(&[Lines::open(file.path()).unwrap()], |found: &mut Vec<_>, span, line| {
            found.push((span.offset, line.len()));
            Ok(())
        });
        let mut found = found.unwrap().concat();
        found.sort();
        assert_eq!(found.iter().map(|line| line.1).collect::<Vec<_>>(), lengths);
    }
}
