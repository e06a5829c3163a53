"""Facilities, appointments and trailer space. docs/reference/freight.md has the rules."""

import base64
import json
import warnings
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field, fields
from datetime import UTC, date, datetime, timedelta
from typing import Any, Literal, Self, TypeVar

from . import _core
from .answers import Dated, Listed, dated
from .errors import NotSaved, Taken, Undecided

T = TypeVar("T")
Time = datetime | str
"""A datetime that has a time zone, or RFC 3339."""
Day = date | str
Details = Mapping[str, Any]
State = Literal[
    "booked", "held", "requested", "arrived", "completed", "no_show", "queued", "lapsed", "cancelled", "evicted"
]
Change = Literal[
    "booked",
    "moved",
    "cancelled",
    "confirmed",
    "edited",
    "stranded",
    "restored",
    "evicted",
    "approved",
    "arrived",
    "completed",
    "no_show",
    "unmarked",
    "lapsed",
]
StopChange = Literal["booked", "moved", "edited", "cancelled", "none"]
Request = Mapping[str, Any]
"""The arguments of `Freight.book` by name, but for `warn` and `request_key`."""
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
    state: State = "booked"
    breaks: str | None = None
    """Which of the plan's limits a modified client has booked it in spite of."""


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
    limit_per_day: int | None = None
    min_notice_minutes: int | None = None
    max_days_ahead: int | None = None
    requires_approval: bool = False
    door_types: Mapping[str, Sequence[str]] = field(default_factory=dict)
    load_types: Mapping[str, Mapping[str, Any]] = field(default_factory=dict)
    address: str | None = None
    contact: str | None = None
    instructions: str | None = None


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
    state: State
    sequence: int
    """0 when it is booked, and one more with each change by its holder or by its facility's owner.
    Its first change after a recovery or a restore leaps further."""
    version: int
    """What a move or a cancellation of this revision `replaces`."""
    stranded: str | None
    """Why it must be moved: the facility's plan no longer allows it, or it has lost some of its time."""
    change: Change = "booked"
    """The change that left it as it is."""
    holder: str | None = None
    """The broker that booked it. Only a `Dock` gives this."""
    load_type: str | None = None
    reason: str | None = None
    """What the facility's owner said when it evicted, approved or marked it."""
    lapses_at: datetime | None = None
    arrived_at: datetime | None = None
    completed_at: datetime | None = None
    private: Details | None = None
    """What only its own firm can read."""
    stop: str | None = None
    """The stop of its load that it is kept in step with."""
    arrival_marked_at: datetime | None = None
    """When the log saved the mark, if `arrived_at` is a stated time."""
    completion_marked_at: datetime | None = None
    freed_from: datetime | None = None
    """From when its door is free for others, since it is completed or a no-show."""
    moved_by_owner: bool = False
    """Whether the facility's owner made its last move."""
    due_at: datetime | None = None
    """The `start` when the truck arrived, if the owner has moved that since."""
    doubt: str | None = field(default=None, kw_only=True)
    """Why it may be stranded, though `stranded` is None: the plan that it was booked under cannot be read."""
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
    peer: str | None = None
    """In a history, which of this firm's peers made the change, if this firm did."""
    time: datetime | None = field(default=None, compare=False)
    """When the change was saved, by the log's clock."""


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
    """For a repeat, the space as it is now, if it has since been stranded or given back. The latter leaves it no pallets."""
    stranded: str | None = None
    """Why the pallets will not be carried, as when the run leaves them off or its owner has left the federation."""


@dataclass(frozen=True)
class StrandedSpace:
    """This broker's pallets on a run whose owner has left the federation, has left them off, or has `evicted` them."""

    height: int
    trailer: str
    day: str
    space: Space
    evicted: bool = False


class Appointments(Listed[Appointment]):
    """A list across facilities."""

    unread: Sequence[str] = ()
    """The facilities that cannot be read, whose appointments are missing. Only a `partial` list has any."""
    next: str | None = None
    """The `after` of the next page, if there is one."""


