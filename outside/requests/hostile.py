"""Work beside the checked requests: the largest inputs, and a broker whose own program signs whatever seats accept.

Both use a facility of their own, which the other checks know nothing of. Its owner's gateways serve checked requests too.
"""

import atexit
import json
import random
import subprocess
import time

from federation import ALWAYS, Json, day
from recorder import GUEST, ROGUE, A, f, gateways, note, plan, serial, stop

YARD, DAYS = "/v1/facilities/yard", (2, 3, 4)


def ask(r: random.Random, broker: str, method: str, path: str, body: Json = None, key: str | None = None) -> Json:
    peers = gateways.get(broker) or [p for p in f.peers if p.broker == broker]
    status, answer, _ = f.call(r.choice(peers), method, path, body, key)
    note("beside", path=path, status=status, trouble=answer.get("trouble"), error=str(answer.get("error"))[:300])
    return answer if status == 200 else {}


def insist(broker: str, method: str, path: str, body: Json = None) -> Json:
    answers = (ask(random.Random(), broker, method, path, body) for _ in range(9))
    return next((it for it in answers if it and it.get("result", "done") == "done"), {})


def open_yard() -> None:
    assert insist("b0", "PATCH", YARD, plan("UTC", 8, 30))


def large() -> None:
    """Requests that are within the limit on bodies, and would take gigabytes if they were copied or expanded."""
    r, batches, head = random.Random(f"{A.seed} large"), "/v1/appointment-batches", "facility,start,minutes,load"
    rows = [f"yard,{day(2 + n // 96)} {n % 24:02}:00,60,L{n}" for n in range(10_000)]
    nested = {"facility": "yard", "start": day(2) + "T08:00:00Z", "minutes": 60, "details": {"p": [{"n": 1}] * 1020}}
    sheets: list[Json] = [
        {"csv": f"{head},{'n' * 300_000}\n" + ",x\n".join(rows), "limit": 1},
        {"csv": "facility,start,load\n" + "a\n" * 2_000_000},
        {"csv": head + "".join(f",Column{n}" for n in range(100_000)) + f"\n{rows[0]}" + "," * 100_000},
        {"csv": "\n".join([head, *rows[:2000]])},
        {"appointments": [nested | {"load": f"L{n}"} for n in range(6)], "weeks": 260},
    ]
    requests: list[Json] = [("POST", batches, sheet | {"dry_run": True}) for sheet in sheets]
    requests.append(("PATCH", "/v1/facilities/new", {"time_zone": "UTC", "hours": ALWAYS, "doors": ["-" * 500_000]}))
    while not stop.wait(1):
        ask(r, r.choice(list(gateways)), *r.choice(requests))


def rogue() -> None:
    """Takes of any lanes under a few ids, and heaps of releases and notes about claims that may not exist."""
    r, today, number = random.Random(f"{A.seed} rogue"), int(time.time()) // 86400, int(ROGUE[1:])
    pipe = subprocess.PIPE
    program: Json = subprocess.Popen([A.rogue, f.home, str(number)], stdin=pipe, stdout=pipe, text=True)
    atexit.register(program.kill)
    yard, claims = {"name": "yard", "owner": 0}, [(today + DAYS[0], [1, 0, 0])]

    def area(page: int) -> Json:
        minutes, lanes = r.choice([1, 30, 45, 600]), r.choice([[r.randrange(8)], [0, 1], list(range(6, 1000))])
        return {"start": page * 1440 + r.randrange(1441 - minutes), "minutes": minutes, "lanes": lanes}

    def take(page: int) -> Json:
        hold = {"lapse": int(time.time() + r.choice([5, 3600])) * 1000, "by_owner": r.random() < 0.5}
        return yard | area(page) | {"id": r.choice(["00", "ab", "cd"]) * 10} | r.choice([{}, hold])

    def amendment(page: int, target: Json) -> Json:
        cut = {"do": "release"} | area(page) | {"minutes": 1, "lanes": []}
        change = r.choice([cut, cut, {"do": "confirm"}, {"do": "note", "note": "ff" * r.choice([0, 2048])}])
        return yard | {"holder": number, "page": page, "target": target} | change

    while not stop.wait(0.3):
        (page, target), is_take = r.choice(claims), r.random() < 0.5
        if is_take:
            page = today + r.choice(DAYS)
            sent = {"takes": [take(page) for _ in range(r.choice([1, 10]))]}
        else:
            sent = {"amendments": [amendment(page, target) for _ in range(r.choice([1, 250]))]}
        print(json.dumps(sent), file=program.stdin, flush=True)
        answer = json.loads(program.stdout.readline())
        note("rogue", is_saved="at" in answer)
        if is_take and "at" in answer:
            claims.append((page, [*answer["at"], 0]))


def guest() -> None:
    r = random.Random(f"{A.seed} guest")
    while not stop.wait(0.3):
        load, start = f"G{next(serial)}", f"{day(r.choice(DAYS))}T{r.randrange(24):02}:{r.choice(['00', '30'])}:00Z"
        body = {"facility": "yard", "start": start, "minutes": 30, "load": load}
        if (answer := ask(r, GUEST, "POST", "/v1/appointments", body, load)).get("result") == "booked":
            note("guest", appointment=answer["appointment"])


def yard_owner() -> None:
    r = random.Random(f"{A.seed} yard")
    while not stop.wait(1):
        date = day(r.choice(DAYS))
        view = r.choice([f"day?day={date}", f"appointments?day={date}", f"report?from={day(0)}&to={day(9)}"])
        ask(r, "b0", "GET", f"{YARD}/{view}")
        if r.random() < 0.1:
            ask(r, "b0", "POST", f"{YARD}/evictions", {"broker": ROGUE})


def read_back_yard() -> None:
    evicted = insist("b0", "POST", f"{YARD}/evictions", {"broker": ROGUE})
    lists = {
        name: [it for n in DAYS for it in insist(broker, "GET", f"{path}?day={day(n)}").get("appointments", [])]
        for name, broker, path in [("own", GUEST, "/v1/appointments"), ("visitors", "b0", f"{YARD}/appointments")]
    }
    note("yard", is_cleared=bool(evicted), rogue=ROGUE, **lists)
