// Tells what has changed. That a rival wrote over one of this broker's bookings stays up until it is dismissed.

import { $, h, text } from "./dom.js";
import { hours } from "./sheet.js";

const LINES_MAX = 6;

export function drawNews(sheet, writes) {
  const slots = (rows) => sheet.join(new Map(rows.map((row) => [row.key, row])));
  const when = (slot) => `${hours(slot)} at ${sheet.dock} on ${sheet.date}`;

  const lost = writes.filter(({ row, was }) => was?.writer === sheet.broker && row.writer !== sheet.broker);
  for (const slot of slots(lost.map(({ row, was }) => ({ ...was, writer: row.writer })))) {
    const dismiss = h("button", { onclick: () => alert.remove() }, "Dismiss");
    const words = `${slot.row.writer} has displaced your booking “${text(slot.row.value)}”, ${when(slot)}.`;
    const alert = h("div.note.bad", h("p", words, " It is no longer yours. The slot's history has the proof."), dismiss);
    $("alerts").append(alert);
  }

  for (const slot of slots(writes.map(({ row }) => row))) {
    const { writer, value } = slot.row;
    const who = writer === sheet.broker ? "You" : writer;
    const deed = value === null ? `freed ${hours(slot)}` : `booked ${hours(slot)} for ${text(value)}`;
    $("news").prepend(h("li", h("b", who), ` ${deed}`, h("div.quiet", `${sheet.dock}, ${sheet.date}`)));
    $("news").children[LINES_MAX]?.remove();
    $("news").parentElement.hidden = false;
  }
}
