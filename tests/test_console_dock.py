"""A warehouse's work and a dispatcher's, in the console."""

import re

from console import edit, go, hold, ours
from playwright.sync_api import expect
from test_console import (  # noqa: F401
    DAY,
    PATIENCE_MS,
    at,
    browser,
    button,
    cell,
    confirm,
    desk,
    facility,
    field,
    look_over,
    result,
    size,
    visit,
)

MARKUP = "<img src=x onerror=alert(1)>"


def lose_an_answer(page, pattern):
    """The next such write is made, and its answer is lost. Returns the request keys that the page sends, as it does."""
    keys = []

    def pass_on(route):
        if "dry_run" in (route.request.post_data or ""):
            return route.continue_()
        keys.append(route.request.headers.get("idempotency-key"))
        if len(keys) > 1:
            return route.continue_()
        route.fetch(timeout=PATIENCE_MS)
        route.abort()

    page.route(pattern, pass_on)
    return keys


def test_an_owner_ends_a_hoard_and_its_holder_is_told(federation, desk, facility):
    for hour in range(10, 16):
        federation.book("b2", facility, at(f"{hour}:00"), f"H{hour}")
    owner, holder = desk("b3"), desk("b2")
    notices = holder.locator("#notices .note")
    cell(owner, "10:00", "1").click()
    button(owner, "Evict…").click()
    owner.keyboard.type(MARKUP)
    confirm(owner, "Evict it")
    expect(owner.locator("#panel h2")).to_contain_text("Evicted")
    expect(notices).to_contain_text(f"saying “{MARKUP}”")

    go(owner, "Our dock")
    go(owner, "Brokers")
    button(owner, "b2").click()
    button(owner, "Bar b2…").click()
    confirm(owner, "Bar b2")
    expect(owner.locator("#view")).to_contain_text("Barred from all")
    keys = lose_an_answer(owner, "**/evictions")
    button(owner, "Evict all of its appointments…").click()
    look_over(owner, "brokers")
    owner.keyboard.type("No loads")
    confirm(owner, "Evict them all")
    expect(result(owner)).to_contain_text("5 appointments")
    assert len(keys) > 1 and keys[0] and len(set(keys)) == 1
    expect(notices).to_have_text([re.compile("6 appointments no longer stand.*No loads")])
    cell(holder, "08:00", "1").click()
    expect(holder.locator("#panel")).to_contain_text("Nothing can be booked, since the owner has barred")
    button(notices, "Show it").click()
    button(holder, re.compile("H11")).click()
    holder.get_by_text("History and receipt").click()
    expect(holder.locator("details li").first).to_contain_text("Evicted by the facility's owner: “No loads”")
    look_over(holder, "evicted")
    button(owner, "Lift the bar…").click()
    confirm(owner, "Lift the bar")
    expect(button(owner, "Bar b2…")).to_be_visible()


def test_a_gate_finds_a_load_and_marks_it_and_the_report_counts_that(federation, visit, desk, facility):
    for clock, load in [("08:00", "G-1"), ("09:00", "G-2")]:
        federation.book("b1", facility, at(clock), load, details={"driver": MARKUP})
    federation.run("token", "create", "gate-1", "--scope", "gate", "--broker", "b3")
    gate = visit(federation.run("console", "--broker", "b3", "--as", "gate-1", "--facility", facility))
    gate.set_viewport_size({"width": 320, "height": 700})
    view = gate.locator("#view")
    expect(view).to_contain_text("Scan or type")
    expect(gate.get_by_role("link")).to_have_count(0)
    gate.keyboard.type("G-9\n")
    expect(view).to_contain_text("no appointment for the load G-9")
    lose_an_answer(gate, "**/state")
    for load, mark in [("G-1", "Arrived"), ("G-2", "Arrived"), ("G-1", "Completed")]:
        gate.keyboard.type(f"{load.lower()}\n")
        expect(view.locator("h2")).to_contain_text(load)
        button(gate, mark).click()
        expect(result(gate)).to_contain_text(f"Marked {load}")
        expect(view.locator(".tag")).to_have_text(mark)
    expect(gate.locator("#trouble")).to_be_hidden()
    look_over(gate, "gate")
    gate.close()

    owner = desk("b3")
    go(owner, "Our dock")
    expect(owner.locator("#view li")).to_have_text([re.compile("G-1 b1.*Completed"), re.compile("G-2 b1.*Arrived")])
    button(owner, re.compile("G-2")).click()
    look_over(owner, "visitors")
    button(owner, "Take the mark back…").click()
    confirm(owner, "Take the mark back")
    expect(owner.locator("#panel .tag")).to_have_text("Booked")
    go(owner, "Brokers")
    expect(owner.locator("td")).to_have_text(["b1", "2", "1", "1", "0", "0", "0", "0", re.compile(r"\d"), re.compile(r"\d")])
    with owner.expect_download() as report:
        button(owner, "Save as CSV").click()
    assert "b1,2,1,1,0" in report.value.path().read_text()


