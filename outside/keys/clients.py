"""The brokers' programs. They judge nothing: all that they send and hear goes into the record.

Every value that they write is unique, but for a booking's, which moves with it, and which one rival may copy. So the checker can tell which request made each write.
"""

import http.client
import itertools
import json
import random
import socket
import threading
import time
from urllib.parse import quote

SLOT_FOLDERS = [f"{space}/o/door{n}/" for n in range(8) for space in ("held", "dock")]
SLOTS = 24
COUNTERS = [f"trailer/o/counters/{n}" for n in range(3)]
ACCOUNTS = [f"trailer/o/account{n}/balance" for n in range(6)]
CREWS = [f"trailer/o/crew{n}/" for n in range(3)]
HOT_KEYS = [f"dock/o/hot/{n}" for n in range(3)]


def uneven(rng, items):
    """The first item is by far the likeliest."""
    return rng.choices(items, [1 / (n + 1) for n in range(len(items))])[0]


def result(call):
    return call["answer"].get("result")


class Shared:
    """What the clients have in common."""

    def __init__(self, federation):
        self.federation, self.stop, self.stop_watches = federation, threading.Event(), threading.Event()
        self.keyed = {peer.broker: [] for peer in federation.peers}  # (path, body, key) of each keyed request that has ended
        self.tickets, self.written, self.in_doubt = [], [], set()  # The last has each request key that has been told "unknown"
        self.afflicted = []  # The gateways under a fault, which repeated requests seek out


