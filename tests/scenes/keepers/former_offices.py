"""Four firms move to new offices, and keep the old ones running as standby voters. The new offices then lose their
archive files and rows together. The old ones still have every block, so confirmed rows must be read again.
With --control one new office keeps its archive files."""

import time

from common import CONTROL, Scene, run, say, until

KEYS = [f"dock/f{nth}/key" for nth in range(24)]


def case():
    with Scene(flags=["--epoch-blocks", 30, "--shards", 4, "--keepers", 2]) as scene:
        old = list(scene.peers)
        scene.save(old[0], dict.fromkeys(KEYS, "saved"))
        scene.hurry(old[0])
        assert until(lambda: scene.height(old[0]) > 70)
        new = [scene.join(peer.broker, f"new{peer.number}", "--voter") for peer in old]
        for peer in old:
            scene.must("voter", peer.name, "--standby", *scene.signer(peer.broker))

        def is_relieved(peer):
            status = scene.get(peer, "/v1/status")
            holds_nothing = not status["shards"] and status["archive"]["bytes"] == 0
            return holds_nothing and status["serving"] and not scene.health(peer)[1].get("in_pool", True)

        def is_read():
            code, answer, _ = scene.call(old[0], "POST", "/v1/reads", {"keys": KEYS})
            assert code != 200 or all(row["value"] == "saved" for row in answer["rows"])
            return code == 200

        assert until(lambda: all(map(is_relieved, old)), 300)
        say("the new offices have the seats, the archive and the rows")
        scene.kill(*new)
        for peer in new:
            (peer.folder / "data/rows").unlink()
            for file in [] if CONTROL and peer is new[0] else peer.folder.glob("data/archive-*"):
                file.unlink()
        scene.start(*new)
        began, height = time.time(), scene.height(old[0])
        while time.time() < began + 60 or scene.height(old[0]) < height + 60:
            if is_read():
                return False
        return all(scene.get(peer, "/v1/status")["mending"] for peer in new)


run(case)
