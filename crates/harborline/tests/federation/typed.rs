//! What people type means the same over HTTP and on the command line. The parsers' own tests have the other spellings.

mod misread;

use std::fs;

use serde_json::{Value, json};

use crate::harness::{Federation, SLOT, harborline, has, run};

const BOOK: &str = "POST /v1/appointments";

fn wish(facility: &str, start: &str) -> Value {
    json!({"facility": facility, "start": start, "minutes": 60, "load": "L1"})
}

fn with_facility(flags: &str) -> Federation {
    let federation = Federation::start(flags);
    federation.out("facility put F --time-zone Pacific/Pago_Pago --doors 1-2 --hours mon-sun=00:00-24:00");
    federation
}

#[test]
fn a_plan_as_people_type_it_is_stored_alike_over_http_and_from_the_command_line() {
    let federation = Federation::start("--peers 1");
    let owner = &federation.peers[0];
    let stored = json!({
        "doors": Vec::from_iter((1..=40).map(|door| door.to_string())),
        "hours": {"sun": ["22:30", "24:00"], "mon": ["00:00", "06:30", "08:00", "14:00"]},
        "closures": [{"start": "2100-01-20T08:00:00-05:00", "end": "2100-01-20T14:00:00-05:00"}],
    });
    let typed = json!({
        "name": "x", "time_zone": "America/Toronto", "slot_minutes": 60, "doors": ["1-40"],
        "hours": {"sun": ["22:30", "06:30"], "mon": ["8:00", "2:00 PM"], "tue": ["Closed"]},
        "closures": [{"start": "1/20/2100 8:00", "end": "2100-01-20 14:00"}],
    });
    has(&owner.expect(200, "PUT /v1/facilities/Montr%C3%A9al-1", typed), stored.clone());
    let mut put = federation.command(
        "facility put G --json --time-zone America/Toronto --slot-minutes 60 --doors 1-39,40 --hours mon=noon-2pm \
         --hours mon=8:00-12:00 --hours sun=22:30-06:30 --closed",
    );
    has(&run(put.arg("1/20/2100 8:00..2:00 PM")).json(0), stored);

    let booked = owner.expect(200, BOOK, wish("montreal-1", "2100-01-04T00:30:00-05:00"));
    has(&booked["appointment"], json!({"facility": "Montréal-1", "door": "1"}));
    let book =
        |start| run(federation.command("appointment book MONTRÉAL-1 --minutes 60 --load L2").arg(start));
    book("1/25/2100 1:00 PM").says(0, "2100-01-25T13:00:00-05:00");
    book("01/04/2100 8:00").says(1, "Write 2100-01-04 or 2100-04-01");
    owner.refuses(422, BOOK, wish("G", "2100-01-04 08:00-09:00"), "from one time to another");
    owner.refuses(422, BOOK, wish("G", "2100-01-04T08:00:00-06:00[!America/Toronto]"), "contradicts itself");
    federation.run("facility put H --time-zone EST --doors 1 --hours mon=8-16").says(1, "America/New_York");
}

#[test]
fn a_door_whose_name_looks_like_a_range_stays_one_door_when_its_plan_is_saved_again() {
    let federation = Federation::start("--peers 1");
    let put = |door| {
        let plan = json!({"name": "x", "time_zone": "UTC", "slot_minutes": 60, "doors": [door], "hours": {}});
        federation.peers[0].expect(200, "PUT /v1/facilities/F", plan)["doors"].take()
    };
    assert_eq!([put("\"1-40\""), put("1-40")], [json!(["1-40"]), json!(["1-40"])]);
}

/// The machine is 25 hours ahead of the facility, so their dates always differ.
#[test]
fn tomorrow_is_one_day_in_every_command_and_the_answer_names_it() {
    const HERE: &str = "Pacific/Kiritimati";
    let tomorrow = || {
        jiff::tz::TimeZone::get(HERE).unwrap().to_datetime(jiff::Timestamp::now()).date().tomorrow().unwrap()
    };
    let federation = with_facility("--peers 1");
    let day = tomorrow();
    for (words, answer) in [
        ("appointment book F TomorrowT8:00 --minutes 60 --load L1", "set TZ=Pacific/Pago_Pago"),
        ("appointment list tomorrow", "1 in all"),
        ("facility day F Tomorrow", "1 in all"),
        ("facility free F tomorrow", "48 in all"),
        ("trailer list tomorrow", "0 in all"),
        ("trailer put T tomorrow --pallets 4", "Saved"),
    ] {
        let ran = run(federation.command(words).env("TZ", HERE));
        // Midnight may pass during the test.
        if tomorrow() == day {
            ran.says(0, answer);
            assert!(ran.out.contains(&day.to_string()), "{words}: {ran:?}");
        }
    }
}

