"""One request key saves three different requests: a plain booking, an appointment and a batch.

The appointment and the batch ask for one load at two times, so that load ends with two doors.
With --control all three are single appointments, and the later two get 409.
"""
from common import CONTROL, Scene, run
from federation import day


def case():
    with Scene() as f:
        owner, broker = f.peers[:2]
        f.facility(owner, "F1")
        at = lambda hour: {"facility": "F1", "start": f"{day(3)}T{hour:02}:00:00Z", "minutes": 60, "load": "L7"}
        requests = [("/v1/bookings", {"any_of": [["held/F1/0800"]], "value": "L7"}), ("/v1/appointments", at(8)), ("/v1/appointment-batches", {"appointments": [at(10)]})]
        saved = 0
        for path, body in [("/v1/appointments", at(hour)) for hour in (6, 8, 10)] if CONTROL else requests:
            status, answer = f.call(broker, "POST", path, body, key="order-7")[:2]
            result = answer["rows"][0]["result"] if "rows" in answer else answer.get("result") or answer["error"]
            print(path, status, result, "as a repeat" if answer.get("repeat") else "")
            assert result != "unknown"
            saved += result == "booked"
        assert saved
        return saved > 1


run(case)
