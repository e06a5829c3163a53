"""Known hangs of reads and writes. docs/known-issues.md describes each."""

import pytest
from conftest import KnownIssue
from scene import play


def test_steady_bookings_do_not_keep_an_owner_from_closing_a_door():
    play("stress/edit_starves.py", rests_on_timing=True)


def test_a_near_gateway_does_not_shut_a_far_one_out_of_a_counter():
    play("stress/counter_starves.py", rests_on_timing=True)
