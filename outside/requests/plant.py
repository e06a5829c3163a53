"""Plants faults, one at a time, in a saved record. Exits with 1 unless check.py names each. Usage: plant.py RECORD.xz."""

import json
import lzma
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

from federation import Json


def first(record: list[Json], op: str, **answer: Json) -> Json:
    return next(it for it in record if it.get("op") == op and answer.items() <= it["answer"].items())


def another_door(record: list[Json]) -> None:
    first(record, "book", result="booked", repeat=False)["answer"]["appointment"]["door"] = "none"


def a_repeat_differs(record: list[Json]) -> None:
    first([it for it in record if it.get("final")], "book", repeat=True)["answer"]["height"] -= 1


def a_lapse_is_untold(record: list[Json]) -> None:
    lists = [it["data"].get("changes", []) for it in record if it["what"] == "event"]
    changes, lapse = next((each, it) for each in lists for it in each if it["kind"] == "lapsed")
    changes.remove(lapse)


def a_ticket_lies(record: list[Json]) -> None:
    skipped, read = first([it for it in record if not it.get("key")], "if", result="skipped"), first(record, "block")
    record.append(read | {"op": "outcome", "of": skipped["n"], "answer": {"result": "done", "height": 1}})


def half_a_trip(record: list[Json]) -> None:
    request = first(record, "trip", result="booked")["request"]
    for call in [it for it in record if it.get("request") == request]:
        call["body"]["appointments"].append(call["body"]["appointments"][0] | {"load": "never booked"})


def a_calendar_blames_another_facility(record: list[Json]) -> None:
    answer = next(it["answer"] for it in record if it.get("op") == "calendar" and "VEVENT" in it["answer"].get("text", ""))
    answer["text"] = "BEGIN:VEVENT\r\nUID:0\r\nSUMMARY:APPOINTMENTS AT facility none ARE MISSING FROM THIS CALENDAR\r\n"


PLANTS: dict[str, Callable[[list[Json]], None]] = {
    "\n0 violations": lambda _: None,
    "P26/as answered": another_door,
    "P29,P98/same answer": a_repeat_differs,
    "P143,P154,P229/": a_lapse_is_untold,
    "P4,P26/saved": a_ticket_lies,
    "P151/whole": half_a_trip,
    "P235/calendar": a_calendar_blames_another_facility,
}

saved = lzma.decompress(Path(sys.argv[1]).read_bytes()).splitlines()
for expected, plant in PLANTS.items():
    entries = [json.loads(line) for line in saved]
    plant(entries)
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "record.jsonl").write_text("".join(json.dumps(it) + "\n" for it in entries))
        command = [sys.executable, "-B", str(Path(__file__).with_name("check.py")), folder]
        said = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False).stdout
    if expected not in said:
        sys.exit(f"{expected} is not in: {said}")
print(f"{len(PLANTS) - 1} planted faults were caught")
