// The choice of a spreadsheet's other columns. The facility's owner may be a rival, and reads only those that are ticked.

import { checkbox, fill, h } from "./dom.js";

/** Nothing is ticked at first, and nothing is remembered for the next file. */
export function columnChoices(onchange) {
  const box = h("fieldset.columns", { onchange });
  const ticked = (name) => [...box.querySelectorAll(`[name=${name}]:checked`)].map(({ value }) => value);
  const choices = (name, words, all) => h("div.stack", { role: "group", "aria-label": words }, h("p", words), h("div.row", all.map((value) => checkbox(value, { name, value }))));
  return {
    box,
    chosen: () => Object.fromEntries(["share", "ignore"].map((name) => [name, ticked(name)]).filter(([, some]) => some.length)),
    /** Offers the columns that a dry run has named. */
    show({ left_out: others = [], rows }) {
      if (!box.hasChildNodes() && others.length) fill(box, choices("share", "Tick the columns that the facility's owner may read. The rest are not saved.", others));
      const isNeeded = rows.some(({ message }) => message?.includes("name it in `ignore`"));
      if (isNeeded && box.children.length === 1) box.append(choices("ignore", "Tick the columns to ignore, which have no bearing on when or where a load is booked.", [...box.elements].map(({ value }) => value)));
    },
    lock: (isLocked) => (box.disabled = isLocked),
  };
}
