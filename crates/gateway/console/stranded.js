// Keeps a notice on screen for each of the firm's appointments that cannot be kept, whatever its day.

import { openAppointment } from "./appointment.js";
import { h } from "./dom.js";
import { explain, get, repeat } from "./gateway.js";
import { onChange } from "./live.js";
import { notify } from "./notices.js";
import { doubt, session } from "./session.js";
import { remedy } from "./states.js";
import { where } from "./time.js";

/** The feed tells of every stranding. The list covers every day to come, so it is read seldom, and sooner
 * once the feed has missed something. */
const LISTED_MS = 300_000;
const MISSED_MS = 10_000;

/** For each appointment with a notice: the `name` of what the notice says, and what `ends` it. */
const shown = new Map();
/** The feed's changes since the last list, which may be older than they are when it comes. */
let recent = [];
let [listedAt, listedHeight, hasMissed] = [-Infinity, 0, false];

const nameOf = ({ id, sequence, stranded }) => `${id} ${sequence} ${stranded}`;
const hidden = () => JSON.parse(localStorage.getItem(`hidden ${session.broker}`)) ?? [];
const keepHidden = (names) => localStorage.setItem(`hidden ${session.broker}`, JSON.stringify(names));

function drop(id) {
  shown.get(id)?.ends.abort();
  shown.delete(id);
}

function tell(appointment) {
  const [{ id, load, stranded }, name, ends] = [appointment, nameOf(appointment), new AbortController()];
  if (shown.get(id)?.name === name) return;
  drop(id);
  if (!stranded || hidden().includes(name)) return;
  shown.set(id, { name, ends });
  const words = [h("b", `${load ?? id} no longer stands`), ` at ${where(appointment)}: ${remedy(appointment)}`];
  notify("bad", words, { open: () => openAppointment(appointment), until: ends.signal, onHide: () => keepHidden([...hidden(), name]) });
}

export const listStrandedSoon = () => (hasMissed = true);

async function list(signal) {
  if (Math.abs(Date.now() - listedAt) < (hasMissed ? MISSED_MS : LISTED_MS)) return;
  [listedAt, hasMissed] = [Date.now(), false];
  try {
    // A change of view does not end this read, since the notices are the same in every view.
    const { height, appointments } = await get("/v1/stranded-appointments");
    if (height < listedHeight) return;
    [listedHeight, recent] = [height, recent.filter((change) => change.height > height)];
    const newest = new Map([...appointments, ...recent.map((change) => change.appointment)].map((each) => [each.id, each]));
    [...shown.keys()].filter((id) => !newest.has(id)).forEach(drop);
    keepHidden(hidden().filter((name) => newest.has(name.split(" ")[0])));
    newest.forEach(tell);
    doubt(list);
  } catch (error) {
    hasMissed = true;
    if (!signal.aborted) doubt(list, explain(error));
  }
}

export const followStranded = (signal) => repeat(signal, 1000, () => list(signal));

onChange((change) => {
  if (!change.appointment || change.height <= listedHeight) return;
  if (recent.some(({ appointment, height }) => appointment.id === change.appointment.id && height > change.height)) return;
  recent.push(change);
  tell(change.appointment);
});
