"""A federation of real peer processes, founded as docs/guide/first-day.md says, and plain HTTP calls to their gateways."""

import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from firewall import Firewall
from wires import Wires

LENIENCE = 1  # How many times as long as usual each wait may last


def until(seconds, what, condition):
    seconds *= LENIENCE
    deadline = time.monotonic() + seconds
    while not (found := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {seconds} s for {what}")
        time.sleep(0.1)
    return found


class Peer:
    def __init__(self, federation, name, broker, port, public_port=None, flags=()):
        self.federation, self.name, self.broker = federation, name, broker
        self.dir = federation.dir / name
        self.public_port, self.http_port = public_port or port + 1, port + 2
        self.process, self.flags, self.program = None, flags, federation.program
        self.port = federation.wires.add(name, self.public_port, port)

    def place(self):
        listen, address = f"127.0.0.1:{self.port}", f"127.0.0.1:{self.public_port}"
        return ["--dir", self.name, "--name", self.name, "--listen", listen, "--address", address]

    def configure(self):
        path = self.dir / "settings.toml"
        text = path.read_text()
        places = {"listen": f'"127.0.0.1:{self.port}"', "address": f'"127.0.0.1:{self.public_port}"'}
        for name, value in (places | {"http_port": self.http_port, "patience_seconds": self.federation.patience}).items():
            text = f"{name} = {value}\n" + re.sub(rf"(?m)^{name} = .*$", "", text)
        path.write_text(text)
        self.token = tomllib.loads((self.dir / "secrets.toml").read_text())["token"]

    def start(self, environment=None):
        with open(self.dir / "output", "ab") as output:
            command = [self.program, "peer", "--dir", self.dir, *self.flags]
            # In this program's own group, a paused peer would get SIGHUP if the shell that started the run ended.
            self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=output, stderr=output, env=environment, start_new_session=True, group=self.federation.wires.groups.get(self.name))
        self.federation.wires.pids[self.name] = self.process.pid

    def kill(self):
        process, self.process = self.process, None
        if process:
            process.kill()
            process.wait()

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def wire(self, state):
        self.federation.wires.set(self.name, state)

    def back_up(self):
        """Copies `data` as a crash would leave it."""
        shutil.rmtree(self.dir / "old-data", ignore_errors=True)
        self.pause()
        subprocess.run(["cp", "-a", self.dir / "data", self.dir / "old-data"], check=False)
        self.resume()

    def connect(self, timeout):
        return http.client.HTTPConnection("127.0.0.1", self.http_port, timeout=timeout)

    def call(self, method, path, body=None, key=None, timeout=None):
        """The status and the body. With no answer, the status is None and the body says why."""
        headers = {"Authorization": f"Bearer {self.token}", **({"Idempotency-Key": key} if key else {})}
        connection = self.connect(timeout or 2 * self.federation.patience + 15)
        try:
            connection.request(method, path, None if body is None else json.dumps(body), headers)
            response = connection.getresponse()
            text = response.read().decode(errors="replace")
            is_json = "json" in response.getheader("content-type", "")
            return response.status, json.loads(text) if is_json else text
        except (OSError, http.client.HTTPException) as why:
            return None, type(why).__name__
        finally:
            connection.close()

    def status(self):
        status, body = self.call("GET", "/v1/status", timeout=2)
        return body if status == 200 else {}

    def is_well(self):
        status = self.status()
        return status.get("serving") and not status["mending"] and status["age_ms"] < 3000

    def is_in_pool(self):
        _, health = self.call("GET", "/v1/health")
        return isinstance(health, dict) and bool(health.get("in_pool"))

    def wait_until_well(self, seconds=120):
        until(seconds, f"{self.name} to serve", self.is_well)


