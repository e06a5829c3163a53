"""On uplinks of 2 Mbit/s, the archive's first snapshots of 68 MB of rows hold up the log, with one booking at a time as its only load.

Snapshots begin after the second epoch, at height 201. --control has no imported rows, and so no snapshots then.
"""
from common import *


def case():
    with Federation(4, *([] if CONTROL else ["--keys", 600_000])) as f:
        for peer in f.peers:
            path = peer.folder / "settings.toml"
            path.write_text("upload_kb_per_s = 250\n" + path.read_text())
        f.start()
        peer = f.peers[1]

        def book_until(is_over, what):
            waits, failed = [], 0
            while not is_over():
                began = time.time()
                failed += peer.call("/v1/bookings", {"any_of": [[f"dock/slots/{began}"]], "value": "load"})[1].get("result") != "booked"
                waits.append(time.time() - began)
                time.sleep(max(0, 0.1 - waits[-1]))
            status, slow = peer.status(), [round(wait) for wait in waits if wait > 5]
            say(f"{what}: {len(waits)} bookings, {failed} not booked; seconds taken by those over 5 s: {slow}. "
                f"Height {status['height']}, {status['archive']['snapshots']} of 64 snapshots")
            return slow

        slow = book_until(lambda: peer.status()["height"] >= 200 or time.time() - BEGAN > 150, "up to height 200")
        assert not slow and peer.status()["height"] >= 200, "the log is slow before any snapshot"
        end = time.time() + 90
        return len(book_until(lambda: time.time() > end, "the next 90 s")) >= 3


main(case)
