//! Where the rows of claims lie. docs/reference/claims.md has the layout as a table.
//!
//! Every key starts with `~`, which no namespace's name can, so no transaction's own writes reach one. A number in a
//! name is a capital letter that gives its length and then its hexadecimal digits, so that names sort as numbers do.

use std::cmp::Ordering;
use std::fmt;
use std::io::{self, Read, Write};
use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

use super::Page;
use crate::codec::invalid;
use crate::{BrokerId, Folder, Height, Key};

pub(super) const COPIES: &str = "~held/";
pub(super) const LISTED: &str = "~listed/";
pub(super) const DEED: &str = "deed";
pub(super) const LANES: &str = "lanes";
/// From version 3 on, the rows that name lanes are one group of [`RowName`]s, which sorts after the earlier rows.
pub(super) const COUNTED_LANES: &str = "lanes_";
pub(super) const PLAN: &str = "plan";
/// Ends a label, which never has two spaces running.
pub(super) const LABEL_END: &str = "  ";
/// Sorts after all that may follow a prefix.
const BEYOND: &str = "~";

/// Whether only seats write this key, or in this folder.
pub fn is_reserved(name: &[u8]) -> bool {
    name.starts_with(b"~")
}

/// Whether this [reserved](is_reserved) name may be that of a claim, an amendment or a copy, or of a folder with any.
pub fn may_hold_entries(name: &[u8]) -> bool {
    let last = Key::split_bytes(name).1;
    !last.starts_with(PLAN.as_bytes()) && last != DEED.as_bytes()
}

/// Whether `key` has the form of a [`RowName`], as a claim's does. Such a row's name has its block's height.
pub fn is_entry(key: &[u8]) -> bool {
    is_reserved(key)
        && !key.starts_with(LISTED.as_bytes())
        && key.iter().rfind(|byte| b"./".contains(byte)) == Some(&b'.')
}

/// Whether version 1 kept freight under this key. No one writes those under version 2.
pub fn is_frozen(key: &[u8]) -> bool {
    let slash = key.iter().position(|byte| *byte == b'/').unwrap_or(key.len());
    match key.split_at(slash) {
        // An old cell's length comes from its holder's record.
        ([b'@', ..], own) => {
            own.starts_with(b"/.freight/appointments/") || own.starts_with(b"/.freight/days/")
        }
        (namespace, _) => matches!(namespace, b"facility" | b"space"),
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Kind {
    Facility,
    Trailer,
}

/// A folded name: up to 48 printable ASCII characters, with no capital or slash, and only single spaces between words.
#[derive(Clone, PartialEq, Eq)]
pub struct Label(Text);

/// A booking names its facility twice, and every seat decodes, compares and frees both. So a name that fits lies in place.
#[derive(Clone, PartialEq, Eq)]
enum Text {
    /// Its length, and its bytes with zeros after them.
    Short(u8, [u8; Label::IN_PLACE_MAX]),
    Long(Arc<str>),
}

/// What a deed is for.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Name {
    pub kind: Kind,
    pub label: Label,
}

/// Every broker has a resource of every name. The one that counts is that of the name's owner.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Resource {
    pub name: Name,
    pub owner: BrokerId,
}

/// The folder where seats copy each row about one holder's claims.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Copies(pub BrokerId);

/// The keys of a folder that lie between two bounds. No row ever has a bound as its key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyRange {
    pub folder: Folder,
    pub after: Key,
    pub before: Key,
}

/// An owner that books at its own resource signs as the holder, and may confirm as either.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Party {
    Holder,
    Owner,
}

/// The rows of a group, in the order of their names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Section {
    /// Newest first, so that a reader knows at once which rows it may skip.
    Evictions,
    /// Oldest first.
    Signed(Party),
}

/// A row's place in the order of all claims and amendments, across recoveries and restores.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Position {
    pub generation: u32,
    pub height: Height,
    /// The transaction's place in its block.
    pub index: u32,
    /// The row's place in its transaction.
    pub row: u16,
}

/// The name of a page's row or of its copy: `group.section.position`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowName<'a> {
    /// Stands for one holder in one page of one resource. A group's names are next to each other.
    pub group: &'a str,
    pub section: Section,
    pub position: Position,
}

