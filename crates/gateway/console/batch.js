// Books a spreadsheet or a weekly series, or keeps a spreadsheet's stops in step: first a dry run, and then the bookings, with a result for each.

import { openAppointment } from "./appointment.js";
import { columnChoices } from "./columns.js";
import { button, checkbox, count, field, fill, h, number, table } from "./dom.js";
import { explain, get, url, withoutLead, write } from "./gateway.js";
import { announce, drawView } from "./live.js";
import { mappingBox, savedMapping } from "./mapping.js";
import { heading, openPanel } from "./panel.js";
import { drawTools } from "./place.js";
import { askingBox } from "./question.js";
import { clearResult, request } from "./request.js";
import { actButton, session } from "./session.js";
import { isProvisional } from "./states.js";
import { where, withPlainTimes } from "./time.js";
import { inSheetsWords } from "./words.js";

/** How many bookings go in one request. */
const STEP = 500;
const ENCODINGS = { "utf-8": "UTF-8", "windows-1252": "Windows-1252", "utf-16le": "UTF-16" };
/** A file that begins so names its own encoding. */
const BYTE_ORDER_MARKS = { [[0xef, 0xbb]]: "utf-8", [[0xff, 0xfe]]: "utf-16le", [[0xfe, 0xff]]: "utf-16be" };
/** The words and the tone of each result, worst first. */
const RESULTS = {
  unknown: ["Not known", "wary"],
  failed: ["Failed", "bad"],
  invalid: ["Invalid", "bad"],
  denied: ["Denied", "bad"],
  taken: ["Taken", "wary"],
  free: ["Free", ""],
  "to be booked": ["To be booked", ""],
  "to be moved": ["To be moved", ""],
  "to be edited": ["To be edited", ""],
  "to be cancelled": ["To be cancelled", "wary"],
  held: ["Held", "wary"],
  requested: ["Requested", "wary"],
  booked: ["Booked", "good"],
  moved: ["Moved", "good"],
  edited: ["Edited", "good"],
  cancelled: ["Cancelled", "good"],
  already: ["Already booked", "good"],
  none: ["Unchanged", "good"],
};

/** The gateway's result for a hold or a request is that of a firm booking. */
const byState = (row) => (["booked", "already"].includes(row.result) && row.appointment && isProvisional(row.appointment) ? { ...row, result: row.appointment.state } : row);

/** A stop that is or would be in step is told by what changes. */
const byChange = (row) => (row.change && ["free", "booked", "done", "already"].includes(row.result) ? { ...row, result: row.result === "free" ? `to be ${row.change}` : row.change } : row);

/** What is said of a stop that was not refused. */
function ofStop({ load, stop, appointment, differences = [], message }) {
  const changes = differences.map(({ field, from, to }) => h("div.quiet", withPlainTimes(`${field.replace(/^details\./, "").replace(/^private\.(.*)/s, "$1 (private)")}: ${from ?? "none"} → ${to ?? "none"}`)));
  return [h("b", load), `, stop ${stop}`, appointment && ` ${where(appointment)}`, changes, message && h("div", inSheetsWords(message))];
}

function showOther(id) {
  const link = button("Show that appointment", () => get(url`/v1/appointments/${id}`).then(openAppointment, (error) => fill(link, `${explain(error)} Try again`)), "link");
  return link;
}

function results(answers, unit) {
  const rows = answers.map(byState).map(byChange);
  const groups = Object.keys(RESULTS).map((result) => rows.filter((row) => row.result === result).sort((one, other) => one[unit] - other[unit]));
  const tag = (result, lead) => h(`span.tag.${RESULTS[result][1]}`, lead, RESULTS[result][0]);
  // The message of an invalid row may show how to write a time.
  const what = ({ result, load, message, appointment, other }) =>
    message ? [h("b", load), ` ${withoutLead(inSheetsWords(result === "invalid" && !other ? message : withPlainTimes(message)))} `, other && showOther(other)] : [h("b", appointment.load), ` ${where(appointment)}`, appointment.state !== "booked" && ` (${appointment.state})`, appointment.stranded && " (must be moved)"];
  return [
    h("div.row.totals", groups.map((group) => group.length > 0 && tag(group[0].result, `${number(group.length)} `))),
    table([unit === "row" ? "Row" : "Week", "Result", ""], groups.flat().map((row) => [row[unit], tag(row.result), row.change ? ofStop(row) : what(row)])),
  ];
}

