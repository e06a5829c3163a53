// A facility's doors against time, on one day.

import { detailsOf, openAppointment } from "./appointment.js";
import { chooseSlot, openBooking } from "./booking.js";
import { $, fill, h } from "./dom.js";
import { get, url } from "./gateway.js";
import { drawRefusal, drawView, follow } from "./live.js";
import { closePanel, heading, openPanel } from "./panel.js";
import { address, dayTools, drawTools, go, newButton, place } from "./place.js";
import { typesOf } from "./rules.js";
import { session } from "./session.js";
import { MARKS } from "./states.js";
import { clock, clocks, ends, length, where } from "./time.js";
import { openVisit } from "./visit.js";

/** With more doors than this, the board lies on its side: a row for each door. Forty then fit on a laptop's screen. */
const COLUMNS_MAX = 7;
const STEPS = { ArrowUp: [-1, 0], ArrowDown: [1, 0], ArrowLeft: [0, -1], ArrowRight: [0, 1] };
const SIGNS = { held: "? ", requested: "? ", arrived: "● ", completed: "✓ ", no_show: "✗ " };

const chooser = h("select", { "aria-label": "Facility", onchange: () => go({ facility: chooser.value }) });
/** Tells a rival's open panel of each newer day. */
let onDay = null;

export function showDoors(signal) {
  const { day, facility } = place();
  drawTools(dayTools, chooser, session.mayWrite && newButton("Find a door", () => openBooking({ facility, day })));
  follow(signal, { read: (signal) => get("/v1/facilities", signal), draw: ({ facilities }) => drawChooser(facilities, facility), everyMs: 60_000 });
  if (!facility) return;
  const read = async (signal) => {
    const data = await get(url`/v1/facilities/${facility}/day?day=${day}`, signal);
    return { ...data, past: data.slots.filter((start) => Date.parse(start) < Date.now()) };
  };
  follow(signal, { read, draw, refused: drawRefusal, stream: url`/v1/facilities/${facility}/changes` });
}

function drawChooser(facilities, chosen) {
  if (!chosen && facilities.length) return location.replace(address({ facility: facilities[0].id }));
  if (!chosen) drawView(h("p.empty", "No one has added a facility yet. ", h("a", { href: address({ view: "facilities" }) }, "Facilities")));
  const isChosen = ({ id }) => id.toLowerCase() === chosen.toLowerCase();
  const option = (each) => h("option", { value: each.id, selected: isChosen(each) && "" }, `${each.id}: ${each.name}`);
  fill(chooser, chosen && !facilities.some(isChosen) && h("option", chosen), facilities.map(option));
}

function draw(data) {
  const { facility, slots, closed, holdings, past, day } = data;
  localStorage.setItem("facility", facility.id);
  onDay?.(data);
  if (!slots.length && !holdings.length) return drawView(h("p.empty", `${facility.name} is closed on this day.`));

  // A row lies between two instants at which something starts or ends, so whatever is held has its place.
  const stretches = [...slots.map((start) => ({ start, minutes: facility.slot_minutes })), ...holdings];
  const edges = [...new Set(stretches.flatMap(ends))].sort((one, other) => one - other);
  const doors = [...new Set([...facility.doors, ...holdings.map((each) => each.door)])];
  const [cells, name] = [edges.map(() => []), clocks(slots)];
  const rowsOf = (stretch) => ends(stretch).map((edge) => edges.indexOf(edge));
  const isWide = doors.length > COLUMNS_MAX;
  const [timeAxis, doorAxis] = isWide ? ["grid-column", "grid-row"] : ["grid-row", "grid-column"];
  const area = (stretch, column) => ({ [timeAxis]: rowsOf(stretch).map((row) => row + 2).join(" / "), [doorAxis]: column + 2 });

  /** Places `element`, unless something is there already. */
  function put(element, stretch, door) {
    const [[first, end], column] = [rowsOf(stretch), doors.indexOf(door)];
    if (cells.slice(first, end).some((row) => row[column])) return null;
    cells.slice(first, end).forEach((row) => (row[column] = element));
    Object.entries(area(stretch, column)).forEach((rule) => element.style.setProperty(...rule));
    element.dataset.key = edges.slice(first, end).map((edge) => `${column}@${edge - Date.parse(day)}`).join(" ");
    return element;
  }
  const held = holdings.map((holding) => put(holdingButton(facility, holding), holding, holding.door));
  const shut = new Set(closed.map(({ door, start }) => `${door} ${start}`));
  const open = slots.flatMap((start) =>
    facility.doors.map((door) => {
      const why = shut.has(`${door} ${start}`) ? "closed" : past.includes(start) ? "past" : null;
      const onclick = () => chooseSlot({ facility: facility.id, day, door, start });
      const cell =
        why || !session.mayWrite
          ? h(`div.${why ?? "free"}`, { title: why === "closed" && "Closed" }, why === "closed" && !isWide && "Closed")
          : h("button.free", { onclick, tabindex: -1, "aria-label": `${name(start)}, door ${door}, free` }, isWide ? clock(start) : `Book ${clock(start)}`);
      return put(cell, { start, minutes: facility.slot_minutes }, door);
    }),
  );

  const starts = [...new Map(stretches.map((each) => [rowsOf(each)[0], each.start]))].sort(([one], [other]) => one - other);
  // Side by side, there is room to name only the first start in each hour.
  const hourOf = (start) => start?.slice(0, 13) + start?.slice(19);
  const labels = starts.filter(([, start], at) => !isWide || hourOf(start) !== hourOf(starts[at - 1]?.[1]));
  const board = h(
    `div.board.${isWide ? "across" : ""}`,
    { role: "group", "aria-label": `The doors of ${facility.name}`, style: { "--doors": doors.length, "--times": edges.length - 1, "--slot": facility.slot_minutes }, onkeydown: (event) => step(event, cells, isWide) },
    h("span.corner", { title: facility.time_zone }, facility.time_zone.split("/").at(-1).replaceAll("_", " ")),
    doors.map((door, column) => h(`b.door.${door === place().door ? "sought" : ""}`, { title: `Door ${door}`, style: { [doorAxis]: column + 2 } }, `Door ${door}`, typesOf(facility, door).map((type) => h("span.quiet", ` ${type}`)))),
    labels.map(([row, start], at) => h("time", { style: { [timeAxis]: `${row + 2} / ${(labels[at + 1]?.[0] ?? edges.length - 1) + 2}` } }, name(start))),
    held,
    open,
  );
  // The board is one stop for Tab, and the arrow keys move within it.
  board.addEventListener("focusin", ({ target }) => {
    board.querySelector("[tabindex='0']").tabIndex = -1;
    target.tabIndex = 0;
  });
  cells.flat().find((cell) => cell.matches("button"))?.setAttribute("tabindex", 0);
  const line = (each) => h("li", h("b", each.load ?? each.holder), ` has no door: its claim on door ${each.door} at ${name(each.start)} is queued behind an earlier one.`);
  const isFirst = !$("view").querySelector(".board");
  drawView(board, data.queued.length > 0 && h("ul.plain.lead", data.queued.map(line)));
  const sought = cells.map((row) => row[doors.indexOf(place().door)]).filter(Boolean);
  if (isFirst) (sought.find((cell) => cell.matches(".own")) ?? sought[0])?.scrollIntoView({ block: "center", inline: "center" });
}

