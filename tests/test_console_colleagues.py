"""The console beside colleagues, rivals and its own other windows: it undoes nothing, and shows only what is so."""

import re
from contextlib import suppress

import pytest
from console import LAG_MS, close_door, edit, go, hold, ours, settled
from playwright.sync_api import expect
from test_console import DAY, PATIENCE_MS, at, book, browser, button, cell, confirm, desk, facility, field, result, size, visit  # noqa: F401

HIDE = """hidden => {
    Object.defineProperty(document, "hidden", { value: hidden, configurable: true });
    document.dispatchEvent(new Event("visibilitychange"));
}"""


def test_an_edit_keeps_a_colleagues_closure(federation, desk, facility):
    ann, bob = desk("b3"), desk("b3")
    edit(ann, facility)
    edit(bob, facility)
    close_door(bob, "1")
    button(bob, "Save").click()
    expect(result(bob)).to_contain_text("Saved")

    field(ann, "Name").fill("A new name")
    button(ann, "Save").click()
    settled(ann)
    assert federation.ask("b3", f"GET /v1/facilities/{facility}")["closures"] == [{"start": DAY, "end": DAY, "door": "1"}], result(ann).inner_text()


def test_a_move_keeps_a_colleagues_new_length(federation, desk, facility):
    id = federation.book("b0", facility, at("08:00"), "L1", door="1")
    page = desk("b0")
    cell(page, "08:00", "1").click()
    button(page, "Move…").click()
    expect(field(page, "Time")).to_contain_text("09:00")
    federation.ask("b0", f"POST /v1/appointments/{id}/move", {"start": at("14:00"), "minutes": 180})
    expect(cell(page, "14:00", "1")).to_contain_text("3 h")
    with suppress(AssertionError):
        expect(page.locator("#panel")).not_to_contain_text("From 08:00", timeout=LAG_MS)
    said = page.locator("#panel").inner_text()

    if button(page, "Move it").is_visible():
        field(page, "Time").select_option(label="09:00")
        button(page, "Move it").click()
        settled(page)
    assert (ours(federation, "b0", facility)[0]["minutes"], "From 08:00" in said) == (180, False)


def test_a_move_form_gives_way_to_a_colleagues_new_load(federation, desk, facility):
    id = federation.book("b0", facility, at("08:00"), "OLD", door="1")
    page = desk("b0")
    cell(page, "08:00", "1").click()
    button(page, "Move…").click()
    expect(field(page, "Time")).to_contain_text("09:00")
    federation.ask("b0", f"PATCH /v1/appointments/{id}", {"load": "NEW"})
    expect(page.locator("#panel h2")).to_contain_text("NEW")
    button(page, "Move…").press("Enter")
    field(page, "Time").select_option(label="14:00")
    button(page, "Move it").click()
    expect(result(page)).to_contain_text("Moved NEW to 14:00")


@pytest.mark.parametrize("write", ["move", "edit", "cancel", "mark", "evict"])
def test_racing_loads_refuse_a_write(federation, visit, write):
    """A colleague changes the load while the write is on its way."""
    facility, broker = f"race-{write}", "b3" if write in ["mark", "evict"] else "b0"
    federation.add_facility("b3", facility)
    id = federation.book("b0", facility, at("08:00"), f"OLD-{write}", door="1")
    page = visit(federation.run("console", "--broker", broker, "--facility", facility, "--day", DAY))
    cell(page, "08:00", "1").click()
    *steps, last = {"move": ["Move…", "Move it"], "edit": ["Edit load…", "Save"], "cancel": ["Cancel appointment…", "Cancel it"], "mark": ["Arrived"], "evict": ["Evict…", "Evict it"]}[write]
    for step in steps:
        button(page, step).click()
    if write == "move":
        field(page, "Time").select_option(label="14:00")
    if write == "edit":
        field(page, "Notes").fill("Fragile")
    request = hold(page, f"**/appointments/{id}**", {"edit": "PATCH", "cancel": "DELETE"}.get(write, "POST"))
    if write in ["cancel", "evict"]:
        page.get_by_label("Yes, I am sure").check()
    button(page, last).click()
    request()
    federation.ask("b0", f"PATCH /v1/appointments/{id}", {"load": f"NEW-{write}"})
    request().continue_()
    expect(result(page).locator(".bad")).to_be_visible()
    assert [(each["load"], each["state"], each["start"]) for each in ours(federation, "b0", facility)] == [(f"NEW-{write}", "booked", at("08:00"))]


