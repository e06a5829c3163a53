//! What `book-csv` says of a file that is partly wrong.

use std::process::Stdio;
use std::time::Duration;
use std::{fs, thread};

use crate::harness::{Federation, SLOT};

#[test]
fn a_csv_file_with_an_unclosed_quote_is_not_reported_as_all_booked() {
    let federation = Federation::start("");
    fs::write(federation.path("day.csv"), "key,value\ndock/D/0800,\"L1\ndock/D/0900,L2\ndock/D/1000,L3\n")
        .unwrap();
    let ran = federation.run("book-csv day.csv");
    assert!(ran.code != Some(0) || ran.out.contains("dock/D/1000,booked"), "rows were dropped: {ran:?}");
}

#[test]
fn a_stray_quote_that_a_later_field_ends_with_swallows_no_rows() {
    let federation = Federation::start("");
    fs::write(federation.path("day.csv"), "key,value\ndock/D/0800,\"L1\ndock/D/0900,L2 53\"\n").unwrap();
    let ran = federation.run("book-csv day.csv");
    assert!(ran.code != Some(0) || ran.out.contains("dock/D/0900,booked"), "rows were dropped: {ran:?}");
}

#[test]
fn book_csv_exits_with_no_code_that_says_nothing_was_saved_once_it_has_booked_a_row() {
    let federation = Federation::start("");
    fs::write(federation.path("day.csv"), format!("key,value\n{SLOT},L1\nno-folder,L2\n")).unwrap();
    let ran = federation.run("book-csv day.csv");
    federation.run(&format!("get {SLOT}")).says(0, "L1");
    let meanings = federation.run("--help").out;
    let meaning =
        meanings.lines().find(|line| line.starts_with(&format!("  {}  ", ran.code.unwrap()))).unwrap();
    assert!(
        !meaning.contains("nothing") || meaning.contains("book-csv"),
        "a row was booked, and its code means {meaning}"
    );
}

#[test]
fn rows_are_numbered_as_a_spreadsheet_shows_them_though_some_are_blank() {
    let federation = Federation::start("");
    for end in ["\n", "\r\n"] {
        let rows = ["", "key,value", "first,\"a\nb\"", "", "", "second,x", "second,y", ""];
        fs::write(federation.path("day.csv"), rows.join(end)).unwrap();
        let ran = federation.run("book-csv day.csv");
        for line in ["\n3,first,", "\n6,second,", "\n7,second,invalid,row 6 has the same key"] {
            assert!(ran.out.contains(line), "{line}: {ran:?}");
        }
    }
}

#[test]
fn a_dry_run_denies_no_row_on_the_word_of_a_peer_that_is_cut_off() {
    let federation = Federation::start("");
    fs::write(federation.path("day.csv"), "key,value\n@b1/x/y,L1\n").unwrap();
    let words = "book-csv day.csv --dry-run --broker b0";
    assert!(federation.run(words).out.contains("denied"));
    federation.peers[1..].iter().for_each(|peer| peer.kill());

    let mut dry_run = federation.command(words).stdout(Stdio::piped()).spawn().unwrap();
    // The peer has this long to be believed.
    thread::sleep(Duration::from_secs(5));
    dry_run.kill().unwrap();
    assert_eq!(String::from_utf8(dry_run.wait_with_output().unwrap().stdout).unwrap(), "");
}

#[test]
fn a_dry_run_denies_what_a_kiosk_or_a_closed_log_would() {
    let federation = Federation::start("");
    federation.out("facility put F --time-zone UTC --doors 1 --hours daily=00:00-24:00");
    fs::write(federation.path("keys.csv"), format!("key,value\n{SLOT},L1\n")).unwrap();
    fs::write(federation.path("doors.csv"), "facility,start,minutes,load\nF,2100-01-04 8:00,60,L1\n")
        .unwrap();
    let codes = |flags: &str| {
        ["book-csv keys.csv", "appointment import doors.csv"]
            .map(|command| federation.run(&format!("{command} --dry-run {flags}")).code.unwrap())
    };
    let _kiosk = federation.join("kiosk", "--kiosk");
    federation.out("grant kiosk");
    let (at_an_office, at_a_kiosk) = (codes(""), codes("--dir kiosk"));
    federation.close();
    assert_eq!([at_an_office, at_a_kiosk, codes("")], [[0; 2], [5; 2], [5; 2]]);
}
