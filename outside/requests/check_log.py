"""Loads a record, and checks its blocks, and that each request has one ending."""

import bisect
import datetime
import functools
import itertools
import json
import re
import sys
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

from federation import Json

E = [json.loads(line) for line in Path(sys.argv[1], "record.jsonl").read_text().splitlines()]


def of(what: str) -> Json:
    return [e for e in E if e["what"] == what]


RUN = of("run")[0]
calls = of("call")
bad: dict[Any, Any] = defaultdict(list)
checked: Counter[Any] = Counter()
INF = 10**9
PLANS, OWNERS, VICTIM = RUN["plans"], RUN["owners"], RUN["victim"]
ops: dict[Any, Any] = defaultdict(list)
for c in calls:
    ops[c["op"]].append(c)


def good(op: str) -> Json:
    return [c for c in ops[op] if c["status"] == 200]


secs = functools.cache(lambda text: datetime.datetime.fromisoformat(text).timestamp())


def need(truth: object, kind: str, c: Json = None, *about: Json) -> Json:
    checked[kind] += 1
    if not truth:
        bad[kind].append((c and c["n"], *about))
    return truth


if of("stuck"):
    sys.exit(
        f"P24: the log did not resume, which is allowed only past 66 faulty seats: {of('stuck')[0]['status'][0].get('stuck')}"
    )
for what in ("harness", "unreadable"):
    need(not of(what), "P24/" + what, None, str(of(what)[:1])[:1500])
for e in of("exit"):
    need(e["code"] >= 0 and (e["broker"] == VICTIM or e["peer"] == RUN["stolen"]), "P24/exit", e, e["text"])
for e in of("log"):
    need("panic" not in e["text"], "P24/panic", e, e["text"])

# The log
T: dict[Any, Any] = {0: 0}
for c in good("block"):
    T[c["answer"]["height"]] = c["answer"]["time"] / 1000
    need(c["answer"]["signed_seats"] >= 134, "P3/signers", c)
ROOT, TIP = {c["answer"]["height"]: c["answer"]["root"] for c in good("block")}, max(T)
TIMES = [T[h] for h in range(TIP + 1)]
for h in range(2, TIP + 1):
    need(T[h] - T[h - 1] > 0.1995, "P176/gap", None, h)


def first_at(seconds: float) -> int:
    return bisect.bisect_left(TIMES, seconds)


told = sorted(
    (c["at"], c["answer"]["height"])
    for c in calls
    if c["status"] == 200 and c["answer"].get("height") and c["op"] != "block"
)
ats, highs = [at for at, _ in told], list(itertools.accumulate((h for _, h in told), max))


def low(began: float) -> int:
    return ([0] + highs[max(0, (i := bisect.bisect_left(ats, began)) - 1) : i])[-1]


def high(at: float) -> int:
    return min(TIP, first_at(at + (10 if RUN["flags"]["liars"] else 0.5)))


READS = ["get", "range", "day", "free", "one", "story", "list", "search", "stranded", "visits", "report", "run"]
for c in calls:
    a = c["answer"]
    if c["op"] in READS and c["status"] == 200 and "height" in a and "min_height" not in c["path"]:
        need(
            a["height"] == c["exactly"] if "exactly" in c else a["height"] >= low(c["began"]),
            "P12,P96/fresh",
            c,
            a["height"],
            low(c["began"]),
        )
        need(a["height"] > TIP or a["block_time"] / 1000 == T[a["height"]], "P95/date", c)
    if a.get("root") and c["op"] != "block":
        need(ROOT[a["height"]] == a["root"], "P5/root", c)
    if c["key"] and c["status"]:
        need(c["headers"].get("idempotency-key") == c["key"], "P190/echo", c)
        need(a.get("result") != "unknown" or not a.get("ticket"), "P191/ticket", c)
    need(not (a.get("trouble") == "TimeoutError" and c["timeout"] == 100), "P24/returns", c, c["op"])
    if c["op"] == "forbidden":
        need(c["status"] in (0, None, 403, 503), "P157/scope", c, a)
    elif c["scope"]:
        need("has scope" not in a.get("error", ""), "P157/allowed", c)


def acted(*names: str) -> int:
    for e in of("act"):
        if e["act"] in names and e["code"] == 0:
            return int(re.findall(r"height (\d+)", e["text"])[0])
    return INF


GONE, CLOSED, REVOKED = acted("expel", "leave"), acted("close"), acted("revoke")
RESEALED = {e["words"][-1]: e["began"] for e in reversed(of("act")) if e["act"] in ("rekey", "revoke")}

# Requests
requests: dict[Any, Any] = defaultdict(list)
for c in calls:
    if "request" in c:
        requests[c["request"]].append(c)
outcomes = {c["of"]: c["answer"] for c in good("outcome")}


def words(c: Json) -> str:
    return c["answer"].get("message") or c["answer"].get("error") or ""


def ending(c: Json) -> str:
    a = outcomes.get(c["n"], c["answer"])
    if c["status"] == 0 or c["headers"].get("harborline-sent") == "nothing" and c["op"] != "batch":
        return "unsent"
    if c["status"] in (None, 504) or a.get("result") == "unknown" or c["key"] and "closed" in words(c):
        return "open"
    return "saved" if a.get("result") in ("booked", "done") else "rows" if "rows" in a else "refused"


def heights(c: Json) -> range:
    """Those that the answer may be true of."""
    began = min(each["began"] for each in requests[c["request"]]) if c["key"] else c["began"]
    return range(low(began), high(c["at"]) + 1)


for cs in requests.values():
    sure = [c for c in cs if ending(c) in ("saved", "refused")]
    if cs[0]["key"] and len(sure) > 1:
        gist = lambda c: json.dumps(
            [c["status"]]
            + [
                c["answer"].get(k)
                for k in ("result", "appointment", "appointments", "space", "counts", "evicted", "remaining", "unmet")
            ]
            + [ending(c) == "saved" and c["answer"].get("height")]
        )
        need(
            len(set(map(gist, sure))) == 1,
            "P29,P98/same answer " + cs[0]["op"],
            cs[0],
            {gist(c): (c["n"], words(c)) for c in sure},
        )
    for c in cs:
        if ending(c) == "saved" and c["answer"].get("height"):
            need(c["answer"]["height"] <= CLOSED, "P121/closed", c)
            need(
                c["peer"] != RUN["stolen"] or c["answer"]["repeat"] or c["answer"]["height"] <= REVOKED,
                "P82/revoked",
                c,
            )
        if c["key"] and "budget" in words(c):
            need(ending(c) in ("open", "unsent"), "P137/budget", c)
        if c.get("final") and c["op"] != "batch":
            need(
                ending(c) != "open" or re.search("closed|budget|may be stolen", words(c)),
                "P29/settles in a calm",
                c,
                c["op"],
                words(c),
            )
for c in good("outcome"):
    need(c["answer"]["result"] != "unknown", "P27/settled", c)


def may_save(cs: list[Json]) -> Json:
    return (
        []
        if cs[0]["key"] and any(ending(c) == "refused" for c in cs)
        else [c for c in cs if ending(c) in ("open", "saved", "rows")]
    )


def by_op(op: str) -> Json:
    return [cs for cs in requests.values() if cs[0]["op"] == op]
