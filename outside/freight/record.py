"""Runs dispatchers and faults against a new federation, and writes down all that was asked, answered and stored."""

import base64
import itertools
import os
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import quote

from clients import FORGED, MARK, Office, Record, in_key, is_result
from dock_clients import DockOffice
from faults import Faults
from federation import Federation, LargePool, WithLiars, until
from listeners import Follower, receive_webhooks
from motion_clients import MotionOffice


def record_run(how):
    """Returns the path of the record."""
    shape = (how.old_program or how.beside or how.program, how.dir, how.peers, how.brokers, how.base_port + 1, how.patience, how.epoch_blocks)
    with (LargePool if how.large_pool else WithLiars)(how.liars, *shape) if how.liars else Federation(*shape) as federation:
        path = federation.dir / "record.jsonl"
        record, stop = Record(path), threading.Event()
        office = (MotionOffice if how.motion else DockOffice if how.dock else Office)(federation, record)
        office.beside = how.beside and federation.peers[0].program
        office.protocol = until(30, "a status", federation.peers[0].status).get("protocol", 1)
        record.write("run", seed=how.seed, protocol=office.protocol, liars=len(federation.liars), peers={peer.name: peer.broker for peer in federation.peers})
        federation.wait_until_all_have_seats()
        receive_webhooks(record, how.base_port, stop)
        for peer in federation.peers:
            add = lambda: peer.call("POST", "/v1/webhooks", {"name": "tms", "url": f"http://127.0.0.1:{how.base_port}/{peer.name}"}, timeout=600)
            hook = until(30, f"{peer.name} to take a webhook", lambda: (answer := add())[0] == 200 and answer[1])
            record.write("hook", peer=peer.name, secret=hook["secret"])
        followers = {broker: Follower(record, federation.of(broker)) for broker in federation.brokers}
        office.open()
        followers |= {site.id: Follower(record, federation.of(site.owner), site.id) for site in office.followed_sites}

        workers = [office.dispatcher(federation.brokers[nth % len(federation.brokers)], f"{how.seed} {nth}").work for nth in range(how.clients)]
        workers += [office.dispatcher(broker, how.seed).pester for broker in federation.brokers]
        workers += office.further_workers(how.seed)
        faults = Faults(office, how.seed, how.faults) if how.faults != ["none"] else None
        strike = faults.run if faults else threading.Event.wait
        with ThreadPoolExecutor(len(workers) + 1) as pool:
            running = [pool.submit(worker, stop) for worker in workers]
            try:
                if how.old_program:
                    upgrade(office, how, strike)
                if how.beside:
                    side_by_side(office, how, strike, faults.amid_one if faults else lambda step, peer: step())
                running.append(pool.submit(strike, stop))
                time.sleep(how.seconds)
                until(60 * how.patient, "an appointment and some space to be booked", lambda: office.booked >= {"book", "trip" if how.dock else "space"})
            finally:
                stop.set()
        for worker in running:
            worker.result()

        try:
            settle(office)
            read_back(office, followers)
        except TimeoutError as why:
            record.write("stuck", why=str(why))
        note_exits(office)
    for file in (file for peer in federation.everyone() for file in peer.dir.rglob("*") if file.is_file()):
        content = file.read_bytes()
        if MARK.encode() + b"-" in content:
            record.write("leak", file=str(file.relative_to(federation.dir)))
        if file.name in ("output", "peer.log") and b"panicked" in content:
            record.write("stuck", why=f"a panic is in {file.relative_to(federation.dir)}")
    return path


def note_exits(office):
    for peer in office.federation.everyone():
        if peer.process.poll() is not None:
            office.record.write("stuck", why=f"{peer.name} exited by itself, with {peer.process.returncode}")


def amid_faults(strike, step):
    with ThreadPoolExecutor(1) as pool:
        striking = pool.submit(strike, stop := threading.Event())
        try:
            step()
        finally:
            stop.set()
    striking.result()


def side_by_side(office, how, strike, amid_one_fault):
    """Half of each broker's gateways go to the new program, and the halves then trade places. The new half is told to be ready while
    the other still runs the last release. At last all are new and ready, and the log switches."""
    federation = office.federation
    first, second = ([peer for broker in federation.brokers for peer in federation.of(broker)[nth::2]] for nth in (0, 1))

    def note(name, is_beside):
        """`is_beside` says which releases must confirm writes from now until the next stage."""
        note_exits(office)
        protocol = until(60, "a status", federation.peers[0].status)["protocol"]
        office.record.write("stage", name=name, is_beside=is_beside, protocol=protocol, at=time.time())

    def swap(peers, program):
        for peer in peers:
            amid_one_fault(lambda: federation.swap_program(peer, program), peer)

    def dwell(name, is_beside):
        note(name, is_beside)
        amid_faults(strike, lambda: time.sleep(how.seconds))

    federation.program = os.path.abspath(how.program)
    note("the first half is upgraded", [True])
    swap(first, how.program)
    dwell("the halves serve side by side, and trade places", [True, False])
    for going, coming in itertools.zip_longest(first, second):
        swap(filter(None, [coming]), how.program)
        swap(filter(None, [going]), how.beside)
    dwell("the first half has gone back", [True, False])
    federation.tell_ready(second)
    dwell("the second half is ready, and the rest are upgraded", [True, False])
    swap(first + federation.others + federation.liars, how.program)
    note("all are told to be ready", [])
    office.old_keys = len(office.keyed)
    amid_faults(strike, federation.switch)
    if until(60, "a status", federation.peers[0].status)["protocol"] == office.protocol:
        raise RuntimeError("--program has no newer protocol version than --beside")
    dwell("the log has switched", [False])
    note("the upgrade is over", [])