def test_a_confirmation_names_the_load_that_it_has_confirmed(federation, desk, facility):
    id = federation.book("b0", facility, at("08:00"), "WAS", door="1", hold_seconds=3600)
    page = desk("b0")
    cell(page, "08:00", "1").click()
    request = hold(page, "**/confirm")
    button(page, "Confirm the hold").click()
    request()
    federation.ask("b0", f"PATCH /v1/appointments/{id}", {"load": "IS"})
    request().continue_()
    settled(page)
    assert "Confirmed IS for 08:00" in result(page).inner_text()


def test_a_cancellation_keeps_an_appointment_that_a_colleague_has_moved(federation, desk, facility):
    id = federation.book("b0", facility, at("08:00"), "L1", door="1")
    page = desk("b0")

    def cancel():
        button(page, "Cancel appointment…").click()
        confirm(page, "Cancel it")

    cell(page, "08:00", "1").click()
    request = hold(page, f"**/v1/appointments/{id}*", "DELETE")
    cancel()
    request()
    federation.ask("b0", f"POST /v1/appointments/{id}/move", {"start": at("14:00")})
    request().continue_()
    settled(page)
    assert [each["start"] for each in ours(federation, "b0", facility)] == [at("14:00")], result(page).inner_text()
    expect(page.locator("#panel")).to_contain_text("14:00 for 1 h")
    cancel()
    expect(result(page)).to_contain_text("Cancelled L1")


def test_an_offer_does_not_resize_a_colleagues_run(federation, desk):
    page = desk("b0")
    go(page, "Trailers")
    button(page, "Offer a trailer").click()
    field(page, "Trailer").fill("T-7")
    federation.ask("b0", f"PUT /v1/trailers/T-7/{DAY}", {"pallets": 10})
    expect(page.locator("#view")).to_contain_text("10 of 10 pallets free")
    button(page, "Offer it").click()
    settled(page)
    assert federation.ask("b0", f"GET /v1/trailers/T-7/{DAY}")["pallets"] == 10, result(page).inner_text()


def test_a_resize_keeps_a_colleagues_and_can_then_be_made_again(federation, desk):
    run = f"/v1/trailers/T-6/{DAY}"
    federation.ask("b0", f"PUT {run}", {"pallets": 10})
    page = desk("b0")
    go(page, "Trailers")
    button(page, re.compile("^T-6")).click()
    field(page, "Pallets in all").fill("26")
    federation.ask("b0", f"PUT {run}", {"pallets": 8})
    expect(page.locator("#panel")).to_contain_text("8 of 8 pallets free")
    button(page, "Resize").click()
    expect(result(page)).to_contain_text("has been changed since you read it")
    expect(field(page, "Pallets in all")).to_have_value("8")
    for pallets in [12, 14]:
        field(page, "Pallets in all").fill(str(pallets))
        button(page, "Resize").click()
        expect(result(page)).to_contain_text("Resized T-6")
        expect(page.locator("#panel")).to_contain_text(f"{pallets} of {pallets} pallets free")


def test_an_added_facility_replaces_no_colleagues(federation, desk, facility):
    page, id = desk("b3"), f"{facility}-2"
    go(page, "Facilities")
    button(page, "Add a facility").click()
    for name, text in {"Id": id, "Name": "Ann's", "Doors": "A", "Time zone": "America/Chicago"}.items():
        field(page, name).fill(text)
    request = hold(page, "**/v1/facilities/*?strand=*")
    button(page, "Save").click()
    request()
    federation.add_facility("b3", id, name="Bob's")
    request().continue_()
    settled(page)
    assert federation.ask("b3", f"GET /v1/facilities/{id}")["name"] == "Bob's", result(page).inner_text()


