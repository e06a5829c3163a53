// Finding a free door, to book a load or to move one. The form offers only times that are free now.

import { openAppointment } from "./appointment.js";
import { field, fill, form, h } from "./dom.js";
import { get, url } from "./gateway.js";
import { POLLED_MS, follow } from "./live.js";
import { heading, openPanel } from "./panel.js";
import { request } from "./request.js";
import { writeButton } from "./session.js";
import { clock, dayOf, exactClock, length, where } from "./time.js";

const LENGTHS_MAX = 24;
const DOORS_NAMED_MAX = 4;

/** What has been typed outlives the form, so that one who loses a race need only choose again. */
const draft = { load: "", notes: "", minutes: 60 };

export function openBooking(wish) {
  const finder = doorFinder({ ...wish, minutes: draft.minutes });
  const typed = (name, more) => h("input", { name, value: draft[name], autocomplete: "off", oninput: ({ target }) => (draft[name] = target.value), ...more });
  async function book({ load: { value: load }, notes: { value: notes } }) {
    const body = { facility: finder.facility(), ...finder.chosen(), load, ...(notes && { details: { notes } }) };
    draft.minutes = body.minutes;
    const answer = await request("POST", "/v1/appointments", body, { doing: `Booking ${load}`, done: `Booked ${load}` });
    if (!answer?.isSaved) return;
    // The next load may have been typed meanwhile.
    if (draft.load === load) draft.load = "";
    if (draft.notes === notes) draft.notes = "";
    if (content.isConnected) openAppointment(answer.appointment, { keepsResult: true });
  }
  const content = form(
    book,
    heading("Book a door"),
    field("Load", typed("load", { required: "", autofocus: "" })),
    finder.fields,
    field("Notes", typed("notes")),
    h("div.row", writeButton("Book")),
    h("p.quiet", "Only your firm and the facility's owner can read the load and the notes."),
  );
  openPanel(content, finder.run);
}

export function openMove(appointment) {
  const { id, facility, start, minutes, load } = appointment;
  const finder = doorFinder({ facility, day: dayOf(start), minutes, moving: id });
  let read = appointment;
  function draw(now) {
    if (now.sequence < read.sequence) return;
    if (["state", "start", "minutes", "door"].every((name) => now[name] === appointment[name])) read = now;
    else openAppointment(now, { keepsResult: true });
  }
  async function move() {
    // The board does not know an appointment's version. If its sequence is not surely 0, the move is only refused.
    const replaces = read.version ?? 0;
    const answer = await request("POST", url`/v1/appointments/${id}/move`, { ...finder.chosen(), replaces }, { doing: `Moving ${load}`, done: `Moved ${load}` });
    if (answer?.isSaved && content.isConnected) openAppointment(answer.appointment, { keepsResult: true });
  }
  const back = h("button", { type: "button", onclick: () => openAppointment(appointment) }, "Leave it");
  const content = form(move, heading(`Move ${load}`, `From ${where(appointment)}`), finder.fields, h("div.row", writeButton("Move it"), back), h("p.quiet", "If the new time is taken first, you keep the old one."));
  openPanel(content, (signal) => {
    follow(signal, { read: (signal) => get(url`/v1/appointments/${id}`, signal), draw, everyMs: POLLED_MS });
    finder.run(signal);
  });
}

/** The fields that choose a facility, a day, a length, a door and a time. `run` keeps their choices true. */
function doorFinder(wish) {
  let [reading, page, wanted] = [new AbortController(), null, wish.start];
  const select = (onchange, more) => h("select", { onchange, ...more });
  function changeFacility() {
    // Another facility's clocks may have another offset.
    wanted = wanted?.slice(0, 16);
    search({ door: "" });
  }
  const facility = select(changeFacility, { required: "" });
  const day = h("input", { type: "date", value: wish.day, required: "", onchange: () => day.value && search() });
  const [minutes, door] = [select(() => search({ minutes: Number(minutes.value) })), select(() => search({ door: door.value }))];
  const time = select(() => choose(time.value), { required: "", autofocus: wish.moving && "" });
  const said = h("p.quiet", { "aria-live": "polite" });
  const options = (box, pairs, chosen) => fill(box, pairs.map(([value, words]) => h("option", { value, selected: value === chosen && "" }, words)));

  async function read(signal) {
    const plan = await get(url`/v1/facilities/${wish.facility}`, signal);
    const slots = Math.min(Math.ceil(wish.minutes / plan.slot_minutes), Math.floor(1440 / plan.slot_minutes));
    const query = new URLSearchParams({ day: day.value, minutes: slots * plan.slot_minutes, ...(wish.moving && { moving: wish.moving }) });
    return { plan, slots, ...(await get(`${url`/v1/facilities/${plan.id}/free`}?${query}`, signal)) };
  }

  let choose = () => {};
  function draw({ plan, slots, free }) {
    const lengths = Array.from({ length: Math.max(LENGTHS_MAX, slots) }, (_, at) => (at + 1) * plan.slot_minutes).filter((each) => each <= 1440);
    options(minutes, lengths.map((each) => [each, length(each)]), slots * plan.slot_minutes);
    options(door, [["", "First free"], ...plan.doors.map((each) => [each, each])], wish.door);
    const byStart = Map.groupBy(free.filter((each) => !door.value || each.door === door.value), (each) => each.start);
    // The earliest is offered once. After that the form never changes a time behind its user's back.
    if (!wish.moving) wanted ??= byStart.keys().next().value;
    if (wanted) wanted = [...byStart.keys()].find((start) => start.startsWith(wanted)) ?? wanted;
    const chosen = byStart.has(wanted) ? wanted : "";
    options(time, [["", "Choose a time"], ...[...byStart.keys()].map((start) => [start, exactClock(start)])], chosen);
    choose = (start) => {
      wanted = start;
      const doors = byStart.get(start)?.slice(0, DOORS_NAMED_MAX).map((each) => each.door);
      const lacking = start && dayOf(start) === day.value ? `${clock(start)} is not free for that long. Choose another time or door.` : "";
      said.textContent = doors ? `Free at ${exactClock(start)}: door ${doors.join(" or ")}.` : byStart.size ? lacking : "Nothing is free for that long on this day.";
    };
    choose(wanted);
  }

  function search(changed) {
    Object.assign(wish, changed, facility.value && { facility: facility.value });
    reading.abort();
    reading = new AbortController();
    if (!wish.facility || !page) return;
    fill(time);
    const refused = (why) => (said.textContent = why);
    follow(AbortSignal.any([page, reading.signal]), { read, draw, refused, everyMs: POLLED_MS });
  }

  function drawFacilities({ facilities }) {
    const chosen = facilities.find(({ id }) => id.toLowerCase() === wish.facility?.toLowerCase())?.id;
    options(facility, facilities.map(({ id, name }) => [id, `${id}: ${name}`]), chosen);
    if (!facilities.length) said.textContent = "No one has added a facility yet.";
    else if (!chosen) search();
  }

  return {
    fields: [!wish.moving && field("Facility", facility), h("div.pair", field("Date", day), field("Length", minutes), field("Door", door), field("Time", time)), said],
    facility: () => wish.facility,
    chosen: () => ({ start: time.value, minutes: Number(minutes.value), ...(door.value && { door: door.value }) }),
    run(signal) {
      page = signal;
      if (!wish.moving) follow(signal, { read: (signal) => get("/v1/facilities", signal), draw: drawFacilities, everyMs: 60_000 });
      search();
    },
  };
}
