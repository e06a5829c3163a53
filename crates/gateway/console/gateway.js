// The peer's gateway, which verifies every answer before the page sees it. The token goes only in a header.

import { troubleInWords } from "./words.js";

/** A connection may go silent for good. A gateway answers within its patience of a minute, and speaks on a stream every 15 s. */
export const ANSWER_MS_MAX = 70_000;
const SILENCE_MS_MAX = 40_000;

export const token = {
  get: () => localStorage.getItem("token"),
  /** The page keeps only a session, for which it trades a sign-in code or a token. */
  async trade(bearer) {
    const headers = { "harborline-session": token.get() ?? "", "harborline-edition": "{{edition}}" };
    localStorage.setItem("token", await (await send("/console/session", { method: "POST", headers, bearer })).json());
  },
  /** Says whether the peer has ended that session. */
  end: (bearer) => send("/console/session", { method: "DELETE", bearer, signal: AbortSignal.timeout(5000), keepalive: true }).then(() => true, () => false),
  forget: () => localStorage.removeItem("token"),
};

/** An answer that is no success. Unless its body's `result` is "unknown", nothing changed. */
export class Refusal extends Error {
  constructor(status, body) {
    super(troubleInWords(body.error ?? ""));
    Object.assign(this, { status, body });
  }
}

/** What the peer's clock showed when this page was loaded. */
let peersOrigin = performance.timeOrigin;

/** The time by the peer's clock, since a kiosk's own may be wrong. */
export const peersNow = () => peersOrigin + performance.now();

export async function send(path, { headers, bearer = token.get(), signal = AbortSignal.timeout(ANSWER_MS_MAX), ...options } = {}) {
  headers = { ...headers, authorization: `Bearer ${bearer}` };
  // Any program on the gateway's machine can set its cookies, and enough of them would have every request refused unread.
  const response = await fetch(path, { ...options, headers, signal, cache: "no-store", credentials: "omit" });
  if (path === "/v1/status" && response.headers.has("date")) peersOrigin = Date.parse(response.headers.get("date")) - performance.now();
  // A proxy or another program may answer, and knows nothing of a write. The gateway repeats the name that it has read.
  const name = headers["idempotency-key"];
  if (name && response.headers.get("idempotency-key") !== name) {
    throw new Refusal(response.status, { result: "unknown", error: `The answer, with status ${response.status}, was not your peer's word on it.` });
  }
  if (!response.ok) throw new Refusal(response.status, await response.json());
  return response;
}

/** A load's details may have a whole number that is longer than a script's numbers are. It is kept as its digits. */
export const parse = (text) => JSON.parse(text, (_, value, read) => (Number.isInteger(value) && !Number.isSafeInteger(value) ? (JSON.rawJSON?.(read.source) ?? `about ${value}`) : value));

/** The routes that would have the log prove each read fresh, unless it names a height. */
const READS = /^\/v1\/(appointments|barred|facilities|stranded-appointments|trailers)\b/;

/** The page reads all the time, and says which block it shows. So it names a height, and goes on in a stall.
 * The lowest will do, since a gateway reads no lower than any that it has shown. */
export function read(path, signal) {
  if (READS.test(path)) path += `${path.includes("?") ? "&" : "?"}min_height=1`;
  return send(path, { signal });
}

export const get = async (path, signal) => parse(await (await read(path, signal)).text());

/** Makes a path of a template, with every value escaped. */
export const url = (parts, ...values) => String.raw({ raw: parts }, ...values.map(encodeURIComponent));

export const explain = (error) => (error instanceof Refusal ? error.message : "Your peer does not answer.");

/** A refusal of a read, which had nothing to change. */
export const withoutLead = (why) => why.replace(/^Nothing changed: ./, (lead) => lead.at(-1).toUpperCase());

/** However often it is sent under one `name`, a write takes effect once. */
export async function write({ method, path, body, name }, bearer) {
  const headers = { "content-type": "application/json", ...(name && { "idempotency-key": name }) };
  return parse(await (await send(path, { method, headers, bearer, body: JSON.stringify(body) })).text());
}

/** The changes after a height. `EventSource` cannot send a header, so this reads the events itself. */
export async function* changes(path, from, signal) {
  const silence = new AbortController();
  async function soon(heard) {
    const timer = setTimeout(() => silence.abort(), SILENCE_MS_MAX);
    return heard.finally(() => clearTimeout(timer));
  }
  const response = await soon(send(`${path}?from=${from}`, { signal: AbortSignal.any([signal, silence.signal]) }));
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  for (let unread = "", chunk; !(chunk = await soon(reader.read())).done; ) {
    const events = (unread + chunk.value).split("\n\n");
    unread = events.pop();
    for (const lines of events.map((event) => event.split("\n"))) {
      const field = (name) => lines.find((line) => line.startsWith(`${name}: `))?.slice(name.length + 2);
      if (field("event") === "error") throw new Refusal(503, JSON.parse(field("data")));
      if (field("event") === "changes") yield parse(field("data"));
    }
  }
}

export const pause = (ms) => new Promise((resume) => setTimeout(resume, ms));

/** Runs `work` again and again, with a pause between, until `signal` says to stop. */
export async function repeat(signal, pauseMs, work) {
  while (!signal.aborted) {
    await work();
    await pause(pauseMs);
  }
}