def test_a_plans_rules_are_edited_kept_and_followed(federation, desk, facility):
    owner = desk("b3")
    edit(owner, facility)
    for kind in ["door", "load"]:
        button(owner, f"Add a type of {kind}").click()
    typed = {"Appointments a day": "1", "Least notice": "120", "Type of door": "reefer", "Its doors": "2-3"}
    for name, text in (typed | {"Type of load": "frozen", "Minutes": "90", "At doors": "reefer"}).items():
        field(owner, name).fill(text)
    field(owner, "Approve each").check()
    look_over(owner, "rules")
    button(owner, "Save").click()
    button(owner, "Block a door…").click()
    field(owner, "Door").select_option("2")
    field(owner, "Until").fill(f"{DAY}T12:00")
    button(owner, "Block it").click()
    expect(owner.locator("#panel")).to_contain_text(f"{DAY} 00:00 to {DAY} 12:00, door 2")
    look_over(owner, "plan")
    before = federation.ask("b3", f"GET /v1/facilities/{facility}")
    button(owner, "Edit…").click()
    field(owner, "Name").fill("Cold store")
    button(owner, "Save").click()
    expect(result(owner)).to_contain_text("Saved")
    after = federation.ask("b3", f"GET /v1/facilities/{facility}")
    assert after == before | {"name": "Cold store", "version": after["version"]}

    page = desk("b1")
    button(page, "Find a door").click()
    field(page, "Load").fill("ICE")
    field(page, "Type of load").select_option("frozen")
    expect(page.locator("#panel")).to_contain_text("Free at 06:00: door 3.")
    look_over(page, "typed")
    button(page, "Book").click()
    expect(result(page).locator(".wary")).to_contain_text(re.compile("Requested ICE.*door 3.*unless the facility approves"))
    go(owner, "Our dock")
    go(owner, "Requests")
    button(owner, re.compile("ICE")).click()
    look_over(owner, "requests")
    button(owner, "Approve").click()
    expect(page.locator("#panel .tag.good")).to_have_text("Booked")
    expect(owner.locator("#view")).to_contain_text("No request is waiting")
    cell(page, "14:00", "1").click()
    expect(page.locator("#panel")).to_contain_text("has reached the limit for that day")


