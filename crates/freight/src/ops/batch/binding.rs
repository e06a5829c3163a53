//! Holding a request key to all that names its rows' markers. That is each row's [whole digest](Typed::whole_digest), which a repeat
//! must match, and which columns were shared and private. A repeat may choose those anew, so its markers go by the first choice.

use proofs::Hash;

use crate::Error;
use crate::model::ask::Ask;
use crate::ops::batch::key::{BatchKey, digest_of};
use crate::sheet::reader::Sheet;
use crate::sheet::row::Typed;

/// No facility's name is empty.
const PART: &str = "";

/// What the log says of a key's first use.
#[derive(Clone, Default, PartialEq)]
pub enum Earlier {
    #[default]
    Unused,
    /// It was for these rows, whose columns then had these [fates](crate::sheet::columns::Columns::fates).
    SameRows(String),
    OtherRows,
    /// It was for a request of another kind, or by a release up to 0.3.0, which stored no binding.
    Unbound,
}

#[derive(Default)]
pub struct Binding {
    digest: String,
    pub fates: String,
    pub earlier: Earlier,
}

impl BatchKey<'_> {
    /// That of a `sheet`, which is none if it cannot be read.
    pub async fn binding(self, sheet: Option<&Sheet>) -> Result<Binding, Error> {
        let rows = sheet.iter().flat_map(|it| &it.rows).flat_map(|row| &row.typed);
        let names = Vec::from_iter(sheet.iter().flat_map(|it| it.columns.others()));
        let digest =
            Hash::of("binding", &(digest_of(rows.map(Typed::whole_digest)), self.weeks, names)).to_string();
        let mut earlier = self.bound(&digest).await?;
        if earlier.is_none() {
            let own = self.kept(&Ask::of(Some(self.key), &"no request")?).await;
            if own.as_ref().is_err_and(|it| it.kind() == client::Kind::KeyReused) || own?.is_some() {
                // A binding is stored before the key's own marker, and both may have come since the first look.
                earlier = Some(self.bound(&digest).await?.unwrap_or(Earlier::Unbound));
            }
        }
        let fates = sheet.map(|it| it.columns.fates()).unwrap_or_default();
        Ok(Binding { digest, fates, earlier: earlier.unwrap_or_default() })
    }

    async fn bound(self, digest: &str) -> Result<Option<Earlier>, Error> {
        match self.kept(&Ask::of(Some(&self.of_part(PART)?), &digest)?).await {
            Ok(stored) => {
                Ok(stored.map(|it| serde_json::from_slice(&it).map_or(Earlier::OtherRows, Earlier::SameRows)))
            }
            Err(Error::Client(client::Error::KeyReused { .. })) => Ok(Some(Earlier::OtherRows)),
            Err(trouble) => Err(trouble),
        }
    }

    /// Stores the `binding` of a key that was unused.
    pub async fn keep_binding(self, binding: &Binding) -> Result<(), Error> {
        let Binding { digest, fates, earlier: Earlier::Unused } = binding else { return Ok(()) };
        if self.keep(&Ask::of(Some(&self.of_part(PART)?), digest)?, &Ok(fates.clone())).await? != *fates {
            return Err(client::Error::unsettled(
                "another call has just begun this batch with other columns",
            )
            .into());
        }
        Ok(())
    }
}
