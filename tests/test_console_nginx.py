"""The recipe in docs/guide/office.md, with a real nginx in front of a real peer."""

import json
import re
import shutil
import socket
import ssl
import subprocess
from http.client import HTTPSConnection
from pathlib import Path

import pytest
from conftest import Federation, running, wait_for_port
from playwright.sync_api import expect
from test_console import DAY, at, book, browser, cell, result, size, visit  # noqa: F401

NGINX = shutil.which("nginx") or shutil.which("/usr/sbin/nginx")
HOST = "dispatch.acme.example"


def recipe(folder, peer, public, private):
    server = re.search("```nginx\n(.*?)```", (Path(__file__).parents[1] / "docs/guide/office.md").read_text(), re.DOTALL)[1]
    for old, new in {"listen 443": f"listen 127.0.0.1:{public}", ":7443": f":{private}", "/etc/ssl/dispatch": f"{peer}/https", "/srv/peer": str(peer)}.items():
        server = server.replace(old, new)
    paths = "".join(f"{kind}_temp_path {folder}/{kind};" for kind in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"])
    (folder / "nginx.conf").write_text(f"user {folder.owner()} {folder.group()}; daemon off; master_process off; pid {folder}/pid; events {{}} http {{ access_log off; {paths} {server} }}")
    return [NGINX, "-e", "stderr", "-c", folder / "nginx.conf"]


@pytest.mark.skipif(not NGINX, reason="there is no nginx on PATH")
def test_the_console_and_streams_work_behind_nginx_and_the_owners_token_does_not(visit, tmp_path, request):
    federation = Federation(tmp_path / "federation")
    with running("dev", "--dir", federation.folder) as dev, socket.create_server(("127.0.0.1", 0)) as one, socket.create_server(("127.0.0.1", 0)) as other:
        assert any(line.startswith("ready") for line in dev.stdout)
        public, private = one.getsockname()[1], other.getsockname()[1]
        federation.run("https", HOST, "--listen", f"127.0.0.1:{private}")
        token = federation.run("token", "create", "ann", "--scope", "book")
    command = recipe(tmp_path, federation.folder / "p0", public, private)
    subprocess.check_call([*command, "-t"])
    nginx = subprocess.Popen(command)
    request.addfinalizer(lambda: (nginx.terminate(), nginx.wait()))
    wait_for_port(public)

    def get(path, token=token):
        trust = ssl.create_default_context(cafile=federation.folder / "p0/https.crt")
        trust.check_hostname = False
        connection = HTTPSConnection("127.0.0.1", public, context=trust, timeout=60)
        connection.request("GET", path, headers={"Host": HOST, "Authorization": f"Bearer {token}"})
        return connection.getresponse()

    down = get("/v1/watch/dock/a.html")
    assert (down.status, down.headers["content-type"], get("/v1/status").status) == (200, "text/event-stream", 502)
    with running("dev", "--dir", federation.folder) as dev:
        assert any(line.startswith("ready") for line in dev.stdout)
        assert get("/v1/status", federation.peers[0]["token"]).status == 401
        stream = get("/v1/watch/dock/s/")
        assert stream.readline() == b"event: changes\n"
        federation.run("put", "dock/s/1", "seen")
        assert any(b"seen" in line for line in stream)
        paths = json.load(get("/openapi.json"))["paths"]
        assert b'"dock/a//b"' in get("/v1/keys/dock/a//b").read()

        federation.add_facility("b1", "F")
        page = visit(f"https://127.0.0.1:{public}/#token={token}&facility=F&day={DAY}")
        book(page, "08:00", "1", "L1")
        expect(result(page)).to_contain_text("Booked L1")
        expect(page.locator("#news")).to_contain_text("L1 was booked")
        federation.book("b2", "F", at("10:00"), "L2")
        expect(cell(page, "10:00", "1")).to_contain_text("b2")

    streams = [re.sub("{.*?}", "F", path) for path, methods in paths.items() if '"text/event-stream":' in json.dumps(methods)]
    assert streams and [path for path in streams if get(path).status != 200] == []
