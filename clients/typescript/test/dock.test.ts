/** Search, visits in motion, authors, tokens that expire and reads of several keys, against real peers. */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFile } from "node:fs/promises";
import { after, describe, test } from "node:test";
import { promisify } from "node:util";
import { connect, type Harborline, type Page, type Schemas } from "../src/index.js";
import { ok, startFederation } from "./federation.js";

const federation = await startFederation();
const [owner, acme, rival] = [0, 1, 2].map((index) => connect(federation.gateway(index))) as [
  Harborline,
  Harborline,
  Harborline,
];
const [DAY, NEXT_DAY] = ["2100-01-04", "2100-01-05"];
const at = (hour: number, day = DAY) => `${day}T${String(hour).padStart(2, "0")}:00:00+00:00`;
const [MOVE, STATE] = [
  "/v1/facilities/{id}/appointments/{appointment}/move",
  "/v1/facilities/{id}/appointments/{appointment}/state",
] as const;

function open(id: string, more?: Partial<Schemas["Plan"]>) {
  const all = ["00:00", "24:00"];
  const hours = { mon: all, tue: all, wed: all, thu: all, fri: all, sat: all, sun: all };
  const body = { name: id, time_zone: "UTC", slot_minutes: 30, doors: ["1", "2"], hours, ...more };
  return ok(owner.PUT("/v1/facilities/{id}", { params: { path: { id } }, body }));
}

async function book(client: Harborline, facility: string, start: string, more?: object) {
  const body = { facility, start, minutes: 60, load: `${facility} ${start}`, ...more };
  const { appointment, message } = await ok(client.POST("/v1/appointments", { body }));
  return appointment?.id ?? assert.fail(message);
}

const show = (id: string) => ok(acme.GET("/v1/appointments/{id}", { params: { path: { id } } }));
const history = async (client: Harborline, id: string) =>
  (await ok(client.GET("/v1/appointments/{id}/history", { params: { path: { id } } }))).revisions;
const issue = async (index: number, body: Schemas["NewToken"]) => {
  const issued = await ok(connect(federation.gateway(index)).POST("/v1/tokens", { body }));
  return { ...issued, client: connect({ ...federation.gateway(index), token: issued.token }) };
};

async function idsOf(pages: AsyncIterable<Page>) {
  const ids: string[][] = [];
  for await (const { appointments } of pages) ids.push(appointments.map(({ id }) => id));
  return ids;
}

