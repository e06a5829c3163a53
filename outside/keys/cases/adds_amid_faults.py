#!/usr/bin/env python3
"""Many callers add to two counters through two gateways, amid crashes. Those with request keys ask until they know."""
from common import *

KEYED, PLAIN = "held/counts/keyed", "dock/counts/plain"

with federation(5, 4) as f:
    gateways = f.gateways("b0")

    def add(thread: int, turn: int) -> tuple[str | None, dict]:
        if thread % 4:
            request = ("/v1/additions", {"add": {KEYED: 1}}, f"{thread // 2} {turn}")  # Some threads share their keys.
            return request[2], until_known(f, random.sample(gateways, 2), *request)
        time.sleep(0.1)
        call = f.call(random.choice(gateways), "/v1/additions", {"add": {PLAIN: 1}})
        return None, call["answer"] or {"result": "unknown" if call["sent"] else "failed"}

    answers = amid_faults(f, gateways[0], add, 64)
    keyed, plain = (int(f.call(f.peers[1], f"/v1/keys/{key}")["answer"]["value"]) for key in (KEYED, PLAIN))
    told = {(name, answer.get("counts", {}).get(KEYED, 0)) for name, answer in answers if name}
    done = [answer["counts"][PLAIN] for name, answer in answers if not name and answer.get("result") == "done"]
    unknown = sum(answer.get("result") == "unknown" for _, answer in answers)
    print(f"{len(dict(told))} request keys counted {keyed}; {len(done)} plain adds and {unknown} unknown ones counted {plain}")
    is_exact = len(dict(told)) == keyed and sorted(count for _, count in told) == list(range(1, keyed + 1))
    is_bounded = len(set(done)) == len(done) and max(done) <= plain <= len(done) + unknown
    verdict(not (is_exact and is_bounded), "P168: an add that is done is counted exactly once, and gets a count of its own")
