"""Spreadsheets and repeated requests, by HTTP and the command line against a real federation. b0 owns each dock, and b1 books."""

import json
import subprocess
from urllib.error import HTTPError

import pytest
from conftest import ENVIRONMENT, PROGRAM

DAY = "2100-01-04"
EIGHT = f"{DAY}T08:00:00-06:00"
REPLAYED = "the answer that this request key first got"


def export(dock, start="8:00", rate=2300):
    return f"facility,day,start,minutes,load,Customer Rate,Driver\n{dock},{DAY},{start},60,L1,{rate},Sam\n"


def ask(federation, request, body, key=None):
    """The JSON of b1's answer, whatever its status."""
    try:
        return federation.ask("b1", request, body, {"Idempotency-Key": key} if key else {})
    except HTTPError as refusal:
        return json.load(refusal)


def batch(federation, csv, key=None, **more):
    return ask(federation, "POST /v1/appointment-batches", {"csv": csv, **more}, key)


def results(answer):
    return [row["result"] for row in answer["rows"]]


def command(federation, *words):
    environment = ENVIRONMENT | {"HARBORLINE_DIR": str(federation.folder), "HARBORLINE_BROKER": "b1"}
    return subprocess.run([PROGRAM, *words], capture_output=True, text=True, env=environment, check=False)


def visits(federation, dock):
    return federation.ask("b0", f"GET /v1/facilities/{dock}/appointments?day={DAY}")["appointments"]


def test_the_owner_reads_no_column_that_was_not_named(federation, dock):
    federation.add_facility("b0", dock)
    answer = batch(federation, export(dock))
    assert [visit["details"] for visit in visits(federation, dock)] == [{}]
    assert answer["left_out"] == ["Customer Rate", "Driver"]


def test_the_command_line_shares_and_names_what_it_leaves_out(federation, dock, tmp_path):
    federation.add_facility("b0", dock)
    (sheet := tmp_path / "export.csv").write_text(export(dock))
    done = command(federation, "appointment", "import", sheet, "--share", "driver")
    assert (done.returncode, 'left out: "Customer Rate".' in done.stderr) == (0, True), done.stderr
    assert [visit["details"] for visit in visits(federation, dock)] == [{"Driver": "Sam"}]


@pytest.mark.parametrize("key", [None, "export"])
def test_all_once_shared_and_then_none_books_nothing_more(federation, key):
    federation.add_facility("b0", dock := f"shared-{key}")
    assert results(batch(federation, export(dock), key, share=["Customer Rate", "Driver"])) == ["booked"]
    assert results(batch(federation, export(dock), key)) == ["already"]
    assert results(batch(federation, export(dock, rate=2400), share=["Driver"])) == ["already"]


def test_a_corrected_time_takes_no_second_door_unasked(federation, dock, tmp_path):
    federation.add_facility("b0", dock)
    first = batch(federation, export(dock))["rows"][0]["appointment"]["id"]
    corrected = batch(federation, export(dock, "11:00"))
    assert (results(corrected), corrected["rows"][0].get("other")) == (["invalid"], first)
    wish = {"facility": dock, "start": f"{DAY}T14:00:00-06:00", "minutes": 60, "load": "l-01"}
    refusal = ask(federation, "POST /v1/appointments", wish, f"harborline-first:{dock}")
    assert (refusal["kind"], refusal["other"]) == ("refused", first)
    (sheet := tmp_path / "export.csv").write_text(export(dock, "11:00"))
    assert command(federation, "appointment", "import", sheet, "--second-door").returncode == 0
    assert len(visits(federation, dock)) == 2


def test_a_cancelled_row_books_nothing_and_a_door_is_found(federation, dock):
    federation.add_facility("b0", dock, doors=["01", "02"])
    rows = [f"{dock},{DAY},9:00,10:00,L{door},{door}.0,ET,{status}" for door, status in [(1, "Void"), (2, "Booked")]]
    sheet = "\n".join(["facility,Date,start,End,load,Dock Door,TZ,Status", *rows])
    assert results(batch(federation, sheet)) == ["invalid", "invalid"]
    assert results(batch(federation, sheet.replace(",ET,", ",America/New_York,"))) == ["invalid", "booked"]
    assert [(it["door"], it["start"], it["minutes"]) for it in visits(federation, dock)] == [("02", EIGHT, 60)]


@pytest.mark.parametrize("path", ["appointments", "trips", "appointment-batches"])
def test_a_number_may_be_respelled_under_a_key(federation, path):
    federation.add_facility("b0", dock := f"respelled-{path}")
    for lbs in [1200.0, 1200, 1200.0]:
        wish = {"facility": dock, "start": EIGHT, "minutes": 60, "load": "L1", "details": {"lbs": [lbs]}}
        answer = ask(federation, f"POST /v1/{path}", wish if path == "appointments" else {"appointments": [wish]}, dock)
        assert "error" not in answer
    assert len(visits(federation, dock)) == 1


def test_a_replayed_refusal_says_that_it_is_one(federation, dock):
    wish = {"facility": dock, "start": EIGHT, "minutes": 60, "load": "L1"}
    words = ["appointment", "book", dock, EIGHT, "--minutes", "60", "--load", "L1", "--request-key", "early", "--json"]
    first = [ask(federation, "POST /v1/appointments", wish, "early"), batch(federation, export(dock), "early sheet")]
    assert "repeat" not in json.dumps(first) and REPLAYED not in json.dumps(first)
    federation.add_facility("b0", dock, doors=["1"])
    federation.book("b0", dock, EIGHT, "theirs")
    assert ask(federation, "POST /v1/appointments", wish, "late")["repeat"] is False
    for again in [
        ask(federation, "POST /v1/appointments", wish, "early"),
        ask(federation, "POST /v1/appointments", wish, "late"),
        batch(federation, export(dock), "early sheet")["rows"][0],
        json.loads(command(federation, *words).stdout),
    ]:
        assert again.get("repeat") and REPLAYED in json.dumps(again), again


def test_a_plain_request_marks_its_replayed_refusal_too(federation):
    write = {"writes": {"@b0/theirs": "mine"}}
    answers = [ask(federation, "POST /v1/transactions", write, "plain") for _ in range(2)]
    assert [(it["result"], it["repeat"]) for it in answers] == [("denied", False), ("denied", True)]
