// Books a spreadsheet or a weekly series, or keeps a spreadsheet's stops in step: first a dry run, and then the bookings, with a result for each.

import { openAppointment } from "./appointment.js";
import { columnChoices, erasedBy } from "./columns.js";
import { button, checkbox, count, field, fill, h, number, table } from "./dom.js";
import { explain, get, url, withoutLead, write } from "./gateway.js";
import { announce, drawView } from "./live.js";
import { mappingBox, savedMapping } from "./mapping.js";
import { heading, openPanel } from "./panel.js";
import { drawTools } from "./place.js";
import { askingBox } from "./question.js";
import { clearResult, request } from "./request.js";
import { actButton, session } from "./session.js";
import { capital, isProvisional } from "./states.js";
import { where, withPlainTimes } from "./time.js";
import { inSheetsWords } from "./words.js";

/** How many bookings go in one request. */
const STEP = 500;
const ENCODINGS = { "utf-8": "UTF-8", "windows-1252": "Windows-1252", "utf-16le": "UTF-16" };
/** A file that begins so names its own encoding. */
const BYTE_ORDER_MARKS = { [[0xef, 0xbb]]: "utf-8", [[0xff, 0xfe]]: "utf-16le", [[0xfe, 0xff]]: "utf-16be" };
/** How a workbook begins, whatever its name. The gateway says what to do with the second kind, which is an .xls. */
const WORKBOOK_MARKS = [[0x50, 0x4b, 0x03, 0x04], [0xd0, 0xcf, 0x11, 0xe0]].map(String);
/** The words and the tone of each result, worst first. */
const RESULTS = {
  unknown: ["Not known", "wary"],
  failed: ["Failed", "bad"],
  invalid: ["Invalid", "bad"],
  denied: ["Denied", "bad"],
  taken: ["Taken", "wary"],
  "out of step": ["Needs a dispatcher", "wary"],
  free: ["Free", ""],
  "to be booked": ["To be booked", ""],
  "to be moved": ["To be moved", ""],
  "to be edited": ["To be edited", ""],
  "to be cancelled": ["To be cancelled", "wary"],
  "to be adopted": ["To be linked to its stop", ""],
  held: ["Held", "wary"],
  requested: ["Requested", "wary"],
  booked: ["Booked", "good"],
  moved: ["Moved", "good"],
  edited: ["Edited", "good"],
  cancelled: ["Cancelled", "good"],
  adopted: ["Linked to its stop", "good"],
  already: ["Already booked", "good"],
  none: ["Unchanged", "good"],
};

/** The gateway's result for a hold or a request is that of a firm booking. */
const byState = (row) => (["booked", "already"].includes(row.result) && row.appointment && isProvisional(row.appointment) ? { ...row, result: row.appointment.state } : row);

/** A stop that is or would be in step is told by what changes. */
const byChange = (row) => (row.change && ["free", "booked", "done", "already"].includes(row.result) ? { ...row, result: row.result === "free" ? `to be ${row.change}` : row.change } : row);

/** A row that is not refused may yet need a dispatcher, or give an appointment its stop. */
function byRest(row, isDry) {
  if (row.out_of_step) return { ...row, result: "out of step" };
  return row.result === "none" && row.adopted ? { ...row, result: isDry ? "to be adopted" : "adopted" } : row;
}

/** A sync's second try finds in step what its first has changed. The dry run's `tried` rows say what those changes were. */
function withFirstTry(rows, tried) {
  const planned = new Map(tried.filter((row) => row.result === "free" || row.adopted).map((row) => [row.row, row]));
  const made = (row, { change, differences, adopted, appointment }) => ({ ...row, change, differences, adopted, appointment: row.appointment ?? appointment });
  return rows.map((row) => (row.result === "already" && planned.has(row.row) ? made(row, planned.get(row.row)) : row));
}

/** What is said of a stop that was not refused. */
function ofStop({ load, stop, appointment, differences = [], message }) {
  const changes = differences.map(({ field, from, to }) => h("div.quiet", withPlainTimes(`${field.replace(/^details\./, "").replace(/^private\.(.*)/s, "$1 (private)")}: ${from ?? "none"} → ${to ?? "none"}`)));
  return [h("b", load), `, stop ${stop}`, appointment && ` ${where(appointment)}`, changes, message && h("div", inSheetsWords(message))];
}

function showOther(id) {
  const link = button("Show that appointment", () => get(url`/v1/appointments/${id}`).then(openAppointment, (error) => fill(link, `${explain(error)} Try again`)), "link");
  return link;
}

