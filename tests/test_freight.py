"""The Python package's freight, against a real federation. Its README covers the everyday calls."""

import pickle
from datetime import date, datetime, timezone
from zoneinfo import ZoneInfo

import harborline
import pytest

DAY = date(2100, 1, 4)
PLAN = {"time_zone": "UTC", "doors": ["A"], "hours": {"mon": ["06:00", "09:00"]}}


def at(hour):
    return datetime(2100, 1, 4, hour, tzinfo=timezone.utc)


@pytest.fixture(scope="module")
def brokers(federation):
    return [harborline.connect(federation.folder / peer["name"]) for peer in federation.peers]


def test_each_refusal_has_its_exception(brokers):
    owner, acme = (broker.freight for broker in brokers[:2])
    owner.put_facility("F", **PLAN)
    booked = acme.book("F", at(8), 60, "L1")
    for kind, call in [
        (harborline.Taken, lambda: owner.book("f", at(8), 30, "L2")),
        (harborline.Invalid, lambda: acme.book("F", at(8).replace(tzinfo=None), 30, "L2")),
        (harborline.Invalid, lambda: acme.book("F", at(9), 30, "L2")),
        (harborline.Invalid, lambda: acme.book("F", at(6), -30, "L2")),
        (harborline.NotFound, lambda: owner.cancel(booked.id)),
        (harborline.Denied, lambda: acme.put_facility("F", **PLAN)),
        (harborline.Refused, lambda: owner.put_facility("F", **PLAN, closures=[{"start": DAY, "end": DAY}])),
    ]:
        with pytest.raises(kind) as raised:
            call()
        assert pickle.loads(pickle.dumps(raised.value)).saved is False
    closed = owner.put_facility("F", **PLAN, closures=[{"start": at(8), "end": at(9)}], strand=True)
    assert [(each.id, each.holder, each.start) for each in closed.stranded] == [(booked.id, "b1", at(8))]
    assert [each.load for each in owner.day("F", DAY)] == ["L1"]
    assert [each.start for each in owner.free("F", DAY, 120)] == [at(6)]
    assert owner.facility("f").owner == owner.facilities()[0].owner == "b0"


def test_a_feed_goes_on_from_its_place_and_a_receipt_verifies(federation, brokers, tmp_path):
    acme = brokers[2].freight
    acme.put_facility("G", **PLAN)
    feed = acme.changes(after=brokers[2].place())
    with pytest.raises(TimeoutError):
        feed.next(timeout=0.3)
    booked = acme.book("G", at(6), 30, "L3", details={"seals": [1, 2]})
    assert [change.appointment for change in feed.next()] == [booked]
    acme.cancel(booked.id)
    for after in [feed.place, feed.height]:
        assert [change.appointment for change in next(acme.changes(after=after))] == [acme.appointment(booked.id)]

    (tmp_path / "receipt").write_bytes(acme.receipt(booked.id, height=acme.history(booked.id)[0].height))
    verified = federation.run("verify", tmp_path / "receipt", "--genesis", federation.folder / "genesis")
    assert 'So b2 held door "A" at "G" from 2100-01-04T06:00:00+00:00 for 30 minutes' in verified


def test_an_edit_is_refused_if_what_it_replaces_has_changed(brokers):
    owner = brokers[0].freight
    for put in [lambda **how: owner.put_facility("edited", **PLAN, **how), lambda **how: owner.put_trailer("edited", DAY, 9, **how)]:
        first = put(replaces="none")
        assert put(replaces=first.version).version > first.version
        for stale in ["none", first.version]:
            with pytest.raises(harborline.Refused):
                put(replaces=stale)
    booked = owner.book("edited", at(6), 30, "L1")
    owner.move(booked.id, at(7), replaces=booked.sequence)
    with pytest.raises(harborline.Refused):
        owner.move(booked.id, at(8), replaces=booked.sequence)
    with pytest.raises(harborline.Refused):
        owner.cancel(booked.id, replaces=booked.version)
    moved = owner.move(booked.id, at(8), replaces=owner.appointment(booked.id).version)
    owner.cancel(booked.id, replaces=moved.version)


def test_a_read_that_names_a_height_goes_on_in_a_stall(federation, brokers):
    acme = brokers[0].freight
    acme.put_facility("S", **PLAN)
    booked = acme.book("S", at(6), 30, "L9")
    since = acme.at_least(brokers[0].height())
    with federation.pausing(2, 3):
        assert since.appointment(booked.id) == booked
        assert [each.load for each in since.day("S", DAY)] == ["L9"]


