// Follows every change to the firm's appointments, and tells the rest of the page.

import { $, h } from "./dom.js";
import { announce, listen } from "./live.js";
import { changeInWords } from "./states.js";
import { followStranded, listStrandedSoon } from "./stranded.js";
import { dayInWords, where } from "./time.js";

const LINES_MAX = 6;

/** The page has been told of all up to this height. A tab that is looked at again so learns what it missed. */
let told = null;

export function followAppointments(height, signal) {
  told ??= height;
  listen(signal, "/v1/appointment-changes", () => told, heard, missed);
  followStranded(signal);
}

function missed(height) {
  announce((told = height));
  listStrandedSoon();
}

function heard({ height, changes, stranded_spaces: spaces = [] }) {
  told = height;
  for (const { height, appointment } of changes) announce(height, appointment);
  for (const [appointment, what] of changes.map(inWords).slice(-LINES_MAX)) tell(appointment, what, where(appointment));
  for (const { trailer, day, space, evicted } of spaces.slice(-LINES_MAX)) tell(space, evicted ? `had pallets taken back by the trailer's owner, and has ${space.pallets} left` : `is stranded, since ${space.stranded}`, `Trailer ${trailer}, ${dayInWords(day)}`);
}

/** The ids of the requests that the page has heard of, while they wait. */
const requests = new Set();

function inWords({ kind, appointment }) {
  const { id, state } = appointment;
  const wasRequested = requests.delete(id);
  if (state === "requested") requests.add(id);
  return [appointment, kind === "lapsed" ? "has lapsed, and has no door" : `was ${changeInWords({ change: kind, state }, wasRequested)}`];
}

function tell({ load, id }, what, place) {
  $("news").prepend(h("li", h("b", load ?? id), ` ${what}`, h("div.quiet", place)));
  $("news").children[LINES_MAX]?.remove();
}
