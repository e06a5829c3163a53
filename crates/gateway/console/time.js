// Times in words. The gateway gives each with its facility's offset, and the page shows it by that facility's clocks.

const isoDate = (time) => new Date(time).toISOString().slice(0, 10);

export const today = () => isoDate(Date.now() - new Date().getTimezoneOffset() * 60_000);

export const addDays = (day, days) => isoDate(Date.parse(day) + days * 86_400_000);

/** When an appointment starts and ends, in Unix milliseconds. */
export const ends = ({ start, minutes }) => [Date.parse(start), Date.parse(start) + minutes * 60_000];

export const overlap = (one, other) => ends(one)[0] < ends(other)[1] && ends(other)[0] < ends(one)[1];

export const clock = (start) => start.slice(11, 16);

export const dayOf = (start) => start.slice(0, 10);

export const dayInWords = (day) => new Date(day).toLocaleDateString([], { weekday: "long", month: "long", day: "numeric", timeZone: "UTC" });

export function length(minutes) {
  const [hours, rest] = [Math.floor(minutes / 60), minutes % 60];
  return [hours && `${hours} h`, rest && `${rest} min`].filter(Boolean).join(" ");
}

/** Names each of a day's `starts`. When the clocks go back an hour comes twice, and only its offset tells which. */
export function clocks(starts) {
  const isTwice = (start) => starts.some((other) => other !== start && other.slice(0, 16) === start.slice(0, 16));
  return (start) => (isTwice(start) ? withOffset(start) : clock(start));
}

const withOffset = (start) => `${clock(start)} (UTC${start.slice(19)})`;

let zones = null;
const named = new Map();

/** The same for a time that stands alone. It names no zone, so it keeps its offset if it comes twice in any that has that offset. */
export function exactClock(start) {
  // No zone puts its clocks back by day.
  if (clock(start) >= "04:00" && clock(start) < "22:00") return clock(start);
  zones ??= Intl.supportedValuesOf("timeZone").map((timeZone) => new Intl.DateTimeFormat("en-GB", { timeZone, timeStyle: "short" }));
  const shows = (zone, minutes) => zone.format(Date.parse(start) + minutes * 60_000) === clock(start);
  const isTwice = (zone) => shows(zone, 0) && [-120, -60, -30, 30, 60, 120].some((minutes) => shows(zone, minutes));
  if (!named.has(start)) named.set(start, zones.some(isTwice) ? withOffset(start) : clock(start));
  return named.get(start);
}

export const when = (time) => `${exactClock(time)} on ${dayInWords(dayOf(time))}`;

/** An instant by the clocks of `timeZone`, which it names. Without one, or if this browser lacks that one, it is by the browser's. */
export function atZone(time, timeZone) {
  try {
    return new Date(time).toLocaleString([], { dateStyle: "medium", timeStyle: "long", hourCycle: "h23", timeZone });
  } catch (error) {
    if (!timeZone) throw error;
    return atZone(time);
  }
}

/** Gives a time that a field holds, such as `2027-01-04T08:00`, the offset that it has in `timeZone`. One that the clocks skip gets none, so the gateway refuses it. */
export function inZone(local, timeZone) {
  const format = new Intl.DateTimeFormat("en", { timeZone, timeZoneName: "longOffset" });
  const withOffsetAt = (time) => `${local}:00${format.format(Date.parse(time)).split("GMT")[1] || "+00:00"}`;
  const time = withOffsetAt(withOffsetAt(`${local}Z`));
  return withOffsetAt(time) === time ? time : local;
}

/** An appointment's door and time. */
export const where = ({ facility, door, start }) => `${when(start)}, door ${door} at ${facility}`;

/** A message of the gateway's, with its times as a dispatcher says them. */
export const withPlainTimes = (words) =>
  words.replace(/\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d[+-]\d\d:\d\d/g, (time) => (Date.parse(time) ? `${exactClock(time)} on ${dayOf(time)}` : time));
