// An appointment's history and proof, in a dispatcher's words. The peer has checked each thing that this says.

import { fill, h, number, saveFile } from "./dom.js";
import { explain, get, read, url } from "./gateway.js";
import { QUORUM, seatDots } from "./seats.js";
import { capital, changeInWords } from "./states.js";
import { atZone, length, where, withPlainTimes } from "./time.js";

const RULINGS = ["evicted", "approved", "arrived", "completed", "no_show", "unmarked"];

/** The verb for a move that changed only the length. */
const resizing = (now, before) => before?.start === now.start && before.door === now.door && before.minutes !== now.minutes && (now.minutes > before.minutes ? "Extended" : "Shortened");

function moveInWords(now, before) {
  const lengths = before && before.minutes !== now.minutes && ` from ${length(before.minutes)} to ${length(now.minutes)}`;
  return resizing(now, before) ? lengths : ` to ${where(now)}${lengths ? `, and${lengths}` : ""}`;
}

/** Each of an appointment's fields as text, by the name that the page gives it. */
function fieldsOf({ stop, load_type: type, details, private: own }) {
  const all = [["Stop", stop], ["Type", type], ...Object.entries(details ?? {}), ...Object.entries(own ?? {}).map(([name, value]) => [`${name} (private)`, value])];
  return new Map(all.filter(([, value]) => value !== undefined).map(([name, value]) => [name, typeof value === "string" ? value : JSON.stringify(value)]));
}

function editInWords(now, before = now) {
  const [old, fields] = [before, now].map(fieldsOf);
  const changed = [...new Set([...old.keys(), ...fields.keys()])].filter((name) => old.get(name) !== fields.get(name));
  const load = `${now.load}${before.load === now.load ? "" : `, which was ${before.load ?? "(sealed)"}`}`;
  return [load, ...changed.map((name) => `${name}: ${old.get(name) ?? "none"} → ${fields.get(name) ?? "none"}`)].join("; ");
}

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
    const { change, stranded, reason, moved_by_owner: isOwners } = appointment;
    const before = revisions[at - 1]?.appointment;
    const lapsed = `: it was not ${before?.state === "requested" ? "approved" : "confirmed"} in time`;
    const how = { booked: ` for ${where(appointment)}`, moved: `${moveInWords(appointment, before)}${isOwners ? " by the facility's owner" : ""}`, edited: `: ${editInWords(appointment, before)}`, confirmed: "", cancelled: "", lapsed }[change] ?? " by the facility's owner";
    const deed = [h("b", (change === "moved" && resizing(appointment, before)) || capital(changeInWords(appointment))), how, stranded && !["evicted", "lapsed"].includes(change) && `: ${withPlainTimes(stranded)}`, reason && (RULINGS.includes(change) || (change === "moved" && isOwners)) && `: “${reason}”`];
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
