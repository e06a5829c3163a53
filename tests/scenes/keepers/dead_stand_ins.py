"""All peers but the four offices lose power, and the log goes on. Each shard that is read must get a live keeper, and
not dead peers as stand-ins, again and again. With --control only the two keepers of one shard die."""

import time

from common import CONTROL, Scene, beside, run, say, until

SHARDS, KEYS = 16, [f"dock/f{nth}/key" for nth in range(60)]


def case():
    with Scene(24, 4, ["--voters", 4, "--shards", SHARDS, "--keepers", 2, "--epoch-blocks", 1000]) as scene:
        office = scene.peers[0]
        scene.save(office, dict.fromkeys(KEYS, "saved"))
        scene.kill(*(scene.keepers(scene.shard_of_no_voter()) if CONTROL else scene.peers[4:]))
        died, height, unread = time.time(), scene.height(office), set(KEYS)

        def want(key):
            while scene.call(office, "GET", f"/v1/keys/{key}", timeout=40)[1].get("value") != "saved":
                time.sleep(1)
            unread.discard(key)

        for key in KEYS:
            beside(want, key)
        assert until(lambda: not unread or time.time() > died + 150 and scene.height(office) > height + 100, 300)
        unkept = [shard for shard in range(SHARDS) if not scene.keepers(shard)]
        say(f"{time.time() - died:.0f} s later, {len(unread)} keys cannot be read. No live peer keeps shards {unkept}")
        return bool(unread and unkept)


run(case)
