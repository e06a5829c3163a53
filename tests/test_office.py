"""Webhooks and the calendar feed, as read by libraries that were written elsewhere."""

import json
import os
import queue
import signal
import threading
import time
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.error import HTTPError
from urllib.request import Request

import pytest
from conftest import Federation, fetch, running, wait_for_port
from icalendar import Calendar
from standardwebhooks import Webhook, WebhookVerificationError

PATIENCE_SECONDS = 120


def at(days, hour):
    """Some days from now, at an hour of UTC at which the tests' facilities are open all the year."""
    return (datetime.now(UTC) + timedelta(days=days)).replace(hour=hour, minute=0, second=0, microsecond=0)


class Receiver(BaseHTTPRequestHandler):
    def do_POST(self):
        body, status = self.rfile.read(int(self.headers["content-length"])), self.server.status
        self.server.calls.put((status, dict(self.headers), body))
        self.send_response(status)
        if status == 429:
            self.send_header("Retry-After", "120")
        self.end_headers()

    def log_message(self, *_):
        pass


@contextmanager
def receiving():
    with ThreadingHTTPServer(("127.0.0.1", 0), Receiver) as server:
        server.status, server.calls = 204, queue.Queue()
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()


def test_every_change_reaches_a_webhook_in_order_through_refusals_a_crash_and_a_lost_disk(tmp_path):
    # The broker's other peer makes the changes, and the log goes on without either.
    federation = Federation(tmp_path / "federation")
    with running("dev", "--dir", federation.folder, "--peers", "5", "--brokers", "4") as dev, receiving() as receiver:
        assert any(line.startswith("ready") for line in dev.stdout)
        sender = federation.peers[4]
        home = federation.folder / sender["name"]
        federation.add_facility("b1", "ORD-17")
        book = lambda broker, hour, load: federation.book(broker, "ORD-17", at(2, hour).isoformat(), load)
        book("b0", 14, "before the webhook")
        secret = federation.run("webhook", "add", "tms", f"http://127.0.0.1:{receiver.server_port}/in", "--dir", home)
        taken = {}

        def take(count):
            """The first `count` changes that the receiver has accepted, without repeats."""
            while len(taken) < count:
                status, headers, body = receiver.calls.get(timeout=PATIENCE_SECONDS)
                event = Webhook(secret).verify(body, headers)
                with pytest.raises(WebhookVerificationError):
                    Webhook(secret).verify(body.replace(b"ORD", b"MDW"), headers)
                if status == 204:
                    assert taken.setdefault(headers["webhook-id"], event) == event
            return [(event["type"], event["data"]["appointment"]["load"]) for event in taken.values()]

        first = book("b0", 15, "L1")
        book("b2", 15, "a rival's")
        assert take(1) == [("appointment.booked", "L1")]

        receiver.status = 500
        federation.ask("b0", f"POST /v1/appointments/{first}/move", {"start": at(2, 17).isoformat()})
        refusals = 0
        while refusals < 2:
            refusals += receiver.calls.get(timeout=PATIENCE_SECONDS)[0] == 500
        assert "answered 500" in federation.run("webhook", "list", "--dir", home)

        os.kill(sender["pid"], signal.SIGKILL)
        second = book("b0", 18, "L2")
        height = federation.ask("b0", f"DELETE /v1/appointments/{second}")["height"]
        # Those blocks leave the keepers' window, so they have to be rebuilt.
        while federation.ask("b0", "POST /v1/transactions", {"writes": {"dock/busy": "yes"}})["height"] < height + 80:
            pass
        (home / "data").rename(tmp_path / "lost")
        receiver.status = 204
        with running("peer", "--dir", home):
            book("b0", 19, "L3")
            changes = [("booked", "L1"), ("moved", "L1"), ("booked", "L2"), ("cancelled", "L2"), ("booked", "L3")]
            assert take(5) == [(f"appointment.{kind}", load) for kind, load in changes]
            last = list(taken.values())[-1]["data"]["height"]
            while int(federation.run("webhook", "list", "--dir", home).split("\t")[2]) < last:
                time.sleep(0.1)

        # What has been taken is not sent again, and nothing is sent once the webhook is removed.
        with running("peer", "--dir", home):
            book("b0", 20, "L4")
            assert json.loads(receiver.calls.get(timeout=PATIENCE_SECONDS)[2])["data"]["appointment"]["load"] == "L4"
            federation.run("webhook", "remove", "tms", "--dir", home)
            federation.run("webhook", "add", "tms", f"http://127.0.0.1:{receiver.server_port}/in", "--dir", home)
            for hour, load in [(21, "L5"), (22, "L6")]:
                book("b0", hour, load)
                _, headers, body = receiver.calls.get(timeout=PATIENCE_SECONDS)
                assert load.encode() in body
                with pytest.raises(WebhookVerificationError):
                    Webhook(secret).verify(body, headers)


