#!/usr/bin/env python3
"""Holds a record of several logs, each recovered from the last, against what the last one has. Usage: check.py RECORD"""

import bisect
import json
import lzma
import re
import sys
from collections import Counter, defaultdict
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).resolve().parents[1]))
import known
from claims import GRAIN, lane_names, replay

SLACK = 0.25  # seconds by which a block's date may be ahead of its making
SAVED, NO, UNKNOWN = "saved", "no", "unknown"


@dataclass(eq=False)
class Revision:
    """One write of a slot, a plan or an appointment. No other revision of its subject has its `mark`."""

    subject: str
    mark: object
    height: int
    time: float
    writer: str
    shown: dict
    before: "Revision" = None
    after: "Revision" = None


def instant(text):
    return int(datetime.fromisoformat(text).timestamp())


def mark_of(appointment):
    return instant(appointment["start"]) if appointment["state"] == "booked" else "cancelled"


def span(appointment):
    return range(start := instant(appointment["start"]), start + 60 * appointment["minutes"], GRAIN)


def seen_by(read):
    """The mark of the revision that a read gave."""
    return mark_of(read["answer"]) if read["kind"] == "look" else read["answer"]["name" if read["kind"] == "plan" else "value"]


def name_of(call):
    return call["kind"] + (f" by {call['by']}" if "by" in call else "")


def is_doubt(event):
    return event["event"] == "notice" and "recovery" in event["data"]["error"]


def verdict(call):
    if not call["sent"]:
        return None
    if call["status"] in (None, 504) or call["answer"].get("result") == "unknown":
        return UNKNOWN
    return SAVED if call["status"] == 200 and call["answer"].get("result", "done") in ("booked", "done") else NO


