"""Against plain-keys.md's "Different gateways take turns": one gateway's steady additions shut a farther gateway out of a counter.

Four voters are 20 ms apart, and a fifth broker's gateway is FAR_MS (150) from them. One near gateway adds RATE (10) times a
second. The far one adds once at a time. --control has the near one add to another counter.
"""
import contextlib
import itertools
import os
import re
import sys
import tempfile
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
from rig import CONTROL, call, run, started

RATE, FAR_MS = float(os.environ.get("RATE", "10")), os.environ.get("FAR_MS", "150")


@contextlib.contextmanager
def spread_out():
    """A peer's site is its port modulo the number of sites. So this learns the ports, and resumes with a site for each."""
    with tempfile.TemporaryDirectory(prefix="stress-") as folder:
        with started(folder, "--peers", 5, "--voters", 4) as peers:
            settings = [(Path(peer["data"]).parent / "settings.toml").read_text() for peer in peers]
        ports = [int(re.search(r'^listen *= *".*:(\d+)"', each, re.MULTILINE)[1]) for each in settings]
        sites = next(count for count in itertools.count(5) if len({port % count for port in ports}) == 5)
        delays = [FAR_MS if ports[4] % sites in pair else "20" for pair in itertools.combinations(range(sites), 2)]
        with started(folder, "--site-delays", ",".join(delays)) as peers:
            yield peers


def is_broken():
    with spread_out() as peers:
        results, stop = [], threading.Event()

        def add(n):
            counter = "dock/yard/other" if CONTROL else "dock/yard/pallets"
            results.append(call(peers[0], "/v1/additions", {"add": {counter: 1}}, key=f"near{n}")[1].get("result"))

        def load():
            for n in itertools.count():
                threading.Thread(target=add, args=[n], daemon=True).start()
                if stop.wait(1 / RATE):
                    return

        def add_from_afar(what, key=None):
            began, answer = time.time(), call(peers[4], "/v1/additions", {"add": {"dock/yard/pallets": 1}}, key=key)[1]
            print(f"{what}: {answer.get('result')} after {time.time() - began:.1f} s. {answer.get('message') or answer}", flush=True)
            return answer.get("result") == "done"

        assert add_from_afar("the far gateway, before")
        threading.Thread(target=load, daemon=True).start()
        time.sleep(3)
        try:
            is_served = all(add_from_afar("the far gateway", f"far{n}") for n in range(3))
        finally:
            stop.set()
        print(f"meanwhile {results.count('done')} of the near gateway's {len(results)} additions were done")
        assert results.count("done") > 0.9 * len(results) > 0, "the federation itself was in trouble"
        time.sleep(2)
        assert add_from_afar("the far gateway, afterwards")
        return not is_served


run(is_broken, 300)
