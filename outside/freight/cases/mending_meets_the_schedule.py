#!/usr/bin/env python3
"""One of four voters, on a slow line, finds blocks damaged while it archives their epoch. It must neither panic nor blame the epoch.

The voter then fetches single blocks for the archive, and whole stripes to mend. Whether those meet rests on timing, so there are three tries.
"""

import os
import struct
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import wires
from federation import Federation, Peer, until

EPOCH_BLOCKS = 200
SHARE_BYTES_MIN = 20000  # No header is as large
wires.LAG_SECONDS = 0.55  # The mender then gives up on the seats, and a single block still comes in time
stop = threading.Event()


def write(peer: Peer, nth: int) -> None:
    while not stop.is_set():
        writes = {f"@{peer.broker}/w{nth}/{key}": os.urandom(7000).hex() for key in range(2)}
        if peer.call("POST", "/v1/transactions", {"writes": writes})[0] != 200:
            time.sleep(0.2)


def damage_the_last_epoch(blocks: Path) -> None:
    """Under half of each stripe, or the voter would fetch the whole stripe."""
    index = next(blocks.parent.glob(f"{blocks.name}?*")).read_bytes()
    lines = struct.iter_unpack("<4sIQ", index[: len(index) // 16 * 16])
    middles = [offset + size // 2 for _, size, offset in lines if size > SHARE_BYTES_MIN][10 - EPOCH_BLOCKS :]
    with open(blocks, "r+b") as file:
        for nth, middle in enumerate(middles):
            if nth % 9 in (0, 1, 4, 6):
                file.seek(middle)
                file.write(b"damage")


def complaints(peer: Peer) -> list[str]:
    lines = [line for name in ("output", "peer.log") for line in (peer.dir / name).read_text().splitlines()]
    return [line for line in lines if "panicked" in line or "cannot be archived" in line]


def attempt(slow: Peer, other: Peer, epoch: int) -> list[str]:
    blocks = slow.dir / "data/blocks-0"
    until(200, "the epoch's end", lambda: other.status().get("height", 0) >= EPOCH_BLOCKS * epoch - 6)
    slow.wire(wires.LAG)
    damage_the_last_epoch(blocks)
    until(200, "the others to archive it", lambda: other.status().get("archive", {}).get("archived_epoch", 0) >= epoch)
    os.truncate(blocks, blocks.stat().st_size - 200000)  # Within 10 s the voter notices, and looks at all of its blocks
    time.sleep(30)
    slow.wire(wires.WHOLE)
    return complaints(slow)


try:
    with tempfile.TemporaryDirectory() as folder, Federation(sys.argv[1], f"{folder}/f", 4, 4, 23000, epoch_blocks=EPOCH_BLOCKS) as federation:
        slow, *others = federation.peers
        for nth in range(6):
            threading.Thread(target=write, args=[others[nth % 3], nth], daemon=True).start()
        found = next(filter(None, (attempt(slow, others[0], epoch) for epoch in (1, 3, 5))), list[str]())
        stop.set()
except (RuntimeError, TimeoutError, OSError):
    traceback.print_exc()
    print("could not tell")
    sys.exit(2)
print(*found, "BROKEN" if found else "kept", sep="\n")
sys.exit(bool(found))
