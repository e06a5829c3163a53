// One of the firm's appointments as it stands now, and what may be done with it.

import { openMove } from "./booking.js";
import { button, facts, fill, form, h } from "./dom.js";
import { openEdit } from "./edit.js";
import { get, url } from "./gateway.js";
import { follow, onChange } from "./live.js";
import { heading, openPanel } from "./panel.js";
import { address } from "./place.js";
import { request } from "./request.js";
import { actButton, session, writeButton } from "./session.js";
import { capital, condition, isLive, remedy, stateTag } from "./states.js";
import { story } from "./story.js";
import { dayInWords, dayOf, exactClock, length, when } from "./time.js";

const SHOWN = ["state", "start", "minutes", "door", "stranded", "load", "details", "load_type", "reason", "lapses_at", "arrived_at", "completed_at"];

export const looksAlike = (one, other) => SHOWN.every((name) => JSON.stringify(one[name]) === JSON.stringify(other[name]));

export function openAppointment(first, how) {
  const box = h("div.stack");
  let [shown, isRefused] = [null, false];
  function show(appointment) {
    // A read may be overtaken by news of a later change.
    const isSame = shown && !isRefused && looksAlike(shown, appointment);
    if (appointment.sequence < shown?.sequence) return;
    [shown, isRefused] = [appointment, false];
    if (isSame) return;
    const hadFocus = box.contains(document.activeElement);
    fill(box, describe(appointment, () => shown.version), story(appointment));
    if (hadFocus) box.parentElement.focus();
  }
  show(first);
  const run = (signal) => {
    onChange(({ appointment }) => appointment?.id === first.id && appointment.sequence > shown.sequence && show(appointment), signal);
    function refused(why) {
      isRefused = true;
      fill(box, h("p", why));
    }
    follow(signal, { read: (signal) => get(url`/v1/appointments/${first.id}`, signal), draw: show, refused });
  };
  openPanel(box, run, how);
}

/** `version` gives the newest at which the appointment was as it is described. */
function describe(appointment, version) {
  const { load, facility, door, start, minutes, stranded, id } = appointment;
  const doors = h("a", { href: address({ view: "doors", facility, door, day: dayOf(start) }) }, facility);
  return [
    heading([load ?? "(sealed)", " ", stateTag(appointment)]),
    facts([
      [isLive(appointment) ? "When" : "Was", `${exactClock(start)} for ${length(minutes)}, ${dayInWords(dayOf(start))}`],
      ["Where", [doors, `, door ${door}`]],
      ...detailsIn(appointment),
      ["Id", h("code", id)],
    ]),
    stranded && h("p.note.bad", `This appointment no longer stands: ${remedy(appointment)}`),
    condition(appointment) && h("p.note.wary", condition(appointment)),
    isLive(appointment) && session.mayWrite && actions(appointment, version),
  ];
}

const detailsIn = (appointment) => [
  ...[
    ["Type", appointment.load_type],
    ["Arrived", appointment.arrived_at && when(appointment.arrived_at)],
    ["Completed", appointment.completed_at && when(appointment.completed_at)],
    ["Owner's reason", appointment.reason],
  ].filter(([, value]) => value),
  ...Object.entries(appointment.details ?? {}).map(([name, value]) => [h("i", capital(name)), typeof value === "string" ? value : JSON.stringify(value)]),
];

export const detailsOf = (holding) => facts(detailsIn(holding));

function actions(appointment, version) {
  const box = h("div");
  const show = (content) => fill(box, content).querySelector("button").focus();
  const buttons = () =>
    h(
      "div.row",
      appointment.state === "held" && actButton("Confirm the hold", keepHold),
      button("Move…", () => openMove(appointment)),
      button("Edit load…", () => openEdit({ ...appointment, version: version() })),
      button("Cancel appointment…", confirm),
    );
  // A confirmation names no version, so only the log can say which load and time it has made permanent.
  const path = url`/v1/appointments/${appointment.id}`;
  const keepHold = () => request("POST", `${path}/confirm`, undefined, { doing: `Confirming ${appointment.load}`, done: "Confirmed the hold", readBack: { path, verb: "Confirmed" } });
  function confirm() {
    const words = { doing: `Cancelling ${appointment.load}`, done: `Cancelled ${appointment.load}` };
    // The board gives none, as for a move.
    const cancel = () => request("DELETE", url`/v1/appointments/${appointment.id}?replaces=${version() ?? 0}`, undefined, words, keep.form);
    const keep = h("button", { type: "button", onclick: () => show(buttons()) }, "Keep it");
    show(form(cancel, h("p", "Any broker may then take the door."), h("div.row", keep, writeButton("Cancel it"))));
  }
  return fill(box, buttons());
}
