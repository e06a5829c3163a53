"""scripts/fleet, with loopback addresses for machines."""

import json
import os
import random
import signal
import subprocess
import sys
import time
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


@pytest.mark.skipif(sys.platform != "linux", reason="it reads /proc, and needs several loopback addresses")
def test_a_run_with_races_and_a_newcomer_is_checked_whole_though_a_machine_dies_and_comes_back(tmp_path: Path) -> None:
    """The last of four machines has one of six voters, and half of the gateways of the second machine's brokers."""
    network, environment = f"127.3.{random.randrange(256)}", ENVIRONMENT | {"HARBORLINE": str(PROGRAM)}
    flags = [
        "--hosts", ",".join(f"{network}.{host}" for host in range(1, 5)), "--peers", "12", "--brokers", "6", "--lead", "2",
        "--dev-flags=--voters 6 --shards 8 --keepers 4", "--no-load", "3", "--race-every", "30", "--newcomers-at", "2",
        "--facilities", "20", "20:30:appointments",
    ]

    def start(place: int, *more: str) -> subprocess.Popen:
        words = [*FLEET, "run", "--place", str(place), "--dir", tmp_path / str(place), "--second-disk", tmp_path / f"disk-{place}"]
        return subprocess.Popen([*words, *flags, *more], env=environment, stdout=subprocess.PIPE, text=True)

    machines = [start(place) for place in range(4)]
    try:
        starts = next(line for line in machines[0].stdout if line.startswith("the load starts at"))
        time.sleep(max(int(starts.split()[4].strip(",")) + 4 - time.time(), 0))
        pids = [peer["pid"] for peer in json.loads((tmp_path / "3/federation/peers.json").read_text())]
        for pid in [machines[3].pid, int((tmp_path / "3/dev.pid").read_text()), *pids]:
            os.kill(pid, signal.SIGKILL)
        time.sleep(4)
        subprocess.run([*FLEET, "restart", tmp_path / "3"], env=environment, check=True)
        print(machines[0].communicate()[0])
        assert [machine.wait() for machine in machines[:3]] == [0, 0, 0]
        result = json.loads((tmp_path / "0/run-1.json").read_text())
        machines += (again := [start(place, "--again", "1", "--first", "1", "--grace", "5") for place in range(3)])
        print(again[1].communicate()[0])
        assert [machine.wait() for machine in again] == [0, 0, 0]
    finally:
        for machine in machines:
            machine.kill()
        for place in "0123":
            subprocess.run([*FLEET, "stop", tmp_path / place])

    (phase,), traced = result["phases"], sum(len(trace.read_text().splitlines()) for trace in tmp_path.glob("*/run-1/trace"))
    assert result["check"]["ok"] and result["check"]["ops"] == traced and len(result["check"]["troubles"]) == 1
    assert set(phase["results"]) == {"booked", "taken"} and phase["gateways_lost"] >= 3
    assert [window["p99_ms"] > 0 for window in phase["windows"]] == [True] * 3
    assert (phase["races"]["at_s"], phase["races"]["entries"], phase["races"]["wins"]) == ([15], 500, 240)
    (outage,) = result["outages"]
    assert outage["host"] == f"{network}.4" and 3 <= outage["down_at"] < (outage["back_at"] or 30)
    assert result["newcomers"][0]["served_after_s"] > 0
    assert json.loads((tmp_path / "1/run-1.json").read_text())["check"]["committed"] == result["check"]["committed"]