#[test]
fn a_request_key_is_the_same_quoted_or_bare_and_is_never_empty() {
    let federation = with_facility("--peers 1");
    let requests = [
        (BOOK, "k1", wish("F", "2100-01-04T14:00:00Z")),
        ("POST /v1/transactions", "k2", json!({"writes": {SLOT: "L1"}})),
    ];
    for (request, key, body) in requests {
        let ask = |key: &str, load| {
            federation.peers[0].ask(
                request,
                &[("idempotency-key", key)],
                &body.to_string().replace("L1", load),
            )
        };
        let first = ask(&format!("\"{key}\""), "L1").1;
        has(&ask(key, "L1").1, json!({"repeat": true, "height": first["height"]}));
        assert!(ask(key, "L2").1["error"].as_str().unwrap().contains("request key"));
        for empty in ["", "\"\""] {
            let (status, answer) = ask(empty, "L3");
            assert!(status == 400 && answer["error"].as_str().unwrap().contains("is empty"), "{answer}");
        }
    }
    run(federation.command("book dock/D/1 L1 --request-key").arg("")).says(2, "the request key is empty");
}

/// The first release stored a key's ending under the key as it was typed, quotes and all.
#[tokio::test(flavor = "multi_thread")]
async fn a_quoted_request_key_that_the_first_release_stored_still_matches() {
    let federation = Federation::start("--peers 1");
    let peer = &federation.peers[0];
    let body = json!({"writes": {SLOT: "L1"}}).to_string();
    let put = |key| peer.ask("POST /v1/transactions", &[("idempotency-key", key)], &body).1;
    let height = client::Height(put("model")["height"].as_u64().unwrap());

    let genesis = client::Genesis::from_file(&fs::read(federation.path("genesis")).unwrap()).unwrap();
    let writers = fs::read_to_string(federation.path("writers")).unwrap();
    let secret =
        client::SecretKey::from_seed(hex::FromHex::from_hex(writers.lines().next().unwrap()).unwrap());
    let broker = client::Client::connect(client::Config::new(genesis.into())).unwrap().broker(secret);
    let [model, old] = ["model", "\"old\""].map(|name| client::marker_key("b0", name).unwrap());
    let ending = broker.client().get(&[model], height).await.unwrap().rows[0].value().cloned();
    broker.request().put(&[(old, ending)]).await.unwrap();

    has(&put("\"old\""), json!({"result": "done", "repeat": true}));
}

