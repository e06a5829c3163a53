"""The story that a released program lives through, to make the federations that tests/released.py opens.

`faketime` dates the log in the past, so that no test machine's clock is behind it. The archive holds a `dev` folder of
four peers, of which two were killed just after a write and two were stopped. Its `restored` folder has a second
federation, which that release founded on the first one's export. Each has a `made.json` with that release's answers:

  first     each request that has a key, by that key
  repeats   requests that were sent again at the end, and booked nothing
  reads     reads of the log at its end
  commands  commands that change nothing, with their output
  streams   the changes that followed a cursor
  posts     what the webhooks delivered
"""

import json
import os
import signal
import subprocess
import urllib.error
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from functools import partial
from typing import Any, ClassVar

from fixturelib import Federation, Receiver, make, until

DAY, NEXT_DAY, NEXT_WEEK = "2100-01-04", "2100-01-05", "2100-01-11"
DOORS = [str(door) for door in range(1, 13)]
PLAN: dict[str, Any] = {
    "name": "Cross-dock",
    "time_zone": "America/Chicago",
    "slot_minutes": 30,
    "doors": DOORS,
    "hours": {day: ["00:00", "24:00"] for day in ["mon", "tue", "wed", "thu", "fri", "sat", "sun"]},
}
RULES: dict[str, dict[str, Any]] = {
    "ORD-17": {
        "door_types": {"reefer": ["2", "3"]},
        "load_types": {"frozen": {"minutes": 90, "door_types": ["reefer"]}},
    },
    "ASK-1": {"requires_approval": True},
    "LIM-1": {"limit_per_day": 3},
}
RUN = f"/v1/trailers/T7/{DAY}"
BOOK, BATCH, TRIP = "POST /v1/appointments", "POST /v1/appointment-batches", "POST /v1/trips"
WRITE = "POST /v1/transactions"
# As text, since a request key's digest may depend on how a number is spelled.
NUMBERS = '{"lbs": 1200.0, "cases": 1200, "rate": 1.50, "power": 1e3, "zero": -0.0, "big": 12345678901234567890, "in": [2.0, {"a": 3.0}]}'


def at(clock: str, day: str = DAY) -> str:
    return f"{day}T{clock}:00-06:00"


def wish(load: str, clock: str, facility: str = "ORD-17", **more: object) -> dict[str, Any]:
    return {"facility": facility, "start": at(clock), "minutes": 60, "load": load, "details": {"seal": load}} | more


def with_numbers(body: object) -> str:
    return json.dumps(body).replace('"NUMBERS"', NUMBERS)


def sheet(name: str, clock: str, day: str = DAY) -> dict[str, str]:
    rows = [f"ORD-17,{day},{clock},60,{name}-{nth},Sam,1200.0,00{nth}" for nth in [1, 2]]
    return {"csv": "\n".join(["facility,day,start,minutes,load,driver,Customer Rate,PO", *rows])}


def together(*parts: Callable[[], object]) -> None:
    """That takes fewer blocks, which are most of the fixture's size."""
    with ThreadPoolExecutor(len(parts)) as pool:
        list(pool.map(lambda part: part(), parts))


