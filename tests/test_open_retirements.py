"""An open bug of retiring peers, which rests on a race."""

import pytest
from conftest import KnownIssue
from scene import play


@pytest.mark.xfail(strict=False, raises=KnownIssue)
def test_two_retirements_at_once_do_not_stop_the_log():
    play("offices/two_retirements.py")
