"""Known issues in the order of a stop's requests. b0 owns each dock, and b1 books."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from time import sleep
from urllib.error import URLError

import pytest
from conftest import KnownIssue, fetch, known_issue, running
from test_sheets import ask, batch
from test_stops import MAPPING, Dock


@pytest.mark.xfail(strict=True, raises=KnownIssue)
def test_a_librarys_repeat_of_a_sheet_keeps_its_place(federation, dock):
    federation.add_facility("b0", dock)
    here = Dock(federation, dock)
    csv = here.export("/7,1,10:00,11:00,New,Sam,1")
    batch(federation, csv, "harborline-generated:1", sync=True, **MAPPING)
    assert here.put("08:00")["change"] == "moved"
    batch(federation, csv, "harborline-generated:1", sync=True, **MAPPING)
    with known_issue():
        assert here.doors() == ["08:00"]


def answers(peer):
    try:
        return fetch(peer["http"] + "/openapi.json").status == 200
    except (URLError, ConnectionError):
        return False


@pytest.mark.xfail(strict=False, raises=KnownIssue)
def test_requests_that_wait_for_a_gateway_to_start_keep_their_order(federation, dock):
    federation.add_facility("b0", dock, doors=[str(door) for door in range(20)])
    here, stops = Dock(federation, dock), [str(stop) for stop in range(20)]
    assert {here.put("08:00", stop)["result"] for stop in stops} == {"booked"}
    peer = federation.peers[1]
    with ThreadPoolExecutor(40) as threads, ExitStack() as peers:
        with federation.pausing(2, 3):
            os.kill(peer["pid"], signal.SIGKILL)
            while answers(peer):
                sleep(0.05)
            peers.enter_context(running(*peer["command"][1:]))
            while not answers(peer):
                sleep(0.05)
            earlier = [threads.submit(ask, federation, f"DELETE {here.path(stop)}", None) for stop in stops]
            # Nothing shows that a request has come, and is waiting.
            sleep(1)
            later = [threads.submit(here.put, "08:00", stop) for stop in stops]
            sleep(1)
        booked = sum(answer.result().get("result") == "booked" for answer in later)
        assert all(answer.result() for answer in earlier)
        with known_issue():
            assert len(here.doors()) >= booked
