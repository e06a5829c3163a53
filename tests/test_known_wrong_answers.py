"""Known wrong answers. docs/known-issues.md describes each."""

import pytest
from conftest import KnownIssue
from scene import play


@pytest.mark.xfail(strict=True, raises=KnownIssue)
def test_a_new_slot_length_strands_no_appointment_within_opening_hours():
    play("freight/slot_change_strands.py")


@pytest.mark.xfail(strict=True, raises=KnownIssue)
def test_a_kiosk_that_cannot_open_loads_denies_no_booked_load():
    play("members/kiosk_search_denies_a_load.py")


@pytest.mark.xfail(strict=True, raises=KnownIssue)
def test_only_what_can_be_booked_is_free_and_only_what_is_held_is_taken():
    play("user/free_or_taken.py")


@pytest.mark.xfail(strict=True, raises=KnownIssue)
def test_no_request_or_hold_is_called_booked():
    play("user/called_booked.py")


@pytest.mark.xfail(strict=True, raises=KnownIssue)
def test_an_addition_to_a_negative_number_is_refused():
    play("core/add_to_a_negative_number.py")


@pytest.mark.xfail(strict=False, raises=KnownIssue)
def test_an_honest_move_at_the_horizon_breaks_no_rule():
    play("freight/honest_move_breaks.py", rests_on_timing=True)


@pytest.mark.xfail(strict=True, raises=KnownIssue)
def test_no_flag_or_field_is_ignored_in_silence():
    play("user/small_wrong_answers.py")


@pytest.mark.xfail(strict=True, raises=KnownIssue)
def test_one_request_key_saves_one_request_of_whatever_kind():
    play("clients/one_key_three_requests.py")
