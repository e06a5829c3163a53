//! Who made a change, as far as the log shows that.

use std::collections::BTreeMap;

use async_recursion::async_recursion as boxed;
use client::{Client, Signers, Snapshot};
use proofs::claims::{Copies, Entry, Moment};
use proofs::row::Row;
use proofs::{BrokerId, Position};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::fetch::copies::unsieved;
use crate::replay::story::Story;
use crate::{Error, Freight};

/// Which of this firm's peers made a change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Author {
    /// The name of the peer that signed, or words with its number if it has since left or had its key replaced.
    pub peer: String,
    /// The named token that asked for the change. Only the gateway that was asked knows this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token: Option<String>,
    /// Of the transaction.
    #[serde(skip)]
    pub position: Position,
}

impl std::fmt::Display for Author {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.token.iter().try_for_each(|token| write!(f, "token {token} at "))?;
        f.write_str(&self.peer)
    }
}

/// Names the authors of one broker's rows.
pub struct Authors<'a> {
    signers: Signers<'a>,
    broker: BrokerId,
}

impl<'a> Authors<'a> {
    pub fn of(client: &'a Client, broker: BrokerId) -> Self {
        Self { signers: Signers::new(client), broker }
    }

    /// Another broker's row has none. Nor has one from before this log, whose peers had other numbers.
    #[boxed]
    pub async fn name(&mut self, row: &Row) -> Result<Option<Author>, client::Error> {
        if row.writer.broker != self.broker || row.position.height.0 == 0 {
            return Ok(None);
        }
        Ok(Some(Author { peer: self.signers.name(row).await?, token: None, position: row.position }))
    }
}

impl Freight {
    /// A row of each transaction that this broker has signed in the pages of `story`.
    pub(crate) async fn own_rows(
        &self,
        snapshot: &Snapshot,
        story: &Story,
    ) -> Result<BTreeMap<Moment, Row>, Error> {
        let (own, resource) = (self.broker_id(), story.survey.site.resource());
        let parties = if resource.owner == own { 2 } else { 1 };
        let ranges = story
            .pages()
            .into_iter()
            .flat_map(|page| Copies(own).at(resource, page).into_iter().take(parties));
        let rows = snapshot.scan(&Vec::from_iter(ranges.map(unsieved))).await?;
        let dated = |row: &Row| Some((Entry::parse_copy(row)?.1.moment(), row.clone()));
        Ok(rows.iter().flat_map(|rows| rows.iter()).filter_map(dated).collect())
    }
}
