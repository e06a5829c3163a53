"""A peer keeps to `archive_megabytes`. A keeper that is asked for a snapshot writes all of it, whatever the limit.
`--control` has no imported rows, so no snapshot is asked for."""
import re

from common import *


def case():
    with Federation(4, "--shards", 1, "--epoch-blocks", 12, *([] if CONTROL else ["--keys", 200_000])) as f:
        for peer in f.peers:
            path = peer.folder / "settings.toml"
            path.write_text(re.sub(r"(?m)^archive_megabytes.*\n", "", path.read_text()) + "archive_megabytes = 2\n")
        f.start()
        while f.peers[0].put({"dock/a/x": "1"}).get("height", 0) < 80:
            assert time.time() - BEGAN < 200
        sizes = [sum(file.stat().st_size for file in peer.folder.glob("data/archive-*")) for peer in f.peers]
        say("the limit is 2 MB. On disk:", sizes, "by status:", [peer.status()["archive"]["bytes"] for peer in f.peers])
        return max(sizes) > 3_000_000


main(case)
