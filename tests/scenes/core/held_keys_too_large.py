"""interface.md, Limits: a transaction may name 1,000 keys and fill 256 KiB. Under `held/` (as `dock/` is in a real
federation) a request of 1 KB is refused as "larger than 768 KiB". `--control` uses the open `dock/`."""
import json

from common import CONTROL, Scene, run, say


def case():
    with Scene(1) as f:
        peer, space, refused = f.peers[0], "dock" if CONTROL else "held", 0
        few = [f"{space}/a/{nth}" for nth in range(50)]
        for at in range(0, 50, 10):
            assert f.put(peer, {key: "v" * 16384 for key in few[at:at + 10]}).get("result") == "done"
        many = {"keys": [f"{space}/b/{nth:04}" + "x" * 189 for nth in range(1000)], "value": "L" * 40}
        assert f.post(peer, "/v1/bookings", {"any_of": [many["keys"]], "value": many["value"]}).get("result") == "booked"
        for path, body in [("/v1/transactions", {"writes": dict.fromkeys(few)}), ("/v1/releases", many)]:
            status, answer = f.call(peer, "POST", path, body)[:2]
            say(path, len(json.dumps(body)), "bytes:", status, answer.get("result") or answer)
            assert answer.get("result") == "done" or status == 400
            refused += status == 400
        return refused


run(case)
