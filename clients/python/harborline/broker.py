"""One broker's connection to a federation. Any number of threads may share it."""

import inspect
import json
import os
import sys
import tomllib
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from datetime import timedelta
from functools import cached_property
from os import PathLike
from pathlib import Path
from typing import Self, TypeVar

from . import _core
from .answers import Booking, Done, Receipt, Row, Rows, dated
from .errors import HarborlineError, Taken
from .freight import Freight

T = TypeVar("T")
Slot = str | Sequence[str]
"""One key, or several that are booked all together or not at all."""
Value = str | bytes


def connect(peer: str | PathLike[str], *, patience: float = 60) -> "Broker":
    """Acts for the broker whose peer's folder this is. That peer need not be running.

    A call goes on trying for `patience` seconds.
    """
    folder = Path(peer)
    settings = tomllib.loads((folder / "settings.toml").read_text())
    secrets = tomllib.loads((folder / "secrets.toml").read_text())
    pin, data = folder / "pin", folder / "data"
    # A peer that has yet to start, or has been wiped, has none. It must be able to use one that root makes.
    with suppress(FileExistsError, PermissionError):
        data.mkdir(mode=0o700)
        if sys.platform != "win32":
            os.chown(data, folder.stat().st_uid, -1, follow_symlinks=False)
    return Broker(
        (folder / "genesis").read_bytes(),
        bytes.fromhex(secrets["identity"]),
        sealing=bytes.fromhex(secrets["sealing"]) if "sealing" in secrets else None,
        contacts=settings.get("contacts", ()),
        pin=pin.read_bytes() if pin.exists() else None,
        # The peer's gateway keeps this file too, so a program starts from the highest block that either has seen.
        header_file=data / "gateway.header",
        patience=patience,
    )


class Transaction:
    """One attempt. Its reads are all of one height, and it commits only if none of them has changed."""

    def __init__(self, core: _core.Transaction) -> None:
        self._core = core

    def get(self, key: str) -> bytes | None:
        return self._core.get([key])[0]

    def get_all(self, keys: Iterable[str]) -> Sequence[bytes | None]:
        """Reads them all in one round trip."""
        return self._core.get(tuple(keys))

    def list(self, folder: str) -> dict[str, bytes]:
        """Every key directly in `folder`. Any other write there before this commits is a conflict."""
        return dict(self._core.list(folder))

    def put(self, key: str, value: Value) -> None:
        self._core.put(key, _bytes(value))

    def delete(self, key: str) -> None:
        self._core.delete(key)


class Watch:
    """The changes to a key or a folder, in order. An exception leaves it where it was."""

    def __init__(self, core: _core.Watch, place: str) -> None:
        self._core = core
        self.place = place
        """What to store: a new watch after this place misses nothing and repeats nothing."""

    @property
    def height(self) -> int:
        """The height of `place`."""
        return int(self.place.partition("@")[0])

    def next(self, timeout: float | None = None) -> Rows:
        """Waits for at least one change, and raises `TimeoutError` after `timeout` seconds without one.

        It raises a `HarborlineError` if the log has been stalled or out of reach for the connection's patience.
        """
        changes = self._core.next(self.place, None if timeout is None else timedelta(seconds=timeout))
        if changes is None:
            raise TimeoutError(f"no change was heard of in {timeout} s")
        rows = _rows(changes)
        # This comes last, since a signal's handler may raise at any call.
        self.place = rows.place
        return rows

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Rows:
        return self.next()


