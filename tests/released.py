"""All that a release stored or gave out means the same to this program, before the log's switch and after it.

Each test_version_N.py runs these tests, and names its fixture in `VERSION` and `WEBHOOK_PORT`. The peers have the four
ports after that one, and those of the restored federation the two after the next ten.

scripts/fixturestory.py made the federations, and says what their `made.json` has. An answer may gain fields, and its
messages may be reworded. The peers' ports are in their log, so two runs on one network take turns.
"""

import json
import re
import shutil
import subprocess
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import Request

import pytest
from conftest import ENVIRONMENT, PROGRAM, Federation, fetch, running
from standardwebhooks import Webhook

ARCHIVES = Path(__file__).parents[1] / "crates/harborline/tests"
WORDING = {"message", "error", "covers"}
# Every release leaves these out of an appointment, or of a result, to say that there is none. So they are not new.
LEFT_OUT = {
    "state": ["arrived_at", "completed_at", "lapses_at", "reason", "load_type", "stop", "private", "moved_by_owner"],
    "result": ["current", "current_space", "current_appointments"],
}
DAY = "2100-01-04"


def differences(now, then, place="", but=()):
    """Where `now` lacks or contradicts what `then` had, but for the wording and for those fields of `then` itself."""
    if isinstance(now, dict) and isinstance(then, dict):
        for field in then.keys() - WORDING - set(but):
            yield from differences(now.get(field, "(nothing)"), then[field], f"{place}.{field}")
        for field in (field for kind in LEFT_OUT.keys() & then.keys() for field in LEFT_OUT[kind]):
            if field not in then:
                yield from differences(now.get(field), None, f"{place}.{field}")
    elif isinstance(now, list) and isinstance(then, list) and len(now) == len(then):
        for nth, (item, earlier) in enumerate(zip(now, then, strict=True)):
            yield from differences(item, earlier, f"{place}[{nth}]")
    elif now != then or isinstance(now, bool) != isinstance(then, bool):
        yield f"{place} was {str(then)[:500]}, and is {str(now)[:500]}"


def keeps(now, then, place="", but=()):
    assert not (found := list(differences(now, then, place, but))), "\n".join(found)


def eventually(what, condition):
    deadline = time.monotonic() + 300
    while not (found := condition()):
        assert time.monotonic() < deadline, f"it never came about that {what}"
        time.sleep(0.1)
    return found


def each_of(function, items):
    with ThreadPoolExecutor(16) as pool:
        return list(pool.map(function, items))


class Released(Federation):
    def __init__(self, folder, made):
        super().__init__(folder)
        self.made, self.restarted = made, ExitStack()

    def command(self, words, check=True):
        environment = ENVIRONMENT | {"HARBORLINE_DIR": str(self.folder)}
        words = [PROGRAM, *words.split()]
        ran = subprocess.run(words, stdout=subprocess.PIPE, text=True, env=environment, cwd=self.folder, check=check)
        return ran.stdout.strip()

    def send(self, peer, request, body=None, headers=()):
        (method, path), peer = request.split(), self.peers[peer]
        headers = {"Authorization": f"Bearer {peer['token']}", **dict(headers)}
        try:
            return fetch(Request(peer["http"] + path, body and body.encode(), headers, method=method), timeout=120)
        except HTTPError as refusal:
            return refusal

    def again(self, made):
        """The status and the answer that a recorded request gets now."""
        headers = {"Idempotency-Key": made["key"]} if made["key"] else {}
        with self.send(made["peer"], made["request"], made["body"], headers) as response:
            return {"status": response.status, "answer": json.load(response)}

    def check(self, exchanges, but=()):
        """Sends each recorded request, and returns what they get, which must be what they got."""
        answers, found = each_of(self.again, exchanges), []
        for now, then in zip(answers, exchanges, strict=True):
            place = f"{then['request']} (key {then['key']})"
            if now["status"] != then["status"]:
                found.append(f"{place} got {then['status']}, and gets {now}")
            else:
                found += differences(now["answer"], then["answer"], f"{place}: ", but)
        assert answers and not found, "\n".join(found)
        return answers

    def check_reads(self, peers=range(4)):
        self.check([read for read in self.made["reads"] if read["peer"] in peers], but=["height", "block_time"])

    def status(self, peer):
        with suppress(OSError), self.send(peer, "GET /v1/status") as response:
            return json.load(response)
        return {}

    def switch(self):
        """Takes the log to the newest protocol version that the program has."""
        self.command("upgrade ready")
        newest = self.status(0)["newest_protocol"]

        def has_switched():
            # An idle log is slow to reach an epoch's end.
            self.ask("b0", "POST /v1/transactions", {"writes": {"@b0/busy": "yes"}})
            return all(self.status(peer)["protocol"] == newest for peer in range(len(self.peers)))

        eventually("the log switches", has_switched)


