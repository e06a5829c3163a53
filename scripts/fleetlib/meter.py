"""What this machine's peers and load spend, and what the log does meanwhile, read from the outside."""

import collections
import concurrent.futures
import dataclasses
import http.client
import itertools
import json
import os
import time

from . import machine, stages

# The pool changes with each epoch, so a peer's role is looked at this often.
SAMPLE_SECONDS = 10
ASK_SECONDS = 3
TICKS_A_SECOND = os.sysconf("SC_CLK_TCK")


def ask(peer, path):
    """None if the peer gives no answer in time."""
    link = http.client.HTTPConnection(peer["http"].removeprefix("http://"), timeout=ASK_SECONDS)
    try:
        link.request("GET", path, headers={"Host": "localhost", "Authorization": "Bearer " + peer["token"]})
        answer = link.getresponse()
        text = answer.read().decode()
        # While the log is stuck, health comes with status 503 and all of its figures. Other answers of 503 have only an error.
        return text if answer.status == 200 or (answer.status == 503 and '"in_pool"' in text) else None
    except (OSError, http.client.HTTPException):
        return None
    finally:
        link.close()


def usage(pid):
    """A process's CPU seconds, its resident megabytes and the kernel's part of those seconds, or None if it is gone."""
    try:
        with open(f"/proc/{pid}/stat") as stat:
            fields = stat.read().rpartition(")")[2].split()
    except OSError:
        return None
    user, system = (int(ticks) / TICKS_A_SECOND for ticks in fields[11:13])
    return user + system, int(fields[21]) * os.sysconf("SC_PAGE_SIZE") / 1e6, system


def listed(folder):
    return json.loads((folder / "peers.json").read_text())


@dataclasses.dataclass
class Reading:
    """One peer at one moment. `metrics` has its CPU time too."""

    at: float
    metrics: dict
    resident_mb: float
    in_pool: bool
    lies: bool
    shards: int
    system_seconds: float
    # By thread, since threads come and go.
    queued_seconds: dict

    def role(self):
        """Its costliest. Members keep shards too, and every peer is a gateway."""
        return "liars" if self.lies else "members" if self.in_pool else "keepers" if self.shards else "gateways"

    def counted_since(self, old):
        is_counter = lambda name: "_total" in name or stages.METRIC.match(name)
        return {name: count - old.metrics.get(name, 0) for name, count in self.metrics.items() if is_counter(name)}

    def time_since(self, old):
        """Seconds of its threads, and megabits."""
        grown = lambda name: self.metrics.get(name, 0) - old.metrics.get(name, 0)
        system = self.system_seconds - old.system_seconds
        return {
            "seconds": self.at - old.at,
            "user_cores": grown("cpu_seconds_total") - system,
            "system_cores": system,
            "threads_without_a_core": sum(each - old.queued_seconds.get(name, 0) for name, each in self.queued_seconds.items()),
            "threads_writing_the_wal": grown("journal_seconds_total"),
            "sent_mbit_per_s": (grown("sent_bytes_total") + grown("client_sent_bytes_total")) * 8 / 1e6,
        }


def read(peer):
    text, at, used, health = ask(peer, "/metrics"), time.time(), usage(peer["pid"]), ask(peer, "/v1/health")
    if not (text and health and used):
        return None
    pairs = (line.rsplit(None, 1) for line in text.splitlines() if line and not line.startswith("#"))
    metrics = {name.removeprefix("harborline_"): float(value) for name, value in pairs}
    health, metrics["cpu_seconds_total"] = json.loads(health), used[0]
    queued = machine.queued_seconds(peer["pid"])
    return Reading(at, metrics, used[1], health["in_pool"], peer["liar"], len(health["shards"]), used[2], queued)


def shards_kept(folder):
    with concurrent.futures.ThreadPoolExecutor(8) as threads:
        healths = threads.map(lambda peer: ask(peer, "/v1/health"), listed(folder))
    return sum(len(json.loads(health)["shards"]) for health in healths if health)


def counters(folder):
    readings, sums = [reading for reading in map(read, listed(folder)) if reading], collections.Counter()
    for reading in readings:
        sums.update(reading.metrics)
    resident = [reading.resident_mb for reading in readings]
    return {
        **sums, "resident_mb": sum(resident), "resident_mb_max": max(resident, default=0),
        "peers": len(readings), "blocks_total": sums["height"] / max(len(readings), 1),
    }


