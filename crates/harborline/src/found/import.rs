//! The rows that a federation is founded with. An export comes from a rival, and is only a claim until it has been
//! held to the founder's own copy of the old genesis file.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use proofs::Genesis;

use crate::bulk::{Source, snapshot};
use crate::{home, past};

/// What an export is checked against.
#[derive(Debug, clap::Args)]
pub struct Origin {
    /// The genesis file of the federation that --import is an export of, which is then checked as `verify` checks it,
    /// with no network. Use your own copy, not one that came with the export
    #[arg(long, value_name = "FILE", requires = "import")]
    exported_from: Option<PathBuf>,
    /// Believe an export that rests on a landmark. One machine each of brokers with over half of the stake can forge it
    #[arg(long, requires = "exported_from")]
    trust_witnesses: bool,
}

impl Origin {
    /// Checks `import`, and says what it is of. Nothing is written.
    pub fn check(&self, import: Option<PathBuf>) -> Result<Source> {
        let Some(file) = &import else { return Ok(Source::default()) };
        let shown = file.display();
        let Some(old) = &self.exported_from else {
            ensure!(
                !snapshot::is_one(file),
                "nothing changed: {shown} is an export, which anyone could have made up. Give --exported-from your own \
                 copy of the old federation's genesis file"
            );
            say!(
                "{shown} is not an export, so nothing vouches for its rows. To restore, give --exported-from."
            );
            return Ok(Source { import, ..Source::default() });
        };
        // Lines of JSON can make the very roots that a forged export would.
        ensure!(
            snapshot::is_one(file),
            "nothing changed: {shown} is not a file that `export` wrote, and nothing else can be checked against \
             --exported-from. Get the export itself"
        );
        let genesis = read_old_genesis(old).context("nothing changed")?;
        let (block, words) = past::read_snapshot(file, &genesis).with_context(|| {
            format!("nothing changed: {shown} proves nothing about federation {}", genesis.id())
        })?;
        ensure!(
            block.landmark.is_none() || self.trust_witnesses,
            "nothing changed: {shown} rests on a landmark, which a few machines can sign. If the old log still answers, \
             have `harborline verify` ask it. Then, or to rest on those machines, add --trust-witnesses"
        );
        say!(
            "Verified as an export of {}, federation {}. {words}\n{}\nA booking that was made later is not in it.",
            genesis.founding().name.escape_debug(),
            genesis.id(),
            past::whose_word(&block)
        );
        Ok(Source { keys: None, import, verified: Some(block.header.id().root) })
    }
}

/// An export is also the way from a release whose federations this one cannot run.
fn read_old_genesis(path: &Path) -> Result<Genesis> {
    let file = home::read(path)?;
    Genesis::from_front_of_any_age(&mut &file[..]).with_context(|| format!("cannot use {}", path.display()))
}
