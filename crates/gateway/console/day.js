// The firm's appointments at every facility: those of some days, those that a search finds, or those that cannot be kept.

import { openAppointment } from "./appointment.js";
import { openBooking } from "./booking.js";
import { arrowKeys, button, checkbox, count, h, number, saveFile } from "./dom.js";
import { explain, get, read as readFile, url } from "./gateway.js";
import { drawRefusal, drawView, follow } from "./live.js";
import { notify } from "./notices.js";
import { palletsInWords, palletsOf } from "./pallets.js";
import { address, dayTools, drawTools, go, loadSearch, newButton, place } from "./place.js";
import { session } from "./session.js";
import { MARKS, isSame, stateTag, upset } from "./states.js";
import { addDays, dayInWords, dayOf, exactClock, length } from "./time.js";
import { openTrip } from "./trip.js";

const LINES_MAX = 2000;
const PAGE_LINES = 500;
const STATES = { booked: "Booked", held: "Held", requested: "Requested", ...MARKS, evicted: "Evicted", cancelled: "Cancelled", lapsed: "Lapsed" };

const unreadNote = (unread) => unread && h("p.note.bad", { role: "alert" }, `This list is not complete, since ${unread.join(", ")} cannot be read.`);

/** A filter of the list, which the address keeps under `name`. */
function filter(name, words, choices) {
  const chosen = place()[name] ?? "";
  const option = ([value, words]) => h("option", { value, selected: value === chosen && "" }, words);
  const onchange = ({ target }) => go({ load: place().load, [name]: target.value });
  return h("select", { "aria-label": words, "data-key": name, onchange }, choices.map(option));
}

function filters(appointments) {
  const facilities = [...new Set([place().at, ...appointments.map((each) => each.facility)])].filter(Boolean).toSorted(compare);
  return [
    filter("at", "Only this site", [["", "Every facility"], ...facilities.map((each) => [each, each])]),
    filter("state", "Only this state", [["", "Any state"], ...Object.entries(STATES)]),
    !place().load && filter("days", "How many days", [["", "One day"], ["7", "Seven days"], ["31", "31 days"]]),
  ];
}

/** The last of the address's days, if it has several. */
function lastDay() {
  const { day, days } = place();
  return ["7", "31"].includes(days) && addDays(day, days - 1);
}

/** Saves the lateness and detention of each visit on the address's days, at every facility. */
async function saveVisits() {
  const [from, to] = [place().day, lastDay() || place().day];
  try {
    saveFile(await (await readFile(url`/v1/visits.csv?from=${from}&to=${to}`)).blob(), `visits ${from} to ${to}.csv`);
  } catch (error) {
    notify("bad", `The visits could not be saved. ${explain(error)}`);
  }
}

/** Asks for any part of the address's load or of its fields, or else for its days, with its filters. */
function ownQuery() {
  const { day, load, cancelled, at, state, after } = place();
  const last = lastDay();
  const which = load ? { q: load, cancelled: true } : { ...(last ? { from: day, to: last } : { day }), cancelled };
  const query = { ...which, facility: at, state: state in STATES && state, limit: (load || last || at) && PAGE_LINES, after, partial: true };
  return new URLSearchParams(Object.entries(query).filter(([, value]) => value));
}

