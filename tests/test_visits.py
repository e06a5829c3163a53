"""The Python package's calls for a visit in motion, against a real federation. b0 owns each dock, and b1 books."""

import csv
import io
from datetime import UTC, date, datetime, timedelta

import harborline
import pytest
from conftest import Federation
from harborline.freight import Freight

DAY = date(2100, 1, 4)
PLAN = {"time_zone": "UTC", "doors": ["A", "B"], "hours": {"mon": ["06:00", "18:00"]}}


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
