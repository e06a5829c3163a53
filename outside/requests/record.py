"""Loads real peers amid faults and acts of governance, and writes every call to FOLDER/record.jsonl for check.py.

It needs root, `nft`, and a network of its own. The program is $HARBORLINE.
"""

import itertools
import json
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from urllib.parse import quote

import hostile
from faults import act, faults, firewall
from federation import Json, day
from recorder import (
    BROKERS,
    OWNERS,
    PLANS,
    RUNS,
    STOLEN,
    VICTIM,
    A,
    again,
    call,
    ended,
    f,
    gateways,
    gone,
    note,
    note_exits,
    spawn,
    stop,
    tokens,
    twins,
    used,
)

from clients import CELLS, COUNTERS, dispatcher, follow, owner, plain


def must(broker: str, op: str, path: str, **about: Json) -> Json:
    for _ in range(100):
        c = call(random.choice(gateways[broker]), op, "GET", path, final=True, **about)
        if c["status"] in (200, 404):
            return c["answer"]
        time.sleep(1)
    note("unreadable", path=path, answer=c["answer"])
    return {}


f.kill(*f.peers)
firewall()
for p in f.peers:
    settings = p.folder / "settings.toml"
    settings.write_text(settings.read_text().replace("patience_seconds = 30", f"patience_seconds = {A.patience}"))
f.start(*f.peers)
f.wait(*used)
for name, it in PLANS.items():
    assert any(f.call(gateways[OWNERS[name]][0], "PATCH", f"/v1/facilities/{name}", it)[0] == 200 for _ in range(9))
for name, broker in RUNS.items():
    assert any(
        f.call(gateways[broker][0], "PUT", f"/v1/trailers/{name}/{day(3)}", {"pallets": 24})[0] == 200 for _ in range(9)
    )
for p in used:
    for scope in ("gate", "dispatch"):
        made = f.ok(p, "POST", "/v1/tokens", {"name": scope, "scope": scope})
        tokens[p.name, scope] = made.get("secret") or made["token"]
beside = [hostile.large] * bool(A.memory_mb) + [hostile.rogue, hostile.guest, hostile.yard_owner] * bool(A.rogue)
if beside:
    hostile.open_yard()
note("run", flags=vars(A) | {"folder": None}, plans=PLANS, owners=OWNERS, runs=RUNS, victim=VICTIM, stolen=STOLEN.name)
streams = [(b, f"feed {b}", "/v1/appointment-changes?") for b in BROKERS] + [
    (b, f"visits {n}", f"/v1/facilities/{n}/appointment-changes?") for n, b in OWNERS.items()
]
for words in streams + [("b0", "watch", "/v1/watch/dock/v/?start=ab&end=z&"), ("b1", "counts", "/v1/watch/dock/c/?")]:
    spawn(follow, *words)
threads = [spawn(dispatcher, n, BROKERS[n % len(BROKERS)]) for n in range(A.clients)] + [
    spawn(plain, n, BROKERS[n % len(BROKERS)]) for n in range(A.clients)
]
threads += (
    [spawn(owner, name) for name in PLANS] + [spawn(faults)] + [spawn(act, name) for name in A.acts.split(",") if name]
)
threads += map(spawn, beside)
time.sleep(A.seconds)
stop.set()
for thread in threads:
    thread.join()
for thread in twins:
    thread.join()
note("calm")
left = [b for b in BROKERS if b not in gone]
try:
    f.wait(*[p for b in left for p in gateways[b]])
except AssertionError as why:
    note("stuck", text=str(why), status=[f.call(p, "GET", "/v1/status", timeout=3)[1] for p in used])
    sys.exit(1)


def height() -> Json:
    return must("b0", "get", "/v1/keys/dock/v/a").get("height", 0)


if A.rogue:
    hostile.read_back_yard()
last, pool = height(), ThreadPoolExecutor(32)
list(
    pool.map(
        lambda send: send(final=True), [send for b in left for send in random.sample(again[b], min(150, len(again[b])))]
    )
)
while height() < last + 70:
    time.sleep(0.1)
note("read back")
calls = [
    c
    for c in map(json.loads, Path(A.folder, "record.jsonl").read_text().splitlines()[:-1])
    if c["what"] in ("call", "burn")
]
list(
    pool.map(
        lambda c: must("b0", "outcome", "/v1/outcomes/" + c["answer"]["ticket"], of=c["n"]),
        [c for c in calls if c["answer"].get("result") == "unknown" and c["answer"].get("ticket")],
    )
)


def read_pages(op: str, path: str) -> None:
    page = must("b0", op, path)
    while page.get("next") is not None:
        page = must("b0", op, f"{path}?after={quote(str(page['next']))}")


keys = COUNTERS + CELLS + [f"@{b}/n" for b in BROKERS]
list(pool.map(lambda key: read_pages("history", f"/v1/history/{quote(key)}"), keys))
list(pool.map(lambda b: read_pages("tags", f"/v1/folders/@{b}/tags/"), BROKERS))
tip = height()
ids: set[Any] = set()
for (b, date), page in zip(
    pairs := list(itertools.product(left, map(day, range(6)))),
    pool.map(lambda it: must(it[0], "list", f"/v1/appointments?day={it[1]}&cancelled=true", date=it[1]), pairs),
):
    ids |= {(b, it["id"]) for it in page.get("appointments", [])}
stories = list(
    zip(
        ids,
        pool.map(lambda it: must(it[0], "story", f"/v1/appointments/{it[1]}/history?min_height={tip}", id=it[1]), ids),
    )
)


def receipt(whose: Json, story: Json) -> None:
    (broker, id), at = whose, random.choice([None] + [revision["height"] for revision in story["revisions"]])
    code, text = f.command(
        "appointment", "receipt", id, f.folder / id, "--dir", gateways[broker][0].folder, *["--height", at] * bool(at)
    )
    note(
        "receipt",
        id=id,
        height=at,
        saved=[code, text],
        verified=code or f.command("verify", f.folder / id, "--genesis", f.home / "genesis"),
    )
    (f.folder / id).unlink(missing_ok=True)


list(ThreadPoolExecutor(8).map(lambda it: receipt(*it), random.sample(stories, min(A.receipts, len(stories)))))
for b in left:
    must(b, "calendar", "/v1/calendar.ics")
note("audit", result=f.command("audit", "--dir", f.peers[0].folder))
for trailer, broker in RUNS.items():
    for b in left:
        must(b, "run", f"/v1/trailers/{trailer}/{day(3)}", trailer=trailer)
time.sleep(3)
ended.set()
list(pool.map(lambda h: must(random.choice(left), "block", f"/v1/blocks/{h}"), range(1, height() + 1)))
note_exits()
for p in f.peers:
    for line in (p.folder / "output").read_text().splitlines() + (p.folder / "peer.log").read_text().splitlines():
        if "panic" in line or '"ERROR"' in line:
            note("log", peer=p.name, liar=p.liar, text=line[:400])
note("end", gone=sorted(gone))
