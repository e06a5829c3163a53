// Follows every change to the firm's appointments, and tells the rest of the page.

import { $, h } from "./dom.js";
import { announce, listen } from "./live.js";
import { changeInWords } from "./states.js";
import { followStranded, listStrandedSoon } from "./stranded.js";
import { where } from "./time.js";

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

function heard({ height, changes }) {
  told = height;
  for (const { height, appointment } of changes) announce(height, appointment);
  for (const { kind, appointment } of changes.slice(-LINES_MAX)) {
    $("news").prepend(h("li", h("b", appointment.load ?? appointment.id), ` was ${changeInWords(kind)}`, h("div.quiet", where(appointment))));
    $("news").children[LINES_MAX]?.remove();
  }
}