@contextmanager
def webhook(federation, name, status):
    """Gives a receiver that has been posted one booking of b3's, the webhook's secret, and a way to run `webhook`."""

    def command(*words):
        return federation.run("webhook", *words, "--broker", "b3")

    federation.add_facility("b1", name)
    with receiving() as receiver:
        receiver.status = status
        secret = command("add", name, f"http://127.0.0.1:{receiver.server_port}/in")
        federation.book("b3", name, at(2, 15).isoformat(), "L1")
        receiver.first = receiver.calls.get(timeout=PATIENCE_SECONDS)
        try:
            yield receiver, secret, command
        finally:
            command("remove", name)


@pytest.mark.parametrize("status", [410, 429])
def test_a_receiver_that_asks_to_be_left_is_left_and_misses_nothing(federation, status):
    with webhook(federation, f"left-{status}", status) as (receiver, secret, command):
        federation.book("b3", f"left-{status}", at(2, 16).isoformat(), "L2")
        with pytest.raises(queue.Empty):
            receiver.calls.get(timeout=4)
        assert f"answered {status}" in command("list")
        with running("doctor", "--dir", federation.folder / federation.peers[3]["name"]) as doctor:
            assert f"left-{status} is not posting" in doctor.stdout.read()
        receiver.status = 204
        command("resume", f"left-{status}")
        bodies = [receiver.calls.get(timeout=60)[2] for _ in range(2)]
        assert bodies[0] == receiver.first[2] and b"L2" in bodies[1]


def test_a_restarted_webhook_still_waits_as_it_was_asked_and_then_posts_pallets_in_their_turn(tmp_path):
    federation, run = Federation(tmp_path / "federation"), f"/v1/trailers/T/{at(2, 0).date()}"
    with running("dev", "--dir", federation.folder) as dev, receiving() as receiver:
        assert any(line.startswith("ready") for line in dev.stdout)
        home = federation.folder / federation.peers[3]["name"]
        federation.add_facility("b1", "F")
        federation.ask("b1", f"PUT {run}", {"pallets": 9})
        federation.ask("b3", f"POST {run}/space", {"pallets": 2, "load": "L1"})
        receiver.status = 429
        federation.run("webhook", "add", "tms", f"http://127.0.0.1:{receiver.server_port}/in", "--dir", home)
        id = federation.book("b3", "F", at(2, 15).isoformat(), "L1")
        receiver.calls.get(timeout=PATIENCE_SECONDS)
        while "answered 429" not in federation.run("webhook", "list", "--dir", home):
            time.sleep(0.1)
        os.kill(federation.peers[3]["pid"], signal.SIGKILL)
        receiver.status = 204
        federation.ask("b1", f"DELETE {run}/holders/b3")
        federation.ask("b1", f"POST /v1/facilities/F/appointments/{id}/state", {"state": "evicted"})
        with running("peer", "--dir", home):
            wait_for_port(int(federation.peers[3]["http"].rsplit(":", 1)[1]))
            while receiver.calls.empty() and "as it asked" not in federation.run("webhook", "list", "--dir", home):
                time.sleep(0.1)
            assert receiver.calls.empty()
            federation.run("webhook", "resume", "tms", "--dir", home)
            posted = [json.loads(receiver.calls.get(timeout=PATIENCE_SECONDS)[2])["type"] for _ in range(3)]
            assert posted == ["appointment.booked", "space.stranded", "appointment.evicted"]