class Receiver(BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers["content-length"])).decode()
        self.server.posts.append({"path": self.path, "headers": dict(self.headers), "body": body})
        self.send_response(204)
        self.end_headers()

    def log_message(self, *_):
        pass


@pytest.fixture(scope="module")
def receiver(request):
    """Whoever listens on the webhooks' port has the fixture's other ports too."""
    server = None
    while not server:
        with suppress(OSError):
            server = ThreadingHTTPServer(("127.0.0.1", request.module.WEBHOOK_PORT), Receiver)
        time.sleep(0.1)
    with server:
        server.posts = []
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


@pytest.fixture(scope="module")
def version(request):
    return request.module.VERSION


@pytest.fixture(scope="module")
def unpacked(version, receiver, tmp_path_factory):
    folder = tmp_path_factory.mktemp(f"version-{version}")
    subprocess.run(["tar", "-xf", ARCHIVES / f"v{version}.tar.xz"], cwd=folder, check=True)
    return folder


def move_gateway(folder, peers):
    """Its port was any that was free on the machine that made the fixture. It stays near the peer's, clear of the other fixtures."""
    text = (folder / "settings.toml").read_text()
    port = int(tomllib.loads(text)["listen"].rpartition(":")[2]) + peers
    (folder / "settings.toml").write_text(re.sub(r"(?m)^http_port = \d+$", f"http_port = {port}", text))


@contextmanager
def started(folder, made, *flags):
    with running("dev", "--dir", folder, *flags) as dev:
        assert any(line.startswith("ready") for line in dev.stdout)
        federation = Released(folder, made)
        with federation.restarted:
            yield federation


def opened(folder):
    peers = list(folder.glob("p?"))
    for peer in peers:
        move_gateway(peer, len(peers))
    return started(folder, json.loads((folder / "made.json").read_text()), "--trust-disk")


@pytest.fixture(scope="module")
def federations(unpacked):
    with opened(unpacked) as first, opened(unpacked / "restored") as restored:
        yield {"first": first, "restored": restored}


@pytest.fixture(scope="module", params=["before-the-switch", "after-the-switch"])
def stage(request, version, federations):
    """Every test runs on the logs as their release left them, and then on the same logs at the newest version."""
    if request.param == "after-the-switch":
        each_of(Released.switch, federations.values())
    else:
        assert [each.status(0)["protocol"] for each in federations.values()] == [version, version]
    return request.param


@pytest.fixture
def old(stage, federations):
    return federations["first"]


@pytest.fixture(params=["first", "restored"])
def either(request, stage, federations):
    return federations[request.param]


def ids(answer):
    rows = [row.get("appointment") for row in answer.get("rows", [])]
    found = [*rows, *(answer.get("appointments") or []), answer.get("appointment"), answer.get("space")]
    return [each and each["id"] for each in found]


def test_reads_lists_histories_and_proofs_are_as_they_were(either):
    either.check_reads()


def test_a_repeated_request_gets_its_first_answer_and_changes_nothing(either, version):
    repeats, firsts = either.made["repeats"], either.made["first"]
    for repeat in repeats:
        # Release 0.2.0 wrongly gave a repeated refusal `"repeat": false`, so that an old refusal passed for a new one.
        if version == 3 and repeat["answer"].get("result") in ["taken", "denied"]:
            repeat["answer"].pop("repeat", None)
    answers = either.check(repeats, but=["block_time"])
    for now, repeat in zip(answers, repeats, strict=True):
        if (
            (first := firsts.get(repeat["key"]))
            and first["body"] == repeat["body"]
            and first["request"] == repeat["request"]
        ):
            assert (now["status"], ids(now["answer"])) == (first["status"], ids(first["answer"])), repeat["key"]
    # The lists and histories show whatever a repeat has booked or changed.
    either.check_reads()


def test_a_sheet_that_the_command_line_imported_books_nothing_again(old):
    assert old.made["commands"]
    for command in old.made["commands"]:
        output = old.command(command["words"], command.get("check", True))
        now, then = (list(map(json.loads, text.splitlines())) for text in [output, command["output"]])
        keeps(now, then, command["words"])


def changes_in(events):
    return [change for event in events for change in event.get("changes", event.get("rows"))]


