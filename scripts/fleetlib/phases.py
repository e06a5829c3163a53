"""A run's load: several workloads, one after another, in one trace."""

import dataclasses
import re
import subprocess

from . import Trouble, harborline

# These go through the gateways, which listen only on their own machines.
FREIGHT = {"appointments", "freight", "door-race", "pallet-race"}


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


def write_trace(path, phases, brokers, part, first_seed, renumber):
    """Each phase has a seed of its own, and so keys and ids of its own. `renumber` maps the workload's brokers to the federation's."""
    due, broker = re.compile(rb'(?<="at_ms":)\d+'), re.compile(rb'(?<="broker":)\d+')
    renumbered = lambda number: b"%d" % renumber(int(number[0]))
    with open(path, "wb") as trace:
        for seed, (phase, span) in enumerate(zip(phases, spans(phases)), first_seed):
            words = harborline(
                "workload", phase.workload, "--rate", phase.rate, "--seconds", phase.seconds,
                "--brokers", brokers, "--seed", seed, "--part", part, *phase.flags,
            )
            later = lambda at_ms: b"%d" % (int(at_ms[0]) + span.start * 1000)
            with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as workload:
                trace.writelines(broker.sub(renumbered, due.sub(later, line, 1), 1) for line in workload.stdout)
                if workload.wait():
                    raise Trouble(f"phase {phase.name}: {workload.stderr.readline().decode().strip()}")
