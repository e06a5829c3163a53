"""Search, the authors of changes, tokens that expire and reads of several keys, by each interface of real peers."""

import json
import time
from urllib.error import HTTPError
from urllib.request import Request

import harborline
import pytest
from conftest import fetch

DAY, NEXT_DAY = "2100-01-04", "2100-01-05"


def at(time, day=DAY):
    return f"{day}T{time}:00-06:00"


@pytest.fixture
def facility(federation, dock):
    federation.add_facility("b0", dock)
    return dock


def send(federation, token, request, body=None):
    method, path = request.split()
    data = None if body is None else json.dumps(body).encode()
    return fetch(Request(federation.peers[1]["http"] + path, data, {"Authorization": f"Bearer {token}"}, method=method))


def indexed(federation, query):
    for _ in range(600):
        if (found := federation.ask("b1", f"GET /v1/appointments?{query}")).get("indexed"):
            return found
        time.sleep(0.1)
    raise AssertionError("the index was never complete")


def test_each_interface_finds_part_of_a_load_or_a_field_in_pages(federation, facility):
    places = [(day, hour) for day in (DAY, NEXT_DAY) for hour in ("08:00", "09:00", "10:00")]
    more = {"details": {"po": 4500123}, "private": {"rate": "Müller GmbH"}}
    ids = [federation.book("b1", facility, at(hour, day), f"00988-{n}", **more) for n, (day, hour) in enumerate(places)]
    first = federation.ask("b1", f"GET /v1/appointments?q=988&facility={facility}&limit=4")
    rest = indexed(federation, f"q=988&facility={facility}&limit=4&after={first['next']}")
    assert [each["id"] for each in first["appointments"] + rest["appointments"]] == ids and rest["next"] is None
    stored = (federation.folder / federation.peers[1]["name"] / "appointments.index").read_bytes()
    assert b"00988" not in stored and b"4500123" not in stored

    listed = federation.run("appointment", "list", "--broker", "b1", "--find", "MÜLLER", "--from", NEXT_DAY, "--json")
    assert [each["id"] for each in json.loads(listed)["appointments"]] == ids[3:]
    freight = harborline.connect(federation.folder / federation.peers[1]["name"]).freight
    for _ in range(5):
        page = freight.appointments(q="500123", first=DAY, last=DAY, limit=2)
        later = freight.appointments(q="500123", first=DAY, last=DAY, after=page.next)
        assert [each.id for each in [*page, *later]] == ids[:3] and later.next is None
        time.sleep(0.3)

    visits = lambda q: federation.ask("b0", f"GET /v1/facilities/{facility}/appointments?from={DAY}&q={q}")
    assert (len(visits("4500")["appointments"]), visits("GmbH")["appointments"]) == (6, [])


def test_a_feed_says_when_it_has_caught_up(federation, facility):
    before = federation.ask("b1", "GET /v1/status")["height"]
    id = federation.book("b1", facility, at("08:00"), facility)
    stream = send(federation, federation.peers[1]["token"], f"GET /v1/appointment-changes?from={before}&progress=true")
    told = []
    for event in (json.loads(line[6:]) for line in stream if line.startswith(b"data: ")):
        told += [change["appointment"]["id"] for change in event["changes"]]
        if event.get("caught_up"):
            break
    assert id in told
    feed = harborline.connect(federation.folder / federation.peers[1]["name"]).freight.changes(after=before, progress=True)
    steps = [feed.next(60)]
    while not steps[-1].caught_up:
        steps.append(feed.next(60))
    assert id in [change.appointment.id for step in steps for change in step]


def test_a_history_shows_its_own_firm_which_token_or_peer_made_each_change(federation, facility):
    token, peer = federation.run("token", "create", "ann", "--scope", "book", "--broker", "b1"), federation.peers[1]["name"]
    wish = {"facility": facility, "start": at("08:00"), "minutes": 60, "load": facility}
    id = json.load(send(federation, token, "POST /v1/appointments", wish))["appointment"]["id"]
    freight = harborline.connect(federation.folder / peer).freight
    freight.edit(id, load="EDITED")
    federation.ask("b0", f"POST /v1/facilities/{facility}/appointments/{id}/state", {"state": "evicted"})
    for _ in range(2):
        revisions = federation.ask("b1", f"GET /v1/appointments/{id}/history")["revisions"]
        assert [each.get("by") for each in revisions] == [{"peer": peer, "token": "ann"}, {"peer": peer}, None]
        # The name is then on the disk.
        time.sleep(1)
    assert [each.peer for each in freight.history(id)] == [peer, peer, None]
    assert f"(by token ann at {peer})" in federation.run("appointment", "history", id, "--broker", "b1")

    send(federation, token, "POST /v1/transactions", {"writes": {"dock/authors/x": "1"}})
    authors = [federation.ask(broker, "GET /v1/history/dock/authors/x")["writes"][0].get("by") for broker in ("b1", "b2")]
    assert authors == [{"peer": peer, "token": "ann"}, None]


def test_a_token_that_expires_ends_its_streams_and_takes_what_it_made_with_it(federation):
    token = federation.run("token", "create", "temp", "--scope", "admin", "--expires-in", "15s", "--broker", "b1")
    made = json.load(send(federation, token, "POST /v1/tokens", {"name": "made", "scope": "read", "expires_in_seconds": 9999}))
    listed = {each["name"]: each for each in federation.ask("b1", "GET /v1/tokens")["tokens"]}
    assert made["expires_at"] == listed["temp"]["expires_at"]
    assert b"changes" in send(federation, made["token"], "GET /v1/appointment-changes").read()
    for each in (token, made["token"]):
        with pytest.raises(HTTPError) as refused:
            send(federation, each, "GET /v1/me")
        assert refused.value.code == 401 and b"expired" in refused.value.read()
    assert not {"temp", "made"} & {each["name"] for each in federation.ask("b1", "GET /v1/tokens")["tokens"]}


def test_several_keys_are_read_at_one_height_with_a_token_that_only_reads(federation):
    keys = [f"dock/reads/{n}/x" for n in range(1000)]
    height = federation.ask("b1", "POST /v1/transactions", {"writes": {keys[1]: "one", keys[999]: "last"}})["height"]
    token = federation.run("token", "create", "reader", "--scope", "read", "--broker", "b1")
    read = json.load(send(federation, token, "POST /v1/reads", {"keys": keys}))
    assert [row["key"] for row in read["rows"]] == keys and read["height"] >= height and read["block_time"]
    assert [row["value"] for row in read["rows"] if row["value"]] == ["one", "last"]
    twice = json.loads(federation.run("get", keys[1], keys[0], keys[1], "--broker", "b1", "--json"))
    assert [row["value"] for row in twice["rows"]] == ["one", None, "one"]
    for wrong in ([], [*keys, keys[0]], ["no-folder"]):
        with pytest.raises(HTTPError) as refused:
            send(federation, token, "POST /v1/reads", {"keys": wrong})
        assert 400 <= refused.value.code < 500
