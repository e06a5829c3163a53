"""The console saves what it shows, drops no write, takes no double click for a confirmation, and calls each state by its name."""

import json
import re
import time

import pytest
import test_console
from console import close_door, edit, go, hold, ours
from playwright.sync_api import expect
from test_console import DAY, SIZES, at, book, button, cell, confirm, field, result

browser, size, visit = test_console.browser, test_console.size, test_console.visit
desk, facility = test_console.desk, test_console.facility

NEXT_DAY = "2100-01-05"


def at_each_size(name):
    return pytest.mark.parametrize(("size", "dock"), [(size, f"{name}-{size}") for size in SIZES])


def panel(page):
    return page.locator("#panel")


def click_again(page, control):
    """The second click of a double click, which finds `control` under the pointer. The browser counts it so however slow the machine is."""
    control.hover()
    page.mouse.down(click_count=2)
    page.mouse.up(click_count=2)


def writes(page):
    """The request keys that the page sends from now on."""
    keys = set()
    page.on(
        "request", lambda request: "idempotency-key" in request.headers and keys.add(request.headers["idempotency-key"])
    )
    return keys


def test_another_cell_and_enter_keep_the_notes_and_every_choice(federation, desk, facility):
    federation.add_facility("b3", facility, load_types={"frozen": {"minutes": 120, "door_types": []}})
    page = desk("b0")
    for door, choice, value in [("1", "Length", "90"), ("2", "Type of load", "frozen")]:
        cell(page, "08:00", door).click()
        field(page, "Load").fill(f"K-{door}")
        field(page, "Notes").fill("Keep dry")
        field(page, choice).select_option(value)
        field(page, "Hold until").select_option("3600")
        cell(page, "10:00", door).click()
        expect(panel(page)).to_contain_text("Free at 10:00")
        page.keyboard.press("Enter")
        expect(result(page)).to_contain_text(f"K-{door} for 10:00")
    saved = {
        each["load"]: [each.get(name) for name in ["minutes", "load_type", "state", "details"]]
        for each in ours(federation, "b0", facility)
    }
    assert saved == {
        "K-1": [90, None, "held", {"notes": "Keep dry"}],
        "K-2": [120, "frozen", "held", {"notes": "Keep dry"}],
    }


@at_each_size("trip")
def test_a_trip_has_the_stops_that_are_left_and_pallets_on_their_day(federation, desk, facility, size):
    for day in [DAY, NEXT_DAY]:
        federation.ask("b3", f"PUT /v1/trailers/{facility}/{day}", {"pallets": 9})
    page = desk("b0")
    go(page, "Our day")
    button(page, "Book a trip…").click()
    field(page, "Load").fill(facility)
    button(page, "Add a stop").click()
    for nth, clock in enumerate(["08:00", "12:00", "10:00"]):
        field(page, "Date").nth(nth).fill(NEXT_DAY)
        field(page, "Time").nth(nth).select_option(at(clock, NEXT_DAY))
    field(page, "Pallets").fill("4")
    assert not field(page, "Trailer").evaluate("trailer => trailer.checkValidity()")
    field(page, "Trailer").select_option(facility)
    button(page, "Book the trip").click()
    expect(panel(page)).to_contain_text("Stop 3 may start before")
    button(page, "Remove").last.click()
    expect(button(page, "Book it all the same")).to_have_count(0)
    button(page, "Book the trip").click()
    expect(result(page)).to_contain_text(re.compile("Booked 2 stops and 4 pallets.*January 5"))
    assert [federation.ask("b0", f"GET /v1/trailers/{facility}/{day}")["free"] for day in [DAY, NEXT_DAY]] == [9, 5]


def test_a_new_zone_keeps_a_closures_hours(federation, desk, facility):
    federation.add_facility("b3", facility, closures=[{"door": "2", "start": at("10:00"), "end": at("12:00")}])
    page = desk("b3")
    edit(page, facility)
    field(page, "Time zone").fill("America/New_York")
    button(page, "Save").click()
    expect(result(page)).to_contain_text("Saved")
    [closure] = federation.ask("b3", f"GET /v1/facilities/{facility}")["closures"]
    assert (closure["start"], closure["end"]) == (f"{DAY}T10:00:00-05:00", f"{DAY}T12:00:00-05:00")


