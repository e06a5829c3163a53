// An appointment's states and changes, in a dispatcher's words.

import { h } from "./dom.js";
import { when, withPlainTimes } from "./time.js";

export const capital = (words) => words.replace(/^./, (first) => first.toUpperCase());

/** Whether two loads or facilities may well be one. */
export const isSame = (one, other) => one?.localeCompare(other, "en", { sensitivity: "base", ignorePunctuation: true }) === 0;

/** A request that was declined has the state `evicted`. */
export const isDeclined = ({ state, stranded }) => state === "evicted" && /declined the request$/.test(stranded);

/** The marks that a facility's owner can give. */
export const MARKS = { arrived: "Arrived", completed: "Completed", no_show: "No-show" };

export const holdsDoor = ({ state }) => ["booked", "held", "requested"].includes(state) || state in MARKS;

/** Whether it can be moved and cancelled. A queued claim has no door, and is still in the log. */
export const isLive = (appointment) => (holdsDoor(appointment) && !(appointment.state in MARKS)) || appointment.state === "queued";

/** What has befallen an appointment that its holder did not ask for and must hear of, if anything. */
export function upset({ state, stranded, moved_by_owner: isMoved }) {
  if (stranded) return "stranded";
  if (state === "lapsed" || state === "no_show") return state;
  return isMoved && (state === "booked" || state === "held") ? "moved" : null;
}

/** Green only for an appointment that can be kept as it was asked for. */
export function stateTag(appointment) {
  const { state, stranded } = appointment;
  if (state === "booked" && upset(appointment) === "moved") return h("span.tag.wary", "Moved by the facility");
  if (stranded) return h("span.tag.bad", holdsDoor(appointment) ? "Must be moved" : `${isDeclined(appointment) ? "Declined" : capital(state)}: has no door`);
  const tone = { booked: "good", arrived: "good", completed: "good", held: "wary", requested: "wary", no_show: "bad" }[state] ?? "";
  return h(`span.tag.${tone}`, MARKS[state] ?? capital(state));
}

/** What a hold or a request still needs. */
export function condition({ state, lapses_at: lapse }) {
  const unless = { held: "its holder confirms it", requested: "the facility approves it" }[state];
  return unless && lapse && `It lapses at ${when(lapse)}, by the facility's clocks, unless ${unless}.`;
}

/** Why a stranded appointment cannot be kept, and what to do. What to do about one that has lost its door is for `rebooking` to say. */
export const remedy = (appointment) =>
  `${withPlainTimes(appointment.stranded)}${appointment.state === "evicted" && appointment.reason ? `, saying “${appointment.reason}”` : ""}.${isLive(appointment) ? " Move or cancel it." : ""}`;

/** Whether it has its door only until it lapses. */
export const isProvisional = ({ state }) => state === "held" || state === "requested";

/** An appointment's last change, as a past participle. */
export function changeInWords({ change, state, stranded }) {
  if (change === "booked" && isProvisional({ state })) return state;
  if (change === "moved" && isProvisional({ state })) return `moved as a ${state === "held" ? "hold" : "request"}`;
  if (change === "evicted" && isDeclined({ state, stranded })) return "declined";
  return { restored: "allowed again", arrived: "marked as arrived", completed: "marked as completed", no_show: "marked as a no-show" }[change] ?? change;
}
