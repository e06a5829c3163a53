"""Nothing changes unseen, and the console erases nothing that it was not asked to."""

import os
import re
import time
from datetime import datetime, timedelta

import pytest
import test_console
from console import agree, edit, go, hold, ours, retype
from playwright.sync_api import expect
from test_console import DAY, at, button, cell, field, look_over, result
from test_console_as_shown import NEXT_DAY, panel, writes
from test_console_marks import open_gate

browser, size, visit = test_console.browser, test_console.size, test_console.visit
desk, facility = test_console.desk, test_console.facility


def owner_does(federation, facility, id, verb, **body):
    federation.ask("b3", f"POST /v1/facilities/{facility}/appointments/{id}/{verb}", body)


def now_of(federation, id, broker="b1"):
    return federation.ask(broker, f"GET /v1/appointments/{id}")


def notices(page, load):
    return page.locator("#notices .note", has_text=load)


def find(page, load):
    go(page, "Our day")
    retype(page.get_by_label("Find a load"), f"{load}\n")
    page.locator("#view .line", has_text=load).first.press("Enter")


def open_visit(desk, load, clock="08:00", door="1"):
    page = desk("b3")
    cell(page, clock, door).get_by_text(load).click()
    return page


def reschedule(page):
    button(page, "Reschedule…").press("Space")
    return page.locator(".question")


def type_hour(question, hour):
    """Types over the hour, which follows the three parts of the date."""
    question.get_by_label("Start, by").focus()
    for key in ["ArrowRight"] * 3 + list(hour):
        question.page.keyboard.press(key)


def test_a_move_that_no_page_watched_is_told_until_it_is_hidden(federation, desk, facility):
    id = federation.book("b1", facility, at("08:00"), "UNSEEN", door="1")
    owner_does(federation, facility, id, "move", start=at("09:00", NEXT_DAY), reason="Flooded")
    page = desk("b1")
    notice = notices(page, "UNSEEN")
    expect(notice).to_contain_text(re.compile("was moved by the facility to 09:00 on Tuesday, January 5.*Flooded"))
    go(page, "Our day")
    page.keyboard.press("]")
    expect(page.locator("#view .line", has_text="UNSEEN")).to_contain_text("Moved by the facility")

    for door in "23":
        owner_does(federation, facility, id, "move", door=door)
    expect(notice).to_have_text([re.compile("door 3")])
    button(notice, "Hide").press("Space")
    federation.ask("b1", f"PATCH /v1/appointments/{id}", {"details": {"seal": "7"}})
    lapsed = federation.book("b1", facility, at("08:00"), "WITNESS", hold_seconds=1)
    page.reload()
    expect(notices(page, "WITNESS")).to_be_visible()
    assert now_of(federation, lapsed)["state"] == "lapsed" and not notice.count()

    owner_does(federation, facility, id, "move", door="1")
    expect(notice).to_contain_text("door 1")
    federation.ask("b1", f"POST /v1/appointments/{id}/move", {"start": at("12:00")})
    expect(notice).to_have_count(0)


@pytest.mark.parametrize("then", ["watched", "unwatched", "edited"])
def test_a_second_move_to_the_same_time_is_told(federation, desk, facility, then):
    load = f"TWICE-{then}"
    id = federation.book("b1", facility, at("08:00"), load, door="1")
    owner_does(federation, facility, id, "move", start=at("13:00"))
    page = desk("b1")
    notice, address = notices(page, load), page.url
    button(notice, "Hide").press("Space")
    expect(notice).to_have_count(0)
    if then != "watched":
        page.goto("about:blank")
    federation.ask("b1", f"POST /v1/appointments/{id}/move", {"start": at("08:00")})
    owner_does(federation, facility, id, "move", start=at("13:00"))
    if then == "edited":
        federation.ask("b1", f"PATCH /v1/appointments/{id}", {"details": {"seal": "7"}})
    if then != "watched":
        page.goto(address)
    expect(notice).to_contain_text("was moved by the facility to 13:00")
    federation.ask("b1", f"POST /v1/appointments/{id}/move", {"start": at("08:00")})
    expect(notice).to_have_count(0)


def test_a_hold_that_lapsed_with_no_page_open_is_told(federation, desk, facility):
    id = federation.book("b2", facility, at("08:00"), "LAPSER", hold_seconds=1)
    while now_of(federation, id, "b2")["state"] != "lapsed":
        time.sleep(0.2)
    page = desk("b2")
    expect(notices(page, "LAPSER")).to_contain_text(re.compile("has lapsed at 08:00.*Book it again"))
    federation.add_facility("b3", "ELSEWHERE")
    federation.book("b2", "ELSEWHERE", at("09:00"), "LAPSER")
    expect(notices(page, "LAPSER")).to_contain_text("The load has door 1 at ELSEWHERE")


