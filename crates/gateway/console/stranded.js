// Keeps a notice on screen for each of the firm's appointments that cannot be kept, or has changed unasked, whatever its day.

import { openAppointment } from "./appointment.js";
import { count, h } from "./dom.js";
import { explain, get, repeat } from "./gateway.js";
import { onChange } from "./live.js";
import { notify } from "./notices.js";
import { go } from "./place.js";
import { rebooking } from "./rebooking.js";
import { doubt, session } from "./session.js";
import { isDeclined, remedy, upset } from "./states.js";
import { length, when, where } from "./time.js";

/** The feed tells of every stranding. The list covers every day to come, so it is read seldom, and sooner
 * once the feed has missed something. */
const LISTED_MS = 300_000;
const MISSED_MS = 10_000;
/** Up to this many appointments at one facility have a notice each. */
const APART_MAX = 3;

/** The appointments that have an `upset`, by id. */
const known = new Map();
/** What ends each notice, by the names of what it says. */
const shown = new Map();
/** The feed's last change to each appointment since the last list, which may be older than they are when it comes. */
let recent = new Map();
let [listedAt, listedHeight, hasMissed, isDrawDue] = [-Infinity, 0, false, false];

/** The changes that do not bring back a move's hidden notice. */
const KEEPS_PLACE = ["edited", "confirmed", "approved"];

/** A notice is of one revision, since a visit may be moved to the same place twice. */
const nameOf = ({ id, sequence, stranded }) => `${id} ${sequence} ${stranded}`;
const hidden = () => JSON.parse(localStorage.getItem(`hidden ${session.broker}`)) ?? [];
const keepHidden = (names) => localStorage.setItem(`hidden ${session.broker}`, JSON.stringify(names));

function tell(appointment) {
  // Any revision that this browser has missed may have been a move, so only the very next one stays hidden.
  if (upset(appointment) === "moved" && KEEPS_PLACE.includes(appointment.change)) {
    const before = nameOf({ ...appointment, sequence: appointment.sequence - 1 });
    if (hidden().includes(before)) keepHidden([...hidden(), nameOf(appointment)]);
  }
  if (upset(appointment)) known.set(appointment.id, appointment);
  else known.delete(appointment.id);
}

/** One eviction may end thousands of appointments, which then share a notice. */
function wantedNotices() {
  const quiet = new Set(hidden());
  const told = [...known.values()].filter((each) => !quiet.has(nameOf(each)));
  const groups = Map.groupBy(told, (each) => `${upset(each)} ${each.state === "evicted"} ${isDeclined(each)} ${each.facility}`);
  return [...groups.values()].flatMap((group) => (group.length > APART_MAX ? [group] : group.map((each) => [each])));
}

/** For each upset, what is said of one appointment and of several, and what follows for one. */
const WORDS = {
  stranded: ["no longer stands", "no longer stand", (one) => ` at ${where(one)}: ${remedy(one)}`],
  moved: ["was moved by the facility", "were moved by the facility", (one, reasons) => [` to ${where(one)}, for ${length(one.minutes)}`, reasons, "."]],
  lapsed: ["has lapsed", "have lapsed", (one) => ` at ${where(one)}: its hold was not confirmed in time, so it has no door.`],
  no_show: ["was marked as a no-show", "were marked as no-shows", (one) => ` at ${where(one)}. If that is wrong, ask the facility to take the mark back.`],
};

function show(group) {
  const [[first], ends] = [group, new AbortController()];
  const [kind, [ofOne, ofSeveral, rest]] = [upset(first), WORDS[upset(first)]];
  const reasons = [...new Set(group.map((each) => each.reason).filter(Boolean))].slice(0, APART_MAX).map((reason) => `, saying “${reason}”`);
  const words =
    group.length === 1
      ? [h("b", `${first.load ?? first.id} ${ofOne}`), rest(first, reasons), rebooking(first, ends.signal)]
      : [h("b", `${count(group.length, "appointment")} ${ofSeveral}`), ` at ${first.facility}, from ${when(first.start)} on`, first.state === "evicted" && [`: its owner has ${isDeclined(first) ? "declined" : "evicted"} them`, reasons], kind === "moved" && reasons, "."];
  const open = () => (group.length === 1 ? openAppointment(first) : go({ view: "stranded" }));
  notify(kind === "moved" ? "wary" : "bad", words, { open, until: ends.signal, onHide: () => keepHidden([...hidden(), ...group.map(nameOf)]) });
  return ends;
}

function draw() {
  isDrawDue = false;
  const wanted = new Map(wantedNotices().map((group) => [group.map(nameOf).sort().join(), group]));
  for (const [name, ends] of shown) if (!wanted.has(name) && shown.delete(name)) ends.abort();
  for (const [name, group] of wanted) if (!shown.has(name)) shown.set(name, show(group.sort((one, other) => Date.parse(one.start) - Date.parse(other.start))));
}

export const listStrandedSoon = () => (hasMissed = true);

async function list(signal) {
  if (Math.abs(Date.now() - listedAt) < (hasMissed ? MISSED_MS : LISTED_MS)) return;
  [listedAt, hasMissed] = [Date.now(), false];
  try {
    // A change of view does not end this read, since the notices are the same in every view.
    const { height, appointments } = await get("/v1/stranded-appointments?unasked=true");
    if (height < listedHeight) return;
    [listedHeight, recent] = [height, new Map([...recent].filter(([, change]) => change.height > height))];
    known.clear();
    [...appointments, ...[...recent.values()].map((change) => change.appointment)].forEach(tell);
    keepHidden(hidden().filter((name) => known.has(name.split(" ")[0])));
    draw();
    doubt(list);
  } catch (error) {
    hasMissed = true;
    if (!signal.aborted) doubt(list, explain(error));
  }
}

export const followStranded = (signal) => repeat(signal, 1000, () => list(signal));

onChange((change) => {
  if (!change.appointment || change.height <= listedHeight) return;
  if (recent.get(change.appointment.id)?.height > change.height) return;
  recent.set(change.appointment.id, change);
  tell(change.appointment);
  if (!isDrawDue) queueMicrotask(draw);
  isDrawDue = true;
});
