"""A gateway outside the pool reads shards whose keepers have all been replaced since it last read them. The read is
answered, so health must not say that those shards cannot be read. With --control the keepers stay."""

import time
from concurrent.futures import ThreadPoolExecutor

from common import CONTROL, Scene, run, say, until

KEYS = [f"dock/f{nth}/key" for nth in range(60)]


def case():
    term = [] if CONTROL else ["--keeper-term-blocks", 64]
    with Scene(12, 12, ["--voters", 4, "--shards", 8, "--keepers", 2, "--epoch-blocks", 20, *term]) as scene:
        office = scene.peers[0]
        scene.save(office, dict.fromkeys(KEYS, "saved"))
        scene.hurry(office)

        def is_alarmed(peer):
            is_read = scene.call(peer, "POST", "/v1/reads", {"keys": KEYS})[0] == 200
            return is_read and until(lambda: "cannot be read" in str(scene.health(peer)[1].get("error")), 4, gap=0.1)

        with ThreadPoolExecutor(8) as threads:
            list(threads.map(is_alarmed, scene.peers[4:]))
            height, began = scene.height(office), time.time()
            until(lambda: scene.height(office) > height + 300, 120)
            say(f"{scene.height(office) - height} blocks took {time.time() - began:.0f} s")
            alarms = sum(threads.map(is_alarmed, scene.peers[4:]))
        assert all(peer.process.poll() is None for peer in scene.peers)
        say(alarms, "of 8 gateways raised a false alarm")
        return alarms > 0


run(case)
