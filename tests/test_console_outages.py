"""The console when answers are lost, late or never come."""

import re
import socket
from contextlib import suppress
from urllib.error import HTTPError
from urllib.parse import urlsplit
from urllib.request import Request

import pytest
from conftest import Federation, fetch, running
from console import LAG_MS, hold
from playwright.sync_api import expect
from test_console import DAY, PATIENCE_MS, at, book, browser, button, cell, desk, facility, result, size, visit  # noqa: F401


def test_a_read_that_hangs_is_not_called_live(federation, desk, facility):
    page = desk("b0")
    expect(cell(page, "08:00", "1")).to_have_attribute("aria-label", re.compile("free"))
    read = hold(page, "**/v1/facilities/*/day?*")
    federation.book("b1", facility, at("08:00"), "L1", door="1")
    read()
    expect(cell(page, "08:00", "1").filter(has_text="b1").or_(page.locator("#trouble:visible")).first).to_be_visible(timeout=2 * LAG_MS)


@pytest.mark.parametrize("has_begun", [False, True])
def test_a_stream_that_goes_silent_is_opened_again(desk, has_begun):
    page = desk("b0")
    page.clock.install()
    page.add_init_script(f"""{{
      const send = fetch;
      window.streams = 0;
      window.fetch = (path, how) => {{
        if (!/facilities.*changes/.test(path) || ++window.streams > 1) return send(path, how);
        const silence = (fail) => how.signal.addEventListener("abort", () => fail(how.signal.reason));
        if (!{int(has_begun)}) return new Promise((_, fail) => silence(fail));
        return Promise.resolve(new Response(new ReadableStream({{ start: (stream) => silence((why) => stream.error(why)) }})));
      }};
    }}""")
    page.reload()
    page.wait_for_function("() => window.streams > 0")
    page.clock.fast_forward(40_000)
    page.wait_for_function("() => window.streams > 1")


def test_a_write_that_hangs_is_asked_for_again(desk):
    page = desk("b0")
    request = hold(page, "**/v1/appointments")
    book(page, "08:00", "1", "L1")
    request()
    expect(result(page)).to_contain_text(re.compile("Booked L1|Not confirmed yet"), timeout=PATIENCE_MS)


def test_a_refusal_is_told_though_a_try_was_lost(federation, desk, facility):
    page = desk("b0")
    request = hold(page, "**/v1/appointments")
    book(page, "08:00", "1", "L1")
    request()
    federation.add_facility("b3", facility, closures=[{"start": DAY, "end": DAY}])
    request().abort()
    expect(result(page)).to_contain_text("closed", timeout=2 * LAG_MS)


def test_another_programs_cookies_do_not_make_a_saved_write_a_failure(desk):
    page = desk("b0")
    request = hold(page, "**/v1/appointments")
    book(page, "08:00", "1", "L1")
    request().fetch(timeout=PATIENCE_MS)
    # Every port of a machine shares its cookies.
    page.context.add_cookies([{"name": f"crumb{nth}", "value": "x" * 4000, "url": "http://127.0.0.1:1"} for nth in range(40)])
    request().abort()
    expect(result(page).locator(".good, .bad")).to_be_visible()
    assert "Booked L1" in result(page).inner_text()


def test_an_answer_that_is_not_the_gateways_own_settles_no_write(federation, desk, facility):
    """As a proxy gives, or another program that has the port. The last is the gateway's, to a head that it did not read."""
    page, keys = desk("b0"), set()
    answers = [(504, {"message": "timed out"}), (403, {"error": "blocked"}), (429, {"error": "slow down"}), (200, {}), None]

    def answer(route):
        keys.add(route.request.headers["idempotency-key"])
        if not answers:
            return route.continue_()
        route.fetch(timeout=PATIENCE_MS)
        if other := answers.pop(0):
            route.fulfill(status=other[0], json=other[1])
        else:
            route.continue_(headers=route.request.headers | {"via": "x" * 100_000})

    page.route("**/v1/appointments", answer)
    book(page, "08:00", "1", "L1")
    expect(result(page).locator(".good, .bad")).to_be_visible()
    assert "Booked L1 for 08:00" in result(page).inner_text()
    assert (answers, len(keys)) == ([], 1)