def test_a_post_has_the_time_of_its_change(federation):
    with webhook(federation, "dated", 204) as (receiver, _, _):
        event = json.loads(receiver.first[2])
        block = federation.ask("b3", f"GET /v1/blocks/{event['data']['height']}")
        assert round(datetime.fromisoformat(event["timestamp"]).timestamp() * 1000) == block["time"]


def test_after_a_rotation_a_post_is_good_under_either_secret(federation):
    with webhook(federation, "rotated", 204) as (receiver, old, command):
        new = command("rotate", "rotated")
        federation.book("b3", "rotated", at(2, 16).isoformat(), "L2")
        _, headers, body = receiver.calls.get(timeout=PATIENCE_SECONDS)
        assert new != old and Webhook(old).verify(body, headers) == Webhook(new).verify(body, headers)
        while int(command("list").split("\t")[2]) < json.loads(body)["data"]["height"]:
            time.sleep(0.1)


def calendar_of(federation, facility):
    peer = federation.peers[3]
    asked = Request(f"{peer['http']}/v1/calendar.ics?facility={facility}", headers={"Authorization": f"Bearer {peer['token']}"})
    return Calendar.from_ical(fetch(asked).read())


def test_an_empty_calendar_has_a_component(federation, dock):
    federation.add_facility("b1", dock)
    assert [part.name for part in calendar_of(federation, dock).subcomponents] == ["VTIMEZONE"]


