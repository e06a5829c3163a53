#!/usr/bin/env python3
"""Keys inside and outside a range are written amid crashes, while the range is listed in small pages and watched."""
from common import *

FOLDER, BOUNDS = "dock/ranges/", "prefix=b&start=b2&end=b7"

with federation(5, 4) as f:
    peer, is_over = f.peers[0], threading.Event()
    writes: list[tuple] = []

    def follow_range(after: int = 0) -> None:
        while not is_over.wait(0.2):
            after = watch(f, peer, f"{FOLDER}?{BOUNDS}&from={after}", None, "range", is_over.is_set) or after

    def write_or_list(thread: int, turn: int) -> tuple | None:
        if thread < 8:  # Each of these threads has keys of its own, so a block has one write to a key at most.
            values = {f"{FOLDER}{letter}{random.randrange(9)}-{thread}": random.choice([None, str(turn), str(turn)]) for letter in "abc"}
            height = until_known(f, f.gateways("b1"), "/v1/transactions", {"writes": values}, f"{thread} {turn}")["height"]
            writes.extend([(height, key, value) for key, value in values.items() if FOLDER + "b2" <= key < FOLDER + "b7"])
            return None
        rows, more = [], ""
        while "rows" in (page := f.call(peer, f"/v1/folders/{FOLDER}?{BOUNDS}&limit=5{more}")["answer"]):
            rows += [(row["key"], row["value"]) for row in page["rows"]]
            if not page["next"]:
                return page["height"], rows
            more = f"&height={page['height']}&after={page['next']}"
        time.sleep(0.2)
        return None

    def held_at(height: int) -> list:
        newest = {key: value for at, key, value in sorted(writes) if at <= height}
        return sorted(row for row in newest.items() if row[1] is not None)

    (watcher := threading.Thread(target=follow_range, daemon=True)).start()
    listings = list(filter(None, amid_faults(f, peer, write_or_list, 12)))
    f.pass_blocks(20)
    is_over.set()
    watcher.join()
    events = [entry["data"] for entry in map(json.loads, (f.folder / "record.jsonl").read_text().splitlines()) if entry.get("event") == "changes"]
    told = [(row["written_at"], row["key"], row["value"]) for event in events for row in event["rows"]]
    wrong = [height for height, rows in listings if rows != held_at(height)]
    print(f"{len(wrong)} of {len(listings)} listings were wrong; the watch told of {len(told)} of {len(writes)} writes")
    assert listings and writes
    verdict(wrong or sorted(told) != sorted(writes), "P166: a listing or a watch of a range has all of its rows, and no other")
