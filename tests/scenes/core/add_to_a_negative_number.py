"""An addition takes "-5" for a counter, where other text than 0 to 2^63 - 1 is to get 409. --control has "minus 5"."""
from common import *


def case():
    with Federation(4) as f:
        f.start()
        assert f.peers[0].put({"dock/counts/n": "minus 5" if CONTROL else "-5"})["result"] == "done"
        code, answer = f.peers[0].call("/v1/additions", {"add": {"dock/counts/n": 10}})
        say(code, answer.get("message") or answer)
        assert code in (200, 409)
        return code == 200


main(case)
