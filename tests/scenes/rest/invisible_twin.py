"""A booking takes keys with invisible characters, so two brokers hold slots that print alike.

--control: other invisible characters, which are refused.
"""
import unicodedata

from common import *


def case():
    with Federation(4) as f:
        (first, second), twins = f.peers[:2], 0
        f.ok(first, "POST", "/v1/bookings", {"any_of": [["held/ORD/0800"]], "value": "L1"})
        for each in "\u200b\u00ad\ufeff\u2060" if CONTROL else "\ufe0f\ufe0e\ufe00\u034f\u3164\uffa0\u115f\u17b4\u180b\U000e0100":
            status, answer, _ = f.call(second, "POST", "/v1/bookings", {"any_of": [["held/ORD/0800" + each]], "value": "L2"})
            print(f"U+{ord(each):04X} {unicodedata.name(each)}: {status} {answer.get('result', '')}")
            assert status in (200, 400, 422)
            twins += answer.get("result") == "booked"
        print(f.command("list", "held/ORD/", "--dir", first.folder)[1])
        return twins > 0


run(case)