def follow(federation, peer, path, cursor, is_enough):
    events, fields = [], {}
    with federation.send(peer, f"GET {path}", headers={"Last-Event-ID": cursor}) as stream:
        assert stream.status == 200, stream.read()
        for line in stream:
            name, _, value = line.decode().strip().partition(": ")
            fields[name] = value
            if not name and (kind := fields.pop("event", None)):
                assert kind != "error", fields["data"]
                events += [json.loads(fields["data"])] * (kind == "changes")
                if events and is_enough(events):
                    return changes_in(events)
    pytest.fail(f"{path} ended after {events}")


def test_feeds_and_watches_resume_from_their_cursors(either):
    def check(stream):
        then, end = changes_in(stream["events"]), stream["events"][-1]["height"]
        now = follow(either, stream["peer"], stream["path"], stream["id"], lambda events: events[-1]["height"] >= end)
        assert then
        keeps(now[: len(then)], then, f"{stream['path']} from {stream['id']}")

    assert each_of(check, either.made["streams"])


def test_a_hold_has_lapsed_while_the_peers_were_down(old):
    held = old.made["open_hold"]["appointment"]
    revisions = old.ask("b3", f"GET /v1/appointments/{held['id']}/history")["revisions"]
    assert [each["appointment"]["state"] for each in revisions] == ["held", "lapsed"]
    keeps(revisions[0]["appointment"], held)


def test_webhooks_deliver_what_they_owed_under_the_same_ids(old, receiver):
    for name in ["firm", "dock"]:
        owed = {post["id"]: json.loads(post["body"]) for post in old.made["posts"] if post["path"] == f"/{name}-up"}

        def delivered(name=name):
            posts = [post for post in list(receiver.posts) if post["path"] == f"/{name}-down"]
            return any("end-of-feed" in post["body"] for post in posts) and posts

        signer, now = Webhook(old.made["webhook_secrets"][f"/{name}-down"]), {}
        for post in eventually(f"the {name}'s webhook has delivered", delivered):
            headers = {field.lower(): value for field, value in post["headers"].items()}
            sent_at = datetime.fromtimestamp(int(headers["webhook-timestamp"]), UTC)
            assert signer.sign(headers["webhook-id"], sent_at, post["body"]) in headers["webhook-signature"].split()
            now.setdefault(headers["webhook-id"], json.loads(post["body"]))
        assert len(owed) > 50
        assert list(now)[: len(owed)] == list(owed)
        keeps(now, owed, name)


def check_tokens(old):
    for scope, allowed, refused in [
        ("metrics", "/v1/status", "/v1/calendar.ics"),
        ("calendar", "/v1/calendar.ics", "/v1/facilities"),
        ("gate", "/v1/facilities", "/v1/keys/@b0/note"),
        ("read", "/v1/keys/@b0/note", "/v1/tokens"),
        ("dispatch", "/v1/keys/@b0/note", "/v1/tokens"),
        ("book", "/v1/keys/@b0/note", "/v1/tokens"),
        ("admin", "/v1/tokens", None),
        ("revoked", "/v1/tokens", None),
    ]:

        def status(path, scope=scope):
            with old.send(1, f"GET {path}", headers={"Authorization": f"Bearer {old.made['tokens'][scope]}"}) as answer:
                return answer.status

        # A gateway takes no token from its disk until it has read the log.
        eventually("the gateway takes tokens", lambda allowed=allowed: status(allowed) != 503)
        assert status(allowed) == (401 if scope == "revoked" else 200), scope
        assert not refused or status(refused) == 403, scope


def test_tokens_keep_their_rights(old):
    check_tokens(old)


def facts(proved):
    """The names, numbers, dates and provisos in what `verify` prints."""
    return set(re.findall(r'"[^"]*"|[\w:.+-]*\d[\w:+-]*|NOT A FIRM BOOKING|only until', proved))


def test_receipts_and_the_export_verify_and_old_writes_get_new_receipts(old, stage):
    def check(receipt):
        assert facts(old.command(f"verify {receipt['file']} --genesis genesis")) >= facts(receipt["proves"])
        old.command(receipt["words"].replace("FILE", file := f"{stage}-{receipt['file']}"))
        claim = [line for line in receipt["proves"].splitlines() if line.startswith("So ")] or [
            receipt["proves"].splitlines()[0]
        ]
        assert facts(old.command(f"verify {file} --genesis genesis")) >= facts(claim[0])

    assert each_of(check, old.made["receipts"])
    assert "has all" in old.command("verify rows.snapshot --genesis genesis")


def test_the_log_replays_from_its_archive(either):
    assert "running them again gave the same outcomes" in either.command("audit")


