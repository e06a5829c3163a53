// Sees one write through, and says whether it was saved.
//
// While one is unconfirmed no other begins, since that could give one load two slots. It is remembered across a
// reload, and is only ever sent again under its first name, so that it takes effect once.

import { $, fill, h, number } from "./dom.js";
import { Refusal, write } from "./gateway.js";

let isSending = false;

const pending = () => JSON.parse(sessionStorage.getItem("pending"));

/** `words` has what to say while `doing` it, once it is `done`, and if it is `undone`. Returns whether it was saved. */
export async function request(path, body, words) {
  if (pending()) {
    $("result").querySelector("button")?.focus();
    return false;
  }
  sessionStorage.setItem("pending", JSON.stringify({ path, body, words, name: crypto.randomUUID() }));
  return settle(true);
}

async function settle(isFirst) {
  if (isSending) return false;
  const [{ path, body, words, name }, began] = [pending(), performance.now()];
  isSending = true;
  say("", h("b", `${words.doing}…`), " Waiting for the federation to sign.");
  const answer = await write(path, body, name).catch((error) => ({
    result: error instanceof Refusal ? "failed" : "unknown",
    message: error.message,
  }));
  isSending = false;

  // That a second try failed says nothing about the first.
  if (answer.result === "unknown" || (!isFirst && ["failed", "denied"].includes(answer.result))) {
    doubt();
    return false;
  }
  sessionStorage.removeItem("pending");
  const isSaved = ["booked", "done"].includes(answer.result);
  if (isSaved) {
    const wait = answer.repeat ? "" : `, after ${number((performance.now() - began) / 1000, 1)} s`;
    say("good", h("b", `${words.done}.`), ` Certified in block ${number(answer.height)}${wait}.`);
  } else if (answer.result === "taken") {
    const holders = [...new Set(answer.holders.map((row) => row.writer))];
    const who = `${holders.join(" and ") || "someone else"} ${holders.length > 1 ? "have" : "has"} that time`;
    say("wary", h("b", `${words.undone}: ${who}.`), " Nothing changed. Choose another slot.");
  } else {
    say("bad", answer.message);
  }
  return isSaved;
}

function doubt() {
  const abandon = () => {
    sessionStorage.removeItem("pending");
    say("wary", "That request may still be saved. Watch the calendar for it.");
  };
  say("wary", h("b", `Not confirmed yet. ${pending().words.doing}`), " may still be saved. Check before you book elsewhere.");
  const check = h("button.primary", { onclick: () => settle(false) }, "Check again");
  $("result").firstChild.append(h("div.row", check, h("button", { onclick: abandon }, "Stop checking")));
}

const say = (tone, ...words) => fill($("result"), h(`div.note.${tone}`, h("p", words)));

if (pending()) doubt();
