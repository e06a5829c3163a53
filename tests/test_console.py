"""The console in headless Chromium, against real peers. Any error in a page, or request that leaves it, fails a test."""

import json
import os
import pty
import re
import shutil
import stat
import subprocess
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from urllib.parse import parse_qsl
from urllib.request import Request, urlopen

import pytest
from conftest import PROGRAM, Federation, running
from playwright.sync_api import expect, sync_playwright

DAY = "2027-01-04"
PATIENCE_MS = 120_000


@pytest.fixture(scope="module")
def browser():
    expect.set_options(timeout=PATIENCE_MS)
    with sync_playwright() as playwright:
        path = os.environ.get("HARBORLINE_TEST_BROWSER") or shutil.which("chromium")
        yield playwright.chromium.launch(executable_path=path, args=["--disable-gpu", "--disable-quic"])


@pytest.fixture
def visit(browser):
    context = browser.new_context()
    context.set_default_timeout(PATIENCE_MS)
    faults = []

    def check(request):
        url = request.url.split("#")[0]
        if not re.match("(blob:)?http://127.0.0.1:|file:", url) or "token" in url:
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
def desk(federation, visit, dock):
    return lambda broker: visit(federation.run("console", "--broker", broker, "--dock", dock, "--day", DAY))


def slot(page, start):
    return page.locator("#calendar").get_by_role("button", name=re.compile(f"^{start}"))


def book(page, start, load, length="30 minutes"):
    slot(page, f"{start} free").click()
    page.get_by_label("Load").fill(load)
    page.get_by_label("Length").select_option(label=length)
    page.get_by_role("button", name="Book", exact=True).click()


def test_two_brokers_race_for_one_slot(desk):
    pages = {broker: desk(broker) for broker in ["b0", "b1"]}
    # Each request waits in the browser until both have been made, so neither dispatcher can have seen the other's.
    held = []
    for broker, page in pages.items():
        page.route("**/v1/bookings", lambda route: held.append(route))
        book(page, "08:00", f"load of {broker}")
    while len(held) < 2:
        page.wait_for_timeout(20)
    for route in held:
        route.continue_()

    for page in pages.values():
        expect(page.get_by_role("status")).to_contain_text(re.compile("Booked|Not booked"))
    [winner] = [broker for broker, page in pages.items() if "Booked 08:00" in page.get_by_role("status").inner_text()]
    won, (lost,) = pages.pop(winner), pages.values()
    expect(slot(won, "08:00")).to_contain_text(f"load of {winner}Yours")
    expect(lost.get_by_role("status")).to_contain_text(f"Not booked: {winner} has that time")
    expect(slot(lost, "08:00")).to_contain_text(f"load of {winner}{winner}")
    expect(lost.locator("#slot")).to_contain_text(f"{winner} signed for it")
    expect(lost.locator("#slot .seats i")).to_have_count(200)


def test_a_day_by_keyboard_alone_as_a_rival_sees_it(desk):
    page, rival = desk("b0"), desk("b1")
    slot(page, "08:00").focus()

    def press(keys):
        for key in keys.split():
            page.keyboard.press(key)

    press("ArrowDown ArrowDown Enter L 1 Tab ArrowDown Tab Enter")
    expect(slot(rival, "09:00–10:00")).to_contain_text("L1b0")
    expect(slot(page, "09:00–10:00")).to_be_focused()
    expect(page.get_by_role("status")).to_contain_text("Booked 09:00–10:00")

    # The new time overlaps the old.
    press("Enter Enter")
    page.get_by_label("New time").focus()
    press("ArrowDown Tab Enter")
    expect(slot(rival, "09:30–10:30")).to_contain_text("L1b0")
    expect(page.get_by_role("status")).to_contain_text("Moved to 09:30–10:30")
    expect(slot(page, "09:30–10:30")).to_be_focused()

    press("Enter Tab Enter Tab Enter")
    expect(rival.locator("#news")).to_contain_text("b0 freed 09:30–10:30")
    expect(rival.locator("#calendar .free")).to_have_count(48)


def test_the_receipt_after_a_move_proves_the_new_times(federation, desk, dock):
    page = desk("b0")
    book(page, "08:00", "L1", "1½ hours")
    page.get_by_role("button", name="Move…").click()
    page.get_by_label("New time").select_option(label="08:30")
    page.get_by_role("button", name="Move it").click()
    expect(page.locator("#slot")).to_contain_text("08:30–10:00 is yours")
    page.get_by_text("For an auditor").click()
    with page.expect_download() as receipt:
        page.get_by_role("button", name="Save the receipt").click()
    proved = federation.run("verify", receipt.value.path(), "--genesis", federation.folder / "genesis")
    assert re.findall(r'/(\d{4}) = "L1"', proved) == ["0830", "0900", "0930"]
    assert re.findall(r"/(\d{4}) was deleted", proved) == ["0800"]


