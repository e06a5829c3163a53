#!/usr/bin/env python3
"""Plants one fault at a time in a true record. The checker must report each. Usage: plant.py RECORD"""

import pickle
import sys

sys.dont_write_bytecode = True
from check import NO, SAVED, Checker, is_doubt, load, verdict

PLANTS = []


def plant(kind):
    return lambda function: PLANTS.append((kind, function))


class Forgery(Checker):
    """A copy of the record, and ways to find something in it to spoil."""

    def __init__(self, entries, kept):
        super().__init__(entries)
        self.kept = kept

    def first(self, what, test=lambda entry: True):
        return next(entry for entry in self.entries[what] if test(entry))

    def call(self, kind, ending, test=lambda call: True):
        return next(call for call in self.calls if call["kind"] == kind and verdict(call) == ending and not call["key"] and test(call))

    def read_of(self, call):
        return self.numbered[call["read"]]

    def writes_of(self, key):
        return self.first("key", lambda entry: entry["key"] == key)["writes"]

    def revisions_of(self, id):
        return self.first("history", lambda entry: entry["id"] == id)["revisions"]

    def saved_in(self, log, kind, test=lambda call: True):
        return self.call(kind, SAVED, lambda call: self.log_of(call) == log and not self.may_be_lost(call) and self.effects([call]) and test(call))

    def refuse(self, call):
        call.update(status=409, answer={"error": "it has been changed"}, at=call["began"] - 5)

    def doubt_of_a_lost_height(self):
        return self.first("event", lambda event: is_doubt(event) and self.log_of(event) == 1 and self.numbered[self.numbered[event["stream"]]["after"]]["data"]["height"] > self.kept[0])

    def rest_on_a_lost_read(self, kind, read_kind):
        """Has a write that was saved after a recovery name a revision that the recovery lost."""
        for read in (read for read in self.calls if read["kind"] == read_kind and read["status"] == 200 and not self.revision_seen_by(read)):
            for call in self.calls:
                if (call["kind"], call["subject"]) == (kind, read["subject"]) and self.log_of(call) > self.log_of(read) and not call["key"] and self.effects([call]):
                    return call.update(read=read["n"])
        raise StopIteration

    def commit_a_lost_read(self, is_booked):
        is_lost = lambda read: not self.is_kept(read, read["answer"]["height"])
        fits = lambda call: self.log_of(call) == 1 and self.log_of(self.read_of(call)) == 0 and is_lost(self.read_of(call))
        call = self.call("transact", NO, lambda call: fits(call) and self.writes_of(call["subject"]))
        if not is_booked:
            self.writes_of(call["subject"]).clear()
        call.update(status=200, answer={"result": "done", "height": self.kept[1]})
        self.writes_of(call["subject"]).append({"height": self.kept[1], "time": 0, "writer": call["broker"], "value": call["body"]["writes"][call["subject"]]})


@plant("P1/booked-twice")
def a_lost_read_writes_over_a_booking(record):
    record.commit_a_lost_read(is_booked=True)


@plant("P7/read-of-another-log-committed")
def a_lost_read_books_a_free_slot(record):
    record.commit_a_lost_read(is_booked=False)


@plant("P7/move-over-an-unread-revision")
def a_move_takes_a_lost_version(record):
    record.rest_on_a_lost_read("move", "look")


@plant("P7/edit-over-an-unread-revision")
def an_edit_takes_a_lost_version(record):
    record.rest_on_a_lost_read("edit", "plan")


@plant("P76/saved-but-lost")
def a_kept_block_lacks_a_booking(record):
    record.writes_of(record.saved_in(0, "transact")["subject"]).clear()


@plant("P76/saved-but-lost")
def a_kept_block_lacks_an_appointment(record):
    id = record.saved_in(0, "appoint")["answer"]["appointment"]["id"]
    record.first("history", lambda entry: entry["id"] == id)["what"] = "nothing"


@plant("P76/saved-but-lost")
def a_kept_block_lacks_an_edit(record):
    call = record.saved_in(0, "edit")
    record.first("key", lambda entry: entry["key"].startswith(f"~facility/{call['subject']}/"))["writes"].remove(record.effects([call])[0].shown)


@plant("P76/loss-not-named")
def a_draft_loses_blocks_without_refusing(record):
    record.recoveries[0]["accepted"] = None


@plant("P76/lost-though-on-disk")
def a_draft_loses_more_than_the_backups_lack(record):
    record.recoveries[0]["text"] = record.recoveries[0]["text"].replace(f"kept up to height {record.kept[0]}", f"kept up to height {record.kept[0] - 10}")