def test_a_hold_in_a_window_is_confirmed_edited_cancelled_and_found(federation, desk, facility):
    federation.book("b1", facility, at("08:00"), "in the way", door="1")
    page = desk("b0")
    panel, lines = page.locator("#panel"), page.locator("#view li")
    cell(page, "06:00", "1").click()
    field(page, "Load").fill("W-1")
    field(page, "Take the earliest").check()
    field(page, "Not before").fill("07:30")
    field(page, "Hold until").select_option(label="Only for 15 min")
    look_over(page, "window")
    button(page, "Book").click()
    expect(result(page).locator(".wary")).to_contain_text(re.compile("Held W-1 for 09:00.*lapses"))
    look_over(page, "held")
    button(page, "Confirm the hold").click()
    expect(result(page)).to_contain_text("Confirmed W-1")
    details = {"seal": 2**63 + 1, "stops": [1, 2], "driver": "Sam"}
    federation.ask("b0", f"PATCH /v1/appointments/{panel.locator('code').inner_text()}", {"details": details})
    expect(panel).to_contain_text("Sam")
    button(page, "Edit load…").click()
    page.keyboard.type("W-2")
    field(page, "Driver").fill("Kim")
    button(page, "Save").click()
    expect(panel.locator("h2")).to_have_text("W-2 Booked")
    assert ours(federation, "b0", facility)[0]["details"] == details | {"driver": "Kim"}

    go(page, "Our day")
    button(page, re.compile("W-2")).click()
    button(page, "Cancel appointment…").click()
    confirm(page, "Cancel it")
    expect(lines.filter(has_text="W-2")).to_have_count(0)
    page.get_by_label("Show cancelled").click()
    expect(lines.filter(has_text="W-2")).to_contain_text("Cancelled")
    look_over(page, "cancelled")
    button(page, "Today").click()
    page.keyboard.type("/w-2\n")
    expect(lines).to_have_text([re.compile(f"{DAY} W-2.*Cancelled")])


def test_a_trip_is_booked_whole_or_not_at_all(federation, desk, facility):
    federation.ask("b3", f"PUT /v1/trailers/T-7/{DAY}", {"pallets": 4})
    page = desk("b0")
    go(page, "Our day")
    button(page, "Book a trip…").click()
    field(page, "Load").fill("TRIP")
    field(page, "Time").last.select_option(label="15:00")
    field(page, "Trailer").select_option("T-7")
    field(page, "Pallets").fill("5")
    expect(page.locator("#panel")).to_contain_text("Free at 06:00")
    look_over(page, "trip")
    button(page, "Book the trip").click()
    expect(result(page)).to_contain_text("Not booked")
    assert not ours(federation, "b0", facility)
    field(page, "Pallets").fill("4")
    lose_an_answer(page, "**/v1/trips")
    button(page, "Book the trip").click()
    expect(result(page).locator(".good")).to_contain_text("Booked 2 stops and 4 pallets on T-7 for TRIP")
    assert [each["start"] for each in ours(federation, "b0", facility)] == [at("06:00"), at("15:00")]

    button(page, "Book a trip…").click()
    field(page, "Load").fill("TRIP")
    field(page, "Time").last.select_option(label="06:30")
    expect(page.locator("#panel")).to_contain_text("Free at 06:00")
    button(page, "Book the trip").click()
    expect(page.locator("#panel .wary")).to_contain_text("Stop 2 may start before")
    confirm(page, "Book it all the same")
    expect(page.locator("#panel .wary")).to_contain_text("TRIP already has an appointment")
    assert len(ours(federation, "b0", facility)) == 2


def test_an_export_is_kept_in_step_by_a_mapping_that_the_browser_keeps(federation, desk, facility):
    page = desk("b0")
    totals = page.locator(".totals .tag")

    def choose(*rows):
        text = "\n".join(["Order,stop,facility,day,minutes,start,status,Rate", *(f"{facility}-{nth},1,{facility},{DAY},60,{row}" for nth, row in enumerate(rows))])
        page.get_by_label("Spreadsheet").set_input_files({"name": "export.csv", "mimeType": "text/csv", "buffer": text.encode()})

    go(page, "Our day")
    go(page, "Book a spreadsheet")
    page.get_by_label("Keep each row's stop in step").check()
    page.get_by_text("Mapping of columns: none").click()
    page.get_by_label("Load", exact=True).fill("Order")
    page.get_by_label("for our firm alone").fill("Rate")
    button(page, "Save this mapping").click()
    choose("8:00,New,2300", "9:00,New,2300", "10:00,New,2300")
    button(page, "Change 3 stops").click()
    expect(totals).to_have_text(["3 Booked"])
    page.reload()
    page.get_by_label("Keep each row's stop in step").check()
    choose(f"12:00,New,{MARKUP}", "9:00,Cancelled,2300", "10:00,New,2300")
    expect(totals).to_have_text(["1 To be moved", "1 To be cancelled", "1 Unchanged"])
    expect(page.locator(".batch")).to_contain_text(f"Rate (private): 2300 → {MARKUP}")
    look_over(page, "sync")
    button(page, "Change 2 stops").click()
    expect(totals).to_have_text(["1 Moved", "1 Cancelled", "1 Unchanged"])
    assert [(each["start"], each["private"]) for each in ours(federation, "b0", facility)] == [(at("10:00"), {"Rate": "2300"}), (at("12:00"), {"Rate": MARKUP})]


