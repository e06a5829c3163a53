// Says of an appointment that has lost its door whether its load has another there. This only words advice: it is the gateway that
// refuses a second door.

import { h } from "./dom.js";
import { get, url } from "./gateway.js";
import { onChange } from "./live.js";
import { holdsDoor, isLive, isSame } from "./states.js";
import { ends, when } from "./time.js";

async function look({ id, load, facility }) {
  const { appointments } = await get(url`/v1/appointments?load=${load}&partial=true`);
  return appointments.findLast((each) => each.id !== id && each.facility === facility && holdsDoor(each) && each.state !== "no_show" && ends(each)[1] > Date.now());
}

/** Words that keep up with the load's bookings, until `signal` aborts. */
export function rebooking(lost, signal) {
  if (isLive(lost) || !lost.load) return null;
  const said = h("span");
  let [other, newest] = [null, null];
  async function read() {
    const looking = (newest = look(lost).catch(() => null));
    const found = await looking;
    if (looking !== newest) return;
    other = found;
    said.textContent = other ? ` The load now has door ${other.door} there at ${when(other.start)}${other.state === "booked" ? "" : ` (${other.state})`}.` : other === null ? " Find the load before you book it again." : " Book it again.";
  }
  onChange(({ appointment, isMissed }) => (isMissed || (appointment && (appointment.id === other?.id || isSame(appointment.load, lost.load)))) && read(), signal);
  read();
  return said;
}
