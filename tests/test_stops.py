"""Stops that are kept in step, by HTTP and the command line against a real federation. b0 owns each dock, and b1 books."""

import base64
import csv
import io
import json
import zipfile
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, date, datetime, time
from pathlib import Path
from time import sleep
from typing import Any
from urllib.parse import quote

import openpyxl
import pytest
from conftest import Federation, running
from test_sheets import DAY, ask, batch, command, visits

Json = dict[str, Any]
HEADER = "Order #,Stop Type,Location Code,Appt Date,Appt Time,Appt End,Status,Driver,Rate"
MAPPING = {
    "columns": {"load": "Order #", "stop": "Stop Type", "facility": "Location Code", "start": "Appt Time"},
    "date_order": "mdy",
    "share": ["Driver"],
    "private": ["Rate"],
}


def at(clock: str) -> str:
    return f"{DAY}T{clock}:00-06:00"


class Dock:
    """A facility, and the stops of a load that is named after it."""

    def __init__(self, federation: Federation, name: str) -> None:
        self.federation, self.name = federation, name

    def path(self, stop: str = "1") -> str:
        return f"/v1/loads/{quote(self.name + '/7', safe='')}/stops/{stop}"

    def put(self, clock: str, stop: str = "1", key: str | None = None, **more: object) -> Json:
        return ask(self.federation, f"PUT {self.path(stop)}", {"facility": self.name, "start": at(clock), "minutes": 60} | more, key)

    def book(self, clock: str, broker: str = "b1", **more: object) -> str:
        return self.federation.book(broker, self.name, at(clock), f"{self.name}/7", **more)

    def rule(self, answer: Json, state: str) -> None:
        self.federation.ask("b0", f"POST /v1/facilities/{self.name}/appointments/{answer['appointment']['id']}/state", {"state": state})

    def doors(self, name: str | None = None) -> list[str]:
        held = self.federation.ask("b1", f"GET /v1/facilities/{name or self.name}/day?day={DAY}")["holdings"]
        return [each["start"][11:16] for each in held if each["holder"] == "b1"]

    def export(self, *rows: str) -> str:
        """Each row has a load, a stop, a start, an end, a status, a driver and a rate."""
        cells = (row.split(",", 2) for row in rows)
        return "\n".join([HEADER, *(f"{self.name}{load},{stop},{self.name},01/04/2100,{rest}" for load, stop, rest in cells)])

    def sync(self, *rows: str, **more: object) -> list[Json]:
        return batch(self.federation, self.export(*rows), sync=True, **MAPPING | more)["rows"]


@pytest.fixture
def here(federation: Federation, dock: str) -> Dock:
    federation.add_facility("b0", dock)
    return Dock(federation, dock)


def changes(rows: list[Json]) -> list[str]:
    return [row.get("change", row["result"]) for row in rows]


def test_one_call_books_moves_edits_or_leaves_alone(here: Dock) -> None:
    assert ask(here.federation, f"GET {here.path()}", None)["kind"] == "not_found"
    fields = {"details": {"driver": "Sam"}, "private": {"rate": 2300}}
    answers = [here.put("08:00"), here.put("08:00"), here.put("08:00", **fields), here.put("08:30", **fields | {"private": {"rate": 2400.0}})]
    answers.append(here.put("08:30", "01", **fields | {"private": {"rate": 2400}}))
    assert [(each["result"], each["change"]) for each in answers] == [("booked", each) for each in ["booked", "none", "edited", "moved", "none"]]
    assert [each["field"] for each in answers[3]["differences"]] == ["start", "private.rate"]
    assert ask(here.federation, f"GET {here.path()}", None)["appointment"] == answers[3]["appointment"]
    for door in "123":
        here.book("12:00", "b2", door=door)
    assert here.put("12:00")["result"] == "taken"
    assert ask(here.federation, f"GET {here.path()}", None)["appointment"] == answers[3]["appointment"]
    assert here.put("12:00", latest_start=at("15:00"))["appointment"]["start"] == at("13:00")
    assert [ask(here.federation, f"DELETE {here.path()}", None)["change"] for _ in range(2)] == ["cancelled", "none"]
    assert (here.doors(), ask(here.federation, f"GET {here.path()}", None)["kind"]) == ([], "not_found")


