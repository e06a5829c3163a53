//! Sheets that could be taken for something other than what was meant.

use jiff::tz::TimeZone;

use super::read_sheet;
use crate::ops::batch_row::Row;
use crate::typed::Reading;

/// Each row's number and its request or its fault, or else why the sheet is refused. `@` stands for a facility and a day.
fn sheet(text: &str) -> String {
    let show = |row: Row| match row.typed.and_then(|typed| typed.order(0, &TimeZone::UTC)) {
        Ok(order) => format!("{} {}\n", row.number, order.canonical()),
        Err(why) => format!("{} invalid: {why}\n", row.number),
    };
    match read_sheet(&text.replace('@', "F,2027-02-01"), Reading::Present) {
        Ok(rows) => rows.into_iter().map(show).collect(),
        Err(why) => format!("refused: {why}"),
    }
}

#[track_caller]
fn assert_says(text: &str, words: &str) {
    assert!(sheet(text).contains(words), "{text}: {}", sheet(text));
}

#[test]
fn a_column_is_known_in_any_spelling_and_a_near_miss_is_refused() {
    let with = |name: &str| format!("facility,day,start,load,{name}\n@,8:00,L1,600");
    for name in ["LoadType", "load-type", "Load\u{a0}Type", "\"Load\nType\"", "Load  Type *"] {
        assert_eq!(sheet(&with(name)), sheet(&with("load_type")));
    }
    assert_eq!(sheet(&with("holdSeconds")), sheet(&with("hold_seconds")));
    assert_eq!(sheet(&with("Door #")), sheet(&with("door")));
    assert_says(&with("hold_second"), "may mean `hold_seconds`");
    assert_says(&with("LoadType,load-type"), "both named");
    for detail in ["Load #", "Load Time", "Door %"] {
        assert_says(&with(detail), &format!("\"{detail}\":\"600\""));
    }
}

#[test]
fn a_header_may_wrap_but_a_second_one_may_not_differ() {
    let wrapped = "\"Carrier\nCode\",facility,day,\"Seal\nNo\",start,load\nX,@,7,8:00,L1";
    assert!(sheet(wrapped).starts_with("2 [") && sheet(wrapped).contains(r#""Carrier\nCode":"X""#));
    for second in ["trailer,load", "trailer,order"] {
        let both = format!(
            "facility,day,start,load,trailer\n@,8:00,L1,T7\nfacility,day,start,{second}\n@,9:00,T8,L2"
        );
        assert_says(&both, "row 3 names the columns again");
    }
}

#[test]
fn a_booking_above_the_header_is_noticed_though_a_quoted_cell_has_a_comma() {
    assert_says(
        "\"Acme, Inc.\",@,8:00,L1\ncarrier,facility,day,start,load\nx,@,9:00,L2",
        "row 1 looks like a booking",
    );
}

#[test]
fn no_row_is_dropped_however_its_time_is_spelled() {
    for time in ["0800", "800", "8", "8am", "8 PM", "Noon", "8.00", "8h", "0800-0900", "2027-02-01 8am"] {
        assert_says(
            &format!("@,{time},L1\nfacility,day,start,load\n@,9:00,L2"),
            "row 1 looks like a booking",
        );
        assert_says(
            &format!("facility,day,start,load,note\n@,{time},L1,\"a\n@,{time},L2,53\""),
            "goes on into",
        );
    }
}

#[test]
fn a_rows_times_and_numbers_are_taken_if_they_have_one_meaning() {
    let row = |cells: &str| format!("facility,day,load,start,latest_start,minutes\n@,L1,{cells}");
    assert_says(&row("15,,60\n@,L2,1030,,60"), "15:00, or 00:15");
    assert_says(&row("1:00,3:00 PM,60"), "Add AM or PM");
    assert_says(&row("2027-02-02 8:00,,60"), "different days");
    assert_says(&row("8:00,,1.000"), "not a whole number");
    assert_says(&row("22:00,2027-02-02 02:00,60"), "2 [");
    assert_eq!(sheet(&row("15,,60.0")), sheet(&row("2027-02-01 15:00,,60")));
}

#[test]
fn a_row_whose_details_are_names_of_columns_is_no_header() {
    let header = "facility,day,start,load,carrier,shift";
    for details in ["Load,Day", "Facility,Carrier"] {
        assert_says(&format!("{header}\n@,8:00,L1,{details}"), "2 [");
    }
    assert_says(&format!("{header}\nFacility:,Day:,Start:,Carrier:,Load:,Shift:"), "names the columns again");
}

#[test]
fn a_number_in_a_title_or_a_note_is_no_time() {
    let header = "facility,start,load,notes";
    assert_says(&format!("Bolt Freight,2027,week 2,\n{header}\n@ 13:00,L1,"), "3 [");
    assert_says(&format!("{header}\n@ 13:00,L1,\"Call first\nUse gates 1, 2, 3\""), "2 [");
    assert_says("Bolt Freight,week,2,2027\nfacility,day,start,load\n@,13:00,L1", "3 [");
}

#[test]
fn the_former_reading_refuses_what_release_9647447a_did() {
    for cells in ["8:00,,60.0", "2027-02-01 8:00,,60", "8:00,2027-02-01 9:00,60"] {
        let text = format!("facility,day,load,start,latest_start,minutes\nF,2027-02-01,L1,{cells}");
        let is_taken = |reading| {
            let row = read_sheet(&text, reading).unwrap().remove(0);
            row.typed.and_then(|it| it.order(0, &TimeZone::UTC)).is_ok()
        };
        assert_eq!([Reading::Present, Reading::Former].map(is_taken), [true, false], "{cells}");
    }
}
