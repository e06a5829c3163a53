"""An open bug in replacing an office by the guide."""

import pytest
from conftest import KnownIssue
from scene import play


@pytest.mark.xfail(strict=True, raises=KnownIssue)
def test_an_office_that_is_replaced_by_the_guide_still_relays():
    play("offices/replaced_relay.py")
