"""The console keeps names whole, locks a form that it has read, and forgets no write whose result it has not learnt."""

import json
import re

import pytest
import test_console
from console import edit, go, hold, ours
from playwright.sync_api import expect
from test_console import DAY, at, book, button, cell, confirm, field, look_over, result
from test_console_as_shown import at_each_size, panel, writes

browser, size, visit = test_console.browser, test_console.size, test_console.visit
desk, facility = test_console.desk, test_console.facility


def test_doors_with_inch_marks_and_ampersands_outlast_an_edit(federation, desk, facility):
    doors = ['48" dock', '53" dock', '48", left', '"Bay 1', 'North"', "R&D"]
    federation.add_facility("b3", facility, doors=[f'"{door}"' for door in doors], door_types={"low": doors[:2]})
    page = desk("b3")
    edit(page, facility)
    for name, more in [("Doors", ', 60" dock, S&R 1, "Bay 2, 9" high", Gate 72"'), ("Its doors", ', 60" dock')]:
        field(page, name).fill(field(page, name).input_value() + more)
    button(page, "Save").click()
    expect(result(page)).to_contain_text("Saved")
    saved = federation.ask("b3", f"GET /v1/facilities/{facility}")
    assert saved["doors"] == [*doors, '60" dock', "S&R 1", 'Bay 2, 9" high', 'Gate 72"']
    assert saved["door_types"] == {"low": [*doors[:2], '60" dock']}


def enter_a_hold(page, facility):
    cell(page, "10:00", "2").click()
    field(page, "Load").fill(f"{facility}-2")
    field(page, "Hold until").select_option("3600")
    expect(panel(page)).to_contain_text("Free at 10:00")
    return "Book", "Held"


def enter_a_trip(page, facility):
    go(page, "Our day")
    button(page, "Book a trip…").click()
    field(page, "Load").fill(f"{facility}-2")
    for nth, clock in enumerate(["10:00", "12:00"]):
        field(page, "Time").nth(nth).select_option(at(clock))
    return "Book the trip", "Booked 2 stops"


def enter_a_plan(page, facility):
    edit(page, facility)
    field(page, "Name").fill("Renamed")
    return "Save", "Saved"


@pytest.mark.parametrize(
    ("enter", "size", "dock"),
    [
        (enter, size, f"{enter.__name__}-{size}")
        for enter in [enter_a_hold, enter_a_trip, enter_a_plan]
        for size in test_console.SIZES
    ],
)
def test_a_form_cannot_be_edited_while_its_write_waits(desk, facility, size, enter):
    first, page = desk("b3"), desk("b3")
    verb, done = enter(page, facility)
    delayed = hold(first, "**/v1/appointments", "POST")
    book(first, "08:00", "1", facility)
    delayed()
    button(page, verb).press("Space")
    expect(page.locator("#notices")).to_contain_text("has not been sent yet")
    expect(panel(page).locator("input").first).to_be_visible()
    assert panel(page).locator("form :is(input, select, button):enabled").count() == 0
    look_over(page, facility)
    delayed().continue_()
    expect(result(page)).to_contain_text(done)


@at_each_size("reread")
def test_a_trip_can_be_booked_at_once_after_a_stop_is_removed(desk, facility, size):
    page = desk("b0")
    verb, done = enter_a_trip(page, facility)
    button(page, "Add a stop").click()
    page.route("**/free?*", lambda route: route.abort())
    button(page, "Remove").last.click()
    button(page, verb).click()
    expect(result(page)).to_contain_text(done)


def test_a_refused_form_has_the_keyboard_again(desk, facility):
    page = desk("b3")
    edit(page, facility)
    field(page, "Doors").fill("7 and 8")
    page.keyboard.press("Enter")
    expect(result(page)).to_contain_text("one door or a list")
    expect(field(page, "Doors")).to_be_focused()


@at_each_size("aside")
def test_pallets_that_are_no_longer_asked_for_are_not_booked_twice(federation, desk, facility, size):
    run = f"/v1/trailers/{facility}/{DAY}"
    federation.ask("b3", f"PUT {run}", {"pallets": 20})
    page = desk("b0")
    keys = writes(page)

    def enter(load, pallets):
        field(page, "Pallets").fill(pallets)
        field(page, "Load").fill(load)
        page.keyboard.press("Enter")

    def lose_the_answer(load):
        page.route("**/space", lambda route: (route.fetch(), route.abort()))
        enter(load, "3")
        button(page, "Stop asking").press("Space")
        page.unroute_all(behavior="wait")
        page.reload()
        button(page, re.compile(f"^{facility}")).click()

    go(page, "Trailers")
    button(page, re.compile(f"^{facility}")).click()
    lose_the_answer("A-1")
    enter("a-1", "4")
    expect(result(page)).to_contain_text("Nothing was sent: “Booking 3 pallets for A-1” was never confirmed")
    look_over(page, facility)
    enter("A-1", "3")
    expect(result(page)).to_contain_text("Booked 3 pallets for A-1")
    lose_the_answer("A-2")
    button(page, "Send it again").click()
    expect(result(page)).to_contain_text("Booked 3 pallets for A-2")
    expect(page.locator("#notices")).to_be_empty()
    assert (federation.ask("b0", f"GET {run}")["free"], len(keys)) == (14, 2)


