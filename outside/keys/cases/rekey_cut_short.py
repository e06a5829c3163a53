#!/usr/bin/env python3
"""`rekey` is killed just after the log has taken the new root key. The operator runs it again, and looks at `peers`."""
import signal

from common import *
from federation import ENVIRONMENT

with federation(4) as f:
    peer, old, new = f.peers[0], f.folder / "old.root", f.folder / "new.root"

    def command(*words):
        code, text = f.command(*words, "--dir", peer.folder)
        print(f"{words[0]}, exit {code}: {text.strip()}")
        return code, text

    def key_to_seal_to():
        call = f.call(f.peers[1], f"/v1/keys/@{peer.broker}/.keys/seal-to")
        assert call["status"] == 200
        return say("a rival reads the key to seal to", call)["value"]

    ENVIRONMENT["HARBORLINE_PASSPHRASE"] = ""
    for file in (old, new):
        assert f.command("keygen", file, "--name", peer.broker)[0] == 0
    assert f.command("rekey", old, "--dir", f.home, "--broker", peer.broker)[0] == 0
    stolen = key_to_seal_to()

    # It runs in short steps, so that it can be killed between two of its transactions.
    rekey = f.spawn(f.program, "rekey", new, "--root", old, "--dir", peer.folder, output="rekey")
    while True:
        time.sleep(0.04)
        rekey.send_signal(signal.SIGSTOP)
        time.sleep(0.5)
        assert rekey.poll() is None, "rekey ended before it could be cut short"
        if f.command("peers", "--root", new, "--dir", peer.folder)[0] == 0:
            break
        rekey.send_signal(signal.SIGCONT)
    rekey.kill()
    assert key_to_seal_to() == stolen, "rekey was cut short too late"

    is_told = command("rekey", new, "--root", old)[0] == 6 or "grant" in command("peers", "--root", new)[1]
    verdict(key_to_seal_to() == stolen and not is_told, "P92: a rekey that was cut short is finished by running it again, or is shown as unfinished")
