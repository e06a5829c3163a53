#!/usr/bin/env python3
"""A gateway dies just after it has lifted a bar. The owner bars that broker again, and then the lifting is repeated."""

import sys
import threading

from scene import scene, show

with scene() as (_, first, second):
    assert show("a bar", first.call("PUT", "/v1/barred/b2", key="bar 1"))[1]["result"] == "done"
    threading.Thread(target=second.call, args=("DELETE", "/v1/barred/b2", None, "lift")).start()
    assert any(first.call("GET", "/v1/barred") == (200, {"barred": []}) for _ in range(5000))
    second.kill()
    assert show("a later bar", first.call("PUT", "/v1/barred/b2", key="bar 2"))[1]["result"] == "done"
    show("the lifting's repeat", first.call("DELETE", "/v1/barred/b2", key="lift"))
    barred = show("the bars", first.call("GET", "/v1/barred"))[1]["barred"]
sys.exit(barred != ["b2"])
