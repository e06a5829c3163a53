"""Ranges, conditional writes and adds on real peers: over HTTP, by the command line, and in Python."""

import json
import pickle
import subprocess
from concurrent.futures import ThreadPoolExecutor
from urllib.error import HTTPError

import harborline
import pytest
from conftest import Federation, running


@pytest.fixture(scope="module")
def ann(federation):
    return harborline.connect(federation.folder / "p0")


def at_once(call, count):
    with ThreadPoolExecutor(count) as threads:
        return list(threads.map(call, range(count)))


def exit_code(federation, *words):
    try:
        federation.run(*words)
    except subprocess.CalledProcessError as ended:
        return ended.returncode
    return 0


def test_each_interface_lists_and_watches_the_same_range(federation, ann, dock):
    folder, names = f"dock/{dock}/", [f"{n:04}" for n in range(5000)]
    for first in range(0, 5000, 1000):
        ann.write({folder + name: "x" for name in names[first : first + 1000]})
    height = ann.write({folder + "é &+%1": "x", folder + "0102": None}).height
    for bounds, wanted in [
        ({"prefix": "010", "end": "0104"}, ["0100", "0101", "0103"]),
        ({"start": "0200", "end": "4900"}, names[200:4900]),
        ({"prefix": "é &+%"}, ["é &+%1"]),
        ({"start": "2", "end": "1"}, []),
    ]:
        flags = [f"--{name}={bound}" for name, bound in bounds.items()]
        rows = json.loads(federation.run("list", folder, "--json", "--broker", "b1", *flags))["rows"]
        assert [row["key"] for row in rows] == [folder + name for name in wanted]
        assert [(row.key, row.version) for row in ann.list(folder, **bounds)] == [(row["key"], row["version"]) for row in rows]

    ann.write({folder + "0200": "outside"})
    ann.write({folder + "0100": None, folder + "0110": "outside"})
    assert [(row.key, row.value) for row in ann.watch(folder, prefix="010", after=height).next(60)] == [(folder + "0100", None)]
    with running("watch", folder, "--prefix", "010", "--from", str(height), "--json", "--dir", federation.folder) as watch:
        assert [row["key"] for row in json.loads(watch.stdout.readline())["rows"]] == [folder + "0100"]


def test_one_writer_wins_each_version_whatever_its_interface(federation, ann, dock):
    key = f"dock/{dock}/k"

    def write(nth):
        text, name = f"{version} {nth}", f"{version} {nth}" if nth % 2 else None
        if nth % 3 == 0:
            body, headers = {"if": {key: version}, "writes": {key: text}}, {"Idempotency-Key": name} if name else {}
            answer = federation.ask(f"b{nth % 4}", "POST /v1/transactions", body, headers)
            ending = (answer["result"], answer["outcome"], answer.get("unmet"))
            return {("done", "committed", None): text, ("skipped", "conflict", key): None}[ending]
        if nth % 3 == 1:
            once = ["--request-key", name] if name else []
            return {0: text, 3: None}[exit_code(federation, "put", key, text, "--if-version", version, *once)]
        try:
            return ann.write({key: text}, only_if={key: version}, request_key=name) and text
        except harborline.Changed as changed:
            assert pickle.loads(pickle.dumps(changed)).key == key

    for _ in range(3):
        _, version = ann.get_versioned(key)
        endings = at_once(write, 12)
        assert list(filter(None, endings)) == [ann.get(key).text]
        assert at_once(write, 12) == [text if nth % 2 else None for nth, text in enumerate(endings)]


def test_a_deleted_key_is_absent_but_not_at_its_first_version(federation, ann, dock):
    key = f"held/{dock}/k"
    never_written = federation.ask("b1", f"GET /v1/keys/{key}")["version"]
    first = ann.write({key: "x"}, only_if={key: None}, request_key=dock)
    assert exit_code(federation, "put", key, "y", "--if-absent") == 3
    version = ann.get(key).version
    assert exit_code(federation, "delete", key, "--if-version", version, "--broker", "b1") == 5
    assert exit_code(federation, "delete", key, "--if-version", version) == 0
    again = json.loads(federation.run("put", key, "x", "--if-absent", "--request-key", dock, "--json"))
    assert (again["repeat"], again["height"], ann.get(key)) == (True, first.height, None)
    assert exit_code(federation, "put", key, "y", "--if-version", never_written) == 3
    assert exit_code(federation, "put", key, "y", "--if-absent") == 0