export function showDay(signal) {
  const { day, facility, load, days } = place();
  drawTools(dayTools, loadSearch, session.mayWrite && newButton("Find a door", () => openBooking({ facility, day })));
  const more = session.mayWrite && [button("Book a trip…", () => openTrip({ facility, day }), "link"), h("a", { href: address({ view: "sheet" }) }, "Book a spreadsheet")];
  async function read(signal) {
    const { indexed, ...found } = await get(`/v1/appointments?${ownQuery()}`, signal);
    return { ...found, pallets: load && (await palletsOf(load, found.appointments.filter((each) => isSame(each.load, load)), signal)) };
  }
  function draw({ appointments, unread, pallets, next }) {
    const space = pallets && palletsInWords(pallets).flat().filter(Boolean);
    const { at, state, after } = place();
    const only = [at && `at ${at}`, state in STATES && `in the state “${STATES[state]}”`].filter(Boolean).join(" and ");
    const showAll = only && h("a", { href: address({ load, at: null, state: null }) }, "Clear the filters");
    const none = load ? `No appointment ${only && `${only} `}has that in its load or its details.` : `No appointments ${only}`.trim();
    const clocks = `${only && `${only}, `}by each facility's own clocks${after ? ", after those of earlier pages" : ""}${next ? ", and more after these" : ""}`;
    const lead = searchLead(appointments, clocks, [filters(appointments), showAll, more, !load && button("Save each visit", saveVisits, "link")], null, none, lastDay());
    const later = (next || after) && h("p.empty.links", after && h("a", { href: address({ load }) }, "Back to the first"), next && h("a", { href: address({ load, after: next }) }, "Later appointments"));
    drawView(unreadNote(unread), lead, lines(appointments, openAppointment, Boolean(load || days)), later, space?.length > 0 && h("div.lead.stack", space));
  }
  follow(signal, { read, draw, refused: drawRefusal });
}

export function showStranded(signal) {
  drawTools(h("h2.title", "Appointments that cannot be kept, or have changed unasked"));
  const draw = ({ appointments, unread }) => drawView(unreadNote(unread), appointments.length ? lines(appointments, openAppointment, true) : h("p.empty", "There are none."));
  follow(signal, { read: (signal) => get("/v1/stranded-appointments?partial=true&unasked=true", signal), draw, everyMs: 60_000 });
}

/** Asks for the address's load on any day and in any state, or else for all that are at a door on its day. */
export function searchQuery() {
  const { day, load, cancelled } = place();
  return new URLSearchParams(load ? { load, cancelled: true } : { day, overnight: true, ...(cancelled && { cancelled: true }) });
}

/** Says what `searchQuery` found. `reach` tells where a search for a load does not look. */
export function searchLead(appointments, clocks, more, reach, none, last) {
  const { day, load, cancelled } = place();
  none ??= load ? "No appointment has that load. Give the whole of its number." : "No appointments";
  const summary = appointments.length ? `${count(appointments.length, "appointment")}, ${clocks}` : none;
  const onchange = ({ target }) => go({ cancelled: target.checked && "true" });
  const other = load ? h("a", { href: address({}) }, "Back to the day") : checkbox("Show cancelled", { "data-key": "cancelled", checked: cancelled && "", onchange });
  return h("div.lead.spread", h("div", h("h2.title", load ? `Load ${load}` : [day, last].filter(Boolean).map(dayInWords).join(" to ")), h("p.quiet", summary, load && reach)), h("div.links", other, more));
}

/** Door 2 comes before door 10. */
const { compare } = new Intl.Collator("en", { numeric: true });
const inOrder = (one, other) => Date.parse(one.start) - Date.parse(other.start) || compare(one.facility, other.facility) || compare(one.door, other.door);

export function lines(appointments, open, hasDays) {
  const line = (each) =>
    h(
      "li",
      h(
        "button.line",
        { "data-key": each.id, onclick: () => open(each) },
        h("span.when", h("b", exactClock(each.start)), " ", h("span.quiet", hasDays || dayOf(each.start) !== place().day ? dayOf(each.start) : length(each.minutes))),
        " ",
        h("span.what", h("b", each.load ?? "(sealed)"), " ", h("span.quiet", `${each.holder ?? each.facility}, door ${each.door}`)),
        (upset(each) || each.state !== "booked") && stateTag(each),
      ),
    );
  const rest = appointments.length - LINES_MAX;
  return [arrowKeys(h("ul.lines", appointments.toSorted(inOrder).slice(0, LINES_MAX).map(line))), rest > 0 && h("p.empty", `${number(rest)} more are not shown. Find one by its load.`)];
}
