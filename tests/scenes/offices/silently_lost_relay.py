"""acme and bolt relay for cargo and drays, and bolt is down, so the log needs acme's relay. acme's line gets a new
address, and its name follows at once. In two tries of three, a write must be confirmed within 8 s, where 5 s are
promised. With --control cargo and drays can be dialled."""

import subprocess
import time

from common import CONTROL, FIRMS, Founded, run, say

ADDRESSES = {firm: f"{firm}.example:{7400 + nth}" for nth, firm in enumerate(FIRMS)}
CARDS = {firm: ["--listen", f"0.0.0.0:{it[-4:]}", "--address", it, "--relay"] for firm, it in ADDRESSES.items()}
if not CONTROL:
    CARDS |= {key: ["--via", f"{ADDRESSES['acme']},{ADDRESSES['bolt']}"] for key in FIRMS[2:]}


def nft(command):
    subprocess.run(["nft", command], check=True)


def case():
    scene, waits = Founded(["--shards", 4], cards=CARDS), []
    names = {f"{firm}.example": "127.0.0.1" for firm in FIRMS}
    scene.name(names | {"acme.example": "127.0.1.1"})
    # With no UDP, no hole is punched.
    nft("table ip faults { chain input { type filter hook input priority filter; meta l4proto udp drop; }; }")
    with scene:
        acme, bolt, _, _ = scene.peers
        scene.kill(bolt)
        for line in range(1, 4):
            calm = time.time() + 22
            while time.time() < calm:
                scene.save(acme, {"dock/x/1": "1"})
            nft(f"add rule ip faults input ip daddr 127.0.1.{line} drop; add rule ip faults input ip saddr 127.0.1.{line} drop")
            scene.name(names | {"acme.example": f"127.0.1.{line + 1}"})
            began = time.time()
            scene.save(acme, {"dock/x/1": "2"})
            waits.append(time.time() - began)
        say("the first writes took", waits)
        return sorted(waits)[1] > 8


run(case)
