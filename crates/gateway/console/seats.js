// A block's committee: a dot for each seat, filled if its signature is in the certificate.

import { h } from "./dom.js";

export const QUORUM = 134;

export function seatDots({ seats, signed, signed_seats: total }) {
  const dot = (name, seat) => h(signed[seat] ? "i.signed" : "i", { title: `Seat ${seat + 1}: ${name}` });
  return h("div.seats", { role: "img", "aria-label": `${total} of ${seats.length} seats signed` }, seats.map(dot));
}
