"""The arithmetic of scripts/fleetlib, on made-up counters."""

import collections
import http.server
import json
import math
import os
import sys
import threading
from pathlib import Path

import pytest
from conftest import PROGRAM

if sys.platform != "linux":
    pytest.skip("the scripts read /proc", allow_module_level=True)
sys.path.insert(0, str(Path(__file__).parents[1] / "scripts"))

import fleetlib
from fleetlib import machine, meter, phases, stages, tails

BOUNDS = {"0.1": 0.1, "0.2": 0.2, "0.4": 0.4, "1": 1, "10": 10, "+Inf": math.inf}


def counters(*writes):
    """What a gateway would count. Each write is its seconds by stage."""
    counts = collections.Counter()
    for write in writes:
        times = dict.fromkeys(stages.WRITE_STAGES, 0) | write
        whole = next(name for name, bound in BOUNDS.items() if sum(times.values()) <= bound)
        counts.update({f'write_blame_seconds_total{{stage="{stage}",whole="{whole}"}}': took for stage, took in write.items()})
        for stage, took in (times | {"whole": sum(times.values())}).items():
            counts.update({f'write_stage_seconds_bucket{{stage="{stage}",le="{name}"}}': took <= bound for name, bound in BOUNDS.items()})
            counts.update({f'write_stage_seconds_sum{{stage="{stage}"}}': took, f'write_stage_seconds_count{{stage="{stage}"}}': 1})
    return counts


def test_the_slowest_writes_are_blamed_on_another_stage_than_the_typical():
    usual, slow = {"reads": 0.05, "commit": 0.3}, {"admission": 4, "reads": 0.05, "commit": 0.15}
    trace = stages.figures(counters(*[usual] * 198, slow, slow))
    assert trace["writes"] == 200
    assert trace["typical_ms"] == {"admission": 0, "freshness": 0, "reads": 50, "commit": 300, "retries": 0, "whole": 350}
    assert trace["slowest_ms"] == {"admission": 4000, "freshness": 0, "reads": 50, "commit": 150, "retries": 0, "whole": 4200}
    assert trace["write_ms"]["admission"]["mean"] == 40
    assert trace["write_ms"]["commit"] == {"mean": 298, "p50": 299, "p90": 380, "p99": 398}


def test_a_bucket_counts_in_part_when_only_some_of_its_writes_are_among_the_slowest():
    trace = stages.figures(counters(*[{"commit": 0.3}] * 199, {"reads": 5}))
    assert (trace["slowest_ms"]["commit"], trace["slowest_ms"]["reads"]) == (150, 2500)


def test_refused_calls_are_counted():
    assert stages.figures(counters({"admission": 0.9}, {"admission": 0.9}, {"commit": 0.3}))["unsubmitted"] == 2


def test_a_time_beyond_the_last_bound_gives_that_bound_and_its_true_mean():
    assert stages.figures(counters({"commit": 30}))["write_ms"]["commit"] == {"mean": 30_000, "p50": 10_000, "p90": 10_000, "p99": 10_000}


def test_rates_become_counts_and_closings_are_named_by_gate_and_signal():
    rates = {'gate_closings_total{gate="writes",signal="reads"}': 0.5, 'gate_closings_total{gate="writes",signal="log"}': 0}
    trace = stages.figures(rates, 10)
    assert trace["gate_closings"] == {"writes": {"reads": 5, "log": 0}}
    assert list(stages.lines(trace)) == ["gates     closings: writes by reads 5. 0 writes ended before they were submitted"]


def test_a_release_without_the_metrics_has_no_trace():
    trace = stages.figures({"sent_bytes_total": 7, "duty_seconds_total": 1})
    assert trace is None and not list(stages.lines(trace))


