"""An open bug of refilling the archive, which rests on where the keepers are drawn."""

import pytest
from conftest import KnownIssue
from scene import play


@pytest.mark.xfail(strict=False, raises=KnownIssue)
def test_an_archive_that_every_office_has_lost_is_refilled_from_former_offices():
    play("keepers/former_offices.py")