/// The start of a key.
#[derive(Clone, Default)]
pub(super) struct Spelling(SmallVec<[u8; 128]>);

/// What is left to read of a key. It is lenient, so a parser spells its result again and compares.
pub(super) struct Reading<'a>(pub &'a str);

/// Up to four numbers as a key spells them, after a section's few letters.
struct Numbers {
    room: [u8; 48],
    len: usize,
}

impl Numbers {
    #[inline(always)]
    fn of<const COUNT: usize>(start: &str, numbers: [u64; COUNT], is_reversed: bool) -> Self {
        let (mut room, mut len) = ([0; 48], start.len());
        room[..len].copy_from_slice(start.as_bytes());
        for number in numbers {
            let digits = (u64::BITS - number.leading_zeros()).div_ceil(4) as u8;
            let (length, number) =
                if is_reversed { (b'Z' - digits, !number) } else { (b'A' + digits, number) };
            room[len] = length;
            len += 1 + usize::from(digits);
            for nth in 0..usize::from(digits) {
                room[len - 1 - nth] = b"0123456789abcdef"[(number >> (4 * nth)) as usize % 16];
            }
        }
        Self { room, len }
    }

    #[inline(always)]
    fn of_position(
        start: &str,
        Position { generation, height, index, row }: Position,
        is_reversed: bool,
    ) -> Self {
        Self::of(start, [generation.into(), height.0, index.into(), row.into()], is_reversed)
    }

    /// What follows the group in a [`RowName`].
    fn of_row(section: Section, position: Position) -> Self {
        Self::of_position(section.text(), position, section == Section::Evictions)
    }

    fn bytes(&self) -> &[u8] {
        &self.room[..self.len]
    }
}

impl Spelling {
    #[inline(always)]
    pub fn text(mut self, text: &str) -> Self {
        self.0.extend_from_slice(text.as_bytes());
        self
    }

    #[inline(always)]
    fn label(mut self, label: &Label) -> Self {
        self.0.extend_from_slice(label.as_bytes());
        self
    }

    #[inline(always)]
    pub fn number(self, number: impl Into<u64>) -> Self {
        self.numbers(Numbers::of("", [number.into()], false))
    }

    #[inline(always)]
    fn numbers(mut self, numbers: Numbers) -> Self {
        self.0.extend_from_slice(numbers.bytes());
        self
    }

    #[inline(always)]
    pub fn position(self, position: Position, is_reversed: bool) -> Self {
        self.numbers(Numbers::of_position("", position, is_reversed))
    }

    #[inline(always)]
    pub fn row(self, section: Section, position: Position) -> Self {
        self.numbers(Numbers::of_row(section, position))
    }

    fn page(self, page: Option<Page>) -> Self {
        page.into_iter().fold(self, |start, page| start.number(page.day()))
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    fn parsed<T: std::str::FromStr>(&self) -> T {
        str::from_utf8(&self.0)
            .ok()
            .and_then(|text| text.parse().ok())
            .expect("labels are short and printable")
    }

    pub fn key(&self) -> Key {
        self.parsed()
    }

    /// From the keys that start with this to those that start with `last`.
    fn through(&self, last: Self) -> KeyRange {
        let after = self.key();
        KeyRange { folder: after.folder(), after, before: last.text(BEYOND).key() }
    }

    fn range(self) -> KeyRange {
        self.clone().through(self)
    }
}

impl Reading<'_> {
    pub fn text(&mut self, text: &str) -> Option<&mut Self> {
        self.0 = self.0.strip_prefix(text)?;
        Some(self)
    }

    pub fn bytes(&mut self, count: usize) -> Option<&str> {
        let (taken, rest) = self.0.split_at_checked(count)?;
        self.0 = rest;
        Some(taken)
    }

    pub fn number(&mut self) -> Option<u32> {
        self.ordered(false)
    }

    fn ordered<T: TryFrom<u64>>(&mut self, is_reversed: bool) -> Option<T> {
        let length = self.bytes(1)?.as_bytes()[0];
        let (digits, flip) =
            if is_reversed { (b'Z'.checked_sub(length)?, 15) } else { (length.checked_sub(b'A')?, 0) };
        let push = |number: u64, digit: char| Some(number << 4 | u64::from(digit.to_digit(16)? ^ flip));
        self.bytes(digits.into())?.chars().try_fold(0, push)?.try_into().ok()
    }

