/** The client against real peers. */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFile } from "node:fs/promises";
import { after, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { bodyOf } from "../src/files.js";
import { connect, type Harborline, type Retry, type Streams, UnknownOutcome } from "../src/index.js";
import { takesRequestKey } from "../src/writes.js";
import { ok, startFederation, typesOf } from "./federation.js";

const federation = await startFederation();
const owner = connect(federation.gateway(0));
const day = new Date(Date.now() + 3 * 86_400_000).toISOString().slice(0, 10);
const wish = (load: string) => ({ facility: "ORD-17", start: `${day}T15:00:00Z`, minutes: 60, load });

const book = (client: Harborline, load: string, key?: string) =>
  ok(client.POST("/v1/appointments", { body: wish(load), headers: { "Idempotency-Key": key } }));

/** The ids of a load's appointments, as the facility's owner sees them. */
async function visits(load: string) {
  const params = { path: { id: "ORD-17" }, query: { day, load } };
  return (await ok(owner.GET("/v1/facilities/{id}/appointments", { params }))).appointments.map(({ id }) => id);
}

async function until(isMet: () => boolean) {
  for (let tries = 0; !isMet(); tries++) await (tries < 3000 ? sleep(20) : assert.fail(`never true: ${isMet}`));
}

describe("real peers", { timeout: 600_000 }, () => {
  after(federation.stop);

  test("the generated types are the gateway's", async () => {
    const isCurrent = (await readFile("src/schema.ts", "utf8")) === (await typesOf(await federation.document()));
    assert(isCurrent, "src/schema.ts is stale: run `npm run generate` in clients/typescript");
  });

  test("a replayed refusal says that it is one, and a sheet names the columns that it leaves out", async () => {
    const early = { body: { ...wish("L1"), facility: "Nowhere" }, headers: { "Idempotency-Key": "too early" } };
    const [first, again] = [await owner.POST("/v1/appointments", early), await owner.POST("/v1/appointments", early)];
    assert.deepEqual([first.error?.repeat, again.error?.repeat], [undefined, true]);
    const body = { csv: `facility,start,load,Rate,Driver\nNowhere,${day} 8:00,L1,2300,Sam`, share: ["driver"] };
    assert.deepEqual((await ok(owner.POST("/v1/appointment-batches", { body }))).left_out, ["Rate"]);
  });

  test("any text is a request key, and names the same request as its UTF-8 does", async () => {
    const body = { add: { "dock/keys/count": 1 } };
    for (const key of ["é", "货物 7", "🚚 à"]) {
      const [header, bytes] = [{ "Idempotency-Key": key }, { "Idempotency-Key": Buffer.from(key).toString("latin1") }];
      const first = await ok(owner.POST("/v1/additions", { body, headers: header }));
      for (const options of [{ params: { header } }, { headers: new Headers(bytes) }]) {
        const again = await ok(owner.POST("/v1/additions", { body, ...options }));
        assert.deepEqual([again.repeat, again.counts], [true, first.counts]);
      }
    }
  });

  test("adds count once, one conditional write wins, and a range is listed and followed", async () => {
    const many = <T>(count: number, call: (nth: number) => Promise<T>) =>
      Promise.all(Array.from({ length: count }, (_, nth) => call(nth)));
    const [folder, key] = ["dock/plain/", "dock/plain/count"];
    const added = await many(200, (nth) =>
      ok(
        owner.POST("/v1/additions", { body: { add: { [key]: 1 } }, headers: { "Idempotency-Key": `add ${nth >> 1}` } }),
      ),
    );
    assert.equal(new Set(added.map(({ counts }) => counts?.[key])).size, 100);

    const query = { prefix: "c" };
    const { rows, height } = await ok(owner.GET("/v1/folders/{folder}", { params: { path: { folder }, query } }));
    assert.equal(rows.map(({ value }) => value).join(), "100");
    const body = { if: { [key]: rows[0]?.version ?? null }, writes: { [key]: null, [`${folder}other`]: "x" } };
    const written = await many(4, () => ok(owner.POST("/v1/transactions", { body })));
    assert.deepEqual(written.map(({ result }) => result).sort(), ["done", "skipped", "skipped", "skipped"]);

    const params = { path: { path: folder }, query: { ...query, from: String(height) } };
    for await (const event of owner.follow("/v1/watch/{path}", { params })) {
      if (event.event !== "changes" || event.data.rows.length === 0) continue;
      assert.equal(event.data.rows.map((row) => row.key).join(), key);
      break;
    }
  });

  test("the routes that get keys, those that stream and those that give files are the document's", async () => {
    const streams: Record<keyof Streams, true> = {
      "/v1/appointment-changes": true,
      "/v1/facilities/{id}/appointment-changes": true,
      "/v1/facilities/{id}/changes": true,
      "/v1/watch/{path}": true,
    };
    type Operation = { parameters?: { name: string }[]; responses: { 200?: { content?: object } } };
    const paths: Record<string, Record<string, Operation>> = JSON.parse(await federation.document()).paths;
    for (const [path, methods] of Object.entries(paths)) {
      for (const [method, { parameters = [], responses }] of Object.entries(methods)) {
        assert.equal(
          takesRequestKey(method.toUpperCase(), path),
          parameters.some(({ name }) => name === "Idempotency-Key"),
          `${method} ${path}`,
        );
        assert.equal(path in streams, "text/event-stream" in (responses[200]?.content ?? {}), path);
        const [type = ""] = Object.keys(responses[200]?.content ?? {});
        if (method !== "get" || path in streams) continue;
        const binary = type === "application/octet-stream" ? "arrayBuffer" : "json";
        assert.equal(bodyOf(path), type.startsWith("text/") ? "text" : binary, path);
      }
    }
  });

  test("an owner opens a facility, and one of three rivals gets a door", async () => {
    const open = ["06:00", "18:00"];
    const hours = { mon: open, tue: open, wed: open, thu: open, fri: open, sat: open, sun: open };
    const doors = Array.from({ length: 40 }, (_, index) => `${index + 1}`);
    const plan = { name: "Cross-dock", time_zone: "America/Chicago", slot_minutes: 30, doors, hours };
    await ok(owner.PUT("/v1/facilities/{id}", { params: { path: { id: "ORD-17" } }, body: plan }));
    const body = { ...wish("race"), door: "1" };
    const answers = await Promise.all(
      [1, 2, 3].map((index) => ok(connect(federation.gateway(index)).POST("/v1/appointments", { body }))),
    );
    assert.deepEqual(answers.map(({ result }) => result).sort(), ["booked", "taken", "taken"]);
  });

  test("the guide's example works", async () => {
    assert((await readFile("README.md", "utf8")).includes(await readFile("test/example.ts", "utf8")));
    const { url, token } = federation.gateway(0);
    const { stdout } = await promisify(execFile)(process.execPath, ["dist/test/example.js"], {
      env: { GATEWAY: url, TOKEN: token },
    });
    assert.equal(stdout, "L123 booked\n");
  });

  test("a stop is booked, left alone, synced by a sheet and cancelled", async () => {
    const client = connect(federation.gateway(3));
    const path = "/v1/loads/{load}/stops/{stop}";
    const params = { path: { load: "S/1", stop: "pickup" } };
    const { load: _, ...stop } = { ...wish("S/1"), start: `${day}T17:00:00Z` };
    const put = async () => (await ok(client.PUT(path, { params, body: { ...stop, private: { Rate: 2300 } } }))).change;
    assert.deepEqual([await put(), await put()], ["booked", "none"]);
    assert.deepEqual((await ok(client.GET(path, { params }))).appointment.private, { Rate: 2300 });
    const csv = `facility,start,minutes,load,stop,Rate\n${stop.facility},${stop.start},${stop.minutes},S/1,pickup,2400`;
    const { rows } = await ok(client.POST("/v1/appointment-batches", { body: { csv, sync: true, private: ["Rate"] } }));
    assert.deepEqual(rows[0]?.appointment?.private, { Rate: "2400" });
    assert.equal((await ok(client.DELETE(path, { params }))).change, "cancelled");
  });

  test("mistakes are refused, and are not sent again", async () => {
    const client = connect({ ...federation.gateway(1), onRetry: () => assert.fail("a retry") });
    // @ts-expect-error: minutes are a number
    const { error } = await client.POST("/v1/appointments", { body: { ...wish("bad"), minutes: "sixty" } });
    assert.match(error?.error ?? "", /sixty/);
    await book(client, "first", "reused");
    const reused = await client.POST("/v1/appointments", {
      body: wish("second"),
      headers: { "Idempotency-Key": "reused" },
    });
    assert.equal(reused.response.status, 409);
    const lost = client.follow("/v1/appointment-changes", { lastEventId: "5@0123456789abcdef" });
    await assert.rejects(lost.next(), { name: "GatewayError", status: 409 });
  });

  test("a revoked token ends its stream, and is never told that a saved write failed", async () => {
    const { token } = await ok(owner.POST("/v1/tokens", { body: { name: "ann", scope: "book" } }));
    const client = connect({ ...federation.gateway(0), token });
    await book(client, "ann", "ann-1");
    const stream = client.follow("/v1/appointment-changes");
    await stream.next();
    await ok(owner.DELETE("/v1/tokens/{name}", { params: { path: { name: "ann" } } }));
    await assert.rejects(book(client, "ann", "ann-1"), {
      name: "UnknownOutcome",
      requestKey: "ann-1",
      message: /token/,
    });
    await assert.rejects(
      async () => {
        for await (const _ of stream);
      },
      { status: 401 },
    );
  });

  test("a spreadsheet that is run again books only what is missing, though each run has a new key", async () => {
    async function run(loads: string[], dry_run = false) {
      const { rows } = await ok(
        owner.POST("/v1/appointment-batches", { body: { appointments: loads.map(wish), dry_run } }),
      );
      return rows.map(({ result }) => result);
    }
    assert.deepEqual(await run(["row 1"], true), ["free"]);
    assert.deepEqual(await run(["row 1"]), ["booked"]);
    assert.deepEqual(await run(["row 1", "row 2"]), ["already", "booked"]);
  });

  test("a gateway that is killed mid-call books once, whether or not the write was saved by then", async () => {
    const retries: Retry[] = [];
    const options = { ...federation.gateway(1), onRetry: (retry: Retry) => retries.push(retry) };
    let [isSaved, isKilled] = [false, false];
    const losingFirstAnswer = async (request: Request, init?: RequestInit) => {
      const response = await fetch(request, init);
      if (isSaved) return response;
      isSaved = true;
      await until(() => isKilled);
      throw new TypeError("the answer was lost");
    };
    const saved = book(connect({ ...options, fetch: losingFirstAnswer }), "saved");
    await until(() => isSaved);

    // A stall holds the second call open.
    for (const index of [2, 3]) federation.signal(index, "SIGSTOP");
    const open = book(connect(options), "open");
    await sleep(500);
    isKilled = federation.signal(1, "SIGKILL");
    for (const index of [2, 3]) federation.signal(index, "SIGCONT");
    await until(() => retries.length >= 6);
    federation.restart(1);

    assert.equal((await saved).repeat, true);
    assert.deepEqual([(await saved).appointment?.id], await visits("saved"));
    assert.deepEqual([(await open).appointment?.id], await visits("open"));
    assert.equal(new Set(retries.map(({ requestKey }) => requestKey)).size, 2);
  });

  test("a write that outlasts its timeout is unknown, and its key settles it later", async () => {
    for (const index of [2, 3]) federation.signal(index, "SIGSTOP");
    const failure = await book(connect({ ...federation.gateway(0), writeTimeoutMs: 500 }), "stalled").catch(
      (error) => error,
    );
    for (const index of [2, 3]) federation.signal(index, "SIGCONT");
    assert(failure instanceof UnknownOutcome);
    const { appointment } = await book(owner, "stalled", failure.requestKey);
    assert.deepEqual(await visits("stalled"), [appointment?.id]);
  });

  test("a stream whose gateway is killed misses nothing and repeats nothing", async () => {
    const [visitor, retries, seen] = [connect(federation.gateway(2)), [] as Retry[], [] as unknown[]];
    const client = connect({ ...federation.gateway(0), onRetry: (retry) => retries.push(retry) });
    const stream = client.follow("/v1/facilities/{id}/appointment-changes", { params: { path: { id: "ORD-17" } } });
    await stream.next();
    const following = (async () => {
      for await (const event of stream) {
        if (event.event === "changes") seen.push(...event.data.changes.map(({ appointment }) => appointment.load));
        if (seen.includes("after")) break;
      }
    })();
    await book(visitor, "before");
    await until(() => seen.length > 0);
    federation.signal(0, "SIGKILL");
    await book(visitor, "während");
    await until(() => retries.length > 0);
    federation.restart(0);
    await until(() => seen.length > 1);
    await book(visitor, "after");
    await following;
    assert.deepEqual(seen, ["before", "während", "after"]);
  });
});