/** A box that tries the `given` batch out, and then offers to book it. `unit` is the field that tells its bookings apart. */
function batchRunner(name, given, unit) {
  const box = h("div.stack.batch");
  const again = button("Check again", () => check());
  const columns = columnChoices(() => check());

  let newest = null;
  /** The ticked columns add to those of a saved mapping. */
  const chosen = () => Object.fromEntries(Object.entries(columns.chosen()).map(([name, ticked]) => [name, [...(given[name] ?? []), ...ticked]]));

  /** A load gets a second door only with `isSecondWanted`, which holds for this one try and its booking. */
  async function check(isSecondWanted) {
    const batch = (newest = { ...given, ...chosen(), ...(isSecondWanted && { second_door: true }) });
    fill(box, h("p.quiet", "Checking…"));
    try {
      const tried = await write({ method: "POST", path: "/v1/appointment-batches", body: { ...batch, dry_run: true } });
      if (batch === newest) offer(batch, tried);
    } catch (error) {
      if (batch === newest) fill(box, h("p.note.bad", { role: "alert" }, explain(error)), h("div.row", again));
    }
  }

  function offer(batch, tried) {
    const { rows, total } = tried;
    const [free, twins] = [rows.filter((row) => row.result === "free").length, rows.filter((row) => row.message?.includes("`second_door`")).length];
    // To adopt an appointment changes no stop, and yet is a write.
    const writes = free + rows.filter((row) => row.result === "already" && row.adopted).length;
    const go = writes > 0 && actButton(batch.sync ? `Change ${count(writes, "stop")}` : `Book ${count(free, "appointment")}`, () => book(batch, total), { class: "primary writes" });
    const warning = `${count(twins, "booking")} would give a load a second door at its facility. The first stays booked. If a time has changed, show that appointment and move it instead.`;
    const allow = (ask) => twins > 0 && button("Allow second doors…", () => ask(warning, { yes: ["Allow them, and check again", () => check(true)], no: "Go back", isLocal: true }));
    const allowed = batch.second_door && h("p.note.wary", "Second doors are allowed in this run. “Check again” leaves them out.");
    columns.show(tried);
    fill(box, h("p", { role: "status" }, "This is a dry run, which has booked nothing."), allowed, askingBox((ask) => h("div.row", go, again, allow(ask))), results(rows, unit));
  }

  /** Books `batch` just as it was tried out. */
  async function book(batch, total) {
    columns.lock(true);
    const [rows, running] = [[], new AbortController()];
    addEventListener("beforeunload", (event) => event.preventDefault(), { signal: running.signal });
    // A tab that takes over an unconfirmed step has only these words to show.
    const words = { doing: `Booking ${name}`, done: `Some or all of ${name} has been sent. Check it again to see each result, and to book only what is missing.` };
    while (rows.length < total) {
      fill(box, h("p", { role: "status" }, `${number(rows.length)} of ${number(total)} done…`), h("progress", { max: total, value: rows.length }));
      const answer = await request("POST", "/v1/appointment-batches", batch.sync ? batch : { ...batch, offset: rows.length, limit: STEP }, { ...words, isRepeatable: batch.sync });
      if (!answer?.rows) break;
      rows.push(...answer.rows);
      clearResult();
    }
    running.abort();
    columns.lock(false);
    announce(session.height);
    // A facility that is made between two steps may change their order.
    const done = new Set(rows.map(({ row, week }) => `${row} ${week}`)).size;
    const outcome = done < total ? `Stopped after ${number(done)} of ${number(total)}. Some of the rest may be booked.` : "Finished.";
    fill(box, h("p", { role: "status" }, h("b", outcome), " Running it again books only what is missing."), h("div.row", again), results(rows, unit));
  }

  check();
  return h("div.stack", columns.box, box);
}

export function openSeries(first, weeks, back) {
  const runner = batchRunner(`the series of ${first.load}`, { appointments: [first], weeks }, "week");
  openPanel(h("div.stack", heading(`${first.load}, for ${count(weeks, "week")}`, "At the same time by the facility's clocks"), button("Back to the form", back, "link"), runner), null, { isDone: true });
}

const file = h("input", { type: "file", accept: ".csv,.tsv,.txt,.xlsx", onchange: readSheet });
const encoding = h("select", { onchange: readSheet }, Object.entries(ENCODINGS).map(([value, words]) => h("option", { value }, words)));
const option = (words) => checkbox(words, { onchange: readSheet });
const sync = option("Keep each row's stop in step: also move and edit it, and cancel a row whose status is Cancelled");
const consents = { give_up_approval: option("Move stops even if that gives up an approval"), rebook: option("Ask again for times that a facility's owner has taken away") };
const consentBox = h("div.stack");
const isTicked = (label) => label.firstChild.checked;
/** It outlasts the view, so one who looks elsewhere during a long run comes back to its results. */
const sheet = h("div.stack");
let chosen = null;

const inBase64 = (blob) => new Promise((resolve, reject) => Object.assign(new FileReader(), { onload: ({ target }) => resolve(target.result.split(",").at(-1)), onerror: reject }).readAsDataURL(blob));

async function contents() {
  if (/\.xlsx$/i.test(chosen.name)) return { xlsx: await inBase64(chosen) };
  const bytes = new Uint8Array(await chosen.arrayBuffer());
  return { csv: new TextDecoder(BYTE_ORDER_MARKS[bytes.subarray(0, 2)] ?? encoding.value, { fatal: true }).decode(bytes) };
}

async function readSheet() {
  chosen = file.files[0] ?? chosen;
  // The same file may be chosen again once it has been corrected.
  file.value = "";
  fill(consentBox, isTicked(sync) && Object.values(consents));
  if (!chosen) return;
  const given = Object.entries({ sync, ...consents }).filter(([, label]) => isTicked(sync) && isTicked(label));
  try {
    fill(sheet, h("h2", chosen.name), batchRunner(chosen.name, { ...savedMapping(), ...(await contents()), ...Object.fromEntries(given.map(([name]) => [name, true])) }, "row"));
  } catch {
    fill(sheet, h("p.note.bad", { role: "alert" }, `${chosen.name} cannot be read as text in ${ENCODINGS[encoding.value]}. Save it as “CSV UTF-8”, or choose its encoding.`));
  }
}

export function showSheet() {
  drawTools(h("h2.title", "Book a spreadsheet"));
  if (!session.mayWrite) return drawView(h("p.empty", "You are signed in only to read."));
  const example = h("pre", h("code", "facility,day,start,minutes,load,door,driver\nORD-17,2027-01-04,8:00,90,L123,,Sam"));
  const help = "A CSV or .xlsx file needs the columns facility, start and load, and either minutes or load_type. It may have day, door, latest_start and hold_seconds. Any other column is left out, unless you tick it for the facility's owner to read. Times are by each facility's clocks. To be kept in step, it needs a column stop too.";
  drawView(h("div.lead.stack", h("p.quiet", help), example, h("div.pair", field("Spreadsheet", file), field("Encoding", encoding)), sync, consentBox, mappingBox(readSheet), sheet));
}
