"""What the scenes add to the outside check's test federation."""

import json
import os
import re
import signal
import subprocess
import sys
import threading
import time
import traceback

from federation import ENV, PROGRAM, Federation, Peer

CONTROL = "--control" in sys.argv
BEGAN = time.time()
FIRMS = ["acme", "bolt", "cargo", "drays"]


def say(*words):
    print(f"[{time.time() - BEGAN:6.1f}]", *words, flush=True)


def until(test, seconds=240, gap=0.3):
    """What `test` gives once that is true, or else after so many seconds."""
    deadline = time.time() + seconds
    while not (result := test()) and time.time() < deadline:
        time.sleep(gap)
    return result


def beside(work, *words):
    thread = threading.Thread(target=work, args=words, daemon=True)
    thread.start()
    return thread


class Scene(Federation):
    """With `upload_kb_per_s`, every peer has that limit from its first start."""

    def __init__(self, *words, upload_kb_per_s=None, **more):
        super().__init__(*words, **more)
        self.upload_kb_per_s = upload_kb_per_s

    def start(self, *peers):
        for peer in peers if self.upload_kb_per_s else []:
            limit_upload(peer, self.upload_kb_per_s)
        super().start(*peers)

    def facility(self, peer, name, doors=("1", "2", "3"), **more):
        hours = {day: ["00:00", "24:00"] for day in ["mon", "tue", "wed", "thu", "fri", "sat", "sun"]}
        return self.ok(peer, "PATCH", f"/v1/facilities/{name}", {"time_zone": "UTC", "doors": list(doors), "hours": hours} | more)

    def post(self, peer, path, body):
        return self.call(peer, "POST", path, body, timeout=60)[1]

    def put(self, peer, writes):
        return self.post(peer, "/v1/transactions", {"writes": writes})

    def status(self, peer):
        return self.call(peer, "GET", "/v1/status", timeout=5)[1]

    def get(self, peer, path):
        """The answer, which a busy machine may delay."""
        return until(lambda: (got := self.call(peer, "GET", path))[0] == 200 and got[1])

    def height(self, peer):
        return self.get(peer, "/v1/status")["height"]

    def health(self, peer):
        return self.call(peer, "GET", "/v1/health")[:2]

    def metric(self, peer, name):
        return float(re.search(rf"(?m)^harborline_{name} (.*)", self.get(peer, "/metrics")["text"])[1])

    def save(self, peer, writes):
        """Writes until that is confirmed, and gives the height."""
        return until(lambda: (answer := self.put(peer, writes)).get("result") == "done" and answer)["height"]

    def must(self, *words):
        """What a command that succeeds has printed."""
        command = [PROGRAM, *map(str, words)]
        return subprocess.check_output(command, text=True, env=ENV, cwd=self.folder, timeout=240).strip()

    def launch(self, peer, *flags, under=()):
        """Starts a peer with more flags, or under another program."""
        command = [*under, PROGRAM, "peer", "--dir", peer.folder, *flags]
        with open(peer.folder / "output", "a") as output:
            peer.process = subprocess.Popen(command, stdout=output, stderr=output, env=ENV)

    def add(self, folder, broker):
        self.peers.append(Peer(len(self.peers), folder, broker))
        return self.peers[-1]

    def signer(self, broker):
        return ["--dir", self.home, "--broker", broker]

    def join(self, broker, name, *flags):
        folder, code = self.folder / name, max(self.must("invite", *self.signer(broker), *flags).split(), key=len)
        process = subprocess.Popen([PROGRAM, "join", code, "--dir", folder, "--name", name], env=ENV)
        assert until(lambda: self.command("status", "--wait", 60, "--dir", folder)[0] == 0), f"{name} did not join"
        peer = self.add(folder, broker)
        peer.process = process
        return peer

    def keepers(self, shard):
        return [peer for peer in self.peers if peer.process and shard in self.get(peer, "/v1/status")["shards"]]

    def shard_of_no_voter(self, voters=4):
        kept = {shard for peer in self.peers[:voters] for shard in self.get(peer, "/v1/status")["shards"]}
        return min(set(range(len(kept) + 1)) - kept)

    def hurry(self, peer):
        """Keeps the log at its full pace with small writes, until the event that this returns is set."""
        stop = threading.Event()

        def write(key):
            while not stop.wait(0.02):
                if self.call(peer, "POST", "/v1/transactions", {"writes": {key: "x"}}, timeout=3)[0] != 200:
                    time.sleep(0.3)

        for nth in range(2):
            beside(write, f"dock/pace{nth}/key")
        return stop


class Founded(Scene):
    """Firms that found a federation as docs/guide/first-day.md says. `cards` has more words for a firm's card."""

    def __init__(self, flags=(), firms=FIRMS, cards=None):
        super().__init__()
        self.flags, self.firms, self.cards, self.genesis = flags, firms, cards or {}, self.folder / "first.genesis"

    def __enter__(self):
        for firm in self.firms:
            card = self.must("card", firm, *self.signer(firm), "--name", f"{firm}-office", *self.cards.get(firm, []))
            (self.folder / f"{firm}.card").write_text(card)
        self.must("found", "midwest", *[f"{firm}.card" for firm in self.firms], *self.flags, "--out", self.genesis)
        for firm in self.firms:
            self.must("sign", self.genesis, "--root", f"{firm}.root")
        for firm in self.firms:
            self.must("accept", self.genesis, "--dir", firm)
            self.add(self.folder / firm, firm)
        self.start(*self.peers)
        self.wait(*self.peers)
        return self

    def signer(self, broker, through=None):
        return ["--root", self.folder / f"{broker}.root", "--dir", self.folder / (through or broker)]

    def replace(self, lost, contact, *flags):
        """The steps of docs/guide/lost-disk.md for a peer with no backup, short of revoking it."""
        address = re.search(rf"\w+@127.0.0.1:{contact.port}", self.must("inspect", self.genesis))[0]
        where = ["--genesis", self.genesis, "--contact", address, "--dir", "new", "--name", f"{lost.broker}-new"]
        self.must("enrol", self.must("apply", lost.broker, *where, *flags), "--voter", *self.signer(lost.broker, "new"))
        return self.add(self.folder / "new", lost.broker)


def drop(*matches):
    """From now on, the scene's network loses each packet that one of these matches of nftables describes."""
    assert os.getppid() <= 1, "this needs the namespaces that scene.py makes"
    rules = "".join(f"{match} drop; " for match in matches)
    subprocess.run(["nft", f"table ip faults {{ chain input {{ type filter hook input priority 0; {rules}}}; }}"], check=True)


def set_setting(peer, name, value):
    settings = peer.folder / "settings.toml"
    settings.write_text(f"{name} = {json.dumps(value)}\n" + re.sub(rf"(?m)^{name} *=.*\n", "", settings.read_text()))


def limit_upload(peer, kb_per_s):
    set_setting(peer, "upload_kb_per_s", kb_per_s)


def run(case):
    """Exits with 1 if `case` sees the bug, with 0 if it does not, and with 2 if it cannot tell."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        is_there = case()
    except Exception:
        traceback.print_exc()
        print("CANNOT TELL")
        sys.exit(2)
    print("THE BUG IS THERE" if is_there else "no bug seen")
    sys.exit(1 if is_there else 0)
