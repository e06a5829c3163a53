// A line over the last two minutes.

import { h, number } from "./dom.js";

export const SPAN_MS = 120_000;
/** The line is broken where nothing was seen for this long. */
const GAP_MS = 8000;
const [LEFT, RIGHT, TOP, BOTTOM] = [44, 360, 6, 82];

/** `points` are [time, value] in order. The scale starts at 0 unless `floats`. */
export function chart(label, points, now, { floats = false } = {}) {
  const shown = points.filter(([time]) => time >= now - SPAN_MS);
  const values = shown.map(([, value]) => value);
  const low = floats && values.length ? Math.floor(Math.min(...values) / 10) * 10 : 0;
  const high = low + roundUp(Math.max(low + 1, ...values) - low);
  const x = (time) => RIGHT - ((RIGHT - LEFT) * Math.max(now - time, 0)) / SPAN_MS;
  const y = (value) => BOTTOM - ((BOTTOM - TOP) * (value - low)) / (high - low);
  const step = ([time, value], at) => `${at && time - shown[at - 1][0] < GAP_MS ? "L" : "M"}${x(time)} ${y(value)}h0`;
  const level = (value) => [
    h("line", { x1: LEFT, x2: RIGHT, y1: y(value), y2: y(value) }),
    h("text", { x: LEFT - 6, y: y(value) + 4, "text-anchor": "end" }, number(value)),
  ];
  return h(
    "svg.chart",
    { viewBox: `0 0 ${RIGHT} ${BOTTOM + 18}`, role: "img", "aria-label": `${label} over the last two minutes` },
    [low, high].map(level),
    h("path", { d: shown.map(step).join("") }),
    h("text", { x: LEFT, y: BOTTOM + 16 }, "2 minutes ago"),
    h("text", { x: RIGHT, y: BOTTOM + 16, "text-anchor": "end" }, "now"),
  );
}

function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 5, 10].find((step) => step * power >= value);
}
