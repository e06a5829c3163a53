// The panel beside the view, or over it on a phone. It holds one thing at a time.

import { $, fill, h } from "./dom.js";
import { keyed } from "./live.js";
import { pose, question } from "./question.js";
import { clearResult } from "./request.js";
import { guardWork } from "./session.js";

/** What keeps the open panel up to date, and the control that opened it. */
let [run, opener] = [null, null];
let [running, page] = [new AbortController(), AbortSignal.abort()];

/**
 * `follow` is given a signal, and is started again whenever the tab comes back into sight. Typed work is not replaced unasked,
 * unless its form `isDone`: saved, left by its own button, or carried into the new content.
 */
export function openPanel(content, follow, { keepsResult = false, isDone = keepsResult } = {}) {
  if (!isDone && hasTypedWork()) return askToDiscard(() => openPanel(content, follow, { isDone: true }));
  if (!keepsResult) clearResult();
  if (!$("panel").contains(document.activeElement) && document.activeElement !== document.body) opener = document.activeElement;
  const close = h("button.close", { onclick: () => leavePanel(), "aria-label": "Close" }, "×");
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
  fill($("panel"));
  running.abort();
  run = null;
  if (isOpen) (opener?.isConnected ? opener : opener?.dataset.key && keyed(opener.dataset.key))?.focus();
}

const isChanged = (input) => (input.type === "checkbox" ? input.checked !== input.defaultChecked : input.value !== input.defaultValue);

/** A form that is being sent is locked. A question's tick is no work. */
const hasTypedWork = () => [...$("panel").querySelectorAll("form input:enabled:not(.question [type=checkbox])")].some(isChanged) || Boolean($("panel").querySelector("form.edited > fieldset:enabled"));

guardWork(hasTypedWork);

const discarding = h("div.discard", { role: "alert" });
$("panel").addEventListener("input", ({ target }) => discarding.contains(target) || discarding.remove());
$("panel").addEventListener("submit", ({ target }) => discarding.contains(target) || discarding.remove());

function keepTyped() {
  discarding.remove();
  $("panel").querySelector("input:enabled")?.focus();
}

function askToDiscard(discard) {
  pose($("panel").appendChild(discarding), question("Discard what you typed?", { yes: ["Discard it", discard], no: ["Keep typing", keepTyped], isLocal: true }));
}

/** Esc goes back, so it never answers yes. */
export const escapePanel = () => (discarding.isConnected ? keepTyped() : leavePanel());

/** Closes the panel. If that would discard what was typed, it asks instead. */
export const leavePanel = () => (hasTypedWork() ? askToDiscard(closePanel) : closePanel());

export const heading = (title, words) => h("div", h("h2.title", title), words && h("p.quiet", words));
