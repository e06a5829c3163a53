"""interface.md, Limits: a transaction may name 1,000 keys and fill 256 KiB. Under `held/` (as `dock/` is in a real
federation) a request of 1 KB is refused as "larger than 768 KiB". `--control` uses the open `dock/`."""
from common import *


def case():
    with Federation(1) as f:
        f.start()
        peer, space, refused = f.peers[0], "dock" if CONTROL else "held", 0
        few = [f"{space}/a/{nth}" for nth in range(50)]
        for at in range(0, 50, 10):
            assert peer.put({key: "v" * 16384 for key in few[at:at + 10]}).get("result") == "done"
        many = {"keys": [f"{space}/b/{nth:04}" + "x" * 189 for nth in range(1000)], "value": "L" * 40}
        assert peer.call("/v1/bookings", {"any_of": [many["keys"]], "value": many["value"]})[1].get("result") == "booked"
        for path, body in [("/v1/transactions", {"writes": dict.fromkeys(few)}), ("/v1/releases", many)]:
            status, answer = peer.call(path, body)
            say(path, len(json.dumps(body)), "bytes:", status, answer.get("result") or answer)
            assert answer.get("result") == "done" or status == 400
            refused += status == 400
        return refused


main(case)
