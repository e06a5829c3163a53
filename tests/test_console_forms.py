"""The console saves what its dispatcher meant, and says so when an appointment cannot be kept."""

import re
from datetime import datetime

import pytest
from console import LAG_MS, edit, go, hold, ours
from playwright.sync_api import expect
from test_console import (  # noqa: F401
    DAY,
    PATIENCE_MS,
    SIZES,
    at,
    book,
    browser,
    button,
    cell,
    confirm,
    desk,
    facility,
    field,
    result,
    size,
    visit,
)


def notices(page, about):
    return page.locator("#notices .note", has_text=about)


def enter(page, load):
    """Books the first free door by keyboard."""
    page.keyboard.press("n")
    page.keyboard.type(load)
    expect(page.locator("#panel")).to_contain_text("Free at")
    page.keyboard.press("Enter")


def loads(federation, facility):
    return sorted((each["load"], each["details"] or None) for each in ours(federation, "b0", facility))


def close(federation, facility):
    federation.ask("b3", f"PATCH /v1/facilities/{facility}?strand=true", {"close": [{"start": DAY, "end": DAY}]})


def test_a_form_that_was_left_gives_nothing_to_the_next(federation, desk, facility):
    page = desk("b0")
    button(page, "Find a door").click()
    page.keyboard.type("OLD-1")
    field(page, "Notes").fill("Keep frozen")
    page.keyboard.press("Escape")
    expect(page.locator("#panel")).to_contain_text("Discard what you typed?")
    expect(field(page, "Load")).to_have_value("OLD-1")
    for key in ["Tab", "Space", "Enter"]:
        page.keyboard.press(key)
    enter(page, "X-2")
    expect(result(page)).to_contain_text("Booked")
    assert loads(federation, facility) == [("X-2", None)]


def test_loads_entered_while_another_is_being_saved_are_each_booked_as_typed(federation, desk, facility):
    page = desk("b0")
    request = hold(page, "**/v1/appointments")
    book(page, "12:00", "1", "Q-1")
    request()
    enter(page, "Q-2")
    enter(page, "Q-3")
    expect(notices(page, "has not been sent yet")).to_have_count(2, timeout=LAG_MS)
    request().continue_()
    expect(result(page)).to_contain_text("Booked Q-3")
    assert loads(federation, facility) == [("Q-1", None), ("Q-2", None), ("Q-3", None)]
    expect(notices(page, "Q-")).to_have_count(0)


def test_a_refusal_outlasts_the_next_booking(federation, desk, facility):
    page = desk("b0")
    request = hold(page, "**/v1/appointments")
    book(page, "12:00", "1", "R-1")
    request()
    federation.book("b1", facility, at("12:00"), "a rival's", door="1")
    enter(page, "R-2")
    request().continue_()
    expect(result(page)).to_contain_text("Booked R-2", timeout=LAG_MS)
    button(notices(page, "R-1 was not booked"), "Show it").click()
    expect(field(page, "Load")).to_have_value("R-1")


def test_another_slot_keeps_the_load_and_another_load_keeps_no_notes(federation, desk, facility):
    page = desk("b0")
    cell(page, "08:00", "1").click()
    page.keyboard.type("OLD-3")
    field(page, "Notes").fill("Keep frozen")
    cell(page, "10:00", "2").click()
    expect(page.locator("#panel")).to_contain_text("Free at 10:00")
    assert [field(page, name).input_value() for name in ["Load", "Notes"]] == ["OLD-3", "Keep frozen"]
    page.keyboard.type("X-4\n")
    expect(result(page)).to_contain_text("Booked")
    assert loads(federation, facility) == [("X-4", None)]


def test_a_trailers_next_load_replaces_the_one_being_saved(federation, desk):
    federation.ask("b3", f"PUT /v1/trailers/T-1/{DAY}", {"pallets": 8})
    page = desk("b0")
    go(page, "Trailers")
    button(page, re.compile("^T-1")).click()
    request = hold(page, "**/space")
    page.keyboard.type("P-1\nP-2")
    request().continue_()
    expect(result(page)).to_contain_text("Booked 1 pallet for P-1")
    assert field(page, "Load").input_value() == "P-2"


def test_one_load_is_booked_twice_for_one_time_only_on_purpose(federation, desk, facility):
    federation.book("b0", facility, at("08:00"), "TWICE", door="1")
    page = desk("b0")
    book(page, "08:30", "2", "twice ")
    expect(page.locator("#panel")).to_contain_text("TWICE already has an appointment at 08:00", timeout=LAG_MS)
    assert len(loads(federation, facility)) == 1
    confirm(page, "Book it all the same")
    expect(result(page)).to_contain_text("Booked twice")

    federation.add_facility("b3", "elsewhere")
    federation.book("b0", "elsewhere", at("14:00"), "FAR")
    book(page, "14:00", "1", "FAR")
    expect(result(page)).to_contain_text(re.compile("FAR also has an appointment at 14:00.*elsewhere"))


def test_a_whole_shift_can_be_booked_in_slots_of_five_minutes(federation, desk, facility):
    federation.add_facility("b3", facility, slot_minutes=5)
    page = desk("b0")
    cell(page, "06:00", "1").click()
    field(page, "Load").fill("LONG")
    field(page, "Length").select_option(label="12 h", timeout=LAG_MS)
    expect(field(page, "Time")).to_have_value(at("06:00"))
    button(page, "Book").click()
    expect(cell(page, "06:00", "1")).to_contain_text("12 h")


