"""What the repeat or the refusal of a trip or a run says. b0 owns each dock and trailer, and b1 books."""

import pytest
from conftest import KnownIssue, known_issue
from test_sheets import DAY, EIGHT, ask


def stop(dock):
    return {"facility": dock, "start": EIGHT, "minutes": 60, "load": "L1"}


def test_a_repeated_trip_says_what_became_of_each_part(federation, dock):
    federation.add_facility("b0", dock)
    federation.ask("b0", f"PUT /v1/trailers/trip/{DAY}", {"pallets": 10})
    trip = {"appointments": [stop(dock)], "space": {"trailer": "trip", "day": DAY, "pallets": 4}}
    (first,) = ask(federation, "POST /v1/trips", trip, dock)["appointments"]
    closure = {"close": [{"start": EIGHT, "end": f"{DAY}T12:00:00-06:00"}]}
    federation.ask("b0", f"PATCH /v1/facilities/{dock}?strand=true", closure)
    federation.ask("b0", f"DELETE /v1/trailers/trip/{DAY}/holders/b1")
    message = ask(federation, "POST /v1/trips", trip, dock)["message"]
    assert f"{first['id']} is now stranded" in message and "has since lost all of its pallets" in message, message


def test_a_repeated_change_of_a_run_shows_pallets_that_were_evicted_since(federation, dock):
    run, key = f"/v1/trailers/resized/{DAY}", {"Idempotency-Key": dock}
    federation.ask("b0", f"PUT {run}", {"pallets": 10})
    federation.ask("b1", f"POST {run}/space", {"pallets": 8, "load": "L1"})
    first = federation.ask("b0", f"PUT {run}", {"pallets": 12}, key)
    federation.ask("b0", f"DELETE {run}/holders/b1")
    assert (first["free"], federation.ask("b0", f"PUT {run}", {"pallets": 12}, key)) == (4, first)


@pytest.mark.xfail(strict=True, raises=KnownIssue)
def test_a_trip_that_a_bar_denies_names_its_stop(federation, dock):
    federation.add_facility("b0", dock)
    federation.add_facility("b2", barring := "barring")
    federation.ask("b2", "PUT /v1/barred/b1")
    answer = ask(federation, "POST /v1/trips", {"appointments": [stop(dock), stop(barring)]})
    assert answer["result"] == "denied"
    with known_issue():
        assert "appointment 2" in answer["message"]
