import type { components } from "./schema.js";

export type ProblemKind = components["schemas"]["ProblemKind"];

/** A response that is no success, or that does not say how a write ended. */
export class GatewayError extends Error {
  override readonly name = "GatewayError";
  /** Why the gateway refused. A proxy's answer has none. */
  readonly kind: ProblemKind | undefined;
  /** Whether this is the answer that the request's key first got, given again. It may no longer be true. */
  readonly repeat: boolean;

  constructor(
    readonly status: number,
    /** The response's JSON, or else its text. */
    readonly body: unknown,
  ) {
    const { error, message, kind, repeat } = Object(body);
    super(error ?? message ?? `a response of status ${status} gave no result`);
    this.kind = kind;
    this.repeat = repeat === true;
  }
}

/** A write may have been saved, or may yet be. Send it again under `requestKey` before booking elsewhere. */
export class UnknownOutcome extends Error {
  override readonly name = "UnknownOutcome";

  constructor(
    readonly requestKey: string,
    cause: unknown,
  ) {
    super(`This write may still be saved: send it again with the Idempotency-Key ${requestKey}. ${cause}`, { cause });
  }
}
