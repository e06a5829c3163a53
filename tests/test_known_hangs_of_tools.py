"""Known hangs of gateways, clients and recoveries. docs/known-issues.md describes each."""

import pytest
from conftest import KnownIssue
from scene import play


@pytest.mark.xfail(strict=False, raises=KnownIssue)
def test_a_long_sheet_under_daily_limits_is_booked_in_the_end():
    play("record/import_never_books_busy_facility.py", rests_on_timing=True)


@pytest.mark.xfail(strict=False, raises=KnownIssue)
def test_a_reader_that_root_runs_leaves_the_gateway_working():
    play("clients/root_program_stops_gateway.py", rests_on_timing=True)


@pytest.mark.xfail(strict=False, raises=KnownIssue)
def test_a_new_peer_of_a_closed_log_can_open_its_brokers_loads():
    play("members/closed_log_gives_no_keys.py", rests_on_timing=True)


@pytest.mark.xfail(strict=False, raises=KnownIssue)
def test_a_renewed_certificate_is_taken_up_whenever_a_call_comes():
    play("members/renewed_certificate_is_ignored.py", rests_on_timing=True)