    pub fn page(&mut self) -> Option<Page> {
        Page::new(self.number()?)
    }

    pub fn position(&mut self, is_reversed: bool) -> Option<Position> {
        let (generation, height) = (self.ordered(is_reversed)?, Height(self.ordered(is_reversed)?));
        Some(Position {
            generation,
            height,
            index: self.ordered(is_reversed)?,
            row: self.ordered(is_reversed)?,
        })
    }

    pub fn kind(&mut self) -> Option<Kind> {
        Kind::ALL.into_iter().find(|kind| self.text(kind.folder()).is_some())
    }

    pub fn name(&mut self) -> Option<Name> {
        let kind = self.text("~")?.kind()?;
        let (label, rest) = self.0.split_once('/')?;
        self.0 = rest;
        Name::new(kind, label)
    }

    pub fn resource(&mut self) -> Option<Resource> {
        let resource = Resource { name: self.name()?, owner: BrokerId(self.number()?) };
        self.text("/").and(Some(resource))
    }
}

impl Kind {
    pub(super) const ALL: [Self; 2] = [Self::Facility, Self::Trailer];

    pub(super) fn initial(self) -> &'static str {
        &self.folder()[..1]
    }

    fn folder(self) -> &'static str {
        match self {
            Self::Facility => "facility/",
            Self::Trailer => "trailer/",
        }
    }

    fn listed(self, page: Option<Page>) -> Spelling {
        Spelling::default().text(LISTED).text(self.folder()).page(page).text(page.map_or("", |_| "/"))
    }

    /// The folder of the [listings](super::Listing) of this kind's plans for one day, or of those for every day.
    pub fn listings(self, page: Option<Page>) -> Folder {
        self.listed(page).parsed()
    }
}

impl Label {
    pub const BYTES_MAX: usize = 48;
    /// What fits in three words.
    const IN_PLACE_MAX: usize = 22;

    pub fn new(folded: &str) -> Option<Self> {
        let is_allowed = |byte: u8| matches!(byte, b' '..=b'~') && byte != b'/' && !byte.is_ascii_uppercase();
        let is_folded = folded.bytes().all(is_allowed) && !folded.split(' ').any(str::is_empty);
        (is_folded && folded.len() <= Self::BYTES_MAX).then(|| {
            let mut bytes = [0; Self::IN_PLACE_MAX];
            let Some(room) = bytes.get_mut(..folded.len()) else { return Self(Text::Long(folded.into())) };
            room.copy_from_slice(folded.as_bytes());
            Self(Text::Short(folded.len() as u8, bytes))
        })
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        match &self.0 {
            Text::Short(len, bytes) => &bytes[..usize::from(*len)],
            Text::Long(text) => text.as_bytes(),
        }
    }

    pub fn as_str(&self) -> &str {
        str::from_utf8(self.as_bytes()).expect("it is ASCII")
    }
}

impl Ord for Label {
    fn cmp(&self, other: &Self) -> Ordering {
        self.as_bytes().cmp(other.as_bytes())
    }
}

impl PartialOrd for Label {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl std::hash::Hash for Label {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        self.as_bytes().hash(hasher);
    }
}

impl fmt::Debug for Label {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Label").field(&self.as_str()).finish()
    }
}

impl Name {
    /// The most that [`Self::deed_keys`] gives.
    pub const DEED_KEYS_MAX: usize = 3;

    pub fn new(kind: Kind, folded: &str) -> Option<Self> {
        Some(Self { kind, label: Label::new(folded)? })
    }

    #[inline(always)]
    fn spelled(&self) -> Spelling {
        Spelling::default().text("~").text(self.kind.folder()).label(&self.label).text("/")
    }

    /// Where the name's [`Deed`](super::Deed) lies.
    pub fn deed_key(&self) -> Key {
        self.spelled().text(DEED).key()
    }

    /// What a new deed must prove: that the first key is free, and that no rival holds the others, which are version
    /// 1's plan and deed. Version 1 gave a trailer no owner, but only each of its runs.
    pub fn deed_keys(&self) -> Vec<Key> {
        let old = ["/plan", "/plan/deed"].into_iter().filter(|_| self.kind == Kind::Facility);
        let old =
            old.map(|end| Spelling::default().text("facility/").text(self.label.as_str()).text(end).key());
        std::iter::once(self.deed_key()).chain(old).collect()
    }
}

