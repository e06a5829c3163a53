"""Merges the histograms in `bench`'s timelines. Percentiles are taken only from the merged counts, never averaged."""

import collections
import json
from collections import Counter

WINDOW_SECONDS = 10
GATEWAYS = ("gateways_lost", "gateways_back")


def read_timeline(path):
    with open(path) as lines:
        return [json.loads(line) for line in lines]


def merge(histograms):
    """Each histogram is a list of waits in milliseconds, with their counts. So is the result."""
    merged = collections.defaultdict(int)
    for histogram in histograms:
        for wait, count in histogram:
            merged[wait] += count
    return list(merged.items())


def percentile(histogram, percent):
    """The least wait that `percent` of the waits were within, or 0 if there were none."""
    left = -(-sum(count for _, count in histogram) * percent // 100)
    for wait, count in sorted(histogram):
        left -= count
        if left <= 0:
            return wait
    return 0


def add_up(counts):
    total = Counter()
    for each in counts:
        total.update(each)
    return total


def stages(parts):
    """Merges the `stages_ms` of several seconds or machines, keeping the stages in their order."""
    histograms = collections.defaultdict(list)
    for part in parts:
        for name, histogram in part:
            histograms[name].append(histogram)
    return [(name, merge(each)) for name, each in histograms.items()]


def join(timelines, length=0):
    """One timeline from several that began together, at least `length` seconds long."""
    seconds = collections.defaultdict(list)
    for timeline in timelines:
        for second in timeline:
            seconds[second["second"]].append(second)
    return [
        {
            "committed": sum(part["committed"] for part in seconds[number]),
            "results": add_up(part["results"] for part in seconds[number]),
            **{name: sum(part.get(name, 0) for part in seconds[number]) for name in GATEWAYS},
            "bookings_ms": merge(part["bookings_ms"] for part in seconds[number]),
        }
        for number in range(max(length, max(seconds, default=0) + 1))
    ]


def figures(seconds):
    """A commit counts in the second of its receipt, and a wait in the second when its booking was due."""
    waits = [second["bookings_ms"] for second in seconds]
    whole, firsts = merge(waits), range(max(len(waits) - WINDOW_SECONDS, 0) + 1)
    return {
        "committed": sum(second["committed"] for second in seconds),
        "seconds": len(seconds),
        "results": add_up(second["results"] for second in seconds),
        **{name: sum(second.get(name, 0) for second in seconds) for name in GATEWAYS},
        "p50_ms": percentile(whole, 50),
        "p99_ms": percentile(whole, 99),
        "worst_10s_p99_ms": max(percentile(merge(waits[first : first + WINDOW_SECONDS]), 99) for first in firsts),
        "committed_by_second": [second["committed"] for second in seconds],
        "p99_ms_by_second": [round(percentile(each, 99)) for each in waits],
    }
