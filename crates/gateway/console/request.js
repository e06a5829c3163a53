// Sends the writes of all of a browser's tabs in turn, and says whether each was saved.
//
// While one is unconfirmed a new one is refused, since that could give one load two doors. The browser remembers
// it, and every tab that knows of it sends it again under its first name until it has the result. It takes effect once.
// One that was left behind may have been booked in another way since, so only a dispatcher sends that on.
// One that is no longer asked for is set aside with its name. It holds up only the bookings of its own load.

import { $, count, fill, h, number, whileLocked } from "./dom.js";
import { Refusal, explain, get, parse, pause, token, url, withoutLead, write } from "./gateway.js";
import { POLLED_MS, announce, follow, onChange } from "./live.js";
import { notify } from "./notices.js";
import { actButton, session } from "./session.js";
import { changeInWords, condition, holdsDoor, isSame, remedy } from "./states.js";
import { dayOf, exactClock, length, where } from "./time.js";
import { firstAnswer, inFormsWords } from "./words.js";

const RETRY_MS = 2000;
/** Longer than a try can take, with the wait that follows it in a hidden tab. */
const LEFT_MS = 300_000;

/** The write that this tab is seeing through. */
let sending = null;
/** Ends the turn of that write, without waiting for the try that is on its way. */
let giveUp = () => {};
/** How many of this tab's writes wait for their turn, and the one that was last requested, until it is answered. */
let [waitingCount, newest] = [0, null];
/** The `path` of what the result on screen speaks of, how to tell that the result `isPast`, and what to do once it is `outdated`. */
let subject = null;
let [following, page] = [new AbortController(), AbortSignal.abort()];

/** Another firm's peer may come to have this address, and must not be sent this firm's write. */
const slot = () => `pending ${session.broker}`;
const pending = () => parse(localStorage.getItem(slot()));
const remember = (sent) => localStorage.setItem(slot(), JSON.stringify(sent));
const isPending = ({ name }) => pending()?.name === name;
/** A write that another tab has settled is still asked for here, to learn its result. One that was given up is not. */
const isWanted = (sent) => sending === sent && (isPending(sent) || localStorage.getItem("settled") === sent.name);

const asideSlot = (name) => `aside ${session.broker} ${name}`;
const asides = () => Object.entries(localStorage).filter(([key]) => key.startsWith(asideSlot(""))).map(([, sent]) => parse(sent));

const noteTry = () => localStorage.setItem(`tried ${session.broker}`, JSON.stringify({ federation: session.federation, edition: "{{edition}}", at: Date.now() }));

/** Whether no tab has asked for the write for long, or it was last sent to another federation, or by another release's page. */
function isLeft(sent) {
  const { federation, edition, at } = JSON.parse(localStorage.getItem(`tried ${session.broker}`)) ?? {};
  return isPending(sent) && (federation !== session.federation || edition !== "{{edition}}" || Math.abs(Date.now() - at) > LEFT_MS);
}

/**
 * Runs `work` once every write that was entered before it, in any tab, has been answered. `work` is given the only function that
 * sends a write. Returns what `work` does, or `{ isUnsent: true }` after a notice that says why it was not run.
 * The `form` that the write was read from is locked until then.
 */
export async function inTurn(doing, work, form) {
  if (pending()?.isUnconfirmed) resumeRequest();
  if ($("result").querySelector(".unconfirmed, .left")) {
    notify("bad", [h("b", doing), " was not sent, since an earlier request was not confirmed. Enter it again if it is still wanted."], {});
    // A repeated key must not send on a write that was left behind.
    ($("result").querySelector(".unconfirmed button") ?? Object.assign($("result"), { tabIndex: -1 })).focus();
    return { isUnsent: true };
  }
  const waiting = new AbortController();
  if (waitingCount || pending()) notify("wary", [h("b", doing), " has not been sent yet: it waits for the request before it."], { until: waiting.signal });
  addEventListener("beforeunload", (event) => event.preventDefault(), { signal: waiting.signal });
  waitingCount += 1;
  const turn = navigator.locks.request(slot(), async () => {
    // A tab that was closed has left its write behind.
    while (sending || pending()) await (sending ? pause(100) : resume());
    waitingCount -= 1;
    waiting.abort();
    return work(send);
  });
  return form ? whileLocked(form, turn) : turn;
}

/** Sends a write in its turn, as `send` does. The same write twice in a row, before its answer has come, is one write. */
export function request(method, path, body, words, form) {
  const text = JSON.stringify([method, path, body]);
  if (newest?.text === text) return form ? whileLocked(form, newest.answer) : newest.answer;
  const answer = inTurn(words.doing, (send) => send(method, path, body, words), form).finally(() => newest?.answer === answer && (newest = null));
  newest = { text, answer };
  return answer;
}

