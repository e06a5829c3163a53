"""The console on a log that a resolution has closed."""

import test_console
from console import go
from playwright.sync_api import expect
from test_console import at, button, cell

browser, desk, facility = test_console.browser, test_console.desk, test_console.facility
size, visit = test_console.size, test_console.visit


def test_a_closed_log_is_not_live_and_offers_no_write(federation, desk, facility):
    federation.book("b0", facility, at("08:00"), "KEPT", door="1")
    page = desk("b0")
    cell(page, "09:00", "1").click()
    expect(button(page, "Book")).to_be_enabled()

    resolution = federation.folder / "resolution"
    federation.run("resolution", "propose", resolution, "--close")
    for peer in federation.peers:
        federation.run("resolution", "sign", resolution, "--broker", peer["broker"])
    federation.run("resolution", "submit", resolution)
    expect(page.locator("#pulse")).to_have_text("Closed")
    expect(button(page, "Book")).to_be_disabled()
    page.reload()
    expect(cell(page, "08:00", "1")).to_contain_text("KEPT")
    go(page, "Federation")
    expect(page.locator("#trouble")).to_contain_text("A resolution closed this federation's log")
    expect(page.locator("#trouble")).to_be_visible()
