// Times in words. The gateway gives each with its facility's offset, and the page shows it by that facility's clocks.

export const isoDate = (time) => new Date(time).toISOString().slice(0, 10);

export const today = () => isoDate(Date.now() - new Date().getTimezoneOffset() * 60_000);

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
  return (start) => (isTwice(start) ? `${clock(start)} (UTC${start.slice(19)})` : clock(start));
}

/** An appointment's door and time. */
export const where = ({ facility, door, start }) => `${clock(start)} on ${dayInWords(dayOf(start))}, door ${door} at ${facility}`;
