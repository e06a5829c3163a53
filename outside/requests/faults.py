"""Faults, and acts of governance."""

import random
import shutil
import signal
import subprocess
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from federation import Json, Peer
from recorder import (
    ALL,
    BROKERS,
    STOLEN,
    VICTIM,
    A,
    f,
    gateways,
    gone,
    note,
    note_exits,
    serial,
    spawn,
    stop,
    twins,
    write,
)

from clients import COUNTERS


def firewall(rules: Iterable[str] = ()) -> None:
    marks = ",".join(f"{20000 + p.number}:{20000 + p.number}" for p in f.peers)
    script = "table ip cuts\nflush table ip cuts\ntable ip cuts {\nchain who { type filter hook output priority 0; tcp flags == syn ct mark set meta skgid map {%s}; }\nchain drops { type filter hook input priority 0;\n%s\n}\n}"
    subprocess.run(["nft", "-f", "-"], input=script % (marks, "\n".join(rules)), text=True, check=True)


def drops(senders: list[Peer], receivers: list[Peer], only: str = "") -> list[str]:
    ports, groups = (
        (lambda ps: "{" + ",".join(str(p.port) for p in ps) + "}"),
        (lambda ps: "{" + ",".join(str(20000 + p.number) for p in ps) + "}"),
    )
    return [
        f"ct mark {groups(senders)} tcp dport {ports(receivers)} {only} drop",
        f"tcp sport {ports(senders)} ct mark {groups(receivers)} {only} drop",
    ]


def faults() -> None:
    r, mending = random.Random(f"{A.seed} faults"), None
    while A.faults and not stop.wait(r.uniform(2, 7)):
        kind, span = r.choice(A.faults.split(",")), r.choice([0.5, 2, 4, 8, 16])
        some = r.sample(f.peers, max(1, r.randint(1, len(f.peers) // 6 + 1)))
        if kind in ("half", "killall"):
            if r.random() < 0.5:
                continue
            some, span = (r.sample(f.peers, len(f.peers) // 2), r.choice([2, 4, 9])) if kind == "half" else (f.peers, 1)
        if kind in ("wipe", "rollback"):
            if mending and f.call(mending, "GET", "/v1/status", timeout=2)[1].get("mending", True):
                continue
            some = [mending := r.choice([p for p in f.peers if p.broker != VICTIM and p is not STOLEN])]
        note_exits()
        some = [p for p in some if p.process]
        rest = [p for p in f.peers if p not in some]
        if not some:
            continue
        note("fault", kind=kind, peers=[p.name for p in some], span=span)
        if kind == "flood":
            trace = f.folder / "trace"
            trace.write_text(
                f.command(
                    "workload",
                    "bookings",
                    "--rate",
                    12000,
                    "--seconds",
                    8,
                    "--brokers",
                    A.brokers,
                    "--seed",
                    r.randrange(9999),
                )[1]
                + "\n"
            )
            twins.append(
                spawn(
                    lambda: f.command(
                        "bench",
                        "--dir",
                        f.home,
                        "--trace",
                        trace,
                        "--history",
                        f.folder / "history",
                        "--patience-seconds",
                        5,
                        timeout=60,
                    )
                )
            )
            time.sleep(8)
        elif kind == "rush":

            def rush(n: int, broker: str = r.choice(BROKERS), seed: float = r.random()) -> None:
                dice = random.Random(f"{seed} {n}")
                for _ in range(3):
                    write(
                        dice,
                        broker,
                        "add",
                        "POST",
                        "/v1/additions",
                        {"add": {COUNTERS[0]: dice.choice([1, 2, 3, 5, -4, -9])}},
                    )

            twins.extend(spawn(rush, n) for n in range(200))
        elif kind == "pause":
            f.signal(signal.SIGSTOP, *some)
            time.sleep(span)
            f.signal(signal.SIGCONT, *some)
        elif kind in ("cut", "half"):
            firewall(drops(some, rest) + drops(rest, some))
            time.sleep(span)
            firewall()
        elif kind == "oneway":
            firewall(r.choice([drops(a, b, "tcp flags & psh == psh") for a, b in [(some, rest), (rest, some)]]))
            time.sleep(span)
            firewall()
        elif kind == "rollback":
            data = some[0].folder / "data"
            f.kill(*some)
            shutil.copytree(data, f.folder / "copy")
            f.start(*some)
            time.sleep(span + 3)
            f.kill(*some)
            shutil.rmtree(data)
            shutil.move(f.folder / "copy", data)
            f.start(*some)
        else:
            if kind == "term":
                f.signal(signal.SIGTERM, *some)
                for p in some:
                    p.process.wait(60)
            f.kill(*some)
            if kind == "wipe":
                shutil.rmtree(some[0].folder / "data")
            time.sleep(min(span, 8))
            f.start(*some)
        note("healed")


def command(act: str, *words: Json) -> Json:
    began = time.time()
    code, text = f.command(*words, "--dir", f.home)
    note("act", act=act, words=list(map(str, words)), began=began, code=code, text=text)
    return code == 0


def insist(act: str, *words: Json) -> Json:
    for _ in range(4):
        if command(act, *words):
            return True
        time.sleep(3)
    return False


def resolve(act: str, *flags: Any) -> Json:
    for attempt in range(4):
        change = f.folder / f"{act}{attempt}"
        if (
            command("-", "resolution", "propose", change, *flags)
            and all(command("-", "resolution", "sign", change, "--broker", b) for b in ALL if b not in gone)
            and command(act, "resolution", "submit", change)
        ):
            return True


def act(name: str) -> None:
    r = random.Random(f"{A.seed} {name}")
    time.sleep(
        A.seconds
        * {"rekey": r.uniform(0.1, 0.5), "revoke": r.uniform(0.1, 0.5), "budget": 0.05, "close": 0.9}.get(
            name, r.uniform(0.4, 0.7)
        )
    )
    if name == "rekey":
        list(
            ThreadPoolExecutor().map(
                lambda b: any(command(name, "rekey", "--sealing-only", "--broker", b) for _ in range(2)), ["b0", "b2"]
            )
        )
    elif name == "reroot":
        f.command("keygen", f.folder / "new.root", "--name", "b3")
        command("rekey", "rekey", f.folder / "new.root", "--broker", "b3")
    elif name == "revoke":
        insist(name, "revoke", STOLEN.name, "--broker", STOLEN.broker)
        gateways[STOLEN.broker].remove(STOLEN)
    elif name in ("expel", "leave"):
        if resolve(name, "--remove", VICTIM) if name == "expel" else insist(name, "leave", VICTIM, "--broker", VICTIM):
            gone.add(VICTIM)
    elif name == "close":
        resolve(name, "--close")
    elif name == "budget" and resolve(name, "--budget", "16+0"):

        def burn(broker: str) -> None:
            size = 16000
            while not stop.wait(0.05):
                writes = {f"@{broker}/burn/{n}": "x" * size for n in range(3)} | {f"@{broker}/tags/{next(serial)}": "x"}
                status, answer, _ = f.call(r.choice(gateways[broker]), "POST", "/v1/transactions", {"writes": writes})
                note("burn", broker=broker, tag=list(writes)[-1], status=status, answer=answer)
                if "budget" in answer.get("message", ""):
                    size = max(100, size * 9 // 10)

        for _ in range(12):
            spawn(burn, "b2")