def test_emptied_directions_are_removed(federation, desk, facility):
    federation.add_facility("b3", facility, address="1 Dock Rd\nJoliet", contact="Al", instructions="Ring")
    page = desk("b3")
    edit(page, facility)
    for name in ["Contact", "Instructions"]:
        retype(field(page, name), "")
    page.keyboard.press("Enter")
    expect(result(page)).to_contain_text("Saved")
    plan = federation.ask("b1", f"GET /v1/facilities/{facility}")
    assert [plan.get(name) for name in ["address", "contact", "instructions"]] == ["1 Dock Rd\nJoliet", None, None]


def test_rebook_keeps_the_stop_and_never_moves_its_new_door(federation, desk, facility):
    path, wish = "/v1/loads/RESTOP/stops/DEL", {"facility": facility, "start": at("08:00"), "minutes": 60}
    lost = federation.ask("b0", f"PUT {path}", wish | {"private": {"rate": 900}})["appointment"]["id"]
    owner_does(federation, facility, lost, "state", state="evicted")
    page = desk("b0")

    def rebook(clock):
        button(notices(page, "RESTOP"), "Show it").press("Space")
        button(page, "Rebook…").press("Space")
        expect(panel(page)).to_contain_text("Free at 08:00")
        field(page, "Time").press_sequentially(clock)
        expect(panel(page)).to_contain_text(f"Free at {clock}")
        field(page, "Load").press("Enter")

    rebook("11:00")
    expect(result(page)).to_contain_text("Booked RESTOP for 11:00")
    new = federation.ask("b0", f"GET {path}")["appointment"]
    assert (new["state"], new["start"], new["private"]) == ("booked", at("11:00"), {"rate": 900})
    rebook("14:00")
    expect(panel(page)).to_contain_text("Stop DEL of RESTOP already has an appointment at 11:00")
    assert federation.ask("b0", f"GET {path}")["appointment"] == new


def test_rebook_shows_its_fields_and_sends_the_ticked_ones_under_another_load(federation, desk, facility):
    federation.add_facility("b2", "OTHER-DOCK")
    fields = {"details": {"po": "PO-1", "seal": "S-9", "notes": "dock 4"}, "private": {"rate": 900}}
    federation.ask("b1", f"DELETE /v1/appointments/{federation.book('b1', facility, at('08:00'), 'TYPO', **fields)}")
    page = desk("b1")
    find(page, "TYPO")
    button(page, "Rebook…").press("Space")
    expect(field(page, "Load")).to_be_focused()
    page.keyboard.type("RIGHT")
    expect(panel(page)).to_contain_text("Free at 08:00")
    field(page, "Facility").press_sequentially("OTHER")
    page.get_by_label("seal: S-9").press("Space")
    expect(page.get_by_label("rate (private): 900")).to_be_checked()
    expect(panel(page)).to_contain_text("Free at 08:00")
    look_over(page, "rebook")
    field(page, "Load").press("Enter")
    expect(result(page)).to_contain_text("Booked RIGHT")
    [new] = ours(federation, "b1", "OTHER-DOCK")
    assert (new["details"], new["private"]) == ({"po": "PO-1", "notes": "dock 4"}, {"rate": 900})


class Sheet:
    """A file on disk, and the page that books it."""

    def __init__(self, page, facility, folder):
        self.page, self.facility, self.file, self.totals = (
            page,
            facility,
            folder / "week.csv",
            page.locator(".totals .tag"),
        )
        go(page, "Our day")
        go(page, "Book a spreadsheet")

    def text(self, *rows):
        lines = [f"{self.facility},{DAY},60,{self.facility}-{nth},1,ACME,2300,{row}" for nth, row in enumerate(rows)]
        return "\n".join(["facility,day,minutes,load,stop,Carrier,Rate,start,status", *lines])

    def save(self, *rows):
        saved_at = self.file.stat().st_mtime + 10 if self.file.exists() else time.time() - 100
        self.file.write_text(self.text(*rows))
        os.utime(self.file, (saved_at, saved_at))

    def choose(self, *rows):
        self.save(*rows)
        self.page.get_by_label("Spreadsheet").set_input_files(self.file)

    def keep_in_step(self):
        self.page.get_by_label("Keep each row's stop in step").press("Space")