class Recorder:
    """Keeps what a federation was asked, and what it answered."""

    def __init__(self, federation: Federation) -> None:
        self.federation, self.run, self.ask = federation, federation.run, federation.ask
        self.made = federation.made = {"first": {}, "repeats": [], "reads": [], "commands": [], "streams": []}
        self.to_repeat: list[tuple[int, str, object, str | None]] = []

    def exchange(self, peer: int, request: str, body: object = None, key: str | None = None) -> dict[str, Any]:
        text = body if body is None or isinstance(body, str) else json.dumps(body)
        try:
            response = self.federation.send(peer, request, text, key)
        except urllib.error.HTTPError as refusal:
            response = refusal
        with response:
            content = response.read().decode()
        answer = json.loads(content) if "json" in response.headers["content-type"] else content
        return {"peer": peer, "request": request, "body": text, "key": key, "status": response.status, "answer": answer}

    def write(self, key: str | None, peer: int, request: str, body: object = None, gets: object = "saved") -> Any:
        """Sends a request that is to be repeated. It `gets` that result or that status."""
        made = self.exchange(peer, request, body, key)
        answer = made["answer"]
        result = answer.get("result", "done") if made["status"] == 200 else made["status"]
        if result not in (["booked", "done"] if gets == "saved" else [gets]):
            raise RuntimeError(f"the story has gone wrong at {made}")
        if key:
            self.made["first"][key] = made
        self.to_repeat.append((peer, request, body, key))
        return answer

    def book(self, peer: int, load: str, clock: str, facility: str = "ORD-17", **more: object) -> str:
        return str(self.write(load, peer, BOOK, wish(load, clock, facility, **more))["appointment"]["id"])

    def repeat_all(self) -> None:
        with ThreadPoolExecutor(24) as pool:
            self.made["repeats"] += pool.map(lambda request: self.exchange(*request), self.to_repeat)

    def read(self, *reads: tuple[int, str]) -> None:
        with ThreadPoolExecutor(24) as pool:
            self.made["reads"] += pool.map(lambda read: self.exchange(read[0], f"GET {read[1]}"), reads)

    def read_appointments(self, peer: int, days: list[str]) -> None:
        """The broker's lists of those days, and each of their appointments with its history."""
        lists = [f"/v1/appointments?day={day}&cancelled=true" for day in days]
        ids = [each["id"] for path in lists for each in self.ask(peer, f"GET {path}")["appointments"]]
        paths = lists + [f"/v1/appointments/{id}{more}" for id in ids for more in ["", "/history"]]
        self.read(*((peer, path) for path in paths))

    def command(self, words: str, check: bool = True) -> None:
        self.made["commands"].append({"words": words, "output": self.run(words, check), "check": check})

    def events(self, peer: int, path: str, cursor: str | None, through: int) -> list[dict[str, Any]]:
        """A stream's events of changes, up to the first whose height is at least `through`."""
        events, fields = [], {}
        headers = {"last-event-id": cursor} if cursor else {}
        with self.federation.send(peer, f"GET {path}", None, None, **headers) as stream:
            for line in stream:
                name, _, value = line.decode().strip().partition(": ")
                fields[name] = value
                if not name and fields.pop("event", None) == "changes":
                    events.append(json.loads(fields["data"]) | {"id": fields["id"]})
                    if events[-1]["height"] >= through:
                        break
        return events

    def note_cursors(self, *streams: tuple[int, str]) -> None:
        for peer, path in streams:
            self.made["streams"].append({"peer": peer, "path": path, "id": self.events(peer, path, None, 0)[0]["id"]})

    def follow_cursors(self, name: str) -> None:
        """Writes a change for the end of each stream, and keeps all that came between its cursor and that."""
        self.write(f"{name}-watch", 0, WRITE, {"writes": {"dock/yard/end": name}})
        self.book(1, f"{name}-feed", "20:00")
        for stream in self.made["streams"]:
            first = self.made["first"][f"{name}-watch" if "watch" in stream["path"] else f"{name}-feed"]
            stream["events"] = self.events(stream["peer"], stream["path"], stream["id"], first["answer"]["height"])


MARKS = {
    "arrived": ["arrived"],
    "completed": ["arrived", "completed"],
    "no-show": ["no_show"],
    "unmarked": ["no_show", "booked"],
    "marked-again": ["arrived", "completed", "booked", "arrived"],
    "stray-no-show": ["arrived", "completed", "no_show", "completed"],
    "back-to-arrived": ["completed", "arrived", "no_show"],
    "evicted": ["evicted"],
}
STREAMS = [
    (1, "/v1/appointment-changes"),
    (0, "/v1/facilities/ORD-17/appointment-changes"),
    (2, "/v1/watch/dock/yard/"),
    (3, "/v1/watch/dock/yard/?start=b&end=f"),
]


