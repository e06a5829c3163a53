from collections.abc import Callable, Sequence
from datetime import timedelta
from pathlib import Path
from typing import final

_Rows = tuple[int, Sequence[tuple[str, bytes | None, str, int]]]
_Saved = tuple[int, int, bool]

__all__ = ["Connection", "Transaction", "Watch"]

@final
class Connection:
    def __new__(
        cls,
        genesis: bytes,
        secret: bytes,
        contacts: Sequence[str],
        pin: bytes | None,
        header_file: Path | None,
        patience: timedelta,
    ) -> Connection: ...
    def height(self) -> int: ...
    def name(self) -> str: ...
    def get(self, keys: Sequence[str], height: int, exactly: bool) -> _Rows: ...
    def list(self, folder: str, min_height: int) -> _Rows: ...
    def watch(self, path: str, after: int) -> Watch: ...
    def book(
        self,
        any_of: Sequence[Sequence[str]],
        value: bytes,
        also: Sequence[tuple[str, bytes | None]],
        replaces: tuple[Sequence[str], bytes] | None,
        request_key: str | None,
    ) -> tuple[int | None, _Saved | None, int | None]: ...
    def release(self, keys: Sequence[str], value: bytes, request_key: str | None) -> bool: ...
    def transact(
        self, body: Callable[[Transaction], bytes], request_key: str | None
    ) -> tuple[bytes, _Saved | None]: ...
    def outcome(self, ticket: str) -> _Saved: ...

@final
class Transaction:
    def get(self, keys: Sequence[str]) -> Sequence[bytes | None]: ...
    def list(self, folder: str) -> Sequence[tuple[str, bytes]]: ...
    def put(self, key: str, value: bytes) -> None: ...
    def delete(self, key: str) -> None: ...

@final
class Watch:
    def next(self, timeout: timedelta | None) -> _Rows | None: ...
