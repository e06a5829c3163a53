"""Input with one meaning is refused, with a message that names the wrong cause or none."""

import json

from common import ALWAYS, day, run


def refusal(answer):
    code, out, err = answer
    return code != 0 and (out.partition("\n")[2] + err).strip()[:200]


def sheet(fed, header, row):
    return refusal(fed.cli(1, "appointment", "import", fed.file(f"facility,load,{header}\n{fed.facility()},L1,{row}\n")))


def trip(fed, start, mark=""):
    stops = [{"facility": fed.facility(), "start": start, "minutes": 60, "load": "L1"}]
    return refusal(fed.cli(1, "appointment", "trip", fed.file(mark + json.dumps({"appointments": stops}))))


def accent_in_a_request_key(fed, control):
    key = "Montreal 1" if control else "Montr\u00e9al 1"
    return refusal(fed.cli(1, "appointment", "book", fed.facility(), f"{day()} 08:00", "--minutes", 60, "--load", "L1", "--request-key", key))


def overnight_window_beside_a_day(fed, control):
    return sheet(fed, "minutes,day,start,latest_start", f"60,{f',{day()} ' if control else f'{day()},'}22:00,{day(1)} 02:00")


def minutes_with_a_point(fed, control):
    return sheet(fed, "start,minutes", f"{day()} 08:00,{'60' if control else '60.0'}")


def trip_with_no_offset(fed, control):
    return trip(fed, f"{day()} 08:00{'Z' if control else ''}")


def trip_with_a_byte_order_mark(fed, control):
    return trip(fed, f"{day()}T08:00:00Z", "" if control else "\ufeff")


def plan_within_its_limits(fed, control):
    doors = [f"{'' if control else 'North Building '}Door {n:03}" for n in range(256)]
    plan = {"time_zone": "UTC", "hours": ALWAYS, "doors": doors, "door_types": {"dry": doors, "leveler": doors[:128]}}
    error = fed.http(0, "PATCH", "/v1/facilities/NORTH", plan)[1].get("error", "")
    return "a value has at most" in error and error


def wrong_limit_for_a_sheet(fed, control):
    facility, notes = fed.facility(doors=["1-40"]), "x" * (100 if control else 650)
    rows = "".join(f"{facility},{day(n // 400)} {n % 20:02}:00,60,L{n},{notes}\n" for n in range(10_000))
    said = refusal(fed.cli(1, "appointment", "import", fed.file("facility,start,minutes,load,notes\n" + rows), "--dry-run"))
    return said and "768 KiB" in said and said


run(
    accent_in_a_request_key,
    overnight_window_beside_a_day,
    minutes_with_a_point,
    trip_with_no_offset,
    trip_with_a_byte_order_mark,
    plan_within_its_limits,
    wrong_limit_for_a_sheet,
)
