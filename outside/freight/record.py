"""Runs dispatchers and faults against a new federation, and writes down all that was asked, answered and stored."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import quote

from clients import MARK, Dispatcher, Office, Record, is_result
from faults import Faults
from federation import Federation, until
from listeners import Follower, receive_webhooks


def record_run(how):
    """Returns the path of the record."""
    with Federation(how.program, how.dir, how.peers, how.brokers, how.base_port + 1, how.patience, how.epoch_blocks) as federation:
        path = federation.dir / "record.jsonl"
        record, stop = Record(path), threading.Event()
        office = Office(federation, record)
        record.write("run", seed=how.seed, peers={peer.name: peer.broker for peer in federation.peers})
        federation.wait_until_all_have_seats()
        receive_webhooks(record, how.base_port, stop)
        for peer in federation.peers:
            add = lambda: peer.call("POST", "/v1/webhooks", {"name": "tms", "url": f"http://127.0.0.1:{how.base_port}/{peer.name}"}, timeout=600)
            hook = until(30, f"{peer.name} to take a webhook", lambda: (answer := add())[0] == 200 and answer[1])
            record.write("hook", peer=peer.name, secret=hook["secret"])
        followers = {broker: Follower(record, federation.of(broker)) for broker in federation.brokers}
        office.open()

        workers = [Dispatcher(office, federation.brokers[nth % how.brokers], f"{how.seed} {nth}").work for nth in range(how.clients)]
        workers += [Dispatcher(office, broker, how.seed).pester for broker in federation.brokers]
        if how.faults != ["none"]:
            workers.append(Faults(office, how.seed, how.faults).run)
        with ThreadPoolExecutor(len(workers)) as pool:
            running = [pool.submit(worker, stop) for worker in workers]
            try:
                time.sleep(how.seconds)
                until(60 * how.patient, "an appointment and some space to be booked", lambda: office.booked >= {"book", "space"})
            finally:
                stop.set()
        for worker in running:
            worker.result()

        try:
            settle(office)
            read_back(office, followers)
        except TimeoutError as why:
            record.write("stuck", why=str(why))
        for peer in federation.peers:
            if peer.process.poll() is not None:
                record.write("stuck", why=f"{peer.name} exited by itself, with {peer.process.returncode}")
    for file in (file for peer in federation.peers for file in peer.dir.rglob("*") if file.is_file()):
        content = file.read_bytes()
        if MARK.encode() + b"-" in content:
            record.write("leak", file=str(file.relative_to(federation.dir)))
        if file.name in ("output", "peer.log") and b"panicked" in content:
            record.write("stuck", why=f"a panic is in {file.relative_to(federation.dir)}")
    return path


def settle(office):
    """Asks again for what has no result and for a sample of what has, and lets the window of every other write pass."""
    federation = office.federation
    for peer in federation.peers:
        peer.wait_until_well()
    again = [request for nth, (request, has_result) in enumerate(office.keyed) if not has_result or nth % 8 == 0]
    with ThreadPoolExecutor(24) as pool:
        list(pool.map(office.insist, again))
    peer = federation.peers[0]
    first = until(30, "a status", peer.status)["height"]
    tick = lambda: peer.call("POST", "/v1/transactions", {"writes": {"trailer/tick": "0"}})
    until(120, "70 more blocks", lambda: tick() and peer.status().get("height", 0) > first + 70)


def read_back(office, followers):
    federation, record = office.federation, office.record

    def get(peer, path):
        def answer():
            status, body = peer.call("GET", quote(path, safe="/?=&@"))
            return status == 200 and [body]

        return until(90, f"{peer.name} to answer {path}", answer)[0]

    def rows(peer, folder):
        page = get(peer, f"/v1/folders/{folder}")
        found = page["rows"]
        while page["next"]:
            page = get(peer, f"/v1/folders/{folder}?after={page['next']}")
            found += page["rows"]
        record.write("folder", folder=folder, rows=found)
        return found

    def key_history(key):
        page = get(federation.peers[0], f"/v1/history/{key}")
        writes = page["writes"]
        while page["next"]:
            page = get(federation.peers[0], f"/v1/history/{key}?after={page['next']}")
            writes += page["writes"]
        record.write("key", key=key, writes=writes)

    def history(peer, id):
        record.write("history", broker=peer.broker, id=id, **get(peer, f"/v1/appointments/{id}/history"))

    newest = {}
    with ThreadPoolExecutor(16) as pool:
        jobs = []
        for broker in federation.brokers:
            peers = federation.of(broker)
            found = rows(peers[0], f"@{broker}/.freight/appointments/")
            newest[broker] = max((row["written_at"] for row in found), default=0)
            jobs += [pool.submit(history, peers[nth % len(peers)], row["key"].rsplit("/")[-1]) for nth, row in enumerate(found)]
        for id in [site.id for site in office.sites] + sorted(office.new_sites):
            rows(federation.peers[0], f"facility/{id.lower()}/")
            jobs.append(pool.submit(key_history, f"facility/{id.lower()}/plan"))
        for name, day, _ in office.runs:
            run = f"space/{day}/{name.lower()}"
            rows(federation.peers[0], f"{run}/")
            jobs += [pool.submit(key_history, key) for key in [run] + [f"{run}/{position:04}" for position in range(1, 41)]]
        for job in jobs:
            job.result()

    for peer in federation.peers:

        def last(kind, path, **about):
            until(90, f"{peer.name} to answer {path}", lambda: is_result(*office.ask(peer, office.request(peer.broker, kind, "GET", path, **about))))

        last("calendar", "/v1/calendar.ics")
        for name, day, _ in office.runs:
            last("trailer", f"/v1/trailers/{name}/{day}", trailer=name, day=day)
        for day in sorted({str(day) for site in office.sites for day in site.days}):
            last("list", f"/v1/appointments?day={day}", day=day)
        for site in office.sites:
            for day in map(str, site.days):
                last("day", f"/v1/facilities/{quote(site.id)}/day?day={day}", facility=site.id, day=day)
    record.write("end")
    for peer in federation.peers:
        through = lambda: get(peer, "/v1/webhooks")["webhooks"][0]["delivered_through"]
        until(150, f"{peer.name}'s webhook", lambda: through() >= newest[peer.broker])
    for broker, follower in followers.items():
        until(60, f"{broker}'s feed", lambda: follower.height >= newest[broker])
