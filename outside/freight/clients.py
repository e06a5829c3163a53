"""Dispatchers: each makes requests through its broker's gateways, and writes down every call. None judges anything."""

import itertools
import json
import random
import secrets
import threading
import time
from datetime import date, datetime, timedelta, timezone
from urllib.parse import quote
from zoneinfo import ZoneInfo

from federation import until

WEEK = ["mon", "tue", "wed", "thu", "fri", "sat", "sun"]
DOORS = ["1", "2", "3A", "North 4"]
MARK = "SEALED"  # Every load has this in it, so that it can be looked for on disks.
FORGED = "FORGED"  # Every cheat's value has this in it.


def in_key(number):
    """A number as docs/reference/claims.md spells it in a key."""
    digits = f"{number:x}".lstrip("0")
    return chr(ord("A") + len(digits)) + digits


def next_clock_change(zone):
    noon = lambda day: datetime(day.year, day.month, day.day, 12, tzinfo=ZoneInfo(zone)).utcoffset()
    # A calendar ends 60 days ahead by the log's clock, which the checker knows only to within seconds.
    days = (date.today() + timedelta(days=ahead) for ahead in range(5, 370) if abs(ahead - 60) > 2)
    return next((day for day in days if noon(day) != noon(day - timedelta(days=1))), date.today() + timedelta(days=40))


