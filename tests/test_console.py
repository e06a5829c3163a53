"""The console in headless Chromium, against real peers. Any error in a page, or request that leaves it, fails a test.

With HARBORLINE_TEST_SCREENS set to a folder, the tests leave their screenshots there.
"""

import os
import pty
import re
import shutil
import socket
import stat
import subprocess
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
from conftest import PROGRAM, Federation, running
from playwright.sync_api import expect, sync_playwright

# A Monday, on which Chicago is six hours behind UTC.
DAY = "2100-01-04"
SIZES = {"desktop": {"viewport": {"width": 1280, "height": 760}}, "phone": {"viewport": {"width": 390, "height": 780}, "is_mobile": True, "has_touch": True}}
PATIENCE_MS = 120_000


@pytest.fixture(scope="module")
def browser():
    expect.set_options(timeout=PATIENCE_MS)
    with sync_playwright() as playwright:
        path = os.environ.get("HARBORLINE_TEST_BROWSER") or shutil.which("chromium")
        yield playwright.chromium.launch(executable_path=path, args=["--disable-gpu", "--disable-quic"])


@pytest.fixture
def size():
    return "desktop"


@pytest.fixture
def visit(browser, size):
    context = browser.new_context(**SIZES[size], locale="en-US", ignore_https_errors=True)
    context.set_default_timeout(PATIENCE_MS)
    faults = []

    def check(request):
        url = request.url.split("#")[0]
        if not re.match("(blob:)?https?://127.0.0.1:|file:|data:", url) or "token" in url:
            faults.append(url)

    def visit(link):
        page = context.new_page()
        page.on("pageerror", faults.append)
        page.on("console", lambda line: re.search("Content.Security|Trusted", line.text) and faults.append(line.text))
        page.on("request", check)
        page.goto(link)
        return page

    yield visit
    context.close()
    assert not faults


@pytest.fixture
def facility(federation, dock):
    """A facility of b3's that no other test uses."""
    federation.add_facility("b3", dock)
    return dock


@pytest.fixture
def desk(federation, visit, facility):
    return lambda broker: visit(federation.run("console", "--broker", broker, "--facility", facility, "--day", DAY))


def at(clock, day=DAY):
    return f"{day}T{clock}:00-06:00"


def button(page, name):
    return page.get_by_role("button", name=name, exact=isinstance(name, str))


def cell(page, clock, door):
    return page.locator(".board").get_by_role("button", name=re.compile(f"^{clock}, door {door},"))


def field(page, name):
    return page.locator("#panel label", has_text=re.compile(f"^{name}")).locator("input, select")


def book(page, clock, door, load):
    cell(page, clock, door).click()
    field(page, "Load").fill(load)
    expect(page.locator("#panel")).to_contain_text(f"Free at {clock}")
    button(page, "Book").click()


def confirm(page, words):
    """Answers yes to the question that has this button."""
    page.locator(".question", has=button(page, words)).get_by_label("Yes, I am sure").check()
    button(page, words).click()


def result(page):
    return page.locator("#result")


@pytest.mark.parametrize("size", SIZES)
def test_a_dispatchers_day(visit, size, tmp_path):
    """As in an office: over TLS, with a token of the dispatcher's own, among rivals."""
    federation = Federation(tmp_path / "federation")
    with running("dev", "--dir", federation.folder) as dev, socket.create_server(("127.0.0.1", 0)) as spare:
        assert any(line.startswith("ready") for line in dev.stdout)
        federation.run("https", "127.0.0.1", "--listen", f"127.0.0.1:{spare.getsockname()[1]}")
        dev.terminate()
        dev.wait()
    with running("dev", "--dir", federation.folder) as dev:
        assert any(line.startswith("ready") for line in dev.stdout)
        link = federation.run("token", "create", "ann", "--scope", "book", "--link")
        assert link.startswith("https://")
        work_a_day(federation, visit(link), size)


def look_over(page, name):
    """Nothing may stick out of the screen, or be left over from a mistake."""
    assert page.evaluate("document.documentElement.scrollWidth <= innerWidth")
    assert page.viewport_size["width"] == page.evaluate("innerWidth")
    assert not re.search("undefined|null|NaN|object Object", page.locator("body").inner_text())
    if folder := os.environ.get("HARBORLINE_TEST_SCREENS"):
        page.screenshot(path=Path(folder) / f"{name}.png")