def test_the_owner_reads_no_private_field_and_an_edit_keeps_them(here: Dock) -> None:
    booked = here.book("08:00", private={"rate": 2300})
    here.put("10:00", "2", private={"rate": 2301}, second_door=True)
    here.federation.ask("b1", f"PATCH /v1/appointments/{booked}", {"details": {"driver": "Sam"}})
    own = here.federation.ask("b1", f"GET /v1/appointments?day={DAY}&load={quote(here.name + '/7')}")["appointments"]
    assert [(each["private"], each.get("stop")) for each in own] == [({"rate": 2300}, None), ({"rate": 2301}, "2")]
    here.book("12:00", "b0", private={"rate": 2302})
    seen = visits(here.federation, here.name)
    assert [(each["load"], each.keys() & {"private", "stop"}) for each in seen] == [(f"{here.name}/7", set())] * 3


def test_every_view_agrees_on_a_move_to_another_day_that_also_edits(here: Dock) -> None:
    height = here.put("08:00", private={"rate": 1})["height"]
    moved = here.put("08:00", start="2100-02-01T09:00:00-06:00", details={"note": "x" * 5000}, private={"rate": 2})["appointment"]
    own = f"/v1/appointments/{moved['id']}"
    assert here.federation.ask("b1", f"GET {own}") == here.federation.ask("b1", f"GET {own}/history")["revisions"][1]["appointment"] == moved
    assert here.federation.ask("b1", "GET /v1/appointments?day=2100-02-01")["appointments"] == [moved]
    [visit] = here.federation.ask("b0", f"GET /v1/facilities/{here.name}/appointments?day=2100-02-01")["appointments"]
    assert (visit["details"], visit["version"]) == (moved["details"], moved["version"])
    with running("appointment", "watch", "--json", "--from", str(height), "--dir", here.federation.folder, "--broker", "b1") as watch:
        assert json.loads(watch.stdout.readline())["appointment"] == moved


def test_a_stop_adopts_an_appointment_unless_it_cannot_tell_which(here: Dock) -> None:
    early, late = here.book("08:00"), here.book("14:00")
    refusal = here.put("10:00")["error"]
    assert early in refusal and late in refusal
    adopted = here.put("14:00", "2")
    assert (adopted["change"], adopted["adopted"], adopted["appointment"]["id"]) == ("none", True, late)
    moved = here.put("10:00")
    assert (moved["change"], moved["appointment"]["id"]) == ("moved", early)
    assert (here.put("12:00", "3")["change"], here.doors()) == ("booked", ["10:00", "12:00", "14:00"])


def test_an_eviction_and_a_mark_are_reported_and_not_undone(here: Dock) -> None:
    here.rule({"appointment": {"id": here.book("08:00")}}, "evicted")
    for _ in range(2):
        lost = here.put("08:00")
        assert (lost["result"], lost["appointment"]["state"], here.doors()) == ("taken", "evicted", [])
    here.rule(here.put("08:00", rebook=True), "evicted")
    assert (here.put("08:00")["result"], here.doors()) == ("taken", [])
    here.rule(here.put("09:00"), "arrived")
    same = here.put("09:00")
    assert (same["change"], same["appointment"]["state"], "arrived" in same["warnings"][0]) == ("none", "arrived", True)
    assert ("marked" in here.put("11:00", rebook=True)["error"], here.doors()) == (True, ["09:00"])


def test_a_lost_time_stays_lost_unless_a_dispatcher_has_booked_it_again(here: Dock) -> None:
    here.rule(here.put("08:00"), "evicted")
    assert [here.put("08:00", **more)["result"] for more in ({"minutes": 90}, {"door": "2"})] == ["taken"] * 2
    again = here.book("08:00", door="2")
    adopted = here.put("08:00")
    assert (adopted["result"], adopted["appointment"]["id"]) == ("booked", again)
    here.rule(adopted, "arrived")
    assert ("marked" in here.put("12:00", rebook=True)["error"], here.doors()) == (True, ["08:00"])


