#!/usr/bin/env python3
"""A recovery from old disks loses confirmed bookings. Their tickets are unknown, even if the block that they read is lost too."""
from common import booking, federation, pass_blocks, say, verdict

with federation(4) as f:
    peer = f.peers[0]
    f.pause(*f.peers)
    for each in f.peers:
        f.back_up(each)
    f.resume(*f.peers)
    tickets = []
    for nth in range(2):
        tickets.append(say("a booking", f.call(peer, "/v1/bookings", booking("L1", f"held/lost/{nth}")))["ticket"])
        pass_blocks(f, peer, 5)

    f.kill(*f.peers)
    for each in f.peers:
        f.roll_back(each)
    code, text = f.command("dev", "recover", "--dir", f.home, "--accept-loss", "unproved,unseen,notarized,blocks,shards")
    assert code == 0, text
    f.start(*f.peers)
    assert not f.wait_until_booking()
    assert f.call(peer, "/v1/keys/held/lost/1")["answer"]["value"] is None, "the recovery lost nothing"
    f.pass_blocks(90)  # The new log passes the heights of both tickets' windows
    results = [say(f"the ticket that read at {ticket.split('@')[1]}", f.call(peer, f"/v1/outcomes/{ticket}"))["result"] for ticket in tickets]
    verdict(results != ["unknown"] * 2, "P169: a ticket that a lost block may have confirmed is unknown")
