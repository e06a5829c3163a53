//! Numbered rows under a Merkle root, cheap to clone and to change.
//!
//! Clones share all that neither has changed, and hashes are worked out only when they are asked for, so a
//! change costs one path. A column with most of its rows hidden has the same root, and is the proof of the rest.

use std::io::{self, Read, Write};
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Hash;
use crate::codec::{encode, encoded_len, invalid, take_room};

/// Room for a million rows, and for the gaps between them.
const NODES_MAX: usize = 4 << 20;

/// No number is ever given out twice.
#[derive(Clone, Debug)]
pub struct Column<T> {
    len: u32,
    top: Link<T>,
}

type Link<T> = Option<Arc<Node<T>>>;

#[derive(Clone, Debug)]
struct Node<T> {
    hash: OnceLock<Hash>,
    kind: Kind<T>,
}

#[derive(Clone, Debug)]
enum Kind<T> {
    Row(Box<T>),
    Fork([Link<T>; 2]),
    Hidden,
}

impl<T> Default for Column<T> {
    fn default() -> Self {
        Self { len: 0, top: None }
    }
}

impl<T: Clone + BorshSerialize> PartialEq for Column<T> {
    fn eq(&self, other: &Self) -> bool {
        self.len == other.len && Self::hash(&self.top) == Self::hash(&other.top)
    }
}

fn link<T>(kind: Kind<T>) -> Link<T> {
    match kind {
        Kind::Fork([None, None]) => None,
        kind => Some(Arc::new(Node { hash: OnceLock::new(), kind })),
    }
}

fn hidden<T>(hash: Hash) -> Link<T> {
    Some(Arc::new(Node { hash: hash.into(), kind: Kind::Hidden }))
}

fn halves<T>(link: &Link<T>) -> Option<&[Link<T>; 2]> {
    if let Kind::Fork(halves) = &link.as_ref()?.kind { Some(halves) } else { None }
}

fn levels(len: u32) -> u32 {
    u64::from(len).next_power_of_two().ilog2()
}

impl<T: Clone + BorshSerialize> Column<T> {
    /// How many numbers have been given out.
    pub fn len(&self) -> u32 {
        self.len
    }

    fn find(&self, number: u32) -> Option<&Kind<T>> {
        let (mut node, mut level) = (self.top.as_ref().filter(|_| number < self.len)?, levels(self.len));
        while let Kind::Fork(halves) = &node.kind {
            level -= 1;
            node = halves[(number >> level & 1) as usize].as_ref()?;
        }
        Some(&node.kind)
    }

    pub fn get(&self, number: u32) -> Option<&T> {
        if let Kind::Row(row) = self.find(number)? { Some(row) } else { None }
    }

    /// The rows that it has of these `numbers`. All the paths are walked a level at a time, so their cache misses overlap.
    pub fn get_all(&self, numbers: impl Iterator<Item = u32>) -> Vec<&T> {
        let Some(top) = self.top.as_deref() else { return Vec::new() };
        let mut walks =
            Vec::from_iter(numbers.filter(|number| *number < self.len).map(|number| (number, top)));
        for level in (0..levels(self.len)).rev() {
            for (number, node) in &mut walks {
                if let Kind::Fork(halves) = &node.kind {
                    // A walk that finds no row is marked with a number that no row has.
                    match &halves[(*number >> level & 1) as usize] {
                        Some(half) => *node = half,
                        None => *number = self.len,
                    }
                }
            }
        }
        let found = walks.into_iter().filter(|(number, _)| *number < self.len);
        found
            .filter_map(|(_, node)| if let Kind::Row(row) = &node.kind { Some(&**row) } else { None })
            .collect()
    }

    /// Whether it shows neither that row, nor that there is none.
    pub fn hides(&self, number: u32) -> bool {
        matches!(self.find(number), Some(Kind::Hidden))
    }

    pub fn hides_any(&self, numbers: &Range<u32>) -> bool {
        fn below<T>(link: &Link<T>, level: u32, first: u64, numbers: &Range<u32>) -> bool {
            let overlaps = first.max(numbers.start.into()) < (first + (1 << level)).min(numbers.end.into());
            overlaps
                && match link.as_ref().map(|node| &node.kind) {
                    Some(Kind::Fork([low, high])) => {
                        below(low, level - 1, first, numbers)
                            || below(high, level - 1, first + (1 << (level - 1)), numbers)
                    }
                    kind => matches!(kind, Some(Kind::Hidden)),
                }
        }
        below(&self.top, levels(self.len), 0, numbers)
    }

    /// The same column, showing all that it has and lacks among `numbers`.
    pub fn showing_range(&self, numbers: Range<u32>) -> Self {
        let rows = self.iter().map(|(number, _)| number).take_while(|number| *number < numbers.end);
        let ends = numbers.clone().next().into_iter().chain(numbers.clone().next_back());
        self.showing(rows.filter(|number| numbers.contains(number)).chain(ends))
    }

