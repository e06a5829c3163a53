"""A peer that keeps every shard but does not vote refuses `min_height` reads while it can reach no voter.

Its gateway asks the pool who keeps a shard, and never asks its own peer for the rows.
--control leaves one voter of four running. The log is stalled just the same.
"""
from common import *

KEYS = [f"dock/yard-{n}/0800" for n in range(8)]


def case():
    with Federation(5, "--brokers", 4, "--voters", 4) as f:
        f.start()
        *voters, laptop = f.peers
        height = laptop.put({key: "load" for key in KEYS})["height"]
        time.sleep(5)
        status = laptop.status()
        assert status["serving"] and len(status["shards"]) == 64 and status["height"] >= height, status
        say(f"{laptop.name} wrote {len(KEYS)} keys at height {height}. It is at {status['height']}, and serves all 64 shards")
        for voter in voters[CONTROL:]:
            voter.kill()
        time.sleep(5)
        began = time.time()
        reads = parallel(lambda key: laptop.get(key, min_height=height), KEYS)
        say(f"after {time.time() - began:.0f} s, its reads with min_height={height} got {[code for code, _ in reads]}")
        say("the first:", reads[0][1])
        return any(answer.get("value") != "load" for _, answer in reads)


main(case)
