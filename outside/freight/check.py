#!/usr/bin/env python3
"""Checks a record against what the documents promise. It shares no code with the recorder. Usage: check.py RECORD"""

import base64
import bisect
import hmac
import itertools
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
from model import MARKS, NEVER, Model, Plan, Stamp, at, fold, instant

SLACK = 0.25  # seconds by which a block's date may be ahead of its making
EARLY = 2  # and by which it may be behind
POSTDATING = 10  # and by which seats let a lying leader put it ahead
STOP = 10  # seconds with no confirmed write and no fault that count as a stop of the log, in an upgrade that needs none
BLOCK_GAP_MS = 200  # the least by which a block's date follows its parent's
TELLING = 15  # seconds of its gateways' service in which a holder must note an edit that no one saw confirmed
WRITES = ("book", "move", "cancel", "edit", "resize", "space", "release", "trip", "confirm", "amend", "rule", "evict", "bar", "stop", "unstop", "shift")
UNTRACED = ("cancel", "resize", "release", "confirm", "rule", "evict", "bar", "stop", "unstop")  # Their `effects_of` check that they are in the log.
SAVED, NO, UNKNOWN = "saved", "no", "unknown"


def verdict(call):
    status, answer = call["status"], call["answer"]
    if status in (None, 504) or answer.get("result") == "unknown":
        return UNKNOWN
    return SAVED if status == 200 and answer.get("result", "done") in ("booked", "done", "partial") else NO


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


def is_undecided(call):
    return call["kind"] in WRITES and (verdict(call) == UNKNOWN or is_passing(call))


def awaits_the_switch(call):
    """Whether a write was told that freight is read-only until the log has switched."""
    return "upgrade ready" in words(call)


def name_changes(found):
    """The program of protocol version 1 names no `change`, since there the state and the sequence tell it."""
    if isinstance(found, dict) and {"state", "sequence"} <= found.keys():
        found.setdefault("change", holders_change(found))
    for inner in found.values() if isinstance(found, dict) else found if isinstance(found, list) else ():
        name_changes(inner)


def holders_change(shown):
    return "cancelled" if shown["state"] == "cancelled" else "moved" if shown["sequence"] else "booked"


def plain(appointment):
    return {name: value for name, value in appointment.items() if name != "stranded"}


def run_of(call):
    return f"space/{call['about']['day']}/{fold(call['about']['trailer'])}"


def fits(spaces, size):
    """Version 1 sells only the positions that a run names. Version 2 sells only the lowest that earlier bookings leave, up to the run's size."""
    held = lambda counts: {position for space in filter(counts, spaces) for position in space.positions}
    old, earlier = held(lambda space: space.is_old), held(lambda space: space.is_old or space.height <= size.height)
    lowest = [position for position in range(1, size.pallets + 1) if position not in earlier][: size.pallets - len(earlier)]
    return len(held(bool)) <= size.pallets and held(bool) <= earlier.union(lowest) and (size.positions is None or old <= size.positions)


def postdated(dates, reads):
    """The heights whose dates may be ahead: a liar adds 10 s to its block's, and honest leaders then add the least that they may. Every other date must be true.

    A stall leaves the same gap. So one of `reads`, each a height and a time, must have shown a block of the stretch before its date.
    """
    stretches = []
    for height, (parent, date) in enumerate(itertools.pairwise(dates), 2):
        if date - parent >= 1000 * POSTDATING + BLOCK_GAP_MS:
            stretches.append({height})
        elif date - parent == BLOCK_GAP_MS and stretches and height - 1 in stretches[-1]:
            stretches[-1].add(height)
    ahead = {height for height, time in reads if 0 < height <= len(dates) and time + SLACK < dates[height - 1] / 1000}
    return set().union(*(stretch for stretch in stretches if stretch & ahead))


