"""Each answer about an appointment, against its history. An expelled broker's are known from their facilities' feeds."""

import datetime
import functools
import itertools
import re
from collections import Counter, defaultdict
from typing import Any
from zoneinfo import ZoneInfo

from check_log import (
    CLOSED,
    GONE,
    INF,
    OWNERS,
    PLANS,
    RESEALED,
    REVOKED,
    RUN,
    TIP,
    VICTIM,
    T,
    by_op,
    first_at,
    good,
    heights,
    high,
    low,
    may_save,
    need,
    of,
    ops,
    requests,
    secs,
    words,
)
from federation import Json

revisions: dict[Any, Any] = {}
holders: dict[Any, Any] = {}
streams: dict[Any, Any] = defaultdict(list)
for e in of("event"):
    streams[e["stream"]].append(e)
for c in good("story"):
    if c.get("final"):
        revisions[c["id"]], holders[c["id"]] = (
            [(r["height"], r["appointment"]) for r in c["answer"]["revisions"]],
            c["broker"],
        )


def bare(it: Json, *more: Json) -> Json:
    return {k: v for k, v in it.items() if k not in ("holder", *more)}


for name in PLANS:
    for change in [change for e in streams["visits " + name] for change in e["data"]["changes"]]:
        if GONE < INF and (it := change["appointment"])["holder"] == VICTIM:
            revisions.setdefault(it["id"], []).append((change["height"], bare(it)))
            holders[it["id"]] = VICTIM
at_facility: dict[Any, Any] = defaultdict(list)
by_load: dict[Any, Any] = defaultdict(list)
for id, rs in revisions.items():
    at_facility[rs[0][1]["facility"]].append(id)
    by_load[rs[0][1]["load"]].append(id)


def span(it: Json) -> tuple[float, float]:
    return (secs(it["start"]), secs(it["start"]) + 60 * it["minutes"])


def held(it: Json) -> tuple[float, float]:
    """Its span, less the time that a mark has freed."""
    return (secs(it["start"]), secs(it["freed_from"])) if "freed_from" in it else span(it)


def holds(it: Json) -> Json:
    return it and it["state"] not in ("cancelled", "evicted", "lapsed")


def overlap(one: Json, other: Json) -> bool:
    return max(one[0], other[0]) < min(one[1], other[1])


def extends(it: Json, to: Json) -> bool:
    """Whether `to` has the same start and door, and more minutes."""
    is_in_place = secs(to["start"]) == secs(it["start"]) and to.get("door", it["door"]) == it["door"]
    return is_in_place and to.get("minutes", 0) > it["minutes"]


def state(id: str, height: int) -> Json:
    it = next((it for h, it in reversed(revisions.get(id, [])) if h <= height), None)
    if it and it["state"] in ("held", "requested") and secs(it["lapses_at"]) <= T[min(height, TIP)]:
        return it | {"state": "lapsed", "change": "lapsed", "sequence": it["sequence"] + 1}
    return it


@functools.cache
def standing(facility: str, height: int) -> Json:
    return [
        it
        for id in at_facility[facility]
        if holds(it := state(id, height)) and not (holders[id] == VICTIM and height >= GONE)
    ]


def states(c: Json) -> Json:
    hs = heights(c)
    return [it for h in hs if (it := state(c["id"], h))] + [it for h, it in revisions.get(c["id"], []) if h in hs]


for facility in PLANS:
    for height in sorted({h for id in at_facility[facility] for h, _ in revisions[id]}):
        now = sorted(standing(facility, height), key=lambda it: (it["door"], span(it)))
        holding = [it for it in now if overlap(held(it), span(it))]
        need(
            not any(a["door"] == b["door"] and overlap(held(a), held(b)) for a, b in itertools.pairwise(holding)),
            "P1,P90,P106/door twice",
            None,
            facility,
            height,
        )
        if limit := PLANS[facility].get("limit_per_day"):
            need(
                max(Counter((holders[it["id"]], it["start"][:10]) for it in now).values(), default=0) <= limit,
                "P147/over the limit",
                None,
                height,
            )
about: dict[Any, Any] = defaultdict(list)
for cs in requests.values():
    if "id" in cs[0] and may_save(cs):
        about[cs[0]["id"]].append(cs)