def test_a_no_shows_stop_can_have_no_other_visit_until_that_one_has_ended(federation: Federation, dock: str) -> None:
    hours = {day: ["00:00", "24:00"] for day in ["mon", "tue", "wed", "thu", "fri", "sat", "sun"]}
    federation.add_facility("b0", dock, time_zone="UTC", slot_minutes=60, hours=hours)
    here = Dock(federation, dock)
    booked = here.put("08:00", minutes=120)
    # Only an owner can give a visit the present slot, which must not end meanwhile.
    while (now := datetime.now(UTC)).minute == 59 and now.second > 30:
        sleep(1)
    visit = f"/v1/facilities/{dock}/appointments/{booked['appointment']['id']}"
    federation.ask("b0", f"POST {visit}/move", {"start": f"{now:%Y-%m-%dT%H}:00:00Z"})
    here.rule(booked, "no_show")
    assert ("once that has ended" in here.put("12:00", rebook=True)["error"], here.doors()) == (True, [])


def test_a_stop_that_changes_facility_stays_firm_and_takes_no_other_visit(here: Dock) -> None:
    other = here.name[:30] + "-2"
    here.federation.add_facility("b0", other)
    here.put("08:00")
    delivery = here.federation.book("b1", other, at("14:00"), f"{here.name}/7")
    assert delivery in here.put("09:00", facility=other)["error"]
    moved = here.put("09:00", facility=other, second_door=True, hold_seconds=60)
    assert (moved["appointment"]["state"], here.doors(), here.doors(other)) == ("booked", [], ["09:00", "14:00"])


def test_a_row_keeps_a_type_of_load_and_confirms_no_hold_that_it_doubts(federation: Federation, dock: str) -> None:
    federation.add_facility("b0", dock, load_types={"reefer": {"minutes": 60}})
    federation.book("b1", dock, at("08:00"), f"{dock}1", load_type="reefer")
    federation.book("b1", dock, at("10:00"), f"{dock}2", hold_seconds=600)
    typed, held = Dock(federation, dock).sync("1,1,8:00,9:00,New,Sam,1", "2,1,10:00,11:00,On hold,Sam,1")
    assert (typed["appointment"]["load_type"], held["result"]) == ("reefer", "invalid")


def test_a_change_of_facility_is_all_or_nothing_and_keeps_an_approval(here: Dock) -> None:
    other = here.name[:30] + "-2"
    here.federation.add_facility("b0", other, doors=["1"], requires_approval=True)
    here.federation.book("b2", other, at("08:00"), "in the way")
    here.put("08:00", hold_seconds=600)
    assert here.put("08:00")["appointment"]["state"] == "booked"
    assert "give_up_approval" in here.put("10:00", facility=other)["error"]
    assert (here.put("08:00", facility=other, give_up_approval=True)["result"], here.doors()) == ("taken", ["08:00"])
    moved = here.put("10:00", facility=other, give_up_approval=True)
    assert (moved["change"], here.doors(), here.doors(other)) == ("booked", [], ["10:00"])
    here.federation.ask("b0", f"POST /v1/facilities/{other}/appointments/{moved['appointment']['id']}/state", {"state": "booked"})
    assert all("give_up_approval" in here.put("12:00", facility=facility)["error"] for facility in (other, here.name))
    assert here.put("10:00", facility=other, details={"driver": "Sam"})["appointment"]["state"] == "booked"


def test_a_request_that_is_repeated_under_its_key_moves_nothing_back(here: Dock) -> None:
    first = [here.put(clock, key=f"{here.name} {nth}") for nth, clock in enumerate(["08:00", "09:00", "09:00"])]
    here.put("11:00")
    for nth, clock in enumerate(["08:00", "09:00", "09:00"]):
        again = here.put(clock, key=f"{here.name} {nth}")
        assert (again["repeat"], again["change"], again["appointment"]) == (True, first[nth]["change"], first[nth]["appointment"])
        assert again["current"]["start"] == at("11:00")
    assert here.doors() == ["11:00"]


