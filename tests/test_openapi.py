"""schemathesis makes requests from the OpenAPI document, well formed and not, and holds each answer to it."""

import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from urllib.request import urlopen

OPTIONS = "--checks all --max-examples 40 --seed 1 --request-timeout 120 --no-color --suppress-health-check too_slow"
# No schema can say that a time is within a facility's hours, so freight may answer a request that fits with 422.
FREIGHT_OPTIONS = """
[checks.positive_data_acceptance]
expected-statuses = ["2xx", "403", "404", "409", "422"]
"""


def is_freight(path):
    return path.startswith(("/v1/facilities", "/v1/appointments", "/v1/trailers"))


def test_the_gateway_keeps_to_its_document(federation, tmp_path):
    peer = federation.peers[0]
    document = f"{peer['http']}/openapi.json"

    def check(path):
        folder = tmp_path / path.replace("/", "-")
        folder.mkdir()
        # A watch has no end, and only its first event is sure to come.
        (folder / "schemathesis.toml").write_text("max-stream-events = 1\n" + (FREIGHT_OPTIONS if is_freight(path) else ""))
        command = [sys.executable, "-m", "schemathesis.cli", "run", document, "--include-path", path, *OPTIONS.split()]
        command += ["--header", f"Authorization: Bearer {peer['token']}"]
        # A made-up webhook would have the peer call a made-up host, so test_office.py covers adding one instead.
        command += ["--exclude-method", "POST"] if path == "/v1/webhooks" else []
        ran = subprocess.run(command, cwd=folder, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        print(ran.stdout)
        return ran.returncode == 0

    # Each write waits for a block, so the paths go side by side. Its own threads trip a bug in Python 3.11's parser.
    paths = json.load(urlopen(document))["paths"]
    with ThreadPoolExecutor(len(paths)) as threads:
        assert not [path for path, passed in zip(paths, threads.map(check, paths)) if not passed]