class FreeDoors(Listed[DoorSlot]):
    """Where an appointment could start."""

    refusal: str | None = None
    """Why this broker can book nothing there on that day, whatever doors are empty."""


class Revisions(Listed[Revision]):
    """One step of a feed. It may have only `stranded_spaces`, of which a new feed tells again."""

    stranded_spaces: Sequence[StrandedSpace] = ()
    unread: Sequence[str] = ()
    """The facilities and trailers that cannot be read. Their changes come once they can be."""
    caught_up: bool = False
    """Whether every change that had been saved when the feed began has been given. Only a feed with `progress` says so."""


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


@dataclass(frozen=True)
class Trip:
    appointments: Sequence[Appointment]
    space: Space | None
    repeat: bool = field(default=False, compare=False, repr=False)
    current: "Trip | None" = field(default=None, compare=False)
    """For a repeat, the trip as it is now, if any part has changed since."""


@dataclass(frozen=True)
class Difference:
    """One field of a stop's appointment, such as `start` or `private.Rate`."""

    field: str
    before: str | None
    after: str | None


@dataclass(frozen=True)
class Synced:
    """What was done to make a stop match."""

    change: StopChange
    appointment: Appointment | None
    differences: Sequence[Difference]
    adopted: bool
    """Whether the stop has just taken an appointment that its load had already."""
    notice: str | None
    """What the facility's owner has done to the appointment, if anything."""
    repeat: bool = field(default=False, compare=False, repr=False)
    current: "Synced | None" = field(default=None, compare=False)
    """For a repeat, this has the appointment as it is now, if that has changed since."""


@dataclass(frozen=True)
class BatchRow:
    """What became of one row of a batch in one week. Both count from 1."""

    row: int
    week: int
    load: str
    result: Literal["booked", "done", "already", "free", "taken", "denied", "invalid", "failed", "unknown"]
    message: str
    appointment: Appointment | None
    other: str | None = None
    """The id of another appointment of its load, if it is refused because of that."""
    repeat: bool = False
    """Whether it is refused since that was its request key's first answer, which may no longer be true."""
    stop: str | None = None
    change: StopChange | None = None
    """After a sync, what was done, or would be."""
    differences: Sequence[Difference] = ()
    adopted: bool = False
    out_of_step: bool = False
    """After a sync, whether its appointment is stranded, or the facility's owner has moved that from where the row asks."""


class Batch(list[BatchRow]):
    """What became of each row of a batch."""

    shared: Sequence[str] = ()
    """The columns of a CSV file that went into the details."""
    private: Sequence[str] = ()
    """Those that went into the private fields."""
    left_out: Sequence[str] = ()
    """Its other columns, which the facility's owner is not shown."""


@dataclass(frozen=True)
class Evicted:
    """How many appointments an eviction ended, and how many the broker still has that are neither over nor marked."""

    evicted: int
    remaining: int

    @property
    def result(self) -> Literal["done", "partial"]:
        """As over HTTP. After `partial`, bar the broker and evict again."""
        return "partial" if self.remaining else "done"


@dataclass(frozen=True)
class BrokerReport:
    """How one broker has kept its appointments at a facility."""

    broker: str
    appointments: int
    arrived: int
    completed: int
    no_shows: int
    cancellations: int
    late_cancellations: int
    evictions: int
    mean_dwell_minutes: float | None
    max_dwell_minutes: float | None


