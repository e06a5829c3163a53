#!/usr/bin/env python3
"""Checks a record against what the documents promise. It shares no code with the recorder. Usage: check.py RECORD"""

import base64
import hmac
import json
import lzma
import re
import sys
from collections import Counter, defaultdict
from datetime import datetime, timezone
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).resolve().parents[1]))
import known
from model import NEVER, Model, Plan, Stamp, at, fold, instant

SLACK = 0.25  # seconds by which a block's date may be ahead of its making
EARLY = 2  # and by which it may be behind
WRITES = ("book", "move", "cancel", "edit", "resize", "space", "release")
SAVED, NO, UNKNOWN = "saved", "no", "unknown"


def verdict(call):
    status, answer = call["status"], call["answer"]
    if status in (None, 504) or answer.get("result") == "unknown":
        return UNKNOWN
    return SAVED if status == 200 and answer.get("result", "done") in ("booked", "done") else NO


def words(call):
    answer = call["answer"]
    return answer.get("message") or answer.get("error") or "" if isinstance(answer, dict) else str(answer)


def gist(call):
    """The status, the result and the first words of an answer, without its ids and numbers."""
    result = call["answer"].get("result", "") if isinstance(call["answer"], dict) else ""
    text = re.sub(r'"[^"]*"|\b\w*\d[\w:+-]*', "_", words(call))
    return " ".join([str(call["status"]), *result.split(), *text.split()[:8]])


def is_passing(call):
    """Whether a refusal is of the kind that invites another try."""
    return call["status"] == 503 or call["status"] == 200 and call["answer"].get("result") == "failed"


def plain(appointment):
    return {name: value for name, value in appointment.items() if name != "stranded"}


def run_of(call):
    return f"space/{call['about']['day']}/{fold(call['about']['trailer'])}"


