// One dock's day as the log has it: the rows of one folder, read as half hours and bookings.

import { about, get, list, watch } from "./gateway.js";

export const CELLS = 48;

export const clock = (cell) => `${String(cell >> 1).padStart(2, "0")}:${cell % 2 ? "30" : "00"}`;

export const hours = ({ start, length }) => `${clock(start)}–${clock(start + length)}`;

const isAlike = (one, other) =>
  one?.writer === other?.writer && JSON.stringify(one?.value) === JSON.stringify(other?.value);

export class Sheet {
  /** The keys that hold a value. */
  rows = new Map();
  /** Null until the folder has been listed. */
  height = null;

  /** A dock is in the namespace `dock`, unless it names another, as `held/ORD-17` does. */
  constructor(broker, dock, date) {
    Object.assign(this, { broker, dock, date, folder: `${dock.includes("/") ? "" : "dock/"}${dock}/${date}/` });
    this.cells = Array.from({ length: CELLS }, (_, cell) => this.folder + clock(cell).replace(":", ""));
  }

  /** The same dock on another day. */
  on = (date) => new Sheet(this.broker, this.dock, date);

  keys = ({ start, length }) => this.cells.slice(start, start + length);

  /** The whole day in order: each free half hour, and each booking with its first row. */
  slots = () => this.join(this.rows, true);

  slotAt = (cell) => this.slots().findLast((slot) => slot.start <= cell);

  /** Rows whose names are not half hours. */
  others = () => [...this.rows.values()].filter((row) => !this.cells.includes(row.key));

  /** Neighbours that one broker gave one value are one booking. */
  join(rows, withFree = false) {
    const slots = [];
    this.cells.forEach((key, start) => {
      const [row, last] = [rows.get(key), slots.at(-1)];
      if (row && last?.row && isAlike(row, last.row)) last.length += 1;
      else slots.push({ start, length: 1, row });
    });
    return slots.filter((slot) => withFree || slot.row);
  }

  /** Calls `changed` with each step's writes and the rows that they replaced, until the watch ends. */
  async follow(signal, changed) {
    const { height, rows } = await list(this.folder, signal);
    if (this.height === null) rows.forEach((row) => this.rows.set(row.key, row));
    // A listing leaves out what was deleted while no one watched, and who deleted it matters.
    const gone = [...this.rows.keys()].filter((key) => !rows.some((row) => row.key === key));
    const deleted = await Promise.all(gone.map((key) => get(`${about("keys", key)}?min_height=${height}`, signal)));
    const missed = rows.filter((row) => row.written_at !== this.rows.get(row.key)?.written_at);
    changed(this.apply({ height, rows: [...deleted, ...missed] }));
    for await (const changes of watch(this.folder, height, signal)) changed(this.apply(changes));
  }

  apply({ height, rows }) {
    this.height = height;
    return rows.map((row) => {
      const was = this.rows.get(row.key);
      if (row.value === null) this.rows.delete(row.key);
      else this.rows.set(row.key, row);
      return { row, was };
    });
  }
}
