// Draws a day. It is one stop for the Tab key, and the arrows move within it.

import { $, fill, h, text } from "./dom.js";
import { CELLS, clock, hours } from "./sheet.js";

/** `fresh` holds the keys that have just changed. */
export function drawCalendar(sheet, chosen, fresh, choose) {
  const calendar = $("calendar");
  const hadFocus = calendar.contains(document.activeElement);
  const current = sheet.slotAt(chosen).start;
  const button = (slot) => {
    const { start, length, row } = slot;
    const attributes = {
      style: { "grid-row": `${start + 1} / span ${length}` },
      tabindex: start === current ? 0 : -1,
      "aria-current": start === current,
      onclick: () => choose(start),
    };
    if (!row) return h(`button.free.${start % 2 ? "" : "hour"}`, attributes, `${clock(start)} free`);
    const isOwn = row.writer === sheet.broker;
    return h(
      `button.${isOwn ? "own" : "rival"}.${fresh.includes(row.key) ? "fresh" : ""}`,
      attributes,
      h("span.quiet", hours(slot)),
      h("span.load", text(row.value)),
      h("span.holder", isOwn ? "Yours" : row.writer),
    );
  };
  const hour = (_, at) => h("time", { style: { "grid-row": `${2 * at + 1}` }, "aria-hidden": true }, clock(2 * at));
  fill(calendar, Array.from({ length: CELLS / 2 }, hour), sheet.slots().map(button));
  if (hadFocus) chosenButton().focus({ preventScroll: true });
}

export const chosenButton = () => $("calendar").querySelector("[aria-current]");

/** The cell that a key leads to from `slot`, if it is one that moves. */
export function cellAfter(key, { start, length }) {
  const cell = { ArrowUp: start - 1, ArrowDown: start + length, PageUp: start - 8, PageDown: start + 8, Home: 0, End: CELLS }[key];
  return cell === undefined ? null : Math.min(Math.max(cell, 0), CELLS - 1);
}
