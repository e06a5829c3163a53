"""The programs of brokers and owners, each on a thread of its own."""

import datetime
import random
import time
from typing import Any
from urllib.parse import quote
from zoneinfo import ZoneInfo

from federation import Json, day
from recorder import (
    BROKERS,
    FIRST,
    MIDNIGHT,
    OWNERS,
    PLANS,
    RUNS,
    A,
    again,
    call,
    ended,
    f,
    gateways,
    is_open,
    mine,
    note,
    serial,
    stop,
    write,
)


def iso(seconds: float) -> str:
    return datetime.datetime.fromtimestamp(seconds, datetime.UTC).isoformat()


COUNTERS = ["dock/c/a", "dock/c/b", "dock/d/c"]
NAMES = ["a", "ab", "ab0", "b", "b~", "c", "é", "z"]
CELLS = [f"{folder}/{name}" for folder in ("dock/v", "dock/w") for name in NAMES]


def plain(number: int, broker: str) -> None:
    r = random.Random(f"{A.seed} plain {number}")
    seen: dict[Any, Any] = {}
    while not stop.wait(r.uniform(0, 0.1)):
        x, peer = r.random(), r.choice(gateways[broker])
        if x < 0.4:
            keys = r.choice([COUNTERS[:1], COUNTERS[1:], COUNTERS[:0:-1], [f"@{broker}/n"], [f"@{broker}/n"]])
            write(
                r,
                broker,
                "add",
                "POST",
                "/v1/additions",
                {"add": {k: r.choice([1, 2, 3, 5, -4, -9]) for k in keys}},
                scope="dispatch",
            )
        elif x < 0.55:
            key = r.choice(CELLS)
            c = call(peer, "get", "GET", "/v1/keys/" + quote(key))
            if c["status"] == 200:
                seen[key] = c["answer"]["version"]
        elif x < 0.8:
            conditions = {
                k: seen.get(k) if r.random() < 0.8 else None
                for k in r.sample(list(seen)[-2:] + r.sample(CELLS, 1), 1) + r.sample(CELLS, r.random() < 0.2)
            }
            writes = {
                k: None if r.random() < 0.3 else f"v{next(serial)}"
                for k in r.sample(list(conditions) + r.sample(CELLS, 1), 1)
            }
            writes[f"@{broker}/tags/{next(serial)}"] = "x"
            write(
                r,
                broker,
                "if",
                "POST",
                "/v1/transactions",
                {"if": conditions, "writes": writes} if r.random() < 0.9 else {"writes": writes},
                scope="dispatch",
            )
            for k in conditions:
                if r.random() < 0.7:
                    seen.pop(k, 0)
        elif x < 0.9:
            bounds = {k: r.choice(NAMES) for k in ("prefix", "start", "end") if r.random() < 0.4}
            path = "/v1/folders/dock/v/?" + "&".join(f"{k}={quote(v)}" for k, v in bounds.items())
            tip = call(peer, "range", "GET", path, bounds=bounds)["answer"].get("height")
            if tip and r.random() < 0.6:  # In pages, at an earlier height
                at, after, limit = max(1, tip - r.randrange(56)), None, r.randint(1, 3)
                call(peer, "get", "GET", f"/v1/keys/{quote(r.choice(CELLS))}?height={at}", exactly=at)
                while after := call(
                    peer,
                    "range",
                    "GET",
                    f"{path}&height={at}&limit={limit}" + (f"&after={quote(after)}" if after else ""),
                    bounds=bounds,
                    exactly=at,
                    after=after,
                )["answer"].get("next"):
                    pass
        elif again[broker]:
            r.choice(again[broker])()


