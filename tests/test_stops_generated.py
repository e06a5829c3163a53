"""Seeded days of sheets, single stops, dispatchers' changes and an owner's moves, marks, evictions and bars. b0 owns, and b1 books."""

import os
import random
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from time import sleep
from urllib.error import HTTPError

from test_sheets import DAY, batch
from test_stops import Dock, at, changes

SEEDS = range(*map(int, os.environ.get("HARBORLINE_TEST_STOP_SEEDS", "0 12").split()))
PLAN = {
    "door_types": {"reefer": ["3"]},
    "load_types": {"frozen": {"minutes": 60, "door_types": ["reefer"]}, "dry": {"minutes": 60}},
}
CLOCKS = ["08:00", "09:00", "10:00", "11:00"]


class Day:
    """Two facilities with little room, and a TMS that has twelve stops for them."""

    def __init__(self, federation, seed):
        self.federation, self.random, self.met = federation, random.Random(seed), Counter()
        self.docks = [f"gen{seed}-{nth}" for nth in range(2)]
        federation.add_facility("b0", self.docks[0], **PLAN, **({"limit_per_day": 6} if seed % 2 else {}))
        federation.add_facility("b0", self.docks[1], **PLAN, requires_approval=seed % 3 == 0)
        self.stops = {(f"G{seed}x{load}", stop): self.wish() for load in range(6) for stop in ["PU", "DEL"]}

    def wish(self):
        pick = self.random.choice
        load_type = pick(["", "", "", "dry", "frozen", "frozen"])
        return {
            "facility": pick([self.docks[0], *self.docks]),
            "start": at(pick(CLOCKS)),
            "latest_start": pick(["", "", "", at("12:00")]),
            "minutes": 60 if load_type else pick([60, 60, 120]),
            "door": pick(["", "", "", "1", "3"]),
            "load_type": load_type,
            "driver": pick(["Sam", "Al"]),
            "status": pick(["New"] * 6 + ["Cancelled"]),
        }

    def attempt(self, broker, request, body=None):
        """Many of these are refused, as on a real day."""
        try:
            return self.federation.ask(broker, request, body)
        except HTTPError as refusal:
            assert refusal.code in (409, 422), refusal.read()
            return {}

    def appointments(self):
        def listed(dock):
            return self.federation.ask("b0", f"GET /v1/facilities/{dock}/appointments?day={DAY}")["appointments"]

        return [each for dock in self.docks for each in listed(dock)]

    def disturb(self):
        pick, wish = self.random.choice, self.wish()
        load, stop = pick(list(self.stops))
        booking = {name: value for name, value in wish.items() if value and name not in ("driver", "status")}
        standing = sorted(self.appointments(), key=lambda it: (it["load"], it["start"], it["door"], it["state"]))
        act = pick(["put", "book", "own", "cancel", "move", "move", "mark", "mark", "evict"] if standing else ["book"])
        if act == "put":
            self.attempt("b1", f"PUT /v1/loads/{load}/stops/{stop}", booking)
        elif act == "book":
            described = {name: self.stops[load, stop][name] for name in ("facility", "start", "minutes")}
            self.attempt("b1", "POST /v1/appointments", pick([booking, described]) | {"load": load})
        else:
            one = pick(standing)
            visit = f"/v1/facilities/{one['facility']}/appointments/{one['id']}"
            self.attempt(
                *{
                    "own": ("b1", f"POST /v1/appointments/{one['id']}/move", {"start": wish["start"]}),
                    "cancel": ("b1", f"DELETE /v1/appointments/{one['id']}"),
                    "move": ("b0", f"POST {visit}/move", {"start": wish["start"]}),
                    "mark": ("b0", f"POST {visit}/state", {"state": pick(["arrived", "arrived", "completed", "booked"])}),
                    "evict": ("b0", f"POST {visit}/state", {"state": "evicted"}),
                }[act]
            )

    def export(self):
        """The TMS changes some stops, in one field or in all, and leaves out a few."""
        for name, old in self.stops.items():
            new, field = self.wish(), self.random.choice(list(old))
            self.stops[name] = self.random.choice([old, old, old | {field: new[field]}, old | {"minutes": 120}, new])
        rows = [[*name, *wish.values()] for name, wish in self.stops.items() if self.random.random() < 0.9]
        return "\n".join(",".join(map(str, row)) for row in [["load", "stop", *self.wish()], *rows])

    def sync(self):
        csv, consent = self.export(), {"give_up_approval": self.random.random() < 0.5}

        def run(**more):
            return batch(self.federation, csv, sync=True, share=["driver"], **consent, **more)["rows"]

        before, dry = self.appointments(), run(dry_run=True)
        assert self.appointments() == before, "a dry run has changed something"
        real = run()
        after, again = self.appointments(), run()
        story = "\n".join([csv, *map(str, before), *map(in_short, zip(dry, real, again, strict=True))])
        assert list(map(gist, dry)) == list(map(gist, real)), story
        assert not any(row.get("change", "none") != "none" or row.get("adopted") for row in again), story
        assert self.appointments() == after, story
        was = {each["id"]: each for each in before}
        for row in real:
            old = was.get((row["appointment"] or {}).get("id"), {})
            self.met[row.get("change", row["result"])] += 1
            self.met["adopted"] += row.get("adopted", False)
            self.met["out of step"] += row.get("out_of_step", False)
            self.met["change of a marked visit"] += row.get("change", "none") != "none" and "arrived_at" in old

    def check_types(self):
        for each in self.appointments():
            assert each.get("load_type") != "frozen" or each["door"] == "3", each
            self.met["frozen"] += each.get("load_type") == "frozen"

    def live(self):
        for _ in range(6):
            for step in [self.disturb] * 4 + [self.sync]:
                step()
                self.check_types()
        return self.met


