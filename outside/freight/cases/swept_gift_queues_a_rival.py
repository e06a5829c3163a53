#!/usr/bin/env python3
"""An owner moves a visit to a door and away again, and a rival books that door. A bulk eviction of the first visitor then sweeps that day.
The rival's history must stay as it was (P198)."""

import sys
from typing import Any

from scene import BOOKING, scene


def ask(peer: Any, method: str, path: str, body: dict | None = None) -> dict:
    status, answer = peer.call(method, path, body)
    assert status == 200 and answer.get("result", "done") in ("done", "booked"), (path, answer)
    return answer


with scene() as (owner, holder, _):
    rival, place = owner.federation.peers[2], {"start": "2100-01-11T08:00:00Z", "door": "1"}
    id = ask(holder, "POST", "/v1/appointments", BOOKING)["appointment"]["id"]
    for to in (place, {"start": "2100-01-18T08:00:00Z"}):
        ask(owner, "POST", f"/v1/facilities/F/appointments/{id}/move", to)
    id = ask(rival, "POST", "/v1/appointments", BOOKING | place)["appointment"]["id"]
    ask(rival, "POST", f"/v1/appointments/{id}/move", {"start": "2100-01-11T10:00:00Z"})
    ask(holder, "POST", "/v1/appointments", BOOKING | {"start": "2100-01-11T12:00:00Z", "load": "L2"})
    before = ask(rival, "GET", f"/v1/appointments/{id}/history")["revisions"]
    ask(owner, "POST", "/v1/facilities/F/evictions", {"broker": holder.broker})
    after = ask(rival, "GET", f"/v1/appointments/{id}/history")["revisions"]
    print("The rival's states were", *(each["appointment"]["state"] for each in before), "and are", *(each["appointment"]["state"] for each in after))
sys.exit([each["appointment"] for each in before] != [each["appointment"] for each in after])