class ChangeFeed:
    """Every change to this broker's appointments, or to those at its facility, in order. An exception loses none."""

    def __init__(self, core: _core.ChangeFeed, place: str) -> None:
        self._core = core
        self._place = place
        self._returned: tuple[str, str | None] | None = None

    @property
    def place(self) -> str:
        """What to store: a new feed after this place misses nothing and repeats nothing. A timeout moves it on too."""
        return self._place

    @property
    def height(self) -> int:
        """The height of `place`."""
        return int(self._place.partition("@")[0])

    def next(self, timeout: float | None = None) -> Revisions:
        """Waits for at least one change, and raises `TimeoutError` after `timeout` seconds without one."""
        patience = None if timeout is None else timedelta(seconds=timeout)
        # The core keeps a step until its place is named. Steps share a place while anything is unread, so look first.
        place, changes = self._core.next("", patience)
        if changes is not None and (place, changes) == self._returned:
            place, changes = self._core.next(place, patience)
        revisions = None if changes is None else _revisions(changes)
        # This comes after every call, since a signal's handler may raise at any.
        self._place, self._returned = place, (place, changes)
        if revisions is None:
            raise TimeoutError(f"no change was heard of in {timeout} s")
        return revisions

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Revisions:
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
        **rules: object,
    ) -> Facility:
        """Makes a facility that this broker will own, or replaces its whole plan.

        An edit that would strand an appointment raises `Refused`, unless `strand` allows that.
        `rules` are the limits and types that a `Facility` has, such as `limit_per_day`. Those that are left out stay.
        """
        plan = _json(
            name=name or id,
            time_zone=time_zone,
            slot_minutes=slot_minutes,
            doors=doors,
            hours=hours,
            closures=closures,
            **rules,
        )
        return _one(Facility, self._core.put_facility(id, plan, str(replaces), strand, request_key))

    def change_facility(
        self, id: str, *, strand: bool = False, request_key: str | None = None, **changes: object
    ) -> Facility:
        """Changes only the named parts of a plan, as `PATCH /v1/facilities/ID` does. `close` adds closures."""
        return _one(Facility, self._core.change_facility(id, _json(**changes), strand, request_key))

    def dock(self, facility: str) -> "Dock":
        """One of this broker's facilities, as its owner works with it."""
        return Dock(self._core, facility)

    def bar(self, broker: str, *, request_key: str | None = None) -> None:
        """Denies `broker` all bookings and changes at this broker's facilities and trailers."""
        self._core.set_barred(broker, True, request_key)

    def unbar(self, broker: str, *, request_key: str | None = None) -> None:
        self._core.set_barred(broker, False, request_key)

    def barred(self) -> list[str]:
        return list(json.loads(self._core.barred())["barred"])

    def facility(self, id: str) -> Facility:
        return _one(Facility, self._core.facility(id))

    def facilities(self) -> Listed[FacilityEntry]:
        return _all(FacilityEntry, self._core.facilities(), "facilities")

    def day(self, facility: str, day: Day) -> Listed[Holding]:
        """Who holds the facility's doors on that day, in order of start."""
        return _all(Holding, self._core.day(facility, str(day)), "holdings")

    def free(self, facility: str, day: Day, minutes: int | None = None) -> FreeDoors:
        """Where an appointment of `minutes`, or of one slot, could start. Earliest first."""
        found = json.loads(self._core.free(facility, str(day), minutes))
        free = FreeDoors(_make(DoorSlot, each) for each in found["free"])
        free.refusal = found.get("refusal")
        return dated(free, found.get("block_time"))

    def book(
        self,
        facility: str,
        start: Time,
        minutes: int | None,
        load: str,
        *,
        door: str | None = None,
        details: Details | None = None,
        private: Details | None = None,
        load_type: str | None = None,
        latest_start: Time | None = None,
        hold_seconds: int | None = None,
        warn: bool = False,
        request_key: str | None = None,
    ) -> Appointment:
        """Books `door`, or else the first that is free, and raises `Taken` if none is.

        It takes the earliest start up to `latest_start`. With `hold_seconds`, it lapses unless it is confirmed by then.
        `minutes` may be None with a `load_type`. With `warn`, each other appointment of the load at that time is a warning.
        The facility's owner can read the `details`, and only this broker can read what is `private`.
        """
        request = _json(
            facility=facility,
            start=start,
            minutes=minutes or 0,
            load=load,
            door=door,
            details=details,
            private=private,
            load_type=load_type,
            latest_start=latest_start,
            hold_seconds=hold_seconds,
        )
        booked = self._core.book(request, request_key)
        for warning in self._core.warnings(booked) if warn else ():
            warnings.warn(warning, stacklevel=2)
        return _one(Appointment, booked)

    def put_stop(
        self,
        load: str,
        stop: str,
        facility: str,
        start: Time,
        minutes: int | None,
        *,
        door: str | None = None,
        details: Details | None = None,
        private: Details | None = None,
        load_type: str | None = None,
        latest_start: Time | None = None,
        hold_seconds: int | None = None,
        give_up_approval: bool = False,
        rebook: bool = False,
        second_door: bool = False,
        adopt: str | None = None,
        request_key: str | None = None,
    ) -> Synced:
        """Makes a stop match: it books, moves, edits or leaves alone. docs/reference/stops.md has the rules.

        If this raises `Taken`, what stood still stands. It does so too if the facility's owner has evicted the stop's
        appointment, until the stop asks for another time or for `rebook`.
        """
        request = _json(
            facility=facility,
            start=start,
            minutes=minutes or 0,
            door=door,
            details=details,
            private=private,
            load_type=load_type,
            latest_start=latest_start,
            hold_seconds=hold_seconds,
            give_up_approval=give_up_approval,
            rebook=rebook,
            second_door=second_door,
            adopt=adopt,
        )
        synced = _make(Synced, json.loads(self._core.put_stop(load, stop, request, request_key)))
        if synced.appointment and synced.appointment.state in ("evicted", "lapsed", "queued"):
            taken = Taken(f"Not booked. {synced.notice}", ())
            taken.repeat = synced.repeat
            raise taken
        return synced

    def cancel_stop(self, load: str, stop: str, *, request_key: str | None = None) -> Synced:
        """Cancels the stop's appointment, if it has one, and forgets the stop."""
        return _make(Synced, json.loads(self._core.cancel_stop(load, stop, request_key)))

    def stop(self, load: str, stop: str) -> Appointment:
        """The stop's appointment, even if that has been evicted. It raises `NotFound` if there is none."""
        return _one(Appointment, self._core.stop(load, stop))

    def book_trip(
        self, appointments: Sequence[Request], *, space: Mapping[str, Any] | None = None, request_key: str | None = None
    ) -> Trip:
        """Books all of `appointments` and `space`, which has `trailer`, `day` and `pallets`, or raises `Taken`."""
        return _one(Trip, self._core.book_trip(_json(appointments=appointments, space=space), request_key))

    def book_batch(
        self,
        rows: Sequence[Request] | str | bytes,
        *,
        weeks: int = 1,
        share: Sequence[str] | None = None,
        private: Sequence[str] = (),
        ignore: Sequence[str] = (),
        columns: Mapping[str, str] | None = None,
        date_order: Literal["mdy", "dmy", "ymd"] | None = None,
        sheet: str | None = None,
        sync: bool = False,
        give_up_approval: bool = False,
        rebook: bool = False,
        second_door: bool = False,
        dry_run: bool = False,
        progress: Callable[[int, int], object] | None = None,
        request_key: str | None = None,
    ) -> Batch:
        """Books each of `rows`, which may be the text of a CSV file or the bytes of an .xlsx file, in so many weeks running.

        Only the columns in `share` go into the details, which the facility's owner can read. Unless `share` is given, it
        warns of any that are left out. Those in `ignore` do not bear on a booking, whatever their names suggest.
        A row whose load has another appointment at its facility is refused, unless `second_door` is true.
        `columns` has the heading of each field that the sheet names otherwise, and those in `private` are kept for this
        broker alone. With `sync`, each row's stop is made to match, as by `put_stop`, or is cancelled if the row says so.

        Run again, it books only what is missing. `progress` is told how many bookings have ended, and of how many.
        If it cannot go on after that, it raises `Undecided`.
        """
        source: dict[str, object] = {"share": share, "private": private, "ignore": ignore, "columns": columns}
        source |= {"date_order": date_order, "sheet": sheet, "sync": sync, "give_up_approval": give_up_approval, "rebook": rebook}
        if isinstance(rows, bytes):
            source["xlsx"] = base64.b64encode(rows).decode()
        else:
            source["csv" if isinstance(rows, str) else "appointments"] = rows
        limit = 500 if progress and not dry_run and not sync else None
        ended = Batch()
        while True:
            request = _json(**source, weeks=weeks, second_door=second_door, dry_run=dry_run, offset=len(ended), limit=limit)
            try:
                batch = json.loads(self._core.book_batch(request, request_key))
            except NotSaved as trouble:
                if not ended:
                    raise
                words = f"Not confirmed: the batch stopped after {len(ended)} bookings, which may be saved."
                raise Undecided(f"{words} Run it again to book only what is missing.", None) from trouble
            if share is None and batch["left_out"] and not ended:
                words = "To show one to the facility's owner, name it in `share`."
                warnings.warn(f"These columns are left out: {', '.join(batch['left_out'])}. {words}", stacklevel=2)
            ended += (_make(BatchRow, each) for each in batch["rows"])
            if progress:
                progress(len(ended), batch["total"])
            if len(ended) >= batch["total"]:
                if len({(each.row, each.week) for each in ended}) < batch["total"]:
                    words = "Not confirmed: a facility was made between two steps, so some rows were left out."
                    raise Undecided(f"{words} Run it again to book only what is missing.", None)
                ended.sort(key=lambda each: (each.row, each.week))
                ended.shared, ended.private, ended.left_out = batch["shared"], batch.get("private", []), batch["left_out"]
                return ended

    def confirm(self, id: str, *, request_key: str | None = None) -> None:
        """Makes a held appointment permanent, or raises `Refused` if it has lapsed."""
        self._core.confirm(id, request_key)

    def edit(
        self,
        id: str,
        *,
        load: str | None = None,
        details: Details | None = None,
        private: Details | None = None,
        replaces: int | None = None,
        request_key: str | None = None,
    ) -> None:
        """Changes the load, all of the details, or all of the private fields. `replaces` is as for a move."""
        self._core.edit_load(id, _json(load=load, details=details, private=private, replaces=replaces), request_key)

    def move(
        self,
        id: str,
        start: Time,
        *,
        door: str | None = None,
        minutes: int | None = None,
        replaces: int | None = None,
        give_up_approval: bool = False,
        request_key: str | None = None,
    ) -> Appointment:
        """If this raises `Taken`, the appointment stands where it was.

        `replaces` is its `version` when it was read. If it has been moved since, this raises `Refused`. Its `sequence`
        does as well, unless the federation began with a recovery or a restore.

        Where a facility requires approval, a booked appointment moves only with `give_up_approval`, and is then a request.
        """
        to = _json(start=start, door=door, minutes=minutes, replaces=replaces, give_up_approval=give_up_approval)
        return _one(Appointment, self._core.move_to(id, to, request_key))

    def cancel(self, id: str, *, replaces: int | None = None, request_key: str | None = None) -> None:
        """`replaces` is as for a move."""
        self._core.cancel(id, replaces, request_key)

    def appointment(self, id: str) -> Appointment:
        return _one(Appointment, self._core.appointment(id))

    def appointments(
        self,
        day: Day | None = None,
        *,
        load: str | None = None,
        state: State | None = None,
        cancelled: bool = False,
        partial: bool = False,
        first: Day | None = None,
        last: Day | None = None,
        facility: str | None = None,
        q: str | None = None,
        limit: int | None = None,
        after: str | None = None,
    ) -> Appointments:
        """This broker's appointments at every facility, which start on that `day`, or from the day `first` to the day `last`.

        `load` is a whole load, and `q` is part of a load or of any value in `details` or `private`. With any argument
        from `first` on, the answer is one page, of 200 unless it has a `limit`. Its `next` is the `after` of the next.

        It fails if a facility cannot be read. A `partial` list names that in `unread` instead, and has the rest.
        """
        search = _search(
            day, first, last, load=load, state=state, cancelled=cancelled, partial=partial,
            facility=facility, q=q, limit=limit, after=after,
        )  # fmt: skip
        return _page(self._core.search(search))

    def history(self, id: str) -> Listed[Revision]:
        """Every state that the appointment has been in, oldest first."""
        return _all(Revision, self._core.history(id), "revisions")

    def visits_csv(self, first: Day, last: Day, *, free_minutes: int | None = None) -> str:
        """A line for each appointment on those days, with its lateness, and its detention beyond 120 or `free_minutes`."""
        return self._core.visits_csv(None, _days(first, last, free_minutes))

    def receipt(self, id: str, *, height: int | None = None) -> bytes:
        """A file for `harborline verify`, which proves the newest revision or the one at `height`."""
        return self._core.receipt(id, height)

    def changes(self, *, after: str | int, progress: bool = False) -> ChangeFeed:
        """Follows this broker's appointments from just after a place, such as `Broker.place()`.

        With `progress`, an empty step says when the feed has `caught_up`, and again every 15 s.
        It refuses the places and heights that `Broker.watch` does.
        """
        return ChangeFeed(self._core.changes(str(after), None, progress), str(after))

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


