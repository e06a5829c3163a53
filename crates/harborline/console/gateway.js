// The peer's gateway, which verifies every answer before the page sees it. The token goes only in a header.

export const token = {
  get: () => sessionStorage.getItem("token"),
  set: (text) => sessionStorage.setItem("token", text.trim()),
  forget: () => sessionStorage.removeItem("token"),
};

/** The gateway answered, and not with 200: so nothing changed. */
export class Refusal extends Error {
  constructor(status, words) {
    super(words);
    this.status = status;
  }
}

export async function send(path, { headers, ...options } = {}) {
  headers = { ...headers, authorization: `Bearer ${token.get()}` };
  const response = await fetch(path, { ...options, headers, cache: "no-store" });
  if (!response.ok) throw new Refusal(response.status, (await response.json()).error);
  return response;
}

export const get = async (path, signal) => (await send(path, { signal })).json();

export const about = (request, key) => `/v1/${request}/${encodeURIComponent(key)}`;

export const explain = (error) => (error instanceof Refusal ? error.message : "Your peer does not answer.");

/** However often it is sent under one `name`, a write takes effect once. */
export async function write(path, body, name) {
  const headers = { "content-type": "application/json", "idempotency-key": name };
  return (await send(path, { method: "POST", headers, body: JSON.stringify(body) })).json();
}

export async function list(folder, signal) {
  const path = about("folders", folder);
  const all = await get(path, signal);
  while (all.next) {
    const page = await get(`${path}?${new URLSearchParams({ after: all.next, height: all.height })}`, signal);
    all.rows.push(...page.rows);
    all.next = page.next;
  }
  return all;
}

/** The changes after a height. `EventSource` cannot send a header, so this reads the events itself. */
export async function* watch(folder, from, signal) {
  const response = await send(`${about("watch", folder)}?from=${from}`, { signal });
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  for (let unread = "", chunk; !(chunk = await reader.read()).done; ) {
    const events = (unread + chunk.value).split("\n\n");
    unread = events.pop();
    for (const lines of events.map((event) => event.split("\n"))) {
      const field = (name) => lines.find((line) => line.startsWith(`${name}: `))?.slice(name.length + 2);
      if (field("event") === "error") throw new Refusal(503, JSON.parse(field("data")).error);
      if (field("event") === "changes") yield JSON.parse(field("data"));
    }
  }
}

/** Runs `work` again and again, with a pause between, until `signal` says to stop. */
export async function repeat(signal, pauseMs, work) {
  while (!signal.aborted) {
    await work();
    await new Promise((resume) => setTimeout(resume, pauseMs));
  }
}
