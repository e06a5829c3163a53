#!/usr/bin/env python3
"""A move gives up no approval unasked: not one that it races, nor a booking from before the facility required any."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from scene import BOOKING, PLAN, scene

LATER = {"start": "2100-01-04T10:00:00Z"}
MOVED_FIRST = (200, ["requested", "requested", "booked"])
APPROVED_FIRST = (409, ["requested", "booked"])

is_broken = False
with scene() as (owner, visitor, _), ThreadPoolExecutor() as pool:
    for nth in range(13):
        path, is_race = f"/v1/facilities/G{nth}", nth > 0
        assert owner.call("PUT", path, PLAN | {"requires_approval": is_race})[0] == 200
        id = visitor.call("POST", "/v1/appointments", BOOKING | {"facility": f"G{nth}"})[1]["appointment"]["id"]
        if is_race:
            ruling = pool.submit(owner.call, "POST", f"{path}/appointments/{id}/state", {"state": "booked"})
            time.sleep(0.02 * (nth - 1))
        else:
            ruling = pool.submit(owner.call, "PATCH", path, {"requires_approval": True})
            ruling.result()
        status, _ = visitor.call("POST", f"/v1/appointments/{id}/move", LATER)
        assert ruling.result()[0] == 200
        revisions = visitor.call("GET", f"/v1/appointments/{id}/history")[1]["revisions"]
        states = [each["appointment"]["state"] for each in revisions]
        print(status, *states)
        is_broken |= (status, states) not in ([MOVED_FIRST, APPROVED_FIRST] if is_race else [(409, ["booked"])])
sys.exit(is_broken)
