#!/usr/bin/env python3
"""A booking from the last blocks before a recovery is asked about again, while each peer loses `data` in turn and mends."""
from common import *

with federation(5, 4) as f:
    (peer, gone), slot = f.gateways("b0"), "held/last/0800"
    book = lambda what, through=peer: say(what, f.call(through, "/v1/bookings", booking("L1", slot), "L1 in"))
    ticket = book("the booking", gone)["ticket"]
    settle = lambda what: say(what, f.call(peer, f"/v1/outcomes/{ticket}"))
    # While the slot stands, it bears the request out, and no block is needed.
    assert f.call(peer, "/v1/releases", {"keys": [slot], "value": "L1"})["answer"]["result"] == "done"

    f.kill(*f.peers)
    f.peers.remove(gone)
    assert f.command("dev", "recover", "--dir", f.home, "--drop-peer", gone.name)[0] == 0
    f.start(*f.peers)
    assert not f.wait_until_booking()
    assert book("a repeat, after the recovery")["result"] == "booked" and settle("its ticket")["result"] == "done"

    def lose_data(each):
        f.kill(each)
        f.wipe(each)
        f.start(each, disk="empty")
        assert not f.wait_until_booking([each])
        while f.call(each, "/v1/status")["answer"]["mending"]:
            f.pass_blocks(5)

    lose_data(peer)
    is_settled = settle("its ticket, after one peer has mended")["result"] == "done"
    for each in f.peers[1:]:
        lose_data(each)
    assert f.call(peer, f"/v1/history/{slot}")["status"] == 200, "the block itself cannot be had"
    is_repeated = book("a repeat, after all have mended")["result"] == "booked"
    verdict(not (is_settled and is_repeated), "P29, P76: after a recovery, a repeat gives its first result and an old ticket can be settled")
