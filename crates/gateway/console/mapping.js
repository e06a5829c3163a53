// How a firm's own export is laid out. It is the file that `appointment import --save-mapping` makes, and the browser keeps it.

import { button, field, fill, form, h, input, saveFile } from "./dom.js";
import { askingBox } from "./question.js";
import { guardWork, session } from "./session.js";

const FIELDS = { load: "Load", stop: "Stop", facility: "Facility", day: "Day", start: "Start", end: "End", minutes: "Minutes", door: "Door", status: "Status" };
const ORDERS = { "": "Not stated", mdy: "Month, day, year", dmy: "Day, month, year", ymd: "Year, month, day" };
const LISTS = { share: "Columns that the facility's owner may read, one on each line", private: "Columns that are kept for our firm alone, one on each line" };
const KEYS = ["columns", "date_order", "share", "private", "ignore", "sheet"];

const slot = () => `mapping ${session.broker}`;
const isSaid = (value) => value && Object.keys(value).length > 0;
/** Only what a mapping may have, so that no file can ask for anything else. */
const tidy = (mapping) => Object.fromEntries(KEYS.map((key) => [key, mapping[key]]).filter(([, value]) => isSaid(value)));

/** The fields of a batch that the saved mapping gives. */
export const savedMapping = () => tidy(JSON.parse(localStorage.getItem(slot())) ?? {});

/** A box in which the mapping is edited. It calls `onchange` once another has been saved. */
export function mappingBox(onchange) {
  const [summary, box] = [h("summary"), h("div.stack")];
  let isEdited = false;
  box.addEventListener("input", ({ target }) => (isEdited ||= target.matches("form:not(.question) *")));
  guardWork(() => isEdited);
  const title = () => fill(summary, isSaid(savedMapping()) ? "Mapping of columns: a saved one is in use" : "Mapping of columns: none");
  function save(mapping) {
    localStorage.setItem(slot(), JSON.stringify(tidy(mapping)));
    title();
    draw();
    onchange();
  }
  async function open({ target }) {
    try {
      const mapping = JSON.parse(await target.files[0].text());
      const isSound = Object.keys(mapping).every((key) => KEYS.includes(key)) && Object.keys(LISTS).every((key) => Array.isArray(mapping[key] ?? []));
      if (!isSound) throw new TypeError();
      save(mapping);
    } catch {
      box.append(h("p.note.bad", { role: "alert" }, "That file is not a saved mapping."));
    }
  }
  function draw() {
    const saved = savedMapping();
    const lines = ({ value }) => value.split("\n").map((line) => line.trim()).filter(Boolean);
    function submit(fields) {
      const named = Object.keys(FIELDS).map((name) => [name, fields[name].value.trim()]);
      const columns = Object.fromEntries(Object.entries({ ...saved.columns, ...Object.fromEntries(named) }).filter(([, heading]) => heading));
      save({ ...saved, columns, date_order: fields.date_order.value, sheet: fields.sheet.value.trim(), share: lines(fields.share), private: lines(fields.private) });
    }
    const order = h("select", { name: "date_order" }, Object.entries(ORDERS).map(([value, words]) => h("option", { value, selected: value === (saved.date_order ?? "") }, words)));
    const download = () => saveFile(new Blob([JSON.stringify(saved, null, 2)]), "mapping.json");
    const fields = [
      h("p.quiet", "Give the heading of each column that your export has under another name."),
      h("div.pair", Object.entries(FIELDS).map(([name, words]) => field(words, input(name, saved.columns?.[name], { placeholder: name })))),
      h("div.pair", field("Order of dates", order), field("Sheet of a workbook", input("sheet", saved.sheet))),
      Object.entries(LISTS).map(([name, words]) => field(words, h("textarea", { name, rows: 3 }, (saved[name] ?? []).join("\n")))),
      h("div.row", h("button", "Save this mapping"), button("Download it", download)),
    ];
    const forget = (ask) => h("div.row", button("Forget it…", () => ask("This browser then has no mapping. Download it first to keep a copy.", { yes: ["Forget it", () => save({})], no: "Keep it", isLocal: true })));
    isEdited = false;
    fill(box, form(submit, fields), isSaid(saved) && askingBox(forget), field("Or open a mapping's file", h("input", { type: "file", accept: ".json", onchange: open })));
  }
  title();
  addEventListener("storage", title);
  return h("details", { ontoggle: ({ target }) => isEdited || (target.open ? draw() : fill(box)) }, summary, box);
}
