#!/usr/bin/env python3
"""The three peers that signed the last block lose their `data`. The fourth has all of it, and the three are given `--trust-disk`, as the runbook says."""
from common import *

with federation(4) as f:
    *signers, survivor = f.peers
    height = lambda peer: f.call(peer, "/v1/status")["answer"].get("height")
    f.kill(survivor)
    say("without the fourth", f.call(signers[0], "/v1/bookings", booking("first", "held/slot")))
    pass_blocks(f, signers[0], 5)

    # Two peers are too few for a block, so the fourth catches up and signs nothing.
    f.kill(*signers[1:])
    f.start(survivor)
    time.sleep(10)
    assert height(survivor) == height(signers[0]), "the fourth has not caught up"
    f.kill(signers[0])
    for peer in signers:
        f.wipe(peer)
    f.start(*signers, disk="empty", trust=True)

    is_stuck = f.wait_until_booking([survivor], seconds=45)
    print(f.command("status", "--dir", survivor.folder)[1])
    is_taken = not is_stuck and say("a rival", f.call(signers[1], "/v1/bookings", booking("second", "held/slot"))).get("result") == "taken"
    verdict(not is_taken, "P60 and P66: a peer that has lost `data` fetches it, and the log goes on")
