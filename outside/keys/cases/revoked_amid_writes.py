#!/usr/bin/env python3
"""An invitation is used twice. Its first peer is revoked while it writes, and then goes back to a backup from before."""
import re

from common import *

with federation(4) as f:
    code, invitation = f.command("invite", "--dir", f.home, "--broker", "b0")
    assert code == 0, invitation
    peer = f.join("b0", invitation)
    assert peer and not f.wait_until_booking([peer]), "the newcomer does not book"
    again = ["join", invitation.split()[0], "--dir", f.home / "second", "--name", "second", "--listen", "127.0.0.1:20100"]
    code, text = f.command(*again)
    print(f"the invitation's second use, exit {code}: {text}")
    is_used_twice = "second" in f.command("peers", "--dir", f.home, "--broker", "b0")[1]

    f.back_up(peer)
    stop, answers = threading.Event(), {}

    def write(key):
        answers[key] = f.call(peer, "/v1/transactions", {"writes": {key: "x"}})["answer"]

    def keep_writing(writer):
        while not stop.wait(0.02):
            write(f"dock/revoked/{writer}-{time.time()}")

    writers = [threading.Thread(target=keep_writing, args=[writer], daemon=True) for writer in range(4)]
    for writer in writers:
        writer.start()
    time.sleep(1)
    code, text = f.command("revoke", peer.name, "--dir", f.home, "--broker", "b0")
    time.sleep(1)
    stop.set()
    for writer in writers:
        writer.join()
    assert code == 0, text
    last = int(re.search(r"after height (\d+)", text)[1])
    f.kill(peer)
    f.roll_back(peer)
    f.start(peer, disk="old")
    time.sleep(3)
    write("dock/revoked/from-a-backup")
    print("from the backup:", answers["dock/revoked/from-a-backup"])

    pass_blocks(f, f.peers[1], 5)
    page = f.call(f.peers[1], "/v1/folders/dock/revoked/")["answer"]
    saved = {row["key"]: row["written_at"] for row in page["rows"]}
    assert saved and not page["next"]
    late = [key for key, height in saved.items() if height > last]
    untrue = [key for key, answer in answers.items() if answer.get("result") != "unknown" and (answer.get("result") == "done") != (key in saved)]
    print(f"{len(answers)} writes, of which {len(saved)} were saved; after height {last}: {late}; answered falsely: {untrue}")
    verdict(is_used_twice or late or untrue, "P82: a revoked key is denied from the next block, and an invitation works once")
