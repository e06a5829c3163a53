// Keeps a part of the page up to date. The page draws only what the log has proved, and never what it hopes is so.

import { $, fill, h } from "./dom.js";
import { ANSWER_MS_MAX, changes, explain, pause, repeat, withoutLead } from "./gateway.js";
import { doubt, session, untilStalled } from "./session.js";

/** A part that no stream covers is read this often. */
export const POLLED_MS = 2000;
/** Any other is still read this often, since slots pass and a facility's plan may strand an appointment. */
const WATCHED_MS = 15_000;
/** A read that takes longer is doubted, and is made again with twice the time. */
const READ_MS = 10_000;
/** Keepers hold the last 64 blocks' changes. Older ones have to be rebuilt, and it is quicker to read afresh. */
const RESUME_BLOCKS_MAX = 48;
/** A browser opens six connections to a gateway, for all of its windows, and other requests need some. */
const STREAMS_MAX = 4;

const bus = new EventTarget();

/** Says that block `height` changed something, and which of the firm's appointments if any. If the change `isMissed`, it may be of any. */
export const announce = (height, appointment, isMissed) => bus.dispatchEvent(new CustomEvent("changed", { detail: { height, appointment, isMissed } }));

export const onChange = (listener, signal) => bus.addEventListener("changed", ({ detail }) => listener(detail), { signal });

/**
 * Draws what `read` gives, and again whenever that changes. `stream` is a path whose events say when to read.
 * `refused` is given a refusal that asking again will not mend. Without it, such a refusal is only a doubt.
 */
export function follow(signal, { read, draw, refused, stream, everyMs = WATCHED_MS }) {
  let [height, wanted, drawn, isReading, limitMs] = [null, 0, null, false, READ_MS];
  async function refresh(least = 0) {
    wanted = Math.max(wanted, least);
    if (isReading) return;
    isReading = true;
    while (!signal.aborted) {
      if (height !== null && untilStalled().aborted) {
        await pause(250);
        continue;
      }
      const [late, began] = [AbortSignal.timeout(limitMs), performance.now()];
      try {
        const data = await read(AbortSignal.any([signal, late]));
        if (performance.now() - began < READ_MS) limitMs = READ_MS;
        const shown = JSON.stringify(data, (key, value) => (key === "height" || key === "block_time" ? 0 : value));
        if (signal.aborted) break;
        if (drawn !== shown) draw(data);
        [height, drawn] = [data.height ?? wanted, shown];
        doubt(refresh);
        if (height >= wanted) break;
        await pause(100);
      } catch (error) {
        if (signal.aborted) break;
        drawn = null;
        if (late.aborted) limitMs = Math.min(2 * limitMs, ANSWER_MS_MAX);
        if (refused && [404, 409, 422].includes(error.status)) {
          refused(error.message);
          doubt(refresh);
          break;
        }
        doubt(refresh, explain(error));
        await pause(1000);
      }
    }
    isReading = false;
  }
  signal.addEventListener("abort", () => doubt(refresh));
  onChange((change) => refresh(change.height), signal);
  repeat(signal, everyMs, refresh);
  if (stream) listen(signal, stream, () => height, (event) => event.height > height && refresh(event.height), refresh);
}

/**
 * Hands on a stream's events. After a break it starts again `from` a height. If that is long past, or if there is no
 * stream to spare, it tells `missed` up to which height it cannot say what changed.
 */
export function listen(signal, path, from, heard, missed) {
  async function stream() {
    if (session.height - from() > RESUME_BLOCKS_MAX) missed(session.height);
    for await (const event of changes(path, Math.max(from(), session.height - RESUME_BLOCKS_MAX), AbortSignal.any([signal, untilStalled()]))) {
      doubt(heard);
      heard(event);
    }
  }
  repeat(signal, 250, async () => {
    if (from() === null || untilStalled().aborted) return;
    try {
      if (await withSpareConnection(stream)) return;
      doubt(heard);
      missed(session.height);
    } catch (error) {
      if (!signal.aborted && !untilStalled().aborted) doubt(heard, explain(error));
    }
    await pause(POLLED_MS);
  });
}

/** Runs `work` unless this browser's windows have all the streams that they may. Returns whether it did. */
async function withSpareConnection(work) {
  for (let nth = 0; nth < STREAMS_MAX; nth += 1) {
    if (await navigator.locks.request(`stream ${nth}`, { ifAvailable: true }, (lock) => lock && work().then(() => true))) return true;
  }
  return false;
}

/** Empties the view if it was showing another place, and marks it as not read yet. */
export function beginView() {
  const view = $("view");
  if (view.dataset.place !== location.hash) drawView(h("p.empty", "Reading…"));
  Object.assign(view.dataset, { place: location.hash });
  view.ariaBusy = true;
}

/** The key of the view's control that last had the keyboard. While it has no such control, the view holds the keyboard itself. */
let focusedKey = null;

/** Replaces the view, and keeps the keyboard's place and the scroll. */
export function drawView(...content) {
  const view = $("view");
  const [hasFocus, { scrollTop, scrollLeft }] = [view.contains(document.activeElement), view];
  if (document.activeElement !== view) focusedKey = document.activeElement.dataset.key;
  Object.assign(fill(view, content), { ariaBusy: false, scrollTop, scrollLeft });
  if (hasFocus && focusedKey) (keyed(focusedKey) ?? view.querySelector("button[data-key]") ?? view).focus({ preventScroll: document.activeElement !== view });
}

export const drawRefusal = (why) => drawView(h("p.empty", withoutLead(why)));

/** The view's control with this key, or the one that covers the same place now. */
export const keyed = (key) => $("view").querySelector(`:is(button, input, select)[data-key~="${CSS.escape(key.split(" ")[0])}"]`);
