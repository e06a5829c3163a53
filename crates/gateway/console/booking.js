// The forms that book a load and move one. What is typed in a form belongs to that form's load, and to no other.

import { openAppointment } from "./appointment.js";
import { openSeries } from "./batch.js";
import { $, button, checkbox, field, fill, form, h, input, isValid } from "./dom.js";
import { doorFinder } from "./finder.js";
import { explain, get, url } from "./gateway.js";
import { POLLED_MS, follow } from "./live.js";
import { notify } from "./notices.js";
import { heading, openPanel } from "./panel.js";
import { objections } from "./question.js";
import { inTurn, request } from "./request.js";
import { writeButton } from "./session.js";
import { holdsDoor, isSame } from "./states.js";
import { addDays, dayOf, ends, length, overlap, where } from "./time.js";

const HOLD_MINUTES = [5, 15, 30, 60, 240, 1440];
/** A warning holds a booking up no longer than this. */
const WARNING_MS_MAX = 5000;

/** The length that was last asked for. */
let usualMinutes = 60;
/** For each booking form, gives what was typed and chosen, but for the door and the start, unless the form has been sent. */
const drafts = new WeakMap();

/** Opens the form for another door or time. One who has lost a race need not type the load again. */
export function chooseSlot(wish) {
  const draft = drafts.get($("panel").firstChild)?.();
  openBooking({ ...wish, ...draft }, { isDone: Boolean(draft) });
}

export function openBooking({ load: firstLoad = "", notes: firstNotes = "", hold_seconds: firstHold, weeks: firstWeeks = 1, carried = [], ...wish }, how) {
  const finder = doorFinder({ minutes: usualMinutes, ...wish });
  const load = h("input", { autocomplete: "off", required: "", autofocus: "" });
  const notes = h("input", { autocomplete: "off" });
  const holdOption = (minutes) => h("option", { value: minutes * 60, selected: minutes * 60 === firstHold && "" }, `Only for ${length(minutes)}`);
  const hold = h("select", h("option", { value: "" }, "No, book it"), HOLD_MINUTES.map(holdOption));
  const weeks = input(null, 1, { type: "number", min: 1, max: 260, required: "" });
  [load.value, notes.value, weeks.value] = [firstLoad, firstNotes, firstWeeks];
  let [isSent, areNotesOld] = [false, false];

  /** Selects a load that was typed earlier. To type over it starts another load, which has none of its notes. */
  function offerAgain() {
    areNotesOld = Boolean(load.value) && !carried.length;
    load.focus();
    load.select();
  }
  load.addEventListener("beforeinput", ({ inputType }) => {
    if (inputType === "insertLineBreak") return;
    if (areNotesOld && load.selectionEnd - load.selectionStart === load.value.length) notes.value = "";
    areNotesOld = false;
  });
  notes.addEventListener("input", () => (areNotesOld = false));

  const kept = (wanted) => Object.fromEntries(carried.filter(({ group, isKept }) => isKept && group === wanted).map(({ name, value }) => [name, value]));
  const details = () => ({ ...kept("details"), ...(notes.value && { notes: notes.value }) });
  // A stop is one visit.
  const weeksField = Object.assign(field("Weeks in a row", weeks), { hidden: carried.some(({ group }) => group === "stop") });

  const entered = () => ({
    facility: finder.facility(),
    ...finder.chosen(),
    load: load.value,
    ...(Object.keys(details()).length > 0 && { details: details() }),
    ...(Object.keys(kept("private")).length > 0 && { private: kept("private") }),
    ...(hold.value && { hold_seconds: Number(hold.value) }),
  });

  const draft = () => ({ ...finder.draft(), load: load.value, notes: notes.value, hold_seconds: Number(hold.value), weeks: weeks.value, carried });

  /** Unless a second door `isWanted`, the gateway refuses one. */
  async function book(isWanted) {
    const isEarly = !finder.isReady() && load.value && weeks.value === "1";
    if (isSent || !(isEarly || content.reportValidity())) return;
    let body = isEarly ? null : entered();
    if (weeks.value > 1) return openSeries(body, Number(weeks.value), () => openPanel([content, asked], finder.run));
    const fillLists = finder.postpone();
    async function attempt(send) {
      if (!body) {
        const doubt = await fillLists().then(() => !isValid(content) && "Choose a time that is free.", explain);
        if (doubt) return { doubt };
        body = entered();
      }
      usualMinutes = body.minutes;
      const warning = await findElsewhere(body);
      const words = { doing: `Booking ${body.load}`, done: `Booked ${body.load}`, held: `Held ${body.load}`, requested: `Requested ${body.load}`, warning, load: body.load, hasNotice: true };
      if (kept("stop").stop) return bookStop(send, kept("stop").stop, body, words, isWanted);
      const answer = await send("POST", "/v1/appointments", body, { ...words, mustBeFirst: !isWanted });
      return { answer, doubt: answer?.twin };
    }
    // Keys that are pressed from here on are for the next booking.
    isSent = true;
    $("panel").focus();
    fill(asked);
    const { answer, doubt } = await inTurn(`Booking ${load.value}`, attempt, content);
    if (answer?.isSaved) return content.isConnected && openAppointment(answer.appointment, { keepsResult: true });

    isSent = false;
    if (!content.isConnected) {
      const open = () => openBooking({ ...(body ? { ...body, day: dayOf(body.start) } : wish), ...draft() });
      const words = answer || doubt ? " was not booked. " : " is not confirmed. Look for it before you book it again.";
      return notify("wary", [h("b", load.value), words, doubt], { open });
    }
    if (doubt) asked.say(`Not booked yet. ${doubt}`, answer?.twin && ["Book it all the same", () => book(true)]);
    if (document.activeElement === $("panel")) offerAgain();
    asked.scrollIntoView({ block: "nearest" });
  }

  const content = form(
    () => book(),
    heading("Book a door"),
    field("Load", load),
    finder.fields,
    field("Notes", notes),
    carried.length > 0 && h("div.stack", { role: "group", "aria-label": "Fields to carry over" }, h("p.quiet", "The new appointment has the ticked fields. The facility's owner can read all but the stop and the private ones."), carried.map(carriedField)),
    h("div.pair", field("Hold until confirmed", hold), weeksField),
    h("div.row", writeButton("Book")),
    h("p.quiet", "Only your firm and the facility's owner can read the load and the notes."),
  );
  content.noValidate = true;
  const asked = objections(content);
  drafts.set(content, () => (isSent ? null : draft()));
  openPanel([content, asked], finder.run, how);
  offerAgain();
}

