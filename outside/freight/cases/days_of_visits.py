#!/usr/bin/env python3
"""Generated days at some small docks. The clocks leap by minutes or hours between rounds, and the log is recovered once and restored once.

Each dock has one writer, so after every request all views of an appointment must agree, and its earlier revisions must be as they were.
A stop never has two doors, and its last request changes nothing when it comes again. SEED in the environment fixes the choices.
"""

import json
import os
import random
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from datetime import UTC, datetime
from typing import Any

from generations import Restored, draw_up, recover
from scene import ALL_DAY, Federation, set_clocks

Json = Any
SEED = int(os.environ.get("SEED", random.randrange(10**4)))
DOCKS, STEPS, LOADS = 16, 16, 4
# What comes before each round: a leap of so many minutes, or a new generation.
ROUNDS: list[int | str] = [0, 20, "recovery", 25, "restore", 70, 13 * 60]
OWNER, BROKERS = 0, [1, 1, 1, 2, 2, 0]
DOORLESS = ("cancelled", "evicted", "lapsed")
ONLY_ONE_FIRMS = ("private", "stop", "holder")
wrong: list[str] = []
log: Federation
slot = 0  # the present five minutes, by the peers' clocks


def at(minutes: int) -> str:
    return datetime.fromtimestamp(slot + 60 * minutes, UTC).isoformat()


def minutes_to(text: str) -> int:
    return int(datetime.fromisoformat(text).timestamp() - slot) // 60


def held(it: Json) -> set[tuple[str, int]]:
    """Each five minutes that an appointment or a holding has of its door."""
    start = minutes_to(it["start"])
    end = minutes_to(it["freed_from"]) if it.get("freed_from") else start + it["minutes"]
    return set() if it["state"] in DOORLESS else {(it["door"], minute) for minute in range(start, end, 5)}


def differences(one: Json, other: Json, *ignored: str) -> Json:
    return {name: (one.get(name), other.get(name)) for name in (one | other).keys() - {*ignored} if one.get(name) != other.get(name)}


def gist(row: Json) -> tuple:
    it = row["appointment"] or {}
    return it.get("id"), row.get("change") or row["result"], it.get("door"), it.get("start"), it.get("state")


def call(broker: int, method: str, path: str, body: Json = None, key: str | None = None) -> tuple[int, Json]:
    for _ in range(30):
        status, answer = log.peers[broker].call(method, path, body, key)
        if status not in (None, 429, 503, 504) and not (isinstance(answer, dict) and answer.get("result") == "unknown"):
            return status, answer
        time.sleep(1)
    raise TimeoutError((method, path, status, answer))