function results(answers, unit, isDry) {
  const rows = answers.map(byState).map(byChange).map((row) => byRest(row, isDry));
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

/** A batch that cannot be read. `cure` is a control that may mend that. */
class Unread extends Error {
  constructor(message, cure) {
    super(message);
    this.cure = cure;
  }
}

/**
 * A box that tries a batch out, and then offers to book it. The batch is `read` afresh before each, since its file may have been saved
 * again. `unit` is the field that tells its bookings apart, and `ticks` are the columns that were chosen for an earlier file.
 */
function batchRunner(name, read, unit, ticks) {
  const box = h("div.stack.batch");
  const again = button("Check again", () => check());
  const columns = columnChoices(() => check(), ticks);

  let [newest, given] = [null, null];
  const isAsRead = (now) => JSON.stringify(now) === JSON.stringify(given);
  /** The ticked columns add to those of a saved mapping. */
  const chosen = () => Object.fromEntries(Object.entries(columns.chosen()).map(([name, ticked]) => [name, [...(given[name] ?? []), ...ticked]]));

  /** A load gets a second door only with `isSecondWanted`, which holds for this one try and its booking. */
  async function check(isSecondWanted) {
    const turn = (newest = {});
    fill(box, h("p.quiet", "Checking…"));
    try {
      const now = await read();
      if (turn !== newest) return;
      if (!isAsRead(now)) columns.reset();
      given = now;
      const batch = { ...given, ...chosen(), ...(isSecondWanted && { second_door: true }) };
      const tried = await write({ method: "POST", path: "/v1/appointment-batches", body: { ...batch, dry_run: true } });
      if (turn !== newest) return;
      if (columns.show(tried)) check(isSecondWanted);
      else offer(batch, tried);
    } catch (error) {
      if (turn !== newest) return;
      const mapped = unit === "row" && error.status === 422 && Object.keys(savedMapping()).length > 0 && " The file was read by the saved mapping of columns, above. If it has other headings, change or forget that.";
      fill(box, h("p.note.bad", { role: "alert" }, error instanceof Unread ? error.message : [explain(error), mapped]), h("div.row", error.cure ?? again));
    }
  }

  /** A sync removes the field of a column that is left out. No one click does that. */
  function askToErase(erased, go) {
    const words = `These columns are not ticked, so this would erase them: ${erased.map(({ name, rows }) => `${name}, from ${count(rows, "appointment")}`).join("; ")}.`;
    // Where some appointments share a column and others keep it private, the owner is shown no more.
    const kept = erased.filter(({ list, name }) => list === "private" || !erased.some((other) => other.name === name && other.list === "private"));
    const shared = kept.filter(({ list }) => list === "share").map(({ name }) => name);
    function keep() {
      for (const { list, name } of kept) columns.tick(list, name);
      check();
    }
    // A column may only have the name of a field that a dispatcher typed.
    const sharing = `Each facility's owner would see this file's ${shared.join(", ")} for every row, in place of what the appointments have now.`;
    const onKeep = (ask) => (shared.length ? () => ask(sharing, { yes: ["Show that to owners, and check again", keep], no: "Go back", isLocal: true }) : keep);
    return (ask) => [h("p.note.wary", words), button("Keep those columns", onKeep(ask), "primary"), button("Erase them…", () => ask(words, { yes: ["Erase them, and make every change", go], no: "Go back" }))];
  }

  function offer(batch, tried) {
    const { rows } = tried;
    const [free, twins] = [rows.filter((row) => row.result === "free").length, rows.filter((row) => row.message?.includes("`second_door`")).length];
    // To adopt an appointment changes no stop, and yet is a write.
    const writes = free + rows.filter((row) => row.result === "already" && row.adopted).length;
    const [erased, run] = [erasedBy(tried), () => book(batch, tried)];
    const deeds = batch.sync ? [free > 0 && `change ${count(free, "stop")}`, writes > free && `link ${count(writes - free, "appointment")}`] : [`book ${count(free, "appointment")}`];
    const go = erased.length ? askToErase(erased, run) : () => writes > 0 && actButton(capital(deeds.filter(Boolean).join(" and ")), run, { class: "primary writes" });
    const warning = `${count(twins, "booking")} would give a load a second door at its facility. The first stays booked. If a time has changed, show that appointment and move it instead.`;
    const allow = (ask) => twins > 0 && button("Allow second doors…", () => ask(warning, { yes: ["Allow them, and check again", () => check(true)], no: "Go back", isLocal: true }));
    const allowed = batch.second_door && h("p.note.wary", "Second doors are allowed in this run. “Check again” leaves them out.");
    fill(box, h("p", { role: "status" }, "This is a dry run, which has booked nothing."), allowed, askingBox((ask) => h("div.row", go(ask), again, allow(ask))), results(rows, unit, true));
  }

  /** Books `batch` just as it was tried out. */
  async function book(batch, { total, rows: tried }) {
    columns.lock(true);
    fill(box, h("p.quiet", "Checking…"));
    if (!(await read().then(isAsRead, () => false))) {
      columns.lock(false);
      return check();
    }
    const [rows, running] = [[], new AbortController()];
    addEventListener("beforeunload", (event) => event.preventDefault(), { signal: running.signal });
    // A tab that takes over an unconfirmed step has only these words to show.
    const words = { doing: `Booking ${name}`, done: `Some or all of ${name} has been sent. Check it again to see each result, and to book only what is missing.` };
    while (rows.length < total) {
      fill(box, h("p", { role: "status" }, `${number(rows.length)} of ${number(total)} done…`), h("progress", { max: total, value: rows.length }));
      const answer = await request("POST", "/v1/appointment-batches", batch.sync ? batch : { ...batch, offset: rows.length, limit: STEP }, { ...words, isRepeatable: batch.sync });
      if (!answer?.rows) break;
      rows.push(...(batch.sync && answer.wasRetried ? withFirstTry(answer.rows, tried) : answer.rows));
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
  return Object.assign(h("div.stack", columns.box, box), { ticks: columns.remembered });
}

export function openSeries(first, weeks, back) {
  const runner = batchRunner(`the series of ${first.load}`, async () => ({ appointments: [first], weeks }), "week");
  openPanel(h("div.stack", heading(`${first.load}, for ${count(weeks, "week")}`, "At the same time by the facility's clocks"), button("Back to the form", back, "link"), runner), null, { isDone: true });
}

const file = h("input", { type: "file", accept: ".csv,.tsv,.txt,.xlsx,.xls", onchange: readSheet });
const encoding = h("select", { onchange: readSheet }, Object.entries(ENCODINGS).map(([value, words]) => h("option", { value }, words)));
const option = (words) => checkbox(words, { onchange: readSheet });
const sync = option("Keep each row's stop in step: also move and edit it, and cancel a row whose status is Cancelled");
const consents = { give_up_approval: option("Move stops even if that gives up an approval"), rebook: option("Ask again for times that a facility's owner has taken away") };
const consentBox = h("div.stack");
const isTicked = (label) => label.firstChild.checked;
/** It outlasts the view, so one who looks elsewhere during a long run comes back to its results. */
const sheet = h("div.stack");
let [chosen, runner] = [null, null];

const inBase64 = (blob) => new Promise((resolve, reject) => Object.assign(new FileReader(), { onload: ({ target }) => resolve(target.result.split(",").at(-1)), onerror: reject }).readAsDataURL(blob));

async function contents(source) {
  // A browser may refuse to read a file that has been saved since it was chosen.
  const changed = () => Promise.reject(new Unread(`${source.name} has been changed or moved since it was chosen, so nothing more was checked or booked. Choose it again.`, button("Choose it again…", () => file.click())));
  const bytes = new Uint8Array(await source.arrayBuffer().catch(changed));
  if (WORKBOOK_MARKS.includes(String(bytes.subarray(0, 4)))) return { xlsx: await inBase64(new Blob([bytes])) };
  try {
    return { csv: new TextDecoder(BYTE_ORDER_MARKS[bytes.subarray(0, 2)] ?? encoding.value, { fatal: true }).decode(bytes) };
  } catch {
    throw new Unread(`${source.name} cannot be read as text in ${ENCODINGS[encoding.value]}. Save it as “CSV UTF-8”, or choose its encoding.`);
  }
}

function readSheet() {
  // A sync goes on with the same appointments, and so with the same columns. Otherwise another file starts with none.
  const ticks = (isTicked(sync) || !file.files[0]) && runner ? runner.ticks() : {};
  chosen = file.files[0] ?? chosen;
  // The same file may be chosen again once it has been corrected.
  file.value = "";
  fill(consentBox, isTicked(sync) && Object.values(consents));
  if (!chosen) return;
  const given = Object.entries({ sync, ...consents }).filter(([, label]) => isTicked(sync) && isTicked(label));
  const [source, options] = [chosen, { ...savedMapping(), ...Object.fromEntries(given.map(([name]) => [name, true])) }];
  runner = batchRunner(source.name, async () => ({ ...options, ...(await contents(source)) }), "row", ticks);
  fill(sheet, h("h2", source.name), runner);
}

/** It outlasts the view too, with whatever has been typed in it. */
let mapping = null;

export function showSheet() {
  drawTools(h("h2.title", "Book a spreadsheet"));
  if (!session.mayWrite) return drawView(h("p.empty", "You are signed in only to read."));
  const example = h("pre", h("code", "facility,day,start,minutes,load,door,driver\nORD-17,2027-01-04,8:00,90,L123,,Sam"));
  const help = "A CSV or .xlsx file needs the columns facility, start and load, and either minutes or load_type. It may have day, door, latest_start and hold_seconds. Any other column is left out, unless you tick it for the facility's owner to read. Times are by each facility's clocks. To be kept in step, it needs a column stop too.";
  drawView(h("div.lead.stack", h("p.quiet", help), example, h("div.pair", field("Spreadsheet", file), field("Encoding", encoding)), sync, consentBox, (mapping ??= mappingBox(readSheet)), sheet));
}
