#!/usr/bin/env python3
"""Plants one fault at a time in a true record. The checker must report each, under the promise that it breaks. Usage: selftest.py RECORD"""

import collections
import gc
import multiprocessing
import pickle
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).resolve().parents[1]))
from checker import Checker, load

PLANTS = []


def plant(kind):
    return lambda function: PLANTS.append((kind, function))


class Forgery:
    """A copy of the record, and ways to find something in it to spoil."""

    def __init__(self, text):
        self.entries = pickle.loads(text)
        self.end = self.first("reading back")["n"]

    def first(self, what, test=lambda entry: True):
        return next(entry for entry in self.entries if entry["what"] == what and test(entry))

    def call(self, route, test=lambda call: True, **answer):
        fits = lambda call: call["status"] == 200 and call["path"].startswith("/v1/" + route) and answer.items() <= call["answer"].items()
        return self.first("call", lambda call: call["n"] > 2000 and fits(call) and test(call))

    def history(self, key):
        return self.call("history/" + key, lambda call: call["n"] > self.end, key=key)["answer"]["writes"]

    def booking(self, test=lambda call: True, space=""):
        plain = lambda call: len(call["body"]) == 2 and call["body"]["any_of"][0][0].startswith(space) and "/door" in call["body"]["any_of"][0][0]
        call = self.call("bookings", lambda call: plain(call) and test(call), result="booked", repeat=False)
        return call, call["body"]["any_of"][call["answer"]["choice"]]

    def write_of(self, call, key):
        return next(write for write in self.history(key) if write["id"] == call["answer"]["id"])

    def add_write(self, key, **write):
        self.history(key).append({"time": 0, "id": "forged", **write})

    def slot_free_until_after(self, call):
        return self.call("bookings", lambda c: c["began"] > call["at"] + 9 and "/fresh" in str(c["body"]), result="booked", repeat=False)["body"]["any_of"][0]

    def changes(self):
        return self.first("event", lambda event: event["event"] == "changes" and event["data"]["rows"])


@plant("P1/booked-twice")
def a_rival_had_the_slot(record):
    call, keys = record.booking()
    record.add_write(keys[0], height=call["answer"]["height"], index=call["answer"]["index"] - 0.5, writer="b9", value="rival")


@plant("P4/saved-but-lost")
def a_booking_vanishes(record):
    call, keys = record.booking()
    for key in keys:
        record.history(key).remove(record.write_of(call, key))


@plant("P8/not-whole")
def half_a_transfer(record):
    call = record.call("transactions", lambda call: len(call["body"].get("reads", [])) == 2, result="done", repeat=False)
    record.history(call["body"]["reads"][0]).remove(record.write_of(call, call["body"]["reads"][0]))


@plant("P35/move-not-whole")
def a_move_keeps_its_old_slot(record):
    is_freed = lambda call: any(w["id"] == call["answer"]["id"] and w["value"] is None for w in record.history(call["body"]["from"]["keys"][0]))
    call = record.call("moves", is_freed, result="booked", repeat=False)
    key = call["body"]["from"]["keys"][0]
    record.history(key).remove(record.write_of(call, key))


@plant("P3/too-few-signed")
def a_thin_certificate(record):
    record.call("blocks")["answer"]["signed"] = [True] * 133 + [False] * 67


@plant("P5/fork")
def another_root(record):
    record.booking()[0]["answer"]["root"] = "00" * 32


@plant("P7/stale-read-committed")
def a_stale_addition(record):
    record.call("transactions", lambda call: "/counters/0" in str(call["body"]) and not call["key"], result="done")["body"]["read_height"] = 1


@plant("P9/no-one-asked")
def a_write_from_nowhere(record):
    record.add_write("dock/o/hot/0", height=3, index=9999, writer="b0", value="invented")


@plant("P10/denied-without-cause")
def a_denial_in_an_open_namespace(record):
    record.call("transactions", outcome="conflict")["answer"].update(result="denied", outcome="denied")


@plant("P11/wrong-read")
def a_read_names_another_federation(record):
    record.call("keys")["answer"].update(federation="another")


@plant("P11/wrong-read")
def a_false_absence(record):
    record.call("keys", lambda call: call["answer"]["value"])["answer"].update(value=None, writer=None, written_at=None)


