//! Sheets that could be taken for something other than what was meant.

use jiff::tz::TimeZone;

use super::{Cells, read_sheet};
use crate::rules::order::{Order, ask_of_row};
use crate::sheet::columns::Choices;
use crate::sheet::row::Row;
use crate::typed::Reading;

/// Each row's number and its request or its fault, or else why the sheet is refused. `@` stands for a facility and a day.
fn sheet_in(zone: &str, text: &str, share: &[&str], ignore: &[&str]) -> String {
    let show = |row: Row| match row.typed.and_then(|typed| typed.order(0, &TimeZone::get(zone).unwrap())) {
        Ok(Order { doubt: Some(doubt), .. }) => format!("{} {doubt:?}\n", row.number),
        Ok(order) => format!("{} {}\n", row.number, crate::json::json(&order.canonical())),
        Err(why) => format!("{} invalid: {why}\n", row.number),
    };
    let [share, ignore] = &[share, ignore].map(|names| Vec::from_iter(names.iter().map(ToString::to_string)));
    match read_sheet(
        Cells::Text(&text.replace('@', "F,2027-02-01")),
        Reading::Present,
        Choices { share, ignore, ..Choices::default() },
    ) {
        Ok(sheet) => sheet.rows.into_iter().map(show).collect(),
        Err(why) => format!("refused: {why}"),
    }
}

fn sheet(text: &str) -> String {
    sheet_in("UTC", text, &[], &[])
}

/// A row from 8:00 for an hour at a facility in Chicago, with more `columns` and their `cells`.
fn row_with(columns: &str, cells: &str) -> String {
    let text = format!("facility,day,start,minutes,load,{columns}\n@,8:00,60,L1,{cells}");
    sheet_in("America/Chicago", &text, &[], &[])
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
        assert!(sheet_in("UTC", &with(detail), &[detail], &[]).contains(&format!("\"{detail}\":\"600\"")));
    }
}

#[test]
fn a_header_may_wrap_but_a_second_one_may_not_differ() {
    let wrapped = "\"Carrier\nCode\",facility,day,\"Seal\nNo\",start,load\nX,@,7,8:00,L1";
    let read = sheet_in("UTC", wrapped, &["Carrier\nCode"], &[]);
    assert!(read.starts_with("2 [") && read.contains(r#""Carrier\nCode":"X""#));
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
            let row = read_sheet(Cells::Text(&text), reading, Choices::default()).unwrap().rows.remove(0);
            row.typed.and_then(|it| it.order(0, &TimeZone::UTC)).is_ok()
        };
        assert_eq!([Reading::Present, Reading::Former].map(is_taken), [true, false], "{cells}");
    }
}

