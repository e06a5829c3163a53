"""What one request may cost a gateway, and what its long answers hold, on real peers."""

import csv
import http.client
import io
import json
import re
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor, as_completed
from datetime import UTC, datetime, timedelta
from urllib.error import HTTPError
from urllib.parse import quote, urlsplit
from urllib.request import Request

import pytest
from conftest import fetch

ALWAYS = {day: ["00:00", "24:00"] for day in ("mon", "tue", "wed", "thu", "fri", "sat", "sun")}
ZONES = {"EAST": "Asia/Tokyo", "WEST": "America/Los_Angeles"}
DAYS, EACH_DAY = 10, 960
TODAY = datetime.now(UTC).date()


def day(ahead):
    return str(TODAY + timedelta(ahead))


def send(federation, request, body=None, token=None, peer=1):
    """The answer, whatever its status."""
    (method, path), peer = request.split(), federation.peers[peer]
    data = None if body is None else json.dumps(body).encode()
    headers = {"Authorization": f"Bearer {token or peer['token']}"}
    try:
        return fetch(Request(peer["http"] + path, data, headers, method=method), timeout=300)
    except HTTPError as refusal:
        return refusal


def new_token(federation, name, **more):
    return federation.ask("b1", "POST /v1/tokens", {"name": name, "scope": "dispatch"} | more)["token"]


def found(federation, query, broker="b1", path="/v1/appointments"):
    return [each["id"] for each in federation.ask(broker, f"GET {path}?{query}")["appointments"]]


@pytest.fixture(scope="module")
def many(federation):
    """The ids of more appointments than one proof has the rows of. Some lie across midnight of UTC."""
    for facility, zone in ZONES.items():
        federation.add_facility("b0", facility, [str(door) for door in range(40)], time_zone=zone, hours=ALWAYS)
    rows = [
        {"facility": "WEST" if n % 6 else "EAST", "start": f"{day(3 + ahead)} {n // 40:02}:30", "minutes": 60}
        | {"load": f"D{ahead}x{n + 1}"}
        for ahead in range(DAYS)
        for n in range(EACH_DAY)
    ]
    booked = federation.ask("b1", "POST /v1/appointment-batches", {"appointments": rows, "second_door": True})["rows"]
    assert {row["result"] for row in booked} == {"booked"}
    return {row["appointment"]["id"]: row["appointment"] for row in booked}


def test_a_long_answer_streams_and_has_each_appointment_once(federation, many):
    days, west = f"from={day(3)}&to={day(2 + DAYS)}", sorted(id for id in many if many[id]["facility"] == "WEST")
    events = lambda text: re.findall(r"UID:(?:b1-)?(\w+)@", text)
    lines = lambda text: [line["id"] for line in csv.DictReader(io.StringIO(text))]
    listed = lambda text: [each["id"] for each in json.loads(text)["appointments"]]
    for peer, path, read, expected in [
        (1, "/v1/calendar.ics", events, sorted(many)),
        (1, "/v1/calendar.ics?facility=WEST", events, west),
        (0, "/v1/calendar.ics?facility=WEST&visitors=true", events, west),
        (1, f"/v1/visits.csv?{days}", lines, sorted(many)),
        (0, f"/v1/facilities/WEST/visits.csv?{days}", lines, west),
        (1, "/v1/appointments?state=booked", listed, sorted(many)),
        (0, f"/v1/facilities/WEST/appointments?{days}&all=true", listed, west),
    ]:
        answer = send(federation, f"GET {path}", peer=peer)
        assert answer.headers["Transfer-Encoding"] == "chunked" and answer.headers["harborline-block-time"], path
        text = answer.read().decode()
        assert sorted(id for id in read(text) if id in many) == expected, path
        assert read is not events or text.count("BEGIN:VCALENDAR") == text.count("END:VCALENDAR") == 1
    report = federation.ask("b0", f"GET /v1/facilities/WEST/report?{days}")["brokers"]
    assert [line["appointments"] for line in report] == [len(west)]
    last = max(west, key=lambda id: many[id]["start"])
    assert federation.ask("b0", f"GET /v1/facilities/WEST/appointments/{last}")["load"] == many[last]["load"]


def test_a_search_of_all_is_the_same_with_and_without_the_index(federation, many):
    def ask():
        return federation.ask("b1", f"GET /v1/appointments?q=x&from={day(3)}&to={day(2 + DAYS)}&all=true")

    answer = first = ask()
    while not answer.get("indexed"):
        time.sleep(0.5)
        answer = ask()
    assert answer["appointments"] == first["appointments"] and answer["block_time"] and answer["next"] is None
    starts = [datetime.fromisoformat(each["start"]) for each in answer["appointments"]]
    assert starts == sorted(starts) and len(starts) == len(many)


