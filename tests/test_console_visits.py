"""A visit in motion, as its facility's owner and its dispatcher see it."""

import re
from datetime import time

import openpyxl
import pytest
import test_console
from console import agree, edit, go
from playwright.sync_api import expect
from test_console import DAY, at, button, cell, field, look_over, result

browser, size, visit = test_console.browser, test_console.size, test_console.visit
desk = test_console.desk


@pytest.fixture
def facility(federation):
    federation.add_facility("b3", "JOL-1")
    return "JOL-1"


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
    # Until the appointment has been read, the panel has only what the board shows, and no version to replace.
    expect(holder.locator("#panel")).to_contain_text("Last moved by")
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


def test_an_owner_gives_directions_sees_how_many_requests_wait_and_saves_its_visits(federation, visit):
    federation.add_facility("b3", "JOL-2", requires_approval=True)
    for clock in ("08:00", "09:00"):
        federation.book("b1", "JOL-2", at(clock), f"W{clock[:2]}")
    owner, holder = (visit(federation.run("console", "--broker", each, "--facility", "JOL-2", "--day", DAY)) for each in ("b3", "b1"))
    edit(owner, "JOL-2")
    for name, text in {"Address": "2100 Laraway Rd", "Instructions for drivers": "Use the <east> gate"}.items():
        field(owner, name).fill(text)
    button(owner, "Save").click()
    expect(result(owner)).to_contain_text("Saved JOL-2")
    go(holder, "Facilities")
    button(holder, re.compile("^JOL-2:")).click()
    expect(holder.locator("#panel")).to_contain_text(re.compile("2100 Laraway Rd.*Use the <east> gate"))

    go(owner, "Our dock")
    expect(owner.get_by_role("link", name="Requests")).to_have_text("Requests (2)")
    go(owner, "Brokers")
    with owner.expect_download() as file:
        button(owner, "Save each visit").click()
    assert file.value.path().read_text().splitlines()[0].endswith(",detention_minutes")


def test_a_history_names_the_token_that_made_a_change(federation, desk, facility):
    token = federation.run("token", "create", "ann", "--scope", "book", "--broker", "b1")
    wish = {"facility": facility, "start": at("16:00"), "minutes": 60, "load": "48215", "door": "1"}
    federation.ask("b1", "POST /v1/appointments", wish, {"Authorization": f"Bearer {token}"})
    page = desk("b1")
    cell(page, "16:00", "1").get_by_text("48215").click()
    page.get_by_text("History and receipt").click()
    expect(page.locator(".story")).to_contain_text("by ann at p1")


def test_a_workbook_is_synced_by_the_mapping_that_the_command_line_has_saved(federation, desk, facility, tmp_path):
    workbook, sheet, mapping = openpyxl.Workbook(), tmp_path / "export.xlsx", tmp_path / "tms.json"
    for row in [["Order #", "stop", "facility", "day", "start", "Appt End"], ["0098812", "DEL", facility, "01/04/2100", time(6), time(7, 30)]]:
        workbook.active.append(row)
    workbook.save(sheet)
    layout = ["--column", "load=Order #", "--date-order", "mdy", "--save-mapping", mapping]
    federation.run("appointment", "import", sheet, "--sync", "--dry-run", *layout)
    page = desk("b0")
    go(page, "Our day")
    go(page, "Book a spreadsheet")
    page.get_by_label("Keep each row's stop in step").check()
    page.get_by_text("Mapping of columns: none").click()
    page.get_by_label("Or open a mapping's file").set_input_files(mapping)
    expect(page.get_by_text("Mapping of columns: a saved one is in use")).to_be_visible()
    page.get_by_label("Spreadsheet").set_input_files(sheet)
    button(page, "Change 1 stop").click()
    expect(page.locator(".totals .tag")).to_have_text(["1 Booked"])
    booked = federation.ask("b0", "GET /v1/loads/98812/stops/DEL")["appointment"]
    assert (booked["start"], booked["minutes"]) == (at("06:00"), 90)
