"""Reads, conditions and counters, against each key's history."""

import bisect
from collections import Counter, defaultdict
from typing import Any

from check_log import INF, by_op, ending, good, heights, high, low, may_save, need, of, outcomes, words
from federation import Json

past: dict[Any, Any] = defaultdict(list)
for c in good("history"):
    past[c["answer"]["key"]] += c["answer"]["writes"]
places = {key: [(w["height"], w["index"]) for w in writes] for key, writes in past.items()}


def row(key: Any, height: int, index: int = INF) -> Json:
    i = bisect.bisect_left(places[key], (height, index))
    return past[key][i - 1] if i else {"value": None, "height": None, "index": None}


versions: dict[Any, Any] = {}
for c in good("get") + good("range"):
    a = c["answer"]
    for it in a.get("rows", [a]):
        w = row(it["key"], a["height"])
        need((w["value"], w["height"]) == (it["value"], it["written_at"]), "P11/value", c)
        need(
            versions.setdefault(it["version"], (it["key"], w["height"], w["index"]))
            == (it["key"], w["height"], w["index"]),
            "P182/changes",
            c,
        )
    if c["op"] == "range":
        b = c["bounds"]
        is_in = lambda name: (
            name.startswith(b.get("prefix", ""))
            and name >= b.get("start", "")
            and ("end" not in b or name < b["end"])
            and (c.get("after") or "") < "dock/v/" + name <= (a["next"] or "e")
        )
        need(
            [it["key"] for it in a["rows"]]
            == sorted(
                k for k in past if k.startswith("dock/v/") and is_in(k[7:]) and row(k, a["height"])["value"] is not None
            ),
            "P39,P166/range",
            c,
        )
need(len(set(versions.values())) == len(versions), "P182/one version")
tags = {it["key"]: it["written_at"] for c in good("tags") for it in c["answer"]["rows"]}
for e in of("burn"):
    result = outcomes.get(e["n"], e["answer"]).get("result", "unknown")
    if result != "unknown":
        need(
            (result == "done") == (e["tag"] in tags),
            "P25,P298/" + ("overdrawn" if "budget" in words(e) else "burn"),
            e,
            words(e),
        )
for cs in by_op("if"):
    body = cs[0]["body"]
    at = tags.get(list(body["writes"])[-1])
    need(at is None or may_save(cs), "P25/refused yet saved", cs[0])
    met = lambda key, *place: (
        (w := row(key, *place))["value"] is None
        and body["if"][key] is None
        or versions.get(body["if"][key]) == (key, w["height"], w["index"])
    )
    key, value = next(iter(body["writes"].items()))
    made = [
        w for w in past[key] if w["value"] == value and w["writer"] == cs[0]["broker"] and (value or w["height"] == at)
    ]
    need((len(made) == 1 or made and not value) if at else not made, "P8,P28/whole and once", cs[0])
    if at and made and "if" in body:
        need(any(all(met(k, at, w["index"]) for k in body["if"]) for w in made), "P167/saved though unmet", cs[0])
    for c in cs:
        if ending(c) == "saved":
            need(at and at == outcomes.get(c["n"], c["answer"])["height"], "P4,P26/saved", c)
        if c["answer"].get("unmet"):
            need(any(not met(c["answer"]["unmet"], h) for h in heights(c)), "P167,P183/skipped though met", c)
done: dict[Any, Any] = defaultdict(list)
doubtful: dict[Any, Any] = defaultdict(list)
for cs in by_op("add"):
    deltas, saved = cs[0]["body"]["add"], [c for c in cs if ending(c) == "saved"]
    for key, delta in deltas.items():
        if saved:
            a = outcomes.get(saved[0]["n"], saved[0]["answer"])
            done[key, a["height"]].append((delta, a.get("counts", {}).get(key), saved[0]))
        elif may_save(cs):
            doubtful[key].append(
                [delta, cs[0]["broker"], low(min(c["began"] for c in cs)), high(max(c["at"] for c in cs) + 60) + 65]
            )
    for c in cs:
        if c["answer"].get("result") == "skipped":  # Earlier adds of a batch that was refused never count.
            need(
                any(int(row(k, h)["value"] or 0) + d < 0 for h in heights(c) for k, d in deltas.items()),
                "P33,P184/skipped",
                c,
            )
for (key, height), adds in done.items():
    need(row(key, height)["height"] == height, "P38/add is in the log", adds[0][2])
for key in [k for k in past if not k.startswith(("dock/v", "dock/w"))]:
    before = 0
    for w in past[key]:
        adds, sums = done.get((key, w["height"]), []), {0}
        for delta, broker, first, last in doubtful[key]:
            if broker == w["writer"] and first <= w["height"] <= last:
                sums |= {s + delta for s in sums}
        need(
            int(w["value"]) - before - sum(a[0] for a in adds) in sums and int(w["value"]) >= 0,
            "P38,P168/sum",
            None,
            key,
            w,
        )
        if sums == {0} and adds and all(a[1] is not None for a in adds):
            need(
                Counter([before] + [a[1] for a in adds]) == Counter([int(w["value"])] + [a[1] - a[0] for a in adds]),
                "P168/own count",
                adds[0][2],
            )
        before = int(w["value"])