def work_a_day(federation, page, size):
    def look(name):
        look_over(page, f"{size}-{name}")

    def go(view):
        page.keyboard.press("Escape")
        if button(page, "Dismiss").is_visible():
            button(page, "Dismiss").click()
        page.get_by_role("link", name=view, exact=True).click()

    panel, view = page.locator("#panel"), page.locator("#view")
    expect(view).to_contain_text("No appointments")
    expect(page.locator("#who")).to_have_text("b0, as ann")
    page.get_by_label("Day", exact=True).fill(DAY)
    expect(view).to_contain_text("Monday, January 4")

    go("Facilities")
    button(page, "Add a facility").click()
    for name, text in {"Id": "ORD-17", "Name": "O'Hare cross-dock", "Doors": "1-2, 3A, 3B", "Time zone": "America/Chicago"}.items():
        field(page, name).fill(text)
    field(page, "Monday").fill("6:00-12:00, 12:30 to 6 PM")
    field(page, "Sunday").fill("Closed")
    look("1-facility")
    button(page, "Save").click()
    expect(view).to_contain_text("ORD-17: O'Hare cross-dock")
    expect(panel).to_contain_text("06:00-12:00, 12:30-18:00")
    expect(panel).to_contain_text("1, 2, 3A, 3B")

    federation.add_facility("b1", "MDW-2", name="Midway cold store")
    for broker, clock, door, minutes, load in [
        ("b1", "06:00", "1", 90, "L4410"),
        ("b2", "06:30", "2", 60, "L2045"),
        ("b3", "07:00", "3B", 120, "L7781"),
        ("b2", "09:30", "3A", 90, "L2051"),
        ("b1", "10:30", "2", 60, "L4422"),
        ("b0", "06:30", "3A", 90, "L119, 22 pallets"),
    ]:
        federation.book(broker, "ORD-17", at(clock), load, minutes, door=door)
    federation.book("b2", "MDW-2", at("06:00"), "a rival's secret", 120, door="1")

    # The first free door, at a rival's facility.
    go("Our day")
    button(page, "Find a door").click()
    field(page, "Load").fill("L123, reefer")
    field(page, "Facility").select_option("MDW-2")
    field(page, "Length").select_option(label="1 h 30 min")
    field(page, "Time").select_option(label="07:00")
    field(page, "Notes").fill("Driver: Sam, 555-0100")
    expect(panel).to_contain_text("Free at 07:00: door 2 or 3.")
    look("2-find")
    button(page, "Book").click()
    expect(result(page)).to_contain_text("Booked L123, reefer for 07:00 on Monday, January 4, door 2 at MDW-2")
    expect(panel).to_contain_text("Driver: Sam")
    expect(view.locator("li")).to_have_text([re.compile("06:30.*L119.*ORD-17, door 3A"), re.compile("07:00.*L123.*MDW-2, door 2")])
    look("3-day")

    go("Doors")
    expect(result(page)).to_be_empty()
    page.locator("#tools select").select_option("MDW-2")
    expect(cell(page, "06:00", "1")).to_have_text("b22 h")
    cell(page, "06:00", "1").click()
    expect(panel).to_contain_text("sealed")
    assert "secret" not in page.content()
    page.keyboard.press("Escape")

    # A rival takes the door while the form is open.
    page.locator("#tools select").select_option("ORD-17")
    expect(cell(page, "06:00", "1")).to_contain_text("L4410")
    look("4-doors")
    cell(page, "08:00", "1").click()
    field(page, "Load").fill("L124")
    expect(panel).to_contain_text("Free at 08:00: door 1.")
    federation.book("b3", "ORD-17", at("08:00"), "L7790", door="1")
    expect(cell(page, "08:00", "1")).to_contain_text("b3")
    expect(panel).to_contain_text("08:00 is not free")
    expect(field(page, "Time")).to_have_value("")
    field(page, "Door").select_option("2")
    expect(panel).to_contain_text("Free at 08:00: door 2.")
    button(page, "Book").click()
    expect(cell(page, "08:00", "2")).to_contain_text("Yours")

    # The new time overlaps the old, and the receipt proves the new one.
    button(page, "Move…").click()
    field(page, "Time").select_option(label="08:30")
    button(page, "Move it").click()
    expect(cell(page, "08:30", "2")).to_contain_text("L124")
    expect(cell(page, "08:00", "2")).to_have_attribute("aria-label", re.compile("free"))
    expect(panel).to_contain_text("08:30 for 1 h 30 min")
    page.get_by_text("History and receipt").click()
    expect(panel.locator("details li")).to_contain_text(["Moved to 08:30", "Booked for 08:00"])
    expect(panel.locator(".seats i")).to_have_count(200)
    look("5-moved")
    with page.expect_download() as receipt:
        button(page, "Save the receipt.").click()
    proved = federation.run("verify", receipt.value.path(), "--genesis", federation.folder / "genesis")
    assert at("08:30") in proved and at("08:00") not in proved and "L124" not in proved

    # An edit that would strand appointments is refused until it is insisted on.
    go("Facilities")
    button(page, re.compile("^ORD-17")).click()
    button(page, "Edit…").click()
    button(page, "Add a closure").click()
    for name, text in {"First day": DAY, "Last day": DAY, "Only door": "3A"}.items():
        field(page, name).fill(text)
    button(page, "Save").click()
    expect(result(page)).to_contain_text("would strand b0's appointment at door 3A")
    look("6-strand")
    confirm(page, "Save, and strand them")
    expect(result(page)).to_contain_text("Saved ORD-17")
    go("Doors")
    expect(cell(page, "06:30", "3A")).to_have_attribute("aria-label", re.compile("stranded"))
    look("7-closure")
    go("Our day")
    button(page, re.compile("L119.*Must be moved")).click()
    button(page, "Cancel appointment…").click()
    confirm(page, "Cancel it")
    expect(panel.locator("h2")).to_contain_text("Cancelled")
    expect(view.locator("li")).to_contain_text(["L123", "L124"])
    expect(view.locator("li")).to_have_count(2)

    go("Trailers")
    button(page, "Offer a trailer").click()
    field(page, "Trailer").fill("T-53")
    button(page, "Offer it").click()
    expect(panel).to_contain_text("26 of 26 pallets free")
    federation.ask("b1", f"POST /v1/trailers/T-53/{DAY}/space", {"pallets": 18, "load": "L4430"})
    for pallets, said in [("9", "Not booked"), ("6", "Booked 6 pallets for L125")]:
        field(page, "Load").fill("L125")
        panel.get_by_label("Pallets", exact=True).fill(pallets)
        button(page, "Book space").click()
        expect(result(page)).to_contain_text(said)
    expect(view).to_contain_text("2 of 26 pallets free")
    expect(panel).to_contain_text("Yours: 6 pallets")
    look("8-trailer")
    button(page, "Give back…").click()
    confirm(page, "Give them back")
    expect(panel).to_contain_text("8 of 26 pallets free")
    field(page, "Pallets in all").fill("20")
    button(page, "Resize").click()
    expect(view).to_contain_text("2 of 20 pallets free")

    go("Doors")
    cell(page, "13:00", "1").click()
    expect(panel).to_contain_text("Free at 13:00")
    with federation.pausing(2, 3):
        expect(page.locator("#trouble")).to_contain_text(re.compile("The federation is stalled.*waiting for p2, p3"))
        expect(button(page, "Book")).to_be_disabled()
        look("9-stalled")
    expect(button(page, "Book")).to_be_enabled()

    # Another tab is signed in already, until the token is revoked.
    other = page.context.new_page()
    other.goto(page.url.split("#")[0] + "#view=federation")
    expect(other.locator("#seats .seats i")).to_have_count(200)
    federation.run("token", "revoke", "ann")
    expect(page.get_by_label("Token")).to_be_visible()
    expect(page.locator("body")).not_to_contain_text("L124")


