"""A test federation of real `harborline peer` processes in a temporary folder. The program is $HARBORLINE."""

import datetime
import http.client
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Self

PROGRAM = os.environ.get("HARBORLINE", "harborline")
ENV = {k: v for k, v in os.environ.items() if not k.startswith("HARBORLINE")} | {"HARBORLINE_PASSPHRASE": ""}
Json = Any
ALWAYS = {d: ["00:00", "24:00"] for d in ["mon", "tue", "wed", "thu", "fri", "sat", "sun"]}


def day(ahead: int) -> str:
    return (datetime.datetime.now(datetime.UTC).date() + datetime.timedelta(ahead)).isoformat()


class Peer:
    def __init__(self, number: int, folder: Any, broker: str, liar: bool = False) -> None:
        self.number, self.folder, self.name, self.broker, self.liar = number, folder, folder.name, broker, liar
        self.process: Any = None
        settings = tomllib.loads((folder / "settings.toml").read_text())
        self.port, self.http = int(settings["listen"].rsplit(":", 1)[1]), settings["http_port"]
        self.token = tomllib.loads((folder / "secrets.toml").read_text())["token"]


class Federation:
    """`dev` founds it and is stopped. Each peer is then a process of ours."""

    memory_mb = 0

    def __init__(
        self, peers: int = 4, brokers: Json = None, flags: Any = (), folder: Any = None, groups: bool = False
    ) -> None:
        self.folder, self.keeps, self.groups = (
            Path(folder or tempfile.mkdtemp(prefix="harborline-")),
            bool(folder),
            groups,
        )
        self.home = self.folder / "federation"
        self.peers: list[Peer] = []
        self.words = [PROGRAM, "dev", "--dir", self.home, "--peers", peers, "--brokers", brokers or peers, *flags]

    def __enter__(self) -> Self:
        try:
            with subprocess.Popen(list(map(str, self.words)), stdout=subprocess.PIPE, text=True, env=ENV) as dev:
                try:
                    assert any(line.startswith("ready") for line in dev.stdout or []), "the federation was not founded"
                    listed = json.loads((self.home / "peers.json").read_text())
                finally:
                    dev.terminate()
            self.peers = [Peer(n, self.home / it["name"], it["broker"], it["liar"]) for n, it in enumerate(listed)]
            self.start(*self.peers)
            self.wait(*[peer for peer in self.peers if not peer.liar])
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.kill(*self.peers)
        if not self.keeps:
            shutil.rmtree(self.folder, ignore_errors=True)

    def start(self, *peers: Peer) -> None:
        cap = ["prlimit", f"--data={self.memory_mb << 20}"] if self.memory_mb else []
        for peer in peers:
            with open(peer.folder / "output", "a") as output:
                more: Json = {"group": 20000 + peer.number} if self.groups else {}
                peer.process = subprocess.Popen(
                    [*cap, PROGRAM, "peer", "--dir", peer.folder] + ["--lie"] * peer.liar,
                    stdout=output,
                    stderr=output,
                    env=ENV,
                    start_new_session=True,
                    **more,
                )

    def signal(self, number: int, *peers: Peer) -> None:
        for peer in peers:
            if peer.process:
                peer.process.send_signal(number)

    def kill(self, *peers: Peer) -> None:
        self.signal(signal.SIGKILL, *peers)
        for peer in peers:
            if peer.process:
                peer.process.wait()
                peer.process = None

    def wait(self, *peers: Peer, seconds: float = 600) -> None:
        deadline = time.time() + seconds
        for peer in peers:
            while self.call(peer, "GET", "/v1/keys/dock/none")[0] != 200:
                assert time.time() < deadline, f"{peer.name} does not serve"
                time.sleep(0.3)

    def call(
        self,
        peer: Peer,
        method: str,
        path: str,
        body: Json = None,
        key: Any = None,
        token: str | None = None,
        timeout: float = 100,
    ) -> Json:
        """Gives the status, the answer and its headers. The status is None if no answer came, and 0 if nothing was sent."""
        headers = {"Authorization": f"Bearer {token or peer.token}"} | ({"Idempotency-Key": key} if key else {})
        connection = http.client.HTTPConnection("127.0.0.1", peer.http, timeout=timeout)
        status: int | None = 0
        try:
            connection.connect()
            status = None
            connection.request(method, path, None if body is None else json.dumps(body), headers)
            response = connection.getresponse()
            text = response.read()
            answer = (
                json.loads(text)
                if "json" in response.getheader("content-type", "")
                else {"text": text.decode(errors="replace")}
            )
            return response.status, answer, {k.lower(): v for k, v in response.getheaders()}
        except (OSError, http.client.HTTPException, ValueError) as problem:
            return status, {"trouble": type(problem).__name__}, {}
        finally:
            connection.close()

    def ok(self, *words: Json, **more: Json) -> Json:
        status, answer, _ = self.call(*words, **more)
        assert status == 200 and answer.get("result", "done") in ("done", "booked"), (words[1:], status, answer)
        return answer

    def events(self, peer: Peer, path: str, timeout: float = 5) -> Iterator[Json]:
        """The events of a stream, as (kind, id, data), until it ends or is silent for `timeout`."""
        connection = http.client.HTTPConnection("127.0.0.1", peer.http, timeout=timeout)
        try:
            connection.request("GET", path, None, {"Authorization": f"Bearer {peer.token}"})
            response = connection.getresponse()
            event: dict[str, str] = {}
            if response.status != 200:
                yield "refused", None, {"status": response.status, "text": response.read().decode()}
                return
            for raw in response:
                line = raw.decode().rstrip("\r\n")
                if line:
                    name, _, value = line.partition(":")
                    event[name] = value.strip()
                else:
                    yield event.get("event"), event.get("id"), json.loads(event.get("data", "null"))
                    event.clear()
        except (OSError, http.client.HTTPException, ValueError):
            return
        finally:
            connection.close()

    def command(self, *words: Json, timeout: float = 200) -> Json:
        try:
            ran = subprocess.run(
                [PROGRAM, *map(str, words)], capture_output=True, text=True, timeout=timeout, env=ENV, check=False
            )
            return ran.returncode, (ran.stdout + ran.stderr).strip()
        except subprocess.TimeoutExpired:
            return None, ""
