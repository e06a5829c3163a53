#!/usr/bin/env python3
"""Shows that the checker can fail: plants one fault at a time in a real record. Usage: plant.py RECORD

Each must add a violation of its own kind to those that the record has already. Exits with 0 only if all do.
A record of an upgrade gets the faults that need one, and any other record the rest.
"""

import base64
import copy
import json
import pickle
import sys
from collections import Counter, defaultdict

sys.dont_write_bytecode = True
from check import NO, SAVED, Checker, awaits_the_switch, load, verdict
from claims import Reader

PLANTS = []
IS_HOLD, FIRST_LANE = 19, 28  # where a claim's row has these


def catches(kind, needs_upgrade=False):
    return lambda plant: PLANTS.append((kind, plant, needs_upgrade))


def every(events, what):
    return [event for event in events if event["what"] == what]


def call(events, kind, fits=lambda call: True, status=200):
    """A call from the middle of the new program's part of the run."""
    found = [each for each in every(events, "call") if not each["is_old"] and each["kind"] == kind and each["status"] == status and fits(each)]
    return found[len(found) // 2]


def saved(events, kind, keyed=False):
    return call(events, kind, lambda each: verdict(each) == SAVED and bool(each["key"]) == keyed and each["answer"].get("height", 1) and not each["answer"].get("repeat") and is_alone(events, each))


def is_alone(events, call):
    """Whether no other request has this one's load."""
    return call["kind"] != "book" or all(each["request"] == call["request"] for each in every(events, "call") if each["body"] == call["body"])


def history(events, id):
    return next(each for each in every(events, "history") if each["id"] == id)


def standing(events):
    """Two histories whose appointments are still booked at one facility."""
    found = [each for each in every(events, "history") if each["revisions"][-1]["appointment"]["state"] == "booked"]
    return [each for each in found if each["revisions"][0]["appointment"]["facility"] == "ORD-17"][:2]


def cells(events):
    return next(each for each in every(events, "folder") if each["folder"] == "facility/ord-17/")["rows"]


def folder_with_claims(events, resource):
    return max((each["rows"] for each in every(events, "folder") if each["folder"].startswith(resource)), key=len)


def holders_rows(events, resource, is_claim):
    return [row for row in folder_with_claims(events, resource) if ".h." in row["key"] and (Reader(row["value"]).rest[8] == 0) == is_claim]


def rewrite(row, offset, content):
    value = Reader(row["value"]).rest
    row["value"] = {"base64": base64.b64encode(value[:offset] + content + value[offset + len(content) :]).decode()}


def sizes(events, trailer):
    return next(each for each in every(events, "key") if each["key"].startswith(f"~trailer/{trailer.lower()}/"))["writes"]


def revision(events, change):
    return next((each["revisions"], found) for each in every(events, "history") for found in each["revisions"] if found["appointment"]["change"] == change)


def refuse(call):
    call["answer"] = {"result": "failed", "message": "Planted.", "height": None}


def again(events, first):
    """The same request, made again after the run."""
    ended = every(events, "call")[-1]["ended"]
    events.append(copy.deepcopy(first) | {"began": ended + 1, "ended": ended + 2})
    return events[-1]


def posts(events):
    return [each for each in every(events, "webhook") if each["peer"] == "p0"]


@catches("a door went twice")
def share_a_door(events):
    one, other = (each["revisions"][-1]["appointment"] for each in standing(events))
    other.update(door=one["door"], start=one["start"])


@catches("a pallet went twice")
def claim_a_pallet_that_is_sold(events):
    for row in holders_rows(events, "~trailer/t7/", is_claim=True):
        rewrite(row, FIRST_LANE, b"\0\0")


@catches("a pallet went twice", needs_upgrade=True)
def write_over_a_pallet(events):
    writes = max((each["writes"] for each in every(events, "key") if each["key"].endswith("/0001")), key=len)
    del writes[1]


@catches("a run was oversold")
def shrink_a_run(events):
    for write in sizes(events, "t7"):
        write["value"] = json.dumps({"pallets": 0})


def sell_beyond_a_runs_size(events):
    rewrite(holders_rows(events, "~trailer/t7/", is_claim=True)[0], FIRST_LANE, (1000).to_bytes(2, "little"))


for needs_upgrade in (False, True):
    catches("a run was oversold", needs_upgrade)(sell_beyond_a_runs_size)


@catches("a run was oversold", needs_upgrade=True)
def shrink_an_old_run(events):
    write = next(each for each in every(events, "key") if each["key"].endswith("/t7"))["writes"][0]
    write["value"] = json.dumps({"positions": []})


@catches("a confirmed write is not in the log")
def lose_an_appointment(events):
    events.remove(history(events, saved(events, "book")["answer"]["appointment"]["id"]))


@catches("a confirmed write is not in the log")
def lose_a_cancellation(events):
    history(events, saved(events, "cancel")["about"]["id"])["revisions"].pop()


@catches("a confirmed write is not in the log")
def lose_pallets(events):
    id = saved(events, "space")["answer"]["space"]["id"]
    for rows in (each["rows"] for each in every(events, "folder") if each["folder"].startswith("~trailer/")):
        rows[:] = [row for row in rows if bytes.fromhex(id) not in Reader(row["value"]).rest]


@catches("a confirmed write is not in the log", needs_upgrade=True)
def lose_old_pallets(events):
    id = next(each for each in every(events, "call") if each["kind"] == "space" and verdict(each) == SAVED)["answer"]["space"]["id"]
    for write in (write for each in every(events, "key") for write in each["writes"] if write["value"] == id):
        write["value"] = None


@catches("an edit silently stranded an appointment")
def strand_unasked(events):
    for each in every(events, "call"):
        if each["kind"] == "edit":
            each["about"]["strand"] = False


@catches("the answer to an edit leaves out what it stranded")
def hide_the_stranded(events):
    for each in every(events, "call"):
        if each["kind"] == "edit" and each["status"] == 200:
            each["answer"].pop("stranded", None)


@catches("a refused write was saved")
def refuse_a_booking_that_was_saved(events):
    refuse(saved(events, "book"))


@catches("a refused write was saved")
def refuse_a_move_that_was_saved(events):
    refuse(saved(events, "move"))


@catches("told that nothing changed, though a call under that key was saved [200 failed Planted")
def refuse_a_repeat(events):
    refuse(again(events, saved(events, "book", keyed=True)))


@catches("a key gave two results [a refusal, and then saved")
def save_what_was_refused(events):
    first = saved(events, "book", keyed=True)
    events.append(first | {"began": first["began"] - 2, "ended": first["began"] - 1})
    refuse(events[-1])


@catches("a read was not fresh")
def miss_what_another_gateway_confirmed(events):
    read = every(events, "call")[-1]
    other = next(peer for peer in events[0]["peers"] if peer != read["peer"])
    events.append(read | {"kind": "pry", "peer": other, "began": read["began"] - 0.002, "ended": read["began"] - 0.001, "answer": {"height": read["answer"]["height"] + 1}})


@catches("a key gave two results [saved")
def answer_a_repeat_otherwise(events):
    again(events, saved(events, "space", keyed=True))["answer"]["space"]["pallets"] += 1


@catches("a run's size or version is wrong")
def give_a_repeat_a_false_version(events):
    again(events, saved(events, "resize", keyed=True))["answer"]["version"] = 1


@catches("a key gave two results")
def give_a_repeat_another_version(events):
    again(events, saved(events, "resize", keyed=True))["answer"]["version"] = 2


def resize_again(events):
    """Adds two true resizes after the run, each to the size that the trailer has, and returns their calls."""
    model = saved(events, "resize")
    writes = sizes(events, model["about"]["trailer"])
    pallets, ended = json.loads(writes[-1]["value"])["pallets"], max(each["ended"] for each in every(events, "call"))
    for nth in (1, 2):
        height = 10**6 + nth
        writes.append(writes[-1] | {"height": height, "time": 1000 * (ended + 2)})
        answer = model["answer"] | {"pallets": pallets, "version": height, "height": height}
        events.append(model | {"request": -nth, "body": {"pallets": pallets}, "began": ended + 1, "ended": ended + 3, "answer": answer})
    return events[-2:]


@catches("a run's size or version is wrong")
def give_a_resize_a_later_ones_version(events):
    first, second = resize_again(events)
    first["answer"]["version"] = second["answer"]["version"]
    second.update(status=None, answer="TimeoutError")


@catches("two resizes were given one version")
def give_a_resize_an_earlier_ones_version(events):
    first, second = resize_again(events)
    second["answer"]["version"] = first["answer"]["version"]


@catches("a run's size or version is wrong")
def give_a_resize_a_version_that_was_shown_before_it_began(events):
    first, second = resize_again(events)
    version, began = first["answer"]["version"], second["began"] + 1.5
    events.append(call(events, "trailer") | {"kind": "pry", "began": began - 0.2, "ended": began - 0.1, "answer": {"height": version}})
    second["answer"]["version"], second["began"] = version, began
    first.update(status=None, answer="TimeoutError")


@catches("a run's size or version is wrong")
def leave_out_a_runs_version(events):
    del call(events, "trailer")["answer"]["version"]


@catches("a request took effect twice")
def book_a_key_twice(events):
    twin = copy.deepcopy(history(events, saved(events, "book", keyed=True)["answer"]["appointment"]["id"]))
    events.append(twin | {"id": "twin"})


@catches("told that what was confirmed does not exist [look")
def deny_an_appointment(events):
    call(events, "look").update(status=404, answer={"error": "Planted."}, began=1e10, ended=1e10)


@catches("a refusal was never true")
def call_a_free_door_taken(events):
    taken = call(events, "space", lambda each: each["answer"]["result"] == "taken")
    for each in every(events, "call"):
        if each["request"] == taken["request"]:
            each["body"]["pallets"] = 0


@catches("a cell is held for no appointment", needs_upgrade=True)
def leave_a_cell_behind(events):
    cells(events).append({"key": "facility/ord-17/2100-01-04T14:00Z 1", "value": standing(events)[0]["id"], "writer": "b0"})


@catches("an appointment lacks a cell", needs_upgrade=True)
def move_by_halves(events):
    del cells(events)[0]


@catches("a claim is live for no appointment")
def leave_a_claim_behind(events):
    folder_with_claims(events, "~facility/ord-17/").remove(holders_rows(events, "~facility/ord-17/", is_claim=False)[-1])


@catches("an appointment lacks a claim")
def claim_another_door(events):
    rewrite(holders_rows(events, "~facility/ord-17/", is_claim=True)[0], FIRST_LANE, b"\x09\0")


@catches("a resource has a row that no route makes")
def make_a_claim_a_hold(events):
    rewrite(holders_rows(events, "~facility/ord-17/", is_claim=True)[0], IS_HOLD, b"\1")


@catches("an honest booking is queued, evicted or held")
def queue_a_booking(events):
    standing(events)[0]["revisions"][-1]["appointment"]["state"] = "queued"


@catches("an honest booking is queued, evicted or held")
def evict_unasked(events):
    revision(events, "cancelled")[1]["appointment"].update(state="evicted", change="evicted")


@catches("a revision names the wrong change")
def call_a_move_a_stranding(events):
    revision(events, "moved")[1]["appointment"]["change"] = "stranded"


@catches("a revision names the wrong change")
def move_a_door_in_a_stranding(events):
    revision(events, "stranded")[1]["appointment"]["door"] = "9"


@catches("a holder was not told that its appointment was stranded")
def strand_with_no_revision(events):
    list.remove(*revision(events, "stranded"))


@catches("a holder was not told that its appointment was restored")
def restore_with_no_revision(events):
    list.remove(*revision(events, "restored"))


@catches("a holder was not told that its appointment was stranded [by an edit that was left unknown]")
def have_no_holder_note_what_a_dead_owner_stranded(events):
    next(each["revisions"] for each in every(events, "history") if each["revisions"][-1]["appointment"]["change"] == "stranded").pop()
    for each in (each for each in every(events, "call") if each["kind"] == "edit"):
        each.update(status=None, answer="RemoteDisconnected")


@catches("one edit made two revisions")
def count_the_holders_note_beside_the_owners(events):
    revisions, stranded = revision(events, "stranded")
    revisions.insert(revisions.index(stranded), stranded)


def in_feed(events, kind):
    """A batch of a feed, and a change of this kind in it."""
    return next((each["changes"], change) for each in every(events, "feed") for change in each["changes"] if change["kind"] == kind)


def add_unsaved(events, after, kind):
    changes, change = in_feed(events, after)
    shown = change["appointment"] | {"stranded": "its door has gone" if kind == "stranded" else None}
    changes.insert(changes.index(change) + 1, change | {"kind": kind, "appointment": shown, "unsaved": True})


@catches("a feed told of an unsaved change that never was")
def tell_of_an_unsaved_stranding_that_no_plan_made(events):
    add_unsaved(events, "booked", "stranded")


@catches("a feed told of an unsaved change that never was")
def end_an_unsaved_stranding_that_was_never_told(events):
    add_unsaved(events, "booked", "restored")


@catches("a feed told of an unsaved change that never was")
def tell_of_a_saved_stranding_again_as_unsaved(events):
    add_unsaved(events, "stranded", "stranded")


@catches("a feed missed a change")
def call_a_revision_unsaved(events):
    in_feed(events, "stranded")[1]["unsaved"] = True


@catches("two changes have one webhook id")
def post_an_unsaved_change_under_its_revisions_id(events):
    post = posts(events)[-1]
    events.append(post | {"body": json.dumps(post["told"] | {"data": post["told"]["data"] | {"unsaved": True}})})


@catches("a feed missed a change")
def keep_strandings_from_a_feed(events):
    for each in every(events, "feed"):
        each["changes"] = [change for change in each["changes"] if change["kind"] != "stranded"]


@catches("a repeat's `current` is wrong")
def give_a_repeat_a_false_present(events):
    call(events, "book", lambda each: each["answer"].get("current"))["answer"]["current"]["minutes"] += 5


@catches("a repeat hides what has become of its booking")
def repeat_as_if_nothing_had_moved(events):
    for each in (each for each in every(events, "call") if each["kind"] == "book" and each["status"] == 200):
        each["answer"].pop("current", None)


@catches("a repeat hides what has become of its booking")
def repeat_as_if_pallets_were_still_held(events):
    call(events, "space", lambda each: each["answer"].get("current_space"))["answer"].pop("current_space")


def found_again(events):
    return call(events, "book", lambda each: not each["key"] and verdict(each) == SAVED and each["answer"]["repeat"])


@catches("a repeat with no key was given what does not stand")
def find_another_appointment_again(events):
    found_again(events)["body"]["minutes"] += 60


@catches("a retry with no key booked a second door")
def book_a_retry_again(events):
    twin = copy.deepcopy(history(events, found_again(events)["answer"]["appointment"]["id"]))
    events.append(twin | {"id": "twin"})


@catches("an edit dropped a closure that it had not read")
def take_a_bare_put_that_drops_a_closure(events):
    for each in every(events, "call"):
        each["about"].pop("replaces", None)


@catches("an edit replaced a version that it had not read")
def take_an_outdated_edit(events):
    call(events, "edit", lambda each: each["about"].get("replaces") and not each["key"])["about"]["replaces"] = 1


@catches("a PATCH changed what it was not given")
def patch_the_hours_too(events):
    name = call(events, "edit", lambda each: each["method"] == "PATCH")["body"]["name"]
    write = next(write for each in every(events, "key") for write in each["writes"] if name in str(write["value"]))
    write["value"] = write["value"].replace(':00"]', ':30"]')


@catches("a refusal was never true [book: 409")
def name_a_stranded_twin_that_never_was(events):
    refused = again(events, call(events, "book", lambda each: not each["key"]))
    refused.update(request=-1, status=409, answer={"error": "This load already has appointment 00000000000000000000."})


@catches("a refusal was never true [edit: 409")
def refuse_a_bare_put_that_drops_no_closure(events):
    refused = again(events, call(events, "edit", lambda each: each["about"]["facility"] == "FLEX" and each["about"]["strand"]))
    refused.update(request=-1, status=409, answer={"error": "It would drop a closure."}, body=refused["body"] | {"name": "planted"})


for field in ("queued", "late_cancellations", "flooders"):

    def list_what_never_was(events, field=field):
        call(events, "day")["answer"][field].append({"holder": "b0"})

    list_what_never_was.__name__ += f"_in_{field}"
    catches("a day lists a queue, a dispute, a late cancellation or a flood that never was")(list_what_never_was)


@catches("a read has no date")
def leave_out_a_date(events):
    del call(events, "day")["answer"]["block_time"]


@catches("a block's date is wrong")
def date_a_read_by_the_clock(events):
    call(events, "list")["answer"]["block_time"] += 60000


@catches("a raw write to freight's rows was taken")
def let_a_cheat_write(events):
    call(events, "cheat", lambda each: verdict(each) == NO)["answer"]["result"] = "done"


@catches("a receipt does not prove its appointment")
def prove_another_door(events):
    receipt = every(events, "receipt")[0]
    receipt["text"] = receipt["text"].replace('door "', 'door "9')


@catches("a write was told to wait for a switch that was over")
def stay_read_only(events):
    again(events, saved(events, "book", keyed=True)).update(status=409, answer={"error": "Run `harborline upgrade ready`."})


@catches("told that nothing changed, though a call under that key was saved [409", needs_upgrade=True)
def forget_an_old_key_until_the_switch(events):
    first, now = next(each for each in every(events, "call") if each["kind"] == "book" and each["key"] and verdict(each) == SAVED), every(events, "replaced")[0]["at"]
    events.append(first | {"began": now, "ended": now + 1, "status": 409, "answer": {"error": "Run `harborline upgrade ready`."}})


@catches("a write was told to wait for the switch with the wrong status", needs_upgrade=True)
def refuse_with_403_until_the_switch(events):
    call(events, "book", lambda each: not each["key"] and awaits_the_switch(each), 409)["status"] = 403


@catches("a key gave two results [a refusal, and then saved")
def save_what_was_refused_before_the_switch(events):
    first = saved(events, "book", keyed=True)
    events.append(first | {"began": first["began"] - 2, "ended": first["began"] - 1, "status": 409, "answer": {"error": "Run `harborline upgrade ready`."}})


def add_liars(events, gap_ms):
    events[0]["liars"] = 1
    events.append({"what": "dates", "times": [gap_ms * height for height in range(10000)]})


def confirm_early(events, seconds):
    history(events, saved(events, "cancel")["about"]["id"])["revisions"][-1]["time"] += 1000 * seconds


@catches("a confirmed write is not in the log")
def confirm_a_cancellation_before_its_block_with_no_liars(events):
    confirm_early(events, 5)


@catches("a confirmed write is not in the log")
def confirm_a_cancellation_early_among_liars_that_postdated_nothing(events):
    add_liars(events, gap_ms=200)
    confirm_early(events, 5)


@catches("a confirmed write is not in the log")
def confirm_a_cancellation_earlier_than_a_liar_can_explain(events):
    add_liars(events, gap_ms=10200)
    confirm_early(events, 15)


@catches("a confirmed write is not in the log")
def confirm_a_cancellation_early_after_a_stall_that_no_read_shows_to_be_a_leap(events):
    add_liars(events, gap_ms=10200)
    confirm_early(events, 5)


def refuse_another_slot_length(events, facility, first_answer):
    """Only the old program refuses that. It is sent the request and gives no answer, and then the new one says no."""
    edit = next(each for each in every(events, "call") if each["kind"] == "edit" and each["is_old"] and verdict(each) == SAVED and each["about"]["facility"] == facility)
    request = {"request": -1, "key": "planted", "method": "PATCH", "body": {"name": "planted", "slot_minutes": 5}, "about": {"facility": facility, "strand": True}}
    events.insert(events.index(edit), edit | request | {"status": None, "answer": first_answer})
    again(events, edit | request | {"status": 409, "answer": {"error": "The slots cannot change under an appointment."}})


@catches("a refusal was never true", needs_upgrade=True)
def refuse_by_the_rules_of_a_program_that_never_had_the_request(events):
    refuse_another_slot_length(events, "ORD-17", "ConnectionRefusedError")


@catches("a refusal was never true", needs_upgrade=True)
def refuse_by_the_rules_of_a_program_that_was_gone_before_any_appointment(events):
    refuse_another_slot_length(events, "ORD-17", "TimeoutError")
    every(events, "replaced")[0]["at"] = min(each["began"] for each in every(events, "call") if each["kind"] == "book") - 1


@catches("a facility's day is wrong")
def leave_a_holding_out(events):
    call(events, "day", lambda each: each["answer"]["holdings"])["answer"]["holdings"].pop()


@catches("the free doors are wrong")
def hide_a_free_door(events):
    call(events, "free", lambda each: each["answer"]["free"])["answer"]["free"].pop()


@catches("a broker's list is wrong")
def hide_a_stranding(events):
    for shown in (shown for each in every(events, "call") if each["kind"] == "list" and each["status"] == 200 for shown in each["answer"]["appointments"]):
        shown["stranded"] = None


@catches("a gateway went back in height")
def read_from_the_past(events):
    again(events, call(events, "list"))


@catches("the calendar leaves out an appointment")
def empty_a_calendar(events):
    call(events, "calendar", lambda each: "VEVENT" in each["answer"])["answer"] = ""


@catches("the calendar leaves out an appointment")
def blame_another_facility(events):
    gap = "BEGIN:VEVENT\r\nUID:0@harborline\r\nSUMMARY:APPOINTMENTS AT facility elsewhere ARE MISSING FROM THIS CALENDAR\r\nEND:VEVENT\r\n"
    call(events, "calendar", lambda each: "VEVENT" in each["answer"])["answer"] = gap


@catches("the calendar shows an appointment wrongly")
def shift_a_calendar(events):
    feed = call(events, "calendar", lambda each: "VEVENT" in each["answer"])
    feed["answer"] = feed["answer"].replace("00Z\r\nDTEND", "01Z\r\nDTEND")


@catches("a rival was shown a load")
def show_a_load(events):
    load = next(each["body"]["load"] for each in every(events, "call") if each["kind"] == "book" and (each["broker"], each["about"]["facility"]) == ("b0", "ORD-17"))
    call(events, "day", lambda each: each["broker"] == "b1")["answer"]["facility"]["note"] = load


@catches("a webhook missed a change")
def drop_a_webhook(events):
    for post in [post for post in posts(events) if post["id"] == posts(events)[9]["id"]]:
        post["taken"] = False


@catches("a webhook is out of order")
def deliver_a_webhook_early(events):
    events.insert(1, posts(events)[-1])


def unsaved_posts(events):
    """An appointment's post, and the two that would follow it if neither its stranding nor the end of that had been noted."""
    told = defaultdict(list)
    for post in every(events, "webhook"):
        told[post["peer"], post["told"]["data"]["appointment"]["id"]].append(post)
    kinds = lambda posts: [post["told"]["type"] for post in posts if post["taken"]]
    revision, *notes = next(each[:3] for each in told.values() if kinds(each[:3]) == ["appointment.booked", "appointment.stranded", "appointment.restored"])

    def unsaved(note):
        data = note["told"]["data"]
        shown = revision["told"]["data"]["appointment"] | {"stranded": data["appointment"].get("stranded")}
        return note | {"id": f"{note['id']}-unsaved", "body": json.dumps(note["told"] | {"data": data | {"appointment": shown, "unsaved": True}})}

    return revision, *map(unsaved, notes)


@catches("a webhook is out of order")
def swap_an_unsaved_stranding_and_its_end(events):
    revision, stranded, restored = unsaved_posts(events)
    after = events.index(revision) + 1
    events[after:after] = [restored, stranded]


@catches("a webhook is out of order")
def post_an_unsaved_stranding_ahead_of_its_revision(events):
    revision, stranded, _ = unsaved_posts(events)
    events.insert(events.index(revision), stranded)


@catches("a webhook's signature is wrong")
def change_a_webhook(events):
    posts(events)[3]["body"] += " "


@catches("a feed told of a change twice")
def repeat_a_change(events):
    events.append(next(each for each in every(events, "feed") if each["changes"]))


def main(path, checker=Checker, faults=PLANTS):
    true = checker(load(path))  # It marks what the old program answered.
    record, plants = pickle.dumps(true.events), [(kind, plant) for kind, plant, needs_upgrade in faults if needs_upgrade == bool(true.all("replaced"))]

    def count(plant):
        events = pickle.loads(record)
        plant(events)
        return Counter(kind for kind, _ in checker(events).run())

    before, missed = count(lambda events: None), 0
    for kind, plant in plants:
        is_caught = any(found.startswith(kind) for found in count(plant) - before)
        print("caught" if is_caught else "MISSED", plant.__name__.replace("_", " "), flush=True)
        missed += not is_caught
    print(f"{len(plants) - missed} of {len(plants)} planted faults were caught")
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))