@at_each_size("turns")
def test_writes_wait_for_their_turn_in_every_tab_and_none_is_lost_or_doubled(federation, desk, facility, size):
    run = f"/v1/trailers/{facility}/{DAY}"
    federation.ask("b3", f"PUT {run}", {"pallets": 8})
    page, other = desk("b0"), desk("b0")
    go(page, "Trailers")
    button(page, re.compile(f"^{facility}")).click()
    expect(cell(other, "08:00", "1")).to_be_visible()
    first = hold(page, "**/space")
    for load, pallets in [("P-1", "1"), ("P-1", "1"), ("P-2", "9"), ("P-3", "2")]:
        field(page, "Pallets").fill(pallets)
        field(page, "Load").fill(load)
        page.keyboard.press("Enter")
    first()
    book(other, "08:00", "1", facility)
    expect(other.locator("#notices")).to_contain_text("has not been sent yet")
    first().continue_()
    expect(result(other)).to_contain_text(f"Booked {facility}")
    assert sorted(each["load"] for each in federation.ask("b0", f"GET {run}")["bookings"]) == ["P-1", "P-3"]
    expect(page.locator("#notices")).to_contain_text("9 pallets for P-2: Not booked")


def test_a_write_that_an_unconfirmed_one_holds_up_is_named(desk):
    page = desk("b0")
    page.route("**/v1/appointments", lambda route: route.abort())
    book(page, "08:00", "1", "U-1")
    expect(result(page)).to_contain_text("Not confirmed yet")
    book(page, "10:00", "1", "U-2")
    expect(page.locator("#notices")).to_contain_text("Booking U-2 was not sent")


@at_each_size("gate")
def test_the_gate_marks_the_load_that_was_scanned_last(federation, visit, facility, size):
    for nth in range(3):
        federation.book("b1", facility, at(f"1{nth}:00"), f"SL{nth}")
    page = visit(federation.run("console", "--broker", "b3", "--facility", facility) + "&view=gate")
    expect(page.locator("#view")).to_contain_text("Scan or type")
    first = hold(page, "**/state")
    for nth, stray in enumerate(["#view", "#who", "[type=search]"]):
        page.locator(stray).click()
        page.keyboard.type(f"SL{nth}\n")
        expect(page.locator("#view h2")).to_contain_text(f"SL{nth}")
        button(page, "Arrived").click()
    first().continue_()
    expect(result(page)).to_contain_text("Marked SL2")
    assert [each["state"] for each in ours(federation, "b1", facility)] == ["arrived"] * 3


@at_each_size("double")
def test_a_second_click_confirms_nothing(federation, desk, facility, size):
    federation.book("b3", facility, at("08:00"), "D-1", door="1")
    page = desk("b3")
    sent = writes(page)
    cell(page, "08:00", "1").click()
    button(page, "Cancel appointment…").click()
    click_again(page, button(page, "Cancel it"))
    edit(page, facility)
    assert not sent
    close_door(page, "1")
    button(page, "Save").click()
    click_again(page, button(page, "Save, and strand them"))
    button(page, "Remove").click()
    expect(button(page, "Save, and strand them")).to_have_count(0)
    assert len(sent) == 1


@at_each_size("uncounted")
def test_a_second_click_that_the_browser_does_not_count_confirms_nothing_and_a_later_one_does(
    federation, desk, facility, size
):
    federation.book("b2", facility, at("08:00"), "D-2", door="1")
    page = desk("b2")
    sent, devtools = writes(page), page.context.new_cdp_session(page)
    cell(page, "08:00", "1").click()
    button(page, "Cancel appointment…").press("Space")
    page.get_by_label("Yes, I am sure").press("Space")
    button(page, "Cancel it").scroll_into_view_if_needed()
    box = button(page, "Cancel it").bounding_box()
    began = time.time()

    def click(after_s):
        for kind in ["mousePressed", "mouseReleased"]:
            where = {"x": box["x"] + 20, "y": box["y"] + 10, "button": "left", "clickCount": 1}
            devtools.send("Input.dispatchMouseEvent", where | {"type": kind, "timestamp": began + after_s})

    # The button appears under the pointer between the two clicks, whatever the layout.
    for after_s, visibility in [(0, "hidden"), (0.45, "visible")]:
        panel(page).locator("button.primary").evaluate(
            "(button, visibility) => button.style.visibility = visibility", visibility
        )
        click(after_s)
    expect(result(page)).to_be_empty()
    assert not sent
    click(1.5)
    expect(result(page)).to_contain_text("Cancelled D-2")


def test_a_selection_in_the_resolutions_outlasts_their_next_reading(desk):
    page = desk("b0")
    go(page, "Federation")
    expect(page.get_by_text("None is open.")).to_be_visible()
    page.route("**/v1/governance", lambda route: route.fulfill(json={"resolutions": []}))
    for reading in range(4):
        with page.expect_response("**/v1/governance"):
            if reading == 2:
                page.get_by_text("None is open.").select_text()
    assert page.evaluate("String(getSelection())").strip() == "None is open."


def test_a_refusal_names_the_forms_own_field(federation, desk, facility):
    federation.add_facility("b3", facility, requires_approval=True)
    page = desk("b0")
    cell(page, "08:00", "1").click()
    field(page, "Load").fill("WORDS")
    field(page, "Hold until").select_option("3600")
    button(page, "Book").click()
    expect(result(page)).to_contain_text("Under “Hold until confirmed”")


