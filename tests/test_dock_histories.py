"""Generated histories on real peers, through two restores. Whatever has happened, every view must tell the same.

They mix stops, synced sheets, moves by both firms, marks and searches with holds, approvals, trips, evictions, edits of plans and
repeats. b0 owns both facilities, and b1 and b2 book under tokens that expire.
"""

import csv
import io
import itertools
import json
import random
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any, BinaryIO
from urllib.error import HTTPError
from urllib.request import Request

import harborline
import pytest
from conftest import Federation, fetch, running

Json = dict[str, Any]
FACILITIES, HOLDERS, LOADS, DOORS = ["F", "G"], ["b1", "b2"], ["701", "712", "823", "834"], ["A", "B", "C"]
ALWAYS = {day: ["00:00", "24:00"] for day in ["mon", "tue", "wed", "thu", "fri", "sat", "sun"]}
ENDED = {"cancelled", "evicted", "lapsed"}
SHARED = ["facility", "door", "start", "minutes", "state", "load", "details", "sequence", "arrived_at", "completed_at"]
SHARED += ["moved_by_owner", "freed_from"]
OWN = [*SHARED, "private", "stop"]
COMMON = ["stop", "sheet", "trip", "plan", "owner's move", "repeat", "indexed", "is held", "is requested", "is evicted"]


def gist(appointments: list[Json], fields: list[str] = OWN) -> dict[str, Json]:
    assert len({each["id"] for each in appointments}) == len(appointments)
    return {each["id"]: {name: each.get(name) or None for name in fields} for each in appointments}


def kept(appointment: Json) -> tuple[datetime, datetime]:
    """The time for which it has its door."""
    start = datetime.fromisoformat(appointment["start"])
    freed = appointment.get("freed_from")
    return start, datetime.fromisoformat(freed) if freed else start + timedelta(minutes=appointment["minutes"])


