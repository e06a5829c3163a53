#!/usr/bin/env python3
"""Appointments of every kind go through two recoveries and two restores, and stay as they were. A closed log has one successor,
which has all that was booked up to the closing.

If HARBORLINE_BESIDE names release 0.2.0's program, that release founds the first log and makes the first appointments.
"""

import itertools
import os
import sys
import tempfile
import threading
import time
import traceback
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from datetime import UTC, datetime
from pathlib import Path

from generations import Restored, draw_up, recover, restart
from scene import BOOKING, PLAN, ask

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from federation import Federation, until

GENERATIONS_OWN = ("version", "height", "block_time", "federation", "root")
MARKS = [[], ["arrived", "completed", "no_show"], ["arrived", "no_show"], ["arrived", "no_show", "completed"], ["evicted"]]
seen: dict[str, dict] = {}  # each appointment as it was last read
requests: dict[str, tuple[dict, str]] = {}  # each request key's booking, and the id that it got
hidden: dict[str, dict] = {}  # each no-show's appointment as it was before that mark
wrong: list[str] = []


def expect(what: str, is_kept: object, found: object = "") -> None:
    print("held:" if is_kept else f"BROKEN, with {found}:", what, flush=True)
    wrong.extend([what] * (not is_kept))


def look(log: Federation, id: str) -> dict:
    """Without the fields that a new generation is documented to change."""
    return {name: value for name, value in ask(log.peers[1], "GET", f"/v1/appointments/{id}").items() if name not in GENERATIONS_OWN}


def work(log: Federation, facility: str) -> None:
    owner, visitor = log.peers[:2]
    always = {day: ["00:00", "24:00"] for day in ("mon", "tue", "wed", "thu", "fri", "sat", "sun")}
    ask(owner, "PUT", f"/v1/facilities/{facility}", PLAN | {"hours": always, "doors": ["1", "2", "3"]})

    def book(hour: int, **more: int) -> str:
        key = f"{facility} {hour}"
        body = BOOKING | {"facility": facility, "start": f"2100-01-04T{hour:02}:00:00Z", "load": key, **more}
        requests[key] = body, ask(visitor, "POST", "/v1/appointments", body, key)["appointment"]["id"]
        return requests[key][1]

    for hour, marks in enumerate(MARKS, 6):
        id = book(hour)
        if "no_show" in marks and owner.status()["protocol"] >= 4:  # There is no no-show before the start.
            present_slot = datetime.fromtimestamp(time.time() // 1800 * 1800, UTC).isoformat()
            ask(owner, "POST", f"/v1/facilities/{facility}/appointments/{id}/move", {"start": present_slot, "minutes": 30})
        for state in marks:
            if state == marks[-1] == "no_show" and owner.status()["protocol"] >= 4:
                hidden[id] = look(log, id)
            ask(owner, "POST", f"/v1/facilities/{facility}/appointments/{id}/state", {"state": state})
    ask(visitor, "POST", f"/v1/appointments/{book(12)}/move", {"start": "2100-01-04T13:00:00Z"})
    ask(visitor, "DELETE", f"/v1/appointments/{book(14)}")
    held = book(15, hold_seconds=3)
    until(30, "a lapse", lambda: look(log, held)["state"] == "lapsed")
    seen.update({id: look(log, id) for _, id in requests.values()})


def compare(log: Federation, when: str) -> None:
    changed = [(was["load"], name, value, now.get(name)) for id, was in seen.items() for now in [look(log, id)] for name, value in was.items() if now.get(name) != value]
    expect(f"P171: {len(seen)} appointments are as they were, {when}", not changed, changed)
    again = [key for key, (body, id) in requests.items() if ask(log.peers[1], "POST", "/v1/appointments", body, key)["appointment"]["id"] != id]
    expect(f"P100: each request key finds its appointment, {when}", not again, again)


def close_in_a_rush(log: Federation, facility: str) -> list[tuple[dict, str | None]]:
    """Closes the log while a gateway takes bookings, and is killed. Returns each booking and its result."""
    ask(log.peers[0], "PUT", f"/v1/facilities/{facility}", PLAN | {"doors": [str(door) for door in range(1, 201)]})
    draw_up(log, "closing", "--close")
    gateway, numbers, stop = log.peers[1], itertools.count(), threading.Event()

    def rush() -> Iterator[tuple[dict, str | None]]:
        while not stop.wait(0.05) and (nth := next(numbers)) < 2000:
            body = BOOKING | {"facility": facility, "start": f"2100-01-11T{6 + nth % 12:02}:00:00Z", "load": f"{facility}-{nth}"}
            status, answer = gateway.call("POST", "/v1/appointments", body, body["load"])
            yield body, answer.get("result") if status else None

    with ThreadPoolExecutor(12) as pool:
        callers = [pool.submit(list, rush()) for _ in range(12)]
        try:
            time.sleep(2)
            closing = threading.Timer(0.4, gateway.kill)
            closing.start()
            log.command("resolution", "submit", "closing", "--dir", "p0")
            closing.join()
            gateway.start()
            gateway.wait_until_well()
            time.sleep(1)
        finally:
            stop.set()
    return [booking for caller in callers for booking in caller.result()]


def check_the_rush(log: Federation, bookings: list[tuple[dict, str | None]]) -> None:
    def loads() -> Counter[str]:
        listed = ask(log.peers[1], "GET", "/v1/appointments?day=2100-01-11")["appointments"]
        return Counter(each["load"] for each in listed if each["facility"] == bookings[0][0]["facility"])

    kept, results = loads(), Counter(result for _, result in bookings)
    assert results["booked"] and results["denied"], results
    untrue = [(body["load"], result) for body, result in bookings if result not in (None, "unknown") and kept[body["load"]] != (result == "booked")]
    expect(f"P121: a restore has what was booked, and nothing that was denied, of {dict(results)}", not untrue, untrue)
    with ThreadPoolExecutor(24) as pool:
        list(pool.map(lambda booking: ask(log.peers[1], "POST", "/v1/appointments", booking[0], booking[0]["load"]), bookings))
    kept = loads()
    expect("P100: each is then booked once under its request key", kept == Counter(body["load"] for body, _ in bookings), kept.most_common(3))


def restore(old: Federation, name: str, base_port: int) -> Restored:
    rivals = [Restored(old, f"{name}{nth}", base_port + 20 * nth, 2 << nth) for nth in range(2)]
    expect("P170: no restore is signed before it is named", not any(rival.may_be_signed() for rival in rivals))
    for nth, rival in enumerate(rivals):
        draw_up(old, f"naming{nth}", "--successor", rival.dir / "genesis")
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda nth: old.attempt("resolution", "submit", f"naming{nth}", "--dir", f"p{nth}"), range(2)))
    restart(old)
    proof = old.dir.parent / "proof"
    proof.unlink(missing_ok=True)
    old.command("resolution", "prove", proof, "--dir", "p2")
    named = [rival for rival in rivals if rival.may_be_signed("--named-by", proof)]
    expect("P170: one of two racing successors is named", len(named) == 1, len(named))

    recover(old)
    late = Restored(old, f"{name}-late", base_port + 40, 8)
    expect("P170: a recovery of the closed log frees no restore from its naming", not late.may_be_signed() and not late.may_be_signed("--named-by", proof))
    expect("P170: nor does that log name another", old.attempt("resolution", "propose", "late", "--successor", late.dir / "genesis", "--dir", "p0").returncode)
    old.__exit__()
    return named[0]


