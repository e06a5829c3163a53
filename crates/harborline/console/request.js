// Sees one write through, and says whether it was saved.
//
// While one is unconfirmed no other begins, since that could give one load two doors. It is remembered across a
// reload, and is sent again under its first name until its result is known, so that it takes effect once.

import { $, fill, h, number } from "./dom.js";
import { Refusal, explain, pause, write } from "./gateway.js";
import { announce, onChange } from "./live.js";
import { where } from "./time.js";

const RETRY_MS = 2000;

let isSending = false;
/** The appointment or the trailer space that the result on screen speaks of, as it then was. */
let subject = null;

const pending = () => JSON.parse(sessionStorage.getItem("pending"));

/**
 * `words` has what to say while `doing` it, and once it is `done`. Returns the answer, with `isSaved`, or nothing if
 * the result is not known.
 */
export async function request(method, path, body, words) {
  if (pending()) return void $("result").querySelector("button")?.focus();
  sessionStorage.setItem("pending", JSON.stringify({ method, path, body, words, name: crypto.randomUUID() }));
  say("", [h("b", `${words.doing}…`), " Waiting for the federation to sign."]);
  return settle(true);
}

/** Goes on with a write that was unconfirmed when the page was loaded. */
export const resumeRequest = () => pending() && !isSending && settle(false);

async function settle(isFirst) {
  const sent = pending();
  isSending = true;
  for (; pending()?.name === sent.name; isFirst = false) {
    if (!isFirst) sayUnconfirmed(sent.words);
    const answer = await write(sent).then(
      (answer) => ({ result: "done", ...answer }),
      (error) => ({ result: error instanceof Refusal ? (error.body.result ?? "failed") : "unknown", message: explain(error), status: error.status }),
    );
    if (pending()?.name !== sent.name) break;
    // Under a name, any other answer is the request's own, whichever try gets it.
    if (answer.result !== "unknown") {
      sessionStorage.removeItem("pending");
      isSending = false;
      return conclude(answer, sent.words);
    }
    sayUnconfirmed(sent.words);
    fill($("result").querySelector(".why"), ` ${answer.message.replace("Not confirmed: ", "The reason: ")}`);
    // The write itself may be the next change, and must not be shown beside "not confirmed".
    const waiting = new AbortController();
    await Promise.race([pause(RETRY_MS), new Promise((resume) => onChange(resume, waiting.signal))]);
    waiting.abort();
  }
}

function conclude(answer, words) {
  const [{ result, height, appointment }, isSaved] = [answer, ["booked", "done"].includes(answer.result)];
  if (isSaved) {
    say("good", [h("b", words.done), appointment && ` ${appointment.sequence ? "to" : "for"} ${where(appointment)}`, ".", height && ` Certified in block ${number(height)}.`]);
    subject = appointment ?? (answer.space && { ...answer.space, height });
    announce(height ?? 0, appointment);
  } else {
    // A dispatcher needs neither the offsets of the gateway's times nor the names of its parameters.
    const words = answer.message.replace(/(\d{4}-\d\d-\d\d)T(\d\d:\d\d):00[+-]\d\d:\d\d/g, "$2 on $1");
    say(result === "taken" ? "wary" : "bad", words.replace("with `strand`", "all the same"));
  }
  return { ...answer, isSaved };
}

function sayUnconfirmed(words) {
  if ($("result").querySelector(".unconfirmed")) return;
  const abandon = () => {
    sessionStorage.removeItem("pending");
    isSending = false;
    say("wary", "That request may still be saved. Look for it before you book elsewhere.");
  };
  const said = [h("b", `Not confirmed yet. ${words.doing}`), " may still be saved, so do not book elsewhere. The console keeps asking.", h("span.why")];
  say("wary.unconfirmed", said, h("button", { onclick: abandon }, "Stop asking"));
}

function say(tone, words, button) {
  subject = null;
  const dismiss = !pending() && h("button.close", { onclick: clearResult, "aria-label": "Dismiss" }, "×");
  fill($("result"), h(`div.note.${tone}`, h("p", words), button, dismiss));
}

/** A write that is not settled stays on screen. */
export const clearResult = () => pending() || fill($("result"));

/** "Booked" goes once a colleague has moved or cancelled that appointment. */
export const outdate = (appointment) => subject && appointment?.id === subject.id && appointment.sequence > subject.sequence && clearResult();

/** Likewise once a colleague has given that trailer space back. */
export const outdateSpace = (run) => subject?.pallets && run.height >= subject.height && !run.bookings.some(({ id }) => id === subject.id) && clearResult();

onChange(({ appointment }) => outdate(appointment));
