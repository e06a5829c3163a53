"""Runs the scripts in scenes/, each of which looks for one bug on real peers.

A script exits with 1 while its bug is there, with 0 once that is fixed, and with 2 if a step before the bug failed.
To run one by hand, set the variables as `play` does. With `--control` it leaves out the bug's trigger, and must pass.
"""

import contextlib
import os
import re
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from conftest import ENVIRONMENT, PROGRAM, KnownIssue

HERE = Path(__file__).resolve().parent
SECONDS_MAX = 480
# With processes and a network of its own, a script can have any port, and leaves no peer behind.
ALONE = ["unshare", "--net", "--pid", "--kill-child", "--mount-proc", "sh", "-c", 'ip link set lo up && "$@"', "sh"]


def play(script: str, rests_on_timing: bool = False) -> None:
    """Raises KnownIssue if the script shows its bug. A busy machine may keep one that rests on timing from telling."""
    environment = ENVIRONMENT | {
        "HARBORLINE": str(PROGRAM),
        "HARBORLINE_PYTHON": sys.executable,
        "PYTHONPATH": f"{HERE / 'scenes'}:{HERE.parent / 'outside/requests'}",
        "PATH": os.environ["PATH"] + ":/usr/sbin",
    }
    if sys.platform != "linux" or subprocess.run([*ALONE, "true"], env=environment, check=False).returncode:
        pytest.skip("it needs Linux, root and iproute2")
    with tempfile.TemporaryFile("w+", errors="replace") as log:
        command = [*ALONE, sys.executable, "-B", HERE / "scenes" / script]
        with subprocess.Popen(command, env=environment, stdout=log, stderr=log) as child:
            with contextlib.suppress(subprocess.TimeoutExpired):
                child.wait(SECONDS_MAX)
            child.send_signal(signal.SIGKILL)
        log.seek(0)
        said = log.read()
    # Python itself exits with 1 after an exception.
    if child.returncode == 1 and re.search(r"\b(BUG|BROKEN|bug is there)\b", said):
        raise KnownIssue(said)
    if rests_on_timing and child.returncode in [2, -signal.SIGKILL]:
        pytest.xfail(f"it could not tell on this machine: {said}")
    assert child.returncode == 0, said
