"""Open bugs in what commands say of a fault."""

import pytest
from conftest import KnownIssue
from scene import play


@pytest.mark.xfail(strict=True, raises=KnownIssue)
def test_audit_does_not_call_a_laptops_sound_genesis_damaged():
    play("offices/audit_of_a_laptop.py")


@pytest.mark.xfail(strict=True, raises=KnownIssue)
def test_a_webhook_names_its_dead_proxy():
    play("offices/dead_proxy.py")
