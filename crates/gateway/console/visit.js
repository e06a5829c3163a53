// An appointment as its facility's owner sees it, and the owner's rulings on it.

import { detailsOf, looksAlike } from "./appointment.js";
import { button, field, fill, form, h, input } from "./dom.js";
import { get, url, withoutLead } from "./gateway.js";
import { POLLED_MS, follow } from "./live.js";
import { heading, openPanel } from "./panel.js";
import { request } from "./request.js";
import { actButton, session, writeButton } from "./session.js";
import { MARKS, condition, holdsDoor, stateTag } from "./states.js";
import { dayOf, ends, length, where, withPlainTimes } from "./time.js";

const pathOf = ({ facility, id }) => url`/v1/facilities/${facility}/appointments/${id}`;
const nameOf = ({ load, holder }) => load ?? `${holder}'s appointment`;

export const reasonField = () => field("Reason, which the broker is shown", input("reason", "", { maxlength: 200 }));

/** `doing` and `done` are the verbs that go before the appointment's name, and `rest` goes after it. */
function rule(visit, state, [doing, done, rest = ""], reason) {
  const [body, what] = [{ state, holder: visit.holder, day: dayOf(visit.start), ...(reason && { reason }) }, nameOf(visit) + rest];
  return request("POST", `${pathOf(visit)}/state`, body, { doing: `${doing} ${what}`, done: `${done} ${what}` });
}

export const describeVisit = (visit) => [
  heading([visit.load ?? "(sealed)", " ", stateTag(visit)]),
  h("p", h("b", visit.holder), `: ${where(visit)}, for ${length(visit.minutes)}`),
  visit.stranded && visit.state !== "evicted" && h("p.note.bad", `It cannot be kept: ${withPlainTimes(visit.stranded)}.`),
  condition(visit) && h("p.note.wary", condition(visit)),
];

export function markButtons(visit) {
  if (!session.mayMark || !(visit.state === "booked" || visit.state in MARKS)) return null;
  const mark = ([state, words]) => actButton(words, () => rule(visit, state, ["Marking", "Marked", ` as ${words.toLowerCase()}`]), { "aria-pressed": String(state === visit.state) });
  return Object.entries(MARKS).map(mark);
}

function actions(visit) {
  const [box, { state }] = [h("div.stack"), visit];
  const [verb, ...verbs] = state === "requested" ? ["Decline", "Declining", "Declined"] : ["Evict", "Evicting", "Evicted"];
  const mayEvict = (holdsDoor(visit) || state === "queued") && state !== "completed" && ends(visit)[1] > Date.now();
  const rulings = () => [
    state === "requested" && actButton("Approve", () => rule(visit, "booked", ["Approving", "Approved"])),
    state in MARKS && actButton("Take the mark back", () => rule(visit, "booked", ["Unmarking", "Unmarked"])),
    mayEvict && button(`${verb}…`, confirm),
  ];
  const buttons = () => fill(box, h("div.row", markButtons(visit)), session.mayManage && h("div.row", rulings()));
  function confirm() {
    const evict = ({ reason }) => rule(visit, "evicted", verbs, reason.value.trim());
    const keep = button("Keep it", () => buttons().querySelector("button").focus());
    fill(box, form(evict, h("p", `${visit.holder} loses the door for good, and is told so.`), reasonField(), h("div.row", keep, writeButton(`${verb} it`))));
    box.querySelector("input").focus();
  }
  return buttons();
}

export function openVisit(first) {
  const box = h("div.stack");
  let shown = null;
  function draw(visit) {
    if (shown && looksAlike(shown, visit)) return;
    const hadFocus = box.contains(document.activeElement);
    fill(box, describeVisit((shown = visit)), detailsOf(visit), first.breaks && h("p.note.bad", `It was booked against the rules: ${withPlainTimes(first.breaks)}.`), actions(visit));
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
