"""Real peers on slow uplinks."""

from scene import play


def test_a_large_write_holds_up_no_booking_on_office_uplinks():
    play("core/large_write_stalls_log.py", rests_on_timing=True)


def test_snapshots_hold_up_no_round_on_office_uplinks():
    play("core/snapshots_starve_rounds.py", rests_on_timing=True)


def test_a_wiped_keeper_fills_its_shards_on_office_uplinks():
    play("core/slow_links_keeper_never_fills.py", rests_on_timing=True)
