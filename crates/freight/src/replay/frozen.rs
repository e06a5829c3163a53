//! What protocol version 1 stored for freight, which the switch to version 2 freezes.
//!
//! It held a door by one key for each *cell* of five or fifteen minutes, and a trailer's space by one key for each pallet.
//! Those count as claims that are earlier than all others. Every reader must make the same claims of them, so they follow
//! only from one page's keys, values and writers, the frozen plan and the frozen records. A restore keeps all of those.

use std::collections::{BTreeMap, BTreeSet};

use client::leaves;
use jiff::civil::Date;
use proofs::claims::{Area, Claim, Label, Lane, LaneNames, Old, Page, View};
use proofs::row::Row;
use proofs::{BrokerId, Genesis, Header, Height, Key, Position, Rule};
use serde::{Deserialize, Serialize};

use crate::State;
use crate::json::from_row;
use crate::model::cells::Cells;
use crate::model::name::{Id, Name};
use crate::model::old_keys::cell_key;
use crate::model::site::Published;
use crate::model::time::{DAY_MINUTES, Minute, Span};
use crate::model::title::{Title, block};

/// What a log may hold of version 1's freight.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Era {
    /// The log still runs version 1.
    Unfrozen,
    Frozen,
    /// The log began empty, on a later version.
    OnlyClaims,
}

/// What version 1 stored of an appointment.
#[derive(Clone, Serialize, Deserialize)]
pub struct Record {
    pub id: String,
    pub facility: String,
    pub door: String,
    pub start: String,
    pub minutes: u32,
    pub cell_minutes: u32,
    pub state: State,
    pub sequence: u32,
}

/// A record whose fields have been parsed.
#[derive(Clone)]
pub struct Recorded {
    pub record: Record,
    pub id: Id,
    pub facility: Name,
    pub door: Name,
    pub span: Span,
    /// The day that it is filed under, by the clocks that the facility had when the record was written.
    pub day: Date,
    /// The height of its row, or 0 if it was not read from one.
    pub written: Height,
    /// Whether its row was never written in a block, as far as is known. A restore keeps that in the row's index.
    pub is_imported: bool,
}

/// The cells of some pages of a facility, before their lengths are known.
pub struct Unmeasured<'a> {
    title: &'a Title,
    plan: Option<Published>,
    /// Each cell's start, in order, and when the earliest of those rows was written.
    starts: BTreeMap<Whose, (Vec<Minute>, Position)>,
}

pub type Whose = (Page, BrokerId, Option<Id>, Label);

impl Era {
    pub fn of(genesis: &Genesis, header: &Header) -> Self {
        match header.protocol {
            protocol if !protocol.has(Rule::Claims) => Self::Unfrozen,
            _ if genesis.may_have_old_rows(header) => Self::Frozen,
            _ => Self::OnlyClaims,
        }
    }
}

impl Recorded {
    /// Any program of the broker's own could write anything in its namespace, so even these rows are checked.
    pub fn parse(row: &Row) -> Option<Self> {
        let recorded = Self::new(from_row(row)?).filter(|recorded| recorded.record.id == row.key.name())?;
        Some(Self {
            written: row.position.height,
            is_imported: row.position == Position::default(),
            ..recorded
        })
    }

    pub fn new(record: Record) -> Option<Self> {
        let is_sound = record.minutes <= DAY_MINUTES
            && matches!(record.cell_minutes, 5 | 15)
            && matches!(record.state, State::Booked | State::Cancelled);
        Some(Self {
            id: Id::parse(&record.id).filter(|_| is_sound)?,
            facility: Name::new("facility", &record.facility).ok()?,
            door: Name::new("door", &record.door).ok()?,
            span: Span::new(Minute::stored(&record.start)?, record.minutes),
            day: record.start.get(..10)?.parse().ok()?,
            written: Height(0),
            is_imported: true,
            record,
        })
    }