@pytest.fixture
def sheet(desk, facility, tmp_path):
    return Sheet(desk("b0"), facility, tmp_path)


def test_a_corrected_file_is_synced_with_the_same_ticks(federation, facility, sheet):
    page = sheet.page
    sheet.keep_in_step()
    sheet.choose("8:00,New", "9:00,New")
    expect(sheet.totals).to_have_text(["2 To be booked"])
    with page.expect_response("**/v1/appointment-batches"):
        page.get_by_label("Carrier").press("Space")
    button(page, "Change 2 stops").press("Space")
    expect(sheet.totals).to_have_text(["2 Booked"])
    sheet.choose("8:00,New", "11:00,New")
    expect(sheet.totals).to_have_text(["1 To be moved", "1 Unchanged"])
    button(page, "Change 1 stop").press("Space")
    expect(sheet.totals).to_have_text(["1 Moved", "1 Unchanged"])
    assert [each["details"] for each in ours(federation, "b0", facility)] == [{"Carrier": "ACME"}] * 2


@pytest.mark.parametrize(("keeps", "dock"), [(True, "keeps"), (False, "erases")])
def test_a_colleagues_columns_are_erased_only_on_purpose(federation, facility, sheet, keeps):
    batch = {"csv": sheet.text("8:00,New", "9:00,New"), "sync": True, "share": ["Carrier"], "private": ["Rate"]}
    federation.ask("b0", "POST /v1/appointment-batches", batch)
    page = sheet.page
    sheet.keep_in_step()
    sheet.choose("8:00,New", "11:00,New")
    expect(page.locator(".batch")).to_contain_text(
        "erase them: Carrier, from 2 appointments; Rate, from 2 appointments"
    )
    assert not button(page, re.compile("^Change")).count()
    look_over(page, "erasure")
    if keeps:
        button(page, "Keep those columns").press("Space")
        expect(page.locator(".question")).to_contain_text(
            "owner would see this file's Carrier for every row, in place of what the appointments have", timeout=20_000
        )
        assert not page.locator("[name=share]:checked").count() and not button(page, re.compile("^Change")).count()
        agree(page, "Show that to owners, and check again")
        button(page, "Change 1 stop").press("Space")
    else:
        button(page, "Erase them…").press("Space")
        agree(page, "Erase them, and make every change")
    expect(page.locator(".batch")).to_contain_text("Finished")
    kept = [(each["details"] or None, each.get("private")) for each in ours(federation, "b0", facility)]
    assert kept == [({"Carrier": "ACME"}, {"Rate": "2300"}) if keeps else (None, None)] * 2


@pytest.mark.parametrize(("act", "dock"), [("Check again", "again"), ("Book 1 appointment", "book"), (None, "tick")])
def test_a_file_that_was_saved_again_is_not_taken_for_its_old_contents(federation, facility, sheet, act):
    page = sheet.page
    sheet.choose("8:00,New")
    expect(sheet.totals).to_have_text(["1 Free"])
    sheet.save("10:00,New")
    button(page, act).press("Space") if act else sheet.keep_in_step()
    expect(page.locator(".batch")).to_contain_text("week.csv has been changed or moved since it was chosen")
    with page.expect_file_chooser() as chooser:
        button(page, "Choose it again…").press("Space")
    chooser.value.set_files(sheet.file)
    button(page, re.compile("^(Book|Change) 1")).press("Space")
    expect(sheet.totals).to_have_text(["1 Booked"])
    assert [each["start"] for each in ours(federation, "b0", facility)] == [at("10:00")]


def test_a_sync_whose_answer_was_lost_says_what_it_changed(federation, facility, sheet):
    federation.ask("b0", "POST /v1/appointment-batches", {"csv": sheet.text(*["8:00,New"] * 3), "sync": True})
    sheet.keep_in_step()
    sheet.choose("8:00,New", "9:00,New", "8:00,Cancelled", "12:00,New")
    expect(button(sheet.page, "Change 3 stops")).to_be_visible()
    first = hold(sheet.page, "**/v1/appointment-batches")
    button(sheet.page, "Change 3 stops").press("Space")
    first().fetch()
    first().abort()
    expect(sheet.page.locator(".batch")).to_contain_text("Finished")
    assert sheet.totals.all_inner_texts() == ["1 Booked", "1 Moved", "1 Cancelled", "1 Unchanged"]


