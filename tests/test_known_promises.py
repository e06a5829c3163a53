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


@pytest.mark.xfail(strict=True, raises=KnownIssue)
def test_the_command_line_takes_a_request_key_with_an_accent():
    play("clients/accented_request_key.py")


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
def test_a_restore_keeps_a_namespaces_steward():
    play("operator/restore_loses_steward.py", rests_on_timing=True)


@pytest.mark.xfail(strict=False, raises=KnownIssue)
def test_python_connects_from_any_folder_and_with_no_data():
    play("record/small_ones.py", rests_on_timing=True)