def test_a_sheet_and_a_series_book_only_what_is_missing(federation, desk, facility):
    rivals = federation.book("b1", facility, at("09:00"), "in the way", door="1")
    rows = [f"{facility},{DAY},{clock},60,{load},1" for clock, load in [("8:00", MARKUP), ("9:00", "Café"), ("soon", "S-3")]]
    text = "\n".join(["facility,day,start,minutes,load,door", *rows])
    page = desk("b0")
    totals = page.locator(".totals .tag")
    go(page, "Our day")
    go(page, "Book a spreadsheet")
    page.get_by_label("Spreadsheet").set_input_files({"name": "monday.csv", "mimeType": "text/csv", "buffer": text.encode("cp1252")})
    expect(page.locator("#view")).to_contain_text("cannot be read as text in UTF-8")
    page.get_by_label("Encoding").select_option("windows-1252")
    expect(totals).to_have_text(["1 Invalid", "1 Taken", "1 Free"])
    assert not ours(federation, "b0", facility)
    expect(page.locator(".batch td b")).to_have_text(["S-3", "Café", MARKUP])
    look_over(page, "sheet")
    keys = lose_an_answer(page, "**/v1/appointment-batches")
    button(page, "Book 1 appointment").click()
    expect(totals).to_have_text(["1 Invalid", "1 Taken", "1 Already booked"])
    assert keys[0] and set(keys) == {keys[0]}
    federation.ask("b1", f"DELETE /v1/appointments/{rivals}")
    button(page, "Check again").click()
    button(page, "Book 1 appointment").click()
    expect(totals).to_have_text(["1 Invalid", "1 Booked", "1 Already booked"])
    assert [each["load"] for each in ours(federation, "b0", facility)] == [MARKUP, "Café"]

    go(page, "Doors")
    cell(page, "14:00", "2").click()
    field(page, "Load").fill("WEEKLY")
    field(page, "Weeks").fill("3")
    expect(page.locator("#panel")).to_contain_text("Free at 14:00")
    button(page, "Book").click()
    button(page, "Book 3 appointments").click()
    expect(totals).to_have_text(["3 Booked"])
    look_over(page, "series")
    button(page, "Check again").click()
    expect(totals).to_have_text(["3 Already booked"])


def test_a_form_counts_the_free_doors_that_it_does_not_name(federation, desk, facility):
    federation.add_facility("b3", facility, doors=["1-40"])
    page = desk("b0")
    button(page, "Find a door").click()
    expect(page.locator("#panel")).to_contain_text("Free at 06:00: door 1 or 2 or 3 or 4, and 36 more.")


def test_forty_doors_fit_on_one_screen_and_a_small_phone_is_led_to_its_door(federation, desk, facility):
    federation.add_facility("b3", facility, doors=["1-40"], door_types={"reefer": ["37-40"]})
    for broker, door in [("b0", "10"), ("b0", "2"), ("b0", "39"), ("b1", "20")]:
        federation.book(broker, facility, at("16:00"), f"D-{door}", door=door)
    page = desk("b0")
    for clock, door in [("06:00", "1"), ("17:30", "40")]:
        expect(cell(page, clock, door)).to_be_in_viewport(ratio=0.9)
    cell(page, "06:00", "1").focus()
    for key in ["ArrowDown", "ArrowRight", "ArrowRight"]:
        page.keyboard.press(key)
    look_over(page, "forty")
    page.keyboard.press("]")
    expect(cell(page, "16:00", "2")).to_have_class("free")
    expect(cell(page, "07:00", "2")).to_be_focused()
    page.keyboard.press("[")
    expect(cell(page, "16:00", "2")).to_contain_text("D-2")

    page.set_viewport_size({"width": 320, "height": 640})
    for view in ["Trailers", "Facilities", "Our dock", "Federation", "Our day"]:
        go(page, view)
        expect(page.locator("#view[aria-busy=false]:visible, #seats .seats:visible")).to_be_visible()
        look_over(page, f"small-{view}")
    expect(page.locator("#view li", has_text=facility)).to_contain_text(["D-2", "D-10", "D-39"])
    button(page, re.compile("D-39")).click()
    go(page, facility)
    expect(cell(page, "16:00", "39")).to_be_in_viewport()
    look_over(page, "small-Doors")


