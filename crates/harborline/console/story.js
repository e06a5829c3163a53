// A slot's proof and its history, in a dispatcher's words. The peer has checked each thing that this says.

import { fill, h, moment, number, text } from "./dom.js";
import { about, explain, get, send } from "./gateway.js";
import { QUORUM, seatDots } from "./seats.js";

/** Long enough that a held arrow key asks for nothing. */
const DWELL_MS = 200;

export function story(key, row) {
  const [proved, past] = [h("div", checking()), h("div", checking())];
  if (row) setTimeout(() => proved.isConnected && load(proved, () => proof(row)), DWELL_MS);
  // The peer rebuilds a whole block for each line of a history, so it is asked only when someone wants one.
  const ontoggle = ({ target }) => target.open && load(past, () => history(key));
  return h(
    "div.story",
    row && [h("h3", "Why you can rely on it"), proved],
    h("details", { ontoggle }, h("summary", `History of ${key.slice(-4, -2)}:${key.slice(-2)}`), past),
  );
}

const checking = () => h("p.quiet", "Checking…");

async function load(box, content) {
  const again = h("button.link", { onclick: () => load(fill(box, checking()), content) }, "Try again");
  fill(box, await content().catch((error) => h("p", explain(error), " ", again)));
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
    block.seats.length > 0 && receipt(row),
  );
  return [h("ol.steps", signed, standing), fingerprint];
}

/** A link cannot carry the token, so the page fetches the file and hands it over. */
function receipt(row) {
  const said = h("span.quiet", " Anyone who has the federation's genesis file can check it, with no network.");
  const save = async () => {
    const file = await (await send(`${about("receipts", row.key)}?height=${row.written_at}`)).blob();
    const href = URL.createObjectURL(file);
    h("a", { href, download: `${row.key.replaceAll("/", "_")}.receipt` }).click();
    setTimeout(() => URL.revokeObjectURL(href), 60_000);
  };
  const onclick = () => save().catch((error) => fill(said, ` ${explain(error)}`));
  return h("p", h("button.link", { onclick }, "Save the receipt."), said);
}

async function history(key) {
  const writes = [];
  let page = { next: 0 };
  while (page.next !== null) {
    page = await get(`${about("history", key)}?after=${page.next}`);
    writes.push(...page.writes);
  }
  const line = ({ writer, value, time, height }, at) => {
    const before = writes[at - 1]?.value != null && writes[at - 1].writer;
    const deed =
      value === null ? (before && before !== writer ? `removed ${before}'s booking` : "freed it")
      : before && before !== writer ? `took it from ${before} for “${text(value)}”`
      : `booked it for “${text(value)}”`;
    return h("li", h("div", h("b", writer), ` ${deed}`), h("div.quiet", `${moment(time)}, block ${number(height)}`));
  };
  const lines = [...writes.map(line).reverse(), ...(page.imported ? [h("li", "It was booked when the federation was founded.")] : [])];
  const whole = lines.length ? "Nothing is left out" : "No one has ever booked it";
  const promise = page.complete ? `${whole}: that is proved up to block ${number(page.height)}.` : "There were earlier changes too.";
  return [lines.length > 0 && h("ul.plain", lines), h("p.quiet", promise)];
}
