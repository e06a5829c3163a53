"""A batch that is sent in steps ends as a whole."""

import json

import pytest
from harborline.errors import Unavailable, Undecided
from harborline.freight import Freight


class FailsAt:
    """Stands in for the compiled client: it answers one row at each step, and fails at step number `offset`."""

    def __init__(self, offset):
        self._core = self
        self.offset = offset

    def book_batch(self, request, request_key):
        if json.loads(request)["offset"] == self.offset:
            raise Unavailable("Nothing changed: no peer gave an answer.")
        row = {"row": 1, "week": 1, "load": "L1", "result": "booked", "message": "", "appointment": None}
        return json.dumps({"total": 2, "rows": [row], "shared": [], "left_out": []})


@pytest.mark.parametrize(("offset", "ending"), [(0, Unavailable), (1, Undecided)])
def test_a_batch_says_that_nothing_changed_only_before_its_first_step(offset, ending):
    with pytest.raises(ending):
        Freight.book_batch(FailsAt(offset), "a sheet", progress=lambda ended, total: None)


def test_a_batch_whose_steps_answer_twice_for_one_row_is_not_called_finished() -> None:
    with pytest.raises(Undecided, match="left out"):
        Freight.book_batch(FailsAt(None), "a sheet", progress=lambda ended, total: None)
