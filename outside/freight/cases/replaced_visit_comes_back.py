#!/usr/bin/env python3
"""A mark frees all of a visit's first claim. The visit ends, its stop gets another appointment, and the owner takes the mark back.
Neither firm may then move the old visit, or the stop would have two doors (P301)."""

import sys
import time
from datetime import UTC, datetime

from scene import ALL_DAY, ask, scene, set_clocks, show

# What the owner does to a visit that is booked for 20 minutes after the present slot. A start is in minutes from that slot.
STORIES: dict[str, list[dict]] = {
    "completed early": [{"state": "completed"}],
    "called forward and missed": [{"start": 0, "minutes": 50}, {"state": "no_show"}],
}

wrong = []
with scene() as (owner, holder, _):
    time.sleep(30 if time.time() % 300 > 270 else 0)
    slot, paths = time.time() // 300 * 300, []

    def in_minutes(minutes: int) -> str:
        return datetime.fromtimestamp(slot + 60 * minutes, UTC).isoformat()

    def put_stop(nth: int, start: int) -> str:
        body = {"facility": "G", "start": in_minutes(start), "minutes": 30, "rebook": True}
        return ask(holder, "PUT", f"/v1/loads/L{nth}/stops/DEL", body)["appointment"]["id"]

    ask(owner, "PUT", "/v1/facilities/G", ALL_DAY | {"doors": list("1234")})
    ids = [put_stop(nth, 20) for nth in range(len(STORIES))]
    for id, steps in zip(ids, STORIES.values()):
        paths.append(f"/v1/facilities/G/appointments/{id}")
        for step in steps:
            body = step | ({"start": in_minutes(step["start"])} if "start" in step else {})
            ask(owner, "POST", f"{paths[-1]}/{'state' if 'state' in step else 'move'}", body)
    set_clocks(owner.federation, 70 * 60)
    for nth, (story, id, path) in enumerate(zip(STORIES, ids, paths)):
        assert put_stop(nth, 400) != id
        show(f"{story}, the mark is taken back", owner.call("POST", f"{path}/state", {"state": "booked"}))
        show("the owner moves it", owner.call("POST", f"{path}/move", {"start": in_minutes(500)}))
        show("the holder moves it", holder.call("POST", f"/v1/appointments/{id}/move", {"start": in_minutes(600)}))
        listed = ask(holder, "GET", f"/v1/appointments?load=L{nth}")["appointments"]
        to_come = [each["start"] for each in listed if each["start"] > in_minutes(70)]
        print("the stop has doors at", *to_come)
        wrong += [story] * (len(to_come) != 1)
print("wrong:", wrong)
sys.exit(bool(wrong))
