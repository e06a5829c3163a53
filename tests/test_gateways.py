"""scripts/gateways and scripts/appointments, at a small size. The tests judge what is counted, and not how fast."""

import json
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import ENVIRONMENT, PROGRAM

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="the scripts read /proc")


def run(script, *words):
    command = [sys.executable, Path(__file__).parents[1] / "scripts" / script, "--driver", PROGRAM, *words]
    return subprocess.run(command, env=ENVIRONMENT, capture_output=True, text=True, check=False)


def lines_of(script, *words):
    ran = run(script, *words)
    assert ran.returncode == 0, ran.stderr
    return [json.loads(line) for line in ran.stdout.splitlines()]


def test_every_mode_is_measured_and_checked_among_sites_and_peers_that_do_not_vote():
    modes = ["cold", "steady:10", "overload:10", "stall:10", "flood:10:30", "share"]
    flags = ["--peers=6", "--dev-flags=--voters 4 --site-delays", "--seconds=3", "--warm-up=1", "--usual-seconds=2"]
    lines = lines_of("gateways", *modes, *flags, "--seed=1")
    assert [verdict["ok"] for verdict in lines[1::2]] == [True] * len(modes)
    cold, steady, overload, stall, flood, share = lines[::2]

    assert sum(cold["cold"]["results"].values()) == sum(cold["warm"]["results"].values()) == 5
    assert {role: each["peers"] for role, each in steady["roles"].items()} == {"members": 4, "keepers": 2}
    assert steady["each_appointment"]["client_sent_bytes"] > 0 and steady["each_block"]["messages"]["votes"] > 0
    assert steady["trace"]["typical_ms"]["commit"] > 0 and flood["during"]["trace"]["batcher_ms"]["sealed"]["mean"] > 0
    assert sum(overload["results"].values()) > 4 * sum(overload["before"]["results"].values()) > 0
    assert stall["each_second_during"]["blocks_per_s"] < stall["each_second_before"]["blocks_per_s"]
    assert stall["after"]["results"]["booked"] > 0
    assert flood["flooder"]["results"]["booked"] > flood["during"]["results"]["booked"] > 0
    assert share["gateways_per_member"] == 1.5 and share["member_links_max"] > 3


def test_a_rate_of_appointments_is_measured_and_checked():
    [rung] = lines_of("appointments", "10", "--seconds=2", "--seed=1", "--extras")
    assert rung["ok"] and rung["results"]["booked"] > 0 and rung["each"]["sent_bytes"] > 0
    assert rung["trace"]["writes"] >= rung["results"]["booked"] and "log" in rung["trace"]["gate_closings"]["writes"]


@pytest.mark.parametrize(
    ("modes", "words"),
    [("flood:10", "flood:RATE:FLOOD_RATE"), ("steady:0", "above 0"), ("rush", "none of"), ("share cold", "first")],
)
def test_a_bad_mode_is_named(modes, words):
    ran = run("gateways", *modes.split())
    assert ran.returncode == 2 and words in ran.stderr


def test_each_kind_of_search_is_timed_and_checked():
    [figures] = lines_of("searches", "5000", "--seed=1")
    assert figures["ok"] and {each["found"] for each in figures["load"] + figures["page"]} == {1, 200}