def test_a_repeat_says_so_and_what_has_become_of_its_booking(brokers):
    acme = brokers[1].freight
    acme.put_facility("R", **PLAN, closures=[{"start": at(6), "end": at(7)}])
    with pytest.raises(harborline.Refused, match="would drop"):
        acme.put_facility("R", **PLAN)
    first = acme.book("R", at(8), 30, "L1", request_key="repeated")
    found = acme.book("r", at(8), 30, "L1")
    assert (found, found.repeat, found.current, first.repeat) == (first, True, None, False)
    acme.cancel(first.id)
    again = acme.book("r", "2100-01-04T02:00:00-06:00", 30, "L1", request_key="repeated")
    assert (again, again.repeat, again.current) == (first, True, acme.appointment(first.id))
    assert again.current.state == "cancelled"


def test_a_dispatcher_holds_edits_and_books_trips_and_batches(brokers, dock):
    owner, acme = (broker.freight for broker in brokers[:2])
    owner.put_facility(dock, **PLAN, load_types={"dry": {"minutes": 30}})
    held = acme.book(dock, at(5), None, "D1", load_type="dry", latest_start=at(8), hold_seconds=600)
    assert (held.state, held.start, held.minutes) == ("held", at(6), 30)
    assert held.lapses_at > datetime.now(timezone.utc)
    acme.confirm(held.id)
    acme.edit(held.id, load="D2")
    assert [(each.id, each.state) for each in acme.appointments(load="d2")] == [(held.id, "booked")]
    assert owner.change_facility(dock, doors=["A", "B"]).load_types["dry"]["minutes"] == 30
    with pytest.warns(UserWarning, match=held.id):
        acme.book(dock, at(6), 30, "D2", warn=True)

    owner.put_trailer(dock, DAY, 4)
    stop = {"facility": dock, "start": at(7), "minutes": 60, "load": "D3"}
    with pytest.raises(harborline.Taken):
        acme.book_trip([stop], space={"trailer": dock, "day": DAY, "pallets": 5})
    trip = acme.book_trip([stop], space={"trailer": dock, "day": DAY, "pallets": 4})
    assert (trip.appointments[0].start, trip.space.load) == (at(7), "D3")
    steps = []
    rows = acme.book_batch([stop], weeks=2, progress=lambda *step: steps.append(step))
    assert ([(row.result, row.appointment.start.day) for row in rows], steps) == ([("already", 4), ("booked", 11)], [(2, 2)])
    sheet = f"facility,start,minutes,load\n{dock},{DAY} 8:00,60,D4\n"
    assert [(row.row, row.result) for row in acme.book_batch(sheet, dry_run=True)] == [(2, "free")]


def test_the_search_for_warnings_after_a_booking_cannot_fail_for_want_of_a_proof(brokers, dock):
    owner, acme = brokers[3].freight, brokers[1].freight
    owner.put_facility(dock, **PLAN)
    booked = acme._core.appointment(acme.book(dock, at(6), 60, "W1").id)
    assert acme.at_least(10**9, fresh=True)._core.warnings(booked) == []


def test_a_trip_takes_none_for_minutes_and_a_search_says_why_nothing_is_free(brokers, dock) -> None:
    owner, acme = brokers[3].freight, brokers[2].freight
    owner.put_facility(dock, **PLAN, limit_per_day=1, load_types={"dry": {"minutes": 60}})
    acme.book_trip([{"facility": dock, "start": at(8), "minutes": None, "load": "L", "load_type": "dry"}])
    assert "reached the limit" in acme.free(dock, DAY).refusal
    assert owner.free(dock, DAY).refusal is None


