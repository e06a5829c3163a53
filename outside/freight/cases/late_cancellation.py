#!/usr/bin/env python3
"""P113: time that is given up once it has begun is listed for its holder and the owner, and for no one else. It waits up to five minutes for a slot to begin."""

import sys
import time
from datetime import UTC, datetime

from scene import BOOKING, PLAN, scene, show

with scene() as (owner, holder, _):
    rival = owner.federation.peers[2]
    always = {day: ["00:00", "24:00"] for day in ("mon", "tue", "wed", "thu", "fri", "sat", "sun")}
    assert owner.call("PUT", "/v1/facilities/F", PLAN | {"slot_minutes": 5, "hours": always})[0] == 200
    start = datetime.fromtimestamp((time.time() + 315) // 300 * 300, UTC)
    book = lambda load: show("b0 books", holder.call("POST", "/v1/appointments", BOOKING | {"start": start.isoformat(), "minutes": 5, "load": load}))
    early, late = (book(load)[1]["appointment"]["id"] for load in ("early", "late"))
    assert show("it cancels one at once", holder.call("DELETE", f"/v1/appointments/{early}"))[1]["result"] == "done"
    time.sleep(start.timestamp() + 5 - time.time())
    assert show("and one that has begun", holder.call("DELETE", f"/v1/appointments/{late}"))[1]["result"] == "done"
    days = [peer.call("GET", f"/v1/facilities/F/day?day={start.date()}")[1] for peer in (owner, holder, rival)]
    listed = [[each["id"] for each in day["late_cancellations"]] for day in days]
    print("the owner, the holder and a rival are shown", listed)
sys.exit(listed != [[late], [late], []] or any(day["holdings"] for day in days))
