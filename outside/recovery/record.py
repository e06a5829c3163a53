"""Programs that act on what they have read, also after a recovery, and the recoveries. None judges anything."""

import base64
import collections
import contextlib
import http.client
import itertools
import json
import random
import re
import threading
import time
from datetime import date, timedelta

from federation import Federation, in_parallel

DAY = date.today() + timedelta(days=3)
SLOTS, FACILITIES = "dock/r/", ["f0", "f1"]
HOURS = {day: ["00:00", "23:00"] for day in ["mon", "tue", "wed", "thu", "fri", "sat", "sun"]}


def plan(name):
    return {"name": name, "time_zone": "UTC", "slot_minutes": 30, "doors": ["1", "2"], "hours": HOURS}


def result(call):
    return call["answer"].get("result")


def has_result(call):
    return call["status"] is not None and call["status"] < 500 and result(call) != "unknown"


class Office:
    """What all the programs share. Each recovery begins a new log."""

    def __init__(self, federation):
        self.federation, self.numbers, self.stop = federation, itertools.count(), threading.Event()
        self.brokers = sorted({peer.broker for peer in federation.peers})
        self.log, self.height, self.slots, self.starts = 0, 0, set(), {}
        self.reads = collections.defaultdict(list)  # A log, a broker and a kind -> the calls that read such a thing
        self.keyed = collections.defaultdict(list)  # A log and a broker -> the requests that have a key
        self.appointments = collections.defaultdict(list)
        self.unbooked = []  # The slots that were read as free in the last log, the latest last

    def owner(self, facility):
        return self.brokers[FACILITIES.index(facility)]

    def ask(self, peer, path, body=None, **about):
        call = self.federation.call(peer, path, body, **about)
        self.height = max(self.height, call["answer"].get("height") or 0)
        if call["status"] is None:
            time.sleep(0.2)
        return call

    def insist(self, broker, path, body=None, **about):
        for peer in itertools.islice(itertools.cycle(self.federation.gateways(broker)), 6):
            if has_result(call := self.ask(peer, path, body, **about)):
                break
        return call["answer"]

    def begin_log(self):
        free = [read for broker in self.brokers for read in self.reads[self.log, broker, "slot"][-25:] if read["answer"]["value"] is None]
        self.unbooked = list(dict.fromkeys(read["subject"] for read in sorted(free, key=lambda read: read["n"])))
        self.log, self.height = self.log + 1, 0


