"""The gateway as standard HTTP software meets it."""

import socket
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection
from urllib.error import HTTPError
from urllib.parse import urlsplit
from urllib.request import Request

import pytest
from conftest import Federation, fetch, running, wait_for_port
from prometheus_client.parser import text_string_to_metric_families


def get(peer, path, **headers):
    return fetch(Request(peer["http"] + path, headers={"Authorization": f"Bearer {peer['token']}", **headers}))


def test_every_metric_has_a_type(federation):
    kinds = {family.name: family.type for family in text_string_to_metric_families(get(federation.peers[0], "/metrics").read().decode())}
    assert kinds["harborline_writes"] == "counter" and "unknown" not in kinds.values()


def test_there_is_no_feed_of_a_facility_that_does_not_exist(federation):
    with pytest.raises(HTTPError, match="404"):
        get(federation.peers[0], "/v1/facilities/NOSUCH/changes")
    federation.add_facility("b1", "NOSUCH")
    assert get(federation.peers[0], "/v1/facilities/NOSUCH/changes?from=0").readline() == b"event: changes\n"


def test_half_a_head_is_refused_and_a_connection_between_requests_is_kept(federation):
    peer = federation.peers[0]
    address = ("127.0.0.1", urlsplit(peer["http"]).port)

    def ask(connection):
        connection.request("POST", "/v1/transactions", '{"writes": {"dock/kept": "yes"}}', {"Authorization": f"Bearer {peer['token']}"})
        assert b'"done"' in connection.getresponse().read()

    kept, used = HTTPConnection(*address), HTTPConnection(*address, timeout=90)
    ask(kept)
    ask(used)
    stream = get(peer, "/v1/watch/dock/kept")
    silent, new = (socket.create_connection(address, timeout=90) for _ in range(2))
    for half in [new, used.sock]:
        half.sendall(b"GET /v1/status HTTP/1.1\r\nHost: loc")
    for call in [new, used.sock, silent]:
        assert call.recv(4096).startswith(b"HTTP/1.1 408")
    ask(kept)
    assert any(b"yes" in line for line in stream)


def test_a_stream_that_resumes_at_a_peer_that_restarted_in_a_stall_is_told_in_an_event(tmp_path):
    federation = Federation(tmp_path / "federation")
    with running("dev", "--dir", federation.folder) as dev:
        assert any(line.startswith("ready") for line in dev.stdout)
        owner = federation.peers[0]
        reader = owner | {"token": federation.run("token", "create", "reader", "--scope", "read")}

    def resume(peer, path):
        answer = get(peer, f"/v1/{path}", **{"Last-Event-ID": "1"})
        return answer.headers["content-type"], [line for line in answer.read().decode().splitlines() if line.startswith(("event", "id"))]

    with running("peer", "--dir", federation.folder / "p0"), ThreadPoolExecutor(6) as threads:
        wait_for_port(urlsplit(owner["http"]).port)
        paths = ["watch/dock/", "appointment-changes", "facilities/F/changes"]
        for answer in [threads.submit(resume, peer, path) for peer in [owner, reader] for path in paths]:
            assert answer.result() == ("text/event-stream", ["event: error", "id: 1"])