    pub fn push(&mut self, row: T) -> u32 {
        let number = self.len;
        self.len = self.len.saturating_add(1);
        if levels(self.len) > levels(number) {
            self.top = link(Kind::Fork([self.top.take(), None]));
        }
        self.set(number, Some(row));
        number
    }

    /// A number that has not been given out, or whose row is hidden, is left alone.
    pub fn set(&mut self, number: u32, row: Option<T>) {
        if number < self.len {
            self.top = Self::with(&self.top, levels(self.len), number, row);
        }
    }

    fn with(old: &Link<T>, level: u32, number: u32, row: Option<T>) -> Link<T> {
        let mut halves = match old.as_ref().map(|node| &node.kind) {
            Some(Kind::Hidden) => return old.clone(),
            Some(Kind::Fork(halves)) => halves.clone(),
            _ if level == 0 => return link(Kind::Row(Box::new(row?))),
            _ => [None, None],
        };
        let half = &mut halves[(number >> (level - 1) & 1) as usize];
        *half = Self::with(half, level - 1, number, row);
        link(Kind::Fork(halves))
    }

    /// Each row that can be seen, in order, and a `None` for each part that is hidden.
    fn walk(&self) -> impl Iterator<Item = Option<(u32, &T)>> {
        let mut ahead = vec![(&self.top, 0)];
        std::iter::from_fn(move || {
            loop {
                let (Some(node), number) = ahead.pop()? else { continue };
                match &node.kind {
                    Kind::Row(row) => return Some(Some((number, &**row))),
                    Kind::Hidden => return Some(None),
                    Kind::Fork([low, high]) => ahead.extend([(high, 2 * number + 1), (low, 2 * number)]),
                }
            }
        })
    }

    pub fn iter(&self) -> impl Iterator<Item = (u32, &T)> {
        self.walk().flatten()
    }

    pub fn is_whole(&self) -> bool {
        self.walk().all(|row| row.is_some())
    }

    pub fn root(&self) -> Hash {
        Hash::of("column", &(self.len, Self::hash(&self.top)))
    }

    fn hash(link: &Link<T>) -> Hash {
        let Some(node) = link else { return Hash::ZERO };
        *node.hash.get_or_init(|| match &node.kind {
            Kind::Row(row) => Hash::of("column row", &encode(row)),
            Kind::Fork(halves) => Hash::of("column fork", &halves.each_ref().map(Self::hash)),
            Kind::Hidden => unreachable!("a hidden node is made from its hash"),
        })
    }

    /// The same column, with every row hidden but these.
    pub fn showing(&self, numbers: impl IntoIterator<Item = u32>) -> Self {
        let mut numbers: Vec<_> = numbers.into_iter().filter(|number| *number < self.len).collect();
        numbers.sort_unstable();
        Self { len: self.len, top: Self::show(&self.top, levels(self.len), &numbers) }
    }

    fn show(whole: &Link<T>, level: u32, numbers: &[u32]) -> Link<T> {
        match &whole.as_ref()?.kind {
            _ if numbers.is_empty() => hidden(Self::hash(whole)),
            Kind::Fork([low, high]) => {
                let split =
                    numbers.split_at(numbers.partition_point(|number| number >> (level - 1) & 1 == 0));
                link(Kind::Fork([Self::show(low, level - 1, split.0), Self::show(high, level - 1, split.1)]))
            }
            _ => whole.clone(),
        }
    }

    /// The same column, showing about `bytes` of its rows from number `first` on.
    pub fn part(&self, first: u32, bytes: usize) -> Self {
        let mut taken = 0;
        let fits = |(_, row): &(u32, &T)| {
            let had_room = taken < bytes;
            taken += encoded_len(row);
            had_room
        };
        self.showing(self.iter().skip_while(|(number, _)| *number < first).take_while(fits).map(|row| row.0))
    }

    pub fn first_hidden(&self) -> Option<u32> {
        fn below<T>(link: &Link<T>, level: u32) -> Option<u32> {
            match &link.as_ref()?.kind {
                Kind::Hidden => Some(0),
                Kind::Row(_) => None,
                Kind::Fork([low, high]) => {
                    below(low, level - 1).or_else(|| Some(1 << (level - 1) | below(high, level - 1)?))
                }
            }
        }
        below(&self.top, levels(self.len))
    }

    /// The same column, with all hidden that `other` has too.
    pub fn without(&self, other: &Self) -> Self {
        self.beside(other, &|_, theirs| hidden(Self::hash(theirs)))
    }