def test_two_brokers_race_for_one_door(desk):
    pages = {broker: desk(broker) for broker in ["b0", "b1"]}
    # Each request waits in the browser until both have been made, so neither dispatcher can have seen the other's.
    held = []
    for broker, page in pages.items():
        page.route("**/v1/appointments", lambda route: held.append(route))
        book(page, "08:00", "1", f"load of {broker}")
    while len(held) < 2:
        page.wait_for_timeout(20)
    for route in held:
        route.continue_()

    for page in pages.values():
        expect(result(page)).to_contain_text(re.compile("Booked|Not booked"))
    [winner] = [broker for broker, page in pages.items() if "Booked load" in result(page).inner_text()]
    won, (lost,) = pages.pop(winner), pages.values()
    expect(cell(won, "08:00", "1")).to_have_text(f"load of {winner}Yours · 1 h")
    expect(result(lost)).to_contain_text(f"Not booked: {winner} has door 1 at 08:00")
    expect(cell(lost, "08:00", "1")).to_have_text(f"{winner}1 h")


def test_a_day_by_keyboard_alone_as_a_rival_sees_it(desk):
    page, rival = desk("b0"), desk("b1")
    expect(cell(page, "06:00", "1")).to_be_visible()

    def press(keys):
        for key in keys.split():
            page.keyboard.press(key)

    def tab_to(control):
        expect(control).to_be_visible()
        for _ in range(30):
            if control.evaluate("control => control === document.activeElement"):
                return
            press("Tab")
        pytest.fail(f"Tab does not reach {control}")

    tab_to(cell(page, "06:00", "1"))
    press("ArrowDown ArrowDown ArrowRight Enter L 1")
    expect(page.locator("#panel")).to_contain_text("Free at 07:00: door 2.")
    press("Enter")
    expect(cell(rival, "07:00", "2")).to_contain_text("b0")
    expect(cell(page, "07:00", "2")).to_contain_text("Yours")
    expect(button(page, "Move…")).to_be_visible()
    press("Escape")
    expect(cell(page, "07:00", "2")).to_be_focused()

    press("Enter Tab")
    tab_to(button(page, "Move…"))
    press("Enter")
    expect(field(page, "Time")).to_contain_text("07:30")
    press("0 7 : 3")
    tab_to(button(page, "Move it"))
    press("Enter")
    expect(cell(rival, "07:30", "2")).to_contain_text("b0")

    tab_to(button(page, "Cancel appointment…"))
    press("Enter Tab Space Enter")
    expect(rival.locator(".board .rival")).to_have_count(0)
    press("Escape ]")
    expect(page.get_by_label("Day", exact=True)).to_have_value("2100-01-05")
    expect(page.locator("#view")).to_have_attribute("aria-busy", "false")
    press("n")
    expect(field(page, "Load")).to_be_focused()


