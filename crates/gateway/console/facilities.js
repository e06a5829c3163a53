// Every facility, and the editor for those that the firm owns.

import { arrowKeys, button, edited, facts, field, fill, form, h, removeRow } from "./dom.js";
import { get, url } from "./gateway.js";
import { POLLED_MS, drawView, follow } from "./live.js";
import { heading, leavePanel, openPanel } from "./panel.js";
import { address, drawTools, newButton, place } from "./place.js";
import { objections } from "./question.js";
import { request } from "./request.js";
import { limitsInWords, listed, namesIn, ruleFields, typeFacts } from "./rules.js";
import { session, writeButton } from "./session.js";
import { clock, dayOf, exactClock, length } from "./time.js";

const DAYS = { mon: "Monday", tue: "Tuesday", wed: "Wednesday", thu: "Thursday", fri: "Friday", sat: "Saturday", sun: "Sunday" };

export function showFacilities(signal) {
  drawTools(h("h2.title", "Facilities"), session.mayManage && newButton("Add a facility", () => openEditor()));
  follow(signal, { read: (signal) => get("/v1/facilities", signal), draw, everyMs: 3 * POLLED_MS });
}

function draw({ facilities }) {
  const line = ({ id, name, owner, time_zone: zone }) =>
    h(
      "li",
      h(
        "button.line",
        { "data-key": encodeURIComponent(id), onclick: () => openFacility(id) },
        h("span.what", h("b", `${id}: ${name}`), " ", h("span.quiet", zone)),
        h(`span.tag.${owner === session.broker ? "good" : ""}`, owner === session.broker ? "Yours" : owner),
      ),
    );
  drawView(facilities.length ? arrowKeys(h("ul.lines", facilities.map(line))) : h("p.empty", "No one has added a facility yet."));
}

const hoursInWords = (times = []) => times.map((time, at) => (at % 2 ? "-" : at ? ", " : "") + time).join("");

/** One end of a closure, which is a day or a time. */
const plainTime = (end, name) => (end.length > 10 ? `${dayOf(end)} ${name(end)}` : end);

const DIRECTIONS = { address: "Address", contact: "Contact", instructions: "Instructions for drivers" };

function openFacility(id, how) {
  const box = h("div.stack", h("p.quiet", "Reading…"));
  const closure = ({ start, end, door }) => ["Closed", `${start === end ? start : `${plainTime(start, exactClock)} to ${plainTime(end, exactClock)}`}${door ? `, door ${door}` : ""}`];
  const draw = (facility) =>
    fill(
      box,
      heading(facility.name, `${facility.id}, owned by ${facility.owner}`),
      facts([
        ...Object.entries(DIRECTIONS).filter(([name]) => facility[name]).map(([name, words]) => [words, facility[name]]),
        ["Doors", listed(facility.doors)],
        ["Slots", `${length(facility.slot_minutes)}, by ${facility.time_zone} time`],
        ...Object.entries(DAYS).map(([day, name]) => [name, hoursInWords(facility.hours[day]) || "Closed"]),
        ...facility.closures.map(closure),
        ...typeFacts(facility),
      ]),
      h("p", [...limitsInWords(facility), ...(facility.requires_approval ? ["The owner approves each booking."] : [])].join(" ")),
      h("div.row", facility.owner === session.broker && session.mayManage && [button("Edit…", () => openEditor(facility)), button("Block a door…", () => openBlock(id))], h("a", { href: address({ view: "doors", facility: id }) }, "See its doors")),
    );
  const read = (signal) => get(url`/v1/facilities/${id}`, signal);
  openPanel(box, (signal) => follow(signal, { read, draw, refused: (why) => fill(box, h("p", why)), everyMs: POLLED_MS }), how);
}

function closureRow({ start = "", end = "", door = "" } = {}) {
  // A door may be blocked for only part of a day, which a date field could not hold. Unless that or the zone is edited, it keeps its offset.
  const when = (name, value) => h("input", { name, value: plainTime(value, clock), "data-stored": value, required: "", type: value.length > 10 ? "text" : "date" });
  const remove = h("button.link", { type: "button", onclick: () => removeRow(row) }, "Remove");
  const row = h("div.pair.closure", field("First day closed", when("start", start)), field("Last day closed", when("end", end)), field("Only door", h("input", { name: "door", value: door })), remove);
  return row;
}

