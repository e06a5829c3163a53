"""An office's peer is lost, and replaced by the guide. Its 50 seats stay empty for up to two epochs, so one more
office that stops halts the log. A check must warn of that, or `stop` must refuse. With --control no peer is lost."""

from common import CONTROL, Founded, run, say, until


def case():
    with Founded(["--shards", 4]) as scene:
        acme, _, cargo, drays = scene.peers
        scene.kill(*[cargo] * (not CONTROL))
        new = scene.replace(cargo, acme, "--listen", "127.0.0.1:7500")
        scene.start(new)
        scene.wait(new)
        if not CONTROL:
            scene.must("revoke", "cargo-office", *scene.signer("cargo", "new"))

        def is_quiet():
            code, said = scene.command("doctor", "--dir", drays.folder)
            warnings = [it for name, it in scene.get(drays, "/v1/status").items() if name.endswith("warning") and it]
            say(said, warnings)
            return code == 0 and all(line.startswith("ok") for line in said.splitlines()) and not warnings

        if not until(is_quiet, 30) or scene.command("stop", "--dir", drays.folder)[0] != 0:
            return False
        drays.process.wait()
        answer = scene.put(acme, {"dock/x/1": "1"})
        say("a write then gets", answer)
        return answer.get("result") != "done"


run(case)