def test_a_write_that_is_set_aside_is_forgotten_in_every_tab(desk):
    page, other = desk("b0"), desk("b0")
    expect(cell(other, "08:00", "1")).to_be_visible()
    page.context.route("**/v1/appointments", lambda route: route.abort())
    book(page, "08:00", "1", "FORGOTTEN")
    button(page, "Stop asking").press("Space")
    button(other, "Forget it").click()
    expect(page.locator("#notices")).to_be_empty()
    page.context.unroute_all(behavior="wait")
    book(page, "10:00", "1", "FORGOTTEN")
    expect(result(page)).to_contain_text("Booked FORGOTTEN for 10:00")


def test_a_facility_that_the_feed_cannot_read_is_named(desk):
    """The feed's events are made here, so this shows only what the page does with them."""
    page, step = desk("b0"), {"height": 1, "changes": [], "unread": ["DARK-1", "T7"]}
    expect(cell(page, "08:00", "1")).to_be_visible()
    page.route(
        "**/v1/appointment-changes?*", lambda route: route.fulfill(body=f"event: changes\ndata: {json.dumps(step)}\n\n")
    )
    page.reload()
    expect(page.locator("#notices p")).to_have_text([re.compile("^DARK-1, T7 could not be read")])
    del step["unread"]
    expect(page.locator("#notices")).to_be_empty()


def test_a_list_names_the_facility_that_it_lacks_and_shows_the_rest(federation, desk, facility):
    def lacking(route):
        assert "partial=true" in route.request.url
        route.fulfill(json=route.fetch().json() | {"unread": ["facility dark"]})

    federation.book("b0", facility, at("08:00"), "IN-SIGHT")
    page = desk("b0")
    page.route("**/v1/appointments?*", lacking)
    go(page, "Our day")
    expect(page.locator("#view")).to_contain_text(re.compile("facility dark cannot be read.*IN-SIGHT"))
    page.unroute_all(behavior="wait")


def test_a_page_that_never_saw_a_request_calls_it_declined(federation, desk, facility):
    federation.add_facility("b3", facility, requires_approval=True)
    for load, states in [("REFUSED", ["evicted"]), ("OUSTED", ["booked", "evicted"])]:
        id = federation.book("b1", facility, at("08:00"), load)
        for state in states:
            federation.ask("b3", f"POST /v1/facilities/{facility}/appointments/{id}/state", {"state": state})
    page = desk("b1")
    go(page, "Our day")
    for load, tag in [("REFUSED", "Declined"), ("OUSTED", "Evicted")]:
        expect(button(page, re.compile(load)).locator(".tag")).to_have_text(f"{tag}: has no door")
    expect(page.locator("#notices p", has_text="REFUSED")).to_contain_text("has declined the request")


def test_an_edit_asks_before_it_gives_a_load_two_doors_and_the_history_has_the_old_load(federation, desk, facility):
    for door in "12":
        federation.book("b0", facility, at("08:00"), f"EDIT-{door}", door=door)
    page = desk("b0")
    cell(page, "08:00", "2").get_by_text("EDIT-2").click()
    button(page, "Edit load…").click()
    field(page, "Load").fill("edit-1")
    page.keyboard.press("Enter")
    expect(panel(page)).to_contain_text("EDIT-1 already has an appointment")
    assert sorted(each["load"] for each in ours(federation, "b0", facility)) == ["EDIT-1", "EDIT-2"]
    confirm(page, "Save it all the same")
    expect(result(page)).to_contain_text("Saved edit-1")
    page.get_by_text("History and receipt").click()
    expect(page.locator("details li").first).to_contain_text("edit-1, which was EDIT-2")


def choose_sheet(page, data):
    page.get_by_label("Spreadsheet").set_input_files({"name": "a.csv", "mimeType": "text/csv", "buffer": data})