@plant("P76/kept-revision-refused")
def a_kept_revision_has_another_version(record):
    record.refuse(record.saved_in(3, "move"))


@plant("P76/kept-revision-refused")
def a_plans_new_version_is_refused(record):
    record.refuse(record.saved_in(3, "edit"))


@plant("P76/kept-revision-refused")
def a_first_log_refuses_a_sequence(record):
    record.refuse(record.saved_in(0, "move", lambda call: call["by"] == "sequence"))


@plant("P76/kept-plan-has-another-version")
def a_second_recovery_changes_a_plans_version(record):
    for call in record.calls:
        if call["kind"] == "plan" and call["status"] == 200:
            call["answer"]["version"] += record.log_of(call)


@plant("P7/first-logs-number-taken")
def a_later_log_takes_a_sequence(record):
    record.saved_in(1, "move")["by"] = "sequence"


@plant("P11/wrong-read")
def a_read_gives_another_version(record):
    record.call("look", SAVED, lambda call: record.log_of(call) == 3)["answer"]["version"] += 1


@plant("P90/door-went-twice")
def two_appointments_have_one_door(record):
    first, second = [revisions[-1].shown for revisions in record.appointments if revisions[-1].mark != "cancelled"][:2]
    second.update({word: first[word] for word in ("facility", "door", "start")})


@plant("P90/claims-are-not-the-appointments")
def a_recovery_drops_the_claims_before_it(record):
    rows = record.first("folder", lambda entry: entry["folder"].startswith("~"))["rows"]
    rows[:] = [row for row in rows if ".h." not in row["key"] or row["written_at"] > record.kept[0]]


@plant("P43/history-has-a-gap")
def a_sequence_leaps_within_a_log(record):
    next(revisions for revisions in record.appointments if revisions[1:] and revisions[1].height < record.kept[0])[1].shown["sequence"] += 1000


@plant("P25/refused-but-saved")
def a_saved_move_is_refused(record):
    record.saved_in(1, "move")["answer"] = {"result": "taken"}


@plant("P11/wrong-read")
def a_read_gives_what_was_lost(record):
    record.call("slot", SAVED, lambda call: record.log_of(call) == 3)["answer"]["value"] = "lost"


@plant("P41/went-on-from-a-lost-id")
def a_stream_takes_a_lost_id(record):
    record.first("stream", lambda stream: stream["status"] == 409)["status"] = 200


@plant("P41/went-on-from-a-lost-id")
def a_lost_height_gets_only_another_notice(record):
    record.doubt_of_a_lost_height()["data"]["error"] = "a displacement may have been missed"


@plant("P11/wrong-read")
def a_kept_revision_is_read_with_another_version_after_the_backups(record):
    is_kept_look = lambda call: call["kind"] == "look" and call["status"] == 200 and record.may_be_lost(call) and record.revision_seen_by(call)
    next(filter(is_kept_look, record.calls))["answer"]["version"] += 1


@plant("P41/own-id-doubted")
def a_stream_doubts_an_id_of_its_own_log(record):
    record.doubt_of_a_lost_height()["stream"] = record.first("stream", lambda stream: stream["after"] and record.log_of(stream) == 0)["n"]


@plant("P41/wrong-changes")
def a_stream_skips_a_change_after_a_kept_id(record):
    doubted = {event["stream"] for event in record.entries["event"] if is_doubt(event) and record.log_of(event) == 3}
    data = record.first("event", lambda event: event["stream"] in doubted and (event["data"].get("rows") or event["data"].get("changes")))["data"]
    (data.get("rows") or data["changes"]).pop()


@plant("P41/kept-id-refused")
def a_stream_refuses_a_kept_id(record):
    record.first("stream", lambda stream: stream["after"] and record.log_of(stream) == 3)["status"] = 409


@plant("P41/wrong-changes")
def a_feed_skips_a_change_after_a_recovery(record):
    record.first("event", lambda event: record.log_of(event) == 3 and event["data"].get("changes"))["data"]["changes"].pop()


def main(path):
    record = pickle.dumps(load(path))
    true, missed = Checker(pickle.loads(record)), 0
    assert not true.run(), true.violations[0]
    for kind, spoil in PLANTS:
        spoil(Forgery(entries := pickle.loads(record), true.kept))
        is_caught = any(found == kind for found, _ in Checker(entries).run())
        print("caught" if is_caught else "MISSED", f"{kind}: {spoil.__name__.replace('_', ' ')}", flush=True)
        missed += not is_caught
    print(f"{len(PLANTS) - missed} of {len(PLANTS)} planted faults were caught")
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))
