"""A visit in motion, as its facility's owner and its dispatcher see it."""

import pytest
import test_console
from console import go
from playwright.sync_api import expect
from test_console import at, button, cell, look_over

browser, size, visit = test_console.browser, test_console.size, test_console.visit
desk = test_console.desk


@pytest.fixture
def facility(federation):
    federation.add_facility("b3", "JOL-1")
    return "JOL-1"


def agree(page, words):
    page.get_by_label("Yes, I am sure").check()
    button(page, words).press("Space")


def test_an_owner_moves_and_marks_a_visit_whose_holder_is_told_and_extends_it(federation, desk, facility):
    id = federation.book("b1", facility, at("08:00"), "48213", door="1")
    holder, owner = desk("b1"), desk("b3")
    cell(owner, "08:00", "1").get_by_text("48213").click()
    button(owner, "Reschedule…").press("Space")
    owner.get_by_label("Start, by the facility's clocks").fill(at("10:00")[:16])
    owner.get_by_label("Reason, which the broker is shown").fill("Door 1 is stuck")
    owner.locator(".question").get_by_label("Door", exact=True).fill("2")
    look_over(owner, "owners-move")
    agree(owner, "Save the change")
    expect(holder.locator("#notices")).to_contain_text("48213 was moved by the facility", timeout=15_000)

    expect(owner.locator("#panel")).to_contain_text("door 2")
    button(owner, "Earlier…").press("Space")
    owner.get_by_label("Minutes ago").fill("20")
    look_over(owner, "stated-mark")
    agree(owner, "Save the time")

    cell(holder, "10:00", "2").get_by_text("48213").click()
    expect(holder.locator("#panel .tag")).to_have_text("Arrived")
    look_over(holder, "moved-visit")
    now = federation.ask("b1", f"GET /v1/appointments/{id}")
    assert (now["start"], now["moved_by_owner"]) == (at("10:00"), True) and now["arrived_at"] < now["arrival_marked_at"]
    button(holder, "Extend…").press("Space")
    holder.get_by_label("Minutes in all").fill("120")
    agree(holder, "Extend it")
    expect(holder.locator("#panel")).to_contain_text("for 2 h")


def test_a_holder_saves_its_visits_as_a_file(federation, desk, facility):
    id = federation.book("b2", facility, at("14:00"), "48214", door="3")
    holder = desk("b2")
    go(holder, "Our day")
    with holder.expect_download() as file:
        button(holder, "Save each visit").click()
    header, line = file.value.path().read_text().splitlines()
    assert header.endswith(",detention_minutes") and line.startswith(f"{id},JOL-1,b2,48214,3,")