class Federation:
    """Peer i belongs to broker i mod `brokers`, and takes three ports from `base_port` + 3i."""

    def __init__(self, program, folder, peers, brokers, base_port, patience=5, epoch_blocks=100):
        self.program, self.dir, self.patience = os.path.abspath(program), Path(folder).resolve(), patience
        self.epoch_blocks = epoch_blocks
        self.dir.mkdir(parents=True)
        self.wires = Wires()
        self.brokers = [f"b{nth}" for nth in range(brokers)]
        self.ports, self.peers, self.liars = range(base_port, base_port + 3 * peers, 3), [], []
        self.others = []  # honest peers whose gateways no dispatcher uses

    def everyone(self):
        return self.peers + self.others + self.liars

    def of(self, broker):
        return [peer for peer in self.peers if peer.broker == broker]

    def attempt(self, *arguments):
        environment = {**os.environ, "HARBORLINE_PASSPHRASE": ""}
        how = dict(cwd=self.dir, env=environment, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=180 * LENIENCE)
        return subprocess.run([self.program, *map(str, arguments)], **how)

    def command(self, *arguments):
        done = self.attempt(*arguments)
        if done.returncode:
            raise RuntimeError(f"harborline {arguments[0]} failed: {done.stdout}{done.stderr}")
        return done.stdout.strip()

    def __enter__(self):
        def give_up(*_):
            self.__exit__()
            os._exit(2)  # Callers may be waiting for answers that will not come.

        for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            signal.signal(number, give_up)
        try:
            self.found()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for peer in self.everyone():
            peer.kill()

    def found(self):
        self.peers = [Peer(self, f"p{nth}", self.brokers[nth % len(self.brokers)], port) for nth, port in enumerate(self.ports)]
        founders, later = self.peers[: len(self.brokers)], self.peers[len(self.brokers) :]
        for peer in founders:
            card = self.command("card", peer.broker, "--root", f"{peer.broker}.root", *peer.place())
            (self.dir / f"{peer.broker}.card").write_text(card + "\n")
        cards = [f"{broker}.card" for broker in self.brokers]
        described = self.command("found", "outside", *cards, "--out", "genesis", "--epoch-blocks", self.epoch_blocks)
        contact = re.search(r"[0-9a-f]{64}@\S+", described)[0]
        for broker in self.brokers:
            self.command("sign", "genesis", "--root", f"{broker}.root")
        for peer in founders:
            self.command("accept", "genesis", "--dir", peer.name)
            peer.configure()
            peer.start()
        for peer in founders:
            peer.wait_until_well()

        # Release 882db9df has no such flag, and makes every peer a voter.
        voter = ["--voter"] if "--voter" in self.command("enrol", "--help") else []

        def enrol(broker):
            for peer in (peer for peer in later if peer.broker == broker):
                card = self.command("apply", broker, "--genesis", "p0/genesis", "--contact", contact, *peer.place())
                self.command("enrol", card, *voter, "--root", f"{broker}.root", "--dir", self.of(broker)[0].name)
                peer.configure()
                peer.start()

        with ThreadPoolExecutor() as pool:
            list(pool.map(enrol, self.brokers))
        for peer in later:
            peer.wait_until_well()

    def replace_program(self, program, meanwhile=lambda: None):
        self.__exit__()
        self.program = os.path.abspath(program)
        meanwhile()
        for peer in self.everyone():
            peer.program = self.program
            peer.start()
        for peer in self.peers:
            peer.wait_until_well()

    def swap_program(self, peer, program):
        """Restarts one peer on another release, while the others serve."""
        peer.kill()
        peer.program = os.path.abspath(program)
        peer.start()
        if peer not in self.liars:
            peer.wait_until_well()

    def tell_ready(self, peers):
        for peer in peers:
            self.command("upgrade", "ready", "--dir", peer.name)

    def switch(self):
        self.tell_ready(self.everyone())
        for peer in self.peers:
            until(180, f"{peer.name} to see the switch", lambda: (status := peer.status()).get("protocol") == status.get("newest_protocol", 0))

    def wait_until_all_have_seats(self):
        """Until then a founder has all of its broker's seats, and two founders that are down stop the log."""
        deadline = time.monotonic() + 180 * LENIENCE
        while not all(map(Peer.is_in_pool, self.peers)) and time.monotonic() < deadline:
            for nth in range(10):  # An idle log is slow to reach the next draw.
                self.peers[0].call("POST", "/v1/transactions", {"writes": {"trailer/tick": str(nth)}})


class WithLiars(Federation):
    """Only a test federation's peers can be told to lie, so `dev` founds this one. `peers` and `brokers` are the honest ones."""

    def __init__(self, percent, *arguments):
        super().__init__(*arguments)
        self.percent, self.flags, self.first_gateway = percent, [], 0

    def found(self):
        flags = ["--peers", len(self.ports), "--brokers", len(self.brokers), "--liars", self.percent, "--epoch-blocks", self.epoch_blocks, *self.flags]
        with subprocess.Popen([self.program, "dev", "--dir", self.dir, *map(str, flags)], stdout=subprocess.PIPE, text=True) as dev:
            is_ready = any(line.startswith("ready") for line in dev.stdout)
            listed = json.loads((self.dir / "peers.json").read_text()) if is_ready else []
            dev.terminate()
        for nth, (each, port) in enumerate(zip(listed, self.ports)):
            listen = tomllib.loads((self.dir / each["name"] / "settings.toml").read_text())["listen"]
            peer = Peer(self, each["name"], each["broker"], port, int(listen.rsplit(":", 1)[1]), ["--lie"] * each["liar"])
            (self.liars if each["liar"] else self.peers if nth >= self.first_gateway else self.others).append(peer)
        assert self.liars, "`dev` failed, or no broker fits within that share of the stake"
        self.brokers = [broker for broker in self.brokers if self.of(broker)]
        self.start()

    def start(self):
        for peer in self.everyone():
            peer.configure()
            peer.start()
        for peer in self.peers:
            peer.wait_until_well()


class LargePool(WithLiars):
    """Only a pool of over 64 members forwards, relays shreds and defers certificates. Each broker has three gateways, of which two have no seats."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.wires, self.first_gateway = Firewall(), len(self.ports) - 3 * len(self.brokers)
        self.flags = ["--crew", 1, "--voters", len(self.ports) - 2 * len(self.brokers), "--keepers", 10, "--whole-payloads-kib", 64]

    def start(self):
        # Or a caller's connection could take a dead peer's port.
        Path("/proc/sys/net/ipv4/ip_local_reserved_ports").write_text(",".join(str(peer.port) for peer in self.everyone()))
        super().start()

    def wait_until_all_have_seats(self):
        until(180, "a pool of over 64 members", lambda: sum(peer.is_in_pool() for peer in self.everyone()) > 64)
