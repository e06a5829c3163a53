//! An import drops the positions that show which plain keys were booked together. A move needs to know that of keys that have
//! been moved from before, so it goes into their [notes](MoveNote).

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::Result;
use client::MoveNote;
use proofs::row::Row;
use proofs::{Hash, Height, Key, Position};

/// A transaction, and the digest of a value that it wrote.
type Group = (Position, Hash);

/// The notes of an export, each with its row as it is to be imported, and its old position.
#[derive(Default)]
pub struct Moves(Vec<(MoveNote, Row, Position)>);

impl Moves {
    /// Gives `row` back unless it is a note.
    pub fn keep(&mut self, row: Row, was: Position) -> Option<Row> {
        let note = row.value.as_ref().filter(|_| client::is_move_note(&row.key)).and_then(MoveNote::parse);
        let Some(note) = note else { return Some(row) };
        self.0.push((note, row, was));
        None
    }

    /// The notes' rows. `read` goes through the export again, which is done at most twice.
    pub fn settle(self, read: impl Fn(&mut dyn FnMut(Row)) -> Result<()>) -> Result<Vec<Row>> {
        let group_of = |row: &Row| Some((row.position, MoveNote::digest(row.value.as_ref()?)));
        let mut noted: HashMap<Key, Option<Group>> =
            self.0.iter().map(|(note, ..)| (note.key.clone(), None)).collect();
        if !noted.is_empty() {
            read(&mut |row| _ = noted.get_mut(&row.key).map(|group| *group = group_of(&row)))?;
        }
        let standing = |note: &MoveNote| noted[&note.key].filter(|(_, value)| *value == note.value);
        let groups = self.0.iter().filter_map(|(note, ..)| standing(note));
        let mut members: BTreeMap<Group, Vec<Key>> =
            groups.filter(|(at, _)| at.height > Height(0)).map(|group| (group, Vec::new())).collect();
        if !members.is_empty() {
            read(&mut |row| {
                if let Some(keys) = group_of(&row).and_then(|group| members.get_mut(&group)) {
                    keys.push(row.key);
                }
            })?;
        }
        let unmixed = self.0.iter().filter(|(note, ..)| note.is_unmixed);
        let bookings = BTreeSet::from_iter(unmixed.map(|(note, _, was)| (*was, note.value)));
        let settled = |(note, row, _): (MoveNote, Row, _)| {
            let imported_with = match standing(&note).map(|group| (group, members.get(&group))) {
                // An earlier restore has settled it.
                Some((_, None)) => return row,
                Some((group, Some(keys))) if keys.len() > note.key_count => {
                    bookings.contains(&group).then(|| keys.clone())
                }
                _ => Some(Vec::new()),
            };
            let note = MoveNote { imported_with, ..note };
            let value = note.to_value().or_else(|_| MoveNote { imported_with: None, ..note }.to_value());
            Row { value: value.ok(), ..row }
        };
        Ok(self.0.into_iter().map(settled).collect())
    }
}