def test_a_second_tab_knows_of_an_unconfirmed_write(federation, desk, facility):
    def book_any_door(page):
        cell(page, "08:00", "3").click()
        field(page, "Load").fill("L1")
        field(page, "Door").select_option("")
        expect(page.locator("#panel")).to_contain_text("Free at 08:00: door 1 or")
        button(page, "Book").click()

    first = desk("b0")
    first.route("**/v1/appointments", lambda route: route.abort())
    book_any_door(first)
    expect(result(first)).to_contain_text("Not confirmed yet")

    second = desk("b0")
    expect(cell(second, "08:00", "3")).to_be_visible()
    if result(second).inner_text() == "":
        book_any_door(second)
        settled(second)
    first.unroute_all(behavior="wait")
    expect(result(first)).not_to_contain_text("Not confirmed yet")
    assert [(each["load"], each["door"]) for each in ours(federation, "b0", facility)] == [("L1", "1")]


def test_an_open_tab_hears_of_an_unconfirmed_write_and_stops_asking_with_the_other(federation, desk, facility):
    pages = first, second = desk("b0"), desk("b0")
    expect(cell(second, "08:00", "3")).to_be_visible()
    first.context.route("**/v1/appointments", lambda route: route.abort())
    book(first, "08:00", "1", "L1")
    expect(result(second)).to_contain_text("Not confirmed yet. Booking L1")
    button(second, "Stop asking").click()
    for page in pages:
        expect(result(page)).to_contain_text("Look for it before you book elsewhere")
    first.context.unroute_all(behavior="wait")
    book(first, "10:00", "1", "L2")
    expect(result(first)).to_contain_text("Booked L2")
    assert [each["load"] for each in ours(federation, "b0", facility)] == ["L2"]


def test_an_unconfirmed_write_outlasts_its_tab_and_a_sign_out(desk):
    page = desk("b0")
    page.route("**/v1/appointments", lambda route: route.abort())
    book(page, "08:00", "1", "L1")
    expect(result(page)).to_contain_text("Not confirmed yet")
    button(page, "Sign out").click()
    expect(page.get_by_label("Token")).to_be_visible()
    page.close()
    expect(result(desk("b0"))).to_contain_text("Booked L1 for 08:00")


@pytest.mark.parametrize("dock", ["later", "elsewhere", "upgraded"])
def test_a_write_that_was_left_behind_is_sent_on_only_when_asked(federation, desk, facility):
    def rename(route):
        route.fulfill(json=federation.ask("b0", "GET /v1/status") | {"federation": "another"})

    page = desk("b0")
    page.route("**/v1/appointments", lambda route: route.abort())
    book(page, "08:00", "1", "L1")
    expect(result(page)).to_contain_text("Not confirmed yet")
    page.close()
    if facility == "later":
        page.context.add_init_script("{ const now = Date.now; Date.now = () => now() + 86_400_000 }")
    elif facility == "upgraded":
        # Release 9647447a's page notes no edition.
        page.context.add_init_script(
            """for (const [key, text] of Object.entries(localStorage))
                 if (key.startsWith("tried ")) localStorage.setItem(key, JSON.stringify({ ...JSON.parse(text), edition: undefined }));"""
        )
    else:
        page.context.route("**/v1/status", rename)

    page = desk("b0")
    settled(page)
    page.wait_for_timeout(3000)
    assert ours(federation, "b0", facility) == []
    expect(result(page)).to_contain_text("Booking L1")
    button(page, "Send it again").click()
    expect(result(page)).to_contain_text("Booked L1 for 08:00")
    page.context.unroute_all(behavior="wait")


def test_an_open_page_starts_afresh_when_its_federation_is_replaced(federation, desk):
    """Its streams would resume from the heights of another log."""
    page = desk("b0")
    expect(cell(page, "08:00", "1")).to_be_visible()
    with page.expect_event("load", timeout=30_000):
        page.context.route("**/v1/status", lambda route: route.fulfill(json=federation.ask("b0", "GET /v1/status") | {"federation": "another"}))
    expect(cell(page, "08:00", "1")).to_be_visible()
    page.context.unroute_all(behavior="wait")


def test_an_unconfirmed_write_is_not_sent_under_another_token(federation, desk):
    page, tokens = desk("b0"), set()
    page.route("**/v1/appointments", lambda route: (tokens.add(route.request.headers["authorization"]), route.abort()))
    book(page, "08:00", "1", "L1")
    expect(result(page)).to_contain_text("Not confirmed yet")
    # Another firm's peer is about to have this address.
    page.route(re.compile("/v1/(?!appointments$)"), lambda route: route.abort())
    page.evaluate("location.hash = 'token=another'")
    page.wait_for_timeout(5000)
    assert "Bearer another" not in tokens


