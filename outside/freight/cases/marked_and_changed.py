#!/usr/bin/env python3
"""A marked visit gets other claims: its holder extends it, its owner moves it, or a mark frees its time and is taken back.
The facility's day must show its last mark, and a bulk eviction must spare all of it just if it is still marked (P145)."""

import sys
import time
from datetime import UTC, datetime
from typing import Any

from scene import BOOKING, PLAN, scene

ALWAYS = {day: ["00:00", "24:00"] for day in ("mon", "tue", "wed", "thu", "fri", "sat", "sun")}
BOOKED, ARRIVED, COMPLETED, NO_SHOW = ({"state": state} for state in ("booked", "arrived", "completed", "no_show"))
# Each step is a mark, a move by the `holder`, or one by the owner. A start is in minutes from the present slot, and each visit is booked at 20.
STORIES: dict[str, list[dict]] = {
    "extended by its holder": [ARRIVED, {"holder": True, "start": 20, "minutes": 45}],
    "extended by its owner": [ARRIVED, {"minutes": 45}],
    "sent to another door": [ARRIVED, {"door": "2"}],
    "sent to another time": [ARRIVED, {"start": 90}],
    "completed by mistake": [ARRIVED, COMPLETED, ARRIVED],
    "called forward, and completed": [{"start": 0, "minutes": 50}, ARRIVED, COMPLETED],
    "called forward, and a no-show": [{"start": 0, "minutes": 50}, NO_SHOW],
    "called forward, and completed by mistake": [{"start": 0, "minutes": 50}, COMPLETED, ARRIVED],
    "unmarked, and left with only what it was given": [ARRIVED, {"minutes": 60}, BOOKED, {"holder": True, "start": 50, "minutes": 30}],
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
            body = step | ({"start": in_minutes(step["start"])} if "start" in step else {})
            if body.pop("holder", False):
                ask(holder, "POST", f"/v1/appointments/{id}/move", body)
            else:
                ask(owner, "POST", f"{path}/appointments/{id}/{'state' if 'state' in step else 'move'}", body)
        before = ask(holder, "GET", f"/v1/appointments/{id}")
        shown = [each["state"] for each in ask(owner, "GET", f"{path}/day?day={before['start'][:10]}")["holdings"]]
        ask(owner, "POST", f"{path}/evictions", {"broker": holder.broker})
        after = ask(holder, "GET", f"/v1/appointments/{id}")
        print(f"{story}: it is {before['state']} for {before['minutes']} minutes, the day shows {shown}, and evict-all leaves it {after['state']} for {after['minutes']}")
        is_right = after["state"] == "evicted" if before["state"] == "booked" else after["version"] == before["version"]
        wrong += [story] * (shown != [before["state"]] or not is_right)
print("wrong:", wrong)
sys.exit(bool(wrong))
