// Signs in, and runs the view that the address names. A tab that cannot be seen asks the peer for nothing.

import { showSheet } from "./batch.js";
import { showBrokers } from "./brokers.js";
import { showDay, showStranded } from "./day.js";
import { showGate, showRequests, showVisitors } from "./dock.js";
import { $, ignoreSecondPresses } from "./dom.js";
import { showDoors } from "./doors.js";
import { showFacilities } from "./facilities.js";
import { repeat, token } from "./gateway.js";
import { beginView } from "./live.js";
import { followAppointments } from "./news.js";
import { showOperator } from "./operator.js";
import { escapePanel, leavePanel, runPanel } from "./panel.js";
import { address, awaitLoad, place, turnDay } from "./place.js";
import { clearResult, followResult, resumeRequest, showAsides } from "./request.js";
import { explainSignIn, forgetDoubts, pulse, reload, session, signIn, signOut } from "./session.js";
import { showTrailers } from "./trailers.js";

const VIEWS = { day: showDay, doors: showDoors, trailers: showTrailers, facilities: showFacilities, sheet: showSheet, stranded: showStranded, visitors: showVisitors, requests: showRequests, gate: showGate, brokers: showBrokers };
/** The tab of each view that has none of its own. */
const TABS = { sheet: "day", stranded: "day", requests: "visitors", gate: "visitors", brokers: "visitors" };

let running = new AbortController();

function route() {
  running.abort();
  running = new AbortController();
  const { signal } = running;
  // A browser sends no one what follows the `#`. From here on it is not in the address bar either.
  const given = new URLSearchParams(location.hash.slice(1));
  const text = given.get("code") ?? given.get("token");
  if (text !== null) {
    given.delete("code");
    given.delete("token");
    history.replaceState(null, "", `#${given}`);
    return enter(text);
  }
  turnDay();
  // A gate's token can use no other view.
  const isGate = session.scope === "gate";
  const { view, facility } = { ...place(), ...(isGate && { view: "gate" }) };
  $("work").dataset.view = view;
  // Another window may change which facility is remembered, and this one must keep to its own.
  if (view === "doors" && facility && !given.has("facility")) history.replaceState(null, "", address({ facility }));
  const page = !token.get() ? "sign-in" : view === "federation" ? "operator" : "work";
  for (const main of document.querySelectorAll("main")) main.hidden = main.id !== page;
  for (const link of document.querySelectorAll("nav a")) {
    link.href = address({ view: link.dataset.view });
    link.ariaCurrent = link.dataset.view === (TABS[view] ?? view) ? "page" : null;
  }
  $("who").hidden = $("sign-out").hidden = page === "sign-in";
  document.querySelector("nav").hidden = page === "sign-in" || isGate;
  if (page === "sign-in") return explainSignIn();
  if (document.hidden) return;

  if (page === "work") beginView();
  forgetDoubts();
  let isStarted = false;
  repeat(signal, 1000, async () => {
    const status = await pulse(signal);
    if (!token.get()) return route();
    if (!status || signal.aborted) return;
    if (turnDay() || isGate !== (session.scope === "gate")) return route();
    const isFirst = !isStarted;
    isStarted = true;
    if (isFirst && !isGate) followAppointments(status.height, signal);
    if (page === "operator") return showOperator(status, signal);
    if (!isFirst) return;
    (VIEWS[view] ?? showDay)(signal);
    runPanel(signal);
    followResult(signal);
    resumeRequest();
    showAsides();
  });
}

const enter = async (text) => (await signIn(text)) && route();

$("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  enter(event.target.elements.token.value);
  event.target.reset();
});
$("sign-out").addEventListener("click", async () => {
  running.abort();
  await signOut();
  reload();
});
addEventListener("hashchange", () => {
  // What was said of one day or facility must not be read as being about the next. What was out of sight is yet to be read.
  const { activeElement } = document;
  leavePanel();
  // A date may be half typed.
  if ($("tools").contains(activeElement)) activeElement.focus();
  if (!$("work").hidden) clearResult();
  route();
});
// Another tab has signed in or out.
addEventListener("storage", (event) => event.key === "token" && reload());
document.addEventListener("visibilitychange", route);
document.addEventListener("keydown", (event) => {
  if (event.key === "Escape") return escapePanel();
  if (event.altKey || event.ctrlKey || event.metaKey || event.target.closest("input, select, textarea") || !session.broker) return;
  const button = $("work").hidden ? null : $("tools").querySelector(`[aria-keyshortcuts="${CSS.escape(event.key.toUpperCase())}"]`);
  if (!button) return;
  event.preventDefault();
  if (button.matches("input")) awaitLoad();
  else button.click();
});
ignoreSecondPresses();
$("loading").hidden = true;
route();
