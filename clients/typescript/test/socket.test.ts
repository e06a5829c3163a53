/** A client that is given a socket sends its token nowhere else. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { connect } from "../src/index.js";

test("writes and streams go to the socket, and the port gets nothing even while the socket is dead", async (context) => {
  const folder = await mkdtemp(join(tmpdir(), "harborline-"));
  const [socket, stolen] = [join(folder, "s"), [] as unknown[]];
  const thief = createServer((request, response) => response.end(`${stolen.push(request.headers.authorization)}`));
  const gateway = createServer(async (request, response) => {
    if (request.method === "GET") return void response.write("event: changes\nid: 1\ndata: {}\n\n");
    response.setHeader("content-type", "application/json");
    response.setHeader("idempotency-key", request.headers["idempotency-key"] ?? "");
    response.end(JSON.stringify({ result: "booked", message: await text(request) }));
  });
  await Promise.all([once(thief.listen(0, "127.0.0.1"), "listening"), once(gateway.listen(socket), "listening")]);
  context.after(() => {
    for (const server of [thief, gateway]) server.close().closeAllConnections();
    return rm(folder, { recursive: true });
  });
  const url = `http://127.0.0.1:${(thief.address() as AddressInfo).port}`;
  const client = connect({ url, token: "t", socket, writeTimeoutMs: 30_000 });

  const body = { facility: "é", start: "2100-01-04T08:00:00Z", minutes: 60, load: "L" };
  assert.equal((await client.POST("/v1/appointments", { body })).data?.message, JSON.stringify(body));
  const stream = connect({ url: "https://dispatch.example", token: "t", socket }).follow("/v1/appointment-changes");
  assert.equal((await stream.next()).value?.event, "changes");
  await stream.return();
  gateway.close().closeAllConnections();
  await assert.rejects(client.GET("/v1/status"));
  assert.deepEqual(stolen, []);
});
