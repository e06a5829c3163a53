"""Known wrong answers. docs/known-issues.md describes each."""

import pytest
from conftest import KnownIssue
from scene import play


@pytest.mark.xfail(strict=True, raises=KnownIssue)
def test_one_request_key_saves_one_request_of_whatever_kind():
    play("clients/one_key_three_requests.py")
