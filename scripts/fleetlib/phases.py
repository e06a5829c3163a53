"""A run's load: several workloads, one after another, in one trace."""

import contextlib
import dataclasses
import heapq
import itertools
import re
import shutil
import subprocess
from collections.abc import Iterator

from . import Trouble, harborline

# These go through the gateways, which listen only on their own machines.
FREIGHT = {"appointments", "freight", "door-race", "pallet-race"}
# `workload appointments` has a facility for each this many requests.
REQUESTS_A_FACILITY = 50
DUE, BROKER = re.compile(rb'(?<="at_ms":)\d+'), re.compile(rb'(?<="broker":)\d+')
SET_UP = re.compile(rb'"op":"(facility|run)"')
# A run's traces, in the order in which they are offered.
PARTS = ("set-up", "load")


@dataclasses.dataclass
class Phase:
    name: str
    rate: float
    seconds: int
    workload: str
    flags: list


def parse(text):
    rate, seconds, *rest = text.split(":")
    if len(rest) > 2 or int(seconds) < 1:
        raise ValueError(text)
    flags = [f"--{flag}" for flags in rest[1:] for flag in flags.split(",")]
    return Phase(text, float(rate), int(seconds), rest[0] if rest else "bookings", flags)


def spans(phases):
    """The seconds of the run that each phase takes."""
    first = 0
    for phase in phases:
        yield range(first, first + phase.seconds)
        first += phase.seconds


def workload(phase, brokers, part, seed):
    """Yields each line with the millisecond at which it is due."""
    words = harborline(
        "workload", phase.workload, "--rate", phase.rate, "--seconds", phase.seconds,
        "--brokers", brokers, "--seed", seed, "--part", part, *phase.flags,
    )
    with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        yield from ((int(DUE.search(line)[0]), line) for line in process.stdout)
        if process.wait():
            raise Trouble(f"phase {phase.name}: {process.stderr.readline().decode().strip()}")


def trace(phases, brokers, part, first_seed, facilities=None):
    """Each phase has a seed of its own, and so keys and ids of its own, unless all share that many `facilities`."""
    if facilities:
        yield from at_the_same_facilities(phases, brokers, part, first_seed, facilities)
        return
    for seed, (phase, span) in enumerate(zip(phases, spans(phases)), first_seed):
        yield from ((due + span.start * 1000, line) for due, line in workload(phase, brokers, part, seed))


def with_races(
    lines: Iterator[tuple[int, bytes]], every: int, seconds: int, brokers: int, part: str, seed: int
) -> Iterator[tuple[int, bytes]]:
    """Adds a race of 500 for one facility's doors, in the middle of `every` so many seconds."""
    races = Phase("the races", 0, seconds, "door-race", [f"--period-ms={1000 * every}"])
    return heapq.merge(lines, workload(races, brokers, part, seed), key=lambda line: line[0])


def at_the_same_facilities(phases, brokers, part, seed, facilities):
    """Plays one workload, which has a request in each millisecond on average, at each phase's speed in turn."""
    if any(phase.workload != "appointments" or phase.flags for phase in phases):
        raise Trouble("with --facilities, every phase must be RATE:SECONDS:appointments")
    ends = list(itertools.accumulate(phase.rate * phase.seconds for phase in phases))
    seconds = max(facilities * REQUESTS_A_FACILITY, ends[-1]) / 1000
    ahead = list(zip(phases, spans(phases), ends))
    with contextlib.closing(workload(Phase(phases[0].name, 1000, seconds, "appointments", []), brokers, part, seed)) as lines:
        for due, line in lines:
            while ahead and due >= ahead[0][2]:
                del ahead[0]
            if not ahead:
                return
            phase, span, end = ahead[0]
            yield int(1000 * (span.stop - (end - due) / phase.rate)), line


def write_traces(folder, lines, renumber):
    """Returns how many operations each of the PARTS has. `renumber` maps the workload's brokers to the federation's."""
    counts, renumbered = dict.fromkeys(PARTS, 0), lambda number: b"%d" % renumber(int(number[0]))
    with contextlib.ExitStack() as stack:
        files = {part: stack.enter_context(open(folder / f"{part}.trace", "wb")) for part in PARTS}
        for due, line in lines:
            part = "set-up" if SET_UP.search(line) else "load"
            files[part].write(BROKER.sub(renumbered, DUE.sub(b"%d" % due, line, 1), 1))
            counts[part] += 1
    return counts


def join_files(folder):
    """Makes one trace and one history of those of the PARTS, for `check`."""
    for kind in "trace", "history":
        with open(folder / kind, "wb") as whole:
            for path in (folder / f"{part}.{kind}" for part in PARTS):
                with contextlib.suppress(FileNotFoundError), open(path, "rb") as part:
                    shutil.copyfileobj(part, whole)
                path.unlink(missing_ok=True)
