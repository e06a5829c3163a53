"""On uplinks of 2 Mbit/s, a peer with an empty disk throws away nearly all that its fellows send it.

The 34 MB of rows need 48 s on those links. After four minutes it has been sent several times that, and has kept little.
--control has links that are ten times as fast.
"""
import re
import shutil
import time
import urllib.request

from common import CONTROL, Scene, run, say

UPLOAD_KB_PER_S = 2500 if CONTROL else 250


def sent_megabytes(peer):
    request = urllib.request.Request(f"http://127.0.0.1:{peer.http}/metrics", headers={"Authorization": f"Bearer {peer.token}"})
    text = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10).read().decode()
    return sum(float(it) for it in re.findall(r"^harborline_(?:link_)?(?:bytes_sent|sent_bytes)\S* (\S+)", text, re.MULTILINE)) / 2**20


def case():
    with Scene(4, flags=["--keys", 300_000, "--epoch-blocks", 1000], upload_kb_per_s=UPLOAD_KB_PER_S) as f:  # A real federation's epochs
        *fellows, wiped = f.peers
        rows = wiped.folder / "data/rows"
        whole = rows.stat().st_size
        say(f"the rows take {whole >> 20} MB, which three uplinks carry in {whole / 3 / UPLOAD_KB_PER_S / 1000:.0f} s")
        f.kill(wiped)
        shutil.rmtree(wiped.folder / "data")
        f.start(wiped)
        for _ in range(12):
            time.sleep(20)
            status = f.status(wiped)
            say(f"height {status['height']}, serving: {status['serving']}, kept {rows.stat().st_size >> 20} MB, fellows have sent {sum(map(sent_megabytes, fellows)):.0f} MB")
            if status["serving"]:
                return False
        assert sum(map(sent_megabytes, fellows)) > 2 * whole / 2**20, "little was sent, so the cause is another"
        return True


run(case)
