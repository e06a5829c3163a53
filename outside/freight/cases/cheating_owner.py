#!/usr/bin/env python3
"""P107, P108: an owner tries every plan and run that would free a rival's door or pallets, and a holder spoils its own records."""

import itertools
import sys

from scene import BOOKING, PLAN, book, scene, show

RUN, DAY = "/v1/trailers/T/2100-01-04", "/v1/facilities/F/day?day=2100-01-04"
DOORS = [["2", "1"], ["2"], ["9", "2"], ["9", "8", "1"], [" 1 "]]
CLOCKS = [("UTC", "06:00"), ("UTC", "06:05"), ("Asia/Kathmandu", "06:00")]

with scene() as (owner, holder, _):
    wrong: list[str] = []
    id = show("b0 books door 1", book(holder))[1]["appointment"]["id"]
    assert owner.call("PUT", RUN, {"pallets": 20})[0] == 200
    space = show("and 20 pallets", holder.call("POST", f"{RUN}/space", {"pallets": 20, "load": "P1"}, key="P1"))[1]["space"]["id"]

    def try_to_take(after: object) -> None:
        for start, minutes in [("08:00", 60), ("08:05", 5), ("08:30", 30), ("07:40", 40), ("08:55", 10)]:
            answer = owner.call("POST", "/v1/appointments", BOOKING | {"door": "1", "start": f"2100-01-04T{start}:00Z", "minutes": minutes})[1]
            wrong.extend([f"after {after}: {answer['message']}"] if answer.get("result") == "booked" else [])
        if owner.call("POST", f"{RUN}/space", {"pallets": 1, "load": "P2"})[1]["result"] == "booked":
            wrong.append(f"after {after}, a pallet was sold again")
        held = [(each["door"].strip(), each["minutes"], each["holder"], each["id"]) for each in owner.call("GET", DAY)[1]["holdings"]]
        sold = [(each["id"], each["pallets"]) for each in owner.call("GET", RUN)[1]["bookings"]]
        if (held, sold) != ([("1", 60, "b0", id)], [(space, 20)]):
            wrong.append(f"after {after}, the owner is shown {held} and {sold}")

    for doors, slot, (zone, opens) in itertools.product(DOORS, [5, 20, 30], CLOCKS):
        plan = PLAN | {"doors": doors, "slot_minutes": slot, "time_zone": zone, "hours": {"mon": [opens, "18:00"]}}
        status, answer = owner.call("PUT", "/v1/facilities/F?strand=true", plan)
        assert status == 200 or status == 422 and opens == "06:05", answer
        try_to_take(plan)
    assert owner.call("PUT", "/v1/facilities/F?strand=true", PLAN)[0] == 200
    for pallets in (0, 19, 40, 20):
        show(f"the owner offers {pallets} pallets", owner.call("PUT", RUN, {"pallets": pallets}))
    try_to_take("the run was resized")

    own_rows = [f"@b0/.requests/{each[:2]}/{each[2:]}" for each in (id, space)] + [f"@b0/.freight/pages/{id}"]
    for key, value in itertools.product(own_rows, ["rubbish", None]):
        show(f"b0 writes {value} over {key}", holder.call("POST", "/v1/transactions", {"writes": {key: value}}))
        try_to_take(f"b0 wrote {value} over {key}")
print(*wrong, sep="\n")
sys.exit(bool(wrong))