def test_a_long_number_in_a_loads_details_is_shown_whole(federation, desk, facility):
    federation.book("b0", facility, at("08:00"), "L1", door="1", details={"sscc": 106141411234567897})
    page = desk("b0")
    cell(page, "08:00", "1").click()
    expect(page.locator("#panel")).to_contain_text("Sscc")
    assert "106141411234567897" in page.locator("#panel").inner_text()


def test_a_door_that_a_colleague_books_for_the_same_load_at_that_moment_is_asked_about(federation, desk, facility) -> None:
    page = desk("b0")
    request = hold(page, "**/v1/appointments")
    book(page, "08:00", "1", "Raced")
    request()
    federation.book("b0", facility, at("08:30"), "RACED", door="2")
    request().continue_()
    settled(page)
    assert [each["door"] for each in ours(federation, "b0", facility)] == ["2"]
    expect(page.locator("#panel .wary")).to_contain_text(re.compile("already has an appointment at 08:30.*door 2"))
    confirm(page, "Book it all the same")
    expect(result(page)).to_contain_text("Booked Raced")
    assert len(ours(federation, "b0", facility)) == 2


def test_pallets_that_are_entered_again_in_another_browser_are_asked_about(federation, desk, facility, browser) -> None:
    run = f"/v1/trailers/{facility}/{DAY}"
    federation.ask("b3", f"PUT {run}", {"pallets": 20})
    with browser.new_context() as elsewhere:
        ann, bob = desk("b0"), elsewhere.new_page()
        bob.goto(federation.run("console", "--broker", "b0", "--facility", facility, "--day", DAY))
        ann.route("**/space", lambda route: (route.fetch(), route.abort()))
        for page in [ann, bob]:
            go(page, "Trailers")
            button(page, re.compile(f"^{facility}")).click()
            field(page, "Pallets").fill("3")
            field(page, "Load").fill("AGAIN")
            page.keyboard.press("Enter")
            settled(page)
        expect(result(ann)).to_contain_text("Not confirmed yet")
        ann.unroute_all(behavior="wait")
        assert federation.ask("b0", f"GET {run}")["free"] == 17
        expect(bob.locator("#panel .wary")).to_contain_text("already has 3 pallets")
        confirm(bob, "Book 3 pallets for AGAIN all the same")
        expect(result(bob)).to_contain_text("Booked 3 pallets for AGAIN")
    assert federation.ask("b0", f"GET {run}")["free"] == 14


def test_a_trip_asks_about_pallets_that_a_colleague_books_at_that_moment(federation, desk, facility) -> None:
    run = f"/v1/trailers/{facility}/{DAY}"
    federation.ask("b3", f"PUT {run}", {"pallets": 20})
    page = desk("b0")
    go(page, "Our day")
    button(page, "Book a trip…").click()
    field(page, "Load").fill("TOUR")
    field(page, "Time").last.select_option(label="06:30")
    field(page, "Trailer").select_option(facility)
    expect(page.locator("#panel")).to_contain_text("Free at 06:00")
    button(page, "Book the trip").click()
    # To accept another doubt is not to accept this one.
    expect(page.locator("#panel .wary")).to_contain_text("Stop 2 may start before")
    request = hold(page, "**/v1/trips")
    confirm(page, "Book it all the same")
    request()
    federation.ask("b0", f"POST {run}/space", {"pallets": 2, "load": "tour"})
    request().continue_()
    settled(page)
    assert ours(federation, "b0", facility) == []
    expect(page.locator("#panel .wary")).to_contain_text("already has 2 pallets")
    confirm(page, "Book it all the same")
    expect(result(page)).to_contain_text("Booked 2 stops and 1 pallet")