def test_requests_that_race_leave_a_stop_one_door(here: Dock) -> None:
    other = here.name[:30] + "-2"
    here.federation.add_facility("b0", other)
    with ThreadPoolExecutor(8) as threads:
        answers = list(threads.map(lambda nth: here.put(f"{8 + nth:02}:00", facility=[here.name, other][nth % 2]), range(8)))
    assert ({each["result"] for each in answers}, len(here.doors() + here.doors(other))) == ({"booked"}, 1)


def test_a_sheet_changes_what_its_dry_run_shows(federation: Federation, dock: str) -> None:
    federation.add_facility("b0", dock, doors=["1"])
    here = Dock(federation, dock)
    first = [f"{nth},DEL,{8 + nth}:00,{9 + nth}:00,New,Sam,2300" for nth in range(5)]
    assert changes(here.sync(*first)) == ["booked"] * 5
    # Each of the first three wants the time that the next gives up. The last load is left out.
    second = ["9,PU,8:00,9:00,,Al,1", "0,DEL,9:00,10:00,New,Sam,2300", "1,DEL,10:00,11:00,New,Sam,2300", "2,DEL,,,Cancelled,,"]
    second += ["3,DEL,11:00,12:00,Delivered,Sam,2500", "8,PU,12:00,13:00,,Al,1"]
    tried = here.sync(*second, dry_run=True)
    assert (changes(tried), len(here.doors())) == (["booked", "moved", "moved", "cancelled", "edited", "taken"], 5)
    assert tried[4]["differences"] == [{"field": "private.Rate", "from": "2300", "to": "2500"}]
    done = here.sync(*second)
    assert [(row.get("change"), row.get("differences")) for row in done] == [(row.get("change"), row.get("differences")) for row in tried]
    assert (changes(here.sync(*second)), here.doors()) == (["none"] * 5 + ["taken"], ["08:00", "09:00", "10:00", "11:00", "12:00"])
    assert "2300" not in json.dumps([each["details"] | each.get("private", {}) for each in visits(federation, dock)])


def test_only_a_row_that_plainly_says_so_cancels(here: Dock) -> None:
    here.sync("1,DEL,8:00,9:00,New,Sam,1")
    for status in ["Cancel requested", "Not cancelled", "Rejected"]:
        assert changes(here.sync(f"1,DEL,8:00,9:00,{status},Sam,1")) == ["invalid"]
    invoice = here.export("1,DEL,8:00,9:00,Void,Sam,1").replace("Status", "Invoice Status")
    assert changes(batch(here.federation, invoice, sync=True, **MAPPING)["rows"]) == ["invalid"]
    assert changes(here.sync("1,DEL,8:00,9:00,Void,Sam,1", "1,del,10:00,11:00,New,Sam,1")) == ["invalid"] * 2
    for heading, status in [("Cancel Requested", ""), ("Cancel Code", ""), ("Cancelled", "Booked")]:
        flagged = here.export(f"1,DEL,8:00,9:00,{status},Sam,1,1").replace(HEADER, f"{HEADER},{heading}")
        assert changes(batch(here.federation, flagged, sync=True, **MAPPING)["rows"]) == ["invalid"]
    assert here.doors() == ["08:00"]


def test_a_sheet_adopts_what_a_plain_import_booked_and_keeps_a_dispatchers_note(here: Dock) -> None:
    rows = ["1,PU,8:00,9:00,,Sam,1", "1,DEL,14:00,15:00,,Sam,1"]
    early, late = (row["appointment"]["id"] for row in batch(here.federation, here.export(*rows), **MAPPING)["rows"])
    here.federation.ask("b1", f"PATCH /v1/appointments/{late}", {"details": {"Driver": "Sam", "gate": "4"}})
    assert changes(here.sync("1,DEL,15:00,16:00,,Al,1", "1,X,16:00,17:00,,Al,1", rows[0], dry_run=True)) == ["invalid", "invalid", "none"]
    synced = here.sync("1,DEL,15:00,16:00,,Al,1", rows[0])
    assert [(row["change"], row["appointment"]["id"]) for row in synced] == [("moved", late), ("none", early)]
    assert synced[0]["appointment"]["details"] == {"Driver": "Al", "gate": "4"}
    shouting = here.export("1,DEL,15:00,16:00,,Al,1").replace(HEADER, HEADER.upper())
    assert changes(batch(here.federation, shouting, sync=True, **MAPPING)["rows"]) == ["none"]


