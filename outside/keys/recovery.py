"""The end of a run with `--recovery`: over a third of the seats are lost for good amid bookings, and the rest recover the federation."""

import itertools
import random
import threading
import time

from federation import in_parallel


def lose_and_recover(shared, faults, keys):
    federation, rng, stop, sent = shared.federation, faults.rng, threading.Event(), []

    def keep_booking(peer):
        for n in itertools.count():
            name = f"{peer.name}.{n}"
            body = {"any_of": [[f"held/o/last{n % 8}/{name}"]], "value": name}
            sent.append(federation.call(peer, "/v1/bookings", body, f"last {name}" if n % 2 else None, "before"))
            if stop.wait(0.02 if sent[-1]["status"] else 0.5):
                return

    faults.count_seats()
    lost = faults.holding_over(66, federation.honest)
    federation.record.add("recovering", lost=[peer.name for peer in lost])
    callers = [threading.Thread(target=keep_booking, args=[peer]) for peer in federation.honest]
    for caller in callers:
        caller.start()
    time.sleep(rng.uniform(3, 6))
    federation.kill(*lost)
    time.sleep(35)  # Until the gateways that are left have given tickets for what they cannot settle
    stop.set()
    federation.kill(*federation.peers)
    for caller in callers:
        caller.join()

    federation.peers = [peer for peer in federation.peers if peer not in lost]
    code, text = federation.command("dev", "recover", "--dir", federation.home, "--drop-peer", ",".join(peer.name for peer in lost), timeout=300)
    if code == 0:
        federation.start(*federation.peers)
    waiting = federation.wait_until_booking() if code == 0 else []
    federation.record.add("resumed", exit=code, text=text[-600:], waiting=waiting)
    if code != 0 or waiting:
        return

    def ask(path, body=None, key=None, among=federation.honest):
        for _ in range(3 * federation.patience):
            if federation.call(random.choice(among), path, body, key, "after")["status"] not in (None, 503):
                return

    in_parallel(lambda key: ask(f"/v1/keys/{key}"), keys + [call["body"]["any_of"][0][0] for call in sent], 12)
    in_parallel(lambda call: ask(f"/v1/outcomes/{call['answer']['ticket']}"), [call for call in sent[-200:] if call["answer"].get("ticket")], 12)
    keyed = [call for call in sent if call["key"] and federation.gateways(call["broker"])]
    in_parallel(lambda call: ask(call["path"], call["body"], call["key"], federation.gateways(call["broker"])), keyed, 12)