class History:
    def __init__(self, seed: int) -> None:
        self.random, self.met = random.Random(seed), Counter[str]()
        self.hour = datetime.now(UTC).replace(minute=0, second=0, microsecond=0)
        self.days = [(self.hour + timedelta(days=nth)).date().isoformat() for nth in range(3)]
        self.holder_of: dict[str, tuple[str, str]] = {}
        """Each appointment that an answer has named, with its holder and its facility."""
        self.saved: list[tuple[str, str, Json | None, str]] = []
        """The requests that have been saved under their keys."""

    def begin(self, federation: Federation) -> None:
        self.federation, self.answers = federation, list[tuple[str, Json]]()
        wish = {"name": "tms", "scope": "book", "expires_in_seconds": 86_400}
        self.tokens = {each: federation.ask(each, "POST /v1/tokens", wish)["token"] for each in ["b0", *HOLDERS]}
        self.imported_keys = {key for *_, key in self.saved}
        self.peers = {peer["broker"]: peer for peer in federation.peers}
        self.python = {each: harborline.connect(federation.folder / self.peers[each]["name"]) for each in HOLDERS}
        self.found_at_first = {each: gist(self.search(each)) for each in HOLDERS}

    def open(self, broker: str, path: str) -> BinaryIO:
        return fetch(Request(self.peers[broker]["http"] + path, headers={"Authorization": f"Bearer {self.tokens[broker]}"}))

    def send(self, broker: str, request: str, body: Json | None, key: str | None = None) -> Json:
        headers = {"Authorization": f"Bearer {self.tokens[broker]}"} | ({"Idempotency-Key": key} if key else {})
        for _ in range(100):
            try:
                answer = self.federation.ask(broker, request, body, headers)
            except HTTPError as refusal:
                answer = json.load(refusal)
            # After a restore, a repeat stays unknown unless a row still bears out its record.
            is_imported = "request key was imported" in answer.get("error", "") and key in self.imported_keys
            if is_imported or "unknown" not in [each.get("result") for each in [answer, *answer.get("rows", [])]]:
                return answer
            time.sleep(0.5)
        raise AssertionError(f"{request} stays unknown: {answer}")

    def write(self, what: str, broker: str, request: str, body: Json | None = None, holder: str | None = None) -> None:
        key = None if what == "sheet" else f"{self.random.getrandbits(64):x}"
        answer = self.send(broker, request, body, key)
        for each in answer.get("rows", [answer]):
            if each.get("result") in ("booked", "done") or "doors" in each:
                self.met[what] += 1
                self.saved += [(broker, request, body, key)] if key else []
                for appointment in filter(None, [each.get("appointment"), *each.get("appointments", [])]):
                    self.holder_of[appointment["id"]] = (holder or broker, appointment["facility"])
                    self.answers.append((holder or broker, appointment))

    def start(self) -> str:
        """Some are near enough for a mark to free their doors."""
        return (self.hour + timedelta(hours=self.random.choice([2, 3, 26, 27]))).isoformat()

    def wish(self) -> Json:
        pick = self.random.choice
        fields = {"details": {"po": pick(["P-55", "P-66"])}, "private": {"rate": pick(["R-88", "R-99"])}}
        place = {"facility": pick(FACILITIES), "start": self.start(), "minutes": pick([60, 60, 120])}
        return place | fields | {"hold_seconds": pick([None, None, None, 1, 3600])}

    def step(self) -> None:
        pick, broker = self.random.choice, self.random.choice(HOLDERS)
        stop = f"/v1/loads/{pick(LOADS)}/stops/{pick(['PU', 'DEL'])}"
        if len(self.holder_of) < 4 or self.random.random() < 0.45:
            consent = {"give_up_approval": pick([False, True]), "rebook": pick([False, False, True])}
            rows = [f"{load},PU,{pick(FACILITIES)},{self.start()},60,{pick(['New', 'New', 'Void'])}" for load in LOADS]
            sheet = {"csv": "\n".join(["load,stop,facility,start,minutes,status", *rows]), "sync": True}
            legs = [self.wish() | {"facility": each, "load": pick(LOADS), "hold_seconds": None} for each in FACILITIES]
            plan = {"requires_approval": pick([False, True]), "doors": DOORS[pick([0, 0, 1]) :]}
            choices = [
                *[("stop", broker, f"PUT {stop}", self.wish() | consent)] * 4,
                ("end of a stop", broker, f"DELETE {stop}"),
                ("sheet", broker, "POST /v1/appointment-batches", sheet | consent),
                ("booking", broker, "POST /v1/appointments", self.wish() | {"load": pick(LOADS)}),
                ("trip", broker, "POST /v1/trips", {"appointments": legs}),
                *[("plan", "b0", f"PATCH /v1/facilities/{pick(FACILITIES)}?strand=true", plan)] * 2,
            ]
            return self.write(*pick(choices))
        id = pick(list(self.holder_of)[-10:])
        holder, facility = self.holder_of[id]
        own, visit = f"/v1/appointments/{id}", f"/v1/facilities/{facility}/appointments/{id}"
        moves = [{"start": self.start()}, {"door": pick(DOORS)}, {"minutes": 180}, {"start": self.hour.isoformat()}]
        marks = ["booked", "booked", "arrived", "completed", "no_show", "evicted", "evicted"]
        stated = {"state": "arrived", "at": (self.hour - timedelta(minutes=20)).isoformat()}
        choices = [
            ("move", holder, f"POST {own}/move", {"start": self.start(), "give_up_approval": True}),
            ("confirmation", holder, f"POST {own}/confirm"),
            ("edit", holder, f"PATCH {own}", {"details": {"po": "P-77"}}),
            ("cancellation", holder, f"DELETE {own}"),
            *[("owner's move", "b0", f"POST {visit}/move", each, holder) for each in moves],
            *[(each, "b0", f"POST {visit}/state", {"state": each}, holder) for each in marks],
            ("stated time", "b0", f"POST {visit}/state", stated, holder),
        ]
        return self.write(*pick(choices))

    def search(self, broker: str, query: str = "cancelled=true", path: str = "/v1/appointments") -> list[Json]:
        found, after = [], ""
        while True:
            page = self.federation.ask(broker, f"GET {path}?from={self.days[0]}&limit=7&{query}{after}")
            found += page["appointments"]
            self.met["indexed"] += page.get("indexed", False)
            if not page["next"]:
                return found
            after = f"&after={page['next']}"

    def at_rest(self) -> dict[str, list[Json]]:
        """Each holder's appointments, once the short holds have lapsed."""
        while True:
            found = {each: self.search(each) for each in HOLDERS}
            unsure = [each for each in itertools.chain(*found.values()) if each["state"] in ("held", "requested")]
            soon = datetime.now(UTC) + timedelta(minutes=1)
            if all(not each.get("lapses_at") or datetime.fromisoformat(each["lapses_at"]) > soon for each in unsure):
                return found
            time.sleep(0.3)

    def check(self) -> dict[str, dict[str, Json]]:
        found = self.at_rest()
        for holder, appointments in found.items():
            assert {each["id"] for each in appointments} == {id for id, it in self.holder_of.items() if it[0] == holder}
            self.check_lists(holder, appointments)
            self.check_histories(holder, appointments)
            self.check_stops(holder, appointments)
        for facility in FACILITIES:
            self.check_dock(facility, [each for each in itertools.chain(*found.values()) if each["facility"] == facility])
        for broker, request, body, key in self.random.sample(self.saved, min(8, len(self.saved))):
            self.met["repeat"] += self.send(broker, request, body, key).get("repeat", False)
        before, after = ({holder: gist(it[holder]) for holder in HOLDERS} for it in (found, self.at_rest()))
        assert after == before, "a repeat has changed something"
        return after

    def check_lists(self, holder: str, appointments: list[Json]) -> None:
        ask, expected = self.federation.ask, gist(appointments)
        days = [ask(holder, f"GET /v1/appointments?day={day}&cancelled=true")["appointments"] for day in self.days]
        assert gist([*itertools.chain(*days)]) == expected
        assert gist([ask(holder, f"GET /v1/appointments/{id}") for id in expected]) == expected
        words = ["appointment", "list", "--from", self.days[0], "--cancelled", "--json", "--broker", holder]
        assert gist(json.loads(self.federation.run(*words))["appointments"]) == expected
        for text in ["71", "p-5", "P-77", "r-9"]:
            values = lambda it: [it["load"], *(it["details"] or {}).values(), *(it["private"] or {}).values()]
            matches = {id: it for id, it in expected.items() if any(text.upper() in each for each in values(it))}
            assert gist(self.search(holder, f"q={text}&cancelled=true")) == matches
            page = self.python[holder].freight.appointments(first=self.days[0], q=text, cancelled=True)
            assert {it.id: (it.state, it.start.isoformat(), it.door, it.stop) for it in page} == {
                id: (it["state"], it["start"], it["door"], it["stop"]) for id, it in matches.items()
            }
        for state in {each["state"] for each in appointments}:
            self.met[f"is {state}"] += 1
            assert gist(self.search(holder, f"state={state}")).keys() == {id for id, it in expected.items() if it["state"] == state}

    def check_histories(self, holder: str, appointments: list[Json]) -> None:
        """A history and a feed begin at the last restore."""
        expected, revisions = gist(appointments), {}
        for id in expected:
            revisions[id] = self.federation.ask(holder, f"GET /v1/appointments/{id}/history")["revisions"]
            for each in revisions[id]:
                change, author = each["appointment"], each.get("by")
                if change["change"] in ("evicted", "approved", "arrived", "completed", "no_show", "unmarked", "lapsed"):
                    assert author is None
                elif change["change"] in ("booked", "confirmed", "edited", "cancelled") and each["height"]:
                    assert author == {"peer": self.peers[holder]["name"], "token": "tms"}
        newest = [each[-1]["appointment"] for each in revisions.values() if each]
        assert self.found_at_first[holder] | gist(newest) == expected
        for answer in (each for whose, each in self.answers if whose == holder):
            told = [gist([each["appointment"]], SHARED) for each in revisions[answer["id"]]]
            assert gist([answer], SHARED) in told or answer["sequence"] == (self.found_at_first[holder][answer["id"]]["sequence"] or 0)

        told, request = dict(self.found_at_first[holder]), "/v1/appointment-changes?from=0&progress=true"
        with self.open(holder, request) as stream:
            for event in (json.loads(line[6:]) for line in stream if line.startswith(b"data: ")):
                for change in event.get("changes", []):
                    told |= gist([change["appointment"]])
                if event.get("caught_up"):
                    break
        assert told == expected

    def check_stops(self, holder: str, appointments: list[Json]) -> None:
        # A visit that is over may be followed by another, if the stop asks for that.
        live = [each for each in appointments if each.get("stop") and each["state"] not in ENDED | {"completed", "no_show"}]
        assert len({(each["load"], each["stop"]) for each in live}) == len(live), "a stop has two doors"
        shown = [self.federation.ask(holder, f"GET /v1/loads/{it['load']}/stops/{it['stop']}")["appointment"] for it in live]
        assert gist(shown) == gist(live)

    def check_dock(self, facility: str, appointments: list[Json]) -> None:
        path = f"/v1/facilities/{facility}"
        visits = self.search("b0", path=f"{path}/appointments")
        assert gist(visits, SHARED) == gist(appointments, SHARED)
        assert not any(each.get("private") or each.get("stop") for each in visits)
        states = Counter(each["state"] for each in appointments)
        assert self.federation.ask("b0", f"GET {path}/waiting")["waiting"] == states["requested"]

        holding = [each for each in appointments if each["state"] not in ENDED and kept(each)[0] < kept(each)[1]]
        self.met["freed"] += sum("freed_from" in each for each in appointments)
        for one, other in itertools.combinations(holding, 2):
            assert one["door"] != other["door"] or kept(one)[1] <= kept(other)[0] or kept(other)[1] <= kept(one)[0]
        days = [self.federation.ask("b0", f"GET {path}/day?day={day}")["holdings"] for day in self.days]
        shown = {(each["id"], each["door"], each["state"]) for each in itertools.chain(*days)}
        assert shown == {(each["id"], each["door"], each["state"]) for each in holding}

        def lines(broker: str, path: str) -> dict[str, Json]:
            with self.open(broker, f"{path}/visits.csv?from={self.days[0]}&to={self.days[-1]}") as file:
                return {it["id"]: it for it in csv.DictReader(io.StringIO(file.read().decode())) if it["facility"] == facility}

        owners = lines("b0", path)
        assert owners == lines("b1", "/v1") | lines("b2", "/v1")
        assert all(owners[each["id"]]["state"] == each["state"] for each in holding)


