"""The console keeps what was typed, and its words do not mislead."""

import io
import re
from datetime import datetime

import openpyxl
import pytest
import test_console
import test_console_unasked
from console import agree, edit, go, retype
from playwright.sync_api import expect
from test_console import DAY, at, button, cell, field, look_over, result
from test_console_as_shown import NEXT_DAY, panel, writes
from test_console_unasked import find, now_of, open_visit, owner_does, reschedule, type_hour

browser, size, visit = test_console.browser, test_console.size, test_console.visit
desk, facility, sheet = test_console.desk, test_console.facility, test_console_unasked.sheet


def asks_before_leaving(page):
    with page.expect_event("dialog") as asked:
        page.close(run_before_unload=True)
    asked.value.dismiss()
    return asked.value.type == "beforeunload"


def test_a_filter_hides_no_load_in_silence(federation, desk, facility):
    federation.book("b1", facility, at("08:00"), "HIDDEN")
    page = desk("b1")
    go(page, "Our day")
    page.get_by_label("Only this state").press("C")
    expect(page.locator("#view .line")).to_have_count(0)
    retype(page.get_by_label("Find a load"), "HIDDEN\n")
    expect(page.locator("#view .line")).to_have_count(1)
    page.get_by_label("Only this state").press("H")
    expect(page.locator("#view")).to_contain_text("No appointment in the state “Held” has that")
    go(page, "Clear the filters")
    expect(page.locator("#view .line")).to_have_count(1)


def test_a_list_names_its_days_and_says_that_it_is_a_later_page(federation, desk, facility):
    for clock in ["08:00", "09:00"]:
        federation.book("b2", facility, at(clock), f"PAGED {clock}")
    page = desk("b2")
    go(page, "Our day")
    page.get_by_label("How many days").press("S")
    expect(page.locator("#view .title")).to_have_text("Monday, January 4 to Sunday, January 10")
    after = federation.ask("b2", f"GET /v1/appointments?day={DAY}&limit=1")["next"]
    page.goto(f"{page.url}&after={after}")
    expect(page.locator("#view")).to_contain_text("after those of earlier pages")


def test_a_mapping_that_is_being_typed_is_kept_and_forgotten_only_on_purpose(facility, sheet):
    page = sheet.page
    summary, load = page.get_by_text("Mapping of columns:"), page.get_by_label("Load", exact=True)
    summary.press("Enter")
    retype(load, "Order")
    for _ in range(2):
        summary.press("Enter")
    page.evaluate("document.dispatchEvent(new Event('visibilitychange'))")
    go(page, "Facilities")
    expect(page.locator("#tools")).to_contain_text("Facilities")
    page.go_back()
    expect(load).to_have_value("Order")
    load.press("Enter")
    sheet.choose("8:00,New")
    expect(page.locator(".batch")).to_contain_text("The file was read by the saved mapping")
    button(page, re.compile("^Forget it")).press("Space")
    expect(summary).to_contain_text("a saved one is in use")
    agree(page, "Forget it")
    expect(sheet.totals).to_have_text(["1 Free"])


def test_a_typed_booking_is_not_left_unasked(desk):
    page = desk("b0")
    cell(page, "08:00", "1").click()
    page.keyboard.type("HALF")
    assert asks_before_leaving(page)


def test_a_removed_closure_is_typed_work(federation, desk, facility):
    federation.add_facility("b3", facility, closures=[{"start": NEXT_DAY, "end": NEXT_DAY}])
    page = desk("b3")
    edit(page, facility)
    button(page, "Remove").press("Space")
    page.keyboard.press("Escape")
    expect(page.locator(".question")).to_contain_text("Discard what you typed?")