impl Resource {
    #[inline(always)]
    pub(super) fn spelled(&self) -> Spelling {
        self.name.spelled().number(self.owner.0).text("/")
    }

    pub fn folder(&self) -> Folder {
        self.spelled().parsed()
    }

    /// The resource in whose folder `key` lies.
    pub fn of(key: &Key) -> Option<Self> {
        Self::of_folder(key.split().0)
    }

    pub(crate) fn of_folder(folder: &str) -> Option<Self> {
        Reading(folder).resource().filter(|it| it.spelled().bytes() == folder.as_bytes())
    }

    /// Where the plan for one day lies, or the plan for every day.
    pub fn plan_key(&self, page: Option<Page>) -> Key {
        self.spelled().text(PLAN).page(page).key()
    }

    /// Adds to `key` the key of the plan for every day, in the resource that has these parts.
    pub(crate) fn spell_plan_key(key: &mut Vec<u8>, kind: Kind, label: &[u8], owner: BrokerId) {
        let owner = Numbers::of("/", [owner.0.into()], false);
        let parts = [b"~", kind.folder().as_bytes(), label, owner.bytes(), b"/", PLAN.as_bytes()];
        parts.into_iter().for_each(|part| key.extend_from_slice(part));
    }

    pub fn listing_key(&self, page: Option<Page>) -> Key {
        self.name.kind.listed(page).text(self.name.label.as_str()).text(LABEL_END).number(self.owner.0).key()
    }

    /// The rows that name lanes.
    pub fn lane_names(&self) -> KeyRange {
        self.spelled().text(LANES).range()
    }

    /// The rows that name lanes, and then the plan for every day.
    pub fn head(&self) -> KeyRange {
        KeyRange { before: self.spelled().text(PLAN).text(" ").key(), ..self.lane_names() }
    }

    /// Every claim and amendment in some pages: by page, then by holder, then as [`Self::holder`] says.
    pub fn pages(&self, pages: RangeInclusive<Page>) -> KeyRange {
        self.spelled().page(Some(*pages.start())).through(self.spelled().page(Some(*pages.end())))
    }

    pub(super) fn group(&self, page: Page, holder: BrokerId) -> Spelling {
        self.spelled().number(page.day()).number(holder.0)
    }

    /// The rows about one holder: its bulk evictions, then its own rows, then the owner's.
    pub fn holder(&self, page: Page, holder: BrokerId) -> KeyRange {
        self.group(page, holder).range()
    }
}

impl Copies {
    #[inline(always)]
    fn spelled(self) -> Spelling {
        Spelling::default().text(COPIES).number(self.0.0).text("/")
    }

    pub fn folder(self) -> Folder {
        self.spelled().parsed()
    }

    #[inline(always)]
    fn page(self, owner: Option<BrokerId>, page: Page) -> Spelling {
        match owner {
            None => self.spelled().text("h").number(page.day()),
            Some(owner) => self.spelled().text("o").number(owner.0).number(page.day()),
        }
    }

    pub(super) fn group(self, resource: &Resource, page: Page, party: Party) -> Spelling {
        let start = match party {
            Party::Holder => self.page(None, page).number(resource.owner.0),
            Party::Owner => self.page(Some(resource.owner), page),
        };
        start.text(resource.name.kind.initial()).label(&resource.name.label).text(LABEL_END)
    }

    /// The holder's claims, and the amendments that it signed, in some pages: by page, and then by resource. In each of those,
    /// the claims that the owner has given come last.
    pub fn own(self, pages: RangeInclusive<Page>) -> KeyRange {
        self.page(None, *pages.start()).through(self.page(None, *pages.end()))
    }

    /// The bulk evictions and the owner's amendments in some pages of `owner`'s resources.
    pub fn by_owner(self, owner: BrokerId, pages: RangeInclusive<Page>) -> KeyRange {
        self.page(Some(owner), *pages.start()).through(self.page(Some(owner), *pages.end()))
    }

