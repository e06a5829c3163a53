// The choice of a spreadsheet's other columns. The facility's owner may be a rival, and reads only those that are ticked.

import { checkbox, fill, h } from "./dom.js";

const WORDS = {
  share: "Tick the columns that the facility's owner may read. The rest are not saved.",
  private: "Tick the columns that are kept for our firm alone.",
  ignore: "Tick the columns to ignore, which have no bearing on when or where a load is booked.",
};

/** As the gateway compares the names of columns. */
const folded = (name) => name.trim().replaceAll(" ", "_").toLowerCase();

/** The columns that a dry run left out, and whose fields it would therefore erase. Each has the `list` that keeps it, and its `rows`. */
export function erasedBy({ left_out: others = [], rows }) {
  const gone = rows.flatMap(({ differences = [] }) => differences.filter(({ to }) => to == null).map(({ field }) => folded(field)));
  const each = others.flatMap((name) => Object.entries({ share: "details", private: "private" }).map(([list, group]) => ({ list, name, rows: gone.filter((field) => field === `${group}.${folded(name)}`).length })));
  return each.filter(({ rows }) => rows > 0);
}

/** Nothing is ticked at first but for the `earlier` choices, where the sheet has those columns. */
export function columnChoices(onchange, earlier = {}) {
  const box = h("fieldset.columns", { onchange });
  const controls = (list) => [...box.querySelectorAll(`[name=${list}]`)];
  const ticked = (list) => controls(list).filter(({ checked }) => checked).map(({ value }) => value);
  let [others, restored] = [null, earlier];
  function offer(list) {
    if (controls(list).length || !others.length) return;
    box.append(h("div.stack", { role: "group", "aria-label": WORDS[list] }, h("p", WORDS[list]), h("div.row", others.map((value) => checkbox(value, { name: list, value })))));
  }
  function tick(list, name) {
    offer(list);
    controls(list).find(({ value }) => value === name).checked = true;
  }
  const chosen = () => Object.fromEntries(Object.keys(WORDS).map((list) => [list, ticked(list)]).filter(([, some]) => some.length));
  return {
    box,
    chosen,
    tick,
    /** What the next file starts from. A file that could not be read has shown no columns. */
    remembered: () => (others ? chosen() : restored),
    /** Offers the columns that a dry run has named. Says whether it has ticked any, so that the run is out of date. */
    show({ left_out: named = [], rows }) {
      const isFirst = !others;
      others ??= named;
      offer("share");
      if (rows.some(({ message }) => message?.includes("name it in `ignore`"))) offer("ignore");
      const again = isFirst ? Object.entries(restored).flatMap(([list, names]) => names.filter((name) => others.includes(name)).map((name) => [list, name])) : [];
      again.forEach((each) => tick(...each));
      return again.length > 0;
    },
    /** Forgets the columns of a sheet that has changed, and keeps the choices. */
    reset() {
      [restored, others] = [this.remembered(), null];
      fill(box);
    },
    lock: (isLocked) => (box.disabled = isLocked),
  };
}