def test_an_edit_asks_about_a_door_that_a_colleague_books_at_that_moment(federation, desk, facility) -> None:
    federation.book("b0", facility, at("08:00"), "BEFORE", door="1")
    page = desk("b0")
    cell(page, "08:00", "1").get_by_text("BEFORE").click()
    button(page, "Edit load…").click()
    field(page, "Load").fill("AFTER")
    request = hold(page, "**/v1/appointments/*", "PATCH")
    page.keyboard.press("Enter")
    request()
    federation.book("b0", facility, at("08:00"), "AFTER", door="2")
    request().continue_()
    settled(page)
    assert sorted(each["load"] for each in ours(federation, "b0", facility)) == ["AFTER", "BEFORE"]
    confirm(page, "Save it all the same")
    expect(result(page)).to_contain_text("Saved AFTER")


def test_a_form_books_what_it_shows(federation, desk, facility):
    page = desk("b0")
    request = hold(page, "**/v1/appointments")
    book(page, "08:00", "1", "L1")
    request()
    cell(page, "10:00", "2").click()
    field(page, "Notes").fill("Keep at -18 C")
    request().continue_()
    expect(result(page)).to_contain_text("Booked L1")

    field(page, "Load").fill("L2")
    expect(page.locator("#panel")).to_contain_text("Free at 10:00")
    expect(field(page, "Notes")).to_have_value("Keep at -18 C")
    button(page, "Book").click()
    expect(result(page)).to_contain_text("Booked L2")
    assert ours(federation, "b0", facility)[1]["details"] == {"notes": "Keep at -18 C"}


def test_only_those_named_are_stranded(federation, desk, facility):
    federation.book("b0", facility, at("08:00"), "L1", door="1")
    page = desk("b3")
    edit(page, facility)
    close_door(page, "1")
    button(page, "Save").click()
    expect(result(page)).to_contain_text("would strand b0's appointment")
    federation.book("b1", facility, at("12:00"), "L2", door="1")
    confirm(page, "Save, and strand them")
    settled(page)
    assert not ours(federation, "b1", facility)[0]["stranded"] or "b1" in result(page).inner_text(), result(page).inner_text()


def test_a_door_that_is_lost_is_not_shown_as_booked(federation, desk, facility):
    federation.book("b0", facility, at("08:00"), "L-lost", 30, door="1")
    page = desk("b0")
    go(page, "Our day")
    button(page, re.compile("L-lost")).click()
    federation.run("facility", "put", facility, "--doors", "2,3", "--strand", "--broker", "b3")
    expect(page.locator("#view li", has_text="L-lost").filter(has_not=page.locator(".bad"))).to_have_count(0, timeout=LAG_MS)


def test_booked_goes_though_the_tab_was_long_hidden(federation, desk, facility):
    page = desk("b0")
    book(page, "08:00", "1", "L1")
    expect(page.locator("#news")).to_contain_text("L1 was booked")
    id = page.locator("#panel code").inner_text()
    page.keyboard.press("Escape")
    page.evaluate(HIDE, True)
    height = federation.ask("b0", f"DELETE /v1/appointments/{id}")["height"]
    federation.book("b1", facility, at("08:00"), "L2", door="1")
    while federation.ask("b0", "GET /v1/status")["height"] < height + 50:
        federation.run("put", "@b0/tick", "tock")
    page.evaluate(HIDE, False)
    expect(cell(page, "08:00", "1")).to_contain_text("b1")
    expect(result(page)).not_to_contain_text("Booked L1", timeout=LAG_MS)


def test_booked_pallets_go_though_the_panel_is_closed(federation, desk):
    federation.ask("b3", f"PUT /v1/trailers/T-8/{DAY}", {"pallets": 8})
    page = desk("b0")
    go(page, "Trailers")
    button(page, re.compile("^T-8")).click()
    field(page, "Load").fill("L1")
    button(page, "Book space").click()
    expect(page.locator("#view")).to_contain_text("7 of 8 pallets free")
    page.keyboard.press("Escape")
    [space] = federation.ask("b0", f"GET /v1/trailers/T-8/{DAY}")["bookings"]
    federation.ask("b0", f"DELETE /v1/trailers/T-8/{DAY}/space/{space['id']}")
    expect(page.locator("#view")).to_contain_text("8 of 8 pallets free")
    expect(result(page)).not_to_contain_text("Booked 1 pallet", timeout=LAG_MS)


