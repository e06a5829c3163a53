"""Holds a record against the numbered promises in promises.md. It shares nothing with the recorder but the record."""

import collections
import hashlib
import json
import lzma

import known
from past import *

PATIENCE = 45  # A gateway's own is 30 s
REFUSAL_DUE = 31  # A gateway's own patience, and a second for its refusal to arrive
WINDOW, QUORUM = 64, 134
RECOVERY = 60  # Seconds in which every gateway must book again, once nothing is wrong
SETTLING = 5  # Seconds after that in which a refusal is still forgiven
# What a slow machine, or mere chance, can bring about. A patient run prints these kinds, and does not fail on them.
TIMED = ("P7/false-conflicts", "P16/", "P24/dropped", "P24/late-", "P24/slow-recovery", "P40/", "P41/silent", "P48/", "P60/")


def without_version(entry):
    """A row's version is opaque, so the log does not say what it should be. cases/conditions_amid_faults.py tests versions."""
    return {word: value for word, value in entry.items() if word != "version"} if "written_at" in entry else entry


def load(path):
    return [json.loads(line, object_hook=without_version) for line in (lzma.open if path.suffix == ".xz" else open)(path)]


class Checker:
    def __init__(self, entries):
        self.violations, self.entries = [], collections.defaultdict(list)
        for entry in entries:
            self.entries[entry["what"]].append(dict(entry))
        self.calls, self.is_patient = self.entries["call"], any(run["patient"] for run in self.entries["run"])
        for call in self.calls:
            take_apart(call)
        recovering = min((entry["n"] for entry in self.entries["recovering"]), default=float("inf"))
        self.calls, self.last_calls = [c for c in self.calls if c["n"] < recovering], [c for c in self.calls if c["n"] > recovering]
        self.answered = [call for call in self.calls if call["status"] == 200]
        self.requests = requests_of(self.calls)
        last = self.entries["reading back"][0]["n"] if self.entries["reading back"] else float("inf")
        pages = [(call["query"].get("after"), call["answer"]) for call in self.answered if call["n"] > last and call["route"] == "history"]
        self.log = Log(pages, {key for request in self.requests for key in request.keys})
        self.blocks = {call["answer"]["height"]: call["answer"] for call in self.answered if call["route"] == "blocks"}
        self.anyone, self.gateway, self.client = Heights(), collections.defaultdict(Heights), collections.defaultdict(Heights)
        for call in self.answered:
            if height := call["answer"].get("height"):
                self.anyone.add(call, height)
                if call["route"] not in ("status", "blocks"):
                    self.gateway[call["peer"]].add(call, height)
                    self.client[call["client"]].add(call, height)
        self.calm = self.calm_spans()

    def run(self):
        self.check_life(), self.check_refusals(), self.check_heights(), self.check_blocks(), self.check_quorums()
        if self.log.missing:
            self.broken("P22/not-read-back", f"{len(self.log.missing)} keys have no whole history at the end, such as {min(self.log.missing)}")
        else:
            self.attribute_commits()
            self.check_commits(), self.check_answers(), self.check_request_keys(), self.check_tickets(), self.check_reads(), self.check_watches()
            self.check_recovery()
        return self

    def broken(self, kind, text, *entries):
        self.violations.append({"kind": kind, "text": text, "entries": [entry["n"] for entry in entries]})

    def calm_spans(self):
        """The times when nothing was wrong, and every gateway had booked again."""
        spans = []
        for recovered in self.entries["recovered"]:
            until = min((fault["at"] for fault in self.entries["fault"] if fault["at"] > recovered["at"]), default=float("inf"))
            if not recovered["waiting"] and (not spans or spans[-1][1] != until):
                spans.append((recovered["at"], until))
        return spans

    def spans(self, peer, opening, closing):
        ends = [entry["at"] for entry in self.entries[closing] if entry["peer"] == peer] + [float("inf")]
        return [(entry["at"], min(end for end in ends if end >= entry["at"])) for entry in self.entries[opening] if entry["peer"] == peer]

    def start_before(self, call):
        return next(entry for entry in reversed(self.entries["start"]) if entry["peer"] == call["peer"] and entry["at"] < call["at"])

    # Liveness

    def check_life(self):
        for entry in self.entries["trouble"]:
            self.broken("P24/peer-died", f"{entry['peer']}: {entry['text']}", entry)
        for entry in self.entries["recovered"]:
            if entry["waiting"] or entry["at"] - entry["healed"] > RECOVERY:
                self.broken("P24/no-recovery" if entry["waiting"] else "P24/slow-recovery", f"{entry['at'] - entry['healed']:.0f} s after all was healed, still not booking: {entry['waiting']}", entry)
        for entry in self.entries["finished"]:
            if entry["mending"]:
                self.broken("P60/still-mending", f"{entry['mending']} were still mending at the end", entry)
        paused = {entry["peer"]: self.spans(entry["peer"], "pause", "resume") for entry in self.entries["start"]}
        for call in self.calls:
            took = call["at"] - call["began"] - overlap(paused[call["peer"]], call["began"], call["at"])
            was_killed = any(e["peer"] == call["peer"] and call["began"] < e["at"] < call["at"] + 5 for e in self.entries["killed"]) if call["error"] else False
            if took > PATIENCE:
                self.broken(f"P24/late-{call['route']}", f"{call['path']} took {took:.0f} s, pauses apart", call)
            elif call["sent"] and call["error"] not in (None, "TimeoutError") and not was_killed:
                self.broken("P24/dropped", f"a running gateway answered {call['path']} with {call['error']}", call)
            if call["status"] not in (None, 200, 503) and call["status"] // 100 != 4:
                self.broken("P53/status", f"status {call['status']} is not in the gateway's document", call)
            if call["route"] == "health" and call["status"] == 200 and not self.start_before(call).get("clock_error") and call["began"] - call["answer"]["block_time"] / 1000 > 5.5:
                self.broken("P65/healthy-while-stuck", "health passed with a block over 5 s old", call)
        for entry in self.entries["command"] + self.entries["verified"]:
            if entry["exit"] != 0 or entry["what"] == "verified" and entry["value"] not in entry["text"]:
                self.broken("P72/audit" if entry.get("name") == "audit" else "P44/not-verified", f"exit {entry['exit']}: {entry['text']}", entry)

    def check_refusals(self):
        for since, until in self.calm:
            calls = [call for call in self.calls if since + SETTLING < call["began"] and call["at"] < until]
            for call in calls:
                is_late = call["body"] and call["body"].get("read_height", float("inf")) < self.anyone.by(call["began"]) - WINDOW / 2
                if call["status"] == 503 and "height" in call["query"] and call["route"] != "receipts":
                    self.broken("P40/recent-height-not-served", f"{call['path']}, when {self.anyone.by(call['began'])} was the newest: {words(call)}", call)
                elif call["status"] == 503 or call["body"] and call["answer"].get("outcome") in ("refused", "unknown") and not is_late and not is_stored(call):
                    self.broken(f"P48/refused-{call['route']}", f"{call['began'] - since:.0f} s into a calm: {words(call)}", call)
            for entry in self.entries["background"]:
                for began, ended, why in entry["refused"]:
                    if since + SETTLING < began and ended < until:
                        self.broken("P48/refused-background", f"{began - since:.0f} s into a calm: {why}")
            adds = [call for call in calls if call["body"] and not call["key"] and any("/counters/" in key for key in call["body"].get("writes", {}))]
            if len(adds) >= 30 and not any(result(call) == "done" for call in adds):
                self.broken("P16/no-progress", f"none of {len(adds)} additions to the counters committed", adds[0])

    # Heights and blocks

    def check_heights(self):
        # A record of a release that gave no dates has none at all, and is held to the limit of a minute instead.
        has_dates = any(call["route"] == "keys" and ("block_time" in call["answer"] or "fresh" in call["query"]) for call in self.answered)
        for call in self.answered:
            route, query, height = call["route"], call["query"], call["answer"].get("height")
            if route not in ("keys", "folders", "history") and not (route == "status" and call["answer"]["serving"]):
                continue
            if height != query.get("height", height) or height < query.get("min_height", 0):
                self.broken("P12/not-as-asked", f"{call['path']} was answered at {height}", call)
            is_dated = height in self.blocks and call["answer"].get("block_time") == self.blocks[height]["time"]
            if route != "status" and height in self.blocks and has_dates and not is_dated:
                self.broken("P95/wrong-date", f"{call['path']} gave {call['answer'].get('block_time')} as the date of block {height}", call)
            if "height" in query:
                continue
            may_be_stale = query.get("min_height") and query.get("fresh") != "true"
            start = self.start_before(call)
            here, own = self.gateway[call["peer"]], self.client[call["client"]]
            if height < self.anyone.by(start["at"]) and start["at"] < call["began"]:
                self.broken(f"P21/{route}-before-catching-up", f"{call['peer']} started (disk: {start['disk']}, clock: {start.get('clock_error', 0):+} s) when {self.anyone.by(start['at'])} was known, and answered at {height}", call, start)
            elif route == "status":
                continue
            elif height < here.by(call["began"]):
                self.broken(f"P12/one-gateway-{route}", f"{call['peer']} gave {here.by(call['began'])} and then {height}", here.source(call["began"]), call)
            elif height < own.by(call["began"]) and call["client"] != "read-back":
                self.broken("P12/between-gateways", f"{call['client']} was given {own.by(call['began'])} and then {height}", own.source(call["began"]), call)
            elif height < self.anyone.by(call["began"]) and not may_be_stale:
                self.broken("P32/not-fresh", f"{call['path']} was answered at {height}, after {self.anyone.by(call['began'])} was certified", self.anyone.source(call["began"]), call)
            if route != "status" and height in self.blocks and call["began"] - self.blocks[height]["time"] / 1000 > 61 and not (may_be_stale and is_dated):
                self.broken(f"P32/over-a-minute-old-{route}", f"{call['path']} was answered from a block {call['began'] - self.blocks[height]['time'] / 1000:.0f} s old", call)

    def check_blocks(self):
        roots = {}
        for call in self.answered:
            answer = call["answer"]
            if answer.get("root") and roots.setdefault(answer["height"], call)["answer"]["root"] != answer["root"]:
                self.broken("P5/fork", f"two roots at height {answer['height']}", roots[answer["height"]], call)
            if call["route"] == "blocks" and answer["height"]:
                if len(answer["seats"]) != 200:
                    self.broken("P17/seats", f"block {answer['height']} has {len(answer['seats'])} seats", call)
                if sum(answer["signed"]) < QUORUM:
                    self.broken("P3/too-few-signed", f"block {answer['height']} has {sum(answer['signed'])} signatures", call)
        for call in self.answered:
            if call["route"] == "proofs" and (later := roots.get(call["query"]["under"])):
                if included_under(call["answer"], int(call["name"]), call["query"]["under"]) != later["answer"]["root"]:
                    self.broken("P56/not-included", f"block {call['name']} is not under the last root", call)

    def check_quorums(self):
        """A write that was sent and saved while some peers were out of reach shows who must have voted for it."""
        def saved_during(entry):
            for call in self.answered:
                if call["body"] and result(call) in SAVED and not call["answer"]["repeat"] and entry["began"] < call["began"] and call["at"] < entry["at"]:
                    height = call["answer"]["height"]  # A descendant's votes certify it too
                    yield call, [self.blocks[each]["seats"] for each in range(height, height + 4) if each in self.blocks]

        for entry in self.entries["separated"]:
            for call, committees in saved_during(entry):
                side = entry["sides"][call["peer"] not in entry["sides"][0]]
                if committees and all(sum(seat in side for seat in seats) < QUORUM for seats in committees):
                    self.broken("P14/saved-in-a-minority", f"{call['peer']} saved a write on a side with no quorum", call, entry)
        for entry in self.entries["needed"]:
            for call, committees in saved_during(entry):
                if committees and all(sum(seat not in entry["victims"] + entry["paused"] for seat in seats) < QUORUM for seats in committees):
                    kind = "P58/empty-disk-votes-in-stuck-log" if entry["disk"] == "empty" else "P20/old-disk-votes-in-stuck-log"
                    self.broken(kind, f"a write was saved on the votes of {entry['victims']}, while {entry['paused']} could not be asked", call, entry)
                    break

    # Writes

    def attribute_commits(self):
        """Finds the request behind each commit: by its id if an answer gave that, and otherwise by what it wrote."""
        by_id = {call["answer"].get("id"): call["request"] for call in self.calls if "request" in call}
        by_value = collections.defaultdict(list)
        for request in self.requests:
            for value in {request.value, request.gives_up["value"], *request.body.get("writes", {}).values()} - {None}:
                by_value[value].append(request)
        for commit in sorted(self.log.commits.values(), key=lambda commit: (commit.id not in by_id, commit.place)):
            values = {value or self.log.before(key, commit.place).value for key, value in commit.writes.items()}
            fitting = [r for value in values for r in by_value[value] if r.broker == commit.writer and r.could_make(commit)]
            heard = self.anyone.reached(commit.place[0])
            in_doubt = lambda r: any(is_undecided(c) and c["began"] < heard and self.anyone.by(c["began"]) < commit.place[0] for c in r.calls)
            named = lambda r: any(place_of(c) == commit.place for c in r.calls)
            refused = lambda r: any(says_not_saved(c) and c["answer"].get("outcome") == "committed" for c in r.calls)
            commit.request = by_id.get(commit.id) or min(fitting, key=lambda r: (not in_doubt(r), bool(r.effects), refused(r), not named(r)), default=None)
            if commit.request:
                commit.request.effects.append(commit)
            else:
                self.broken("P9/no-one-asked", f"no request explains {commit.writer}'s {commit.writes} at {commit.place}")

    def check_commits(self):
        log = self.log
        for place, commit in sorted(log.commits.items()):
            request = commit.request
            for key in commit.writes:
                was = log.before(key, place)
                if key.startswith("@") and not key.startswith(f"@{commit.writer}/") or request and request.broker != commit.writer:
                    self.broken("P9/wrong-writer", f"{commit.writer} wrote {key} at {place}")
                if key.startswith("held/") and was.value is not None and was.writer != commit.writer:
                    self.broken("P36/held-row-taken", f"{commit.writer} wrote over {was.writer}'s {key} at {place}")
                if "/counters/" in key and int(commit.writes[key].split()[0]) != int((was.value or "0").split()[0]) + 1:
                    self.broken("P38/lost-addition", f"{key} went from {was.value} to {commit.writes[key]} at {place}")
            if not request:
                continue
            calls, chosen = request.calls[:3], request.choice_made(commit)
            choice = request.choices[chosen] if chosen is not None else []
            rivals = [key for key in request.gives_up["keys"] if key in commit.writes and (was := log.before(key, place)).value == request.gives_up["value"] and was.writer != request.broker]
            if rivals:
                self.broken("P2/rivals-booking-given-up", f"at {place} it gave up {rivals}, which another broker had booked with the same words", *calls)
            elif commit.writes != request.writes(log, choice, place) or request.choices and not choice:
                kind = "P35/move-not-whole" if request.gives_up["keys"] else "P8/not-whole"
                self.broken(kind, f"at {place} it wrote {commit.writes}, and not {request.writes(log, choice, place)}", *calls)
            if choice and request.is_gone(log, place):
                self.broken("P35/moved-what-was-gone", f"{choice} was booked at {place}, when {request.gives_up} had gone", *calls)
            if not request.is_free(log, choice, place):
                self.broken("P1/booked-twice", f"{choice} was not free when it was booked at {place}", *calls)
            for better in request.choices[: chosen or 0]:
                if request.is_free(log, better, place):
                    was_touched = any(log.changed(key, max(0, place[0] - 1 - WINDOW), place) for key in better)
                    self.broken("P34/better-choice-was-free" + "-again" * was_touched, f"{choice} was booked at {place}, when {better} was free", *calls)
            if choice and request.route == "bookings" and any(self.holds(request, other, place) for other in request.choices):
                self.broken("P31/booked-again", f"{choice} was booked at {place}, when the broker had that booking already", *calls)
            if (height := request.body.get("read_height")) is not None:
                shared = [key for key in commit.writes if not key.startswith("@")]
                if changed := [key for path in request.body["reads"] + shared for key in log.changed(path, height, place)]:
                    self.broken("P7/stale-read-committed", f"it read at {height} and committed at {place}, but {changed} had changed", *calls)
                if place[0] - 1 - height > WINDOW:
                    self.broken("P13/too-old-committed", f"it read at {height} and committed at {place}", *calls)

    def holds(self, request, choice, place):
        return all(self.log.before(key, place)[1:3] == (request.value, request.broker) for key in choice)

    def heights_during(self, call, floor):
        ceiling = self.anyone.by(call["at"] + 2) + 3
        while self.is_patient and ceiling + 1 in self.blocks and self.blocks[ceiling + 1]["time"] / 1000 < call["at"]:
            ceiling += 1  # On a slow machine, no caller may have heard of a block for longer
        return [end_of(height) for height in range(floor, ceiling + 1)]

    def check_answers(self):
        conflicts = []
        for request in self.requests:
            for call in request.calls:
                ending = result(call)
                if "exit" in call and call["exit"] not in {"booked": [0], "taken": [3], "unknown": [4], "denied": [5]}.get(ending, [1, 4, None]):
                    self.broken("P54/exit-code", f"exit {call['exit']} with {words(call)}", call)
                if ending in SAVED:
                    self.check_saved(request, call)
                elif says_not_saved(call):
                    self.check_not_saved(request, call)
                    self.check_reason(request, call)
                    if call["answer"].get("outcome") == "conflict" and "read_height" in request.body and place_of(call):
                        paths = request.body["reads"] + list(request.body["writes"])
                        conflicts.append((call, any(self.log.changed(path, request.body["read_height"], place_of(call)) for path in paths)))
        false = [call for call, is_true in conflicts if not is_true]
        if len(false) > 2 + len(conflicts) / 100:
            self.broken("P7/false-conflicts", f"{len(false)} of {len(conflicts)} conflicts were false", *false[:3])

    def check_saved(self, request, call):
        answer, commit = call["answer"], self.log.commits.get(place_of(call))
        if commit and commit.request is request:
            if request.choices and answer["choice"] != request.choice_made(commit):
                self.broken("P26/wrong-choice", f"told choice {answer['choice']}, but the log has {commit.writes}", call)
        elif answer["repeat"] and request.choices and commit:  # It found a booking that another request had made
            first = min(each["began"] for each in request.calls)
            if not any(self.holds(request, request.choices[answer["choice"]], place) for place in self.heights_during(call, self.anyone.by(first))):
                self.broken("P26/booked-but-gone", f"told {words(call)}, but that booking had gone before it asked", call)
        else:
            self.broken("P4/saved-but-lost", f"told {words(call)}, but the log has {commit and commit.writes} there", call)

    def makers(self, commit):
        """The call that sent this transaction, or all that may have."""
        calls, heard = commit.request.calls, self.anyone.reached(commit.place[0])
        return [c for c in calls if c["answer"].get("id") == commit.id] or [c for c in calls if c["began"] < heard and not says_not_saved(c)]

    def check_not_saved(self, request, call):
        """`taken`, `skipped`, `denied` and `failed` all mean "not saved, and it never will be"."""
        how = call["answer"].get("outcome") or (f"exit-{call['exit']}" if "exit" in call else call["status"])
        for commit in request.effects[:1]:
            makers = self.makers(commit)
            if not any(c["began"] > call["at"] for c in makers):
                kind = "keyed" if request.key and call not in makers else "same-call"
                self.broken(f"P25/{kind}-{result(call) or 'error'}-{how}", f"saved at {commit.place}, but told {words(call)}", *makers[:1], call)
            else:
                self.broken(f"P29/{result(call) or 'error'}-then-saved", f"told {words(call)}, and a repeat was saved at {commit.place}", call, makers[-1])

    def check_reason(self, request, call):
        log, answer, place = self.log, call["answer"], place_of(call)
        places = [place] if place else self.heights_during(call, self.gateway[call["peer"]].by(call["began"]))
        if result(call) == "taken":
            is_true = lambda place: not any(request.is_free(log, choice, place) for choice in request.choices)
            if answer["outcome"] != "committed" or not place:
                places = self.heights_during(call, self.gateway[call["peer"]].by(call["began"]))
            if not any(map(is_true, places)):
                self.broken("P33/taken-but-free", f"a choice was free at every height that it could have read: {words(call)}", call)
            elif not place and not any(map(is_true, self.heights_during(call, self.client[call["client"]].by(call["began"])))):
                self.broken("P32/taken-but-seen-free", f"a choice was free at every height since the client's last answer: {words(call)}", call)
            for row in answer["holders"]:
                if row != log.row(row["key"], row["written_at"]):
                    self.broken("P11/false-holder", f"{row} is not in the log", call)
        elif result(call) == "skipped" and not any(request.is_gone(log, place) or request.is_lengthened(log, place) for place in places):
            self.broken("P6/skipped-but-held", f"the booking was there: {words(call)}", call)
        elif result(call) == "denied":
            read = int(answer["ticket"].split("@")[1]) if answer.get("ticket") else self.gateway[call["peer"]].by(call["began"])
            is_rivals = lambda key, place: (was := log.before(key, place)).value is not None and was.writer != request.broker
            # Under a request key, the denial that an earlier call met is stored and given again.
            read = min([read] + [self.gateway[each["peer"]].by(each["began"]) for each in request.calls if each is not call and each["began"] < call["at"]])
            places = places + self.heights_during(call, read)
            if not any(key[0] == "@" and not key.startswith(f"@{request.broker}/") or key.startswith("held/") and is_rivals(key, place) for key in request.keys for place in places):
                self.broken("P10/denied-without-cause", words(call), call)
        elif answer.get("outcome") == "too_old" and place and place[0] - 1 - request.body.get("read_height", 0) <= WINDOW:
            self.broken("P13/not-too-old", words(call), call)

    def check_request_keys(self):
        users = collections.defaultdict(list)
        for request in self.requests:
            if len(request.effects) > 1:
                self.broken("P28/twice" if request.key else "P6/one-call-twice", f"it took effect at {[commit.place for commit in request.effects]}", *request.calls[:4])
            decided = [call for call in request.calls if call["answer"].get("outcome") == "committed"]
            for call in decided[1:]:
                if any(call["answer"][word] != decided[0]["answer"][word] for word in ("result", "height", "index", "choice")):
                    self.broken("P29/another-result", f"first {words(decided[0])}, then {words(call)}", decided[0], call)
            refusals = [call for call in request.calls if result(call) and says_not_saved(call)]
            for call in (call for call in refusals if result(call) != result(refusals[0])):
                self.broken("P29/another-refusal", f"first {words(refusals[0])}, then {words(call)}", refusals[0], call)
            last_tries = [call for call in request.calls if call["client"] == "read-back"]
            if last_tries and all(map(is_undecided, last_tries)):
                self.broken("P27/key-never-settled", words(last_tries[-1]), last_tries[-1])
            if request.key and (decided or request.effects):
                users[request.broker, request.key].append(request)
        for (_, key), requests in users.items():
            if len(requests) > 1:
                self.broken("P30/key-used-twice", f"two requests have results under {key}", *[request.calls[0] for request in requests])

    def check_tickets(self):
        senders = {call["answer"]["ticket"]: call for call in self.answered if call["body"] and call["answer"].get("ticket")}
        last_tries = {call["name"]: call for call in self.calls if call["route"] == "outcomes"}
        for call in self.calls:
            if call["route"] != "outcomes" or not (sender := senders.get(call["name"])):
                continue
            commit, request = self.log.by_id.get(call["name"].split("@")[0]), sender["request"]
            if result(call) in (None, "unknown"):
                if call["client"] == "read-back" and (call is last_tries[call["name"]] or not self.is_patient):
                    self.broken("P27/never-settled", words(call), sender, call)
            elif commit and (result(call) not in SAVED or place_of(call) != commit.place):
                self.broken("P27/wrong-outcome", f"saved at {commit.place}, but its ticket gives {words(call)}", sender, call)
            elif not request.effects and result(call) in SAVED and not any(result(each) in SAVED for each in request.calls):
                self.broken(f"P27/saved-but-wrote-nothing-{request.route}", f"the request took no effect, but its ticket gives {words(call)}", sender, call)
            elif request.effects and not commit and result(call) not in SAVED and result(sender) == "unknown":
                if any(maker["began"] < sender["at"] for maker in self.makers(request.effects[0])):
                    self.broken("P27/not-saved-but-request-was", f"the request was saved at {request.effects[0].place}, but its ticket gives {words(call)}", sender, call)
                else:
                    self.broken("P27/not-saved-but-request-was-later", f"its ticket gives {words(call)}, and a repeat was saved at {request.effects[0].place}", sender, call)

    def check_recovery(self):
        for entry in self.entries["resumed"]:
            if entry["exit"] != 0 or entry["waiting"]:
                return self.broken("P76/not-resumed", f"exit {entry['exit']}, and {entry['waiting']} do not book: {entry['text']}", entry)
        after = [call for call in self.last_calls if call["client"] == "after"]
        rows = {call["name"]: call for call in after if call["route"] == "keys"}  # Each was read before any request was repeated
        again = {call["key"] or call["name"]: call for call in after if call["route"] != "keys"}
        for key, read in rows.items():
            row = {word: read["answer"].get(word) for word in ("key", "value", "writer", "written_at")}
            if read["status"] != 200:
                self.broken("P76/not-read-back", f"{key}: {words(read)}", read)
            elif "/last" not in key and "/probes/" not in key and (was := self.log.row(key, float("inf"))) != row and (was["value"] or row["value"]):
                self.broken("P76/row-changed", f"{was} has become {row}", read)
        for call in (call for call in self.last_calls if call["client"] == "before"):
            if (read := rows.get(call["body"]["any_of"][0][0])) and read["status"] == 200:
                row, ticket, repeat = read["answer"], again.get(call["answer"].get("ticket")), again.get(call["key"])
                is_kept = (row["value"], row["writer"]) == (call["body"]["value"], call["broker"])
                if result(call) == "booked" and not (is_kept and row["written_at"] == call["answer"]["height"]):
                    self.broken("P76/saved-but-lost", f"told {words(call)}, and then {row}", call, read)
                if is_kept and says_not_saved(call):
                    self.broken("P76/refused-but-kept", f"told {words(call)}, and then {row}", call, read)
                if ticket and result(ticket) not in (None, "unknown") and (result(ticket) in SAVED) != is_kept:
                    self.broken("P76/wrong-outcome", f"its ticket gives {words(ticket)}, and the key {row}", call, ticket)
                if repeat and is_kept and (result(repeat), repeat["answer"].get("height")) != ("booked", row["written_at"]):
                    self.broken("P76/another-result", f"it was kept as {row}, and its repeat is told {words(repeat)}", call, repeat)

    # Reads and watches

    def check_reads(self):
        log = self.log
        named = {call["answer"].get("federation"): call for call in self.answered if call["route"] == "keys"}
        if len(named) > 1:
            self.broken("P11/wrong-read", f"reads of one log name the federations {list(named)}", *named.values())
        for call in self.calls:
            if call["route"] == "receipts" and call["status"] == 404 and log.row(call["name"], call["query"]["height"])["written_at"] == call["query"]["height"]:
                self.broken("P32/receipt-denies-a-write", f"{call['path']}: {words(call)}", call)
        for call in self.answered:
            answer, name, query = call["answer"], call["name"], call["query"]
            if call["route"] == "keys":
                if {word: answer[word] for word in answer if word not in ("height", "federation", "block_time")} != (row := log.row(name, answer["height"])):
                    self.broken("P11/wrong-read", f"read {answer}, but the log has {row}", call)
                elif answer["value"] is None and "/fresh" in name and call["client"] != "read-back" and log.writes[name]:
                    self.broken("P32/own-booking-absent", f"{call['client']} was told that {name} is booked, and then that it does not exist", call)
            elif call["route"] == "folders":
                keys = [key for key in log.under(name) if query.get("after", "") < key <= (answer["next"] or key)]
                rows = [row for key in keys if (row := log.row(key, answer["height"]))["value"] is not None]
                if rows != answer["rows"]:
                    self.broken("P39/wrong-listing", f"{name} at {answer['height']} differs in {[r for r in rows + answer['rows'] if (r in rows) != (r in answer['rows'])]}", call)
            elif call["route"] == "history":
                writes = [write for write in log.writes.get(name, []) if query.get("after", 0) < write.place[0] <= (answer["next"] or answer["height"])]
                if writes != [((each["height"], each["index"]), each.get("value"), each["writer"], each["id"]) for each in answer["writes"]]:
                    self.broken("P43/wrong-history", f"{call['path']} differs from the history at the end", call)

    def check_watches(self):
        events, ends = collections.defaultdict(list), {entry["stream"]: entry for entry in self.entries["unwatch"]}
        for entry in self.entries["event"]:
            events[entry["stream"]].append(entry)
        for stream in self.entries["watch"]:
            changes, height, told = self.log.changes(stream["path"]), stream["after"], []
            for event in events[stream["n"]]:
                data = event["data"]
                if event["event"] == "displaced":
                    told.append(data)
                elif event["event"] == "changes":
                    height = data["height"] if height is None else height
                    if data["height"] < height:
                        self.broken("P41/goes-back", f"a watch at {height} went back to {data['height']}", stream, event)
                    rows = [self.log.row(key, at) for at, key in changes if height < at <= data["height"]]
                    if rows != sorted(data["rows"], key=lambda row: (row["written_at"], row["key"])) or data["rows"] != sorted(data["rows"], key=lambda row: row["written_at"]):
                        self.broken("P41/wrong-changes", f"{stream['path']} from {height} to {data['height']} gave {len(data['rows'])} rows, and the log has {len(rows)}", stream, event)
                    self.check_displacements(stream, event, rows, told)
                    self.check_silence(stream, rows and rows[0]["written_at"], event)
                    height, told = data["height"], []
            if height is not None and stream["n"] in ends:
                self.check_silence(stream, next((at for at, _ in changes if at > height), None), ends[stream["n"]])

    def check_displacements(self, stream, event, rows, told):
        pairs = [{"was": self.log.row(row["key"], row["written_at"] - 1), "now": row} for row in rows]
        due = [pair for pair in pairs if pair["was"]["value"] is not None and pair["was"]["writer"] == stream["broker"] != pair["now"]["writer"]]
        for pair in due:
            if pair not in told:
                self.broken("P42/not-told", f"{stream['broker']}, watching from {stream['after']}, was not told of {pair}", stream, event)
        for pair in told:
            if pair not in due:
                self.broken("P42/told-falsely", f"{stream['broker']} was told of {pair}", stream, event)

    def check_silence(self, stream, height, until):
        """A change is overdue after 10 s of calm, or 30 s after the watch's own gateway has given that height to others."""
        if height:
            since, here = (max(stream["at"], heights.reached(height)) for heights in (self.anyone, self.gateway[stream["peer"]]))
            waited = until["at"] - here - overlap(self.spans(stream["peer"], "pause", "resume"), here, until["at"])
            if overlap(self.calm, since, until["at"]) > 10 or waited > (REFUSAL_DUE if self.is_refused_at_start(stream, until) else 30):
                self.broken("P41/silent", f"{stream['path']} at {stream['peer']} had not given height {height} after {until['at'] - since:.0f} s", stream, until)

    def is_refused_at_start(self, stream, end):
        """Whether the watch was refused by a gateway that had given no new height since its start. That refusal is due (P61), once the gateway's patience is over."""
        has_seen_the_log_move = self.gateway[stream["peer"]].by(end["at"]) > self.anyone.by(self.start_before(stream)["at"])
        return end.get("why", "").startswith("503") and not has_seen_the_log_move


