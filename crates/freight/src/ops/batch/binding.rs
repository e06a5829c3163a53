//! Holding a request key to all that names its rows' markers. That is each row's [whole digest](Typed::whole_digest), which a repeat
//! must match, and which columns were shared and private. A repeat may choose those anew, so its markers go by the first choice.

use futures::FutureExt;
use proofs::Hash;

use crate::Error;
use crate::model::ask::Ask;
use crate::ops::batch::Facilities;
use crate::ops::batch::key::{BatchKey, digest_of};
use crate::sheet::reader::Sheet;
use crate::sheet::row::{Row, Typed};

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
    /// That of a `sheet`, which is none if it cannot be read. Its `rows` are read with no column shared or private, since a fault in
    /// such a column refuses a row.
    pub async fn binding(self, sheet: Option<&Sheet>, rows: &[Row]) -> Result<Binding, Error> {
        let rows = rows.iter().flat_map(|row| &row.typed);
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

    /// Fails if the key has been used for other rows, or for a request of another kind. Gives what its first call had for [`usable`](super::Steps::usable).
    pub async fn bind(
        self,
        (rows, digest, binding): (&[Row], Hash, &Binding),
        facilities: &Facilities,
        usable: String,
    ) -> Result<String, Error> {
        let ask = &Ask::of(Some(self.key), &("batch", self.weeks, digest.to_string()))?;
        let in_doubt = |trouble: Error| trouble.under_key(Some(self.key));
        match self.kept(ask).await {
            _ if binding.earlier == Earlier::OtherRows => {}
            Ok(stored) => {
                // Where no binding was stored first, only the bookings can show that the key was for other rows.
                let is_bound = stored.is_some() && binding.earlier != Earlier::Unbound;
                if is_bound || !self.has_booked_others(rows, facilities).boxed().await.map_err(in_doubt)? {
                    self.keep_binding(binding).await?;
                    return match stored {
                        Some(stored) => serde_json::from_slice(&stored).map_err(|_| self.reused()),
                        None => self.keep(ask, &Ok(usable)).await,
                    };
                }
            }
            Err(Error::Client(client::Error::KeyReused { .. })) => {}
            Err(trouble) => return Err(trouble),
        }
        // Release 9647447a took several requests under one key, and each is owed its first answer.
        if self.have_all_ended(rows, facilities).boxed().await? { Ok(usable) } else { Err(self.reused()) }
    }

    /// Stores the `binding` of a key that was unused.
    async fn keep_binding(self, binding: &Binding) -> Result<(), Error> {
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
