// What the address names: a view, a day and a facility. Also the tools that lead elsewhere.

import { $, fill, form, h } from "./dom.js";
import { addDays, today } from "./time.js";

/** The day that is shown when the address names none. It changes only with the view, so steps count from what is on screen. */
let shownToday = today();

/** Moves "today" on if midnight has passed, and says whether the view must be drawn again. */
export function turnDay() {
  const before = place().day;
  shownToday = today();
  return place().day !== before;
}

export function place() {
  const named = new URLSearchParams(location.hash.slice(1));
  const day = /^2\d{3}-\d\d-\d\d$/.test(named.get("day")) && Date.parse(named.get("day")) ? named.get("day") : shownToday;
  const view = named.get("view") ?? (named.has("facility") ? "doors" : "day");
  return { ...Object.fromEntries(named), view, day, facility: named.get("facility") ?? localStorage.getItem("facility") };
}

/** The address of this place, with some of it changed. A day that was not chosen stays "today". A search, a page and a door are not carried along. */
export function address(changed) {
  const named = { ...Object.fromEntries(new URLSearchParams(location.hash.slice(1))), view: place().view, load: null, door: null, after: null, ...changed };
  return `#${new URLSearchParams(Object.entries(named).filter(([, value]) => value))}`;
}

export const go = (changed) => (location.hash = address(changed));

const dayField = h("input", { type: "date", min: "2000-01-01", max: "2999-12-31", required: "", "aria-label": "Day" });
dayField.addEventListener("change", () => dayField.checkValidity() && go({ day: dayField.value }));

const step = (days, words, key, sign) => {
  const onclick = () => go({ day: addDays(place().day, days) });
  return h("button", { onclick, "aria-label": words, "aria-keyshortcuts": key }, sign);
};

export const dayTools = h(
  "div.days",
  step(-1, "The day before", "[", "‹"),
  dayField,
  step(1, "The day after", "]", "›"),
  h("button", { onclick: () => go({ day: null }) }, "Today"),
);

const loadField = h("input", { type: "search", placeholder: "Find a load", "aria-label": "Find a load", "aria-keyshortcuts": "/", autocomplete: "off" });
loadField.addEventListener("input", () => !loadField.value && place().load && go({}));

/** The next load that is typed or scanned replaces the last. */
export function awaitLoad() {
  loadField.focus();
  loadField.select();
}

export const loadSearch = form(() => {
  // A filter that was set for another list must not hide the load.
  go({ load: loadField.value.trim(), at: null, state: null });
  awaitLoad();
}, loadField);
loadSearch.role = "search";

/** The view's one button that makes something. */
export const newButton = (words, onclick) => h("button.primary.new", { onclick, "aria-keyshortcuts": "N" }, words);

/** Tools that stay are left in place, so that they keep the keyboard. */
export function drawTools(...tools) {
  const [bar, wanted] = [$("tools"), tools.filter(Boolean)];
  // To set a date that is being typed would start the typing again.
  if (dayField.value !== place().day) dayField.value = place().day;
  if (document.activeElement !== loadField) loadField.value = place().load ?? "";
  if (bar.firstChild !== wanted[0]) return fill(bar, wanted);
  const kept = wanted.findIndex((tool, at) => bar.children[at] !== tool);
  [...bar.children].slice(kept < 0 ? wanted.length : kept).forEach((tool) => tool.remove());
  if (kept >= 0) bar.append(...wanted.slice(kept));
}
