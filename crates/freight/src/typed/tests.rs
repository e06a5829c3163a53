use jiff::civil::date;
use jiff::tz::TimeZone;
use serde_json::{Value, json};

use super::*;
use crate::model::time::Minute;
use crate::{Error, Hours, Plan};

#[track_caller]
fn assert_refused<T: std::fmt::Debug>(result: Result<T, Error>, cause: &str) {
    let words = result.unwrap_err().to_string();
    assert!(words.contains(cause), "no {cause:?} in: {words}");
}

fn in_chicago(text: &str) -> Result<String, Error> {
    TypedTime::parse(text)?.in_zone(&TimeZone::get("America/Chicago").unwrap())
}

/// What becomes of one field of a plan for Chicago, whose stored plan has a door named `7-9`.
fn tidied(field: &str, typed: Value) -> Result<Value, Error> {
    let mut plan =
        json!({"name": "F", "time_zone": "America/Chicago", "slot_minutes": 30, "doors": [], "hours": {}});
    plan[field] = typed;
    Ok(json!(serde_json::from_value::<Plan>(plan).unwrap().tidied(&["7-9".into()])?)[field].take())
}

fn hours(flags: &[&str]) -> Result<Value, Error> {
    let mut hours = Hours::default();
    flags.iter().try_for_each(|flag| hours.add(flag))?;
    tidied("hours", json!(hours))
}

#[test]
fn a_day_is_read_in_any_spelling_that_has_one_meaning() {
    let spellings = "2027-01-20| 2027-1-20 |2027/01/20|20270120|1/20/2027|20/01/2027|20.1.2027|Jan 20, 2027|20-JAN-2027|\
        Wednesday, January 20th, 2027";
    for text in spellings.split('|') {
        assert_eq!(parse_day(text).unwrap(), date(2027, 1, 20), "{text}");
    }
    assert_eq!(parse_day("2/2/2027").unwrap(), date(2027, 2, 2));
    assert_refused(parse_day("01/02/2027"), "Write 2027-01-02 or 2027-02-01");
    assert_refused(parse_day("1/20/27"), "four-digit year");
    assert_refused(parse_day("Mon 2027-01-20"), "is a Wednesday");
    assert_refused(parse_day("tomorrow"), "only the command line");
    for text in ["", "2027-02-30", "2027-20-01", "9999-01-01", "-2027-01-20", "2027-01-20T08:00", "1/20", "é"]
    {
        assert_refused(parse_day(text), "is not a day");
    }
}

#[test]
fn a_time_is_read_in_any_spelling_that_has_one_meaning() {
    let spellings = "2027-01-20 14:00|2027-01-20T14:00|2027-01-20 2:00 PM|1/20/2027 2pm|Jan 20, 2027 at 2:00\u{202f}p.m.|\
        Tomorrow 1400|TOMORROW  14|20 Jan 2027, 14:00:00|20270120T200000Z|2027-01-20 20:00 UTC|2027-01-20 15:00:00 -0500|\
        2027-01-20 14:00-06:00|2027-01-20T15:00-05:00[America/New_York]|2027-01-20T20:00:00.000Z[!Asia/Tokyo]";
    for text in spellings.split('|') {
        let read = in_chicago(&with_date(text, date(2027, 1, 19)));
        assert_eq!(read.unwrap(), "2027-01-20T14:00:00-06:00", "{text}");
    }
    for (clock, read) in
        [("8:00", "20T08"), ("12 AM", "20T00"), ("12:00pm", "20T12"), ("noon", "20T12"), ("24:00", "21T00")]
    {
        assert_eq!(
            in_chicago(&format!("2027-01-20 {clock}")).unwrap(),
            format!("2027-01-{read}:00:00-06:00")
        );
    }
    assert_refused(in_chicago("01/02/2027 08:00"), "could be swapped");
    assert_refused(in_chicago("1/20/27 08:00"), "four-digit year");
    for clock in [
        "",
        "8:0",
        "800",
        "08:60",
        "24:30",
        "14:00 PM",
        "08:00 EST",
        "8 to 9",
        "08:00+24:00",
        "08:00Zx",
        "８:00",
    ] {
        assert_refused(in_chicago(&format!("2027-01-20 {clock}")), "is not a time");
    }
}