class Broker:
    """A write that is given a `request_key` takes effect once, however often and wherever it is asked for."""

    def __init__(
        self,
        genesis: bytes,
        secret: bytes,
        *,
        sealing: bytes | None = None,
        contacts: Sequence[str] = (),
        pin: bytes | None = None,
        header_file: str | PathLike[str] | None = None,
        patience: float = 60,
    ) -> None:
        """For a program that has a genesis file and an enrolled key's 32-byte seed. Most use `connect`."""
        kept = None if header_file is None else Path(header_file)
        self._core = _core.Connection(genesis, (secret, sealing), contacts, pin, kept, timedelta(seconds=patience))

    @cached_property
    def freight(self) -> Freight:
        """Facilities, appointments and trailer space."""
        return Freight(self._core.freight())

    def height(self) -> int:
        """The newest certified block that peers can show."""
        return self._core.height()

    def place(self) -> str:
        """That block's place: its height, and which log it is of. A watch or a feed can start there."""
        return self._core.place()

    def get(self, key: str, *, min_height: int = 0, fresh: bool = False) -> Row | None:
        """The key's newest value. That it has none is proved too.

        It reflects every write that was confirmed before this call, which takes a quorum to prove. With a
        `min_height` it is of that height or a later one, and is answered at once, also while the log is stalled.
        Its `block_time` then says how old it is. With `fresh` too, it is proved fresh all the same.
        """
        return next(iter(self.get_all([key], min_height=min_height, fresh=fresh)), None)

    def get_all(self, keys: Iterable[str], *, min_height: int = 0, fresh: bool = False) -> Rows:
        """Those of `keys` that have a value, as of one block. The answer has its `block_time` even if none has."""
        return _rows(self._core.get(tuple(keys), self._least(min_height, fresh), False))

    def get_versioned(self, key: str) -> tuple[bytes | None, str]:
        """The key's newest value and its version. Unlike `get`, this gives an absent key's version too."""
        return self._core.get_versioned(key)

    def list(
        self,
        folder: str,
        *,
        prefix: str = "",
        start: str = "",
        end: str | None = None,
        min_height: int = 0,
        fresh: bool = False,
    ) -> Rows:
        """The keys directly in `folder` whose names begin with `prefix`, from `start` up to but not including `end`.

        A key's name is what follows its last slash. Names are in the order of their UTF-8 bytes.
        """
        return _rows(self._core.list(folder, (prefix, start, end), self._least(min_height, fresh)))

    def _least(self, min_height: int, fresh: bool) -> int:
        return self._core.fresh_from(min_height) if fresh else min_height

    def watch(
        self, path: str, *, prefix: str = "", start: str = "", end: str | None = None, after: str | int | None = None
    ) -> Watch:
        """Follows a key, or the keys directly in a folder with its final slash, from just after a place or from now.

        `prefix`, `start` and `end` narrow a folder as they do for `list`.

        The watch raises `Invalid` if a recovery or a restore has left that place out: then list afresh. In a federation
        that began with either, it does so for a bare height too, which may be of the log before.
        """
        place = self.place() if after is None else str(after)
        return Watch(self._core.watch(path, (prefix, start, end), place), place)

    def write(
        self,
        writes: Mapping[str, Value | None],
        *,
        only_if: Mapping[str, str | None] | None = None,
        request_key: str | None = None,
    ) -> Receipt:
        """Makes all of `writes`, where None deletes, or else none of them.

        It raises `Changed` unless each key of `only_if` is still at that version, however long ago that was read. None
        in place of a version means that the key must hold no value.
        """
        values = {key: None if new is None else _bytes(new) for key, new in writes.items()}
        return Receipt(*self._core.write(values, dict(only_if or {}), request_key))

    def add(self, key: str, delta: int = 1, *, request_key: str | None = None) -> Done[int]:
        """Adds to a counter, which starts at 0, and returns its new value. It raises `Refused` rather than go below 0.

        Threads that add to one counter through one connection share transactions, and so do not conflict.
        """
        done = self.add_all({key: delta}, request_key=request_key)
        return Done(done.value[key], done.receipt)

    def add_all(self, deltas: Mapping[str, int], *, request_key: str | None = None) -> Done[dict[str, int]]:
        """Like `add`, for several counters, all or nothing."""
        counts, saved = self._core.add(dict(deltas), request_key)
        return Done(counts, Receipt(*saved))

    def book(
        self,
        slot: Slot,
        value: Value,
        *,
        or_else: Sequence[Slot] = (),
        also: Mapping[str, Value | None] | None = None,
        replaces: Booking | None = None,
        request_key: str | None = None,
    ) -> Booking:
        """Books `slot` or else the first of `or_else` that is free, and raises `Taken` if none is.

        Only if one is booked is `also` written, and the booking that it `replaces` released. If this broker has made
        the same booking already, that one is returned, and its receipt says that this is a repeat. Otherwise it raises
        `NotFound` unless this broker still has all that it `replaces`.

        A repeated `request_key` returns the first booking even if it has since been released. Its `stands` says so.
        """
        if isinstance(or_else, str):
            raise TypeError("or_else is a list of slots, so put this one in a list")
        choices = [(keys,) if isinstance(keys, str) else tuple(keys) for keys in (slot, *or_else)]
        writes = [(key, None if new is None else _bytes(new)) for key, new in (also or {}).items()]
        old = None if replaces is None else (replaces.keys, replaces.value)
        choice, saved, read_height = self._core.book(choices, _bytes(value), writes, old, request_key)
        if choice is None or saved is None:
            taken = self._taken([key for keys in choices for key in keys], read_height)
            taken.repeat = saved is not None and Receipt(*saved).repeat
            raise taken
        keys, receipt = choices[choice], Receipt(*saved)
        # With no request key, a repeat is a booking that was just found to stand.
        stands = self._core.still_holds(keys, _bytes(value)) if receipt.repeat and request_key is not None else True
        return Booking(keys, _bytes(value), receipt, stands)

    def move(
        self, booking: Booking, to: Slot, *, or_else: Sequence[Slot] = (), request_key: str | None = None
    ) -> Booking:
        """If this raises `Taken`, the booking stands where it was. One that is gone raises `NotFound`."""
        return self.book(to, booking.value, or_else=or_else, replaces=booking, request_key=request_key)

    def release(self, booking: Booking, *, request_key: str | None = None) -> bool:
        """Deletes those of its keys that still hold its value as this broker wrote it, and says whether any did."""
        return self._core.release(booking.keys, booking.value, request_key)

    def transact(self, body: Callable[[Transaction], T], *, request_key: str | None = None) -> Done[T]:
        """Runs `body` and commits what it wrote, running it afresh after each conflict.

        If `body` raises, nothing is saved. Under a `request_key` its result is stored in the log, where other brokers
        can read it, and so must be something that JSON can hold. So is the name of the class that it raises, and a
        repeat then raises `Refused`.
        """
        value: T

        def attempt(core: _core.Transaction) -> bytes:
            nonlocal value
            value = body(Transaction(core))
            if inspect.isawaitable(value) or inspect.isgenerator(value) or inspect.isasyncgen(value):
                raise TypeError("a transaction's function must not be async or yield, or return a generator: that runs too late")
            return b"" if request_key is None else json.dumps(value).encode()

        stored, saved = self._core.transact(attempt, request_key)
        if request_key is not None:
            value = json.loads(stored)
        return Done(value, None if saved is None else Receipt(*saved))

    def outcome(self, ticket: str) -> Receipt:
        """Settles an `Undecided`: returns if it was saved, and raises `NotSaved` or `Undecided` if not, or not yet."""
        return Receipt(*self._core.outcome(ticket))

    def _taken(self, keys: Sequence[str], height: int | None) -> Taken:
        holders: tuple[Row, ...] = ()
        advice = "Choose another slot."
        with suppress(HarborlineError):
            holders = _rows(self._core.get(keys, height or 0, height is not None)).rows
            if holders and holders[0].writer == self._core.name():
                advice = "That is your own broker: if it is this load, do not book it again."
        who = f"{holders[0].writer} has {holders[0].key}" if holders else "every choice was taken"
        return Taken(f"Not booked: {who}. Nothing changed. {advice}", holders)


def _bytes(value: Value) -> bytes:
    return value.encode() if isinstance(value, str) else value


def _rows(proved: "_core._Rows") -> Rows:
    height, place, rows, unix_ms = proved
    return dated(Rows(height, tuple(dated(Row(*row), unix_ms) for row in rows), place), unix_ms)