def test_an_owner_marks_evicts_bars_and_reports(brokers, dock):
    owner, acme = brokers[3].freight, brokers[1].freight
    assert owner.put_facility(dock, **PLAN, limit_per_day=2).limit_per_day == 2
    gate = owner.dock(dock)
    feed = gate.changes(after=brokers[3].place())
    came = acme.book(dock, at(6), 60, "V1")
    assert [(each.appointment.holder, each.appointment.load) for each in feed.next()] == [("b1", "V1")]
    hoarded = acme.book(dock, at(7), 60, "V2")
    with pytest.raises(harborline.Refused):
        acme.book(dock, at(8), 60, "V3")
    gate.set_state(gate.visits(load="V1")[0].id, "arrived")
    assert gate.visit(came.id).arrived_at is not None
    owner.bar("b1")
    eviction = gate.evict_all("b1", reason="No load")
    assert (owner.barred(), eviction.evicted, eviction.remaining) == (["b1"], 1, 0)
    assert (eviction.result, type(eviction)(evicted=1, remaining=2).result) == ("done", "partial")
    assert acme.appointment(hoarded.id).reason == "No load"
    for denied in [lambda: acme.book(dock, at(8), 60, "V3"), lambda: acme.dock(dock).visits(DAY)]:
        with pytest.raises(harborline.Denied):
            denied()
    owner.unbar("b1")
    assert [(each.broker, each.arrived, each.evictions) for each in gate.report(DAY, DAY)] == [("b1", 1, 1)]
    assert gate.report_csv(DAY, DAY).splitlines()[1] == "b1,2,1,0,0,0,0,1,,"


def test_a_time_that_its_zone_skips_is_refused(brokers):
    acme = brokers[0].freight
    acme.put_facility("NIGHT", time_zone="America/Chicago", doors=["A"], hours={"sun": ["00:00", "24:00"]})
    for fold in (0, 1):
        start = datetime(2100, 3, 14, 2, 30, tzinfo=ZoneInfo("America/Chicago"), fold=fold)
        with pytest.raises(harborline.Invalid, match="clocks skip"):
            acme.book("NIGHT", start, 30, "L1")


def test_a_sheet_shares_only_the_columns_that_are_named(brokers):
    owner, acme = (broker.freight for broker in brokers[:2])
    owner.put_facility("Shared", **PLAN)
    sheet = f"facility,day,start,minutes,load,Rate,Driver\nShared,{DAY},8:00,30,L1,2300,Sam"
    with pytest.warns(UserWarning, match="left out: Rate, Driver"):
        acme.book_batch(sheet, dry_run=True)
    assert acme.book_batch(sheet, share=["driver"]).left_out == ["Rate"]
    assert [each.details for each in owner.day("Shared", DAY)] == [{"Driver": "Sam"}]
    later = sheet.replace("8:00", "8:30")
    results = [acme.book_batch(later, share=[], second_door=is_asked)[0].result for is_asked in (False, True)]
    assert results == ["invalid", "booked"]


def test_a_replayed_refusal_says_that_it_is_one(brokers):
    owner, acme = (broker.freight for broker in brokers[:2])
    for repeat in (False, True):
        with pytest.raises(harborline.NotFound) as raised:
            acme.book("Later", at(8), 60, "L1", request_key="too early")
        assert (raised.value.repeat, "new request key" in str(raised.value)) == (repeat, repeat)
        owner.put_facility("Later", **PLAN)


def test_a_stop_is_kept_in_step(brokers: list[harborline.Broker]) -> None:
    owner, acme = (broker.freight for broker in brokers[:2])
    owner.put_facility("Stops", **PLAN)
    booked = acme.put_stop("S1", "pickup", "Stops", at(6), 60, private={"rate": 2300})
    assert (booked.change, acme.stop("s1", "PICKUP").private) == ("booked", {"rate": 2300})
    sheet = f"Order,stop,facility,day,start,minutes\nS1,pickup,Stops,{DAY:%m/%d/%Y},7:00,60"
    [moved] = acme.book_batch(sheet, sync=True, columns={"load": "Order"}, date_order="mdy")
    assert (moved.change, [each.field for each in moved.differences]) == ("moved", ["start"])
    owner.dock("Stops").set_state(moved.appointment.id, "evicted")
    with pytest.raises(harborline.Taken, match="rebook"):
        acme.put_stop("S1", "pickup", "Stops", at(7), 60)
    for is_repeat in (False, True):
        with pytest.raises(harborline.Taken) as taken:
            acme.put_stop("S1", "pickup", "Stops", at(7), 60, request_key="evicted stop")
        assert taken.value.repeat is is_repeat
    assert acme.put_stop("S1", "pickup", "Stops", at(7), 60, rebook=True).change == "booked"
    assert acme.cancel_stop("S1", "pickup").appointment.state == "cancelled"
    with pytest.raises(harborline.NotFound):
        acme.stop("S1", "pickup")
