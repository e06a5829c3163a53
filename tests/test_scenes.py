"""The scenes that do not rest on the machine's speed. `outside/run slow-links` plays the others."""

import pytest
from conftest import KnownIssue
from scene import play


@pytest.mark.xfail(strict=False, raises=KnownIssue)
def test_a_small_write_of_held_keys_is_not_refused_as_too_large():
    play("core/held_keys_too_large.py", rests_on_timing=True)


def test_the_small_promises_of_commands_and_routes_are_kept():
    play("rest/small_ones.py", rests_on_timing=True)


def test_python_connects_through_a_folder_that_has_no_data():
    play("record/small_ones.py")


def test_one_request_key_saves_one_request_of_whatever_kind():
    play("clients/one_key_three_requests.py")
