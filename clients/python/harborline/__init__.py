"""Verified reads, transactions, bookings and watches for a Harborline federation.

Nothing that a peer says is taken on trust: the Rust client inside this package checks every proof.
"""

from .answers import Booking, Done, Receipt, Row, Rows
from .broker import Broker, Transaction, Watch, connect
from .errors import (
    Changed,
    Conflict,
    Denied,
    HarborlineError,
    Invalid,
    NotFound,
    NotSaved,
    Refused,
    Taken,
    Unavailable,
    Undecided,
    Untrustworthy,
)
from .freight import Appointment, Dock, Facility, Freight

__all__ = [
    "Appointment",
    "Booking",
    "Broker",
    "Changed",
    "Conflict",
    "Denied",
    "Dock",
    "Done",
    "Facility",
    "Freight",
    "HarborlineError",
    "Invalid",
    "NotFound",
    "NotSaved",
    "Receipt",
    "Refused",
    "Row",
    "Rows",
    "Taken",
    "Transaction",
    "Unavailable",
    "Undecided",
    "Untrustworthy",
    "Watch",
    "connect",
]
