//! The rows that a federation is founded with. An export comes from a rival, and is only a claim until it has been
//! held to the founder's own copy of the old genesis file.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use operator::import::{Inheritance, Loss, Source, Verified, snapshot};
use proofs::genesis::BadGenesis;
use proofs::provenance::Vouched;
use proofs::registry::Name;
use proofs::{Genesis, legacy};

use crate::cli::audit;

/// What an export is checked against.
#[derive(Debug, clap::Args)]
pub struct Origin {
    /// The genesis file of the federation that --import is an export of, which is then checked as `verify` checks it,
    /// with no network. Use your own copy, not one that came with the export
    #[arg(long, value_name = "FILE", requires = "import")]
    exported_from: Option<PathBuf>,
    /// Believe an export, or a proof of naming, that rests on a checkpoint. One machine each of brokers with over half of the stake can forge
    /// it
    #[arg(long, requires = "exported_from")]
    pub trust_witnesses: bool,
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
        let (name, verified, block, words) = verify_export(file, old).context("nothing changed")?;
        ensure!(
            block.checkpoint.is_none() || self.trust_witnesses,
            "nothing changed: {shown} rests on a landmark, which a few machines can sign. If the old log still answers, \
             have its own release's `harborline verify` ask it. Then, or to rest on those machines, add --trust-witnesses"
        );
        say!(
            "Verified as an export of {}, federation {}. {words}\n{}",
            name.escape_debug(),
            verified.federation.id,
            audit::whose_word(&block)
        );
        Ok(Source { keys: None, import, verified: Some(verified.into()) })
    }
}

/// Holds the export in `file` to the genesis file at `path`. Returns whose and which block it is of, and that in words.
fn verify_export(file: &Path, path: &Path) -> Result<(Name, Verified, Vouched, String)> {
    let (name, federation, dates, verified) = match legacy::Genesis::read(&home::read(path)?) {
        Some(genesis) => (
            genesis.name().clone(),
            genesis.federation(),
            Default::default(),
            audit::read_legacy_snapshot(file, &genesis),
        ),
        None => {
            let genesis = read_old_genesis(path)?;
            (
                genesis.founding().name.clone(),
                genesis.federation(),
                genesis.generation_dates(),
                audit::read_snapshot(file, &genesis),
            )
        }
    };
    let (block, words) = verified
        .with_context(|| format!("{} proves nothing about federation {}", file.display(), federation.id))?;
    Ok((name, Verified { root: block.header.id().root, federation, dates }, block, words))
}

fn read_old_genesis(path: &Path) -> Result<Genesis> {
    let file = home::read(path)?;
    let genesis = Genesis::from_front_of_any_age(&mut &file[..]);
    // A sound file in another layout cannot be told from a damaged one.
    if let (Err(_), Err(BadGenesis::TooOld(found))) = (&genesis, Genesis::from_front(&mut &file[..])) {
        bail!(
            "{} is of version {found}. This program checks exports against sound genesis files of release 7089d78, \
             which has version 5, and of releases from 882db9df on",
            path.display()
        );
    }
    genesis.with_context(|| format!("cannot use {}", path.display()))
}