function step(event, cells, isWide) {
  const [down, across] = (isWide ? STEPS[event.key]?.toReversed() : STEPS[event.key]) ?? [];
  if (down === undefined || event.altKey) return;
  event.preventDefault();
  let row = cells.findIndex((row) => row.includes(event.target));
  for (let column = cells[row].indexOf(event.target); cells[row] && column >= 0 && column < cells[row].length + 1; row += down, column += across) {
    const cell = cells[row][column];
    if (cell !== event.target && cell?.matches("button")) return cell.focus();
  }
}

function holdingButton(facility, holding) {
  const isOwn = holding.holder === session.broker && holding.id;
  const open = isOwn ? openAppointment : facility.owner === session.broker && holding.id && openVisit;
  const onclick = () => (open ? open({ ...holding, facility: facility.id, sequence: -1 }) : openHolding(facility, holding));
  const state = holding.state !== "booked" && (MARKS[holding.state]?.toLowerCase() ?? holding.state);
  const [title, whose] = [holding.load ?? holding.holder, isOwn ? "Yours" : holding.load ? holding.holder : ""];
  const label = `${clock(holding.start)}, door ${holding.door}, ${[title, whose, state, holding.breaks && "against the rules", holding.stranded && "stranded", holding.disputed && "disputed"].filter(Boolean).join(", ")}`;
  const kind = `button.${isOwn ? "own" : "rival"}.${holding.stranded ? "stranded" : holding.state}`;
  return h(kind, { onclick, tabindex: -1, "aria-label": label, title: label }, h("b", holding.stranded || holding.disputed || holding.breaks ? "⚠ " : SIGNS[holding.state], title), h("span", [whose, state, length(holding.minutes)].filter(Boolean).join(" · ")));
}

/** Another broker's hold on a door. Only the facility's owner can read its load. */
function openHolding(facility, first) {
  const box = h("div.stack");
  const show = (holding) =>
    holding
      ? fill(
          box,
          heading(`Held by ${holding.holder}`, `${where({ ...holding, facility: facility.id })}, for ${length(holding.minutes)}`),
          holding.load ? [h("p", h("b", holding.load)), detailsOf(holding)] : h("p.quiet", "Its load is sealed to its holder and the facility's owner."),
          holding.stranded && h("p.note.bad", `The facility's plan no longer allows this: ${holding.stranded}.`),
          holding.disputed && h("p.note.bad", "Another appointment was booked for some of this time before the upgrade. One of the two must be moved."),
        )
      : fill(box, heading("No longer held", `${first.holder} no longer has this door at this time.`));
  const isSame = (each) => each.holder === first.holder && (first.id ? each.id === first.id : each.door === first.door && each.start === first.start);
  show(first);
  // At midnight the board turns to another day, which says nothing of this holding.
  const opened = place().day;
  openPanel(box, () => (onDay = ({ day, holdings }) => box.isConnected && (day === opened ? show(holdings.find(isSame)) : closePanel())));
}
