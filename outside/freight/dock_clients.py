"""Dispatchers that also do the work of docs/reference/dock.md and dispatch.md. They leave the plans alone."""

import secrets
import threading
import time
from datetime import datetime, timedelta
from typing import Any
from urllib.parse import quote

from clients import DOORS, MARK, Dispatcher, Office, Site, respell


class RuledSite(Site):
    """Two days of a facility whose plan has `rules`."""

    def __init__(self, *arguments: Any, **rules: Any) -> None:
        super().__init__(*arguments)
        self.rules, self.days = rules, self.days[1:]

    def plan(self, name: str, rng: Any = None) -> dict:
        return super().plan(name) | {"doors": DOORS[2:]} | self.rules


class DockOffice(Office):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        owners = [site.owner for site in self.sites]
        # Each is open across midnight UTC, where an appointment has two claims.
        self.sites = self.followed_sites = [
            RuledSite("ORD-17", owners[0], "America/Chicago", 30, 16, limit_per_day=2),
            RuledSite("KTM 2", owners[1], "Asia/Kathmandu", 20, 3, requires_approval=True),
            RuledSite("LDH-1", owners[2], "Australia/Lord_Howe", 30, 8),
        ]

    def dispatcher(self, broker: str, seed: Any) -> Dispatcher:
        return Clerk(self, broker, seed)

    def further_workers(self, seed: int) -> list:
        return [Clerk(self, site.owner, f"{seed} {site.id}").bar_in_turns for site in self.sites]


class Clerk(Dispatcher):
    def jobs(self) -> dict:
        return {
            self.book: 24, self.trip: 8, self.move: 12, self.cancel: 6, self.confirm: 4, self.amend: 5, self.rule: 20,
            self.evict_all: 1.5, self.release: 5, self.repeat: 6, self.look: 5, self.day: 5, self.free: 2, self.list: 4,
            self.visits: 3, self.trailer: 2, self.calendar: 1, self.history: 1, self.pry: 1, self.barred: 2,
        }  # fmt: skip

    def learn(self, request: dict, answer: dict) -> None:
        """Mostly forgets what has lost its door, so that most requests are about what has one."""
        is_new_trip = request["kind"] == "trip" and not answer["repeat"]
        super().learn(request | {"kind": "list"} if is_new_trip else request, answer)
        for found in [answer, *answer.get("appointments", [])]:
            if found.get("state") in ("evicted", "lapsed") and self.rng.random() < 0.97:
                self.mine.pop(found["id"], None)

    def pick(self, among: dict) -> Any:
        return super().pick([*among][-12:] if self.rng.random() < 0.6 else among)

    def door(self) -> dict:
        return {"door": respell(self.rng, self.rng.choice(DOORS[2:]))} if self.rng.random() < 0.3 else {}

    def terms_of_move(self) -> dict:
        return self.door() | ({"give_up_approval": True} if self.rng.random() < 0.5 else {})

    def stop_at(self, site: Site, start: datetime, has_window: bool) -> dict:
        body = {"facility": respell(self.rng, site.id), "start": self.when(start)}
        if has_window:
            body["latest_start"] = self.when(start + timedelta(minutes=self.rng.randrange(150)))
        return body | {"minutes": site.slot * self.rng.randint(1, 3)} | self.door() | self.sealed()

    def book(self) -> None:
        site = self.rng.choice(self.office.sites)
        body = self.stop_at(site, site.start(self.rng), self.rng.random() < 0.5)
        if self.rng.random() < (0.03 if "requires_approval" in site.rules else 0.45):
            body["hold_seconds"] = self.rng.choice([2, 3, 5, 12])
        status, answer = self.write("book", "POST", "/v1/appointments", body, facility=site.id)
        if status == 200 and answer["result"] == "booked" and body.get("hold_seconds") in (2, 3):
            # The confirmation races the lapse.
            id, lapse = answer["appointment"]["id"], datetime.fromisoformat(answer["appointment"]["lapses_at"])
            time.sleep(max(0, lapse.timestamp() - time.time() - self.rng.random()))
            self.write("confirm", "POST", f"/v1/appointments/{id}/confirm", id=id)

    def trip(self) -> None:
        first, second = self.rng.choices(self.office.sites, k=2)
        start = first.start(self.rng)
        later = start + timedelta(minutes=3 * first.slot) if first is second else second.start(self.rng)
        body: dict = {
            "appointments": [self.stop_at(first, start, False), self.stop_at(second, later, first is not second)]
        }
        trailer, day, _ = self.rng.choice(self.office.runs)
        if self.rng.random() < 0.7:
            body["space"] = {"trailer": trailer, "day": day, "pallets": self.rng.randint(1, 9)} | self.sealed()
        self.write("trip", "POST", "/v1/trips", body, trailer=trailer, day=day)

    def confirm(self) -> None:
        if id := self.pick(self.mine):
            self.write("confirm", "POST", f"/v1/appointments/{id}/confirm", id=id)

    def amend(self) -> None:
        if id := self.pick(self.mine):
            self.write("amend", "PATCH", f"/v1/appointments/{id}", self.sealed(), id=id)

    def own_site(self) -> Any:
        """Now and then a rival's."""
        own = [site for site in self.office.sites if site.owner == self.broker or self.rng.random() < 0.02]
        return own and self.rng.choice(own)

    def rule(self) -> None:
        """Mostly on what the facility's day shows, and otherwise on what a visitor may be changing right now."""
        if not (site := self.own_site()):
            return
        path, day = f"/v1/facilities/{quote(site.id)}", str(self.rng.choice(site.days))
        visitor = self.office.appointments[self.rng.choice(self.office.federation.brokers)]
        ids = [id for id, where in visitor.copy().items() if where is site][-1:]
        if self.rng.random() < 0.6:
            status, answer = self.read("day", f"{path}/day?day={day}", facility=site.id, day=day)
            ids = [each["id"] for each in answer["holdings"]] if status == 200 else []
        if ids:
            id = self.rng.choice(ids)
            state = self.rng.choices(["booked", "arrived", "completed", "no_show", "evicted"], [5, 2, 1, 1, 3])[0]
            body = {"state": state, "reason": f"{MARK}-{secrets.token_hex(10)}"}
            self.write("rule", "POST", f"{path}/appointments/{id}/state", body, id=id, facility=site.id)

    def evict_all(self) -> None:
        if site := self.own_site():
            broker = self.rng.choice(self.office.federation.brokers)
            body = {"broker": broker, "reason": f"{MARK}-{secrets.token_hex(10)}"}
            self.write("evict", "POST", f"/v1/facilities/{quote(site.id)}/evictions", body, facility=site.id)

    def visits(self) -> None:
        if site := self.own_site():
            day = str(self.rng.choice(site.days))
            path = f"/v1/facilities/{quote(site.id)}/appointments?day={day}&cancelled=true"
            self.read("visits", path, facility=site.id, day=day)

    def barred(self) -> None:
        self.read("barred", "/v1/barred")

    def bar_in_turns(self, stop: threading.Event) -> None:
        """No history lists bars, so each owner sends one request at a time, until it has a result."""
        while not stop.wait(self.rng.uniform(1, 4)):
            rival = self.rng.choice([broker for broker in self.office.federation.brokers if broker != self.broker])
            for method in ("PUT", "DELETE"):
                request = self.office.request(
                    self.broker, "bar", method, f"/v1/barred/{rival}", None, True, rival=rival
                )
                while not (answer := self.office.insist(request)) and not stop.is_set():
                    pass
                self.office.keyed.append((request, bool(answer)))
                if stop.wait(self.rng.uniform(1, 4)):
                    return
