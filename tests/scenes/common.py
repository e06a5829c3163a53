"""What the scenes add to the outside check's test federation."""

import re
import signal
import sys
import time
import traceback

from federation import Federation

CONTROL = "--control" in sys.argv
BEGAN = time.time()


def say(*words):
    print(f"[{time.time() - BEGAN:6.1f}]", *words, flush=True)


class Scene(Federation):
    """With `upload_kb_per_s`, every peer has that limit from its first start."""

    def __init__(self, *words, upload_kb_per_s=None, **more):
        super().__init__(*words, **more)
        self.upload_kb_per_s = upload_kb_per_s

    def start(self, *peers):
        for peer in peers if self.upload_kb_per_s else []:
            limit_upload(peer, self.upload_kb_per_s)
        super().start(*peers)

    def facility(self, peer, name, doors=("1", "2", "3"), **more):
        hours = {day: ["00:00", "24:00"] for day in ["mon", "tue", "wed", "thu", "fri", "sat", "sun"]}
        return self.ok(peer, "PATCH", f"/v1/facilities/{name}", {"time_zone": "UTC", "doors": list(doors), "hours": hours} | more)

    def post(self, peer, path, body):
        return self.call(peer, "POST", path, body, timeout=60)[1]

    def put(self, peer, writes):
        return self.post(peer, "/v1/transactions", {"writes": writes})

    def status(self, peer):
        return self.call(peer, "GET", "/v1/status", timeout=5)[1]


def limit_upload(peer, kb_per_s):
    settings = peer.folder / "settings.toml"
    settings.write_text(f"upload_kb_per_s = {kb_per_s}\n" + re.sub(r"(?m)^upload_kb_per_s.*\n", "", settings.read_text()))


def run(case):
    """Exits with 1 if `case` sees the bug, with 0 if it does not, and with 2 if it cannot tell."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        is_there = case()
    except Exception:
        traceback.print_exc()
        print("CANNOT TELL")
        sys.exit(2)
    print("THE BUG IS THERE" if is_there else "no bug seen")
    sys.exit(1 if is_there else 0)
