// An owner's views of its visitors: a day's, those that wait for approval, and the gate's.

import { detailsOf } from "./appointment.js";
import { lines, searchLead, searchQuery } from "./day.js";
import { $, button, count, h } from "./dom.js";
import { openBlock } from "./facilities.js";
import { get, url } from "./gateway.js";
import { POLLED_MS, announce, drawRefusal, drawView, follow } from "./live.js";
import { atOwnFacility, showWaiting } from "./owner.js";
import { awaitLoad, dayTools, loadSearch, place } from "./place.js";
import { session } from "./session.js";
import { dateWarning, describeVisit, hoursOff, marks, openVisit } from "./visit.js";

const SEARCH_REACH = " Those that ended over 24 hours ago are found only by their day.";

const visits = (id, query) => (signal) => get(`${url`/v1/facilities/${id}/appointments`}?${query}`, signal);
const followVisits = (id, signal, query, draw) => follow(signal, { read: visits(id, query), draw, refused: drawRefusal, stream: url`/v1/facilities/${id}/changes` });

export function showVisitors(signal) {
  atOwnFacility(signal, [dayTools, loadSearch], (id, signal) => {
    const block = session.mayManage && button("Block a door…", () => openBlock(id), "link");
    const draw = ({ appointments }) => drawView(searchLead(appointments, `by the clocks of ${id}`, block, SEARCH_REACH), lines(appointments, openVisit, Boolean(place().load)));
    followVisits(id, signal, searchQuery(), draw);
  });
}

export function showRequests(signal) {
  function draw({ appointments }) {
    showWaiting({ waiting: appointments.length });
    const summary = appointments.length ? `${count(appointments.length, "request")}, on any day` : "No request is waiting.";
    drawView(h("div.lead", h("h2.title", "Waiting for approval"), h("p.quiet", summary)), lines(appointments, openVisit, true));
  }
  atOwnFacility(signal, [], (id, signal) => followVisits(id, signal, "state=requested", draw));
}

export function showGate(signal) {
  const { load } = place();
  atOwnFacility(signal, [loadSearch], (id, signal, hasOthers) => {
    if (!load) return drawView(h("p.empty", "Scan or type a load's number, and press Enter."));
    const none = h("p.empty", `${id} has no appointment for the load ${load}.`, SEARCH_REACH, hasOthers && " It may have one at another of your firm's facilities, which you can choose above.");
    const draw = ({ appointments }) => drawView(appointments.length ? appointments.toSorted((one, other) => hoursOff(one) - hoursOff(other)).map(card) : none);
    follow(signal, { read: visits(id, searchQuery()), draw, refused: drawRefusal, everyMs: POLLED_MS });
  });
  // The next load may be half typed already.
  if (!loadSearch.contains(document.activeElement)) awaitLoad();
}

const isAtGate = () => !$("work").hidden && $("work").dataset.view === "gate";

/** Whether the field still has the load that was last looked for, with no key pressed there since. */
let isScanOver = true;

const takesTyping = (element) => element.closest("#panel, .question :is(input:not([type=checkbox]), select)");

// At the gate a scan replaces the last one, whatever was clicked or has the keyboard, unless that is a field of its own.
addEventListener("keydown", ({ key, target, ctrlKey, metaKey }) => {
  if (!isAtGate() || ctrlKey || metaKey || takesTyping(target)) return;
  const [isLetter, isInField] = [/^\S$/u.test(key), loadSearch.contains(target)];
  if (isLetter && (isScanOver || !isInField)) awaitLoad();
  else if (isInField && /^(Arrow|Home|End)/.test(key)) isScanOver = false;
});
// A scanner's Enter must search, and not press the last button again. A question keeps the keyboard until a scan begins.
addEventListener("click", ({ target }) => isAtGate() && !target.closest("select, #panel, .question label") && !document.activeElement.matches(".question, .question :is(input, select)") && awaitLoad());
loadSearch.addEventListener("input", () => (isScanOver = false));
loadSearch.addEventListener("submit", () => {
  isScanOver = true;
  // To scan the same load again does not change the address.
  if (isAtGate()) announce(session.height);
});

const card = (visit) => h("div.stack.visit", describeVisit(visit), dateWarning(visit), marks(visit), detailsOf(visit));