    /// Sorts before all that [`Self::by_owner`] has of `owner`, and after all that it has of lower numbers.
    pub fn before_owner(self, owner: BrokerId) -> Key {
        self.spelled().text("o").number(owner.0).key()
    }

    /// The owner that the copy with this `name` is sorted under. There is none if the holder signed the row.
    pub fn owner_in(name: &str) -> Option<BrokerId> {
        Reading(name).text("o")?.number().map(BrokerId)
    }

    /// What [`Self::own`] and [`Self::by_owner`] have of one page of one resource.
    pub fn at(self, resource: &Resource, page: Page) -> [KeyRange; 2] {
        [Party::Holder, Party::Owner].map(|party| self.group(resource, page, party).range())
    }
}

impl Section {
    fn text(self) -> &'static str {
        match self {
            Self::Evictions => ".e.",
            Self::Signed(Party::Holder) => ".h.",
            Self::Signed(Party::Owner) => ".o.",
        }
    }
}

impl<'a> RowName<'a> {
    /// `name` is what follows a key's folder.
    pub fn parse(name: &'a str) -> Option<Self> {
        let (start, position) = name.split_at(name.bytes().rposition(|byte| byte == b'.')? + 1);
        let sections = [Section::Evictions, Section::Signed(Party::Holder), Section::Signed(Party::Owner)];
        let (group, section) =
            sections.into_iter().find_map(|it| Some((start.strip_suffix(it.text())?, it)))?;
        let position = Reading(position).position(section == Section::Evictions)?;
        let is_exact = Numbers::of_row(section, position).bytes() == &name.as_bytes()[group.len()..];
        is_exact.then_some(Self { group, section, position })
    }

    /// The page and the holder that its group spells, if it is the name of a page's row.
    pub(super) fn page_and_holder(&self) -> Option<(Page, BrokerId)> {
        let mut group = Reading(self.group);
        let (page, holder) = (group.page()?, group.number()?);
        let is_exact =
            Numbers::of("", [page.day().into(), holder.into()], false).bytes() == self.group.as_bytes();
        is_exact.then_some((page, BrokerId(holder)))
    }

    /// If `name` ends as that of a holder's own row does, what precedes that ending, and the position that the ending spells.
    pub(crate) fn split_own(name: &[u8]) -> Option<(&[u8], Position)> {
        let name = RowName::parse(str::from_utf8(name).ok()?)?;
        (name.section == Section::Signed(Party::Holder)).then_some((name.group.as_bytes(), name.position))
    }

    /// Undoes [`Self::split_own`].
    pub(crate) fn end_own(name: &mut Vec<u8>, position: Position) {
        name.extend_from_slice(Numbers::of_row(Section::Signed(Party::Holder), position).bytes());
    }
}

impl fmt::Display for RowName<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        String::from_utf8_lossy(Spelling::default().text(self.group).row(self.section, self.position).bytes())
            .fmt(f)
    }
}

impl KeyRange {
    pub fn contains(&self, key: &Key) -> bool {
        self.folder.holds(key) && self.after < *key && *key < self.before
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.kind.folder().trim_end_matches('/'), self.label.as_str())
    }
}

impl BorshSerialize for Label {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.as_bytes().len() as u8).serialize(writer).and_then(|()| writer.write_all(self.as_bytes()))
    }
}

impl BorshDeserialize for Label {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (mut buffer, len) = ([0; Self::BYTES_MAX], u8::deserialize_reader(reader)?);
        let text = buffer.get_mut(..len.into()).ok_or_else(|| invalid("the name is too long"))?;
        reader.read_exact(text)?;
        str::from_utf8(text).ok().and_then(Self::new).ok_or_else(|| invalid("not a folded name"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode, encode};

    #[test]
    fn labels_of_every_length_compare_and_travel_as_their_text_does() {
        let texts = (1..=Label::BYTES_MAX).flat_map(|len| ["a", "b"].map(|letter| letter.repeat(len)));
        let all = Vec::from_iter(texts.map(|text| (Label::new(&text).unwrap(), text)));
        for (label, text) in &all {
            assert_eq!(decode::<Label>(&encode(label)).unwrap().as_str(), text);
            for (other, other_text) in &all {
                assert_eq!((label.cmp(other), label == other), (text.cmp(other_text), text == other_text));
            }
        }
    }
}
