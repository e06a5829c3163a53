"""A peer whose user may start no more threads for a while."""

import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import pytest
from conftest import ENVIRONMENT, PROGRAM, Federation, running
from test_office import PATIENCE_SECONDS, at, receiving

# Root's threads are not limited.
USER = 50000 + os.getpid() % 10000


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs root, to run a peer as another user")
def test_a_webhook_posts_while_no_thread_can_be_started():
    with tempfile.TemporaryDirectory() as name, receiving() as receiver:
        federation, program = Federation(Path(name) / "federation"), shutil.copy(PROGRAM, name)
        with running("dev", "--dir", federation.folder, "--peers", "4") as dev:
            assert any(line.startswith("ready") for line in dev.stdout)
            federation.add_facility("b0", "ORD-17")
            os.kill(federation.peers[1]["pid"], signal.SIGKILL)
            home = federation.folder / "p1"
            subprocess.run(["chown", "-R", str(USER), name], check=True)
            as_user = {"user": USER, "group": USER, "env": ENVIRONMENT}
            with subprocess.Popen([program, "peer", "--dir", home], **as_user) as peer:
                try:
                    federation.run("status", "--wait", str(PATIENCE_SECONDS), "--dir", home)
                    federation.run("webhook", "add", "tms", f"http://127.0.0.1:{receiver.server_port}/", "--dir", home)
                    # Threads that the start has left idle would end within this time.
                    time.sleep(20)
                    subprocess.run(["prlimit", f"--pid={peer.pid}", "--nproc=1:"], check=True, **as_user)
                    federation.book("b1", "ORD-17", at(2, 16).isoformat(), "L1")
                    assert b'"L1"' in receiver.calls.get(timeout=PATIENCE_SECONDS)[2]
                finally:
                    peer.kill()
