// The firm's appointments at every facility: those of one day, those of one load, or those that cannot be kept.

import { openAppointment } from "./appointment.js";
import { openBooking } from "./booking.js";
import { arrowKeys, button, checkbox, count, h, number } from "./dom.js";
import { get } from "./gateway.js";
import { drawRefusal, drawView, follow } from "./live.js";
import { palletsInWords, palletsOf } from "./pallets.js";
import { address, dayTools, drawTools, go, loadSearch, newButton, place } from "./place.js";
import { session } from "./session.js";
import { stateTag } from "./states.js";
import { dayInWords, dayOf, exactClock, length } from "./time.js";
import { openTrip } from "./trip.js";

const LINES_MAX = 2000;

const unreadNote = (unread) => unread && h("p.note.bad", { role: "alert" }, `This list is not complete, since ${unread.join(", ")} cannot be read.`);

export function showDay(signal) {
  const { day, facility, load } = place();
  drawTools(dayTools, loadSearch, session.mayWrite && newButton("Find a door", () => openBooking({ facility, day })));
  const more = session.mayWrite && [button("Book a trip…", () => openTrip({ facility, day }), "link"), h("a", { href: address({ view: "sheet" }) }, "Book a spreadsheet")];
  async function read(signal) {
    const found = await get(`/v1/appointments?${searchQuery()}&partial=true`, signal);
    return { ...found, pallets: load && (await palletsOf(load, found.appointments, signal)) };
  }
  function draw({ appointments, unread, pallets }) {
    const space = pallets && palletsInWords(pallets).flat().filter(Boolean);
    drawView(unreadNote(unread), searchLead(appointments, "by each facility's own clocks", more), lines(appointments, openAppointment, Boolean(load)), space?.length > 0 && h("div.lead.stack", space));
  }
  follow(signal, { read, draw, refused: drawRefusal });
}

export function showStranded(signal) {
  drawTools(h("h2.title", "Appointments that cannot be kept"));
  const draw = ({ appointments, unread }) => drawView(unreadNote(unread), appointments.length ? lines(appointments, openAppointment, true) : h("p.empty", "There are none."));
  follow(signal, { read: (signal) => get("/v1/stranded-appointments?partial=true", signal), draw, everyMs: 60_000 });
}

/** Asks for the address's load on any day and in any state, or else for its day. */
export function searchQuery() {
  const { day, load, cancelled } = place();
  return new URLSearchParams(load ? { load, cancelled: true } : { day, ...(cancelled && { cancelled: true }) });
}

/** Says what `searchQuery` found. `reach` tells where a search for a load does not look. */
export function searchLead(appointments, clocks, more, reach) {
  const { day, load, cancelled } = place();
  const summary = appointments.length ? `${count(appointments.length, "appointment")}, ${clocks}` : load ? "No appointment has that load. Give the whole of its number." : "No appointments";
  const onchange = ({ target }) => go({ cancelled: target.checked && "true" });
  const other = load ? h("a", { href: address({}) }, "Back to the day") : checkbox("Show cancelled", { "data-key": "cancelled", checked: cancelled && "", onchange });
  return h("div.lead.spread", h("div", h("h2.title", load ? `Load ${load}` : dayInWords(day)), h("p.quiet", summary, load && reach)), h("div.links", other, more));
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
        h("span.when", h("b", exactClock(each.start)), " ", h("span.quiet", hasDays ? dayOf(each.start) : length(each.minutes))),
        " ",
        h("span.what", h("b", each.load ?? "(sealed)"), " ", h("span.quiet", `${each.holder ?? each.facility}, door ${each.door}`)),
        (each.stranded || each.state !== "booked") && stateTag(each),
      ),
    );
  const rest = appointments.length - LINES_MAX;
  return [arrowKeys(h("ul.lines", appointments.toSorted(inOrder).slice(0, LINES_MAX).map(line))), rest > 0 && h("p.empty", `${number(rest)} more are not shown. Find one by its load.`)];
}
