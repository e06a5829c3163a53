"""A shard's two keepers die while a program only writes to it. The shard must get other keepers before it has filled,
which takes 255 blocks. With --control the gateway is also asked once to read those keys."""

import itertools
import time

from common import CONTROL, Scene, beside, run, say, until

KEYS = [f"@b0/f{nth}/key" for nth in range(64)]


def case():
    with Scene(12, 4, ["--voters", 4, "--shards", 16, "--keepers", 2, "--epoch-blocks", 1000]) as scene:
        office, shard = scene.peers[0], scene.shard_of_no_voter()
        scene.save(office, dict.fromkeys(KEYS, "first"))
        scene.kill(*scene.keepers(shard))
        died, saved_at, refusals = time.time(), [time.time()], []
        if CONTROL:
            scene.call(office, "POST", "/v1/reads", {"keys": KEYS}, timeout=20)

        def write(writer):
            for nth in itertools.count():
                answer = scene.put(office, {f"{key}{writer}": str(nth) for key in KEYS})
                if answer.get("result") == "done":
                    saved_at.append(time.time())
                else:
                    refusals.append(answer)
                    time.sleep(1)

        def is_stuck():
            return bool(refusals) and time.time() > max(died + 100, saved_at[-1] + 30)

        for writer in range(3):
            beside(write, writer)
        until(lambda: is_stuck() or scene.keepers(shard), 200, gap=3)
        keepers = [peer.name for peer in scene.keepers(shard)]
        say(f"{time.time() - died:.0f} s later, shard {shard} is kept by {keepers}. The last refusal: {refusals[-1:]}")
        return is_stuck() and not keepers


run(case)
