#!/usr/bin/env python3
"""Plants a fault for each of motion_check.py's rules, as plant.py does for check.py's. Usage: motion_plant.py RECORD"""

import sys
from collections.abc import Callable

sys.dont_write_bytecode = True
from check import SAVED, verdict
from claims import GIFT, Reader
from dock_plant import shifted, step
from model import instant
from motion_check import MotionChecker
from plant import call, every, history, main

PLANTS: list[tuple] = []


def catches(kind: str) -> Callable:
    return lambda plant: PLANTS.append((kind, plant, False))


def answered(events: list, kind: str, change: str | None = None) -> dict:
    """A call with no key that was saved."""
    return call(events, kind, lambda it: not it["key"] and verdict(it) == SAVED and it["answer"].get("change") == change)


def owners_rows(events: list) -> list[dict]:
    return [row for folder in every(events, "folder") for row in folder["rows"] if ".o." in row["key"]]


def freeing(events: list) -> dict:
    return step(events, "completed", lambda before, after: "freed_from" in after and "freed_from" not in before)[1]


# ---- Stops


@catches("a stop has two doors")
def keep_the_door_at_the_old_facility(events: list) -> None:
    for found in every(events, "history"):
        if "stop" in (last := found["revisions"][-1]["appointment"]) and last["state"] == "cancelled":
            found["revisions"].pop()


@catches("a confirmed write is not in the log")
def lose_a_stops_fields(events: list) -> None:
    found = answered(events, "stop", "moved")
    found["body"] = found["body"] | {"private": {"rate": "Planted"}}


@catches("a stop was said to be in step")
def leave_a_stop_where_it_was(events: list) -> None:
    found = answered(events, "stop", "none")
    found["body"] = found["body"] | {"start": shifted(found["body"]["start"], 24 * 60)}


@catches("a stop's request took effect twice, or was refused and saved")
def refuse_a_stop_that_was_booked(events: list) -> None:
    for each in every(events, "call"):
        if each["kind"] == "stop":
            each.update(status=503, answer={"error": "Nothing was sent."})


@catches("a stop was said to have nothing to cancel")
def cancel_nothing(events: list) -> None:
    for each in every(events, "call"):
        if each["kind"] == "show_stop" and each["status"] == 200:
            each.update(kind="unstop", method="DELETE", answer={"result": "done", "change": "none", "height": None, "repeat": False})


@catches("told that what was confirmed does not exist [stop]")
def lose_a_stops_row(events: list) -> None:
    for each in every(events, "call"):
        if each["kind"] == "show_stop":
            each.update(status=404, answer={"error": "No."})


@catches("a refusal was never true [stop")
def say_that_a_free_door_is_taken(events: list) -> None:
    for each in every(events, "call"):
        if each["kind"] == "stop" and verdict(each) == SAVED:
            each["answer"] = {"result": "taken"}


@catches("a rival was shown a load")
def show_a_private_field(events: list) -> None:
    found = answered(events, "stop", "booked")
    call(events, "day", lambda each: each["broker"] != found["broker"])["answer"]["note"] = found["body"]["private"]["rate"]


# ---- Owners' moves and freed time


@catches("a feed missed a change")
def tell_no_holder_of_an_owners_move(events: list) -> None:
    for event in every(events, "feed"):
        event["changes"] = [each for each in event["changes"] if "moved_by_owner" not in each["appointment"]]


@catches("the log has a write that was refused or never asked for")
def move_unasked(events: list) -> None:
    step(events, "moved", lambda _, after: "moved_by_owner" in after)[1]["reason"] = "Planted"


@catches("a resource has a row that no route makes")
def let_a_rival_give(events: list) -> None:
    next(row for row in owners_rows(events) if Reader(row["value"]).rest[8] == GIFT)["writer"] = "b3"


@catches("an appointment lacks a claim")
def lose_the_gifts(events: list) -> None:
    for folder in every(events, "folder"):
        folder["rows"] = [row for row in folder["rows"] if ".o." not in row["key"] or Reader(row["value"]).rest[8] != GIFT]


@catches("a door went twice")
def free_no_time(events: list) -> None:
    for found in every(events, "history"):
        for each in found["revisions"]:
            each["appointment"].pop("freed_from", None)


@catches("a mark freed the wrong time")
def free_time_that_has_passed(events: list) -> None:
    shown = freeing(events)
    shown["freed_from"] = shifted(shown["freed_from"], -60)


@catches("a no-show was marked before its start")
def mark_a_no_show_early(events: list) -> None:
    shown = step(events, "no_show")[1]
    history(events, shown["id"])["revisions"][shown["sequence"]]["time"] = 1000 * instant(shown["start"]) - 1


@catches("a bulk eviction took a marked appointment")
def sweep_a_truck_that_has_arrived(events: list) -> None:
    reasons = {each["body"]["reason"] for each in every(events, "call") if each["kind"] == "evict"}
    step(events, "evicted", lambda _, after: after.get("reason") in reasons)[0]["state"] = "arrived"


@catches("a facility's day is wrong")
def show_no_mark_on_a_day(events: list) -> None:
    for each in every(events, "call"):
        for holding in each["answer"]["holdings"] if (each["kind"], each["status"]) == ("day", 200) else ():
            holding["state"] = "booked"


# ---- Search


@catches("a search is wrong")
def leave_a_row_out_of_an_index(events: list) -> None:
    call(events, "search", lambda each: each["answer"].get("indexed") and each["answer"]["appointments"])["answer"]["appointments"].pop()


@catches("a search is wrong")
def end_a_search_early(events: list) -> None:
    call(events, "search", lambda each: each["answer"]["next"])["answer"]["next"] = None


if __name__ == "__main__":
    sys.exit(main(sys.argv[1], MotionChecker, PLANTS))
