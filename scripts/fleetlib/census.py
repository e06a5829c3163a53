"""Every peer's counters at one moment, and what each role spent between two such moments."""

import collections
import concurrent.futures
import contextlib
import os
import time
from collections.abc import Collection
from pathlib import Path

from . import meter, stages
from .rig import Figures

ASKED_AT_ONCE = 64


def own_megabytes(pid: int) -> float:
    """Resident memory without the program's pages, which all peers share."""
    resident, shared = map(int, Path(f"/proc/{pid}/statm").read_text().split()[1:3])
    return (resident - shared) * os.sysconf("SC_PAGE_SIZE") / 1e6


def disk_megabytes(peer: Figures) -> float:
    blocks = 0
    for folder, _, files in os.walk(peer["data"]):
        for name in files:
            with contextlib.suppress(FileNotFoundError):
                blocks += os.stat(f"{folder}/{name}").st_blocks
    return blocks * 512 / 1e6


class Census:
    """Keyed by process id. CPU and memory come from the kernel, so they include peers that are too busy to answer."""

    def __init__(self, peers: list[Figures], driver: int, paused: Collection[int] = ()) -> None:
        self.at = time.time()
        self.driver_seconds: float = (meter.usage(driver) or (0, 0))[0]
        self.cpu_seconds = {peer["pid"]: used[0] for peer in peers if (used := meter.usage(peer["pid"]))}
        self.megabytes = {pid: own_megabytes(pid) for pid in self.cpu_seconds}
        self.dead = len(peers) - len(self.cpu_seconds)
        awake = [peer for peer in peers if peer["pid"] not in paused]
        with concurrent.futures.ThreadPoolExecutor(ASKED_AT_ONCE) as threads:
            self.readings = {peer["pid"]: each for peer, each in zip(awake, threads.map(meter.read, awake)) if each}

    def members(self) -> list[int]:
        return [pid for pid, reading in self.readings.items() if reading.in_pool]


class Spending:
    def __init__(self, before: Census, after: Census) -> None:
        self.before, self.after, self.seconds = before, after, after.at - before.at
        # Asking thousands of peers takes a while, so each peer's rates are over its own two readings.
        pairs = [(before.readings[pid], new) for pid, new in after.readings.items() if pid in before.readings]
        self.unheard = len(after.cpu_seconds) - len(pairs)
        self.rates: dict[str, float] = {}
        for old, new in pairs:
            for name, count in new.metrics.items():
                self.rates[name] = self.rates.get(name, 0) + (count - old.metrics.get(name, 0)) / (new.at - old.at)
        self.blocks_per_s = self.rates.get("height", 0) / max(len(pairs), 1)
        self.cores = {pid: (used - before.cpu_seconds[pid]) / self.seconds for pid, used in after.cpu_seconds.items()}

    def role(self, pid: int) -> str:
        """A peer's costliest role. Members keep shards too, and every peer is a gateway."""
        readings = [census.readings[pid] for census in (self.before, self.after) if pid in census.readings]
        for role, field in ("liars", "lies"), ("members", "in_pool"), ("keepers", "shards"):
            if any(getattr(reading, field) for reading in readings):
                return role
        return "gateways" if readings else "unheard"

    def by_role(self) -> Figures:
        roles = collections.defaultdict(list)
        for pid in self.cores:
            roles[self.role(pid)].append(pid)
        return {role: self.of_peers(pids) for role, pids in sorted(roles.items())}

    def of_peers(self, pids: list[int]) -> Figures:
        cores, megabytes = [self.cores[pid] for pid in pids], [self.after.megabytes[pid] for pid in pids]
        links = [self.after.readings[pid].metrics["connections"] for pid in pids if pid in self.after.readings]
        return {
            "peers": len(pids),
            "cores": round(sum(cores), 2),
            "cores_max": round(max(cores), 3),
            "cpu_ms_per_peer_and_block": ratio(1000 * sum(cores) / len(pids), self.blocks_per_s),
            "links_mean": ratio(sum(links), len(links)),
            "links_max": max(links, default=None),
            "mb_mean": ratio(sum(megabytes), len(pids)),
            "mb_max": round(max(megabytes)),
        }

    def totals(self) -> Figures:
        return {
            "blocks_per_s": round(self.blocks_per_s, 2),
            "cores": round(sum(self.cores.values()), 2),
            "driver_cores": ratio(self.after.driver_seconds - self.before.driver_seconds, self.seconds),
            "mb": round(sum(self.after.megabytes.values())),
            "unheard_peers": self.unheard,
            "dead_peers": self.after.dead,
            "trace": self.trace(),
        }

    def trace(self) -> Figures | None:
        return stages.figures(self.rates, self.seconds)

    def traffic(self, per_s: float = 1) -> Figures:
        """For each of something that happens `per_s` times a second. None if the program has no such counter."""
        names = [whose + what for whose in ("", "client_") for what in ("handshakes", "sent_messages", "sent_bytes")]
        return {name: ratio(self.rates.get(f"{name}_total"), per_s) for name in names}

    def by_kind(self, per_s: float = 1) -> Figures:
        """The messages and the bytes that peers sent, likewise."""
        kinds = [name.split('"')[1] for name, rate in self.rates.items() if name.startswith("offered_bytes") and rate]
        return {
            what: {kind: ratio(self.rates[f'offered_{what}_total{{kind="{kind}"}}'], per_s) for kind in kinds}
            for what in ("messages", "bytes")
        }

    def each(self, per_s: float) -> Figures:
        return {"cpu_ms": ratio(1000 * sum(self.cores.values()), per_s)} | self.traffic(per_s) | self.by_kind(per_s)


def ratio(part: float | None, whole: float | None) -> float | None:
    return round(part / whole, 2) if part is not None and whole else None
