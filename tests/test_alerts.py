"""monitoring/alerts.yml, against a real peer's metrics and under Prometheus's own `promtool`."""

import json
import re
import shutil
import socket
import subprocess
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path
from urllib.request import Request

import pytest
from conftest import fetch
from prometheus_client.parser import text_string_to_metric_families

ROOT = Path(__file__).resolve().parents[1]
RULES = ROOT / "monitoring/alerts.yml"
needs_promtool = pytest.mark.skipif(not shutil.which("promtool"), reason="there is no promtool on PATH")


def writes(**each_minute):
    return {f'harborline_writes_total{{result="{result}"}}': f"0+{count}x70" for result, count in each_minute.items()}


def latency(slow_percent, route="POST /v1/appointments"):
    counts = {"2.0": 100 - slow_percent, "5.0": 100, "+Inf": 100}
    name = 'harborline_request_seconds_bucket{{route="{}",result="booked",le="{}"}}'
    return {name.format(route, bound): f"0+{count}x70" for bound, count in counts.items()}


def one(metric, firing, quiet):
    return {metric: firing}, {metric: quiet}


# For each alert: the minute by which it fires, series that fire it, and a near miss that never does. A value is a minute's.
CASES = {
    "Down": (3, *one('up{job="harborline"}', "1 0x70", "1 0 1x70")),
    "Unhealthy": (3, *one("harborline_healthy", "1 0x70", "1 1 0 1x70")),
    "NotServing": (15, *one("harborline_serving", "0x70", "0x10 1x60")),
    "WritesFailing": (4, writes(booked=985, unknown=8, failed=7), writes(booked=500, taken=495, unknown=5)),
    "BookingsSlow": (12, latency(2), latency(0.5)),
    "WebhookFailing": (12, *one('harborline_webhook_attempts_total{result="failed"}', "1+1x70", "1 2 3x70")),
    "ArchiveWeak": (10, *one("harborline_archive_weakest_places", "99x70", "134x70")),
    "ArchiveFragile": (30, *one("harborline_archive_fragile_vaults", "1x70", "1x10 0x60")),
    "ArchiveBehind": (
        10,
        {"harborline_archive_overdue_epochs": "1x70", "harborline_archive_late_snapshots": "0x70"},
        {"harborline_archive_overdue_epochs": "1x5 0x65", "harborline_archive_late_snapshots": "0x20 1x5 0x45"},
    ),
    "ArchiveFailing": (5, *one("harborline_archive_failing", "1x70", "1x2 0x68")),
    "ArchiveNearlyFull": (
        10,
        {"harborline_archive_bytes": "91x70", "harborline_archive_limit_bytes": "100x70"},
        {"harborline_archive_bytes": "89x70", "harborline_archive_limit_bytes": "100x70"},
    ),
    "RoomRunningOut": (60, *one('harborline_days_left{room="disk"}', "29x70", "29x30 30x40")),
    "ListenerFailing": (5, *one("harborline_failing_listeners", "1x70", "1x2 0x68")),
    "CertificateExpiring": (10, *one("harborline_certificate_seconds_left", "2591999x70", "2592000x70")),
    "BudgetRunningOut": (25, *one("harborline_budget_left_bytes", "70000000-1000000x70", "200000000-1000000x70")),
    "UpgradeWaiting": (
        60,
        {"harborline_newest_protocol": "2x70", "harborline_protocol": "1x70"},
        {"harborline_newest_protocol": "2x70", "harborline_protocol": "1x30 2x40"},
    ),
}


def assert_firing(folder, series, minutes, alerts):
    samples = [{"labels": f'{{alertname="Harborline{alert}"}}', "value": 1} for alert in alerts]
    query = 'count by (alertname) (ALERTS{alertstate="firing"})'
    test = {
        "interval": "1m",
        "input_series": [{"series": name, "values": values} for name, values in series.items()],
        "promql_expr_test": [{"expr": query, "eval_time": f"{minute}m", "exp_samples": samples} for minute in minutes],
    }
    (folder / "test.yml").write_text(json.dumps({"rule_files": [str(RULES)], "tests": [test]}))
    subprocess.check_call(["promtool", "test", "rules", folder / "test.yml"])


@pytest.fixture(scope="module")
def samples(federation):
    """The metrics of a peer that has booked a door, and has failed to tell a webhook."""
    peer = federation.peers[0]
    scrape = Request(peer["http"] + "/metrics", headers={"Authorization": f"Bearer {peer['token']}"})
    with socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        federation.run("webhook", "add", "tms", f"http://127.0.0.1:{deaf.getsockname()[1]}/")
        federation.add_facility("b0", "F")
        federation.book("b0", "F", f"{datetime.now(UTC).date() + timedelta(days=3)}T15:00:00Z", "L1")
        stop = {"facility": "F", "start": f"{datetime.now(UTC).date() + timedelta(days=3)}T16:00:00Z", "minutes": 60}
        federation.ask("b0", "PUT /v1/loads/L2/stops/1", stop)
        while "harborline_webhook_attempts_total{" not in (text := fetch(scrape).read().decode()):
            time.sleep(0.1)
    return [sample for family in text_string_to_metric_families(text) for sample in family.samples]


def test_a_peer_has_every_metric_and_label_that_the_alerts_name(samples):
    selectors = re.findall(r"(harborline_\w+)(?:\{(.*?\")\})?", RULES.read_text())
    assert len(selectors) >= len(CASES)
    for name, matchers in selectors:
        labels = [sample.labels for sample in samples if sample.name == name]
        assert labels, name
        for label, values in re.findall(r'(\w+)=~?"(.*?)"', matchers):
            assert set(values.split("|")) <= {each.get(label) for each in labels}, name


def test_every_alert_has_a_case():
    assert re.findall(r"alert: Harborline(\w+)", RULES.read_text()) == list(CASES)


@needs_promtool
@pytest.mark.parametrize("alert", CASES)
def test_an_alert_fires_when_it_should_and_not_on_a_near_miss(alert, tmp_path):
    minute, firing, quiet = CASES[alert]
    assert_firing(tmp_path, firing, [minute], [alert])
    assert_firing(tmp_path, quiet, range(70), [])


@needs_promtool
def test_slow_stops_fire_the_alert_for_slow_bookings(tmp_path):
    assert_firing(tmp_path, latency(2, "PUT /v1/loads/{load}/stops/{stop}"), [12], ["BookingsSlow"])


@needs_promtool
def test_a_webhook_that_makes_no_more_attempts_fires_its_alert(tmp_path):
    once = {'harborline_webhook_attempts_total{result="failed"}': "1x70"}
    assert_firing(tmp_path, once | {"harborline_stalled_webhooks": "1x70"}, [12, 69], ["WebhookFailing"])
    assert_firing(tmp_path, once | {"harborline_stalled_webhooks": "1x5 0x65"}, range(70), [])


@needs_promtool
def test_prometheus_accepts_the_guides_configuration(tmp_path):
    config = re.search("```yaml\n(.*?)```", (ROOT / "docs/guide/office.md").read_text(), re.DOTALL)[1]
    (tmp_path / "prometheus.yml").write_text(config)
    shutil.copy(RULES, tmp_path)
    for name in ["harborline.token", "https.crt"]:
        (tmp_path / name).touch()
    subprocess.check_call(["promtool", "check", "config", tmp_path / "prometheus.yml"])
