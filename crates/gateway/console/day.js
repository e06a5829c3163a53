// The firm's day: its appointments at every facility, earliest first.

import { openAppointment } from "./appointment.js";
import { openBooking } from "./booking.js";
import { arrowKeys, count, h } from "./dom.js";
import { get, url } from "./gateway.js";
import { drawView, follow } from "./live.js";
import { dayTools, drawTools, newButton, place } from "./place.js";
import { session } from "./session.js";
import { stateTag } from "./states.js";
import { dayInWords, exactClock, length } from "./time.js";

export function showDay(signal) {
  const { day, facility } = place();
  drawTools(dayTools, session.mayWrite && newButton("Find a door", () => openBooking({ facility, day })));
  follow(signal, { read: (signal) => get(url`/v1/appointments?day=${day}`, signal), draw: (data) => draw(day, data), refused: drawView });
}

function draw(day, { appointments }) {
  const line = (each) =>
    h(
      "li",
      h(
        "button.line",
        { "data-key": each.id, onclick: () => openAppointment(each) },
        h("span.when", h("b", exactClock(each.start)), " ", h("span.quiet", length(each.minutes))),
        " ",
        h("span.what", h("b", each.load ?? "(sealed)"), " ", h("span.quiet", `${each.facility}, door ${each.door}`)),
        (each.stranded || each.state !== "booked") && stateTag(each),
      ),
    );
  const summary = appointments.length ? `${count(appointments.length, "appointment")}, by each facility's own clocks` : "No appointments";
  drawView(h("div.lead", h("h2.title", dayInWords(day)), h("p.quiet", summary)), arrowKeys(h("ul.lines", appointments.map(line))));
}
