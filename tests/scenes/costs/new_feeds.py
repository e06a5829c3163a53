"""Ten feeds are opened at the tip, with nothing to tell, when a firm has one day booked and again when it has twenty.
They must not cost the gateway over four times as much then. With --control the later days are another firm's."""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import CONTROL, Scene, beside, run, say
from federation import day

FACILITIES, A_DAY = 20, 500


def cpu_seconds(peer):
    fields = Path(f"/proc/{peer.process.pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def case():
    with Scene(2) as scene:
        rival, peer = scene.peers
        with ThreadPoolExecutor(FACILITIES) as threads:
            list(threads.map(lambda nth: scene.facility(rival, f"S{nth}", doors="1234"), range(FACILITIES)))

        def fill(booker, ahead):
            places = [(f"S{nth % FACILITIES}", f"{day(2 + ahead)}T{nth // FACILITIES % 24:02}:00:00Z") for nth in range(A_DAY)]
            rows = [{"facility": facility, "start": start, "minutes": 60, "load": f"D{ahead}x{nth + 1}"}
                    for nth, (facility, start) in enumerate(places)]
            scene.ok(booker, "POST", "/v1/appointment-batches", {"appointments": rows, "second_door": True})

        def cost():
            time.sleep(3)
            path, stop = f"/v1/appointment-changes?from={scene.height(peer)}&progress=true", threading.Event()
            before, last = cpu_seconds(peer), -1
            feeds = [beside(lambda: any(stop.is_set() for _ in scene.events(peer, path, timeout=60))) for _ in range(10)]
            while cpu_seconds(peer) - last > 0.3:
                last = cpu_seconds(peer)
                time.sleep(3)
            spent = cpu_seconds(peer) - before
            stop.set()
            for feed in feeds:
                feed.join(20)
            say(f"ten new feeds cost the gateway {spent:.2f} s of CPU")
            return spent

        fill(peer, 0)
        few = cost()
        for ahead in range(1, 20):
            fill(rival if CONTROL else peer, ahead)
        return cost() > 4 * few


run(case)
