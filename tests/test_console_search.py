"""The console's day searches, filters and rebooks."""

import re

import test_console
from console import go
from playwright.sync_api import expect
from test_console import at, button, field
from test_console_as_shown import panel

browser, size, visit = test_console.browser, test_console.size, test_console.visit
desk, facility = test_console.desk, test_console.facility


def test_the_day_finds_a_field_filters_by_state_and_rebooks_with_all_fields(federation, desk, facility):
    fields = {"details": {"po": "PO-77123", "notes": "dock 4"}, "private": {"rate": 900}}
    lost = federation.book("b1", facility, at("08:00"), "LOST", **fields)
    federation.book("b1", facility, at("10:00"), "KEPT", details={"po": "PO-77124"})
    federation.ask("b1", f"DELETE /v1/appointments/{lost}")
    page = desk("b1")
    go(page, "Our day")
    page.get_by_label("Find a load").fill("7712")
    page.keyboard.press("Enter")
    expect(page.locator("#view .line")).to_have_count(2)
    page.get_by_label("Only this state").select_option("cancelled")
    expect(page.locator("#view .line")).to_have_count(1)
    button(page, re.compile("LOST")).click()
    button(page, "Rebook…").click()
    expect(field(page, "Load")).to_have_value("LOST")
    expect(field(page, "Time")).to_have_value(at("08:00"))
    button(panel(page), "Book").click()
    expect(button(page, "Move…")).to_be_visible()
    [again] = federation.ask("b1", "GET /v1/appointments?load=LOST")["appointments"]
    assert {name: again[name] for name in fields} == fields
