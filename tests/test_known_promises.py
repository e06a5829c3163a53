"""Known security holes, and other broken promises. docs/known-issues.md describes each."""

import pytest
from conftest import KnownIssue
from scene import play


def test_a_gateway_keeps_to_its_peers_upload_limit():
    play("rest/gateway_ignores_upload_limit.py", rests_on_timing=True)


@pytest.mark.xfail(strict=False, raises=KnownIssue)
def test_a_small_write_of_held_keys_is_not_refused_as_too_large():
    play("core/held_keys_too_large.py", rests_on_timing=True)


@pytest.mark.xfail(strict=False, raises=KnownIssue)
def test_the_small_promises_of_commands_and_routes_are_kept():
    play("rest/small_ones.py", rests_on_timing=True)


def test_python_connects_through_a_folder_that_has_no_data():
    play("record/small_ones.py")
