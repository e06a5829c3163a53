"""All that release 0.3.0 stored or gave out means the same to this program. scripts/make-v4-fixture recorded it."""

import hashlib
import json

from released import *

VERSION, WEBHOOK_PORT = 4, 9800


def test_no_row_of_an_oddly_marked_batch_is_decided_again(old):
    """The door of each batch's second row has been given up, and that of its third has come free."""
    firsts = [old.made["first"][key] for key in old.made["odd_batches"]]
    assert len(firsts) == 6
    for first in firsts:
        rows = old.again(first)["answer"]["rows"]
        assert [row["result"] for row in rows[:3]] == ["already", "failed", "taken"], first["key"]
        assert rows[0]["appointment"]["id"] == first["answer"]["rows"][0]["appointment"]["id"]
    old.check_reads(peers=[1])


def test_an_oddly_marked_batch_books_nothing_with_other_columns(old):
    """That release did not record which columns it shared, so the repeat is refused unless its markers are found."""
    for first in (old.made["first"][key] for key in old.made["odd_batches"]):
        body = json.loads(first["body"]) | {"share": ["Rate"], "private": [], "second_door": True}
        if "appointments" in body:
            body = {"appointments": [row | {"private": {"rate": 1}} for row in body["appointments"]]}
        answer = old.again(first | {"body": json.dumps(body)})["answer"]
        ended = [row["result"] for row in answer.get("rows", [])[:3]]
        assert answer.get("kind") == "key_reused" or ended == ["already", "failed", "taken"], (first["key"], answer)
    old.check_reads(peers=[1])


def test_the_fixture_has_packed_epochs(unpacked):
    """`audit` replays them. These bytes start a packed page."""
    epochs = [file for file in unpacked.glob("p0/data/archive-*") if not file.suffix]
    assert len(epochs) >= 3 and all(b"\xff\xff\x01" in file.read_bytes() for file in epochs)


def test_a_backup_with_every_file_restores(old, tmp_path):
    backup = old.made["full_backup"]
    old.command(f"backup restore full.backup --root b2.root --key {backup['key']} --dir {tmp_path / 'laptop'}")
    restored = {file.name: hashlib.sha256(file.read_bytes()).hexdigest() for file in (tmp_path / "laptop").iterdir()}
    assert {name: restored.get(name) for name in backup["files"]} == backup["files"]
