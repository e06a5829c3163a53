// Follows every change to the firm's appointments, and tells the rest of the page.

import { $, h } from "./dom.js";
import { announce, listen } from "./live.js";
import { notify } from "./notices.js";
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
  const before = told;
  announce((told = height), undefined, height > before);
  listStrandedSoon();
}

function heard({ height, changes, stranded_spaces: spaces = [], unread = [] }) {
  told = height;
  tellUnread(unread.join(", "));
  for (const { height, appointment } of changes) announce(height, appointment);
  for (const [appointment, what] of changes.map(inWords).slice(-LINES_MAX)) tell(appointment, what, where(appointment));
  for (const { trailer, day, space, evicted } of spaces.slice(-LINES_MAX)) tell(space, evicted ? `had pallets taken back by the trailer's owner, and has ${space.pallets} left` : `is stranded, since ${space.stranded}`, `Trailer ${trailer}, ${dayInWords(day)}`);
}

const inWords = ({ kind, appointment }) => [appointment, kind === "lapsed" ? "has lapsed, and has no door" : `was ${changeInWords({ ...appointment, change: kind })}`];

/** The facilities and trailers that the feed last could not read, and what ends their notice. */
let [unreadNames, unreadNotice] = ["", new AbortController()];

function tellUnread(names) {
  if (names === unreadNames) return;
  unreadNotice.abort();
  [unreadNames, unreadNotice] = [names, new AbortController()];
  if (names) notify("wary", [h("b", `${names} could not be read`), ", so this page may not have told you of changes to your firm's bookings there."], { until: unreadNotice.signal });
}

function tell({ load, id }, what, place) {
  $("news").prepend(h("li", h("b", load ?? id), ` ${what}`, h("div.quiet", place)));
  $("news").children[LINES_MAX]?.remove();
}