class Dock:
    """A facility, from `Freight.dock`. Unless this broker owns it, each method raises `Denied`."""

    def __init__(self, core: _core.Freight, facility: str) -> None:
        self._core = core
        self._facility = facility

    def visits(
        self,
        day: Day | None = None,
        *,
        load: str | None = None,
        state: State | None = None,
        cancelled: bool = False,
        first: Day | None = None,
        last: Day | None = None,
        q: str | None = None,
        limit: int | None = None,
        after: str | None = None,
    ) -> Appointments:
        """Every broker's appointments here, chosen as by `Freight.appointments`. With no day, from 24 hours ago on."""
        search = _search(day, first, last, load=load, state=state, cancelled=cancelled, q=q, limit=limit, after=after)
        return _page(self._core.visits(self._facility, search))

    def visit(self, id: str, *, holder: str | None = None) -> Appointment:
        return _one(Appointment, self._core.visit(self._facility, id, _json(holder=holder)))

    def set_state(
        self,
        id: str,
        state: Literal["booked", "arrived", "completed", "no_show", "evicted"],
        *,
        at: Time | None = None,
        reason: str | None = None,
        holder: str | None = None,
        replaces: int | None = None,
        request_key: str | None = None,
    ) -> None:
        """Approves, marks or evicts an appointment. Its holder is told, and can read the reason.

        `at` says when a truck arrived or was completed, if that is not now.
        `replaces` is the `version` that was read. If the appointment has changed since, the ruling is refused.
        """
        ruling = _json(state=state, at=at, reason=reason, holder=holder, replaces=replaces)
        self._core.rule(self._facility, id, ruling, request_key)

    def move(
        self,
        id: str,
        start: Time | None = None,
        *,
        door: str | None = None,
        minutes: int | None = None,
        reason: str | None = None,
        holder: str | None = None,
        replaces: int | None = None,
        request_key: str | None = None,
    ) -> Appointment:
        """Gives a visitor another start, door or length. If this raises `Taken`, the appointment stands where it was."""
        to = _json(start=start, door=door, minutes=minutes, reason=reason, holder=holder, replaces=replaces)
        return _one(Appointment, self._core.move_visit(self._facility, id, to, request_key))

    def waiting(self) -> int:
        """How many requests wait for approval."""
        return int(json.loads(self._core.waiting(self._facility))["waiting"])

    def visits_csv(self, first: Day, last: Day, *, free_minutes: int | None = None) -> str:
        """A line for each visit here, as `Freight.visits_csv` gives its holder."""
        return self._core.visits_csv(self._facility, _days(first, last, free_minutes))

    def evict_all(self, broker: str, *, reason: str | None = None, request_key: str | None = None) -> Evicted:
        """Evicts each of `broker`'s appointments that has not ended or been marked. Bar the broker first."""
        evicted = self._core.evict_all(self._facility, _json(broker=broker, reason=reason), request_key)
        return _make(Evicted, json.loads(evicted))

    def changes(self, *, after: str | int, progress: bool = False) -> ChangeFeed:
        """Follows every appointment here, as `Freight.changes` follows this broker's own."""
        return ChangeFeed(self._core.changes(str(after), self._facility, progress), str(after))

    def report(self, first: Day, last: Day) -> Listed[BrokerReport]:
        return _all(BrokerReport, self._core.report(self._facility, str(first), str(last)), "brokers")

    def report_csv(self, first: Day, last: Day) -> str:
        return str(json.loads(self._core.report(self._facility, str(first), str(last)))["csv"])