def test_a_window_keeps_to_its_facility(federation, visit, facility):
    federation.add_facility("b3", f"{facility}-2", name="Second")
    link = federation.run("console")
    other = visit(f"{link}&facility={facility}&day={DAY}")
    expect(cell(other, "08:00", "1")).to_be_visible()
    page = visit(f"{link}&day={DAY}")
    go(page, "Doors")
    expect(page.locator("#tools select")).to_have_value(facility)
    expect(cell(page, "08:00", "1")).to_be_visible()

    other.locator("#tools select").select_option(f"{facility}-2")
    expect(other.get_by_role("group", name="The doors of Second")).to_be_visible()
    page.wait_for_timeout(1000)
    with page.expect_response("**/day?day=2100-01-05&*"):
        button(page, "The day after").click()
    book(page, "08:00", "1", "L1")
    expect(result(page)).to_contain_text("Booked L1")
    assert f"at {facility}." in result(page).inner_text()


def test_an_hour_that_comes_twice_is_told_apart(federation, visit, dock):
    day = "2099-11-01"
    federation.add_facility("b0", dock, doors=["1"], hours={"sun": ["00:00", "04:00"]}, slot_minutes=60)
    for offset, load in [("-05:00", "first"), ("-06:00", "second")]:
        federation.book("b0", dock, f"{day}T01:00:00{offset}", load)
    page = visit(federation.run("console", "--facility", dock, "--day", day))
    go(page, "Our day")
    times = page.locator("#view .when")
    expect(times).to_have_count(2)
    assert len(set(times.all_inner_texts())) == 2, times.all_inner_texts()
    times.last.click()
    expect(page.locator("#panel")).to_contain_text("01:00 (UTC-06:00) for 1 h")


def test_a_free_time_in_another_zone_is_not_called_taken(federation, desk, facility):
    federation.add_facility("b3", f"{facility}-2", time_zone="America/New_York")
    page = desk("b0")
    cell(page, "08:00", "1").click()
    expect(page.locator("#panel")).to_contain_text("Free at 08:00")
    field(page, "Facility").select_option(f"{facility}-2")
    expect(field(page, "Time").locator(f"[value='{DAY}T08:00:00-05:00']")).to_have_count(1)
    assert "08:00 is not free" not in page.locator("#panel").inner_text()


def test_a_result_waits_for_one_who_looked_away(federation, desk, facility):
    page = desk("b0")
    request = hold(page, "**/v1/appointments")
    book(page, "08:00", "1", "L1")
    request()
    federation.book("b1", facility, at("08:00"), "L2", door="1")
    go(page, "Federation")
    expect(page.locator("#operator")).to_be_visible()
    request().continue_()
    expect(result(page)).to_contain_text("Not booked")
    if not result(page).is_visible():
        go(page, "Our day")
        expect(page.locator("#view")).to_contain_text("January 4")
        expect(result(page)).to_contain_text("Not booked", timeout=1000)


def test_an_appointment_comes_back_after_one_refusal(federation, desk, facility):
    id = federation.book("b0", facility, at("08:00"), "L1", door="1")
    page = desk("b0")
    page.route(f"**/v1/appointments/{id}?*", lambda route: route.fulfill(status=404, json={"error": "b0 has no appointment"}), times=1)
    cell(page, "08:00", "1").click()
    expect(page.locator("#panel")).to_contain_text("b0 has no appointment")
    expect(page.locator("#panel")).to_contain_text("08:00 for 1 h", timeout=2 * LAG_MS)


def test_a_late_answer_is_not_told_as_the_present(federation, desk, facility):
    page = desk("b0")

    def lose(route):
        route.fetch(timeout=PATIENCE_MS)
        route.abort()

    page.route("**/v1/appointments", lose)
    book(page, "08:00", "1", "L1")
    expect(result(page)).to_contain_text("Not confirmed yet")
    page.reload()
    expect(cell(page, "08:00", "1")).to_contain_text("Yours")
    federation.ask("b0", f"DELETE /v1/appointments/{ours(federation, 'b0', facility)[0]['id']}")
    federation.book("b1", facility, at("08:00"), "L2", door="1")
    expect(cell(page, "08:00", "1")).to_contain_text("b1")
    page.unroute_all(behavior="wait")
    expect(result(page)).not_to_contain_text("Not confirmed yet")
    expect(result(page).locator(".good", has_text="Booked L1 for 08:00")).to_have_count(0, timeout=LAG_MS)