def test_no_sheet_and_no_series_gives_a_load_a_second_door(federation, desk, facility):
    federation.book("b2", facility, at("08:00"), "ONCE", details={"driver": "Sam"})
    stop = {"facility": facility, "start": at("12:00"), "minutes": 60, "load": "TRIP"}
    federation.ask("b2", "POST /v1/trips", {"appointments": [stop]})
    page = desk("b2")
    cell(page, "08:00", "2").click()
    field(page, "Load").fill("ONCE")
    field(page, "Weeks").fill("2")
    expect(panel(page)).to_contain_text("Free at 08:00")
    button(page, "Book").click()
    expect(page.locator(".totals .tag")).to_have_text(["2 Invalid"])
    expect(button(page, "Allow second doors…")).to_be_visible()
    go(page, "Our day")
    go(page, "Book a spreadsheet")
    for column, clock, cells, tag in [
        ("driver", "08:00", "ONCE,Sal", "Invalid"),
        ("Driver", "08:00", "once,Sam", "Already booked"),
        ("driver", "12:00", "TRIP,Sam", "Invalid"),
    ]:
        choose_sheet(page, f"facility,start,minutes,load,{column}\n{facility},{at(clock)},60,{cells}".encode())
        page.get_by_label(column, exact=True).check()
        expect(page.locator("#view .totals .tag")).to_have_text([f"1 {tag}"])


def test_a_sheet_is_read_by_its_byte_order_mark_and_told_that_it_lacks_minutes(desk, facility):
    page = desk("b0")
    go(page, "Our day")
    go(page, "Book a spreadsheet")
    for encoding in ["utf-16-le", "utf-16-be", "utf-8"]:
        choose_sheet(page, f"\ufefffacility\tstart\tload\n{facility}\t{at('08:00')}\tÉ {encoding}".encode(encoding))
        expect(page.locator("#view tbody")).to_contain_text(re.compile(f"É {encoding}.*`minutes`"))


def test_an_owner_is_warned_of_a_far_date_and_told_how_far_back_a_search_looks(federation, desk, facility):
    federation.book("b2", facility, at("08:00"), "FAR", door="1")
    page = desk("b3")
    cell(page, "08:00", "1").get_by_text("FAR").click()
    expect(panel(page)).to_contain_text("over 12 hours from now")
    go(page, "Our dock")
    expect(page.locator("#view")).to_contain_text("FAR")
    page.get_by_label("Find a load").fill("OLD")
    page.keyboard.press("Enter")
    expect(page.locator("#view")).to_contain_text("ended over 24 hours ago")


def test_a_save_does_not_claim_an_earlier_closures_stranding(federation, desk, facility):
    for door in "12":
        federation.book("b2", facility, at("08:00"), f"SHUT-{door}", door=door)
    closure = {"door": "1", "start": DAY, "end": DAY}
    federation.ask("b3", f"PATCH /v1/facilities/{facility}?strand=true", {"close": [closure]})
    page = desk("b3")
    go(page, "Our dock")
    button(page, "Block a door…").click()
    field(page, "Door").select_option("2")
    button(page, "Block it").press("Space")
    expect(result(page)).to_contain_text("would strand")
    expect(result(page)).not_to_contain_text("door 1")
    confirm(page, "Save, and strand them")
    expect(result(page)).to_contain_text(re.compile("door 1.*door 2.*this edit or an earlier one"))


@pytest.mark.parametrize("size", ["phone"])
def test_the_top_links_stand_apart_on_a_phone(desk, size):
    page = desk("b0")
    expect(cell(page, "08:00", "1")).to_be_visible()
    for width in [320, 360, 390]:
        page.set_viewport_size({"width": width, "height": 780})
        boxes = [link.bounding_box() for link in page.locator("nav a").all()]
        for nth, box in enumerate(boxes[1:]):
            assert box["y"] > boxes[nth]["y"] or box["x"] - boxes[nth]["x"] - boxes[nth]["width"] >= 6


def test_the_gate_points_to_the_firms_other_facilities(federation, visit, facility):
    federation.add_facility("b3", "ANNEX")
    federation.book("b2", "ANNEX", at("08:00"), "NEXT-DOOR")
    page = visit(federation.run("console", "--broker", "b3", "--facility", facility) + "&view=gate&load=NEXT-DOOR")
    expect(page.locator("#view")).to_contain_text("another of your firm's facilities")
    page.get_by_label("Facility").select_option("ANNEX")
    expect(page.locator("#view")).to_contain_text("Scan or type")
    page.keyboard.type("NEXT-DOOR\n")
    expect(page.locator("#view h2")).to_contain_text("NEXT-DOOR")


def test_a_note_that_the_console_keeps_asking_does_not_say_to_try_again(desk):
    def stall(route):
        error = "Not confirmed: the log is stalled. Try again in 5 s."
        headers = {"idempotency-key": route.request.headers["idempotency-key"]}
        route.fulfill(status=503, headers=headers, json={"result": "unknown", "error": error})

    page = desk("b0")
    page.route("**/v1/appointments", stall)
    book(page, "08:00", "1", "STALLED")
    expect(result(page).locator(".why")).to_have_text("The reason: the log is stalled.")
