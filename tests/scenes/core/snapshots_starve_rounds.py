"""On uplinks of 2 Mbit/s, the archive's first snapshots of 68 MB of rows hold up the log, with one booking at a time as its only load.

Snapshots begin after the second epoch, at height 201. --control has no imported rows, and so no snapshots then.
"""
import time

from common import BEGAN, CONTROL, Scene, run, say


def case():
    with Scene(4, flags=[] if CONTROL else ["--keys", 600_000], upload_kb_per_s=250) as f:
        peer = f.peers[1]

        def book_until(is_over, what):
            waits, failed = [], 0
            while not is_over():
                began = time.time()
                failed += f.post(peer, "/v1/bookings", {"any_of": [[f"dock/slots/{began}"]], "value": "load"}).get("result") != "booked"
                waits.append(time.time() - began)
                time.sleep(max(0, 0.1 - waits[-1]))
            status, slow = f.status(peer), [round(wait) for wait in waits if wait > 5]
            say(f"{what}: {len(waits)} bookings, {failed} not booked; seconds taken by those over 5 s: {slow}. "
                f"Height {status['height']}, {status['archive']['snapshots']} of 64 snapshots")
            return slow

        slow = book_until(lambda: f.status(peer)["height"] >= 200 or time.time() - BEGAN > 150, "up to height 200")
        assert not slow and f.status(peer)["height"] >= 200, "the log is slow before any snapshot"
        end = time.time() + 90
        return len(book_until(lambda: time.time() > end, "the next 90 s")) >= 3


run(case)
