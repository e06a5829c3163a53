"""Steps that the console's tests of several dispatchers and of lost connections share."""

import re

from playwright.sync_api import expect
from test_console import DAY, button, field

# The slowest part of the page is read every 15 s.
LAG_MS = 20_000


def go(page, view):
    page.get_by_role("link", name=view, exact=True).click()


def edit(page, facility):
    go(page, "Facilities")
    button(page, re.compile(f"^{facility}:")).click()
    button(page, "Edit…").click()


def close_door(page, door):
    button(page, "Add a closure").click()
    for name, text in {"First day": DAY, "Last day": DAY, "Only door": door}.items():
        field(page, name).fill(text)


def ours(federation, broker, facility):
    return [each for each in federation.ask(broker, f"GET /v1/appointments?day={DAY}")["appointments"] if each["facility"] == facility]


def hold(page, pattern, method=None):
    """Keeps the next such request in the browser. The function that is returned waits for it."""
    held = []
    page.route(pattern, lambda route: route.continue_() if held or method not in (None, route.request.method) else held.append(route))

    def wait():
        while not held:
            page.wait_for_timeout(20)
        return held[0]

    return wait


def retype(control, text):
    """Replaces a field's text by real keys."""
    control.click()
    control.page.keyboard.press("Control+A")
    control.page.keyboard.press("Backspace")
    control.page.keyboard.type(text)


def agree(page, words):
    """Answers yes to the question that has this button, by the keyboard."""
    page.locator(".question", has=button(page, words)).get_by_label("Yes, I am sure").press("Space")
    button(page, words).press("Space")


def settled(page):
    """Waits until the write has been answered, or the form has objected to it."""
    expect(page.locator("#result :is(.good, .wary, .bad), #panel .bad").first).to_be_visible()
