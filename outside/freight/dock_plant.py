#!/usr/bin/env python3
"""Plants a fault for each of dock_check.py's rules, as plant.py does for check.py's. Usage: dock_plant.py RECORD"""

import itertools
import sys
from collections.abc import Callable
from datetime import datetime, timedelta

sys.dont_write_bytecode = True
from check import SAVED, verdict
from claims import Reader
from dock_check import DockChecker
from model import MARKS, instant
from plant import IS_HOLD, call, every, folder_with_claims, history, holders_rows, main, refuse, rewrite

PLANTS: list[tuple] = []


def catches(kind: str) -> Callable:
    return lambda plant: PLANTS.append((kind, plant, False))


def step(events: list, change: str, fits: Callable = lambda before, after: True) -> tuple[dict, dict]:
    """An appointment before and after such a change."""
    shown = ([each["appointment"] for each in found["revisions"]] for found in every(events, "history"))
    pairs = itertools.chain(*map(itertools.pairwise, shown))
    return next(pair for pair in pairs if pair[1]["change"] == change and fits(*pair))


def done(events: list, kind: str, fits: Callable = lambda call: True) -> dict:
    """A call with no key that changed something."""
    return call(events, kind, lambda it: not it["key"] and verdict(it) == SAVED and it["answer"]["height"] and fits(it))


def bulk(events: list) -> tuple[dict, dict, dict]:
    """A bulk eviction, and an appointment before and after it."""
    found = call(events, "evict", lambda each: each["answer"].get("evicted"))
    return found, *step(events, "evicted", lambda _, after: after.get("reason") == found["body"]["reason"])


def shifted(text: str, minutes: int) -> str:
    return (datetime.fromisoformat(text) + timedelta(minutes=minutes)).isoformat()


def with_state(shown: list, state: str) -> list:
    return [each for each in shown if each["state"] == state]


def edit_plan(events: list, facility: str, old: str, new: str) -> None:
    key = next(each for each in every(events, "key") if each["key"].startswith(f"~facility/{facility}/"))
    key["writes"][0]["value"] = key["writes"][0]["value"].replace(old, new, 1)


# ---- Evictions


@catches("a broker's list is wrong")
def leave_an_eviction_out_of_a_list(events: list) -> None:
    answer = call(events, "list", lambda each: is_rivals_eviction(each["broker"], each["answer"]))["answer"]
    answer["appointments"].remove(with_state(answer["appointments"], "evicted")[0])


def is_rivals_eviction(broker: str, answer: dict) -> bool:
    return broker == "b3" and bool(with_state(answer["appointments"], "evicted"))


@catches("a feed missed a change")
def leave_evictions_out_of_feeds(events: list) -> None:
    for event in every(events, "feed"):
        event["changes"] = [each for each in event["changes"] if each["kind"] != "evicted"]


@catches("a webhook missed a change")
def post_no_eviction(events: list) -> None:
    for post in every(events, "webhook"):
        post["taken"] &= "appointment.evicted" not in post["body"]


@catches("a facility's feed is wrong")
def leave_a_change_out_of_a_facilitys_feed(events: list) -> None:
    next(each for each in every(events, "visitors") if each["changes"])["changes"].pop()


@catches("a facility's visitors are wrong")
def hide_a_visitor(events: list) -> None:
    call(events, "visits", lambda each: each["answer"]["appointments"])["answer"]["appointments"].pop()


@catches("an appointment lacks a claim")
def evict_with_no_revision(events: list) -> None:
    history(events, step(events, "evicted")[0]["id"])["revisions"].pop()


@catches("a claim is live for no appointment")
def lose_the_rows_of_bulk_evictions(events: list) -> None:
    for folder in every(events, "folder"):
        folder["rows"] = [row for row in folder["rows"] if ".e." not in row["key"]]


@catches("a resource has a row that no route makes")
def let_a_rival_evict(events: list) -> None:
    for row in folder_with_claims(events, "~facility/ldh-1/"):
        row["writer"] = "b0" if ".o." in row["key"] else row["writer"]


@catches("the log has a write that was refused or never asked for")
def evict_unasked(events: list) -> None:
    step(events, "evicted")[1]["reason"] = "Planted"


@catches("a bulk eviction left an appointment")
def spare_an_appointment(events: list) -> None:
    for found in every(events, "history"):
        found["revisions"] = [each for each in found["revisions"] if each["appointment"]["state"] != "evicted"]


