"""Open bugs of health, `status` and `doctor`. A test that is not strict rests on timing, or on a draw."""

import pytest
from conftest import KnownIssue
from scene import play


@pytest.mark.xfail(strict=True, raises=KnownIssue)
def test_health_fails_while_an_unreadable_header_file_fails_every_request():
    play("health/unreadable_header_file.py")


@pytest.mark.xfail(strict=True, raises=KnownIssue)
def test_doctor_and_a_metric_tell_that_no_more_offices_can_be_spared():
    play("health/dead_office.py")


@pytest.mark.xfail(strict=False, raises=KnownIssue)
def test_a_check_warns_while_a_replaced_peers_seats_are_empty():
    play("health/replaced_peers_seats_are_empty.py")


@pytest.mark.xfail(strict=True, raises=KnownIssue)
def test_health_warns_of_an_intermediate_certificate_that_ends_in_two_days():
    play("health/chain_that_expires.py")