function offerToStrand(answer, box, insist) {
  if (answer?.kind === "would_strand") box.say("Stranded appointments keep their doors, and their holders are shown that they must move.", ["Save, and strand them", insist]);
}

/** Closes one door for a while. It sends nothing else of the plan, so it undoes no colleague's edit. */
export function openBlock(id) {
  const door = h("select", { required: "", autofocus: "" });
  const [from, until] = ["00:00", "23:59"].map((time) => h("input", { type: "datetime-local", value: `${place().day}T${time}`, required: "" }));
  async function save(strands) {
    if (!content.reportValidity()) return;
    fill(asked);
    const [body, what] = [{ close: [{ door: door.value, start: from.value, end: until.value }] }, `door ${door.value} at ${id}`];
    const answer = await request("PATCH", url`/v1/facilities/${id}?strand=${strands}`, body, { doing: `Blocking ${what}`, done: `Blocked ${what}` }, content);
    if (answer?.isSaved && content.isConnected) openFacility(id, { keepsResult: true });
    offerToStrand(answer, asked, () => save(true));
  }
  const fields = [field("Door", door), field("From", from), field("Until", until)];
  const content = form(() => save(false), heading("Block a door", `At ${id}, by its clocks. To open it again, edit the facility and remove the closure.`), fields, h("div.row", writeButton("Block it")));
  const asked = objections(content);
  const draw = ({ doors }) => fill(door, ["", ...doors].map((value) => h("option", { value, selected: value === door.value && "" }, value || "Choose a door")));
  openPanel([content, asked], (signal) => follow(signal, { read: (signal) => get(url`/v1/facilities/${id}`, signal), draw }));
}

const isAlike = (one, other) => JSON.stringify(one) === JSON.stringify(other);
const without = (some, others) => some.filter((one) => !others.some((other) => isAlike(one, other)));

/** What turns the plan `before` into the one `after`, as a function that makes the same changes to another plan. */
function changesIn(before, after) {
  const changed = (one, other) => Object.fromEntries(Object.entries(other).filter(([name, value]) => !isAlike(one[name], value)));
  const types = (name, plan) => Object.fromEntries(Object.entries({ ...plan[name], ...changed(before[name], after[name]) }).filter(([type]) => type in after[name] || !(type in before[name])));
  const list = (name, plan) => [...without(plan[name], without(before[name], after[name])), ...without(without(after[name], before[name]), plan[name])];
  return (plan) => ({
    ...plan,
    ...changed(before, after),
    hours: { ...plan.hours, ...changed(before.hours, after.hours) },
    doors: list("doors", plan),
    closures: list("closures", { closures: plan.closures.map(({ start, end, door }) => ({ start, end, ...(door && { door }) })) }),
    door_types: types("door_types", plan),
    load_types: types("load_types", plan),
  });
}

