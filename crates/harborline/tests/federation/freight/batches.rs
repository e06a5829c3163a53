//! Spreadsheets of appointments, and weekly series.

use serde_json::{Value, json};

use super::{DAY, always_open, at, columns, plan, wish, with};
use crate::harness::Federation;

impl Federation {
    /// Imports `sheet`, which must end with the exit `code`, and gives the results.
    #[track_caller]
    fn import(&self, sheet: &str, flags: &str, code: i32) -> Value {
        std::fs::write(self.path("sheet.csv"), sheet).unwrap();
        let ran = self.run(&format!("appointment import sheet.csv --json {flags}"));
        assert_eq!(ran.code, Some(code), "{ran:?}");
        ran.out.lines().map(|line| line.parse::<Value>().unwrap()).collect()
    }
}

#[test]
fn each_row_of_a_sheet_gets_its_result_and_a_second_run_books_only_what_is_missing() {
    let federation = Federation::start("--peers 2 --shards 2");
    let [acme, owner] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", plan(&["A", "B"]));
    let rivals = owner.appoint(wish("F", "12:00", 60, "L0"));
    let sheet = format!(
        "Week 1\nFacility;Day;Start;Minutes;Load;Door;Driver\nF;{DAY};8:00;60;L1;;Sam\nf;{DAY};8:00 AM;60;L2;A;\n;;;;;;\n\
         F;{DAY};12:00;60;L3;A;\nF;{DAY};8:00;sixty;L4;;\nG;{DAY};8:00;60;L5;;\nF;{DAY};08:00;60;L1;;Sam\n"
    );
    let results = |first: &str, second: &str, third: &str| {
        json!([[3, first], [4, second], [6, third], [7, "invalid"], [8, "invalid"], [9, "invalid"]])
    };
    assert_eq!(
        columns(&federation.import(&sheet, "--dry-run", 1), &["row", "result"]),
        results("free", "free", "taken")
    );
    assert_eq!(acme.lists(&format!("/v1/appointments?day={DAY}&cancelled=true"), &["id"]), json!([]));
    let first = federation.import(&sheet, "--share driver", 6);
    assert_eq!(columns(&first, &["row", "result"]), results("booked", "booked", "taken"));
    let booked = acme.lists(&format!("/v1/appointments?day={DAY}"), &["door", "load", "details"]);
    assert_eq!(booked, json!([["A", "L2", {}], ["B", "L1", {"Driver": "Sam"}]]));

    let id = |row: usize| first[row]["appointment"]["id"].as_str().unwrap();
    acme.post(&format!("/v1/appointments/{}/move", id(0)), json!({"start": "2100-01-11T08:00:00-06:00"}));
    acme.expect(200, &format!("DELETE /v1/appointments/{}", id(1)), Value::Null);
    owner.expect(200, &format!("DELETE /v1/appointments/{rivals}"), Value::Null);
    assert_eq!(
        columns(&federation.import(&sheet, "--dry-run", 1), &["row", "result"]),
        results("already", "free", "free")
    );
    assert_eq!(
        columns(&federation.import(&sheet, "", 6), &["row", "result"]),
        results("already", "booked", "booked")
    );

    let crowd = json!({"appointments": (["L6", "L7", "L8"].map(|load| wish("F", "15:00", 60, load)))});
    let foreseen = acme.post("/v1/appointment-batches", with(crowd.clone(), json!({"dry_run": true})));
    assert_eq!(columns(&foreseen["rows"], &["result"]), json!([["free"], ["free"], ["taken"]]));
    for (key, result) in [("crowd", "booked"), ("crowd", "already"), ("another", "already")] {
        let rows = acme.once(key, "POST /v1/appointment-batches", &crowd)["rows"].clone();
        assert_eq!(
            rows.as_array().unwrap().iter().filter(|row| row["result"] == result).count(),
            2,
            "{rows}"
        );
    }
    let swallowing = format!("facility,start,load\nF,{0},\"L1\nF,{0},L2 53\"\n", at("08:00"));
    acme.refuses(422, "POST /v1/appointment-batches", json!({"csv": swallowing}), "stray quote");
    acme.refuses(422, "POST /v1/appointment-batches", json!({"csv": "key,value\n"}), "must name the columns");
}

#[test]
fn a_thousand_rows_are_each_booked_once() {
    let federation = Federation::start("--peers 2 --shards 2");
    federation.peers[1].expect(
        200,
        "PUT /v1/facilities/F",
        with(always_open("UTC", 30), json!({"doors": ["1-20"]})),
    );
    let rows =
        (0..1000).map(|row| format!("F,2100-01-0{} {:02}:00,60,L{row}\n", 1 + row / 200, 8 + row % 10));
    let sheet = format!("facility,start,minutes,load\n{}", String::from_iter(rows));
    for (flags, result) in [("--dry-run", "free"), ("", "booked"), ("", "already")] {
        assert_eq!(columns(&federation.import(&sheet, flags, 0), &["result"]), json!(vec![[result]; 1000]));
    }
    let report = federation.peers[1].get("/v1/facilities/F/report?from=2100-01-01&to=2100-01-31");
    assert_eq!(columns(&report["brokers"], &["broker", "appointments"]), json!([["b0", 1000]]));
}

