"""`appointment import` silently drops rows and exits with 0, if the sheet's times have no colon, as in 0800 or 8am.

input.md: nothing is booked "if a quoted cell seems to run on into another row". One sheet has a stray quote that a later 53" closes.
The other was sorted with its header, so two rows are above that. With --control the times are written 08:00, and both are refused.
"""
from common import *


def case():
    with Federation() as f:
        (owner, broker, *_), sheet, has_bug = f.peers, f.dir / "sheet.csv", False
        owner.facility("DTW-2")
        owner.facility("ORD-17")
        row = lambda facility, hour, load, note: f"{facility},{day(3)},{hour:02}{':' * CONTROL}00,60,{load},{note}\n"
        header = "facility,day,start,minutes,load,note\n"
        sheets = {
            "Q": header + row("ORD-17", 8, "Q1", '"fragile') + row("ORD-17", 9, "Q2", "dry") + row("ORD-17", 10, "Q3", 'trailer 53"'),
            "S": row("DTW-2", 8, "S1", "dry") + row("DTW-2", 9, "S2", "dry") + header + row("ORD-17", 12, "S3", "dry"),
        }
        for name, text in sheets.items():
            sheet.write_text(text)
            done = broker.cli("appointment", "import", sheet)
            held = [each["load"] for each in broker.ok("GET", f"/v1/appointments?day={day(3)}")["appointments"] if each["load"][0] == name]
            print(f"{text}exit {done.returncode}: {done.stdout}{done.stderr}booked: {held}\n")
            has_bug |= done.returncode == 0 and len(held) < 3
        return has_bug


main(case)