def in_short(runs):
    return str([(row["row"], row.get("change", row["result"]), row["message"]) for row in runs])


def gist(row):
    """All of a row but a new appointment's id, and the word for a change that is only foreseen."""
    appointment = row["appointment"] or {}
    if row.get("change") == "booked":
        appointment = appointment | {"id": "", "version": 0}
    result = "free" if row["result"] in ("booked", "done") else row["result"]
    return row | {"appointment": appointment, "result": result, "message": row["message"] if "change" in row else ""}


def test_a_dry_run_is_its_real_run_a_repeat_changes_nothing_and_types_hold(federation):
    with ThreadPoolExecutor(12) as threads:
        met = sum(threads.map(lambda seed: Day(federation, seed).live(), SEEDS), Counter())
    cases = ["booked", "moved", "edited", "cancelled", "none", "taken", "invalid", "adopted", "out of step", "frozen"]
    assert min(met[case] for case in [*cases, "change of a marked visit"]) >= 3, met


def both_runs(here, rows):
    dry, real = (here.sync(*rows, dry_run=is_dry) for is_dry in (True, False))
    assert list(map(gist, dry)) == list(map(gist, real))
    return changes(real)


def all_day(federation, dock, **more):
    hours = {day: ["00:00", "24:00"] for day in ["mon", "tue", "wed", "thu", "fri", "sat", "sun"]}
    federation.add_facility("b0", dock, time_zone="UTC", hours=hours, **more)
    return Dock(federation, dock)


def test_a_running_visit_is_extended_in_both(federation, dock):
    here = all_day(federation, dock, slot_minutes=60)
    visit = f"/v1/facilities/{dock}/appointments/{here.put('08:00', minutes=120)['appointment']['id']}"
    # Only an owner can give a visit the present slot, which must not end meanwhile.
    while (now := datetime.now(UTC)).minute == 59:
        sleep(1)
    federation.ask("b0", f"POST {visit}/move", {"start": (start := f"{now:%Y-%m-%dT%H}:00:00Z")})
    csv = f"load,stop,facility,start,minutes\n{dock}/7,1,{dock},{start},180"
    runs = [batch(federation, csv, sync=True, dry_run=is_dry)["rows"] for is_dry in (True, False)]
    assert list(map(changes, runs)) == [["moved"]] * 2


def test_a_bar_denies_every_change_in_both(federation, dock):
    here = all_day(federation, dock)
    here.sync("1,1,8:00,9:00,New,Sam,1", "2,1,10:00,11:00,New,Sam,1")
    federation.ask("b0", "PUT /v1/barred/b1")
    try:
        assert both_runs(here, ["1,1,8:00,9:00,Cancelled,Sam,1", "2,1,10:00,11:00,New,Al,1"]) == ["denied"] * 2
    finally:
        federation.ask("b0", "DELETE /v1/barred/b1")


def test_a_row_takes_the_room_that_another_leaves_under_a_daily_limit(federation, dock):
    here = all_day(federation, dock, limit_per_day=1)
    here.sync("1,1,8:00,9:00,New,Sam,1")
    assert both_runs(here, ["2,1,12:00,13:00,New,Sam,1", "1,1,,,Cancelled,,"]) == ["booked", "cancelled"]


def test_a_row_passes_over_what_another_adopts(federation, dock):
    here = all_day(federation, dock)
    federation.add_facility("b0", other := dock[:30] + "-2")
    federation.ask("b1", f"PUT /v1/loads/{dock}2/stops/PU", {"facility": other, "start": at("08:00"), "minutes": 60})
    federation.book("b1", dock, at("12:00"), f"{dock}2")
    # The pickup changes its facility, and may not while the load has a door there that is no stop's.
    assert both_runs(here, ["2,PU,6:00,7:00,New,Sam,1", "2,DEL,21:00,22:00,New,Sam,1"]) == ["booked", "moved"]


def test_a_long_chain_of_moves_is_made_whole(federation, dock):
    here = all_day(federation, dock, doors=["1"], slot_minutes=15)

    def rows(later):
        clocks = [f"{slot // 4:02}:{slot % 4 * 15:02}" for slot in range(later, later + 67)]
        return [f"{nth},1,{clocks[nth]},{clocks[nth + 1]},New,Sam,1" for nth in range(66)]

    here.sync(*rows(0))
    assert both_runs(here, rows(1)) == ["moved"] * 66


def test_both_count_the_rows_that_a_sheet_adds_to_a_day(federation, dock):
    here = all_day(federation, dock, doors=[str(door) for door in range(250)])

    def rows(later):
        return [f"{nth},1,{(hour := nth // 250 * 2 + later):02}:00,{hour + 1:02}:00,New,Sam,1" for nth in range(2500)]

    assert set(changes(here.sync(*rows(0)))) == {"booked"}
    assert set(both_runs(here, rows(1))) == {"moved", "invalid"}