_TIMES = {"start", "due_at", "lapses_at", "arrived_at", "completed_at", "arrival_marked_at", "completion_marked_at", "freed_from"}


def _days(first: Day, last: Day, free_minutes: int | None) -> str:
    return _json(**{"from": str(first)}, to=str(last), free_minutes=free_minutes)


def _search(day: Day | None, first: Day | None, last: Day | None, **rest: object) -> str:
    days = {"day": day, "from": first, "to": last}
    return _json(**{name: str(each) for name, each in days.items() if each is not None}, **rest)


def _page(answer: str) -> Appointments:
    found = json.loads(answer)
    listed = Appointments(_make(Appointment, each) for each in found["appointments"])
    listed.unread, listed.next = found.get("unread", []), found["next"]
    return dated(listed, found.get("block_time"))


def _is_skipped(time: datetime) -> bool:
    """Whether its zone's clocks skip `time`. PEP 495 gives such a time the offset from before the change, unless `fold` is 1."""
    before, after = time.replace(fold=0).utcoffset(), time.replace(fold=1).utcoffset()
    return before is not None and after is not None and before < after


def _json(**request: object) -> str:
    def plain(value: object) -> object:
        if isinstance(value, datetime) and _is_skipped(value):
            if not (zone := getattr(value.tzinfo, "key", None)):
                raise ValueError(f"the clocks of its time zone skip {value:%Y-%m-%d %H:%M}")
            # With its zone the time contradicts itself, which is refused unless a request key has saved it already.
            return f"{value.isoformat()}[{zone}]"
        if isinstance(value, date):
            return value.isoformat()
        if isinstance(value, Mapping):
            return dict(value)
        raise TypeError(f"JSON cannot hold {value!r}")

    return json.dumps(request, default=plain)


