"""One machine's part in a run. The first host also sets the start, and gathers and prints the results.

A machine that fails or goes away is left out and named. The figures of the rest still come, but the run passes only
if that machine had no load to offer.
"""

import argparse
import concurrent.futures
import json
import re
import shlex
import shutil
import subprocess
import sys
import threading
import time

from . import Trouble, check, federation, harborline, last_words, latency, machine, meter, phases, summary, tails
from .exchange import Exchange

FIRST = 0
# How long `bench` may go on after the last operation is due.
DRAIN_SECONDS = 120
SEEDS_A_RUN = 100
# On all machines together. With 50,000 at once most were refused, and told to come back after up to a minute.
SET_UPS_AT_ONCE = 8000
LOAD_ENDED = "The load has ended."


def run(args):
    """Says whether this machine did its part and, on the first host, whether the whole run passed."""
    args.brokers, args.out = args.brokers or args.peers, args.out or args.dir
    for folder in args.dir, args.out:
        folder.mkdir(parents=True, exist_ok=True)
    exchange = Exchange(args.dir / "exchange", args.hosts, args.place, args.port, args.wait)
    try:
        return Run(args, exchange).take_part()
    except (Trouble, OSError) as trouble:
        print(f"fleet: {trouble}", file=sys.stderr)
        exchange.fail(str(trouble))
        # Those who are waiting for this machine hear why.
        time.sleep(2)
        return False


def is_freight(args: argparse.Namespace) -> bool:
    """With freight, the machine at place I runs the brokers that are I modulo the hosts, whose gateways it must have."""
    kinds = {phase.workload in phases.FREIGHT for phase in args.phases}
    if True not in kinds:
        return False
    if False in kinds:
        raise Trouble("one run takes freight or plain keys: give the other phases to a second command")
    if args.load_only:
        raise Trouble("a machine offers freight through its own gateways: leave out --load-only")
    if args.brokers < args.peers and args.brokers % len(args.hosts):
        raise Trouble("for freight, --brokers must be a multiple of the number of hosts, or at least --peers")
    return True


