"""Open bugs of reads. The first rests on where the keepers are drawn."""

import pytest
from conftest import KnownIssue
from scene import play


@pytest.mark.xfail(strict=False, raises=KnownIssue)
def test_a_read_at_a_named_height_needs_no_voter_in_reach():
    play("keepers/named_height.py")


@pytest.mark.xfail(strict=True, raises=KnownIssue)
def test_a_later_page_of_a_range_fetches_only_its_range():
    play("costs/later_page.py")
