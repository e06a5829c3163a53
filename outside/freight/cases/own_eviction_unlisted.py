#!/usr/bin/env python3
"""A firm evicts an appointment of its own at its own facility. Its dispatchers' list and calendar must say so."""

import sys

from scene import book, scene, show

with scene() as (owner, _, _):
    id = book(owner)[1]["appointment"]["id"]
    answer = show("the eviction", owner.call("POST", f"/v1/facilities/F/appointments/{id}/state", {"state": "evicted"}))
    assert answer[1]["result"] == "done"
    paths = ["/v1/appointments?day=2100-01-04", "/v1/stranded-appointments"]
    lists = [show(path, owner.call("GET", path))[1]["appointments"] for path in paths]
sys.exit(any([each["state"] for each in listed] != ["evicted"] for listed in lists))