def ask(r: random.Random, facility: str | None = None) -> Json:
    facility = facility or r.choice(list(PLANS))
    slot = PLANS[facility]["slot_minutes"] * 60
    if slot == 300:  # It is booked for the next few minutes, so requests lapse and appointments begin.
        start = (int(time.time()) // slot + r.choice([1, 1, 1, 2, 3, 4, 5, 6])) * slot
    else:  # Round midnight UTC
        start = MIDNIGHT + r.randrange(2) * 86400 + r.randrange(-7, 7) * slot
    it = {
        "facility": facility,
        "start": iso(start),
        "minutes": slot // 60 * r.randint(1, 3),
        "load": f"L{next(serial)}",
    }
    if r.random() < 0.3:
        it["door"] = r.choice(PLANS[facility]["doors"])
    if r.random() < 0.3:
        it["latest_start"] = iso(start + r.randint(1, 6) * slot)
    if r.random() < 0.45 and not PLANS[facility].get("requires_approval"):
        it["hold_seconds"] = r.choice([1, 2, 3, 5, 10, 20])
    return it


def dispatcher(number: int, broker: str) -> None:
    r = random.Random(f"{A.seed} freight {number}")
    own = mine[broker]
    sheets: list[Any] = []
    spaces: list[Any] = []
    where = [name for name in PLANS if not (name == "gone" and broker == OWNERS[name])]
    asked = lambda: ask(r, r.choice(where))
    while not stop.wait(r.uniform(0, 0.15)):
        x, peer, c = r.random(), r.choice(gateways[broker]), None
        D: Json = {"scope": "dispatch"}
        it: Json = r.choice(own[-r.choice([2, 6, 30]) :]) if own else None
        base: Json = it and f"/v1/appointments/{it['id']}"
        if x < 0.2 or not it:
            c = write(r, broker, "book", "POST", "/v1/appointments", asked(), retry=True, **D)
        elif x < 0.25:
            trip: Json = {"appointments": [asked() for _ in range(r.randint(1, 3))]}
            if r.random() < 0.4:
                trip["appointments"].append(trip["appointments"][0] | {"load": f"L{next(serial)}"})
            if r.random() < 0.5:
                trip["space"] = {
                    "trailer": r.choice(list(RUNS)),
                    "day": day(3),
                    "pallets": r.randint(1, 4),
                    "load": f"L{next(serial)}",
                }
            c = write(r, broker, "trip", "POST", "/v1/trips", trip, retry=r.random() < 0.3, **D)
            if c["answer"].get("space"):
                spaces.append((trip["space"]["trailer"], c["answer"]["space"]["id"]))
        elif x < 0.32:
            if not sheets or r.random() < 0.2:
                facility = r.choice(where)
                sheets.append({"appointments": [ask(r, facility) for _ in range(r.randint(2, 4))]})
            c = write(
                r, broker, "batch", "POST", "/v1/appointment-batches", r.choice(sheets[-2:]), keyed=0.4, retry=True, **D
            )
        elif x < 0.45:
            to = {
                k: v
                for k, v in ask(r, it["facility"]).items()
                if k in ("start", "door") or k == "minutes" and r.random() < 0.5
            }
            if r.random() < 0.4:
                to["start"] = iso(
                    datetime.datetime.fromisoformat(it["start"]).timestamp()
                    + r.randint(-1, 1) * 60 * PLANS[it["facility"]]["slot_minutes"]
                )
            to |= ({"replaces": it["version"]} if r.random() < 0.3 else {}) | (
                {"give_up_approval": True} if r.random() < 0.6 else {}
            )
            c = write(r, broker, "move", "POST", base + "/move", to, id=it["id"], **D)
        elif x < 0.56:
            it = r.choice(own)
            c = write(r, broker, "cancel", "DELETE", f"/v1/appointments/{it['id']}", id=it["id"], **D)
            if not is_open(c) and len(own) > 8:
                own[:] = [each for each in own if each["id"] != it["id"]] or own
        elif x < 0.61:
            c = write(r, broker, "confirm", "POST", base + "/confirm", id=it["id"], **D)
        elif x < 0.65:
            c = write(r, broker, "edit", "PATCH", base, {"load": f"E{next(serial)}"}, id=it["id"], **D)
        elif x < 0.69:
            trailer = r.choice(list(RUNS))
            c = write(
                r,
                broker,
                "space",
                "POST",
                f"/v1/trailers/{trailer}/{day(3)}/space",
                {"pallets": r.randint(1, 5), "load": f"L{next(serial)}"},
                retry=r.random() < 0.3,
                trailer=trailer,
                **D,
            )
        elif x < 0.76:
            trailer = r.choice(list(RUNS))
            run = call(peer, "run", "GET", f"/v1/trailers/{trailer}/{day(3)}", trailer=trailer)["answer"]
            for space in [s for s in run.get("bookings", []) if s["holder"] == broker][:2]:
                write(
                    r,
                    broker,
                    "unspace",
                    "DELETE",
                    f"/v1/trailers/{trailer}/{day(3)}/space/{space['id']}",
                    id=space["id"],
                    trailer=trailer,
                    **D,
                )
        elif x < 0.92:
            facility, date = it["facility"], it["start"][:10]
            op, path = r.choice(
                [
                    ("day", f"/v1/facilities/{facility}/day?day={date}"),
                    ("free", f"/v1/facilities/{facility}/free?day={date}"),
                    ("one", base),
                    ("story", base + "/history"),
                    ("list", f"/v1/appointments?day={date}"),
                    ("list", f"/v1/appointments?day={date}&cancelled=true"),
                    ("search", f"/v1/appointments?load={it['load']}"),
                    ("stranded", "/v1/stranded-appointments"),
                ]
            )
            call(peer, op, "GET", path, facility=facility, date=date, id=it["id"], load=it["load"], **D)
        elif x < 0.93:
            wish: Json = r.choice(
                [
                    ("POST", f"/v1/facilities/{it['facility']}/appointments/{it['id']}/state", {"state": "arrived"}),
                    ("PATCH", f"/v1/facilities/{it['facility']}", {"name": "x"}),
                    ("PUT", "/v1/barred/b1"),
                ]
            )
            call(peer, "forbidden", *wish, **D)
        elif again[broker]:
            r.choice(again[broker])()
        if c:
            a = c["answer"]
            own.extend(
                filter(
                    None,
                    [
                        a.get("appointment"),
                        *a.get("appointments", []),
                        *[row.get("appointment") for row in a.get("rows", [])],
                    ],
                )
            )


def owner(facility: str) -> None:
    r, broker, base = random.Random(f"{A.seed} owner {facility}"), OWNERS[facility], f"/v1/facilities/{facility}"
    while not stop.wait(r.uniform(0, 0.5)):
        date = (
            datetime.datetime.fromisoformat(ask(r, facility)["start"])
            .astimezone(ZoneInfo(PLANS[facility]["time_zone"]))
            .date()
            .isoformat()
        )
        peer = r.choice(gateways[broker])
        visits = call(
            peer, "visits", "GET", f"{base}/appointments?day={date}", scope="gate", facility=facility, date=date
        )["answer"].get("appointments", [])
        visits = [it for it in visits if it["state"] not in ("evicted", "lapsed")]
        for it in r.sample(visits, min(3, len(visits))):
            state = (
                "booked"
                if it["state"] in ("requested", "arrived", "completed", "no_show") and r.random() < 0.6
                else r.choice(["arrived", "completed", "no_show", "evicted", "evicted", "evicted"])
            )
            path = f"{base}/appointments/{it['id']}/state"
            if state in ("booked", "evicted") and r.random() < 0.1:
                call(peer, "forbidden", "POST", path, {"state": state}, scope="gate")
            write(
                r,
                broker,
                "rule",
                "POST",
                path,
                {"state": state} | ({"reason": f"R{next(serial)}"} if r.random() < 0.5 else {}),
                id=it["id"],
                scope=None if state in ("booked", "evicted") else "gate",
            )
        x = r.random()
        if x < 0.1:
            write(
                r,
                broker,
                "sweep",
                "POST",
                base + "/evictions",
                {"broker": r.choice(BROKERS), "reason": f"R{next(serial)}"},
                facility=facility,
            )
        elif x < 0.3:
            call(peer, "report", "GET", f"{base}/report?from={date}", facility=facility, date=date)


def follow(broker: str, name: str, path: str) -> None:
    r, place = random.Random(f"{A.seed} {name}"), FIRST
    while not ended.is_set():
        peer, until = r.choice(gateways[broker]), time.time() + r.uniform(5, 40)
        for kind, at, data in f.events(peer, f"{path}from={place}"):
            if kind == "changes":
                note("event", stream=name, peer=peer.name, after=place, id=at, data=data)
                place = at
            if time.time() > until or ended.is_set():
                break
        time.sleep(0.3)