class Story(Recorder):
    """All that release 0.2.0 could do. A later release's story adds to it."""

    # The log has the peers' addresses, so the test uses the same ports.
    WEBHOOK_PORT = 9840
    SEED = "version-3"
    MARKS: ClassVar = MARKS

    def do_more(self) -> None:
        """Writes what only a later release can."""

    def save_more(self) -> None:
        """Records the answers and the files that only a later release gives."""

    def rule(self, key: str, facility: str, appointment: str, state: str, **more: object) -> None:
        self.write(key, 0, f"POST /v1/facilities/{facility}/appointments/{appointment}/state", {"state": state} | more)

    def open(self) -> None:
        scopes = ["metrics", "calendar", "gate", "read", "dispatch", "book", "admin"]
        self.made["tokens"] = {it: self.run(f"token create {it}-1 --scope {it} --broker b1") for it in scopes}
        self.made["tokens"]["revoked"] = self.run("token create revoked --scope admin --broker b1")
        for facility, rules in RULES.items():
            self.write(f"plan-{facility}", 0, f"PUT /v1/facilities/{facility}", PLAN | rules)
        for facility in ["ZONE-1", "HOLD-1", "Montr%C3%A9al%202"]:
            self.write(f"plan-{facility}", 0, f"PUT /v1/facilities/{facility}", PLAN)
        self.write("run", 0, f"PUT {RUN}", {"pallets": 26})
        # The receiver refuses every post to a webhook that is `down`, which therefore still owes what its twin delivered.
        self.made["webhook_secrets"] = {}
        for name, whose in [("firm", "--broker b1"), ("dock", "--broker b0 --facility ORD-17")]:
            for state in ["up", "down"]:
                url = f"http://127.0.0.1:{self.WEBHOOK_PORT}/{name}-{state}"
                self.made["webhook_secrets"][f"/{name}-{state}"] = self.run(f"webhook add {name}-{state} {url} {whose}")
        self.made["webhook_secrets"]["/firm-down"] = self.run("webhook rotate firm-down --broker b1")
        # A broker's name may have capitals, which a request key's digest may not.
        self.run(f"resolution propose --admit {self.run('keygen Echo.root --name Echo')}=0 --broker b0")
        for broker in ["b1", "b2"]:
            self.run(f"resolution approve 0 --broker {broker}")

    def plain_keys(self) -> None:
        write = self.write
        write("note", 0, WRITE, {"writes": {"@b0/note": "first"}})
        version = self.ask(0, "GET /v1/keys/@b0/note")["version"]
        write("note-if", 0, WRITE, {"if": {"@b0/note": version}, "writes": {"@b0/note": "kept"}})
        write("note-unmet", 0, WRITE, {"if": {"@b0/note": version}, "writes": {"@b0/note": "no"}}, "skipped")
        write("note-denied", 1, WRITE, {"writes": {"@b0/note": "no"}}, "denied")
        write("yard", 2, WRITE, {"writes": {f"dock/yard/{name}": name for name in "abcdefg"}})
        height = self.ask(2, "GET /v1/keys/dock/yard/c")["height"]
        write("yard-read", 2, WRITE, {"read_height": height, "reads": ["dock/yard/c"], "writes": {"dock/yard/c": None}})
        write("add", 2, "POST /v1/additions", {"add": {"dock/yard/count": 4, "held/count": 2}})
        write("add-below-zero", 2, "POST /v1/additions", {"add": {"dock/yard/count": -5}}, "skipped")
        for slot in ["0800", "0900", "1000"]:
            write(f"slot-{slot}", 2, "POST /v1/bookings", {"any_of": [[f"held/slots/{slot}"]], "value": slot})
        write("slot-taken", 1, "POST /v1/bookings", {"any_of": [["held/slots/0800"]], "value": "no"}, "taken")
        write(
            "slot-second", 1, "POST /v1/bookings", {"any_of": [["held/slots/0800"], ["held/slots/1100"]], "value": "2"}
        )
        moved = {"from": {"keys": ["held/slots/0900"], "value": "0900"}, "any_of": [["held/slots/1200"]]}
        write("slot-move", 2, "POST /v1/moves", moved)
        write("slot-release", 2, "POST /v1/releases", {"keys": ["held/slots/1000"], "value": "1000"})

    def dispatch(self, era: str, clock: str) -> None:
        """Every kind of booking, with a request key and without."""
        for name in [f"keyed-{era}", f"bare-{era}"]:
            stops = [wish(f"trip-{name}", clock), wish(f"trip-{name}", "22:00", "ASK-1", latest_start=at("23:00"))]
            for kind, request, body in [
                ("single", BOOK, with_numbers(wish(f"single-{name}", clock, details="NUMBERS"))),
                ("sheet", BATCH, sheet(f"sheet-{name}", clock)),
                ("series", BATCH, with_numbers({"appointments": [wish(name, clock, details="NUMBERS")], "weeks": 2})),
                ("trip", TRIP, {"appointments": stops, "space": {"trailer": "T7", "day": DAY, "pallets": 2}}),
            ]:
                self.write(f"{kind}-{era}" if "keyed" in name else None, 1, request, body)

    def begin_rekey(self, words: str) -> subprocess.Popen[str]:
        """Returns once the keys are replaced. The command then waits for a minute."""
        command = [str(self.federation.program), "rekey", *words.split(), "--dir", "."]
        rekey = subprocess.Popen(command, cwd=self.federation.folder, stderr=subprocess.PIPE, text=True)
        if not any(line.startswith("Waiting") for line in rekey.stderr or []):
            raise RuntimeError("the keys were not replaced")
        return rekey

    def import_sheets(self) -> None:
        for name, flag in [("keyed", "--request-key imported"), ("bare", "")]:
            (self.federation.folder / f"{name}.csv").write_text(sheet(f"file-{name}", "06:00")["csv"])
            words = f"appointment import {name}.csv {flag} --broker b1 --json"
            self.run(words)
            self.command(words)

    def amend(self) -> None:
        write, book = self.write, self.book
        moved = book(1, "moved", "08:00")
        version = self.ask(1, f"GET /v1/appointments/{moved}")["version"]
        write("move", 1, f"{BOOK}/{moved}/move", {"start": at("09:00", NEXT_DAY), "minutes": 90, "replaces": version})
        write("move-stale", 1, f"{BOOK}/{moved}/move", {"start": at("10:00"), "replaces": version}, 409)
        write("cancel", 1, f"DELETE /v1/appointments/{book(1, 'cancelled', '08:00')}")
        edit = with_numbers({"load": "edited-2", "details": "NUMBERS"})
        write("edit", 1, f"PATCH /v1/appointments/{book(1, 'edited', '08:00')}", edit)
        write("confirm", 1, f"{BOOK}/{book(1, 'confirmed', '08:00', hold_seconds=600)}/confirm")
        lapsing = book(1, "lapsed", "08:00", hold_seconds=2)
        until(lambda: self.ask(1, f"GET /v1/appointments/{lapsing}")["state"] == "lapsed")
        write("confirm-late", 1, f"{BOOK}/{lapsing}/confirm", gets=409)
        book(2, "rival", "10:00", door="1")
        book(1, "window", "10:00", door="1", latest_start=at("14:00"))
        book(1, "typed", "10:00", minutes=90, load_type="frozen")
        book(1, "utc-midnight", "17:30")
        book(1, "harborline-first:only", "16:00", "MONTRÉAL 2")
        write("limited", 2, BATCH, {"appointments": [wish(f"limited-{nth}", "08:00", "LIM-1") for nth in range(4)]})
        write("paged", 2, BATCH, sheet("paged", "20:00") | {"offset": 0, "limit": 1})
        write("paged", 2, BATCH, sheet("paged", "20:00") | {"offset": 1, "limit": 1})
        del self.made["first"]["paged"]
        self.to_repeat.append((2, BATCH, sheet("paged", "20:00"), "paged"))
        row = write(None, 2, BATCH, sheet("moved-row", "21:00"))["rows"][0]["appointment"]["id"]
        self.ask(2, f"{BOOK}/{row}/move", {"start": at("23:00")})
        # These are long over when the fixture is opened.
        self.past_day = f"{datetime.now(UTC) + timedelta(days=2):%Y-%m-%d}"
        book(1, "past", "12:00", start=f"{self.past_day}T18:00:00Z")
        write("past-sheet", 1, BATCH, sheet("past-sheet", "12:00", self.past_day))

    def pallets(self) -> None:
        write = self.write
        write("pallets", 2, f"POST {RUN}/space", with_numbers({"pallets": 4, "load": "pallets", "details": "NUMBERS"}))
        released = write("pallets-released", 2, f"POST {RUN}/space", {"pallets": 6, "load": "pallets-released"})
        write("release", 2, f"DELETE {RUN}/space/{released['space']['id']}")
        write("pallets-taken", 2, f"POST {RUN}/space", {"pallets": 26, "load": "too-many"}, "taken")
        write("pallets-evicted", 3, f"POST {RUN}/space", {"pallets": 3, "load": "pallets-evicted"})
        write("evict-pallets", 0, f"DELETE {RUN}/holders/b3")
        write("resize", 0, f"PUT {RUN}", {"pallets": 30})

    def refusals(self) -> None:
        write = self.write
        write("taken", 1, BOOK, wish("taken", "10:00", door="1"), "taken")
        write("trip-taken", 1, TRIP, {"appointments": [wish("no", "12:00"), wish("no", "10:00", door="1")]}, "taken")
        write("over-limit", 2, BOOK, wish("over-limit", "12:00", "LIM-1"), 409)
        write("off-the-grid", 1, BOOK, wish("off-the-grid", "10:07"), 422)
        write("not-the-owner", 1, "PUT /v1/facilities/ORD-17", PLAN, 403)
        write("harborline-first:again", 1, BOOK, wish("harborline-first:only", "16:00", "MONTRÉAL 2"), 409)
        # The causes of these two then go away, and the refusals must stand.
        write("too-early", 1, BOOK, wish("too-early", "10:00", "LATE-1"), 404)
        write("plan-LATE-1", 0, "PUT /v1/facilities/LATE-1", PLAN)
        blocker = self.book(2, "blocker", "11:00", door="9")
        write("was-taken", 1, BOOK, wish("was-taken", "11:00", door="9"), "taken")
        write("unblock", 2, f"DELETE /v1/appointments/{blocker}")

    def respell(self) -> None:
        """Used keys, first with their requests in other words, and then with other requests."""
        self.to_repeat += [
            (2, BOOK, wish("rival", "10:00", " ord-17", door="1", start=f"{DAY}T16:00:00Z"), "rival"),
            (1, BOOK, wish("harborline-first:only", "16:00", "montreal 2"), "harborline-first:only"),
            (1, BOOK, wish("other", "12:00"), "single-old"),
            (1, BOOK, wish("other", "12:00"), "taken"),
            (1, BATCH, sheet("other", "02:00"), "sheet-old"),
            (1, TRIP, {"appointments": [wish("other", "12:00")]}, "trip-new"),
            (2, BOOK, wish("other", "12:00"), "slot-0800"),
            (1, WRITE, {"writes": {"@b1/other": "no"}}, "window"),
            (0, "PUT /v1/barred/b2", None, "bar"),
        ]

    def approve(self) -> None:
        self.book(1, "requested", "08:00", "ASK-1")
        self.rule("approve", "ASK-1", self.book(1, "approved", "08:00", "ASK-1"), "booked")
        self.rule("decline", "ASK-1", self.book(1, "declined", "08:00", "ASK-1"), "evicted", reason="Full")

    def mark(self, load: str, states: list[str]) -> None:
        appointment = self.book(1, load, "13:00")
        for nth, state in enumerate(states):
            self.rule(f"{load}-{nth}", "ORD-17", appointment, state)

    def edit_plans(self) -> None:
        write, book = self.write, self.book
        book(1, "stranded", "15:00", door="12")
        book(1, "restored", "15:00", door="11")
        write("would-strand", 0, "PATCH /v1/facilities/ORD-17", {"doors": DOORS[:-2]}, 409)
        write("strand", 0, "PATCH /v1/facilities/ORD-17?strand=true", {"doors": DOORS[:-2]})
        version = self.ask(0, "GET /v1/facilities/ORD-17")["version"]
        closure = {"door": "10", "start": at("00:00", NEXT_DAY), "end": at("06:00", NEXT_DAY)}
        write(
            "restore", 0, f"PATCH /v1/facilities/ORD-17?replaces={version}", {"doors": DOORS[:-1], "close": [closure]}
        )
        book(2, "shifted", "12:00", "ZONE-1")
        write("shift", 0, "PATCH /v1/facilities/ZONE-1?strand=true", {"time_zone": "America/Denver"})

    def bar(self) -> None:
        write, book, rule = self.write, self.book, self.rule
        book(3, "swept", "10:00", "LIM-1")
        rule("spare", "LIM-1", book(3, "spared", "12:00", "LIM-1"), "arrived")
        write("bar-lifted", 0, "PUT /v1/barred/b2")
        write("lift", 0, "DELETE /v1/barred/b2")
        # This hold lapses while the peers are down, so no read shows it.
        self.made["open_hold"] = self.ask(
            3, BOOK, wish("held", "08:00", "HOLD-1", start=at("08:00", "2100-03-01"), hold_seconds=3600)
        )
        for broker, key in [("b3", "bar"), ("Echo", "bar-capital")]:
            write(key, 0, f"PUT /v1/barred/{broker}")
            write(f"sweep-{key}", 0, "POST /v1/facilities/LIM-1/evictions", {"broker": broker, "reason": "No loads"})
        write("barred", 3, BOOK, wish("barred", "10:00"), "denied")

    def stall(self) -> None:
        """A write whose answer is "unknown", and which is saved afterwards."""
        paused = [self.federation.peers[nth]["pid"] for nth in [0, 3]]
        self.ask(2, WRITE, {"writes": {"@b2/warm": "yes"}})
        for pid in paused:
            os.kill(pid, signal.SIGSTOP)
        try:
            ticket = self.ask(2, WRITE, {"writes": {"@b2/late": "yes"}})["ticket"]
        finally:
            for pid in paused:
                os.kill(pid, signal.SIGCONT)
        until(lambda: self.ask(2, f"GET /v1/outcomes/{ticket}")["result"] != "unknown")
        self.read((2, f"/v1/outcomes/{ticket}"))

    def read_all(self) -> None:
        for peer, days in [(1, [DAY, NEXT_DAY, NEXT_WEEK, self.past_day]), (2, [DAY]), (3, [DAY])]:
            self.read_appointments(peer, days)
        for facility in ["ORD-17", "ASK-1", "LIM-1", "ZONE-1", "Montr%C3%A9al%202"]:
            path = f"/v1/facilities/{facility}"
            self.read((2, path), (2, f"{path}/day?day={DAY}"), (0, f"{path}/appointments?day={DAY}&cancelled=true"))
        dock, span = "/v1/facilities/ORD-17", f"from={DAY}&to={NEXT_WEEK}"
        self.read((0, f"{dock}/day?day={DAY}"), (0, f"{dock}/report?{span}"), (0, "/v1/barred"), (0, RUN), (2, RUN))
        self.read((2, f"{dock}/free?day={NEXT_DAY}&minutes=720"), (2, "/v1/facilities"), (2, f"/v1/trailers?day={DAY}"))
        self.read((1, "/v1/appointments?load=edited-2"), (1, "/v1/tokens"), (1, "/v1/stranded-appointments"))
        del self.made["reads"][-1]["answer"]["day"]  # It depends on the date.
        keys = ["@b0/note", "@b1/other", "dock/yard/c", "dock/yard/count", "held/count", "held/slots/0900"]
        self.read(*((3, f"/v1/{route}/{key}") for key in keys for route in ["keys", "history"]))
        self.read((3, "/v1/folders/held/slots/"), (3, "/v1/folders/dock/yard/?start=b&end=f"))
        early, late = (self.made["first"][key]["answer"]["height"] for key in ["yard", "end-of-feed"])
        self.read(
            (3, f"/v1/folders/dock/yard/?height={early}&after=dock/yard/a"), (3, f"/v1/proofs/{early}?under={late}")
        )
        self.read((3, f"/v1/blocks/{early}"), (3, f"/v1/blocks/{late}"))

    def save_files(self) -> None:
        self.made["receipts"] = []
        first = self.made["first"]
        words = {
            key: f"appointment receipt {first[key]['answer']['appointment']['id']} FILE --broker b1"
            for key in [
                "single-old",
                "moved",
                "cancelled",
                "evicted",
                "lapsed",
                "requested",
                "unmarked",
                "utc-midnight",
            ]
        }
        words["moved"] += f" --height {first['moved']['answer']['height']}"
        words["note"] = "receipt @b0/note FILE"
        words["slot"] = f"receipt held/slots/0900 FILE --height {first['slot-0900']['answer']['height']}"
        together(*(partial(self.save_receipt, *each) for each in words.items()))
        self.run("export rows.snapshot")
        self.run("backup save p1.backup --dir p1")
        self.run("token revoke revoked --broker b1")
        self.made["invitation"] = self.run("invite --laptops 2 --hours 900000 --broker b2")

    def save_receipt(self, name: str, words: str) -> None:
        self.run(words.replace("FILE", f"{name}.receipt"))
        proves = self.run(f"verify {name}.receipt --genesis genesis")
        self.made["receipts"].append({"file": f"{name}.receipt", "words": words, "proves": proves})

    def keep_posts(self) -> None:
        def has_all(path: str) -> bool:
            return any(post["path"] == path and "end-of-feed" in post["body"] for post in Receiver.taken)

        until(lambda: has_all("/firm-up") and has_all("/dock-up"))
        self.made["posts"] = list(Receiver.taken)


