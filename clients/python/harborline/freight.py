"""Facilities, appointments and trailer space. docs/reference/freight.md has the rules."""

import json
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, fields
from datetime import date, datetime, timedelta
from typing import Any, Literal, Self, TypeVar

from . import _core
from .answers import Dated, Listed, dated

T = TypeVar("T")
Time = datetime | str
"""A datetime that has a time zone, or RFC 3339."""
Day = date | str
Details = Mapping[str, Any]
Replaces = int | Literal["none", "any"]
"""The `version` that was read, or "none" to make something new. If that is no longer so, an edit raises `Refused`."""


@dataclass(frozen=True)
class Holding:
    """A stretch of one door's time. Its load is None unless this broker holds it or owns the facility."""

    door: str
    start: datetime
    minutes: int
    holder: str
    id: str | None
    load: str | None
    details: Details | None
    stranded: str | None
    """Why the facility's present plan no longer allows it."""
    disputed: bool = False
    """Whether protocol version 1 let another appointment be booked over some of this time."""


@dataclass(frozen=True)
class FacilityEntry:
    id: str
    owner: str
    name: str
    time_zone: str


@dataclass(frozen=True)
class Facility(FacilityEntry, Dated):
    slot_minutes: int
    doors: Sequence[str]
    hours: Mapping[str, Sequence[str]]
    closures: Sequence[Mapping[str, str]]
    version: int
    stranded: Sequence[Holding]
    """After an edit with `strand`, the appointments that the plan does not allow."""


@dataclass(frozen=True)
class DoorSlot:
    door: str
    start: datetime


@dataclass(frozen=True)
class Appointment(Dated):
    id: str
    facility: str
    door: str
    start: datetime
    minutes: int
    load: str | None
    details: Details | None
    state: Literal["booked", "held", "requested", "queued", "lapsed", "cancelled", "evicted"]
    sequence: int
    """0 when it is booked, and one more with each change by its holder or by its facility's owner.
    Its first change after a recovery or a restore leaps further."""
    version: int
    """What a move or a cancellation of this revision `replaces`."""
    stranded: str | None
    """Why it must be moved: the facility's plan no longer allows it, or it has lost some of its time."""
    change: Literal["booked", "moved", "cancelled", "stranded", "restored", "evicted"] = "booked"
    """The change that left it as it is."""
    repeat: bool = field(default=False, compare=False, repr=False)
    """Whether an earlier request had done what this answers."""
    current: "Appointment | None" = field(default=None, compare=False)
    """For a repeat, the appointment as it is now, if it has since been moved, cancelled or stranded."""


@dataclass(frozen=True)
class Revision:
    """An appointment as the block at `height` left it."""

    height: int
    appointment: Appointment
    unsaved: bool = False
    """In a feed, a stranding or its end that no one could save as a revision. The sequence is then as before."""


@dataclass(frozen=True)
class Space:
    """Pallets on a run. The load is None unless this broker holds them or owns the run."""

    id: str | None
    holder: str
    pallets: int
    load: str | None
    details: Details | None
    repeat: bool = field(default=False, compare=False, repr=False)
    """Whether an earlier request had done what this answers."""
    current: "Space | None" = field(default=None, compare=False)
    """For a repeat, the space as it is now, if it has since been given back. It then has no pallets."""


@dataclass(frozen=True)
class TrailerEntry:
    trailer: str
    owner: str
    pallets: int


@dataclass(frozen=True)
class TrailerRun(TrailerEntry, Dated):
    day: str
    free: int
    bookings: Sequence[Space]
    version: int


class ChangeFeed:
    """Every change to this broker's appointments, in order. An exception loses none."""

    def __init__(self, core: _core.ChangeFeed, place: str) -> None:
        self._core = core
        self._place = place

    @property
    def place(self) -> str:
        """What to store: a new feed after this place misses nothing and repeats nothing. A timeout moves it on too."""
        return self._place

    @property
    def height(self) -> int:
        """The height of `place`."""
        return int(self._place.partition("@")[0])

    def next(self, timeout: float | None = None) -> Listed[Revision]:
        """Waits for at least one change, and raises `TimeoutError` after `timeout` seconds without one."""
        place, changes = self._core.next(self._place, None if timeout is None else timedelta(seconds=timeout))
        revisions = None if changes is None else _all(Revision, changes, "changes")
        # This comes after every call, since a signal's handler may raise at any.
        self._place = place
        if revisions is None:
            raise TimeoutError(f"no change was heard of in {timeout} s")
        return revisions

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Listed[Revision]:
        return self.next()


