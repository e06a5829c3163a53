"""One trace of appointments, put together from streams of load, and what happened in each span of its time."""

import collections
import itertools
import json
import math
import os
import random
import signal
import subprocess
import time
from collections.abc import Callable, Iterator

from . import meter
from .census import Census, Spending
from .rig import Figures, Rig

# One gateway in this many makes the facilities. Setting up is then quick, and leaves the other gateways cold.
GATEWAYS_PER_OWNER = 16
SERVED = ("booked", "taken")


def percentiles(waits_ms: list[float]) -> Figures:
    """A percentile is None if there are no waits, or if it falls among those that never ended."""
    waits_ms = sorted(waits_ms) or [math.inf]
    picked = {f"p{percent}_ms": waits_ms[math.ceil(len(waits_ms) * percent / 100) - 1] for percent in (50, 99)}
    return {name: round(wait) if wait < math.inf else None for name, wait in picked.items()}


def waits(records: list[Figures]) -> Figures:
    """A request that was refused, or stayed unknown, waited for ever."""
    each = [(one["end_us"] - one["due_us"]) / 1000 if one["result"] in SERVED else math.inf for one in records]
    return percentiles(each) | {"results": collections.Counter(record["result"] for record in records)}


class Scene:
    """Times are in seconds from the start of the load."""

    def __init__(self, rig: Rig, seeds: Iterator[int]) -> None:
        self.rig, self.seeds, self.random = rig, seeds, random.Random(next(seeds))
        self.peers: list[Figures] = meter.listed(rig.federation)
        self.brokers = [int(peer["broker"].removeprefix("b")) for peer in self.peers if not peer["liar"]]
        self.owners = self.brokers[::-GATEWAYS_PER_OWNER]
        self.ops: list[Figures] = []
        self.events: list[tuple[float, Callable[[], object]]] = []
        self.censuses: dict[float, Census] = {}
        self.records: dict[int, Figures] = {}
        self.paused: list[int] = []
        self.driver = 0

    def offer(self, rate: float, start: float, end: float, brokers: list[int] | None = None) -> list[Figures]:
        """Adds appointments at facilities of their own, and returns them. They may be edited until the scene plays."""
        flags = ["--rate", rate, "--seconds", end - start, "--seed", next(self.seeds)]
        lines = subprocess.check_output(self.rig.driver("workload", "appointments", *flags)).splitlines()
        ops, brokers = [json.loads(line) for line in lines], brokers or self.brokers
        weights = list(itertools.accumulate(rank**-self.rig.args.skew for rank in range(len(brokers), 0, -1)))
        for op in ops:
            if op["op"] == "appoint":
                op["at_ms"] += round(start * 1000)
                op["broker"] = self.random.choices(brokers, cum_weights=weights)[0]
            else:
                op["broker"] = self.random.choice(self.owners)
        self.ops += ops
        return [op for op in ops if op["op"] == "appoint"]

    def at(self, second: float, act: Callable[[], object]) -> None:
        self.events.append((second, act))

    def count_at(self, *seconds: float) -> None:
        def count(second: float) -> None:
            self.at(second, lambda: self.censuses.update({second: Census(self.peers, self.driver, self.paused)}))

        for second in seconds:
            count(second)

    def pause(self, pids: list[int]) -> None:
        self.paused = pids
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)

    def resume(self) -> None:
        while self.paused:
            os.kill(self.paused.pop(), signal.SIGCONT)

    def play(self, on_end: Callable[[], None]) -> bool:
        """Calls `on_end` once every request has ended, and then says whether the history passed its check."""

        def follow_events(driver: int) -> None:
            self.driver, start = driver, time.monotonic()
            try:
                for second, act in sorted(self.events, key=lambda event: event[0]):
                    time.sleep(max(start + second - time.monotonic(), 0))
                    act()
            finally:
                self.resume()

        def read_history(_: int) -> None:
            with open(self.rig.history) as history:
                self.records = {each["id"]: each for each in map(json.loads, itertools.islice(history, len(self.ops)))}
            on_end()

        self.ops.sort(key=lambda op: (op["at_ms"], op["op"] == "appoint"))
        self.rig.trace.write_text("".join(json.dumps(op, separators=(",", ":")) + "\n" for op in self.ops))
        return bool(self.rig.bench(follow_events, read_history)["ok"])

    def due(self, ops: list[Figures], start: float = 0, end: float = math.inf) -> list[Figures]:
        """The records of those of `ops` that were due in a span."""
        return [self.records[op["id"]] for op in ops if start <= op["at_ms"] / 1000 < end]

    def booked_per_s(self, ops: list[Figures], start: float, end: float) -> float:
        """Counts the confirmations that arrived in a span, whenever their requests were due."""
        pairs = ((op, record) for op, record in zip(ops, self.due(ops)) if record["result"] == "booked")
        ends = (op["at_ms"] / 1e3 + (record["end_us"] - record["due_us"]) / 1e6 for op, record in pairs)
        return round(sum(start <= each < end for each in ends) / (end - start), 1)

    def spent(self, start: float, end: float) -> Spending:
        return Spending(self.censuses[start], self.censuses[end])
