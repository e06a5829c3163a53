// A slot's proof and its history, in a dispatcher's words. The peer has checked each thing that this says.

import { count, fill, h, moment, number, text } from "./dom.js";
import { about, explain, get } from "./gateway.js";
import { QUORUM, seatDots } from "./seats.js";

/** Long enough that a held arrow key asks for nothing. */
const DWELL_MS = 200;

export function story(key, row) {
  const part = (heading, load) => {
    const [title, box] = [h("h3", heading), h("div.story")];
    const show = async () => {
      const content = await load().catch((error) => h("p", explain(error), " ", h("button.link", { onclick: show }, "Try again")));
      fill(box, title, content);
    };
    setTimeout(() => box.isConnected && show(), DWELL_MS);
    return fill(box, title, h("p.quiet", "Checking…"));
  };
  const parts = new DocumentFragment();
  return fill(parts, row && part("Why you can rely on it", () => proof(row)));
}

async function proof(row) {
  const [block, now] = await Promise.all([
    get(`/v1/blocks/${row.written_at}`),
    get(`${about("keys", row.key)}?min_height=${row.written_at}`),
  ]);
  const step = (lead, words, ...more) => h("li", h("p", h("b", lead), " ", words), more);
  const signed = block.seats.length
    ? [
        step("Written.", `${row.writer} signed for it, and it went into block ${number(block.height)} of the shared log on ${moment(block.time)}.`),
        step("Certified.", `${block.signed_seats} of the ${block.seats.length} seats drawn from all the brokers signed that block. It takes ${QUORUM}, and then the block cannot be erased or changed.`, seatDots(block)),
      ]
    : step("Founded with it.", "It is among the rows that the federation started from.");
  const standing =
    now.written_at === row.written_at &&
    step("Still standing.", `No one had changed it by block ${number(now.height)}. Your own peer checked the proof of that, and took no one's word.`);
  const fingerprint = h(
    "details",
    h("summary", "For an auditor"),
    h("p", "Key ", h("code", row.key)),
    h("p", `The log's fingerprint at block ${number(block.height)}, which is the same on every honest peer: `, h("code", block.root)),
  );
  return [h("ol.steps", signed, standing), fingerprint];
}