class Client:
    """One program of one broker. A roaming one uses any of its broker's gateways, and a careful one sends `min_height`."""

    def __init__(self, shared, broker, name, seed):
        self.shared, self.federation, self.broker, self.name = shared, shared.federation, broker, name
        self.rng, self.counter = random.Random(f"{seed} {name}"), itertools.count()
        self.home = self.rng.choice(self.federation.gateways(broker))
        self.roaming, self.careful = self.rng.random() < 0.6, self.rng.random() < 0.3
        self.height, self.bookings, self.old_reads = 0, [], []

    def run(self, actions, think):
        names, weights = zip(*actions.items())
        while not self.shared.stop.is_set():
            getattr(self, self.rng.choices(names, weights)[0])()
            self.shared.stop.wait(self.rng.random() * think)

    def unique(self):
        return f"{self.name}.{next(self.counter)}"

    def gateway(self, roam=False):
        return self.rng.choice(self.federation.gateways(self.broker)) if roam or self.roaming else self.home

    def call(self, path, body=None, key=None, gateway=None, **more):
        call = self.federation.call(gateway or self.gateway(), path, body, key, self.name, **more)
        self.height = max(self.height, call["answer"].get("height") or 0)
        if ticket := call["answer"].get("ticket"):
            if body and (result(call) == "unknown" or self.rng.random() < 0.05):
                self.shared.tickets.append(ticket)
        if key and result(call) == "unknown":
            self.shared.in_doubt.add(key)
        if call["status"] != 200:
            time.sleep(0.2)
        return call

    def read(self, route, name, gateway=None, **query):
        if self.careful and "height" not in query and route != "history":
            query["min_height"] = self.height
            if self.height % 4 == 0:
                query["fresh"] = "true"
        words = "&".join(f"{word}={quote(str(value))}" for word, value in query.items())
        call = self.call(f"/v1/{route}/{name}" + ("?" + words) * bool(words), gateway=gateway)
        return call["answer"] if call["status"] == 200 else None

    def write(self, path, body):
        """Half of all writes have a request key, and those are sent again until there is a result."""
        key = self.unique() if self.rng.random() < 0.5 else None
        impatient = {"timeout": self.rng.uniform(0.02, 0.4)} if self.rng.random() < 0.05 else {}
        call = self.call(path, body, key, **impatient)
        for _ in range(4 if key else 0):
            if result(call) not in (None, "unknown") and call["answer"].get("outcome") != "refused" or self.shared.stop.is_set():
                break
            call = self.call(path, body, key, self.gateway(roam=True))
        if key:
            self.shared.keyed[self.broker].append((path, body, key))
        return call

    # Bookings

    def choices(self, folder=None):
        folder, width = folder or uneven(self.rng, SLOT_FOLDERS), self.rng.choice([1, 1, 2, 3])
        starts = dict.fromkeys(uneven(self.rng, range(SLOTS - width)) for _ in range(self.rng.choice([1, 1, 3, 6])))
        choices = [[f"{folder}{start + n:02}" for n in range(width)] for start in starts]
        if self.rng.random() < 0.15:  # A slot across two shards
            choices[-1].append(f"{uneven(self.rng, [f for f in SLOT_FOLDERS if f != folder])}{self.rng.randrange(SLOTS):02}")
        return choices

    def keep(self, call, choices, value):
        """Remembers what is, or may be, booked, so as to give it up later."""
        if result(call) == "booked":
            self.bookings.append({"keys": choices[call["answer"]["choice"]], "value": value})
            self.shared.written.append((self.bookings[-1]["keys"][0], call["answer"]["height"], value))
        elif result(call) in (None, "unknown") and call["sent"]:
            self.bookings.append({"keys": sorted({key for choice in choices for key in choice}), "value": value})

    def book(self):
        if len(self.bookings) > 1:
            return self.release()
        body = {"any_of": self.choices(), "value": self.unique()}
        if self.rng.random() < 0.2:
            body["also"] = {f"@{self.broker}/o/notes/{self.name}": self.unique()}
        call = self.write("/v1/bookings", body)
        self.keep(call, body["any_of"], body["value"])
        if result(call) == "booked" and self.rng.random() < 0.2:  # Asking again, at times after giving it up
            if self.rng.random() < 0.5:
                self.release(-1)
            self.keep(self.call("/v1/bookings", body), body["any_of"], body["value"])

    def release(self, which=0):
        if self.bookings:
            held = self.bookings.pop(which)
            if result(self.write("/v1/releases", held)) not in ("done", "skipped", "denied"):
                self.bookings.append(held)

    def move(self):
        if not self.bookings:
            return self.book()
        held = self.bookings.pop()
        choices = self.choices(held["keys"][0].rsplit("/", 1)[0] + "/" if self.rng.random() < 0.6 else None)
        if self.rng.random() < 0.7:
            value = held["value"]
            call = self.write("/v1/moves", {"from": held, "any_of": choices})
        else:
            value = self.unique()
            call = self.write("/v1/bookings", {"replaces": held, "any_of": choices, "value": value})
        if result(call) != "booked":
            self.bookings.append(held)
        self.keep(call, choices, value)

    def book_and_look(self):
        """Books a key that no one has used, and looks for it at once, perhaps through another gateway."""
        key = f"held/o/fresh{self.rng.randrange(20)}/{self.unique()}"
        if result(self.write("/v1/bookings", {"any_of": [[key]], "value": self.unique()})) == "booked":
            self.read("keys", key)

    def give_up_twice(self):
        """Releases a booking, which a rival then makes with the same words, and gives it up again, as one does that heard no answer."""
        key, other, value = f"dock/o/twins/{self.unique()}", f"dock/o/twins/{self.unique()}", self.unique()
        booking, held = {"any_of": [[key]], "value": value}, {"keys": [key], "value": value}
        rivals = [peer for peer in self.federation.honest if peer.broker != self.broker]
        if result(self.write("/v1/bookings", booking)) == "booked" and result(self.write("/v1/releases", held)) == "done":
            self.federation.call(self.rng.choice(rivals), "/v1/bookings", booking, client=f"rival of {value}")
            self.write(*self.rng.choice([("/v1/releases", held), ("/v1/moves", {"from": held, "any_of": [[other]]})]))

    def book_by_command(self):
        peer, choices, value = self.gateway(), self.choices(), self.unique()
        key = self.unique() if self.rng.random() < 0.5 else None
        words = [choices[0][0], value] + [f"--and={each}" for each in choices[0][1:]] + [f"--or={','.join(each)}" for each in choices[1:]]
        began = time.time()
        code, text = self.federation.command("book", *words, *[f"--request-key={key}"] * bool(key), "--json", "--dir", peer.folder)
        answer = json.loads(text.splitlines()[0]) if text.startswith("{") else {"error": text.strip()}
        body = {"any_of": choices, "value": value}
        call = self.federation.record.add(
            "call", client=self.name, peer=peer.name, broker=self.broker, path="/v1/bookings", body=body, key=key, began=began, sent=True,
            status=200 if "result" in answer else None, answer=answer, error=None if code is not None else "TimeoutError", timeout=100, exit=code)
        self.keep(call, choices, value)
        if key:
            self.shared.keyed[self.broker].append(("/v1/bookings", body, key))
        self.release()

    def trespass(self):
        """Writes over a slot, which displaces its holder in `dock` and is denied in `held`, or into another broker's namespace."""
        key, value = self.choices()[0][0], self.unique()
        writes = {key: value}
        if self.rng.random() < 0.3:
            writes = {key: None, f"@{self.broker}/o/notes/{self.name}": value}
        if self.rng.random() < 0.15:
            writes[f"@{self.rng.choice([b for b in self.shared.keyed if b != self.broker])}/o/notes/trespass"] = value
        if result(self.write("/v1/transactions", {"writes": writes})) != "denied" and writes[key]:
            self.bookings.append({"keys": [key], "value": value})

    # Transactions

    def put(self):
        self.write("/v1/transactions", {"writes": {uneven(self.rng, HOT_KEYS): self.unique()}})

    def transact(self, height, reads, writes):
        self.write("/v1/transactions", {"read_height": height, "reads": reads, "writes": writes})

    def add(self):
        key = uneven(self.rng, COUNTERS)
        if row := self.read("keys", key):
            self.transact(row["height"], [key], {key: f"{amount(row['value']) + 1} {self.unique()}"})

    def transfer(self):
        giver, taker = self.rng.sample(ACCOUNTS, 2)
        if (first := self.read("keys", giver)) and (second := self.read("keys", taker, height=first["height"])):
            sum_, tag = self.rng.randint(1, 9), self.unique()
            writes = {giver: f"{amount(first['value']) - sum_} {tag}", taker: f"{amount(second['value']) + sum_} {tag}"}
            self.transact(first["height"], [giver, taker], writes)

    def join_crew(self):
        """A crew may have three members, which holds only if a listing has no phantoms."""
        folder = uneven(self.rng, CREWS)
        if listing := self.read("folders", folder):
            writes = {f"@{self.broker}/o/notes/{self.name}": self.unique()}
            if len(listing["rows"]) < 3:
                writes[f"{folder}{self.rng.randrange(12)}"] = self.unique()
            else:
                writes[self.rng.choice(listing["rows"])["key"]] = None
            self.transact(listing["height"], [folder], writes)

    def transact_late(self):
        """Sends a transaction that read about 64 blocks ago."""
        key = f"dock/o/late/{self.name}"
        if (row := self.read("keys", key)) and row["height"] > 70:
            self.transact(row["height"] - self.rng.randint(58, 68), [key], {key: self.unique()})

    # Reads

    def get(self):
        self.read("keys", self.rng.choice([self.choices()[0][0], uneven(self.rng, HOT_KEYS + COUNTERS)]))

    def get_earlier(self):
        self.read("keys", self.choices()[0][0], height=max(1, self.height - self.rng.randrange(70)))

    def list(self):
        folder, limit = uneven(self.rng, SLOT_FOLDERS), {"limit": 4} if self.rng.random() < 0.3 else {}
        page = self.read("folders", folder, **limit)
        while page and page["next"]:
            page = self.read("folders", folder, height=page["height"], after=page["next"], **limit)

    def history(self):
        self.read("history", self.choices()[0][0], after=max(0, self.height - 40))

    def status(self):
        self.call(self.rng.choice(["/v1/status", "/v1/status", "/v1/health"]))

    def receipt(self):
        if self.shared.written:
            key, height, value = self.rng.choice(self.shared.written[-self.rng.choice([1, 100000]):])
            file = self.federation.folder / f"{self.name}.receipt"
            if self.call(f"/v1/receipts/{key}?height={height}", save=file)["status"] == 200:
                code, text = self.federation.command("verify", file, "--genesis", self.federation.home / "genesis")
                self.federation.record.add("verified", key=key, height=height, value=value, exit=code, text=text)

    # Asking again

    def settle(self):
        if self.shared.tickets:
            self.call(f"/v1/outcomes/{self.rng.choice(self.shared.tickets[-self.rng.choice([10, 10000]):])}")

    def repeat(self):
        """Repeats one of the broker's keyed requests, new or old, and by choice through a gateway that is in trouble."""
        if requests := self.shared.keyed[self.broker]:
            path, body, key = self.rng.choice(requests[-self.rng.choice([3, 30, 100000]):])
            troubled = [peer for peer in list(self.shared.afflicted) if peer.broker == self.broker]
            if self.rng.random() < 0.1:
                path, body = "/v1/transactions", {"writes": {f"@{self.broker}/o/notes/reused": self.unique()}}
            gateway = self.rng.choice(troubled) if troubled else self.gateway(roam=True)
            self.call(path, body, key, gateway)


