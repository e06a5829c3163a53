#!/usr/bin/env python3
"""Adds the rules of docs/reference/stops.md, visits.md and search.md to those of dock_check.py. Usage: motion_check.py RECORD"""

import itertools
import sys
from collections import Counter, defaultdict
from typing import Any

sys.dont_write_bytecode = True
import check
from check import NO, SAVED, SLACK, UNKNOWN, Checker, plain, verdict, words
from dock_check import RULINGS, DockChecker, as_visit, extends, lapse_of, state
from model import MARKS, NEVER, UNMARKED, Revision, at, fold, instant

GRAIN = 300  # A mark frees its door from the next multiple of this many seconds.
FREEING = 4 * 3600  # It frees nothing of a visit that starts later than this.
FREES = ("completed", "no_show")


def is_owners_move(revision: Revision) -> bool:
    return revision.shown["change"] == "moved" and "moved_by_owner" in revision.shown


def is_holders_move(revision: Revision) -> bool:
    return revision.shown["change"] == "moved" and not is_owners_move(revision)


def describes(body: dict, revision: Revision) -> bool:
    asked = (fold(body["facility"]), instant(body["start"]), body["minutes"], fold(body.get("door", revision.door)))
    return asked == (revision.facility, revision.start, revision.shown["minutes"], revision.door)


def has_fields(body: dict, revision: Revision) -> bool:
    return all(revision.shown.get(name) == body[name] for name in ("details", "private"))


def name_of(call: dict) -> tuple:
    return call["broker"], call["about"]["load"], call["about"]["stop"]