#[test]
fn a_weekly_series_keeps_its_time_of_day_when_the_clocks_change_and_can_be_made_longer() {
    let federation = Federation::start("--peers 1 --shards 2");
    let acme = &federation.peers[0];
    acme.expect(200, "PUT /v1/facilities/F", plan(&["A", "B"]));
    let series = "appointment book F 2100-03-08T08:00:00-06:00 --minutes 60 --load =milk --weeks";
    federation.run(&format!("{series} 2")).says(0, ",F,A,2100-03-15T08:00:00-05:00,'=milk,");
    federation.run(&format!("{series} 3")).says(0, "\n1,2,already,");
    let starts =
        json!([["2100-03-08T08:00:00-06:00"], ["2100-03-15T08:00:00-05:00"], ["2100-03-22T08:00:00-05:00"]]);
    assert_eq!(acme.lists("/v1/appointments?load=%3Dmilk", &["start"]), starts);
}

/// The OpenAPI check lets this route answer 200 to a malformed request, since a malformed row has a result of its own.
#[test]
fn a_batch_that_is_malformed_outside_its_rows_is_refused_whole() {
    let federation = Federation::start("--peers 1 --shards 2");
    for (field, value) in [("weeks", 0), ("weeks", 261), ("limit", 0), ("limit", 10_001), ("offset", 10_001)]
    {
        let batch = json!({"appointments": [wish("F", "08:00", 60, "L")], field: value});
        federation.peers[0].refuses(422, "POST /v1/appointment-batches", batch, field);
    }
}

#[test]
fn a_sheet_that_fills_a_large_daily_limit_is_booked_in_one_run() {
    let federation = Federation::start("--peers 2 --shards 2");
    let limited = with(always_open("UTC", 30), json!({"doors": ["1-250"], "limit_per_day": 200}));
    federation.peers[1].expect(200, "PUT /v1/facilities/F", limited);
    let rows = Vec::from_iter((0..200).map(|row| wish("F", "08:00", 60, &format!("L{row}"))));
    let batch = federation.peers[0].post("/v1/appointment-batches", json!({"appointments": rows}));
    let count =
        |result: &str| batch["rows"].as_array().unwrap().iter().filter(|row| row["result"] == result).count();
    let listed = federation.peers[0].lists(&format!("/v1/appointments?day={DAY}"), &["id"]);
    assert!((count("booked")..=200 - count("failed")).contains(&listed.as_array().unwrap().len()));
    assert_eq!(count("booked"), 200, "{} rows failed", count("failed"));
}

#[test]
fn racing_sheets_keep_to_a_daily_limit_and_each_row_keeps_its_result_under_its_key() {
    let federation = Federation::start("--peers 2 --shards 2");
    let [acme, owner] = &federation.peers[..] else { panic!() };
    let limited = with(always_open("America/Chicago", 30), json!({"doors": ["1-99"], "limit_per_day": 45}));
    owner.expect(200, "PUT /v1/facilities/F", limited);
    let send = |key: &str| {
        let rows = (0..90).map(|row| format!("F,2100-01-0{} 08:00,60,{key}{row}\n", [1, 2, 9][row % 3]));
        let sheet = json!({"csv": format!("facility,start,minutes,load\n{}", String::from_iter(rows))});
        acme.once(key, "POST /v1/appointment-batches", &sheet)["rows"].as_array().unwrap().clone()
    };
    let [first, twin, other] = std::thread::scope(|scope| {
        ["a", "a", "b"].map(|key| scope.spawn(move || send(key))).map(|sending| sending.join().unwrap())
    });
    let all = || first.iter().chain(&twin).chain(&other);
    assert_eq!(all().filter(|row| row["result"] == "booked").count(), 3 * 45);
    for row in all() {
        match row["appointment"]["id"].as_str() {
            Some(_) if row["result"] == "already" => {}
            Some(_) => assert_eq!(row["result"], "booked"),
            None => assert!(row["message"].as_str().unwrap().contains("reached the limit"), "{row}"),
        }
    }
    let fields = ["id", "door", "start", "load"];
    let listed = || {
        let day = |day| acme.lists(&format!("/v1/appointments?day=2100-01-0{day}"), &fields);
        [1, 2, 9].map(|each| day(each).as_array().unwrap().clone())
    };
    let days = listed();
    assert_eq!(days.each_ref().map(Vec::len), [45; 3]);
    let booked = all().filter(|row| row["result"] == "booked").map(|row| row["appointment"].clone());
    for told in columns(&booked.collect(), &fields).as_array().unwrap() {
        assert!(days.iter().any(|day| day.contains(told)), "{told}");
    }

    // A repeat books neither the row that was cancelled, nor a refused one in its place.
    acme.expect(200, &format!("DELETE /v1/appointments/{}", days[0][0][0].as_str().unwrap()), Value::Null);
    let again = [send("a"), send("b")].concat();
    let count = |result: &str| again.iter().filter(|row| row["result"] == result).count();
    assert_eq!(["already", "failed", "invalid"].map(count), [134, 1, 45]);
    assert_eq!(listed().map(|day| day.len()), [44, 45, 45]);
}
