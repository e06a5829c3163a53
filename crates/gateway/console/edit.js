// The form that changes an appointment's load and details.

import { openAppointment } from "./appointment.js";
import { findElsewhere } from "./booking.js";
import { button, field, fill, form, h, input } from "./dom.js";
import { url } from "./gateway.js";
import { notify } from "./notices.js";
import { heading, openPanel } from "./panel.js";
import { objections } from "./question.js";
import { inTurn } from "./request.js";
import { writeButton } from "./session.js";
import { capital, isSame } from "./states.js";
import { where } from "./time.js";

export function openEdit(appointment) {
  const { id, details, version } = appointment;
  const load = input(null, appointment.load, { required: "", autofocus: "" });
  const hasNotes = Object.keys(details ?? {}).some((name) => name.toLowerCase() === "notes");
  // Details that are not text are a program's, and go back as they came. Without `rawJSON` a long number could not.
  const texts = Object.entries(JSON.rawJSON ? { ...(!hasNotes && { notes: "" }), ...details } : {}).filter(([, value]) => typeof value === "string");
  const fields = texts.map(([, value]) => input(null, value)).map((control, at) => ({ name: texts[at][0], control, first: control.value }));

  async function save(isWanted) {
    const changed = new Map(fields.filter(({ control, first }) => control.value !== first).map(({ name, control }) => [name, control.value]));
    const kept = [...Object.entries(details ?? {}), ...changed].filter(([name]) => changed.get(name) !== "");
    const changes = { load: load.value, ...(changed.size && { details: Object.fromEntries(kept) }) };
    const words = { doing: `Saving ${load.value}`, done: `Saved ${load.value}` };
    async function attempt(send) {
      const warning = !isSame(appointment.load, changes.load) && (await findElsewhere({ ...appointment, ...changes }));
      const answer = await send("PATCH", url`/v1/appointments/${id}`, { ...changes, replaces: version ?? 0 }, { ...words, warning, mustBeFirst: !isWanted });
      if (answer?.twin && content.isConnected) asked.say(`Not saved yet. ${answer.twin}`, ["Save it all the same", () => save(true)]);
      else if (answer?.twin) notify("wary", `${appointment.load} was not changed to ${changes.load}. ${answer.twin}`, {});
      return answer;
    }
    fill(asked);
    const answer = await inTurn(words.doing, attempt, content);
    if (answer?.isSaved && content.isConnected) openAppointment(answer.appointment ?? { ...appointment, ...changes }, { keepsResult: true });
  }
  const content = form(
    () => save(),
    heading("Edit the load", where(appointment)),
    field("Load", load),
    fields.map(({ name, control }) => field(capital(name), control)),
    h("div.row", writeButton("Save"), button("Leave it", () => openAppointment(appointment))),
  );
  const asked = objections(content);
  openPanel([content, asked]);
  load.select();
}