def place_of(call):
    answer = call["answer"]
    return (answer["height"], answer["index"]) if answer.get("index") is not None else None


def is_stored(call):
    """Whether this refusal is only that which an earlier call under its request key was given."""
    earlier = [each for each in call["request"].calls if each["at"] < call["began"]] if "request" in call else []
    ending = lambda call: (result(call), call["answer"].get("outcome"))
    return says_not_saved(call) and ending(call) in map(ending, earlier)


def words(call):
    answer = call["answer"]
    return f"{call['peer']} {call['status']} {answer.get('result', '')} {answer.get('outcome', '')}: {answer.get('message') or answer.get('error')}"


def included_under(proof, index, last):
    """The root that an inclusion proof leads to, by RFC 9162, section 2.1.3.2."""
    node = hashlib.sha256(b"\0" + bytes.fromhex(proof["leaf"])).digest()
    for sibling in map(bytes.fromhex, proof["inclusion"]):
        if index % 2 or index == last:
            node = hashlib.sha256(b"\1" + sibling + node).digest()
            while index and not index % 2:
                index, last = index >> 1, last >> 1
        else:
            node = hashlib.sha256(b"\1" + node + sibling).digest()
        index, last = index >> 1, last >> 1
    return node.hex()


def report(checker, folder):
    """Prints the counts and a few violations of each kind, writes them all to violations.jsonl, and returns the exit code."""
    (folder / "violations.jsonl").write_text("".join(json.dumps(each) + "\n" for each in checker.violations))
    count = lambda items: ", ".join(f"{n} {name}" for name, n in collections.Counter(items).most_common())
    entries = checker.entries
    print(f"{len(checker.calls)} calls: {count(call['route'] for call in checker.calls)}")
    print(f"writes: {count(result(call) or call['status'] or 'no answer' for call in checker.calls if call['body'])}")
    print(f"{len(checker.log.commits)} commits in {max(checker.blocks, default=0)} blocks; {len(entries['watch'])} watches: {count(e['event'] for e in entries['event'])}")
    print(f"background: {sum(e['operations'] for e in entries['background'])} operations, {sum(len(e['refused']) for e in entries['background'])} refused or undecided")
    faults = [entry["kind"] for entry in entries["fault"] if entry["victims"] or entry["kind"] in ("overload", "newcomer")]
    print(f"{len(faults)} faults: {count(faults)}")
    print(f"slowest return to booking at every gateway: {max(entry['at'] - entry['healed'] for entry in entries['recovered']):.1f} s")
    violations = [(each["kind"], f"{each['text'][:400]} (entries {each['entries']})") for each in checker.violations]
    return known.report(violations, TIMED if checker.is_patient else ())
