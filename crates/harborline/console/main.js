// Signs in, and runs the view that the address names. A tab that cannot be seen asks the peer for nothing.

import { showDay } from "./day.js";
import { $, fill, h, number } from "./dom.js";
import { explain, get, repeat, token } from "./gateway.js";
import { showOperator } from "./operator.js";

let running = new AbortController();

function route() {
  running.abort();
  running = new AbortController();
  const { signal } = running;
  const place = new URLSearchParams(location.hash.slice(1));
  // A browser sends no one what follows the `#`. From here on it is not in the address bar either.
  if (place.has("token")) {
    token.set(place.get("token"));
    place.delete("token");
    history.replaceState(null, "", `#${place}`);
  }
  const view = !token.get() ? "sign-in" : place.get("view") === "federation" ? "operator" : "day";
  for (const main of document.querySelectorAll("main")) main.hidden = main.id !== view;
  for (const link of document.querySelectorAll("nav a")) link.ariaCurrent = link.id === `to-${view}` ? "page" : null;
  document.querySelector("nav").hidden = $("who").hidden = view === "sign-in";
  if (view === "sign-in" || document.hidden) return;

  let isStarted = false;
  repeat(signal, 1000, async () => {
    const status = await pulse(signal);
    if (status && view === "operator") await showOperator(status, signal);
    else if (status && !isStarted) showDay(status.broker, place, signal);
    isStarted ||= Boolean(status);
  });
}

/** Shows how the peer and the log are doing. */
async function pulse(signal) {
  try {
    // A peer that is paused takes the request, and never answers it.
    const status = await get("/v1/status", AbortSignal.any([signal, AbortSignal.timeout(10_000)]));
    fill($("who"), h("b", status.broker), h("span.quiet", ` on ${status.name}`));
    const block = `block ${number(status.height)}`;
    if (status.trouble) say("bad", "Stopped", status.trouble);
    else if (status.revoked) say("bad", "Not enrolled", "This peer cannot book: it has been revoked, or is not enrolled yet.");
    else if (status.stuck) say("wary", `Stuck at ${block}`, stuck(status.stuck));
    else if (status.serving) say("good", `Live, ${block}`);
    else say("wary", `Catching up, ${block}`);
    return status;
  } catch (error) {
    if (error.status === 401) {
      token.forget();
      say("bad", null, "That is not this peer's token.");
      route();
    } else if (!signal.aborted) {
      say("bad", "No answer", `${explain(error)} What you see may be out of date. The console keeps trying.`);
    }
  }
}

function stuck({ why, waiting_for: names }) {
  const waiting = names.length ? ` It is waiting for ${names.join(", ")}.` : "";
  return `Nothing can be booked until the log moves again: ${why}.${waiting}`;
}

function say(tone, state, trouble = "") {
  Object.assign($("pulse"), { className: `pulse ${tone}`, textContent: state, hidden: !state });
  Object.assign($("trouble"), { className: `note ${tone}`, hidden: !trouble });
  // A screen reader reads an alert out each time that it is set.
  if ($("trouble").textContent !== trouble) $("trouble").textContent = trouble;
}

$("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  token.set(event.target.elements.token.value);
  event.target.reset();
  route();
});
addEventListener("hashchange", route);
document.addEventListener("visibilitychange", route);
route();
