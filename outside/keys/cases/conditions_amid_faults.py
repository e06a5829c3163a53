#!/usr/bin/env python3
"""Rivals raise one number by conditional writes, amid crashes. Then a recovery loses a write, and keeps an old one."""
from common import *

KEY, QUIET, LOST = "dock/versions/busy", "dock/versions/quiet", "dock/versions/lost"

with federation(5, 4) as f:
    peer, gone = f.gateways("b0")
    read = lambda key, through=peer: f.call(through, f"/v1/keys/{key}")["answer"]
    write = lambda key, version: say(key, f.call(peer, "/v1/transactions", {"if": {key: version}, "writes": {key: "0"}}))["result"]
    assert write(QUIET, None) == write(KEY, None) == "done"
    quiet = read(QUIET)["version"]

    def raise_by_one(thread: int, turn: int) -> int | None:
        gateways = f.gateways(f"b{thread % 2}")
        if "version" not in (row := read(KEY, gateways[0])):
            time.sleep(0.2)
            return None
        body = {"if": {KEY: row["version"]}, "writes": {KEY: str(number := int(row["value"]) + 1)}}
        return until_known(f, gateways, "/v1/transactions", body, f"{thread} {turn}")["result"] == "done" and number

    numbers = sorted(filter(None, amid_faults(f, peer, raise_by_one, 12)))
    print(f"{len(numbers)} writes were saved, and the number is {(last := int(read(KEY)['value']))}")

    f.kill(*f.peers)
    for each in f.peers:
        f.back_up(each)
    f.start(*f.peers)
    assert not f.wait_until_booking() and write(LOST, None) == "done"
    lost = read(LOST)["version"]
    f.kill(*f.peers)
    for each in f.peers:
        f.restore(each)
    f.peers.remove(gone)
    code, text = f.command("dev", "recover", "--dir", f.home, "--drop-peer", gone.name, "--accept-loss", "unseen")
    assert code == 0, text
    f.start(*f.peers)
    assert not f.wait_until_booking() and read(LOST)["value"] is None, "the recovery lost no block"
    endings = [write(LOST, lost), write(LOST, None), write(LOST, lost), write(QUIET, quiet), write(QUIET, quiet)]
    is_kept = numbers == list(range(1, last + 1)) and endings == ["skipped", "done", "skipped", "done", "skipped"]
    verdict(not is_kept, "P167: a conditional write is saved just if its key is still at that version, however old")
