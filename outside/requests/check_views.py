"""Lists, boards, reports, receipts and calendars, against the appointments' histories."""

import datetime
import json
import re
from collections import Counter
from zoneinfo import ZoneInfo

from check_appointments import (
    at_facility,
    bare,
    held,
    holders,
    holds,
    is_full,
    overlap,
    revisions,
    span,
    standing,
    state,
)
from check_log import GONE, INF, OWNERS, PLANS, TIP, T, good, high, low, need, of, ops, secs
from federation import Json


def gist(it: Json) -> Json:
    return json.dumps(bare(it, "version", "stranded"), sort_keys=True)


def is_listed(it: Json) -> Json:
    return it["state"] != "cancelled" and not (
        it["state"] == "lapsed" and revisions[it["id"]][it["sequence"] - 1][1]["state"] == "held"
    )


def same(c: Json, shown: Json, expected: Json, kind: str) -> None:
    need(
        sorted(shown) == sorted(expected),
        kind,
        c,
        "shown:",
        list(set(shown) - set(expected))[:2],
        "expected:",
        list(set(expected) - set(shown))[:2],
    )


for c in good("list") + good("search") + good("visits") + good("stranded"):
    h = c["answer"]["height"]
    its = [
        it
        for id in (
            at_facility[c["facility"]]
            if c["op"] == "visits"
            else [id for id in revisions if holders[id] == c["broker"]]
        )
        if (it := state(id, h))
    ]
    its = [it for it in its if "cancelled=true" in c["path"] or is_listed(it)]
    if c["op"] == "stranded":
        its = [it for it in its if span(it)[1] > T[h] + 60 and holds(it) and it["facility"] == "gone" and h > GONE]
        need({it["id"] for it in its} <= {it["id"] for it in c["answer"]["appointments"]}, "P202,P207/stranded list", c)
        continue
    its = [it for it in its if (it["load"] == c["load"] if c["op"] == "search" else it["start"][:10] == c["date"])]
    same(
        c,
        list(map(gist, c["answer"]["appointments"])),
        list(map(gist, its)),
        {"list": "P198/list", "search": "P156/search", "visits": "P154/visits"}[c["op"]],
    )
    for it in c["answer"]["appointments"]:
        if holds(it) and span(it)[1] > T[min(h, TIP)] + 60 and h != GONE:
            need(
                bool(it["stranded"]) == (it["facility"] == "gone" and h > GONE),
                "P207/shown as stranded",
                c,
                it,
                h,
                GONE,
            )
for c in good("one"):
    need(
        any(
            (it := state(c["id"], h)) and gist(it) == gist(c["answer"])
            for h in range(low(c["began"]), high(c["at"]) + 1)
        ),
        "P96,P198/one",
        c,
    )
for c in ops["one"] + ops["story"]:
    need(c["status"] != 404, "P32/absent", c)
for c in good("story"):
    need(
        [(r["height"], r["appointment"]) for r in c["answer"]["revisions"]]
        == [r for r in revisions.get(c["id"], []) if r[0] <= c["answer"]["height"]],
        "P198/history",
        c,
        c["id"],
    )
for c in good("day") + good("free") + good("report"):
    a, facility = c["answer"], c["facility"]
    h, plan = a["height"], PLANS[facility]
    first = datetime.datetime.fromisoformat(c["date"]).replace(tzinfo=ZoneInfo(plan["time_zone"])).timestamp()
    if c["op"] == "day":
        key = lambda it, load: str(
            [it[k] for k in ("id", "door", "start", "minutes")]
            + [load, it["state"] if load or it["state"] in ("held", "requested") else "booked"]
        )
        same(
            c,
            [key(it, it["load"]) for it in a["holdings"]],
            [
                key(
                    it | {"minutes": int(held(it)[1] - held(it)[0]) // 60},
                    it["load"] if c["broker"] in (OWNERS[facility], holders[it["id"]]) else None,
                )
                for it in standing(facility, h)
                if overlap(held(it), (first, first + 86400))
            ],
            "P92,P116,P198/day",
        )
        need(
            not a["queued"] and not a["flooders"] and not any(it.get("breaks") for it in a["holdings"]),
            "P113,P147/no false charge",
            c,
            a["queued"],
            [it for it in a["holdings"] if it.get("breaks")],
        )
    elif c["op"] == "free":
        slot = plan["slot_minutes"] * 60
        expected = [
            (s, d)
            for s in range(int(first), int(first) + 86400, slot)
            for d in plan["doors"]
            if s > T[h] + 60
            and not any(it["door"] == d and overlap(held(it), (s, s + slot)) for it in standing(facility, h))
        ]
        if "limit_per_day" in plan and is_full(c, c["broker"], first, h):
            expected = []
        same(
            c,
            [(secs(it["start"]), it["door"]) for it in a["free"] if secs(it["start"]) > T[h] + 60],
            expected,
            "P199/free",
        )
    else:
        its = [
            (holders[id], it["state"], it["state"] == "evicted" and revisions[id][it["sequence"] - 1][1]["state"])
            for id in at_facility[facility]
            if (it := state(id, h)) and it["start"][:10] == c["date"]
        ]
        for line in a["brokers"]:
            n = Counter(s for b, *both in its if b == line["broker"] for s in both)  # An evicted one keeps its mark.
            need(
                [line[k] for k in ("appointments", "arrived", "completed", "no_shows", "cancellations", "evictions")]
                == [
                    n.total() // 2,
                    n["arrived"] + n["completed"],
                    n["completed"],
                    n["no_show"],
                    n["cancelled"],
                    n["evicted"] - its.count((line["broker"], "evicted", "requested")),  # Those were declined.
                ],
                "P211/report",
                c,
                line,
                n,
            )

for e in of("receipt"):
    rs = revisions[e["id"]]
    it, has_lapsed = [it for h, it in rs if h <= (e["height"] or INF)][-1], state(e["id"], TIP)["state"] == "lapsed"
    if need(
        e["saved"][0] == 0,
        "P115,P203/no receipt" + " of a lapsed one" * has_lapsed,
        e,
        e["id"],
        e["height"],
        e["saved"][1],
    ) and need(e["verified"][0] == 0, "P44/verifies", e, e["verified"]):
        text = e["verified"][1]
        need(
            f'held door "{it["door"]}" at "{it["facility"]}" from {it["start"]} for {it["minutes"]} minutes' in text,
            "P115/what it held",
            e,
            it,
            text,
        )
        need(holds(state(e["id"], TIP)) or "only until" in text, "P115/until when", e, text)
for c in good("calendar"):
    text = c["answer"]["text"].replace("\r\n ", "")
    gap = r"SUMMARY:APPOINTMENTS AT facility (.*) ARE MISSING FROM THIS CALENDAR"
    unread, events = re.findall(gap, text), [each for each in text.split("BEGIN:VEVENT") if not re.search(gap, each)]
    own = [id for id in revisions if holders[id] == c["broker"]]
    shown = lambda h: {id for id in own if is_listed(it := state(id, h)) and it["facility"].lower() not in unread}
    need(
        any(set(re.findall(r"UID:(\w+)", "".join(events))) == shown(h) for h in range(low(c["began"]), high(c["at"]) + 1)),
        "P235/calendar",
        c,
    )
for e in of("audit"):
    need(e["result"][0] == 0, "P286/audit", e, e["result"][1][-500:])
