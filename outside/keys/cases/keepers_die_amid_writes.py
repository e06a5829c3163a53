#!/usr/bin/env python3
"""Both keepers of a shard die for good while programs write and read in every shard. Stand-ins must take their places, and later
the dead come back with their old rows. No confirmed write may be lost, and no read may be older than one."""

import itertools
import random
import threading
import time
from collections import defaultdict

from common import federation, in_parallel, verdict

FOLDERS, WRITERS, SECONDS = 48, 6, 240

with federation(10, 10, "--shards", 8, "--keepers", 2, "--epoch-blocks", 1000) as f:
    keepers = defaultdict(list)
    for peer in f.peers:
        for each in f.health(peer)["shards"]:
            keepers[each["shard"]].append(peer)
    shard, dead = random.choice([each for each in keepers.items() if len(each[1]) == 2])
    keys = [f"dock/f{nth}/n" for nth in range(FOLDERS)]
    saved: dict[str, int] = dict.fromkeys(keys, 0)  # the highest number that was confirmed under each key
    sent, refused = dict(saved), set[tuple]()
    wrong: list[str] = []
    counts: dict[str, int] = defaultdict(int)
    gateways, stop = [peer for peer in f.peers if peer not in dead], threading.Event()

    def read(key: str) -> bool:
        least = saved[key]
        call = f.call(random.choice(gateways), f"/v1/keys/{key}", timeout=3)
        if call["status"] == 200:
            found = int(call["answer"]["value"] or 0)
            wrong.extend([f"{key} was {found} after {least}: {call}"] * (not least <= found <= sent[key] or (key, found) in refused))
        counts["reads" if call["status"] == 200 else "unanswered reads"] += 1
        return call["status"] == 200

    def write(own: list[str]) -> None:
        """A key is written again only once its last write has a result, so its numbers rise."""
        open_calls: dict[str, threading.Thread] = {}

        def send(key: str) -> None:
            number = sent[key] = sent[key] + 1
            while not stop.is_set():
                answer = f.call(random.choice(gateways), "/v1/transactions", {"writes": {key: str(number)}}, f"{key} {number}")["answer"]
                counts[f"writes {answer.get('result')}"] += 1
                if answer.get("result") == "done":
                    saved[key] = number
                    return
                if answer.get("result") not in (None, "unknown"):
                    return refused.add((key, number))
                time.sleep(1)

        for key in itertools.takewhile(lambda _: not stop.wait(0.1), itertools.cycle(own)):
            if key not in open_calls or not open_calls[key].is_alive():
                open_calls[key] = threading.Thread(target=send, args=(key,), daemon=True)
                open_calls[key].start()
            threading.Thread(target=read, args=(random.choice(keys),), daemon=True).start()

    def until_all_are_read(after: str) -> None:
        began = time.time()
        while not all(in_parallel(read, keys, 16)):
            if time.time() > began + SECONDS:
                return wrong.append(f"some keys could not be read {SECONDS} s after {after}")
        print(f"every key was read {time.time() - began:.0f} s after {after}", flush=True)

    for nth in range(WRITERS):
        threading.Thread(target=write, args=(keys[nth::WRITERS],), daemon=True).start()
    time.sleep(10)
    f.kill(*dead)
    until_all_are_read(f"{[peer.name for peer in dead]}, which keep shard {shard}, died")
    stand_ins = [peer for peer in gateways if shard in (each["shard"] for each in f.health(peer)["shards"])]
    assert stand_ins or wrong, "no key was in that shard"
    time.sleep(5)
    f.kill(*stand_ins)
    f.start(*dead)
    gateways[:] = [peer for peer in f.peers if peer not in stand_ins]
    until_all_are_read(f"they came back with old rows, and the stand-ins {[peer.name for peer in stand_ins]} died")
    f.start(*stand_ins)
    gateways[:] = f.peers
    time.sleep(10)
    until_all_are_read("all were back")
    stop.set()
    print(dict(counts), *wrong[:5], sep="\n")
    verdict(wrong, "P310: a shard whose keepers have died gets others, and loses nothing")
