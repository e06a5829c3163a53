// The form that books a load's stops and its trailer space, all or nothing.

import { findElsewhere } from "./booking.js";
import { button, count, edited, field, fill, form, h, input } from "./dom.js";
import { doorFinder } from "./finder.js";
import { get, url } from "./gateway.js";
import { follow } from "./live.js";
import { notify } from "./notices.js";
import { closePanel, heading, openPanel, rerunPanel } from "./panel.js";
import { objections } from "./question.js";
import { inTurn } from "./request.js";
import { writeButton } from "./session.js";
import { dayInWords, ends } from "./time.js";

const STOPS_MAX = 10;

export function openTrip({ facility, day }) {
  const [load, notes] = [input(null, "", { required: "", autofocus: "" }), input(null, "")];
  const [finders, stops] = [new Set(), h("div.stack")];
  const more = button("Add a stop", addStop, "link");
  const runDay = input(null, day, { type: "date", required: "", onchange: rerunPanel });
  const trailer = h("select", { oninput: () => (pallets.value = trailer.value && (pallets.value || 1)) });
  const pallets = input(null, "", { type: "number", min: 1, max: 1000 });

  let isRunDayChosen = false;
  /** Pallets need a trailer. Its run is on the first stop's day, until another is chosen. */
  function alignSpace({ target }) {
    [trailer.required, pallets.required] = [Boolean(pallets.value), Boolean(trailer.value)];
    isRunDayChosen ||= target === runDay;
    const [first] = finders;
    if (isRunDayChosen || !first.day() || runDay.value === first.day()) return;
    runDay.value = first.day();
    rerunPanel();
  }

  function renumber() {
    stops.querySelectorAll("h3").forEach((title, at) => fill(title, `Stop ${at + 1}`));
    more.hidden = finders.size === STOPS_MAX;
    edited(stops);
    if (stops.isConnected) rerunPanel();
  }
  function addStop() {
    // Only the first stop is offered a time. A later one's depends on the drive.
    const finder = doorFinder({ facility, day, minutes: 60, ...(finders.size && { start: "" }) });
    function remove() {
      finders.delete(finder);
      box.remove();
      renumber();
    }
    const box = stops.appendChild(h("div.stack.closure.stop", h("div.spread", h("h3"), finders.size > 0 && button("Remove", remove, "link")), finder.fields));
    finders.add(finder);
    renumber();
  }

  function drawTrailers({ trailers }) {
    // A trailer that was chosen stays so, and is refused if it does not run. The trip must not be booked without it.
    const names = new Set(["", trailer.value, ...trailers.map((run) => run.trailer)]);
    fill(trailer, [...names].map((value) => h("option", { value, selected: value === trailer.value && "" }, value || "None")));
  }

  function object(why, insist) {
    if (content.isConnected) asked.say(`Not booked yet. ${why}`, insist && ["Book it all the same", insist]);
    else notify("wary", `The trip of ${load.value} was not booked. ${why}`, {});
  }

  /** Books what the form has now, unless there are doubts other than those `accepted`. It `mayRepeat` once a twin has been accepted. */
  async function book(accepted = [], mayRepeat = false) {
    if (!content.reportValidity()) return;
    if (![...finders].every((finder) => finder.isReady())) return object("The facilities have not been read yet. Try again.");
    const appointments = [...finders].map((finder) => ({ facility: finder.facility(), ...finder.chosen(), load: load.value, ...(notes.value && { details: { notes: notes.value } }) }));
    const space = trailer.value ? { trailer: trailer.value, day: runDay.value, pallets: Number(pallets.value) } : undefined;
    const what = `${count(appointments.length, "stop")}${space ? ` and ${count(space.pallets, "pallet")} on ${space.trailer}` : ""} for ${load.value}`;
    const words = { doing: `Booking ${what}`, done: `Booked ${what}${space ? `, on the run of ${dayInWords(space.day)}` : ""}`, load: load.value };
    async function attempt(send) {
      const doubts = (await Promise.all(appointments.map(findElsewhere))).filter(Boolean);
      const early = appointments.findIndex((stop, at) => at && ends(stop)[0] < ends(appointments[at - 1])[1]);
      if (early > 0) doubts.push(`Stop ${early + 1} may start before stop ${early} has ended.`);
      if (!doubts.every((doubt) => accepted.includes(doubt))) return object(doubts.join(" "), () => book(doubts, mayRepeat));
      const answer = await send("POST", "/v1/trips", { appointments, space }, { ...words, mustBeFirst: !mayRepeat });
      // The gateway names only the first twin that it finds.
      if (answer?.twin) object(`${answer.twin} It may have other parts of this trip too. To go on books all of the trip, beside whatever the load has.`, () => book(doubts, true));
      return answer;
    }
    fill(asked);
    const answer = await inTurn(words.doing, attempt, content);
    if (answer?.isSaved && content.isConnected) closePanel();
  }

  addStop();
  addStop();
  const space = h("div.pair", field("Trailer", trailer), field("Pallets", pallets), field("Runs on", runDay));
  const content = form(() => book(), heading("Book a trip", "All of it is booked, or none of it."), field("Load", load), field("Notes", notes), stops, more, h("h3", "Trailer space"), space, h("div.row", writeButton("Book the trip")));
  const asked = objections(content);
  content.addEventListener("input", alignSpace);
  openPanel([content, asked], (signal) => {
    finders.forEach((finder) => finder.run(signal));
    if (runDay.value) follow(signal, { read: (signal) => get(url`/v1/trailers?day=${runDay.value}`, signal), draw: drawTrailers, refused() {} });
  });
}