class Site:
    """A facility, and the few hours that everyone competes for."""

    def __init__(self, id, owner, zone, slot, opens):
        self.id, self.owner, self.zone, self.slot, self.opens = id, owner, zone, slot, opens
        self.days = [date.today() + timedelta(days=3), date.today() + timedelta(days=4), next_clock_change(zone)]

    def start(self, rng):
        day = rng.choice(self.days)
        opening = datetime(day.year, day.month, day.day, self.opens, tzinfo=ZoneInfo(self.zone)).astimezone(timezone.utc)
        return opening + timedelta(minutes=self.slot * rng.randrange(300 // self.slot))

    def plan(self, name, rng=None):
        """The whole plan or, with `rng`, one that has less of it."""
        doors, closes, closures = DOORS, self.opens + 6, []
        if rng and rng.random() < 0.3:
            doors = rng.sample(DOORS, 3)
        if rng and rng.random() < 0.3:
            closes -= 1
        if rng and rng.random() < 0.5:
            start = self.start(rng)
            closures = [{"start": start.isoformat(), "end": (start + timedelta(minutes=self.slot)).isoformat(), "door": rng.choice(doors)}]
        hours = {day: [f"{self.opens:02}:00", f"{closes:02}:00"] for day in WEEK}
        return {"name": name, "time_zone": self.zone, "slot_minutes": self.slot, "doors": doors, "hours": hours, "closures": closures}


class Record:
    def __init__(self, path):
        self.file, self.lock = open(path, "w"), threading.Lock()

    def write(self, what, **fields):
        with self.lock:
            self.file.write(json.dumps({"what": what, **fields}) + "\n")
            self.file.flush()


class Office:
    """What all the dispatchers share."""

    def __init__(self, federation, record):
        self.federation, self.record = federation, record
        owners = itertools.cycle(federation.brokers)
        self.sites = [
            Site("ORD-17", next(owners), "America/Chicago", 30, 0),
            Site("KTM 2", next(owners), "Asia/Kathmandu", 20, 18),
            Site("LDH-1", next(owners), "Australia/Lord_Howe", 15, 0),
        ]
        # This one is empty most of the time, so that a change of its cells' length can race a booking.
        self.flex = Site("FLEX", next(owners), "UTC", 60, 6)
        self.runs = [(name, str(date.today() + timedelta(days=3)), next(owners)) for name in ("T7", "T8")]
        self.new_sites = {self.flex.id}
        self.numbers = itertools.count()
        self.booked = set()  # the kinds of request that have booked something
        self.troubled = set()  # the peers that a fault is on now
        self.appointments = {broker: {} for broker in federation.brokers}  # id -> its site, and the starts that were asked for
        self.spaces = {broker: {} for broker in federation.brokers}  # id -> its run's path
        self.beside = None  # the last release's program, if some peers run that
        self.protocol = None  # the log's version at the start, until every gateway has seen the last switch
        self.old_keys = 0  # how many of `keyed` were first sent before the upgrade
        self.forged = set()  # the keys that a cheat has tried to write
        self.keyed = []  # every request that has a key, and whether it has had a result
        self.searches = False  # whether its gateways will keep indexes
        self.followed_sites = []  # those whose owners follow their visitors

    def dispatcher(self, broker, seed):
        return Dispatcher(self, broker, seed)

    def further_workers(self, seed):
        return []

    def ask(self, peer, request, timeout=None):
        began, is_beside = time.time(), peer.program == self.beside
        status, answer = peer.call(request["method"], request["path"], request["body"], request["key"], timeout)
        self.record.write("call", **request, peer=peer.name, is_beside=is_beside, began=began, ended=time.time(), status=status, answer=answer)
        if status == 200 and isinstance(answer, dict) and answer.get("result") in ("booked", "done", "partial"):
            self.booked.add(request["kind"])
        return status, answer

    def request(self, broker, kind, method, path, body=None, keyed=False, **about):
        number = next(self.numbers)
        key = f"key-{number}" if keyed else None
        return dict(request=number, broker=broker, kind=kind, method=method, path=path, body=body, key=key, about=about)

    def open(self):
        make = lambda request: until(30, request["path"], lambda: self.insist(request))
        for site in self.sites + [self.flex]:
            path, plan = f"/v1/facilities/{quote(site.id)}", site.plan(f"first {site.id}")
            make(self.request(site.owner, "edit", "PUT", path, plan, True, facility=site.id, strand=False))
        for name, day, owner in self.runs:
            make(self.request(owner, "resize", "PUT", f"/v1/trailers/{name}/{day}", {"pallets": 20}, True, trailer=name, day=day))

    def insist(self, request):
        for peer in itertools.islice(itertools.cycle(self.federation.of(request["broker"])), 10):
            status, answer = self.ask(peer, request)
            if is_result(status, answer):
                return answer
            time.sleep(0.3)
        return {}


def is_result(status, answer):
    if status == 409 and "upgrade ready" in answer["error"]:
        return False
    return status is not None and status < 500 and (status != 200 or isinstance(answer, str) or answer.get("result") not in ("unknown", "failed"))


def respell(rng, name):
    return rng.choice([name, name.lower(), name.upper()])


class Dispatcher:
    def __init__(self, office, broker, seed):
        self.office, self.broker, self.rng = office, broker, random.Random(seed)
        self.gateways = office.federation.of(broker)
        self.mine, self.spaces = office.appointments[broker], office.spaces[broker]

    def jobs(self):
        return {
            self.book: 20, self.move: 20, self.cancel: 8, self.edit: 4, self.found: 1, self.resize: 2, self.book_space: 7,
            self.release: 7, self.repeat: 6, self.look: 6, self.day: 6, self.free: 3, self.list: 4, self.trailer: 3,
            self.calendar: 1, self.history: 1, self.pry: 1, self.visit: 1, self.recut: 4, self.cheat: 2,
        }  # fmt: skip

    def work(self, stop):
        weights = self.jobs()
        while not stop.wait(self.rng.random() * 0.2):
            self.rng.choices(list(weights), weights.values())[0]()

    def pester(self, stop):
        """Keeps asking the gateways that are in trouble about what was done last, without waiting for their answers."""
        while not stop.wait(0.4):
            for peer in (peer for peer in self.gateways if peer.name in self.office.troubled):
                requests = [request for request, _ in self.office.keyed[-20:] if request["broker"] == self.broker][-1:]
                requests += [self.office.request(self.broker, "look", "GET", f"/v1/appointments/{id}", id=id) for id in list(self.mine)[-1:]]
                for request in requests:
                    threading.Thread(target=self.office.ask, args=(peer, request)).start()

    def gateway(self):
        """Mostly one that is well, or soon every dispatcher would be waiting at one that is not."""
        well = [peer for peer in self.gateways if peer.name not in self.office.troubled]
        return self.rng.choice(well if well and self.rng.random() < 0.85 else self.gateways)

    def send(self, peer, request):
        impatience = self.rng.choice([None] * 8 + [0.15, 0.5]) if request["method"] != "GET" else None
        status, answer = self.office.ask(peer, request, impatience)
        if status == 200 and isinstance(answer, dict):
            self.learn(request, answer)
        elif status is None:
            time.sleep(0.2)
        return status, answer

    def learn(self, request, answer):
        for found in [answer.get("appointment"), *answer.get("appointments", [])]:
            if found and (request["kind"] == "list" or request["kind"] == "book" and not answer["repeat"]):
                for site in (site for site in self.office.sites if site.id == found["facility"]):
                    self.mine.setdefault(found["id"], site)
        for found in [answer.get("space"), *answer.get("bookings", [])]:
            if found and found["holder"] == self.broker and not answer.get("repeat"):
                self.spaces[found["id"]] = (request["about"]["trailer"], request["about"]["day"])

    def read(self, kind, path, **about):
        return self.send(self.gateway(), self.office.request(self.broker, kind, "GET", path, **about))

    def write(self, kind, method, path, body=None, **about):
        """Without a key, once. With one, until there is a result, and sometimes through two gateways at once."""
        request = self.office.request(self.broker, kind, method, path, body, self.rng.random() < 0.65, **about)
        if not request["key"]:
            return self.send(self.gateway(), request)
        if self.rng.random() < 0.15:
            threading.Thread(target=self.office.ask, args=(self.rng.choice(self.gateways), request)).start()
        for _ in range(4):
            status, answer = self.send(self.gateway(), request)
            if is_result(status, answer):
                break
            time.sleep(0.3)
        self.office.keyed.append((request, is_result(status, answer)))
        return status, answer

    def repeat(self):
        """As one does whose first answer was lost."""
        among = self.office.keyed[: self.office.old_keys] if self.office.old_keys and self.rng.random() < 0.5 else self.office.keyed[-60:]
        recent = [request for request, _ in among if request["broker"] == self.broker]
        if recent:
            self.send(self.rng.choice(self.gateways), self.rng.choice(recent))

    def sealed(self):
        return {"load": f"{MARK}-{self.broker}-{secrets.token_hex(10)}", "details": {"driver": f"{MARK}-{secrets.token_hex(10)}"}}

    def when(self, start):
        return start.astimezone(timezone(timedelta(minutes=self.rng.choice([0, -360, 345, 840])))).isoformat()

    def door(self):
        return {"door": respell(self.rng, self.rng.choice(DOORS))} if self.rng.random() < 0.5 else {}

    def pick(self, among):
        """The newest as often as not, since a gateway that is behind has not heard of it."""
        ids = list(among)
        return ids and (ids[-1] if self.rng.random() < 0.4 else self.rng.choice(ids))

    def book(self):
        if len(self.mine) > 25:
            return self.cancel()
        site = self.rng.choice(self.office.sites)
        body = {"facility": respell(self.rng, site.id), "start": self.when(site.start(self.rng)), "minutes": site.slot * self.rng.randint(1, 4)}
        body |= self.door() | self.sealed()
        if self.rng.random() < 0.85:
            return self.write("book", "POST", "/v1/appointments", body, facility=site.id)
        for _ in range(2):  # as a program does that retries with no key
            self.send(self.gateway(), self.office.request(self.broker, "book", "POST", "/v1/appointments", body, facility=site.id))

    asked = {}  # No two moves of one appointment ask for the same start, so each revision has one cause.

    def move(self):
        if (id := self.pick(self.mine)) and (site := self.mine.get(id)):
            start, claim = site.start(self.rng), object()
            if self.asked.setdefault((id, start), claim) is claim:
                minutes = {"minutes": site.slot * self.rng.randint(1, 4)} if self.rng.random() < 0.5 else {}
                self.write("move", "POST", f"/v1/appointments/{id}/move", {"start": self.when(start)} | minutes | self.terms_of_move(), id=id)

    def terms_of_move(self):
        return self.door()

    def cancel(self):
        if id := self.pick(self.mine):
            status, answer = self.write("cancel", "DELETE", f"/v1/appointments/{id}", id=id)
            if status == 200 and answer["result"] == "done":
                self.mine.pop(id, None)

    def edit(self):
        own = [site for site in self.office.sites if site.owner == self.broker]
        site = self.rng.choice(own if own and self.rng.random() < 0.9 else self.office.sites)
        plan, strand = site.plan(secrets.token_hex(6), self.rng), self.rng.random() < 0.3
        path = f"/v1/facilities/{quote(respell(self.rng, site.id))}?strand={str(strand).lower()}"
        how = self.rng.choice(["bare", "read first", "read first", "patch"])
        if how == "patch" and self.office.protocol > 1:
            self.write("edit", "PATCH", path, {name: plan[name] for name in ("name", "doors")}, facility=site.id, strand=strand)
        elif how == "read first" and (read := self.read("plan", f"/v1/facilities/{quote(site.id)}", facility=site.id))[0] == 200:
            self.write("edit", "PUT", f"{path}&replaces={read[1]['version']}", plan, facility=site.id, strand=strand, replaces=read[1]["version"])
        else:
            self.write("edit", "PUT", path, plan, facility=site.id, strand=strand)

    def cheat(self):
        """An owner or a rival goes around freight's routes, and writes or deletes a plan, a deed, a claim, a cell, a pallet or an old record."""
        if self.office.protocol == 1:  # Version 1 trusted owners not to.
            return
        site, (trailer, day, owner) = self.rng.choice(self.office.sites), self.rng.choice(self.office.runs)
        number = lambda broker: in_key(int(broker[1:]))
        facility, trailer = site.id.lower(), trailer.lower()
        folder, name = self.rng.choice([
            (f"~facility/{facility}/", "deed"), (f"~facility/{facility}/{number(site.owner)}/", "plan"), (f"~facility/{facility}/{number(self.broker)}/", "plan"),
            (f"~trailer/{trailer}/", "deed"), (f"~trailer/{trailer}/{number(owner)}/", "plan"), (f"~held/{number(self.broker)}/", "h"), ("~listed/facility/", facility),
            (f"facility/{facility}/", "plan"), (f"facility/{facility}/", f"{site.start(self.rng):%Y-%m-%dT%H:%MZ} 1"),
            (f"space/{day}/", trailer), (f"space/{day}/{trailer}/", "0001"),
            (f"@{self.broker}/.freight/appointments/", "0" * 20), (f"@{self.broker}/.freight/days/{day}/", "0" * 20),
        ])  # fmt: skip
        peer = self.gateway()
        status, page = peer.call("GET", f"/v1/folders/{quote(folder)}")
        key = self.rng.choice(page["rows"])["key"] if status == 200 and page["rows"] and self.rng.random() < 0.5 else folder + name
        value = json.dumps({"id": site.id, "plan": site.plan(FORGED) | {"slot_minutes": 5, "doors": DOORS[::-1]}})
        path, body = self.rng.choice([("transactions", {"writes": {key: value}}), ("transactions", {"writes": {key: None}}), ("bookings", {"any_of": [[key]], "value": value})])
        self.office.forged.add(key)
        self.office.ask(peer, self.office.request(self.broker, "cheat", "POST", f"/v1/{path}", body))

    def visit(self):
        site, ask = self.office.flex, lambda *request, **about: self.office.insist(self.office.request(self.broker, *request, keyed=True, **about))
        body = {"facility": site.id, "start": self.when(site.start(self.rng)), "minutes": 60} | self.sealed()
        if booked := ask("book", "POST", "/v1/appointments", body, facility=site.id).get("appointment"):
            ask("cancel", "DELETE", f"/v1/appointments/{booked['id']}", id=booked["id"])

    def recut(self):
        if (site := self.office.flex).owner == self.broker:
            plan = site.plan(secrets.token_hex(6)) | {"slot_minutes": self.rng.choice([10, 15, 20, 30])}
            self.write("edit", "PUT", f"/v1/facilities/{site.id}?strand=true", plan, facility=site.id, strand=True)

    def found(self):
        """Brokers race to make the same new facility."""
        id = f"NEW-{int(time.time()) // 5 % 10000}"
        self.office.new_sites.add(id)
        self.write("edit", "PUT", f"/v1/facilities/{id}", self.office.sites[0].plan(secrets.token_hex(6)), facility=id, strand=False)
        self.read("plan", f"/v1/facilities/{id}", facility=id)

    def resize(self):
        own = [run for run in self.office.runs if run[2] == self.broker]
        name, day, _ = self.rng.choice(own or self.office.runs)
        self.write("resize", "PUT", f"/v1/trailers/{name}/{day}", {"pallets": self.rng.randint(6, 24)}, trailer=name, day=day)

    def book_space(self):
        name, day, _ = self.rng.choice(self.office.runs)
        body = {"pallets": self.rng.randint(1, 4)} | self.sealed()
        self.write("space", "POST", f"/v1/trailers/{respell(self.rng, name)}/{day}/space", body, trailer=name, day=day)

    def release(self):
        if (id := self.pick(self.spaces)) and (run := self.spaces.pop(id, None)):
            self.write("release", "DELETE", f"/v1/trailers/{run[0]}/{run[1]}/space/{id}", id=id, trailer=run[0], day=run[1])

    def look(self):
        if id := self.pick(self.mine):
            self.read("look", f"/v1/appointments/{id}", id=id)

    def history(self):
        if id := self.pick(self.mine):
            self.read("history", f"/v1/appointments/{id}/history", id=id)

    def day(self):
        site = self.rng.choice(self.office.sites)
        day = str(self.rng.choice(site.days))
        self.read("day", f"/v1/facilities/{quote(site.id)}/day?day={day}", facility=site.id, day=day)

    def free(self):
        site = self.rng.choice(self.office.sites)
        day, minutes = str(self.rng.choice(site.days)), site.slot * self.rng.randint(1, 3)
        self.read("free", f"/v1/facilities/{quote(site.id)}/free?day={day}&minutes={minutes}", facility=site.id, day=day, minutes=minutes)

    def list(self):
        day = str(self.rng.choice(self.rng.choice(self.office.sites).days))
        self.read("list", f"/v1/appointments?day={day}", day=day)

    def trailer(self):
        name, day, _ = self.rng.choice(self.office.runs)
        self.read("trailer", f"/v1/trailers/{name}/{day}", trailer=name, day=day)

    def calendar(self):
        self.read("calendar", "/v1/calendar.ics")

    def pry(self):
        """Asks for a rival's appointment and its sealed load, and tries to cancel it."""
        rival = self.rng.choice([broker for broker in self.office.appointments if broker != self.broker])
        if id := self.pick(self.office.appointments[rival]):
            self.read("pry", f"/v1/appointments/{id}", id=id)
            for key in (f".freight/loads/{id}", f".requests/{id[:2]}/{id[2:]}"):
                self.read("pry", f"/v1/keys/@{rival}/{key}", id=id)
            self.send(self.gateway(), self.office.request(self.broker, "pry", "DELETE", f"/v1/appointments/{id}", id=id))
