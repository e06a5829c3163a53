/** Node.js follows a request's signal by a weak reference, so a garbage collection cuts a stream off from its signal. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { type TestContext, test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { connect } from "../src/index.js";

setFlagsFromString("--expose-gc");
const collectGarbage = runInNewContext("gc");

/** A stream that has had its first event. Each connection gets one event, and then silence. */
async function collectedStream(context: TestContext, silenceMs: number, signal?: AbortSignal) {
  const closes: Promise<unknown>[] = [];
  const server = createServer((_, response) => {
    closes.push(once(response, "close"));
    response.writeHead(200).write(`event: changes\nid: ${closes.length}\ndata: {}\n\n`);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  const client = connect({ url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`, token: "t", silenceMs });
  const stream = client.follow("/v1/appointment-changes", { signal });
  await stream.next();
  await setImmediate();
  collectGarbage();
  await setImmediate();
  return { stream, closed: closes.at(-1) };
}

test("a stream ends at its signal after a garbage collection", { timeout: 60_000 }, async (context) => {
  const controller = new AbortController();
  const { stream } = await collectedStream(context, 600_000, controller.signal);
  const next = stream.next();
  controller.abort();
  assert.equal((await next).done, true);
});

test("a stream that is left closes its connection after a garbage collection", { timeout: 60_000 }, async (context) => {
  const { stream, closed } = await collectedStream(context, 600_000);
  await stream.return();
  assert.deepEqual(await closed, []);
});

test("a silent stream is opened again after a garbage collection", { timeout: 60_000 }, async (context) => {
  const { stream } = await collectedStream(context, 2_000);
  assert.equal((await stream.next()).value?.event, "changes");
});
