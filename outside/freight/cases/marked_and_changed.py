#!/usr/bin/env python3
"""A marked visit gets other claims: its holder extends it, its owner moves it, or a mark frees its time and is taken back.
The facility's day must still show its mark, and a bulk eviction must spare all of it (P145)."""

import sys
import time
from datetime import UTC, datetime
from typing import Any

from scene import BOOKING, PLAN, scene

ALWAYS = {day: ["00:00", "24:00"] for day in ("mon", "tue", "wed", "thu", "fri", "sat", "sun")}
ARRIVED, COMPLETED, NO_SHOW = ({"state": state} for state in ("arrived", "completed", "no_show"))
# Each step is a mark, a holder's `longer`, or an owner's move. A start is in minutes from the present slot, and each visit is booked at 20.
STORIES: dict[str, list[dict]] = {
    "extended by its holder": [ARRIVED, {"longer": 45}],
    "extended by its owner": [ARRIVED, {"minutes": 45}],
    "sent to another door": [ARRIVED, {"door": "2"}],
    "sent to another time": [ARRIVED, {"start": 90}],
    "completed by mistake": [ARRIVED, COMPLETED, ARRIVED],
    "called forward, and completed": [{"start": 0, "minutes": 50}, ARRIVED, COMPLETED],
    "called forward, and a no-show": [{"start": 0, "minutes": 50}, NO_SHOW],
    "called forward, and completed by mistake": [{"start": 0, "minutes": 50}, COMPLETED, ARRIVED],
}

wrong = []
with scene() as (owner, holder, _):

    def ask(peer: Any, method: str, path: str, body: dict | None = None) -> dict:
        status, answer = peer.call(method, path, body)
        assert status == 200 and answer.get("result", "done") in ("done", "booked", "partial"), (path, answer)
        return answer

    def in_minutes(minutes: int) -> str:
        return datetime.fromtimestamp(slot + 60 * minutes, UTC).isoformat()

    zone = f"Etc/GMT{datetime.now(UTC).hour - 12:+}"  # It is about noon there.
    for nth, (story, steps) in enumerate(STORIES.items()):
        time.sleep(15 if time.time() % 300 > 285 else 0)
        slot, path = time.time() // 300 * 300, f"/v1/facilities/G{nth}"
        ask(owner, "PUT", path, PLAN | {"time_zone": zone, "slot_minutes": 5, "hours": ALWAYS})
        id = ask(holder, "POST", "/v1/appointments", BOOKING | {"facility": f"G{nth}", "start": in_minutes(20), "minutes": 30})["appointment"]["id"]
        for step in steps:
            if "longer" in step:
                ask(holder, "POST", f"/v1/appointments/{id}/move", {"start": in_minutes(20), "minutes": step["longer"]})
            else:
                start = {"start": in_minutes(step["start"])} if "start" in step else {}
                ask(owner, "POST", f"{path}/appointments/{id}/{'state' if 'state' in step else 'move'}", step | start)
        before = ask(holder, "GET", f"/v1/appointments/{id}")
        shown = [each["state"] for each in ask(owner, "GET", f"{path}/day?day={before['start'][:10]}")["holdings"]]
        ask(owner, "POST", f"{path}/evictions", {"broker": holder.broker})
        after = ask(holder, "GET", f"/v1/appointments/{id}")
        print(f"{story}: it is {before['state']} for {before['minutes']} minutes, the day shows {shown}, and evict-all leaves it {after['state']} for {after['minutes']}")
        wrong += [story] * (shown != [before["state"]] or after["version"] != before["version"])
print("wrong:", wrong)
sys.exit(bool(wrong))
