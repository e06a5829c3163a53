/** `fetch` over a Unix socket, which no other user can take while the peer is down. */

import { once } from "node:events";
import { type IncomingMessage, request as send } from "node:http";
import { Readable } from "node:stream";
import type { WriteOptions } from "./writes.js";

export function fetchAt(socketPath: string): WriteOptions["fetch"] {
  return async (request, init) => {
    const body = Buffer.from(await request.arrayBuffer());
    const headers: Record<string, string> = { "content-length": String(body.length) };
    request.headers.forEach((value, name) => {
      headers[name] = value;
    });
    const signal = init?.signal ?? request.signal;
    const { pathname, search } = new URL(request.url);
    const call = send({ socketPath, path: pathname + search, method: request.method, headers, signal }).end(body);
    // An error after the answer's head reaches the reader of its body.
    call.on("error", () => {});
    const [answer] = (await once(call, "response")) as [IncomingMessage];
    return new Response(Readable.toWeb(answer) as ReadableStream, {
      status: answer.statusCode,
      headers: answer.headers as Record<string, string>,
    });
  };
}
