#!/usr/bin/env python3
"""A token opens far more connections than its share, a thousand a second. Its calls are hung up on, instead of being refused."""
import collections
import resource
import socket

from common import *

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)

with federation(4) as f:
    p0, sockets = f.peers[0], []
    for _ in range(min(12000, resource.getrlimit(resource.RLIMIT_NOFILE)[0] - 200)):
        sockets.append(socket.create_connection(("127.0.0.1", p0.http_port), timeout=60))
        sockets[-1].sendall(f"GET /v1/me HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {p0.token}\r\n\r\n".encode())
        time.sleep(0.001)

    def status(connection):
        try:
            return connection.recv(12)[9:].decode() or "no answer"
        except ConnectionError:
            return "no answer"

    answers = collections.Counter(map(status, sockets))
    print(dict(answers))
    assert answers["503"], "the token's share was not filled"
    verdict(answers["no answer"], "P24, P46: overload is refused, and every call is answered")
