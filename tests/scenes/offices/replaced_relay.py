"""acme and bolt relay for cargo and drays. acme's machine is lost, and is replaced by the guide's commands, at the same
address. Three epochs later bolt's office is switched off, and writes must go on.
With --control, `relay = true` is also put in the new peer's settings."""

import time
import tomllib

from common import CONTROL, Founded, drop, run, say, set_setting, until

ACME, BOLT, EPOCH_BLOCKS = "127.0.0.1:7401", "127.0.0.1:7402", 16
CARDS = {
    "acme": ["--listen", ACME, "--address", ACME, "--relay"],
    "bolt": ["--listen", BOLT, "--address", BOLT, "--relay"],
    "cargo": ["--via", f"{ACME},{BOLT}"],
    "drays": ["--via", f"{ACME},{BOLT}"],
}


def case():
    # With no UDP, no hole is punched between cargo and drays.
    drop("meta l4proto udp")
    with Founded(["--epoch-blocks", EPOCH_BLOCKS, "--shards", 4], cards=CARDS) as scene:
        acme, bolt, _, drays = scene.peers
        scene.kill(acme)
        new = scene.replace(acme, bolt, "--listen", ACME, "--address", ACME)
        if CONTROL:
            set_setting(new, "relay", True)
        scene.start(new)
        scene.wait(new)
        scene.must("revoke", "acme-office", *scene.signer("acme", "new"))
        revoked, hurry = scene.height(new), scene.hurry(new)
        assert until(lambda: scene.height(new) > revoked + 3 * EPOCH_BLOCKS)
        hurry.set()
        scene.kill(bolt)
        time.sleep(15)
        is_saved = until(lambda: scene.put(drays, {"dock/x/1": "1"}).get("result") == "done", 40)
        say(scene.command("status", "--dir", new.folder)[1])
        # Writes sometimes go on with no relay, so the new peer is also asked whether it is one.
        relays = tomllib.loads((new.folder / "settings.toml").read_text()).get("relay", False)
        say(f"saved: {is_saved}, relays: {relays}")
        return not (is_saved and relays)


run(case)
