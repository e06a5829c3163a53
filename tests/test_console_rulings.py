"""An owner rules only on what the console has shown, and a holder is told of a lapse."""

import pytest
import test_console
from console import go, hold, ours, settled
from playwright.sync_api import expect
from test_console import SIZES, at, button, cell, confirm, result

browser, size, visit = test_console.browser, test_console.size, test_console.visit
desk, facility = test_console.desk, test_console.facility


@pytest.mark.parametrize(("size", "dock"), [(size, f"stale-{size}") for size in SIZES])
def test_an_approval_is_of_the_request_that_was_shown(federation, desk, facility, size):
    federation.add_facility("b3", facility, requires_approval=True)
    id = federation.book("b0", facility, at("08:00"), "L1", door="1")
    page = desk("b3")
    cell(page, "08:00", "1").get_by_text("L1").click()
    ruling = hold(page, "**/state")
    button(page, "Approve").click()
    ruling()
    federation.ask("b0", f"POST /v1/appointments/{id}/move", {"start": at("12:00"), "minutes": 300})
    ruling().continue_()
    settled(page)
    assert [each["state"] for each in ours(federation, "b0", facility)] == ["requested"]
    expect(result(page)).to_contain_text("changed since")
    expect(page.locator("#panel")).to_contain_text("for 5 h")
    button(page, "Approve").press("Enter")
    expect(result(page)).to_contain_text("Approved L1")


def test_a_mark_follows_the_gates_own_and_undoes_no_colleagues(federation, visit, facility):
    id = federation.book("b0", facility, at("08:00"), "L2")
    federation.run("token", "create", "gate", "--scope", "gate", "--broker", "b3")
    page = visit(federation.run("console", "--broker", "b3", "--as", "gate", "--facility", facility) + "&load=L2")
    ruling = hold(page, "**/state")
    for mark in ["Arrived", "Completed"]:
        button(page, mark).click()
    ruling().continue_()
    expect(result(page)).to_contain_text("Marked L2 as completed")
    expect(page.locator("#view .tag")).to_have_text("Completed")

    ruling = hold(page, "**/state")
    button(page, "Arrived").click()
    confirm(page, "Mark it as arrived")
    ruling()
    federation.ask("b3", f"POST /v1/facilities/{facility}/appointments/{id}/state", {"state": "booked"})
    ruling().continue_()
    settled(page)
    assert [each["state"] for each in ours(federation, "b0", facility)] == ["booked"]


def test_a_hold_and_its_lapse_are_in_the_news_and_the_history(federation, desk, facility):
    page = desk("b1")
    expect(cell(page, "08:00", "1")).to_be_visible()
    federation.book("b1", facility, at("08:00"), "L3", hold_seconds=15)
    expect(page.locator("#news li")).to_contain_text(["L3 has lapsed", "L3 was held"])
    go(page, "Our day")
    page.get_by_label("Find a load").fill("L3")
    page.keyboard.press("Enter")
    page.locator("#view button", has_text="L3").click()
    page.get_by_text("History and receipt").click()
    expect(page.locator("details li")).to_contain_text(["Lapsed: it was not confirmed in time", "Held for 08:00"])
