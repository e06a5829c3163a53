"""The flags of one run, its federation, and its record."""

import argparse
import atexit
import itertools
import json
import os
import random
import signal
import sys
import threading
import time
import traceback
from collections.abc import Callable
from typing import Any

from federation import ALWAYS, Federation, Json, Peer

parser = argparse.ArgumentParser()
parser.add_argument("folder")
for name, default in {
    "seed": 1,
    "peers": 12,
    "brokers": 6,
    "seconds": 150,
    "clients": 18,
    "liars": 0,
    "patience": 30,
    "receipts": 300,
}.items():
    parser.add_argument("--" + name, type=int, default=default)
parser.add_argument("--dev", default="", help="more flags for `harborline dev`")
parser.add_argument("--acts", default="", help="of rekey,reroot,revoke,expel,leave,budget,close")
parser.add_argument("--faults", default="kill,pause,cut,wipe,half,killall,term,oneway,rollback")
parser.add_argument("--memory-mb", type=int, default=0, help="cap each peer's memory, and send the largest inputs too")
parser.add_argument("--rogue", help="the example of that name. Two of the brokers then leave the checked requests")
A = parser.parse_args()
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
os.makedirs(A.folder)
file = open(A.folder + "/record.jsonl", "w", buffering=1)  # noqa: SIM115
lock, numbers, serial, stop, ended = (
    threading.Lock(),
    itertools.count(),
    itertools.count(),
    threading.Event(),
    threading.Event(),
)


def note(what: str, **fields: Json) -> Json:
    with lock:
        entry = {"what": what, "n": next(numbers), "at": time.time(), **fields}
        file.write(json.dumps(entry) + "\n")
    return entry


def call(
    peer: Peer,
    op: str,
    method: str,
    path: str,
    body: Json = None,
    key: Any = None,
    scope: str | None = None,
    timeout: float = 100,
    **about: Json,
) -> Json:
    began = time.time()
    status, answer, headers = f.call(peer, method, path, body, key, tokens.get((peer.name, scope)), timeout)
    for bulky in ("slots", "seats", "covers", "signed", "shards"):
        answer.pop(bulky, None)
    headers = {k: v for k, v in headers.items() if k.startswith(("harborline", "retry", "idem"))}
    return note(
        "call",
        op=op,
        peer=peer.name,
        broker=peer.broker,
        method=method,
        path=path,
        body=body,
        key=key,
        began=began,
        status=status,
        answer=answer,
        headers=headers,
        timeout=timeout,
        scope=scope if (peer.name, scope) in tokens else None,
        **about,
    )


def is_open(c: Json) -> bool:
    a = c["answer"]
    return (
        not c["status"]
        or c["status"] == 504
        or a.get("result") == "unknown"
        or any(r.get("result") == "unknown" for r in a.get("rows", []))
    )


def write(
    r: random.Random,
    broker: str,
    op: str,
    method: str,
    path: str,
    body: Json = None,
    keyed: float = 0.6,
    retry: bool = False,
    **about: Json,
) -> Json:
    """One request, which may take several calls. Gives the last."""
    request = next(serial)
    key = f"k{request}" if r.random() < keyed else None
    send = lambda timeout=100, **more: call(
        r.choice(gateways[broker]), op, method, path, body, key, timeout=timeout, request=request, **about, **more
    )
    if (key or retry) and r.random() < 0.15:
        twins.append(spawn(send))
    c = send(r.uniform(0.02, 0.5) if r.random() < 0.1 else r.choice([3, 100]))
    for _ in range(3):
        if is_open(c) and (key or retry or c["status"] == 0) and not stop.is_set():
            time.sleep(0.2)
            c = send()
    if key:
        again[broker].append(send)
    return c


def spawn(function: Callable[..., object], *words: Json) -> threading.Thread:
    def guarded() -> None:
        try:
            function(*words)
        except Exception:  # noqa: BLE001
            note("harness", text=traceback.format_exc())

    thread = threading.Thread(target=guarded, daemon=True)
    thread.start()
    return thread


def note_exits() -> None:
    for p in f.peers:
        if p.process and p.process.poll() is not None:
            text = (p.folder / "output").read_text()[-300:]
            note("exit", peer=p.name, broker=p.broker, code=p.process.returncode, text=text)
            p.process = None


f = Federation(A.peers, A.brokers, A.dev.split() + ["--liars", A.liars], A.folder, groups=True)
f.memory_mb = A.memory_mb
f.__enter__()
atexit.register(f.__exit__)
ALL = sorted({p.broker for p in f.peers})
BROKERS = [b for b in ALL if not any(p.liar for p in f.peers if p.broker == b)]
GUEST, ROGUE = (BROKERS.pop(), BROKERS.pop()) if A.rogue else ("", "")
gateways = {b: [p for p in f.peers if p.broker == b] for b in BROKERS}
gateways = {b: ps[:1] + ps[1:][-2:] for b, ps in gateways.items()}
used = [p for ps in gateways.values() for p in ps]
VICTIM = BROKERS[-1]
STOLEN = gateways["b1"][-1]
gone: set[Any] = set()
twins: list[Any] = []
tokens: dict[Any, Any] = {}
MIDNIGHT = (int(time.time()) // 86400 + 3) * 86400


def plan(zone: Json, doors: Json, slot: Json, **more: Json) -> Json:
    return {
        "time_zone": zone,
        "doors": [str(n + 1) for n in range(doors)],
        "hours": ALWAYS,
        "slot_minutes": slot,
    } | more


PLANS = {
    "open": plan("America/Chicago", 3, 30),
    "limit": plan(["UTC", "Europe/Berlin", "Atlantic/Azores"][A.seed % 3], 3, 30, limit_per_day=3),
    "approve": plan("UTC", 8, 5, requires_approval=True),
    "soon": plan("UTC", 5, 5),
    "gone": plan("Asia/Kolkata", 3, 30),
}
OWNERS, RUNS = {"open": "b0", "limit": "b1", "approve": "b2", "soon": "b0", "gone": VICTIM}, {"t0": "b0", "tx": VICTIM}
FIRST = "1"
mine: dict[Any, Any] = {b: [] for b in BROKERS}
again: dict[Any, Any] = {b: [] for b in BROKERS}
