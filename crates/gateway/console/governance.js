// What the brokers have to decide: the switch to the next protocol version, and resolutions.

import { $, facts, fill, h, number } from "./dom.js";
import { get } from "./gateway.js";

/** A peer outside the pool asks a member each time. */
const ASK_GAP_MS = 5000;

let askedAt = 0;

export async function showGovernance(status, signal) {
  if (Date.now() - askedAt < ASK_GAP_MS) return;
  askedAt = Date.now();
  const governance = await get("/v1/governance", AbortSignal.any([signal, AbortSignal.timeout(ASK_GAP_MS)])).catch(() => null);
  drawUpgrade(status, governance);
}

const unknown = () => h("p.quiet", "This peer cannot tell just now.");

function drawUpgrade({ protocol, newest_protocol: newest, ready_for_protocol: ready }, governance) {
  const versions = facts([["The log runs", protocol], ["This program runs up to", newest], ["This peer is ready for", ready ?? "–"]]);
  const upgrade = governance?.upgrade;
  const news = !governance ? unknown() : upgrade ? [h("p", upgrade.outlook), readiness(upgrade.readiness)] : h("p.quiet", "No upgrade is under way.");
  fill($("upgrade"), h("h2", "Protocol version"), versions, news);
}

function readiness(count) {
  if (!count) return h("p.quiet", h("code", "harborline peers --all"), " shows who is ready.");
  const more = count.not_ready_count - count.not_ready.length;
  return [
    h("progress", { max: 100, value: count.ready_percent, "aria-label": "How much of the stake is ready" }),
    h("p", `${count.ready_percent}% of the present stake is ready, as of block ${number(count.counted_at)}.`),
    count.not_ready_count > 0 && h("p", `Not ready: ${count.not_ready.join(", ")}${more ? ` and ${number(more)} more` : ""}.`),
  ];
}
