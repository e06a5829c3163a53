#!/usr/bin/env python3
"""A gateway is cut off before its first call of freight's, and before its first write under a request key. Several of each come at once.
None may wait out the patience of those before it."""

from common import booking, federation, in_parallel, verdict

PATIENCE = 30

with federation(8, 4, "--keepers", 3) as f:
    there = f.gateways("b0")[1]
    f.separate("cut", [there])
    appointment = {"facility": "F", "start": "2100-01-04T08:00:00Z", "minutes": 60, "load": "L1"}
    requests: list[tuple] = [("/v1/appointments?day=2100-01-04",), ("/v1/appointments", appointment)] * 2
    requests += [("/v1/appointments", appointment, f"load-{nth}") for nth in range(4)]
    requests += [("/v1/bookings", booking("load", f"held/door{nth}/0800"), f"order-{nth}") for nth in range(4)]
    waits = [round(call["at"] - call["began"]) for call in in_parallel(lambda request: f.call(there, *request), requests, len(requests))]
    print("The answers took", *waits, "s.")
    verdict(max(waits) > 2.5 * PATIENCE, "P24: every call returns")