    /// Whether one transaction's `writes` give the appointment each of its cells, as a booking's or a move's did.
    pub fn is_held_by(&self, writes: &[Row]) -> bool {
        let (Span { start, end }, length) = (self.span, self.record.cell_minutes);
        let is_in_whole_cells = start < end && [start, end].iter().all(|edge| edge.floor(length) == *edge);
        is_in_whole_cells && self.cells().iter().all(|cell| leaves(writes, cell, Some(&self.id.to_value())))
    }

    pub fn is_booked(&self) -> bool {
        self.record.state == State::Booked
    }

    pub fn cells(&self) -> Vec<Key> {
        let starts = self.span.cells(self.record.cell_minutes);
        starts.map(|start| cell_key(&self.facility, &self.door, start)).collect()
    }
}

/// What `row` holds, if its key is exactly a cell's. Any broker could write any other key beside the cells.
pub fn parse_cell(facility: &Name, row: &Row) -> Option<(Whose, Minute, Position)> {
    let (start, door) = row.key.name().split_once(' ')?;
    let (door, start) = (Name::of_label(&Label::new(door)?)?, Minute::stored(start)?);
    let whose = (start.page(), row.writer.broker, Id::held_in(row.value.as_ref()?), door.label());
    (cell_key(facility, &door, start) == row.key && start.floor(5) == start).then_some((
        whose,
        start,
        row.position,
    ))
}

impl<'a> Unmeasured<'a> {
    /// `cells` are in the order of their keys.
    pub fn new(title: &'a Title, cells: impl IntoIterator<Item = (Whose, Minute, Position)>) -> Self {
        let mut starts = BTreeMap::new();
        for (whose, start, written) in cells {
            let (its, earliest) = starts.entry(whose).or_insert((Vec::new(), written));
            its.push(start);
            *earliest = written.min(*earliest);
        }
        Self { title, plan: title.old_plan.clone().and_then(|row| Published::parse(&title.id, row)), starts }
    }

    fn planned_minutes(&self, start: Minute) -> u32 {
        self.plan.as_ref().map_or(15, |plan| plan.schedule.cell_minutes_at(start))
    }

    /// The appointment whose record must give these cells' length, unless their spacing bears the plan out.
    fn doubt(&self, (_, holder, id, _): &Whose, starts: &[Minute]) -> Option<(BrokerId, Id)> {
        let are_quarters = starts.iter().all(|start| start.floor(15) == *start);
        let spacing = if are_quarters { (starts.len() > 1).then_some(15) } else { Some(5) };
        Some((*holder, (*id)?)).filter(|_| spacing != Some(self.planned_minutes(starts[0])))
    }

    /// The appointments whose records [`Self::measure`] needs.
    pub fn in_doubt(&self) -> BTreeSet<(BrokerId, Id)> {
        self.starts.iter().filter_map(|(whose, (starts, _))| self.doubt(whose, starts)).collect()
    }

    /// Whether cells that have another length than the frozen plan's cannot have been booked under an earlier plan. An
    /// import from version 1 keeps no order, and there cells that start off the frozen plan's grid count as such.
    fn is_unplanned(&self, starts: &[Minute], written: Position) -> bool {
        let is_off_grid = || starts.iter().any(|start| start.floor(self.planned_minutes(*start)) != *start);
        let order = self.plan.as_ref().map(|plan| block(written).cmp(&block(plan.row.position)));
        order.is_some_and(|order| order.is_gt() || order.is_eq() && is_off_grid())
    }