def test_the_editor_sends_a_quoted_door_whole_and_says_where_a_removed_door_is_still_named(federation, desk, facility):
    federation.add_facility("b3", facility, door_types={"reefer": ["3"]})
    page = desk("b3")
    edit(page, facility)
    field(page, "Doors").fill("1, 2")
    button(page, "Save").click()
    expect(panel(page)).to_contain_text("A type of door or a closure still names")
    field(page, "Doors").fill('3, "Bay 1, North"')
    with page.expect_request(lambda request: request.method == "PUT") as sent:
        button(page, "Save").click()
    assert sent.value.post_data_json["doors"] == ["3", '"Bay 1, North"']


def test_a_question_about_pallets_outlasts_a_rivals_booking(federation, desk):
    run = f"/v1/trailers/ASKING/{DAY}"
    federation.ask("b3", f"PUT {run}", {"pallets": 8})
    federation.ask("b0", f"POST {run}/space", {"pallets": 1, "load": "OURS"})
    page = desk("b0")
    go(page, "Trailers")
    button(page, re.compile("^ASKING")).click()
    button(page, "Give back…").click()
    federation.ask("b1", f"POST {run}/space", {"pallets": 2, "load": "THEIRS"})
    expect(panel(page)).to_contain_text("5 of 8 pallets free")
    confirm(page, "Give them back")
    expect(panel(page)).to_contain_text("6 of 8 pallets free")


def test_the_news_tells_of_pallets_that_were_taken_back(desk):
    """The feed's event is made here, so this shows only the page's words for it."""
    page = desk("b0")
    expect(cell(page, "08:00", "1")).to_be_visible()
    space = {"trailer": "T", "day": DAY, "space": {"load": "TAKEN", "pallets": 2}, "evicted": True}
    event = json.dumps({"height": 1, "changes": [], "stranded_spaces": [space]})
    page.route("**/v1/appointment-changes?*", lambda route: route.fulfill(body=f"event: changes\ndata: {event}\n\n"))
    page.reload()
    expect(page.locator("#news")).to_contain_text("TAKEN had pallets taken back by the trailer's owner, and has 2 left")


def test_a_bar_is_sent_as_typed_and_shown_under_the_firms_own_name(federation, desk):
    page = desk("b3")
    go(page, "Our dock")
    go(page, "Brokers")
    button(page, "Bar or evict a broker…").click()
    page.keyboard.type("B2\n")
    button(page, "Bar B2…").click()
    with page.expect_request("**/v1/barred/B2"):
        confirm(page, "Bar B2")
    expect(panel(page)).to_contain_text("b2 is barred")
    sent = writes(page)
    button(page, "Lift the bar on b2…").press("Enter")
    click_again(page, button(page, "Lift the bar on b2"))
    assert (federation.ask("b3", "GET /v1/barred")["barred"], sent) == (["b2"], set())
    confirm(page, "Lift the bar on b2")
    expect(result(page)).to_contain_text("Lifted the bar on b2")


def test_a_request_is_not_called_booked_nor_its_refusal_an_eviction(federation, desk, facility):
    federation.add_facility("b3", facility, requires_approval=True)
    page = desk("b1")
    expect(cell(page, "08:00", "1")).to_be_visible()
    id = federation.book("b1", facility, at("08:00"), "ASKED")
    federation.ask("b3", f"POST /v1/facilities/{facility}/appointments/{id}/state", {"state": "evicted"})
    expect(page.locator("#news li")).to_contain_text(["ASKED was declined", "ASKED was requested"])
    button(page, "Show it").click()
    page.get_by_text("History and receipt").click()
    expect(page.locator("details li")).to_contain_text(["Declined by", "Requested for 08:00"])


def test_a_sheets_hold_is_tagged_so_and_has_one_field_for_its_notes(desk, facility):
    page = desk("b0")
    go(page, "Our day")
    go(page, "Book a spreadsheet")
    text = f"facility,start,minutes,load,hold_seconds,Notes\n{facility},{at('08:00')},60,SHEET,3600,Dry"
    page.get_by_label("Spreadsheet").set_input_files({"name": "a.csv", "mimeType": "text/csv", "buffer": text.encode()})
    page.get_by_label("Notes", exact=True).check()
    button(page, "Book 1 appointment").click()
    expect(page.locator(".totals .tag")).to_have_text(["1 Held"])
    go(page, "Doors")
    cell(page, "08:00", "1").get_by_text("SHEET").click()
    button(page, "Edit load…").click()
    expect(field(page, "Notes")).to_have_value("Dry")


