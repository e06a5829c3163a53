//! The rows that a federation is founded with. An export comes from a rival, and is only a claim until it has been
//! held to the founder's own copy of the old genesis file.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use proofs::Genesis;

use crate::bulk::{Inheritance, Loss, Source, snapshot};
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
    /// Import an export despite this loss, which a run without this flag names
    #[arg(long, value_name = "KIND", requires = "import")]
    accept_loss: Option<Loss>,
}

impl Origin {
    /// Checks `import`, and says what it is of. Nothing is written.
    pub fn check(&self, import: Option<PathBuf>) -> Result<(Source, Inheritance)> {
        let source = self.verify(import)?;
        let inheritance = source.inheritance(self.accept_loss)?;
        Ok((source, inheritance))
    }

    fn verify(&self, import: Option<PathBuf>) -> Result<Source> {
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
            "Verified as an export of {}, federation {}. {words}\n{}",
            genesis.founding().name.escape_debug(),
            genesis.id(),
            past::whose_word(&block)
        );
        Ok(Source {
            keys: None,
            import,
            verified: Some((block.header.id().root, genesis.federation().generation)),
        })
    }
}

/// An export is also the way from a release whose federations this one cannot run. Their genesis files are laid out
/// alike, and one that is not fails to hash to the identity that it ends with.
fn read_old_genesis(path: &Path) -> Result<Genesis> {
    const NAME: &[u8] = b"harborline\0";
    const VERSION: u8 = 9;
    let mut file = home::read(path)?;
    if let Some(version) = file.starts_with(NAME).then(|| file.get_mut(NAME.len())).flatten() {
        *version = VERSION.max(*version);
    }
    Genesis::from_front(&mut &file[..]).with_context(|| format!("cannot use {}", path.display()))
}