class Checker:
    def __init__(self, events):
        self.events, self.model, self.violations = events, Model(events), []
        self.broker_of = events[0]["peers"]
        self.calls = sorted(self.all("call"), key=lambda call: call["began"])
        self.requests = defaultdict(list)
        for call in self.calls:
            if call["kind"] in WRITES:
                self.requests[call["request"]].append(call)

    def all(self, what):
        return [event for event in self.events if event["what"] == what]

    def expect(self, holds, kind, detail, call=None):
        if not holds:
            where = f"request {call['request']} ({call['method']} {call['path']}, key {call['key']}) at {call['peer']}: " if call else ""
            self.violations.append((kind, where + str(detail)))
        return holds

    def run(self):
        for event in self.all("stuck"):
            self.expect(False, "something stopped", event["why"])
        for event in self.all("leak"):
            self.expect(False, "a load is in the clear on a disk", event["file"])
        if self.expect(self.all("end"), "the record has no end", "the log could not be read back"):
            for part in (self.floors, self.doors, self.pallets, self.cells, self.writes, self.answers, self.secrecy, self.webhooks, self.feeds):
                part()
        return self.violations

    # ---- The log by itself

    def doors(self):
        for id, revisions in self.model.appointments.items():
            is_whole = [each.sequence for each in revisions] == list(range(len(revisions))) and all(each.is_booked for each in revisions[:-1])
            self.expect(is_whole and revisions[0].is_booked, "a history has a gap, or goes on after a cancellation", id)
            for each in (each for each in revisions if each.is_booked):
                plan = at(self.model.plans[each.facility], each.height - 1)  # An edit in the same block came after it.
                self.expect(not plan.strands(each), "an appointment was booked against the plan", f"{id} at height {each.height}")
                for other in self.model.booked(self.model.by_facility[each.facility], each.height):
                    is_clash = other.id != id and other.overlaps(each.door, each.start, each.end)
                    self.expect(not is_clash, "a door went twice", f"{id} and {other.id} at height {each.height}")
        for id, plans in self.model.plans.items():
            self.expect(len({plan.owner for plan in plans}) <= 1, "a facility changed hands", id)

    def pallets(self):
        for detail in self.model.overwrites:
            self.expect(False, "a pallet went twice", detail)
        for space in self.model.spaces.values():
            self.expect(len({tuple(span) for span in space.positions.values()}) == 1, "pallets were not taken or given back whole", space.id)
        for run, sizes in self.model.sizes.items():
            self.expect(len({size.owner for size in sizes}) == 1, "a run changed hands", run)
            for height in {each.height for each in sizes + [space for space in self.model.spaces.values() if space.run == run]}:
                sold = {position for space in self.model.sold(run, height) for position in space.positions}
                self.expect(sold <= at(sizes, height).positions, "a run was oversold", f"{run} at height {height}")

    def cells(self):
        for id, plans in self.model.plans.items():
            wanted = {
                (f"facility/{id}/{datetime.fromtimestamp(start, timezone.utc):%Y-%m-%dT%H:%MZ} {each.door}", each.id, each.broker)
                for each in self.model.booked(self.model.by_facility[id], NEVER)
                for start in range(each.start, each.end, plans[-1].cell)
            }
            found = {(row["key"], row["value"], row["writer"]) for row in self.model.folders[f"facility/{id}/"] if row["key"] != f"facility/{id}/plan"}
            self.expect(found <= wanted, "a cell is held for no appointment", sorted(found - wanted))
            self.expect(wanted <= found, "an appointment lacks a cell", sorted(wanted - found))

    # ---- Writes against the log

    def writes(self):
        """Finds what each request did, and holds each answer against that. Then nothing in the log may be left over."""
        self.by_load, self.space_of_load, self.explained = defaultdict(list), defaultdict(set), set()
        self.resizers = {}  # a run and a version -> the request that was told that it wrote that version
        for revisions in self.model.appointments.values():
            self.by_load[revisions[0].shown["load"]].append(revisions[0])
        for call in (call for call in self.calls if call["status"] == 200 and isinstance(call["answer"], dict)):
            for found in filter(None, [call["answer"].get("space"), *call["answer"].get("bookings", [])]):
                self.space_of_load[found["load"]].add(found["id"])

        for calls in self.requests.values():
            first = calls[0]
            saved = [call for call in calls if verdict(call) == SAVED]
            effects = getattr(self, f"effects_of_{first['kind']}")(first, saved)
            self.expect(len(effects) <= 1, "a request took effect twice", [each.height for each in effects], first)
            for call in saved:
                self.expect(effects or call["kind"] in ("cancel", "resize", "release"), "a confirmed write is not in the log", words(call), call)
            if effects:
                self.refusals_of_what_was_saved(calls, effects[0])
            if any(verdict(call) != NO for call in calls):
                self.explained.update(map(id, effects))
            self.one_answer(calls)
        self.leftovers()

    def refusals_of_what_was_saved(self, calls, effect):
        causes = [call for call in calls if call["began"] <= effect.time + SLACK and call["answer"] != "ConnectionRefusedError"]
        if not self.expect(any(verdict(call) != NO for call in causes), "a refused write was saved", f"height {effect.height}", calls[0]):
            return
        for call in (call for call in calls if verdict(call) == NO):
            if not any(cause["began"] > call["ended"] for cause in causes):
                when = "was saved" if effect.time < call["began"] else "was on its way"
                kind = f"told that nothing changed, though a call under that key {when} [{gist(call)}]"
                self.expect(False, kind, f"saved at height {effect.height}, {call['began'] - effect.time:.1f} s before; {words(call)}", call)

    def one_answer(self, calls):
        """A key's first result stands. So does a refusal that invites another try, since under a key only "unknown" may do that."""
        results = sorted((call for call in calls if verdict(call) != UNKNOWN and not is_passing(call)), key=lambda call: call["ended"])
        if saved := next((call for call in results if verdict(call) == SAVED), None):
            for call in (call for call in calls if verdict(call) == NO and is_passing(call) and call["ended"] < saved["began"]):
                self.expect(False, "a key gave two results [a refusal, and then saved]", f"{words(call)} and then {words(saved)}", saved)

        def meaning(call):
            answer = call["answer"]
            if call["status"] != 200:
                return call["status"]
            # A plan's answer also says what is stranded now. The saved record is from before a run's answer was fixed.
            present = ("stranded",) if "version" in answer else ("stranded", "height", "pallets", "free", "bookings")
            passing = ("repeat", "message", "ticket") if "result" in answer else present
            return {name: value for name, value in answer.items() if name not in passing}

        for first, call in ((results[0], call) for call in results[1:]):
            is_told_elsewhere = verdict(first) == SAVED and verdict(call) == NO
            is_only_reworded = first["status"] != 200 and verdict(call) == NO
            if meaning(first) != meaning(call) and not is_told_elsewhere and not is_only_reworded:
                kind = f"a key gave two results [{'a refusal' if first['status'] != 200 else verdict(first)}, and then {'saved' if verdict(call) == SAVED else 'a refusal'}]"
                self.expect(False, kind, f"{json.dumps(first['answer'])} and then {json.dumps(call['answer'])}", call)
        originals = [call for call in results if verdict(call) == SAVED and call["answer"].get("repeat") is False and call["answer"]["height"]]
        self.expect(len(originals) <= 1, "two calls under one key were each told that they were the first", "", calls[0])

    def is_as_asked(self, revision, call, before=None):
        body = call["body"]
        minutes = body.get("minutes") or before.shown["minutes"]
        is_right = (revision.start, revision.door, revision.shown["minutes"]) == (instant(body["start"]), fold(body.get("door", revision.door)), minutes)
        sealed = before.shown if before else body
        is_right &= all(revision.shown[name] == sealed[name] for name in ("load", "details"))
        is_right &= revision.broker == call["broker"] and revision.facility == fold(sealed["facility"])
        self.expect(is_right, "what was saved is not what was asked for", revision.shown, call)

    def is_as_answered(self, effects, saved):
        for call in saved if effects else ():
            is_right = call["answer"]["height"] == effects[0].height and plain(call["answer"]["appointment"]) == plain(effects[0].shown)
            self.expect(is_right, "what was saved is not what was confirmed", effects[0].shown, call)
        return effects

    def effects_of_book(self, call, saved):
        effects = self.by_load[call["body"]["load"]]
        for each in effects:
            self.is_as_asked(each, call)
        return self.is_as_answered(effects, saved)

    def effects_of_move(self, call, saved):
        revisions = self.model.appointments.get(call["about"]["id"], [])
        effects = [each for each in revisions[1:] if each.is_booked and each.start == instant(call["body"]["start"])]
        for each in effects:
            self.is_as_asked(each, call, revisions[revisions.index(each) - 1])
        return self.is_as_answered(effects, saved)

    def effects_of_cancel(self, call, saved):
        """Several may ask, so only an answer shows whose the cancellation was. So too for releases and sizes."""
        last = self.model.appointments.get(call["about"]["id"], [None])[-1]
        for each in saved:
            is_true = last and not last.is_booked and last.time <= each["ended"] + SLACK
            self.expect(is_true, "a confirmed write is not in the log", words(each), each)
        return [last] if last and any(each["answer"]["height"] == last.height and "already" not in words(each) for each in saved) else []

    def effects_of_edit(self, call, saved):
        plans = self.model.plans[fold(call["about"]["facility"])]
        effects = [plan for plan in plans if plan.plan["name"] == call["body"]["name"]]
        for plan in effects:
            self.expect(plan.owner == call["broker"] and plan.plan["doors"] == call["body"]["doors"], "what was saved is not what was asked for", plan, call)
            before = at(plans, plan.height - 1)
            standing = self.model.booked(self.model.by_facility[fold(call["about"]["facility"])], plan.height)
            stranded = {each.id for each in standing if plan.strands(each) and not before.strands(each)}
            self.expect(not standing or plan.cell == before.cell, "the cells' length changed under an appointment", plan, call)
            self.expect(call["about"]["strand"] or not stranded, "an edit silently stranded an appointment", sorted(stranded), call)
            for each in saved:
                is_untouched = lambda id: all(later.height <= plan.height or later.time > each["ended"] + SLACK for later in self.model.appointments[id])
                unnamed = set(filter(is_untouched, stranded)) - {holding["id"] for holding in each["answer"].get("stranded", [])}
                self.expect(not unnamed, "the answer to an edit leaves out what it stranded", sorted(unnamed), each)
        return effects

    def effects_of_resize(self, call, saved):
        sizes = self.model.sizes[run_of(call)]
        first, last = self.requests[call["request"]][0]["began"], min((each["ended"] for each in saved), default=0)
        possible = [size for size in sizes if len(size.positions) == call["body"]["pallets"] and first - EARLY <= size.time <= last + SLACK]
        # A version that had been shown before the request began is another's.
        possible = [size for size in possible if size.height > self.requests[call["request"]][0]["newest"]]
        self.expect(possible or not saved, "a confirmed write is not in the log", call["body"], call)
        for each in saved:
            self.is_sized_as_shown(each, each["answer"], written=possible)
            resizer = self.resizers.setdefault((run_of(call), each["answer"].get("version")), call["request"])
            self.expect(resizer == call["request"], "two resizes were given one version", f"the other is request {resizer}", each)
        return possible if len(possible) == 1 else []

    def is_sized_as_shown(self, call, answer, written=None):
        """A run's size is that of the answer's height. So is its version in a read, but a change gives the version that it has `written`."""
        size = at(self.model.sizes[run_of(call)], answer["height"])
        is_right = size and answer["pallets"] == len(size.positions)
        is_right = is_right and answer.get("version") in [each.height for each in written or [size] if each.height <= size.height]
        self.expect(is_right, "a run's size or version is wrong", answer, call)

    def effects_of_space(self, call, saved):
        effects = [self.model.spaces[id] for id in self.space_of_load[call["body"]["load"]] if id in self.model.spaces]
        for space in effects:
            is_right = (space.run, space.broker, len(space.positions)) == (run_of(call), call["broker"], call["body"]["pallets"])
            self.expect(is_right, "what was saved is not what was asked for", space, call)
            for each in saved:
                self.expect((each["answer"]["space"]["id"], each["answer"]["height"]) == (space.id, space.height), "what was saved is not what was confirmed", space, each)
        return effects

    def effects_of_release(self, call, saved):
        space = self.model.spaces.get(call["about"]["id"])
        for each in saved:
            self.expect(space and space.released == each["answer"]["height"], "a confirmed write is not in the log", words(each), each)
        return [Stamp(space.released, space.released_time)] if saved and space and space.released < NEVER else []

    def leftovers(self):
        unrefused = defaultdict(list)
        for call in (call for calls in self.requests.values() for call in calls if verdict(call) != NO):
            subject = (run_of(call), call["body"]["pallets"]) if call["kind"] == "resize" else call["about"].get("id")
            unrefused[call["kind"], subject].append(call["began"] - SLACK)
        was_asked = lambda kind, subject, time: min(unrefused[kind, subject], default=NEVER) <= time
        kind = "the log has a write that was refused or never asked for"
        for each in (each for revisions in self.model.appointments.values() for each in revisions):
            self.expect(id(each) in self.explained or not each.is_booked and was_asked("cancel", each.id, each.time), kind, each.shown)
        for plan in (plan for plans in self.model.plans.values() for plan in plans):
            self.expect(id(plan) in self.explained, kind, plan)
        for space in self.model.spaces.values():
            self.expect(id(space) in self.explained and (space.released == NEVER or was_asked("release", space.id, space.released_time)), kind, space)
        for run, sizes in self.model.sizes.items():
            for size in sizes:
                self.expect(was_asked("resize", (run, len(size.positions)), size.time), kind, size)

    # ---- Answers that say how things stand

    def floors(self):
        """Gives each call the highest height that its gateway had told anyone of. It may not answer from lower."""
        moments = [(call["began"], 1, nth) for nth, call in enumerate(self.calls)] + [(call["ended"], 0, nth) for nth, call in enumerate(self.calls)]
        told = defaultdict(int)
        for _, is_beginning, nth in sorted(moments):
            call = self.calls[nth]
            if is_beginning:
                call["floor"], call["newest"] = told[call["peer"]], max(told.values(), default=0)
            elif isinstance(call["answer"], dict) and (height := call["answer"].get("height")):
                self.expect(call["method"] != "GET" or height >= call["floor"], "a gateway went back in height", f"{height} after {call['floor']}", call)
                self.expect(call["method"] != "GET" or not call["floor"] <= height < call["newest"], "a read was not fresh", f"{height} after {call['newest']}", call)
                told[call["peer"]] = max(told[call["peer"]], height)

    def heights(self, call, versions):
        """Each height that the call may have been answered from, and at which any of `versions` was new."""
        later = {each.height for each in versions if each.height > call["floor"] and each.time <= call["ended"] + SLACK}
        return sorted({call["floor"]} | later)

    def answers(self):
        self.confirmed = {}  # an id or a facility -> when it was first confirmed
        for call in (call for call in self.calls if call["kind"] in ("book", "space", "edit") and verdict(call) == SAVED):
            made = call["answer"].get("appointment") or call["answer"].get("space") or {"id": fold(call["answer"]["id"])}
            self.confirmed[made["id"]] = min(call["ended"], self.confirmed.get(made["id"], NEVER))
        for call in (call for call in self.calls if call["kind"] == "list" and call["status"] == 200):
            for shown in call["answer"]["appointments"]:
                self.confirmed[shown["id"]] = min(call["ended"], self.confirmed.get(shown["id"], NEVER))
        for call in self.calls:
            status, kind = call["status"], call["kind"]
            self.expect(status in (None, 200, 403, 404, 409, 422, 503, 504), "a status that is not documented", f"{status} {words(call)}", call)
            if status == 404 and kind != "pry":
                self.absence(call)
            elif status == 200 and kind not in WRITES + ("pry",):
                getattr(self, f"read_{kind}")(call, call["answer"])
            elif kind in WRITES and verdict(call) == NO and not is_passing(call):
                self.refusal(call)

    def absence(self, call):
        subject = call["about"].get("id") or fold(call["about"].get("facility", ""))
        age = call["began"] - self.confirmed.get(subject, NEVER if subject else 0)
        is_gone = call["kind"] == "release" and subject in self.model.spaces and self.model.spaces[subject].released_time <= call["ended"] + SLACK
        self.expect(age < 0 or is_gone, f"told that what was confirmed does not exist [{call['kind']}]", f"confirmed {age:.1f} s before; {words(call)}", call)

    def refusal(self, call):
        """A refusal must have been true at some height that its gateway could have read."""
        if call["key"]:
            call = {**call, "floor": min(each["floor"] for each in self.requests[call["request"]])}
        kind, body = call["kind"], call["body"]
        if kind in ("book", "move"):
            own = self.model.appointments.get(call["about"].get("id"), [])
            facility = own[0].facility if own else fold(call["about"].get("facility", ""))
            histories, plans = self.model.by_facility[facility], self.model.plans.get(facility, [])

            def is_true(height):
                moved, plan, start = at(own, height), at(plans, height), instant(body["start"])
                if not plan or kind == "move" and not (moved and moved.is_booked):
                    return call["status"] == 409 and moved
                end = start + 60 * (body.get("minutes") or moved.shown["minutes"])
                doors = [door for door in ([fold(body["door"])] if "door" in body else plan.doors) if plan.allows(door, start, end)]
                others = [each for each in self.model.booked(histories, height) if each is not moved]
                return not doors if call["status"] != 200 else doors and all(any(each.overlaps(door, start, end) for each in others) for door in doors)

            versions = plans + [each for revisions in histories for each in revisions]
        elif kind == "edit":
            facility = fold(call["about"]["facility"])
            histories, plans = self.model.by_facility[facility], self.model.plans[facility]

            def is_true(height):
                if call["status"] == 403:
                    return plans and plans[0].owner != call["broker"]
                plan, standing = Plan(0, 0, "", body), self.model.booked(histories, height)
                return standing and (plan.cell != at(plans, height).cell or not call["about"]["strand"] and any(map(plan.strands, standing)))

            versions = plans + [each for revisions in histories for each in revisions]
        elif kind in ("space", "resize"):
            run = run_of(call)
            sizes, spaces = self.model.sizes[run], [space for space in self.model.spaces.values() if space.run == run]

            def is_true(height):
                sold, size = sum(len(space.positions) for space in self.model.sold(run, height)), at(sizes, height)
                if kind == "space":
                    return size and len(size.positions) - sold < body["pallets"]
                return sizes[0].owner != call["broker"] if call["status"] == 403 else body["pallets"] < sold

            versions = sizes + spaces + [Stamp(each.released, each.released_time) for each in spaces]
        else:
            versions, is_true = [], lambda height: False
        self.expect(any(map(is_true, self.heights(call, versions))), f"a refusal was never true [{kind}: {gist(call)}]", words(call), call)

    def read_plan(self, call, answer):
        plans = self.model.plans[fold(call["about"]["facility"])]
        possible = [(plan.owner, plan.plan["name"]) for height in self.heights(call, plans) if (plan := at(plans, height))]
        self.expect((answer["owner"], answer["name"]) in possible, "a plan is wrong", answer, call)

    def read_day(self, call, answer):
        facility, day = fold(call["about"]["facility"]), call["about"]["day"]
        plan = at(self.model.plans[facility], answer["height"])
        may_read = lambda each: call["broker"] in (each.broker, plan.owner)
        wanted = [
            (each.start, each.door, each.shown["minutes"], each.broker, each.id, each.shown["load"] if may_read(each) else None, plan.strands(each))
            for each in self.model.booked(self.model.by_facility[facility], answer["height"])
            if plan.day_of(each.start) == day
        ]
        found = [(instant(each["start"]), fold(each["door"]), each["minutes"], each["holder"], each["id"], each["load"], bool(each["stranded"])) for each in answer["holdings"]]
        self.expect(Counter(found) == Counter(wanted), "a facility's day is wrong", set(found) ^ set(wanted), call)
        is_right = answer["facility"]["name"] == plan.plan["name"] and list(map(instant, answer["slots"])) == plan.slots(day)
        self.expect(is_right, "a day's plan or slots are wrong", answer["slots"], call)

    def read_free(self, call, answer):
        facility, length = fold(call["about"]["facility"]), 60 * call["about"]["minutes"]
        plan, booked = at(self.model.plans[facility], answer["height"]), self.model.booked(self.model.by_facility[facility], answer["height"])
        is_free = lambda door, start: plan.allows(door, start, start + length) and not any(each.overlaps(door, start, start + length) for each in booked)
        wanted = [(start, door) for start in plan.slots(call["about"]["day"]) for door in plan.doors if is_free(door, start)]
        found = [(instant(each["start"]), fold(each["door"])) for each in answer["free"]]
        self.expect(found == wanted, "the free doors are wrong", set(found) ^ set(wanted), call)

    def may_show(self, call, revision, shown):
        plans = self.model.plans[revision.facility]
        stranded = {revision.is_booked and plan.strands(revision) for height in self.heights(call, plans) if (plan := at(plans, height))}
        return plain(shown) == plain(revision.shown) and bool(shown["stranded"]) in stranded

    def read_list(self, call, answer):
        booked = self.model.booked(self.model.by_broker[call["broker"]], answer["height"])
        wanted = {each.id: each for each in booked if each.shown["start"][:10] == call["about"]["day"]}
        is_right = sorted(each["id"] for each in answer["appointments"]) == sorted(wanted)
        is_right = is_right and all(self.may_show(call, wanted[each["id"]], each) for each in answer["appointments"])
        self.expect(is_right, "a broker's list is wrong", answer, call)

    def possible(self, call, revisions):
        return [at(revisions, height) for height in self.heights(call, revisions)]

    def read_look(self, call, answer):
        possible = self.possible(call, self.model.appointments.get(call["about"]["id"], []))
        self.expect(any(each and self.may_show(call, each, answer) for each in possible), "an appointment is shown wrongly", answer, call)

    def read_history(self, call, answer):
        wanted = [(each.height, each.shown) for each in self.model.appointments.get(call["about"]["id"], []) if each.height <= answer["height"]]
        self.expect([(each["height"], each["appointment"]) for each in answer["revisions"]] == wanted, "a history is wrong", answer, call)

    def read_trailer(self, call, answer):
        size, sold = at(self.model.sizes[run_of(call)], answer["height"]), self.model.sold(run_of(call), answer["height"])
        wanted = sorted((space.id, space.broker, len(space.positions), call["broker"] in (space.broker, size.owner)) for space in sold)
        found = sorted((each["id"], each["holder"], each["pallets"], bool(each["load"])) for each in answer["bookings"])
        is_right = (found, answer["pallets"], answer["free"]) == (wanted, len(size.positions), len(size.positions) - sum(each[2] for each in wanted))
        self.expect(is_right, "a run is shown wrongly", answer, call)
        self.is_sized_as_shown(call, answer)

    def read_calendar(self, call, text):
        entries = defaultdict(list)
        for entry in re.findall(r"BEGIN:VEVENT\r\n(.*?)END:VEVENT", text.replace("\r\n ", ""), re.S):
            fields = dict(line.split(":", 1) for line in entry.splitlines())
            entries[fields["UID"].split("@")[0]].append((int(fields["SEQUENCE"]), instant(fields["DTSTART"]), instant(fields["DTEND"])))
        for revisions in self.model.by_broker[call["broker"]]:
            is_due = lambda each: each and each.is_booked and each.start < call["began"] + 60 * 86400
            possible = [[(each.sequence, each.start, each.end)] if is_due(each) else [] for each in self.possible(call, revisions)]
            found = entries.pop(revisions[0].id, [])
            what = ["leaves out an appointment", "shows an appointment wrongly"][len(found)] if len(found) < 2 else "has an appointment twice"
            self.expect(found in possible, f"the calendar {what}", f"{revisions[0].id} is {found}, and may be {possible}", call)
        self.expect(not entries, "the calendar has what is not the broker's", list(entries), call)

    def secrecy(self):
        readers = {}
        for call in (calls[0] for calls in self.requests.values() if calls[0]["kind"] in ("book", "space")):
            owners = self.model.plans[fold(call["about"]["facility"])] if call["kind"] == "book" else self.model.sizes[run_of(call)]
            for secret in (call["body"]["load"], call["body"]["details"]["driver"]):
                readers[secret] = {call["broker"], owners[0].owner}
        for call in self.calls:
            text = json.dumps(call["answer"])
            text += "".join(base64.b64decode(each).decode("latin-1") for each in re.findall(r'"base64": "([^"]*)"', text))
            for secret in re.findall(r"SEALED-[\w-]+", text.replace(r"\r\n ", "")):
                self.expect(call["broker"] in readers.get(secret, ()), "a rival was shown a load", secret, call)
            if call["kind"] == "pry" and "/appointments/" in call["path"]:
                self.expect(call["status"] != 200 or verdict(call) != SAVED, "a rival's appointment was shown or cancelled", call["answer"], call)

    # ---- What is told of changes

    def in_order(self, name, broker, changes):
        """`changes` are heights, kinds and appointments, and must be all of the broker's, once each and in order."""
        kind = lambda each: "cancelled" if not each.is_booked else "moved" if each.sequence else "booked"
        wanted = {(each.id, each.sequence): (each.height, kind(each), each.shown) for revisions in self.model.by_broker[broker] for each in revisions}
        found = [((change[2]["id"], change[2]["sequence"]), change) for change in changes]
        what = name.split()[0]
        self.expect(not (missed := wanted.keys() - dict(found).keys()), f"a {what} missed a change", f"{name}: {sorted(missed)}")
        self.expect(len(found) == len(dict(found)), f"a {what} told of a change twice", name)
        self.expect(not (wrong := [change for key, change in found if wanted.get(key) != change]), f"a {what} told of a change wrongly", f"{name}: {wrong[:2]}")
        heights = [change[0] for change in changes]
        self.expect(heights == sorted(heights), f"a {what} is out of order", name)

    def webhooks(self):
        bodies = defaultdict(set)
        for hook in self.all("hook"):
            secret, taken = base64.b64decode(hook["secret"].removeprefix("whsec_")), {}
            for post in (post for post in self.all("webhook") if post["peer"] == hook["peer"]):
                signature = hmac.digest(secret, f"{post['id']}.{post['timestamp']}.{post['body']}".encode(), "sha256")
                self.expect(f"v1,{base64.b64encode(signature).decode()}" in post["signature"].split(), "a webhook's signature is wrong", post)
                body = json.loads(post["body"])
                bodies[body["data"]["appointment"]["id"], body["data"]["appointment"]["sequence"]].add(post["id"])
                if post["taken"]:
                    taken.setdefault(post["id"], (body["data"]["height"], body["type"].removeprefix("appointment."), body["data"]["appointment"]))
            self.in_order(f"webhook of {hook['peer']}", self.broker_of[hook["peer"]], list(taken.values()))
        for change, ids in bodies.items():
            self.expect(len(ids) == 1, "one change has two webhook ids", change)

    def feeds(self):
        for broker in set(self.broker_of.values()):
            changes = [change for event in self.all("feed") if event["broker"] == broker for change in event["changes"]]
            self.in_order(f"feed of {broker}", broker, [(change["height"], change["kind"], change["appointment"]) for change in changes])


def load(path):
    with (lzma.open if Path(path).suffix == ".xz" else open)(path) as file:
        return [json.loads(line) for line in file]


def main(path):
    checker = Checker(load(path))
    violations, model = checker.run(), checker.model
    writes = Counter(verdict(call) for calls in checker.requests.values() for call in calls)
    print(f"{len(checker.calls)} calls. Of the writes, {writes[SAVED]} were confirmed, {writes[NO]} refused and {writes[UNKNOWN]} left unknown.")
    print(
        f"The log has {len(model.appointments)} appointments with {sum(map(len, model.appointments.values()))} revisions,",
        f"{sum(map(len, model.plans.values()))} plans and {len(model.spaces)} bookings of space. {len(checker.all('webhook'))} webhooks came.",
    )
    print("Faults:", ", ".join(f"{count} {kind}" for kind, count in Counter(fault["kind"] for fault in checker.all("fault")).items()) or "none")
    if not model.appointments or not model.spaces:
        violations.append(("the run proves nothing", "no appointment or no space was booked"))
    return known.report(violations)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))
