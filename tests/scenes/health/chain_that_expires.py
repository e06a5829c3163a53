"""The served chain stops verifying in two days, when its intermediate certificate ends. Health must warn of that.
With --control the peer's own certificate ends then."""

import subprocess

from common import CONTROL, Scene, run, say


def case():
    with Scene(1) as scene:
        folder, peer = scene.folder, scene.peers[0]

        def make(name, days, *more):
            key = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-keyout", f"{name}.key"]
            what = ["-out", f"{name}.pem", "-subj", f"/CN={name}", "-days", str(days), *more]
            subprocess.run(["openssl", "req", "-x509", *key, *what], cwd=folder, check=True)
            (folder / f"{name}.key").chmod(0o600)
            return (folder / f"{name}.pem").read_text()

        make("root", 3000)
        issuing = make("issuing", 300 if CONTROL else 2, "-CA", "root.pem", "-CAkey", "root.key")
        uses = ["-addext", "basicConstraints=CA:FALSE", "-addext", "subjectAltName=DNS:office.example"]
        own = make("office", 2 if CONTROL else 300, "-CA", "issuing.pem", "-CAkey", "issuing.key", *uses)
        (folder / "chain.pem").write_text(own + issuing)
        files = ["--certificate", folder / "chain.pem", "--key", folder / "office.key"]
        scene.must("https", "office.example", *files, "--listen", "127.0.0.1:7443", "--dir", peer.folder)
        scene.kill(peer)
        scene.start(peer)
        say("the warning is", warning := scene.get(peer, "/v1/health")["listener_warning"])
        return not warning


run(case)
