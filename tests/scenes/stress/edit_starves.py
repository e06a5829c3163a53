"""An owner cannot close a door while honest brokers keep booking other days at its facility.

Four peers are ROUND_TRIP_MS (70) apart. Three brokers book RATE (40) appointments a second in all, over the next 50 days.
The owner closes one door on a later day, which no one has booked. --control sends the same bookings to another facility.
"""
import datetime
import itertools
import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from rig import CONTROL, call, federation, run

RATE = float(os.environ.get("RATE", "40"))
STANDING = int(os.environ.get("STANDING", "0"))
# Eleven sites, so that few peers share one.
DELAYS = ",".join([os.environ.get("ROUND_TRIP_MS", "70")] * 55)
FIRST = datetime.date.today() + datetime.timedelta(3)


def at(day, hour):
    return f"{FIRST + datetime.timedelta(day)}T{hour:02}:00:00Z"


def is_broken():
    with federation("--peers", 4, "--site-delays", DELAYS) as peers:
        hours = {day: ["00:00-24:00"] for day in ["mon", "tue", "wed", "thu", "fri", "sat", "sun"]}
        for name in "yard", "other":
            plan = {"name": name, "time_zone": "UTC", "slot_minutes": 30, "doors": [str(n) for n in range(1, 61)], "hours": hours}
            status, answer, _ = call(peers[0], f"/v1/facilities/{name}", plan, "PUT")
            assert status in (200, 201), answer
        results, stop = [], threading.Event()

        def book(n):
            wanted = {"facility": "other" if CONTROL else "yard", "start": at(n % 50, n // 50 % 23), "minutes": 60, "load": f"L{n}"}
            results.append(call(peers[1 + n % 3], "/v1/appointments", wanted, key=f"k{n}")[1].get("result"))

        def load():
            for n in itertools.count(STANDING):
                threading.Thread(target=book, args=[n], daemon=True).start()
                if stop.wait(1 / RATE):
                    return

        with ThreadPoolExecutor(200) as threads:
            list(threads.map(book, range(STANDING)))
        print(f"{results.count('booked')} appointments stand", flush=True)
        results.clear()
        threading.Thread(target=load, daemon=True).start()
        time.sleep(5)
        try:
            for door in "1", "2", "3":
                began, closure = time.time(), {"close": [{"start": at(60, 8), "end": at(60, 12), "door": door}]}
                status, answer, _ = call(peers[0], "/v1/facilities/yard", closure, "PATCH")
                print(f"closing door {door}: {status} after {time.time() - began:.1f} s", answer.get("error", ""), flush=True)
                if status != 200:
                    break
            if status != 200:
                began, forced = time.time(), {"close": [{"start": at(61, 8), "end": at(61, 12), "door": door}]}
                forced = call(peers[0], "/v1/facilities/yard?strand=true", forced, "PATCH")[0]
                print(f"such an edit with strand=true: {forced} after {time.time() - began:.1f} s")
        finally:
            stop.set()
        print(f"meanwhile {results.count('booked')} of {len(results)} appointments were booked")
        assert results.count("booked") > 0.99 * len(results) > 0, "the federation itself was in trouble"
        if status != 200:
            time.sleep(2)
            began, again = time.time(), call(peers[0], "/v1/facilities/yard", closure, "PATCH")[0]
            print(f"the same edit once the bookings have stopped: {again} after {time.time() - began:.1f} s")
            assert again == 200
        return status != 200


run(is_broken, 300)
