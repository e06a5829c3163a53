"""This machine's `dev`, which outlives the command that started it."""

import contextlib
import fcntl
import os
import shlex
import signal
import subprocess
import time
from pathlib import Path

from . import Trouble, harborline, last_words


def is_running(folder):
    """`dev` inherits a lock on its log, so a process id that has been used again is never taken for it."""
    with open(folder / "dev.log", "a") as log:
        try:
            fcntl.flock(log, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False


def start(args):
    """Founds the federation, or resumes it. Does nothing if it is running."""
    if is_running(args.dir):
        return
    hosts = args.hosts[: len(args.hosts) - args.load_only]
    words = harborline(
        "dev", "--dir", args.dir / "federation", "--peers", args.peers, "--brokers", args.brokers,
        "--hosts", ",".join(hosts), "--host-index", args.place, "--base-port", args.port + 1,
        "--seed", f"fleet {args.seed}", *shlex.split(args.dev_flags),
    )
    launch(args.dir, words)


def launch(folder: Path, words: list[str]) -> None:
    with open(folder / "dev.log", "w") as log:
        fcntl.flock(log, fcntl.LOCK_EX)
        dev = subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
    (folder / "dev.pid").write_text(str(dev.pid))


def await_ready(folder, seconds):
    log, deadline = folder / "dev.log", time.monotonic() + seconds
    while not any(line.startswith("ready") for line in log.read_text().splitlines()):
        if not is_running(folder) or time.monotonic() > deadline:
            raise Trouble(f"the federation is not ready: {last_words(log)}")
        time.sleep(0.1)


def stop(folder):
    if is_running(folder):
        with contextlib.suppress(ProcessLookupError):
            os.kill(int((folder / "dev.pid").read_text()), signal.SIGTERM)
    while is_running(folder):
        time.sleep(0.1)