def main(folder: str, stack: ExitStack) -> None:
    beside = os.environ.get("HARBORLINE_BESIDE")
    log = stack.enter_context(Federation(beside or sys.argv[1], f"{folder}/first", 4, 4, 23000, epoch_blocks=30))
    work(log, "F")
    if beside:
        log.replace_program(sys.argv[1])
        log.switch()
        compare(log, "after the switch")
    for nth in (1, 2):
        recover(log)
        compare(log, f"after recovery {nth}")
        work(log, f"G{nth}")
        bookings = close_in_a_rush(log, f"R{nth}")
        log = stack.enter_context(restore(log, f"next{nth}-", 23000 + 100 * nth))
        check_the_rush(log, bookings)
        compare(log, f"after restore {nth}")
        work(log, f"H{nth}")
    for id, before in hidden.items():
        ask(log.peers[0], "POST", f"/v1/facilities/{before['facility']}/appointments/{id}/state", {"state": before["state"]})
    lost = [(before, now) for id, before in hidden.items() for now in [look(log, id)] if any(now.get(name) != before.get(name) for name in ("arrived_at", "completed_at"))]
    expect(f"P172: the times that {len(hidden)} no-shows hid come back", not lost and all(before["arrived_at"] for before in hidden.values()), lost)


try:
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
        main(folder, stack)
except (AssertionError, RuntimeError, TimeoutError, KeyError, IndexError):
    traceback.print_exc()
    print("could not tell")
    sys.exit(1 if wrong else 2)
sys.exit(bool(wrong))