def test_one_days_doors_are_not_shown_under_another(federation, desk, facility):
    federation.book("b0", facility, at("08:00", "2100-01-05"), "L1", door="1")
    page = desk("b0")
    expect(cell(page, "08:00", "1")).to_have_attribute("aria-label", re.compile("free"))
    with federation.pausing(0):
        page.get_by_label("Day", exact=True).fill("2100-01-05")
        expect(page.locator("#trouble")).to_contain_text("does not answer")
        expect(page.get_by_label("Day", exact=True)).to_have_value("2100-01-05")
        expect(button(page, "08:00, door 1, free")).to_have_count(0, timeout=LAG_MS)


def test_a_long_stall_is_not_blamed_on_the_peer(federation, desk):
    pages = [desk("b0"), desk("b0")]
    for page in pages:
        expect(cell(page, "08:00", "1")).to_be_visible()
    with federation.pausing(2, 3):
        expect(page.locator("#trouble")).to_contain_text("The federation is stalled")
        for _ in range(100):
            page.wait_for_timeout(1000)
            assert federation.ask("b0", "GET /v1/status")["stuck"]
            assert "The federation is stalled" in page.locator("#trouble").inner_text()


def test_a_receipt_is_asked_for_at_a_height_so_that_it_needs_no_new_block(federation, desk, facility):
    federation.book("b0", facility, at("08:00"), "L1", door="1")
    page = desk("b0")
    expect(cell(page, "08:00", "1")).to_contain_text("L1")
    cell(page, "08:00", "1").click()
    page.get_by_text("History and receipt").click()
    with page.expect_response(re.compile("/receipt")) as asked:
        button(page, "Save the receipt.").click()
    assert asked.value.ok and "min_height=" in asked.value.url


def test_another_user_who_takes_a_stopped_peers_port_is_not_sent_the_consoles_token(tmp_path, visit):
    federation = Federation(tmp_path / ".harborline")
    with running("dev", "--peers", "1", "--dir", federation.folder) as dev:
        assert any(line.startswith("ready") for line in dev.stdout)
        peer, page = federation.peers[0], visit(federation.run("console"))
        expect(page.locator("#view")).to_contain_text("No appointments")
    with socket.create_server(("127.0.0.1", urlsplit(peer["http"]).port)) as port, suppress(TimeoutError):
        port.settimeout(LAG_MS / 1000)
        for _ in range(5):
            with port.accept()[0] as call:
                call.settimeout(LAG_MS / 1000)
                is_sent = peer["token"].encode() in call.recv(65536)
            assert not is_sent, "the token was sent to the port"


def test_what_a_browser_keeps_on_loopback_is_of_no_use_once_the_peer_has_restarted(tmp_path, visit):
    federation = Federation(tmp_path / ".harborline")

    def ask_with(bearer):
        return fetch(Request(federation.peers[0]["http"] + "/v1/me", headers={"Authorization": f"Bearer {bearer}"}))

    with running("dev", "--peers", "1", "--dir", federation.folder) as dev:
        assert any(line.startswith("ready") for line in dev.stdout)
        page = visit(federation.run("console"))
        expect(page.locator("#view")).to_contain_text("No appointments")
        kept = page.evaluate("localStorage.token")
        assert ask_with(kept).status == 200
    with running("dev", "--dir", federation.folder) as dev:
        assert any(line.startswith("ready") for line in dev.stdout)
        with pytest.raises(HTTPError, match="401"):
            ask_with(kept)


def test_signing_in_while_another_user_has_the_port_does_not_give_that_user_the_token(tmp_path, visit):
    federation = Federation(tmp_path / ".harborline")
    with running("dev", "--peers", "1", "--dir", federation.folder) as dev:
        assert any(line.startswith("ready") for line in dev.stdout)
        peer = federation.peers[0]
        address, code = federation.run("console").split("#code=")
        page = visit(address)
        page.get_by_label("Token").fill(peer["token"])
    with socket.create_server(("127.0.0.1", urlsplit(peer["http"]).port)) as port:
        port.settimeout(PATIENCE_MS / 1000)
        page.get_by_label("Token").press("Enter")
        expect(page.locator("#trouble")).to_contain_text("it was not sent")
        page.get_by_label("Token").fill(code)
        page.get_by_label("Token").press("Enter")
        heard = b""
        while b"/console/session" not in heard:
            with port.accept()[0] as call, suppress(TimeoutError):
                call.settimeout(LAG_MS / 1000)
                heard += call.recv(65536)
    assert peer["token"].encode() not in heard, "the token was sent to the port"
    with running("dev", "--dir", federation.folder) as dev:
        assert any(line.startswith("ready") for line in dev.stdout)
        with pytest.raises(HTTPError, match="401"):
            fetch(Request(peer["http"] + "/console/session", headers={"Authorization": f"Bearer {code}"}, method="POST"))
