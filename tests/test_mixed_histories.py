"""Generated histories that mix all of freight's requests, across a recovery and a restore. Every view must agree."""

import csv
import io
import itertools
import json
import os
import random
import time
from collections import Counter
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from urllib.error import HTTPError
from urllib.request import Request

import pytest
from conftest import Federation, fetch, running

SEEDS = [int(seed) for seed in os.environ.get("HARBORLINE_TEST_SEEDS", "1").split()]
OWNERS = {"F": "b1", "G": "b2"}
BROKERS = ["b0", "b1", "b2"]
HAS_DOOR = {"booked", "held", "requested", "arrived", "completed", "no_show"}
SLOT = timedelta(minutes=5)
STEPS = 60
WANTED = {"booked", "moved", "given", "cancelled", "stranded", "evicted", "edited", "lapsed", "indexed"}
WANTED |= {"arrived", "completed", "no_show", "unmarked"}
# How often each kind of step is drawn.
KINDS = {
    "book": 5,
    "trip": 2,
    "stop": 7,
    "drop stop": 1,
    "move": 2,
    "extend": 3,
    "give": 5,
    "miss": 4,
    "mark": 7,
    "confirm": 2,
    "edit": 2,
    "cancel": 1,
    "evict": 1,
    "evict all": 0.4,
    "plan": 2,
}


def without(appointment, *names):
    return {name: value for name, value in appointment.items() if name not in names}