def test_a_stale_edit_of_a_plan_is_laid_over_the_colleagues(federation, desk, facility):
    def closure(day):
        return {"start": day, "end": day}

    federation.add_facility("b3", facility, closures=[closure("2100-02-01"), closure("2100-02-02")], contact="Al")
    page = desk("b3")
    edit(page, facility)
    for name, text in {"Name": "Mine", "Monday": "7:00-15:00", "Contact": ""}.items():
        retype(field(page, name), text)
    button(page, "Remove").first.press("Space")
    theirs = {"doors": ["1-4"], "address": "1 Dock Rd", "limit_per_day": 9, "close": [closure("2100-02-03")]}
    federation.ask("b3", f"PATCH /v1/facilities/{facility}", theirs)
    field(page, "Name").press("Enter")
    agree(page, "Carry my changes over")
    expect(field(page, "Doors")).to_have_value("1, 2, 3, 4")
    button(page, "Save").press("Space")
    expect(result(page)).to_contain_text("Saved")
    plan = federation.ask("b3", f"GET /v1/facilities/{facility}")
    assert [plan.get(name) for name in ["name", "contact", "address", "limit_per_day"]] == [
        "Mine",
        None,
        "1 Dock Rd",
        9,
    ]
    assert (plan["hours"]["mon"], plan["hours"]["tue"]) == (["07:00", "15:00"], ["06:00", "18:00"])
    assert [each["start"] for each in plan["closures"]] == ["2100-02-02", "2100-02-03"]


def test_reschedule_keeps_what_was_typed_when_a_colleague_moves_the_visit(federation, desk, facility):
    id = federation.book("b1", facility, at("08:00"), "SHARED", door="1")
    page = open_visit(desk, "SHARED")
    question = reschedule(page)
    type_hour(question, "10")
    retype(question.get_by_label("Reason"), "Late crew")
    owner_does(federation, facility, id, "move", door="2")
    expect(question).to_contain_text("Someone else has just changed this appointment")
    agree(page, "Save the change")
    expect(result(page)).to_contain_text("Moved SHARED to 10:00 on Monday, January 4, door 2")
    assert now_of(federation, id)["reason"] == "Late crew"
    expect(button(page, "Reschedule…")).to_be_visible()


def test_an_owners_result_goes_when_it_is_no_longer_true(federation, desk, facility):
    id = federation.book("b1", facility, at("08:00"), "OUTDATED", door="1")
    page = open_visit(desk, "OUTDATED")
    retype(reschedule(page).get_by_label("Door", exact=True), "2")
    agree(page, "Save the change")
    expect(result(page)).to_contain_text("door 2")
    owner_does(federation, facility, id, "move", door="3")
    expect(result(page)).to_be_empty()


def test_an_unchanged_form_sends_nothing_and_an_unfit_door_is_warned_of(federation, desk, facility):
    types = {"door_types": {"reefer": ["1"]}, "load_types": {"frozen": {"minutes": 60, "door_types": ["reefer"]}}}
    federation.add_facility("b3", facility, **types)
    federation.book("b1", facility, at("08:00"), "FROZEN", load_type="frozen")
    page = open_visit(desk, "FROZEN")
    question, sent = reschedule(page), writes(page)
    agree(page, "Save the change")
    expect(question).to_contain_text("Nothing is changed")
    retype(question.get_by_label("Door", exact=True), "2")
    agree(page, "Save the change")
    expect(question).to_contain_text("Door 2 takes no load of type frozen")
    assert not sent
    agree(page, "Save the change")
    expect(result(page)).to_contain_text("Moved FROZEN")


def test_a_history_says_what_each_change_was(federation, desk, facility):
    id = federation.book("b1", facility, at("08:00"), "STORIED", details={"seal": "1"})
    federation.ask("b1", f"PATCH /v1/appointments/{id}", {"details": {"seal": "2"}})
    owner_does(federation, facility, id, "move", start=at("09:00"), reason="Flooded")
    owner_does(federation, facility, id, "state", state="arrived")
    page = desk("b1")
    find(page, "STORIED")
    expect(panel(page).locator("dt").first).to_have_text("When")
    button(page, "Extend…").press("Space")
    retype(page.get_by_label("Minutes in all"), "120")
    agree(page, "Extend it")
    expect(result(page)).to_contain_text("Extended STORIED to 2 h, from 09:00")
    expect(panel(page)).to_contain_text("for 2 h")
    page.get_by_text("History and receipt").press("Enter")
    told = ["Extended from 1 h to 2 h", "Marked as arrived", "owner: “Flooded”", "seal: 1 → 2", "Booked"]
    expect(page.locator(".story li")).to_contain_text(told)


def test_extend_appears_at_the_start(federation, desk, facility):
    federation.book("b1", facility, at("08:00"), "DUE")
    page = desk("b1")
    find(page, "DUE")
    expect(button(page, "Move…")).to_be_visible()
    assert not button(page, "Extend…").is_visible()
    page.clock.set_system_time(datetime.fromisoformat(at("08:00")))
    expect(button(page, "Extend…")).to_be_visible()


