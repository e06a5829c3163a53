/** Server-sent events that go on across lost connections, with no change missed or repeated. */

import { createParser, type EventSourceMessage } from "eventsource-parser";
import { GatewayError } from "./errors.js";
import { isLasting, type OnRetry, retryDelayMs, sleep, Timeout } from "./retry.js";
import type { components } from "./schema.js";

type Schemas = components["schemas"];

/** What a `changes` event holds, for each route that streams. */
export interface Streams {
  "/v1/appointment-changes": Schemas["AppointmentChanges"];
  "/v1/facilities/{id}/appointment-changes": Schemas["AppointmentChanges"];
  "/v1/facilities/{id}/changes": { height: number };
  "/v1/watch/{path}": Schemas["Changes"];
}

export type StreamEvent<Changes> =
  | { event: "changes"; data: Changes; id: string }
  | { event: "displaced"; data: Schemas["Displaced"] }
  | { event: "notice"; data: Schemas["Problem"] };

export interface FollowOptions {
  /** The `id` of the last event that an earlier stream dealt with. */
  lastEventId?: string;
  /** Ends the stream, with no error. */
  signal?: AbortSignal;
}

type Open = (lastEventId: string | undefined, signal: AbortSignal) => Promise<{ response: Response; error?: unknown }>;

/** One connection's events. The time that the consumer takes is not counted as silence. */
async function* messages(body: ReadableStream<Uint8Array>, timeout: Timeout, silenceMs: number) {
  const parsed: EventSourceMessage[] = [];
  const parser = createParser({ onEvent: (message) => parsed.push(message) });
  const [reader, decoder] = [body.getReader(), new TextDecoder()];
  // `fetch` hears of an abort only until its `Request` has been collected as garbage.
  timeout.signal.addEventListener("abort", () => reader.cancel().catch(() => {}));
  timeout.signal.throwIfAborted();
  for (;;) {
    timeout.restart(silenceMs);
    const { done, value } = await reader.read();
    timeout.suspend();
    timeout.signal.throwIfAborted();
    if (done) return;
    parser.feed(decoder.decode(value, { stream: true }));
    yield* parsed.splice(0);
  }
}

/** Opens the stream again and again. It throws only a refusal that waiting cannot mend. */
export async function* resume<Changes>(
  open: Open,
  { lastEventId, signal, silenceMs, onRetry }: FollowOptions & { silenceMs: number; onRetry?: OnRetry },
): AsyncGenerator<StreamEvent<Changes>, void> {
  for (let failures = 0; !signal?.aborted; failures++) {
    const timeout = new Timeout(silenceMs, signal);
    let response: Response | undefined;
    let cause: unknown = new Error("the stream ended");
    try {
      const opened = await open(lastEventId, timeout.signal);
      response = opened.response;
      if (!response.ok || !response.body) throw new GatewayError(response.status, opened.error);
      // An event with no id would be sent again after a break, so it waits for the `changes` that follow it.
      const pending: StreamEvent<Changes>[] = [];
      for await (const { event, data, id } of messages(response.body, timeout, silenceMs)) {
        if (signal?.aborted) return;
        if (event === "error") {
          const problem: Schemas["Problem"] = JSON.parse(data);
          throw new GatewayError(problem.status ?? 503, problem);
        }
        if (event === "displaced" || event === "notice") pending.push({ event, data: JSON.parse(data) });
        if (event !== "changes" || id === undefined) continue;
        pending.push({ event, data: JSON.parse(data), id });
        if (id !== lastEventId) failures = 0;
        lastEventId = id;
        yield* pending.splice(0);
      }
    } catch (error) {
      cause = error;
    } finally {
      timeout.close();
    }
    if (signal?.aborted) return;
    if (cause instanceof GatewayError && isLasting(cause.status, cause.kind)) throw cause;
    const waitMs = retryDelayMs(failures, response);
    onRetry?.({ cause, waitMs });
    await sleep(waitMs, signal);
  }
}
