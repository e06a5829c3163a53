//! What a reader makes of a page's rows, and how those rows sort.

use fixtures::claims::{area, dock, page};
use harborline_proofs::claims::{
    Area, Claim, Edit, Entry, Fact, Lanes, Limits, Old, PageRows, Party, Position, RowName, Shown, State,
    Tag, Target,
};
use harborline_proofs::{BrokerId, Height, Time};
use proptest::collection::vec;

const HOLDER: BrokerId = BrokerId(1);

fn position(height: u64) -> Position {
    Position { height: Height(height), ..Position::default() }
}

fn entry((height, fact): (u64, Fact)) -> Entry {
    Entry {
        page: page(0),
        holder: HOLDER,
        position: position(height),
        time: Time(height),
        fact,
        protocol: harborline_proofs::Protocol::V2,
    }
}

fn claim(lane: u16) -> Fact {
    Fact::Claim { tag: Tag::default(), hold: None, area: area(0..60, [lane]) }
}

fn release(target: Target) -> Fact {
    Fact::Amendment { by: Party::Holder, target, edit: Edit::Release(None) }
}

fn old(number: u8, lane: u16) -> Old {
    Old { holder: HOLDER, tag: Tag([number; 10]), area: area(0..15, [lane]), is_inherited: false }
}

/// One row a block, of which two count.
fn sheet(facts: &[Fact], old: &[Old]) -> PageRows {
    let (limits, entries) =
        (Limits { counted_rows: 2, window_rows: 1 }, (1..).zip(facts.to_vec()).map(entry));
    PageRows::within(limits, dock().owner, page(0), entries, old.to_vec())
}

fn states(sheet: &PageRows) -> Vec<State> {
    sheet.at(Time(99)).claims().iter().map(|claim| claim.state).collect()
}

#[test]
fn a_bulk_eviction_starts_a_flooders_count_again() {
    let facts = [claim(0), claim(1), claim(2), Fact::Eviction, claim(3)];
    let flooded = sheet(&facts[..3], &[]);
    assert_eq!((states(&flooded), flooded.flooders()), (vec![State::Standing; 2], [HOLDER].into()));
    assert!(!flooded.has_room(HOLDER, Party::Holder) && flooded.has_room(HOLDER, Party::Owner));
    assert!(sheet(&facts[..4], &[]).has_room(HOLDER, Party::Holder));
    assert_eq!(states(&sheet(&facts, &[])), [State::Evicted, State::Evicted, State::Standing]);
}

#[test]
fn every_booking_of_version_1_can_be_released_however_many_its_holder_has() {
    let all = [0, 1, 2, 3].map(|number| old(number, number.into()));
    assert_eq!(
        states(&sheet(&all.clone().map(|it| release(Target::Old(it.tag))), &all)),
        [State::Released; 4]
    );
}

#[test]
fn cells_of_version_1_that_overlap_are_both_disputed_until_one_is_released() {
    let both = [old(1, 0), old(2, 0)];
    assert_eq!(states(&sheet(&[claim(0)], &both)), [State::Disputed, State::Disputed, State::Queued]);
    assert_eq!(
        states(&sheet(&[release(Target::Old(both[0].tag))], &both)),
        [State::Released, State::Standing]
    );
}

#[test]
fn amendments_to_many_cells_under_one_id_are_not_repeated_for_each_cell() {
    let cell =
        |nth: u32| Old { area: area(30 * (nth / 10)..30 * (nth / 10) + 15, [nth as u16 % 10]), ..old(1, 0) };
    let amend = |edit| Fact::Amendment { by: Party::Holder, target: Target::Old(cell(0).tag), edit };
    let idle = [Edit::Note(Default::default()), Edit::Release(Some(area(0..1, 0..1024))), Edit::Confirm];
    let edits = idle.into_iter().cycle().take(900).chain([Edit::Release(Some(area(10..50, [3])))]);
    let mut facts = Vec::from_iter(edits.map(amend));
    let view = |facts: &[Fact]| {
        let entries = (1..).zip(facts.to_vec()).map(entry);
        PageRows::new(dock().owner, page(0), entries, (0..400).map(cell)).at(Time(999))
    };
    let cut = view(&facts);
    let kept: usize = cut.claims().iter().map(|claim| claim.amendments.len()).sum();
    assert!(kept <= facts.len() + 400, "a view keeps {kept} amendments");
    assert_eq!(
        (&cut.claims()[3].live[..], cut.claims()[13].state),
        (&[area(1..10, [3])][..], State::Released)
    );
    assert_eq!(cut.standing().count(), 399);
    facts.push(amend(Edit::Release(None)));
    assert!(view(&facts).claims().iter().all(|claim| claim.ending().is_some()));
}

fn minutes_of(areas: &[Area]) -> Vec<(u32, Lanes)> {
    let of = |Area { span, lanes }: Area| (span.start().0..span.end().0).map(move |at| (at, lanes.clone()));
    areas.iter().cloned().flat_map(of).collect()
}

