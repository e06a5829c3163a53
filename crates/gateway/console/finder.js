// The part of a form that finds a free door. It offers only times that are free now.

import { checkbox, field, fill, h } from "./dom.js";
import { get, url } from "./gateway.js";
import { POLLED_MS, follow } from "./live.js";
import { limitsInWords, suits } from "./rules.js";
import { session } from "./session.js";
import { clock, dayOf, exactClock, inZone, length } from "./time.js";

/** The longest appointment that a gateway books. */
const MINUTES_MAX = 1440;
const DOORS_NAMED_MAX = 4;

/** The fields that choose a facility, a day, a length, a door and a time. `run` keeps their choices true. */
export function doorFinder(wish) {
  let [reading, page, wanted, shown] = [new AbortController(), null, wish.start, null];
  const select = (onchange, more) => h("select", { onchange, ...more });
  function changeFacility() {
    // Another facility's clocks may have another offset.
    wanted = wanted?.slice(0, 16);
    search({ door: "", load_type: "" });
  }
  const facility = select(changeFacility, { required: "" });
  const day = h("input", { type: "date", value: wish.day, required: "", onchange: changeDay });
  function changeDay() {
    if (!day.value) return;
    // The time of day stays, if it is free on the new day.
    wanted &&= `${day.value}T${clock(wanted)}`;
    search();
  }
  const [minutes, door] = [select(() => search({ minutes: Number(minutes.value) })), select(() => search({ door: door.value }))];
  const time = select(() => choose(time.value), { required: "", autofocus: wish.moving && "" });
  const type = select(() => search({ load_type: type.value }));
  const [earliest, latest] = [h("input", { type: "time", required: "" }), h("input", { type: "datetime-local", required: "" })];
  const [typeField, timeField, windowFields] = [field("Type of load", type), field("Time", time), h("div.pair.window", field("Not before", earliest), field("Not after", latest))];
  const [said, limits] = [h("p.quiet", { "aria-live": "polite" }), h("p.quiet")];
  typeField.hidden = true;

  function useWindow(isOn) {
    timeField.hidden = time.disabled = said.hidden = isOn;
    windowFields.hidden = earliest.disabled = latest.disabled = !isOn;
    earliest.value = wanted ? clock(wanted) : "00:00";
    latest.value = wish.latest_start?.slice(0, 16) ?? `${day.value}T23:59`;
  }
  const windowChoice = checkbox("Take the earliest start in a window", { checked: wish.latest_start && "", onchange: ({ target }) => useWindow(target.checked) });
  useWindow(Boolean(wish.latest_start));
  day.addEventListener("change", () => day.value && (latest.value = day.value + latest.value.slice(10)));

  const options = (box, pairs, chosen) => fill(box, pairs.map(([value, words]) => h("option", { value, selected: value === chosen && "" }, words)));

  const givesUp = checkbox("Give up the confirmed time for a request");
  givesUp.hidden = true;

  async function read(signal) {
    const plan = await get(url`/v1/facilities/${wish.facility}`, signal);
    const kind = new Map(Object.entries(plan.load_types ?? {})).get(wish.load_type);
    const slots = Math.min(Math.ceil((kind ?? wish).minutes / plan.slot_minutes), Math.floor(MINUTES_MAX / plan.slot_minutes));
    const query = new URLSearchParams({ day: day.value, minutes: slots * plan.slot_minutes, ...(wish.moving && { moving: wish.moving }), ...(kind && { load_type: wish.load_type }) });
    const found = await get(`${url`/v1/facilities/${plan.id}/free`}?${query}`, signal);
    const board = !found.free.length && (await get(url`/v1/facilities/${plan.id}/day?day=${query.get("day")}`, signal));
    return { plan, slots, isClosed: board && board.closed.length === board.slots.length * plan.doors.length, ...found };
  }

  /** A reason that no time is chosen stands out, and is what the browser says of the field if the form is sent. */
  function tell(words, isObstacle = Boolean(words)) {
    Object.assign(said, { textContent: words, className: isObstacle ? "note bad" : "quiet" });
    time.setCustomValidity(isObstacle ? words : "");
  }

  let choose = () => {};
  function draw({ plan, slots, free, isClosed, refusal }) {
    shown = plan;
    const types = Object.keys(plan.load_types ?? {});
    options(type, [["", "None"], ...types.map((each) => [each, each])], wish.load_type);
    [typeField.hidden, minutes.disabled] = [Boolean(wish.moving) || !types.length, Boolean(type.value)];
    const approval = wish.moving ? "A move must be approved again, and gives up the present time at once." : "The facility must approve each booking.";
    limits.textContent = [...limitsInWords(plan), ...(plan.requires_approval && plan.owner !== session.broker ? [approval] : [])].join(" ");
    givesUp.hidden = !(wish.isBooked && plan.requires_approval && plan.owner !== session.broker);
    const lengths = Array.from({ length: Math.floor(MINUTES_MAX / plan.slot_minutes) }, (_, at) => (at + 1) * plan.slot_minutes);
    options(minutes, lengths.map((each) => [each, length(each)]), slots * plan.slot_minutes);
    options(door, [["", "First free"], ...plan.doors.map((each) => [each, each])], wish.door);
    const byStart = Map.groupBy(free.filter((each) => !door.value || each.door === door.value), (each) => each.start);
    // The earliest is offered once. After that the form never changes a time behind its user's back.
    if (!wish.moving) wanted ??= byStart.keys().next().value;
    if (wanted) wanted = [...byStart.keys()].find((start) => start.startsWith(wanted)) ?? wanted;
    const chosen = byStart.has(wanted) ? wanted : "";
    options(time, [["", "Choose a time"], ...[...byStart.keys()].map((start) => [start, exactClock(start)])], chosen);
    const isUnfit = door.value && type.value && !suits(plan, door.value, type.value);
    const nothing = refusal ? `Nothing can be booked, since ${refusal}.` : isUnfit ? `Door ${door.value} takes no load of type ${type.value}. Choose another door.` : isClosed ? `${plan.name} is closed on this day.` : "Nothing is free for that long on this day.";
    choose = (start) => {
      wanted = start;
      const doors = byStart.get(start)?.slice(0, DOORS_NAMED_MAX).map((each) => each.door);
      const more = doors && byStart.get(start).length - doors.length;
      const lacking = start && dayOf(start) === day.value ? `${clock(start)} is not free for that long. Choose another time or door.` : "";
      if (doors) tell(`Free at ${exactClock(start)}: door ${doors.join(" or ")}${more ? `, and ${more} more` : ""}.`, false);
      else tell(byStart.size ? lacking : nothing);
    };
    choose(wanted);
  }

  function search(changed) {
    Object.assign(wish, changed, facility.value && { facility: facility.value });
    fill(time);
    shown = null;
    keepReading();
  }

  /** The times on screen stay while the same search is read again, so the form can be sent meanwhile. */
  function keepReading() {
    reading.abort();
    reading = new AbortController();
    if (!wish.facility || !page) return;
    const refused = (why) => tell(why);
    follow(AbortSignal.any([page, reading.signal]), { read, draw, refused, everyMs: POLLED_MS });
  }

  function drawFacilities({ facilities }) {
    const chosen = facilities.find(({ id }) => id.toLowerCase() === wish.facility?.toLowerCase())?.id;
    options(facility, facilities.map(({ id, name }) => [id, `${id}: ${name}`]), chosen);
    if (!facilities.length) tell("No one has added a facility yet.");
    else if (!chosen) search();
  }

  return {
    fields: [!wish.moving && field("Facility", facility), typeField, h("div.pair", field("Date", day), field("Length", minutes), field("Door", door), timeField), said, !wish.moving && windowChoice, windowFields, limits, givesUp],
    facility: () => wish.facility,
    chosen: () => ({
      ...(time.disabled ? { start: inZone(`${day.value}T${earliest.value}`, shown.time_zone), latest_start: inZone(latest.value, shown.time_zone) } : { start: time.value }),
      minutes: Number(minutes.value),
      ...(door.value && { door: door.value }),
      ...(!givesUp.hidden && givesUp.control.checked && { give_up_approval: true }),
      ...(type.value && !wish.moving && { load_type: type.value }),
    }),
    day: () => day.value,
    /** The choices that hold for another door or start too. */
    draft: () => ({ minutes: wish.minutes, load_type: wish.load_type, latest_start: time.disabled ? latest.value : undefined }),
    isReady: () => Boolean(shown),
    /** A scanner sends Enter before the lists have come. This gives a function that fills them later, even in a closed form,
     * and forgets any time that was offered meanwhile. */
    postpone() {
      const start = wanted;
      return async () => {
        if (!facility.value) drawFacilities(await get("/v1/facilities"));
        const found = facility.value && day.value && (await read());
        wanted = start;
        if (found) draw(found);
      };
    },
    run(signal) {
      page = signal;
      if (!wish.moving) follow(signal, { read: (signal) => get("/v1/facilities", signal), draw: drawFacilities, everyMs: 60_000 });
      keepReading();
    },
  };
}
