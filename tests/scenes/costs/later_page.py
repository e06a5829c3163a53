"""A folder has 20 keys that start with `a`, and 1,000 others. A reader lists the 20 in pages of ten. Between its pages
the others are written again, and 110 blocks pass. With the prefix, the second page must cost a gateway little more
than the same ten rows do without it. With --control the keys that are written again lie in another folder."""

from common import CONTROL, Scene, run, say


def case():
    with Scene(8, 8, ["--keepers", 3, "--shards", 4]) as scene:
        writer = scene.peers[0]

        def write_others(folder, value):
            for first in range(0, 1000, 250):
                scene.save(writer, {f"{folder}z{nth:03}": value for nth in range(first, first + 250)})

        scene.save(writer, {f"dock/jobs/a{nth:02}": "mine" for nth in range(20)})
        write_others("dock/jobs/", "queued")
        page = scene.get(writer, "/v1/folders/dock/jobs/?prefix=a&limit=10")
        write_others("dock/elsewhere/" if CONTROL else "dock/jobs/", "done")
        while scene.save(writer, {"dock/clock/tick": "1"}) < page["height"] + 110:
            pass

        def messages(peer, bounds):
            before = scene.metric(peer, "client_sent_messages_total")
            answer = scene.get(peer, f"/v1/folders/dock/jobs/?{bounds}limit=10&height={page['height']}&after={page['next']}")
            assert [row["key"] for row in answer["rows"]] == [f"dock/jobs/a{nth}" for nth in range(10, 20)], answer
            return scene.metric(peer, "client_sent_messages_total") - before

        costs = [(messages(peer, ""), messages(peer, "prefix=a&")) for peer in scene.peers]
        say("messages with no bounds, and with the prefix:", costs)
        return any(ranged > 5 * plain + 50 for plain, ranged in costs)


run(case)
