//! What a finished job of the seat's worked through. A simulation prices the job by it.

use super::Done;

#[derive(Clone, Copy, Debug)]
pub enum Work {
    /// So many transactions were decoded, and had their signatures checked.
    Checked(usize),
    /// A payload of so many bytes was encoded.
    Sealed(usize),
    /// A payload of so many transactions was decoded, and a slice of it checked.
    Rebuilt(usize),
    /// A payload of so many transactions was joined from its instalments.
    Joined(usize),
    /// A witness of so many bytes was checked.
    Folded(usize),
    /// So many transactions were decided.
    Decided(usize),
    /// A delta of so many transactions was applied.
    Applied(usize),
    /// Votes were added up and checked.
    Counted,
}

impl Done {
    pub(crate) fn work(&self) -> Work {
        let count = |block: &crate::ledger::Block| block.state.header().transactions as usize;
        match self {
            Self::Verified(arrivals) => Work::Checked(arrivals.len()),
            Self::Parts(parts) => Work::Checked(parts.transaction_count()),
            Self::Sealed(sealed) => Work::Sealed(sealed.bytes().len()),
            Self::Rebuilt(rebuilt) if rebuilt.is_joined() => Work::Joined(rebuilt.transaction_count()),
            Self::Rebuilt(rebuilt) => Work::Rebuilt(rebuilt.transaction_count()),
            Self::Fold(checked) => Work::Folded(checked.fold.plain_len()),
            Self::Decided(decided) | Self::DecidedEarly(decided) => {
                Work::Decided(decided.block.iter().map(|(block, _)| count(block)).sum())
            }
            Self::Applied { block, .. } => Work::Applied(block.iter().map(|block| count(block)).sum()),
            Self::AppliedEarly(applied) => Work::Applied(applied.block.iter().map(count).sum()),
            Self::Counted(_) | Self::Indexed(_) => Work::Counted,
        }
    }
}