@catches("a bulk eviction took a marked appointment")
def sweep_a_truck_that_has_arrived(events: list) -> None:
    bulk(events)[1]["state"] = "arrived"


@catches("a bulk eviction miscounted")
def count_one_too_many(events: list) -> None:
    for each in every(events, "call"):
        if each["kind"] == "evict" and verdict(each) == SAVED:
            each["answer"]["evicted"] += 1


@catches("a rival was shown a load")
def show_a_reason(events: list) -> None:
    body = call(events, "evict", lambda each: "b3" not in (each["broker"], each["body"]["broker"]))["body"]
    call(events, "day", lambda each: each["broker"] == "b3")["answer"]["note"] = body["reason"]


# ---- Bars and limits


@catches("a barred broker wrote")
def book_while_barred(events: list) -> None:
    events[:] = [each for each in events if (each.get("kind"), each.get("method")) != ("bar", "DELETE")]


@catches("a refusal was never true [book: 200 denied")
def deny_with_no_bar(events: list) -> None:
    found = done(events, "book", lambda each: (each["broker"], each["about"]["facility"]) == ("b2", "LDH-1"))
    found["answer"] = {"result": "denied"}


@catches("the list of bars is wrong")
def list_no_bar(events: list) -> None:
    bar = call(events, "bar", lambda it: it["method"] == "PUT" and verdict(it) == SAVED and not it["answer"]["repeat"])
    when = {"began": bar["ended"] + 0.1, "ended": bar["ended"] + 0.2}
    events.append(bar | when | {"kind": "barred", "method": "GET", "answer": {"barred": []}})


@catches("a broker is over its daily limit")
def lower_a_limit(events: list) -> None:
    edit_plan(events, "ord-17", '"limit_per_day":2', '"limit_per_day":1')


@catches("a refusal was never true [book: 409")
def refuse_below_a_limit(events: list) -> None:
    edit_plan(events, "ord-17", '"limit_per_day":2', '"limit_per_day":3')


# ---- Marks, approval and holds


@catches("a confirmed write is not in the log")
def lose_a_mark(events: list) -> None:
    done(events, "rule", lambda each: each["body"]["state"] in MARKS)["body"] = {"state": "queued", "reason": "Planted"}


@catches("a step is not allowed [arrived, cancelled")
def cancel_what_is_marked(events: list) -> None:
    step(events, "cancelled")[0]["state"] = "arrived"


@catches("a step is not allowed [arrived, moved, arrived")
def move_a_truck_that_has_arrived(events: list) -> None:
    for shown in step(events, "moved", lambda before, after: before["start"] != after["start"]):
        shown["state"] = "arrived"


@catches("a step is not allowed [completed, evicted")
def evict_what_is_completed(events: list) -> None:
    step(events, "evicted")[0]["state"] = "completed"


@catches("a step is not allowed [requested, confirmed")
def let_a_holder_approve(events: list) -> None:
    step(events, "approved")[1]["change"] = "confirmed"


@catches("a refusal was never true [rule")
def refuse_an_eviction(events: list) -> None:
    done(events, "rule", lambda each: each["body"]["state"] == "evicted").update(status=409, answer={"error": "No."})


@catches("a booking or a move has the wrong state or lapse")
def book_without_approval(events: list) -> None:
    step(events, "approved", lambda before, _: before["change"] == "booked")[0]["state"] = "booked"


@catches("a booking or a move has the wrong state or lapse")
def prolong_a_hold_by_a_move(events: list) -> None:
    after = step(events, "moved", lambda _, after: after["state"] == "held")[1]
    after["lapses_at"] = shifted(after["lapses_at"], 1)


@catches("a hold was changed after it had lapsed")
def confirm_too_late(events: list) -> None:
    before, after = step(events, "confirmed")
    history(events, after["id"])["revisions"][after["sequence"]]["time"] = 1000 * instant(before["lapses_at"])


@catches("a refusal was never true [book: 200 denied")
def say_that_a_plain_booking_has_lapsed(events: list) -> None:
    found = done(events, "book", lambda each: "hold_seconds" not in each["body"])
    found["answer"] = {"result": "denied", "message": "Not saved: the hold has lapsed."}


