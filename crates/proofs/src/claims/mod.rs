//! Claims: reservations of numbered lanes for ranges of minutes. docs/reference/claims.md says what they promise.
//!
//! A transaction carries [`Claims`]. Seats grant each take lanes that no take since its read height overlaps, and write
//! the rows. No row of a page is ever changed, and every reader works out who holds what with one [`PageRows`]: a claim
//! stands if no earlier claim's live part overlaps its own.

mod area;
mod ask;
mod entry;
mod grid;
mod keys;
mod lanes;
mod naming;
mod page_rows;
mod parts;
mod replayed;
mod request;
mod room;
mod rows;
mod tenure;
mod verdict;
mod view;

pub use self::area::{Area, Minute, PAGE_MINUTES, Page, Span};
pub use self::ask::{Asked, Attempt};
pub use self::entry::{Entry, Fact, Stamp};
pub use self::keys::Party;
pub use self::keys::Position;
pub use self::keys::{
    Copies, KeyRange, Kind, Label, Name, Resource, RowName, Section, is_entry, is_frozen, is_reserved,
    may_hold_entries,
};
pub use self::lanes::{Lane, Lanes};
pub use self::naming::{Deed, LaneNames, Listing};
pub use self::page_rows::{Limits, Old, PageRows};
pub use self::replayed::Replayed;
pub use self::request::{
    AMENDMENTS_MAX, Against, Amendment, Change, Claims, Edit, GUARDS_MAX, Guard, Hold, NAMINGS_MAX, Namings,
    Note, PUBLICATIONS_MAX, Publication, TAKES_MAX, Tag, Take, Target, WISHES_MAX, Wish,
};
pub use self::room::{Added, Room};
pub use self::rows::Commit;
pub use self::tenure::{Moment, Shown, Tenure};
pub use self::verdict::{Award, Awards, Cause, Granted, Refusal};
pub use self::view::{Claim, State, View};
