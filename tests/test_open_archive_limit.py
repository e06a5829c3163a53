"""An open bug of the archive's limit, which rests on timing."""

import pytest
from conftest import KnownIssue
from scene import play


@pytest.mark.xfail(strict=False, raises=KnownIssue)
def test_an_archive_that_catches_up_keeps_to_its_limit():
    play("keepers/archive_passes_its_limit.py")
