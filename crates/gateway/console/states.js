// An appointment's states and changes, in a dispatcher's words.

import { h } from "./dom.js";
import { withPlainTimes } from "./time.js";

export const capital = (words) => words.replace(/^./, (first) => first.toUpperCase());

export const holdsDoor = ({ state }) => ["booked", "held", "requested"].includes(state);

/** Whether it can be moved and cancelled. A queued claim has no door, and is still in the log. */
export const isLive = (appointment) => holdsDoor(appointment) || appointment.state === "queued";

/** Green only for an appointment that can be kept as it is. */
export function stateTag(appointment) {
  const { state, stranded } = appointment;
  if (stranded) return h("span.tag.bad", holdsDoor(appointment) ? "Must be moved" : `${capital(state)}: has no door`);
  return h(`span.tag.${state === "booked" ? "good" : holdsDoor(appointment) ? "wary" : ""}`, capital(state));
}

/** Why a stranded appointment cannot be kept, and what to do. */
export const remedy = (appointment) => `${withPlainTimes(appointment.stranded)}. ${isLive(appointment) ? "Move or cancel it" : "Book it again"}.`;

/** What follows "was". */
export const changeInWords = (kind) => (kind === "restored" ? "allowed again" : kind);