CAUSE = {
    "moved": "move",
    "cancelled": "cancel",
    "confirmed": "confirm",
    "edited": "edit",
    "approved": "booked",
    "unmarked": "booked",
}
for id, rs in revisions.items():
    need([it["sequence"] for _, it in rs] == list(range(len(rs))), "P198/sequence", None, id)
    need(all(it["load"] for _, it in rs), "P152/load readable", None, id)
    causes = Counter(cs[0]["body"]["state"] if cs[0]["op"] == "rule" else cs[0]["op"] for cs in about[id])
    for kind, count in Counter(CAUSE.get(it["change"], it["change"]) for _, it in rs[1:]).items():
        if kind == "evicted":
            causes[kind] += sum(
                cs[0]["body"]["broker"] == holders[id] and cs[0]["facility"] == rs[0][1]["facility"]
                for cs in by_op("sweep")
            )
        need(
            count <= causes[kind]
            or kind == "lapsed"
            and count == 1
            or kind == "stranded"
            and rs[0][1]["facility"] == "gone"
            or kind in ("evicted", "stranded")
            and holders[id] == VICTIM
            and rs[-1][0] > GONE,
            "P25,P28/a request behind each revision",
            None,
            id,
            kind,
        )
    need(
        secs(rs[0][1]["start"]) > T[rs[0][0]],
        "P195/ahead of the clock",
        None,
        id,
        rs[0][0],
        round(T[rs[0][0]] - secs(rs[0][1]["start"]), 1),
    )
    need(rs[0][1]["facility"] != "gone" or rs[0][0] <= GONE, "P116/booked at an expelled owner's", None, id)
    need(all(h <= CLOSED or it["change"] == "lapsed" for h, it in rs), "P121/closed", None, id)
    for (_, old), (h, new) in itertools.pairwise(rs):
        if new["change"] == "lapsed":
            need(
                old["state"] in ("held", "requested") and h == first_at(secs(old["lapses_at"])),
                "P149/lapses in its block",
                None,
                id,
                h,
            )
        need(
            new["change"] == "lapsed"
            or holds(old)
            and not (old["state"] in ("held", "requested") and secs(old["lapses_at"]) <= T[h]),
            "P149/changed after its end",
            None,
            id,
            h,
            new["change"],
        )
        if new["change"] in ("moved", "cancelled"):
            is_extension = old["state"] == new["state"] == "arrived" and extends(old, new)
            need(old["state"] in ("booked", "held", "requested") or is_extension, "P144/marked yet changed", None, id)
        if new["change"] == "moved":
            need(
                old["state"] != "held" or new.get("lapses_at") == old["lapses_at"],
                "P149/move keeps the lapse",
                None,
                id,
            )
        elif holders[id] == VICTIM and h > GONE:
            need(
                (old["state"], new["state"]) != ("completed", "evicted"),
                "P144/expelled firm's completed visit evicted",
                None,
                id,
            )
            need(old["minutes"] == new["minutes"], "P90/expelled firm's visit half evicted", None, id)
        else:
            need(
                all(old[k] == new[k] for k in ("door", "start", "minutes")),
                "P107/keeps its place",
                None,
                id,
                h,
                new["change"],
            )
        if "freed_from" in new:
            # It is freed from the next five minutes after a block that the mark's request had seen.
            dates = [T[g] for g in range(max(h - 65, 1), h + 1) if span(new)[0] <= T[g] + 4 * 3600]
            froms = {max(span(new)[0], (date // 300 + 1) * 300) for date in dates}
            need(
                new["state"] in ("completed", "no_show")
                and held(new)[1] in ({held(old)[1]} if "freed_from" in old else froms),
                "P305/frees only the rest of a marked visit",
                None,
                id,
                h,
            )
        need(new["change"] == "edited" or old["load"] == new["load"], "P152/keeps its load", None, id, h, new["change"])
    for h, it in rs:
        if it["facility"] == "approve" and it["change"] in ("booked", "moved"):
            need((it["state"] == "requested") == (holders[id] != OWNERS["approve"]), "P148/request", None, id)


def starts(ask: Json) -> range:
    return range(
        int(secs(ask["start"])),
        int(secs(ask.get("latest_start", ask["start"]))) + 1,
        60 * PLANS[ask["facility"]]["slot_minutes"],
    )


def is_full(ask: Json, broker: str, start: float, height: int, but: str | None = None, planned: int = 0) -> bool:
    date = datetime.datetime.fromtimestamp(start, ZoneInfo(PLANS[ask["facility"]]["time_zone"])).date().isoformat()
    own = [
        it["id"] for it in standing(ask["facility"], height) if holders[it["id"]] == broker and it["start"][:10] == date
    ]
    return but not in own and len(own) + planned >= PLANS[ask["facility"]].get("limit_per_day", INF)


def free_starts(ask: Json, broker: str, height: int, but: str | None = None) -> list[int]:
    """Free both before and after block `height`, since an answer may be of its midst."""
    others = [it for h in (height - 1, height) for it in standing(ask["facility"], max(h, 0)) if it["id"] != but]
    doors = [ask["door"]] if "door" in ask else PLANS[ask["facility"]]["doors"]
    is_free = lambda s, door: (
        not any(it["door"] == door and overlap(held(it), (s, s + 60 * ask["minutes"])) for it in others)
    )
    return [
        s
        for s in starts(ask)
        if s > T[height] and not is_full(ask, broker, s, height, but) and any(is_free(s, door) for door in doors)
    ]


def check_booked(c: Json, ask: Json, it: Json, height: int | None, kind: str) -> None:
    rs = revisions.get(it["id"], [])
    if need(rs, "P2/confirmed and missing " + kind, c, it["id"]):
        need(rs[0][1] == it and height in (None, rs[0][0]), "P26/as answered " + kind, c, rs[0], it)
        need(
            secs(it["start"]) in starts(ask)
            and it["minutes"] == ask["minutes"]
            and ask.get("door", it["door"]) == it["door"]
            and (it["state"] == "held") == ("hold_seconds" in ask),
            "P195/as asked",
            c,
        )
        if kind == "book":
            need(
                any(
                    min(free_starts(ask, c["broker"], h, it["id"]), default=INF * 9) >= secs(it["start"])
                    for h in heights(c)
                ),
                "P110,P150/earliest",
                c,
            )


def check_current(c: Json, first: Json, current: Json) -> None:
    seen = [state(first["id"], h) for h in range(max(low(c["began"]), revisions[first["id"]][0][0]), high(c["at"]) + 1)]
    shown = current or first
    need(
        any(it and bare(it, "version", "stranded") == bare(shown, "version", "stranded") for it in seen),
        "P114/current",
        c,
        shown,
        seen[-1:],
    )


for cs in by_op("book"):
    ask, ids = cs[0]["body"], by_load[cs[0]["body"]["load"]]
    need(len(ids) <= (bool(may_save(cs)) if cs[0]["key"] else len(may_save(cs))), "P25,P28/booked once", cs[0], ids)
    for id in ids:
        for twin in [it for other in ids if other != id and holds(it := state(other, revisions[id][0][0]))]:
            need(
                False,
                "P114/keyless twin"
                + (
                    " of a changed one"
                    if any(
                        it["change"] in ("moved", "edited") for _, it in revisions[twin["id"]][: twin["sequence"] + 1]
                    )
                    else ""
                ),
                cs[0],
                id,
                twin,
            )
    for c in cs:
        a = c["answer"]
        if a.get("result") == "booked" and (c["key"] or not a["repeat"]):
            check_booked(c, ask, a["appointment"], a["height"], "book")
        if a.get("result") == "booked" and a["repeat"] and a["appointment"]["id"] in revisions:
            check_current(c, a["appointment"], a.get("current"))
        if a.get("result") == "taken":
            need(any(not free_starts(ask, c["broker"], h) for h in heights(c)), "P33,P110/taken", c)
        if "reached the limit" in words(c):
            need(
                any(all(is_full(ask, c["broker"], s, h) for s in starts(ask)) for h in heights(c)),
                "P147/refused below the limit",
                c,
            )
        if a.get("result") == "denied":
            last = heights(c)[-1]
            need(
                last >= CLOSED
                or last >= GONE
                and (c["broker"] == VICTIM or ask["facility"] == "gone")
                or last >= REVOKED
                and c["peer"] == RUN["stolen"]
                or "lapsed" in words(c)
                and "hold_seconds" in ask,
                "P10/denied",
                c,
                words(c),
            )
for cs in by_op("trip"):
    asks = cs[0]["body"]["appointments"]
    made = [sorted(revisions[id][0][0] for id in by_load[ask["load"]]) for ask in asks]
    need(all(each == made[0] for each in made), "P151/whole", cs[0])
    need(len(made[0]) <= (bool(may_save(cs)) if cs[0]["key"] else len(may_save(cs))), "P25,P28/trip once", cs[0])
    need(
        not any(
            holds(state(o, revisions[i][0][0]))
            for ask in asks
            for i in by_load[ask["load"]]
            for o in by_load[ask["load"]]
            if o != i
        ),
        "P114/keyless trip twice",
        cs[0],
    )
    for c in cs:
        a = c["answer"]
        for nth, it in enumerate(a.get("appointments", [])):
            check_booked(c, asks[nth], it, a["height"], "trip")
            if a["repeat"] and it["id"] in revisions:
                check_current(c, it, a.get("current_appointments", [None] * 10)[nth])
        if a.get("result") == "taken" and "pallets" not in words(c):

            def fits(left: Json, height: int, placed: Json) -> Json:
                if not left:
                    return True
                ask, others = (
                    left[0],
                    [
                        (it["facility"], it["door"], held(it))
                        for h in (height - 1, height)
                        for it in standing(left[0]["facility"], max(h, 0))
                    ]
                    + placed,
                )
                options = [
                    (ask["facility"], d, (s, s + 60 * ask["minutes"]))
                    for s in free_starts(ask, c["broker"], height)
                    for d in ([ask["door"]] if "door" in ask else PLANS[ask["facility"]]["doors"])
                    if not is_full(
                        ask,
                        c["broker"],
                        s,
                        height,
                        planned=sum(p[0] == ask["facility"] and p[2][0] // 86400 == s // 86400 for p in placed),
                    )
                ]
                return any(
                    fits(left[1:], height, placed + [o])
                    for o in options
                    if not any(o[:2] == p[:2] and overlap(o[2], p[2]) for p in others)
                )

            need(
                any(not fits(asks, h, []) for h in heights(c)), "P33,P151/trip taken though it fits", c, asks, words(c)
            )
rows_by_load: dict[Any, Any] = defaultdict(list)
for cs in by_op("batch"):
    for nth, ask in enumerate(cs[0]["body"]["appointments"]):
        answers = [(c, c["answer"]["rows"][nth]) for c in cs if "rows" in c["answer"]]
        rows_by_load[ask["load"]].append((cs, answers))
        if cs[0]["key"]:
            need(
                len(
                    {
                        (r["appointment"] or {}).get("id") or r["result"]
                        for c, r in answers
                        if r["result"] != "unknown" and "closed" not in r["message"]
                    }
                )
                <= 1,
                "P212/keeps its result",
                cs[0],
                [(c["n"], r["result"], r["message"]) for c, r in answers],
            )
        for c, r in answers:
            if r["result"] == "booked":
                check_booked(c, ask, r["appointment"], None, "row")
            if r["result"] == "already" and need(
                r["appointment"]["id"] in revisions, "P2/confirmed and missing row", c
            ):
                check_current(c, r["appointment"], None)
            if r["result"] == "taken":
                need(any(not free_starts(ask, c["broker"], h) for h in heights(c)), "P33/row taken", c)
                need(
                    any(not any(holds(state(id, h)) for id in by_load[ask["load"]]) for h in heights(c))
                    or c["at"] > RESEALED.get(c["broker"], INF * 9),
                    "P156/taken though already booked",
                    c,
                    ask,
                    r["message"],
                )
for load, runs in rows_by_load.items():
    ids = sorted(by_load[load], key=lambda id: revisions[id][0][0])
    for nth, id in enumerate(ids):
        h = revisions[id][0][0]
        twins = [it for other in ids[:nth] if holds(it := state(other, h))]
        need(
            not twins,
            "P156/row booked twice"
            + (
                " after a new sealing key"
                if T[h] > RESEALED.get(holders[id], INF * 9) and all(it["sequence"] for it in twins)
                else ""
            ),
            runs[0][0][0],
            load,
            nth,
            id,
            h,
            twins,
        )


def is_rebooked(c: Json, it: Json) -> bool:
    """Whether another had some of the time that its mark has freed, while `c` ran."""
    others = (other for h in heights(c) for other in standing(it["facility"], h))
    return any(other["door"] == it["door"] and overlap(held(other), (held(it)[1], span(it)[1])) for other in others)


for op in ("move", "cancel", "confirm", "edit", "rule"):
    for c in ops[op]:
        a, id, why = c["answer"], c["id"], words(c)
        if not need(id in revisions, "P2/known and missing", c, id):
            continue
        made, seen = [it for h, it in revisions[id] if h == a.get("height")], states(c)
        if a.get("result") == "booked":
            need(a["appointment"] in made, "P26/moved as answered", c, a["appointment"], made)
            if a["repeat"]:
                check_current(c, a["appointment"], a.get("current"))
            old = revisions[id][a["appointment"]["sequence"] - 1][1]
            need(c["body"].get("replaces", old["version"]) == old["version"], "P105/replaces", c)
            need(
                old["state"] != "booked" or a["appointment"]["state"] == "booked" or c["body"].get("give_up_approval"),
                "P208/approval",
                c,
            )
        elif a.get("result") == "done":
            is_so = {
                "cancel": lambda it: not holds(it),
                "confirm": lambda it: holds(it) and it["state"] not in ("held", "requested"),
                "edit": lambda it: it["load"] == c["body"]["load"],
                "rule": lambda it: it["state"] == c["body"]["state"],
            }[op]
            need(any(map(is_so, seen)), "P26/done " + op, c, why)
        elif a.get("result") == "taken":
            need(
                any(
                    (it := state(id, g))
                    and not free_starts(
                        {"facility": it["facility"], "minutes": it["minutes"]}
                        | ({"door": it["door"]} if it["state"] == "arrived" and extends(it, c["body"]) else {})
                        | c["body"],
                        c["broker"],
                        h,
                        id,
                    )
                    for h in heights(c)
                    for g in (h - 1, h)
                ),
                "P33/move taken",
                c,
            )
        elif c["status"] in (404, 409):
            for pattern, is_so in [
                ("lapsed", lambda it: it["state"] == "lapsed"),
                ("been cancelled|is cancelled", lambda it: it["state"] == "cancelled"),
                ("lost its door|is evicted", lambda it: it["state"] == "evicted"),
                ("has marked", lambda it: it["state"] in why),
                ("changed since", lambda it: it["version"] != c["body"]["replaces"]),
                ("not been approved|only the facility's owner", lambda it: it["state"] == "requested"),
                ("is held", lambda it: it["state"] == "held"),
                ("approves each move", lambda it: it["state"] == "booked"),
                ("no no-show yet", lambda it: secs(it["start"]) > T[min(*heights(c), TIP)]),
                ("has been booked since", lambda it: is_rebooked(c, it)),
                ("no appointment", lambda it: False),
            ]:
                if re.search(pattern, why):
                    need(any(map(is_so, seen)), "P33/true refusal " + op, c, why)
for cs in by_op("sweep"):
    for c in [c for c in cs if c["answer"].get("result") == "done"][:1]:
        hs, ids = heights(c), [id for id in at_facility[c["facility"]] if holders[id] == c["body"]["broker"]]
        count = sum(it["change"] == "evicted" and h == c["answer"]["height"] for id in ids for h, it in revisions[id])
        need(c["answer"]["evicted"] <= count, "P145/count", c, count, c["answer"]["evicted"])
        left = [
            id
            for id in ids
            if all(
                (it := state(id, h)) and it["state"] in ("booked", "held", "requested") and span(it)[1] > T[h]
                for h in hs
            )
        ]
        need(len(left) <= c["answer"]["remaining"], "P145/takes all", c, left)
        for id in ids:
            for (_, old), (h, new) in zip(revisions[id], revisions[id][1:]):
                if (
                    new["change"] == "evicted"
                    and h == c["answer"]["height"]
                    and not any(r[0]["op"] == "rule" and r[0]["body"]["state"] == "evicted" for r in about[id])
                ):
                    need(old["state"] in ("booked", "held", "requested"), "P145/spares marks", c, id)
                    need(
                        new.get("reason") == c["body"]["reason"],
                        "P143/reason of a bulk eviction",
                        c,
                        id,
                        new.get("reason"),
                    )
