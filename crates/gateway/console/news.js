// Follows every change to the firm's appointments, and tells the rest of the page.

import { openAppointment } from "./appointment.js";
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
  for (const { appointment } of changes) tellNoShow(appointment);
  for (const { kind, appointment } of changes.slice(-LINES_MAX)) if (kind === "moved" && appointment.moved_by_owner) tellMove(appointment);
  for (const [appointment, what] of changes.map(inWords).slice(-LINES_MAX)) tell(appointment, what, where(appointment));
  for (const { trailer, day, space, evicted } of spaces.slice(-LINES_MAX)) tell(space, evicted ? `had pallets taken back by the trailer's owner, and has ${space.pallets} left` : `is stranded, since ${space.stranded}`, `Trailer ${trailer}, ${dayInWords(day)}`);
}

const inWords = ({ kind, appointment }) => [appointment, kind === "lapsed" ? "has lapsed, and has no door" : `was ${changeInWords({ ...appointment, change: kind })}`];

function tellMove(appointment) {
  const { id, load, reason } = appointment;
  notify("wary", [h("b", `${load ?? id} was moved by the facility`), ` to ${where(appointment)}${reason ? `, saying “${reason}”` : ""}.`], { open: () => openAppointment(appointment) });
}

/** What ends the notice of each no-show, by its appointment's id. */
const noShows = new Map();

function tellNoShow(appointment) {
  const { id, load, state } = appointment;
  noShows.get(id)?.abort();
  noShows.delete(id);
  if (state !== "no_show") return;
  const { signal } = noShows.set(id, new AbortController()).get(id);
  notify("bad", [h("b", `${load ?? id} was marked as a no-show`), ` at ${where(appointment)}. If that is wrong, ask the facility to take the mark back.`], { open: () => openAppointment(appointment), until: signal });
}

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
