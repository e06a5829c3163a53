// What this peer holds and how it is doing: its joining, its shards, the archive and its votes.

import { $, count, facts, fill, h, number } from "./dom.js";

const PIECES_NEEDED = 50;

/** The most that has been copied of each shard. Between its copying and its serving, the peer gives no figure. */
const copied = [];

export function drawHealth(status, health) {
  if (status.serving) copied.length = 0;
  for (const shard of health.shards) shard.percent = copied[shard.shard] = Math.max(shard.percent, copied[shard.shard] ?? 0);
  drawJoining(status, health);
  drawShards(health);
  drawArchive(status.archive, status.archive_warning);
  drawPeer(status, health);
}

function drawJoining(status, { present, shards }) {
  $("joining").hidden = status.serving || Boolean(status.trouble);
  const percent = shards.reduce((sum, shard) => sum + shard.percent / shards.length, 0);
  const served = shards.filter((shard) => shard.state === "serving").length;
  const words = present
    ? `Step 2 of 2: copying its shards, with proof. ${served} of ${shards.length} are ready.`
    : `Step 1 of 2: verifying the log, now up to block ${number(status.height)}, and telling the federation that it is here.`;
  const bar = h("progress", { max: 100, value: present && percent, "aria-label": "How much has been copied" });
  fill($("joining"), h("h2", "This peer is joining, or catching up"), h("p", words), bar);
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

function drawArchive({ archived_epoch: epoch, weakest_places: places, repairing_vaults: repairing, fragile_vaults: fragile, snapshots, bytes, filling }, warning) {
  const [tone, state] =
    places !== null && places < PIECES_NEEDED ? ["bad", "Too few to rebuild it"]
    : warning ? ["bad", "It needs attention"]
    : places === null ? ["good", "Nothing is old enough yet"]
    : fragile ? ["bad", `One disk's loss would end ${count(fragile, "vault")}`]
    : repairing ? ["wary", `Repairing ${count(repairing, "vault")}`]
    : ["good", `Healthy: any ${PIECES_NEEDED} rebuild it`];
  const pairs = [
    ["Archived", epoch ? `Up to epoch ${number(epoch)}` : "No epoch yet"],
    ["Snapshots", number(snapshots)],
    ["Kept here", `${number(bytes / 1e6, 1)} MB${filling ? ", and fetching more" : ""}`],
  ];
  const figure = places !== null && h("p.figure", h("b", `${places} of 200`), "pieces, at worst");
  fill($("archive"), h("h2", "Archive"), figure, h(`p.pulse.${tone}`, state), warning && h("p", `Warning: ${warning}.`), facts(pairs));
}

function drawPeer(status, { in_pool: isInPool, may_vote: mayVote, caught }) {
  const votes = !isInPool ? "Not drawn for this epoch" : mayVote ? "In this epoch's pool" : "Not until it is sure of its disk";
  const pairs = [
    ["Name", `${status.name}, of ${status.broker}`],
    ["Votes", votes],
    ["Its disk", status.trouble ?? (status.mending ? "Being checked and mended" : "In order")],
    ...(status.room_warning ? [["Room", status.room_warning]] : []),
    ...(status.listener_warning ? [["Listeners", status.listener_warning]] : []),
    ["Double votes", caught ? `${count(caught, "proof")} held against others` : "None seen"],
    ["Federation", h("code", status.federation)],
  ];
  fill($("peer"), h("h2", "This peer"), facts(pairs));
}
