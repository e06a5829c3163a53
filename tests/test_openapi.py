"""schemathesis makes requests from the OpenAPI document, well formed and not, and holds each answer to it."""

import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.request import urlopen

OPTIONS = "--checks all --max-examples 40 --seed 1 --request-timeout 120 --no-color --suppress-health-check too_slow"
HOOKS = {"SCHEMATHESIS_HOOKS": "openapi_hooks", "PYTHONPATH": str(Path(__file__).parent)}
# No schema can say that a time is still to come and within a facility's hours, so a write that fits may be answered with 422.
OPTIONS_FILE = """
# A watch has no end, and only its first event is sure to come.
max-stream-events = 1

[[operations]]
include-operation-id = ["put_facility", "change_facility", "book_appointment", "move_appointment", "move_visit", "put_trailer", "book_space", "book_trip", "put_stop"]
checks.positive_data_acceptance.expected-statuses = ["2xx", "403", "404", "409", "422"]

# A malformed row does not stop the others. `malformed_rows_are_invalid` in openapi_hooks.py checks such an answer.
[[operations]]
include-operation-id = "book_batch"
checks.negative_data_rejection.expected-statuses = ["200", "400", "422"]
"""


def test_generated_clients_may_put_anything_in_details_and_must_name_a_door(federation):
    shapes = json.load(urlopen(f"{federation.peers[0]['http']}/openapi.json"))["components"]["schemas"]
    for name in ["Appointment", "AppointmentRequest", "Holding", "Space", "SpaceRequest"]:
        assert shapes[name]["properties"]["details"]["additionalProperties"] is True
    assert shapes["Plan"]["properties"]["doors"]["minItems"] == 1


def test_the_gateway_keeps_to_its_document(federation, tmp_path):
    peer = federation.peers[0]
    document = f"{peer['http']}/openapi.json"

    def check(path):
        folder = tmp_path / path.replace("/", "-")
        folder.mkdir()
        (folder / "schemathesis.toml").write_text(OPTIONS_FILE)
        command = [sys.executable, "-m", "schemathesis.cli", "run", document, "--include-path", path, *OPTIONS.split()]
        command += ["--header", f"Authorization: Bearer {peer['token']}"]
        # A made-up webhook would have the peer call a made-up host, so test_office.py covers adding one instead.
        command += ["--exclude-method", "POST"] if path == "/v1/webhooks" else []
        ran = subprocess.run(command, cwd=folder, env=os.environ | HOOKS, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        print(ran.stdout)
        return ran.returncode == 0

    # Each write waits for a block, so the paths go side by side. Its own threads trip a bug in Python 3.11's parser.
    paths = json.load(urlopen(document))["paths"]
    with ThreadPoolExecutor(len(paths)) as threads:
        assert not [path for path, passed in zip(paths, threads.map(check, paths)) if not passed]
