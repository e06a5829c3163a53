"""The Python package's calls for a visit in motion, against a real federation. b0 owns each dock, and b1 books."""

import csv
import io
import json
from datetime import UTC, date, datetime, timedelta
from pathlib import Path

import harborline
import pytest
from conftest import Federation
from harborline.freight import Freight

DAY = date(2100, 1, 4)
PLAN = {"time_zone": "UTC", "doors": ["A", "B"], "hours": {"mon": ["06:00", "18:00"]}}
ALWAYS = {day: ["00:00", "24:00"] for day in ["mon", "tue", "wed", "thu", "fri", "sat", "sun"]}


def at(hour: int) -> datetime:
    return datetime(2100, 1, 4, hour, tzinfo=UTC)


@pytest.fixture(scope="module")
def firms(federation: Federation) -> list[Freight]:
    return [harborline.connect(federation.folder / peer["name"]).freight for peer in federation.peers[:2]]


def test_an_owner_moves_a_visit_and_counts_what_waits(firms: list[Freight]) -> None:
    owner, acme = firms
    owner.put_facility("moves", **PLAN, requires_approval=True)
    dock, asked = owner.dock("moves"), acme.book("moves", at(8), 60, "L1", door="A")
    owner.book("moves", at(12), 60, "L2", door="B")
    assert (asked.state, dock.waiting()) == ("requested", 1)

    moved = dock.move(asked.id, at(10), door="B", minutes=90, reason="Snow", request_key="snow")
    assert (moved.id, moved.start, moved.door, moved.minutes, moved.state) == (asked.id, at(10), "B", 90, "booked")
    assert dock.move(asked.id, at(10), door="B", minutes=90, reason="Snow", request_key="snow").version == moved.version
    with pytest.raises(harborline.Taken):
        dock.move(asked.id, at(12), door="B")
    with pytest.raises(harborline.Refused):
        dock.move(asked.id, minutes=60, replaces=asked.version)
    own = acme.appointment(asked.id)
    assert (own.version, own.moved_by_owner, own.reason, dock.waiting()) == (moved.version, True, "Snow", 0)


def test_marks_state_their_times_and_both_firms_get_the_same_detention(firms: list[Freight]) -> None:
    owner, acme = firms
    owner.put_facility("marks", **PLAN)
    dock, booked = owner.dock("marks"), acme.book("marks", at(8), 60, "L3")
    left = datetime.now(UTC).replace(microsecond=0) - timedelta(minutes=10)
    came = left - timedelta(minutes=45)
    dock.set_state(booked.id, "arrived", at=came)
    dock.set_state(booked.id, "completed", at=left)
    own = acme.appointment(booked.id)
    assert (own.state, own.arrived_at, own.completed_at) == ("completed", came, left)
    assert own.arrival_marked_at and own.completion_marked_at and left < own.arrival_marked_at <= own.completion_marked_at

    files = [dock.visits_csv(DAY, DAY), acme.visits_csv(DAY, DAY, free_minutes=0)]
    [owners], [holders] = ([line for line in csv.DictReader(io.StringIO(file)) if line["id"] == booked.id] for file in files)
    assert owners == holders
    assert (owners["holder"], owners["late_minutes"], owners["dwell_minutes"]) == ("b1", "0", "45")


def test_a_truck_that_is_moved_as_it_waits_stays_due_and_its_history_has_each_time(firms: list[Freight]) -> None:
    owner, acme = firms
    owner.put_facility("due", time_zone="UTC", doors=["A"], hours=ALWAYS)
    now = datetime.now(UTC)
    start = now.replace(minute=0, second=0, microsecond=0) + timedelta(hours=2)
    dock, booked = owner.dock("due"), acme.book("due", start, 60, "L4")
    dock.set_state(booked.id, "arrived")
    dock.move(booked.id, start + timedelta(hours=1))
    revisions = acme.history(booked.id)
    assert (revisions[-1].appointment.state, revisions[-1].appointment.due_at) == ("arrived", start)
    times = [each.time for each in revisions]
    assert times == sorted(times) and all(abs(each - now) < timedelta(hours=1) for each in times)


def test_a_plans_directions_are_read_by_any_broker_and_outlast_an_edit(firms: list[Freight]) -> None:
    owner, acme = firms
    owner.put_facility("directions", **PLAN, address="2100 Laraway Rd", contact="815 555 0100")
    owner.change_facility("directions", instructions="East gate")
    plan = acme.facility("directions")
    assert (plan.address, plan.contact, plan.instructions) == ("2100 Laraway Rd", "815 555 0100", "East gate")


def test_the_command_line_counts_requests_and_a_receipt_shows_a_stated_time(federation: Federation, firms: list[Freight], tmp_path: Path) -> None:
    owner, acme = firms
    owner.put_facility("receipts", **PLAN, requires_approval=True)
    id = acme.book("receipts", at(8), 60, "L5").id
    assert json.loads(federation.run("facility", "waiting", "receipts", "--broker", "b0", "--json"))["waiting"] == 1
    federation.run("facility", "move", "receipts", id, "--door", "B", "--broker", "b0")
    came = datetime.now(UTC) - timedelta(hours=3)
    federation.run("facility", "mark", "receipts", id, "arrived", "--at", f"{came:%FT%H:%M}:00Z", "--broker", "b0")
    (receipt := tmp_path / "receipt").write_bytes(acme.receipt(id))
    said = federation.run("verify", receipt, "--genesis", federation.folder / "p2/genesis")
    assert all(f"{each:%FT%H:%M}" in said for each in (came, acme.appointment(id).arrival_marked_at))


def test_a_holders_extension_takes_only_free_time_and_obeys_approval_and_hours(firms: list[Freight]) -> None:
    owner, acme = firms
    owner.put_facility("long", time_zone="UTC", doors=["A"], hours=ALWAYS, slot_minutes=60)
    dock, id = owner.dock("long"), acme.book("long", at(8), 60, "L6").id

    def call_forward() -> datetime:
        return dock.move(id, datetime.now(UTC).replace(minute=0, second=0, microsecond=0), minutes=120).start

    try:
        start = call_forward()
    except harborline.Invalid:  # The hour has just ended.
        start = call_forward()
    dock.set_state(id, "arrived")
    assert acme.move(id, start, minutes=180).minutes == 180
    rivals = owner.book("long", start + timedelta(hours=3), 60, "L7")
    with pytest.raises(harborline.Taken):
        acme.move(id, start, minutes=240)
    owner.cancel(rivals.id)
    owner.change_facility("long", close=[{"start": start + timedelta(hours=4), "end": start + timedelta(hours=5)}])
    with pytest.raises(harborline.NotSaved, match="closed"):
        acme.move(id, start, minutes=300)
    owner.change_facility("long", requires_approval=True)
    with pytest.raises(harborline.Refused, match="approv"):
        acme.move(id, start, minutes=240, give_up_approval=True)
    assert (dock.move(id, minutes=240).minutes, acme.appointment(id).state) == (240, "arrived")
