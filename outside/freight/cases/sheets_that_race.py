#!/usr/bin/env python3
"""P301: two gateways of one broker sync different sheets of the same stops at once, and one is often killed meanwhile.
No stop may ever have two doors, or lose the one that it had. A sheet that is then synced alone must leave just what it says."""

import itertools
import random
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from scene import PLAN, scene

STOPS, ROUNDS, FACILITIES = 60, 10, ("F", "G")
rng, wrong, results = random.Random(), list[str](), Counter[str]()


def sheet(loads: list[str]) -> dict:
    rows = [f"{rng.choice(FACILITIES)},2100-01-04 {rng.randrange(6, 18):02}:00,60,{load},1" for load in loads]
    return {"csv": "\n".join(["facility,start,minutes,load,stop", *rows]), "sync": True}


def found(peer: Any, query: str = "") -> list[dict]:
    status, answer = peer.call("GET", f"/v1/appointments?from=2100-01-01&limit=5000{query}")
    assert status == 200 and not answer["next"], answer
    return answer["appointments"]


with scene() as (owner, first, second), ThreadPoolExecutor(16) as pool:
    for facility in FACILITIES:
        assert owner.call("PUT", f"/v1/facilities/{facility}", PLAN | {"doors": list(map(str, range(1, 41)))})[0] == 200
    booked: set[str] = set()
    for turn in range(ROUNDS):
        loads = [f"L{nth}" for nth in range(STOPS + 10 * turn)][-STOPS:]  # Some are new to both.
        calls = [pool.submit(peer.call, "POST", "/v1/appointment-batches", sheet(loads), timeout=120) for peer in (first, second)]
        if turn % 2:
            time.sleep(rng.uniform(0.2, 1.5))
            (victim := rng.choice([first, second])).kill()
            victim.start()
            victim.wait_until_well()
        for status, answer in (call.result() for call in calls):
            rows = answer["rows"] if status == 200 else []
            results.update([row["result"] for row in rows] or ["sheets with no answer"])
            booked |= {load for load, row in zip(loads, rows) if row["result"] in ("booked", "already")}
        doors = Counter(each["load"] for each in found(rng.choice([first, second])))
        wrong += [f"{load} has {doors[load]} doors after round {turn}" for load in booked | doors.keys() if doors[load] != 1]

    for nth in range(70):  # so that nothing is still on its way
        first.call("POST", "/v1/transactions", {"writes": {"trailer/tick": str(nth)}})
    last = sheet(sorted(booked))
    assert {row["result"] for row in first.call("POST", "/v1/appointment-batches", last, timeout=120)[1]["rows"]} <= {"booked", "already"}
    shown = [f"{each['facility']},{each['start'][:16].replace('T', ' ')},60,{each['load']},{each['stop']}" for each in found(second) if each["load"] in booked]
    wrong += ["the last sheet is not what stands"] * (sorted(shown) != sorted(last["csv"].splitlines()[1:]))

    held = defaultdict(list)  # a load -> the heights from which and until which each of its appointments had a door
    for revisions in pool.map(lambda each: second.call("GET", f"/v1/appointments/{each['id']}/history")[1]["revisions"], found(second, "&cancelled=true")):
        ended = revisions[-1]["height"] if revisions[-1]["appointment"]["state"] == "cancelled" else None
        held[revisions[0]["appointment"]["load"]].append((revisions[0]["height"], ended))
    wrong += [f"{load} had {spans}" for load, spans in held.items() if any(one[1] != other[0] for one, other in itertools.pairwise(sorted(spans, key=lambda span: span[0])))]
    print(dict(results), f"{sum(map(len, held.values()))} appointments of {len(held)} stops", *wrong[:10], sep="\n")
sys.exit(bool(wrong))