def test_a_caller_in_http_1_0_is_told_the_length_of_a_long_answer(federation, many):
    peer = federation.peers[1]
    with socket.create_connection(("127.0.0.1", urlsplit(peer["http"]).port)) as call:
        head = f"GET /v1/calendar.ics HTTP/1.0\r\nHost: localhost\r\nAuthorization: Bearer {peer['token']}\r\n\r\n"
        call.sendall(head.encode())
        answer = http.client.HTTPResponse(call)
        answer.begin()
        assert answer.length and answer.read().count(b"BEGIN:VEVENT") >= len(many)


def test_a_list_and_a_file_have_an_appointment_that_keeps_moving(federation, many):
    federation.add_facility("b0", "MOVES", time_zone="UTC")
    id, is_over = federation.book("b1", "MOVES", f"{day(2)}T08:00:00Z", "MOVED"), threading.Event()

    def move():
        while not is_over.is_set():
            for ahead in (13, 2):
                federation.ask("b1", f"POST /v1/appointments/{id}/move", {"start": f"{day(ahead)}T08:00:00Z"})

    with ThreadPoolExecutor(1) as pool:
        mover = pool.submit(move)
        try:
            for _ in range(5):
                listed = federation.run("appointment", "list", "--from", day(1), "--to", day(14), "--broker", "b1")
                file = federation.run("appointment", "detention", day(1), day(14), "--broker", "b1")
                assert (listed.count(id), file.count(id)) == (1, 1)
                assert min(listed.count("\n"), file.count("\n")) >= len(many)
        finally:
            is_over.set()
        mover.result()


