// A plan's limits, approval and types: in words, and as fields of the facility's editor.

import { button, checkbox, count, field, h, input, removeRow } from "./dom.js";
import { length } from "./time.js";

export const limitsInWords = ({ limit_per_day: limit, min_notice_minutes: notice, max_days_ahead: days }) =>
  [
    limit != null && `Each broker may have ${count(limit, "appointment")} a day.`,
    notice && `Book at least ${length(notice)} ahead.`,
    days != null && `Book at most ${count(days, "day")} ahead.`,
  ].filter(Boolean);

export const typeFacts = ({ door_types: doors = {}, load_types: loads = {} }) => [
  ...Object.entries(doors).map(([name, some]) => [`Doors of type ${name}`, listed(some)]),
  ...Object.entries(loads).map(([name, { minutes, door_types: types }]) => [`Loads of type ${name}`, `${length(minutes)}, at ${types.length ? `a door of type ${types.join(" or ")}` : "any door"}`]),
];

/** The gateway tells names apart by neither case nor accents. */
const isAmong = (names, name) => names.some((each) => each.localeCompare(name, "en", { sensitivity: "base" }) === 0);

export const typesOf = ({ door_types: types = {} }, door) => Object.keys(types).filter((type) => isAmong(types[type], door));

export function suits(plan, door, loadType) {
  const needed = plan.load_types[loadType].door_types;
  return !needed.length || typesOf(plan, door).some((type) => isAmong(needed, type));
}

const quoted = (name) => (/^"|,/.test(name) ? `"${name.includes(",") ? name.replaceAll('"', '""') : name}"` : name);
const undoubled = (entry) => (entry.includes(",") ? `"${entry.slice(1, -1).replaceAll('""', '"')}"` : entry);

export const listed = (names) => names.map(quoted).join(", ");

/** A quote opens only where a name begins, and closes only where one ends. Any other is an inch mark, or quotes a word. A name with a comma doubles its own quotes. */
const ENTRY = /^(?!(?:"[^",]*"[^",]*)+,)"(?:[^,]|,(?!\s*"))*?"(?=\s*(?:,|$))|^[^,]*/;

/** The names in a field. One that is `known` stays as it is, whatever it has in it. Any other keeps its quotes, which the gateway reads. */
export function namesIn({ value }, known) {
  const [names, longestFirst] = [[], known.toSorted((one, other) => other.length - one.length)];
  for (let rest = value; (rest = rest.replace(/^[\s,]+/, "")); ) {
    const name = longestFirst.find((each) => rest.startsWith(quoted(each)) && /^\s*(,|$)/.test(rest.slice(quoted(each).length)));
    const entry = name ? quoted(name) : rest.match(ENTRY)[0];
    names.push(name ?? undoubled(entry.trim()));
    rest = rest.slice(entry.length);
  }
  return names;
}

/** Rows that each give one type a name. `rest` makes a row's other `fields`, and says what is `entered` in them. */
function typeRows(noun, placeholder, stored, rest) {
  const [box, rows] = [h("div.stack"), new Map()];
  function add([first, value] = []) {
    const [name, { fields, entered }] = [input(null, first, { required: "", placeholder }), rest(value)];
    const row = h("div.pair.closure", field(`Type of ${noun}`, name), fields, button("Remove", remove, "link"));
    function remove() {
      rows.delete(name);
      removeRow(row);
      checkNames();
    }
    rows.set(name, entered);
    box.append(row);
    return name;
  }
  function checkNames() {
    const names = [...rows.keys()];
    names.forEach((name) => name.setCustomValidity(names.find((each) => each.value === name.value) === name ? "" : "Another type has this name."));
  }
  box.addEventListener("input", checkNames);
  Object.entries(stored ?? {}).forEach(add);
  return { fields: [box, button(`Add a type of ${noun}`, () => add().focus(), "link")], entered: () => Object.fromEntries([...rows].map(([name, entered]) => [name.value, entered()])) };
}

function doorType(known, first = []) {
  const doors = input(null, listed(first), { required: "", placeholder: "such as R1-R4" });
  return { fields: field("Its doors", doors), entered: () => namesIn(doors, known) };
}

function loadType(first = { minutes: 60, door_types: [] }) {
  const minutes = input(null, first.minutes, { type: "number", min: 5, max: 1440, step: 5, required: "" });
  const types = input(null, listed(first.door_types), { placeholder: "Any" });
  return { fields: [field("Minutes", minutes), field("At doors of type", types)], entered: () => ({ minutes: Number(minutes.value), door_types: namesIn(types, first.door_types) }) };
}

const LIMITS = { limit_per_day: "Appointments a day for each broker", min_notice_minutes: "Least notice, in minutes", max_days_ahead: "Most days ahead" };

export function ruleFields(plan) {
  const limits = Object.keys(LIMITS).map((name) => input(name, plan[name], { type: "number", min: 0, placeholder: "No limit" }));
  const approval = checkbox("Approve each booking of another firm", { checked: plan.requires_approval && "" });
  const [doors, loads] = [typeRows("door", "such as reefer", plan.door_types, (first) => doorType(plan.doors, first)), typeRows("load", "such as frozen", plan.load_types, loadType)];
  return {
    fields: [h("h3", "Limits"), h("div.pair", limits.map((limit) => field(LIMITS[limit.name], limit))), approval, h("h3", "Types"), doors.fields, loads.fields],
    entered: () => ({
      ...Object.fromEntries(limits.map(({ name, value }) => [name, value ? Number(value) : null])),
      requires_approval: approval.control.checked,
      door_types: doors.entered(),
      load_types: loads.entered(),
    }),
  };
}
