"""All four voters of eight peers are killed. A read that names a height must still be answered through each gateway,
if a peer that is up keeps the key. With --control two voters are killed, which is a stall too."""

import time
from concurrent.futures import ThreadPoolExecutor

from common import CONTROL, Scene, run, say

KEYS = [f"dock/f{nth}/a" for nth in range(12)]


def case():
    with Scene(8, 4, ["--voters", 4, "--keepers", 3, "--shards", 8]) as scene:
        voters, reads = scene.peers[:4], [(gateway, key) for gateway in scene.peers[4:] for key in KEYS]
        for _ in range(5):
            height = scene.save(voters[0], dict.fromkeys(KEYS, "here"))
        for gateway, key in reads:
            assert scene.get(gateway, f"/v1/keys/{key}")["value"] == "here"
        scene.kill(*voters[: 2 if CONTROL else 4])
        time.sleep(5)

        def is_answered(read):
            return scene.call(read[0], "GET", f"/v1/keys/{read[1]}?min_height={height}")[1].get("value") == "here"

        with ThreadPoolExecutor(len(reads)) as threads:
            # The second time, nothing is still on its way.
            for _ in range(2):
                answers = list(zip(reads, threads.map(is_answered, reads), strict=True))
        kept = {key for (_, key), answered in answers if answered}
        refused = [(gateway.name, key) for (gateway, key), answered in answers if key in kept and not answered]
        say(f"{len(kept)} keys were read through some gateway. These reads of those were refused: {refused}")
        return bool(refused) or not kept


run(case)
