"""An open bug of dead keepers. It does not show if the shard happens to draw a keeper meanwhile."""

import pytest
from conftest import KnownIssue
from scene import play


@pytest.mark.xfail(strict=False, raises=KnownIssue)
def test_a_dead_shard_gets_keepers_though_it_is_only_written():
    play("keepers/only_writers.py")
