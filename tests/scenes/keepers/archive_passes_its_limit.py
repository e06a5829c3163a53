"""Each peer's archive has 1 MB while ten epochs of 3 MB close, and is then restarted with 5 MB. It must keep to that
as it catches up. With --control each has 5 MB from the start."""

import base64
import os
import signal

from common import CONTROL, Scene, run, say, set_setting, until

LIMIT_MB, EPOCHS = 5, 10


def case():
    with Scene(flags=["--shards", 16, "--epoch-blocks", 30]) as scene:
        writer = scene.peers[0]

        def limit(megabytes):
            for peer in scene.peers:
                scene.signal(signal.SIGTERM, peer)
                peer.process.wait()
                set_setting(peer, "archive_megabytes", megabytes)
                scene.start(peer)
                scene.wait(peer)

        def sizes():
            return [sum(it.stat().st_size for it in peer.folder.glob("data/archive-*")) / 1e6 for peer in scene.peers]

        limit(LIMIT_MB if CONTROL else 1)
        scene.hurry(writer)
        first = scene.get(writer, "/v1/status")["epoch"] + 1
        for epoch in range(first, first + EPOCHS):
            assert until(lambda: scene.status(writer).get("epoch", 0) >= epoch)
            for nth in range(5):
                values = {f"dock/big{nth}/{key}": base64.b64encode(os.urandom(11250)).decode() for key in range(40)}
                scene.save(writer, values)
        limit(LIMIT_MB)
        is_passed = until(lambda: max(sizes()) > 1.25 * LIMIT_MB, 40)
        say(f"the limit is {LIMIT_MB} MB, and the archives take {sizes()} MB")
        return is_passed


run(case)
