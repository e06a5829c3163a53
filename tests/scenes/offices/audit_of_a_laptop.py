"""A peer that joined by invitation has only the front of the genesis file. `audit` may ask for the whole file there,
but must not call the sound one damaged. With --control a founder's folder is audited."""

from common import CONTROL, Founded, run, say


def case():
    with Founded(["--shards", 4]) as scene:
        laptop = scene.join("bolt", "laptop")
        scene.must("audit", "--dir", laptop.folder, "--genesis", scene.genesis)
        say(said := scene.command("audit", "--dir", (scene.peers[1] if CONTROL else laptop).folder)[1])
        return "damaged" in said


run(case)
