/** A write to the log returns the gateway's final word on it, or throws `UnknownOutcome`. It takes effect at most once. */

import { GatewayError, UnknownOutcome } from "./errors.js";
import { asBytes, asText, KEY } from "./keys.js";
import { isLasting, type OnRetry, retryDelayMs, sleep, Timeout } from "./retry.js";

export interface WriteOptions {
  fetch: (request: Request, init?: RequestInit) => Promise<Response>;
  /** How long a write is repeated before `UnknownOutcome` is thrown. By default 2 minutes. */
  writeTimeoutMs: number;
  /** How long a connection may be silent before it is given up for a new one. By default 45 s. */
  silenceMs: number;
  /** Called before each wait, for your logs. */
  onRetry?: OnRetry;
}

/** Tokens and webhooks are not in the log, so a repeat of those would not be safe. A read needs no key. */
export function takesRequestKey(method: string, path: string): boolean {
  return ["POST", "PUT", "PATCH", "DELETE"].includes(method) && !/^\/v1\/(tokens|webhooks|reads)\b/.test(path);
}

function isUnknown(body: unknown): boolean {
  const { result, rows } = Object(body);
  return result === "unknown" || (Array.isArray(rows) && rows.some(isUnknown));
}

type Attempt = { settled: Response } | { cause: unknown; response?: Response };

async function attempt(request: Request, deadline: AbortSignal, { fetch, silenceMs }: WriteOptions): Promise<Attempt> {
  const timeout = new Timeout(silenceMs, deadline);
  try {
    const response = await fetch(request.clone(), { signal: timeout.signal });
    // The body is read here, since a connection can also break after the head.
    const text = await response.text();
    const isJson = response.headers.get("Content-Type")?.startsWith("application/json");
    const body: unknown = isJson ? JSON.parse(text) : text;
    // Only the gateway repeats the key. A proxy's answer says nothing of the write.
    const isFinal = isJson && response.headers.get(KEY) === request.headers.get(KEY) && !isUnknown(body);
    return isFinal
      ? { settled: new Response(text, response) }
      : { cause: new GatewayError(response.status, body), response };
  } catch (cause) {
    return { cause };
  } finally {
    timeout.close();
  }
}

/** Sends a write under one request key until its outcome is known. */
export async function settle(request: Request, options: WriteOptions): Promise<Response> {
  // Under a key that starts so, the gateway still looks for an appointment that an earlier call has booked.
  const requestKey = asText(request.headers.get(KEY) ?? `harborline-generated:${crypto.randomUUID()}`);
  request.headers.set(KEY, asBytes(requestKey));
  const deadline = new Timeout(options.writeTimeoutMs, request.signal);
  try {
    for (let failures = 0; ; failures++) {
      const outcome = await attempt(request, deadline.signal, options);
      if ("settled" in outcome) return outcome.settled;
      const { cause, response } = outcome;
      if (deadline.signal.aborted || (response && isLasting(response.status))) throw cause;
      const waitMs = retryDelayMs(failures, response);
      options.onRetry?.({ cause, waitMs, requestKey });
      await sleep(waitMs, deadline.signal);
      if (deadline.signal.aborted) throw cause;
    }
  } catch (cause) {
    throw new UnknownOutcome(requestKey, cause);
  } finally {
    deadline.close();
  }
}
