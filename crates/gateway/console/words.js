// The gateway's messages, which are written for programs too, in a dispatcher's words.

import { withPlainTimes } from "./time.js";

/** What the gateway says, and what the page says in its place. A message that has none of these is shown as it is. */
const REWORDED = [
  ["with `strand`", "all the same"],
  ["Leave out hold_seconds", "Under “Hold until confirmed”, choose “No, book it”"],
  ["latest_start is no earlier than start", "“Not after” must be no earlier than “Not before”"],
  [/for appointment (\d+) of the trip/, "for stop $1 of the trip"],
  [/send a new request with give_up_approval.*approval/s, "tick “Give up the confirmed time for a request”"],
  [/a load is named in 1 to (\d+) bytes: put the rest in its details/, "a load needs a name, of up to $1 letters. Put the rest in the notes"],
  [/details take at most \d+ bytes of JSON: leave some out/, "the notes and details are too long. Shorten them"],
  [/a facility's name has 1 to (\d+) bytes, and no control characters/, "a facility needs a name, of up to $1 letters on one line"],
  [/\bslot_minutes is\b/, "“Slot, in minutes” is"],
  [/\blimit_per_day is\b/, "“Appointments a day for each broker” is"],
  [/\bmax_days_ahead is\b/, "“Most days ahead” is"],
  [/\bmin_notice_minutes leaves\b/, "“Least notice” leaves"],
  ["`at` is before the truck's arrival: correct that first, by marking it as arrived with its own time", "that time is before the truck's arrival. Correct the arrival first, under “Earlier…”"],
  [/`at` is\b/, "that time is"],
  [/\bappointment [0-9a-f]{20}\b(?= (is|has|stays|starts|was|may|also) )/, "this appointment"],
  [/\b(stays|is|as) no_show\b/, "$1 a no-show"],
  ["To take its mark back, set it to booked", "To undo the no-show, choose “Take the mark back…”"],
  ["Give each door separately, as in --doors 1,2,3", "Put commas between the doors, as in 1, 2, 3"],
];

/** A peer's trouble is the same to a dispatcher, whether it stopped a read or a write. */
export const troubleInWords = (message) =>
  message.replace(/the peers that answered may be stale, at height \d+\. Check your connection, and whether the log has stopped\.[^.]*\./i, "your peer cannot tell whether it has the latest bookings. Check the office's connection.").replace(/ A read that names a height[^.]*\./, "");

const REPLAY = / That is the answer that this request key first got.*/s;

/** A refusal that is given again under its request key ends by telling a program so. */
export const firstAnswer = (message) => message.replace(REPLAY, "");

/** The result of a spreadsheet's row. Its times and its columns' names stay, since they may show what to write in the file. */
export const inSheetsWords = (message) =>
  troubleInWords(message)
    .replace(REPLAY, " That was the answer when it was first sent, and may no longer hold. Check again.")
    .replace(/ask for a second (door|one) \(`second_door`, `--second-door`\)/, "choose “Allow second doors…”")
    .replace("(`sync`, `--sync`)", "by the tick above")
    .replace("(`rebook`, `--rebook`)", "by the tick above")
    .replace(/send a new request with give_up_approval.*approval/s, "tick that above")
    .replace("(`date_order`, `--date-order`)", "under “Mapping of columns”")
    .replace("(`adopt`, `--adopt`)", "by giving its time in this row")
    .replace("name it in `ignore` (`--ignore`)", "tick it above as one to ignore");

/** A refusal of what was entered in a form. */
export const inFormsWords = (message) => REWORDED.reduce((words, pair) => words.replace(...pair), withPlainTimes(message));
