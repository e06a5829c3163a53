"""One machine's part in a run. The first host also sets the start, and gathers and prints the results.

A machine that fails or goes away is left out and named. The figures of the rest still come, but the run passes only
if that machine had no load to offer and no slice to check.
"""

import collections
import concurrent.futures
import itertools
import json
import math
import re
import shlex
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Iterable
from typing import Any

from . import Trouble, check, drivers, federation, harborline, last_words, latency, machine, meter, outages, phases, summary, tails
from .exchange import Exchange

# How long `bench` may go on after the last operation is due.
DRAIN_SECONDS = 120
# `bench` gives up by itself once no read works, and a dead machine is noticed by its socket.
READ_BACK_SECONDS = 1200
# How long after the load a newcomer that does not serve yet is waited for.
NEWCOMER_SECONDS = 30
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


class Run:
    def __init__(self, args, exchange):
        self.args, self.exchange, self.is_first = args, exchange, args.place == args.first
        self.spans, self.is_freight = list(phases.spans(args.phases)), drivers.is_freight(args)
        self.began, self.troubles, self.blocks = time.time(), [], []
        self.recorder = machine.Recorder()
        # The first host watches the gateways of the machines that may be switched off.
        self.watched: dict[str, list[drivers.Peer]] = {}
        # Once all machines are ready, each group has only its driver left.
        self.groups, self.part, self.elsewhere, self.bench_process = drivers.groups(args), None, [], None
        self.own = next((number for number, group in enumerate(self.groups) if args.place in group), None)
        if self.own is not None:
            stride = drivers.stride(args)
            self.part = f"{args.place % stride}/{stride}" if self.is_freight else f"{self.own}/{len(self.groups)}"
        self.parts = len(self.groups)

    def loaders(self) -> list[int]:
        return [place for group in self.groups for place in group]

    def write_traces(self, first_seed: int) -> None:
        """Freight passes over the brokers whose gateways are all on hosts that offer no load."""
        args, brokers, part = self.args, list(range(self.args.brokers)), f"{self.own}/{self.parts}"
        if self.is_freight:
            stride = drivers.stride(args)
            driven = {place % stride for place in self.loaders()}
            brokers = [broker for broker in brokers if broker % stride in driven]
        lines = phases.trace(args.phases, len(brokers), part, first_seed, args.facilities)
        if args.race_every:
            lines = phases.with_races(lines, args.race_every, self.spans[-1].stop, len(brokers), part, first_seed + SEEDS_A_RUN - 1)
        self.ops = phases.write_traces(self.folder, lines, brokers.__getitem__)

    def bench(self, name, *flags):
        """The command that runs the trace of that name."""
        files = [word for kind in ("trace", "history") for word in (f"--{kind}", self.folder / f"{name}.{kind}")]
        peers = drivers.list_gateways(self.args, self.folder / "gateways", self.elsewhere) if self.elsewhere else self.args.dir / "federation"
        return harborline("bench", "--dir", peers, *files, "--part", self.part, *flags) + shlex.split(self.args.bench_flags)

    def gather(self, places: Iterable[int], name: str, extra_seconds: float = 0, late_max: float = math.inf) -> dict[int, Any]:
        """Waits long only for a machine without which some of the load would have no driver, or while over `late_max` are late."""
        can_spare = lambda given, late: len(late) <= late_max and all(given & set(each) or not late & set(each) for each in self.groups)
        return self.exchange.gather(places, name, self.troubles, extra_seconds, can_spare, self.args.grace)

    def barrier(self, name: str, places: Iterable[int], late_max: float = math.inf, **news: object) -> None:
        """Learns which machines among `places` have come this far, which of those offer load, and a time soon after the last came."""
        now, readings = time.time(), self.recorder.readings
        self.exchange.publish(name, news | {"stolen": machine.during([*readings, machine.read()], now - 30, now)["stolen"]})
        if self.is_first:
            came = self.gather(places, name, late_max=late_max)
            loaders = drivers.choose(self.groups, {place: each["stolen"] for place, each in came.items()})
            self.exchange.publish(f"all_{name}", [list(came), loaders, time.time() + self.args.lead])
            self.say(f"{len(came)} of {len(self.args.hosts)} machines were {name.replace('_', ' ')} after {time.time() - self.began:.0f} s")
        self.settle(*self.exchange.fetch(self.args.first, f"all_{name}", self.args.wait))

    def settle(self, present: list[int], loaders: list[int], start: float) -> None:
        if self.args.place not in present:
            raise Trouble("the first host went on without this one, whose peers still run")
        self.present, self.groups, self.start = present, [[place] for place in loaders], start
        self.part = self.part if self.args.place in loaders else None

    def set_up(self):
        """Makes this machine's facilities and trailers' runs. No load is due until every machine has."""
        began, log = time.time(), self.args.out / f"{self.name}.set-up.log"
        lines, at_once = (self.folder / "set-up.trace").read_bytes().splitlines(True), -(-SET_UPS_AT_ONCE // self.parts)
        with open(log, "w") as output, open(self.folder / "set-up.history", "wb") as history:
            for first in range(0, len(lines), at_once):
                (self.folder / "some.trace").write_bytes(b"".join(lines[first : first + at_once]))
                if subprocess.run(self.bench("some"), stdout=output, stderr=output).returncode:
                    raise Trouble(f"bench failed: {last_words(log)}")
                history.write((self.folder / "some.history").read_bytes())
        self.recorder.finish("set-up", began, self.ops["set-up"])

    def follow_bench(self, bench, log, has_ended):
        """Only freight is read back."""
        step, began = "load", self.start
        with open(log, "w", buffering=1) as output:
            for line in bench.stdout:
                output.write(line)
                if line.startswith(LOAD_ENDED):
                    self.recorder.finish(step, began, self.ops["load"])
                    step, began = "read-back", time.time()
                    has_ended.set()
        self.recorder.finish(step, began, self.ops["load"])
        bench.wait()
        has_ended.set()

    def take_part(self):
        """The summary comes before the read-back has ended, so that no trouble there can lose it."""
        self.exchange.publish("measured", self.resume() if self.args.again else self.measure())
        if self.is_first:
            tallies = self.gather(self.present, "measured", DRAIN_SECONDS)
            result = summary.of_run(self.args, self.start, tallies, self.blocks)
            result["outages"] = [outage for tally in tallies.values() for outage in tally["outages"]]
            self.report(result, "\n".join([*outages.lines(result["outages"]), summary.text(result)]))
        self.exchange.publish("read_back", self.await_read_back())
        if self.is_first:
            told = self.gather(tallies, "read_back", READ_BACK_SECONDS)
            self.exchange.publish("finished", list(told))
        finished = self.exchange.fetch(self.args.first, "finished", DRAIN_SECONDS + READ_BACK_SECONDS + 2 * self.args.wait)
        self.check(finished)
        if not self.is_first:
            self.exchange.linger("farewell", 2 * self.args.wait)
            return True
        return self.conclude(result, finished, [line for lines in told.values() for line in lines])

    def enter(self, number: int) -> None:
        self.name, self.folder = f"run-{number}", self.args.dir / f"run-{number}"
        self.log = self.args.out / f"{self.name}.bench.log"

    def measure(self) -> dict[str, Any]:
        self.prepare()
        measured = self.offer_load()
        state = {"settled": [self.present, self.loaders(), self.start], "blocks": self.blocks, "measured": measured}
        (self.folder / "measured.json").write_text(json.dumps(state))
        return measured

    def resume(self) -> dict[str, Any]:
        """Takes up the files of an earlier run, whose load and read-back have ended here."""
        self.enter(self.args.again)
        state = json.loads((self.folder / "measured.json").read_text())
        self.settle(*state["settled"])
        self.blocks = state["blocks"]
        return state["measured"]

    def prepare(self):
        """Starts the peers, writes the traces meanwhile, sets up, and learns when the load starts."""
        args, exchange = self.args, self.exchange
        federation.start(args, drivers.gateway_port(args))
        if self.is_first:
            exchange.publish("number", len(list(args.dir.glob("run-*/"))) + 1)
        number = exchange.fetch(args.first, "number")
        self.enter(number)
        self.folder.mkdir()
        with concurrent.futures.ThreadPoolExecutor() as threads:
            writing = self.part and threads.submit(self.write_traces, args.seed + SEEDS_A_RUN * number)
            federation.await_ready(args.dir, args.wait)
            self.recorder.finish("founding", self.began, meter.shards_kept(args.dir / "federation"))
            if writing:
                writing.result()
        exchange.publish("gateways", drivers.open_gateways(args))
        self.barrier("ready", range(len(args.hosts)), late_max=len(args.hosts) // 10)
        if self.is_first:
            spare = exchange.gather(set(args.no_load) & set(self.present), "gateways", [])
            self.watched = {args.hosts[place]: peers for place, peers in spare.items()}
        if self.is_freight:
            if self.part:
                fellows = [place for place in self.present if place != args.place and (place - args.place) % drivers.stride(args) == 0]
                self.elsewhere = [peer for peers in exchange.gather(fellows, "gateways", []).values() for peer in peers]
            if self.part and self.ops["set-up"]:
                self.set_up()
            self.barrier("set_up", self.present)
        if self.is_first:
            self.say(f"the load starts at {self.start:.0f}, with {len(self.groups)} drivers for {self.parts} parts")

    def offer_load(self):
        args, folder, peers, bench = self.args, self.folder, self.args.dir / "federation", None
        has_ended = threading.Event()
        if self.part:
            words = self.bench("load", "--timeline", folder / "timeline", "--start-at", self.start)
            bench = self.bench_process = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
            self.logger = threading.Thread(target=self.follow_bench, args=(bench, self.log, has_ended), daemon=True)
            self.logger.start()
        follower = threading.Thread(target=meter.follow_log, args=(peers, self.blocks, has_ended), daemon=True)
        if self.is_first:
            follower.start()
        # Drivers take turns, since their machines are not switched off.
        turns = zip(args.newcomers_at, itertools.cycle(reversed(self.loaders())))
        seconds, until = [second for second, place in turns if place == args.place], self.start + self.spans[-1].stop + NEWCOMER_SECONDS
        with concurrent.futures.ThreadPoolExecutor(len(seconds) + 1) as threads:
            watching = threads.submit(outages.watch, self.watched, self.start, self.spans[-1].stop)
            joining = {second: threads.submit(federation.add_newcomer, args.dir, self.start + second, until) for second in seconds}
            spent = meter.watch(peers, bench and bench.pid, self.start, self.spans)
        if bench:
            has_ended.wait()
            if bench.returncode:
                raise Trouble(f"bench failed: {last_words(self.log)}")
        has_ended.set()
        if self.is_first:
            follower.join(10)
        shutil.copy(args.dir / "dev.log", args.out / f"{self.name}.dev.log")

        timeline = latency.read_timeline(folder / "timeline") if bench else []
        staged = [second.pop("stages_ms", []) for second in timeline]
        has_race = bench and (args.race_every or any(phase.workload.endswith("race") for phase in args.phases))
        return {
            "spent": spent,
            "machine": self.recorder.record(),
            "timeline": timeline,
            "stages": [latency.stages(staged[span.start : span.stop]) for span in self.spans],
            "outages": watching.result(),
            "racers": racers(folder, self.start) if has_race else [],
            "newcomers": [{"second": second} | newcomer.result() for second, newcomer in joining.items()],
        }

    def await_read_back(self) -> list[str]:
        """Returns what `bench` has to tell of failures."""
        if self.bench_process:
            self.logger.join()
            if self.bench_process.returncode:
                raise Trouble(f"bench failed: {last_words(self.log)}")
        if self.part and (self.folder / "load.history").exists():
            phases.join_files(self.folder)
        return [line.strip()[:160] for line in open(self.log) if line.startswith(("The first", "The read-back"))] if self.part else []

    def check(self, finished):
        """Only drivers check freight, so that no other machine's loss can leave a slice unchecked."""
        place, sources = self.args.place, [place for place in finished if place in self.loaders()]
        if place not in finished or not sources:
            raise Trouble("the first host went on without this one, or without any load")
        began, splits, replays, self.checkers = time.time(), [], [], sources if self.is_freight else finished
        if place in self.checkers:
            splits = [check.split(self.folder, self.exchange, self.part, len(self.checkers))] if self.part else []
            replays = [check.replay(self.folder, self.exchange, sources, self.checkers.index(place), len(self.checkers))]
            self.recorder.finish("check", began, replays[0]["counts"].get("committed", 0))
        self.exchange.publish("checked", {"splits": splits, "replays": replays, "machine": self.recorder.record()})
        self.exchange.publish("farewell", True)
        if all(replay["ok"] for replay in replays):
            for path in self.folder.glob("slice.*"):
                path.unlink()

    def conclude(self, result, finished, told):
        can_spare = lambda given, late: not late & set(self.checkers)
        by_place = self.exchange.gather(finished, "checked", self.troubles, 0, can_spare, self.args.grace)
        checked = by_place.values()
        steps = tails.of_steps({self.args.hosts[place]: each["machine"] for place, each in by_place.items()})
        # Only now does no machine need another.
        self.exchange.gather(by_place, "farewell", [], 0, lambda given, late: True, self.args.grace)
        verdict = check.conclude(self.folder, *([step for each in checked for step in each[name]] for name in ("splits", "replays")))
        is_whole = len(set(self.loaders()) & set(finished)) == self.parts and set(self.checkers) <= set(by_place)
        told = [line for line, _ in collections.Counter(told).most_common(3)]
        verdict |= {"troubles": self.troubles, "told": told, "ok": verdict["ok"] and verdict["committed"] > 0 and is_whole}
        words = [*tails.step_lines(steps), summary.verdict_text(verdict), *outages.lines(result["outages"])]
        words.append(f"{self.name} took {time.time() - self.began:.0f} s")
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
    with open(folder / "load.trace", "rb") as trace:
        ids = {json.loads(line)["id"] for line in trace if b'"tag":"race"' in line}
    with open(folder / "load.history", "rb") as history:
        records = [json.loads(line) for line in history if (op := re.match(rb'{"id":(\d+)', line)) and int(op[1]) in ids]
    entry = lambda each: [round(each["due_us"] / 1e6 - start, 2), (each["end_us"] - each["due_us"]) / 1000, each["result"]]
    return list(map(entry, records))
