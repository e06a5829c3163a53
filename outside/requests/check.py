"""Holds a record of record.py against the promises. Usage: check.py FOLDER. Exits with 1 if any is broken."""

import importlib
import sys
from pathlib import Path

from check_log import bad, calls, checked

sys.path.append(str(Path(__file__).resolve().parent.parent))
import known

# Each makes its checks as it is loaded.
for part in ["keys", "appointments", "views", "streams", "hostile"]:
    importlib.import_module(f"check_{part}")

# With --patient, what rests on the machine's speed is only printed.
TIMED = ["P24/returns", "P29/settles in a calm", "P27/settled", "P229/feed reaches the end"]
print(f"{len(calls)} calls, and {checked.total()} checks")
violations = [(kind, str(it)) for kind, each in bad.items() for it in each]
sys.exit(known.report(violations, TIMED if "--patient" in sys.argv else []))
