//! Text that could be taken for something other than what was meant.

use serde_json::{Value, json};

use super::{Reading, check_ends, join_names, json as typed_json, parse_day, split_names};
use crate::Plan;

fn plan(field: &str, typed: Value) -> Plan {
    let mut plan = json!({"name": "F", "time_zone": "UTC", "slot_minutes": 30, "doors": ["R3"], "hours": {}});
    plan[field] = typed;
    serde_json::from_value(plan).unwrap()
}

/// What is stored of one field, or else why it is refused.
fn stored(field: &str, typed: Value) -> String {
    plan(field, typed).tidied(&[]).map_or_else(|why| why.to_string(), |plan| json!(plan)[field].to_string())
}

#[test]
fn a_range_that_may_lack_an_am_or_a_pm_is_refused_with_both_readings() {
    let hours = |text: &str| stored("hours", json!({"mon": [text]}));
    assert!(hours("7-11,1-5pm").contains("Add AM or PM"));
    assert_eq!(hours("noon-2pm,8-12"), hours("08:00-14:00"));
    assert!(hours("1-5pm").contains("from 01:00 to 17:00 or from 13:00 to 17:00"));
    for text in "10:30-11 PM|6pm-11|6pm-12|10-6am|12-5am|4-midnight|8-12,1-5|8am-noon and 1:30-5".split('|') {
        assert!(hours(text).contains("Add AM or PM"), "{text}: {}", hours(text));
        plan("hours", json!({"mon": [text]})).read(&[], Reading::Former).unwrap();
    }
    for text in
        "9-5pm|7-7pm|11-1pm|12-5pm|8am-11|10pm-6|6-22|1-5|01:00-5pm|1030-2300|8-12,13-17|13-17,8-12|1am-5pm"
            .split('|')
    {
        assert!(hours(text).starts_with('{'), "{text}: {}", hours(text));
    }
    for end in ["3:00 PM", "2027-02-01 3pm"] {
        assert!(
            stored("closures", json!([{"start": "2027-02-01 1:00", "end": end}])).contains("Add AM or PM")
        );
        check_ends("2027-02-01 1:00 PM", end).unwrap();
        check_ends("2027-02-01 9:00", end).unwrap();
    }
    check_ends("2027-02-01 9:00", "9:00").unwrap();
}

#[test]
fn doors_in_words_are_a_range_or_are_refused() {
    let doors = |text: &str| stored("doors", json!(split_names(text)));
    for range in ["10 through 12", "10 THRU 12", "10 To 12", "10...12", "10~12"] {
        assert_eq!(doors(range), r#"["10","11","12"]"#);
    }
    for list in ["7 and 8", "7&8", "Door 7 & Door 8", "A or B", "A&B", "Dock A & C", "1A & B", "R&D 1 & 2"] {
        assert!(doors(list).contains("one door or a list"), "{list}");
    }
    for one in ["Drive Thru", "Drive Through 2", "Shipping and Receiving", "Gate 53\""] {
        assert_eq!(doors(one), json!([one]).to_string());
    }
    assert_eq!(doors(r#"1, "Bay 1, North",2"#), r#"["1","Bay 1, North","2"]"#);
    let names =
        ["R&D", "R & D 2", "S&R 1", "S & R", "H&M", "48\" dock", "\"A\" side", "9\" high, left", "Gate 53\""];
    assert_eq!(doors(&names[..7].join(",")), json!(names[..7]).to_string());
    assert_eq!(doors(&join_names(&names.map(String::from))), json!(names).to_string());
    assert!(doors(r#""Bay 1, North"#).contains("does not close it"));
    assert!(doors(&"-".repeat(100_000)).contains("too long"));
    assert_eq!(plan("doors", json!(["1 thru 2"])).read(&[], Reading::Former).unwrap().doors, ["1 thru 2"]);
}

#[test]
fn a_quoted_word_and_a_later_inch_mark_do_not_join_doors() {
    let doors = |text: &str| stored("doors", json!(split_names(text)));
    let names = ["\"A\" side", "Ramp", "Gate 53\""];
    assert_eq!(doors(&names.join(",")), json!(names).to_string());
    assert_eq!(doors(r#""Dock 48"", left",2"#), json!(["Dock 48\", left", "2"]).to_string());
    assert_eq!(doors(r#""""A"" side, left",2"#), json!(["\"A\" side, left", "2"]).to_string());
}

#[test]
fn doors_that_differ_only_in_spacing_are_refused_unless_both_are_stored() {
    let both = plan("doors", json!(["Door 1", "door1"]));
    assert!(both.tidied(&both.doors[..1]).unwrap_err().to_string().contains("only in spacing"));
    both.tidied(&both.doors).unwrap();
}

#[test]
fn a_type_is_shown_with_its_doors_own_spelling() {
    assert_eq!(plan("door_types", json!({"reefer": ["r3"]})).rules().door_types["reefer"], ["R3"]);
}

#[test]
fn json_is_kept_whole_or_refused() {
    let parse = |text: &str| typed_json::parse::<Value>(text.as_bytes()).map_err(|why| why.to_string());
    parse(
        r#"[0.1, 0.10000000000000001, 12.5000000000000000000, -0.0, 1E+3, true, "\"0.12345678901234567891"]"#,
    )
    .unwrap();
    for rounded in
        ["0.12345678901234567891", "9007199254740993.5", "1e-400", r#"["\\", 1234567890123456.78]"#]
    {
        assert!(parse(rounded).unwrap_err().contains("too many digits"), "{rounded}");
    }
    assert!(
        parse(r#"[{"a": {"z": 0, "$serde_json::private::RawValue": 1}}]"#).unwrap_err().contains("rename")
    );
}

#[test]
fn a_day_beyond_the_last_year_is_told_that_year() {
    assert!(parse_day("9999-12-31").unwrap_err().to_string().contains("1970 to 9000"));
}