class Checker:
    def __init__(self, events):
        is_old = events[0].get("protocol", 1) == 1
        for event in events:
            event["is_old"] = is_old = is_old and event["what"] != "replaced"
            if event["what"] == "webhook":
                event["told"] = json.loads(event["body"])
            if is_old:
                name_changes(event)
        self.events, self.model, self.violations = events, Model(events), []
        self.broker_of = events[0]["peers"]
        self.calls = sorted(self.all("call"), key=lambda call: call["began"])
        self.requests = defaultdict(list)
        for call in self.calls:
            if call["kind"] in WRITES:
                self.requests[call["request"]].append(call)
        reads = [(call["answer"]["height"], call["ended"]) for call in self.calls if call["method"] == "GET" and isinstance(call["answer"], dict) and call["answer"].get("height")]
        self.postdated = postdated([time for event in self.all("dates") for time in event["times"]], reads) if events[0].get("liars") else set()
        # A refusal's height is no evidence, since no rule holds it against the log.
        witnesses = [call for call in self.calls if isinstance(call["answer"], dict) and verdict(call) == SAVED]
        told = sorted((call["ended"], call["answer"].get("version" if call["kind"] == "edit" else "height") or 0) for call in witnesses)  # A plan's version is its height.
        self.told = list(itertools.accumulate(told, lambda last, each: (each[0], max(last[1], each[1]))))  # a time, and the highest height told by then
        self.model.correct_times(self.made)

    def made(self, height, date):
        """A lying leader may date a block ahead. That shows when a caller is told of its height before its date."""
        nth = bisect.bisect_left(self.told, height, key=lambda each: each[1])
        return self.told[nth][0] if height in self.postdated and nth < len(self.told) and SLACK < date - self.told[nth][0] <= POSTDATING else date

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
            self.floors(), self.doors(), self.changes(), self.pallets(), self.cells(), self.claims()
            self.writes(), self.answers(), self.dates(), self.secrecy(), self.receipts(), self.webhooks(), self.feeds()
            if self.all("stage"):
                self.stages()
        return self.violations

    # ---- Two releases side by side

    def stages(self):
        """The log never stops but for a fault, every release that serves confirms writes, and request keys pass between them."""
        stages, faults = self.all("stage"), self.all("fault")
        saved = sorted((call for call in self.calls if call["kind"] in WRITES and verdict(call) == SAVED), key=lambda call: call["ended"])
        firsts = [call for call in saved if call["answer"].get("repeat") is False]
        times = [stages[0]["at"]] + [call["ended"] for call in firsts if stages[0]["at"] < call["ended"] < stages[-1]["at"]] + [stages[-1]["at"]]
        for began, ended in itertools.pairwise(times):
            is_struck = any(fault["began"] < ended and began < fault["ended"] for fault in faults)
            self.expect(ended - began <= STOP or is_struck, "the upgrade stopped the log", f"for {ended - began:.1f} s from {began}")
        for stage, following in itertools.pairwise(stages):
            served = {call["is_beside"] for call in firsts if stage["at"] < call["began"] < following["at"]}
            self.expect(served >= set(stage["is_beside"]), "a release confirmed no write while it served", stage["name"])

        switch = next(stage["at"] for stage in stages if stage["protocol"] > stages[0]["protocol"])
        era = lambda call: "old" if call["is_beside"] else "new" if call["began"] < switch else "switched"
        eras = {call["request"]: era(call) for call in firsts}
        passed = {(eras[call["request"]], era(call)) for call in saved if call["key"] and call["request"] in eras}
        lacking = {("old", "new"), ("new", "old"), ("old", "switched"), ("new", "switched")} - passed
        self.expect(not lacking, "the run proves nothing", f"no request key passed between these: {sorted(lacking)}")

    # ---- The log by itself

    def doors(self):
        for id, revisions in self.model.appointments.items():
            is_whole = [each.sequence for each in revisions] == list(range(len(revisions))) and all(each.is_booked for each in revisions[:-1])
            self.expect(is_whole and revisions[0].is_booked, "a history has a gap, or goes on after a cancellation", id)
            for each in (each for each in revisions if each.is_booked and not each.is_owners):
                plan = at(self.model.plans[each.facility], each.height - 1)  # An edit in the same block came after it.
                self.expect(not plan.strands(each), "an appointment was booked against the plan", f"{id} at height {each.height}")
                for other in self.model.booked(self.model.by_facility[each.facility], each.height):
                    is_clash = other.id != id and other.overlaps(each.door, each.start, each.until)
                    self.expect(not is_clash, "a door went twice", f"{id} and {other.id} at height {each.height}")
        for id, plans in self.model.plans.items():
            self.expect(len({plan.owner for plan in plans}) <= 1, "a facility changed hands", id)

    def changes(self):
        """Each revision is named for what it did."""
        for id, revisions in self.model.appointments.items():
            plans = self.model.plans[revisions[0].facility]
            for before, each in zip([None] + revisions, revisions):
                self.expect(each.shown["state"] in ("booked", "cancelled"), "an honest booking is queued, evicted or held", each.shown)
                if each.is_owners:
                    is_stranded = each.shown["change"] == "stranded"
                    is_right = before and each.spots() == before.spots() and is_stranded == bool(each.shown["stranded"]) and (is_stranded or before.is_owners)
                    is_right = is_right and any(at(plans, height).strands(each) == is_stranded for height in (each.height - 1, each.height))
                else:
                    is_right = each.shown["change"] == holders_change(each.shown)
                self.expect(is_right, "a revision names the wrong change", f"{each.shown} at height {each.height}")
                # The owner and each of the holder's gateways may all note one edit.
                is_doubled = before and each.is_owners and each.shown["change"] == before.shown["change"]
                self.expect(not is_doubled, "one edit made two revisions", f"{id} at height {each.height}")

    def holders_are_told(self, plan, saved):
        """By the time that an edit is confirmed, each appointment's last revision says whether it is stranded. An edit that replaces it sooner takes that over.

        If no one saw the edit confirmed, its owner may have died before its notes, and the holder writes them.
        """
        facility = next(id for id, plans in self.model.plans.items() if plan in plans)
        replaced = min((each.time for each in self.model.plans[facility] if each.height > plan.height), default=NEVER)
        for revisions in self.model.by_facility[facility]:
            if (was := at(revisions, plan.height)) and was.is_booked and plan.strands(was) != (was.shown["change"] == "stranded"):
                kind = f"a holder was not told that its appointment was {'stranded' if plan.strands(was) else 'restored'}" + " [by an edit that was left unknown]" * (not saved)
                due = min(each["ended"] for each in saved) + SLACK if saved else self.noting_is_due(was.broker, plan)
                is_told = any(each.height > plan.height and each.time <= due for each in revisions)
                self.expect(is_told or replaced <= due and replaced < NEVER, kind, f"{was.id} at height {plan.height}")

    def noting_is_due(self, broker, plan):
        """Only seconds in which one of the broker's gateways answered a call count. With too few, the note is due by the record's end."""
        served = sorted({int(call["ended"]) for call in self.calls if call["broker"] == broker and call["status"] == 200 and call["began"] > plan.time and not is_undecided(call)})
        return served[TELLING] if len(served) > TELLING else NEVER

    def pallets(self):
        for detail in self.model.overwrites:
            self.expect(False, "a pallet went twice", detail)
        for space in self.model.spaces.values():
            self.expect(len({tuple(span) for span in space.positions.values()}) == 1, "pallets were not taken or given back whole", space.id)
        for run, sizes in self.model.sizes.items():
            self.expect(len({size.owner for size in sizes}) == 1, "a run changed hands", run)
            for height in {each.height for each in sizes + [space for space in self.model.spaces.values() if space.run == run]}:
                self.expect(fits(self.model.sold(run, height), at(sizes, height)), "a run was oversold", f"{run} at height {height}")

    def cells(self):
        """Version 1's cells are those of the appointments that stood at its end, whatever has become of them since."""
        for id, plans in self.model.plans.items():
            wanted = {
                (f"facility/{id}/{datetime.fromtimestamp(start, timezone.utc):%Y-%m-%dT%H:%MZ} {each.door}", each.id, each.broker)
                for each in self.model.frozen(id)
                for start in range(each.start, each.end, [plan for plan in plans if plan.is_old][-1].cell)
            }
            found = {(row["key"], row["value"], row["writer"]) for row in self.model.folders[f"facility/{id}/"] if row["key"] != f"facility/{id}/plan"}
            self.expect(found <= wanted, "a cell is held for no appointment", sorted(found - wanted))
            self.expect(wanted <= found, "an appointment lacks a cell", sorted(wanted - found))

    def claims(self):
        """At every height, an appointment's live claims cover exactly its door and time."""
        for facility, changes in self.model.changes.items():
            frozen, by_id = {each.id: each for each in self.model.frozen(facility)}, defaultdict(list)
            for change in changes:
                by_id[change.id].append(change)
            for id in by_id.keys() | {revisions[0].id for revisions in self.model.by_facility[facility]}:
                revisions = self.model.appointments.get(id, [])
                held_by = lambda revision: Counter((revision.broker, spot) for spot in revision.spots()) if revision else Counter()
                found = held_by(frozen.get(id))
                for height in sorted({each.height for each in by_id[id] + [each for each in revisions if not each.is_old]}):
                    for change in (change for change in by_id[id] if change.height == height):
                        found.update({(change.holder, spot): 1 if change.is_gain else -1 for spot in change.spots})
                    wanted = held_by(at(revisions, height))
                    self.expect(found <= wanted, "a claim is live for no appointment", f"{id} at height {height}: {list(found - wanted)}")
                    self.expect(wanted <= found, "an appointment lacks a claim", f"{id} at height {height}: {list(wanted - found)}")
        for key in self.model.strays:
            self.expect(False, "a resource has a row that no route makes", key)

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

        self.askers = defaultdict(list)  # a load -> the calls with no key that asked to book it
        for call in (call for call in self.calls if call["kind"] == "book" and not call["key"]):
            self.askers[call["body"]["load"]].append(call)

        for calls in self.requests.values():
            first = calls[0]
            if first["kind"] == "book" and not first["key"] and verdict(first) == SAVED and first["answer"]["repeat"]:
                self.found_again(first)
                continue
            saved = [call for call in calls if verdict(call) == SAVED]
            effects = getattr(self, f"effects_of_{first['kind']}")(first, saved)
            self.expect(len(effects) <= 1, "a request took effect twice", [each.height for each in effects], first)
            for call in saved:
                self.expect(effects or call["kind"] in UNTRACED, "a confirmed write is not in the log", words(call), call)
            if effects:
                self.refusals_of_what_was_saved(calls, effects[0])
            if any(verdict(call) != NO for call in calls):
                self.explained.update(map(id, effects))
            self.one_answer(calls)
        self.leftovers()

    def is_identical(self, revision, body):
        asked = (instant(body["start"]), body["minutes"], fold(body.get("door", revision.door)))
        return revision.is_booked and (revision.start, revision.shown["minutes"], revision.door) == asked

    def found_again(self, call):
        """With no key, only an identical appointment that still stands is a repeat."""
        shown = call["answer"]["appointment"]
        possible = filter(None, self.possible(call, self.model.appointments.get(shown["id"], [])))
        is_right = any(self.is_identical(each, call["body"]) and self.may_show(call, each, shown) for each in possible)
        self.expect(is_right and shown["load"] == call["body"]["load"], "a repeat with no key was given what does not stand", shown, call)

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
            present = ("stranded", "block_time") if "version" in answer else ("stranded", "height", "pallets", "free", "bookings")
            # A stop's repeat is documented to have no `differences`. Its `warnings` are words, as its message is.
            passing = ("repeat", "message", "ticket", "differences", *["warnings"] * ("change" in answer), "current", "current_space", "current_appointments") if "result" in answer else present
            return {name: value for name, value in answer.items() if name not in passing}

        for first, call in ((results[0], call) for call in results[1:]):
            is_told_elsewhere = verdict(first) == SAVED and verdict(call) == NO
            is_only_reworded = first["status"] != 200 and verdict(call) == NO
            if meaning(first) != meaning(call) and not is_told_elsewhere and not is_only_reworded:
                kind = f"a key gave two results [{'a refusal' if first['status'] != 200 else verdict(first)}, and then {'saved' if verdict(call) == SAVED else 'a refusal'}]"
                self.expect(False, kind, f"{json.dumps(first['answer'])} and then {json.dumps(call['answer'])}", call)
        originals = [call for call in results if verdict(call) == SAVED and call["answer"].get("repeat") is False and call["answer"]["height"]]
        self.expect(len(originals) <= 1, "two calls under one key were each told that they were the first", "", calls[0])

    def is_as_asked(self, revision, call, before=None, body=None):
        body = body or call["body"]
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
            self.is_current(call, effects[0])
        return effects

    def is_current(self, call, effect):
        """A repeat says what has become of its appointment, unless that is as it was."""
        possible = [each for each in self.possible(call, self.model.appointments.get(effect.id, [])) if each and each.sequence >= effect.sequence]
        if current := call["answer"].get("current"):
            self.expect(any(self.may_show(call, each, current) for each in possible), "a repeat's `current` is wrong", current, call)
        elif call["answer"]["repeat"] and not call["is_old"]:
            is_as_it_was = any(each.spots() == effect.spots() and each.shown["change"] != "stranded" for each in possible)
            self.expect(is_as_it_was, "a repeat hides what has become of its booking", words(call), call)

    def effects_of_book(self, call, saved):
        effects = sorted(self.by_load[call["body"]["load"]], key=lambda each: each.height)
        if len(askers := self.askers[call["body"]["load"]]) > 1:
            for earlier, later in itertools.combinations(effects, 2):
                stood = at(self.model.appointments[earlier.id], later.height)
                self.expect(later.is_old or not self.is_identical(stood, call["body"]), "a retry with no key booked a second door", [earlier.id, later.id], call)
            # Each is its own call's if an answer says so, and the rest go in turn to the calls that were left unknown.
            named = {each["request"]: each["answer"]["appointment"]["id"] for each in askers if verdict(each) == SAVED and not each["answer"]["repeat"]}
            unknown = [each["request"] for each in askers if verdict(each) == UNKNOWN and each["answer"] != "ConnectionRefusedError"]
            named |= dict(zip(unknown, [each.id for each in effects if each.id not in named.values()]))
            effects = [each for each in effects if each.id == named.get(call["request"])]
        for each in effects:
            self.is_as_asked(each, call)
        return self.is_as_answered(effects, saved)

    def effects_of_move(self, call, saved):
        revisions = self.model.appointments.get(call["about"]["id"], [])
        effects = [each for each in revisions[1:] if each.is_booked and not each.is_owners and each.start == instant(call["body"]["start"])]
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
            self.expect(not (plan.is_old and standing) or plan.cell == before.cell, "the cells' length changed under an appointment", plan, call)
            if replaces := call["about"].get("replaces"):
                self.expect(replaces == before.height, "an edit replaced a version that it had not read", f"{before.height}", call)
            elif before and not plan.is_old and call["method"] == "PUT":
                self.expect(not plan.drops_a_closure_of(before), "an edit dropped a closure that it had not read", plan, call)
            if call["method"] == "PATCH":
                self.expect(plan.plan == before.patched(call["body"]), "a PATCH changed what it was not given", plan, call)
            if not plan.is_old:
                self.holders_are_told(plan, saved)
            self.expect(call["about"]["strand"] or not stranded, "an edit silently stranded an appointment", sorted(stranded), call)
            for each in saved:
                is_untouched = lambda id: all(later.height <= plan.height or later.time > each["ended"] + SLACK for later in self.model.appointments[id])
                unnamed = set(filter(is_untouched, stranded)) - {holding["id"] for holding in each["answer"].get("stranded", [])}
                self.expect(not unnamed, "the answer to an edit leaves out what it stranded", sorted(unnamed), each)
        return effects

    def effects_of_resize(self, call, saved):
        sizes = self.model.sizes[run_of(call)]
        first, last = self.requests[call["request"]][0]["began"], min((each["ended"] for each in saved), default=0)
        possible = [size for size in sizes if size.pallets == call["body"]["pallets"] and first - EARLY <= size.time <= last + SLACK]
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
        is_right = size and answer["pallets"] == size.pallets
        is_right = is_right and answer.get("version") in [each.height for each in written or [size] if each.height <= size.height]
        self.expect(is_right, "a run's size or version is wrong", answer, call)

    def effects_of_space(self, call, saved):
        effects = [self.model.spaces[id] for id in self.space_of_load[call["body"]["load"]] if id in self.model.spaces]
        for space in effects:
            is_right = (space.run, space.broker, len(space.positions)) == (run_of(call), call["broker"], call["body"]["pallets"])
            self.expect(is_right, "what was saved is not what was asked for", space, call)
            for each in saved:
                self.expect((each["answer"]["space"]["id"], each["answer"]["height"]) == (space.id, space.height), "what was saved is not what was confirmed", space, each)
                if each["answer"].get("current_space"):
                    self.expect(space.released_time <= each["ended"] + SLACK, "a repeat's `current` is wrong", each["answer"], each)
                elif not each["is_old"]:
                    self.expect(space.released > each["floor"], "a repeat hides what has become of its booking", words(each), each)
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
            self.expect(id(each) in self.explained or each.is_owners or each.shown["state"] == "cancelled" and was_asked("cancel", each.id, each.time), kind, each.shown)
        for plan in (plan for plans in self.model.plans.values() for plan in plans):
            self.expect(id(plan) in self.explained, kind, plan)
        for space in self.model.spaces.values():
            self.expect(id(space) in self.explained and (space.released == NEVER or was_asked("release", space.id, space.released_time)), kind, space)
        for run, sizes in self.model.sizes.items():
            for size in sizes:
                self.expect(was_asked("resize", (run, size.pallets), size.time), kind, size)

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
            if kind == "cheat":
                is_refused = status is None or status in (400, 403, 422, 503) or status == 200 and verdict(call) != SAVED
                self.expect(is_refused, "a raw write to freight's rows was taken", f"{call['body']}: {status} {words(call)}", call)
                continue
            self.expect(status in (None, 200, 403, 404, 409, 422, 503, 504), "a status that is not documented", f"{status} {words(call)}", call)
            if status == 404 and kind != "pry":
                self.absence(call)
            elif status == 200 and kind not in WRITES + ("pry",):
                getattr(self, f"read_{kind}")(call, call["answer"])
            elif kind in WRITES and awaits_the_switch(call):
                is_due = self.events[0].get("protocol", 1) < 3 and any(call["began"] < event["at"] for event in self.all("switched"))
                self.expect(is_due, "a write was told to wait for a switch that was over", words(call), call)
                is_right = verdict(call) == UNKNOWN if call["key"] else status == 409
                self.expect(is_right, "a write was told to wait for the switch with the wrong status", gist(call), call)
            elif kind in WRITES and verdict(call) == NO and not is_passing(call):
                self.refusal(call)
        for event in self.all("cheated"):
            self.expect(False, "a raw write to freight's rows was taken", event["row"])

    def dates(self):
        """A read gives its block's date, and a block has one date, which is no earlier than those before it."""
        dates = {(each.height, round(1000 * each.date)) for revisions in self.model.appointments.values() for each in revisions}
        for call in (call for call in self.calls if call["status"] == 200 and not call["is_old"] and call["kind"] in ("day", "free", "list", "history", "trailer")):
            if self.expect("block_time" in call["answer"], "a read has no date", "", call):
                dates.add((call["answer"]["height"], call["answer"]["block_time"]))
        for one, other in itertools.pairwise(sorted(dates)):
            self.expect(one[0] < other[0] and one[1] <= other[1], "a block's date is wrong", f"{one} and {other}")

    def absence(self, call):
        subject = call["about"].get("id") or fold(call["about"].get("facility", ""))
        age = call["began"] - self.confirmed.get(subject, NEVER if subject else 0)
        is_gone = call["kind"] == "release" and subject in self.model.spaces and self.model.spaces[subject].released_time <= call["ended"] + SLACK
        self.expect(age < 0 or is_gone, f"told that what was confirmed does not exist [{call['kind']}]", f"confirmed {age:.1f} s before; {words(call)}", call)

    def refusal(self, call):
        """A refusal must have been true at some height that its gateway could have read."""
        deciders = {call["is_old"]: call["ended"]}  # whether it is the old program -> the last moment at which it could decide
        if call["key"]:
            calls = self.requests[call["request"]]
            call = {**call, "floor": min(each["floor"] for each in calls)}
            # The old program may have stored the refusal unseen, or left the request to the one that first gave it.
            first = next(each for each in calls if verdict(each) == NO and not is_passing(each) and not awaits_the_switch(each))
            deciders = {first["is_old"]: call["ended"]}
            if any(each["is_old"] and each["answer"] != "ConnectionRefusedError" for each in calls):
                deciders[True] = min([call["ended"]] + [event["at"] for event in self.all("replaced")])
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
                if named := re.search(r"already has appointment (\w+)", words(call)):
                    twin = (named[1], call["broker"], body.get("load"), start, end)
                    return not call["key"] and any((each.id, each.broker, each.shown["load"], each.start, each.end) == twin and plan.strands(each) for each in others)
                return not doors if call["status"] != 200 else doors and all(any(each.overlaps(door, start, end) for each in others) for door in doors)

            versions = plans + [each for revisions in histories for each in revisions]
        elif kind == "edit":
            facility = fold(call["about"]["facility"])
            histories, plans = self.model.by_facility[facility], self.model.plans[facility]

            def is_true(height):
                if call["status"] == 403:
                    return plans and plans[0].owner != call["broker"]
                if not (before := at(plans, height)):
                    return False
                plan, standing = Plan(0, 0, "", before.patched(body)), self.model.booked(histories, height)
                replaces = call["about"].get("replaces")
                if replaces != before.height if replaces else not call["is_old"] and call["method"] == "PUT" and plan.drops_a_closure_of(before):
                    return call["status"] == 409
                return standing and (call["is_old"] and plan.cell != before.cell or not call["about"]["strand"] and any(map(plan.strands, standing)))

            versions = plans + [each for revisions in histories for each in revisions]
        elif kind in ("space", "resize"):
            run = run_of(call)
            sizes, spaces = self.model.sizes[run], [space for space in self.model.spaces.values() if space.run == run]

            def is_true(height):
                sold, size = sum(len(space.positions) for space in self.model.sold(run, height)), at(sizes, height)
                if kind == "space":
                    return size and size.pallets - sold < body["pallets"]
                return sizes[0].owner != call["broker"] if call["status"] == 403 else body["pallets"] < sold

            versions = sizes + spaces + [Stamp(each.released, each.released_time) for each in spaces]
        else:
            versions, is_true = [], lambda height: False
        was_true = False
        for is_old, ended in deciders.items():
            call = {**call, "is_old": is_old, "ended": ended}
            was_true |= any(map(is_true, self.heights(call, versions)))
        self.expect(was_true, f"a refusal was never true [{kind}: {gist(call)}]", words(call), call)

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
        # Every client is honest, and every appointment is days ahead.
        unfounded = [] if call["is_old"] else answer["queued"] + answer["late_cancellations"] + answer["flooders"]
        seen_as = lambda each: "booked" if each.shown["state"] in MARKS and not may_read(each) else each.shown["state"]  # A rival is shown no mark.
        states = {each.id: seen_as(each) for each in self.model.booked(self.model.by_facility[facility], answer["height"])}
        unfounded += [each for each in answer["holdings"] if each.get("disputed") or each.get("breaks") or not call["is_old"] and each["state"] != states.get(each["id"], "booked")]
        self.expect(not unfounded, "a day lists a queue, a dispute, a late cancellation or a flood that never was", unfounded, call)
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
        stranded = {revision.is_evicted or revision.is_booked and plan.strands(revision) for height in self.heights(call, plans) if (plan := at(plans, height))}
        return plain(shown) == plain(revision.shown) and bool(shown["stranded"]) in stranded

    def read_list(self, call, answer):
        newest = [at(revisions, answer["height"]) for revisions in self.model.by_broker[call["broker"]]]
        wanted = {each.id: each for each in newest if each and each.is_listed and each.shown["start"][:10] == call["about"]["day"]}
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
        is_right = (found, answer["pallets"], answer["free"]) == (wanted, size.pallets, size.pallets - sum(each[2] for each in wanted))
        self.expect(is_right, "a run is shown wrongly", answer, call)
        self.is_sized_as_shown(call, answer)

    def read_calendar(self, call, text):
        entries, unread = defaultdict(list), set()
        for entry in re.findall(r"BEGIN:VEVENT\r\n(.*?)END:VEVENT", text.replace("\r\n ", ""), re.S):
            fields = dict(line.split(":", 1) for line in entry.splitlines())
            if gap := re.fullmatch("APPOINTMENTS AT facility (.*) ARE MISSING FROM THIS CALENDAR", fields["SUMMARY"]):
                unread.add(fold(gap[1]))
                continue
            entries[fields["UID"].split("@")[0]].append((int(fields["SEQUENCE"]), instant(fields["DTSTART"]), instant(fields["DTEND"])))
        for revisions in self.model.by_broker[call["broker"]]:
            is_due = lambda each: each and each.is_listed and each.start < call["began"] + 60 * 86400
            possible = [[(each.sequence, each.start, each.end)] if is_due(each) else [] for each in self.possible(call, revisions)]
            found = entries.pop(revisions[0].id, [])
            possible += [[]] * (fold(revisions[0].shown["facility"]) in unread)
            what = ["leaves out an appointment", "shows an appointment wrongly"][len(found)] if len(found) < 2 else "has an appointment twice"
            self.expect(found in possible, f"the calendar {what}", f"{revisions[0].id} is {found}, and may be {possible}", call)
        self.expect(not entries, "the calendar has what is not the broker's", list(entries), call)

    def readers(self):
        readers = {}
        for call in (calls[0] for calls in self.requests.values() if calls[0]["kind"] in ("book", "space")):
            owners = self.model.plans[fold(call["about"]["facility"])] if call["kind"] == "book" else self.model.sizes[run_of(call)]
            for secret in (call["body"]["load"], call["body"]["details"]["driver"]):
                readers[secret] = {call["broker"], owners[0].owner}
        return readers

    def secrecy(self):
        readers = self.readers()
        for call in self.calls:
            text = json.dumps(call["answer"])
            text += "".join(base64.b64decode(each).decode("latin-1") for each in re.findall(r'"base64": "([^"]*)"', text))
            for secret in re.findall(r"SEALED-[\w-]+", text.replace(r"\r\n ", "")):
                self.expect(call["broker"] in readers.get(secret, ()), "a rival was shown a load", secret, call)
            if call["kind"] == "pry" and "/appointments/" in call["path"]:
                self.expect(call["status"] != 200 or verdict(call) != SAVED, "a rival's appointment was shown or cancelled", call["answer"], call)

    def receipts(self):
        for event in self.all("receipt"):
            last = self.model.appointments.get(event["id"], [None])[-1]
            said = re.search(r'(\w+) held door "(.*)" at "(.*)" from (\S+) for (\d+) minutes(.*)', event["text"])
            found = said and (said[1], fold(said[2]), fold(said[3]), instant(said[4]), int(said[5]), "only until" not in said[6])
            wanted = last and (last.broker, last.door, last.facility, last.start, last.shown["minutes"], last.is_booked and last.until == last.end)
            is_as_firm = last and ("NOT A FIRM BOOKING" in event["text"]) != self.was_firm(event["id"])
            self.expect(event["exit"] == 0 and found == wanted and is_as_firm, "a receipt does not prove its appointment", f"{event['id']}: {event['text']}")

    def was_firm(self, id):
        """Whether the appointment was neither a hold nor a request when it last had its door."""
        states = [each.shown["state"] for each in self.model.appointments[id] if each.is_booked]
        return not {"held", "requested"} & set(states[-1:])

    # ---- What is told of changes

    def is_true_unsaved(self, broker, height, kind, shown):
        """An unsaved change shows the revision of its height, as a plan judged it while that revision was the newest."""
        revisions = self.model.appointments.get(shown["id"], [])
        if not ((revision := at(revisions, height)) and revision.broker == broker and revision.is_booked and plain(shown) == plain(revision.shown)):
            return False
        plans, is_stranded = self.model.plans[revision.facility], bool(shown["stranded"])
        judges = [at(plans, height)] + [plan for plan in plans if plan.height > height and at(revisions, plan.height) is revision]
        # A new feed cannot know what its reader has heard of a plan that contradicted the revision.
        since = [at(plans, revision.height)] + [plan for plan in plans if plan.height > revision.height and at(revisions, plan.height - 1) is revision]
        is_news = is_stranded != (revision.shown["change"] == "stranded") or any(plan.strands(revision) != is_stranded for plan in since if plan.height <= height or plan in judges)
        return is_news and kind == ("stranded" if is_stranded else "restored") and any(plan.strands(revision) == is_stranded for plan in judges)

    def in_order(self, name, broker, changes):
        """Each of `changes` is a height, a kind, an appointment and whether it is unsaved. The saved ones must be all of the broker's, once each and in order."""
        keyed = lambda changes: [((change[2]["id"], change[2]["sequence"]), change) for change in changes]
        wanted = dict(keyed((each.height, each.shown["change"], each.shown) for revisions in self.model.by_broker[broker] for each in revisions))
        found = keyed(change[:3] for change in changes if not change[3])
        what = name.split()[0]
        for height, kind, shown, is_unsaved in changes:
            if is_unsaved:
                is_right = self.is_true_unsaved(broker, height, kind, shown)
                self.expect(is_right, f"a {what} told of an unsaved change that never was", f"{name}: {kind} at height {height}: {shown}")
        self.expect(not (missed := wanted.keys() - dict(found).keys()), f"a {what} missed a change", f"{name}: {sorted(missed)}")
        self.expect(len(found) == len(dict(found)), f"a {what} told of a change twice", name)
        self.expect(not (wrong := [change for key, change in found if wanted.get(key) != change]), f"a {what} told of a change wrongly", f"{name}: {wrong[:2]}")
        # An unsaved post has the height of its plan, however late a poll found that. It shares its revision's sequence, and follows that revision.
        heights = [change[0] for change in changes if not (change[3] and what == "webhook")]
        places = defaultdict(list)
        for height, _, shown, is_unsaved in changes:
            places[shown["id"]].append((shown["sequence"], height, bool(is_unsaved)))
        self.expect(all(each == sorted(each) for each in [heights, *places.values()]), f"a {what} is out of order", name)

    def webhooks(self):
        bodies = defaultdict(set)
        for hook in self.all("hook"):
            secret, taken = base64.b64decode(hook["secret"].removeprefix("whsec_")), {}
            for post in (post for post in self.all("webhook") if post["peer"] == hook["peer"]):
                signature = hmac.digest(secret, f"{post['id']}.{post['timestamp']}.{post['body']}".encode(), "sha256")
                self.expect(f"v1,{base64.b64encode(signature).decode()}" in post["signature"].split(), "a webhook's signature is wrong", post)
                body = post["told"]
                height, kind, shown, is_unsaved = change = body["data"]["height"], body["type"].removeprefix("appointment."), body["data"]["appointment"], body["data"].get("unsaved")
                bodies[shown["id"], shown["sequence"], is_unsaved and (kind, height)].add(post["id"])
                if post["taken"]:
                    taken.setdefault(post["id"], change)
            self.in_order(f"webhook of {hook['peer']}", self.broker_of[hook["peer"]], list(taken.values()))
        for change, ids in bodies.items():
            self.expect(len(ids) == 1, "one change has two webhook ids", change)
        for id, count in Counter(id for ids in bodies.values() for id in ids).items():
            self.expect(count == 1, "two changes have one webhook id", id)

    def feeds(self):
        for broker in set(self.broker_of.values()):
            changes = [change for event in self.all("feed") if event["broker"] == broker for change in event["changes"]]
            self.in_order(f"feed of {broker}", broker, [(change["height"], change["kind"], change["appointment"], change.get("unsaved")) for change in changes])


