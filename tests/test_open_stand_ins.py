"""An open bug of dead keepers. It does not show if the shard happens to draw a keeper meanwhile."""

import pytest
from conftest import KnownIssue
from scene import play


@pytest.mark.xfail(strict=False, raises=KnownIssue)
def test_dead_shards_get_live_stand_ins_though_most_peers_are_dead():
    play("keepers/dead_stand_ins.py")