class Run:
    def __init__(self, args, exchange):
        self.args, self.exchange, self.is_first = args, exchange, args.place == FIRST
        self.spans = list(phases.spans(args.phases))
        self.began, self.troubles, self.blocks = time.time(), [], []
        self.recorder = machine.Recorder()
        # The lowest parts have the busiest brokers, and the first hosts the most peers.
        self.loaders = list(reversed(range(len(args.hosts))))[: args.load_only or args.loaders]
        self.loaders = [place for place in self.loaders if place not in args.no_load]
        if is_freight(args):
            self.loaders.reverse()
        self.part = f"{self.loaders.index(args.place)}/{len(self.loaders)}" if args.place in self.loaders else None
        self.workload_part, self.stride = self.part, len(self.loaders)
        if self.part and is_freight(args):
            self.part, self.stride = f"{args.place}/{len(args.hosts)}", len(args.hosts)

    def write_traces(self, first_seed: int) -> None:
        """Freight passes over the brokers whose gateways are on hosts that offer no load."""
        places = self.loaders if is_freight(self.args) else range(self.stride)
        brokers = [broker for broker in range(self.args.brokers) if broker % self.stride in places]
        lines = phases.trace(self.args.phases, len(brokers), self.workload_part, first_seed, self.args.facilities)
        self.ops = phases.write_traces(self.folder, lines, brokers.__getitem__)

    def bench(self, name, *flags):
        """The command that runs the trace of that name."""
        files = [word for kind in ("trace", "history") for word in (f"--{kind}", self.folder / f"{name}.{kind}")]
        words = harborline("bench", "--dir", self.args.dir / "federation", *files, "--part", self.part, *flags)
        return words + shlex.split(self.args.bench_flags)

    def barrier(self, name, places):
        """The machines among `places` that have come this far, and a time soon after the last did."""
        self.exchange.publish(name, True)
        if self.is_first:
            present = list(self.exchange.gather(places, name, self.troubles))
            self.exchange.publish(f"all_{name}", [present, time.time() + self.args.lead])
            self.say(f"{len(present)} of {len(self.args.hosts)} machines were {name.replace('_', ' ')} after {time.time() - self.began:.0f} s")
        return self.exchange.fetch(FIRST, f"all_{name}", self.args.wait)

    def set_up(self):
        """Makes this machine's facilities and trailers' runs. No load is due until every machine has."""
        began, log = time.time(), self.args.out / f"{self.name}.set-up.log"
        lines, at_once = (self.folder / "set-up.trace").read_bytes().splitlines(True), -(-SET_UPS_AT_ONCE // len(self.loaders))
        with open(log, "w") as output, open(self.folder / "set-up.history", "wb") as history:
            for first in range(0, len(lines), at_once):
                (self.folder / "some.trace").write_bytes(b"".join(lines[first : first + at_once]))
                if subprocess.run(self.bench("some"), stdout=output, stderr=output).returncode:
                    raise Trouble(f"bench failed: {last_words(log)}")
                history.write((self.folder / "some.history").read_bytes())
        self.recorder.finish("set-up", began, self.ops["set-up"])

    def follow_bench(self, bench, log):
        """Only freight is read back."""
        step, began = "load", self.start
        with open(log, "w", buffering=1) as output:
            for line in bench.stdout:
                output.write(line)
                if line.startswith(LOAD_ENDED):
                    self.recorder.finish(step, began, self.ops["load"])
                    step, began = "read-back", time.time()
        self.recorder.finish(step, began, self.ops["load"])

    def take_part(self):
        self.prepare()
        measured = self.offer_load()
        self.exchange.publish("measured", measured)
        if self.is_first:
            tallies = self.exchange.gather(self.present, "measured", self.troubles, DRAIN_SECONDS)
            self.exchange.publish("finished", list(tallies))
        finished = self.exchange.fetch(FIRST, "finished", DRAIN_SECONDS + self.args.wait)
        with concurrent.futures.ThreadPoolExecutor() as threads:
            checking = threads.submit(self.check, finished)
            if self.is_first:
                result = summary.of_run(self.args, self.start, tallies, self.blocks)
                self.report(result, summary.text(result))
            checking.result()
        if not self.is_first:
            self.exchange.linger("farewell", 2 * self.args.wait)
            return True
        return self.conclude(result, finished)

    def prepare(self):
        """Starts the peers, writes the traces meanwhile, sets up, and learns when the load starts."""
        args, exchange = self.args, self.exchange
        federation.start(args)
        if self.is_first:
            exchange.publish("number", len(list(args.dir.glob("run-*/"))) + 1)
        number = exchange.fetch(FIRST, "number")
        self.name, self.folder = f"run-{number}", args.dir / f"run-{number}"
        self.folder.mkdir()
        with concurrent.futures.ThreadPoolExecutor() as threads:
            writing = self.part and threads.submit(self.write_traces, args.seed + SEEDS_A_RUN * number)
            federation.await_ready(args.dir, args.wait)
            self.recorder.finish("founding", self.began, meter.shards_kept(args.dir / "federation"))
            if writing:
                writing.result()
        self.present, self.start = self.barrier("ready", range(len(args.hosts)))
        if is_freight(args):
            if self.part and self.ops["set-up"]:
                self.set_up()
            self.present, self.start = self.barrier("set_up", self.present)

    def offer_load(self):
        args, folder, peers = self.args, self.folder, self.args.dir / "federation"
        log, bench = args.out / f"{self.name}.bench.log", None
        if self.part:
            words = self.bench("load", "--timeline", folder / "timeline", "--start-at", self.start)
            bench = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
            logger = threading.Thread(target=self.follow_bench, args=(bench, log), daemon=True)
            logger.start()
        has_ended = threading.Event()
        follower = threading.Thread(target=meter.follow_log, args=(peers, self.blocks, has_ended), daemon=True)
        if self.is_first:
            follower.start()
        spent = meter.watch(peers, bench and bench.pid, self.start, self.spans)
        # Reading back may take long, or fail.
        (folder / "spent.json").write_text(json.dumps(spent))
        if bench:
            logger.join()
            if bench.wait():
                raise Trouble(f"bench failed: {last_words(log)}")
            phases.join_files(folder)
        has_ended.set()
        if self.is_first:
            follower.join(10)
        shutil.copy(args.dir / "dev.log", args.out / f"{self.name}.dev.log")

        timeline = latency.read_timeline(folder / "timeline") if bench else []
        staged = [second.pop("stages_ms", []) for second in timeline]
        has_race = bench and any(phase.workload.endswith("race") for phase in args.phases)
        return {
            "spent": spent,
            "machine": self.recorder.record(),
            "timeline": timeline,
            "stages": [latency.stages(staged[span.start : span.stop]) for span in self.spans],
            "racers": racers(folder, self.start) if has_race else [],
            "told": [line.strip() for line in open(log) if line.startswith(("The first", "The read-back"))] if bench else [],
        }

    def check(self, finished):
        place, sources = self.args.place, [place for place in finished if place in self.loaders]
        if place not in finished or not sources:
            raise Trouble("the first host went on without this one, or without any load")
        began = time.time()
        splits = [check.split(self.folder, self.exchange, self.part, len(finished))] if self.part else []
        replay = check.replay(self.folder, self.exchange, sources, finished.index(place), len(finished))
        self.recorder.finish("check", began, replay["counts"].get("committed", 0))
        self.exchange.publish("checked", {"splits": splits, "replay": replay, "machine": self.recorder.record()})
        self.exchange.publish("farewell", True)
        if replay["ok"]:
            for path in self.folder.glob("slice.*"):
                path.unlink()

    def conclude(self, result, finished):
        by_place = self.exchange.gather(finished, "checked", self.troubles)
        checked = by_place.values()
        steps = tails.of_steps({self.args.hosts[place]: each["machine"] for place, each in by_place.items()})
        # Only now does no machine need another.
        self.exchange.gather(finished, "farewell", [])
        splits = [split for each in checked for split in each["splits"]]
        verdict = check.conclude(self.folder, splits, [each["replay"] for each in checked])
        is_whole = set(self.loaders) <= set(finished) and len(checked) == len(finished)
        is_excused = not self.troubles or bool(self.args.loaders or self.args.no_load) and is_whole
        verdict |= {"troubles": self.troubles, "ok": verdict["ok"] and verdict["committed"] > 0 and is_excused}
        words = [*tails.step_lines(steps), summary.verdict_text(verdict), f"{self.name} took {time.time() - self.began:.0f} s"]
        self.report(result | {"steps": steps, "check": verdict}, "\n".join(words))
        return verdict["ok"]

    def report(self, result, words):
        (self.args.out / f"{self.name}.json").write_text(json.dumps(result))
        self.say(words)

    def say(self, words):
        print(words, flush=True)
        with open(self.args.out / f"{self.name}.txt", "a") as file:
            print(words, file=file)


def racers(folder, start):
    """Each entry in a race: when it was due in the run, its wait in milliseconds, and its result."""
    with open(folder / "trace", "rb") as trace:
        ids = {json.loads(line)["id"] for line in trace if b'"tag":"race"' in line}
    with open(folder / "history", "rb") as history:
        records = [json.loads(line) for line in history if (op := re.match(rb'{"id":(\d+)', line)) and int(op[1]) in ids]
    entry = lambda each: [round(each["due_us"] / 1e6 - start, 2), (each["end_us"] - each["due_us"]) / 1000, each["result"]]
    return list(map(entry, records))
