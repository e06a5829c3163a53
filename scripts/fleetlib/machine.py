"""How this machine and its processes spend their time, as Linux counts it."""

import bisect
import contextlib
import hashlib
import threading
import time
from collections.abc import Callable
from pathlib import Path

# Counters that only grow, and the time `at` which they were read.
Reading = dict[str, float]

STATES = ("user", "system", "stolen", "disk", "idle")
SECTOR_BYTES = 512
PROBE_BYTES = 1 << 20


def stalled_seconds(resource: str) -> float:
    """For how long some task has waited for the `resource`. It stays 0 if the kernel does not count that."""
    with contextlib.suppress(OSError):
        return int(Path(f"/proc/pressure/{resource}").read_text().split()[4].removeprefix("total=")) / 1e6
    return 0


def read() -> Reading:
    with open("/proc/stat") as stat:
        user, nice, system, idle, disk, irq, softirq, stolen = map(int, stat.readline().split()[1:9])
    links = (line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    disks = (path.with_name("stat").read_text().split() for path in Path("/sys/block").glob("*/device"))
    return {
        "at": time.time(),
        **dict(zip(STATES, (user + nice, system + irq + softirq, stolen, disk, idle))),
        "core_wait": stalled_seconds("cpu"),
        "disk_wait": stalled_seconds("io"),
        # A tunnel's bytes pass through two interfaces.
        "sent": max((int(link[9]) for link in links if link[0] != "lo"), default=0),
        "written": sum(int(each[6]) for each in disks) * SECTOR_BYTES,
    }


def between(first: Reading, last: Reading) -> dict[str, float]:
    """The STATES are shares of the cores' time, and the waits are shares of the time by the clock."""
    grown = {name: last[name] - first[name] for name in first}
    ticks, seconds = max(sum(grown[state] for state in STATES), 1), max(grown["at"], 1e-3)
    return {
        **{state: grown[state] / ticks for state in STATES},
        **{wait: grown[wait] / seconds for wait in ("core_wait", "disk_wait")},
        "sent_mbit_per_s": grown["sent"] * 8 / 1e6 / seconds,
        "written_mb_per_s": grown["written"] / 1e6 / seconds,
    }


def during(readings: list[Reading], start: float, end: float) -> dict[str, float]:
    """Goes by the readings nearest to those two times, and by two at least."""
    times: Callable[[Reading], float] = lambda reading: reading["at"]
    first, last = (bisect.bisect(readings, at - 0.5, key=times) for at in (start, end))
    first = max(min(first, len(readings) - 2), 0)
    return between(readings[first], readings[min(max(last, first + 1), len(readings) - 1)])


def busy(shares: dict[str, float]) -> float:
    return shares["user"] + shares["system"] + shares["stolen"]


def hashed_mb_per_s() -> int:
    """One core's speed at a fixed job, by which a slow machine can be told from a busy one."""
    data, seconds = bytes(PROBE_BYTES), []
    for _ in range(9):
        began = time.thread_time()
        hashlib.blake2b(data)
        seconds.append(time.thread_time() - began)
    return round(PROBE_BYTES / 1e6 / max(sorted(seconds)[4], 1e-6))


def queued_seconds(pid: int) -> dict[str, float]:
    """For how long each of a process's threads has been ready to run, and had no core."""
    threads = {}
    with contextlib.suppress(OSError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                threads[thread.name] = int((thread / "schedstat").read_text().split()[1]) / 1e9
    return threads


class Recorder:
    """Reads the machine once a second from now on, and notes when it finishes each step of a run."""

    def __init__(self) -> None:
        self.readings, self.speed = [read()], hashed_mb_per_s()
        self.steps: dict[str, dict[str, float]] = {}
        threading.Thread(target=self.follow, daemon=True).start()

    def follow(self) -> None:
        while True:
            time.sleep(1 - time.time() % 1)
            self.readings.append(read())

    def finish(self, step: str, began: float, work: float) -> None:
        self.steps[step] = {"began": began, "ended": time.time(), "work": work}

    def record(self) -> dict[str, object]:
        return {"readings": [*self.readings, read()], "speed": self.speed, "steps": self.steps}
