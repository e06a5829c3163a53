"""A differential check of gateways that lag. Usage: twins.py SEED ROUNDS CASES. It needs root, `nft`, and a network of its own.

Each case is a few random requests, made twice on separate facilities and folders. In one twin the last request goes through a gateway
that was cut off before the last but one. Since each request ends before the next begins, both twins must end alike. It prints those that
do not. Another door of the same wish is allowed by P110, so doors that no request named are not compared.
"""

import json
import random
import re
import signal
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from federation import ALWAYS, Federation, Json, day

signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def nft(script: Json) -> Json:
    return subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


nft(
    "table ip cuts {\nchain who { type filter hook output priority 0; tcp flags == syn ct mark set meta skgid map {20004:4,20005:5,20006:6}; }\nchain drops { type filter hook input priority 0; }\n}"
)
r, D = random.Random(sys.argv[1]), day(3)
TIMES = [f"{D}T22:00:00Z", f"{D}T23:00:00Z", f"{D}T23:30:00Z", f"{day(4)}T00:30:00Z"]


def some(**options: Json) -> Json:
    return {name: value for name, value in options.items() if r.random() < 0.3}


def ask() -> Json:
    return {"facility": "NAME", "start": r.choice(TIMES), "minutes": 60, "load": "NAME " + r.choice("ab")} | some(
        door=r.choice("12"), latest_start=TIMES[-1], hold_seconds=900
    )


def freight() -> Json:
    who = r.choice([1, 1, 1, 2])
    return r.choice(
        [
            (who, "POST", "/v1/appointments", ask()),
            (who, "POST", "/v1/appointments?warn=true", ask()),
            (who, "POST", "/v1/appointment-batches", {"appointments": [ask()]}),
            (
                who,
                "POST",
                "/v1/trips",
                {"appointments": [ask(), ask()]} | some(space={"trailer": "NAME", "day": D, "pallets": 2}),
            ),
            (
                1,
                "POST",
                "/v1/appointments/ID/move",
                {"start": r.choice(TIMES)}
                | some(door=r.choice("12"), minutes=30, replaces=r.randrange(2), give_up_approval=True),
            ),
            (1, "POST", "/v1/appointments/ID/move", {"start": r.choice(TIMES)}),
            (1, "DELETE", "/v1/appointments/ID" + r.choice(["", "", "?replaces=0", "?replaces=1"]), None),
            (1, "POST", "/v1/appointments/ID/confirm", None),
            (
                1,
                "PATCH",
                "/v1/appointments/ID",
                r.choice([{"load": "NAME " + r.choice("ab")}, {"details": {"n": r.randrange(2)}}]),
            ),
            (
                0,
                "POST",
                "/v1/facilities/NAME/appointments/ID/state",
                {"state": r.choice(["booked", "arrived", "completed", "evicted"])},
            ),
            (0, "POST", "/v1/facilities/NAME/evictions", {"broker": "b1"}),
            (
                0,
                "PATCH",
                "/v1/facilities/NAME" + r.choice(["", "?strand=true"]),
                r.choice(
                    [
                        {"doors": r.choice([["1"], ["2"], ["1", "2"]])},
                        {"limit_per_day": r.choice([None, 1, 2])},
                        {"requires_approval": r.random() < 0.5},
                        {"close": [{"start": D, "end": D}]},
                        {"reopen": True},
                        {"name": "x"},
                    ]
                ),
            ),
        ]
    )


def pallets() -> Json:
    return r.choice(
        [
            (r.choice([1, 1, 2]), "POST", f"/v1/trailers/NAME/{D}/space", {"pallets": r.randint(1, 3), "load": "P"}),
            (1, "DELETE", f"/v1/trailers/NAME/{D}/space/SPACE", None),
            (0, "PUT", f"/v1/trailers/NAME/{D}", {"pallets": r.randint(1, 6)}),
        ]
    )


def plain(space: str) -> Json:
    key, who, value = lambda: f"{space}/NAME/{r.choice('abc')}", r.choice([1, 1, 1, 2]), r.choice("1112")
    slot = lambda: sorted({key() for _ in range(r.choice([1, 1, 2]))})
    choices = [slot() for _ in range(r.randint(1, 3))]
    return r.choice(
        [
            (who, "POST", "/v1/bookings", {"any_of": choices, "value": value}),
            (who, "POST", "/v1/bookings", {"any_of": choices, "value": value} | some(also={f"{space}/NAME/z": value})),
            (who, "POST", "/v1/moves", {"from": {"keys": slot(), "value": value}, "any_of": choices}),
            (who, "POST", "/v1/releases", {"keys": slot(), "value": value}),
            (
                who,
                "POST",
                "/v1/transactions",
                {"writes": {key(): r.choice([None, value])}} | some(**{"if": {key(): None}}),
            ),
            (who, "POST", "/v1/additions", {"add": {key(): r.choice([1, -1, -2])}}),
        ]
    )