def test_a_rivals_words_stay_words(federation, desk, facility):
    markup = "<img src=x onerror=alert(1)>"
    federation.book("b1", facility, at("08:00"), markup, details={markup: markup})
    page = desk("b3")
    cell(page, "08:00", "1").click()
    expect(page.locator("#panel dd")).to_have_text(markup)
    expect(cell(page, "08:00", "1")).to_contain_text(markup)


def test_what_is_no_longer_true_leaves_the_screen(federation, desk, facility):
    page, rival = desk("b0"), desk("b1")
    book(page, "08:00", "1", "L1")
    expect(result(page)).to_contain_text("Booked L1")
    cell(rival, "08:00", "1").get_by_text("b0").click()
    expect(rival.locator("#panel")).to_contain_text("Held by b0")
    federation.ask("b0", f"DELETE /v1/appointments/{page.locator('#panel code').inner_text()}")
    expect(page.locator("#panel h2")).to_contain_text("Cancelled")
    expect(result(page)).to_be_empty()
    expect(rival.locator("#panel")).to_contain_text("No longer held")

    book(page, "09:00", "1", "L2")
    expect(result(page)).to_contain_text("Booked L2")
    button(page, "The day after").click()
    expect(result(page)).to_be_empty()
    expect(page.locator("#panel")).to_be_empty()

    page.route("**/v1/facilities/*/day?*", lambda route: route.abort())
    federation.book("b1", facility, at("10:00", "2100-01-05"), "L3")
    expect(page.locator("#trouble")).to_contain_text("may be out of date")
    page.unroute("**/v1/facilities/*/day?*")
    expect(cell(page, "10:00", "1")).to_contain_text("b1")
    expect(page.locator("#trouble")).to_be_hidden()