def restore(first: Story) -> None:
    """A federation whose first rows are imported: claims, sealed loads, request keys and plain keys."""
    federation = Federation(first.federation.program, first.federation.folder / "restored")
    flags = f"--import {first.federation.folder}/rows.snapshot --accept-loss unclosed --lost-root b3 --seed {first.SEED}"
    first.made["import_flags"] = flags.split()[2:]
    try:
        port = first.WEBHOOK_PORT + 11
        federation.start(f"--peers 2 --brokers 4 --shards 2 --epoch-blocks 12 --base-port {port} {flags}")
        story = Recorder(federation)
        old = first.made["first"]
        story.note_cursors((1, "/v1/appointment-changes"), (0, "/v1/watch/dock/yard/"))
        window = old["window"]["answer"]["appointment"]["id"]
        version = story.ask(1, f"GET /v1/appointments/{window}")["version"]
        story.write("move-imported", 1, f"{BOOK}/{window}/move", {"start": at("19:00"), "replaces": version})
        story.write("cancel-imported", 1, f"DELETE /v1/appointments/{old['typed']['answer']['appointment']['id']}")
        story.write("over-imported", 0, WRITE, {"writes": {"dock/yard/a": "again"}})
        story.follow_cursors("restored")
        for key in ["single-old", "sheet-new", "trip-new", "taken", "slot-second", "note-if"]:
            story.to_repeat.append((old[key]["peer"], old[key]["request"], old[key]["body"], key))
        story.repeat_all()
        story.read((1, f"/v1/appointments?day={DAY}&cancelled=true"), (1, f"/v1/appointments/{window}/history"))
        story.read((0, f"/v1/facilities/ORD-17/day?day={DAY}"), (0, RUN), (0, "/v1/facilities"), (0, "/v1/barred"))
        story.read(*((0, f"/v1/{path}") for path in ["folders/dock/yard/", "keys/@b0/note", "history/dock/yard/a"]))
    finally:
        federation.stop()
    federation.save_answers()


