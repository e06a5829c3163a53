"""One request key serves one request, once. b0 owns each dock, and b1 books."""

import json
import random
from urllib.error import HTTPError
from urllib.request import Request

import pytest
from conftest import fetch
from test_sheets import DAY, EIGHT, ask, batch, results, visits

# Each is a header's start and a row's. Release 0.2.0 makes no booking of any but the first.
LAYOUTS = [
    ("facility,day,start,minutes", "@,{day},{hour}:00,60"),
    ("facility,Appt Date,start,minutes", "@,{day},{hour}:00,60"),
    ("facility,day,start,minutes", "@,{day} 00:00:00,{hour}:00,60"),
    ("facility,day,start,End", "@,{day},{hour}:00,{hour}:30"),
    (",facility,day,start,End", "{hour},@,{day},{hour}:00,{hour}:30"),
]
COLUMNS = ["Driver", "Rate", "Seal"]


def sheet_of(layout, dock, hours):
    rows = (f"{layout[1].format(day=DAY, hour=hour)},L{hour},Sam,{hour}00,S{hour}".replace("@", dock) for hour in hours)
    return "\n".join([",".join([layout[0], "load", *COLUMNS]), *rows])


def any_choice(draw):
    fates = {name: draw.choice(["share", "private", None]) for name in COLUMNS}
    chosen = {fate: [name for name in COLUMNS if fates[name] == fate] for fate in ("share", "private")}
    return chosen | {"second_door": draw.random() < 0.5}


@pytest.mark.parametrize("seed", range(2 * len(LAYOUTS)))
def test_no_row_is_decided_again_whatever_a_repeat_shares(federation, seed):
    draw, layout, hours = random.Random(seed), LAYOUTS[seed % len(LAYOUTS)], [8, 9, 10]
    federation.add_facility("b0", dock := f"repeats-{seed}", doors=["1"])
    rival = federation.book("b0", dock, f"{DAY}T10:00:00-06:00", "theirs")
    assert len(batch(federation, sheet_of(layout, dock, hours), dock, limit=1, **any_choice(draw))["rows"]) == 1
    first = batch(federation, sheet_of(layout, dock, hours), dock, **any_choice(draw))
    assert sorted(results(first)) in (["already", "booked", "taken"], ["booked", "booked", "taken"])
    federation.ask("b1", f"DELETE /v1/appointments/{first['rows'][1]['appointment']['id']}")
    federation.ask("b0", f"DELETE /v1/appointments/{rival}")
    for _ in range(4):
        draw.shuffle(hours)
        again = batch(federation, sheet_of(layout, dock, hours), dock, **any_choice(draw))
        ended = {row["load"]: row["result"] for row in again.get("rows", [])}
        assert ended == {"L8": "already", "L9": "failed", "L10": "taken"}, again
    assert [visit["load"] for visit in visits(federation, dock)] == ["L8"]


def listed(dock, **more):
    return {"appointments": [{"facility": dock, "start": EIGHT, "minutes": 60, "load": "L1", **more}]}


def indexed(dock, end="9:00", zone="CT", **more):
    return {"csv": f",facility,day,start,End,TZ,load\n0,{dock},{DAY},8:00,{end},{zone},L1", **more}


def dated(dock, **more):
    return {"csv": f"facility,Date,start,minutes,Door No,load\n{dock},{DAY},8:00,60,2,L1", **more}


@pytest.mark.parametrize(
    ("name", "make", "first", "other"),
    [
        ("rate", listed, {"private": {"rate": 1}}, {"private": {"rate": 2}}),
        ("added", listed, {}, {"private": {"rate": 2}}),
        ("dropped", listed, {"private": {"rate": 1}}, {}),
        ("end", indexed, {}, {"end": "10:00"}),
        ("zone", indexed, {}, {"zone": "America/Denver"}),
        ("ignored", dated, {}, {"ignore": ["Door No"]}),
    ],
)
def test_a_batch_that_asks_for_other_bookings_is_refused_under_a_used_key(federation, name, make, first, other):
    federation.add_facility("b0", dock := f"other-{name}")
    (row,) = ask(federation, "POST /v1/appointment-batches", make(dock, **first), dock)["rows"]
    federation.ask("b1", f"DELETE /v1/appointments/{row['appointment']['id']}")
    assert ask(federation, "POST /v1/appointment-batches", make(dock, **other), dock).get("kind") == "key_reused"
    assert results(ask(federation, "POST /v1/appointment-batches", make(dock, **first), dock)) == ["failed"]
    assert visits(federation, dock) == []


def test_a_gates_token_is_not_told_that_a_saved_eviction_was_refused(federation, dock):
    federation.add_facility("b0", dock)
    path = f"/v1/facilities/{dock}/appointments/{federation.book('b1', dock, EIGHT, 'L1')}/state"
    token = federation.ask("b0", "POST /v1/tokens", {"name": "gate", "scope": "gate"})["token"]
    federation.ask("b0", f"POST {path}", {"state": "evicted"}, {"Idempotency-Key": dock})
    headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": dock}
    try:
        answer = fetch(Request(federation.peers[0]["http"] + path, b'{"state": "evicted"}', headers))
    except HTTPError as refusal:
        answer = refusal
    assert json.load(answer).get("result") == "unknown"


@pytest.mark.parametrize("key", [None, "check"])
def test_the_ticket_of_a_check_of_reads_says_what_its_answer_did(federation, key):
    height = federation.ask("b1", "GET /v1/keys/dock/checked/1")["height"]
    answer = ask(
        federation, "POST /v1/transactions", {"read_height": height, "reads": ["dock/checked/1"], "writes": {}}, key
    )
    assert answer["result"] == federation.ask("b1", f"GET /v1/outcomes/{answer['ticket']}")["result"] == "done"
