"""Workers that are forked from one Python program share no key, nonce or id."""

import json
import subprocess
import sys
from datetime import date, timedelta

import harborline

# A program connects, and then forks workers that connect again, as the README tells them to.
FORKING = """
import harborline, json, multiprocessing
from datetime import datetime
forking = multiprocessing.get_context("fork")
parent = harborline.connect("p0")

def in_workers(work, *wishes):
    results, together = forking.SimpleQueue(), forking.Barrier(len(wishes))
    def run(wish):
        try:
            results.put(work(harborline.connect("p0", patience=20), together, wish))
        except harborline.HarborlineError as error:
            results.put(type(error).__name__)
    workers = [forking.Process(target=run, args=[wish]) for wish in wishes]
    [worker.start() for worker in workers]
    [worker.join() for worker in workers]
    return [results.get() for _ in workers]
"""


def forking(federation, script):
    script = FORKING + script
    return json.loads(subprocess.check_output([sys.executable, "-c", script], cwd=federation.folder, timeout=200))


def test_each_forked_worker_keeps_the_appointment_that_it_was_confirmed(federation, dock):
    federation.add_facility("b1", dock)
    day = date.today() + timedelta(days=7)
    ids = forking(
        federation,
        f"""
def book(broker, _, hour):
    return broker.freight.book("{dock}", f"{day}T{{hour}}:00:00Z", 60, f"load at {{hour}}").id
print(json.dumps(in_workers(book, 15) + in_workers(book, 18)))
""",
    )
    kept = harborline.connect(federation.folder / "p0").freight.appointments(day)
    assert [each.load for each in kept] == ["load at 15", "load at 18"], ids


def test_a_rival_cannot_read_what_forked_workers_have_sealed(federation, dock):
    federation.add_facility("b1", dock)
    day, known, secret = date.today() + timedelta(days=8), "A" * 26, "rate 1850 for Acme Foods, "
    rows = forking(
        federation,
        f"""
def book(broker, _, wish):
    id = broker.freight.book("{dock}", f"{day}T{{wish[0]}}:00:00Z", 60, wish[1]).id
    height = broker.height()
    return harborline.connect("p2").get(f"@b0/.requests/{{id[:2]}}/{{id[2:]}}", min_height=height).value.hex()
print(json.dumps(in_workers(book, (15, "{known}")) + in_workers(book, (18, "{secret}"))))
""",
    )
    # b2 is neither the broker nor the facility's owner. It knows one load, and has both rows.
    first, second = map(bytes.fromhex, rows)
    guess = bytes(a ^ b ^ ord("A") for a, b in zip(first, second))
    assert secret.strip().encode() not in guess


def test_two_forked_workers_that_are_both_confirmed_have_both_added(federation, dock):
    counter = f"dock/{dock}/pallets"
    told = forking(
        federation,
        f"""
def add(broker, together, _):
    waits = [together.wait]
    def body(tx):
        count = int(tx.get("{counter}") or 0) + 4
        [waits.pop()(30) for _ in list(waits)]
        tx.put("{counter}", str(count))
    return broker.transact(body).receipt.height
print(json.dumps(in_workers(add, 1, 2)))
""",
    )
    saved = [height for height in told if isinstance(height, int)]
    count = harborline.connect(federation.folder / "p1").get(counter, min_height=max(saved, default=0))
    assert (len(saved), count and count.text) == (2, "8"), told
