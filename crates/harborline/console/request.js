// Sees one write through, and says whether it was saved.
//
// While one is unconfirmed no other begins in any tab, since that could give one load two doors. The browser remembers
// it, and every tab that knows of it sends it again under its first name until it has the result. It takes effect once.

import { $, fill, h, number } from "./dom.js";
import { Refusal, explain, pause, write } from "./gateway.js";
import { announce, onChange } from "./live.js";
import { session } from "./session.js";
import { where } from "./time.js";

const RETRY_MS = 2000;

/** The write that this tab is seeing through. */
let sending = null;
/** The appointment or the trailer space that the result on screen speaks of, as it then was. */
let subject = null;

/** Another firm's peer may come to have this address, and must not be sent this firm's write. */
const slot = () => `pending ${session.broker}`;
const pending = () => JSON.parse(localStorage.getItem(slot()));
const remember = (sent) => localStorage.setItem(slot(), JSON.stringify(sent));
const isPending = ({ name }) => pending()?.name === name;
/** A write that another tab has settled is still asked for here, to learn its result. One that was given up is not. */
const isWanted = (sent) => sending === sent && (isPending(sent) || localStorage.getItem("settled") === sent.name);

/**
 * `words` has what to say while `doing` it, and once it is `done`. Returns the answer, with `isSaved`, or nothing if
 * the result is not known.
 */
export async function request(method, path, body, words) {
  resumeRequest();
  if (sending) return void $("result").querySelector("button")?.focus();
  const sent = { method, path, body, words, name: crypto.randomUUID() };
  remember(sent);
  return settle(sent, true);
}

/** Goes on with a write that another tab, or this one before it was loaded, has left unconfirmed. */
export const resumeRequest = () => session.mayWrite && !sending && pending() && settle(pending(), false);

async function settle(sent, isFirst) {
  sending = sent;
  if (isFirst) say("", [h("b", `${sent.words.doing}…`), " Waiting for the federation to sign."]);
  else sayUnconfirmed(sent);
  while (isWanted(sent)) {
    const answer = await write(sent).then(
      (answer) => ({ result: "done", ...answer }),
      (error) => ({ result: error instanceof Refusal ? (error.body.result ?? "failed") : "unknown", message: explain(error), status: error.status }),
    );
    if (sending !== sent) return;
    // Under a name, any other answer is the request's own, whichever try gets it.
    if (answer.result !== "unknown") {
      if (isPending(sent)) {
        localStorage.setItem("settled", sent.name);
        localStorage.removeItem(slot());
      }
      sending = null;
      return conclude(answer, sent);
    }
    if (isPending(sent) && !pending().isUnconfirmed) remember({ ...sent, isUnconfirmed: true });
    sayUnconfirmed(sent);
    fill($("result").querySelector(".why"), ` ${answer.message.replace("Not confirmed: ", "The reason: ")}`);
    // The write itself may be the next change, and must not be shown beside "not confirmed".
    const waiting = new AbortController();
    await Promise.race([pause(RETRY_MS), new Promise((resume) => onChange(resume, waiting.signal))]);
    waiting.abort();
  }
  if (sending === sent) abandon(sent);
}

function abandon(sent) {
  if (isPending(sent)) localStorage.removeItem(slot());
  sending = null;
  say("wary", `${sent.words.doing} may still be saved. Look for it before you book elsewhere.`);
}

function conclude(answer, { words }) {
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

function sayUnconfirmed(sent) {
  if ($("result").querySelector(".unconfirmed")) return;
  const said = [h("b", `Not confirmed yet. ${sent.words.doing}`), " may still be saved, so do not book elsewhere. The console keeps asking.", h("span.why")];
  say("wary.unconfirmed", said, h("button", { onclick: () => abandon(sent) }, "Stop asking"));
}

function say(tone, words, button) {
  subject = null;
  const dismiss = !sending && h("button.close", { onclick: clearResult, "aria-label": "Dismiss" }, "×");
  fill($("result"), h(`div.note.${tone}`, h("p", words), button, dismiss));
}

/** A write that is not settled stays on screen. */
export const clearResult = () => sending || fill($("result"));

/** "Booked" goes once a colleague has moved or cancelled that appointment. */
export const outdate = (appointment) => subject && appointment?.id === subject.id && appointment.sequence > subject.sequence && clearResult();

/** Likewise once a colleague has given that trailer space back. */
export const outdateSpace = (run) => subject?.pallets && run.height >= subject.height && !run.bookings.some(({ id }) => id === subject.id) && clearResult();

onChange(({ appointment }) => outdate(appointment));
addEventListener("storage", () => !document.hidden && pending()?.isUnconfirmed && resumeRequest());