class Program:
    """Every value, load and name of a plan is unique, and no appointment asks for one start twice. So each revision has one cause."""

    def __init__(self, office, broker, seed):
        self.office, self.broker, self.rng = office, broker, random.Random(seed)

    def run(self):
        weights = {self.slot: 4, self.old_slot: 6, self.appoint: 2, self.move: 6, self.cancel: 0.5, self.edit: 5, self.repeat: 2}
        while not self.office.stop.wait(self.rng.random() * 0.1):
            if self.office.unbooked:
                self.take_slot()
            else:
                self.rng.choices(list(weights), weights.values())[0]()

    def gateway(self):
        return self.rng.choice(self.office.federation.gateways(self.broker))

    def unique(self):
        return f"u{next(self.office.numbers)}"

    def read(self, kind, path, subject):
        call = self.office.ask(self.gateway(), path, kind=kind, subject=subject)
        if call["status"] == 200:
            self.office.reads[self.office.log, self.broker, kind].append(call)
            return call

    def old_read(self, kind):
        """One of the last reads before a recovery."""
        reads = self.office.reads[self.office.log - self.rng.choice([1, 1, 1, 2]), self.broker, kind]
        return reads and self.rng.choice(reads[-25:])

    def write(self, kind, method, path, body, subject, read=None, gateway=None, **about):
        number = self.unique()
        request = dict(path=path, body=body, key=self.rng.choice([number, None]), method=method, kind=kind, subject=subject, request=number, read=read and read["n"], **about)
        if request["key"]:
            self.office.keyed[self.office.log, self.broker].append(request)
        return self.office.ask(gateway or self.gateway(), **request)

    def repeat(self):
        if requests := self.office.keyed[self.office.log - self.rng.randrange(2), self.broker]:
            self.office.ask(self.gateway(), **self.rng.choice(requests[-self.rng.choice([5, 60]) :]))

    # Plain keys. A slot's name follows the height, so a log that uses lost heights again reads the same slots at them.

    def slot(self):
        key = f"{SLOTS}{self.office.height // 2 + self.rng.randrange(6)}-{self.rng.randrange(3)}"
        self.office.slots.add(key)
        if (read := self.read("slot", f"/v1/keys/{key}", key)) and self.rng.random() < 0.4:
            self.book_as_read(read)

    def old_slot(self):
        if (read := self.old_read("slot")) and (read["answer"]["height"] < self.office.height or self.rng.random() < 0.02):
            self.book_as_read(read)

    def book_as_read(self, read):
        key, answer = read["subject"], read["answer"]
        if answer["value"] is None:
            body = {"read_height": answer["height"], "reads": [key], "writes": {key: self.unique()}}
            body |= self.rng.choice([{}, {"federation": answer["federation"]}])
            same = [peer for peer in self.office.federation.peers if peer.name == read["peer"]]
            self.write("transact", "POST", "/v1/transactions", body, key, read, self.rng.choice([*same, *same, self.gateway()]))

    def take_slot(self):
        """Books a slot that was read as free, as early in the new log as it can."""
        with contextlib.suppress(IndexError):
            key = self.office.unbooked.pop()
            self.write("take", "POST", "/v1/bookings", {"any_of": [[key]], "value": self.unique()}, key)

    # Freight

    def start(self):
        return f"{DAY}T{self.rng.randrange(12):02}:{self.rng.choice(['00', '30'])}:00Z"

    def appoint(self):
        if len(self.office.appointments[self.broker]) < 6:
            facility = self.rng.choice(FACILITIES)
            body = {"facility": facility, "start": self.start(), "minutes": self.rng.choice([30, 60, 90]), "load": self.unique()}
            if booked := self.write("appoint", "POST", "/v1/appointments", body, facility)["answer"].get("appointment"):
                self.office.starts[booked["id"], body["start"]] = True
                self.office.appointments[self.broker].append(booked["id"])

    def look(self):
        """An appointment as it is, or as it was in an earlier log."""
        mine = self.office.appointments[self.broker]
        if self.rng.random() < 0.5 and (read := self.old_read("look")):
            return read
        for id in self.rng.sample(ids := list(mine), min(1, len(ids))):
            call = self.office.ask(self.gateway(), f"/v1/appointments/{id}", kind="look", subject=id)
            if call["answer"].get("state") == "booked":
                self.office.reads[self.office.log, self.broker, "look"].append(call)
                return call
            if call["status"] in (200, 404):
                with contextlib.suppress(ValueError):
                    mine.remove(id)

    def names_of(self, read):
        """A write by the appointment's `version`, half of the time after one by its `sequence`."""
        return self.rng.choice([["version"], ["sequence", "version"]]) if read else []

    def move(self):
        for by in self.names_of(read := self.look()):
            id, start, claim = read["subject"], self.start(), object()
            if self.office.starts.setdefault((id, start), claim) is claim:
                self.write("move", "POST", f"/v1/appointments/{id}/move", {"start": start, "replaces": read["answer"][by]}, id, read, by=by)

    def cancel(self):
        for by in self.names_of(read := self.look()):
            self.write("cancel", "DELETE", f"/v1/appointments/{read['subject']}?replaces={read['answer'][by]}", None, read["subject"], read, by=by)

    def edit(self):
        for facility in (each for each in FACILITIES if self.office.owner(each) == self.broker):
            if read := self.rng.random() < 0.5 and self.old_read("plan") or self.read("plan", f"/v1/facilities/{facility}", facility):
                self.write("edit", "PUT", f"/v1/facilities/{facility}?replaces={read['answer']['version']}", plan(self.unique()), facility, read)


