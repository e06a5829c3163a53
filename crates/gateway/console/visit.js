// An appointment as its facility's owner sees it, and the owner's rulings on it.

import { detailsOf, looksAlike } from "./appointment.js";
import { button, field, fill, form, h, input } from "./dom.js";
import { get, send as ask, url, withoutLead } from "./gateway.js";
import { POLLED_MS, follow } from "./live.js";
import { heading, openPanel } from "./panel.js";
import { inTurn } from "./request.js";
import { actButton, session, writeButton } from "./session.js";
import { MARKS, condition, holdsDoor, stateTag } from "./states.js";
import { dayOf, ends, length, where, withPlainTimes } from "./time.js";

const pathOf = ({ facility, id }) => url`/v1/facilities/${facility}/appointments/${id}`;
const nameOf = ({ load, holder }) => load ?? `${holder}'s appointment`;

const REASON_BYTES_MAX = 200;

export function reasonField() {
  const oninput = ({ target }) => target.setCustomValidity(new Blob([target.value.trim()]).size > REASON_BYTES_MAX ? `Shorten this to ${REASON_BYTES_MAX} letters. One with an accent, or of another alphabet, counts as two or more.` : "");
  return field("Reason, which the broker is shown", input("reason", "", { oninput }));
}

/** This tab's last ruling: the `visit` that was on screen, the `state` that was asked for, and its `outcome`. */
let last = null;

/**
 * Rules on `visit` as it was on screen, and is refused if anyone else has changed it since. `doing` and `done` are the verbs that go
 * before the appointment's name, and `rest` goes after it.
 */
function rule(visit, state, [doing, done, rest = ""], reason, form) {
  const words = { doing: `${doing} ${nameOf(visit)}${rest}`, done: `${done} ${nameOf(visit)}${rest}` };
  const before = last?.visit.id === visit.id && last.visit.version === visit.version ? last : null;
  async function attempt(send) {
    const earlier = await before?.outcome;
    if (earlier?.isSaved && before.state === state) return earlier;
    const seen = (earlier?.isSaved && (await leftBy(earlier, before.state))) || visit;
    const body = { state, holder: visit.holder, day: dayOf(visit.start), replaces: seen.version, ...(reason && { reason }) };
    return { ...(await send("POST", `${pathOf(visit)}/state`, body, words)), seen };
  }
  last = { visit, state, outcome: inTurn(words.doing, attempt, form) };
}

/** The visit as a saved ruling left it, if nothing else has changed it. A second mark may be entered before the first is on screen. */
async function leftBy({ seen, height }, state) {
  const now = await ask(pathOf(seen) + url`?holder=${seen.holder}&min_height=${height ?? 1}`).then((answer) => answer.json()).catch(() => null);
  return now?.state === state && now.sequence === seen.sequence + 1 && now;
}

export const describeVisit = (visit) => [
  heading([visit.load ?? "(sealed)", " ", stateTag(visit)]),
  h("p", h("b", visit.holder), `: ${where(visit)}, for ${length(visit.minutes)}`),
  visit.stranded && visit.state !== "evicted" && h("p.note.bad", `It cannot be kept: ${withPlainTimes(visit.stranded)}.`),
  condition(visit) && h("p.note.wary", condition(visit)),
];

/** One who may mark is warned of an appointment that is further off than this, such as next week's of the same load. */
const NEAR_HOURS = 12;

export const hoursOff = (visit) => Math.max(ends(visit)[0] - Date.now(), Date.now() - ends(visit)[1], 0) / 3_600_000;

export const dateWarning = (visit) => hoursOff(visit) > NEAR_HOURS && h("p.note.wary", `Check the date: this appointment is over ${NEAR_HOURS} hours from now.`);

const mayMark = ({ state }) => session.mayMark && (state === "booked" || state in MARKS);

export function markButtons(shown) {
  const visit = shown();
  if (!mayMark(visit)) return null;
  const mark = ([state, words]) => actButton(words, () => rule(shown(), state, ["Marking", "Marked", ` as ${words.toLowerCase()}`]), { "aria-pressed": String(state === visit.state) });
  return Object.entries(MARKS).map(mark);
}

/** `shown` gives the visit that is on screen, whose load may be edited while a reason is typed. */
function actions(shown) {
  const visit = shown();
  const [box, { state }] = [h("div.stack"), visit];
  const [verb, ...verbs] = state === "requested" ? ["Decline", "Declining", "Declined"] : ["Evict", "Evicting", "Evicted"];
  const mayEvict = (holdsDoor(visit) || state === "queued") && state !== "completed" && ends(visit)[1] > Date.now();
  const rulings = () => [
    state === "requested" && actButton("Approve", () => rule(shown(), "booked", ["Approving", "Approved"])),
    state in MARKS && actButton("Take the mark back", () => rule(shown(), "booked", ["Unmarking", "Unmarked"])),
    mayEvict && button(`${verb}…`, confirm),
  ];
  const buttons = () => fill(box, mayMark(visit) && dateWarning(visit), h("div.row", markButtons(shown)), session.mayManage && h("div.row", rulings()));
  function confirm() {
    const evict = ({ reason }) => rule(shown(), "evicted", verbs, reason.value.trim(), reason.form);
    const keep = button("Keep it", () => buttons().querySelector("button").focus());
    fill(box, form(evict, h("p", `${visit.holder} loses the door for good, and is told so.`), reasonField(), h("div.row", keep, writeButton(`${verb} it`))));
    box.querySelector("input").focus();
  }
  return buttons();
}

export function openVisit(first) {
  const [box, about] = [h("div.stack"), h("div.stack")];
  let shown = null;
  function draw(visit) {
    const [before, hadFocus] = [shown, box.contains(document.activeElement)];
    shown = visit;
    if (!before || !looksAlike(before, visit)) fill(about, describeVisit(visit), detailsOf(visit), first.breaks && h("p.note.bad", `It was booked against the rules: ${withPlainTimes(first.breaks)}.`));
    if (before?.version !== undefined && ["state", "start", "minutes", "door"].every((name) => before[name] === visit[name])) return;
    // The board gives no version, so a visit that is opened from it has no rulings until it is read.
    fill(box, about, visit.version !== undefined && actions(() => shown));
    if (hadFocus) box.parentElement.focus();
  }
  function refused(why) {
    shown = null;
    fill(box, h("p", withoutLead(why)));
  }
  // With no day, the appointment is found wherever its holder moves it.
  const read = (signal) => get(pathOf(first) + url`?holder=${first.holder}`, signal);
  draw(first);
  openPanel(box, (signal) => follow(signal, { read, draw, refused, everyMs: 2 * POLLED_MS }));
}