def upgrade(office, how, strike):
    """Follows docs/guide/upgrade.md while the dispatchers work. Faults go on, except while the program is replaced."""

    def switch():
        time.sleep(how.seconds / 6)
        office.federation.switch()
        office.record.write("switched", at=time.time())
        office.protocol = until(60, "a status", office.federation.peers[0].status)["protocol"]

    def note_the_replacement():
        time.sleep(1)  # for the last answers to be written down
        office.old_keys = len(office.keyed)
        office.record.write("replaced", at=time.time())

    amid_faults(strike, lambda: time.sleep(how.seconds / 2))
    note_exits(office)
    office.federation.replace_program(how.program, note_the_replacement)
    amid_faults(strike, switch)


def settle(office):
    """Asks again for what has no result and for a sample of what has, and lets the window of every other write pass."""
    federation = office.federation
    for peer in federation.peers:
        peer.wait_until_well()
    again = [request for nth, (request, has_result) in enumerate(office.keyed) if not has_result or nth % (2 if nth < office.old_keys else 8) == 0]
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
        found = get(peer, f"/v1/appointments/{id}/history")
        record.write("history", broker=peer.broker, id=id, **found)
        changed[peer.broker].append(found["revisions"][-1]["height"])
        changed[found["revisions"][-1]["appointment"]["facility"]].append(found["revisions"][-1]["height"])
        if id < "2" and "-" in found["revisions"][-1]["transaction"]:  # an eighth of those that were last changed by a claim
            saved = federation.attempt("appointment", "receipt", id, f"{id}.receipt", "--dir", peer.name)
            done = saved if saved.returncode else federation.attempt("verify", f"{id}.receipt", "--genesis", "p0/genesis")
            record.write("receipt", id=id, exit=done.returncode, text=done.stdout + done.stderr)

    def resource(kind, name):
        """Reads every broker's folder for this name, and returns the holder and the id of each claim there."""
        found = [row for nth in range(len(federation.brokers)) for row in rows(federation.peers[0], f"~{kind}/{name.lower()}/{in_key(nth)}/")]
        jobs.extend(pool.submit(key_history, row["key"]) for row in found if "/plan" in row["key"])
        content = lambda value: base64.b64decode(value["base64"]) if isinstance(value, dict) else value.encode()
        return {(row["writer"], value[9:19].hex()) for row in found if ".h." in row["key"] and (value := content(row["value"]))[8] == 0}

    def look_for_forgery(key):
        if FORGED in str((row := get(federation.peers[0], f"/v1/keys/{key}"))["value"]):
            record.write("cheated", row=row)

    changed, appointments = defaultdict(lambda: [0]), set()
    with ThreadPoolExecutor(16) as pool:
        jobs = [pool.submit(look_for_forgery, key) for key in office.forged]
        for broker in federation.brokers:
            appointments |= {(broker, row["key"].rsplit("/")[-1]) for row in rows(federation.of(broker)[0], f"@{broker}/.freight/appointments/")}
        facilities = [id.lower() for id in [site.id for site in office.sites] + sorted(office.new_sites)]
        appointments.update(*pool.map(resource, itertools.repeat("facility"), facilities))
        gateways = {broker: itertools.cycle(federation.of(broker)) for broker in federation.brokers}
        jobs += [pool.submit(history, next(gateways[broker]), id) for broker, id in sorted(appointments)]
        for id in facilities:
            jobs += [pool.submit(rows, federation.peers[0], f"facility/{id}/"), pool.submit(key_history, f"facility/{id}/plan")]
        for name, day, _ in office.runs:
            resource("trailer", name)
            run = f"space/{day}/{name.lower()}"
            rows(federation.peers[0], f"{run}/")
            jobs += [pool.submit(key_history, key) for key in [run] + [f"{run}/{position:04}" for position in range(1, 41)]]
        for job in jobs:
            job.result()

    def last_reads(peer):
        def last(kind, path, **about):
            until(90, f"{peer.name} to answer {path}", lambda: is_result(*office.ask(peer, office.request(peer.broker, kind, "GET", path, **about))))

        last("calendar", "/v1/calendar.ics")
        if office.searches:
            last("search", "/v1/appointments?cancelled=true&limit=5000", wanted={"cancelled": "true", "limit": 5000})
        for name, day, _ in office.runs:
            last("trailer", f"/v1/trailers/{name}/{day}", trailer=name, day=day)
        for day in sorted({str(day) for site in office.sites for day in site.days}):
            last("list", f"/v1/appointments?day={day}", day=day)
        for site in office.sites:
            for day in map(str, site.days):
                last("day", f"/v1/facilities/{quote(site.id)}/day?day={day}", facility=site.id, day=day)

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(last_reads, federation.peers))
        if isinstance(office, DockOffice) or federation.liars:  # Only the blocks' dates show the height of a lapse, or of a liar's leap in time.
            heights = range(1, get(federation.peers[0], "/v1/facilities")["height"] + 1)
            record.write("dates", times=list(pool.map(lambda height: get(federation.peers[0], f"/v1/blocks/{height}")["time"], heights)))
    record.write("end")
    for peer in federation.peers:
        through = lambda: get(peer, "/v1/webhooks")["webhooks"][0]["delivered_through"]
        until(150, f"{peer.name}'s webhook", lambda: through() >= max(changed[peer.broker]))
    for name, follower in followers.items():
        until(60, f"{name}'s feed", lambda: follower.height >= max(changed[name]))