#[test]
fn only_the_columns_that_are_named_go_into_the_details() {
    let text = "facility,day,start,load,Customer Rate,Driver\n@,8:00,L1,2300,Sam";
    assert_says(text, r#""details":{},"#);
    assert!(sheet_in("UTC", text, &["driver"], &[]).contains(r#""details":{"Driver":"Sam"},"#));
    assert!(sheet_in("UTC", text, &["drivr"], &[]).contains(r#"no column "drivr""#));
}

#[test]
fn a_row_is_read_by_the_clocks_that_it_names() {
    let at = |start: &str| sheet(&format!("facility,start,minutes,load\nF,2027-02-01T{start}:00Z,60,L1"));
    for (column, cell, start) in [
        ("Time Zone", "America/New_York", "13:00"),
        ("Appt TZ", "america/los angeles", "16:00"),
        ("timeZone", "UTC", "08:00"),
        ("UTC Offset", "-5", "13:00"),
        ("Zone", "GMT+05:30", "02:30"),
        ("TZ", "CST", "14:00"),
        ("TZ", "Central Time", "14:00"),
        ("TZ", "", "14:00"),
        ("Zone", "B", "14:00"),
    ] {
        assert_eq!(row_with(column, cell), at(start), "{column}: {cell}");
    }
    for (column, cell) in [("TZ", "EST"), ("Zone", "PT"), ("Time Zone", "Mars/Olympus"), ("TZ", "+25")] {
        assert!(row_with(column, cell).contains(&format!("Wrong(\"its column `{column}`")), "{cell}");
    }
}

#[test]
fn a_door_and_an_end_are_obeyed_under_any_heading() {
    for column in ["Door No", "Dock Door", "doors", "Assigned Door #", "doorNumber"] {
        assert_eq!(row_with(column, "3"), row_with("door", "3"), "{column}");
    }
    let until = |start, end| sheet(&format!("facility,day,start,End Time,load\n@,{start},{end},L1"));
    let lasting = |start, minutes| sheet(&format!("facility,day,start,minutes,load\n@,{start},{minutes},L1"));
    assert_eq!(until("8:00", "9:30 AM"), lasting("8:00", 90));
    assert_eq!(until("23:00", "01:00"), lasting("23:00", 120));
    assert_eq!(until("8:00", "2027-02-01 10:00"), lasting("8:00", 120));
    assert!(until("8:00", "1:00").contains("`End Time` does not clearly"));
}

#[test]
fn a_column_that_may_change_a_rows_meaning_is_refused_by_name_unless_it_agrees() {
    for (column, agrees, differs, doubt) in [
        ("door,Dock Door", "3,3", "3,4", "Wrong"),
        ("End", "9:00", "10:00", "Wrong"),
        ("Status", "Confirmed", "CANCELLED", "Wrong"),
        ("Load Status", "tendered", "Carrier cancelled", "Wrong"),
        ("Cancelled?", "no", "Y", "Wrong"),
        ("State", "IL", "void", "Wrong"),
        ("Status", "", "On hold", "Unsure"),
        ("Duration (min)", "60", "90", "Unsure"),
        ("Appt Date", "2027-02-01", "2027-02-02", "Unsure"),
        ("Appt Time", "08:00", "14:00", "Unsure"),
        ("Bay", "any", "7", "Unsure"),
        ("AM/PM", "", "PM", "Unsure"),
        ("Pickup Time Zone", "America/Chicago", "America/New_York", "Wrong"),
        ("UTC Offset (hrs)", "-6", "-5", "Wrong"),
        ("Delivery TZ", "CT", "EST", "Wrong"),
        ("Receiving Door", "", "3", "Unsure"),
        ("door,Door Assignment", "3,3", "3,4", "Unsure"),
        ("Unload End", "9:00", "11:00", "Wrong"),
        ("Tender Status", "Paid", "Cancelled", "Wrong"),
        ("Cancelled On", "", "2027-01-02", "Wrong"),
        ("Status", "In transit", "Tender refused", "Wrong"),
        ("Status", "To be scheduled", "Scheduled - DO NOT BOOK", "Unsure"),
        ("Unload Minutes", "60", "180", "Unsure"),
        ("Length (min)", "60", "180", "Unsure"),
    ] {
        assert!(row_with(column, agrees).starts_with("2 ["), "{column}: {}", row_with(column, agrees));
        let name = column.rsplit(',').next().unwrap();
        let said = row_with(column, differs);
        assert!(said.starts_with(&format!("2 {doubt}(\"its column `{name}`")), "{said}");
        let text = format!("facility,day,start,minutes,load,{column}\n@,8:00,60,L1,{differs}");
        assert!(sheet_in("UTC", &text, &[], &[name]).starts_with("2 ["), "{column}");
    }
    assert!(row_with("Min Temp,Origin State,Door %,Created (UTC)", "34,TX,3,8:00").starts_with("2 ["));
    assert_says("facility,day,start,Load (#),Load ID\n@,8:00,4,L1", "may be in the column `Load ID`");
}

#[test]
fn a_load_that_a_spreadsheet_has_destroyed_is_refused() {
    for load in ["7.30042E+11", "\"7,3E+11\"", "2-Jan", "#N/A"] {
        assert_says(&format!("facility,day,start,load\n@,8:00,{load}"), "the real one is lost");
    }
    for load in ["12E4", "JAN-27", "A1E+2"] {
        assert_says(&format!("facility,day,start,load\n@,8:00,{load}"), "2 [");
    }
}

#[test]
fn an_export_with_one_meaning_is_read_as_the_clean_sheet() {
    for text in [
        "facility,day,start,minutes,load\nF,2027-02-01 00:00:00,14:00,120,L1",
        "facility,day,start,minutes,load\nF,2027-02-01T00:00:00.000Z,2027-02-01 14:00,120,L1",
        "facility,Date,start,minutes,load\n@,14:00,120,L1",
        "facility,day,start,minutes,load\n@,14:00,1.20E+02,L1",
        ",facility,day,start,minutes,load\n0,@,14:00,120,L1",
    ] {
        assert_eq!(sheet(text), sheet("facility,day,start,minutes,load\n@,14:00,120,L1"), "{text}");
    }
}

/// That form names the row's marker and its id.
#[test]
fn a_row_is_marked_as_release_0_2_0_read_it() {
    let text = "facility,start,minutes,load,Rate,TZ,Door No\nF,1970-01-02 8:00,60,L1,2300,+01:00,3";
    let row = read_sheet(Cells::Text(text), Reading::Present, Choices::default()).unwrap().rows.remove(0);
    let order = row.typed.unwrap().order(0, &TimeZone::UTC).unwrap();
    assert_eq!(
        ask_of_row(&order, None).unwrap().as_marked(),
        r#"["book","f",[1920,60,null],{"details":{"Door No":"3","Rate":"2300","TZ":"+01:00"},"load":"L1"}]"#
    );
}

#[test]
fn a_line_break_in_a_cell_makes_no_row_of_the_cells_after_it() {
    let shifted =
        "load,facility,name,start,minutes,phone,a\nL1,F,\"Joliet\nDC\",2027-02-01 8:00,60,555-0101,x";
    assert_eq!(sheet(shifted), sheet(&shifted.replace("\nDC", "")));
}
