#!/usr/bin/env python3
"""Each token is held to its scope, and a revoked one to nothing, before and after its peer is killed and loses its data."""
from copy import copy

from common import *

SCOPES = ["metrics", "read", "book", "admin"]

with federation(4) as f:
    peer, wrong, written = f.peers[0], [], set()

    def create(name, scope):
        code, text = f.command("token", "create", name, "--scope", scope, "--dir", peer.folder)
        assert code == 0, text
        holder = copy(peer)
        holder.token = text.split()[0]
        return holder

    def check(name, holder, rank, when):
        """`rank` is that of the widest scope that the token has."""
        key = f"dock/tokens/{name}-{when}"
        asks = [("/v1/status", None), ("/v1/keys/dock/first/read", None), ("/v1/transactions", {"writes": {key: "x"}}), ("/v1/tokens", None)]
        for needs, (path, body) in enumerate(asks):
            status = f.call(holder, path, body)["status"]
            assert status in (200, 401, 403), f"{path} was answered with {status}"
            if (status == 200) != (needs <= rank):
                wrong.append(f"{name} got {status} for {path}, {when}")
        if rank >= SCOPES.index("book"):
            written.add(key)

    holders = {scope: (create(scope, scope), rank) for rank, scope in enumerate(SCOPES)}
    holders["revoked"] = (create("revoked", "admin"), -1)
    made = copy(peer)
    made.token = f.call(holders["revoked"][0], "/v1/tokens", {"name": "made", "scope": "book"})["answer"]["token"]
    assert f.call(made, "/v1/status")["status"] == 200
    holders["made"] = (made, -1)
    assert f.command("token", "revoke", "revoked", "--dir", peer.folder)[0] == 0
    for when in ("before", "after"):
        if when == "after":
            f.kill(peer)
            f.wipe(peer)
            f.start(peer, disk="empty")
            assert not f.wait_until_booking(), "the peer did not come back"
        for name, (holder, rank) in holders.items():
            check(name, holder, rank, when)
    wrong += {row["key"] for row in f.call(f.peers[1], "/v1/folders/dock/tokens/")["answer"]["rows"]} ^ written
    print(*wrong, sep="\n")
    verdict(wrong, "P85: a token does only what its scope allows, and nothing once it is revoked")
