"""Four small faults of the clients. Name some, or run all. It needs $HARBORLINE_PYTHON."""
import datetime
import os
import shutil
import sys

from common import CONTROL, Scene, run
from federation import day

if os.environ.get("HAS_CLIENT") != "1" and "HARBORLINE_PYTHON" in os.environ:
    os.execve(os.environ["HARBORLINE_PYTHON"], [os.environ["HARBORLINE_PYTHON"], *sys.argv], os.environ | {"HAS_CLIENT": "1"})


def fails_on_header_file(read):
    import harborline
    try:
        read(harborline)
    except harborline.Unavailable as why:
        assert "gateway.header" in str(why), why
        return str(why)


def python_after_chdir(f):
    def read(harborline):
        os.chdir(f.home)
        broker = harborline.connect("p1")
        CONTROL or os.chdir(f.folder)
        broker.get("dock/a/1")
    return fails_on_header_file(read)


def python_time_that_does_not_exist(f):
    import zoneinfo

    import harborline
    f.facility(f.peers[0], "ORD", time_zone="America/Chicago")
    start = datetime.datetime(2032, 3, 14, 4 if CONTROL else 2, 30, tzinfo=zoneinfo.ZoneInfo("America/Chicago"))
    try:
        booked = harborline.connect(f.peers[1].folder).freight.book("ORD", start, 30, "L").start
    except ValueError:
        return None
    return booked.hour != start.hour and f"asked for {start:%H:%M} in Chicago, and got {booked:%H:%M}"


def load_is_lost(f):
    f.facility(f.peers[0], "F")
    details = {"a": {"z": 0, "$other" if CONTROL else "$serde_json::private::RawValue": 1}}
    status, answer, _ = f.call(f.peers[1], "POST", "/v1/appointments", {"facility": "F", "start": f"{day(3)}T08:00:00Z", "minutes": 60, "load": "L", "details": details})
    return status not in (400, 422) and f.ok(f.peers[1], "GET", "/v1/appointments/" + answer["appointment"]["id"])["load"] is None and "it is booked, and its own broker reads the load as null"


def python_without_data(f):
    f.kill(peer := f.peers[3])
    CONTROL or shutil.rmtree(peer.folder / "data")
    return fails_on_header_file(lambda harborline: harborline.connect(peer.folder).get("dock/a/1"))


def case():
    named = [word for word in sys.argv[1:] if word != "--control"]
    with Scene(4) as f:
        seen = {each.__name__: each(f) for each in (python_after_chdir, python_time_that_does_not_exist, load_is_lost, python_without_data) if each.__name__ in named or not named}
    for name, what in seen.items():
        print(f"{name}: {what or 'holds'}")
    return any(seen.values())


run(case)