def test_a_range_of_doors_is_that_many_doors(federation, desk, facility):
    page = desk("b3")
    edit(page, facility)
    field(page, "Doors").fill("1-40")
    button(page, "Save").click()
    expect(result(page)).to_contain_text("Saved")
    assert federation.ask("b3", f"GET /v1/facilities/{facility}")["doors"] == [str(door) for door in range(1, 41)]


def test_the_day_turns_at_midnight(federation, visit):
    page = visit(federation.run("console"))
    expect(page.locator("#view")).to_contain_text("No appointments")
    for now, day in [(datetime(2100, 1, 5, 23, 59), "January 5"), (datetime(2100, 1, 6, 0, 1), "January 6")]:
        page.clock.set_system_time(now)
        expect(page.locator("#view")).to_contain_text(day, timeout=LAG_MS)
    button(page, "The day after").click()
    expect(page.locator("#view")).to_contain_text("January 7")


def test_a_new_time_zone_is_warned_of_and_its_holders_are_told(federation, desk, facility):
    federation.book("b0", facility, at("08:00"), "ZONED")
    owner, holder = desk("b3"), desk("b0")
    edit(owner, facility)
    field(owner, "Time zone").fill("America/New_York")
    expect(owner.locator("#panel")).to_contain_text("other times than were agreed", timeout=LAG_MS)
    button(owner, "Save").click()
    expect(result(owner)).to_contain_text("would strand b0's appointment")
    confirm(owner, "Save, and strand them")
    expect(notices(holder, "ZONED")).to_contain_text("60 minutes later")


@pytest.mark.parametrize(("size", "dock"), [(size, f"told-{size}") for size in SIZES])
def test_a_holder_is_told_of_a_stranding_in_every_view(federation, visit, facility, size):
    federation.book("b2", facility, at("08:00"), "S-1")
    page = visit(federation.run("console", "--broker", "b2") + "&view=federation")
    expect(page.locator("#seats .seats i")).to_have_count(200)
    close(federation, facility)
    notice, panel = notices(page, facility), page.locator("#panel")
    expect(notice).to_contain_text(re.compile("S-1 no longer stands.*closed"), timeout=LAG_MS)
    # A console that was not open at the time is told too.
    page.reload()
    button(notice, "Show it").click()
    expect(panel.locator(".tag.bad")).to_have_text("Must be moved")
    expect(notice).to_be_visible()
    assert page.evaluate("document.documentElement.scrollWidth <= innerWidth")

    federation.ask("b3", f"PATCH /v1/facilities/{facility}", {"reopen": True})
    expect(notice).to_have_count(0)
    expect(panel.locator(".tag.good")).to_have_text("Booked")
    page.get_by_text("History and receipt").click()
    expect(panel.locator("details li")).to_contain_text(["Allowed again", re.compile("Stranded by the facility's owner.*closed"), "Booked for 08:00"])


def test_nothing_stays_green_once_a_booking_is_stranded(federation, desk, facility):
    page = desk("b1")
    book(page, "08:00", "1", "S-2")
    expect(page.locator("#panel .tag.good")).to_be_visible()
    close(federation, facility)
    expect(page.locator("aside .good")).to_have_count(0, timeout=LAG_MS)
    button(notices(page, "S-2"), "Hide").click()
    with page.expect_response("**/v1/stranded-appointments?*"):
        page.reload()
    expect(cell(page, "08:00", "1")).to_have_attribute("aria-label", re.compile("stranded"))
    expect(notices(page, "S-2")).to_have_count(0)


@pytest.mark.parametrize(("dock", "advice", "actions"), [("queued", "Move or cancel it", 1), ("evicted", "Book it again", 0)])
def test_an_appointment_with_no_door_says_so(federation, desk, facility, advice, actions):
    """No request to a gateway makes these states, so a true answer is changed on its way to the page."""
    id = federation.book("b0", facility, at("08:00"), facility)
    lost = federation.ask("b0", f"GET /v1/appointments/{id}") | {"state": facility, "stranded": "another has door 1"}
    page = desk("b0")
    page.route(f"**/v1/appointments/{id}?*", lambda route: route.fulfill(json=lost))
    cell(page, "08:00", "1").click()
    expect(page.locator("#panel .tag.bad")).to_have_text(f"{facility.title()}: has no door", timeout=LAG_MS)
    expect(page.locator("#panel")).to_contain_text(advice)
    expect(button(page, "Move…")).to_have_count(actions)


def test_a_repeat_says_what_has_become_of_the_booking(federation, desk, facility):
    page = desk("b0")
    request = hold(page, "**/v1/appointments")
    book(page, "08:00", "1", "LATE")
    id = request().fetch(timeout=PATIENCE_MS).json()["appointment"]["id"]
    federation.ask("b0", f"POST /v1/appointments/{id}/move", {"start": at("14:00")})
    request().abort()
    expect(result(page).locator(".wary")).to_contain_text("Booked LATE, but it has since been moved, and is at 14:00", timeout=LAG_MS)
    expect(page.locator("#panel")).to_contain_text("14:00 for 1 h")
