// An appointment as its facility's owner sees it, and the owner's rulings on it.

import { detailsOf, looksAlike } from "./appointment.js";
import { button, dueAt, field, fill, h, input, whileLocked } from "./dom.js";
import { explain, get, peersNow, send as ask, url, withoutLead } from "./gateway.js";
import { POLLED_MS, follow } from "./live.js";
import { heading, openPanel } from "./panel.js";
import { askingBox } from "./question.js";
import { inTurn, request } from "./request.js";
import { suits } from "./rules.js";
import { actButton, session } from "./session.js";
import { MARKS, condition, holdsDoor, stateTag } from "./states.js";
import { dayOf, ends, inZone, length, when, where, withPlainTimes } from "./time.js";

const pathOf = ({ facility, id }) => url`/v1/facilities/${facility}/appointments/${id}`;
const nameOf = ({ load, holder }) => load ?? `${holder}'s appointment`;

const REASON_BYTES_MAX = 200;
const STATED_TIMES_PROTOCOL = 4;
/** A mark that the log has dated later than this after its press is corrected. */
const LATE_MS = 5000;

export function reasonField() {
  const oninput = ({ target }) => target.setCustomValidity(new Blob([target.value.trim()]).size > REASON_BYTES_MAX ? `Shorten this to ${REASON_BYTES_MAX} letters. One with an accent, or of another alphabet, counts as two or more.` : "");
  return field("Reason, which the broker is shown", input("reason", "", { oninput }));
}

/** This tab's last ruling: the `visit` that was on screen, the `state` that was asked for, and its `outcome`. */
let last = null;

/** That ruling, if it is of `visit` and has not been refused. The screen may not show it yet. */
const lastOn = ({ id, version }) => (last?.visit.id === id && last.visit.version === version && !last.isRefused ? last : null);

/**
 * Rules on `visit` as it was on screen, and is refused if anyone else has changed it since. `doing` and `done` are the verbs that go
 * before the appointment's name, and `rest` goes after it. A mark is dated `at`, or else when it was pressed, however late it is saved.
 */