class Follower:
    """Follows a stream from the log's start, resumes from its last event's id, and starts again if that is refused, or one change after it is doubted."""

    def __init__(self, office, broker, path, by_header):
        self.office, self.broker, self.path, self.by_header, self.last = office, broker, path, by_header, None

    def run(self):
        record = self.office.federation.record
        while not self.office.stop.wait(0.2):
            peer = random.choice(self.office.federation.gateways(self.broker))
            connection = http.client.HTTPConnection("127.0.0.1", peer.http_port, timeout=40)
            with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(connection):
                header = {"Last-Event-ID": self.last["id"]} if self.last and self.by_header else {}
                connection.request("GET", f"{self.path}?from={self.last['id'] if self.last and not header else 0}", None, {"Authorization": f"Bearer {peer.token}"} | header)
                response, fields, is_doubted = connection.getresponse(), {}, False
                stream = record.add("stream", peer=peer.name, broker=self.broker, path=self.path, after=self.last and self.last["n"], by_header=bool(header), status=response.status)
                if response.status == 409:
                    self.last = None
                while response.status == 200 and not self.office.stop.is_set() and (line := response.readline().decode()):
                    name, _, fields[name] = line.rstrip("\n").partition(": ")
                    if not line.strip() and "event" in fields:
                        event = record.add("event", stream=stream["n"], event=fields["event"], id=fields.get("id"), data=json.loads(fields["data"]))
                        is_doubted |= event["event"] == "notice" and "recovery" in event["data"]["error"]
                        if event["event"] == "changes":
                            self.last = None if is_doubted else event
                            if is_doubted and (event["data"].get("rows") or event["data"].get("changes")):
                                break
                        fields = {}


@contextlib.contextmanager
def running(office, workers):
    """Every peer is killed at the end, amid whatever these workers are doing."""
    office.stop.clear()
    threads = [threading.Thread(target=noting_failure, args=[office, worker], daemon=True) for worker in workers]
    for thread in threads:
        thread.start()
    yield
    office.federation.kill(*office.federation.peers)
    office.stop.set()
    for thread in threads:
        thread.join()


def noting_failure(office, worker):
    try:
        worker.run()
    except Exception as problem:
        office.federation.record.add("trouble", peer="the recorder", text=repr(problem))


def pass_blocks(office, count):
    deadline, goal = time.time() + 180, None
    while not goal or office.height < goal:
        goal = goal or office.height and office.height + count
        if time.time() > deadline:
            raise TimeoutError(f"{count} blocks took over three minutes")
        time.sleep(0.05)


def recover(office, lost):
    """Accepts a loss only once a draft has refused, and has named it."""
    federation = office.federation
    words = ["dev", "recover", "--dir", federation.home] + ["--drop-peer", ",".join(peer.name for peer in lost)] * bool(lost)
    code, text = federation.command(*words, timeout=300)
    if accepted := code and re.search(r"--accept-loss ([a-z,]+)", text):
        code, text = federation.command(*words, "--accept-loss", accepted[1], timeout=300)
    federation.record.add("recovery", lost=[peer.name for peer in lost], accepted=accepted and accepted[1] or None, exit=code, text=text)
    if code != 0:
        raise TimeoutError("it could not be recovered")
    federation.peers = [peer for peer in federation.peers if peer not in lost]
    office.begin_log()


def over_a_third(office, rng):
    """At most one peer of each broker, so that all can be asked at the end."""
    seats, lost = collections.Counter(office.insist(office.brokers[0], f"/v1/blocks/{office.height}")["seats"]), []
    for broker in rng.sample(office.brokers, len(office.brokers)):
        if sum(seats[peer.name] for peer in lost) <= 66:
            lost.append(rng.choice(office.federation.gateways(broker)))
    return lost


