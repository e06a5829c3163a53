// Asks before anything is lost, overridden or booked twice. Every such question is made here.
//
// No press answers yes by itself, so a repeated press cannot, however late it comes and wherever it lands. Yes takes a tick
// and then a button. The choice that changes nothing lies between the two, where a finger that drifts must meet it.

import { button, checkbox, fill, form, h } from "./dom.js";
import { writeButton } from "./session.js";

/**
 * Says `words`, above any `fields`. `yes` and `no` are each a button's words and what it does. `yes` is given the question's fields
 * and the question, which is a form. Unless it `isLocal`, `yes` is a write.
 */
export function question(words, { yes: [yesWords, act], no: [noWords, keep], fields, isLocal }) {
  const sure = checkbox("Yes, I am sure", { required: "" });
  function submit(entered) {
    // A question that stays, after a refusal, must be answered afresh.
    sure.control.checked = false;
    act(entered, asking);
  }
  const asking = form(submit, h("p.note.wary", words), fields, sure, button(noWords, keep), isLocal ? h("button.primary", yesWords) : writeButton(yesWords));
  return Object.assign(asking, { className: "question", tabIndex: -1 });
}

/** Puts a question in `box`, in sight and with the keyboard. No control that answers it has the keyboard at first. */
export function pose(box, asking) {
  fill(box, asking);
  (asking.querySelector("input:not([type=checkbox])") ?? asking).focus({ preventScroll: true });
  asking.scrollIntoView({ block: "nearest" });
}

/** A box with the controls that `offer` makes. Each is given `ask`, which puts a question in their place until it is declined. */
export function askingBox(offer) {
  const box = h("div.stack");
  const ask = (words, { no, ...more }) => pose(box, question(words, { no: [no, () => box.restore().querySelector("button").focus()], ...more }));
  Object.assign(box, { ask, restore: () => fill(box, offer(ask)) });
  return box.restore();
}

/** A box to put after a form, for what the answer to that form asks. Any edit of the form withdraws the question. */
export function objections(content) {
  const box = h("div.stack", { role: "alert" });
  content.addEventListener("input", () => fill(box));
  function leave() {
    fill(box);
    content.querySelector("input:enabled, select:enabled")?.focus();
  }
  // The keyboard stays in the form, where the next load may be being typed.
  box.say = (words, yes) => fill(box, yes ? question(words, { yes, no: ["Go back", leave] }) : h("p.note.wary", words)).scrollIntoView({ block: "nearest" });
  return box;
}
