"""No repeated tap or key answers a question of the console's, and nothing that was typed is discarded without one."""

import re

import pytest
import test_console
from console import close_door, edit, go, ours
from playwright.sync_api import expect
from test_console import DAY, SIZES, at, book, button, cell, confirm, field, look_over, result
from test_console_as_shown import panel, writes

browser, size, visit = test_console.browser, test_console.size, test_console.visit
desk, facility = test_console.desk, test_console.facility

# Slower than any double press.
SLOW_MS = 700


def cancel(federation, desk, facility):
    page = desk("b1")
    cell(page, "08:00", "1").get_by_text(facility).click()
    return page, "Cancel appointment…", "Cancel it", "Cancelled"


def evict(federation, desk, facility):
    page = desk("b3")
    cell(page, "08:00", "1").get_by_text(facility).click()
    return page, "Evict…", "Evict it", "Evicted"


def evict_all(federation, desk, facility):
    page = desk("b3")
    go(page, "Our dock")
    go(page, "Brokers")
    button(page, "b1").click()
    expect(panel(page)).to_contain_text("A bar stops")
    return page, "Evict all of its appointments…", "Evict them all", "1 appointment"


def strand(federation, desk, facility):
    page = desk("b3")
    edit(page, facility)
    close_door(page, "1")
    return page, "Save", "Save, and strand them", "Saved"


def give_back(federation, desk, facility):
    federation.ask("b3", f"PUT /v1/trailers/{facility}/{DAY}", {"pallets": 8})
    federation.ask("b1", f"POST /v1/trailers/{facility}/{DAY}/space", {"pallets": 2, "load": facility})
    page = desk("b1")
    go(page, "Trailers")
    button(page, re.compile(f"^{facility}")).click()
    return page, "Give back…", "Give them back", "Gave back"


def second_door(federation, desk, facility):
    page = desk("b1")
    cell(page, "08:00", "2").click()
    field(page, "Load").fill(facility)
    expect(panel(page)).to_contain_text("Free at 08:00")
    return page, "Book", "Book it all the same", "Booked"


QUESTIONS = [cancel, evict, evict_all, strand, give_back, second_door]


def middle(control):
    control.scroll_into_view_if_needed()
    box = control.bounding_box()
    return box["x"] + box["width"] / 2, box["y"] + box["height"] / 2


@pytest.mark.parametrize(
    ("reach", "size", "dock"), [(reach, size, f"{reach.__name__}-{size}") for reach in QUESTIONS for size in SIZES]
)
def test_no_repeated_press_answers_yes(federation, desk, facility, size, reach):
    federation.book("b1", facility, at("08:00"), facility, door="1")
    page, opener, yes, done = reach(federation, desk, facility)
    tap = page.touchscreen.tap if size == "phone" else page.mouse.click
    saved = []
    page.on("response", lambda it: "idempotency-key" in it.request.headers and it.ok and saved.append(it.url))

    def ask():
        page.wait_for_timeout(SLOW_MS)
        if not button(page, yes).is_visible():
            button(page, opener).click()
        expect(button(page, yes)).to_be_visible()

    def repeat(press, *how):
        for _ in range(3):
            page.wait_for_timeout(SLOW_MS)
            press(*how)
        page.wait_for_timeout(SLOW_MS)
        expect(result(page)).not_to_contain_text("Waiting for the federation")
        assert not saved

    # The second tap lands on the very button that says yes, which is the worst that any offset can do.
    first = middle(button(page, opener))
    ask()
    look_over(page, facility)
    repeat(tap, *middle(button(page, yes)))
    for key in ["Enter", "Space"]:
        ask()
        button(page, yes).focus()
        repeat(page.keyboard.press, key)
    repeat(tap, *first)

    ask()
    tick, no, last = (each.bounding_box() for each in page.locator(".question :is(.check, button)").all())
    assert tick["y"] + tick["height"] < no["y"] and no["y"] + no["height"] < last["y"]
    assert (no["x"], no["width"]) == (last["x"], last["width"]) == (tick["x"], tick["width"]) and no["height"] > 40
    confirm(page, yes)
    expect(result(page).locator(".good")).to_contain_text(done)


def test_a_bar_is_not_lifted_by_the_second_tap_that_made_it(federation, desk, facility):
    federation.ask("b3", "PUT /v1/barred/b2")
    page = desk("b3")
    sent = writes(page)
    go(page, "Our dock")
    go(page, "Brokers")
    button(page, "b2").click()
    page.wait_for_timeout(SLOW_MS)
    button(page, re.compile("^Lift the bar")).click()
    page.wait_for_timeout(SLOW_MS)
    assert not sent
    confirm(page, "Lift the bar")
    expect(result(page)).to_contain_text("Lifted the bar on b2")


def test_a_repeated_enter_does_not_send_on_a_write_that_was_left_behind(desk):
    page = desk("b0")
    page.route("**/v1/appointments", lambda route: route.abort())
    book(page, "08:00", "1", "LEFT")
    expect(result(page)).to_contain_text("Not confirmed yet")
    page.close()
    page.context.add_init_script("{ const now = Date.now; Date.now = () => now() + 86_400_000 }")
    page = desk("b0")
    sent = writes(page)
    expect(result(page)).to_contain_text("Never confirmed")
    book(page, "10:00", "1", "NEXT")
    expect(page.locator("#notices")).to_contain_text("Booking NEXT was not sent")
    page.keyboard.press("Enter")
    assert "Never confirmed" in result(page).inner_text() and not sent


LEAVINGS = {
    "row": lambda page: button(page, re.compile("ROW-")).last.click(),
    "new": lambda page: button(page, "Find a door").click(),
    "trip": lambda page: button(page, "Book a trip…").click(),
    "cross": lambda page: button(page, "Close").click(),
    "escape": lambda page: [page.keyboard.press("Escape") for _ in range(5)],
}


@pytest.mark.parametrize("dock", LEAVINGS)
def test_a_filled_form_is_left_only_after_a_question(federation, desk, facility):
    federation.book("b0", facility, at("08:00"), f"ROW-{facility}")
    page = desk("b0")
    go(page, "Our day")
    button(page, "Find a door").click()
    field(page, "Load").fill("TYPED")
    field(page, "Notes").fill("Keep dry")
    LEAVINGS[facility](page)
    assert "Discard what you typed?" in panel(page).inner_text()
    look_over(page, f"discard-{facility}")
    button(page, "Keep typing").click()
    expect(field(page, "Notes")).to_have_value("Keep dry")
    LEAVINGS[facility](page)
    confirm(page, "Discard it")
    shown = {"row": "ROW-", "new": "Book a door", "trip": "Book a trip"}.get(facility)
    expect(panel(page).locator("h2")).to_contain_text([shown] if shown else [])
    assert "TYPED" not in panel(page).locator("input").evaluate_all("all => all.map(({ value }) => value)")


def test_a_form_that_is_kept_still_goes_with_another_cell(federation, desk, facility):
    page = desk("b0")
    cell(page, "08:00", "1").click()
    field(page, "Load").fill("KEPT")
    button(page, "Find a door").click()
    assert field(page, "Load").input_value() == "KEPT"
    cell(page, "10:00", "2").click()
    expect(panel(page)).to_contain_text("Free at 10:00")
    page.keyboard.press("Enter")
    expect(result(page)).to_contain_text("Booked KEPT for 10:00")
    assert len(ours(federation, "b0", facility)) == 1
