"""A range whose start lacks its PM begins twelve hours early. The afternoon, or a refusal, passes."""

from common import day, need, run


def put(fed, control, *flags):
    code, _, err = fed.cli(0, "facility", "put", facility := fed.facility(), *flags)
    need(code == 0 or not control and code in (1, 2), err)
    return code == 0 and fed.http(0, "GET", f"/v1/facilities/{facility}")[1]


def hours(fed, control):
    plan = put(fed, control, "--hours", "mon=1pm-5pm" if control else "mon=1-5pm")
    return plan and plan["hours"]["mon"] != ["13:00", "17:00"] and f"stored {plan['hours']['mon']}"


def hours_after_lunch(fed, control):
    plan = put(fed, control, "--hours", "mon=8-12,13-17" if control else "mon=8-12,1-5")
    return plan and plan["hours"]["mon"] != ["08:00", "12:00", "13:00", "17:00"] and f"stored {plan['hours']['mon']}"


def closure(fed, control):
    plan = put(fed, control, "--closed", f"{day()} 1:00{' PM' if control else ''}..3:00 PM")
    return plan and "T13:00" not in plan["closures"][0]["start"] and f"stored {plan['closures']}"


def window(fed, control):
    facility, start = fed.facility(), f"{day()} 1:00{' PM' if control else ''}"
    code, _, err = fed.cli(1, "appointment", "book", facility, start, "--latest-start", "3:00 PM", "--minutes", 60, "--load", "L1")
    need(code == 0 or not control and code in (1, 2), err)
    return next((f"booked {it['start']}" for it in fed.visits(facility) if "T13:00" not in it["start"]), None)


run(hours, hours_after_lunch, closure, window)
