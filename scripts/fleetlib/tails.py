"""What machines did with their time, which of them finished last and why, and what the worst seconds were."""

import itertools
import math
import statistics
from collections.abc import Iterable, Iterator
from typing import Any

from . import latency, machine, stages

Figures = dict[str, Any]

# A run's steps, and what a machine's work in each is counted in.
STEPS = {"founding": "shards kept", "set-up": "places made", "load": "requests", "read-back": "requests", "check": "commits"}
NAMED = 3
# Two of the worst seconds are at least this far apart, or one stall would have them all.
APART_SECONDS = 5


def spread(values: Iterable[float]) -> list[float]:
    """The median, the value that 90% are within, and the largest."""
    ordered = sorted(values)
    return [round(ordered[math.ceil(len(ordered) * share) - 1], 3) for share in (0.5, 0.9, 1)]


def spreads(each: list[dict[str, float]]) -> dict[str, list[float]]:
    """The worst idleness is the least, so that figure counts down."""
    result = {name: spread(one[name] for one in each) for name in each[0]} if each else {}
    if "idle" in result:
        result["idle"] = [-value for value in spread(-one["idle"] for one in each)]
    return result


def of_step(step: str, records: dict[str, Figures]) -> Figures | None:
    """`records` has each host's `Recorder.record`. Times count from when the median machine began the step."""
    own = {host: record["steps"][step] for host, record in records.items() if step in record["steps"]}
    if not own:
        return None
    began = statistics.median(each["began"] for each in own.values())
    finished = spread(each["ended"] - began for each in own.values())

    def account(host: str) -> Figures:
        times, record = own[host], records[host]
        return {
            "began_s": round(times["began"] - began, 1),
            "ended_s": round(times["ended"] - began, 1),
            "work": times["work"],
            "speed": record["speed"],
            **machine.during(record["readings"], times["began"], times["ended"]),
        }

    accounts = {host: account(host) for host in own}
    return {
        "finished_s": finished,
        "until_90": spreads([machine.during(records[host]["readings"], began, began + finished[1]) for host in own]),
        "usual": {name: each[0] for name, each in spreads(list(accounts.values())).items()},
        "last": dict(sorted(accounts.items(), key=lambda pair: -pair[1]["ended_s"])[:NAMED]),
    }


def of_steps(records: dict[str, Figures]) -> Figures:
    return {step: figures for step in STEPS if (figures := of_step(step, records))}


def worst_seconds(p99s: list[float], span: range, start: float, tallies: dict[str, Figures], blocks: list[Figures]) -> list[Figures]:
    """What else happened while the requests of a phase's worst seconds waited. `tallies` are by host."""
    chosen: list[int] = []
    for second in sorted(span, key=lambda second: -p99s[second - span.start]):
        if len(chosen) < NAMED and p99s[second - span.start] and all(abs(second - other) >= APART_SECONDS for other in chosen):
            chosen.append(second)

    def of_second(second: int) -> Figures:
        p99, at = p99s[second - span.start], start + second
        until = at + 1 + min(p99 / 1000, APART_SECONDS)
        slow = {
            host: sum(count for part in tally["timeline"] if part["second"] == second for wait, count in part["bookings_ms"] if round(wait) >= p99)
            for host, tally in tallies.items()
        }
        shares = {host: machine.during(tally["machine"]["readings"], at, until) for host, tally in tallies.items()}
        busiest, most = max(shares, key=lambda host: machine.busy(shares[host])), max(slow, key=slow.__getitem__)
        pairs = [(a, b) for a, b in itertools.pairwise(blocks) if a["seen"] <= until * 1000 + 500 and at * 1000 <= b["seen"]]
        return {
            "second": second - span.start,
            "p99_ms": p99,
            "slow_requests": sum(slow.values()),
            "slow_machines": sum(count > 0 for count in slow.values()),
            "most_slow": [most, slow[most]],
            "block_gap_ms": max((b["time"] - a["time"] for a, b in pairs), default=None),
            "heights": [pairs[0][0]["height"], pairs[-1][1]["height"]] if pairs else [],
            "busy": spread(map(machine.busy, shares.values())),
            "busiest": [busiest, shares[busiest]],
        }

    return [of_second(second) for second in chosen]


def windows(machines: list[list[Figures]], seconds: list[Figures]) -> list[Figures]:
    """A phase from each of the meter's samples to the next. `seconds` is the joined timeline of the whole run."""

    def of_window(parts: tuple[Figures, ...]) -> Figures:
        (first, stop), counts = parts[0]["seconds"], latency.add_up(part["counts"] for part in parts)
        waits = latency.figures(seconds[first:stop])
        return {
            "seconds": [first, stop],
            **{name: waits[name] for name in ("committed", "results", "p50_ms", "p99_ms", *latency.GATEWAYS)},
            "trace": stages.figures(counts),
            "machines": spreads([part["machine"] for part in parts]),
            "counts": {name: count for name, count in counts.items() if count and not stages.METRIC.match(name)},
        }

    return [of_window(parts) for parts in zip(*machines)]


def shown(name: str, *values: float) -> str:
    if name in (*machine.STATES, "core_wait", "disk_wait"):
        return "/".join(f"{100 * value:.0f}" for value in values) + "%"
    return "/".join(f"{value:,.0f}" if value >= 100 else f"{value:.2g}" for value in values)


def spreads_text(figures: dict[str, list[float]]) -> str:
    return stages.listing({name: shown(name, *values) for name, values in figures.items()})


def account_text(account: dict[str, float], unit: str) -> str:
    shares = {name: shown(name, account[name]) for name in ("user", "system", "stolen", "disk", "core_wait")}
    times = f"from {account['began_s']:.0f} to {account['ended_s']:.0f} s"
    return f"{times}, {account['work']:,.0f} {unit}, speed {account['speed']:.0f}, {stages.listing(shares)}"


def step_lines(steps: Figures) -> Iterator[str]:
    for step, figures in steps.items():
        yield f"== {step}: half/90%/all of the machines had finished after {'/'.join(f'{each:.1f}' for each in figures['finished_s'])} s"
        yield f"machines  until 90% had, median/90%/worst: {spreads_text(figures['until_90'])}"
        yield f"usual     {account_text(figures['usual'], STEPS[step])}"
        for host, account in figures["last"].items():
            yield f"last      {host}: {account_text(account, STEPS[step])}"