#[test]
fn a_time_that_the_clocks_skip_or_repeat_needs_its_offset() {
    assert_eq!(in_chicago("2027-07-05 08:00").unwrap(), "2027-07-05T08:00:00-05:00");
    assert_eq!(in_chicago("2027-11-07T01:30-06:00").unwrap(), "2027-11-07T01:30:00-06:00");
    assert_refused(in_chicago("2027-11-07 01:30"), "twice or never");
    assert_refused(in_chicago("2027-03-14 02:30"), "twice or never");
    assert_refused(in_chicago("2027-07-05 09:00[Asia/Tokyo]"), "needs an offset");
    assert_refused(in_chicago("08:00"), "is not a time");
}

#[test]
fn a_stretch_of_time_is_not_read_as_a_time_and_an_offset() {
    let stretches = " 08:00-09:00|T08:00-09:00| 14:00-15:00| 0900-1030| 23:00-01:00|T22:00-06:00| 09:00-04:00| 8:00-9:00|\
        | 08:00 – 09:00| 8am-10| 08:00:00-09:00:00";
    for text in stretches.split('|').filter(|each| !each.is_empty()).map(|each| format!("2027-07-05{each}")) {
        assert_refused(in_chicago(&text), "from one time to another");
        assert_refused(Minute::parse(&text), "from one time to another");
        assert_refused(
            tidied("closures", json!([{"start": text, "end": "2027-07-09"}])),
            "from one time to another",
        );
    }
    for time in ["2027-07-05 04:00-05:00", "2027-07-05T09:00-04:00", "2027-07-05 09:00:00-10:00"] {
        in_chicago(time).unwrap();
    }
}

#[test]
fn an_offset_and_a_zone_that_disagree_are_refused() {
    for zone in ["[!America/Chicago]", "[America/Chicago]"] {
        assert_refused(Minute::parse(&format!("2027-02-01T08:00:00-05:00{zone}")), "contradicts itself");
        Minute::parse(&format!("2027-02-01T08:00:00-06:00{zone}")).unwrap();
    }
    assert_refused(Minute::parse("2027-02-01T08:00:00-05:00[Mars/Olympus]"), "unknown time zone");
}

#[test]
fn an_abbreviation_is_no_time_zone() {
    for (typed, place) in [("EST", "New_York"), ("cst", "Chicago"), ("MST", "Phoenix"), ("GMT", "London")] {
        assert_refused(tidied("time_zone", json!(typed)), place);
    }
    assert_eq!(tidied("time_zone", json!(" america/new york")).unwrap(), "America/New_York");
}

#[test]
fn a_closure_is_read_by_its_facilitys_clocks() {
    for (typed, stored) in [
        (["2027-02-01 12:00", "1 PM"], ["2027-02-01T12:00:00-06:00", "2027-02-01T13:00:00-06:00"]),
        (["12/24/2027", "2027-12-26T18:00:00Z"], ["2027-12-24", "2027-12-26T12:00:00-06:00"]),
        (["2027-02-01 12:00", "20270205"], ["2027-02-01T12:00:00-06:00", "2027-02-05"]),
    ] {
        let [typed, stored] = [typed, stored].map(|[start, end]| json!([{"start": start, "end": end}]));
        assert_eq!(tidied("closures", typed).unwrap(), stored);
    }
}

