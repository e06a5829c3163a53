//! Any claims that a broker can sign, through the seats and on to every reader, and any row in a reader's hands.

use borsh::{BorshDeserialize, BorshSerialize};
use fixtures::claims::{amending, amendment, area, eviction, publishing, take, taking, wish};
use proofs::claims::{
    Claims, Deed, Edit, Entry, LaneNames, Listing, PageRows, Position, Resource, RowName, Shown, State,
    Target,
};
use proofs::codec::{List, decode, encode};
use proofs::row::Row;
use proofs::{Height, Time};
use protocol::ledger::StateDelta;

use crate::history::{HISTORY, TIP};

#[derive(BorshSerialize, BorshDeserialize)]
enum Input {
    /// Each with the broker that signs it.
    Signed(List<(u8, Claims), 4>),
    Rows(List<Row, 16>),
    /// A delta with footprints.
    StateDelta(Box<StateDelta>),
}

pub fn run(bytes: &[u8]) {
    let Ok(input) = decode::<Input>(bytes) else { return };
    // Marks may come in any order.
    assert!(matches!(input, Input::StateDelta(_)) || encode(&input) == bytes, "a value has two encodings");
    match input {
        Input::Signed(all) => read(&decide(all)),
        Input::Rows(rows) => read(&rows),
        Input::StateDelta(step) => _ = HISTORY.log.tip.apply(HISTORY.log.pool(TIP), &step),
    }
}

fn decide(all: List<(u8, Claims), 4>) -> Vec<Row> {
    let log = &HISTORY.log;
    let signed =
        Vec::from_iter(all.into_iter().map(|(broker, it)| log.claim(u32::from(broker % 4), it).sign()));
    let block = log.decide(&[log.batch(&signed)]).block;
    log.tip.apply(log.pool(TIP), &decode(&encode(&block.step)).unwrap()).unwrap();
    let rows = Vec::from_iter(block.runs.iter().flat_map(|runs| runs.values()).flat_map(|run| run.rows()));
    for (resource, entry) in rows.iter().filter_map(Entry::parse_copy) {
        let original =
            rows.iter().find(|row| row.key == entry.key(&resource)).expect("a copy has an original");
        assert!(resource.holder(entry.page, entry.holder).contains(&original.key));
        assert_eq!(Entry::parse(original), Some((resource, entry)));
    }
    let is_known = |row: &Row| {
        Resource::of(&row.key).is_some()
            || Entry::parse_copy(row).is_some()
            || Deed::parse(row).is_some()
            || Listing::parse(row).is_some()
    };
    assert!(rows.iter().all(is_known));
    rows
}

fn read(rows: &[Row]) {
    rows.iter().for_each(|row| _ = (Deed::parse(row), Listing::parse(row), RowName::parse(row.key.name())));
    LaneNames::new([], rows);
    let entries = Vec::from_iter(rows.iter().filter_map(|row| Entry::parse(row).or(Entry::parse_copy(row))));
    let Some((resource, first)) = entries.first() else { return };
    let sheet = PageRows::new(resource.owner, first.page, entries.iter().map(|(_, entry)| entry.clone()), []);
    for now in [first.time, Time(u64::MAX)] {
        let view = sheet.at(now);
        for claim in view.claims() {
            sheet.tenure(claim.holder, claim.target, now, Shown::All);
            let others = view.clone().without(|other| other == claim || other.state != State::Standing);
            let is_alone =
                claim.live.iter().all(|it| it.lanes.iter().all(|lane| others.is_free(it.span, lane)));
            assert!(is_alone || claim.state != State::Standing, "two standing claims overlap");
        }
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let first = Target::Claim(Position { height: Height(TIP + 1), ..Position::default() });
    let takes = taking([take([wish(1410..1470, [7, 3, 5], 2), wish(0..9, 0..60, 1)])]);
    let edits = [Edit::Release(Some(area(1415..1420, [3]))), Edit::Confirm, Edit::Note(List::first_of([1]))];
    let amended =
        Claims { takes: takes.takes.clone(), ..amending(edits.map(|edit| amendment(1, first, edit))) };
    let log = &HISTORY.log;
    let step =
        StateDelta::clone(&log.decide(&[log.batch(&[log.claim(1, amended.clone()).sign()])]).block.step);
    let blocks = [
        vec![(1, amended)],
        vec![(1, takes.clone()), (2, takes), (0, amending([eviction(1)]))],
        vec![(0, publishing("plan", &["a", "b"]))],
    ];
    let both = |block: List<_, 4>| [Input::Rows(List::first_of(decide(block.clone()))), Input::Signed(block)];
    blocks
        .map(List::first_of)
        .into_iter()
        .flat_map(both)
        .chain([Input::StateDelta(step.into())])
        .map(|input| encode(&input))
        .collect()
}
