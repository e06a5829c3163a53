"""No form or sheet of the console's gives a load a second door unasked, or shows a facility's owner a column unasked."""

import re

import pytest
import test_console
from console import go, hold, ours, settled
from playwright.sync_api import expect
from test_console import DAY, PATIENCE_MS, at, book, button, cell, confirm, field, look_over, result
from test_console_as_shown import NEXT_DAY, at_each_size, panel
from test_console_nothing_lost import choose_sheet

browser, size, visit = test_console.browser, test_console.size, test_console.visit
desk, facility = test_console.desk, test_console.facility


def starts(federation, facility, broker="b0"):
    return sorted(each["start"][11:16] for each in ours(federation, broker, facility) if not each["stranded"])


def open_sheet(desk, text):
    page = desk("b0")
    go(page, "Our day")
    go(page, "Book a spreadsheet")
    choose_sheet(page, text.encode())
    expect(page.locator(".totals")).to_be_visible()
    return page


def test_a_load_that_was_rebooked_is_not_to_be_booked_again(federation, desk, facility):
    federation.add_facility("b3", facility, requires_approval=True)
    id = federation.book("b2", facility, at("09:00"), "AGAIN")
    federation.ask("b3", f"POST /v1/facilities/{facility}/appointments/{id}/state", {"state": "evicted"})
    page = desk("b2")
    notice = page.locator("#notices .note", has_text="AGAIN no longer stands")
    expect(notice).to_contain_text("Book it again")
    button(notice, "Show it").click()
    rebooked = federation.book("b2", facility, at("14:00"), "AGAIN")
    for part in [notice, panel(page)]:
        expect(part).to_contain_text("The load now has door 1 there at 14:00")
        expect(part).not_to_contain_text("Book it again")
    page.reload()
    expect(notice).to_contain_text("The load now has door 1")
    federation.ask("b2", f"DELETE /v1/appointments/{rebooked}")
    expect(notice).to_contain_text("Book it again")


@pytest.mark.parametrize(("dock", "day"), [("same-day", DAY), ("next-day", NEXT_DAY)])
def test_a_door_at_another_time_is_asked_about(federation, desk, facility, day):
    federation.book("b0", facility, at("14:00", day), f"{facility}-0048")
    page = desk("b0")
    book(page, "10:00", "1", f"{facility.upper()} 48")
    settled(page)
    assert "10:00" not in starts(federation, facility)
    expect(page.locator(".question")).to_contain_text(f"{facility}-0048 already has an appointment at 14:00")
    confirm(page, "Book it all the same")
    expect(result(page).locator(".good")).to_contain_text("for 10:00")


def test_a_move_beside_the_loads_other_door_is_asked_about(federation, desk, facility):
    for clock, door in [("08:00", "1"), ("14:00", "2")]:
        federation.book("b0", facility, at(clock), "BOTH", door=door)
    page = desk("b0")
    cell(page, "08:00", "1").get_by_text("BOTH").click()
    button(page, "Move…").click()
    field(page, "Time").select_option(label="14:30")
    button(page, "Move it").click()
    settled(page)
    assert starts(federation, facility) == ["08:00", "14:00"]
    expect(page.locator(".question")).to_contain_text("Not moved yet. BOTH already has an appointment at 14:00")
    confirm(page, "Move it all the same")
    expect(result(page)).to_contain_text("Moved BOTH to 14:30")


@at_each_size("corrected")
def test_a_corrected_sheet_books_a_second_door_only_on_purpose(federation, desk, facility, size):
    def sheet(clock):
        return f"facility,start,minutes,load\n{facility},{at(clock)},60,{facility}"

    page = open_sheet(desk, sheet("08:00"))
    totals = page.locator(".totals .tag")
    button(page, "Book 1 appointment").click()
    expect(totals).to_have_text(["1 Booked"])
    choose_sheet(page, sheet("10:00").encode())
    expect(page.locator("#view")).to_contain_text("This is a dry run")
    assert totals.all_inner_texts() == ["1 Invalid"]
    assert "second_door" not in page.locator("#view").inner_text()
    look_over(page, facility)
    button(page, "Show that appointment").click()
    expect(button(page, "Move…")).to_be_visible()
    page.keyboard.press("Escape")

    for then, tag in [("Check again", "1 Invalid"), ("Book 1 appointment", "1 Booked")]:
        assert starts(federation, facility) == ["08:00"]
        button(page, "Allow second doors…").press("Space")
        confirm(page, "Allow them, and check again")
        expect(totals).to_have_text(["1 Free"])
        button(page, then).press("Space")
        expect(totals).to_have_text([tag])
    assert starts(federation, facility) == ["08:00", "10:00"]


@at_each_size("rates")
def test_the_owner_reads_only_the_columns_that_are_ticked(federation, desk, facility, size):
    def sheet(clock):
        return f"facility,start,minutes,load,Driver,Customer Rate\n{facility},{at(clock)},60,R{clock},Sam,2300"

    def read_by_owner():
        visits = federation.ask("b3", f"GET /v1/facilities/{facility}/appointments?day={DAY}")["appointments"]
        return [each["details"] or {} for each in visits]

    def run():
        button(page, "Book 1 appointment").click()
        expect(page.locator(".totals .tag")).to_have_text(["1 Booked"])

    page = open_sheet(desk, sheet("08:00"))
    run()
    assert read_by_owner() == [{}]
    choose_sheet(page, sheet("10:00").encode())
    expect(page.locator("#view")).to_contain_text("This is a dry run")
    for column, is_ticked in [("Customer Rate", True), ("Driver", True), ("Customer Rate", False)]:
        page.get_by_label(column, exact=True).set_checked(is_ticked)
    expect(button(page, "Book 1 appointment")).to_be_visible()
    look_over(page, facility)
    run()
    assert read_by_owner() == [{}, {"Driver": "Sam"}]
    choose_sheet(page, sheet("12:00").encode())
    expect(page.get_by_label("Driver", exact=True)).not_to_be_checked()


def test_a_column_that_seems_to_bear_on_a_booking_can_be_ignored(desk, facility):
    page = open_sheet(desk, f"facility,start,minutes,load,Status\n{facility},{at('08:00')},60,STATUS,Cancelled")
    assert "tick it above as one to ignore" in page.locator("#view tbody").inner_text()
    page.get_by_role("group", name=re.compile("^Tick the columns to ignore")).get_by_label("Status").check()
    expect(page.locator(".totals .tag")).to_have_text(["1 Free"])


@pytest.mark.parametrize("dock", ["taken", "closed"])
def test_a_refusal_that_is_given_again_is_called_old(federation, desk, facility):
    page = desk("b0")
    request = hold(page, "**/v1/appointments")
    book(page, "08:00", "1", "OLD")
    request()
    if facility == "taken":
        id = federation.book("b1", facility, at("08:00"), "RIVAL", door="1")
        request().fetch(timeout=PATIENCE_MS)
        federation.ask("b1", f"DELETE /v1/appointments/{id}")
    else:
        federation.add_facility("b3", facility, closures=[{"start": DAY, "end": DAY}])
        request().fetch(timeout=PATIENCE_MS)
        federation.ask("b3", f"PATCH /v1/facilities/{facility}", {"reopen": True})
    request().abort()
    expect(result(page)).to_contain_text(re.compile("b1 has door 1|is closed"))
    said = result(page).inner_text()
    assert "was refused when it was first sent" in said and "key" not in said
    expect(panel(page)).to_contain_text("Free at 08:00")
    button(page, "Book").press("Space")
    expect(result(page)).to_contain_text("Booked OLD")