#[test]
fn shifts_may_cross_midnight_meet_and_come_in_any_order() {
    let night = json!({"mon": ["22:00", "24:00"], "tue": ["00:00", "06:00", "22:00", "24:00"], "wed": ["00:00", "06:00"]});
    for (flags, stored) in [
        (&["mon-tue=22:00-24:00", "tue-wed=00:00-06:00"][..], night.clone()),
        (&["Monday,Tues=10 PM to 6 AM"], night.clone()),
        (&["mon-tue=22:00-6:00"], night),
        (&["mon=14:00-22:00", "mon=06:00-14:00"], json!({"mon": ["06:00", "22:00"]})),
        (&["mon=16:00-00:00", "weekends=closed"], json!({"mon": ["16:00", "24:00"]})),
        (&["sun=06:00-02:00"], json!({"mon": ["00:00", "02:00"], "sun": ["06:00", "24:00"]})),
        (&["sun-mon=8-16"], json!({"mon": ["08:00", "16:00"], "sun": ["08:00", "16:00"]})),
        (&["mon=00:00-23:59", "tue=24 hours"], json!({"mon": ["00:00", "24:00"], "tue": ["00:00", "24:00"]})),
    ] {
        assert_eq!(hours(flags).unwrap(), stored, "{flags:?}");
        assert_eq!(tidied("hours", stored.clone()).unwrap(), stored);
    }
    let typed =
        json!({"mon": ["6:00", "AM", "2:30", "PM"], "tue": ["Closed"], "wed": ["6:00–noon, 13:00-midnight"]});
    let stored = json!({"mon": ["06:00", "14:30"], "wed": ["06:00", "12:00", "13:00", "24:00"]});
    assert_eq!(tidied("hours", typed).unwrap(), stored);
}

#[test]
fn hours_with_two_meanings_are_refused() {
    assert_refused(hours(&["mon=9:00-5:00"]), "Add AM or PM");
    assert_refused(hours(&["mon=00:00-00:00"]), "at the same time");
    assert_refused(hours(&["weekdays=06:00-18:00", "fri=06:00-12:00"]), "fri overlap from 06:00 to 12:00");
    assert_refused(hours(&["daily=06:00-18:00", "sun=closed"]), "says both");
    assert_refused(hours(&["mon=06:00", "mon=18:00"]), "lacks a closing time");
    assert_refused(hours(&["m-f=06:00-18:00"]), "is not days and hours");
}

#[test]
fn a_list_of_doors_in_one_entry_is_refused_unless_a_door_has_that_name() {
    let doors = |typed: &str| tidied("doors", json!([typed]));
    for list in ["1;2;3", "1 2 3", "1,2,3", "D1 D2", "Door 1 2", "A B C", "North; South", "1-4 7-9"] {
        assert_refused(doors(list), "one door or a list");
        assert_eq!(doors(&format!("\"{list}\"")).unwrap(), json!([list]));
        let plan = json!({"name": "x", "time_zone": "UTC", "slot_minutes": 60, "doors": [list], "hours": {}});
        let stored: crate::Plan = serde_json::from_value(plan).unwrap();
        assert_eq!(stored.tidied(&stored.doors).unwrap().doors, [list]);
    }
    for one in ["Door 1", "A 1", "Hall 2 Door 14", "North Dock", "Dock A"] {
        assert_eq!(doors(one).unwrap(), json!([one]));
    }
}

#[test]
fn a_range_of_doors_is_each_of_them_unless_a_door_has_that_name() {
    let doors = |typed: &str| tidied("doors", json!([typed]));
    assert_eq!(doors("1-40").unwrap(), Value::from_iter((1..=40).map(|door| door.to_string())));
    for (typed, stored) in [
        ("9 – 11", "9,10,11"),
        ("D08-d10", "D08,D09,D10"),
        ("Door 1-2", "Door 1,Door 2"),
        ("A-1-A-2", "A-1,A-2"),
        ("1N to 2N", "1N,2N"),
        ("7..9", "7,8,9"),
        ("7-9", "7-9"),
        ("\"1-40\"", "1-40"),
        ("A-1", "A-1"),
        ("B7-2", "B7-2"),
        ("3-North", "3-North"),
    ] {
        assert_eq!(doors(typed).unwrap(), Value::from_iter(stored.split(',')), "{typed}");
    }
    for unclear in ["12-1", "1-1", "B2-14", "A-F", "1A-1D"] {
        assert_refused(doors(unclear), "one door or a range");
    }
    assert_refused(doors("1-999999999"), "1 to 256 doors");
    assert_refused(tidied("doors", json!(["1-200", "201-400"])), "1 to 256 doors");
}
