// What the brokers have to decide: the switch to the next protocol version, and resolutions.

import { $, facts, fill, h, number } from "./dom.js";
import { get } from "./gateway.js";
import { atZone } from "./time.js";

/** A peer outside the pool asks a member each time. */
const ASK_GAP_MS = 5000;

let askedAt = 0;

export async function showGovernance(status, signal) {
  if (Date.now() - askedAt < ASK_GAP_MS) return;
  askedAt = Date.now();
  const governance = await get("/v1/governance", AbortSignal.any([signal, AbortSignal.timeout(ASK_GAP_MS)])).catch(() => null);
  drawUpgrade(status, governance);
  redraw("resolutions", h("h2", "Resolutions"), governance ? resolutions(governance) : unknown());
}

/** A card that would look the same is left alone, so that a command in it stays selected. */
function redraw(id, ...content) {
  const drawn = fill($(id).cloneNode(), content);
  if (!drawn.isEqualNode($(id))) $(id).replaceWith(drawn);
}

const unknown = () => h("p.quiet", "This peer cannot tell just now.");

function drawUpgrade({ protocol, newest_protocol: newest, ready_for_protocol: ready }, governance) {
  const versions = facts([["The log runs", protocol], ["This program runs up to", newest], ["This peer is ready for", ready ?? "–"]]);
  const upgrade = governance?.upgrade;
  const news = !governance ? unknown() : upgrade ? [h("p", upgrade.outlook), readiness(upgrade.readiness)] : h("p.quiet", "No upgrade is under way.");
  redraw("upgrade", h("h2", "Protocol version"), versions, news);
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

/** No peer has the root key, so the console shows the command that approves. */
function resolutions({ resolutions: open, has_more: hasMore }) {
  const one = (each) => [
    h("h3", `Resolution ${each.number}, by ${each.proposer}`),
    h("ul", each.changes.map((change) => h("li", change))),
    h("progress", { max: each.needed_stake, value: each.approved_stake, "aria-label": `Approvals of resolution ${each.number}` }),
    h("p", `Stake ${number(each.approved_stake)} approves, of ${number(each.needed_stake)} needed. It is open until ${atZone(each.expires)}.`),
    h("p.quiet", each.approved_by_us ? "Your firm has approved it." : ["To approve it: ", h("code", `harborline resolution approve ${each.number} --root FILE`)]),
  ];
  if (hasMore) return [open.map(one), h("p.quiet", h("code", "harborline resolution list"), " shows the older ones.")];
  return open.length ? open.map(one) : h("p.quiet", "None is open.");
}