@catches("a refusal was never true [book: 200 denied")
def date_a_hold_by_a_gateways_old_block(events: list) -> None:
    found = done(events, "book", lambda each: "hold_seconds" in each["body"] and each["ended"] - each["began"] < 1)
    denial = {"result": "denied", "message": "Not saved: the hold has lapsed."}
    events.append(found | {"request": -1, "peer": "behind", "answer": denial})


@catches("a receipt does not prove its appointment")
def pass_a_hold_for_a_firm_booking(events: list) -> None:
    found = next(each for each in every(events, "receipt") if "NOT A FIRM" in each["text"])
    found["text"] = found["text"].replace("NOT A FIRM", "")


@catches("a history leaves out a lapse")
def leave_a_lapse_out_of_its_history(events: list) -> None:
    history(events, step(events, "lapsed")[1]["id"])["revisions"].pop()


@catches("a feed missed a change")
def leave_lapses_out_of_feeds(events: list) -> None:
    for event in every(events, "feed"):
        event["changes"] = [each for each in event["changes"] if each["kind"] != "lapsed"]


@catches("a webhook missed a change")
def post_no_lapse(events: list) -> None:
    events[:] = [each for each in events if each["what"] != "webhook" or "appointment.lapsed" not in each["body"]]


@catches("a move gave up an approval unasked")
def move_what_was_approved(events: list) -> None:
    asked = {it["about"].get("id") for it in every(events, "call") if (it["body"] or {}).get("give_up_approval")}
    step(events, "moved", lambda was, _: was["state"] == "requested" and was["id"] not in asked)[0]["state"] = "booked"


@catches("a refusal was never true [move: 409")
def refuse_a_move_that_needs_no_approval(events: list) -> None:
    id = step(events, "moved", lambda _, after: after["state"] == "booked")[1]["id"]
    found = call(events, "move", lambda each: each["about"]["id"] == id and verdict(each) == SAVED)
    events.append(found | {"request": -1, "status": 409, "answer": {"error": "Send give_up_approval."}})


@catches("a door went twice")
def give_away_a_door_before_its_hold_lapses(events: list) -> None:
    dates = every(events, "dates")[0]
    dates["times"] = [time - 30000 for time in dates["times"]]


@catches("a facility's day is wrong")
def keep_a_door_after_its_hold_has_lapsed(events: list) -> None:
    dates = every(events, "dates")[0]
    dates["times"] = [time + 1000 for time in dates["times"]]


@catches("a hold is not as its claims have it")
def store_another_lapse(events: list) -> None:
    row = next(row for row in holders_rows(events, "~facility/ldh-1/", True) if Reader(row["value"]).rest[IS_HOLD])
    rewrite(row, IS_HOLD + 1, b"\x01")


# ---- Windows, edits and trips


def window(events: list) -> dict:
    return done(events, "book", lambda each: "latest_start" in each["body"])["body"]


@catches("a window passed over a free start")
def widen_a_window(events: list) -> None:
    window(events)["start"] = shifted(window(events)["start"], -24 * 60)


@catches("what was saved is not what was asked for")
def book_outside_a_window(events: list) -> None:
    window(events).update({name: shifted(window(events)[name], 24 * 60) for name in ("start", "latest_start")})


@catches("a confirmed write is not in the log")
def lose_an_edit(events: list) -> None:
    done(events, "amend")["body"]["details"]["driver"] += "x"


@catches("a revision changed more than it names")
def undo_an_edit_by_a_move(events: list) -> None:
    step(events, "moved")[1]["load"] = "Planted"


@catches("a trip was not booked whole")
def lose_a_stop(events: list) -> None:
    trip = done(events, "trip")
    events.remove(history(events, trip["answer"]["appointments"][1]["id"]))
    trip.update(status=None, answer="TimeoutError")


@catches("a trip was not booked whole")
def lose_a_trips_pallets(events: list) -> None:
    done(events, "trip", lambda each: "space" in each["body"])["body"]["space"]["load"] += "x"


@catches("a refused write was saved")
def refuse_a_trip_that_was_booked(events: list) -> None:
    refuse(done(events, "trip"))


@catches("a repeat hides what has become of its booking")
def hide_a_change_from_a_trips_repeat(events: list) -> None:
    for each in every(events, "call"):
        if (each["kind"], each["status"]) == ("trip", 200):
            each["answer"].pop("current_appointments", None)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1], DockChecker, PLANTS))