/** A field of the appointment that is booked again. */
function carriedField(each) {
  const { group, name, value, isKept } = each;
  const title = { stop: "Stop", details: name, private: `${name} (private)` }[group];
  return checkbox(`${title}: ${typeof value === "string" ? value : JSON.stringify(value)}`, { checked: isKept && "", onchange: ({ target }) => (each.isKept = target.checked) });
}

/** Books a stop that has lost its door. The gateway would move any door that the stop or its load has there, so this looks first. */
async function bookStop(send, stop, { load, ...body }, words, isSecondWanted) {
  const path = url`/v1/loads/${load}/stops/${stop}`;
  try {
    const { appointment: own } = await get(path).catch((error) => (error.status === 404 ? {} : Promise.reject(error)));
    if (own && holdsDoor(own)) return { doubt: `Stop ${stop} of ${load} already has an appointment at ${where(own)}. Move that one instead.` };
    const { appointments } = await get(url`/v1/appointments?load=${load}&partial=true`);
    const other = appointments.find((each) => isSame(each.facility, body.facility) && !each.stop && holdsDoor(each) && ends(each)[1] > Date.now());
    const twin = other && !isSecondWanted && `${other.load} already has an appointment at ${where(other)}.`;
    if (twin) return { answer: { twin }, doubt: twin };
  } catch (error) {
    return { doubt: explain(error) };
  }
  return { answer: await send("PUT", path, { ...body, rebook: true, ...(isSecondWanted && { second_door: true }) }, words) };
}

/** Warns if the load has a door at another facility at that time. That is no refusal, since two sites may use one number. */
export async function findElsewhere({ facility, start, latest_start: latest = start, minutes, load }) {
  // The gateway refuses a longer window.
  const slack = Math.min(Math.max(Date.parse(latest) - Date.parse(start), 0) / 60_000, 7 * 1440);
  const readDay = (_, at) => get(url`/v1/appointments?day=${addDays(dayOf(start), at - 1)}&partial=true`, AbortSignal.timeout(WARNING_MS_MAX));
  const days = await Promise.all(Array.from({ length: 3 + Math.ceil(slack / 1440) }, readDay)).catch(() => []);
  const other = days.flatMap((day) => day.appointments).find((each) => !isSame(each.facility, facility) && !each.stranded && isSame(each.load, load) && overlap(each, { start, minutes: minutes + slack }));
  return other && `${other.load} also has an appointment at ${where(other)}.`;
}

export function openMove(appointment) {
  const { id, facility, start, minutes, load } = appointment;
  const finder = doorFinder({ facility, day: dayOf(start), minutes, load_type: appointment.load_type, moving: id, isBooked: appointment.state === "booked" });
  let read = appointment;
  function draw(now) {
    if (now.sequence < read.sequence) return;
    if (["load", "state", "start", "minutes", "door"].every((name) => now[name] === appointment[name])) read = now;
    else openAppointment(now, { keepsResult: true });
  }
  async function move(isWanted) {
    if (!content.reportValidity()) return;
    fill(asked);
    // The board does not know an appointment's version. If its sequence is not surely 0, the move is only refused.
    const replaces = read.version ?? 0;
    const answer = await request("POST", url`/v1/appointments/${id}/move`, { ...finder.chosen(), replaces }, { doing: `Moving ${load}`, done: `Moved ${load}`, mustBeFirst: !isWanted }, content);
    if (answer?.twin) asked.say(`Not moved yet. ${answer.twin}`, ["Move it all the same", () => move(true)]);
    if (answer?.isSaved && content.isConnected) openAppointment(answer.appointment, { keepsResult: true });
  }
  const back = button("Leave it", () => openAppointment(appointment));
  const content = form(() => move(), heading(`Move ${load}`, `From ${where(appointment)}`), finder.fields, h("div.row", writeButton("Move it"), back), h("p.quiet", "If the new time is taken first, you keep the old one."));
  const asked = objections(content);
  openPanel([content, asked], (signal) => {
    follow(signal, { read: (signal) => get(url`/v1/appointments/${id}`, signal), draw, everyMs: POLLED_MS });
    finder.run(signal);
  });
}