class Checker:
    def __init__(self, entries):
        self.entries, self.violations, self.seen = defaultdict(list), [], Counter()
        self.numbered = {entry["n"]: entry for entry in entries}
        for entry in entries:
            self.entries[entry["what"]].append(entry)
        self.recoveries = self.entries["recovery"]
        self.calls = [call for call in self.entries["call"] if "kind" in call]
        self.revisions = {}
        for entry in self.entries["key"]:
            is_plan = entry["key"].endswith("/plan")
            mark = lambda write: json.loads(write["value"])["plan"]["name"] if is_plan else write["value"]
            subject = entry["key"].split("/")[1] if is_plan else entry["key"]
            self.revisions[subject] = [Revision(subject, mark(each), each["height"], each["time"] / 1000, each["writer"], each) for each in entry["writes"]]
        for entry in self.entries["history"]:
            self.revisions[entry["id"]] = [Revision(entry["id"], mark_of(each["appointment"]), each["height"], each["time"] / 1000, entry["broker"], each["appointment"]) for each in entry["revisions"]]
        for revisions in self.revisions.values():
            for before, after in zip(revisions, revisions[1:]):
                before.after, after.before = after, before
        self.appointments = [self.revisions[entry["id"]] for entry in self.entries["history"]]

    def expect(self, holds, kind, detail, *entries):
        if not holds:
            self.violations.append((kind, f"{detail} (entries {[entry['n'] for entry in entries]})"))
        return holds

    def run(self):
        for entry in self.entries["trouble"]:
            self.expect(False, "P24/stopped", f"{entry['peer']}: {entry['text']}", entry)
        if self.expect(self.entries["end"], "P76/not-read-back", "the record has no end"):
            self.kept = [int(re.search(r"kept up to height (\d+)", each["text"])[1]) for each in self.recoveries]
            for part in (self.losses, self.slots, self.doors, self.writes, self.reads, self.versions, self.streams):
                part()
        return self.violations

    # Which log an entry or a height belongs to

    def log_of(self, entry):
        return sum(recovery["n"] < entry["n"] for recovery in self.recoveries)

    def log_at(self, height):
        return bisect.bisect_left(self.kept, height)

    def is_kept(self, entry, height):
        """Whether the block that had this height at the time of this entry is in the last log."""
        return self.log_at(height) <= self.log_of(entry)

    def may_be_lost(self, entry):
        """Whether this entry came after the backups that its log was recovered from."""
        return any(backup["n"] < entry["n"] and self.log_of(backup) == self.log_of(entry) for backup in self.entries["backup"])

    def losses(self):
        """A block may be lost only if no disk has it, and only once a draft has refused and the loss has been accepted."""
        for recovery in self.recoveries:
            self.expect(not recovery["lost"] or not recovery["accepted"], "P76/not-resumed", f"it asked to accept {recovery['accepted']}", recovery)
        for call in self.calls:
            if (height := call["answer"].get("height")) and not self.is_kept(call, height):
                recovery = self.recoveries[self.log_of(call)]
                self.expect(recovery["accepted"] and "Accepted as lost" in recovery["text"], "P76/loss-not-named", f"height {height} was not kept", call, recovery)
                self.expect(self.may_be_lost(call), "P76/lost-though-on-disk", f"height {height} was not kept", call, recovery)

    # The last log by itself

    def slots(self):
        rows = {row["key"]: row["value"] for entry in self.entries["folder"] for row in entry["rows"] if row["key"].startswith("dock/")}
        for key, revisions in self.revisions.items():
            if key.startswith("dock/"):
                self.expect(len(revisions) <= 1, "P1/booked-twice", f"{key} at {[each.height for each in revisions]}")
                self.expect(rows.get(key) == (revisions[-1].mark if revisions else None), "P39/wrong-listing", key)

    def doors(self):
        def cells(height):
            standing = [next((each for each in reversed(revisions) if each.height <= height), None) for revisions in self.appointments]
            return [
                ((each.shown["facility"], each.shown["door"], start), each.subject, each.writer)
                for each in standing if each and each.mark != "cancelled" for start in span(each.shown)
            ]  # fmt: skip

        for height in {each.height for revisions in self.appointments for each in revisions}:
            twice = [cell for cell, count in Counter(cell for cell, _, _ in cells(height)).items() if count > 1]
            self.expect(not twice, "P90/door-went-twice", f"{twice} at height {height}")
        unclaimed, strays = Counter(cells(float("inf"))), []
        for entry in (entry for entry in self.entries["folder"] if entry["folder"].startswith("~")):
            facility, doors = entry["folder"].split("/")[1], lane_names(entry["rows"])
            for change in replay(entry["rows"], {}, strays):
                unclaimed.update({((facility, doors[lane], start), change.id, change.holder): -1 if change.is_gain else 1 for lane, start in change.spots})
        self.expect(not (odd := strays + [cell for cell, count in unclaimed.items() if count]), "P90/claims-are-not-the-appointments", odd)
        for each in (each for revisions in self.appointments for each in revisions):
            step = each.shown["sequence"] - (each.before.shown["sequence"] if each.before else -1)
            may_leap = self.log_at(each.height) > (self.log_at(each.before.height) if each.before else 0)
            self.expect((step == 1 or step > 1 and may_leap) and (each.mark != "cancelled" or not each.after), "P43/history-has-a-gap", each.shown)

    # Calls against the last log

    def effects(self, calls):
        call, body = calls[0], calls[0]["body"]
        if call["kind"] == "appoint":
            return [revisions[0] for revisions in self.appointments if revisions[0].shown["load"] == body["load"]]
        revisions = self.revisions.get(call["subject"], [])
        if call["kind"] == "cancel":  # Several may ask, so only an answer shows whose the cancellation was.
            told = {each["answer"].get("height") for each in calls if verdict(each) == SAVED and self.is_kept(each, each["answer"].get("height") or 0) and "already" not in each["answer"]["message"]}
            return [each for each in revisions if each.mark == "cancelled" and each.height in told]
        mark = instant(body["start"]) if call["kind"] == "move" else body.get("name") or body.get("value") or body["writes"][call["subject"]]
        return [each for each in revisions[call["kind"] == "move" :] if each.mark == mark]

    def writes(self):
        requests, explained = defaultdict(list), set()
        for call in self.calls:
            if "request" in call and call["sent"]:
                requests[call["request"]].append(call)
        for calls in requests.values():
            effects, read = self.effects(calls), self.numbered.get(calls[0]["read"])
            self.expect(len(effects) <= 1, "P28/twice", [each.height for each in effects], *calls)
            for call in calls:
                self.answer(call, effects, read)
            for effect in effects:
                if any(verdict(call) != NO and self.log_of(call) == self.log_at(effect.height) for call in calls) and effect.writer == calls[0]["broker"]:
                    explained.add(effect)
                if read:
                    self.rests_on(read, effect, calls[0])
        for each in (each for revisions in self.revisions.values() for each in revisions if each not in explained):
            could = lambda call: call["kind"] == "cancel" and verdict(call) == UNKNOWN and self.revision_seen_by(self.numbered[call["read"]]) is each.before and not self.is_outdated(call, self.log_at(each.height))
            is_asked = each.mark == "cancelled" and any(could(call) for call in self.calls if call["subject"] == each.subject)
            self.expect(is_asked, "P9/no-one-asked", f"{each.subject} at height {each.height}: {each.shown}")

    def is_outdated(self, call, log):
        """Whether it names what only a first log takes: a sequence, or a plan's version from that log, which is a height."""
        return log > 0 and (call.get("by") == "sequence" or call["kind"] == "edit" and self.log_of(self.numbered[call["read"]]) == 0)

    def rests_on(self, read, effect, call):
        """A write that names what it read must replace just that."""
        detail = f"it read {seen_by(read)} of {effect.subject}, and replaced {effect.before and effect.before.mark} at height {effect.height}"
        is_as_read = (effect.before and effect.before.mark) == seen_by(read) and (read["kind"] != "look" or effect.before is self.revision_seen_by(read))
        self.expect(is_as_read, f"P7/{call['kind']}-over-an-unread-revision", detail, read, call)
        self.expect(not self.is_outdated(call, self.log_at(effect.height)), "P7/first-logs-number-taken", detail, read, call)
        if call["kind"] == "transact":
            self.expect(self.log_at(effect.height) == self.log_of(read), "P7/read-of-another-log-committed", detail, read, call)
        if call["kind"] != "transact":
            self.seen[f"{name_of(call)} saved {'after a recovery' if self.log_at(effect.height) else 'in the first log'}"] += 1
        self.seen["writes saved on a read of an earlier log"] += self.log_at(effect.height) > self.log_of(read)

    def answer(self, call, effects, read):
        answer, height = call["answer"], call["answer"].get("height")
        self.expect(call["status"] in (None, 200, 404, 409, 503, 504), "P53/status", answer, call)
        if read and self.log_of(read) < self.log_of(call):
            is_lost = not self.is_kept(read, read["answer"]["height"]) if read["kind"] == "slot" else not self.revision_seen_by(read)
            self.seen[f"{name_of(call)} on a {'lost' if is_lost else 'kept'} read"] += 1
        if verdict(call) == SAVED:
            if call["kind"] == "edit":  # Its answer has no height, and a version need not be one
                is_there, may_be_gone = effects, self.may_be_lost(call)
            elif call["kind"] == "cancel" and not effects:
                is_there, may_be_gone = any(each.mark == "cancelled" for each in self.revisions.get(call["subject"], [])), self.may_be_lost(call)
            else:
                is_as_told = lambda each: "appointment" not in answer or not answer["appointment"] or each.shown == answer["appointment"]
                is_there, may_be_gone = any(each.height == height and is_as_told(each) for each in effects), height and not self.is_kept(call, height)
            self.expect(is_there or may_be_gone, "P76/saved-but-lost", answer, call)
            self.seen["confirmed writes that are kept" if is_there else "confirmed writes in an accepted loss"] += 1
        elif verdict(call) == NO:
            for effect in effects:  # A loss takes stored refusals with it
                self.expect(self.may_be_lost(call) and self.log_at(effect.height) > self.log_of(call), "P25/refused-but-saved", f"at height {effect.height}: {answer}", call)
            if call["status"] in (404, 409) and read and read["kind"] != "slot" and not self.may_be_lost(call) and (revision := self.revision_seen_by(read)):
                is_replaced = revision.after and revision.after.time <= call["at"] + SLACK
                self.expect(is_replaced or call["status"] == 409 and self.is_outdated(call, self.log_of(call)), "P76/kept-revision-refused", answer, read, call)

    def revision_seen_by(self, read):
        """A move that was lost and then repeated has the same mark in a later log."""
        return next((each for each in self.revisions.get(read["subject"], []) if each.mark == seen_by(read) and self.log_at(each.height) <= self.log_of(read)), None)

    def reads(self):
        for call in self.calls:
            if call["kind"] == "look" and call["status"] == 200 and (revision := self.revision_seen_by(call)):
                self.expect(all(revision.shown[word] == call["answer"][word] for word in ("door", "sequence", "version")), "P11/wrong-read", call["answer"], call)
        for call in (call for call in self.calls if call["kind"] in ("slot", "plan", "look") and call["status"] in (200, 404)):
            revisions, answer = self.revisions.get(call["subject"], []), call["answer"]
            if call["status"] == 404:
                self.expect(not revisions or self.log_at(revisions[0].height) > self.log_of(call) or revisions[0].time > call["began"] - 2, "P32/said-to-be-absent", answer, call)
            elif call["kind"] == "slot":
                marks = [None] + [each.mark for each in revisions if each.height <= answer["height"]]
                self.expect(not self.is_kept(call, answer["height"]) or answer["value"] == marks[-1], "P11/wrong-read", answer, call)
            elif not self.may_be_lost(call):
                self.expect(self.revision_seen_by(call), "P11/wrong-read", answer, call)

    def versions(self):
        """A plan is replaced too soon for many edits to find it as it was before a recovery. So its reads must agree."""
        first = {}
        for call in self.calls:
            if call["kind"] == "plan" and call["status"] == 200 and (revision := self.revision_seen_by(call)):
                earlier = first.setdefault((revision, self.log_of(call) > 0), call)
                self.expect(call["answer"]["version"] == earlier["answer"]["version"], "P76/kept-plan-has-another-version", call["answer"], earlier, call)
                self.seen["reads of a plan's digest that an earlier log gave too"] += self.log_of(call) > self.log_of(earlier)

    # Streams

    def changes(self, stream):
        if "/watch/" in stream["path"]:
            return [(each.height, key, each.mark) for key, revisions in self.revisions.items() if key.startswith("dock/") for each in revisions]
        return [(each.height, each.subject, each.shown["sequence"], each.mark) for revisions in self.appointments for each in revisions if each.writer == stream["broker"]]

    def streams(self):
        events, reached = defaultdict(list), {}
        for event in self.entries["event"]:
            events[event["stream"]].append(event)
        for stream in self.entries["stream"]:
            last, changes = self.numbered.get(stream["after"]), self.changes(stream)
            height = last["data"]["height"] if last else 0
            is_lost = last and self.log_of(last) < self.log_of(stream) and not self.is_kept(last, height)
            is_across = last and self.log_of(last) < self.log_of(stream)
            if is_across and any(event["data"].get("rows") or event["data"].get("changes") for event in events[stream["n"]]) and not is_lost:
                self.seen["streams that went on from a kept id"] += 1
            if is_across and stream["status"] != 503:
                self.seen[f"streams resumed from a {'lost' if is_lost else 'kept'} id"] += 1
            self.expect(stream["status"] in (200, 503) or stream["status"] in (404, 409) and is_lost, "P41/kept-id-refused", stream["path"], stream)
            self.expect(is_across or not any(map(is_doubt, events[stream["n"]])), "P41/own-id-doubted", stream["path"], stream)
            # As `from`, an id of the first log is only a height, which gets a notice before any change.
            is_height = last and "@" not in last["id"] and not stream["by_header"]
            is_doubted = is_height and all(map(is_doubt, events[stream["n"]][:1]))
            self.expect(stream["status"] != 200 or not is_lost or is_doubted, "P41/went-on-from-a-lost-id", stream["path"], stream)
            for event in (event for event in events[stream["n"]] if event["event"] == "changes"):
                data = event["data"]
                told = [(row["written_at"], row["key"], row["value"]) for row in data.get("rows", [])]
                told += [(each["height"], each["appointment"]["id"], each["appointment"]["sequence"], mark_of(each["appointment"])) for each in data.get("changes", [])]
                due = [each for each in changes if height < each[0] <= data["height"] and self.is_kept(event, each[0])]
                is_right = Counter(each for each in told if self.is_kept(event, each[0])) == Counter(due) and data["height"] >= height
                self.expect(is_right, "P41/wrong-changes", f"{stream['path']} from {height} to {data['height']} differs in {set(told) ^ set(due)}", stream, event)
                height = data["height"]
            reached[stream["broker"], stream["path"]] = (stream, height)
        for stream, height in reached.values():
            self.expect(all(each[0] <= height for each in self.changes(stream)), "P41/silent", f"{stream['path']} stayed at {height}", stream)


def load(path):
    with (lzma.open if Path(path).suffix == ".xz" else open)(path) as file:
        return [json.loads(line) for line in file]


def main(path):
    checker = Checker(load(path))
    violations = checker.run()
    print(f"{len(checker.calls)} calls, and {len(checker.recoveries)} recoveries that accepted {[each['accepted'] for each in checker.recoveries]}")
    print(*(f"{count} {what}" for what, count in sorted(checker.seen.items())), sep="\n")
    needed = [f"{name} on a lost read" for name in ("transact", "move by version", "move by sequence", "edit")] + ["streams resumed from a lost id"]
    needed *= bool(checker.entries["backup"])
    needed += ["streams that went on from a kept id"] * any(each["lost"] for each in checker.recoveries)
    needed += ["move by sequence saved in the first log", "move by version saved after a recovery", "edit saved after a recovery"]
    for what in needed + ["confirmed writes that are kept"]:
        checker.expect(checker.seen[what], "the run proves nothing", f"no {what}")
    return known.report(violations)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))