def live(story: Story) -> None:
    federation = story.federation
    story.open()
    story.note_cursors(*STREAMS)
    together(
        story.plain_keys, partial(story.dispatch, "old", "02:00"), partial(story.book, 3, "old-root", "02:00", "LIM-1")
    )
    story.run("keygen b3.root --name b3")
    rekeys = [story.begin_rekey("--sealing-only --broker b1"), story.begin_rekey("b3.root --broker b3")]
    together(partial(story.dispatch, "new", "04:00"), story.import_sheets, story.pallets)
    story.note_cursors(*STREAMS)
    marks = (partial(story.mark, *each) for each in story.MARKS.items())
    together(story.amend, story.approve, story.edit_plans, story.do_more, *marks)
    story.refusals()
    story.bar()
    story.stall()
    if any(rekey.wait() for rekey in rekeys):
        raise RuntimeError("a rekey failed")
    story.follow_cursors("end-of")
    story.keep_posts()
    story.respell()
    story.repeat_all()
    story.save_files()
    story.read_all()
    story.save_more()
    federation.archive(3)
    story.write("last", 3, WRITE, {"writes": {"@b3/last": "confirmed just before the kill"}})
    federation.kill([1, 3])
    federation.stop()
    restore(story)


def record(story: type[Story]) -> None:
    make(lambda federation: live(story(federation)), story.WEBHOOK_PORT, f"--epoch-blocks 32 --seed {story.SEED}")