proptest::proptest! {
    #[test]
    fn cells_under_one_id_end_up_as_each_would_alone(
        cells in vec((0..130u32, 1..70u32, 0..3u16, 1..3u16), 2..6),
        releases in vec(proptest::option::weighted(0.95, (0..190u32, 1..90u32, 0..4u16, 1..3u16)), 0..12),
    ) {
        let spread = |(start, minutes, lane, lanes)| area(start..start + minutes, lane..lane + lanes);
        let cells = Vec::from_iter(cells.into_iter().map(|cell| Old { area: spread(cell), ..old(1, 0) }));
        let target = Target::Old(cells[0].tag);
        let amend = |cut: &Option<_>| Fact::Amendment { by: Party::Owner, target, edit: Edit::Release(cut.map(spread)) };
        let ends = |cells: &[Old]| {
            let entries = (1..).zip(releases.iter().map(amend)).map(entry);
            let view = PageRows::new(dock().owner, page(0), entries, cells.to_vec()).at(Time(99));
            let end = |it: &Claim| (minutes_of(&it.live), it.ending().map(|end| end.position));
            Vec::from_iter(view.claims().iter().map(end))
        };
        proptest::prop_assert_eq!(ends(&cells), Vec::from_iter(cells.chunks(1).flat_map(ends)));
    }
}

#[test]
fn a_queued_claim_stands_only_from_the_end_of_the_one_before_it() {
    let (first, second) = (Target::Old(old(1, 0).tag), Target::Claim(position(1)));
    let facts = [claim(0), release(first), Fact::Eviction];
    let stood = |rows: usize, target, shown| {
        let tenure = sheet(&facts[..rows], &[old(1, 0)]).tenure(HOLDER, target, Time(99), shown)?;
        Some((tenure.from.time.0, tenure.until.map(|end| end.time.0)))
    };
    assert_eq!(
        [1, 2, 3].map(|rows| stood(rows, second, Shown::All)),
        [None, Some((2, None)), Some((2, Some(3)))]
    );
    assert_eq!(
        [Shown::All, Shown::SinceEvictions].map(|shown| stood(3, first, shown)),
        [Some((0, Some(2))), None]
    );
}

#[test]
fn a_holders_rows_sort_by_position_after_its_evictions_which_sort_newest_first() {
    let heights = [0, 1, 9, 10, 15, 16, 255, 256, 1 << 40, u64::MAX];
    let evictions = heights.into_iter().rev().map(|height| (height, Fact::Eviction));
    let entries = Vec::from_iter(evictions.chain(heights.map(|height| (height, claim(0)))).map(entry));
    assert!(entries.is_sorted_by_key(|entry| entry.key(&dock())));
    for entry in entries {
        let key = entry.copy_key(&dock());
        let name = RowName::parse(key.name()).unwrap();
        assert_eq!(
            (name.section, name.position, &*name.to_string()),
            (entry.section(), entry.position, key.name())
        );
    }
}

fn eviction(target: Target) -> Fact {
    Fact::Amendment { by: Party::Owner, target, edit: Edit::Release(None) }
}

/// Keepers cut a flood short after so many rows, whatever those say, and a reader of several pages is shown a few more.
#[test]
fn an_owners_void_releases_do_not_make_its_rows_beyond_the_limit_count() {
    let inherited = [Old { is_inherited: true, ..old(1, 0) }];
    let void = eviction(Target::Old(inherited[0].tag));
    let facts = [claim(1), void.clone(), void.clone(), void, eviction(Target::Claim(position(1)))];
    for shown in 3..=facts.len() {
        assert_eq!(states(&sheet(&facts[..shown], &inherited)), [State::Standing; 2], "{shown} rows");
    }
}

#[test]
fn every_claim_that_its_owner_cannot_release_says_that_it_is_inherited() {
    let parts = [Old { is_inherited: true, ..old(1, 0) }, old(1, 1)];
    let view = sheet(&[eviction(Target::Old(parts[0].tag))], &parts).at(Time(99));
    assert_eq!(Vec::from_iter(view.live().map(|claim| claim.is_inherited)), [true; 2]);
}

#[test]
fn beside_an_inherited_claim_a_bulk_eviction_counts_by_the_version_that_wrote_it() {
    use State::{Evicted, Released, Standing};
    use harborline_proofs::Protocol;
    let old = [Old { is_inherited: true, ..old(1, 0) }, Old { is_inherited: true, ..old(2, 1) }, old(3, 2)];
    let noise =
        Fact::Amendment { by: Party::Owner, target: Target::Old(Tag::default()), edit: Edit::Confirm };
    // The owner has no row left with which to release a claim.
    let facts = [release(Target::Old(old[1].tag)), claim(3), noise.clone(), noise, Fact::Eviction, claim(4)];
    for (protocol, swept) in [(Protocol::V2, Standing), (Protocol::V3, Evicted)] {
        let entries = (1..).zip(facts.clone()).map(|each| Entry { protocol, ..entry(each) });
        let whole = sheet(&[], &old).retold(entries.clone(), old.clone());
        assert_eq!(states(&whole), [Standing, Released, swept, swept, Standing]);
        assert_eq!(whole.rows_left(HOLDER, Party::Owner), 0, "rows count that keepers may leave out");
        assert_eq!(states(&whole.retold(entries, []))[0], swept);
    }
}