describe("a dock's work", { concurrency: true, timeout: 600_000 }, () => {
  after(federation.stop);

  test("a search gives every page, goes on from a page's next, and hides private fields from the owner", async () => {
    await open("pages");
    const starts = [DAY, NEXT_DAY].flatMap((day) => [8, 9, 10].map((hour) => at(hour, day)));
    const fields = { details: { po: 4500777 }, private: { customer: "Müller & Söhne+" } };
    const ids = await Promise.all(starts.map((start) => book(acme, "pages", start, fields)));
    const query = { q: "ÜLLER & söhne+", limit: 4 };
    assert.deepEqual(await idsOf(acme.pages("/v1/appointments", { params: { query } })), [
      ids.slice(0, 4),
      ids.slice(4),
    ]);
    const { next } = await ok(acme.GET("/v1/appointments", { params: { query } }));
    const rest = { ...query, limit: 1, to: NEXT_DAY, after: next ?? assert.fail("there is no next") };
    assert.deepEqual(await idsOf(acme.pages("/v1/appointments", { params: { query: rest } })), [[ids[4]], [ids[5]]]);

    const visitors = (q: string) =>
      owner.pages("/v1/facilities/{id}/appointments", { params: { path: { id: "pages" }, query: { q, limit: 5 } } });
    assert.deepEqual(await idsOf(visitors("0777")), [ids.slice(0, 5), ids.slice(5)]);
    assert.deepEqual(await idsOf(visitors("Müller")), [[]]);
  });

  test("a search whose later page is refused throws, and does not seem to end", async () => {
    await open("cut");
    await Promise.all([8, 9].map((hour) => book(acme, "cut", at(hour))));
    const { client } = await issue(1, { name: "cut", scope: "read" });
    const pages = client.pages("/v1/appointments", { params: { query: { facility: "cut", limit: 1 } } });
    assert.equal((await pages.next()).value?.appointments.length, 1);
    await ok(acme.DELETE("/v1/tokens/{name}", { params: { path: { name: "cut" } } }));
    await assert.rejects(pages.next(), { name: "GatewayError", status: 401 });
    await assert.rejects(acme.pages("/v1/appointments", { params: { query: { q: " " } } }).next(), /blank/);
  });

  test("an owner moves a request, and its holder's feed tells of that before it has caught up", async () => {
    const directions = { address: "2100 Laraway Rd", contact: "815 555 0100", instructions: "East gate" };
    const { height } = await ok(acme.GET("/v1/status"));
    await open("moves", { requires_approval: true, ...directions });
    const facility = { params: { path: { id: "moves" } } };
    const { address, contact, instructions } = await ok(acme.GET("/v1/facilities/{id}", facility));
    assert.deepEqual({ address, contact, instructions }, directions);
    const id = await book(acme, "moves", at(8), { door: "1" });
    await book(owner, "moves", at(12), { door: "2" });
    const waiting = async () => (await ok(owner.GET("/v1/facilities/{id}/waiting", facility))).waiting;
    assert.equal(await waiting(), 1);

    const params = { path: { id: "moves", appointment: id } };
    const body = { start: at(10, NEXT_DAY), door: "2", reason: "Snow" };
    assert.equal((await rival.POST(MOVE, { params, body })).response.status, 403);
    assert.equal((await ok(owner.POST(MOVE, { params, body: { start: at(12), door: "2" } }))).result, "taken");
    assert.equal((await ok(owner.POST(MOVE, { params, body }))).appointment?.id, id);
    assert.equal(await waiting(), 0);

    const told: unknown[] = [];
    const query = { from: String(height), progress: true };
    for await (const event of acme.follow("/v1/appointment-changes", { params: { query } })) {
      if (event.event !== "changes") continue;
      const own = event.data.changes.map(({ appointment }) => appointment).filter((each) => each.id === id);
      told.push(...own.map((each) => [each.state, each.start, each.moved_by_owner, each.reason]));
      if (event.data.caught_up) break;
    }
    assert.deepEqual(told, [
      ["requested", at(8), undefined, undefined],
      ["booked", body.start, true, "Snow"],
    ]);
  });

  test("a running visit is extended, its marks free the door, and both firms get the same file", async () => {
    await open("running", { doors: ["1"], slot_minutes: 60 });
    const id = await book(acme, "running", at(8));
    const params = { path: { id: "running", appointment: id } };
    const callForward = () =>
      owner.POST(MOVE, { params, body: { start: `${new Date().toISOString().slice(0, 13)}:00:00Z`, minutes: 120 } });
    // The hour may end during the first call.
    const { appointment } = (await callForward()).data ?? (await ok(callForward()));
    const start = appointment?.start ?? assert.fail("it was not moved");
    const inHours = (hours: number) => new Date(Date.parse(start) + hours * 3_600_000).toISOString();
    await ok(acme.POST("/v1/appointments/{id}/move", { params: { path: { id } }, body: { start, minutes: 240 } }));
    const late = { body: { facility: "running", start: inHours(3), minutes: 60, load: "late" } };
    assert.equal((await ok(rival.POST("/v1/appointments", late))).result, "taken");

    await ok(owner.POST(STATE, { params, body: { state: "arrived", at: inHours(-2) } }));
    await ok(owner.POST(STATE, { params, body: { state: "completed", at: inHours(-1) } }));
    const visit = await show(id);
    const times = [visit.arrived_at, visit.completed_at].map((time) => new Date(time ?? 0).toISOString());
    assert.deepEqual([visit.minutes, ...times], [240, inHours(-2), inHours(-1)]);
    assert.equal((await ok(rival.POST("/v1/appointments", late))).result, "booked");
    assert.equal((await owner.POST(STATE, { params, body: { state: "booked" } })).response.status, 409);

    const query = { from: start.slice(0, 10) };
    const [holders, owners] = [
      await ok(acme.GET("/v1/visits.csv", { params: { query } })),
      await ok(owner.GET("/v1/facilities/{id}/visits.csv", { params: { path: { id: "running" }, query } })),
    ].map((file) => file.split(/\r?\n/).find((line) => line.startsWith(id)));
    assert.match(holders ?? "", /,completed,.*,0,60,0$/);
    assert.equal(owners, holders);
    assert((await ok(acme.GET("/v1/appointments/{id}/receipt", { params: { path: { id } } }))) instanceof ArrayBuffer);
  });

  test("a history shows its own firm which token made each change", async () => {
    await open("authors");
    const { client } = await issue(1, { name: "ann", scope: "book" });
    const id = await book(client, "authors", at(8));
    await ok(acme.PATCH("/v1/appointments/{id}", { params: { path: { id } }, body: { load: "edited" } }));
    await ok(owner.POST(STATE, { params: { path: { id: "authors", appointment: id } }, body: { state: "evicted" } }));
    const authors = (await history(acme, id)).map(({ by }) => by);
    assert.deepEqual(authors, [{ peer: "p1", token: "ann" }, { peer: "p1" }, undefined]);
  });

  test("a token that expires ends its stream, and is then refused with the cause", async () => {
    const { client, expires_at } = await issue(2, { name: "temp", scope: "read", expires_in_seconds: 10 });
    const { tokens } = await ok(rival.GET("/v1/tokens"));
    assert(expires_at && tokens.find(({ name }) => name === "temp")?.expires_at === expires_at);
    await assert.rejects(
      async () => {
        for await (const _ of client.follow("/v1/appointment-changes"));
      },
      { name: "GatewayError", status: 401 },
    );
    assert.match((await client.GET("/v1/me")).error?.error ?? "", /expired/);
  });

  test("several keys are read at one height while a writer changes them all", async () => {
    const keys = Array.from({ length: 8 }, (_, nth) => `dock/reads/${nth}/x`);
    const { client } = await issue(2, { name: "reader", scope: "read" });
    const read = async () => {
      const { rows } = await ok(client.POST("/v1/reads", { body: { keys } }));
      assert.equal(rows.map(({ key }) => key).join(), keys.join());
      return [...new Set(rows.map(({ value }) => value))];
    };
    assert.deepEqual(await read(), [null]);
    for (const value of ["1", "2", "3"]) {
      const writes = Object.fromEntries(keys.map((key) => [key, value]));
      const [, meanwhile] = await Promise.all([ok(acme.POST("/v1/transactions", { body: { writes } })), read()]);
      assert.deepEqual([meanwhile.length, await read()], [1, [value]]);
    }
    assert.equal((await client.POST("/v1/reads", { body: { keys: [] } })).response.status, 400);
  });

  test("the guide's example of a day works", async () => {
    assert((await readFile("README.md", "utf8")).includes(await readFile("test/example-day.ts", "utf8")));
    await open("ORD-17");
    const { token } = await issue(0, { name: "tms", scope: "book" });
    const { stdout } = await promisify(execFile)(process.execPath, ["dist/test/example-day.js"], {
      env: { GATEWAY: federation.gateway(0).url, TOKEN: token },
    });
    assert.match(stdout, /^0098812 2 arrived\nbooked tms\nmoved tms\narrived tms\nid,.*\n\w+,ORD-17,b0,0098812,2,/);
  });
});
