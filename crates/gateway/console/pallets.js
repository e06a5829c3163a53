// Tells of the trailer space that a load has. Pallets are booked with a trip, and outlast its appointments.

import { count, fill, h } from "./dom.js";
import { get, url } from "./gateway.js";
import { session } from "./session.js";
import { isSame } from "./states.js";
import { dayInWords, dayOf, today } from "./time.js";
import { openRun } from "./trailers.js";

/** Nothing lists a firm's pallets, so they are looked for in runs, and in no more than these. */
const [DAYS_MAX, RUNS_MAX] = [10, 40];

/** The load's pallets on the days of its `stops`, and whether every run of those days was read. */
export async function palletsOf(load, stops, signal) {
  const days = [...new Set(stops.map(({ start }) => dayOf(start)))].filter((day) => Date.parse(day) > Date.parse(today()) - 2 * 86_400_000).sort();
  let isWhole = days.length <= DAYS_MAX;
  const read = (path) => get(path, signal).catch(() => (isWhole = false));
  const lists = await Promise.all(days.slice(0, DAYS_MAX).map((day) => read(url`/v1/trailers?day=${day}`)));
  const runs = lists.flatMap((list) => (list ? list.trailers.map(({ trailer }) => ({ trailer, day: list.day })) : []));
  const onRun = async (run) => ((await read(url`/v1/trailers/${run.trailer}/${run.day}`)).bookings ?? []).filter((each) => each.holder === session.broker && isSame(each.load, load)).map(({ pallets }) => ({ ...run, pallets }));
  const found = (await Promise.all(runs.slice(0, RUNS_MAX).map(onRun))).flat();
  return { load, found, isWhole: isWhole && runs.length <= RUNS_MAX };
}

export function palletsInWords({ load, found, isWhole }) {
  const line = ({ trailer, day, pallets }) =>
    h("p.note", h("span", `${load} has ${count(pallets, "pallet")} on trailer ${trailer}, on ${dayInWords(day)}. They stay booked until they are given back. `, h("button.link", { type: "button", onclick: () => openRun(trailer, day) }, "Show the trailer")));
  return [found.map(line), !isWhole && h("p.quiet", "Not every trailer was searched for this load's pallets. Look under Trailers.")];
}

/** A box that comes to tell of the pallets of an appointment's load. They may go on the day of another of its stops. */
export function palletsBox(appointment) {
  const [box, { load }] = [h("div.stack"), appointment];
  const stops = () => get(url`/v1/appointments?load=${load}&cancelled=true&partial=true`).then(({ appointments }) => appointments, () => []);
  if (load) stops().then(async (others) => fill(box, palletsInWords(await palletsOf(load, [appointment, ...others]))));
  return box;
}