class Sample:
    """The whole machine at one moment."""

    def __init__(self, second, folder, load_pid, before=None):
        self.second, self.machine = second, machine.read()
        with open("/proc/meminfo") as memory:
            self.free_mb = next(int(line.split()[1]) for line in memory if line.startswith("MemAvailable")) / 1000
        self.load_cpu_seconds, self.load_mb, _ = usage(load_pid) or (0, 0, 0)
        peers = listed(folder)
        with concurrent.futures.ThreadPoolExecutor(8) as threads:
            readings = dict(zip((peer["name"] for peer in peers), threads.map(read, peers)))
        self.silent = [name for name, reading in readings.items() if not reading]
        # What a silent peer spends is counted when it next answers.
        self.peers = (before.peers if before else {}) | {name: each for name, each in readings.items() if each}


def watch(folder, load_pid, start, spans):
    """Returns, when the last phase ends, what was spent in each."""

    def sample(second, before):
        time.sleep(max(start + second - time.time(), 0))
        return Sample(second, folder, load_pid, before)

    samples, spent = [sample(0, None)], []
    for span in spans:
        del samples[:-1]
        for second in [*span[SAMPLE_SECONDS::SAMPLE_SECONDS], span.stop]:
            samples.append(sample(second, samples[-1]))
        spent.append(spending(samples))
    return spent


def spending(samples):
    first, last = samples[0], samples[-1]
    totals = {"members": collections.Counter(), "others": collections.Counter()}
    members, times = collections.defaultdict(collections.Counter), collections.defaultdict(collections.Counter)
    windows = []
    for before, after in itertools.pairwise(samples):
        counts = collections.Counter()
        windows.append({"seconds": [before.second, after.second], "counts": counts, "machine": machine.between(before.machine, after.machine)})
        for name in before.peers:
            old, new = before.peers[name], after.peers[name]
            spent = new.counted_since(old)
            counts.update(spent, **{f"{new.role()}_cpu_seconds": spent["cpu_seconds_total"]})
            if old.role() == new.role():
                times[name, new.role()].update(new.time_since(old))
            totals["members" if old.in_pool or new.in_pool else "others"].update(spent)
            if old.in_pool and new.in_pool and not new.lies:
                members[name].update({key: count for key, count in spent.items() if "bytes" in key}, seconds=new.at - old.at)
    alive = [reading for name, reading in last.peers.items() if name not in last.silent]
    return {
        "totals": totals,
        "members": members,
        "load_cpu_seconds": last.load_cpu_seconds - first.load_cpu_seconds,
        "windows": windows,
        "times": [[role, each] for (_, role), each in times.items() if each["seconds"]],
        "machine": machine.between(first.machine, last.machine),
        "members_here": sum(reading.in_pool for reading in alive),
        "resident_mb": {
            "members": [reading.resident_mb for reading in alive if reading.in_pool],
            "others": [reading.resident_mb for reading in alive if not reading.in_pool],
            "load": [max(sample.load_mb for sample in samples)] if last.load_cpu_seconds else [],
        },
        "peers_mb": [sum(reading.resident_mb for reading in sample.peers.values()) for sample in (first, last)],
        "free_mb": min(sample.free_mb for sample in samples),
        "silent": last.silent,
    }


def follow_log(folder, blocks, has_ended):
    """Adds each new block to `blocks`, as the honest peers here have it. Each is asked in turn.

    A leader may date its block ahead, so this also notes when each was first seen.
    """
    height = None
    for peer in itertools.cycle(peer for peer in listed(folder) if not peer["liar"]):
        is_last = has_ended.wait(0.5)
        tip = json.loads(ask(peer, "/v1/status") or "{}").get("height")
        height, seen = height or tip, {"seen": time.time() * 1000}
        while tip and height <= tip and (block := ask(peer, f"/v1/blocks/{height}")):
            block = json.loads(block)
            blocks.append({field: block[field] for field in ("height", "epoch", "round", "time", "transactions")} | seen)
            height += 1
        if is_last:
            return
