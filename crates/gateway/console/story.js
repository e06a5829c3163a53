// An appointment's history and proof, in a dispatcher's words. The peer has checked each thing that this says.

import { fill, h, number, saveFile } from "./dom.js";
import { explain, get, read, url } from "./gateway.js";
import { QUORUM, seatDots } from "./seats.js";
import { capital, changeInWords } from "./states.js";
import { atZone, where, withPlainTimes } from "./time.js";

const RULINGS = ["evicted", "approved", "arrived", "completed", "no_show", "unmarked"];

/** A history may need old blocks, so the peer is asked only when someone wants one. */
export function story({ id }) {
  const box = h("div.stack");
  async function load() {
    fill(box, h("p.quiet", "Checking…"));
    const again = h("button.link", { onclick: load }, "Try again");
    fill(box, await tell(id).catch((error) => h("p", explain(error), " ", again)));
  }
  return h("details.story", { ontoggle: ({ target }) => target.open && load() }, h("summary", "History and receipt"), box);
}

async function tell(id) {
  const { revisions, height } = await get(url`/v1/appointments/${id}/history`);
  if (!revisions.length) return h("p.quiet", "It has not changed since the federation was founded.");
  const { time_zone: zone } = await get(url`/v1/facilities/${revisions.at(-1).appointment.facility}`).catch(() => ({}));
  // The seats that signed a block from before a recovery are not on record.
  const signing = ({ height }) => get(`/v1/blocks/${height}`).catch((error) => (error.status === 404 ? null : Promise.reject(error)));
  // No transaction makes a lapse, so no one signed that.
  const block = revisions.at(-1).appointment.change !== "lapsed" && (await signing(revisions.at(-1)));
  const line = ({ appointment, time, height, by }, at) => {
    const { change, stranded, reason, load } = appointment;
    const before = revisions[at - 1]?.appointment;
    const lapsed = `: it was not ${before?.state === "requested" ? "approved" : "confirmed"} in time`;
    const how = { booked: ` for ${where(appointment)}`, moved: ` to ${where(appointment)}${appointment.moved_by_owner ? " by the facility's owner" : ""}`, edited: `: ${load}${before && before.load !== load ? `, which was ${before.load ?? "(sealed)"}` : ""}`, confirmed: "", cancelled: "", lapsed }[change] ?? " by the facility's owner";
    const deed = [h("b", capital(changeInWords(appointment))), how, stranded && !["evicted", "lapsed"].includes(change) && `: ${withPlainTimes(stranded)}`, reason && RULINGS.includes(change) && `: “${reason}”`];
    return h("li", h("div", deed), h("div.quiet", `${atZone(time, zone)}, block ${number(height)}`, by && `, by ${by.token ? `${by.token} at ` : ""}${by.peer}`));
  };
  return [
    h("ul.plain", revisions.map(line).reverse()),
    h("p.quiet", zone && "Times are by the facility's clocks. ", `Nothing is left out: that is proved up to block ${number(height)}.`),
    block && h("p", `${block.signed_seats} of the ${block.seats.length} seats drawn from all the brokers signed the last change. It takes ${QUORUM}, and then it cannot be erased.`),
    block && seatDots(block),
    receipt(id),
  ];
}

function receipt(id) {
  const said = h("span.quiet", " Anyone who has the federation's genesis file can check it. It does not show the load.");
  const save = async () => saveFile(await (await read(url`/v1/appointments/${id}/receipt`)).blob(), `${id}.receipt`);
  const onclick = () => save().catch((error) => fill(said, ` ${explain(error)}`));
  return h("p", h("button.link", { onclick }, "Save the receipt."), said);
}
