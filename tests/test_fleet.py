"""scripts/fleet, with loopback addresses for machines."""

import json
import random
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import ENVIRONMENT, PROGRAM

FLEET = [sys.executable, Path(__file__).parents[1] / "scripts/fleet"]


@pytest.mark.skipif(sys.platform != "linux", reason="it reads /proc, and needs several loopback addresses")
def test_two_machines_sum_up_and_check_each_phase_and_then_another_on_the_same_federation(tmp_path):
    network = f"127.2.{random.randrange(256)}"

    def run(number, *phases):
        flags = ["--hosts", f"{network}.1,{network}.2", "--peers", "4", "--brokers", "40", "--lead", "2", *phases]
        command = lambda place: [*FLEET, "run", "--place", place, "--dir", tmp_path / place, *flags]
        machines = [subprocess.Popen(command(place), env=ENVIRONMENT | {"HARBORLINE": str(PROGRAM)}) for place in "01"]
        assert [machine.wait() for machine in machines] == [0, 0]
        return json.loads((tmp_path / f"0/run-{number}.json").read_text())

    try:
        first, second = run(1, "50:3", "50:2:race:period-ms=2000"), run(2, "50:2")
        third = run(3, "--facilities", "20", "20:2:appointments", "40:2:appointments")
        fourth = run(4, "--no-load", "1", "20:2:appointments")
    finally:
        for place in "01":
            subprocess.run([*FLEET, "stop", tmp_path / place])

    steady, race = first["phases"]
    traced = sum(len(trace.read_text().splitlines()) for trace in tmp_path.glob("*/run-1/trace"))
    assert first["check"]["ok"] and first["check"]["ops"] == traced
    assert sum(count for phase in first["phases"] for count in phase["results"].values()) == traced
    assert 0 < steady["stages_ms"]["verified read"][0] < steady["p50_ms"] <= steady["p99_ms"] < 60_000
    assert steady["bytes_per_s_by_purpose"]["votes"] > 0 and steady["cores"]["members"] > 0
    assert (race["races"]["entries"], race["races"]["wins"]) == (40, 32)
    assert second["check"]["ok"] and second["blocks"][0]["height"] >= first["blocks"][-1]["height"]

    assert list(first["steps"]) == ["founding", "load", "check"]
    assert third["check"]["ok"] and list(third["steps"]) == ["founding", "set-up", "load", "read-back", "check"]
    assert sum(each["work"] for each in third["steps"]["set-up"]["last"].values()) == 20
    assert sum(phase["trace"]["writes"] for phase in third["phases"]) > 0
    assert any(phase["trace"]["typical_ms"].get("commit") and phase["trace"]["batcher_ms"] for phase in third["phases"])
    assert fourth["check"]["ok"] and list(fourth["steps"]["load"]["last"]) == [f"{network}.1"]
    assert steady["peers_by_role"]["members"]["spreads"]["sent_mbit_per_s"][0] > 0
    assert steady["machines_by_role"]["members and load"]["count"] == 2 and steady["worst_seconds"]
