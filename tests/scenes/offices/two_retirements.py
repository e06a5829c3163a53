"""Two of five equal firms each have a second voter that has just lost power, and retire their offices in the same
second. One retirement leaves 60 seats empty and both leave 80, where the log can spare 66. One must be refused, or
the log must go on. With --control the commands run one after the other."""

import time
from concurrent.futures import ThreadPoolExecutor

from common import CONTROL, FIRMS, Founded, run, say


def case():
    with Founded(["--epoch-blocks", 100, "--shards", 4], [*FIRMS, "edge"]) as scene:
        acme, seconds = scene.peers[0], [scene.join(firm, f"{firm}-second", "--voter") for firm in FIRMS[2:]]
        time.sleep(20)
        scene.kill(*seconds)
        with ThreadPoolExecutor(1 if CONTROL else 2) as threads:
            ends = list(threads.map(lambda firm: scene.command("retire", f"{firm}-office", *scene.signer(firm)), FIRMS[2:]))
        say(ends)
        if any(code != 0 for code, _ in ends):
            return False
        # The retired peers are left running, as the runbook says.
        first, failures = scene.get(acme, "/v1/status")["epoch"], 0
        while failures < 3 and scene.get(acme, "/v1/status")["epoch"] < first + 4:
            failures = 0 if scene.put(acme, {"dock/x/1": "1"}).get("result") == "done" else failures + 1
        say(scene.command("status", "--dir", acme.folder)[1])
        return failures == 3


run(case)
