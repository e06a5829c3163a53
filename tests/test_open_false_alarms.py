"""Open bugs by which a sound peer says that it is not. Both rest on timing."""

import pytest
from conftest import KnownIssue
from scene import play


@pytest.mark.xfail(strict=False, raises=KnownIssue)
def test_a_healthy_peer_outside_the_pool_says_that_it_is_serving():
    play("health/not_serving.py")


@pytest.mark.xfail(strict=False, raises=KnownIssue)
def test_health_holds_after_a_shards_keepers_have_moved():
    play("health/keepers_have_moved.py")
