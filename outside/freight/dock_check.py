#!/usr/bin/env python3
"""Adds the rules of docs/reference/dock.md and dispatch.md to those of check.py. Usage: dock_check.py RECORD"""

import functools
import itertools
import sys
from collections import Counter, defaultdict
from datetime import datetime
from typing import Any

sys.dont_write_bytecode = True
import check
from check import EARLY, NO, SAVED, SLACK, Checker, gist, plain, run_of, verdict, words
from model import MARKS, NEVER, UNMARKED, Revision, at, fold, instant

# A change -> the states that it may follow, and the state that it gives, if that is always the same
STEPS: dict[str, tuple[tuple, str | None]] = {
    "moved": (UNMARKED, None),
    "edited": (UNMARKED + MARKS, None),
    "cancelled": (UNMARKED, "cancelled"),
    "confirmed": (("held",), "booked"),
    "approved": (("requested",), "booked"),
    "unmarked": (MARKS, "booked"),
    "evicted": (UNMARKED + ("arrived", "no_show"), "evicted"),
    **{mark: (tuple({"booked", *MARKS} - {mark}), mark) for mark in MARKS},
}
RULINGS = ("approved", "unmarked", "evicted", *MARKS)


def state(revision: Any) -> str | None:
    return revision and revision.shown["state"]


def lapse_of(revision: Revision) -> float:
    return instant(revision.shown["lapses_at"]) if state(revision) in ("held", "requested") else NEVER


def extends(before: Any, start: int, minutes: int) -> bool:
    return start == before.start and minutes > before.shown["minutes"]


def as_visit(shown: dict) -> dict:
    """A facility's views lack what only the holder can read."""
    return {name: value for name, value in shown.items() if name not in ("private", "stop")}


def stops_of(call: dict) -> list[dict]:
    return call["body"].get("appointments", [call["body"]])


