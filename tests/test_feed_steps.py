"""A feed's steps share one place while a facility is unread."""

from __future__ import annotations

import json
from datetime import timedelta
from typing import Any

import pytest
from harborline.freight import ChangeFeed


class StandingCore:
    """Keeps a step until its place is named, as the core does. A signal comes just as the second step is ready."""

    def __init__(self) -> None:
        self.count = 0

    def next(self, reached: str, _timeout: timedelta | None) -> tuple[str, str]:
        if reached == "7" or self.count == 0:
            self.count += 1
            if self.count == 2:
                raise InterruptedError
        return "7", json.dumps({"height": 7, "changes": [], "unread": [f"facility {self.count}"]})


def test_a_signal_makes_a_feed_skip_no_step_while_its_place_stands_still() -> None:
    core: Any = StandingCore()
    feed = ChangeFeed(core, "7")
    assert feed.next().unread == ["facility 1"]
    with pytest.raises(InterruptedError):
        feed.next()
    assert [feed.next().unread for _ in range(2)] == [["facility 2"], ["facility 3"]]