def test_a_lost_answer_is_not_called_a_failure_and_books_once(desk):
    page, sent = desk("b0"), []

    def lose(route):
        sent.append(route.request.post_data_json["start"])
        route.fetch(timeout=PATIENCE_MS)
        route.abort()

    page.route("**/v1/appointments", lose)
    book(page, "08:00", "1", "L1")
    expect(result(page)).to_contain_text("Not confirmed yet")
    page.reload()
    expect(result(page)).to_contain_text("Not confirmed yet")
    book(page, "11:00", "1", "L1")
    expect(button(page, "Stop asking")).to_be_focused()
    page.unroute_all(behavior="wait")
    expect(result(page)).to_contain_text("Booked L1 for 08:00")
    expect(page.locator(".board .own")).to_have_count(1)
    assert set(sent) == {at("08:00")}


def test_a_second_try_says_why_it_is_not_confirmed_and_ends_with_the_requests_own_refusal(desk):
    page = desk("b0")
    answers = [(401, {"result": "unknown", "error": "Not confirmed: the token is revoked. This request may have been saved: use its request key."})]

    def answer(route):
        route.fulfill(status=answers[-1][0], json=answers[-1][1], headers={"idempotency-key": route.request.headers["idempotency-key"]})

    page.route("**/v1/appointments", answer)
    book(page, "08:00", "1", "L1")
    expect(result(page)).to_contain_text("The reason: the token is revoked")
    assert "request key" not in result(page).inner_text()
    answers.append((422, {"error": "Nothing changed: door 1 is closed."}))
    expect(result(page)).to_contain_text("door 1 is closed")
    expect(result(page)).not_to_contain_text("Not confirmed")


def test_a_kiosk_and_one_who_may_only_read_are_offered_no_write(federation, visit, facility, tmp_path):
    federation.add_facility("b0", "owned")
    federation.book("b0", facility, at("08:00"), "L1")
    federation.ask("b0", f"PUT /v1/trailers/T-1/{DAY}", {"pallets": 26})
    federation.ask("b0", f"POST /v1/trailers/T-1/{DAY}/space", {"pallets": 1, "load": "L1"})
    with running("join", federation.run("invite", "--kiosk"), "--dir", tmp_path / "kiosk", "--name", "kiosk") as kiosk:
        assert any(line.startswith("serving") for line in kiosk.stdout)
        federation.run("token", "create", "wall", "--scope", "read")
        for link in [federation.run("console", "--dir", tmp_path / "kiosk"), federation.run("console", "--as", "wall")]:
            page = visit(f"{link}&facility={facility}&day={DAY}")
            expect(page.locator("#who")).to_contain_text("read only")
            for view, opened, shown in [("Doors", "^08:00, door 1", "History"), ("Trailers", "^T-1", "Yours: 1 pallet"), ("Facilities", "^owned", "Slots")]:
                page.get_by_role("link", name=view, exact=True).click()
                button(page, re.compile(opened)).click()
                expect(page.locator("#panel")).to_contain_text(shown)
                expect(page.locator("#panel button, #panel input, #tools .new, button.free")).to_have_text(["×"])


def test_more_windows_than_a_browser_has_connections_for_all_stay_live(federation, desk, facility):
    pages = [desk("b0") for _ in range(5)]
    for clock in ["08:00", "10:00"]:
        federation.book("b1", facility, at(clock), "L1")
        for page in pages:
            expect(cell(page, clock, "1")).to_contain_text("b1")
            expect(page.locator("#pulse")).to_contain_text("Live")


def test_an_hour_that_comes_twice_is_two_rows(federation, visit, dock):
    federation.add_facility("b0", dock, hours={"sun": ["00:00", "04:00"]}, slot_minutes=60)
    page = visit(federation.run("console", "--facility", dock, "--day", "2099-11-01"))
    expect(page.locator(".board time")).to_have_text(["00:00", "01:00 (UTC-05:00)", "01:00 (UTC-06:00)", "02:00", "03:00"])


