// The chosen slot: a form to book it if it is free, and otherwise whose it is and what its holder may do.

import { $, fill, h, text } from "./dom.js";
import { request } from "./request.js";
import { CELLS, clock, hours } from "./sheet.js";
import { story } from "./story.js";

const LENGTHS = ["30 minutes", "1 hour", "1½ hours", "2 hours", "2½ hours", "3 hours", "3½ hours", "4 hours"];

/** What has been typed outlives the slot, so that one who loses a race need only choose another. */
const draft = { load: "", length: 1 };

export function drawSlot(sheet, slot, choose) {
  const panel = $("slot");
  // A change elsewhere in the day must not disturb a form.
  const shown = JSON.stringify(slot);
  if (panel.dataset.shown === shown) return;
  panel.dataset.shown = shown;
  const hadFocus = panel.contains(document.activeElement);
  const day = new Date(sheet.date).toLocaleDateString([], { dateStyle: "full", timeZone: "UTC" });
  const place = h("p.quiet", `${sheet.dock}, ${day}`);
  if (slot.row) {
    const isOwn = slot.row.writer === sheet.broker;
    const title = h("h2.title", `${hours(slot)} is ${isOwn ? "yours" : `held by ${slot.row.writer}`}`);
    fill(panel, h("div", title, place), h("p", text(slot.row.value)), isOwn && actions(sheet, slot, choose));
  } else {
    fill(panel, h("div", h("h2.title", `${clock(slot.start)} is free`), place), bookingForm(sheet, slot));
  }
  panel.append(story(sheet.keys(slot)[0], slot.row));
  // Focus goes to the calendar, where a key that was meant for the form can do no harm.
  if (hadFocus) choose(slot.start);
}

function form(submit, ...children) {
  const onsubmit = (event) => {
    event.preventDefault();
    submit(event.target.elements);
  };
  return h("form", { onsubmit }, children);
}

function bookingForm(sheet, { start }) {
  const lengths = LENGTHS.slice(0, CELLS - start).map((words, at) =>
    h("option", { value: at + 1, selected: at + 1 === draft.length }, words),
  );
  const book = async ({ load, span }) => {
    const slot = { start, length: Number(span.value) };
    const words = { doing: `Booking ${hours(slot)} at ${sheet.dock}`, done: `Booked ${hours(slot)}`, undone: "Not booked" };
    if (await request("/v1/bookings", { any_of: [sheet.keys(slot)], value: load.value }, words)) draft.load = "";
  };
  const oninput = ({ target }) => (draft.load = target.value);
  const onchange = ({ target }) => (draft.length = Number(target.value));
  return form(
    book,
    h("label", "Load", h("input", { name: "load", value: draft.load, required: "", autocomplete: "off", oninput })),
    h("div.row", h("label", "Length", h("select", { name: "span", onchange }, lengths)), h("button.primary", "Book")),
    h("p.quiet", "Every broker can read this, so leave out names and rates."),
  );
}

function actions(sheet, slot, choose) {
  const [keys, { value }, box] = [sheet.keys(slot), slot.row, h("div")];
  const show = (...content) => fill(box, content).querySelector("input, button").focus();
  const buttons = () =>
    h("div.row", h("button", { onclick: move }, "Move…"), h("button", { onclick: cancel }, "Cancel booking…"));
  const keep = () => h("button", { type: "button", onclick: () => show(buttons()) }, "Keep it");

  function cancel() {
    const words = { doing: `Cancelling ${hours(slot)} at ${sheet.dock}`, done: `Cancelled ${hours(slot)}` };
    const release = () => request("/v1/releases", { keys, value }, words);
    show(form(release, h("p", "Any broker may then take it."), h("div.row", keep(), h("button.primary", "Cancel it"))));
  }

  function move() {
    const starts = Array.from({ length: CELLS - slot.length + 1 }, (_, cell) =>
      h("option", { value: cell, selected: cell === slot.start }, clock(cell)),
    );
    const submit = async ({ date, start }) => {
      const to = { start: Number(start.value), length: slot.length };
      const wanted = sheet.on(date.value).keys(to);
      if (wanted[0] === keys[0]) return show(buttons());
      const when = hours(to) + (date.value === sheet.date ? "" : ` on ${date.value}`);
      const words = { doing: `Moving to ${when} at ${sheet.dock}`, done: `Moved to ${when}`, undone: "Not moved" };
      const isMoved = await request("/v1/moves", { from: { keys, value }, any_of: [wanted] }, words);
      if (isMoved && date.value === sheet.date) choose(to.start);
    };
    const day = h("label", "New day", h("input", { name: "date", type: "date", value: sheet.date, required: "" }));
    const time = h("label", "New time", h("select", { name: "start" }, starts));
    const promise = h("p.quiet", "If the new time is taken, you keep this one.");
    show(form(submit, h("div.row", day, time), promise, h("div.row", h("button.primary", "Move it"), keep())));
  }

  return fill(box, buttons());
}
