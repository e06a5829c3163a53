// One of the firm's appointments as it stands now, and what may be done with it.

import { openBooking, openMove } from "./booking.js";
import { button, dueAt, facts, field, fill, h, input } from "./dom.js";
import { openEdit } from "./edit.js";
import { get, url } from "./gateway.js";
import { follow, onChange } from "./live.js";
import { palletsBox } from "./pallets.js";
import { heading, openPanel } from "./panel.js";
import { address } from "./place.js";
import { askingBox } from "./question.js";
import { rebooking } from "./rebooking.js";
import { request } from "./request.js";
import { actButton, session } from "./session.js";
import { capital, condition, holdsDoor, isLive, remedy, stateTag } from "./states.js";
import { story } from "./story.js";
import { dayInWords, dayOf, exactClock, length, today, when } from "./time.js";

const SHOWN = ["state", "start", "minutes", "door", "stranded", "doubt", "load", "details", "private", "stop", "load_type", "reason", "lapses_at", "arrived_at", "completed_at", "freed_from", "moved_by_owner"];

export const looksAlike = (one, other) => SHOWN.every((name) => JSON.stringify(one[name]) === JSON.stringify(other[name]));

export function openAppointment(first, how) {
  const box = h("div.stack");
  let [shown, isRefused, drawn] = [null, false, new AbortController()];
  function show(appointment) {
    // A read may be overtaken by news of a later change.
    const isSame = shown && !isRefused && looksAlike(shown, appointment);
    if (appointment.sequence < shown?.sequence) return;
    [shown, isRefused] = [appointment, false];
    if (isSame) return;
    const hadFocus = box.contains(document.activeElement);
    drawn.abort();
    drawn = new AbortController();
    fill(box, describe(appointment, () => shown.version, drawn.signal), story(appointment));
    if (hadFocus) box.parentElement.focus();
  }
  show(first);
  const run = (signal) => {
    signal.addEventListener("abort", () => box.isConnected || drawn.abort());
    onChange(({ appointment }) => appointment?.id === first.id && appointment.sequence > shown.sequence && show(appointment), signal);
    function refused(why) {
      isRefused = true;
      fill(box, h("p", why));
    }
    follow(signal, { read: (signal) => get(url`/v1/appointments/${first.id}`, signal), draw: show, refused });
  };
  openPanel(box, run, how);
}

/** `version` gives the newest at which the appointment was as it is described. `signal` aborts once the description is gone. */
function describe(appointment, version, signal) {
  const { load, facility, door, start, minutes, stranded, id } = appointment;
  const doors = h("a", { href: address({ view: "doors", facility, door, day: dayOf(start) }) }, facility);
  return [
    heading([load ?? "(sealed)", " ", stateTag(appointment)]),
    facts([
      [isLive(appointment) || appointment.state === "arrived" ? "When" : "Was", `${exactClock(start)} for ${length(minutes)}, ${dayInWords(dayOf(start))}, by the facility's clocks`],
      ["Where", [doors, `, door ${door}`]],
      ...detailsIn(appointment),
      ["Id", h("code", id)],
    ]),
    stranded && h("p.note.bad", h("span", `This appointment no longer stands: ${remedy(appointment)}`, rebooking(appointment, signal))),
    appointment.doubt && h("p.note.wary", `Check its time with the facility: ${appointment.doubt}.`),
    condition(appointment) && h("p.note.wary", condition(appointment)),
    !holdsDoor(appointment) && palletsBox(appointment),
    isLive(appointment) && session.mayWrite && actions(appointment, version),
    session.mayWrite && ["booked", "arrived"].includes(appointment.state) && extending(appointment, version),
    !holdsDoor(appointment) && !isLive(appointment) && load && session.mayWrite && h("div.row", button("Rebook…", () => rebook(appointment))),
  ];
}

/** Opens the booking form with all that the appointment carried. The gateway still refuses a second door. */
function rebook({ facility, start, minutes, load, load_type, details, private: own, stop }) {
  const isPast = Date.parse(start) < Date.now();
  const { notes, ...others } = typeof details?.notes === "string" ? details : { notes: "" };
  const fields = (group, all) => Object.entries(all ?? {}).map(([name, value]) => ({ group, name, value, isKept: true }));
  const carried = [...fields("stop", stop && { stop }), ...fields("details", notes === "" ? details : others), ...fields("private", own)];
  openBooking({ facility, day: isPast ? today() : dayOf(start), start: isPast ? undefined : start, minutes, load, load_type, notes, carried });
}

const detailsIn = (appointment) => [
  ...[
    ["Stop", appointment.stop],
    ["Type", appointment.load_type],
    ...Object.entries(appointment.private ?? {}).map(([name, value]) => [`${name} (private)`, typeof value === "string" ? value : JSON.stringify(value)]),
    ["Arrived", appointment.arrived_at && when(appointment.arrived_at)],
    ["Completed", appointment.completed_at && when(appointment.completed_at)],
    ["Was due", appointment.due_at && when(appointment.due_at)],
    ["Door freed", appointment.freed_from && when(appointment.freed_from)],
    ["Last moved by", appointment.moved_by_owner && "the facility's owner"],
    ["Owner's reason", appointment.reason],
  ].filter(([, value]) => value),
  ...Object.entries(appointment.details ?? {}).map(([name, value]) => [h("i", capital(name)), typeof value === "string" ? value : JSON.stringify(value)]),
];

export const detailsOf = (holding) => facts(detailsIn(holding));

function extending({ id, load, start, minutes, state }, version) {
  const send = (fields, asking) => request("POST", url`/v1/appointments/${id}/move`, { start, minutes: Number(fields.minutes.value), replaces: version() ?? 0 }, { doing: `Extending ${load}`, done: `Extended ${load}`, isExtension: true }, asking);
  const fields = () => field("Minutes in all", input("minutes", minutes, { type: "number", min: minutes + 1, max: 1440, required: "" }));
  const offer = (ask) => button("Extend…", () => ask("It keeps its door for longer, if that is free.", { yes: ["Extend it", send], no: "Go back", fields: fields() }));
  return askingBox((ask) => dueAt(state === "booked" && start, h("div.row", offer(ask))));
}

function actions(appointment, version) {
  const { id, load, state } = appointment;
  const path = url`/v1/appointments/${id}`;
  // A confirmation names no version, so only the log can say which load and time it has made permanent.
  const keepHold = () => request("POST", `${path}/confirm`, undefined, { doing: `Confirming ${load}`, done: "Confirmed the hold", readBack: { path, verb: "Confirmed" } });
  // The board gives no version, as for a move.
  const cancel = (_, asking) => request("DELETE", `${path}?replaces=${version() ?? 0}`, undefined, { doing: `Cancelling ${load}`, done: `Cancelled ${load}` }, asking);
  const warning = "Any broker may then take the door. The load keeps its other stops, and any pallets on a trailer.";
  return askingBox((ask) =>
    h(
      "div.row",
      state === "held" && actButton("Confirm the hold", keepHold),
      button("Move…", () => openMove(appointment)),
      button("Edit load…", () => openEdit({ ...appointment, version: version() })),
      button("Cancel appointment…", () => ask(warning, { yes: ["Cancel it", cancel], no: "Keep it", fields: palletsBox(appointment) })),
    ),
  );
}
