//! The commands for people.

use serde_json::json;

use crate::harness::{DAY, Federation, Running, SLOT, harborline, has, run};

#[test]
fn a_dispatchers_day() {
    let federation = Federation::start("");
    let (later, last) = (format!("{DAY}0900"), format!("{DAY}1000"));
    let from = federation.run("status --json").json(0)["height"].clone();
    let watch = Running::start(&mut federation.command(&format!("watch {DAY} --from {from}")));
    federation.run(&format!("get {SLOT}")).says(0, "is absent");

    let booked = federation.run(&format!("book {SLOT} L1 --json")).json(0);
    federation
        .run(&format!("get {SLOT} --broker b1 --min-height {}", booked["height"]))
        .says(0, "written by b0");
    federation.run(&format!("book {SLOT} L2 --broker b1")).says(3, "b0 has");
    federation.run(&format!("book {SLOT} L2 --or {later} --broker b1")).says(0, &format!("Booked {later}"));
    federation.run(&format!("outcome {}", booked["ticket"].as_str().unwrap())).says(0, "Saved");

    federation.run(&format!("move {later} L2 --to {SLOT} --broker b1")).says(3, "b0 has");
    federation.run(&format!("move {later} L2 --to {SLOT} --to {last} --broker b1")).says(0, &last);
    federation.run(&format!("release {last} L1 --broker b1")).says(3, "no longer");
    let listed = federation.run(&format!("list {DAY} --json --broker b1")).json(0);
    let rows = listed["rows"].as_array().unwrap().iter().map(|row| json!([row["key"], row["value"]]));
    assert_eq!(rows.collect::<Vec<_>>(), [json!([SLOT, "L1"]), json!([last, "L2"])]);
    federation.run(&format!("release {last} L2 --broker b1")).says(0, "Released");

    federation.run("put @b0/notes/a hello --dir p1").says(5, "@b0/notes/a");
    federation.run("put @b1/notes/a hello --dir p1").says(0, "Saved");
    has(&federation.run("get @b1/notes/a --dir p1 --json").json(0), json!({"value": "hello"}));
    federation.run(&format!("delete {SLOT} --broker b1")).says(0, "Saved");
    watch.line_with(&format!("{SLOT} = \"L1\", written by b0"));
    assert!(watch.line_with("displaced").contains("deleted by b1"));

    let denied = run(federation.command("put @b1/notes/a mine").env("HARBORLINE_JSON", "1")).json(5);
    let look_up = format!("outcome {}", denied["ticket"].as_str().unwrap());
    federation.run(&look_up).says(5, "never will be");

    federation.peers[0].kill();
    federation.run(&look_up).says(1, "does not answer");
    federation.run(&format!("book {SLOT} L3")).says(1, "Nothing changed");
}

#[test]
fn every_command_shows_an_example_and_is_completed() {
    let completions = run(&mut harborline("completions bash"));
    let help = run(&mut harborline("--help")).out;
    let commands = help.split("Commands:\n").nth(1).unwrap().lines().take_while(|line| !line.is_empty());
    let names: Vec<_> = commands.filter_map(|line| line.split_whitespace().next()).collect();
    assert!(names.contains(&"book"), "{help}");
    for name in names.into_iter().filter(|name| *name != "help") {
        run(&mut harborline(&format!("{name} --help"))).says(0, &format!("harborline {name}"));
        run(&mut harborline(&format!("{name} --help"))).says(0, "Example");
        completions.says(0, name);
    }
}

#[test]
fn the_demo_has_one_winner_and_leaves_nothing_behind() {
    let scratch = tempfile::tempdir().unwrap();
    let demo = run(harborline("demo").env("TMPDIR", scratch.path()).current_dir(scratch.path()));
    demo.says(0, "of the 200 seats");
    assert_eq!(
        (demo.out.matches("BOOKED").count(), demo.out.matches("not booked").count()),
        (1, 3),
        "{}",
        demo.out
    );
    assert_eq!(scratch.path().read_dir().unwrap().count(), 0);
}