@plant("P12/one-gateway-keys")
def a_gateway_goes_back(record):
    record.call("keys", lambda call: call["n"] > record.end and "?" not in call["path"])["answer"]["height"] = record.first("reading back")["height"] - 1


@plant("P13/too-old-committed")
def a_late_commit(record):
    call = record.call("transactions", lambda call: "/late/" in str(call["body"]) and not call["key"], result="done")
    call["body"]["read_height"] = call["answer"]["height"] - 66


@plant("P14/saved-in-a-minority")
def a_write_is_saved_while_cut_off(record):
    call, _ = record.booking()
    record.entries.append({"what": "separated", "n": 0, "began": call["began"] - 1, "at": call["at"] + 1, "sides": [[call["peer"]], [f"p{n}" for n in range(8) if f"p{n}" != call["peer"]]]})


@plant("P21/keys-before-catching-up")
def an_old_answer_after_a_restart(record):
    record.call("keys", lambda call: call["n"] > record.end and "?" not in call["path"])["answer"]["height"] = 20


@plant("P22/not-read-back")
def a_key_cannot_be_read_back(record):
    record.call("history/held/o/door0/00", lambda call: call["n"] > record.end)["status"] = 503


@plant("P24/late-bookings")
def a_call_hangs(record):
    record.booking()[0]["began"] -= 100


@plant("P24/no-recovery")
def the_log_never_resumes(record):
    record.first("recovered")["waiting"] = ["p1"]


@plant("P25/same-call-failed-refused")
def a_saved_booking_is_called_failed(record):
    record.booking(lambda call: not call["key"])[0]["answer"].update(result="failed", outcome="refused")


@plant("P25/keyed-failed-refused")
def a_repeat_is_called_failed(record):
    record.call("transactions", result="done", repeat=True)["answer"].update(result="failed", outcome="refused")


@plant("P26/wrong-choice")
def the_wrong_slot_is_named(record):
    record.booking(lambda call: len(call["body"]["any_of"]) > 1 and call["answer"]["choice"] == 0)[0]["answer"]["choice"] = 1


@plant("P27/wrong-outcome")
def a_ticket_denies_a_commit(record):
    booked = {e["answer"].get("ticket") for e in record.entries if e["what"] == "call" and e["answer"].get("result") == "booked" and not e["answer"]["repeat"]}
    record.call("outcomes", lambda call: call["path"].split("/")[-1] in booked)["answer"].update(result="failed", outcome="refused")


@plant("P28/twice")
def a_keyed_put_is_made_twice(record):
    call = record.call("transactions", lambda call: call["key"] and "dock/o/hot/0" in call["body"]["writes"], result="done")
    record.add_write("dock/o/hot/0", height=call["answer"]["height"] + 1, index=9999, writer=call["broker"], value=call["body"]["writes"]["dock/o/hot/0"])


@plant("P29/another-result")
def a_repeat_has_another_result(record):
    record.call("releases", result="done", repeat=True)["answer"]["height"] += 1


@plant("P33/taken-but-free")
def a_free_slot_is_called_taken(record):
    call = record.call("bookings", result="taken", outcome="read")
    call["body"]["any_of"].append(record.slot_free_until_after(call))


@plant("P34/better-choice-was-free")
def a_fallback_is_booked_first(record):
    call, _ = record.booking(lambda call: not call["key"])
    call["body"]["any_of"].insert(0, record.slot_free_until_after(call))
    call["answer"]["choice"] += 1


@plant("P36/held-row-taken")
def a_rival_deletes_a_held_row(record):
    call, keys = record.booking(space="held")
    record.add_write(keys[0], height=call["answer"]["height"], index=call["answer"]["index"] + 0.5, writer="b9", value=None)


@plant("P38/lost-addition")
def an_addition_is_lost(record):
    del record.history("trailer/o/counters/0")[3]


@plant("P39/wrong-listing")
def a_listing_lacks_a_row(record):
    record.call("folders", lambda call: call["answer"]["rows"])["answer"]["rows"].pop(0)


@plant("P41/wrong-changes")
def a_watch_skips_a_change(record):
    record.changes()["data"]["rows"].pop()


