"""Every exception says whether the write was saved. `Undecided` is the only one that is not a `NotSaved`."""

from collections.abc import Iterable

from .answers import Row


class HarborlineError(Exception):
    saved: bool | None
    """False if the call certainly wrote nothing, and None if that is not known yet."""

    def __str__(self) -> str:
        return str(self.args[0])


class Undecided(HarborlineError):
    """It may still be saved. Before booking elsewhere, give `ticket` to `Broker.outcome`.

    A write that has a `request_key` gets no ticket: ask again with the same key.
    """

    saved = None

    def __init__(self, message: str, ticket: str | None) -> None:
        super().__init__(message, ticket)
        self.ticket = ticket


class NotSaved(HarborlineError):
    """The request wrote nothing, and never will. Under a `request_key`, that is true of every call."""

    saved = False
    repeat = False
    """Whether this is the answer that the call's `request_key` first got, given again. It may no longer be true."""

    def __str__(self) -> str:
        words = "That is the answer that this request key first got, and it may no longer be true."
        return super().__str__() + (f" {words} To ask again, use a new request key." if self.repeat else "")


class Taken(NotSaved):
    """No choice was free. `brokers` were in the way, and for plain keys `holders` are their rows, if still readable."""

    def __init__(self, message: str, holders: tuple[Row, ...], brokers: Iterable[str] = ()) -> None:
        self.holders = holders
        self.brokers = tuple(sorted({*brokers, *(row.writer for row in holders)}))
        super().__init__(message, holders, self.brokers)


class NotFound(NotSaved, LookupError):
    """There is no such facility, trailer run, or booking of this broker's."""


class Refused(NotSaved):
    """It does not fit what is stored: an edit would strand an appointment, say, or a cancelled one cannot move."""


class Changed(NotSaved):
    """`key` did not meet the condition of a write."""

    def __init__(self, message: str, key: str) -> None:
        super().__init__(message, key)
        self.key = key


class Conflict(NotSaved):
    """What it read kept changing until its patience ran out."""


class Denied(NotSaved):
    """This broker, or this key of its, may not write there."""


class Invalid(NotSaved, ValueError):
    """The request is malformed or over a limit, or names a place that may be of another log."""


class Unavailable(NotSaved):
    """The federation is overloaded, stuck or out of reach. Try again."""


class Untrustworthy(NotSaved):
    """The only peers that answered lied or are of another federation, or the log has forked."""
