"""What a sync leaves alone, and what it says of that. b0 owns each dock, and b1 books."""

import json
import re
from urllib.request import Request

import pytest
from conftest import fetch
from test_sheets import DAY, REPLAYED, ask, batch, command
from test_stops import MAPPING, Dock, at, changes

TYPES = {"door_types": {"reefer": ["3"]}, "load_types": {"frozen": {"minutes": 60, "door_types": ["reefer"]}, "dry": {"minutes": 60}}}


@pytest.fixture
def here(federation, dock):
    federation.add_facility("b0", dock, **TYPES)
    return Dock(federation, dock)


@pytest.fixture
def exit_code(here, tmp_path):
    """Syncs rows by the command line."""
    (mapping := tmp_path / "mapping.json").write_text(json.dumps(MAPPING))

    def run(*rows):
        (file := tmp_path / "export.csv").write_text(here.export(*rows))
        return command(here.federation, "appointment", "import", file, "--sync", "--mapping", mapping).returncode

    return run


def id_of(answer):
    return answer["appointment"]["id"]


def owner_moves(here, answer, **to):
    here.federation.ask("b0", f"POST /v1/facilities/{here.name}/appointments/{id_of(answer)}/move", to)


def by_hand(here, clock, load="/7", **more):
    return {"appointment": {"id": here.federation.book("b1", here.name, at(clock), here.name + load, **more)}}


def cancel(here, answer):
    here.federation.ask("b1", f"DELETE /v1/appointments/{id_of(answer)}")


def test_a_cancelled_row_cancels_once(here):
    here.sync("1,PU,8:00,9:00,New,Sam,1")
    second = by_hand(here, "08:00", "1")
    # The other load has never been synced, and the first of its trucks is just as the row describes.
    by_hand(here, "10:00", "2", details={"Driver": "Sam"})
    by_hand(here, "10:00", "2")
    rows = ["1,PU,8:00,9:00,Cancelled,Sam,1", "2,PU,10:00,11:00,Cancelled,Sam,1"]
    assert changes(here.sync(*rows)) == ["cancelled"] * 2
    again = here.sync(*rows)
    assert (changes(again), here.doors(), id_of(second) in again[0]["message"]) == (["none"] * 2, ["08:00", "10:00"], True)


@pytest.mark.parametrize(
    "pickup",
    [
        ["1,PU,8:00,9:00,,Sam,1", "1,PU,8:00,9:00,,Sam,2"],
        ["1,PU,8:O0,9:00,,Sam,1"],
        ["1,PU,9:00,10:00,,Sam,1", "1,PU,9:00,10:00,,Sam,2"],
        ["1,PU,9:00,10:00,Rejected,Sam,1"],
    ],
    ids=["twice", "slip", "late", "status"],
)
def test_refused_rows_door_stays(here, pickup):
    by_hand(here, "08:00", "1")
    rows = here.sync(*pickup, "1,RET,15:00,16:00,,Sam,1")
    assert (changes(rows)[:-1], here.doors()[0]) == (["invalid"] * len(pickup), "08:00")


def test_a_slip_in_a_facility_gives_up_no_door(here):
    by_hand(here, "08:00", "1")
    csv = here.export("1,PU,8:00,9:00,,Sam,1", "1,RET,15:00,16:00,,Sam,1").replace(f"PU,{here.name}", "PU,nowhere")
    assert (changes(batch(here.federation, csv, sync=True, **MAPPING)["rows"]), here.doors()) == (["invalid"] * 2, ["08:00"])


def test_a_load_that_is_almost_alike_is_booked_at_once(here):
    by_hand(here, "08:00", "-11-2")
    rows = ["-11-2,PU,9:00,10:00,,Sam,1", "-1-12,DEL,15:00,16:00,,Sam,1"]
    assert [changes(here.sync(*rows)) for _ in range(2)] == [["moved", "booked"], ["none"] * 2]


def test_another_spelling_of_a_load_is_told(here):
    here.sync("-A-11,1,8:00,9:00,New,Sam,1")
    for row in ["8:00,9:00,New", "14:00,15:00,New", "14:00,15:00,Cancelled"]:
        assert "-A-11" in here.sync(f"-A11,1,{row},Sam,1")[0]["message"]


def test_an_adoption_is_saved_with_the_rows_spelling(here, exit_code):
    booked = by_hand(here, "08:00", "-812", details={"Driver": "Sam"}, private={"Rate": "1"})
    assert exit_code("-00812,1,8:00,9:00,New,Sam,1", "2,1,soon,9:00,New,Sam,1") == 6
    found = here.federation.ask("b0", f"GET /v1/facilities/{here.name}/appointments?load={here.name}-00812&day={DAY}")
    assert [(each["id"], each["load"]) for each in found["appointments"]] == [(id_of(booked), f"{here.name}-00812")]


def test_a_cancelled_row_with_a_slip_is_not_in_step(here, exit_code):
    by_hand(here, "08:00", "1")
    assert (exit_code("1,1,8:O0,9:00,Cancelled,Sam,1"), here.doors()) == (1, ["08:00"])
    assert "give its facility and time" in here.sync("1,1,,,Cancelled,Sam,1")[0]["message"]


def test_a_renumbered_stop_gets_no_second_door(here):
    [old] = here.sync("1,3,8:00,9:00,New,Sam,1")
    [new] = here.sync("1,2,8:00,9:00,New,Sam,1")
    assert (new["result"], new["other"], here.doors()) == ("invalid", id_of(old), ["08:00"])
    assert changes(here.sync("1,2,8:00,9:00,New,Sam,1", "1,3,,,Cancelled,,")) == ["booked", "cancelled"]
    first = here.put("12:00", "DEL")
    assert id_of(first) in here.put("12:00", "DEL1")["warnings"][0]


