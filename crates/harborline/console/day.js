// The dispatcher's view. The calendar shows only what the log has proved: never what this page hopes is so.

import { cellAfter, chosenButton, drawCalendar } from "./calendar.js";
import { $, fill, h, text } from "./dom.js";
import { explain, repeat } from "./gateway.js";
import { drawNews } from "./news.js";
import { Sheet } from "./sheet.js";
import { drawSlot } from "./slot.js";

const where = $("where").elements;
const DOCKS_KEPT = 12;

let sheet = null;
/** The half hour that the keyboard is on. */
let chosen = 16;

export function showDay(broker, place, signal) {
  const docks = JSON.parse(localStorage.getItem("docks") ?? "[]");
  where.dock.value = place.get("dock") ?? docks[0] ?? "";
  // To set a date that is being typed would start the typing again.
  if (where.date.value !== place.get("day")) where.date.value = place.get("day") ?? "";
  where.date.value ||= today();
  const [dock, date] = [where.dock.value, where.date.value];
  $("to-day").href = `#${place}`;
  if (!dock) {
    sheet = null;
    [$("slot"), $("proved")].forEach((part) => fill(part));
    fill($("calendar"), h("p.quiet", "Name a dock, and its day appears here."));
    return where.dock.focus();
  }
  const recent = [...new Set([dock, ...docks])].slice(0, DOCKS_KEPT);
  localStorage.setItem("docks", JSON.stringify(recent));
  fill($("docks"), recent.map((value) => h("option", { value })));

  // A tab that is looked at again keeps its sheet, so that it can tell what it missed.
  if (sheet?.dock !== dock || sheet.date !== date) {
    sheet = new Sheet(broker, dock, date);
    fill($("slot"));
    $("slot").dataset.shown = "";
    $("calendar").classList.add("unread");
  }
  doubt("Reading…");
  repeat(signal, 1000, () => sheet.follow(signal, changed).catch((error) => signal.aborted || doubt(explain(error))));
}

function doubt(why) {
  $("calendar").ariaBusy = true;
  Object.assign($("proved"), { className: "pulse wary", textContent: why });
}

function changed(writes) {
  const isFirst = !chosenButton();
  $("calendar").ariaBusy = false;
  $("calendar").classList.remove("unread");
  Object.assign($("proved"), { className: "quiet", textContent: "✓ Proved complete" });
  drawNews(sheet, writes);
  draw(writes.map(({ row }) => row.key));
  // The working day comes into view, and the night is a scroll away.
  if (isFirst) $("calendar").scrollTop = ($("calendar").scrollHeight * 11.6) / 48;
}

function draw(fresh = []) {
  drawCalendar(sheet, chosen, fresh, open);
  drawSlot(sheet, sheet.slotAt(chosen), choose);
  const other = (row) => h("li", h("code", row.key.slice(sheet.folder.length)), ` ${text(row.value)}, by ${row.writer}`);
  fill($("others"), sheet.others().map(other)).parentElement.hidden = !sheet.others().length;
}

function choose(cell) {
  chosen = cell;
  if (sheet?.height == null) return;
  draw();
  chosenButton().focus();
}

function open(cell) {
  choose(cell);
  $("slot").querySelector("input, button")?.focus();
}

const isoDate = (date) => date.toISOString().slice(0, 10);

const today = () => isoDate(new Date(Date.now() - new Date().getTimezoneOffset() * 60_000));

function go(days = 0) {
  if (!$("where").checkValidity()) return;
  const day = isoDate(new Date(where.date.valueAsNumber + days * 86_400_000));
  location.hash = new URLSearchParams({ dock: where.dock.value.trim().replace(/^dock\/|\/+$/g, ""), day });
}

$("where").addEventListener("submit", (event) => {
  event.preventDefault();
  go();
});
$("where").addEventListener("change", () => go());
$("earlier").addEventListener("click", () => go(-1));
$("later").addEventListener("click", () => go(1));
$("today").addEventListener("click", () => {
  where.date.value = today();
  go();
});
$("calendar").addEventListener("keydown", (event) => {
  if (!sheet || event.altKey || event.ctrlKey || event.metaKey) return;
  const [cell, days] = [cellAfter(event.key, sheet.slotAt(chosen)), { ArrowLeft: -1, ArrowRight: 1 }[event.key]];
  if (cell !== null) choose(cell);
  else if (days) go(days);
  else return;
  event.preventDefault();
});
$("day").addEventListener("keydown", (event) => event.key === "Escape" && choose(chosen));
