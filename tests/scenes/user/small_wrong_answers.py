"""A request key that works twice, and smaller wrong answers."""

import unicodedata
import urllib.parse

from common import day, need, run


def one_key_two_requests(fed, control):
    plain = lambda slot: fed.http(1, "POST", "/v1/bookings", {"any_of": [[f"held/A/{slot}"]], "value": "L1"}, "order-7")
    need(plain("0700")[1]["result"] == "booked", "the booking") if control else fed.book(fed.facility(), key="order-7")
    status, answer = plain("0800")
    need(status == 409 or answer.get("result") == "booked", answer)
    return status != 409 and answer["message"]


def spacing_of_a_name(fed, control):
    plan = "--time-zone", "UTC", "--doors", "1", "--hours", "daily=06:00-18:00"
    need(fed.cli(0, "facility", "put", "DC 4", *plan)[0] == 0, "the first facility")
    code, out, _ = fed.cli(2, "facility", "put", "dc  4" if control else "DC4", *plan)
    return code == 0 and f"b0 owns DC 4, and: {out.splitlines()[0]}"


def type_given_twice(fed, control):
    flags = ["--door-type", "reefer=1,2"] if control else ["--door-type", "reefer=1", "--door-type", "reefer=2"]
    code, _, err = fed.cli(0, "facility", "put", facility := fed.facility(), *flags)
    need(code == 0 or not control and code in (1, 2), err)
    types = fed.http(0, "GET", f"/v1/facilities/{facility}")[1].get("door_types")
    return code == 0 and types != {"reefer": ["1", "2"]} and f"stored {types}"


def json_name_given_twice(fed, control):
    details = '{"po": "A", "po2": "B"}' if control else '{"po": "A", "po": "B"}'
    fed.cli(1, "appointment", "book", facility := fed.facility(), f"{day()} 08:00", "--minutes", 60, "--load", "L1", "--details", details)
    return next((f"stored {it['details']}" for it in fed.visits(facility) if len(it["details"]) < 2), None)


def move_changes_the_length(fed, control):
    id = fed.book(facility := fed.facility(load_types={"dry": {"minutes": 120}}), load_type="dry", minutes=120)["id"]
    fed.facility(facility, load_types={"dry": {"minutes": 120 if control else 30}})
    fed.cli(1, "appointment", "move", id, f"{day()} 12:00")
    promised = "[default: as long as before]" in fed.cli(1, "appointment", "move", "--help")[1]
    return promised and (minutes := fed.visits(facility)[0]["minutes"]) != 120 and f"120 minutes became {minutes}"


def accent_of_a_load(fed, control):
    fed.book(fed.facility(), load=unicodedata.normalize("NFC" if control else "NFD", "CAF\u00c9-1"))
    found = fed.http(1, "GET", "/v1/appointments?load=" + urllib.parse.quote("CAF\u00c9-1"))[1]["appointments"]
    return not found and "the search finds nothing"


run(one_key_two_requests, spacing_of_a_name, type_given_twice, json_name_given_twice, move_changes_the_length, accent_of_a_load)