/** `edit` makes the changes that an earlier form could not save. */
function openEditor(old, edit) {
  const weekdays = Object.fromEntries(Object.keys(DAYS).slice(0, 5).map((day) => [day, ["06:00", "18:00"]]));
  const plan = edit?.(old) ?? old ?? { name: "", time_zone: Intl.DateTimeFormat().resolvedOptions().timeZone, slot_minutes: 30, doors: [], hours: weekdays, closures: [] };
  const input = (name, value, more) => h("input", { name, value, autocomplete: "off", required: "", ...more });
  const closures = h("div.stack", plan.closures.map(closureRow));
  const rules = ruleFields(plan);
  const addClosure = () => closures.appendChild(closureRow()).querySelector("input").focus();

  const shifted = h("p.note.wary", { role: "alert" });
  function warnOfZone({ target }) {
    const words = `Appointments that are booked keep their instants, so by another zone's clocks they show other times than were agreed by ${old?.time_zone} time. Other firms' appointments are then stranded.`;
    shifted.textContent = old && target.value.trim() !== old.time_zone ? words : "";
  }

  /** All that the form shows, since a `PUT` keeps some of what it leaves out. */
  function entered(fields) {
    const isSameZone = fields.zone.value.trim() === old?.time_zone;
    const closure = (row) => Object.fromEntries([...row.querySelectorAll("input")].filter(({ value }) => value).map((each) => [each.name, (isSameZone && each.value === each.defaultValue && each.dataset.stored) || each.value]));
    return {
      name: fields.title.value,
      time_zone: fields.zone.value,
      slot_minutes: Number(fields.slot.value),
      doors: namesIn(fields.doors, plan.doors),
      hours: Object.fromEntries(Object.keys(DAYS).map((day) => [day, [fields[day].value]])),
      closures: [...closures.children].map(closure),
      // A field cannot show the line breaks that its text may have.
      ...Object.fromEntries(Object.keys(DIRECTIONS).map((name) => [name, fields[name].value === fields[name].defaultValue.replace(/[\r\n]/g, "") ? (plan[name] ?? "") : fields[name].value.trim()])),
      ...rules.entered(),
    };
  }

  /** Opens the plan as a colleague has left it, with what was changed here laid over it. */
  async function carryOver(body) {
    const now = await get(url`/v1/facilities/${old.id}`).catch(() => null);
    if (!now || now.version === old.version || !content.isConnected) return;
    const reopen = () => openEditor(now, (plan) => changesIn(first, body)(edit?.(plan) ?? plan));
    asked.say("A colleague has saved this plan since you opened it. Your changes can be laid over theirs, for you to check and save.", ["Carry my changes over", reopen]);
  }

  async function save(fields, strands = false) {
    if (!content.reportValidity()) return;
    const [id, body] = [old?.id ?? fields.code.value, entered(fields)];
    fill(asked);
    const answer = await request("PUT", url`/v1/facilities/${id}?strand=${strands}&replaces=${old?.version ?? "none"}`, body, { doing: `Saving ${id}`, done: `Saved ${id}` }, content);
    if (answer?.isSaved && content.isConnected) openFacility(answer.id, { keepsResult: true });
    if (answer?.message?.includes(" has no door ")) asked.say("A type of door or a closure still names a door that is not among the doors. Remove it there too.");
    offerToStrand(answer, asked, () => save(fields, true));
    if (old && answer?.isSaved === false) carryOver(body);
  }

  const content = form(
    save,
    heading(old ? `Edit ${old.id}` : "Add a facility"),
    !old && field("Id", input("code", "", { placeholder: "such as ORD-17", autofocus: "" })),
    field("Name", input("title", plan.name, { autofocus: old && "" })),
    field("Doors, with commas between", input("doors", listed(plan.doors), { placeholder: "such as 1-12, R1, R2" })),
    h("div.pair", field("Time zone", input("zone", plan.time_zone, { list: "zones", oninput: warnOfZone })), field("Slot, in minutes", input("slot", plan.slot_minutes, { type: "number", min: 5, max: 1440, step: 5 }))),
    shifted,
    h("datalist", { id: "zones" }, Intl.supportedValuesOf("timeZone").map((value) => h("option", { value }))),
    h("h3", "Opening hours"),
    h("div.hours", Object.entries(DAYS).map(([day, name]) => field(name, input(day, hoursInWords(plan.hours[day]), { required: null, placeholder: "Closed" })))),
    closures,
    h("button.link", { type: "button", onclick: addClosure }, "Add a closure"),
    h("h3", "For drivers, and shown to every broker"),
    Object.entries(DIRECTIONS).map(([name, words]) => field(words, input(name, plan[name] ?? "", { required: null }))),
    rules.fields,
    h("div.row", writeButton("Save"), button("Discard", () => (old ? openFacility(old.id) : leavePanel()))),
  );
  // Those who were named are stranded by the plan as it was sent, and another may strand others.
  const [asked, first] = [objections(content), entered(content.elements)];
  openPanel([content, asked], null, { isDone: Boolean(edit) });
  if (!edit) return;
  edited(content);
  warnOfZone({ target: content.elements.zone });
}
