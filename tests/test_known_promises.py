"""Known security holes, and other broken promises. docs/known-issues.md describes each."""

import pytest
from conftest import KnownIssue
from scene import play


@pytest.mark.xfail(strict=True, raises=KnownIssue)
def test_a_backup_that_a_stranger_made_is_not_restored():
    play("operator/anyones_backup_is_restored.py")


@pytest.mark.xfail(strict=True, raises=KnownIssue)
def test_input_with_one_meaning_is_taken():
    play("user/refused_input.py")


@pytest.mark.xfail(strict=False, raises=KnownIssue)
def test_a_gateway_keeps_to_its_peers_upload_limit():
    play("rest/gateway_ignores_upload_limit.py", rests_on_timing=True)


@pytest.mark.xfail(strict=False, raises=KnownIssue)
def test_a_small_write_of_held_keys_is_not_refused_as_too_large():
    play("core/held_keys_too_large.py", rests_on_timing=True)


@pytest.mark.xfail(strict=False, raises=KnownIssue)
def test_a_snapshot_keeps_to_the_archives_limit():
    play("core/snapshot_ignores_archive_limit.py", rests_on_timing=True)


@pytest.mark.xfail(strict=False, raises=KnownIssue)
def test_the_small_promises_of_commands_and_routes_are_kept():
    play("rest/small_ones.py", rests_on_timing=True)


@pytest.mark.xfail(strict=False, raises=KnownIssue)
def test_the_small_promises_of_clients_are_kept():
    play("record/small_ones.py", rests_on_timing=True)