class MotionChecker(DockChecker):
    def __init__(self, events: list[dict]) -> None:
        super().__init__(events)
        self.by_stop = defaultdict(list)  # a broker, a load and a stop -> the height at which it got each history, in turn
        self.shifts = defaultdict(list)  # a reason -> the owner's moves that have it
        for revisions in self.model.appointments.values():
            if first := next((each for each in revisions if "stop" in each.shown), None):
                self.by_stop[first.broker, first.shown["load"], first.shown["stop"]].append((first.height, revisions))
            for each in filter(is_owners_move, revisions):
                self.shifts[each.shown.get("reason")].append(each)
        for histories in self.by_stop.values():
            histories.sort(key=lambda each: each[0])
        self.puts = defaultdict(list)  # a driver -> the first call of each request for a stop that has it
        self.forgotten = defaultdict(list)  # a stop -> when each request began that may have made its broker forget it
        for call, *_ in self.requests.values():
            if call["kind"] == "stop":
                self.puts[call["body"]["details"]["driver"]].append(call)
            elif call["kind"] == "unstop" and self.may_have_written(call):
                self.forgotten[name_of(call)].append(call["began"])

    def may_have_written(self, call: dict) -> bool:
        calls = self.requests[call["request"]]
        saved = [each for each in calls if verdict(each) == SAVED]
        if call["kind"] == "stop" and saved:
            return any(each["answer"]["change"] != "none" for each in saved)
        return bool(saved) or any(verdict(each) == UNKNOWN for each in calls)

    def before(self, revision: Revision) -> Any:
        return self.model.appointments[revision.id][revision.sequence - 1] if revision.sequence else None

    def date(self, height: float) -> float:
        return self.block_dates[int(min(height, len(self.block_dates) - 1))]

    def heights_of(self, call: dict) -> list[int]:
        """Each that a fresh read of its request may have had."""
        first, last = self.first_of(call)["newest"] if call["kind"] in check.WRITES else call["newest"], call["ended"] + SLACK
        return [first, *itertools.takewhile(lambda height: self.times[height] <= last, range(first + 1, len(self.times)))]

    def appointment_of(self, name: tuple, height: int) -> Any:
        """The last that the stop had got by then, whatever has become of it."""
        histories = [revisions for since, revisions in self.by_stop[name] if since <= height]
        return at(histories[-1], height) if histories else None

    def is_gone(self, call: dict, height: int) -> bool:
        """Whether the stop may have had no appointment then. Only a DELETE makes it forget one that is evicted or over."""
        had = self.appointment_of(name_of(call), height)
        if state(had) in (None, "cancelled", "lapsed"):
            return True
        is_forgettable = not had.is_booked or had.end <= self.date(height)
        return is_forgettable and any(began <= call["ended"] for began in self.forgotten[name_of(call)])

    # ---- The log by itself

    def may_follow(self, before: Revision, each: Revision) -> bool:
        if is_owners_move(each):
            wanted = {"no_show": "booked", "arrived": "arrived" if each.start <= max(before.start, each.date + 12 * 3600) else "booked"}
            return state(before) in (*UNMARKED, *wanted) and state(each) == wanted.get(str(state(before)), state(before))
        return super().may_follow(before, each)

    def kept_by(self, revision: Revision) -> list[str]:
        """A stop's move or confirmation may edit too. `leftovers` wants a request with just those fields."""
        if "stop" in revision.shown and (is_holders_move(revision) or revision.shown["change"] == "confirmed"):
            return [name for name in super().kept_by(revision) if name not in ("details", "private", "stop")]
        return super().kept_by(revision)

    def changes(self) -> None:
        super().changes()
        for before, each in itertools.chain(*map(itertools.pairwise, self.written.model.appointments.values())):
            where, change = f"{each.id} at height {each.height}", each.shown["change"]
            self.expect(each.until == each.end or state(each) in FREES, "time is freed without a mark", where)
            self.expect(change not in ("moved", "cancelled") or each.date < each.end, "a visit was put in the past, or cancelled there", where)
            self.expect(each.shown.get("stop") == before.shown.get("stop", each.shown.get("stop")), "an appointment changed its stop", where)
            if before.until < before.end and state(each) in FREES:
                self.expect(each.until == before.until, "a mark freed the wrong time", where)
        for name, histories in self.by_stop.items():
            for height in {each.height for _, revisions in histories for each in revisions}:
                shown = self.model.booked([revisions for since, revisions in histories if since <= height], height)
                doors = [each.id for each in shown if each.end > self.date(height)]
                self.expect(len(doors) <= 1, "a stop has two doors", f"{name} has {doors} at height {height}")

    # ---- Writes against the log

    def effects_of_book(self, call: dict, saved: list) -> list:
        """A stop may book the same load again."""
        effects = self.by_load[call["body"]["load"]]
        effects[:] = [each for each in effects if "stop" not in each.shown]
        return super().effects_of_book(call, saved)

    def effects_of_move(self, call: dict, saved: list) -> list:
        asked = (instant(call["body"]["start"]), call["body"]["minutes"])
        moves = filter(is_holders_move, self.model.appointments.get(call["about"]["id"], []))
        effects = [each for each in moves if (each.start, each.shown["minutes"]) == asked]
        for each in effects:
            before = self.before(each)
            if state(before) == "arrived":
                Checker.is_as_asked(self, each, call, before)
            else:
                self.is_as_asked(each, call, before)
            self.expect(each.shown.get("private") == before.shown.get("private"), "what was saved is not what was asked for", each.shown, call)
            if each.start < each.date:
                self.expect(each.door == before.door and extends(before, *asked), "a holder moved a visit into the past", each.shown, call)
        return self.is_as_answered(effects, saved)

    def effects_of_rule(self, call: dict, saved: list) -> list:
        """A mark frees its door from the next five minutes after some block that its request may have seen."""
        effects = super().effects_of_rule(call, saved)
        for each in (each for each in effects if state(each) in FREES and self.before(each).until == each.end):
            dates = map(self.date, range(self.first_of(call)["floor"], each.height + 1))
            possible = {each.end if date // 60 * 60 + FREEING < each.start else min(each.end, max(each.start, (date // GRAIN + 1) * GRAIN)) for date in dates}
            is_before_the_switch = self.events[0]["protocol"] < 4 and each.until == each.end and each.start > each.date + FREEING
            self.expect(each.until in possible or is_before_the_switch, "a mark freed the wrong time", each.shown, call)
        return effects

    def effects_of_shift(self, call: dict, saved: list) -> list:
        body, reason = call["body"], call["body"]["reason"]
        effects = self.shifts[reason]
        for each in effects:
            before = self.before(each)
            asked = (instant(body.get("start", before.shown["start"])), body.get("minutes", before.shown["minutes"]), fold(body.get("door", each.door)))
            is_right = (each.start, each.shown["minutes"], each.door) == asked and each.id == call["about"]["id"]
            is_right = is_right and self.plan(each.facility).owner == call["broker"] and lapse_of(each) == lapse_of(before)
            self.expect(is_right, "what was saved is not what was asked for", each.shown, call)
            for answer in (other["answer"] for other in saved):
                is_right = answer["height"] == each.height and plain(answer["appointment"]) == as_visit(plain(each.shown)) | {"holder": each.broker}
                self.expect(is_right, "what was saved is not what was confirmed", f"{each.shown}, and {answer}", call)
        return effects

    def made_by(self, call: dict) -> list[Revision]:
        """The revisions that a request with this one's body could have made."""
        body, found = call["body"], []
        for since, revisions in self.by_stop[name_of(call)]:
            for each in (each for each in revisions if each.height >= since and each.is_booked and has_fields(body, each)):
                change, before = each.shown["change"], self.before(each)
                if change == "booked" or is_holders_move(each):
                    is_its = describes(body, each) and (state(each) != "held" or "hold_seconds" in body)
                elif change == "confirmed":
                    is_its = "hold_seconds" not in body and self.answers_to(body, each)
                else:
                    is_its = change == "edited" and not has_fields(body, before) and self.answers_to(body, each)
                found += [each] * is_its
        return found

    def answers_to(self, body: dict, revision: Revision) -> bool:
        """Whether it is where the stop asks, or was when its holder last placed it. An eviction refuses a start at any door."""
        earlier = self.model.appointments[revision.id][: revision.sequence + 1]
        placed = [each for each in earlier if each.sequence == 0 or is_holders_move(each) and state(each) != "arrived" and each.start > each.date]
        if not revision.is_booked:
            return any((each.facility, each.start) == (fold(body["facility"]), instant(body["start"])) for each in (revision, placed[-1]))
        return describes(body, revision) or describes(body, placed[-1])

    def effects_of_stop(self, call: dict, saved: list) -> list:
        body, name, first = call["body"], name_of(call), self.first_of(call)
        made = [each for each in self.made_by(call) if each.height > first["newest"]]
        sharers = self.puts[body["details"]["driver"]]
        count = sum(each.shown["change"] != "confirmed" for each in self.made_by(call))
        self.expect(count <= sum(map(self.may_have_written, sharers)), "a stop's request took effect twice, or was refused and saved", made, call)
        if self.may_have_written(call):
            self.explained.update(map(id, made))
            for each in made:  # It cancels what the stop had at another facility.
                left = (at(revisions, each.height) for _, revisions in self.by_stop[name])
                self.explained.update(id(old) for old in left if state(old) == "cancelled" and old.height == each.height and old.facility != each.facility)
        effects = []
        for each in saved:
            answer = each["answer"]
            if answer["change"] == "none":
                had = (self.appointment_of(name, height) for height in self.heights_of(each))
                is_true = any(
                    it and it.is_booked and self.answers_to(body, it) and has_fields(body, it) and plain(it.shown) == plain(answer["appointment"])
                    and (state(it) != "held" or "hold_seconds" in body) for it in had
                )  # fmt: skip
                self.expect(is_true, "a stop was said to be in step, and was not", answer, each)
                continue
            effects = [it for it in made if it.height == answer["height"]]
            self.expect(effects, "a confirmed write is not in the log", answer, each)
            for it in effects:
                had, change = self.appointment_of(name, it.height - 1), it.shown["change"].replace("confirmed", "edited")
                is_handed_over = answer.get("adopted") and had and had.is_booked  # It has changed its facility.
                is_right = plain(answer["appointment"]) == plain(it.shown) and answer["change"] == ("moved" if is_handed_over else change)
                self.expect(is_right, "what was saved is not what was confirmed", f"{it.shown}, and {answer}", each)
                self.is_current(each, it)
        if not saved and len(sharers) == 1:
            effects = [each for each in made if each.shown["change"] != "confirmed"]
        for each in (each for each in effects if each.shown["change"] in ("booked", "moved")):
            had = self.appointment_of(name, each.height - 1)
            is_left_alone = had and self.answers_to(body, had) and not self.is_gone(call | {"ended": each.time + SLACK}, each.height - 1)
            is_left_alone = is_left_alone and not any(had.id == it.id and it.height == each.height and it is not each for it in self.model.appointments[had.id])
            self.expect(not is_left_alone, "a stop undid what an owner had done, or moved for no reason", each.shown, call)
            is_traded = state(had) == "booked" and had.end > each.date and state(each) == "held" and state(at(self.model.appointments[had.id], each.height)) != "evicted"
            self.expect(not is_traded, "a stop traded a firm booking for a hold", each.shown, call)
        return effects

    def effects_of_unstop(self, call: dict, saved: list) -> list:
        name, newest = name_of(call), self.first_of(call)["newest"]
        ended = [revisions[-1] for _, revisions in self.by_stop[name] if revisions[-1].height > newest and not revisions[-1].is_booked]
        if self.may_have_written(call):
            self.explained.update(id(each) for each in ended if state(each) == "cancelled")
        effects = []
        for each in saved:
            answer = each["answer"]
            if answer["change"] == "none":
                is_true = any(self.is_gone(each, height) for height in self.heights_of(each))
                self.expect(is_true, "a stop was said to have nothing to cancel, and had", answer, each)
                continue
            found = [it for it in ended if plain(it.shown) == plain(answer["appointment"])]
            effects = [it for it in found if it.height == answer["height"]]
            self.expect(effects or any(state(it) == "lapsed" for it in found), "a confirmed write is not in the log", answer, each)
        return effects

    # ---- Answers that say how things stand

    def absence(self, call: dict) -> None:
        if call["kind"] != "show_stop":
            return super().absence(call)
        is_true = any(self.is_gone(call, height) for height in self.heights_of(call))
        self.expect(is_true, "told that what was confirmed does not exist [stop]", words(call), call)

    def read_show_stop(self, call: dict, answer: dict) -> None:
        had = [self.appointment_of(name_of(call), height) for height in self.heights_of(call)]
        is_right = any(each and each.is_listed and plain(each.shown) == plain(answer["appointment"]) for each in had)
        self.expect(is_right, "a stop is shown wrongly", answer, call)

    def is_founded(self, call: dict, height: int) -> bool:
        kind, body, now = call["kind"], call["body"] or {}, self.date(height)
        answer = call["answer"].get("result", call["status"])
        own = at(self.model.appointments.get(call["about"].get("id"), []), height)
        if kind in ("stop", "unstop"):
            return self.is_stop_refused(call, answer, height)
        if kind == "shift":
            return self.is_shift_refused(call, answer, own, height)
        is_past = any(instant(each["start"]) <= now for each in body.get("appointments", [body]) if "start" in each)
        is_over = bool(own) and own.is_booked and own.end <= now
        switched = min((stage["at"] for stage in self.all_of("stage") if stage["protocol"] >= 4), default=0)
        if kind == "move" and answer == 409 and state(own) in MARKS and call["began"] < switched:  # Version 3 extends nothing.
            return True
        if kind == "move" and own and own.is_booked and extends(own, instant(body["start"]), body["minutes"]):
            is_running = state(own) == "arrived" or state(own) in UNMARKED and own.start <= now
            if is_running and fold(body.get("door", own.door)) == own.door:
                wanted = (own.door, own.start, own.start + 60 * body["minutes"])
                return self.are_taken(own.facility, [wanted], [height], own.id) if answer == "taken" else wanted[2] <= now
        if is_past and answer in (422, "denied") or is_over and answer in (409, "denied") and kind == "cancel":
            return True
        if is_over and answer == 409 and (body.get("state") == "evicted" or kind == "move" and self.is_replaced(own, call, height)):
            return True
        if kind == "rule" and own and answer == 409 and "has been booked since" in words(call):
            is_retaking = own.until < own.end and body["state"] in ("booked", "arrived")
            return is_retaking and self.are_taken(own.facility, [(own.door, own.until, own.end)], [height], own.id)
        if kind == "rule" and own and answer == 409 and "is only a record" in words(call):
            return self.was_swept(own, call)
        return super().is_founded(call, height)

    def was_swept(self, own: Revision, call: dict) -> bool:
        """Whether a bulk eviction may have spared it, since it was marked or over."""
        sweeps = (each for each in self.calls if each["kind"] == "evict" and verdict(each) != NO and each["began"] <= call["ended"])
        is_spared = state(own) in MARKS or own.end <= call["ended"]
        return is_spared and any((fold(each["about"]["facility"]), each["body"]["broker"]) == (own.facility, own.broker) for each in sweeps)

    def is_replaced(self, own: Revision, call: dict, height: int) -> bool:
        name = (own.broker, own.shown["load"], own.shown.get("stop"))
        had = self.appointment_of(name, height)
        return bool(had) and (had.id != own.id or any(began <= call["ended"] for began in self.forgotten[name]))

    def is_shift_refused(self, call: dict, answer: Any, own: Any, height: int) -> bool:
        body, now = call["body"], self.date(height)
        if answer == 403:
            return self.plan(call["about"]["facility"]).owner != call["broker"]
        if not own or not own.is_booked or state(own) == "completed":
            return bool(own) and (answer == 409 or answer == "denied" and state(own) == "lapsed")
        start = instant(body.get("start", own.shown["start"]))
        end = start + 60 * body.get("minutes", own.shown["minutes"])
        if answer in (422, "denied"):
            return end <= now or start != own.start and start + GRAIN <= now
        if answer == 409 and "has that door and time already" in words(call):
            return own.until < own.end and (start, end, fold(body.get("door", own.door))) == (own.start, own.end, own.door)
        if answer == 409:
            revisions = self.model.appointments[own.id][: own.sequence + 1]
            is_worn_out = sum(is_owners_move(each) or bool(each.spots() - before.spots()) and not is_holders_move(each) for before, each in itertools.pairwise(revisions)) >= 32
            return is_worn_out or own.end <= now and self.is_replaced(own, call, height) or "is only a record" in words(call) and self.was_swept(own, call)
        is_at_door = start == own.start and (state(own) == "arrived" or start <= now)
        doors = [fold(body["door"])] if "door" in body else [own.door] if is_at_door else self.plan(own.facility).doors
        return answer == "taken" and self.are_taken(own.facility, [(door, start, end) for door in doors], [height], own.id)

    def is_stop_refused(self, call: dict, answer: Any, height: int) -> bool:
        body, now = call["body"], self.date(height)
        had = self.appointment_of(name_of(call), height)
        if answer == "denied" and state(had) == "lapsed":
            return True
        if call["kind"] == "unstop":
            return answer == 409 and state(had) in MARKS or answer in (409, "denied") and bool(had) and had.end <= now
        # The doors of its load that no stop has adopted
        rest = [at(revisions, height) for revisions in self.model.by_broker[call["broker"]] if revisions[0].shown["load"] == call["about"]["load"]]
        rest = [each for each in rest if each and "stop" not in each.shown and each.facility == fold(body["facility"])]
        if answer == "taken" and (shown := call["answer"].get("appointment")):
            return any(each and each.is_evicted and plain(each.shown) == plain(shown) and self.answers_to(body, each) for each in [had, *rest])
        if answer in (422, "denied"):
            return instant(body["start"]) <= now or self.date(call["newest"]) + body.get("hold_seconds", NEVER) <= now
        if answer == 409 and "has marked" in words(call):
            return any(state(each) in MARKS and each.id in words(call) and not self.answers_to(body, each) for each in [had, *rest])
        if answer == 409:
            return bool(had) and had.is_booked and (had.end <= now or any(each.is_booked and each.id in words(call) for each in rest))
        choices = self.choices(body["facility"], body, body["minutes"])
        movers = [each for each in [had, *rest] if each and each.is_booked and each.facility == fold(body["facility"])][:1]
        if movers and movers[0].start <= now and extends(movers[0], instant(body["start"]), body["minutes"]):
            choices = [each for each in choices if each[0] == movers[0].door] or choices
        return answer == "taken" and self.are_taken(body["facility"], choices, [height], movers[0].id if movers else None)

    def read_day(self, call: dict, answer: dict) -> None:
        """A day shows the time that is held. A late cancellation is time that a holder gave up once it had begun."""
        facility, height = fold(call["about"]["facility"]), answer["height"]
        plan, booked = self.plan(facility), self.model.booked(self.model.by_facility[facility], height)
        wanted = []
        for each in (each for each in booked if plan.day_of(each.start) == call["about"]["day"]):
            may_read = call["broker"] in (each.broker, plan.owner)
            seen_as = "booked" if state(each) in MARKS and not may_read else state(each)
            if each.start < each.until:
                wanted.append((each.start, each.door, (each.until - each.start) // 60, each.broker, each.id, each.shown["load"] if may_read else None, seen_as))
        found = [(instant(each["start"]), fold(each["door"]), each["minutes"], each["holder"], each["id"], each["load"], each["state"]) for each in answer["holdings"]]
        self.expect(Counter(found) == Counter(wanted), "a facility's day is wrong", set(found) ^ set(wanted), call)
        unfounded = answer["queued"] + answer["flooders"] + [each for each in answer["holdings"] if each["stranded"] or each.get("disputed") or each.get("breaks")]
        for late in answer["late_cancellations"]:
            spot, steps = (fold(late["door"]), instant(late["start"])), itertools.pairwise(self.model.appointments[late["id"]])
            is_true = any(
                spot in before.spots() - each.spots() and spot[1] <= each.date and each.height <= height and (is_holders_move(each) or state(each) == "cancelled")
                for before, each in steps
            )  # fmt: skip
            unfounded += [late] * (not is_true or call["broker"] not in (late["holder"], plan.owner))
        self.expect(not unfounded, "a day lists a queue, a dispute, a late cancellation or a flood that never was", unfounded, call)

    def read_free(self, call: dict, answer: dict) -> None:
        """What began while the call ran may be listed or not."""
        facility, length = fold(call["about"]["facility"]), 60 * call["about"]["minutes"]
        plan, booked = self.plan(facility), self.model.booked(self.model.by_facility[facility], answer["height"])
        held = {spot for each in booked for spot in each.spots()}
        free = {
            (start, door) for start in plan.slots(call["about"]["day"]) for door in plan.doors
            if start >= self.date(answer["height"]) // 60 * 60 and plan.day_of(start + length - 1) == call["about"]["day"]
            and not any((door, time) in held for time in range(start, start + length, GRAIN))
        }  # fmt: skip
        found = {(instant(each["start"]), fold(each["door"])) for each in answer["free"]}
        wrong = {each for each in found ^ free if each in found and plan.day_of(each[0] + length - 1) == call["about"]["day"] or each in free and each[0] > call["ended"]}
        self.expect(not wrong, "the free doors are wrong", wrong, call)

    def read_search(self, call: dict, answer: dict) -> None:
        asked, after = call["about"]["wanted"], call["about"].get("after")

        def is_wanted(each: Revision) -> bool:
            shown, day = each.shown, each.shown["start"][:10]
            texts = [shown["load"], *shown["details"].values(), *shown.get("private", {}).values()]
            return (
                (state(each) == asked["state"] if "state" in asked else each.is_listed or "cancelled" in asked)
                and asked.get("from", day) <= day <= asked.get("to", day)
                and fold(asked.get("facility", each.facility)) == each.facility
                and any(asked.get("q", "") in text.lower() for text in texts)
                and (not after or tuple(after) < (each.start, each.id))
            )

        newest = filter(None, (at(revisions, answer["height"]) for revisions in self.model.by_broker[call["broker"]]))
        wanted = sorted(filter(is_wanted, newest), key=lambda each: (each.start, each.id))
        page, found = wanted[: asked["limit"]], answer["appointments"]
        is_right = {each.id: plain(each.shown) for each in page} == {each["id"]: plain(each) for each in found}
        is_right = is_right and [each.start for each in page] == [instant(each["start"]) for each in found]
        is_right = is_right and bool(answer["next"]) == (len(page) < len(wanted))
        detail = {each.id for each in page} ^ {each["id"] for each in found}
        self.expect(is_right, "a search is wrong", f"at height {answer['height']}, indexed: {answer.get('indexed')}: {detail}", call)

    def readers(self) -> dict:
        """Whatever a stop has been at, the owner there may have read. No one else reads a private field."""
        readers = defaultdict(set, {secret: set(brokers) for secret, brokers in super().readers().items()})
        for call, *_ in self.requests.values():
            body, own = call["body"], self.model.appointments.get(call["about"].get("id"), [None])[0]
            if call["kind"] == "stop":
                for secret in (call["about"]["load"], body["details"]["driver"]):
                    readers[secret] |= {call["broker"], self.plan(body["facility"]).owner}
                readers[body["private"]["rate"]] = {call["broker"]}
            elif call["kind"] == "shift":
                readers[body["reason"]] = {call["broker"], own and own.broker}
        for call in (call for call in self.calls if "load" in call["about"]):
            readers[call["about"]["load"]].add(call["broker"])
        return readers


class Reporter(MotionChecker):
    def run(self) -> list:
        violations, seen = super().run(), Counter[str]()
        for before, each in itertools.chain(*map(itertools.pairwise, self.written.model.appointments.values())):
            seen["owners' moves"] += is_owners_move(each)
            seen["extensions"] += is_holders_move(each) and extends(before, each.start, each.shown["minutes"]) and (state(each) == "arrived" or each.start <= each.date)
            seen["marks that freed time"] += each.until < each.end and before.until == before.end
            seen["freed time taken anew"] += before.until < before.end and each.shown["change"] in RULINGS and each.is_booked and each.until == each.end
            seen["no-shows"] += state(each) == "no_show"
        for call in (call for call in self.calls if call["status"] == 200 and isinstance(call["answer"], dict)):
            answer = call["answer"]
            if call["kind"] == "search":
                seen["indexed searches" if answer.get("indexed") else "searches with no index"] += 1
            elif call["kind"] in ("stop", "unstop") and verdict(call) == SAVED and not answer["repeat"]:
                seen[f"stops {answer['change']}"] += 1
                seen["adoptions"] += bool(answer.get("adopted"))
        seen["freed time booked by another"] = sum("has been booked since" in words(call) for call in self.calls)
        print("In motion:", ", ".join(f"{name} {count}" for name, count in sorted(seen.items())))
        if lacking := [name for name in {*seen, "indexed searches", "stops moved", "stops none"} if not seen[name]]:
            violations.append(("the run proves nothing", f"it has none of {lacking}"))
        return violations


def main(path: Any) -> int:
    return check.main(path, Reporter)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))