@contextmanager
def started(folder: Path, *words: str | Path) -> Iterator[Federation]:
    """With one seed, the firms keep their root keys through a restore."""
    with running("dev", "--dir", folder, "--peers", "3", "--shards", "2", "--seed", "firms", *words) as dev:
        assert any(line.startswith("ready") for line in dev.stdout)
        yield Federation(folder)


@pytest.mark.parametrize("seed", [1, 2])
def test_every_view_agrees_on_a_generated_history_through_two_restores(seed: int, tmp_path: Path) -> None:
    history, origin, last = History(seed), [], {holder: {} for holder in HOLDERS}
    for generation in range(3):
        with started(tmp_path / str(generation), *origin) as federation:
            for facility in FACILITIES if not origin else []:
                federation.add_facility("b0", facility, DOORS, time_zone="UTC", slot_minutes=60, hours=ALWAYS)
            history.begin(federation)
            assert history.check() == last, "a restore has changed something"
            for round in range(8):
                # Which holds lapse in time is luck, so the last generation goes on until nothing common is missing.
                if round >= 2 and (generation < 2 or all(history.met[each] for each in COMMON)):
                    break
                for _ in range(25):
                    history.step()
                last = history.check()
            federation.run("export", export := tmp_path / f"export-{generation}")
        origin = ["--import", export, "--accept-loss", "unclosed"]
    assert all(history.met[each] for each in COMMON), history.met
