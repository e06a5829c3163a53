/** Waiting and timing out, for both writes and streams. */

import type { ProblemKind } from "./errors.js";

const FIRST_WAIT_MS = 200;
const WAIT_MS_MAX = 5_000;
/** A longer timer would overflow, and fire at once. */
const TIMER_MS_MAX = 2 ** 31 - 1;

/** A write or a stream is about to be tried again. */
export interface Retry {
  cause: unknown;
  waitMs: number;
  /** Absent for a stream. */
  requestKey?: string;
}

export type OnRetry = (retry: Retry) => void;

const IS_LASTING: Record<ProblemKind, boolean> = {
  unknown: false,
  contended: false,
  unavailable: false,
  lied: false,
  taken: true,
  denied: true,
  forbidden: true,
  unauthenticated: true,
  out_of_scope: true,
  malformed: true,
  too_large: true,
  declined: true,
  invalid: true,
  not_found: true,
  key_reused: true,
  mismatch: true,
  refused: true,
  would_strand: true,
  diverged: true,
  outdated: true,
};

/** Whether the same call would only be refused again. The status decides if the answer has no kind that is known here. */
export function isLasting(status: number, kind?: ProblemKind): boolean {
  return (kind && IS_LASTING[kind]) ?? (status >= 400 && status < 500 && status !== 408 && status !== 429);
}

/** Exponential backoff with jitter, unless the response names a time: an overloaded gateway gives each caller a turn. */
export function retryDelayMs(failures: number, response?: Response): number {
  const header = response?.headers.get("Retry-After") ?? "";
  const asked = /^\d+$/.test(header) ? Number(header) * 1000 : Date.parse(header) - Date.now();
  return asked > 0 ? asked : Math.min(FIRST_WAIT_MS * 2 ** failures, WAIT_MS_MAX) * (0.5 + Math.random() / 2);
}

/** A signal that follows its parent, and has a timer that can be restarted. `close` releases both. */
export class Timeout {
  readonly #controller = new AbortController();
  readonly #parent: AbortSignal | undefined;
  readonly #follow = () => this.#controller.abort(this.#parent?.reason);
  #timer: ReturnType<typeof setTimeout> | undefined;
  readonly signal = this.#controller.signal;

  constructor(ms: number, parent?: AbortSignal) {
    this.#parent = parent;
    parent?.addEventListener("abort", this.#follow);
    if (parent?.aborted) this.#follow();
    this.restart(ms);
  }

  restart(ms: number): void {
    this.suspend();
    const expire = () => this.#controller.abort(new DOMException(`no answer within ${ms} ms`, "TimeoutError"));
    this.#timer = setTimeout(expire, Math.min(ms, TIMER_MS_MAX));
  }

  suspend(): void {
    clearTimeout(this.#timer);
  }

  close(): void {
    this.suspend();
    this.#parent?.removeEventListener("abort", this.#follow);
    this.#controller.abort();
  }
}

/** Returns early if `signal` aborts. */
export async function sleep(ms: number, signal?: AbortSignal): Promise<void> {
  const timeout = new Timeout(ms, signal);
  if (!timeout.signal.aborted) await new Promise((wake) => timeout.signal.addEventListener("abort", wake));
  timeout.close();
}
