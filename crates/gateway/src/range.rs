//! The query parameters that narrow a listing or a watch to part of a folder.

use client::NameRange;
use proofs::Folder;
use serde::Deserialize;
use utoipa::IntoParams;

use super::refusal::Refusal;

/// The command line has the same options.
#[derive(Debug, Deserialize, IntoParams, clap::Args)]
#[into_params(parameter_in = Query)]
#[command(about = None, long_about = None)]
pub struct Bounds {
    /// Only the keys whose names start with this. A key's name is what follows its last slash
    #[arg(long)]
    prefix: Option<String>,
    /// Only this name and later ones, in the order of their UTF-8 bytes
    #[arg(long, value_name = "NAME")]
    start: Option<String>,
    /// Only the names before this one
    #[arg(long, value_name = "NAME")]
    end: Option<String>,
}

impl Bounds {
    pub fn query(&self) -> Vec<(&'static str, Option<String>)> {
        vec![("prefix", self.prefix.clone()), ("start", self.start.clone()), ("end", self.end.clone())]
    }

    pub(crate) fn within(&self, folder: Folder) -> Result<NameRange, Refusal> {
        let [prefix, start] = [&self.prefix, &self.start].map(|bound| bound.as_deref().unwrap_or_default());
        Ok(NameRange::new(folder, prefix, start, self.end.as_deref())?)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.prefix.is_none() && self.start.is_none() && self.end.is_none()
    }
}
