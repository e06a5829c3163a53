//! The time that protocol version 1's cells hold.

use proofs::BrokerId;
use proofs::claims::{Label, Tag};

use crate::model::time::Span;

/// Consecutive cells of one door in one page, with one holder and one id.
pub struct Cells {
    pub holder: BrokerId,
    pub tag: Tag,
    pub door: Label,
    pub span: Span,
}