def test_an_event_is_stamped_with_its_last_change(federation, dock):
    federation.add_facility("b1", dock)
    id = federation.book("b3", dock, at(2, 15).isoformat(), "L1")
    federation.ask("b3", f"POST /v1/appointments/{id}/move", {"start": at(2, 17).isoformat()})
    time.sleep(2)
    moved = federation.ask("b3", f"GET /v1/appointments/{id}/history")["revisions"][-1]["time"]
    assert [event["dtstamp"].dt.timestamp() for event in calendar_of(federation, dock).walk("VEVENT")] == [moved // 1000]


def test_a_calendar_follows_bookings_moves_and_cancellations_with_a_token_that_can_only_read(federation):
    def events(token, more=""):
        feed = fetch(f"{federation.peers[0]['http']}/v1/calendar.ics?token={token}{more}").read()
        assert max(map(len, feed.split(b"\r\n"))) <= 75
        return {str(event["uid"]).split("@")[0]: event for event in Calendar.from_ical(feed).walk("VEVENT")}

    reader, wide, booker = (federation.run("token", "create", scope, "--scope", scope) for scope in ["calendar", "read", "book"])
    federation.add_facility("b1", "ORD-17")
    federation.add_facility("b1", "MDW-2")
    load = "L1; 22 pallets, \\ crème fraîche " + "é" * 40 + "x" * 80
    first = federation.book("b0", "ORD-17", at(1, 15).isoformat(), load, 90, details={"notes": "one\r\nEND:VEVENT"})
    second = federation.book("b0", "MDW-2", at(50, 16).isoformat(), "L2")
    federation.book("b2", "ORD-17", at(1, 15).isoformat(), "a rival's")
    before = events(reader)
    assert list(before) == [first, second] and list(events(reader, "&facility=mdw-2")) == [second]
    [notice] = events(wide).values()
    assert "NEW URL" in notice["summary"] and "--scope calendar" in notice["description"]
    assert notice.start < at(0, 0).date() < at(50, 0).date() < notice.end
    event = before[first]
    assert (event.start, event.duration, event["sequence"]) == (at(1, 15), timedelta(minutes=90), 0)
    assert (event["summary"], event["location"]) == (f"{load} at ORD-17", "ORD-17, door 1")

    federation.ask("b0", f"POST /v1/appointments/{first}/move", {"start": at(3, 17).isoformat()})
    federation.ask("b0", f"DELETE /v1/appointments/{second}")
    assert [(id, event.start, event["sequence"]) for id, event in events(reader).items()] == [(first, at(3, 17), 1)]

    with pytest.raises(HTTPError, match="401"):
        fetch(f"{federation.peers[0]['http']}/v1/status?token={reader}")
    federation.run("token", "revoke", "calendar")
    federation.run("token", "revoke", "read")
    for token in [reader, wide, booker, federation.peers[0]["token"], ""]:
        with pytest.raises(HTTPError, match="401"):
            events(token)


def test_an_edit_that_strands_an_appointment_reaches_its_holders_webhook_and_calendar(federation):
    federation.add_facility("b1", "DTW-3")
    id = federation.book("b2", "DTW-3", at(2, 15).isoformat(), "L9", door="1")
    plan = federation.ask("b1", "GET /v1/facilities/DTW-3")
    plan = {name: plan[name] for name in ["name", "time_zone", "slot_minutes", "doors", "hours"]}
    token = federation.run("token", "create", "calendar", "--scope", "calendar", "--broker", "b2")
    with receiving() as receiver:
        federation.run("webhook", "add", "tms", f"http://127.0.0.1:{receiver.server_port}/in", "--broker", "b2")
        for sequence, (kind, doors) in enumerate([("stranded", ["9"]), ("restored", plan["doors"])], start=1):
            federation.ask("b1", "PUT /v1/facilities/DTW-3?strand=true", plan | {"doors": doors})
            _, headers, body = receiver.calls.get(timeout=PATIENCE_SECONDS)
            assert (json.loads(body)["type"], headers["webhook-id"]) == (f"appointment.{kind}", f"{id}-{sequence}")
            feed = fetch(f"{federation.peers[2]['http']}/v1/calendar.ics?token={token}&facility=DTW-3").read()
            [event] = Calendar.from_ical(feed).walk("VEVENT")
            assert (event["sequence"], "MUST BE MOVED" in event["summary"]) == (sequence, kind == "stranded")


def test_an_eviction_reaches_the_webhooks_of_its_holder_and_of_its_facility(tmp_path):
    federation = Federation(tmp_path / "federation")
    with running("dev", "--dir", federation.folder, "--peers", "2") as dev, receiving() as receiver:
        assert any(line.startswith("ready") for line in dev.stdout)
        federation.add_facility("b0", "F")
        url = f"http://127.0.0.1:{receiver.server_port}/in"
        federation.run("webhook", "add", "wms", url, "--facility", "F")
        federation.ask("b1", "POST /v1/webhooks", {"name": "tms", "url": url})
        with pytest.raises(HTTPError, match="403"):
            federation.ask("b1", "POST /v1/webhooks", {"name": "spy", "url": url, "facility": "F"})
        booked = federation.book("b1", "F", at(2, 15).isoformat(), "L1")
        federation.run("facility", "evict", "F", booked, "--reason", "No power")
        posts = [receiver.calls.get(timeout=PATIENCE_SECONDS) for _ in range(4)]
        assert len({headers["webhook-id"] for _, headers, _ in posts}) == 4
        events = {event["type"]: event["data"]["appointment"] for event in (json.loads(body) for *_, body in posts)}
        assert {kind: (it["load"], it.get("holder"), it.get("reason")) for kind, it in events.items()} == {
            "appointment.booked": ("L1", None, None),
            "appointment.evicted": ("L1", None, "No power"),
            "visit.booked": ("L1", "b1", None),
            "visit.evicted": ("L1", "b1", "No power"),
        }
