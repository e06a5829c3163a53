"""Replays the rows of one resource's folder, as docs/reference/claims.md describes them. It knows claims, releases and notes, which are all that freight's routes make."""

import base64
import re
import struct
from dataclasses import dataclass
from typing import Any

NUMBER = r"([A-Q][0-9a-f]*)"
ROW = re.compile(rf".*/{NUMBER * 2}\.([eho])\.{NUMBER * 4}")
GRAIN = 300  # Every slot is a multiple of this many seconds.


@dataclass
class Change:
    """A booking gains or loses some `spots`, each a lane and the start of a grain of time."""

    height: int
    time: float
    id: str
    holder: str
    is_gain: bool
    spots: set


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


def replay(rows: list[dict], frozen: dict, strays: list[str]) -> list[Change]:
    """Every change, in the log's order. `frozen` has the holder and spots of each booking of version 1. Rows that no route makes go to `strays`."""
    placed = [([int(part[1:] or "0", 16) for part in match.groups()], row) for row in rows if (match := ROW.fullmatch(row["key"]))]
    live: dict[tuple, tuple[str, str, set]] = {}
    changes = []
    for (page, _, _, *position), row in sorted(placed, key=lambda each: each[0][3:]):
        reader = Reader(row["value"])
        time, is_amendment = reader.take("QB")
        if not is_amendment:
            id, is_hold = reader.take("10sB")
            if is_hold:
                strays.append(row["key"])
                continue
            live[tuple(position)] = (id.hex(), row["writer"], spots := reader.spots())
            changes.append(Change(position[1], time / 1000, id.hex(), row["writer"], True, set(spots)))
            continue
        _, naming = reader.take("BB")
        target = reader.take("IQIH") if naming else (reader.take("10s").hex(), page)
        if target[0] in frozen:
            holder, spots = frozen[target[0]]
            live.setdefault(target, (target[0], holder, {spot for spot in spots if spot[1] // 86400 == page}))
        effect = {0: "release", 2: "note"}.get(reader.take("B"))
        if target not in live or not effect or effect == "release" and row["writer"] != live[target][1]:
            strays.append(row["key"])
        elif effect == "release":
            id, holder, spots = live[target]
            lost = spots & reader.spots() if reader.take("B") else set(spots)
            spots -= lost
            changes.append(Change(position[1], time / 1000, id, holder, False, lost))
    return changes