/**
 * `words` has what to say while `doing` it, and once it is `done`, with any `warning`. With `hasNotice`, the caller gives notice of a
 * failure. A booking names its `load`. Returns the answer, with `isSaved`, or nothing if the result is not known.
 * With `readBack`, the result names the appointment as its `path` gives it once the write is saved, after that `verb`.
 * One that `mustBeFirst` is not saved if the gateway finds that its load has a door or pallets there. The answer's `twin` then says what it has.
 * One that `isRepeatable` makes something match, and so needs no stored answer. Its answer `wasRetried` if an earlier try may have done the work.
 * A write to another firm's appointment names the path of that `subject`.
 */
async function send(method, path, body, words) {
  const sent = { method, path, body, words, scope: session.scope, name: (words.mustBeFirst ? "harborline-first:" : words.isRepeatable ? "harborline-generated:" : "") + crypto.randomUUID() };
  const earlier = words.load && asides().find((each) => isSame(each.words.load, words.load));
  if (earlier && JSON.stringify([earlier.path, earlier.body]) === JSON.stringify([path, body])) return takeUp(earlier);
  if (earlier) {
    showAsides(true);
    return conclude({ result: "failed", message: `Nothing was sent: “${earlier.words.doing}” was never confirmed, and may have been saved. First send that again, or forget it.` }, sent);
  }
  try {
    noteTry();
    remember(sent);
  } catch {
    return conclude({ result: "failed", message: "Nothing was sent: the browser has no room to remember this request. If it is a spreadsheet, split it." }, sent);
  }
  return seeThrough(sent, true);
}

/** Asks again, in its turn, for a write that was set aside, unless another tab has done so. */
function takeUp(sent) {
  if (!localStorage.getItem(asideSlot(sent.name))) return;
  forget(sent);
  noteTry();
  remember({ ...sent, isUnconfirmed: false });
  return seeThrough(pending(), true);
}

function forget({ name }) {
  localStorage.removeItem(asideSlot(name));
  showAsides();
}

/** The names of the writes that were set aside when their notices were given, and what ends those. */
let [asideNames, asideNotices] = ["", new AbortController()];

/** Gives each write that is set aside a notice. With `isUrgent`, one that was hidden comes back. */
export function showAsides(isUrgent) {
  const all = session.mayWrite || session.mayMark ? asides() : [];
  const names = all.map(({ name }) => name).sort().join();
  if (names === asideNames && !isUrgent) return;
  asideNotices.abort();
  [asideNames, asideNotices] = [names, new AbortController()];
  const link = (words, onclick) => actButton(words, onclick, { class: "link writes" });
  for (const sent of all) {
    const actions = [link("Send it again", () => inTurn(sent.words.doing, () => takeUp(sent))), link("Forget it", () => forget(sent))];
    notify("wary", [h("b", sent.words.doing), " was never confirmed. Sending it again cannot save it twice."], { actions, until: asideNotices.signal });
  }
}

const resume = () => seeThrough(pending(), false);

/** Goes on with a write that another tab, or this one before it was loaded, has left unconfirmed. */
export const resumeRequest = () => (session.mayWrite || session.mayMark) && !sending && pending() && resume();

async function seeThrough(sent, isFirst) {
  const answer = await Promise.race([new Promise((end) => (giveUp = end)), settle(sent, isFirst)]);
  // The next write is about to take this result's place on screen.
  const result = waitingCount > 0 && $("result").querySelector(".note:not(.good) p");
  if (result && (answer?.isSaved || !(isFirst && sent.words.hasNotice))) notify("wary", [answer?.isSaved === false && h("b", `${sent.words.doing}: `), result.textContent], {});
  return answer;
}

async function settle(sent, isFirst) {
  sending = sent;
  if (isFirst) say("", [h("b", `${sent.words.doing}…`), " Waiting for the federation to sign."]);
  else sayUnconfirmed(sent);
  // The next token may be another firm's.
  const bearer = token.get();
  let wasRetried = !isFirst;
  while (isWanted(sent)) {
    if (isLeft(sent)) {
      sayLeft(sent);
      await pause(RETRY_MS);
      continue;
    }
    if (isPending(sent)) noteTry();
    // A try may take over a minute to fail. The page knows sooner that nothing can be saved.
    const watch = setInterval(() => session.isHalted && isWanted(sent) && doubt(sent), 250);
    const answer = await tryWrite(sent, bearer);
    clearInterval(watch);
    if (sending !== sent) return;
    // Under a name, any other answer is the request's own, whichever try gets it.
    if (answer.result !== "unknown") {
      if (isPending(sent)) {
        localStorage.setItem("settled", sent.name);
        localStorage.removeItem(slot());
      }
      sending = null;
      return conclude({ ...answer, wasRetried }, sent);
    }
    wasRetried = true;
    doubt(sent);
    fill($("result").querySelector(".why"), ` ${causeIn(answer.message)}`);
    // The write itself may be the next change, and must not be shown beside "not confirmed".
    const waiting = new AbortController();
    await Promise.race([pause(RETRY_MS), new Promise((resume) => onChange(resume, waiting.signal))]);
    waiting.abort();
  }
  if (sending === sent) abandon(sent);
}

