"""What goes wrong during a run. Liars and damaged disks together are kept to 66 seats, but for OF_MANY_DISKS, and all else is unlimited."""

import collections
import random
import signal
import sys
import threading
import time
from contextlib import contextmanager
from pathlib import Path

from federation import in_parallel

KINDS = """kill kill_several kill_all outage crash_loop restart wrong_clock pause pause_many cut_gateway cut_gateway_long split bridge mute deafen lossy
           wipe roll_back flip_bit wipe_while_stuck roll_back_while_stuck overload flood newcomer storm calm""".split()
ON_OWN_DISKS = "power_cut power_cut_all full_disk".split()
OF_MANY_DISKS = "roll_back_many restore_many".split()  # These strike only if they are asked for
LIGHT = "kill pause cut_gateway mute deafen lossy overload".split()  # These may strike during another fault


class Faults:
    def __init__(self, shared, seed, burst, has_own_disks):
        self.shared, self.federation, self.rng, self.burst = shared, shared.federation, random.Random(seed), burst
        self.has_own_disks, self.damaged = has_own_disks, []
        self.lock, self.busy, self.seats = threading.Lock(), set(), collections.Counter()

    def run(self, kinds, seconds):
        deadline, plan = time.time() + seconds, []
        while time.time() < deadline:
            plan = plan or self.rng.sample(kinds, len(kinds))
            kind, light = plan.pop(), [each for each in LIGHT if each in kinds]
            self.count_seats()
            threads = [threading.Thread(target=getattr(self, kind))]
            if light and kind not in ("calm", "kill_all", "outage", "power_cut_all", "newcomer", "storm") and not kind.endswith("stuck") and kind not in OF_MANY_DISKS and self.rng.random() < 0.35:
                threads.append(threading.Timer(self.rng.uniform(0.5, 3), getattr(self, self.rng.choice(light))))
            print(f"{deadline - time.time():4.0f} s left: {kind}", flush=True)
            for thread in threads:
                thread.start()
            for thread in threads:
                thread.join()
            if not self.recover():
                return
            time.sleep(self.rng.choice([0, 1, 2, 8]))

    def recover(self):
        """Nothing is wrong now, so every gateway must book again, and every peer finish mending."""
        for peer in self.federation.peers:
            if self.federation.note_exit(peer):
                self.federation.start(peer)
        healed = time.time()
        waiting = self.federation.wait_until_booking()
        self.federation.record.add("recovered", healed=healed, waiting=waiting)
        return not waiting

    def count_seats(self):
        peer = self.federation.honest[0]
        height = self.federation.call(peer, "/v1/status")["answer"].get("height", 1)
        self.seats = collections.Counter(self.federation.call(peer, f"/v1/blocks/{height}")["answer"].get("seats", [])) or self.seats

    def held(self, peers):
        return sum(self.seats[peer.name] for peer in peers)

    def holding_over(self, seats, among):
        """Some of these peers, that together have just over this many seats."""
        chosen = []
        for peer in self.rng.sample(among, len(among)):
            if self.held(chosen) <= seats:
                chosen.append(peer)
        return chosen

    def some(self, most):
        peers = [peer for peer in self.federation.honest if peer not in self.busy]
        return self.rng.sample(peers, min(len(peers), self.rng.randint(1, max(1, most))))

    def mended(self):
        """Some peers whose disks can be harmed while the faulty stay within 66 seats, with room for a new draw."""
        self.damaged = [peer for peer in self.damaged if self.federation.call(peer, "/v1/status", timeout=1)["answer"].get("mending", True)]
        faulty, victims = self.damaged + [peer for peer in self.federation.peers if peer.liar], []
        for peer in self.some(len(self.federation.peers) // 5):
            if self.held({*faulty, *victims, peer}) <= 54:
                victims.append(peer)
        return victims

    @contextmanager
    def striking(self, kind, victims, **more):
        with self.lock:
            victims = [peer for peer in victims if peer not in self.busy]
            self.busy.update(victims)
        self.shared.afflicted += victims
        fault = self.federation.record.add("fault", kind=kind, victims=[peer.name for peer in victims], **more)["n"]
        try:
            yield victims
        finally:
            self.federation.record.add("healed", fault=fault)
            self.busy.difference_update(victims)
            for peer in victims:
                self.shared.afflicted.remove(peer)

    def wait(self, least, most):
        time.sleep(self.rng.uniform(least, most))

    def calm(self):
        time.sleep(20)

    def storm(self):
        """Three series of faults side by side, with no rest between them. Only one harms disks."""
        def series(kinds, until=time.time() + 30):
            while time.time() < until:
                getattr(self, self.rng.choice(kinds))()
                time.sleep(0.1)

        stops = ["kill", "kill_several", "crash_loop", "pause"] + ["power_cut", "full_disk"] * self.has_own_disks
        with self.striking("storm", []):
            in_parallel(series, [stops, ["cut_gateway", "mute", "deafen", "lossy"], ["wipe", "roll_back", "flip_bit"]], 3)

    # Processes

    def kill(self, kind="kill", victims=None, how=signal.SIGKILL):
        with self.striking(kind, victims or self.some(1)) as victims:
            self.federation.kill(*victims, how=how)
            self.wait(0, 6)
            self.federation.start(*victims)

    def kill_several(self):
        self.kill("kill_several", self.some(len(self.federation.peers) * 2 // 3))

    def kill_all(self):
        self.kill("kill_all", self.federation.peers)

    def outage(self):
        """Every peer is down until the newest block is too old to read."""
        with self.striking("outage", self.federation.peers) as victims:
            self.federation.kill(*victims)
            time.sleep(65)
            for peer in self.rng.sample(victims, len(victims)):
                self.federation.start(peer)
                self.wait(0, 16 / len(victims))

    def restart(self):
        self.kill("restart", how=signal.SIGTERM)

    def wrong_clock(self):
        with self.striking("wrong_clock", self.some(1)) as victims:
            for error in (self.rng.choice([9, 9, -9, 3600, -3600]), 0):
                self.federation.kill(*victims)
                self.federation.start(*victims, clock_error=error)
                time.sleep(12 if error else 0)

    def crash_loop(self):
        with self.striking("crash_loop", self.some(len(self.federation.peers) // 2)) as victims:
            for _ in range(5):
                self.federation.kill(*victims)
                self.federation.start(*victims)
                self.wait(0.02, 2)

    def pause(self, kind="pause", most=1):
        with self.striking(kind, self.some(most)) as victims:
            self.federation.pause(*victims)
            self.wait(1, 18)
            self.federation.resume(*victims)

    def pause_many(self):
        self.pause("pause_many", len(self.federation.peers) * 2 // 3)

    # The network

    def cut(self, kind, victims, how, least=3, most=12):
        with self.striking(kind, victims) as victims:
            if victims:
                name, others = object(), [peer for peer in self.federation.peers if peer not in victims]
                how(name, victims, others)
                began = time.time()
                self.wait(least, most)
                if how == self.federation.separate:
                    self.federation.record.add("separated", began=began, sides=[[peer.name for peer in side] for side in (victims, others)])
                self.federation.heal(name)

    def cut_gateway(self):
        self.cut("cut_gateway", self.some(1), self.federation.separate)

    def cut_gateway_long(self):
        self.cut("cut_gateway_long", self.some(1), self.federation.separate, *self.rng.choice([(35, 40), (70, 75)]))

    def split(self):
        half = self.rng.sample(self.federation.peers, len(self.federation.peers) // 2)
        self.cut("split", half, self.federation.separate, *self.rng.choice([(4, 10), (33, 36)]))

    def bridge(self):
        """Two groups cannot reach each other, and a third reaches both."""
        third = len(self.federation.peers) // 3
        self.cut("bridge", self.rng.sample(self.federation.peers, third), lambda name, side, others: self.federation.separate(name, side, others[:third]))

    def mute(self):
        self.cut("mute", self.some(len(self.federation.peers) // 3), self.federation.cut_one_way)

    def deafen(self):
        self.cut("deafen", self.some(len(self.federation.peers) // 3), lambda name, side, others: self.federation.cut_one_way(name, others, side))

    def lossy(self):
        lose = lambda name, side, others: self.federation.separate(name, side, others, "numgen random mod 100 < 25")
        self.cut("lossy", self.some(len(self.federation.peers) // 2), lose)

    # Disks

    def harm(self, disk, peer):
        self.damaged.append(peer)
        if disk == "empty":
            self.federation.wipe(peer)
        elif disk == "old":
            self.federation.roll_back(peer)
        elif disk == "restored":
            self.federation.restore(peer)
        else:
            for file in peer.data.rglob("*"):
                if file.is_file() and (size := file.stat().st_size) and self.rng.random() < 0.5:
                    with open(file, "r+b") as opened:
                        opened.seek(place := self.rng.randrange(size))
                        byte = opened.read(1)[0] ^ 1 << self.rng.randrange(8)
                        opened.seek(place)
                        opened.write(bytes([byte]))

    def prepare(self, disk, victims):
        """An old disk is a few seconds old, or as old as the last copy, which may be from before the run."""
        if disk == "old" and self.rng.random() < 0.7:
            for peer in victims:
                self.federation.back_up(peer)
            self.wait(0.3, 6)

    def lose_disk(self, kind, disk):
        with self.striking(kind, self.mended()) as victims:
            self.prepare(disk, victims)
            self.federation.kill(*victims)
            for peer in victims:
                self.harm(disk, peer)
            name = object()
            if victims and self.rng.random() < 0.4:  # They come back where they can reach only each other
                self.federation.separate(name, victims)
            self.federation.start(*victims, disk=disk)
            self.wait(2, 5)
            self.federation.heal(name)

    def wipe(self):
        self.lose_disk("wipe", "empty")

    def roll_back(self):
        self.lose_disk("roll_back", "old")

    def flip_bit(self):
        self.lose_disk("flip_bit", "damaged")

    def lose_disk_while_stuck(self, kind, disk):
        """So many others are paused that the log can move only with the votes of the one whose disk is bad."""
        victims, paused = self.mended()[:1], []
        for peer in self.rng.sample(self.federation.honest, len(self.federation.honest)):
            if victims and peer not in victims and self.held(paused + victims) <= 66:
                paused.append(peer)
        with self.striking(kind, victims + paused):
            self.prepare(disk, victims)
            self.federation.pause(*paused)
            self.wait(0, 2)
            self.federation.kill(*victims)
            for peer in victims:
                self.harm(disk, peer)
            time.sleep(2)
            began = time.time()
            self.federation.start(*victims, disk=disk)
            time.sleep(8)
            self.federation.record.add("needed", began=began, disk=disk, victims=[p.name for p in victims], paused=[p.name for p in paused])
            self.federation.resume(*paused)

    def wipe_while_stuck(self):
        self.lose_disk_while_stuck("wipe_while_stuck", "empty")

    def roll_back_while_stuck(self):
        self.lose_disk_while_stuck("roll_back_while_stuck", "old")

    def lose_many_disks(self, kind, disk):
        """Some peers miss a few blocks, and over a third of the seats forget them. Those that still have them are cut off."""
        absent = self.holding_over(66, self.federation.honest)[:-1]
        witnesses = self.holding_over(66, [peer for peer in self.federation.honest if peer not in absent])[:-1]
        victims, name = [peer for peer in self.federation.honest if peer not in absent + witnesses], object()
        with self.striking(kind, self.federation.honest):
            self.federation.kill(*absent)
            self.federation.pause(*victims)
            for peer in victims:
                self.federation.back_up(peer)
            self.federation.resume(*victims)
            self.federation.wait_until_booking(witnesses, seconds=20)
            self.wait(0, 3)
            if witnesses:
                self.federation.separate(name, witnesses)
            self.federation.kill(*victims)
            for peer in victims:
                self.harm(disk, peer)
            began = time.time()
            self.federation.start(*victims, disk=disk), self.federation.start(*absent)
            time.sleep(20)
            self.federation.record.add("needed", began=began, disk=disk, victims=[p.name for p in victims], paused=[p.name for p in witnesses])
            self.federation.heal(name)
            if self.federation.wait_until_booking(seconds=20):  # All are in reach now, so an operator may vouch for the disks
                print("the log is stuck: giving --trust-disk", flush=True)
                self.federation.kill(*victims)
                self.federation.start(*victims, disk=disk, trust=True)

    def roll_back_many(self):
        self.lose_many_disks("roll_back_many", "old")

    def restore_many(self):
        self.lose_many_disks("restore_many", "restored")

    def power_cut(self, kind="power_cut", victims=None):
        with self.striking(kind, victims or self.some(len(self.federation.peers) // 2)) as victims:
            self.federation.cut_power(*victims)
            self.wait(0, 2)
            self.federation.start(*victims)

    def power_cut_all(self):
        self.power_cut("power_cut_all", self.federation.peers)

    def full_disk(self):
        with self.striking("full_disk", self.some(len(self.federation.peers) // 2)) as victims:
            for peer in victims:
                self.federation.fill_disk(peer)
            self.wait(3, 15)
            for peer in victims:
                self.federation.free_disk(peer)

    def newcomer(self):
        with self.striking("newcomer", []):
            if peer := self.federation.invite(self.rng.choice(self.federation.honest).broker):
                self.federation.wait_until_booking([peer])
                self.federation.kill(peer)
                if self.has_own_disks:
                    self.federation.give_own_disk(peer)
                self.federation.back_up(peer)
                self.federation.start(peer)

    # Load

    def overload(self):
        with self.striking("overload", []):
            name = f"burst{self.rng.randrange(10**9)}"
            self.federation.bench(name, self.burst, 4, self.rng.randrange(10**6), patience=8).wait(120)
            for ending in ("trace", "history"):
                (self.federation.folder / f"{name}.{ending}").unlink(missing_ok=True)

    def flood(self):
        with self.striking("flood", self.some(1)) as victims:
            for peer in victims:
                script = Path(__file__).with_name("flood.py")
                callers = self.federation.spawn(sys.executable, script, peer.http_port, peer.token, 8000, 14, output="flood.report")
                if self.rng.random() < 0.5:
                    self.overload()
                else:  # Its reads pile up if it does not keep every shard
                    self.federation.separate(callers, [peer])
                    time.sleep(12)
                    self.federation.heal(callers)
                callers.wait(120)