def present_slot():
    return datetime.fromtimestamp(time.time() // SLOT.seconds * SLOT.seconds, UTC)


def held_span(appointment):
    start = datetime.fromisoformat(appointment["start"])
    end = start + timedelta(minutes=appointment["minutes"])
    return start, min(end, datetime.fromisoformat(appointment.get("freed_from") or end.isoformat()))


class History:
    def __init__(self, seed):
        self.random, self.numbers = random.Random(seed), itertools.count()
        self.log, self.first_place = None, ""
        self.keys = str(random.getrandbits(32))  # a restore needs the same root keys
        self.known = {}  # each id's holder and facility
        self.saved = []  # each request that was saved under a key, and the ids in its answer
        self.stops, self.changes = set(), Counter()
        self.plans = {facility: {"doors": ["A", "B"]} for facility in OWNERS}

    def open(self, broker, request, body=None, key=None):
        peer = self.random.choice([peer for peer in self.log.peers if peer["broker"] == broker])
        (method, path), data = request.split(), None if body is None else json.dumps(body).encode()
        headers = {"Authorization": f"Bearer {peer['token']}"} | ({"Idempotency-Key": key} if key else {})
        return fetch(Request(peer["http"] + path, data, headers, method=method), timeout=120)

    def get(self, broker, path):
        return json.load(self.open(broker, f"GET {path}"))

    def write(self, broker, request, body=None):
        """Any answer that shows an appointment must show one of its revisions."""
        key = f"k{next(self.numbers)}"
        try:
            answer = json.load(self.open(broker, request, body, key))
        except HTTPError as refusal:
            assert refusal.code in (404, 409, 422), (request, body, refusal.code, refusal.read())
            return
        print(broker, request, body, answer)
        shown = answer.get("appointments") or [answer.get("appointment")]
        shown = [each for each in shown if each and answer["result"] != "taken"]
        for each in shown:
            holder, _ = self.known.setdefault(each["id"], (broker, each["facility"]))
            revisions = self.get(holder, f"/v1/appointments/{each['id']}/history")["revisions"]
            hidden = ("holder", "private", "stop") if "/facilities/" in request else ()
            assert without(each, *hidden) in [without(it["appointment"], *hidden) for it in revisions]
        if answer.get("result") in ("booked", "done") and answer.get("height") and answer.get("change") != "none":
            self.saved.append((broker, request, body, key, [each["id"] for each in shown]))

    def start(self):
        return (
            present_slot()
            + timedelta(days=self.random.choice([0, 0, 0, 1, 12]))
            + SLOT * self.random.choice([0, 0, 0, 1, 2, 4, 7, 10, 14])
        )

    def wish(self):
        draw, start = self.random, self.start() + SLOT
        wish = {"facility": draw.choice(list(OWNERS)), "start": start.isoformat(), "minutes": draw.choice([5, 10, 20])}
        more = {
            "latest_start": (start + 12 * SLOT).isoformat(),
            "hold_seconds": draw.choice([2, 10, 900]),
            "details": {"po": draw.randrange(30)},
            "private": {"rate": f"r{draw.randrange(30)}"},
        }
        return wish | {
            name: value for name, value in more.items() if draw.random() < (0.25 if name == "hold_seconds" else 0.6)
        }

    def save_plan(self, facility):
        hours = {day: ["00:00", "24:00"] for day in ["mon", "tue", "wed", "thu", "fri", "sat", "sun"]}
        plan = {"name": facility, "time_zone": "UTC", "slot_minutes": 5, "hours": hours} | self.plans[facility]
        json.load(self.open(OWNERS[facility], f"PUT /v1/facilities/{facility}?strand=true", plan))

    def step(self):
        draw, broker = self.random, self.random.choice(["b0", *BROKERS])
        load, stop = f"L{next(self.numbers)}", (broker, f"/v1/loads/S{draw.randrange(3)}/stops/{draw.choice('12')}")
        kind = draw.choices(*zip(*KINDS.items(), strict=True))[0] if self.known else "book"
        if kind == "book":
            return self.write(broker, "POST /v1/appointments", self.wish() | {"load": draw.choice([load, load, "S0"])})
        if kind == "trip":
            legs = [without(self.wish(), "hold_seconds") | {"facility": facility, "load": load} for facility in OWNERS]
            return self.write(broker, "POST /v1/trips", {"appointments": legs})
        if kind == "stop":
            self.stops.add(stop)
            flags = {name: draw.random() < 0.4 for name in ("give_up_approval", "rebook")}
            return self.write(broker, f"PUT {stop[1]}", self.wish() | flags)
        if kind == "drop stop":
            return self.write(broker, f"DELETE {stop[1]}")
        id = draw.choice(list(self.known)[-12:] + draw.sample(list(self.known), min(3, len(self.known))))
        (holder, facility), own = self.known[id], f"/v1/appointments/{id}"
        owner, visit, was = OWNERS[facility], f"/v1/facilities/{facility}/appointments/{id}", self.get(holder, own)
        has_begun = datetime.fromisoformat(was["start"]) <= datetime.now(UTC)
        match kind:
            case "move":
                self.write(
                    holder, f"POST {own}/move", {"start": (self.start() + SLOT).isoformat(), "give_up_approval": True}
                )
            case "extend":
                longer = {"start": was["start"], "minutes": was["minutes"] + 5}
                self.write(*draw.choice([(holder, f"POST {own}/move"), (owner, f"POST {visit}/move")]), longer)
            case "give":
                self.write(
                    owner,
                    f"POST {visit}/move",
                    {"start": self.start().isoformat()} | draw.choice([{}, {"door": "B", "reason": "Snow"}]),
                )
            case "mark":
                states = (
                    ["arrived", "completed", "no_show", "no_show", "booked"]
                    if has_begun
                    else ["booked", "booked", "arrived", "completed"]
                )
                stated = {
                    "at": (datetime.now(UTC) - timedelta(minutes=draw.randrange(1, 30))).isoformat(timespec="seconds")
                }
                self.write(
                    owner,
                    f"POST {visit}/state",
                    {"state": draw.choice(states)} | draw.choice([{}, {}, {"reason": "Gate"}, stated]),
                )
            case "miss":
                self.write(owner, f"POST {visit}/move", {"start": present_slot().isoformat(), "minutes": 10})
                for state in draw.choice([["no_show"], ["no_show", "booked"]]):
                    self.write(owner, f"POST {visit}/state", {"state": state})
            case "confirm":
                self.write(holder, f"POST {own}/confirm")
            case "edit":
                self.write(
                    holder,
                    f"PATCH {own}",
                    draw.choice([{"load": load}, {"details": {"po": load}}, {"private": {"rate": load}}]),
                )
            case "cancel":
                self.write(holder, f"DELETE {own}")
            case "evict":
                self.write(owner, f"POST {visit}/state", {"state": "evicted", "reason": "Go"})
            case "evict all":
                self.write(owner, f"POST /v1/facilities/{facility}/evictions", {"broker": holder})
            case "plan":
                self.plans[facility] = {
                    "doors": draw.choice([["A", "B"], ["A", "B"], ["B", "C"]]),
                    "requires_approval": draw.random() < 0.35,
                }
                self.save_plan(facility)

    def look(self):
        return {id: self.get(holder, f"/v1/appointments/{id}") for id, (holder, _) in self.known.items()}

    def at_rest(self, check):
        """A hold or a request may lapse during a check, which is then made again."""
        while True:
            before = self.look()
            try:
                return check(before)
            except AssertionError:
                lapsed = lambda all: [each["state"] == "lapsed" for each in all.values()]
                if lapsed(self.look()) == lapsed(before):
                    raise

    def pages(self, broker, path):
        found, after, is_indexed = {}, "", True
        while after is not None:
            page = self.get(broker, f"{path}&limit=7" + (after and f"&after={after}"))
            found |= {each["id"]: each for each in page["appointments"]}
            after, is_indexed = page["next"], is_indexed and page.get("indexed")
        self.changes["indexed"] += bool(is_indexed)
        return found

    def told(self, broker, path):
        """Each appointment as the feed last told of it."""
        told = {}
        with self.open(broker, f"GET {path}?from={self.first_place}&progress=true") as events:
            for batch in (json.loads(line[5:]) for line in events if line.startswith(b"data:")):
                assert "changes" in batch, batch
                told |= {change["appointment"]["id"]: change["appointment"] for change in batch["changes"]}
                if batch.get("caught_up"):
                    return told

    def check_holder(self, broker, own):
        for id, appointment in own.items():
            revisions = [it["appointment"] for it in self.get(broker, f"/v1/appointments/{id}/history")["revisions"]]
            sequences = [each["sequence"] for each in revisions]
            # A restored log's histories begin with the restore.
            assert [self.inherited.get(id), *revisions][-1] == appointment and sequences == sorted(set(sequences))
            self.changes.update(
                "given" if each["change"] == "moved" and each.get("moved_by_owner") else each["change"]
                for each in revisions
            )
        assert self.pages(broker, "/v1/appointments?cancelled=true") == own
        text = str(self.random.randrange(10))
        words = lambda each: [
            each["load"],
            *(each.get("details") or {}).values(),
            *(each.get("private") or {}).values(),
        ]
        assert self.pages(broker, f"/v1/appointments?cancelled=true&q={text}") == {
            id: each for id, each in own.items() if any(text in str(word) for word in words(each))
        }
        for day in {each["start"][:10] for each in own.values()}:
            listed = self.get(broker, f"/v1/appointments?day={day}&cancelled=true")["appointments"]
            assert {each["id"]: each for each in listed} == {
                id: each for id, each in own.items() if each["start"][:10] == day
            }
        told = self.told(broker, "/v1/appointment-changes")
        assert told == {id: own[id] for id in told} and {id for id in own if own[id] != self.inherited.get(id)} <= set(
            told
        )
        for path in (path for holder, path in self.stops if holder == broker):
            load, _, stop = path.split("/")[3:]
            doors = [
                each
                for each in own.values()
                if (each["load"], each.get("stop")) == (load, stop) and each["state"] in ("booked", "held", "requested")
            ]
            doors = [each for each in doors if held_span(each)[1] > datetime.now(UTC)]
            assert not doors or doors == [self.get(broker, path)["appointment"]]

    def check_owner(self, facility, visits):
        owner, path = OWNERS[facility], f"/v1/facilities/{facility}"
        seen = {id: without(each, "private", "stop") | {"holder": self.known[id][0]} for id, each in visits.items()}
        assert self.pages(owner, f"{path}/appointments?from=2000-01-01&cancelled=true") == seen
        told = self.told(owner, f"{path}/appointment-changes")
        assert told == {id: seen[id] for id in told} and {
            id for id in seen if visits[id] != self.inherited.get(id)
        } <= set(told)
        assert self.get(owner, f"{path}/waiting")["waiting"] == sum(
            each["state"] == "requested" for each in visits.values()
        )

        spans = {id: (each["door"], *held_span(each)) for id, each in visits.items() if each["state"] in HAS_DOOR}
        spans = {id: (door, start, end) for id, (door, start, end) in spans.items() if start < end}
        for earlier, later in itertools.pairwise(sorted(spans.values())):
            assert earlier[0] != later[0] or earlier[2] <= later[1], "a door is given twice"
        days = {moment.date() for _, start, end in spans.values() for moment in (start, end)}
        holdings = [each for day in days for each in self.get(owner, f"{path}/day?day={day}")["holdings"]]
        shown = {each["id"]: (each["state"], bool(each.get("stranded"))) for each in holdings}
        assert {id: shown.get(id) for id in spans} == {
            id: (visits[id]["state"], bool(visits[id].get("stranded"))) for id in spans
        }
        assert all(visits[id]["state"] in HAS_DOOR for id in shown)

    def check_detention(self):
        days = "from={}&to={}".format(*((datetime.now(UTC) + timedelta(days=days)).date() for days in (-1, 14)))
        rows = lambda broker, path: list(
            csv.reader(io.TextIOWrapper(self.open(broker, f"GET {path}/visits.csv?{days}"), "utf-8-sig"))
        )[1:]
        by_owners = [row for facility, owner in OWNERS.items() for row in rows(owner, f"/v1/facilities/{facility}")]
        assert sorted(row for broker in BROKERS for row in rows(broker, "/v1")) == sorted(by_owners)

    def check_views(self, all):
        for broker in BROKERS:
            self.check_holder(broker, {id: each for id, each in all.items() if self.known[id][0] == broker})
        for facility in OWNERS:
            self.check_owner(facility, {id: each for id, each in all.items() if each["facility"] == facility})
        self.check_detention()

    def check_repeats(self, before):
        for broker, request, body, key, ids in self.random.sample(self.saved, min(12, len(self.saved))):
            answer = json.load(self.open(broker, request, body, key))
            shown = answer.get("appointments") or [answer.get("appointment")]
            assert answer["result"] in ("booked", "done") and [each["id"] for each in shown if each] == ids, (
                request,
                body,
                answer,
            )
        assert self.look() == before

    @contextmanager
    def on(self, folder, *flags, last=None):
        """Runs a federation, whose appointments must be those of the `last` look, but for versions and lapses."""
        with running(
            "dev", "--dir", folder, "--peers", "4", "--brokers", "3", "--shards", "2", "--seed", self.keys, *flags
        ) as dev:
            assert any(line.startswith("ready") for line in dev.stdout)
            self.log = Federation(folder)
            with self.open("b0", "GET /v1/appointment-changes?progress=true") as events:
                self.first_place = next(line[3:].decode().strip() for line in events if line.startswith(b"id:"))
            self.inherited = self.look()
            for id, now in self.inherited.items():
                assert without(now, "version") == without(last[id], "version") or (
                    now["state"] == "lapsed" and last[id]["lapses_at"]
                )
            yield

    def go_on(self):
        for step in range(1, STEPS + 1):
            self.step()
            if step % 30 == 0:
                self.at_rest(self.check_views)
                self.at_rest(self.check_repeats)
        return self.look()


@pytest.mark.parametrize("seed", SEEDS)
def test_every_view_agrees_in_a_generated_history_with_a_recovery_and_a_restore(tmp_path, seed):
    history, first, export = History(seed), tmp_path / "first", tmp_path / "export"
    with history.on(first):
        for facility in OWNERS:
            history.save_plan(facility)
        last = history.go_on()
    history.log.run("dev", "recover")
    with history.on(first, last=last):
        last = history.go_on()
        history.log.run("export", export)
    with history.on(tmp_path / "second", "--import", export, "--accept-loss", "unclosed", last=last):
        # What a history meets depends on the clock too, so this goes on until it has met everything.
        for _ in range(5):
            history.go_on()
            if set(+history.changes) >= WANTED:
                break
    assert set(+history.changes) >= WANTED