def test_an_approved_appointment_can_be_moved(federation, desk, facility):
    federation.add_facility("b3", facility, requires_approval=True)
    id = federation.book("b0", facility, at("08:00"), "APPROVED", door="1")
    federation.ask("b3", f"POST /v1/facilities/{facility}/appointments/{id}/state", {"state": "booked"})
    page = desk("b0")
    go(page, "Our day")
    button(page, re.compile("APPROVED.*door 1$")).click()
    button(page, "Move…").click()
    field(page, "Time").select_option(label="10:00")
    field(page, "Give up").check()
    button(page, "Move it").click()
    expect(result(page)).to_contain_text("Moved APPROVED to 10:00")


def test_a_used_link_does_not_leave_the_last_user_signed_in(federation, visit, browser):
    federation.run("token", "create", "kiosk", "--scope", "gate")
    link = federation.run("console", "--as", "kiosk")
    with browser.new_context() as elsewhere:
        (kiosk := elsewhere.new_page()).goto(link)
        expect(kiosk.locator("#who")).to_contain_text("as kiosk")
    expect((owner := visit(federation.run("console"))).locator("#who")).to_contain_text("b0 on p0")
    owner.close()
    expect(visit(link).locator("#trouble")).to_contain_text("code has been used")


def test_typed_work_is_not_discarded_unasked(federation, desk, facility):
    id = federation.book("b0", facility, at("12:00"), "BEFORE", door="1")
    page = desk("b3")
    cell(page, "12:00", "1").get_by_text("BEFORE").click()
    button(page, "Evict…").click()
    field(page, "Reason").fill("Flooded")
    federation.ask("b0", f"PATCH /v1/appointments/{id}", {"load": "AFTER"})
    expect(panel(page)).to_contain_text("AFTER")
    expect(field(page, "Reason")).to_have_value("Flooded")
    button(page, "The day after").click()
    confirm(page, "Discard it")
    edit(page, facility)
    field(page, "Approve each").check()
    page.keyboard.press("Escape")
    expect(panel(page)).to_contain_text("Discard what you typed?")


def test_a_door_shows_its_type_and_says_which_load_it_cannot_take(federation, desk, facility):
    types = {"door_types": {"reefer": ["r3"]}, "load_types": {"frozen": {"minutes": 60, "door_types": ["reefer"]}}}
    federation.add_facility("b3", facility, doors=["1", "R3"], **types)
    page = desk("b0")
    expect(page.locator(".board .door")).to_have_text(["Door 1", "Door R3 reefer"])
    cell(page, "08:00", "1").click()
    field(page, "Type of load").select_option("frozen")
    expect(panel(page)).to_contain_text("Door 1 takes no load of type frozen")


def test_the_gate_and_the_report_show_an_eviction_within_ten_seconds(federation, visit, facility):
    id = federation.book("b1", facility, at("08:00"), "GONE")
    link = federation.run("console", "--broker", "b3", "--facility", facility, "--day", DAY)
    gate = visit(f"{link}&view=gate&load=GONE")
    expect(gate.locator("#view .tag")).to_have_text("Booked")
    gate.clock.install(time=0)
    gate.clock.pause_at(3600)
    gate.reload()
    report = visit(f"{link}&view=brokers")

    def shown_soon(*parts):
        """By the pages' own clock, which runs at a tenth of the pace or less."""
        for _ in range(50):
            if all(part.count() for part in parts):
                break
            gate.clock.run_for(100)
            gate.wait_for_timeout(1000)
        for part in parts:
            expect(part).to_be_visible()

    shown_soon(gate.locator("#view .tag.good"), report.locator("td:nth-child(8)", has_text="0"))
    federation.ask("b3", f"POST /v1/facilities/{facility}/appointments/{id}/state", {"state": "evicted"})
    shown_soon(gate.locator("#view .tag.bad"), report.locator("td:nth-child(8)", has_text="1"))


def test_a_gate_that_may_not_ask_does_not_settle_a_lost_eviction(federation, desk, visit, facility):
    federation.book("b1", facility, at("08:00"), "LOST", door="1")
    page = desk("b3")
    page.route("**/state", lambda route: route.abort())
    cell(page, "08:00", "1").get_by_text("LOST").click()
    button(page, "Evict…").click()
    for letter, fits in [("é", False), ("e", True)]:
        field(page, "Reason").fill(letter * 200)
        assert field(page, "Reason").evaluate("reason => reason.checkValidity()") == fits
    confirm(page, "Evict it")
    expect(result(page)).to_contain_text("Not confirmed yet")
    page.close()
    federation.run("token", "create", "booth", "--scope", "gate", "--broker", "b3")
    gate = visit(federation.run("console", "--broker", "b3", "--as", "booth"))
    expect(result(gate)).to_contain_text(re.compile("Not confirmed yet. Evicting LOST.*Sign in as before"))