def test_a_first_sync_says_that_it_links_what_was_booked_by_hand(federation, facility, sheet):
    federation.book("b0", facility, at("08:00"), f"{facility}-0")
    sheet.keep_in_step()
    sheet.choose("8:00,New", "9:00,New")
    expect(sheet.totals).to_have_text(["1 To be booked", "1 To be linked to its stop"])
    button(sheet.page, "Change 1 stop and link 1 appointment").press("Space")
    expect(sheet.totals).to_have_text(["1 Booked", "1 Linked to its stop"])


def test_a_workbook_is_known_by_its_contents(facility, sheet):
    book, saved = openpyxl.Workbook(), io.BytesIO()
    for line in sheet.text("8:00,New").splitlines():
        book.active.append(line.split(","))
    book.save(saved)
    file = {"name": "export.csv", "mimeType": "text/csv", "buffer": saved.getvalue()}
    sheet.page.get_by_label("Spreadsheet").set_input_files(file)
    expect(sheet.totals).to_have_text(["1 Free"])


def test_a_row_with_another_private_field_is_not_called_already_booked(federation, facility, sheet):
    batch = {"csv": sheet.text("8:00,New", "9:00,New").replace("2300", "2100", 1), "private": ["Rate"]}
    federation.ask("b0", "POST /v1/appointment-batches", batch)
    page = sheet.page
    page.get_by_text("Mapping of columns:").press("Enter")
    retype(page.get_by_label("for our firm alone"), "Rate")
    button(page, "Save this mapping").press("Space")
    sheet.choose("8:00,New", "9:00,New")
    expect(sheet.totals).to_have_text(["1 Invalid", "1 Already booked"])
    expect(page.locator(".batch")).to_contain_text(re.compile("has other private fields.*in step by the tick above"))


def test_a_synced_row_that_the_owner_has_moved_needs_a_dispatcher(federation, facility, sheet):
    synced = federation.ask("b0", "POST /v1/appointment-batches", {"csv": sheet.text("8:00,New"), "sync": True})
    owner_does(federation, facility, synced["rows"][0]["appointment"]["id"], "move", start=at("11:00"))
    sheet.keep_in_step()
    sheet.choose("8:00,New")
    expect(sheet.totals).to_have_text(["1 Needs a dispatcher"])


def test_a_visit_that_runs_past_midnight_is_among_the_next_days_visitors(federation, desk, facility):
    federation.add_facility("b3", facility, hours={day: ["00:00", "24:00"] for day in ["mon", "tue"]})
    federation.book("b1", facility, at("23:00"), "NIGHT", 180)
    page = desk("b3")
    go(page, "Our dock")
    expect(page.locator("#view .line")).to_contain_text("3 h")
    page.keyboard.press("]")
    expect(page.locator("#view .line")).to_contain_text(f"23:00 {DAY} NIGHT")


def test_the_count_of_requests_is_that_of_their_list(federation, desk, facility):
    federation.add_facility("b3", facility, requires_approval=True)
    page = desk("b3")
    go(page, "Our dock")
    go(page, "Requests")
    expect(page.locator("#view")).to_contain_text("No request is waiting")
    federation.book("b1", facility, at("08:00"), "WAITS")
    expect(page.locator("#view .line")).to_have_count(1)
    assert page.get_by_role("link", name="Requests").inner_text().split() == ["Requests", "(1)"]


@pytest.mark.parametrize(("size", "dock"), [("phone", "small")])
def test_a_phone_keeps_room_for_its_work(federation, desk, facility, size):
    federation.add_facility("b3", facility, requires_approval=True)
    federation.book("b1", facility, at("12:00"), "WAITING")
    for door in "123":
        id = federation.book("b3", facility, at("08:00"), f"GONE-{door}", door=door)
        owner_does(federation, facility, id, "state", state="evicted", reason="The roof leaks over all of the doors")
    page = desk("b3")
    page.set_viewport_size({"width": 340, "height": 640})
    go(page, "Our dock")
    expect(page.get_by_role("link", name="Requests")).to_contain_text("(1)")
    expect(page.locator("#notices .note")).to_have_count(3)
    look_over(page, "phone-notices")
    tab, card = page.get_by_role("link", name="Brokers").bounding_box(), page.locator(".sheet").bounding_box()
    assert tab["x"] + tab["width"] <= card["x"] + card["width"]
    assert card["y"] < 640 / 3
