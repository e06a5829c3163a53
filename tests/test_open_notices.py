"""An open bug of the list from which the console takes its notices."""

import time
from datetime import UTC, datetime

import pytest
from conftest import KnownIssue, known_issue


@pytest.mark.xfail(strict=True, raises=KnownIssue)
def test_an_owners_move_of_an_arrived_truck_is_among_the_unasked_changes(federation):
    hours = {day: ["00:00", "24:00"] for day in ["mon", "tue", "wed", "thu", "fri", "sat", "sun"]}
    federation.add_facility("b3", "YARD", time_zone="UTC", hours=hours)
    start = datetime.fromtimestamp((time.time() // 1800 + 2) * 1800, UTC).isoformat()
    id = federation.book("b1", "YARD", start, "L1", 30, door="1")
    federation.ask("b3", f"POST /v1/facilities/YARD/appointments/{id}/state", {"state": "arrived"})
    federation.ask("b3", f"POST /v1/facilities/YARD/appointments/{id}/move", {"door": "2"})
    now = federation.ask("b1", f"GET /v1/appointments/{id}")
    assert (now["state"], now["door"], now["moved_by_owner"]) == ("arrived", "2", True)
    listed = federation.ask("b1", "GET /v1/stranded-appointments?unasked=true")["appointments"]
    with known_issue():
        assert [each["id"] for each in listed] == [id]
