"""Sheets that are misread in silence. The right booking passes, as does a refusal or, for a column, a warning."""

from common import day, need, run

TYPES = {"doors": ["1", "R1"], "door_types": {"reefer": ["R1"]}, "load_types": {"frozen": {"minutes": 60, "door_types": ["reefer"]}}}


def visits(fed, control, facility, sheet):
    code, rows, err = fed.sheet(sheet)
    need(code == 0 or not control and code in (1, 2, 6), (rows, err))
    return fed.visits(facility), err + "".join(row["message"] for row in rows)


def column(fed, control, names, cell, is_right):
    facility, name = fed.facility(**TYPES), names[control]
    found, said = visits(fed, control, facility, f"facility,day,start,minutes,load,{name}\n{facility},{day()},8:00,60,L1,{cell}\n")
    if found and not is_right(found[0]) and not said.strip():
        return f"door {found[0]['door']}, state {found[0]['state']}, details {found[0]['details']}"


def load_type_column(fed, control):
    return column(fed, control, ["LoadType", "Load Type"], "frozen", lambda it: it["door"] == "R1")


def hold_column(fed, control):
    return column(fed, control, ["hold-seconds", "hold_seconds"], 600, lambda it: it["state"] == "held")


def wrapped_column_name(fed, control):
    facility, gap = fed.facility(), " " if control else "\n"
    found, _ = visits(fed, control, facility, f'"Carrier{gap}Code",facility,day,start,minutes,load\nX,{facility},{day()},8:00,60,L1\n')
    return next((f"details {it['details']}" for it in found if [name.split() for name in it["details"]] != [["Carrier", "Code"]]), None)


def second_header(fed, control):
    facility = fed.facility()
    first = f"facility,day,start,minutes,load,trailer\n{facility},{day()},8:00,60,L1,T7\n"
    second = f"{facility},{day()},10:00,60,L2,T8\n" if control else f"facility,day,start,minutes,trailer,load\n{facility},{day()},10:00,60,T8,L2\n"
    found, _ = visits(fed, control, facility, f"{first}\n{second}")
    return next((f"booked load {it['load']}, details {it['details']}" for it in found if it["load"] == "T8"), None)


def military_time_without_zeros(fed, control):
    facility = fed.facility(slot_minutes=15)
    rows = "".join(f"{facility},{day()},{time},15,L{n}\n" for n, time in enumerate(["0015" if control else "15", "1030", "2345"]))
    found, _ = visits(fed, control, facility, "facility,day,start,minutes,load\n" + rows)
    return next((f"booked {it['start']}" for it in found if "T15:00" in it["start"]), None)


run(load_type_column, hold_column, wrapped_column_name, second_header, military_time_without_zeros)
