/** Answers that real peers cannot be made to give on cue, from a server that follows a script. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type IncomingHttpHeaders, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { describe, type TestContext, test } from "node:test";
import { connect, type Options } from "../src/index.js";

type Step = (response: ServerResponse) => void;

async function scripted(context: TestContext, steps: Step[], options?: Partial<Options>) {
  const calls: { headers: IncomingHttpHeaders; body: string; time: number }[] = [];
  const server = createServer(async (request, response) => {
    calls.push({ headers: request.headers, body: await text(request), time: performance.now() });
    steps.shift()?.(response);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return {
    calls,
    client: connect({ url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`, token: "t", ...options }),
  };
}

const head = (response: ServerResponse, status: number, headers = {}) =>
  response.writeHead(status, {
    "Content-Type": "application/json",
    "Idempotency-Key": response.req.headers["idempotency-key"] ?? "",
    ...headers,
  });
const answer =
  (status: number, body: object, headers = {}): Step =>
  (response) =>
    head(response, status, headers).end(JSON.stringify(body));
const booking = { body: { facility: "F", start: "2030-01-07T15:00:00Z", minutes: 60, load: "L" } };

describe("a scripted server", { concurrency: true, timeout: 120_000 }, () => {
  const unsettled: Record<string, Step> = {
    "an unknown": answer(200, { result: "unknown" }),
    "a 504": answer(504, { result: "unknown", error: "stalled" }),
    "a batch with an unknown row": answer(200, { rows: [{ result: "booked" }, { result: "unknown" }] }),
    "a proxy's answer": (response) =>
      response.writeHead(502, { "Content-Type": "application/json" }).end('{"error":"down"}'),
    "half an answer": (response) => head(response, 200).write('{"res', () => response.destroy()),
  };
  for (const [name, step] of Object.entries(unsettled)) {
    test(`after ${name}, the same request goes again under the same key`, async (context) => {
      const { client, calls } = await scripted(context, [step, answer(200, { result: "booked" })]);
      assert.equal((await client.POST("/v1/appointments", booking)).data?.result, "booked");
      const sent = [calls[0]?.headers["idempotency-key"] ?? assert.fail("no key"), JSON.stringify(booking.body)];
      assert.deepEqual(
        calls.map(({ headers, body }) => [headers["idempotency-key"], body]),
        [sent, sent],
      );
    });
  }

  test("a repeat waits for Retry-After", async (context) => {
    const { client, calls } = await scripted(context, [
      answer(200, { result: "unknown" }, { "Retry-After": "1" }),
      answer(200, { result: "taken" }),
    ]);
    assert.equal((await client.POST("/v1/appointments", booking)).data?.result, "taken");
    assert(Number(calls[1]?.time) - Number(calls[0]?.time) >= 990);
  });

  test("a write that is aborted while it waits is unknown", async (context) => {
    const controller = new AbortController();
    const onRetry = () => setTimeout(() => controller.abort(), 50);
    const { client, calls } = await scripted(
      context,
      [answer(200, { result: "unknown", message: "overloaded" }, { "Retry-After": "9999999999" })],
      { onRetry },
    );
    await assert.rejects(client.POST("/v1/appointments", { ...booking, signal: controller.signal }), {
      name: "UnknownOutcome",
      message: /overloaded/,
    });
    assert.equal(calls.length, 1);
  });

  test("a write that takes no key is sent once", async (context) => {
    const { client, calls } = await scripted(context, [answer(503, { error: "starting" })]);
    assert.equal((await client.POST("/v1/tokens", { body: { name: "ann", scope: "read" } })).error?.error, "starting");
    assert.deepEqual(
      calls.map(({ headers }) => headers["idempotency-key"]),
      [undefined],
    );
  });

  test("a stream goes on from its last whole event after a cut, an error event, a 503 and silence", async (context) => {
    const changes = (id: number) => `event: changes\ndata: {"height":${id}}\nid: ${id}\n\n`;
    const displaced = "event: displaced\ndata: {}\n\n";
    const steps: Step[] = [
      (response) => response.end(changes(1) + displaced + changes(2).slice(0, -1)),
      (response) => response.end(`${displaced}${changes(2)}event: error\ndata: {"error":"stalled"}\n\n`),
      answer(503, { error: "starting" }),
      (response) => response.write(changes(3)),
      (response) => response.write(changes(4)),
    ];
    const { client, calls } = await scripted(context, steps, { silenceMs: 5000 });
    const [controller, seen] = [new AbortController(), [] as string[]];
    for await (const event of client.follow("/v1/watch/{path}", {
      params: { path: { path: "a/" } },
      signal: controller.signal,
    })) {
      seen.push(event.event === "changes" ? event.id : event.event);
      if (seen.includes("4")) controller.abort();
    }
    assert.deepEqual(seen, ["1", "displaced", "2", "3", "4"]);
    assert.deepEqual(
      calls.map(({ headers }) => headers["last-event-id"]),
      [undefined, "1", "2", "2", "3"],
    );
  });

  test("a stream throws an error that waiting cannot mend, whatever its status", async (context) => {
    const fork = { error: "Stop booking", kind: "diverged" };
    const steps: Step[] = [
      (response) => response.end(`event: error\ndata: ${JSON.stringify({ ...fork, status: 503 })}\n\n`),
      answer(503, fork),
    ];
    for (const step of steps) {
      const { client } = await scripted(context, [
        step,
        (response) => response.end("event: changes\nid: 1\ndata: {}\n\n"),
      ]);
      const events = client.follow("/v1/watch/{path}", { params: { path: { path: "a/" } } });
      await assert.rejects(events.next(), { name: "GatewayError", status: 503, kind: "diverged" });
    }
  });

  test("options that could never work are refused at once", () => {
    assert.throws(() => connect({ url: "localhost:7443", token: "t" }), /http:/);
    assert.throws(() => connect({ url: "http://localhost", token: "" }), /token/);
    assert.throws(() => connect({ url: "http://localhost", token: "t", silenceMs: 0 }), /silenceMs/);
  });
});
