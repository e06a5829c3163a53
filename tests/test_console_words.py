"""The console says what is so, soon enough, and in a dispatcher's words."""

import re
from datetime import datetime
from zoneinfo import ZoneInfo

import pytest
import test_console
from console import edit, go, hold, settled
from playwright.sync_api import expect
from test_console import DAY, at, book, button, cell, confirm, field, look_over, result
from test_console_as_shown import NEXT_DAY, at_each_size, panel
from test_console_forms import close

browser, size, visit = test_console.browser, test_console.size, test_console.visit
desk, facility = test_console.desk, test_console.facility


@pytest.mark.parametrize(("dock", "said"), [("stranded", "no longer stands.*closed"), ("unread", "could not read")])
def test_a_hold_is_confirmed_in_green_only_if_it_is_known_to_stand(federation, desk, facility, said):
    id = federation.book("b0", facility, at("08:00"), facility, door="1", hold_seconds=3600)
    page = desk("b0")
    cell(page, "08:00", "1").get_by_text(facility).click()
    request = hold(page, "**/confirm")
    button(page, "Confirm the hold").click()
    request()
    if facility == "stranded":
        close(federation, facility)
    else:
        page.route(f"**/v1/appointments/{id}?*", lambda route: route.abort())
    request().continue_()
    expect(result(page)).to_contain_text("Confirmed the hold")
    assert re.search(f"Confirmed the hold, but .*{said}", result(page).inner_text())
    expect(result(page).locator(".good")).to_have_count(0)


@at_each_size("pallets")
def test_pallets_that_outlast_their_trip_are_told_of(federation, desk, facility, size):
    federation.ask("b3", f"PUT /v1/trailers/{facility}/{DAY}", {"pallets": 9})
    stops = [{"facility": facility, "start": at("08:00", day), "minutes": 60, "load": facility} for day in [DAY, NEXT_DAY]]
    space = {"trailer": facility, "day": DAY, "pallets": 4}
    federation.ask("b1", "POST /v1/trips", {"appointments": stops, "space": space})
    page, told = desk("b1"), f"has 4 pallets on trailer {facility}"
    go(page, "Our day")
    page.get_by_label("Find a load").fill(facility)
    page.keyboard.press("Enter")
    expect(page.locator("#view")).to_contain_text(told)
    button(page, re.compile(f"{NEXT_DAY} {facility}")).click()
    button(page, "Cancel appointment…").click()
    expect(page.locator(".question")).to_contain_text(told)
    look_over(page, facility)
    confirm(page, "Cancel it")
    expect(panel(page).locator("h2")).to_contain_text("Cancelled")
    expect(panel(page)).to_contain_text(told)
    button(panel(page), "Show the trailer").press("Space")
    button(page, "Give back…").press("Space")
    confirm(page, "Give them back")
    expect(page.locator("#view")).not_to_contain_text(told)


def test_a_refused_move_names_the_box_to_tick(federation, desk, facility):
    federation.add_facility("b3", facility, requires_approval=True)
    id = federation.book("b0", facility, at("08:00"), "APPROVED", door="1")
    federation.ask("b3", f"POST /v1/facilities/{facility}/appointments/{id}/state", {"state": "booked"})
    page = desk("b0")
    cell(page, "08:00", "1").get_by_text("APPROVED").click()
    button(page, "Move…").click()
    field(page, "Time").select_option(label="10:00")
    button(page, "Move it").click()
    settled(page)
    assert re.search("tick “Give up the confirmed time for a request”.\\s*×$", result(page).inner_text())


@pytest.mark.parametrize(
    ("dock", "name", "text", "said"),
    [
        ("load", "Load", "L" * 201, "a load needs a name, of up to 200 letters"),
        ("notes", "Notes", "n" * 9000, "the notes and details are too long"),
        ("name", "Name", "n" * 300, "a facility needs a name"),
        ("limit", "Appointments a day", "0", "“Appointments a day for each broker” is at least 1"),
        ("days", "Most days", "0", "“Most days ahead” is from 1"),
    ],
    ids=lambda value: value[:12],
)
def test_a_refusal_speaks_of_the_form(desk, facility, name, text, said):
    page, is_booking = desk("b3"), facility in ["load", "notes"]
    if is_booking:
        cell(page, "08:00", "1").click()
        field(page, "Load").fill("WORDS")
    else:
        edit(page, facility)
    field(page, name).fill(text)
    button(page, "Book" if is_booking else "Save").click()
    expect(result(page).locator(".bad")).to_be_visible()
    assert said in result(page).inner_text()


def test_a_stale_peer_is_not_told_by_its_height(desk):
    """The refusal is made here, in the words of `client::Error::Stale`."""
    error = (
        "Nothing changed: the peers that answered may be stale, at height 723. Check your connection, and whether the "
        "log has stopped. A read that names a height that they have is still answered."
    )
    page = desk("b0")
    page.route("**/v1/appointments?*", lambda route: route.fulfill(status=503, json={"error": error}))
    go(page, "Our day")
    expect(page.locator("#trouble")).to_contain_text("may be out of date")
    assert page.locator("#trouble").inner_text().endswith("latest bookings. Check the office's connection.")


@at_each_size("taken")
def test_a_time_that_is_taken_stands_out_and_is_the_browsers_reason_too(federation, desk, facility, size):
    page = desk("b0")
    cell(page, "08:00", "1").click()
    field(page, "Load").fill("LATE")
    expect(panel(page)).to_contain_text("Free at 08:00")
    federation.book("b1", facility, at("08:00"), "FIRST", door="1")
    expect(panel(page)).to_contain_text("08:00 is not free")
    assert field(page, "Time").evaluate("time => time.validationMessage").startswith("08:00 is not free")
    expect(panel(page).locator(".note.bad")).to_be_in_viewport()
    look_over(page, facility)
    field(page, "Time").select_option(label="09:00")
    field(page, "Date").fill(NEXT_DAY)
    expect(field(page, "Time")).to_have_value(at("09:00", NEXT_DAY))
    button(page, "Book").click()
    expect(result(page)).to_contain_text("Booked LATE for 09:00 on Tuesday")


def test_a_write_is_called_unconfirmed_once_its_peer_is_silent(federation, desk, facility):
    page, ended = desk("b0"), []
    request = hold(page, "**/v1/appointments")
    book(page, "08:00", "1", "PAUSED")
    request()
    page.on("requestfailed", lambda it: it.method == "POST" and ended.append(it))
    with federation.pausing(0):
        request().continue_()
        expect(result(page)).to_contain_text("Not confirmed yet")
        # It has not waited for the first try to fail.
        assert not ended
    expect(result(page)).to_contain_text("Booked PAUSED")


def test_a_history_is_by_the_facilitys_clocks_and_says_so(federation, desk, facility):
    federation.add_facility("b3", facility, time_zone="Asia/Kathmandu")
    id = federation.book("b0", facility, f"{DAY}T08:00:00+05:45", "FAR", door="1")
    [revision] = federation.ask("b0", f"GET /v1/appointments/{id}/history")["revisions"]
    page = desk("b0")
    cell(page, "08:00", "1").get_by_text("FAR").click()
    page.get_by_text("History and receipt").click()
    expect(page.locator("details li")).to_contain_text("Booked for 08:00")
    local = datetime.fromtimestamp(revision["time"] // 1000, ZoneInfo("Asia/Kathmandu"))
    assert f"{local:%H:%M:%S} GMT+5:45" in page.locator("details li").inner_text()
    assert panel(page).inner_text().count("by the facility's clocks") == 2
