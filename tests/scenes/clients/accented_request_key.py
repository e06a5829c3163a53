"""The command line refuses any request key that is not ASCII, though `--help` says "Any text but an empty one".

A booking is saved over HTTP under the key Müller-7. Its repeat at the command line exits with 1, "saved nothing", and says that the key has
control characters. With --control the key is Mueller-7.
"""
from common import *


def case():
    with Federation() as f:
        peer, key = f.peers[0], "Mueller-7" if CONTROL else "Müller-7"
        assert peer.ok("POST", "/v1/bookings", {"any_of": [["held/F1/0800"]], "value": "L7"}, key=key.encode())["result"] == "booked"
        again = peer.cli("book", "held/F1/0800", "L7", "--request-key", key)
        print(f"exit {again.returncode}: {again.stdout}{again.stderr}")
        return again.returncode != 0


main(case)
