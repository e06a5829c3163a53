"""Healthy peers outside the pool book twice a second. Their status must say `serving`, as their health does.
With --control the voters are asked."""

import itertools
import time

from common import CONTROL, Scene, beside, run, say, until
from federation import day


def case():
    with Scene(12, 4, ["--voters", 4, "--keepers", 3, "--shards", 16]) as scene:
        peers, seen = scene.peers[:4] if CONTROL else scene.peers[4:], []
        scene.facility(scene.peers[0], "DC", doors=map(str, range(1, 41)))

        def book(peer):
            for nth in itertools.count():
                wish = {"facility": "DC", "start": f"{day(2 + nth % 300)}T12:00:00Z", "minutes": 60}
                scene.post(peer, "/v1/appointments", wish | {"load": f"{peer.name}x{nth + 1}"})
                time.sleep(0.5)

        def look(peer):
            while True:
                time.sleep(0.7)
                serving, (code, health) = scene.status(peer).get("serving"), scene.health(peer)
                if code == 200 and all(shard["state"] == "serving" for shard in health["shards"]):
                    seen.append(serving)

        for peer in peers:
            beside(book, peer)
        for peer in peers:
            assert until(lambda: scene.status(peer).get("serving")), f"{peer.name} never served"
        time.sleep(5)
        for peer in peers:
            beside(look, peer)
        assert until(lambda: len(seen) >= 200)
        say(f"{seen.count(False)} of {len(seen)} statuses of healthy peers said that they were not serving")
        return seen.count(False) > len(seen) / 100


run(case)
