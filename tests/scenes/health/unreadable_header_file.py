"""A peer cannot read `data/gateway.header.1`, which an earlier release that root ran has left. It must serve, refuse
to start, or fail its health check. With --control the file is readable."""

import shutil

from common import CONTROL, Scene, run, say, until


def case():
    with Scene() as scene:
        peer = scene.peers[1]
        scene.save(peer, {"dock/x/1": "1"})
        header = peer.folder / "data/gateway.header"
        assert until(header.exists)
        scene.kill(peer)
        spare = shutil.copy(header, peer.folder / "data/gateway.header.1")
        spare.chmod(0o600 if CONTROL else 0)
        scene.launch(peer, under=["setpriv", "--bounding-set=-dac_override,-dac_read_search"])

        def read():
            return scene.call(peer, "GET", "/v1/keys/dock/x/1")[:2]

        until(lambda: peer.process.poll() is not None or read()[0] == 200 or scene.health(peer)[0] == 200, 120)
        if peer.process.poll() is not None:
            assert spare.name in (peer.folder / "output").read_text()
            return False
        if until(lambda: read()[0] == 200, 15):
            return False
        say("a read gets", read())
        return until(lambda: scene.health(peer)[0] == 200, 60)


run(case)
