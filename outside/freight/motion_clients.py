"""Dispatchers that also do the work of docs/reference/stops.md, visits.md and search.md, partly in the present hour."""

import secrets
import threading
import time
from datetime import UTC, datetime, timedelta
from typing import Any
from urllib.parse import quote, urlencode
from zoneinfo import ZoneInfo

from dock_clients import Clerk, DockOffice

from clients import DOORS, MARK, WEEK, Dispatcher, Site, respell

STOPS = 5  # that one broker's dispatchers are working on at once


class LiveSite(Site):
    """It never closes. Its busy hours are the present one, and those around two midnights UTC, where pages end."""

    def __init__(self, id: str, owner: str, office: "MotionOffice") -> None:
        now = datetime.now(UTC)
        # Neither now nor midnight UTC is near the facility's own midnight.
        offset = next(each for each in (-6, 5, 9) if 3 <= (now.hour + each) % 24 <= 19)
        super().__init__(id, owner, f"Etc/GMT{-offset:+}", 5, 0)
        midnight = now.replace(hour=0, minute=0, second=0, microsecond=0)
        self.office, self.later = office, [midnight + timedelta(days=ahead, minutes=-40) for ahead in (2, 3)]
        self.days = sorted({each.astimezone(ZoneInfo(self.zone)).date() for each in (now, *self.later)})

    def present_slot(self) -> datetime:
        return datetime.fromtimestamp(time.time() // 300 * 300, UTC)

    def start(self, rng: Any) -> datetime:
        if self.office.has_switched and rng.random() < 0.6:
            return self.present_slot() + timedelta(minutes=5 * rng.randrange(1, rng.choice([5, 16])))
        return rng.choice(self.later) + timedelta(minutes=5 * rng.randrange(16))

    def plan(self, name: str, rng: Any = None) -> dict:
        return super().plan(name) | {"doors": DOORS, "hours": {day: ["00:00", "24:00"] for day in WEEK}}

    rules: tuple = ()


class MotionOffice(DockOffice):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.searches, self.has_switched = True, False
        self.sites = self.followed_sites = [LiveSite(site.id, site.owner, self) for site in self.sites]
        self.stops: dict[str, list] = {broker: [] for broker in self.federation.brokers}  # each a load and a stop
        self.last_put: dict[tuple, dict] = {}
        self.seen: dict[str, dict] = {}  # each appointment as an answer last showed it

    def dispatcher(self, broker: str, seed: Any) -> Dispatcher:
        return Mover(self, broker, seed)

    def further_workers(self, seed: int) -> list:
        return [self.await_the_switch]

    def await_the_switch(self, stop: threading.Event) -> None:
        while not self.has_switched and not stop.wait(0.1):
            self.has_switched = any(peer.status().get("protocol", 0) >= 4 for peer in self.federation.peers)


class Mover(Clerk):
    """A stop asks only for starts and lengths in whole tens of minutes, and a plain move never does. So each revision has one cause."""

    def jobs(self) -> dict:
        jobs = {
            self.book: 10, self.trip: 1, self.move: 6, self.cancel: 8, self.confirm: 1, self.amend: 2, self.rule: 18,
            self.evict_all: 1.5, self.release: 1, self.repeat: 4, self.look: 3, self.day: 2, self.free: 1, self.list: 2,
            self.visits: 2, self.calendar: 0.5, self.history: 1, self.pry: 0.5, self.search: 12,
        }  # fmt: skip
        in_motion = {self.put_stop: 16, self.race: 5, self.adopt: 2, self.unstop: 4, self.show_stop: 6, self.shift: 16, self.extend: 10, self.free_and_retake: 8}
        return jobs | {lambda job=job: self.office.has_switched and job(): weight for job, weight in in_motion.items()}

    def learn(self, request: dict, answer: dict) -> None:
        is_new = request["kind"] == "stop" and answer.get("change") == "booked" and not answer["repeat"]
        super().learn(request | {"kind": "list"} if is_new else request, answer)
        for found in filter(None, [answer.get("appointment"), *answer.get("appointments", [])]):
            self.office.seen[found["id"]] = found

    def door(self) -> dict:
        return {"door": respell(self.rng, self.rng.choice(DOORS))} if self.rng.random() < 0.3 else {}

    def secret(self) -> str:
        return f"{MARK}-{secrets.token_hex(10)}"

    def amend(self) -> None:
        """Another load would leave its stop, so this keeps the load."""
        if id := self.pick(self.mine):
            self.write("amend", "PATCH", f"/v1/appointments/{id}", {"details": {"driver": self.secret()}}, id=id)

    # ---- The holder's moves

    def move_to(self, id: str, start: datetime, minutes: int, door: dict) -> None:
        claim = object()
        if (start.minute % 10 or minutes % 10) and self.asked.setdefault((id, start, minutes), claim) is claim:
            body = {"start": self.when(start), "minutes": minutes} | door
            self.write("move", "POST", f"/v1/appointments/{id}/move", body, id=id)

    def move(self) -> None:
        if (id := self.pick(self.mine)) and (site := self.mine.get(id)):
            self.move_to(id, site.start(self.rng), 5 * self.rng.randint(1, 4), self.door())

    def extend(self) -> None:
        seen = filter(None, map(self.office.seen.get, list(self.mine)))
        is_running = [
            each for each in seen
            if each["state"] == "arrived" or each["state"] == "booked" and datetime.fromisoformat(each["start"]).timestamp() <= time.time()
        ]  # fmt: skip
        if is_running:
            each = self.rng.choice(is_running[-8:])
            self.move_to(each["id"], datetime.fromisoformat(each["start"]), each["minutes"] + 5 * self.rng.randint(1, 2), {})

    # ---- The owner's

    def visitor(self, site: Site) -> Any:
        """Mostly one that has lately been booked or changed, so that its holder may be changing it right now."""
        shown = [each for each in list(self.office.seen.values()) if each["facility"] == site.id]
        alive = [each for each in shown if each["state"] not in ("cancelled", "evicted", "lapsed") or self.rng.random() < 0.01]
        begun = [each for each in alive if datetime.fromisoformat(each["start"]).timestamp() <= time.time()]
        among = begun if begun and self.rng.random() < 0.4 else alive[-6:] if self.rng.random() < 0.6 else alive
        return among and self.rng.choice(among)["id"]

    def rule(self) -> None:
        if (site := self.own_site()) and (id := self.visitor(site)):
            state = self.rng.choices(["booked", "arrived", "completed", "no_show", "evicted"], [6, 3, 3, 3, 3])[0]
            path = f"/v1/facilities/{quote(site.id)}/appointments/{id}/state"
            self.write("rule", "POST", path, {"state": state, "reason": self.secret()}, id=id, facility=site.id)

    def free_and_retake(self) -> None:
        """The owner frees a visit's time, and takes that mark back just as any broker books the same door."""
        if not (site := self.own_site()) or not (id := self.visitor(site)):
            return
        path, about = f"/v1/facilities/{quote(site.id)}/appointments/{id}", {"id": id, "facility": site.id}
        if (mark := self.rng.choice(["completed", "no_show"])) == "no_show":
            self.write("shift", "POST", f"{path}/move", {"start": self.when(site.present_slot()), "minutes": 15, "reason": self.secret()}, **about)
        self.write("rule", "POST", f"{path}/state", {"state": mark, "reason": self.secret()}, **about)
        shown, rival = self.office.seen[id], Mover(self.office, self.rng.choice(self.office.federation.brokers), self.rng.random())
        start = datetime.fromisoformat(shown["start"]) + timedelta(minutes=shown["minutes"] - 5)
        body = {"facility": site.id, "start": self.when(start), "minutes": 5, "door": shown["door"]} | rival.sealed()
        booking = threading.Thread(target=rival.write, args=("book", "POST", "/v1/appointments", body), kwargs={"facility": site.id})
        booking.start()
        time.sleep(self.rng.choice([0, 0, 0.6]))
        self.write("rule", "POST", f"{path}/state", {"state": self.rng.choice(["booked", "arrived"]), "reason": self.secret()}, **about)
        booking.join()

    def shift(self) -> None:
        if (site := self.own_site()) and (id := self.visitor(site)):
            start = {"start": self.when(site.present_slot() if self.rng.random() < 0.35 else site.start(self.rng))}
            minutes = {"minutes": 5 * self.rng.randint(1, 4)}
            body = self.rng.choice([start, start | minutes, start | minutes | self.door(), minutes, minutes | self.door()])
            path = f"/v1/facilities/{quote(site.id)}/appointments/{id}/move"
            self.write("shift", "POST", path, body | {"reason": self.secret()}, id=id, facility=site.id)

    # ---- Stops

    def some_stop(self) -> tuple[str, str]:
        stops = self.office.stops[self.broker]
        if len(stops) < STOPS or self.rng.random() < 0.04:
            stops.append((self.sealed()["load"], self.rng.choice(["1", "DEL"])))
        return self.rng.choice(stops[-STOPS:])

    def stop_body(self, site: Site) -> dict:
        start = site.start(self.rng)
        body = {"facility": site.id, "start": self.when(start + timedelta(minutes=start.minute % 10)), "minutes": self.rng.choice([10, 20])}
        body |= self.door() | {"details": {"driver": self.secret()}, "private": {"rate": self.secret()}}
        return body | ({"hold_seconds": self.rng.choice([3, 12])} if self.rng.random() < 0.12 else {})

    def ask_stop(self, kind: str, method: str, name: tuple[str, str], body: Any = None) -> None:
        path = f"/v1/loads/{name[0]}/stops/{name[1]}"
        if method == "GET":
            self.read(kind, path, load=name[0], stop=name[1])
        else:
            self.write(kind, method, path, body, load=name[0], stop=name[1])

    def put_stop(self) -> None:
        """As a TMS does: the same again, the same with other fields, another time, or another facility."""
        name, draw = self.some_stop(), self.rng.random()
        last, body = self.office.last_put.get(name), self.stop_body(self.rng.choice(self.office.sites))
        if last and draw < 0.3:
            body = last
        elif last and draw < 0.45:
            body = {name: value for name, value in last.items() if name != "hold_seconds"} | {"details": body["details"]}
        elif last and draw < 0.75:
            body["facility"] = last["facility"]
        self.office.last_put[name] = body
        self.ask_stop("stop", "PUT", name, body)

    def at_once(self, asks: list[tuple]) -> None:
        """Sends each through a gateway of its own, as far as there are any."""
        threads = []
        for nth, ask in enumerate(asks):
            mover = Mover(self.office, self.broker, self.rng.random())
            mover.gateways = [self.gateways[nth % len(self.gateways)]]
            threads.append(threading.Thread(target=mover.ask_stop, args=ask))
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()

    def race(self) -> None:
        """For a new stop as often as not, since that has no row to conflict on yet."""
        if self.rng.random() < 0.4:
            self.office.stops[self.broker].append(name := (self.sealed()["load"], "1"))
        else:
            name = self.some_stop()
        asks = [("stop", "PUT", name, self.stop_body(site)) for site in self.rng.choices(self.office.sites, k=3)]
        self.at_once(asks + [("unstop", "DELETE", name, None)] * (self.rng.random() < 0.3))

    def adopt(self) -> None:
        """Two stops of one load race to adopt the door that a dispatcher has booked for it."""
        site = self.rng.choice(self.office.sites)
        body = self.stop_at(site, site.start(self.rng), False)
        status, answer = self.write("book", "POST", "/v1/appointments", body, facility=site.id)
        if status == 200 and answer["result"] == "booked":
            self.office.stops[self.broker] += (names := [(body["load"], stop) for stop in ("1", "DEL")])
            self.at_once([("stop", "PUT", name, self.stop_body(site)) for name in names])

    def unstop(self) -> None:
        self.ask_stop("unstop", "DELETE", self.some_stop())

    def show_stop(self) -> None:
        self.ask_stop("show_stop", "GET", self.some_stop())

    # ---- Search

    def search(self) -> None:
        """Release 0.2.0 has no such search."""
        if (peer := self.gateway()).program == self.office.beside:
            return
        site = self.rng.choice(self.office.sites)
        first, last = sorted(map(str, self.rng.choices(site.days, k=2)))
        state = self.rng.choice(["booked", "held", "arrived", "completed", "no_show", "evicted", "cancelled", "lapsed"])
        terms = [{"q": secrets.token_hex(1)}, {"from": first}, {"to": last}, {"facility": site.id}, {"state": state}, {"cancelled": "true"}]
        wanted: dict = {"limit": self.rng.choice([7, 7, 40, 200])}
        for term in self.rng.sample(terms, self.rng.randrange(4)):
            wanted |= term
        after = None
        for _ in range(2):
            request = self.office.request(self.broker, "search", "GET", f"/v1/appointments?{urlencode(wanted)}", wanted=wanted, after=after)
            status, answer = self.send(peer, request)
            if status != 200 or not answer["next"] or peer.program == self.office.beside:
                return
            wanted = wanted | {"after": answer["next"]}
            after = max((datetime.fromisoformat(each["start"]).timestamp(), each["id"]) for each in answer["appointments"])
