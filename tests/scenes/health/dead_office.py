"""One of four offices is killed, so the next to stop halts the log. Once health warns of that, `doctor` must say so
too, and a metric must tell of presence, for an alert to use."""

import re

from common import Scene, run, say, until


def case():
    with Scene(flags=["--epoch-blocks", 16]) as scene:
        peer = scene.peers[1]
        scene.kill(scene.peers[3])
        scene.hurry(peer)
        assert until(lambda: scene.health(peer)[1].get("presence_warning"), 400)
        said = scene.command("doctor", "--dir", peer.folder)[1]
        pattern = r"(?m)^harborline_\w*(?:presen|absent|stake|spare|quorum)\w*"
        metrics = re.findall(pattern, scene.get(peer, "/metrics")["text"])
        say(said, metrics)
        return not re.search("present|spare", said) or not metrics


run(case)
