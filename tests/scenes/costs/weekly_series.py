"""A firm books stops in turn at two facilities that are alike, but that at one it has an appointment a week for five
years. A stop must cost its gateway about as many messages at either. With --control the series has four weeks."""

import statistics

from common import CONTROL, Scene, run, say
from federation import day


def case():
    with Scene(8, 4, ["--voters", 4, "--keepers", 2]) as scene:
        peer, costs = scene.peers[6], {"plain": [], "weekly": []}
        for name in costs:
            scene.facility(scene.peers[0], name)
        row = {"facility": "weekly", "start": f"{day(2)}T03:00:00Z", "minutes": 60, "load": "milk run"}
        scene.ok(peer, "POST", "/v1/appointment-batches", {"appointments": [row], "weeks": 4 if CONTROL else 260})
        for nth in range(12):
            for name, counts in costs.items():
                before = scene.metric(peer, "client_sent_messages_total")
                stop = {"facility": name, "start": f"{day(3 + nth % 5)}T{10 + nth // 5}:00:00Z", "minutes": 60}
                scene.ok(peer, "PUT", f"/v1/loads/{name}{nth + 1}/stops/PU", stop)
                counts.append(scene.metric(peer, "client_sent_messages_total") - before)
        say("messages for each stop:", costs)
        return statistics.median(costs["weekly"][2:]) > statistics.median(costs["plain"][2:]) + 3


run(case)
