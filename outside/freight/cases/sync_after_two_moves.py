#!/usr/bin/env python3
"""A stop's request is sent again after the appointment has changed in ways that the firm's record has not yet heard of.
It must undo no move by the owner, and must name the owner for just those changes (P302)."""

import sys
import time
from datetime import UTC, datetime

from scene import ALL_DAY, ask, scene, set_clocks

# Who places the visit, its start in minutes from the present slot, and its length. Each stop begins at 5 for 30, and has begun by the first step.
STORIES = {
    "moved, followed by the record, and moved again": [("owner", 100, 30), ("record", 100, 30), ("owner", 200, 30)],
    "extended by the record, and moved": [("record", 5, 45), ("owner", 300, 45)],
    "extended by a dispatcher": [("dispatcher", 5, 45)],
}

wrong = []
with scene() as (owner, holder, _):
    time.sleep(30 if time.time() % 300 > 270 else 0)
    slot = time.time() // 300 * 300

    def place(start: int, minutes: int) -> dict:
        return {"start": datetime.fromtimestamp(slot + 60 * start, UTC).isoformat(), "minutes": minutes}

    ask(owner, "PUT", "/v1/facilities/G", ALL_DAY | {"doors": list("123")})
    stops, first = [f"/v1/loads/L{nth}/stops/DEL" for nth in range(len(STORIES))], {"facility": "G"} | place(5, 30)
    ids = [ask(holder, "PUT", stop, first)["appointment"]["id"] for stop in stops]
    set_clocks(owner.federation, 10 * 60)
    for (story, steps), stop, id in zip(STORIES.items(), stops, ids):
        record = first
        for who, start, minutes in steps:
            if who == "record":
                record = record | place(start, minutes)
                ask(holder, "PUT", stop, record)
            elif who == "owner":
                ask(owner, "POST", f"/v1/facilities/G/appointments/{id}/move", place(start, minutes))
            else:
                ask(holder, "POST", f"/v1/appointments/{id}/move", place(start, minutes))
        before, (status, answer) = ask(holder, "GET", stop), holder.call("PUT", stop, record)
        print(f"{story}: {status} {answer.get('message') or answer}")
        names_owner = any("owner" in warning for warning in answer.get("warnings", []))
        wrong += [story] * (answer.get("change") != "none" or ask(holder, "GET", stop)["appointment"] != before["appointment"] or names_owner != (who == "owner"))
print("wrong:", wrong)
sys.exit(bool(wrong))
