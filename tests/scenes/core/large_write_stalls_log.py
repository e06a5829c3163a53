"""One legal write of 720 KiB, on uplinks of 5 Mbit/s, is not saved and holds up every other broker's bookings.

A leader needs 3.5 s to send it to three seats, and the seats give up after about 1 s. Each later leader takes it again.
--control sends the same bytes as 45 writes, over the same links.
"""
import base64
import os
import threading
import time

from common import CONTROL, Scene, run, say

UPLOAD_KB_PER_S, VALUES = 625, 45


def case():
    with Scene(4, upload_kb_per_s=UPLOAD_KB_PER_S) as f:
        waits, is_over = [], threading.Event()

        def book():  # Another broker books one slot after another.
            while not is_over.is_set():
                began = time.time()
                f.post(f.peers[1], "/v1/bookings", {"any_of": [[f"dock/slots/{len(waits)}"]], "value": "load"})
                waits.append(time.time() - began)

        (rival := threading.Thread(target=book, daemon=True)).start()
        time.sleep(10)
        assert max(waits[-20:]) < 2, "bookings are slow before the write"
        say(f"before: {len(waits)} bookings by b1, the slowest of the last 20 in {max(waits[-20:]):.1f} s")
        calm, results = len(waits), []
        for turn in range(2):
            rows = {f"@b0/documents/{n}": {"base64": base64.b64encode(os.urandom(16384)).decode()} for n in range(VALUES)}
            began = time.time()
            results += [f.put(f.peers[0], each).get("result") for each in ([{k: v} for k, v in rows.items()] if CONTROL else [rows])]
            say(f"b0 wrote {VALUES} values of 16 KiB: {results[-1]} after {time.time() - began:.1f} s")
        is_over.set()
        rival.join()
        slow = [round(wait, 1) for wait in waits[calm:] if wait > 2]
        say(f"meanwhile: {len(waits) - calm} bookings by b1; seconds taken by those over 2 s: {slow}")
        return sum(slow) > 20 or set(results) != {"done"}


run(case)