/** Says here and in every tab that the result of a write is not known. */
function doubt(sent) {
  if (isPending(sent) && !pending().isUnconfirmed) remember({ ...sent, isUnconfirmed: true });
  sayUnconfirmed(sent);
}

const readSoon = (path) => get(path, AbortSignal.timeout(RETRY_MS * 5)).catch(() => null);

async function tryWrite(sent, bearer) {
  try {
    const answer = await write(sent, bearer);
    if (sent.words.readBack && answer.result === "done") {
      const now = await readSoon(sent.words.readBack.path);
      if (!now) return { ...answer, isUnread: true };
      return { ...answer, [now.state === "booked" && !now.stranded ? "appointment" : "current"]: now };
    }
    // A batch is settled only once every row is.
    return answer.rows?.find((row) => row.result === "unknown") ?? { result: "done", ...answer };
  } catch (error) {
    // That this token may not make the write says nothing of the try that another token made.
    if (error.status === 403 && sent.scope !== session.scope) return { result: "unknown", message: "This token may not ask. Sign in as before to find out." };
    const { result = "failed", kind, repeat, other } = error instanceof Refusal ? error.body : { result: "unknown" };
    return { result, message: explain(error), kind, repeat, other, otherNow: other && (await readSoon(url`/v1/appointments/${other}`)) };
  }
}

/** The gateway goes on to tell a program how to use its request key, which the console does for its user. */
const causeIn = (message) => message.replace("Not confirmed: ", "The reason: ").replace(/ This request may have been saved.*/s, "").replace(/(\.|:|, and) try again\b.*/is, ".");

function setAside(sent) {
  const isOpen = isPending(sent);
  abandon(sent);
  if (isOpen) localStorage.setItem(asideSlot(sent.name), JSON.stringify(sent));
  showAsides();
}

function abandon(sent) {
  if (isPending(sent)) localStorage.removeItem(slot());
  sending = null;
  say("wary", `${sent.words.doing} may still be saved. Look for it before you book elsewhere.`);
  giveUp();
}

function conclude(answer, { path, words }) {
  const [{ result, height, appointment, stranded }, isSaved] = [answer, ["booked", "done", "partial"].includes(answer.result)];
  if (isSaved && answer.current_appointments) {
    say("wary", `${words.done}, but some of it has been changed or given up since.`);
    announce(height ?? 0);
  } else if (answer.rows) {
    say("wary", words.done);
  } else if (isSaved && answer.isUnread) {
    say("wary", `${words.done}, but the console could not read whether it still stands. Look at the appointment.`);
    announce(height ?? 0);
  } else if (isSaved && (answer.current || answer.current_space || appointment?.stranded)) {
    // What was saved is no longer true, as when a repeat gives the first answer, or it was saved and cannot be kept.
    say("wary", `${words.done}, but ${answer.current_space ? "the space has since been given back." : since(answer.current ?? appointment)}`);
    announce(height ?? 0);
  } else if (isSaved) {
    // A door may have been booked since the owner was told whom the edit would strand.
    const strands = stranded?.map(({ holder, door, start }) => `${holder} at ${exactClock(start)} on ${dayOf(start)}, door ${door}`).join("; ");
    const waiting = answer.appointments?.flatMap((stop, at) => (condition(stop) ? [`Stop ${at + 1} is only ${stop.state}. ${condition(stop)}`] : []));
    const left = answer.remaining ? `It still has ${count(answer.remaining, "appointment")}. Bar it, and evict again.` : undefined;
    const proviso = appointment ? condition(appointment) : (left ?? waiting?.join(" "));
    const named = words.readBack && appointment ? `${words.readBack.verb} ${appointment.load}` : words.done;
    const done = answer.evicted === undefined ? named : `${words.done}: ${count(answer.evicted, "appointment")}`;
    say(proviso ? "wary" : "good", [h("b", words[appointment?.state] ?? done), appointment && ` ${words.isExtension ? `to ${length(appointment.minutes)}, from` : appointment.change === "moved" ? "to" : "for"} ${where(appointment)}`, ".", proviso && ` ${proviso}`, height && ` Certified in block ${number(height)}.`, strands && ` Stranded: ${strands}. The plan does not allow those, because of this edit or an earlier one.`, words.warning && h("b", ` ${words.warning}`)]);
    // The answer to a repeat tells of a time that may be long past, and its dispatcher has yet to hear of it.
    const outdated = answer.repeat ? () => say("wary", `${words.done}, but it has been changed or given up since.`) : clearResult;
    const { space, appointments: stops } = answer;
    if (appointment) speakOf({ outdated, path: words.subject ?? url`/v1/appointments/${appointment.id}`, isPast: (now) => now.id === appointment.id && (now.sequence > appointment.sequence || now.state === "lapsed") });
    const isPast = (now) => stops.some(({ id, sequence }) => now.id === id && now.sequence > sequence);
    if (stops) speakOf({ outdated, path: url`/v1/appointments/${stops[0].id}`, isPast });
    else if (space) speakOf({ outdated, path: path.replace(/\/space$/, ""), isPast: (run) => run.height >= height && run.bookings?.every(({ id }) => id !== space.id) });
    announce(height ?? 0, appointment);
  } else if (answer.repeat) {
    say("wary", [h("b", `${words.doing} was refused when it was first sent, and that may no longer hold.`), ` Enter it again to ask anew. The answer then: ${inFormsWords(firstAnswer(answer.message))}`]);
  } else {
    const twin = words.mustBeFirst && twinInWords(answer);
    say(result === "taken" || twin ? "wary" : "bad", twin ? `Nothing changed. ${twin}` : inFormsWords(answer.message));
    answer = { ...answer, twin };
  }
  return { ...answer, appointment: answer.current ?? appointment, isSaved };
}

