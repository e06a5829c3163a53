"""The survivors were behind the relay of a peer that is gone for good. The recovered log makes no block,
although both have corrected `address`, and name each other in `contacts`.

--moved has no NAT: both survivors come up on new ports.
--one-lost kills only the relay, which has a quarter of the seats, and makes no recovery.
--control makes the very same change of settings before the others die."""

from common import *


def settings(peer, **values):
    path = peer.dir / "settings.toml"
    text = path.read_text()
    for name, value in values.items():
        text = f"{name} = {json.dumps(value)}\n" + re.sub(rf"(?m)^{name} = .*$", "", text)
    path.write_text(text)


def restart(peer, **values):
    peer.stop()
    settings(peer, **values)
    peer.start()
    peer.wait()
    time.sleep(4)


def case(folder):
    federation = Federation(folder / "midwest").found(epoch=12)
    acme, bolt, cargo = (federation[name] for name in FIRMS[:3])
    keys = dict(re.findall(r"(\w+)-office, at (\w+)@", federation.said))
    if "--moved" not in sys.argv:
        restart(cargo, relay=True)
        for peer in (acme, bolt):
            restart(peer, address=f"via/127.0.0.1:{cargo.port}")
    bolt.run("book", "dock/ORD/0800", "L123")

    place = {peer: f"127.0.0.1:{free_port() if '--moved' in sys.argv else peer.port}" for peer in (acme, bolt)}
    mended = {peer: {"listen": place[peer], "address": place[peer], "contacts": [f"{keys[other.broker]}@{place[other]}"]} for peer, other in [(acme, bolt), (bolt, acme)]}
    if CONTROL:
        for peer, values in mended.items():
            restart(peer, **values)
    if "--one-lost" in sys.argv:
        if CONTROL:  # A pool has the addresses of when it was drawn.
            [bolt.run("put", "@bolt/x", nth) for nth in range(36)]
        cargo.kill()
        each(Peer.stop, [acme, bolt])
    else:
        federation.recover(["cargo", "drays"], start=False)
        print(*re.findall(r".*-office, at .*", federation.said), sep="\n")
    for peer, values in mended.items():
        settings(peer, **values)
        peer.start()
    try:
        each(lambda peer: peer.wait(70), [acme, bolt])
    except TimeoutError:
        assert acme.process.poll() is None and bolt.process.poll() is None
        print(said := acme.attempt("status").stdout)
        assert re.search("waiting for .*bolt-office", said)
        return True
    print(bolt.run("book", "dock/ORD/0900", "L124"))


main(case)
