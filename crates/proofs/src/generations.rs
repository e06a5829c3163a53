//! When each of a log's generations began. A hold's lapse has a time and no row, so only these dates say which generation
//! it belongs to, and with that which sequence number it has. Recoveries and restores therefore hand the dates on.
//!
//! Every list here is newest first, and has no gap. It may end early: before protocol version 4 a genesis had only its
//! own date, and an export none.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::codec::List;
use crate::genesis::{DATES_MAX, Dates, FoundingV4};
use crate::provenance::Earlier;
use crate::{BadProof, CertifiedHeader, Genesis, Height, Protocol, Rule};

/// What an export claims of those dates.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct DatesClaim {
    /// As [`Genesis::generation_dates`] has them.
    pub of_genesis: Dates,
    /// The blocks at [`Genesis::undated_origins`], up to the first that is lost.
    pub origins: List<Earlier, DATES_MAX>,
}

impl Genesis {
    /// The dates that this genesis has, starting with its own.
    pub fn generation_dates(&self) -> Dates {
        let founding = self.founding();
        List::first_of([founding.time].into_iter().chain(founding.v4.earlier_dates.iter().copied()))
    }

    /// What this hands on to a recovery that starts on `protocol`.
    pub fn handed_on(&self, protocol: Protocol) -> FoundingV4 {
        let dates = protocol.has(Rule::DatedGenerations).then(|| self.generation_dates());
        FoundingV4 { earlier_dates: dates.unwrap_or_default(), named_by: None }
    }

    /// The first heights of the recovered generations that come next in that list. Their headers have the dates.
    pub fn undated_origins(&self) -> impl Iterator<Item = Height> + use<> {
        let dated = 1 + self.founding().v4.earlier_dates.len();
        Vec::from_iter(self.lineage()).into_iter().rev().skip(dated).map(|(_, last)| last.next())
    }
}

impl DatesClaim {
    pub fn dates(&self) -> Dates {
        let origins = self.origins.iter().map(|origin| origin.leaf.header.time);
        List::first_of(self.of_genesis.iter().copied().chain(origins))
    }

    /// `block` is one of the log of `genesis`.
    pub fn check(self, genesis: &Genesis, block: &CertifiedHeader) -> Result<(), BadProof> {
        const WRONG: &str = "it has other dates for the log's generations";
        BadProof::unless(self.of_genesis == genesis.generation_dates(), WRONG)?;
        let mut heights = genesis.undated_origins();
        let check =
            |origin: Earlier| BadProof::unless(Some(origin.verify(block)?.height) == heights.next(), WRONG);
        self.origins.into_iter().try_for_each(check)
    }
}