def test_loads_from_a_scanner_are_booked_though_the_lists_have_not_come(federation, desk, facility):
    federation.add_facility("b3", facility, doors=["1"], hours={"mon": ["06:00", "18:00"]})
    page = desk("b0")
    expect(cell(page, "06:00", "1")).to_be_visible()
    first = hold(page, "**/v1/appointments")
    page.evaluate("""() => {
        const [send, typed] = [fetch, new Promise((resume) => (window.letListsCome = resume))];
        window.fetch = async (path, how) => (path.includes("/free?") && (await typed), send(path, how));
    }""")
    page.keyboard.type("nS-1\nnS-2\n")
    page.evaluate("letListsCome()")
    # The second form is offered the time that the first is about to get.
    expect(page.locator("#panel")).to_contain_text("Free at 06:00")
    first().continue_()
    expect(result(page)).to_contain_text("Booked S-2")
    assert [(each["load"], each["start"]) for each in ours(federation, "b0", facility)] == [("S-1", at("06:00")), ("S-2", at("07:00"))]
    page.keyboard.press("n")
    field(page, "Date").fill("2100-01-05")
    expect(page.locator("#panel")).to_contain_text("Cross-dock is closed on this day")


def test_the_scope_dispatch_is_offered_none_of_an_owners_writes(federation, visit, facility):
    federation.book("b1", facility, at("08:00"), "V-1")
    federation.run("token", "create", "ann", "--scope", "dispatch", "--broker", "b3")
    page = visit(federation.run("console", "--broker", "b3", "--as", "ann", "--facility", facility, "--day", DAY))
    expect(button(page, "Find a door")).to_be_visible()
    for view, opened, shown in [("Our dock", "V-1", "Booked"), ("Facilities", f"^{facility}:", "Slots")]:
        go(page, view)
        page.locator(".lines").get_by_role("button", name=re.compile(opened)).click()
        expect(page.locator("#panel")).to_contain_text(shown)
        expect(page.locator("#panel button, #tools .new, .links button")).to_have_text(["×"])
    go(page, "Trailers")
    expect(page.locator("#view")).to_contain_text("trailer")
    expect(button(page, "Offer a trailer")).to_have_count(0)


def test_a_gate_that_is_read_again_keeps_the_keyboard(federation, visit, facility):
    federation.book("b1", facility, at("08:00"), "G-1")
    federation.run("token", "create", "gate-2", "--scope", "gate", "--broker", "b3")
    gate = visit(federation.run("console", "--broker", "b3", "--as", "gate-2", "--facility", facility))
    expect(gate.locator("#view")).to_contain_text("Scan or type")
    gate.keyboard.type("G-1\n")
    button(gate, "Arrived").focus()
    for _ in range(3):
        gate.wait_for_event("response", lambda response: "load=" in response.url)
    expect(button(gate, "Arrived")).to_be_focused()


def test_a_time_that_the_clocks_skip_is_given_no_offset(desk):
    script = "async (local) => (await import('/console/time.js')).inZone(local, 'America/Chicago')"
    page = desk("b0")
    zoned = [page.evaluate(script, f"2032-03-14T0{hour}:00") for hour in [1, 2, 3]]
    assert zoned == ["2032-03-14T01:00:00-06:00", "2032-03-14T02:00", "2032-03-14T03:00:00-05:00"]
