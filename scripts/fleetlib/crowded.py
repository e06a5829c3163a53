"""What lists and bookings cost once a federation holds many appointments. Each answer is compared with what was booked."""

import concurrent.futures
import contextlib
import datetime
import http.client
import json
import re
import statistics
import subprocess
import time
import uuid
from collections.abc import Callable, Iterable
from typing import Any

from . import Trouble, meter
from .rig import Figures, Rig

DOORS = 60
SLOTS_A_DAY = 96
CALLERS = 400
TIMINGS = 5
TRIES_MAX = 60
FIRST_DAY = datetime.datetime.now(datetime.UTC).date() + datetime.timedelta(days=2)
LIST_IN_PYTHON = """
import json, sys, time, harborline
freight = harborline.connect(sys.argv[1]).freight
for _ in range(int(sys.argv[3])):
    began = time.monotonic()
    ids = [each.id for each in freight.appointments(sys.argv[2])]
    print(json.dumps([time.monotonic() - began, ids]))
"""


class Gateway:
    def __init__(self, rig: Rig, number: int) -> None:
        self.peer = meter.listed(rig.federation)[number]
        self.folder = rig.federation / self.peer["name"]

    def call(self, method: str, path: str, body: object = None, key: str | None = None) -> str:
        headers = {"Authorization": "Bearer " + self.peer["token"]} | ({"Idempotency-Key": key or uuid.uuid4().hex} if body else {})
        with contextlib.closing(http.client.HTTPConnection(self.peer["http"].removeprefix("http://"), timeout=120)) as link:
            link.request(method, path, json.dumps(body) if body else None, headers)
            answer = link.getresponse()
            text = answer.read().decode()
        if answer.status != 200:
            raise Trouble(f"{method} {path}: {text}")
        return text

    def make_facilities(self, names: Iterable[str], doors: int = DOORS) -> None:
        hours = dict.fromkeys(["mon", "tue", "wed", "thu", "fri", "sat", "sun"], ("00:00", "24:00"))
        plan = {"time_zone": "UTC", "slot_minutes": 15, "doors": [str(door) for door in range(doors)], "hours": hours}
        in_parallel(lambda name: self.call("PUT", f"/v1/facilities/{name}", plan | {"name": name}), names)

    def book(self, request: Figures) -> str:
        """Seats cap one broker's rows in one page within the window, so a flood must sometimes wait."""
        for _ in range(TRIES_MAX):
            answer = json.loads(self.call("POST", "/v1/appointments", request))
            if answer["result"] == "booked":
                return answer["appointment"]["id"]
            time.sleep(1)
        raise Trouble(f"not booked: {answer['message']}")


def in_parallel(work: Callable[[Any], Any], items: Iterable[Any], callers: int = CALLERS) -> list[Any]:
    with concurrent.futures.ThreadPoolExecutor(callers) as threads:
        return list(threads.map(work, items))


def request(facility: str, day: int, place: int) -> Figures:
    """A day's places are numbered door by door."""
    door, slot = divmod(place, SLOTS_A_DAY)
    start = f"{FIRST_DAY + datetime.timedelta(days=day)}T{slot // 4:02}:{slot % 4 * 15:02}:00Z"
    details = {"carrier": "MC-570574", "pounds": 35315, "purchase_order": f"PO-{place:08}"}
    return {"facility": facility, "start": start, "minutes": 15, "door": str(door), "load": f"L{place}", "details": details}


def timed(work: Callable[[], Any]) -> tuple[float, Any]:
    began = time.monotonic()
    result = work()
    return time.monotonic() - began, result


def lists(booked: list[str], **ways: list[tuple[float, list[str]]]) -> Figures:
    """Each way's times are in order, so the first is of cold caches."""
    times = {f"{way}_ms": [round(seconds * 1000) for seconds, _ in runs] for way, runs in ways.items()}
    return {"ok": all(sorted(ids) == sorted(booked) for runs in ways.values() for _, ids in runs), "listed": len(booked), **times}


def day_list(rig: Rig) -> Figures:
    """One broker's day of 5,000 appointments at 50 facilities."""
    owner, broker = Gateway(rig, 0), Gateway(rig, 1)
    owner.make_facilities(f"f{number}" for number in range(50))
    booked = in_parallel(broker.book, (request(f"f{number % 50}", 0, number // 50) for number in range(5000)))

    def ids(text: str) -> list[str]:
        return [each["id"] for each in json.loads(text)["appointments"]]

    def output(*words: object) -> str:
        return subprocess.check_output(list(map(str, words)), text=True)

    command = rig.driver("appointment", "list", FIRST_DAY, "--dir", broker.folder, "--json", is_plain=True)
    ways = {
        "http": [timed(lambda: ids(broker.call("GET", f"/v1/appointments?day={FIRST_DAY}"))) for _ in range(TIMINGS)],
        "command": [timed(lambda: ids(output(*command))) for _ in range(TIMINGS)],
    }
    if rig.args.python:
        lines = output(rig.args.python, "-c", LIST_IN_PYTHON, broker.folder, FIRST_DAY, TIMINGS).splitlines()
        ways["python"] = list(map(json.loads, lines))
    return lists(booked, **ways)


def calendar(rig: Rig) -> Figures:
    """One facility's calendar, of a broker with 30,000 appointments over 60 days at 50 facilities."""
    owner, broker = Gateway(rig, 0), Gateway(rig, 1)
    owner.make_facilities(f"f{number}" for number in range(50))
    booked = in_parallel(broker.book, (request(f"f{number % 50}", number // 50 % 60, number // 3000) for number in range(30_000)))

    def ids() -> list[str]:
        return re.findall(r"^UID:(\w+)@", broker.call("GET", "/v1/calendar.ics?facility=f0"), re.MULTILINE)

    return lists(booked[::50], http=[timed(ids) for _ in range(TIMINGS)])


def beside(rig: Rig, crowder: int, crowd: Iterable[Figures], day: int) -> Figures:
    """Bookings at an empty facility and at one that has the `crowd`, in turn, ten at a time."""
    broker = Gateway(rig, 1)
    figures: Figures = {"ok": True}
    Gateway(rig, 0).make_facilities(["empty", "crowded"], DOORS + 10)
    in_parallel(Gateway(rig, crowder).book, crowd)
    for first in range(DOORS * SLOTS_A_DAY, DOORS * SLOTS_A_DAY + 600, 200):
        for facility in "empty", "crowded":
            requests, before = [request(facility, day, place) for place in range(first, first + 200)], meter.counters(rig.federation)
            waits = in_parallel(lambda each: timed(lambda: broker.book(each))[0], requests, 10)
            spent = meter.counters(rig.federation)["cpu_seconds_total"] - before["cpu_seconds_total"]
            figures.setdefault(f"{facility}_p50_ms", []).append(round(statistics.median(waits) * 1000))
            figures.setdefault(f"{facility}_cpu_us", []).append(round(spent * 1e6 / len(requests)))
    return figures


def year(rig: Rig) -> Figures:
    """Nothing can be booked in the past, so the broker books 50 a day for a year, and then the day after that."""
    return beside(rig, 1, (request("crowded", number % 365, number // 365) for number in range(365 * 50)), 365)


def flood(rig: Rig) -> Figures:
    """A rival has every quarter of an hour at 60 doors, which is nearly all the rows that a gateway will write in a page."""
    return beside(rig, 2, (request("crowded", 0, place) for place in range(DOORS * SLOTS_A_DAY)), 0)


RUNS: dict[str, Callable[[Rig], Figures]] = {"day-list": day_list, "calendar": calendar, "year": year, "flood": flood}
