"""What the calls return. All of it has been proved against a certified block."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from datetime import UTC, datetime
from typing import Generic, TypeVar

T = TypeVar("T")


class Dated:
    block_time: datetime | None = None
    """In what a read returns, the date of the block that was read, by the log's clock."""


class Listed(list[T], Dated):
    """A list that a read returns."""


def dated(answer: T, unix_ms: int | None) -> T:
    """Gives `answer` its `block_time`, which takes no part in comparing answers."""
    if unix_ms is not None:
        object.__setattr__(answer, "block_time", datetime.fromtimestamp(unix_ms / 1000, UTC))
    return answer


@dataclass(frozen=True)
class Row(Dated):
    key: str
    value: bytes | None
    """None only in a watch, where it means that the key was deleted."""
    writer: str
    """The broker that wrote it."""
    written_at: int
    """The height of the block that it was written in."""
    version: str = field(default="", compare=False, repr=False)
    """For the `only_if` of `Broker.write`. Every write to the key changes it, and so does a restore."""

    @property
    def text(self) -> str | None:
        return None if self.value is None else self.value.decode()


@dataclass(frozen=True)
class Rows(Dated):
    """A folder's rows or a watch's changes, with none left out up to `height`."""

    height: int
    rows: tuple[Row, ...]
    place: str
    """That height, and which log it is of. A watch after this misses nothing and repeats nothing."""

    def __iter__(self) -> Iterator[Row]:
        return iter(self.rows)

    def __len__(self) -> int:
        return len(self.rows)


@dataclass(frozen=True)
class Receipt:
    """Where in the log a write was saved."""

    height: int
    index: int
    repeat: bool
    """Whether an earlier call had saved it already: one with the same request key, or the same booking."""


@dataclass(frozen=True)
class Booking:
    keys: tuple[str, ...]
    value: bytes
    receipt: Receipt
    stands: bool | None = True
    """False for a repeat of a booking that has since been released or replaced, and None if that was not known within 5 s."""


@dataclass(frozen=True)
class Done(Generic[T]):
    value: T
    """What the transaction's function returned."""
    receipt: Receipt | None
    """None if there was nothing to write."""
