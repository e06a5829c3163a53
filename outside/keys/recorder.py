"""One run: load, clients and faults, then a restart of every peer and a read-back of everything."""

import json
import random
import threading
import time

from clients import ROLES, Client, Shared, keep_watching
from faults import Faults
from federation import Federation, in_parallel
from recovery import lose_and_recover


def record(options):
    flags = ["--liars", options.liars, "--epoch-blocks", options.epoch_blocks, "--keepers", options.keepers, *options.dev.split()]
    flags += ["--whole-payloads-kib", 8] if options.seed % 2 else []
    with Federation(options.program, options.dir, options.peers, options.brokers, flags, options.patient) as federation:
        for peer in federation.peers:
            federation.back_up(peer)
            if options.own_disks:
                federation.give_own_disk(peer)
        federation.start(*federation.peers)
        shared = Shared(federation)
        faults = Faults(shared, options.seed, options.burst, options.own_disks)
        if faults.recover():
            load = federation.bench("background", options.rate, options.seconds + 120, options.seed)
            callers, watchers = start_clients(shared, options)
            time.sleep(3)
            faults.run(options.faults, options.seconds)
            shared.stop.set()
            for thread in callers:
                thread.join()
            load.terminate()
            load.wait()
            note_background(federation)
            faults.recover()
            caught_up = time.time() + 16  # The watches have this long
            federation.pass_blocks(70)  # So that the last undecided writes are decided
            time.sleep(max(0, caught_up - time.time()))
            shared.stop_watches.set()
            for thread in watchers:
                thread.join()
            print("restarting every peer, and reading everything back", flush=True)
            faults.power_cut_all() if options.own_disks else faults.kill_all()
            if faults.recover():
                keys = read_back(shared, options.seed)
                if options.recovery:
                    lose_and_recover(shared, faults, keys)
        for peer in federation.peers:
            federation.note_exit(peer)
            for line in [*open(peer.folder / "output", errors="replace"), *open(peer.folder / "peer.log", errors="replace")]:
                if "panicked" in line:
                    federation.record.add("trouble", peer=peer.name, text=line[:400])


def start_clients(shared, options):
    brokers = sorted({peer.broker for peer in shared.federation.honest})
    roles = ["dispatcher", "clerk", "dispatcher", "reader", "repeater", "dispatcher", "reader", "repeater", "auditor"]
    callers, watchers = [], []
    for n in range(options.clients):
        client = Client(shared, brokers[n // len(roles) % len(brokers)], f"c{n}", options.seed)
        callers.append(threading.Thread(target=client.run, args=ROLES[roles[n % len(roles)]], daemon=True))
    for n in range(options.watchers):
        broker = brokers[n % min(len(brokers), -(-options.clients // len(roles)))]
        watchers.append(threading.Thread(target=keep_watching, args=[shared, broker, f"w{n}", options.seed], daemon=True))
    for thread in callers + watchers:
        thread.start()
    return callers, watchers


def note_background(federation):
    """Of the background load, the record keeps only how much there was, and what was refused."""
    (federation.folder / "background.history").touch()
    operations = [json.loads(line) for line in open(federation.folder / "background.history") if line.endswith("\n")]
    refused = [[each["due_us"] / 1e6, each["end_us"] / 1e6, each.get("why")] for each in operations if each["result"] in ("failed", "unknown")]
    federation.record.add("background", operations=len(operations), refused=refused)
    for ending in ("trace", "history"):
        (federation.folder / f"background.{ending}").unlink()


def keys_written_by(body):
    keys = {key for choice in body.get("any_of", []) for key in choice} | {*body.get("writes", {}), *body.get("also", {}), *body.get("keys", [])}
    return keys | {key for held in ("from", "replaces") for key in body.get(held, {}).get("keys", [])}


def read_back(shared, seed):
    """Settles every ticket, repeats old requests, and then fetches every key's history and value, every folder and every block. Returns the keys."""
    federation, rng = shared.federation, random.Random(seed)

    def ask(path, body=None, key=None, among=None):
        for _ in range(3 * federation.patience):
            call = federation.call(rng.choice(among or federation.honest), path, body, key, "read-back")
            if call["status"] not in (None, 503) and call["answer"].get("result") != "unknown":
                break
        return call["answer"]

    def history(key):
        after = ""
        while (page := ask(f"/v1/history/{key}{after}")).get("next"):
            after = f"?after={page['next']}"

    requests = [(*request, federation.gateways(broker)) for broker, requests in shared.keyed.items() for request in requests]
    in_doubt = [request for request in requests if request[2] in shared.in_doubt]
    in_parallel(lambda request: ask(*request), in_doubt + rng.sample(requests, min(len(requests), 1500)), 64)
    in_parallel(lambda ticket: ask(f"/v1/outcomes/{ticket}"), set(shared.tickets), 64)
    calls = [entry for entry in map(json.loads, open(federation.folder / "record.jsonl")) if entry["what"] == "call"]
    keys = sorted({key for call in calls if call["body"] for key in keys_written_by(call["body"])})
    height = max(call["answer"].get("height") or 0 for call in calls)
    for peer in federation.honest:
        federation.call(peer, f"/v1/keys/{keys[0]}?min_height={height}", client="read-back")
    federation.record.add("reading back", height=height)
    in_parallel(history, keys, 12)
    in_parallel(lambda key: ask(f"/v1/keys/{key}"), keys, 12)
    in_parallel(lambda folder: ask(f"/v1/folders/{folder}"), {key.rsplit("/", 1)[0] + "/" for key in keys}, 12)
    in_parallel(lambda each: ask(f"/v1/blocks/{each}"), range(1, height + 1), 8)
    in_parallel(lambda each: ask(f"/v1/proofs/{each}?under={height}"), rng.sample(range(1, height), min(height - 1, 200)), 8)
    export = federation.folder / "export"
    for words in [("export", export, "--dir", federation.home), ("verify", export, "--genesis", federation.home / "genesis"), ("audit", "--dir", federation.home)]:
        code, text = federation.command(*words, timeout=300)
        federation.record.add("command", name=words[0], exit=code, text=text[-600:])
    export.unlink(missing_ok=True)
    federation.record.add("finished", mending=[peer.name for peer in federation.honest if ask("/v1/status", among=[peer]).get("mending")])
    return keys
