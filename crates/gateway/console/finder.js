// The part of a form that finds a free door. It offers only times that are free now.

import { field, fill, h } from "./dom.js";
import { get, url } from "./gateway.js";
import { POLLED_MS, follow } from "./live.js";
import { clock, dayOf, exactClock, length } from "./time.js";

/** The longest appointment that a gateway books. */
const MINUTES_MAX = 1440;
const DOORS_NAMED_MAX = 4;

/** The fields that choose a facility, a day, a length, a door and a time. `run` keeps their choices true. */
export function doorFinder(wish) {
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
    const slots = Math.min(Math.ceil(wish.minutes / plan.slot_minutes), Math.floor(MINUTES_MAX / plan.slot_minutes));
    const query = new URLSearchParams({ day: day.value, minutes: slots * plan.slot_minutes, ...(wish.moving && { moving: wish.moving }) });
    return { plan, slots, ...(await get(`${url`/v1/facilities/${plan.id}/free`}?${query}`, signal)) };
  }

  let choose = () => {};
  function draw({ plan, slots, free }) {
    const lengths = Array.from({ length: Math.floor(MINUTES_MAX / plan.slot_minutes) }, (_, at) => (at + 1) * plan.slot_minutes);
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
