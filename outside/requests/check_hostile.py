"""Checks what hostile.py recorded. That no peer ran out of memory or stopped the log is for the other checks."""

from check_log import RUN, need, of
from federation import Json


def place(it: Json) -> Json:
    return it["id"], it["door"], it["start"], it["state"]


for e in of("beside"):
    need(e["trouble"] != "TimeoutError", "P24/returns", e, e["path"])
    need(e["status"] != 500, "P24/internal error", e, e["error"])
if RUN["flags"].get("memory_mb"):
    need(any(e["status"] == 200 and "batches" in e["path"] for e in of("beside")), "P24/no large input was served")
if RUN["flags"].get("rogue"):
    (yard,), booked = of("yard"), [place(e["appointment"]) for e in of("guest")]
    need(booked and any(e["is_saved"] for e in of("rogue")), "P24/the guest or the rogue saved nothing")
    need(len({it[1:3] for it in booked}) == len(booked), "P1/beside a rogue")
    for name in ("own", "visitors"):
        shown = set(map(place, yard[name]))
        for it in booked:
            need(it in shown, "P2/beside a rogue", yard, name, it)
    kept = [it for it in yard["visitors"] if it["holder"] == yard["rogue"] and it["state"] in ("booked", "held")]
    need(yard["is_cleared"] and not kept, "P145/hoard", yard, kept[:3])
