#!/usr/bin/env python3
"""refused_after_overload.py with a thread for each client, which leaves the peers less of the cores."""

import os
import sys
from pathlib import Path

case = Path(__file__).with_name("refused_after_overload.py")
os.execv(sys.executable, [sys.executable, str(case), sys.argv[1], "--threads", "100"])