def test_rows_share_transactions_under_a_daily_limit(federation: Federation, dock: str) -> None:
    federation.add_facility("b0", dock, limit_per_day=12)
    rows = Dock(federation, dock).sync(*(f"{nth},1,{8 + nth % 7}:00,{9 + nth % 7}:00,,Sam,{nth}" for nth in range(14)))
    assert changes(rows) == ["booked"] * 12 + ["invalid"] * 2
    assert [row["appointment"] for row in rows[:12]] == [federation.ask("b1", f"GET /v1/loads/{dock}{nth}/stops/1")["appointment"] for nth in range(12)]


def test_a_workbook_says_the_same_as_its_csv_by_a_saved_mapping(here: Dock, tmp_path: Path) -> None:
    (text := tmp_path / "export.csv").write_text(here.export("1,PU,9:00 AM,10:30 AM,New,Sam,2300.5"))
    refused = command(here.federation, "appointment", "import", text, "--sync", *(f"--column={field}={name}" for field, name in MAPPING["columns"].items()))
    assert (refused.returncode, "--date-order" in refused.stdout) == (1, True), refused.stderr
    (mapping := tmp_path / "mapping.json").write_text(json.dumps(MAPPING))
    assert command(here.federation, "appointment", "import", text, "--sync", "--mapping", mapping).returncode == 0
    workbook = openpyxl.Workbook()
    for row in [["Monday's loads"], [], HEADER.split(","), [f"{here.name}1", "PU", here.name, date(2100, 1, 4), time(9), time(10, 30), "New", "Sam", 2300.5]]:
        workbook.active.append(row)
    workbook.save(file := tmp_path / "export.xlsx")
    done = command(here.federation, "appointment", "import", file, "--sync", "--mapping", mapping)
    assert [(row["row"], row["change"]) for row in csv.DictReader(io.StringIO(done.stdout))] == [("4", "none")], done.stderr
    workbook.create_sheet("Tuesday")["A1"] = "more"
    workbook.save(file)
    assert '"Tuesday"' in command(here.federation, "appointment", "import", file, "--sync", "--mapping", mapping).stderr


def test_a_workbook_that_would_fill_memory_is_refused(federation: Federation) -> None:
    sparse, packed, workbook = io.BytesIO(), io.BytesIO(), openpyxl.Workbook()
    workbook.active["A1"] = workbook.active["XFD1048576"] = "x"
    workbook.save(sparse)
    with zipfile.ZipFile(packed, "w", zipfile.ZIP_DEFLATED) as parts:
        parts.writestr("xl/sharedStrings.xml", bytes(129 << 20))
    for file, words in [(sparse.getvalue(), "at most 20000 rows"), (packed.getvalue(), "unpacks to over"), (b"load,stop", "cannot be read")]:
        assert words in ask(federation, "POST /v1/appointment-batches", {"xlsx": base64.b64encode(file).decode()})["error"]


def test_a_sheet_that_contradicts_its_stated_order_of_dates_changes_nothing(here: Dock) -> None:
    rows = ["1,PU,9:00,10:00,New,Sam,1", "2,PU,11:00,12:00,New,Sam,1"]
    here.sync(*rows)
    day_first = here.export(*rows).replace("01/04/2100", "04/01/2100", 1).replace("01/04/2100", "13/01/2100")
    for sync in (True, False):
        assert "stated order" in batch(here.federation, day_first, sync=sync, **MAPPING).get("error", "")
    # A slip that fits no order says nothing of the other rows.
    slip = here.export(*rows).replace("01/04/2100", "02/30/2100", 1)
    assert changes(batch(here.federation, slip, sync=True, **MAPPING)["rows"]) == ["invalid", "none"]
