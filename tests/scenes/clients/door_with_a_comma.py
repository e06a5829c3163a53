"""`facility put --doors '"Bay 1, North"'` makes two doors of that one, and prints it just as it was typed.

input.md: "In double quotes any name is one door". Two brokers are then both booked there for the same hour.
With --control the same name is sent over HTTP.
"""
from common import *


def case():
    with Federation() as f:
        owner, door = f.peers[0], '"Bay 1, North"'
        if CONTROL:
            owner.ok("PATCH", "/v1/facilities/F1", {"time_zone": "UTC", "doors": [door], "hours": ALL_DAY})
        else:
            put = owner.cli("facility", "put", "F1", "--time-zone", "UTC", "--doors", door, "--hours", "daily=00:00-24:00")
            print(f"exit {put.returncode}:", *put.stdout.splitlines()[:2], put.stderr)
            if put.returncode in (1, 2):
                return False
        print("the plan's doors:", owner.ok("GET", "/v1/facilities/F1")["doors"])
        body = {"facility": "F1", "start": day(3) + "T08:00:00Z", "minutes": 60, "load": "L1"}
        results = [peer.ok("POST", "/v1/appointments", body)["result"] for peer in f.peers[1:3]]
        print("b1 and b2 ask for the same hour:", results)
        return results == ["booked", "booked"]


main(case)