def test_an_operator_sees_who_signs_and_why_the_log_is_stuck(federation, desk):
    page = desk("b0")
    page.get_by_role("link", name="Federation").click()
    expect(page.locator("#seats .seats i")).to_have_count(200)
    expect(page.locator("#shards")).to_contain_text("64 of 64")
    expect(page.locator("#archive")).to_contain_text("Kept here")
    for chart in ["height", "rate", "latency"]:
        expect(page.locator(f"#{chart} path")).to_have_attribute("d", re.compile("L"))
    with federation.pausing(3):
        expect(page.locator("#seats li", has_text="p3")).to_contain_text("○")
        assert page.locator("#seats .signed").count() >= 134
        with federation.pausing(2):
            expect(page.locator("#trouble")).to_contain_text(re.compile("waiting for.*p2"))
    expect(page.locator("#pulse")).to_contain_text("Live")


def test_an_operator_sees_open_resolutions_and_who_is_not_ready(federation, desk):
    page = desk("b0")
    page.get_by_role("link", name="Federation").click()
    expect(page.locator("#resolutions")).to_contain_text("None is open")
    expect(page.locator("#upgrade")).to_contain_text("No upgrade is under way")
    federation.run("resolution", "propose", "--postpone-switch", "7", "--broker", "b1")
    expect(page.locator("#resolutions")).to_contain_text("put off the switch to protocol version 5", timeout=20_000)
    expect(page.locator("#resolutions")).to_contain_text("harborline resolution approve 0")
    for broker in ["b0", "b2"]:
        federation.run("resolution", "approve", "0", "--broker", broker)
    expect(page.locator("#upgrade")).to_contain_text("Not ready: b0, b1, b2, b3.", timeout=20_000)
    expect(page.locator("#upgrade")).to_contain_text("0% of the present stake is ready")


def test_a_page_can_reach_no_other_site(federation, visit):
    own, rival = federation.peers[:2]
    page = visit(own["http"]).context.new_page()
    page.goto(own["http"])
    reach = "url => fetch(url, { mode: 'no-cors' }).then(() => 'reached', () => 'blocked')"
    assert [page.evaluate(reach, f"{peer['http']}/openapi.json") for peer in [own, rival]] == ["reached", "blocked"]
    assert page.evaluate("() => { try { document.body.innerHTML = '<b>' } catch { return 'blocked' } }") == "blocked"


def test_a_tab_that_is_out_of_sight_asks_for_nothing_and_learns_what_it_missed(federation, desk, facility):
    page, asked = desk("b0"), []
    book(page, "08:00", "1", "L1")
    expect(page.locator("#news")).to_contain_text("L1 was booked")
    expect(cell(page, "08:00", "1")).to_contain_text("Yours")
    booked = page.locator("#panel code").inner_text()
    hide = """hidden => {
        Object.defineProperty(document, "hidden", { value: hidden, configurable: true });
        document.dispatchEvent(new Event("visibilitychange"));
    }"""
    with page.expect_event("requestfailed", lambda request: "changes" in request.url):
        page.evaluate(hide, True)
    page.on("request", lambda request: asked.append(request.url))
    federation.ask("b0", f"DELETE /v1/appointments/{booked}")
    page.wait_for_timeout(2500)
    assert not asked
    page.evaluate(hide, False)
    expect(page.locator("#news")).to_contain_text("L1 was cancelled")
    expect(page.locator(".board .own")).to_have_count(0)


def test_the_token_is_asked_for_and_is_kept_from_the_address_bar_and_from_other_users(federation, visit, tmp_path):
    own, rival = federation.peers[:2]
    page = visit(own["http"])
    for peer, shown in [(rival, "You are not signed in"), (own, "b0 on p0")]:
        page.get_by_label("Token").fill(federation.run("console", "--broker", peer["broker"]).rpartition("=")[2])
        page.keyboard.press("Enter")
        expect(page.get_by_text(shown)).to_be_visible()
    button(page, "Sign out").click()
    expect(page.get_by_label("Token")).to_be_visible()
    assert page.evaluate("localStorage.token") is None

    for opener in [tmp_path / "xdg-open", tmp_path / "open"]:
        opener.write_text('#!/bin/sh\necho "$@"\n')
        opener.chmod(0o700)
    said = federation.run("console", "--open", "--facility", "A&B", PATH=str(tmp_path))
    file = Path(said.splitlines()[0])
    assert own["token"] not in said and stat.S_IMODE(file.stat().st_mode) == 0o600
    page = visit(file.as_uri())
    expect(page.locator("#view")).to_contain_text("There is no facility A&B")
    assert own["token"] not in page.url