@plant("P41/silent")
def a_watch_falls_silent(record):
    events = [entry for entry in record.entries if entry["what"] == "event"]
    busiest, _ = collections.Counter(event["stream"] for event in events).most_common(1)[0]
    for event in [event for event in events if event["stream"] == busiest][1:]:
        record.entries.remove(event)


@plant("P41/silent")
def a_gateway_that_serves_others_is_slow_to_refuse_a_watch(record):
    call, keys = record.booking(lambda call: not call["key"])
    watch = {"what": "watch", "n": -1, "at": call["at"], "peer": call["peer"], "broker": call["broker"], "path": keys[0], "after": call["answer"]["height"] - 1}
    record.entries += [watch, {"what": "unwatch", "n": -2, "at": call["at"] + 31, "stream": -1, "why": "503 {}"}]


@plant("P41/silent")
def a_restarted_gateway_refuses_a_watch_later_than_its_patience(record):
    call, keys = record.booking(lambda call: not call["key"])
    end = max(entry["at"] for entry in record.entries)
    record.entries += [
        {"what": "fault", "n": -1, "at": end + 1},
        {"what": "start", "n": -2, "at": end + 2, "peer": call["peer"]},
        {"what": "watch", "n": -3, "at": end + 3, "peer": call["peer"], "broker": call["broker"], "path": keys[0], "after": call["answer"]["height"] - 1},
        {"what": "unwatch", "n": -4, "at": end + 35, "stream": -3, "why": "503 {}"},
    ]


@plant("P42/not-told")
def a_holder_is_not_told(record):
    record.entries.remove(record.first("event", lambda event: event["event"] == "displaced"))


@plant("P43/wrong-history")
def a_history_lacks_a_write(record):
    record.call("history", lambda call: call["answer"]["writes"])["answer"]["writes"].pop()


@plant("P44/not-verified")
def a_receipt_fails(record):
    record.first("verified")["exit"] = 1


@plant("P48/refused-keys")
def a_refusal_in_a_calm(record):
    record.call("keys", lambda call: any(since + 6 < call["began"] < until - 1 for since, until in record.calm))["status"] = 503


@plant("P56/not-included")
def a_false_proof(record):
    record.call("proofs")["answer"]["inclusion"][0] = "00" * 32


@plant("P29/failed-then-saved")
def a_refusal_under_a_key_does_not_stand(record):
    call, _ = record.booking(lambda call: call["key"])
    refusal = {"result": "failed", "outcome": "refused"}
    record.entries.append(call | {"began": call["began"] - 2, "at": call["began"] - 1, "answer": refusal})


@plant("P29/another-refusal")
def a_repeat_has_another_refusal(record):
    record.call("bookings", lambda call: call["client"] == "read-back", result="taken")["answer"].update(result="failed", outcome="refused")


@plant("P27/key-never-settled")
def a_repeat_stays_unknown(record):
    record.call("bookings", lambda call: call["client"] == "read-back", result="booked")["answer"] = {"result": "unknown", "outcome": "unknown"}


@plant("P27/never-settled")
def the_ticket_of_a_request_that_is_settled_stays_unknown(record):
    calls = [entry for entry in record.entries if entry["what"] == "call"]
    repeated = {call["key"] for call in calls if call["client"] == "read-back"} - {None}
    paths = {f"/v1/outcomes/{call['answer'].get('ticket')}" for call in calls if call["key"] in repeated}
    record.call("outcomes", lambda call: call["client"] == "read-back" and call["path"] in paths)["answer"] = {"result": "unknown", "outcome": "unknown"}


@plant("P32/not-fresh")
def a_read_misses_what_another_gateway_confirmed(record):
    read = record.call("keys", lambda call: call["n"] > record.end and "?" not in call["path"])
    status = {"height": read["answer"]["height"] + 1, "serving": False}
    record.entries.insert(record.entries.index(read), read | {"path": "/v1/status", "at": read["began"] - 0.001, "answer": status})