    /// The same column, with whatever it hides and `other` shows. Only what has the right hash is taken.
    pub fn filled_from(&self, other: &Self) -> Self {
        fn fill<T: Clone + BorshSerialize>(ours: &Link<T>, theirs: &Link<T>) -> Link<T> {
            match (ours.as_ref().map(|node| &node.kind), theirs.as_ref().map(|node| &node.kind)) {
                (Some(Kind::Hidden), _) => theirs.clone(),
                _ => Column::by_halves(ours, theirs, &fill),
            }
        }
        self.beside(other, &fill)
    }

    /// Replaces each largest part that has the same hash in both columns with what `same` makes of the two.
    fn beside(&self, other: &Self, same: &impl Fn(&Link<T>, &Link<T>) -> Link<T>) -> Self {
        let mut theirs = other.top.clone();
        for _ in levels(other.len)..levels(self.len) {
            theirs = link(Kind::Fork([theirs, None]));
        }
        for _ in levels(self.len)..levels(other.len) {
            theirs = halves(&theirs).and_then(|[low, _]| low.clone());
        }
        Self { len: self.len, top: Self::compare(&self.top, &theirs, same) }
    }

    fn compare(ours: &Link<T>, theirs: &Link<T>, same: &impl Fn(&Link<T>, &Link<T>) -> Link<T>) -> Link<T> {
        if ours.is_some() && Self::hash(ours) == Self::hash(theirs) {
            return same(ours, theirs);
        }
        Self::by_halves(ours, theirs, &|ours, theirs| Self::compare(ours, theirs, same))
    }

    fn by_halves(ours: &Link<T>, theirs: &Link<T>, each: &impl Fn(&Link<T>, &Link<T>) -> Link<T>) -> Link<T> {
        let (Some(own), Some(other)) = (halves(ours), halves(theirs)) else { return ours.clone() };
        let kind = Kind::Fork([0, 1].map(|side| each(&own[side], &other[side])));
        Some(Arc::new(Node { hash: Self::hash(ours).into(), kind }))
    }
}

impl<T: Clone + BorshSerialize> FromIterator<T> for Column<T> {
    fn from_iter<I: IntoIterator<Item = T>>(rows: I) -> Self {
        let mut column = Self::default();
        rows.into_iter().for_each(|row| _ = column.push(row));
        column
    }
}

const EMPTY: u8 = 0;
const HIDDEN: u8 = 1;
const SHOWN: u8 = 2;

impl<T: Clone + BorshSerialize> BorshSerialize for Column<T> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.len.serialize(writer)?;
        let mut ahead = vec![&self.top];
        while let Some(link) = ahead.pop() {
            match link.as_ref().map(|node| &node.kind) {
                None => EMPTY.serialize(writer)?,
                Some(Kind::Hidden) => (HIDDEN, Self::hash(link)).serialize(writer)?,
                Some(Kind::Row(row)) => (SHOWN, row).serialize(writer)?,
                Some(Kind::Fork([low, high])) => {
                    SHOWN.serialize(writer)?;
                    ahead.extend([high, low]);
                }
            }
        }
        Ok(())
    }
}

impl<T: Clone + BorshDeserialize> BorshDeserialize for Column<T> {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (len, mut room) = (u32::deserialize_reader(reader)?, NODES_MAX);
        Ok(Self { len, top: read(reader, levels(len), &mut room)? })
    }
}

fn read<T: BorshDeserialize>(reader: &mut impl Read, level: u32, room: &mut usize) -> io::Result<Link<T>> {
    *room = room.checked_sub(1).ok_or_else(|| invalid("a column is too large"))?;
    let tag = u8::deserialize_reader(reader)?;
    if tag == EMPTY {
        return Ok(None);
    }
    take_room(size_of::<([usize; 2], Node<T>)>() + if level == 0 { size_of::<T>() } else { 0 })?;
    let node = match tag {
        // Otherwise an empty part could pass for a hidden one.
        HIDDEN => Some(Hash::deserialize_reader(reader)?).filter(|hash| *hash != Hash::ZERO).and_then(hidden),
        SHOWN if level == 0 => link(Kind::Row(T::deserialize_reader(reader)?.into())),
        SHOWN => link(Kind::Fork([read(reader, level - 1, room)?, read(reader, level - 1, room)?])),
        _ => None,
    };
    node.map(Some).ok_or_else(|| invalid("a column is malformed"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_that_are_found_together_are_those_that_are_found_one_by_one() {
        for len in [0, 1, 2, 7, 8, 100] {
            let mut whole = Column::from_iter(0..len);
            (3..len).filter(|number| number % 10 > 4).for_each(|number| whole.set(number, None));
            for column in [whole.showing((0..len).step_by(7)), whole] {
                let numbers = (0..2 * len).rev().chain([u32::MAX]);
                assert_eq!(
                    column.get_all(numbers.clone()),
                    Vec::from_iter(numbers.filter_map(|it| column.get(it)))
                );
            }
        }
    }
}