    /// Gives each cell the length that it was booked with, and joins them. `records` are those in doubt that exist. A cell
    /// that no plan allowed gives way to any other.
    pub fn measure<'r>(&self, records: impl IntoIterator<Item = &'r Row>) -> Vec<Cells> {
        let parse =
            |row: &Row| Recorded::parse(row).map(|recorded| ((row.writer.broker, recorded.id), recorded));
        let (records, mut measured) =
            (BTreeMap::from_iter(records.into_iter().filter_map(parse)), Vec::new());
        for (whose @ (.., door), (starts, written)) in &self.starts {
            let record = self.doubt(whose, starts).and_then(|appointment| records.get(&appointment));
            let record = record.filter(|it| it.facility == self.title.id && it.door.label() == *door);
            let planned = self.planned_minutes(starts[0]);
            let minutes = record.map_or(planned, |it| it.record.cell_minutes);
            let is_unplanned = minutes != planned && self.is_unplanned(starts, *written);
            let starts =
                Vec::from_iter(starts.iter().copied().filter(|start| start.floor(minutes) == *start));
            measured.push((whose, starts, minutes, self.title.has_inherited(*written), is_unplanned));
        }
        let (mut taken, mut all) = (BTreeSet::new(), Vec::new());
        if measured.iter().any(|(.., is_unplanned)| *is_unplanned) {
            for ((.., door), starts, minutes, ..) in
                measured.iter().filter(|(.., is_unplanned)| !is_unplanned)
            {
                taken.extend(
                    starts
                        .iter()
                        .flat_map(|start| Span::new(*start, *minutes).cells(5))
                        .map(|at| (door.clone(), at)),
                );
            }
        }
        for ((_, holder, id, door), mut starts, minutes, is_inherited, is_unplanned) in measured {
            let is_taken = |start: &Minute| {
                Span::new(*start, minutes).cells(5).any(|at| taken.contains(&(door.clone(), at)))
            };
            starts.retain(|start| !is_unplanned || !is_taken(start));
            for some in starts.chunk_by(|cell, next| cell.plus(minutes) == *next) {
                let (tag, span) =
                    (id.map(Id::tag).unwrap_or_default(), Span::new(some[0], minutes * some.len() as u32));
                all.push(Cells { holder: *holder, tag, door: door.clone(), span, is_inherited });
            }
        }
        all
    }
}

/// `cells` as claims. A door that had left the plan has no lane until its owner names it again, so it borrows one of the
/// last lanes. Those are returned with their doors.
pub fn claims_of<'a>(
    cells: impl IntoIterator<Item = &'a Cells>,
    lanes: &LaneNames,
) -> (Vec<Old>, BTreeMap<Lane, Label>) {
    let (mut spare, mut borrowed) =
        (Lane::all().rev().filter(|lane| lanes.label(*lane).is_none()), BTreeMap::new());
    let mut last = Lane::all().next_back().expect("there are lanes");
    let mut claims = Vec::new();
    for Cells { holder, tag, door, span, is_inherited } in cells {
        let borrow = || {
            last = spare.next().unwrap_or(last);
            last
        };
        let lane = lanes.lane(door).unwrap_or_else(|| *borrowed.entry(door).or_insert_with(borrow));
        claims.extend(span.in_claim().map(|span| Old {
            holder: *holder,
            tag: *tag,
            area: Area { span, lanes: lane.into() },
            is_inherited: *is_inherited,
        }));
    }
    (claims, borrowed.into_iter().map(|(door, lane)| (lane, door.clone())).collect())
}

/// The ids of those of `holder`'s cells or pallets in `views` that are alike. There is no list unless it has some within `span`.
pub fn booked_within(
    views: &[View],
    holder: BrokerId,
    span: Span,
    is_alike: impl Fn(&Claim) -> bool,
) -> Option<Vec<Id>> {
    let old = views.iter().flat_map(|view| view.claims().iter().take_while(|claim| claim.time.is_none()));
    let own = old.filter(|claim| claim.holder == holder);
    let overlaps = own.clone().any(|claim| Span::of_claim(claim.area.span).overlaps(span));
    overlaps.then(|| own.filter(|claim| is_alike(claim)).filter_map(|claim| Id::in_tag(claim.tag)).collect())
}