/** What a load has already, if that is why it was refused. Of pallets the gateway tells only in words. */
function twinInWords({ message, other, otherNow }) {
  if (otherNow && holdsDoor(otherNow)) return `${otherNow.load} already has an appointment at ${where(otherNow)}${otherNow.stranded ? ", which must be moved" : ""}.`;
  return (other || message.includes("this load already has")) && withoutLead(inFormsWords(message));
}

function since(now) {
  if (now.state === "lapsed") return "it has since lapsed, and has no door.";
  if (now.stranded) return `it no longer stands: ${remedy(now)}`;
  return `it has since been ${changeInWords(now)}${holdsDoor(now) ? `, and is at ${where(now)}` : ", and has no door"}.`;
}

function sayUnconfirmed(sent) {
  if ($("result").querySelector(".unconfirmed")) return;
  const said = [h("b", `Not confirmed yet. ${sent.words.doing}`), " may still be saved, so do not book elsewhere. The console keeps asking.", h("span.why")];
  say("wary.unconfirmed", said, h("button", { onclick: () => setAside(sent) }, "Stop asking"));
}

function sayLeft(sent) {
  if ($("result").querySelector(".left")) return;
  const said = [h("b", `Never confirmed. ${sent.words.doing}`), " was begun earlier in this browser, and may have been saved. Send it again only if it is still wanted."];
  function resend() {
    noteTry();
    sayUnconfirmed(sent);
  }
  say("wary.left", said, [h("button", { onclick: resend }, "Send it again"), h("button", { onclick: () => abandon(sent) }, "Forget it")]);
}

function say(tone, words, button) {
  speakOf(null);
  const dismiss = !sending && h("button.close", { onclick: clearResult, "aria-label": "Dismiss" }, "×");
  fill($("result"), h(`div.note.${tone}`, h("p", words), button, dismiss));
}

/** A write that is not settled stays on screen. */
export function clearResult() {
  if (sending) return;
  speakOf(null);
  fill($("result"));
}

function speakOf(what) {
  subject = what;
  followResult(page);
}

/** "Booked" goes once a colleague has moved, cancelled or given back what was booked, whatever else is on screen. */
export function followResult(signal) {
  following.abort();
  [following, page] = [new AbortController(), signal];
  if (!subject) return;
  const { path } = subject;
  async function read(signal) {
    const now = await get(path, signal);
    if (!signal.aborted) outdate(now);
    return now;
  }
  follow(AbortSignal.any([following.signal, page]), { read, draw() {}, refused() {}, everyMs: POLLED_MS });
}

const outdate = (now) => now && subject?.isPast(now) && subject.outdated();

onChange(({ appointment }) => outdate(appointment));
addEventListener("storage", () => showAsides());
addEventListener("storage", () => !document.hidden && pending()?.isUnconfirmed && resumeRequest());
