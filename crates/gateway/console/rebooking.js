// Says of an appointment that has lost its door whether its load has another there. This only words advice: it is the gateway that
// refuses a second door.

import { h } from "./dom.js";
import { get, url } from "./gateway.js";
import { onChange } from "./live.js";
import { holdsDoor, isLive, isSame } from "./states.js";
import { ends, when } from "./time.js";

/** The load's other door at that facility or for that stop, or else at any facility. */
async function look({ id, load, facility, stop }) {
  const { appointments } = await get(url`/v1/appointments?load=${load}&partial=true`);
  const others = appointments.filter((each) => each.id !== id && holdsDoor(each) && each.state !== "no_show" && ends(each)[1] > Date.now());
  return others.findLast((each) => each.facility === facility || (stop && each.stop === stop)) ?? others.findLast((each) => !(stop && each.stop));
}

function advice(lost, other) {
  if (!other) return other === null ? " Find the load before you book it again." : " Book it again.";
  const isThere = other.facility === lost.facility;
  const door = `door ${other.door} ${isThere ? "there" : `at ${other.facility}`} at ${when(other.start)}${other.state === "booked" ? "" : ` (${other.state})`}`;
  return isThere || lost.stop && other.stop ? ` The load now has ${door}.` : ` The load has ${door}. If that is another of its stops, this one still needs a door.`;
}

/** Words that keep up with the load's bookings, until `signal` aborts. */
export function rebooking(lost, signal) {
  if (isLive(lost) || holdsDoor(lost) || !lost.load) return null;
  const said = h("span");
  let [other, newest] = [null, null];
  async function read() {
    const looking = (newest = look(lost).catch(() => null));
    const found = await looking;
    if (looking !== newest) return;
    other = found;
    said.textContent = advice(lost, other);
  }
  onChange(({ appointment, isMissed }) => (isMissed || (appointment && (appointment.id === other?.id || isSame(appointment.load, lost.load)))) && read(), signal);
  read();
  return said;
}