function rule(visit, state, [doing, done, rest = ""], reason, form, at) {
  const words = { doing: `${doing} ${nameOf(visit)}${rest}`, done: `${done} ${nameOf(visit)}${rest}` };
  const [before, pressed] = [lastOn(visit), peersNow()];
  async function attempt(send) {
    const earlier = await before?.outcome;
    if (earlier?.isSaved && before.state === state && !at) return earlier;
    const seen = (earlier?.isSaved && (await leftBy(earlier, before.state))) || visit;
    async function post(seen, time) {
      const body = { state, holder: visit.holder, day: dayOf(visit.start), replaces: seen.version, ...(reason && { reason }), ...(time && { at: new Date(time).toISOString() }) };
      return { ...(await send("POST", `${pathOf(visit)}/state`, body, words)), seen };
    }
    const timeField = session.protocol >= STATED_TIMES_PROTOCOL && { arrived: "arrived_at", completed: "completed_at" }[state];
    if (at || !timeField || seen[timeField]) return post(seen, at);
    const since = ({ arrived_at: arrived }) => Math.max(pressed, (state === "completed" && Date.parse(arrived)) || 0);
    if (seen.state !== "no_show") return post(seen, since(seen));
    // A no-show may hide an earlier time, which only a mark with none brings back.
    const answer = await post(seen);
    const now = answer.isSaved && (await leftBy(answer, state));
    return now && Date.parse(now[timeField]) > since(now) + LATE_MS ? post(now, since(now)) : answer;
  }
  const ruling = (last = { visit, state, outcome: inTurn(words.doing, attempt, form) });
  ruling.outcome.then((answer) => (ruling.isRefused = !answer?.isSaved));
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

/** Whether a mark only adds to what is on record. Any other overrides a mark, or takes one back. */
const isNextStep = (from, to) => from === "booked" || (from === "arrived" && to === "completed");

/** What a visit loses if its mark gives way to `state`. */
function loss({ arrived_at: arrived, completed_at: completed }, state) {
  const times = [arrived && state !== "arrived" && `its arrival at ${when(arrived)}`, completed && `its completion at ${when(completed)}`].filter(Boolean).join(" and ");
  if (state === "no_show") return `A no-show counts against its broker${times && `, and takes ${times} off the record`}.`;
  if (times) return `This erases ${times}.`;
  return state === "booked" ? "This erases any times that it had." : "This replaces that mark.";
}

function markButtons(shown, ask) {
  const visit = shown();
  function mark(state, verbs, yes) {
    const [from, now] = [lastOn(shown())?.state ?? shown().state, shown()];
    const send = (_, asking) => rule(now, state, verbs, undefined, asking);
    if (from === state) return;
    if (isNextStep(from, state)) return send();
    ask(`${nameOf(now)} is marked “${MARKS[from]}”. ${loss(now, state)}`, { yes: [yes, send], no: "Keep the mark" });
  }
  function offer([state, words]) {
    const how = ` as ${words.toLowerCase()}`;
    const control = actButton(words, () => mark(state, ["Marking", "Marked", how], `Mark it${how}`), { "aria-pressed": String(state === visit.state) });
    // No one has failed to come before the start.
    return dueAt(state === "no_show" && visit.start, control);
  }
  function stateTime() {
    const state = h("select", { name: "state" }, ["arrived", "completed"].map((value) => h("option", { value, selected: value === shown().state && "" }, MARKS[value])));
    const ago = input("ago", "", { type: "number", min: 0, max: 10_080, required: "" });
    function save(_, asking) {
      const [now, at] = [shown(), peersNow() - ago.value * 60_000];
      const send = (_, asking) => rule(now, state.value, ["Marking", "Marked", ` as ${state.value}`], undefined, asking, at);
      if (state.value === "completed" || !(at > Date.parse(now.completed_at))) return send(_, asking);
      const times = [now.arrived_at && `its arrival at ${when(now.arrived_at)}`, `its completion at ${when(now.completed_at)}`].filter(Boolean).join(" and ");
      ask(`That is after ${nameOf(now)} was completed. To mark it as arrived then erases ${times}.`, { yes: ["Erase, and mark it as arrived", send], no: "Keep the mark" });
    }
    const replaced = { no_show: " It replaces the no-show.", arrived: " It replaces any time that the mark has.", completed: " It replaces any time that the mark has." }[shown().state] ?? "";
    ask(`The record shows this time, and also when you entered it.${replaced}`, { yes: ["Save the time", save], no: "Go back", fields: h("div.pair", field("Mark", state), field("Minutes ago", ago)) });
  }
  return [Object.entries(MARKS).map(offer), button("Earlier…", stateTime), visit.state in MARKS && session.mayManage && button("Take the mark back…", () => mark("booked", ["Unmarking", "Unmarked"], "Take the mark back"))];
}

/** What the gate may do with a visit. */
export const marks = (visit) => mayMark(visit) && askingBox((ask) => h("div.row", markButtons(() => visit, ask)));

/** What an owner's move does to a visit besides moving it. */
function sideEffect({ state, arrived_at: arrived }) {
  if (state === "arrived") return ` A later start that is over 12 hours from now erases its arrival at ${when(arrived)}.`;
  return { requested: " This also approves the request.", no_show: " This also takes back the no-show, and erases any times that it had." }[state] ?? "";
}

/** The form sends what it shows. `typed` has what was typed in an earlier one, before someone else changed the visit. */
function askToMove(ask, shown, typed) {
  const { start, minutes, door, holder, facility, state, load_type: type } = shown();
  const objection = h("p.note.bad", { role: "alert", hidden: "" });
  const object = (words) => Object.assign(objection, { textContent: words, hidden: !words });
  let unfitDoor = null;
  async function move(fields, asking) {
    const [visit, reason] = [shown(), fields.reason.value.trim()];
    const to = { start: fields.start.value, minutes: Number(fields.minutes.value), door: fields.door.value.trim() || undefined };
    const keepsStart = to.start === start.slice(0, 16);
    if (keepsStart && to.minutes === minutes && to.door === door && state !== "requested") return object("Nothing is changed, so nothing was sent.");
    let plan;
    try {
      plan = await whileLocked(asking, get(url`/v1/facilities/${facility}`));
    } catch (error) {
      return object(`Nothing was sent. ${withoutLead(explain(error))} Try again.`);
    }
    if (to.door && to.door !== door && to.door !== unfitDoor && plan.load_types?.[type] && !suits(plan, to.door, type)) {
      unfitDoor = to.door;
      return object(`Door ${to.door} takes no load of type ${type}. Choose another door, or save again to use this one all the same.`);
    }
    object("");
    const body = { ...to, start: keepsStart ? start : inZone(to.start, plan.time_zone), holder, day: dayOf(visit.start), replaces: visit.version, ...(reason && { reason }) };
    const words = { doing: `Moving ${nameOf(visit)}`, done: `Moved ${nameOf(visit)}`, subject: pathOf(visit) + url`?holder=${holder}` };
    const isExtension = keepsStart && to.door === door && to.minutes > minutes;
    const answer = await request("POST", `${pathOf(visit)}/move`, body, { ...words, ...(isExtension && { isExtension, done: `Extended ${nameOf(visit)}` }) }, asking);
    if (answer?.isSaved) controls.classList.remove("moving");
  }
  const controls = h(
    "div.stack.moving",
    field("Start, by the facility's clocks", input("start", start.slice(0, 16), { type: "datetime-local", required: "" })),
    h("div.pair", field("Minutes", input("minutes", minutes, { type: "number", min: 1, max: 1440, required: "" })), field("Door", input("door", door, { placeholder: "First free" }))),
    reasonField(),
    objection,
  );
  for (const { name, value } of typed ?? []) controls.querySelector(`[name=${name}]`).value = value;
  if (typed) object("Someone else has just changed this appointment. What you typed is kept: check it against the above.");
  ask(`${holder} keeps the appointment, and is told of the change.${sideEffect(shown())}`, { yes: ["Save the change", move], no: "Leave it", fields: controls });
}

/** `shown` gives the visit that is on screen, whose load may be edited while a reason is typed. */
function actions(shown, typed) {
  const visit = shown();
  const { state, holder } = visit;
  const [verb, ...verbs] = state === "requested" ? ["Decline", "Declining", "Declined"] : ["Evict", "Evicting", "Evicted"];
  const mayEvict = (holdsDoor(visit) || state === "queued") && state !== "completed" && ends(visit)[1] > Date.now();
  const evict = ({ reason }, asking) => rule(shown(), "evicted", verbs, reason.value.trim(), asking);
  const mayMove = holdsDoor(visit) && state !== "completed";
  const rulings = (ask) => [
    state === "requested" && actButton("Approve", () => rule(shown(), "booked", ["Approving", "Approved"])),
    mayMove && button("Reschedule…", () => askToMove(ask, shown)),
    mayEvict && button(`${verb}…`, () => ask(`${holder} loses the door for good, and is told so.`, { yes: [`${verb} it`, evict], no: "Keep it", fields: reasonField() })),
  ];
  const box = askingBox((ask) => [mayMark(visit) && [dateWarning(visit), h("div.row", markButtons(shown, ask))], session.mayManage && h("div.row", rulings(ask))]);
  if (mayMove && typed.length) queueMicrotask(() => askToMove(box.ask, shown, typed));
  return box;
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
    const typed = [...box.querySelectorAll(".moving input:enabled")].filter(({ value, defaultValue }) => value !== defaultValue);
    fill(box, about, visit.version !== undefined && actions(() => shown, typed));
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
