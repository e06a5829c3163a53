"""`webhook_proxy` names a port where nothing listens. `webhook list` must name the proxy, and not blame the receiver."""

from common import Scene, run, say, set_setting, until
from federation import day


def case():
    with Scene(1) as scene:
        peer = scene.peers[0]
        scene.facility(peer, "DC")
        scene.kill(peer)
        set_setting(peer, "webhook_proxy", "http://127.0.0.1:3128")
        scene.start(peer)
        scene.wait(peer)
        scene.must("webhook", "add", "tms", "http://tms.invalid/in", "--dir", peer.folder)
        wish = {"facility": "DC", "start": f"{day(5)}T08:00:00Z", "minutes": 60, "load": "L-1"}
        scene.ok(peer, "POST", "/v1/appointments", wish)

        def listed():
            return scene.command("webhook", "list", "--dir", peer.folder)[1]

        assert until(lambda: "answer" in listed() or "proxy" in listed(), 120), listed()
        say(said := listed())
        return "proxy" not in said


run(case)