def test_an_appointment_goes_from_end_to_end(either, stage):
    day = "2100-02-01" if stage == "before-the-switch" else "2100-02-02"
    feed = "/v1/appointment-changes"
    stream = next(each for each in either.made["streams"] if each["path"] == feed)
    wish = {"facility": "ORD-17", "start": f"{day}T08:00:00-06:00", "minutes": 60, "load": stage, "door": "1"}
    booked, repeat = (either.ask("b1", "POST /v1/appointments", wish, {"Idempotency-Key": stage}) for _ in range(2))
    id = booked["appointment"]["id"]
    assert (booked["result"], booked["repeat"], repeat["repeat"], ids(repeat)) == ("booked", False, True, ids(booked))
    for start in [wish["start"], f"{DAY}T10:00:00-06:00"]:
        rival = wish | {"start": start, "load": "rival of " + stage}
        assert either.ask("b0", "POST /v1/appointments", rival)["result"] == "taken", start

    assert (
        either.ask("b1", f"POST /v1/appointments/{id}/move", {"start": f"{day}T09:00:00-06:00"})["result"] == "booked"
    )
    for state in ["arrived", "completed"]:
        marked = either.ask("b0", f"POST /v1/facilities/ORD-17/appointments/{id}/state", {"state": state})
        assert marked["result"] == "done"
    visit = either.ask("b0", f"GET /v1/facilities/ORD-17/appointments/{id}")
    assert (visit["load"], visit["state"]) == (stage, "completed")
    changes = follow(
        either, 1, feed, stream["events"][-1]["id"], lambda events: events[-1]["height"] >= marked["height"]
    )
    told = [change["kind"] for change in changes if change["appointment"]["id"] == id]
    assert told == ["booked", "moved", "arrived", "completed"]
    either.command(f"appointment receipt {id} {id}.receipt --broker b1")
    assert f'b1 held door "1" at "ORD-17" from {day}T09:00:00-06:00' in either.command(
        f"verify {id}.receipt --genesis genesis"
    )


def test_a_laptop_joins_by_the_open_invitation_and_reads_old_loads(old, stage):
    laptop = old.folder / f"laptop-{stage}"
    with running("join", "--dir", laptop, "--name", stage, HARBORLINE_CODE=old.made["invitation"]) as joining:

        def loads():
            assert joining.poll() is None
            words = [PROGRAM, "appointment", "list", DAY, "--dir", laptop]
            return subprocess.run(words, capture_output=True, text=True, env=ENVIRONMENT, check=False).stdout

        eventually("the laptop reads a load", lambda: "moved-row-1" in loads())


def test_a_backup_restores_its_peer(old):
    folder = old.folder / "p1"
    key = next(line for line in old.command("peers --broker b1").splitlines() if "p1" in line).split()[-1]
    (old.folder / "b1.root").touch(mode=0o600)
    (old.folder / "b1.root").write_text((old.folder / "roots").read_text().splitlines()[1])
    old.command("stop --dir p1")
    shutil.rmtree(folder)
    old.command(f"backup restore p1.backup --root b1.root --key {key} --dir p1")
    move_gateway(folder, len(old.peers))
    old.restarted.enter_context(running("peer", "--dir", folder))
    eventually("the peer serves", lambda: old.status(1).get("serving") and not old.status(1)["mending"])
    check_tokens(old)
    old.check_reads(peers=[1])


def without(value, fields):
    if isinstance(value, dict):
        return {field: without(inner, fields) for field, inner in value.items() if field not in fields}
    return [without(item, fields) for item in value] if isinstance(value, list) else value


def test_the_export_imports_with_its_appointments_and_request_keys(unpacked, tmp_path):
    made = json.loads((unpacked / "made.json").read_text())
    # An export has no histories, and the new log has heights and versions of its own. The import gives b3 a new root key.
    kept = re.compile(r"GET /v1/(appointments\?|facilities/[^/]+$|trailers|keys|folders/held)")
    reads = [read for read in made["reads"] if kept.match(read["request"]) and "b3" not in read["request"]]
    reads = [
        read | {"peer": read["peer"] % 3}
        for read in reads
        if read["peer"] != 3 or "appointments" not in read["request"]
    ]
    reads = without(reads, {"height", "block_time", "federation", "version", "written_at"})
    reads = [read for read in reads if read["answer"].get("value", "") is not None]
    repeats = [repeat for repeat in made["repeats"] if repeat["peer"] != 3]
    with started(
        tmp_path / "new", made, "--shards", "4", "--import", unpacked / "rows.snapshot", *made["import_flags"]
    ) as new:
        new.check(reads)
        for now, then in zip(each_of(new.again, repeats), repeats, strict=True):
            if any(ids(then["answer"])):
                assert ids(now["answer"]) == ids(then["answer"]), (then["key"], now)
        new.check(reads)