class Freight:
    """One broker's freight, from `Broker.freight`. A write with a `request_key` takes effect once."""

    def __init__(self, core: _core.Freight) -> None:
        self._core = core

    def at_least(self, min_height: int, *, fresh: bool = False) -> Self:
        """The same freight, whose reads are of `min_height` or later.

        Unless they are `fresh`, they go on in a stall, and each answer's `block_time` says how old it is.
        """
        return type(self)(self._core.at_least(min_height, fresh))

    def put_facility(
        self,
        id: str,
        *,
        time_zone: str,
        doors: Sequence[str],
        hours: Mapping[str, Sequence[str]],
        name: str | None = None,
        slot_minutes: int = 30,
        closures: Sequence[Mapping[str, Day | Time]] = (),
        replaces: Replaces = "any",
        strand: bool = False,
        request_key: str | None = None,
    ) -> Facility:
        """Makes a facility that this broker will own, or replaces its whole plan.

        An edit that would strand an appointment raises `Refused`, unless `strand` allows that.
        """
        plan = _json(
            name=name or id, time_zone=time_zone, slot_minutes=slot_minutes, doors=doors, hours=hours, closures=closures
        )
        return _one(Facility, self._core.put_facility(id, plan, str(replaces), strand, request_key))

    def facility(self, id: str) -> Facility:
        return _one(Facility, self._core.facility(id))

    def facilities(self) -> Listed[FacilityEntry]:
        return _all(FacilityEntry, self._core.facilities(), "facilities")

    def day(self, facility: str, day: Day) -> Listed[Holding]:
        """Who holds the facility's doors on that day, in order of start."""
        return _all(Holding, self._core.day(facility, str(day)), "holdings")

    def free(self, facility: str, day: Day, minutes: int | None = None) -> Listed[DoorSlot]:
        """Where an appointment of `minutes`, or of one slot, could start. Earliest first."""
        return _all(DoorSlot, self._core.free(facility, str(day), minutes), "free")

    def book(
        self,
        facility: str,
        start: Time,
        minutes: int,
        load: str,
        *,
        door: str | None = None,
        details: Details | None = None,
        request_key: str | None = None,
    ) -> Appointment:
        """Books `door`, or else the first that is free, and raises `Taken` if none is."""
        request = _json(facility=facility, start=start, minutes=minutes, load=load, door=door, details=details)
        return _one(Appointment, self._core.book(request, request_key))

    def move(
        self,
        id: str,
        start: Time,
        *,
        door: str | None = None,
        minutes: int | None = None,
        replaces: int | None = None,
        request_key: str | None = None,
    ) -> Appointment:
        """If this raises `Taken`, the appointment stands where it was.

        `replaces` is its `version` when it was read. If it has been moved since, this raises `Refused`. Its `sequence`
        does as well, unless the federation began with a recovery or a restore.
        """
        to = _json(start=start, door=door, minutes=minutes, replaces=replaces)
        return _one(Appointment, self._core.move_to(id, to, request_key))

    def cancel(self, id: str, *, replaces: int | None = None, request_key: str | None = None) -> None:
        """`replaces` is as for a move."""
        self._core.cancel(id, replaces, request_key)

    def appointment(self, id: str) -> Appointment:
        return _one(Appointment, self._core.appointment(id))

    def appointments(self, day: Day) -> Listed[Appointment]:
        """This broker's appointments that start on that day, at every facility."""
        return _all(Appointment, self._core.appointments(str(day)), "appointments")

    def history(self, id: str) -> Listed[Revision]:
        """Every state that the appointment has been in, oldest first."""
        return _all(Revision, self._core.history(id), "revisions")

    def receipt(self, id: str, *, height: int | None = None) -> bytes:
        """A file for `harborline verify`, which proves the newest revision or the one at `height`."""
        return self._core.receipt(id, height)

    def changes(self, *, after: str | int) -> ChangeFeed:
        """Follows this broker's appointments from just after a place, such as `Broker.place()`.

        It refuses the places and heights that `Broker.watch` does.
        """
        return ChangeFeed(self._core.changes(str(after)), str(after))

    def put_trailer(
        self, trailer: str, day: Day, pallets: int, *, replaces: Replaces = "any", request_key: str | None = None
    ) -> TrailerRun:
        """Offers a run that this broker will own, or changes its size."""
        return _one(TrailerRun, self._core.put_trailer(trailer, str(day), pallets, str(replaces), request_key))

    def trailer(self, trailer: str, day: Day) -> TrailerRun:
        return _one(TrailerRun, self._core.trailer(trailer, str(day)))

    def trailers(self, day: Day) -> Listed[TrailerEntry]:
        return _all(TrailerEntry, self._core.trailers(str(day)), "trailers")

    def book_space(
        self,
        trailer: str,
        day: Day,
        pallets: int,
        load: str,
        *,
        details: Details | None = None,
        request_key: str | None = None,
    ) -> Space:
        """Books all of `pallets`, or raises `Taken`."""
        request = _json(pallets=pallets, load=load, details=details)
        return _one(Space, self._core.book_space(trailer, str(day), request, request_key))

    def release_space(self, trailer: str, day: Day, id: str, *, request_key: str | None = None) -> None:
        self._core.release_space(trailer, str(day), id, request_key)


def _json(**request: object) -> str:
    def plain(value: object) -> object:
        if isinstance(value, date):
            return value.isoformat()
        if isinstance(value, Mapping):
            return dict(value)
        raise TypeError(f"JSON cannot hold {value!r}")

    return json.dumps(request, default=plain)


def _make(kind: type[T], found: Mapping[str, Any]) -> T:
    made = dict(found)
    if "start" in made:
        made["start"] = datetime.fromisoformat(made["start"])
    if made.get("current"):
        made["current"] = _make(kind, made["current"])
    if kind is Facility:
        made["stranded"] = [_make(Holding, each) for each in made.get("stranded", ())]
    if kind is TrailerRun:
        made["bookings"] = [_make(Space, each) for each in made["bookings"]]
    if kind is Revision:
        made["appointment"] = _make(Appointment, made["appointment"])
    return kind(**{each.name: made[each.name] for each in fields(kind) if each.name in made})  # type: ignore[arg-type]


def _one(kind: type[T], answer: str) -> T:
    found = json.loads(answer)
    return dated(_make(kind, found), found.get("block_time"))


def _all(kind: type[T], answer: str, part: str) -> Listed[T]:
    found = json.loads(answer)
    return dated(Listed(_make(kind, each) for each in found[part]), found.get("block_time"))
