"""A test federation of real processes in a network namespace of its own, and the means to harm it and to call it."""

import fcntl
import http.client
import itertools
import json
import os
import shutil
import signal
import struct
import subprocess
import sys
import threading
import time
import tomllib
import urllib.request
from pathlib import Path

CALL_TIMEOUT = 100  # A gateway's own patience is 30 s, and no pause lasts over 20.
FIRST_GROUP = 20000  # Peer i runs in group FIRST_GROUP + i, by which the firewall knows its connections.
EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
ENVIRONMENT = {name: value for name, value in os.environ.items() if not name.startswith("HARBORLINE_")}


def enter_own_network():
    """Runs this program again in new namespaces, so that no rule, port or mount can touch the machine's own."""
    if os.environ.get("OUTSIDE_HAS_NETWORK") != "1":
        os.execvpe("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv], os.environ | {"OUTSIDE_HAS_NETWORK": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, lambda number, _: sys.exit(128 + number))


class Record:
    """All that happened, as JSON Lines. Times are Unix seconds, as the blocks' are."""

    def __init__(self, path):
        self.file, self.lock, self.numbers = open(path, "w", buffering=1), threading.Lock(), itertools.count()

    def add(self, what, **fields):
        with self.lock:
            entry = {"what": what, "n": next(self.numbers), "at": time.time(), **fields}
            self.file.write(json.dumps(entry) + "\n")
        return entry


class Peer:
    def __init__(self, number, folder, broker, liar):
        self.folder, self.name, self.broker, self.liar = folder, folder.name, broker, liar
        self.group, self.process, self.paused = FIRST_GROUP + number, None, False
        self.data = folder / "data"

    def beside_data(self):
        """All else that the peer keeps, such as the note of its last vote."""
        return [path for path in self.folder.iterdir() if path.name not in ("data", "backup", "beside", "disk", "disk.image", "output", "peer.log")]

    def read_settings(self):
        settings = tomllib.loads((self.folder / "settings.toml").read_text())
        self.port, self.http_port = int(settings["listen"].rsplit(":", 1)[1]), settings["http_port"]
        self.token = tomllib.loads((self.folder / "secrets.toml").read_text())["token"]


class Federation:
    """`harborline dev` founds it and is then stopped. From there on each peer is a `harborline peer` of ours."""

    def __init__(self, program, folder, peers, brokers=None, flags=(), patient=False):
        self.program, self.folder = str(Path(program).resolve()), Path(folder).resolve()
        self.folder.mkdir(parents=True)
        self.home, self.record = self.folder / "federation", Record(self.folder / "record.jsonl")
        self.record.add("run", patient=patient)
        self.patience = 10 if patient else 1  # How many times as long as usual it waits for a peer
        self.lock, self.rules, self.peers, self.others = threading.RLock(), {}, [], []
        founding = [self.program, "dev", "--dir", self.home, "--peers", peers, "--brokers", brokers or peers, *flags]
        with subprocess.Popen(map(str, founding), stdout=subprocess.PIPE, text=True, env=ENVIRONMENT) as dev:
            ready = any(line.startswith("ready") for line in dev.stdout)
            listed = json.loads((self.home / "peers.json").read_text()) if ready else []
            dev.terminate()
        assert ready, "the federation was not founded"
        for number, each in enumerate(listed):
            self.peers.append(Peer(number, self.home / each["name"], each["broker"], each["liar"]))
            self.peers[-1].read_settings()
        self.reserve_ports()
        self.set_rules()

    def reserve_ports(self):
        """Or a caller's connection could take a dead peer's port."""
        ports = ",".join(str(port) for peer in self.peers for port in (peer.port, peer.http_port))
        Path("/proc/sys/net/ipv4/ip_local_reserved_ports").write_text(ports)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill(*self.peers)
        for process in self.others:
            process.kill()
            process.wait()

    @property
    def honest(self):
        return [peer for peer in self.peers if not peer.liar]

    def gateways(self, broker):
        return [peer for peer in self.peers if peer.broker == broker]

    # Processes and disks

    def start(self, *peers, disk="kept", clock_error=0, trust=False):
        environment = dict(ENVIRONMENT)
        if clock_error:
            library = self.folder / "clock.so"
            if not library.exists():
                subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("clock.c")], check=True)
            environment |= {"LD_PRELOAD": str(library), "CLOCK_ERROR": str(clock_error)}
        for peer in peers:
            self.record.add("start", peer=peer.name, disk=disk, clock_error=clock_error, trust=trust)
            with open(peer.folder / "output", "a") as output:
                command = [self.program, "peer", "--dir", peer.folder] + ["--lie"] * peer.liar + ["--trust-disk"] * trust
                # In this program's own group, a paused peer would get SIGHUP if the shell that started the run ended.
                peer.process = subprocess.Popen(command, stdout=output, stderr=output, group=peer.group, env=environment, start_new_session=True)

    def invite(self, broker):
        """Starts a new peer of this broker from nothing but an invitation. It is listed once it has a gateway."""
        code, invitation = self.command("invite", "--voter", "--dir", self.home, "--broker", broker)
        if code != 0:
            return self.record.add("trouble", peer=f"new{len(self.peers)}", text=f"it could not be invited: {invitation}") and None
        return self.join(broker, invitation)

    def join(self, broker, invitation):
        peer = Peer(len(self.peers), self.home / f"new{len(self.peers)}", broker, False)
        self.record.add("start", peer=peer.name, disk="new")
        self.set_rules()
        with open(self.folder / "joining", "a") as output:
            words = ["join", invitation.split()[0], "--dir", peer.folder, "--name", peer.name, "--listen", f"127.0.0.1:{peer.group}"]
            peer.process = subprocess.Popen([self.program, *words], stdout=output, stderr=output, group=peer.group, env=ENVIRONMENT)
        self.others.append(peer.process)
        for _ in range(1200):
            if (peer.folder / "peer.log").exists() and '"started"' in (peer.folder / "peer.log").read_text():
                (peer.folder / "output").touch()
                peer.read_settings()
                self.peers.append(peer)
                self.reserve_ports()
                return peer
            time.sleep(0.1)
        self.record.add("trouble", peer=peer.name, text="it had not joined after two minutes")

    def kill(self, *peers, how=signal.SIGKILL):
        running = [peer for peer in peers if peer.process]
        for peer in running:
            self.note_exit(peer)
            peer.process.send_signal(how)
        for peer in running:
            try:
                peer.process.wait(30)
            except subprocess.TimeoutExpired:
                self.record.add("trouble", peer=peer.name, text="it was still running 30 s after it was asked to stop")
                peer.process.kill()
                peer.process.wait()
            peer.process, peer.paused = None, False
            self.record.add("killed", peer=peer.name)

    def note_exit(self, peer):
        """Records it if the peer has ended without being told to."""
        if peer.process and peer.process.poll() is not None:
            words = (peer.folder / "output").read_text(errors="replace")[-400:]
            self.record.add("trouble", peer=peer.name, text=f"it exited with {peer.process.returncode}: {words}")
            return True

    def pause(self, *peers):
        for peer in peers:
            self.record.add("pause", peer=peer.name)
            peer.process.send_signal(signal.SIGSTOP)
            peer.paused = True

    def resume(self, *peers):
        for peer in peers:
            peer.process.send_signal(signal.SIGCONT)
            peer.paused = False
            self.record.add("resume", peer=peer.name)

    def back_up(self, peer):
        """Copies the peer's disk as of one instant."""
        running = peer.process and not peer.paused
        if running:
            self.pause(peer)
        while peer.process and not is_stopped(peer.process):
            time.sleep(0.01)
        shutil.rmtree(peer.folder / "backup", ignore_errors=True)
        subprocess.run(["cp", "-aT", peer.data.resolve(), peer.folder / "backup"], check=True)
        shutil.rmtree(peer.folder / "beside", ignore_errors=True)
        (peer.folder / "beside").mkdir()
        subprocess.run(["cp", "-a", *peer.beside_data(), peer.folder / "beside"], check=True)
        if running:
            self.resume(peer)

    def roll_back(self, peer):
        self.wipe(peer)
        subprocess.run(["cp", "-aT", peer.folder / "backup", peer.data.resolve()], check=True)

    def restore(self, peer):
        """Puts back the peer's whole folder, as new files, where `roll_back` puts back only `data`."""
        self.roll_back(peer)
        subprocess.run(["rm", "-r", *peer.beside_data()], check=True)
        subprocess.run(["cp", "-a", *(peer.folder / "beside").iterdir(), peer.folder], check=True)

    def wipe(self, peer):
        assert not peer.process
        shutil.rmtree(peer.data.resolve(), ignore_errors=True)
        peer.data.resolve().mkdir()

    def give_own_disk(self, peer):
        """Moves a stopped peer's data to a file system of its own, which can fill up and can lose power."""
        subprocess.run(["mkfs.ext4", "-q", "-m0", peer.folder / "disk.image", "1500M"], check=True, capture_output=True)
        (peer.folder / "disk").mkdir()
        self.mount(peer)
        shutil.move(peer.data, peer.folder / "disk")
        peer.data.symlink_to("disk/data")
        subprocess.run(["sync", "--file-system", peer.data], check=True)

    def mount(self, peer):
        subprocess.run(["mount", "-o", "loop,discard", peer.folder / "disk.image", peer.folder / "disk"], check=True)

    def cut_power(self, *peers):
        """Kills the peers, and loses all that they had not synced."""
        self.pause(*peers)
        for peer in peers:
            disk = os.open(peer.folder / "disk", os.O_RDONLY)
            fcntl.ioctl(disk, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
            os.close(disk)
        self.kill(*peers)
        for peer in peers:
            self.record.add("resume", peer=peer.name)
            subprocess.run(["umount", peer.folder / "disk"], check=True)
            self.mount(peer)

    def fill_disk(self, peer):
        with open(peer.folder / "disk/filler", "wb") as filler:
            try:
                os.posix_fallocate(filler.fileno(), 0, 1 << 32)
            except OSError:
                pass

    def free_disk(self, peer):
        (peer.folder / "disk/filler").unlink()
        folder = os.open(peer.folder / "disk", os.O_RDONLY)
        os.fsync(folder)  # Or a power cut would bring the filler back
        os.close(folder)

    # The network. Packets are dropped, so senders see real loss, and gateways' callers are never cut off from them.

    def cut(self, name, senders, receivers, only=""):
        """Drops what `senders` send to `receivers`, whichever of them made the connection, until `heal(name)`."""
        ports = lambda peers: "{" + ",".join(str(peer.port) for peer in peers) + "}"
        groups = lambda peers: "{" + ",".join(str(peer.group) for peer in peers) + "}"
        with self.lock:
            self.rules.setdefault(name, []).extend([
                f"ct mark {groups(senders)} tcp dport {ports(receivers)} {only} drop",
                f"tcp sport {ports(senders)} ct mark {groups(receivers)} {only} drop",
            ])
            self.set_rules()

    def cut_one_way(self, name, senders, receivers):
        self.cut(name, senders, receivers, "tcp flags & psh == psh")  # Bare acknowledgements pass, so the other way works.

    def separate(self, name, side, others=None, only=""):
        others = others or [peer for peer in self.peers if peer not in side]
        self.cut(name, side, others, only)
        self.cut(name, others, side, only)

    def heal(self, name):
        with self.lock:
            self.rules.pop(name, None)
            self.set_rules()

    def set_rules(self):
        drops = "\n".join(rule for rules in self.rules.values() for rule in rules)
        marks = ",".join(f"{group}:{group}" for group in range(FIRST_GROUP, FIRST_GROUP + len(self.peers) + 1))
        script = f"""table ip cuts
            flush table ip cuts
            table ip cuts {{
                chain who {{ type filter hook output priority 0; tcp flags == syn ct mark set meta skgid map {{{marks}}}; }}
                chain drops {{ type filter hook input priority 0;\n{drops}\n}}
            }}"""
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    # Calls

    def call(self, peer, path, body=None, key=None, client="-", timeout=CALL_TIMEOUT, save=None, method=None, **about):
        """One HTTP call, recorded. `status` is None if no answer came, and `sent` is false if it cannot have arrived."""
        headers = {"Authorization": f"Bearer {peer.token}"} | ({"Idempotency-Key": key} if key else {})
        connection = http.client.HTTPConnection("127.0.0.1", peer.http_port, timeout=timeout)
        began, sent, status, answer, error = time.time(), False, None, {}, None
        try:
            connection.connect()
            sent = True
            connection.request(method or ("POST" if body else "GET"), path, body and json.dumps(body), headers)
            response = connection.getresponse()
            content = response.read()
            if save and response.status == 200:
                save.write_bytes(content)
            else:
                answer = json.loads(content)
            status = response.status
        except (OSError, http.client.HTTPException, ValueError) as problem:
            error = type(problem).__name__
        finally:
            connection.close()
        for bulky in ("shards", "covers"):
            answer.pop(bulky, None)
        return self.record.add("call", client=client, peer=peer.name, broker=peer.broker, path=path, body=body, key=key,
                               began=began, sent=sent, status=status, answer=answer, error=error, timeout=timeout, **about)

    def health(self, peer):
        """All of it, which `call` would trim."""
        request = urllib.request.Request(f"http://127.0.0.1:{peer.http_port}/v1/health", headers={"Authorization": f"Bearer {peer.token}"})
        try:
            return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30))
        except urllib.error.HTTPError as refusal:
            return json.load(refusal)

    def command(self, *words, timeout=CALL_TIMEOUT):
        """Runs the program. Returns its exit code, which is None if it took too long, and all that it printed."""
        if words[0] in ("revoke", "rekey"):
            timeout += 61  # They wait for leases to end.
        try:
            ran = subprocess.run([self.program, *map(str, words)], capture_output=True, text=True, timeout=timeout * self.patience, env=ENVIRONMENT)
            return ran.returncode, ran.stdout + ran.stderr
        except subprocess.TimeoutExpired:
            return None, ""

    def spawn(self, *words, output):
        with open(self.folder / output, "a") as file:
            self.others.append(subprocess.Popen(list(map(str, words)), stdout=file, stderr=file, env=ENVIRONMENT))
        return self.others[-1]

    def bench(self, name, rate, seconds, seed, patience=30):
        """Starts the program's own load of bookings, moves and reads, which touches none of the recorder's folders."""
        trace, brokers = self.folder / f"{name}.trace", len({peer.broker for peer in self.peers})
        with open(trace, "w") as file:
            words = ["workload", "bookings", "--rate", rate, "--seconds", seconds, "--brokers", brokers, "--seed", seed]
            subprocess.run([self.program, *map(str, words)], stdout=file, check=True)
        return self.spawn(self.program, "bench", "--dir", self.home, "--trace", trace, "--patience-seconds", patience,
                          "--history", self.folder / f"{name}.history", output=f"{name}.report")

    def pass_blocks(self, count):
        """An idle log makes a block a second, and a busy one five."""
        deadline, heights = time.time() + 90 * self.patience, []
        while time.time() < deadline and not (heights and heights[-1] > heights[0] + count):
            heights += filter(None, [self.probe(self.honest[0]).get("height")])

    def probe(self, peer):
        body = {"writes": {f"@{peer.broker}/o/probes/{peer.name}": f"probe {peer.name} {time.time()}"}}
        answer = self.call(peer, "/v1/transactions", body, client="probe " + peer.name)["answer"]
        if answer.get("result") != "done":
            time.sleep(0.25)
        return answer

    def wait_until_booking(self, peers=None, seconds=90):
        """Waits until each of these gateways has saved a write, and returns the names of those that have not."""
        deadline, waiting = time.time() + seconds * self.patience, {peer.name for peer in peers or self.honest}

        def probe(peer):
            while time.time() < deadline:
                if self.probe(peer).get("result") == "done":
                    return waiting.discard(peer.name)

        in_parallel(probe, peers or self.honest, threads=64)
        return sorted(waiting)


def is_stopped(process):
    """A thread that is in the midst of a sync stops only after that."""
    try:
        return process.poll() is not None or all(stat.read_text().rpartition(") ")[2][0] in "TZ" for stat in Path(f"/proc/{process.pid}/task").glob("*/stat"))
    except OSError:
        return False


def in_parallel(function, items, threads):
    from concurrent.futures import ThreadPoolExecutor

    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(function, items))
