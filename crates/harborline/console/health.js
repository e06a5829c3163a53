// What this peer holds and how it is doing: its joining, its shards, the archive and its votes.

import { $, count, fill, h, number } from "./dom.js";

export function drawHealth(status, health) {
  drawJoining(status, health);
  drawShards(health);
  drawPeer(status, health);
}

const facts = (pairs) => h("dl", pairs.map(([name, value]) => [h("dt", name), h("dd", value)]));

function drawJoining(status, { present, shards }) {
  $("joining").hidden = status.serving || Boolean(status.trouble);
  const percent = shards.reduce((sum, shard) => sum + shard.percent / shards.length, 0);
  const served = shards.filter((shard) => shard.state === "serving").length;
  const words = present
    ? `Step 2 of 2: copying its shards, with proof. ${served} of ${shards.length} are ready.`
    : `Step 1 of 2: verifying the log, now up to block ${number(status.height)}, and telling the federation that it is here.`;
  const bar = h("progress", { max: 100, value: present && percent, "aria-label": "How much has been copied" });
  fill($("joining"), h("h2", "This peer is joining"), h("p", words), bar);
}

function drawShards({ shards, shards_in_all: all }) {
  const states = Map.groupBy(shards, (shard) => shard.state.replace("_", " "));
  const tile = ({ shard, state, percent }) =>
    h(`i.${state}`, { title: `Shard ${shard}: ${state.replace("_", " ")}`, style: { "--done": `${percent}%` } });
  const summary = [...states].map(([state, some]) => `${some.length} ${state}`).join(", ") || "None yet";
  fill(
    $("shards"),
    h("h2", "Shards"),
    h("p.figure", h("b", `${states.get("serving")?.length ?? 0} of ${shards.length}`), "served here"),
    h("div.shards", { role: "img", "aria-label": summary }, shards.map(tile)),
    h("p.quiet", `${summary}. The federation has ${count(all, "shard")}.`),
  );
}

function drawPeer(status, { in_pool: isInPool, may_vote: mayVote, caught }) {
  const votes = !isInPool ? "Not drawn for this epoch" : mayVote ? "In this epoch's pool" : "Not until it is sure of its disk";
  const pairs = [
    ["Name", `${status.name}, of ${status.broker}`],
    ["Votes", votes],
    ["Its disk", status.trouble ?? (status.mending ? "Being checked and mended" : "In order")],
    ["Double votes", caught ? `${count(caught, "proof")} held against others` : "None seen"],
    ["Federation", h("code", status.federation)],
  ];
  fill($("peer"), h("h2", "This peer"), facts(pairs));
}