class Dock:
    def __init__(self, nth: int) -> None:
        self.name, self.luck = f"D{nth}", random.Random(f"{SEED} {nth}")
        self.path, self.height = f"/v1/facilities/{self.name}", 0
        self.holders: dict[str, int] = {}
        self.histories: dict[str, list[Json]] = {}
        self.exported: dict[str, list[Json]] = {}  # A restored log's histories leave those revisions out.
        self.records: dict[tuple[int, str], Json] = {}  # each stop's last request, until a dispatcher changes its appointment
        self.saved: list[tuple[Json, Json]] = []  # each call that was saved, and its answer
        self.story: list[str] = []
        rules: Json = [{}, {}, {"requires_approval": True}, {"limit_per_day": 4}][nth % 4]
        assert call(OWNER, "PUT", self.path, ALL_DAY | {"doors": ["1", "2", "3"]} | rules)[0] == 200

    def expect(self, what: str, is_kept: object, *found: object) -> None:
        if not is_kept and f"{self.name}: {what}" not in wrong:
            wrong.append(f"{self.name}: {what}")
            mentions = [line for line in self.story[:-1] if any(id in line and id in str(found) for id in self.holders) or "evictions" in line or "strand=" in line]
            print("\n    ".join([f"BROKEN at {self.name}, at {at(0)}: {what}: {found}", *mentions[-14:], *self.story[-1:]]), flush=True)

    def get(self, broker: int, path: str) -> Json:
        status, answer = call(broker, "GET", f"{path}{'&' if '?' in path else '?'}min_height={self.height}")
        assert status == 200, (path, status, answer)
        return answer

    def now(self, id: str) -> Json:
        return self.histories[id][-1]

    def write(self, broker: int, method: str, path: str, body: Json = None) -> Json:
        """Gives the answer, if the request was not refused."""
        sent = broker, method, path, body, f"{self.name} {len(self.story)}"
        self.get(broker, self.path)
        status, answer = call(*sent)
        self.story.append(f"{at(0)[8:16]} b{broker} {method} {path} {json.dumps(body)}: {status} {answer.get('message') or answer.get('error') or ''}")
        assert status in (200, 404, 409, 422), self.story[-1]
        self.height = max(self.height, answer.get("height") or 0, log.peers[broker].status().get("height", 0))
        if status != 200 or answer.get("result", "done") not in ("booked", "done", "partial"):
            return None
        self.saved += [(sent, answer)] * ("appointment" in answer)
        return answer

    def place(self) -> Json:
        door = self.luck.choice([{}, {}, {"door": self.luck.choice("123")}])
        return {"start": at(self.luck.choice([5, 5, 10, 15, 20, 30, 45, 90, 300])), "minutes": self.luck.choice([10, 20, 30, 60])} | door

    def sync(self) -> tuple[Json, list[str]]:
        luck, broker, load = self.luck, self.luck.choice(BROKERS), f"{self.name}L{self.luck.randrange(LOADS)}"
        path, last = f"/v1/loads/{load}/stops/DEL", self.records.get((broker, load))
        its = [id for id, holder in self.holders.items() if (holder, self.now(id)["load"]) == (broker, load)]
        if luck.random() < 0.12:
            if answer := self.write(broker, "DELETE", path):
                self.records.pop((broker, load), None)
            return answer, its
        if last and "hold_seconds" not in last and luck.random() < 0.4:
            answer = self.write(broker, "PUT", path, last)
            self.expect("P302: a stop's last request changes nothing", not answer or answer["change"] == "none", answer)
            return self.learn(broker, answer, its)
        hold = {"hold_seconds": slot + 300 * luck.randrange(1, 9) - 10 - int(time.time()) - int(os.environ["CLOCK_ERROR"])}
        body = {"facility": self.name, "details": {"n": luck.randrange(2)}, "private": {"rate": luck.randrange(2)}, "give_up_approval": True} | self.place()
        body |= luck.choice([{}, {}, {}, hold, {"rebook": True}, {"latest_start": at(320)}])
        if its and luck.random() < 0.3:  # The record follows the appointment.
            body = {name: value for name, value in body.items() if name != "latest_start"} | {name: self.now(its[-1])[name] for name in ("start", "minutes", "door")}
        if answer := self.write(broker, "PUT", path, body):
            self.records[broker, load] = body | {"rebook": False}
        return self.learn(broker, answer, its)

    def learn(self, broker: int, answer: Json, ids: list[str]) -> tuple[Json, list[str]]:
        new = [answer["appointment"]["id"]] if answer else []
        self.holders |= dict.fromkeys(new, broker)
        return answer, ids + new

    def sync_sheet(self) -> list[str]:
        luck, broker, loads = self.luck, self.luck.choice(BROKERS), [f"{self.name}L{nth}" for nth in range(LOADS)]
        places = [{"door": ""} | self.place() for _ in loads]
        rows = [f"{self.name},{it['start']},{it['minutes']},{it['door']},{load},DEL,{luck.choice(['Confirmed'] * 4 + ['Cancelled'])}" for load, it in zip(loads, places)]
        sheet = {"csv": "\n".join(["facility,start,minutes,door,load,stop,status", *rows]), "sync": True, "share": [], "give_up_approval": True}
        self.get(broker, self.path)
        dry, real = ([gist(row) for row in call(broker, "POST", "/v1/appointment-batches", sheet | {"dry_run": is_dry})[1]["rows"]] for is_dry in (True, False))
        self.story.append(f"{at(0)[8:16]} b{broker} syncs {rows}: {real}")
        self.height = max(self.height, log.peers[broker].status().get("height", 0))
        self.expect("P315: a sheet does what its dry run showed", [row[1:] for row in dry] == [row[1:] for row in real], dry, real)
        self.holders |= {row[0]: broker for row in real if row[0]}
        self.records = {whose: record for whose, record in self.records.items() if whose[0] != broker}
        return [id for id, holder in self.holders.items() if holder == broker]

    def change(self, id: str) -> Json:
        luck, holder, it = self.luck, self.holders[id], self.now(id)
        own, ruled, start = f"/v1/appointments/{id}", f"{self.path}/appointments/{id}", minutes_to(it["start"])
        reason = luck.choice([{}, {"reason": f"why {len(self.story)}"}])
        match luck.choices(["mark", "move", "dispatch", "edit"], [5, 4, 2, 1])[0]:
            case "mark":
                state = luck.choice(["booked"] * 3 + ["arrived", "completed", "no_show"] * 2 + ["evicted"])
                stated = luck.choice([{}, {}, {"at": at(-luck.randrange(40))}]) if state in ("arrived", "completed") else {}
                return self.write(OWNER, "POST", f"{ruled}/state", {"state": state} | stated | reason)
            case "move":
                near: list[Json] = [{"start": at(max(0, start + luck.choice([-10, 10])))}, {"start": at(0), "minutes": 60}, {"door": luck.choice("123")}]
                return self.write(OWNER, "POST", f"{ruled}/move", luck.choice([*near, {"minutes": max(5, it["minutes"] + luck.choice([-10, 15]))}, self.place()]) | reason)
            case "edit":
                answer = self.write(holder, "PATCH", own, {"details": {"n": len(self.story)}}) if luck.random() < 0.5 else self.write(holder, "POST", f"{own}/confirm")
            case _:
                to = luck.choice([self.place(), {"start": it["start"], "minutes": it["minutes"] + 15}, {"start": at(max(5, start + 10))}])
                answer = self.write(holder, "POST", f"{own}/move", to | {"give_up_approval": True}) if luck.random() < 0.8 else self.write(holder, "DELETE", own)
        if answer:
            self.records.pop((holder, it["load"]), None)
        return answer

    def step(self) -> None:
        luck = self.luck
        live = [id for id in self.holders if self.now(id)["state"] not in DOORLESS and minutes_to(self.now(id)["start"]) > -900]
        kind = luck.choices(["sync", "change", "evict", "plan", "sheet"], [30, 60 * bool(live), 3, 8, 4])[0]
        if kind == "sync":
            answer, ids = self.sync()
        elif kind == "change":
            answer = self.change((ids := [luck.choice(live[-6:])])[0])
        elif kind == "sheet":
            answer, ids = {"result": "done"}, self.sync_sheet()
        elif kind == "evict":
            answer, ids = self.write(OWNER, "POST", f"{self.path}/evictions", {"broker": f"b{luck.choice([1, 2])}"}), live
        else:
            closure = {"start": at(start := luck.choice([5, 15, 30, 90])), "end": at(start + 20), "door": luck.choice("123")}
            edits: list[Json] = [{"close": [closure]}, {"reopen": True, "doors": ["1", "2", "3"]}, {"doors": ["3", "2"]}, {"requires_approval": luck.random() < 0.4}]
            answer, ids = self.write(OWNER, "PATCH", f"{self.path}?strand=true", luck.choices(edits, [3, 3, 1, 1])[0]), live
        before = {id: self.histories.get(id, []) for id in ids}
        shown = {id: self.compare(id) for id in before}
        self.expect("a refused request makes no revision", answer or all(self.histories[id] == before[id] for id in before), ids)
        if told := (answer or {}).get("appointment"):
            unlike = differences(told, shown[told["id"]], *ONLY_ONE_FIRMS)
            self.expect("an answer shows the appointment as it is", not unlike, told["id"], unlike)
        if kind == "evict" and answer:
            for id in (id for id in ids if before[id][-1]["state"] in ("arrived", "completed", "no_show")):
                self.expect("P145: a bulk eviction spares what is marked", self.histories[id] == before[id], id)
        self.compare_days(shown)

    def compare(self, id: str) -> Json:
        """Reads one appointment as its holder and as the owner, and notes its history."""
        holder, known = self.holders[id], self.histories.get(id, [])
        listed = [each["appointment"] for each in self.get(holder, f"/v1/appointments/{id}/history")["revisions"]]
        history = list({it["sequence"]: it for it in self.exported.get(id, []) + listed}.values())
        changed = [(was["sequence"], unlike) for was, now in zip(known, history + [{}] * len(known)) if (unlike := differences(was, now))]
        self.expect("P198: no revision changes", not changed, id, changed)
        self.histories[id] = history
        own, visit = self.get(holder, f"/v1/appointments/{id}"), self.get(OWNER, f"{self.path}/appointments/{id}")
        self.expect("P198: an appointment is its last revision", not differences(own, history[-1], "stranded"), id, differences(own, history[-1]))
        self.expect("P154: the owner sees what the holder does", not differences(own, visit, *ONLY_ONE_FIRMS), id, differences(own, visit))
        return own

    def compare_days(self, shown: dict[str, Json]) -> None:
        newest = {id: self.now(id) for id in self.holders}
        cells = [cell for it in newest.values() for cell in held(it)]
        self.expect("P1: no door is held twice", len(cells) == len(set(cells)), [id for id, it in newest.items() if any(cells.count(cell) > 1 for cell in held(it))])
        to_come = [(self.holders[id], it["load"], id) for id, it in newest.items() if it["state"] not in DOORLESS and minutes_to(it["start"]) + it["minutes"] > 0]
        self.expect("P301: no stop has two doors", len({each[:2] for each in to_come}) == len(to_come), sorted(to_come))
        for day in {it["start"][:10] for it in shown.values()}:
            holdings = self.get(OWNER, f"{self.path}/day?day={day}")["holdings"]
            for id, it in ((id, it) for id, it in shown.items() if it["start"][:10] == day):
                its = [each for each in holdings if each["id"] == id]
                self.expect("P198: the day has just an appointment's time", set().union(*map(held, its)) == held(it), it, its)
                unlike = [(name, it[name], each[name]) for each in its for name in ("state", "load", "details") if it[name] != each[name]]
                unlike += [("stranded", it["stranded"], each["stranded"]) for each in its if bool(it["stranded"]) != bool(each["stranded"])]
                self.expect("P198: the day shows an appointment as it is", not unlike, id, unlike)
                self.expect("P147: no honest booking is said to break a rule", not any(each.get("breaks") for each in its), its)

    def review(self) -> None:
        """Every view of every appointment."""
        shown = {id: self.compare(id) for id in self.holders}
        self.compare_days(shown)
        days, visits = sorted({it["start"][:10] for it in shown.values()}), []
        for broker in set(BROKERS):
            own = {id: it for id, it in shown.items() if self.holders[id] == broker}
            searches = [(f"facility={self.name}&cancelled=true", own.keys()), (f"q={self.name}L1", {id for id, it in own.items() if it["load"].endswith("L1") and is_listed(it)})]
            searches += [(f"day={day}&facility={self.name}", {id for id, it in own.items() if it["start"][:10] == day and is_listed(it)}) for day in days]
            for query, ids in searches:
                found = {it["id"]: it for it in self.get(broker, f"/v1/appointments?{query}")["appointments"]}
                self.expect("P307: a search has just what it should", found == {id: own[id] for id in ids}, query, found.keys() ^ ids)
            for day in days:
                visits += [line for line in self.get(broker, f"/v1/visits.csv?from={day}").splitlines() if f",{self.name}," in line]
        owners = [line for day in days for line in self.get(OWNER, f"{self.path}/visits.csv?from={day}").splitlines()[1:]]
        self.expect("P313: both firms get the same detention", sorted(visits) == sorted(owners), set(visits) ^ set(owners))

    def repeat_requests(self) -> None:
        for sent, first in self.saved:
            status, again = call(*sent)
            unlike = status != 200 or differences(first["appointment"] or {}, again.get("appointment") or {}, "stranded")
            self.expect("P29: a repeat gives the first answer", not unlike, sent, unlike, first["message"], again.get("message") or again)

    def check_receipts(self) -> None:
        for id in (id for id in self.holders if self.now(id)["state"] in ("booked", "arrived") and not self.now(id)["stranded"]):
            saved = log.attempt("appointment", "receipt", id, f"{id}.{slot}", "--dir", f"p{self.holders[id]}")
            done = saved if saved.returncode else log.attempt("verify", f"{id}.{slot}", "--genesis", "p0/genesis")
            self.expect("P44: a receipt proves the door", not done.returncode and f'door "{self.now(id)["door"]}"' in done.stdout, id, done.stdout, done.stderr)

    def round(self) -> None:
        self.review()
        for _ in range(STEPS):
            self.step()


