// What a dispatcher must hear of, in whichever view. A notice stays until it is acted on, hidden or no longer true.

import { $, h } from "./dom.js";
import { go } from "./place.js";

/** `open` shows the subject in the panel. With `until`, the notice outlasts that, and goes when that signal aborts. It may have more `actions`. */
export function notify(tone, words, { open, until, onHide, actions }) {
  function show() {
    if (!until) notice.remove();
    if (!$("work").hidden) return open();
    addEventListener("hashchange", () => open(), { once: true });
    go({ view: "day" });
  }
  function hide() {
    notice.remove();
    onHide?.();
  }
  const buttons = [actions, open && h("button.link", { onclick: show }, "Show it"), h("button.link", { onclick: hide }, "Hide")];
  const notice = $("notices").appendChild(h(`div.note.${tone}`, h("p", words), buttons));
  until?.addEventListener("abort", () => notice.remove());
}
