// The panel beside the view, or over it on a phone. It holds one thing at a time.

import { $, button, fill, h } from "./dom.js";
import { keyed } from "./live.js";
import { clearResult } from "./request.js";

/** What keeps the open panel up to date, and the control that opened it. */
let [run, opener] = [null, null];
let [running, page] = [new AbortController(), AbortSignal.abort()];

/** `follow` is given a signal, and is started again whenever the tab comes back into sight. */
export function openPanel(content, follow, { keepsResult = false } = {}) {
  if (!keepsResult) clearResult();
  if (!$("panel").contains(document.activeElement) && document.activeElement !== document.body) opener = document.activeElement;
  const close = h("button.close", { onclick: closePanel, "aria-label": "Close" }, "×");
  fill($("panel"), content, close);
  run = follow;
  runPanel(page);
  ($("panel").querySelector("[autofocus]") ?? $("panel")).focus();
}

export function runPanel(signal) {
  running.abort();
  [running, page] = [new AbortController(), signal];
  run?.(AbortSignal.any([running.signal, page]));
}

/** For a panel that now has other things to follow. */
export const rerunPanel = () => runPanel(page);

export function closePanel() {
  const isOpen = $("panel").hasChildNodes();
  running.abort();
  run = null;
  fill($("panel"));
  if (isOpen) (opener?.isConnected ? opener : opener?.dataset.key && keyed(opener.dataset.key))?.focus();
}

const isChanged = (input) => (input.type === "checkbox" ? input.checked !== input.defaultChecked : input.value !== input.defaultValue);

/** A form that is being sent is locked. */
const hasTypedWork = () => [...$("panel").querySelectorAll("form input:enabled")].some(isChanged);

/** Esc is easily pressed by mistake, so only a second one discards what was typed. */
export const escapePanel = () => ($("panel").querySelector(".discard") ? closePanel() : leavePanel());

/** Closes the panel. If that would discard what was typed, it asks instead. */
export function leavePanel() {
  if (!hasTypedWork()) return closePanel();
  $("panel").querySelector(".discard")?.remove();
  const question = h("div.note.wary.discard", { role: "alert" }, h("p", "Discard what you typed? Press Esc again to do so."), button("Discard it", closePanel));
  $("panel").addEventListener("input", () => question.remove(), { once: true });
  $("panel").appendChild(question).scrollIntoView({ block: "nearest" });
}

export const heading = (title, words) => h("div", h("h2.title", title), words && h("p.quiet", words));