def _make(kind: type[T], found: Mapping[str, Any]) -> T:
    made = dict(found)
    for name in made.keys() & _TIMES:
        made[name] = datetime.fromisoformat(made[name])
    if kind is Revision and made.get("time") is not None:
        made["time"] = datetime.fromtimestamp(made["time"] / 1000, UTC)
    if made.get("by"):
        made["peer"] = made["by"]["peer"]
    if made.get("current"):
        made["current"] = _make(kind, made["current"])
    if kind is Facility:
        made["stranded"] = [_make(Holding, each) for each in made.get("stranded", ())]
    if kind is TrailerRun:
        made["bookings"] = [_make(Space, each) for each in made["bookings"]]
    if kind is Trip:
        made["appointments"] = [_make(Appointment, each) for each in made["appointments"]]
    if "differences" in made:
        made["differences"] = [Difference(each["field"], each["from"], each["to"]) for each in made["differences"]]
    if made.get("space"):
        made["space"] = _make(Space, made["space"])
    if made.get("appointment"):
        made["appointment"] = _make(Appointment, made["appointment"])
    return kind(**{each.name: made[each.name] for each in fields(kind) if each.name in made})  # type: ignore[arg-type]


def _one(kind: type[T], answer: str) -> T:
    found = json.loads(answer)
    return dated(_make(kind, found), found.get("block_time"))


def _all(kind: type[T], answer: str, part: str) -> Listed[T]:
    found = json.loads(answer)
    return dated(Listed(_make(kind, each) for each in found[part]), found.get("block_time"))


def _revisions(answer: str) -> Revisions:
    found = json.loads(answer)
    revisions = Revisions(_make(Revision, each) for each in found["changes"])
    revisions.stranded_spaces = [_make(StrandedSpace, each) for each in found.get("stranded_spaces", ())]
    revisions.unread, revisions.caught_up = found.get("unread", []), found.get("caught_up", False)
    return revisions