#[test]
fn no_part_of_a_body_is_dropped() {
    let federation = Federation::start("--peers 1");
    for (request, body, cause) in [
        (
            "POST /v1/transactions",
            r#"{"writes": {"dock/t/1": "a", "dock/t/1": null}}"#,
            "`dock/t/1` is given twice",
        ),
        (
            "POST /v1/transactions",
            r#"{"writes": {"dock/t/1": {"base64": "QQ==", "name": "x"}}}"#,
            "a value is a string",
        ),
        (BOOK, r#"{"details": {"stops": [{"po": 1, "po": 2}]}}"#, "`po` is given twice"),
    ] {
        let (status, answer) = federation.peers[0].ask(request, &[], body);
        assert!(status == 400 && answer["error"].as_str().unwrap().contains(cause), "{body}: {answer}");
    }
}

#[test]
fn any_key_is_read_back_when_it_is_escaped_as_the_openapi_document_says() {
    let federation = Federation::start("--peers 1");
    let peer = &federation.peers[0];
    assert!(peer.get("/openapi.json")["info"]["description"].as_str().unwrap().contains("percent-encoded"));
    for key in ["dock/k/a%2Fb", "dock/k/../z", "dock/a//b", "dock/k/a?b#c "] {
        peer.put(json!({key: "x"}));
        let escaped = percent_encoding::utf8_percent_encode(key, percent_encoding::NON_ALPHANUMERIC);
        has(&peer.get(&format!("/v1/keys/{escaped}")), json!({"key": key, "value": "x"}));
        has(&run(federation.command("get --json").arg(key)).json(0), json!({"key": key, "value": "x"}));
    }
}

#[test]
fn what_cannot_be_seen_books_no_slot_twice() {
    let federation = Federation::start("--peers 2");
    federation.peers[0].book(SLOT, "L1");
    fs::write(federation.path("day.csv"), format!("Monday;\r\nkey;value\r\n{SLOT} ;L2\r\n;\r\n")).unwrap();
    federation.run("book-csv day.csv --broker b1").says(3, &format!("3,{SLOT},taken"));
    for (twin, cause) in [(format!("{SLOT} "), "Remove the space"), (format!("{SLOT}\u{200b}"), "invisible")]
    {
        federation.peers[1].refuses(
            400,
            "POST /v1/bookings",
            json!({"any_of": [[twin]], "value": "L2"}),
            cause,
        );
        run(federation.command("book --broker b1").args([&twin, "L2"])).says(1, cause);
        // One that was booked before this rule can still be given up.
        federation.peers[1].put(json!({&twin: "L2"}));
        run(federation.command("release --broker b1").args([&twin, "L2"])).says(0, "Released");
    }
}

#[test]
fn the_version_and_the_doctor_name_the_time_zone_rules() {
    let words = format!("time zone rules {}", freight::zone_rules_release());
    run(&mut harborline("--version")).says(0, &words);
    assert!(Federation::start("--peers 1").run("doctor --dir p0").out.contains(&words));
}

#[test]
fn a_window_may_end_with_a_time_of_day_alone() {
    let federation = with_facility("--peers 1");
    let book = |start: &str, flags: &str| {
        let words = format!("appointment book F --minutes 60 --door 1 --latest-start 10am {flags}");
        run(federation.command(&words).arg(start))
    };
    book("2100-01-04 8am", "--load L1").says(0, "2100-01-04T08:00");
    book("2100-01-04 8am", "--load L2").says(0, "2100-01-04T09:00");
    let series = book("2100-01-04 8am", "--load L3 --weeks 2");
    series.says(0, "2100-01-04T10:00");
    series.says(0, "2100-01-11T08:00");
    assert_eq!(book("2100-01-04 8am", "--load L4").code, Some(3));
    book("tomorrow 8am", "--load L5").says(0, "T08:00");
    book("2100-01-05T08:00:00Z", "--load L6").says(1, "\"10am\" is not a time");
}

#[test]
fn a_row_that_is_not_booked_names_its_load_and_the_results_are_counted() {
    let federation = with_facility("--peers 1");
    let rows = ["F,1,60,L1", "F,1,60,L1 again", "G,1,60,L2", "F,1,1h,=L3", "F,1"];
    let rows = rows.map(|row| format!("2100-01-04 8:00,{row}\n")).concat();
    let sheet = federation.path("sheet.csv");
    fs::write(&sheet, format!("start,facility,door,minutes,load\n{rows}")).unwrap();
    let ran = run(federation.command("appointment import --dry-run").arg(sheet));
    for words in
        ["3,1,taken,,,,,L1 again,", "4,1,invalid,,,,,L2,", "5,1,invalid,,,,,'=L3,", "6,1,invalid,,,,,,"]
    {
        ran.says(1, words);
    }
    ran.says(1, "In all: 1 free, 1 taken, 3 invalid.");

    let csv = format!("facility,start,minutes,load\nF,2100-01-04 8:00,60,{}", "L".repeat(20_000));
    let answer = federation.peers[0].post("/v1/appointment-batches", json!({"csv": csv, "weeks": 2}));
    assert!(answer["total"] == 2 && answer.to_string().len() < 5_000, "{answer}");
}

#[test]
fn a_mark_on_another_days_appointment_warns_and_is_found_as_it_was_spelled() {
    let federation = with_facility("--peers 1");
    let mark = |start: &str| {
        let booked = federation.peers[0].expect(200, BOOK, wish("F", start));
        federation.run(&format!("facility mark F {} arrived", booked["appointment"]["id"].as_str().unwrap()))
    };
    mark("2100-01-04T08:00:00-11:00").says(0, "Check the date: this appointment is at 2100-01-04T08:00");
    let soon = jiff::Timestamp::now() + jiff::SignedDuration::from_hours(2);
    let near = mark(&soon.strftime("%FT%H:00:00Z").to_string());
    assert_eq!((near.code, &*near.errors), (Some(0), ""));
    federation.run("facility visits F --state arrived").says(0, "2 in all");
    assert_eq!(federation.run("facility visits F --state no-show").code, Some(0));
}

#[test]
fn a_mistake_in_a_calendars_url_is_not_blamed_on_its_token() {
    let federation = with_facility("--peers 1");
    let token = federation.run("token create outlook --scope calendar").out;
    let ask = |token: &str| {
        let request = format!("GET /v1/calendar.ics?token={token}&facility=F&visitors=1");
        federation.peers[0].ask(&request, &[("authorization", "")], "")
    };
    let (status, answer) = ask(token.trim());
    assert!(status == 400 && answer["error"].as_str().unwrap().contains("visitors"), "{status} {answer}");
    assert_eq!(ask("wrong").0, 401);
}