def amount(value):
    return int(value.split()[0]) if value else 0


ROLES = {  # What each kind of client does, how often, and the longest that it waits in between
    "dispatcher": ({"book": 8, "move": 4, "release": 4, "book_and_look": 1, "give_up_twice": 0.3, "trespass": 2, "get": 2, "list": 2}, 0.1),
    "clerk": ({"add": 4, "transfer": 3, "join_crew": 3, "put": 4, "transact_late": 1, "get": 2}, 0.1),
    "reader": ({"get": 10, "list": 5, "get_earlier": 3, "status": 3, "history": 1}, 0.2),
    "repeater": ({"repeat": 4, "settle": 1}, 0.4),
    "auditor": ({"book_by_command": 3, "receipt": 1, "settle": 1}, 1.0),
}


def watch(federation, peer, path, after, client, is_over):
    """Records one stream of events until it ends or `is_over()`, and returns the last height that it gave."""
    stream = federation.record.add("watch", client=client, peer=peer.name, broker=peer.broker, path=path, after=after)["n"]
    connection, why = http.client.HTTPConnection("127.0.0.1", peer.http_port, timeout=1000), "ended"
    finished = threading.Event()

    def hang_up(sock):
        while not finished.wait(0.1):
            if is_over():
                return sock.shutdown(socket.SHUT_RDWR)

    try:
        connection.request("GET", f"/v1/watch/{path}" + (f"?from={after}" if after is not None else ""), None, {"Authorization": f"Bearer {peer.token}"})
        threading.Thread(target=hang_up, args=[connection.sock], daemon=True).start()
        response, fields = connection.getresponse(), {}
        if response.status != 200:
            why = f"{response.status} {response.read().decode()}"
        while response.status == 200 and (line := response.readline().decode()):
            if line.strip():
                name, _, text = line.rstrip("\n").partition(": ")
                fields[name] = text
            elif "event" in fields:
                federation.record.add("event", stream=stream, event=fields["event"], data=json.loads(fields["data"]))
                after, fields = int(fields["id"]) if "id" in fields else after, {}
    except (OSError, http.client.HTTPException, ValueError) as problem:
        why = type(problem).__name__
    finally:
        finished.set()
        connection.close()
    federation.record.add("unwatch", stream=stream, why="left" if is_over() else why)
    return after


def keep_watching(shared, broker, name, seed):
    """Follows one folder or key all through the run. Every second watcher also takes breaks, some of over 64 blocks."""
    rng, federation, after = random.Random(f"{seed} {name}"), shared.federation, None
    path = rng.choice([uneven(rng, SLOT_FOLDERS[1::2])] * 4 + [rng.choice(SLOT_FOLDERS), "dock/o/hot/", "dock/o/door0/00", "dock/o/door7/"])
    restless = rng.random() < 0.5
    while not shared.stop_watches.is_set():
        until = time.time() + (rng.uniform(2, 25) if restless and not shared.stop.is_set() else 1e6)
        is_over = lambda: shared.stop_watches.is_set() or time.time() > until
        after = watch(federation, rng.choice(federation.gateways(broker)), path, after, name, is_over)
        time.sleep(0.3)
        if restless:
            shared.stop.wait(rng.choice([0, 0, 3, 20]))