def record(ended, work=100, stolen=0):
    """A machine that computes for 30% of the time, and sends a megabyte a second."""
    rates = {"at": 1, "user": 20, "system": 10, "stolen": stolen, "disk": 0, "idle": 70 - stolen, "sent": 1e6}
    rates |= {"written": 0, "core_wait": 0, "disk_wait": 0}
    readings = [{name: rate * second for name, rate in rates.items()} for second in range(100)]
    return {"readings": readings, "speed": 500, "steps": {"read-back": {"began": 10, "ended": ended, "work": work}}}


def test_the_last_machine_is_named_with_its_work_and_its_stolen_time():
    records = {f"m{number}": record(20 + number) for number in range(9)} | {"late": record(70, work=300, stolen=40)}
    steps = tails.of_steps(records)
    [step] = steps.values()
    assert step["finished_s"] == [14, 18, 60]
    assert step["until_90"]["idle"] == [0.7, 0.7, 0.3] and step["until_90"]["sent_mbit_per_s"] == [8, 8, 8]
    assert (step["usual"]["work"], step["usual"]["stolen"]) == (100, 0)
    assert "late: from 0 to 60 s, 300 requests, speed 500, user 20%, system 10%, stolen 40%" in list(tails.step_lines(steps))[3]


def test_the_worst_seconds_lie_apart_and_name_the_machine_and_the_gap_in_the_log():
    p99s = [500] * 20
    p99s[3], p99s[4], p99s[15] = 3000, 2900, 900
    timeline = [{"second": 13, "bookings_ms": [[400, 90], [3000, 4]]}]
    tallies = {"calm": {"timeline": [], "machine": record(0)}, "robbed": {"timeline": timeline, "machine": record(0, stolen=60)}}
    blocks = [{"height": height, "time": ms, "seen": ms} for height, ms in enumerate([12_800, 13_000, 15_500])]
    first, second, _ = tails.worst_seconds(p99s, range(10, 30), 0, tallies, blocks)
    assert (first["second"], second["second"]) == (3, 15)
    assert (first["most_slow"], first["busiest"][0], first["block_gap_ms"]) == (["robbed", 4], "robbed", 2500)
    assert second["block_gap_ms"] is None


def test_this_machines_states_add_up():
    first = last = machine.read()
    while all(last[state] == first[state] for state in machine.STATES):
        last = machine.read()
    assert sum(machine.between(first, last)[state] for state in machine.STATES) == pytest.approx(1)


def test_phases_at_the_same_facilities_each_have_their_own_rate(tmp_path, monkeypatch):
    monkeypatch.setattr(fleetlib, "HARBORLINE", str(PROGRAM))
    steps = [phases.parse(f"{rate}:2:appointments") for rate in (500, 0, 2000)]
    counts = phases.write_traces(tmp_path, phases.trace(steps, 4, "0/1", 1, facilities=400), int)
    made, asked = ([json.loads(line) for line in (tmp_path / f"{part}.trace").read_text().splitlines()] for part in phases.PARTS)
    assert counts == {"set-up": 400, "load": len(asked)}
    assert {op["place"] for op in asked} <= {op["place"] for op in made}
    assert asked == sorted(asked, key=lambda op: op["at_ms"])
    by_phase = collections.Counter(op["at_ms"] // 2000 for op in asked)
    assert by_phase == {0: pytest.approx(1000, rel=0.1), 2: pytest.approx(4000, rel=0.1)}


@pytest.mark.parametrize("figures", [{}, {"in_pool": True, "shards": []}])
def test_an_unhealthy_peer_is_read_only_if_it_gives_its_figures(figures: dict[str, object]) -> None:
    class Peer(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            is_health = self.path == "/v1/health"
            self.send_response(503 if is_health else 200)
            self.end_headers()
            self.wfile.write(json.dumps({"error": "unavailable"} | figures).encode() if is_health else b"harborline_height 7\n")

    with http.server.HTTPServer(("127.0.0.1", 0), Peer) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        peer = {"http": f"http://127.0.0.1:{server.server_port}", "token": "", "pid": os.getpid(), "liar": False}
        try:
            reading = meter.read(peer)
        finally:
            server.shutdown()
    assert (reading and reading.role()) == ("members" if figures else None)