def test_each_add_counts_once_whatever_its_interface(federation, ann, dock):
    key = f"dock/{dock}/n"

    def add(nth):
        name = f"{dock} {nth // 3}"
        if nth % 3 == 0:
            return ann.add(key, request_key=name).value
        broker, headers = ("b0", {"Idempotency-Key": name}) if nth % 3 == 1 else ("b1", {})
        return federation.ask(broker, "POST /v1/additions", {"add": {key: 1}}, headers)["counts"][key]

    counts = at_once(add, 300)
    assert counts[0::3] == counts[1::3] and sorted(counts[1::3] + counts[2::3]) == list(range(1, 201))
    assert f"to {counts[0]} by an earlier request" in federation.run("add", key, "--request-key", f"{dock} 0")
    assert exit_code(federation, "add", key, "-201") == 3
    with pytest.raises(harborline.Refused):
        ann.add_all({key + "2": 201, key: -201})
    assert ann.add_all({key + "2": 200, key: -200}).value == {key: 0, key + "2": 200}


def test_after_a_restore_no_old_version_is_met_and_no_add_counts_again(federation, ann, dock, tmp_path):
    count, deleted = f"dock/{dock}/count", f"dock/{dock}/deleted"
    versions = {deleted: ann.get_versioned(deleted)[1]}
    ann.write({deleted: "x"})
    ann.write({deleted: None})
    ann.add(count, request_key=dock)
    versions[count] = ann.get(count).version
    federation.run("export", tmp_path / "snapshot")
    with running("dev", "--dir", tmp_path / "next", "--import", tmp_path / "snapshot", "--accept-loss", "unclosed") as dev:
        assert any(line.startswith("ready") for line in dev.stdout)
        restored = Federation(tmp_path / "next")
        # An export has no tombstones, so the deleted key looks as it did before it was first written.
        assert [exit_code(restored, "put", key, "9", "--if-version", version) for key, version in versions.items()] == [3, 3]
        assert exit_code(restored, "add", count, "--request-key", dock) == 4
        row = restored.ask("b0", f"GET /v1/keys/{count}")
        assert (row["value"], exit_code(restored, "put", count, "9", "--if-version", row["version"])) == ("1", 0)


@pytest.mark.parametrize(
    ("status", "call", "body", "words"),
    [
        (400, "GET /v1/folders/dock/d/?prefix=dock/d/a", None, "leave the folder out"),
        (400, "GET /v1/folders/dock/d/?end=", None, "end is empty"),
        (409, "GET /v1/watch/dock/d/a?prefix=a", None, "needs a folder"),
        (400, "POST /v1/transactions", {"if": {"dock/d/a": ""}, "writes": {"dock/d/a": "x"}}, "32 hexadecimal"),
        (400, "POST /v1/transactions", {"if": {"dock/d/a": None}}, "nothing to write"),
        (400, "POST /v1/transactions", {"if": {"dock/d/a": None}, "read_height": 1}, "only one kind"),
        (400, "POST /v1/transactions", {"if": {}, "writes": {"dock/d/a": "x"}}, "names no key"),
        (400, "POST /v1/additions", {"add": {}}, "at least one counter"),
        (400, "POST /v1/additions", {"add": {"dock/d/a": 1.5}}, "not a whole number"),
        (400, "POST /v1/additions", {"add": {"dock/d/a": 2**63}}, "not a whole number"),
        (400, "POST /v1/additions", {"add": {"@b0/.requests/00/a": 1}}, "request keys are kept"),
        (409, "POST /v1/additions", {"add": {"dock/d/text": 1}}, "does not hold a whole number"),
    ],
)
def test_bad_input_is_refused_with_its_cause(federation, ann, status, call, body, words):
    ann.write({"dock/d/text": "many"})
    with pytest.raises(HTTPError) as refused:
        federation.ask("b0", call, body)
    error = json.load(refused.value)["error"]
    assert refused.value.code == status and words in error, error
