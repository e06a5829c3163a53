"""Verified reads, transactions, bookings and watches for a Harborline federation.

Nothing that a peer says is taken on trust: the Rust client inside this package checks every proof.
"""

from .answers import Booking, Done, Receipt, Row, Rows
from .broker import Broker, Transaction, Watch, connect
from .errors import (
    Conflict,
    Denied,
    HarborlineError,
    Invalid,
    NotSaved,
    Taken,
    Unavailable,
    Undecided,
    Untrustworthy,
)

__all__ = [
    "Booking",
    "Broker",
    "Conflict",
    "Denied",
    "Done",
    "HarborlineError",
    "Invalid",
    "NotSaved",
    "Receipt",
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