class Twin:
    def __init__(self, name: str) -> None:
        self.name = name
        self.ids = {"ID": "0" * 20, "SPACE": "0" * 20}
        self.answers: list[Any] = []

    def send(self, requests: Json, lagging: bool = False, keyed: float = True) -> None:
        for who, method, path, body in requests:
            path, body = json.loads(
                re.sub("NAME|ID|SPACE", lambda it: self.ids.get(it[0], self.name), json.dumps([path, body]))
            )
            for _ in range(20):
                status, a, _ = f.call(
                    f.peers[who + 4 * lagging], method, path, body, keyed and f"{self.name} {len(self.answers)}"
                )
                is_open = status in (None, 503, 504) or {
                    a.get("result"),
                    *[row["result"] for row in a.get("rows", [])],
                } & {"unknown", "failed"}
                if not (is_open and keyed):
                    break
                time.sleep(1)
            made = list(
                filter(
                    None,
                    [
                        a.get("appointment"),
                        *a.get("appointments", []),
                        *[row["appointment"] for row in a.get("rows", [])],
                    ],
                )
            )
            if who == 1:
                self.ids |= ({"ID": made[0]["id"]} if made else {}) | (
                    {"SPACE": a["space"]["id"]} if a.get("space") else {}
                )
            gist = [
                status,
                *[a.get(k) for k in ("result", "choice", "repeat", "evicted", "remaining", "free")],
                list(a.get("counts", {}).values()),
                len(a.get("warnings", [])),
                len(a.get("stranded") or []),
                [row["result"] for row in a.get("rows", [])],
                [(it["start"], it["state"]) for it in made],
            ]
            self.answers.append((None if is_open else gist, a.get("message") or a.get("error")))

    def state(self, kind: str) -> Json:
        if kind == "freight":
            return sorted(
                str(
                    [it[k] for k in ("holder", "start", "minutes", "state", "details", "sequence")]
                    + [it["load"][-1], bool(it["stranded"])]
                )
                for d in (D, day(4))
                for it in self.read(f"/v1/facilities/{self.name}/appointments?day={d}&cancelled=true")["appointments"]
            )
        if kind == "pallets":
            return sorted(
                (it["holder"], it["pallets"]) for it in self.read(f"/v1/trailers/{self.name}/{D}")["bookings"]
            )
        return [
            (it["key"][-1], it["value"], it["writer"]) for it in self.read(f"/v1/folders/{kind}/{self.name}/")["rows"]
        ]

    def read(self, path: str) -> Json:
        return next(a for status, a, _ in (f.call(f.peers[0], "GET", path) for _ in range(50)) if status == 200)


with Federation(8, 4, ["--voters", 4, "--shards", 4], groups=True) as f:
    pool = ThreadPoolExecutor(400)
    counts: Counter[Any] = Counter()
    FACILITY, RUN = (
        (0, "PATCH", "/v1/facilities/NAME", {"time_zone": "UTC", "doors": ["1", "2"], "hours": ALWAYS}),
        (0, "PUT", f"/v1/trailers/NAME/{D}", {"pallets": 4}),
    )
    for round in range(int(sys.argv[2])):
        cases: list[Any] = []
        for n in range(int(sys.argv[3])):
            kind = r.choice(["freight"] * 5 + ["pallets", "dock", "held"])
            draw = {"freight": freight, "pallets": pallets}.get(kind, lambda: plain(kind))
            first = {
                "freight": [
                    FACILITY[:3] + (FACILITY[3] | some(limit_per_day=2, requires_approval=True),),
                    RUN,
                    (1, "POST", "/v1/appointments", ask()),
                ],
                "pallets": [RUN],
            }.get(kind, [])
            missed = [draw() for _ in range(r.randint(1, 2))]
            cases.append(
                (
                    kind,
                    first + [draw() for _ in range(r.randrange(4))],
                    missed,
                    r.choice(missed) if r.random() < 0.25 else draw(),
                    r.random() < 0.5,
                    Twin(f"f{round}-{n}"),
                    Twin(f"s{round}-{n}"),
                )
            )
        each = lambda work: list(pool.map(lambda it: work(*it), [(case, twin) for case in cases for twin in case[5:]]))
        each(lambda case, twin: twin.send(case[1]))
        Twin(f"w{round}").send(
            [FACILITY] + [(who, "POST", "/v1/appointments", ask()) for who in range(3)], lagging=True
        )
        time.sleep(1)
        ends = lambda n: [f"tcp {end} {f.peers[n].port}" for end in ("dport", "sport")]
        nft(
            "".join(
                f"add rule ip cuts drops {rule}\n"
                for rule in [f"ct mark {n} {it} accept" for n in (4, 5, 6) for it in ends(n)]
                + [f"{it} drop" for n in (4, 5, 6) for it in ends(n) + [f"ct mark {n}"]]
            )
        )
        each(lambda case, twin: twin.send(case[2]))
        last = pool.submit(each, lambda case, twin: twin.send([case[3]], twin is case[6], case[4]))
        time.sleep(5)
        nft("flush chain ip cuts drops")
        last.result()
        states = iter(each(lambda case, twin: twin.state(case[0])))
        for kind, first, missed, request, keyed, fresh, stale in cases:
            one, other = next(states), next(states)
            counts["calls"] += 2 * len(fresh.answers)
            if None in [gist for gist, _ in fresh.answers + stale.answers]:
                counts["undecided"] += 1
            elif (fresh.answers[-1][0], one) == (stale.answers[-1][0], other):
                counts["alike"] += 1
            else:
                counts["different"] += 1
                print(
                    json.dumps(
                        {
                            "last": request,
                            "keyed": keyed,
                            "missed": list(zip(missed, [it[1] for it in fresh.answers[len(first) :]])),
                            "first": first,
                            "fresh": [fresh.answers[-1], one],
                            "stale": [stale.answers[-1], other],
                        }
                    ),
                    flush=True,
                )
    print(dict(counts))
    sys.exit(counts["different"] > 0 or not counts["alike"])