class DockChecker(Checker):
    """In `model` each lapse is a revision that the blocks' dates give, whatever the histories say. `written` has only transactions."""

    def __init__(self, events: list[dict]) -> None:
        super().__init__(events)
        self.written = Checker(events)
        self.written.violations = self.violations
        self.block_dates = [0, *(time / 1000 for event in self.all("dates") for time in event["times"])]
        self.times = list(itertools.starmap(self.made, enumerate(self.block_dates)))
        self.fill_in_lapses(events)
        self.by_reason, self.all_of = defaultdict(list), functools.cache(self.all)
        self.read_back = {event["id"]: event["height"] for event in self.all("history")}
        for id, revisions in self.model.appointments.items():
            told = revisions.pop() if len(revisions) > 1 and state(revisions[-1]) == "lapsed" else None
            del self.written.model.appointments[id][len(revisions) :]
            for each in (each for each in revisions if each.shown["change"] in RULINGS):
                self.by_reason[each.shown.get("reason")].append(each)
            last, lapse = revisions[-1], lapse_of(revisions[-1])
            if height := next((height for height, date in enumerate(self.block_dates) if date >= lapse), None):
                lapsed = {"state": "lapsed", "change": "lapsed", "sequence": last.sequence + 1}
                shown = last.shown | lapsed | {"version": told and told.shown["version"]}
                revisions.append(Revision(height, self.times[height], last.broker, shown, False))
            if told or height and height <= self.read_back[id]:
                is_right = told and (told.height, told.date, told.shown) == (height, lapse, revisions[-1].shown)
                self.expect(is_right, "a history leaves out a lapse, or has a wrong one", id)
        self.bars = defaultdict(list)  # an owner and a rival -> the calls of each request, in turn
        for calls in (calls for calls in self.requests.values() if calls[0]["kind"] == "bar"):
            self.bars[calls[0]["broker"], calls[0]["about"]["rival"]].append(calls)

    def fill_in_lapses(self, found: Any) -> None:
        """A hold that lacks its `lapses_at` is one violation. It then gets its claim's, so that all else is checked."""
        is_hold = isinstance(found, dict) and found.get("state") in ("held", "requested") and "sequence" in found
        if is_hold and not self.expect("lapses_at" in found, "a hold is shown without its lapse", found):
            changes = self.model.changes[fold(found["facility"])]
            height = self.model.appointments[found["id"]][found["sequence"]].height
            lapses = [each.lapse for each in changes if each.id == found["id"] and each.lapse and each.height <= height]
            found["lapses_at"] = datetime.fromtimestamp(
                lapses[-1] / 1000, self.plan(found["facility"]).zone
            ).isoformat()
        for inner in found.values() if isinstance(found, dict) else found if isinstance(found, list) else ():
            self.fill_in_lapses(inner)

    def plan(self, facility: str) -> Any:
        return self.model.plans[fold(facility)][0]

    def count(self, broker: str, facility: str, start: int, height: int, but: str | None = None) -> int:
        """How many of the broker's appointments count against the limit of the day of `start`."""
        day_of, booked = self.plan(facility).day_of, self.model.booked(self.model.by_facility[fold(facility)], height)
        return sum(each.broker == broker and each.id != but and day_of(each.start) == day_of(start) for each in booked)

    def keeps_approval(self, revision: Any, body: dict) -> bool:
        """Whether a move must be refused, since it would turn a booking into a request unasked."""
        if state(revision) != "booked" or body.get("give_up_approval"):
            return False
        plan = self.plan(revision.facility)
        return bool(plan.plan.get("requires_approval")) and revision.broker != plan.owner

    # ---- The log by itself

    def may_follow(self, before: Revision, each: Revision) -> bool:
        if each.shown["change"] == "moved" and state(before) == "arrived":
            is_extension = each.door == before.door and extends(before, each.start, each.shown["minutes"])
            is_too_soon = any(stage["protocol"] < 4 and each.time < stage["at"] for stage in self.all("stage"))
            return state(each) == "arrived" and is_extension and not is_too_soon
        sources, result = STEPS.get(change := each.shown["change"], ((), None))
        return state(before) in sources and (change == "moved" or state(each) == (result or state(before)))

    def kept_by(self, revision: Revision) -> list[str]:
        change, sealed = revision.shown["change"], ["load", "details", "private", "stop"]
        return ["door", "start", "minutes"] * (change != "moved") + sealed * (change != "edited")

    def changes(self) -> None:
        for id, revisions in self.written.model.appointments.items():
            plan = self.plan(revisions[0].facility)
            self.expect(revisions[0].shown["change"] == "booked", "a revision names the wrong change", id)
            for before, each in itertools.pairwise(revisions):
                change, where = each.shown["change"], f"{id} at height {each.height}"
                is_right = self.may_follow(before, each)
                self.expect(is_right, f"a step is not allowed [{state(before)}, {change}, {state(each)}]", where)
                self.expect(each.date < lapse_of(before), "a hold was changed after it had lapsed", where)
                is_kept = all(each.shown.get(name) == before.shown.get(name) for name in self.kept_by(each))
                self.expect(is_kept, "a revision changed more than it names", where)
            for each in revisions:
                where = f"{id} at height {each.height}"
                count = self.count(each.broker, each.facility, each.start, each.height)
                self.expect(count <= plan.plan.get("limit_per_day", NEVER), "a broker is over its daily limit", where)
                is_barred = any(
                    first < each.height <= last for first, last in self.barred_heights(plan.owner, each.broker)
                )
                self.expect(each.shown["change"] in RULINGS or not is_barred, "a barred broker wrote", where)
        for space in self.model.spaces.values():
            for first, last in self.barred_heights(self.model.sizes[space.run][0].owner, space.broker):
                is_barred = any(first < height <= last for height in (space.height, space.released) if height < NEVER)
                self.expect(not is_barred, "a barred broker wrote", space)

    def claims(self) -> None:
        """Besides, a claim is a hold just as long as its appointment says so."""
        self.written.claims()
        gains = defaultdict(set)
        for change in (change for changes in self.model.changes.values() for change in changes if change.is_gain):
            gains[change.id, change.height].add(change.lapse / 1000 if change.lapse else NEVER)
        wanted = {
            (each.id, each.height): {lapse_of(each)}
            for revisions in self.written.model.appointments.values()
            for each in revisions
            if each.shown["change"] in ("booked", "moved", "confirmed", "approved")
        }
        for before, each in itertools.chain(*map(itertools.pairwise, self.written.model.appointments.values())):
            if each.shown["change"] == "moved" and each.spots() <= before.spots():  # It may keep its claim.
                gains.setdefault((each.id, each.height), {lapse_of(before)})
            elif each.spots() - before.spots():  # A mark that is taken back takes its time anew.
                wanted[each.id, each.height] = {lapse_of(each)}
        for key in gains.keys() | wanted.keys():
            self.expect(gains.get(key) == wanted.get(key), "a hold is not as its claims have it", key)

    # ---- Bars

    def turns(self, owner: str, rival: str, method: str) -> list[tuple[list, list]]:
        """The calls of each bar or each lifting, with those of the request after it."""
        pairs: Any = itertools.pairwise([*self.bars[owner, rival], []])
        return [(calls, later) for calls, later in pairs if calls[0]["method"] == method]

    def barred_heights(self, owner: str, rival: str) -> list[tuple[int, float]]:
        """A bar surely held after the first of each two heights, and up to the second."""
        return [
            (call["answer"]["height"], later[0]["newest"] + 1 if later else NEVER)
            for calls, later in self.turns(owner, rival, "PUT")
            for call in calls
            if verdict(call) == SAVED
        ]

    def may_be(self, is_barred: bool, owner: str, rival: str, began: float, ended: float) -> bool:
        def done(calls: list) -> float:
            return min((call["ended"] for call in calls if verdict(call) == SAVED), default=NEVER)

        turns = self.turns(owner, rival, "PUT" if is_barred else "DELETE")
        is_before_all = not is_barred and began <= done(next(iter(self.bars[owner, rival]), []))
        return is_before_all or any(calls[0]["began"] <= ended and began <= done(later) for calls, later in turns)

    def effects_of_bar(self, call: dict, saved: list) -> list:
        return []

    def read_barred(self, call: dict, answer: dict) -> None:
        for rival in {*self.broker_of.values(), *answer["barred"]}:
            is_right = self.may_be(rival in answer["barred"], call["broker"], rival, call["began"], call["ended"])
            self.expect(is_right, "the list of bars is wrong", f"{rival} in {answer}", call)

    # ---- Writes against the log

    def choices(self, facility: str, body: dict, minutes: int) -> list[tuple[str, int, int]]:
        """Each door, start and end that the plan allows a request."""
        plan, first = self.plan(facility), instant(body["start"])
        starts = range(first, instant(body.get("latest_start", body["start"])) + 1, plan.slot)
        doors = [fold(body["door"])] if "door" in body else plan.doors
        found = [(door, start, start + 60 * minutes) for start in starts for door in doors]
        return [choice for choice in found if plan.allows(*choice)]

    def are_taken(self, facility: str, choices: list, heights: list[int], but: str | None) -> bool:
        histories = self.model.by_facility[fold(facility)]
        others = [each for height in heights for each in self.model.booked(histories, height) if each.id != but]
        return all(any(each.overlaps(*choice) for each in others) for choice in choices)

    def first_of(self, call: dict) -> dict:
        """The call, as if it had begun with the first of its request."""
        calls = self.requests[call["request"]]
        return call | {name: min(each[name] for each in calls) for name in ("floor", "newest", "began")}

    def is_as_asked(self, revision: Revision, call: dict, before: Any = None, body: Any = None) -> None:
        body, plan, call = body or call["body"], self.plan(revision.facility), self.first_of(call)
        choices = self.choices(revision.facility, body, revision.shown["minutes"])
        is_in_window = (revision.door, revision.start, revision.end) in choices
        super().is_as_asked(revision, call, before, body | {"start": revision.shown["start"]} if is_in_window else body)
        if earlier := [choice for choice in choices if choice[1] < revision.start]:
            moments = ([height, height + 1] for height in range(call["floor"], revision.height))
            is_best = any(self.are_taken(revision.facility, earlier, moment, revision.id) for moment in moments)
            self.expect(is_best, "a window passed over a free start", revision.shown, call)

        if plan.plan.get("requires_approval") and revision.broker != plan.owner:
            is_right = state(revision) == "requested" and choices[0][1] <= lapse_of(revision) <= revision.start
        elif state(before) == "arrived":
            is_right = state(revision) == "arrived"
        elif state(before) == "held":
            is_right = state(revision) == "held" and lapse_of(revision) == lapse_of(before)
        elif seconds := body.get("hold_seconds"):
            is_right = state(revision) == "held" and revision.date < lapse_of(revision)
            is_right = (
                is_right
                and self.block_dates[call["floor"]] <= lapse_of(revision) - seconds <= revision.date + 1 + EARLY
            )
        else:
            is_right = state(revision) == "booked"
        self.expect(is_right, "a booking or a move has the wrong state or lapse", revision.shown, call)

    def is_current(self, call: dict, effect: Revision) -> None:
        super().is_current(call, effect)
        if call["answer"]["repeat"] and not call["answer"].get("current"):
            possible = filter(None, self.possible(call, self.model.appointments[effect.id]))
            is_same = any(
                all(each.shown[name] == effect.shown[name] for name in ("state", "load")) for each in possible
            )
            self.expect(is_same, "a repeat hides what has become of its booking", words(call), call)

    def effects_of_trip(self, call: dict, saved: list) -> list:
        parts = [self.by_load[stop["load"]] for stop in stops_of(call)]
        for nth, (stop, effects) in enumerate(zip(stops_of(call), parts)):
            for effect in effects:
                self.is_as_asked(effect, call, body=stop)
            for each in saved:
                answer, current = each["answer"], each["answer"].get("current_appointments")
                answer = answer | {"appointment": answer["appointments"][nth], "current": current and current[nth]}
                self.is_as_answered(effects, [each | {"answer": answer}])
        heights = {effect.height for effects in parts for effect in effects}
        if space := call["body"].get("space"):
            # If any part has changed, a repeat gives them all.
            told = [each | {"answer": dict(each["answer"])} for each in saved]
            for answer in (each["answer"] for each in told):
                if answer.get("current_space") == answer["space"]:
                    del answer["current_space"]
            parts.append(self.effects_of_space(call | {"body": space}, told))
            heights |= {effect.height for effect in parts[-1]}
        is_whole = not heights or len(heights) == 1 and all(len(effects) == 1 for effects in parts)
        self.expect(is_whole, "a trip was not booked whole and once", parts, call)
        if any(verdict(each) != NO for each in self.requests[call["request"]]):
            self.explained.update(id(effect) for effects in parts for effect in effects)
        return max(parts, key=len)

    def done(self, effects: list, saved: list, already: tuple = ()) -> list:
        """An answer gives the height of the request's revision. With none, the appointment was in a state of `already`."""
        for call in saved:
            revisions = self.model.appointments.get(call["about"]["id"], [])
            if effects:
                is_right = call["answer"]["height"] == effects[0].height
                self.expect(is_right, "what was saved is not what was confirmed", effects[0], call)
            else:
                is_true = any(state(each) in already for each in self.possible(self.first_of(call), revisions))
                self.expect(is_true, "a confirmed write is not in the log", words(call), call)
        return effects

    def named(self, call: dict, saved: list, change: str) -> list:
        """Several may ask, so only an answer shows whose a cancellation or a confirmation was."""
        heights = {
            each["answer"]["height"] for each in saved if "already" not in words(each) and not each["answer"]["repeat"]
        }
        revisions = self.model.appointments.get(call["about"]["id"], [])
        return [each for each in revisions if each.height in heights and each.shown["change"] == change]

    def effects_of_cancel(self, call: dict, saved: list) -> list:
        return self.done(self.named(call, saved, "cancelled"), saved, ("cancelled", "evicted", "lapsed"))

    def effects_of_confirm(self, call: dict, saved: list) -> list:
        return self.done(self.named(call, saved, "confirmed"), saved, ("booked", *MARKS))

    def effects_of_move(self, call: dict, saved: list) -> list:
        steps = itertools.pairwise(self.model.appointments.get(call["about"]["id"], []))
        effects = []
        for before, each in steps:
            if each.is_booked and each.shown["change"] == "moved" and each.start == instant(call["body"]["start"]):
                self.is_as_asked(each, call, before)
                is_unasked = self.keeps_approval(before, call["body"])
                self.expect(not is_unasked, "a move gave up an approval unasked", each.shown, call)
                effects.append(each)
        return self.is_as_answered(effects, saved)

    def effects_of_amend(self, call: dict, saved: list) -> list:
        revisions = self.model.appointments.get(call["about"]["id"], [])
        edits = [each for each in revisions if each.is_booked and each.shown["change"] == "edited"]
        return self.done([each for each in edits if each.shown | call["body"] == each.shown], saved)

    def ruled_by(self, call: dict, **asked: str) -> list:
        """Each ruling has a reason of its own."""
        effects, facility = self.by_reason[call["body"]["reason"]], call["about"]["facility"]
        for each in effects:
            found = each.shown | {"holder": each.broker}
            is_right = (
                found | asked == found
                and each.facility == fold(facility)
                and self.plan(facility).owner == call["broker"]
            )
            self.expect(is_right, "what was saved is not what was asked for", each.shown, call)
        return effects

    def effects_of_rule(self, call: dict, saved: list) -> list:
        wanted = call["body"]["state"]
        effects = self.ruled_by(call, id=call["about"]["id"], state=wanted)
        if wanted == "no_show" and not any(map(self.may_be_of_an_earlier_release, self.requests[call["request"]])):
            for each in effects:
                self.expect(each.start <= each.date, "a no-show was marked before its start", each.shown, call)
        return self.done(effects, saved, (wanted,))

    def may_be_of_an_earlier_release(self, call: dict) -> bool:
        """A run that began below protocol version 4 began on one."""
        if self.all_of("stage"):
            return call["is_beside"]
        replaced = min((event["at"] for event in self.all_of("replaced")), default=NEVER)
        return self.events[0].get("protocol", 1) < 4 and call["began"] < replaced

    def effects_of_evict(self, call: dict, saved: list) -> list:
        """A bulk eviction spares what is marked. It takes all else, but for what was booked or changed while it ran."""
        holder, floor = call["body"]["broker"], self.first_of(call)["floor"]
        effects = self.ruled_by(call, holder=holder, state="evicted")
        histories = [
            each for each in self.model.by_facility[fold(call["about"]["facility"])] if each[0].broker == holder
        ]
        for each in effects:
            was = state(self.model.appointments[each.id][each.sequence - 1])
            self.expect(was not in MARKS, "a bulk eviction took a marked appointment", f"{each.id}, {was}", call)
        if any(verdict(each) != NO for each in self.requests[call["request"]]):
            self.explained.update(map(id, effects))
        for each in saved:
            ended = min(each["ended"] for each in saved) + SLACK
            last = (
                effects[0].height if effects else max(height for height, time in enumerate(self.times) if time <= ended)
            )
            is_calm = not effects or each["answer"]["height"] == last
            self.expect(is_calm, "what was saved is not what was confirmed", f"height {last}", each)
            for revisions in histories:
                if any(floor < other.height <= last and other not in effects for other in revisions):
                    is_calm = False
                else:
                    self.expect(
                        state(at(revisions, last)) not in UNMARKED,
                        "a bulk eviction left an appointment",
                        revisions[0].id,
                        each,
                    )
            self.expect(
                not is_calm or each["answer"]["evicted"] == len(effects),
                "a bulk eviction miscounted",
                len(effects),
                each,
            )
        return list({each.height: each for each in effects}.values())

    def leftovers(self) -> None:
        asked: dict[str, float] = {}
        for call in (call for call in self.calls if call["kind"] == "confirm" and verdict(call) != NO):
            asked.setdefault(call["about"]["id"], call["began"] - SLACK)
        for each in (each for revisions in self.model.appointments.values() for each in revisions):
            if (
                state(each) == "lapsed"
                or each.shown["change"] == "confirmed"
                and asked.get(each.id, NEVER) <= each.time
            ):
                self.explained.add(id(each))
        super().leftovers()

    # ---- Answers that say how things stand

    def refusal(self, call: dict) -> None:
        call = self.first_of(call)
        heights = [
            height for height, time in enumerate(self.times) if height > call["floor"] and time <= call["ended"] + SLACK
        ]
        is_true = any(self.is_founded(call, height) for height in [call["floor"], *heights])
        self.expect(is_true, f"a refusal was never true [{call['kind']}: {gist(call)}]", words(call), call)

    def is_founded(self, call: dict, height: int) -> bool:
        kind, body, broker = call["kind"], call["body"] or {}, call["broker"]
        answer = call["answer"].get("result", call["status"])
        own = at(self.model.appointments.get(call["about"].get("id"), []), height)
        stops = stops_of(call) if kind in ("book", "trip") else []
        if own:
            stops = [{"facility": own.facility, "minutes": own.shown["minutes"]} | body]
        if kind in ("rule", "evict") and answer == 403:
            return self.plan(call["about"]["facility"]).owner != broker
        if kind == "rule" and "no no-show yet" in words(call):
            return answer == 409 and body["state"] == "no_show" and bool(own) and self.block_dates[height] < own.start
        if kind == "rule":
            is_allowed = any(state(own) in STEPS[change][0] and STEPS[change][1] == body["state"] for change in RULINGS)
            return answer == 409 and bool(own) and not is_allowed and state(own) != body["state"]
        if answer == "denied" and "has lapsed" in words(call):
            soonest = self.block_dates[call["newest"]] + body.get("hold_seconds", NEVER)
            return kind == "move" and state(own) == "lapsed" or soonest <= self.block_dates[height]
        if answer == "denied":
            owners = [self.plan(stop["facility"]).owner for stop in stops]
            owners += [self.model.sizes[run_of(call)][0].owner] if kind == "release" or "space" in body else []
            return any(self.may_be(True, owner, broker, call["began"], call["ended"]) for owner in owners)
        if own and kind == "move" and answer == "taken" and state(own) == "arrived":
            start, minutes = instant(body["start"]), stops[0]["minutes"]
            is_extension = fold(body.get("door", own.door)) == own.door and extends(own, start, minutes)
            wanted = (own.door, start, start + 60 * minutes)
            return is_extension and self.are_taken(own.facility, [wanted], [height], own.id)
        if own:
            allowed = {"move": UNMARKED, "confirm": ("held", "booked", *MARKS), "amend": UNMARKED + MARKS}
            if state(own) in MARKS if kind == "cancel" else state(own) not in allowed[kind]:
                return answer == 409
            if kind == "move" and "give_up_approval" in words(call):
                return answer == 409 and self.keeps_approval(own, body)
        if answer == "taken" and "space" in body:
            sold = sum(len(space.positions) for space in self.model.sold(run_of(call), height))
            if self.model.sizes[run_of(call)][0].pallets - sold < body["space"]["pallets"]:
                return True
        return kind in ("book", "trip", "move") and any(self.is_refused(call, stop, stops, height) for stop in stops)

    def is_refused(self, call: dict, stop: dict, stops: list[dict], height: int) -> bool:
        facility, own = stop["facility"], call["about"].get("id")
        rules, choices = self.plan(facility).plan, self.choices(facility, stop, stop["minutes"])
        if call["status"] == 422:
            return not choices or "hold_seconds" in stop and "requires_approval" in rules
        if call["status"] == 409:
            wanted = sum(fold(other["facility"]) == fold(facility) for other in stops)  # They are on one day.
            count = self.count(call["broker"], facility, instant(stop["start"]), height, own)
            return count + wanted > rules.get("limit_per_day", NEVER)
        return (
            call["answer"].get("result") == "taken"
            and bool(choices)
            and self.are_taken(facility, choices, [height], own)
        )

    def read_free(self, call: dict, answer: dict) -> None:
        if not answer.get("refusal"):
            super().read_free(call, answer)
            return
        facility, broker = call["about"]["facility"], call["broker"]
        plan = self.plan(facility)
        if "barred" in answer["refusal"]:
            is_true = self.may_be(True, plan.owner, broker, call["began"], call["ended"])
        else:
            counts = (self.count(broker, facility, start, answer["height"]) for start in plan.slots(call["about"]["day"])[:1])
            is_true = any(count >= plan.plan.get("limit_per_day", NEVER) for count in counts)
        self.expect(is_true and not answer["free"], "the free doors are wrong", answer["refusal"], call)

    def read_visits(self, call: dict, answer: dict) -> None:
        facility = fold(call["about"]["facility"])
        newest = filter(None, (at(revisions, answer["height"]) for revisions in self.model.by_facility[facility]))
        wanted = {(each.id, each.broker): each for each in newest if each.shown["start"][:10] == call["about"]["day"]}
        found = [((each["id"], each.pop("holder")), each) for each in map(dict, answer["appointments"])]
        is_right = sorted(key for key, _ in found) == sorted(wanted) and call["broker"] == self.plan(facility).owner
        own = {key: {name: each.shown[name] for name in each.shown.keys() - as_visit(each.shown).keys()} for key, each in wanted.items()}
        is_right = is_right and all(each == as_visit(each) and self.may_show(call, wanted[key], each | own[key]) for key, each in found)
        self.expect(is_right, "a facility's visitors are wrong", dict(found).keys() ^ wanted.keys(), call)

    def readers(self) -> dict:
        readers = super().readers()
        for call, *_ in self.requests.values():
            body, own = call["body"], self.model.appointments.get(call["about"].get("id"), [None])[0]
            sealed = [(body, self.plan(own.facility).owner)] if call["kind"] == "amend" and own else []
            if call["kind"] == "trip":
                sealed = [(stop, self.plan(stop["facility"]).owner) for stop in stops_of(call)]
                sealed += [(body["space"], self.model.sizes[run_of(call)][0].owner)] if "space" in body else []
            for part, owner in sealed:
                for secret in filter(None, [part.get("load"), part["details"]["driver"]]):
                    readers[secret] = {call["broker"], owner}
            if call["kind"] in ("rule", "evict"):
                readers[body["reason"]] = {call["broker"], own.broker if own else body.get("broker")}
        return readers

    # ---- What is told of changes

    def feeds(self) -> None:
        super().feeds()
        for facility, histories in self.model.by_facility.items():
            events = [event for event in self.all("visitors") if fold(event["facility"]) == facility]
            found = [
                (each["height"], each["kind"], plain(each["appointment"]))
                for event in events
                for each in event["changes"]
            ]
            revisions = itertools.chain(*histories)
            wanted = [
                (each.height, each.shown["change"], as_visit(plain(each.shown)) | {"holder": each.broker})
                for each in revisions
            ]

            def order(change: tuple) -> tuple:
                return change[0], change[2]["id"], change[2]["sequence"]

            wrong = [
                pair
                for pair in itertools.zip_longest(sorted(found, key=order), sorted(wanted, key=order))
                if pair[0] != pair[1]
            ]
            is_in_order = all(one[0] <= other[0] for one, other in itertools.pairwise(found))
            self.expect(is_in_order and not wrong, "a facility's feed is wrong", f"{facility}: {wrong[:1]}")


class Reporter(DockChecker):
    def run(self) -> list:
        violations = super().run()
        revisions = itertools.chain(*self.model.appointments.values())
        seen = Counter(each.shown["change"] for each in revisions)
        for calls in self.requests.values():
            seen["trips"] += calls[0]["kind"] == "trip" and SAVED in map(verdict, calls)
            seen["bulk evictions"] += calls[0]["kind"] == "evict" and bool(self.by_reason[calls[0]["body"]["reason"]])
            seen["barred"] += any("has barred" in words(call) for call in calls)
            seen["at the limit"] += any("reached the limit" in words(call) for call in calls)
        print("The dock:", ", ".join(f"{name} {count}" for name, count in sorted(seen.items())))
        if lacking := [name for name in {*seen, "lapsed", "evicted", "edited"} if not seen[name]]:
            violations.append(("the run proves nothing", f"it has none of {lacking}"))
        return violations


def main(path: Any) -> int:
    return check.main(path, Reporter)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))
