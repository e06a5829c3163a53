//! A restore of a closed log is signed and accepted only once that log has named it. See [`proofs::naming`].

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use proofs::Genesis;
use proofs::provenance::Witnesses;

#[derive(Debug, clap::Args)]
pub struct Naming {
    /// For a restore of a closed log: the proof that the log has named this successor, from `harborline resolution prove`
    #[arg(long, value_name = "FILE")]
    named_by: Option<PathBuf>,
    /// Go ahead with no such proof, since the closed log is gone for good, or the successor that it named can never start.
    /// If another successor does run, both confirm the same slots
    #[arg(long, conflicts_with = "named_by")]
    without_naming: bool,
}

impl Naming {
    pub fn check(&self, genesis: &Genesis, trusts_witnesses: bool) -> Result<()> {
        let Some(closed) = genesis.founding().v4.named_by else {
            ensure!(
                self.named_by.is_none(),
                "nothing changed: that genesis does not restore a closed log that can name it. Make it yourself with \
                 `harborline found`, or leave --named-by out"
            );
            return Ok(());
        };
        let Some(file) = &self.named_by else {
            if self.without_naming {
                warn!("Warning: nothing shows that federation {closed} has no other successor.");
                return Ok(());
            }
            bail!(
                "nothing changed: that genesis restores federation {closed}, whose log must first name it as its only \
                 successor. Pass `harborline resolution propose --successor GENESIS` there, write the proof with \
                 `harborline resolution prove FILE`, and give that as --named-by. Only if that log is gone for good, go \
                 ahead with --without-naming"
            );
        };
        let (named, block) = proofs::naming::Naming::verify(&home::read(file)?, closed, Witnesses::Believed)
            .with_context(|| {
                format!("nothing changed: {} proves nothing about federation {closed}", file.display())
            })?;
        ensure!(
            named == genesis.id(),
            "nothing changed: federation {closed} has named {named} as its only successor, and that genesis is of {}. Two \
             logs that go on from one past would each confirm the same slots",
            genesis.id()
        );
        ensure!(
            block.checkpoint.is_none() || trusts_witnesses,
            "nothing changed: {} rests on a landmark, which a few machines can sign. If you ran `resolution prove` \
             yourself, or choose to rest on those machines, add --trust-witnesses",
            file.display()
        );
        Ok(())
    }
}
