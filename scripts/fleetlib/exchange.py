"""How machines pass each other data: each serves the files of one folder, read-only, and fetches from the others.

A fetch waits until the file is there, so it is also how machines wait for each other. It ends early if the other
machine has failed or gone. Anyone who can reach the port can read the files, which hold made-up load
and the tokens of the test federation's gateways.
"""

import http.client
import http.server
import json
import queue
import re
import shutil
import socket
import socketserver
import threading
import time
from collections.abc import Callable, Iterable
from typing import Any

from . import Trouble

# How long a machine may refuse connections before it counts as gone, once it has been heard from.
GONE_SECONDS = 5
CONNECT_SECONDS = 10


class Exchange:
    def __init__(self, folder, hosts, place, port, wait_seconds):
        self.folder, self.hosts, self.port, self.wait_seconds = folder, hosts, port, wait_seconds
        self.changed = threading.Condition()
        self.served, self.trouble, self.heard = set(), None, set()
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir()
        # A machine seldom knows itself by the name that others use for it.
        server = Server((hosts[place] if hosts[place].startswith("127.") else "", port), Handler)
        server.exchange = self
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def publish_file(self, path):
        with self.changed:
            path.rename(self.folder / path.name)
            self.changed.notify_all()

    def publish(self, name, data):
        with self.changed:
            (self.folder / name).write_text(json.dumps(data))
            self.changed.notify_all()

    def fail(self, why):
        """From now on, whoever asks for a file that is not there is told why it never will be."""
        with self.changed:
            self.trouble = why
            self.changed.notify_all()

    def linger(self, name, seconds):
        """Returns once another machine has fetched that file."""
        with self.changed:
            self.changed.wait_for(lambda: name in self.served, seconds)

    def fetch_bytes(self, place, name, extra_seconds=0):
        began = time.monotonic()
        deadline = began + self.wait_seconds + extra_seconds
        refused_until = None if place in self.heard else began + self.wait_seconds / 4
        while True:
            link = http.client.HTTPConnection(self.hosts[place], self.port, timeout=CONNECT_SECONDS)
            try:
                link.request("GET", f"/{name}")
                notice_silence(link.sock)
                link.sock.settimeout(max(deadline - time.monotonic(), 1))
                answer = link.getresponse()
                self.heard.add(place)
                if answer.status != 200:
                    raise Trouble(f"{self.hosts[place]}: {answer.read().decode()}")
                return answer.read()
            except (OSError, http.client.HTTPException) as error:
                refused_until = refused_until or time.monotonic() + GONE_SECONDS
                if time.monotonic() > min(refused_until, deadline):
                    raise Trouble(f"{self.hosts[place]} never gave its {name}: {error}") from None
                time.sleep(0.2)
            finally:
                link.close()

    def fetch(self, place, name, extra_seconds=0):
        return json.loads(self.fetch_bytes(place, name, extra_seconds))

    def gather(
        self, places: Iterable[int], name: str, troubles: list[str], extra_seconds: float = 0,
        can_spare: Callable[[set[int], set[int]], bool] = lambda given, late: False, grace_seconds: float = 0,
    ) -> dict[int, Any]:
        """Each machine's file, by its place. For one that does not give it, `troubles` gets the reason.

        Once the run `can_spare` all that are late, those get only `grace_seconds` more.
        """
        late, given, ended, give_up_at = set(places), {}, queue.SimpleQueue(), None

        def fetch(place: int) -> None:
            try:
                ended.put((place, self.fetch(place, name, extra_seconds), None))
            except (Trouble, ValueError) as trouble:
                ended.put((place, None, str(trouble)))

        for place in late:
            threading.Thread(target=fetch, args=(place,), daemon=True).start()
        while late:
            if not give_up_at and can_spare(set(given), late):
                give_up_at = time.monotonic() + grace_seconds
            try:
                place, data, trouble = ended.get(timeout=give_up_at and max(give_up_at - time.monotonic(), 0))
            except queue.Empty:
                break
            late.remove(place)
            if trouble:
                troubles.append(trouble)
            else:
                given[place] = data
        troubles.extend(f"{self.hosts[place]} was too late with its {name}" for place in sorted(late))
        return dict(sorted(given.items()))


def notice_silence(link):
    """A machine that vanishes closes no connection. This breaks the link within a minute."""
    link.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option, value in (socket.TCP_KEEPIDLE, 10), (socket.TCP_KEEPINTVL, 5), (socket.TCP_KEEPCNT, 4):
        link.setsockopt(socket.IPPROTO_TCP, option, value)


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 1024

    def server_bind(self):
        # The parent class also looks up this machine's name, which is slow where there is no DNS.
        socketserver.TCPServer.server_bind(self)


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        exchange, name = self.server.exchange, self.path[1:]
        if not re.fullmatch(r"\w[\w.]*", name):
            return self.send_error(404)
        path = exchange.folder / name
        with exchange.changed:
            exchange.changed.wait_for(lambda: path.exists() or exchange.trouble)
        if path.exists():
            self.begin(200, path.stat().st_size)
            with open(path, "rb") as file:
                self.connection.sendfile(file)
        else:
            self.begin(410, len(exchange.trouble.encode()))
            self.wfile.write(exchange.trouble.encode())
        with exchange.changed:
            exchange.served.add(name)
            exchange.changed.notify_all()

    def begin(self, status, length):
        self.send_response(status)
        self.send_header("Content-Length", str(length))
        self.end_headers()

    def log_message(self, *_):
        pass
