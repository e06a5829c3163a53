/** A client of one broker's own gateway. The gateway verifies every answer, and this client trusts the gateway. */

import createClient, { type Client } from "openapi-fetch";
import { readingFiles } from "./files.js";
import { takingAnyKey } from "./keys.js";
import { type Page, type SearchPath, turn } from "./pages.js";
import type { components, paths } from "./schema.js";
import { fetchAt } from "./socket.js";
import { type FollowOptions, resume, type StreamEvent, type Streams } from "./streams.js";
import { settle, takesRequestKey, type WriteOptions } from "./writes.js";

export { GatewayError, UnknownOutcome } from "./errors.js";
export type { Retry } from "./retry.js";
export type { FollowOptions, Page, paths, SearchPath, StreamEvent, Streams };
export type Schemas = components["schemas"];

export interface Options extends Partial<WriteOptions> {
  /** The gateway, such as `https://dispatch.acme.example:7443`. */
  url: string;
  token: string;
  /** The path of the gateway's Unix socket. With it, every call goes there, and none to `url`'s port. */
  socket?: string;
}

type Params<Path extends keyof Streams | SearchPath> = Omit<paths[Path]["get"]["parameters"], "header" | "cookie">;
type Arguments<Path extends keyof Streams | SearchPath, More> =
  Params<Path> extends { path: object }
    ? [options: More & { params: Params<Path> }]
    : [options?: More & { params?: Params<Path> }];
type FollowArguments<Path extends keyof Streams> = Arguments<Path, FollowOptions>;
type PagesArguments<Path extends SearchPath> = Arguments<Path, { signal?: AbortSignal }>;

export interface Harborline extends Pick<Client<paths>, "GET" | "POST" | "PUT" | "PATCH" | "DELETE"> {
  /** Follows a stream, and resumes it whenever it breaks. It connects when the first event is asked for. */
  follow<Path extends keyof Streams>(
    path: Path,
    ...options: FollowArguments<Path>
  ): AsyncGenerator<StreamEvent<Streams[Path]>, void>;
  /** Each page of a search. It throws a `GatewayError` if one is refused. */
  pages<Path extends SearchPath>(path: Path, ...options: PagesArguments<Path>): AsyncGenerator<Page, void>;
}

/** Makes a client. Nothing is sent until it is used. */
export function connect({
  url,
  token,
  socket,
  fetch = socket ? fetchAt(socket) : globalThis.fetch,
  writeTimeoutMs = 120_000,
  silenceMs = 45_000,
  onRetry,
}: Options): Harborline {
  // Checked now, since a stream would take these mistakes for an outage and retry for ever.
  if (!/^https?:$/.test(new URL(url).protocol)) throw new TypeError(`url must start with http:// or https://: ${url}`);
  if (!token) throw new TypeError("token is missing: make one with `harborline token create`");
  if (!(writeTimeoutMs > 0 && silenceMs > 0)) throw new RangeError("writeTimeoutMs and silenceMs must be above 0");
  const headers = new Headers({ Authorization: `Bearer ${token}` });

  const { GET, POST, PUT, PATCH, DELETE, use } = createClient<paths>({ baseUrl: url, headers, fetch });
  use({
    onRequest: ({ request, schemaPath }) =>
      takesRequestKey(request.method, schemaPath)
        ? settle(request, { fetch, writeTimeoutMs, silenceMs, onRetry })
        : undefined,
  });

  function follow<Path extends keyof Streams>(path: Path, ...[options]: FollowArguments<Path>) {
    // `FollowArguments` has matched the parameters to the path, which `GET` cannot do for a generic one.
    const params = options?.params as Params<"/v1/appointment-changes">;
    const open = (id: string | undefined, signal: AbortSignal) =>
      GET(path as "/v1/appointment-changes", { params, headers: { "Last-Event-ID": id }, parseAs: "stream", signal });
    return resume<Streams[Path]>(open, { ...options, silenceMs, onRetry });
  }

  function pages<Path extends SearchPath>(path: Path, ...[options]: PagesArguments<Path>) {
    const { query, ...rest } = (options?.params ?? {}) as Params<"/v1/appointments">;
    const read = (after: string | undefined) =>
      GET(path as "/v1/appointments", { params: { ...rest, query: { ...query, after } }, signal: options?.signal });
    return turn(read, query?.after);
  }
  return {
    GET: readingFiles(GET),
    POST: takingAnyKey(POST),
    PUT: takingAnyKey(PUT),
    PATCH: takingAnyKey(PATCH),
    DELETE: takingAnyKey(DELETE),
    follow,
    pages,
  };
}