def test_the_stranded_list_finds_its_few_among_many(federation, many):
    ids = sorted(many, key=lambda id: datetime.fromisoformat(many[id]["start"]))[:: len(many) // 7]
    for id in ids:
        path = f"/v1/facilities/{many[id]['facility']}/appointments/{id}/state"
        assert federation.ask("b0", f"POST {path}", {"state": "evicted"})["result"] == "done"
    assert found(federation, "", path="/v1/stranded-appointments") == ids


def test_a_search_without_the_index_finds_a_load_that_was_edited_on_the_day_before(federation, dock):
    federation.add_facility("b0", dock, time_zone="Asia/Tokyo", hours=ALWAYS)
    id = federation.book("b2", dock, f"{day(3)}T08:30:00+09:00", "TBD")
    federation.ask("b2", f"PATCH /v1/appointments/{id}", {"load": "L98813"})
    federation.ask("b2", f"POST /v1/appointments/{id}/move", {"start": f"{day(4)}T07:00:00+09:00"})
    first = federation.ask("b2", f"GET /v1/appointments?q=98813&from={day(4)}&to={day(8)}")
    assert not first.get("indexed") and [each["id"] for each in first["appointments"]] == [id]
    again = {"facility": dock, "start": f"{day(4)}T07:30:00+09:00", "minutes": 30, "load": "l-98813"}
    assert id in federation.ask("b2", "POST /v1/appointments?warn=true", again)["warnings"][0]


def test_a_search_finds_a_word_in_any_case_and_a_load_as_a_booking_knows_it(federation, dock):
    federation.add_facility("b0", dock, time_zone="UTC")
    fields = {"street": "Hauptstraße 7", "from": "İZMİR", "to": "Diyarbakır"}
    id = federation.book("b3", dock, f"{day(5)}T08:00:00Z", "L-088123", details=fields)
    federation.book("b3", dock, f"{day(5)}T09:00:00Z", "L-881230")
    queries = ["q=HAUPTSTRASSE", f"q={quote('İzmir')}", "q=DIYARBAKIR", "q=l88123", "load=l88123", "load=L-088123"]
    while True:
        is_indexed = federation.ask("b3", "GET /v1/appointments?limit=1").get("indexed")
        for query in queries:
            assert found(federation, query, "b3") == [id], query
            assert found(federation, query, "b0", f"/v1/facilities/{dock}/appointments") == [id], query
        if is_indexed:
            break
        time.sleep(0.5)


def test_a_days_list_can_have_the_visit_that_runs_into_it(federation, dock):
    federation.add_facility("b0", dock, hours=ALWAYS)
    book = lambda start, minutes: federation.book("b3", dock, f"2100-01-{start}:00-06:00", start, minutes)
    _, night, morning = book("04T22:00", 120), book("04T23:00", 180), book("05T08:00", 60)
    for broker, path in [("b0", f"/v1/facilities/{dock}/appointments"), ("b3", "/v1/appointments")]:
        assert found(federation, "day=2100-01-05", broker, path) == [morning]
        for more in ("", "&limit=9"):
            assert found(federation, f"day=2100-01-05&overnight=true{more}", broker, path) == [night, morning]


def test_a_declined_request_is_no_eviction_in_the_report_or_the_file(federation, dock):
    federation.add_facility("b0", dock, time_zone="UTC", requires_approval=True)
    place = f"/v1/facilities/{dock}"
    for hour, states in [("08", ["evicted"]), ("09", ["booked", "evicted"])]:
        id = federation.book("b3", dock, f"{day(2)}T{hour}:00:00Z", f"R{hour}")
        for state in states:
            federation.ask("b0", f"POST {place}/appointments/{id}/state", {"state": state})
    [line] = federation.ask("b0", f"GET {place}/report?from={day(2)}")["brokers"]
    assert (line["appointments"], line["evictions"]) == (2, 1)
    text = send(federation, f"GET {place}/visits.csv?from={day(2)}", peer=0).read().decode()
    assert [each["state"] for each in csv.DictReader(io.StringIO(text))] == ["declined", "evicted"]


def test_no_part_of_a_load_is_a_formula_in_any_file(federation, dock, tmp_path):
    federation.add_facility("b0", dock, time_zone="UTC")
    (tmp_path / "a.csv").write_text(f'facility,start,minutes,load\n{dock},{day(2)} 08:00,60,"L-1;=7+7; @x"\n')
    for text in [
        federation.run("appointment", "import", tmp_path / "a.csv", "--broker", "b3"),
        federation.run("appointment", "detention", day(2), "--broker", "b3"),
        federation.run("facility", "detention", dock, day(2), "--broker", "b0"),
    ]:
        assert "7+7" in text and not re.search(r'[;,][\s"]*[=+@]', text), text


def test_a_tokens_batches_are_charged_before_they_are_expanded_and_keep_no_other_token_out(federation, dock):
    federation.add_facility("b0", dock, time_zone="UTC")
    greedy, other = new_token(federation, "greedy"), new_token(federation, "other")
    rows = [{"facility": dock, "start": f"{day(2)}T08:00:00Z", "minutes": 60, "load": f"L{n}"} for n in range(1, 39)]
    batch = {"appointments": rows, "weeks": 260, "dry_run": True}
    with ThreadPoolExecutor(20) as pool, federation.pausing(0, 2, 3):
        calls = [pool.submit(send, federation, "POST /v1/appointment-batches", batch, greedy) for _ in range(20)]
        refusal = next(as_completed(calls)).result()
        assert refusal.status == 503 and b"too many" in refusal.read() and refusal.headers["Retry-After"]
        small = {"appointments": rows * 20, "weeks": 261}
        assert b"260 weeks" in send(federation, "POST /v1/appointment-batches", small, other).read()
        # That ends the rest.
        federation.ask("b1", "DELETE /v1/tokens/greedy")
    assert {call.result().status for call in calls} == {401, 503}


@pytest.mark.parametrize("ending", ["revoked", "expired"])
def test_a_token_that_ends_in_a_stall_books_and_reads_nothing_afterwards(federation, ending):
    federation.add_facility("b0", ending, time_zone="UTC")
    federation.book("b1", ending, f"{day(20)}T08:00:00Z", "WARM")
    token = new_token(federation, ending, **({"expires_in_seconds": 9} if ending == "expired" else {}))
    wish = {"facility": ending, "start": f"{day(21)}T08:00:00Z", "minutes": 60, "load": "LATE"}
    with ThreadPoolExecutor(2) as pool, federation.pausing(0, 2, 3):
        while send(federation, "GET /v1/health").status == 200:
            time.sleep(0.2)
        asks = [("POST /v1/appointments", wish), (f"GET /v1/appointments?day={day(20)}", None)]
        calls = [pool.submit(send, federation, request, body, token) for request, body in asks]
        time.sleep(0.5)
        if ending == "revoked":
            federation.ask("b1", f"DELETE /v1/tokens/{ending}")
        while send(federation, "GET /v1/me", token=token).status != 401:
            time.sleep(0.2)
    assert [call.result().status for call in calls] == [401, 401]
    federation.book("b1", ending, f"{day(20)}T09:00:00Z", "AFTER")
    assert found(federation, f"day={day(21)}&facility={ending}") == []
