// The operator's view. The peer keeps nothing for it: the page reads the blocks, and remembers them itself.

import { SPAN_MS, chart } from "./chart.js";
import { $, count, fill, h, number } from "./dom.js";
import { get } from "./gateway.js";
import { showGovernance } from "./governance.js";
import { drawHealth } from "./health.js";
import { QUORUM, seatDots } from "./seats.js";

/** How many blocks it reads each second, newest first, until it has two minutes of them. */
const READS_MAX = 40;
const RATE_OVER_MS = 4000;
const MEMBERS_MAX = 12;

const blocks = new Map();
/** For each block that was the newest when the page looked: its time, and how long it took to be certified here. */
const latencies = new Map();

export async function showOperator(status, signal) {
  // A peer that is not healthy says so with its status code, and still gives its figures.
  const health = await get("/v1/health", AbortSignal.any([signal, AbortSignal.timeout(5000)])).catch((error) => error.body?.shards && error.body);
  if (!health) return;
  drawHealth(status, health);
  showGovernance(status, signal);
  const now = Date.now();
  // A peer that is catching up hears of every block late, which says nothing of the federation.
  if (status.serving) latencies.set(health.block_time, health.certified_after_ms);
  // Nor should it spend its time fetching old blocks for a chart.
  await readBlocks(status.height, status.serving ? READS_MAX : 1, now, signal);
  for (const time of latencies.keys()) if (time < now - SPAN_MS) latencies.delete(time);

  const known = [...blocks.values()].sort((one, other) => one.height - other.height);
  const rates = known.flatMap(rate);
  const waits = [...latencies.values()].sort((one, other) => one - other);
  const heights = known.map((block) => [block.time, block.height]);
  draw("height", "Height", number(status.height), `epoch ${status.epoch}, round ${status.round}`, heights, now, { floats: true });
  draw("rate", "Rate", status.stuck ? "0" : number(rates.at(-1)?.[1] ?? 0, 1), "transactions a second", rates, now);
  const median = waits.length ? `${number(waits[waits.length >> 1])} ms` : "–";
  draw("latency", "Latency", median, "proposed to certified, median", [...latencies], now);
  drawSeats(blocks.get(status.height), status.name);
}

async function readBlocks(newest, most, now, signal) {
  const isOld = (block) => block.time < now - SPAN_MS;
  for (let height = newest, reads = 0; height > 0 && reads < most; height -= 1) {
    if (!blocks.has(height)) {
      // A peer that joined late has to ask others for an old block, and they may be slow or not have it.
      const block = await get(`/v1/blocks/${height}`, AbortSignal.any([signal, AbortSignal.timeout(2000)])).catch(() => null);
      if (!block) break;
      blocks.set(height, block);
      reads += 1;
    }
    if (isOld(blocks.get(height))) break;
  }
  for (const block of blocks.values()) if (isOld(block) && block.height !== newest) blocks.delete(block.height);
}

/** The point for the few seconds up to `block`, if the blocks before it are known. */
function rate(block) {
  let [first, transactions] = [block, 0];
  while (block.time - first.time < RATE_OVER_MS && blocks.has(first.height - 1)) {
    transactions += first.transactions;
    first = blocks.get(first.height - 1);
  }
  return block.time > first.time ? [[block.time, (1000 * transactions) / (block.time - first.time)]] : [];
}

function draw(id, title, figure, unit, ...line) {
  fill($(id), h("h2", title), h("p.figure", h("b", figure), unit), chart(title, ...line));
}

function drawSeats(block, ownName) {
  if (!block) return;
  // No one waits for a slow seat, so one block says little of a peer. Its share of many shows whether it is there.
  const tally = new Map(block.seats.map((name) => [name, { name, drawn: 0, signed: 0 }]));
  for (const { seats, signed } of blocks.values()) {
    for (const [name, did] of new Map(seats.map((name, seat) => [name, signed[seat]]))) {
      const member = tally.get(name);
      if (member) Object.assign(member, { drawn: member.drawn + 1, signed: member.signed + did });
    }
  }
  const share = ({ signed, drawn }) => signed / drawn;
  const shown = [...tally.values()].sort((one, other) => share(one) - share(other)).slice(0, MEMBERS_MAX);
  shown.sort((one, other) => one.name.localeCompare(other.name, "en", { numeric: true }));
  const line = (member) =>
    h(
      "li",
      h(member.name === ownName ? "b" : "span", `${block.signed[block.seats.indexOf(member.name)] ? "●" : "○"} ${member.name}`),
      h("span.quiet", `${number(100 * share(member))}%`),
    );
  const which = tally.size > MEMBERS_MAX ? `The ${MEMBERS_MAX} of ${tally.size} peers that signed least` : "How often each peer signed";
  const usual = h("p.quiet", "Around 70% is healthy. A peer near 0% is down or far away.");
  fill(
    $("seats"),
    h("h2", `Seats in round ${block.round}`),
    h("p.figure", h("b", `${block.signed_seats} of ${block.seats.length}`), `signed block ${number(block.height)}. It takes ${QUORUM}, and no one waits for the rest.`),
    h("div.committee", h("div", seatDots(block), usual), h("div", h("p.quiet", `${which}, in ${count(blocks.size, "block")}`), h("ul.members", shown.map(line)))),
  );
}
