#!/usr/bin/env python3
"""A gateway earns a waitlist at a steady load. The log then stalls, and four times as many calls come, so the list fills and overflows.
A refused booking must never be saved (P309), a confirmed one must be, and every call must have its answer within 30 s."""

import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from scene import BOOKING, PLAN, ask, is_refusal, scene

USUAL_RATE, DAYS = 30, [f"2100-01-{day:02}" for day in (4, 11, 18, 25)]
# Each spell's seconds, its calls as a multiple of the usual, and whether the log is stalled. The second stall outlasts a waitlist's patience.
SPELLS = [(20, 1, False), (4, 1, True), (4, 4, True), (25, 1, False), (4, 1, True), (10, 2, True), (3, 1, False)]

with scene(patience=30) as (owner, _, gateway), ThreadPoolExecutor(2000) as pool:
    ask(owner, "PUT", "/v1/facilities/G", PLAN | {"doors": [str(door) for door in range(1, 101)]})

    def book(nth: int) -> tuple[str, float, Any]:
        body = BOOKING | {"facility": "G", "start": f"{DAYS[nth % 4]}T{6 + nth // 4 % 12:02}:00:00Z", "load": f"L{nth}"}
        began, answer = time.monotonic(), gateway.call("POST", "/v1/appointments", body, key=body["load"] if nth % 3 == 0 else None)
        return f"L{nth}", time.monotonic() - began, answer

    calls: list = []
    for seconds, times, is_stalled in SPELLS:
        for peer in owner.federation.peers[2:4]:
            peer.pause() if is_stalled else peer.resume()
        began = time.monotonic()
        for nth in range(seconds * times * USUAL_RATE):
            time.sleep(max(0, began + nth / (times * USUAL_RATE) - time.monotonic()))
            calls.append(pool.submit(book, len(calls)))
    ended = [call.result() for call in calls]

    first = gateway.status()["height"]
    while ask(owner, "POST", "/v1/transactions", {"writes": {"trailer/tick": "0"}})["height"] < first + 70:
        pass  # Whatever was sent can no longer be saved after that.
    saved = [each for day in DAYS for each in ask(gateway, "GET", f"/v1/appointments?day={day}")["appointments"]]
    places, loads = Counter((each["door"], each["start"]) for each in saved), Counter(each["load"] for each in saved)
    result = lambda answer: answer[1].get("result") if answer[0] == 200 else answer[0]
    tally = Counter((result(answer), "late" if seconds > 2 else "prompt") for _, seconds, answer in ended)
    print(dict(tally), f"The slowest took {max(seconds for _, seconds, _ in ended):.0f} s.")
    wrong: list[tuple] = [(load, answer) for load, _, answer in ended if loads[load] > (not is_refusal(answer)) or result(answer) == "booked" and not loads[load]]
    wrong += [("a door twice", place) for place, count in places.items() if count > 1]
    wrong += [("no answer in time", load, seconds) for load, seconds, answer in ended if seconds > 35 or not answer[0]][:3]
    assert wrong or tally["booked", "late"] and any(is_refusal(answer) for *_, answer in ended), "no one waited, or no one was refused"
print("wrong:", wrong[:10])
sys.exit(bool(wrong))
