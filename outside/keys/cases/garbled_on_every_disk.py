#!/usr/bin/env python3
"""Each imported row is garbled on three disks of four. No block, snapshot or import can help."""
import json
import tempfile
import time

from common import federation, say, verdict

ROWS = 3000

with tempfile.NamedTemporaryFile("w", suffix=".jsonl") as file:
    file.write("".join(json.dumps({"key": f"dock/y/{nth}", "value": f"load {nth:04}"}) + "\n" for nth in range(ROWS)))
    file.flush()
    with federation(4, 4, "--shards", 1, "--epoch-blocks", 1000, "--fold-period", 4, "--import", file.name) as f:
        wanted = {f"dock/y/{nth}": f"load {nth:04}" for nth in range(ROWS)}
        for nth in range(0, 600, 15):
            wanted[f"dock/y/{nth}"] = f"edit {nth:04}"
            assert f.call(f.peers[0], "/v1/transactions", {"writes": {f"dock/y/{nth}": f"edit {nth:04}"}})["answer"]["result"] == "done"
        f.kill(*f.peers)
        for sound, peer in enumerate(f.peers):
            (peer.data / "rows.imported").unlink()
            content = (peer.data / "rows").read_bytes()
            for nth in range(ROWS):
                if nth % 4 != sound:
                    content = content.replace(b"load %04d" % nth, b"lxad %04d" % nth).replace(b"edit %04d" % nth, b"exit %04d" % nth)
            assert content.count(b"lxad") >= ROWS // 2
            (peer.data / "rows").write_bytes(content)
        f.start(*f.peers)

        found: dict[str, str] = {}
        deadline, after = time.time() + 120, ""
        while time.time() < deadline:
            page = f.call(f.peers[1], f"/v1/folders/dock/y/{after}")
            if page["status"] != 200:
                say("a page", page)
                time.sleep(2)
                continue
            found |= {row["key"]: row["value"] for row in page["answer"]["rows"]}
            if not page["answer"]["next"]:
                break
            after = f"?after={page['answer']['next']}"
        print(f"{len(found)} rows were read, and {sum(wanted[key] != value for key, value in found.items())} are wrong")
        verdict(found != wanted, "P173: damaged copies of a shard mend each other")