def test_reschedule_saves_the_door_that_it_shows_or_nothing(federation, desk, facility):
    id = federation.book("b1", facility, at("08:00"), "SHOWN", door="1")
    federation.book("b2", facility, at("10:00"), "RIVAL", door="1")
    page = open_visit(desk, "SHOWN")
    question = reschedule(page)
    type_hour(question, "10")
    agree(page, "Save the change")
    expect(result(page).locator(".good, .wary, .bad")).to_be_visible()
    assert (now_of(federation, id)["start"], now_of(federation, id)["door"]) == (at("08:00"), "1")
    retype(question.get_by_label("Door", exact=True), "")
    agree(page, "Save the change")
    expect(result(page)).to_contain_text("Moved SHOWN to 10:00 on Monday, January 4, door 2")


def test_reschedule_says_when_it_cannot_read_the_plan(federation, desk, facility):
    federation.book("b1", facility, at("08:00"), "UNREAD", door="1")
    page = open_visit(desk, "UNREAD")
    type_hour(reschedule(page), "10")
    page.route(re.compile(f"/v1/facilities/{facility}\\?"), lambda route: route.abort(), times=1)
    agree(page, "Save the change")
    expect(page.locator(".question")).to_contain_text("Nothing was sent. Your peer does not answer.")
    agree(page, "Save the change")
    expect(result(page)).to_contain_text("Moved UNREAD to 10:00")


def test_reschedule_says_what_else_it_does(federation, desk, facility):
    federation.add_facility("b3", facility, requires_approval=True)
    id = federation.book("b1", facility, at("08:00"), "ASKED", door="1")
    page = open_visit(desk, "ASKED")
    expect(reschedule(page)).to_contain_text("This also approves the request")
    for state in ["booked", "arrived"]:
        owner_does(federation, facility, id, "state", state=state)
    expect(panel(page).locator(".tag")).to_have_text("Arrived")
    expect(reschedule(page)).to_contain_text("erases its arrival at")


def test_a_guard_types_a_time_and_is_asked_before_it_erases_a_completion(federation, visit, facility):
    id = federation.book("b1", facility, at("08:00"), "STATED")
    gate = open_gate(federation, visit, facility, "STATED")

    def state_time(mark, minutes):
        button(gate, "Earlier…").click()
        gate.keyboard.type(minutes)
        assert gate.get_by_label("Minutes ago").input_value() == minutes
        gate.locator(".question select").press(mark[0])
        agree(gate, "Save the time")

    for mark, minutes in [("Arrived", "90"), ("Completed", "60")]:
        state_time(mark, minutes)
        expect(gate.locator("#view .tag")).to_have_text(mark)
    before = now_of(federation, id)
    stated, saved = (datetime.fromisoformat(before[name]) for name in ["arrived_at", "arrival_marked_at"])
    assert timedelta(minutes=89) < saved - stated < timedelta(minutes=95)

    state_time("Completed", "120")
    expect(result(gate)).to_contain_text("that time is before the truck's arrival")
    button(gate, "Go back").press("Space")
    sent = writes(gate)
    state_time("Arrived", "10")
    expect(gate.locator(".question")).to_contain_text(re.compile("erases its arrival at .* and its completion at"))
    assert not sent and now_of(federation, id) == before


def test_a_stated_arrival_in_the_panel_erases_no_completion_unasked(federation, desk, facility):
    id = federation.book("b1", facility, at("08:00"), "OVER", door="1")
    owner_does(federation, facility, id, "state", state="completed")
    page = open_visit(desk, "OVER")
    button(page, "Earlier…").press("Space")
    # A completion is shown to the second.
    page.wait_for_timeout(3000)
    page.keyboard.type("0")
    page.locator(".question select").press("A")
    agree(page, "Save the time")
    expect(page.locator(".question")).to_contain_text("erases its completion at")
    agree(page, "Erase, and mark it as arrived")
    expect(panel(page).locator(".tag")).to_have_text("Arrived")


def test_a_mark_in_a_stall_is_dated_at_its_press_whatever_the_kiosks_clock(federation, visit, facility):
    id = federation.book("b1", facility, at("08:00"), "STALLED")
    gate = open_gate(federation, visit, facility, "STALLED")
    gate.clock.set_system_time(datetime.fromisoformat(at("08:00")))
    began, ruling = time.time(), hold(gate, "**/state")
    button(gate, "Arrived").press("Space")
    held, pressed = ruling(), time.time()
    with federation.pausing(0, 1):
        held.continue_()
        gate.wait_for_timeout(6000)
    expect(result(gate)).to_contain_text("Marked STALLED as arrived")
    # The peer tells its time to the second, and its answer may be slow.
    assert began - 30 < datetime.fromisoformat(now_of(federation, id)["arrived_at"]).timestamp() <= pressed
