"""This machine's `dev`, which outlives the command that started it."""

import argparse
import contextlib
import fcntl
import json
import os
import re
import shlex
import signal
import subprocess
import time
from pathlib import Path

from . import Trouble, harborline, last_words, meter


def is_running(folder):
    """`dev` inherits a lock on its log, so a process id that has been used again is never taken for it."""
    with open(folder / "dev.log", "a") as log:
        try:
            fcntl.flock(log, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False


def start(args: argparse.Namespace, gateway_port: int | None) -> None:
    """Founds the federation, or resumes it. Does nothing if it is running."""
    if is_running(args.dir):
        return
    hosts = args.hosts[: len(args.hosts) - args.load_only]
    words = harborline(
        "dev", "--dir", args.dir / "federation", "--peers", args.peers, "--brokers", args.brokers,
        "--hosts", ",".join(hosts), "--host-index", args.place, "--base-port", args.port + 1,
        "--seed", f"fleet {args.seed}", *(["--gateway-port", gateway_port] if gateway_port else []), *shlex.split(args.dev_flags),
    )
    if args.second_disk and not (args.dir / "federation").exists():
        (args.dir / "federation").mkdir()
        for number in range(args.place, args.peers, len(hosts) * args.second_disk_every):
            (args.second_disk / f"p{number}").mkdir(parents=True)
            (args.dir / f"federation/p{number}").symlink_to(args.second_disk.absolute() / f"p{number}")
    with open(args.dir / "dev.json", "w") as file:
        json.dump({"words": words, "cwd": os.getcwd()}, file)
        file.flush()
        os.fsync(file.fileno())
    launch(args.dir, words)


def restart(folder: Path, seconds: float) -> None:
    """Starts `dev` as it was last started, unless it is running, and says when its peers serve."""
    began, folder = time.monotonic(), folder.absolute()
    if not is_running(folder):
        last = json.loads((folder / "dev.json").read_text())
        (folder / "dev.log").replace(folder / "dev.before.log")
        os.chdir(last["cwd"])
        launch(folder, last["words"])
    await_ready(folder, seconds)
    print(f"ready after {time.monotonic() - began:.1f} s")


def add_newcomer(folder: Path, at: float, until: float) -> dict[str, object]:
    """Invites an empty peer `at` that time, and says how long it took to serve, and how many shards it then had."""
    time.sleep(max(at - time.time(), 0))
    words, began = harborline("dev", "add", "--dir", folder / "federation"), time.time()
    try:
        ended = subprocess.run(words, capture_output=True, text=True, timeout=max(until - began, 1))
    except subprocess.TimeoutExpired:
        return {"trouble": f"it did not serve within {until - began:.0f} s"}
    took, name = time.time() - began, re.search(r"(p\d+) of \w+ is serving", ended.stdout)
    if not name:
        return {"trouble": " ".join(ended.stderr.splitlines()[-1:])}
    peers = [peer for peer in meter.listed(folder / "federation") if peer["name"] == name[1]]
    healths = [json.loads(health) for peer in peers if (health := meter.ask(peer, "/v1/health"))]
    return {"name": name[1], "served_after_s": round(took, 1), "shards": len(healths[0]["shards"]) if healths else None}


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
