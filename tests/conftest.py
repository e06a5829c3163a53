"""Real federations for the tests that come from outside Rust. `cargo xtask test` runs them."""

import json
import os
import signal
import socket
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path
from urllib.request import ProxyHandler, Request, build_opener

import pytest

PROGRAM = os.environ.get("HARBORLINE_TEST_PROGRAM", Path(__file__).parents[1] / "target/debug/harborline")
ENVIRONMENT = {name: value for name, value in os.environ.items() if not name.startswith("HARBORLINE_")}
fetch = build_opener(ProxyHandler({})).open
pytest.register_assert_rewrite("released")


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    """Under `cargo xtask test --skip-nothing`, a skipped test fails."""
    report = yield
    if report.skipped and not hasattr(report, "wasxfail") and "HARBORLINE_TEST_SKIP_NOTHING" in os.environ:
        report.outcome, report.longrepr = "failed", report.longrepr[2]
    return report


def pytest_terminal_summary(terminalreporter):
    """`cargo xtask test` shows only such lines of a job that passes."""
    for report in terminalreporter.stats.get("skipped", []):
        terminalreporter.write_line(f"SKIPPED: {report.nodeid}, since {report.longrepr[2].removeprefix('Skipped: ')}")


@contextmanager
def running(*words, errors=None, **environment):
    """The program, which is stopped however the test ends."""
    command, environment = [PROGRAM, *words], ENVIRONMENT | environment
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=errors, text=True, env=environment) as process:
        try:
            yield process
        finally:
            process.terminate()


def wait_for_port(port):
    while True:
        with socket.socket() as call:
            if call.connect_ex(("127.0.0.1", port)) == 0:
                return
        time.sleep(0.05)


class KnownIssue(AssertionError):
    """The failure that a test of a known issue expects. Any other fails the test."""


@contextmanager
def known_issue():
    """Marks the assertion that the issue breaks."""
    try:
        yield
    except AssertionError as failure:
        raise KnownIssue(str(failure)) from failure


class Federation:
    def __init__(self, folder):
        self.folder = folder

    @property
    def peers(self):
        return json.loads((self.folder / "peers.json").read_text())

    def run(self, *words, **environment):
        environment = ENVIRONMENT | {"HARBORLINE_DIR": str(self.folder)} | environment
        return subprocess.check_output([PROGRAM, *words], text=True, env=environment).strip()

    def ask(self, broker, request, body=None, headers=()):
        """The answer of that broker's gateway, which must have status 200."""
        peer, (method, path) = next(peer for peer in self.peers if peer["broker"] == broker), request.split()
        headers = {"Authorization": f"Bearer {peer['token']}", **dict(headers)}
        sent = Request(peer["http"] + path, json.dumps(body).encode(), headers, method=method)
        return json.load(fetch(sent))

    def add_facility(self, owner, facility, doors=("1", "2", "3"), name="Cross-dock", **more):
        hours = {day: ["06:00", "18:00"] for day in "mon tue wed thu fri sat sun".split()}
        plan = {"name": name, "time_zone": "America/Chicago", "slot_minutes": 30, "doors": doors, "hours": hours}
        self.ask(owner, f"PUT /v1/facilities/{facility}", plan | more)

    def book(self, broker, facility, start, load, minutes=60, **more):
        """Returns the appointment's id."""
        wish = {"facility": facility, "start": start, "minutes": minutes, "load": load}
        return self.ask(broker, "POST /v1/appointments", wish | more)["appointment"]["id"]

    @contextmanager
    def pausing(self, *numbers):
        pids = [self.peers[number]["pid"] for number in numbers]
        try:
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            yield
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)


@pytest.fixture(scope="module")
def federation(tmp_path_factory):
    folder = tmp_path_factory.mktemp("federation") / ".harborline"
    with running("dev", "--dir", folder) as dev:
        assert any(line.startswith("ready") for line in dev.stdout)
        yield Federation(folder)


@pytest.fixture
def dock(request):
    """A dock that no other test uses."""
    return request.node.name[5:45]
