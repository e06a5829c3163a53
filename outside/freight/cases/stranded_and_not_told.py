#!/usr/bin/env python3
"""P111: bookings commit while an edit with `strand` is on its way, and the owner's gateway dies once the edit is saved. Every holder must still be told."""

import sys
import threading
import time

from scene import BOOKING, PLAN, scene  # It puts `wires` on the path.

# isort: split
import wires

wires.LAG_SECONDS = 0.3

with scene() as (holder, _, owner):
    plan = PLAN | {"doors": ["1-200"]}
    assert owner.call("PUT", "/v1/facilities/G", plan)[0] == 200
    owner.kill()
    owner.federation.patience = 60
    owner.configure(), owner.start(), owner.wait_until_well(), owner.wire(wires.LAG)
    closed = plan | {"name": "Closed", "hours": {"mon": ["12:00", "18:00"]}}
    threading.Thread(target=owner.call, args=("PUT", "/v1/facilities/G?strand=true", closed, "close")).start()
    ids: list[str] = []
    while (answer := holder.call("POST", "/v1/appointments", BOOKING | {"facility": "G", "load": f"L{len(ids)}"})[1]).get("result") == "booked":
        ids.append(answer["appointment"]["id"])
    owner.kill()
    assert ids and holder.call("GET", "/v1/facilities/G")[1]["name"] == "Closed"
    owner.wire(wires.WHOLE), owner.start(), owner.wait_until_well()
    time.sleep(10)
    shown = [holder.call("GET", f"/v1/appointments/{id}")[1] for id in ids]
    assert all(each["stranded"] for each in shown), "a look-up must hold an appointment to the plan"
    untold = [each for each in shown if each["change"] != "stranded"]
    print(f"{len(untold)} of {len(ids)} stranded appointments have no revision that says so, and so reach no feed and no webhook")
    assert owner.call("PUT", "/v1/facilities/G?strand=true", closed, "close")[0] == 200
    assert all(holder.call("GET", f"/v1/appointments/{id}")[1]["change"] == "stranded" for id in ids), "a repeat of the edit must tell them"
sys.exit(bool(untold))
