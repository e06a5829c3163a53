"""Open bugs by which a request reads what it does not need. The second rests on timing."""

import pytest
from conftest import KnownIssue
from scene import play


@pytest.mark.xfail(strict=True, raises=KnownIssue)
def test_a_weekly_series_costs_a_later_stop_nothing():
    play("costs/weekly_series.py")


@pytest.mark.xfail(strict=False, raises=KnownIssue)
def test_a_new_feed_does_not_read_every_upcoming_appointment():
    play("costs/new_feeds.py")