def live(office, rng):
    """Lets every old read come within the window and leave it, and then kills a peer."""
    pass_blocks(office, 110)
    office.federation.kill(victim := rng.choice(office.federation.peers))
    time.sleep(rng.uniform(0, 2))
    office.federation.start(victim)
    pass_blocks(office, 20)


def record_run(how):
    with Federation(how.program, how.dir, 8, 4, ["--epoch-blocks", 40]) as federation:
        office, rng = Office(federation), random.Random(how.seed)
        programs = [Program(office, office.brokers[n % 4], f"{how.seed} {n}") for n in range(how.clients)]
        followers = [Follower(office, broker, path, n % 2) for n, broker in enumerate(office.brokers) for path in ("/v1/appointment-changes", f"/v1/watch/{SLOTS}")]
        federation.start(*federation.peers)
        for facility in FACILITIES:
            office.insist(office.owner(facility), f"/v1/facilities/{facility}", plan(facility), key=facility, method="PUT", kind="edit", subject=facility, request=facility, read=None)
        try:
            for cause in how.recoveries:
                with running(office, programs + followers):
                    live(office, rng)
                    if lost := over_a_third(office, rng) if cause == "peers" else []:
                        federation.kill(*lost)
                        time.sleep(rng.uniform(1, 8))
                if cause == "backups":
                    federation.record.add("backup")
                    in_parallel(federation.back_up, federation.peers, 8)
                    federation.start(*federation.peers)
                    with running(office, programs + followers):
                        pass_blocks(office, rng.randint(40, 60))
                    in_parallel(federation.roll_back, federation.peers, 8)
                recover(office, lost)
                federation.start(*federation.peers)
            with running(office, programs + followers):
                live(office, rng)
            federation.start(*federation.peers)
            with running(office, followers):
                read_back(office)
        except TimeoutError as why:
            federation.record.add("trouble", peer="the federation", text=str(why))
        for file in [*federation.home.rglob("output"), *federation.home.rglob("peer.log")]:
            if "panicked" in (text := file.read_text(errors="replace")):
                federation.record.add("trouble", peer=file.parent.name, text=text[text.index("panicked") :][:400])


def read_back(office):
    federation = office.federation
    if waiting := federation.wait_until_booking():
        raise TimeoutError(f"{waiting} do not book")
    federation.pass_blocks(70)  # So that the last undecided writes are decided

    def whole(broker, path, field):
        found, after = [], ""
        while after is not None:
            page = office.insist(broker, path + after)
            if field not in page or page.get("complete") is False:
                raise TimeoutError(f"{path} cannot be read: {page}")
            found, after = found + page[field], f"?after={page['next'].replace(' ', '%20') if field == 'rows' else page['next']}" if page.get("next") else None
        return found

    resources = ["~facility/f0/A/", "~facility/f1/B1/"]  # Their owners have the numbers 0 and 1.
    first, keys, claims = office.brokers[0], [*office.slots, *(f"{each}plan" for each in resources)], set()
    in_parallel(lambda key: federation.record.add("key", key=key, writes=whole(first, f"/v1/history/{key}", "writes")), keys, 16)
    for folder in [SLOTS, *resources]:
        rows = federation.record.add("folder", folder=folder, rows=whole(first, f"/v1/folders/{folder}", "rows"))["rows"]
        content = lambda value: base64.b64decode(value["base64"]) if isinstance(value, dict) else value.encode()
        claims |= {(row["writer"], value[9:19].hex()) for row in rows if ".h." in row["key"] and (value := content(row["value"]))[8] == 0}
    for broker in office.brokers:
        ids = [id for holder, id in claims if holder == broker]
        in_parallel(lambda id: federation.record.add("history", broker=broker, id=id, revisions=whole(broker, f"/v1/appointments/{id}/history", "revisions")), ids, 16)
    time.sleep(10)  # The followers have had all of the read-back too
    federation.record.add("end")