def test_a_joining_peer_shows_its_progress_until_it_serves(visit, tmp_path):
    federation = Federation(tmp_path / "founded")
    with running("dev", "--dir", federation.folder, "--keys", "160000", "--shards", "2") as dev:
        assert any(line.startswith("ready") for line in dev.stdout)
        federation.run("dev", "add")
    *founders, joiner = (federation.folder / peer["name"] for peer in federation.peers)
    shutil.rmtree(joiner / "data")
    # At this pace the copying takes many seconds, however quick the machine is.
    for settings in (founder / "settings.toml" for founder in founders):
        settings.write_text("upload_kb_per_s = 600\n" + settings.read_text())

    terminal, its_end = pty.openpty()
    with ExitStack() as peers, open(terminal, "rb", buffering=0) as terminal:
        peers.enter_context(running("peer", "--progress", "--dir", joiner, errors=its_end, TERM="xterm"))
        os.close(its_end)
        drawn = []
        threading.Thread(target=lambda: copy_until_closed(terminal, drawn), daemon=True).start()
        while not (link := subprocess.run([PROGRAM, "console", "--dir", joiner], capture_output=True).stdout):
            time.sleep(0.05)
        page = visit(link.decode().strip() + "&view=federation")
        bar = page.get_by_role("progressbar")
        expect(page.locator("#joining")).to_contain_text("Step 1 of 2")
        expect(bar).to_be_visible()

        for founder in founders:
            peers.enter_context(running("peer", "--dir", founder))
        expect(page.locator("#joining")).to_contain_text("Step 2 of 2")
        expect(page.locator("#shards .copying").first).to_be_visible()
        part = re.compile(r"^[1-9]\d?(\.|$)")
        expect(bar).to_have_attribute("value", part)
        page.wait_for_function("seen => document.querySelector('progress').value > seen", arg=float(bar.get_attribute("value")))
        expect(page.locator("#shards")).to_contain_text("2 of 2")
        expect(bar).to_be_hidden()
    assert re.search(r"█.*░.* [1-9]\d?%  . of 2 shards", b"".join(drawn).decode(errors="replace"))


def copy_until_closed(terminal, drawn):
    with suppress(OSError, ValueError):
        while some := terminal.read(4096):
            drawn.append(some)


def test_the_demo_stays_up_and_its_consoles_show_the_race(visit, tmp_path):
    with running("demo", "--stay", TMPDIR=str(tmp_path)) as demo:
        link = next(line.split()[-1] for line in demo.stdout if "http://" in line)
        expect(cell(visit(link), "08:.0", "3A").filter(has_text="L10")).to_be_visible()
    assert (demo.returncode, list(tmp_path.iterdir())) == (0, [])


def test_an_appointment_from_before_a_recovery_shows_its_history_and_its_receipt(visit, tmp_path):
    federation = Federation(tmp_path / "federation")
    with running("dev", "--dir", federation.folder) as dev:
        assert any(line.startswith("ready") for line in dev.stdout)
        federation.add_facility("b0", "F")
        federation.book("b0", "F", at("08:00"), "L1", door="1")
    federation.run("dev", "recover")
    with running("dev", "--dir", federation.folder) as dev:
        assert any(line.startswith("ready") for line in dev.stdout)
        page = visit(federation.run("console", "--facility", "F", "--day", DAY))
        cell(page, "08:00", "1").click()
        page.get_by_text("History and receipt").click()
        story = page.locator("#panel details")
        expect(story.get_by_role("button")).to_be_visible()
        assert "Booked for 08:00" in story.inner_text()
        with page.expect_download() as receipt:
            button(page, "Save the receipt.").click()
        assert at("08:00") in federation.run("verify", receipt.value.path(), "--genesis", federation.folder / "genesis")
