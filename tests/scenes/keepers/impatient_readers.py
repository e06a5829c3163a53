"""A shard's two keepers die, and a program keeps reading a key there with a timeout of 1.5 s. The shard must get other
keepers. With --control the timeout is 10 s."""

import time

from common import CONTROL, Scene, run, say

KEYS, TIMEOUT = [f"dock/f{nth}/key" for nth in range(100)], 10 if CONTROL else 1.5


def case():
    with Scene(12, 4, ["--voters", 4, "--shards", 16, "--keepers", 2, "--epoch-blocks", 1000]) as scene:
        office, shard = scene.peers[0], scene.shard_of_no_voter()
        scene.save(office, dict.fromkeys(KEYS, "saved"))
        scene.kill(*scene.keepers(shard))
        died, height, unread = time.time(), scene.height(office), list(KEYS)
        while unread and (time.time() < died + 130 or scene.height(office) < height + 100):
            if scene.call(office, "GET", f"/v1/keys/{unread[0]}", timeout=TIMEOUT)[1].get("value") == "saved":
                unread.pop(0)
            else:
                time.sleep(0.5)
        keepers = [peer.name for peer in scene.keepers(shard)]
        say(f"{time.time() - died:.0f} s later, {unread[:1]} cannot be read, and shard {shard} is kept by {keepers}")
        return bool(unread) and not keepers


run(case)
