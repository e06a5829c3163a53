"""Pallets, watches and feeds."""

import json
from collections import defaultdict
from typing import Any

from check_appointments import about, at_facility, bare, holders, holds, revisions, state, streams
from check_keys import past, row
from check_log import GONE, INF, OWNERS, REVOKED, RUN, TIP, VICTIM, by_op, first_at, good, may_save, need, secs
from check_views import same

# Pallets
spaces: dict[Any, Any] = {}
freed: dict[Any, Any] = {}
asked: dict[Any, Any] = {}
for cs in by_op("space") + by_op("trip"):
    if ask := cs[0]["body"].get("space", cs[0]["op"] == "space" and cs[0]["body"]):
        asked[ask["load"]] = cs
        for c in cs:
            if c["answer"].get("space"):
                spaces[c["answer"]["space"]["id"]] = (
                    ask.get("trailer") or c["trailer"],
                    c["answer"]["height"],
                    c["broker"],
                    ask["pallets"],
                )
for c in good("unspace"):
    if c["answer"]["result"] == "done":
        need(freed.setdefault(c["id"], c["answer"]["height"]) == c["answer"]["height"], "P197/given back once", c)
ids_of: dict[Any, Any] = defaultdict(set)
for c in good("run"):
    a, shown = c["answer"], {it["id"]: it for it in c["answer"]["bookings"]}
    need(sum(it["pallets"] for it in shown.values()) + a["free"] == a["pallets"], "P90,P197/oversold", c)
    for id, (trailer, height, broker, pallets) in spaces.items():
        if trailer == c["trailer"]:
            if a["height"] < height or a["height"] >= freed.get(id, INF) or broker == VICTIM and a["height"] >= GONE:
                need(id not in shown, "P116,P198/run has too much", c, id)
            elif id in freed or not about[id]:
                need(shown.get(id, {}).get("pallets") == pallets, "P2,P198/run lacks pallets", c, id)
    for it in shown.values():
        if it["load"]:
            ids_of[it["load"]].add(it["id"])
        need(bool(it["load"]) == (c["broker"] in (it["holder"], a["owner"])), "P92/pallets' load", c)
        need(bool(it.get("stranded")) == (a["owner"] == VICTIM and a["height"] >= GONE), "P207/pallets stranded", c)
for load, ids in ids_of.items():
    cs = asked[load]
    need(len(ids) <= (bool(may_save(cs)) if cs[0]["key"] else len(may_save(cs))), "P25,P28/pallets once", cs[0])

# Streams
read_back = {c["id"]: c["answer"]["height"] for c in good("story") if c.get("final")}
for name, events in streams.items():
    kind, _, which = name.partition(" ")
    last = events[-1]["data"]["height"]
    if kind in ("watch", "counts"):
        keys = [
            k
            for k in past
            if (k.startswith("dock/v/") and "ab" <= k[7:] < "z" if kind == "watch" else k.startswith("dock/c/"))
        ]
        same(
            events[0],
            [str((r["key"], r["written_at"], r["value"])) for e in events for r in e["data"]["rows"]],
            list(
                {
                    str((k, w["height"], row(k, w["height"])["value"]))
                    for k in keys
                    for w in past[k]
                    if w["height"] <= last
                }
            ),
            "P41,P166/watch",
        )
        continue
    changes = [change for e in events for change in e["data"]["changes"]]
    # A hold may lapse after its history was read back.
    for change in list(changes):
        it = change["appointment"]
        if it["change"] == "lapsed" and change["height"] > read_back.get(it["id"], INF):
            is_true = state(it["id"], TIP)["state"] == "lapsed" and change["height"] == first_at(secs(it["lapses_at"]))
            need(is_true, "P149/lapses in its block", None, it)
            changes.remove(change)
    ids = at_facility[which] if kind == "visits" else [id for id in revisions if holders[id] == which]
    blind = {
        x["height"] for e in events if e["peer"] == RUN["stolen"] for x in e["data"]["changes"] if x["height"] > REVOKED
    }  # It lacks the new key.
    text = lambda h, it: json.dumps([h, bare(it, *["load", "details", "reason"] * (h in blind))], sort_keys=True)
    same(
        events[0],
        [text(x["height"], x["appointment"]) for x in changes if not x.get("unsaved")],
        [text(h, it) for id in ids for h, it in revisions[id] if h <= last],
        "P143,P154,P229/" + kind,
    )
    if (OWNERS.get(which) or which) != VICTIM or GONE == INF:
        need(
            all(h <= last or it["change"] == "stranded" for id in ids for h, it in revisions[id]),
            "P229/feed reaches the end",
            events[-1],
            name,
            last,
        )
        if kind == "feed" and GONE < INF:
            stranded = {x["appointment"]["id"] for x in changes if x["kind"] == "stranded"}
            need(
                all(id in stranded for id in ids if holds(it := state(id, TIP)) and it["facility"] == "gone"),
                "P127,P207/holder told",
                events[-1],
                name,
            )
            final = [
                it["id"]
                for c in good("run")
                if c.get("final") and c["trailer"] == "tx"
                for it in c["answer"]["bookings"]
                if it["holder"] == which
            ]
            need(
                set(final) <= {s["space"]["id"] for e in events for s in e["data"].get("stranded_spaces", [])},
                "P234/pallets' holder told",
                events[-1],
                name,
            )
