"""A write of 1,000 small rows that read over 64 blocks ago gets "unknown" after 30 s, again and again, and no abort.

--control writes 900 rows, which weigh under 128 KiB. That is aborted at once.
"""
from common import *

ROWS = 900 if CONTROL else 1000


def case():
    with Federation(4) as f:
        f.start()
        peer = f.peers[0]
        read_height = peer.get("dock/plan/version")[1]["height"]
        while peer.put({"dock/other/n": "x"})["height"] < read_height + 80:
            pass
        body = {"read_height": read_height, "reads": ["dock/plan/version"], "writes": {f"dock/plan/{n}": "x" for n in range(ROWS)}}
        results = []
        for key in (None, "request-1", "request-1"):
            began, tip = time.time(), peer.status()["height"]
            answer = peer.call("/v1/transactions", body, key)[1]
            results.append(answer["result"])
            say(f"read at {read_height}, tip {tip}, request key {key}: after {time.time() - began:.1f} s, {answer['result']}: {answer['message'][:110]}")
        assert f.saves(), "the log has stopped"
        return set(results) != {"failed"}


main(case)
