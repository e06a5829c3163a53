#!/usr/bin/env python3
"""A gate marks a truck as arrived while the office evicts all of its broker's appointments. Both may not succeed."""

import sys
from concurrent.futures import ThreadPoolExecutor

from scene import BOOKING, PLAN, scene

is_broken = False
with scene() as (visitor, office, gate), ThreadPoolExecutor() as pool:
    for nth in range(12):
        path = f"/v1/facilities/G{nth}"
        assert office.call("PUT", path, PLAN)[0] == 200
        id = visitor.call("POST", "/v1/appointments", BOOKING | {"facility": f"G{nth}"})[1]["appointment"]["id"]
        marking = pool.submit(gate.call, "POST", f"{path}/appointments/{id}/state", {"state": "arrived"})
        office.call("POST", f"{path}/evictions", {"broker": visitor.broker})
        marking.result()
        revisions = visitor.call("GET", f"/v1/appointments/{id}/history")[1]["revisions"]
        states = [each["appointment"]["state"] for each in revisions]
        print(*states)
        is_broken |= states == ["booked", "arrived", "evicted"]
sys.exit(is_broken)