@plant("P32/not-fresh")
def a_read_that_asked_to_be_fresh_is_not(record):
    read = record.call("keys", lambda call: call["n"] > record.end and "?" not in call["path"])
    read["path"] += "?min_height=1&fresh=true"
    later = {"path": "/v1/status", "at": read["began"] - 0.001, "answer": {"height": read["answer"]["height"] + 1, "serving": False}}
    record.entries.insert(record.entries.index(read), read | later)


@plant("P95/wrong-date")
def a_read_gives_another_date_than_its_blocks(record):
    record.call("keys")["answer"]["block_time"] = 1


@plant("P35/moved-what-was-gone")
def a_move_of_nothing_books(record):
    is_held = lambda call: any(w["id"] == call["answer"]["id"] and w["value"] is None for w in record.history(call["body"]["from"]["keys"][0]))
    record.call("moves", lambda call: not call["key"] and is_held(call), result="booked", repeat=False)["body"]["from"]["keys"] = ["trailer/o/counters/0"]


@plant("P2/rivals-booking-given-up")
def a_release_deletes_a_rivals_row(record):
    call = record.call("releases", lambda call: "/door" in call["body"]["keys"][0] and len(call["body"]["keys"]) == 1, result="done", repeat=False)
    record.add_write(call["body"]["keys"][0], height=call["answer"]["height"], index=call["answer"]["index"] - 0.5, writer="b9", value=call["body"]["value"])


@plant("P6/skipped-but-held")
def a_move_is_told_that_its_booking_is_gone(record):
    is_held = lambda call: any(w["id"] == call["answer"]["id"] and w["value"] is None for w in record.history(call["body"]["from"]["keys"][0]))
    record.call("moves", lambda call: len(call["body"]["from"]["keys"]) == 1 and is_held(call), result="booked", repeat=False)["answer"]["result"] = "skipped"


@plant("P6/skipped-but-held")
def a_booking_is_told_that_the_one_which_it_replaces_is_gone(record):
    replaced = lambda call: call["body"].get("replaces", {}).get("keys", [])
    is_held = lambda call: any(w["id"] == call["answer"]["id"] and w["value"] is None for w in record.history(replaced(call)[0]))
    record.call("bookings", lambda call: len(replaced(call)) == 1 and is_held(call), result="booked", repeat=False)["answer"]["result"] = "skipped"


@plant("P76/saved-but-lost")
def a_recovery_drops_a_booking(record):
    record.call("keys/held/o/last", lambda call: call["answer"]["value"])["answer"].update(value=None, writer=None, written_at=None)


@plant("P76/row-changed")
def a_recovery_changes_a_row(record):
    record.call("keys/trailer/o/counters/0", lambda call: call["client"] == "after")["answer"]["value"] = "0"


@plant("P76/wrong-outcome")
def a_ticket_is_settled_wrongly_after_a_recovery(record):
    record.call("outcomes", lambda call: call["client"] == "after", result="done")["answer"].update(result="failed", outcome="refused")


@plant("P76/another-result")
def a_request_key_is_forgotten_in_a_recovery(record):
    record.call("bookings", lambda call: call["client"] == "after", result="booked", repeat=True)["answer"].update(result="taken")


def kinds(checker):
    return collections.Counter(violation["kind"] for violation in checker.violations)


def verdict_on(number):
    (kind, spoil), forgery = PLANTS[number], Forgery(RECORD)
    forgery.calm = TRUE.calm
    try:
        spoil(forgery)
    except StopIteration:
        return "NOTHING TO SPOIL"
    return "caught" if kind in kinds(Checker(forgery.entries).run()) - kinds(TRUE) else "MISSED"


gc.set_threshold(100_000)  # Or most of the time goes on looking for cycles
RECORD = pickle.dumps(load(Path(sys.argv[1])))
TRUE = Checker(pickle.loads(RECORD)).run()
print(f"the true record has {dict(kinds(TRUE))}", flush=True)
with multiprocessing.get_context("fork").Pool(4) as pool:
    verdicts = pool.map(verdict_on, range(len(PLANTS)))
for verdict, (kind, spoil) in zip(verdicts, PLANTS):
    print(f"{verdict} {kind}: {spoil.__name__.replace('_', ' ')}")
print(f"{verdicts.count('caught')} of {len(PLANTS)} planted faults were caught")
sys.exit(set(verdicts) != {"caught"})