def test_a_rival_who_writes_over_a_booking_is_named_and_its_words_stay_words(federation, desk, dock):
    page = desk("b0")
    book(page, "08:00", "L1")
    expect(slot(page, "08:00")).to_contain_text("Yours")
    markup = "<img src=x onerror=alert(1)>"
    federation.run("put", f"dock/{dock}/{DAY}/0800", markup, "--broker", "b2")
    expect(page.locator("#alerts")).to_contain_text("b2 has displaced your booking “L1”")
    expect(slot(page, "08:00")).to_contain_text(markup)

    page.get_by_text("History of 08:00").click()
    expect(page.locator("#slot details li")).to_contain_text([f"b2 took it from b0 for “{markup}”", "b0 booked it for “L1”"])
    page.get_by_text("For an auditor").click()
    with page.expect_download() as receipt:
        page.get_by_role("button", name="Save the receipt").click()
    assert markup in federation.run("verify", receipt.value.path(), "--genesis", federation.folder / "genesis")


def test_a_lost_answer_is_not_called_a_failure_and_books_once(desk):
    page = desk("b0")
    page.route("**/v1/bookings", lambda route: (route.fetch(timeout=PATIENCE_MS), route.abort()), times=1)
    book(page, "08:00", "L1")
    expect(page.get_by_role("status")).to_contain_text("Not confirmed yet")
    page.reload()
    book(page, "11:00", "L1")
    page.get_by_role("button", name="Check again").click()
    expect(page.get_by_role("status")).to_contain_text("Booked 08:00")
    expect(page.locator("#calendar .own")).to_have_count(1)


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


def test_a_page_can_reach_no_other_site(federation, visit):
    own, rival = federation.peers[:2]
    page = visit(own["http"]).context.new_page()
    page.goto(own["http"])
    reach = "url => fetch(url, { mode: 'no-cors' }).then(() => 'reached', () => 'blocked')"
    assert [page.evaluate(reach, f"{peer['http']}/openapi.json") for peer in [own, rival]] == ["reached", "blocked"]
    assert page.evaluate("() => { try { document.body.innerHTML = '<b>' } catch { return 'blocked' } }") == "blocked"


def test_a_tab_that_is_out_of_sight_asks_for_nothing_and_learns_what_it_missed(federation, desk, dock):
    page, asked = desk("b0"), []
    book(page, "08:00", "L1")
    expect(page.locator("#slot")).to_contain_text("Still standing")
    hide = """hidden => {
        Object.defineProperty(document, "hidden", { value: hidden, configurable: true });
        document.dispatchEvent(new Event("visibilitychange"));
    }"""
    with page.expect_event("requestfailed", lambda request: "/v1/watch/" in request.url):
        page.evaluate(hide, True)
    page.on("request", lambda request: asked.append(request.url))
    federation.run("delete", f"dock/{dock}/{DAY}/0800", "--broker", "b1")
    page.wait_for_timeout(2500)
    assert not asked
    page.evaluate(hide, False)
    expect(page.locator("#alerts")).to_contain_text("b1 has displaced your booking")


def test_the_token_is_asked_for_and_is_kept_from_the_address_bar_and_from_other_users(federation, visit, tmp_path):
    own, rival = federation.peers[:2]
    page = visit(own["http"])
    for peer, shown in [(rival, "not this peer's token"), (own, "b0 on p0")]:
        page.get_by_label("Token").fill(peer["token"])
        page.keyboard.press("Enter")
        expect(page.get_by_text(shown)).to_be_visible()

    for opener in [tmp_path / "xdg-open", tmp_path / "open"]:
        opener.write_text('#!/bin/sh\necho "$@"\n')
        opener.chmod(0o700)
    said = federation.run("console", "--open", "--dock", "A&B", PATH=str(tmp_path))
    file = Path(said.splitlines()[0])
    assert own["token"] not in said and stat.S_IMODE(file.stat().st_mode) == 0o600
    page = visit(file.as_uri())
    expect(page.get_by_label("Dock")).to_have_value("A&B")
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


def test_the_demo_stays_up_and_its_links_lead_to_the_race(visit, tmp_path):
    with running("demo", "--stay", TMPDIR=str(tmp_path)) as demo:
        link = next(line.split()[-1] for line in demo.stdout if "http://" in line)
        expect(slot(visit(link), "08:00")).to_be_visible()
        gateway, fields = link.split("/#")
        fields = dict(parse_qsl(fields))
        day = f"{gateway}/v1/facilities/{fields['dock']}/day?day={fields['day']}"
        (holding,) = json.load(urlopen(Request(day, headers={"Authorization": f"Bearer {fields['token']}"})))["holdings"]
        assert (holding["door"], holding["load"][:3]) == ("3A", "L10")
    assert (demo.returncode, list(tmp_path.iterdir())) == (0, [])
