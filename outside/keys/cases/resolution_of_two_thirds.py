#!/usr/bin/env python3
"""Four of six equal brokers, which is just two-thirds, declare a namespace. Then a fifth signs."""
from common import *

with federation(6) as f:
    change = f.folder / "change"

    def resolution(verb, *flags):
        code, text = f.command("resolution", verb, change, "--dir", f.home, *flags)
        print(f"{verb}, exit {code}: {text.strip()}")
        return code == 0

    def is_declared():
        result = say("a write", f.call(f.peers[0], "/v1/transactions", {"writes": {"annex/1": "x"}}))["result"]
        assert result in ("done", "denied")
        return result == "done"

    assert resolution("propose", "--declare", "annex")
    assert all(resolution("sign", "--broker", f"b{number}") for number in range(4))
    resolution("sign", "--broker", "b0")
    has_passed_early = resolution("submit") or is_declared()
    assert has_passed_early or resolution("sign", "--broker", "b4") and resolution("submit") and is_declared(), "five of six could not pass it"
    verdict(has_passed_early, "P84: only over two-thirds of the stake changes the namespaces")
