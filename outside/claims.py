"""Replays the rows of one resource's folder, as docs/reference/claims.md describes them."""

import base64
import re
import struct
from collections import defaultdict
from dataclasses import dataclass
from typing import Any

NUMBER = r"([A-Z][0-9a-f]*)"
ROW = re.compile(rf".*/{NUMBER * 2}\.([eho])\.{NUMBER * 4}")
CLAIM, EVICTION, GIFT = 0, 2, 3  # the kinds of row, but for an amendment
GRAIN = 300  # Every slot is a multiple of this many seconds.


@dataclass
class Change:
    """A booking gains or loses some `spots`, each a lane and the start of a grain of time."""

    height: int
    time: float
    id: str
    holder: str
    is_gain: bool
    spots: set  # A confirmation gains none.
    lapse: int | None = None  # in milliseconds, if the gain is a hold


class Reader:
    def __init__(self, value: str | dict) -> None:
        self.rest = base64.b64decode(value["base64"]) if isinstance(value, dict) else value.encode()

    def take(self, layout: str) -> Any:
        found, self.rest = struct.unpack_from("<" + layout, self.rest), self.rest[struct.calcsize("<" + layout) :]
        return found[0] if len(found) == 1 else found

    def spots(self) -> set:
        start, minutes, _, first, length = self.take("IHHHB")
        further = int.from_bytes(self.take(f"{length}s"), "little")
        lanes = [first] + [first + 1 + bit for bit in range(8 * length) if further >> bit & 1]
        return {(lane, time) for lane in lanes for time in range(60 * start, 60 * (start + minutes), GRAIN)}


def lane_names(rows: list[dict]) -> dict[int, str]:
    names: dict[int, str] = {}
    for reader in (Reader(row["value"]) for row in rows if "/lanes" in row["key"]):
        for _ in range(reader.take("H")):
            lane, length = reader.take("HB")
            names.setdefault(lane, reader.take(f"{length}s").decode())
    return names


def number_in(text: str) -> int:
    """A bulk eviction's numbers are spelled so that they sort backwards."""
    return int(text[1:] or "0", 16) ^ (16 ** (len(text) - 1) - 1 if ord(text[0]) != ord("@") + len(text) else 0)


def replay(rows: list[dict], frozen: dict, strays: list[str], owner: str | None = None) -> list[Change]:
    """Every change, in the log's order. `frozen` has the holder and spots of each booking of version 1.

    Rows that no route makes go to `strays`. So do holds, confirmations, evictions, gifts and freed time, unless the `owner` is named.
    """
    placed = [(list(map(number_in, match.groups())), row) for row in rows if (match := ROW.fullmatch(row["key"]))]
    live: dict[tuple, tuple[str, str, set]] = {}
    lapses: dict[tuple, int] = {}
    groups: dict[tuple, list] = defaultdict(list)  # a page and a holder's number -> its claims there
    holders: dict[tuple, str] = {}  # a holder's number and an id -> who signed its claim. An owner gives time only to those.
    changes = []

    def release(target: tuple, part: set | None = None) -> None:
        id, holder, spots = live[target]
        if time < lapses.get(target, time + 1):
            lost = set(spots) if part is None else spots & part
            spots -= lost
            changes.append(Change(position[1], time / 1000, id, holder, False, lost))

    for (page, number, _, *position), row in sorted(placed, key=lambda each: each[0][3:]):
        reader = Reader(row["value"])
        time, fact = reader.take("QB")
        if fact in (CLAIM, GIFT):
            id, is_hold = reader.take("10sB")
            holder = row["writer"] if fact == CLAIM else holders.get((number, id), "")
            if fact == CLAIM:
                holders[number, id] = holder
            if is_hold and not owner or fact == GIFT and (row["writer"] != owner or not holder):
                strays.append(row["key"])
                continue
            if is_hold:
                lapses[tuple(position)] = reader.take("QB")[0]
            live[tuple(position)] = (id.hex(), holder, spots := reader.spots())
            groups[page, number].append(tuple(position))
            lapse = lapses.get(tuple(position))
            changes.append(Change(position[1], time / 1000, id.hex(), holder, True, set(spots), lapse))
            continue
        if fact == EVICTION:
            if row["writer"] != owner:
                strays.append(row["key"])
            for target in groups[page, number]:
                release(target)
            continue
        _, naming = reader.take("BB")
        target = reader.take("IQIH") if naming else (reader.take("10s").hex(), page)
        if target[0] in frozen:
            holder, spots = frozen[target[0]]
            live.setdefault(target, (target[0], holder, {spot for spot in spots if spot[1] // 86400 == page}))
        effect = {0: "release", 1: owner and "confirm", 2: "note", 3: row["writer"] == owner and "vacate"}.get(reader.take("B"))
        if target not in live or not effect or effect != "note" and row["writer"] not in (live[target][1], owner):
            strays.append(row["key"])
        elif effect == "release":
            release(target, reader.spots() if reader.take("B") else None)
        elif effect == "vacate":
            release(target, reader.spots())
        elif effect == "confirm" and time < lapses.get(target, 0):
            del lapses[target]
            changes.append(Change(position[1], time / 1000, *live[target][:2], True, set()))
    return changes
