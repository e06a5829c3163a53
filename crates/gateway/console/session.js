// Who is signed in, what they may do, and whether what the page shows can be relied on.

import { $, fill, h, number } from "./dom.js";
import { explain, get, token } from "./gateway.js";

export const session = { federation: null, broker: null, scope: null, mayWrite: false, mayManage: false, mayMark: false, isHalted: false, height: 0, protocol: 0 };

let flowing = new AbortController();
/** Aborts when the log stalls. Reads and streams would then only wait, on the connections that the status needs. */
export const untilStalled = () => flowing.signal;

/** For each part of the page that could not be kept up to date, why not. */
const doubts = new Map();
/** The tone, the state and the trouble that the last status gave. */
let standing = [];

/** Has the browser ask before its user leaves a page that `hasWork`. The page's own reload asks nothing. */
export function guardWork(hasWork) {
  addEventListener("beforeunload", (event) => $("loading").hidden && hasWork() && event.preventDefault());
}

/** Loads the page afresh. Until that is done, a note says so in place of the sign-in form. */
export function reload() {
  $("loading").hidden = false;
  location.reload();
}

/** Asks how the peer and the log are doing, and shows that. Returns the status, if there is one. */
export async function pulse(signal) {
  const bearer = token.get();
  try {
    // A peer that is paused takes the request, and never answers it.
    const soon = AbortSignal.any([signal, AbortSignal.timeout(5000)]);
    const [status, me] = await Promise.all([get("/v1/status", soon), get("/v1/me", soon)]);
    // The heights that the page has reached mean nothing in a federation that was recovered or restored.
    if (session.broker && (session.mayWrite !== me.may_write || session.federation !== status.federation)) reload();
    Object.assign(session, { federation: status.federation, broker: me.broker, scope: me.scope, mayWrite: me.may_write, mayManage: me.may_manage, mayMark: me.may_mark, height: status.height, protocol: status.protocol });
    if (status.stuck) flowing.abort();
    else if (flowing.signal.aborted) flowing = new AbortController();
    const whose = me.name === "owner" ? ` on ${status.name}` : `, as ${me.name}`;
    fill($("who"), h("b", status.broker), h("span.quiet", whose, !me.may_write && !me.may_mark && " (read only)"));
    const block = `block ${number(status.height)}`;
    if (status.trouble) say("bad", "Stopped", status.trouble);
    else if (status.revoked) say("bad", "Not enrolled", "This peer can neither read nor book: it has been revoked, or is not enrolled yet.");
    else if (status.closed_at !== null) say("bad", "Closed", `A resolution closed this federation's log at block ${number(status.closed_at)}, so nothing more can be saved here. What you see may since have changed in a federation that was restored from it.`);
    else if (status.stuck) say("wary", "Stalled", stalled(status.stuck));
    else if (status.serving) say("good", `Live, ${block}`);
    else say("wary", `Catching up, ${block}`);
    return status;
  } catch (error) {
    if (error.status === 401) {
      if (bearer && token.get() === bearer) leave(`You are signed out: ${error.message}.`);
    } else if (!signal.aborted) {
      say("bad", "No answer", `${explain(error)} What you see may be out of date. The console keeps trying.`);
    }
  }
}

/** A sign-in code works once, and is worth nothing after its peer has stopped. */
const isCode = (text) => text.startsWith("hlo-");

/** Says whether the page can go on as it is. The code or the token is sent once, and never tried again. */
export async function signIn(given) {
  const [before, text] = [token.get(), given.trim()];
  // Without TLS, another user's program may have taken the port of a peer that is down.
  if (location.protocol !== "https:" && !isCode(text)) {
    return refuse("That is no sign-in code, and it was not sent: without TLS the console takes no token. Run `harborline console`, with `--as NAME` for a named token.");
  }
  try {
    await token.trade(text);
  } catch (error) {
    if (error.status !== 401) return refuse(explain(error));
    // A link that is opened a second time finds its browser signed in, unless another has been opened since.
    if (isCode(text)) return (Boolean(before) && localStorage.getItem("spent code") === text) || refuse(`You are not signed in: ${error.message}.`);
    return refuse("That is not this peer's token, or it has been revoked.");
  }
  localStorage.removeItem("signed out");
  localStorage.setItem("spent code", isCode(text) ? text : "");
  if (token.get() === before) return true;
  if (before) await token.end(before);
  // What the page holds was read, or typed, for whoever had the last session.
  if (!session.broker) return true;
  reload();
}

/** Whoever tried to sign in must not go on as the last user. */
async function refuse(why) {
  await signOut(why);
  return !session.broker;
}

/** Ends the session, on the peer as well as here. */
export async function signOut(why = "") {
  const bearer = token.get();
  token.forget();
  const hasEnded = !bearer || (await token.end(bearer));
  leave(hasEnded ? why : `${why} This browser is signed out, but your peer did not confirm that it has ended the session.`.trim());
}

/** The reason outlasts the reload, and reaches the other tabs. */
function leave(why) {
  localStorage.setItem("signed out", why);
  token.forget();
  // Nothing that a revoked token has read stays in the page.
  if (session.broker) reload();
}

/** Says why the page asks for a sign-in again, and which writes were left unconfirmed. */
export function explainSignIn() {
  say("bad", null, localStorage.getItem("signed out") ?? "");
  const writes = Object.keys(localStorage).filter((name) => /^(pending|aside) /.test(name));
  const tell = ({ words }) => h("p.note.wary", h("span", h("b", `Not confirmed: ${words.doing}.`), " It may have been saved, so do not book elsewhere. Sign in again to find out."));
  fill($("unconfirmed"), ...writes.map((name) => tell(JSON.parse(localStorage.getItem(name)))));
}

function stalled({ why, waiting_for: names }) {
  const waiting = names.length ? ` It is waiting for ${names.join(", ")}.` : "";
  // Rounds and seats mean nothing to a dispatcher.
  const cause = $("operator").hidden ? "" : ` The cause: ${why}.`;
  return `The federation is stalled, so nothing can be booked. No booking is lost.${cause}${waiting}`;
}

/** Notes why `part` is out of date or, without `why`, that it is up to date again. */
export function doubt(part, why) {
  if (why) doubts.set(part, why);
  else if (!doubts.delete(part)) return;
  say(...standing);
}

export const forgetDoubts = () => doubts.clear();

function say(tone, state, trouble = "") {
  standing = [tone, state, trouble];
  session.isHalted = Boolean(trouble);
  const [why] = doubts.values();
  if (why && !trouble) [tone, state, trouble] = ["wary", "Not live", `What you see may be out of date. ${why}`];
  Object.assign($("pulse"), { className: `pulse ${tone}`, textContent: state, hidden: !state });
  Object.assign($("trouble"), { className: `note ${tone}`, hidden: !trouble });
  // A screen reader reads an alert out each time that it is set.
  if ($("trouble").textContent !== trouble) $("trouble").textContent = trouble;
  $("work").classList.toggle("stale", Boolean(trouble));
  for (const button of document.querySelectorAll("button.writes")) button.disabled = session.isHalted;
}

/** The button that sends a form's write. It is off while nothing can be saved. */
export const writeButton = (words) => h("button.primary.writes", { disabled: session.isHalted && "" }, words);

/** The same for a write that needs no form. */
export const actButton = (words, onclick, more) => h("button.writes", { type: "button", onclick, disabled: session.isHalted && "", ...more }, words);
