"""What the makers of the upgrade tests' federations share."""

import http.server
import json
import os
import signal
import subprocess
import sys
import tarfile
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, ClassVar


class Receiver(http.server.BaseHTTPRequestHandler):
    """Takes every change but that of the appointment whose load is `undelivered`, unless its path ends in `down`."""

    taken: ClassVar[list[dict[str, str]]] = []

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["content-length"]))
        is_refused = b"undelivered" in body or self.path.endswith("down")
        if not is_refused:
            self.taken.append({"path": self.path, "id": self.headers["webhook-id"], "body": body.decode()})
        self.send_response(503 if is_refused else 204)
        self.end_headers()

    def log_message(self, format: str, *args: object) -> None:
        pass


def until(holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 180
    while not holds():
        if time.monotonic() > deadline:
            raise TimeoutError("the federation made no progress")


class Federation:
    def __init__(self, program: Path, folder: Path) -> None:
        self.program, self.folder = program, folder
        self.made: dict[str, Any] = {"requests": {}}

    def start(self, flags: str = "") -> None:
        self.dev = subprocess.Popen([self.program, "dev", "--dir", self.folder, *flags.split()], stdout=subprocess.PIPE)
        if not any(line.startswith(b"ready") for line in self.dev.stdout or []):
            raise RuntimeError("the federation did not start")
        self.peers = json.loads((self.folder / "peers.json").read_text())

    def stop(self) -> None:
        self.dev.terminate()
        self.dev.wait()

    def run(self, words: str, check: bool = True) -> str:
        environment = os.environ | {"HARBORLINE_DIR": str(self.folder)}
        command = [str(self.program), *words.split()]
        ran = subprocess.run(command, cwd=self.folder, env=environment, stdout=subprocess.PIPE, text=True, check=check)
        return ran.stdout.strip()

    def send(self, peer: int, request: str, body: object = None, key: str | None = None, **more: str) -> Any:
        """A `body` that is text is sent as it is. `more` has further headers."""
        method, path = request.split()
        headers = {"authorization": f"Bearer {self.peers[peer]['token']}"} | ({"idempotency-key": key} if key else {})
        data = None if body is None else (body if isinstance(body, str) else json.dumps(body)).encode()
        sent = urllib.request.Request(self.peers[peer]["http"] + path, data, headers | more, method=method)
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(sent)

    def ask(self, peer: int, request: str, body: object = None, key: str | None = None) -> Any:
        with self.send(peer, request, body, key) as answer:
            return json.load(answer)

    def record(self, key: str, peer: int, request: str, body: object = None) -> Any:
        """Sends a request under the request key `key`, and keeps it with its answer."""
        answer = self.ask(peer, request, body, key)
        self.made["requests"][key] = {"peer": peer, "request": request, "body": body, "answer": answer}
        return answer

    def archive(self, epochs: int) -> None:
        """Writes until the archive has so many epochs."""

        def has_them() -> bool:
            self.ask(3, "POST /v1/transactions", {"writes": {"@b3/busy": "yes"}})
            return bool(self.ask(3, "GET /v1/status")["archive"]["archived_epoch"] >= epochs)

        until(has_them)

    def kill(self, peers: Iterable[int] = range(4)) -> None:
        for peer in peers:
            os.kill(self.peers[peer]["pid"], signal.SIGKILL)

    def save_answers(self) -> None:
        (self.folder / "made.json").write_text(json.dumps(self.made, indent=1))


def keep(entry: tarfile.TarInfo) -> tarfile.TarInfo | None:
    """Leaves out what speaks of the machine that made the fixture."""
    if Path(entry.name).name in ["peer.log", "peers.json", "lock"]:
        return None
    entry.uid, entry.gid, entry.uname, entry.gname, entry.mtime = 0, 0, "", "", 0
    return entry


def make(live: Callable[[Federation], None], webhook_port: int, flags: str = "--epoch-blocks 12") -> None:
    """Founds a federation whose peers have the four ports after `webhook_port`, has it `live`, and saves its folder."""
    program, out = sys.argv[1:]
    receiver = http.server.HTTPServer(("127.0.0.1", webhook_port), Receiver)
    threading.Thread(target=receiver.serve_forever, daemon=True).start()
    with tempfile.TemporaryDirectory() as folder:
        federation = Federation(Path(program).resolve(), Path(folder))
        try:
            federation.start(f"--peers 4 --shards 4 --base-port {webhook_port + 1} {flags}")
            live(federation)
        finally:
            federation.stop()
        federation.save_answers()
        with tarfile.open(out, "w:xz", preset=9) as archive:
            archive.add(folder, ".", filter=keep)
