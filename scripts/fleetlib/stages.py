"""Where writes' time went, from the growth of peers' metrics. docs/design/booking-path.md defines the stages.

A gateway times each call, including those that it refuses. The pause before a caller's next call is in no stage.
"""

import collections
import itertools
import math
import re
from collections.abc import Iterator, Mapping
from typing import Any

# Metrics' names without `harborline_`, each with its growth or its rate, summed over peers.
Counts = Mapping[str, float]
# Upper bounds in seconds, in order, each with the count of times that were within it.
Buckets = list[tuple[float, float]]

WRITE_STAGES = ("admission", "freshness", "reads", "commit", "retries")
BATCHER_STAGES = ("queued", "sealed", "notarized", "certified")
PERCENTS = (50, 90, 99)
# Writes by their rank, from the quickest at 0 to the slowest at 1.
GROUPS = {"typical": (0.4, 0.6), "slowest": (0.99, 1.0)}
METRIC = re.compile(r"(write_stage|batcher_stage|write_blame|gate_closings)_")
CLOSINGS = re.compile(r'gate_closings_total\{gate="(\w+)",signal="(\w+)"\}')


def labelled(counts: Counts, start: str) -> dict[float, float]:
    """The metrics whose last label's value follows `start`, by that value."""
    return {float(name[len(start) : -2]): count for name, count in counts.items() if name.startswith(start)}


def buckets_of(counts: Counts, family: str, stage: str) -> Buckets:
    return sorted(labelled(counts, f'{family}_seconds_bucket{{stage="{stage}",le="').items())


def percentile(buckets: Buckets, percent: int) -> float:
    """Takes a bucket's times to be spread evenly. The last bucket has no bound, and gives the bound before it."""
    rank = buckets[-1][1] * percent / 100
    for (low, below), (high, within) in itertools.pairwise([(0.0, 0.0), *buckets]):
        if within >= rank:
            return low if high == math.inf else low + (high - low) * (rank - below) / (within - below)
    raise ValueError("the histogram is empty")


def spreads(counts: Counts, family: str, stages: tuple[str, ...]) -> dict[str, dict[str, int]]:
    result = {}
    for stage in stages:
        if (buckets := buckets_of(counts, family, stage)) and buckets[-1][1] > 0:
            mean = counts.get(f'{family}_seconds_sum{{stage="{stage}"}}', 0) / buckets[-1][1]
            seconds = {"mean": mean} | {f"p{percent}": percentile(buckets, percent) for percent in PERCENTS}
            result[stage] = {name: round(1000 * each) for name, each in seconds.items()}
    return result


def blame(counts: Counts, first: float, last: float) -> dict[str, int]:
    """Each stage's mean among the writes between two ranks. A bucket that lies partly between them counts in part."""
    buckets, sums = buckets_of(counts, "write_stage", "whole"), dict.fromkeys(WRITE_STAGES, 0.0)
    first, last = first * buckets[-1][1], last * buckets[-1][1]
    for stage in WRITE_STAGES:
        by_bound = labelled(counts, f'write_blame_seconds_total{{stage="{stage}",whole="')
        for (_, below), (bound, within) in itertools.pairwise([(0.0, 0.0), *buckets]):
            if (inside := min(within, last) - max(below, first)) > 0:
                sums[stage] += by_bound.get(bound, 0) * inside / (within - below)
    sums["whole"] = sum(sums.values())
    return {stage: round(1000 * seconds / (last - first)) for stage, seconds in sums.items()}


def figures(counts: Counts, scale: float = 1) -> dict[str, Any] | None:
    """None if the program has no such metrics, as 0.2.0 has not. `scale` turns rates into counts."""
    counts = {name: count * scale for name, count in counts.items() if METRIC.match(name)}
    if not counts:
        return None
    closings: dict[str, dict[str, int]] = collections.defaultdict(dict)
    for name, count in counts.items():
        if match := CLOSINGS.fullmatch(name):
            closings[match[1]][match[2]] = round(count)
    writes = spreads(counts, "write_stage", (*WRITE_STAGES, "whole"))
    return {
        "writes": round(counts.get('write_stage_seconds_count{stage="whole"}', 0)),
        # No commit is as quick as the first bucket, so those calls were refused before one.
        "unsubmitted": round(buckets_of(counts, "write_stage", "commit")[0][1]) if writes else 0,
        "write_ms": writes,
        **{f"{group}_ms": blame(counts, *ranks) if writes else {} for group, ranks in GROUPS.items()},
        "batcher_ms": spreads(counts, "batcher_stage", BATCHER_STAGES),
        "gate_closings": dict(closings),
    }


def listing(values: Mapping[str, object]) -> str:
    return ", ".join(f"{name} {value}" for name, value in values.items()) or "none"


def closings_text(trace: dict[str, Any]) -> str:
    gates = trace["gate_closings"].items()
    return listing({f"{gate} by {signal}": count for gate, signals in gates for signal, count in signals.items() if count})


def lines(trace: dict[str, Any] | None) -> Iterator[str]:
    """The result of `figures`, for people."""
    if not trace:
        return
    for title, name in ("gateways", "write_ms"), ("batchers", "batcher_ms"):
        if trace[name]:
            stages = {stage: "/".join(map(str, spread.values())) for stage, spread in trace[name].items()}
            yield f"{title:10}mean/p50/p90/p99 ms: {listing(stages)}"
    if trace["writes"]:
        yield f"typical   mean ms in the middle fifth of {trace['writes']:,} writes: {listing(trace['typical_ms'])}"
        yield f"slowest   mean ms in the slowest 1%: {listing(trace['slowest_ms'])}"
    yield f"gates     closings: {closings_text(trace)}. {trace['unsubmitted']:,} writes ended before they were submitted"