def test_the_owners_move_outlasts_other_changes(here):
    first = here.put("08:00")
    owner_moves(here, first, start=at("13:00"))
    move = f"POST /v1/appointments/{id_of(first)}/move"
    longer = here.put("08:00", minutes=90)
    here.federation.ask("b1", move, {"start": at("13:00"), "door": "2"})
    for answer in longer, here.put("08:00"):
        assert (answer["change"], "owner has moved it" in answer["warnings"][0], here.doors()) == ("none", True, ["13:00"])
    here.federation.ask("b1", move, {"start": at("15:00")})
    assert ("rebook" in here.put("08:00")["error"], here.doors()) == (True, ["15:00"])
    cancel(here, first)
    assert ("rebook" in here.put("08:00")["error"], here.doors()) == (True, [])
    owner_moves(here, here.put("08:00", rebook=True), start=at("13:00"))
    assert here.put("08:00", rebook=True)["change"] == here.put("08:00", minutes=90)["change"] == "moved"


def test_the_owners_choice_of_door_outlasts_a_new_length(here):
    owner_moves(here, here.put("08:00", door="1"), door="2")
    assert here.put("08:00", door="1", minutes=90)["appointment"]["door"] == "2"


def test_an_eviction_of_a_dispatchers_booking_stays(here):
    cancel(here, here.put("08:00"))
    here.rule(by_hand(here, "08:00"), "evicted")
    assert (here.put("08:00")["result"], here.doors()) == ("taken", [])
    cancel(here, here.put("08:00", rebook=True))
    assert (here.put("08:00")["change"], here.doors()) == ("booked", ["08:00"])


def test_a_stop_keeps_its_door_if_the_next_facility_has_evicted_it(here):
    other = here.name[:30] + "-2"
    here.federation.add_facility("b0", other)
    here.put("08:00")
    evicted = here.federation.book("b1", other, at("10:00"), f"{here.name}/7")
    here.federation.ask("b0", f"POST /v1/facilities/{other}/appointments/{evicted}/state", {"state": "evicted"})
    assert ("evicted" in here.put("10:00", facility=other)["error"], here.doors(), here.doors(other)) == (True, ["08:00"], [])


def test_a_stop_that_is_moved_or_stranded_needs_a_dispatcher(here, exit_code):
    [row] = here.sync("1,1,8:00,9:00,New,Sam,1")
    owner_moves(here, row, start=at("13:00"))
    assert [exit_code(f"1,1,{times},New,Sam,1") for times in ["8:00,9:00", "13:00,14:00"]] == [3, 0]
    here.federation.run("facility", "put", here.name, "--closed", DAY, "--strand", "--broker", "b0")
    assert [exit_code(f"1,1,13:00,14:00,New,Sam,{rate}") for rate in (1, 2)] == [3, 6]
    assert here.sync("1,1,13:00,14:00,New,Sam,2")[0]["out_of_step"]


def test_a_replayed_loss_of_a_door_says_that_it_is_old(here):
    here.rule(here.put("08:00"), "evicted")
    assert REPLAYED not in here.put("08:00", key=here.name)["message"]
    here.put("10:00")
    assert REPLAYED in here.put("08:00", key=here.name)["message"]


def test_a_new_type_of_load_is_held_to_its_door(here):
    first = here.put("08:00", load_type="dry")
    assert "reefer" in here.put("08:00", load_type="reefer")["error"]
    assert here.put("08:00", load_type="frozen")["appointment"]["door"] == "3"
    here.put("08:00", load_type="dry")
    owner_moves(here, first, door="1")
    assert "needs a door" in here.put("08:00", load_type="frozen")["error"]
    here.rule(first, "arrived")
    assert "error" in here.put("08:00", load_type="frozen")


@pytest.mark.parametrize("end", ["evicted", "cancelled"])
def test_a_new_visit_keeps_type_and_note(here, end):
    first = by_hand(here, "08:00", "1", load_type="frozen", details={"note": "-18"})
    here.sync("1,1,8:00,9:00,New,Sam,1")
    here.rule(first, end) if end == "evicted" else cancel(here, first)
    new = here.sync("1,1,14:00,15:00,New,Sam,1")[0]["appointment"]
    assert (new["load_type"], new["door"], new["details"]) == ("frozen", "3", {"note": "-18", "Driver": "Sam"})


def test_only_what_writes_is_counted_as_a_write(here):
    peer = next(peer for peer in here.federation.peers if peer["broker"] == "b1")

    def counts():
        text = fetch(Request(peer["http"] + "/metrics", headers={"Authorization": f"Bearer {peer['token']}"})).read().decode()
        return {result: int(count) for result, count in re.findall(r'^harborline_writes_total{result="(\w+)"} (\d+)', text, re.MULTILINE)}

    before = counts()
    for status in ["New", "New", "Cancelled"]:
        batch(here.federation, here.export(f"1,1,8:00,9:00,{status},Sam,1"), sync=True, **MAPPING)
    for _ in range(2):
        here.put("08:00")
    for _ in range(2):
        ask(here.federation, f"DELETE {here.path()}", None)
    assert {result: count - before[result] for result, count in counts().items() if count > before[result]} == {"booked": 2, "done": 2}


def test_an_import_does_not_call_a_changed_private_field_booked(here):
    def run(rate):
        return batch(here.federation, here.export(f"1,1,8:00,9:00,New,Sam,{rate}"), **MAPPING)["rows"][0]

    assert [run(rate)["result"] for rate in (2300, 2300, 2400, "")] == ["booked", "already", "invalid", "invalid"]
    assert ("other private fields" in run(2400)["message"], here.doors()) == (True, ["08:00"])
