"""A kiosk that has no sealing key answers a search for a booked load with "0 in all (proved complete)".

--control: the kiosk has been granted the keys.
"""
from common import *


def case(f):
    f.found(["acme", "bolt", "cargo", "drays"])
    f.facility("acme")
    f.book("acme", "ACME-1", 8)
    f.book("bolt", "BOLT-1", 9)
    f.join("acme", "kiosk", "--kiosk")
    if CONTROL:
        f.root("acme", "grant", "kiosk")
    f.run("appointment", "list", "--load", "ACME-1", "--dir", "kiosk", check=False, show=True)
    is_seen = False
    for path in ["/v1/appointments?load=ACME-1", "/v1/facilities/ORD/appointments?load=BOLT-1"]:
        if len(f.http("acme", "GET", path)[1].get("appointments", [])) != 1:
            raise CannotTell("the office does not find the load")
        status, answer = f.http("kiosk", "GET", path)
        say(path, "at the kiosk:", status, answer)
        is_seen |= status == 200 and not answer["appointments"]
    return is_seen


main(case)
