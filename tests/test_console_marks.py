"""A stray tap at the gate overrides no mark, and no one is a no-show before the start."""

import re
import time
from datetime import UTC, datetime

import pytest
import test_console
from console import go, hold
from playwright.sync_api import expect
from test_console import at, button, cell, confirm, look_over, result
from test_console_as_shown import at_each_size, writes

browser, size, visit = test_console.browser, test_console.size, test_console.visit
desk, facility = test_console.desk, test_console.facility


@pytest.fixture(scope="module", autouse=True)
def soon(federation):
    """The earliest start that can be booked, and the id of an appointment then. The other tests run while it comes."""
    start = (time.time() + 30) // 300 * 300 + 300
    hours = {day: ["00:00", "24:00"] for day in ["mon", "tue", "wed", "thu", "fri", "sat", "sun"]}
    federation.add_facility("b3", "SOON", time_zone="UTC", slot_minutes=5, hours=hours)
    return start, federation.book("b1", "SOON", datetime.fromtimestamp(start, UTC).isoformat(), "DUE", 30)


def open_gate(federation, visit, facility, load):
    federation.run("token", "create", facility.lower()[:20], "--scope", "gate", "--broker", "b3")
    link = federation.run("console", "--broker", "b3", "--as", facility.lower()[:20], "--facility", facility)
    page = visit(f"{link}&load={load}")
    expect(button(page, "Arrived")).to_be_visible()
    return page


def eventually(page, read, name):
    deadline = time.monotonic() + test_console.PATIENCE_MS / 1000
    while name not in (found := read()):
        assert time.monotonic() < deadline, found
        page.wait_for_timeout(200)
    return found


def mark(page, words):
    button(page, words).press("Space")
    expect(page.locator("#view .tag")).to_have_text(words)


def test_no_show_is_offered_from_the_start_on(federation, desk, visit, facility):
    federation.book("b1", facility, at("08:00"), "EARLY", door="1")
    gate = open_gate(federation, visit, facility, "EARLY")
    assert not button(gate, "No-show").is_visible()
    gate.close()
    owner = desk("b3")
    cell(owner, "08:00", "1").get_by_text("EARLY").click()
    expect(button(owner, "Arrived")).to_be_visible()
    assert not button(owner, "No-show").is_visible()
    owner.clock.set_system_time(datetime.fromisoformat(at("08:00")))
    expect(button(owner, "No-show")).to_be_visible()


@at_each_size("override")
def test_a_mark_that_overrides_another_is_asked_about(federation, visit, facility, size):
    id = federation.book("b1", facility, at("08:00"), "DONE")
    gate = open_gate(federation, visit, facility, "DONE")
    gate.clock.set_system_time(datetime.fromisoformat(at("08:30")))
    for words in ["Arrived", "Completed"]:
        mark(gate, words)
    before, sent = federation.ask("b1", f"GET /v1/appointments/{id}"), writes(gate)
    for words, lost in [("No-show", "takes its arrival at .* and its completion at"), ("Arrived", "erases its completion")]:
        gate.wait_for_timeout(700)
        button(gate, words).click()
        gate.wait_for_timeout(700)
        assert not sent
        expect(gate.locator(".question")).to_contain_text(re.compile(f"DONE is marked “Completed”.*{lost}"))
        look_over(gate, facility)
        button(gate, "Keep the mark").click()
    assert federation.ask("b1", f"GET /v1/appointments/{id}")["version"] == before["version"]

    # A scan leaves the question, even one that has its tick.
    button(gate, "Arrived").press("Space")
    gate.get_by_label("Yes, I am sure").check()
    gate.keyboard.type("NEXT\n")
    expect(gate.locator("#view")).to_contain_text("no appointment for the load NEXT")
    assert not sent


def test_a_mark_that_is_not_on_screen_yet_is_not_overridden_unasked(federation, visit):
    federation.add_facility("b3", "QUICK")
    id = federation.book("b1", "QUICK", at("08:00"), "QUICK")
    gate = open_gate(federation, visit, "QUICK", "QUICK")
    ruling = hold(gate, "**/state")
    for words in ["Completed", "Arrived"]:
        button(gate, words).press("Space")
    assert "QUICK is marked “Completed”" in gate.locator("#view").inner_text()
    ruling().continue_()
    expect(result(gate)).to_contain_text("Marked QUICK as completed")
    assert federation.ask("b1", f"GET /v1/appointments/{id}")["state"] == "completed"


def test_the_office_takes_a_stray_mark_back_at_the_gate(federation, visit, facility):
    id = federation.book("b1", facility, at("08:00"), "STRAY")
    gate = open_gate(federation, visit, facility, "STRAY")
    mark(gate, "Completed")
    # The gateway would refuse a gate's token.
    assert not button(gate, "Take the mark back…").count()
    gate.close()
    gate = visit(federation.run("console", "--broker", "b3", "--facility", facility) + "&view=gate&load=STRAY")
    expect(gate.locator("#view .tag")).to_have_text("Completed")
    assert button(gate, "Take the mark back…").is_visible()
    button(gate, "Take the mark back…").press("Space")
    expect(gate.locator(".question")).to_contain_text("This erases its")
    confirm(gate, "Take the mark back")
    expect(result(gate)).to_contain_text("Unmarked STRAY")
    assert federation.ask("b1", f"GET /v1/appointments/{id}")["state"] == "booked"


def test_a_holder_is_told_of_a_no_show_until_the_gate_corrects_it(federation, visit, soon):
    start, id = soon
    gate, holder = open_gate(federation, visit, "SOON", "DUE"), visit(federation.run("console", "--broker", "b1"))
    go(holder, "Our day")
    # The log's clock may be a little behind this one.
    gate.wait_for_timeout(max(start + 10 - time.time(), 0) * 1000)
    mark(gate, "No-show")
    notice = holder.locator("#notices .note", has_text="DUE was marked as a no-show")
    expect(notice).to_be_visible()
    holder.reload()
    expect(notice).to_be_visible()
    ruling = hold(gate, "**/state")
    button(gate, "Arrived").press("Space")
    confirm(gate, "Mark it as arrived")
    held, pressed = ruling(), time.time()
    # The mark is saved late, and must still be dated at its press.
    gate.wait_for_timeout(8000)
    held.continue_()
    expect(notice).to_have_count(0)
    now = eventually(gate, lambda: federation.ask("b1", f"GET /v1/appointments/{id}"), "arrival_marked_at")
    assert now["state"] == "arrived" and datetime.fromisoformat(now["arrived_at"]).timestamp() <= pressed
