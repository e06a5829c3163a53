"""A peer sends several times its `upload_kb_per_s`, since its gateway's links are not limited.

It books a sheet of appointments through that peer, and counts the bytes that other peers' sockets have received from
it, by the kernel's counters. It needs `ss`. --control: the sheet goes through another peer's gateway.
"""
import re
import subprocess
import time

from common import CONTROL, Scene, limit_upload, run
from federation import day

LIMIT = 100


def sent(peer):
    """What each of the peer's connections has sent, but for HTTP and for those to itself."""
    text = subprocess.run(["ss", "-tinpH"], capture_output=True, text=True, check=True).stdout
    own = re.findall(rf":(\d+) +\S+:(\d+) +users:.*pid={peer.process.pid},.*\n.*?bytes_acked:(\d+)", text)
    ends = {(here, there) for here, there, _ in own}
    return {(here, there): int(count) for here, there, count in own if int(here) != peer.http and (there, here) not in ends}


def case():
    with Scene(5, 4, ["--voters", 4]) as f:
        owner, limited = f.peers[1], f.peers[4]
        f.kill(limited)
        limit_upload(limited, LIMIT)
        f.start(limited)
        f.wait(limited)
        f.facility(owner, "ORD", ["1-40"])
        rows = [{"facility": "ORD", "start": f"{day(2 + n % 200)} {n // 200:02}:00", "minutes": 60, "load": f"L{n}",
                 "details": {"notes": "x" * 800}} for n in range(4000)]
        before, began = sent(limited), time.time()
        answer = f.ok(f.peers[0] if CONTROL else limited, "POST", "/v1/appointment-batches", {"appointments": rows}, timeout=240)
        after, seconds = sent(limited), time.time() - began
        assert after and {row["result"] for row in answer["rows"]} == {"booked"}
        rate = sum(count - before.get(link, 0) for link, count in after.items()) / 1000 / seconds
        print(f"With a limit of {LIMIT} kB/s, it sent {rate:.0f} kB/s to other peers for {seconds:.0f} s")
        return rate > 1.5 * LIMIT


run(case)
