// What the views of a facility's owner share: their tabs, and the choice among the firm's own facilities.

import { fill, h } from "./dom.js";
import { get, url } from "./gateway.js";
import { drawView, follow } from "./live.js";
import { address, drawTools, go, place } from "./place.js";
import { session } from "./session.js";

const TABS = { visitors: "Visitors", requests: "Requests", gate: "Gate", brokers: "Brokers" };

const tabs = h("div.tabs", Object.entries(TABS).map(([view, words]) => h("a", { "data-view": view }, words)));
const chooser = h("select", { "aria-label": "Facility", onchange: () => go({ facility: chooser.value }) });
const choices = h("div.choices", tabs, chooser);

export function showWaiting({ waiting }) {
  const tab = tabs.querySelector("[data-view=requests]");
  fill(tab, TABS.requests, waiting > 0 && h("span", { "aria-hidden": "true" }, ` (${waiting})`));
  tab.ariaDescription = waiting ? `${waiting} waiting` : null;
}

/** Runs `show` for the facility that the address names if that is the firm's own, and else for the last that was shown. */
export function atOwnFacility(signal, tools, show) {
  for (const tab of tabs.children) Object.assign(tab, { href: address(tab.dataset), ariaCurrent: tab.dataset.view === place().view ? "page" : null });
  tabs.hidden = session.scope === "gate";
  drawTools(choices, ...tools);
  let showing = new AbortController();
  function draw({ own }) {
    showing.abort();
    showing = new AbortController();
    if (!own.length) {
      drawTools(h("h2.title", "Our dock"));
      return drawView(h("p.empty", "Your firm has no facility. ", session.mayManage && h("a", { href: address({ view: "facilities" }) }, "Add one")));
    }
    const named = (name) => own.find(({ id }) => id.toLowerCase() === name?.toLowerCase());
    const { id } = named(place().facility) ?? named(localStorage.getItem("own facility")) ?? own[0];
    localStorage.setItem("own facility", id);
    // Another window may change which facility is remembered, and this one must keep to its own.
    if (new URLSearchParams(location.hash.slice(1)).get("facility") !== id) return location.replace(address({ facility: id, load: place().load }));
    localStorage.setItem("facility", id);
    fill(chooser, own.map((each) => h("option", { value: each.id, selected: each.id === id && "" }, `${each.id}: ${each.name}`)));
    const shown = AbortSignal.any([signal, showing.signal]);
    showWaiting({ waiting: 0 });
    // The list of requests counts them itself, so that the two agree.
    if (session.scope !== "gate" && place().view !== "requests") follow(shown, { read: (signal) => get(url`/v1/facilities/${id}/waiting`, signal), draw: showWaiting, refused() {}, everyMs: 30_000 });
    show(id, shown, own.length > 1);
  }
  const read = async (signal) => ({ own: (await get("/v1/facilities", signal)).facilities.filter(({ owner }) => owner === session.broker) });
  follow(signal, { read, draw, everyMs: 60_000 });
}
