#!/usr/bin/env python3
"""An owner cheats under version 1, where it can, and the federation is upgraded. Usage: old_cheats.py OLD_PROGRAM PROGRAM

The door that went twice must then be disputed, no hidden pallet may be sold again, and an old request key must keep its answer.
"""

import json
import sys
import tempfile
from collections.abc import Callable

sys.dont_write_bytecode = True
from federation import Federation, Peer

PLAN = {"name": "Dock", "time_zone": "UTC", "slot_minutes": 30, "doors": ["1"], "hours": {"mon": ["06:00", "18:00"]}}
RUN, RUN_KEY = "/v1/trailers/T/2100-01-04", "space/2100-01-04/t"
wrong: list[str] = []


def expect(what: str, found: object, wanted: object) -> None:
    print("held:" if found == wanted else f"BROKEN, with {found}:", what, flush=True)
    wrong.extend([what] * (found != wanted))


def book(peer: Peer, start: str, minutes: int) -> dict:
    return peer.call("POST", "/v1/appointments", {"facility": "F", "start": f"2100-01-04T{start}:00Z", "minutes": minutes, "load": start})[1]


def forge(peer: Peer, key: str, change: Callable) -> str | None:
    value = json.loads(peer.call("GET", f"/v1/keys/{key}")[1]["value"])
    change(value)
    return peer.call("POST", "/v1/transactions", {"writes": {key: json.dumps(value)}})[1].get("result")


def look(peer: Peer, id: str) -> dict:
    return peer.call("GET", f"/v1/appointments/{id}")[1]


def has_receipt(peer: Peer, id: str) -> bool:
    peer.federation.attempt("appointment", "receipt", id, "receipt", "--dir", peer.name)
    is_verified = peer.federation.attempt("verify", "receipt", "--genesis", "p0/genesis").returncode == 0
    (peer.federation.dir / "receipt").unlink(missing_ok=True)
    return is_verified


with tempfile.TemporaryDirectory() as folder, Federation(sys.argv[1], f"{folder}/f", 4, 4, 23000, epoch_blocks=12) as federation:
    owner, holder, accomplice, other = federation.peers
    owner.call("PUT", "/v1/facilities/F", PLAN)
    first = book(holder, "08:00", 60)["appointment"]["id"]
    assert forge(owner, "facility/f/plan", lambda value: value["plan"].update(slot_minutes=5)) == "done"
    second = book(accomplice, "08:05", 10)["appointment"]["id"]

    owner.call("PUT", RUN, {"pallets": 10})
    given_back = holder.call("POST", f"{RUN}/space", {"pallets": 2, "load": "given back"})[1]["space"]["id"]
    resized = owner.call("PUT", RUN, {"pallets": 20}, key="resize")[1]
    holder.call("DELETE", f"{RUN}/space/{given_back}")
    assert holder.call("POST", f"{RUN}/space", {"pallets": 20, "load": "hidden"})[1]["result"] == "booked"
    assert forge(owner, RUN_KEY, lambda value: value.update(positions=list(range(21, 41)))) == "done"

    federation.replace_program(sys.argv[2])
    federation.switch()

    expect("both holders are told", [bool(look(holder, first)["stranded"]), bool(look(accomplice, second)["stranded"])], [True, True])
    expect("neither gets a receipt", [has_receipt(holder, first), has_receipt(accomplice, second)], [False, False])
    expect("no minute between the old cells is free", {book(other, f"08:{minute:02}", 5)["result"] for minute in range(0, 60, 5)}, {"taken"})
    expect("the forger can forge no more", forge(owner, "facility/f/plan", lambda value: value["plan"].update(slot_minutes=15)) == "done", False)
    expect("one can leave", accomplice.call("DELETE", f"/v1/appointments/{second}")[1]["result"], "done")
    expect("the other then stands", (look(holder, first)["stranded"], book(other, "08:05", 5)["result"]), (None, "taken"))
    expect("hidden pallets are shown", [(each["load"], each["pallets"]) for each in owner.call("GET", RUN)[1]["bookings"]], [("hidden", 20)])
    expect("and are not sold again", other.call("POST", f"{RUN}/space", {"pallets": 1, "load": "again"})[1]["result"], "taken")
    expect("an old resize keeps its answer", owner.call("PUT", RUN, {"pallets": 20}, key="resize")[1]["bookings"], resized["bookings"])
sys.exit(bool(wrong))
