"""Small broken promises. Name some cases to run only those. --control leaves out each one's trigger."""
import contextlib
import http.server
import json
import resource
import socket
import sys
import threading
import time

from common import CONTROL, Scene, run
from federation import ENV, day


def paged_dry_run(f, owner, visitor):
    """A dry run in pages calls four loads free at two doors. The control has one page."""
    f.facility(owner, "A", ["1", "2"])
    rows, step = [{"facility": "A", "start": f"{day(3)} 08:00", "minutes": 60, "load": f"L{n}"} for n in range(4)], 4 if CONTROL else 2
    page = lambda at: f.call(visitor, "POST", "/v1/appointment-batches", {"appointments": rows, "dry_run": True, "offset": at, "limit": step})[1]
    results = [row["result"] for at in range(0, 4, step) for row in page(at).get("rows", [])]
    return results.count("free") > 2, results


def series_has_no_date_warning(f, owner, visitor):
    """`tomorrow` with --weeks books another day than the facility's tomorrow, with no warning. The control books once."""
    f.facility(owner, "B", time_zone="Pacific/Pago_Pago")
    ENV["TZ"] = "Pacific/Kiritimati"  # Their dates always differ.
    code, text = f.command("appointment", "book", "B", "tomorrow 8:00", "--minutes", 60, "--load", "L", "--dir", visitor.folder,
                           *([] if CONTROL else ["--weeks", 2]))
    del ENV["TZ"]
    assert code == 0, text
    return "At the facility it is" not in text, text


def move_of_nothing(f, owner, visitor):
    """A move from no keys books. The control moves from a key that was never booked."""
    answer = f.call(visitor, "POST", "/v1/moves", {"from": {"keys": ["held/none"] * CONTROL, "value": "L"}, "any_of": [["held/new"]]})[1]
    return answer.get("result") == "booked", answer.get("message")


def lapse_is_not_told(f, owner, visitor):
    """A facility's stream is silent when a hold lapses and frees its door. The control cancels the hold."""
    f.facility(owner, "C", ["1"])
    held = f.ok(visitor, "POST", "/v1/appointments", {"facility": "C", "start": f"{day(3)}T08:00:00Z", "minutes": 60, "load": "L", "hold_seconds": 5})
    heights = []
    follow = lambda: [heights.append(data["height"]) for kind, _, data in f.events(owner, f"/v1/facilities/C/changes?from={held['height']}", 60) if kind == "changes"]
    threading.Thread(target=follow, daemon=True).start()
    if CONTROL:
        f.ok(visitor, "DELETE", "/v1/appointments/" + held["appointment"]["id"])
    time.sleep(25)
    assert heights and not f.ok(owner, "GET", f"/v1/facilities/C/day?day={day(3)}")["holdings"]
    return max(heights) <= held["height"], f"held at {held['height']}, events at {heights}"


def load_within_its_schema(f, owner, visitor):
    """OpenAPI allows a load of 200 characters, and 101 accented ones get 422. The control has no accents."""
    f.facility(owner, "D")
    schema = f.ok(visitor, "GET", "/openapi.json")["components"]["schemas"]["AppointmentRequest"]["properties"]["load"]
    status, answer, _ = f.call(visitor, "POST", "/v1/appointments",
                               {"facility": "D", "start": f"{day(3)}T08:00:00Z", "minutes": 60, "load": ("e" if CONTROL else "é") * 101})
    return status == 422 and "byte" not in json.dumps(schema), (schema, status, answer.get("error"))


def restart_forgets_retry_after(f, owner, visitor):
    """A receiver that asked for 3,000 s is called again as soon as the peer restarts. The control does not restart."""
    calls = []

    class Receiver(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["content-length"]))
            calls.append(time.time())
            self.wfile.write(b"HTTP/1.1 429 Wait\r\nRetry-After: 3000\r\nContent-Length: 0\r\n\r\n")

    server = http.server.HTTPServer(("127.0.0.1", 0), Receiver)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    f.facility(owner, "E")
    f.ok(visitor, "POST", "/v1/webhooks", {"name": "w", "url": f"http://127.0.0.1:{server.server_port}/"})
    f.ok(visitor, "POST", "/v1/appointments", {"facility": "E", "start": f"{day(3)}T08:00:00Z", "minutes": 60, "load": "L"})
    time.sleep(4)
    assert len(calls) == 1
    if not CONTROL:
        f.command("stop", "--dir", visitor.folder)
        f.kill(visitor)
        f.start(visitor)
        f.wait(visitor)
    time.sleep(6)
    return len(calls) > 1, [round(each - calls[0]) for each in calls]


def refusal_lacks_retry_after(f, owner, visitor):
    """A token that has too many calls open gets 503 with no `Retry-After`. The control opens few."""
    resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
    token = f.ok(owner, "POST", "/v1/tokens", {"name": "busy", "scope": "book"})["token"]
    with contextlib.ExitStack() as links:
        for n in range(10 if CONTROL else 10000):
            link = links.enter_context(socket.create_connection(("127.0.0.1", owner.http), 30))
            link.sendall(f"GET /v1/watch/dock/k HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
            if n % 100 == 99 and not link.recv(4096).startswith(b"HTTP/1.1 200"):
                break
        status, answer, headers = f.call(owner, "POST", "/v1/bookings", {"any_of": [["held/busy"]], "value": "L"}, token=token)
    return status == 503 and "retry-after" not in headers, (status, answer.get("error"), sorted(headers))


def case():
    cases = [paged_dry_run, series_has_no_date_warning, move_of_nothing, lapse_is_not_told, load_within_its_schema,
             restart_forgets_retry_after, refusal_lacks_retry_after]
    seen = 0
    with Scene(4) as f:
        for each in [each for each in cases if each.__name__ in sys.argv] or cases:
            is_there, what = each(f, *f.peers[:2])
            print("BUG " if is_there else "fine", each.__name__, what)
            seen += is_there
    return seen > 0


run(case)