def is_listed(it: Json) -> bool:
    """A request that has lapsed is listed, and a hold is not."""
    return it["state"] != "cancelled" and not (it["state"] == "lapsed" and not it["stranded"])


def leap(to: int) -> None:
    """A round is over within its slot, so nothing begins, ends or lapses meanwhile."""
    global slot
    slot = to
    set_clocks(log, slot - int(time.time()))


def restore(stack: ExitStack) -> Federation:
    draw_up(log, "closing", "--close")
    log.command("resolution", "submit", "closing", "--dir", "p0")
    new = Restored(log, "next", 23100, 8)
    draw_up(log, "naming", "--successor", new.dir / "genesis")
    log.command("resolution", "submit", "naming", "--dir", "p0")
    log.command("resolution", "prove", log.dir.parent / "proof", "--dir", "p0")
    log.__exit__()
    stack.enter_context(new).command("grant", "--root", "b2.root", "--dir", "p2")
    return new


def main(folder: str, stack: ExitStack) -> None:
    global log
    log = stack.enter_context(Federation(sys.argv[1], f"{folder}/first", 4, 4, 23000, patience=30, epoch_blocks=200))
    leap((int(time.time()) // 86400 + 2) * 86400 - 3600)  # The rounds cross midnight.
    docks, pool = [Dock(nth) for nth in range(DOCKS)], stack.enter_context(ThreadPoolExecutor(DOCKS))
    for event in ROUNDS:
        if event == "recovery":
            recover(log)
        elif event == "restore":
            log = restore(stack)
            for dock in docks:
                dock.height, dock.exported = 0, dict(dock.histories)
        if event:
            leap(slot + 60 * (event if isinstance(event, int) else 5))
        print(f"after {event}: {at(0)}", flush=True)
        list(pool.map(Dock.round, docks))
        assert time.time() + int(os.environ["CLOCK_ERROR"]) < slot + 280, "a round outlasted its slot"
    for last in (Dock.review, Dock.repeat_requests, Dock.check_receipts):
        list(pool.map(last, docks))
    changes = [it["change"] for dock in docks for history in dock.histories.values() for it in history]
    print({change: changes.count(change) for change in sorted(set(changes))})


try:
    print("seed", SEED)
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
        main(folder, stack)
except (AssertionError, RuntimeError, TimeoutError, KeyError, IndexError):
    traceback.print_exc()
    print("could not tell")
    sys.exit(1 if wrong else 2)
print("wrong:", wrong)
sys.exit(bool(wrong))