def load(path):
    with (lzma.open if Path(path).suffix == ".xz" else open)(path) as file:
        return [json.loads(line) for line in file]


def main(path, kind=Checker):
    checker = kind(load(path))
    violations, model = checker.run(), checker.model
    writes = Counter(verdict(call) for calls in checker.requests.values() for call in calls)
    print(f"{len(checker.calls)} calls. Of the writes, {writes[SAVED]} were confirmed, {writes[NO]} refused and {writes[UNKNOWN]} left unknown.")
    print(
        f"The log has {len(model.appointments)} appointments with {sum(map(len, model.appointments.values()))} revisions,",
        f"{sum(map(len, model.plans.values()))} plans and {len(model.spaces)} bookings of space. {len(checker.all('webhook'))} webhooks came,",
        f"{sum('unsaved' in post['told']['data'] for post in checker.all('webhook'))} of them unsaved.",
    )
    print("Faults:", ", ".join(f"{count} {kind}" for kind, count in Counter(fault["kind"] for fault in checker.all("fault")).items()) or "none")
    if not model.appointments or not model.spaces:
        violations.append(("the run proves nothing", "no appointment or no space was booked"))
    for replaced in checker.all("replaced"):
        is_from_version_1 = checker.events[0]["is_old"]
        is_old = lambda revision: revision.is_old if is_from_version_1 else revision.time < replaced["at"]
        later = Counter(each.shown["change"] for revisions in model.appointments.values() for was, each in itertools.pairwise(revisions) if is_old(was) and not is_old(each))
        repeats = sum({call["is_old"] if is_from_version_1 else call["ended"] < replaced["at"] for call in calls if verdict(call) == SAVED} == {True, False} for calls in checker.requests.values())
        print(f"Across the upgrade, {repeats} request keys were repeated, and old appointments were next", ", ".join(f"{change} ({count})" for change, count in later.items()))
        if not (repeats and later["moved"] and later["cancelled"]):
            violations.append(("the run proves nothing", "no old appointment was moved, none was cancelled, or no old key was repeated"))
    return known.report(violations)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))
