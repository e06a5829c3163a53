""""taken" though all is free, and "free" though nothing can be booked."""

from common import day, need, run

TYPES = {
    "doors": ["R1", "1"],
    "door_types": {"reefer": ["R1"]},
    "load_types": {"dry": {"minutes": 60}, "frozen": {"minutes": 60, "door_types": ["reefer"]}},
}


def trip(fed, control, facility, stops):
    stops = [{"facility": facility, "start": f"{day()}T08:00:00Z", "minutes": 60, "load": f"L{n}", **it} for n, it in enumerate(stops)]
    answer = fed.http(1, "POST", "/v1/trips", {"appointments": stops[::-1] if control else stops})[1]
    need(answer.get("result") in ("booked", "taken"), answer)
    return answer["result"] == "taken" and answer["message"]


def trip_with_types(fed, control):
    return trip(fed, control, fed.facility(**TYPES), [{"load_type": "dry"}, {"load_type": "frozen"}])


def trip_with_windows(fed, control):
    return trip(fed, control, fed.facility(doors=["1"]), [{"latest_start": f"{day()}T{end}:00Z"} for end in ("16:00", "08:30")])


def sheet_with_types(fed, control):
    facility, dry = fed.facility(**TYPES), "" if control else "dry"
    rows = "".join(f"{facility},{day()},{hour:02}:00,60,L{hour}{kind},{kind}\n" for hour in range(20) for kind in (dry, "frozen"))
    results = [row["result"] for row in fed.sheet("facility,day,start,minutes,load,load_type\n" + rows)[1]]
    need(len(results) == 40 and set(results) <= {"booked", "taken"}, results)
    return "taken" in results and f"{results.count('taken')} of 20 frozen loads are taken, at an empty facility with room for all"


def free_at_the_daily_limit(fed, control):
    fed.book(facility := fed.facility(limit_per_day=2 if control else 1))
    status, answer = fed.http(1, "GET", f"/v1/facilities/{facility}/free?day={day()}&minutes=60")
    need(status in (200, 409), answer)
    if free := answer.get("free"):
        booked = fed.http(1, "POST", "/v1/appointments", {"facility": facility, "minutes": 60, "load": "L2", **free[0]})[1]
        return booked.get("result") != "booked" and f"{len(free)} are listed, and booking the first gives {booked}"


run(trip_with_types, trip_with_windows, sheet_with_types, free_at_the_daily_limit)
