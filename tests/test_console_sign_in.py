"""Signing in to the console and out of it, in a real browser."""

import socket
from contextlib import contextmanager
from pathlib import Path

import conftest
import pytest
import test_console
from conftest import Federation, running
from playwright.sync_api import expect
from test_console import DAY, book, button, result

browser, size, visit = test_console.browser, test_console.size, test_console.visit


@contextmanager
def started(federation):
    flags = [] if federation.folder.exists() else ["--peers", "1"]
    with running("dev", *flags, "--dir", federation.folder) as dev:
        assert any(line.startswith("ready") for line in dev.stdout)
        yield


@pytest.fixture
def own(tmp_path):
    return Federation(tmp_path / ".harborline")


def status_with(page, bearer, path="/v1/me", method="GET"):
    ask = "([bearer, path, method]) => fetch(path, {method, headers: {authorization: `Bearer ${bearer}`}}).then((answer) => answer.status)"
    return page.evaluate(ask, [bearer, path, method])


def test_a_link_has_no_token_and_signs_one_browser_in_once(own, visit):
    with started(own):
        token = own.run("token", "create", "ann", "--scope", "read")
        assert own.peers[0]["token"] not in own.run("console")
        link = own.run("console", "--as", "ann")
        code, page = link.rpartition("=")[2], visit(link.partition("#")[0])
        assert token not in link and status_with(page, code) == 401
        page.goto(link)
        expect(page.locator("#who")).to_contain_text("as ann (read only)")
        kept = page.evaluate("localStorage.token")
        assert status_with(page, kept, "/console/session", "POST") == 403
        expect((second := visit(own.run("console", "--as", "ann"))).locator("#who")).to_contain_text("as ann")
        assert second.evaluate("localStorage.token") == kept, "a second link has reloaded the first tab"
        second.close()
        with page.expect_event("load"):
            button(page, "Sign out").click()
        expect(visit(link).locator("#trouble")).to_contain_text("code has been used")


@pytest.mark.parametrize("over_tls", [False, True])
def test_signing_out_ends_the_session_on_the_peer(own, visit, over_tls):
    if over_tls:
        with started(own), socket.create_server(("127.0.0.1", 0)) as spare:
            own.run("https", "127.0.0.1", "--listen", f"127.0.0.1:{spare.getsockname()[1]}")
        with started(own):
            link = own.run("token", "create", "ann", "--scope", "book", "--link")
            expect((first := visit(link)).locator("#who")).to_contain_text("as ann")
            first.close()
    with started(own):
        # Over TLS the session has outlasted the restart.
        page = visit(link.partition("#")[0] if over_tls else own.run("console"))
        expect(page.locator("#view")).to_contain_text("No appointments")
        kept = page.evaluate("localStorage.token")
        assert status_with(page, kept) == 200
        with page.expect_event("load"):
            button(page, "Sign out").click()
        expect(page.get_by_label("Token")).to_be_visible()
        assert status_with(page, kept) == 401


@pytest.mark.parametrize("cause", ["peer has restarted", "token has been revoked, or has expired"])
def test_the_page_says_why_it_asks_for_a_sign_in_again_and_what_is_unconfirmed(own, visit, cause):
    def link():
        return own.run("console", "--as", "ann", "--facility", "F", "--day", DAY)

    with started(own):
        own.add_facility("b0", "F")
        own.run("token", "create", "ann", "--scope", "book")
        page = visit(link())
        page.route("**/v1/appointments", lambda route: route.abort())
        book(page, "08:00", "1", "L1")
        expect(result(page)).to_contain_text("Not confirmed yet")
        if "revoked" in cause:
            own.run("token", "revoke", "ann")
            expect(page.get_by_label("Token")).to_be_visible()
            own.run("token", "create", "ann", "--scope", "book")
    with started(own):
        expect(page.get_by_label("Token")).to_be_visible()
        expect(page.locator("#trouble")).to_have_text(f"You are signed out: your {cause}.")
        expect(page.locator("#sign-in")).to_contain_text("Not confirmed: Booking L1")
        page.unroute_all()
        page.goto(link())
        expect(result(page)).to_contain_text("Booked L1 for 08:00")


@pytest.mark.parametrize("lost", ["document", "script"])
def test_a_page_whose_reload_is_cut_short_says_so_and_offers_no_form(own, visit, lost):
    def cut_short(route):
        # A browser keeps the old page if the new one has no content.
        route.fulfill(status=204) if route.request.resource_type == lost else route.fallback()

    with started(own):
        own.run("token", "create", "ann", "--scope", "book")
        page = visit(own.run("console", "--as", "ann"))
        expect(page.locator("#who")).to_contain_text("as ann")
        expect(page.get_by_text("refresh the page")).to_be_hidden()
        page.route("**/*", cut_short)
        own.run("token", "revoke", "ann")
        expect(button(page, "Sign out")).to_be_hidden()
        assert not page.get_by_label("Token").is_visible()
        expect(page.get_by_text("refresh the page")).to_be_visible()


@pytest.mark.parametrize("is_signed_in", [True, False])
def test_no_page_goes_on_after_its_peer_has_another_console(own, visit, tmp_path, monkeypatch, is_signed_in):
    old, new = b"// Signs in, and runs the view", b"// Signs in, and runs THE view"
    upgraded = tmp_path / "upgraded"
    upgraded.write_bytes(Path(conftest.PROGRAM).read_bytes().replace(old, new))
    upgraded.chmod(0o700)

    def sign_in():
        page.get_by_label("Token").fill(token)
        page.keyboard.press("Enter")

    with started(own), socket.create_server(("127.0.0.1", 0)) as spare:
        address = f"127.0.0.1:{spare.getsockname()[1]}"
        own.run("https", "127.0.0.1", "--listen", address)
    with started(own):
        token = own.run("token", "create", "ann", "--scope", "book")
        page = visit(f"https://{address}/")
        expect(page.get_by_label("Token")).to_be_visible()
        if is_signed_in:
            sign_in()
            expect(page.locator("#who")).to_contain_text("as ann")
        page.evaluate("window.isOld = true")
    monkeypatch.setattr(conftest, "PROGRAM", upgraded)
    with started(own):
        trouble = page.locator("#trouble")
        if is_signed_in:
            expect(trouble).to_contain_text("You are signed out")
        else:
            sign_in()
            expect(trouble).to_contain_text("another release")
            page.reload()
        sign_in()
        expect(page.locator("#who")).to_contain_text("as ann")
        assert page.evaluate("window.isOld") is None
    upgraded.unlink()
